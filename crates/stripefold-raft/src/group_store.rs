//! A group's key range of the shared store, under a write-back overlay.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use stripefold_disk::CheckedKey;
use stripefold_platform::{KeyValueReader, ScanVisitor, WriteBatch};
use stripefold_protocol::{Error, Result};

use crate::CacheMisses;
use crate::empty_ranges::EmptyRanges;
use crate::state_store::{KeySpace, StateStore};
use crate::value_checksum::{
    CheckedVisitor, compute_checksum, report_damaged_value, scan_intact_values,
};
use crate::write_set::RecordedChange;

/// The memory of an overlay element apart from its key and value.
const CHANGE_OVERHEAD: usize = 128;

/// Its head tells inodes and directory entries apart.
pub(crate) type OverlayKey = CheckedKey<3>;

#[derive(Clone)]
pub(crate) struct Change {
    value: Option<Bytes>,
    /// All ones if the layers below do not hold the key. No flipped bit can then cancel a deletion.
    new_mask: u32,
    /// Of the key and the value. The store gets it unverified, so damage stays detectable there.
    checksum: u32,
}

impl Change {
    fn is_new(&self) -> bool {
        self.new_mask == u32::MAX
    }

    fn is_intact(&self, key: &[u8]) -> bool {
        self.value.as_ref().is_none_or(|value| compute_checksum(key, value) == self.checksum)
    }
}

fn compute_change_size(key: &[u8], value: &Option<Bytes>) -> usize {
    CHANGE_OVERHEAD + key.len() + value.as_ref().map_or(0, Bytes::len)
}

/// A position in the write set that is being recorded.
pub struct Savepoint(usize);

type Overlay = BTreeMap<OverlayKey, Change>;

#[derive(Clone)]
enum Backing {
    Stored(Arc<StateStore>, KeySpace),
    Empty,
    Removed,
}

/// Each cache describes a layer merged with those below it. One for all would not suffice: a merge
/// finds the next live key of the lower layers before it visits a key of the overlay.
///
/// Reset whenever the frozen overlay changes. In between, checkpoints change only those keys of the
/// backing store that an overlay hides.
#[derive(Default)]
struct LayerEmptyRanges {
    active: EmptyRanges,
    frozen: EmptyRanges,
    backing: EmptyRanges,
}

/// The durable state of a [`crate::StateMachine`]. Changes reach the disk at the next checkpoint.
pub struct GroupStore {
    backing: Backing,
    active: Overlay,
    active_size: usize,
    /// The changes that a checkpoint is writing.
    frozen: Arc<Overlay>,
    empty_ranges: LayerEmptyRanges,
    /// Checkpoints of the original reach the backing store at any time, so no key counts as new.
    is_copy: bool,
    pub(crate) recorded_changes: Option<Vec<RecordedChange>>,
    pub(crate) recorded_length: usize,
}

/// The changes of one checkpoint.
#[derive(Clone)]
pub(crate) struct FrozenChanges(Arc<Overlay>);

impl FrozenChanges {
    /// Lists the changes of the keys before `end`, without prefixes and trailers.
    pub fn list_changes(&self, store: &StateStore, end: &[u8]) -> Result<WriteBatch> {
        let mut buffer = Vec::new();
        let convert_change = |(key, change): (&OverlayKey, &Change)| {
            let key = key.write_to(&mut buffer);
            match change.is_intact(key) {
                true => Ok((Bytes::copy_from_slice(key), change.value.clone())),
                false => Err(report_damaged_value(Some(store), key)),
            }
        };
        self.0.range(..OverlayKey::new(end)).map(convert_change).collect()
    }

    pub fn to_batch(&self, store: &StateStore, key_space: KeySpace) -> WriteBatch {
        let mut buffer = Vec::new();
        self.0
            .iter()
            .map(|(key, change)| {
                let add_trailer = |value| store.add_trailer(key_space, value, change.checksum);
                let stored = change.value.clone().map(add_trailer);
                (key_space.add_prefix(key.write_to(&mut buffer)), stored)
            })
            .collect()
    }
}

/// A key range as it was between two entries.
pub struct CapturedRange {
    pub start: Bytes,
    /// `None` if the range includes the last key.
    pub end: Option<Bytes>,
    active: Overlay,
    frozen: Arc<Overlay>,
    store: Arc<StateStore>,
    pub(crate) key_space: KeySpace,
    reader: Arc<dyn KeyValueReader>,
}

