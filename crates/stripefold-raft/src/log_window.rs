//! Limits the entries that a host accepts ahead of its checkpoints.
//!
//! Deletions pass no space check, and the log of one second of them can fill a small disk. The store
//! could then neither take the checkpoint that releases this log nor compact.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use stripefold_platform::{Instant, Runtime};
use tokio::sync::Notify;

pub(crate) struct LogWindow {
    size: u64,
    /// The size of the accepted entries that no checkpoint has released.
    used_bytes: AtomicU64,
    /// When the window last became half full or released bytes.
    wait_start: Mutex<Instant>,
    released: Notify,
}

impl LogWindow {
    pub fn new(size: u64) -> Self {
        let (used_bytes, released) = Default::default();
        Self { size, used_bytes, wait_start: Mutex::default(), released }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    pub fn get_wait_start(&self) -> Instant {
        *self.wait_start.lock()
    }

    pub fn is_full(&self) -> bool {
        self.get_used_bytes() >= self.size
    }

    /// `None` unless the window is full.
    pub fn get_stall_start(&self) -> Option<Instant> {
        self.is_full().then(|| self.get_wait_start())
    }

    pub fn needs_checkpoint(&self) -> bool {
        self.get_used_bytes() >= self.size / 2
    }

    pub fn add_bytes(&self, size: u64, runtime: &Runtime) {
        let previous_bytes = self.used_bytes.fetch_add(size, Ordering::Relaxed);
        if previous_bytes < self.size / 2 && previous_bytes + size >= self.size / 2 {
            *self.wait_start.lock() = runtime.now();
        }
    }

    pub fn release_bytes(&self, size: u64, now: Instant) {
        self.used_bytes.fetch_sub(size, Ordering::Relaxed);
        *self.wait_start.lock() = now;
        self.released.notify_waiters();
    }

    pub async fn wait_for_space(&self) {
        while self.is_full() {
            let released = self.released.notified();
            if self.is_full() {
                released.await;
            }
        }
    }
}
