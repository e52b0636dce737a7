//! Deletes detached trees from the top. The fences are the queue: each subdirectory gets its own
//! when it loses its entry.

use std::ops::Bound;

use stripefold_protocol::{FileKind, InodeId, Result};

use crate::ShardState;
use crate::applier::{Applier, separate_fatal_error};
use crate::namespace::{directories, inodes};
use crate::records::keys::{Prefix, build_key};
use crate::trees::materialization;
use crate::workflows::removal::Fence;
use crate::workflows::{Workflow, removal, transactions};

/// Small, because client requests wait while one log entry is executed.
const ENTRY_NAME_COUNT: usize = 128;

impl ShardState {
    /// With the hash of its next entry. Newest first, which is mostly deepest first and so keeps the
    /// table short.
    pub fn list_detached_directories(
        &self,
        end: Bound<InodeId>,
    ) -> impl Iterator<Item = (InodeId, u64)> {
        self.removals.fences.range((Bound::Unbounded, end)).rev().filter_map(
            |(directory, fence)| match fence {
                Fence::Frozen => None,
                Fence::Detached { next_hash } | Fence::DetachedInTree { next_hash, .. } => {
                    Some((*directory, *next_hash))
                }
            },
        )
    }

    /// The newest detached directory that can be in the tree of `root`.
    pub fn find_detached_directory(&self, root: InodeId) -> Option<InodeId> {
        let is_in_tree = |fence: &Fence| {
            *fence != Fence::Frozen && fence.get_root().is_none_or(|other| other == root)
        };
        self.removals.fences.iter().rev().find(|(_, fence)| is_in_tree(fence)).map(|(id, _)| *id)
    }

    /// The numbers of the transactions that [`Self::count_link_drops`] counts, in ascending order.
    pub fn list_link_drops(&self) -> impl Iterator<Item = u64> {
        let transactions = self.transactions.get_running().iter();
        transactions
            .filter(|(_, transaction)| transaction.is_link_drop())
            .map(|(number, _)| *number)
    }

    /// The transactions that drop the links of files that are in other shards or have further names.
    pub fn count_link_drops(&self) -> usize {
        self.list_link_drops().count()
    }
}

/// Keeps its progress when it fails with `LazyDirectory`: hard links have to be counted first.
pub(crate) fn delete_detached_names(applier: &mut Applier, end: Bound<InodeId>) -> Result<()> {
    let (mut remaining_count, mut linked_files) = (ENTRY_NAME_COUNT, Vec::new());
    let mut result = Ok(());
    // Each directory can have a lease of each mount.
    while remaining_count > 0 && result.is_ok() && !applier.is_entry_full() {
        let Some(position) = applier.state.list_detached_directories(end).next() else { break };
        let count = materialization::discard_lazy_entries(applier, position.0, remaining_count)
            .and_then(|count| match count {
                0 => {
                    Ok(delete_names(applier, position, remaining_count, &mut linked_files)?.max(1))
                }
                count => Ok(count),
            });
        result = separate_fatal_error(count)?.map(|count| remaining_count -= count);
    }
    applier.lease_keys.clear();
    if !linked_files.is_empty() {
        transactions::start_transaction(applier, None, Workflow::DropLinks(linked_files))?;
    }
    result
}

/// Returns the number of listed names. Removes the partition if it has none.
fn delete_names(
    applier: &mut Applier,
    (directory, start_hash): (InodeId, u64),
    max_count: usize,
    linked_files: &mut Vec<InodeId>,
) -> Result<usize> {
    let (start_key, mut names) =
        (build_key(Prefix::Entry, &[directory.0, start_hash], &[]), Vec::new());
    applier.get_reader().scan_entries(directory, &start_key, |name, record| {
        names.extend(record.entry.map(|entry| (name, entry)));
        names.len() < max_count
    })?;
    let root = applier.state.removals.fences.get(&directory).and_then(Fence::get_root);
    let mut next_name = names.get(max_count - 1).map(|(name, _)| name);
    for (index, (name, entry)) in names.iter().enumerate() {
        if index > 0 && applier.is_entry_full() {
            next_name = Some(name);
            break;
        }
        let inode = applier.get_reader().read_inode(entry.inode)?;
        directories::write_name(
            applier,
            applier.get_reader().read_name(directory, name.clone())?,
            None,
            false,
        )?;
        match (entry.kind, entry.inode.get_shard() == applier.state.id) {
            (FileKind::Directory, true) => removal::detach_trees(applier, [entry.inode], root),
            // It has had a fence in its own shard since the freeze.
            (FileKind::Directory, false) => {}
            (_, true) if inode.is_some_and(|inode| inode.link_count <= 1) => {
                inodes::drop_link(applier, entry.inode)?
            }
            _ => linked_files.push(entry.inode),
        }
    }
    if let Some(name) = next_name {
        let fence = Fence::from_position(name.compute_hash(directory), root);
        applier.state.removals.fences.insert(applier.store, directory, fence);
    } else {
        applier.state.removals.fences.remove(applier.store, directory);
        if applier.get_reader().find_partition(directory)?.is_some() {
            directories::remove_partition(applier, directory)?;
        }
    }
    Ok(names.len())
}
