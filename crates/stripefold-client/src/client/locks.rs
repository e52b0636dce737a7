//! `flock`, POSIX and open file description locks.
//!
//! The locks of an inode belong to one session, and only that session commits the file's changes
//! while they are held. A client that has lost its locks therefore cannot write (fencing).

use std::sync::Arc;

use stripefold_protocol::metadata::{
    FileLock, FindLockConflict, LONG_POLL_DURATION, LockClass, LockMode, Operation,
};
use stripefold_protocol::{Errno, Error, InodeId, Result};
use tokio::sync::OwnedMutexGuard;

use super::Client;
use super::attributes::take_changed_inode;
use super::files::OpenHandle;
use crate::FileHandle;
use crate::continuation::Continuation;
use crate::metadata::{Backoff, Metadata, Session};

/// The limit of ranges, which the client does not merge, per inode.
const MAX_HELD_RANGE_COUNT: usize = 16_384;

#[derive(Clone, Copy)]
pub(super) struct HeldLock {
    lock: FileLock,
    /// The handle through which it was taken.
    pub handle: FileHandle,
}

impl HeldLock {
    pub fn get_owner(&self) -> (LockClass, u64) {
        (self.lock.class, self.lock.owner)
    }

    fn clip(self, start: u64, end: u64) -> Option<Self> {
        let (start, end) = (start.max(self.lock.start), end.min(self.lock.end));
        (start <= end).then_some(Self { lock: FileLock { start, end, ..self.lock }, ..self })
    }
}

/// This client's locks on one inode.
#[derive(Default)]
pub(super) struct InodeLocks {
    /// Set while `held` is not empty.
    session: Option<Arc<Session>>,
    held: Vec<HeldLock>,
}

impl InodeLocks {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Applies `request`, and returns the parts of earlier locks that it replaced.
    fn replace_range(&mut self, request: HeldLock) -> Vec<HeldLock> {
        let FileLock { start, end, mode, .. } = request.lock;
        let (mut replaced, mut remainders) = (Vec::new(), Vec::new());
        self.held.retain(|held| {
            let is_same_owner = held.get_owner() == request.get_owner();
            let Some(overlap) = held.clip(start, end).filter(|_| is_same_owner) else {
                return true;
            };
            replaced.push(overlap);
            remainders.extend(start.checked_sub(1).and_then(|end| held.clip(0, end)));
            remainders.extend(end.checked_add(1).and_then(|start| held.clip(start, u64::MAX)));
            false
        });
        self.held.extend(remainders);
        self.held.extend((mode != LockMode::Unlocked).then_some(request));
        replaced
    }
}

/// Exclusive access to the locks of one inode.
struct LockUpdate {
    metadata: Arc<Metadata>,
    handle: Arc<OpenHandle>,
    locks: OwnedMutexGuard<InodeLocks>,
}

/// A lock that is or may be set, and that its caller does not know of yet.
struct Acquisition {
    update: LockUpdate,
    request: HeldLock,
    replaced: Vec<HeldLock>,
}

impl Drop for LockUpdate {
    fn drop(&mut self) {
        if self.locks.is_empty() {
            self.locks.session = None;
        }
        self.handle.file.bind_session(self.locks.session.clone());
    }
}

impl LockUpdate {
    async fn send_lock(&self, session: &Arc<Session>, lock: FileLock) -> Result<()> {
        let inode = self.handle.inode.id;
        let operation = Operation::SetLock { inode, lock };
        let effects = self.metadata.mutate_in_session(session, operation, Vec::new()).await?;
        self.handle.file.revalidate(take_changed_inode(effects, inode)?);
        Ok(())
    }

    /// A reply that a pause has delayed can be for a lock that has since ended with its session.
    async fn take_lock(&self, session: &Arc<Session>, lock: FileLock) -> Result<()> {
        self.send_lock(session, lock).await?;
        match self.metadata.verify_session(session, self.metadata.create_deadline()).await {
            Err(error) if error != Error::SessionExpired => {
                Err(Error::Unavailable(format!("cannot confirm the lock's session: {error}")))
            }
            result => result,
        }
    }

