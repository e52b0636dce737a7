//! Temporary trees, which the cluster removes once this client stops renewing them.

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{Operation, RenewTemporaryTree, TemporaryTree, TreeContent};
use stripefold_protocol::usage::{TreeUsage, Usage};
use stripefold_protocol::{Errno, Error, InodeId, Result};

use super::Client;
use super::names::take_created_inode;

#[derive(Clone, Serialize, Deserialize)]
pub struct TemporaryTreeHandle {
    tree: TemporaryTree,
    renewal: RenewTemporaryTree,
}

impl TemporaryTreeHandle {
    pub fn get_root(&self) -> InodeId {
        self.renewal.root
    }
}

impl Client {
    /// Renew the result within each [`stripefold_protocol::Settings::get_temporary_tree_timeout`].
    pub async fn create_temporary_tree(
        &self,
        tree: TemporaryTree,
        mut content: TreeContent,
    ) -> Result<TemporaryTreeHandle> {
        if !self.get_cluster().get_map().is_version_active(3) {
            return Err(Error::Invalid("temporary trees need version 3; upgrade all nodes".into()));
        }
        let (metadata, mut usage) = (&self.0.metadata, Usage::ONE_INODE);
        match &mut content {
            TreeContent::EmptyDirectory(inode) => {
                *inode = self.apply_inheritance(tree.directory, inode.clone()).await?;
            }
            TreeContent::Image(image, _) => {
                usage += TreeUsage::from_image(&image.directory).to_usage();
            }
        }
        let _quota_charge = self.reserve_name_quota(tree.directory, &tree.name, usage).await?;
        let operation = Operation::CreateTemporaryTree(tree.clone(), Box::new(content));
        let attempt = || async {
            let shard = metadata.locate_name(tree.directory, &tree.name).shard;
            Ok((shard, metadata.mutate(shard, operation.clone()).await?))
        };
        let (shard, effects) = metadata.follow_splits(attempt).await?;
        let root = take_created_inode(effects, tree.directory, &tree.name)?.id;
        Ok(TemporaryTreeHandle { tree, renewal: RenewTemporaryTree { shard, root } })
    }

    pub async fn renew_temporary_tree(&self, handle: &TemporaryTreeHandle) -> Result<()> {
        self.0.metadata.query_shard(handle.renewal.shard, &handle.renewal).await.map(drop)
    }

    /// Does nothing if the name no longer refers to this tree.
    pub async fn remove_temporary_tree(&self, handle: &TemporaryTreeHandle) -> Result<()> {
        let (tree, root) = (&handle.tree, handle.get_root());
        self.0.metadata.record_usage_release();
        match self.mutate_name(tree.directory, &tree.name, || tree.build_removal(root)).await {
            Ok(_) | Err(Error::Posix(Errno::NotFound | Errno::Stale)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
