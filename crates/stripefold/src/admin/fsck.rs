//! `stripefold admin fsck`: a read-only check of the namespace and of every stripe.
//!
//! The cluster can be in use. A pass over the namespace is not a snapshot, so an inconsistency is
//! reported only if consecutive passes all find it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use stripefold_client::wait_for_removals;
use stripefold_protocol::image::{FindLazyDirectory, ImageId, ImageTarget};
use stripefold_protocol::metadata::{
    DirectoryPosition, FoundEntry, GetShardStatistics, ReadDirectory, ScanInodes,
};
use stripefold_protocol::timing::MAX_USAGE_DELAY;
use stripefold_protocol::{
    CacheId, Errno, Error, Extent, ExtentData, FileKind, Inode, InodeId, Name, ShardId,
};
use stripefold_stripes::{ImageReader, PackStore, ReferenceAudit, audit_references};

use super::data_check::{DataCheck, StripeHealth};
use super::link_check::LinkChecker;
use super::reader::ClusterReader;
use super::usage_check::{UsageCheck, is_usage_counted};
use super::{call_leader, create_progress_bar};

const PASS_COUNT: usize = 3;
const CONCURRENT_DIRECTORY_COUNT: usize = 16;
const CONCURRENT_REQUEST_COUNT: usize = 32;

#[derive(Default)]
struct Totals {
    file_count: u64,
    directory_count: u64,
    unreadable_file_count: u64,
    unreadable_images: BTreeSet<ImageId>,
}

/// The bytes of a file in stripes that are not intact.
type FileDamage = BTreeMap<StripeHealth, u64>;

/// An escaped path, which is empty for the root, and its inode.
type Directory = (String, Inode);

struct Pass<'a> {
    reader: &'a ClusterReader<'a>,
    should_check_data: bool,
    should_check_usage: bool,
    progress: ProgressBar,
    links: RefCell<LinkChecker>,
    totals: RefCell<Totals>,
    references: ReferenceAudit,
    data: &'a DataCheck<'a>,
    image_reader: ImageReader,
}

pub async fn check_cluster(reader: &ClusterReader<'_>) -> Result<()> {
    let data = &DataCheck::new(reader);
    let (mut errors, totals) = run_pass(reader, data, true).await?;
    for _ in 1..PASS_COUNT {
        if !errors.is_empty() {
            // The inodes of a removed tree have links and no reachable name until they are deleted.
            wait_for_removals(reader.cluster).await?;
            tokio::time::sleep(MAX_USAGE_DELAY / (PASS_COUNT as u32 - 1)).await;
            errors = &errors & &run_pass(reader, data, false).await?.0;
        }
    }
    for error in &errors {
        print_line!("namespace error: {error}");
    }
    let Totals { file_count, directory_count, .. } = totals;
    let stripe_count = data.stripe_count.get();
    print_line!(
        "Checked {directory_count} directories, {file_count} files and {stripe_count} stripes"
    );
    let (degraded_count, unreadable_count) =
        (data.degraded_stripes.borrow().len(), totals.unreadable_file_count);
    print_line!(
        "{} namespace errors, {unreadable_count} unreadable files, {degraded_count} degraded stripes",
        errors.len()
    );
    ensure!(
        errors.is_empty() && unreadable_count == 0 && totals.unreadable_images.is_empty(),
        "the file system is damaged"
    );
    Ok(())
}

async fn run_pass(
    reader: &ClusterReader<'_>,
    data: &DataCheck<'_>,
    should_check_data: bool,
) -> Result<(BTreeSet<String>, Totals)> {
    let shards = (0..reader.cluster.get_map().shard_count).map(ShardId);
    let progress = create_progress_bar("inodes", 0);
    let (mut links, totals): (RefCell<LinkChecker>, _) = Default::default();
    for shard in shards.clone() {
        let statistics = call_leader(reader.cluster, shard, &GetShardStatistics { shard }).await;
        let statistics = statistics.with_context(|| format!("cannot read shard {shard}"))?;
        progress.inc_length(statistics.inode_count);
        ensure!(!statistics.needs_repair, "shard {shard} needs `stripefold admin repair` first");
        if let count @ 1.. = statistics.miscounted_stripe_count {
            let error =
                format!("shard {shard} keeps {count} stripes whose reference count was wrong");
            links.get_mut().errors.insert(error);
        }
    }
    let should_check_usage = is_usage_counted(reader.cluster).await?;
    let mut references =
        audit_references(reader.cluster).await.context("cannot read the references")?;
    links.get_mut().errors.append(&mut references.errors);
    links.get_mut().extra_name_counts = std::mem::take(&mut references.pending_link_counts);
    let image_reader =
        ImageReader::new(reader.cluster.clone(), Arc::new(PackStore::new(reader.cluster.clone())));
    let pass = Pass {
        reader,
        should_check_data,
        should_check_usage,
        progress,
        links,
        totals,
        references,
        data,
        image_reader,
    };
    if should_check_data {
        pass.check_held_stripes().await?;
    }
    pass.walk_tree().await?;
    let scans = stream::iter(shards).map(|shard| pass.scan_inodes(shard));
    scans.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect::<()>().await?;
    pass.progress.finish_and_clear();
    Ok((pass.links.into_inner().errors, pass.totals.into_inner()))
}