    async fn acquire_lock(mut self, request: HeldLock) -> Result<Acquisition> {
        if self.locks.held.len() >= MAX_HELD_RANGE_COUNT {
            return Err(Errno::NoLocks.into());
        }
        let deadline = self.metadata.create_deadline();
        let result = loop {
            let session = match self.locks.session.clone().filter(|_| !self.locks.is_empty()) {
                Some(session) => session,
                None => self.metadata.get_session(self.handle.inode.id.get_shard()).await?,
            };
            let result = self.take_lock(&session, request.lock).await;
            self.locks.session = Some(session);
            let can_reopen = self.locks.is_empty() && self.metadata.get_runtime().now() < deadline;
            if result != Err(Error::SessionExpired) || !can_reopen {
                break result;
            }
        };
        match result {
            Ok(()) => Ok(self.record_acquisition(request)),
            Err(error @ Error::Unavailable(_)) => {
                self.record_acquisition(request).revert_in_background();
                Err(error)
            }
            Err(error) => {
                // As in Linux, a failed conversion drops the old lock.
                if error == Errno::WouldBlock.into() && request.lock.class == LockClass::Flock {
                    self.locks.replace_range(create_unlock(request, 0, u64::MAX));
                }
                Err(error)
            }
        }
    }

    fn record_acquisition(mut self, request: HeldLock) -> Acquisition {
        let replaced = self.locks.replace_range(request);
        Acquisition { update: self, request, replaced }
    }

    /// Retries as long as the session lives, because nothing else would free the range.
    async fn weaken_lock(&mut self, request: HeldLock) -> Result<()> {
        let Some(session) = self.locks.session.clone() else { return Ok(()) };
        let mut backoff = Backoff::new();
        loop {
            match self.send_lock(&session, request.lock).await {
                Ok(()) | Err(Error::SessionExpired | Error::Posix(Errno::Stale)) => break,
                Err(error @ Error::Posix(_)) => return Err(error),
                Err(error) if self.metadata.is_stopped() => return Err(error),
                Err(_) => backoff.wait(self.metadata.get_runtime()).await,
            }
        }
        self.locks.replace_range(request);
        Ok(())
    }
}

impl Acquisition {
    /// Restores the locks that the owner had before.
    fn revert_in_background(self) {
        let Self { mut update, request, mut replaced } = self;
        update.metadata.clone().spawn_background(async move {
            replaced.sort_by_key(|held| held.lock.start);
            let mut requests = Vec::new();
            let mut gap_start = Some(request.lock.start);
            for held in replaced {
                if let Some(start) = gap_start.filter(|start| *start < held.lock.start) {
                    requests.push(create_unlock(request, start, held.lock.start - 1));
                }
                requests.push(held);
                gap_start = held.lock.end.checked_add(1);
            }
            let last_gap_start = gap_start.filter(|start| *start <= request.lock.end);
            requests.extend(
                last_gap_start.map(|start| create_unlock(request, start, request.lock.end)),
            );
            for request in requests {
                // Only the reversal of a downgrade can be refused.
                drop(update.weaken_lock(request).await);
            }
        });
    }
}

fn create_unlock(held: HeldLock, start: u64, end: u64) -> HeldLock {
    HeldLock { lock: FileLock { mode: LockMode::Unlocked, start, end, ..held.lock }, ..held }
}

impl Client {
    /// Fails with `WouldBlock` on a conflict, whose end [`Self::wait_until_lockable`] waits for.
    pub async fn set_lock(&self, id: FileHandle, lock: FileLock) -> Result<()> {
        if lock.start > lock.end {
            return Err(Errno::InvalidArgument.into());
        }
        let (handle, request) = (self.get_handle(id)?, HeldLock { lock, handle: id });
        if lock.mode == LockMode::Unlocked {
            let is_affected = move |held: &HeldLock| {
                held.get_owner() == request.get_owner() && held.clip(lock.start, lock.end).is_some()
            };
            return self.unlock_range(&handle, is_affected, lock.start, lock.end).await;
        }
        self.try_lock(&handle, request).await
    }

