//! Index checkpoints, and the removal of segments after moving their live records.

use std::collections::BTreeMap;
use std::time::Duration;

use stripefold_disk::LogPosition;
use stripefold_platform::Instant;
use stripefold_protocol::{Error, Result};

use crate::node::Node;
use crate::repair::Activity;
use crate::store::{
    Batch, Index, IndexEntry, MAX_LIVE_SHARE_WHEN_FULL, MAX_PLAN_LENGTH, Priority, Record,
    SegmentUsage, StoredPayload,
};

/// Bounds the replay after a crash.
pub const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// The live share up to which a segment is compacted. At 0.5, compaction at most doubles the bytes
/// written.
const MAX_LIVE_SHARE: f64 = 0.5;
/// A rebuild on a rotating disk takes as long for the garbage within a run as for its fragments.
const MAX_ROTATING_LIVE_SHARE: f64 = 0.8;
/// The segment that receives appends is sealed early only for this much garbage.
const MIN_ACTIVE_GARBAGE_BYTES: u64 = 256 << 10;
/// Fragments of refused stripes become garbage when the sweep finds them, within about this time.
const MAX_SWEEP_WAIT: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Compactor {
    /// The candidates of the previous round. One that is still shrinking is likely to become empty.
    previous_candidates: BTreeMap<u64, SegmentUsage>,
    /// Segments with a damaged record, which has to be repaired first.
    retry_times: BTreeMap<u64, Instant>,
    checkpoint_position: LogPosition,
    /// When `checkpoint_position` last advanced.
    checkpoint_time: Instant,
}

#[derive(Clone, Copy)]
pub struct RoundResult {
    pub reclaimed_bytes: u64,
    /// False if the round ended before the last segment that is worth compacting, or before the sweep.
    pub is_complete: bool,
}

impl Compactor {
    /// Compacts for up to `CHECKPOINT_INTERVAL`, and writes a checkpoint. Blocks on the disk.
    pub async fn run_round(&mut self, node: &Node, is_full: bool) -> Result<RoundResult> {
        let store = &node.store;
        let round_end = node.runtime.now() + CHECKPOINT_INTERVAL;
        let mut result = RoundResult { reclaimed_bytes: 0, is_complete: true };
        for (number, usage) in self.select_segments(node, is_full) {
            if node.runtime.now() >= round_end {
                result.is_complete = false;
                break;
            }
            match compact_segment(node, number, is_full).await {
                Ok(()) => result.reclaimed_bytes += usage.get_garbage_bytes(),
                Err(error) => {
                    tracing::warn!(segment = number, %error, "cannot compact segment");
                    self.retry_times.insert(number, node.runtime.now() + RETRY_DELAY);
                }
            }
        }
        let applied = store.index.lock_summary().cursors.applied;
        if applied == self.checkpoint_position {
            store.index.flush()?;
        } else {
            store.index.write_checkpoint().await?;
            (self.checkpoint_position, self.checkpoint_time) = (applied, node.runtime.now());
        }
        result.is_complete &= store.index.lock_summary().cursors.confirmed >= applied
            || node.runtime.now() >= self.checkpoint_time + MAX_SWEEP_WAIT;
        Ok(result)
    }

    /// Returns the segments that are worth compacting, cheapest first.
    fn select_segments(&mut self, node: &Node, is_full: bool) -> Vec<(u64, SegmentUsage)> {
        let now = node.runtime.now();
        self.retry_times.retain(|_, time| *time > now);
        let max_live_share = match is_full {
            true => MAX_LIVE_SHARE_WHEN_FULL,
            false if node.store.scheduler.is_rotating => MAX_ROTATING_LIVE_SHARE,
            false => MAX_LIVE_SHARE,
        };
        let summary = node.store.index.lock_summary();
        let is_candidate = |number: u64, usage: &SegmentUsage| {
            let is_sealed = number < summary.cursors.applied.segment;
            usage.has_live_share_up_to(max_live_share)
                && (is_sealed || usage.get_garbage_bytes() >= MIN_ACTIVE_GARBAGE_BYTES)
        };
        let segments = summary.segments.iter().map(|(number, usage)| (*number, *usage));
        let candidates: BTreeMap<_, _> =
            segments.filter(|(number, usage)| is_candidate(*number, usage)).collect();
        drop(summary);
        let clustering_segments = node.reclamation.clustering_segments.lock().clone();
        let is_due = |(number, usage): &(&u64, &SegmentUsage)| {
            let is_stable = self.previous_candidates.get(number) == Some(usage)
                && !clustering_segments.contains(number);
            (is_stable || is_full || usage.live_bytes == 0)
                && !self.retry_times.contains_key(number)
        };
        let mut segments: Vec<_> = candidates.iter().filter(is_due).collect();
        segments.sort_by_key(|(_, usage)| {
            usage.live_bytes.saturating_mul(1024) / usage.written_bytes.max(1)
        });
        let segments = segments.into_iter().map(|(number, usage)| (*number, *usage)).collect();
        self.previous_candidates = candidates;
        segments
    }
}

