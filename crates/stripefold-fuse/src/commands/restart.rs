//! `restart-mount`.

use anyhow::{Context, Error, Result, ensure};
use futures::channel::oneshot;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::{CommandContext, MountCommand};

/// Other versions send it and answer it, so its encoding must not change.
#[derive(Serialize, Deserialize)]
pub struct RestartMount;

/// Like [`RestartMount`], and asserts that the operator has stopped the jobs of a fenced mount.
#[derive(Serialize, Deserialize)]
pub struct RestartMountWithoutFence;

pub struct RestartRequest {
    /// True only for a fence that had begun before the operator's command.
    pub should_end_fence: bool,
    /// Takes the error of a restart that has failed.
    pub failure_sender: oneshot::Sender<Error>,
}

/// Passes a restart to the main thread, whose parent-death signal survives `execve`.
#[derive(Default)]
pub struct RestartRequests {
    exclusion: tokio::sync::Mutex<()>,
    request: Mutex<Option<RestartRequest>>,
    request_added: Notify,
}

impl RestartRequests {
    pub async fn receive_request(&self) -> RestartRequest {
        loop {
            if let Some(request) = self.request.lock().take() {
                return request;
            }
            self.request_added.notified().await;
        }
    }
}

pub fn is_restart_command(name: &str) -> bool {
    [RestartMount::NAME, RestartMountWithoutFence::NAME].contains(&name)
}

impl MountCommand for RestartMount {
    /// The version of the next process, which sends it.
    type Reply = String;
    const NAME: &'static str = "restart-mount";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<String> {
        request_restart(context, false).await
    }
}

impl MountCommand for RestartMountWithoutFence {
    type Reply = String;
    const NAME: &'static str = "restart-mount-without-fence";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<String> {
        request_restart(context, context.client.find_fence().is_some()).await
    }
}

/// Returns only if the restart fails.
async fn request_restart(context: &CommandContext, should_end_fence: bool) -> Result<String> {
    ensure!(context.is_operator, "only root and the user who has mounted may restart a mount");
    let restarts = &context.adapter.commands.restarts;
    let _exclusion = restarts.exclusion.try_lock().ok().context("another restart is running")?;
    let (failure_sender, receiver) = oneshot::channel();
    *restarts.request.lock() = Some(RestartRequest { should_end_fence, failure_sender });
    restarts.request_added.notify_one();
    Err(receiver.await.context("the mount is stopping")?)
}
