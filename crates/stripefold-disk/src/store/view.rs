//! Reads that take none of `lsm-tree`'s locks.
//!
//! Each of its own reads locks the list of memtables and tables. A flush or a compaction holds
//! that lock while it syncs and removes files. See journal/key-value-store.md.

use std::io;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use lsm_tree::table::filter::standard_bloom::Builder as BloomFilter;
use lsm_tree::{AbstractTree, AnyTree, SeqNo, Slice, Table, TableId};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_platform::{KeyValueReader, ScanVisitor};

use super::engine::Backlog;
use super::memtable::Memtable;
use super::table_reader::{ReadMode, SearchKey, TableReader};
use super::tree::{Change, Item, StoreKey, convert_error, is_user_key};

const GARBAGE_SAMPLE_COUNT: u64 = 256;

/// The table that has a key's newest version, or `None` for a memtable, and its value.
type Found<'a> = lsm_tree::Result<Option<(Option<&'a Arc<TableReader>>, Option<Slice>)>>;
type Items<'a> = Box<dyn Iterator<Item = lsm_tree::Result<Item>> + 'a>;

/// The store between two writes. It keeps its memtables and tables, whatever happens to the tree.
#[derive(Clone)]
pub struct StoreView {
    /// That of the last visible write.
    pub sequence_number: SeqNo,
    sources: Arc<Sources>,
}

#[derive(Clone, Default)]
struct Sources {
    /// Newest first.
    memtables: Vec<Arc<Memtable>>,
    /// Newest first. The tables of a run are disjoint and in ascending order.
    runs: Vec<Vec<Arc<TableReader>>>,
    version_id: u64,
    first_level_run_count: usize,
    disk_bytes: u64,
    last_level_bytes: u64,
}

pub struct ViewPublisher {
    view: RwLock<StoreView>,
    /// Its lock serializes the changes of the view's sources.
    tables: Mutex<OpenTables>,
    /// Dropping sources frees memtables and removes tables, which is too slow for a reader.
    retired: Mutex<Vec<Arc<Sources>>>,
}

/// The tables of all views.
type OpenTables = FxHashMap<TableId, Weak<TableReader>>;

impl Sources {
    fn capture_tables(&mut self, tree: &AnyTree, tables: &mut OpenTables) {
        let version = tree.current_version();
        tables.retain(|_, reader| reader.strong_count() > 0);
        let mut open_table = |table: &Table| {
            let entry = tables.entry(table.id()).or_default();
            let reader = entry.upgrade().unwrap_or_else(|| Arc::new(TableReader::new(tree, table)));
            *entry = Arc::downgrade(&reader);
            reader
        };
        let runs = version.iter_levels().flat_map(|level| level.iter());
        self.runs = runs.map(|run| run.iter().map(&mut open_table).collect()).collect();
        self.version_id = version.id();
        self.first_level_run_count = version.l0().run_count();
        self.disk_bytes = version.iter_tables().map(|table| table.metadata.file_size).sum();
        self.last_level_bytes = version.iter_levels().last().map_or(0, |level| level.size());
    }

    /// Yields the tables of each run from the first that ends at or after `key`.
    fn seek_runs(&self, key: &StoreKey) -> impl Iterator<Item = &[Arc<TableReader>]> {
        self.runs.iter().map(|run| &run[run.partition_point(|table| table.last_key < *key)..])
    }

    fn find_in_tables(&self, search: &SearchKey, mode: ReadMode) -> Found<'_> {
        let tables = self.seek_runs(&search.key).filter_map(<[_]>::first);
        for table in tables.filter(|table| table.first_key <= search.key) {
            if let Some(value) = table.find_value(search, mode)? {
                return Ok(Some((Some(table), value)));
            }
        }
        Ok(None)
    }
}

fn build_search_key(bytes: &[u8]) -> SearchKey<'_> {
    SearchKey { bytes, key: StoreKey::new(bytes), filter_hash: BloomFilter::get_hash(bytes) }
}

