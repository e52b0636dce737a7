//! A node's data directory.
//!
//! All methods can block. The futures of the `sync` methods block while they are polled, so they
//! belong in a task from [`crate::Runtime::spawn_thread`]; they are futures so that the simulator
//! can let time pass and crash the process before they complete.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use futures::future::BoxFuture;

/// A flat directory of files and key-value stores.
pub trait Disk: Send + Sync + 'static {
    /// Creates the file if it is absent.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// For reads of what the device holds, whatever the page cache has. Does not create the file.
    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// In ascending order.
    fn list_files(&self) -> io::Result<Vec<String>>;
    fn rename_file(&self, source: &str, target: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes creations, renames and removals durable.
    fn sync_directory(&self) -> BoxFuture<'_, io::Result<()>>;
    /// Creates the store if it is absent. An unknown version fails with `Unsupported`.
    fn open_store(&self, name: &str) -> io::Result<Arc<dyn KeyValueStore>>;
    /// Includes stores whose creation or removal was interrupted.
    fn list_stores(&self) -> io::Result<Vec<String>>;
    /// The store must not be open.
    fn remove_store(&self, name: &str) -> io::Result<()>;
    fn get_space(&self) -> io::Result<DiskSpace>;
    /// True if the device reports that it is a hard disk.
    fn is_rotating(&self) -> bool {
        false
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub capacity_bytes: u64,
    pub available_bytes: u64,
}

/// After a crash, any part of the writes since the last sync can be missing.
pub trait DiskFile: Send + Sync + 'static {
    /// Fails with `UnexpectedEof` if the file ends within the range.
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes>;
    /// Does not block. Returns `None` unless the whole range is in the page cache.
    fn read_cached_at(&self, _offset: u64, _length: usize) -> Option<Bytes> {
        None
    }
    /// Starts to load exactly this range, so that its read causes no readahead and is not interrupted.
    fn prefetch_range(&self, _offset: u64, _length: usize) {}
    fn write_at(&self, offset: u64, buffers: &[Bytes]) -> io::Result<()>;
    /// Reserves space and grows the file to at least `length`.
    fn allocate(&self, length: u64) -> io::Result<()>;
    fn truncate(&self, length: u64) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    /// After a failure the unsynced writes can be lost even if a later sync succeeds.
    fn sync(&self) -> BoxFuture<'_, io::Result<()>>;
}

/// Receives keys and values in ascending key order until it returns `Break`.
pub type ScanVisitor<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>;

pub trait KeyValueReader: Send + Sync {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>>;
    /// Like `get`, but `Pending` if it would wait for the disk. Nothing signals the end of a read
    /// that it starts. Without `may_start_read` it does not use the page cache either.
    fn try_get(&self, key: &[u8], _may_start_read: bool) -> io::Result<Poll<Option<Bytes>>> {
        self.get(key).map(Poll::Ready)
    }
    /// Visits the keys in `start..end`.
    fn scan(&self, start: &[u8], end: &[u8], visitor: ScanVisitor<'_>) -> io::Result<()>;
}

/// Distinct keys with their new values. `None` deletes the key.
pub type WriteBatch = Vec<(Bytes, Option<Bytes>)>;

/// An ordered store. A crash keeps a prefix of the batches that includes all synced ones.
///
/// Errors have the kind `InvalidData` for damage. After `StorageFull` nothing of the batch is
/// applied, and the store remains usable. Keys are greater than `[0]` and less than `[0xff; 32]`.
pub trait KeyValueStore: KeyValueReader + 'static {
    /// Atomic, also in a crash, and visible on return.
    fn write(&self, batch: WriteBatch) -> io::Result<()>;
    fn sync(&self) -> BoxFuture<'_, io::Result<()>>;
    fn create_snapshot(&self) -> Arc<dyn KeyValueReader>;

    /// Like `write`, but first lets a backlog of the store's background work shrink, so that a
    /// long series of batches does not halt the other writes. Fastest with batches of about 32 MiB.
    fn write_bulk(&self, batch: WriteBatch) -> io::Result<()> {
        self.write(batch)
    }

    /// Not atomic: until it has returned and is synced, keys in `start..end` can have earlier values.
    fn delete_range(&self, start: &[u8], end: &[u8]) -> io::Result<()> {
        delete_keys_in_range(self, start, end)
    }

    /// Verifies the files that only the next opening would read, and rewrites damaged ones from
    /// memory. After `StorageFull` the damage remains.
    fn scrub_files(&self) -> io::Result<()> {
        Ok(())
    }

    /// The size of the store's tables, deleted data included.
    fn get_disk_bytes(&self) -> u64 {
        0
    }

    /// The free disk space that the store needs to accept deletions and to return their space.
    fn get_reserve_bytes(&self) -> u64 {
        0
    }
}

/// Deletes the keys in `start..end` one by one.
pub fn delete_keys_in_range<S: KeyValueStore + ?Sized>(
    store: &S,
    start: &[u8],
    end: &[u8],
) -> io::Result<()> {
    const BATCH_LENGTH: usize = 4096;
    let mut start = Bytes::copy_from_slice(start);
    loop {
        let mut batch = WriteBatch::new();
        store.scan(&start, end, &mut |key, _| {
            batch.push((Bytes::copy_from_slice(key), None));
            if batch.len() < BATCH_LENGTH {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        })?;
        let Some((last_key, _)) = batch.last() else { return Ok(()) };
        start = last_key.clone();
        store.write_bulk(batch)?;
    }
}
