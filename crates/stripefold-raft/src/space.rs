//! How a host divides its disk between the log, the store and reserves.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefold_platform::DiskSpace;
use stripefold_protocol::{Result, Settings, is_disk_full};

use crate::lifecycle::Lifecycle;
use crate::node::Node;
use crate::snapshot::WRITE_SIZE;

/// `raft_log_retention` is at most this share of the disk.
const RETENTION_DIVISOR: u64 = 32;
const MIN_RETENTION: u64 = 16 << 10;
/// For a follower that is catching up, the log can grow to a multiple of the retention or of the
/// state, up to a share of the disk. A snapshot is useless without the entries that were appended
/// during its transfer, and that takes longer for a larger state.
const CATCH_UP_RETENTION_FACTOR: u64 = 8;
const CATCH_UP_STATE_FACTOR: u64 = 4;
const CATCH_UP_DIVISOR: u64 = 16;
/// The size of the log window, as a share of the disk.
const WINDOW_DIVISOR: u64 = 32;
/// Each of the two reserves, for granted commits and for deletions: this share of the space that
/// other programs leave, within limits.
const RESERVE_DIVISOR: u64 = 32;
const MIN_RESERVE_BYTES: u64 = 64 << 20;
const MAX_RESERVE_BYTES: u64 = 32 << 30;
/// The share of a disk that its file system may keep for itself.
const FILE_SYSTEM_DIVISOR: u64 = 16;
/// On a smaller disk, the journals and compactions of several stores would exceed the reserves.
const MIN_SEPARATE_STORE_DISK_BYTES: u64 = 64 << 30;
const SEPARATE_SNAPSHOT_DIVISOR: u64 = 8;
/// One write of a received snapshot is at most this share of the disk. It becomes one table, whose
/// compaction has to fit beside both the previous and the new state.
const SNAPSHOT_WRITE_DIVISOR: u64 = 64;
const FULL_DISK_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub(crate) struct LogLimits {
    pub retention: u64,
    pub max_catch_up_retention: u64,
    pub window_size: u64,
    /// From this size on, a received snapshot gets a store of its own.
    pub min_separate_snapshot_size: u64,
    pub snapshot_write_size: u64,
}

impl LogLimits {
    pub fn new(settings: &Settings, disk: DiskSpace) -> Self {
        let get_share = |divisor: u64| (disk.capacity_bytes / divisor).max(MIN_RETENTION);
        let retention = settings.raft_log_retention.as_u64().min(get_share(RETENTION_DIVISOR));
        let min_separate_snapshot_size = match disk.capacity_bytes {
            MIN_SEPARATE_STORE_DISK_BYTES.. => {
                WRITE_SIZE.min(retention / SEPARATE_SNAPSHOT_DIVISOR)
            }
            _ => u64::MAX,
        };
        Self {
            retention,
            max_catch_up_retention: get_share(CATCH_UP_DIVISOR),
            window_size: get_share(WINDOW_DIVISOR),
            min_separate_snapshot_size,
            snapshot_write_size: WRITE_SIZE.min(get_share(SNAPSHOT_WRITE_DIVISOR)),
        }
    }

    pub fn get_catch_up_retention(&self, state_bytes: u64) -> u64 {
        (self.retention * CATCH_UP_RETENTION_FACTOR)
            .max(state_bytes * CATCH_UP_STATE_FACTOR)
            .min(self.max_catch_up_retention)
    }
}

/// A byte that is added to the store can take two of these bytes, because its compaction needs room.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HostSpace {
    /// What the state machines can fill on an empty disk.
    pub capacity_bytes: u64,
    /// What is left of that. Writes beyond it use the reserves.
    pub available_bytes: u64,
    /// `available_bytes` if no other program used the disk.
    pub own_available_bytes: u64,
    /// The size of the reserve for granted commits.
    pub grant_reserve_bytes: u64,
    /// Only the reserve for deletions is left, or less.
    pub is_exhausted: bool,
}

impl Node {
    pub async fn measure_space(self: &Arc<Self>) -> Result<HostSpace> {
        let disk = self.disk.clone();
        let disk = self.runtime.run_blocking(move || disk.get_space()).await?;
        let stores = self.store.list_stores();
        let stored_bytes = self.store.get_disk_bytes();
        // A compaction that finds the disk full is repeated, so the stores can share this space.
        let compaction_bytes =
            stores.iter().map(|store| store.get_reserve_bytes()).fold(0, u64::max);
        let reserve_bytes = ((disk.available_bytes + stored_bytes) / RESERVE_DIVISOR)
            .clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES)
            .min(disk.capacity_bytes / RESERVE_DIVISOR);
        let pending_bytes = self.checkpoints.get_overlay_size() as u64;
        let required_bytes = compaction_bytes + 2 * pending_bytes + 2 * reserve_bytes;
        let fixed_bytes =
            disk.capacity_bytes / FILE_SYSTEM_DIVISOR + self.log_limits.max_catch_up_retention;
        let usable_bytes = disk.capacity_bytes.saturating_sub(fixed_bytes);
        let own_available_bytes = usable_bytes.saturating_sub(stored_bytes + required_bytes);
        let available_bytes = disk.available_bytes.saturating_sub(required_bytes);
        Ok(HostSpace {
            capacity_bytes: usable_bytes.saturating_sub(2 * reserve_bytes),
            available_bytes: available_bytes.min(own_available_bytes),
            own_available_bytes,
            grant_reserve_bytes: reserve_bytes,
            is_exhausted: disk.available_bytes < reserve_bytes,
        })
    }
}

impl Lifecycle {
    /// Blocks while `operation` finds the disk full. The other replicas continue meanwhile.
    pub fn retry_on_full_disk<T>(
        &self,
        mut operation: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let mut result = operation();
        if result.as_ref().is_err_and(is_disk_full) {
            tracing::warn!("the disk of the state store is full; waiting for space");
        }
        while result.as_ref().is_err_and(is_disk_full) && self.check_running().is_ok() {
            // The store of the simulator is never full, so no simulated thread sleeps here.
            std::thread::sleep(FULL_DISK_DELAY);
            result = operation();
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn catch_up_retention_grows_with_the_state_up_to_a_share_of_the_disk() {
        let disk = DiskSpace { capacity_bytes: 512 << 30, available_bytes: 0 };
        let limits = LogLimits::new(&Settings::default(), disk);
        let retentions =
            [0, 3, 200].map(|state_gib| limits.get_catch_up_retention(state_gib << 30));
        assert_eq!(retentions, [2 << 30, 12 << 30, 32 << 30]);
    }
}
