//! Sums the figures of `statfs` from the controller and the shards.

use futures::future::{try_join, try_join_all};
use stripefold_platform::Instant;
use stripefold_protocol::controller::{Capacity, GetClusterStatus};
use stripefold_protocol::metadata::GetShardStatistics;
use stripefold_protocol::{RaftGroupId, Result, ShardId};

use crate::ClusterClient;

/// The inode count of a cluster with more shards is extrapolated from this many.
const MAX_SAMPLED_SHARD_COUNT: u16 = 16;

impl ClusterClient {
    pub async fn measure_capacity(&self, deadline: Instant) -> Result<Capacity> {
        let map = self.get_map();
        let sampled_count = map.shard_count.clamp(1, MAX_SAMPLED_SHARD_COUNT);
        let shard_calls = (0..sampled_count).map(ShardId).map(|shard| async move {
            self.call_leader(shard, &GetShardStatistics { shard }, deadline).await
        });
        let status_call = self.call_leader(RaftGroupId::CONTROLLER, &GetClusterStatus, deadline);
        let (status, shards) = try_join(status_call, try_join_all(shard_calls)).await?;
        let is_metadata_full = shards.iter().any(|shard| shard.is_disk_full);
        let available_bytes = if is_metadata_full { 0 } else { status.usage.available_bytes };
        let inode_count: u64 = shards.iter().map(|shard| shard.inode_count).sum();
        Ok(Capacity {
            capacity_bytes: map.convert_to_user_bytes(status.usage.capacity_bytes),
            available_bytes: map.convert_to_user_bytes(available_bytes),
            inode_count: inode_count * u64::from(map.shard_count) / u64::from(sampled_count),
        })
    }
}
