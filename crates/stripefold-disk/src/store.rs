//! [`KeyValueStore`] on fjall.

use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::task::Poll;
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use fjall::config::PartitioningPolicy;
use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;
use stripefold_platform::{KeyValueReader, KeyValueStore, ScanVisitor, WriteBatch};

use crate::store_view::StoreView;

const CACHE_BYTES: u64 = 256 << 20;
const MEMTABLE_BYTES: u64 = 32 << 20;
/// Bounds the replay at start.
const JOURNAL_BYTES: u64 = 128 << 20;
const WORKER_THREAD_COUNT: usize = 2;
const OPEN_TABLE_LIMIT: usize = 256;
/// fjall halts all writes at 30 runs in level 0, and at 4 memtables that wait for their flush.
const MAX_BULK_RUN_COUNT: usize = 8;
const MAX_BULK_MEMTABLE_COUNT: usize = 1;
/// Bounds a wait for background work. Only a flush starts a compaction, so writes must not stop.
const POLL_COUNT: usize = 200;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RETIRED_VIEW_LIMIT: usize = 4;
/// How long the release of a view waits for the reads that use it.
const RELEASE_DELAY: Duration = Duration::from_millis(20);

pub(crate) struct FjallStore {
    database: Database,
    keyspace: Keyspace,
    /// The state after the last write.
    view: RwLock<Arc<StoreView>>,
    /// Serializes writes. Sends replaced views to the thread that drops them.
    retired_views: Mutex<mpsc::SyncSender<Arc<StoreView>>>,
    /// Dropped after `retired_views`, which ends the thread.
    _release_thread: ReleaseThread,
}

/// A late release could remove a table of a new store with the same path.
struct ReleaseThread(Option<JoinHandle<()>>);

impl Drop for ReleaseThread {
    fn drop(&mut self) {
        drop(self.0.take().map(JoinHandle::join));
    }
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
        // Reads are slower while the view lacks a recovered memtable.
        wait_until(|| keyspace.sealed_memtable_count() == 0);
        let view = RwLock::new(Arc::new(StoreView::capture(&database, &keyspace, None)));
        let (sender, receiver) = mpsc::sync_channel(RETIRED_VIEW_LIMIT);
        let builder = std::thread::Builder::new().name("store-release".to_owned());
        let _release_thread = ReleaseThread(Some(builder.spawn(|| release_views(receiver))?));
        Ok(Self { database, keyspace, view, retired_views: Mutex::new(sender), _release_thread })
    }

    fn get_view(&self) -> Arc<StoreView> {
        self.view.read().clone()
    }
}

/// Also returns after `POLL_COUNT` intervals.
fn wait_until(is_ready: impl Fn() -> bool) {
    for _ in (0..POLL_COUNT).take_while(|_| !is_ready()) {
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// The last reference to a view frees memtables and removes tables, which takes up to 100 ms each.
fn release_views(views: mpsc::Receiver<Arc<StoreView>>) {
    for view in views {
        if Arc::strong_count(&view) > 1 {
            std::thread::sleep(RELEASE_DELAY);
        }
    }
}

impl KeyValueReader for FjallStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.get_view().get(key)
    }

    fn try_get(&self, key: &[u8], may_start_read: bool) -> io::Result<Poll<Option<Bytes>>> {
        self.get_view().try_get(key, may_start_read)
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: ScanVisitor<'_>) -> io::Result<()> {
        self.get_view().scan(start, end, visitor)
    }
}

impl KeyValueStore for FjallStore {
    fn write(&self, batch: WriteBatch) -> io::Result<()> {
        let mut transaction = self.database.batch();
        for (key, value) in batch {
            match value {
                Some(value) => transaction.insert(&self.keyspace, &*key, &*value),
                None => transaction.remove(&self.keyspace, &*key),
            }
        }
        let retired_views = self.retired_views.lock();
        transaction.commit().map_err(convert_error)?;
        let view = StoreView::capture(&self.database, &self.keyspace, Some(&self.get_view()));
        let retired_view = std::mem::replace(&mut *self.view.write(), Arc::new(view));
        // If the queue is full, the view is dropped here.
        drop(retired_views.try_send(retired_view));
        Ok(())
    }

    fn write_bulk(&self, batch: WriteBatch) -> io::Result<()> {
        let tree = &self.keyspace.tree;
        wait_until(|| {
            tree.l0_run_count() <= MAX_BULK_RUN_COUNT
                && tree.sealed_memtable_count() <= MAX_BULK_MEMTABLE_COUNT
        });
        self.write(batch)
    }

    fn sync(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async { self.database.persist(PersistMode::SyncData).map_err(convert_error) })
    }

    fn create_snapshot(&self) -> Arc<dyn KeyValueReader> {
        self.get_view()
    }
}

