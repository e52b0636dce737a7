//! `tree clone`, which runs on the parent of its target.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use stripefold_client::ImageWriter;
use stripefold_protocol::image::{AttachOptions, ImageTree};
use stripefold_protocol::{
    Capability, EXECUTE_ACCESS, Error, InodeId, Name, SETGID_BIT, WRITE_ACCESS,
};

use super::snapshots::describe_capture_error;
use super::{CommandContext, DirectoryToken, MountCommand};

#[derive(Serialize, Deserialize)]
pub struct CloneTree {
    pub source: DirectoryToken,
    pub name: Name,
}

/// The writer pins the image.
async fn capture_source(
    context: &CommandContext,
    source: InodeId,
) -> Result<(ImageTree, ImageWriter), Error> {
    let (client, report_progress) = (&context.client, |count| context.report_progress(count, None));
    let writer = client.begin_image(source.get_shard()).await?;
    let tree = client.capture_tree(source, &context.credentials, &writer, &report_progress).await?;
    // `tree remove` empties a tree after it has lost its path.
    client.find_directory_path(source).await?;
    Ok((tree, writer))
}

impl MountCommand for CloneTree {
    type Reply = ();
    const NAME: &'static str = "clone-tree";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let (tree, options, _writer) = prepare_clone(context, self.source).await?;
        context.client.attach_image(context.directory, &self.name, tree, options).await?;
        Ok(())
    }
}

/// Checks that the caller may clone `source` into the directory of the command.
pub(super) async fn prepare_clone(
    context: &CommandContext,
    source: DirectoryToken,
) -> Result<(ImageTree, AttachOptions, Option<ImageWriter>)> {
    let CommandContext { client, credentials, directory, .. } = context;
    let source = context.resolve_token(source)?;
    let parent = context.check_access(*directory, WRITE_ACCESS | EXECUTE_ACCESS).await?;
    let tree = client.find_image_tree(source).await?;
    let tree = tree.filter(|tree| tree.is_readable_by(credentials));
    let (tree, writer) = match tree {
        Some(tree) => (tree, None),
        None => {
            let capture = context.run_until_cancelled(capture_source(context, source)).await?;
            let (tree, writer) = describe_capture_error(context, capture)?;
            (tree, Some(writer))
        }
    };
    ensure!(
        !tree.directory.has_devices || credentials.has_capability(Capability::Mknod),
        "the source contains a device file, which only root can create"
    );
    let options = AttachOptions {
        is_read_only: false,
        new_owner: Some(credentials.clone()),
        inherited_gid: (parent.mode & SETGID_BIT != 0).then_some(parent.gid),
    };
    Ok((tree, options, writer))
}
