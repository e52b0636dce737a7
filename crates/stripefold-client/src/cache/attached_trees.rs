//! Tree leases, and the leases that they imply in the unchanged directories of an attachment.
//!
//! The shard revokes an implied lease like a granted one. So a directory is unchanged until the reply
//! that describes the tree, a revocation or an own mutation says otherwise.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use stripefold_protocol::image::{AttachedTree, FoundTree, get_tree_lease_key, is_image_id};
use stripefold_protocol::metadata::{Grant, LeaseKey};
use stripefold_protocol::{Entry, FileKind, Inode, InodeId, Name};

use super::{Partition, ShardCache};

/// Beyond this count of changed keys or of ranges without a tree, all trees are read again.
const MAX_RECORD_COUNT: usize = 65_536;

#[derive(Default)]
pub(super) struct AttachedTrees {
    /// By the key of their lease.
    trees: BTreeMap<LeaseKey, CachedTree>,
    changed_keys: FxHashSet<LeaseKey>,
    /// The start of each range of ids without a tree, by its end.
    absent_ranges: BTreeMap<u64, u64>,
    /// The log index of the latest of `changed_keys`.
    change_index: u64,
    /// An older reply can lack a change that `changed_keys` has forgotten.
    min_index: u64,
}

struct CachedTree {
    tree: Arc<AttachedTree>,
    index: u64,
    /// The directories that had changed by `index`. Disjoint and ascending.
    changed_ids: Vec<Range<u64>>,
    implied_keys: FxHashSet<LeaseKey>,
}

pub(crate) enum TreeState {
    Unknown,
    /// Only the shard can answer.
    Absent,
    Unleased(LeaseKey),
    /// A directory has changed between the reply and the grant.
    Outdated,
    Leased(Arc<AttachedTree>),
}

impl AttachedTrees {
    fn find_tree(&mut self, id: InodeId) -> Option<&mut CachedTree> {
        let (_, cached) = self.trees.range_mut(get_tree_lease_key(id)..).next()?;
        (cached.tree.first_id <= id).then_some(cached)
    }
}

/// The keys that the lease of the tree at `root` implies for `directory`.
fn list_implied_keys(root: InodeId, directory: InodeId) -> impl Iterator<Item = LeaseKey> + Clone {
    let attributes_key = (directory != root).then_some(LeaseKey::Attributes(directory));
    [LeaseKey::Contents(directory)].into_iter().chain(attributes_key)
}

impl ShardCache {
    pub fn get_tree_state(&mut self, id: InodeId) -> TreeState {
        let Some(CachedTree { tree, index, .. }) = self.attached_trees.find_tree(id) else {
            let range = self.attached_trees.absent_ranges.range(id.0.saturating_add(1)..).next();
            let is_absent = !is_image_id(id) || range.is_some_and(|(_, start)| *start <= id.0);
            return if is_absent { TreeState::Absent } else { TreeState::Unknown };
        };
        let (tree, index, key) = (tree.clone(), *index, get_tree_lease_key(tree.root));
        match self.find_leased_scope(key) {
            None => TreeState::Unleased(key),
            Some((_, unchanged_since)) if index < unchanged_since => TreeState::Outdated,
            Some(_) => TreeState::Leased(tree),
        }
    }

    /// Caches the reply for `id`, which was current at `index`.
    pub fn insert_tree(&mut self, id: InodeId, found: FoundTree, index: u64) {
        let (tree, changes) = match found {
            FoundTree::Present(tree, changes) => (Arc::new(tree), changes),
            FoundTree::Absent(ids) => {
                if let Some(root) = self.attached_trees.find_tree(id).map(|cached| cached.tree.root)
                {
                    self.evict_scope(get_tree_lease_key(root));
                }
                self.limit_tree_records();
                self.attached_trees.absent_ranges.insert(ids.end, ids.start);
                return;
            }
        };
        let (key, mut changed_ids) = (get_tree_lease_key(tree.root), Vec::<Range<u64>>::new());
        for ids in changes {
            while changed_ids.pop_if(|inner| inner.start >= ids.start).is_some() {}
            changed_ids.push(ids);
        }
        let AttachedTrees { trees, min_index, .. } = &mut self.attached_trees;
        if index >= trees.get(&key).map_or(*min_index, |cached| cached.index) {
            let implied_keys = trees.remove(&key).map(|old| old.implied_keys).unwrap_or_default();
            trees.insert(key, CachedTree { tree, index, changed_ids, implied_keys });
            self.ensure_scope(key);
        }
    }

    /// `None` unless the tree of `directory` is cached. `Some(true)` needs a valid tree lease too.
    pub fn is_directory_unchanged(&mut self, directory: InodeId) -> Option<bool> {
        let CachedTree { tree, changed_ids, .. } = self.attached_trees.find_tree(directory)?;
        let next_index = changed_ids.partition_point(|ids| ids.end <= directory.0);
        let was_changed = changed_ids.get(next_index).is_some_and(|ids| ids.contains(&directory.0));
        let mut keys = list_implied_keys(tree.root, directory);
        Some(!was_changed && !keys.any(|key| self.attached_trees.changed_keys.contains(&key)))
    }

