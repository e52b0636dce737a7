//! Chooses the shard of a new directory.

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{CacheId, DirectoryFlag, Error, InodeId, Name, Result, ShardId};

use crate::applier::Applier;

/// A private tree continues in other shards once its shard has grown by this many inodes.
pub const PRIVATE_TREE_INODE_COUNT: u64 = 100_000;

/// The state of a directory whose entries only its creator has changed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PrivateTree {
    pub creator: CacheId,
    /// Subdirectories stay in the shard while it has fewer inodes than this.
    pub inode_limit: u64,
}

pub(crate) fn is_automatic_tree(inode: &NewInode) -> bool {
    inode.device & DirectoryFlag::AutomaticTree as u32 != 0
}

pub(crate) fn choose_home_shard(applier: &Applier, directory: InodeId, name: &Name) -> ShardId {
    select_shard(applier, name.compute_hash(directory))
}

pub(crate) fn select_shard(applier: &Applier, hash: u64) -> ShardId {
    ShardId((hash % u64::from(applier.state.header.configuration.shard_count.max(1))) as u16)
}

/// A step for a shard that does not exist would keep its transaction's locks forever. A shard
/// that was just added becomes known to this one within a moment, so the client retries.
pub(crate) fn validate_shard(applier: &Applier, shard: ShardId) -> Result<()> {
    if shard.0 < applier.state.header.configuration.shard_count {
        Ok(())
    } else {
        Err(Error::Conflict)
    }
}
