//! Finds nodes that answer clients much more slowly than their peers do.
//!
//! A node sees neither its lost packets nor its delayed ones, and its queue does not tell a slow node
//! from a saturated tier (journal/tail-latency.md). What it can measure itself is in `starved_nodes`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::latency::{LatencyClass, MAX_REPORTED_LATENCY_COUNT, NodeLatency};
use stripefold_protocol::{ClusterMap, NodeId, NodeKind};

/// All clients together send one report per this time.
const REPORT_SPACING: Duration = Duration::from_micros(2500);
const MAX_REPORT_PAUSE: Duration = Duration::from_secs(30);
const WINDOW_DURATION: Duration = Duration::from_millis(1500);
const MAX_SAMPLE_COUNT: usize = 1 << 16;
/// A request is late from this multiple of the median node's p90 on.
const LATE_FACTOR: u32 = 3;
const MIN_LATE_LATENCY: Duration = Duration::from_millis(10);
/// A node is slow if one request in this many is late, in the window and in several of its periods.
/// The requests that a single stall delays complete together, within two periods.
const REQUESTS_PER_LATE_REQUEST: usize = 16;
const PERIOD_DURATION: Duration = Duration::from_millis(250);
const MIN_LATE_PERIOD_COUNT: usize = 3;
const MIN_SAMPLE_COUNT: usize = 5;
const MIN_NODE_COUNT: usize = 3;
/// A node with more requests than this multiple of the median has a hot shard or file, which would be
/// as slow on another node.
const MAX_REQUEST_FACTOR: usize = 3;
const STORAGE_CLASSES: [LatencyClass; 2] = [LatencyClass::ShortRead, LatencyClass::ShortWrite];
/// With fewer ordinary samples, the storage tier is saturated.
const MIN_SAMPLES_PER_CONGESTED_SAMPLE: usize = 8;
const METADATA_NODES_PER_EXCLUSION: usize = 6;
/// Lets the backlog of the last leadership transfers pass.
const METADATA_EXCLUSION_SPACING: Duration = Duration::from_secs(3);
/// Lets the backlog of an overload pass.
const OVERLOAD_RECOVERY_DURATION: Duration = Duration::from_secs(5);
/// No metadata node is excluded for this long after an exclusion has overloaded another.
const HARMFUL_EXCLUSION_PAUSE: Duration = Duration::from_secs(60);
/// An excluded node has no samples, so it returns after a time. That time doubles whenever the node
/// is slow again soon after its return.
const MIN_EXCLUSION_DURATION: Duration = Duration::from_secs(60);
const MAX_EXCLUSION_DURATION: Duration = Duration::from_secs(32 * 60);
const HALF_LIVES_PER_EXCLUSION: f64 = 12.0;
/// A successor can be overloaded until the leaders are balanced again. Its exclusion must not return
/// the shards to the node that caused that.
const MIN_METADATA_EXCLUSION_AGE: Duration = Duration::from_secs(10);
/// A metadata node is *starved* if its p75 has this value, and this multiple of the median node's p90,
/// for this long. A transfer then costs its clients little, even if the cause turns out to be load.
const MIN_STARVED_LATENCY: Duration = Duration::from_millis(500);
const STARVED_FACTOR: u32 = 10;
const MIN_STARVATION_DURATION: Duration = Duration::from_secs(3);
/// Keeps the exclusions of starved nodes from following a hot shard quickly.
const STARVED_EXCLUSION_SPACING: Duration = Duration::from_secs(30);
/// Assumed for the exclusions of an earlier controller leader.
const INHERITED_LATENCY: Duration = Duration::from_millis(50);

pub struct SlowNodes {
    /// With their arrival times, oldest first.
    samples: VecDeque<(Instant, NodeLatency)>,
    next_report_time: Instant,
    /// No metadata node is excluded before then.
    overload_end: Instant,
    /// The last exclusion of each node.
    exclusions: BTreeMap<NodeId, Exclusion>,
    /// Since when each metadata node has had the latency of a starved one.
    starvation_starts: BTreeMap<NodeId, Instant>,
    next_starved_exclusion_time: Instant,
}

#[derive(Clone, Copy)]
struct Exclusion {
    end: Instant,
    duration: Duration,
    /// The median of the late requests that caused it.
    latency: Duration,
}

