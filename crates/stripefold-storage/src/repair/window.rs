//! Limits the pulls that one node has in flight.
//!
//! A rate limit does not bound the queues of a node that cannot reach that rate, and client requests
//! wait in the same queues (journal/rebuild.md).

use std::time::Duration;

use stripefold_platform::Runtime;
use stripefold_protocol::Result;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::quantile::QuantileEstimate;

/// This many pulls reach the default `min_rebuild_rate` at twice `COVERED_LATENCY`.
const MIN_PULL_COUNT: f64 = 4.0;
/// Slower disks and networks get a larger window.
const COVERED_LATENCY: Duration = Duration::from_millis(10);
/// Each pull takes its share of these, so that the window can change at any time.
const PERMIT_COUNT: u32 = 1200;
/// After this time a pull leaves the window, so that silent sources cannot fill it.
const PERMIT_DURATION: Duration = Duration::from_millis(150);

pub struct PullWindow {
    permits: Semaphore,
    /// The p10, which includes little queueing.
    base_latency: QuantileEstimate,
}

impl PullWindow {
    pub fn new() -> Self {
        Self {
            permits: Semaphore::new(PERMIT_COUNT as usize),
            base_latency: QuantileEstimate::new(0.1, COVERED_LATENCY),
        }
    }

    /// `rate_factor` is the rate as a multiple of `min_rebuild_rate`, or `None` without a limit.
    pub async fn acquire_permit(&self, rate_factor: Option<f64>) -> Option<SemaphorePermit<'_>> {
        let latency_factor = self.base_latency.get_value().div_duration_f64(COVERED_LATENCY);
        let pull_count = MIN_PULL_COUNT * rate_factor? * latency_factor.max(1.0);
        self.permits.acquire_many(PERMIT_COUNT / pull_count as u32).await.ok()
    }

    pub async fn run_pull<T>(
        &self,
        runtime: &Runtime,
        permit: SemaphorePermit<'_>,
        pull: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (start, mut pull) = (runtime.now(), std::pin::pin!(pull));
        let result = runtime.run_with_timeout(PERMIT_DURATION, &mut pull).await;
        drop(permit);
        let response = if let Ok(response) = result { response } else { pull.await };
        response.inspect(|_| self.base_latency.add_sample(runtime.now() - start))
    }
}
