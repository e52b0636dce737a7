//! An in-memory disk that tracks what is durable, and its faults.

mod file;
mod handles;
mod rotation;
mod store;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use stripefold_platform::{Disk, DiskSpace};

use crate::CrashKind;
use crate::executor::Executor;
use crate::process::Process;
use file::File;
pub use rotation::DiskCounters;
use rotation::Rotation;
use store::Store;

/// File names and file ids.
type Directory = BTreeMap<String, u64>;

/// The contents of a disk, including what is not durable yet.
#[derive(Clone, Default)]
pub struct DiskSnapshot {
    files: BTreeMap<u64, File>,
    directory: Directory,
    /// For each unsynced directory operation, its number and the directory before it.
    earlier_directories: VecDeque<(u64, Directory)>,
    stores: BTreeMap<String, Store>,
    /// At least each file id and operation number in the other fields, once a snapshot is created.
    operation_count: u64,
}

/// Controls the disk of one machine.
#[derive(Clone)]
pub struct SimulatedDisk {
    executor: Arc<Executor>,
    state: Arc<Mutex<DiskState>>,
}

struct DiskState {
    image: DiskSnapshot,
    open_counts: BTreeMap<u64, usize>,
    capacity_bytes: u64,
    sync_latency: RangeInclusive<Duration>,
    cache_miss_probability: f64,
    stall_end: Duration,
    read_stall_end: Duration,
    write_rate: Option<u64>,
    unsynced_bytes: u64,
    rotation: Option<Rotation>,
    counters: DiskCounters,
    failing_file_ids: BTreeSet<u64>,
    operation_count: u64,
    sync_count: u64,
    scheduled_crash: Option<(u64, CrashKind)>,
    fails_next_sync: bool,
    is_failing: bool,
    open_store_error: Option<i32>,
}

impl DiskState {
    fn change_directory<T>(&mut self, change: impl FnOnce(&mut Directory) -> T) -> T {
        let image = &mut self.image;
        image.earlier_directories.push_back((self.operation_count, image.directory.clone()));
        change(&mut image.directory)
    }

    fn sync_directory_through(&mut self, operation_number: u64) {
        let image = &mut self.image;
        image.earlier_directories.retain(|(number, _)| *number > operation_number);
        self.open_counts.retain(|_, count| *count > 0);
        let earlier = image.earlier_directories.iter().flat_map(|(_, earlier)| earlier.values());
        let referenced_ids: BTreeSet<_> =
            earlier.chain(image.directory.values()).chain(self.open_counts.keys()).collect();
        image.files.retain(|id, _| referenced_ids.contains(id));
    }

    fn get_used_bytes(&self) -> u64 {
        self.image.directory.values().map(|id| self.image.files[id].cached.length).sum()
    }

    fn get_space(&self) -> DiskSpace {
        let available_bytes = self.capacity_bytes.saturating_sub(self.get_used_bytes());
        DiskSpace { capacity_bytes: self.capacity_bytes, available_bytes }
    }
}

impl SimulatedDisk {
    pub(crate) fn new(executor: Arc<Executor>) -> Self {
        let state = DiskState {
            image: DiskSnapshot::default(),
            open_counts: BTreeMap::new(),
            capacity_bytes: 1 << 40,
            sync_latency: Duration::from_micros(100)..=Duration::from_millis(1),
            cache_miss_probability: 0.0,
            stall_end: Duration::ZERO,
            read_stall_end: Duration::ZERO,
            write_rate: None,
            unsynced_bytes: 0,
            rotation: None,
            counters: DiskCounters::default(),
            failing_file_ids: BTreeSet::new(),
            operation_count: 0,
            sync_count: 0,
            scheduled_crash: None,
            fails_next_sync: false,
            is_failing: false,
            open_store_error: None,
        };
        Self { executor, state: Arc::new(Mutex::new(state)) }
    }

    pub(crate) fn attach_process(&self, process: &Arc<Process>) -> Arc<dyn Disk> {
        Arc::new(handles::DiskHandle { disk: self.clone(), process: process.clone() })
    }

    pub(crate) fn apply_crash(&self, kind: CrashKind) {
        let (state, random) = (&mut *self.state.lock(), &mut *self.executor.lock_random());
        state.open_counts.clear();
        state.scheduled_crash = None;
        let image = &mut state.image;
        // A store buffers its journal in the process, so a kill loses batches too.
        image.stores.values_mut().for_each(|store| store.lose_unsynced_suffix(random));
        if kind == CrashKind::PowerLoss {
            image.stores.values_mut().for_each(|store| store.sync_through(u64::MAX));
            image.files.values_mut().for_each(|file| file.lose_power(random));
            let kept_count = random.random_range(0..=image.earlier_directories.len());
            if let Some((_, directory)) = image.earlier_directories.remove(kept_count) {
                image.directory = directory;
            }
            state.sync_directory_through(u64::MAX);
        }
    }

    /// The default is 0.1 to 1 ms.
    pub fn set_sync_latency(&self, latency: RangeInclusive<Duration>) {
        self.state.lock().sync_latency = latency;
    }

    /// A sync also takes the time to transfer the bytes that were written since the previous one.
    pub fn set_write_rate(&self, bytes_per_second: u64) {
        let mut state = self.state.lock();
        (state.write_rate, state.unsynced_bytes) = (Some(bytes_per_second), 0);
    }

    /// The share of a store's `try_get` calls that are pending. The default is 0.
    pub fn set_cache_miss_probability(&self, probability: f64) {
        self.state.lock().cache_miss_probability = probability;
    }

    /// Syncs that start within `duration` complete only after it.
    pub fn stall_syncs(&self, duration: Duration) {
        self.state.lock().stall_end = self.executor.now() + duration;
    }

