//! The system calls of each operation, and the directory layout.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags};
use stripefold_bench::ContentKey;

use crate::blocks::{decode_file, decode_log, encode_file, encode_log_entry};
use crate::record::{FileId, Operation, OperationId, Outcome};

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
    }
}

fn close_file(file: File) -> Result<()> {
    // SAFETY: `into_raw_fd` passes on the ownership of the descriptor, which is not used again.
    unsafe { rustix::io::try_close(file.into_raw_fd()) }.map_err(io::Error::from).context("close")
}

fn write_file(path: &Path, is_append: bool, data: &[u8]) -> Result<Outcome> {
    let file =
        File::options().write(true).append(is_append).create(true).truncate(false).open(path);
    let mut file = file.context("open")?;
    file.write_all(data).context("write")?;
    close_file(file).map(|()| Outcome::Done)
}

fn read_file(path: &Path, decode: impl FnOnce(&[u8]) -> Result<Outcome>) -> Result<Outcome> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Outcome::Absent),
        result => result.context("open")?,
    };
    let mut data = Vec::new();
    file.read_to_end(&mut data).context("read")?;
    decode(&data)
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

/// Maps each name in `directory` to the operation that reads it, or for a claim that creates it.
fn list_operations(directory: &Path) -> Result<Vec<Operation>> {
    let mut operations = Vec::new();
    for entry in fs::read_dir(directory).context("opendir")? {
        let entry = entry.context("readdir")?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let mut parts = name.split('-');
        let kind = parts.next().unwrap_or_default();
        match (kind, &parts.flat_map(str::parse).collect::<Vec<u32>>()[..]) {
            ("worker" | "shared" | "claims", _) => {
                operations.extend(list_operations(&entry.path())?)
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
        for name in ["shared", "claims"] {
            fs::create_dir_all(self.path.join(name)).with_context(context)?;
        }
        // Fails if a seed and a client index are used twice.
        fs::create_dir(self.path.join(format!("worker-{worker}"))).with_context(context)
    }

    /// The operations that read everything in the directory.
    pub fn list_reads(&self) -> Result<Vec<Operation>> {
        let operations = list_operations(&self.path);
        let mut operations = operations.with_context(|| self.path.display().to_string())?;
        operations.retain(|operation| !matches!(operation, Operation::Claim(_)));
        operations.push(Operation::ListClaims);
        Ok(operations)
    }

    pub fn execute_operation(&self, id: OperationId, operation: Operation) -> Outcome {
        self.issue_calls(id, operation).unwrap_or_else(|error| {
            match error.downcast_ref::<io::Error>() {
                Some(cause) => Outcome::Failed {
                    errno: cause.raw_os_error().unwrap_or(0),
                    call: error.to_string(),
                },
                None => Outcome::WrongBytes(format!("{error:#}")),
            }
        })
    }

    fn issue_calls(&self, id: OperationId, operation: Operation) -> Result<Outcome> {
        // Paths start at a descriptor, so a removed mount is an error and not an absent file.
        let handle = rustix::fs::open(&self.path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let handle = handle.map_err(io::Error::from).context("open the run directory")?;
        let root = PathBuf::from(format!("/proc/self/fd/{}", handle.as_raw_fd()));
        let get_log_path = |index| root.join(format!("shared/log-{index}"));
        let get_counter_path = |index| root.join(format!("counter-{index}"));
        match operation {
            Operation::Write(file) => {
                let (path, data) =
                    (root.join(get_file_path(file)), encode_file(self.key, file, id));
                if matches!(file, FileId::InPlace(..)) {
                    return write_file(&path, false, &data);
                }
                let temporary_path = root.join(format!("worker-{}/temporary-{}", id.0, id.1));
                write_file(&temporary_path, false, &data)?;
                fs::rename(temporary_path, path).context("rename").map(|()| Outcome::Done)
            }
            Operation::Unlink(file) => match fs::remove_file(root.join(get_file_path(file))) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Outcome::Absent),
                result => result.context("unlink").map(|()| Outcome::Done),
            },
            Operation::Read(file) => {
                read_file(&root.join(get_file_path(file)), |data| decode_file(self.key, file, data))
            }
            Operation::Append(index) => {
                write_file(&get_log_path(index), true, &encode_log_entry(self.key, id))
            }
            Operation::ReadLog(index) => {
                read_file(&get_log_path(index), |data| decode_log(self.key, data))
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
            Operation::ReadCounter(index) => read_file(&get_counter_path(index), |data| {
                decode_counter(data).map(Outcome::Counter)
            }),
        }
    }
}
