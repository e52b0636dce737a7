//! Takes and tests locks.

use std::pin::pin;
use std::sync::Arc;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::{
    FileLock, LONG_POLL_DURATION, LockReply, LockRequestKind, MAX_HELD_LOCK_COUNT,
    MAX_LOCK_DEFERRAL, RequestLock,
};
use stripefold_protocol::{Errno, Error, Result};
use tokio::sync::Notify;

use super::InodeLocks;
use super::held::{HeldLock, are_conflicting, replace_range};
use super::state::{Request, Stage};
use crate::FileHandle;
use crate::continuation::Continuation;
use crate::data::OpenFile;
use crate::sessions::Session;

/// Bounds the wait of a non-blocking request for a full write buffer on a slow link.
const MAX_TIMEOUT_COUNT: u32 = 8;

/// A position in the inode's queue. Dropping it withdraws the request, which then had no effect.
struct QueuedRequest<'a> {
    inode: &'a Arc<InodeLocks>,
    id: u64,
    lock: FileLock,
    kind: LockRequestKind,
    stage_changed: Arc<Notify>,
}

impl Drop for QueuedRequest<'_> {
    fn drop(&mut self) {
        self.inode.update(|state| state.requests.remove(&self.id));
    }
}

impl QueuedRequest<'_> {
    /// Returns once the lock is reserved.
    async fn wait_for_reservation(&self, arrival_time: Instant) -> Result<()> {
        let Self { inode, lock, kind, stage_changed, .. } = self;
        let (runtime, mut ticket) = (inode.locks.metadata.get_runtime(), None);
        loop {
            let stage = inode.state.lock().requests[&self.id].stage;
            match stage {
                Stage::Reserved => return Ok(()),
                Stage::Requesting => tokio::select! {
                    biased;
                    () = stage_changed.notified() => {}
                    reply = inode.send_request(*lock, *kind, ticket) => match reply {
                        Ok(LockReply::Conflict(_)) => return Err(Errno::WouldBlock.into()),
                        Ok(LockReply::Queued { ticket: new_ticket }) => {
                            ticket = Some(new_ticket);
                            let mut state = inode.state.lock();
                            state.requests.entry(self.id).and_modify(|own| own.is_contended = true);
                        }
                        // Each failover restarts the long poll, although the shard keeps answering.
                        Err(Error::Timeout) if *kind == LockRequestKind::Wait && inode.has_term() => {}
                        reply => _ = reply?,
                    },
                },
                Stage::Queued if *kind != LockRequestKind::Wait => {
                    if inode.find_local_conflict(lock).await.is_some() {
                        return Err(Errno::WouldBlock.into());
                    }
                    stage_changed.notified().await;
                }
                Stage::Queued if runtime.now() < arrival_time + MAX_LOCK_DEFERRAL => {
                    let change = stage_changed.notified();
                    if runtime.run_until(arrival_time + MAX_LOCK_DEFERRAL, change).await.is_err() {
                        inode.update(|_| {});
                    }
                }
                Stage::Queued => stage_changed.notified().await,
            }
        }
    }
}

