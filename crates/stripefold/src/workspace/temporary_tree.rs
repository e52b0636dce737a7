//! A directory on a mount that cannot outlive this process, its mount or its machine.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stripefold_fuse::commands::{CommandChannel, CreateTemporaryTree, RemoveTemporaryTree};

use super::get_descriptor_path;

pub struct TemporaryTree {
    pub path: PathBuf,
    /// Closing it makes the mount remove the tree in the background.
    channel: CommandChannel,
}

impl TemporaryTree {
    /// A clone of `source`, or else an empty directory.
    pub fn create(path: &Path, source: Option<&Path>) -> Result<Self> {
        let source = source.map(CommandChannel::open_directory).transpose()?;
        let (channel, name) = CommandChannel::open_parent(path)?;
        let source_token = source.as_ref().map(CommandChannel::get_token);
        channel.run_command(&CreateTemporaryTree { name, source: source_token }, drop)?;
        Ok(Self { path: path.into(), channel })
    }

    pub fn remove_now(self) -> Result<()> {
        let command = RemoveTemporaryTree(self.channel.get_token());
        CommandChannel::open_directory(&get_descriptor_path(&self.channel))
            .and_then(|parent| parent.run_command(&command, drop))
            .with_context(|| format!("cannot remove {:?}", self.path))
    }
}
