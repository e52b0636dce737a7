//! The generations of a file's extent keys, by range.

use serde::{Deserialize, Serialize};

/// Limits the size of an inode record. Each further range replaces tens of thousands of extents.
const MAX_RANGE_COUNT: usize = 1024;

/// The start offset and generation of each range, in order. Before the first, the generation is 0.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ExtentGenerations(Vec<(u64, u64)>);

impl ExtentGenerations {
    pub(crate) fn list_start_offsets(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|(offset, _)| *offset)
    }

    pub(crate) fn find_generation(&self, offset: u64) -> u64 {
        let count = self.0.partition_point(|(start, _)| *start <= offset);
        self.0[..count].last().map_or(0, |(_, generation)| *generation)
    }

    /// Returns false if there would be too many ranges, unless `is_forced`.
    pub(crate) fn renew_range(&mut self, start: u64, end: u64, is_forced: bool) -> bool {
        // Only a newer generation replaces the newest one, so none is reused.
        let generation = self.0.iter().map(|(_, generation)| *generation).max().unwrap_or(0) + 1;
        let mut ranges = self.0.clone();
        ranges.retain(|(offset, _)| !(start..=end).contains(offset));
        ranges.push((start, generation));
        ranges.extend((end < u64::MAX).then(|| (end, self.find_generation(end))));
        ranges.sort_unstable();
        let is_within_limit = ranges.len() <= MAX_RANGE_COUNT || end == u64::MAX || is_forced;
        if is_within_limit {
            self.0 = ranges;
        }
        is_within_limit
    }
}