/// Damaged content has the kind `InvalidData`. fjall reports some damage with unrelated codes, such
/// as `EINVAL` for a seek to a corrupt offset, so only the errors of the environment are listed.
pub(crate) fn convert_error(error: impl Into<fjall::Error>) -> io::Error {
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
    match error.into() {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error))
            if Errno::from_io_error(&error)
                .is_some_and(|code| ENVIRONMENT_ERRORS.contains(&code)) =>
        {
            error
        }
        error @ (fjall::Error::Locked | fjall::Error::Poisoned) => io::Error::other(error),
        error => io::Error::new(io::ErrorKind::InvalidData, error),
    }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use super::*;

    #[test]
    fn reads_do_not_wait_for_a_flush() {
        let directory = tempfile::tempdir().unwrap();
        let store = Arc::new(FjallStore::open(directory.path()).unwrap());
        store.write(vec![("key".into(), Some("value".into()))]).unwrap();
        let _version_lock = store.keyspace.tree.get_version_history_lock();
        let (reader, (sender, receiver)) = (store.clone(), mpsc::channel());
        std::thread::spawn(move || {
            reader.scan(b"a", b"z", &mut |_, _| ControlFlow::Continue(())).unwrap();
            sender.send(reader.get(b"key").unwrap())
        });
        assert_eq!(receiver.recv_timeout(Duration::from_secs(20)).unwrap().unwrap(), "value");
    }

    #[test]
    fn views_see_sealed_and_flushed_memtables() {
        let directory = tempfile::tempdir().unwrap();
        let store = FjallStore::open(directory.path()).unwrap();
        let (tree, mut expected, mut views) =
            (&store.keyspace.tree, [const { None }; 7], Vec::new());
        for step in 0..60_u8 {
            let (key, value) = (step % 7, (step % 3 > 0).then(|| Bytes::from(vec![step])));
            if step % 11 == 0 {
                // No view has this memtable as its active one, as after a very large batch.
                tree.rotate_memtable();
                store.keyspace.insert([6], [step]).unwrap();
                expected[6] = Some(vec![step].into());
                tree.rotate_memtable();
            }
            expected[usize::from(key)] = value.clone();
            store.write(vec![(vec![key].into(), value)]).unwrap();
            views.push((store.create_snapshot(), expected.clone()));
            // Four sealed memtables would halt the writes.
            match step % 3 {
                0 => drop(tree.rotate_memtable()),
                1 => tree.flush_active_memtable(0).unwrap(),
                _ if step % 2 == 0 => store.keyspace.major_compact().unwrap(),
                _ => {}
            }
        }
        for (view, expected) in views {
            assert_eq!([0, 1, 2, 3, 4, 5, 6].map(|key| view.get(&[key]).unwrap()), expected);
        }
    }

    #[test]
    fn point_reads_match_in_every_table_layout() {
        const KEY_COUNT: u32 = 20_000;
        // The target directory, because /tmp can be in memory.
        let directory = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap());
        let directory = directory.unwrap();
        let build_pair = |number: u32, version: u32| {
            let value = (number % 5 != version).then(|| format!("{number} {version:099}").into());
            (Bytes::copy_from_slice(&(2 * number).to_be_bytes()), value)
        };
        let store = FjallStore::open(directory.path()).unwrap();
        // Version 0 is in a partitioned table, and version 1 in an unpartitioned one above it.
        store.write((0..KEY_COUNT).map(|number| build_pair(number, 0)).collect()).unwrap();
        store.keyspace.rotate_memtable_and_wait().unwrap();
        store.keyspace.major_compact().unwrap();
        let changes = (0..KEY_COUNT).step_by(3).map(|number| build_pair(number, 1));
        store.write(changes.collect()).unwrap();
        store.keyspace.rotate_memtable_and_wait().unwrap();
        store.write(vec![("last".into(), None)]).unwrap();
        let version = store.keyspace.tree.current_version();
        let partitioned = version.iter_tables().map(|table| table.regions.index.is_some());
        assert_eq!(Vec::from_iter(partitioned), [false, true]);
        for table in version.iter_tables() {
            let file = std::fs::File::open(&*table.path).unwrap();
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
        assert_eq!(store.try_get(&build_pair(1, 0).0, false).unwrap(), Poll::Pending);
        let get_value = |key: &[u8]| match store.try_get(key, true).unwrap() {
            Poll::Ready(value) => value,
            Poll::Pending => {
                let value = store.get(key).unwrap();
                assert_eq!(store.try_get(key, false).unwrap(), Poll::Ready(value.clone()));
                value
            }
        };
        for number in 0..KEY_COUNT {
            let (key, expected) = build_pair(number, u32::from(number % 3 == 0));
            assert_eq!(get_value(&key), expected, "key {number}");
            assert_eq!(get_value(&(2 * number + 1).to_be_bytes()), None);
        }
    }

    #[test]
    fn resource_limits_are_not_damage() {
        let is_damage = |code: Errno| {
            convert_error(fjall::Error::Io(code.into())).kind() == io::ErrorKind::InvalidData
        };
        assert_eq!([Errno::AGAIN, Errno::FBIG, Errno::INVAL].map(is_damage), [false, false, true]);
    }
}
