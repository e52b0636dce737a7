//! `tree remove`.

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use stripefold_protocol::{Errno, Error, Name};

use super::{CommandContext, MountCommand, Refusal};

#[derive(Serialize, Deserialize)]
pub struct RemoveTree(pub Name);

impl MountCommand for RemoveTree {
    type Reply = ();
    const NAME: &'static str = "remove-tree";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        match context
            .client
            .get_trees()
            .remove_tree(context.directory, &self.0, &context.credentials)
            .await
        {
            result @ Err(Error::Posix(Errno::AccessDenied)) => {
                result.context(Refusal::InaccessibleDirectory)
            }
            result @ Err(Error::Posix(Errno::NotPermitted)) => {
                result.context(Refusal::StickyDirectory)
            }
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
}
