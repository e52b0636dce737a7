//! Continues a drain for which `lsm-tree` finds no compaction. See journal/store-reclamation.md.
//!
//! It merges a table only with up to 50 of the next level, which must contain its key range, and
//! it tries only one level. The tombstones of large values are so few that one table of them spans
//! more. On a nearly full disk, a table that spans more than the free space is too wide as well.

use std::io;

use lsm_tree::AbstractTree;
use lsm_tree::compaction::{Leveled, MoveDown};

use super::engine::Engine;

const LAST_LEVEL: u8 = 6;
/// A drain always prefers this level, so the tables that remain in it are the wide ones.
const WIDE_LEVEL: u8 = LAST_LEVEL - 1;
/// The mean number of tables in the last level that a part spans, if the disk has space for them.
/// At least two thirds of the parts then span less than 50.
const TARGET_SPAN: u64 = 16;
/// A merge should take at most this share of the free space.
const MERGE_SPACE_DIVISOR: u64 = 4;
/// No division gives a merge of less than one table and the two that it overlaps.
const MIN_MERGE_TABLE_COUNT: u64 = 3;

impl Engine {
    pub fn is_merge_too_large(&self, strategy: &Leveled) -> io::Result<bool> {
        Ok(self.measure_merge(strategy) > self.get_max_merge_bytes()?)
    }

    fn get_max_merge_bytes(&self) -> io::Result<u64> {
        let share_bytes = self.measure_disk_space()?.available_bytes / MERGE_SPACE_DIVISOR;
        Ok(share_bytes.max(MIN_MERGE_TABLE_COUNT * self.get_table_bytes()))
    }

    /// Moves each upper level down until the next has tables. The leveled strategy asserts that.
    pub fn close_level_gaps(&self) -> io::Result<()> {
        let levels = self.list_upper_levels().into_iter().rev();
        for (level, target_level) in levels.zip((1..=WIDE_LEVEL).rev()) {
            if level != target_level {
                self.compact_tables(MoveDown(level, target_level))?;
            }
        }
        Ok(())
    }

    /// Merges level 0 and the first two upper levels. Returns false if there is no second one, or
    /// the disk lacks the space. No other compaction may run.
    pub fn merge_first_levels(&self) -> io::Result<bool> {
        let [first, second, ..] = self.list_upper_levels()[..] else { return Ok(false) };
        let byte_count = [0, first, second].map(|level| self.measure_level(level)).iter().sum();
        if !self.can_rewrite(byte_count)? {
            return Ok(false);
        }
        // No level exceeds this table size, so the strategy can choose only level 0, as a whole.
        let merge_level_0 = || {
            let table_bytes = 2 * self.get_view().get_disk_bytes();
            let strategy = Leveled::default().with_l0_threshold(1);
            self.compact_tables(strategy.with_table_target_size(table_bytes))
        };
        // A moved level counts as the newest run, so level 0 must be empty and stay so.
        let flush_guard = self.flush_lock.lock();
        while self.measure_level(0) > 0 && merge_level_0()? {}
        if self.measure_level(0) > 0 {
            return Ok(false);
        }
        self.compact_tables(MoveDown(first, 0))?;
        drop(flush_guard);
        merge_level_0()
    }

    /// Rewrites the wide tables and level 0 as smaller tables. Returns false if there are none,
    /// another level is between them, or the disk lacks the space. No other compaction may run.
    pub fn divide_wide_tables(&self) -> io::Result<bool> {
        let upper_bytes = self.get_view().get_upper_level_bytes();
        if self.list_upper_levels() != [WIDE_LEVEL] || !self.can_rewrite(upper_bytes)? {
            return Ok(false);
        }
        let span_bytes =
            (TARGET_SPAN * self.get_table_bytes()).min(self.get_max_merge_bytes()? / 2);
        let part_bytes = u128::from(upper_bytes) * u128::from(span_bytes)
            / u128::from(self.measure_level(LAST_LEVEL).max(1));
        let part_bytes = part_bytes.clamp(1, self.get_table_bytes().into()) as u64;

        // Only a merge of level 0 has no limit. It is chosen if the level after level 1 is empty.
        self.flush_all_keys()?;
        self.compact_tables(MoveDown(WIDE_LEVEL, 1))?;
        let strategy = Leveled::default().with_l0_threshold(0).with_table_target_size(part_bytes);
        let result = self.compact_tables(strategy);
        self.close_level_gaps().and(result)
    }

    fn can_rewrite(&self, byte_count: u64) -> io::Result<bool> {
        Ok(byte_count <= self.measure_disk_space()?.available_bytes / 2)
    }

    /// Those between level 0 and the last one that have tables.
    fn list_upper_levels(&self) -> Vec<u8> {
        (1..LAST_LEVEL).filter(|level| self.measure_level(*level) > 0).collect()
    }

    fn measure_level(&self, level: u8) -> u64 {
        self.tree.current_version().level(level.into()).map_or(0, |level| level.size())
    }
}
