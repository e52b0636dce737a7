//! Reading fragments.

use std::ops::Range;

use bytes::Bytes;
use stripefold_disk::{LogPosition, ReadSource, Segments};
use stripefold_erasure::BlockLayout;
use stripefold_protocol::{Error, Result};

use super::index::Index;
use super::record::{Fragment, FragmentKey, IndexEntry};
use super::watchdog::Watchdog;

/// A gap of this length between checksums and blocks is cheaper to read than a second call.
const MAX_READ_GAP: usize = 8 << 10;

/// A longer transfer delays clients. With shorter ones, more clients come between two and cost a seek.
const MAX_ROTATING_SPAN_LENGTH: u64 = 3 << 20;
/// Without seeks, a longer transfer of a scrub only raises the p99 of clients' reads.
const MAX_SPAN_LENGTH: u64 = 512 << 10;
/// The transfer of this length takes less time than a seek.
const MAX_ROTATING_GAP: u64 = 1 << 20;

pub struct StoredPayload {
    pub bytes: Bytes,
    /// The record's checksum and the writer's checksums match.
    pub is_valid: bool,
}

/// Splits `entries`, which are in log order, into the parts that one transfer reads.
pub(super) fn split_spans(mut entries: &[IndexEntry], is_rotating: bool) -> Vec<Vec<IndexEntry>> {
    let (max_gap, max_length) = match is_rotating {
        true => (MAX_ROTATING_GAP, MAX_ROTATING_SPAN_LENGTH),
        false => (MAX_READ_GAP as u64, MAX_SPAN_LENGTH),
    };
    let get_end = |entry: &IndexEntry| u64::from(entry.position.offset) + entry.get_disk_length();
    let mut spans = Vec::new();
    while let Some(first) = entries.first() {
        let is_in_span = |pair: &&[IndexEntry]| {
            let offset = u64::from(pair[1].position.offset);
            pair[1].position.segment == first.position.segment
                && offset <= get_end(&pair[0]) + max_gap
                && offset < u64::from(first.position.offset) + max_length
        };
        let (span, rest) = entries.split_at(1 + entries.windows(2).take_while(is_in_span).count());
        spans.push(span.to_vec());
        entries = rest;
    }
    spans
}

/// Methods block on the disk unless they say otherwise.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub index: &'a Index,
    pub segments: &'a Segments,
    pub watchdog: &'a Watchdog,
}