impl Exclusion {
    fn get_age(&self, now: Instant) -> Duration {
        self.duration.saturating_sub(self.end - now)
    }

    /// The node may have recovered, so its latency decays until another slow node can replace it.
    /// Two nodes that stay slow replace each other at doubling intervals.
    fn estimate_latency(&self, now: Instant) -> Duration {
        let elapsed_share = self.get_age(now).div_duration_f64(self.duration);
        self.latency.div_f64((HALF_LIVES_PER_EXCLUSION * elapsed_share).exp2())
    }
}

/// The latency and the period index of each request to one node, in ascending order.
type NodeSamples = Vec<(Duration, u32)>;

impl SlowNodes {
    /// Continues the exclusions of an earlier controller leader.
    pub fn new(excluded_ids: &BTreeSet<NodeId>, now: Instant) -> Self {
        let duration = MIN_EXCLUSION_DURATION;
        let exclusion = Exclusion { end: now + duration, duration, latency: INHERITED_LATENCY };
        let exclusions = excluded_ids.iter().map(|id| (*id, exclusion)).collect();
        Self {
            samples: VecDeque::new(),
            next_report_time: now,
            overload_end: now,
            exclusions,
            starvation_starts: BTreeMap::new(),
            next_starved_exclusion_time: now,
        }
    }

    /// Returns the pause before the client's next report.
    pub fn record_report(&mut self, samples: Vec<NodeLatency>, now: Instant) -> Duration {
        let count = MAX_REPORTED_LATENCY_COUNT.min(MAX_SAMPLE_COUNT - self.samples.len());
        self.samples.extend(samples.into_iter().take(count).map(|sample| (now, sample)));
        let pause = (self.next_report_time - now).min(MAX_REPORT_PAUSE);
        self.next_report_time = now + pause + REPORT_SPACING;
        pause
    }

    /// Returns the nodes that are excluded from now on.
    pub fn update_exclusions(&mut self, map: &ClusterMap, now: Instant) -> BTreeSet<NodeId> {
        while self.samples.pop_front_if(|(time, _)| now - *time >= WINDOW_DURATION).is_some() {}
        self.exclusions.retain(|id, exclusion| {
            now - exclusion.end < exclusion.duration
                && map.nodes.get(id).is_some_and(|node| node.is_up)
        });
        let mut classes = BTreeMap::<LatencyClass, BTreeMap<NodeId, NodeSamples>>::new();
        for (time, NodeLatency { node, class, latency, .. }) in &self.samples {
            let period = (now - *time).div_duration_f32(PERIOD_DURATION) as u32;
            classes.entry(*class).or_default().entry(*node).or_default().push((*latency, period));
        }
        if classes.get(&LatencyClass::Mutation).is_some_and(|nodes| self.is_overloaded(map, nodes))
        {
            self.overload_end = self.overload_end.max(now + OVERLOAD_RECOVERY_DURATION);
        }
        if self.is_storage_saturated() {
            classes.retain(|class, _| !STORAGE_CLASSES.contains(class));
        }
        classes.remove(&LatencyClass::Queued);
        classes.retain(|_, nodes| is_representative(map, nodes));
        for nodes in classes.values_mut() {
            nodes.retain(|_, samples| samples.len() >= MIN_SAMPLE_COUNT);
            nodes.values_mut().for_each(|samples| samples.sort_unstable());
        }
        classes.retain(|_, nodes| nodes.len() >= MIN_NODE_COUNT);
        self.exclude_starved_node(map, &classes, now);
        let mutation_p90 = classes.get(&LatencyClass::Mutation).map(compute_typical_p90);
        for (class, nodes) in &classes {
            // Under load, queries queue on the busiest nodes first. While they are faster than two
            // ordinary mutations, that costs less than the capacity that an exclusion removes.
            let min_latency = mutation_p90.filter(|_| *class == LatencyClass::Query);
            for slow_node in find_slow_nodes(nodes, 2 * min_latency.unwrap_or_default()) {
                self.exclude_slow_node(map, slow_node, now);
            }
        }
        self.exclusions
            .iter()
            .filter(|(_, exclusion)| now < exclusion.end)
            .map(|(id, _)| *id)
            .collect()
    }

