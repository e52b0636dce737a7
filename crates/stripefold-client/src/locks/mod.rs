//! File locks from cached grants. See docs/design/locks.md.

mod acquisition;
mod handover;
mod held;
mod recalls;
mod reclaim;
mod state;

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_protocol::metadata::{
    ClaimMappedRange, FileLock, LockMode, MAX_HELD_LOCK_COUNT, SessionHandle,
};
use stripefold_protocol::{Errno, Error, InodeId, Request, Result};

pub(crate) use self::handover::SavedLocks;
pub(crate) use self::held::HeldLock;
use self::held::{has_same_owner, replace_range, undo_request};
use self::state::LockState;
use crate::FileHandle;
use crate::KernelFiles;
use crate::data::Files;
use crate::metadata::Metadata;
use crate::pauses::retry_after_pauses;
use crate::striped::Striped;

pub(crate) struct Locks {
    metadata: Arc<Metadata>,
    files: Files,
    pub kernel: OnceLock<Arc<dyn KernelFiles>>,
    /// An entry lasts while a request or its reply can refer to it, so its grant never goes back.
    inodes: Striped<FxHashMap<InodeId, Weak<InodeLocks>>>,
    polled_sessions: Mutex<BTreeSet<SessionHandle>>,
    /// Held while the client's changes are saved for a return. It has the number of the last
    /// completed save, and that of the last one with the stores to mappings.
    last_saves: tokio::sync::Mutex<[u64; 2]>,
    started_save_count: AtomicU64,
    /// Counts the kernel's write-backs of dirty pages.
    pub write_back_count: AtomicU64,
    /// No grant shrinks while this is held for writing.
    pub return_gate: Arc<tokio::sync::RwLock<()>>,
}

pub(crate) struct InodeLocks {
    id: InodeId,
    locks: Arc<Locks>,
    state: Mutex<LockState>,
    /// Serializes the returns of the grant.
    returning: tokio::sync::Mutex<()>,
    /// Signals that the shard is about to grant a lock after a wait.
    pub offer_received: tokio::sync::Notify,
}

impl Locks {
    pub fn new(metadata: Arc<Metadata>, files: Files) -> Arc<Self> {
        let (kernel, inodes, polled_sessions, return_gate) = Default::default();
        let (last_saves, started_save_count, write_back_count) = Default::default();
        let locks = Arc::new(Self {
            metadata,
            files,
            kernel,
            inodes,
            polled_sessions,
            last_saves,
            started_save_count,
            write_back_count,
            return_gate,
        });
        locks.metadata.context.spawn_background(locks.clone().reclaim_expired_locks());
        locks
    }

    fn list_inodes(&self) -> Vec<Arc<InodeLocks>> {
        let mut inodes = Vec::new();
        for part in self.inodes.lock_each() {
            inodes.extend(part.values().filter_map(Weak::upgrade));
        }
        inodes
    }

    /// `None` if the inode has no locks and no grant.
    pub fn find_inode(&self, id: InodeId) -> Option<Arc<InodeLocks>> {
        self.inodes.lock(id.0).get(&id)?.upgrade()
    }

    pub fn get_inode(self: &Arc<Self>, id: InodeId) -> Arc<InodeLocks> {
        let mut inodes = self.inodes.lock(id.0);
        let entry = inodes.entry(id).or_default();
        if let Some(inode) = entry.upgrade() {
            return inode;
        }
        let (state, returning, offer_received) = Default::default();
        let inode =
            Arc::new(InodeLocks { id, locks: self.clone(), state, returning, offer_received });
        *entry = Arc::downgrade(&inode);
        drop(inodes);
        self.metadata.context.spawn_background(inode.clone().return_idle_grants());
        inode
    }

    /// `poll_duration` is how long the shard may hold the request.
    async fn call_shard<R: Request>(
        &self,
        session: SessionHandle,
        request: &R,
        poll_duration: Duration,
    ) -> Result<R::Response> {
        let mut deadline = self.metadata.context.create_deadline() + poll_duration;
        let call =
            |deadline| self.metadata.get_cluster().call_leader(session.shard, request, deadline);
        let result = retry_after_pauses(self.metadata.get_runtime(), &mut deadline, call).await;
        if let Err(Error::SessionExpired) = result {
            self.metadata.sessions.record_session_expiry(session);
        }
        result
    }
}

