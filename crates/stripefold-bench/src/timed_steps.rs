//! Runs each step of a job on a local disk and on mounts, and prints both times.

use std::ffi::OsStr;
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tempfile::TempDir;

const SHOWN_ERROR_LENGTH: usize = 4000;

#[derive(Serialize)]
pub struct StepReport {
    step: &'static str,
    seconds: f64,
    reference_seconds: f64,
}

/// A temporary directory on the local disk, and one that all mounts share.
pub struct TimedSteps<'a> {
    mounts: &'a [PathBuf],
    reference: TempDir,
    shared_directory: TempDir,
    pub reports: Vec<StepReport>,
}

impl<'a> TimedSteps<'a> {
    pub fn create(mounts: &'a [PathBuf], reference: Option<&Path>) -> Result<Self> {
        let create_directory = |parent: &Path| {
            TempDir::with_prefix_in("bench-build-", parent)
                .with_context(|| format!("cannot create a directory in {parent:?}"))
        };
        let reference = create_directory(reference.unwrap_or(&std::env::temp_dir()))?;
        let shared_directory = create_directory(mounts.first().context("--mount is required")?)?;
        writeln!(stdout(), "step          seconds  reference    ratio")?;
        Ok(Self { mounts, reference, shared_directory, reports: Vec::new() })
    }

    pub fn get_reference(&self) -> &Path {
        self.reference.path()
    }

    /// `mount_index` wraps around.
    pub fn get_directory(&self, mount_index: usize) -> PathBuf {
        let name = self.shared_directory.path().file_name().unwrap_or_default();
        self.mounts[mount_index % self.mounts.len()].join(name)
    }

    pub fn run_step(
        &mut self,
        step: &'static str,
        mount_index: usize,
        action: impl Fn(&Path) -> Result<()>,
    ) -> Result<()> {
        let measure_seconds = |directory: &Path| {
            let start = Instant::now();
            action(directory).map(|()| start.elapsed().as_secs_f64())
        };
        let reference_seconds = measure_seconds(self.get_reference())?;
        let seconds = measure_seconds(&self.get_directory(mount_index))?;
        self.add_report(StepReport { step, seconds, reference_seconds })
    }

    /// Reports the sum of the steps so far.
    pub fn add_total(&mut self, step: &'static str) -> Result<()> {
        let seconds = self.reports.iter().map(|report| report.seconds).sum();
        let reference_seconds = self.reports.iter().map(|report| report.reference_seconds).sum();
        self.add_report(StepReport { step, seconds, reference_seconds })
    }

    fn add_report(&mut self, report: StepReport) -> Result<()> {
        let StepReport { step, seconds, reference_seconds } = report;
        let ratio = seconds / reference_seconds;
        writeln!(stdout(), "{step:<12} {seconds:>8.2} {reference_seconds:>10.2} {ratio:>8.2}")?;
        self.reports.push(report);
        Ok(())
    }
}

pub fn run_command(command: &[&OsStr], directory: &Path) -> Result<()> {
    read_command_output(command, directory, Stdio::null()).map(drop)
}

pub fn read_command_output(command: &[&OsStr], directory: &Path, stdout: Stdio) -> Result<Vec<u8>> {
    let output = Command::new(command[0])
        .args(&command[1..])
        .current_dir(directory)
        .stdout(stdout)
        .output()
        .with_context(|| format!("cannot run {:?} in {directory:?}", command[0]))?;
    let error_tail = &output.stderr[output.stderr.len().saturating_sub(SHOWN_ERROR_LENGTH)..];
    ensure!(
        output.status.success(),
        "{command:?} in {directory:?} ended with {}:\n{}",
        output.status,
        String::from_utf8_lossy(error_tail)
    );
    Ok(output.stdout)
}
