//! Finds the entries of a snapshot for which an overlay would differ from a clone.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{ImageDirectory, ImageInode, ImageTarget, ImageTree};
use stripefold_protocol::{EXECUTE_ACCESS, FileKind, READ_ACCESS};

use super::{CommandContext, MountCommand};

const CONCURRENT_READ_COUNT: usize = 16;
const MAX_HARD_LINK_PATH_BYTES: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
pub struct InspectSnapshot {
    /// The overlay can copy up the files of any owner.
    pub is_privileged: bool,
    /// The overlay keeps the names of a hard link together.
    pub has_index: bool,
    /// The lower directory is from [`super::OpenSnapshot`] with `should_assign_owner`.
    pub is_owner_assigned: bool,
}

#[derive(Serialize, Deserialize)]
pub enum OverlaySupport {
    /// The relative paths of each file that has to be copied up with all its names first.
    Supported {
        hard_links: Vec<Vec<OsString>>,
    },
    Unsupported {
        reason: String,
    },
}

impl MountCommand for InspectSnapshot {
    type Reply = OverlaySupport;
    const NAME: &'static str = "inspect-snapshot";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<OverlaySupport> {
        let tree = (context.client.find_image_tree(context.directory).await?)
            .context("it is not in a snapshot, or a file in it has a hard link outside it")?;
        context.run_until_cancelled(self.inspect_tree(context, tree)).await?
    }
}

impl InspectSnapshot {
    fn find_conflict(&self, context: &CommandContext, inode: &ImageInode) -> Option<&'static str> {
        let user = &context.credentials;
        let owners = match self.is_owner_assigned {
            true => user.choose_owners(inode.uid, inode.gid, None),
            false => (inode.uid, inode.gid),
        };
        if !self.is_privileged && owners != (user.uid, user.gid) {
            return Some("belongs to another user or group");
        }
        (inode.kind == FileKind::CharacterDevice && inode.device == 0).then_some("is a whiteout")
    }

    async fn inspect_tree(
        &self,
        context: &CommandContext,
        tree: ImageTree,
    ) -> Result<OverlaySupport> {
        let refuse_overlay = |reason| Ok(OverlaySupport::Unsupported { reason });
        let check_listable = |inode: &ImageInode| {
            let rules = inode.get_access_rules();
            context.credentials.check_access(&rules, READ_ACCESS | EXECUTE_ACCESS)
        };
        let read_entries = |(path, directory): (PathBuf, ImageDirectory)| async move {
            let entries =
                context.client.get_image_reader().read_entries(tree.image, directory.range);
            entries.await.map(|entries| (path, entries))
        };
        check_listable(&tree.root)?;
        if let Some(conflict) = self.find_conflict(context, &tree.root) {
            return refuse_overlay(format!("it {conflict}"));
        }
        let (mut hard_links, mut path_bytes) = (BTreeMap::<_, Vec<_>>::new(), 0);
        let mut directories = vec![(PathBuf::from("."), tree.directory.clone())];
        while !directories.is_empty() {
            if self.is_privileged && self.has_index {
                directories.retain(|(_, directory)| directory.has_devices);
            }
            let level = stream::iter(std::mem::take(&mut directories));
            let mut listings = level.map(read_entries).buffer_unordered(CONCURRENT_READ_COUNT);
            while let Some((parent, entries)) = listings.try_next().await? {
                for entry in entries {
                    let path = parent.join(OsStr::from_bytes(entry.name.as_bytes()));
                    if let Some(conflict) = self.find_conflict(context, &entry.inode) {
                        return refuse_overlay(format!("{path:?} {conflict}"));
                    }
                    match entry.target {
                        ImageTarget::File => {}
                        ImageTarget::HardLink { id, .. } => {
                            path_bytes += path.as_os_str().len();
                            if path_bytes > MAX_HARD_LINK_PATH_BYTES {
                                return refuse_overlay("it has too many hard links".into());
                            }
                            hard_links.entry(id).or_default().push(path.into());
                        }
                        ImageTarget::Directory(directory) => {
                            check_listable(&entry.inode)
                                .with_context(|| format!("cannot list {path:?}"))?;
                            directories.push((path, directory));
                        }
                    }
                }
            }
        }
        Ok(OverlaySupport::Supported { hard_links: hard_links.into_values().collect() })
    }
}
