//! Sends the operation logs: with the next mutation of their shard, or alone.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use stripefold_platform::Instant;
use stripefold_protocol::acknowledgement::Ticket;
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::metadata::{
    ApplyLog, Effects, LogReply, Mutate, Preconditions, ReplayLog, ReserveInodeNumbers,
    SessionHandle,
};
use stripefold_protocol::{Error, InodeId, Result, ShardId};

use super::Metadata;
use crate::cache::{DEFERRAL_PERIOD, LogMark, RequestMarks, ShardCache};

/// True if the shard will never accept the request.
fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::Posix(_) | Error::SessionExpired | Error::Evicted | Error::Invalid(_))
}

impl Metadata {
    /// Sends a mutation of `session` behind the unconfirmed operations of its shard.
    pub(super) async fn send_after_log(
        self: &Arc<Self>,
        session: SessionHandle,
        build_mutation: impl Fn(Option<Ticket>) -> Mutate,
        deadline: Instant,
    ) -> Result<Effects> {
        let SessionHandle { shard, id } = session;
        loop {
            let log = self.access_cache(shard, |cache| {
                cache.find_replay_mark().map_or_else(|| Ok(cache.take_carried_log(id)), Err)
            });
            // After the access, because a fence empties the log.
            self.check_not_fenced()?;
            let request = match log {
                Ok(Some(request)) => request,
                Ok(None) => {
                    let rank = self.get_session_rank(session);
                    let send = || self.cluster.call_quorum(shard, rank, &build_mutation, deadline);
                    return self.send_under_locks(deadline, send).await;
                }
                Err(mark) => {
                    self.get_runtime().run_until(deadline, self.wait_for_mark(mark)).await??;
                    continue;
                }
            };
            let marks = RequestMarks::new(&request);
            match self.send_log(request, |ticket| Some(build_mutation(ticket)), deadline).await {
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
    pub(super) async fn send_batch(
        self: &Arc<Self>,
        request: ApplyLog,
        preconditions: Option<Vec<Preconditions>>,
    ) {
        metrics::counter!("stripefold_client_log_batches_total").increment(1);
        let (marks, send_time) = (RequestMarks::new(&request), self.get_runtime().now());
        let deadline = self.create_deadline();
        let result = match preconditions {
            Some(preconditions) => self.replay_log(request, preconditions).await,
            None => self.send_log(request, |_| None, deadline).await.map(|reply| reply.report),
        };
        let is_unanswered = result.as_ref().is_err_and(|error| !is_refusal(error));
        self.access_cache(marks.end.shard, |cache| {
            cache.end_batch(is_unanswered.then_some(send_time))
        });
        if let Ok(report) = result {
            drop(self.confirm_operations(marks, &report).await);
        }
    }

    /// Starts a replay if the shard refuses the log.
    async fn send_log(
        self: &Arc<Self>,
        request: ApplyLog,
        build_mutation: impl Fn(Option<Ticket>) -> Option<Mutate>,
        deadline: Instant,
    ) -> Result<LogReply> {
        let ApplyLog { session, epoch, .. } = request;
        let build_request = |ticket| {
            let (mutation, observed_time) = (build_mutation(ticket), self.clock.get_latest_time());
            ApplyLog { mutation, ticket, observed_time, ..request.clone() }
        };
        self.wait_for_other_claims(session.shard).await?;
        let rank = self.get_session_rank(session);
        let send = || self.cluster.call_quorum(session.shard, rank, &build_request, deadline);
        let result = self.send_under_locks(deadline, send).await;
        match &result {
            Err(Error::SessionExpired) => self.record_session_expiry(session),
            Err(error) if is_refusal(error) => {
                self.access_cache(session.shard, |cache| cache.start_replay(epoch))
            }
            _ => {}
        }
        result
    }

    /// Fences the client if the shard refuses the replay.
    async fn replay_log(
        self: &Arc<Self>,
        log: ApplyLog,
        preconditions: Vec<Preconditions>,
    ) -> Result<Effects> {
        let (shard, deadline) = (log.session.shard, self.create_mutation_deadline());
        let log = ApplyLog { observed_time: self.clock.get_latest_time(), ..log };
        let request = ReplayLog { log, cache: self.get_cache_id(), preconditions };
        // Detects a rollback, whose fence a restart must not end.
        self.wait_for_leader(shard, deadline).await?;
        self.wait_for_other_claims(shard).await?;
        let send = || self.cluster.call_leader(shard, &request, deadline);
        let result = self.send_under_locks(deadline, send).await;
        let end = RequestMarks::new(&request.log).end;
        match &result {
            _ if self.access_cache(shard, |cache| cache.is_confirmed(end)) => {}
            Err(Error::Evicted) => self.fence_client(FenceReason::Eviction),
            Err(error) if is_refusal(error) => {
                let operations = &request.log.operations;
                let inodes =
                    Vec::from_iter(operations.iter().take(8).map(|item| item.inode.to_string()));
                let count = operations.len();
                tracing::error!(%shard, count, ?inodes, %error, "cannot replay changes that have returned");
                self.fence_client(FenceReason::LostChanges);
            }
            _ => {}
        }
        result
    }

    /// Any operation in `shard` can depend on a name that was claimed in another shard, and that
    /// this client can still lose. A failure is a `Timeout`, so that the operations stay in the log.
    async fn wait_for_other_claims(self: &Arc<Self>, shard: ShardId) -> Result<()> {
        let marks = self.list_marks(Some(shard), ShardCache::find_claim_mark);
        self.wait_for_marks(&marks).await.map_err(|_| Error::Timeout)
    }

    /// Caches the reports in log order, since the overlay of an earlier operation hides later results.
    async fn confirm_operations(
        self: &Arc<Self>,
        marks: RequestMarks,
        report: &Effects,
    ) -> Result<()> {
        self.wait_for_mark(marks.report_start).await?;
        self.cache_effects(report);
        self.access_cache(marks.end.shard, |cache| cache.confirm_operations(marks.end));
        Ok(())
    }

    /// Returns once the operations before `mark` are confirmed. Fails while the shard does not answer,
    /// but not for a request that has timed out during an earlier pause of this process.
    async fn wait_for_mark(self: &Arc<Self>, mark: LogMark) -> Result<()> {
        self.run_with_deadline(|_| self.wait_for_mark_once(mark)).await
    }

    async fn wait_for_mark_once(self: &Arc<Self>, mark: LogMark) -> Result<()> {
        let (start_time, deadline) = (self.get_runtime().now(), self.create_mutation_deadline());
        let changed = self.access_cache(mark.shard, |cache| cache.watch_log());
        loop {
            let change = changed.notified();
            self.check_not_fenced()?;
            let outcome = self.access_cache(mark.shard, |cache| {
                cache.send_operations(mark);
                let timeout =
                    cache.has_failed_batch_since(start_time).then_some(Err(Error::Timeout));
                cache.is_confirmed(mark).then_some(Ok(())).or(timeout)
            });
            match outcome {
                Some(result) => return result,
                None => self.get_runtime().run_until(deadline, change).await?,
            }
        }
    }

    /// Returns once the operations before `marks` are confirmed.
    pub async fn wait_for_marks(self: &Arc<Self>, marks: &[LogMark]) -> Result<()> {
        marks.iter().for_each(|mark| self.start_sending(*mark));
        for mark in marks {
            self.wait_for_mark(*mark).await?;
        }
        self.check_not_fenced()
    }

    pub fn start_sending(self: &Arc<Self>, mark: LogMark) {
        self.access_cache(mark.shard, |cache| cache.send_operations(mark));
    }

    /// Returns once the operations that `find_mark` selects in `shard` are confirmed, so that the
    /// shard's answer to a read includes them.
    pub(super) async fn drain_log(
        self: &Arc<Self>,
        shard: ShardId,
        find_mark: impl FnOnce(&ShardCache) -> Option<LogMark>,
    ) -> Result<()> {
        match self.access_cache(shard, |cache| find_mark(cache)) {
            Some(mark) => Box::pin(self.wait_for_mark(mark)).await,
            None => Ok(()),
        }
    }

    /// Drains the operations on the inodes `ids`, and in those that are directories.
    pub async fn drain_inode_log(self: &Arc<Self>, shard: ShardId, ids: &[InodeId]) -> Result<()> {
        self.drain_log(shard, |cache| cache.find_inode_mark(ids)).await
    }

    fn list_marks(
        self: &Arc<Self>,
        omitted_shard: Option<ShardId>,
        find_mark: impl Fn(&ShardCache) -> Option<LogMark>,
    ) -> Vec<LogMark> {
        let shards = self.iterate_shards().filter(|shard| {
            shard.has_logged_operations.load(Ordering::Acquire) && Some(shard.id) != omitted_shard
        });
        shards.filter_map(|shard| self.access_cache(shard.id, |cache| find_mark(cache))).collect()
    }

    pub fn count_replays(self: &Arc<Self>) -> u64 {
        self.iterate_shards()
            .map(|shard| self.access_cache(shard.id, |cache| cache.count_replays()))
            .sum()
    }

    /// The ends of the logs of all shards.
    pub fn list_end_marks(self: &Arc<Self>) -> Vec<LogMark> {
        self.list_marks(None, ShardCache::find_end_mark)
    }

    /// The operations in other shards that a change in `shard` must not outlive.
    pub(super) fn list_preceding_marks(self: &Arc<Self>, shard: ShardId) -> Vec<LogMark> {
        self.list_marks(Some(shard), ShardCache::find_barrier_mark)
    }

    pub async fn sync_logs(self: &Arc<Self>) -> Result<()> {
        self.wait_for_marks(&self.list_end_marks()).await
    }

    pub(super) async fn reserve_inode_numbers(self: &Arc<Self>, shard: ShardId) {
        let reservation = async {
            let request =
                ReserveInodeNumbers { session: self.get_session(shard).await?.get_handle() };
            self.cluster.call_leader(shard, &request, self.create_deadline()).await
        };
        let numbers = reservation.await.ok();
        self.access_cache(shard, |cache| cache.end_inode_reservation(numbers));
    }

    pub(super) async fn maintain_write_leases(self: &Arc<Self>, shard: ShardId) {
        while self.access_cache(shard, ShardCache::maintain_write_leases) {
            self.get_runtime().sleep(DEFERRAL_PERIOD.get_value()).await;
        }
    }
}
