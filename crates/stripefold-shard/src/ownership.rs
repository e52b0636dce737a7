//! Owned trees, whose write leases last as long as the session. Their owner can therefore log the calls
//! that exclude others: while it is silent, other clients are refused instead of served.

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{LeaseKey, OwnershipChange};
use stripefold_protocol::{CacheId, Errno, FileKind, InodeId, Result, SessionId};
use stripefold_raft::GroupStore;

use super::cycle_checks::MAX_DIRECTORY_DEPTH;
use super::{Applier, Reader, ShardState};
use crate::store::define_tables;

const MAX_OWNED_TREE_COUNT: usize = 65_536;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Owner {
    pub session: SessionId,
    cache: CacheId,
}

define_tables! {
    pub struct Ownership {
        trees: Table<InodeId, Owner> = OwnedTrees,
        /// The root of the tree for each write lease that its owner holds.
        leases: Table<InodeId, InodeId> = OwnedLeases,
    }
}

impl Ownership {
    pub fn is_tree_root(&self, directory: InodeId) -> bool {
        self.trees.contains_key(&directory)
    }

    /// Whether the write lease of `directory` belongs to the owner of a tree, and so does not time out.
    pub fn is_lease_owned(&self, directory: InodeId) -> bool {
        self.leases.contains_key(&directory)
    }

    pub fn list_owners(&self) -> impl Iterator<Item = SessionId> {
        self.trees.values().map(|owner| owner.session)
    }

    pub(crate) fn list_session_trees(&self, session: SessionId) -> Vec<InodeId> {
        self.trees.find_keys(|_, owner| owner.session == session)
    }

    pub(crate) fn remove_lease(&mut self, store: &mut GroupStore, directory: InodeId) {
        self.leases.remove(store, directory);
    }
}

impl ShardState {
    /// An owner whose session release 0.2.0 has closed without removing its trees.
    pub fn find_expired_owner(&self) -> Option<SessionId> {
        self.ownership.list_owners().find(|id| !self.sessions.contains(*id))
    }
}

impl Reader<'_> {
    /// The nearest owned directory at or above `directory`, as far as the path stays in this shard.
    fn find_tree(&self, mut directory: InodeId) -> Result<Option<(InodeId, Owner)>> {
        for _ in 0..MAX_DIRECTORY_DEPTH {
            if let Some(owner) = self.state.ownership.trees.get(&directory) {
                return Ok(Some((directory, *owner)));
            }
            if self.state.ownership.trees.is_empty() || directory == InodeId::ROOT {
                break;
            }
            let Some(record) = self.find_inode(directory)? else { break };
            directory = record.inode.parent;
        }
        Ok(None)
    }

    fn find_tree_root(&self, directory: InodeId) -> Result<Option<InodeId>> {
        Ok(self.find_tree(directory)?.map(|(root, _)| root))
    }

    /// The root of the tree that contains `directory`, if `session` owns it.
    pub(super) fn find_own_tree(
        &self,
        directory: InodeId,
        session: SessionId,
    ) -> Result<Option<InodeId>> {
        let tree = self.find_tree(directory)?;
        Ok(tree.filter(|(_, owner)| owner.session == session).map(|(root, _)| root))
    }

    /// The owner of the tree that `directory` is the root of, or is leased in.
    pub(super) fn find_tree_owner(&self, directory: InodeId) -> Option<&Owner> {
        let root = self.state.ownership.leases.get(&directory).unwrap_or(&directory);
        self.state.ownership.trees.get(root)
    }

    /// Fails with `Busy` if `directory` is the root of a silent owner's tree, or leased to it.
    pub fn check_no_silent_owner(&self, directory: InodeId, cache: CacheId) -> Result<()> {
        let Some(owner) = self.find_tree_owner(directory) else { return Ok(()) };
        match self.state.sessions.find_record(owner.session) {
            Some(session) if !session.is_lapsed || owner.cache == cache => Ok(()),
            _ => Err(Errno::Busy.into()),
        }
    }
}

impl Applier<'_> {
    pub(super) fn change_ownership(
        &mut self,
        session: SessionId,
        directory: InodeId,
        change: OwnershipChange,
    ) -> Result<()> {
        let inode = self.get_reader().get_inode(directory)?.inode;
        if inode.kind != FileKind::Directory {
            return Err(Errno::NotDirectory.into());
        }
        if inode.link_count == 0 {
            return Err(Errno::NotFound.into());
        }
        let tree = self.get_reader().find_tree(directory)?;
        let is_root = tree.is_some_and(|(root, _)| root == directory);
        let other_owner = tree.map(|(_, owner)| owner.session).filter(|owner| *owner != session);
        let is_permitted = match change {
            OwnershipChange::Own | OwnershipChange::Release => other_owner.is_none(),
            OwnershipChange::TakeOver => other_owner.is_none() || is_root,
            OwnershipChange::Reclaim(_) => false,
        };
        if !is_permitted {
            return Err(Errno::Busy.into());
        }
        if change == OwnershipChange::Release {
            self.end_ownership(directory);
            return Ok(());
        }
        if !is_root && self.state.ownership.trees.len() >= MAX_OWNED_TREE_COUNT {
            return Err(Errno::NoSpace.into());
        }
        if other_owner.is_some() {
            self.end_ownership(directory);
        }
        self.state.ownership.trees.insert(
            self.store,
            directory,
            Owner { session, cache: self.cache },
        );
        Ok(())
    }

    /// Makes the write leases of the tree ordinary ones, which time out, and recalls them.
    pub(super) fn end_ownership(&mut self, root: InodeId) {
        if self.state.ownership.trees.remove(self.store, root).is_none() {
            return;
        }
        for directory in self.state.ownership.leases.find_keys(|_, tree| *tree == root) {
            self.state.ownership.leases.remove(self.store, directory);
            if self.get_reader().find_exclusive_holder(directory).is_some() {
                self.recall_exclusive_lease(directory);
            }
        }
    }

    /// Call it after the move of `moved` from `previous_parent`. Recalls the write leases that have left
    /// their tree. They do not time out, because the owner can have logged changes before the move.
    pub(super) fn recall_moved_leases(
        &mut self,
        moved: InodeId,
        previous_parent: InodeId,
    ) -> Result<()> {
        let Some(root) = self.get_reader().find_tree_root(previous_parent)? else { return Ok(()) };
        if self.get_reader().find_tree_root(moved)? == Some(root) {
            return Ok(());
        }
        for directory in self.state.ownership.leases.find_keys(|_, tree| *tree == root) {
            if self.get_reader().find_tree_root(directory)? != Some(root) {
                self.recall_exclusive_lease(directory);
                self.await_revocations(LeaseKey::Exclusive(directory));
            }
        }
        Ok(())
    }

    /// Call it at the grant of a write lease. Returns the root of its tree if `session` owns that.
    pub(super) fn record_owned_lease(
        &mut self,
        directory: InodeId,
        session: SessionId,
    ) -> Result<Option<InodeId>> {
        let root = self.get_reader().find_own_tree(directory, session)?;
        root.inspect(|root| self.state.ownership.leases.insert(self.store, directory, *root));
        Ok(root)
    }
}
