//! Exponential backoff.

use std::time::Duration;

use crate::Runtime;

/// Single failures are normal during a failover, and are logged only at debug level.
const FAILURES_PER_WARNING: u32 = 16;

#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    failure_count: u32,
}

impl Backoff {
    /// For the attempts of a call that an application waits for.
    pub const FOREGROUND: Self = Self::new(Duration::from_millis(1), Duration::from_millis(200));

    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { min_delay, max_delay, failure_count: 0 }
    }

    pub fn get_max_delay(&self) -> Duration {
        self.max_delay
    }

    pub fn has_failed(&self) -> bool {
        self.failure_count > 0
    }

    pub fn record_success(&mut self) {
        self.failure_count = 0;
    }

    /// Returns the delay before the next attempt, without jitter.
    pub fn record_failure(&mut self) -> Duration {
        let delay = self.min_delay.saturating_mul(2u32.saturating_pow(self.failure_count));
        self.failure_count = self.failure_count.saturating_add(1);
        delay.min(self.max_delay)
    }

    pub fn take_delay(&mut self, runtime: &Runtime) -> Duration {
        runtime.add_jitter(self.record_failure())
    }

    pub async fn wait(&mut self, runtime: &Runtime) {
        runtime.sleep(self.take_delay(runtime)).await;
    }

    /// Logs the failure that was recorded last.
    pub fn log_failure(&self, task: impl std::fmt::Display, error: impl std::fmt::Display) {
        let failure_count = self.failure_count;
        if failure_count.is_multiple_of(FAILURES_PER_WARNING) {
            tracing::warn!(%error, failure_count, "cannot {task}");
        } else {
            tracing::debug!(%error, failure_count, "cannot {task} yet");
        }
    }
}

#[test]
fn delay_doubles_up_to_the_limit_and_stays_there() {
    let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
    let delays: Vec<_> = (0..100).map(|_| backoff.record_failure().as_secs()).collect();
    assert_eq!(delays[..3], [1, 2, 4]);
    assert_eq!(delays[3..], [5; 97]);
}
