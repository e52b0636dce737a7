//! The default workspace: a clone that this mount owns.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use stripefold_fuse::commands::{CommandChannel, CommitWatchedTree, CreateKeptTree, WatchWrites};
use stripefold_protocol::metadata::OwnershipChange;

use super::Workspace;
use super::temporary_tree::TemporaryTree;
use crate::refusals::add_refused_path;
use crate::snapshot::TreeReference;
use crate::tree::{change_ownership, clone_reference};

pub struct DurableWorkspace {
    path: PathBuf,
    root: File,
    root_inode: u64,
    /// Has run [`WatchWrites`] on the root.
    watch: CommandChannel,
    /// `None` if the workspace is kept.
    temporary_tree: Option<TemporaryTree>,
    /// Has run [`CreateKeptTree`]. Expiry passes skip the workspace while it is open.
    _kept_tree: Option<CommandChannel>,
}

impl DurableWorkspace {
    pub fn create(snapshot: &TreeReference, path: &Path, is_kept: bool) -> Result<Self> {
        if !is_kept {
            return Self::open_clone(path, Some(TemporaryTree::create(path, Some(snapshot))?));
        }
        let (source, _source_channel) = snapshot.open_source()?;
        let (channel, name) = CommandChannel::open_parent(path)?;
        let reply = channel.run_command(&CreateKeptTree { name, source }, drop);
        reply.map_err(|error| add_refused_path(error, &snapshot.path))?;
        Ok(Self { _kept_tree: Some(channel), ..Self::open_clone(path, None)? })
    }

    /// The clone is in the temporary directory `parent`, which other users cannot search.
    pub fn create_private(snapshot: &TreeReference, parent: &Path) -> Result<Self> {
        let (temporary_tree, path) = (TemporaryTree::create(parent, None)?, parent.join("files"));
        clone_reference(snapshot, &path, None)?;
        Self::open_clone(&path, Some(temporary_tree))
    }

    fn open_clone(path: &Path, temporary_tree: Option<TemporaryTree>) -> Result<Self> {
        // It only saves round trips, and is refused below a tree that another mount owns.
        drop(change_ownership(path, OwnershipChange::Own));
        let (root, watch) = (File::open(path)?, CommandChannel::open_directory(path)?);
        watch.run_command(&WatchWrites, drop)?;
        let root_inode = root.metadata()?.ino();
        Ok(Self { path: path.into(), root, root_inode, watch, temporary_tree, _kept_tree: None })
    }
}

impl Workspace for DurableWorkspace {
    fn mount_at(&self, mountpoint: &Path) -> Result<()> {
        Ok(rustix::mount::mount_bind(&self.path, mountpoint)?)
    }

    fn open_channel(&self) -> Result<CommandChannel> {
        self.watch.reopen_directory()
    }

    fn check_not_removed(&self) -> Result<()> {
        let message = format!("workspace {:?} was removed or is unreachable", self.path);
        let metadata = self.path.metadata().context(message.clone())?;
        ensure!(metadata.ino() == self.root_inode, message);
        Ok(())
    }

    fn commit_changes(&self) -> Result<()> {
        // The job can have made the root unreadable.
        let parent = CommandChannel::open_parent(&self.path);
        let command = CommitWatchedTree(self.watch.get_token());
        parent
            .and_then(|(parent, _)| parent.run_command(&command, drop))
            .with_context(|| format!("cannot save all that the job wrote in {:?}", self.path))
    }

    fn release_resources(self: Box<Self>) -> Result<()> {
        if let Some(tree) = self.temporary_tree {
            return tree.remove_or_rename(&self.root);
        }
        drop(change_ownership(&self.path, OwnershipChange::Release));
        self.root.sync_all().with_context(|| format!("cannot save workspace {:?}", self.path))
    }
}
