//! A model of the kernel's name, attribute and page caches above a client (I7).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stripefold_client::KernelCache;
use stripefold_platform::{BoxFuture, Instant, Runtime};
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
    /// The value and its expiry.
    value: Option<(CachedValue, Instant)>,
    running_change_count: usize,
    last_change_end: Instant,
}

#[derive(Clone)]
pub(crate) struct SimulatedKernel {
    runtime: Runtime,
    slots: Arc<Mutex<BTreeMap<CacheKey, CacheSlot>>>,
}

/// A change by the mount itself, for which the kernel updates its caches without an invalidation.
pub struct LocalChange(SimulatedKernel, CacheKey);

impl Drop for LocalChange {
    fn drop(&mut self) {
        if let Some(slot) = self.0.slots.lock().get_mut(&self.1) {
            slot.running_change_count -= 1;
            slot.last_change_end = self.0.runtime.now();
        }
    }
}

impl SimulatedKernel {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, slots: Arc::default() }
    }

    pub fn get_value(&self, key: &CacheKey) -> Option<CachedValue> {
        let (value, expiry) = self.slots.lock().get(key)?.value.clone()?;
        (self.runtime.now() < expiry).then_some(value)
    }

    /// Caches the reply to a request that began at `start`, unless a local change overlapped it.
    pub fn insert_value(&self, key: CacheKey, value: CachedValue, start: Instant, ttl: Duration) {
        let mut slots = self.slots.lock();
        let slot = slots.entry(key).or_default();
        if slot.running_change_count == 0 && slot.last_change_end <= start {
            slot.value = Some((value, self.runtime.now() + ttl));
        }
    }

    pub fn begin_change(&self, key: CacheKey) -> LocalChange {
        let mut slots = self.slots.lock();
        let slot = slots.entry(key.clone()).or_default();
        slot.value = None;
        slot.running_change_count += 1;
        LocalChange(self.clone(), key)
    }

    /// Usually completes quickly, but sometimes blocks, as it does behind a directory lock.
    fn invalidate_keys(&self, keys: Vec<CacheKey>) -> BoxFuture<'static, ()> {
        let kernel = self.clone();
        Box::pin(async move {
            let max_microseconds =
                if kernel.runtime.generate_index(50) == 0 { 3_000_000 } else { 500 };
            let microseconds = kernel.runtime.generate_index(max_microseconds);
            kernel.runtime.sleep(Duration::from_micros(microseconds as u64)).await;
            for key in keys {
                kernel.slots.lock().entry(key).or_default().value = None;
            }
        })
    }
}

impl KernelCache for SimulatedKernel {
    fn refresh_times(&self, directory: InodeId) {
        self.slots.lock().entry(CacheKey::Attributes(directory)).or_default().value = None;
    }

    fn invalidate_attributes(&self, inodes: Vec<InodeId>) -> BoxFuture<'static, ()> {
        self.invalidate_keys(inodes.into_iter().map(CacheKey::Attributes).collect())
    }

    fn invalidate_entries(&self, directory: InodeId, names: Vec<Name>) -> BoxFuture<'static, ()> {
        self.invalidate_keys(
            names.into_iter().map(|name| CacheKey::Entry(directory, name)).collect(),
        )
    }
}
