//! Sequential reading of one segment.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use rustix::io::Errno;
use stripefold_platform::DiskFile;
use stripefold_protocol::{Error, Result};

use super::format::{MAGIC, RECORD_HEADER_LENGTH, RecordHeader, SegmentIdentity};
use super::{LogEvent, LogPosition};

const READ_LENGTH: u32 = 1 << 20;
const BLOCK_LENGTH: u32 = 4096;
/// More unreadable blocks in one segment mean a failed device, whose data can return.
const MAX_BAD_BLOCK_COUNT: usize = 64;

/// Reads the records of a segment in order and continues behind damage.
pub struct SegmentScanner {
    file: Arc<dyn DiskFile>,
    identity: SegmentIdentity,
    file_length: u32,
    /// Only the log's last segment can end in a torn write.
    is_last: bool,
    buffer: Bytes,
    buffer_offset: u32,
    /// The offsets of the blocks that gave `EIO`. They count as zeros.
    bad_blocks: BTreeSet<u32>,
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
            bad_blocks: BTreeSet::new(),
            is_finished: false,
            offset,
            synced_offset: offset,
            is_sealed: false,
        })
    }

    pub(super) fn get_position(&self) -> LogPosition {
        LogPosition { segment: self.identity.number, offset: self.offset }
    }

    /// Returns `None` at the end of the segment.
    pub fn read_event(&mut self) -> Result<Option<LogEvent>> {
        if self.is_finished {
            return Ok(None);
        }
        let position = self.get_position();
        if let Some((header, payload)) = self.read_record(self.offset)? {
            self.offset += RECORD_HEADER_LENGTH + header.get_payload_length();
            self.synced_offset = self.synced_offset.max(header.synced_offset);
            self.is_sealed = header.is_seal();
            self.is_finished = header.is_seal();
            return Ok((!header.is_seal()).then_some(LogEvent::Record { position, payload }));
        }
        if self.is_last && !self.may_be_synced(self.offset)? {
            self.is_finished = true;
            return Ok(None);
        }
        match self.find_header(self.offset.saturating_add(1))? {
            Some((offset, _)) => self.offset = offset,
            None => self.is_finished = true,
        }
        Ok(Some(LogEvent::Corruption { position }))
    }

    /// Fails at the first invalid record before the seal and before `end_offset`.
    pub(super) fn verify_records(mut self, end_offset: u32) -> Result<()> {
        // The writer can shorten the file behind that offset.
        self.file_length = self.file_length.min(end_offset);
        while self.offset < end_offset && !self.is_finished {
            if let Some(LogEvent::Corruption { position }) = self.read_event()? {
                return Err(Error::Corrupt(format!("the log is damaged at {position:?}")));
            }
        }
        Ok(())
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

    /// True if the byte at `offset` was durable, or if a bad block can hide the evidence for that.
    fn may_be_synced(&mut self, offset: u32) -> Result<bool> {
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
        Ok(self.bad_blocks.last().is_some_and(|start| start + BLOCK_LENGTH > offset))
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

    /// A bad block costs only the records that it holds.
    pub(super) fn read_file(&mut self, offset: u32, length: u32) -> Result<Bytes> {
        let is_bad = |error: &_| Errno::from_io_error(error) == Some(Errno::IO);
        match self.file.read_at(offset.into(), length as usize) {
            Err(error) if is_bad(&error) => {}
            result => return Ok(result?),
        }
        let (mut bytes, end) = (Vec::with_capacity(length as usize), offset + length);
        for block in (offset - offset % BLOCK_LENGTH..end).step_by(BLOCK_LENGTH as usize) {
            let start = block.max(offset);
            let part_length = (end.min(block + BLOCK_LENGTH) - start) as usize;
            match self.file.read_at(start.into(), part_length) {
                Err(error) if is_bad(&error) && self.bad_blocks.len() < MAX_BAD_BLOCK_COUNT => {
                    self.bad_blocks.insert(block);
                    bytes.resize(bytes.len() + part_length, 0);
                }
                result => bytes.extend(result?),
            }
        }
        Ok(bytes.into())
    }

    /// Overwrites the bad blocks that recovery is about to change with the zeros that they count as. For a
    /// truncation or a partial write, the kernel would have to read them.
    pub(super) fn replace_bad_blocks(&mut self) -> Result<()> {
        let start = self.synced_offset - self.synced_offset % BLOCK_LENGTH;
        let end = self.offset.min(self.file_length);
        // A scan that starts at the end of the file has read nothing.
        self.read_file(end - end % BLOCK_LENGTH, end % BLOCK_LENGTH)?;
        for block in self.bad_blocks.iter().filter(|block| (start..end).contains(block)) {
            self.file
                .write_at((*block).into(), &[Bytes::from_static(&[0; BLOCK_LENGTH as usize])])?;
        }
        Ok(())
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
            self.buffer = self.read_file(offset, read_length)?;
            self.buffer_offset = offset;
        }
        let start = (offset - self.buffer_offset) as usize;
        Ok(Some(self.buffer.slice(start..start + length as usize)))
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::ops::Range;

    use futures::future::BoxFuture;

    use super::*;

    const IDENTITY: SegmentIdentity = SegmentIdentity { number: 1, salt: 2 };

    struct FileWithBadRange(Bytes, Range<u64>);

    impl DiskFile for FileWithBadRange {
        fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
            if offset < self.1.end && self.1.start < offset + length as u64 {
                return Err(Errno::IO.into());
            }
            Ok(self.0.slice(offset as usize..offset as usize + length))
        }

        fn get_length(&self) -> io::Result<u64> {
            Ok(self.0.len() as u64)
        }

        fn write_at(&self, _: u64, _: &[Bytes]) -> io::Result<()> {
            Err(Errno::ROFS.into())
        }

        fn allocate(&self, _: u64) -> io::Result<()> {
            Err(Errno::ROFS.into())
        }

        fn truncate(&self, _: u64) -> io::Result<()> {
            Err(Errno::ROFS.into())
        }

        fn sync(&self) -> BoxFuture<'_, io::Result<()>> {
            Box::pin(async { Ok(()) })
        }
    }

    /// Scans a last segment with 100 records of one block each, all of one sync.
    fn count_records_and_corruptions(bad_blocks: Range<u64>) -> Result<(usize, usize)> {
        let payload = [Bytes::from(vec![1; (BLOCK_LENGTH - RECORD_HEADER_LENGTH) as usize])];
        let header = RecordHeader::describe_payload(&payload, 0);
        let encode_record =
            |index| [header.encode(IDENTITY, index * BLOCK_LENGTH), payload[0].clone()];
        let content = (0..100).flat_map(encode_record).flatten().collect();
        let file = FileWithBadRange(content, bad_blocks.start * 4096..bad_blocks.end * 4096);
        let mut scanner = SegmentScanner::new(Arc::new(file), IDENTITY, 0, true)?;
        let events: Vec<_> =
            std::iter::from_fn(|| scanner.read_event().transpose()).collect::<Result<_>>()?;
        let count = events.iter().filter(|event| matches!(event, LogEvent::Record { .. })).count();
        Ok((count, events.len() - count))
    }

    #[test]
    fn bad_block_costs_its_record_and_is_never_a_torn_write() {
        assert_eq!(count_records_and_corruptions(7..8), Ok((99, 1)));
        assert_eq!(count_records_and_corruptions(99..100), Ok((99, 1)));
        assert!(count_records_and_corruptions(0..100).is_err());
    }
}
