//! Recovery and appending.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stripefold_platform::{Disk, DiskFile, Runtime};
use stripefold_protocol::{Error, Result};

use super::format::{MAX_RECORD_LENGTH, RECORD_HEADER_LENGTH, RecordHeader, SegmentIdentity};
use super::summary::{SummaryBuilder, SummaryReplay, read_summary};
use super::{LogEvent, LogOptions, LogPosition, SegmentScanner, Segments};

/// With the limit of `segment_size`, this keeps offsets below 2 GiB.
const MAX_APPEND_LENGTH: u64 = 512 << 20;
static ZERO_PAGE: [u8; 4096] = [0; 4096];
/// Above this mean length of a sync, writing zeros first costs more than it saves.
const SMALL_SYNC_LENGTH: u64 = 48 << 10;
/// The number of syncs over which that mean is taken.
const SYNC_WINDOW_LENGTH: u32 = 32;
const MIN_SPARE_LENGTH: u64 = 2 << 20;

/// The writing end of a log.
///
/// After a crash, a replay returns a prefix of the appended records that includes all synced ones.
/// Damage within the last sync cannot be told from a torn write and is treated as one.
pub struct SegmentLog {
    runtime: Runtime,
    disk: Arc<dyn Disk>,
    options: LogOptions,
    segments: Segments,
    active: ActiveSegment,
    summary: Option<SummaryBuilder>,
    window_sync_count: u32,
    window_bytes: u64,
    has_small_syncs: bool,
    failure: Option<Error>,
}

struct ActiveSegment {
    identity: SegmentIdentity,
    file: Arc<dyn DiskFile>,
    end_offset: u32,
    synced_offset: u32,
    /// The blocks below this offset were written before the file became a segment.
    prewritten_length: u64,
    is_sealed: bool,
}

impl SegmentLog {
    /// Opens or creates the log, passes everything from `start` on to `visitor`, and discards a
    /// torn tail. An error of `visitor` ends the replay and leaves the segments unchanged.
    ///
    /// `start` is the default position, or a synced position in a segment that was not removed.
    /// A missing segment between replayed ones is reported as corruption.
    pub async fn open(
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        options: LogOptions,
        start: LogPosition,
        visitor: impl FnMut(LogEvent) -> Result<()> + Send,
    ) -> Result<Self> {
        Self::open_with_summaries(runtime, disk, options, start, None, visitor).await
    }

