//! Recalls exclusive leases.

use std::sync::Arc;

use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::{CacheId, Error, InodeId, Result};

use super::Leader;
use crate::state::{Command, Contention, Reader};

impl Leader {
    /// Fails with `Conflict`, on which a query waits, and starts a recall if a read of `cache` can
    /// miss a deferred create in `directory`.
    pub fn check_no_deferred_creates(
        self: &Arc<Self>,
        reader: Reader<'_>,
        directory: InodeId,
        cache: CacheId,
    ) -> Result<()> {
        if !reader.has_other_exclusive_holder(directory, cache) {
            return Ok(());
        }
        let change = Contention { key: LeaseKey::Exclusive(directory), cache, has_revoked: true };
        self.contention.lock().record(self.runtime.now(), &[change]);
        self.start_recall(directory);
        Err(Error::Conflict)
    }

    /// After a failure or a failover, the next attempt of a blocked request starts it again.
    pub(super) fn start_recall(self: &Arc<Self>, directory: InodeId) {
        if !self.recalls.lock().insert(directory) {
            return;
        }
        metrics::counter!("stripefold_metadata_exclusive_recalls_total").increment(1);
        let leader = self.clone();
        self.spawn(async move {
            let result = leader.end_exclusive_lease(directory).await;
            leader.recalls.lock().remove(&directory);
            if result.is_ok() {
                leader.entry_unlocked.notify_waiters();
            }
        });
    }

    async fn end_exclusive_lease(self: &Arc<Self>, directory: InodeId) -> Result<()> {
        let key = LeaseKey::Exclusive(directory);
        let list_revocations = || -> Vec<_> {
            self.read(|reader| {
                reader.state.leases.list_key_revocations(key, Default::default()).collect()
            })
        };
        if list_revocations().is_empty() {
            self.propose(Command::RecallExclusiveLease(directory)).await?;
        }
        let revocations = list_revocations();
        let last_index = revocations.last().map_or(0, |(_, revocation)| revocation.index);
        self.wait_for_key(key, last_index, None).await?;
        self.propose(Command::ForgetRevocations(revocations)).await.map(drop)
    }
}
