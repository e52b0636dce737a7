//! The kernel's cached names in a directory that this client changes. The kernel holds the directory
//! lock during the change, so they cannot be invalidated until it has returned.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use stripefold_platform::{BoxFuture, Instant};
use stripefold_protocol::metadata::{HasOtherHolders, LeaseKey, Operation, Rename, RenameMode};
use stripefold_protocol::{Entry, FileKind, InodeId, Name, ShardId};

use super::Metadata;
use super::effects::list_changed_names;
use crate::cache::{ChangeGuard, ShardCache};

/// An unanswered `HasOtherHolders` leaves the search for the leader to the mutation.
const HOLDER_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

impl Metadata {
    pub fn begin_change(&self, names: &[(InodeId, Name)], can_repeat: bool) -> ChangeGuard {
        self.cache_context.changes.begin_change(names, can_repeat)
    }

    /// Implements [`crate::Client::should_release_locks`].
    ///
    /// A change keeps its locks only if it waits for nobody, or if this client is the first holder
    /// of the leases that it revokes and of those that its locks block. Two clients cannot both be
    /// the first holder of one lease, so their changes cannot wait for each other.
    pub async fn should_release_locks(self: &Arc<Self>, names: &[(InodeId, Name)]) -> bool {
        let mut leases =
            BTreeSet::from_iter(self.list_partitions(names, ShardCache::has_kernel_names));
        if leases.is_empty() {
            return false;
        }
        if !self.exposures.is_empty() || self.is_invalidating_names(names) {
            return true;
        }
        for (directory, name) in names {
            let shard = self.locate_name(*directory, name).shard;
            leases.insert((shard, *directory));
            let entry = self.access_cache(shard, |cache| cache.guess_entry(*directory, name));
            if let Some(Entry { inode, .. }) =
                entry.filter(|entry| entry.kind != FileKind::Directory)
            {
                let parent =
                    self.access_cache(inode.get_shard(), |cache| cache.guess_parent(inode));
                leases.insert((inode.get_shard(), parent.unwrap_or(*directory)));
            }
        }
        let queries = leases.into_iter().map(|(shard, id)| self.has_earlier_holder(shard, id));
        join_all(queries).await.contains(&true) || self.is_invalidating_names(names)
    }

    /// Implements [`crate::Client::surrender_names`].
    pub fn surrender_kernel_names(
        self: &Arc<Self>,
        names: &[(InodeId, Name)],
        deadline: Instant,
    ) -> (ChangeGuard, BoxFuture<'static, ()>) {
        let guard = self.cache_context.changes.begin_repetition(names, deadline);
        let partitions = self.list_partitions(names, ShardCache::has_kernel_names);
        let invalidations = partitions.into_iter().filter_map(|(shard, directory)| {
            let key = LeaseKey::Contents(directory);
            self.access_cache(shard, |cache| {
                cache.abandon_lease(key);
                cache.find_invalidation(key)
            })
        });
        (guard, join_all(invalidations).map(drop).boxed())
    }

    /// The shard and directory of each partition of the directories of `names` that `is_selected`
    /// accepts.
    fn list_partitions(
        self: &Arc<Self>,
        names: &[(InodeId, Name)],
        is_selected: impl Fn(&ShardCache, InodeId) -> bool,
    ) -> Vec<(ShardId, InodeId)> {
        let directories = BTreeSet::from_iter(names.iter().map(|(directory, _)| *directory));
        let partitions = directories.into_iter().flat_map(|directory| {
            let shards = self.list_shards(directory, |cache| is_selected(cache, directory));
            shards.into_iter().map(move |shard| (shard, directory))
        });
        partitions.collect()
    }

    /// The shards of the partitions of `directory` whose cache `is_selected` accepts.
    pub(super) fn list_shards(
        self: &Arc<Self>,
        directory: InodeId,
        is_selected: impl Fn(&ShardCache) -> bool,
    ) -> Vec<ShardId> {
        let (partitions, home_shard) = (self.get_partitions(directory), [directory.get_shard()]);
        let shards = partitions.as_deref().unwrap_or(&home_shard).iter().copied();
        shards.filter(|shard| self.access_cache(*shard, |cache| is_selected(cache))).collect()
    }

    fn is_invalidating_names(self: &Arc<Self>, names: &[(InodeId, Name)]) -> bool {
        !self.list_partitions(names, ShardCache::is_invalidating_names).is_empty()
    }

    /// True if the cause of a `Conflict` of `operation`, such as a split, can be waiting for an
    /// invalidation that the caller's directory lock blocks, and the caller can release that lock.
    pub(super) fn should_report_conflict(
        self: &Arc<Self>,
        shard: ShardId,
        operation: &Operation,
    ) -> bool {
        list_changed_names(shard, operation).into_iter().flatten().any(|(_, directory, _)| {
            self.cache_context.changes.can_repeat(directory)
                && !self
                    .list_shards(directory, |cache| cache.is_invalidating_names(directory))
                    .is_empty()
        })
    }

    async fn has_earlier_holder(self: &Arc<Self>, shard: ShardId, directory: InodeId) -> bool {
        let key = LeaseKey::Contents(directory);
        let (is_first_holder, grant_index) = self
            .access_cache(shard, |cache| (cache.is_first_holder(key), cache.find_grant_index(key)));
        if is_first_holder {
            return false;
        }
        let request = HasOtherHolders { shard, key, cache: self.get_cache_id() };
        let deadline = self.get_runtime().now() + HOLDER_QUERY_TIMEOUT;
        let has_others = self.cluster.call_leader(shard, &request, deadline).await.unwrap_or(true);
        if let Some(grant_index) = grant_index.filter(|_| !has_others) {
            self.access_cache(shard, |cache| cache.record_only_holder(key, grant_index));
        }
        has_others
    }

    /// Another client can use a new name, and close a file below it, before `operation` returns.
    /// Call this once the cache has stopped giving timeouts to the operation's names.
    pub(super) fn hide_previous_names(self: &Arc<Self>, shard: ShardId, operation: &Operation) {
        let Some(kernel) = self.get_kernel_cache() else { return };
        let names = match (operation, list_changed_names(shard, operation)) {
            // The commit of another client revokes this client's lease on the file's directory.
            (Operation::Create { inode, .. }, _) if inode.kind == FileKind::Regular => return,
            (Operation::Link { directory, target, .. }, _)
                if self.is_file_within_lease(shard, *directory, target.inode) =>
            {
                return;
            }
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
            && (self.access_cache(shard, |cache| cache.guess_entry(directory, &rename.source_name)))
                .is_some_and(|entry| self.is_file_within_lease(shard, directory, entry.inode))
    }

    /// True if `id` is a regular file under the lease of the partition of `directory` in `shard`.
    fn is_file_within_lease(
        self: &Arc<Self>,
        shard: ShardId,
        directory: InodeId,
        id: InodeId,
    ) -> bool {
        let inode = self.access_cache(shard, |cache| cache.find_inode(id));
        inode.is_some_and(|inode| inode.kind == FileKind::Regular && inode.parent == directory)
    }
}
