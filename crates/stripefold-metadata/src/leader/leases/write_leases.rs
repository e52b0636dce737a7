//! Completes the grants of write leases, and recalls them.

use std::sync::Arc;

use stripefold_protocol::metadata::{Grant, LeaseKey};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{CacheId, Errno, Error, Inode, InodeId, Result};
use stripefold_shard::{Command, Contention, Reader, find_covering_directory};

use crate::leader::{Leader, RETRY_DELAY};

/// How long the grant of a write lease waits for the readers that it has revoked.
const READER_TIMEOUT: Tunable = Tunable::from_millis(250);

impl Leader {
    /// Waits until no other cache uses the read leases that `grants` exclude. Takes a write lease
    /// back if a reader is slow, since the client's other requests for leases wait meanwhile.
    pub async fn complete_write_grants(
        self: &Arc<Self>,
        keys: &[LeaseKey],
        grants: &mut [Option<Grant>],
        cache: CacheId,
    ) -> Result<()> {
        let deadline = self.runtime.now() + READER_TIMEOUT.get_value();
        for (key, grant) in keys.iter().zip(grants).filter(|(_, grant)| grant.is_some()) {
            let LeaseKey::Exclusive(directory) = *key else { continue };
            self.wait_for_directory_files(directory, cache).await;
            let read_keys = [LeaseKey::Contents(directory), LeaseKey::Attributes(directory)];
            let revocations = async {
                self.wait_for_revocations(&read_keys, cache).await?;
                // A logged change has no reply that could wait for the holder's own revocations.
                self.wait_for_cache_revocations(cache).await
            };
            match self.runtime.run_until(deadline, revocations).await {
                Ok(result) => result?,
                Err(_) => {
                    *grant = None;
                    self.start_recall(directory);
                }
            }
        }
        Ok(())
    }

    /// Like [`Self::check_no_logged_changes`], for each of `inodes`.
    pub fn check_no_logged_attributes<'a>(
        self: &Arc<Self>,
        reader: Reader<'_>,
        inodes: impl Iterator<Item = &'a Inode>,
        cache: CacheId,
    ) -> Result<()> {
        let mut result = Ok(());
        for inode in inodes {
            result = result.and(match find_covering_directory(inode) {
                Some(directory) if directory == inode.id => {
                    self.check_no_logged_times(reader, directory, cache)
                }
                Some(directory) => self.check_no_logged_changes(reader, directory, cache),
                None => Ok(()),
            });
        }
        result
    }

    /// Like [`Self::check_no_logged_changes`], for the attributes of `directory`. Those of a silent
    /// owner's root can be read, since a takeover needs its path.
    pub fn check_no_logged_times(
        self: &Arc<Self>,
        reader: Reader<'_>,
        directory: InodeId,
        cache: CacheId,
    ) -> Result<()> {
        match self.check_no_logged_changes(reader, directory, cache) {
            Err(Error::Posix(Errno::Busy)) if reader.state.ownership.is_tree_root(directory) => {
                Ok(())
            }
            result => result,
        }
    }

    /// Fails with `Conflict`, on which a query waits, and starts a recall if a read of `cache` can
    /// miss a logged operation in `directory`.
    pub fn check_no_logged_changes(
        self: &Arc<Self>,
        reader: Reader<'_>,
        directory: InodeId,
        cache: CacheId,
    ) -> Result<()> {
        reader.check_no_silent_owner(directory, cache)?;
        if !reader.has_other_exclusive_holder(directory, cache) {
            return Ok(());
        }
        if self.start_recall(directory) {
            let change =
                Contention { key: LeaseKey::Exclusive(directory), cache, has_revoked: true };
            self.leases.contention.lock().record(self.runtime.now(), &[change]);
        }
        Err(Error::Conflict)
    }

    /// Returns false if it is running. After a failure or a failover, the next attempt of a blocked request starts it again.
    pub fn start_recall(self: &Arc<Self>, directory: InodeId) -> bool {
        if !self.leases.recalls.lock().insert(directory) {
            return false;
        }
        metrics::counter!("stripefold_metadata_exclusive_recalls_total").increment(1);
        let leader = self.clone();
        self.spawn(async move {
            let result = leader.end_exclusive_lease(directory).await;
            leader.leases.recalls.lock().remove(&directory);
            if result.is_ok() {
                leader.reads.retry_blocked_reads();
            }
        });
        true
    }

    async fn end_exclusive_lease(self: &Arc<Self>, directory: InodeId) -> Result<()> {
        // No write lease is granted until the revoked one has ended.
        let list_revocations = || -> Vec<_> {
            self.read(|Reader { state, .. }| {
                state
                    .leases
                    .list_key_revocations(LeaseKey::Exclusive(directory), Default::default())
                    .collect()
            })
        };
        if list_revocations().is_empty() {
            self.propose(Command::RecallExclusiveLease(directory)).await?;
        }
        let revocations = list_revocations();
        for (_, revocation) in &revocations {
            self.wait_for_key(revocation.key, revocation.index, None).await?;
        }
        let is_acknowledged = (revocations.iter())
            .all(|(session, revocation)| self.is_acknowledged(*session, *revocation));
        if is_acknowledged {
            return self.propose(Command::ForgetRevocations(revocations)).await.map(drop);
        }
        // The blocked requests are refused as soon as the end of the owner's term is logged.
        if self.read(|reader| reader.state.ownership.is_lease_owned(directory)) {
            self.runtime.sleep(RETRY_DELAY.get_value()).await;
            return Ok(());
        }
        self.propose(Command::ForgetUnacknowledgedRevocations(revocations)).await.map(drop)
    }
}
