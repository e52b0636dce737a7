//! The parts of `--publish` that no system call provides.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stripefold_client::{LookupReply, Remover};
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{Capability, ClusterId, EXECUTE_ACCESS, InodeId, Name, WRITE_ACCESS};

use super::{CommandContext, DirectoryToken, MountCommand};

/// Like `rename` into the command's directory, but a directory need not be writable if the caller
/// owns it. A `chmod` before and after a `rename` would show the target with a wrong mode.
#[derive(Serialize, Deserialize)]
pub struct RenameOwnDirectory {
    pub source: (DirectoryToken, Name),
    pub target: Name,
    pub should_exchange: bool,
}

impl MountCommand for RenameOwnDirectory {
    type Reply = ();
    const NAME: &'static str = "rename-own-directory";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let CommandContext { client, credentials, .. } = context;
        let source_directory = context.resolve_token(self.source.0).await?;
        let names = [(source_directory, &self.source.1), (context.directory, &self.target)];
        for (directory, name) in names {
            context.check_access(directory, WRITE_ACCESS | EXECUTE_ACCESS).await?;
            if let LookupReply::Found(entry) = client.lookup(directory, name).await?
                && !credentials.is_owner(entry.attributes.inode.uid)
            {
                context.check_access(entry.attributes.inode.id, WRITE_ACCESS).await?;
            }
        }
        let mode = if self.should_exchange { RenameMode::Exchange } else { RenameMode::NoReplace };
        let has_privilege = &|_: (_, &_), _: &_| credentials.has_capability(Capability::Fowner);
        let remover =
            Remover { uid: Some(credentials.uid), has_privilege, expected_directory: None };
        let result = client.rename_as(names, mode, &remover).await;
        context.adapter.coherence.invalidate_directory(source_directory.into());
        Ok(result.map(drop)?)
    }
}

/// Relates the directories of different mounts.
#[derive(Serialize, Deserialize)]
pub struct LocateDirectory;

#[derive(Serialize, Deserialize)]
pub struct DirectoryLocation {
    pub cluster_id: ClusterId,
    /// Starts with the directory itself, and continues above the mount's root.
    pub ancestors: Vec<InodeId>,
}

impl MountCommand for LocateDirectory {
    type Reply = DirectoryLocation;
    const NAME: &'static str = "locate-directory";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<DirectoryLocation> {
        let CommandContext { client, directory, .. } = context;
        let ancestors = client.list_directory_ancestors(*directory).await?;
        Ok(DirectoryLocation {
            cluster_id: client.get_cluster().get_config().cluster_id,
            ancestors,
        })
    }
}
