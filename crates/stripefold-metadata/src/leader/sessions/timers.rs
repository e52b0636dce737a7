//! Lease terms, revocation deadlines and session expiry.
//!
//! None of the times here is replicated. A leader assumes that each session was renewed when it
//! first sees that session, which is after any renewal by an earlier leader. It subtracts the silence
//! that those have logged, so that failovers do not extend the wait for a dead client without limit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::clients::{SessionState, SessionStatus, Traffic};
use stripefold_protocol::metadata::{LeaseKey, Revocation};
use stripefold_protocol::timing::{Tunable, add_drift_margin};
use stripefold_protocol::{Error, Result, SessionId, ShardId};
use stripefold_shard::{Command, ShardState};
use tokio::sync::Notify;

use crate::leader::MAINTENANCE_INTERVAL;

const MAX_FORGOTTEN_REVOCATION_COUNT: usize = 16_384;
/// How often the silence of a session that delays others is logged.
const SILENCE_RECORDS_PER_TERM: u32 = 10;

/// A tick that is this late means that the process was paused.
const MIN_STALL: Tunable = Tunable::from_secs(1);

/// Sums the times for which this process did not run, and in which clients could not renew.
#[derive(Default)]
struct StallDetector {
    last_tick: Option<Instant>,
    stall: Duration,
}

impl StallDetector {
    /// Call it at least every `MAINTENANCE_INTERVAL`.
    fn record_tick(&mut self, now: Instant) {
        let interval = now - self.last_tick.replace(now).unwrap_or(now);
        let delay = interval.saturating_sub(MAINTENANCE_INTERVAL.get_value());
        if delay >= MIN_STALL.get_value() {
            self.stall += delay;
        }
    }

    fn take_stall(&mut self, now: Instant) -> Duration {
        self.record_tick(now);
        std::mem::take(&mut self.stall)
    }
}

pub struct SessionTimer {
    /// The session's own values, with the margin for clock drift.
    lease_term: Duration,
    session_timeout: Duration,
    /// The last renewal with a term, and the last one of any kind.
    pub renewed_at: Instant,
    pub contact_time: Instant,
    /// The silence before `contact_time` that earlier leaders have logged. A renewal ends it.
    pub inherited_silence: Duration,
    /// Nonzero from the proposal of a silence until its reversal is applied.
    pub logged_silence: Duration,
    /// The oldest revocation that could delay a mutation in the previous maintenance round.
    awaited_revocation: Option<Revocation>,
    /// See [`RenewalReply::has_locks`].
    pub has_locks: bool,
    /// False if an earlier leader marked the session as lapsed and it has not renewed since.
    pub can_have_term: bool,
    /// Set from the proposal that marks the session as lapsed until its reversal is applied.
    pub is_lapsed: bool,
    pub lapse_count: u64,
    pub is_expired: bool,
    /// See [`Renewal::access_index`].
    pub access_index: u64,
    pub traffic: Traffic,
    /// When each revocation stops delaying mutations. `None` once it is acknowledged.
    pub deadlines: BTreeMap<Revocation, Option<Instant>>,
    /// The client no longer uses a read lease that was revoked up to this log index.
    pub revoked_index: u64,
    /// Signals a new revocation, an acknowledgement, a new poll cursor or the end of the session.
    pub changed: Arc<Notify>,
}

impl SessionTimer {
    /// Fixes the deadline at the first call, so that a later renewal does not extend it.
    pub fn get_deadline(&mut self, revocation: Revocation) -> Option<Instant> {
        let deadline = if self.can_have_term { self.get_term_end() } else { Instant::default() };
        *self.deadlines.entry(revocation).or_insert(Some(deadline))
    }

    pub fn list_unacknowledged(&mut self, state: &ShardState, id: SessionId) -> Vec<Revocation> {
        let revocations = state.leases.list_session_revocations(id);
        revocations.filter(|revocation| self.get_deadline(*revocation).is_some()).collect()
    }

