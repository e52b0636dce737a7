//! Serves the lock requests of each inode in the order of their arrival.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use stripefold_platform::Instant;
use stripefold_protocol::clients::BlockerKind;
use stripefold_protocol::metadata::{
    FileLock, LONG_POLL_DURATION, LockClass, LockGrant, LockMode, LockReply, LockRequestKind,
    MAX_LOCK_DEFERRAL, RequestLock,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, Feature, InodeId, Result, SessionId};
use stripefold_shard::{Command, LockChange, LockConflict, Reply, ShardState};
use tokio::sync::Notify;

use super::barriers::Barriers;
use super::recalls::LockRecalls;
use super::waiters::{Position, Waiter, Waiters};
use crate::leader::Leader;

/// How soon a queue notices timeouts, and sessions that have lapsed or ended.
const CHECK_INTERVAL: Tunable = Tunable::from_millis(100);
/// The client of an older request has to prove that it is alive.
const MAX_DIRECT_GRANT_AGE: Tunable = Tunable::from_millis(50);
/// How long an offer excludes other requests, in addition to the round trips of a slow client.
const OFFER_DURATION: Tunable = Tunable::from_millis(500);

#[derive(Default)]
pub struct LockQueues {
    /// A task serves each queue until it is empty.
    queues: BTreeMap<InodeId, Queue>,
    pub recalls: LockRecalls,
    pub barriers: Barriers,
    request_count: u64,
}

#[derive(Default)]
struct Queue {
    waiters: Waiters,
    /// Each lasts beyond its `expiry`, so that a late answer is not offered the lock again.
    offers: Vec<Offer>,
    changed: Arc<Notify>,
}

struct Offer {
    session: SessionId,
    lock: FileLock,
    time: Instant,
    expiry: Instant,
}

enum Decision {
    Grant,
    Reply(Result<LockReply>),
    Stay,
    /// Like `Stay`, for a reason that does not apply to the next request for the same lock.
    Skip,
}

/// One pass over a queue.
struct Pass<'a> {
    state: &'a ShardState,
    recalls: &'a mut LockRecalls,
    /// `None` until the cluster supports them.
    barriers: Option<&'a mut Barriers>,
    offers: &'a mut Vec<Offer>,
    inode: InodeId,
    term: u64,
    now: Instant,
    granted: Vec<(SessionId, FileLock)>,
    /// The earlier waiters whose conflicts have been recalled.
    blocked: Vec<(SessionId, FileLock)>,
    /// A holder has not yet told one of them whether it uses its grant.
    is_recall_pending: bool,
}

impl LockQueues {
    pub fn list_waiters(&self, inode: InodeId) -> Vec<(SessionId, BlockerKind)> {
        let waiters = self.queues.get(&inode).into_iter().flat_map(|queue| queue.waiters.iterate());
        waiters.map(|waiter| (waiter.session, BlockerKind::LockWaiter(waiter.lock))).collect()
    }

    pub fn notify_queue(&self, inode: InodeId) {
        self.queues.get(&inode).into_iter().for_each(|queue| queue.changed.notify_one());
    }

    fn has_offer(&self, inode: InodeId, session: SessionId, lock: FileLock) -> bool {
        self.queues
            .get(&inode)
            .is_some_and(|queue| find_offer(&queue.offers, session, lock).is_some())
    }

    /// Returns false if a pass has decided the request.
    fn withdraw_request(&mut self, inode: InodeId, position: Position) -> bool {
        let waiter = self.queues.get_mut(&inode).and_then(|queue| queue.waiters.remove(position));
        let Some(mut waiter) = waiter else { return false };
        remove_recalls(&mut self.recalls, &mut waiter);
        self.notify_queue(inode);
        true
    }
}

fn find_offer(offers: &[Offer], session: SessionId, lock: FileLock) -> Option<&Offer> {
    offers.iter().rfind(|offer| (offer.session, offer.lock) == (session, lock))
}

