//! A cache of key ranges that have only tombstones.
//!
//! A scan iterates over all tombstones up to the next live key. One command can start thousands of
//! scans among the same tombstones, which would take quadratic time.

use std::ops::{ControlFlow, Range};

use parking_lot::Mutex;
use stripefold_protocol::Result;

use crate::value_checksum::CheckedVisitor;

/// More than the number of key ranges between which the scans of one command alternate.
const MAX_RANGE_COUNT: usize = 8;

/// Disjoint ranges without a live key. The most recently used one is last.
#[derive(Default)]
pub(crate) struct EmptyRanges(Mutex<Vec<Range<Vec<u8>>>>);

fn contains_key(range: &Range<Vec<u8>>, key: &[u8]) -> bool {
    (&*range.start..&*range.end).contains(&key)
}

impl EmptyRanges {
    /// Visits the keys in `start..end`, and calls `scan_range` only for the parts that are not cached.
    pub fn scan_keys(
        &self,
        start: &[u8],
        end: &[u8],
        visitor: CheckedVisitor<'_>,
        scan_range: impl Fn(&[u8], &[u8], CheckedVisitor<'_>) -> Result<()>,
    ) -> Result<()> {
        let (mut position, mut first_key) = (start.to_vec(), None);
        let mut flow = ControlFlow::Continue(());
        while *position < *end && flow.is_continue() {
            let skipped_range = self.find_first_range(&position, end);
            if position < skipped_range.start {
                scan_range(&position, &skipped_range.start, &mut |key, value| {
                    first_key.get_or_insert_with(|| key.to_vec());
                    flow = visitor(key, value);
                    flow
                })?;
            }
            position = skipped_range.end;
        }
        self.insert_range(start.to_vec()..first_key.unwrap_or_else(|| end.to_vec()));
        Ok(())
    }

    /// Call it whenever `key` can become live. Keeps the part of a range after `key`, because a
    /// scan from before `key` finds a live key there.
    pub fn exclude_key(&mut self, key: &[u8]) {
        self.0.get_mut().retain_mut(|range| {
            if !contains_key(range, key) {
                return true;
            }
            range.start = [key, &[0]].concat();
            range.start < range.end
        });
    }

    /// Returns `end..end` if no range overlaps `start..end`.
    fn find_first_range(&self, start: &[u8], end: &[u8]) -> Range<Vec<u8>> {
        let ranges = self.0.lock();
        let overlapping_ranges =
            ranges.iter().filter(|range| *range.start < *end && *start < *range.end);
        let first_range = overlapping_ranges.min_by_key(|range| &range.start).cloned();
        first_range.unwrap_or_else(|| end.to_vec()..end.to_vec())
    }

    fn insert_range(&self, mut range: Range<Vec<u8>>) {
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