/// Yields the newest version of each key. `sources` are ordered from the newest.
fn merge_sources<'a>(
    sources: impl Iterator<Item = Items<'a>>,
) -> impl Iterator<Item = lsm_tree::Result<Item>> {
    // An error has no key, and so precedes all items.
    fn get_rank((index, item): &(usize, lsm_tree::Result<Item>)) -> (Option<&[u8]>, usize) {
        (item.as_ref().ok().map(|(key, _)| &**key), *index)
    }
    let sources = sources.enumerate().map(|(index, items)| items.map(move |item| (index, item)));
    let items = sources.kmerge_by(|left, right| get_rank(left) < get_rank(right));
    let mut previous_key = None;
    items
        .map(|(_, item)| item)
        .filter_ok(move |(key, _)| previous_key.replace(key.clone()).as_ref() != Some(key))
}

impl ViewPublisher {
    pub fn new(tree: &AnyTree) -> Self {
        let mut tables = OpenTables::default();
        let mut sources = Sources { memtables: vec![Arc::default()], ..Sources::default() };
        sources.capture_tables(tree, &mut tables);
        let view = StoreView { sequence_number: 0, sources: Arc::new(sources) };
        Self { view: RwLock::new(view), tables: Mutex::new(tables), retired: Mutex::default() }
    }

    pub fn get_view(&self) -> StoreView {
        self.view.read().clone()
    }

    /// Makes all of `changes` visible at once. Calls must not overlap each other or a rotation.
    pub fn insert_changes(&self, changes: impl IntoIterator<Item = Change>) {
        let view = self.get_view();
        view.sources.memtables[0].insert_changes(view.sequence_number + 1, changes);
        self.view.write().sequence_number += 1;
    }

    pub fn rotate_memtable(&self) {
        let _tables = self.tables.lock();
        self.change_sources(|sources| sources.memtables.insert(0, Arc::default()));
    }

    /// Removes the oldest `memtable_count` memtables, whose tables must have been published.
    pub fn remove_memtables(&self, memtable_count: usize) {
        let _tables = self.tables.lock();
        self.change_sources(|Sources { memtables, .. }| {
            memtables.truncate(memtables.len() - memtable_count)
        });
    }

    /// Returns false if the tables have not changed.
    pub fn publish_tables(&self, tree: &AnyTree) -> bool {
        let mut tables = self.tables.lock();
        let has_changed = tree.current_version().id() != self.get_view().sources.version_id;
        if has_changed {
            self.change_sources(|sources| sources.capture_tables(tree, &mut tables));
        }
        has_changed
    }

    /// The caller holds the lock of `tables`.
    fn change_sources(&self, change: impl FnOnce(&mut Sources)) {
        let mut sources = Sources::clone(&self.get_view().sources);
        change(&mut sources);
        let previous = std::mem::replace(&mut self.view.write().sources, Arc::new(sources));
        self.retired.lock().push(previous);
    }

    pub fn release_retired(&self) {
        let is_unused = |sources: &mut Arc<Sources>| Arc::strong_count(sources) == 1;
        let unused: Vec<_> = self.retired.lock().extract_if(.., is_unused).collect();
        drop(unused);
    }

    pub fn list_used_table_ids(&self) -> FxHashSet<TableId> {
        let tables = self.tables.lock();
        tables.iter().filter(|(_, reader)| reader.strong_count() > 0).map(|(id, _)| *id).collect()
    }
}

impl Drop for ViewPublisher {
    /// A snapshot that outlives the store must not remove a file of the next store at its path.
    fn drop(&mut self) {
        self.release_retired();
        self.tables.lock().values().filter_map(Weak::upgrade).for_each(|table| table.keep_file());
    }
}

impl StoreView {
    pub fn measure_active_memtable(&self) -> u64 {
        self.sources.memtables[0].get_size()
    }

    /// Yields the net changes of the sealed memtables in ascending order.
    pub fn merge_sealed_memtables(&self) -> impl Iterator<Item = io::Result<Item>> {
        let sources = self.sources.memtables[1..].iter().map(|memtable| -> Items {
            Box::new(memtable.iterate_items(&StoreKey::new(&[]), SeqNo::MAX).map(Ok))
        });
        merge_sources(sources).map(|item| item.map_err(convert_error))
    }

    pub fn verify_key_ranges(&self) {
        self.sources.runs.iter().flatten().for_each(|table| table.verify_key_range());
    }

    pub fn get_backlog(&self) -> Backlog {
        let memtable_count = self.sources.memtables.len() - 1;
        Backlog { memtable_count, run_count: self.sources.first_level_run_count }
    }

