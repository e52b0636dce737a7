//! Incremental copies: `snapshot diff`, `snapshot export` and `tree import --update`.

mod attributes;
mod copier;
mod diff;
mod export;
mod files;
mod lock;
pub mod reading;
mod source;

use std::ffi::CStr;
use std::fs::{DirBuilder, File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::OFlags;
use stripefold_fuse::commands::{CommandChannel, LocateDirectory};

use self::copier::{Copier, CopyOptions};
pub use self::diff::print_diff;
pub use self::export::export_snapshot;
pub use self::files::is_state_file_name;
use self::lock::{LOCKED_MESSAGE, TargetLock};
use self::reading::OpenInode;

/// On the root of an export. It records the snapshot that the directory holds.
const MARKER_XATTR_NAME: &str = "user.stripefold.export";
/// Replaces that attribute on a file system without extended attributes.
const MARKER_FILE_NAME: &CStr = c".stripefold-export";

const OVERLAP_MESSAGE: &str = "the source and the target overlap";

fn open_directory(path: &Path) -> Result<OpenInode> {
    let file = File::options().read(true).custom_flags(OFlags::DIRECTORY.bits() as i32).open(path);
    OpenInode::new(file.with_context(|| format!("cannot open directory {path:?}"))?)
}

/// The canonical path of `target`, whose last component need not exist.
fn resolve_target(target: &Path) -> Result<PathBuf> {
    let target = std::path::absolute(target)?;
    match (target.canonicalize(), target.parent().zip(target.file_name())) {
        (Err(error), Some((parent, name))) if error.kind() == ErrorKind::NotFound => Ok(parent
            .canonicalize()
            .with_context(|| format!("cannot resolve {parent:?}"))?
            .join(name)),
        (path, _) => Ok(path?),
    }
}

/// Creates the canonical `target` if it is absent, and locks it against the copies on its mount.
/// Those of release 0.5.0 take no [`TargetLock`].
fn open_target(source: &Path, target: &Path) -> Result<OpenInode> {
    let source = source.canonicalize()?;
    ensure!(!source.starts_with(target) && !target.starts_with(&source), OVERLAP_MESSAGE);
    match DirBuilder::new().mode(0o700).create(target) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        result => result.with_context(|| format!("cannot create {target:?}"))?,
    }
    let root = open_directory(target)?;
    match root.file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!(LOCKED_MESSAGE),
        // NFS has no exclusive lock on a directory.
        Err(TryLockError::Error(_)) | Ok(()) => Ok(root),
    }
}

/// Compares inode ids, since two mounts of one cluster give a directory unrelated paths.
/// Unless `target_exists`, `target_channel` is that of the target's parent.
fn check_no_overlap(
    source: &Path,
    target_channel: &CommandChannel,
    target_exists: bool,
) -> Result<()> {
    // Only a source on a mount can share inodes with the target.
    let Ok(source_channel) = CommandChannel::open_directory(source) else { return Ok(()) };
    let source = source_channel.run_command(&LocateDirectory, drop)?;
    let target = target_channel.run_command(&LocateDirectory, drop)?;
    let is_ancestor = |outer: &[_], inner: &[_]| outer.first().is_some_and(|id| inner.contains(id));
    let has_overlap = is_ancestor(&source.ancestors, &target.ancestors)
        || target_exists && is_ancestor(&target.ancestors, &source.ancestors);
    ensure!(source.cluster_id != target.cluster_id || !has_overlap, OVERLAP_MESSAGE);
    Ok(())
}

/// `tree import --update`.
pub fn update_tree(
    source_path: &Path,
    target: &Path,
    should_delete: bool,
    should_compare_bytes: bool,
) -> Result<()> {
    let source = open_directory(source_path).context("--update needs a directory as its source")?;
    let target = resolve_target(target)?;
    let target_exists = target.exists();
    // This fails unless the target is on a mount.
    let target_channel = CommandChannel::open_directory(if target_exists {
        &target
    } else {
        target.parent().unwrap_or(&target)
    })?;
    check_no_overlap(source_path, &target_channel, target_exists)?;
    let target = open_target(source_path, &target)?;
    let lock = TargetLock::acquire_lock(&target.file)?;
    let options = CopyOptions {
        should_delete,
        should_compare_bytes,
        should_sync_inodes: true,
        should_verify_names: false,
    };
    let create_copier = || Copier::new((source_path, &source), &target, options);
    let mut copier = create_copier()?;
    let mut result = copier.copy_tree(None);
    let had_lock = lock.is_some();
    drop(lock);
    if had_lock && copier.has_exceeded_quota() {
        eprintln!("note: repeating the copy without its lock file, which counts toward the quota");
        copier = create_copier()?;
        result = copier.copy_tree(None);
    }
    result.and(copier.finish_root())
}
