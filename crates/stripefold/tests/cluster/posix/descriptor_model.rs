//! Runs seeded sequences of calls on descriptors that stay open on two mounts, and compares each result with
//! that on a local file. A mount saves its changes before the other one continues, and nothing is reopened for
//! that. `STRIPEFOLD_DIFFERENTIAL_SEEDS=100..200` selects other seeds.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::fs::{FallocateFlags, Mode, OFlags};
use rustix::io::ReadWriteFlags;

use super::asynchronous_io::AioContext;
use super::differential::select_seeds;
use super::support::*;
use crate::harness::TestCluster;

const STEP_COUNT: usize = 60;
const MAX_OFFSET: u64 = 3 * 4096;

/// The index of a mount, and that of a descriptor on it.
type Slot = (usize, usize);

#[derive(Clone, Copy, Debug)]
enum Transfer {
    Synchronous,
    Asynchronous,
}

#[derive(Clone, Copy, Debug)]
enum Operation {
    Open(OFlags),
    Close,
    Unlink,
    SetFlags(OFlags),
    Write(Transfer, ReadWriteFlags),
    SeekEndAndWrite,
    Truncate,
    Allocate(FallocateFlags),
    ChangeMode,
    Read(Transfer),
    SeekEnd,
    GetStatus,
    /// Locks the file or a lock file, and then uses the size and the pages without a request.
    LockAndSplice {
        uses_lock_file: bool,
    },
}

#[derive(Clone, Copy, Debug)]
struct Step {
    slot: Slot,
    operation: Operation,
    offset: u64,
    length: usize,
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Done,
    Number(u64),
    /// The size, and the link count.
    Status(u64, u64),
    /// Each byte with the number of its repetitions.
    Data(Vec<(u8, usize)>),
    SizeAndData(u64, Box<Outcome>),
    Failure(Option<i32>),
}

fn describe_data(data: &[u8]) -> Outcome {
    Outcome::Data(data.chunk_by(u8::eq).map(|run| (run[0], run.len())).collect())
}

fn describe_result(result: io::Result<Outcome>) -> Outcome {
    result.unwrap_or_else(|error| Outcome::Failure(error.raw_os_error()))
}

fn generate_open_flags(random: &mut SmallRng) -> OFlags {
    let mut flags = *[OFlags::RDONLY, OFlags::WRONLY, OFlags::RDWR].choose(random).unwrap();
    let probabilities =
        [(OFlags::CREATE, 0.9), (OFlags::APPEND, 0.3), (OFlags::TRUNC, 0.1), (OFlags::DIRECT, 0.1)];
    for (flag, probability) in probabilities {
        flags.set(flag, random.random_bool(probability));
    }
    flags
}

fn generate_operation(random: &mut SmallRng, has_call_flags: bool) -> Operation {
    let transfer = *[Transfer::Synchronous, Transfer::Asynchronous].choose(random).unwrap();
    let call_flags = if has_call_flags { ReadWriteFlags::APPEND } else { ReadWriteFlags::empty() };
    let hole_flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let weighted_operations = [
        (Operation::Close, 4),
        (Operation::Unlink, 1),
        (Operation::SetFlags(OFlags::APPEND), 1),
        (Operation::SetFlags(OFlags::empty()), 1),
        (Operation::Write(transfer, ReadWriteFlags::empty()), 8),
        (Operation::Write(transfer, call_flags), 6),
        (Operation::SeekEndAndWrite, 4),
        (Operation::Truncate, 5),
        (Operation::Allocate(FallocateFlags::empty()), 1),
        (Operation::Allocate(hole_flags), 1),
        (Operation::ChangeMode, 1),
        (Operation::Read(transfer), 12),
        (Operation::SeekEnd, 4),
        (Operation::GetStatus, 2),
        (Operation::LockAndSplice { uses_lock_file: random.random() }, 5),
    ];
    weighted_operations.choose_weighted(random, |(_, weight)| *weight).unwrap().0
}

/// Half of the results are at a page boundary.
fn generate_offset(random: &mut SmallRng) -> u64 {
    let offset = random.random_range(0..=MAX_OFFSET);
    if random.random() { offset } else { offset - offset % 4096 }
}

/// The descriptors of one sequence, either on the two mounts or on the local file system.
struct Descriptors<'a> {
    paths: [PathBuf; 2],
    is_local: bool,
    files: BTreeMap<Slot, File>,
    lock_files: [File; 2],
    context: &'a AioContext,
}

impl<'a> Descriptors<'a> {
    fn new(paths: [PathBuf; 2], context: &'a AioContext) -> Self {
        let lock_files = paths.each_ref().map(|path| open_read_write(path.with_extension("lock")));
        Self { is_local: paths[0] == paths[1], paths, files: BTreeMap::new(), lock_files, context }
    }

    fn save_changes(&self, mount_index: usize) {
        let files = self.files.range((mount_index, 0)..(mount_index + 1, 0));
        files.for_each(|(_, file)| file.sync_all().unwrap());
    }

