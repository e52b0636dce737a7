//! The exact ranges of recent commits, which a write-back of older pages must leave unchanged.
//! Extents cannot tell them: a short map has one version, and a write-back replaces whole pages.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{
    ChangedRange, FileChange, LeaseKey, ListChangedRanges, RangeChange,
};
use stripefold_protocol::{CacheId, Inode, InodeId, Result};

use self::RangeChange::{OwnWrite, Write, WriteBack};
use crate::applier::Applier;
use crate::data::commits::compute_new_size;
use crate::namespace::inodes::InodeRecord;
use crate::records::reader::Reader;
use crate::records::store::define_tables;

/// About 4 MiB in each replica's memory. Older commits are judged by their extents.
const MAX_CHANGE_COUNT: usize = 1 << 15;
/// Limits a reply, and the scan of extents for it.
const MAX_LISTED_COUNT: usize = 8192;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RecentChange {
    inode: InodeId,
    cache: CacheId,
    previous_version: u64,
    change: ChangedRange,
}

define_tables! {
    pub struct RecentCommits {
        /// By consecutive numbers, oldest first.
        changes: Table<u64, RecentChange> = RecentChanges,
    }
}

/// The ranges that `changes` replace or remove in a file of `size` bytes.
fn list_replaced_ranges(mut size: u64, changes: &[FileChange]) -> Vec<(Range<u64>, RangeChange)> {
    let mut ranges = Vec::<(Range<u64>, RangeChange)>::new();
    // The writes that follow a condition and fill its range are its pages.
    let mut write_back_length = 0_u64;
    for change in changes {
        let new_size = compute_new_size(size, change);
        let (range, kind) = match *change {
            FileChange::RequireUnchanged { length, .. } => {
                write_back_length = length;
                continue;
            }
            FileChange::Write { offset, ref data } => {
                let kind = if write_back_length > 0 { WriteBack } else { Write };
                write_back_length = write_back_length.saturating_sub(data.get_length());
                (offset..offset + data.get_length(), kind)
            }
            FileChange::Append { .. } => (size..new_size, Write),
            FileChange::SetSize { .. } => (new_size..size, Write),
            FileChange::PunchHole { offset, length } => {
                (offset..offset.saturating_add(length).min(size), Write)
            }
            FileChange::Extend { .. }
            | FileChange::RemoveCapability
            | FileChange::RequireOwners(_) => (0..0, Write),
        };
        size = new_size;
        match ranges.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if (last.0.end, last.1) == (range.start, kind) => {
                last.0.end = range.end;
            }
            _ => ranges.push((range, kind)),
        }
    }
    ranges
}

/// Call before `changes` are applied to `inode`.
pub(crate) fn record_changed_ranges(applier: &mut Applier, inode: &Inode, changes: &[FileChange]) {
    // New files would displace all others.
    let is_new = inode.size == 0 && !applier.state.leases.is_in_use(LeaseKey::Contents(inode.id));
    if is_new {
        return;
    }
    let mut ranges = list_replaced_ranges(inode.size, changes);
    if ranges.is_empty() {
        ranges.push((0..0, Write));
    }
    let recent = &mut applier.state.recent_commits.changes;
    let first_number = recent.last_key_value().map_or(0, |(number, _)| number + 1);
    // A log entry is forgotten as a whole.
    let mut forgotten_version = None;
    while let Some((&number, oldest)) = recent.first_key_value()
        && (recent.len() + ranges.len() > MAX_CHANGE_COUNT
            || forgotten_version == Some(oldest.change.data_version))
    {
        forgotten_version = Some(oldest.change.data_version);
        recent.remove(applier.store, number);
    }
    for (number, (range, kind)) in (first_number..).zip(ranges) {
        let change = RecentChange {
            inode: inode.id,
            cache: applier.cache,
            previous_version: inode.data_version,
            change: ChangedRange { range, data_version: applier.index, kind },
        };
        recent.insert(applier.store, number, change);
    }
}

impl Reader<'_> {
    /// Where the commits are forgotten or too many, the result covers more bytes than they have changed.
    pub fn list_changed_ranges(&self, request: &ListChangedRanges) -> Result<Vec<ChangedRange>> {
        let ListChangedRanges { inode, cache, data_version, ref range } = *request;
        self.list_ranges_since(&self.get_inode(inode)?, data_version, range.clone(), Some(cache))
    }

    /// Like [`Self::list_changed_ranges`]. Without `own_cache`, all commits count as those of other clients.
    pub(crate) fn list_ranges_since(
        &self,
        record: &InodeRecord,
        base_version: u64,
        bounds: Range<u64>,
        own_cache: Option<CacheId>,
    ) -> Result<Vec<ChangedRange>> {
        let mut versions = BTreeMap::new();
        let mut add_range = |range: Range<u64>, kind: RangeChange, data_version: u64| {
            let (start, end) = (range.start.max(bounds.start), range.end.min(bounds.end));
            if start < end && data_version > base_version {
                let key = match versions.len() < MAX_LISTED_COUNT {
                    true => (start, end, kind),
                    false => (bounds.start, bounds.end, Write),
                };
                let version = versions.entry(key).or_insert(data_version);
                *version = data_version.max(*version);
            }
        };
        // Each commit after `known_version` has been visited. One that was not recorded ends the chain.
        let (mut version, mut known_version) = (u64::MAX, record.inode.data_version);
        let changes = self.state.recent_commits.changes.values().rev();
        for recent in changes
            .take_while(|recent| recent.change.data_version > base_version)
            .filter(|recent| recent.inode == record.inode.id)
        {
            let ChangedRange { range, data_version, kind } = recent.change.clone();
            if [version, known_version].contains(&data_version) {
                (version, known_version) = (data_version, recent.previous_version);
                match kind {
                    _ if Some(recent.cache) != own_cache => add_range(range, kind, data_version),
                    WriteBack => {}
                    _ => add_range(range, OwnWrite, data_version),
                }
            }
        }
        if known_version > base_version {
            let Range { start, end } = bounds;
            add_range(start..end, Write, record.hole_version.min(known_version));
            let mut row_count = 0;
            self.scan_extents(record, start, end, |row| {
                row_count += 1;
                let is_last = row_count == MAX_LISTED_COUNT;
                let (end, version) =
                    if is_last { (end, u64::MAX) } else { (row.extent.get_end(), row.version) };
                add_range(row.extent.offset..end, Write, version.min(known_version));
                !is_last
            })?;
        }
        let create_range = |((start, end, kind), data_version)| ChangedRange {
            range: start..end,
            data_version,
            kind,
        };
        let mut ranges = Vec::from_iter(versions.into_iter().map(create_range));
        ranges.sort_by_key(|range| range.data_version);
        Ok(ranges)
    }
}
