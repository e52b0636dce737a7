//! Appends blocks to the newest segment and removes the oldest. Everything here blocks on the disk.
//!
//! Segment N is `N.blocks`, a series of slots, and `N.runs`, with one record per run of slots.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use futures::StreamExt;
use futures::channel::{mpsc, oneshot};
use parking_lot::Mutex;
use stripefold_platform::{Disk, DiskFile};
use tokio::sync::OwnedSemaphorePermit;

use super::index::{BlockIndex, Location, RunKey};
use super::{BLOCK_LENGTH, ContentKey, SLOT_LENGTH, encode_slots};

/// A full cache loses this fraction of its blocks at a time.
const SEGMENT_COUNT: u64 = 32;
/// The stripe's key, the start and the end of the block numbers, and the offset of the first slot.
const RECORD_LENGTH: u64 = 24;
const FILE_SUFFIXES: [&str; 2] = [".blocks", ".runs"];

pub(super) enum Job {
    Insert { key: ContentKey, numbers: Range<u32>, data: Bytes, permit: OwnedSemaphorePermit },
    Flush(oneshot::Sender<()>),
}

pub(super) struct Writer {
    disk: Arc<dyn Disk>,
    capacity: u64,
    index: Arc<Mutex<BlockIndex>>,
    /// The oldest first.
    segments: VecDeque<Segment>,
    next_number: u64,
    is_failing: bool,
}

struct Segment {
    number: u64,
    blocks_file: Arc<dyn DiskFile>,
    blocks_length: u64,
    runs_file: Arc<dyn DiskFile>,
    runs_length: u64,
    runs: Vec<RunKey>,
}

impl Segment {
    fn get_length(&self) -> u64 {
        self.blocks_length + self.runs_length
    }
}

fn format_file_names(number: u64) -> [String; 2] {
    FILE_SUFFIXES.map(|suffix| format!("{number}{suffix}"))
}

impl Writer {
    pub fn load(
        disk: Arc<dyn Disk>,
        capacity: u64,
        index: Arc<Mutex<BlockIndex>>,
    ) -> io::Result<Self> {
        let parse_number = |name: &String| -> Option<u64> {
            FILE_SUFFIXES.iter().find_map(|suffix| name.strip_suffix(suffix))?.parse().ok()
        };
        let numbers: BTreeSet<_> = disk.list_files()?.iter().filter_map(parse_number).collect();
        let next_number = numbers.last().map_or(0, |number| number.wrapping_add(1));
        let mut writer = Self {
            disk,
            capacity,
            index,
            segments: VecDeque::new(),
            next_number,
            is_failing: false,
        };
        for number in numbers {
            if let Err(error) = writer.open_segment(number) {
                tracing::warn!(number, %error, "cannot read a segment of the disk cache");
                drop(writer.remove_files(number));
            }
        }
        writer.free_space(0)?;
        Ok(writer)
    }

    /// Creates the segment if it is absent. A wrong record only leads to a wrong checksum.
    fn open_segment(&mut self, number: u64) -> io::Result<()> {
        let [blocks_file, runs_file] =
            format_file_names(number).map(|name| self.disk.open_file(&name));
        let (blocks_file, runs_file) = (blocks_file?, runs_file?);
        let blocks_length = blocks_file.get_length()?;
        let record_count =
            (runs_file.get_length()? / RECORD_LENGTH).min(blocks_length / SLOT_LENGTH as u64);
        let runs_length = record_count * RECORD_LENGTH;
        runs_file.truncate(runs_length)?;
        let (mut records, mut runs) = (runs_file.read_at(0, runs_length as usize)?, Vec::new());
        while records.has_remaining() {
            let (stripe, numbers) =
                (records.get_u64_le(), records.get_u32_le()..records.get_u32_le());
            let (offset, length) = (records.get_u64_le(), (numbers.len() * SLOT_LENGTH) as u64);
            if length > 0 && offset.saturating_add(length) <= blocks_length {
                let run = Location { numbers, file: blocks_file.clone(), offset };
                runs.push(self.index.lock().insert_run(stripe, run));
            }
        }
        let segment = Segment { number, blocks_file, blocks_length, runs_file, runs_length, runs };
        self.segments.push_back(segment);
        Ok(())
    }

