//! Directories that another mount has moved to another parent.
//!
//! A directory has one dentry, which the kernel moves when a lookup finds it elsewhere. It only tries
//! the rename mutex and the old parent's lock for that. If one is held, the lookup fails with `ESTALE`
//! and the kernel repeats the path walk once. So before the reply, the old dentry is dropped, and if it
//! is in use, a [barrier](crate::change_barrier) frees the locks.

use std::time::Duration;

use futures::FutureExt;
use futures::future::pending;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::{FileKind, Inode, InodeId, Name};

use crate::adapter::Adapter;
use crate::change_barrier::POLL_INTERVAL;
use crate::dispatch::Caller;

/// About 40 MB. The kernel's dentries beyond it are not tracked.
const MAX_DIRECTORY_COUNT: usize = 200_000;
/// A dentry that the kernel has not forgotten this long after its drop is assumed to be in use.
const FORGET_TIMEOUT: Duration = Duration::from_millis(10);
/// Bounds the wait of a LOOKUP, which holds the lock of the new parent.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// After this time, a thread is assumed to have ended the call that attempted a move.
const ATTEMPT_LIFETIME: Duration = Duration::from_secs(1);

/// A parent and a name.
type Location = (InodeId, Name);

/// Where the kernel has the dentry of each directory that it holds.
#[derive(Default)]
pub struct DirectoryLocations(RwLock<Tables>);

#[derive(Default)]
struct Tables {
    /// With the number of replies that the kernel has not forgotten.
    by_inode: FxHashMap<InodeId, (Location, u64)>,
    by_location: FxHashMap<Location, InodeId>,
    /// By thread id.
    attempts: FxHashMap<u32, MoveAttempt>,
}

/// A reply that makes the kernel move a dentry, which it does not confirm. Neither the directory nor
/// its new parent has an attribute timeout, so the thread's next GETATTR shows the result.
struct MoveAttempt {
    inode: InodeId,
    target: Location,
    deadline: Instant,
}

impl MoveAttempt {
    fn needs_getattr(&self, directory: InodeId, now: Instant) -> bool {
        now < self.deadline && [self.inode, self.target.0].contains(&directory)
    }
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
        if inode.kind != FileKind::Directory {
            return;
        }
        let mut tables = self.0.write();
        match tables.by_inode.get_mut(&inode.id) {
            // The move can fail, so the location changes only with the result of its attempt.
            Some(((old_parent, _), count)) if *old_parent != parent => *count += 1,
            _ => tables.set_location(inode.id, (parent, name.clone()), 1),
        }
    }

    /// While this is true, no reply may give the attributes of `directory` a timeout.
    pub fn needs_getattr(&self, directory: InodeId, now: Instant) -> bool {
        self.0.read().attempts.values().any(|attempt| attempt.needs_getattr(directory, now))
    }

    /// Call after a rename of this mount, in which the kernel moves the dentries itself.
    pub fn record_rename(&self, source: Location, target: Location, is_exchange: bool) {
        let mut tables = self.0.write();
        let moved = tables.by_location.get(&source).copied();
        let exchanged = tables.by_location.get(&target).copied().filter(|_| is_exchange);
        for (inode, location) in
            [moved.zip(Some(target)), exchanged.zip(Some(source))].into_iter().flatten()
        {
            tables.set_location(inode, location, 0);
        }
    }

    pub fn forget_inode(&self, inode: InodeId, forgotten_count: u64) {
        let mut tables = self.0.write();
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
        let tables = self.0.read();
        let (location, _) = tables.by_inode.get(&inode.id)?;
        (location.0 != parent).then(|| location.clone())
    }
}

