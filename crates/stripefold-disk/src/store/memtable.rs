//! The writes that are not in tables yet. Unlike that of `lsm-tree`, it verifies what it reads.

use std::cmp::Ordering;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use crossbeam_skiplist::SkipMap;
use lsm_tree::{SeqNo, Slice};
use xxhash_rust::xxh3::xxh3_64;

use super::tree::{Change, Item, StoreKey};
use crate::checked_key::assert_intact;

/// Added to the lengths of a key and its value in the size of a memtable.
const ITEM_OVERHEAD: usize = 64;

/// The versions of one key are ordered from the newest.
#[derive(PartialEq, Eq)]
struct VersionedKey {
    key: StoreKey,
    sequence_number: SeqNo,
    inverted_number: SeqNo,
}

impl VersionedKey {
    fn new(key: StoreKey, sequence_number: SeqNo) -> Self {
        Self { key, sequence_number, inverted_number: !sequence_number }
    }

    fn get_sequence_number(&self) -> SeqNo {
        assert_intact(self.sequence_number == !self.inverted_number);
        self.sequence_number
    }
}

impl Ord for VersionedKey {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let compare_numbers = || other.get_sequence_number().cmp(&self.get_sequence_number());
        self.key.cmp(&other.key).then_with(compare_numbers)
    }
}

impl PartialOrd for VersionedKey {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

struct CheckedValue {
    /// `None` for a tombstone.
    value: Option<Slice>,
    checksum: u64,
}

impl CheckedValue {
    fn new(value: Option<Bytes>) -> Self {
        let value = value.as_deref();
        Self { checksum: value.map_or(0, xxh3_64), value: value.map(Slice::from) }
    }

    fn get_value(&self) -> Option<Slice> {
        assert_intact(self.value.as_deref().map_or(0, xxh3_64) == self.checksum);
        self.value.clone()
    }
}

#[derive(Default)]
pub struct Memtable {
    items: SkipMap<VersionedKey, CheckedValue>,
    size: AtomicU64,
}

impl Memtable {
    pub fn get_size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    pub fn insert_changes(
        &self,
        sequence_number: SeqNo,
        changes: impl IntoIterator<Item = Change>,
    ) {
        let mut size = 0;
        for (key, value) in changes {
            size += ITEM_OVERHEAD + key.len() + value.as_ref().map_or(0, Bytes::len);
            let key = VersionedKey::new(StoreKey::new(&key), sequence_number);
            self.items.insert(key, CheckedValue::new(value));
        }
        self.size.fetch_add(size as u64, Relaxed);
    }

    /// Returns the newest version of `key` up to `sequence_number`, which is `None` for a tombstone.
    pub fn find_value(&self, key: &StoreKey, sequence_number: SeqNo) -> Option<Option<Slice>> {
        let bound = VersionedKey::new(key.clone(), sequence_number);
        let entry = self.items.lower_bound(std::ops::Bound::Included(&bound))?;
        (entry.key().key == *key).then(|| entry.value().get_value())
    }

    /// Yields all versions up to `sequence_number` of the keys from `start`.
    pub fn iterate_items(
        &self,
        start: &StoreKey,
        sequence_number: SeqNo,
    ) -> impl Iterator<Item = Item> + use<'_> {
        let mut buffer = Vec::new();
        (self.items.range(VersionedKey::new(start.clone(), SeqNo::MAX)..))
            .filter(move |entry| entry.key().get_sequence_number() <= sequence_number)
            .map(move |entry| {
                (entry.key().key.write_to(&mut buffer).into(), entry.value().get_value())
            })
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    #[test]
    fn damaged_item_is_neither_missed_nor_flushed() {
        let damages: [fn(&mut VersionedKey, &mut CheckedValue); 4] = [
            |key, _| assert!(key.key.flip_bit(63)),
            |key, _| key.sequence_number ^= 2,
            |_, value| value.value = Some("valud".into()),
            |_, value| value.value = None,
        ];
        for damage_item in damages {
            let (memtable, key) = (Memtable::default(), StoreKey::new(b"key"));
            let mut item =
                (VersionedKey::new(key.clone(), 1), CheckedValue::new(Some("value".into())));
            damage_item(&mut item.0, &mut item.1);
            memtable.items.insert(item.0, item.1);
            assert!(catch_unwind(AssertUnwindSafe(|| memtable.find_value(&key, 1))).is_err());
            let count_items = || memtable.iterate_items(&StoreKey::new(b""), SeqNo::MAX).count();
            assert!(catch_unwind(AssertUnwindSafe(count_items)).is_err());
        }
    }
}