    /// Like [`Self::open`]. With `summaries`, each segment that is sealed from now on gets a summary.
    pub async fn open_with_summaries(
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        options: LogOptions,
        start: LogPosition,
        summaries: Option<SummaryReplay<'_>>,
        mut visitor: impl FnMut(LogEvent) -> Result<()> + Send,
    ) -> Result<Self> {
        let segments = Segments::load(&runtime, disk.clone(), options)?;
        let mut numbers = segments.list_numbers();
        numbers.retain(|number| *number >= start.segment);
        let mut expected_number = start.segment;
        let mut active = None;
        for &number in &numbers {
            if expected_number != 0 && number != expected_number {
                let position = LogPosition { segment: expected_number, offset: 0 };
                visitor(LogEvent::Corruption { position })?;
            }
            expected_number = number + 1;
            let (identity, file) = segments.open_segment(number)?;
            let offset = if number == start.segment { start.offset } else { 0 };
            let is_last = numbers.last() == Some(&number);
            if let Some(summaries) =
                summaries.as_ref().filter(|item| number < item.end_number && !is_last)
                && let Some(heads) = read_summary(&*file, identity)
                && (summaries.apply_heads)(
                    &heads[heads.partition_point(|head| head.position < start)..],
                )?
            {
                continue;
            }
            let mut scanner = SegmentScanner::new(file.clone(), identity, offset, is_last)?;
            while let Some(event) = scanner.read_event()? {
                visitor(event)?;
            }
            if is_last {
                active = Some(ActiveSegment::recover(identity, file, &mut scanner).await?);
            }
        }
        let active = match active {
            Some(active) => active,
            None => {
                if start.segment != 0 {
                    visitor(LogEvent::Corruption { position: start })?;
                }
                ActiveSegment::create(&runtime, &*disk, options, &segments, start.segment + 1)?
            }
        };
        disk.sync_directory().await?;
        let build_summary = |summaries: SummaryReplay<'_>| -> Result<_> {
            let scanner = SegmentScanner::new(active.file.clone(), active.identity, 0, true)?;
            Ok(SummaryBuilder::from_scan(summaries.measure_head, scanner, active.end_offset))
        };
        let summary = summaries.map(build_summary).transpose()?;
        segments.record_synced_end(active.get_synced_end());
        Ok(Self {
            runtime,
            disk,
            options,
            segments,
            active,
            summary,
            window_sync_count: 0,
            window_bytes: 0,
            has_small_syncs: false,
            failure: None,
        })
    }

    pub fn get_segments(&self) -> &Segments {
        &self.segments
    }

    /// The damage that [`Self::open_with_summaries`] has seen in the last segment, also before `start`.
    pub fn get_corrupt_ranges(&self) -> &[Range<LogPosition>] {
        self.summary.as_ref().map_or(&[], |summary| &summary.corrupt_ranges)
    }

    /// Greater than the position of every appended record, and at most that of the next one.
    /// After [`Self::sync`] it is a valid `start` for [`Self::open`].
    pub fn get_end(&self) -> LogPosition {
        let seal_length = if self.active.is_sealed { RECORD_HEADER_LENGTH } else { 0 };
        let offset = self.active.end_offset - seal_length;
        LogPosition { segment: self.active.identity.number, offset }
    }

    /// Writes the records to one segment without syncing them. Each record is the concatenation
    /// of its parts. After `NoSpace` none of them is in the log, and the log remains usable.
    pub async fn append(&mut self, records: &[Vec<Bytes>]) -> Result<Vec<LogPosition>> {
        self.check_failure()?;
        let length = measure_records(records)?;
        let end = u64::from(self.active.end_offset);
        let prefers_spare = self.has_small_syncs
            && length <= SMALL_SYNC_LENGTH
            && end + length > self.active.prewritten_length
            && self.segments.spare.is_ready();
        if self.active.is_sealed || end >= self.options.segment_size || prefers_spare {
            self.start_segment().await?;
        }
        let active = &self.active;
        let mut offset = active.end_offset;
        let mut positions = Vec::with_capacity(records.len());
        let mut buffers = Vec::with_capacity(records.len() * 3 + 1);
        for parts in records {
            let header = RecordHeader::describe_payload(parts, active.synced_offset);
            positions.push(LogPosition { segment: active.identity.number, offset });
            buffers.push(header.encode(active.identity, offset));
            buffers.extend_from_slice(parts);
            offset += RECORD_HEADER_LENGTH + header.get_payload_length();
        }
        // To write only the start of an evicted page, the kernel would first read it from the disk.
        let page_end = offset.next_multiple_of(ZERO_PAGE.len() as u32);
        if u64::from(page_end) <= active.prewritten_length {
            buffers.push(Bytes::from_static(&ZERO_PAGE[..(page_end - offset) as usize]));
        }
        self.write_buffers(&buffers).await?;
        self.active.end_offset = offset;
        if let Some(summary) = &mut self.summary {
            positions
                .iter()
                .zip(records)
                .for_each(|(position, parts)| summary.add_record(position.offset, parts));
        }
        Ok(positions)
    }

    /// Makes all appended records durable. A failure ends the process, because the kernel can
    /// have dropped the unwritten pages.
    pub async fn sync(&mut self) -> Result<()> {
        self.check_failure()?;
        let length = self.active.end_offset - self.active.synced_offset;
        if length > 0 {
            let result = self.active.file.sync().await;
            self.require_success(result)?;
            self.active.synced_offset = self.active.end_offset;
            self.segments.record_synced_end(self.active.get_synced_end());
            self.record_sync(length.into());
        }
        Ok(())
    }

    /// Syncs and seals the current segment, so that it can be scanned and removed.
    pub async fn start_segment(&mut self) -> Result<()> {
        self.check_failure()?;
        if !self.active.is_sealed {
            let active = &self.active;
            let seal = RecordHeader::create_seal(active.synced_offset);
            let seal = seal.encode(active.identity, active.end_offset);
            let summary =
                self.summary.as_ref().and_then(|item| item.encode_summary(active.identity));
            let mut summary = summary.unwrap_or_default();
            // On a full disk, compaction must be able to seal a segment without its summary.
            if self.write_buffers(&[seal.clone(), summary.clone()]).await.is_err() {
                self.check_failure()?;
                summary.clear();
                self.write_buffers(&[seal]).await?;
            }
            self.active.end_offset += RECORD_HEADER_LENGTH;
            self.active.is_sealed = true;
            let result =
                self.active.file.truncate(u64::from(self.active.end_offset) + summary.len() as u64);
            self.require_success(result)?;
            self.sync().await?;
        }
        let number = self.active.identity.number + 1;
        self.active = ActiveSegment::create(
            &self.runtime,
            &*self.disk,
            self.options,
            &self.segments,
            number,
        )?;
        self.summary.iter_mut().for_each(SummaryBuilder::start_segment);
        let result = self.disk.sync_directory().await;
        self.require_success(result)
    }

    async fn write_buffers(&mut self, buffers: &[Bytes]) -> Result<()> {
        let offset = self.active.end_offset.into();
        match self.active.file.write_at(offset, buffers) {
            Err(error) if stripefold_protocol::is_disk_full(&error) => {
                // Records of the partial write must not reappear behind later ones.
                self.active.prewritten_length = 0;
                let file = &self.active.file;
                let result = async { file.truncate(offset).and(file.sync().await) }.await;
                self.require_success(result)?;
                Err(error.into())
            }
            result => self.require_success(result),
        }
    }

    /// Requests a spare file while syncs are small. Its length doubles with each segment, so that
    /// a log with little traffic stays small.
    fn record_sync(&mut self, length: u64) {
        self.window_sync_count += 1;
        self.window_bytes += length;
        if self.window_sync_count < SYNC_WINDOW_LENGTH {
            return;
        }
        self.has_small_syncs =
            self.window_bytes <= SMALL_SYNC_LENGTH * u64::from(SYNC_WINDOW_LENGTH);
        (self.window_sync_count, self.window_bytes) = (0, 0);
        let (end, prewritten) = (u64::from(self.active.end_offset), self.active.prewritten_length);
        if self.has_small_syncs && end >= prewritten / 2 {
            self.segments.spare.request_file((prewritten * 2).max(MIN_SPARE_LENGTH));
        }
    }

    fn require_success(&mut self, result: io::Result<()>) -> Result<()> {
        if let Err(error) = result {
            self.failure =
                Some(Error::Disk(format!("cannot write log {}: {error}", self.options.name)));
        }
        self.check_failure()
    }

    /// After a failed write or sync the log refuses everything: a later sync could succeed without it.
    pub fn check_failure(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }
}