    /// An exclusion would then only add the bytes of decoding.
    fn is_storage_saturated(&self) -> bool {
        let samples = || self.samples.iter().map(|(_, sample)| sample);
        let congested =
            samples().filter(|sample| sample.class == LatencyClass::Queued && sample.is_congested);
        let ordinary = samples().filter(|sample| STORAGE_CLASSES.contains(&sample.class));
        MIN_SAMPLES_PER_CONGESTED_SAMPLE * congested.count() > ordinary.count()
    }

    /// True if the load explains the congestion: much of the tier has it, or a hot shard does.
    /// Moving leaders would then only move the queue.
    fn is_overloaded(&self, map: &ClusterMap, nodes: &BTreeMap<NodeId, NodeSamples>) -> bool {
        let mut congested_counts = BTreeMap::<NodeId, usize>::new();
        for (_, sample) in &self.samples {
            if sample.is_congested && sample.class == LatencyClass::Mutation {
                *congested_counts.entry(sample.node).or_default() += 1;
            }
        }
        congested_counts.retain(|id, count| 2 * *count > nodes[id].len());
        let median_count = compute_median(nodes.values().map(Vec::len));
        let is_hot = |id| {
            nodes[id].len() > MAX_REQUEST_FACTOR * median_count || !is_representative(map, nodes)
        };
        congested_counts.len() >= nodes.len().div_ceil(4).max(2)
            || congested_counts.keys().any(is_hot)
    }

    /// Returns those of `ids` that were much faster than a node that now has a part of their load.
    fn end_harmful_exclusions(&mut self, ids: Vec<NodeId>, latency: Duration, now: Instant) {
        for (id, exclusion) in self.exclusions.iter_mut().filter(|(id, _)| ids.contains(id)) {
            if exclusion.latency < latency / 2
                && exclusion.get_age(now) >= METADATA_EXCLUSION_SPACING
            {
                tracing::info!(node = %id, ?latency, "using a slow node again during an overload");
                exclusion.end = now;
                self.overload_end = now + HARMFUL_EXCLUSION_PAUSE;
            }
        }
    }

    /// Ignores the node's load and an overload of others, because no sample tells whether a hot shard
    /// would be as slow on another machine.
    fn exclude_starved_node(
        &mut self,
        map: &ClusterMap,
        classes: &BTreeMap<LatencyClass, BTreeMap<NodeId, NodeSamples>>,
        now: Instant,
    ) {
        let mut latencies = BTreeMap::new();
        for (_, nodes) in classes.iter().filter(|(class, _)| !STORAGE_CLASSES.contains(class)) {
            let threshold =
                compute_typical_p90(nodes).saturating_mul(STARVED_FACTOR).max(MIN_STARVED_LATENCY);
            for (id, samples) in nodes {
                let p75 = samples[samples.len() * 3 / 4].0;
                // The window still shows a stall that has ended.
                if p75 >= threshold
                    && samples.iter().any(|(latency, period)| *latency >= threshold && *period < 2)
                {
                    latencies.insert(*id, p75);
                }
            }
        }
        latencies.retain(|id, _| !self.is_excluded(*id, now));
        let get_start = |id| self.starvation_starts.get(id).copied().unwrap_or(now);
        self.starvation_starts = latencies.keys().map(|id| (*id, get_start(id))).collect();
        latencies.retain(|id, _| now - self.starvation_starts[id] >= MIN_STARVATION_DURATION);
        if let Some((id, latency)) = latencies.into_iter().max_by_key(|(_, latency)| *latency)
            && now >= self.next_starved_exclusion_time
        {
            self.exclude_node(map, id, latency, now);
            if self.is_excluded(id, now) {
                self.next_starved_exclusion_time = now + STARVED_EXCLUSION_SPACING;
            }
        }
    }

    fn is_excluded(&self, id: NodeId, now: Instant) -> bool {
        self.exclusions.get(&id).is_some_and(|exclusion| now < exclusion.end)
    }

