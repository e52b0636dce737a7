//! Finds metadata nodes whose machines wake their threads much later than the others do.
//!
//! That needs no requests, so the leaders leave such a node before a burst, and no load of a shard
//! can explain it (journal/starved-leaders.md).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::{ClusterMap, Membership, NodeId, NodeKind};

use super::slow_nodes::{compute_median, list_excess_exclusions};
use crate::messages::ReportWakeupDelay;
use crate::planning::replicas::iterate_group_ids;

/// Each delay is divided by the median node's, or by this if that is shorter.
const MIN_MEDIAN_DELAY: Duration = Duration::from_micros(400);
/// Replaces that for a node that shares its machine with another. On a busy machine, the delays of two
/// threads differ by milliseconds for seconds, only because they wake on different cores.
const MIN_SHARED_MEDIAN_DELAY: Duration = Duration::from_millis(10);
const MAX_REPORT_AGE: Duration = Duration::from_secs(3);
/// A node is starved if most of this many last reports have this ratio. A single stall is in one report,
/// and a lower ratio needs more reports to differ from noise.
const STARVED_RATIOS: [(usize, f64); 2] = [(5, 4.0), (MAX_REPORT_COUNT, 2.0)];
const MAX_REPORT_COUNT: usize = 21;
/// Its *severity* is 1 at that limit. From then on, this severity keeps it starved.
const MIN_RENEWING_SEVERITY: f64 = 0.7;
/// Its highest severity decays with this half-life, and it has recovered below the minimum.
const SEVERITY_HALF_LIFE: Duration = Duration::from_secs(15);
const MIN_SEVERITY: f64 = MIN_RENEWING_SEVERITY / 4.0;
/// Limits the time from a node's recovery to its return, to about 150 s.
const MAX_SEVERITY: f64 = 128.0;
/// With more, not every group of five could have a majority on the other nodes.
const MAX_STARVED_PERCENT: usize = 40;
/// A node replaces an excluded one only with this multiple of its severity.
const REPLACEMENT_FACTOR: f64 = 2.0;
/// The time between two exclusions or returns that are not urgent. Each moves leaders and replicas, and
/// on busy hosts some node always crosses a threshold.
const CHANGE_INTERVAL: Duration = Duration::from_secs(60);
/// An exclusion is *urgent* with this severity, if most of the last reports also have this delay. A
/// machine that loses 60% of its CPU time in pauses of 12 ms has 4 ms.
const MIN_URGENT_SEVERITY: f64 = 1.5;
const MIN_URGENT_DELAY: Duration = Duration::from_millis(3);
const URGENT_REPORT_COUNT: usize = 5;

pub struct StarvedNodes {
    nodes: BTreeMap<NodeId, NodeState>,
    /// The nodes that are excluded, or that wait for it.
    selected_ids: BTreeSet<NodeId>,
    next_change_time: Instant,
}

#[derive(Default)]
struct NodeState {
    report_time: Instant,
    /// Of the last `URGENT_REPORT_COUNT` reports, newest first.
    delays: VecDeque<Duration>,
    machine_id: Option<u128>,
    /// Of the last reports, oldest first.
    ratios: VecDeque<f64>,
    /// At `report_time`.
    peak_severity: f64,
}

impl NodeState {
    fn compute_recent_severity(&self) -> f64 {
        let compute_severity = |(count, starved_ratio): (usize, f64)| {
            let mut ratios = Vec::from_iter(self.ratios.iter().rev().take(count));
            ratios.sort_unstable_by(|left, right| right.total_cmp(left));
            ratios.get(count / 2).map_or(0.0, |ratio| **ratio / starved_ratio)
        };
        STARVED_RATIOS.map(compute_severity).into_iter().fold(0.0, f64::max).min(MAX_SEVERITY)
    }

    /// Returns `None` unless the node is starved.
    fn get_severity(&self, now: Instant) -> Option<f64> {
        let half_life_count = (now - self.report_time).div_duration_f64(SEVERITY_HALF_LIFE);
        Some(self.peak_severity / half_life_count.exp2()).filter(|value| *value >= MIN_SEVERITY)
    }

    fn is_urgent(&self) -> bool {
        let long_delays = self.delays.iter().filter(|delay| **delay >= MIN_URGENT_DELAY);
        2 * long_delays.count() > URGENT_REPORT_COUNT
            && self.compute_recent_severity() >= MIN_URGENT_SEVERITY
    }
}

