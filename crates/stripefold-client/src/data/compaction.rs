//! Background merging of the short extents that logs and databases leave behind.
//!
//! The writer that fragments a file also compacts it. Each commit earns credit, and each rewritten
//! byte spends it, which bounds the write amplification for any access pattern.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefold_platform::Worker;
use stripefold_protocol::metadata::Operation;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, Extent, Inode, InodeId, Result};
use stripefold_stripes::{SpaceClass, concatenate};

use super::Context;
use super::batch::{Change, convert_changes};
use super::extents::ExtentView;
use super::stored_data::{is_committable, store_data};

/// A file is examined whenever its extent count passes a multiple of this.
const TRIGGER_EXTENT_COUNT: u64 = 64;
const MIN_RUN_EXTENT_COUNT: usize = 16;
const MAX_RUN_LENGTH: u64 = 4 << 20;
const MAX_MEAN_EXTENT_LENGTH: u64 = 64 << 10;
/// Every merged byte ends up in an extent that is this many times longer, so a log is rewritten
/// only a few times.
const MIN_GROWTH_FACTOR: u64 = 8;
const CREDIT_PER_BYTE: u64 = 2;
/// The cost of an extent, in bytes written.
const CREDIT_PER_EXTENT: u64 = 16 << 10;
const MAX_CREDIT: u64 = 256 << 20;
const MAX_QUEUE_LENGTH: usize = 256;
/// Lets a burst of writes finish first.
const START_DELAY: Tunable = Tunable::from_secs(1);

#[derive(Default)]
pub(super) struct Compactor(Mutex<State>);

#[derive(Default)]
struct State {
    /// Files with the range to examine.
    queue: VecDeque<(InodeId, Range<u64>)>,
    is_running: bool,
    /// Bytes that may be rewritten.
    credit: u64,
}

impl Context {
    /// `inode` is the state after a commit of `changes`.
    pub(super) fn record_commit<'a>(
        self: &Arc<Self>,
        inode: &Inode,
        previous_extent_count: u64,
        changes: impl Iterator<Item = &'a Change>,
    ) {
        if inode.extent_count <= 1 {
            return;
        }
        let mut state = self.compactor.0.lock();
        let (mut start, mut end) = (u64::MAX, 0);
        for change in changes {
            let written = match change {
                Change::Write { .. } => change.get_range(),
                Change::Append { bytes, .. } => {
                    inode.size.saturating_sub(bytes.len() as u64)..inode.size
                }
                _ => continue,
            };
            let earned = CREDIT_PER_EXTENT + CREDIT_PER_BYTE * (written.end - written.start);
            state.credit = MAX_CREDIT.min(state.credit + earned);
            start = start.min(written.start.saturating_sub(MAX_RUN_LENGTH));
            end = end.max(written.end + MAX_RUN_LENGTH);
        }
        let is_triggered = inode.extent_count / TRIGGER_EXTENT_COUNT
            > previous_extent_count / TRIGGER_EXTENT_COUNT
            && inode.extent_count
                > inode.allocated_bytes / MAX_RUN_LENGTH + TRIGGER_EXTENT_COUNT / 2;
        if let Some((_, range)) = state.queue.iter_mut().find(|(id, _)| *id == inode.id) {
            *range = range.start.min(start)..range.end.max(end);
        } else if is_triggered && start < end && state.queue.len() < MAX_QUEUE_LENGTH {
            state.queue.push_back((inode.id, start..end));
            if !std::mem::replace(&mut state.is_running, true) {
                self.runtime.spawn(self.clone().run_compaction());
            }
        }
    }

    async fn run_compaction(self: Arc<Self>) {
        let mut worker = Worker::new(&self.runtime, "compact a file");
        loop {
            self.runtime.sleep(START_DELAY.get_value()).await;
            let files = std::mem::take(&mut self.compactor.0.lock().queue);
            for (inode, range) in files {
                worker.record_result(self.compact_range(inode, range).await);
            }
            let mut state = self.compactor.0.lock();
            if state.queue.is_empty() {
                state.is_running = false;
                return;
            }
        }
    }

    async fn compact_range(&self, inode: InodeId, range: Range<u64>) -> Result<()> {
        let mut start = range.start;
        while start < range.end {
            let page = self.metadata.get_extents(inode, start, range.end, true).await?;
            let view = ExtentView::Partial { start, page: page.clone() };
            for run in select_runs(&page.extents) {
                {
                    let mut state = self.compactor.0.lock();
                    let Some(rest) = state.credit.checked_sub(run.end - run.start) else {
                        return Ok(());
                    };
                    state.credit = rest;
                }
                match self.rewrite_run(&view, run).await {
                    Ok(()) | Err(Error::Conflict) => {}
                    Err(error) => return Err(error),
                }
            }
            start = view.get_range().end.max(start + 1);
        }
        Ok(())
    }

    async fn rewrite_run(&self, view: &ExtentView, run: Range<u64>) -> Result<()> {
        let &Inode { id: inode, data_version, .. } = view.get_inode();
        let deadline = self.compute_deadline();
        let data = concatenate(self.read_extents(view, run.clone(), false, deadline).await?);
        let session = self.metadata.sessions.get_session(inode.get_shard()).await?;
        let stored = store_data(self, &session, &data, deadline, SpaceClass::Unreserved).await?;
        if !is_committable(&stored, &self.nodes, &session) {
            return Err(Error::Conflict);
        }
        let mut changes = Vec::new();
        let write = Change::Write { offset: run.start, bytes: 0..data.len(), base: None };
        convert_changes(&[write], &data, Some(&stored), &mut changes);
        let operation =
            Operation::Compact { inode, data_version, changes, records: Default::default() };
        self.metadata.mutations.mutate_in_session(&session, operation, stored.reservations).await?;
        metrics::counter!("stripefold_client_compacted_bytes_total").increment(data.len() as u64);
        Ok(())
    }
}

