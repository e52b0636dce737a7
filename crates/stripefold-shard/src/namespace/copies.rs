//! What a file records of the extents that it shares with files in other shards.

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::ImageId;
use stripefold_protocol::{InodeId, Result, ShardId, decode, encode};

use crate::applier::Applier;
use crate::namespace::inodes::InodeRecord;
use crate::records::garbage_queues;
use crate::records::garbage_queues::{GarbageQueue, ImageResource};
use crate::records::reader::Reader;

/// The copies from other shards since a file was last empty. Each has a key per shard.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Copies {
    /// The log index of the first.
    pub first_index: u64,
    /// A further one must start here or later, so a file holds stripes for each offset only once.
    pub end_offset: u64,
}

impl Reader<'_> {
    pub(crate) fn has_copies(&self, inode: InodeId, first_index: u64) -> Result<bool> {
        let copies = self.find_inode(inode)?.and_then(|record| record.copies);
        Ok(copies.is_some_and(|copies| copies.first_index == first_index))
    }
}

/// Returns the file, its [`Copies::first_index`], the holder and the shard of the holds.
pub(crate) fn parse_copy_key(key: &[u8]) -> Result<(InodeId, u64, ImageId, ShardId)> {
    decode(&key[1..])
}

/// Call it when `record` has lost all its extents.
pub(crate) fn end_copies(applier: &mut Applier, record: &mut InodeRecord) {
    if let Some(copies) = record.copies.take() {
        let resource = ImageResource::Copies(record.inode.id, copies.first_index);
        garbage_queues::enqueue_item(
            applier,
            GarbageQueue::UnusedImages,
            &encode(&resource),
            &resource,
        );
    }
}
