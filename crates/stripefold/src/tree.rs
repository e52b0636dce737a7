//! `stripefold tree`: commands that take a path on a mount and need no credentials.

use std::ffi::OsStr;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use nix::unistd::{Group, User};
use rustix::fs::{AtFlags, FileType};
use stripefold_fuse::commands::{
    ChangeOwnership, CloneTreeWithOptions, CommandChannel, EndSilentOwnership, ForceTreeRemoval,
    Progress, RemoveTree,
};
use stripefold_protocol::Name;
use stripefold_protocol::metadata::OwnershipChange;

use crate::copy::update_tree;
use crate::refusals::{add_protected_path, add_refused_path};
use crate::snapshot::{TreeReference, resolve_snapshot_path};
use crate::submounts::find_submount;

#[derive(clap::Subcommand)]
pub enum TreeCommand {
    /// Make an independent, writable copy of a snapshot or directory, without copying its data
    Clone {
        /// A directory, or SOURCE@NAME for the newest snapshot of SOURCE named NAME or NAME-VERSION
        source: PathBuf,
        /// A path that does not exist, or an empty directory
        target: PathBuf,
        /// Give all files this owner, by default with its primary group (root only)
        #[arg(long, value_name = "USER[:GROUP]", value_parser = parse_owner)]
        owner: Option<(u32, u32)>,
    },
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
        /// A path on a mount that does not exist, except with --update
        target: PathBuf,
        /// Copy only what differs from the directory SOURCE, one file at a time
        #[arg(long)]
        update: bool,
        /// Also remove what SOURCE does not have
        #[arg(long, requires = "update")]
        delete: bool,
        /// Compare the content of files, and not their size and mtime
        #[arg(long, requires = "update")]
        checksum: bool,
    },
    /// Remove a directory and all below it at once; its space returns in the background
    Remove {
        path: PathBuf,
        /// Ignore the modes of your own directories, as if `chmod -R u+rwx` had run first
        #[arg(long)]
        force: bool,
    },
    /// Show the bytes and inodes of a directory tree, with its largest children
    Usage(crate::usage::UsageArguments),
}

impl TreeCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Clone { source, target, owner } => run_clone(&source, &target, owner)
                .with_context(|| format!("cannot clone {source:?} to {target:?}")),
            Self::Own { path } => change_ownership(&path, OwnershipChange::Own),
            Self::Release { path } => change_ownership(&path, OwnershipChange::Release),
            Self::TakeOver { path } => {
                // The next command names the error.
                drop(end_silent_ownership(&path));
                change_ownership(&path, OwnershipChange::TakeOver)
            }
            Self::Import { source, target, update: true, delete, checksum } => {
                update_tree(&resolve_snapshot_path(&source)?, &target, delete, checksum)
                    .with_context(|| format!("cannot update {target:?} from {source:?}"))
            }
            Self::Import { source, target, .. } => TreeReference::use_newest(
                &source,
                || true,
                |source| crate::import::import_tree(source.get_visible_path()?, &target),
            ),
            Self::Remove { path, force } => remove_tree(&path, force),
            Self::Usage(arguments) => arguments.run(),
        }
    }
}

fn parse_owner(text: &str) -> Result<(u32, u32)> {
    let (user, group) = text.split_once(':').unwrap_or((text, ""));
    let uid = User::from_name(user)?.map(|user| user.uid.as_raw()).or(user.parse().ok());
    let uid = uid.with_context(|| format!("there is no user {user:?}"))?;
    let gid = match group {
        "" => (User::from_uid(uid.into())?.map(|user| user.gid.as_raw()))
            .with_context(|| format!("uid {uid} has no account; pass USER:GROUP")),
        _ => (Group::from_name(group)?.map(|group| group.gid.as_raw()).or(group.parse().ok()))
            .with_context(|| format!("there is no group {group:?}")),
    };
    Ok((uid, gid?))
}

