//! The inode numbers that programs see in clones. See journal/inode-numbers.md.
//!
//! A file of a clone keeps the lower half of its key, which is all of its source's number that git compares.
//! The upper half has a *prefix* that this client has reserved for the clone and the key's upper half, so
//! no two files share a number. Any other inode, and every directory, shows its [encoded](crate::number_prefixes) id.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{
    AttachedTree, CloneOrigin, FindCloneOrigin, HasAttachment, PinId, compose_clone_number,
    hash_clone_prefix, is_image_id,
};
use stripefold_protocol::{Error, InodeId, Result};
use stripefold_stripes::KeyCursor;

use crate::data::Files;
use crate::metadata::Metadata;
use crate::number_prefixes::{NumberLayout, NumberPrefixes, find_fixed_number};

/// Beyond it, the files of further clones show their ids.
const MAX_CLONE_COUNT: usize = 65_536;
const MAX_RESERVED_PREFIX_COUNT: u32 = NumberLayout::MOUNT.count_prefixes() / 2;
const MAX_ABSENT_RANGE_COUNT: usize = 65_536;
/// From this count on, each new clone checks whether two others still exist.
const MIN_CHECKED_CLONE_COUNT: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
struct NumberedClone {
    tree: Arc<AttachedTree>,
    attachment: PinId,
    /// By the upper half of the key. `None` stands for the ids.
    prefixes: BTreeMap<u32, Option<u32>>,
    /// The upper halves whose prefixes are for [`NumberLayout::MOUNT`]. Release 0.5.0 has handed the others over.
    #[serde(default)]
    mount_layout_halves: BTreeSet<u32>,
    /// Its image was unreadable before it had any prefix, so its files show their ids.
    is_unreadable: bool,
}

/// A clone stays here while any of its inodes exists, so a number never changes while it is mounted.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct NumberTable {
    /// By the id of the root.
    clones: BTreeMap<u64, NumberedClone>,
    reserved_prefixes: FxHashSet<u32>,
    /// For the ids without a fixed number.
    #[serde(default)]
    id_prefixes: NumberPrefixes,
    /// The start of each range of inodes that show their ids, by its end.
    #[serde(skip)]
    absent_ranges: BTreeMap<u64, u64>,
    #[serde(skip)]
    last_checked_root: u64,
}

impl NumberTable {
    /// `None` if only the shard knows whether `id` is in a clone.
    fn find_clone(&self, id: InodeId) -> Option<Option<Arc<AttachedTree>>> {
        match self.clones.range(id.0..).next() {
            Some((_, clone)) if clone.tree.first_id <= id => {
                Some((!clone.is_unreadable).then(|| clone.tree.clone()))
            }
            _ => {
                let range = self.absent_ranges.range(id.0.saturating_add(1)..).next();
                range.filter(|(_, start)| **start <= id.0).map(|_| None)
            }
        }
    }

    fn insert_absent_range(&mut self, ids: Range<u64>) {
        if self.absent_ranges.len() >= MAX_ABSENT_RANGE_COUNT {
            self.absent_ranges.clear();
        }
        self.absent_ranges.insert(ids.end, ids.start);
    }

    /// The prefix is a hash, and so the same on all mounts, unless another clone has reserved that.
    fn compose_number(&mut self, root: InodeId, key: u64) -> Option<u64> {
        let (upper_half, reserved_prefixes) = ((key >> 32) as u32, &mut self.reserved_prefixes);
        let NumberedClone { prefixes, mount_layout_halves, .. } =
            self.clones.get_mut(&root.0).filter(|clone| !clone.is_unreadable)?;
        let reserve_prefix = || {
            mount_layout_halves.insert(upper_half);
            let hash = hash_clone_prefix(root, key);
            NumberLayout::MOUNT.reserve_prefix(reserved_prefixes, hash, MAX_RESERVED_PREFIX_COUNT)
        };
        let prefix = (*prefixes.entry(upper_half).or_insert_with(reserve_prefix))?;
        // Running programs can have seen the numbers of a prefix of release 0.5.0.
        Some(match mount_layout_halves.contains(&upper_half) {
            true => NumberLayout::MOUNT.compose_number(prefix, key as u32),
            false => compose_clone_number(prefix, key),
        })
    }

