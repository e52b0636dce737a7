//! The lease cache (I7): a [`MetadataCache`] with one [`ShardCache`] per shard. It sends no
//! message: it queues [`CacheRequest`]s.
//!
//! Every item carries the log index at which it was current. It answers a call only while its lease
//! is granted, the term is running, and that index is at least [`Grant::unchanged_since`].

mod attached_trees;
mod directory_attributes;
mod effects;
mod file_leases;
mod handover;
mod inodes;
mod kernel;
mod leases;
mod log;
mod names;
mod overlay;
mod ownership;
mod refusals;
mod shards;
mod sweep;
mod term;
#[cfg(test)]
mod tests;
mod write_back;
mod write_leases;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::metadata::{ApplyLog, Grant, LeaseKey, Preconditions, Revocation};
use stripefold_protocol::{InodeId, Name, SessionId, ShardId};

pub(crate) use self::attached_trees::TreeState;
use self::directory_attributes::DirectoryState;
pub(crate) use self::handover::SavedCache;
use self::inodes::CachedInode;
pub(crate) use self::inodes::Xattrs;
pub use self::kernel::SuspensionCause;
pub(crate) use self::leases::LeaseBatch;
use self::log::LogQueue;
pub(crate) use self::log::{DEFERRAL_PERIOD, LogMark, RequestMarks};
use self::names::Names;
pub(crate) use self::names::{MAX_LISTING_LENGTH, Partition};
use self::refusals::Refusals;
pub(crate) use self::shards::{CacheRequestHandler, LEASE_WAIT_TIMEOUT, MetadataCache};
use self::sweep::EvictionCandidate;
pub(crate) use self::term::TermDemand;
use self::write_leases::WriteLeases;
use crate::KernelCache;
use crate::kernel::KernelLease;

/// State that the caches of all shards share.
pub(crate) struct CacheContext {
    runtime: Runtime,
    kernel: OnceLock<Arc<dyn KernelCache>>,
    refusals: Refusals,
    byte_count: Arc<AtomicUsize>,
    kernel_lease_count: AtomicU64,
}

impl CacheContext {
    pub fn new(runtime: Runtime) -> Self {
        Self {
            runtime,
            kernel: OnceLock::new(),
            refusals: Refusals::default(),
            byte_count: Arc::default(),
            kernel_lease_count: AtomicU64::new(0),
        }
    }

    /// The estimated memory of all shards' caches.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count.load(Ordering::Relaxed)
    }
}

/// Background work that the cache needs.
#[derive(Debug)]
pub(crate) enum CacheRequest {
    /// Send batches until [`ShardCache::take_lease_batch`] returns `None`.
    SendLeaseBatches,
    FetchListing(Partition),
    RefreshDirectory(InodeId),
    /// Call [`ShardCache::maintain_write_leases`] periodically until it returns false.
    MaintainWriteLeases,
    /// Call [`ShardCache::end_batch`] at the reply. With preconditions it is a replay.
    SendLog(Box<ApplyLog>, Option<Vec<Preconditions>>),
    /// Call [`ShardCache::end_log_timer`] at this time.
    SendLogAt(Instant),
    ReserveInodeNumbers,
    /// [`ShardCache::update_term_demand`] no longer returns `None`.
    RenewTerm,
}

pub(crate) struct ShardCache {
    context: Arc<CacheContext>,
    shard: ShardId,
    /// The time of the current access.
    now: Instant,
    session: Option<SessionId>,
    /// The session is not among the shard's first, so many clients can be doing the same at once.
    pub has_many_clients: bool,
    term_end: Instant,
    /// The end of the term that a restart of the mount has interrupted. Data leases last until then.
    interrupted_term_end: Instant,
    /// The file leases that were requested up to this time have ended.
    file_lease_cutoff: Instant,
    /// The last call that needed the term. `None` while the term is not being renewed.
    term_use_time: Option<Instant>,
    /// A write lease with a smaller index can have ended unreported between two terms.
    min_write_grant_index: u64,
    /// Raised when all leases are dropped, which voids the grants in flight.
    generation: u64,
    scopes: FxHashMap<LeaseKey, LeaseScope>,
    inodes: FxHashMap<InodeId, CachedInode>,
    /// Counts the own mutations in flight per name. Other clients can already build on their
    /// result, and no revocation tells this cache, so it does not answer for these names.
    changing_names: FxHashMap<(InodeId, Name), u32>,
    /// Counts the own mutations in flight per inode, whose next state is therefore unknown.
    changing_inodes: FxHashMap<InodeId, u32>,
    log: LogQueue,
    write_leases: WriteLeases,
    /// Includes those whose request has had no answer. Only a grant proves the ownership.
    owned_trees: BTreeSet<InodeId>,
    name_hints: ownership::NameHints,
    attached_trees: attached_trees::AttachedTrees,
    last_revocation_index: u64,
    /// The partitions of the latest split directories. A full cache can evict their scope at once,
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
    has_kernel_leases: bool,
    unacknowledged: BTreeSet<Revocation>,
    /// For each revocation whose acknowledgement has not been sent, its grant's index and end of term.
    revoked_grants: Vec<(Revocation, u64, Instant)>,
    requests: Vec<CacheRequest>,
    next_sweep: Instant,
}

