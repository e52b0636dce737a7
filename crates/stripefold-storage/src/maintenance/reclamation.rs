//! Decides when space is short, and then removes all garbage ahead of `garbage_retention`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefold_platform::{Instant, Worker};
use stripefold_protocol::space::{CollectGarbage, GetStorageSpace, StorageSpace};
use stripefold_protocol::{Error, Result, ShardId};
use tokio::sync::{Notify, oneshot};

use super::compaction::{CHECKPOINT_INTERVAL, Compactor, RoundResult};
use crate::node::Node;

const COLLECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause between the rounds that clients request, per shard. Each round calls every shard.
const ROUND_PAUSE_PER_SHARD: Duration = Duration::from_millis(4);
/// With fewer usable segments than this, compaction does not wait for a client's request.
const MIN_USABLE_SEGMENT_COUNT: u64 = 4;

#[derive(Default)]
pub struct Reclamation {
    /// The requests that wait for a round that starts after their arrival.
    waiters: Mutex<Vec<oneshot::Sender<RoundResult>>>,
    /// The segments that clustering is emptying, so that compaction waits.
    pub(super) clustering_segments: Mutex<Range<u64>>,
    round_requested: Notify,
    sweep_requested: Notify,
}

impl Reclamation {
    pub(super) fn has_waiters(&self) -> bool {
        !self.waiters.lock().is_empty()
    }
}

/// The highest usable space of the recent past.
#[derive(Default)]
struct SpaceTrend {
    peak_bytes: f64,
    sample_time: Instant,
}

impl SpaceTrend {
    /// True if the space has halved within about `period`, so that it can run out before the
    /// garbage of that period expires.
    fn record_sample(&mut self, usable_bytes: u64, now: Instant, period: Duration) -> bool {
        let half_life_count = (now - self.sample_time).div_duration_f64(2 * period);
        self.peak_bytes =
            (self.peak_bytes * 0.5_f64.powf(half_life_count)).max(usable_bytes as f64);
        self.sample_time = now;
        usable_bytes < self.peak_bytes as u64 / 2
    }
}

impl Node {
    /// Returns after a random part of `garbage_retention`, or earlier if space is short. Nodes that
    /// start together would otherwise query the shards in the same second for as long as they run.
    pub(super) async fn wait_for_sweep_offset(&self) {
        let offset =
            self.cluster.get_settings().garbage_retention / 1024 * (self.id.0 % 1024) as u32;
        let request = &self.reclamation.sweep_requested;
        if self.runtime.run_with_timeout(offset, request.notified()).await.is_ok() {
            request.notify_one();
        }
    }

    /// Returns after `garbage_retention`, or earlier if space is short.
    /// Returns true if a lack of space has ended the wait.
    pub(super) async fn wait_for_sweep(&self) -> bool {
        let request = self.reclamation.sweep_requested.notified();
        let retention = self.cluster.get_settings().garbage_retention;
        self.runtime.run_with_timeout(retention, request).await.is_ok()
    }

    pub(super) fn measure_space(&self) -> Result<StorageSpace> {
        let space = self.store.limits.measure_space(&self.store.index)?;
        Ok(StorageSpace {
            available_bytes: space.get_usable_bytes(self.get_storage_node_count()),
            write_reserve_bytes: space.write_reserve_bytes,
            reclaimed_bytes: 0,
            is_reclaiming: false,
        })
    }
}

pub async fn serve_space_request(node: &Node, request: GetStorageSpace) -> Result<StorageSpace> {
    let space = node.measure_space()?;
    if space.available_bytes >= request.required_bytes {
        return Ok(space);
    }
    node.require_membership().await?;
    let (sender, receiver) = oneshot::channel();
    node.reclamation.waiters.lock().push(sender);
    node.reclamation.round_requested.notify_one();
    let RoundResult { reclaimed_bytes, is_complete } = receiver.await.map_err(|_| Error::Busy)?;
    Ok(StorageSpace { reclaimed_bytes, is_reclaiming: !is_complete, ..node.measure_space()? })
}

/// Blocks on the disk.
pub async fn reclaim_space(node: Arc<Node>) {
    node.wait_until_joined().await;
    let (mut compactor, mut trend) = (Compactor::default(), SpaceTrend::default());
    let mut worker = Worker::new(&node.runtime, "reclaim space");
    loop {
        let round_end = node.runtime.now() + CHECKPOINT_INTERVAL;
        worker.record_result(run_round(&node, &mut compactor, &mut trend).await);
        let pause = ROUND_PAUSE_PER_SHARD * node.cluster.get_map().shard_count.into();
        let request = async {
            let pause_end = node.runtime.now() + pause;
            node.reclamation.round_requested.notified().await;
            node.runtime.sleep_until(pause_end).await;
        };
        drop(node.runtime.run_until(round_end, request).await);
    }
}

async fn run_round(node: &Node, compactor: &mut Compactor, trend: &mut SpaceTrend) -> Result<()> {
    let waiters = std::mem::take(&mut *node.reclamation.waiters.lock());
    let usable_bytes = node.measure_space()?.available_bytes;
    let retention = node.cluster.get_settings().garbage_retention;
    let is_falling = trend.record_sample(usable_bytes, node.runtime.now(), retention);
    let mut is_collected = true;
    if is_falling || !waiters.is_empty() {
        node.reclamation.sweep_requested.notify_one();
        is_collected = collect_shard_garbage(node).await;
    }
    let is_full = !waiters.is_empty()
        || usable_bytes < MIN_USABLE_SEGMENT_COUNT * node.store.limits.segment_size;
    let mut result = compactor.run_round(node, is_full).await?;
    result.is_complete &= is_collected;
    waiters.into_iter().for_each(|waiter| _ = waiter.send(result));
    Ok(())
}

/// Returns true if every shard has deleted the garbage that it had.
async fn collect_shard_garbage(node: &Node) -> bool {
    let deadline = node.runtime.now() + COLLECTION_TIMEOUT;
    let calls = (0..node.cluster.get_map().shard_count).map(ShardId).map(|shard| async move {
        node.cluster.call_leader(shard, &CollectGarbage { shard }, deadline).await
    });
    join_all(calls).await.into_iter().all(|result| result == Ok(true))
}
