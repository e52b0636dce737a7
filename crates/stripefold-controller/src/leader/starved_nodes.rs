//! Finds metadata nodes whose machines wake their threads much later than the others do.
//!
//! That needs no requests, so the leaders leave such a node before a burst, and no load of a shard
//! can explain it (journal/starved-leaders.md).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::{ClusterMap, Membership, NodeId, NodeKind};

use super::slow_nodes::compute_median;

/// A report's *severity* is its delay divided by the greater of this delay and this multiple of the
/// median node's.
const MIN_STARVED_DELAY: Duration = Duration::from_millis(1);
const STARVED_FACTOR: u32 = 4;
const MAX_REPORT_AGE: Duration = Duration::from_secs(3);
/// A node is starved once most of this many reports have a severity of 1. A single stall is in one.
const REPORT_COUNT: usize = 5;
/// From then on, this severity keeps it starved.
const MIN_RENEWING_SEVERITY: f64 = 0.5;
/// Its highest severity decays with this half-life, and it has recovered below the minimum.
const SEVERITY_HALF_LIFE: Duration = Duration::from_secs(15);
const MIN_SEVERITY: f64 = 0.125;
/// Limits the time from a node's recovery to its return, to 150 s.
const MAX_SEVERITY: f64 = 128.0;
/// A node replaces an excluded one only with this multiple of its severity.
const REPLACEMENT_FACTOR: f64 = 2.0;

#[derive(Default)]
pub struct StarvedNodes {
    nodes: BTreeMap<NodeId, NodeState>,
}

#[derive(Default)]
struct NodeState {
    report_time: Instant,
    delay: Duration,
    /// Of the last reports, oldest first.
    severities: VecDeque<f64>,
    /// At `report_time`.
    peak_severity: f64,
}

impl NodeState {
    /// Returns `None` unless the node is starved.
    fn get_severity(&self, now: Instant) -> Option<f64> {
        let half_life_count = (now - self.report_time).div_duration_f64(SEVERITY_HALF_LIFE);
        Some(self.peak_severity / half_life_count.exp2()).filter(|value| *value >= MIN_SEVERITY)
    }
}

impl StarvedNodes {
    pub fn record_report(&mut self, map: &ClusterMap, id: NodeId, delay: Duration, now: Instant) {
        if !map.nodes.get(&id).is_some_and(|node| node.kind == NodeKind::Metadata) {
            return;
        }
        let peers = (self.nodes.iter())
            .filter(|(peer_id, peer)| **peer_id != id && now - peer.report_time < MAX_REPORT_AGE);
        let delays = peers.map(|(_, peer)| peer.delay).chain([delay]);
        // The lower median, since half of the nodes can be starved.
        let Reverse(median_delay) = compute_median(delays.map(Reverse));
        let threshold = median_delay.saturating_mul(STARVED_FACTOR).max(MIN_STARVED_DELAY);
        let node = self.nodes.entry(id).or_default();
        node.severities.push_back(delay.div_duration_f64(threshold).min(MAX_SEVERITY));
        if node.severities.len() > REPORT_COUNT {
            node.severities.pop_front();
        }
        let mut severities = Vec::from_iter(node.severities.iter().copied());
        severities.sort_unstable_by(|left, right| right.total_cmp(left));
        let severity = severities.get(REPORT_COUNT / 2).copied().unwrap_or_default();
        node.peak_severity = match node.get_severity(now) {
            Some(peak) if severity >= MIN_RENEWING_SEVERITY => peak.max(severity),
            Some(peak) => peak,
            None if severity >= 1.0 => severity,
            None => 0.0,
        };
        (node.report_time, node.delay) = (now, delay);
    }

