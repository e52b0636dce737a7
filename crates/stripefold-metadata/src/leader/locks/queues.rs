//! Serves the lock requests of each inode in the order of their arrival.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::future::join_all;
use stripefold_platform::Instant;
use stripefold_protocol::clients::BlockerKind;
use stripefold_protocol::metadata::{
    FileLock, LONG_POLL_DURATION, LockGrant, LockMode, LockRecallId, LockReply, LockRequestKind,
    MAX_LOCK_DEFERRAL, RequestLock,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, InodeId, Result, SessionId};
use stripefold_shard::{Command, LockChange, LockConflict, Reply, ShardState};
use tokio::sync::Notify;

use super::recalls::LockRecalls;
use crate::leader::Leader;

/// How soon a queue notices timeouts, and sessions that have lapsed or ended.
const CHECK_INTERVAL: Tunable = Tunable::from_millis(100);
/// The client of an older request has to prove that it is alive.
const MAX_DIRECT_GRANT_AGE: Tunable = Tunable::from_millis(50);
const OFFER_DURATION: Tunable = Tunable::from_millis(500);

#[derive(Default)]
pub struct LockQueues {
    /// A task serves each queue until it is empty.
    queues: BTreeMap<InodeId, Queue>,
    pub recalls: LockRecalls,
}

#[derive(Default)]
struct Queue {
    /// Sorted by ticket.
    waiters: Vec<Waiter>,
    offers: Vec<Offer>,
    changed: Arc<Notify>,
}

struct Offer {
    session: SessionId,
    lock: FileLock,
    expiry: Instant,
}

struct Waiter {
    session: SessionId,
    lock: FileLock,
    kind: LockRequestKind,
    /// The applied log index at the first arrival.
    ticket: u64,
    arrival_time: Instant,
    has_offer: bool,
    recalls: BTreeMap<SessionId, LockRecallId>,
    reply: oneshot::Sender<Result<LockReply>>,
}

enum Decision {
    Grant,
    Reply(Result<LockReply>),
    Stay,
}

/// One pass over a queue.
struct Pass<'a> {
    state: &'a ShardState,
    recalls: &'a mut LockRecalls,
    offers: &'a mut Vec<Offer>,
    inode: InodeId,
    term: u64,
    now: Instant,
    granted: Vec<(SessionId, FileLock)>,
    /// The earlier waiters whose conflicts have been recalled.
    blocked: Vec<(SessionId, FileLock)>,
}

impl LockQueues {
    pub fn list_waiters(&self, inode: InodeId) -> Vec<(SessionId, BlockerKind)> {
        let waiters = self.queues.get(&inode).into_iter().flat_map(|queue| &queue.waiters);
        waiters.map(|waiter| (waiter.session, BlockerKind::LockWaiter(waiter.lock))).collect()
    }

    pub fn notify_queue(&self, inode: InodeId) {
        self.queues.get(&inode).into_iter().for_each(|queue| queue.changed.notify_one());
    }
}