fn measure_records(records: &[Vec<Bytes>]) -> Result<u64> {
    let mut total_length = 0;
    for parts in records {
        let length: usize = parts.iter().map(Bytes::len).sum();
        total_length += u64::from(RECORD_HEADER_LENGTH) + length as u64;
        if length > MAX_RECORD_LENGTH || total_length > MAX_APPEND_LENGTH {
            return Err(Error::Invalid(format!(
                "a log record has at most {MAX_RECORD_LENGTH} bytes and an append at most \
                 {MAX_APPEND_LENGTH}, but they have {length} and {total_length}"
            )));
        }
    }
    Ok(total_length)
}

impl ActiveSegment {
    fn get_synced_end(&self) -> LogPosition {
        LogPosition { segment: self.identity.number, offset: self.synced_offset }
    }

    /// The caller syncs the directory.
    fn create(
        runtime: &Runtime,
        disk: &dyn Disk,
        options: LogOptions,
        segments: &Segments,
        number: u64,
    ) -> Result<Self> {
        let identity = SegmentIdentity { number, salt: runtime.generate_u64() };
        let name = identity.format_file_name(options);
        let (file, prewritten_length) = match segments.spare.take_file() {
            Some(spare) => {
                let file = disk.open_file(&spare.name)?;
                disk.rename_file(&spare.name, &name)?;
                (file, spare.length)
            }
            None => (disk.open_file(&name)?, 0),
        };
        segments.insert_segment(identity);
        Ok(Self {
            identity,
            file,
            end_offset: 0,
            synced_offset: 0,
            prewritten_length,
            is_sealed: false,
        })
    }

