//! Verifies every fragment and compares the inventories once per `scrub_interval`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use stripefold_disk::{LogPosition, ReadSource, read_record_file, write_record_file};
use stripefold_platform::{Backoff, Disk, Worker};
use stripefold_protocol::history::get_timeline;
use stripefold_protocol::{Result, Timestamp};

use super::sweep::delete_dead_stripes;
use crate::node::Node;
use crate::repair::{
    Activity, check_slots, check_until_done, compare_digests, compare_slot, list_complete_slots,
};
use crate::store::{IndexEntry, Priority, Reader};

const PAGE_LENGTH: usize = 1024;
const PAGE_BYTES: u64 = 4 << 20;
const SYNCS_PER_CYCLE: u32 = 64;
/// The scrub pauses while the repair queue has this many new reports.
const MAX_REPAIR_BACKLOG: usize = 1024;
pub(super) const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Holds the time of the last comparison of whole inventories, so that restarts do not postpone the next.
const COMPARISON_FILE_NAME: &str = "inventory-time";

pub async fn scrub_fragments(node: Arc<Node>, disk: Arc<dyn Disk>) {
    node.wait_until_joined().await;
    let interval = node.cluster.get_settings().scrub_interval;
    let verify_periodically = async {
        loop {
            // A fragment can be first in one cycle, or just miss it, and be last in the next.
            let cycle_end = node.runtime.now() + interval / 2;
            let cursors = node.store.index.lock_summary().cursors;
            verify_cycle(&node, interval / 2).await;
            // A cycle that a restart has interrupted has spent the rest of its time before that.
            if cursors.scrub_start >= cursors.scrub_end {
                node.runtime.sleep_until(cycle_end).await;
            }
        }
    };
    futures::future::join4(
        node.store.complete_digests(),
        compare_after_start_and_rollbacks(&node),
        compare_periodically(&node, disk),
        verify_periodically,
    )
    .await;
}

/// A start can follow a loss of the last writes, and a rollback can revive stripes that only some
/// nodes have deleted.
async fn compare_after_start_and_rollbacks(node: &Node) {
    let mut timeline_sums = node.timeline_sum.subscribe();
    loop {
        let sum = *timeline_sums.borrow_and_update();
        let compare = async {
            compare_digests(node).await;
            node.reports.update_verifications(|item| item.compared_timeline_sum = Some(sum));
            std::future::pending().await
        };
        tokio::select! {
            biased;
            Ok(()) = timeline_sums.changed() => {}
            () = compare => {}
        }
    }
}

/// Lists everything, and so does not rely on the digests.
async fn compare_periodically(node: &Node, disk: Arc<dyn Disk>) {
    let (runtime, reader) = (&node.runtime, disk.clone());
    let read_time = move || read_record_file::<Timestamp>(&*reader, COMPARISON_FILE_NAME);
    let stored_time = runtime.run_blocking(read_time).await.ok().flatten();
    // A time in the future is from before a step of the clock.
    let mut last_time = stored_time.filter(|time| *time <= runtime.read_wall_clock());
    let mut worker = Worker::new(runtime, "record the inventory's time");
    let (mut timeline, mut failed_slots) =
        (get_timeline(node.cluster.get_map().version), BTreeSet::new());
    let compare = |slot, group| compare_slot(node, slot, group);
    loop {
        let (now, disk) = (runtime.read_wall_clock(), disk.clone());
        let age = last_time.take().map(|time| now.0.saturating_sub(time.0));
        let finish_comparison = async {
            check_until_done(node, std::mem::take(&mut failed_slots), compare).await;
            if age.is_none() {
                let write =
                    async move { write_record_file(&*disk, COMPARISON_FILE_NAME, &now).await };
                worker.record_result(runtime.run_on_thread("storage-scrub", write).await);
            }
            std::future::pending().await
        };
        let age = Duration::from_nanos(age.unwrap_or(0).clamp(0, u64::MAX.into()) as u64);
        let delay = node.cluster.get_settings().scrub_interval.saturating_sub(age);
        // A map that was rolled back can list slots that this node has given up since.
        let rollback = node.cluster.wait_for_map(|map| get_timeline(map.version) > timeline);
        // A holder that stays down must not delay the next comparison of the other slots.
        tokio::select! {
            biased;
            _ = runtime.run_with_timeout(delay, rollback) => {}
            () = finish_comparison => {}
        }
        timeline = get_timeline(node.cluster.get_map().version);
        failed_slots = check_slots(node, list_complete_slots(node), &compare).await;
    }
}

