//! A process's view of its disk. Every call fails once the process is dead.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{MappedMutexGuard, MutexGuard};
use rand::Rng;
use stripefold_platform::{
    Disk, DiskFile, DiskSpace, KeyValueReader, KeyValueStore, ScanVisitor, WriteBatch,
};

use super::file::{Change, File};
use super::store::Store;
use super::{DiskState, SimulatedDisk};
use crate::process::{Process, Sleep};

#[derive(Clone)]
pub(super) struct DiskHandle {
    pub disk: SimulatedDisk,
    pub process: Arc<Process>,
}

impl DiskHandle {
    fn lock_state(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        if !self.process.is_alive() {
            return Err(io::Error::other("the process has ended"));
        }
        let state = self.disk.state.lock();
        if state.is_failing { Err(create_device_error()) } else { Ok(state) }
    }

    /// Numbers a modifying operation, or crashes the process if that was scheduled.
    fn begin_operation(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.lock_state()?;
        state.operation_count += 1;
        let count = state.operation_count;
        if let Some((_, kind)) = state.scheduled_crash.take_if(|(number, _)| *number <= count) {
            drop(state);
            self.process.end_from_within(kind, None);
            return self.lock_state();
        }
        Ok(state)
    }

    /// Returns the number of the last operation that the sync covers, and whether it succeeds.
    async fn wait_for_sync(&self) -> io::Result<(u64, bool)> {
        let executor = &self.process.executor;
        let (operation_number, deadline, length) = {
            let mut state = self.begin_operation()?;
            let length = std::mem::take(&mut state.unsynced_bytes);
            let seconds = state.write_rate.map_or(0.0, |rate| length as f64 / rate as f64);
            let start = executor.now().max(state.stall_end) + Duration::from_secs_f64(seconds);
            (state.operation_count, start + executor.generate_duration(&state.sync_latency), length)
        };
        // These reads were outside of the thread pool.
        if let Some(delay) = self.disk.take_read_delay() {
            delay.await;
        }
        self.disk.run_transfer(None, length).await;
        Sleep::until(executor, deadline).await;
        let mut state = self.begin_operation()?;
        state.sync_count += 1;
        Ok((operation_number, !std::mem::take(&mut state.fails_next_sync)))
    }
}

/// Splits a long buffer that is nearly all zeros into a copy of its start and a static rest. Gigabytes of
/// fragments of zeros then need little memory.
fn share_zeros(buffer: &Bytes) -> Vec<Bytes> {
    static ZEROS: [u8; 2 << 20] = [0; 2 << 20];
    let head_length = buffer.len() / 64;
    match ZEROS.get(head_length..buffer.len()) {
        Some(zeros) if head_length >= 64 && buffer.ends_with(zeros) => {
            vec![Bytes::copy_from_slice(&buffer[..head_length]), Bytes::from_static(zeros)]
        }
        _ => vec![buffer.clone()],
    }
}

fn create_device_error() -> io::Error {
    io::Error::other("injected input/output error")
}

fn convert_sync_outcome(is_successful: bool) -> io::Result<()> {
    if is_successful { Ok(()) } else { Err(create_device_error()) }
}

impl DiskHandle {
    fn open_handle(&self, name: &str, is_uncached: bool) -> io::Result<Arc<dyn DiskFile>> {
        let existing_id = self.lock_state()?.image.directory.get(name).copied();
        let id = match existing_id {
            Some(id) => id,
            None if is_uncached => return Err(ErrorKind::NotFound.into()),
            None => {
                let mut state = self.begin_operation()?;
                let id = state.operation_count;
                state.image.files.insert(id, File::default());
                state.change_directory(|directory| directory.insert(name.to_owned(), id));
                id
            }
        };
        *self.lock_state()?.open_counts.entry(id).or_default() += 1;
        Ok(Arc::new(FileHandle { disk: self.clone(), id, is_uncached }))
    }
}

impl Disk for DiskHandle {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_handle(name, false)
    }

    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_handle(name, true)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.lock_state()?.image.directory.keys().cloned().collect())
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.begin_operation()?.change_directory(|directory| {
            let id = directory.remove(source).ok_or(ErrorKind::NotFound)?;
            directory.insert(target.to_owned(), id);
            Ok(())
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let id = self.begin_operation()?.change_directory(|directory| directory.remove(name));
        Ok(id.map(drop).ok_or(ErrorKind::NotFound)?)
    }

    fn sync_directory(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async {
            let (operation_number, is_successful) = self.wait_for_sync().await?;
            convert_sync_outcome(is_successful)?;
            self.lock_state()?.sync_directory_through(operation_number);
            Ok(())
        })
    }

    fn open_store(&self, name: &str) -> io::Result<Arc<dyn KeyValueStore>> {
        if let Some(code) = self.lock_state()?.open_store_error {
            return Err(io::Error::from_raw_os_error(code));
        }
        self.lock_state()?.image.stores.entry(name.to_owned()).or_default();
        let store = StoreHandle { disk: self.clone(), name: name.to_owned() };
        drop(store.lock_store()?);
        Ok(Arc::new(store))
    }

    fn list_stores(&self) -> io::Result<Vec<String>> {
        Ok(self.lock_state()?.image.stores.keys().cloned().collect())
    }

    fn remove_store(&self, name: &str) -> io::Result<()> {
        self.begin_operation()?.image.stores.remove(name);
        Ok(())
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        Ok(self.lock_state()?.get_space())
    }
}

struct FileHandle {
    /// Reads see only what is synced.
    is_uncached: bool,
    disk: DiskHandle,
    id: u64,
}