    /// Installs the leases of `directory`, if it is unchanged under a valid tree lease. Returns a log
    /// index at which it equalled its image.
    pub(super) fn imply_leases(&mut self, directory: InodeId) -> Option<u64> {
        self.is_directory_unchanged(directory)?.then_some(())?;
        let TreeState::Leased(tree) = self.get_tree_state(directory) else { return None };
        let index = self.scopes.get(&get_tree_lease_key(tree.root))?.grant?.index;
        let keys = list_implied_keys(tree.root, directory);
        // A later grant would hide a revocation that is on its way.
        if keys.clone().any(|key| self.is_lease_requested(key)) {
            return None;
        }
        for key in keys.clone() {
            let scope = self.ensure_scope(key);
            scope.abandoned_grant_index = None;
            let is_new = scope.grant.replace(Grant { index, ..Grant::default() }).is_none();
            self.grant_count += usize::from(is_new);
        }
        let cached = self.attached_trees.find_tree(directory)?;
        cached.implied_keys.extend(keys);
        Some(cached.index)
    }

    /// Caches an inode from the image. Returns `None` unless that is still its state.
    pub fn insert_unchanged_inode(&mut self, inode: Inode) -> Option<Arc<Inode>> {
        let id = inode.id;
        let index =
            self.imply_leases(if inode.kind == FileKind::Directory { id } else { inode.parent })?;
        // No own mutation has changed it.
        let min_index = std::mem::take(&mut self.min_index);
        self.insert_inode(inode, index);
        self.min_index = min_index;
        self.find_inode(id)
    }

    /// Caches names from the image, which are all names if `is_complete` is set. Returns false unless
    /// they are still valid.
    pub fn insert_unchanged_names(
        &mut self,
        partition: Partition,
        entries: &[(Name, Entry)],
        absent_name: Option<&Name>,
        is_complete: bool,
    ) -> bool {
        let directory = partition.directory;
        let Some(index) = self.imply_leases(directory) else { return false };
        self.ensure_scope(LeaseKey::Contents(directory)).names.min_index = 0;
        if is_complete {
            self.insert_listing(partition, entries, index);
        } else {
            let names = entries.iter().map(|(name, entry)| (name, Some(*entry)));
            for (name, entry) in names.chain(absent_name.map(|name| (name, None))) {
                self.insert_name(directory, name, entry, index);
            }
        }
        true
    }

    /// Call it for each revocation and own change of `key`, and before the release of its grant.
    /// The shard may have turned the implied lease into the one that is released.
    pub(super) fn record_image_change(&mut self, key: LeaseKey, index: u64) -> bool {
        if !is_image_id(key.get_directory()) || key.is_write_lease() {
            return false;
        }
        self.limit_tree_records();
        self.attached_trees.change_index = self.attached_trees.change_index.max(index);
        self.attached_trees.changed_keys.insert(key)
    }

    /// Records the change of `key` at `index`, by when the shard has granted both implied leases of
    /// its directory. They have to be released like others.
    pub(super) fn end_implication(&mut self, key: LeaseKey, index: u64) {
        let directory = key.get_directory();
        if self.record_image_change(key, index)
            && let Some(cached) = self.attached_trees.find_tree(directory)
            && key != LeaseKey::Attributes(cached.tree.root)
        {
            for key in list_implied_keys(cached.tree.root, directory) {
                let scope = self.ensure_scope(key);
                if scope.revoked_index < index {
                    scope.abandoned_grant_index.get_or_insert(index);
                }
            }
        }
    }

    fn limit_tree_records(&mut self) {
        let AttachedTrees { trees, changed_keys, absent_ranges, change_index, min_index } =
            &mut self.attached_trees;
        if changed_keys.len().max(absent_ranges.len()) >= MAX_RECORD_COUNT {
            (*changed_keys, *absent_ranges) = Default::default();
            *min_index = *change_index;
            Vec::from_iter(trees.keys().copied()).into_iter().for_each(|key| self.forget_tree(key));
        }
    }

    pub(super) fn is_lease_implied(&mut self, key: LeaseKey) -> bool {
        let cached = self.attached_trees.find_tree(key.get_directory());
        cached.is_some_and(|cached| cached.implied_keys.contains(&key))
    }

    /// Call it when the grant of `key` ends. Returns true if it was only implied.
    pub(super) fn remove_implied_key(&mut self, key: LeaseKey) -> bool {
        let cached = self.attached_trees.find_tree(key.get_directory());
        cached.is_some_and(|cached| cached.implied_keys.remove(&key))
    }

    /// Ends the leases that `key` implies, if it is that of a tree lease.
    pub(super) fn abandon_implied_leases(&mut self, key: LeaseKey) {
        let Some(cached) = self.attached_trees.trees.get(&key) else { return };
        for key in cached.implied_keys.clone() {
            self.abandon_lease(key);
        }
    }

    pub(super) fn forget_tree(&mut self, key: LeaseKey) {
        self.abandon_implied_leases(key);
        self.attached_trees.trees.remove(&key);
    }
}
