//! One lazily opened session per shard, with its sequence numbers and stripe ids.

mod handover;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::metadata::{
    CloseSession, MAX_SEQUENCE_WINDOW, OpenSession, RenewalRequest, SessionHandle, SessionTerms,
};
use stripefold_protocol::timing::{Tunable, compute_usable_term};
use stripefold_protocol::{Error, InodeId, Result, SessionTimeouts, ShardId, StripeId};
use tokio::sync::Notify;

pub(crate) use self::handover::SavedMetadata;
use super::Metadata;
use crate::cache::TermDemand;
use crate::space::{Grant, StagingCredit};

/// A term survives a renewal that times out, the search for the new leader and a further renewal.
const RENEWALS_PER_TERM: u32 = 4;
/// Later sessions of a shard skip every other renewal of a term that only reads use, and keep no
/// term for their mutations.
const MAX_EAGER_RENEWAL_RANK: u64 = 64;
/// Limits the rate of log entries when a whole farm mounts at once.
const SESSION_OPENING_INTERVAL: Duration = Duration::from_millis(50);
/// The random bits of a session's first stripe sequence. Each 7 cost a byte per stored stripe id.
const FIRST_STRIPE_SEQUENCE_BITS: u32 = 55;

#[derive(Default)]
pub(super) struct SessionSlot {
    current: Mutex<Option<Arc<Session>>>,
    opening: tokio::sync::Mutex<()>,
    /// Set while a change by another client can wait for the session's leases.
    pub is_polled: AtomicBool,
}

impl SessionSlot {
    pub fn get_session(&self) -> Option<Arc<Session>> {
        self.current.lock().clone()
    }
}

pub(crate) struct Session {
    terms: SessionTerms,
    pub grant: Grant,
    pub staging_credit: StagingCredit,
    pub pin_requests: Mutex<PinRequests>,
    /// The shard's latest `access_index`, and the index up to which the cache has the access times.
    pub access_index: AtomicU64,
    pub fetched_access_index: AtomicU64,
    /// Each inode that is or may be pinned, and whether that is certain.
    pub pinned_inodes: Mutex<BTreeMap<InodeId, bool>>,
    is_expired: AtomicBool,
    pub(super) term_extended: Notify,
    state: Mutex<SessionState>,
}

/// The progress of [`stripefold_protocol::metadata::Renewal::pin_request`].
#[derive(Clone, Copy, Default)]
pub(crate) struct PinRequests {
    pub latest_request: u64,
    pub arrival_time: Instant,
    pub fulfilled_request: u64,
    /// The arrival time of the last request for which the open inodes have been listed.
    pub listed_arrival_time: Option<Instant>,
}

#[derive(Default)]
struct SessionState {
    mutations: Sequences,
    stripes: Sequences,
    term_end: Instant,
    /// When the last successful renewal of any kind was sent.
    contact_time: Instant,
    term_start: Instant,
    /// Shortens the first interval. Clients that start together would otherwise always renew together.
    skipped_fraction: f64,
    last_mutation_time: Instant,
    /// The next process of the mount may use the following mutation numbers.
    is_paused: bool,
}

/// Consecutive numbers, and those of them that are still in use.
#[derive(Default)]
struct Sequences {
    next: u64,
    pending: BTreeSet<u64>,
    /// One more than the largest number that was abandoned.
    abandoned_end: u64,
    /// The largest watermark that the shard has logged.
    logged_watermark: u64,
}

impl Sequences {
    fn allocate(&mut self) -> u64 {
        self.pending.insert(self.next);
        self.next += 1;
        self.next - 1
    }

    fn get_watermark(&self) -> u64 {
        self.pending.first().copied().unwrap_or(self.next)
    }

    fn release(&mut self, number: u64, is_abandoned: bool) {
        self.pending.remove(&number);
        if is_abandoned {
            self.abandoned_end = self.abandoned_end.max(number + 1);
        }
    }

    fn record_logged(&mut self, watermark: u64) {
        self.logged_watermark = self.logged_watermark.max(watermark);
    }

    /// True if the shard does not know yet that an abandoned number will never be used.
    fn has_unlogged_abandonment(&self) -> bool {
        self.logged_watermark < self.abandoned_end.min(self.get_watermark())
    }
}

/// The numbers that one mutation carries.
#[derive(Clone, Copy)]
pub(super) struct MutationNumbers {
    pub sequence: u64,
    pub completed_below: u64,
    pub stripe_watermark: u64,
}

