//! Workloads on a persistent namespace that can be far larger than the servers' memory.

use std::collections::HashSet;
use std::io::{Write, stdout};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;

use crate::measurements::Measurements;
use crate::pacer::{Pacer, Schedule};
use crate::report::{PhaseReport, Report};
use crate::{ContentKey, FileSystem, OpenMode};

const STALL_THRESHOLD: Duration = Duration::from_millis(100);
const ROOT: &str = "namespace";
const DIRECTORIES_PER_PARENT: u64 = 1000;
/// `unlink` removes only files with a lower index, and the other workloads read none of them.
const ROUND_COUNT: u64 = 50;
const FILES_PER_DIRECTORY: u64 = 250;
/// Below the default `inline_limit`, so that only the metadata nodes work.
const MAX_FILE_SIZE: u64 = 128;
/// A prime above any directory count, so that its multiples visit each directory once.
const DIRECTORY_STRIDE: u64 = 2_654_435_761;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum NamespaceWorkload {
    /// Create the namespace; one operation is one directory with its files
    Load,
    /// Stat a random file
    Stat,
    /// Look up an absent name in a random directory
    StatAbsent,
    /// List a random directory and stat its files
    List,
    /// Create a file in one new directory per worker
    CreateNew,
    /// Create a file in a random old directory
    CreateOld,
    /// Delete one file of each directory, in random order
    Unlink,
}

#[derive(clap::Args)]
pub struct NamespaceArguments {
    workload: NamespaceWorkload,
    /// Directories of 250 files each; pass the same count to every workload
    #[arg(long = "directories", value_name = "COUNT", value_parser = 1..=100_000_000)]
    directory_count: i64,
    /// Concurrent operations
    #[arg(long = "workers", value_name = "COUNT", default_value = "256", value_parser = 1..=65_536)]
    worker_count: i64,
    /// Length of each workload except `load`
    #[arg(long, default_value = "10s")]
    duration: humantime::Duration,
    /// Start this many operations per second and measure latency from their scheduled times
    #[arg(long, value_parser = 1..)]
    rate: Option<i64>,
    /// Selects the files; a workload that changes files needs a new value for each run
    #[arg(long, default_value = "0", value_parser = 0..ROUND_COUNT as i64)]
    round: i64,
}

struct Run {
    arguments: NamespaceArguments,
    schedule: Arc<Schedule>,
    next_operation: AtomicU64,
}

/// Prints the rate and the latencies. Fails on the first error or wrong answer.
pub async fn run_namespace_workload<F: FileSystem>(
    arguments: NamespaceArguments,
    clients: Vec<F>,
) -> Result<()> {
    let clients: Arc<[F]> = clients.into();
    if arguments.workload == NamespaceWorkload::Load {
        clients[0].create_directory(ROOT).await?;
        for parent in 0..(arguments.directory_count as u64).div_ceil(DIRECTORIES_PER_PARENT) {
            clients[0].create_directory(&format!("{ROOT}/{parent}")).await?;
        }
    }
    let (workload, seed) = (arguments.workload, arguments.round as u64);
    let (start_time, rate) = (SystemTime::now(), arguments.rate.map(|rate| rate as f64));
    let schedule = Schedule::new(
        *arguments.duration,
        STALL_THRESHOLD,
        0,
        rate,
        ContentKey(seed),
        Instant::now(),
    );
    let run = Arc::new(Run { arguments, schedule: schedule.into(), next_operation: 0.into() });
    let workers = (0..run.arguments.worker_count as usize).map(|index| {
        let (run, clients) = (run.clone(), clients.clone());
        let worker = async move { run.run_worker(index, &clients[index % clients.len()]).await };
        async { tokio::spawn(worker).await? }
    });
    let mut measurements = Measurements::default();
    for part in try_join_all(workers).await? {
        measurements.add(&part, 0)?;
    }
    let phase = PhaseReport {
        costs: None,
        workload,
        start_time,
        end_time: SystemTime::now(),
        // All workers share one schedule.
        client_count: 1,
        stall_threshold: STALL_THRESHOLD,
        errors: Vec::new(),
        measurements,
    };
    Report::new(seed, 0, 1).print_heading()?;
    writeln!(stdout(), "{phase}")?;
    try_join_all(clients.iter().map(F::shut_down)).await?;
    Ok(())
}

