//! Removes any number of extents in one log entry, and deletes their keys later (I9).
//!
//! An extent's key contains the generation of the file range in which its last byte lies. Giving a
//! range a new generation hides all its extents, and no later key can collide with theirs.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::FileChange;
use stripefold_protocol::{InodeId, Result, encode};

use crate::applier::Applier;
use crate::data::extents::VersionedExtent;
use crate::data::stripes::ReferenceChanges;
use crate::data::{extents, stripes};
use crate::namespace::inodes;
use crate::namespace::inodes::InodeRecord;
use crate::namespace::usage::snapshot_extents;
use crate::records::garbage_queues;
use crate::records::garbage_queues::{GarbageItem, GarbageQueue};
use crate::records::keys::build_extent_key;
use crate::records::reader::Reader;
use crate::sessions::replay_baselines;

/// Limits the time for which one entry occupies the state machine.
pub const MAX_DELETED_EXTENT_COUNT: usize = 1024;
/// Limits the write set of a commit. Higher, because each hidden range lengthens the inode record.
const MAX_OVERWRITTEN_EXTENT_COUNT: usize = 32_768;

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

impl InodeRecord {
    pub(crate) fn build_extent_key(&self, end: u64) -> Vec<u8> {
        build_extent_key(self.inode.id, self.generations.find_generation(end - 1), end)
    }

    /// The keys of the current extents whose last byte is in `start..end`.
    pub(crate) fn list_extent_ranges(&self, start: u64, end: u64) -> Vec<ExtentRange> {
        let boundaries = self.generations.list_start_offsets();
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
    pub(crate) fn scan_extent_range(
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

/// Keeps a commit that overwrites a very fragmented file within the size of a log entry.
pub(crate) fn hide_overwritten_extents(
    applier: &mut Applier,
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
        .try_for_each(|range| hide_extents(applier, record, range, max_count, references))
}

/// Makes `start..end` a hole if it has more than `max_count` extents. The inode counts the
/// hidden extents until they are purged.
pub(crate) fn hide_extents(
    applier: &mut Applier,
    record: &mut InodeRecord,
    Range { start, end }: Range<u64>,
    max_count: usize,
    references: &mut ReferenceChanges,
) -> Result<()> {
    let mut extent_count = 0;
    applier.get_reader().scan_extents(record, start, end, |_| {
        extent_count += 1;
        extent_count <= max_count.max(MAX_OVERWRITTEN_EXTENT_COUNT)
    })?;
    if extent_count <= max_count {
        return Ok(());
    }
    // Afterwards no extent crosses an end of the range.
    extents::remove_range(applier, record, start, start + 1, references)?;
    extents::remove_range(applier, record, end - 1, end, references)?;
    let ranges = record.list_extent_ranges(start, end);
    if record.generations.renew_range(start, end, extent_count > MAX_OVERWRITTEN_EXTENT_COUNT) {
        enqueue_extents(applier, ranges);
    }
    Ok(())
}

pub(crate) fn enqueue_extents(applier: &mut Applier, ranges: Vec<ExtentRange>) {
    for range in ranges {
        garbage_queues::enqueue_item(
            applier,
            GarbageQueue::HiddenExtents,
            &range.build_queue_suffix(),
            &range,
        );
    }
}

/// Deletes the extents in order. Those that exceed the budget stay in the queue.
pub(crate) fn purge_extents(
    applier: &mut Applier,
    items: Vec<GarbageItem<ExtentRange>>,
) -> Result<()> {
    let mut budget = MAX_DELETED_EXTENT_COUNT;
    for item in items {
        let suffix = item.value.build_queue_suffix();
        let key = item.build_key(&suffix);
        // The command of an earlier leader can have advanced or removed the item.
        let Some(range) = applier.get_reader().store.get_record::<ExtentRange>(&key)? else {
            continue;
        };
        let mut extents = Vec::new();
        let is_complete = applier.get_reader().scan_extent_range(range, |row| {
            extents.push(row.extent);
            extents.len() < budget
        })?;
        budget -= extents.len();
        snapshot_extents::remove_snapshot_extents(applier, range.inode, &extents)?;
        let (mut references, mut start, mut byte_count) = (ReferenceChanges::default(), 0, 0);
        for extent in &extents {
            (start, byte_count) = (extent.get_end(), byte_count + extent.data.get_length());
            references.add_extent(extent, -1);
            applier.store.delete(build_extent_key(range.inode, range.generation, start));
        }
        let mut queue = GarbageQueue::DeletableStripes;
        if let Some(mut record) = applier.get_reader().find_inode(range.inode)? {
            queue = GarbageQueue::RetainedStripes;
            record.inode.extent_count -= extents.len() as u64;
            record.inode.allocated_bytes -= byte_count;
            if is_complete {
                inodes::revoke_inode_lease(applier, &record.inode);
            }
            replay_baselines::preserve_baseline(applier, &record.inode)?;
            inodes::write_inode(applier, record);
        }
        stripes::apply_references(applier, references, queue)?;
        if !is_complete {
            applier.store.put(key, encode(&ExtentRange { start, ..range }));
            break;
        }
        garbage_queues::dequeue_item(applier, &item, &suffix)?;
    }
    Ok(())
}
