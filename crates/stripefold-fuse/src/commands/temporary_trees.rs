//! Temporary trees. The mount renews each one while its creator's channel is open, and then removes it,
//! unless it is a kept tree.

use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefold_client::TemporaryTreeHandle;
use stripefold_coherence::KernelId;
use stripefold_protocol::metadata::{NewInode, TemporaryTree, TreeContent};
use stripefold_protocol::{EXECUTE_ACCESS, FileKind, Name, WRITE_ACCESS};

use super::clone::{CloneSource, prepare_clone};
use super::removal::explain_removal_error;
use super::{CommandContext, DirectoryToken, MountCommand};
use crate::adapter::Adapter;

/// Each tree and its parent, by the token of the channel that keeps it.
pub type TemporaryTrees = Mutex<FxHashMap<DirectoryToken, (KernelId, TemporaryTreeHandle)>>;

#[derive(Serialize, Deserialize)]
pub struct CreateTemporaryTree {
    pub name: Name,
    /// The directory to clone. Without it the tree is an empty directory with mode 700.
    pub source: Option<CloneSource>,
}

impl MountCommand for CreateTemporaryTree {
    type Reply = ();
    const NAME: &'static str = "create-temporary-tree";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let (directory, creator) = (context.directory, context.credentials.clone());
        let (content, _writer) = match self.source {
            Some(source) => {
                let (tree, options, writer) = prepare_clone(context, source).await?;
                (TreeContent::Image(tree.into(), options), writer)
            }
            None => {
                context.check_access(directory, WRITE_ACCESS | EXECUTE_ACCESS).await?;
                let inode = NewInode::new(FileKind::Directory, 0o700, creator.uid, creator.gid);
                (TreeContent::EmptyDirectory(inode), None)
            }
        };
        let tree = TemporaryTree { directory, name: self.name, creator };
        let handle = context.client.get_trees().create_temporary_tree(tree, content).await?;
        context.adapter.keep_temporary_tree((context.token, context.kernel_id), handle);
        Ok(())
    }
}

/// Creates a clone that expiry passes skip while this channel is open, and that stays afterwards.
/// The reply is always true; commands of release 0.5.0 expect it.
#[derive(Serialize, Deserialize)]
pub struct CreateKeptTree {
    pub name: Name,
    pub source: CloneSource,
}

impl MountCommand for CreateKeptTree {
    type Reply = bool;
    const NAME: &'static str = "create-kept-tree";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<bool> {
        let (image, options, _writer) = prepare_clone(context, self.source).await?;
        let content = TreeContent::KeptImage(image.into(), options);
        let (directory, creator) = (context.directory, context.credentials.clone());
        let tree = TemporaryTree { directory, name: self.name, creator };
        let handle = context.client.get_trees().create_temporary_tree(tree, content).await?;
        context.adapter.renew_kept_tree(context.token, handle);
        Ok(true)
    }
}

/// Removes the tree of another channel at once. It runs on the tree's parent.
#[derive(Serialize, Deserialize)]
pub struct RemoveTemporaryTree(pub DirectoryToken);

impl MountCommand for RemoveTemporaryTree {
    type Reply = ();
    const NAME: &'static str = "remove-temporary-tree";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let handle = context.adapter.commands.temporary_trees.lock().remove(&self.0);
        let (_, handle) = handle.context("the channel has no temporary tree")?;
        explain_removal_error(context.client.get_trees().remove_temporary_tree(&handle).await)
    }
}

impl Adapter {
    pub(super) fn renew_kept_tree(
        self: &Arc<Self>,
        token: DirectoryToken,
        handle: TemporaryTreeHandle,
    ) {
        self.commands.set_kept_tree(token, handle.clone());
        let adapter = self.clone();
        self.client.get_runtime().spawn(async move {
            let trees = adapter.client.get_trees();
            let is_channel_open = || adapter.commands.find_directory(token).is_some();
            trees.renew_tree_while(&handle, is_channel_open).await;
            // After a failure, the timeout drops the record.
            drop(trees.forget_temporary_tree(&handle).await);
        });
    }

    pub(super) fn keep_temporary_tree(
        self: &Arc<Self>,
        (token, directory): (DirectoryToken, KernelId),
        handle: TemporaryTreeHandle,
    ) {
        self.commands.temporary_trees.lock().insert(token, (directory, handle.clone()));
        let adapter = self.clone();
        self.client.get_runtime().spawn(async move {
            let (Self { client, commands, .. }, root) = (&*adapter, handle.get_root());
            client
                .get_trees()
                .renew_tree_while(&handle, || commands.find_directory(token).is_some())
                .await;
            let is_abandoned = commands.temporary_trees.lock().remove(&token).is_some();
            if is_abandoned {
                if let Err(error) = client.get_trees().remove_temporary_tree(&handle).await {
                    tracing::warn!(%root, %error, "cannot remove a temporary tree");
                }
                adapter.coherence.invalidate_directory(directory);
            }
        });
    }
}
