//! Requests to collect garbage ahead of `garbage_retention`.

use parking_lot::Mutex;
use stripefold_protocol::Result;
use stripefold_protocol::timing::Tunable;
use tokio::sync::Notify;

use crate::leader::Leader;

/// After this time a request returns, so that its node can compact what has been deleted so far.
const COLLECTION_WAIT: Tunable = Tunable::from_millis(300);

#[derive(Default)]
pub struct EarlyCollection {
    state: Mutex<State>,
    pub requested: Notify,
    completed: Notify,
}

/// All values are log indexes.
#[derive(Default)]
struct State {
    requested_index: u64,
    collected_index: u64,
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
}

impl Leader {
    /// Starts to delete the garbage that exists now. Returns its last index, if there is any.
    pub fn request_collection(&self) -> Option<u64> {
        let index = self.read(|reader| reader.has_garbage().then_some(reader.index))?;
        self.garbage.early_collection.add_request(index);
        Some(index)
    }

    /// Returns true once the garbage that exists now is deleted, and false if that takes longer.
    pub async fn collect_garbage_early(&self) -> Result<bool> {
        self.confirm_leadership().await?;
        let has_pending_releases = || self.read(|reader| reader.has_pending_releases());
        let (is_releasing, index) = (has_pending_releases()?, self.request_collection());
        if is_releasing {
            // Another shard can answer before it gets that garbage, so the caller has to ask again.
            self.runtime.sleep(COLLECTION_WAIT.get_value()).await;
            return Ok(false);
        }
        let Some(index) = index else { return Ok(true) };
        let collection = &self.garbage.early_collection;
        let deadline = self.runtime.now() + COLLECTION_WAIT.get_value();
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
}
