//! One lazily opened session per shard: its renewal, the fence of the client, and queries that detect a
//! rollback.

mod fence;
mod handover;
mod held_locks;
mod history;
mod polls;
mod renewal;
mod session;
mod space_grant;
mod staging_credit;

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::{Mutex, MutexGuard};
use stripefold_platform::Instant;
use stripefold_protocol::clients::{ClientIdentity, FenceReason};
use stripefold_protocol::metadata::{
    AbandonSession, CloseSession, OpenSession, Revocation, SessionHandle, SessionTerms,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{ClientId, Error, Feature, Result, SessionTimeouts, ShardId};
use tokio::sync::Notify;

pub(crate) use self::handover::SavedMetadata;
pub use self::held_locks::AbandonedChange;
pub(crate) use self::held_locks::LockDependency;
use self::held_locks::LockSessions;
use self::renewal::Renewals;
pub(crate) use self::session::{PinRequests, Session, StripeReservation};
pub(crate) use self::space_grant::{GrantShare, RECORD_BYTES};
use crate::cache::MetadataCache;
use crate::context::ClientContext;
use crate::shard_table::ShardTable;

/// Up to this rank, a client is one of too few to overload the storage nodes by starting together.
pub(crate) const MAX_EARLY_RANK: u64 = 64;
/// Limits the rate of log entries when a whole farm mounts at once.
const SESSION_OPENING_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) trait RevocationHandler: Send + Sync {
    /// Completes once the cache and the kernel's names no longer use the revoked leases.
    fn handle_revocations(
        self: Arc<Self>,
        session: SessionHandle,
        revocations: &[Revocation],
    ) -> BoxFuture<'_, ()>;
}

pub(crate) struct Sessions {
    context: Arc<ClientContext>,
    cache: Arc<MetadataCache>,
    revocation_handler: Weak<dyn RevocationHandler>,
    slots: ShardTable<SessionSlot>,
    identity: Mutex<ClientIdentity>,
    renewals: Renewals,
    renewal_plan: Mutex<renewal::RenewalPlan>,
    fence: OnceLock<FenceReason>,
    lock_sessions: LockSessions,
    latest_checkpoint: Mutex<history::LatestCheckpoint>,
    session_expired: Notify,
    pins_outdated: Notify,
    /// Held for writing during a restart. Other clients would wait for the leases of an unsaved session.
    opening_lock: Arc<tokio::sync::RwLock<()>>,
}

#[derive(Default)]
struct SessionSlot {
    current: Mutex<Option<Arc<Session>>>,
    opening: tokio::sync::Mutex<()>,
    checkpoint: Mutex<history::Checkpoint>,
}

impl SessionSlot {
    fn get_session(&self) -> Option<Arc<Session>> {
        self.current.lock().clone()
    }
}

