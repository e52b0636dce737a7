//! An append-only log of checksummed records in numbered segment files.

mod format;
mod scanner;
mod segments;
mod spare;
mod summary;
mod writer;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use format::{MAX_RECORD_LENGTH, RECORD_HEADER_LENGTH};
pub use scanner::SegmentScanner;
pub use segments::{ReadSource, Segments};
pub use summary::{RecordHead, SummaryReplay};
pub use writer::SegmentLog;

/// The start of a record. Later records have greater positions. Segment numbers start at 1 and
/// are consecutive, so the default position precedes every record.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    pub segment: u64,
    pub offset: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// The prefix of the file names.
    pub name: &'static str,
    /// The format of the records. Segments of an older one are ignored, and a newer one is refused.
    pub version: u32,
    /// An append starts a new segment if the current one has this length. At most 1 GiB.
    pub segment_size: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogEvent {
    /// `payload` shares a read buffer of about 1 MiB: copy it to keep it for long.
    Record { position: LogPosition, payload: Bytes },
    /// Synced records from `position` up to the next event are damaged or missing.
    Corruption { position: LogPosition },
}