impl Session {
    fn new(terms: SessionTerms, state: SessionState) -> Arc<Self> {
        Arc::new(Self {
            terms,
            grant: Grant::new(terms.granted_bytes),
            staging_credit: StagingCredit::new(terms.staging_credit_bytes),
            pin_requests: Mutex::default(),
            access_index: 0.into(),
            fetched_access_index: 0.into(),
            pinned_inodes: Mutex::default(),
            is_expired: false.into(),
            term_extended: Notify::new(),
            state: Mutex::new(state),
        })
    }

    pub fn get_handle(&self) -> SessionHandle {
        self.terms.session
    }

    pub(super) fn describe_renewal(&self, needs_term: bool) -> RenewalRequest {
        let pin_request = self.pin_requests.lock().fulfilled_request;
        RenewalRequest { session: self.get_handle(), pin_request, needs_term }
    }

    pub fn get_terms(&self) -> &SessionTerms {
        &self.terms
    }

    pub fn reserve_stripe(self: &Arc<Self>) -> StripeReservation {
        let SessionHandle { shard, id } = self.get_handle();
        let sequence = self.state.lock().stripes.allocate();
        let id = StripeId { shard, session: id, sequence };
        StripeReservation { session: self.clone(), id, is_committed: false }
    }

    /// True once the shard has reported the end of the session.
    pub fn is_expired(&self) -> bool {
        self.is_expired.load(Ordering::Acquire)
    }

    pub fn get_term_end(&self) -> Instant {
        self.state.lock().term_end
    }

    pub(super) fn end_term(&self) {
        self.state.lock().term_end = Instant::default();
    }

    /// The shard cannot have ended the session before this time.
    pub fn get_earliest_expiry_time(&self) -> Instant {
        self.state.lock().contact_time + compute_usable_term(self.terms.session_timeout)
    }

    pub(super) fn get_renewal_interval(&self) -> Duration {
        self.terms.lease_term / RENEWALS_PER_TERM
    }

    pub(super) fn is_renewed_eagerly(&self) -> bool {
        self.terms.rank <= MAX_EAGER_RENEWAL_RANK
    }

    pub(super) fn get_next_renewal_time(
        &self,
        demand: TermDemand,
        idle_interval: Duration,
    ) -> Instant {
        let (state, interval) = (self.state.lock(), self.get_renewal_interval());
        let (start, interval) = match demand {
            TermDemand::None => (state.contact_time, idle_interval),
            TermDemand::Reads if !self.is_renewed_eagerly() => (state.term_start, 2 * interval),
            _ => (state.term_start, interval),
        };
        start + interval.mul_f64(1.0 - state.skipped_fraction)
    }

    /// Until this time no renewal is overdue, so the session is far from its expiry.
    pub(super) fn get_liveness_end(&self, idle_interval: Duration) -> Instant {
        self.state.lock().contact_time
            + idle_interval
            + compute_usable_term(self.terms.lease_term) / 2
    }

    /// Records a successful request that was sent at `request_time`. Returns the term that it gives.
    pub(super) fn record_renewal(&self, request_time: Instant, has_term: bool) -> Instant {
        let term_start = if has_term { request_time } else { Instant::default() };
        let term_end = term_start + compute_usable_term(self.terms.lease_term) * has_term.into();
        let mut state = self.state.lock();
        state.term_end = state.term_end.max(term_end);
        state.term_start = state.term_start.max(term_start);
        state.contact_time = state.contact_time.max(request_time);
        state.skipped_fraction = 0.0;
        term_end
    }

    /// Returns `None` while the sequence window is full, or the session is paused.
    pub(super) fn begin_mutation(&self, now: Instant) -> Option<MutationNumbers> {
        let mut state = self.state.lock();
        let completed_below = state.mutations.get_watermark();
        state.last_mutation_time = now;
        let has_room = state.mutations.next - completed_below < MAX_SEQUENCE_WINDOW;
        (has_room && !state.is_paused).then(|| MutationNumbers {
            sequence: state.mutations.allocate(),
            completed_below,
            stripe_watermark: state.stripes.get_watermark(),
        })
    }

    pub(super) fn end_mutation(&self, numbers: MutationNumbers, is_answered: bool) {
        let mut state = self.state.lock();
        state.mutations.release(numbers.sequence, !is_answered);
        if is_answered {
            state.mutations.record_logged(numbers.completed_below);
            state.stripes.record_logged(numbers.stripe_watermark);
        }
    }