    pub fn measure_sealed_memtables(&self) -> u64 {
        self.sources.memtables[1..].iter().map(|memtable| memtable.get_size()).sum()
    }

    /// The size of the tables.
    pub fn get_disk_bytes(&self) -> u64 {
        self.sources.disk_bytes
    }

    /// The size of the tables above the last level.
    pub fn get_upper_level_bytes(&self) -> u64 {
        self.sources.disk_bytes.saturating_sub(self.sources.last_level_bytes)
    }

    pub fn get_from_tables(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        let item = self.sources.find_in_tables(&build_search_key(key), ReadMode::Blocking);
        extract_value(item).map_err(convert_error)
    }

    /// Samples the tables at equal distances, and counts the items that no read can return.
    pub fn estimate_garbage_fraction(&self) -> io::Result<f64> {
        let distance = self.sources.disk_bytes.div_ceil(GARBAGE_SAMPLE_COUNT);
        let (mut offset, mut garbage_count) = (distance / 2, 0);
        for table in self.sources.runs.iter().flatten() {
            while offset < table.get_disk_bytes() {
                let key = table.sample_key(offset).map_err(convert_error)?;
                let item = self.find_item(&key, ReadMode::Blocking).map_err(convert_error)?;
                let is_live =
                    matches!(item, Some((Some(newest), Some(_))) if Arc::ptr_eq(newest, table));
                garbage_count += u64::from(!is_live);
                offset += distance;
            }
            offset -= table.get_disk_bytes();
        }
        Ok(garbage_count as f64 / GARBAGE_SAMPLE_COUNT as f64)
    }

    /// Verifies the oldest table that was not verified within `period`. Returns the bytes read.
    pub fn verify_due_table(&self, period: Duration) -> io::Result<u64> {
        let mut tables = self.sources.runs.iter().rev().flatten();
        let Some(table) = tables.find(|table| !table.is_verified_within(period)) else {
            return Ok(0);
        };
        table.verify_file().map_err(convert_error)?;
        Ok(table.get_disk_bytes())
    }

    fn find_item(&self, key: &[u8], mode: ReadMode) -> Found<'_> {
        let (search, mut memtables) = (build_search_key(key), self.sources.memtables.iter());
        match memtables.find_map(|memtable| memtable.find_value(&search.key, self.sequence_number))
        {
            Some(value) => Ok(Some((None, value))),
            None => self.sources.find_in_tables(&search, mode),
        }
    }

    fn find_value(&self, key: &[u8], mode: ReadMode) -> lsm_tree::Result<Option<Bytes>> {
        if is_user_key(key) { extract_value(self.find_item(key, mode)) } else { Ok(None) }
    }
}

fn extract_value(item: Found) -> lsm_tree::Result<Option<Bytes>> {
    Ok(item?.and_then(|(_, value)| value).map(Bytes::from_owner))
}

impl KeyValueReader for StoreView {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.find_value(key, ReadMode::Blocking).map_err(convert_error)
    }

    fn try_get(&self, key: &[u8], may_start_read: bool) -> io::Result<Poll<Option<Bytes>>> {
        let mode = if may_start_read { ReadMode::NonBlocking } else { ReadMode::BlockCacheOnly };
        match self.find_value(key, mode) {
            Err(lsm_tree::Error::Io(error)) if error.kind() == io::ErrorKind::WouldBlock => {
                Ok(Poll::Pending)
            }
            result => result.map(Poll::Ready).map_err(convert_error),
        }
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: ScanVisitor<'_>) -> io::Result<()> {
        if start >= end {
            return Ok(());
        }
        let (start, end_key) = (&build_search_key(start), &StoreKey::new(end));
        let memtables = self.sources.memtables.iter().map(|memtable| -> Items {
            Box::new(memtable.iterate_items(&start.key, self.sequence_number).map(Ok))
        });
        let runs = self.sources.seek_runs(&start.key).map(|tables| -> Items {
            let tables = tables.iter().take_while(|table| table.first_key < *end_key);
            Box::new(tables.flat_map(|table| table.iterate_items(start)))
        });
        for item in merge_sources(memtables.chain(runs)) {
            match item.map_err(convert_error)? {
                (key, _) if *key >= *end => break,
                (key, Some(value)) if is_user_key(&key) && visitor(&key, &value).is_break() => {
                    break;
                }
                _ => {}
            }
        }
        Ok(())
    }
}
