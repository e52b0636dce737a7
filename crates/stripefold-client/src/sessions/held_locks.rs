//! Any change can depend on a lock, as a journal does on that of its database. So the client sends
//! none while one of its locks can have passed to another client.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds, RangeInclusive};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Shared, join_all};
use parking_lot::{Mutex, MutexGuard, RwLock};
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{
    BarrierChecked, BarrierStatus, LiftChangeBarrier, SessionHandle, Versioned,
};
use stripefold_protocol::{Error, Feature, Request, Result, ShardId};
use tokio::sync::Notify;

use super::{Session, Sessions};

/// A call checks its leader more often than this, unless the process is paused.
const MAX_POLL_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LockSessions {
    /// Each session with the number of its [`LockDependency`] values.
    sessions: RwLock<BTreeMap<SessionHandle, (Arc<Session>, usize)>>,
    /// Signals that one of them has expired or was removed, and a fence.
    pub changed: Notify,
    abandoned_changes: Mutex<Vec<ChangeRecord>>,
    /// Each running mutation that can wait for another shard has a clone.
    pub transaction_token: Arc<()>,
    /// Never reset, because a read can fill the cache before a cached grant is used again.
    has_used_locks: AtomicBool,
}

#[derive(Clone)]
struct ChangeRecord {
    /// At some time in this period the caller still had all its locks.
    lock_period: RangeInclusive<Instant>,
    /// Completes when the [`AbandonedChange`] is dropped.
    end: Shared<oneshot::Receiver<()>>,
}

/// A change that can still take effect although its call has ended. Until this is dropped, no lock
/// that this client has used passes to another owner.
pub struct AbandonedChange {
    _sender: oneshot::Sender<()>,
}

/// Until this is dropped, changes are sent only during a term of `session`.
pub(crate) struct LockDependency {
    sessions: Arc<Sessions>,
    pub session: Arc<Session>,
}

impl Drop for LockDependency {
    fn drop(&mut self) {
        let LockSessions { sessions, changed, .. } = &self.sessions.lock_sessions;
        let (mut sessions, handle) = (sessions.write(), self.session.get_handle());
        let count = &mut sessions.get_mut(&handle).expect("a dependency is counted").1;
        *count -= 1;
        if *count == 0 {
            sessions.remove(&handle);
            changed.notify_waiters();
        }
    }
}

impl Sessions {
    /// Call it before the request for a lock.
    pub fn enable_barrier_checks(&self) {
        self.lock_sessions.has_used_locks.store(true, Ordering::SeqCst);
    }

    pub fn add_lock_dependency(self: &Arc<Self>, session: Arc<Session>) -> LockDependency {
        self.enable_barrier_checks();
        let LockSessions { sessions, changed, .. } = &self.lock_sessions;
        sessions.write().entry(session.get_handle()).or_insert_with(|| (session.clone(), 0)).1 += 1;
        if session.is_expired() {
            changed.notify_waiters();
        }
        LockDependency { sessions: self.clone(), session }
    }

    /// With `lock_time`, the change depends only on the locks that were held at that time, and
    /// otherwise on all that have been held so far.
    pub fn begin_abandoned_change(&self, lock_time: Option<Instant>) -> AbandonedChange {
        let (sender, receiver) = oneshot::channel();
        let lock_period =
            lock_time.unwrap_or_default()..=lock_time.unwrap_or(self.context.get_runtime().now());
        self.lock_abandoned_changes().push(ChangeRecord { lock_period, end: receiver.shared() });
        AbandonedChange { _sender: sender }
    }

    /// Waits for the changes so far that can depend on a lock which was held during `hold_period`.
    pub async fn wait_for_abandoned_changes(&self, hold_period: impl RangeBounds<Instant>) {
        // A killed caller's call can end with an unknown outcome, which abandons its mutation.
        for _ in 0..2 {
            let mut changes = self.lock_abandoned_changes().clone();
            changes.retain(|ChangeRecord { lock_period, .. }| {
                (hold_period.start_bound(), Bound::Unbounded).contains(lock_period.end())
                    && (Bound::Unbounded, hold_period.end_bound()).contains(lock_period.start())
            });
            join_all(changes.into_iter().map(|change| change.end)).await;
        }
    }

