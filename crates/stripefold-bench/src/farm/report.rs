//! The results of one or all generators.

use std::io::{Write, stdout};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::counters::{Counters, Counts};
use super::job::STEPS;

#[derive(Default, Serialize, Deserialize)]
pub struct JobReport {
    /// Of the steps that succeeded.
    pub step_seconds: Vec<f64>,
    pub error: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct FarmReport {
    pub generator_indexes: Vec<u16>,
    pub generator_count: u16,
    pub jobs: Vec<JobReport>,
    pub counters: Counters,
}

/// Fails unless each generator is given once.
pub fn merge_reports(paths: &[PathBuf]) -> Result<FarmReport> {
    let mut merged = FarmReport::default();
    for path in paths {
        let read_report = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        let report: FarmReport = read_report().with_context(|| format!("cannot read {path:?}"))?;
        merged.generator_indexes.extend(report.generator_indexes);
        merged.generator_count = merged.generator_count.max(report.generator_count);
        merged.jobs.extend(report.jobs);
        merged.counters.add_counters(report.counters, 1.0);
    }
    merged.generator_indexes.sort();
    let FarmReport { generator_indexes, generator_count, .. } = &merged;
    ensure!(
        generator_indexes.iter().copied().eq(0..*generator_count),
        "expected the results of {generator_count} generators, found {generator_indexes:?}"
    );
    Ok(merged)
}

fn format_percentiles(seconds: impl Iterator<Item = f64>, percents: [usize; 3]) -> String {
    let mut seconds: Vec<_> = seconds.collect();
    seconds.sort_by(f64::total_cmp);
    let get_value =
        |percent: usize| seconds[(seconds.len() * percent / 100).min(seconds.len() - 1)];
    percents.map(|percent| format!("{:>9.2}", get_value(percent))).concat()
}

/// Each span is the start and the end of a step, in seconds from the start of all jobs.
fn print_spans(label: &str, spans: impl Iterator<Item = (f64, f64)> + Clone) -> Result<()> {
    if spans.clone().next().is_some() {
        let durations =
            format_percentiles(spans.clone().map(|(start, end)| end - start), [50, 99, 100]);
        let ends = format_percentiles(spans.map(|(_, end)| end), [50, 90, 100]);
        writeln!(stdout(), "{label:<14}{durations}{ends}")?;
    }
    Ok(())
}

fn print_counts(label: &str, counts: &Counts, job_count: f64) -> Result<()> {
    let total = counts.values().sum::<f64>() / job_count;
    let mut counts = Vec::from_iter(counts.iter().filter(|(_, count)| **count > 0.0));
    counts.sort_by(|left, right| right.1.total_cmp(left.1));
    let parts = counts.iter().map(|(key, count)| format!("{key} {:.2}", *count / job_count));
    if total > 0.0 {
        writeln!(stdout(), "{label} per job: {total:.2} ({})", Vec::from_iter(parts).join(", "))?;
    }
    Ok(())
}

impl FarmReport {
    /// Fails if a job has failed.
    pub fn print_summary(&self) -> Result<()> {
        let (jobs, counters) = (&self.jobs, &self.counters);
        let title = format!("{} jobs, s", jobs.len());
        writeln!(stdout(), "{title:<14}   median      p99  slowest  50% end  90% end last end")?;
        for (index, (name, _)) in STEPS.iter().enumerate() {
            let spans = jobs.iter().filter_map(|job| {
                let start: f64 = job.step_seconds.iter().take(index).sum();
                Some((start, start + job.step_seconds.get(index)?))
            });
            print_spans(name, spans)?;
        }
        let complete_jobs = jobs.iter().filter(|job| job.error.is_none());
        print_spans("whole job", complete_jobs.map(|job| (0.0, job.step_seconds.iter().sum())))?;
        // The nodes count the jobs of all generators.
        if self.generator_indexes.len() == usize::from(self.generator_count) {
            let job_count = jobs.len() as f64;
            print_counts("metadata requests", &counters.metadata_requests, job_count)?;
            print_counts("storage requests", &counters.storage_requests, job_count)?;
            print_counts("CPU seconds", &counters.cpu_seconds, job_count)?;
            for (event, count) in &counters.events {
                writeln!(stdout(), "{event}: {count} ({:.1} per job)", count / job_count)?;
            }
        }
        let errors = Vec::from_iter(jobs.iter().filter_map(|job| job.error.as_ref()));
        if let Some(error) = errors.first() {
            bail!("{} of {} jobs failed, first: {error}", errors.len(), jobs.len());
        }
        Ok(())
    }
}
