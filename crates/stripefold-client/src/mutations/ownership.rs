//! Takes and returns the ownership of trees.

use std::sync::Arc;

use stripefold_protocol::metadata::{Operation, OwnershipChange};
use stripefold_protocol::{Error, InodeId, Result};

use super::Mutations;

impl Mutations {
    pub async fn change_ownership(
        self: &Arc<Self>,
        directory: InodeId,
        change: OwnershipChange,
    ) -> Result<()> {
        let (shard, deadline) = (directory.get_shard(), self.context.create_mutation_deadline());
        let set_owner =
            |session| self.cache.access_shard(shard, |cache| cache.set_owner(directory, session));
        let session = loop {
            let session = self.sessions.get_session(shard).await?;
            match self.sessions.verify_session(&session, deadline).await {
                Err(Error::SessionExpired) if self.context.get_runtime().now() < deadline => {}
                result => break result.map(|()| session)?,
            }
        };
        set_owner((change != OwnershipChange::Release).then(|| session.get_handle().id));
        let operation = Operation::ChangeOwnership { directory, change };
        let result = self.mutate_in_session(&session, operation, Vec::new()).await;
        match (&result, change) {
            (Err(Error::Posix(_)), _) => set_owner(None),
            (Ok(_), OwnershipChange::Own) => self.log.acquire_root_lease(directory).await,
            _ => {}
        }
        result.map(drop)
    }
}
