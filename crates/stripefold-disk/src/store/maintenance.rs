//! The background threads: flushes, compactions, the return of deleted space, and the scrub.

use std::io;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use lsm_tree::SeqNo;
use lsm_tree::compaction::Leveled;
use stripefold_protocol::is_disk_full;

use super::engine::{Engine, Job};

/// The fractions of garbage in the tables at which a reclamation starts, and at which it ends.
const START_GARBAGE_FRACTION: f64 = 0.25;
const END_GARBAGE_FRACTION: f64 = 0.05;
/// With more runs in level 0, a reclamation yields to the normal compaction.
const MAX_RECLAMATION_RUN_COUNT: usize = 8;
/// Garbage is estimated each second, or once per this many bytes of tables and second.
const ESTIMATE_BYTES_PER_SECOND: u64 = 256 << 20;
const SCRUB_BYTES_PER_SECOND: u64 = 4 << 20;
const SCRUB_PERIOD: Duration = Duration::from_secs(24 * 3600);
const FULL_DISK_DELAY: Duration = Duration::from_millis(500);

/// Returns when the store has failed or is closed.
pub fn run_jobs(engine: &Engine, job: Job) {
    let now = Instant::now();
    let mut compactor = Compactor {
        engine,
        is_reclaiming: false,
        divided_sizes: None,
        estimated_state: None,
        next_estimate: now,
        next_scrub: now,
    };
    while engine.check_failure().is_ok() {
        let change_count = engine.get_change_count();
        engine.views.release_retired();
        let result = match job {
            Job::Flush => engine.flush_memtables(),
            Job::Compaction => compactor.run_step(),
        };
        let is_disk_full = result.as_ref().is_err_and(is_disk_full);
        engine.is_disk_full[job as usize].store(is_disk_full, Ordering::Relaxed);
        match result {
            Ok(()) => engine.wait_for_change(change_count),
            Err(_) if is_disk_full => std::thread::sleep(FULL_DISK_DELAY),
            Err(error) => engine.fail(error),
        }
    }
}

struct Compactor<'a> {
    engine: &'a Engine,
    is_reclaiming: bool,
    /// The sizes of the upper levels and of all tables at the last division since the estimate.
    divided_sizes: Option<(u64, u64)>,
    /// The sequence number, and whether space was low, at the last estimate.
    estimated_state: Option<(SeqNo, bool)>,
    next_estimate: Instant,
    next_scrub: Instant,
}

