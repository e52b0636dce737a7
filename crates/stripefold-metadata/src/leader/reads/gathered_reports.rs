//! Asks the partitions of a hot directory once for all clients that `stat` it at the same time.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use stripefold_protocol::metadata::{
    GatherPartitionReports, GatheredReports, GetPartitionReport, HotThreshold, Versioned,
};
use stripefold_protocol::{CacheId, Error, InodeId, Result, ShardId};

use crate::leader::Leader;

/// After it the clients ask the partitions themselves.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);

/// A directory and its partitions.
type QueueKey = (InodeId, Vec<ShardId>);

#[derive(Default)]
pub struct GatherQueues(Mutex<BTreeMap<QueueKey, Weak<GatherQueue>>>);

#[derive(Default)]
struct GatherQueue {
    started_round_count: AtomicU64,
    /// The index and result of the last complete round. It is locked during a round.
    last_round: tokio::sync::Mutex<Option<(u64, Result<GatheredReports>)>>,
}

impl GatherQueues {
    fn join_queue(&self, key: QueueKey) -> Arc<GatherQueue> {
        let mut queues = self.0.lock();
        queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            queues.retain(|_, queue| queue.strong_count() > 0);
            let queue = Arc::default();
            queues.insert(key, Arc::downgrade(&queue));
            queue
        })
    }
}

impl Leader {
    pub async fn gather_reports(
        self: Arc<Self>,
        GatherPartitionReports { directory, partitions, .. }: GatherPartitionReports,
    ) -> Result<GatheredReports> {
        let shard_count = self.cluster.get_map().shard_count;
        if partitions.len() > shard_count.into() || partitions.iter().any(|id| id.0 >= shard_count)
        {
            return Err(Error::Invalid(format!("partitions exceeds the {shard_count} shards")));
        }
        let queue = self.reads.gather_queues.join_queue((directory, partitions.clone()));
        // A round that has started before the request can miss a change that its client has seen.
        let min_index = queue.started_round_count.load(SeqCst);
        let mut last_round = queue.last_round.lock().await;
        if let Some((_, result)) = last_round.as_ref().filter(|(index, _)| *index >= min_index) {
            return result.clone();
        }
        let index = queue.started_round_count.fetch_add(1, SeqCst);
        let result = self.ask_partitions(directory, &partitions).await;
        last_round.insert((index, result)).1.clone()
    }

    async fn ask_partitions(
        &self,
        directory: InodeId,
        partitions: &[ShardId],
    ) -> Result<GatheredReports> {
        let deadline = self.runtime.now() + ROUND_TIMEOUT;
        let ask_partition = |&shard| async move {
            let cache = CacheId::default();
            let request = GetPartitionReport { shard, directory, cache, is_prefetch: false };
            self.cluster.call_leader(shard, &request, deadline).await
        };
        let reports = try_join_all(partitions.iter().map(ask_partition)).await?;
        let writers =
            Vec::from_iter(reports.iter().flat_map(|report| &report.value.recent_writers));
        let attributes = reports
            .iter()
            .map(|report| Versioned { index: report.index, value: report.value.attributes });
        let is_hot = HotThreshold::is_hot(writers.into_iter(), true);
        Ok(GatheredReports { attributes: attributes.collect(), is_hot })
    }
}
