//! The changes whose calls return before their commit. They are sent with the next mutation of their
//! shard, or alone. Each shard's queue is part of its cache, since it changes atomically with the leases.

mod write_back;

use std::sync::Arc;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::acknowledgement::Ticket;
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::metadata::{
    ApplyLog, Effects, LogReply, Mutate, Preconditions, ReplayLog, ReserveInodeNumbers,
    SessionHandle,
};
use stripefold_protocol::{Error, InodeId, Result, ShardId};

use crate::cache::{DEFERRAL_PERIOD, LogMark, MetadataCache, RequestMarks, ShardCache};
use crate::context::ClientContext;
use crate::sessions::Sessions;

/// True if the shard will never accept the request.
fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::Posix(_) | Error::SessionExpired | Error::Evicted | Error::Invalid(_))
}

pub(crate) struct OperationLog {
    context: Arc<ClientContext>,
    cache: Arc<MetadataCache>,
    sessions: Arc<Sessions>,
    /// Held while an operation that excludes other clients is checked and logged, so that only one
    /// shard has unconfirmed ones.
    claim_lock: Mutex<()>,
}

impl OperationLog {
    pub fn new(
        context: Arc<ClientContext>,
        cache: Arc<MetadataCache>,
        sessions: Arc<Sessions>,
    ) -> Arc<Self> {
        Arc::new(Self { context, cache, sessions, claim_lock: Mutex::default() })
    }

    /// Sends a mutation of `session` behind the unconfirmed operations of its shard.
    pub async fn send_after_log(
        &self,
        session: SessionHandle,
        build_mutation: impl Fn(Option<Ticket>) -> Mutate,
        deadline: Instant,
    ) -> Result<Effects> {
        let SessionHandle { shard, id } = session;
        loop {
            let log = self.cache.access_shard(shard, |cache| {
                cache.find_replay_mark().map_or_else(|| Ok(cache.take_carried_log(id)), Err)
            });
            // After the access, because a fence empties the log.
            self.sessions.check_not_fenced()?;
            let request = match log {
                Ok(Some(request)) => request,
                Ok(None) => {
                    let rank = self.sessions.get_session_rank(session);
                    let send =
                        || self.context.cluster.call_quorum(shard, rank, &build_mutation, deadline);
                    return self.sessions.send_under_locks(session, false, deadline, send).await;
                }
                Err(mark) => {
                    self.context
                        .get_runtime()
                        .run_until(deadline, self.wait_for_mark(mark))
                        .await??;
                    continue;
                }
            };
            let marks = RequestMarks::new(&request);
            match Box::pin(self.send_log(request, |ticket| Some(build_mutation(ticket)), deadline))
                .await
            {
                Ok(reply) => {
                    self.confirm_operations(marks, &reply.report).await?;
                    return reply.mutation_result.unwrap_or(Err(Error::Timeout));
                }
                Err(Error::SessionExpired) => return Err(Error::SessionExpired),
                // The mutation follows the replay, under the same sequence number.
                Err(error) if is_refusal(&error) => {}
                Err(error) if error.is_transient() => return Err(error),
                // An earlier attempt can have executed the mutation, so its outcome is unknown.
                Err(_) => return Err(Error::Timeout),
            }
        }
    }

    /// Sends a request without a mutation, or with `preconditions` replays it.
    pub async fn send_batch(&self, request: ApplyLog, preconditions: Option<Vec<Preconditions>>) {
        metrics::counter!("stripefold_client_log_batches_total").increment(1);
        let (marks, send_time) = (RequestMarks::new(&request), self.context.get_runtime().now());
        let deadline = self.context.create_deadline();
        let result = match preconditions {
            Some(preconditions) => self.replay_log(request, preconditions).await,
            None => self.send_log(request, |_| None, deadline).await.map(|reply| reply.report),
        };
        let is_unanswered = result.as_ref().is_err_and(|error| !is_refusal(error));
        self.cache.access_shard(marks.end.shard, |cache| {
            cache.end_batch(is_unanswered.then_some(send_time))
        });
        if let Ok(report) = result {
            drop(self.confirm_operations(marks, &report).await);
        }
    }

