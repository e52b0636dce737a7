//! Removes any number of extents in one log entry, and deletes their keys later (I9).
//!
//! An extent's key contains the generation of the file range in which its last byte lies. Giving a
//! range a new generation hides all its extents, and no later key can collide with theirs.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::FileChange;
use stripefold_protocol::{InodeId, Result, encode};

use super::extents::VersionedExtent;
use super::inodes::InodeRecord;
use super::keys::build_extent_key;
use super::stripes::ReferenceChanges;
use super::{Applier, GarbageItem, GarbageQueue, Reader};

/// Limits the time for which one entry occupies the state machine.
pub const MAX_DELETED_EXTENT_COUNT: usize = 1024;
/// Limits the write set of a commit. Higher, because each hidden range lengthens the inode record.
const MAX_OVERWRITTEN_EXTENT_COUNT: usize = 32_768;
/// Limits the size of an inode record.
const MAX_RANGE_COUNT: usize = 1024;

/// The extents of `generation` whose last byte is in `start..end`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExtentRange {
    inode: InodeId,
    generation: u64,
    start: u64,
    end: u64,
}

impl ExtentRange {
    /// Stays the same while `start` advances.
    fn build_queue_suffix(&self) -> Vec<u8> {
        build_extent_key(self.inode, self.generation, self.end)
    }
}

/// The start offset and generation of each range, in order. Before the first, the generation is 0.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ExtentGenerations(Vec<(u64, u64)>);

impl ExtentGenerations {
    fn find_generation(&self, offset: u64) -> u64 {
        let count = self.0.partition_point(|(start, _)| *start <= offset);
        self.0[..count].last().map_or(0, |(_, generation)| *generation)
    }

    /// Returns false if there would be too many ranges.
    fn renew_range(&mut self, start: u64, end: u64) -> bool {
        // Only a newer generation replaces the newest one, so none is reused.
        let generation = self.0.iter().map(|(_, generation)| *generation).max().unwrap_or(0) + 1;
        let mut ranges = self.0.clone();
        ranges.retain(|(offset, _)| !(start..=end).contains(offset));
        ranges.push((start, generation));
        ranges.extend((end < u64::MAX).then(|| (end, self.find_generation(end))));
        ranges.sort_unstable();
        let is_within_limit = ranges.len() <= MAX_RANGE_COUNT || end == u64::MAX;
        if is_within_limit {
            self.0 = ranges;
        }
        is_within_limit
    }
}

impl InodeRecord {
    pub(super) fn build_extent_key(&self, end: u64) -> Vec<u8> {
        build_extent_key(self.inode.id, self.generations.find_generation(end - 1), end)
    }

    /// The keys of the current extents whose last byte is in `start..end`.
    pub(super) fn list_extent_ranges(&self, start: u64, end: u64) -> Vec<ExtentRange> {
        let boundaries = self.generations.0.iter().map(|(offset, _)| *offset);
        let boundaries = boundaries.filter(|offset| start < *offset && *offset < end);
        let mut start = start;
        let create_range = |end| {
            let generation = self.generations.find_generation(start);
            let start = std::mem::replace(&mut start, end);
            ExtentRange { inode: self.inode.id, generation, start, end }
        };
        boundaries.chain([end]).map(create_range).collect()
    }
}

impl Reader<'_> {
    /// Returns false as soon as `visitor` does.
    pub(super) fn scan_extent_range(
        &self,
        range: ExtentRange,
        mut visitor: impl FnMut(VersionedExtent) -> bool,
    ) -> Result<bool> {
        let [start, end] = [range.start, range.end].map(|offset| {
            build_extent_key(range.inode, range.generation, offset.saturating_add(1))
        });
        let mut is_complete = true;
        self.store.scan_records(&start, &end, |_, row| {
            is_complete = visitor(row);
            Ok(is_complete)
        })?;
        Ok(is_complete)
    }
}