impl Run {
    async fn run_worker(&self, index: usize, client: &impl FileSystem) -> Result<Measurements> {
        use NamespaceWorkload::*;
        let NamespaceArguments { workload, round, .. } = self.arguments;
        let directory_count = self.arguments.directory_count as u64;
        let new_directory = format!("{ROOT}/new-{round}-{index}");
        if workload == CreateNew {
            client.create_directory(&new_directory).await?;
        }
        let mut pacer = Pacer::new(self.schedule.clone(), false);
        loop {
            if workload == Load {
                pacer.start_operation().await;
            } else if !pacer.start_timed_operation().await {
                break;
            }
            let number = self.next_operation.fetch_add(1, Ordering::Relaxed);
            if matches!(workload, Load | Unlink) && number >= directory_count {
                break;
            }
            let key = ContentKey(round as u64).derive_key(workload as u64).derive_key(number);
            let directory = match workload {
                Load => number,
                Unlink => (number + round as u64 * 7919) * DIRECTORY_STRIDE % directory_count,
                _ => key.0 % directory_count,
            };
            let path = format!("{ROOT}/{}/{directory}", directory / DIRECTORIES_PER_PARENT);
            let file = ROUND_COUNT + key.derive_key(0).0 % (FILES_PER_DIRECTORY - ROUND_COUNT);
            let new_name = format!("new-{round}-{number}");
            match workload {
                Load => load_directory(client, &path, directory).await,
                Stat => verify_file(client, &path, directory, file).await,
                StatAbsent => verify_size(client, &format!("{path}/absent-{number}"), None).await,
                List => verify_directory(client, &path, directory).await,
                CreateNew => create_file(client, &format!("{new_directory}/{new_name}"), key).await,
                CreateOld => create_file(client, &format!("{path}/{new_name}"), key).await,
                Unlink => {
                    let (name, _) = describe_file(directory, round as u64);
                    Ok(client.remove_file(&format!("{path}/{name}")).await?)
                }
            }
            .with_context(|| format!("operation {number} in {path}"))?;
            pacer.finish_operation(0);
        }
        Ok(pacer.measurements)
    }
}

fn describe_file(directory: u64, file: u64) -> (String, ContentKey) {
    let key = ContentKey(directory).derive_key(file);
    (format!("{:08x}-{file}.o", key.0 >> 32), key)
}

fn get_file_size(key: ContentKey) -> u64 {
    1 + key.0 % MAX_FILE_SIZE
}

async fn create_file(client: &impl FileSystem, path: &str, key: ContentKey) -> Result<()> {
    let mut data = vec![0; get_file_size(key) as usize];
    key.fill_buffer(0, &mut data);
    let file = client.open_file(path, OpenMode::Create).await?;
    client.write_at(&file, 0, &data).await?;
    Ok(client.close_file(file).await?)
}

async fn load_directory(client: &impl FileSystem, path: &str, directory: u64) -> Result<()> {
    client.create_directory(path).await?;
    for file in 0..FILES_PER_DIRECTORY {
        let (name, key) = describe_file(directory, file);
        create_file(client, &format!("{path}/{name}"), key).await?;
    }
    Ok(())
}

async fn verify_size(client: &impl FileSystem, path: &str, expected: Option<u64>) -> Result<()> {
    let size = client.get_size(path).await?;
    ensure!(size == expected, "{path} has size {size:?}, but {expected:?} was expected");
    Ok(())
}

async fn verify_file(
    client: &impl FileSystem,
    path: &str,
    directory: u64,
    file: u64,
) -> Result<()> {
    let (name, key) = describe_file(directory, file);
    verify_size(client, &format!("{path}/{name}"), Some(get_file_size(key))).await
}

async fn verify_directory(client: &impl FileSystem, path: &str, directory: u64) -> Result<()> {
    let listing = client.list_directory(path).await?;
    let names: HashSet<_> = listing.into_iter().map(|(name, _)| name).collect();
    for file in ROUND_COUNT..FILES_PER_DIRECTORY {
        let (name, _) = describe_file(directory, file);
        ensure!(names.contains(&name), "the listing lacks {name}");
        verify_file(client, path, directory, file).await?;
    }
    Ok(())
}
