//! Reads that take none of `lsm-tree`'s locks.
//!
//! Each of its own reads locks the list of memtables and tables. A flush or a compaction holds
//! that lock while it syncs and removes files. See journal/key-value-store.md.

use std::io;
use std::ops::Bound;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use lsm_tree::table::filter::standard_bloom::Builder as BloomFilter;
use lsm_tree::{AbstractTree, AnyTree, InternalValue, Memtable, SeqNo, Table, TableId, Tree};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_platform::{KeyValueReader, ScanVisitor};

use super::engine::Backlog;
use super::table_reader::{ReadMode, TableReader};
use super::tree::{convert_error, is_user_key};

const GARBAGE_SAMPLE_COUNT: u64 = 256;

type Found = lsm_tree::Result<Option<InternalValue>>;
type KeyRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);
type Items = Box<dyn Iterator<Item = lsm_tree::Result<InternalValue>>>;
type RangeReader = dyn Fn(KeyRange<'_>, SeqNo) -> Items + Send + Sync;

/// The store between two writes. It keeps its memtables and tables, whatever happens to the tree.
#[derive(Clone)]
pub struct StoreView {
    /// Greater than the sequence number of every visible write.
    pub sequence_number: SeqNo,
    sources: Arc<Sources>,
}

struct Sources {
    /// Newest first.
    memtables: Vec<Arc<Memtable>>,
    /// Newest first. The tables of a run are disjoint and in ascending order.
    runs: Vec<Vec<Arc<TableReader>>>,
    version_id: u64,
    first_level_run_count: usize,
    disk_bytes: u64,
    last_level_bytes: u64,
    /// A closure, because `lsm-tree` does not export the type of its versions.
    iterate_range: Box<RangeReader>,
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
    /// `memtables` are those of the previous sources. No rotation may run during the call.
    fn capture(tree: &AnyTree, memtables: &[Arc<Memtable>], tables: &mut OpenTables) -> Self {
        let (sealed_count, version, full_version) = loop {
            let version = tree.current_version();
            let sealed_count = tree.sealed_memtable_count();
            let full_version = tree.get_version_history_lock().latest_version();
            if tree.current_version().id() == version.id() {
                break (sealed_count, version, full_version);
            }
        };
        let mut memtables = memtables.to_vec();
        memtables.insert(0, full_version.active_memtable.clone());
        memtables.dedup_by_key(|memtable| memtable.id());
        memtables.truncate(sealed_count + 1);
        tables.retain(|_, reader| reader.strong_count() > 0);
        let mut open_table = |table: &Table| {
            let entry = tables.entry(table.id()).or_default();
            let reader = entry.upgrade().unwrap_or_else(|| Arc::new(TableReader::new(tree, table)));
            *entry = Arc::downgrade(&reader);
            reader
        };
        let runs = version.iter_levels().flat_map(|level| level.iter());
        Self {
            memtables,
            runs: runs.map(|run| run.iter().map(&mut open_table).collect()).collect(),
            version_id: version.id(),
            first_level_run_count: version.l0().run_count(),
            disk_bytes: version.iter_tables().map(|table| table.metadata.file_size).sum(),
            last_level_bytes: version.iter_levels().last().map_or(0, |level| level.size()),
            iterate_range: Box::new(move |range, sequence_number| {
                let version = full_version.clone();
                let create_range = Tree::create_internal_range::<&[u8], _>;
                Box::new(create_range(version, &range, sequence_number, None))
            }),
        }
    }

    fn find_in_tables(&self, key: &[u8], mode: ReadMode) -> Found {
        let key_hash = BloomFilter::get_hash(key);
        let mut tables = self.runs.iter().filter_map(|run| {
            let table = run.get(run.partition_point(|table| &**table.get_keys().max() < key))?;
            table.get_keys().contains_key(key).then_some(table)
        });
        tables.find_map(|table| table.find_item(key, key_hash, mode).transpose()).transpose()
    }
}

impl ViewPublisher {
    pub fn new(tree: &AnyTree) -> Self {
        let mut tables = OpenTables::default();
        let sources = Arc::new(Sources::capture(tree, &[], &mut tables));
        let view = StoreView { sequence_number: 0, sources };
        Self { view: RwLock::new(view), tables: Mutex::new(tables), retired: Mutex::default() }
    }

    pub fn get_view(&self) -> StoreView {
        self.view.read().clone()
    }

    /// Makes the writes below `sequence_number` visible.
    pub fn publish_writes(&self, sequence_number: SeqNo) {
        let mut view = self.view.write();
        view.sequence_number = view.sequence_number.max(sequence_number);
    }

    pub fn rotate_memtable(&self, tree: &AnyTree) {
        let mut tables = self.tables.lock();
        tree.rotate_memtable();
        self.replace_sources(tree, &mut tables);
    }

    /// Returns false if the tables have not changed.
    pub fn publish_tables(&self, tree: &AnyTree) -> bool {
        let mut tables = self.tables.lock();
        let has_changed = tree.current_version().id() != self.get_view().sources.version_id;
        if has_changed {
            self.replace_sources(tree, &mut tables);
        }
        has_changed
    }

    fn replace_sources(&self, tree: &AnyTree, tables: &mut OpenTables) {
        let sources = Sources::capture(tree, &self.get_view().sources.memtables, tables);
        // An ingestion becomes visible with its tables. It runs between two writes.
        let readers = sources.runs.iter().flatten();
        let sequence_number = readers.map(|table| table.get_last_sequence_number() + 1).max();
        let mut view = self.view.write();
        view.sequence_number = view.sequence_number.max(sequence_number.unwrap_or(0));
        self.retired.lock().push(std::mem::replace(&mut view.sources, Arc::new(sources)));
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
    pub fn get_memtable(&self) -> Arc<Memtable> {
        self.sources.memtables[0].clone()
    }

    pub fn get_backlog(&self) -> Backlog {
        let memtable_count = self.sources.memtables.len() - 1;
        Backlog { memtable_count, run_count: self.sources.first_level_run_count }
    }

    pub fn measure_sealed_memtables(&self) -> u64 {
        self.sources.memtables[1..].iter().map(|memtable| memtable.size()).sum()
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
        let item = self.sources.find_in_tables(key, ReadMode::Blocking);
        item.map(extract_value).map_err(convert_error)
    }

    /// Samples the tables at equal distances, and counts the items that no read can return.
    pub fn estimate_garbage_fraction(&self) -> io::Result<f64> {
        let distance = self.sources.disk_bytes.div_ceil(GARBAGE_SAMPLE_COUNT);
        let (mut offset, mut garbage_count) = (distance / 2, 0);
        for table in self.sources.runs.iter().flatten() {
            while offset < table.get_disk_bytes() {
                let (key, sequence_number) = table.sample_key(offset).map_err(convert_error)?;
                let item = self.find_item(&key, ReadMode::Blocking).map_err(convert_error)?;
                let is_live =
                    |item: InternalValue| item.key.seqno == sequence_number && !item.is_tombstone();
                garbage_count += u64::from(!item.is_some_and(is_live));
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

    fn find_item(&self, key: &[u8], mode: ReadMode) -> Found {
        let mut memtables = self.sources.memtables.iter();
        match memtables.find_map(|memtable| memtable.get(key, self.sequence_number)) {
            Some(item) => Ok(Some(item)),
            None => self.sources.find_in_tables(key, mode),
        }
    }

    fn find_value(&self, key: &[u8], mode: ReadMode) -> lsm_tree::Result<Option<Bytes>> {
        if is_user_key(key) { self.find_item(key, mode).map(extract_value) } else { Ok(None) }
    }
}

fn extract_value(item: Option<InternalValue>) -> Option<Bytes> {
    item.filter(|item| !item.is_tombstone()).map(|item| Bytes::from_owner(item.value))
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
        let range = (Bound::Included(start), Bound::Excluded(end));
        for item in (self.sources.iterate_range)(range, self.sequence_number) {
            let item = item.map_err(convert_error)?;
            let key = &item.key.user_key;
            if is_user_key(key) && visitor(key, &item.value).is_break() {
                break;
            }
        }
        Ok(())
    }
}
