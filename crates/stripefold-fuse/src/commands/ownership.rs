//! `tree own`, `tree release` and `tree take-over`.

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::OwnershipChange;
use stripefold_protocol::{Errno, Error, STICKY_BIT, WRITE_ACCESS};

use super::{CommandContext, MountCommand};

#[derive(Serialize, Deserialize)]
pub struct ChangeOwnership(pub OwnershipChange);

impl MountCommand for ChangeOwnership {
    type Reply = ();
    const NAME: &'static str = "change-ownership";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        ensure!(!matches!(self.0, OwnershipChange::Reclaim(_)), "only the mount reclaims a tree");
        let directory = context.check_access(context.directory, WRITE_ACCESS).await?;
        directory.check_writable()?;
        ensure!(
            directory.mode & STICKY_BIT == 0 || context.credentials.is_owner(directory.uid),
            "the directory is sticky and belongs to uid {}",
            directory.uid
        );
        match context.client.change_ownership(context.directory, self.0).await {
            Err(Error::Posix(Errno::Busy)) => bail!(
                "another mount owns it or a directory above it; run `stripefold tree take-over` on that directory"
            ),
            result => Ok(result?),
        }
    }
}
