//! Deleted space, and a full disk.

use std::io::ErrorKind;

use rustix::mount::{MountFlags, UnmountFlags};

use super::*;
use crate::system_disk::measure_space;

/// A file system of 16 MiB.
struct SmallDisk(tempfile::TempDir);

impl SmallDisk {
    fn mount() -> Option<Self> {
        if !rustix::process::geteuid().is_root() {
            eprintln!("skipped: mounting tmpfs needs root");
            return None;
        }
        let directory = tempfile::tempdir().unwrap();
        let flags = MountFlags::empty();
        rustix::mount::mount("tmpfs", directory.path(), "tmpfs", flags, c"size=16m").unwrap();
        Some(Self(directory))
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

#[test]
fn deletions_return_their_space_without_further_writes() {
    let Some(disk) = SmallDisk::mount() else { return };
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
fn overwrites_leave_the_space_that_their_compaction_needs() {
    const BATCH_LENGTH: u32 = 400;
    const BATCH_COUNT: u32 = 15;
    let Some(disk) = SmallDisk::mount() else { return };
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

#[test]
fn deletions_return_their_space_when_the_live_tables_exceed_the_free_space() {
    const KEY_COUNT: u32 = 6000;
    let Some(disk) = SmallDisk::mount() else { return };
    let random = &mut StdRng::seed_from_u64(9);
    let store = disk.open_store();
    for start in (0..KEY_COUNT).step_by(200) {
        let keys = (start..start + 200).map(format_key);
        store.write(keys.map(|key| (key, generate_value(random, 1000))).collect()).unwrap();
    }
    let is_flushed = || store.engine.get_view().get_backlog().memtable_count == 0;
    wait_until(|| is_flushed() && disk.get_available_bytes() > 9 << 20);
    let filler = vec![0; disk.get_available_bytes() as usize - (3 << 20)];
    std::fs::write(disk.0.path().join("filler"), filler).unwrap();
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

#[test]
fn full_disk_loses_nothing_and_leaves_the_store_usable() {
    const KEY_COUNT: u32 = 20_000;
    let Some(disk) = SmallDisk::mount() else { return };
    let random = &mut StdRng::seed_from_u64(7);
    let (mut store, mut expected) = (disk.open_store(), Pairs::new());
    let filler_path = disk.0.path().join("filler");
    for round in 0..8 {
        let free_bytes = random.random_range(0..2 << 20);
        let filler = vec![0; disk.get_available_bytes().saturating_sub(free_bytes) as usize];
        // The store's threads can take some of the space first.
        let _ = std::fs::write(&filler_path, filler);
        let mut write_batch = |store: &LsmStore| {
            let batch = generate_batch(random, KEY_COUNT);
            match random.random_ratio(1, 30) {
                true => store.engine.ingest_batch(batch.clone()),
                false => store.write(batch.clone()),
            }
            .map(|()| apply_batch(&mut expected, &batch))
        };
        let error = std::iter::repeat_with(|| write_batch(&store)).find_map(Result::err).unwrap();
        assert_eq!(error.kind(), ErrorKind::StorageFull, "{error}");
        store.engine.sync_journal().unwrap();
        if round % 2 == 0 {
            drop(store);
            store = disk.open_store();
        }
        std::fs::remove_file(&filler_path).unwrap();
        wait_until(|| write_batch(&store).is_ok());
        assert_content(&store, &expected, KEY_COUNT);
    }
}