impl Reader<'_> {
    /// Does not block. Returns `None` unless the entry and the blocks are in memory.
    pub fn read_cached_blocks(
        self,
        fragment: &Fragment,
        layout: &BlockLayout,
    ) -> Option<Vec<Bytes>> {
        let entry = self.index.find_cached_entry(&fragment.get_key())?;
        let read = |position, offset, length| {
            self.segments.read_cached_range(position, offset, length).ok_or(Error::Busy)
        };
        read_layout(&entry, fragment, layout, read).ok()
    }

    /// Returns the checksum rows and the blocks, which the receiver verifies.
    pub fn read_blocks(self, fragment: &Fragment, layout: &BlockLayout) -> Result<Vec<Bytes>> {
        let read = |position, offset, length| self.segments.read_range(position, offset, length);
        self.read_current(&fragment.get_key(), |entry| read_layout(entry, fragment, layout, read))
    }

    /// Like [`Self::read_blocks`], from the device. Also returns whether the whole record is valid.
    pub fn read_stored_blocks(
        self,
        fragment: &Fragment,
        layout: &BlockLayout,
    ) -> Result<(Vec<Bytes>, bool)> {
        self.read_current(&fragment.get_key(), |entry| {
            let payload = self.read_span(&[*entry], ReadSource::Device).remove(0)?;
            let slice_payload = |_, offset, length| {
                Ok(payload
                    .bytes
                    .slice((offset - entry.get_payload_offset()) as usize..)
                    .slice(..length))
            };
            Ok((read_layout(entry, fragment, layout, slice_payload)?, payload.is_valid))
        })
    }

    /// Returns a whole payload, which the receiver verifies.
    pub fn read_fragment(self, key: &FragmentKey) -> Result<(Fragment, Bytes)> {
        self.read_current(key, |entry| {
            let length = entry.fragment.get_payload_length() as usize;
            let payload =
                self.segments.read_range(entry.position, entry.get_payload_offset(), length);
            Ok((entry.fragment, payload?))
        })
    }

    /// Reads entries of one segment in one transfer, or one by one if that fails.
    pub(super) fn read_span(
        self,
        entries: &[IndexEntry],
        source: ReadSource,
    ) -> Vec<Result<StoredPayload>> {
        let records: Vec<_> =
            entries.iter().map(|entry| (entry.position.offset, entry.record_length)).collect();
        let read = || self.segments.read_records(entries[0].position.segment, &records, source);
        let check_record = |(entry, (record, is_valid)): (&IndexEntry, (Bytes, bool))| {
            let bytes = record.slice(entry.get_payload_offset() as usize..);
            let is_valid = is_valid && entry.fragment.verify_payload(&bytes).is_ok();
            Ok(StoredPayload { bytes, is_valid })
        };
        match self.watchdog.watch_read(read) {
            Ok(records) => entries.iter().zip(records).map(check_record).collect(),
            Err(error) if entries.len() == 1 => vec![Err(error)],
            Err(_) => entries.chunks(1).flat_map(|entry| self.read_span(entry, source)).collect(),
        }
    }

    /// Checks the record's checksum and the writer's checksums, on the device and in the page cache.
    pub fn verify_fragment(self, key: &FragmentKey) -> Result<()> {
        [ReadSource::Device, ReadSource::PageCache].into_iter().try_for_each(|source| {
            self.read_current(key, |entry| {
                match self.read_span(&[*entry], source).remove(0)?.is_valid {
                    true => Ok(()),
                    false => Err(Error::Corrupt(format!("{entry:?} has a wrong checksum"))),
                }
            })
        })
    }

    /// Returns the fragments that are not in the index.
    pub fn select_absent(self, fragments: Vec<Fragment>) -> Result<Vec<Fragment>> {
        let mut absent_fragments = Vec::new();
        for fragment in fragments {
            if self.index.get_entry(&fragment.get_key())?.is_none() {
                absent_fragments.push(fragment);
            }
        }
        Ok(absent_fragments)
    }

    /// Returns the entries that were neither deleted nor moved.
    pub fn select_current(self, entries: Vec<IndexEntry>) -> Result<Vec<IndexEntry>> {
        let mut current_entries = Vec::new();
        for entry in entries {
            let current = self.index.get_entry(&entry.fragment.get_key())?;
            current_entries.extend(current.filter(|current| *current == entry));
        }
        Ok(current_entries)
    }

    /// Repeats `read` if compaction has moved the record in the meantime.
    fn read_current<T>(
        self,
        key: &FragmentKey,
        read: impl Fn(&IndexEntry) -> Result<T>,
    ) -> Result<T> {
        let mut failure: Option<(LogPosition, Error)> = None;
        loop {
            let entry = self.index.get_entry(key)?.ok_or(Error::FragmentNotFound)?;
            if let Some((_, error)) = failure.filter(|(position, _)| *position == entry.position) {
                return Err(error);
            }
            match self.watchdog.watch_read(|| read(&entry)) {
                Ok(value) => return Ok(value),
                Err(error) => failure = Some((entry.position, error)),
            }
        }
    }
}

fn read_layout(
    entry: &IndexEntry,
    fragment: &Fragment,
    layout: &BlockLayout,
    read: impl Fn(LogPosition, u32, usize) -> Result<Bytes>,
) -> Result<Vec<Bytes>> {
    if entry.fragment != *fragment {
        return Err(Error::FragmentNotFound);
    }
    let payload_offset = entry.get_payload_offset();
    let read_range = |range: Range<usize>| {
        read(entry.position, payload_offset + range.start as u32, range.len())
    };
    let BlockLayout { checksums, data } = layout.clone();
    if data.start - checksums.end > MAX_READ_GAP {
        return Ok(vec![read_range(checksums)?, read_range(data)?]);
    }
    let bytes = read_range(checksums.start..data.end)?;
    Ok(vec![bytes.slice(..checksums.len()), bytes.slice(data.start - checksums.start..)])
}