    fn exclude_slow_node(&mut self, map: &ClusterMap, slow_node: SlowNode, now: Instant) {
        let SlowNode { id, latency, has_extra_load } = slow_node;
        let is_metadata = |id: &NodeId| {
            map.nodes.get(id).is_some_and(|node| node.kind == NodeKind::Metadata && node.is_up)
        };
        // The new leaders of an excluded node's shards would otherwise be excluded in turn.
        if is_metadata(&id) && !self.is_excluded(id, now) {
            // Only `starved_nodes` exceeds the limit. A latency must neither displace its exclusions
            // nor end those that a new controller leader has inherited.
            if !list_excess_exclusions(map).is_empty() {
                return;
            }
            let peer_ids = self.exclusions.keys().copied().filter(is_metadata);
            let peer_ids = Vec::from_iter(peer_ids.filter(|peer| self.is_excluded(*peer, now)));
            let has_excluded_peer = !peer_ids.is_empty()
                || map.policy.slow_nodes.iter().any(|peer| *peer != id && is_metadata(peer));
            if has_extra_load && has_excluded_peer {
                return self.end_harmful_exclusions(peer_ids, latency, now);
            }
            let is_recent = |peer| self.exclusions[peer].get_age(now) < METADATA_EXCLUSION_SPACING;
            if now < self.overload_end || peer_ids.iter().any(is_recent) {
                return;
            }
        }
        self.exclude_node(map, id, latency, now);
    }

    fn exclude_node(&mut self, map: &ClusterMap, id: NodeId, latency: Duration, now: Instant) {
        let Some(node) = map.nodes.get(&id).filter(|node| node.is_up) else { return };
        let duration = match self.exclusions.get(&id) {
            Some(previous) if now < previous.end => return,
            Some(previous) => MAX_EXCLUSION_DURATION.min(2 * previous.duration),
            None => MIN_EXCLUSION_DURATION,
        };
        let peers = map.nodes.values().filter(|peer| peer.kind == node.kind && peer.is_up);
        let limit = match node.kind {
            NodeKind::Metadata => peers.clone().count().div_ceil(METADATA_NODES_PER_EXCLUSION),
            // A smaller cluster would have to write narrower stripes.
            NodeKind::Storage => peers.clone().count() / 8,
        };
        let excluded_peers = peers.filter_map(|peer| {
            let exclusion =
                self.exclusions.get(&peer.id).filter(|exclusion| now < exclusion.end)?;
            Some((exclusion.estimate_latency(now), peer.id))
        });
        if excluded_peers.clone().count() >= limit {
            // A slightly slow node must not keep a much slower one in service.
            let is_replaceable = |(_, peer): &(_, NodeId)| {
                node.kind == NodeKind::Storage
                    || self.exclusions[peer].get_age(now) >= MIN_METADATA_EXCLUSION_AGE
            };
            let fastest = excluded_peers
                .filter(is_replaceable)
                .min()
                .filter(|fastest| fastest.0 < latency / 2);
            let Some((_, fastest_id)) = fastest else { return };
            self.exclusions.entry(fastest_id).and_modify(|exclusion| exclusion.end = now);
        }
        self.exclusions.insert(id, Exclusion { end: now + duration, duration, latency });
        tracing::warn!(node = ?node.name, ?latency, ?duration, "excluding a slow node");
    }
}

/// Returns all excluded metadata nodes if they exceed the limit for latencies, and otherwise none.
pub(super) fn list_excess_exclusions(map: &ClusterMap) -> BTreeSet<NodeId> {
    let tier = map.nodes.values().filter(|node| node.kind == NodeKind::Metadata && node.is_up);
    let limit = tier.clone().count().div_ceil(METADATA_NODES_PER_EXCLUSION);
    let ids = tier.map(|node| node.id).filter(|id| map.policy.slow_nodes.contains(id));
    Some(BTreeSet::from_iter(ids)).filter(|ids| ids.len() > limit).unwrap_or_default()
}

/// If most metadata nodes get no requests, the others have hot shards, however even their counts are.
fn is_representative(map: &ClusterMap, nodes: &BTreeMap<NodeId, NodeSamples>) -> bool {
    let tier = map.nodes.values().filter(|node| node.kind == NodeKind::Metadata && node.is_up);
    let sampled_count = tier.clone().filter(|node| nodes.contains_key(&node.id)).count();
    sampled_count == 0 || 2 * sampled_count > tier.count()
}

