//! Requests to collect garbage ahead of `garbage_retention`, and the pins that make that safe.
//!
//! A client pins an open inode only after half of the retention. Before an early purge, every
//! session therefore has to confirm that it has pinned all its open inodes.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_protocol::{Result, SessionId};
use tokio::sync::Notify;

use super::Leader;

/// After this time a request returns, so that its node can compact what has been deleted so far.
const COLLECTION_WAIT: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct EarlyCollection {
    state: Mutex<State>,
    pub requested: Notify,
    completed: Notify,
}

/// All values are log indexes.
#[derive(Default)]
struct State {
    requested_index: u64,
    collected_index: u64,
    pin_request: u64,
    /// The sessions up to this one have to fulfil `pin_request`. Later ones cannot postpone it.
    last_session: SessionId,
    /// The last `pin_request` that all sessions have fulfilled.
    pinned_index: u64,
    fulfilled_requests: BTreeMap<SessionId, u64>,
}

impl EarlyCollection {
    /// The index up to which garbage has to be collected, unless that is done.
    pub fn find_request(&self) -> Option<u64> {
        let state = self.state.lock();
        (state.requested_index > state.collected_index).then_some(state.requested_index)
    }

    pub fn add_request(&self, index: u64) {
        let mut state = self.state.lock();
        state.requested_index = state.requested_index.max(index);
        self.requested.notify_one();
    }

    pub fn complete_request(&self, index: u64) {
        self.state.lock().collected_index = index;
        self.completed.notify_waiters();
    }

    /// Has no effect while an earlier request is open, which a new one would postpone.
    pub fn request_pins(&self, index: u64, applied_index: u64) {
        let mut state = self.state.lock();
        if state.pinned_index == state.pin_request && index > state.pin_request {
            (state.pin_request, state.last_session) = (index, SessionId(applied_index));
            state.fulfilled_requests.clear();
        }
    }

    /// Returns the open request, or 0.
    pub fn record_pins(&self, session: SessionId, fulfilled_request: u64) -> u64 {
        let mut state = self.state.lock();
        if state.pinned_index == state.pin_request {
            return 0;
        }
        state.fulfilled_requests.insert(session, fulfilled_request);
        state.pin_request
    }
}

impl Leader {
    /// Starts to delete the garbage that exists now. Returns its last index, if there is any.
    pub fn request_collection(&self) -> Option<u64> {
        let index = self.read(|reader| reader.has_garbage().then_some(reader.index))?;
        self.early_collection.add_request(index);
        Some(index)
    }

    /// Returns true once the garbage that exists now is deleted, and false if that takes longer.
    pub async fn collect_garbage_early(&self) -> Result<bool> {
        self.confirm_leadership().await?;
        let has_pending_releases = || self.read(|reader| reader.has_pending_releases());
        let (is_releasing, index) = (has_pending_releases()?, self.request_collection());
        if is_releasing {
            // Another shard can answer before it gets that garbage, so the caller has to ask again.
            self.runtime.sleep(COLLECTION_WAIT).await;
            return Ok(false);
        }
        let Some(index) = index else { return Ok(true) };
        let collection = &self.early_collection;
        let deadline = self.runtime.now() + COLLECTION_WAIT;
        loop {
            let completed = collection.completed.notified();
            if collection.state.lock().collected_index >= index {
                return Ok(!has_pending_releases()?);
            }
            if self.runtime.run_until(deadline, completed).await.is_err() {
                return Ok(false);
            }
        }
    }

    /// Every inode that was unlinked up to the result, and is still open, has a pin.
    pub(super) fn update_pinned_index(&self) -> u64 {
        let mut state = self.early_collection.state.lock();
        if state.pinned_index < state.pin_request
            && self.read(|reader| {
                let mut sessions = reader.state.sessions.range(..=state.last_session);
                sessions.all(|(id, _)| state.fulfilled_requests.get(id) >= Some(&state.pin_request))
            })
        {
            state.pinned_index = state.pin_request;
        }
        state.pinned_index
    }
}
