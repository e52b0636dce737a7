//! Keeps the cache current across own mutations, which do not revoke its leases.

use stripefold_protocol::metadata::{Effects, FileChange, LeaseKey, Operation, list_changed_names};
use stripefold_protocol::{Errno, Error, InodeId, Name, ShardId};

use super::Mutations;

impl Mutations {
    pub(super) fn apply_effects(&self, operation: &Operation, effects: &Effects) {
        self.cache.cache_effects(effects);
        effects
            .entries
            .iter()
            .for_each(|change| self.cache.refresh_directory_times(change.directory));
        if let Some(change) = effects.entries.first() {
            let (is_contended, now) =
                (effects.is_directory_contended, self.context.get_runtime().now());
            self.contended_directories.record_report(change.directory, is_contended, now);
        }
        // The kernel puts an append at its cached file size, which can be stale.
        if let Operation::Commit { inode, changes, .. } = operation
            && self.cache.get_kernel_cache().is_some()
            && !changes.iter().any(|change| matches!(change, FileChange::Append { .. }))
            && let Some(inode) = effects.inodes.iter().rfind(|changed| changed.id == *inode)
        {
            self.page_cache.record_commit(inode, effects.previous_data_version);
        }
    }

    /// A refusal does not wait for revocations, so it can prove a leased name to be stale.
    pub(super) fn apply_refusal(&self, shard: ShardId, operation: &Operation, error: &Error) {
        let [source, target] = list_changed_names(shard, operation);
        let (changed_name, is_present) = match error {
            Error::DirectorySplit { directory, partitions } => {
                return self.cache.record_split(*directory, partitions);
            }
            Error::Posix(Errno::Exists) => (target, true),
            Error::Posix(Errno::NotFound) => (source, false),
            _ => return,
        };
        let Some((shard, directory, name)) = changed_name else { return };
        self.cache.access_shard(shard, |cache| {
            if cache.get_last_known_entry(directory, name).is_some() != is_present {
                list_name_keys(directory, name)
                    .into_iter()
                    .for_each(|key| cache.abandon_lease(key));
            }
        });
    }

    /// The kernel does not learn the result of a cancelled call, so it must drop what that changed.
    pub fn invalidate_unreported_effects(&self, effects: &Effects) {
        if self.cache.get_kernel_cache().is_none() {
            return;
        }
        let inode_leases = (effects.inodes.iter())
            .filter_map(|inode| Some((inode.id.get_shard(), inode.get_lease_key()?)));
        let entry_leases = effects.entries.iter().flat_map(|change| {
            list_name_keys(change.directory, &change.name).map(|key| (change.shard, key))
        });
        for (shard, key) in inode_leases.chain(entry_leases) {
            self.cache.access_shard(shard, |cache| cache.abandon_lease(key));
        }
        effects.inodes.iter().for_each(|inode| self.page_cache.discard_version(inode.id));
    }
}

/// The leases that can cover `name`.
fn list_name_keys(directory: InodeId, name: &Name) -> [LeaseKey; 2] {
    [LeaseKey::Contents(directory), LeaseKey::for_subdirectory(directory, name)]
}

/// The inode that `operation` changes, other than the directories and targets of its names.
pub(super) fn find_changed_inode(operation: &Operation) -> Option<InodeId> {
    match operation {
        Operation::ShareExtents(request) => Some(request.inode),
        Operation::Link { target, .. } => Some(target.inode),
        Operation::Commit { inode, .. }
        | Operation::SetQuota { directory: inode, .. }
        | Operation::Compact { inode, .. }
        | Operation::SetXattr { inode, .. } => Some(*inode),
        _ => None,
    }
}
