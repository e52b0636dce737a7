//! Detects that a shard has lost changes that this client has seen (I8).
//!
//! Inode numbers and versions that the client and its kernel hold can then name other files, so the
//! client makes no further request.

use std::sync::Arc;

use stripefold_platform::Instant;
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::history::{FindLeader, get_timeline};
use stripefold_protocol::metadata::{GetExtents, ListChangedRanges, Versioned};
use stripefold_protocol::{Error, Request, Result, ShardId};

use super::Sessions;
use crate::pauses::retry_after_pauses;

impl Sessions {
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
        let reply = self.context.cluster.call_leader(shard, &request, deadline).await?;
        self.check_index(shard, request.seen_index, reply.index)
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
        let query = |deadline| self.context.cluster.query_leader(shard, request, deadline);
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
