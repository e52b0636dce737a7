//! The fragment index: a key-value store under an in-memory overlay of recent changes.
//!
//! The log is the store's write-ahead log. Each entry is stored twice: under its fragment key for
//! reads and listings, and under its log position for compaction, sweep and scrub.

use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_disk::{LogPosition, RECORD_HEADER_LENGTH};
use stripefold_platform::{KeyValueReader, KeyValueStore, WriteBatch};
use stripefold_protocol::{Error, Result, StripeId, decode, encode};
use tokio::sync::watch;

use super::digests::{DIGEST_PREFIX, Digests, ShardDigests};
use super::record::{FragmentKey, IndexEntry, Record, SlotId};
use super::summary::{Fence, SUMMARY_PREFIX, Summary};

const FRAGMENT_PREFIX: u8 = b'f';
const POSITION_PREFIX: u8 = b'p';
/// With this many changes in the overlay, the log writer waits for a flush.
const MAX_OVERLAY_LENGTH: usize = 200_000;
const DIGEST_PAGE_LENGTH: usize = 4096;
const CACHE_GENERATION_LENGTH: usize = 50_000;

/// The store when it was loaded, and the first key that the digests lack.
type UndigestedEntries = (Arc<dyn KeyValueReader>, Vec<u8>);

/// Methods block on the disk unless they say otherwise.
pub struct Index {
    store: Arc<dyn KeyValueStore>,
    state: Mutex<State>,
    /// `None` once the digests are complete.
    undigested_entries: Mutex<Option<UndigestedEntries>>,
    /// Serializes flushes. Holds the summary changes of a flush that has failed.
    unwritten_summary: Mutex<Option<WriteBatch>>,
    /// `Corrupt` if the index must be rebuilt, and another error if the disk has failed.
    failure: watch::Sender<Option<Error>>,
}

#[derive(Default)]
struct State {
    summary: Summary,
    digests: Digests,
    overlay: FxHashMap<FragmentKey, Change>,
    /// The previous overlay, while it is written to the store.
    flushing: Arc<FxHashMap<FragmentKey, Change>>,
    /// Recent lookups, newer generation first. A write looks up its absent key before and after its sync.
    cache: [FxHashMap<FragmentKey, Option<IndexEntry>>; 2],
    change_count: u64,
}

#[derive(Clone, Copy)]
struct Change {
    /// The position of the entry that this change hides.
    previous_position: Option<LogPosition>,
    entry: Option<IndexEntry>,
}

impl State {
    /// Returns `None` if only the store knows the answer.
    fn find_entry(&self, key: &FragmentKey) -> Option<Option<IndexEntry>> {
        let change = self.overlay.get(key).or_else(|| self.flushing.get(key));
        let find_cached = || self.cache.iter().find_map(|cache| cache.get(key).copied());
        change.map(|change| change.entry).or_else(find_cached)
    }

    fn cache_entry(&mut self, key: FragmentKey, entry: Option<IndexEntry>) {
        if self.cache[0].len() >= CACHE_GENERATION_LENGTH {
            self.cache.swap(0, 1);
            self.cache[0].clear();
        }
        self.cache[0].insert(key, entry);
    }
}

impl Index {
    pub fn load(store: Arc<dyn KeyValueStore>) -> Result<Self> {
        let index = Self {
            store,
            state: Mutex::default(),
            undigested_entries: Mutex::default(),
            unwritten_summary: Mutex::default(),
            failure: watch::Sender::new(None),
        };
        let mut state = State::default();
        index.scan_store(
            &*index.store,
            &[SUMMARY_PREFIX],
            &[SUMMARY_PREFIX + 1],
            |key, value| state.summary.load_item(&key[1..], value).map(ControlFlow::Continue),
        )?;
        index.scan_store(&*index.store, &[DIGEST_PREFIX], &[DIGEST_PREFIX + 1], |key, value| {
            state.digests.load_item(&key[1..], value).map(ControlFlow::Continue)
        })?;
        state.digests.check_position(state.summary.cursors.applied);
        *index.undigested_entries.lock() = state
            .digests
            .is_incomplete
            .then(|| (index.store.create_snapshot(), vec![FRAGMENT_PREFIX]));
        *index.state.lock() = state;
        Ok(index)
    }

    /// Does not block on the disk. Returns `None` until [`Self::extend_digests`] has returned true.
    pub fn list_digests(&self, slot: SlotId, other_index: u8) -> Option<ShardDigests> {
        self.state.lock().digests.list_digests(slot, other_index)
    }

