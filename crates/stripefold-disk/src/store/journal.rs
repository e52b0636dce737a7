//! The batches that are not in tables yet.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use stripefold_platform::{Runtime, WriteBatch};
use stripefold_protocol::{Errno, Error, Result, decode, encode};

use super::tree::Change;
use crate::{LogEvent, LogOptions, LogPosition, SegmentLog, Segments, SystemDisk};

/// The store starts a segment with each memtable.
const OPTIONS: LogOptions = LogOptions { name: "journal", version: 2, segment_size: 1 << 30 };
const TARGET_PART_BYTES: usize = 4 << 20;

/// The log needs a runtime only for the random salts of its segments, and for the wall clock.
static TOKIO: LazyLock<tokio::runtime::Runtime> = LazyLock::new(|| {
    let runtime = tokio::runtime::Builder::new_current_thread().build();
    runtime.expect("a runtime without drivers needs no resources")
});

pub fn get_runtime() -> Runtime {
    Runtime::from_tokio(TOKIO.handle().clone())
}

/// One record. A batch counts only if all its parts are present.
#[derive(Serialize, Deserialize)]
struct BatchPart<Changes> {
    is_first: bool,
    is_last: bool,
    changes: Changes,
}

pub struct Journal(SegmentLog);

pub fn measure_change((key, value): &Change) -> usize {
    size_of::<u64>() + key.len() + value.as_ref().map_or(0, Bytes::len)
}

impl Journal {
    /// Locks the store's directory, and passes the batches from `start` on to `visitor`.
    pub fn open(
        path: &Path,
        start: LogPosition,
        mut visitor: impl FnMut(WriteBatch) + Send,
    ) -> io::Result<Self> {
        let mut batch = WriteBatch::new();
        let replay_event = |event| match event {
            LogEvent::Record { payload, .. } => {
                let part: BatchPart<WriteBatch> = decode(&payload)?;
                if part.is_first {
                    batch.clear();
                }
                batch.extend(part.changes);
                if part.is_last {
                    visitor(std::mem::take(&mut batch));
                }
                Ok(())
            }
            LogEvent::Corruption { position } => {
                Err(Error::Corrupt(format!("the journal is damaged or missing at {position:?}")))
            }
        };
        let (runtime, disk) = (get_runtime(), SystemDisk::lock(path)?);
        let log =
            run_operation(SegmentLog::open(runtime, Arc::new(disk), OPTIONS, start, replay_event))?;
        log.get_segments().disable_spare();
        Ok(Self(log))
    }

    /// After `StorageFull` the journal is unchanged and remains usable.
    pub fn append_batch(&mut self, batch: &[Change]) -> io::Result<()> {
        let (mut records, mut start, mut length) = (Vec::new(), 0, 0);
        for (end, change) in (1..).zip(batch) {
            length += measure_change(change);
            let is_last = end == batch.len();
            if is_last || length >= TARGET_PART_BYTES {
                let part = BatchPart { is_first: start == 0, is_last, changes: &batch[start..end] };
                records.push(vec![encode(&part).into()]);
                (start, length) = (end, 0);
            }
        }
        run_operation(self.0.append(&records)).map(drop)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        run_operation(self.0.sync())
    }

    /// Also syncs the journal.
    pub fn start_segment(&mut self) -> io::Result<()> {
        run_operation(self.0.start_segment())
    }

    pub fn get_end(&self) -> LogPosition {
        self.0.get_end()
    }

    pub fn get_segments(&self) -> &Segments {
        self.0.get_segments()
    }
}

/// Completes an operation of the log, which blocks instead of suspending on a real disk.
pub fn run_operation<T>(operation: impl Future<Output = Result<T>>) -> io::Result<T> {
    operation.now_or_never().expect("system files do not suspend").map_err(|error| match error {
        Error::Corrupt(description) => io::Error::new(ErrorKind::InvalidData, description),
        Error::Posix(Errno::NoSpace) => ErrorKind::StorageFull.into(),
        error => io::Error::other(error),
    })
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", journal_record: BatchPart<WriteBatch>);
