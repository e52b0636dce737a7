//! Digests of the stripe ids in each slot, so that two nodes find the ranges in which they differ
//! without reading their indexes.
//!
//! A range is the stripes of one shard. A narrow stripe is in only some slots, so there is a digest for
//! each other slot of the group: the XOR of the hashes of the stripes that both slots must have.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use stripefold_disk::LogPosition;
use stripefold_platform::WriteBatch;
use stripefold_protocol::{Result, ShardId, Stripe, decode, encode};
use xxhash_rust::xxh3::xxh3_64;

use super::record::SlotId;

/// The first byte of all keys. By itself it is the key of the log position that the digests reflect.
/// Release 0.4.0 ignores these keys, so that position tells whether it has used the index since.
pub const DIGEST_PREFIX: u8 = b'd';

/// Without the shards whose digest is 0.
pub type ShardDigests = BTreeMap<ShardId, u64>;

#[derive(Default)]
pub struct Digests {
    /// By the index of the other slot.
    values: BTreeMap<(SlotId, ShardId), Vec<u64>>,
    changed_keys: BTreeSet<(SlotId, ShardId)>,
    stored_position: LogPosition,
    /// The values lack entries that the index had when it was loaded.
    pub is_incomplete: bool,
}

impl Digests {
    /// `key` is without [`DIGEST_PREFIX`].
    pub fn load_item(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        match key {
            [] => self.stored_position = decode(value)?,
            _ => drop(self.values.insert(decode(key)?, decode(value)?)),
        }
        Ok(())
    }

    /// Discards the loaded values unless they reflect the records below `applied`.
    pub fn check_position(&mut self, applied: LogPosition) {
        self.is_incomplete = self.stored_position != applied;
        if self.is_incomplete {
            self.changed_keys = std::mem::take(&mut self.values).into_keys().collect();
        }
    }

    /// Adds the stripe, or removes it if it was added.
    pub fn toggle_stripe(&mut self, slot: SlotId, stripe: &Stripe) {
        let (key, hash) = ((slot, stripe.id.shard), xxh3_64(&stripe.id.to_bytes()));
        let values = self.values.entry(key).or_default();
        for index in stripe.iterate_slots() {
            values.resize(values.len().max(index + 1), 0);
            values[index] ^= hash;
        }
        if values.iter().all(|value| *value == 0) {
            self.values.remove(&key);
        }
        self.changed_keys.insert(key);
    }

    /// Of the stripes in `slot` that also have a fragment in the slot `other_index`.
    pub fn list_digests(&self, slot: SlotId, other_index: u8) -> Option<ShardDigests> {
        let values = self.values.range((slot, ShardId(0))..=(slot, ShardId(u16::MAX)));
        let digests = values.filter_map(|((_, shard), values)| {
            Some((*shard, *values.get(usize::from(other_index)).filter(|value| **value != 0)?))
        });
        (!self.is_incomplete).then(|| digests.collect())
    }

    /// Returns the changes since the last call, for an index that reflects the records below `applied`.
    pub fn take_changes(&mut self, applied: LogPosition) -> WriteBatch {
        if self.is_incomplete {
            return WriteBatch::new();
        }
        let encode_item = |key| {
            let value = self.values.get(&key).map(encode);
            (encode(&(DIGEST_PREFIX, key)).into(), value.map(Bytes::from))
        };
        let mut batch: WriteBatch =
            std::mem::take(&mut self.changed_keys).into_iter().map(encode_item).collect();
        if std::mem::replace(&mut self.stored_position, applied) != applied {
            batch.push((Bytes::from_static(&[DIGEST_PREFIX]), Some(encode(&applied).into())));
        }
        batch
    }
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", digests: ((SlotId, ShardId), Vec<u64>, LogPosition));
