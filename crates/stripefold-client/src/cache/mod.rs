//! The lease cache of one shard (I7). It sends no message: it queues [`CacheRequest`]s.
//!
//! Every item carries the log index at which it was current. It answers a call only while its lease
//! is granted, the term is running, and that index is at least [`Grant::unchanged_since`].

mod changes;
mod deferred;
mod directory_attributes;
mod inodes;
mod kernel_names;
mod leases;
mod names;
mod refusals;
mod suspend;
mod sweep;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::Shared;
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_platform::{BoxFuture, Instant, Runtime};
use stripefold_protocol::metadata::{Grant, LeaseKey, Revocation};
use stripefold_protocol::{InodeId, Name, SessionId, ShardId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub use self::changes::ChangeGuard;
use self::changes::PendingChanges;
use self::deferred::DeferredCreates;
pub(crate) use self::deferred::{DEFERRAL_PERIOD, DeferredCreate};
use self::directory_attributes::DirectoryState;
use self::inodes::CachedInode;
pub(crate) use self::inodes::Xattrs;
pub(crate) use self::leases::LeaseBatch;
use self::names::Names;
pub(crate) use self::names::{MAX_LISTING_LENGTH, Partition};
use self::refusals::Refusals;
pub(crate) use self::sweep::EvictionCandidate;
use crate::KernelCache;
use crate::kernel::KernelRecords;

/// Completes when the kernel no longer answers from a dropped lease.
pub(crate) type Invalidation = Shared<BoxFuture<'static, ()>>;

/// The invalidation of everything that the kernel held under earlier leases of one key.
struct KeyInvalidation {
    completion: Invalidation,
    /// The latest deadline of its names.
    names_deadline: Instant,
    /// The latest of those leases.
    grant_index: u64,
}

/// State that the caches of all shards share.
pub(crate) struct CacheContext {
    runtime: Runtime,
    pub kernel: OnceLock<Arc<dyn KernelCache>>,
    pub refusals: Refusals,
    pub changes: PendingChanges,
    byte_count: Arc<AtomicUsize>,
    /// A unit that the kernel depends on cannot be evicted, so these fill at most half the cache.
    kernel_unit_permits: Arc<Semaphore>,
}

impl CacheContext {
    pub fn new(runtime: Runtime, capacity: usize) -> Self {
        Self {
            runtime,
            kernel: OnceLock::new(),
            refusals: Refusals::default(),
            changes: PendingChanges::default(),
            byte_count: Arc::default(),
            kernel_unit_permits: Arc::new(Semaphore::new(capacity / 2 / UNIT_BYTES)),
        }
    }

    /// The estimated memory of all shards' caches.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count.load(Ordering::Relaxed)
    }
}

/// Background work that the cache needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CacheRequest {
    /// Send batches until [`ShardCache::take_lease_batch`] returns `None`.
    SendLeaseBatches,
    FetchListing(Partition),
    RefreshDirectory(InodeId),
    /// Call [`ShardCache::maintain_exclusive_leases`] periodically until it returns `None`.
    MaintainExclusiveLeases,
    ReserveInodeNumbers,
}

pub(crate) struct ShardCache {
    context: Arc<CacheContext>,
    /// The time of the current access.
    now: Instant,
    session: Option<SessionId>,
    term_end: Instant,
    /// Raised when all leases are dropped, which voids the grants in flight.
    generation: u64,
    units: FxHashMap<LeaseKey, Unit>,
    inodes: FxHashMap<InodeId, CachedInode>,
    /// Counts the own mutations in flight per name. Other clients can already build on their
    /// result, and no revocation tells this cache, so it does not answer for these names.
    changing_names: FxHashMap<(InodeId, Name), u32>,
    deferred: DeferredCreates,
    /// The partitions of the latest split directories. A full cache can evict their unit at once,
    /// and a redirected request would then never reach the right shard.
    recent_splits: FxHashMap<InodeId, Arc<[ShardId]>>,
    /// The log index of the newest own mutation.
    own_index: u64,
    /// `own_index` when items were last dropped. An older reply may predate an own mutation that
    /// only a dropped item recorded, so it is not cached.
    min_index: u64,
    grant_count: usize,
    keys_to_acquire: Vec<LeaseKey>,
    leases_to_release: Vec<(LeaseKey, u64)>,
    is_sending_leases: bool,
    invalidations: FxHashMap<LeaseKey, KeyInvalidation>,
    unacknowledged: BTreeSet<Revocation>,
    requests: Vec<CacheRequest>,
    next_sweep: Instant,
    /// The part of [`KernelCache::read_suspended_duration`] that has been handled.
    suspended_duration: Duration,
}

