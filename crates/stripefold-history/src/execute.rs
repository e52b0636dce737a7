//! The system calls of each operation, and the directory layout.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags};
use stripefold_bench::ContentKey;

use crate::blocks::{HEAD_LENGTH, decode_file, decode_log, encode_file, encode_log_entry};
use crate::record::{FileId, Operation, OperationId, Outcome, SLOT_COUNT};

const LOCK_ATTEMPT_COUNT: usize = 10;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(2);

/// The directory of one run, on one mount.
#[derive(Clone)]
pub struct RunDirectory {
    path: PathBuf,
    key: ContentKey,
}

fn get_file_path(file: FileId) -> String {
    match file {
        FileId::InPlace(worker, index) => format!("worker-{worker}/file-{worker}-{index}"),
        // Odd indexes are renamed across directories, and so mostly across shards.
        FileId::Replaced(worker, index) if index % 2 == 1 => {
            format!("shared/replaced-{worker}-{index}")
        }
        FileId::Replaced(worker, index) => format!("worker-{worker}/replaced-{worker}-{index}"),
        FileId::Synced(worker) => format!("worker-{worker}/synced"),
        FileId::Truncated(worker) => format!("worker-{worker}/truncated"),
        FileId::Linked(worker) => format!("shared/link-{worker}"),
    }
}

/// Differs from `get_file_path` for a file with two names.
fn get_write_path(file: FileId) -> String {
    match file {
        FileId::Linked(worker) => format!("worker-{worker}/linked"),
        _ => get_file_path(file),
    }
}

/// Moves are within a directory and between directories.
fn get_slot_path(worker: u32, slot: u32) -> String {
    match slot {
        0 => format!("shared/moved-{worker}"),
        _ => format!("worker-{worker}/moved-{slot}"),
    }
}

/// Makes the failure `kind` of a call an outcome.
fn accept_error(
    result: io::Result<()>,
    kind: io::ErrorKind,
    outcome: Outcome,
) -> io::Result<Outcome> {
    match result {
        Err(error) if error.kind() == kind => Ok(outcome),
        result => result.map(|()| Outcome::Done),
    }
}

/// An unlink is durable only after an `fsync` of its directory.
fn remove_file(path: &Path) -> Result<Outcome> {
    let outcome = accept_error(fs::remove_file(path), io::ErrorKind::NotFound, Outcome::Absent)
        .context("unlink")?;
    let directory = fs::File::open(path.parent().unwrap_or(path));
    directory.and_then(|directory| directory.sync_all()).context("fsync of the directory")?;
    Ok(outcome)
}

fn close_file(file: File) -> Result<()> {
    // SAFETY: `into_raw_fd` passes on the ownership of the descriptor, which is not used again.
    unsafe { rustix::io::try_close(file.into_raw_fd()) }.map_err(io::Error::from).context("close")
}

fn open_and_write(path: &Path, is_append: bool, data: &[u8]) -> Result<File> {
    let file =
        File::options().write(true).append(is_append).create(true).truncate(false).open(path);
    let mut file = file.context("open")?;
    file.write_all(data).context("write").map(|()| file)
}

fn write_file(path: &Path, is_append: bool, data: &[u8]) -> Result<Outcome> {
    close_file(open_and_write(path, is_append, data)?).map(|()| Outcome::Done)
}

fn truncate_file(path: &Path, should_restore_size: bool) -> Result<Outcome> {
    let file = File::options().write(true).open(path).context("open")?;
    let size = file.metadata().context("fstat")?.len();
    file.set_len(HEAD_LENGTH as u64).context("ftruncate")?;
    if should_restore_size {
        file.set_len(size).context("ftruncate")?;
    }
    close_file(file).map(|()| Outcome::Done)
}

/// `Absent` if no slot has the directory.
fn move_directory(root: &Path, worker: u32, slot: u32) -> Result<Outcome> {
    let target = root.join(get_slot_path(worker, slot));
    // An earlier move that failed can take effect during the first round. A rename to the same
    // path succeeds.
    for source in (0..SLOT_COUNT).cycle().take(2 * SLOT_COUNT as usize) {
        let result = fs::rename(root.join(get_slot_path(worker, source)), &target);
        if accept_error(result, io::ErrorKind::NotFound, Outcome::Absent).context("rename")?
            == Outcome::Done
        {
            return Ok(Outcome::Done);
        }
    }
    Ok(Outcome::Absent)
}

