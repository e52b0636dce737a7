//! Sessions, mutations and cached reads of the metadata shards.

mod access_times;
mod attached_trees;
mod directory_attributes;
#[path = "../mutations/effects.rs"]
mod effects;
mod exposure;
#[path = "../sessions/fence.rs"]
mod fence;
#[path = "../sessions/held_locks.rs"]
mod held_locks;
#[path = "../sessions/history.rs"]
mod history;
mod kernel_pins;
mod leases;
#[path = "../operation_log/mod.rs"]
mod log;
mod maintenance;
#[path = "../mutations/mod.rs"]
mod mutation;
mod ownership;
#[path = "../sessions/polls.rs"]
mod polls;
mod reads;
#[path = "../sessions/renewal.rs"]
mod renewal;
#[path = "../sessions/session.rs"]
mod session;
mod walk_window;
mod walks;
#[path = "../operation_log/write_back.rs"]
mod write_back;

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Shared, select};
use parking_lot::{Mutex, RwLock};
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::clients::{ClientIdentity, FenceReason};
use stripefold_protocol::{CacheId, ClientId, Request, Result, ShardId};
use stripefold_rpc::{ClusterClient, ClusterClock};
use tokio::sync::Notify;

pub use self::held_locks::AbandonedChange;
pub(crate) use self::held_locks::LockDependency;
pub(crate) use self::reads::PartitionPage;
use self::renewal::Renewals;
use self::session::SessionSlot;
pub(crate) use self::session::{PinRequests, SavedMetadata, Session, StripeReservation};
use self::walks::Walks;
pub(crate) use self::walks::list_subdirectories;
use crate::KernelCache;
use crate::cache::{CacheContext, CacheRequest, ShardCache};
use crate::clock::ChangeClock;
use crate::page_cache::PageCacheVersions;
use crate::space::ContendedDirectories;

/// Shared as `Arc<Metadata>`. Every call retries for a bounded time.
pub(crate) struct Metadata {
    cluster: ClusterClient,
    /// Indexed by the two bytes of a shard id, and filled on first use without a shared lock.
    shards: LazyTable<LazyTable<Shard>>,
    cache_context: Arc<CacheContext>,
    cache_id: AtomicU64,
    pub identity: Mutex<ClientIdentity>,
    pub clock: ChangeClock,
    renewals: Renewals,
    /// A renewal that was sent before this time gives the cache no term.
    min_renewal_time: Mutex<Instant>,
    next_lapse_check: RwLock<Instant>,
    eviction_lock: Mutex<()>,
    pub page_cache: PageCacheVersions,
    pending_accesses: parking_lot::Mutex<access_times::PendingAccesses>,
    pub contended_directories: ContendedDirectories,
    /// Weak, because the data path that reads the images refers to this object.
    pub image_reader: OnceLock<std::sync::Weak<stripefold_stripes::ImageReader>>,
    walks: Walks,
    pub quotas: crate::quota::Quotas,
    fence: OnceLock<FenceReason>,
    lock_sessions: held_locks::LockSessions,
    /// Held while an operation that excludes other clients is checked and logged, so that only one
    /// shard has unconfirmed ones.
    claim_lock: Mutex<()>,
    pub pins_outdated: Notify,
    pub kernel_pins: kernel_pins::KernelPins,
    session_expired: Notify,
    /// The start times of the running mutations that remove a name, in ascending order.
    pub removal_times: Mutex<Vec<Instant>>,
    /// Held while restored sessions have pins whose files are not open yet.
    pub restoration: Mutex<()>,
    /// Held for writing during a restart. Other clients would wait for the leases of an unsaved session.
    session_gate: Arc<tokio::sync::RwLock<()>>,
    stop_sender: Mutex<Option<oneshot::Sender<()>>>,
    stopped: Shared<oneshot::Receiver<()>>,
}

