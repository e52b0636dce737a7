//! Finds metadata nodes that commit much more slowly than their peers.
//!
//! Each client of a split directory uses every shard, so one slow leader delays all of them. A
//! leader's own queue does not tell a slow node from a saturated tier (journal/scale.md).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::NodeId;
use stripefold_raft::ProposalTotals;

const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(900);
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(3);
/// Proposals per second below which a mean latency is noise.
const MIN_RATE: f64 = 20.0;
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(10);
const SLOW_LATENCY_FACTOR: u32 = 4;
/// A node with more proposals has a hot shard, which would be as slow on another node.
const MAX_RATE_FACTOR: f64 = 1.25;
/// A node is excluded once its slow samples outnumber its normal ones by this many.
const SLOW_SAMPLE_COUNT: u32 = 3;
/// The other nodes lead the shards of at most one in this many.
const NODES_PER_SLOW_NODE: usize = 4;
/// Only a leader has a latency, so a node gets its shards back after a time. That time doubles
/// whenever the node is slow again within the maximum.
const MIN_EXCLUSION_DURATION: Duration = Duration::from_secs(60);
const MAX_EXCLUSION_DURATION: Duration = Duration::from_secs(32 * 60);

#[derive(Default)]
pub struct SlowNodes(BTreeMap<NodeId, History>);

struct History {
    /// The end of the last sample, and the totals at that time.
    time: Instant,
    totals: ProposalTotals,
    sample: Option<Sample>,
    slow_sample_count: u32,
    /// The end and the duration of the last exclusion.
    exclusion: Option<(Instant, Duration)>,
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    rate: f64,
    latency: Duration,
}

impl SlowNodes {
    /// The nodes that should lead no shard.
    pub fn list_excluded(&self, now: Instant) -> BTreeSet<NodeId> {
        let is_excluded = |history: &History| history.exclusion.is_some_and(|(end, _)| now < end);
        self.0.iter().filter(|(_, history)| is_excluded(history)).map(|(id, _)| *id).collect()
    }

    pub fn record_totals(&mut self, id: NodeId, totals: ProposalTotals, now: Instant) {
        let peer_sample = self.compute_peer_median(id, now);
        let excluded_ids = self.list_excluded(now);
        let node_count = self.iterate_recent(now).count();
        let can_exclude = excluded_ids.len() < node_count.div_ceil(NODES_PER_SLOW_NODE)
            && !excluded_ids.contains(&id);
        let first =
            History { time: now, totals, sample: None, slow_sample_count: 0, exclusion: None };
        let history = self.0.entry(id).or_insert(first);
        if now - history.time < MIN_SAMPLE_DURATION {
            return;
        }
        history.finish_sample(totals, now);
        tracing::debug!(node = %id, ?history.sample, ?peer_sample, "compared a commit latency");
        // A slow node loses elections and has no samples until it regains its shards.
        let Some((own, peers)) = history.sample.zip(peer_sample) else { return };
        let is_slow =
            own.latency >= MIN_SLOW_LATENCY.max(peers.latency.saturating_mul(SLOW_LATENCY_FACTOR));
        history.slow_sample_count = match is_slow {
            // Rates also differ by chance, so this sample is no evidence either way.
            true if own.rate > peers.rate * MAX_RATE_FACTOR => history.slow_sample_count,
            true => SLOW_SAMPLE_COUNT.min(history.slow_sample_count + 1),
            false => history.slow_sample_count.saturating_sub(1),
        };
        if history.slow_sample_count == SLOW_SAMPLE_COUNT && can_exclude {
            history.slow_sample_count = 0;
            let duration = match history.exclusion {
                Some((end, duration)) if now - end < MAX_EXCLUSION_DURATION => {
                    MAX_EXCLUSION_DURATION.min(2 * duration)
                }
                _ => MIN_EXCLUSION_DURATION,
            };
            history.exclusion = Some((now + duration, duration));
            tracing::warn!(node = %id, ?duration, "moving the shard leaders off a slow node");
        }
    }

