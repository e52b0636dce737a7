//! Latency histograms and the timeline of one phase.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Latencies in nanoseconds, to 1%. Stored as pairs of a value and its count.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Vec<(u64, u64)>", try_from = "Vec<(u64, u64)>")]
struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are valid"))
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies
            .0
            .iter_recorded()
            .map(|bin| (bin.value_iterated_to(), bin.count_at_value()))
            .collect()
    }
}

impl TryFrom<Vec<(u64, u64)>> for Latencies {
    type Error = hdrhistogram::RecordError;

    fn try_from(bins: Vec<(u64, u64)>) -> Result<Self, Self::Error> {
        let mut latencies = Self::default();
        bins.into_iter().try_for_each(|(value, count)| latencies.0.record_n(value, count))?;
        Ok(latencies)
    }
}

/// The operations that completed in one second of a phase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub operation_count: u64,
    pub byte_count: u64,
    pub max_latency_microseconds: u64,
    /// The longest operation, without the wait for earlier ones.
    pub longest_stall_microseconds: u64,
    /// Operation counts by latency in microseconds, rounded down by at most 6%.
    pub latency_counts: BTreeMap<u64, u64>,
    /// The same maximum by client id, for the clients that reached the stall threshold.
    pub client_stalls: BTreeMap<u64, u64>,
}

impl Second {
    fn add_latency(&mut self, microseconds: u64, count: u64) {
        let dropped_bit_count = microseconds.max(1).ilog2().saturating_sub(4);
        let bin = microseconds >> dropped_bit_count << dropped_bit_count;
        let total = self.latency_counts.entry(bin).or_default();
        *total = total.saturating_add(count);
        self.operation_count = self.operation_count.saturating_add(count);
        self.max_latency_microseconds = self.max_latency_microseconds.max(microseconds);
    }

    fn add_client_stall(&mut self, client_id: u64, microseconds: u64) {
        let longest = self.client_stalls.entry(client_id).or_default();
        *longest = microseconds.max(*longest);
    }

    fn add(&mut self, other: &Self) {
        self.byte_count = self.byte_count.saturating_add(other.byte_count);
        self.longest_stall_microseconds =
            self.longest_stall_microseconds.max(other.longest_stall_microseconds);
        other.latency_counts.iter().for_each(|(bin, count)| self.add_latency(*bin, *count));
        self.add_latency(other.max_latency_microseconds, 0);
        other.client_stalls.iter().for_each(|(id, stall)| self.add_client_stall(*id, *stall));
    }
}

pub(crate) struct CompletedOperation {
    /// From the start of the phase to the end of the operation.
    pub elapsed: Duration,
    pub latency: Duration,
    pub stall: Duration,
    /// The client's id, if `stall` has reached the stall threshold.
    pub stalled_client_id: Option<u64>,
    pub byte_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    pub operation_count: u64,
    /// Scheduled by an open loop, but never started because of its backlog.
    pub unsent_count: u64,
    pub byte_count: u64,
    pub timeline: Vec<Second>,
    latencies: Latencies,
}

impl Measurements {
    pub(crate) fn record_operation(&mut self, operation: CompletedOperation) {
        let CompletedOperation { elapsed, latency, stall, stalled_client_id, byte_count } =
            operation;
        self.operation_count += 1;
        self.byte_count += byte_count;
        self.record_latency(latency);
        let (second, stall) =
            (self.get_second(elapsed.as_secs() as usize), stall.as_micros() as u64);
        second.byte_count += byte_count;
        second.longest_stall_microseconds = second.longest_stall_microseconds.max(stall);
        second.add_latency(latency.as_micros() as u64, 1);
        stalled_client_id.into_iter().for_each(|id| second.add_client_stall(id, stall));
    }

    pub(crate) fn record_unsent(&mut self, delay: Duration) {
        self.unsent_count += 1;
        self.record_latency(delay);
    }

    fn record_latency(&mut self, latency: Duration) {
        self.latencies.0.record(latency.as_nanos() as u64).expect("the histogram grows as needed");
    }

    fn get_second(&mut self, index: usize) -> &mut Second {
        self.timeline.resize_with(self.timeline.len().max(index + 1), Second::default);
        &mut self.timeline[index]
    }

    /// The timeline of `other` starts `second_offset` seconds after this one.
    pub(crate) fn add(&mut self, other: &Self, second_offset: usize) -> Result<()> {
        self.operation_count = self.operation_count.saturating_add(other.operation_count);
        self.unsent_count = self.unsent_count.saturating_add(other.unsent_count);
        self.byte_count = self.byte_count.saturating_add(other.byte_count);
        for (index, second) in other.timeline.iter().enumerate() {
            self.get_second(second_offset + index).add(second);
        }
        Ok(self.latencies.0.add(&other.latencies.0)?)
    }

    /// The operations that completed in `seconds` of the timeline.
    pub(crate) fn select_window(&self, seconds: Range<usize>) -> Result<Self> {
        let mut total = Second::default();
        self.timeline
            .iter()
            .take(seconds.end)
            .skip(seconds.start)
            .for_each(|second| total.add(second));
        let bins =
            total.latency_counts.iter().map(|(bin, count)| (bin.saturating_mul(1000), *count));
        Ok(Self {
            operation_count: total.operation_count,
            unsent_count: 0,
            byte_count: total.byte_count,
            latencies: bins.collect::<Vec<_>>().try_into()?,
            timeline: vec![total],
        })
    }

    /// Measured from the scheduled start of each operation.
    pub fn get_latency(&self, quantile: f64) -> Duration {
        Duration::from_nanos(self.latencies.0.value_at_quantile(quantile))
    }

    pub fn get_longest_stall(&self) -> Duration {
        let stalls = self.timeline.iter().map(|second| second.longest_stall_microseconds);
        Duration::from_micros(stalls.max().unwrap_or(0))
    }

    pub fn count_stalled_clients(&self, threshold: Duration) -> usize {
        let stalls = self.timeline.iter().flat_map(|second| &second.client_stalls);
        let stalls = stalls.filter(|(_, stall)| u128::from(**stall) >= threshold.as_micros());
        stalls.map(|(client_id, _)| client_id).collect::<BTreeSet<_>>().len()
    }
}
