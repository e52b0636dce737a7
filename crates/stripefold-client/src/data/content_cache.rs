//! Bytes that the kernel's page cache lacks: small direct writes and reads, which bypass it,
//! and small files of clones, since it keeps each clone's pages apart.
//!
//! The bytes under one id are immutable, so an entry is never stale.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use stripefold_protocol::{InodeId, StripeId};
use stripefold_stripes::concatenate;

use super::Context;

/// The memory of an entry besides its bytes.
const ENTRY_OVERHEAD: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum ContentId {
    Stripe(StripeId),
    File { inode: InodeId, data_version: u64 },
}

impl From<StripeId> for ContentId {
    fn from(id: StripeId) -> Self {
        Self::Stripe(id)
    }
}

pub(super) struct ContentCache {
    capacity: usize,
    /// Readahead serves longer content well, and one stream would evict all other entries.
    pub max_length: usize,
    state: Mutex<State>,
}

/// An id and the end of a range.
type Key = (ContentId, u32);

#[derive(Default)]
struct State {
    ranges: BTreeMap<Key, Bytes>,
    /// The oldest first.
    keys: VecDeque<Key>,
    weight: usize,
}

impl ContentCache {
    pub fn new(capacity: usize, max_length: usize) -> Self {
        Self { capacity, max_length: max_length.min(capacity), state: Mutex::default() }
    }

    /// `data` is the part of the content at `offset`.
    pub fn insert(&self, id: impl Into<ContentId>, offset: u32, data: &[u8]) {
        if data.len() <= self.max_length {
            // A slice would keep the whole buffer of a batch or a reply.
            self.insert_owned(id.into(), offset, Bytes::copy_from_slice(data));
        }
    }

    /// Like [`Self::insert`], for `data` that is a whole allocation.
    pub fn insert_owned(&self, id: ContentId, offset: u32, data: Bytes) {
        if data.len() > self.max_length {
            return;
        }
        let key = (id, offset + data.len() as u32);
        let mut state = self.state.lock();
        state.weight += data.len() + ENTRY_OVERHEAD;
        match state.ranges.insert(key, data) {
            Some(previous) => state.weight -= previous.len() + ENTRY_OVERHEAD,
            None => state.keys.push_back(key),
        }
        while state.weight > self.capacity
            && let Some(oldest) = state.keys.pop_front()
        {
            let length = state.ranges.remove(&oldest).map_or(0, |data| data.len());
            state.weight -= length + ENTRY_OVERHEAD;
        }
    }

    /// Returns `length` bytes at `offset` of the content, which can span entries.
    pub fn find(&self, id: impl Into<ContentId>, mut offset: u32, length: u32) -> Option<Bytes> {
        let (id, end, mut parts) = (id.into(), offset.checked_add(length)?, Vec::new());
        let state = self.state.lock();
        while offset < end || parts.is_empty() {
            let min_end = offset + u32::from(length > 0);
            let ((_, range_end), data) =
                state.ranges.range((id, min_end)..=(id, u32::MAX)).next()?;
            let start = data.len().checked_sub((range_end - offset) as usize)?;
            let part_length = end.min(*range_end) - offset;
            parts.push(data.slice(start..start + part_length as usize));
            offset += part_length;
        }
        drop(state);
        Some(concatenate(parts))
    }
}

impl Context {
    pub(super) fn find_cached_range(
        &self,
        id: StripeId,
        offset: u32,
        length: u32,
    ) -> Option<Bytes> {
        let written = self.written_stripes.find(id, offset, length);
        written.or_else(|| self.cloned_ranges.find(id, offset, length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_can_span_entries_but_no_gap() {
        let (cache, id) =
            (ContentCache::new(4096, 8), ContentId::File { inode: InodeId(2), data_version: 1 });
        for (offset, data) in [(2, "cd"), (4, "efg"), (8, "ij")] {
            cache.insert(id, offset, data.as_bytes());
        }
        assert_eq!(cache.find(id, 3, 3).unwrap(), "def");
        for (offset, length) in [(1, 2), (6, 3), (9, 2)] {
            assert_eq!(cache.find(id, offset, length), None);
        }
    }
}
