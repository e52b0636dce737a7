//! Measures how late the machine wakes this process's threads.
//!
//! The measuring thread does nothing else, so the process's own queues do not delay it. Unlike the
//! kernel's run-queue statistics, it also sees the time that a hypervisor takes.

use std::time::Duration;

use tokio::sync::watch;

use crate::Runtime;

const SLEEP_DURATION: Duration = Duration::from_millis(20);
const PERIOD_DURATION: Duration = Duration::from_millis(500);

/// The receiver gets the mean delay of each period. Dropping it ends the thread.
pub fn watch_wakeup_delays(runtime: &Runtime) -> watch::Receiver<Duration> {
    let (sender, receiver) = watch::channel(Duration::ZERO);
    runtime.spawn_thread("wakeup-delay", measure_wakeup_delays(runtime.clone(), sender));
    receiver
}

async fn measure_wakeup_delays(runtime: Runtime, sender: watch::Sender<Duration>) {
    loop {
        let (start, mut sleep_count) = (runtime.now(), 0);
        while runtime.now() - start < PERIOD_DURATION {
            runtime.block_thread(SLEEP_DURATION).await;
            sleep_count += 1;
        }
        let mean_duration = (runtime.now() - start).checked_div(sleep_count);
        let delay = mean_duration.map(|duration| duration.saturating_sub(SLEEP_DURATION));
        if sender.send(delay.unwrap_or(PERIOD_DURATION)).is_err() {
            return;
        }
    }
}