impl Pass<'_> {
    fn decide_request(&mut self, waiter: &mut Waiter) -> Decision {
        let Waiter { session, lock, kind, ticket, arrival_time, .. } = *waiter;
        let is_lapsed = match self.state.get_session(session) {
            Ok(session) => session.is_lapsed,
            Err(error) => return Decision::Reply(Err(error)),
        };
        if waiter.reply.is_canceled() || self.now - arrival_time >= LONG_POLL_DURATION {
            return Decision::Reply(Ok(LockReply::Queued { ticket }));
        }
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
            && !waiter.has_offer
            && self.now - arrival_time < MAX_LOCK_DEFERRAL
            && !self.state.locks.has_lock_grant(session, self.inode)
            && has_conflict(&self.blocked);
        let is_offered_elsewhere = self
            .offers
            .iter()
            .any(|offer| offer.session != session && offer.lock.conflicts_with(&lock));
        if is_lapsed || is_deferred || is_offered_elsewhere || has_conflict(&self.granted) {
            return Decision::Stay;
        }
        if self.now - arrival_time > MAX_DIRECT_GRANT_AGE.get_value() {
            self.offers.push(Offer {
                session,
                lock,
                expiry: self.now + OFFER_DURATION.get_value(),
            });
            return Decision::Reply(Ok(LockReply::Offered { ticket }));
        }
        self.granted.push((session, lock));
        Decision::Grant
    }

    fn recall_conflict(&mut self, waiter: &mut Waiter, conflict: LockConflict) -> Decision {
        let Waiter { session, lock, kind, .. } = *waiter;
        let is_waiting = kind == LockRequestKind::Wait;
        // A claim ends with the last grant that overlaps it, which can be the waiter's own.
        let demand = if conflict.is_claim { conflict.lock } else { lock };
        if is_waiting && !conflict.is_claim {
            // A recall by each waiter of each successive holder would take quadratic time.
            if self.blocked.iter().any(|(_, earlier)| earlier.is_covered_by([&lock])) {
                return Decision::Stay;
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
        let reply = match held {
            None => return Decision::Stay,
            Some(_) if conflict.is_claim && is_pending => return Decision::Stay,
            Some(_) if is_own_lock_held => Err(Errno::NoLocks.into()),
            Some(_) if is_waiting => return Decision::Stay,
            Some(_) if conflict.is_claim && demand.is_whole_file() => Err(Errno::NoLocks.into()),
            Some(held) => Ok(LockReply::Conflict(if conflict.is_claim { demand } else { held })),
        };
        Decision::Reply(reply)
    }

    /// Answers the requests that need no log entry, and returns those to grant.
    fn run(mut self, waiters: &mut Vec<Waiter>) -> Vec<Waiter> {
        let mut grants = Vec::new();
        self.offers.retain(|offer| self.now < offer.expiry);
        for mut waiter in std::mem::take(waiters) {
            let decision = self.decide_request(&mut waiter);
            if !matches!(decision, Decision::Stay) {
                waiter
                    .recalls
                    .iter()
                    .for_each(|(holder, id)| _ = self.recalls.remove_recall(*holder, *id));
            }
            match decision {
                Decision::Grant => grants.push(waiter),
                Decision::Reply(reply) => drop(waiter.reply.send(reply)),
                Decision::Stay => waiters.push(waiter),
            }
        }
        // A client forgets a demand once its grant no longer conflicts with it.
        for waiter in waiters.iter_mut().filter(|waiter| waiter.kind == LockRequestKind::Wait) {
            for (session, _) in &self.granted {
                if let Some(id) = waiter.recalls.remove(session) {
                    self.recalls.remove_recall(*session, id);
                }
            }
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
        self.confirm_leadership().await?;
        let ticket = ticket.unwrap_or_else(|| self.read(|reader| reader.index));
        let (reply, receiver) = oneshot::channel();
        {
            let queues = &mut self.locks.queues.lock().queues;
            let Queue { waiters, offers, changed } = queues.entry(inode).or_insert_with(|| {
                self.spawn(self.clone().serve_lock_queue(inode));
                Queue::default()
            });
            let (session, lock, arrival_time) =
                (session.id, lock.remove_owner(), self.runtime.now());
            let has_offer = offers
                .extract_if(.., |offer| (offer.session, offer.lock) == (session, lock))
                .count()
                > 0;
            let recalls = BTreeMap::new();
            let waiter =
                Waiter { session, lock, kind, ticket, arrival_time, has_offer, recalls, reply };
            waiters.insert(waiters.partition_point(|other| other.ticket <= ticket), waiter);
            changed.notify_one();
        }
        self.run_while_leading(receiver).await?.map_err(|_| self.create_not_leader_error())?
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
            let (grants, can_widen, changed) = {
                let LockQueues { queues, recalls } = &mut *self.locks.queues.lock();
                let Some(queue) = queues
                    .get_mut(&inode)
                    .filter(|queue| !queue.waiters.is_empty() || !queue.offers.is_empty())
                else {
                    queues.remove(&inode);
                    return;
                };
                let grants = self.read(|reader| {
                    let (state, term, now) = (reader.state, self.term, self.runtime.now());
                    let (granted, blocked) = Default::default();
                    let offers = &mut queue.offers;
                    Pass { state, recalls, offers, inode, term, now, granted, blocked }
                        .run(&mut queue.waiters)
                });
                let can_widen =
                    grants.len() == 1 && queue.waiters.is_empty() && queue.offers.is_empty();
                (grants, can_widen, queue.changed.clone())
            };
            join_all(grants.into_iter().map(|waiter| self.grant_lock(inode, waiter, can_widen)))
                .await;
            drop(
                self.runtime.run_with_timeout(CHECK_INTERVAL.get_value(), changed.notified()).await,
            );
        }
    }

    async fn grant_lock(self: &Arc<Self>, inode: InodeId, waiter: Waiter, can_widen: bool) {
        let change = LockChange::Grant { lock: waiter.lock, can_widen };
        let reply = match self.change_locks(waiter.session, inode, change).await {
            // A claim, or a grant of an earlier leader, was logged first.
            Err(Error::Posix(Errno::WouldBlock)) => Ok(LockReply::Queued { ticket: waiter.ticket }),
            result => result.map(LockReply::Granted),
        };
        drop(waiter.reply.send(reply));
    }
}
