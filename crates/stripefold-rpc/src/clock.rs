//! The cluster's time, from which clients and shards date changes.

use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool, AtomicI64,
    Ordering::{Acquire, Relaxed, Release},
};
use std::time::Duration;

use stripefold_platform::{Instant, Runtime, Worker};
use stripefold_protocol::metadata::ReadClock;
use stripefold_protocol::timing::is_beyond_clock_skew;
use stripefold_protocol::{InodeId, Result, Timestamp};

use crate::ClusterClient;

const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(5);
/// A slower reply says too little about whether this machine's wall clock is right.
const MAX_CONFIRMING_ROUND_TRIP: Duration = Duration::from_millis(20);

/// Follows the time of the root shard's leader to within a round trip. It advances with the
/// monotonic clock, so a step of this machine's wall clock has no effect.
pub struct ClusterClock {
    cluster: ClusterClient,
    /// The cluster's time minus the monotonic clock, in nanoseconds.
    offset: AtomicI64,
    is_synchronized: AtomicBool,
}

fn compute_offset(time: Timestamp, instant: Instant) -> i64 {
    let offset = time.0.saturating_sub((instant - Instant::default()).as_nanos() as i128);
    offset.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

fn read_wall_offset(runtime: &Runtime) -> i64 {
    compute_offset(runtime.read_wall_clock(), runtime.now())
}

impl ClusterClock {
    /// Shows this machine's wall clock until the first synchronization.
    pub fn new(cluster: ClusterClient) -> Arc<Self> {
        let offset = read_wall_offset(cluster.get_runtime()).into();
        Arc::new(Self { offset, cluster, is_synchronized: false.into() })
    }

    pub fn is_synchronized(&self) -> bool {
        self.is_synchronized.load(Acquire)
    }

    /// Can go back at a synchronization.
    pub fn read_time(&self) -> Timestamp {
        let uptime = self.cluster.get_runtime().now() - Instant::default();
        Timestamp(self.offset.load(Relaxed).into()).saturating_add(uptime)
    }

    /// Catches up with a shard's `time` after a long stop of the monotonic clock.
    pub fn skip_to_time(&self, time: Timestamp) {
        if is_beyond_clock_skew(time, self.read_time()) {
            self.offset.store(compute_offset(time, self.cluster.get_runtime().now()), Relaxed);
        }
    }

    /// Fails if the root directory's shard does not answer within `request_timeout`.
    pub async fn synchronize_time(&self) -> Result<()> {
        let runtime = self.cluster.get_runtime();
        let request_time = runtime.now();
        let deadline = request_time + self.cluster.get_settings().request_timeout;
        let time =
            self.cluster.call_leader(InodeId::ROOT.get_shard(), &ReadClock, deadline).await?;
        let reply_time = runtime.now();
        let bounds = compute_offset(time, reply_time)..=compute_offset(time, request_time);
        let is_fast = reply_time - request_time <= MAX_CONFIRMING_ROUND_TRIP;
        let candidates =
            [Some(self.offset.load(Relaxed)), is_fast.then(|| read_wall_offset(runtime))];
        let offset =
            candidates.into_iter().flatten().filter(|offset| bounds.contains(offset)).max();
        self.offset.store(offset.unwrap_or(*bounds.start()), Relaxed);
        self.is_synchronized.store(true, Release);
        Ok(())
    }

    /// Runs until it is dropped.
    pub async fn maintain_time(self: Arc<Self>) {
        let runtime = self.cluster.get_runtime();
        let mut worker = Worker::new(runtime, "read the cluster's clock");
        loop {
            // During an outage the last offset stays in use.
            worker.record_result(self.synchronize_time().await);
            runtime.sleep(SYNCHRONIZATION_INTERVAL).await;
        }
    }
}
