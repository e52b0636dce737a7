//! Temporary trees, which the cluster removes once this client stops renewing them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{
    ForgetTemporaryTree, Operation, RenewTemporaryTree, TemporaryTree, TreeContent,
};
use stripefold_protocol::usage::Usage;
use stripefold_protocol::{Errno, Error, InodeId, Result};

use super::Trees;
use crate::client::names::take_created_inode;

const USAGE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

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

impl Trees<'_> {
    /// Renew the result within each [`stripefold_protocol::Settings::get_temporary_tree_timeout`].
    pub async fn create_temporary_tree(
        self,
        tree: TemporaryTree,
        mut content: TreeContent,
    ) -> Result<TemporaryTreeHandle> {
        let (metadata, TemporaryTree { directory, name, .. }) = (&self.client.0.metadata, &tree);
        let _quota_charge = match &mut content {
            TreeContent::EmptyDirectory(inode) => {
                *inode = self.client.apply_inheritance(tree.directory, inode.clone()).await?;
                (self.client.reserve_name_quota(*directory, name, Usage::ONE_INODE).await?, None)
            }
            TreeContent::Image(image, _) | TreeContent::KeptImage(image, _) => {
                self.client.reserve_clone_quota(*directory, name, image).await?
            }
        };
        let operation = Operation::CreateTemporaryTree(tree.clone(), Box::new(content));
        let attempt = || async {
            let shard = metadata.cache.locate_name(tree.directory, &tree.name).shard;
            Ok((shard, metadata.mutations.mutate(shard, operation.clone()).await?))
        };
        let (shard, effects) = metadata.context.follow_splits(attempt).await?;
        let root = take_created_inode(effects, tree.directory, &tree.name)?;
        let root = self.apply_ownership_policy(root).await.id;
        Ok(TemporaryTreeHandle { tree, renewal: RenewTemporaryTree { shard, root } })
    }

    pub async fn renew_temporary_tree(self, handle: &TemporaryTreeHandle) -> Result<()> {
        self.client
            .0
            .metadata
            .sessions
            .query_shard(handle.renewal.shard, &handle.renewal)
            .await
            .map(drop)
    }

    /// Returns once `is_in_use` is false.
    pub async fn renew_tree_while(
        self,
        handle: &TemporaryTreeHandle,
        is_in_use: impl Fn() -> bool,
    ) {
        let runtime = self.client.get_runtime();
        // A mount that restarts more often than `session_timeout` must still renew the tree.
        let (mut start, mut divisor) = (runtime.now(), 8);
        while is_in_use() {
            // An operator can lower it at any time.
            let interval = self.client.get_cluster().get_settings().session_timeout;
            if runtime.now() >= start + interval / divisor {
                (start, divisor) = (runtime.now(), 1);
                if let Err(error) = self.renew_temporary_tree(handle).await {
                    tracing::info!(root = %handle.get_root(), %error, "cannot renew a temporary tree");
                }
            }
            runtime.sleep(USAGE_CHECK_INTERVAL).await;
        }
    }

    /// If the name no longer refers to this tree, the tree stays for good.
    pub async fn remove_temporary_tree(self, handle: &TemporaryTreeHandle) -> Result<()> {
        let (tree, root) = (&handle.tree, handle.get_root());
        self.client.0.quotas.record_usage_release();
        match self.client.mutate_name(tree.directory, &tree.name, || tree.build_removal(root)).await
        {
            Err(Error::Posix(Errno::NotFound | Errno::Stale)) => {}
            result => return result.map(drop),
        }
        self.forget_temporary_tree(handle).await
    }

    /// Makes it an ordinary tree.
    pub async fn forget_temporary_tree(self, handle: &TemporaryTreeHandle) -> Result<()> {
        let request = ForgetTemporaryTree(handle.renewal);
        match self.client.0.metadata.sessions.query_shard(handle.renewal.shard, &request).await {
            // A restricted client has no access to a tree that has been removed.
            Ok(_) | Err(Error::Posix(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
