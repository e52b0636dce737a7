//! Returns the unused part of a grant when another client asks for it, or when it is idle.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use stripefold_platform::{Backoff, Worker};
use stripefold_protocol::metadata::{
    AcknowledgeLockRecall, FileLock, LONG_POLL_DURATION, LockGrant, LockRecall, LockRecallId,
    PollLockRecalls, ReturnLocks, SessionHandle,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, Result};

use super::{InodeLocks, Locks};
use crate::sessions::Session;

/// A grant is returned after one to two of these without a request. If this client dies, others
/// cannot tell an unused grant from a held lock, and wait for `session_timeout`.
const IDLE_INTERVAL: Tunable = Tunable::from_millis(500);
/// How long a recall waits for the first store after [`super::LockState::has_downgraded_lock`].
/// A second user that is refused at its first lock reports that at once; later it would retry.
const INITIALIZATION_TIMEOUT: Tunable = Tunable::from_millis(100);

impl Locks {
    /// Polls until the session ends, since a lost reply leaves a grant that only a recall reveals.
    pub(super) fn start_polling(self: &Arc<Self>, session: SessionHandle) {
        if self.polled_sessions.lock().insert(session) {
            self.metadata.context.spawn_background(self.clone().poll_recalls(session));
        }
    }

    async fn poll_recalls(self: Arc<Self>, session: SessionHandle) {
        let mut cursor = LockRecallId::default();
        let mut worker = Worker::new(self.metadata.get_runtime(), "poll the lock recalls of shard")
            .with_subject(session.shard)
            .with_backoff(Backoff::FOREGROUND);
        while self.metadata.sessions.find_session(session).is_some() {
            let request = PollLockRecalls { session, cursor };
            let result = self.call_shard(session, &request, LONG_POLL_DURATION).await;
            for recall in worker.finish_attempt(result).await.unwrap_or_default() {
                cursor = recall.id;
                let inode = self.get_inode(recall.inode);
                self.metadata.context.spawn_background(inode.answer_recall(session, recall));
            }
        }
        self.polled_sessions.lock().remove(&session);
    }

    /// Returns once each earlier change is saved, or can no longer take effect. Concurrent calls
    /// share a save, because it visits all open files.
    async fn save_changes(&self, includes_mappings: bool) -> Result<()> {
        let previous_count = self.started_save_count.load(SeqCst);
        let mut last_saves = self.last_saves.lock().await;
        if last_saves[usize::from(includes_mappings)] > previous_count {
            return Ok(());
        }
        let number = self.started_save_count.fetch_add(1, SeqCst) + 1;
        self.metadata.sessions.wait_for_abandoned_changes(..).await;
        if let Some(kernel) = self.kernel.get().filter(|_| includes_mappings) {
            // It fails only after the unmount.
            drop(kernel.write_back_pages().await);
        }
        // The handles of a file report its failure.
        drop(self.files.flush_all().await);
        self.metadata.log.sync_logs().await?;
        if self.files.has_delayed_stores() {
            return Err(Error::Busy);
        }
        for session in Vec::from_iter(self.metadata.sessions.iterate_sessions()) {
            self.metadata
                .mutations
                .fence_abandoned_mutations(&session)
                .await
                .map_err(|_| Error::Busy)?;
        }
        last_saves[..=usize::from(includes_mappings)].fill(number);
        Ok(())
    }
}

impl InodeLocks {
    pub(super) fn adopt_grant(self: &Arc<Self>, session: &Arc<Session>, grant: LockGrant) {
        let now = self.locks.metadata.get_runtime().now();
        self.update(|state| state.adopt_grant(session, grant, now));
    }

    async fn answer_recall(self: Arc<Self>, handle: SessionHandle, recall: LockRecall) {
        let Some(session) = self.locks.metadata.sessions.find_session(handle) else { return };
        let runtime = self.locks.metadata.get_runtime();
        let is_initializing = || {
            let state = self.state.lock();
            runtime.now() - state.grant_time < INITIALIZATION_TIMEOUT.get_value()
                && state.has_downgraded_lock()
        };
        let (start, mut backoff) = (runtime.now(), Backoff::FOREGROUND);
        while is_initializing() && runtime.now() - start < INITIALIZATION_TIMEOUT.get_value() {
            backoff.wait(runtime).await;
        }
        if recall.demand.is_none() {
            self.wait_for_releases(|_| true).await;
        }
        self.update(|state| {
            state.join_session(session);
            state.return_count += 1;
        });
        self.return_grant(recall.index, None).await;
        self.update(|state| {
            recall.demand.into_iter().for_each(|lock| state.add_demand(lock, runtime.now()));
            state.return_count -= 1;
        });
        let request = AcknowledgeLockRecall { session: handle, id: recall.id };
        // After a failure the other client's next long poll recalls again.
        drop(self.locks.call_shard(handle, &request, Duration::ZERO).await);
    }

