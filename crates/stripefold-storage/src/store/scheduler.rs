//! Orders the I/O of a rotating disk (journal/rotating-disks.md).
//!
//! Background transfers run one at a time and start between client requests, so a client waits for at
//! most one of them. On other disks nothing waits.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::{Instant, Runtime};
use tokio::sync::{MutexGuard, Notify};

/// Clients that keep the disk busy delay each background transfer by this much.
const MAX_YIELD_DURATION: Duration = Duration::from_millis(60);
/// Clients and rebuilds count as active for this long after their last I/O.
const ACTIVITY_TIMEOUT: Duration = Duration::from_millis(500);
/// The share of the disk's time that one maintenance task may use while clients are active.
const MAINTENANCE_SHARE: f64 = 0.25;
/// The share of a deferrable task during a rebuild.
const DEFERRED_SHARE: f64 = 0.01;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// Limited only by the rate of rebuilds.
    Rebuild,
    /// A compaction on a full disk, which has no limit.
    Urgent,
    Compaction,
    /// Scrubbing and clustering.
    Deferrable,
}

pub struct DiskScheduler {
    runtime: Runtime,
    pub is_rotating: bool,
    client_count: AtomicUsize,
    client_finished: Notify,
    background_lock: tokio::sync::Mutex<()>,
    clients_active_until: Mutex<Instant>,
    rebuild_active_until: Mutex<Instant>,
}

pub struct ClientGuard<'a>(&'a DiskScheduler);

/// Excludes other background work, so that consecutive transfers need no seek.
pub struct BackgroundGuard<'a> {
    scheduler: &'a DiskScheduler,
    priority: Priority,
    start: Instant,
    lock: Option<MutexGuard<'a, ()>>,
}

impl DiskScheduler {
    pub fn new(runtime: Runtime, is_rotating: bool) -> Self {
        Self {
            runtime,
            is_rotating,
            client_count: AtomicUsize::new(0),
            client_finished: Notify::new(),
            background_lock: tokio::sync::Mutex::default(),
            clients_active_until: Mutex::default(),
            rebuild_active_until: Mutex::default(),
        }
    }

    pub fn begin_client_io(&self) -> Option<ClientGuard<'_>> {
        self.is_rotating.then(|| {
            self.client_count.fetch_add(1, Ordering::Relaxed);
            *self.clients_active_until.lock() = self.runtime.now() + ACTIVITY_TIMEOUT;
            ClientGuard(self)
        })
    }

    pub async fn begin_background_io(&self, priority: Priority) -> BackgroundGuard<'_> {
        let lock = if self.is_rotating { Some(self.background_lock.lock().await) } else { None };
        let start = self.runtime.now();
        if priority == Priority::Rebuild {
            *self.rebuild_active_until.lock() = start + ACTIVITY_TIMEOUT;
        }
        BackgroundGuard { scheduler: self, priority, start, lock }
    }
}

impl Drop for ClientGuard<'_> {
    fn drop(&mut self) {
        self.0.client_count.fetch_sub(1, Ordering::Relaxed);
        self.0.client_finished.notify_one();
    }
}

impl BackgroundGuard<'_> {
    /// Precedes each transfer.
    pub async fn yield_to_clients(&self) {
        let DiskScheduler { runtime, client_count, client_finished, .. } = self.scheduler;
        let wait_until_idle = async {
            while client_count.load(Ordering::Relaxed) > 0 {
                client_finished.notified().await;
            }
        };
        drop(runtime.run_with_timeout(MAX_YIELD_DURATION, wait_until_idle).await);
    }

    /// Releases the disk, and pauses for as long as the priority's share of its time requires.
    pub async fn finish(self) {
        let Self { scheduler, priority, start, lock } = self;
        if lock.map(drop).is_none() {
            return;
        }
        let now = scheduler.runtime.now();
        let share = match priority {
            Priority::Rebuild | Priority::Urgent => return,
            Priority::Deferrable if now < *scheduler.rebuild_active_until.lock() => DEFERRED_SHARE,
            _ if now < *scheduler.clients_active_until.lock() => MAINTENANCE_SHARE,
            _ => return,
        };
        scheduler.runtime.sleep((now - start).mul_f64(1.0 / share - 1.0)).await;
    }
}
