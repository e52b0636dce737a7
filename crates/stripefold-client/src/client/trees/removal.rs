//! Removal of a whole tree.

use std::time::Duration;

use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use stripefold_protocol::metadata::{DeleteRemovedTree, GetShardStatistics, Operation};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{
    EXECUTE_ACCESS, Entry, Errno, Error, FileKind, InodeId, Name, Result, ShardId, UserCredentials,
};
use stripefold_rpc::ClusterClient;

use super::Trees;
use crate::LookupReply;
use crate::pauses::retry_after_pauses;

const DELETION_TIMEOUT: Tunable = Tunable::from_secs(600);
const DELETION_POLL_INTERVAL: Tunable = Tunable::from_millis(100);

impl Trees<'_> {
    /// Removes `name` and all below it, or nothing if `rm -r` would refuse `user` any part. Durable
    /// on return. Fails with `Stale` if the name is replaced meanwhile. Waits for the deletion only
    /// if that can change the link count of a file outside the tree, and fails with `Unavailable`
    /// if that wait does, although the name is gone.
    pub async fn remove_tree(
        self,
        directory: InodeId,
        name: &Name,
        user: &UserCredentials,
    ) -> Result<()> {
        let rules = self.client.get_walk_attributes(directory).await?.get_access_rules();
        user.check_access(&rules, EXECUTE_ACCESS)?;
        let LookupReply::Found(entry) = self.client.lookup(directory, name).await? else {
            return Err(Errno::NotFound.into());
        };
        let inode = entry.attributes.inode;
        user.check_removal(&rules, inode.uid)?;
        if inode.kind != FileKind::Directory {
            return self
                .client
                .remove_entry(directory, name, Entry { inode: inode.id, kind: inode.kind })
                .await
                .map(drop);
        }
        let create_operation = || Operation::RemoveTree {
            directory,
            name: name.clone(),
            root: inode.id,
            user: user.clone(),
        };
        self.client.0.quotas.record_usage_release();
        let effects = self.client.mutate_name(directory, name, create_operation).await?;
        // A change of the root tells that the tree can have hard links.
        if effects.inodes.iter().any(|changed| changed.id == inode.id)
            && let Err(error) = wait_for_deletion(self.client.get_cluster(), Some(inode.id)).await
        {
            return Err(Error::Unavailable(format!(
                "its name is gone, but the link counts of other files can still include it, because \
                 its deletion is delayed: {error}"
            )));
        }
        Ok(())
    }
}

/// Returns once the shards have deleted the names of all trees that were removed before the call.
pub async fn wait_for_removals(cluster: &ClusterClient) -> Result<()> {
    wait_for_deletion(cluster, None).await
}

/// Without `root`, it waits for all removed trees.
async fn wait_for_deletion(cluster: &ClusterClient, root: Option<InodeId>) -> Result<()> {
    let shards = (0..cluster.get_map().shard_count).map(ShardId);
    let waits = shards.map(|shard| wait_for_shard_deletion(cluster, shard, root));
    FuturesUnordered::from_iter(waits).try_collect().await
}

pub(crate) async fn wait_for_shard_deletion(
    cluster: &ClusterClient,
    shard: ShardId,
    root: Option<InodeId>,
) -> Result<()> {
    let runtime = cluster.get_runtime();
    let is_deleted = |deadline| async move {
        if let Some(root) = root {
            return cluster.call_leader(shard, &DeleteRemovedTree { shard, root }, deadline).await;
        }
        let statistics =
            cluster.call_leader(shard, &GetShardStatistics { shard }, deadline).await?;
        // It deletes nothing until then, and the other shards can be waiting for it.
        if statistics.needs_repair {
            return Err(Error::Unavailable(format!("shard {shard} needs a repair")));
        }
        Ok(statistics.pending_removal_count == 0)
    };
    let (request_timeout, mut duration) = (cluster.get_settings().request_timeout, Duration::ZERO);
    while duration < DELETION_TIMEOUT.get_value() {
        let (start, mut deadline) = (runtime.now(), runtime.now() + request_timeout);
        if retry_after_pauses(runtime, &mut deadline, is_deleted).await? {
            return Ok(());
        }
        runtime.sleep(runtime.add_jitter(DELETION_POLL_INTERVAL.get_value())).await;
        // The rest of a longer poll was a pause of this process.
        duration += (runtime.now() - start).min(request_timeout);
    }
    Err(Error::Unavailable(format!("shard {shard} is still deleting removed trees")))
}