    /// Owns the inode's state while it has locks or a grant.
    pub(super) async fn return_idle_grants(self: Arc<Self>) {
        loop {
            let last_request_id = self.state.lock().last_request_id;
            self.locks.metadata.cache.require_term(self.id.get_shard());
            self.locks.metadata.get_runtime().sleep(IDLE_INTERVAL.get_value()).await;
            let saved_locks = self.save_before_return(last_request_id).await;
            let is_idle = self.update(|state| {
                let is_idle = state.last_request_id == last_request_id;
                state.return_count += usize::from(is_idle);
                is_idle
            });
            if is_idle {
                self.clone().run_return(saved_locks).await;
            }
            let mut inodes = self.locks.inodes.lock(self.id.0);
            if Arc::strong_count(&self) == 1 && self.state.lock().is_unused() {
                inodes.remove(&self.id);
                return;
            }
        }
    }

    /// A save can take long, and a counted return admits no request. So this saves ahead of an idle
    /// return, and returns the locks that were in use at its start.
    async fn save_before_return(&self, last_request_id: u64) -> Option<Vec<FileLock>> {
        let (kept, has_exclusive_lock) = {
            let state = self.state.lock();
            let is_idle = state.last_request_id == last_request_id && state.requests.is_empty();
            let kept = (is_idle && state.dependency.is_some()).then(|| state.list_kept_locks());
            (kept.filter(|kept| *kept != state.grant.locks)?, state.has_exclusive_grant())
        };
        self.locks.save_changes(has_exclusive_lock).await.ok().map(|()| kept)
    }

    /// Runs a return that is counted in the state.
    pub(super) async fn run_return(self: Arc<Self>, saved_locks: Option<Vec<FileLock>>) {
        self.return_grant(0, saved_locks).await;
        self.update(|state| state.return_count -= 1);
    }

    /// Reduces the grant, whose index is at least `min_index`, to the locks that are in use. Retries
    /// as long as the session lives, because nothing else would free the rest. It needs no save
    /// while exactly `saved_locks` are in use.
    async fn return_grant(
        self: &Arc<Self>,
        mut min_index: u64,
        mut saved_locks: Option<Vec<FileLock>>,
    ) {
        let _returning = self.returning.lock().await;
        let mut permit = None;
        let (metadata, mut backoff) = (&self.locks.metadata, Backoff::FOREGROUND);
        // The shard can have applied a failed attempt, so the known grant is no longer usable.
        let mut is_in_doubt = false;
        loop {
            let (session, request, needs_save) = {
                let state = self.state.lock();
                let Some(session) = state.session.clone().filter(|s| !s.is_expired()) else {
                    return;
                };
                let (kept, LockGrant { index, locks, .. }) =
                    (state.list_kept_locks(), &state.grant);
                if kept == *locks && *index >= min_index && !is_in_doubt {
                    return;
                }
                let needs_save = state.dependency.is_some() && saved_locks.as_ref() != Some(&kept);
                let request = ReturnLocks {
                    session: session.get_handle(),
                    inode: self.id,
                    index: *index,
                    kept,
                };
                (session, request, needs_save)
            };
            let attempt = async {
                if needs_save {
                    let has_exclusive_lock = self.state.lock().has_exclusive_grant();
                    self.locks.save_changes(has_exclusive_lock).await?;
                }
                // A restart does not wait for the save, which the next process repeats.
                if permit.is_none() {
                    permit = Some(self.locks.return_gate.read().await);
                }
                self.send_return(&session, &request).await
            };
            match attempt.await {
                Ok(grant) => {
                    let is_applied = grant.locks == request.kept;
                    self.adopt_grant(&session, grant);
                    if is_applied {
                        return;
                    }
                    (min_index, is_in_doubt, saved_locks) = (0, false, None);
                }
                Err(Error::SessionExpired) => return,
                Err(_) => {
                    is_in_doubt = true;
                    backoff.wait(metadata.get_runtime()).await;
                }
            }
        }
    }

    /// The changes under the returned locks must be saved.
    async fn send_return(
        self: &Arc<Self>,
        session: &Arc<Session>,
        request: &ReturnLocks,
    ) -> Result<LockGrant> {
        // A reclaim would fail if the shard applies this request and its reply is lost.
        self.update(|state| {
            let is_unchanged = state.has_session(session) && state.grant.index == request.index;
            if is_unchanged && request.kept.is_empty() && state.is_unlocked_before_expiry() {
                state.dependency = None;
            }
        });
        self.locks.call_shard(request.session, request, Duration::ZERO).await
    }
}
