//! Usage: `store-comparison fjall|rocksdb DIRECTORY ENTRY_COUNT FILES_PER_SECOND`
//!
//! Fills an empty store with the keys of `ENTRY_COUNT / 3` files, then runs an open-loop create
//! storm three times. As in a metadata node, one thread reads while it applies creates, another
//! looks up old files, and a third writes a checkpoint once per second.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use hdrhistogram::Histogram;
use stripefold_platform::{KeyValueStore, WriteBatch};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The allocator of the `stripefold` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD_COUNT: u64 = 16;
const FILES_PER_DIRECTORY: u64 = 200;
const HOT_DIRECTORY_COUNT: u64 = 4;
const LOOKUPS_PER_SECOND: u64 = 5000;
const STORM_SECONDS: u64 = 40;

trait Store: Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;
    fn write_and_sync(&self, batch: WriteBatch) -> Result<()>;
}

impl Store for Arc<dyn KeyValueStore> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.as_ref().get(key)?)
    }

    fn write_and_sync(&self, batch: WriteBatch) -> Result<()> {
        self.write(batch)?;
        Ok(futures::executor::block_on(self.sync())?)
    }
}

impl Store for rocksdb::DB {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(rocksdb::DB::get(self, key)?.map(Bytes::from))
    }

    fn write_and_sync(&self, batch: WriteBatch) -> Result<()> {
        let mut writes = rocksdb::WriteBatch::default();
        for (key, value) in batch {
            writes.put(key, value.context("the workload has no deletions")?);
        }
        self.write(writes)?;
        Ok(self.flush_wal(true)?)
    }
}

/// The same memory and thread budget as the fjall store, with partitioned filters and indexes.
fn open_rocksdb(directory: &Path) -> Result<rocksdb::DB> {
    let mut table = rocksdb::BlockBasedOptions::default();
    table.set_block_cache(&rocksdb::Cache::new_lru_cache(256 << 20));
    table.set_bloom_filter(10.0, false);
    table.set_cache_index_and_filter_blocks(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);
    table.set_index_type(rocksdb::BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    let mut options = rocksdb::Options::default();
    options.create_if_missing(true);
    options.set_block_based_table_factory(&table);
    options.set_compression_type(rocksdb::DBCompressionType::Lz4);
    options.set_write_buffer_size(32 << 20);
    options.set_max_background_jobs(2);
    Ok(rocksdb::DB::open(&options, directory)?)
}

fn hash(number: u64, seed: u64) -> u64 {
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

fn write_files(store: &dyn Store, files: impl Iterator<Item = (u64, u64)>) -> Result<()> {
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

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, engine, directory, entry_count, rate] = &arguments[..] else {
        bail!("usage: store-comparison fjall|rocksdb DIRECTORY ENTRY_COUNT FILES_PER_SECOND");
    };
    let (file_count, rate) = (entry_count.parse::<u64>()? / 3, rate.parse::<u64>()?);
    let disk = stripefold_disk::SystemDisk::open(Path::new(directory))?;
    let store: Box<dyn Store> = match engine.as_str() {
        "fjall" => Box::new(disk.open_store("fjall")?),
        "rocksdb" => Box::new(open_rocksdb(&Path::new(directory).join("rocksdb"))?),
        _ => bail!("unknown engine {engine:?}"),
    };
    let start = Instant::now();
    for first_file in (0..file_count).step_by(30_000) {
        let files = first_file..file_count.min(first_file + 30_000);
        write_files(
            &*store,
            files.map(|file| (file, HOT_DIRECTORY_COUNT + file / FILES_PER_DIRECTORY)),
        )?;
    }
    println!(
        "{engine} load: {:.0} entries/s",
        3.0 * file_count as f64 / start.elapsed().as_secs_f64()
    );
    for round in 0..3 {
        run_storm(&*store, file_count, file_count + round * rate * STORM_SECONDS, rate)?;
    }
    Ok(())
}
