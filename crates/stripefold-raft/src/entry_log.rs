//! One group's view of the shared log: terms, record positions and a cache of the newest entries.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use stripefold_disk::LogPosition;

use crate::MembershipChange;
use crate::entry::{EntryId, get_entry_size, get_membership_change};

/// A record of the shared log, and the entries in it that are still part of the group's log.
pub(crate) type StoredRange = (LogPosition, Range<u64>);

pub(crate) struct EntryLog {
    /// The index before the first entry.
    base_index: u64,
    last_index: u64,
    /// The first index of each term. The first element covers `base_index`.
    terms: VecDeque<EntryId>,
    /// The first index of each record. A record ends where the next one starts.
    records: VecDeque<(u64, LogPosition)>,
    /// The end of the last element of `records`.
    stored_index: u64,
    /// Ends at `last_index`. Holds at least the entries that are uncommitted or not yet stored.
    cache: VecDeque<Entry>,
    cache_size: usize,
    membership_changes: BTreeMap<u64, MembershipChange>,
    /// Entries that were read from the disk for the duration of one call into raft-rs.
    pub prefetched: Vec<Entry>,
    pub initial_state: RaftState,
}

impl EntryLog {
    pub fn new(base: EntryId) -> Self {
        Self {
            base_index: base.index,
            last_index: base.index,
            terms: [base].into(),
            records: VecDeque::new(),
            stored_index: base.index,
            cache: VecDeque::new(),
            cache_size: 0,
            membership_changes: BTreeMap::new(),
            prefetched: Vec::new(),
            initial_state: RaftState::default(),
        }
    }

    pub fn get_base_index(&self) -> u64 {
        self.base_index
    }

    pub fn get_last_index(&self) -> u64 {
        self.last_index
    }

    pub fn get_cache_size(&self) -> usize {
        self.cache_size
    }

    pub fn get_first_cached_index(&self) -> u64 {
        self.last_index + 1 - self.cache.len() as u64
    }

    pub fn get_id(&self, index: u64) -> Option<EntryId> {
        (self.base_index..=self.last_index).contains(&index).then(|| {
            let count = self.terms.partition_point(|start| start.index <= index);
            EntryId { term: self.terms[count - 1].term, index }
        })
    }

    pub fn contains(&self, id: EntryId) -> bool {
        self.get_id(id.index) == Some(id)
    }

    /// Replaces everything after `previous_index` with `entries`.
    pub fn append(&mut self, previous_index: u64, entries: Vec<Entry>) {
        if previous_index < self.last_index {
            self.truncate(previous_index);
        }
        for entry in entries {
            if self.terms.back().is_some_and(|start| start.term != entry.term) {
                self.terms.push_back(EntryId { term: entry.term, index: entry.index });
            }
            if let Some(change) = get_membership_change(&entry) {
                self.membership_changes.insert(entry.index, change);
            }
            self.last_index = entry.index;
            self.cache_size += get_entry_size(&entry);
            self.cache.push_back(entry);
        }
    }

    fn truncate(&mut self, last_index: u64) {
        while let Some(entry) = self.cache.pop_back_if(|entry| entry.index > last_index) {
            self.cache_size -= get_entry_size(&entry);
        }
        self.terms.truncate(self.terms.partition_point(|start| start.index <= last_index));
        self.records.truncate(self.records.partition_point(|(index, _)| *index <= last_index));
        self.membership_changes.split_off(&(last_index + 1));
        self.stored_index = self.stored_index.min(last_index);
        self.last_index = last_index;
    }

    /// Ignores a record that does not continue the log, which a snapshot has replaced since.
    pub fn add_record(&mut self, position: LogPosition, previous_index: u64, last: EntryId) {
        if previous_index == self.stored_index && last.index > previous_index && self.contains(last)
        {
            self.records.push_back((previous_index + 1, position));
            self.stored_index = last.index;
        }
    }

    /// Drops cached entries up to `unneeded_index`, and up to `commit_index` to meet `max_size`.
    pub fn evict(&mut self, unneeded_index: u64, commit_index: u64, max_size: usize) {
        while let Some(entry) = self.cache.front() {
            let limit = if self.cache_size > max_size { commit_index } else { unneeded_index };
            if entry.index > limit.min(self.stored_index) {
                break;
            }
            self.cache_size -= get_entry_size(entry);
            self.cache.pop_front();
        }
        if self.cache.is_empty() {
            self.cache.shrink_to(64);
        }
    }

    /// The last index that is stored in `segment` or before it.
    pub fn get_last_index_in_segment(&self, segment: u64) -> u64 {
        let count = self.records.partition_point(|(_, position)| position.segment <= segment);
        self.records.get(count).map_or(self.stored_index, |(index, _)| index - 1)
    }

    /// Forgets the entries up to `base_index`, which is the end of a record.
    pub fn compact(&mut self, base_index: u64) {
        self.evict(base_index, base_index, 0);
        self.records.drain(..self.records.partition_point(|(index, _)| *index <= base_index));
        self.terms.drain(..self.terms.partition_point(|start| start.index <= base_index) - 1);
        self.membership_changes = self.membership_changes.split_off(&(base_index + 1));
        self.base_index = base_index;
    }

    pub fn get_membership_changes(&self, indexes: Range<u64>) -> Vec<MembershipChange> {
        let changes = self.membership_changes.range(indexes.start..);
        changes.take_while(|(index, _)| **index < indexes.end).map(|(_, change)| *change).collect()
    }

    pub fn get_cached_entries(&self, first_index: u64) -> impl Iterator<Item = &Entry> {
        self.cache.range((first_index - self.get_first_cached_index()) as usize..)
    }

    /// The records that hold the uncached entries from `first_index`, up to `max_count` of them.
    pub fn locate(&self, first_index: u64, max_count: usize) -> Vec<StoredRange> {
        if first_index <= self.base_index {
            return Vec::new();
        }
        let end = self.get_first_cached_index();
        let skipped_count = self.records.partition_point(|(index, _)| *index <= first_index);
        let records = self.records.range(skipped_count.saturating_sub(1)..);
        let ends = records.clone().skip(1).map(|(index, _)| *index).chain([end]);
        records
            .zip(ends)
            .map(|((index, position), next)| (*position, first_index.max(*index)..next.min(end)))
            .take_while(|(_, indexes)| !indexes.is_empty())
            .take(max_count)
            .collect()
    }
}

/// Takes entries below `end` up to `max_size`, and at least one.
fn take_entries<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    end: u64,
    max_size: u64,
) -> Vec<Entry> {
    let mut size = 0;
    let is_within_limits = |entry: &&Entry| {
        let is_within_size = size <= max_size;
        size += get_entry_size(entry) as u64;
        is_within_size && entry.index < end
    };
    entries.take_while(is_within_limits).cloned().collect()
}

impl Storage for EntryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let max_size = max_size.into().unwrap_or(u64::MAX);
        if low <= self.base_index {
            Err(StorageError::Compacted.into())
        } else if low >= self.get_first_cached_index() {
            Ok(take_entries(self.get_cached_entries(low), high, max_size))
        } else if let Ok(offset) = self.prefetched.binary_search_by_key(&low, |entry| entry.index) {
            Ok(take_entries(self.prefetched[offset..].iter(), high, max_size))
        } else {
            Err(StorageError::LogTemporarilyUnavailable.into())
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.get_id(index).map(|id| id.term).ok_or_else(|| StorageError::Unavailable.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base_index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_index)
    }

    /// Snapshots are streamed outside raft-rs.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
