//! The part of the index that is held in memory. Its size depends on the numbers of segments and
//! placement groups, and not on the number of fragments.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_disk::LogPosition;
use stripefold_platform::WriteBatch;
use stripefold_protocol::{PlacementGroupId, Result, decode, encode};

use super::record::{IndexEntry, SlotId};

/// The first byte of all summary keys.
pub const SUMMARY_PREFIX: u8 = b's';

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentUsage {
    pub written_bytes: u64,
    pub live_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotUsage {
    pub fragment_count: u64,
    /// Without checksums and headers.
    pub stored_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub epoch: u64,
    /// The segment with the fence's record.
    pub segment: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursors {
    /// The index reflects exactly the records below this position.
    pub applied: LogPosition,
    /// The shards have confirmed the fragments below this position as committed.
    pub confirmed: LogPosition,
    /// The current scrub cycle still has to verify `scrub_start..scrub_end`.
    pub scrub_start: LogPosition,
    pub scrub_end: LogPosition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum SummaryKey {
    Cursors,
    Segment(u64),
    Slot(SlotId),
    Fence(PlacementGroupId),
}

#[derive(Default)]
pub struct Summary {
    pub cursors: Cursors,
    pub segments: BTreeMap<u64, SegmentUsage>,
    /// Only slots with fragments.
    pub slots: BTreeMap<SlotId, SlotUsage>,
    pub fences: BTreeMap<PlacementGroupId, Fence>,
    /// The sum over `slots`.
    pub total: SlotUsage,
    /// The sum over `segments`.
    pub written_bytes: u64,
    changed_keys: BTreeSet<SummaryKey>,
    flushed_cursors: Cursors,
}

impl SlotUsage {
    fn add(&mut self, fragment_count: i64, stored_bytes: i64) {
        self.fragment_count = self.fragment_count.saturating_add_signed(fragment_count);
        self.stored_bytes = self.stored_bytes.saturating_add_signed(stored_bytes);
    }
}

impl Summary {
    /// `key` is without [`SUMMARY_PREFIX`].
    pub fn load_item(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        match decode(key)? {
            SummaryKey::Cursors => {
                self.cursors = decode(value)?;
                self.flushed_cursors = self.cursors;
            }
            SummaryKey::Segment(number) => {
                let usage: SegmentUsage = decode(value)?;
                self.written_bytes = self.written_bytes.saturating_add(usage.written_bytes);
                self.segments.insert(number, usage);
            }
            SummaryKey::Slot(slot) => {
                let usage: SlotUsage = decode(value)?;
                self.total.add(usage.fragment_count as i64, usage.stored_bytes as i64);
                self.slots.insert(slot, usage);
            }
            SummaryKey::Fence(group) => drop(self.fences.insert(group, decode(value)?)),
        }
        Ok(())
    }

    /// Returns the changes since the last call.
    pub fn take_changes(&mut self) -> WriteBatch {
        if std::mem::replace(&mut self.flushed_cursors, self.cursors) != self.cursors {
            self.changed_keys.insert(SummaryKey::Cursors);
        }
        let changed_keys = std::mem::take(&mut self.changed_keys);
        let encode_item = |key| {
            let value = match &key {
                SummaryKey::Cursors => Some(encode(&self.cursors)),
                SummaryKey::Segment(number) => self.segments.get(number).map(encode),
                SummaryKey::Slot(slot) => self.slots.get(slot).map(encode),
                SummaryKey::Fence(group) => self.fences.get(group).map(encode),
            };
            (encode(&(SUMMARY_PREFIX, key)).into(), value.map(Bytes::from))
        };
        changed_keys.into_iter().map(encode_item).collect()
    }

    pub fn get_fence_epoch(&self, group: PlacementGroupId) -> u64 {
        self.fences.get(&group).map_or(0, |fence| fence.epoch)
    }

    pub fn get_stored_bytes(&self, slot: SlotId) -> u64 {
        self.slots.get(&slot).map_or(0, |usage| usage.stored_bytes)
    }

    pub fn list_slots(&self, group: PlacementGroupId) -> impl Iterator<Item = SlotId> {
        let range = SlotId { group, index: 0 }..=SlotId { group, index: u8::MAX };
        self.slots.range(range).map(|(slot, _)| *slot)
    }

    pub fn remove_segment(&mut self, number: u64) {
        let usage = self.segments.remove(&number).unwrap_or_default();
        self.written_bytes = self.written_bytes.saturating_sub(usage.written_bytes);
        self.changed_keys.insert(SummaryKey::Segment(number));
    }

    pub(super) fn raise_fence(&mut self, group: PlacementGroupId, fence: Fence) {
        if fence.epoch >= self.get_fence_epoch(group) {
            self.fences.insert(group, fence);
            self.changed_keys.insert(SummaryKey::Fence(group));
        }
    }

    pub(super) fn extend_segment(&mut self, number: u64, length: u64) {
        let usage = self.segments.entry(number).or_default();
        let added_bytes = length.saturating_sub(usage.written_bytes);
        self.written_bytes = self.written_bytes.saturating_add(added_bytes);
        usage.written_bytes = usage.written_bytes.max(length);
        self.changed_keys.insert(SummaryKey::Segment(number));
    }

    /// `sign` is 1 for an added entry and -1 for a removed one.
    pub(super) fn count_entry(&mut self, slot: SlotId, entry: &IndexEntry, sign: i64) {
        let stored_bytes = sign * i64::from(entry.fragment.stripe.get_fragment_length());
        self.total.add(sign, stored_bytes);
        let usage = self.slots.entry(slot).or_default();
        usage.add(sign, stored_bytes);
        if usage.fragment_count == 0 {
            self.slots.remove(&slot);
        }
        let segment = self.segments.entry(entry.position.segment).or_default();
        let live_bytes = sign * entry.get_disk_length() as i64;
        segment.live_bytes = segment.live_bytes.saturating_add_signed(live_bytes);
        self.changed_keys.insert(SummaryKey::Slot(slot));
        self.changed_keys.insert(SummaryKey::Segment(entry.position.segment));
    }
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", summary: (SummaryKey, Cursors, SegmentUsage, SlotUsage, Fence));
