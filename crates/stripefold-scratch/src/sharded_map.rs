//! A map with one part per shard, which threads fill, sort and read independently.

use std::fmt;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefold_protocol::{InodeId, Result, ShardId, StripeId};

use crate::{Rows, Scratch, ScratchMap};

/// A key that sorts by its shard first.
pub trait ShardKey: Serialize + DeserializeOwned {
    fn get_key_shard(&self) -> ShardId;
}

impl ShardKey for ShardId {
    fn get_key_shard(&self) -> ShardId {
        *self
    }
}

impl ShardKey for InodeId {
    fn get_key_shard(&self) -> ShardId {
        self.get_shard()
    }
}

impl ShardKey for StripeId {
    fn get_key_shard(&self) -> ShardId {
        self.shard
    }
}

impl<A: ShardKey, B: Serialize + DeserializeOwned> ShardKey for (A, B) {
    fn get_key_shard(&self) -> ShardId {
        self.0.get_key_shard()
    }
}

impl<A: ShardKey, B: Serialize + DeserializeOwned, C: Serialize + DeserializeOwned> ShardKey
    for (A, B, C)
{
    fn get_key_shard(&self) -> ShardId {
        self.0.get_key_shard()
    }
}

/// Like a [`ScratchMap`]. Concurrent insertions of one key have no defined order.
pub struct ShardedMap<K, V = ()> {
    scratch: Scratch,
    /// Indexed by shard. The last one also has the keys of all higher shards.
    parts: Vec<Mutex<ScratchMap<K, V>>>,
}

impl Scratch {
    pub fn create_sharded_map<K, V>(&self, shard_count: u16) -> ShardedMap<K, V> {
        let create_part = |_| self.divide_buffer(shard_count).create_map().into();
        ShardedMap {
            scratch: self.clone(),
            parts: (0..shard_count.max(1)).map(create_part).collect(),
        }
    }
}

impl<K: ShardKey, V: Serialize + DeserializeOwned> ShardedMap<K, V> {
    fn get_part(&self, key: &impl ShardKey) -> &Mutex<ScratchMap<K, V>> {
        &self.parts[usize::from(key.get_key_shard().0).min(self.parts.len() - 1)]
    }

    pub fn insert(&self, key: &K, value: &V) -> Result<()> {
        self.get_part(key).lock().insert(key, value)
    }

    pub fn flush(&self) -> Result<()> {
        let flush_part = |shard| self.get_part(&shard).lock().flush();
        self.scratch.visit_shards(self.parts.len() as u16, flush_part)
    }

    pub fn count_rows(&self) -> u64 {
        self.parts.iter().map(|part| part.lock().count_rows()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.count_rows() == 0
    }

    pub fn get(&self, key: &K) -> Result<Option<V>> {
        Ok(self.iterate_prefix(key).next().transpose()?.map(|(_, value)| value))
    }

    pub fn contains_key(&self, key: &K) -> Result<bool> {
        Ok(self.get(key)?.is_some())
    }

    /// The rows whose keys are tuples that start with `fields`.
    pub fn iterate_prefix(&self, fields: &impl ShardKey) -> Rows<K, V> {
        self.get_part(fields).lock().iterate_prefix(fields)
    }

    pub fn iterate_rows(&self) -> impl Iterator<Item = Result<(K, V)>> + use<K, V> {
        Vec::from_iter(self.parts.iter().map(|part| part.lock().iterate_rows()))
            .into_iter()
            .flatten()
    }

    /// The part of the last shard also has the rows of all higher shards.
    pub fn iterate_part(&self, shard: ShardId) -> Rows<K, V> {
        self.get_part(&shard).lock().iterate_rows()
    }

    /// Calls `visit` with the rows of each part, like [`Scratch::visit_shards`].
    pub fn visit_parts(&self, visit: impl Fn(Rows<K, V>) -> Result<()> + Sync) -> Result<()> {
        self.scratch.visit_shards(self.parts.len() as u16, |shard| visit(self.iterate_part(shard)))
    }

    /// Only the rows of one part are visited in ascending order.
    pub fn visit_rows(&self, visit: impl Fn(K, V) -> Result<()> + Sync) -> Result<()> {
        self.visit_parts(|mut rows| {
            rows.try_for_each(|row| row.and_then(|row| visit(row.0, row.1)))
        })
    }
}

impl<K: ShardKey, V: Serialize + DeserializeOwned> ShardedMap<(K, u64), V> {
    /// Inserts `value` after the earlier values of `key`.
    pub fn append(&self, key: K, value: &V) -> Result<()> {
        self.get_part(&key).lock().append(key, value)
    }
}

impl<K, V> fmt::Debug for ShardedMap<K, V>
where
    ScratchMap<K, V>: fmt::Debug,
{
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.parts.fmt(formatter)
    }
}
