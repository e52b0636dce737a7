//! Detects that a shard has lost changes that this client has seen (I8).
//!
//! Inode numbers and versions that the client and its kernel hold can then name other files, so the
//! client makes no further request.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use stripefold_platform::Instant;
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::history::{FindLeader, get_timeline};
use stripefold_protocol::{Result, ShardId};

use super::Metadata;

impl Metadata {
    pub(super) fn get_seen_index(&self, shard: ShardId) -> u64 {
        self.get_shard(shard).seen_index.load(Ordering::Relaxed)
    }

    pub(super) fn observe_index(&self, shard: ShardId, index: u64) {
        self.get_shard(shard).seen_index.fetch_max(index, Ordering::Relaxed);
    }

    /// Checks the `index` of a linearizable reply against the `seen_index` before its request.
    pub(super) fn check_index(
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
        self.observe_index(shard, index);
        Ok(())
    }

    /// Tells each replica that it tries what this client has seen, so that replicas which have lost
    /// it elect no leader.
    pub(super) async fn wait_for_leader(
        self: &Arc<Self>,
        shard: ShardId,
        deadline: Instant,
    ) -> Result<()> {
        let request = FindLeader { shard, seen_index: self.get_seen_index(shard) };
        let reply = self.cluster.call_leader(shard, &request, deadline).await?;
        self.check_index(shard, request.seen_index, reply.index)
    }
}
