//! The state machine of one inode's locks on this client. It does no I/O.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::{
    FileLock, LONG_POLL_DURATION, LockClass, LockGrant, LockMode, MAX_LOCK_DEFERRAL,
};
use tokio::sync::Notify;

use super::held::{HeldLock, are_conflicting, has_same_owner};
use crate::sessions::{LockDependency, Session};

/// A waiter on another client repeats its demand with each long poll.
const DEMAND_LIFETIME: Duration = LONG_POLL_DURATION.saturating_mul(2);
/// The limit of granted ranges that no owner holds.
const MAX_UNUSED_RANGE_COUNT: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// Waits for another owner on this client, or for a return of the grant.
    Queued,
    /// Needs a larger grant.
    Requesting,
    /// Excludes others like a held lock, while its caller revalidates the file.
    Reserved,
}

pub(super) struct Request {
    pub lock: FileLock,
    pub can_wait: bool,
    pub arrival_time: Instant,
    pub stage: Stage,
    pub stage_changed: Arc<Notify>,
    /// The shard has queued it behind another client.
    pub is_contended: bool,
}

#[derive(Default)]
pub(super) struct LockState {
    /// The session of `grant`. After its expiry it stays while there is a `dependency`.
    pub session: Option<Arc<Session>>,
    pub grant: LockGrant,
    pub grant_time: Instant,
    /// The mapped ranges that were claimed since the last change of `grant`.
    pub claims: Vec<FileLock>,
    pub held: Vec<HeldLock>,
    /// In the order of arrival.
    pub requests: BTreeMap<u64, Request>,
    pub last_request_id: u64,
    /// The locks that other clients wait for, each with its expiry.
    demands: Vec<(FileLock, Instant)>,
    /// While a return runs, only a newer grant admits requests, since it makes that return fail.
    pub return_count: usize,
    /// Lasts from a lock until the changes before the last unlock are saved.
    pub dependency: Option<LockDependency>,
    /// The last time at which `held` has ceased to be empty.
    pub hold_start: Instant,
    /// The last time at which an owner has held a lock.
    pub hold_time: Instant,
}

