//! The commit path: mutations, operation logs, transactions between shards, and early replies.

mod early_replies;
mod operation_logs;
mod rename_reservations;
mod split_conflicts;
mod transactions;

use std::sync::atomic::AtomicUsize;

use parking_lot::Mutex;

use self::early_replies::EarlyReplies;
use self::transactions::Drivers;

#[derive(Default)]
pub struct Commits {
    drivers: Mutex<Drivers>,
    early_replies: EarlyReplies,
    ended_reservation_count: AtomicUsize,
}

impl Commits {
    /// Call it for each read that an early reply would delay.
    pub fn record_query(&self) {
        self.early_replies.record_query();
    }
}