    /// Has no timeout. Another client can still take the lock first.
    pub async fn wait_until_lockable(&self, handle: FileHandle, lock: FileLock) -> Result<()> {
        let inode = self.get_handle(handle)?.inode.id;
        while self.query_conflict(inode, lock, true).await?.is_some() {}
        Ok(())
    }

    pub async fn find_lock_conflict(
        &self,
        handle: FileHandle,
        lock: FileLock,
    ) -> Result<Option<FileLock>> {
        self.query_conflict(self.get_handle(handle)?.inode.id, lock, false).await
    }

    async fn query_conflict(
        &self,
        inode: InodeId,
        lock: FileLock,
        should_wait: bool,
    ) -> Result<Option<FileLock>> {
        let (metadata, shard) = (&self.0.metadata, inode.get_shard());
        let session = metadata.get_session(shard).await?;
        let request = FindLockConflict { session: session.get_handle(), inode, lock, should_wait };
        let deadline = metadata.create_deadline() + LONG_POLL_DURATION * u32::from(should_wait);
        match self.get_cluster().call_leader(shard, &request, deadline).await {
            // The next attempt to lock opens a new session, or reports the lost locks.
            Err(Error::SessionExpired) if should_wait => Ok(None),
            result => result,
        }
    }

    async fn begin_lock_update(&self, handle: &Arc<OpenHandle>) -> LockUpdate {
        let locks = handle.inode.locks.clone().lock_owned().await;
        LockUpdate { metadata: self.0.metadata.clone(), handle: handle.clone(), locks }
    }

    async fn try_lock(&self, handle: &Arc<OpenHandle>, request: HeldLock) -> Result<()> {
        // A downgrade admits readers, and a failed conversion admits any waiter.
        self.0.files.commit(handle.inode.id).await?;
        let deadline = self.0.metadata.create_deadline();
        let update = self.get_runtime().run_until(deadline, self.begin_lock_update(handle)).await?;
        let revert = |result: Result<Acquisition>| {
            if let Ok(acquisition) = result {
                acquisition.revert_in_background();
            }
        };
        Continuation::new(self.get_runtime(), update.acquire_lock(request), revert).await.map(drop)
    }

    /// Releases the locks that `is_selected` accepts.
    pub(super) async fn release_locks(
        &self,
        handle: &Arc<OpenHandle>,
        is_selected: impl Fn(&HeldLock) -> bool + Send + Sync + 'static,
    ) -> Result<()> {
        self.unlock_range(handle, is_selected, 0, u64::MAX).await
    }

    /// Commits the file, then unlocks the selected locks within `start..=end`.
    async fn unlock_range(
        &self,
        handle: &Arc<OpenHandle>,
        is_selected: impl Fn(&HeldLock) -> bool + Send + Sync + 'static,
        start: u64,
        end: u64,
    ) -> Result<()> {
        if !handle.has_locks() {
            return Ok(());
        }
        let (client, handle) = (self.clone(), handle.clone());
        let unlock = async move {
            let mut update = client.begin_lock_update(&handle).await;
            let mut commit_result = Ok(());
            while let Some(held) = update.locks.held.iter().copied().find(&is_selected) {
                commit_result = commit_result.and(client.0.files.commit(handle.inode.id).await);
                // A release arrives late, so the owner can have new locks through another handle.
                let has_other_locks = update.locks.held.iter().any(|other| {
                    other.get_owner() == held.get_owner()
                        && !is_selected(other)
                        && other.clip(start, end).is_some()
                });
                let (start, end) = match has_other_locks {
                    true => (start.max(held.lock.start), end.min(held.lock.end)),
                    false => (start, end),
                };
                update.weaken_lock(create_unlock(held, start, end)).await?;
            }
            commit_result
        };
        let unlock = Continuation::new(self.get_runtime(), unlock, drop);
        self.get_runtime().run_until(self.0.metadata.create_deadline(), unlock).await?
    }
}
