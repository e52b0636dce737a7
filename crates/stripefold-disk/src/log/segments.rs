//! The segment files of a log, shared between its writer and its readers.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use stripefold_platform::{Disk, DiskFile, Runtime, record_damage_time};
use stripefold_protocol::{Error, Result};

use super::format::{RECORD_HEADER_LENGTH, RecordHeader, SegmentIdentity};
use super::spare::Spare;
use super::{LogOptions, LogPosition, SegmentScanner};
use crate::remove_file_if_present;

const OPEN_FILE_LIMIT: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadSource {
    PageCache,
    Device,
}

/// Reads and removes segments from any thread. A read of a removed segment returns `Corrupt`.
#[derive(Clone)]
pub struct Segments {
    disk: Arc<dyn Disk>,
    options: LogOptions,
    /// Cached reads take this lock, so no holder waits for the disk.
    table: Arc<Mutex<SegmentTable>>,
    /// Shared while a file is opened, because opening would create a removed file again.
    removal_lock: Arc<RwLock<()>>,
    pub(super) spare: Spare,
}

#[derive(Default)]
struct SegmentTable {
    segments: BTreeMap<u64, Segment>,
    /// The segments with an open file, oldest opening first.
    open_numbers: VecDeque<u64>,
    synced_end: LogPosition,
    /// 0 if no damage was recorded.
    last_damaged_number: u64,
}

struct Segment {
    identity: SegmentIdentity,
    file: Option<Arc<dyn DiskFile>>,
}

impl Segments {
    pub(super) fn load(
        runtime: &Runtime,
        disk: Arc<dyn Disk>,
        options: LogOptions,
    ) -> Result<Self> {
        let spare = Spare::new(runtime.clone(), disk.clone(), options);
        let (table, removal_lock) = Default::default();
        let segments = Self { disk, options, table, removal_lock, spare };
        for file_name in segments.disk.list_files()? {
            if segments.spare.is_spare_name(&file_name) {
                segments.disk.remove_file(&file_name)?;
            } else if let Some(identity) = SegmentIdentity::parse_file_name(options, &file_name)? {
                segments.insert_segment(identity);
            }
        }
        Ok(segments)
    }

    /// For a log whose syncs are too rare to gain from a spare file. Call it before any append.
    pub(crate) fn disable_spare(&self) {
        self.spare.disable();
    }

    /// In ascending order. The last segment receives the appends.
    pub fn list_numbers(&self) -> Vec<u64> {
        self.table.lock().segments.keys().copied().collect()
    }

    /// Fails with `Corrupt` if another program has deleted a segment's file.
    pub fn check_presence(&self) -> Result<()> {
        let identities =
            Vec::from_iter(self.table.lock().segments.values().map(|item| item.identity));
        let names = self.disk.list_files()?;
        for identity in identities {
            if names.binary_search(&identity.format_file_name(self.options)).is_err()
                && self.table.lock().segments.contains_key(&identity.number)
            {
                return Err(describe_absence(identity.number));
            }
        }
        Ok(())
    }

