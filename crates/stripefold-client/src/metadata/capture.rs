//! Reads a state that a live tree really had. See docs/design/trees.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::metadata::{
    CaptureRecord, CaptureRoot, CapturedInode, EndCapture, LazyTree, MAX_BATCH_LENGTH,
    MAX_CAPTURE_INODE_COUNT, MAX_FREEZE_DURATION, PartitionAttributes, ReadCapture,
};
use stripefold_protocol::{
    Errno, Error, Extent, ExtentData, InodeId, MAX_FRAGMENT_LENGTH, Name, Result, ShardId, Stripe,
    StripeId,
};

use super::Metadata;
use super::directory_attributes::merge_partitions;

/// A capture starts again after each failover of one of its shards.
const MAX_ATTEMPT_COUNT: usize = 16;
const MAX_CAPTURE_SIZE: u64 = 2 << 30;
/// Rounds that have found changes in a completely read tree, before its first freeze.
const OPTIMISTIC_ROUND_COUNT: usize = 2;
/// Writers can keep adding subtrees in other shards, so that the tree is never completely read.
const MAX_UNFROZEN_ROUND_COUNT: usize = 32;
const MIN_FREEZE_DURATION: Duration = Duration::from_millis(250);
const MAX_ROUND_DELAY: Duration = Duration::from_millis(20);

#[derive(Default)]
struct CapturedPartition {
    attributes: PartitionAttributes,
    entries: FxHashMap<Name, InodeId>,
}

/// Can also contain inodes that have left the tree.
#[derive(Default)]
pub(crate) struct CapturedTree {
    /// Each with the estimated size of its records.
    inodes: FxHashMap<InodeId, (Box<CapturedInode>, usize)>,
    partitions: FxHashMap<(InodeId, ShardId), CapturedPartition>,
    pub lazy_trees: FxHashMap<InodeId, Box<LazyTree>>,
    size: usize,
    unread_roots: BTreeMap<ShardId, Vec<CaptureRoot>>,
    known_stripes: FxHashSet<StripeId>,
    new_stripes: Vec<Stripe>,
}

impl CapturedTree {
    /// Returns an inode with its complete extent map, and the entries of a directory.
    pub fn take_inode(&mut self, id: InodeId) -> Option<(CapturedInode, Vec<(Name, InodeId)>)> {
        let mut captured = *self.inodes.remove(&id)?.0;
        let inode = &mut captured.inode;
        let mut take_partition = |shard| self.partitions.remove(&(id, shard)).unwrap_or_default();
        if inode.partitions.is_empty() {
            let entries = take_partition(id.get_shard()).entries.into_iter().collect();
            return Some((captured, entries));
        }
        let partitions: Vec<_> = inode.partitions.iter().copied().map(take_partition).collect();
        merge_partitions(inode, &Vec::from_iter(partitions.iter().map(|part| part.attributes)));
        Some((captured, partitions.into_iter().flat_map(|part| part.entries).collect()))
    }

    fn add_root(&mut self, shard: ShardId, root: CaptureRoot) {
        self.unread_roots.entry(shard).or_default().push(root);
    }

    fn apply_record(&mut self, shard: ShardId, record: CaptureRecord) -> Result<()> {
        for extent in record.get_extents() {
            if let ExtentData::Stripe { stripe, .. } = extent.data
                && self.known_stripes.insert(stripe.id)
            {
                self.new_stripes.push(stripe);
            }
        }
        let size = record.estimate_size();
        match record {
            CaptureRecord::Inode(id, captured) => {
                self.size -= self.inodes.remove(&id).map_or(0, |(_, size)| size);
                let Some(captured) = captured else { return Ok(()) };
                for shard in &captured.inode.partitions {
                    self.add_root(*shard, CaptureRoot::Partition(id));
                }
                self.inodes.insert(id, (captured, size));
                self.size += size;
            }
            CaptureRecord::Extents(id, extents) => {
                let (captured, inode_size) = self.inodes.get_mut(&id).ok_or(Errno::Stale)?;
                captured.inode.extents.get_or_insert_default().extend(extents);
                *inode_size += size;
                self.size += size;
            }
            CaptureRecord::LazyTree(directory, tree) => {
                drop(self.lazy_trees.insert(directory, tree))
            }
            CaptureRecord::Entries(directory, attributes, entries) => {
                self.lazy_trees.remove(&directory);
                let ids = entries.iter().filter_map(|(_, id)| *id);
                for id in ids.filter(|id| id.get_shard() != shard) {
                    self.add_root(id.get_shard(), CaptureRoot::Inode(id));
                }
                let partition = self.partitions.entry((directory, shard)).or_default();
                partition.attributes = attributes;
                partition.entries.reserve(entries.len());
                for (name, id) in entries {
                    match id {
                        Some(id) => partition.entries.insert(name, id),
                        None => partition.entries.remove(&name),
                    };
                }
            }
        }
        check_size(self.inodes.len() as u64, self.size as u64)
    }

