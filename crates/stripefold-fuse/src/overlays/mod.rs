//! The overlays of `workspace run --local-writes`. See docs/design/snapshot-connections.md.

mod private_layers;
mod socket;

use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::StatVfsMountFlags;
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};

pub use self::private_layers::LAYERS_NAME;
pub(crate) use self::private_layers::{mount_private_overlay, remove_private_layers};
pub(crate) use self::socket::serve_directory;
pub use self::socket::{SocketName, lend_directory};

/// The names of an overlay's directories.
pub const UPPER_NAME: &str = "files";
pub const WORK_NAME: &str = "overlay";

pub fn get_descriptor_path(descriptor: impl AsFd) -> PathBuf {
    format!("/proc/self/fd/{}", descriptor.as_fd().as_raw_fd()).into()
}

/// Creates the upper and the work directory in `parent`, and returns a mount that is not attached
/// anywhere. It has `flags` and the restrictions of `lower`.
pub fn mount_overlay(lower: &File, parent: &Path, mut flags: MountAttrFlags) -> Result<OwnedFd> {
    let create_directory = |name| {
        let path = parent.join(name);
        fs::create_dir(&path).and_then(|()| File::open(path))
    };
    let (upper, work) = (create_directory(UPPER_NAME)?, create_directory(WORK_NAME)?);
    let lower_flags = rustix::fs::fstatvfs(lower)?.f_flag;
    for (lower_flag, flag) in [
        (StatVfsMountFlags::NOSUID, MountAttrFlags::MOUNT_ATTR_NOSUID),
        (StatVfsMountFlags::NODEV, MountAttrFlags::MOUNT_ATTR_NODEV),
        (StatVfsMountFlags::NOEXEC, MountAttrFlags::MOUNT_ATTR_NOEXEC),
    ] {
        flags.extend(lower_flags.contains(lower_flag).then_some(flag));
    }
    let mount = mount_layers([lower, &upper, &work], flags);
    let mount = mount.context("the kernel has refused an overlay")?;
    // The kernel silently omits the index if it cannot use the layers' file handles.
    let has_index = parent.join(WORK_NAME).join("index").try_exists()?;
    ensure!(has_index, "the kernel has refused an overlay's index");
    Ok(mount)
}

/// `layers` are the lower, the upper and the work directory.
fn mount_layers(layers: [&File; 3], flags: MountAttrFlags) -> rustix::io::Result<OwnedFd> {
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
    mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, flags)
}
