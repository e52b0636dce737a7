//! Frees the kernel's rename mutex and the lock of a directory for a short time.
//!
//! Changes take these locks before they send a request, so they can be held back only at the GETATTR
//! of their path walk. A GETATTR can also come from the holder of the locks, and must then be answered.

use std::time::Duration;

use parking_lot::RwLock;
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_platform::Instant;
use stripefold_protocol::InodeId;

use crate::adapter::Adapter;
use crate::dispatch::Caller;
use crate::procfs;

pub const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The locks count as free after this time without a change. It covers the lookups that precede one.
const IDLE_DURATION: Duration = Duration::from_millis(10);
/// The barrier ends this long after its last extension. It covers the application of a reply.
const BARRIER_DURATION: Duration = Duration::from_millis(50);
/// A barrier of this age accepts no new waiter, which bounds its duration and its state.
const MAX_JOIN_AGE: Duration = Duration::from_secs(1);

/// The directories that a change locks. They differ only for a rename, which then takes the mutex.
pub type LockedDirectories = [InodeId; 2];

#[derive(Default)]
pub struct ChangeBarrier(RwLock<State>);

#[derive(Default)]
struct State {
    /// By request id.
    pending_changes: FxHashMap<u64, LockedDirectories>,
    /// The end of the last change. During a barrier, only those count that take the required locks.
    last_change_time: Instant,
    start_time: Instant,
    end_time: Instant,
    /// The directories whose locks the barrier frees.
    required_directories: FxHashSet<InodeId>,
    invalidated_directories: FxHashMap<InodeId, InvalidatedDirectory>,
}

/// A directory whose attributes the barrier keeps invalid. The first GETATTR of a call that began
/// after the invalidation precedes any lock.
struct InvalidatedDirectory {
    /// The id of the newest thread at the invalidation.
    last_thread_id: Option<u32>,
    /// The threads that have ended a change here since.
    thread_ids: FxHashSet<u32>,
}

impl InvalidatedDirectory {
    fn can_hold_getattr(&self, thread_id: u32) -> bool {
        self.thread_ids.contains(&thread_id)
            || (self.last_thread_id.zip(procfs::read_last_thread_id()))
                .is_some_and(|(previous, current)| previous < thread_id && thread_id <= current)
    }
}

impl State {
    fn is_conflicting(&self, [source, target]: LockedDirectories) -> bool {
        source != target || self.required_directories.contains(&source)
    }
}

impl ChangeBarrier {
    pub fn begin_change(&self, caller: Caller, directories: LockedDirectories) {
        self.0.write().pending_changes.insert(caller.request_id, directories);
    }

    /// True if no change is likely to hold any directory lock.
    pub fn is_mount_idle(&self, now: Instant) -> bool {
        let state = self.0.read();
        state.pending_changes.is_empty() && now - state.last_change_time >= IDLE_DURATION
    }

    /// Starts or extends the barrier for a caller that has waited since `wait_start`. Returns true if no
    /// change is likely to hold the rename mutex or the lock of `directory`.
    pub fn request_locks(&self, directory: InodeId, wait_start: Instant, now: Instant) -> bool {
        let mut state = self.0.write();
        if now >= state.end_time {
            state.start_time = now;
            state.required_directories.clear();
            state.invalidated_directories.clear();
        } else if wait_start > state.start_time + MAX_JOIN_AGE {
            return false;
        }
        state.end_time = now + BARRIER_DURATION;
        state.required_directories.insert(directory);
        now - state.last_change_time >= IDLE_DURATION
            && !state.pending_changes.values().any(|change| state.is_conflicting(*change))
    }

    /// While this is true, no reply may give the attributes of `directory` a timeout.
    pub fn needs_getattr(&self, directory: InodeId, now: Instant) -> bool {
        let state = self.0.read();
        now < state.end_time && state.invalidated_directories.contains_key(&directory)
    }
}

impl Adapter {
    /// Call before the reply to a change.
    pub fn end_change(&self, caller: Caller) {
        let now = self.client.get_runtime().now();
        let mut state = self.change_barrier.0.write();
        let Some(directories) = state.pending_changes.remove(&caller.request_id) else { return };
        if now >= state.end_time {
            state.last_change_time = now;
        } else if state.is_conflicting(directories) {
            state.last_change_time = now;
            for directory in directories {
                let invalidate = || {
                    // A failure only lets the next change pass.
                    drop(self.invalidator.drop_attributes(directory));
                    let last_thread_id = procfs::read_last_thread_id();
                    InvalidatedDirectory { last_thread_id, thread_ids: FxHashSet::default() }
                };
                let directory =
                    state.invalidated_directories.entry(directory).or_insert_with(invalidate);
                // Invisible threads share one id.
                directory.thread_ids.extend(caller.is_visible().then_some(caller.thread_id));
            }
        }
    }

    /// Holds the GETATTR of a path walk until the barrier ends.
    pub async fn pass_change_barrier(&self, caller: Caller, inode: InodeId) {
        let (runtime, state) = (self.client.get_runtime(), &self.change_barrier.0);
        let is_held = || {
            let state = state.read();
            runtime.now() < state.end_time
                && (state.invalidated_directories.get(&inode))
                    .is_some_and(|directory| directory.can_hold_getattr(caller.thread_id))
        };
        while is_held() {
            runtime.sleep(POLL_INTERVAL).await;
        }
    }
}
