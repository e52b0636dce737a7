//! Extent maps.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefold_protocol::{Extent, ExtentData, Result, encode};

use crate::applier::Applier;
use crate::data::staging;
use crate::data::stripes::ReferenceChanges;
use crate::namespace::inodes::InodeRecord;
use crate::namespace::usage::snapshot_extents;
use crate::records::reader::Reader;

/// A short map is part of the inode record, so a small file costs one key and no scan.
pub(crate) const MAX_EMBEDDED_EXTENT_COUNT: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct VersionedExtent {
    pub extent: Extent,
    /// The extent's bytes have not changed after this log index.
    pub version: u64,
}

pub fn is_inline(data: &ExtentData) -> bool {
    matches!(data, ExtentData::Inline(_))
}

pub fn count_inline_bytes<'a>(data: impl Iterator<Item = &'a ExtentData>) -> u64 {
    data.filter(|data| is_inline(data)).map(ExtentData::get_length).sum()
}

impl Reader<'_> {
    /// Visits the extents that overlap `start..end` while `visitor` returns true.
    pub(crate) fn scan_extents(
        &self,
        record: &InodeRecord,
        start: u64,
        end: u64,
        mut visitor: impl FnMut(VersionedExtent) -> bool,
    ) -> Result<()> {
        let inode = &record.inode;
        if start >= end.min(inode.size) {
            return Ok(());
        }
        let Some(extents) = &inode.extents else {
            // The search for a further extent would iterate over the tombstones after `end`.
            let mut visit_row = |row: VersionedExtent| {
                let is_last = row.extent.get_end() >= end;
                row.extent.offset < end && visitor(row) && !is_last
            };
            for range in record.list_extent_ranges(start, inode.size) {
                if !self.scan_extent_range(range, &mut visit_row)? {
                    break;
                }
            }
            return Ok(());
        };
        extents.iter().filter(|extent| extent.get_end() > start && extent.offset < end).all(
            |extent| {
                visitor(VersionedExtent { extent: extent.clone(), version: inode.data_version })
            },
        );
        Ok(())
    }
}

/// Replaces `start..end` with a hole.
pub(crate) fn remove_range(
    applier: &mut Applier,
    record: &mut InodeRecord,
    start: u64,
    end: u64,
    references: &mut ReferenceChanges,
) -> Result<()> {
    let mut rows = Vec::new();
    applier.get_reader().scan_extents(record, start, end, |row| {
        rows.push(row);
        true
    })?;
    // A repair can turn a snapshot into a clone.
    if record.inode.is_from_image {
        snapshot_extents::remove_snapshot_extents(
            applier,
            record.inode.id,
            rows.iter().map(|row| &row.extent),
        )?;
    }
    remove_rows(applier, record, rows, start..end, references);
    Ok(())
}

/// Like `remove_range`. `rows` are the extents that overlap `start..end`.
pub(crate) fn remove_rows(
    applier: &mut Applier,
    record: &mut InodeRecord,
    rows: Vec<VersionedExtent>,
    Range { start, end }: Range<u64>,
    references: &mut ReferenceChanges,
) {
    for VersionedExtent { extent, version } in rows {
        match &mut record.inode.extents {
            Some(extents) => extents.retain(|embedded| embedded.offset != extent.offset),
            None => applier.store.delete(record.build_extent_key(extent.get_end())),
        }
        record.inode.extent_count -= 1;
        record.inode.allocated_bytes -= extent.data.get_length();
        references.add_extent(&extent, -1);
        for extent in
            [extent.intersect(0, start), extent.intersect(end, u64::MAX)].into_iter().flatten()
        {
            insert_extent(applier, record, VersionedExtent { extent, version }, references);
        }
    }
    if record.inode.extent_count == 0 {
        record.inode.extents = Some(Vec::new());
    }
}

/// The extent's range must be a hole.
pub(crate) fn insert_extent(
    applier: &mut Applier,
    record: &mut InodeRecord,
    row: VersionedExtent,
    references: &mut ReferenceChanges,
) {
    let inode = &mut record.inode;
    inode.extent_count += 1;
    inode.allocated_bytes += row.extent.data.get_length();
    references.add_extent(&row.extent, 1);
    let Some(extents) = &mut inode.extents else {
        return write_extent_key(applier, record, &row);
    };
    let position = extents.partition_point(|extent| extent.offset < row.extent.offset);
    extents.insert(position, row.extent);
    if extents.len() > MAX_EMBEDDED_EXTENT_COUNT
        || count_inline_bytes(extents.iter().map(|extent| &extent.data))
            > applier.state.get_embedded_inline_limit()
    {
        for extent in inode.extents.take().unwrap_or_default() {
            write_extent_key(applier, record, &VersionedExtent { extent, version: applier.index });
        }
    }
}

/// Moves a short map without staged or hidden extents back into the inode record.
pub(crate) fn embed_extents(applier: &mut Applier, record: &mut InodeRecord) -> Result<()> {
    let extent_count = record.inode.extent_count as usize;
    if record.inode.extents.is_some() || extent_count > MAX_EMBEDDED_EXTENT_COUNT {
        return Ok(());
    }
    let mut extents = Vec::new();
    applier.get_reader().scan_extents(record, 0, u64::MAX, |row| {
        extents.extend((!is_inline(&row.extent.data)).then_some(row.extent));
        true
    })?;
    if extents.len() == extent_count {
        for extent in &extents {
            applier.store.delete(record.build_extent_key(extent.get_end()));
        }
        record.inode.extents = Some(extents);
    }
    Ok(())
}

fn write_extent_key(applier: &mut Applier, record: &InodeRecord, row: &VersionedExtent) {
    if is_inline(&row.extent.data) {
        staging::stage_extent(applier, &record.inode, &row.extent);
    }
    applier.store.put_new(record.build_extent_key(row.extent.get_end()), encode(row));
}
