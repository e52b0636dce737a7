//! `tree clone`, which runs on the parent of its target.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use stripefold_protocol::image::AttachOptions;
use stripefold_protocol::{Capability, EXECUTE_ACCESS, Name, WRITE_ACCESS};

use super::{CommandContext, DirectoryToken, MountCommand};

#[derive(Serialize, Deserialize)]
pub struct CloneTree {
    pub source: DirectoryToken,
    pub name: Name,
}

impl MountCommand for CloneTree {
    type Reply = ();
    const NAME: &'static str = "clone-tree";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let CommandContext { client, credentials, directory, .. } = context;
        let source = context.resolve_token(self.source)?;
        context.check_access(*directory, WRITE_ACCESS | EXECUTE_ACCESS).await?;
        let tree = client.find_image_tree(source).await?;
        let tree = tree.filter(|tree| tree.is_readable_by(credentials));
        let tree = tree.context("the source is not a snapshot that the caller can read")?;
        ensure!(
            !tree.directory.has_devices || credentials.has_capability(Capability::Mknod),
            "the source contains a device file, which only root can create"
        );
        let options = AttachOptions { is_read_only: false, new_owner: Some(credentials.clone()) };
        client.attach_image(*directory, &self.name, tree, options).await?;
        Ok(())
    }
}
