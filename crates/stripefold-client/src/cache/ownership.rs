//! The trees that this client owns in one shard.

use rustc_hash::FxHashMap;
use stripefold_protocol::metadata::{Grant, LeaseKey};
use stripefold_protocol::{DirectoryFlag, FileKind, Inode, InodeId, Name, SessionId};

use super::{Partition, ShardCache};

/// Cached parents can be outdated, and then form a cycle.
pub(super) const MAX_ANCESTOR_COUNT: usize = 256;
/// The limits of the files with hints, and of the hints of each.
const MAX_HINTED_FILE_COUNT: usize = 16_384;
const MAX_FILE_HINT_COUNT: usize = 4;

/// The last known names of files that have been renamed or linked, whose inodes do not tell.
pub(super) type NameHints = FxHashMap<InodeId, Vec<(InodeId, Name)>>;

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

    /// The write lease of `directory`, if it is valid and lasts as long as the session.
    pub(super) fn find_owned_grant(&mut self, directory: InodeId) -> Option<Grant> {
        let grant = self.find_leased_scope(LeaseKey::Exclusive(directory))?.0.grant;
        grant.filter(|grant| grant.owned_tree.is_some())
    }

    pub fn record_name_hint(&mut self, inode: &Inode, (directory, name): (InodeId, &Name)) {
        if !inode.is_relinked || inode.kind == FileKind::Directory || !self.seems_owned(directory) {
            return;
        }
        if self.name_hints.len() >= MAX_HINTED_FILE_COUNT {
            self.name_hints.clear();
        }
        let mut hints = self.name_hints.remove(&inode.id).unwrap_or_default();
        hints.retain(|hint| {
            (hint.0, &hint.1) != (directory, name)
                && self
                    .get_last_known_entry(hint.0, &hint.1)
                    .is_some_and(|entry| entry.inode == inode.id)
        });
        hints.truncate(MAX_FILE_HINT_COUNT - 1);
        hints.push((directory, name.clone()));
        self.name_hints.insert(inode.id, hints);
    }

    pub(super) fn forget_name_hint(&mut self, id: InodeId, location: (InodeId, &Name)) {
        if let Some(hints) = self.name_hints.get_mut(&id) {
            hints.retain(|(directory, name)| (*directory, name) != location);
        }
    }

    /// The directory of each name of the file `inode` that an owned write lease is known to cover.
    pub(super) fn list_owned_names(&mut self, inode: &Inode) -> Vec<InodeId> {
        if !inode.is_relinked {
            return Vec::from_iter(self.find_owned_grant(inode.parent).map(|_| inode.parent));
        }
        let shard = self.shard;
        let locate = |directory| Partition { directory, shard, is_split: false };
        let mut names = self.name_hints.get(&inode.id).cloned().unwrap_or_default();
        // No hint records the name with which the file was created.
        if names.len() < inode.link_count as usize && self.find_owned_grant(inode.parent).is_some()
        {
            for (name, entry) in self.find_listing(locate(inode.parent)).unwrap_or_default() {
                let location = (inode.parent, name);
                if entry.inode == inode.id && !names.contains(&location) {
                    names.push(location);
                }
            }
        }
        names.retain(|(directory, name)| {
            let entry = self.find_name(locate(*directory), name).flatten();
            entry.is_some_and(|entry| entry.inode == inode.id)
                && self.find_owned_grant(*directory).is_some()
        });
        names.into_iter().map(|(directory, _)| directory).collect()
    }

    /// Uses the cached parents. Only a grant proves the ownership.
    pub fn seems_owned(&self, directory: InodeId) -> bool {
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
}
