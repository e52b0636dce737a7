//! The location of each cached block, in memory.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use stripefold_platform::DiskFile;

use super::SLOT_LENGTH;

/// A stripe's key and the end of a run's block numbers.
pub(super) type RunKey = (u64, u32);

/// Consecutive blocks of one stripe in consecutive slots of one file.
#[derive(Clone)]
pub(super) struct Location {
    pub numbers: Range<u32>,
    pub file: Arc<dyn DiskFile>,
    pub offset: u64,
}

/// The runs of a stripe do not overlap.
#[derive(Default)]
pub(super) struct BlockIndex(BTreeMap<RunKey, Location>);

impl BlockIndex {
    fn iterate_runs(&self, stripe: u64, numbers: Range<u32>) -> impl Iterator<Item = &Location> {
        let runs = self.0.range((stripe, numbers.start + 1)..=(stripe, u32::MAX));
        runs.map(|(_, run)| run).take_while(move |run| run.numbers.start < numbers.end)
    }

    /// The parts of `numbers` that are not cached.
    pub fn list_gaps(&self, stripe: u64, numbers: Range<u32>) -> Vec<Range<u32>> {
        let (mut gaps, mut position) = (Vec::new(), numbers.start);
        let runs = self.iterate_runs(stripe, numbers.clone()).map(|run| run.numbers.clone());
        for run in runs.chain(std::iter::once(numbers.end..numbers.end)) {
            gaps.extend((position < run.start).then_some(position..run.start));
            position = run.end;
        }
        gaps
    }

    /// The parts of `numbers` that are cached.
    pub fn locate_blocks(&self, stripe: u64, numbers: Range<u32>) -> Vec<Location> {
        let clip_run = |run: &Location| {
            let start = run.numbers.start.max(numbers.start);
            Location {
                numbers: start..run.numbers.end.min(numbers.end),
                file: run.file.clone(),
                offset: run.offset + u64::from(start - run.numbers.start) * SLOT_LENGTH as u64,
            }
        };
        self.iterate_runs(stripe, numbers.clone()).map(clip_run).collect()
    }

    /// Removes every run that overlaps `numbers`.
    pub fn remove_blocks(&mut self, stripe: u64, numbers: Range<u32>) {
        let ends: Vec<_> = self.iterate_runs(stripe, numbers).map(|run| run.numbers.end).collect();
        for end in ends {
            self.0.remove(&(stripe, end));
        }
    }

    /// Replaces the runs that it overlaps.
    pub fn insert_run(&mut self, stripe: u64, run: Location) -> RunKey {
        let key = (stripe, run.numbers.end);
        self.remove_blocks(stripe, run.numbers.clone());
        self.0.insert(key, run);
        key
    }

    /// Keeps a run that has been written to another file than `file` since.
    pub fn remove_run(&mut self, key: RunKey, file: &Arc<dyn DiskFile>) {
        if self.0.get(&key).is_some_and(|run| Arc::ptr_eq(&run.file, file)) {
            self.0.remove(&key);
        }
    }
}
