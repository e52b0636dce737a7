//! `stripefold watch` and `stripefold wait-for`.

use anyhow::{Result, anyhow};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_client::{PathWaitResult, WatchBatch};
use stripefold_protocol::metadata::MAX_WATCH_KEY_COUNT;
use stripefold_protocol::{Errno, Error};

use super::{CommandContext, MountCommand};

/// The path is relative to the directory.
#[derive(Serialize, Deserialize)]
pub struct WaitForPath(pub Bytes);

impl MountCommand for WaitForPath {
    type Reply = Option<PathWaitResult>;
    const NAME: &'static str = "wait-for-path";
    const IS_MUTATING: bool = false;
    const IS_WAITING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<Self::Reply> {
        let wait = context.client.get_watches().wait_for_path(
            context.directory,
            &self.0,
            &context.credentials,
        );
        context.run_until_cancelled(wait).await?.map(Some).map_err(describe_error)
    }
}

/// The first commands on a channel list the whole tree, and later ones the directories that can have changed.
#[derive(Serialize, Deserialize)]
pub struct ReadWatchBatch;

impl MountCommand for ReadWatchBatch {
    type Reply = Option<WatchBatch>;
    const NAME: &'static str = "read-watch-batch";
    const IS_MUTATING: bool = false;
    const IS_WAITING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<Self::Reply> {
        let slot = context.adapter.commands.find_watcher_slot(context.token);
        let slot = slot.ok_or(Error::from(Errno::Interrupted))?;
        let watcher = slot.lock().take();
        let mut watcher = watcher
            .map_or_else(|| context.client.get_watches().watch_tree(context.directory), Ok)?;
        let batch = context.run_until_cancelled(watcher.read_batch(&context.credentials)).await?;
        let batch = batch.map_err(describe_error)?;
        *slot.lock() = Some(watcher);
        Ok(Some(batch))
    }
}

fn describe_error(error: Error) -> anyhow::Error {
    match error {
        Error::Posix(Errno::NoSpace) => {
            anyhow!(
                "your watchers exceed their share of the mount's limit of {MAX_WATCH_KEY_COUNT} watches"
            )
        }
        error => error.into(),
    }
}