impl CapturedRange {
    /// `start` must be in the range.
    pub fn scan_from(&self, start: &[u8], visitor: ScanVisitor<'_>) -> Result<()> {
        scan_intact_values(Some(&self.store), visitor, |visitor| self.scan_checked(start, visitor))
    }

    pub(crate) fn scan_checked(&self, start: &[u8], visitor: CheckedVisitor<'_>) -> Result<()> {
        let end = self.end.as_deref();
        let scan_store = |visitor: CheckedVisitor<'_>| {
            self.store.scan_to_end(&*self.reader, self.key_space, start, &mut |key, value| {
                if end.is_none_or(|end| key < end) {
                    visitor(key, value)
                } else {
                    ControlFlow::Break(())
                }
            })
        };
        scan_overlay(&self.active, start, end, visitor, |visitor| {
            scan_overlay(&self.frozen, start, end, visitor, scan_store)
        })
    }
}

impl GroupStore {
    pub(crate) fn new(store: Arc<StateStore>, key_space: KeySpace) -> Self {
        Self { backing: Backing::Stored(store, key_space), ..Self::new_in_memory() }
    }

    /// A store that is never checkpointed, for running a state machine without Raft.
    pub fn new_in_memory() -> Self {
        Self {
            backing: Backing::Empty,
            active: Overlay::new(),
            active_size: 0,
            frozen: Arc::default(),
            empty_ranges: LayerEmptyRanges::default(),
            is_copy: false,
            recorded_changes: None,
            recorded_length: 0,
        }
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.get_or_record(key, None)
    }

    /// With `misses`, a read that needs the disk is recorded there and fails with `Busy`.
    pub fn get_or_record(&self, key: &[u8], misses: Option<&CacheMisses>) -> Result<Option<Bytes>> {
        let overlay_key = OverlayKey::new(key);
        if let Some(change) =
            self.active.get(&overlay_key).or_else(|| self.frozen.get(&overlay_key))
        {
            return match change.is_intact(key) {
                true => Ok(change.value.clone()),
                false => Err(report_damaged_value(self.find_state_store(), key)),
            };
        }
        let (store, key) = match &self.backing {
            Backing::Stored(store, key_space) => (store, key_space.add_prefix(key)),
            Backing::Empty => return Ok(None),
            Backing::Removed => return Err(Error::NotLeader { leader: None }),
        };
        let may_start_read = misses.is_none_or(CacheMisses::may_start_read);
        if let Poll::Ready(value) = store.try_get(&key, may_start_read)? {
            return Ok(value);
        }
        store.recent_misses.record_miss();
        match misses {
            Some(misses) => Err(misses.record_key(key)),
            None => store.get(&key),
        }
    }

    /// Call before a scan. Fails with `Busy` if the range was recorded as one to load first.
    pub fn record_scan(&self, start: &[u8], end: &[u8], misses: &CacheMisses) -> Result<()> {
        match &self.backing {
            Backing::Stored(store, key_space) if store.recent_misses.is_cold() => {
                misses.record_range(key_space.add_prefix(start)..key_space.add_prefix(end))
            }
            _ => Ok(()),
        }
    }

