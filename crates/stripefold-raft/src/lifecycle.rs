//! Whether a host takes part in its groups, and what ends its tasks.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use stripefold_platform::Runtime;
use stripefold_protocol::{Error, Result};
use tokio::sync::SetOnce;

/// True if `error` comes from the node's own disk, so that other replicas can be free of it.
pub fn is_damage(error: &Error) -> bool {
    matches!(error, Error::Corrupt(_) | Error::Disk(_))
}

pub(crate) struct Lifecycle {
    runtime: Runtime,
    is_activated: AtomicBool,
    are_votes_allowed: AtomicBool,
    stop_reason: SetOnce<Error>,
}

impl Lifecycle {
    pub fn new(runtime: Runtime) -> Self {
        let (is_activated, are_votes_allowed) = (AtomicBool::new(false), AtomicBool::new(true));
        Self { runtime, is_activated, are_votes_allowed, stop_reason: SetOnce::new() }
    }

    pub fn set_votes_allowed(&self, are_allowed: bool) {
        self.are_votes_allowed.store(are_allowed, Ordering::Release);
    }

    pub fn are_votes_allowed(&self) -> bool {
        self.are_votes_allowed.load(Ordering::Acquire)
    }

    pub fn activate(&self) {
        self.is_activated.store(true, Ordering::Release);
    }

    pub fn is_active(&self) -> bool {
        self.is_activated.load(Ordering::Acquire) && !self.stop_reason.initialized()
    }

    pub fn stop(&self, reason: Error) {
        let _ = self.stop_reason.set(reason);
    }

    pub fn check_running(&self) -> Result<()> {
        self.stop_reason.get().cloned().map_or(Ok(()), Err)
    }

    pub async fn wait_until_stopped(&self) -> Error {
        self.stop_reason.wait().await.clone()
    }

    /// Fails with the reason for the stop if that comes first.
    pub async fn run_until_stopped<T>(&self, task: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            reason = self.wait_until_stopped() => Err(reason),
            result = task => result,
        }
    }

    /// Stops the host because its own disk is corrupt or rolled back.
    pub fn report_damage(&self, description: String) -> Error {
        let error = Error::Corrupt(description);
        self.report_failure(&error);
        error
    }

    pub fn report_disk_error(&self, error: io::Error) -> Error {
        match error.kind() {
            io::ErrorKind::InvalidData => self.report_damage(format!("state store: {error}")),
            // Another version of the program can read this store.
            io::ErrorKind::Unsupported => Error::Invalid(format!("state store: {error}")),
            _ => error.into(),
        }
    }

    /// Damage stops the host, and any other error ends the process.
    pub fn report_failure(&self, error: &Error) {
        if is_damage(error) {
            self.stop(error.clone());
        } else if self.check_running().is_ok() {
            self.runtime.exit_process(&format!("Raft host failed: {error}"));
        }
    }

    /// Runs `task` until the host stops, and reports its failure.
    pub fn supervise<F: Future<Output = Result<()>> + Send + 'static>(
        self: &Arc<Self>,
        task: F,
    ) -> impl Future<Output = ()> + Send + use<F> {
        let lifecycle = self.clone();
        async move {
            if let Err(error) = lifecycle.run_until_stopped(task).await {
                lifecycle.report_failure(&error);
            }
        }
    }
}
