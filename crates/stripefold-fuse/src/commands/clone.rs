//! `tree clone`, which runs on the parent of a new target, or on an existing one.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use stripefold_client::ImageWriter;
use stripefold_protocol::image::{AttachOptions, ImageTree};
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{
    Capability, EXECUTE_ACCESS, Errno, Error, InodeId, Name, SETGID_BIT, UserCredentials,
    WRITE_ACCESS,
};

use super::snapshots::{MISSING_SNAPSHOT_MESSAGE, build_snapshot_query, describe_capture_error};
use super::{CommandContext, DirectoryToken, MountCommand, Refusal};

/// Holds a clone in an existing directory until its entries are moved up. Only one clone can have it.
const STAGING_NAME: &str = ".stripefold-clone";
const PAGE_ENTRY_COUNT: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct CloneSource {
    pub directory: DirectoryToken,
    /// Selects the directory's newest snapshot with this name or series.
    pub snapshot_name: Option<Name>,
}

#[derive(Serialize, Deserialize)]
pub struct CloneTreeWithOptions {
    pub source: CloneSource,
    /// Without it the clone fills the command's directory.
    pub name: Option<Name>,
    /// The uid and the gid of all inodes.
    pub owner: Option<(u32, u32)>,
}

/// The form that the commands of release 0.4.0 send for a clone without options.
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
    let writer = client.get_trees().begin_image(source.get_shard()).await?;
    let tree = client
        .get_trees()
        .capture_tree(source, &context.credentials, &writer, &report_progress)
        .await?;
    Ok((tree, writer))
}

impl MountCommand for CloneTree {
    type Reply = ();
    const NAME: &'static str = "clone-tree";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let source = CloneSource { directory: self.source, snapshot_name: None };
        CloneTreeWithOptions { source, name: Some(self.name), owner: None }.execute(context).await
    }
}

impl MountCommand for CloneTreeWithOptions {
    type Reply = ();
    const NAME: &'static str = "clone-tree-with-options";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let (client, directory) = (&context.client, context.directory);
        if let Some((uid, gid)) = self.owner {
            ensure!(
                context.credentials.has_capability(Capability::Chown),
                "only root can choose the owner"
            );
            ensure!(uid.max(gid) < u32::MAX, "{} is not a valid uid or gid", u32::MAX);
        }
        if self.name.is_none() {
            check_target_empty(context, 0).await?;
        }
        let (tree, mut options, _writer) = prepare_clone(context, self.source).await?;
        if let Some((uid, gid)) = self.owner {
            // It keeps the `trusted` and `security` attributes, but no file capability.
            let capabilities = context.credentials.capabilities & 1 << Capability::SysAdmin as u32;
            let owner = UserCredentials { uid, gid, groups: Some(Vec::new()), capabilities };
            (options.new_owner, options.inherited_gid) = (Some(owner), None);
        }
        let name = self.name.clone().unwrap_or(Name::new(STAGING_NAME.as_bytes())?);
        let root = client.get_trees().attach_image(directory, &name, tree, options).await?;
        if self.name.is_some() {
            return Ok(());
        }
        if let Err(error) = check_target_empty(context, 1).await {
            client.get_trees().remove_tree(directory, &name, &context.credentials).await?;
            return Err(error);
        }
        (move_entries_up(context, root.id, &name).await)
            .with_context(|| format!("the clone is incomplete, and its rest is in {STAGING_NAME}"))
    }
}

async fn list_first_names(context: &CommandContext, directory: InodeId) -> Result<Vec<Name>> {
    let handle = context.client.open_directory(directory);
    let entries = context.client.read_directory(handle, 0, PAGE_ENTRY_COUNT).await;
    context.client.release_directory(handle);
    Ok(entries?.into_iter().map(|entry| entry.name).collect())
}

async fn check_target_empty(context: &CommandContext, staged_count: usize) -> Result<()> {
    let names = list_first_names(context, context.directory).await?;
    ensure!(names.len() <= staged_count, "File exists, and is not an empty directory");
    Ok(())
}

/// Replacing the target would lose its quota, and cut off the processes and bind mounts that use it.
async fn move_entries_up(context: &CommandContext, root: InodeId, root_name: &Name) -> Result<()> {
    let (client, directory) = (&context.client, context.directory);
    loop {
        let names = list_first_names(context, root).await?;
        if names.is_empty() {
            client.remove_directory(directory, root_name).await?;
            return Ok(client.sync_directory(directory).await?);
        }
        for name in &names {
            // The locks of a killed caller wait for the end of its command.
            ensure!(!context.progress.is_closed(), "the caller has closed the channel");
            client.rename(root, name, directory, name, RenameMode::NoReplace).await?;
        }
    }
}

async fn find_snapshot_tree(
    context: &CommandContext,
    source: InodeId,
    name: Name,
) -> Result<ImageTree> {
    let query = build_snapshot_query(context, source, name).await?;
    let tree = match context.client.get_trees().find_snapshot_tree(query).await {
        Err(Error::Posix(Errno::NotFound)) => bail!(MISSING_SNAPSHOT_MESSAGE),
        result => result?,
    };
    describe_capture_error(context, tree.ok_or(Errno::AccessDenied.into()))
}

/// Checks that the caller may clone `source` into the directory of the command.
pub(super) async fn prepare_clone(
    context: &CommandContext,
    source: CloneSource,
) -> Result<(ImageTree, AttachOptions, Option<ImageWriter>)> {
    let CommandContext { client, credentials, directory, .. } = context;
    let (source, snapshot_name) =
        (context.resolve_token(source.directory).await?, source.snapshot_name);
    let parent = context.check_access(*directory, WRITE_ACCESS | EXECUTE_ACCESS).await?;
    let tree = match snapshot_name {
        Some(name) => Some(find_snapshot_tree(context, source, name).await?),
        None => client
            .get_trees()
            .find_image_tree(source)
            .await?
            .filter(|tree| tree.is_readable_by(credentials)),
    };
    let (tree, writer) = match tree {
        Some(tree) => (tree, None),
        None => {
            context.commit_tree(source).await?;
            let capture = context.run_until_cancelled(capture_source(context, source)).await?;
            let (tree, writer) = describe_capture_error(context, capture)?;
            (tree, Some(writer))
        }
    };
    ensure!(
        !tree.directory.has_devices || credentials.has_capability(Capability::Mknod),
        Refusal::DeviceFile
    );
    // Without a summary, the tree has many owners or modes.
    let owners = tree.directory.access_rules.as_ref().map_or(vec![(u32::MAX, u32::MAX)], |list| {
        list.iter().map(|rules| (rules.uid, rules.gid)).collect()
    });
    for (uid, gid) in owners.into_iter().chain([(tree.root.uid, tree.root.gid)]) {
        credentials.check_owners_known(uid, gid)?;
    }
    let options = AttachOptions {
        is_read_only: false,
        new_owner: Some(credentials.clone()),
        inherited_gid: (parent.mode & SETGID_BIT != 0)
            .then(|| client.get_scope().map_id(parent.gid)),
    };
    Ok((tree, options, writer))
}