    fn get_term_end(&self) -> Instant {
        self.renewed_at + self.lease_term.saturating_sub(self.inherited_silence)
    }

    /// A live client has half a term to find a new leader, even if it could not reach the last one.
    fn get_timeout_end(&self) -> Instant {
        let min_timeout = self.session_timeout.min(self.lease_term / 2);
        self.contact_time
            + self.session_timeout.saturating_sub(self.inherited_silence).max(min_timeout)
    }

    /// Call it once per maintenance round. Returns the silence if it has to be logged.
    fn update_logged_silence(&mut self, now: Instant) -> Option<Duration> {
        let silence = now - self.contact_time + self.inherited_silence;
        let awaited = self.deadlines.iter().find(|(_, deadline)| **deadline > Some(now));
        let awaited = awaited.map(|(revocation, _)| *revocation);
        let previous = std::mem::replace(&mut self.awaited_revocation, awaited);
        // A live client with locks renews at least twice per term.
        let is_overdue = awaited.is_some() && awaited == previous
            || self.has_locks && silence > self.lease_term * 3 / 5;
        let is_due = silence >= self.logged_silence + self.lease_term / SILENCE_RECORDS_PER_TERM;
        (is_overdue && is_due).then(|| self.logged_silence = silence).map(|()| silence)
    }
}

#[derive(Default)]
pub struct SessionTimers {
    sessions: BTreeMap<SessionId, SessionTimer>,
    /// The revocations of a key before this index and session are complete. Without it, each
    /// request would examine every dead holder until that session expires (journal/scale.md).
    pub cursors: BTreeMap<LeaseKey, (u64, SessionId)>,
    idle_renewal_interval: Duration,
    stall_detector: StallDetector,
}

impl SessionTimers {
    pub fn get_timer(
        &mut self,
        state: &ShardState,
        id: SessionId,
        now: Instant,
    ) -> Result<&mut SessionTimer> {
        // Includes an evicted session, whose revocations still delay mutations (I7).
        let session = state.sessions.find_record(id).ok_or(Error::SessionExpired)?;
        let (is_lapsed, timeouts) = (session.is_lapsed, session.timeouts);
        let get_silence = || state.sessions.get_silence(id);
        Ok(self.sessions.entry(id).or_insert_with(|| SessionTimer {
            lease_term: add_drift_margin(timeouts.lease_term),
            session_timeout: add_drift_margin(timeouts.session_timeout),
            renewed_at: now,
            contact_time: now,
            inherited_silence: get_silence(),
            logged_silence: get_silence(),
            awaited_revocation: None,
            has_locks: false,
            can_have_term: !is_lapsed,
            is_lapsed,
            lapse_count: 0,
            is_expired: false,
            access_index: state.get_access_index(),
            traffic: Traffic::default(),
            deadlines: BTreeMap::new(),
            revoked_index: 0,
            changed: Arc::default(),
        }))
    }

    pub fn describe_session(
        &mut self,
        state: &ShardState,
        id: SessionId,
        now: Instant,
    ) -> Option<SessionStatus> {
        let max_idle_silence = self.idle_renewal_interval * 3 / 2;
        let (session, timer) =
            (state.sessions.find_record(id)?, self.get_timer(state, id, now).ok()?);
        let renewal_age = now - timer.contact_time + timer.inherited_silence;
        Some(SessionStatus {
            client: state.sessions.find_client(id).cloned().unwrap_or_default(),
            certificate_id: session.owner,
            state: match (session.is_evicted, session.is_lapsed && renewal_age > max_idle_silence) {
                (true, _) => SessionState::Evicted,
                (false, true) => SessionState::Lapsed,
                (false, false) => SessionState::Active,
            },
            renewal_age,
            traffic: timer.traffic,
        })
    }

