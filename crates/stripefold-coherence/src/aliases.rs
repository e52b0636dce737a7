//! The directories that the kernel holds, and *aliases*: further kernel ids of an inode.
//!
//! The kernel takes an alias for another inode, and would apply an own change to only one of the two. So
//! a directory is not cached while it has two ids, and the alias of a file is never cached or opened.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefold_protocol::{FileKind, Inode, InodeId, Name};

use crate::alias_ids::{FIRST_ALIAS, compute_hashed_alias, decode_inode_id, list_encoded_aliases};
use crate::directory::Sequence;
use crate::state::State;
use crate::{Coherence, KernelId, Location};

/// Bounds the search for an ancestor, since an unconfirmed move can leave a cycle in the table.
const MAX_DEPTH: usize = 4096;
/// Stands for the name of a directory that the kernel has only from a file handle.
const DISCONNECTED_NAME: &[u8] = b"\x01stripefold disconnected";

/// What has used an alias. A path walk through it and `chdir` each send a GETATTR.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Usage {
    /// Only changes of its own name, so its dentry can be given up.
    Unused,
    /// One GETATTR, which a rename to another parent also sends.
    Checked,
    #[default]
    Used,
}

/// A directory inode of the kernel.
#[derive(Clone, Serialize, Deserialize)]
pub struct Dentry {
    pub id: KernelId,
    pub location: Location,
    /// The last attempt to move it to `location`, unless that is known to have succeeded.
    pub attempt: Option<Sequence>,
    /// The replies that the kernel has not forgotten.
    lookup_count: u64,
    #[serde(default, skip_serializing_if = "Usage::is_used")]
    pub usage: Usage,
    /// The kernel shows it as empty (`S_DEAD`), or will after a pending removal. No further reply has it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_dead: bool,
}

