//! Finds the path for which a tree was refused. The cluster decides by inodes and by summaries, which
//! have no names. A walk as the caller also discloses nothing.

use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use anyhow::Error;
use rustix::fs::{Access, AtFlags, CWD};
use rustix::io::Errno;
use stripefold_fuse::commands::Refusal;
use stripefold_protocol::STICKY_BIT;
use walkdir::{DirEntry, WalkDir};

fn is_denied(path: &Path, access: Access) -> bool {
    rustix::fs::accessat(CWD, path, access, AtFlags::EACCESS) == Err(Errno::ACCESS)
}

fn is_unreadable(entry: &DirEntry) -> bool {
    let kind = entry.file_type();
    kind.is_file() && is_denied(entry.path(), Access::READ_OK)
        || kind.is_dir() && is_denied(entry.path(), Access::READ_OK | Access::EXEC_OK)
}

fn is_device(entry: &DirEntry) -> bool {
    entry.file_type().is_block_device() || entry.file_type().is_char_device()
}

fn is_unremovable(entry: &DirEntry) -> bool {
    is_denied(&entry.path().with_file_name("."), Access::WRITE_OK | Access::EXEC_OK)
        || entry.file_type().is_dir() && is_unreadable(entry)
}

pub fn is_protected_by_sticky_bit(path: &Path) -> bool {
    let (uid, parent) = (rustix::process::geteuid().as_raw(), path.with_file_name("."));
    path.symlink_metadata().is_ok_and(|metadata| metadata.uid() != uid)
        && parent
            .metadata()
            .is_ok_and(|parent| parent.uid() != uid && parent.mode() as u16 & STICKY_BIT != 0)
}

/// `error` is the mount's reply to a command on the tree `root`.
pub fn add_refused_path(error: Error, root: &Path) -> Error {
    let is_cause = match Refusal::find_in_error(&error) {
        Some(Refusal::UnreadableSource { .. }) => is_unreadable,
        Some(Refusal::DeviceFile) => is_device,
        Some(Refusal::InaccessibleDirectory) => is_unremovable,
        Some(Refusal::StickyDirectory) => {
            |entry: &DirEntry| is_protected_by_sticky_bit(entry.path())
        }
        _ => return error,
    };
    match WalkDir::new(root).into_iter().flatten().find(is_cause) {
        Some(entry) => error.context(format!("refused at {:?}", entry.path())),
        None => error,
    }
}
