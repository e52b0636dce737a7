//! The layout of the key-value store that all groups of a node share.
//!
//! | Key | Value |
//! |---|---|
//! | `0u32, group: u32` | the group's [`Checkpoint`] |
//! | `group + 1: u32, generation: u32, key` | a value of the state machine, and its [trailer](crate::value_checksum) |
//!
//! A key space with [`SEPARATE_BIT`] has a store of its own, which also holds its checkpoint. The
//! checkpoint in the shared store then only names that key space.

use std::collections::BTreeMap;
use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::task::Poll;

use bytes::{BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use stripefold_platform::{KeyValueReader, KeyValueStore, Runtime, ScanVisitor, WriteBatch};
use stripefold_protocol::{Error, RaftGroupId, Result, decode, encode};

use crate::GroupMembers;
use crate::cache_misses::RecentMisses;
use crate::disk_watchdog::DiskWatchdog;
use crate::entry::EntryId;
use crate::lifecycle::Lifecycle;
use crate::packed_pairs::PackedPairs;
use crate::separate_stores::SeparateStores;
use crate::value_checksum::{
    CheckedVisitor, TRAILER_LENGTH, append_trailer, check_stored_value, compute_checksum,
    report_damaged_value,
};

const PREFIX_LENGTH: usize = 8;
const FIRST_KEY_SPACE: KeySpace = KeySpace(1 << 32);
const SEPARATE_BIT: u64 = 1 << 63;

/// The key prefix of one generation of a group. A snapshot is received into a new generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeySpace(pub u64);

impl KeySpace {
    pub fn add_prefix(self, key: &[u8]) -> Bytes {
        [&self.0.to_be_bytes(), key].concat().into()
    }

    pub fn is_separate(self) -> bool {
        self.0 & SEPARATE_BIT != 0
    }

    fn from_key(key: &[u8]) -> Option<Self> {
        Some(Self(u64::from_be_bytes(*key.first_chunk()?)))
    }

    fn get_end_key(self) -> Bytes {
        Self(self.0.saturating_add(1)).add_prefix(&[])
    }
}

/// Written in one batch with the changes up to `applied`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub key_space: KeySpace,
    /// Zero while the replica waits for its first snapshot.
    pub applied: EntryId,
    pub members: GroupMembers,
    /// The end of the log of a removed replica, which may have been acknowledged. An older snapshot
    /// would be a rollback.
    pub min_snapshot: EntryId,
    pub is_removed: bool,
}

fn get_checkpoint_key(group: RaftGroupId) -> Bytes {
    KeySpace(group.0.into()).add_prefix(&[])
}

pub(crate) struct StateStore {
    pub shared: Arc<dyn KeyValueStore>,
    pub separate: SeparateStores,
    pub runtime: Runtime,
    pub lifecycle: Arc<Lifecycle>,
    pub recent_misses: RecentMisses,
    pub watchdog: DiskWatchdog,
}

impl StateStore {
    fn convert_result<T>(&self, result: io::Result<T>) -> Result<T> {
        result.map_err(|error| self.lifecycle.report_disk_error(error))
    }

    fn run_write(&self, write: impl FnMut() -> io::Result<()>) -> Result<()> {
        self.convert_result(self.lifecycle.retry_on_full_disk(write))
    }

    /// Passes the store that holds `prefixed_key` to `access`.
    pub fn access_store<T>(
        &self,
        prefixed_key: &[u8],
        access: impl FnOnce(&dyn KeyValueStore) -> T,
    ) -> T {
        self.access_key_space(KeySpace::from_key(prefixed_key).unwrap_or(FIRST_KEY_SPACE), access)
    }

    fn access_key_space<T>(
        &self,
        key_space: KeySpace,
        access: impl FnOnce(&dyn KeyValueStore) -> T,
    ) -> T {
        access(self.separate.find_store(key_space).as_deref().unwrap_or(&*self.shared))
    }

    pub fn list_stores(&self) -> Vec<Arc<dyn KeyValueStore>> {
        [self.separate.list_stores(), vec![self.shared.clone()]].concat()
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.list_stores().iter().map(|store| store.get_disk_bytes()).sum()
    }

    pub fn create_snapshot(&self, key_space: KeySpace) -> Arc<dyn KeyValueReader> {
        self.access_key_space(key_space, |store| store.create_snapshot())
    }

    fn remove_trailer(&self, prefixed_key: &[u8], stored: Option<Bytes>) -> Result<Option<Bytes>> {
        let Some(mut stored) = stored else { return Ok(None) };
        let key_space = KeySpace::from_key(prefixed_key).unwrap_or(FIRST_KEY_SPACE);
        let key = &prefixed_key[PREFIX_LENGTH..];
        let value = check_stored_value(key_space, key, &stored);
        stored.truncate(value.ok_or_else(|| report_damaged_value(Some(self), key))?.len());
        Ok(Some(stored))
    }

