//! `stripefold bench farm`: one job on each of many mounts, all started at one instant.

mod build;
mod counters;
mod job;
mod layout;
mod report;

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};

use self::build::Build;
use self::counters::{Counters, read_machine_cpu_seconds};
use self::job::Job;
use self::layout::{Layout, OBJECT_COUNT};
use self::report::{FarmReport, merge_reports};
use crate::arguments::TemporaryName;
use crate::report::write_json;

const WAIT_TIMEOUT: Duration = Duration::from_secs(300);
/// Each poll lists the directory of the workspaces, which is part of the measurement.
const COMPLETION_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// For the first scrape of the metrics and the start of the threads.
const START_DELAY: Duration = Duration::from_millis(300);

#[derive(Subcommand)]
pub enum FarmCommand {
    /// Create the snapshot and the shared directories
    Prepare(MountArguments),
    /// Run one job on each mount
    Run(RunArguments),
    /// Merge the JSON results of all generators of one run
    Merge {
        #[arg(required = true, value_name = "FILE")]
        inputs: Vec<PathBuf>,
    },
    /// Remove the snapshot and all files
    Clean(MountArguments),
    /// The command that a job of --workspace-run runs in its workspace
    #[command(hide = true)]
    Build { json: String },
}

#[derive(Args)]
pub struct MountArguments {
    /// The root of a Stripefold mount
    #[arg(long, value_name = "DIR")]
    mount: PathBuf,
    #[command(flatten)]
    layout: Layout,
}

#[derive(Args)]
pub struct RunArguments {
    /// The root of each mount of this machine. All generators need the same number
    #[arg(long = "mount", value_name = "DIR", required = true, value_delimiter = ',')]
    mounts: Vec<PathBuf>,
    #[command(flatten)]
    layout: Layout,
    /// Determines the inputs and the names of the outputs. Each run needs a new one
    #[arg(long, default_value_t = 0)]
    round: u32,
    /// How outputs are named before their rename; jobs take turns among several
    #[arg(long, value_name = "STYLE", value_delimiter = ',', default_value = "random")]
    temporary_names: Vec<TemporaryName>,
    /// Clone, publish and remove with `stripefold workspace run`
    #[arg(long, conflicts_with = "temporary_names")]
    workspace_run: bool,
    /// Pass --local-writes to it, with workspaces in this local directory
    #[arg(long, value_name = "DIR", requires = "workspace_run")]
    local_writes: Option<PathBuf>,
    /// The Zipf exponent for choosing inputs; 0 is uniform
    #[arg(long, default_value_t = 0.99)]
    skew: f64,
    /// The metrics address of each node. Pass them to one generator only
    #[arg(long = "metrics", value_name = "HOST:PORT", value_delimiter = ',')]
    metrics_addresses: Vec<String>,
    /// The wait between the last job and the second scrape. Nodes export their CPU time every 5 s
    #[arg(long, default_value = "5s")]
    settle_time: humantime::Duration,
    /// This generator's index, from 0
    #[arg(long, default_value_t = 0)]
    generator_index: u16,
    /// The number of generators, usually one per machine
    #[arg(long, default_value_t = 1)]
    generator_count: u16,
    /// When all jobs start, in UTC, such as 2027-01-06T12:00:00Z [default: now]
    #[arg(long)]
    start_time: Option<humantime::Timestamp>,
    /// Write the results as JSON to this file
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl FarmCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Prepare(MountArguments { mount, layout }) => layout.create_files(&mount),
            Self::Run(arguments) => {
                let report = arguments.run_jobs()?;
                write_json(arguments.output.as_deref(), &report)?;
                report.print_summary()
            }
            Self::Build { json } => serde_json::from_str::<Build>(&json)?.run_steps(),
            Self::Merge { inputs } => merge_reports(&inputs)?.print_summary(),
            Self::Clean(MountArguments { mount, layout }) => layout.remove_files(&mount),
        }
    }
}

impl RunArguments {
    fn choose_start(&self) -> Result<Instant> {
        let Some(time) = &self.start_time else {
            ensure!(self.generator_count == 1, "--generator-count needs --start-time");
            return Ok(Instant::now() + START_DELAY);
        };
        let delay = time.duration_since(SystemTime::now());
        Ok(Instant::now() + delay.with_context(|| format!("--start-time {time} has passed"))?)
    }

    fn wait_for_all_generators(&self) -> Result<()> {
        let Self { layout, mounts, round, .. } = self;
        if self.local_writes.is_none() {
            return wait_until("all workspaces are removed", COMPLETION_POLL_INTERVAL, || {
                Ok(!layout.has_workspace(&mounts[0], *round)?)
            });
        }
        (0..usize::from(self.generator_count) * mounts.len()).try_for_each(|job_index| {
            let path =
                mounts[0].join(layout.describe_object(*round, job_index, OBJECT_COUNT - 1).0);
            wait_until(&format!("{path:?} exists"), COMPLETION_POLL_INTERVAL, || {
                Ok(path.try_exists()?)
            })
        })
    }

    fn run_jobs(&self) -> Result<FarmReport> {
        let Self { generator_index, generator_count, skew, .. } = *self;
        ensure!(
            generator_index < generator_count,
            "--generator-index {generator_index} must be below --generator-count {generator_count}"
        );
        ensure!((0.0..=10.0).contains(&skew), "--skew {skew} must be from 0 to 10");
        let start = self.choose_start()?;
        thread::sleep(start.saturating_duration_since(Instant::now() + START_DELAY));
        let initial_counters = Counters::scrape_nodes(&self.metrics_addresses)?;
        let initial_cpu_seconds = read_machine_cpu_seconds()?;
        let jobs = map_in_threads(self.mounts.iter().enumerate(), |(mount_index, mount)| {
            let index = usize::from(generator_index) * self.mounts.len() + mount_index;
            Job { arguments: self, mount, index }.run_steps(start)
        });
        let machine_cpu_seconds = read_machine_cpu_seconds()? - initial_cpu_seconds;
        let mut counters = Counters::default();
        if !self.metrics_addresses.is_empty() && jobs.iter().all(|job| job.error.is_none()) {
            self.wait_for_all_generators()?;
            thread::sleep(*self.settle_time);
            counters = Counters::scrape_increase(&self.metrics_addresses, initial_counters);
        }
        counters.cpu_seconds.insert("generator machines".to_owned(), machine_cpu_seconds);
        Ok(FarmReport { generator_indexes: vec![generator_index], generator_count, jobs, counters })
    }
}

fn map_in_threads<A: Send, B: Send>(
    items: impl IntoIterator<Item = A>,
    function: impl Fn(A) -> B + Sync,
) -> Vec<B> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| function(item))));
        threads.into_iter().map(|thread| thread.join().expect("no thread panics")).collect()
    })
}

fn wait_until(
    description: &str,
    interval: Duration,
    condition: impl Fn() -> Result<bool>,
) -> Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition()? {
        ensure!(Instant::now() < deadline, "waited for {WAIT_TIMEOUT:?} until {description}");
        thread::sleep(interval);
    }
    Ok(())
}
