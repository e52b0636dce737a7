//! Finds the storage nodes that would prolong a rebuild, so that their slots go to other nodes.
//!
//! A move discards progress, so a node first has to fall behind by a share of the time that its slot
//! takes (journal/slow-receivers.md).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::{NodeId, NodeKind};

use super::observations::Observations;
use crate::planning::moves::count_replacement_slots;
use crate::state::ClusterState;

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// A node at this share of the median rate is never behind.
const MIN_RATE_SHARE: f64 = 0.9;
/// Nor is one that finishes within this multiple of the time that the rebuild takes with a move. The
/// default `min_rebuild_rate` is 1.25 times the promised rate.
const DEADLINE_FACTOR: f64 = 1.2;
/// The next receiver has more remaining bytes than the others, and so a multiple of their rate.
const MOVED_SLOT_RATE_FACTOR: f64 = 3.0;
/// The map update, the fences and the first listing of a moved slot.
const MOVE_SECONDS: f64 = 1.0;
/// The progress arrives with heartbeats, one per second.
const MIN_TOLERATED_DELAY_SECONDS: f64 = 3.0;
/// Of the time for one slot at the median rate.
const TOLERATED_DELAY_SHARE: f64 = 1.0 / 16.0;
/// A node without slots shows no progress, so its delay falls by this much per second.
const IDLE_RECOVERY_RATE: f64 = 0.05;
/// More slow nodes point to slow sources or to an overload, which moves would only increase.
const NODES_PER_SLOW_RECEIVER: usize = 4;

#[derive(Default)]
pub struct SlowReceivers {
    /// All live storage nodes during a rebuild.
    receivers: BTreeMap<NodeId, Receiver>,
    last_update_time: Instant,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    /// The incomplete slots in which the node replaces a lost one.
    slot_count: u32,
    rebuilt_bytes: u64,
    /// 0 until a listing has succeeded.
    remaining_bytes: u64,
    bytes_per_second: u64,
}

#[derive(Default)]
struct Receiver {
    progress: Progress,
    /// These two count only while the node has slots.
    restored_bytes: f64,
    active_seconds: f64,
    /// The highest mean of the remaining bytes per slot.
    slot_bytes: f64,
    delay_seconds: f64,
    is_slow: bool,
}

/// The medians over the nodes that are not slow.
struct Medians {
    bytes_per_second: f64,
    remaining_seconds: f64,
    slot_bytes: f64,
}

impl Receiver {
    fn estimate_remaining_seconds(&self) -> f64 {
        match self.progress {
            Progress { slot_count: 0, .. } => 0.0,
            Progress { bytes_per_second: 0, .. } => f64::INFINITY,
            progress => progress.remaining_bytes as f64 / progress.bytes_per_second as f64,
        }
    }

    /// Returns true if the delay is beyond the tolerated one.
    fn record_progress(&mut self, progress: Progress, seconds: f64, medians: &Medians) -> bool {
        let previous = std::mem::replace(&mut self.progress, progress);
        let bytes = progress.rebuilt_bytes.saturating_sub(previous.rebuilt_bytes) as f64;
        let remaining_bytes = progress.remaining_bytes as f64;
        self.slot_bytes =
            self.slot_bytes.max(remaining_bytes / f64::from(progress.slot_count.max(1)));
        let slot_bytes = if self.slot_bytes > 0.0 { self.slot_bytes } else { medians.slot_bytes };
        let slot_seconds = slot_bytes / medians.bytes_per_second;
        let tolerated_seconds =
            MIN_TOLERATED_DELAY_SECONDS.max(TOLERATED_DELAY_SHARE * slot_seconds);
        if previous.slot_count == 0 {
            self.delay_seconds -= IDLE_RECOVERY_RATE * seconds;
        } else {
            self.restored_bytes += bytes;
            self.active_seconds += seconds;
            let move_seconds = MOVE_SECONDS + slot_seconds / MOVED_SLOT_RATE_FACTOR;
            let deadline_seconds = DEADLINE_FACTOR * medians.remaining_seconds.max(move_seconds);
            let needed_rate = (remaining_bytes / deadline_seconds)
                .clamp(1.0, (MIN_RATE_SHARE * medians.bytes_per_second).max(1.0));
            let has_completed_empty_slot =
                progress.remaining_bytes == 0 && progress.slot_count < previous.slot_count;
            if !self.is_slow && (deadline_seconds.is_infinite() || has_completed_empty_slot) {
                self.delay_seconds = 0.0;
            } else {
                self.delay_seconds += seconds - bytes / needed_rate;
            }
        }
        self.delay_seconds = self.delay_seconds.clamp(0.0, tolerated_seconds);
        // A slow node stays slow until it has caught up, so that it does not get slots back at once.
        self.delay_seconds >= tolerated_seconds || (self.is_slow && self.delay_seconds > 0.0)
    }
}

impl SlowReceivers {
    pub fn find_slow_nodes(
        &mut self,
        state: &ClusterState,
        observations: &Observations,
        min_rate: u64,
        now: Instant,
    ) -> BTreeSet<NodeId> {
        if now - self.last_update_time >= UPDATE_INTERVAL {
            let slot_counts = count_replacement_slots(state);
            let nodes = state.iterate_nodes(NodeKind::Storage).filter(|node| node.is_up);
            let progresses = nodes.filter_map(|node| {
                let observation = observations.get(node.id)?;
                let usage = &observation.heartbeat.as_ref()?.usage;
                let progress = Progress {
                    slot_count: slot_counts.get(&node.id).copied().unwrap_or(0),
                    rebuilt_bytes: usage.rebuilt_bytes,
                    remaining_bytes: usage.rebuild_remaining_bytes,
                    bytes_per_second: observation.rebuild_bytes_per_second,
                };
                Some((node.id, progress))
            });
            self.record_progress(progresses.collect(), min_rate, now);
        }
        self.list_slow_nodes()
    }

