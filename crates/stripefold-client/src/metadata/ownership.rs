//! Takes and returns the ownership of trees.

use std::sync::Arc;

use stripefold_protocol::metadata::{LeaseKey, Operation, OwnershipChange};
use stripefold_protocol::{Error, InodeId, Result, ShardId};

use super::Metadata;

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
        set_owner((change != OwnershipChange::Release).then(|| session.get_handle().id));
        let operation = Operation::ChangeOwnership { directory, change };
        let result = self.mutate_in_session(&session, operation, Vec::new()).await;
        match (&result, change) {
            (Err(Error::Posix(_)), _) => set_owner(None),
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
}
