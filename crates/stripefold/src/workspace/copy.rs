//! A copy of a snapshot on a local disk, with the attributes that a clone would have.

use std::fs::{self, Metadata, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, anyhow, bail};
use rustix::io::Errno;
use stripefold_protocol::Timestamp;
use walkdir::WalkDir;

use super::job::can_mount;
use super::processes::{Supervisor, execute_command};
use crate::copy::reading::is_portable_xattr;
use crate::import::to_timestamp;

const SETID_BITS: u32 = 0o6000;

/// The context of each failure after which a clone can still serve the job.
#[derive(Debug)]
pub struct InexactCopy;

impl std::fmt::Display for InexactCopy {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the local file system cannot hold an exact copy")
    }
}

/// Returns the newest ctime in `snapshot`.
pub fn copy_snapshot(supervisor: &Supervisor, snapshot: &Path, target: &Path) -> Result<Timestamp> {
    // For uid 0, `cp` fails at an owner that the user namespace does not map.
    let is_namespace_root = rustix::process::geteuid().is_root()
        && fs::read_to_string("/proc/self/uid_map").is_ok_and(|map| !map.contains("4294967295"));
    let mut command = Command::new("cp");
    command.arg("-aT").args(is_namespace_root.then_some("--no-preserve=ownership"));
    command.args([snapshot, target]);
    let status = supervisor.run_child(|| Ok(execute_command(&mut command)))?;
    let failure = || anyhow!("{command:?} ended with status {status}");
    match status {
        0 => complete_attributes(snapshot, target, is_namespace_root).context(InexactCopy),
        1 => Err(failure().context(InexactCopy)),
        _ => Err(failure()),
    }
}

/// Returns the newest ctime in `snapshot`.
fn complete_attributes(
    snapshot: &Path,
    target: &Path,
    is_namespace_root: bool,
) -> Result<Timestamp> {
    // Without CAP_SYS_ADMIN a clone keeps no other namespace either.
    let xattr_prefix: &[u8] = if can_mount()? && !is_namespace_root { b"" } else { b"user." };
    WalkDir::new(snapshot).into_iter().try_fold(Timestamp(0), |newest, entry| {
        let entry = entry?;
        let (metadata, copy) =
            (entry.metadata()?, target.join(entry.path().strip_prefix(snapshot)?));
        if is_namespace_root && get_owner(&copy.symlink_metadata()?) != get_owner(&metadata) {
            // The copy of an unmapped owner's file stays the caller's.
            _ = lchown(&copy, Some(metadata.uid()), Some(metadata.gid()));
        }
        let result =
            restore_mode(&metadata, &copy).and(check_xattrs(entry.path(), &copy, xattr_prefix));
        result.with_context(|| format!("cannot copy the attributes of {:?}", entry.path()))?;
        Ok(newest.max(to_timestamp(metadata.ctime(), metadata.ctime_nsec())))
    })
}

fn get_owner(metadata: &Metadata) -> (u32, u32) {
    (metadata.uid(), metadata.gid())
}

/// `cp` clears the setgid and sticky bits of a directory whose owner it cannot keep.
fn restore_mode(source: &Metadata, copy: &Path) -> Result<()> {
    let metadata = copy.symlink_metadata()?;
    let keeps_setid_bits = source.is_dir() || get_owner(source) == get_owner(&metadata);
    let mode = if keeps_setid_bits { source.mode() } else { source.mode() & !SETID_BITS };
    if metadata.mode() != mode && !source.is_symlink() {
        fs::set_permissions(copy, Permissions::from_mode(mode))?;
    }
    Ok(())
}

/// `cp -a` ignores a failure to set an extended attribute.
fn check_xattrs(source: &Path, copy: &Path, prefix: &[u8]) -> Result<()> {
    let names = list_xattrs(source, prefix)?;
    let copied_names = if names.is_empty() { Vec::new() } else { list_xattrs(copy, prefix)? };
    if let Some(name) = names.iter().find(|name| !copied_names.contains(name)) {
        bail!("cannot store {}", name.escape_ascii());
    }
    Ok(())
}

fn list_xattrs(path: &Path, prefix: &[u8]) -> Result<Vec<Vec<u8>>> {
    let mut buffer = match rustix::fs::llistxattr_query(path) {
        Ok(0) | Err(Errno::NOTSUP) => return Ok(Vec::new()),
        length => vec![0; length?],
    };
    let length = rustix::fs::llistxattr(path, &mut buffer[..])?;
    let names = buffer[..length].split(|byte| *byte == 0);
    Ok(names
        .filter(|name| name.starts_with(prefix) && is_portable_xattr(name))
        .map(<[u8]>::to_vec)
        .collect())
}
