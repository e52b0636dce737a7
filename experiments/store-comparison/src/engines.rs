//! The three engines, each with a cache of 256 MiB, memtables of 32 MiB, and partitioned filters.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail};
use bytes::Bytes;
use fjall::config::PartitioningPolicy;
use stripefold_platform::{KeyValueStore, WriteBatch};

pub trait Store: Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;
    fn write_and_sync(&self, batch: WriteBatch) -> Result<()>;
    /// Writes sorted pairs as tables.
    fn ingest(&self, batch: WriteBatch) -> Result<()>;
}

pub fn open_store(engine: &str, directory: &Path) -> Result<Box<dyn Store>> {
    let path = directory.join("store");
    Ok(match engine {
        "stripefold" => {
            Box::new(stripefold_disk::SystemDisk::open(directory)?.open_store("store")?)
        }
        "fjall" => Box::new(open_fjall(&path)?),
        "rocksdb" => Box::new(open_rocksdb(&path)?),
        _ => bail!("unknown engine {engine:?}"),
    })
}

impl Store for Arc<dyn KeyValueStore> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.as_ref().get(key)?)
    }

    fn write_and_sync(&self, batch: WriteBatch) -> Result<()> {
        self.write(batch)?;
        Ok(futures::executor::block_on(self.sync())?)
    }

    fn ingest(&self, batch: WriteBatch) -> Result<()> {
        Ok(self.write_bulk(batch)?)
    }
}

struct Fjall(fjall::Database, fjall::Keyspace);

fn open_fjall(path: &Path) -> Result<Fjall> {
    let builder = fjall::Database::builder(path).cache_size(256 << 20).worker_threads(2);
    let database = builder.max_journaling_size(128 << 20).manual_journal_persist(true).open()?;
    let keyspace = database.keyspace("default", || {
        fjall::KeyspaceCreateOptions::default()
            .max_memtable_size(32 << 20)
            .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
            .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
    })?;
    Ok(Fjall(database, keyspace))
}

impl Store for Fjall {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.1.get(key)?.map(Bytes::from_owner))
    }

    fn write_and_sync(&self, batch: WriteBatch) -> Result<()> {
        let mut writes = self.0.batch();
        for (key, value) in batch {
            match value {
                Some(value) => writes.insert(&self.1, &*key, &*value),
                None => writes.remove(&self.1, &*key),
            }
        }
        writes.commit()?;
        Ok(self.0.persist(fjall::PersistMode::SyncData)?)
    }

    fn ingest(&self, batch: WriteBatch) -> Result<()> {
        let mut ingestion = self.1.start_ingestion()?;
        for (key, value) in batch {
            ingestion.write(&*key, &*value.unwrap_or_default())?;
        }
        Ok(ingestion.finish()?)
    }
}

struct Rocks(rocksdb::DB, rocksdb::Options, PathBuf);

fn open_rocksdb(path: &Path) -> Result<Rocks> {
    let mut table = rocksdb::BlockBasedOptions::default();
    table.set_block_cache(&rocksdb::Cache::new_hyper_clock_cache(256 << 20, 0));
    table.set_bloom_filter(10.0, false);
    table.set_cache_index_and_filter_blocks(true);
    table.set_cache_index_and_filter_blocks_with_high_priority(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);
    table.set_pin_top_level_index_and_filter(true);
    table.set_index_type(rocksdb::BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    let mut options = rocksdb::Options::default();
    options.create_if_missing(!path.exists());
    options.set_block_based_table_factory(&table);
    options.set_compression_type(rocksdb::DBCompressionType::Lz4);
    options.set_write_buffer_size(32 << 20);
    options.set_max_write_buffer_number(4);
    options.set_max_background_jobs(6);
    options.set_max_subcompactions(2);
    options.set_level_compaction_dynamic_level_bytes(true);
    options.set_bytes_per_sync(1 << 20);
    options.add_compact_on_deletion_collector_factory(1000, 300, 0.25);
    options.set_track_and_verify_wals_in_manifest(true);
    options.set_wal_recovery_mode(rocksdb::DBRecoveryMode::TolerateCorruptedTailRecords);
    Ok(Rocks(rocksdb::DB::open(&options, path)?, options, path.to_owned()))
}

impl Store for Rocks {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.0.get(key)?.map(Bytes::from))
    }

    fn write_and_sync(&self, batch: WriteBatch) -> Result<()> {
        let mut writes = rocksdb::WriteBatch::default();
        for (key, value) in batch {
            match value {
                Some(value) => writes.put(key, value),
                None => writes.delete(key),
            }
        }
        self.0.write(writes)?;
        Ok(self.0.flush_wal(true)?)
    }

    fn ingest(&self, batch: WriteBatch) -> Result<()> {
        let path = self.2.join(format!("ingested-{:?}", std::thread::current().id()));
        let mut writer = rocksdb::SstFileWriter::create(&self.1);
        writer.open(&path)?;
        for (key, value) in batch {
            writer.put(key, value.unwrap_or_default())?;
        }
        writer.finish()?;
        let mut options = rocksdb::IngestExternalFileOptions::default();
        options.set_move_files(true);
        Ok(self.0.ingest_external_file_opts(&options, vec![path])?)
    }
}