    /// Starts a replay if the shard refuses the log.
    async fn send_log(
        &self,
        request: ApplyLog,
        build_mutation: impl Fn(Option<Ticket>) -> Option<Mutate>,
        deadline: Instant,
    ) -> Result<LogReply> {
        let ApplyLog { session, epoch, .. } = request;
        let build_request = |ticket| {
            let (mutation, observed_time) =
                (build_mutation(ticket), self.context.clock.get_latest_time());
            ApplyLog { mutation, ticket, observed_time, ..request.clone() }
        };
        self.wait_for_other_claims(session.shard).await?;
        let rank = self.sessions.get_session_rank(session);
        let send =
            || self.context.cluster.call_quorum(session.shard, rank, &build_request, deadline);
        let result = self.sessions.send_under_locks(session, false, deadline, send).await;
        match &result {
            Err(Error::SessionExpired) => self.sessions.record_session_expiry(session),
            Err(error) if is_refusal(error) => {
                self.cache.access_shard(session.shard, |cache| cache.start_replay(epoch))
            }
            _ => {}
        }
        result
    }

    /// Fences the client if the shard refuses the replay.
    async fn replay_log(
        &self,
        log: ApplyLog,
        preconditions: Vec<Preconditions>,
    ) -> Result<Effects> {
        let (shard, deadline) = (log.session.shard, self.context.create_mutation_deadline());
        let log = ApplyLog { observed_time: self.context.clock.get_latest_time(), ..log };
        let request = ReplayLog { log, cache: self.cache.get_cache_id(), preconditions };
        // Detects a rollback, whose fence a restart must not end.
        self.sessions.wait_for_leader(shard, deadline).await?;
        self.wait_for_other_claims(shard).await?;
        let send = || self.context.cluster.call_leader(shard, &request, deadline);
        let result =
            self.sessions.send_under_locks(request.log.session, true, deadline, send).await;
        let end = RequestMarks::new(&request.log).end;
        match &result {
            _ if self.cache.access_shard(shard, |cache| cache.is_confirmed(end)) => {}
            Err(Error::Evicted) => self.sessions.fence_client(FenceReason::Eviction),
            Err(error) if is_refusal(error) => {
                let operations = &request.log.operations;
                let inodes =
                    Vec::from_iter(operations.iter().take(8).map(|item| item.inode.to_string()));
                let count = operations.len();
                tracing::error!(%shard, count, ?inodes, %error, "cannot replay changes that have returned");
                self.sessions.fence_client(FenceReason::LostChanges);
            }
            _ => {}
        }
        result
    }

    /// Any operation in `shard` can depend on a name that was claimed in another shard, and that
    /// this client can still lose. A failure is a `Timeout`, so that the operations stay in the log.
    async fn wait_for_other_claims(&self, shard: ShardId) -> Result<()> {
        let marks = self.list_marks(Some(shard), ShardCache::find_claim_mark);
        self.wait_for_marks(&marks).await.map_err(|_| Error::Timeout)
    }

    /// Caches the reports in log order, since the overlay of an earlier operation hides later results.
    async fn confirm_operations(&self, marks: RequestMarks, report: &Effects) -> Result<()> {
        self.wait_for_mark(marks.report_start).await?;
        self.cache.cache_effects(report);
        self.cache.access_shard(marks.end.shard, |cache| cache.confirm_operations(marks.end));
        Ok(())
    }

    /// Returns once the operations before `mark` are confirmed. Fails while the shard does not answer,
    /// but not for a request that has timed out during an earlier pause of this process.
    async fn wait_for_mark(&self, mark: LogMark) -> Result<()> {
        self.context.run_with_deadline(|_| self.wait_for_mark_once(mark)).await
    }

