//! [`KeyValueStore`] on `lsm-tree`, with a segment log as its journal.
//!
//! docs/design/storage.md describes its files.

mod blocks;
mod directory;
mod engine;
mod journal;
mod maintenance;
mod memtable;
mod table_reader;
#[cfg(test)]
mod tests;
mod tree;
mod version1;
mod view;
mod wide_tables;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::task::Poll;
use std::thread::JoinHandle;

use bytes::Bytes;
use futures::future::BoxFuture;
use stripefold_platform::{
    DiskSpace, KeyValueReader, KeyValueStore, ScanVisitor, WriteBatch, delete_keys_in_range,
};

pub(crate) use directory::{list_stores, remove_store};
use engine::{Engine, Job};

/// A smaller batch is not worth a table of its own and the flush that precedes it.
const MIN_INGESTION_BYTES: usize = 4 << 20;

/// On a small disk, the sizes of memtables, journal segments and tables shrink with the capacity.
pub(crate) fn choose_memtable_bytes(space: DiskSpace) -> u64 {
    (space.capacity_bytes / 128).clamp(256 << 10, 32 << 20)
}

pub(crate) struct LsmStore {
    engine: Arc<Engine>,
    threads: Vec<JoinHandle<()>>,
}

impl LsmStore {
    /// Creates the store if it is absent, and converts one of version 1.
    pub(crate) fn open(path: &Path, memtable_bytes: u64) -> io::Result<Self> {
        let open_engine =
            || directory::prepare_store(path).and_then(|()| Engine::open(path, memtable_bytes));
        let engine = open_engine().map_err(|error| {
            io::Error::new(error.kind(), format!("cannot open {}: {error}", path.display()))
        })?;
        let mut store = Self { engine: Arc::new(engine), threads: Vec::new() };
        for (name, job) in [("store-flush", Job::Flush), ("store-compact", Job::Compaction)] {
            let engine = store.engine.clone();
            let builder = std::thread::Builder::new().name(name.to_owned());
            store.threads.push(builder.spawn(move || maintenance::run_jobs(&engine, job))?);
        }
        Ok(store)
    }
}

impl Drop for LsmStore {
    fn drop(&mut self) {
        self.engine.fail(io::Error::other("the store is closed"));
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl KeyValueReader for LsmStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.engine.check_failure()?;
        self.engine.get_view().get(key)
    }

    fn try_get(&self, key: &[u8], may_start_read: bool) -> io::Result<Poll<Option<Bytes>>> {
        self.engine.check_failure()?;
        self.engine.get_view().try_get(key, may_start_read)
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: ScanVisitor<'_>) -> io::Result<()> {
        self.engine.check_failure()?;
        self.engine.get_view().scan(start, end, visitor)
    }
}

impl KeyValueStore for LsmStore {
    fn write(&self, batch: WriteBatch) -> io::Result<()> {
        self.engine.write_batch(batch)
    }

    fn sync(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async { self.engine.sync_journal() })
    }

    fn create_snapshot(&self) -> Arc<dyn KeyValueReader> {
        Arc::new(self.engine.get_view())
    }

    fn write_bulk(&self, batch: WriteBatch) -> io::Result<()> {
        self.engine.wait_for_bulk_write()?;
        match batch.iter().map(journal::measure_change).sum::<usize>() {
            MIN_INGESTION_BYTES.. => self.engine.ingest_batch(batch),
            _ => self.engine.write_batch(batch),
        }
    }

    fn delete_range(&self, start: &[u8], end: &[u8]) -> io::Result<()> {
        self.engine.drop_tables(start, end)?;
        delete_keys_in_range(self, start, end)
    }

    fn scrub_files(&self) -> io::Result<()> {
        self.engine.scrub_files()
    }

    fn get_disk_bytes(&self) -> u64 {
        self.engine.get_view().get_disk_bytes()
    }

    fn get_reserve_bytes(&self) -> u64 {
        self.engine.get_reserve_bytes()
    }
}