/// Continues the cycle that a restart has interrupted, or runs a new one.
async fn verify_cycle(node: &Node, duration: Duration) {
    let (mut range, live_bytes) = {
        let mut summary = node.store.index.lock_summary();
        let cursors = &mut summary.cursors;
        if cursors.scrub_start >= cursors.scrub_end {
            (cursors.scrub_start, cursors.scrub_end) = (LogPosition::default(), cursors.applied);
        }
        let range = cursors.scrub_start..cursors.scrub_end;
        (range, summary.segments.values().map(|usage| usage.live_bytes).sum::<u64>())
    };
    let (mut next_time, mut sync_time) = (node.runtime.now(), node.runtime.now());
    let mut worker = Worker::new(&node.runtime, "scrub fragments")
        .with_backoff(Backoff::new(RETRY_DELAY, 2 * RETRY_DELAY));
    while !range.is_empty() {
        let (next_position, length) =
            worker.retry_until_success(|| verify_page(node, range.clone())).await;
        range.start = next_position;
        node.store.index.lock_summary().cursors.scrub_start = range.start;
        // An idle node syncs its index for no other reason, and a crash would repeat the pages since.
        if length > 0 && node.runtime.now() >= sync_time {
            sync_time = node.runtime.now() + duration / SYNCS_PER_CYCLE;
            let index = node.store.index.clone();
            let sync_index = async move { index.write_checkpoint().await };
            worker.record_result(node.runtime.run_on_thread("storage-scrub", sync_index).await);
        }
        let share = length as f64 / live_bytes.max(length).max(1) as f64;
        next_time = next_time + duration.mul_f64(share);
        // The pacer's rate can be too low for the schedule, so it limits only the catching up.
        let budget = node.pacer.wait_for_budget(Activity::Scrub, length);
        drop(node.runtime.run_with_timeout(duration.mul_f64(share / 2.0), budget).await);
        node.runtime.sleep_until(next_time).await;
    }
}

/// Verifies the first records of `range`. Returns the position behind them and their length.
async fn verify_page(node: &Node, range: Range<LogPosition>) -> Result<(LogPosition, u64)> {
    let end = range.end;
    let entries = verify_fragments(node, range).await?;
    delete_dead_stripes(node, &entries).await?;
    let length = entries.iter().map(IndexEntry::get_disk_length).sum();
    Ok((entries.last().map_or(end, IndexEntry::get_next_position), length))
}

/// Returns the first entries of `range`, and queues the repair of the corrupt ones.
pub(super) async fn verify_fragments(
    node: &Node,
    range: Range<LogPosition>,
) -> Result<Vec<IndexEntry>> {
    while node.damage.count_unexamined() >= MAX_REPAIR_BACKLOG {
        node.runtime.sleep(RETRY_DELAY).await;
    }
    let list = |reader: Reader<'_>| reader.index.list_positions(range, PAGE_LENGTH, PAGE_BYTES);
    let entries = node.store.run_reader(list).await?;
    let length = entries.iter().map(IndexEntry::get_disk_length).sum();
    let payloads =
        node.store.read_payloads_from(&entries, Priority::Deferrable, ReadSource::Device).await;
    for (entry, payload) in entries.iter().zip(payloads) {
        if !payload.is_ok_and(|payload| payload.is_valid) {
            node.damage.add_suspect(entry.fragment.get_key());
        }
    }
    metrics::counter!("stripefold_storage_scrubbed_bytes_total").increment(length);
    Ok(entries)
}
