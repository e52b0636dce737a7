//! A running estimate of a latency quantile.

use std::time::Duration;

use parking_lot::Mutex;

/// The product of the largest step up and the largest step down.
const STEP_PRODUCT: f64 = 1.5625;
/// An estimate of 0 could not grow.
const MIN_SAMPLE: Duration = Duration::from_micros(100);

pub struct QuantileEstimate {
    quantile: f64,
    /// Applies before the first sample and limits that sample, since it can come from a slow node.
    max_initial_value: Duration,
    value: Mutex<Option<Duration>>,
}

impl QuantileEstimate {
    pub fn new(quantile: f64, max_initial_value: Duration) -> Self {
        Self { quantile, max_initial_value, value: Mutex::default() }
    }

    pub fn get_value(&self) -> Duration {
        self.value.lock().unwrap_or(self.max_initial_value)
    }

    pub fn add_sample(&self, latency: Duration) {
        let (latency, mut value) = (latency.max(MIN_SAMPLE), self.value.lock());
        let value = value.get_or_insert(latency.min(self.max_initial_value));
        let scale_value = |exponent: f64| value.mul_f64(STEP_PRODUCT.powf(exponent));
        *value = latency.clamp(scale_value(self.quantile - 1.0), scale_value(self.quantile));
    }
}
