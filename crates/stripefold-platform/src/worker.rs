//! Supervises background work: each failure is counted, logged and followed by a backoff. A panic
//! is not caught, because it ends the process.

use std::fmt::Display;
use std::time::Duration;

use stripefold_protocol::{Error, Result};

use crate::{Backoff, Runtime};

const DEFAULT_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(50), Duration::from_millis(200));

pub struct Worker<'a, S = &'static str> {
    runtime: &'a Runtime,
    task: &'static str,
    subject: S,
    backoff: Backoff,
}

fn count_failures(task: &'static str, count: u64) {
    metrics::counter!("stripefold_worker_failures_total", "task" => task).increment(count);
}

impl<'a> Worker<'a> {
    /// `task` labels the metric, and completes the log message "cannot ...".
    pub fn new(runtime: &'a Runtime, task: &'static str) -> Self {
        // An alert on the rate misses the first failure of a counter that starts at 1.
        count_failures(task, 0);
        Self { runtime, task, subject: "", backoff: DEFAULT_BACKOFF }
    }

    /// `subject` follows the task in log messages, such as the id of a shard.
    pub fn with_subject<S: Display>(self, subject: S) -> Worker<'a, S> {
        Worker { runtime: self.runtime, task: self.task, subject, backoff: self.backoff }
    }
}

impl<S: Display> Worker<'_, S> {
    pub fn with_backoff(self, backoff: Backoff) -> Self {
        Self { backoff, ..self }
    }

    /// For work whose own schedule spaces the attempts.
    pub fn record_result<T>(&mut self, result: Result<T>) -> Option<T> {
        match &result {
            Ok(_) => self.backoff.record_success(),
            Err(error) => _ = self.record_failure(error),
        }
        result.ok()
    }

    /// Like [`Self::record_result`], and after a failure waits until the next attempt is due.
    pub async fn finish_attempt<T>(&mut self, result: Result<T>) -> Option<T> {
        let Err(error) = &result else { return self.record_result(result) };
        let delay = self.record_failure(error);
        self.runtime.sleep(self.runtime.add_jitter(delay)).await;
        None
    }

    pub async fn retry_until_success<T, F: Future<Output = Result<T>>>(
        &mut self,
        mut attempt: impl FnMut() -> F,
    ) -> T {
        loop {
            if let Some(value) = self.finish_attempt(attempt().await).await {
                return value;
            }
        }
    }

    fn record_failure(&mut self, error: &Error) -> Duration {
        count_failures(self.task, 1);
        let description = format!("{} {}", self.task, self.subject);
        let is_first = !self.backoff.has_failed();
        let delay = self.backoff.record_failure();
        // No failover explains these errors.
        if is_first && matches!(error, Error::Disk(_) | Error::Corrupt(_)) {
            tracing::warn!(%error, "cannot {}", description.trim_end());
        } else {
            self.backoff.log_failure(description.trim_end(), error);
        }
        delay
    }
}