    fn lock_abandoned_changes(&self) -> MutexGuard<'_, Vec<ChangeRecord>> {
        let mut changes = self.lock_sessions.abandoned_changes.lock();
        changes.retain(|change| change.end.clone().now_or_never().is_none());
        changes
    }

    pub fn find_lock_session(
        &self,
        is_selected: impl Fn(&Session) -> bool,
    ) -> Option<Arc<Session>> {
        let sessions = self.lock_sessions.sessions.read();
        sessions.values().map(|(session, _)| session).find(|session| is_selected(session)).cloned()
    }

    pub(super) fn list_lock_shards(&self) -> Vec<ShardId> {
        self.lock_sessions.sessions.read().keys().map(|session| session.shard).collect()
    }

    fn find_unverified_lock_session(&self) -> Option<Arc<Session>> {
        self.find_lock_session(|session| {
            session.is_expired() || !session.has_verified_term(self.context.get_runtime().now())
        })
    }

    /// True if no lock of this client can have passed to another client so far.
    pub fn has_verified_locks(&self) -> bool {
        // In this order, because a fenced client drops its dependencies.
        self.find_unverified_lock_session().is_none() && self.find_fence().is_none()
    }

    /// Call it when any session has expired, has been opened or has a barrier. The clocks can have missed
    /// a pause of the machine, in which a lock has passed on. That includes the cached grants.
    pub(super) fn end_lock_terms(&self) {
        let now = self.context.get_runtime().now();
        self.iterate_sessions().for_each(|session| session.require_renewal(now));
    }

    /// Returns a session whose locks have to be reclaimed. Fails once the client is fenced.
    pub async fn wait_for_expired_lock_session(&self) -> Result<Arc<Session>> {
        loop {
            let change = self.lock_sessions.changed.notified();
            self.check_not_fenced()?;
            match self.find_lock_session(Session::is_expired) {
                Some(session) => return Ok(session),
                None => change.await,
            }
        }
    }

    /// Returns once each lock belongs to a session with a term.
    pub async fn verify_locks(self: &Arc<Self>, deadline: Instant) -> Result<()> {
        loop {
            let change = self.lock_sessions.changed.notified();
            // In the order of `has_verified_locks`.
            let session = self.find_unverified_lock_session();
            self.check_not_fenced()?;
            let Some(session) = session else { return Ok(()) };
            let verification = async {
                match self.verify_session(&session, deadline).await {
                    Err(Error::SessionExpired) => std::future::pending().await,
                    result => result,
                }
            };
            tokio::select! {
                biased;
                () = change => {}
                result = self.context.get_runtime().run_until(deadline, verification) => result??,
            }
        }
    }

    /// Call it after a read of names or attributes, which can show the changes of a lock's next holder only
    /// if [`Self::end_lock_terms`] has run. A term that has merely lapsed, as in an outage, delays no such read.
    pub async fn verify_locks_after_barrier(self: &Arc<Self>) -> Result<()> {
        if !self.lock_sessions.has_used_locks.load(Ordering::SeqCst) {
            return Ok(());
        }
        // In the order of `has_verified_locks`.
        match self
            .find_lock_session(|session| session.is_expired() || session.is_renewal_required())
        {
            Some(_) => {
                Box::pin(self.context.run_with_deadline(|deadline| self.verify_locks(deadline)))
                    .await
            }
            None => self.check_not_fenced(),
        }
    }

    /// Like `query_leader`. If the reply can show a write of the next holder of one of this client's
    /// locks, their terms have ended when it returns, even if the clocks have missed a pause.
    pub(super) async fn query_with_barrier_check<R, T>(
        &self,
        shard: ShardId,
        request: &R,
        deadline: Instant,
    ) -> Result<Versioned<T>>
    where
        R: Request<Response = Versioned<T>> + Clone,
    {
        let cluster = &self.context.cluster;
        let needs_check = || {
            BarrierChecked::<R>::IS_SUPPORTED
                && self.lock_sessions.has_used_locks.load(Ordering::SeqCst)
                && cluster.get_map().supports(Feature::ChangeBarriers)
        };
        let session = needs_check().then(|| self.find_shard_session(shard)).flatten();
        if let Some(session) = &session {
            let checked = Box::new(BarrierChecked {
                request: request.clone(),
                session: session.get_handle().id,
                known_index: session.known_barrier_index.load(Ordering::SeqCst),
            });
            match cluster.query_leader(shard, &*checked, deadline).await {
                Err(Error::SessionExpired) => {}
                result => return result,
            }
        }
        let reply = cluster.query_leader(shard, request, deadline).await?;
        if needs_check() {
            self.end_lock_terms();
            if let Some(session) = session {
                session.known_barrier_index.fetch_max(reply.index, Ordering::SeqCst);
            }
        }
        Ok(reply)
    }

    /// Runs `send`, whose request must be idempotent and is a change or a replay of `session`.
    pub async fn send_under_locks<T, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        session: SessionHandle,
        is_replay: bool,
        deadline: Instant,
        send: impl Fn() -> F,
    ) -> Result<T> {
        let mut is_first_attempt = true;
        loop {
            let result = self.send_during_terms(deadline, &send).await;
            if !matches!(result, Err(Error::SessionExpired))
                || !self.context.cluster.get_map().supports(Feature::ChangeBarriers)
            {
                return result;
            }
            let status = Box::pin(self.call_lift_barrier(session, None)).await?;
            // Without an index, a concurrent call can have lifted the barrier.
            if !status.is_session_open && !is_replay || status.index.is_none() && !is_first_attempt
            {
                return result;
            }
            is_first_attempt = false;
            if status.index.is_some() {
                self.end_lock_terms();
                Box::pin(self.verify_locks(deadline)).await.map_err(|_| Error::Timeout)?;
                Box::pin(self.call_lift_barrier(session, status.index)).await?;
            }
        }
    }

    /// Each error leaves the outcome of the change unknown.
    async fn call_lift_barrier(
        &self,
        session: SessionHandle,
        index: Option<u64>,
    ) -> Result<BarrierStatus> {
        let request = LiftChangeBarrier { session, index };
        let call = |deadline| self.context.cluster.call_leader(session.shard, &request, deadline);
        let result = self.context.run_with_deadline(call).await;
        result.map_err(|error| if error == Error::SessionExpired { error } else { Error::Timeout })
    }

    /// A call repeats its request until its deadline, so it is not polled from the end of a term of the
    /// locks until their verification.
    async fn send_during_terms<T, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        deadline: Instant,
        send: impl Fn() -> F,
    ) -> Result<T> {
        let runtime = self.context.get_runtime();
        let (mut call, mut poll_time) = (pin!(send()), runtime.now());
        loop {
            let outcome = std::future::poll_fn(|task| match self.has_verified_locks() {
                true => {
                    poll_time = runtime.now();
                    call.as_mut().poll(task).map(Some)
                }
                false => Poll::Ready(None),
            });
            if let Some(result) = outcome.await {
                return result;
            }
            // A reply can have arrived during a pause, and its session can no longer repeat it.
            let (mut verification_deadline, gap) = (deadline, runtime.now() - poll_time);
            match gap > MAX_POLL_GAP {
                true => verification_deadline = deadline + gap,
                // In an outage the call can hold the lock of the probes, which other calls need.
                false => call.set(send()),
            }
            // An earlier attempt can have taken effect, and only this error says so.
            Box::pin(self.verify_locks(verification_deadline)).await.map_err(|_| Error::Timeout)?;
        }
    }

    /// Hold the result while a mutation runs that can wait for another shard.
    pub fn begin_transaction(&self) -> Arc<()> {
        self.lock_sessions.transaction_token.clone()
    }
}
