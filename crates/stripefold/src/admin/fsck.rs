//! `stripefold admin fsck`: a read-only check of the namespace and of every stripe.
//!
//! The cluster can be in use. A pass over the namespace is not a snapshot, so an inconsistency is
//! reported only if consecutive passes all find it.

use std::cell::RefCell;
use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use stripefold_client::{ReferenceAudit, audit_references, wait_for_removals};
use stripefold_protocol::metadata::{
    DirectoryPosition, FoundEntry, GetShardStatistics, ReadDirectory, ScanInodes,
};
use stripefold_protocol::timing::MAX_USAGE_DELAY;
use stripefold_protocol::{
    CacheId, Errno, Error, Extent, ExtentData, FileKind, Inode, InodeId, Name, ShardId, StripeId,
};

use super::link_check::LinkChecker;
use super::reader::{ClusterReader, FragmentState};
use super::usage_check::{UsageCheck, is_usage_counted};
use super::{call_leader, create_progress_bar};

const PASS_COUNT: usize = 3;
const CONCURRENT_DIRECTORY_COUNT: usize = 16;
const CONCURRENT_REQUEST_COUNT: usize = 32;

#[derive(Default)]
struct Totals {
    file_count: u64,
    directory_count: u64,
    stripe_count: u64,
    /// Readable, but with a fragment that is missing, corrupt or unreachable.
    degraded_stripe_count: u64,
    unreadable_file_count: u64,
    has_unreadable_image: bool,
}

#[derive(Default)]
struct FileDamage {
    degraded_stripe_count: u64,
    /// Bytes that stay unreadable even if every unreachable node returns.
    lost_bytes: u64,
    unavailable_bytes: u64,
}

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
    /// Of images, whose many clones need not read them again.
    intact_stripes: RefCell<BTreeSet<StripeId>>,
}

pub async fn check_cluster(reader: &ClusterReader<'_>) -> Result<()> {
    let (mut errors, totals) = run_pass(reader, true).await?;
    for _ in 1..PASS_COUNT {
        if !errors.is_empty() {
            // The inodes of a removed tree have links and no reachable name until they are deleted.
            wait_for_removals(reader.cluster).await?;
            tokio::time::sleep(MAX_USAGE_DELAY / (PASS_COUNT as u32 - 1)).await;
            errors = &errors & &run_pass(reader, false).await?.0;
        }
    }
    for error in &errors {
        print_line!("namespace error: {error}");
    }
    let Totals { file_count, directory_count, stripe_count, .. } = totals;
    print_line!(
        "Checked {directory_count} directories, {file_count} files and {stripe_count} stripes"
    );
    let (degraded_count, unreadable_count) =
        (totals.degraded_stripe_count, totals.unreadable_file_count);
    print_line!(
        "{} namespace errors, {unreadable_count} unreadable files, {degraded_count} degraded stripes",
        errors.len()
    );
    ensure!(
        errors.is_empty() && unreadable_count == 0 && !totals.has_unreadable_image,
        "the file system is damaged"
    );
    Ok(())
}

async fn run_pass(
    reader: &ClusterReader<'_>,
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
    let intact_stripes = RefCell::default();
    let pass = Pass {
        reader,
        should_check_data,
        should_check_usage,
        progress,
        links,
        totals,
        references,
        intact_stripes,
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
    /// Covers the files of lazy directories, which the walk skips.
    async fn check_held_stripes(&self) -> Result<()> {
        let mut holds: Vec<_> = self.references.holds.iter().collect();
        holds.dedup_by_key(|(_, stripe)| stripe.id);
        let checks = stream::iter(holds).map(async |(key, stripe)| {
            self.reader.check_stripe(stripe).await.map(|report| (*key, report))
        });
        let mut checks = checks.buffer_unordered(CONCURRENT_REQUEST_COUNT);
        let mut damaged_holds = Vec::new();
        while let Some((key, report)) = checks.try_next().await? {
            self.totals.borrow_mut().stripe_count += 1;
            match report.count_fragments(FragmentState::Ok) == report.fragments.len() {
                true => _ = self.intact_stripes.borrow_mut().insert(key.0),
                false => damaged_holds.push((key, report.missing_source_count == 0)),
            }
        }
        if !damaged_holds.is_empty() {
            // An image can have been deleted meanwhile.
            let holds = audit_references(self.reader.cluster).await?.holds;
            damaged_holds.retain(|(key, _)| holds.contains_key(key));
        }
        for ((stripe, image), is_readable) in damaged_holds {
            let mut totals = self.totals.borrow_mut();
            totals.degraded_stripe_count += u64::from(is_readable);
            if !is_readable {
                totals.has_unreadable_image = true;
                print_line!("unreadable: stripe {stripe} of image {image}");
            }
        }
        Ok(())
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
            return Ok(Vec::new());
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
        let check_page =
            async |extents: &[Extent]| self.check_extents(inode, extents, &mut damage).await;
        match self.reader.visit_extents(inode, check_page).await {
            Err(Error::Posix(Errno::Stale)) => return Ok(()),
            result => result?,
        }
        let mut totals = self.totals.borrow_mut();
        totals.degraded_stripe_count += damage.degraded_stripe_count;
        totals.unreadable_file_count += u64::from(damage.lost_bytes + damage.unavailable_bytes > 0);
        for (label, length) in
            [("lost", damage.lost_bytes), ("unavailable", damage.unavailable_bytes)]
        {
            if length > 0 {
                self.progress.suspend(|| {
                    print_line!("{label}: {length} of {} bytes of \"{path}\"", inode.size);
                    anyhow::Ok(())
                })?;
            }
        }
        Ok(())
    }

    async fn check_extents(
        &self,
        inode: &Inode,
        extents: &[Extent],
        damage: &mut FileDamage,
    ) -> Result<(), Error> {
        let stripes = extents.iter().filter_map(|extent| match &extent.data {
            ExtentData::Stripe { stripe, .. } => Some((extent, stripe)),
            ExtentData::Inline(_) => None,
        });
        let stripes =
            stripes.filter(|(_, stripe)| !self.intact_stripes.borrow().contains(&stripe.id));
        let checks = stream::iter(stripes).map(async |(extent, stripe)| {
            let report = self.reader.check_stripe(stripe).await?;
            let is_intact = report.count_fragments(FragmentState::Ok) == report.fragments.len();
            // The stripe can have become garbage since the extent map was read.
            let is_damaged =
                !is_intact && self.reader.is_stripe_referenced(inode.id, extent).await?;
            Ok::<_, Error>((extent, is_damaged.then_some(report)))
        });
        let mut checks = checks.buffer_unordered(CONCURRENT_REQUEST_COUNT);
        while let Some((extent, report)) = checks.try_next().await? {
            self.totals.borrow_mut().stripe_count += 1;
            let Some(report) = report else { continue };
            if report.missing_source_count == 0 {
                damage.degraded_stripe_count += 1;
            } else if report.missing_source_count
                <= report.count_fragments(FragmentState::Unreachable)
            {
                damage.unavailable_bytes += extent.data.get_length();
            } else {
                damage.lost_bytes += extent.data.get_length();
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
