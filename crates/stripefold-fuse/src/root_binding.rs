//! Puts an ordinary inode at the mountpoint, with a bind mount.
//!
//! The kernel makes the FUSE root before INIT has enabled ACLs, and so never caches its ACL. Each path
//! walk through it by a user who does not own it would cost a GETXATTR.

use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{AtFlags, CWD, StatxFlags};
use rustix::mount::UnmountFlags;

use crate::connection::FUSE_HELPER_NAMES;
use crate::wire::INodeNo;

/// The mounted directory, to which any name in the FUSE root then refers. No inode has number 0.
pub const BOUND_ROOT_NODE: INodeNo = INodeNo(1 << 48);

/// Holds the FUSE root until the bind mount exists.
pub struct TemporaryMountpoint(pub PathBuf);

impl TemporaryMountpoint {
    pub fn create_directory() -> io::Result<Self> {
        // A `TempDir` would delete the files of a mount that is still attached.
        Ok(Self(tempfile::TempDir::with_prefix("stripefold-mount-")?.keep()))
    }

    /// Call once requests are served.
    pub fn bind_root(&self, mountpoint: &Path) -> io::Result<RootBinding> {
        let (mountpoint, device) = (mountpoint.canonicalize()?, read_device(&self.0)?);
        rustix::mount::mount_bind(self.0.join("root"), &mountpoint)?;
        Ok(RootBinding { mountpoint, device })
    }
}

impl Drop for TemporaryMountpoint {
    fn drop(&mut self) {
        while rustix::mount::unmount(&self.0, UnmountFlags::DETACH).is_ok() {}
        if let Err(error) = std::fs::remove_dir(&self.0) {
            tracing::warn!(path = ?self.0, %error, "cannot remove the temporary mountpoint");
        }
    }
}

/// Where a mount is attached.
#[derive(Clone)]
pub struct RootBinding {
    pub mountpoint: PathBuf,
    pub device: (u32, u32),
}

impl RootBinding {
    /// Leaves a mount alone that has replaced this one.
    pub fn detach_mount(self) -> io::Result<()> {
        if read_device(&self.mountpoint).ok() != Some(self.device) {
            return Ok(());
        }
        detach_path(&self.mountpoint)
    }
}

pub fn detach_path(mountpoint: &Path) -> io::Result<()> {
    let result = rustix::mount::unmount(mountpoint, UnmountFlags::DETACH);
    let run_helper = |name: &&str| {
        let status = Command::new(name).arg("-uz").arg(mountpoint).status();
        status.is_ok_and(|status| status.success())
    };
    if result == Err(rustix::io::Errno::PERM) && FUSE_HELPER_NAMES.iter().any(run_helper) {
        return Ok(());
    }
    Ok(result?)
}

/// The major and minor number of the file system at `path`. Sends no FUSE request.
pub fn read_device(path: &Path) -> io::Result<(u32, u32)> {
    let status = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok((status.stx_dev_major, status.stx_dev_minor))
}