impl InodeLocks {
    /// Every change of the state goes through here.
    fn update<T>(self: &Arc<Self>, change: impl FnOnce(&mut LockState) -> T) -> T {
        let (metadata, mut state) = (&self.locks.metadata, self.state.lock());
        let now = metadata.get_runtime().now();
        if !state.held.is_empty() {
            state.hold_time = now;
        }
        let result = change(&mut state);
        if state.is_unused() || state.held.is_empty() && metadata.sessions.find_fence().is_some() {
            state.dependency = None;
        }
        if state.advance(now) {
            metadata.context.spawn_background(self.clone().run_return(None));
        }
        result
    }

    /// True if the owner of `lock` holds any lock.
    pub fn has_owner(&self, lock: &FileLock) -> bool {
        self.state.lock().held.iter().any(|held| has_same_owner(&held.lock, lock))
    }

    /// Those of the owner of `lock` that overlap it.
    pub fn list_own_locks(&self, lock: &FileLock) -> Vec<(FileHandle, FileLock)> {
        let state = self.state.lock();
        let is_own =
            |held: &&HeldLock| has_same_owner(&held.lock, lock) && held.lock.overlaps(lock);
        state.held.iter().filter(is_own).map(|held| (held.handle, held.lock)).collect()
    }

    pub fn undo_lock(self: &Arc<Self>, lock: FileLock, previous_locks: &[(FileHandle, FileLock)]) {
        self.update(|state| undo_request(&mut state.held, lock, previous_locks));
    }

    /// Returns true if the caller has to commit the file. Otherwise each lock that another client
    /// can take on the range recalls the grant, which commits it.
    pub fn unlock_range(self: &Arc<Self>, handle: FileHandle, lock: FileLock) -> Result<bool> {
        self.abandon_killed_calls(false);
        self.update(|state| {
            let is_split = |held: &HeldLock| {
                has_same_owner(&held.lock, &lock)
                    && held.lock.start < lock.start
                    && lock.end < held.lock.end
            };
            if state.held.len() >= MAX_HELD_LOCK_COUNT && state.held.iter().any(is_split) {
                return Err(Errno::NoLocks.into());
            }
            let needs_commit = state.held.iter().any(|held| {
                held.lock.overlaps(&lock)
                    && held.lock.owner == lock.owner
                    && !state.is_granted(&held.lock.with_mode(LockMode::Exclusive))
            });
            replace_range(&mut state.held, HeldLock { lock, handle, is_flushed: false });
            Ok(needs_commit)
        })
    }

    /// Releases the locks for which `should_keep` returns false.
    pub fn retain_locks(self: &Arc<Self>, should_keep: impl FnMut(&mut HeldLock) -> bool) {
        self.abandon_killed_calls(true);
        self.update(|state| state.held.retain_mut(should_keep));
    }

    /// Call it before a lock is released.
    fn abandon_killed_calls(&self, can_be_exit: bool) {
        let is_locked = !self.state.lock().held.is_empty();
        if is_locked && let Some(kernel) = self.locks.kernel.get() {
            kernel.abandon_killed_calls(can_be_exit);
        }
    }

    /// Call before a write-back of `start..=end` from a shared mapping is accepted.
    pub async fn claim_mapped_range(&self, start: u64, end: u64) -> Result<()> {
        let (session, claim, index) = {
            let state = self.state.lock();
            let Some((session, claim)) =
                state.session.clone().zip(state.find_required_claim(start, end))
            else {
                return Ok(());
            };
            (session, claim, state.grant.index)
        };
        let FileLock { start, end, .. } = claim;
        let request =
            ClaimMappedRange { session: session.get_handle(), inode: self.id, start, end };
        let result = self.locks.call_shard(request.session, &request, Duration::ZERO).await;
        if result == Err(Errno::Io.into()) {
            tracing::error!(inode = %self.id, start, end, "two mounts have modified one shared mapping");
        }
        let mut state = self.state.lock();
        if result.is_ok() && state.grant.index == index {
            state.claims.push(claim);
        }
        result
    }

    /// Completes once no lock that `is_selected` accepts belongs to a handle that is closed by now.
    async fn wait_for_releases(&self, is_selected: impl Fn(&FileLock) -> bool) {
        let Some(kernel) = self.locks.kernel.get() else { return };
        let is_closing = |held: &HeldLock| held.is_flushed && is_selected(&held.lock);
        if self.state.lock().held.iter().any(is_closing) {
            kernel.wait_for_releases(self.id).await;
        }
    }
}

impl Drop for InodeLocks {
    fn drop(&mut self) {
        let mut inodes = self.locks.inodes.lock(self.id.0);
        // The entry can already belong to a newer value.
        if inodes.get(&self.id).is_some_and(|inode| inode.strong_count() == 0) {
            inodes.remove(&self.id);
        }
    }
}
