//! `stripefold tree`: commands that take a path on a mount and need no credentials.

use std::ffi::OsStr;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use stripefold_fuse::commands::{ChangeOwnership, CloneTree, CommandChannel, Progress, RemoveTree};
use stripefold_protocol::metadata::OwnershipChange;

use crate::submounts::find_submount;

#[derive(clap::Subcommand)]
pub enum TreeCommand {
    /// Make an independent, writable copy of a snapshot or directory, without copying its data
    Clone { source: PathBuf, target: PathBuf },
    /// Declare a directory as this mount's workspace, where creates and renames do not wait
    Own { path: PathBuf },
    /// End this mount's ownership of a directory
    Release { path: PathBuf },
    /// Own a directory in place of another mount, without waiting for the end of that mount's session
    TakeOver { path: PathBuf },
    /// Create a tree on a mount at once, from local files or a tar archive
    Import {
        /// A directory, a tar file, or - for a tar stream; gzip, xz and zstd are decompressed
        source: PathBuf,
        /// A path on a mount that does not exist
        target: PathBuf,
    },
    /// Remove a directory and all below it at once; its space returns in the background
    Remove { path: PathBuf },
    /// Show the bytes and inodes of a directory tree, with its largest children
    Usage(crate::usage::UsageArguments),
}

impl TreeCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Clone { source, target } => clone_tree(&source, &target)
                .with_context(|| format!("cannot clone {source:?} to {target:?}")),
            Self::Own { path } => change_ownership(&path, OwnershipChange::Own),
            Self::Release { path } => change_ownership(&path, OwnershipChange::Release),
            Self::TakeOver { path } => change_ownership(&path, OwnershipChange::TakeOver),
            Self::Import { source, target } => crate::import::import_tree(&source, &target),
            Self::Remove { path } => remove_tree(&path),
            Self::Usage(arguments) => arguments.run(),
        }
    }
}

pub fn clone_tree(source: &Path, target: &Path) -> Result<()> {
    let source = CommandChannel::open_directory(source)?;
    let (parent, name) = CommandChannel::open_parent(target)?;
    let command = CloneTree { source: source.get_token(), name };
    parent.run_command(&command, create_progress_reporter("files"))
}

pub(crate) fn change_ownership(path: &Path, change: OwnershipChange) -> Result<()> {
    let result = CommandChannel::open_directory(path)?.run_command(&ChangeOwnership(change), drop);
    result.with_context(|| format!("cannot change the ownership of {path:?}"))
}

pub fn remove_tree(path: &Path) -> Result<()> {
    let (channel, name) = CommandChannel::open_parent(path)?;
    let submount = find_submount(channel.as_fd(), OsStr::from_bytes(name.as_bytes()).as_ref())
        .with_context(|| format!("cannot list the mounts in {path:?}"))?;
    if let Some(mountpoint) = submount {
        return Err(rustix::io::Errno::BUSY).context(format!(
            "cannot remove {path:?}: nothing was removed, because {mountpoint:?} is a mount point"
        ));
    }
    let spinner = ProgressBar::new_spinner().with_message("checking permissions");
    let result = channel.run_command(&RemoveTree(name), |_| spinner.tick());
    result.with_context(|| format!("cannot remove {path:?}"))
}

/// Draws a count of bytes on a terminal. `length` is their total, if that is known.
pub fn create_transfer_progress(length: Option<u64>) -> ProgressBar {
    let template = match length {
        Some(_) => "{wide_bar} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} remaining",
        None => "{spinner} {bytes}, {bytes_per_sec}, {elapsed}",
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    length.map_or_else(ProgressBar::no_length, ProgressBar::new).with_style(style)
}

/// Draws a command's progress on a terminal from its first report on, until it is dropped.
pub fn create_progress_reporter(unit: &'static str) -> impl FnMut(Progress) {
    let bar = ProgressBar::no_length().with_message(unit).with_finish(ProgressFinish::AndClear);
    move |Progress { completed_count, total_count }| {
        let template = match total_count {
            Some(_) => "{wide_bar} {human_pos}/{human_len} {msg}, {eta} remaining",
            None => "{spinner} {human_pos} {msg}, {elapsed}",
        };
        bar.set_style(ProgressStyle::with_template(template).expect("the template is valid"));
        bar.update(|state| {
            state.set_pos(completed_count);
            state.set_len(total_count.unwrap_or(u64::MAX));
        });
    }
}
