//! Stores the results of own changes, which do not revoke this client's leases.

use stripefold_protocol::FileKind;
use stripefold_protocol::metadata::Effects;

use super::MetadataCache;

impl MetadataCache {
    pub fn cache_effects(&self, effects: &Effects) {
        for inode in &effects.inodes {
            self.context.clock.observe_time(inode.ctime);
            self.observe_index(inode.id.get_shard(), inode.version);
            self.access_shard(inode.id.get_shard(), |cache| {
                cache.apply_inode_change(inode);
            });
        }
        // The changes of one shard become visible together, so that a rename is atomic.
        for changes in effects.entries.chunk_by(|first, second| first.shard == second.shard) {
            self.access_shard(changes[0].shard, |cache| {
                changes.iter().for_each(|change| cache.apply_entry_change(change));
            });
        }
        for change in &effects.entries {
            self.context.clock.observe_time(change.time);
            self.observe_index(change.shard, change.index);
            if !effects.inodes.iter().any(|inode| inode.id == change.directory) {
                self.access_shard(change.shard, |cache| {
                    cache.apply_partition_change(change, has_subdirectory_changes(effects));
                });
                let directory = change.directory;
                self.access_shard(directory.get_shard(), |cache| cache.reset_walk_count(directory));
            }
        }
    }
}

fn has_subdirectory_changes(effects: &Effects) -> bool {
    let mut entries = effects.entries.iter().filter_map(|change| change.entry);
    entries.any(|entry| entry.kind == FileKind::Directory)
        || effects.entries.iter().any(|change| change.was_directory)
        || (effects.inodes.iter())
            .any(|inode| inode.kind == FileKind::Directory && inode.link_count == 0)
}
