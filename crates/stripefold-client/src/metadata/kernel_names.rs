//! The kernel's cached names in a directory that this client changes. The kernel holds the directory
//! lock during the change, so they cannot be invalidated until it has returned.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::{HasOtherHolders, LeaseKey, Operation, Rename, RenameMode};
use stripefold_protocol::{FileKind, InodeId, Name, ShardId};

use super::Metadata;
use super::effects::list_changed_names;

/// An unanswered `HasOtherHolders` leaves the search for the leader to the mutation.
const HOLDER_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

impl Metadata {
    /// Implements [`crate::Client::prepare_change`].
    pub async fn surrender_kernel_names(
        self: &Arc<Self>,
        names: &[(InodeId, Name)],
    ) -> Option<BoxFuture<'static, ()>> {
        let mut partitions = Vec::new();
        for &(directory, _) in names {
            let shards = self.list_kernel_name_shards(directory, Duration::ZERO);
            partitions.extend(shards.into_iter().map(|shard| (shard, directory)));
        }
        if partitions.is_empty() {
            return None;
        }
        let queries =
            names.iter().map(|(directory, name)| self.is_leased_by_others(*directory, name));
        if self.exposures.is_empty() && !join_all(queries).await.contains(&true) {
            return None;
        }
        let invalidations = partitions.into_iter().filter_map(|(shard, directory)| {
            let key = LeaseKey::Contents(directory);
            self.access_cache(shard, |cache| {
                cache.abandon_lease(key);
                cache.find_invalidation(key)
            })
        });
        Some(join_all(invalidations).map(drop).boxed())
    }

    /// The partitions of `directory` whose names the kernel holds for longer than `duration`.
    pub(super) fn list_kernel_name_shards(
        self: &Arc<Self>,
        directory: InodeId,
        duration: Duration,
    ) -> Vec<ShardId> {
        let (partitions, home_shard) = (self.get_partitions(directory), [directory.get_shard()]);
        let has_names = |shard: &ShardId| {
            self.access_cache(*shard, |cache| cache.has_kernel_names(directory, duration))
        };
        partitions.as_deref().unwrap_or(&home_shard).iter().copied().filter(has_names).collect()
    }

    async fn is_leased_by_others(self: &Arc<Self>, directory: InodeId, name: &Name) -> bool {
        let shard = self.locate_name(directory, name).shard;
        if self.access_cache(shard, |cache| cache.is_only_recent_user(directory)) {
            return false;
        }
        let cache = self.get_cache_id();
        let request = HasOtherHolders { shard, key: LeaseKey::Contents(directory), cache };
        let deadline = self.get_runtime().now() + HOLDER_QUERY_TIMEOUT;
        self.cluster.call_leader(shard, &request, deadline).await.unwrap_or(true)
    }

    /// Another client can use a new name, and close a file below it, before `operation` returns.
    /// Call this once the cache has stopped giving timeouts to the operation's names.
    pub(super) fn hide_previous_names(self: &Arc<Self>, shard: ShardId, operation: &Operation) {
        let Some(kernel) = self.get_kernel_cache() else { return };
        let names = match (operation, list_changed_names(shard, operation)) {
            // The commit of another client revokes this client's lease on the file's directory.
            (Operation::Create { inode, .. }, _) if inode.kind == FileKind::Regular => return,
            (Operation::Rename(rename), _) if self.is_rename_within_lease(shard, rename) => return,
            (Operation::Rename(Rename { mode: RenameMode::Exchange, .. }), names) => names,
            (_, [_, target]) => [None, target],
        };
        for (shard, directory, name) in names.into_iter().flatten() {
            let deadline =
                self.access_cache(shard, |cache| cache.get_kernel_name_deadline(directory, name));
            deadline.into_iter().for_each(|deadline| kernel.block_path_walks(directory, deadline));
        }
    }

    /// True if one lease covers both names and the file that `rename` moves.
    fn is_rename_within_lease(self: &Arc<Self>, shard: ShardId, rename: &Rename) -> bool {
        let directory = rename.source_directory;
        let is_within_partition =
            (shard, directory) == (rename.target_shard, rename.target_directory);
        is_within_partition
            && rename.mode != RenameMode::Exchange
            && self.access_cache(shard, |cache| {
                let entry = cache.guess_entry(directory, &rename.source_name);
                let inode = entry.and_then(|entry| cache.find_inode(entry.inode));
                inode.is_some_and(|inode| {
                    inode.kind == FileKind::Regular && inode.parent == directory
                })
            })
    }
}
