//! Key-value store contents and their behaviour in a crash.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use stripefold_platform::{KeyValueReader, ScanVisitor, WriteBatch};

/// Copied on write, so a clone is a snapshot.
#[derive(Clone, Default)]
pub(super) struct Entries(Arc<BTreeMap<Bytes, Bytes>>);

impl Entries {
    pub fn get_mut(&mut self) -> &mut BTreeMap<Bytes, Bytes> {
        Arc::make_mut(&mut self.0)
    }

    /// Returns the batch that undoes `batch`.
    fn apply_batch(&mut self, batch: WriteBatch) -> WriteBatch {
        let entries = self.get_mut();
        let apply_entry = |(key, value): (Bytes, Option<Bytes>)| match value {
            Some(value) => (key.clone(), entries.insert(key, value)),
            None => (key.clone(), entries.remove(&key)),
        };
        batch.into_iter().map(apply_entry).collect()
    }
}

impl KeyValueReader for Entries {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, start: &[u8], end: &[u8], visitor: ScanVisitor<'_>) -> io::Result<()> {
        if start < end {
            let mut range = self.0.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end)));
            let _ = range.try_for_each(|(key, value)| visitor(key, value));
        }
        Ok(())
    }
}

#[derive(Clone, Default)]
pub(super) struct Store {
    pub entries: Entries,
    pub is_corrupt: bool,
    /// For each unsynced batch, its operation number and the batch that undoes it.
    undo_log: VecDeque<(u64, WriteBatch)>,
}

impl Store {
    pub fn write_batch(&mut self, operation_number: u64, batch: WriteBatch) {
        let mut keys: Vec<_> = batch.iter().map(|(key, _)| key).collect();
        keys.sort();
        assert!(keys.is_sorted_by(|a, b| a < b), "a write batch contains a key twice");
        self.undo_log.push_back((operation_number, self.entries.apply_batch(batch)));
    }

    pub fn sync_through(&mut self, operation_number: u64) {
        self.undo_log.retain(|(number, _)| *number > operation_number);
    }

    /// Undoes a random suffix of the unsynced batches.
    pub fn lose_unsynced_suffix(&mut self, random: &mut impl Rng) {
        let kept_count = random.random_range(0..=self.undo_log.len());
        for (_, batch) in self.undo_log.split_off(kept_count).into_iter().rev() {
            self.entries.apply_batch(batch);
        }
    }
}
