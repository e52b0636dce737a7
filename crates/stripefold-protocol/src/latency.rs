//! The latencies that clients see, from which the controller finds slow nodes and paces rebuilds.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{NodeId, Role, define_request};

pub const MAX_REPORTED_LATENCY_COUNT: usize = 128;

/// Requests that take about equally long on all healthy nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LatencyClass {
    Mutation,
    Query,
    ShortRead,
    ShortWrite,
    /// Bytes from a storage node with a long queue. They show only that the node serves clients.
    Queued,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeLatency {
    pub node: NodeId,
    pub class: LatencyClass,
    pub latency: Duration,
    /// The node has asked its clients to send fewer packets, or the client finds the storage tier overloaded.
    pub is_congested: bool,
}

/// The requests that have just completed. Returns the pause before the client collects more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportLatencies(pub Vec<NodeLatency>);
define_request!(580, ReportLatencies => Duration, Role::ANY);

/// What the controller has learned about the clients' latencies. Storage nodes return it with their
/// next heartbeat, so that a new controller continues a rebuild at its rate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebuildBaseline {
    /// In percent of `min_rebuild_rate`.
    pub rate_percent: u32,
    /// By [class](crate::storage::LatencySample), the p99 without a rebuild, and during one at
    /// `min_rebuild_rate`.
    pub tails: BTreeMap<u8, (Duration, Option<Duration>)>,
}

/// Sample counts by bucket. Bucket `i` starts at 2^(i/8) microseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LatencyHistogram(BTreeMap<u8, u32>);

impl LatencyHistogram {
    const BUCKETS_PER_DOUBLING: f64 = 8.0;

    pub fn add_sample(&mut self, microseconds: u32) {
        self.add_count((f64::from(microseconds).log2() * Self::BUCKETS_PER_DOUBLING) as u8, 1);
    }

    pub fn add_histogram(&mut self, other: &Self) {
        other.0.iter().for_each(|(bucket, count)| self.add_count(*bucket, *count));
    }

    fn add_count(&mut self, bucket: u8, count: u32) {
        let total = self.0.entry(bucket).or_default();
        *total = total.saturating_add(count);
    }

    pub fn count_samples(&self) -> u64 {
        self.0.values().map(|count| u64::from(*count)).sum()
    }

    pub fn compute_p99(&self) -> Option<Duration> {
        let (tail_count, mut slower_count) = (self.count_samples() / 100, 0);
        let (bucket, _) = self.0.iter().rev().find(|(_, count)| {
            slower_count += u64::from(**count);
            slower_count > tail_count
        })?;
        let microseconds = (f64::from(*bucket) / Self::BUCKETS_PER_DOUBLING).exp2();
        Some(Duration::from_micros(microseconds as u64))
    }
}