    /// Adds starved nodes to `excluded_ids`, the most starved first, while each of their groups keeps a
    /// majority that can lead. So no node leads over twice its share, and no quorum needs an added node.
    pub fn add_exclusions(
        &self,
        map: &ClusterMap,
        excluded_ids: &mut BTreeSet<NodeId>,
        now: Instant,
    ) {
        let is_in_service = |id: &NodeId| {
            map.nodes.get(id).is_some_and(|node| node.is_up && node.membership == Membership::In)
        };
        let rate_node = |(id, node): (&NodeId, &NodeState)| {
            let factor = if map.policy.slow_nodes.contains(id) { REPLACEMENT_FACTOR } else { 1.0 };
            Some((factor * node.get_severity(now)?, *id)).filter(|_| is_in_service(id))
        };
        let mut candidates = Vec::from_iter(self.nodes.iter().filter_map(rate_node));
        candidates.sort_by(|left, right| right.0.total_cmp(&left.0));
        for (_, id) in candidates {
            let can_lead = |peer: &&NodeId| {
                **peer != id && is_in_service(peer) && !excluded_ids.contains(peer)
            };
            let mut groups = map.raft_groups.iter().filter(|replicas| replicas.contains(&id));
            if groups.all(|replicas| 2 * replicas.iter().filter(can_lead).count() > replicas.len())
                && excluded_ids.insert(id)
                && !map.policy.slow_nodes.contains(&id)
            {
                let (name, wakeup_delay) = (&map.nodes[&id].name, self.nodes[&id].delay);
                tracing::warn!(node = ?name, ?wakeup_delay, "excluding a starved node");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::slow_nodes::tests::build_map;

    /// Two sets of five nodes have their own groups. Returns the excluded nodes after each period of
    /// 0.5 s. `get_microseconds` maps a period and a node's index to its delay.
    fn list_exclusions(
        period_count: u32,
        down_ids: &[u64],
        get_microseconds: impl Fn(u32, u64) -> u64,
    ) -> Vec<Vec<u64>> {
        let (mut map, mut starved_nodes) = (build_map(10), StarvedNodes::default());
        map.raft_groups = [0..5, 5..10].map(|ids| ids.map(NodeId).collect()).into();
        for id in down_ids {
            std::sync::Arc::make_mut(map.nodes.get_mut(&NodeId(*id)).unwrap()).is_up = false;
        }
        let run_period = |period| {
            let (now, mut ids) = (Instant(Duration::from_millis(500) * period), BTreeSet::new());
            for id in (0..10).filter(|id| !down_ids.contains(id)) {
                let delay = Duration::from_micros(get_microseconds(period, id));
                starved_nodes.record_report(&map, NodeId(id), delay, now);
            }
            starved_nodes.add_exclusions(&map, &mut ids, now);
            map.policy.slow_nodes = ids;
            map.policy.slow_nodes.iter().map(|id| id.0).collect()
        };
        (0..period_count).map(run_period).collect()
    }

    #[test]
    fn each_group_keeps_a_majority_that_can_lead() {
        let delays = [2000, 9000, 5000, 100, 100, 3000, 100, 100, 100, 100];
        for (down_ids, expected_ids) in
            [(&[][..], &[1, 2, 5][..]), (&[3], &[1, 5]), (&[6, 7], &[1, 2])]
        {
            let exclusions = list_exclusions(4, down_ids, |_, id| delays[id as usize]);
            assert_eq!(exclusions[3], expected_ids);
        }
    }

    #[test]
    fn node_near_the_threshold_stays_excluded_until_30_s_after_its_recovery() {
        let exclusions = list_exclusions(500, &[], |period, id| match (id, period) {
            (0, ..400) if (1..4).contains(&(period % 100)) => 1000,
            (0, ..400) => 500,
            _ => 100,
        });
        assert!(exclusions[4..460].iter().all(|ids| *ids == [0]) && exclusions[470].is_empty());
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

    #[test]
    fn bursts_of_the_whole_tier_exclude_no_node() {
        let get_microseconds = |period: u32, _| if period % 4 < 2 { 100 } else { 20_000 };
        assert!(list_exclusions(100, &[], get_microseconds).concat().is_empty());
    }
}
