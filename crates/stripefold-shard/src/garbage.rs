//! Queues of unlinked inodes and unreferenced stripes, and the pins that delay them.

use std::ops::Bound;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::MAX_BATCH_LENGTH;
use stripefold_protocol::{Error, FileKind, InodeId, Result, SessionId, Stripe, encode};

use super::images::ImageWorkflow;
use super::keys::{Prefix, build_inode_key, build_key, build_xattrs_key, parse_key};
use super::stripes::ReferenceChanges;
use super::workflows::Workflow;
use super::{Applier, Reader};

/// Limits the runs and marks of lazy directories that one entry deletes.
const MAX_PURGED_ROW_COUNT: usize = 16_384;

/// A queue is ordered by the log index at which its items were added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GarbageQueue {
    UnlinkedInodes,
    /// Overwritten stripes, and stripes whose deletion has to be retried.
    RetainedStripes,
    /// Stripes of purged inodes, which have been retained already.
    DeletableStripes,
    /// Extent keys of truncated ranges and of purged inodes.
    HiddenExtents,
    /// Packs of which at most half is referenced.
    SparsePacks,
    /// Images and attachments without references.
    UnusedImages,
    /// Deleted images that can have holds in this shard.
    ReleasedHolds,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GarbageItem<T> {
    queue: GarbageQueue,
    pub index: u64,
    pub value: T,
}

impl<T> GarbageItem<T> {
    pub(super) fn build_key(&self, suffix: &[u8]) -> Vec<u8> {
        self.queue.build_key(self.index, suffix)
    }
}

impl GarbageQueue {
    pub(super) fn build_key(self, index: u64, suffix: &[u8]) -> Vec<u8> {
        let prefix = match self {
            Self::UnlinkedInodes => Prefix::UnlinkedInodes,
            Self::RetainedStripes => Prefix::RetainedStripes,
            Self::DeletableStripes => Prefix::DeletableStripes,
            Self::HiddenExtents => Prefix::HiddenExtents,
            Self::SparsePacks => Prefix::SparsePacks,
            Self::UnusedImages => Prefix::UnusedImages,
            Self::ReleasedHolds => Prefix::ReleasedHolds,
        };
        build_key(prefix, &[index], suffix)
    }
}

impl Reader<'_> {
    pub fn has_garbage(&self) -> bool {
        self.state.header.garbage_count > 0
    }

    /// True while the deletion of a tree or the release of an image can add garbage to any shard.
    pub fn has_pending_releases(&self) -> Result<bool> {
        let has_items = |queue: GarbageQueue| {
            self.store.has_keys(&queue.build_key(0, &[]), &queue.build_key(u64::MAX, &[]))
        };
        let is_release = |workflow: &Workflow| {
            matches!(workflow, Workflow::DropLinks(_) | Workflow::Image(ImageWorkflow::Notify(_)))
        };
        let mut transactions = self.state.transactions.get_running().values();
        Ok(self.state.list_detached_directories(Bound::Unbounded).next().is_some()
            || transactions.any(|transaction| is_release(transaction.get_workflow()))
            || self.has_garbage()
                && !self.state.needs_repair()
                && (has_items(GarbageQueue::UnusedImages)?
                    || has_items(GarbageQueue::ReleasedHolds)?))
    }

    /// Returns the first items that were added at an index in `start_index..end_index`.
    pub fn list_garbage<T: DeserializeOwned>(
        &self,
        queue: GarbageQueue,
        start_index: u64,
        end_index: u64,
        max_count: usize,
    ) -> Result<Vec<GarbageItem<T>>> {
        let mut items = Vec::new();
        if start_index < end_index {
            let (start, end) = (queue.build_key(start_index, &[]), queue.build_key(end_index, &[]));
            self.store.scan_records(&start, &end, |key, value| {
                let ([index], _) = parse_key(key)?;
                items.push(GarbageItem { queue, index, value });
                Ok(items.len() < max_count)
            })?;
        }
        Ok(items)
    }

    pub fn has_pin(&self, inode: InodeId, session: SessionId) -> bool {
        self.state.pins.has_pin(inode, session)
    }

    fn is_pinned(&self, inode: InodeId) -> bool {
        self.state.pins.is_pinned(inode)
    }
}