struct Shard {
    id: ShardId,
    cache: Mutex<ShardCache>,
    /// Mirrors the cache, so that a call need not lock the caches of all shards.
    has_logged_operations: AtomicBool,
    /// Signals that a batch of lease requests has been answered.
    leases_answered: Notify,
    /// Lets concurrent calls share the requests for a tree lease.
    tree_request_lock: tokio::sync::Mutex<()>,
    session: SessionSlot,
    /// The largest log index seen. A reply to a later request must not be older (I8).
    seen_index: AtomicU64,
}

struct LazyTable<T>([OnceLock<Box<T>>; 256]);

impl<T> LazyTable<T> {
    fn new() -> Self {
        Self([const { OnceLock::new() }; 256])
    }

    fn get_or_create(&self, index: u8, create: impl FnOnce() -> T) -> &T {
        self.0[usize::from(index)].get_or_init(|| Box::new(create()))
    }

    fn iterate(&self) -> impl Iterator<Item = &T> {
        self.0.iter().filter_map(|slot| slot.get().map(Box::as_ref))
    }
}

impl Metadata {
    /// The background tasks run until [`Self::stop`].
    pub fn start(cluster: ClusterClient) -> Arc<Self> {
        cluster.enable_outage_detection();
        let runtime = cluster.get_runtime().clone();
        let (stop_sender, stopped) = oneshot::channel();
        let id = runtime.generate_u64();
        let cache_context = CacheContext::new(runtime, cluster.get_settings().unowned_write_back);
        let metadata = Arc::new(Self {
            clock: ChangeClock::new(ClusterClock::new(cluster.clone())),
            cluster,
            shards: LazyTable::new(),
            cache_id: AtomicU64::new(id),
            identity: Mutex::new(ClientIdentity { id: ClientId(id), ..Default::default() }),
            cache_context: Arc::new(cache_context),
            renewals: Renewals::default(),
            min_renewal_time: Mutex::default(),
            next_lapse_check: RwLock::default(),
            eviction_lock: Mutex::new(()),
            session_gate: Arc::default(),
            page_cache: PageCacheVersions::default(),
            pending_accesses: Default::default(),
            contended_directories: ContendedDirectories::default(),
            image_reader: OnceLock::new(),
            walks: Walks::default(),
            quotas: Default::default(),
            fence: OnceLock::new(),
            lock_sessions: Default::default(),
            claim_lock: Mutex::new(()),
            pins_outdated: Notify::new(),
            kernel_pins: Default::default(),
            session_expired: Notify::new(),
            removal_times: Mutex::default(),
            restoration: Mutex::new(()),
            stop_sender: Mutex::new(Some(stop_sender)),
            stopped: stopped.shared(),
        });
        metadata.spawn_background(metadata.clone().run_maintenance());
        metadata.spawn_background(metadata.cluster.clone().report_latencies());
        metadata.spawn_background(metadata.cluster.clone().connect_to_preferred_leaders());
        metadata.spawn_background(metadata.clock.cluster_clock.clone().maintain_time());
        metadata
    }

    /// Ends the background tasks. No session is opened or renewed afterwards.
    pub fn stop(&self) {
        self.stop_sender.lock().take();
    }

    pub fn is_stopped(&self) -> bool {
        self.stop_sender.lock().is_none()
    }

    /// Runs `task` until it ends or the client stops.
    pub fn spawn_background(&self, task: impl Future<Output = ()> + Send + 'static) {
        let stopped = self.stopped.clone();
        self.get_runtime().spawn(async move { drop(select(stopped, pin!(task)).await) });
    }

    pub fn get_cluster(&self) -> &ClusterClient {
        &self.cluster
    }

    pub fn get_runtime(&self) -> &Runtime {
        self.cluster.get_runtime()
    }

    pub fn set_kernel_cache(self: &Arc<Self>, kernel: Arc<dyn KernelCache>) {
        if self.cache_context.kernel.set(kernel).is_ok() {
            self.spawn_background(self.clone().watch_terms());
        }
    }

    pub fn get_kernel_cache(&self) -> Option<&Arc<dyn KernelCache>> {
        self.cache_context.kernel.get()
    }

    pub fn suspend_leases(self: &Arc<Self>, duration: Duration) {
        *self.min_renewal_time.lock() = self.get_runtime().now() + duration;
        self.iterate_shards().for_each(|shard| self.access_cache(shard.id, ShardCache::end_term));
    }