/// One lease key: its lease, and the items that the lease covers or would cover.
struct Unit {
    grant: Option<Grant>,
    /// Every other holder got its lease after `grant` did. At most one client can know that.
    is_first_holder: bool,
    /// A grant that is no longer used, but that the shard still records.
    abandoned_grant_index: Option<u64>,
    revoked_index: u64,
    is_requested: bool,
    last_used: Instant,
    charge: Charge,
    names: Names,
    inodes: FxHashSet<InodeId>,
    kernel: KernelRecords,
    kernel_permit: Option<OwnedSemaphorePermit>,
    /// For an `Attributes` key, the directory's partitions if it is known to be split.
    partitions: Option<Arc<[ShardId]>>,
    directory: DirectoryState,
}

/// A unit's share of the cache's memory.
struct Charge {
    total: Arc<AtomicUsize>,
    byte_count: usize,
}

/// The memory of a unit without items, with slack in its hash table.
const UNIT_BYTES: usize = 2 * size_of::<Unit>();

impl Charge {
    fn adjust(&mut self, removed_bytes: usize, added_bytes: usize) {
        if removed_bytes != added_bytes {
            self.byte_count = self.byte_count + added_bytes - removed_bytes;
            self.total.fetch_add(added_bytes.wrapping_sub(removed_bytes), Ordering::Relaxed);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.adjust(self.byte_count, 0);
    }
}

impl ShardCache {
    pub fn new(context: Arc<CacheContext>) -> Self {
        Self {
            context,
            now: Instant::default(),
            session: None,
            term_end: Instant::default(),
            generation: 0,
            units: FxHashMap::default(),
            inodes: FxHashMap::default(),
            changing_names: FxHashMap::default(),
            deferred: DeferredCreates::default(),
            recent_splits: FxHashMap::default(),
            own_index: 0,
            min_index: 0,
            grant_count: 0,
            keys_to_acquire: Vec::new(),
            leases_to_release: Vec::new(),
            is_sending_leases: false,
            invalidations: FxHashMap::default(),
            unacknowledged: BTreeSet::new(),
            requests: Vec::new(),
            next_sweep: Instant::default(),
            suspended_duration: Duration::ZERO,
        }
    }

    /// Runs `action` at the current time, and returns the background work that it caused.
    pub fn access<T>(&mut self, action: impl FnOnce(&mut Self) -> T) -> (T, Vec<CacheRequest>) {
        self.advance_clock();
        let result = action(self);
        (result, std::mem::take(&mut self.requests))
    }

    fn ensure_unit(&mut self, key: LeaseKey) -> &mut Unit {
        self.next_sweep = Instant::default();
        let unit = self.units.entry(key).or_insert_with(|| {
            let mut charge = Charge { total: self.context.byte_count.clone(), byte_count: 0 };
            charge.adjust(0, UNIT_BYTES);
            Unit {
                grant: None,
                is_first_holder: false,
                abandoned_grant_index: None,
                revoked_index: 0,
                is_requested: false,
                last_used: self.now,
                charge,
                names: Names::new(self.min_index),
                inodes: FxHashSet::default(),
                kernel: KernelRecords::default(),
                kernel_permit: None,
                partitions: None,
                directory: DirectoryState::default(),
            }
        });
        unit.last_used = self.now;
        unit
    }

    /// The unit of `key` and the smallest valid item index, if its lease is valid.
    fn find_leased_unit(&mut self, key: LeaseKey) -> Option<(&mut Unit, u64)> {
        let unit = self.units.get_mut(&key).filter(|_| self.now < self.term_end)?;
        let unchanged_since = unit.grant?.unchanged_since;
        unit.last_used = self.now;
        self.next_sweep = Instant::default();
        Some((unit, unchanged_since))
    }

    /// The records of `key`, if the kernel may cache a further reply under it.
    fn find_kernel_records(&mut self, key: LeaseKey) -> Option<&mut KernelRecords> {
        self.context.kernel.get()?;
        let unit = self.units.get_mut(&key).filter(|unit| !unit.kernel.is_full())?;
        if unit.kernel_permit.is_none() {
            unit.kernel_permit =
                Some(self.context.kernel_unit_permits.clone().try_acquire_owned().ok()?);
        }
        Some(&mut unit.kernel)
    }

    /// Keeps the lease, so the kernel needs no invalidation.
    fn drop_items(&mut self, key: LeaseKey) {
        let has_items = !matches!(key, LeaseKey::Exclusive(_));
        let Some(unit) = self.units.get_mut(&key).filter(|_| has_items) else { return };
        self.min_index = self.own_index;
        unit.names.clear(self.own_index);
        for inode in std::mem::take(&mut unit.inodes) {
            self.inodes.remove(&inode);
        }
        unit.charge.adjust(unit.charge.byte_count, UNIT_BYTES);
    }
}
