//! The evidence that an unlinked inode without a pin is open nowhere (I10).
//!
//! A client pins only the inodes that stay open. So before a purge, every session has to confirm in
//! its renewals that it has closed or pinned what it had open. See journal/purge-evidence.md.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use stripefold_protocol::SessionId;
use stripefold_protocol::metadata::encode_pin_request;

use crate::leader::Leader;

#[derive(Default)]
pub struct PinRequests(Mutex<State>);

#[derive(Default)]
struct State {
    request: Option<PinRequest>,
    /// The index of the last request that all sessions have fulfilled.
    pinned_index: u64,
}

struct PinRequest {
    index: u64,
    is_urgent: bool,
    /// A later session finds the inodes unlinked, and cannot postpone the request.
    pending_sessions: BTreeSet<SessionId>,
}

impl Leader {
    /// Only a more urgent request replaces an open one, which it would postpone.
    pub fn request_pins(&self, index: u64, is_urgent: bool) {
        let mut state = self.sessions.pin_requests.0.lock();
        if index > state.pinned_index
            && state.request.as_ref().is_none_or(|request| is_urgent && !request.is_urgent)
        {
            let pending_sessions = self
                .read(|reader| reader.state.sessions.list_records().map(|(id, _)| id).collect());
            state.request = Some(PinRequest { index, is_urgent, pending_sessions });
        }
    }

    /// Returns the request that `session` has yet to fulfil, or 0.
    pub fn record_pins(&self, session: SessionId, fulfilled_request: u64) -> u64 {
        let Some(request) = &mut self.sessions.pin_requests.0.lock().request else { return 0 };
        let number = encode_pin_request(request.index, request.is_urgent);
        if fulfilled_request == number {
            request.pending_sessions.remove(&session);
        }
        if request.pending_sessions.contains(&session) { number } else { 0 }
    }

    /// Every inode that was unlinked up to the result, and is open in a session, has a pin.
    pub fn update_pinned_index(&self) -> u64 {
        let mut state = self.sessions.pin_requests.0.lock();
        let is_fulfilled = |PinRequest { pending_sessions, .. }: &mut PinRequest| {
            self.read(|reader| pending_sessions.retain(|id| reader.state.sessions.contains(*id)));
            pending_sessions.is_empty()
        };
        if let Some(request) = state.request.take_if(is_fulfilled) {
            state.pinned_index = request.index;
        }
        state.pinned_index
    }
}