impl Applier<'_> {
    /// Keeps a commit that overwrites a very fragmented file within the size of a log entry.
    pub(super) fn hide_overwritten_extents(
        &mut self,
        record: &mut InodeRecord,
        changes: &[FileChange],
        references: &mut ReferenceChanges,
    ) -> Result<()> {
        if record.inode.extent_count <= MAX_OVERWRITTEN_EXTENT_COUNT as u64 {
            return Ok(());
        }
        let mut ranges = Vec::<Range<u64>>::new();
        for change in changes {
            let FileChange::Write { offset, data } = change else { continue };
            let end = offset + data.get_length();
            match ranges.last_mut() {
                Some(last) if last.end == *offset => last.end = end,
                _ => ranges.push(*offset..end),
            }
        }
        let max_count = MAX_OVERWRITTEN_EXTENT_COUNT / ranges.len().max(1);
        ranges
            .into_iter()
            .try_for_each(|range| self.hide_extents(record, range, max_count, references))
    }

    /// Makes `start..end` a hole if it has more than `max_count` extents. The inode counts the
    /// hidden extents until they are purged.
    pub(super) fn hide_extents(
        &mut self,
        record: &mut InodeRecord,
        Range { start, end }: Range<u64>,
        max_count: usize,
        references: &mut ReferenceChanges,
    ) -> Result<()> {
        let mut extent_count = 0;
        self.get_reader().scan_extents(record, start, end, |_| {
            extent_count += 1;
            extent_count <= max_count
        })?;
        if extent_count <= max_count {
            return Ok(());
        }
        // Afterwards no extent crosses an end of the range.
        self.remove_range(record, start, start + 1, references)?;
        self.remove_range(record, end - 1, end, references)?;
        let ranges = record.list_extent_ranges(start, end);
        if record.generations.renew_range(start, end) {
            self.enqueue_extents(ranges);
        }
        Ok(())
    }

    pub(super) fn enqueue_extents(&mut self, ranges: Vec<ExtentRange>) {
        for range in ranges {
            self.enqueue(GarbageQueue::HiddenExtents, &range.build_queue_suffix(), &range);
        }
    }

    /// Deletes the extents in order. Those that exceed the budget stay in the queue.
    pub(super) fn purge_extents(&mut self, items: Vec<GarbageItem<ExtentRange>>) -> Result<()> {
        let mut budget = MAX_DELETED_EXTENT_COUNT;
        for item in items {
            let suffix = item.value.build_queue_suffix();
            let key = item.build_key(&suffix);
            // The command of an earlier leader can have advanced or removed the item.
            let Some(range) = self.get_reader().store.get_record::<ExtentRange>(&key)? else {
                continue;
            };
            let mut extents = Vec::new();
            let is_complete = self.get_reader().scan_extent_range(range, |row| {
                extents.push(row.extent);
                extents.len() < budget
            })?;
            budget -= extents.len();
            self.remove_snapshot_extents(range.inode, &extents)?;
            let (mut references, mut start, mut byte_count) = (ReferenceChanges::default(), 0, 0);
            for extent in &extents {
                (start, byte_count) = (extent.get_end(), byte_count + extent.data.get_length());
                references.add_extent(extent, -1);
                self.store.delete(build_extent_key(range.inode, range.generation, start));
            }
            let mut queue = GarbageQueue::DeletableStripes;
            if let Some(mut record) = self.get_reader().find_inode(range.inode)? {
                queue = GarbageQueue::RetainedStripes;
                record.inode.extent_count -= extents.len() as u64;
                record.inode.allocated_bytes -= byte_count;
                if is_complete {
                    self.revoke_inode_lease(&record.inode);
                }
                self.write_inode(record);
            }
            self.apply_references(references, queue)?;
            if !is_complete {
                self.store.put(key, encode(&ExtentRange { start, ..range }));
                break;
            }
            self.dequeue(&item, &suffix)?;
        }
        Ok(())
    }
}
