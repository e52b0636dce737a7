//! The part of `fsck` that lists every directory that is reachable from the root.

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use itertools::Itertools;
use parking_lot::Mutex;
use stripefold_protocol::metadata::{DirectoryPosition, FoundEntry, ReadDirectory};
use stripefold_protocol::{CacheId, Errno, Error, FileKind, Inode, InodeId, Name, ShardId};
use stripefold_scratch::{Scratch, ScratchMap};

use super::call_leader;
use super::data_check::DataCheck;
use super::link_check::{LinkChecker, join_path};
use super::reader::{CONCURRENT_REQUEST_COUNT, ClusterReader};
use super::request_pool::{RequestPool, Spawner};
use super::usage_check::UsageCheck;

/// Limits the roots of a walk that are in memory.
const ROOT_BATCH_LENGTH: usize = 4096;

/// An escaped path, which is empty for the root, and its inode.
type Directory = (String, Inode);
type Directories = ScratchMap<InodeId, Directory>;

struct Walk {
    roots: Directories,
    /// The directories that are not in their recorded parents.
    skipped: Mutex<Directories>,
}

struct Listing {
    directory: Directory,
    is_split: bool,
    /// Those with unread entries.
    shards: Vec<ShardId>,
    start: DirectoryPosition,
    subdirectory_count: u32,
    usage: UsageCheck,
}

impl Listing {
    fn new((path, inode): Directory) -> Self {
        let is_split = !inode.partitions.is_empty();
        Self {
            is_split,
            shards: if is_split { inode.partitions.clone() } else { vec![inode.id.get_shard()] },
            start: DirectoryPosition::AtHash(0),
            subdirectory_count: 0,
            usage: UsageCheck::new(&inode),
            directory: (path, inode),
        }
    }
}

pub struct TreeWalk<'a> {
    pub reader: &'a ClusterReader<'a>,
    pub pool: &'a RequestPool,
    pub scratch: &'a Scratch,
    pub data: Option<&'a DataCheck<'a>>,
    pub should_check_usage: bool,
    /// In the last pass, the errors that all earlier ones have found.
    pub repeated_errors: Option<&'a ScratchMap<String>>,
    pub progress: &'a ProgressBar,
    pub links: &'a LinkChecker,
    pub lazy_directories: ScratchMap<InodeId>,
}

