//! The write path, and the state that it shares with the background threads.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use lsm_tree::compaction::{Choice, CompactionStrategy};
use lsm_tree::{AbstractTree, AnyTree};
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
use stripefold_platform::{DiskSpace, WriteBatch, record_damage_time};
use stripefold_protocol::{decode, is_disk_full};

use super::journal::{Journal, get_runtime, run_operation};
use super::tree::{self, GARBAGE_WATERMARK, POSITION_KEY, TREE_DIRECTORY, convert_error};
use super::view::{StoreView, ViewPublisher};
use crate::system_disk::measure_space;
use crate::{LogPosition, Segments};

/// `lsm-tree` merges at most 50 tables of the output level at once.
const MAX_COMPACTION_TABLE_COUNT: u64 = 64;
/// Writes wait at this backlog of background work. Bulk writes wait earlier.
const WRITE_LIMIT: Backlog = Backlog { memtable_count: 3, run_count: 30 };
const BULK_WRITE_LIMIT: Backlog = Backlog { memtable_count: 2, run_count: 16 };
/// While space is short, the upper levels hold at most this share of the tables, or one table.
const UPPER_LEVEL_DIVISOR: u64 = 16;
/// The upper levels of a small store hold at most this share of the disk. A drain can have to rewrite
/// them at once, in whatever space another program has left.
const UPPER_LEVEL_CAPACITY_DIVISOR: u64 = 16;
/// The longest sleep of a thread that waits for a change.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub struct Backlog {
    /// Those that wait for their flush.
    pub memtable_count: usize,
    /// In level 0.
    pub run_count: usize,
}

#[derive(Clone, Copy)]
pub enum Job {
    Flush,
    Compaction,
}

pub struct Engine {
    pub tree: AnyTree,
    pub views: ViewPublisher,
    pub memtable_bytes: u64,
    /// Its lock serializes writes.
    pub journal: Mutex<Journal>,
    /// Serializes flushes.
    pub flush_lock: Mutex<()>,
    segments: Segments,
    tree_path: PathBuf,
    /// Shared while tables are written, and exclusive while the remains of a failure are removed.
    table_writes: RwLock<()>,
    /// Whether the last attempt of each [`Job`] found the disk full.
    pub is_disk_full: [AtomicBool; 2],
    /// Whether the last attempt to drain the upper levels made no progress. That admits writes, which can
    /// be deletions, but only for one table: the space can return, and level 0 must not outgrow it.
    pub is_drain_stalled: AtomicBool,
    failure: OnceLock<(ErrorKind, String)>,
    change_count: Mutex<u64>,
    changed: Condvar,
}

impl Engine {
    pub fn open(path: &Path, memtable_bytes: u64) -> io::Result<Self> {
        // Fails while the store is open: the tree would remove the output of a running compaction.
        drop(crate::SystemDisk::lock(path)?);
        let tree_path = path.join(TREE_DIRECTORY);
        let (tree, _) = tree::open_tree(&tree_path)?;
        let views = ViewPublisher::new(&tree);
        let replay_batch = |batch| views.insert_changes(batch);
        let journal = Journal::open(path, read_flushed_position(&views.get_view())?, replay_batch)?;
        Ok(Self {
            tree,
            views,
            memtable_bytes,
            segments: journal.get_segments().clone(),
            journal: Mutex::new(journal),
            flush_lock: Mutex::default(),
            tree_path,
            table_writes: RwLock::default(),
            is_disk_full: Default::default(),
            is_drain_stalled: AtomicBool::default(),
            failure: OnceLock::new(),
            change_count: Mutex::default(),
            changed: Condvar::new(),
        })
    }

    pub fn get_view(&self) -> StoreView {
        self.views.get_view()
    }

    pub fn get_table_bytes(&self) -> u64 {
        2 * self.memtable_bytes
    }

    pub fn get_reserve_bytes(&self) -> u64 {
        let compaction_bytes = MAX_COMPACTION_TABLE_COUNT * self.get_table_bytes();
        // Each memtable has a journal segment, and then a table.
        let flush_bytes = 2 * (WRITE_LIMIT.memtable_count as u64 + 1) * self.memtable_bytes;
        self.get_view().get_disk_bytes().min(compaction_bytes) + flush_bytes
    }

    pub fn measure_disk_space(&self) -> io::Result<DiskSpace> {
        measure_space(&self.tree_path).map_err(convert_error)
    }

    /// True if the upper levels are too large for the disk or for its free space. A store that
    /// exceeds a single compaction is exempt: it would stall its writes for many of them.
    pub fn needs_drain(&self) -> io::Result<bool> {
        let (view, table_bytes) = (self.get_view(), self.get_table_bytes());
        let disk_bytes = view.get_disk_bytes();
        let upper_bytes = view.get_upper_level_bytes() + view.measure_sealed_memtables();
        if disk_bytes > MAX_COMPACTION_TABLE_COUNT * table_bytes
            || upper_bytes <= table_bytes.max(disk_bytes / UPPER_LEVEL_DIVISOR)
        {
            return Ok(false);
        }
        let space = self.measure_disk_space()?;
        Ok(space.available_bytes < self.get_reserve_bytes()
            || upper_bytes > space.capacity_bytes / UPPER_LEVEL_CAPACITY_DIVISOR)
    }