    /// Includes the descendants of lazy directories.
    fn check_total_size(&self) -> Result<()> {
        let (mut inode_count, mut size) = (self.inodes.len() as u64, self.size as u64);
        for LazyTree { directory, .. } in self.lazy_trees.values().map(Box::as_ref) {
            inode_count = inode_count.saturating_add(directory.inode_count);
            let extent_count = directory.byte_count / u64::from(MAX_FRAGMENT_LENGTH);
            size = size.saturating_add(extent_count * size_of::<Extent>() as u64);
        }
        check_size(inode_count, size)
    }
}

fn check_size(inode_count: u64, size: u64) -> Result<()> {
    if inode_count > MAX_CAPTURE_INODE_COUNT as u64 || size > MAX_CAPTURE_SIZE {
        return Err(Error::Invalid(format!(
            "the tree has at least {inode_count} inodes and {size} bytes of metadata, but the \
             limits are {MAX_CAPTURE_INODE_COUNT} and {MAX_CAPTURE_SIZE}"
        )));
    }
    Ok(())
}

/// Freezes of doubling length, each followed by as much time for the writers.
struct FreezeSchedule {
    end: Instant,
    duration: Duration,
}

impl FreezeSchedule {
    fn update_end(&mut self, now: Instant) {
        if now >= self.end + self.duration {
            self.duration = (self.duration * 2).clamp(MIN_FREEZE_DURATION, MAX_FREEZE_DURATION);
            self.end = now + self.duration;
        }
    }
}

/// One attempt. Dropping it ends the capture in its shards.
struct Capture<'a> {
    metadata: &'a Arc<Metadata>,
    id: u64,
    next_sequences: Mutex<BTreeMap<ShardId, u64>>,
    origins: Mutex<BTreeMap<ShardId, (u64, u64)>>,
    tree: Mutex<CapturedTree>,
    report_progress: &'a (dyn Fn(u64) + Sync),
}

impl Metadata {
    /// `hold_stripes` gets each stripe of the result while the tree still refers to it, and others
    /// that may be garbage. `report_progress` gets the number of inodes so far.
    pub(crate) async fn capture_tree<F: Future<Output = Result<()>>>(
        self: &Arc<Self>,
        root: InodeId,
        hold_stripes: impl Fn(Vec<Stripe>) -> F,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<CapturedTree> {
        let mut backoff = Backoff::FOREGROUND;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let id = self.get_runtime().generate_u64();
            let (next_sequences, origins, tree) = Default::default();
            let capture =
                Capture { metadata: self, id, next_sequences, origins, tree, report_progress };
            capture.tree.lock().add_root(root.get_shard(), CaptureRoot::Inode(root));
            match capture.read_until_unchanged(&hold_stripes).await {
                Ok(()) => return Ok(std::mem::take(&mut capture.tree.lock())),
                Err(Error::Posix(Errno::Stale)) => drop(capture),
                Err(error) => return Err(error),
            }
            backoff.wait(self.get_runtime()).await;
        }
        Err(Error::Unavailable(format!(
            "failures have interrupted {MAX_ATTEMPT_COUNT} attempts to capture directory {root}"
        )))
    }
}

