//! Takes, keeps and returns the ownership of trees.

use std::sync::Arc;

use futures::future::join_all;
use stripefold_protocol::metadata::{LeaseKey, Operation, OwnershipChange};
use stripefold_protocol::{Error, InodeId, Result, ShardId};

use super::Metadata;
use crate::cache::ShardCache;

impl Metadata {
    pub async fn change_ownership(
        self: &Arc<Self>,
        directory: InodeId,
        change: OwnershipChange,
    ) -> Result<()> {
        let (shard, deadline) = (directory.get_shard(), self.create_mutation_deadline());
        let set_owner =
            |session| self.access_cache(shard, |cache| cache.set_owner(directory, session));
        let session = loop {
            let session = self.get_session(shard).await?;
            match self.verify_session(&session, deadline).await {
                Err(Error::SessionExpired) if self.get_runtime().now() < deadline => {}
                result => break result.map(|()| session)?,
            }
        };
        let owner = Some(session.get_handle().id);
        match change {
            OwnershipChange::Own | OwnershipChange::TakeOver => set_owner(owner),
            OwnershipChange::Release => set_owner(None),
            OwnershipChange::Reclaim(_) => {}
        }
        let operation = Operation::ChangeOwnership { directory, change };
        let result = self.mutate_in_session(&session, operation, Vec::new()).await;
        match (&result, change) {
            (Err(Error::Posix(_)), _) => set_owner(None),
            (Ok(_), OwnershipChange::Reclaim(_)) => set_owner(owner),
            (Ok(_), OwnershipChange::Own) => {
                self.request_owned_lease(shard, directory);
                self.wait_for_lease(shard, LeaseKey::Exclusive(directory)).await;
            }
            _ => {}
        }
        result.map(drop)
    }

    pub fn request_owned_lease(self: &Arc<Self>, shard: ShardId, directory: InodeId) {
        if self.is_write_back_enabled() {
            self.access_cache(shard, |cache| cache.request_owned_lease(directory));
        }
    }

    /// Moves the trees of an expired session to a new one. A later round repeats it after a failure.
    pub(super) fn reclaim_trees(self: &Arc<Self>, shard: ShardId) {
        for (root, session) in self.access_cache(shard, ShardCache::list_reclaimable_trees) {
            let metadata = self.clone();
            self.spawn_background(async move {
                drop(metadata.change_ownership(root, OwnershipChange::Reclaim(session)).await);
            });
        }
    }

    /// A tree that cannot be released stays owned, as after a crash.
    pub async fn release_trees(self: &Arc<Self>) {
        let roots = (self.iterate_shards())
            .flat_map(|shard| self.access_cache(shard.id, |cache| cache.list_owned_trees()));
        let releases = roots.map(|root| self.change_ownership(root, OwnershipChange::Release));
        join_all(releases.collect::<Vec<_>>()).await;
    }
}