impl InodeLocks {
    /// Makes the lock's owner hold it, and reads of `file` current. `is_open` must turn false
    /// before the locks of `handle` are released.
    pub async fn acquire_lock(
        self: &Arc<Self>,
        (handle, file): (FileHandle, &OpenFile),
        lock: FileLock,
        kind: LockRequestKind,
        is_open: impl Fn() -> bool,
    ) -> Result<()> {
        let arrival_time = self.locks.metadata.get_runtime().now();
        self.locks.metadata.sessions.enable_barrier_checks();
        let can_wait = kind == LockRequestKind::Wait;
        let attempt = async || {
            let stage_changed = Arc::<Notify>::default();
            let id = self.update(|state| {
                let (stage, stage_changed) = (Stage::Queued, stage_changed.clone());
                state.last_request_id += 1;
                let request = Request {
                    lock,
                    can_wait,
                    arrival_time,
                    stage,
                    stage_changed,
                    is_contended: false,
                };
                state.requests.insert(state.last_request_id, request);
                state.last_request_id
            });
            let request = QueuedRequest { inode: self, id, lock, kind, stage_changed };
            request.wait_for_reservation(arrival_time).await?;
            // The previous owner is on this client, so no return has waited for its changes.
            let hold_period = self.update(|state| {
                state.dependency.is_some().then_some(state.hold_start..=state.hold_time)
            });
            if let Some(period) = hold_period {
                self.locks.metadata.sessions.wait_for_abandoned_changes(period).await;
            }
            let session = self.revalidate_file(file).await?;
            self.update(|state| {
                let is_reserved = state.requests[&id].stage == Stage::Reserved;
                if !is_reserved || !state.has_session(&session) || session.is_expired() {
                    return Err(Error::SessionExpired);
                } else if state.held.len() >= MAX_HELD_LOCK_COUNT {
                    return Err(Errno::NoLocks.into());
                } else if !is_open() {
                    return Err(Errno::BadFileHandle.into());
                }
                let metadata = &self.locks.metadata;
                state
                    .dependency
                    .get_or_insert_with(|| metadata.sessions.add_lock_dependency(session));
                if state.held.is_empty() {
                    state.hold_start = metadata.get_runtime().now();
                }
                replace_range(&mut state.held, HeldLock { lock, handle, is_flushed: false });
                Ok(())
            })
        };
        self.retry_request(kind, attempt).await
    }

    /// True if the shard has queued a request that is still waiting, and whose obstacle also blocks `lock`.
    pub fn is_contended(&self, lock: &FileLock) -> bool {
        self.state.lock().requests.values().any(|request| {
            request.is_contended
                && request.stage != Stage::Reserved
                && request.lock.is_covered_by([lock])
        })
    }

    /// Returns a lock of another owner that conflicts with `lock`.
    pub async fn test_lock(self: &Arc<Self>, lock: FileLock) -> Result<Option<FileLock>> {
        let attempt = async || {
            let mut ticket = None;
            loop {
                if let Some(conflict) = self.find_local_conflict(&lock).await {
                    return Ok(Some(conflict));
                }
                let session = self.update(|state| {
                    state
                        .session
                        .clone()
                        .filter(|_| state.return_count == 0 && state.is_granted(&lock))
                });
                if let Some(session) = session {
                    return self.verify_session(&session).await.map(|()| None);
                }
                match self.send_request(lock, LockRequestKind::Test, ticket).await? {
                    LockReply::Conflict(conflict) => return Ok(Some(conflict)),
                    LockReply::Queued { ticket: new_ticket } => ticket = Some(new_ticket),
                    _ => return Ok(None),
                }
            }
        };
        self.retry_request(LockRequestKind::Test, attempt).await
    }

