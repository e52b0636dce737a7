//! An overlay that root mounts for a user without privileges.
//!
//! overlayfs checks the user's permissions, and then acts on its layers with those of the mounter. So the
//! user must reach the layers only through the overlay: they are in a directory that only root can search.

use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, chown};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use rustix::fs::{Gid, Mode, OFlags, ResolveFlags, StatVfsMountFlags, Uid};
use rustix::mount::MountAttrFlags;
use rustix::process::{DumpableBehavior, dumpable_behavior, set_dumpable_behavior};
use rustix::thread::{self, CapabilitySet};
use stripefold_protocol::UserCredentials;

use super::{get_descriptor_path, mount_overlay};

/// Root's directory in the workspace. The user can remove it once it is empty.
pub const LAYERS_NAME: &str = "layers";
/// ext4, XFS, Btrfs, F2FS, ZFS and tmpfs. On FUSE or NFS, the user's server could change the layers.
const LOCAL_FILE_SYSTEM_TYPES: [u32; 6] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0x2fc1_2fc1, 0x0102_1994];
/// overlayfs needs them for its attributes, its file handles and its copies.
const MOUNTER_CAPABILITIES: CapabilitySet = CapabilitySet::SYS_ADMIN
    .union(CapabilitySet::DAC_READ_SEARCH)
    .union(CapabilitySet::DAC_OVERRIDE)
    .union(CapabilitySet::CHOWN)
    .union(CapabilitySet::FOWNER)
    .union(CapabilitySet::FSETID);

/// The directory in [`LAYERS_NAME`]. Its name proves that this code has created it for `uid`.
fn format_user_name(uid: u32) -> String {
    format!("stripefold-layers-{uid}")
}

fn check_workspace(workspace: &File, uid: u32) -> Result<()> {
    let file_system_type = rustix::fs::fstatfs(workspace)?.f_type as u32;
    ensure!(
        LOCAL_FILE_SYSTEM_TYPES.contains(&file_system_type),
        "the workspace is not on ext4, XFS, Btrfs, F2FS, ZFS or tmpfs"
    );
    let metadata = workspace.metadata()?;
    ensure!(
        metadata.is_dir() && metadata.uid() == uid,
        "the workspace is no directory of uid {uid}"
    );
    Ok(())
}

/// The user can have replaced the name.
fn open_layers(workspace: &File) -> Result<File> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let resolve_flags = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    let layers = rustix::fs::openat2(workspace, LAYERS_NAME, flags, Mode::empty(), resolve_flags)?;
    let status = rustix::fs::fstat(&layers)?;
    ensure!(
        status.st_uid == 0 && status.st_mode & 0o077 == 0,
        "{LAYERS_NAME:?} is not private to root"
    );
    Ok(layers.into())
}

/// Runs `action` in a thread with the ids of `user`, so that the overlay's writes count towards that
/// user's disk quota and cannot use the blocks that are reserved for root.
fn run_as_mounter<T: Send>(
    user: &UserCredentials,
    action: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    // A thread's change of ids disables the core dumps of the whole process.
    static DUMPABLE_BEHAVIOR: LazyLock<rustix::io::Result<DumpableBehavior>> =
        LazyLock::new(dumpable_behavior);
    let behavior = (*DUMPABLE_BEHAVIOR)?;
    let run_action = || {
        thread::set_thread_groups(&[])?;
        thread::set_thread_res_gid(None, Gid::from_raw(user.gid), None)?;
        thread::set_thread_res_uid(None, Uid::from_raw(user.uid), None)?;
        let sets = thread::capabilities(None)?;
        let sets = thread::CapabilitySets { effective: MOUNTER_CAPABILITIES, ..sets };
        thread::set_capabilities(None, sets).context("the mount lacks a capability")?;
        action()
    };
    let result = std::thread::scope(|scope| scope.spawn(run_action).join());
    _ = set_dumpable_behavior(behavior);
    result.expect("the mounter does not panic")
}

/// `lower` must have no device node, and only files of `user`. Blocks.
pub fn mount_private_overlay(
    lower: &File,
    workspace: &File,
    user: &UserCredentials,
) -> Result<OwnedFd> {
    check_workspace(workspace, user.uid)?;
    rustix::fs::mkdirat(workspace, LAYERS_NAME, Mode::RWXU)?;
    let layers = open_layers(workspace)?;
    let layers_path = get_descriptor_path(&layers);
    ensure!(fs::read_dir(&layers_path)?.next().is_none(), "{LAYERS_NAME:?} is not empty");
    let parent = layers_path.join(format_user_name(user.uid));
    fs::create_dir(&parent)?;
    // It can have inherited the setgid bit.
    chown(&parent, None, Some(user.gid))?;
    let mut flags = MountAttrFlags::MOUNT_ATTR_NOSUID | MountAttrFlags::MOUNT_ATTR_NODEV;
    let is_noexec = rustix::fs::fstatvfs(workspace)?.f_flag.contains(StatVfsMountFlags::NOEXEC);
    flags.set(MountAttrFlags::MOUNT_ATTR_NOEXEC, is_noexec);
    run_as_mounter(user, || mount_overlay(lower, &parent, flags))
}

/// Empties the directory that [`mount_private_overlay`] has created for `uid`. Blocks.
pub fn remove_private_layers(workspace: &File, uid: u32) -> Result<()> {
    check_workspace(workspace, uid)?;
    let layers = open_layers(workspace)?;
    // `fs::remove_dir_all` is recursive, so a deep tree would overflow the stack of the mount.
    let status = Command::new("rm")
        .args(["-rf", "--one-file-system", &format_user_name(uid)])
        .current_dir(get_descriptor_path(&layers))
        .stderr(Stdio::null())
        .status();
    ensure!(status?.success(), "the mount cannot remove the files in {LAYERS_NAME:?}");
    Ok(())
}