    /// Keeps the stored files of a damaged image usable, unless that could change a reported number.
    fn handle_read_error(&mut self, root: InodeId, error: Error) -> Result<()> {
        match self.clones.get_mut(&root.0) {
            Some(clone) if clone.prefixes.is_empty() && !error.is_transient() => {
                clone.is_unreadable = true;
                Ok(())
            }
            _ => Err(error),
        }
    }

    /// Returns each clone in turn.
    fn select_checked_clone(&mut self) -> Option<(InodeId, PinId)> {
        (self.clones.len() >= MIN_CHECKED_CLONE_COUNT).then_some(())?;
        let later_clones = self.clones.range(self.last_checked_root + 1..);
        let (root, clone) = later_clones.chain(&self.clones).next()?;
        self.last_checked_root = *root;
        Some((InodeId(*root), clone.attachment))
    }

    fn remove_clone(&mut self, root: InodeId) {
        let clone = self.clones.remove(&root.0);
        for prefix in clone.iter().flat_map(|clone| clone.prefixes.values().flatten()) {
            self.reserved_prefixes.remove(prefix);
        }
    }
}

pub(crate) struct InodeNumbers {
    metadata: Arc<Metadata>,
    files: Files,
    table: Mutex<NumberTable>,
}

impl InodeNumbers {
    pub fn new(metadata: Arc<Metadata>, files: Files) -> Arc<Self> {
        Arc::new(Self { metadata, files, table: Mutex::default() })
    }

    pub fn save_state(&self) -> NumberTable {
        self.table.lock().clone()
    }

    pub fn restore_state(&self, table: NumberTable) {
        *self.table.lock() = table;
    }

    pub fn encode_id(&self, id: InodeId) -> u64 {
        find_fixed_number(id).unwrap_or_else(|| {
            let NumberTable { id_prefixes, reserved_prefixes, .. } = &mut *self.table.lock();
            id_prefixes.compose_number(NumberLayout::MOUNT, reserved_prefixes, id.0)
        })
    }

    pub async fn find_numbers(
        self: &Arc<Self>,
        files: &[InodeId],
    ) -> Result<FxHashMap<InodeId, u64>> {
        let (mut numbers, mut last_cursor) = (FxHashMap::default(), None::<KeyCursor>);
        for &id in files {
            let Some(tree) = self.find_numbered_clone(id).await? else { continue };
            let root = tree.root;
            last_cursor.take_if(|cursor| cursor.tree.root != root);
            let cursor = last_cursor
                .get_or_insert_with(|| KeyCursor::new(self.files.get_image_reader(), tree));
            let number = match cursor.find_key(id).await {
                Ok(key) => key.and_then(|key| self.table.lock().compose_number(root, key)),
                Err(error) => self.table.lock().handle_read_error(root, error).map(|()| None)?,
            };
            numbers.extend(number.map(|number| (id, number)));
        }
        Ok(numbers)
    }

    async fn find_numbered_clone(
        self: &Arc<Self>,
        id: InodeId,
    ) -> Result<Option<Arc<AttachedTree>>> {
        if !is_image_id(id) {
            return Ok(None);
        }
        if let Some(tree) = self.table.lock().find_clone(id) {
            return Ok(tree);
        }
        if !self.metadata.can_read_images() {
            return Ok(None);
        }
        let (origin, is_unreadable) = self.read_clone_origin(id).await?;
        let mut numbers = self.table.lock();
        // A concurrent call can have reported numbers already.
        if let Some(tree) = numbers.find_clone(id) {
            return Ok(tree);
        }
        match origin {
            CloneOrigin::Present(tree, attachment) if numbers.clones.len() < MAX_CLONE_COUNT => {
                let clone = NumberedClone {
                    tree: tree.into(),
                    attachment,
                    prefixes: [].into(),
                    mount_layout_halves: [].into(),
                    is_unreadable,
                };
                numbers.clones.insert(clone.tree.root.0, clone);
            }
            CloneOrigin::Present(tree, _) => numbers.insert_absent_range(tree.get_ids()),
            CloneOrigin::Absent(ids) => numbers.insert_absent_range(ids),
        }
        for (root, attachment) in (0..2).filter_map(|_| numbers.select_checked_clone()) {
            self.metadata
                .get_runtime()
                .spawn(self.clone().remove_clone_if_purged(root, attachment));
        }
        Ok(numbers.find_clone(id).flatten())
    }

