//! Lease terms, revocation deadlines and session expiry.
//!
//! None of the times here is replicated. A leader assumes that each session was renewed when it
//! first sees that session, which is after any renewal by an earlier leader. It subtracts the silence
//! that those have logged, so that failovers do not extend the wait for a dead client without limit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stripefold_platform::Instant;
use stripefold_protocol::clients::{ClientIdentity, SessionState, SessionStatus, Traffic};
use stripefold_protocol::metadata::{
    AcquireLeases, Grant, LeaseKey, Renewal, RenewalReply, RenewalRequest, Revocation,
    SessionHandle, SessionTerms, Versioned,
};
use stripefold_protocol::timing::{Tunable, add_drift_margin, compute_idle_renewal_interval};
use stripefold_protocol::{CacheId, Error, FileKind, InodeId, Result, SessionId};
use tokio::sync::Notify;
use tokio::sync::futures::OwnedNotified;

use super::Leader;
use super::maintenance::StallDetector;
use stripefold_shard::{Command, Exposure, Reply, ShardState};

/// How long a read waits for revocations. The wait for a dead holder can exceed its deadline, so that
/// is a request of its own.
const EXPOSURE_TIMEOUT: Tunable = Tunable::from_millis(20);
const MAX_SESSION_COUNT: usize = 65_536;
const MAX_FORGOTTEN_REVOCATION_COUNT: usize = 16_384;
/// How often the silence of a session that delays others is logged.
const SILENCE_RECORDS_PER_TERM: u32 = 10;

struct SessionTimer {
    /// The session's own values, with the margin for clock drift.
    lease_term: Duration,
    session_timeout: Duration,
    /// The last renewal with a term, and the last one of any kind.
    renewed_at: Instant,
    contact_time: Instant,
    /// The silence before `contact_time` that earlier leaders have logged. A renewal ends it.
    inherited_silence: Duration,
    /// Nonzero from the proposal of a silence until its reversal is applied.
    logged_silence: Duration,
    /// The oldest revocation that could delay a mutation in the previous maintenance round.
    awaited_revocation: Option<Revocation>,
    /// See [`RenewalReply::has_locks`].
    has_locks: bool,
    /// False if an earlier leader marked the session as lapsed and it has not renewed since.
    can_have_term: bool,
    /// Set from the proposal that marks the session as lapsed until its reversal is applied.
    is_lapsed: bool,
    lapse_count: u64,
    is_expired: bool,
    /// See [`Renewal::access_index`].
    access_index: u64,
    traffic: Traffic,
    /// When each revocation stops delaying mutations. `None` once it is acknowledged.
    deadlines: BTreeMap<Revocation, Option<Instant>>,
    /// The client no longer uses a read lease that was revoked up to this log index.
    revoked_index: u64,
    /// Signals a new revocation, an acknowledgement, a new poll cursor or the end of the session.
    changed: Arc<Notify>,
}