impl StarvedNodes {
    /// Continues the exclusions of an earlier controller leader, if they are more than `slow_nodes`
    /// could have chosen.
    pub fn new(map: &ClusterMap, now: Instant) -> Self {
        let selected_ids = list_excess_exclusions(map);
        let next_change_time = if selected_ids.is_empty() { now } else { now + CHANGE_INTERVAL };
        Self { nodes: BTreeMap::new(), selected_ids, next_change_time }
    }

    pub fn get_selected_ids(&self) -> &BTreeSet<NodeId> {
        &self.selected_ids
    }

    pub fn record_report(
        &mut self,
        map: &ClusterMap,
        ReportWakeupDelay { node: id, delay }: ReportWakeupDelay,
        machine_id: Option<u128>,
        now: Instant,
    ) {
        if !map.nodes.get(&id).is_some_and(|node| node.kind == NodeKind::Metadata) {
            return;
        }
        let is_shared = machine_id.is_some()
            && self.nodes.iter().any(|(other, peer)| *other != id && peer.machine_id == machine_id);
        let min_median = if is_shared { MIN_SHARED_MEDIAN_DELAY } else { MIN_MEDIAN_DELAY };
        let peers = (self.nodes.iter())
            .filter(|(peer_id, peer)| **peer_id != id && now - peer.report_time < MAX_REPORT_AGE);
        let delays = peers.map(|(_, peer)| peer.delays[0]).chain([delay]);
        // The lower median, since half of the nodes can be starved.
        let Reverse(median_delay) = compute_median(delays.map(Reverse));
        let node = self.nodes.entry(id).or_default();
        node.ratios.push_back(delay.div_duration_f64(median_delay.max(min_median)));
        if node.ratios.len() > MAX_REPORT_COUNT {
            node.ratios.pop_front();
        }
        let severity = node.compute_recent_severity();
        node.peak_severity = match node.get_severity(now) {
            Some(peak) if severity >= MIN_RENEWING_SEVERITY => peak.max(severity),
            Some(peak) => peak,
            None if severity >= 1.0 => severity,
            None => 0.0,
        };
        node.delays.push_front(delay);
        node.delays.truncate(URGENT_REPORT_COUNT);
        (node.report_time, node.machine_id) = (now, machine_id);
    }

    /// Selects at most `max_count` of `candidate_ids`, and returns them in order of priority.
    fn update_selection(
        &mut self,
        map: &ClusterMap,
        candidate_ids: Vec<NodeId>,
        max_count: usize,
        now: Instant,
    ) -> Vec<NodeId> {
        let find_severity = |id: &NodeId| self.nodes.get(id)?.get_severity(now);
        let is_urgent = |id: &NodeId| find_severity(id).is_some() && self.nodes[id].is_urgent();
        let is_excluded = |id: &NodeId| map.policy.slow_nodes.contains(id);
        let rate_node = |id: &NodeId| {
            let factor = if is_excluded(id) { REPLACEMENT_FACTOR } else { 1.0 };
            (is_excluded(id) || is_urgent(id), factor * find_severity(id).unwrap_or(0.0))
        };
        let mut ids = candidate_ids;
        ids.sort_by(|left, right| {
            let (left, right) = (rate_node(left), rate_node(right));
            right.0.cmp(&left.0).then(right.1.total_cmp(&left.1))
        });
        let (mut ids, other_ids): (Vec<_>, Vec<_>) = ids.into_iter().partition(|id| {
            self.selected_ids.contains(id)
                || is_urgent(id)
                || is_excluded(id) && find_severity(id).is_some()
        });
        ids.truncate(max_count);
        // A waiting node has no leaders to get back.
        ids.retain(|id| is_excluded(id) || find_severity(id).is_some());
        if now >= self.next_change_time {
            let added_id = other_ids.first().filter(|id| {
                ids.len() < max_count && find_severity(id) >= Some(MIN_RENEWING_SEVERITY)
            });
            let previous_count = ids.len();
            if let Some(id) = added_id {
                ids.push(*id);
            } else if let Some(index) = ids.iter().position(|id| find_severity(id).is_none()) {
                ids.remove(index);
            }
            if ids.len() != previous_count {
                self.next_change_time = now + CHANGE_INTERVAL;
            }
        }
        self.selected_ids = ids.iter().copied().collect();
        ids
    }

