//! Deleted space, and a full disk.

use std::io::{ErrorKind, Write};
use std::sync::atomic::Ordering::Relaxed;

use lsm_tree::compaction::MoveDown;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::mount::{MountFlags, UnmountFlags};

use super::*;
use crate::system_disk::measure_space;

/// A file system of 16 MiB.
struct SmallDisk(tempfile::TempDir);

impl SmallDisk {
    fn mount() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let flags = MountFlags::empty();
        rustix::mount::mount("tmpfs", directory.path(), "tmpfs", flags, c"size=16m").unwrap();
        Self(directory)
    }

    fn open_store(&self) -> LsmStore {
        let memtable_bytes = choose_memtable_bytes(measure_space(self.0.path()).unwrap());
        LsmStore::open(&self.0.path().join("store"), memtable_bytes).unwrap()
    }

    fn get_available_bytes(&self) -> u64 {
        measure_space(self.0.path()).unwrap().available_bytes
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = rustix::mount::unmount(self.0.path(), UnmountFlags::DETACH);
    }
}

/// Writes `batch` to the last level. Without background threads, all tables stay in their levels.
fn create_compacted_engine(path: &Path, memtable_bytes: u64, batch: WriteBatch) -> Engine {
    directory::prepare_store(path).unwrap();
    let engine = Engine::open(path, memtable_bytes).unwrap();
    engine.ingest_batch(batch).unwrap();
    let merge = || engine.tree.major_compact(engine.get_table_bytes(), tree::GARBAGE_WATERMARK);
    engine.change_tables(|| merge().map_err(tree::convert_error)).unwrap();
    engine
}

#[test]
fn deletions_return_their_space_without_further_writes_needs_root() {
    let disk = SmallDisk::mount();
    let random = &mut StdRng::seed_from_u64(6);
    let store = disk.open_store();
    for (value_length, batch_length) in [(60_000, 1), (100, 200), (60_000, 1)] {
        let mut keys = Vec::new();
        while disk.get_available_bytes() > store.get_reserve_bytes() {
            let new_keys = (0..batch_length).map(|_| format_key(random.random()));
            let new_keys = Vec::from_iter(new_keys);
            keys.extend(new_keys.clone());
            let batch = new_keys.into_iter().map(|key| (key, generate_value(random, value_length)));
            store.write(batch.collect()).unwrap();
        }
        for keys in keys.chunks(200) {
            store.write(keys.iter().map(|key| (key.clone(), None)).collect()).unwrap();
        }
        wait_until(|| disk.get_available_bytes() > 15 << 20);
    }
}

#[test]
fn overwrites_leave_the_space_that_their_compaction_needs_needs_root() {
    const BATCH_LENGTH: u32 = 400;
    const BATCH_COUNT: u32 = 15;
    let disk = SmallDisk::mount();
    let random = &mut StdRng::seed_from_u64(8);
    let store = disk.open_store();
    let mut generate_interleaved_batch = |batch_index| -> WriteBatch {
        let keys = (0..BATCH_LENGTH).map(|index| format_key(index * BATCH_COUNT + batch_index));
        keys.map(|key| (key, generate_value(random, 1000))).collect()
    };
    let batches = Vec::from_iter((0..BATCH_COUNT).map(&mut generate_interleaved_batch));
    for batch in batches.iter().cycle().take(5 * batches.len()) {
        store.write(batch.clone()).unwrap();
    }
    for batch in batches {
        store.write(batch.into_iter().map(|(key, _)| (key, None)).collect()).unwrap();
    }
    wait_until(|| disk.get_available_bytes() > 15 << 20);
}

