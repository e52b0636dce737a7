//! Finds the entries of a snapshot for which an overlay would differ from a clone.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{ImageDirectory, ImageInode, ImageTarget, ImageTree};
use stripefold_protocol::{EXECUTE_ACCESS, FileKind, READ_ACCESS, Timestamp};

use super::{CommandContext, MountCommand};

const CONCURRENT_READ_COUNT: usize = 16;
/// An overlay refuses to move a directory whose path in the lower layer is longer than this parameter.
const REDIRECT_LIMIT_PATH: &str = "/sys/module/overlay/parameters/redirect_max";
const DEFAULT_REDIRECT_LIMIT: usize = 256;
/// The copy-up of a file fails if its attributes and the overlay's do not fit into one block of ext4.
const MAX_XATTR_BYTES: usize = 3072;

/// Fails unless the command's directory can be the lower layer of an overlay with an index. Its view
/// then counts as used until [`ReleaseLayer`].
#[derive(Serialize, Deserialize)]
pub struct InspectLayer;

impl MountCommand for InspectLayer {
    /// No ctime in the directory is later.
    type Reply = Timestamp;
    const NAME: &'static str = "inspect-layer";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<Timestamp> {
        ensure!(context.is_operator, "only root can mount an exact overlay");
        let newest_ctime = inspect_layer(context).await?;
        change_overlay_count(context, 1);
        Ok(newest_ctime)
    }
}

/// Reports that the kernel has destroyed one overlay of the command's directory.
#[derive(Serialize, Deserialize)]
pub struct ReleaseLayer;

impl MountCommand for ReleaseLayer {
    type Reply = ();
    const NAME: &'static str = "release-layer";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        change_overlay_count(context, -1);
        Ok(())
    }
}

/// Only an operator's view has the owners of the snapshot.
pub(super) fn change_overlay_count(context: &CommandContext, change: i64) {
    let CommandContext { adapter, directory, credentials, is_operator, .. } = context;
    adapter.snapshots.change_overlay_count(*directory, credentials, !is_operator, change);
}

pub(super) async fn inspect_layer(context: &CommandContext) -> Result<Timestamp> {
    let tree = (context.client.get_trees().find_image_tree(context.directory).await?)
        .context("it is not in a snapshot, or a file in it has a hard link outside it")?;
    context.run_until_cancelled(inspect_tree(context, tree)).await?
}

fn check_inode(context: &CommandContext, inode: &ImageInode) -> Result<()> {
    if inode.xattrs.iter().any(|(name, _)| name.starts_with(b"trusted.overlay.")) {
        bail!("it has an extended attribute of overlayfs");
    }
    // A copy-up to XFS would make it the file's ACL.
    if inode.xattrs.iter().any(|(name, _)| name.starts_with(b"trusted.SGI_ACL_")) {
        bail!("it has an ACL in the format of XFS");
    }
    let xattr_bytes: usize =
        inode.xattrs.iter().map(|(name, value)| name.len() + value.len()).sum();
    ensure!(
        xattr_bytes <= MAX_XATTR_BYTES,
        "its extended attributes exceed {MAX_XATTR_BYTES} bytes"
    );
    match inode.kind {
        FileKind::CharacterDevice if inode.device == 0 => bail!("it is a whiteout"),
        // The job's user namespace could remount the overlay without `nodev`.
        FileKind::CharacterDevice | FileKind::BlockDevice if !context.is_operator => {
            bail!("it is a device node")
        }
        FileKind::Directory => {
            let rules = inode.get_access_rules();
            Ok(context.credentials.check_access(&rules, READ_ACCESS | EXECUTE_ACCESS)?)
        }
        _ => Ok(()),
    }
}

/// An image has no summary of its whiteouts, so this reads each subtree whose digest is new.
async fn inspect_tree(context: &CommandContext, tree: ImageTree) -> Result<Timestamp> {
    let (reader, inspected_trees) =
        (context.client.get_image_reader(), &context.adapter.snapshots.inspected_trees);
    let redirect_limit = (std::fs::read_to_string(REDIRECT_LIMIT_PATH).ok())
        .and_then(|text| text.trim().parse().ok())
        .unwrap_or(DEFAULT_REDIRECT_LIMIT);
    let read_directory = |(path, directory): (PathBuf, ImageDirectory)| async move {
        // A redirect lacks the leading `.`.
        let spare_length =
            (redirect_limit.checked_sub(path.as_os_str().len() - 1)).with_context(|| {
                format!(
                    "{path:?} is longer than the {redirect_limit} bytes of {REDIRECT_LIMIT_PATH}"
                )
            })?;
        let index = reader.read_index(tree.image, directory.range.clone()).await?;
        let digest = reader.read_trailer(&index).await?.map(|trailer| trailer.digest);
        anyhow::Ok(
            match digest.and_then(|digest| inspected_trees.get(&(digest, context.is_operator))) {
                Some((ctime, max_length)) if max_length <= spare_length => {
                    (path, Vec::new(), None, Some(ctime))
                }
                _ => {
                    let entries = reader.read_entries(tree.image, directory.range).await?;
                    (path, entries, digest.map(|digest| (digest, spare_length)), None)
                }
            },
        )
    };
    check_inode(context, &tree.root)?;
    let (mut newest_ctime, mut digests) = (tree.root.ctime, Vec::new());
    let mut directories = vec![(PathBuf::from("."), tree.directory.clone())];
    while !directories.is_empty() {
        let level = stream::iter(std::mem::take(&mut directories));
        let mut listings = level.map(read_directory).buffer_unordered(CONCURRENT_READ_COUNT);
        while let Some((parent, entries, digest, cached_ctime)) = listings.try_next().await? {
            digests.extend(digest);
            newest_ctime = newest_ctime.max(cached_ctime.unwrap_or(newest_ctime));
            for entry in entries {
                let path = parent.join(OsStr::from_bytes(entry.name.as_bytes()));
                check_inode(context, &entry.inode).with_context(|| format!("{path:?}"))?;
                newest_ctime = newest_ctime.max(entry.inode.ctime);
                if let ImageTarget::Directory(directory) = entry.target {
                    directories.push((path, directory));
                }
            }
        }
    }
    // The root's digest is first, and the most useful.
    for (digest, max_length) in digests.into_iter().rev() {
        inspected_trees.insert((digest, context.is_operator), (newest_ctime, max_length));
    }
    Ok(newest_ctime)
}