    /// Adds starved nodes to `excluded_ids`, the most starved first, while those stay a minority of each
    /// group. So no node leads over twice its share. Returns the nodes that have to wait for that.
    pub fn add_exclusions(
        &mut self,
        map: &ClusterMap,
        excluded_ids: &mut BTreeSet<NodeId>,
        now: Instant,
    ) -> BTreeSet<NodeId> {
        let tier = map.nodes.values().filter(|node| node.kind == NodeKind::Metadata);
        let tier = tier.filter(|node| node.is_up && node.membership == Membership::In);
        let tier_ids = BTreeSet::from_iter(tier.map(|node| node.id));
        let slow_count = tier_ids.intersection(excluded_ids).count();
        // Rounded up, so that the failure of one node ends no exclusion.
        let max_count = (tier_ids.len() * MAX_STARVED_PERCENT).div_ceil(100);
        let max_count = max_count.saturating_sub(slow_count);
        let candidate_ids = tier_ids.difference(excluded_ids).copied().collect();
        let mut waiting_ids = BTreeSet::new();
        for id in self.update_selection(map, candidate_ids, max_count, now) {
            let can_spare_node = |mut replicas: Vec<NodeId>| {
                let count = replicas.len();
                replicas.retain(|peer| *peer != id && !excluded_ids.contains(peer));
                2 * replicas.len() > count
                    && replicas.iter().filter(|peer| tier_ids.contains(peer)).count() >= 2
            };
            let groups = iterate_group_ids(map).map(|group| map.list_target_replicas(group));
            if !groups.filter(|replicas| replicas.contains(&id)).all(can_spare_node) {
                waiting_ids.insert(id);
            } else if excluded_ids.insert(id) && !map.policy.slow_nodes.contains(&id) {
                let (name, wakeup_delay) = (&map.nodes[&id].name, self.nodes[&id].delays[0]);
                tracing::warn!(node = ?name, ?wakeup_delay, "excluding a starved node");
            }
        }
        waiting_ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::slow_nodes::tests::build_map;

    /// Two sets of five nodes have their own groups, and the last two share a machine. Returns the excluded nodes after each period of
    /// 0.5 s. `get_microseconds` maps a period and a node's index to its delay.
    fn list_exclusions(
        period_count: u32,
        down_ids: &[u64],
        get_microseconds: impl Fn(u32, u64) -> u64,
    ) -> Vec<Vec<u64>> {
        list_exclusions_in_map(build_map(10), period_count, down_ids, get_microseconds)
    }

    /// Starts with the exclusions of `map`, as a new controller leader does.
    fn list_exclusions_in_map(
        mut map: ClusterMap,
        period_count: u32,
        down_ids: &[u64],
        get_microseconds: impl Fn(u32, u64) -> u64,
    ) -> Vec<Vec<u64>> {
        let mut starved_nodes = StarvedNodes::new(&map, Instant::default());
        map.raft_groups = [0..5, 5..10].map(|ids| ids.map(NodeId).collect()).into();
        for id in down_ids {
            std::sync::Arc::make_mut(map.nodes.get_mut(&NodeId(*id)).unwrap()).is_up = false;
        }
        let run_period = |period| {
            let (now, mut ids) = (Instant(Duration::from_millis(500) * period), BTreeSet::new());
            for id in (0..10).filter(|id| !down_ids.contains(id)) {
                let delay = Duration::from_micros(get_microseconds(period, id));
                let report = ReportWakeupDelay { node: NodeId(id), delay };
                starved_nodes.record_report(&map, report, Some(id.min(8).into()), now);
            }
            starved_nodes.add_exclusions(&map, &mut ids, now);
            map.policy.slow_nodes = ids;
            map.policy.slow_nodes.iter().map(|id| id.0).collect()
        };
        (0..period_count).map(run_period).collect()
    }

    #[test]
    fn excluded_nodes_are_a_minority_of_each_group_and_leave_two_leaders() {
        let delays = [2000, 9000, 5000, 100, 100, 3000, 100, 100, 100, 100];
        for (down_ids, expected_ids) in
            [(&[][..], &[1, 2, 5][..]), (&[3], &[1, 2, 5]), (&[3, 4], &[1, 5])]
        {
            let exclusions = list_exclusions(4, down_ids, |_, id| delays[id as usize]);
            assert_eq!(exclusions[3], expected_ids);
        }
    }

    #[test]
    fn twice_the_median_delay_excludes_a_node_only_if_it_lasts() {
        let exclusions = list_exclusions(100, &[], |period, id| match id {
            0 => 2000,
            5 if period % 25 < 10 => 3500,
            _ => 1000,
        });
        assert!(exclusions[9].is_empty() && exclusions[11..].iter().all(|ids| *ids == [0]));
    }

    #[test]
    fn node_near_the_threshold_stays_excluded_until_35_s_after_its_recovery() {
        let exclusions = list_exclusions(500, &[], |period, id| match (id, period) {
            (0, ..20) => 1000,
            (0, ..400) => 600,
            _ => 100,
        });
        assert!(exclusions[11..470].iter().all(|ids| *ids == [0]) && exclusions[480].is_empty());
    }

    #[test]
    fn equally_starved_nodes_do_not_replace_each_other() {
        let exclusions = list_exclusions(500, &[], |period, id| match id {
            ..3 if u64::from(period / 10) % 3 == id => 8000,
            ..3 => 5000,
            _ => 100,
        });
        assert!(exclusions[4..].iter().all(|ids| ids.len() == 2 && *ids == exclusions[4]));
    }

    /// Three nodes at a time have 2.5 times the delay of the others, each for 30 s.
    fn get_wandering_delay(period: u32, id: u64) -> u64 {
        if (u64::from(period / 20) + 3 * id) % 10 < 3 { 2500 } else { 1000 }
    }

    fn count_changes(exclusions: &[Vec<u64>]) -> usize {
        let count_missing =
            |left: &[u64], right: &[u64]| left.iter().filter(|id| !right.contains(id)).count();
        let count_pair = |pair: &[Vec<u64>]| {
            count_missing(&pair[0], &pair[1]) + count_missing(&pair[1], &pair[0])
        };
        exclusions.windows(2).map(count_pair).sum()
    }

    #[test]
    fn wandering_starvation_causes_one_change_per_minute() {
        let change_count = count_changes(&list_exclusions(1200, &[], get_wandering_delay));
        assert!((1..=10).contains(&change_count), "{change_count} changes in 10 minutes");
    }

    #[test]
    fn urgent_exclusion_does_not_wait_for_the_change_interval() {
        for (start, id) in (600..720).step_by(15).zip(0..) {
            for (microseconds, period_count) in [(5000, 12), (20_000, 4)] {
                let end = start + period_count;
                let exclusions = list_exclusions(end, &[], |period, node| {
                    let is_starved = node == id && period >= start;
                    if is_starved { microseconds } else { get_wandering_delay(period, node) }
                });
                let ids = &exclusions[end as usize - 1];
                // The node can wait for replica moves, which this test does not make.
                let peer_count = ids.iter().filter(|peer| **peer / 5 == id / 5).count();
                assert!(ids.contains(&id) || peer_count == 2, "node {id} is not in {ids:?}");
            }
        }
    }

    #[test]
    fn inherited_exclusions_end_one_at_a_time_and_yield_to_an_urgent_one() {
        let mut map = build_map(10);
        map.policy.slow_nodes = [0, 1, 5, 6].map(NodeId).into();
        let exclusions =
            list_exclusions_in_map(map, 400, &[], |_, id| if id == 2 { 5000 } else { 100 });
        assert!(exclusions[3].contains(&2), "{:?}", exclusions[3]);
        assert_eq!(count_changes(&exclusions[3..120]), 0);
        assert!(count_changes(&exclusions[3..240]) <= 1 && exclusions[399] == [2]);
    }

    #[test]
    fn node_on_a_shared_machine_needs_a_longer_delay() {
        for (microseconds, expected_ids) in [(15_000, &[][..]), (40_000, &[9])] {
            let exclusions =
                list_exclusions(30, &[], |_, id| if id == 9 { microseconds } else { 100 });
            assert_eq!(exclusions[29], expected_ids);
        }
    }

    #[test]
    fn bursts_of_the_whole_tier_exclude_no_node() {
        let get_microseconds = |period: u32, _| if period % 4 < 2 { 100 } else { 20_000 };
        assert!(list_exclusions(100, &[], get_microseconds).concat().is_empty());
    }
}
