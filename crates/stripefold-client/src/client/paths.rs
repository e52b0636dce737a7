//! The paths of directories. An inode does not record its name, so its parent has to be listed.

use stripefold_protocol::{Errno, InodeId, Name, Result};

use super::Client;
use crate::{Inspector, LookupReply};

/// A path of `PATH_MAX` bytes has at most this many components.
const MAX_DEPTH: usize = 2048;

impl Client {
    /// Like [`Inspector::describe_path`], with the last known names. The operations of all mounts become
    /// slow together, and their paths lead through the same few shards.
    pub async fn describe_path(&self, inspector: &Inspector<'_>, id: InodeId) -> String {
        let cache = &self.0.metadata.cache;
        let find_known_location = |id: InodeId| {
            let parent =
                cache.access_shard(id.get_shard(), |cache| cache.find_stale_inode(id))?.parent;
            let mut shards = cache.iterate_shards();
            let name = shards.find_map(|shard| {
                cache.access_shard(shard, |cache| cache.find_last_known_name(parent, id))
            });
            Some((parent, name?))
        };
        inspector.describe_known_path(id, find_known_location).await
    }

    /// The path from the root of the file system, or of the certificate's subtree. Fails with
    /// `NotFound` if the directory is removed, or is moved meanwhile.
    pub async fn find_directory_path(&self, directory: InodeId) -> Result<Vec<Name>> {
        self.verify_directory_path(directory, &[]).await
    }

    /// Like [`Self::find_directory_path`]. See [`Self::list_path_entries`] for `expected_names`.
    pub async fn verify_directory_path(
        &self,
        directory: InodeId,
        expected_names: &[Name],
    ) -> Result<Vec<Name>> {
        let entries =
            self.list_path_entries(self.get_scope().root, directory, expected_names).await?;
        Ok(entries.into_iter().rev().map(|(_, name, _)| name).collect())
    }

    /// The parent, name and id of `directory` and of each ancestor below `root`, from the bottom up. No
    /// parent is listed as far as `expected_names` ends like the path.
    pub async fn list_path_entries(
        &self,
        root: InodeId,
        mut directory: InodeId,
        mut expected_names: &[Name],
    ) -> Result<Vec<(InodeId, Name, InodeId)>> {
        let mut entries = Vec::new();
        while directory != root {
            if entries.len() == MAX_DEPTH {
                return Err(Errno::NameTooLong.into());
            }
            let parent = self.0.metadata.get_inode(directory).await?.parent;
            let name = if let Some(name) = expected_names.split_off_last()
                && let LookupReply::Found(found) = self.lookup(parent, name).await?
                && found.attributes.inode.id == directory
            {
                name.clone()
            } else {
                self.find_entry_name(parent, directory).await?
            };
            entries.push((parent, name, std::mem::replace(&mut directory, parent)));
        }
        Ok(entries)
    }
}
