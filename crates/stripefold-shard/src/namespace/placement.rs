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
    select_idle_shard(hash, applier.state.header.configuration.shard_count, applier.busy_shards)
}

/// Only a `hash` that selects a busy shard gets another one, so the other clients keep theirs.
fn select_idle_shard(hash: u64, shard_count: u16, busy_shards: &[ShardId]) -> ShardId {
    let count = u64::from(shard_count.max(1));
    let shard = ShardId((hash % count) as u16);
    if !busy_shards.contains(&shard) {
        return shard;
    }
    let idle_shards = (0..shard_count).map(ShardId).filter(|shard| !busy_shards.contains(shard));
    let idle_shards = Vec::from_iter(idle_shards);
    let index = (hash / count).checked_rem(idle_shards.len() as u64);
    index.map_or(shard, |index| idle_shards[index as usize])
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trees_of_busy_shards_are_spread_over_all_others() {
        let count_trees = |busy_shards: &[u16]| {
            let (busy_shards, mut counts) =
                (Vec::from_iter(busy_shards.iter().copied().map(ShardId)), [0; 4]);
            (0..120).for_each(|hash| {
                counts[usize::from(select_idle_shard(hash, 4, &busy_shards).0)] += 1
            });
            counts
        };
        assert_eq!(count_trees(&[]), [30; 4]);
        assert_eq!(count_trees(&[1]), [40, 0, 40, 40]);
        assert_eq!(count_trees(&[0, 3, 9]), [0, 60, 60, 0]);
        assert_eq!(count_trees(&[0, 1, 2, 3]), [30; 4]);
    }
}
