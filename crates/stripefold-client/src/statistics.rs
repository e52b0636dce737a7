//! `statfs`.

use std::sync::Arc;

use stripefold_platform::Instant;
use stripefold_protocol::Result;
use stripefold_protocol::controller::{Capacity, GetCapacity};
use stripefold_protocol::timing::Tunable;

use crate::FileSystemStatistics;
use crate::context::ClientContext;

const STATISTICS_LIFETIME: Tunable = Tunable::from_secs(1);
/// After this time a refresh gives way to the previous result.
const REFRESH_TIMEOUT: Tunable = Tunable::from_secs(1);
/// There is no inode table to exhaust, but tools treat 0 free inodes as a full file system.
const FREE_INODE_COUNT: u64 = 1 << 40;

#[derive(Clone, Copy)]
struct RecentStatistics {
    statistics: FileSystemStatistics,
    expiry_time: Instant,
}

pub(crate) struct StatisticsCache {
    context: Arc<ClientContext>,
    recent: tokio::sync::Mutex<Option<RecentStatistics>>,
}

impl StatisticsCache {
    pub fn new(context: Arc<ClientContext>) -> Self {
        Self { context, recent: Default::default() }
    }

    pub async fn get_statistics(&self) -> Result<FileSystemStatistics> {
        self.context.run_with_deadline(|deadline| self.refresh_statistics(deadline)).await
    }

    async fn refresh_statistics(&self, deadline: Instant) -> Result<FileSystemStatistics> {
        let runtime = self.context.get_runtime();
        let mut recent = runtime.run_until(deadline, self.recent.lock()).await?;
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
        let cluster = &self.context.cluster;
        let timeout =
            (deadline - self.context.get_runtime().now()).min(REFRESH_TIMEOUT.get_value()) / 2;
        let Capacity { capacity_bytes, available_bytes, inode_count } =
            match self.context.call_any_node(&GetCapacity, timeout).await {
                Some(capacity) => capacity,
                None => cluster.measure_capacity(deadline).await?,
            };
        Ok(FileSystemStatistics {
            capacity_bytes,
            free_bytes: available_bytes,
            free_inode_count: FREE_INODE_COUNT,
            available_bytes,
            inode_count,
        })
    }
}