    fn list_slow_nodes(&self) -> BTreeSet<NodeId> {
        self.receivers.iter().filter(|(_, receiver)| receiver.is_slow).map(|(id, _)| *id).collect()
    }

    fn record_progress(
        &mut self,
        progresses: BTreeMap<NodeId, Progress>,
        min_rate: u64,
        now: Instant,
    ) {
        // A leader that was paused has observed nothing.
        let elapsed = now - std::mem::replace(&mut self.last_update_time, now);
        let seconds = elapsed.min(2 * UPDATE_INTERVAL).as_secs_f64();
        let has_rebuild = progresses.values().any(|progress| progress.slot_count > 0);
        self.receivers.retain(|id, _| has_rebuild && progresses.contains_key(id));
        if !has_rebuild {
            return;
        }
        let medians = self.compute_medians(min_rate);
        let max_slow_count = progresses.len().div_ceil(NODES_PER_SLOW_RECEIVER);
        let mut slow_count = self.list_slow_nodes().len();
        for (id, progress) in progresses {
            let receiver = self.receivers.entry(id).or_default();
            let is_late = receiver.record_progress(progress, seconds, &medians);
            if is_late && !receiver.is_slow && slow_count < max_slow_count {
                tracing::warn!(node = %id, progress.slot_count, progress.remaining_bytes, "a receiver delays the rebuild");
                (receiver.is_slow, slow_count) = (true, slow_count + 1);
            }
            receiver.is_slow &= is_late;
        }
    }

    /// A node that has restored nothing counts with `min_rate`, since it may have finished before this
    /// controller was elected.
    fn compute_medians(&self, min_rate: u64) -> Medians {
        let compute_median = |get_value: &dyn Fn(&Receiver) -> f64| {
            let receivers = self.receivers.values().filter(|receiver| !receiver.is_slow);
            let mut values = Vec::from_iter(receivers.map(get_value));
            values.sort_unstable_by(f64::total_cmp);
            values.get(values.len() / 2).copied().unwrap_or(1.0)
        };
        Medians {
            bytes_per_second: compute_median(&|receiver| match receiver.restored_bytes > 0.0 {
                true => receiver.restored_bytes / receiver.active_seconds,
                false => min_rate as f64,
            }),
            remaining_seconds: compute_median(&Receiver::estimate_remaining_seconds),
            slot_bytes: compute_median(&|receiver| receiver.slot_bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 10_000_000;
    const NODE_COUNT: u64 = 20;

    /// Each node has one slot that takes `slot_seconds` at `RATE`. `get_percent` maps a node's index and
    /// the second to its share of that rate. Returns the second in which each node has become slow.
    fn find_slow_nodes(
        slot_seconds: u64,
        get_percent: impl Fn(u64, u64) -> u64,
    ) -> BTreeMap<u64, u64> {
        let (mut receivers, mut slow_seconds) = (SlowReceivers::default(), BTreeMap::new());
        let first_progress =
            Progress { remaining_bytes: slot_seconds * RATE, ..Progress::default() };
        let mut progresses =
            BTreeMap::from_iter((0..NODE_COUNT).map(|index| (NodeId(index), first_progress)));
        for second in 0..4 * slot_seconds {
            for (id, progress) in &mut progresses {
                let bytes = progress.remaining_bytes.min(RATE * get_percent(id.0, second) / 100);
                progress.remaining_bytes -= bytes;
                progress.rebuilt_bytes += bytes;
                progress.bytes_per_second = bytes;
                progress.slot_count = u32::from(progress.remaining_bytes > 0);
            }
            receivers.record_progress(
                progresses.clone(),
                RATE,
                Instant(Duration::from_secs(second)),
            );
            for id in receivers.list_slow_nodes() {
                slow_seconds.entry(id.0).or_insert(second);
            }
        }
        slow_seconds
    }

    #[test]
    fn a_node_becomes_slow_early_if_it_would_prolong_the_rebuild() {
        for (slot_seconds, percent, expected_seconds) in [
            (20, 0, 3..4),
            (20, 30, 4..8),
            (3000, 0, 180..200),
            (3000, 50, 400..600),
            (3000, 70, 800..1300),
        ] {
            let get_percent = |index, _| if index == 7 { percent } else { 100 };
            let slow_seconds = find_slow_nodes(slot_seconds, get_percent);
            assert!(
                slow_seconds.len() == 1 && expected_seconds.contains(&slow_seconds[&7]),
                "{slow_seconds:?} at {percent}% and {slot_seconds} s"
            );
        }
    }

    #[test]
    fn a_stall_near_the_end_of_a_large_slot_discards_no_progress() {
        let is_stalled = |index, second| index == 7 && (2990..3100).contains(&second);
        let get_percent = |index, second| if is_stalled(index, second) { 0 } else { 100 };
        assert!(find_slow_nodes(3000, get_percent).is_empty());
    }

    #[test]
    fn delays_of_all_nodes_and_small_differences_make_no_node_slow() {
        assert!(find_slow_nodes(20, |_, _| 0).is_empty());
        assert!(find_slow_nodes(300, |_, second| if second < 10 { 1000 } else { 70 }).is_empty());
        assert!(find_slow_nodes(300, |index, _| 90 + index).is_empty());
    }

    #[test]
    fn at_most_a_quarter_of_the_nodes_is_slow() {
        assert_eq!(find_slow_nodes(20, |index, _| if index < 9 { 0 } else { 100 }).len(), 5);
    }
}