impl Capture<'_> {
    /// The tree had the resulting state at the start of the last round.
    async fn read_until_unchanged<F: Future<Output = Result<()>>>(
        &self,
        hold_stripes: impl Fn(Vec<Stripe>) -> F,
    ) -> Result<()> {
        let runtime = self.metadata.get_runtime();
        let mut freeze = FreezeSchedule { end: runtime.now(), duration: Duration::ZERO };
        let (mut complete_round_count, mut deadline, mut backoff) = (0, None, Backoff::FOREGROUND);
        let mut max_inode_count = 0;
        for round in 1.. {
            let mut roots = std::mem::take(&mut self.tree.lock().unread_roots);
            for shard in self.next_sequences.lock().keys() {
                roots.entry(*shard).or_default();
            }
            let reads =
                roots.into_iter().map(|(shard, roots)| self.read_round(shard, roots, freeze.end));
            let rounds = try_join_all(reads).await?;
            let is_current = rounds.iter().all(|round| round.is_current);
            if is_current && rounds.iter().all(|round| round.record_count == 0) {
                break;
            }
            let (stripes, is_complete, inode_count) = {
                let tree = &mut *self.tree.lock();
                let stripes = std::mem::take(&mut tree.new_stripes);
                (stripes, tree.unread_roots.is_empty(), tree.inodes.len())
            };
            hold_stripes(stripes).await?;
            if inode_count > max_inode_count {
                max_inode_count = inode_count;
                deadline = Some(self.metadata.create_mutation_deadline());
            } else if deadline.is_some_and(|deadline| runtime.now() > deadline) {
                return Err(Error::Unavailable(
                    "operations in the tree have not ended within request_timeout".into(),
                ));
            }
            complete_round_count += usize::from(is_complete);
            if complete_round_count > OPTIMISTIC_ROUND_COUNT || round >= MAX_UNFROZEN_ROUND_COUNT {
                if is_complete && !is_current {
                    runtime.sleep(backoff.take_delay(runtime).min(MAX_ROUND_DELAY)).await;
                }
                freeze.update_end(runtime.now());
            }
        }
        self.tree.lock().check_total_size()
    }

    async fn read_round(
        &self,
        shard: ShardId,
        mut unsent_roots: Vec<CaptureRoot>,
        freeze_end: Instant,
    ) -> Result<Round> {
        let mut record_count = 0;
        loop {
            let now = self.metadata.get_runtime().now();
            let sequence = *self.next_sequences.lock().entry(shard).or_default();
            self.next_sequences.lock().insert(shard, sequence + 1);
            let request = ReadCapture {
                shard,
                capture: self.id,
                sequence,
                roots: unsent_roots.split_off(unsent_roots.len().saturating_sub(MAX_BATCH_LENGTH)),
                freeze_duration: freeze_end.max(now) - now,
            };
            let page = self.metadata.query_shard(shard, &request).await?.value;
            // Another capture has not observed the changes since the earlier pages.
            if *self.origins.lock().entry(shard).or_insert(page.origin) != page.origin {
                tracing::debug!(%shard, origin = ?page.origin, "a retry has replaced the capture");
                return Err(Errno::Stale.into());
            }
            record_count += page.records.len();
            let mut tree = self.tree.lock();
            page.records.into_iter().try_for_each(|record| tree.apply_record(shard, record))?;
            (self.report_progress)(tree.inodes.len() as u64);
            if page.is_last && unsent_roots.is_empty() {
                return Ok(Round { record_count, is_current: page.is_current });
            }
        }
    }
}

/// The result of a round in one shard.
struct Round {
    record_count: usize,
    is_current: bool,
}

impl Drop for Capture<'_> {
    fn drop(&mut self) {
        for &shard in self.next_sequences.get_mut().keys() {
            let (metadata, request) =
                (self.metadata.clone(), EndCapture { shard, capture: self.id });
            self.metadata.spawn_background(async move {
                let deadline = metadata.create_deadline();
                drop(metadata.get_cluster().call_leader(shard, &request, deadline).await);
            });
        }
    }
}