    /// Adds a page of the entries that release 0.4.0 has left. Returns true if none remains.
    pub fn extend_digests(&self) -> Result<bool> {
        let mut undigested_entries = self.undigested_entries.lock();
        let Some((snapshot, start)) = &mut *undigested_entries else { return Ok(true) };
        let mut fragments = Vec::new();
        self.scan_store(&**snapshot, start, &[FRAGMENT_PREFIX + 1], |_, value| {
            fragments.push(decode_entry(value)?.fragment);
            let is_full = fragments.len() >= DIGEST_PAGE_LENGTH;
            Ok(if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        let digests = &mut self.state.lock().digests;
        fragments.iter().for_each(|item| digests.toggle_stripe(item.get_key().slot, &item.stripe));
        match fragments.get(DIGEST_PAGE_LENGTH - 1) {
            Some(last) => *start = encode_next_key(&last.get_key()),
            None => (digests.is_incomplete, *undigested_entries) = (false, None),
        }
        Ok(undigested_entries.is_none())
    }

    /// Does not block on the disk.
    pub fn lock_summary(&self) -> MappedMutexGuard<'_, Summary> {
        MutexGuard::map(self.state.lock(), |state| &mut state.summary)
    }

    pub async fn wait_for_failure(&self) -> Error {
        let mut failure = self.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await.ok().and_then(|error| error.clone());
        failure.expect("the index owns the sender")
    }

    /// Does not block on the disk. Returns `None` if the entry is absent or not in memory.
    pub fn find_cached_entry(&self, key: &FragmentKey) -> Option<IndexEntry> {
        self.state.lock().find_entry(key).flatten()
    }

    pub fn get_entry(&self, key: &FragmentKey) -> Result<Option<IndexEntry>> {
        let change_count = {
            let state = self.state.lock();
            match state.find_entry(key) {
                Some(entry) => return Ok(entry),
                None => state.change_count,
            }
        };
        let value = self.store.get(&encode_fragment_key(key));
        let value = value.map_err(|error| self.fail(convert_store_error(error)))?;
        let entry = value.map(|value| decode_entry(&value)).transpose();
        let entry = entry.map_err(|error| self.fail(error))?;
        let mut state = self.state.lock();
        if state.change_count == change_count {
            state.cache_entry(*key, entry);
        }
        Ok(entry)
    }

    /// Applies a synced record of `length` bytes. Only one thread applies records.
    pub fn apply_record(&self, position: LogPosition, length: u32, record: &Record) -> Result<()> {
        let changes = match record {
            Record::Fragment(fragment) => {
                let entry = IndexEntry { fragment: *fragment, position, record_length: length };
                vec![(fragment.get_key(), Some(entry))]
            }
            Record::Deletion(keys) => keys.iter().map(|key| (*key, None)).collect(),
            Record::Fence { .. } => Vec::new(),
        };
        let stored_entries = changes.iter().map(|(key, _)| self.get_entry(key));
        let stored_entries = stored_entries.collect::<Result<Vec<_>>>()?;

        // One critical section, so that a flush never sees a part of a record.
        let mut state = self.state.lock();
        for ((key, entry), stored_entry) in changes.into_iter().zip(stored_entries) {
            let previous = state.overlay.get(&key).map_or(stored_entry, |change| change.entry);
            if let Some(previous) = &previous {
                state.summary.count_entry(key.slot, previous, -1);
                state.digests.toggle_stripe(key.slot, &previous.fragment.stripe);
                state.cache.iter_mut().for_each(|cache| _ = cache.remove(&key));
            }
            if let Some(entry) = entry {
                state.summary.count_entry(key.slot, &entry, 1);
                state.digests.toggle_stripe(key.slot, &entry.fragment.stripe);
                state.cache_entry(key, Some(entry));
            }
            let previous_position = previous.map(|entry| entry.position);
            state.overlay.entry(key).or_insert(Change { previous_position, entry }).entry = entry;
        }
        if let Record::Fence { group, epoch } = *record {
            state.summary.raise_fence(group, Fence { epoch, segment: position.segment });
        }
        let end_offset = position.offset + RECORD_HEADER_LENGTH + length;
        state.summary.extend_segment(position.segment, end_offset.into());
        state.summary.cursors.applied = LogPosition { offset: end_offset, ..position };
        state.change_count += 1;
        Ok(())
    }

    pub fn limit_overlay(&self) -> Result<()> {
        let is_full = self.state.lock().overlay.len() >= MAX_OVERLAY_LENGTH;
        if is_full { self.flush() } else { Ok(()) }
    }

    /// Writes the overlay and the summary to the store in one atomic batch.
    pub fn flush(&self) -> Result<()> {
        let mut unwritten_summary = self.unwritten_summary.lock();
        self.write_flushing_layer(&mut unwritten_summary)?;
        {
            let mut state = self.state.lock();
            state.flushing = Arc::new(std::mem::take(&mut state.overlay));
            let State { summary, digests, .. } = &mut *state;
            *unwritten_summary = Some(
                [summary.take_changes(), digests.take_changes(summary.cursors.applied)].concat(),
            );
        }
        self.write_flushing_layer(&mut unwritten_summary)
    }

    /// Makes everything that was applied before the call durable.
    pub async fn write_checkpoint(&self) -> Result<()> {
        self.flush()?;
        self.store.sync().await.map_err(|error| self.fail(convert_store_error(error)))
    }

    pub fn scrub_files(&self) -> Result<()> {
        self.store.scrub_files().map_err(convert_store_error)
    }

    /// Returns up to `limit` entries of `slot` in order of stripe id, from behind `after` to `last`.
    pub fn list_slot(
        &self,
        slot: SlotId,
        after: Option<StripeId>,
        last: Option<StripeId>,
        limit: usize,
    ) -> Result<Vec<IndexEntry>> {
        let encode_bound = |stripe| encode_next_key(&FragmentKey { slot, stripe });
        let start = after.map_or(encode_slot_prefix(slot), encode_bound);
        let slot_end =
            [&encode_slot_prefix(slot)[..], &[u8::MAX; StripeId::ENCODED_LENGTH + 1]].concat();
        let end = last.map_or(slot_end, encode_bound);
        if start >= end {
            return Ok(Vec::new());
        }
        self.list_entries(&start, &end, limit, u64::MAX)
    }

    /// Returns the live records in `range` in log order, until one of the limits is reached.
    pub fn list_positions(
        &self,
        range: Range<LogPosition>,
        limit: usize,
        byte_limit: u64,
    ) -> Result<Vec<IndexEntry>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let (start, end) = (encode_position_key(range.start), encode_position_key(range.end));
        self.list_entries(&start, &end, limit, byte_limit)
    }

    fn list_entries(
        &self,
        start: &[u8],
        end: &[u8],
        limit: usize,
        mut byte_limit: u64,
    ) -> Result<Vec<IndexEntry>> {
        self.flush()?;
        let mut entries = Vec::new();
        self.scan_store(&*self.store, start, end, |_, value| {
            let entry = decode_entry(value)?;
            entries.push(entry);
            byte_limit = byte_limit.saturating_sub(entry.get_disk_length());
            let is_full = entries.len() >= limit || byte_limit == 0;
            Ok(if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(entries)
    }

    fn scan_store(
        &self,
        store: &dyn KeyValueReader,
        start: &[u8],
        end: &[u8],
        mut visitor: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let mut visit_result = Ok(());
        let scan_result = store.scan(start, end, &mut |key, value| {
            visitor(key, value).unwrap_or_else(|error| {
                visit_result = Err(error);
                ControlFlow::Break(())
            })
        });
        scan_result.map_err(convert_store_error).and(visit_result).map_err(|error| self.fail(error))
    }

    fn write_flushing_layer(&self, unwritten_summary: &mut Option<WriteBatch>) -> Result<()> {
        let Some(mut batch) = unwritten_summary.clone() else { return Ok(()) };
        let changes = self.state.lock().flushing.clone();
        let mut positions = FxHashSet::default();
        for (key, change) in changes.iter() {
            let new_position = change.entry.map(|entry| entry.position);
            for position in change.previous_position.into_iter().chain(new_position) {
                if !positions.insert(position) {
                    let reason = format!("two index entries have the position {position:?}");
                    return Err(self.fail(Error::Corrupt(reason)));
                }
            }
            let value = change.entry.map(|entry| Bytes::from(encode(&entry)));
            if let Some(position) = change.previous_position {
                batch.push((encode_position_key(position), None));
            }
            if let Some(entry) = change.entry {
                batch.push((encode_position_key(entry.position), value.clone()));
            }
            if value.is_some() || change.previous_position.is_some() {
                batch.push((encode_fragment_key(key), value));
            }
        }
        if !batch.is_empty() {
            self.store.write(batch).map_err(|error| {
                match stripefold_protocol::is_disk_full(&error) {
                    true => error.into(),
                    false => self.fail(convert_store_error(error)),
                }
            })?;
        }
        self.state.lock().flushing = Arc::default();
        *unwritten_summary = None;
        Ok(())
    }

    /// Ends the node's use of the index. After `Corrupt` it is rebuilt.
    pub fn fail(&self, error: Error) -> Error {
        self.failure.send_modify(|failure| _ = failure.get_or_insert(error.clone()));
        error
    }
}

/// Tells damaged content from a failing disk.
pub fn convert_store_error(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::InvalidData => Error::Corrupt(format!("fragment index: {error}")),
        _ => error.into(),
    }
}

fn decode_entry(value: &[u8]) -> Result<IndexEntry> {
    let entry: IndexEntry = decode(value)?;
    entry.fragment.validate().map_err(|error| Error::Corrupt(error.to_string()))?;
    Ok(entry)
}

fn encode_slot_prefix(slot: SlotId) -> Vec<u8> {
    [&[FRAGMENT_PREFIX][..], &slot.group.0.to_be_bytes(), &[slot.index]].concat()
}

fn encode_fragment_key(key: &FragmentKey) -> Bytes {
    [&encode_slot_prefix(key.slot)[..], &key.stripe.to_bytes()].concat().into()
}

fn encode_next_key(key: &FragmentKey) -> Vec<u8> {
    [&encode_fragment_key(key)[..], &[0]].concat()
}

fn encode_position_key(position: LogPosition) -> Bytes {
    let LogPosition { segment, offset } = position;
    [&[POSITION_PREFIX][..], &segment.to_be_bytes(), &offset.to_be_bytes()].concat().into()
}
