//! The state that the unconfirmed operations will produce. It hides the cached, committed state.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stripefold_protocol::metadata::{LeaseKey, LoggedOperation};
use stripefold_protocol::{Entry, Inode, InodeId, Name, Timestamp};

use super::ShardCache;

/// The indexes of a directory's `Contents` and `Attributes` grants.
pub(super) type ReadGrants = [Option<u64>; 2];

/// Each item is paired with the end position of the last operation that has set it.
#[derive(Default)]
pub(super) struct Overlay {
    directories: FxHashMap<InodeId, PendingDirectory>,
    inodes: FxHashMap<InodeId, (u64, Arc<Inode>)>,
}

/// A directory whose write lease an unconfirmed operation needs.
#[derive(Default)]
struct PendingDirectory {
    end: u64,
    /// The items are valid only under these grants. Once the shard has applied an operation, another
    /// client can replace its result.
    grants: ReadGrants,
    names: BTreeMap<Name, (u64, Option<Entry>)>,
    /// The last change of an entry, unless the directory's pending inode includes it.
    entry_time: Option<(u64, Timestamp)>,
}

impl Overlay {
    /// The end of the last operation on the inode or in the directory `id`, or 0.
    pub fn get_end(&self, id: InodeId) -> u64 {
        let directory_end = self.directories.get(&id).map_or(0, |directory| directory.end);
        directory_end.max(self.inodes.get(&id).map_or(0, |(end, _)| *end))
    }

    pub fn has_directory(&self, id: InodeId) -> bool {
        self.directories.contains_key(&id)
    }

    pub fn list_directories(&self) -> impl Iterator<Item = InodeId> {
        self.directories.keys().copied()
    }

    pub fn find_name(&self, directory: InodeId, name: &Name) -> Option<Option<Entry>> {
        Some(self.directories.get(&directory)?.names.get(name)?.1)
    }

    pub fn list_names(&self, directory: InodeId) -> impl Iterator<Item = (&Name, Option<Entry>)> {
        let names = self.directories.get(&directory).into_iter().flat_map(|pending| &pending.names);
        names.map(|(name, (_, entry))| (name, *entry))
    }

    pub fn find_inode(&self, id: InodeId) -> Option<&Arc<Inode>> {
        Some(&self.inodes.get(&id)?.1)
    }

    pub fn find_entry_time(&self, directory: InodeId) -> Option<Timestamp> {
        Some(self.directories.get(&directory)?.entry_time?.1)
    }

    pub fn add_directory(&mut self, id: InodeId, grants: ReadGrants, end: u64) {
        let directory = self.directories.entry(id).or_default();
        (directory.grants, directory.end) = (grants, end);
    }

    pub fn set_name(
        &mut self,
        (directory, name): (InodeId, &Name),
        entry: Option<Entry>,
        time: Timestamp,
        end: u64,
    ) {
        let directory = self.directories.entry(directory).or_default();
        directory.names.insert(name.clone(), (end, entry));
        directory.entry_time = Some((end, time));
    }

    /// The state of a directory has to include its entry time.
    pub fn set_inode(&mut self, inode: Arc<Inode>, end: u64) {
        if let Some(directory) = self.directories.get_mut(&inode.id) {
            directory.entry_time = None;
        }
        self.inodes.insert(inode.id, (end, inode));
    }

    /// Removes the items that no operation after `operation`, which ends at `end`, has set.
    pub fn remove_operation(&mut self, operation: &LoggedOperation, end: u64) {
        for id in
            operation.list_names().map(|(directory, _)| directory).chain(operation.list_inodes())
        {
            if self.inodes.get(&id).is_some_and(|item| item.0 == end) {
                self.inodes.remove(&id);
            }
        }
        for (directory, name) in operation.list_names() {
            let Some(directory) = self.directories.get_mut(&directory) else { continue };
            directory.entry_time.take_if(|item| item.0 == end);
            if directory.names.get(name).is_some_and(|item| item.0 == end) {
                directory.names.remove(name);
            }
        }
    }

    pub fn remove_directories(&mut self, confirmed_end: u64) {
        self.directories.retain(|_, directory| directory.end > confirmed_end);
    }
}

impl ShardCache {
    pub(super) fn find_read_grants(&mut self, directory: InodeId) -> ReadGrants {
        [LeaseKey::Contents(directory), LeaseKey::Attributes(directory)]
            .map(|key| Some(self.find_leased_scope(key)?.0.grant?.index))
    }

    /// False if another client can have replaced the unconfirmed changes in `directory`.
    pub(super) fn is_overlay_valid(&mut self, directory: InodeId) -> bool {
        let grants = self.log.overlay.directories.get(&directory).map(|pending| pending.grants);
        grants
            .is_none_or(|grants| grants[0].is_some() && grants == self.find_read_grants(directory))
    }

    /// True if the shard can lack a change of `name`, or `directory` itself.
    pub fn has_logged_name(&self, directory: InodeId, name: &Name) -> bool {
        let overlay = &self.log.overlay;
        overlay.find_name(directory, name).is_some()
            || overlay.find_inode(directory).is_some_and(|inode| inode.version == 0)
    }
}
