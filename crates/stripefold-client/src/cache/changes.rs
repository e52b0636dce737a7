//! The directories whose lock the kernel holds for a change, or is about to take again. A name that
//! it caches in one of them cannot be invalidated until that change has returned.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::{InodeId, Name};

#[derive(Default)]
struct DirectoryChanges {
    pending_count: u32,
    /// Applies to the latest change, which is the one that holds the lock.
    can_repeat: bool,
    /// The calls that have released the lock and will be repeated.
    repeated_count: u32,
    /// A repeated call can end without a change, and its guard is then dropped late.
    repetition_deadline: Instant,
}

#[derive(Clone, Default)]
pub(crate) struct PendingChanges(Arc<RwLock<FxHashMap<InodeId, DirectoryChanges>>>);

/// Keep it until the change has returned.
pub struct ChangeGuard {
    changes: PendingChanges,
    directories: Vec<InodeId>,
    get_count: fn(&mut DirectoryChanges) -> &mut u32,
}

impl PendingChanges {
    fn create_guard(
        &self,
        names: &[(InodeId, Name)],
        get_count: fn(&mut DirectoryChanges) -> &mut u32,
        update: impl Fn(&mut DirectoryChanges),
    ) -> ChangeGuard {
        let directories: Vec<_> = names.iter().map(|(directory, _)| *directory).collect();
        let mut table = self.0.write();
        for directory in &directories {
            let changes = table.entry(*directory).or_default();
            *get_count(changes) += 1;
            update(changes);
        }
        ChangeGuard { changes: self.clone(), directories, get_count }
    }

    pub fn begin_change(&self, names: &[(InodeId, Name)], can_repeat: bool) -> ChangeGuard {
        self.create_guard(
            names,
            |changes| &mut changes.pending_count,
            |changes| changes.can_repeat = can_repeat,
        )
    }

    pub fn begin_repetition(&self, names: &[(InodeId, Name)], deadline: Instant) -> ChangeGuard {
        self.create_guard(
            names,
            |changes| &mut changes.repeated_count,
            |changes| changes.repetition_deadline = deadline,
        )
    }

    pub fn can_repeat(&self, directory: InodeId) -> bool {
        let table = self.0.read();
        table.get(&directory).is_some_and(|changes| changes.pending_count > 0 && changes.can_repeat)
    }

    /// True if a name that the kernel caches now can block an invalidation that a change of
    /// `directory` waits for indirectly. A repeated change cannot release the lock again.
    pub fn excludes_names(&self, directory: InodeId, is_first_holder: bool, now: Instant) -> bool {
        self.0.read().get(&directory).is_some_and(|changes| {
            (changes.pending_count > 0 && !is_first_holder)
                || (changes.repeated_count > 0 && now < changes.repetition_deadline)
        })
    }
}

impl Drop for ChangeGuard {
    fn drop(&mut self) {
        let mut table = self.changes.0.write();
        for directory in &self.directories {
            if let Entry::Occupied(mut entry) = table.entry(*directory) {
                *(self.get_count)(entry.get_mut()) -= 1;
                if (entry.get().pending_count, entry.get().repeated_count) == (0, 0) {
                    entry.remove();
                }
            }
        }
    }
}
