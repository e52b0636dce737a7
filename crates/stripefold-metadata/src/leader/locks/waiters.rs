//! The lock requests of one inode, indexed so that a pass skips those that only wait for their turn.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use futures::channel::oneshot;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{FileLock, LockRecallId, LockReply, LockRequestKind};
use stripefold_protocol::{Result, SessionId};

/// The ticket, and a number that no other request of the leader has.
pub type Position = (u64, u64);

pub struct Waiter {
    pub session: SessionId,
    pub lock: FileLock,
    pub kind: LockRequestKind,
    pub ticket: u64,
    pub arrival_time: Instant,
    /// The request is blocking, and its client has no ticket yet.
    pub is_new: bool,
    /// The request answers an offer, and no pass has examined it yet.
    pub has_offer: bool,
    /// The time from that offer to this request, or zero.
    pub offer_round_trip: Duration,
    pub recalls: BTreeMap<SessionId, LockRecallId>,
    pub reply: oneshot::Sender<Result<LockReply>>,
}

#[derive(Default)]
pub struct Waiters {
    rows: BTreeMap<Position, Waiter>,
    /// The blocking requests for each lock.
    by_lock: BTreeMap<FileLock, BTreeSet<Position>>,
    by_session: BTreeSet<(SessionId, Position)>,
    /// The requests that are non-blocking or new, or have an offer or a recall.
    active: BTreeSet<Position>,
    last_ticket: u64,
}

impl Waiters {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn iterate(&self) -> impl Iterator<Item = &Waiter> {
        self.rows.values()
    }

    /// Starts from the applied log index, so that the next leader's tickets follow these.
    pub fn create_ticket(&self, index: u64) -> u64 {
        index.max(self.last_ticket.saturating_add(1))
    }

    pub fn insert(&mut self, position: Position, waiter: Waiter) {
        let is_blocking = waiter.kind == LockRequestKind::Wait;
        if is_blocking {
            self.by_lock.entry(waiter.lock).or_default().insert(position);
        }
        if !is_blocking || waiter.is_new || waiter.has_offer || !waiter.recalls.is_empty() {
            self.active.insert(position);
        }
        self.by_session.insert((waiter.session, position));
        self.last_ticket = self.last_ticket.max(waiter.ticket);
        self.rows.insert(position, waiter);
    }

    pub fn remove(&mut self, position: Position) -> Option<Waiter> {
        let waiter = self.rows.remove(&position)?;
        if let Some(positions) = self.by_lock.get_mut(&waiter.lock)
            && positions.remove(&position)
            && positions.is_empty()
        {
            self.by_lock.remove(&waiter.lock);
        }
        self.by_session.remove(&(waiter.session, position));
        self.active.remove(&position);
        Some(waiter)
    }

    /// Whatever blocks the first blocking request for a lock also blocks the later ones, unless they
    /// come from one of `holders` or answer an offer.
    pub fn list_candidates(&self, holders: impl Iterator<Item = SessionId>) -> BTreeSet<Position> {
        let holder_requests = holders.flat_map(|session| {
            let keys = (session, (0, 0))..=(session, (u64::MAX, u64::MAX));
            self.by_session.range(keys).map(|(_, position)| position)
        });
        let first_requests = self.by_lock.values().filter_map(BTreeSet::first);
        first_requests.chain(&self.active).chain(holder_requests).copied().collect()
    }

    /// The next blocking request for `lock`.
    pub fn find_successor(&self, lock: &FileLock, position: Position) -> Option<Position> {
        self.by_lock.get(lock)?.range((Excluded(position), Unbounded)).next().copied()
    }
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::metadata::LockMode;

    use super::*;

    #[test]
    fn candidates_are_the_first_request_and_those_of_holders() {
        let (mut waiters, lock) = (Waiters::default(), FileLock::for_range(LockMode::Shared, 0, 1));
        for number in 0..2000 {
            let waiter = Waiter {
                session: SessionId(number),
                lock,
                kind: LockRequestKind::Wait,
                ticket: waiters.create_ticket(1),
                arrival_time: Instant::default(),
                is_new: false,
                has_offer: false,
                offer_round_trip: Duration::ZERO,
                recalls: BTreeMap::new(),
                reply: oneshot::channel().0,
            };
            waiters.insert((waiter.ticket, number), waiter);
        }
        let candidates = waiters.list_candidates([SessionId(700)].into_iter());
        assert_eq!(candidates, [(1, 0), (701, 700)].into());
        assert_eq!(waiters.find_successor(&lock, (1, 0)), Some((2, 1)));
    }
}