    fn remove_files(&self, number: u64) -> io::Result<()> {
        let results = format_file_names(number).map(|name| self.disk.remove_file(&name));
        let mut errors = results.into_iter().filter_map(Result::err);
        errors.find(|error| error.kind() != io::ErrorKind::NotFound).map_or(Ok(()), Err)
    }

    /// A segment that cannot be removed keeps counting against the capacity.
    fn remove_oldest_segment(&mut self) -> io::Result<()> {
        let Some(segment) = self.segments.front() else { return Ok(()) };
        self.remove_files(segment.number)?;
        for key in &segment.runs {
            self.index.lock().remove_run(*key, &segment.blocks_file);
        }
        self.segments.pop_front();
        Ok(())
    }

    fn free_space(&mut self, length: u64) -> io::Result<()> {
        let max_length = self.capacity.saturating_sub(length);
        while self.segments.iter().map(Segment::get_length).sum::<u64>() > max_length {
            self.remove_oldest_segment()?;
        }
        Ok(())
    }

    pub async fn run_jobs(mut self, mut jobs: mpsc::UnboundedReceiver<Job>) {
        while let Some(job) = jobs.next().await {
            match job {
                Job::Flush(sender) => _ = sender.send(()),
                Job::Insert { key, numbers, data, permit } => {
                    let result = self.insert_blocks(key, numbers, &data);
                    self.handle_result(result);
                    drop(permit);
                }
            }
        }
    }

    fn handle_result(&mut self, result: io::Result<()>) {
        let was_failing = std::mem::replace(&mut self.is_failing, result.is_err());
        let Err(error) = result else { return };
        metrics::counter!("stripefold_client_disk_cache_errors_total").increment(1);
        // On a disk that is smaller than the capacity, the oldest blocks make room as usual.
        if stripefold_protocol::is_disk_full(&error) {
            drop(self.remove_oldest_segment());
        } else if !was_failing {
            tracing::warn!(%error, "cannot write to the disk cache");
        }
    }

    fn insert_blocks(
        &mut self,
        key: ContentKey,
        numbers: Range<u32>,
        data: &[u8],
    ) -> io::Result<()> {
        let gaps = self.index.lock().list_gaps(key.id, numbers.clone());
        for gap in gaps {
            let get_offset = |number: u32| (number - numbers.start) as usize * BLOCK_LENGTH;
            let blocks = &data[get_offset(gap.start)..get_offset(gap.end).min(data.len())];
            self.append_run(key.id, gap.clone(), encode_slots(key, gap.start, blocks))?;
        }
        Ok(())
    }

    fn append_run(&mut self, stripe: u64, numbers: Range<u32>, slots: Bytes) -> io::Result<()> {
        let length = slots.len() as u64;
        self.free_space(length + RECORD_LENGTH)?;
        let max_length = self.capacity / SEGMENT_COUNT;
        if self.segments.back().is_none_or(|segment| segment.get_length() >= max_length) {
            self.open_segment(self.next_number)?;
            self.next_number = self.next_number.wrapping_add(1);
        }
        let segment = self.segments.back_mut().expect("a segment was opened");
        let (offset, mut record) = (segment.blocks_length, Vec::new());
        record.put_u64_le(stripe);
        record.put_u32_le(numbers.start);
        record.put_u32_le(numbers.end);
        record.put_u64_le(offset);
        segment.blocks_file.write_at(offset, &[slots])?;
        segment.runs_file.write_at(segment.runs_length, &[record.into()])?;
        segment.blocks_length += length;
        segment.runs_length += RECORD_LENGTH;
        let run = Location { numbers, file: segment.blocks_file.clone(), offset };
        segment.runs.push(self.index.lock().insert_run(stripe, run));
        Ok(())
    }
}
