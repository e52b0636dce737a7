//! The bytes of the small stripes that this client wrote last.
//!
//! Direct writes bypass the kernel's page cache, and a build reads most of its outputs again.
//! Stripes are immutable, so an entry is never stale.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_protocol::StripeId;

/// Readahead serves longer stripes well, and one stream would evict all other entries.
const MAX_STRIPE_LENGTH: usize = 256 << 10;
/// The memory of an entry besides its bytes.
const ENTRY_OVERHEAD: usize = 128;

pub(super) struct WrittenStripes {
    capacity: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    stripes: FxHashMap<StripeId, Bytes>,
    /// The oldest first.
    ids: VecDeque<StripeId>,
    weight: usize,
}

impl WrittenStripes {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, state: Mutex::default() }
    }

    pub fn insert(&self, id: StripeId, data: &[u8]) {
        if data.len() > MAX_STRIPE_LENGTH.min(self.capacity) {
            return;
        }
        // A slice would keep the batch's whole buffer.
        let data = Bytes::copy_from_slice(data);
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

    /// Returns `length` bytes at `offset` of the stripe's user data.
    pub fn find(&self, id: StripeId, offset: u32, length: u32) -> Option<Bytes> {
        let state = self.state.lock();
        let data = state.stripes.get(&id)?;
        Some(data.slice_ref(data.get(offset as usize..)?.get(..length as usize)?))
    }
}
