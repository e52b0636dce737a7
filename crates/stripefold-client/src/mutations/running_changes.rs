//! The client's own changes of names that have no reply yet.
//!
//! The shard revokes no lease of this client for them, so its cache lags the committed state until that reply.

use std::collections::BTreeSet;
use std::pin::pin;

use parking_lot::Mutex;
use stripefold_protocol::InodeId;
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct RunningChanges {
    state: Mutex<State>,
    change_ended: Notify,
}

#[derive(Default)]
struct State {
    last_number: u64,
    /// The directory and the number of each change.
    changes: BTreeSet<(InodeId, u64)>,
}

impl RunningChanges {
    /// Keep the result until the cache shows the change.
    pub fn begin_change(&self, directory: InodeId) -> impl Drop {
        let state = &mut *self.state.lock();
        state.last_number += 1;
        let key = (directory, state.last_number);
        state.changes.insert(key);
        scopeguard::guard(key, |key| {
            self.state.lock().changes.remove(&key);
            self.change_ended.notify_waiters();
        })
    }

    /// Changes that begin later do not prolong the wait.
    pub async fn wait_for_changes(&self, directory: InodeId) {
        let keys = (directory, 0)..=(directory, self.state.lock().last_number);
        loop {
            let change_ended = pin!(self.change_ended.notified());
            if self.state.lock().changes.range(keys.clone()).next().is_none() {
                return;
            }
            change_ended.await;
        }
    }
}