    /// Returns the bytes to store for `value`.
    pub fn add_trailer(&self, key_space: KeySpace, value: Bytes, checksum: u32) -> Bytes {
        let mut stored = Vec::with_capacity(value.len() + TRAILER_LENGTH);
        stored.extend_from_slice(&value);
        append_trailer(&mut stored, key_space, checksum);
        stored.into()
    }

    pub fn get(&self, prefixed_key: &[u8]) -> Result<Option<Bytes>> {
        let _read = self.watchdog.start_read();
        let stored = self.access_store(prefixed_key, |store| store.get(prefixed_key));
        self.remove_trailer(prefixed_key, self.convert_result(stored)?)
    }

    pub fn try_get(
        &self,
        prefixed_key: &[u8],
        may_start_read: bool,
    ) -> Result<Poll<Option<Bytes>>> {
        let stored =
            self.access_store(prefixed_key, |store| store.try_get(prefixed_key, may_start_read));
        match self.convert_result(stored)? {
            Poll::Ready(stored) => self.remove_trailer(prefixed_key, stored).map(Poll::Ready),
            Poll::Pending => Ok(Poll::Pending),
        }
    }

    pub fn scan(
        &self,
        key_space: KeySpace,
        start: &[u8],
        end: &[u8],
        visitor: CheckedVisitor<'_>,
    ) -> Result<()> {
        let range = key_space.add_prefix(start)..key_space.add_prefix(end);
        let _read = self.watchdog.start_read();
        self.access_key_space(key_space, |store| self.scan_range(store, key_space, range, visitor))
    }

    /// Visits the keys of `key_space` from `start` in `reader`.
    pub fn scan_to_end(
        &self,
        reader: &dyn KeyValueReader,
        key_space: KeySpace,
        start: &[u8],
        visitor: CheckedVisitor<'_>,
    ) -> Result<()> {
        let range = key_space.add_prefix(start)..key_space.get_end_key();
        self.scan_range(reader, key_space, range, visitor)
    }

    /// Visits the keys of `key_space` from `start`, with their trailers.
    pub fn scan_stored_values(
        &self,
        key_space: KeySpace,
        start: &[u8],
        visitor: ScanVisitor<'_>,
    ) -> Result<()> {
        let (start, end) = (key_space.add_prefix(start), key_space.get_end_key());
        self.convert_result(self.access_key_space(key_space, |store| {
            store.scan(&start, &end, &mut |key, stored| visitor(&key[PREFIX_LENGTH..], stored))
        }))
    }

    fn scan_range(
        &self,
        reader: &dyn KeyValueReader,
        key_space: KeySpace,
        Range { start, end }: Range<Bytes>,
        visitor: CheckedVisitor<'_>,
    ) -> Result<()> {
        self.convert_result(reader.scan(&start, &end, &mut |key, stored| {
            let key = &key[PREFIX_LENGTH..];
            visitor(key, check_stored_value(key_space, key, stored))
        }))
    }

    pub fn write_bulk(&self, key_space: KeySpace, chunks: &[PackedPairs]) -> Result<()> {
        let create_batch = || {
            let mut batch = WriteBatch::new();
            for chunk in chunks {
                let mut keys = BytesMut::with_capacity(chunk.0.len());
                for (key, value) in chunk.iterate_pairs() {
                    keys.put_u64(key_space.0);
                    keys.put_slice(key);
                    let checksum = compute_checksum(key, value);
                    let stored = self.add_trailer(key_space, chunk.0.slice_ref(value), checksum);
                    batch.push((keys.split().freeze(), Some(stored)));
                }
            }
            batch
        };
        self.run_write(|| {
            self.access_key_space(key_space, |store| store.write_bulk(create_batch()))
        })
    }

    /// The keys of `changes` have no prefix.
    pub fn write_changes(
        &self,
        key_space: KeySpace,
        changes: &BTreeMap<Bytes, Option<Bytes>>,
        write: fn(&dyn KeyValueStore, WriteBatch) -> io::Result<()>,
    ) -> Result<()> {
        let convert_change = |(key, value): (&Bytes, &Option<Bytes>)| {
            let add_trailer = |value: &Bytes| {
                self.add_trailer(key_space, value.clone(), compute_checksum(key, value))
            };
            (key_space.add_prefix(key), value.as_ref().map(add_trailer))
        };
        let create_batch = || changes.iter().map(convert_change).collect();
        self.run_write(|| self.access_key_space(key_space, |store| write(store, create_batch())))
    }

    pub fn write_checkpoint(
        &self,
        group: RaftGroupId,
        checkpoint: &Checkpoint,
        mut changes: WriteBatch,
    ) -> Result<()> {
        changes.push((get_checkpoint_key(group), Some(encode(checkpoint).into())));
        self.run_write(|| {
            self.access_key_space(checkpoint.key_space, |store| store.write(changes.clone()))
        })
    }

    /// Makes the key space of `checkpoint` that of `group`. A separate one must hold a synced checkpoint.
    pub fn switch_key_space(&self, group: RaftGroupId, checkpoint: &Checkpoint) -> Result<()> {
        let change = (get_checkpoint_key(group), Some(encode(checkpoint).into()));
        self.run_write(|| self.shared.write(vec![change.clone()]))
    }

