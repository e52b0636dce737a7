//! Numbers open files or directories.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustc_hash::FxHashMap;
use stripefold_protocol::{Errno, Result};

use crate::striped::Striped;

pub(crate) struct HandleTable<T> {
    last_id: AtomicU64,
    values: Striped<FxHashMap<u64, Arc<T>>>,
}

impl<T> Default for HandleTable<T> {
    fn default() -> Self {
        Self { last_id: AtomicU64::new(0), values: Striped::default() }
    }
}

impl<T> HandleTable<T> {
    pub fn insert(&self, value: T) -> u64 {
        let id = self.last_id.fetch_add(1, Ordering::Relaxed) + 1;
        self.values.lock(id).insert(id, Arc::new(value));
        id
    }

    pub fn list_entries(&self) -> Vec<(u64, Arc<T>)> {
        self.values.lock_each().flat_map(|part| part.clone()).collect()
    }

    pub fn get(&self, id: u64) -> Result<Arc<T>> {
        self.values.lock(id).get(&id).cloned().ok_or(Errno::BadFileHandle.into())
    }

    pub fn remove(&self, id: u64) -> Result<Arc<T>> {
        self.values.lock(id).remove(&id).ok_or(Errno::BadFileHandle.into())
    }

    pub fn get_last_id(&self) -> u64 {
        self.last_id.load(Ordering::SeqCst)
    }

    /// Continues the numbers of a previous process.
    pub fn restore_last_id(&self, id: u64) {
        self.last_id.store(id, Ordering::SeqCst);
    }

    pub fn restore_entry(&self, id: u64, value: T) {
        self.values.lock(id).insert(id, Arc::new(value));
    }
}
