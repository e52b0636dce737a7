//! Listings that a client reads ahead of a walk.

use serde::{Deserialize, Serialize};

use super::{FoundEntry, Versioned};
use crate::{CacheId, ExtentData, FileKind, Inode, InodeId, Name, Role, ShardId, define_request};

/// A weight estimates a client's memory in KiB. This is the weight of a directory without entries.
pub const DIRECTORY_WEIGHT: usize = 8;
/// With one more directory, a reply of this weight fits into a frame.
pub const MAX_TREE_WEIGHT: usize = 4096;

/// Reads `directories`, whose home shard is `shard`, and then their descendants in that shard, until
/// `max_weight` is reached. It neither recalls nor waits for a lease. The reply has the smallest
/// index of its items.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadTree {
    pub shard: ShardId,
    pub directories: Vec<InodeId>,
    pub max_weight: usize,
    /// Otherwise a directory that the client can read from its image has no content.
    pub should_materialize: bool,
    pub cache: CacheId,
}
define_request!(195, ReadTree => Versioned<Vec<TreeItem>>, Role::ANY);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TreeItem {
    pub id: InodeId,
    /// The log index at which `content` was read.
    pub index: u64,
    /// `None` for a directory that is removed, split, longer than a page, or being changed by others.
    pub content: Option<TreeDirectory>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TreeDirectory {
    pub inode: Inode,
    /// All entries, in listing order.
    pub entries: Vec<(Name, FoundEntry)>,
}

impl TreeDirectory {
    pub fn get_weight(&self) -> usize {
        let get_data_length = |inode: &Inode| {
            let lengths = inode.extents.iter().flatten().map(|extent| match &extent.data {
                ExtentData::Inline(bytes) => bytes.len(),
                ExtentData::Stripe { .. } => 0,
            });
            inode.symlink_target.len() + lengths.sum::<usize>()
        };
        let inodes = self.entries.iter().filter_map(|(_, found)| found.inode.as_ref());
        DIRECTORY_WEIGHT + self.entries.len() + inodes.map(get_data_length).sum::<usize>() / 1024
    }

    pub fn list_subdirectories(&self) -> impl Iterator<Item = InodeId> {
        let entries = self.entries.iter().map(|(_, found)| found.entry);
        entries.filter(|entry| entry.kind == FileKind::Directory).map(|entry| entry.inode)
    }
}
