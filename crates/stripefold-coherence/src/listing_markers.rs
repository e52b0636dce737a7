//! Evidence that the kernel has applied a listing.
//!
//! The thread of a listing soon waits for the directory lock again, without another request. If a hidden
//! caller holds that lock in a GETATTR, nothing else confirms the listing. The kernel links the entries in
//! order, and sends a FORGET for one with invalid attributes. So the last entry becomes such a *marker*.

use crate::{Coherence, KernelId, ReplyKind, Request};

/// The upper 16 bits of an inode id are its shard, and no cluster has this one.
const FIRST_MARKER: u64 = 0xfffe << 48;
const MARKER_COUNT: u64 = 1 << 48;

impl Coherence {
    /// The kernel id of the marker for the reply to `request`, a listing of `directory`, if that needs one.
    pub fn create_listing_marker(
        &self,
        request: &Request,
        directory: KernelId,
    ) -> Option<KernelId> {
        let mut state = self.0.state.lock();
        // It costs a FORGET and the attributes of one entry.
        let is_needed = state.has_recent_hidden_caller()
            && state.begin_grant(request, ReplyKind::Listing, directory);
        is_needed.then_some(KernelId(FIRST_MARKER + request.arrival % MARKER_COUNT))
    }

    /// Call it for each FORGET. Returns false unless `id` is a marker.
    pub fn confirm_listing(&self, id: KernelId) -> bool {
        let Some(arrival) =
            id.0.checked_sub(FIRST_MARKER).filter(|arrival| *arrival < MARKER_COUNT)
        else {
            return false;
        };
        self.update_state(|state| {
            // The handler of the thread's next request can have run first.
            let mut threads = state.threads.iter();
            let found = threads.find(|(_, thread)| thread.request % MARKER_COUNT == arrival);
            if let Some(thread) = found.map(|(id, _)| *id) {
                state.confirm_reply(thread);
                state.actions.has_progress = true;
            }
        });
        true
    }
}