struct SlowNode {
    id: NodeId,
    /// The median of its late requests.
    latency: Duration,
    /// It has more requests than the median node, beyond what chance explains, and no other node
    /// answers as many in time.
    has_extra_load: bool,
}

fn compute_typical_p90(nodes: &BTreeMap<NodeId, NodeSamples>) -> Duration {
    compute_median(nodes.values().map(|samples| samples[samples.len() * 9 / 10].0))
}

fn find_slow_nodes(nodes: &BTreeMap<NodeId, NodeSamples>, min_latency: Duration) -> Vec<SlowNode> {
    let threshold = compute_typical_p90(nodes).saturating_mul(LATE_FACTOR);
    let threshold = threshold.max(MIN_LATE_LATENCY).max(min_latency);
    let median_count = compute_median(nodes.values().map(Vec::len));
    let count_samples = |samples: &[(Duration, u32)], period: u32| {
        samples.iter().filter(|sample| sample.1 == period).count()
    };
    let median_period_counts: Vec<_> = (0..=WINDOW_DURATION.div_duration_f32(PERIOD_DURATION)
        as u32)
        .map(|period| compute_median(nodes.values().map(|samples| count_samples(samples, period))))
        .collect();
    let judge_node = |(&id, samples): (&NodeId, &NodeSamples)| {
        let late_samples = &samples[samples.partition_point(|(latency, _)| *latency < threshold)..];
        // A directory is hot only until it splits, which can be a part of the window.
        let is_period_late = |&period: &u32| {
            let count = count_samples(samples, period);
            let typical_count = median_period_counts[period as usize].max(MIN_SAMPLE_COUNT);
            count_samples(late_samples, period) * REQUESTS_PER_LATE_REQUEST >= count
                && count <= MAX_REQUEST_FACTOR * typical_count
        };
        let periods: BTreeSet<_> = late_samples.iter().map(|(_, period)| *period).collect();
        let is_slow = samples.len() <= MAX_REQUEST_FACTOR * median_count
            && late_samples.len()
                >= MIN_SAMPLE_COUNT.max(samples.len() / REQUESTS_PER_LATE_REQUEST)
            && periods.into_iter().filter(is_period_late).count() >= MIN_LATE_PERIOD_COUNT;
        let exceeds = |count: usize| samples.len() > count * 9 / 8 + 3 * count.isqrt();
        let is_fast_peer =
            |peer: &NodeSamples| !exceeds(peer.len()) && peer[peer.len() * 9 / 10].0 < threshold;
        let has_extra_load = is_slow && exceeds(median_count) && !nodes.values().any(is_fast_peer);
        is_slow.then(|| SlowNode {
            id,
            latency: late_samples[late_samples.len() / 2].0,
            has_extra_load,
        })
    };
    nodes.iter().filter_map(judge_node).collect()
}

pub(super) fn compute_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<_> = values.collect();
    let index = values.len() / 2;
    *values.select_nth_unstable(index).1
}