    pub fn write_batch(&self, batch: WriteBatch) -> io::Result<()> {
        batch.iter().try_for_each(|(key, _)| tree::check_key(key))?;
        let mut journal = self.lock_journal()?;
        journal.append_batch(&batch)?;
        self.views.insert_changes(batch);
        if self.get_view().measure_active_memtable() >= self.memtable_bytes {
            // The batch has succeeded. If the error persists, the next one gets it.
            let _ = self.rotate_memtable(&mut journal);
            self.is_drain_stalled.store(false, Ordering::Relaxed);
        }
        Ok(())
    }

    pub fn ingest_batch(&self, mut batch: WriteBatch) -> io::Result<()> {
        batch.iter().try_for_each(|(key, _)| tree::check_key(key))?;
        batch.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        batch.dedup_by(|left, right| left.0 == right.0);
        let mut journal = self.lock_journal()?;
        // The tables must be newer than all earlier batches, and a crash must keep a prefix of them.
        self.rotate_memtable(&mut journal)?;
        self.flush_memtables()?;
        let _flush_guard = self.flush_lock.lock();
        self.change_tables(|| tree::ingest_changes(&self.tree, batch.into_iter().map(Ok)))?;
        self.is_drain_stalled.store(false, Ordering::Relaxed);
        // A new sequence number makes the next estimate of the garbage due.
        self.views.insert_changes([]);
        Ok(())
    }

    /// Drops the tables that are within `start..end`.
    pub fn drop_tables(&self, start: &[u8], end: &[u8]) -> io::Result<()> {
        let (start, end) = (start.max(&[0, 0]), end.min(tree::END_KEY));
        let drop_range = || {
            self.tree.drop_range(start..end)?;
            // The tree would keep its previous version, with the tables, until the next flush.
            self.tree.get_version_history_lock().maintenance(&self.tree_path, GARBAGE_WATERMARK)
        };
        self.change_tables(|| drop_range().map_err(convert_error))
    }

    pub fn sync_journal(&self) -> io::Result<()> {
        self.check_failure()?;
        self.journal.lock().sync()
    }

    pub fn wait_for_bulk_write(&self) -> io::Result<()> {
        self.wait_for_backlog(BULK_WRITE_LIMIT)
    }

