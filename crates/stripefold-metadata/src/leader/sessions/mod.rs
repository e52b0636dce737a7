//! The sessions of a shard: their terms, revocations, pins and reports.

mod pin_requests;
mod renewals;
mod reports;
mod revocations;
mod timers;

use std::sync::Weak;

use parking_lot::Mutex;
use stripefold_platform::{Instant, Runtime};
use stripefold_shard::Events;

use self::pin_requests::PinRequests;
use self::reports::FenceReports;
use self::timers::SessionTimers;

#[derive(Default)]
pub struct Sessions {
    timers: Mutex<SessionTimers>,
    /// The log index of each reply that waits for a revocation.
    delayed_replies: Mutex<Vec<Weak<u64>>>,
    pin_requests: PinRequests,
    fence_reports: Mutex<FenceReports>,
}

impl Sessions {
    /// `events` are those of the log entry at `index`.
    pub fn handle_events(&self, events: &Events, index: u64) {
        if !events.notified_sessions.is_empty() {
            self.timers.lock().notify_sessions(&events.notified_sessions);
        }
        if !events.access_time_holders.is_empty() {
            self.timers.lock().announce_access_times(&events.access_time_holders, index);
        }
    }

    /// Records that the process is running, and returns the current time.
    pub fn record_tick(&self, runtime: &Runtime) -> Instant {
        let mut timers = self.timers.lock();
        let now = runtime.now();
        timers.record_tick(now);
        now
    }
}