fn remove_recalls(recalls: &mut LockRecalls, waiter: &mut Waiter) {
    for (holder, id) in std::mem::take(&mut waiter.recalls) {
        recalls.remove_recall(holder, id);
    }
}

impl Pass<'_> {
    fn decide_request(&mut self, waiter: &mut Waiter) -> Decision {
        let Waiter { session, lock, kind, ticket, arrival_time, .. } = *waiter;
        let has_offer = std::mem::take(&mut waiter.has_offer);
        if has_offer {
            self.offers.retain(|offer| (offer.session, offer.lock) != (session, lock));
        }
        let is_lapsed = match self.state.get_session(session) {
            Ok(session) => session.is_lapsed,
            Err(error) => return Decision::Reply(Err(error)),
        };
        if let Some(conflict) = self.state.locks.find_lock_conflict(session, self.inode, lock) {
            return self.recall_conflict(waiter, conflict);
        }
        if kind == LockRequestKind::Test {
            return Decision::Reply(Ok(LockReply::Free));
        }
        let has_conflict = |others: &[(SessionId, FileLock)]| {
            others.iter().any(|other| other.0 != session && other.1.conflicts_with(&lock))
        };
        // The earlier waiter can be waiting for this session's other locks.
        let is_deferred = kind == LockRequestKind::Wait
            && self.now - arrival_time < MAX_LOCK_DEFERRAL
            && !self.state.locks.has_lock_grant(session, self.inode)
            && has_conflict(&self.blocked);
        let is_offered_elsewhere = self.offers.iter().any(|offer| {
            self.now < offer.expiry && offer.session != session && offer.lock.conflicts_with(&lock)
        });
        // The first answer to an offer wins, so the queue advances at any round trip.
        if has_conflict(&self.granted) || !has_offer && (is_deferred || is_offered_elsewhere) {
            return self.queue_request(waiter);
        }
        if is_lapsed {
            return Decision::Skip;
        }
        if let Some(barriers) = &mut self.barriers
            && !barriers.request_barriers(self.state.list_former_holders(session, self.inode, lock))
        {
            return Decision::Stay;
        }
        if !has_offer && self.now - arrival_time > MAX_DIRECT_GRANT_AGE.get_value() {
            let expiry = self.now + OFFER_DURATION.get_value() + 2 * waiter.offer_round_trip;
            self.offers.push(Offer { session, lock, time: self.now, expiry });
            return Decision::Reply(Ok(LockReply::Offered { ticket }));
        }
        self.granted.push((session, lock));
        Decision::Grant
    }

    /// For a request behind a lock or request of another client. A signal interrupts only a contended
    /// request, so its client has to know that before the shard can become unavailable.
    fn queue_request(&self, waiter: &Waiter) -> Decision {
        match waiter.is_new && !self.is_recall_pending {
            true => Decision::Reply(Ok(LockReply::Queued { ticket: waiter.ticket })),
            false => Decision::Stay,
        }
    }

    fn recall_conflict(&mut self, waiter: &mut Waiter, conflict: LockConflict) -> Decision {
        let Waiter { session, lock, kind, .. } = *waiter;
        let is_waiting = kind == LockRequestKind::Wait;
        // A claim ends with the last grant that overlaps it, which can be the waiter's own.
        let demand = if conflict.is_claim { conflict.lock } else { lock };
        if is_waiting && !conflict.is_claim {
            // A recall by each waiter of each successive holder would take quadratic time.
            if self.blocked.iter().any(|(_, earlier)| earlier.is_covered_by([&lock])) {
                remove_recalls(self.recalls, waiter);
                return self.queue_request(waiter);
            }
            self.blocked.push((session, lock));
        }
        let (mut held, mut is_pending, mut is_own_lock_held) = (None, false, false);
        for (holder, index, granted) in self.state.locks.list_lock_holders(self.inode, demand) {
            if holder == session && !conflict.is_claim {
                continue;
            }
            let id = *waiter.recalls.entry(holder).or_insert_with(|| {
                let grant = (holder, self.inode, index);
                self.recalls.add_recall(self.term, grant, is_waiting.then_some(demand))
            });
            // A silent client can hold any lock of its grant.
            let is_silent =
                self.state.sessions.find_record(holder).is_some_and(|holder| holder.is_lapsed);
            if self.recalls.is_pending(holder, id) && !is_silent {
                is_pending = true;
            } else {
                held = Some(granted);
                is_own_lock_held |= holder == session;
            }
        }
        self.is_recall_pending |= is_waiting && held.is_none();
        let reply = match held {
            None => return Decision::Stay,
            Some(_) if conflict.is_claim && is_pending => return Decision::Stay,
            Some(_) if is_own_lock_held => Err(Errno::NoLocks.into()),
            Some(_) if is_waiting => return self.queue_request(waiter),
            Some(_) if conflict.is_claim && demand.is_whole_file() => Err(Errno::NoLocks.into()),
            Some(held) => Ok(LockReply::Conflict(if conflict.is_claim { demand } else { held })),
        };
        Decision::Reply(reply)
    }

    /// Answers the requests that need no log entry, and returns those to grant.
    fn run(mut self, waiters: &mut Waiters) -> Vec<Waiter> {
        let (mut grants, mut remaining) = (Vec::new(), Vec::new());
        self.offers.retain(|offer| self.now - offer.time < LONG_POLL_DURATION);
        let whole_files = [LockClass::Flock, LockClass::Range].map(|class| FileLock {
            class,
            ..FileLock::for_range(LockMode::Exclusive, 0, u64::MAX)
        });
        let locks = &self.state.locks;
        let holders =
            whole_files.iter().flat_map(|lock| locks.list_lock_holders(self.inode, *lock));
        let mut candidates = waiters.list_candidates(holders.map(|holder| holder.0));
        while let Some(position) = candidates.pop_first() {
            let Some(mut waiter) = waiters.remove(position) else { continue };
            let decision = self.decide_request(&mut waiter);
            if !matches!(decision, Decision::Stay) {
                remove_recalls(self.recalls, &mut waiter);
                candidates.extend(waiters.find_successor(&waiter.lock, position));
            }
            match decision {
                Decision::Grant => grants.push(waiter),
                Decision::Reply(reply) => drop(waiter.reply.send(reply)),
                Decision::Stay | Decision::Skip => remaining.push((position, waiter)),
            }
        }
        for (position, mut waiter) in remaining {
            // A client forgets a demand once its grant no longer conflicts with it.
            for (session, _) in self.granted.iter().filter(|_| waiter.kind == LockRequestKind::Wait)
            {
                if let Some(id) = waiter.recalls.remove(session) {
                    self.recalls.remove_recall(*session, id);
                }
            }
            waiters.insert(position, waiter);
        }
        grants
    }
}