    pub async fn sync(&self) -> Result<()> {
        for store in self.list_stores() {
            // A later sync could succeed without the writes that this one lost.
            let result = self.convert_result(store.sync().await);
            result.inspect_err(|error| self.lifecycle.report_failure(error))?;
        }
        Ok(())
    }

    pub async fn sync_on_thread(self: &Arc<Self>) -> Result<()> {
        let store = self.clone();
        self.runtime.run_on_thread("raft-sync", async move { store.sync().await }).await
    }

    pub fn read_checkpoint(
        &self,
        reader: &dyn KeyValueReader,
        group: RaftGroupId,
    ) -> Result<Checkpoint> {
        decode(&self.convert_result(reader.get(&get_checkpoint_key(group)))?.unwrap_or_default())
    }

    /// Opens the separate stores that the groups use.
    pub fn load_checkpoints(&self) -> Result<BTreeMap<RaftGroupId, Checkpoint>> {
        let mut pairs = Vec::new();
        self.convert_result(self.shared.scan(
            &[],
            &FIRST_KEY_SPACE.add_prefix(&[]),
            &mut |key, value| {
                pairs.push((key.to_vec(), decode(value)));
                ControlFlow::Continue(())
            },
        ))?;
        let parse = |(key, checkpoint): (Vec<u8>, Result<Checkpoint>)| {
            let key = KeySpace::from_key(&key)
                .ok_or_else(|| Error::Corrupt(format!("checkpoint key {key:02x?} is too short")))?;
            let (group, key_space) = (RaftGroupId(key.0 as u32), checkpoint?.key_space);
            if key_space.is_separate() {
                // A missing store is opened without a checkpoint, which is reported as damage.
                self.run_write(|| self.separate.open_store(key_space))?;
            }
            Ok((group, self.read_checkpoint(&*self.create_snapshot(key_space), group)?))
        };
        pairs.into_iter().map(parse).collect()
    }

    /// Returns the first key space from `start` that holds a key.
    fn find_key_space(&self, start: KeySpace, end: KeySpace) -> Result<Option<KeySpace>> {
        let mut found = None;
        self.convert_result(self.shared.scan(
            &start.add_prefix(&[]),
            &end.add_prefix(&[]),
            &mut |key, _| {
                found = KeySpace::from_key(key);
                ControlFlow::Break(())
            },
        ))?;
        Ok(found)
    }

    /// A random generation avoids a durable counter, and the tombstones of earlier generations.
    pub fn allocate_key_space(&self, group: RaftGroupId) -> Result<KeySpace> {
        loop {
            let generation = self.runtime.generate_u64() >> 32;
            let key_space = KeySpace((u64::from(group.0) + 1) << 32 | generation);
            if self.find_key_space(key_space, KeySpace(key_space.0 + 1))?.is_none()
                && self.separate.find_store(KeySpace(key_space.0 | SEPARATE_BIT)).is_none()
            {
                return Ok(key_space);
            }
        }
    }

    /// Returns the key space that takes the place of the empty `key_space`.
    pub fn create_separate_store(&self, key_space: KeySpace) -> Result<KeySpace> {
        let key_space = KeySpace(key_space.0 | SEPARATE_BIT);
        self.run_write(|| self.separate.open_store(key_space)).map(|()| key_space)
    }

    /// Lists what a crash has left of replaced generations and incomplete snapshots.
    pub fn list_unused_key_spaces(
        &self,
        checkpoints: &BTreeMap<RaftGroupId, Checkpoint>,
    ) -> Result<Vec<KeySpace>> {
        let used = checkpoints.values().map(|checkpoint| checkpoint.key_space);
        let mut unused = self.convert_result(self.separate.list_key_spaces())?;
        unused.retain(|key_space| self.separate.find_store(*key_space).is_none());
        let mut start = FIRST_KEY_SPACE;
        for end in used.filter(|key_space| !key_space.is_separate()).chain([KeySpace(u64::MAX - 1)])
        {
            while let Some(key_space) = self.find_key_space(start, end)? {
                unused.push(key_space);
                start = KeySpace(key_space.0 + 1);
            }
            start = KeySpace(end.0 + 1);
        }
        Ok(unused)
    }

    /// Deletes the keys in the background. The next start resumes an interrupted deletion.
    pub fn delete_key_space(self: &Arc<Self>, key_space: KeySpace) {
        let store = self.clone();
        self.runtime.spawn(self.lifecycle.supervise(async move {
            if key_space.is_separate() {
                return store
                    .convert_result(store.separate.remove_store(&store.runtime, key_space).await);
            }
            let (start, end) = (key_space.add_prefix(&[]), key_space.get_end_key());
            let job_store = store.clone();
            let job = move || job_store.run_write(|| job_store.shared.delete_range(&start, &end));
            store.runtime.run_blocking(job).await?;
            // An idle node writes no checkpoint that would make the deletion durable.
            store.sync_on_thread().await
        }));
    }
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", checkpoint: Checkpoint);
