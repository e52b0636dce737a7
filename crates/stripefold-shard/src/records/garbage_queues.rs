//! The queues of inodes, stripes and images that wait for their deletion.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{ImageId, PinId};
use stripefold_protocol::{InodeId, Result, Stripe, encode};

use crate::applier::Applier;
use crate::records::keys::{Prefix, build_key, parse_key};
use crate::records::reader::Reader;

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
    pub(crate) fn build_key(&self, suffix: &[u8]) -> Vec<u8> {
        self.queue.build_key(self.index, suffix)
    }
}

impl GarbageQueue {
    pub(crate) fn build_key(self, index: u64, suffix: &[u8]) -> Vec<u8> {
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
}

pub(crate) fn enqueue_unlinked_inode(applier: &mut Applier, inode: InodeId) {
    enqueue_item(applier, GarbageQueue::UnlinkedInodes, &inode.0.to_be_bytes(), &inode);
}

/// Like [`enqueue_unlinked_inode`], for an inode that this entry can have added already.
pub(crate) fn requeue_unlinked_inode(applier: &mut Applier, inode: InodeId) -> Result<()> {
    dequeue_unlinked_inode(applier, inode, applier.index)?;
    enqueue_unlinked_inode(applier, inode);
    Ok(())
}

/// Removes the item that was added at the log index `index`, if it is still there.
pub(crate) fn dequeue_unlinked_inode(
    applier: &mut Applier,
    inode: InodeId,
    index: u64,
) -> Result<()> {
    let item = GarbageItem { queue: GarbageQueue::UnlinkedInodes, index, value: () };
    dequeue_item(applier, &item, &inode.0.to_be_bytes()).map(drop)
}

pub(crate) fn enqueue_stripe(applier: &mut Applier, queue: GarbageQueue, stripe: Stripe) {
    enqueue_item(applier, queue, &stripe.id.to_bytes(), &stripe);
}

pub(crate) fn enqueue_item(
    applier: &mut Applier,
    queue: GarbageQueue,
    suffix: &[u8],
    value: &impl Serialize,
) {
    applier.state.header.garbage_count += 1;
    applier.store.put_new(queue.build_key(applier.index, suffix), encode(value));
}

/// Returns false if the item was removed before, by a command of an earlier leader.
pub(crate) fn dequeue_item<T>(
    applier: &mut Applier,
    item: &GarbageItem<T>,
    suffix: &[u8],
) -> Result<bool> {
    let key = item.build_key(suffix);
    let is_present = applier.store.get(&key)?.is_some();
    if is_present {
        applier.state.header.garbage_count -= 1;
        applier.store.delete(key);
    }
    Ok(is_present)
}

/// Something that is in use as long as it has a reference key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImageResource {
    Image(ImageId),
    Attachment(PinId),
    /// The copies into a file since this log index. They are in use while its inode names them.
    Copies(stripefold_protocol::InodeId, u64),
}
