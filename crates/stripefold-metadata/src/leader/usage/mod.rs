//! Propagates the usage of directories, grants quota credits, and charges snapshots.

mod credit_queue;
mod propagation;
mod quotas;
mod snapshot_charges;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use tokio::sync::Notify;

use self::propagation::Propagation;
use self::quotas::QuotaLedgers;

pub struct Usage {
    propagation: Propagation,
    /// Starts the next round of the propagation early.
    round_due: Notify,
    quota_ledgers: Mutex<QuotaLedgers>,
}

impl Usage {
    pub fn new(now: Instant) -> Self {
        let propagation = Propagation::new(now);
        Self { propagation, round_due: Notify::new(), quota_ledgers: Mutex::default() }
    }

    pub fn remove_expired_credits(&self, now: Instant) {
        self.quota_ledgers.lock().remove_expired_holders(now);
    }
}