impl Leader {
    pub async fn request_lock(self: &Arc<Self>, request: RequestLock) -> Result<LockReply> {
        let RequestLock { session, inode, lock, kind, ticket } = request;
        if lock.start > lock.end || lock.mode == LockMode::Unlocked {
            return Err(Errno::InvalidArgument.into());
        }
        let lock = lock.remove_owner();
        // The request that has got the offer was confirmed, and the grant is a log entry.
        let is_answer = kind == LockRequestKind::Wait && ticket.is_some();
        if !is_answer || !self.locks.queues.lock().has_offer(inode, session.id, lock) {
            self.confirm_leadership().await?;
        }
        let index = self.read(|reader| reader.index);
        let (reply, mut receiver) = oneshot::channel();
        let is_new = kind == LockRequestKind::Wait && ticket.is_none();
        let position @ (ticket, _) = {
            let LockQueues { queues, request_count, .. } = &mut *self.locks.queues.lock();
            let Queue { waiters, offers, changed } = queues.entry(inode).or_insert_with(|| {
                self.spawn(self.clone().serve_lock_queue(inode));
                Queue::default()
            });
            let (session, arrival_time) = (session.id, self.runtime.now());
            let offer = find_offer(offers, session, lock);
            let waiter = Waiter {
                session,
                lock,
                kind,
                ticket: ticket.unwrap_or_else(|| waiters.create_ticket(index)),
                arrival_time,
                is_new,
                has_offer: offer.is_some(),
                offer_round_trip: offer.map_or(Duration::ZERO, |offer| arrival_time - offer.time),
                recalls: BTreeMap::new(),
                reply,
            };
            *request_count += 1;
            let position = (waiter.ticket, *request_count);
            waiters.insert(position, waiter);
            changed.notify_one();
            position
        };
        let withdraw = || self.locks.queues.lock().withdraw_request(inode, position);
        let _withdrawal = scopeguard::guard((), |()| _ = withdraw());
        let long_poll = async {
            match self.runtime.run_with_timeout(LONG_POLL_DURATION, &mut receiver).await {
                Ok(reply) => reply,
                Err(_) if withdraw() => Ok(Ok(LockReply::Queued { ticket })),
                Err(_) => receiver.await,
            }
        };
        self.run_while_leading(long_poll).await?.map_err(|_| self.create_not_leader_error())?
    }