impl Usage {
    fn is_used(&self) -> bool {
        *self == Self::Used
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Aliases {
    /// Every directory that the kernel holds, except the root.
    dentries: FxHashMap<InodeId, Vec<Dentry>>,
    /// The dentries that are hashed under their location.
    by_location: FxHashMap<Location, KernelId>,
    /// The others, with their last location.
    #[serde(skip)]
    unhashed: BTreeSet<(Location, KernelId)>,
    inodes_by_alias: FxHashMap<KernelId, InodeId>,
    alias_count: u64,
}

impl Aliases {
    fn find_inode_id(&self, id: KernelId) -> Option<InodeId> {
        decode_inode_id(id).or_else(|| self.inodes_by_alias.get(&id).copied())
    }

    fn get_inode_id(&self, id: KernelId) -> InodeId {
        self.find_inode_id(id).unwrap_or(InodeId(id.0))
    }

    fn list_dentries(&self, inode: InodeId) -> &[Dentry] {
        self.dentries.get(&inode).map_or(&[], Vec::as_slice)
    }

    pub fn find_dentry(&mut self, id: KernelId) -> Option<&mut Dentry> {
        let inode = self.get_inode_id(id);
        self.dentries.get_mut(&inode)?.iter_mut().find(|dentry| dentry.id == id)
    }

    /// The id that path walks get for `inode`.
    pub fn get_kernel_id(&self, inode: InodeId) -> KernelId {
        self.list_candidates(inode).next_back().map_or(inode.into(), |dentry| dentry.id)
    }

    /// An unused alias yields to a dentry that can have working directories and mounts.
    fn list_candidates(&self, inode: InodeId) -> impl DoubleEndedIterator<Item = &Dentry> {
        let dentries = self.list_dentries(inode);
        let get_rank = |dentry: &Dentry| (!dentry.is_dead, dentry.usage != Usage::Unused);
        let max_rank = dentries.iter().map(get_rank).max();
        dentries.iter().filter(move |dentry| Some(get_rank(dentry)) == max_rank)
    }

    pub fn is_directory(&self, inode: InodeId) -> bool {
        self.dentries.contains_key(&inode)
    }

    pub fn find_directory(&self, location: &Location) -> Option<KernelId> {
        self.by_location.get(location).copied()
    }

    pub fn find_directory_inode(&self, location: &Location) -> Option<InodeId> {
        self.find_directory(location).map(|id| self.get_inode_id(id))
    }

    /// The dentry of `id`, and those of its ancestors below the root.
    fn list_ancestors(&self, id: KernelId) -> impl Iterator<Item = &Dentry> {
        let find_dentry =
            |id| self.list_dentries(self.get_inode_id(id)).iter().find(|dentry| dentry.id == id);
        std::iter::successors(find_dentry(id), move |dentry| find_dentry(dentry.location.0))
            .take(MAX_DEPTH)
    }

    /// Returns `None` if a dentry between `root` and `id` is unhashed.
    pub fn find_path(&self, root: KernelId, id: KernelId) -> Option<Vec<Name>> {
        let dentries = Vec::from_iter(self.list_ancestors(id));
        let is_connected = dentries.last().map_or(id, |dentry| dentry.location.0) == root
            && dentries
                .iter()
                .all(|dentry| self.find_directory(&dentry.location) == Some(dentry.id));
        is_connected
            .then(|| dentries.iter().rev().map(|dentry| dentry.location.1.clone()).collect())
    }

    /// The names by which the kernel has last reached `directory`. They can be outdated.
    pub fn list_last_names(&self, directory: InodeId) -> Vec<Name> {
        let dentries =
            self.list_dentries(directory).last().map(|last| self.list_ancestors(last.id));
        let mut names =
            Vec::from_iter(dentries.into_iter().flatten().map(|dentry| dentry.location.1.clone()));
        names.reverse();
        names
    }

    /// True if the kernel has the directory `id` under another id too, and would apply an own change
    /// to only one of them.
    pub fn has_several_ids(&self, id: KernelId) -> bool {
        !self.inodes_by_alias.is_empty() && self.list_dentries(self.get_inode_id(id)).len() > 1
    }

    /// The dentry of `inode` for a LOOKUP in `parent`, and whether the kernel may have to move it there.
    pub fn select_dentry(&self, inode: InodeId, parent: KernelId) -> Option<(&Dentry, bool)> {
        let in_parent = (self.list_candidates(inode))
            .rfind(|dentry| dentry.location.0 == parent && dentry.attempt.is_none());
        Some((in_parent.or_else(|| self.list_candidates(inode).next_back())?, in_parent.is_none()))
    }

    pub fn find_hashed_location(&self, dentry: &Dentry) -> Option<Location> {
        let is_hashed =
            dentry.attempt.is_none() && self.by_location.get(&dentry.location) == Some(&dentry.id);
        is_hashed.then(|| dentry.location.clone())
    }

    /// True also if an unconfirmed move hides the answer.
    pub fn can_be_ancestor(&self, ancestor: KernelId, directory: KernelId) -> bool {
        self.list_ancestors(directory)
            .any(|dentry| dentry.id == ancestor || dentry.attempt.is_some())
    }

    /// Call it for a GETATTR of `id`. Returns the other dentries of an alias that is now in use.
    pub fn record_use(&mut self, id: KernelId) -> Vec<Location> {
        if id.0 >= FIRST_ALIAS
            && let Some(dentry) = self.find_dentry(id)
        {
            match dentry.usage {
                Usage::Unused => dentry.usage = Usage::Checked,
                Usage::Checked => {
                    dentry.usage = Usage::Used;
                    let older = self
                        .list_dentries(self.get_inode_id(id))
                        .iter()
                        .take_while(|dentry| dentry.id != id);
                    return older.filter_map(|dentry| self.find_hashed_location(dentry)).collect();
                }
                Usage::Used => {}
            }
        }
        Vec::new()
    }

    pub fn count_lookup(&mut self, id: KernelId) {
        self.find_dentry(id).into_iter().for_each(|dentry| dentry.lookup_count += 1);
    }

    /// A reply makes the kernel unhash any directory at `location`.
    pub fn clear_location(&mut self, location: &Location) {
        self.unhashed.extend(self.by_location.remove_entry(location));
    }

    pub fn set_location(&mut self, id: KernelId, location: Location) {
        let Some(dentry) = self.find_dentry(id) else { return };
        let previous = std::mem::replace(&mut dentry.location, location.clone());
        self.remove_location(&previous, id);
        self.clear_location(&location);
        self.by_location.insert(location, id);
    }

    fn remove_location(&mut self, location: &Location, id: KernelId) {
        if self.by_location.get(location) == Some(&id) {
            self.by_location.remove(location);
        } else {
            self.unhashed.remove(&(location.clone(), id));
        }
    }

    /// Follows an own rename.
    pub fn move_dentries(&mut self, moves: &[(&Location, &Location)]) {
        // A revalidation can have unhashed a source after the rename had found it.
        for (source, _) in moves {
            let range = (Location::clone(source), KernelId(0))
                ..=(Location::clone(source), KernelId(u64::MAX));
            for id in Vec::from_iter(self.unhashed.range(range).map(|(_, id)| *id)) {
                self.find_dentry(id)
                    .into_iter()
                    .for_each(|dentry| dentry.attempt = Some(Sequence::MAX));
            }
        }
        let ids: Vec<_> =
            moves.iter().map(|(source, _)| self.by_location.get(source).copied()).collect();
        moves.iter().for_each(|(_, target)| self.clear_location(target));
        for (id, (source, target)) in ids.into_iter().zip(moves) {
            let Some(id) = id else { continue };
            self.set_location(id, Location::clone(target));
            let Some(dentry) = self.find_dentry(id) else { continue };
            // The kernel can apply a pending attempt before or after the rename.
            dentry.attempt = dentry.attempt.and(Some(Sequence::MAX));
            if dentry.usage == Usage::Checked && source.0 != target.0 {
                dentry.usage = Usage::Unused;
            }
        }
    }

    pub fn add_dentry(&mut self, inode: InodeId, id: KernelId, location: &Location) {
        let dentries = self.dentries.entry(inode).or_insert_with(|| Vec::with_capacity(1));
        let usage = if id == inode.into() { Usage::Used } else { Usage::Unused };
        dentries.push(Dentry {
            id,
            location: location.clone(),
            attempt: None,
            lookup_count: 1,
            usage,
            is_dead: false,
        });
        self.clear_location(location);
        self.by_location.insert(location.clone(), id);
    }

    fn forget(&mut self, id: KernelId, lookup_count: u64) {
        let inode = self.get_inode_id(id);
        // The alias of a file is in only one reply.
        let Some(dentry) = self.find_dentry(id) else {
            self.inodes_by_alias.remove(&id);
            return;
        };
        dentry.lookup_count = dentry.lookup_count.saturating_sub(lookup_count);
        if dentry.lookup_count == 0 {
            let location = dentry.location.clone();
            self.remove_location(&location, id);
            self.inodes_by_alias.remove(&id);
            let dentries = self.dentries.entry(inode).or_default();
            dentries.retain(|dentry| dentry.id != id);
            if dentries.is_empty() {
                self.dentries.remove(&inode);
            }
        }
    }
}

impl Coherence {
    /// See [`Aliases::list_last_names`].
    pub fn list_last_names(&self, directory: InodeId) -> Vec<Name> {
        self.0.state.lock().aliases.list_last_names(directory)
    }

    /// The kernel must hold `id`.
    pub fn get_inode_id(&self, id: KernelId) -> InodeId {
        self.find_inode_id(id).unwrap_or(InodeId(id.0))
    }

    /// Returns `None` for a hashed alias that the kernel does not hold.
    pub fn find_inode_id(&self, id: KernelId) -> Option<InodeId> {
        decode_inode_id(id).or_else(|| self.0.state.lock().aliases.find_inode_id(id))
    }

    /// The id that path walks get for `inode`.
    pub fn get_kernel_id(&self, inode: InodeId) -> KernelId {
        self.0.state.lock().aliases.get_kernel_id(inode)
    }

    /// Counts a reply with `id` that resolves a file handle. The kernel then looks the name of a
    /// directory up, and fails with `ESTALE` unless it gets `id` again.
    pub fn record_handle_lookup(&self, id: KernelId, inode: &Inode) {
        let aliases = &mut self.0.state.lock().aliases;
        let is_directory_alias = inode.kind == FileKind::Directory && id != inode.id.into();
        // Replacing a dentry with another id would detach the mounts below it.
        if !is_directory_alias || aliases.is_directory(inode.id) {
            return aliases.count_lookup(id);
        }
        let name = Name::new(DISCONNECTED_NAME).expect("the name is valid");
        let location = (aliases.get_kernel_id(inode.parent), name);
        aliases.inodes_by_alias.insert(id, inode.id);
        aliases.add_dentry(inode.id, id, &location);
        aliases.clear_location(&location);
        aliases.find_dentry(id).into_iter().for_each(|dentry| dentry.usage = Usage::Used);
    }

    /// Call it for each FORGET.
    pub fn forget_inode(&self, id: KernelId, lookup_count: u64) {
        self.0.state.lock().aliases.forget(id, lookup_count);
    }
}

impl State {
    /// Counts a reply with the result.
    pub fn create_alias(&mut self, inode: &Inode, location: &Location) -> KernelId {
        self.aliases.alias_count += 1;
        let id = list_encoded_aliases(inode.id)
            .find(|id| !self.aliases.inodes_by_alias.contains_key(id))
            .unwrap_or_else(|| compute_hashed_alias(inode.id, self.aliases.alias_count));
        self.aliases.inodes_by_alias.insert(id, inode.id);
        self.aliases.clear_location(location);
        if inode.kind == FileKind::Directory {
            metrics::counter!("stripefold_fuse_directory_aliases_total").increment(1);
            self.revoke_directory(self.aliases.get_kernel_id(inode.id));
            self.aliases.add_dentry(inode.id, id, location);
        }
        id
    }
}
