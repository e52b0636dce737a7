//! `tree own`, `tree release` and `tree take-over`.

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::OwnershipChange;
use stripefold_protocol::{DirectoryFlag, Errno, Error, STICKY_BIT, WRITE_ACCESS};

use super::{CommandContext, MountCommand};

#[derive(Serialize, Deserialize)]
pub struct ChangeOwnership(pub OwnershipChange);

impl MountCommand for ChangeOwnership {
    type Reply = ();
    const NAME: &'static str = "change-ownership";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        change_ownership(context, self.0).await?;
        if self.0 == OwnershipChange::TakeOver && is_automatic_tree(context).await? {
            change_ownership(context, OwnershipChange::Release).await?;
        }
        Ok(())
    }
}

/// Precedes a takeover. A mutating command needs the kernel's lock of its directory, which a call that
/// waits for a silent owner can hold. This one only does early what `session_timeout` would do.
#[derive(Serialize, Deserialize)]
pub struct EndSilentOwnership;

impl MountCommand for EndSilentOwnership {
    type Reply = ();
    const NAME: &'static str = "end-silent-ownership";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        // The owners of an automatic tree need not hold its root, and a live one only has its leases recalled.
        if is_automatic_tree(context).await?
            || context.client.has_silent_owner(context.directory).await
        {
            change_ownership(context, OwnershipChange::TakeOver).await?;
            change_ownership(context, OwnershipChange::Release).await?;
        }
        Ok(())
    }
}

async fn is_automatic_tree(context: &CommandContext) -> Result<bool> {
    Ok(context.client.get_owners(context.directory).await?.has_flag(DirectoryFlag::AutomaticTree))
}

async fn change_ownership(context: &CommandContext, change: OwnershipChange) -> Result<()> {
    ensure!(
        !matches!(change, OwnershipChange::Reclaim(_) | OwnershipChange::MakeAutomatic),
        "only the mount makes the change {change:?}"
    );
    let directory = context.check_access(context.directory, WRITE_ACCESS).await?;
    directory.check_writable()?;
    ensure!(
        directory.mode & STICKY_BIT == 0 || context.credentials.is_owner(directory.uid),
        "the directory is sticky and belongs to uid {}",
        directory.uid
    );
    match context.client.change_ownership(context.directory, change).await {
        Err(Error::Posix(Errno::Busy)) => bail!(
            "another mount owns it or a directory above it; run `stripefold tree take-over` on that directory"
        ),
        result => Ok(result?),
    }
}
