//! Tracks the loaded bytes that the kernel can zero as the gap before an extending write.
//!
//! A cached write or a truncation reads the kernel's size under the inode lock, and zeroes the pages from
//! there to its own offset. If the size rises in between, those zeros replace another client's append.
//! Bytes above the size of the last known lock holder are therefore *unconfirmed* until the next one.

use std::ops::Range;

use crate::data::PAGE_LENGTH;

/// Unconfirmed bytes of one page. The first and the last were loaded as nonzero.
struct UnconfirmedLoad {
    id: u64,
    range: Range<u64>,
}

/// What a later holder of the inode lock confirms.
#[derive(Clone, Copy, Default)]
pub struct GapCheckpoint {
    next_load_id: u64,
    kernel_size: u64,
}

#[derive(Default)]
pub(super) struct ZeroedGaps {
    /// No present or later holder of the inode lock zeroes a byte below this.
    min_start: u64,
    loads: Vec<UnconfirmedLoad>,
    next_load_id: u64,
}

impl ZeroedGaps {
    pub fn new(kernel_size: u64) -> Self {
        Self { min_start: kernel_size, ..Self::default() }
    }

    pub fn record_max_size(&mut self, kernel_size: u64) {
        self.min_start = self.min_start.min(kernel_size);
    }

    /// The kernel fills `pages` with `data`, and its size is at least `kernel_size`.
    pub fn record_load(&mut self, pages: &Range<u64>, data: &[u8], kernel_size: u64) {
        self.loads.retain(|load| !pages.contains(&load.range.start));
        let end = kernel_size.min(pages.start + data.len() as u64);
        let mut start = self.min_start.max(pages.start);
        while start < end {
            let page_end = (start + 1).next_multiple_of(PAGE_LENGTH as u64).min(end);
            let bytes = &data[(start - pages.start) as usize..(page_end - pages.start) as usize];
            if let Some(first) = bytes.iter().position(|byte| *byte != 0)
                && let Some(last) = bytes.iter().rposition(|byte| *byte != 0)
            {
                self.loads.push(UnconfirmedLoad {
                    id: self.next_load_id,
                    range: start + first as u64..start + last as u64 + 1,
                });
            }
            start = page_end;
        }
        self.next_load_id += 1;
    }

    pub fn create_checkpoint(&self, kernel_size: u64) -> GapCheckpoint {
        GapCheckpoint { next_load_id: self.next_load_id, kernel_size }
    }

    /// True if a load is unconfirmed, or if one below `end` would be.
    pub fn needs_confirmation(&self, end: u64) -> bool {
        !self.loads.is_empty() || self.min_start < end
    }

    pub fn confirm_checkpoint(&mut self, checkpoint: GapCheckpoint, max_size: u64) {
        self.min_start = self.min_start.max(checkpoint.kernel_size.min(max_size));
        self.loads.retain(|load| load.id >= checkpoint.next_load_id);
    }

    pub fn list_ranges_below(&self, end: u64) -> Vec<Range<u64>> {
        let ranges = self.loads.iter().map(|load| load.range.start..load.range.end.min(end));
        ranges.filter(|range| !range.is_empty()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoint_confirms_only_earlier_loads() {
        let mut gaps = ZeroedGaps::new(100);
        let checkpoint = gaps.create_checkpoint(200);
        gaps.record_load(&(0..8192), &[1; 6000], 5000);
        gaps.confirm_checkpoint(checkpoint, 5000);
        assert_eq!(gaps.list_ranges_below(4500), [100..4096, 4096..4500]);
        gaps.confirm_checkpoint(gaps.create_checkpoint(5000), 5000);
        gaps.record_load(&(0..8192), &[1; 6000], 5000);
        assert!(!gaps.needs_confirmation(5000));
    }
}