    /// True if the shard can still apply a mutation whose outcome is unknown.
    pub(super) fn has_unfenced_mutation(&self) -> bool {
        let mutations = &self.state.lock().mutations;
        mutations.logged_watermark < mutations.abandoned_end
    }

    /// True if a mutation without an effect would let the shard sweep abandoned stripes or refuse a
    /// mutation that was abandoned, and none was sent since `idle_since`.
    pub(super) fn should_advance_watermarks(&self, idle_since: Instant) -> bool {
        let state = self.state.lock();
        state.last_mutation_time <= idle_since
            && state.term_end > idle_since
            && state.mutations.pending.is_empty()
            && (state.mutations.has_unlogged_abandonment()
                || state.stripes.has_unlogged_abandonment())
    }
}

/// A stripe id that can be committed. Dropping it lets the stripe watermark pass it.
pub(crate) struct StripeReservation {
    session: Arc<Session>,
    id: StripeId,
    pub(super) is_committed: bool,
}

impl StripeReservation {
    pub fn get_id(&self) -> StripeId {
        self.id
    }

    pub fn get_session(&self) -> &Arc<Session> {
        &self.session
    }
}

impl Drop for StripeReservation {
    fn drop(&mut self) {
        self.session.state.lock().stripes.release(self.id.sequence, !self.is_committed);
    }
}

impl Metadata {
    /// The live session of `shard`, opened on demand. It is not closed while it is held.
    pub async fn get_session(self: &Arc<Self>, shard: ShardId) -> Result<Arc<Session>> {
        match self.get_shard(shard).session.get_session() {
            Some(session) => Ok(session),
            None => {
                Box::pin(self.run_with_deadline(|deadline| self.open_session(shard, deadline)))
                    .await
            }
        }
    }

    async fn open_session(
        self: &Arc<Self>,
        shard: ShardId,
        deadline: Instant,
    ) -> Result<Arc<Session>> {
        let slot = &self.get_shard(shard).session;
        let _opening = self.get_runtime().run_until(deadline, slot.opening.lock()).await?;
        if let Some(session) = slot.get_session() {
            return Ok(session);
        }
        if self.is_stopped() {
            return Err(Error::Unavailable("the client is shut down".into()));
        }
        self.check_not_fenced()?;
        let (request_time, seen_index) = (self.get_runtime().now(), self.get_seen_index(shard));
        let request = OpenSession { shard, client: self.identity.lock().clone() };
        let result = self.cluster.call_leader(shard, &request, deadline).await;
        if let Err(Error::Evicted) = result {
            self.fence_client(FenceReason::Eviction);
        }
        let terms = result?;
        let _permit = self.session_gate.read().await;
        self.check_index(shard, seen_index, terms.session.id.0)?;
        // After a suspend this precedes the next synchronization of the clock.
        self.clock.observe_time(terms.time);
        // A shard that was restored from a copy can assign a session id again (I1).
        let next = self.get_runtime().generate_u64() >> (u64::BITS - FIRST_STRIPE_SEQUENCE_BITS);
        let stripes = Sequences { next, ..Sequences::default() };
        let state =
            SessionState { stripes, last_mutation_time: request_time, ..SessionState::default() };
        let session = Session::new(terms, state);
        let term_end = session.record_renewal(request_time, true);
        session.state.lock().skipped_fraction =
            self.get_runtime().generate_index(512) as f64 / 1024.0;
        self.access_cache(shard, |cache| {
            slot.is_polled.store(false, Ordering::SeqCst);
            cache.set_session(Some(terms.session.id), self.limit_term(term_end, request_time));
            *slot.current.lock() = Some(session.clone());
        });
        self.start_renewing(terms.session);
        Ok(session)
    }

    /// Opens a session in each shard ahead of its use, so that no call waits for that or for a
    /// handshake. Never returns.
    pub async fn keep_sessions_open(self: Arc<Self>) {
        let runtime = self.get_runtime();
        loop {
            let map = self.cluster.wait_for_map(|map| map.version != 0).await;
            for shard in (0..map.count_writable_shards()).map(ShardId) {
                if self.find_shard_session(shard).is_none() {
                    runtime.sleep(runtime.add_jitter(SESSION_OPENING_INTERVAL)).await;
                    // The next round repeats it after a failure.
                    drop(self.get_session(shard).await);
                }
            }
            // Only the refusal of a new session reveals an eviction.
            let timeout = self.cluster.get_settings().session_timeout;
            drop(runtime.run_with_timeout(timeout, self.session_expired.notified()).await);
        }
    }

