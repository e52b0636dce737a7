//! The space on the metadata disk, and the grants that its reserve backs.

use metrics::gauge;
use parking_lot::Mutex;
use stripefold_platform::DiskSpace;
use stripefold_protocol::metadata::Operation;
use stripefold_protocol::space::compute_share;
use stripefold_protocol::{Errno, Result};

/// Each of the two reserves, for granted commits and for deletions: this share of the disk.
const RESERVE_DIVISOR: u64 = 32;
const MAX_RESERVE_BYTES: u64 = 32 << 30;

#[derive(Default)]
pub struct DiskSpaces(Mutex<State>);

#[derive(Default)]
struct State {
    available_bytes: u64,
    reserve_bytes: u64,
    shard_count: u64,
}

impl DiskSpaces {
    pub fn record_space(&self, space: DiskSpace, shard_count: usize) {
        gauge!("stripefold_metadata_capacity_bytes").set(space.capacity_bytes as f64);
        gauge!("stripefold_metadata_available_bytes").set(space.available_bytes as f64);
        *self.0.lock() = State {
            available_bytes: space.available_bytes,
            reserve_bytes: (space.capacity_bytes / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES),
            shard_count: shard_count as u64,
        };
    }

    /// Returns 0 if the disk is full.
    pub fn compute_grant(&self, rank: u64) -> u64 {
        let state = self.0.lock();
        let has_space = state.available_bytes >= 2 * state.reserve_bytes;
        let shard_bytes = state.reserve_bytes / state.shard_count.max(1);
        if has_space { compute_share(shard_bytes, rank).max(1) } else { 0 }
    }

    pub fn renew_grant(&self, rank: u64) -> Result<u64> {
        Some(self.compute_grant(rank)).filter(|bytes| *bytes > 0).ok_or(Errno::NoSpace.into())
    }

    pub fn should_refuse(&self, operation: &Operation) -> bool {
        let state = self.0.lock();
        let is_granted =
            matches!(operation, Operation::Commit { .. } | Operation::CreateAndCommit { .. });
        state.available_bytes < state.reserve_bytes * if is_granted { 1 } else { 2 }
    }
}
