//! Building, finding and attaching images.

use std::sync::Arc;

use stripefold_protocol::image::{AttachOptions, FindImageTree, ImageTree};
use stripefold_protocol::metadata::Operation;
use stripefold_protocol::{Error, Inode, InodeId, Name, Result, ShardId};
use stripefold_stripes::DirectoryIndex;

use super::Trees;
use crate::client::directories::compute_sort_key;
use crate::client::names::take_created_inode;
use crate::continuation::Continuation;
use crate::{ImageFile, ImageWriter, MemoryReservation};

impl Trees<'_> {
    /// `shard` becomes the image's home, and owns the stripes that the writer stores.
    pub async fn begin_image(self, shard: ShardId) -> Result<ImageWriter> {
        if self.client.get_scope().is_restricted() {
            return Err(Error::Unauthorized("a restricted certificate cannot build images".into()));
        }
        let files = self.client.0.files.clone();
        let begin = async move {
            match files.begin_image(shard).await {
                Err(Error::SessionExpired) => files.begin_image(shard).await,
                result => result,
            }
        };
        // The release of a cancelled call must not overtake its `Begin`.
        Continuation::new(self.client.get_runtime(), begin, drop).await
    }

    /// Creates `name` with the whole `tree`, or nothing, and returns its inode. Fails with `Stale` if
    /// the image has lost its last pin.
    pub async fn attach_image(
        self,
        directory: InodeId,
        name: &Name,
        tree: ImageTree,
        options: AttachOptions,
    ) -> Result<Arc<Inode>> {
        let _quota_charge = self.client.reserve_clone_quota(directory, name, &tree).await?;
        let create_operation = || Operation::AttachImage {
            directory,
            name: name.clone(),
            tree: Box::new(tree.clone()),
            options: options.clone(),
        };
        let effects = self.client.mutate_name(directory, name, create_operation).await?;
        Ok(self.apply_ownership_policy(take_created_inode(effects, directory, name)?).await)
    }

    /// Returns `None` unless `directory` is in a snapshot, and no hard link leaves it.
    pub async fn find_image_tree(self, directory: InodeId) -> Result<Option<ImageTree>> {
        self.client.drain_inode_log(directory).await?;
        let request = FindImageTree { directory };
        Ok(self
            .client
            .0
            .metadata
            .sessions
            .query_shard(directory.get_shard(), &request)
            .await?
            .value)
    }

    /// The entry indexes in the order of [`crate::Client::read_directory`].
    pub async fn sort_image_directory(self, index: &Arc<DirectoryIndex>) -> Result<Arc<[u32]>> {
        let compute_hash = |name: &Name, _| compute_sort_key(name);
        self.client.get_image_reader().sort_by_hash(index, InodeId::default(), compute_hash).await
    }

    /// `inode` must have all its extents.
    pub fn open_image_file(self, inode: Inode) -> ImageFile {
        self.client.0.files.open_image_file(inode)
    }

    /// For other work whose memory grows with a tree.
    pub fn create_memory_reservation(self) -> MemoryReservation {
        self.client.0.files.create_memory_reservation()
    }
}
