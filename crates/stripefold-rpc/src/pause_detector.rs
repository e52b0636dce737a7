//! Detects long pauses of this process, during which requests age in its socket buffers.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use stripefold_platform::Runtime;
use tokio::sync::watch;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// About when a client closes a silent connection, and long before its locks can pass to another.
const MAX_PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct PauseDetector {
    deadline_milliseconds: AtomicU64,
    pauses: watch::Sender<()>,
}

impl PauseDetector {
    pub async fn detect_pauses(&self, runtime: &Runtime) {
        loop {
            let now = runtime.now();
            if self.is_check_overdue(runtime) {
                self.pauses.send_replace(());
            }
            let deadline = (now + MAX_PAUSE).0.as_millis() as u64;
            self.deadline_milliseconds.store(deadline, Ordering::Release);
            runtime.sleep(CHECK_INTERVAL).await;
        }
    }

    /// The receiver changes after each pause.
    pub fn watch_pauses(&self) -> watch::Receiver<()> {
        self.pauses.subscribe()
    }

    /// Also true for a task that resumes before `detect_pauses` does.
    pub fn has_paused(&self, runtime: &Runtime, receiver: &watch::Receiver<()>) -> bool {
        self.is_check_overdue(runtime) || receiver.has_changed().unwrap_or(true)
    }

    fn is_check_overdue(&self, runtime: &Runtime) -> bool {
        runtime.now().0.as_millis() as u64 > self.deadline_milliseconds.load(Ordering::Acquire)
    }
}
