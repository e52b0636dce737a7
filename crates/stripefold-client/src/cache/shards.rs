//! The caches of all shards, each behind its own lock.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use stripefold_platform::Instant;
use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::timing::{Tunable, compute_lapse_check_interval};
use stripefold_protocol::{CacheId, Inode, InodeId, Name, ShardId, get_entry_shard};
use tokio::sync::Notify;

use super::{CacheContext, CacheRequest, EvictionCandidate, Partition, ShardCache};
use crate::context::ClientContext;
use crate::shard_table::ShardTable;
use crate::{KernelCache, SuspensionCause};

/// How long a call waits for a lease that would save it later work.
pub(crate) const LEASE_WAIT_TIMEOUT: Tunable = Tunable::from_millis(100);

/// Sends the messages that the cache needs. It is called without a lock of the cache.
pub(crate) trait CacheRequestHandler: Send + Sync {
    /// The leases in `shard` can now delay other clients.
    fn handle_first_lease(&self, shard: ShardId);

    /// Starts `request` in the background.
    fn handle_cache_request(self: Arc<Self>, shard: ShardId, request: CacheRequest);
}

pub(crate) struct MetadataCache {
    pub(super) context: Arc<ClientContext>,
    handler: Weak<dyn CacheRequestHandler>,
    shards: ShardTable<Shard>,
    cache_context: Arc<CacheContext>,
    cache_id: AtomicU64,
    /// A renewal that was sent before this time gives the cache no term.
    min_renewal_time: Mutex<Instant>,
    next_lapse_check: RwLock<Instant>,
    eviction_lock: Mutex<()>,
}

struct Shard {
    id: ShardId,
    cache: Mutex<ShardCache>,
    /// Mirrors the cache, so that a call need not lock the caches of all shards.
    has_logged_operations: AtomicBool,
    /// Set while a change by another client can wait for the session's leases.
    is_polled: AtomicBool,
    /// Signals that a batch of lease requests has been answered.
    leases_answered: Notify,
    /// The largest log index seen. A reply to a later request must not be older (I8).
    seen_index: AtomicU64,
}

impl MetadataCache {
    pub fn new(
        context: Arc<ClientContext>,
        id: CacheId,
        handler: Weak<dyn CacheRequestHandler>,
    ) -> Arc<Self> {
        let cache_context = CacheContext::new(context.get_runtime().clone());
        Arc::new(Self {
            context,
            handler,
            shards: ShardTable::default(),
            cache_context: Arc::new(cache_context),
            cache_id: AtomicU64::new(id.0),
            min_renewal_time: Mutex::default(),
            next_lapse_check: RwLock::default(),
            eviction_lock: Mutex::default(),
        })
    }

    fn get_shard(&self, id: ShardId) -> &Shard {
        self.shards.get_or_create(id, || Shard {
            id,
            cache: Mutex::new(ShardCache::new(self.cache_context.clone(), id)),
            has_logged_operations: AtomicBool::new(false),
            is_polled: AtomicBool::new(false),
            leases_answered: Notify::new(),
            seen_index: AtomicU64::new(0),
        })
    }

