//! Copies of all shards in temporary files, and the changes that a repair makes to them.

use std::ops::Range;

use bytes::Bytes;
use itertools::EitherOrBoth;
use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefold_protocol::{Error, InodeId, Result, ShardId, decode, encode};
use stripefold_scratch::{Scratch, ScratchMap, ShardedMap};

use crate::Header;
use crate::namespace::inodes::InodeRecord;
use crate::records::garbage_queues::GarbageQueue;
use crate::records::keys::{Prefix, build_inode_key, build_prefix_end};

const QUEUE_PREFIXES: &[Prefix] = &[
    Prefix::UnlinkedInodes,
    Prefix::RetainedStripes,
    Prefix::DeletableStripes,
    Prefix::HiddenExtents,
    Prefix::SparsePacks,
    Prefix::UnusedImages,
    Prefix::ReleasedHolds,
];

const HEADER_KEY: &[u8] = &[Prefix::Header as u8];

pub struct ShardCopy {
    /// At least the log index of the copied state.
    pub(super) index: u64,
    header: Mutex<Header>,
    pairs: ScratchMap<Bytes, Bytes>,
}

impl ShardCopy {
    pub fn new(index: u64, pairs: ScratchMap<Bytes, Bytes>) -> Result<Self> {
        let header = pairs.get(&HEADER_KEY.into())?.map(|value| decode(&value)).transpose()?;
        Ok(Self { index, header: Mutex::new(header.unwrap_or_default()), pairs })
    }
}

pub struct KeyVersions {
    pub key: Bytes,
    pub original: Option<Bytes>,
    pub current: Option<Bytes>,
}

/// Reads see only the changes before the last [`flush_changes`](Self::flush_changes).
pub struct ShardCopies {
    scratch: Scratch,
    /// Indexed by shard.
    shards: Vec<ShardCopy>,
    /// Indexed by shard.
    changes: Vec<Mutex<ScratchMap<Bytes, Option<Bytes>>>>,
}

impl ShardCopies {
    pub fn new(scratch: &Scratch, shards: Vec<ShardCopy>) -> Self {
        let create_map = |_| scratch.divide_buffer(shards.len() as u16).create_map().into();
        Self { scratch: scratch.clone(), changes: shards.iter().map(create_map).collect(), shards }
    }

    pub fn count_shards(&self) -> u16 {
        self.shards.len() as u16
    }

    pub fn create_sharded_map<K, V>(&self) -> ShardedMap<K, V> {
        self.scratch.create_sharded_map(self.count_shards())
    }

    /// The calls of `visit` are concurrent, so two of them must not give one key different values.
    pub fn visit_shards(&self, visit: impl Fn(ShardId) -> Result<()> + Send + Sync) -> Result<()> {
        self.scratch.visit_shards(self.count_shards(), visit)
    }

