//! The traffic of a client, and its recent calls that were slow or failed.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::clients::Traffic;
use stripefold_protocol::{Address, Error};

const MIN_TRAFFIC_WINDOW: Duration = Duration::from_secs(1);
const MIN_SLOW_CALL_DURATION: Duration = Duration::from_millis(50);
const MAX_SLOW_CALL_COUNT: usize = 256;

#[derive(Clone)]
pub struct SlowCall {
    pub method: &'static str,
    pub address: Address,
    pub start: Instant,
    pub end: Instant,
    pub error: Option<Error>,
}

#[derive(Default)]
pub struct CallStatistics {
    request_count: AtomicU64,
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
    /// The totals at the end of the last window, and the traffic in that window.
    window: Mutex<Option<(Traffic, Traffic)>>,
    slow_calls: Mutex<VecDeque<SlowCall>>,
}

impl CallStatistics {
    pub(crate) fn record_request(&self, length: usize) {
        self.request_count.fetch_add(1, Relaxed);
        self.sent_bytes.fetch_add(length as u64, Relaxed);
    }

    pub(crate) fn record_response(&self, length: usize) {
        self.received_bytes.fetch_add(length as u64, Relaxed);
    }

    /// Ends the present window if it has lasted `MIN_TRAFFIC_WINDOW`, and returns the last one.
    pub fn measure_traffic(&self, now: Instant) -> Traffic {
        let mut window = self.window.lock();
        let totals = Traffic {
            duration: now.0,
            request_count: self.request_count.load(Relaxed),
            sent_bytes: self.sent_bytes.load(Relaxed),
            received_bytes: self.received_bytes.load(Relaxed),
        };
        let (earlier_totals, traffic) = window.get_or_insert((totals, Traffic::default()));
        let difference = totals.subtract_totals(*earlier_totals);
        if difference.duration >= MIN_TRAFFIC_WINDOW {
            (*earlier_totals, *traffic) = (totals, difference);
        }
        *traffic
    }

    pub fn list_slow_calls(&self) -> Vec<SlowCall> {
        self.slow_calls.lock().iter().cloned().collect()
    }
}

/// Records a call when it ends or is cancelled, as a call to a silent node usually is.
pub(crate) struct CallTimer<'a> {
    pub statistics: &'a CallStatistics,
    pub runtime: &'a Runtime,
    pub method: &'static str,
    pub address: &'a Address,
    pub start: Instant,
    pub is_finished: bool,
}

impl CallTimer<'_> {
    pub fn record_end(&mut self, end: Instant, error: Option<&Error>) {
        self.is_finished = true;
        let Self { method, address, start, .. } = *self;
        tracing::trace!(method, %address, duration = ?(end - start), ?error, "call ended");
        if end - start >= MIN_SLOW_CALL_DURATION
            || error.is_some_and(|error| error.is_transient() && *error != Error::Timeout)
        {
            let mut calls = self.statistics.slow_calls.lock();
            calls.truncate(MAX_SLOW_CALL_COUNT - 1);
            let (address, error) = (address.clone(), error.cloned());
            calls.push_front(SlowCall { method, address, start, end, error });
        }
    }
}

impl Drop for CallTimer<'_> {
    fn drop(&mut self) {
        if !self.is_finished {
            self.record_end(self.runtime.now(), Some(&Error::Timeout));
        }
    }
}
