//! The summary behind the seal of a segment, from which a replay gets the heads of its records
//! without reading their payloads.
//!
//! A scan ends at the seal, so a program that knows no summaries ignores them. An absent or damaged
//! summary costs only a scan.

use std::ops::Range;

use bytes::Bytes;
use stripefold_platform::DiskFile;
use stripefold_protocol::Result;

use super::format::SegmentIdentity;
use super::{LogEvent, LogPosition, SegmentScanner};

/// The length of the entries and their checksum.
const TRAILER_LENGTH: usize = 8;
/// Usually covers the whole summary, so that it costs one seek.
const FIRST_READ_LENGTH: u64 = 64 << 10;
/// A segment with more heads than this gets no summary.
const MAX_SUMMARY_LENGTH: usize = 16 << 20;

/// Returns the length of the head of a payload. The head is within the first part of an appended record.
pub type HeadMeasure = fn(&[u8]) -> usize;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordHead {
    pub position: LogPosition,
    /// Of the whole payload.
    pub length: u32,
    pub head: Bytes,
}

pub struct SummaryReplay<'a> {
    pub measure_head: HeadMeasure,
    /// The sealed segments below this number are replayed from their summaries.
    pub end_number: u64,
    /// Applies the heads of one segment, or returns false to have the segment scanned.
    pub apply_heads: &'a (dyn Fn(&[RecordHead]) -> Result<bool> + Sync),
}

/// Each entry is an offset, a payload length and a head length as little-endian 32-bit fields, and the head.
pub(super) struct SummaryBuilder {
    measure_head: HeadMeasure,
    /// `None` if a record of the segment is unknown.
    entries: Option<Vec<u8>>,
    /// What the first scan has skipped.
    pub corrupt_ranges: Vec<Range<LogPosition>>,
}

impl SummaryBuilder {
    /// Starts with the records that the active segment has below `end_offset`.
    pub fn from_scan(
        measure_head: HeadMeasure,
        mut scanner: SegmentScanner,
        end_offset: u32,
    ) -> Self {
        let mut builder =
            Self { measure_head, entries: Some(Vec::new()), corrupt_ranges: Vec::new() };
        loop {
            let start = scanner.get_position();
            match scanner.read_event() {
                Ok(Some(LogEvent::Record { position, payload })) => {
                    builder.add_record(position.offset, &[payload]);
                }
                Ok(None) if scanner.offset == end_offset => return builder,
                result => {
                    let is_finished = result.is_err() || scanner.offset == start.offset;
                    let offset = if is_finished { end_offset } else { scanner.offset };
                    builder.corrupt_ranges.push(start..LogPosition { offset, ..start });
                    builder.entries = None;
                    if is_finished {
                        return builder;
                    }
                }
            }
        }
    }

    pub fn add_record(&mut self, offset: u32, parts: &[Bytes]) {
        let Some(entries) = &mut self.entries else { return };
        let first_part = parts.first().map_or(&[][..], |part| part);
        let head = &first_part[..(self.measure_head)(first_part).min(first_part.len())];
        let length: usize = parts.iter().map(Bytes::len).sum();
        entries.extend(
            [offset, length as u32, head.len() as u32].map(u32::to_le_bytes).as_flattened(),
        );
        entries.extend(head);
        self.entries.take_if(|entries| entries.len() > MAX_SUMMARY_LENGTH);
    }

    pub fn start_segment(&mut self) {
        self.entries = Some(Vec::new());
    }

    pub fn encode_summary(&self, identity: SegmentIdentity) -> Option<Bytes> {
        let entries = self.entries.as_ref()?;
        let trailer =
            [entries.len() as u32, compute_checksum(identity, entries)].map(u32::to_le_bytes);
        Some([entries, trailer.as_flattened()].concat().into())
    }
}

/// Covers the identity, because a recycled file can end in the summary of another segment.
fn compute_checksum(identity: SegmentIdentity, entries: &[u8]) -> u32 {
    let identity = [identity.number, identity.salt].map(u64::to_le_bytes);
    crc_fast::crc32_iscsi(&[identity.as_flattened(), entries].concat())
}

fn split_field(bytes: &mut Bytes) -> Option<u32> {
    bytes::Buf::try_get_u32_le(bytes).ok()
}

/// Returns `None` if the file does not end in a valid summary.
pub(super) fn read_summary(
    file: &dyn DiskFile,
    identity: SegmentIdentity,
) -> Option<Vec<RecordHead>> {
    let file_length = file.get_length().ok()?;
    let read_tail =
        |length: u64| file.read_at(file_length.checked_sub(length)?, length as usize).ok();
    let mut tail = read_tail(FIRST_READ_LENGTH.min(file_length))?;
    let mut trailer = tail.slice(tail.len().checked_sub(TRAILER_LENGTH)?..);
    let (length, checksum) = (split_field(&mut trailer)? as usize, split_field(&mut trailer)?);
    if length > MAX_SUMMARY_LENGTH {
        return None;
    }
    if length + TRAILER_LENGTH > tail.len() {
        tail = read_tail((length + TRAILER_LENGTH) as u64)?;
    }
    let mut entries = tail.slice(tail.len() - TRAILER_LENGTH - length..tail.len() - TRAILER_LENGTH);
    if compute_checksum(identity, &entries) != checksum {
        return None;
    }
    let mut heads = Vec::new();
    while !entries.is_empty() {
        let position = LogPosition { segment: identity.number, offset: split_field(&mut entries)? };
        let (length, head_length) =
            (split_field(&mut entries)?, split_field(&mut entries)? as usize);
        let head = (head_length <= entries.len()).then(|| entries.split_to(head_length))?;
        heads.push(RecordHead { position, length, head });
    }
    Some(heads)
}
