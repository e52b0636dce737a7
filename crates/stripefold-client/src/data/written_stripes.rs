//! The bytes of the small stripes and staged files that this client wrote last.
//!
//! Direct writes bypass the kernel's page cache, and a build reads most of its outputs again.
//! The bytes under one id are immutable, so an entry is never stale.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_protocol::{InodeId, StripeId};

/// Readahead serves longer stripes well, and one stream would evict all other entries.
const MAX_STRIPE_LENGTH: usize = 256 << 10;
/// The memory of an entry besides its bytes.
const ENTRY_OVERHEAD: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum ContentId {
    Stripe(StripeId),
    File { inode: InodeId, data_version: u64 },
}

impl From<StripeId> for ContentId {
    fn from(id: StripeId) -> Self {
        Self::Stripe(id)
    }
}

pub(super) struct WrittenStripes {
    capacity: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    stripes: FxHashMap<ContentId, Bytes>,
    /// The oldest first.
    ids: VecDeque<ContentId>,
    weight: usize,
}

impl WrittenStripes {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, state: Mutex::default() }
    }

    pub fn insert(&self, id: impl Into<ContentId>, data: &[u8]) {
        if data.len() > MAX_STRIPE_LENGTH.min(self.capacity) {
            return;
        }
        // A slice would keep the batch's whole buffer.
        let (id, data) = (id.into(), Bytes::copy_from_slice(data));
        let mut state = self.state.lock();
        state.weight += data.len() + ENTRY_OVERHEAD;
        state.stripes.insert(id, data);
        state.ids.push_back(id);
        while state.weight > self.capacity
            && let Some(oldest) = state.ids.pop_front()
        {
            let length = state.stripes.remove(&oldest).map_or(0, |data| data.len());
            state.weight -= length + ENTRY_OVERHEAD;
        }
    }

    /// Returns `length` bytes at `offset` of the content.
    pub fn find(&self, id: impl Into<ContentId>, offset: u32, length: u32) -> Option<Bytes> {
        let state = self.state.lock();
        let data = state.stripes.get(&id.into())?;
        Some(data.slice_ref(data.get(offset as usize..)?.get(..length as usize)?))
    }
}