    fn lock_journal(&self) -> io::Result<MutexGuard<'_, Journal>> {
        self.wait_for_backlog(WRITE_LIMIT)?;
        Ok(self.journal.lock())
    }

    fn wait_for_backlog(&self, limit: Backlog) -> io::Result<()> {
        loop {
            let change_count = self.get_change_count();
            self.check_failure()?;
            let backlog = self.get_view().get_backlog();
            let job = match backlog {
                _ if backlog.memtable_count >= limit.memtable_count => Job::Flush,
                _ if backlog.run_count >= limit.run_count => Job::Compaction,
                _ if !self.needs_drain()? => return Ok(()),
                _ if backlog.memtable_count > 0 => Job::Flush,
                _ if self.is_drain_stalled.load(Ordering::Relaxed) => return Ok(()),
                _ => {
                    self.wait_for_change(change_count);
                    continue;
                }
            };
            if self.is_disk_full[job as usize].load(Ordering::Relaxed) {
                return Err(ErrorKind::StorageFull.into());
            }
            self.wait_for_change(change_count);
        }
    }

    /// Hands the active memtable to the flush thread, unless it is empty.
    pub fn rotate_memtable(&self, journal: &mut Journal) -> io::Result<()> {
        if self.get_view().measure_active_memtable() == 0 {
            return Ok(());
        }
        journal.start_segment()?;
        let position = tree::encode_position(journal.get_end());
        let change = (Bytes::from_static(POSITION_KEY), Some(position));
        self.views.insert_changes([change]);
        self.views.rotate_memtable();
        self.announce_change();
        Ok(())
    }

    /// Flushes the sealed memtables, and removes the journal segments that the tables cover.
    pub fn flush_memtables(&self) -> io::Result<()> {
        let (_flush_guard, view) = (self.flush_lock.lock(), self.get_view());
        if let memtable_count @ 1.. = view.get_backlog().memtable_count {
            self.change_tables(|| tree::ingest_changes(&self.tree, view.merge_sealed_memtables()))?;
            self.views.remove_memtables(memtable_count);
            self.announce_change();
        }
        let numbers = self.segments.list_numbers();
        if numbers.len() > 1 {
            let position = read_flushed_position(&self.get_view())?;
            for number in numbers.into_iter().filter(|number| *number < position.segment) {
                run_operation(self.segments.remove_segment(number))?;
            }
        }
        Ok(())
    }

    /// Adds a run to level 0 whose key range spans every table.
    pub fn flush_all_keys(&self) -> io::Result<()> {
        let mut journal = self.journal.lock();
        let change = (Bytes::from_static(tree::END_KEY), Some(Bytes::new()));
        self.views.insert_changes([change]);
        self.rotate_memtable(&mut journal)?;
        drop(journal);
        self.flush_memtables()
    }

    /// One flush replaces both the journal and the manifest.
    pub fn scrub_files(&self) -> io::Result<()> {
        self.check_failure()?;
        for number in self.segments.list_numbers() {
            run_operation(async { self.segments.scrub_segment(number) })?;
        }
        if self.is_manifest_damaged()? || self.segments.has_damage() {
            self.flush_all_keys()?;
        }
        Ok(())
    }

    fn is_manifest_damaged(&self) -> io::Result<bool> {
        let version_id = self.tree.current_version().id();
        let error = match tree::verify_manifest(&self.tree_path) {
            Ok(id) if id == version_id => return Ok(false),
            Ok(id) => tree::describe_damage(format!("manifest v{id} is not v{version_id}")),
            Err(error) if error.kind() == ErrorKind::InvalidData => error,
            Err(error) => return Err(error),
        };
        // A concurrent change of the tables has written a new manifest.
        let is_damaged = self.tree.current_version().id() == version_id;
        if is_damaged {
            record_damage_time(&get_runtime());
            tracing::warn!(path = %self.tree_path.display(), %error, "replacing a damaged manifest");
        }
        Ok(is_damaged)
    }

    /// The size of the tables that `strategy` would rewrite.
    pub fn measure_merge(&self, strategy: &impl CompactionStrategy) -> u64 {
        let version = self.tree.current_version();
        let choice = strategy.choose(&version, self.tree.tree_config(), &Default::default());
        let Choice::Merge(input) = choice else { return 0 };
        let tables = version.iter_tables().filter(|table| input.table_ids.contains(&table.id()));
        tables.map(|table| table.metadata.file_size).sum()
    }

    /// Returns false if `strategy` found nothing to do.
    pub fn compact_tables(&self, strategy: impl CompactionStrategy + 'static) -> io::Result<bool> {
        let (tree, version_id) = (&self.tree, self.tree.current_version().id());
        self.get_view().verify_key_ranges();
        let compact = || tree.compact(Arc::new(strategy), GARBAGE_WATERMARK).map_err(convert_error);
        self.change_tables(compact)?;
        Ok(tree.current_version().id() != version_id)
    }

    /// Runs `change` and publishes its result. Any error but a full disk ends the store's use.
    pub fn change_tables(&self, change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.check_failure()?;
        let guard = self.table_writes.read();
        let result = change();
        let has_changed = self.views.publish_tables(&self.tree);
        drop(guard);
        if has_changed {
            self.announce_change();
        }
        let Err(error) = result else { return Ok(()) };
        if !is_disk_full(&error) {
            self.fail(error);
        } else if let Err(error) = self.remove_partial_tables() {
            self.fail(error);
        }
        self.check_failure().and(Err(ErrorKind::StorageFull.into()))
    }

    /// `lsm-tree` leaves the output of a failed operation on the disk.
    fn remove_partial_tables(&self) -> io::Result<()> {
        let _guard = self.table_writes.write();
        if tree::verify_manifest(&self.tree_path)? != self.tree.current_version().id() {
            return Err(io::Error::other("the disk was full while the manifest was synced"));
        }
        let used_ids = self.views.list_used_table_ids();
        for entry in fs::read_dir(self.tree_path.join("tables"))? {
            let entry = entry?;
            let id = entry.file_name().to_str().and_then(|name| name.parse().ok());
            if id.is_some_and(|id| !used_ids.contains(&id)) {
                // The release of a view can remove the same file.
                let _ = fs::remove_file(entry.path());
            }
        }
        Ok(())
    }

    /// Makes all further operations fail with `error`, and ends the background threads.
    pub fn fail(&self, error: io::Error) {
        let _ = self.failure.set((error.kind(), error.to_string()));
        self.announce_change();
    }

    pub fn check_failure(&self) -> io::Result<()> {
        self.failure.get().map_or(Ok(()), |(kind, message)| Err(io::Error::new(*kind, &**message)))
    }

    pub fn get_change_count(&self) -> u64 {
        *self.change_count.lock()
    }

    fn announce_change(&self) {
        *self.change_count.lock() += 1;
        self.changed.notify_all();
    }

    /// Returns when the memtables or tables have changed since `change_count`, or after a timeout.
    pub fn wait_for_change(&self, change_count: u64) {
        let is_unchanged = |count: &mut u64| *count == change_count;
        self.changed.wait_while_for(&mut self.change_count.lock(), is_unchanged, POLL_INTERVAL);
    }
}

fn read_flushed_position(view: &StoreView) -> io::Result<LogPosition> {
    let position = view.get_from_tables(POSITION_KEY)?.and_then(|value| decode(&value).ok());
    position.ok_or_else(|| tree::describe_damage("the tables have no journal position"))
}