    /// The shards' setting overrides the client's.
    pub fn get_garbage_retention(&self) -> Duration {
        let retention =
            self.iterate_sessions().map(|session| session.terms.garbage_retention).min();
        retention.unwrap_or(self.cluster.get_settings().garbage_retention)
    }

    pub fn iterate_sessions(&self) -> impl Iterator<Item = Arc<Session>> {
        self.iterate_shards().filter_map(|shard| shard.session.get_session())
    }

    pub fn find_shard_session(&self, shard: ShardId) -> Option<Arc<Session>> {
        self.get_shard(shard).session.get_session()
    }

    pub fn find_session(&self, handle: SessionHandle) -> Option<Arc<Session>> {
        self.find_shard_session(handle.shard).filter(|session| session.get_handle() == handle)
    }

    /// The number of sessions that the shard had when it opened this one.
    pub(super) fn get_session_rank(&self, handle: SessionHandle) -> u64 {
        self.find_session(handle).map_or(0, |session| session.terms.rank)
    }

    /// Stops using the session of `shard` if `should_end` accepts it.
    pub(super) fn end_session(
        self: &Arc<Self>,
        shard: ShardId,
        should_end: impl FnOnce(&Arc<Session>, bool) -> bool,
    ) -> Option<SessionHandle> {
        self.access_cache(shard, |cache| {
            let mut current = self.get_shard(shard).session.current.lock();
            let session = current.take_if(|session| should_end(session, cache.has_leases()))?;
            session.is_expired.store(true, Ordering::Release);
            cache.set_session(None, Instant::default());
            self.lock_sessions.changed.notify_waiters();
            Some(session.get_handle())
        })
    }

    pub fn record_session_expiry(self: &Arc<Self>, handle: SessionHandle) {
        if self.end_session(handle.shard, |session, _| session.get_handle() == handle).is_some() {
            tracing::warn!(shard = %handle.shard, session = %handle.id, "session expired");
            self.end_lock_terms();
            self.session_expired.notify_one();
            metrics::counter!("stripefold_client_expired_sessions_total").increment(1);
        }
    }

    /// Closes the session of `shard` if nothing holds it, it has been unused for its timeout, and it
    /// has outdated settings.
    pub(super) fn close_idle_session(self: &Arc<Self>, shard: ShardId) {
        let now = self.get_runtime().now();
        let kept_timeouts = self.cluster.get_settings().get_shared().session;
        let is_idle = |session: &Arc<Session>, has_leases: bool| {
            let SessionTerms { lease_term, session_timeout, garbage_retention, .. } = session.terms;
            kept_timeouts != SessionTimeouts { lease_term, session_timeout, garbage_retention }
                && !has_leases
                && Arc::strong_count(session) == 1
                && now - session.state.lock().last_mutation_time > session_timeout
        };
        if let Some(session) = self.end_session(shard, is_idle) {
            self.start_closing_session(session);
        }
    }

    pub(super) fn start_closing_session(self: &Arc<Self>, session: SessionHandle) {
        let (metadata, deadline) = (self.clone(), self.create_deadline());
        self.spawn_background(async move { metadata.close_session(session, deadline).await });
    }

    /// Stops the client and closes its sessions, so that no other client waits for its leases.
    pub async fn close_sessions(self: &Arc<Self>) {
        /// A session that cannot be closed in this time is left to expire.
        const CLOSE_TIMEOUT: Tunable = Tunable::from_secs(3);
        // A change can continue in its shard, so its locks have to last until their session expires.
        let has_running_change = self.wait_for_abandoned_changes(..).now_or_never().is_none()
            || Arc::strong_count(&self.lock_sessions.transaction_token) > 1;
        self.stop();
        let closures = self.iterate_shards().map(|shard| async {
            let has_lock = |session: &Session| session.get_handle().shard == shard.id;
            if has_running_change && self.find_lock_session(has_lock).is_some() {
                return None;
            }
            let session = self.end_session(shard.id, |_, _| true)?;
            self.close_session(session, self.get_runtime().now() + CLOSE_TIMEOUT.get_value()).await;
            Some(())
        });
        join_all(closures.collect::<Vec<_>>()).await;
    }

    async fn close_session(&self, session: SessionHandle, deadline: Instant) {
        let request = CloseSession { session };
        if let Err(error) = self.cluster.call_leader(session.shard, &request, deadline).await {
            tracing::debug!(shard = %session.shard, %error, "cannot close the session");
        }
    }
}
