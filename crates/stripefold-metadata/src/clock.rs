//! The time of a metadata node. A shard's time follows it, so one wrong clock must not reach it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::metadata::SlewedTime;
use stripefold_protocol::timing::{MAX_CLOCK_SKEW, is_beyond_clock_skew};
use stripefold_protocol::{NodeId, Timestamp};
use stripefold_rpc::ClusterClock;

use crate::slew_file::SlewRecord;

/// A slower reply replaces no sample.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
/// Within this distance of the median, the own wall clock is more precise than the samples.
const MEDIAN_TOLERANCE: Duration = Duration::from_secs(1);

pub struct NodeClock {
    pub cluster_clock: Arc<ClusterClock>,
    runtime: Runtime,
    peers: RwLock<PeerClocks>,
    /// From the previous process, until the first leader starts.
    pub stored_slew: Mutex<Option<SlewRecord>>,
}

/// Offsets are wall clocks minus this node's monotonic clock, in nanoseconds.
#[derive(Default)]
struct PeerClocks {
    offsets: BTreeMap<NodeId, i128>,
    sorted_offsets: Vec<i128>,
    /// The number of peers without a sample.
    unknown_count: usize,
    /// The median of the last complete round, or a later time of a shard.
    reference_offset: i128,
}

impl PeerClocks {
    /// With unknown clocks or an even count, several can be the median, also a wrong one. Takes the
    /// one that best continues `reference_offset`: an outage explains a later time, but no earlier one.
    fn choose_median(&self, own_offset: i128) -> i128 {
        let (offsets, reference) = (&self.sorted_offsets, self.reference_offset);
        let peer_count = offsets.len() + self.unknown_count;
        let first_rank = (peer_count / 2).saturating_sub(self.unknown_count);
        let last_rank = peer_count.div_ceil(2).min(offsets.len());
        let candidates = (first_rank..=last_rank).map(|rank| {
            let (earlier, later) = offsets.split_at(rank);
            own_offset
                .clamp(*earlier.last().unwrap_or(&i128::MIN), *later.first().unwrap_or(&i128::MAX))
        });
        let earliest_offset = reference.saturating_sub(MAX_CLOCK_SKEW.as_nanos() as i128);
        let median =
            candidates.min_by_key(|offset| (*offset < earliest_offset, offset.abs_diff(reference)));
        median.unwrap_or(own_offset)
    }
}

impl NodeClock {
    pub fn new(runtime: Runtime, cluster_clock: Arc<ClusterClock>) -> Arc<Self> {
        Arc::new(Self {
            cluster_clock,
            runtime,
            peers: RwLock::default(),
            stored_slew: Mutex::default(),
        })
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

    pub fn record_shard_time(&self, time: Timestamp) {
        self.cluster_clock.raise_floor(time);
        let offset = time.0.saturating_sub(self.read_uptime());
        let peers = &mut *self.peers.write();
        peers.reference_offset = peers.reference_offset.max(offset);
    }

    /// Puts the recorded samples into effect. A peer that is down keeps its last one.
    pub fn finish_round(&self, peer_ids: &BTreeSet<NodeId>) {
        let peers = &mut *self.peers.write();
        peers.offsets.retain(|node, _| peer_ids.contains(node));
        peers.sorted_offsets = peers.offsets.values().copied().collect();
        peers.sorted_offsets.sort();
        peers.unknown_count = peer_ids.len() - peers.offsets.len();
        if peers.unknown_count == 0 && !peer_ids.is_empty() {
            let own_offset = self.runtime.read_wall_clock().0 - self.read_uptime();
            peers.reference_offset = peers.choose_median(own_offset);
        }
    }

    /// The median of all metadata nodes' wall clocks.
    pub fn read_median_time(&self) -> Timestamp {
        let (own_time, uptime) = (self.runtime.read_wall_clock().0, self.read_uptime());
        let median = self.peers.read().choose_median(own_time - uptime).saturating_add(uptime);
        let is_own_time_valid = median.abs_diff(own_time) <= MEDIAN_TOLERANCE.as_nanos();
        Timestamp(if is_own_time_valid { own_time } else { median })
    }

    /// Call it once the median has a quorum, which measures the time since the previous process.
    pub fn resume_slew(&self) {
        if let Some(SlewRecord { median, time }) = self.stored_slew.lock().take()
            && let Ok(elapsed) = u64::try_from(self.read_median_time().0.saturating_sub(median.0))
        {
            self.cluster_clock.resume_slew(time, Duration::from_nanos(elapsed));
        }
    }

    /// Only for the root shard's leader, which all other processes follow.
    pub fn define_cluster_time(&self) -> SlewedTime {
        self.cluster_clock.follow_median(self.read_median_time())
    }

    /// The cluster's time, or just after `observed_time` if that is later and not from a jump.
    pub fn choose_time_after(&self, observed_time: Timestamp) -> Timestamp {
        // Until its first synchronization, `cluster_clock` shows this node's wall clock.
        let is_synchronized = self.cluster_clock.is_synchronized();
        let (median, cluster_time) = (self.read_median_time(), self.cluster_clock.read_time());
        let is_plausible = is_synchronized
            && cluster_time >= median.saturating_sub(MAX_CLOCK_SKEW)
            && !is_beyond_clock_skew(cluster_time, median);
        let time = if is_plausible { cluster_time } else { median };
        let floor = self.cluster_clock.apply_floor(median);
        let time = if floor > median { time.max(floor) } else { time };
        if observed_time < time || is_beyond_clock_skew(observed_time, median) {
            return time;
        }
        let latest_time = median.saturating_add(MAX_CLOCK_SKEW).max(time);
        let time = Timestamp(observed_time.0 + 1).min(latest_time);
        self.cluster_clock.raise_floor(time);
        time
    }
}
