//! Measurements, their JSON form and their merging.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::io::{Write, stdout};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::{MergeArguments, Workload};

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
    pub max_latency_microseconds: u64,
    /// Operation counts by latency in microseconds, rounded down by at most 6%.
    pub latency_counts: BTreeMap<u64, u64>,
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
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    pub operation_count: u64,
    /// Scheduled by an open loop, but never started because of its backlog.
    pub unsent_count: u64,
    pub byte_count: u64,
    /// The longest operation, without the wait for earlier ones.
    #[serde(with = "humantime_serde")]
    pub longest_stall: Duration,
    pub timeline: Vec<Second>,
    latencies: Latencies,
}

impl Measurements {
    pub(crate) fn record_operation(
        &mut self,
        elapsed: Duration,
        latency: Duration,
        stall: Duration,
        byte_count: u64,
    ) {
        self.operation_count += 1;
        self.byte_count += byte_count;
        self.longest_stall = self.longest_stall.max(stall);
        self.record_latency(latency);
        self.get_second(elapsed.as_secs() as usize).add_latency(latency.as_micros() as u64, 1);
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

    pub(crate) fn add(&mut self, other: &Self) -> Result<()> {
        self.operation_count = self.operation_count.saturating_add(other.operation_count);
        self.unsent_count = self.unsent_count.saturating_add(other.unsent_count);
        self.byte_count = self.byte_count.saturating_add(other.byte_count);
        self.longest_stall = self.longest_stall.max(other.longest_stall);
        for (index, second) in other.timeline.iter().enumerate() {
            let total = self.get_second(index);
            second.latency_counts.iter().for_each(|(bin, count)| total.add_latency(*bin, *count));
            total.add_latency(second.max_latency_microseconds, 0);
        }
        Ok(self.latencies.0.add(&other.latencies.0)?)
    }

    /// Measured from the scheduled start of each operation.
    pub fn get_latency(&self, quantile: f64) -> Duration {
        Duration::from_nanos(self.latencies.0.value_at_quantile(quantile))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhaseReport {
    pub workload: Workload,
    #[serde(with = "humantime_serde")]
    pub start_time: SystemTime,
    #[serde(with = "humantime_serde")]
    pub end_time: SystemTime,
    pub client_count: usize,
    pub stalled_client_count: usize,
    /// At most one per worker, since an error ends its phase.
    pub errors: Vec<String>,
    pub measurements: Measurements,
}

/// The figures that follow from a [`PhaseReport`], for scripts.
#[derive(Serialize)]
struct PhaseSummary {
    workload: Workload,
    seconds: f64,
    operations_per_second: f64,
    mebibytes_per_second: f64,
    p50_milliseconds: f64,
    p99_milliseconds: f64,
    p999_milliseconds: f64,
    longest_stall_milliseconds: f64,
    stalled_client_percent: f64,
}

impl PhaseReport {
    fn summarize(&self) -> PhaseSummary {
        let measurements = &self.measurements;
        let seconds =
            self.end_time.duration_since(self.start_time).unwrap_or_default().as_secs_f64();
        let get_milliseconds = |quantile| measurements.get_latency(quantile).as_secs_f64() * 1e3;
        PhaseSummary {
            workload: self.workload,
            seconds,
            operations_per_second: measurements.operation_count as f64 / seconds,
            mebibytes_per_second: measurements.byte_count as f64 / f64::from(1 << 20) / seconds,
            p50_milliseconds: get_milliseconds(0.5),
            p99_milliseconds: get_milliseconds(0.99),
            p999_milliseconds: get_milliseconds(0.999),
            longest_stall_milliseconds: measurements.longest_stall.as_secs_f64() * 1e3,
            stalled_client_percent: 100.0 * self.stalled_client_count as f64
                / self.client_count as f64,
        }
    }

    /// The merged phase lasts from the first start to the last end, so a late generator lowers the rate.
    fn add(&mut self, other: &Self) -> Result<()> {
        self.start_time = self.start_time.min(other.start_time);
        self.end_time = self.end_time.max(other.end_time);
        self.client_count = self.client_count.saturating_add(other.client_count);
        self.stalled_client_count =
            self.stalled_client_count.saturating_add(other.stalled_client_count);
        self.errors.extend_from_slice(&other.errors);
        self.measurements.add(&other.measurements)
    }
}

/// One row below [`Report::print_heading`].
impl fmt::Display for PhaseReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let summary = self.summarize();
        write!(
            formatter,
            "{:<13} {:>7.2} {:>10.0} {:>8.1} {:>9.3} {:>9.3} {:>9.3} {:>9.1} {:>7.0}%",
            self.workload.get_name(),
            summary.seconds,
            summary.operations_per_second,
            summary.mebibytes_per_second,
            summary.p50_milliseconds,
            summary.p99_milliseconds,
            summary.p999_milliseconds,
            summary.longest_stall_milliseconds,
            summary.stalled_client_percent,
        )?;
        match self.measurements.unsent_count {
            0 => Ok(()),
            count => write!(formatter, "  overloaded: {count} unsent"),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub seed: u64,
    pub generator_count: u32,
    /// The generators whose results are included.
    pub generators: BTreeSet<u32>,
    pub phases: Vec<PhaseReport>,
}

impl Report {
    pub(crate) fn new(seed: u64, generator_index: u32, generator_count: u32) -> Self {
        Self { seed, generator_count, generators: [generator_index].into(), phases: Vec::new() }
    }

    pub(crate) fn print_heading(&self) -> Result<()> {
        writeln!(stdout(), "seed {}", self.seed)?;
        writeln!(
            stdout(),
            "workload      seconds      ops/s    MiB/s    p50 ms    p99 ms  p99.9 ms  stall ms  stalled"
        )?;
        Ok(())
    }

    pub(crate) fn write_json(&self, path: Option<&Path>) -> Result<()> {
        let mut json = serde_json::to_value(self)?;
        json["summary"] = serde_json::to_value(
            self.phases.iter().map(PhaseReport::summarize).collect::<Vec<_>>(),
        )?;
        write_json(path, &json)
    }

    pub(crate) fn check_errors(&self) -> Result<()> {
        match self.phases.iter().find(|phase| !phase.errors.is_empty()) {
            Some(PhaseReport { workload, errors, .. }) => {
                bail!(
                    "{} failed in {} workers, first: {}",
                    workload.get_name(),
                    errors.len(),
                    errors[0]
                )
            }
            None => Ok(()),
        }
    }

    fn add(&mut self, other: &Self) -> Result<()> {
        ensure!(
            (self.seed, self.generator_count) == (other.seed, other.generator_count),
            "it is from another run"
        );
        ensure!(
            self.generators.is_disjoint(&other.generators),
            "its generator is already included"
        );
        let list_workloads =
            |report: &Self| report.phases.iter().map(|phase| phase.workload).collect::<Vec<_>>();
        if list_workloads(self) != list_workloads(other) {
            self.check_errors().and(other.check_errors())?;
            bail!("it has other phases than the first file");
        }
        self.generators.extend(&other.generators);
        self.phases.iter_mut().zip(&other.phases).try_for_each(|(phase, other)| phase.add(other))
    }
}

pub(crate) fn write_json(path: Option<&Path>, value: &impl Serialize) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    std::fs::write(path, serde_json::to_string(value)? + "\n")
        .with_context(|| format!("cannot write {path:?}"))
}

/// Prints the merged results. Fails if a generator is missing or had an error.
pub fn merge_reports(arguments: &MergeArguments) -> Result<Report> {
    let mut merged: Option<Report> = None;
    for path in &arguments.inputs {
        let mut merge_file = || {
            let report = serde_json::from_slice(&std::fs::read(path)?)?;
            match &mut merged {
                Some(merged) => merged.add(&report)?,
                None => merged = Some(report),
            }
            anyhow::Ok(())
        };
        merge_file().with_context(|| format!("cannot merge {path:?}"))?;
    }
    let report = merged.context("no results to merge")?;
    report.print_heading()?;
    for phase in &report.phases {
        writeln!(stdout(), "{phase}")?;
    }
    report.write_json(arguments.output.as_deref())?;
    report.check_errors()?;
    let (found_count, expected_count) = (report.generators.len(), report.generator_count);
    ensure!(
        found_count == expected_count as usize,
        "the results cover only {found_count} of {expected_count} generators"
    );
    Ok(report)
}
