//! Finds the mounts that cover a part of a directory tree.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, StatxFlags, statx};

/// A line of `mountinfo`.
struct MountEntry {
    parent_id: u64,
    device: Vec<u8>,
    root: PathBuf,
    mountpoint: PathBuf,
}

impl MountEntry {
    /// The device of `path` and its path in that file system, which all bind mounts share.
    fn resolve_path(&self, path: &Path) -> Option<(&[u8], PathBuf)> {
        Some((&self.device, self.root.join(path.strip_prefix(&self.mountpoint).ok()?)))
    }
}

/// Each backslash precedes three octal digits.
fn unescape_path(field: &[u8]) -> Option<PathBuf> {
    let mut parts = field.split(|byte| *byte == b'\\');
    let mut bytes = parts.next()?.to_vec();
    for part in parts {
        let (digits, suffix) = part.split_at_checked(3)?;
        bytes.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        bytes.extend(suffix);
    }
    Some(OsString::from_vec(bytes).into())
}

fn parse_entry(line: &[u8]) -> Option<(u64, MountEntry)> {
    let mut fields = line.split(|byte| *byte == b' ');
    let mut parse_id = || str::from_utf8(fields.next()?).ok()?.parse().ok();
    let (id, parent_id, device) = (parse_id()?, parse_id()?, fields.next()?.to_vec());
    let (root, mountpoint) = (unescape_path(fields.next()?)?, unescape_path(fields.next()?)?);
    Some((id, MountEntry { parent_id, device, root, mountpoint }))
}

/// A mount point of this process's namespace that is at or below `name` in `directory`.
pub fn find_submount(directory: BorrowedFd, name: &Path) -> Result<Option<PathBuf>> {
    let table =
        std::fs::read("/proc/self/mountinfo").context("cannot read /proc/self/mountinfo")?;
    let mounts: BTreeMap<_, _> =
        table.split(|byte| *byte == b'\n').filter_map(parse_entry).collect();
    let path = std::fs::read_link(format!("/proc/self/fd/{}", directory.as_raw_fd()))?.join(name);
    let mount_id = statx(directory, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID)?.stx_mnt_id;
    let resolve_path = |id, path: &Path| mounts.get(&id)?.resolve_path(path);
    let tree = resolve_path(mount_id, &path);
    let is_in_tree = |mount: &&MountEntry| {
        match resolve_path(mount.parent_id, &mount.mountpoint).zip(tree.as_ref()) {
            Some((covered, tree)) if covered.0 == tree.0 => covered.1.starts_with(&tree.1),
            // The table of a chroot lacks the mount that contains its root.
            _ => mount.mountpoint.starts_with(&path),
        }
    };
    Ok(mounts.values().find(is_in_tree).map(|mount| mount.mountpoint.clone()))
}
