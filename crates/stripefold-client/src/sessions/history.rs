//! Detects that a shard has lost changes that this client has seen (I8).
//!
//! Inode numbers and versions that the client and its kernel hold can then name other files, so the
//! client makes no further request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::history::{FindLeader, FindTermTokens, TermTokens, get_timeline};
use stripefold_protocol::metadata::{GetExtents, ListChangedRanges, Versioned};
use stripefold_protocol::{Error, Feature, Request, Result, ShardId};

use super::{MAX_EARLY_RANK, Sessions};
use crate::pauses::retry_after_pauses;

/// A client that has seen newer indexes advances the checkpoint of one shard per interval.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);

/// A point in a shard's history, which shows a rollback even after the shard has passed `index` again.
#[derive(Clone, Copy, Default)]
pub(super) struct Checkpoint {
    index: u64,
    token: Option<u64>,
    /// The shard's session has expired since the last comparison.
    needs_verification: bool,
}

/// The checkpoint that was advanced last, which shows a rollback to the latest point.
#[derive(Clone, Copy, Default)]
pub(super) struct LatestCheckpoint {
    shard: Option<ShardId>,
    /// Any session has expired since the last comparison.
    needs_verification: bool,
}

impl Sessions {
    /// Call it at the expiry of the session of `shard`.
    pub(super) fn require_history_verification(&self, shard: ShardId) {
        self.get_slot(shard).checkpoint.lock().needs_verification = true;
        self.latest_checkpoint.lock().needs_verification = true;
    }

    /// Checks the `index` of a linearizable reply against the `seen_index` before its request.
    pub fn check_index(
        self: &Arc<Self>,
        shard: ShardId,
        seen_index: u64,
        index: u64,
    ) -> Result<()> {
        self.check_no_rollback(shard, seen_index, index)?;
        self.check_not_fenced()
    }

    /// Like [`Self::check_index`], but passes in a client with another kind of fence.
    pub(super) fn check_no_rollback(
        self: &Arc<Self>,
        shard: ShardId,
        seen_index: u64,
        index: u64,
    ) -> Result<()> {
        if index < seen_index || (seen_index > 0 && get_timeline(index) > get_timeline(seen_index))
        {
            self.fence_client(FenceReason::Rollback { shard, seen_index });
        }
        self.check_restartable()?;
        self.cache.observe_index(shard, index);
        Ok(())
    }

    /// Tells each replica that it tries what this client has seen, so that replicas which have lost
    /// it elect no leader.
    pub async fn wait_for_leader(
        self: &Arc<Self>,
        shard: ShardId,
        deadline: Instant,
    ) -> Result<()> {
        let request = FindLeader { shard, seen_index: self.cache.get_seen_index(shard) };
        let (cluster, seen_index) = (&self.context.cluster, request.seen_index);
        if !cluster.get_map().supports(Feature::TermTokens) {
            let reply = cluster.call_leader(shard, &request, deadline).await?;
            return self.check_index(shard, seen_index, reply.index);
        }
        let previous = *self.get_slot(shard).checkpoint.lock();
        let request = FindTermTokens { search: request, past_index: previous.index };
        let Versioned { index, value: TermTokens { past_token, current_token } } =
            cluster.call_leader(shard, &request, deadline).await?;
        if previous.token.zip(past_token).is_some_and(|(expected, actual)| expected != actual) {
            self.fence_client(FenceReason::Rollback { shard, seen_index: previous.index });
        }
        self.check_no_rollback(shard, seen_index, index)?;
        let mut checkpoint = self.get_slot(shard).checkpoint.lock();
        if index >= checkpoint.index {
            *checkpoint = Checkpoint { index, token: current_token, needs_verification: false };
        }
        drop(checkpoint);
        self.check_not_fenced()
    }

