//! The results of a run, their JSON form and their merging.

use std::collections::BTreeSet;
use std::fmt;
use std::io::{Write, stdout};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::arguments::MAX_DURATION;
use crate::measurements::Measurements;
use crate::{Costs, MergeArguments, Workload};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhaseReport<W = Workload> {
    pub workload: W,
    #[serde(with = "humantime_serde")]
    pub start_time: SystemTime,
    #[serde(with = "humantime_serde")]
    pub end_time: SystemTime,
    pub client_count: usize,
    #[serde(with = "humantime_serde")]
    pub stall_threshold: Duration,
    /// At most one per worker, since an error ends its phase.
    pub errors: Vec<String>,
    pub measurements: Measurements,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub costs: Option<Costs>,
}

/// The figures that follow from a [`PhaseReport`], for scripts.
#[derive(Serialize)]
struct PhaseSummary<W = Workload> {
    workload: W,
    seconds: f64,
    operations_per_second: f64,
    mebibytes_per_second: f64,
    p50_milliseconds: f64,
    p99_milliseconds: f64,
    p999_milliseconds: f64,
    longest_stall_milliseconds: f64,
    stalled_client_percent: f64,
}

impl<W: Copy> PhaseReport<W> {
    fn get_duration(&self) -> Duration {
        self.end_time.duration_since(self.start_time).unwrap_or_default()
    }

    fn summarize(&self) -> PhaseSummary<W> {
        let (measurements, seconds) = (&self.measurements, self.get_duration().as_secs_f64());
        let stalled_client_count = measurements.count_stalled_clients(self.stall_threshold);
        let get_milliseconds = |quantile| measurements.get_latency(quantile).as_secs_f64() * 1e3;
        PhaseSummary {
            workload: self.workload,
            seconds,
            operations_per_second: measurements.operation_count as f64 / seconds,
            mebibytes_per_second: measurements.byte_count as f64 / f64::from(1 << 20) / seconds,
            p50_milliseconds: get_milliseconds(0.5),
            p99_milliseconds: get_milliseconds(0.99),
            p999_milliseconds: get_milliseconds(0.999),
            longest_stall_milliseconds: measurements.get_longest_stall().as_secs_f64() * 1e3,
            stalled_client_percent: 100.0 * stalled_client_count as f64 / self.client_count as f64,
        }
    }
}

impl PhaseReport {
    /// The merged phase lasts from the first start to the last end, so a late generator lowers the rate.
    fn add(&mut self, other: &Self) -> Result<()> {
        let start_time = self.start_time.min(other.start_time);
        let mut measurements = Measurements::default();
        for part in [&*self, other] {
            let delay = part.start_time.duration_since(start_time)?;
            ensure!(delay <= MAX_DURATION, "the start times differ by {delay:.0?}");
            measurements.add(&part.measurements, delay.as_secs_f64().round() as usize)?;
        }
        (self.start_time, self.measurements) = (start_time, measurements);
        self.end_time = self.end_time.max(other.end_time);
        self.client_count = self.client_count.saturating_add(other.client_count);
        self.stall_threshold = self.stall_threshold.max(other.stall_threshold);
        self.errors.extend_from_slice(&other.errors);
        // Each generator has divided the costs of all by its own operations.
        self.costs = None;
        Ok(())
    }

    /// Splits the phase at `boundaries`, which are ascending seconds after its start.
    pub fn split_into_windows(&self, boundaries: &[u32]) -> Result<Vec<Self>> {
        let boundaries = boundaries.iter().map(|second| *second as usize);
        let get_time = |second: usize| {
            self.start_time + Duration::from_secs(second as u64).min(self.get_duration())
        };
        (std::iter::once(0).chain(boundaries.clone()).zip(boundaries.chain([usize::MAX])))
            .filter(|(start, end)| get_time(*start) < get_time(*end))
            .map(|(start, end)| {
                Ok(Self {
                    start_time: get_time(start),
                    end_time: get_time(end),
                    errors: Vec::new(),
                    costs: None,
                    measurements: self.measurements.select_window(start..end)?,
                    ..*self
                })
            })
            .collect()
    }
}

/// One row below [`Report::print_heading`].
impl<W: Copy + clap::ValueEnum> fmt::Display for PhaseReport<W> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let summary = self.summarize();
        write!(
            formatter,
            "{:<13} {:>7.2} {:>10.0} {:>8.1} {:>9.3} {:>9.3} {:>9.3} {:>9.1} {:>7.0}%",
            self.workload.to_possible_value().ok_or(fmt::Error)?.get_name(),
            summary.seconds,
            summary.operations_per_second,
            summary.mebibytes_per_second,
            summary.p50_milliseconds,
            summary.p99_milliseconds,
            summary.p999_milliseconds,
            summary.longest_stall_milliseconds,
            summary.stalled_client_percent,
        )?;
        if let count @ 1.. = self.measurements.unsent_count {
            write!(formatter, "  overloaded: {count} unsent")?;
        }
        self.costs.iter().try_for_each(|costs| write!(formatter, "\n{costs}"))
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
    ensure!(arguments.window_boundaries.is_sorted(), "--split-at must be in ascending order");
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
    let mut report = merged.context("no results to merge")?;
    report.print_heading()?;
    for phase in &mut report.phases {
        let threshold = arguments.stall_threshold.map_or(phase.stall_threshold, Into::into);
        ensure!(
            threshold >= phase.stall_threshold,
            "--stall-threshold must be at least that of the run, {:?}",
            phase.stall_threshold
        );
        phase.stall_threshold = threshold;
        writeln!(stdout(), "{phase}")?;
        if !arguments.window_boundaries.is_empty() {
            for window in phase.split_into_windows(&arguments.window_boundaries)? {
                let offset = window.start_time.duration_since(phase.start_time)?;
                writeln!(stdout(), "{window}  from {} s", offset.as_secs())?;
            }
        }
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