    /// The part of `term_end` that the cache may use. Call it within an access of the cache.
    fn limit_term(&self, term_end: Instant, request_time: Instant) -> Instant {
        if request_time < *self.min_renewal_time.lock() { Instant::default() } else { term_end }
    }

    pub fn get_cache_bytes(&self) -> usize {
        self.cache_context.get_byte_count()
    }

    /// The deadline of a call that starts now.
    pub fn create_deadline(&self) -> Instant {
        self.get_runtime().now() + self.cluster.get_settings().request_timeout
    }

    /// Calls the idempotent `attempt` with a new deadline, which does not count pauses of the process.
    pub(crate) async fn run_with_deadline<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl FnMut(Instant) -> F,
    ) -> Result<T> {
        crate::pauses::retry_after_pauses(self.get_runtime(), &mut self.create_deadline(), attempt)
            .await
    }

    /// Lets one node combine `request` with those of other clients. After `None`, ask the shards.
    pub async fn call_any_node<R: Request>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> Option<R::Response> {
        let map = Some(self.cluster.get_map()).filter(|map| map.version != 0)?;
        let shard =
            ShardId(self.get_runtime().generate_index(map.shard_count.max(1).into()) as u16);
        let node = self.cluster.get_leader_hint(shard.into())?;
        self.cluster.call_node(node, request, timeout).await.ok()
    }

    fn get_shard(&self, id: ShardId) -> &Shard {
        let [high, low] = id.0.to_be_bytes();
        self.shards.get_or_create(high, LazyTable::new).get_or_create(low, || Shard {
            id,
            cache: Mutex::new(ShardCache::new(self.cache_context.clone(), id)),
            has_logged_operations: AtomicBool::new(false),
            leases_answered: Notify::new(),
            tree_request_lock: Default::default(),
            session: SessionSlot::default(),
            seen_index: AtomicU64::new(0),
        })
    }

    fn iterate_shards(&self) -> impl Iterator<Item = &Shard> {
        self.shards.iterate().flat_map(LazyTable::iterate)
    }

    /// Runs `action` on the cache of `shard`, then starts the background work that it asked for.
    pub fn access_cache<T>(
        self: &Arc<Self>,
        shard: ShardId,
        action: impl FnOnce(&mut ShardCache) -> T,
    ) -> T {
        let previous_bytes = self.get_cache_bytes();
        let Shard { cache, has_logged_operations, session, .. } = self.get_shard(shard);
        let mut needs_polls = false;
        let (result, requests) = cache.lock().access(|cache| {
            let result = action(cache);
            has_logged_operations.store(cache.has_logged_operations(), Ordering::Release);
            needs_polls = cache.has_grants()
                && cache.is_term_required()
                && !session.is_polled.swap(true, Ordering::SeqCst);
            result
        });
        if needs_polls {
            self.start_polling(shard);
        }
        for request in requests {
            let metadata = self.clone();
            self.spawn_background(async move {
                match request {
                    CacheRequest::SendLeaseBatches => metadata.send_lease_batches(shard).await,
                    CacheRequest::FetchListing(partition) => {
                        metadata.fetch_listing(partition).await
                    }
                    CacheRequest::RefreshDirectory(id) => {
                        drop(metadata.fetch_directory(id, false).await)
                    }
                    CacheRequest::MaintainWriteLeases => {
                        metadata.maintain_write_leases(shard).await
                    }
                    CacheRequest::SendLog(request, preconditions) => {
                        metadata.send_batch(*request, preconditions).await
                    }
                    CacheRequest::RenewTerm => metadata.reschedule_renewal(shard),
                    CacheRequest::ReserveInodeNumbers => {
                        metadata.reserve_inode_numbers(shard).await
                    }
                }
            });
        }
        if self.get_cache_bytes() > previous_bytes {
            self.enforce_cache_size();
        }
        result
    }

    fn get_cache_id(&self) -> CacheId {
        CacheId(self.cache_id.load(Ordering::SeqCst))
    }
}