    /// Visits the keys in `start..end`.
    pub fn scan(&self, start: &[u8], end: &[u8], visitor: ScanVisitor<'_>) -> Result<()> {
        if start >= end {
            return Ok(());
        }
        let scan_backing =
            |start: &[u8], end: &[u8], visitor: CheckedVisitor<'_>| match &self.backing {
                Backing::Stored(store, key_space) => store.scan(*key_space, start, end, visitor),
                Backing::Empty => Ok(()),
                Backing::Removed => Err(Error::NotLeader { leader: None }),
            };
        let scan_frozen = |start: &[u8], end: &[u8], visitor: CheckedVisitor<'_>| {
            scan_overlay(&self.frozen, start, Some(end), visitor, |visitor| {
                self.empty_ranges.backing.scan_keys(start, end, visitor, scan_backing)
            })
        };
        let scan_active = |start: &[u8], end: &[u8], visitor: CheckedVisitor<'_>| {
            scan_overlay(&self.active, start, Some(end), visitor, |visitor| {
                self.empty_ranges.frozen.scan_keys(start, end, visitor, scan_frozen)
            })
        };
        scan_intact_values(self.find_state_store(), visitor, |visitor| {
            self.empty_ranges.active.scan_keys(start, end, visitor, scan_active)
        })
    }

    fn find_state_store(&self) -> Option<&StateStore> {
        if let Backing::Stored(store, _) = &self.backing { Some(store) } else { None }
    }

    pub fn put(&mut self, key: impl Into<Bytes>, value: impl Into<Bytes>) {
        self.change(key.into(), Some(value.into()), false);
    }

    /// For a key that is absent: a delete before the next checkpoint cancels both.
    pub fn put_new(&mut self, key: impl Into<Bytes>, value: impl Into<Bytes>) {
        self.change(key.into(), Some(value.into()), true);
    }

    pub fn delete(&mut self, key: impl Into<Bytes>) {
        self.change(key.into(), None, false);
    }

    fn change(&mut self, key: Bytes, value: Option<Bytes>, is_new: bool) {
        let replaced = self.change_overlay(&key, value.clone(), is_new);
        if let Some(changes) = &mut self.recorded_changes {
            self.recorded_length += key.len() + value.as_ref().map_or(0, Bytes::len);
            changes.push(RecordedChange { key, value, is_new, replaced });
        }
    }

    /// Returns `None` outside [`Self::record_write_set`].
    pub fn create_savepoint(&self) -> Option<Savepoint> {
        Some(Savepoint(self.recorded_changes.as_ref()?.len()))
    }

    /// Undoes the changes since `savepoint`, and passes each restored key and value to `observe`.
    pub fn roll_back(
        &mut self,
        savepoint: Savepoint,
        mut observe: impl FnMut(&[u8], Option<&[u8]>) -> Result<()>,
    ) -> Result<()> {
        let changes = self.recorded_changes.as_mut().map(|changes| changes.split_off(savepoint.0));
        for RecordedChange { key, replaced, .. } in changes.into_iter().flatten().rev() {
            let overlay_key = OverlayKey::new(&key);
            self.empty_ranges.active.exclude_key(&overlay_key);
            if let Some(change) = self.active.remove(&overlay_key) {
                self.active_size -= compute_change_size(&key, &change.value);
            }
            if let Some(change) = replaced {
                self.insert_change(&key, change);
            }
            observe(&key, self.get(&key)?.as_deref())?;
        }
        Ok(())
    }

    /// Returns the key's previous element of the overlay.
    pub(crate) fn change_overlay(
        &mut self,
        key: &[u8],
        value: Option<Bytes>,
        is_new: bool,
    ) -> Option<Change> {
        let checksum = value.as_ref().map_or(0, |value| compute_checksum(key, value));
        let new_mask = if is_new && !self.is_copy { u32::MAX } else { 0 };
        self.insert_change(key, Change { value, new_mask, checksum })
    }

    fn insert_change(&mut self, key: &[u8], change: Change) -> Option<Change> {
        let (value, overlay_key) = (&change.value, OverlayKey::new(key));
        if value.is_some() {
            self.empty_ranges.active.exclude_key(&overlay_key);
        }
        self.active_size += compute_change_size(key, value);
        let replaced = match self.active.entry(overlay_key) {
            Entry::Vacant(entry) => {
                entry.insert(change);
                return None;
            }
            Entry::Occupied(entry) if value.is_none() && entry.get().is_new() => {
                self.active_size -= compute_change_size(key, value);
                entry.remove()
            }
            Entry::Occupied(mut entry) => {
                entry.insert(Change { new_mask: entry.get().new_mask, ..change })
            }
        };
        self.active_size -= compute_change_size(key, &replaced.value);
        Some(replaced)
    }

    /// Copies only the range's changes since the last checkpoint. `None` for an empty range.
    pub fn capture_range(&self, start: Bytes, end: Option<Bytes>) -> Option<CapturedRange> {
        let Backing::Stored(store, key_space) = &self.backing else { return None };
        if end.as_ref().is_some_and(|end| *end <= start) {
            return None;
        }
        let changes = self.active.range(create_bounds(&start, end.as_deref()));
        Some(CapturedRange {
            active: changes.map(|(key, change)| (key.clone(), change.clone())).collect(),
            frozen: self.frozen.clone(),
            store: store.clone(),
            key_space: *key_space,
            reader: store.create_snapshot(*key_space),
            start,
            end,
        })
    }

    /// Returns a store with the same content, whose changes never reach the disk. It stays correct
    /// while this store receives a prefix of the same changes.
    pub fn copy_for_execution(&self) -> Self {
        let mut changes = Overlay::clone(&self.frozen);
        changes.extend(self.active.clone());
        let backing = self.backing.clone();
        Self { backing, frozen: Arc::new(changes), is_copy: true, ..Self::new_in_memory() }
    }

    /// For a copy whose older overlay has reached the backing store. Returns that overlay.
    pub(crate) fn rotate_overlays(&mut self) -> FrozenChanges {
        let stored_changes = FrozenChanges(self.frozen.clone());
        self.freeze();
        stored_changes
    }

    /// The memory of the changes since the last [`Self::freeze`].
    pub(crate) fn get_active_size(&self) -> usize {
        self.active_size
    }

    /// The changes stay visible until [`Self::release_frozen`].
    pub(crate) fn freeze(&mut self) -> FrozenChanges {
        self.frozen = Arc::new(std::mem::take(&mut self.active));
        self.active_size = 0;
        self.empty_ranges = LayerEmptyRanges::default();
        FrozenChanges(self.frozen.clone())
    }

    pub(crate) fn release_frozen(&mut self) {
        self.frozen = Arc::default();
        self.empty_ranges = LayerEmptyRanges::default();
    }

    /// Makes every read fail, because the keys are about to be deleted.
    pub(crate) fn mark_removed(&mut self) {
        *self = Self { backing: Backing::Removed, ..Self::new_in_memory() };
    }
}