    async fn recover(
        identity: SegmentIdentity,
        file: Arc<dyn DiskFile>,
        scanner: &mut SegmentScanner,
    ) -> Result<Self> {
        let end_offset = scanner.offset;
        scanner.replace_bad_blocks()?;
        file.truncate(end_offset.into())?;
        // After a failed sync the page cache holds clean pages that are not on the disk, so
        // records of unknown durability are written again.
        for offset in (scanner.synced_offset..end_offset).step_by(1 << 20) {
            let bytes = scanner.read_file(offset, (end_offset - offset).min(1 << 20))?;
            file.write_at(offset.into(), &[bytes])?;
        }
        file.sync().await?;
        Ok(Self {
            identity,
            file,
            end_offset,
            synced_offset: end_offset,
            prewritten_length: 0,
            is_sealed: scanner.is_sealed,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use futures::FutureExt;
    use futures::future::BoxFuture;

    use super::*;

    const FILE_LENGTH: u32 = 100;

    /// A file whose only block is unreadable until it is overwritten completely.
    #[derive(Default)]
    struct FileWithBadBlock {
        is_readable: AtomicBool,
    }

    impl FileWithBadBlock {
        fn load_block(&self) -> io::Result<()> {
            self.is_readable.load(Relaxed).then_some(()).ok_or(rustix::io::Errno::IO.into())
        }
    }

    impl DiskFile for FileWithBadBlock {
        fn read_at(&self, _: u64, length: usize) -> io::Result<Bytes> {
            self.load_block().map(|()| vec![0; length].into())
        }

        fn get_length(&self) -> io::Result<u64> {
            Ok(FILE_LENGTH.into())
        }

        fn write_at(&self, offset: u64, buffers: &[Bytes]) -> io::Result<()> {
            self.is_readable.fetch_or(offset == 0 && buffers.concat().len() >= 4096, Relaxed);
            self.load_block()
        }

        fn allocate(&self, _: u64) -> io::Result<()> {
            self.load_block()
        }

        fn truncate(&self, _: u64) -> io::Result<()> {
            self.load_block()
        }

        fn sync(&self) -> BoxFuture<'_, io::Result<()>> {
            Box::pin(async { Ok(()) })
        }
    }

    #[test]
    fn recovery_succeeds_if_the_log_ends_in_a_bad_block() {
        let identity = SegmentIdentity { number: 1, salt: 2 };
        let file = Arc::new(FileWithBadBlock::default());
        let mut scanner = SegmentScanner::new(file.clone(), identity, FILE_LENGTH, true).unwrap();
        assert!(scanner.read_event().unwrap().is_none());
        let recovery = ActiveSegment::recover(identity, file, &mut scanner).now_or_never().unwrap();
        assert_eq!(recovery.map(|segment| segment.end_offset), Ok(FILE_LENGTH));
    }
}
