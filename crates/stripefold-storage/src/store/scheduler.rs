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
/// A transfer takes about 30 ms. A far longer one has met a stall, which must not be multiplied, because
/// clients can be waiting for the space of a compaction.
const MAX_COMPACTION_PAUSE: Duration = Duration::from_secs(1);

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

    /// The pause that gives a transfer of `duration` its share of the disk's time.
    fn compute_pause(&self, priority: Priority, duration: Duration, now: Instant) -> Duration {
        let share = match priority {
            Priority::Rebuild | Priority::Urgent => 1.0,
            Priority::Deferrable if now < *self.rebuild_active_until.lock() => DEFERRED_SHARE,
            _ if now < *self.clients_active_until.lock() => MAINTENANCE_SHARE,
            _ => 1.0,
        };
        let pause = duration.mul_f64(1.0 / share - 1.0);
        if priority == Priority::Compaction { pause.min(MAX_COMPACTION_PAUSE) } else { pause }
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
        let runtime = &scheduler.runtime;
        let end = runtime.now();
        // The pause ends with the activity that it makes room for.
        loop {
            let now = runtime.now();
            let resume_time = end + scheduler.compute_pause(priority, end - start, now);
            if resume_time <= now {
                return;
            }
            runtime.sleep_until(resume_time.min(now + ACTIVITY_TIMEOUT)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use stripefold_sim_platform::Simulation;

    use super::*;

    #[test]
    fn pause_after_a_stalled_transfer_is_limited_and_ends_with_the_other_activity() {
        let second = Duration::from_secs(1);
        for (priority, transfer_duration, expected_pause) in [
            (Priority::Compaction, second / 10, second * 3 / 10),
            (Priority::Compaction, 10 * second, MAX_COMPACTION_PAUSE),
            (Priority::Deferrable, second / 10, second * 3 / 10),
            (Priority::Deferrable, 10 * second, 4 * second + ACTIVITY_TIMEOUT),
            (Priority::Urgent, 10 * second, Duration::ZERO),
        ] {
            Simulation::new(0).run(async move |world| {
                let runtime = world.get_runtime();
                let scheduler = DiskScheduler::new(runtime.clone(), true);
                let guard = scheduler.begin_background_io(priority).await;
                runtime.sleep(transfer_duration).await;
                let end = runtime.now();
                let run_clients = async {
                    for _ in 0..=40 {
                        drop(scheduler.begin_client_io());
                        runtime.sleep(second / 10).await;
                    }
                };
                let measure_pause = async {
                    guard.finish().await;
                    runtime.now() - end
                };
                let ((), pause) = futures::join!(run_clients, measure_pause);
                let expected = expected_pause..=expected_pause * 9 / 8;
                assert!(expected.contains(&pause), "{pause:?} after {transfer_duration:?}");
            });
        }
    }
}
