//! The commit path: mutations, operation logs, transactions between shards, and early replies.

mod early_replies;
mod name_queues;
mod operation_logs;
mod rename_reservations;
mod split_conflicts;
mod transactions;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::InodeId;

use self::early_replies::EarlyReplies;
use self::name_queues::NameQueues;
use self::transactions::Drivers;

#[derive(Default)]
pub struct Commits {
    drivers: Mutex<Drivers>,
    early_replies: EarlyReplies,
    name_queues: Mutex<NameQueues>,
    ended_reservation_count: AtomicUsize,
    /// Until when each directory gets no reservation.
    reservation_refusals: Mutex<BTreeMap<InodeId, Instant>>,
}

impl Commits {
    /// Call it for each read that an early reply would delay.
    pub fn record_query(&self) {
        self.early_replies.record_query();
    }
}