/// The file ranges, without holes, that are worth merging into one extent each.
fn select_runs(extents: &[Extent]) -> Vec<Range<u64>> {
    let mut candidates = Vec::new();
    for mut rest in extents.chunk_by(|left, right| left.get_end() == right.offset) {
        while let Some(first) = rest.first() {
            let count =
                rest.partition_point(|last| last.get_end() - first.offset <= MAX_RUN_LENGTH);
            candidates.extend(rest.split_off(..count.max(1)));
        }
    }
    let mut runs = Vec::new();
    while let Some(run) = candidates.pop() {
        if run.len() < MIN_RUN_EXTENT_COUNT {
            continue;
        }
        let range = run[0].offset..run[run.len() - 1].get_end();
        let length = range.end - range.start;
        let longest = (0..run.len()).max_by_key(|&index| run[index].data.get_length()).unwrap_or(0);
        if run[longest].data.get_length() * MIN_GROWTH_FACTOR <= length
            && length <= MAX_MEAN_EXTENT_LENGTH * run.len() as u64
        {
            runs.push(range);
        } else {
            candidates.extend([&run[..longest], &run[longest + 1..]]);
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::ExtentData;

    use super::*;

    fn create_extent(offset: u64, length: u64) -> Extent {
        Extent { offset, data: ExtentData::Inline(vec![0; length as usize].into()) }
    }

    #[test]
    fn runs_exclude_holes_and_long_extents() {
        let mut extents: Vec<_> = (0..20).map(|index| create_extent(index * 10, 10)).collect();
        extents.push(create_extent(200, 1000));
        extents.extend((120..135).map(|index| create_extent(index * 10, 10)));
        extents.extend((136..152).map(|index| create_extent(index * 10, 10)));
        assert_eq!(select_runs(&extents), [1360..1520, 0..200]);
    }

    #[test]
    fn log_is_rewritten_a_bounded_number_of_times() {
        let (record_length, record_count) = (100, 100_000);
        let mut extents = Vec::new();
        let mut rewritten_length = 0;
        for index in 0..record_count {
            extents.push(create_extent(index * record_length, record_length));
            if !(extents.len() as u64).is_multiple_of(TRIGGER_EXTENT_COUNT) {
                continue;
            }
            for run in select_runs(&extents) {
                rewritten_length += run.end - run.start;
                extents.retain(|extent| !run.contains(&extent.offset));
                extents.push(create_extent(run.start, run.end - run.start));
            }
            extents.sort_by_key(|extent| extent.offset);
        }
        assert!(rewritten_length <= 4 * record_length * record_count, "{rewritten_length}");
        assert!(extents.len() <= 2 * TRIGGER_EXTENT_COUNT as usize, "{}", extents.len());
    }
}
