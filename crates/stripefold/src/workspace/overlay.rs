//! An overlay of a snapshot that behaves like a clone.

use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::StatVfsMountFlags;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};
use stripefold_fuse::commands::{CommandChannel, InspectLayer, OpenSnapshot, ReleaseLayer};
use stripefold_protocol::Timestamp;

use super::get_descriptor_path;
use super::job::can_mount;
use super::publication::copy_attributes;

pub struct LowerDirectory {
    pub path: PathBuf,
    /// Keeps a view usable after the deletion of its snapshot.
    channel: CommandChannel,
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
        let view = channel.run_command(&OpenSnapshot { should_assign_owner: false }, drop)?;
        // A container can lack the mount of the read-only connection.
        let view = view.filter(|path| path.exists());
        Ok(Self { is_view: view.is_some(), path: view.unwrap_or(snapshot.into()), channel })
    }

    /// The files at a snapshot's ordinary path disappear after its deletion.
    pub fn check_not_deleted(&self) -> Result<()> {
        let result = self.path.metadata().map(drop);
        result.with_context(|| format!("snapshot {:?} was deleted or is unreachable", self.path))
    }

    /// Creates the directories `upper` and `work`. Fails if an overlay would differ from a clone.
    pub fn create_overlay(&self, upper: &Path, work: &Path) -> Result<Overlay> {
        ensure!(can_mount()?, "an overlay keeps hard links only with CAP_SYS_ADMIN");
        ensure!(self.is_view, "no snapshot connection serves it here");
        let newest_ctime = self.channel.reopen_directory()?.run_command(&InspectLayer, drop)?;
        let create_directory = |path| fs::create_dir(path).and_then(|()| File::open(path));
        let layers = [File::open(&self.path)?, create_directory(upper)?, create_directory(work)?];
        // The overlay's root has the attributes of the upper directory.
        copy_attributes(&layers[0], &layers[1])?;
        let mount = mount_layers(&layers).context("the kernel has refused an overlay")?;
        // The kernel silently omits the index if it cannot use the layers' file handles.
        ensure!(work.join("index").try_exists()?, "the kernel has refused an overlay's index");
        Ok(Overlay { mount, newest_ctime })
    }

    /// Lets the mount reuse the view for a later snapshot, unless another process keeps the overlay.
    pub fn close_overlay(self, mount: OwnedFd) -> Result<()> {
        // The root is never moved, so only the end of the file system sends an event.
        let instance = inotify::init(CreateFlags::CLOEXEC)?;
        inotify::add_watch(&instance, get_descriptor_path(&mount), WatchFlags::MOVE_SELF)?;
        drop(mount);
        if rustix::io::ioctl_fionread(&instance)? == 0 {
            return Ok(());
        }
        self.channel.reopen_directory()?.run_command(&ReleaseLayer, drop)
    }
}

/// `layers` are the lower, the upper and the work directory.
fn mount_layers(layers: &[File; 3]) -> rustix::io::Result<OwnedFd> {
    let context = mount::fsopen("overlay", FsOpenFlags::FSOPEN_CLOEXEC)?;
    for (key, layer) in ["lowerdir", "upperdir", "workdir"].into_iter().zip(layers) {
        mount::fsconfig_set_string(&context, key, get_descriptor_path(layer))?;
    }
    mount::fsconfig_set_string(&context, "source", "workspace")?;
    for key in ["xino", "redirect_dir", "index"] {
        mount::fsconfig_set_string(&context, key, "on")?;
    }
    // Otherwise the unmount would sync the whole local file system.
    mount::fsconfig_set_flag(&context, "volatile")?;
    mount::fsconfig_create(&context)?;
    let (lower_flags, mut flags) =
        (rustix::fs::fstatvfs(&layers[0])?.f_flag, MountAttrFlags::empty());
    flags.set(MountAttrFlags::MOUNT_ATTR_NOSUID, lower_flags.contains(StatVfsMountFlags::NOSUID));
    flags.set(MountAttrFlags::MOUNT_ATTR_NODEV, lower_flags.contains(StatVfsMountFlags::NODEV));
    flags.set(MountAttrFlags::MOUNT_ATTR_NOEXEC, lower_flags.contains(StatVfsMountFlags::NOEXEC));
    mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, flags)
}
