//! Runs seeded sequences of system calls in four processes on two mounts and on the local file
//! system, and compares every result. `STRIPEFOLD_DIFFERENTIAL_SEEDS=100..200` selects other seeds.

mod generator;
mod operation;
mod worker;

use std::collections::HashMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use self::generator::{PROCESS_COUNT, Step, generate_steps};
use self::operation::*;
use self::worker::{ROOTS_VARIABLE, get_file_path};
use super::support::save_file;
use crate::harness::TestCluster;

const STEP_COUNT: usize = 500;
const REPORTED_STEP_COUNT: usize = 60;
/// Smaller times were set by [`Operation::SetMtime`].
const MIN_CLOCK_NANOSECONDS: i64 = 1 << 60;

struct Worker {
    child: Child,
    socket: BufReader<UnixStream>,
}

impl Worker {
    fn start(roots: [&Path; 2]) -> Self {
        let (socket, child_socket) = UnixStream::pair().unwrap();
        let child = Command::new(std::env::current_exe().unwrap())
            .args(["--ignored", "--exact", "posix::differential::worker::serve_operations"])
            .arg("--nocapture")
            .env(ROOTS_VARIABLE, std::env::join_paths(roots).unwrap())
            .stdin(OwnedFd::from(child_socket))
            .stdout(Stdio::null())
            .spawn();
        Self { child: child.unwrap(), socket: BufReader::new(socket) }
    }

    /// Returns the outcome on the mount and the local one.
    fn run_operation(&mut self, operation: Operation) -> Result<[Outcome; 2], String> {
        let mut line = serde_json::to_string(&operation).unwrap() + "\n";
        self.socket.get_mut().write_all(line.as_bytes()).unwrap();
        line.clear();
        self.socket.read_line(&mut line).unwrap();
        serde_json::from_str(&line).map_err(|_| format!("worker ended: {:?}", self.child.wait()))
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.socket.get_ref().shutdown(std::net::Shutdown::Both).unwrap();
        self.child.wait().unwrap();
    }
}

/// What is needed to compare the results of `stat`.
#[derive(Default)]
struct Observations {
    files_by_descriptor: HashMap<(usize, usize), usize>,
    /// The last times on the mount and the local ones, of each file and of the directory.
    times: HashMap<Option<usize>, [Times; 2]>,
}

impl Observations {
    fn compare_outcomes(
        &mut self,
        Step { process, operation, .. }: Step,
        mut outcomes: [Outcome; 2],
        local_directory: &Path,
    ) -> Result<(), String> {
        let mismatch = format!("the mount returned {:?}, expected {:?}", outcomes[0], outcomes[1]);
        if let Operation::Open { slot, file, .. } = operation {
            self.files_by_descriptor.insert((process, slot), file);
        }
        if let Operation::Stat { target } = operation
            && let [
                Outcome::Status { times, block_count, .. },
                Outcome::Status { times: local_times, block_count: local_block_count, .. },
            ] = &mut outcomes
        {
            let file = match target {
                Target::Path { file } => Some(file),
                Target::Descriptor { slot } => Some(self.files_by_descriptor[&(process, slot)]),
                Target::Directory => None,
            };
            self.compare_times(file, [*times, *local_times])?;
            let content = file.map(|file| fs::read(get_file_path(local_directory, file)).unwrap());
            let data_length = content.iter().flatten().filter(|byte| **byte != 0).count();
            if *block_count * 512 < data_length as u64 {
                return Err(format!(
                    "{block_count} blocks cannot hold {data_length} non-zero bytes"
                ));
            }
            (*times, *block_count) = (*local_times, *local_block_count);
        }
        if outcomes[0] == outcomes[1] { Ok(()) } else { Err(mismatch) }
    }

    /// Each time has to stay, advance or go back like the local one, and equal it if it was set.
    fn compare_times(&mut self, file: Option<usize>, times: [Times; 2]) -> Result<(), String> {
        let previous = self.times.insert(file, times).unwrap_or(times);
        let [changes, local_changes] = [0, 1].map(|side| {
            let (new, old) = (times[side], previous[side]);
            (
                new.mtime.cmp(&old.mtime),
                new.ctime.cmp(&old.ctime),
                new.mtime.min(MIN_CLOCK_NANOSECONDS),
            )
        });
        if changes == local_changes {
            return Ok(());
        }
        Err(format!(
            "times changed by {changes:?}, expected {local_changes:?}: {previous:?} to {times:?}"
        ))
    }
}

pub fn select_seeds(default_seeds: Range<u64>) -> Range<u64> {
    std::env::var("STRIPEFOLD_DIFFERENTIAL_SEEDS").map_or(default_seeds, |text| {
        let (start, end) = text.split_once("..").expect("seeds have the form START..END");
        start.parse().unwrap()..end.parse().unwrap()
    })
}

fn run_seeds(default_seeds: Range<u64>, is_directory_split: bool) {
    let setting = format!("directory_split_entries={}", if is_directory_split { 2 } else { 8192 });
    let seeds = select_seeds(default_seeds);
    let lifetime = Duration::from_secs(300 + 20 * (seeds.end - seeds.start));
    let cluster = TestCluster::configure().with_setting(&setting).with_lifetime(lifetime).start();
    // Not in /tmp, where a tmpfs would lack ZERO_RANGE.
    let local_root = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mounts = cluster.get_mounts();
    let start_worker = |index: usize| Worker::start([&mounts[index % 2], local_root.path()]);
    let mut workers: Vec<_> = (0..PROCESS_COUNT).map(start_worker).collect();
    for seed in seeds {
        let directories = [&mounts[0], local_root.path()].map(|root| root.join(seed.to_string()));
        for directory in &directories {
            fs::create_dir(directory).unwrap();
            (0..FILE_COUNT).for_each(|file| save_file(get_file_path(directory, file), "").unwrap());
        }
        let (steps, mut observations) =
            (generate_steps(seed, STEP_COUNT, is_directory_split), Observations::default());
        for (index, step) in steps.iter().enumerate() {
            let result =
                workers[step.process].run_operation(step.operation).and_then(|outcomes| match step
                    .is_compared
                {
                    true => observations.compare_outcomes(*step, outcomes, &directories[1]),
                    false => Ok(()),
                });
            if let Err(message) = result {
                for step in &steps[index.saturating_sub(REPORTED_STEP_COUNT)..=index] {
                    eprintln!("process {}: {:?}", step.process, step.operation);
                }
                panic!("seed {seed}, step {index}: {message}");
            }
        }
        directories.iter().for_each(|directory| fs::remove_dir_all(directory).unwrap());
    }
}

#[test]
fn results_equal_those_of_the_local_file_system() {
    run_seeds(0..8, false);
}

#[test]
fn results_in_a_split_directory_equal_those_of_the_local_file_system() {
    run_seeds(8..12, true);
}
