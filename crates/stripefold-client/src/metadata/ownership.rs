//! Takes and returns the ownership of trees.

use std::sync::Arc;
use std::time::Duration;

use stripefold_protocol::metadata::{LeaseKey, Lookup, Operation, OwnershipChange};
use stripefold_protocol::{Errno, Error, InodeId, Name, Result, ShardId};

use super::Metadata;
use crate::abandonment::is_call_abandoned;

const OWNER_POLL_INTERVAL: Duration = Duration::from_millis(500);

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

    pub async fn has_silent_owner(self: &Arc<Self>, directory: InodeId) -> bool {
        let (shard, cache) = (directory.get_shard(), self.get_cache_id());
        let name = Name::new(b"any").expect("the name is valid");
        let request = Lookup { shard, directory, name, cache, is_prefetch: false };
        matches!(self.query_shard(shard, &request).await, Err(Error::Posix(Errno::Busy)))
    }

    /// Repeats `attempt` while a silent owner makes it fail with `Busy`. That ends when the owner returns,
    /// with its session, or with a takeover.
    pub async fn wait_for_silent_owner<T, F: Future<Output = Result<T>>>(
        &self,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T> {
        let mut total_delay = Duration::ZERO;
        loop {
            let result = attempt().await;
            if !matches!(result, Err(Error::Posix(Errno::Busy)))
                || total_delay >= 2 * self.cluster.get_settings().session_timeout
            {
                return result;
            }
            self.get_runtime().sleep(OWNER_POLL_INTERVAL).await;
            // A killed process must not change what the next owner has saved.
            if is_call_abandoned() {
                return result;
            }
            total_delay += OWNER_POLL_INTERVAL;
        }
    }

    pub fn request_owned_lease(self: &Arc<Self>, shard: ShardId, directory: InodeId) {
        if self.is_write_back_enabled() {
            self.access_cache(shard, |cache| cache.request_owned_lease(directory));
        }
    }
}