impl Adapter {
    /// Call before a LOOKUP in another parent is answered with the directory `inode`.
    pub async fn prepare_move(&self, caller: Caller, inode: InodeId, old_location: Location) {
        let runtime = self.client.get_runtime();
        // A drop would detach the mounts below the directory, which a move keeps. But the move
        // fails if the caller is a rename, so a call that has no repetition left needs the drop.
        if self.change_barrier.is_mount_idle(runtime.now()) && !self.retries.has_retry(caller) {
            return;
        }
        // The drop is not awaited: the holder of the old parent's lock can be the caller, or be
        // waiting for the caller's lock. The move then fails, and the repeated walk waits for both.
        let (old_parent, removal) = (old_location.0, self.drop_old_dentry(inode, old_location));
        let wait = async {
            tokio::select! {
                biased;
                () = removal.then(|()| pending()) => {}
                () = self.wait_until_movable(inode, old_parent) => {}
            }
        };
        drop(runtime.run_with_timeout(LOOKUP_TIMEOUT, wait).await);
    }

    /// Call after [`Self::prepare_move`], before the reply.
    pub fn record_move_attempt(&self, caller: Caller, inode: InodeId, target: Location) {
        let (now, new_parent) = (self.client.get_runtime().now(), target.0);
        let attempt = MoveAttempt { inode, target, deadline: now + ATTEMPT_LIFETIME };
        {
            let attempts = &mut self.directory_locations.0.write().attempts;
            attempts.retain(|_, attempt| now < attempt.deadline);
            attempts.insert(caller.thread_id, attempt);
        }
        // A failure only leaves the repeated walk without a wait.
        drop(self.invalidator.drop_attributes(new_parent));
    }

    /// Call for each GETATTR. One of the moved directory confirms the caller's attempt. One of the new
    /// parent can belong to the repeated path walk, which holds no lock and so can wait for any.
    pub async fn check_move_attempt(&self, caller: Caller, inode: InodeId) {
        let (runtime, tables) = (self.client.get_runtime(), &self.directory_locations.0);
        let now = runtime.now();
        let is_match = |attempt: &MoveAttempt| attempt.needs_getattr(inode, now);
        if !tables.read().attempts.get(&caller.thread_id).is_some_and(is_match) {
            return self.pass_change_barrier(caller, inode).await;
        }
        let (moved_inode, old_location) = {
            let mut tables = tables.write();
            let Some(attempt) = tables.attempts.remove(&caller.thread_id) else { return };
            let Some((location, _)) = tables.by_inode.get(&attempt.inode) else { return };
            if attempt.inode == inode {
                return tables.set_location(inode, attempt.target, 0);
            }
            (attempt.inode, location.clone())
        };
        // The kernel would not repeat the call after another `ESTALE`.
        self.retries.record_retry(caller, now);
        // Another thread's attempt can have succeeded.
        if old_location.0 == inode {
            return;
        }
        let wait = async {
            let old_parent = old_location.0;
            self.drop_old_dentry(moved_inode, old_location).await;
            self.wait_until_movable(moved_inode, old_parent).await;
        };
        // A change can hold the locks until the lease of a dead mount ends.
        let timeout = self.client.get_cluster().get_settings().lease_term + LOOKUP_TIMEOUT;
        drop(runtime.run_with_timeout(timeout, Box::pin(wait)).await);
    }

    /// Returns when the kernel has freed the dentry of `inode`, or the locks for its move seem free.
    async fn wait_until_movable(&self, inode: InodeId, old_parent: InodeId) {
        let runtime = self.client.get_runtime();
        let start = runtime.now();
        while self.directory_locations.0.read().by_inode.contains_key(&inode) {
            let now = runtime.now();
            if now - start >= FORGET_TIMEOUT
                && self.change_barrier.request_locks(old_parent, start, now)
            {
                return;
            }
            runtime.sleep(POLL_INTERVAL).await;
        }
    }

    /// Drops the dentry of the directory `inode` at its old location. One that is in use remains.
    async fn drop_old_dentry(&self, inode: InodeId, location: Location) {
        // The kernel has already dropped it if it has seen another directory under that name, whose
        // dentry must stay: a process in it would lose its `getcwd`.
        if self.directory_locations.0.read().by_location.get(&location) != Some(&inode) {
            return;
        }
        if let Err(error) = self.invalidator.drop_entry(location.0, location.1).await {
            tracing::debug!(%inode, %error, "cannot drop the dentry of a moved directory");
        }
    }
}
