//! [`KeyValueStore`] on fjall.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use fjall::config::PartitioningPolicy;
use fjall::{
    AbstractTree, Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable, Snapshot,
};
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;
use stripefold_platform::{KeyValueReader, KeyValueStore, ScanVisitor, WriteBatch};

const CACHE_BYTES: u64 = 256 << 20;
const MEMTABLE_BYTES: u64 = 32 << 20;
/// Bounds the replay at start.
const JOURNAL_BYTES: u64 = 128 << 20;
const WORKER_THREAD_COUNT: usize = 2;
const OPEN_TABLE_LIMIT: usize = 256;

pub(crate) struct FjallStore {
    database: Database,
    keyspace: Keyspace,
    /// The memtables that fjall still uses. fjall does not export their type.
    memtables: Mutex<Vec<Arc<dyn Send + Sync>>>,
    /// Shared by writes and exclusive in `create_snapshot`. The end of a flush or a compaction makes
    /// fjall publish the sequence number of a batch that it is still inserting.
    snapshot_lock: RwLock<()>,
}

struct FjallSnapshot {
    snapshot: Snapshot,
    keyspace: Keyspace,
}

impl FjallStore {
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let database = Database::builder(path)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .max_cached_files(Some(OPEN_TABLE_LIMIT))
            .worker_threads(WORKER_THREAD_COUNT)
            .manual_journal_persist(true)
            .open()
            .map_err(convert_error)?;
        // Whole filter and index blocks do not fit into the cache once the store is large, and every
        // miss would read megabytes. See journal/key-value-store.md.
        let create_options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
                .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        };
        let keyspace = database.keyspace("default", create_options).map_err(convert_error)?;
        Ok(Self {
            database,
            keyspace,
            memtables: Mutex::default(),
            snapshot_lock: RwLock::default(),
        })
    }

    /// fjall drops a flushed memtable under a lock that every read needs, which stalls reads for
    /// 100 ms or more. Holding the last reference moves that work to another thread.
    fn retain_active_memtable(&self) {
        let active: Arc<dyn Send + Sync> = self.keyspace.tree.active_memtable();
        let mut memtables = self.memtables.lock();
        if memtables.last().is_some_and(|last| Arc::ptr_eq(last, &active)) {
            return;
        }
        memtables.push(active);
        let unused: Vec<_> =
            memtables.extract_if(.., |table| Arc::strong_count(table) == 1).collect();
        // If the thread cannot start, the memtables are dropped here.
        drop(std::thread::Builder::new().spawn(move || drop(unused)));
    }

    fn open_snapshot(&self) -> FjallSnapshot {
        FjallSnapshot { snapshot: self.database.snapshot(), keyspace: self.keyspace.clone() }
    }
}

impl KeyValueReader for FjallStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.keyspace.get(key).map_err(convert_error)?.map(Bytes::from_owner))
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: ScanVisitor<'_>) -> io::Result<()> {
        self.open_snapshot().scan(start, end, visitor)
    }
}

impl KeyValueStore for FjallStore {
    fn write(&self, batch: WriteBatch) -> io::Result<()> {
        self.retain_active_memtable();
        let mut transaction = self.database.batch();
        for (key, value) in batch {
            match value {
                Some(value) => transaction.insert(&self.keyspace, &*key, &*value),
                None => transaction.remove(&self.keyspace, &*key),
            }
        }
        let _guard = self.snapshot_lock.read();
        transaction.commit().map_err(convert_error)
    }

    fn sync(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async { self.database.persist(PersistMode::SyncData).map_err(convert_error) })
    }

    fn create_snapshot(&self) -> Box<dyn KeyValueReader> {
        let _guard = self.snapshot_lock.write();
        Box::new(self.open_snapshot())
    }
}

impl KeyValueReader for FjallSnapshot {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.snapshot.get(&self.keyspace, key).map_err(convert_error)?.map(Bytes::from_owner))
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: ScanVisitor<'_>) -> io::Result<()> {
        if start >= end {
            return Ok(());
        }
        for item in self.snapshot.range(&self.keyspace, start..end) {
            let (key, value) = item.into_inner().map_err(convert_error)?;
            if visitor(&key, &value).is_break() {
                break;
            }
        }
        Ok(())
    }
}

/// Damaged content has the kind `InvalidData`. fjall reports some damage with unrelated codes, such
/// as `EINVAL` for a seek to a corrupt offset, so only the errors of the environment are listed.
fn convert_error(error: fjall::Error) -> io::Error {
    const ENVIRONMENT_ERRORS: [Errno; 11] = [
        Errno::IO,
        Errno::NOSPC,
        Errno::DQUOT,
        Errno::ROFS,
        Errno::ACCESS,
        Errno::PERM,
        Errno::MFILE,
        Errno::NFILE,
        Errno::NOMEM,
        Errno::AGAIN,
        Errno::FBIG,
    ];
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error))
            if Errno::from_io_error(&error)
                .is_some_and(|code| ENVIRONMENT_ERRORS.contains(&code)) =>
        {
            error
        }
        fjall::Error::Locked | fjall::Error::Poisoned => io::Error::other(error),
        _ => io::Error::new(io::ErrorKind::InvalidData, error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resource_limits_are_not_damage() {
        let is_damage = |code: Errno| {
            convert_error(fjall::Error::Io(code.into())).kind() == io::ErrorKind::InvalidData
        };
        assert_eq!([Errno::AGAIN, Errno::FBIG, Errno::INVAL].map(is_damage), [false, false, true]);
    }
}