/// A `repair` rewrites all inodes, and can do so just after a compaction has found the disk full.
#[test]
fn overwrites_after_a_failed_compaction_return_their_space_needs_root() {
    const KEY_COUNT: u32 = 6000;
    const BATCH_COUNT: u32 = 15;
    let disk = SmallDisk::mount();
    let random = &mut StdRng::seed_from_u64(11);
    let mut generate_pair = |number| (format_key(number), generate_value(random, 1000));
    let memtable_bytes = choose_memtable_bytes(measure_space(disk.0.path()).unwrap());
    let batch = (0..KEY_COUNT).map(&mut generate_pair).collect();
    let path = disk.0.path().join("store");
    // The engine keeps the input of its last compaction until it is closed.
    drop(create_compacted_engine(&path, memtable_bytes, batch));
    let engine = Engine::open(&path, memtable_bytes).unwrap();
    engine.is_drain_stalled.store(true, Relaxed);
    let mut batches = (0..BATCH_COUNT).map(|start| -> WriteBatch {
        (start..KEY_COUNT).step_by(BATCH_COUNT as usize).map(&mut generate_pair).collect()
    });
    // The compactor sleeps for as long as the writes can pass it.
    while (engine.is_drain_stalled.load(Relaxed) || !engine.needs_drain().unwrap())
        && let Some(batch) = batches.next()
    {
        if let Err(error) = engine.ingest_batch(batch) {
            assert_eq!(error.kind(), ErrorKind::StorageFull);
        }
    }
    drop(engine);

    let store = disk.open_store();
    let is_compacted = || store.get_disk_bytes() < u64::from(KEY_COUNT) * 1500;
    batches.for_each(|batch| store.engine.ingest_batch(batch).unwrap());
    wait_until(|| is_compacted() || store.engine.is_drain_stalled.load(Relaxed));
    assert!(is_compacted(), "level 0 has outgrown the free space");
}

#[test]
fn deletions_return_their_space_when_the_live_tables_exceed_the_free_space_needs_root() {
    const KEY_COUNT: u32 = 6000;
    let disk = SmallDisk::mount();
    let random = &mut StdRng::seed_from_u64(9);
    let store = disk.open_store();
    for start in (0..KEY_COUNT).step_by(200) {
        let keys = (start..start + 200).map(format_key);
        store.write(keys.map(|key| (key, generate_value(random, 1000))).collect()).unwrap();
    }
    let is_flushed = || store.engine.get_view().get_backlog().memtable_count == 0;
    wait_until(|| is_flushed() && disk.get_available_bytes() > 9 << 20);
    let filler = std::fs::File::create(disk.0.path().join("filler")).unwrap();
    // A compaction can take space between the measurement and the allocation, which is atomic on tmpfs.
    wait_until(|| {
        let available_bytes = disk.get_available_bytes();
        available_bytes > 9 << 20
            && fallocate(&filler, FallocateFlags::empty(), 0, available_bytes - (3 << 20)).is_ok()
    });
    let deleted_numbers = (0..KEY_COUNT).step_by(4);
    store.write(deleted_numbers.map(|number| (format_key(number), None)).collect()).unwrap();
    wait_until(|| store.get_disk_bytes() < u64::from(KEY_COUNT) * 850);
}

#[test]
fn few_tombstones_return_the_space_of_hundreds_of_tables() {
    const KEY_COUNT: u32 = 16_000;
    const VALUE_LENGTH: usize = 1000;
    let directory = tempfile::tempdir().unwrap();
    let (path, random) = (directory.path().join("store"), &mut StdRng::seed_from_u64(7));
    let (store, mut expected) = (open_store(&path).unwrap(), Pairs::new());
    let mut write_batch = |batch: WriteBatch| {
        apply_batch(&mut expected, &batch);
        store.write(batch).unwrap();
    };
    for start in (0..KEY_COUNT).step_by(200) {
        let keys = (start..start + 200).map(format_key);
        write_batch(keys.map(|key| (key, generate_value(random, VALUE_LENGTH))).collect());
    }
    let deleted_numbers = (0..KEY_COUNT).filter(|number| number % 4 > 0);
    write_batch(deleted_numbers.map(|number| (format_key(number), None)).collect());
    wait_until(|| store.get_disk_bytes() < u64::from(KEY_COUNT) * VALUE_LENGTH as u64 / 3);
    assert_content(&store, &expected, KEY_COUNT);
    drop(store);
    assert_content(&open_store(&path).unwrap(), &expected, KEY_COUNT);
}

