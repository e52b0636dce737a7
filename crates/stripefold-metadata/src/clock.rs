//! The time of a metadata node. A shard's time never goes back, so one wrong clock must not reach it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::{NodeId, Timestamp};
use stripefold_rpc::{ClusterClient, ClusterClock};

/// How far the cluster's time or a client's `observed_time` can move a shard's time from the median.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(600);
/// A slower reply replaces no sample.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
/// Within this distance of the median, the own wall clock is more precise than the samples.
const MEDIAN_TOLERANCE: Duration = Duration::from_secs(1);

pub struct NodeClock {
    pub cluster_clock: Arc<ClusterClock>,
    runtime: Runtime,
    peers: RwLock<PeerClocks>,
}

/// Offsets are wall clocks minus this node's monotonic clock, in nanoseconds.
#[derive(Default)]
struct PeerClocks {
    offsets: BTreeMap<NodeId, i128>,
    sorted_offsets: Vec<i128>,
}

impl NodeClock {
    pub fn new(cluster: ClusterClient) -> Arc<Self> {
        let runtime = cluster.get_runtime().clone();
        let cluster_clock = ClusterClock::new(cluster);
        Arc::new(Self { cluster_clock, runtime, peers: RwLock::default() })
    }

    fn read_uptime(&self) -> i128 {
        (self.runtime.now() - Instant::default()).as_nanos() as i128
    }

    /// Call when the reply with `time` arrives.
    pub fn record_sample(&self, node: NodeId, time: Timestamp, request_time: Instant) {
        let offsets = &mut self.peers.write().offsets;
        if self.runtime.now() - request_time <= MAX_ROUND_TRIP || !offsets.contains_key(&node) {
            offsets.insert(node, time.0.saturating_sub(self.read_uptime()));
        }
    }

    /// True if the median includes as many clocks as a majority of `voter_count` nodes has.
    pub fn has_quorum(&self, voter_count: usize) -> bool {
        self.peers.read().sorted_offsets.len() >= voter_count / 2
    }

    /// Puts the recorded samples into effect. A member that is down keeps its last one.
    pub fn finish_round(&self, is_member: impl Fn(&NodeId) -> bool) {
        let peers = &mut *self.peers.write();
        peers.offsets.retain(|node, _| is_member(node));
        peers.sorted_offsets = peers.offsets.values().copied().collect();
        peers.sorted_offsets.sort();
    }

    /// The median of all metadata nodes' wall clocks; the earlier one if their count is even.
    pub fn read_median_time(&self) -> Timestamp {
        let (own_time, uptime) = (self.runtime.read_wall_clock().0, self.read_uptime());
        let offsets = &self.peers.read().sorted_offsets;
        let (earlier, later) = offsets.split_at(offsets.len() / 2);
        let to_time = |offset: &i128| offset.saturating_add(uptime);
        let median = own_time.clamp(
            earlier.last().map_or(i128::MIN, to_time),
            later.first().map_or(i128::MAX, to_time),
        );
        let is_own_time_valid = median.abs_diff(own_time) <= MEDIAN_TOLERANCE.as_nanos();
        Timestamp(if is_own_time_valid { own_time } else { median })
    }

    /// The cluster's time, or just after `observed_time` if that is later.
    pub fn choose_time_after(&self, observed_time: Timestamp) -> Timestamp {
        // Until its first synchronization, `cluster_clock` shows this node's wall clock.
        let is_synchronized = self.cluster_clock.is_synchronized();
        let (median, cluster_time) = (self.read_median_time(), self.cluster_clock.read_time());
        let is_plausible =
            is_synchronized && median.0.abs_diff(cluster_time.0) <= MAX_CLOCK_SKEW.as_nanos();
        let time = if is_plausible { cluster_time } else { median };
        let earliest_time = Timestamp(observed_time.0.saturating_add(1));
        time.max(earliest_time).min(median.saturating_add(MAX_CLOCK_SKEW))
    }
}
