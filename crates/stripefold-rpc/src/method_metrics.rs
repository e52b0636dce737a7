//! Request counters and latency histograms.

use std::time::Duration;

use metrics::{Counter, Histogram, counter, histogram};

pub(crate) struct MethodMetrics {
    requests: Counter,
    errors: Counter,
    duration: Histogram,
}

impl MethodMetrics {
    /// `side` is `client` or `server`.
    pub fn register(side: &str, method: &'static str) -> Self {
        let labels = [("method", method)];
        Self {
            requests: counter!(format!("stripefold_rpc_{side}_requests_total"), &labels),
            errors: counter!(format!("stripefold_rpc_{side}_errors_total"), &labels),
            duration: histogram!(format!("stripefold_rpc_{side}_duration_seconds"), &labels),
        }
    }

    pub fn record_start(&self) {
        self.requests.increment(1);
    }

    /// A refusal that the application receives as an errno is a normal result.
    pub fn record_end<T>(&self, result: &stripefold_protocol::Result<T>, duration: Duration) {
        self.duration.record(duration);
        if !matches!(result, Ok(_) | Err(stripefold_protocol::Error::Posix(_))) {
            self.errors.increment(1);
        }
    }
}
