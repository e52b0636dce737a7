//! The record format: one JSON entry per line. Times are microseconds since the Unix epoch.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub const WORKERS_PER_CLIENT: u32 = 4;
/// A worker's moved directory has one of this many paths, at first that of slot 0.
pub const SLOT_COUNT: u32 = 3;

/// A worker and its sequence number, which starts at 1. A worker runs one operation at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperationId(pub u32, pub u32);

/// A file that only one worker changes: that worker, and an index if it has several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileId {
    /// Created and overwritten under its name, always with the same length.
    InPlace(u32, u32),
    /// Written under a temporary name and then renamed.
    Replaced(u32, u32),
    /// Like `InPlace`, but saved by `fsync`. The descriptor stays open until the next write.
    Synced(u32),
    /// Like `InPlace`, with a tail that truncations remove.
    Truncated(u32),
    /// Like `InPlace`, but read through a hard link in another directory, which `Unlink` removes.
    Linked(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Operation {
    Write(FileId),
    Unlink(FileId),
    Read(FileId),
    /// Appends one block to a log that all workers share.
    Append(u32),
    ReadLog(u32),
    /// Creates a name with `O_EXCL`.
    Claim(u32),
    ListClaims,
    /// Adds 1 to a shared counter under `flock`.
    Increment(u32),
    ReadCounter(u32),
    /// Removes the tail of a `Truncated` file. Half of them then restore the size, which adds a hole.
    Truncate(FileId),
    Link(FileId),
    /// Creates or removes a worker's name with an index, in a directory that all workers share.
    SetName {
        worker: u32,
        index: u32,
        is_present: bool,
    },
    ListNames,
    /// Renames a worker's directory to the path of `slot`.
    MoveDirectory {
        worker: u32,
        slot: u32,
    },
    /// Reads the file in that directory through the path of `slot`.
    ProbeDirectory {
        worker: u32,
        slot: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Absent,
    /// The name exists, or the lock is held. Nothing was changed.
    Refused,
    /// The operations that wrote the blocks of a file, without consecutive repetitions.
    Content {
        writes: Vec<OperationId>,
        is_complete: bool,
    },
    /// Like `Content` for both parts of a `Truncated` file. `None` is a hole or the end of the file.
    Parts {
        head: Vec<Option<OperationId>>,
        tail: Vec<Option<OperationId>>,
    },
    LinkedContent {
        writes: Vec<OperationId>,
        is_complete: bool,
        link_count: u64,
    },
    /// The worker and index of each name.
    Names(Vec<(u32, u32)>),
    Log(Vec<OperationId>),
    Claims(Vec<u32>),
    Counter(u64),
    WrongBytes(String),
    /// A mutation that failed can have taken effect.
    Failed {
        errno: i32,
        call: String,
    },
}

/// An interval in which errors are permitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outage {
    /// The client that was stopped or cut off; `None` if the cluster was beyond its limits.
    pub client: Option<u32>,
    pub start: u64,
    pub end: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    Begin(OperationId, u64, Operation),
    End(OperationId, u64, Outcome),
    /// The recorder ended by itself at this time.
    Finish(u64),
    /// A read-back that began at this time has read every existing file.
    ReadBack(u64),
    Outage(Outage),
    Fault(u64, String),
}

pub struct RecordWriter {
    file: File,
    /// Later times come from the monotonic clock, so a step of the wall clock does not affect them.
    origin: (SystemTime, Instant),
}

impl RecordWriter {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::options().append(true).create_new(true).open(path);
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        if let Some(parent) = std::path::absolute(path)?.parent() {
            File::open(parent)?.sync_all()?;
        }
        Ok(Self { file, origin: (SystemTime::now(), Instant::now()) })
    }

    pub fn get_time(&self) -> u64 {
        convert_time(self.origin.0 + self.origin.1.elapsed())
    }

    /// Reads and results become durable with the next other entry. So no mutation starts before
    /// it is recorded, and a power loss only turns the last results into unknown ones.
    pub fn append_entry(&self, entry: &Entry) -> Result<()> {
        let mut line = serde_json::to_vec(entry)?;
        line.push(b'\n');
        (&self.file).write_all(&line).context("cannot write the record")?;
        if !matches!(
            entry,
            Entry::End(..)
                | Entry::Begin(
                    _,
                    _,
                    Operation::Read(_) | Operation::ListNames | Operation::ProbeDirectory { .. }
                )
        ) {
            self.file.sync_data().context("cannot sync the record")?;
        }
        Ok(())
    }
}

pub fn convert_time(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

/// Ignores the tail that a power loss leaves: a partial line, or everything from the first NUL.
pub fn read_record(path: &Path) -> Result<Vec<Entry>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let intact = bytes.split(|byte| *byte == 0).next().unwrap_or_default();
    let lines = intact.split_inclusive(|byte| *byte == b'\n').filter(|line| line.ends_with(b"\n"));
    let parse_line = |(line, number)| {
        serde_json::from_slice(line).with_context(|| format!("{}:{number}", path.display()))
    };
    let entries = lines.zip(1..).map(parse_line).collect::<Result<Vec<_>>>()?;
    ensure!(!entries.is_empty(), "{} has no entry", path.display());
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_a_torn_tail_but_not_a_malformed_line() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (tail, expected) in [("{\"Fin", Some(1)), ("{\0\0}\n", Some(1)), ("{}\n", None)] {
            fs::write(&file, format!("{{\"Finish\":1}}\n{tail}")).unwrap();
            assert_eq!(read_record(file.path()).ok().map(|entries| entries.len()), expected);
        }
    }
}