impl SessionTimer {
    /// Fixes the deadline at the first call, so that a later renewal does not extend it.
    fn get_deadline(&mut self, revocation: Revocation) -> Option<Instant> {
        let deadline = if self.can_have_term { self.get_term_end() } else { Instant::default() };
        *self.deadlines.entry(revocation).or_insert(Some(deadline))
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
    cursors: BTreeMap<LeaseKey, (u64, SessionId)>,
    idle_renewal_interval: Duration,
    pub(super) stall_detector: StallDetector,
}

impl SessionTimers {
    fn get_timer(
        &mut self,
        state: &ShardState,
        id: SessionId,
        now: Instant,
    ) -> Result<&mut SessionTimer> {
        // Includes an evicted session, whose revocations still delay mutations (I7).
        let session = state.sessions.get(&id).ok_or(Error::SessionExpired)?;
        let (is_lapsed, timeouts) = (session.is_lapsed, session.timeouts);
        let get_silence = || state.session_silences.get(&id).copied().unwrap_or_default();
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
        let (session, timer) = (state.sessions.get(&id)?, self.get_timer(state, id, now).ok()?);
        let renewal_age = now - timer.contact_time + timer.inherited_silence;
        Some(SessionStatus {
            client: state.session_clients.get(&id).cloned().unwrap_or_default(),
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
}

impl Leader {
    /// The longest retention that a client can be relying on.
    pub(super) fn get_garbage_retention(&self) -> Duration {
        self.read(|reader| {
            (reader.state.sessions.values())
                .map(|session| session.timeouts.garbage_retention)
                .fold(self.cluster.get_settings().garbage_retention, Duration::max)
        })
    }

    /// Holds the timer's lock while the state is read, so that a revocation is either visible to a
    /// renewal or gets its deadline after that renewal.
    fn update_timer<T>(
        &self,
        id: SessionId,
        update: impl FnOnce(&mut SessionTimer, &ShardState) -> Result<T>,
    ) -> Result<T> {
        let mut timers = self.timers.lock();
        self.read(|reader| {
            update(timers.get_timer(reader.state, id, self.runtime.now())?, reader.state)
        })
    }

    fn list_unacknowledged(
        &self,
        timer: &mut SessionTimer,
        state: &ShardState,
        id: SessionId,
    ) -> Vec<Revocation> {
        let revocations = state.leases.list_session_revocations(id);
        revocations.filter(|revocation| timer.get_deadline(*revocation).is_some()).collect()
    }

    /// Fails with `SessionExpired` only if that is certain.
    pub async fn authorize(&self, id: SessionId, certificate_id: u64) -> Result<()> {
        let authorize =
            || self.read(|reader| reader.state.authorize_session(id, certificate_id)).map(drop);
        if authorize() == Err(Error::SessionExpired) {
            // A deposed leader lacks the sessions that its successor has opened.
            self.confirm_leadership().await?;
        }
        authorize()
    }

    pub async fn open_session(
        self: &Arc<Self>,
        owner: u64,
        client: ClientIdentity,
    ) -> Result<SessionTerms> {
        client.check_lengths()?;
        self.check_configured()?;
        if self.read(|reader| reader.state.sessions.len()) >= MAX_SESSION_COUNT {
            return Err(Error::Busy);
        }
        let timeouts = self.cluster.get_settings().get_shared().session;
        let id =
            SessionId(self.propose(Command::OpenSession { owner, timeouts, client }).await?.index);
        let rank = self.get_session_rank(id);
        Ok(SessionTerms {
            session: SessionHandle { shard: self.shard, id },
            lease_term: timeouts.lease_term,
            session_timeout: timeouts.session_timeout,
            garbage_retention: timeouts.garbage_retention,
            time: self.clock.choose_time_after(Default::default()),
            rank,
            granted_bytes: self.disks.compute_grant(rank),
            staging_credit_bytes: self.compute_staging_credit(rank),
        })
    }

    pub fn get_session_rank(&self, id: SessionId) -> u64 {
        self.read(|reader| reader.state.sessions.range(..=id).count() as u64)
    }

    pub async fn renew_session(
        self: &Arc<Self>,
        request: RenewalRequest,
        certificate_id: u64,
        traffic: Traffic,
    ) -> Result<RenewalReply> {
        let RenewalRequest { session: SessionHandle { id, .. }, needs_term, .. } = request;
        self.confirm_leadership().await?;
        self.authorize(id, certificate_id).await?;
        // Read first, so that the reply has the revocations of all unlinks that the request covers.
        let pin_request = self.record_pins(id, request.pin_request);
        let (revocations, access_index, lapse, is_lapsed, has_locks, logged_silence) = self
            .update_timer(id, |timer, state| {
                let session = state.authorize_session(id, certificate_id)?;
                if timer.is_expired {
                    return Err(Error::Busy);
                }
                let revocations = self.list_unacknowledged(timer, state, id);
                (timer.contact_time, timer.traffic) = (self.runtime.now(), traffic);
                timer.inherited_silence = Duration::ZERO;
                if needs_term {
                    (timer.renewed_at, timer.can_have_term) = (timer.contact_time, true);
                }
                let lapse = (needs_term && timer.is_lapsed).then_some(timer.lapse_count);
                let is_lapsed = session.is_lapsed && !needs_term;
                let SessionTimer { access_index, has_locks, logged_silence, .. } = *timer;
                Ok((revocations, access_index, lapse, is_lapsed, has_locks, logged_silence))
            })?;
        let index = self.read(|reader| reader.index);
        if !logged_silence.is_zero() {
            // The next leader would subtract it from the term and the timeout of this renewal.
            self.propose(Command::RecordSilences(vec![(id, Duration::ZERO)])).await?;
            self.update_timer(id, |timer, _| {
                if timer.logged_silence == logged_silence {
                    timer.logged_silence = Duration::ZERO;
                }
                Ok(())
            })?;
        }
        if let Some(lapse_count) = lapse {
            // The next leader would not wait for a session that is marked as lapsed.
            self.propose(Command::SetLapsed { session: id, is_lapsed: false }).await?;
            self.update_timer(id, |timer, _| {
                if timer.lapse_count != lapse_count {
                    return Err(Error::Busy);
                }
                timer.is_lapsed = false;
                Ok(())
            })?;
        }
        let renewal = Renewal { revocations, pin_request, access_index };
        Ok(RenewalReply { renewal, index, is_lapsed, has_locks })
    }

    /// Returns the unacknowledged revocations, and a future that completes when they can have changed.
    pub fn watch_revocations(&self, id: SessionId) -> Result<(Vec<Revocation>, OwnedNotified)> {
        if !self.is_current() {
            return Err(self.create_not_leader_error());
        }
        self.update_timer(id, |timer, state| {
            state.get_session(id)?;
            Ok((self.list_unacknowledged(timer, state, id), timer.changed.clone().notified_owned()))
        })
    }

    /// A client advances `cursor` once its caches have dropped the leases. Its acknowledgement can
    /// also wait for the kernel's pages, and so for a reply.
    pub fn record_poll_cursor(&self, id: SessionId, cursor: u64) -> Result<()> {
        self.update_timer(id, |timer, _| {
            if cursor > timer.revoked_index {
                timer.revoked_index = cursor;
                timer.changed.notify_waiters();
            }
            Ok(())
        })
    }

    /// Takes effect at once. The next maintenance round logs it.
    pub fn acknowledge_revocations(&self, id: SessionId, revocations: &[Revocation]) -> Result<()> {
        self.update_timer(id, |timer, state| {
            for &revocation in revocations {
                if state.leases.is_pending(id, revocation) {
                    timer.deadlines.insert(revocation, None);
                }
            }
            timer.changed.notify_waiters();
            Ok(())
        })
    }

    pub(super) fn is_acknowledged(&self, id: SessionId, revocation: Revocation) -> bool {
        let timers = self.timers.lock();
        timers
            .sessions
            .get(&id)
            .is_some_and(|timer| timer.deadlines.get(&revocation) == Some(&None))
    }

    pub async fn grant_leases(
        self: &Arc<Self>,
        request: AcquireLeases,
    ) -> Result<Vec<Option<Grant>>> {
        let AcquireLeases { session, cache, keys: requested_keys, urgent_keys } = request;
        let mut is_eligible: Vec<bool> = {
            let (contention, now) = (self.contention.lock(), self.runtime.now());
            let is_eligible = |key: &LeaseKey| {
                contention.should_grant(now, *key, cache, urgent_keys.contains(key))
            };
            requested_keys.iter().map(is_eligible).collect()
        };
        // A client with mapped pages needs the lease of a contended file most.
        for (key, is_eligible) in requested_keys.iter().zip(&mut is_eligible) {
            if let (LeaseKey::Contents(id), false) = (*key, *is_eligible)
                && urgent_keys.contains(key)
            {
                let inode = self.read(|reader| reader.read_inode(id))?;
                *is_eligible = inode.is_some_and(|inode| inode.kind == FileKind::Regular);
            }
        }
        let keys: Vec<_> = requested_keys
            .iter()
            .zip(&is_eligible)
            .filter_map(|(key, is_eligible)| is_eligible.then_some(*key))
            .collect();
        let mut grants = Vec::new().into_iter();
        if !keys.is_empty()
            && let Reply::Grants(granted) =
                self.propose(Command::GrantLeases { session: session.id, cache, keys }).await?.reply
        {
            grants = granted.into_iter();
        }
        let mut grants: Vec<_> = is_eligible
            .into_iter()
            .map(|is_eligible| if is_eligible { grants.next()? } else { None })
            .collect();
        self.complete_write_grants(&requested_keys, &mut grants, cache).await?;
        Ok(grants)
    }

    /// Returns once no cache other than `cache` can answer from a revoked lease of `keys`.
    pub(super) async fn wait_for_revocations(
        &self,
        keys: &[LeaseKey],
        cache: CacheId,
    ) -> Result<()> {
        let last_index = self.read(|reader| {
            keys.iter().any(|key| reader.state.leases.has_revocations(*key)).then_some(reader.index)
        });
        let Some(last_index) = last_index.map(Arc::new) else { return Ok(()) };
        self.delayed_replies.lock().push(Arc::downgrade(&last_index));
        for key in keys {
            self.wait_for_key(*key, *last_index, Some(cache)).await?;
        }
        Ok(())
    }

    /// Returns once session `id` cannot answer from a read lease that has been revoked so far. Otherwise
    /// its client could combine a reply with older cached names, and see half of a rename.
    pub(super) async fn wait_for_session_revocations(&self, id: SessionId) -> Result<()> {
        let last_index = self.read(|reader| {
            reader.state.leases.list_session_revocations(id).next().map(|_| reader.index)
        });
        let Some(last_index) = last_index.map(Arc::new) else { return Ok(()) };
        while let Some((deadline, changed)) = self.find_unapplied_revocation(id, *last_index) {
            self.delayed_replies.lock().push(Arc::downgrade(&last_index));
            let wait = self.run_while_leading(self.runtime.run_until(deadline, changed));
            drop(Box::pin(wait).await?);
        }
        Ok(())
    }

    fn find_unapplied_revocation(
        &self,
        id: SessionId,
        last_index: u64,
    ) -> Option<(Instant, OwnedNotified)> {
        let result = self.update_timer(id, |timer, state| {
            let now = self.runtime.now();
            // A write lease stays in force until its acknowledgement, so nothing has outdated it.
            let deadline = (state
                .leases
                .list_revocations_from(id, timer.revoked_index.saturating_add(1)))
            .take_while(|revocation| revocation.index <= last_index)
            .filter(|revocation| !revocation.key.is_write_lease())
            .find_map(|revocation| timer.get_deadline(revocation).filter(|time| *time > now));
            if deadline.is_none() {
                timer.revoked_index = timer.revoked_index.max(last_index);
            }
            Ok(deadline.map(|deadline| (deadline, timer.changed.clone().notified_owned())))
        });
        result.ok().flatten()
    }

    /// Like [`Self::wait_for_session_revocations`], for a step, which names no session of this shard.
    pub async fn wait_for_cache_revocations(&self, cache: CacheId) -> Result<()> {
        match self.read(|reader| reader.state.leases.find_revoked_session(cache)) {
            Some(id) => self.wait_for_session_revocations(id).await,
            None => Ok(()),
        }
    }

    /// The lowest log index at which a reply has started to wait for revocations, and still waits.
    pub(super) fn find_delayed_reply_index(&self) -> Option<u64> {
        let mut replies = self.delayed_replies.lock();
        replies.retain(|index| index.strong_count() > 0);
        replies.iter().filter_map(|index| Some(*index.upgrade()?)).min()
    }

    /// Returns entries of `directory` once no cache hides them, or else after `mark_hidden`.
    pub async fn expose_entries<T>(
        &self,
        directory: InodeId,
        entries: Versioned<Exposure<T>>,
        mark_hidden: impl FnOnce(&mut T),
    ) -> Result<Versioned<T>> {
        let Versioned { index, value: Exposure { mut value, index: entry_index } } = entries;
        if entry_index > 0 {
            let revocations = self.wait_for_directory_revocations(directory, entry_index);
            match self.runtime.run_with_timeout(EXPOSURE_TIMEOUT.get_value(), revocations).await {
                Ok(result) => result?,
                Err(_) => mark_hidden(&mut value),
            }
        }
        Ok(Versioned { index, value })
    }

    pub async fn wait_for_directory_revocations(
        &self,
        directory: InodeId,
        last_index: u64,
    ) -> Result<()> {
        self.wait_for_key(LeaseKey::Contents(directory), last_index, None).await
    }

    /// Waits for the revocations of `key` up to `last_index`, except those of `exempt_cache`.
    pub(super) async fn wait_for_key(
        &self,
        key: LeaseKey,
        last_index: u64,
        exempt_cache: Option<CacheId>,
    ) -> Result<()> {
        while let Some((deadline, changed)) =
            self.find_incomplete_revocation(key, last_index, exempt_cache)
        {
            if self.run_while_leading(self.runtime.run_until(deadline, changed)).await?.is_err() {
                metrics::counter!("stripefold_metadata_revocation_timeouts_total").increment(1);
            }
        }
        Ok(())
    }

    fn find_incomplete_revocation(
        &self,
        key: LeaseKey,
        last_index: u64,
        exempt_cache: Option<CacheId>,
    ) -> Option<(Instant, OwnedNotified)> {
        if !self.read(|reader| reader.state.leases.has_revocations(key)) {
            return None;
        }
        let examined_count = metrics::counter!("stripefold_metadata_examined_revocations_total");
        let mut timers = self.timers.lock();
        self.read(|reader| {
            let (leases, now) = (&reader.state.leases, self.runtime.now());
            let cursor = timers.cursors.get(&key).copied().unwrap_or_default();
            let revocations = leases.list_key_revocations(key, cursor);
            let mut is_prefix_complete = true;
            for (id, revocation) in revocations.take_while(|row| row.1.index <= last_index) {
                examined_count.increment(1);
                if is_prefix_complete {
                    timers.cursors.insert(key, (revocation.index, id));
                }
                if let Ok(timer) = timers.get_timer(reader.state, id, now)
                    && let Some(deadline) = timer.get_deadline(revocation)
                    && deadline > now
                {
                    if leases.get_revoked_cache(id, revocation) != exempt_cache {
                        return Some((deadline, timer.changed.clone().notified_owned()));
                    }
                    is_prefix_complete = false;
                }
            }
            None
        })
    }

    /// Logs acknowledgements, lapsed terms and expired sessions.
    pub(super) async fn maintain_sessions(self: &Arc<Self>) {
        let proposals: Vec<_> = {
            let mut timers = self.timers.lock();
            let commands = self.read(|reader| self.advance_timers(&mut timers, reader.state));
            // Proposing under the lock puts a mark ahead of the renewal that reverses it.
            commands.into_iter().map(|command| self.propose(command)).collect()
        };
        join_all(proposals).await;
    }

    fn advance_timers(&self, timers: &mut SessionTimers, state: &ShardState) -> Vec<Command> {
        let now = self.runtime.now();
        let stall = timers.stall_detector.take_stall(now);
        let (mut commands, mut acknowledged, mut silences) = (Vec::new(), Vec::new(), Vec::new());
        timers.sessions.retain(|id, _| state.sessions.contains_key(id));
        timers.cursors.retain(|key, _| state.leases.has_revocations(*key));
        let idle_interval = compute_idle_renewal_interval(
            &self.cluster.get_map(),
            self.cluster.get_settings().get_effective_lease_term(),
        );
        timers.idle_renewal_interval = idle_interval;
        let lock_counts = state.count_locked_files();
        let owners = BTreeSet::from_iter(state.owned_trees.values().map(|owner| owner.session));
        for (&session, record) in state.sessions.iter() {
            let Ok(timer) = timers.get_timer(state, session, now) else { continue };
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
                tracing::info!(shard = %self.shard, %session, "session expired");
                timer.is_expired = true;
                commands.push(Command::ExpireSession { session });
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