    pub async fn change_locks(
        self: &Arc<Self>,
        session: SessionId,
        inode: InodeId,
        change: LockChange,
    ) -> Result<LockGrant> {
        let output = self.propose(Command::ChangeLocks { session, inode, change }).await;
        self.locks.queues.lock().notify_queue(inode);
        match output?.reply {
            Reply::LockGrant(grant) => Ok(grant),
            _ => Err(Error::Busy),
        }
    }

    async fn serve_lock_queue(self: Arc<Self>, inode: InodeId) {
        loop {
            let has_barriers = self.cluster.get_map().supports(Feature::ChangeBarriers);
            let (grants, can_widen, barrier_index, changed) = {
                let LockQueues { queues, recalls, barriers, .. } = &mut *self.locks.queues.lock();
                let Some(queue) = queues
                    .get_mut(&inode)
                    .filter(|queue| !queue.waiters.is_empty() || !queue.offers.is_empty())
                else {
                    queues.remove(&inode);
                    if queues.is_empty() {
                        barriers.limit_confirmations();
                    }
                    return;
                };
                let now = self.runtime.now();
                let (grants, index) = self.read(|reader| {
                    let (state, term) = (reader.state, self.term);
                    let (granted, blocked) = Default::default();
                    let (offers, barriers) =
                        (&mut queue.offers, has_barriers.then_some(&mut *barriers));
                    let pass = Pass {
                        state,
                        recalls,
                        barriers,
                        offers,
                        inode,
                        term,
                        now,
                        granted,
                        blocked,
                        is_recall_pending: false,
                    };
                    (pass.run(&mut queue.waiters), reader.index)
                });
                self.start_raising_barriers(barriers, inode);
                let can_widen = grants.len() == 1
                    && queue.waiters.is_empty()
                    && queue.offers.iter().all(|offer| offer.expiry <= now);
                (grants, can_widen, has_barriers.then_some(index), queue.changed.clone())
            };
            join_all(grants.into_iter().map(|waiter| {
                let change = LockChange::Grant { lock: waiter.lock, can_widen, barrier_index };
                self.grant_lock(inode, waiter, change)
            }))
            .await;
            drop(
                self.runtime.run_with_timeout(CHECK_INTERVAL.get_value(), changed.notified()).await,
            );
        }
    }

    async fn grant_lock(self: &Arc<Self>, inode: InodeId, waiter: Waiter, change: LockChange) {
        let reply = match self.change_locks(waiter.session, inode, change).await {
            // A claim, an expiry, or a grant of an earlier leader, was logged first.
            Err(Error::Posix(Errno::WouldBlock)) => Ok(LockReply::Queued { ticket: waiter.ticket }),
            result => result.map(LockReply::Granted),
        };
        drop(waiter.reply.send(reply));
    }
}
