//! Verifies all fragments of a disk that has shown damage, because damage is rarely alone.

use std::sync::Arc;
use std::time::Duration;

use stripefold_disk::{LogPosition, read_record_file, remove_file_if_present, write_record_file};
use stripefold_platform::{Backoff, Disk, NodePlatform, Worker, record_damage_time};

use super::scrub::{RETRY_DELAY, verify_fragments};
use crate::node::Node;
use crate::repair::Activity;
use crate::store::{IndexEntry, Store, replace_damage_marker};

/// Exists until the verification ends, and holds the position from which a restart continues it.
const FILE_NAME: &str = "unverified-position";
const PERSIST_INTERVAL: Duration = Duration::from_secs(10);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Node {
    /// Starts a verification, unless one is running.
    pub fn suspect_disk(&self) {
        if !self.reports.get_verifications().is_disk_suspect {
            self.reports.update_verifications(|item| item.is_disk_suspect = true);
            self.disk_suspected.notify_one();
            record_damage_time(&self.runtime);
        }
    }
}

/// Returns `None` if the disk is not suspect. Blocks on the disk.
pub fn find_unverified_start(disk: &dyn Disk, store: &Store) -> Option<LogPosition> {
    match read_record_file(disk, FILE_NAME) {
        Ok(start) if !store.has_damage => start,
        _ => Some(LogPosition::default()),
    }
}

/// Blocks on the disk.
pub async fn verify_suspect_disk(
    node: Arc<Node>,
    platform: NodePlatform,
    mut first_start: Option<LogPosition>,
) {
    node.wait_until_joined().await;
    let disk = &*platform.disk;
    let mut worker = Worker::new(&node.runtime, "verify a damaged disk")
        .with_backoff(Backoff::new(RETRY_DELAY, 2 * RETRY_DELAY));
    if node.store.has_damage {
        worker.retry_until_success(|| replace_damage_marker(disk, FILE_NAME)).await;
    }
    loop {
        node.disk_suspected.notified().await;
        tracing::warn!("the disk has shown damage; verifying all fragments");
        let end = node.store.index.lock_summary().cursors.applied;
        let (mut start, mut persist_time) =
            (first_start.take().unwrap_or_default(), node.runtime.now());
        let mut previous_start = start;
        while start < end {
            if node.runtime.now() >= persist_time {
                // It lags by one interval, in which the suspects before it are stored.
                let position = std::mem::replace(&mut previous_start, start);
                worker.record_result(write_record_file(disk, FILE_NAME, &position).await);
                persist_time = node.runtime.now() + PERSIST_INTERVAL;
            }
            let entries = worker.retry_until_success(|| verify_fragments(&node, start..end)).await;
            start = entries.last().map_or(end, IndexEntry::get_next_position);
            let length = entries.iter().map(IndexEntry::get_disk_length).sum();
            node.pacer.wait_for_budget(Activity::Scrub, length).await;
        }
        wait_for_repairs(&node).await;
        worker.record_result(remove_file_if_present(disk, FILE_NAME).await);
        node.reports.update_verifications(|item| item.is_disk_suspect = false);
        tracing::info!("verified all fragments");
    }
}

/// The heartbeats count each fragment whose first repair has failed.
async fn wait_for_repairs(node: &Node) {
    while node.damage.count_unexamined() > 0 {
        node.runtime.sleep(REPAIR_POLL_INTERVAL).await;
    }
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", unverified_position: LogPosition);
