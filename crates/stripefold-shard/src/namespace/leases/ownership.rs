//! Owned trees, whose write leases last as long as the session. Their owner can therefore log the calls
//! that exclude others: while it is silent, other clients are refused instead of served.
//!
//! An explicit tree has one owner. In an automatic tree, whoever holds a write lease owns that directory.

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{LeaseKey, OwnershipChange};
use stripefold_protocol::{CacheId, DirectoryFlag, Errno, FileKind, InodeId, Result, SessionId};
use stripefold_raft::GroupStore;

use crate::ShardState;
use crate::applier::Applier;
use crate::namespace::cycle_checks::MAX_DIRECTORY_DEPTH;
use crate::namespace::inodes;
use crate::namespace::leases::{read_leases, write_leases};
use crate::records::reader::Reader;
use crate::records::store::define_tables;
use crate::sessions::deferred_splits;

const MAX_OWNED_TREE_COUNT: usize = 65_536;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Owner {
    pub session: SessionId,
    cache: CacheId,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AutomaticLease {
    root: InodeId,
    owner: Owner,
}

/// The root of a tree, and its owner unless it is automatic.
type Tree = (InodeId, Option<Owner>);

define_tables! {
    pub struct Ownership {
        trees: Table<InodeId, Owner> = OwnedTrees,
        /// The root of the explicit tree for each write lease that its owner holds.
        leases: Table<InodeId, InodeId> = OwnedLeases,
        /// The write leases in automatic trees.
        automatic_leases: Table<InodeId, AutomaticLease> = AutomaticLeases,
    }
}

impl Ownership {
    /// Knows the root of an automatic tree only while that has a write lease.
    pub fn is_tree_root(&self, directory: InodeId) -> bool {
        self.trees.contains_key(&directory) || self.find_lease_root(directory) == Some(directory)
    }

    /// Whether the write lease of `directory` belongs to the owner of a tree, and so does not time out.
    pub fn is_lease_owned(&self, directory: InodeId) -> bool {
        self.find_lease_root(directory).is_some()
    }

    fn find_lease_root(&self, directory: InodeId) -> Option<InodeId> {
        let automatic_root = self.automatic_leases.get(&directory).map(|lease| lease.root);
        automatic_root.or_else(|| self.leases.get(&directory).copied())
    }

    pub fn list_owners(&self) -> impl Iterator<Item = SessionId> {
        let lease_owners = self.automatic_leases.values().map(|lease| &lease.owner);
        self.trees.values().chain(lease_owners).map(|owner| owner.session)
    }

    pub(crate) fn list_session_trees(&self, session: SessionId) -> Vec<InodeId> {
        self.trees.find_keys(|_, owner| owner.session == session)
    }

    pub(crate) fn list_automatic_leases(&self, session: SessionId) -> Vec<InodeId> {
        self.automatic_leases.find_keys(|_, lease| lease.owner.session == session)
    }

    /// The directories whose write leases `session` holds as their owner.
    pub(crate) fn list_owned_leases(&self, session: SessionId) -> Vec<InodeId> {
        let is_owned = |root| self.trees.get(root).is_some_and(|owner| owner.session == session);
        let leases = self.leases.iter().filter(|(_, root)| is_owned(root));
        leases.map(|(directory, _)| *directory).chain(self.list_automatic_leases(session)).collect()
    }

    pub(crate) fn copy_lease(&mut self, store: &mut GroupStore, source: InodeId, target: InodeId) {
        if let Some(&root) = self.leases.get(&source) {
            self.leases.insert(store, target, root);
        }
        if let Some(&lease) = self.automatic_leases.get(&source) {
            self.automatic_leases.insert(store, target, lease);
        }
    }

    pub(crate) fn remove_lease(&mut self, store: &mut GroupStore, directory: InodeId) {
        self.leases.remove(store, directory);
        self.automatic_leases.remove(store, directory);
    }
}

impl ShardState {
    /// An owner whose session release 0.2.0 has closed without removing its trees.
    pub fn find_expired_owner(&self) -> Option<SessionId> {
        self.ownership.list_owners().find(|id| !self.sessions.contains(*id))
    }
}

impl Reader<'_> {
    /// The nearest tree at or above `directory`, as far as the path stays in this shard.
    fn find_tree(&self, mut directory: InodeId) -> Result<Option<Tree>> {
        for _ in 0..MAX_DIRECTORY_DEPTH {
            if let Some(owner) = self.state.ownership.trees.get(&directory) {
                return Ok(Some((directory, Some(*owner))));
            }
            if directory == InodeId::ROOT || directory.get_shard() != self.state.id {
                break;
            }
            let Some(record) = self.find_inode(directory)? else { break };
            if record.inode.has_flag(DirectoryFlag::AutomaticTree) {
                return Ok(Some((directory, None)));
            }
            directory = record.inode.parent;
        }
        Ok(None)
    }

    pub(crate) fn find_tree_root(&self, directory: InodeId) -> Result<Option<InodeId>> {
        Ok(self.find_tree(directory)?.map(|(root, _)| root))
    }

    pub(crate) fn is_in_automatic_tree(&self, directory: InodeId) -> Result<bool> {
        Ok(matches!(self.find_tree(directory)?, Some((_, None))))
    }

    /// The tree that contains `directory`, unless another session than `session` owns all of it.
    pub(crate) fn find_own_tree(
        &self,
        directory: InodeId,
        session: SessionId,
    ) -> Result<Option<Tree>> {
        let tree = self.find_tree(directory)?;
        Ok(tree.filter(|(_, owner)| owner.is_none_or(|owner| owner.session == session)))
    }

    /// The owner of the write lease of `directory`, or else of the tree that it is the root of.
    pub(crate) fn find_tree_owner(&self, directory: InodeId) -> Option<&Owner> {
        let Ownership { trees, leases, automatic_leases } = &self.state.ownership;
        let lease_owner = automatic_leases.get(&directory).map(|lease| &lease.owner);
        lease_owner.or_else(|| trees.get(leases.get(&directory).unwrap_or(&directory)))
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

pub(crate) fn change_ownership(
    applier: &mut Applier,
    session: SessionId,
    directory: InodeId,
    change: OwnershipChange,
) -> Result<()> {
    let mut record = applier.get_reader().get_inode(directory)?;
    if record.inode.kind != FileKind::Directory {
        return Err(Errno::NotDirectory.into());
    }
    if record.inode.link_count == 0 {
        return Err(Errno::NotFound.into());
    }
    let tree = applier.get_reader().find_tree(directory)?;
    let is_root = applier.state.ownership.trees.contains_key(&directory);
    let other_owner = tree.and_then(|(_, owner)| owner).filter(|owner| owner.session != session);
    let is_permitted = match change {
        OwnershipChange::Own | OwnershipChange::Release => other_owner.is_none(),
        OwnershipChange::TakeOver => other_owner.is_none() || is_root,
        OwnershipChange::Reclaim(_) => false,
        OwnershipChange::MakeAutomatic => {
            write_leases::check_no_other_writer(applier, &record.inode)?;
            record.inode.set_flag(DirectoryFlag::AutomaticTree, true);
            inodes::revoke_inode_lease(applier, &record.inode);
            inodes::write_inode(applier, record);
            return Ok(());
        }
    };
    if !is_permitted {
        return Err(Errno::Busy.into());
    }
    if let (OwnershipChange::TakeOver, Some((root, _))) = (change, tree) {
        let leases = &applier.state.ownership.automatic_leases;
        let directories =
            leases.find_keys(|_, lease| lease.root == root && lease.owner.session != session);
        deferred_splits::defer_splits_at_takeover(applier, &directories)?;
        disown_leases(applier, directories);
    }
    if change == OwnershipChange::Release {
        end_ownership(applier, directory);
        return Ok(());
    }
    if !is_root && applier.state.ownership.trees.len() >= MAX_OWNED_TREE_COUNT {
        return Err(Errno::NoSpace.into());
    }
    if other_owner.is_some() {
        let directories = applier.state.ownership.leases.find_keys(|_, root| *root == directory);
        deferred_splits::defer_splits_at_takeover(applier, &directories)?;
        end_ownership(applier, directory);
    }
    applier.state.ownership.trees.insert(
        applier.store,
        directory,
        Owner { session, cache: applier.cache },
    );
    Ok(())
}

pub(crate) fn end_ownership(applier: &mut Applier, root: InodeId) {
    if applier.state.ownership.trees.remove(applier.store, root).is_some() {
        disown_leases(applier, applier.state.ownership.leases.find_keys(|_, tree| *tree == root));
    }
}

/// Makes the write leases of `directories` ordinary ones, which time out, and recalls them.
fn disown_leases(applier: &mut Applier, directories: Vec<InodeId>) {
    for directory in directories {
        applier.state.ownership.remove_lease(applier.store, directory);
        if applier.get_reader().find_exclusive_holder(directory).is_some() {
            write_leases::recall_write_lease(applier, directory);
        }
    }
}

/// Call it after the move of `moved`, which was in the tree of `root`. Recalls the write leases that have
/// left that tree. They do not time out, because the owner can have logged changes before the move.
pub(crate) fn recall_moved_leases(
    applier: &mut Applier,
    moved: InodeId,
    root: InodeId,
) -> Result<()> {
    if applier.get_reader().find_tree_root(moved)? == Some(root) {
        return Ok(());
    }
    let Ownership { leases, automatic_leases, .. } = &applier.state.ownership;
    let mut directories = leases.find_keys(|_, tree| *tree == root);
    directories.extend(automatic_leases.find_keys(|_, lease| lease.root == root));
    for directory in directories {
        if applier.get_reader().find_tree_root(directory)? != Some(root) {
            write_leases::recall_write_lease(applier, directory);
            read_leases::await_revocations(applier, LeaseKey::Exclusive(directory));
        }
    }
    Ok(())
}

/// Call it at the grant of a write lease. Returns the root of its tree if the lease is owned.
pub(crate) fn record_owned_lease(
    applier: &mut Applier,
    directory: InodeId,
    session: SessionId,
    cache: CacheId,
) -> Result<Option<InodeId>> {
    let Some((root, owner)) = applier.get_reader().find_own_tree(directory, session)? else {
        return Ok(None);
    };
    let ownership = &mut applier.state.ownership;
    ownership.remove_lease(applier.store, directory);
    match owner {
        Some(_) => ownership.leases.insert(applier.store, directory, root),
        None => {
            let lease = AutomaticLease { root, owner: Owner { session, cache } };
            ownership.automatic_leases.insert(applier.store, directory, lease)
        }
    }
    Ok(Some(root))
}