impl FileHandle {
    fn lock_file(&self) -> io::Result<MappedMutexGuard<'_, File>> {
        MutexGuard::try_map(self.disk.lock_state()?, |state| {
            let is_failing = state.failing_file_ids.contains(&self.id);
            state.image.files.get_mut(&self.id).filter(|_| !is_failing)
        })
        .map_err(|_| create_device_error())
    }

    /// Applies `changes`, which need the file to have at least `required_length`.
    fn apply_changes(
        &self,
        required_length: u64,
        changes: impl IntoIterator<Item = Change>,
    ) -> io::Result<()> {
        let growth = required_length.saturating_sub(self.get_length()?);
        let state = self.disk.begin_operation()?;
        if growth > 0 && growth > state.get_space().available_bytes {
            // A quota of the local file system has to be handled like a full disk.
            let kinds = [ErrorKind::StorageFull, ErrorKind::QuotaExceeded];
            return Err(kinds[state.operation_count as usize % kinds.len()].into());
        }
        let operation_number = state.operation_count;
        drop(state);
        let mut file = self.lock_file()?;
        changes.into_iter().for_each(|change| file.add_change(operation_number, change));
        Ok(())
    }
}

impl DiskFile for FileHandle {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let file = self.lock_file()?;
        let content = if self.is_uncached { &file.durable } else { &file.cached };
        if offset.saturating_add(length as u64) > content.length {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let bytes = content.read_range(offset, length);
        drop(file);
        let mut state = self.disk.lock_state()?;
        state.counters.read_count += 1;
        state.counters.read_bytes += length as u64;
        if let Some(rotation) = &mut state.rotation {
            rotation.pending_reads.push(((self.id, offset), length as u64));
        }
        Ok(bytes.into())
    }

    fn write_at(&self, offset: u64, buffers: &[Bytes]) -> io::Result<()> {
        let mut end = offset;
        let mut changes = Vec::with_capacity(buffers.len());
        for buffer in buffers.iter().filter(|buffer| !buffer.is_empty()) {
            for part in share_zeros(buffer) {
                let length = part.len() as u64;
                changes.push(Change::Write(end, part));
                end += length;
            }
        }
        let mut state = self.disk.lock_state()?;
        state.unsynced_bytes += end - offset;
        state.counters.written_bytes += end - offset;
        drop(state);
        self.apply_changes(end, changes)
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        let is_growth = length > self.get_length()?;
        self.apply_changes(length, is_growth.then_some(Change::SetLength(length)))
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.apply_changes(length, [Change::SetLength(length)])
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.lock_file()?.cached.length)
    }

    fn sync(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async {
            let (operation_number, is_successful) = self.disk.wait_for_sync().await?;
            let (mut file, mut random) =
                (self.lock_file()?, self.disk.process.executor.lock_random());
            if is_successful {
                file.sync_through(operation_number);
            } else if random.random_bool(0.5) {
                // Linux marks the pages as clean: they stay readable, but no later sync writes them.
                file.sync_partially(&mut *random);
            } else {
                file.lose_power(&mut *random);
            }
            convert_sync_outcome(is_successful)
        })
    }
}

impl Drop for FileHandle {
    fn drop(&mut self) {
        if let Ok(mut state) = self.disk.lock_state() {
            state.open_counts.entry(self.id).and_modify(|count| *count -= 1);
        }
    }
}

struct StoreHandle {
    disk: DiskHandle,
    name: String,
}

impl StoreHandle {
    fn lock_store(&self) -> io::Result<MappedMutexGuard<'_, Store>> {
        MutexGuard::try_map(self.disk.lock_state()?, |state| {
            state.image.stores.get_mut(&self.name).filter(|store| !store.is_corrupt)
        })
        .map_err(|_| io::Error::new(ErrorKind::InvalidData, "the store is corrupt"))
    }
}

impl KeyValueReader for StoreHandle {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.lock_store()?.entries.get(key)
    }

    fn try_get(&self, key: &[u8], _may_start_read: bool) -> io::Result<Poll<Option<Bytes>>> {
        let value = self.get(key)?;
        let probability = self.disk.lock_state()?.cache_miss_probability;
        let is_miss =
            probability > 0.0 && self.disk.process.executor.lock_random().random_bool(probability);
        Ok(if is_miss { Poll::Pending } else { Poll::Ready(value) })
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: ScanVisitor<'_>) -> io::Result<()> {
        // The visitor can use the disk, so it runs without the lock.
        let entries = self.lock_store()?.entries.clone();
        entries.scan(start, end, visitor)
    }
}

impl KeyValueStore for StoreHandle {
    fn write(&self, batch: WriteBatch) -> io::Result<()> {
        let operation_number = self.disk.begin_operation()?.operation_count;
        self.lock_store()?.write_batch(operation_number, batch);
        Ok(())
    }

    fn sync(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async {
            let (operation_number, is_successful) = self.disk.wait_for_sync().await?;
            convert_sync_outcome(is_successful)?;
            self.lock_store()?.sync_through(operation_number);
            Ok(())
        })
    }

    fn create_snapshot(&self) -> Arc<dyn KeyValueReader> {
        match self.lock_store() {
            Ok(store) => Arc::new(store.entries.clone()),
            Err(_) => Arc::new(UnreadableSnapshot),
        }
    }
}

struct UnreadableSnapshot;

impl KeyValueReader for UnreadableSnapshot {
    fn get(&self, _key: &[u8]) -> io::Result<Option<Bytes>> {
        Err(create_device_error())
    }

    fn scan(&self, _start: &[u8], _end: &[u8], _visitor: ScanVisitor<'_>) -> io::Result<()> {
        Err(create_device_error())
    }
}
