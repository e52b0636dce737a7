//! Reads that take none of fjall's locks.
//!
//! Each of fjall's own reads locks the list of memtables and tables. A flush or a compaction holds
//! that lock while it syncs and removes files. See journal/key-value-store.md.

use std::io;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use fjall::{Database, Keyspace};
use lsm_tree::table::filter::standard_bloom::Builder as BloomFilter;
use lsm_tree::{AbstractTree, InternalValue, Memtable, SeqNo, Tree};
use stripefold_platform::{KeyValueReader, ScanVisitor};

use crate::store::convert_error;

type Found = lsm_tree::Result<Option<InternalValue>>;
type KeyRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);
type Items = Box<dyn Iterator<Item = lsm_tree::Result<InternalValue>>>;
type PointReader = dyn Fn(&[u8]) -> Found + Send + Sync;
type RangeReader = dyn Fn(KeyRange<'_>) -> Items + Send + Sync;

/// The store between two writes. It keeps its memtables and tables, whatever fjall does with them.
pub(crate) struct StoreView {
    /// Greater than the sequence number of every visible write.
    sequence_number: SeqNo,
    /// The newest memtables, newest first and without a gap.
    memtables: Vec<Arc<Memtable>>,
    /// False if an older memtable was not flushed yet. fjall exposes only the active memtable.
    has_all_memtables: bool,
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
        let find_in_tables = move |key: &[u8]| {
            let key_hash = BloomFilter::get_hash(key);
            let runs = table_version.iter_levels().flat_map(|level| level.iter());
            let mut tables = runs.filter_map(|run| run.get_for_key(key));
            tables.find_map(|table| table.get(key, SeqNo::MAX, key_hash).transpose()).transpose()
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
            find_in_tables: Box::new(find_in_tables),
            iterate_range: Box::new(iterate_range),
        }
    }

    fn find_item(&self, key: &[u8]) -> Found {
        match self.memtables.iter().find_map(|memtable| memtable.get(key, self.sequence_number)) {
            Some(item) => Ok(Some(item)),
            None if self.has_all_memtables => (self.find_in_tables)(key),
            // Slower, because a range uses no filters.
            None => (self.iterate_range)((Bound::Included(key), Bound::Included(key)))
                .next()
                .transpose(),
        }
    }
}

impl KeyValueReader for StoreView {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        let item = self.find_item(key).map_err(convert_error)?;
        Ok(item.filter(|item| !item.is_tombstone()).map(|item| Bytes::from_owner(item.value)))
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
