//! A session in one shard, with its sequence numbers and stripe ids.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::metadata::{
    MAX_SEQUENCE_WINDOW, RenewalRequest, SessionHandle, SessionTerms,
};
use stripefold_protocol::timing::compute_usable_term;
use stripefold_protocol::{InodeId, StripeId};
use tokio::sync::Notify;

use super::space_grant::Grant;
use super::staging_credit::StagingCredit;
use crate::cache::TermDemand;

/// A term survives a renewal that times out, the search for the new leader and a further renewal.
const RENEWALS_PER_TERM: u32 = 4;

/// The random bits of a session's first stripe sequence. Each 7 cost a byte per stored stripe id.
const FIRST_STRIPE_SEQUENCE_BITS: u32 = 55;

pub(crate) struct Session {
    terms: SessionTerms,
    pub(super) grant: Grant,
    pub(super) staging_credit: StagingCredit,
    pub pin_requests: Mutex<PinRequests>,
    /// The shard's latest `access_index`, and the index up to which the cache has the access times.
    pub(super) access_index: AtomicU64,
    pub(super) fetched_access_index: AtomicU64,
    /// The terms of the client's locks have been ended after each barrier up to this index.
    pub(super) known_barrier_index: AtomicU64,
    /// Each inode that is or may be pinned, and whether that is certain.
    pub pinned_inodes: Mutex<BTreeMap<InodeId, bool>>,
    is_expired: AtomicBool,
    pub(super) term_extended: Notify,
    state: Mutex<SessionState>,
}

/// More mutation numbers and stripe ids than background tasks can take before their process ends (I1).
const SKIPPED_NUMBER_COUNT: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(super) struct SavedSession {
    terms: SessionTerms,
    next_mutation: u64,
    next_stripe: u64,
    pinned_inodes: Vec<InodeId>,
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
    /// An earlier `term_start` does not verify the session's locks.
    min_term_start: Instant,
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
pub(crate) struct MutationNumbers {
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
            known_barrier_index: 0.into(),
            pinned_inodes: Mutex::default(),
            is_expired: false.into(),
            term_extended: Notify::new(),
            state: Mutex::new(state),
        })
    }

    /// A session with the term of its `OpenSession`, which was sent at `request_time`.
    pub(super) fn open(terms: SessionTerms, request_time: Instant, runtime: &Runtime) -> Arc<Self> {
        // A shard that was restored from a copy can assign a session id again (I1).
        let next = runtime.generate_u64() >> (u64::BITS - FIRST_STRIPE_SEQUENCE_BITS);
        let stripes = Sequences { next, ..Sequences::default() };
        let state =
            SessionState { stripes, last_mutation_time: request_time, ..SessionState::default() };
        let session = Self::new(terms, state);
        session.record_renewal(request_time, true);
        session.state.lock().skipped_fraction = runtime.generate_index(512) as f64 / 1024.0;
        session
    }

    pub(super) fn create_expired(terms: SessionTerms) -> Arc<Self> {
        let session = Self::new(terms, SessionState::default());
        session.set_expired();
        session
    }

    pub(super) fn save_state(&self) -> SavedSession {
        let granted_bytes = self.grant.get_remaining_bytes();
        let pinned_inodes = self.pinned_inodes.lock().keys().copied().collect();
        let state = self.state.lock();
        SavedSession {
            terms: SessionTerms { granted_bytes, staging_credit_bytes: 0, ..self.terms },
            next_mutation: state.mutations.next + SKIPPED_NUMBER_COUNT,
            next_stripe: state.stripes.next + SKIPPED_NUMBER_COUNT,
            pinned_inodes,
        }
    }

    /// All earlier numbers count as abandoned, so the next mutation fences those still in flight.
    pub(super) fn restore_state(saved: SavedSession, now: Instant) -> Arc<Self> {
        let [mutations, stripes] = [saved.next_mutation, saved.next_stripe].map(|next| Sequences {
            next,
            abandoned_end: next,
            ..Sequences::default()
        });
        let session = Self::new(
            saved.terms,
            SessionState { mutations, stripes, last_mutation_time: now, ..Default::default() },
        );
        let pins = saved.pinned_inodes.into_iter().map(|inode| (inode, false));
        *session.pinned_inodes.lock() = BTreeMap::from_iter(pins);
        session
    }

    pub(super) fn set_expired(&self) {
        self.is_expired.store(true, Ordering::Release);
    }

    pub(super) fn set_paused(&self, is_paused: bool) {
        self.state.lock().is_paused = is_paused;
    }

    /// True if the session is paused, and none of its mutations can still take effect.
    pub(super) fn is_quiescent(&self) -> bool {
        let SessionState { mutations, is_paused, .. } = &*self.state.lock();
        *is_paused
            && mutations.pending.is_empty()
            && mutations.logged_watermark >= mutations.abandoned_end
    }

    pub(super) fn get_last_mutation_time(&self) -> Instant {
        self.state.lock().last_mutation_time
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

    /// Until a renewal that is sent from `now` on, the session's locks are not verified.
    pub(super) fn require_renewal(&self, now: Instant) {
        let mut state = self.state.lock();
        state.min_term_start = state.min_term_start.max(now);
    }

    pub(super) fn has_verified_term(&self, time: Instant) -> bool {
        let state = self.state.lock();
        time < state.term_end && state.term_start >= state.min_term_start
    }

    /// True from [`Self::require_renewal`] until that renewal.
    pub(super) fn is_renewal_required(&self) -> bool {
        let state = self.state.lock();
        state.term_start < state.min_term_start
    }

    pub(super) fn has_pending_mutation(&self) -> bool {
        !self.state.lock().mutations.pending.is_empty()
    }

    /// The shard cannot have ended the session before this time.
    pub fn get_earliest_expiry_time(&self) -> Instant {
        self.state.lock().contact_time + compute_usable_term(self.terms.session_timeout)
    }

    pub(super) fn get_renewal_interval(&self) -> Duration {
        self.terms.lease_term / RENEWALS_PER_TERM
    }

    pub(super) fn get_next_renewal_time(
        &self,
        demand: TermDemand,
        idle_interval: Duration,
        is_eager: bool,
    ) -> Instant {
        let (state, interval) = (self.state.lock(), self.get_renewal_interval());
        let (start, interval) = match demand {
            TermDemand::None => (state.contact_time, idle_interval),
            TermDemand::Reads if !is_eager => (state.term_start, 2 * interval),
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
    pub fn begin_mutation(&self, now: Instant) -> Option<MutationNumbers> {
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

    pub fn end_mutation(&self, numbers: MutationNumbers, is_answered: bool) {
        let mut state = self.state.lock();
        state.mutations.release(numbers.sequence, !is_answered);
        if is_answered {
            state.mutations.record_logged(numbers.completed_below);
            state.stripes.record_logged(numbers.stripe_watermark);
        }
    }

    /// True if the shard can still apply a mutation whose outcome is unknown.
    pub fn has_unfenced_mutation(&self) -> bool {
        let mutations = &self.state.lock().mutations;
        mutations.logged_watermark < mutations.abandoned_end
    }

    /// True if a mutation without an effect would let the shard sweep abandoned stripes or refuse a
    /// mutation that was abandoned, and none was sent since `idle_since`.
    pub fn should_advance_watermarks(&self, idle_since: Instant) -> bool {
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
    pub is_committed: bool,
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
