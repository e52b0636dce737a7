//! Sequential reading of one segment.

use std::sync::Arc;

use bytes::Bytes;
use stripefold_platform::DiskFile;
use stripefold_protocol::Result;

use super::format::{MAGIC, RECORD_HEADER_LENGTH, RecordHeader, SegmentIdentity};
use super::{LogEvent, LogPosition};

const READ_LENGTH: u32 = 1 << 20;

/// Reads the records of a segment in order and continues behind damage.
pub struct SegmentScanner {
    file: Arc<dyn DiskFile>,
    identity: SegmentIdentity,
    file_length: u32,
    /// Only the log's last segment can end in a torn write.
    is_last: bool,
    buffer: Bytes,
    buffer_offset: u32,
    is_finished: bool,
    /// The next record, or the end of the valid records.
    pub(super) offset: u32,
    pub(super) synced_offset: u32,
    pub(super) is_sealed: bool,
}

impl SegmentScanner {
    pub(super) fn new(
        file: Arc<dyn DiskFile>,
        identity: SegmentIdentity,
        offset: u32,
        is_last: bool,
    ) -> Result<Self> {
        Ok(Self {
            file_length: file.get_length()?.min(i32::MAX as u64) as u32,
            file,
            identity,
            is_last,
            buffer: Bytes::new(),
            buffer_offset: 0,
            is_finished: false,
            offset,
            synced_offset: offset,
            is_sealed: false,
        })
    }

    /// Returns `None` at the end of the segment.
    pub fn read_event(&mut self) -> Result<Option<LogEvent>> {
        if self.is_finished {
            return Ok(None);
        }
        let position = LogPosition { segment: self.identity.number, offset: self.offset };
        if let Some((header, payload)) = self.read_record(self.offset)? {
            self.offset += RECORD_HEADER_LENGTH + header.get_payload_length();
            self.synced_offset = self.synced_offset.max(header.synced_offset);
            self.is_sealed = header.is_seal();
            self.is_finished = header.is_seal();
            return Ok((!header.is_seal()).then_some(LogEvent::Record { position, payload }));
        }
        if self.is_last && !self.is_synced(self.offset)? {
            self.is_finished = true;
            return Ok(None);
        }
        match self.find_header(self.offset.saturating_add(1))? {
            Some((offset, _)) => self.offset = offset,
            None => self.is_finished = true,
        }
        Ok(Some(LogEvent::Corruption { position }))
    }

    fn read_record(&mut self, offset: u32) -> Result<Option<(RecordHeader, Bytes)>> {
        let Some(header) = self.read_header(offset)? else { return Ok(None) };
        let payload =
            self.read_range(offset + RECORD_HEADER_LENGTH, header.get_payload_length())?;
        Ok(payload.filter(|bytes| header.matches_payload(bytes)).map(|bytes| (header, bytes)))
    }

    fn read_header(&mut self, offset: u32) -> Result<Option<RecordHeader>> {
        let bytes = self.read_range(offset, RECORD_HEADER_LENGTH)?;
        Ok(bytes.and_then(|bytes| RecordHeader::decode(&bytes, self.identity, offset)))
    }

    /// True if the byte at `offset` is known to have been durable.
    fn is_synced(&mut self, offset: u32) -> Result<bool> {
        if offset > self.file_length {
            return Ok(true);
        }
        let mut search_offset = offset + 1;
        while let Some((header_offset, header)) = self.find_header(search_offset)? {
            if header.synced_offset > offset {
                return Ok(true);
            }
            search_offset = header_offset + RECORD_HEADER_LENGTH + header.get_payload_length();
        }
        Ok(false)
    }

    fn find_header(&mut self, mut offset: u32) -> Result<Option<(u32, RecordHeader)>> {
        while self.read_range(offset, RECORD_HEADER_LENGTH)?.is_some() {
            let buffered = &self.buffer[(offset - self.buffer_offset) as usize..];
            let Some(distance) = memchr::memmem::find(buffered, &MAGIC) else {
                offset += (buffered.len() - MAGIC.len() + 1) as u32;
                continue;
            };
            offset += distance as u32;
            if let Some(header) = self.read_header(offset)? {
                return Ok(Some((offset, header)));
            }
            offset += 1;
        }
        Ok(None)
    }

    /// Returns `None` if the file ends within the range.
    fn read_range(&mut self, offset: u32, length: u32) -> Result<Option<Bytes>> {
        if offset.saturating_add(length) > self.file_length {
            return Ok(None);
        }
        let buffer_end = self.buffer_offset + self.buffer.len() as u32;
        if offset < self.buffer_offset || offset + length > buffer_end {
            // A large payload is read with only the next header, so that nothing is read twice.
            let read_length =
                if length > READ_LENGTH / 4 { length + RECORD_HEADER_LENGTH } else { READ_LENGTH };
            let read_length = read_length.min(self.file_length - offset);
            self.buffer = self.file.read_at(offset.into(), read_length as usize)?;
            self.buffer_offset = offset;
        }
        let start = (offset - self.buffer_offset) as usize;
        Ok(Some(self.buffer.slice(start..start + length as usize)))
    }
}