    /// Imports and the clones of earlier releases' snapshots have no footer, and keep showing their ids.
    /// Also returns whether the image is unreadable.
    async fn read_clone_origin(&self, inode: InodeId) -> Result<(CloneOrigin, bool)> {
        let (sessions, request) = (&self.metadata.sessions, FindCloneOrigin { inode });
        let origin = sessions.query_shard(inode.get_shard(), &request).await?.value;
        let CloneOrigin::Present(tree, _) = &origin else { return Ok((origin, false)) };
        match self.files.get_image_reader().find_footer(tree.image).await {
            Ok(None) => Ok((CloneOrigin::Absent(tree.get_ids()), false)),
            Err(error) if error.is_transient() => Err(error),
            footer => Ok((origin, footer.is_err())),
        }
    }

    async fn remove_clone_if_purged(self: Arc<Self>, root: InodeId, attachment: PinId) {
        let request = HasAttachment { shard: root.get_shard(), attachment };
        let reply = self.metadata.sessions.query_shard(request.shard, &request).await;
        if reply.is_ok_and(|reply| !reply.value) {
            self.table.lock().remove_clone(root);
        }
    }
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::decode;

    use super::*;

    fn insert_clones(roots: &[InodeId]) -> NumberTable {
        let mut numbers = NumberTable::default();
        for &root in roots {
            let (image, attachment, options) = decode(&[0; 8]).unwrap();
            let (first_id, prefixes) = (InodeId(root.0 - 9), [].into());
            let tree = AttachedTree { first_id, root, image, range: 0..1, options }.into();
            let clone = NumberedClone {
                tree,
                attachment,
                prefixes,
                mount_layout_halves: [].into(),
                is_unreadable: false,
            };
            numbers.clones.insert(root.0, clone);
        }
        numbers
    }

    #[test]
    fn unreadable_image_changes_no_reported_number() {
        let roots @ [used_root, unused_root] = [100, 200].map(InodeId);
        let (mut numbers, error) = (insert_clones(&roots), Error::Unavailable("stripe".into()));
        let number = numbers.compose_number(used_root, 1).unwrap();
        numbers.handle_read_error(used_root, error.clone()).unwrap_err();
        assert_eq!(numbers.compose_number(used_root, 1), Some(number));
        numbers.handle_read_error(unused_root, error).unwrap();
        assert_eq!(numbers.compose_number(unused_root, 1), None);
    }

    #[test]
    fn short_prefix_of_the_previous_release_keeps_its_numbers() {
        let (root, key) = (InodeId(100), 77);
        let mut numbers = insert_clones(&[root]);
        numbers.clones.get_mut(&root.0).unwrap().prefixes.insert(0, Some(5));
        assert_eq!(numbers.compose_number(root, key), Some(compose_clone_number(5, key)));
    }

    #[test]
    #[should_panic(expected = "the number is reused")]
    fn known_issue_new_clone_reuses_no_number_of_a_removed_one() {
        let roots = Vec::from_iter((1..=60_000).map(|index| InodeId(index * 100)));
        let (mut numbers, mut reported_numbers) = (insert_clones(&roots), FxHashSet::default());
        for root in roots {
            let number = numbers.compose_number(root, 77).unwrap();
            assert!(reported_numbers.insert(number), "the number is reused");
            numbers.remove_clone(root);
        }
    }

    /// So many prefixes contain thousands of pairs with equal hashes.
    #[test]
    fn clones_with_equal_hashes_get_distinct_and_stable_numbers() {
        let roots = Vec::from_iter((1..=60_000).map(|index| InodeId(index * 100)));
        let (mut numbers, key) = (insert_clones(&roots), 3 << 48 | 77);
        let mut list_numbers =
            || Vec::from_iter(roots.iter().map(|root| numbers.compose_number(*root, key).unwrap()));
        let first_numbers = list_numbers();
        assert_eq!(list_numbers(), first_numbers);
        assert!(first_numbers.iter().all(|number| *number as u32 == 77));
        assert_eq!(FxHashSet::from_iter(&first_numbers).len(), roots.len());

        while let Some((root, _)) = numbers.select_checked_clone() {
            numbers.remove_clone(root);
        }
        assert_eq!(numbers.reserved_prefixes.len(), MIN_CHECKED_CLONE_COUNT - 1);
    }
}