/// One lease key: its lease, and the items that the lease covers or would cover.
struct LeaseScope {
    grant: Option<Grant>,
    /// A grant that is no longer used, but that the shard still records.
    abandoned_grant_index: Option<u64>,
    revoked_index: u64,
    is_requested: bool,
    last_used: Instant,
    /// See [`ShardCache::retain_scope`].
    retention: Weak<()>,
    charge: Charge,
    names: Names,
    inodes: FxHashSet<InodeId>,
    /// Set once a reply has let the kernel cache something under `grant`.
    kernel_lease: Option<Arc<KernelLease>>,
    /// For an `Attributes` key, the directory's partitions if it is known to be split.
    partitions: Option<Arc<[ShardId]>>,
    directory: DirectoryState,
}

/// A scope's share of the cache's memory.
struct Charge {
    total: Arc<AtomicUsize>,
    byte_count: usize,
}

/// The memory of a scope without items, with slack in its hash table.
const UNIT_BYTES: usize = 2 * size_of::<LeaseScope>();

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
    pub fn new(context: Arc<CacheContext>, shard: ShardId) -> Self {
        Self {
            context,
            shard,
            now: Instant::default(),
            session: None,
            has_many_clients: false,
            term_end: Instant::default(),
            interrupted_term_end: Instant::default(),
            file_lease_cutoff: Instant::default(),
            term_use_time: None,
            min_write_grant_index: 0,
            generation: 0,
            scopes: FxHashMap::default(),
            inodes: FxHashMap::default(),
            changing_names: FxHashMap::default(),
            changing_inodes: FxHashMap::default(),
            log: LogQueue::default(),
            write_leases: WriteLeases::default(),
            owned_trees: Default::default(),
            name_hints: Default::default(),
            attached_trees: Default::default(),
            last_revocation_index: 0,
            recent_splits: FxHashMap::default(),
            own_index: 0,
            min_index: 0,
            grant_count: 0,
            keys_to_acquire: Vec::new(),
            leases_to_release: Vec::new(),
            is_sending_leases: false,
            has_kernel_leases: false,
            unacknowledged: BTreeSet::new(),
            revoked_grants: Vec::new(),
            requests: Vec::new(),
            next_sweep: Instant::default(),
        }
    }

    /// Runs `action` at the current time, and returns the background work that it caused.
    pub fn access<T>(&mut self, action: impl FnOnce(&mut Self) -> T) -> (T, Vec<CacheRequest>) {
        self.now = self.context.runtime.now();
        let result = action(self);
        (result, std::mem::take(&mut self.requests))
    }

    fn ensure_scope(&mut self, key: LeaseKey) -> &mut LeaseScope {
        self.next_sweep = Instant::default();
        let scope = self.scopes.entry(key).or_insert_with(|| {
            let mut charge = Charge { total: self.context.byte_count.clone(), byte_count: 0 };
            charge.adjust(0, UNIT_BYTES);
            LeaseScope {
                grant: None,
                abandoned_grant_index: None,
                revoked_index: 0,
                is_requested: false,
                last_used: self.now,
                retention: Weak::new(),
                charge,
                names: Names::new(self.min_index),
                inodes: FxHashSet::default(),
                kernel_lease: None,
                partitions: None,
                directory: DirectoryState::default(),
            }
        });
        scope.last_used = self.now;
        scope
    }

    /// The scope of `key` and the smallest valid item index, if its lease is valid.
    fn find_leased_scope(&mut self, key: LeaseKey) -> Option<(&mut LeaseScope, u64)> {
        let scope = self.scopes.get_mut(&key)?;
        let unchanged_since = scope.grant?.unchanged_since;
        if self.term_use_time.replace(self.now).is_none() {
            self.requests.push(CacheRequest::RenewTerm);
        }
        (self.now < self.term_end).then_some(())?;
        scope.last_used = self.now;
        self.next_sweep = Instant::default();
        Some((scope, unchanged_since))
    }

    fn drop_items(&mut self, key: LeaseKey) {
        let has_items = !matches!(key, LeaseKey::Exclusive(_));
        let Some(scope) = self.scopes.get_mut(&key).filter(|_| has_items) else { return };
        self.min_index = self.own_index;
        scope.names.clear(self.own_index);
        for inode in std::mem::take(&mut scope.inodes) {
            self.inodes.remove(&inode);
        }
        // Otherwise each shard keeps the slots for a whole cache.
        self.inodes.shrink_to(2 * self.inodes.len());
        scope.charge.adjust(scope.charge.byte_count, UNIT_BYTES);
    }
}
