//! The layout of the key-value store that all groups of a node share.
//!
//! | Key | Value |
//! |---|---|
//! | `0u32, group: u32` | the group's [`Checkpoint`] |
//! | `group + 1: u32, generation: u32, key` | a value of the state machine |

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_platform::{KeyValueReader, KeyValueStore, Runtime, ScanVisitor, WriteBatch};
use stripefold_protocol::{Error, RaftGroupId, Result, decode, encode};

use crate::GroupMembers;
use crate::cache_misses::RecentMisses;
use crate::entry::EntryId;
use crate::lifecycle::Lifecycle;

const PREFIX_LENGTH: usize = 8;
const FIRST_KEY_SPACE: KeySpace = KeySpace(1 << 32);

/// The key prefix of one generation of a group. A snapshot is received into a new generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeySpace(u64);

impl KeySpace {
    pub fn add_prefix(self, key: &[u8]) -> Bytes {
        [&self.0.to_be_bytes(), key].concat().into()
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
    pub store: Arc<dyn KeyValueStore>,
    pub runtime: Runtime,
    pub lifecycle: Arc<Lifecycle>,
    pub recent_misses: RecentMisses,
}

impl StateStore {
    fn convert_result<T>(&self, result: io::Result<T>) -> Result<T> {
        result.map_err(|error| self.lifecycle.report_disk_error(error))
    }

    fn run_write(&self, write: impl FnMut() -> io::Result<()>) -> Result<()> {
        self.convert_result(self.lifecycle.retry_on_full_disk(write))
    }

    pub fn get(&self, prefixed_key: &[u8]) -> Result<Option<Bytes>> {
        self.convert_result(self.store.get(prefixed_key))
    }

    pub fn try_get(
        &self,
        prefixed_key: &[u8],
        may_start_read: bool,
    ) -> Result<Poll<Option<Bytes>>> {
        self.convert_result(self.store.try_get(prefixed_key, may_start_read))
    }

    pub fn scan(
        &self,
        key_space: KeySpace,
        start: &[u8],
        end: &[u8],
        visitor: ScanVisitor<'_>,
    ) -> Result<()> {
        let (start, end) = (key_space.add_prefix(start), key_space.add_prefix(end));
        self.convert_result(
            self.store.scan(&start, &end, &mut |key, value| visitor(&key[PREFIX_LENGTH..], value)),
        )
    }

    /// Visits the keys of `key_space` from `start` in `reader`.
    pub fn scan_to_end(
        &self,
        reader: &dyn KeyValueReader,
        key_space: KeySpace,
        start: &[u8],
        visitor: ScanVisitor<'_>,
    ) -> Result<()> {
        let (start, end) = (key_space.add_prefix(start), key_space.get_end_key());
        self.convert_result(
            reader.scan(&start, &end, &mut |key, value| visitor(&key[PREFIX_LENGTH..], value)),
        )
    }

    pub fn write_bulk(&self, batch: WriteBatch) -> Result<()> {
        self.run_write(|| self.store.write_bulk(batch.clone()))
    }

    pub fn write_checkpoint(
        &self,
        group: RaftGroupId,
        checkpoint: &Checkpoint,
        mut changes: WriteBatch,
    ) -> Result<()> {
        changes.push((get_checkpoint_key(group), Some(encode(checkpoint).into())));
        self.run_write(|| self.store.write(changes.clone()))
    }

    pub async fn sync(&self) -> Result<()> {
        // A later sync could succeed without the writes that this one lost.
        let result = self.convert_result(self.store.sync().await);
        result.inspect_err(|error| self.lifecycle.report_failure(error))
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

    pub fn read_checkpoints(&self) -> Result<BTreeMap<RaftGroupId, Checkpoint>> {
        let mut pairs = Vec::new();
        self.convert_result(self.store.scan(
            &[],
            &FIRST_KEY_SPACE.add_prefix(&[]),
            &mut |key, value| {
                pairs.push((KeySpace::from_key(key), decode(value)));
                ControlFlow::Continue(())
            },
        ))?;
        let parse = |(key, checkpoint): (Option<KeySpace>, Result<Checkpoint>)| {
            let key = key.ok_or_else(|| Error::Corrupt("checkpoint key is too short".into()))?;
            Ok((RaftGroupId(key.0 as u32), checkpoint?))
        };
        pairs.into_iter().map(parse).collect()
    }

    /// Returns the first key space from `start` that holds a key.
    fn find_key_space(&self, start: KeySpace, end: KeySpace) -> Result<Option<KeySpace>> {
        let mut found = None;
        self.convert_result(self.store.scan(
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
            if self.find_key_space(key_space, KeySpace(key_space.0 + 1))?.is_none() {
                return Ok(key_space);
            }
        }
    }

    /// Lists what a crash has left of replaced generations and incomplete snapshots.
    pub fn list_unused_key_spaces(
        &self,
        checkpoints: &BTreeMap<RaftGroupId, Checkpoint>,
    ) -> Result<Vec<KeySpace>> {
        let used = checkpoints.values().map(|checkpoint| checkpoint.key_space);
        let mut unused = Vec::new();
        let mut start = FIRST_KEY_SPACE;
        for end in used.chain([KeySpace(u64::MAX - 1)]) {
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
            let (start, end) = (key_space.add_prefix(&[]), key_space.get_end_key());
            let job_store = store.clone();
            let job = move || job_store.run_write(|| job_store.store.delete_range(&start, &end));
            store.runtime.run_blocking(job).await?;
            // An idle node writes no checkpoint that would make the deletion durable.
            store.sync_on_thread().await
        }));
    }
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", checkpoint: Checkpoint);
