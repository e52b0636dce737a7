//! `snapshot diff`: compares two images, and skips the subtrees whose digests are equal.

mod directories;
mod tree;

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use stripefold_client::DirectoryHandle;
use stripefold_protocol::image::ImageTree;
use stripefold_protocol::{FileKind, InodeId, Name};

use super::{CommandContext, DirectoryToken, MountCommand};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// The ancestor of a changed entry, or another name of a changed file.
    Unchanged,
    Added,
    Removed,
    /// The content, the hard links or an attribute other than atime and ctime.
    Modified,
    /// A directory that may have changed, and that the caller cannot list in one of the snapshots.
    Unreadable,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DiffEntry {
    /// The index of an earlier entry, and the name in that directory. `None` for the root.
    pub location: Option<(usize, Name)>,
    pub kind: FileKind,
    pub change: Change,
}

impl DiffEntry {
    /// The path of `entries[index]`, relative to the root.
    pub fn build_path(entries: &[Self], mut index: usize) -> PathBuf {
        use std::os::unix::ffi::OsStrExt;
        let mut names = Vec::new();
        while let Some((parent_index, name)) = &entries[index].location {
            names.push(std::ffi::OsStr::from_bytes(name.as_bytes()));
            index = *parent_index;
        }
        if names.is_empty() { ".".into() } else { names.into_iter().rev().collect() }
    }
}

async fn pin_tree(
    context: &CommandContext,
    directory: InodeId,
    handle: DirectoryHandle,
) -> Result<ImageTree> {
    context.client.pin_directory(handle).await?;
    (context.client.get_trees().find_image_tree(directory).await?)
        .context("a path is not in a snapshot, or a file in it has a hard link outside it")
}

/// Returns a text that identifies the content of the command's directory, which is in a snapshot.
#[derive(Serialize, Deserialize)]
pub struct IdentifySnapshot;

impl MountCommand for IdentifySnapshot {
    type Reply = String;
    const NAME: &'static str = "identify-snapshot";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<String> {
        let ImageTree { image, directory, .. } =
            pin_tree(context, context.directory, context.handle).await?;
        Ok(format!("{image}/{}-{}", directory.range.start, directory.range.end))
    }
}

/// Runs on the new snapshot.
#[derive(Serialize, Deserialize)]
pub struct DiffSnapshots {
    pub old: DirectoryToken,
}

impl MountCommand for DiffSnapshots {
    /// Begins with the root. A name whose kind has changed is both removed and added.
    type Reply = Vec<DiffEntry>;
    const NAME: &'static str = "diff-snapshots";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<Vec<DiffEntry>> {
        let old_directory = context.resolve_token(self.old).await?;
        let old_handle = context.client.open_directory(old_directory);
        let comparison = async {
            let old = pin_tree(context, old_directory, old_handle).await?;
            let new = pin_tree(context, context.directory, context.handle).await?;
            anyhow::Ok(tree::compare_trees(context, old, new).await?)
        };
        let result = context.run_until_cancelled(comparison).await;
        context.client.release_directory(old_handle);
        result?
    }
}