impl Pass<'_> {
    /// Finds the images whose lazy directories the walk has to read.
    async fn check_held_stripes(&self) -> Result<()> {
        let checks = stream::iter(&self.references.holds).map(async |(key, stripe)| {
            self.data.check_stripe(stripe, true).await.map(|health| (*key, health))
        });
        let mut damaged_holds: Vec<_> =
            checks.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
        damaged_holds.retain(|(_, health)| *health != StripeHealth::Intact);
        if !damaged_holds.is_empty() {
            // An image can have been deleted meanwhile.
            let holds = audit_references(self.reader.cluster).await?.holds;
            damaged_holds.retain(|(key, _)| holds.contains_key(key));
        }
        for ((stripe, image), health) in damaged_holds {
            if health == StripeHealth::Degraded {
                self.data.degraded_stripes.borrow_mut().insert(stripe);
            } else {
                self.totals.borrow_mut().unreadable_images.insert(image);
                print_line!("unreadable: stripe {stripe} of image {image}");
            }
        }
        Ok(())
    }

    /// Names the damaged files and directories below the lazy `directory`, and materializes nothing.
    async fn check_lazy_tree(&self, path: &str, directory: InodeId) -> Result<()> {
        let (cluster, request) = (self.reader.cluster, FindLazyDirectory { directory });
        if self.totals.borrow().unreadable_images.is_empty()
            || !cluster.get_map().is_version_active(3)
        {
            return Ok(());
        }
        let lazy = call_leader(cluster, directory.get_shard(), &request).await?.value;
        let lazy = lazy.filter(|lazy| self.totals.borrow().unreadable_images.contains(&lazy.image));
        let mut pending =
            Vec::from_iter(lazy.map(|lazy| (path.to_owned(), lazy.image, lazy.range)));
        while let Some((path, image, range)) = pending.pop() {
            let Ok(entries) = self.image_reader.read_entries(image, range.clone()).await else {
                self.report_unreadable_directory(&path)?;
                continue;
            };
            for entry in entries {
                let path = format!("{path}/{}", entry.name.as_bytes().escape_ascii());
                let mut damage = FileDamage::new();
                self.check_extents(None, &entry.inode.extents, &mut damage).await?;
                self.report_damage(&path, entry.inode.size, &damage)?;
                match entry.target {
                    ImageTarget::Directory(child) if child.range.end <= range.start => {
                        pending.push((path, image, child.range))
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn report_unreadable_directory(&self, path: &str) -> Result<()> {
        self.totals.borrow_mut().unreadable_file_count += 1;
        self.print_finding(format!("unreadable: directory \"{path}\", whose image is damaged"))
    }

    fn report_damage(&self, path: &str, size: u64, damage: &FileDamage) -> Result<()> {
        let unreadable_parts = damage.range(StripeHealth::Unavailable..);
        self.totals.borrow_mut().unreadable_file_count +=
            unreadable_parts.clone().take(1).count() as u64;
        unreadable_parts.rev().try_for_each(|(health, length)| {
            let label = if *health == StripeHealth::Lost { "lost" } else { "unavailable" };
            self.print_finding(format!("{label}: {length} of {size} bytes of \"{path}\""))
        })
    }

    fn print_finding(&self, finding: String) -> Result<()> {
        self.progress.suspend(|| {
            print_line!("{finding}");
            Ok(())
        })
    }

    async fn walk_tree(&self) -> Result<()> {
        let root =
            self.reader.get_inode(InodeId::ROOT).await?.context("the root inode is missing")?;
        let (mut pending, mut running) = (vec![(String::new(), root)], FuturesUnordered::new());
        loop {
            while running.len() < CONCURRENT_DIRECTORY_COUNT
                && let Some(directory) = pending.pop()
            {
                running.push(self.check_directory(directory));
            }
            let Some(subdirectories) = running.next().await else { return Ok(()) };
            pending.extend(subdirectories?);
        }
    }

    /// Returns the subdirectories.
    async fn check_directory(&self, directory: Directory) -> Result<Vec<Directory>> {
        let (path, inode) = &directory;
        if self.references.lazy_directories.contains(&inode.id) {
            return self.check_lazy_tree(path, inode.id).await.map(|()| Vec::new());
        }
        let mut is_split = !inode.partitions.is_empty();
        let mut shards =
            if is_split { inode.partitions.clone() } else { vec![inode.id.get_shard()] };
        let (mut subdirectories, mut start) = (Vec::new(), DirectoryPosition::AtHash(0));
        let usage = RefCell::new(UsageCheck::new(inode));
        while let Some(&shard) = shards.first() {
            let request = ReadDirectory {
                cache: CacheId::default(),
                shard,
                directory: inode.id,
                is_split,
                start: start.clone(),
                should_include_inodes: true,
            };
            let page = match call_leader(self.reader.cluster, shard, &request).await {
                Ok(page) => page.value,
                // Partitions own ascending hash ranges, so `start` remains valid in all of them.
                Err(Error::DirectorySplit { partitions, .. }) if !is_split => {
                    (shards, is_split) = (partitions, true);
                    continue;
                }
                Err(Error::Posix(Errno::NotFound | Errno::Stale)) => break,
                Err(Error::Unavailable(_)) if inode.is_from_image => {
                    self.should_check_data
                        .then(|| self.report_unreadable_directory(path))
                        .transpose()?;
                    return Ok(subdirectories);
                }
                Err(error) => {
                    return Err(error).with_context(|| format!("cannot list \"{path}/\""));
                }
            };
            if let Some((name, _)) = page.entries.last() {
                start = DirectoryPosition::After(name.clone());
            }
            if page.is_last {
                shards.remove(0);
            }
            let checks =
                stream::iter(page.entries).map(|entry| self.check_entry(&directory, entry, &usage));
            let mut checks = checks.buffer_unordered(CONCURRENT_REQUEST_COUNT);
            while let Some(subdirectory) = checks.next().await {
                subdirectories.extend(subdirectory?);
            }
        }
        self.links.borrow_mut().check_directory(path, inode, subdirectories.len() as u32);
        if self.should_check_usage {
            let error = usage.into_inner().find_error(self.reader.cluster, path).await?;
            self.links.borrow_mut().errors.extend(error);
        }
        self.totals.borrow_mut().directory_count += 1;
        Ok(subdirectories)
    }

    /// Returns the entry if it is a directory that has to be listed.
    async fn check_entry(
        &self,
        (directory_path, directory): &Directory,
        (name, FoundEntry { entry, inode, .. }): (Name, FoundEntry),
        usage: &RefCell<UsageCheck>,
    ) -> Result<Option<Directory>> {
        let path = format!("{directory_path}/{}", name.as_bytes().escape_ascii());
        let inode = match inode {
            Some(inode) => Some(inode),
            None => self.reader.get_inode(entry.inode).await?,
        };
        inode.iter().for_each(|inode| usage.borrow_mut().add_entry(inode));
        let inode = self.links.borrow_mut().check_entry(&path, directory.id, entry, inode);
        let Some(inode) = inode else { return Ok(None) };
        self.progress.inc(1);
        if inode.kind == FileKind::Directory {
            return Ok(Some((path, inode)));
        }
        self.totals.borrow_mut().file_count += 1;
        if self.should_check_data && inode.kind == FileKind::Regular {
            self.check_file(&path, &inode)
                .await
                .with_context(|| format!("cannot check \"{path}\""))?;
        }
        Ok(None)
    }

    async fn check_file(&self, path: &str, inode: &Inode) -> Result<()> {
        let mut damage = FileDamage::default();
        let check_page = async |extents: &[Extent]| {
            self.check_extents(Some(inode.id), extents, &mut damage).await
        };
        match self.reader.visit_extents(inode, check_page).await {
            Err(Error::Posix(Errno::Stale)) => return Ok(()),
            result => result?,
        }
        self.report_damage(path, inode.size, &damage)
    }

    /// `inode` is `None` for a file in an image.
    async fn check_extents(
        &self,
        inode: Option<InodeId>,
        extents: &[Extent],
        damage: &mut FileDamage,
    ) -> Result<(), Error> {
        let checks = stream::iter(extents).map(async |extent| {
            let ExtentData::Stripe { stripe, length, .. } = &extent.data else { return Ok(None) };
            let health = self.data.check_stripe(stripe, false).await?;
            let is_damaged = match inode {
                _ if health == StripeHealth::Intact => false,
                // The stripe can have become garbage since the extent map was read.
                Some(inode) => self.reader.is_stripe_referenced(inode, extent).await?,
                None => true,
            };
            Ok::<_, Error>(is_damaged.then_some((stripe.id, health, *length)))
        });
        let mut checks = checks.buffer_unordered(CONCURRENT_REQUEST_COUNT);
        while let Some(finding) = checks.try_next().await? {
            let Some((stripe, health, length)) = finding else { continue };
            *damage.entry(health).or_default() += u64::from(length);
            if health == StripeHealth::Degraded {
                self.data.degraded_stripes.borrow_mut().insert(stripe);
            }
        }
        Ok(())
    }

    async fn scan_inodes(&self, shard: ShardId) -> Result<()> {
        let mut request = ScanInodes { shard, after: None };
        loop {
            let inodes = call_leader(self.reader.cluster, shard, &request).await?.value;
            inodes.iter().for_each(|inode| self.links.borrow_mut().check_inode(inode));
            let Some(last) = inodes.last() else { return Ok(()) };
            request.after = Some(last.id);
        }
    }
}
