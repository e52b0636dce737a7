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

/// Passes a restart to the main thread, whose parent-death signal survives `execve`.
#[derive(Default)]
pub struct RestartRequests {
    exclusion: tokio::sync::Mutex<()>,
    request: Mutex<Option<oneshot::Sender<Error>>>,
    request_added: Notify,
}

impl RestartRequests {
    pub async fn receive_request(&self) -> oneshot::Sender<Error> {
        loop {
            if let Some(request) = self.request.lock().take() {
                return request;
            }
            self.request_added.notified().await;
        }
    }
}

impl MountCommand for RestartMount {
    /// The version of the next process, which sends it.
    type Reply = String;
    const NAME: &'static str = "restart-mount";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<String> {
        ensure!(context.is_operator, "only root and the user who has mounted may restart a mount");
        let restarts = &context.adapter.commands.restarts;
        let _exclusion =
            restarts.exclusion.try_lock().ok().context("another restart is running")?;
        let (sender, receiver) = oneshot::channel();
        *restarts.request.lock() = Some(sender);
        restarts.request_added.notify_one();
        Err(receiver.await.context("the mount is stopping")?)
    }
}
