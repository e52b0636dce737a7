//! Whether a host takes part in its groups, and what ends its tasks.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use stripefold_platform::Runtime;
use stripefold_protocol::{Error, Result};
use tokio::sync::SetOnce;

pub(crate) struct Lifecycle {
    runtime: Runtime,
    is_activated: AtomicBool,
    stop_reason: SetOnce<Error>,
}

impl Lifecycle {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, is_activated: AtomicBool::new(false), stop_reason: SetOnce::new() }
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

    /// Stops the host because its own disk is corrupt or rolled back.
    pub fn report_damage(&self, description: String) -> Error {
        tracing::error!(description, "the Raft data of this node is damaged");
        let error = Error::Corrupt(description);
        self.stop(error.clone());
        error
    }

    /// Only a failed checksum counts as damage. A command that a state machine cannot decode does
    /// not, because it would make every replica discard its data.
    pub fn report_disk_error(&self, error: io::Error) -> Error {
        match error.kind() {
            io::ErrorKind::InvalidData => self.report_damage(format!("state store: {error}")),
            _ => error.into(),
        }
    }

    pub fn exit_unless_stopped(&self, error: &Error) {
        if self.check_running().is_ok() {
            self.runtime.exit_process(&format!("Raft host failed: {error}"));
        }
    }

    /// Runs `task` until the host stops. Its failure ends the process, unless the host has stopped.
    pub fn supervise<F: Future<Output = Result<()>> + Send + 'static>(
        self: &Arc<Self>,
        task: F,
    ) -> impl Future<Output = ()> + Send + use<F> {
        let lifecycle = self.clone();
        async move {
            tokio::select! {
                biased;
                _ = lifecycle.stop_reason.wait() => {}
                result = task => {
                    if let Err(error) = result {
                        lifecycle.exit_unless_stopped(&error);
                    }
                }
            }
        }
    }
}