fn run_clone(source: &Path, target: &Path, owner: Option<(u32, u32)>) -> Result<()> {
    TreeReference::use_newest(source, || true, |source| clone_to_target(source, target, owner))
}

fn clone_to_target(source: &TreeReference, target: &Path, owner: Option<(u32, u32)>) -> Result<()> {
    if !target.symlink_metadata().is_ok_and(|metadata| metadata.is_dir()) {
        return clone_reference(source, target, owner);
    }
    let channel = CommandChannel::open_directory(target)?;
    send_clone_command(source, (&channel, None), owner)?;
    if let Some((uid, gid)) = owner {
        std::os::unix::fs::fchown(&channel, Some(uid), Some(gid))?;
    }
    Ok(())
}

pub fn clone_tree(source: &Path, target: &Path) -> Result<()> {
    clone_reference(&source.into(), target, None)
}

/// `target` must not exist.
pub fn clone_reference(
    source: &TreeReference,
    target: &Path,
    owner: Option<(u32, u32)>,
) -> Result<()> {
    let (parent, name) = CommandChannel::open_parent(target)?;
    send_clone_command(source, (&parent, Some(name)), owner)
}

fn send_clone_command(
    reference: &TreeReference,
    (channel, name): (&CommandChannel, Option<Name>),
    owner: Option<(u32, u32)>,
) -> Result<()> {
    let (source, _source_channel) = reference.open_source()?;
    let report_progress = create_progress_reporter("files");
    let result =
        channel.run_command(&CloneTreeWithOptions { source, name, owner }, report_progress);
    result.map_err(|error| add_refused_path(error, &reference.path))
}

fn end_silent_ownership(path: &Path) -> Result<()> {
    rustix::fs::access(path, rustix::fs::Access::WRITE_OK)?;
    CommandChannel::open_directory(path)?.run_command(&EndSilentOwnership, drop)
}

pub(crate) fn change_ownership(path: &Path, change: OwnershipChange) -> Result<()> {
    let result = CommandChannel::open_directory(path)?.run_command(&ChangeOwnership(change), drop);
    result.with_context(|| format!("cannot change the ownership of {path:?}"))
}

pub fn remove_tree(path: &Path, is_forced: bool) -> Result<()> {
    let (channel, name) = CommandChannel::open_parent(path)?;
    if path.as_os_str().as_bytes().ends_with(b"/") {
        let status = rustix::fs::statat(&channel, name.as_bytes(), AtFlags::SYMLINK_NOFOLLOW);
        if status.is_ok_and(|status| !FileType::from_raw_mode(status.st_mode).is_dir()) {
            return Err(rustix::io::Errno::NOTDIR).context(format!("cannot remove {path:?}"));
        }
    }
    let submount = find_submount(channel.as_fd(), OsStr::from_bytes(name.as_bytes()).as_ref())
        .with_context(|| format!("cannot list the mounts in {path:?}"))?;
    if let Some(mountpoint) = submount {
        return Err(rustix::io::Errno::BUSY).context(format!(
            "cannot remove {path:?}: nothing was removed, because {mountpoint:?} is a mount point"
        ));
    }
    let spinner = ProgressBar::new_spinner().with_message("checking permissions");
    let result = match is_forced {
        true => (channel.run_command(&ForceTreeRemoval(name), |_| spinner.tick()))
            .map_err(|error| add_protected_path(error, path)),
        false => (channel.run_command(&RemoveTree(name), |_| spinner.tick()))
            .map_err(|error| add_refused_path(error, path)),
    };
    result.with_context(|| format!("cannot remove {path:?}"))
}

/// Draws a count of bytes on a terminal. `length` is their total, if that is known.
pub fn create_transfer_progress(length: Option<u64>) -> ProgressBar {
    let template = match length {
        Some(_) => "{wide_bar} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} remaining",
        None => "{spinner} {bytes}, {bytes_per_sec}, {elapsed} {msg}",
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