impl Compactor<'_> {
    fn run_step(&mut self) -> io::Result<()> {
        let normal = Leveled::default().with_table_target_size(self.engine.get_table_bytes());
        // Without room in any level but the last, each step takes tables towards that level.
        let draining = normal.clone().with_l0_threshold(0);
        // Before the drain, which can lack the space until the tombstones are flushed.
        self.plan_reclamation()?;
        if self.engine.needs_drain()? {
            let result = self.drain_levels(draining.clone());
            let has_progress = matches!(result, Ok(true));
            // A pending flush has yet to provide the input.
            let is_flushing = self.engine.get_view().get_backlog().memtable_count > 0;
            self.engine.is_drain_stalled.store(!has_progress && !is_flushing, Ordering::Relaxed);
            if result? {
                return Ok(());
            }
        } else {
            self.engine.is_drain_stalled.store(false, Ordering::Relaxed);
        }
        let is_behind = self.engine.get_view().get_backlog().run_count > MAX_RECLAMATION_RUN_COUNT;
        if self.is_reclaiming && !is_behind {
            let result = self.drain_levels(draining);
            self.is_reclaiming = matches!(result, Ok(true));
            if !self.is_reclaiming && self.engine.get_view().get_upper_level_bytes() > 0 {
                // The missing disk space can return without a write to the store.
                self.estimated_state = None;
            }
            return result.map(drop);
        }
        self.engine.close_level_gaps()?;
        match self.engine.compact_tables(normal) {
            Ok(true) => Ok(()),
            Ok(false) => self.scrub_table(),
            // Its steps are smaller.
            Err(error) if is_disk_full(&error) => match self.drain_levels(draining)? {
                true => Ok(()),
                false => Err(error),
            },
            Err(error) => Err(error),
        }
    }

    /// Takes one step towards the last level, or divides the tables for which that step is too large.
    /// Returns false if neither is possible.
    fn drain_levels(&mut self, strategy: Leveled) -> io::Result<bool> {
        self.engine.close_level_gaps()?;
        // A merge that fills the disk also fails the concurrent writes.
        if self.engine.is_merge_too_large(&strategy)? && self.divide_tables()? {
            return Ok(true);
        }
        match self.engine.compact_tables(strategy) {
            Ok(true) => Ok(true),
            Err(error) if !is_disk_full(&error) => Err(error),
            _ if self.divide_tables()? => Ok(true),
            result => result,
        }
    }

    /// Returns false once a division no longer helps.
    fn divide_tables(&mut self) -> io::Result<bool> {
        if self.engine.merge_first_levels()? {
            return Ok(true);
        }
        let upper_bytes = self.engine.get_view().get_upper_level_bytes();
        if upper_bytes == 0 {
            self.divided_sizes = None;
            return Ok(false);
        }
        let disk_bytes = self.engine.get_view().get_disk_bytes();
        let previous_sizes = self.divided_sizes.replace((upper_bytes, disk_bytes));
        let has_changed =
            previous_sizes.is_none_or(|(previous_upper_bytes, previous_disk_bytes)| {
                upper_bytes < previous_upper_bytes
                    || disk_bytes > previous_disk_bytes + self.engine.memtable_bytes / 2
            });
        Ok(has_changed && self.engine.divide_wide_tables()?)
    }

    /// A deletion frees space only when its tombstone meets the value. Leveled compaction alone
    /// would wait for enough further writes.
    fn plan_reclamation(&mut self) -> io::Result<()> {
        if Instant::now() < self.next_estimate {
            return Ok(());
        }
        let (engine, view) = (self.engine, self.engine.get_view());
        let disk_bytes = view.get_disk_bytes();
        let interval = Duration::from_secs((disk_bytes / ESTIMATE_BYTES_PER_SECOND).max(1));
        self.next_estimate = Instant::now() + interval;
        let is_space_low =
            engine.measure_disk_space()?.available_bytes < 2 * engine.get_reserve_bytes();
        let state = Some((view.sequence_number, is_space_low));
        if self.estimated_state == state {
            return Ok(());
        }
        let garbage_fraction = view.estimate_garbage_fraction()?;
        let garbage_bytes = (garbage_fraction * disk_bytes as f64) as u64;
        self.is_reclaiming = match (is_space_low, self.is_reclaiming) {
            (true, _) => garbage_bytes >= engine.memtable_bytes / 8,
            (false, true) => garbage_fraction >= END_GARBAGE_FRACTION,
            (false, false) => {
                garbage_fraction >= START_GARBAGE_FRACTION
                    && garbage_bytes >= engine.memtable_bytes / 2
            }
        };
        if self.is_reclaiming {
            self.divided_sizes = None;
            // The tombstones can still be in memory. If they cannot be flushed yet, the next
            // estimate tries again.
            if view.get_backlog().run_count > MAX_RECLAMATION_RUN_COUNT {
                return Ok(());
            }
            let rotated = engine.rotate_memtable(&mut engine.journal.lock());
            match rotated.and_then(|()| engine.flush_memtables()) {
                Err(error) if is_disk_full(&error) => return Ok(()),
                result => result?,
            }
        }
        self.estimated_state = state;
        Ok(())
    }

    /// Finds damage in tables that nothing reads, while the other replicas are still intact.
    fn scrub_table(&mut self) -> io::Result<()> {
        if Instant::now() >= self.next_scrub {
            let length = self.engine.get_view().verify_due_table(SCRUB_PERIOD)?;
            let delay = Duration::from_secs((length / SCRUB_BYTES_PER_SECOND).max(1));
            self.next_scrub = Instant::now() + delay;
        }
        Ok(())
    }
}
