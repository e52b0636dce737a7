//! Fills an empty store with the keys of 10 million files, then runs an open-loop create storm
//! three times. As in a metadata node, one thread reads while it applies creates, another looks up
//! old files, and a third writes a checkpoint once per second.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hdrhistogram::Histogram;
use stripefold_platform::WriteBatch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::engines::Store;

const FILE_COUNT: u64 = 10_000_000;
const FILES_PER_SECOND: u64 = 30_000;
const SHARD_COUNT: u64 = 16;
const FILES_PER_DIRECTORY: u64 = 200;
const HOT_DIRECTORY_COUNT: u64 = 4;
const LOOKUPS_PER_SECOND: u64 = 5000;
const STORM_SECONDS: u64 = 20;

pub fn hash(number: u64, seed: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), seed)
}

/// The entry, inode and stripe records of a file.
fn build_records(file: u64, directory: u64) -> [(Bytes, Bytes); 3] {
    let shard = (hash(file, 0) % SHARD_COUNT) as u32;
    let build_record = |prefix: u8, numbers: &[u64], value_words: u64| {
        let mut key = [&shard.to_be_bytes()[..], &[prefix]].concat();
        key.extend(numbers.iter().flat_map(|number| number.to_be_bytes()));
        // Half of each value is incompressible, like times and ids.
        let words = (0..value_words).map(|index| hash(file, index) >> 32);
        (key.into(), words.flat_map(u64::to_le_bytes).collect())
    };
    [
        build_record(4, &[directory, hash(file, 1), file, file], 2),
        build_record(2, &[file], 14),
        build_record(7, &[file % 2000, file], 1),
    ]
}

pub fn write_files(store: &dyn Store, files: impl Iterator<Item = (u64, u64)>) -> Result<()> {
    let records = files.flat_map(|(file, directory)| build_records(file, directory));
    let mut batch: WriteBatch = records.map(|(key, value)| (key, Some(value))).collect();
    batch.sort();
    store.write_and_sync(batch)
}

/// Runs `operation` at a fixed rate. Latency counts from the scheduled time.
fn run_open_loop(rate: u64, operation: impl Fn(u64) -> Result<()>) -> Result<String> {
    let mut latencies = Histogram::<u64>::new(3)?;
    let start = Instant::now();
    for index in 0..rate * STORM_SECONDS {
        let scheduled = start + Duration::from_secs_f64(index as f64 / rate as f64);
        std::thread::sleep(scheduled.saturating_duration_since(Instant::now()));
        operation(index)?;
        latencies.record(scheduled.elapsed().as_micros() as u64)?;
        if start.elapsed().as_secs() > 2 * STORM_SECONDS {
            return Ok(format!("overloaded at {} per second", index / (2 * STORM_SECONDS)));
        }
    }
    let [median, p999, max] =
        [0.5, 0.999, 1.0].map(|quantile| latencies.value_at_quantile(quantile));
    Ok(format!("p50 {median} us, p99.9 {p999} us, max {max} us"))
}

fn run_storm(store: &dyn Store, old_file_count: u64, first_file: u64, rate: u64) -> Result<()> {
    let get_old_directory = |file| HOT_DIRECTORY_COUNT + file / FILES_PER_DIRECTORY;
    let check_absence = |index| {
        // Ahead of the checkpoints, which write the files of this storm.
        let file = first_file + rate * STORM_SECONDS + index;
        let [entry, ..] = build_records(file, file % HOT_DIRECTORY_COUNT);
        ensure!(store.get(&entry.0)?.is_none());
        Ok(())
    };
    let look_up = |index| {
        let file = hash(index, first_file) % old_file_count;
        for (key, value) in &build_records(file, get_old_directory(file))[..2] {
            ensure!(store.get(key)?.as_ref() == Some(value), "wrong value for file {file}");
        }
        Ok(())
    };
    let write_checkpoint = |second| {
        let files = first_file + second * rate..first_file + (second + 1) * rate;
        write_files(store, files.map(|file| (file, file % HOT_DIRECTORY_COUNT)))
    };
    std::thread::scope(|scope| {
        let threads = [
            ("apply", scope.spawn(|| run_open_loop(rate, check_absence))),
            ("lookup", scope.spawn(|| run_open_loop(LOOKUPS_PER_SECOND, look_up))),
            ("checkpoint", scope.spawn(|| run_open_loop(1, write_checkpoint))),
        ];
        for (name, thread) in threads {
            println!("{name}: {}", thread.join().ok().context("thread panicked")??);
        }
        Ok(())
    })
}

pub fn measure_storms(store: &dyn Store) -> Result<()> {
    let start = Instant::now();
    for first_file in (0..FILE_COUNT).step_by(30_000) {
        let files = first_file..FILE_COUNT.min(first_file + 30_000);
        write_files(
            store,
            files.map(|file| (file, HOT_DIRECTORY_COUNT + file / FILES_PER_DIRECTORY)),
        )?;
    }
    println!("load: {:.0} entries/s", 3.0 * FILE_COUNT as f64 / start.elapsed().as_secs_f64());
    for round in 0..3 {
        let first_file = FILE_COUNT + round * FILES_PER_SECOND * STORM_SECONDS;
        run_storm(store, FILE_COUNT, first_file, FILES_PER_SECOND)?;
    }
    Ok(())
}
