//! A table by shard id that fills on first use, without a lock that all shards share.

use std::sync::OnceLock;

use stripefold_protocol::ShardId;

/// Indexed by the two bytes of a shard id.
pub(crate) struct ShardTable<T>(LazyTable<LazyTable<T>>);

impl<T> Default for ShardTable<T> {
    fn default() -> Self {
        Self(LazyTable::new())
    }
}

impl<T> ShardTable<T> {
    pub fn get_or_create(&self, shard: ShardId, create: impl FnOnce() -> T) -> &T {
        let [high, low] = shard.0.to_be_bytes();
        self.0.get_or_create(high, LazyTable::new).get_or_create(low, create)
    }

    /// In the order of the shard ids.
    pub fn iterate(&self) -> impl Iterator<Item = &T> {
        self.0.iterate().flat_map(LazyTable::iterate)
    }
}

struct LazyTable<T>([OnceLock<Box<T>>; 256]);

impl<T> LazyTable<T> {
    fn new() -> Self {
        Self([const { OnceLock::new() }; 256])
    }

    fn get_or_create(&self, index: u8, create: impl FnOnce() -> T) -> &T {
        self.0[usize::from(index)].get_or_init(|| Box::new(create()))
    }

    fn iterate(&self) -> impl Iterator<Item = &T> {
        self.0.iter().filter_map(|slot| slot.get().map(Box::as_ref))
    }
}
