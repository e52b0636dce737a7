//! A directory on a mount that cannot outlive this process, its mount or its machine.

use std::fs::{self, Permissions};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, Mode, OFlags, RenameFlags, ResolveFlags};
use stripefold_fuse::commands::{
    CommandChannel, CreateTemporaryTree, ForceTreeRemoval, RemoveTemporaryTree,
};
use stripefold_protocol::Name;
use stripefold_protocol::metadata::{WORKSPACE_PREFIX, format_staging_name, is_staging_name};

use super::get_descriptor_path;
use crate::refusals::{add_protected_path, is_removal_refused};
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
        self.remove_tree().with_context(|| format!("cannot remove {:?}", self.path))
    }

    fn remove_tree(&self) -> Result<()> {
        let command = RemoveTemporaryTree(self.channel.get_token());
        let result = self.channel.reopen_directory()?.run_command(&command, drop);
        result.map_err(|error| add_protected_path(error, &self.path))
    }

    /// Like [`Self::remove_now`]. If another user's directory prevents that, it frees the tree's name
    /// and removes all else, as `mv` and `rm -rf` would. `root` is the tree's directory.
    pub fn remove_or_rename(self, root: impl AsFd) -> Result<()> {
        let result = self.remove_tree();
        let name = Name::new(self.path.file_name().unwrap_or_default().as_bytes())?;
        if !result.as_ref().is_err_and(is_removal_refused) || is_staging_name(&name) {
            return result.with_context(|| format!("cannot remove {:?}", self.path));
        }
        let context = match self.rename_remainder(&name, root) {
            Ok(path) => format!("cannot remove all of {:?}; the rest is in {path:?}", self.path),
            Err(error) => format!("cannot remove or rename {:?} ({error:#})", self.path),
        };
        result.context(context)
    }

    /// Snapshots omit a private directory with the new name, so it refuses none.
    fn rename_remainder(&self, name: &Name, root: impl AsFd) -> Result<PathBuf> {
        let (parent, new_name) =
            (&self.channel, format_staging_name(WORKSPACE_PREFIX, rand::random()));
        // Another job can take the name at any time, so nothing slow may separate this check from the rename.
        let root_inode = rustix::fs::fstat(&root)?.st_ino;
        let entry = rustix::fs::statat(parent, name.as_bytes(), AtFlags::SYMLINK_NOFOLLOW)?;
        ensure!(entry.st_ino == root_inode, "the workspace was moved or replaced");
        let rename_result = rustix::fs::renameat_with(
            parent,
            name.as_bytes(),
            parent,
            &new_name,
            RenameFlags::NOREPLACE,
        );
        rustix::fs::fchmod(&root, Mode::RWXU)?;
        remove_permitted_entries(&get_descriptor_path(&root))?;
        rename_result?;
        rustix::fs::fsync(parent)?;
        Ok(self.path.with_file_name(new_name))
    }
}

/// Descends only into the entries that cannot be removed as a whole, and through no symlink or mount.
fn remove_permitted_entries(directory: &Path) -> Result<()> {
    let channel = CommandChannel::open_directory(directory)?;
    for entry in fs::read_dir(directory)?.collect::<std::io::Result<Vec<_>>>()? {
        let name = entry.file_name();
        let command = ForceTreeRemoval(Name::new(name.as_bytes())?);
        if channel.reopen_directory()?.run_command(&command, drop).is_ok() {
            continue;
        }
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let resolution = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
        let child = rustix::fs::openat2(&channel, &name, flags, Mode::empty(), resolution);
        // Only the owner can change the mode, so another user's directory stays as it is.
        if let Ok(path) = child.as_ref().map(get_descriptor_path)
            && fs::set_permissions(&path, Permissions::from_mode(0o700)).is_ok()
        {
            remove_permitted_entries(&path)?;
        }
    }
    Ok(())
}
