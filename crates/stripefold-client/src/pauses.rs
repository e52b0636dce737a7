//! Deadlines that do not count the time for which this process was stopped.

use std::pin::pin;
use std::time::Duration;

use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::Result;

/// A timer of this duration that is late by as much again shows a pause.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Calls the idempotent `attempt` with `deadline`. A pause of the process postpones `deadline`, and the
/// call is then repeated after a transient error, which says nothing about the cluster.
pub(crate) async fn retry_after_pauses<T, F: Future<Output = Result<T>>>(
    runtime: &Runtime,
    deadline: &mut Instant,
    mut attempt: impl FnMut(Instant) -> F,
) -> Result<T> {
    loop {
        let (mut call, call_deadline) = (pin!(attempt(*deadline)), *deadline);
        let result = loop {
            let start = runtime.now();
            let result = runtime.run_until(start + CHECK_INTERVAL, call.as_mut()).await;
            let duration = runtime.now() - start;
            if duration > 2 * CHECK_INTERVAL {
                *deadline = *deadline + duration;
            }
            if let Ok(result) = result {
                break result;
            }
        };
        match result {
            Err(error) if error.is_transient() && *deadline > call_deadline => {}
            result => return result,
        }
    }
}
