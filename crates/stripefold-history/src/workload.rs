//! The seeded workload, and the read-back that follows it.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::execute::{RunDirectory, list_fixed_reads};
use crate::record::{
    Entry, FileId, Operation, OperationId, Outcome, RecordWriter, SLOT_COUNT, WORKERS_PER_CLIENT,
    convert_time,
};

/// Per worker and kind. In-place files with higher indexes are written once.
const HOT_FILE_COUNT: u32 = 4;
/// Per worker, in the directory that is listed.
const NAME_COUNT: u32 = 8;
const COUNTER_COUNT: u32 = 2;
/// All workers move to the next log, and to the next claim, after these numbers of microseconds.
const LOG_PERIOD: u64 = 2_000_000;
const CLAIM_PERIOD: u64 = 50_000;
const ERROR_DELAY: Duration = Duration::from_millis(100);
/// An operation that is still running this long after the end is recorded as unfinished.
const FINISH_TIMEOUT: Duration = Duration::from_secs(120);
const READ_BACK_THREAD_COUNT: u32 = 16;

#[derive(Clone, clap::Args)]
pub struct RecordArguments {
    /// Directories that show the same file system; each is one client
    #[arg(long = "mount", value_name = "DIR", value_delimiter = ',', required = true)]
    mountpoints: Vec<PathBuf>,
    /// The record to create, on a local disk
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The same for all recorders of a run, which uses the directory history-SEED
    #[arg(long)]
    seed: u64,
    /// Index of the first --mount among the clients of all recorders
    #[arg(long, default_value_t = 0)]
    client_index: u16,
    /// Clients of all recorders [default: the number of mounts]
    #[arg(long)]
    client_count: Option<u16>,
    /// The same for all recorders, in UTC, such as 2027-01-06T12:00:00Z [default: now]
    #[arg(long)]
    start_time: Option<humantime::Timestamp>,
    /// Counted from --start-time
    #[arg(long, default_value = "60s")]
    duration: humantime::Duration,
    /// Mean pause of a worker between two steps
    #[arg(long, default_value = "5ms")]
    interval: humantime::Duration,
}

#[derive(clap::Args)]
pub struct ReadBackArguments {
    /// A mount with an empty cache, so that the data comes from the nodes
    #[arg(long = "mount", value_name = "DIR")]
    mountpoint: PathBuf,
    /// The record to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The seed of the run
    #[arg(long)]
    seed: u64,
}

struct Worker {
    directory: RunDirectory,
    record: Arc<RecordWriter>,
    last_id: OperationId,
    synced_file: Option<File>,
    /// The files with a saved write.
    existing_files: BTreeSet<FileId>,
}

impl Worker {
    fn new(directory: RunDirectory, record: Arc<RecordWriter>, index: u32) -> Self {
        let (synced_file, existing_files) = Default::default();
        Self { directory, record, last_id: OperationId(index, 0), synced_file, existing_files }
    }

    fn run_operation(&mut self, operation: Operation) -> Result<Outcome> {
        self.last_id.1 += 1;
        let id = self.last_id;
        self.record.append_entry(&Entry::Begin(id, self.record.get_time(), operation))?;
        let outcome = self.directory.execute_operation(id, operation, &mut self.synced_file);
        self.record.append_entry(&Entry::End(id, self.record.get_time(), outcome.clone()))?;
        if matches!(outcome, Outcome::Failed { .. }) {
            thread::sleep(ERROR_DELAY);
        }
        Ok(outcome)
    }

    fn run_workload(
        mut self,
        arguments: &RecordArguments,
        client_count: u32,
        start: u64,
    ) -> Result<()> {
        let (own, worker_count) = (self.last_id.0, client_count * WORKERS_PER_CLIENT);
        let mut random = ChaCha8Rng::seed_from_u64(arguments.seed);
        random.set_stream(own.into());
        let followed = (own + WORKERS_PER_CLIENT) % worker_count;
        let (mut created_index, mut followed_index) = (HOT_FILE_COUNT, HOT_FILE_COUNT);
        thread::sleep(Duration::from_micros(start.saturating_sub(self.record.get_time())));
        loop {
            let elapsed = self.record.get_time().saturating_sub(start);
            if Duration::from_micros(elapsed) >= *arguments.duration {
                return Ok(());
            }
            let (index, log) =
                (random.random_range(0..HOT_FILE_COUNT), (elapsed / LOG_PERIOD) as u32);
            let operation = match random.random_range(0..130) {
                0..10 => Operation::Write(FileId::InPlace(own, index)),
                10..22 => Operation::Write(FileId::Replaced(own, index)),
                22..26 => Operation::Unlink(FileId::Replaced(own, index)),
                26..36 => Operation::Write(FileId::InPlace(own, created_index)),
                36..46 => Operation::Append(log),
                46..49 => Operation::ReadLog(log),
                49..57 => Operation::Claim((elapsed / CLAIM_PERIOD) as u32),
                57..63 => Operation::Increment(index % COUNTER_COUNT),
                // Ends at a name that is about to be created, and leaves its absence cached.
                63..83 => Operation::Read(FileId::InPlace(followed, followed_index)),
                83..107 => self.choose_fixed_change(&mut random),
                107..113 => {
                    self.read_fixed_objects(random.random_range(0..worker_count))?;
                    continue;
                }
                _ => {
                    self.read_hot_files(random.random_range(0..worker_count), index)?;
                    continue;
                }
            };
            match (operation, self.run_operation(operation)?) {
                (Operation::Write(file), Outcome::Done)
                    if file == FileId::InPlace(own, created_index) =>
                {
                    created_index += 1
                }
                (Operation::Write(file), Outcome::Done) => _ = self.existing_files.insert(file),
                (Operation::Read(_), Outcome::Content { is_complete: true, .. }) => {
                    followed_index += 1
                }
                _ => {}
            }
            thread::sleep(arguments.interval.mul_f64(random.random_range(0.0..2.0)));
        }
    }

