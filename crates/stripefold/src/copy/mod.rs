//! Incremental copies: `snapshot diff`, `snapshot export` and `tree import --update`.

mod attributes;
mod copier;
mod diff;
mod export;
mod files;
pub mod reading;

use std::ffi::CStr;
use std::fs::{DirBuilder, File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::OFlags;
use stripefold_fuse::commands::CommandChannel;

use self::copier::{Copier, CopyOptions};
pub use self::diff::print_diff;
pub use self::export::export_snapshot;
use self::reading::OpenInode;

/// On the root of an export. It records the snapshot that the directory holds.
const MARKER_XATTR_NAME: &str = "user.stripefold.export";
/// Replaces that attribute on a file system without extended attributes.
pub const MARKER_FILE_NAME: &CStr = c".stripefold-export";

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

/// Creates the canonical `target` if it is absent, and locks it against other copies.
fn open_target(source: &Path, target: &Path) -> Result<OpenInode> {
    let source = source.canonicalize()?;
    ensure!(
        !source.starts_with(target) && !target.starts_with(&source),
        "the source and the target overlap"
    );
    match DirBuilder::new().mode(0o700).create(target) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        result => result.with_context(|| format!("cannot create {target:?}"))?,
    }
    let root = open_directory(target)?;
    match root.file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another command is copying to it"),
        // NFS has no exclusive lock on a directory.
        Err(TryLockError::Error(_)) | Ok(()) => Ok(root),
    }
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
    // This fails unless the target is on a mount.
    CommandChannel::open_directory(if target.exists() {
        &target
    } else {
        target.parent().unwrap_or(&target)
    })?;
    let target = open_target(source_path, &target)?;
    let options = CopyOptions { should_delete, should_compare_bytes, should_sync_inodes: true };
    let copier = Copier::new((source_path, &source), &target, options)?;
    let result = copier.copy_tree(None);
    result.and(copier.finish_root())
}