    fn run_step(&mut self, step: Step, byte: u8) -> io::Result<Outcome> {
        let path = &self.paths[step.slot.0];
        match step.operation {
            Operation::Open(mut flags) => {
                // A local file system needs aligned transfers for it.
                flags.remove(if self.is_local { OFlags::DIRECT } else { OFlags::empty() });
                let file = rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::RWXU)?;
                self.files.insert(step.slot, file.into());
            }
            Operation::Close => close_file(self.files.remove(&step.slot).unwrap())?,
            Operation::Unlink => fs::remove_file(path)?,
            _ => return self.use_descriptor(step, &vec![byte; step.length]),
        }
        Ok(Outcome::Done)
    }

    fn use_descriptor(&self, step: Step, data: &[u8]) -> io::Result<Outcome> {
        let (Step { offset, length, .. }, mut file) = (step, &self.files[&step.slot]);
        let number = match step.operation {
            Operation::Open(_) | Operation::Close | Operation::Unlink => unreachable!(),
            Operation::SetFlags(flags) => rustix::fs::fcntl_setfl(file, flags).map(|()| 0)?,
            Operation::Write(Transfer::Synchronous, flags) => {
                rustix::io::pwritev2(file, &[IoSlice::new(data)], offset, flags)? as u64
            }
            Operation::Write(Transfer::Asynchronous, flags) => {
                self.context.write_ranges(file, &[(data, offset, flags)])? as u64
            }
            Operation::SeekEndAndWrite => {
                file.seek(SeekFrom::End(0)).and_then(|size| file.write_all(data).map(|()| size))?
            }
            Operation::Truncate => file.set_len(offset).map(|()| 0)?,
            Operation::Allocate(flags) => {
                rustix::fs::fallocate(file, flags, offset, length as u64).map(|()| 0)?
            }
            Operation::ChangeMode => rustix::fs::fchmod(file, Mode::RWXU).map(|()| 0)?,
            Operation::Read(Transfer::Synchronous) => {
                let mut buffer = vec![0; length];
                let length = file.read_at(&mut buffer, offset)?;
                return Ok(describe_data(&buffer[..length]));
            }
            Operation::Read(Transfer::Asynchronous) => {
                return Ok(describe_data(&self.context.read_range(file, offset, length)?));
            }
            Operation::SeekEnd => file.seek(SeekFrom::End(0))?,
            Operation::GetStatus => {
                return file.metadata().map(|status| Outcome::Status(status.len(), status.nlink()));
            }
            Operation::LockAndSplice { uses_lock_file } => {
                let locked_file = if uses_lock_file { &self.lock_files[step.slot.0] } else { file };
                locked_file.lock()?;
                let size = read_cached_size(file);
                let data = splice_range(file, offset, length).map(|data| describe_data(&data));
                locked_file.unlock()?;
                return Ok(Outcome::SizeAndData(size, describe_result(data).into()));
            }
        };
        Ok(Outcome::Number(number))
    }
}

fn run_sequence(seed: u64, has_call_flags: bool, [mut actual, mut expected]: [Descriptors; 2]) {
    let (mut random, mut mount_index) = (SmallRng::seed_from_u64(seed), 0);
    // A mount's only descriptor must work without the help of another.
    let (slot_count, mut history) = (1 + seed as usize % 3, Vec::new());
    for step_index in 0..STEP_COUNT {
        if random.random_bool(0.5) {
            actual.save_changes(mount_index);
            mount_index = 1 - mount_index;
        }
        let slot = (mount_index, random.random_range(0..slot_count));
        let operation = match expected.files.contains_key(&slot) {
            true => generate_operation(&mut random, has_call_flags),
            false => Operation::Open(generate_open_flags(&mut random)),
        };
        let [offset, length] = [(); 2].map(|()| generate_offset(&mut random));
        let step = Step { slot, operation, offset, length: length.max(1) as usize };
        let [outcome, expected_outcome] = [&mut actual, &mut expected]
            .map(|descriptors| describe_result(descriptors.run_step(step, step_index as u8 + 1)));
        history.push(format!("{step:?}: {outcome:?}"));
        assert_eq!(outcome, expected_outcome, "seed {seed}:\n{}", history.join("\n"));
    }
    actual.save_changes(mount_index);
    let read_file = |path| describe_result(fs::read(path).map(|data| describe_data(&data)));
    for path in &actual.paths {
        let message = format!("seed {seed}, final content:\n{}", history.join("\n"));
        assert_eq!(read_file(path), read_file(&expected.paths[0]), "{message}");
    }
}

fn run_seeds(default_seeds: std::ops::Range<u64>, has_call_flags: bool) {
    let (cluster, context) = (TestCluster::start(), AioContext::create());
    let local_directory = tempfile::tempdir().unwrap();
    for seed in select_seeds(default_seeds) {
        let paths = [cluster.get_mounts(), [(); 2].map(|()| local_directory.path().into())]
            .map(|roots: [PathBuf; 2]| roots.map(|root| root.join(seed.to_string())));
        run_sequence(seed, has_call_flags, paths.map(|paths| Descriptors::new(paths, &context)));
    }
}

#[test]
fn open_descriptors_of_two_mounts_equal_those_of_a_local_file() {
    run_seeds(0..30, false);
}

#[test]
fn open_descriptors_equal_those_of_a_local_file_with_the_flags_of_pwritev2_and_io_submit() {
    run_seeds(30..60, true);
}