impl TreeWalk<'_> {
    pub async fn walk_tree(&self) -> Result<()> {
        let root =
            self.reader.get_inode(InodeId::ROOT).await?.context("the root inode is missing")?;
        let mut candidates = self.scratch.create_map();
        candidates.insert(&InodeId::ROOT, &(String::new(), root))?;
        self.walk_from(candidates)
    }

    /// Visits the linked inodes among `inodes` that the walk has missed, because they were moved or are
    /// orphans. What is below a moved directory then has its names.
    pub async fn visit_missed_inodes(&self, inodes: &ScratchMap<InodeId, Inode>) -> Result<()> {
        let mut directories = self.scratch.create_map();
        for row in inodes.iterate_rows() {
            match row? {
                (_, inode) if inode.link_count == 0 => {}
                (id, inode) if inode.kind == FileKind::Directory => {
                    directories.insert(&id, &(format!("<moved directory {id}>"), inode))?
                }
                (id, inode) => {
                    if let Some(data) = self.data.filter(|_| inode.kind == FileKind::Regular) {
                        let result = data.add_file(&inode).await;
                        result.with_context(|| format!("cannot check inode {id}"))?;
                    }
                }
            }
        }
        self.walk_from(directories)
    }

    /// A walk enters a directory only from its recorded parent, and so ends without a set of the
    /// visited directories. The others, unless it has listed them, are the roots of another walk.
    fn walk_from(&self, mut candidates: Directories) -> Result<()> {
        candidates.flush()?;
        while !candidates.is_empty() {
            let walk = Walk { roots: candidates, skipped: self.scratch.create_map().into() };
            for roots in &walk.roots.iterate_rows().chunks(ROOT_BATCH_LENGTH) {
                self.pool.run_in_scope(|spawner| {
                    for row in roots {
                        self.start_listing(&walk, row?.1, &spawner)?;
                    }
                    Ok(())
                })?;
            }
            candidates = walk.skipped.into_inner();
            candidates.flush()?;
            self.links.directory_paths.flush()?;
        }
        Ok(())
    }

    /// Does nothing if an earlier walk has listed `directory`.
    fn start_listing<'a>(
        &'a self,
        walk: &'a Walk,
        directory: Directory,
        spawner: &Spawner<'a, '_>,
    ) -> Result<()> {
        let (paths, (path, inode)) = (&self.links.directory_paths, &directory);
        if !paths.contains_key(&inode.id)? {
            paths.insert(&inode.id, path)?;
            self.spawn_page(walk, Listing::new(directory), spawner);
        }
        Ok(())
    }

    /// The subdirectories of a page precede the next page, so a thread holds one page per level.
    fn spawn_page<'a>(&'a self, walk: &'a Walk, mut listing: Listing, spawner: &Spawner<'a, '_>) {
        spawner.spawn_task(async move |spawner| {
            let subdirectories = self.check_page(&mut listing).await?;
            let listed_id = listing.directory.1.id;
            if !listing.shards.is_empty() {
                self.spawn_page(walk, listing, &spawner);
            }
            for subdirectory in subdirectories {
                let Inode { id, parent, .. } = subdirectory.1;
                if parent != listed_id {
                    walk.skipped.lock().insert(&id, &subdirectory)?;
                } else if !walk.roots.contains_key(&id)? {
                    self.start_listing(walk, subdirectory, &spawner)?;
                }
            }
            Ok(())
        });
    }

    /// Returns the page's subdirectories.
    async fn check_page(&self, listing: &mut Listing) -> Result<Vec<Directory>> {
        let Some(mut entries) = self.read_page(listing).await? else {
            listing.shards.clear();
            return Ok(Vec::new());
        };
        self.reader.fetch_missing_inodes(&mut entries).await?;
        self.progress.inc(entries.iter().filter(|(_, found)| found.inode.is_some()).count() as u64);
        let (cluster, mut subdirectories) = (self.reader.cluster, Vec::new());
        let checks = stream::iter(entries).map(|entry| self.check_entry(&listing.directory, entry));
        let mut checks = checks.buffer_unordered(CONCURRENT_REQUEST_COUNT);
        while let Some(child) = checks.try_next().await? {
            child.iter().for_each(|(_, inode)| listing.usage.add_entry(inode));
            subdirectories.extend(child.filter(|(_, inode)| inode.kind == FileKind::Directory));
        }
        listing.subdirectory_count += subdirectories.len() as u32;
        if self.should_check_usage {
            let ids = subdirectories.iter().map(|(_, inode)| inode.id);
            listing.usage.add_subdirectories(cluster, ids.collect()).await?;
        }
        if listing.shards.is_empty() {
            let (path, inode) = &listing.directory;
            self.links.check_directory(path, inode, listing.subdirectory_count)?;
            if self.should_check_usage
                && let Some(error) = listing.usage.find_error(cluster, path).await?
            {
                let is_repeated =
                    self.repeated_errors.map_or(Ok(false), |errors| errors.contains_key(&error))?;
                if !is_repeated || listing.usage.is_error_stable(cluster).await? {
                    self.links.add_error(&error)?;
                }
            }
        }
        Ok(subdirectories)
    }

    /// Returns `None` for a lazy or unreadable directory.
    async fn read_page(&self, listing: &mut Listing) -> Result<Option<Vec<(Name, FoundEntry)>>> {
        let (path, inode) = &listing.directory;
        if self.lazy_directories.contains_key(&inode.id)? {
            if let Some(data) = self.data {
                data.check_lazy_tree(path, inode.id).await?;
            }
            return Ok(None);
        }
        let request = ReadDirectory {
            cache: CacheId::default(),
            shard: listing.shards[0],
            directory: inode.id,
            is_split: listing.is_split,
            start: listing.start.clone(),
            should_include_inodes: true,
        };
        match call_leader(self.reader.cluster, request.shard, &request).await.map(|page| page.value)
        {
            Ok(page) => {
                if let Some((name, _)) = page.entries.last() {
                    listing.start = DirectoryPosition::After(name.clone());
                }
                if page.is_last {
                    listing.shards.remove(0);
                }
                return Ok(Some(page.entries));
            }
            // Partitions own ascending hash ranges, so `start` remains valid in all of them.
            Err(Error::DirectorySplit { partitions, .. }) if !listing.is_split => {
                (listing.shards, listing.is_split) = (partitions, true);
            }
            Err(Error::Posix(Errno::NotFound | Errno::Stale)) => listing.shards.clear(),
            Err(Error::Unavailable(_)) if inode.is_from_image => {
                if let Some(data) = self.data {
                    data.report_failed_listing(path, inode.id).await?;
                }
                return Ok(None);
            }
            Err(error) => return Err(error).with_context(|| format!("cannot list \"{path}/\"")),
        }
        Ok(Some(Vec::new()))
    }

    /// Returns the entry's path and inode, unless that is missing.
    async fn check_entry(
        &self,
        (directory_path, directory): &Directory,
        (name, FoundEntry { entry, inode, .. }): (Name, FoundEntry),
    ) -> Result<Option<(String, Inode)>> {
        let path = join_path(directory_path, &name);
        self.links.check_entry(&path, (directory.id, name), entry, inode.as_ref())?;
        let Some(inode) = inode else { return Ok(None) };
        if let Some(data) = self.data.filter(|_| inode.kind == FileKind::Regular) {
            data.add_file(&inode).await.with_context(|| format!("cannot check \"{path}\""))?;
        }
        Ok(Some((path, inode)))
    }
}