    /// Changes an object that [`Self::read_fixed_objects`] reads.
    fn choose_fixed_change(&self, random: &mut ChaCha8Rng) -> Operation {
        let worker = self.last_id.0;
        let (truncated, linked) = (FileId::Truncated(worker), FileId::Linked(worker));
        match random.random_range(0..12) {
            0..2 => Operation::Write(FileId::Synced(worker)),
            2 if self.existing_files.contains(&truncated) => Operation::Truncate(truncated),
            2..4 => Operation::Write(truncated),
            4..6 if self.existing_files.contains(&linked) => Operation::Link(linked),
            4..7 => Operation::Write(linked),
            7 => Operation::Unlink(linked),
            8..10 => Operation::MoveDirectory { worker, slot: random.random_range(0..SLOT_COUNT) },
            _ => {
                let (index, is_present) = (random.random_range(0..NAME_COUNT), random.random());
                Operation::SetName { worker, index, is_present }
            }
        }
    }

    /// Within one page cache, Linux lets a read see a part of a concurrent write's block.
    fn can_read_in_place(&self, writer: u32) -> bool {
        let own = self.last_id.0;
        writer == own || writer / WORKERS_PER_CLIENT != own / WORKERS_PER_CLIENT
    }

    fn read_fixed_objects(&mut self, writer: u32) -> Result<()> {
        for read in list_fixed_reads(writer).chain([Operation::ListNames]) {
            if !matches!(read, Operation::Read(_)) || self.can_read_in_place(writer) {
                self.run_operation(read)?;
            }
        }
        Ok(())
    }

    /// What one file shows of `writer`'s progress is a lower bound for the next, without any clock.
    fn read_hot_files(&mut self, writer: u32, first_index: u32) -> Result<()> {
        for index in [first_index, (first_index + 1) % HOT_FILE_COUNT] {
            self.run_operation(Operation::Read(FileId::Replaced(writer, index)))?;
            if self.can_read_in_place(writer) {
                self.run_operation(Operation::Read(FileId::InPlace(writer, index)))?;
            }
        }
        Ok(())
    }
}

impl RecordArguments {
    pub fn run(self) -> Result<()> {
        let first_client = u32::from(self.client_index);
        let end_client = first_client + self.mountpoints.len() as u32;
        let client_count = self.client_count.map_or(self.mountpoints.len() as u32, u32::from);
        ensure!(end_client <= client_count, "--client-count must be at least {end_client}");
        let record = Arc::new(RecordWriter::create(&self.output)?);
        let mut workers = Vec::new();
        for (mountpoint, client) in self.mountpoints.iter().zip(first_client..) {
            let directory = RunDirectory::new(mountpoint, self.seed);
            for worker in client * WORKERS_PER_CLIENT..(client + 1) * WORKERS_PER_CLIENT {
                directory.create_directories(worker)?;
                let (directory, record) = (directory.clone(), record.clone());
                workers.push(Worker::new(directory, record, worker));
            }
        }
        let start =
            self.start_time.as_deref().map_or(record.get_time(), |time| convert_time(*time));
        let (sender, receiver) = channel();
        for worker in workers {
            let (arguments, sender) = (self.clone(), sender.clone());
            thread::spawn(move || {
                sender.send(worker.run_workload(&arguments, client_count, start))
            });
        }
        drop(sender);
        let deadline = Duration::from_micros(start)
            .saturating_add(*self.duration)
            .saturating_add(FINISH_TIMEOUT);
        let get_timeout = || deadline.saturating_sub(Duration::from_micros(record.get_time()));
        while let Ok(result) = receiver.recv_timeout(get_timeout()) {
            result?;
        }
        record.append_entry(&Entry::Finish(record.get_time()))
    }
}

impl ReadBackArguments {
    pub fn run(self) -> Result<()> {
        let record = Arc::new(RecordWriter::create(&self.output)?);
        let (start, directory) =
            (record.get_time(), RunDirectory::new(&self.mountpoint, self.seed));
        let reads = directory.list_reads()?;
        thread::scope(|scope| {
            let chunks = reads.chunks(reads.len().div_ceil(READ_BACK_THREAD_COUNT as usize));
            let threads: Vec<_> = chunks
                .zip(0..)
                .map(|(chunk, index)| {
                    let (directory, record) = (directory.clone(), record.clone());
                    let mut worker = Worker::new(directory, record, u32::MAX - index);
                    scope.spawn(move || {
                        chunk.iter().try_for_each(|read| worker.run_operation(*read).map(drop))
                    })
                })
                .collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a reader panicked"))
        })?;
        record.append_entry(&Entry::ReadBack(start))
    }
}