#[cfg(test)]
pub(super) mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::messages::NodeDescription;

    /// Requests per period, and their latency in milliseconds.
    type Load = (usize, u64);
    const NORMAL: Load = (10, 20);
    const CONGESTED: Load = (10, 50);
    const SLOW: Load = (10, 400);

    pub fn build_map(node_count: usize) -> ClusterMap {
        let mut map = ClusterMap::default();
        for id in (0..node_count as u64).map(NodeId) {
            let (name, address, failure_domain) = Default::default();
            let node =
                NodeDescription { id, kind: NodeKind::Metadata, name, address, failure_domain };
            map.nodes.insert(id, Arc::new(node.into_node()));
        }
        map
    }

    /// Returns the indexes of the excluded nodes in each period.
    fn list_exclusions(period_count: u32, get_loads: impl Fn(u32) -> Vec<Load>) -> Vec<Vec<u64>> {
        list_exclusions_in_map(build_map(get_loads(0).len()), period_count, get_loads)
    }

    /// Starts with the exclusions of `map`, as a new controller leader does.
    fn list_exclusions_in_map(
        map: ClusterMap,
        period_count: u32,
        get_loads: impl Fn(u32) -> Vec<Load>,
    ) -> Vec<Vec<u64>> {
        let mut excluded_ids = map.policy.slow_nodes.clone();
        let mut slow_nodes = SlowNodes::new(&excluded_ids, Instant::default());
        let run_period = |period| {
            let now = Instant(PERIOD_DURATION * period);
            for (&node, (count, milliseconds)) in map.nodes.keys().zip(get_loads(period)) {
                let latency = Duration::from_millis(milliseconds);
                let sample = NodeLatency {
                    node,
                    class: LatencyClass::Mutation,
                    latency,
                    is_congested: milliseconds == CONGESTED.1,
                };
                if !excluded_ids.contains(&node) {
                    slow_nodes.record_report(vec![sample; count], now);
                }
            }
            excluded_ids = slow_nodes.update_exclusions(&map, now);
            excluded_ids.iter().map(|id| id.0).collect()
        };
        (0..period_count).map(run_period).collect()
    }

    #[test]
    fn exclusion_of_a_node_that_stays_slow_doubles() {
        let exclusions = list_exclusions(4 * 430, |_| vec![NORMAL, NORMAL, SLOW]);
        let (excluded_runs, detection_runs): (Vec<_>, Vec<_>) =
            exclusions.chunk_by(|left, right| left == right).take(6).partition(|run| run[0] == [2]);
        assert_eq!(Vec::from_iter(excluded_runs.iter().map(|run| run.len() / 4)), [60, 120, 240]);
        assert_eq!(Vec::from_iter(detection_runs.iter().map(|run| run.len())), [2, 3, 3]);
    }

    #[test]
    fn saturation_hot_shards_and_short_stalls_exclude_no_node() {
        for loads in [[SLOW; 3], [NORMAL, NORMAL, (40, 400)], [(10, 1), (10, 1), (10, 8)]] {
            assert!(list_exclusions(40, |_| loads.to_vec()).concat().is_empty(), "{loads:?}");
        }
        let get_loads = |period| vec![NORMAL, NORMAL, if period % 8 < 6 { NORMAL } else { SLOW }];
        assert!(list_exclusions(40, get_loads).concat().is_empty());
    }

    #[test]
    fn shard_that_is_hot_until_its_directory_splits_excludes_no_node() {
        let get_loads = |period| match period {
            ..3 => vec![(5, 20), (5, 20), (20, 400)],
            _ => vec![(30, 20); 3],
        };
        assert!(list_exclusions(12, get_loads).concat().is_empty());
    }

    #[test]
    fn queries_are_late_only_if_they_are_slower_than_two_ordinary_mutations() {
        for (query_milliseconds, expected_count) in [(50, 0), (80, 1)] {
            let mut slow_nodes = SlowNodes::new(&BTreeSet::new(), Instant::default());
            let mut samples = Vec::new();
            for (class, latencies) in [
                (LatencyClass::Mutation, [30; 3]),
                (LatencyClass::Query, [5, 5, query_milliseconds]),
            ] {
                for (node, milliseconds) in (0..).map(NodeId).zip(latencies) {
                    let latency = Duration::from_millis(milliseconds);
                    samples.push(NodeLatency { node, class, latency, is_congested: false });
                }
            }
            for period in 0..6 {
                slow_nodes.record_report(samples.clone(), Instant(PERIOD_DURATION * period));
            }
            let ids = slow_nodes.update_exclusions(&build_map(3), Instant(PERIOD_DURATION * 5));
            assert_eq!(ids.len(), expected_count);
        }
    }

    #[test]
    fn only_the_slowest_node_in_six_is_excluded() {
        let get_loads = |period| {
            let last = if period < 20 { NORMAL } else { (10, 2000) };
            [vec![NORMAL; 5], vec![(10, 300), SLOW, last]].concat()
        };
        let exclusions = list_exclusions(80, get_loads);
        assert_eq!(exclusions[39], [5, 6]);
        assert!(exclusions[60..].iter().all(|ids| ids.len() == 2 && ids.contains(&7)));
    }

    #[test]
    fn a_slow_node_replaces_an_old_exclusion_with_a_higher_latency() {
        let get_loads = |period| match period {
            ..72 => vec![NORMAL, NORMAL, NORMAL, SLOW, NORMAL],
            _ => vec![NORMAL, NORMAL, NORMAL, NORMAL, (10, 100)],
        };
        let exclusions = list_exclusions(80, get_loads);
        assert!(exclusions[71] == [3] && exclusions[75..].iter().all(|ids| *ids == [4]));
    }

    #[test]
    fn two_nodes_that_stay_slow_rarely_replace_each_other() {
        let exclusions = list_exclusions(4 * 900, |_| vec![NORMAL, NORMAL, NORMAL, SLOW, SLOW]);
        let run_count = exclusions[4 * 420..].chunk_by(|left, right| left == right).count();
        assert!(run_count <= 8, "{run_count} exclusions in 8 minutes");
    }

    #[test]
    fn a_node_that_has_received_the_load_of_an_excluded_one_stays() {
        let get_loads = |period| {
            [vec![NORMAL; 6], vec![SLOW, if period < 4 { NORMAL } else { (20, 400) }]].concat()
        };
        assert_eq!(list_exclusions(40, get_loads)[39], [6]);
    }

    #[test]
    fn exclusion_ends_if_it_overloads_another_node() {
        let get_loads = |period| {
            let successor = if (20..30).contains(&period) { (20, 2000) } else { NORMAL };
            [vec![NORMAL; 6], vec![SLOW, successor]].concat()
        };
        let exclusions = list_exclusions(200, get_loads);
        assert!(exclusions[19] == [6] && exclusions[30..].concat().is_empty(), "{exclusions:?}");
    }

    #[test]
    fn latency_ends_no_inherited_exclusion_of_starved_nodes() {
        for load in [SLOW, (20, 400)] {
            let mut map = build_map(12);
            map.policy.slow_nodes = (0..3).map(NodeId).collect();
            let get_loads = |_| [vec![NORMAL; 11], vec![load]].concat();
            let exclusions = list_exclusions_in_map(map, 200, get_loads);
            assert!(exclusions.iter().all(|ids| *ids == [0, 1, 2]), "{exclusions:?}");
        }
    }

    #[test]
    fn slow_successor_is_excluded_if_another_successor_is_fast() {
        let get_loads = |period| {
            let successors = if period < 20 { [NORMAL; 2] } else { [(20, 20), (20, 2000)] };
            [&[NORMAL; 6][..], &[SLOW], &successors].concat()
        };
        let exclusions = list_exclusions(60, get_loads);
        assert!(exclusions[19] == [6] && exclusions[24..].iter().all(|ids| *ids == [6, 8]));
    }

    #[test]
    fn starved_node_is_excluded_despite_its_load_and_an_overload() {
        for loads in [[CONGESTED, CONGESTED, (10, 800)], [NORMAL, NORMAL, (80, 800)]] {
            let exclusions = list_exclusions(20, |_| [&[NORMAL; 4][..], &loads].concat());
            assert!(
                exclusions[..12].concat().is_empty() && exclusions[14] == [6],
                "{exclusions:?}"
            );
        }
    }

    #[test]
    fn exclusions_follow_a_hot_shard_at_most_every_30_s() {
        let get_loads = |period| {
            let mut loads = vec![NORMAL; 12];
            loads[usize::from(period > 12)] = (80, 800);
            loads
        };
        let exclusions = list_exclusions(140, get_loads);
        assert!(exclusions[12..132].iter().all(|ids| *ids == [0]) && exclusions[132] == [0, 1]);
    }

    #[test]
    fn no_node_is_excluded_until_an_overload_has_passed() {
        let get_loads = |period| {
            let busy = if period < 20 { CONGESTED } else { NORMAL };
            vec![NORMAL, NORMAL, NORMAL, CONGESTED, busy, SLOW]
        };
        let exclusions = list_exclusions(48, get_loads);
        assert!(exclusions[..40].concat().is_empty() && exclusions[47] == [5]);
    }

    #[test]
    fn pauses_spread_the_reports_of_many_clients() {
        let mut slow_nodes = SlowNodes::new(&BTreeSet::new(), Instant::default());
        let pauses = (0..=2000).map(|_| slow_nodes.record_report(Vec::new(), Instant::default()));
        assert_eq!(pauses.max(), Some(Duration::from_secs(5)));
    }
}
