//! Rewrites the log of a rotating disk so that each slot consists of long runs.
//!
//! A rebuild reads a few of a node's slots, and has no time for a seek per fragment
//! (journal/rotating-disks.md). The records of a slot keep their order, so a run has nearly the same
//! stripes on all nodes of its group.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stripefold_disk::{LogPosition, read_record_file, write_record_file};
use stripefold_platform::{Disk, NodePlatform, Worker};
use stripefold_protocol::Result;

use super::compaction::move_records;
use crate::node::Node;
use crate::store::{
    IndexEntry, MAX_PLAN_LENGTH, Priority, ROTATING_PLAN_BYTES, SlotId, measure_plan,
};

/// The mean length of the runs that one window yields, unless that is over half of a segment.
const MAX_WINDOW_BYTES_PER_SLOT: u64 = 32 << 20;
/// A run of one whole plan stays. A window therefore leaves at most one plan per slot to the next.
const PLANS_PER_SLOT: u64 = MAX_WINDOW_BYTES_PER_SLOT / ROTATING_PLAN_BYTES;
const PAGE_LENGTH: usize = 4096;
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Holds the range of the window that is being moved, or else an empty one at the start of the next.
/// Without it, the scan starts at the beginning of the log.
const FILE_NAME: &str = "clustered-position";

/// The records of short runs in a part of the log.
#[derive(Default)]
struct Window {
    plan_bytes: u64,
    start: LogPosition,
    /// The scan continues here.
    end: LogPosition,
    /// Set from the start of the move on, also after a restart. The rest would not fill a window.
    move_end: Option<LogPosition>,
    entries: BTreeMap<SlotId, Vec<IndexEntry>>,
    bytes: u64,
    /// The latest consecutive records of one slot, while they are shorter than a plan.
    run: Vec<IndexEntry>,
    run_slot: Option<SlotId>,
    run_bytes: u64,
}

/// Blocks on the disk.
pub async fn cluster_slots(node: Arc<Node>, platform: NodePlatform) {
    if !node.store.scheduler.is_rotating {
        return;
    }
    node.wait_until_joined().await;
    let (start, saved_end): (LogPosition, LogPosition) =
        read_record_file(&*platform.disk, FILE_NAME).ok().flatten().unwrap_or_default();
    let log_end = node.store.index.lock_summary().cursors.applied;
    let start = start.min(log_end);
    let move_end = Some(saved_end.min(log_end)).filter(|end| *end > start);
    let plan_bytes =
        MAX_WINDOW_BYTES_PER_SLOT.min(node.store.limits.segment_size / 2) / PLANS_PER_SLOT;
    let mut window = Window { plan_bytes, start, end: start, move_end, ..Window::default() };
    let mut worker = Worker::new(&node.runtime, "cluster the log by slot");
    loop {
        if worker.record_result(window.advance(&node, &*platform.disk).await) != Some(true) {
            node.runtime.sleep(POLL_INTERVAL).await;
        }
    }
}

impl Window {
    /// Scans a page, or moves the records of a full window. Returns true if more work is due.
    async fn advance(&mut self, node: &Node, disk: &dyn Disk) -> Result<bool> {
        let (slot_count, log_end) = {
            let summary = node.store.index.lock_summary();
            (summary.slots.len().max(1) as u64, summary.cursors.applied)
        };
        let missing_bytes =
            (slot_count * PLANS_PER_SLOT * self.plan_bytes).saturating_sub(self.bytes);
        if missing_bytes > 0 {
            let range = self.end..self.move_end.unwrap_or(log_end);
            let entries = (node.store)
                .run_reader(move |reader| {
                    reader.index.list_positions(range, PAGE_LENGTH, missing_bytes)
                })
                .await?;
            entries.iter().for_each(|entry| self.add_entry(*entry));
            let length: u64 = entries.iter().map(IndexEntry::get_disk_length).sum();
            let has_more = entries.len() == PAGE_LENGTH || length >= missing_bytes;
            if has_more || self.move_end.is_none() {
                return Ok(has_more);
            }
        }
        if self.move_end != Some(self.end) {
            write_record_file(disk, FILE_NAME, &(self.start, self.end)).await?;
            self.move_end = Some(self.end);
        }
        let positions = self.entries.values().filter_map(|entries| entries.first());
        let start = positions.map(|entry| entry.position).min().unwrap_or(self.end);
        *node.reclamation.clustering_segments.lock() = start.segment..self.end.segment + 1;
        let is_moved = self.move_entries(node).await;
        *node.reclamation.clustering_segments.lock() = 0..0;
        if !is_moved? {
            return Ok(false);
        }
        (self.start, self.move_end, self.bytes) = (self.end, None, 0);
        write_record_file(disk, FILE_NAME, &(self.end, self.end)).await?;
        Ok(true)
    }

    /// Short records count for more, which bounds their number in a plan and in a window.
    fn count_bytes(&self, entry: &IndexEntry) -> u64 {
        entry.get_disk_length().max(self.plan_bytes.div_ceil(MAX_PLAN_LENGTH as u64))
    }

    fn add_entry(&mut self, entry: IndexEntry) {
        let slot = entry.fragment.get_key().slot;
        if let Some(run_slot) = self.run_slot.replace(slot).filter(|run_slot| *run_slot != slot) {
            self.bytes += self.run.iter().map(|entry| self.count_bytes(entry)).sum::<u64>();
            self.entries.entry(run_slot).or_default().append(&mut self.run);
            self.run_bytes = 0;
        }
        self.run.push(entry);
        self.run_bytes += self.count_bytes(&entry);
        if self.run_bytes >= self.plan_bytes {
            self.run.clear();
        }
        self.end = entry.get_next_position();
    }

    /// Returns false if space is short. The old records are garbage until the end of the window.
    async fn move_entries(&mut self, node: &Node) -> Result<bool> {
        while let Some(entries) = self.entries.values().next().cloned() {
            let mut entries =
                node.store.run_reader(|reader| reader.select_current(entries)).await?;
            while !entries.is_empty() {
                if node.measure_space()?.available_bytes < 2 * self.bytes {
                    return Ok(false);
                }
                let (count, _) = measure_plan(
                    entries.iter().map(|entry| self.count_bytes(entry)),
                    self.plan_bytes,
                );
                let plan: Vec<_> = entries.drain(..count).collect();
                let length = plan.iter().map(IndexEntry::get_disk_length).sum();
                move_records(node, plan, Priority::Deferrable).await?;
                metrics::counter!("stripefold_storage_clustered_bytes_total").increment(length);
            }
            self.entries.pop_first();
        }
        Ok(true)
    }
}
