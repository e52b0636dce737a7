//! Finds the path for which a tree was refused. The cluster decides by inodes and by summaries, which
//! have no names. A walk as the caller also discloses nothing.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::Error;
use rustix::fs::{Access, AtFlags, CWD};
use rustix::io::Errno;
use stripefold_fuse::commands::Refusal;
use stripefold_protocol::metadata::{is_private_mode, is_staging_name};
use stripefold_protocol::{Name, STICKY_BIT};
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

fn is_staging_directory(entry: &DirEntry) -> bool {
    entry.file_type().is_dir()
        && Name::new(entry.file_name().as_bytes()).is_ok_and(|name| is_staging_name(&name))
        && entry.metadata().is_ok_and(|metadata| is_private_mode(metadata.mode() as u16))
}

/// Returns another user's directory in `root` whose entries the caller cannot remove. It does not see
/// below an own directory that the caller cannot list.
pub fn find_protected_directory(root: &Path) -> Option<PathBuf> {
    let uid = rustix::process::geteuid().as_raw();
    let is_protected = |directory: &DirEntry| {
        let Ok(metadata) = directory.metadata() else { return false };
        let list_entries = || directory.path().read_dir().into_iter().flatten().flatten();
        metadata.uid() != uid
            && (is_unreadable(directory)
                || is_denied(directory.path(), Access::WRITE_OK) && list_entries().next().is_some()
                || metadata.mode() as u16 & STICKY_BIT != 0
                    && list_entries().any(|entry| is_protected_by_sticky_bit(&entry.path())))
    };
    let entries = WalkDir::new(root).follow_root_links(false).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_dir()).find(is_protected).map(DirEntry::into_path)
}

pub fn is_removal_refused(error: &Error) -> bool {
    matches!(
        Refusal::find_in_error(error),
        Some(Refusal::InaccessibleDirectory | Refusal::StickyDirectory)
    )
}

/// `error` is the failure of a removal of `root` that ignores the modes of the caller's directories.
pub fn add_protected_path(error: Error, root: &Path) -> Error {
    match is_removal_refused(&error).then(|| find_protected_directory(root)).flatten() {
        Some(path) => error.context(format!("refused at {path:?}, which belongs to another user")),
        None => error,
    }
}

/// `error` is the mount's reply to a command on the tree `root`.
pub fn add_refused_path(error: Error, root: &Path) -> Error {
    let refusal = Refusal::find_in_error(&error);
    let is_cause = match refusal {
        Some(Refusal::UnreadableSource { .. }) => is_unreadable,
        Some(Refusal::DeviceFile) => is_device,
        Some(Refusal::InaccessibleDirectory) => is_unremovable,
        Some(Refusal::StickyDirectory) => {
            |entry: &DirEntry| is_protected_by_sticky_bit(entry.path())
        }
        _ => return error,
    };
    let is_capture = matches!(refusal, Some(Refusal::UnreadableSource { .. }));
    let is_included =
        |entry: &DirEntry| !(is_capture && entry.depth() > 0 && is_staging_directory(entry));
    match WalkDir::new(root).into_iter().filter_entry(is_included).flatten().find(is_cause) {
        Some(entry) => error.context(format!("refused at {:?}", entry.path())),
        None => error,
    }
}