    pub fn is_revocation_incomplete(
        &mut self,
        state: &ShardState,
        id: SessionId,
        revocation: Revocation,
        now: Instant,
    ) -> bool {
        self.get_timer(state, id, now).is_ok_and(|timer| timer.get_deadline(revocation) > Some(now))
    }

    pub fn is_acknowledged(&self, id: SessionId, revocation: Revocation) -> bool {
        self.sessions.get(&id).is_some_and(|timer| timer.deadlines.get(&revocation) == Some(&None))
    }

    pub fn announce_access_times(&mut self, sessions: &BTreeSet<SessionId>, index: u64) {
        for id in sessions {
            self.sessions
                .entry(*id)
                .and_modify(|timer| timer.access_index = timer.access_index.max(index));
        }
    }

    pub fn notify_sessions(&self, sessions: &[SessionId]) {
        for timer in sessions.iter().filter_map(|id| self.sessions.get(id)) {
            timer.changed.notify_waiters();
        }
    }

    pub fn record_tick(&mut self, now: Instant) {
        self.stall_detector.record_tick(now);
    }

    /// Returns the acknowledgements, lapsed terms and expiries that have to be logged.
    pub fn advance(
        &mut self,
        state: &ShardState,
        shard: ShardId,
        idle_interval: Duration,
        should_defer_splits: bool,
        now: Instant,
    ) -> Vec<Command> {
        let stall = self.stall_detector.take_stall(now);
        let (mut commands, mut acknowledged, mut silences) = (Vec::new(), Vec::new(), Vec::new());
        self.sessions.retain(|id, _| state.sessions.contains(*id));
        self.cursors.retain(|key, _| state.leases.has_revocations(*key));
        self.idle_renewal_interval = idle_interval;
        let lock_counts = state.locks.count_locked_files();
        let owners = BTreeSet::from_iter(state.ownership.list_owners());
        for (session, record) in state.sessions.list_records() {
            let Ok(timer) = self.get_timer(state, session, now) else { continue };
            timer.deadlines.retain(|revocation, _| state.leases.is_pending(session, *revocation));
            let acknowledgements =
                timer.deadlines.iter().filter(|(_, deadline)| deadline.is_none());
            acknowledged.extend(acknowledgements.map(|(revocation, _)| (session, *revocation)));
            if !timer.is_lapsed {
                timer.renewed_at = (timer.renewed_at + stall).min(now);
            }
            timer.contact_time = (timer.contact_time + stall).min(now);
            let has_file_locks = lock_counts.get(&session) > Some(&0);
            timer.has_locks = has_file_locks || owners.contains(&session);
            silences.extend(timer.update_logged_silence(now).map(|silence| (session, silence)));
            let expiry_time = match (record.is_evicted, timer.has_locks) {
                // Another shard can have missed the eviction.
                (true, _) if has_file_locks && state.is_client_evicted(session) => {
                    timer.get_timeout_end()
                }
                (true, _) => timer.get_term_end(),
                (false, true) => timer.get_timeout_end(),
                // The client can have opened a file just before its next renewal was due.
                (false, false) => timer.get_timeout_end() + idle_interval,
            };
            if timer.is_expired || now > expiry_time {
                tracing::info!(%shard, %session, "session expired");
                timer.is_expired = true;
                commands.push(Command::ExpireSession { session, should_defer_splits });
            } else if !timer.is_lapsed && now > timer.get_term_end() {
                timer.is_lapsed = true;
                timer.lapse_count += 1;
                commands.push(Command::SetLapsed { session, is_lapsed: true });
            }
        }
        commands
            .extend(state.find_expired_owner().map(|session| Command::CloseSession { session }));
        commands.extend((!silences.is_empty()).then_some(Command::RecordSilences(silences)));
        if !acknowledged.is_empty() {
            acknowledged.truncate(MAX_FORGOTTEN_REVOCATION_COUNT);
            commands.push(Command::ForgetRevocations(acknowledged));
        }
        commands
    }
}