fn create_bounds(start: &[u8], end: Option<&[u8]>) -> (Bound<OverlayKey>, Bound<OverlayKey>) {
    let end = end.map(OverlayKey::new);
    (Bound::Included(OverlayKey::new(start)), end.map_or(Bound::Unbounded, Bound::Excluded))
}

/// Merges `overlay` into the keys that `scan_lower` visits.
fn scan_overlay(
    overlay: &Overlay,
    start: &[u8],
    end: Option<&[u8]>,
    visitor: CheckedVisitor<'_>,
    scan_lower: impl FnOnce(CheckedVisitor<'_>) -> Result<()>,
) -> Result<()> {
    let mut changes = overlay.range(create_bounds(start, end)).peekable();
    let mut buffer = Vec::new();
    // Visits the changes up to and including a lower key, or all that remain.
    let mut merge = |lower: Option<(&[u8], Option<&[u8]>)>| {
        let mut is_replaced = false;
        while let Some(&(key, change)) = changes.peek() {
            let key = key.write_to(&mut buffer);
            if lower.is_some_and(|(lower_key, _)| key > lower_key) {
                break;
            }
            changes.next();
            #[cfg(test)]
            tests::VISITED_CHANGE_COUNT.set(tests::VISITED_CHANGE_COUNT.get() + 1);
            is_replaced = lower.is_some_and(|(lower_key, _)| key == lower_key);
            if let Some(value) = &change.value {
                visitor(key, change.is_intact(key).then_some(value))?;
            }
        }
        match lower {
            Some((key, value)) if !is_replaced => visitor(key, value),
            _ => ControlFlow::Continue(()),
        }
    };
    let mut flow = ControlFlow::Continue(());
    scan_lower(&mut |key, value| {
        flow = merge(Some((key, value)));
        flow
    })?;
    if flow.is_continue() {
        let _ = merge(None);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use proptest::prelude::*;

    use super::*;

    thread_local! {
        pub static VISITED_CHANGE_COUNT: Cell<u32> = const { Cell::new(0) };
    }

    fn list_keys(store: &GroupStore, start: &[u8], end: &[u8], max_count: usize) -> Vec<Vec<u8>> {
        let mut keys = Vec::new();
        let result = store.scan(start, end, &mut |key, _| {
            keys.push(key.to_vec());
            if keys.len() < max_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        result.map(|()| keys).unwrap()
    }

    #[test]
    fn ascending_scans_visit_each_tombstone_once() {
        const KEY_COUNT: u32 = 1000;
        let build_key = |index: u32| index.to_be_bytes().to_vec();
        for (is_frozen, is_rewritten) in [(false, false), (true, false), (true, true)] {
            let mut store = GroupStore::new_in_memory();
            (0..KEY_COUNT).for_each(|index| store.delete(build_key(index)));
            store.put(build_key(KEY_COUNT), "value");
            if is_frozen {
                store.freeze();
            }
            VISITED_CHANGE_COUNT.set(0);
            for index in 0..KEY_COUNT {
                if is_rewritten {
                    store.put(build_key(index), "value");
                }
                let expected_key = build_key(if is_rewritten { index } else { KEY_COUNT });
                assert_eq!(list_keys(&store, &build_key(index), &[1], 1), [expected_key]);
                store.put(build_key(index), "value");
            }
            let change_count = VISITED_CHANGE_COUNT.get();
            assert!(change_count <= 3 * KEY_COUNT, "the scans visited {change_count} changes");
        }
    }

    #[test]
    fn damaged_value_of_an_overlay_is_not_read() {
        let mut store = GroupStore::new_in_memory();
        store.put("key", "value");
        store.active.values_mut().for_each(|change| change.value = Some("valud".into()));
        for _ in 0..2 {
            assert!(matches!(store.get(b"key"), Err(Error::Corrupt(_))));
            let result = store.scan(b"a", b"z", &mut |_, value| panic!("read {value:?}"));
            assert!(matches!(result, Err(Error::Corrupt(_))));
            store.freeze();
        }
    }

    #[test]
    fn damaged_key_of_an_overlay_hides_no_record() {
        let build_key = |index: u8| [&[index][..], b" is a name that has a tail"].concat();
        for bit in 0.. {
            let mut damaged_key = OverlayKey::new(&build_key(2));
            if !damaged_key.flip_bit(bit) {
                break;
            }
            // The only way to put a damaged key into a map is to make it the first.
            let mut store = GroupStore::new_in_memory();
            store.put(build_key(2), "value");
            let (_, change) = store.active.pop_first().unwrap();
            store.active.insert(damaged_key, change);
            for _ in 0..2 {
                assert!(catch_unwind(AssertUnwindSafe(|| store.get(&build_key(2)))).is_err());
                assert!(
                    catch_unwind(AssertUnwindSafe(|| list_keys(&store, &[0], &[9], 9))).is_err()
                );
                store.freeze();
            }
        }
    }

    #[test]
    fn descending_scans_visit_each_tombstone_once() {
        let mut store = GroupStore::new_in_memory();
        (0..200).for_each(|key| store.delete(vec![key]));
        VISITED_CHANGE_COUNT.set(0);
        (0..200).rev().for_each(|key| assert!(list_keys(&store, &[key], &[200], 1).is_empty()));
        assert_eq!(VISITED_CHANGE_COUNT.get(), 200);
    }

    proptest! {
        #[test]
        fn scans_between_changes_and_rollbacks_match_a_model(
            steps in prop::collection::vec((0..32u8, 0..5u8, 0..32u8, 0..33u8, 1..4usize), 0..300),
            freeze_index in 0..200usize,
        ) {
            let (mut store, mut model) = (GroupStore::new_in_memory(), [false; 32]);
            // Each odd key is the immediate successor of the previous one.
            let build_key = |index: u8| [index / 2, 0][..=usize::from(index % 2)].to_vec();
            for (step_index, (index, action, start, end, max_count)) in steps.into_iter().enumerate() {
                if step_index == freeze_index {
                    store.freeze();
                }
                let scan_range = |store: &GroupStore| list_keys(store, &build_key(start), &build_key(end), max_count);
                let (is_put, is_rolled_back) = (action < 2, action % 2 == 1);
                store.record_write_set(|store| {
                    let savepoint = store.create_savepoint().unwrap();
                    match (is_put, model[usize::from(index)]) {
                        (true, false) => store.put_new(build_key(index), "value"),
                        (true, true) => store.put(build_key(index), "value"),
                        (false, _) => store.delete(build_key(index)),
                    }
                    if is_rolled_back {
                        scan_range(store);
                        store.roll_back(savepoint, |_, _| Ok(())).unwrap();
                    } else {
                        model[usize::from(index)] = is_put;
                    }
                });
                let expected_keys = (start..end).filter(|index| model[usize::from(*index)]).map(build_key);
                prop_assert_eq!(scan_range(&store), Vec::from_iter(expected_keys.take(max_count)));
            }
        }

        #[test]
        fn scans_match_a_model(
            before_freeze in prop::collection::vec((0..16u8, any::<Option<u8>>()), 0..30),
            after_freeze in prop::collection::vec((0..16u8, any::<Option<u8>>()), 0..30),
            start in 0..16u8,
            end in 0..17u8,
            max_count in 1..20usize,
        ) {
            let (mut store, mut model) = (GroupStore::new_in_memory(), BTreeMap::new());
            for changes in [before_freeze, after_freeze] {
                store.freeze();
                for (key, value) in changes {
                    match value {
                        Some(value) if model.insert(key, value).is_none() => store.put_new(vec![key], vec![value]),
                        Some(value) => store.put(vec![key], vec![value]),
                        None => {
                            model.remove(&key);
                            store.delete(vec![key]);
                        }
                    }
                }
            }
            let mut pairs = Vec::new();
            store.scan(&[start], &[end], &mut |key, value| {
                pairs.push((key[0], value[0]));
                if pairs.len() < max_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
            model.retain(|key, _| (start..end).contains(key));
            prop_assert_eq!(pairs, model.into_iter().take(max_count).collect::<Vec<_>>());
        }
    }
}
