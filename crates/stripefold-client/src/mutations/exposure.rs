//! New entries that a cache still denies. A file that is closed below such an entry would be missing
//! there.

use stripefold_protocol::metadata::list_changed_names;
use stripefold_protocol::metadata::{Operation, Rename, RenameMode};
use stripefold_protocol::{FileKind, InodeId, ShardId};

use super::Mutations;

impl Mutations {
    /// Another client can use a new name, and close a file below it, before `operation` returns.
    /// Call this once the cache has stopped giving timeouts to the operation's names.
    pub(super) fn hide_previous_names(&self, shard: ShardId, operation: &Operation) {
        let Some(kernel) = self.cache.get_kernel_cache() else { return };
        let names = match (operation, list_changed_names(shard, operation)) {
            // The commit of another client revokes this client's lease on the file's directory.
            (Operation::Create { inode, .. }, _) if inode.kind == FileKind::Regular => return,
            (Operation::Link { directory, target, .. }, _)
                if self.is_file_within_lease(shard, *directory, target.inode) =>
            {
                return;
            }
            (Operation::Rename(rename) | Operation::RenameExpected(rename, _), _)
                if self.is_rename_within_lease(shard, rename) =>
            {
                return;
            }
            (Operation::Rename(rename) | Operation::RenameExpected(rename, _), names)
                if rename.mode == RenameMode::Exchange =>
            {
                names
            }
            (_, [_, target]) => [None, target],
        };
        for (_, directory, name) in names.into_iter().flatten() {
            kernel.hide_previous_name(directory, name);
        }
    }

    /// True if one lease covers both names and the file that `rename` moves.
    fn is_rename_within_lease(&self, shard: ShardId, rename: &Rename) -> bool {
        let directory = rename.source_directory;
        let is_within_partition =
            (shard, directory) == (rename.target_shard, rename.target_directory);
        is_within_partition
            && rename.mode != RenameMode::Exchange
            && (self.cache.access_shard(shard, |cache| {
                cache.get_last_known_entry(directory, &rename.source_name)
            }))
            .is_some_and(|entry| self.is_file_within_lease(shard, directory, entry.inode))
    }

    /// True if `id` is a regular file under the lease of the partition of `directory` in `shard`.
    fn is_file_within_lease(&self, shard: ShardId, directory: InodeId, id: InodeId) -> bool {
        let inode = self.cache.access_shard(shard, |cache| cache.find_inode(id));
        inode.is_some_and(|inode| inode.kind == FileKind::Regular && inode.parent == directory)
    }
}
