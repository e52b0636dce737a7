//! Sends the operation logs: with the next mutation of their shard, or alone.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use stripefold_platform::Instant;
use stripefold_protocol::acknowledgement::Ticket;
use stripefold_protocol::metadata::{
    ApplyLog, Effects, LogReply, Mutate, ReserveInodeNumbers, SessionHandle,
};
use stripefold_protocol::{Error, InodeId, Result, ShardId};

use super::Metadata;
use crate::cache::{
    DEFERRAL_PERIOD, DeferredCreate, LogMark, RequestMarks, ShardCache, create_loss_error,
};

impl Metadata {
    /// Sends a mutation of `session` behind the unconfirmed operations of its shard.
    pub(super) async fn send_after_log(
        self: &Arc<Self>,
        session: SessionHandle,
        build_mutation: impl FnOnce(Option<Ticket>) -> Mutate,
        deadline: Instant,
    ) -> Result<Effects> {
        let Some(request) =
            self.access_cache(session.shard, |cache| cache.take_log_request(session))
        else {
            return self
                .cluster
                .call_quorum(
                    session.shard,
                    self.get_session_rank(session),
                    build_mutation,
                    deadline,
                )
                .await;
        };
        let marks = RequestMarks::new(&request);
        let result = async {
            let reply =
                self.send_log(request, |ticket| Some(build_mutation(ticket)), deadline).await?;
            self.confirm_operations(marks, &reply.report).await?;
            Ok::<_, Error>(reply.mutation_result)
        };
        match result.await {
            Ok(Some(result)) => result,
            Err(error) if error.is_transient() || error == Error::SessionExpired => Err(error),
            // An earlier attempt can have executed the mutation, so its outcome is unknown.
            _ => Err(Error::Timeout),
        }
    }

    /// Sends a request without a mutation.
    pub(super) async fn send_batch(self: &Arc<Self>, request: ApplyLog) {
        metrics::counter!("stripefold_client_log_batches_total").increment(1);
        let marks = RequestMarks::new(&request);
        let result = self.send_log(request, |_| None, self.create_deadline()).await;
        let is_timeout = result.as_ref().is_err_and(Error::is_transient);
        self.access_cache(marks.end.shard, |cache| cache.end_batch(is_timeout));
        if let Ok(reply) = result {
            drop(self.confirm_operations(marks, &reply.report).await);
        }
    }

    /// Discards the log if the shard refuses it.
    async fn send_log(
        self: &Arc<Self>,
        request: ApplyLog,
        build_mutation: impl FnOnce(Option<Ticket>) -> Option<Mutate>,
        deadline: Instant,
    ) -> Result<LogReply> {
        let (session, end) = (request.session, RequestMarks::new(&request).end);
        let build_request = |ticket| {
            let mutation = build_mutation(ticket);
            ApplyLog { mutation, ticket, observed_time: self.clock.get_latest_time(), ..request }
        };
        let result = self
            .cluster
            .call_quorum(session.shard, self.get_session_rank(session), build_request, deadline)
            .await;
        match &result {
            Err(Error::SessionExpired) => self.record_session_expiry(session),
            Err(error) if !error.is_transient() => self.access_cache(session.shard, |cache| {
                if cache.is_confirmed(end).is_none() {
                    cache.discard_log(error);
                }
            }),
            _ => {}
        }
        result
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

    /// Returns whether the operations before `mark` are confirmed, or else lost. Fails while the shard
    /// does not answer.
    async fn wait_for_outcome(self: &Arc<Self>, mark: LogMark) -> Result<bool> {
        let (changed, timeout_count) =
            self.access_cache(mark.shard, |cache| (cache.watch_log(), cache.get_timeout_count()));
        loop {
            let change = changed.notified();
            let outcome = self.access_cache(mark.shard, |cache| {
                cache.send_operations(mark);
                let is_timeout = cache.get_timeout_count() > timeout_count;
                cache.is_confirmed(mark).map(Ok).or(is_timeout.then_some(Err(Error::Timeout)))
            });
            match outcome {
                Some(result) => return result,
                None => change.await,
            }
        }
    }

    async fn wait_for_mark(self: &Arc<Self>, mark: LogMark) -> Result<()> {
        self.wait_for_outcome(mark).await?.then_some(()).ok_or_else(create_loss_error)
    }

    /// Returns once the operations before `marks` are confirmed.
    pub async fn wait_for_marks(self: &Arc<Self>, marks: &[LogMark]) -> Result<()> {
        marks.iter().for_each(|mark| self.start_sending(*mark));
        for mark in marks {
            self.wait_for_mark(*mark).await?;
        }
        Ok(())
    }

    pub fn start_sending(self: &Arc<Self>, mark: LogMark) {
        self.access_cache(mark.shard, |cache| cache.send_operations(mark));
    }

    /// Returns once the operations that `find_mark` selects in `shard` have an outcome, so that the
    /// shard's answer to a read includes them unless they are lost.
    pub(super) async fn drain_log(
        self: &Arc<Self>,
        shard: ShardId,
        find_mark: impl FnOnce(&ShardCache) -> Option<LogMark>,
    ) -> Result<()> {
        match self.access_cache(shard, |cache| find_mark(cache)) {
            Some(mark) => self.wait_for_outcome(mark).await.map(drop),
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

    /// The ends of the logs of all shards.
    pub fn list_end_marks(self: &Arc<Self>) -> Vec<LogMark> {
        self.list_marks(None, ShardCache::find_end_mark)
    }

    /// The removals and attribute changes in other shards that a change in `shard` must not outlive.
    pub(super) fn list_preceding_marks(self: &Arc<Self>, shard: ShardId) -> Vec<LogMark> {
        self.list_marks(Some(shard), ShardCache::find_ordered_mark)
    }

    /// Waits for `marks`. Fails if they are lost, or to report an earlier loss that concerns `ids`.
    pub async fn sync_logs(self: &Arc<Self>, marks: &[LogMark], ids: &[InodeId]) -> Result<()> {
        let result = self.wait_for_marks(marks).await;
        result.and(self.cache_context.losses.report_loss(ids))
    }

    pub async fn sync_directory(self: &Arc<Self>, directory: InodeId) -> Result<()> {
        let result = self.sync_logs(&self.list_end_marks(), &[directory]).await;
        result.and(self.cache_context.losses.report_lost_create(directory))
    }

    pub async fn flush_create(self: &Arc<Self>, create: &DeferredCreate) -> Result<()> {
        if !create.outcome.initialized() {
            self.wait_for_outcome(create.mark).await?;
        }
        create.outcome.wait().await.clone()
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
            self.get_runtime().sleep(DEFERRAL_PERIOD).await;
        }
    }
}
