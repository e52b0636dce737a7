//! `statfs`.

use futures::future::{try_join, try_join_all};
use stripefold_platform::Instant;
use stripefold_protocol::controller::GetClusterStatus;
use stripefold_protocol::metadata::GetShardStatistics;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{RaftGroupId, Result, ShardId};

use super::Client;
use crate::FileSystemStatistics;

const STATISTICS_LIFETIME: Tunable = Tunable::from_secs(1);
/// After this time a refresh gives way to the previous result.
const REFRESH_TIMEOUT: Tunable = Tunable::from_secs(1);
/// The inode count of a cluster with more shards is extrapolated from this many.
const MAX_SAMPLED_SHARD_COUNT: u16 = 16;
/// There is no inode table to exhaust, but tools treat 0 free inodes as a full file system.
const FREE_INODE_COUNT: u64 = 1 << 40;

#[derive(Clone, Copy)]
pub(super) struct RecentStatistics {
    statistics: FileSystemStatistics,
    expiry_time: Instant,
}

impl Client {
    /// Up to a second old, or older while the controller is unavailable.
    pub async fn get_statistics(&self) -> Result<FileSystemStatistics> {
        let (runtime, deadline) = (self.get_runtime(), self.0.metadata.create_deadline());
        let mut recent = runtime.run_until(deadline, self.0.statistics.lock()).await?;
        let statistics = match *recent {
            Some(recent) if runtime.now() < recent.expiry_time => return Ok(recent.statistics),
            Some(recent) => self
                .fetch_statistics(runtime.now() + REFRESH_TIMEOUT.get_value())
                .await
                .unwrap_or(recent.statistics),
            None => self.fetch_statistics(deadline).await?,
        };
        *recent = Some(RecentStatistics {
            statistics,
            expiry_time: runtime.now() + STATISTICS_LIFETIME.get_value(),
        });
        Ok(statistics)
    }

    async fn fetch_statistics(&self, deadline: Instant) -> Result<FileSystemStatistics> {
        let cluster = self.get_cluster();
        let map = cluster.get_map();
        let sampled_count = map.shard_count.clamp(1, MAX_SAMPLED_SHARD_COUNT);
        let shard_calls = (0..sampled_count).map(ShardId).map(|shard| async move {
            cluster.call_leader(shard, &GetShardStatistics { shard }, deadline).await
        });
        let status_call = cluster.call_leader(RaftGroupId::CONTROLLER, &GetClusterStatus, deadline);
        let (status, shards) = try_join(status_call, try_join_all(shard_calls)).await?;
        let is_metadata_full = shards.iter().any(|shard| shard.is_disk_full);
        let available_bytes = if is_metadata_full { 0 } else { status.usage.available_bytes };
        let inode_count: u64 = shards.iter().map(|shard| shard.inode_count).sum();
        Ok(FileSystemStatistics {
            capacity_bytes: map.convert_to_user_bytes(status.usage.capacity_bytes),
            free_bytes: map.convert_to_user_bytes(available_bytes),
            free_inode_count: FREE_INODE_COUNT,
            available_bytes: map.convert_to_user_bytes(available_bytes),
            inode_count: inode_count * u64::from(map.shard_count) / u64::from(sampled_count),
        })
    }
}