fn read_file(path: &Path, decode: impl FnOnce(&[u8], &File) -> Result<Outcome>) -> Result<Outcome> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Outcome::Absent),
        result => result.context("open")?,
    };
    let mut data = Vec::new();
    file.read_to_end(&mut data).context("read")?;
    decode(&data, &file)
}

fn decode_counter(data: &[u8]) -> Result<u64> {
    let bytes = if data.is_empty() { Ok([0; 8]) } else { data.try_into() };
    bytes.map(u64::from_le_bytes).with_context(|| format!("the counter has {} bytes", data.len()))
}

fn increment_counter(path: &Path) -> Result<Outcome> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
    let mut file = file.context("open")?;
    for _ in 0..LOCK_ATTEMPT_COUNT {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_INTERVAL),
            Err(TryLockError::Error(error)) => return Err(error).context("flock"),
            Ok(()) => {
                let mut data = Vec::new();
                file.read_to_end(&mut data).context("read")?;
                let value = decode_counter(&data)?.wrapping_add(1);
                file.write_all_at(&value.to_le_bytes(), 0).context("write")?;
                file.unlock().context("unlock")?;
                return close_file(file).map(|()| Outcome::Counter(value));
            }
        }
    }
    Ok(Outcome::Refused)
}

/// The reads of the objects that each worker has exactly one of.
pub fn list_fixed_reads(worker: u32) -> impl Iterator<Item = Operation> {
    let files = [FileId::Synced(worker), FileId::Truncated(worker), FileId::Linked(worker)];
    let probes = (0..SLOT_COUNT).map(move |slot| Operation::ProbeDirectory { worker, slot });
    files.map(Operation::Read).into_iter().chain(probes)
}

/// Maps each name in `directory` to the operation that reads it, or for an empty file that creates it.
fn list_operations(directory: &Path) -> Result<Vec<Operation>> {
    let mut operations = Vec::new();
    for entry in fs::read_dir(directory).context("opendir")? {
        let entry = entry.context("readdir")?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let mut parts = name.split('-');
        let kind = parts.next().unwrap_or_default();
        match (kind, &parts.flat_map(str::parse).collect::<Vec<u32>>()[..]) {
            ("shared" | "claims", _) => operations.extend(list_operations(&entry.path())?),
            ("worker", &[worker]) => {
                operations.extend(list_operations(&entry.path())?);
                operations.extend(list_fixed_reads(worker));
            }
            ("name", &[worker, index]) => {
                operations.push(Operation::SetName { worker, index, is_present: true })
            }
            ("file", &[worker, index]) => {
                operations.push(Operation::Read(FileId::InPlace(worker, index)))
            }
            ("replaced", &[worker, index]) => {
                operations.push(Operation::Read(FileId::Replaced(worker, index)))
            }
            ("log", &[index]) => operations.push(Operation::ReadLog(index)),
            ("counter", &[index]) => operations.push(Operation::ReadCounter(index)),
            ("claim", &[index]) => operations.push(Operation::Claim(index)),
            _ => {}
        }
    }
    Ok(operations)
}

impl RunDirectory {
    pub fn new(mountpoint: &Path, seed: u64) -> Self {
        Self { path: mountpoint.join(format!("history-{seed}")), key: ContentKey(seed) }
    }

    pub fn create_directories(&self, worker: u32) -> Result<()> {
        let context = || format!("cannot prepare {} for worker {worker}", self.path.display());
        for name in ["shared", "claims", "names"] {
            fs::create_dir_all(self.path.join(name)).with_context(context)?;
        }
        // Fails if a seed and a client index are used twice.
        fs::create_dir(self.path.join(format!("worker-{worker}"))).with_context(context)?;
        let moved = self.path.join(get_slot_path(worker, 0));
        fs::create_dir(&moved).with_context(context)?;
        write_file(&moved.join("owner"), false, &worker.to_le_bytes())
            .with_context(context)
            .map(drop)
    }

    /// The operations that read everything in the directory.
    pub fn list_reads(&self) -> Result<Vec<Operation>> {
        let operations = list_operations(&self.path);
        let mut operations = operations.with_context(|| self.path.display().to_string())?;
        operations.retain(|operation| !matches!(operation, Operation::Claim(_)));
        operations.extend([Operation::ListClaims, Operation::ListNames]);
        Ok(operations)
    }

    /// `synced_file` keeps a descriptor open, so that no `close` does the work of its `fsync`.
    pub fn execute_operation(
        &self,
        id: OperationId,
        operation: Operation,
        synced_file: &mut Option<File>,
    ) -> Outcome {
        self.issue_calls(id, operation, synced_file).unwrap_or_else(|error| {
            match error.downcast_ref::<io::Error>() {
                Some(cause) => Outcome::Failed {
                    errno: cause.raw_os_error().unwrap_or(0),
                    call: error.to_string(),
                },
                None => Outcome::WrongBytes(format!("{error:#}")),
            }
        })
    }

