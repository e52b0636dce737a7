//! The context in which one command is executed.

use std::collections::BTreeSet;

use stripefold_protocol::metadata::{Effects, LeaseKey};
use stripefold_protocol::{CacheId, Error, InodeId, Result, ShardId, Timestamp};
use stripefold_raft::GroupStore;

use crate::ShardState;
use crate::command::Events;
use crate::records::reader::Reader;
use crate::records::store::RecordStore;

/// Far below [`stripefold_raft::MAX_COMMAND_LENGTH`], beyond which the log refuses an entry.
const FULL_ENTRY_LENGTH: usize = 1 << 20;

/// The context in which one command is executed.
///
/// Each operation and step runs in `run_atomically`, so it may fail after a change. The leader's
/// own commands keep their progress when they fail.
pub(crate) struct Applier<'a> {
    pub state: &'a mut ShardState,
    pub store: &'a mut GroupStore,
    pub index: u64,
    pub time: Timestamp,
    /// Dates changes of directory entries. Before `time` if a client has already shown the change.
    pub entry_time: Timestamp,
    /// The command is from a log of format 1, whose exclusive leases covered only absent names.
    pub is_format_1: bool,
    pub busy_shards: &'a [ShardId],
    pub is_name_reserved: bool,

    /// The cache on whose behalf the entry changes data.
    pub cache: CacheId,
    pub effects: Effects,
    pub lease_keys: Vec<LeaseKey>,
    /// The revoked read leases of directories from images, each with its exempt cache.
    pub revoked_image_keys: Vec<(LeaseKey, Option<CacheId>)>,
    pub events: Events,
    /// Directories that are ready to move their entries.
    pub split_directories: BTreeSet<InodeId>,
    /// A split would refuse the rest of a replay, and fence its client.
    pub is_replay: bool,
}

impl<'a> Applier<'a> {
    pub fn new(state: &'a mut ShardState, store: &'a mut GroupStore, index: u64) -> Self {
        Self {
            time: state.header.clock,
            entry_time: state.header.clock,
            state,
            store,
            index,
            is_format_1: false,
            busy_shards: &[],
            is_name_reserved: false,

            cache: CacheId::default(),
            effects: Effects::default(),
            lease_keys: Vec::new(),
            revoked_image_keys: Vec::new(),
            events: Events::default(),
            split_directories: BTreeSet::new(),
            is_replay: false,
        }
    }

    /// A command whose work grows with the state stops at this point, and a later one continues.
    pub fn is_entry_full(&self) -> bool {
        !self.is_format_1 && self.store.get_recorded_length() >= FULL_ENTRY_LENGTH
    }

    /// For a key that most inodes lack, since a deletion would leave a tombstone for each.
    pub fn delete_if_present(&mut self, key: Vec<u8>) -> Result<()> {
        if self.store.get(&key)?.is_some() {
            self.store.delete(key);
        }
        Ok(())
    }

    pub fn get_reader(&self) -> Reader<'_> {
        Reader { state: self.state, store: RecordStore::new(self.store), index: self.index }
    }
}

/// Moves an error of this replica's disk to the outer result. Such an error must never become a
/// recorded outcome, because the other replicas would record a different one.
pub(crate) fn separate_fatal_error<T>(result: Result<T>) -> Result<Result<T>> {
    match result {
        Err(error @ (Error::Disk(_) | Error::Corrupt(_))) => Err(error),
        result => Ok(result),
    }
}
