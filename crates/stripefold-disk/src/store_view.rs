//! Reads that take none of fjall's locks.
//!
//! Each of fjall's own reads locks the list of memtables and tables. A flush or a compaction holds
//! that lock while it syncs and removes files. See journal/key-value-store.md.

use std::io;
use std::ops::Bound;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use fjall::{Database, Keyspace};
use lsm_tree::table::filter::standard_bloom::Builder as BloomFilter;
use lsm_tree::{AbstractTree, InternalValue, Memtable, SeqNo, Table, TableId, Tree};
use rustc_hash::FxHashMap;
use stripefold_platform::{KeyValueReader, ScanVisitor};

use crate::store::convert_error;
use crate::table_reader::{ReadMode, TableReader};

type Found = lsm_tree::Result<Option<InternalValue>>;
type KeyRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);
type Items = Box<dyn Iterator<Item = lsm_tree::Result<InternalValue>>>;
type PointReader = dyn Fn(&[u8], ReadMode) -> Found + Send + Sync;
type RangeReader = dyn Fn(KeyRange<'_>) -> Items + Send + Sync;

/// The store between two writes. It keeps its memtables and tables, whatever fjall does with them.
pub(crate) struct StoreView {
    /// Greater than the sequence number of every visible write.
    sequence_number: SeqNo,
    /// The newest memtables, newest first and without a gap.
    memtables: Vec<Arc<Memtable>>,
    /// False if an older memtable was not flushed yet. fjall exposes only the active memtable.
    has_all_memtables: bool,
    table_version_id: u64,
    table_readers: Arc<FxHashMap<TableId, Arc<TableReader>>>,
    // Closures hold the two kinds of version, whose types fjall does not export.
    find_in_tables: Box<PointReader>,
    iterate_range: Box<RangeReader>,
}

impl StoreView {
    /// No write may run during the call.
    pub fn capture(database: &Database, keyspace: &Keyspace, previous: Option<&Self>) -> Self {
        let (tree, sequence_number) = (&keyspace.tree, database.seqno());
        // In this order, each older memtable is either counted or part of `table_version`.
        let (full_version, sealed_count) = loop {
            let version = tree.get_version_history_lock().latest_version();
            let sealed_count = tree.sealed_memtable_count();
            // A write can cause one rotation, after which the count would include the active memtable.
            if tree.active_memtable().id() == version.active_memtable.id() {
                break (version, sealed_count);
            }
        };
        let table_version = tree.current_version();

        let mut memtables = vec![full_version.active_memtable.clone()];
        for memtable in previous.iter().flat_map(|view| &view.memtables) {
            let expected_id = memtables[0].id().checked_sub(memtables.len() as u64);
            if memtables.len() <= sealed_count && Some(memtable.id()) == expected_id {
                memtables.push(memtable.clone());
            }
        }
        let table_readers = match previous {
            Some(view) if view.table_version_id == table_version.id() => view.table_readers.clone(),
            _ => {
                let create_entry = |table: &Table| {
                    let reader = previous.and_then(|view| view.table_readers.get(&table.id()));
                    let create_reader = || Arc::new(TableReader::new(tree, table));
                    (table.id(), reader.cloned().unwrap_or_else(create_reader))
                };
                Arc::new(table_version.iter_tables().map(create_entry).collect())
            }
        };
        let (table_version_id, readers) = (table_version.id(), table_readers.clone());
        let find_in_tables = move |key: &[u8], mode| {
            let key_hash = BloomFilter::get_hash(key);
            let runs = table_version.iter_levels().flat_map(|level| level.iter());
            let find_item = |table: &Table| readers[&table.id()].find_item(key, key_hash, mode);
            let mut tables = runs.filter_map(|run| run.get_for_key(key));
            tables.find_map(|table| find_item(table).transpose()).transpose()
        };
        let iterate_range = move |range: KeyRange<'_>| -> Items {
            let version = full_version.clone();
            Box::new(Tree::create_internal_range::<&[u8], _>(
                version,
                &range,
                sequence_number,
                None,
            ))
        };
        Self {
            sequence_number,
            has_all_memtables: memtables.len() > sealed_count,
            memtables,
            table_version_id,
            table_readers,
            find_in_tables: Box::new(find_in_tables),
            iterate_range: Box::new(iterate_range),
        }
    }

    fn find_value(&self, key: &[u8], mode: ReadMode) -> lsm_tree::Result<Option<Bytes>> {
        let item = match self
            .memtables
            .iter()
            .find_map(|memtable| memtable.get(key, self.sequence_number))
        {
            Some(item) => Some(item),
            None if self.has_all_memtables => (self.find_in_tables)(key, mode)?,
            // Slower, because a range uses no filters.
            None => (self.iterate_range)((Bound::Included(key), Bound::Included(key)))
                .next()
                .transpose()?,
        };
        Ok(item.filter(|item| !item.is_tombstone()).map(|item| Bytes::from_owner(item.value)))
    }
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
        for item in (self.iterate_range)((Bound::Included(start), Bound::Excluded(end))) {
            let item = item.map_err(convert_error)?;
            if visitor(&item.key.user_key, &item.value).is_break() {
                break;
            }
        }
        Ok(())
    }
}