/// Starts a store with over 250 tables in the last level. `tombstone_level` has one table that deletes
/// three quarters of them. The level above overwrites the rest, and exceeds the tombstones' key range.
fn check_reclamation_from_level(tombstone_level: u8) {
    const KEY_COUNT: u32 = 16_001;
    let directory = tempfile::tempdir().unwrap();
    let (path, random) = (directory.path().join("store"), &mut StdRng::seed_from_u64(10));
    let mut generate_pair = |number| (format_key(number), generate_value(random, 1100));
    let (batch, mut expected) = ((0..KEY_COUNT).map(&mut generate_pair).collect(), Pairs::new());
    apply_batch(&mut expected, &batch);
    let engine = create_compacted_engine(&path, MEMTABLE_BYTES, batch);
    let mut write_table = |batch: WriteBatch, level| {
        apply_batch(&mut expected, &batch);
        engine.ingest_batch(batch).unwrap();
        engine.compact_tables(MoveDown(0, level)).unwrap();
    };
    let deleted_numbers = (0..KEY_COUNT).filter(|number| number % 4 > 0);
    write_table(
        deleted_numbers.map(|number| (format_key(number), None)).collect(),
        tombstone_level,
    );
    write_table((0..KEY_COUNT).step_by(4).map(generate_pair).collect(), tombstone_level - 1);
    drop(engine);

    let store = open_store(&path).unwrap();
    wait_until(|| store.get_disk_bytes() < u64::from(KEY_COUNT) * 1100 / 3);
    assert_content(&store, &expected, KEY_COUNT);
}

#[test]
fn wide_table_below_a_large_level_returns_its_space() {
    check_reclamation_from_level(5);
}

#[test]
fn tombstones_return_their_space_when_two_upper_levels_cannot_be_merged() {
    check_reclamation_from_level(4);
}

#[test]
fn full_disk_loses_nothing_and_leaves_the_store_usable_needs_root() {
    const KEY_COUNT: u32 = 20_000;
    let disk = SmallDisk::mount();
    let random = &mut StdRng::seed_from_u64(7);
    let (mut store, mut expected) = (disk.open_store(), Pairs::new());
    let filler_path = disk.0.path().join("filler");
    for round in 0..8 {
        let free_bytes = random.random_range(0..2 << 20);
        let filler = vec![0; disk.get_available_bytes().saturating_sub(free_bytes) as usize];
        let mut filler_file = std::fs::File::create(&filler_path).unwrap();
        // The store's threads can take some of the space first.
        let _ = filler_file.write_all(&filler);
        let mut write_batch = |store: &LsmStore| {
            let batch = generate_batch(random, KEY_COUNT);
            match random.random_ratio(1, 30) {
                true => store.engine.ingest_batch(batch.clone()),
                false => store.write(batch.clone()),
            }
            .map(|()| apply_batch(&mut expected, &batch))
        };
        let error = loop {
            if let Err(error) = write_batch(&store) {
                break error;
            }
            // A compaction can return so much space that no write would ever fail.
            let _ = filler_file.write_all(&[0; 4096]);
        };
        assert_eq!(error.kind(), ErrorKind::StorageFull, "{error}");
        store.engine.sync_journal().unwrap();
        if round % 2 == 0 {
            drop(store);
            store = disk.open_store();
        }
        drop(filler_file);
        std::fs::remove_file(&filler_path).unwrap();
        wait_until(|| write_batch(&store).is_ok());
        assert_content(&store, &expected, KEY_COUNT);
    }
}

#[test]
fn exhausted_quota_leaves_the_store_usable() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&directory.path().join("store")).unwrap();
    let result = store.engine.change_tables(|| Err(rustix::io::Errno::DQUOT.into()));
    assert_eq!(result.unwrap_err().kind(), ErrorKind::StorageFull);
    store.write(vec![(format_key(0), None)]).unwrap();
}
