//! `tree own`, `tree release` and `tree take-over`.

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::OwnershipChange;
use stripefold_protocol::{Errno, Error, InodeId, STICKY_BIT, WRITE_ACCESS};

use super::{CommandContext, DirectoryToken, MountCommand};

#[derive(Serialize, Deserialize)]
pub struct ChangeOwnership(pub OwnershipChange);

impl MountCommand for ChangeOwnership {
    type Reply = ();
    const NAME: &'static str = "change-ownership";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        change_ownership(context, context.directory, self.0).await
    }
}

/// Takes a subdirectory over. A mutating command needs the kernel's lock of its directory, and a call
/// that waits for a silent owner can hold that of the tree.
#[derive(Serialize, Deserialize)]
pub struct TakeOverSubdirectory(pub DirectoryToken);

impl MountCommand for TakeOverSubdirectory {
    type Reply = ();
    const NAME: &'static str = "take-over-subdirectory";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let id = context.resolve_token(self.0).await?;
        let parent = context.client.get_attributes(id).await?.inode.parent;
        ensure!(parent == context.directory, "directory {id} is not in {}", context.directory);
        change_ownership(context, id, OwnershipChange::TakeOver).await
    }
}

async fn change_ownership(
    context: &CommandContext,
    id: InodeId,
    change: OwnershipChange,
) -> Result<()> {
    ensure!(!matches!(change, OwnershipChange::Reclaim(_)), "only the mount reclaims a tree");
    let directory = context.check_access(id, WRITE_ACCESS).await?;
    directory.check_writable()?;
    ensure!(
        directory.mode & STICKY_BIT == 0 || context.credentials.is_owner(directory.uid),
        "the directory is sticky and belongs to uid {}",
        directory.uid
    );
    match context.client.change_ownership(id, change).await {
        Err(Error::Posix(Errno::Busy)) => bail!(
            "another mount owns it or a directory above it; run `stripefold tree take-over` on that directory"
        ),
        result => Ok(result?),
    }
}
