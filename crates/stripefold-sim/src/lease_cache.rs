//! A cache that keeps each answer for as long as the client says that it is valid. It checks I7 in the
//! workloads that call the client directly.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use stripefold_client::{KernelCache, LeaseId, Validity};
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::{Inode, InodeId, Name};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CacheKey {
    Entry(InodeId, Name),
    Attributes(InodeId),
    Pages(InodeId),
}

#[derive(Clone)]
pub(crate) enum CachedValue {
    Entry(Option<InodeId>),
    Attributes(Arc<Inode>),
    Pages(Bytes),
}

#[derive(Default)]
struct CacheSlot {
    /// Pages have no validity, and stay until they are dropped.
    value: Option<(CachedValue, Option<Validity>)>,
    running_change_count: usize,
    last_change_end: Instant,
}

#[derive(Clone)]
pub(crate) struct LeaseCache {
    runtime: Runtime,
    slots: Arc<Mutex<BTreeMap<CacheKey, CacheSlot>>>,
}

/// A change by the mount itself, for which the kernel updates its caches without an invalidation.
pub struct LocalChange(LeaseCache, CacheKey);

impl Drop for LocalChange {
    fn drop(&mut self) {
        if let Some(slot) = self.0.slots.lock().get_mut(&self.1) {
            slot.running_change_count -= 1;
            slot.last_change_end = self.0.runtime.now();
        }
    }
}

impl LeaseCache {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, slots: Arc::default() }
    }

    pub fn get_value(&self, key: &CacheKey) -> Option<CachedValue> {
        let (value, validity) = self.slots.lock().get(key)?.value.clone()?;
        validity
            .is_none_or(|validity| !validity.get_timeout(self.runtime.now()).is_zero())
            .then_some(value)
    }

    /// Caches the reply to a request that began at `start`, unless a local change overlapped it.
    pub fn insert_value(
        &self,
        key: CacheKey,
        value: CachedValue,
        start: Instant,
        validity: Option<Validity>,
    ) {
        let mut slots = self.slots.lock();
        let slot = slots.entry(key).or_default();
        if slot.running_change_count == 0 && slot.last_change_end <= start {
            slot.value = Some((value, validity));
        }
    }

    pub fn begin_change(&self, key: CacheKey) -> LocalChange {
        let mut slots = self.slots.lock();
        let slot = slots.entry(key.clone()).or_default();
        slot.value = None;
        slot.running_change_count += 1;
        LocalChange(self.clone(), key)
    }
}

impl KernelCache for LeaseCache {
    fn refresh_times(&self, directory: InodeId) {
        self.slots.lock().entry(CacheKey::Attributes(directory)).or_default().value = None;
    }

    /// A value keeps its validity, which ends with the lease.
    fn revoke_lease(&self, _: LeaseId) {}

    /// A name is dropped when its change begins.
    fn hide_previous_name(&self, _: InodeId, _: &Name) {}
}
