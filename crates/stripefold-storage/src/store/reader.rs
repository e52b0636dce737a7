//! Reading fragments.

use std::ops::Range;

use bytes::Bytes;
use stripefold_disk::{LogPosition, Segments};
use stripefold_erasure::BlockLayout;
use stripefold_protocol::{Error, Result};

use super::index::Index;
use super::record::{Fragment, FragmentKey, IndexEntry};
use super::watchdog::Watchdog;

/// A gap of this length between checksums and blocks is cheaper to read than a second call.
const MAX_READ_GAP: usize = 8 << 10;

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

    /// Returns a whole payload, which the receiver verifies.
    pub fn read_fragment(self, key: &FragmentKey) -> Result<(Fragment, Bytes)> {
        self.read_current(key, |entry| {
            let length = entry.fragment.get_payload_length() as usize;
            let payload =
                self.segments.read_range(entry.position, entry.get_payload_offset(), length);
            Ok((entry.fragment, payload?))
        })
    }

    /// Returns the payload after checking the record's checksum and the writer's checksums.
    pub fn read_verified_payload(self, entry: &IndexEntry) -> Result<Bytes> {
        let record = self.watchdog.watch_read(|| self.segments.read_record(entry.position))?;
        let payload = record.slice(record.len().min(entry.get_payload_offset() as usize)..);
        entry.fragment.verify_payload(&payload)?;
        Ok(payload)
    }

    pub fn verify_fragment(self, key: &FragmentKey) -> Result<()> {
        self.read_current(key, |entry| self.read_verified_payload(entry).map(drop))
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