    fn iterate_recent(&self, now: Instant) -> impl Iterator<Item = (&NodeId, &History)> {
        self.0.iter().filter(move |(_, history)| now - history.time < MAX_SAMPLE_AGE)
    }

    /// Returns `None` with fewer than two active peers.
    fn compute_peer_median(&self, id: NodeId, now: Instant) -> Option<Sample> {
        let peers = self.iterate_recent(now).filter(|(other, _)| **other != id);
        let samples = peers.filter_map(|(_, history)| history.sample);
        let (mut rates, mut latencies): (Vec<_>, Vec<_>) =
            samples.map(|sample| (sample.rate, sample.latency)).unzip();
        rates.sort_by(f64::total_cmp);
        latencies.sort();
        let index = rates.len() / 2;
        (index > 0).then(|| Sample { rate: rates[index], latency: latencies[index] })
    }
}

impl History {
    /// Totals that a restart has reset give no sample.
    fn finish_sample(&mut self, totals: ProposalTotals, now: Instant) {
        let count = totals.count.saturating_sub(self.totals.count) as f64;
        let rate = count / (now - self.time).as_secs_f64();
        let latency_sum = totals.latency_sum.saturating_sub(self.totals.latency_sum);
        self.sample =
            (rate >= MIN_RATE).then(|| Sample { rate, latency: latency_sum.div_f64(count) });
        (self.time, self.totals) = (now, totals);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Proposals per second, and their latency in milliseconds.
    type Load = (u32, u64);
    const NORMAL: Load = (1000, 20);
    const SLOW: Load = (1000, 400);

    /// Returns the number of excluded nodes in each second.
    fn count_exclusions(second_count: u64, get_loads: impl Fn(u64) -> Vec<Load>) -> Vec<usize> {
        let (mut slow_nodes, mut totals) = (SlowNodes::default(), [ProposalTotals::default(); 16]);
        let run_second = |second| {
            let now = Instant(Duration::from_secs(second));
            for (index, (count, milliseconds)) in get_loads(second).into_iter().enumerate() {
                let id = NodeId(index as u64);
                if !slow_nodes.list_excluded(now).contains(&id) {
                    totals[index].count += u64::from(count);
                    totals[index].latency_sum += Duration::from_millis(milliseconds) * count;
                }
                slow_nodes.record_totals(id, totals[index], now);
            }
            slow_nodes.list_excluded(now).len()
        };
        (0..second_count).map(run_second).collect()
    }

    #[test]
    fn exclusion_of_a_node_that_stays_slow_doubles() {
        let counts = count_exclusions(428, |_| vec![NORMAL, NORMAL, SLOW]);
        let periods = counts.chunk_by(|left, right| left == right);
        let durations: Vec<_> = periods.filter(|period| period[0] == 1).map(<[_]>::len).collect();
        assert_eq!(durations, [60, 120, 240]);
    }

    #[test]
    fn saturation_hot_shards_and_short_stalls_exclude_no_node() {
        for loads in [[SLOW; 3], [NORMAL, NORMAL, (2000, 400)], [(1000, 1), (1000, 1), (1000, 8)]] {
            assert_eq!(count_exclusions(20, |_| loads.to_vec()), [0; 20], "{loads:?}");
        }
        let get_loads = |second| vec![NORMAL, NORMAL, if second % 4 < 2 { NORMAL } else { SLOW }];
        assert_eq!(count_exclusions(20, get_loads), [0; 20]);
    }

    #[test]
    fn a_slow_node_with_a_varying_rate_is_excluded() {
        let get_loads = |second| vec![NORMAL, NORMAL, (800 + 600 * (second as u32 % 2), 400)];
        assert_eq!(count_exclusions(8, get_loads).last(), Some(&1));
    }

    #[test]
    fn at_most_one_node_in_four_is_excluded() {
        let counts = count_exclusions(20, |_| [vec![NORMAL; 11], vec![SLOW; 5]].concat());
        assert_eq!(counts.iter().max(), Some(&4));
    }
}
