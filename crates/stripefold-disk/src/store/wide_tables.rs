//! Divides tables that `lsm-tree` cannot take to the last level.
//!
//! It merges a table only with up to 50 of the next level. The tombstones of large values are so few
//! that one table of them spans more, and their space would never return. On a nearly
//! full disk, the same holds for a table that spans more than the free space.

use std::io;

use lsm_tree::AbstractTree;
use lsm_tree::compaction::{Leveled, MoveDown, PullDown};

use super::engine::{Engine, MAX_COMPACTION_TABLE_COUNT};
use super::tree::{GARBAGE_WATERMARK, convert_error};

/// A merge of all tables delays the other compactions, and thereby writes.
const MAX_FULL_MERGE_BYTES: u64 = 256 << 20;
const LAST_LEVEL: u8 = 6;
/// The mean number of tables in the last level that a part spans, if the disk has space for them.
const TARGET_SPAN: u64 = 16;

impl Engine {
    /// For a tree in which a reclamation has found nothing to compact.
    pub fn measure_wide_tables(&self) -> u64 {
        self.measure_level(LAST_LEVEL - 1)
    }

    /// Rewrites the tables above the last level as smaller ones. Returns false if they are too many
    /// for one compaction. No other compaction may run.
    pub fn divide_wide_tables(&self) -> io::Result<bool> {
        let upper_bytes = self.get_view().get_upper_level_bytes();
        let available_bytes = self.measure_disk_space()?.available_bytes;
        let max_bytes =
            (MAX_COMPACTION_TABLE_COUNT * self.get_table_bytes()).min(available_bytes / 2);
        if upper_bytes > max_bytes {
            return Ok(false);
        }
        let span_bytes = (TARGET_SPAN * self.get_table_bytes()).min(available_bytes / 4);
        let part_bytes = u128::from(upper_bytes) * u128::from(span_bytes)
            / u128::from(self.measure_level(LAST_LEVEL).max(1));
        let part_bytes = part_bytes.clamp(1, self.get_table_bytes().into()) as u64;

        // Only a merge of level 0 has no limit. It is chosen if the level after level 1 is empty.
        self.collect_upper_levels()?;
        self.compact_tables(MoveDown(LAST_LEVEL - 1, 1))?;
        self.flush_all_keys()?;
        let strategy = Leveled::default().with_l0_threshold(0).with_table_target_size(part_bytes);
        self.compact_tables(strategy)?;
        self.collect_upper_levels()?;
        Ok(true)
    }

    /// For garbage that no smaller step reaches. Does nothing if the tree is too large.
    pub fn merge_all_tables(&self) -> io::Result<()> {
        let max_bytes = MAX_FULL_MERGE_BYTES.min(self.measure_disk_space()?.available_bytes / 4);
        if self.get_view().get_disk_bytes() > max_bytes {
            return Ok(());
        }
        let merge = || self.tree.major_compact(self.get_table_bytes(), GARBAGE_WATERMARK);
        self.change_tables(|| merge().map_err(convert_error))
    }

    fn measure_level(&self, level: u8) -> u64 {
        self.tree.current_version().level(level.into()).map_or(0, |level| level.size())
    }

    /// Leaves the levels between level 0 and the second last one empty.
    fn collect_upper_levels(&self) -> io::Result<()> {
        let target = LAST_LEVEL - 1;
        for level in (1..target).rev().filter(|level| self.measure_level(*level) > 0) {
            match self.measure_level(target) {
                0 => self.compact_tables(MoveDown(level, target))?,
                _ => self.compact_tables(PullDown(level, target))?,
            };
            self.views.release_retired();
        }
        Ok(())
    }
}