    async fn wait_for_mark_once(&self, mark: LogMark) -> Result<()> {
        let (start_time, deadline) =
            (self.context.get_runtime().now(), self.context.create_mutation_deadline());
        let changed = self.cache.access_shard(mark.shard, |cache| cache.watch_log());
        loop {
            let change = changed.notified();
            self.sessions.check_not_fenced()?;
            let outcome = self.cache.access_shard(mark.shard, |cache| {
                cache.send_operations(mark);
                let timeout =
                    cache.has_failed_batch_since(start_time).then_some(Err(Error::Timeout));
                cache.is_confirmed(mark).then_some(Ok(())).or(timeout)
            });
            match outcome {
                Some(result) => return result,
                None => self.context.get_runtime().run_until(deadline, change).await?,
            }
        }
    }

    /// Returns once the operations before `marks` are confirmed.
    pub async fn wait_for_marks(&self, marks: &[LogMark]) -> Result<()> {
        marks.iter().for_each(|mark| self.start_sending(*mark));
        for mark in marks {
            self.wait_for_mark(*mark).await?;
        }
        self.sessions.check_not_fenced()
    }

    pub fn start_sending(&self, mark: LogMark) {
        self.cache.access_shard(mark.shard, |cache| cache.send_operations(mark));
    }

    /// Returns once the operations that `find_mark` selects in `shard` are confirmed, so that the
    /// shard's answer to a read includes them.
    pub async fn drain_log(
        &self,
        shard: ShardId,
        find_mark: impl FnOnce(&ShardCache) -> Option<LogMark>,
    ) -> Result<()> {
        match self.cache.access_shard(shard, |cache| find_mark(cache)) {
            Some(mark) => Box::pin(self.wait_for_mark(mark)).await,
            None => Ok(()),
        }
    }

    /// Drains the operations on the inodes `ids`, and in those that are directories.
    pub async fn drain_inode_log(&self, shard: ShardId, ids: &[InodeId]) -> Result<()> {
        self.drain_log(shard, |cache| cache.find_inode_mark(ids)).await
    }

    fn list_marks(
        &self,
        omitted_shard: Option<ShardId>,
        find_mark: impl Fn(&ShardCache) -> Option<LogMark>,
    ) -> Vec<LogMark> {
        let shards =
            self.cache.iterate_logged_shards().filter(|shard| Some(*shard) != omitted_shard);
        shards
            .filter_map(|shard| self.cache.access_shard(shard, |cache| find_mark(cache)))
            .collect()
    }

    pub fn count_replays(&self) -> u64 {
        self.cache
            .iterate_shards()
            .map(|shard| self.cache.access_shard(shard, |cache| cache.count_replays()))
            .sum()
    }

    /// The ends of the logs of all shards.
    pub fn list_end_marks(&self) -> Vec<LogMark> {
        self.list_marks(None, ShardCache::find_end_mark)
    }

    /// The operations in other shards that a change in `shard` must not outlive.
    pub fn list_preceding_marks(&self, shard: ShardId) -> Vec<LogMark> {
        self.list_marks(Some(shard), ShardCache::find_barrier_mark)
    }

    pub async fn sync_logs(&self) -> Result<()> {
        self.wait_for_marks(&self.list_end_marks()).await
    }

    pub async fn reserve_inode_numbers(&self, shard: ShardId) {
        let reservation = async {
            let request = ReserveInodeNumbers {
                session: self.sessions.get_session(shard).await?.get_handle(),
            };
            self.context.cluster.call_leader(shard, &request, self.context.create_deadline()).await
        };
        let numbers = reservation.await.ok();
        self.cache.access_shard(shard, |cache| cache.end_inode_reservation(numbers));
    }

    pub async fn maintain_write_leases(&self, shard: ShardId) {
        while self.cache.access_shard(shard, ShardCache::maintain_write_leases) {
            self.context.get_runtime().sleep(DEFERRAL_PERIOD.get_value()).await;
        }
    }
}
