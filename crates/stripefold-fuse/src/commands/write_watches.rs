//! Tells `workspace run` whether the cluster has all that its job has written.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{CommandContext, DirectoryToken, MountCommand};

/// Records the writes that are lost below the command's directory, until the channel is closed.
#[derive(Serialize, Deserialize)]
pub struct WatchWrites;

impl MountCommand for WatchWrites {
    type Reply = ();
    const NAME: &'static str = "watch-writes";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let watch = context.client.get_trees().watch_writes(context.directory, None);
        context.adapter.commands.set_write_watch(context.token, watch);
        Ok(())
    }
}

/// Commits this mount's changes below the directory of another channel. Fails if its watch has
/// recorded a loss. Without a watch, it only commits.
#[derive(Serialize, Deserialize)]
pub struct CommitWatchedTree(pub DirectoryToken);

impl MountCommand for CommitWatchedTree {
    type Reply = ();
    const NAME: &'static str = "commit-watched-tree";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        match context.adapter.commands.find_write_watch(self.0) {
            Some(watch) => Ok(context.commit_watched_tree(&watch).await?),
            None => context.commit_tree(context.resolve_token(self.0).await?).await,
        }
    }
}
