//! A latency estimate that decays, so that a node that was slow is tried again.

use std::time::Duration;

use crate::Instant;

#[derive(Clone, Copy, Debug, Default)]
pub struct DecayingLatency {
    /// The estimate at `time`.
    pub value: Duration,
    time: Instant,
}

impl DecayingLatency {
    pub fn get_estimate(&self, half_life: Duration, now: Instant) -> Duration {
        self.value.mul_f64((-(now - self.time).div_duration_f64(half_life)).exp2())
    }

    /// `combine` maps the current estimate to the next one.
    pub fn update_estimate(
        &mut self,
        half_life: Duration,
        now: Instant,
        combine: impl FnOnce(Duration) -> Duration,
    ) {
        *self = Self { value: combine(self.get_estimate(half_life, now)), time: now };
    }
}