    fn issue_calls(
        &self,
        id: OperationId,
        operation: Operation,
        synced_file: &mut Option<File>,
    ) -> Result<Outcome> {
        // Paths start at a descriptor, so a removed mount is an error and not an absent file.
        let handle = rustix::fs::open(&self.path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let handle = handle.map_err(io::Error::from).context("open the run directory")?;
        let root = PathBuf::from(format!("/proc/self/fd/{}", handle.as_raw_fd()));
        let get_log_path = |index| root.join(format!("shared/log-{index}"));
        let get_counter_path = |index| root.join(format!("counter-{index}"));
        match operation {
            Operation::Write(file) => {
                let (path, data) =
                    (root.join(get_write_path(file)), encode_file(self.key, file, id));
                if matches!(file, FileId::Synced(_)) {
                    *synced_file = None;
                    let file = open_and_write(&path, false, &data)?;
                    file.sync_data().context("fsync")?;
                    *synced_file = Some(file);
                    return Ok(Outcome::Done);
                } else if !matches!(file, FileId::Replaced(..)) {
                    return write_file(&path, false, &data);
                }
                let temporary_path = root.join(format!("worker-{}/temporary-{}", id.0, id.1));
                write_file(&temporary_path, false, &data)?;
                fs::rename(temporary_path, path).context("rename").map(|()| Outcome::Done)
            }
            Operation::Unlink(file) => remove_file(&root.join(get_file_path(file))),
            Operation::Read(file) => read_file(&root.join(get_file_path(file)), |data, handle| {
                match (file, decode_file(self.key, file, data)?) {
                    (FileId::Linked(_), Outcome::Content { writes, is_complete }) => {
                        let link_count = handle.metadata().context("fstat")?.nlink();
                        Ok(Outcome::LinkedContent { writes, is_complete, link_count })
                    }
                    (_, outcome) => Ok(outcome),
                }
            }),
            Operation::Truncate(file) => {
                truncate_file(&root.join(get_file_path(file)), id.1 % 2 == 1)
            }
            Operation::Link(file) => {
                let result =
                    fs::hard_link(root.join(get_write_path(file)), root.join(get_file_path(file)));
                accept_error(result, io::ErrorKind::AlreadyExists, Outcome::Refused).context("link")
            }
            Operation::SetName { worker, index, is_present } => {
                let path = root.join(format!("names/name-{worker}-{index}"));
                if is_present { write_file(&path, false, &[]) } else { remove_file(&path) }
            }
            Operation::ListNames => {
                let names =
                    list_operations(&root.join("names"))?.into_iter().filter_map(
                        |name| match name {
                            Operation::SetName { worker, index, .. } => Some((worker, index)),
                            _ => None,
                        },
                    );
                Ok(Outcome::Names(names.collect()))
            }
            Operation::MoveDirectory { worker, slot } => move_directory(&root, worker, slot),
            Operation::ProbeDirectory { worker, slot } => {
                read_file(&root.join(get_slot_path(worker, slot)).join("owner"), |data, _| {
                    anyhow::ensure!(
                        data == worker.to_le_bytes(),
                        "the owner file has the bytes {data:?}"
                    );
                    Ok(Outcome::Done)
                })
            }
            Operation::Append(index) => {
                write_file(&get_log_path(index), true, &encode_log_entry(self.key, id))
            }
            Operation::ReadLog(index) => {
                read_file(&get_log_path(index), |data, _| decode_log(self.key, data))
            }
            Operation::Claim(index) => {
                match File::create_new(root.join(format!("claims/claim-{index}"))) {
                    Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                        Ok(Outcome::Refused)
                    }
                    result => close_file(result.context("open")?).map(|()| Outcome::Done),
                }
            }
            Operation::ListClaims => {
                let claims = list_operations(&root.join("claims"))?.into_iter();
                let indexes = claims.filter_map(|claim| match claim {
                    Operation::Claim(index) => Some(index),
                    _ => None,
                });
                Ok(Outcome::Claims(indexes.collect()))
            }
            Operation::Increment(index) => increment_counter(&get_counter_path(index)),
            Operation::ReadCounter(index) => read_file(&get_counter_path(index), |data, _| {
                decode_counter(data).map(Outcome::Counter)
            }),
        }
    }
}