    /// Compares the checkpoint of `shard` and the latest one, if this client has lost contact.
    pub(super) async fn verify_history(
        self: &Arc<Self>,
        shard: ShardId,
        deadline: Instant,
    ) -> Result<()> {
        let (slot, now) = (self.get_slot(shard), self.context.get_runtime().now());
        let (checkpoint, latest) = (*slot.checkpoint.lock(), *self.latest_checkpoint.lock());
        let is_silent =
            slot.get_session().is_some_and(|session| now >= session.get_earliest_expiry_time());
        if self.find_fence().is_some() {
            return Ok(());
        }
        if let Some(latest_shard) = latest.shard.filter(|_| is_silent || latest.needs_verification)
        {
            // An outage of another shard must not fail the call.
            let deadline = deadline.min(now + CHECKPOINT_INTERVAL);
            drop(Box::pin(self.wait_for_leader(latest_shard, deadline)).await);
            self.latest_checkpoint.lock().needs_verification = false;
        }
        if checkpoint.token.is_some() && (is_silent || checkpoint.needs_verification) {
            Box::pin(self.wait_for_leader(shard, deadline)).await?;
        }
        Ok(())
    }

    /// Advances the checkpoint of the shard whose seen index has risen most. Never returns.
    pub async fn maintain_checkpoints(self: Arc<Self>) {
        let (runtime, mut previous_indexes) = (self.context.get_runtime(), BTreeMap::new());
        loop {
            // The total rate grows only with the logarithm of the number of clients.
            let rank = self.iterate_sessions().map(|session| session.get_terms().rank).max();
            let factor = rank.unwrap_or(1).div_ceil(MAX_EARLY_RANK).max(1) as u32;
            runtime.sleep(runtime.add_jitter(factor * CHECKPOINT_INTERVAL)).await;
            let increases = self.cache.iterate_shards().map(|shard| {
                let index = self.cache.get_seen_index(shard);
                let previous_index = previous_indexes.insert(shard, index).unwrap_or(0);
                let known_index = previous_index.max(self.get_slot(shard).checkpoint.lock().index);
                (index.saturating_sub(known_index), shard)
            });
            if let Some((1.., shard)) = increases.max()
                && self.context.cluster.get_map().supports(Feature::TermTokens)
                && self.find_fence().is_none()
                && self.wait_for_leader(shard, runtime.now() + CHECKPOINT_INTERVAL).await.is_ok()
            {
                self.latest_checkpoint.lock().shard = Some(shard);
            }
        }
    }

    pub async fn query_shard<R, T>(
        self: &Arc<Self>,
        shard: ShardId,
        request: &R,
    ) -> Result<Versioned<T>>
    where
        R: Request<Response = Versioned<T>> + Clone,
    {
        // A fenced client still loads the pages of open files, since a failure would be a `SIGBUS`.
        let check_fence =
            || match [GetExtents::METHOD, ListChangedRanges::METHOD].contains(&R::METHOD) {
                true => self.check_restartable(),
                false => self.check_not_fenced(),
            };
        check_fence()?;
        let (mut deadline, seen_index) =
            (self.context.create_deadline(), self.cache.get_seen_index(shard));
        let query = |deadline| async move {
            self.verify_history(shard, deadline).await?;
            self.query_with_barrier_check(shard, request, deadline).await
        };
        let result = retry_after_pauses(self.context.get_runtime(), &mut deadline, query).await;
        // A refusal has no index that would show a rollback.
        if let Err(Error::Posix(_)) = &result {
            self.wait_for_leader(shard, deadline).await?;
        }
        if let Err(Error::DirectorySplit { directory, partitions }) = &result {
            self.cache.record_split(*directory, partitions);
        }
        let reply = result?;
        self.check_no_rollback(shard, seen_index, reply.index)?;
        check_fence().map(|()| reply)
    }

    /// Like `query_shard`, for a read that a silent owner can block.
    pub async fn query_tree<R, T>(
        self: &Arc<Self>,
        shard: ShardId,
        request: &R,
    ) -> Result<Versioned<T>>
    where
        R: Request<Response = Versioned<T>> + Clone,
    {
        self.context.wait_for_silent_owner(|| self.query_shard(shard, request)).await
    }
}
