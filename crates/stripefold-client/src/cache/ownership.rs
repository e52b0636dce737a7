//! The trees that this client owns in one shard.

use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::{DirectoryFlag, InodeId, SessionId};

use super::ShardCache;

/// Cached parents can be outdated, and then form a cycle.
const MAX_ANCESTOR_COUNT: usize = 256;

impl ShardCache {
    /// Records that `session` owns `root`, or with `None` that no session does.
    pub fn set_owner(&mut self, root: InodeId, session: Option<SessionId>) {
        match session.is_some() && session == self.session {
            true => self.owned_trees.insert(root),
            false => self.owned_trees.remove(&root),
        };
        // Earlier grants can belong to an earlier ownership.
        self.abandon_write_leases();
    }

    pub fn has_owned_trees(&self) -> bool {
        !self.owned_trees.is_empty()
    }

    /// Uses the cached parents. Only a grant proves the ownership.
    fn seems_owned(&self, directory: InodeId) -> bool {
        let ancestors = std::iter::successors(Some(directory), |id| {
            self.find_parent(*id).filter(|parent| parent != id)
        });
        ancestors.take(MAX_ANCESTOR_COUNT).any(|id| self.is_tree_root(id))
    }

    pub(super) fn is_tree_root(&self, directory: InodeId) -> bool {
        self.owned_trees.contains(&directory)
            || (self.find_known_inode(directory))
                .is_some_and(|inode| inode.has_flag(DirectoryFlag::AutomaticTree))
    }

    /// Call it after an own move of a directory to `parent`. The shard recalls the write leases that have
    /// left their tree, but its reply does not wait for the cache that has made the change.
    pub fn abandon_moved_leases(&mut self, parent: InodeId) {
        if self.seems_owned(parent) {
            return;
        }
        for directory in self.write_leases.directories.clone() {
            if !self.seems_owned(directory) {
                // A grant from before the move can still be in flight.
                self.generation += 1;
                self.abandon_lease(LeaseKey::Exclusive(directory));
            }
        }
    }

    pub fn can_use_write_lease(&self, directory: InodeId) -> bool {
        self.context.has_unowned_write_back || self.seems_owned(directory)
    }

    /// Requests the write lease of `directory` if it seems to be in an owned tree.
    pub fn request_owned_lease(&mut self, directory: InodeId) {
        if self.seems_owned(directory) {
            self.request_write_lease(directory);
        }
    }
}
