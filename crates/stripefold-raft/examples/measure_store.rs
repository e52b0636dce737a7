//! Prints the time per operation of an overlay and of the key-value store, in a new directory.
//!
//! For instruction counts, run it under callgrind with `--toggle-collect` and `--dump-after`, both set
//! to `*run_operations*`.

use std::hint::black_box;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use bytes::Bytes;
use stripefold_disk::SystemDisk;
use stripefold_raft::GroupStore;
use xxhash_rust::xxh3::xxh3_64;

const OPERATION_COUNT: u64 = 50_000;
const BATCH_LENGTH: u64 = 1000;
const STORED_KEY_COUNT: u64 = 600_000;
const VALUE: Bytes = Bytes::from_static(&[7; 100]);

/// Has the shape of a directory entry's key, in one of 64 directories.
fn build_key(prefix: &[u8], index: u64) -> Bytes {
    let hash = xxh3_64(&index.to_le_bytes());
    [prefix, &(hash % 64).to_be_bytes(), &hash.to_be_bytes(), b"object-file.o"].concat().into()
}

#[inline(never)]
fn run_operations(name: &str, keys: &[Bytes], run_operation: &mut dyn FnMut(&Bytes)) {
    let start = Instant::now();
    keys.iter().for_each(run_operation);
    println!("{name}: {:?}", start.elapsed() / keys.len() as u32);
}

fn build_keys(prefix: &[u8], start: u64) -> Vec<Bytes> {
    (start..start + OPERATION_COUNT).map(|index| build_key(prefix, index)).collect()
}

fn visit_four_keys() -> impl FnMut(&[u8], &[u8]) -> ControlFlow<()> {
    let mut remaining = 0..3;
    move |_, _| remaining.next().map_or(ControlFlow::Break(()), |_| ControlFlow::Continue(()))
}

fn measure_overlay() {
    let mut store = GroupStore::new_in_memory();
    let [present, absent] = [0, OPERATION_COUNT].map(|start| build_keys(b"e", start));
    run_operations("overlay put", &present, &mut |key| store.put_new(key.clone(), VALUE));
    run_operations("overlay hit", &present, &mut |key| assert!(store.get(key).unwrap().is_some()));
    run_operations("overlay miss", &absent, &mut |key| assert!(store.get(key).unwrap().is_none()));
    run_operations("overlay scan", &present, &mut |key| {
        store.scan(key, b"f", &mut visit_four_keys()).unwrap()
    });
}

fn measure_store(path: &str) -> std::io::Result<()> {
    const PREFIX: &[u8] = b"keyspacee";
    let store = SystemDisk::open(path)?.open_store("store")?;
    let mut batch = Vec::new();
    let keys = Vec::from_iter((0..STORED_KEY_COUNT).map(|index| build_key(PREFIX, index)));
    run_operations("store put", &keys, &mut |key| {
        batch.push((key.clone(), Some(VALUE)));
        if batch.len() as u64 == BATCH_LENGTH {
            batch.sort();
            store.write(std::mem::take(&mut batch)).unwrap();
        }
    });
    // Background work would count as that of the reads.
    let mut previous_bytes = u64::MAX;
    while std::mem::replace(&mut previous_bytes, store.get_disk_bytes()) != previous_bytes {
        std::thread::sleep(Duration::from_secs(10));
    }
    let [present, absent] = [0, STORED_KEY_COUNT].map(|start| build_keys(PREFIX, start));
    for name in ["store hit, first pass", "store hit"] {
        run_operations(name, &present, &mut |key| assert!(store.get(key).unwrap().is_some()));
    }
    run_operations("store miss", &absent, &mut |key| assert!(store.get(key).unwrap().is_none()));
    run_operations("store scan", &present, &mut |key| {
        black_box(store.scan(key, b"z", &mut visit_four_keys())).unwrap()
    });
    Ok(())
}

fn main() -> std::io::Result<()> {
    measure_overlay();
    measure_store(&std::env::args().nth(1).expect("usage: measure_store DIRECTORY"))
}