    /// Jobs of the thread pool, which reads the disk, that start within `duration` run only after it.
    pub fn stall_reads(&self, duration: Duration) {
        self.state.lock().read_stall_end = self.executor.now() + duration;
    }

    pub(crate) fn get_read_stall_end(&self) -> Duration {
        self.state.lock().read_stall_end
    }

    /// Each use of the file fails, as with a bad sector. A new file with that name works.
    pub fn fail_file(&self, file_name: &str) {
        let state = &mut *self.state.lock();
        state.failing_file_ids.insert(state.image.directory[file_name]);
    }

    /// The next sync fails, and a random part of its writes never becomes durable.
    pub fn fail_next_sync(&self) {
        self.state.lock().fails_next_sync = true;
    }

    /// While set, opening a store fails with this errno.
    pub fn set_open_store_error(&self, code: Option<i32>) {
        self.state.lock().open_store_error = code;
    }

    /// While set, every operation fails.
    pub fn set_failing(&self, is_failing: bool) {
        self.state.lock().is_failing = is_failing;
    }

    /// Lets `operation_count` more modifying operations complete and crashes the process in the
    /// next one. The start and the end of a sync count as two operations.
    pub fn crash_after_operations(&self, operation_count: u64, kind: CrashKind) {
        let mut state = self.state.lock();
        state.scheduled_crash = Some((state.operation_count + operation_count + 1, kind));
    }

    /// Cancels the scheduled crash, sync failure, stall and device failure.
    pub fn cancel_faults(&self) {
        let mut state = self.state.lock();
        state.scheduled_crash = None;
        state.fails_next_sync = false;
        state.is_failing = false;
        state.stall_end = Duration::ZERO;
    }

    /// Files cannot grow beyond a total of `capacity_bytes`. Stores do not count. Default: 1 TiB.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// The total length of the files.
    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().get_used_bytes()
    }

    pub fn get_sync_count(&self) -> u64 {
        self.state.lock().sync_count
    }

    pub fn list_files(&self) -> Vec<String> {
        self.state.lock().image.directory.keys().cloned().collect()
    }

    /// # Panics
    /// If the file does not exist.
    pub fn flip_bit(&self, file_name: &str, offset: u64) {
        let bit_index = self.executor.lock_random().random_range(0..8);
        let image = &mut self.state.lock().image;
        let file = image.files.get_mut(&image.directory[file_name]).expect("the file exists");
        file.cached.flip_bit(offset, bit_index);
        file.durable.flip_bit(offset, bit_index);
    }

    /// Leaves the page cache intact.
    pub fn flip_device_bit(&self, file_name: &str, offset: u64) {
        let image = &mut self.state.lock().image;
        let file = image.files.get_mut(&image.directory[file_name]).expect("the file exists");
        file.durable.flip_bit(offset, 0);
    }

    /// Flips a bit in a written range of a file whose name passes `filter`. Ranges that contain
    /// only zeros are skipped. Returns the file name and the offset.
    pub fn flip_random_bit(&self, filter: impl Fn(&str) -> bool) -> Option<(String, u64)> {
        let (name, offset) = {
            let (image, random) = (&self.state.lock().image, &mut *self.executor.lock_random());
            let mut ranges = Vec::new();
            for (name, id) in image.directory.iter().filter(|(name, _)| filter(name)) {
                let extents = image.files[id].cached.extents.iter();
                let extents = extents.filter(|(_, bytes)| bytes.iter().any(|byte| *byte != 0));
                ranges.extend(extents.map(|(offset, bytes)| (name, *offset, bytes.len() as u64)));
            }
            let (name, offset, length) = ranges.choose_weighted(random, |range| range.2).ok()?;
            (name.to_string(), offset + random.random_range(0..*length))
        };
        self.flip_bit(&name, offset);
        Some((name, offset))
    }

    /// Durable at once.
    pub fn truncate_file(&self, file_name: &str, length: u64) {
        let image = &mut self.state.lock().image;
        let file = image.files.get_mut(&image.directory[file_name]).expect("the file exists");
        file.add_change(0, file::Change::SetLength(length));
        file.sync_through(u64::MAX);
    }

    /// Call it while no process runs.
    pub fn remove_files(&self, filter: impl Fn(&str) -> bool) {
        let mut state = self.state.lock();
        state.image.directory.retain(|name, _| !filter(name));
        state.sync_directory_through(u64::MAX);
    }

    /// Makes every existing store fail with `InvalidData` until it is removed.
    pub fn corrupt_stores(&self) {
        self.state.lock().image.stores.values_mut().for_each(|store| store.is_corrupt = true);
    }

    /// Undoes [`Self::corrupt_stores`].
    pub fn repair_stores(&self) {
        self.state.lock().image.stores.values_mut().for_each(|store| store.is_corrupt = false);
    }

    /// Lets `edit` change the keys and values of every store, durably and without a later error.
    pub fn edit_stores(&self, mut edit: impl FnMut(&mut BTreeMap<Bytes, Bytes>)) {
        self.state.lock().image.stores.values_mut().for_each(|store| edit(store.entries.get_mut()));
    }

    pub fn create_snapshot(&self) -> DiskSnapshot {
        let state = self.state.lock();
        DiskSnapshot { operation_count: state.operation_count, ..state.image.clone() }
    }

    /// Rolls the disk back. Call it while no process runs.
    pub fn restore_snapshot(&self, snapshot: &DiskSnapshot) {
        let mut state = self.state.lock();
        // The snapshot can be that of another disk, whose file ids must not be used again.
        state.operation_count = state.operation_count.max(snapshot.operation_count);
        state.image = snapshot.clone();
    }

    /// Empties the disk. Call it while no process runs.
    pub fn wipe(&self) {
        self.restore_snapshot(&DiskSnapshot::default());
    }
}
