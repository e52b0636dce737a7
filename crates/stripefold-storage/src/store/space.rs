//! Disk space and its reserves.

use std::sync::Arc;

use stripefold_platform::Disk;
use stripefold_protocol::{Result, Settings};

use super::index::Index;
use super::summary::SegmentUsage;

/// An upper estimate of the index bytes per fragment.
const INDEX_BYTES_PER_FRAGMENT: u64 = 160;
/// Left free in the file system for the index's journal and its compactions.
const MAX_INDEX_RESERVE: u64 = 256 << 20;
/// The reserve for writes that clients have acknowledged: this share of the space that other
/// programs leave, up to a limit.
const WRITE_RESERVE_DIVISOR: u64 = 16;
const MAX_WRITE_RESERVE: u64 = 64 << 30;
/// The live share up to which a segment is compacted when space is short.
pub const MAX_LIVE_SHARE_WHEN_FULL: f64 = 0.95;
const MIN_SEGMENT_SIZE: u64 = 256 << 10;
const MIN_SEGMENT_COUNT: u64 = 32;
/// Segments grow in proportion on a larger disk, because a start reads the inode of each one.
const MAX_UNSCALED_CAPACITY: u64 = 3_000_000_000_000;
const MAX_SEGMENT_SIZE: u64 = 1 << 30;

#[derive(Clone)]
pub struct SpaceLimits {
    disk: Arc<dyn Disk>,
    capacity_limit: u64,
    /// The `segment_size` setting, reduced on a small disk and raised on a large one.
    pub segment_size: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub disk_bytes: u64,
    /// `available_bytes` on an empty disk.
    log_capacity_bytes: u64,
    /// Excludes the reserve for the index, deletions and compaction.
    pub available_bytes: u64,
    pub write_reserve_bytes: u64,
    /// How far a nearly full disk has cut into that reserve.
    deficit_bytes: u64,
    stored_bytes: u64,
}

impl SpaceLimits {
    pub fn new(disk: Arc<dyn Disk>, settings: &Settings) -> Result<Self> {
        let capacity_limit = settings.storage_capacity.map_or(u64::MAX, |capacity| capacity.0);
        let capacity = disk.get_space()?.capacity_bytes.min(capacity_limit);
        let scaled_size =
            settings.segment_size.0.saturating_mul(capacity.div_ceil(MAX_UNSCALED_CAPACITY).max(1));
        let segment_size = (capacity / MIN_SEGMENT_COUNT)
            .clamp(MIN_SEGMENT_SIZE, MAX_SEGMENT_SIZE)
            .min(scaled_size);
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
        let log_capacity_bytes =
            (disk_space.capacity_bytes - index_reserve).min(self.capacity_limit);
        let compaction_reserve = 2 * self.segment_size;
        Ok(Space {
            disk_bytes: disk_space.capacity_bytes.min(self.capacity_limit),
            log_capacity_bytes: log_capacity_bytes.saturating_sub(compaction_reserve),
            available_bytes: free_bytes.saturating_sub(compaction_reserve),
            write_reserve_bytes: (free_bytes.saturating_add(used_bytes) / WRITE_RESERVE_DIVISOR)
                .min(MAX_WRITE_RESERVE),
            deficit_bytes: compaction_reserve.saturating_sub(free_bytes),
            stored_bytes: summary.total.stored_bytes,
        })
    }

    /// The space after a compaction of every segment that is worth it.
    pub fn predict_compacted_space(&self, index: &Index) -> Result<Space> {
        let mut space = self.measure_space(index)?;
        let summary = index.lock_summary();
        let segments = summary.segments.values();
        let free_bytes = segments
            .filter(|usage| usage.has_live_share_up_to(MAX_LIVE_SHARE_WHEN_FULL))
            .map(SegmentUsage::get_garbage_bytes)
            .fold(space.available_bytes, u64::saturating_add);
        space.available_bytes = free_bytes.saturating_sub(space.deficit_bytes);
        Ok(space)
    }
}

impl SegmentUsage {
    pub fn get_garbage_bytes(&self) -> u64 {
        self.written_bytes.saturating_sub(self.live_bytes)
    }

    pub fn has_live_share_up_to(&self, share: f64) -> bool {
        self.live_bytes as f64 <= self.written_bytes as f64 * share
    }
}

impl Space {
    /// The bytes that clients can add without touching a reserve.
    pub fn get_usable_bytes(&self, storage_node_count: usize) -> u64 {
        // The rebuild reserve is this node's share of the data of two lost nodes. It grows with
        // each byte that is added.
        let survivor_count = storage_node_count.saturating_sub(2).clamp(4, 40) as u64;
        let rebuild_reserve = self.stored_bytes.saturating_mul(2) / survivor_count;
        let reserve = rebuild_reserve.saturating_add(self.write_reserve_bytes);
        self.available_bytes.saturating_sub(reserve) / (survivor_count + 2) * survivor_count
    }

    /// The usable bytes of an empty disk.
    pub fn get_usable_capacity(&self, storage_node_count: usize) -> u64 {
        let empty = Self { available_bytes: self.log_capacity_bytes, stored_bytes: 0, ..*self };
        empty.get_usable_bytes(storage_node_count)
    }
}