    /// The shards that this client has used.
    pub fn iterate_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iterate().map(|shard| shard.id)
    }

    /// The shards with unconfirmed operations. Takes no lock.
    pub fn iterate_logged_shards(&self) -> impl Iterator<Item = ShardId> {
        let has_operations = |shard: &&Shard| shard.has_logged_operations.load(Ordering::Acquire);
        self.shards.iterate().filter(has_operations).map(|shard| shard.id)
    }

    /// Runs `action` on the cache of `shard`, then starts the background work that it asked for.
    pub fn access_shard<T>(&self, shard: ShardId, action: impl FnOnce(&mut ShardCache) -> T) -> T {
        let previous_bytes = self.get_cache_bytes();
        let Shard { cache, has_logged_operations, is_polled, .. } = self.get_shard(shard);
        let mut needs_polls = false;
        let (result, requests) = cache.lock().access(|cache| {
            let result = action(cache);
            has_logged_operations.store(cache.has_logged_operations(), Ordering::Release);
            needs_polls = cache.has_grants()
                && cache.is_term_required()
                && !is_polled.swap(true, Ordering::SeqCst);
            result
        });
        if (needs_polls || !requests.is_empty())
            && let Some(handler) = self.handler.upgrade()
        {
            if needs_polls {
                handler.handle_first_lease(shard);
            }
            for request in requests {
                handler.clone().handle_cache_request(shard, request);
            }
        }
        if self.get_cache_bytes() > previous_bytes {
            self.enforce_cache_size();
        }
        result
    }

    pub fn get_cache_id(&self) -> CacheId {
        CacheId(self.cache_id.load(Ordering::SeqCst))
    }

    pub fn set_cache_id(&self, id: CacheId) {
        self.cache_id.store(id.0, Ordering::SeqCst);
    }

    pub fn get_cache_bytes(&self) -> usize {
        self.cache_context.get_byte_count()
    }

    pub fn is_polled(&self, shard: ShardId) -> bool {
        self.get_shard(shard).is_polled.load(Ordering::SeqCst)
    }

    /// Call it within an access of `shard`.
    pub fn set_polled(&self, shard: ShardId, is_polled: bool) {
        self.get_shard(shard).is_polled.store(is_polled, Ordering::SeqCst);
    }

    pub fn get_seen_index(&self, shard: ShardId) -> u64 {
        self.get_shard(shard).seen_index.load(Ordering::Relaxed)
    }

    pub fn observe_index(&self, shard: ShardId, index: u64) {
        self.get_shard(shard).seen_index.fetch_max(index, Ordering::Relaxed);
    }

    pub fn notify_lease_answers(&self, shard: ShardId) {
        self.get_shard(shard).leases_answered.notify_waiters();
    }

    pub fn remove_expired_refusals(&self, time: Instant) {
        self.cache_context.refusals.remove_expired(time);
    }

    /// Returns whether the lease of `key` is held, after a short wait if it is being requested.
    pub async fn wait_for_lease(&self, shard: ShardId, key: LeaseKey) -> bool {
        let keys = [key];
        let answer = self.wait_for_lease_answers(shard, &keys);
        drop(
            self.context
                .get_runtime()
                .run_with_timeout(LEASE_WAIT_TIMEOUT.get_value(), answer)
                .await,
        );
        self.access_shard(shard, |cache| cache.has_lease(key))
    }

    /// Returns once none of `keys` is being requested from `shard`.
    pub async fn wait_for_lease_answers(&self, shard: ShardId, keys: &[LeaseKey]) {
        loop {
            let answered = self.get_shard(shard).leases_answered.notified();
            if !self
                .access_shard(shard, |cache| keys.iter().any(|key| cache.is_lease_requested(*key)))
            {
                return;
            }
            answered.await;
        }
    }

    /// Makes the session of `shard` get a term, and keep it for some seconds.
    pub fn require_term(&self, shard: ShardId) {
        self.access_shard(shard, ShardCache::require_term);
    }

    pub fn suspend_leases(&self, duration: Duration, cause: SuspensionCause) {
        *self.min_renewal_time.lock() = self.context.get_runtime().now() + duration;
        for shard in self.iterate_shards() {
            self.access_shard(shard, |cache| cache.end_term(cause));
        }
    }

    /// The part of `term_end` that the cache may use. Call it within an access of the cache.
    pub fn limit_term(&self, term_end: Instant, request_time: Instant) -> Instant {
        if request_time < *self.min_renewal_time.lock() { Instant::default() } else { term_end }
    }

    pub fn set_kernel_cache(self: &Arc<Self>, kernel: Arc<dyn KernelCache>) {
        if self.cache_context.kernel.set(kernel).is_ok() {
            self.context.spawn_background(self.clone().watch_terms());
        }
    }

    pub fn get_kernel_cache(&self) -> Option<&Arc<dyn KernelCache>> {
        self.cache_context.kernel.get()
    }

    /// Call after an own change of an entry.
    pub fn refresh_directory_times(&self, directory: InodeId) {
        if let Some(kernel) = self.get_kernel_cache() {
            kernel.refresh_times(directory);
        }
    }

    fn get_lapse_check_interval(&self) -> Duration {
        compute_lapse_check_interval(self.context.cluster.get_settings().get_effective_lease_term())
    }

    async fn watch_terms(self: Arc<Self>) {
        loop {
            self.context.get_runtime().sleep(self.get_lapse_check_interval()).await;
            self.revoke_lapsed_leases();
        }
    }

    /// Does nothing within one interval of the last check.
    pub fn revoke_lapsed_leases(&self) {
        let now = self.context.get_runtime().now();
        if now >= *self.next_lapse_check.read() {
            for shard in self.iterate_shards() {
                self.access_shard(shard, ShardCache::revoke_lapsed_kernel_leases);
            }
            *self.next_lapse_check.write() = now + self.get_lapse_check_interval();
        }
    }

    pub fn evict_all_scopes(&self) {
        for shard in self.iterate_shards() {
            self.access_shard(shard, |cache| {
                cache
                    .list_eviction_candidates()
                    .iter()
                    .for_each(|scope| cache.evict_scope(scope.key))
            });
        }
    }

    /// Evicts the least recently used lease units until a quarter of the cache is free.
    pub fn enforce_cache_size(&self) {
        let capacity = self.context.cluster.get_settings().metadata_cache_size.as_u64() as usize;
        if self.get_cache_bytes() <= capacity {
            return;
        }
        let Some(_evicting) = self.eviction_lock.try_lock() else { return };
        let mut candidates = Vec::new();
        for shard in self.iterate_shards() {
            let units = self.access_shard(shard, |cache| cache.list_eviction_candidates());
            candidates.extend(units.into_iter().map(|unit| (shard, unit)));
        }
        // A scan of one huge directory must not displace everything else.
        candidates.sort_by_key(|(_, unit)| (unit.byte_count <= capacity / 8, unit.last_used));
        for (shard, EvictionCandidate { key, .. }) in candidates {
            if self.get_cache_bytes() <= capacity / 4 * 3 {
                break;
            }
            self.access_shard(shard, |cache| cache.evict_scope(key));
        }
    }

    pub fn find_inode(&self, inode: InodeId) -> Option<Arc<Inode>> {
        self.access_shard(inode.get_shard(), |cache| cache.find_inode(inode))
    }

    pub fn record_split(&self, directory: InodeId, partitions: &[ShardId]) {
        self.access_shard(directory.get_shard(), |cache| {
            cache.set_partitions(directory, partitions)
        });
    }

    /// `None` unless `directory` is known to be split.
    pub fn get_partitions(&self, directory: InodeId) -> Option<Arc<[ShardId]>> {
        self.access_shard(directory.get_shard(), |cache| cache.get_partitions(directory))
    }

    /// The partition of `name` in the cached partition list. A request to it corrects a stale list.
    pub fn locate_name(&self, directory: InodeId, name: &Name) -> Partition {
        let partitions = self.get_partitions(directory);
        let shard = get_entry_shard(directory, partitions.as_deref().unwrap_or_default(), name);
        Partition { directory, shard, is_split: partitions.is_some() }
    }
}
