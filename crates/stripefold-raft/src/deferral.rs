//! Holds commands that no client waits for until the next one that a client does, so that they share its
//! messages and syncs. See journal/publication.md.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use stripefold_protocol::timing::MAX_DEFERRAL;
use tokio::sync::Notify;

/// Without an urgent command in this time, the next is unlikely to come soon, and nothing is held.
pub const BUSY_PERIOD: Duration = MAX_DEFERRAL.saturating_mul(2);

/// Counts the requests that can be waiting for the result of a deferred command.
#[derive(Default)]
pub struct Waiters {
    count: AtomicUsize,
    added: Notify,
}

impl Waiters {
    /// No command is held while the result exists.
    pub fn add_waiter(&self) -> impl Drop {
        self.count.fetch_add(1, SeqCst);
        self.added.notify_one();
        scopeguard::guard((), |()| _ = self.count.fetch_sub(1, SeqCst))
    }

    pub async fn wait_for_waiter(&self) {
        while self.count.load(SeqCst) == 0 {
            self.added.notified().await;
        }
    }
}
