//! Disk space and its reserves.

use std::sync::Arc;

use stripefold_platform::Disk;
use stripefold_protocol::{Result, Settings};

use super::index::Index;

/// An upper estimate of the index bytes per fragment.
const INDEX_BYTES_PER_FRAGMENT: u64 = 160;
/// Left free in the file system for the index's journal and its compactions.
const MAX_INDEX_RESERVE: u64 = 256 << 20;
const MIN_SEGMENT_SIZE: u64 = 256 << 10;
const MIN_SEGMENT_COUNT: u64 = 32;

#[derive(Clone)]
pub struct SpaceLimits {
    disk: Arc<dyn Disk>,
    capacity_limit: u64,
    /// The `segment_size` setting, reduced on a small disk.
    pub segment_size: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub capacity_bytes: u64,
    /// Excludes the reserve for deletions and compaction.
    pub available_bytes: u64,
    stored_bytes: u64,
}

impl SpaceLimits {
    pub fn new(disk: Arc<dyn Disk>, settings: &Settings) -> Result<Self> {
        let capacity_limit = settings.storage_capacity.map_or(u64::MAX, |capacity| capacity.0);
        let capacity = disk.get_space()?.capacity_bytes.min(capacity_limit);
        let segment_size =
            (capacity / MIN_SEGMENT_COUNT).max(MIN_SEGMENT_SIZE).min(settings.segment_size.0);
        Ok(Self { disk, capacity_limit, segment_size })
    }

    pub fn measure_space(&self, index: &Index) -> Result<Space> {
        let disk_space = self.disk.get_space()?;
        let index_reserve = MAX_INDEX_RESERVE.min(disk_space.capacity_bytes / 16);
        let summary = index.lock_summary();
        let index_bytes = summary.total.fragment_count.saturating_mul(INDEX_BYTES_PER_FRAGMENT);
        let used_bytes = summary.written_bytes.saturating_add(index_bytes);
        let free_bytes = (disk_space.available_bytes.saturating_sub(index_reserve))
            .min(self.capacity_limit.saturating_sub(used_bytes));
        Ok(Space {
            capacity_bytes: disk_space.capacity_bytes.min(self.capacity_limit),
            available_bytes: free_bytes.saturating_sub(2 * self.segment_size),
            stored_bytes: summary.total.stored_bytes,
        })
    }
}

impl Space {
    /// The space that clients cannot use: this node's share of the data of two lost nodes.
    pub fn get_rebuild_reserve(&self, storage_node_count: usize) -> u64 {
        let survivor_count = storage_node_count.saturating_sub(2).clamp(4, 40);
        self.stored_bytes.saturating_mul(2) / survivor_count as u64
    }
}