    /// Reads the synced records of a segment from the device, and records any damage.
    pub fn scrub_segment(&self, number: u64) -> Result<()> {
        let synced_end = self.table.lock().synced_end;
        let end_offset = match number.cmp(&synced_end.segment) {
            Ordering::Less => u32::MAX,
            Ordering::Equal => synced_end.offset,
            Ordering::Greater => 0,
        };
        let verify_records = || {
            let (identity, file) = self.open_uncached_segment(number)?;
            SegmentScanner::new(file, identity, 0, false)?.verify_records(end_offset)
        };
        match verify_records() {
            Err(error) if error.is_environment_failure() => Err(error),
            // A removed segment can have been recycled during the read.
            Err(error) if self.table.lock().segments.contains_key(&number) => {
                self.record_damage(number, &error);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// The owner of the log must remove the segments up to `number`. Their files are not recycled.
    pub fn record_damage(&self, number: u64, error: &Error) {
        let last_number = &mut self.table.lock().last_damaged_number;
        if number > *last_number {
            *last_number = number;
            record_damage_time(&self.spare.runtime);
            tracing::warn!(log = self.options.name, number, %error, "replacing a damaged segment");
        }
    }

    /// True for a damaged segment and for all earlier ones.
    pub fn needs_removal(&self, number: u64) -> bool {
        number <= self.table.lock().last_damaged_number
    }

    pub fn has_damage(&self) -> bool {
        let table = self.table.lock();
        table.segments.keys().next().is_some_and(|number| *number <= table.last_damaged_number)
    }

    pub(super) fn record_synced_end(&self, end: LogPosition) {
        self.table.lock().synced_end = end;
    }

    /// Leaves the set of open files as it is, so it suits a pass over all segments.
    pub fn get_file_length(&self, number: u64) -> Result<u64> {
        Ok(self.open_file(number)?.get_length()?)
    }

    /// Returns the payload of a record after verifying its checksum.
    pub fn read_record(&self, position: LogPosition) -> Result<Bytes> {
        let identity = self.open_segment(position.segment)?.0;
        let header = self.read_file(position, 0, RECORD_HEADER_LENGTH as usize)?;
        if let Some(header) = RecordHeader::decode(&header, identity, position.offset) {
            let payload = self.read_range(position, 0, header.get_payload_length() as usize)?;
            if !header.is_seal() && header.matches_payload(&payload) {
                return Ok(payload);
            }
        }
        Err(Error::Corrupt(format!("log record at {position:?} has a wrong checksum")))
    }

    /// Reads records of one segment, and the gaps between them, in one transfer. `records` has their
    /// offsets and payload lengths. Returns each payload, and whether it matches its header.
    pub fn read_records(
        &self,
        segment: u64,
        records: &[(u32, u32)],
        source: ReadSource,
    ) -> Result<Vec<(Bytes, bool)>> {
        let header_length = RECORD_HEADER_LENGTH as usize;
        let get_end =
            |&(offset, length): &(u32, u32)| offset as usize + header_length + length as usize;
        let start = records.iter().map(|record| record.0).min().unwrap_or(0);
        let length = records.iter().map(get_end).max().unwrap_or(0) - start as usize;
        let (identity, file) = match source {
            ReadSource::PageCache => self.open_segment(segment)?,
            ReadSource::Device => self.open_uncached_segment(segment)?,
        };
        file.prefetch_range(start.into(), length);
        let bytes =
            self.read_open_file(&*file, LogPosition { segment, offset: start }, 0, length)?;
        let is_sparse = 2 * records.iter().map(|record| record.1 as usize).sum::<usize>() < length;
        let split_record = |&(offset, length): &(u32, u32)| {
            let record = &bytes[(offset - start) as usize..][..header_length + length as usize];
            let (header, payload) = record.split_at(header_length);
            let is_valid = RecordHeader::decode(header, identity, offset).is_some_and(|header| {
                !header.is_seal()
                    && header.get_payload_length() == length
                    && header.matches_payload(payload)
            });
            // A slice would keep the gaps in memory.
            (
                if is_sparse { Bytes::copy_from_slice(payload) } else { bytes.slice_ref(payload) },
                is_valid,
            )
        };
        Ok(records.iter().map(split_record).collect())
    }

    /// Returns `length` bytes from `offset` of a record's payload. The caller verifies them.
    pub fn read_range(&self, position: LogPosition, offset: u32, length: usize) -> Result<Bytes> {
        self.read_file(position, u64::from(RECORD_HEADER_LENGTH) + u64::from(offset), length)
    }

    /// Like [`Self::read_range`], but returns `None` instead of blocking.
    pub fn read_cached_range(
        &self,
        position: LogPosition,
        offset: u32,
        length: usize,
    ) -> Option<Bytes> {
        let find_file = || self.table.lock().segments.get(&position.segment)?.file.clone();
        let offset =
            u64::from(position.offset) + u64::from(RECORD_HEADER_LENGTH) + u64::from(offset);
        let bytes = find_file()?.read_cached_at(offset, length)?;
        find_file().map(|_| bytes)
    }

    /// Durable on return. An absent segment is ignored, and the last one is refused.
    pub async fn remove_segment(&self, number: u64) -> Result<()> {
        let segment = {
            let _guard = self.removal_lock.write();
            let mut table = self.table.lock();
            if table.segments.keys().next_back() == Some(&number) {
                return Err(Error::Invalid(format!("log segment {number} receives appends")));
            }
            table.segments.remove(&number)
        };
        let Some(segment) = segment else { return Ok(()) };
        let name = segment.identity.format_file_name(self.options);
        match self.needs_removal(number) {
            true => remove_file_if_present(&*self.disk, &name).await,
            false => self.spare.recycle_file(&name).await,
        }
    }

    pub(super) fn insert_segment(&self, identity: SegmentIdentity) {
        self.table.lock().segments.insert(identity.number, Segment { identity, file: None });
    }

    pub(super) fn open_segment(&self, number: u64) -> Result<(SegmentIdentity, Arc<dyn DiskFile>)> {
        if let Some(Segment { identity, file: Some(file) }) =
            self.table.lock().segments.get(&number)
        {
            return Ok((*identity, file.clone()));
        }
        let file = self.open_file(number)?;
        let table = &mut *self.table.lock();
        let segment = table.segments.get_mut(&number).ok_or_else(|| describe_absence(number))?;
        let identity = segment.identity;
        if let Some(file) = &segment.file {
            return Ok((identity, file.clone()));
        }
        segment.file = Some(file.clone());
        table.open_numbers.push_back(number);
        if table.open_numbers.len() > OPEN_FILE_LIMIT
            && let Some(oldest) = table.open_numbers.pop_front()
            && let Some(segment) = table.segments.get_mut(&oldest)
        {
            segment.file = None;
        }
        Ok((identity, file))
    }

    fn open_file(&self, number: u64) -> Result<Arc<dyn DiskFile>> {
        let _guard = self.removal_lock.read();
        Ok(self.disk.open_file(&self.get_identity(number)?.format_file_name(self.options))?)
    }

    fn open_uncached_segment(&self, number: u64) -> Result<(SegmentIdentity, Arc<dyn DiskFile>)> {
        let identity = self.get_identity(number)?;
        Ok((identity, self.disk.open_uncached_file(&identity.format_file_name(self.options))?))
    }

    fn get_identity(&self, number: u64) -> Result<SegmentIdentity> {
        let identity = self.table.lock().segments.get(&number).map(|segment| segment.identity);
        identity.ok_or_else(|| describe_absence(number))
    }

    fn read_file(&self, position: LogPosition, offset: u64, length: usize) -> Result<Bytes> {
        self.read_open_file(&*self.open_segment(position.segment)?.1, position, offset, length)
    }

    fn read_open_file(
        &self,
        file: &dyn DiskFile,
        position: LogPosition,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let result = file.read_at(u64::from(position.offset) + offset, length);
        // The file can have been recycled during the read.
        if !self.table.lock().segments.contains_key(&position.segment) {
            return Err(describe_absence(position.segment));
        }
        result.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => {
                Error::Corrupt(format!("log segment ends within the record at {position:?}"))
            }
            _ => error.into(),
        })
    }
}

fn describe_absence(number: u64) -> Error {
    Error::Corrupt(format!("log segment {number} does not exist"))
}
