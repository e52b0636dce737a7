//! A directory on a mount that cannot outlive this process, its mount or its machine.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stripefold_fuse::commands::{CommandChannel, CreateTemporaryTree, RemoveTemporaryTree};

use crate::refusals::add_protected_path;
use crate::snapshot::TreeReference;

pub struct TemporaryTree {
    pub path: PathBuf,
    /// Closing it makes the mount remove the tree in the background.
    channel: CommandChannel,
}

impl TemporaryTree {
    /// A clone of `source`, or else an empty directory.
    pub fn create(path: &Path, source: Option<&TreeReference>) -> Result<Self> {
        let (source, _source_channel) = source.map(TreeReference::open_source).transpose()?.unzip();
        let (channel, name) = CommandChannel::open_parent(path)?;
        channel.run_command(&CreateTemporaryTree { name, source }, drop)?;
        Ok(Self { path: path.into(), channel })
    }

    pub fn remove_now(self) -> Result<()> {
        let command = RemoveTemporaryTree(self.channel.get_token());
        (self.channel.reopen_directory())
            .and_then(|parent| parent.run_command(&command, drop))
            .map_err(|error| add_protected_path(error, &self.path))
            .with_context(|| format!("cannot remove {:?}", self.path))
    }
}
