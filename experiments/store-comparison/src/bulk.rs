//! Snapshots that arrive beside normal writes, and the return of deleted space.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;

use crate::engines::Store;
use crate::storm::{hash, write_files};

const STREAM_COUNT: u64 = 4;
const STREAM_BATCH_COUNT: u64 = 32;
/// 32 MiB of pairs with 128 bytes.
const STREAM_BATCH_LENGTH: u64 = 1 << 18;

/// Half of the value is incompressible.
pub fn generate_value(seed: u64, length: u64) -> Option<Bytes> {
    Some((0..length / 8).flat_map(|index| (hash(seed, index) >> 32).to_le_bytes()).collect())
}

pub fn format_key(prefix: u64, number: u64) -> Bytes {
    [prefix.to_be_bytes(), number.to_be_bytes()].concat().into()
}

/// Four sorted streams of 1 GiB, beside a batch of 4,000 random keys every 100 ms.
pub fn measure_ingestion(store: &dyn Store) -> Result<()> {
    let write_stream = |stream: u64| {
        for first in (0..STREAM_BATCH_COUNT).map(|batch| batch * STREAM_BATCH_LENGTH) {
            // Between the key ranges of the other batches, like a new shard.
            let prefix = (4 * stream + 1) << 32 | 0xff << 24;
            let create_pair = |number| (format_key(prefix, number), generate_value(number, 112));
            store.ingest((first..first + STREAM_BATCH_LENGTH).map(create_pair).collect())?;
        }
        anyhow::Ok(())
    };
    let (start, mut latencies) = (Instant::now(), Vec::new());
    std::thread::scope(|scope| {
        let streams = Vec::from_iter(
            (0..STREAM_COUNT).map(|stream| scope.spawn(move || write_stream(stream))),
        );
        while !streams.iter().all(|stream| stream.is_finished()) {
            let (batch_start, first_file) = (Instant::now(), latencies.len() as u64 * 1333);
            write_files(store, (first_file..first_file + 1333).map(|file| (file, hash(file, 2))))?;
            latencies.push(batch_start.elapsed());
            std::thread::sleep(Duration::from_millis(100).saturating_sub(batch_start.elapsed()));
        }
        streams.into_iter().try_for_each(|stream| stream.join().unwrap())
    })?;
    let megabytes = (STREAM_COUNT * STREAM_BATCH_COUNT * STREAM_BATCH_LENGTH * 128) as f64 / 1e6;
    let rate = megabytes / start.elapsed().as_secs_f64();
    println!("{rate:.0} MB/s; longest other batch {:?}", latencies.iter().max().unwrap());
    Ok(())
}

/// Writes 600 MB as small or as large values, deletes them, and then writes nothing.
pub fn measure_deletion(store: &dyn Store, directory: &Path) -> Result<()> {
    let measure_mebibytes = || {
        let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
        entries.flat_map(|entry| entry.metadata()).map(|file| file.blocks()).sum::<u64>() >> 11
    };
    for (prefix, length) in [(1, 60_000), (2, 200)] {
        let keys = Vec::from_iter((0..600_000_000 / length).map(|index| hash(index, 3)));
        let write_keys = |create_value: &dyn Fn(u64) -> Option<Bytes>| {
            keys.chunks((4_000_000 / length) as usize).try_for_each(|keys| {
                let pairs = keys.iter().map(|key| (format_key(prefix, *key), create_value(*key)));
                store.write_and_sync(pairs.collect())
            })
        };
        write_keys(&|key| generate_value(key, length))?;
        let size_before = measure_mebibytes();
        write_keys(&|_| None)?;
        std::thread::sleep(Duration::from_secs(20));
        println!(
            "values of {length}: {size_before} MiB, 20 s after the deletion {}",
            measure_mebibytes()
        );
    }
    Ok(())
}