impl Sessions {
    pub fn new(
        context: Arc<ClientContext>,
        cache: Arc<MetadataCache>,
        id: ClientId,
        revocation_handler: Weak<dyn RevocationHandler>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context,
            cache,
            revocation_handler,
            slots: ShardTable::default(),
            identity: Mutex::new(ClientIdentity { id, ..ClientIdentity::default() }),
            renewals: Renewals::default(),
            renewal_plan: Mutex::default(),
            fence: OnceLock::new(),
            lock_sessions: LockSessions::default(),
            latest_checkpoint: Mutex::default(),
            session_expired: Notify::new(),
            pins_outdated: Notify::new(),
            opening_lock: Arc::default(),
        })
    }

    pub fn lock_identity(&self) -> MutexGuard<'_, ClientIdentity> {
        self.identity.lock()
    }

    pub fn request_pin_update(&self) {
        self.pins_outdated.notify_one();
    }

    pub async fn wait_for_pin_update(&self) {
        self.pins_outdated.notified().await;
    }

    fn get_slot(&self, shard: ShardId) -> &SessionSlot {
        self.slots.get_or_create(shard, SessionSlot::default)
    }

    async fn deliver_revocations(&self, session: SessionHandle, revocations: &[Revocation]) {
        if !revocations.is_empty()
            && let Some(handler) = self.revocation_handler.upgrade()
        {
            handler.handle_revocations(session, revocations).await;
        }
    }

    /// The live session of `shard`, opened on demand. It is not closed while it is held.
    pub async fn get_session(self: &Arc<Self>, shard: ShardId) -> Result<Arc<Session>> {
        match self.get_slot(shard).get_session() {
            Some(session) => Ok(session),
            None => {
                Box::pin(
                    self.context.run_with_deadline(|deadline| self.open_session(shard, deadline)),
                )
                .await
            }
        }
    }

    async fn open_session(
        self: &Arc<Self>,
        shard: ShardId,
        deadline: Instant,
    ) -> Result<Arc<Session>> {
        let slot = &self.get_slot(shard);
        let _opening = self.context.get_runtime().run_until(deadline, slot.opening.lock()).await?;
        if let Some(session) = slot.get_session() {
            return Ok(session);
        }
        if self.context.is_stopped() {
            return Err(Error::Unavailable("the client is shut down".into()));
        }
        self.check_not_fenced()?;
        self.verify_history(shard, deadline).await?;
        let (request_time, seen_index) =
            (self.context.get_runtime().now(), self.cache.get_seen_index(shard));
        let request = OpenSession { shard, client: self.identity.lock().clone() };
        let result = self.context.cluster.call_leader(shard, &request, deadline).await;
        if let Err(Error::Evicted) = result {
            self.fence_client(FenceReason::Eviction);
        }
        let terms = result?;
        let _permit = self.opening_lock.read().await;
        self.check_index(shard, seen_index, terms.session.id.0)?;
        // After a suspend this precedes the next synchronization of the clock.
        self.context.clock.cluster_clock.skip_to_time(terms.time);
        self.context.clock.observe_time(terms.time);
        // The barriers that were raised so far do not cover this session.
        self.end_lock_terms();
        let session = Session::open(terms, request_time, self.context.get_runtime());
        let term_end = session.get_term_end();
        self.cache.access_shard(shard, |cache| {
            self.cache.set_polled(shard, false);
            cache
                .set_session(Some(terms.session.id), self.cache.limit_term(term_end, request_time));
            *slot.current.lock() = Some(session.clone());
        });
        self.start_renewing(terms.session);
        Ok(session)
    }

    /// Opens a session in each shard ahead of its use, so that no call waits for that or for a
    /// handshake. Never returns.
    pub async fn keep_sessions_open(self: Arc<Self>) {
        let runtime = self.context.get_runtime();
        loop {
            let map = self.context.cluster.wait_for_map(|map| map.version != 0).await;
            for shard in (0..map.count_writable_shards()).map(ShardId) {
                if self.find_shard_session(shard).is_none() {
                    runtime.sleep(runtime.add_jitter(SESSION_OPENING_INTERVAL)).await;
                    // The next round repeats it after a failure.
                    drop(self.get_session(shard).await);
                }
            }
            // Only the refusal of a new session reveals an eviction.
            let timeout = self.context.cluster.get_settings().session_timeout;
            drop(runtime.run_with_timeout(timeout, self.session_expired.notified()).await);
        }
    }

    /// The shards' setting overrides the client's.
    pub fn get_garbage_retention(&self) -> Duration {
        let retention =
            self.iterate_sessions().map(|session| session.get_terms().garbage_retention).min();
        retention.unwrap_or(self.context.cluster.get_settings().garbage_retention)
    }

    pub fn iterate_sessions(&self) -> impl Iterator<Item = Arc<Session>> {
        self.slots.iterate().filter_map(SessionSlot::get_session)
    }

    pub fn find_shard_session(&self, shard: ShardId) -> Option<Arc<Session>> {
        self.get_slot(shard).get_session()
    }

    pub fn find_session(&self, handle: SessionHandle) -> Option<Arc<Session>> {
        self.find_shard_session(handle.shard).filter(|session| session.get_handle() == handle)
    }

    /// The number of sessions that the shard had when it opened this one.
    pub fn get_session_rank(&self, handle: SessionHandle) -> u64 {
        self.find_session(handle).map_or(0, |session| session.get_terms().rank)
    }

    /// The number of sessions that `shard` had when it opened this client's, if that is open.
    pub fn find_shard_rank(&self, shard: ShardId) -> Option<u64> {
        Some(self.find_shard_session(shard)?.get_terms().rank)
    }

    /// Stops using the session of `shard` if `should_end` accepts it.
    fn end_session(
        &self,
        shard: ShardId,
        should_end: impl FnOnce(&Arc<Session>, bool) -> bool,
    ) -> Option<SessionHandle> {
        self.cache.access_shard(shard, |cache| {
            let mut current = self.get_slot(shard).current.lock();
            let session = current.take_if(|session| should_end(session, cache.has_leases()))?;
            session.set_expired();
            cache.set_session(None, Instant::default());
            self.lock_sessions.changed.notify_waiters();
            Some(session.get_handle())
        })
    }

    pub fn record_session_expiry(&self, handle: SessionHandle) {
        if self.end_session(handle.shard, |session, _| session.get_handle() == handle).is_some() {
            tracing::warn!(shard = %handle.shard, session = %handle.id, "session expired");
            self.end_lock_terms();
            self.require_history_verification(handle.shard);
            self.session_expired.notify_one();
            if self.cache.access_shard(handle.shard, |cache| cache.has_empty_expired_log(handle.id))
            {
                let (context, request) = (self.context.clone(), CloseSession { session: handle });
                // After a failure, the directories of its write leases only stay unsplit.
                self.context.spawn_background(async move {
                    drop(
                        context
                            .cluster
                            .call_leader(handle.shard, &request, context.create_deadline())
                            .await,
                    )
                });
            }
            metrics::counter!("stripefold_client_expired_sessions_total").increment(1);
        }
    }

    /// Closes the session of `shard` if nothing holds it, it has been unused for its timeout, and it
    /// has outdated settings.
    pub fn close_idle_session(self: &Arc<Self>, shard: ShardId) {
        let now = self.context.get_runtime().now();
        let kept_timeouts = self.context.cluster.get_settings().get_shared().session;
        let is_idle = |session: &Arc<Session>, has_leases: bool| {
            let SessionTerms { lease_term, session_timeout, garbage_retention, .. } =
                *session.get_terms();
            kept_timeouts != SessionTimeouts { lease_term, session_timeout, garbage_retention }
                && !has_leases
                && Arc::strong_count(session) == 1
                && now - session.get_last_mutation_time() > session_timeout
        };
        if let Some(session) = self.end_session(shard, is_idle) {
            self.start_closing_session(session, false);
        }
    }

    fn start_closing_session(self: &Arc<Self>, session: SessionHandle, needs_barriers: bool) {
        let (sessions, deadline) = (self.clone(), self.context.create_deadline());
        self.context.spawn_background(async move {
            sessions.close_session(session, needs_barriers, deadline).await
        });
    }

    /// Stops the client and closes its sessions, so that no other client waits for its leases.
    pub async fn close_sessions(&self, has_lost_reads: &impl Fn(ShardId) -> bool) {
        /// A session that cannot be closed in this time is left to expire.
        const CLOSE_TIMEOUT: Tunable = Tunable::from_secs(3);
        // A change can continue in its shard, so its locks have to last until their session expires.
        let has_running_change = self.wait_for_abandoned_changes(..).now_or_never().is_none()
            || Arc::strong_count(&self.lock_sessions.transaction_token) > 1;
        self.context.stop();
        let is_unanswered = |session: Arc<Session>| {
            session.has_pending_mutation() || session.has_unfenced_mutation()
        };
        let has_log =
            |shard| self.cache.access_shard(shard, |cache| cache.find_end_mark().is_some());
        let has_sent_change = self.iterate_sessions().any(is_unanswered)
            || self.cache.iterate_logged_shards().any(has_log);
        let lock_shards = &self.list_lock_shards();
        let closures = self.cache.iterate_shards().map(|shard| async move {
            let has_lock = lock_shards.contains(&shard);
            if has_running_change && has_lock {
                return None;
            }
            let session = self.end_session(shard, |_, _| true)?;
            self.close_session(
                session,
                has_sent_change && has_lock || has_lost_reads(shard),
                self.context.get_runtime().now() + CLOSE_TIMEOUT.get_value(),
            )
            .await;
            Some(())
        });
        join_all(closures.collect::<Vec<_>>()).await;
    }

    /// With `needs_barriers`, a change under the locks of `session` can still be on its way to a shard,
    /// or reads are unreported. The shard then treats the session as expired.
    async fn close_session(&self, session: SessionHandle, needs_barriers: bool, deadline: Instant) {
        let cluster = &self.context.cluster;
        let result = match needs_barriers && cluster.get_map().supports(Feature::ChangeBarriers) {
            true => cluster.call_leader(session.shard, &AbandonSession { session }, deadline).await,
            false => cluster.call_leader(session.shard, &CloseSession { session }, deadline).await,
        };
        if let Err(error) = result {
            tracing::debug!(shard = %session.shard, %error, "cannot close the session");
        }
    }
}
