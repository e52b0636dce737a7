//! `tree remove`.

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use stripefold_protocol::{EXECUTE_ACCESS, Errno, Error, Name, UserCredentials, WRITE_ACCESS};

use super::{CommandContext, MountCommand, Refusal};

#[derive(Serialize, Deserialize)]
pub struct RemoveTree(pub Name);

impl MountCommand for RemoveTree {
    type Reply = ();
    const NAME: &'static str = "remove-tree";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        remove_tree(context, &self.0, &context.credentials).await
    }
}

/// Like [`RemoveTree`], but ignores the modes of the caller's own directories in the tree.
#[derive(Serialize, Deserialize)]
pub struct ForceTreeRemoval(pub Name);

impl MountCommand for ForceTreeRemoval {
    type Reply = ();
    const NAME: &'static str = "force-tree-removal";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let parent = context.check_access(context.directory, WRITE_ACCESS | EXECUTE_ACCESS).await;
        explain_removal_error(parent.map(drop))?;
        remove_tree(context, &self.0, &context.credentials.clone().add_owner_override()).await
    }
}

async fn remove_tree(context: &CommandContext, name: &Name, user: &UserCredentials) -> Result<()> {
    explain_removal_error(
        context.client.get_trees().remove_tree(context.directory, name, user).await,
    )
}

pub(super) fn explain_removal_error(result: Result<(), Error>) -> Result<()> {
    match result {
        result @ Err(Error::Posix(Errno::AccessDenied)) => {
            result.context(Refusal::InaccessibleDirectory)
        }
        result @ Err(Error::Posix(Errno::NotPermitted)) => result.context(Refusal::StickyDirectory),
        Err(Error::Posix(Errno::Busy)) => bail!(
            "a silent mount owns a part of it; run `stripefold tree take-over` on that directory"
        ),
        Err(Error::Posix(Errno::ArgumentTooLong)) => {
            bail!("it has too many parts in different shards; remove its subdirectories first")
        }
        Err(Error::Posix(Errno::Stale)) => bail!("it was replaced while the command ran"),
        result => Ok(result?),
    }
}
