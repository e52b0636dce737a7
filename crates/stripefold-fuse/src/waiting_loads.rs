//! The READs that wait for the kernel's size.
//!
//! Their pages are locked, so an invalidation that the size depends on has to skip them. A skipped READ is
//! answered only with bytes that include the local changes from before that invalidation.

use std::ops::Range;

/// A READ's pages, and the client's change count from before it has loaded their bytes.
pub struct PageLoad {
    pub pages: Range<u64>,
    pub change_count: u64,
}

/// Each has the lowest change count with which it may be answered.
#[derive(Clone, Debug, Default)]
pub struct WaitingLoads(Vec<(Range<u64>, u64)>);

impl WaitingLoads {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_offset(&self, offset: u64) -> bool {
        self.0.iter().any(|(pages, _)| pages.contains(&offset))
    }

    pub fn add_load(&mut self, pages: Range<u64>) {
        self.0.push((pages, 0));
    }

    pub fn remove_load(&mut self, pages: &Range<u64>) {
        self.0.retain(|(other, _)| other != pages);
    }

    /// Returns the pages of a READ in `range`, which an invalidation at `change_count` then need not drop.
    pub fn skip_load(&mut self, range: &Range<u64>, change_count: u64) -> Option<Range<u64>> {
        let mut loads = self.0.iter_mut();
        let (pages, min_count) =
            loads.find(|(pages, _)| pages.start < range.end && range.start < pages.end)?;
        *min_count = change_count.max(*min_count);
        Some(pages.clone())
    }

    pub fn is_outdated(&self, load: &PageLoad) -> bool {
        self.0.iter().any(|(pages, count)| *pages == load.pages && load.change_count < *count)
    }

    /// Call together with the decision to answer. Returns false if `load` must be repeated. Otherwise each
    /// later invalidation drops its pages.
    #[must_use]
    pub fn finish_load(&mut self, load: &PageLoad) -> bool {
        let is_current = !self.is_outdated(load);
        if is_current {
            self.remove_load(&load.pages);
        }
        is_current
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_that_is_skipped_between_its_check_and_its_decision_is_repeated() {
        let (mut loads, mut load) =
            (WaitingLoads::default(), PageLoad { pages: 4096..8192, change_count: 1 });
        loads.add_load(load.pages.clone());
        assert!(!loads.is_outdated(&load));
        assert_eq!(loads.skip_load(&(0..5000), 2), Some(4096..8192));
        assert!(!loads.finish_load(&load));
        load.change_count = 2;
        // A change of other pages does not delay it.
        assert_eq!(loads.skip_load(&(8192..9000), 3), None);
        assert!(loads.finish_load(&load));
        assert_eq!(loads.skip_load(&(0..5000), 4), None);
    }
}
