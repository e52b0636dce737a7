//! Directories that another mount has moved to another parent.
//!
//! A directory has one dentry, which the kernel moves when a lookup finds it elsewhere. It only tries
//! the locks for that, and fails with `ESTALE` while a pending change holds one. So the old dentry is
//! dropped before the reply.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_protocol::{FileKind, Inode, InodeId, Name};

use crate::adapter::Adapter;

/// About 40 MB. The kernel's dentries beyond it are not tracked.
const MAX_DIRECTORY_COUNT: usize = 200_000;
/// The holder of the old parent's lock can be the caller, or be waiting for a lock of the caller.
const DROP_TIMEOUT: Duration = Duration::from_secs(1);

/// A parent and a name.
type Location = (InodeId, Name);

/// Where the kernel has the dentry of each directory that it holds.
#[derive(Default)]
pub struct DirectoryLocations(Mutex<Tables>);

#[derive(Default)]
struct Tables {
    /// With the number of replies that the kernel has not forgotten.
    by_inode: FxHashMap<InodeId, (Location, u64)>,
    by_location: FxHashMap<Location, InodeId>,
}

impl Tables {
    fn take_directory(&mut self, inode: InodeId) -> Option<(Location, u64)> {
        let (location, lookup_count) = self.by_inode.remove(&inode)?;
        if self.by_location.get(&location) == Some(&inode) {
            self.by_location.remove(&location);
        }
        Some((location, lookup_count))
    }

    fn set_location(&mut self, inode: InodeId, location: Location, added_lookup_count: u64) {
        let lookup_count = self.take_directory(inode).map_or(0, |(_, count)| count);
        if self.by_inode.len() < MAX_DIRECTORY_COUNT {
            self.by_location.insert(location.clone(), inode);
            self.by_inode.insert(inode, (location, lookup_count + added_lookup_count));
        }
    }
}

impl DirectoryLocations {
    /// Call for each entry with attributes in a reply.
    pub fn record_entry(&self, parent: InodeId, name: &Name, inode: &Inode) {
        if inode.kind == FileKind::Directory {
            self.0.lock().set_location(inode.id, (parent, name.clone()), 1);
        }
    }

    /// Call after a rename of this mount, in which the kernel moves the dentries itself.
    pub fn record_rename(&self, source: Location, target: Location, is_exchange: bool) {
        let mut tables = self.0.lock();
        let moved = tables.by_location.get(&source).copied();
        let exchanged = tables.by_location.get(&target).copied().filter(|_| is_exchange);
        for (inode, location) in
            [moved.zip(Some(target)), exchanged.zip(Some(source))].into_iter().flatten()
        {
            tables.set_location(inode, location, 0);
        }
    }

    pub fn forget_inode(&self, inode: InodeId, forgotten_count: u64) {
        let mut tables = self.0.lock();
        match tables.by_inode.get_mut(&inode) {
            Some((_, count)) if *count > forgotten_count => *count -= forgotten_count,
            _ => drop(tables.take_directory(inode)),
        }
    }

    /// The location of the dentry of `inode`, if that is not in `parent`.
    pub fn find_old_location(&self, parent: InodeId, inode: &Inode) -> Option<Location> {
        if inode.kind != FileKind::Directory {
            return None;
        }
        let tables = self.0.lock();
        let (location, _) = tables.by_inode.get(&inode.id)?;
        (location.0 != parent).then(|| location.clone())
    }
}

impl Adapter {
    /// Drops the dentry of the directory `inode` at its old location. One that is in use remains.
    pub async fn drop_old_dentry(&self, inode: InodeId, location: Location) {
        // The kernel has already dropped it if it has seen another directory under that name, whose
        // dentry must stay: a process in it would lose its `getcwd`.
        if self.directory_locations.0.lock().by_location.get(&location) != Some(&inode) {
            return;
        }
        let removal = self.invalidator.drop_entry(location.0, location.1);
        let result = self.client.get_runtime().run_with_timeout(DROP_TIMEOUT, removal).await;
        if !matches!(result, Ok(Ok(()))) {
            tracing::debug!(%inode, ?result, "cannot drop the dentry of a moved directory");
        }
    }
}