impl Applier<'_> {
    pub(super) fn enqueue_unlinked_inode(&mut self, inode: InodeId) {
        self.enqueue(GarbageQueue::UnlinkedInodes, &inode.0.to_be_bytes(), &inode);
    }

    /// Removes the item that was added at the log index `index`, if it is still there.
    pub(super) fn dequeue_unlinked_inode(&mut self, inode: InodeId, index: u64) -> Result<()> {
        let item = GarbageItem { queue: GarbageQueue::UnlinkedInodes, index, value: () };
        self.dequeue(&item, &inode.0.to_be_bytes()).map(drop)
    }

    pub(super) fn enqueue_stripe(&mut self, queue: GarbageQueue, stripe: Stripe) {
        self.enqueue(queue, &stripe.id.to_bytes(), &stripe);
    }

    pub(super) fn enqueue(&mut self, queue: GarbageQueue, suffix: &[u8], value: &impl Serialize) {
        self.state.header.garbage_count += 1;
        self.store.put_new(queue.build_key(self.index, suffix), encode(value));
    }

    /// Returns false if the item was removed before, by a command of an earlier leader.
    pub(super) fn dequeue<T>(&mut self, item: &GarbageItem<T>, suffix: &[u8]) -> Result<bool> {
        let key = item.build_key(suffix);
        let is_present = self.store.get(&key)?.is_some();
        if is_present {
            self.state.header.garbage_count -= 1;
            self.store.delete(key);
        }
        Ok(is_present)
    }

    pub(super) fn set_pinned(
        &mut self,
        session: SessionId,
        inodes: Vec<InodeId>,
        is_pinned: bool,
    ) -> Result<()> {
        if inodes.len() > MAX_BATCH_LENGTH {
            return Err(Error::Invalid(format!("cannot pin {} inodes at once", inodes.len())));
        }
        for inode in inodes {
            if !is_pinned {
                self.unpin_inode(inode, session)?;
            } else if self.get_reader().find_materialized_inode(inode)?.is_some() {
                self.state.pins.add_pin(self.store, inode, session);
            }
        }
        Ok(())
    }

    pub(super) fn unpin_inode(&mut self, inode: InodeId, session: SessionId) -> Result<()> {
        if self.state.pins.remove_pin(self.store, inode, session)
            && !self.get_reader().is_pinned(inode)
            && self
                .get_reader()
                .find_inode(inode)?
                .is_some_and(|record| record.inode.link_count == 0)
        {
            self.enqueue_unlinked_inode(inode);
        }
        Ok(())
    }

    pub(super) fn purge_inodes(&mut self, items: Vec<GarbageItem<InodeId>>) -> Result<()> {
        let (mut references, mut row_count) = (ReferenceChanges::default(), 0);
        for item in items {
            // The last unpin adds a pinned inode to the queue again.
            if !self.get_reader().is_pinned(item.value) {
                self.purge_inode(item.value, &mut references, &mut row_count)?;
            }
            self.dequeue(&item, &item.value.0.to_be_bytes())?;
        }
        self.apply_references(references, GarbageQueue::DeletableStripes)
    }

    fn purge_inode(
        &mut self,
        id: InodeId,
        references: &mut ReferenceChanges,
        row_count: &mut usize,
    ) -> Result<()> {
        // The queue alone does not prove that the inode is unlinked (I10).
        let record = self.get_reader().find_inode(id)?;
        let Some(mut record) = record.filter(|record| record.inode.link_count == 0) else {
            return Ok(());
        };
        if record.inode.kind == FileKind::Directory && record.batch.is_some() {
            if *row_count < MAX_PURGED_ROW_COUNT {
                *row_count += self.delete_runs(id, MAX_PURGED_ROW_COUNT)?
                    + self.delete_tree_record(id, MAX_PURGED_ROW_COUNT)?;
            }
            if *row_count >= MAX_PURGED_ROW_COUNT {
                self.enqueue_unlinked_inode(id);
                return Ok(());
            }
        }
        self.close_account(&mut record)?;
        self.end_copies(&mut record);
        self.state.header.inode_count -= 1;
        self.store.delete(build_inode_key(id));
        self.state.locks.remove_inode_locks(self.store, id);
        self.release_attachment(&record)?;
        if record.inode.has_xattrs {
            self.store.delete(build_xattrs_key(id));
        }
        if record.inode.is_from_image {
            self.remove_snapshot_extents(id, record.inode.extents.iter().flatten())?;
        }
        match &record.inode.extents {
            Some(extents) => extents.iter().for_each(|extent| references.add_extent(extent, -1)),
            None => self.enqueue_extents(record.list_extent_ranges(0, u64::MAX)),
        }
        Ok(())
    }

    pub(super) fn finish_deletions(
        &mut self,
        items: Vec<(GarbageItem<Stripe>, bool)>,
    ) -> Result<()> {
        for (item, is_deleted) in items {
            if self.dequeue(&item, &item.value.id.to_bytes())? {
                self.finish_stripe_deletion(item.value, is_deleted)?;
            }
        }
        Ok(())
    }
}
