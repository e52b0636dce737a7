//! An overlay of a snapshot that behaves like a clone.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::mount::MountAttrFlags;
use stripefold_fuse::commands::{
    CommandChannel, InspectLayer, MountOverlay, OpenSnapshot, ReleaseLayer, RemoveOverlayLayers,
};
use stripefold_fuse::overlays::{LAYERS_NAME, lend_directory, mount_overlay};
use stripefold_protocol::Timestamp;

use super::get_descriptor_path;
use super::job::can_mount;
use super::publication::copy_attributes;

pub struct LowerDirectory {
    pub path: PathBuf,
    /// Keeps a view usable after the deletion of its snapshot.
    pub channel: CommandChannel,
    is_view: bool,
}

pub struct Overlay {
    /// It is not attached anywhere yet.
    pub mount: OwnedFd,
    pub newest_ctime: Timestamp,
}

impl LowerDirectory {
    pub fn open(snapshot: &Path) -> Result<Self> {
        let channel = CommandChannel::open_directory(snapshot)?;
        let view =
            channel.run_command(&OpenSnapshot { should_assign_owner: !can_mount()? }, drop)?;
        // A container can lack the mount of the read-only connection.
        let view = view.filter(|path| path.exists());
        Ok(Self { is_view: view.is_some(), path: view.unwrap_or(snapshot.into()), channel })
    }

    /// The files at a snapshot's ordinary path disappear after its deletion.
    pub fn check_not_deleted(&self) -> Result<()> {
        let result = self.path.metadata().map(drop);
        result.with_context(|| format!("snapshot {:?} was deleted or is unreachable", self.path))
    }

    /// Creates the other layers in `workspace`. Fails if an overlay would differ from a clone.
    pub fn create_overlay(&self, workspace: &File) -> Result<Overlay> {
        ensure!(self.is_view, "no snapshot connection serves it here");
        let (channel, lower) = (self.channel.reopen_directory()?, File::open(&self.path)?);
        let (newest_ctime, mount) = if can_mount()? {
            let newest_ctime = channel.run_command(&InspectLayer, drop)?;
            let parent = get_descriptor_path(workspace);
            (newest_ctime, mount_overlay(&lower, &parent, MountAttrFlags::empty())?)
        } else {
            let run_command = |socket| channel.run_command(&MountOverlay(socket), drop);
            let (newest_ctime, mount) = lend_directory(workspace, run_command)?;
            (newest_ctime, mount.context("the mount has sent no overlay")?)
        };
        // The overlay's root has the attributes of the upper directory.
        let root = File::open(get_descriptor_path(&mount))?;
        fchown(&root, None, Some(lower.metadata()?.gid()))?;
        copy_attributes(&lower, &root)?;
        Ok(Overlay { mount, newest_ctime })
    }

    /// Lets the mount reuse the view for a later snapshot, unless another process keeps the overlay.
    pub fn close_overlay(&self, mount: OwnedFd) -> Result<()> {
        // The root is never moved, so only the end of the file system sends an event.
        let instance = inotify::init(CreateFlags::CLOEXEC)?;
        inotify::add_watch(&instance, get_descriptor_path(&mount), WatchFlags::MOVE_SELF)?;
        drop(mount);
        if rustix::io::ioctl_fionread(&instance)? == 0 {
            return Ok(());
        }
        self.channel.reopen_directory()?.run_command(&ReleaseLayer, drop)
    }

    /// Removes the layers that any mount has created in `workspace` for this user, if there are any.
    pub fn remove_private_layers(&self, workspace: &Path) -> Result<()> {
        let path = workspace.join(LAYERS_NAME);
        match fs::remove_dir(&path) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {}
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            result => return Ok(result?),
        }
        let channel = self.channel.reopen_directory()?;
        let run_command = |socket| channel.run_command(&RemoveOverlayLayers(socket), drop);
        lend_directory(&File::open(workspace)?, run_command)?;
        Ok(fs::remove_dir(path)?)
    }
}
