//! A cache of key ranges that have only tombstones.
//!
//! A scan iterates over all tombstones up to the next live key. One command can start thousands of
//! scans among the same tombstones, which would take quadratic time.

use std::ops::{ControlFlow, Range};

use parking_lot::Mutex;
use stripefold_protocol::Result;

use crate::group_store::OverlayKey;
use crate::value_checksum::CheckedVisitor;

/// More than the number of key ranges between which the scans of one command alternate.
const MAX_RANGE_COUNT: usize = 8;

/// Disjoint ranges without a live key. The most recently used one is last.
#[derive(Default)]
pub(crate) struct EmptyRanges(Mutex<Vec<Range<OverlayKey>>>);

impl EmptyRanges {
    /// Visits the keys in `start..end`, and calls `scan_range` only for the parts that are not cached.
    pub fn scan_keys(
        &self,
        start: &[u8],
        end: &[u8],
        visitor: CheckedVisitor<'_>,
        scan_range: impl Fn(&[u8], &[u8], CheckedVisitor<'_>) -> Result<()>,
    ) -> Result<()> {
        let (start_key, end_key) = (OverlayKey::new(start), OverlayKey::new(end));
        let (mut position, mut first_key) = (start.to_vec(), None);
        let mut flow = ControlFlow::Continue(());
        while *position < *end && flow.is_continue() {
            let (mut skipped_start, mut skipped_end) = (Vec::new(), Vec::new());
            let skipped_range = self.find_first_range(&OverlayKey::new(&position), &end_key);
            let part_end = (skipped_range.as_ref())
                .map_or(end, |range| range.start.write_to(&mut skipped_start));
            if *position < *part_end {
                scan_range(&position, part_end, &mut |key, value| {
                    first_key.get_or_insert_with(|| OverlayKey::new(key));
                    flow = visitor(key, value);
                    flow
                })?;
            }
            let Some(range) = skipped_range else { break };
            range.end.write_to(&mut skipped_end);
            position = skipped_end;
        }
        self.insert_range(start_key..first_key.unwrap_or(end_key));
        Ok(())
    }

    /// Call it whenever `key` can become live. Keeps the part of a range after `key`, because a
    /// scan from before `key` finds a live key there.
    pub fn exclude_key(&mut self, key: &OverlayKey) {
        self.0.get_mut().retain_mut(|range| {
            if !range.contains(key) {
                return true;
            }
            range.start = OverlayKey::new(&[key.write_to(&mut Vec::new()), &[0]].concat());
            range.start < range.end
        });
    }

    /// Returns the first range that overlaps `start..end`.
    fn find_first_range(&self, start: &OverlayKey, end: &OverlayKey) -> Option<Range<OverlayKey>> {
        let ranges = self.0.lock();
        let overlapping_ranges =
            ranges.iter().filter(|range| range.start < *end && *start < range.end);
        overlapping_ranges.min_by_key(|range| &range.start).cloned()
    }

    fn insert_range(&self, mut range: Range<OverlayKey>) {
        if range.is_empty() {
            return;
        }
        let mut ranges = self.0.lock();
        while let Some(index) =
            ranges.iter().position(|other| other.start <= range.end && range.start <= other.end)
        {
            let other = ranges.remove(index);
            range = range.start.min(other.start)..range.end.max(other.end);
        }
        if ranges.len() == MAX_RANGE_COUNT {
            ranges.remove(0);
        }
        ranges.push(range);
    }
}