impl LockState {
    pub fn has_expired_session(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_expired())
    }

    pub fn has_session(&self, session: &Arc<Session>) -> bool {
        self.session.as_ref().is_some_and(|own| Arc::ptr_eq(own, session))
    }

    /// Returns the state's session, which is `session` unless it has another.
    pub fn join_session(&mut self, session: Arc<Session>) -> Arc<Session> {
        self.leave_expired_session();
        self.session.get_or_insert(session).clone()
    }

    fn leave_expired_session(&mut self) {
        if self.has_expired_session() && self.held.is_empty() && self.dependency.is_none() {
            (self.session, self.grant) = (None, LockGrant::default());
            self.claims.clear();
            let reserved =
                self.requests.values_mut().filter(|request| request.stage == Stage::Reserved);
            reserved.for_each(|request| request.stage = Stage::Queued);
        }
    }

    pub fn is_granted(&self, lock: &FileLock) -> bool {
        lock.is_covered_by(&self.grant.locks) && !self.has_expired_session()
    }

    pub fn has_exclusive_grant(&self) -> bool {
        self.grant.locks.iter().any(FileLock::is_exclusive)
    }

    pub fn is_unused(&self) -> bool {
        self.held.is_empty() && self.grant.locks.is_empty()
    }

    /// True if no owner can have held a lock after the end of the session.
    pub fn is_unlocked_before_expiry(&self) -> bool {
        self.held.is_empty()
            && self
                .session
                .iter()
                .all(|session| self.hold_time < session.get_earliest_expiry_time())
    }

    fn list_requests(&self, stage: Stage) -> impl Iterator<Item = &FileLock> {
        let requests = self.requests.values().filter(move |request| request.stage == stage);
        requests.map(|request| &request.lock)
    }

    fn list_used_locks(&self) -> impl Iterator<Item = &FileLock> {
        self.held.iter().map(|held| &held.lock).chain(self.list_requests(Stage::Reserved))
    }

    /// The part of the grant that a return keeps.
    pub fn list_kept_locks(&self) -> Vec<FileLock> {
        let mut locks = Vec::from_iter(self.list_used_locks().map(|lock| lock.remove_owner()));
        locks.sort();
        locks.dedup();
        locks
    }

    /// A lock of another owner on this client.
    pub fn find_conflict(&self, lock: &FileLock) -> Option<FileLock> {
        self.list_used_locks().find(|used| are_conflicting(used, lock)).copied()
    }

    pub fn list_demands(&self) -> Vec<FileLock> {
        self.demands.iter().map(|(lock, _)| *lock).collect()
    }

    pub fn add_demand(&mut self, lock: FileLock, now: Instant) {
        self.demands.retain(|(demand, _)| *demand != lock);
        self.demands.push((lock, now + DEMAND_LIFETIME));
    }

    pub fn adopt_grant(&mut self, session: &Arc<Session>, grant: LockGrant, now: Instant) {
        if self.has_session(session) && grant.index > self.grant.index {
            (self.grant, self.grant_time) = (grant, now);
            self.claims.clear();
            // Each grant is used once, even if another client already waits for it.
            self.advance_requests(Stage::Requesting, now);
        }
    }

    /// Call after each change. Returns true if the caller has to run a return, which is counted.
    pub fn advance(&mut self, now: Instant) -> bool {
        self.leave_expired_session();
        let granted = &self.grant.locks;
        self.demands.retain(|(demand, expiry)| {
            now < *expiry && granted.iter().any(|lock| lock.conflicts_with(demand))
        });
        if self.return_count > 0 {
            return false;
        }
        if self.should_return() {
            self.return_count += 1;
            return true;
        }
        self.advance_requests(Stage::Requesting, now);
        self.advance_requests(Stage::Queued, now);
        false
    }

    fn should_return(&self) -> bool {
        let is_satisfiable = |(demand, _): &(FileLock, Instant)| {
            !self.list_used_locks().any(|used| used.conflicts_with(demand))
        };
        let max_range_count = self.held.len() + self.requests.len() + MAX_UNUSED_RANGE_COUNT;
        !self.has_expired_session()
            && (self.demands.iter().any(is_satisfiable) || self.grant.locks.len() > max_range_count)
    }

    /// Moves each request that is in `stage` to the stage that it has earned.
    fn advance_requests(&mut self, stage: Stage, now: Instant) {
        let mut requests = std::mem::take(&mut self.requests);
        let is_reserved = |request: &&Request| request.stage == Stage::Reserved;
        let mut reserved = Vec::from_iter(requests.values().filter(is_reserved).map(|r| r.lock));
        // The distinct locks of the earlier requests in the other stages.
        let mut earlier: Vec<(Stage, FileLock)> = Vec::new();
        for request in requests.values_mut() {
            if request.stage == stage {
                let mut used = self.held.iter().map(|held| &held.lock).chain(&reserved);
                request.stage = match used.any(|used| are_conflicting(used, &request.lock)) {
                    true => Stage::Queued,
                    false => self.choose_stage(request, &earlier, now),
                };
                if request.stage != stage || !request.can_wait && stage == Stage::Queued {
                    request.stage_changed.notify_one();
                }
                reserved.extend((request.stage == Stage::Reserved).then_some(request.lock));
            }
            let entry = (request.stage, request.lock.remove_owner());
            if request.can_wait && entry.0 != Stage::Reserved && earlier.last() != Some(&entry) {
                earlier.push(entry);
            }
        }
        self.requests = requests;
    }

    /// For a request that no other owner on this client excludes.
    fn choose_stage(
        &self,
        request: &Request,
        earlier: &[(Stage, FileLock)],
        now: Instant,
    ) -> Stage {
        let lock = &request.lock;
        let is_granted = self.is_granted(lock);
        if request.can_wait && request.stage == Stage::Queued {
            // Whatever blocks the earlier request on the shard also blocks this one.
            let is_implied = |(stage, other): &(Stage, FileLock)| {
                *stage == Stage::Requesting && other.is_covered_by([lock])
            };
            let mut waiting = earlier.iter().map(|e| &e.1).chain(self.demands.iter().map(|d| &d.0));
            // The earlier waiter can be waiting for this owner's other locks.
            let is_deferred = now - request.arrival_time < MAX_LOCK_DEFERRAL
                && waiting.any(|other| other.conflicts_with(lock))
                && !self.held.iter().any(|held| has_same_owner(&held.lock, lock));
            if is_deferred || !is_granted && earlier.iter().any(is_implied) {
                return Stage::Queued;
            }
        }
        if is_granted { Stage::Reserved } else { Stage::Requesting }
    }

    /// The range to claim for a write-back of `start..=end` from a shared mapping, if any.
    pub fn find_required_claim(&self, start: u64, end: u64) -> Option<FileLock> {
        let pages = FileLock::for_range(LockMode::Exclusive, start, end);
        let held = self.held.iter().map(|held| &held.lock);
        let claim = if pages.with_mode(LockMode::Shared).is_covered_by(held.clone()) {
            return None;
        } else if held.clone().any(is_shared_range_lock) {
            // That lock announces a user of the whole mapping, as in SQLite, LMDB and TDB.
            FileLock::for_range(LockMode::Exclusive, 0, u64::MAX)
        } else if self.grant.locks.iter().any(|lock| lock.overlaps(&pages)) {
            // Another client can lock and modify the rest of these pages.
            Some(pages).filter(|pages| !self.is_granted(pages))?
        } else {
            return None;
        };
        (!claim.is_covered_by(&self.claims)).then_some(claim)
    }

    /// True if an owner shares a range for which the client has an exclusive grant. The first user
    /// of shared memory does that between its initialization and its first store.
    pub fn has_downgraded_lock(&self) -> bool {
        let mut locks = self.held.iter().map(|held| &held.lock).filter(|l| is_shared_range_lock(l));
        locks.any(|lock| self.is_granted(&lock.with_mode(LockMode::Exclusive)))
    }
}

fn is_shared_range_lock(lock: &FileLock) -> bool {
    (lock.class, lock.mode) == (LockClass::Range, LockMode::Shared)
}