    /// A pause of this process can end the deadline of any step of `attempt`.
    async fn retry_request<T, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        kind: LockRequestKind,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        self.locks
            .metadata
            .context
            .run_with_deadline(|_| self.run_in_live_session(kind, &attempt))
            .await
    }

    /// Repeats `attempt` after its session has expired, unless the client has lost a lock with it.
    async fn run_in_live_session<T, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        kind: LockRequestKind,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let metadata = &self.locks.metadata;
        let attempts = async {
            loop {
                match attempt().await {
                    Err(Error::SessionExpired) => {
                        Box::pin(metadata.sessions.verify_locks(metadata.context.create_deadline()))
                            .await?
                    }
                    result => return result,
                }
            }
        };
        if kind == LockRequestKind::Wait {
            return attempts.await;
        }
        let (runtime, mut attempts) = (metadata.get_runtime(), pin!(attempts));
        let (start, mut deadline) = (runtime.now(), metadata.context.create_mutation_deadline());
        let max_deadline = start + (deadline - start) * MAX_TIMEOUT_COUNT;
        loop {
            if let Ok(result) = runtime.run_until(deadline, &mut attempts).await {
                return result;
            }
            // While the shard answers, the request waits for the last holder to save its changes.
            deadline = self.find_term_end().ok_or(Error::Timeout)?.min(max_deadline);
            if deadline <= runtime.now() {
                return Err(Error::Timeout);
            }
        }
    }

    fn find_term_end(&self) -> Option<Instant> {
        self.state.lock().session.as_ref().map(|session| session.get_term_end())
    }

    fn has_term(&self) -> bool {
        self.find_term_end().is_some_and(|end| self.locks.metadata.get_runtime().now() < end)
    }

    async fn find_local_conflict(&self, lock: &FileLock) -> Option<FileLock> {
        self.wait_for_releases(|held| are_conflicting(held, lock)).await;
        self.state.lock().find_conflict(lock)
    }

    /// A lease answers this without a message, and is revoked by the commits of other clients.
    async fn revalidate_file(&self, file: &OpenFile) -> Result<Arc<Session>> {
        let (session, min_version) = {
            let state = self.state.lock();
            (state.session.clone().ok_or(Error::SessionExpired)?, state.grant.inode_version)
        };
        let metadata = &self.locks.metadata;
        let mut inode = metadata.get_inode(self.id).await?;
        if inode.version < min_version {
            inode = Box::pin(metadata.fetch_inode(self.id)).await?;
        }
        file.revalidate(inode);
        self.verify_session(&session).await?;
        Ok(session)
    }

    /// After a pause, the grant can have ended with its session.
    async fn verify_session(&self, session: &Session) -> Result<()> {
        self.locks
            .metadata
            .sessions
            .verify_session(session, self.locks.metadata.context.create_deadline())
            .await
    }

    /// A grant is adopted even if the future is dropped, so that it is returned when it is idle.
    fn send_request(
        self: &Arc<Self>,
        lock: FileLock,
        kind: LockRequestKind,
        ticket: Option<u64>,
    ) -> impl Future<Output = Result<LockReply>> + use<> {
        let this = self.clone();
        let request = async move {
            let (locks, inode) = (&this.locks, this.id);
            if kind != LockRequestKind::Test {
                // Earlier buffered writes must not hide or replace those of the lock's previous holder.
                locks.files.commit(inode).await?;
            }
            locks.metadata.log.drain_inode_log(inode.get_shard(), &[inode]).await?;
            let new_session = locks.metadata.sessions.get_session(inode.get_shard()).await?;
            let session = this.update(|state| state.join_session(new_session));
            // The shard grants no lock to a session without a term.
            this.verify_session(&session).await?;
            locks.start_polling(session.get_handle());
            metrics::counter!("stripefold_client_lock_requests_total").increment(1);
            let mut request =
                RequestLock { session: session.get_handle(), inode, lock, kind, ticket };
            let reply = loop {
                let runtime = locks.metadata.get_runtime();
                let poll_end = runtime.now() + LONG_POLL_DURATION;
                match locks.call_shard(request.session, &request, LONG_POLL_DURATION).await {
                    Ok(LockReply::Offered { ticket }) => {
                        request.ticket = Some(ticket);
                        this.offer_received.notify_waiters();
                    }
                    // At its deadline a call returns the error of its last failover.
                    Err(error) if error.is_transient() && runtime.now() >= poll_end => {
                        break Err(Error::Timeout);
                    }
                    reply => break reply,
                }
            };
            match &reply {
                Ok(LockReply::Granted(grant)) => this.adopt_grant(&session, grant.clone()),
                Err(Error::Posix(Errno::NoLocks)) => tracing::warn!(
                    %inode, "refused a lock: another mount uses the file as shared memory"
                ),
                _ => {}
            }
            reply
        };
        let runtime = self.locks.metadata.get_runtime().clone();
        async move { Continuation::new(&runtime, request, drop).await }
    }
}
