//! `stripefold tree`: commands that take a path on a mount and need no credentials.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{XattrFlags, setxattr};
use rustix::io::Errno;
use stripefold_fuse::TREE_XATTR_NAME;

#[derive(clap::Subcommand)]
pub enum TreeCommand {
    /// Declare a directory as this mount's workspace, where creates and renames do not wait
    Own { path: PathBuf },
    /// End this mount's ownership of a directory
    Release { path: PathBuf },
    /// Own a directory in place of another mount, whose unsaved changes there are lost if it is silent
    TakeOver { path: PathBuf },
}

impl TreeCommand {
    pub fn run(self) -> Result<()> {
        let (action, path) = match self {
            Self::Own { path } => ("own", path),
            Self::Release { path } => ("release", path),
            Self::TakeOver { path } => ("take-over", path),
        };
        let metadata = path.metadata().with_context(|| format!("cannot access {path:?}"))?;
        ensure!(metadata.is_dir(), "{path:?} is not a directory");
        // With REPLACE, any other file system refuses the attribute instead of storing it.
        match setxattr(&path, TREE_XATTR_NAME, action.as_bytes(), XattrFlags::REPLACE) {
            Err(Errno::NODATA | Errno::NOTSUP) => bail!("{path:?} is not on a Stripefold mount"),
            Err(Errno::BUSY) => bail!(
                "another mount owns {path:?} or a directory above it; run `stripefold tree take-over` on that directory"
            ),
            result => result.with_context(|| format!("tree {action} failed for {path:?}")),
        }
    }
}
