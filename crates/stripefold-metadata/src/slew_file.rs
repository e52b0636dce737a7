//! Keeps the course of the cluster's time across a restart of all metadata nodes. See journal/times.md.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefold_disk::{read_record_file, write_record_file};
use stripefold_platform::{NodePlatform, Worker};
use stripefold_protocol::Timestamp;
use stripefold_protocol::metadata::SlewedTime;

use crate::clock::NodeClock;

const FILE_NAME: &str = "clock-slew";
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SlewRecord {
    /// This node's [`NodeClock::read_median_time`] at `time`.
    pub median: Timestamp,
    pub time: SlewedTime,
}

/// An unreadable file counts as absent, so the time then continues from the shards' times.
pub async fn read_slew_record(platform: &NodePlatform) -> Option<SlewRecord> {
    let disk = platform.disk.clone();
    let read = async move { read_record_file(&*disk, FILE_NAME) };
    platform.runtime.run_on_thread("slew-file", read).await.ok().flatten()
}

/// Writes the file while the cluster's time is ahead of the median, and once afterwards. Never returns.
pub async fn maintain_slew_file(platform: NodePlatform, clock: Arc<NodeClock>) {
    let mut worker = Worker::new(&platform.runtime, "store the slew of the cluster's clock");
    let mut was_slewing = false;
    loop {
        platform.runtime.sleep(WRITE_INTERVAL).await;
        let Some(time) = clock.cluster_clock.describe_time() else { continue };
        let is_slewing = !time.lead.is_zero();
        if std::mem::replace(&mut was_slewing, is_slewing) || is_slewing {
            let (disk, record) =
                (platform.disk.clone(), SlewRecord { median: clock.read_median_time(), time });
            let write = async move { write_record_file(&*disk, FILE_NAME, &record).await };
            worker.record_result(platform.runtime.run_on_thread("slew-file", write).await);
        }
    }
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", slew_record: SlewRecord);
