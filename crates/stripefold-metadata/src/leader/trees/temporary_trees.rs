//! Removes the temporary trees that are no longer renewed.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use parking_lot::Mutex;
use stripefold_capture::CaptureContext;
use stripefold_protocol::metadata::Versioned;
use stripefold_protocol::{Errno, Error, InodeId, Result, get_entry_shard};
use stripefold_shard::Command;

use super::capture_context::NodeContext;
use crate::leader::Leader;

const CHECKS_PER_TIMEOUT: u32 = 20;
const CONCURRENT_REMOVAL_COUNT: usize = 8;

/// The checks since each tree's last renewal in this term. Unlike a deadline, a count does not
/// advance while this node is paused.
pub type UnrenewedCounts = Mutex<BTreeMap<InodeId, u32>>;

impl Leader {
    pub async fn renew_temporary_tree(self: &Arc<Self>, root: InodeId) -> Result<Versioned<()>> {
        self.trees.unrenewed_counts.lock().remove(&root);
        self.query(move |reader| {
            reader
                .state
                .temporary_trees
                .has_record(root)
                .then_some(())
                .ok_or(Errno::NotFound.into())
        })
        .await
    }

    pub async fn forget_temporary_tree(self: &Arc<Self>, root: InodeId) -> Result<Versioned<()>> {
        self.propose(Command::ForgetTemporaryTree(root)).await?;
        self.query(|_| Ok(())).await
    }

    pub async fn remove_expired_trees(self: Arc<Self>, context: NodeContext) {
        loop {
            let timeout = self.cluster.get_settings().get_temporary_tree_timeout();
            self.runtime.sleep(timeout / CHECKS_PER_TIMEOUT).await;
            let roots = self.read(|reader| reader.state.temporary_trees.list_roots());
            {
                let mut counts = self.trees.unrenewed_counts.lock();
                let increment_count = |root| (root, counts.get(&root).map_or(0, |count| count + 1));
                *counts = roots.iter().copied().map(increment_count).collect();
            }
            let (leader, context) = (&self, &context);
            let check_tree = |root| async move {
                if let Err(error) = leader.remove_tree_if_expired(context, root).await {
                    tracing::warn!(%root, %error, "cannot remove an expired temporary tree yet");
                }
            };
            let roots = futures::stream::iter(roots);
            roots.for_each_concurrent(CONCURRENT_REMOVAL_COUNT, check_tree).await;
        }
    }

    async fn remove_tree_if_expired(
        self: &Arc<Self>,
        context: &NodeContext,
        root: InodeId,
    ) -> Result<()> {
        if self
            .trees
            .unrenewed_counts
            .lock()
            .get(&root)
            .is_none_or(|count| *count < CHECKS_PER_TIMEOUT)
        {
            return Ok(());
        }
        let tree =
            self.read(|reader| reader.state.temporary_trees.find_removable_tree(root).cloned());
        let Some(tree) = tree else {
            return self.propose(Command::ForgetTemporaryTree(root)).await.map(drop);
        };
        let mut result = context.mutate_shard(self.shard, tree.build_removal(root)).await;
        if let Err(Error::DirectorySplit { partitions, .. }) = &result {
            let shard = get_entry_shard(tree.directory, partitions, &tree.name);
            result = context.mutate_shard(shard, tree.build_removal(root)).await;
        }
        match result {
            Ok(_) => tracing::info!(%root, name = ?tree.name, "removed an expired temporary tree"),
            // It has been removed or renamed.
            Err(Error::Posix(Errno::NotFound | Errno::Stale)) => {}
            Err(error @ Error::Posix(Errno::AccessDenied | Errno::NotPermitted)) => {
                tracing::warn!(%root, %error, "keeping a temporary tree with other users' files");
            }
            Err(error) => return Err(error),
        }
        self.propose(Command::ForgetTemporaryTree(root)).await.map(drop)
    }
}