    /// Visits the records with `prefix`, like [`Self::visit_shards`].
    pub fn visit_records<T: DeserializeOwned>(
        &self,
        prefix: Prefix,
        visit: impl Fn(ShardId, Bytes, T) -> Result<()> + Sync,
    ) -> Result<()> {
        self.visit_shards(|shard| {
            self.iterate_table(shard, prefix)
                .try_for_each(|row| row.and_then(|(shard, key, record)| visit(shard, key, record)))
        })
    }

    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.count_shards()).map(ShardId)
    }

    pub fn get_shard(&self, shard: ShardId) -> Result<&ShardCopy> {
        self.shards.get(usize::from(shard.0)).ok_or_else(|| {
            Error::Invalid(format!("a record refers to shard {shard}, which the cluster map lacks"))
        })
    }

    pub fn get_header(&self, shard: ShardId) -> Result<MutexGuard<'_, Header>> {
        Ok(self.get_shard(shard)?.header.lock())
    }

    fn get_changes(
        &self,
        shard: ShardId,
    ) -> Result<MutexGuard<'_, ScratchMap<Bytes, Option<Bytes>>>> {
        self.get_shard(shard).map(|_| self.changes[usize::from(shard.0)].lock())
    }

    fn iterate_versions(
        &self,
        shard: ShardId,
        range: Range<&[u8]>,
    ) -> Result<impl Iterator<Item = Result<KeyVersions>> + use<>> {
        let [start, end] = [range.start, range.end].map(Bytes::copy_from_slice);
        let originals = self.get_shard(shard)?.pairs.iterate_range(start.clone()..end.clone());
        let changes = self.get_changes(shard)?.iterate_range(start..end);
        let rows = originals.merge_join_by(changes, |original, change| {
            let original_key = original.as_ref().ok().map(|(key, _)| key);
            original_key.cmp(&change.as_ref().ok().map(|(key, _)| key))
        });
        Ok(rows.map(|row| {
            let (original, (key, current)) = match row {
                EitherOrBoth::Left(original) => {
                    let (key, value) = original.map(|(key, value)| (key, Some(value)))?;
                    return Ok(KeyVersions { key, original: value.clone(), current: value });
                }
                EitherOrBoth::Right(change) => (None, change?),
                EitherOrBoth::Both(original, change) => (Some(original?.1), change?),
            };
            Ok(KeyVersions { key, original, current })
        }))
    }

    pub fn iterate_range<T: DeserializeOwned>(
        &self,
        shard: ShardId,
        range: Range<&[u8]>,
    ) -> impl Iterator<Item = Result<(ShardId, Bytes, T)>> + use<T> {
        let rows = [self.iterate_versions(shard, range)].into_iter().flatten_ok();
        let decode_row = move |row: Result<Result<KeyVersions>>| {
            let KeyVersions { key, current, .. } = row??;
            current.map(|value| Ok((shard, key, decode(&value)?))).transpose()
        };
        rows.filter_map(move |row| decode_row(row).transpose())
    }

    pub fn iterate_table<T: DeserializeOwned>(
        &self,
        shard: ShardId,
        prefix: Prefix,
    ) -> impl Iterator<Item = Result<(ShardId, Bytes, T)>> + use<T> {
        self.iterate_range(shard, &[prefix as u8]..&build_prefix_end(prefix))
    }

    pub fn list_records<T: DeserializeOwned>(
        &self,
        prefix: Prefix,
    ) -> impl Iterator<Item = Result<(ShardId, Bytes, T)>> + use<T> {
        Vec::from_iter(self.list_shards().map(|shard| self.iterate_table(shard, prefix)))
            .into_iter()
            .flatten()
    }

    fn list_keys(
        &self,
        shard: ShardId,
        prefix: Prefix,
    ) -> Result<impl Iterator<Item = Result<Bytes>> + use<>> {
        let rows = self.iterate_versions(shard, &[prefix as u8]..&build_prefix_end(prefix))?;
        Ok(rows.filter_map_ok(|row| row.current.map(|_| row.key)))
    }

    pub fn count_keys(&self, shard: ShardId, prefix: Prefix) -> Result<u64> {
        self.list_keys(shard, prefix)?.process_results(|keys| keys.count() as u64)
    }

    pub fn find_value(&self, shard: ShardId, key: impl Into<Bytes>) -> Result<Option<Bytes>> {
        let key = key.into();
        let change = self.get_changes(shard)?.get(&key)?;
        change.map_or_else(|| self.get_shard(shard)?.pairs.get(&key), Ok)
    }

    pub fn find_record<T: DeserializeOwned>(
        &self,
        shard: ShardId,
        key: impl Into<Bytes>,
    ) -> Result<Option<T>> {
        self.find_value(shard, key)?.map(|value| decode(&value)).transpose()
    }

    pub fn find_inode(&self, id: InodeId) -> Result<Option<InodeRecord>> {
        self.find_record(id.get_shard(), build_inode_key(id))
    }

    pub fn put_record(
        &self,
        shard: ShardId,
        key: impl Into<Bytes>,
        record: &impl Serialize,
    ) -> Result<()> {
        self.set_value(shard, key.into(), Some(encode(record).into()))
    }

    pub fn delete_key(&self, shard: ShardId, key: impl Into<Bytes>) -> Result<()> {
        self.set_value(shard, key.into(), None)
    }

    /// In all shards.
    pub fn delete_prefix(&self, prefix: Prefix) -> Result<()> {
        self.visit_shards(|shard| {
            self.list_keys(shard, prefix)?.try_for_each(|key| self.delete_key(shard, key?))
        })
    }

    pub fn set_value(&self, shard: ShardId, key: Bytes, value: Option<Bytes>) -> Result<()> {
        self.get_changes(shard)?.insert(&key, &value)
    }

    pub fn enqueue_item(
        &self,
        shard: ShardId,
        queue: GarbageQueue,
        suffix: &[u8],
        item: &impl Serialize,
    ) -> Result<()> {
        self.put_record(shard, queue.build_key(self.get_shard(shard)?.index, suffix), item)
    }

    /// The keys whose two versions differ.
    pub fn list_changes(
        &self,
        shard: ShardId,
    ) -> Result<impl Iterator<Item = Result<KeyVersions>>> {
        let pairs = &self.get_shard(shard)?.pairs;
        let find_change = |(key, current)| {
            let original = pairs.get(&key)?;
            Ok((original != current).then_some(KeyVersions { key, original, current }))
        };
        let changes = self.get_changes(shard)?.iterate_rows();
        Ok(changes.filter_map(move |change| change.and_then(find_change).transpose()))
    }

    pub fn flush_changes(&self) -> Result<()> {
        self.visit_shards(|shard| self.get_changes(shard)?.flush())
    }

    /// The last change.
    pub fn write_headers(&self) -> Result<()> {
        self.flush_changes()?;
        self.visit_shards(|shard| {
            let count_keys = |prefix: &Prefix| self.count_keys(shard, *prefix);
            let header = Header {
                inode_count: count_keys(&Prefix::Inode)?,
                stripe_count: count_keys(&Prefix::Stripe)?,
                garbage_count: QUEUE_PREFIXES.iter().map(count_keys).sum::<Result<_>>()?,
                ..std::mem::take(&mut *self.get_header(shard)?)
            };
            self.put_record(shard, HEADER_KEY, &header)
        })?;
        self.flush_changes()
    }
}
