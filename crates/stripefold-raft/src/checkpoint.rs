//! Writes the overlays to the store, and then removes the log segments that the store covers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use metrics::{gauge, histogram};
use stripefold_protocol::Result;
use tokio::sync::Notify;

use crate::group::GroupCore;
use crate::log_window::LogWindow;
use crate::node::Node;

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// The pause while the log window waits for entries to be applied or replicated.
const WINDOW_RETRY_DELAY: Duration = Duration::from_millis(20);
/// A checkpoint stores the values that exist at its moment, and the store then compacts them, even
/// those that live for half a second. So large overlays wait longer, if the log has the space.
const LARGE_OVERLAY_SIZE: usize = 4 << 20;
const LARGE_OVERLAY_DELAY: Duration = Duration::from_secs(3);
const MIN_RETENTION_FOR_DELAY: u64 = 256 << 20;
/// The total size of the overlays that starts a checkpoint early, without and with that delay.
const EARLY_CHECKPOINT_SIZE: usize = 32 << 20;
const MAX_DELAYED_SIZE: usize = 128 << 20;
/// The total size of the overlays at which applying waits for a checkpoint.
const MAX_OVERLAY_SIZE: usize = 256 << 20;

#[derive(Default)]
pub(crate) struct CheckpointSignals {
    overlay_size: AtomicUsize,
    /// From this size on, a change signals `oversized`.
    awaited_size: AtomicUsize,
    changed: Notify,
    oversized: Notify,
    released: Notify,
}

impl CheckpointSignals {
    /// Called under the write lock of a group whose overlay changed its size.
    pub fn record_change(&self, size_before: usize, size_after: usize) {
        let growth = size_after.wrapping_sub(size_before);
        let total = self.overlay_size.fetch_add(growth, Ordering::Relaxed).wrapping_add(growth);
        self.changed.notify_one();
        if total >= self.awaited_size.load(Ordering::Relaxed) {
            self.oversized.notify_one();
        }
    }

    pub fn request_checkpoint(&self) {
        self.changed.notify_one();
    }

    pub fn get_overlay_size(&self) -> usize {
        self.overlay_size.load(Ordering::Relaxed)
    }

    /// Also returns when `window` needs a checkpoint.
    async fn wait_for_size(&self, size: usize, window: &LogWindow) {
        self.awaited_size.store(size, Ordering::Relaxed);
        while self.get_overlay_size() < size && !window.needs_checkpoint() {
            self.oversized.notified().await;
        }
    }

    pub fn release_memory(&self, size: usize) {
        self.overlay_size.fetch_sub(size, Ordering::Relaxed);
        self.released.notify_waiters();
    }

    pub async fn wait_for_overlay_memory(&self) {
        loop {
            let released = self.released.notified();
            if self.get_overlay_size() < MAX_OVERLAY_SIZE {
                return;
            }
            released.await;
        }
    }
}

impl Node {
    /// Counts entries of `size` bytes that a replica has accepted for its log.
    pub fn record_accepted_entries(&self, size: usize) {
        self.log_window.add_bytes(size as u64, &self.runtime);
        if self.log_window.needs_checkpoint() {
            self.checkpoints.changed.notify_one();
            self.checkpoints.oversized.notify_one();
        }
    }
}

pub(crate) async fn run_checkpointer(node: Arc<Node>) -> Result<()> {
    let (signals, window) = (&node.checkpoints, &node.log_window);
    loop {
        signals.changed.notified().await;
        let wait_for_size = |size, timeout| {
            node.runtime.run_with_timeout(timeout, signals.wait_for_size(size, window))
        };
        let _ = wait_for_size(EARLY_CHECKPOINT_SIZE, CHECKPOINT_INTERVAL).await;
        if signals.get_overlay_size() >= LARGE_OVERLAY_SIZE
            && node.log_limits.retention >= MIN_RETENTION_FOR_DELAY
        {
            let _ = wait_for_size(MAX_DELAYED_SIZE, LARGE_OVERLAY_DELAY).await;
        }
        let (start, accepted_bytes) = (node.runtime.now(), window.get_used_bytes());
        let groups = node.list_groups();
        let indexes: Vec<u64> =
            groups.iter().map(|group| write_checkpoint(&node, group)).collect::<Result<_>>()?;
        node.store.sync().await?;
        for (group, index) in groups.iter().zip(indexes) {
            group.replica.lock().record_synced_checkpoint(index);
        }
        histogram!("stripefold_raft_checkpoint_seconds").record(node.runtime.now() - start);
        let is_log_trimmed = remove_old_segments(&node).await?;
        // The commit of the entries that keep a segment can depend on further appends.
        if is_log_trimmed || start >= window.get_wait_start() + CHECKPOINT_INTERVAL {
            window.release_bytes(accepted_bytes, node.runtime.now());
        } else if window.needs_checkpoint() {
            node.runtime.sleep(WINDOW_RETRY_DELAY).await;
        }
        if !is_log_trimmed {
            signals.changed.notify_one();
        }
    }
}

/// Writes the group's overlay and applied index atomically, without a sync. Returns that index.
pub(crate) fn write_checkpoint(node: &Node, group: &GroupCore) -> Result<u64> {
    let mut feeds = group.checkpoint_lock.lock();
    let mut state = group.applied.write();
    let checkpoint = state.checkpoint.clone();
    let index = checkpoint.applied.index;
    if state.written_index == index || checkpoint.is_removed {
        return Ok(index);
    }
    state.written_index = index;
    let size = state.store.get_active_size();
    let changes = state.store.freeze();
    drop(state);
    let batch = changes.to_batch(&node.store, checkpoint.key_space);
    node.store.write_checkpoint(group.id, &checkpoint, batch)?;
    feeds.publish_changes(&changes, size);
    group.applied.write().store.release_frozen();
    node.checkpoints.release_memory(size);
    Ok(index)
}

/// Returns false if a segment that is damaged or beyond the retention is still needed.
async fn remove_old_segments(node: &Arc<Node>) -> Result<bool> {
    let end_number = node.log_queue.get_first_unindexed_segment();
    let mut sealed_numbers = node.segments.list_numbers();
    sealed_numbers.retain(|number| *number < end_number);
    let lengths: Vec<u64> = sealed_numbers
        .iter()
        .map(|number| node.segments.get_file_length(*number))
        .collect::<Result<_>>()?;
    let mut log_length: u64 = lengths.iter().sum();
    gauge!("stripefold_raft_log_bytes").set(log_length as f64);
    let catch_up_retention = node.log_limits.get_catch_up_retention(node.store.get_disk_bytes());
    for (&number, length) in sealed_numbers.iter().zip(lengths) {
        let is_damaged = node.segments.needs_removal(number);
        if log_length <= node.log_limits.retention && !is_damaged {
            break;
        }
        let keeps_for_followers = log_length <= catch_up_retention && !is_damaged;
        let groups = node.list_groups();
        let is_pinned_by = |group: &&Arc<GroupCore>| {
            !group
                .update(node, |replica| replica.release_segment(node, number, keeps_for_followers))
        };
        if groups.iter().filter(is_pinned_by).count() > 0 {
            return Ok(false);
        }
        // The segment can hold the only copy of a vote or a witnessed counter.
        node.rewrite_hard_states().await;
        node.segments.remove_segment(number).await?;
        log_length -= length;
    }
    // The log writer has yet to leave a damaged segment that remains.
    node.start_log_repair();
    Ok(true)
}