async fn compact_segment(node: &Node, number: u64, is_full: bool) -> Result<()> {
    let store = &node.store;
    store.commit_plan(move |index, batch| plan_sealing(index, batch, number)).await?;
    let mut range =
        LogPosition { segment: number, offset: 0 }..LogPosition { segment: number + 1, offset: 0 };
    let get_live_bytes =
        || store.index.lock_summary().segments.get(&number).map_or(0, |usage| usage.live_bytes);
    let mut checkpoint_time = node.runtime.now();
    while get_live_bytes() > 0 {
        // A large segment takes minutes while clients are active.
        if node.runtime.now() - checkpoint_time >= CHECKPOINT_INTERVAL {
            store.index.write_checkpoint().await?;
            checkpoint_time = node.runtime.now();
        }
        let entries = store.index.list_positions(
            range.clone(),
            MAX_PLAN_LENGTH,
            store.get_max_plan_bytes(),
        )?;
        let Some(last_entry) = entries.last() else { break };
        range.start = last_entry.get_next_position();
        let is_full = is_full || node.reclamation.has_waiters();
        if !is_full && !store.scheduler.is_rotating {
            let length = entries.iter().map(IndexEntry::get_disk_length).sum();
            node.pacer.wait_for_budget(Activity::Compaction, length).await;
        }
        let priority = if is_full { Priority::Urgent } else { Priority::Compaction };
        move_records(node, entries, priority).await?;
    }
    if get_live_bytes() > 0 {
        return Err(Error::Corrupt(format!("{} live bytes are unreadable", get_live_bytes())));
    }
    // After this checkpoint, neither the index nor a replay refers to the segment.
    store.index.write_checkpoint().await?;
    store.segments.remove_segment(number).await?;
    store.index.lock_summary().remove_segment(number);
    metrics::counter!("stripefold_storage_compacted_segments_total").increment(1);
    Ok(())
}

/// Seals the segment and repeats its fences. Its deletion records are dropped: if a rebuilt index
/// therefore lists a deleted fragment, the sweep deletes it again.
fn plan_sealing(index: &Index, batch: &mut Batch, number: u64) -> Result<()> {
    let summary = index.lock_summary();
    batch.should_start_segment = summary.cursors.applied.segment == number;
    for (&group, fence) in summary.fences.iter().filter(|(_, fence)| fence.segment == number) {
        batch.push_record(Record::Fence { group, epoch: fence.epoch }, Vec::new());
    }
    Ok(())
}

/// Appends the records of `entries`, which are in log order, again.
pub async fn move_records(node: &Node, entries: Vec<IndexEntry>, priority: Priority) -> Result<()> {
    let (payloads, mut records) = (node.store.read_payloads(&entries, priority).await, Vec::new());
    for (entry, payload) in entries.into_iter().zip(payloads) {
        match payload {
            Ok(StoredPayload { bytes, is_valid: true }) => records.push((entry, bytes)),
            _ => node.damage.add_suspect(entry.fragment.get_key()),
        }
    }
    let plan = move |index: &Index, batch: &mut Batch| {
        for (entry, payload) in records {
            if index.get_entry(&entry.fragment.get_key())? == Some(entry) {
                batch.push_record(Record::Fragment(entry.fragment), vec![payload]);
            }
        }
        Ok(())
    };
    node.store.schedule_write(priority, node.store.commit_plan(plan)).await
}
