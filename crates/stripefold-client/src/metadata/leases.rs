//! The messages that acquire and release leases and acknowledge revocations.

use std::sync::Arc;

use futures::StreamExt;
use futures::future::{BoxFuture, OptionFuture, join};
use futures::stream::FuturesUnordered;
use stripefold_protocol::metadata::{
    AcknowledgeRevocations, AcquireLeases, Grant, LeaseKey, MAX_BATCH_LENGTH, ReleaseLeases,
    Revocation, SessionHandle,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, Inode, InodeId, Result, ShardId};

use super::Metadata;
use crate::cache::{LeaseBatch, ShardCache};
use crate::sessions::RevocationHandler;

/// Longer, because a shard that answers this late is overloaded, and a read would wait in the same queue.
const PARENT_LEASE_TIMEOUT: Tunable = Tunable::from_secs(1);

impl RevocationHandler for Metadata {
    fn handle_revocations(
        self: Arc<Self>,
        session: SessionHandle,
        revocations: &[Revocation],
    ) -> BoxFuture<'_, ()> {
        Box::pin(async move { self.apply_revocations(session, revocations).await })
    }
}

/// A revocation can overtake a grant.
const MAX_GRANT_ATTEMPTS: usize = 8;
const MERGE_POLL_INTERVAL: Tunable = Tunable::from_millis(1);

impl Metadata {
    /// One batch is in flight per shard, so batches grow with the load.
    pub(super) async fn send_lease_batches(&self, shard: ShardId) {
        while let Some(batch) = self.cache.access_shard(shard, ShardCache::take_lease_batch) {
            let LeaseBatch {
                keys_to_acquire: keys,
                urgent_keys,
                leases_to_release: leases,
                session,
            } = batch;
            if let Some(id) = session.filter(|_| !leases.is_empty()) {
                let request = ReleaseLeases { session: SessionHandle { shard, id }, leases };
                self.sessions.wait_while_paused().await;
                let deadline = self.context.create_deadline();
                // A read lease that stays recorded costs only a needless revocation.
                if self.context.cluster.call_leader(shard, &request, deadline).await
                    == Err(Error::Timeout)
                {
                    self.cache.access_shard(shard, |cache| {
                        cache.repeat_write_lease_releases(id, request.leases)
                    });
                }
            }
            if keys.is_empty() {
                continue;
            }
            let (grants, generation) =
                self.acquire_leases(shard, &keys, urgent_keys).await.unwrap_or_default();
            let granted_count = grants.iter().flatten().count();
            metrics::counter!("stripefold_client_granted_leases_total")
                .increment(granted_count as u64);
            let mut grants = grants.into_iter();
            self.cache.access_shard(shard, |cache| {
                for key in keys {
                    cache.install_grant(key, grants.next().flatten(), generation);
                }
            });
            self.cache.notify_lease_answers(shard);
        }
    }

    /// Returns the grants and the cache generation in which they were requested.
    async fn acquire_leases(
        &self,
        shard: ShardId,
        keys: &[LeaseKey],
        urgent_keys: Vec<LeaseKey>,
    ) -> Result<(Vec<Option<Grant>>, Option<u64>)> {
        let (session, deadline) =
            (self.sessions.get_session(shard).await?, self.context.create_deadline());
        self.sessions.verify_liveness(&session, deadline).await?;
        // A term costs two log entries, a poll and renewals, so none is started for a likely refusal.
        let needs_term = self.cache.access_shard(shard, |cache| cache.is_term_required())
            || keys.iter().any(|key| key.is_write_lease());
        let term = OptionFuture::from(
            needs_term.then(|| self.sessions.verify_session(&session, deadline)),
        );
        let session = session.get_handle();
        // A new cache id is stored before the generation is raised, so it is read afterwards.
        let generation = self.cache.access_shard(shard, |cache| cache.get_generation(session.id));
        let cache = self.cache.get_cache_id();
        let request = AcquireLeases { session, cache, keys: keys.to_vec(), urgent_keys };
        let seen_index = self.cache.get_seen_index(shard);
        let (result, _) =
            join(self.context.cluster.call_leader(shard, &request, deadline), term).await;
        let last_grant = result.iter().flatten().flatten().last();
        self.cache.observe_index(shard, last_grant.map_or(0, |grant| grant.index));
        if result == Err(Error::SessionExpired) {
            self.sessions.record_session_expiry(session);
        }
        let grants =
            result?.into_iter().map(|grant| grant.filter(|grant| grant.index >= seen_index));
        Ok((grants.collect(), generation))
    }

    /// Like `get_inode`, for a directory above a change. Concurrent changes share the request for its
    /// lease; otherwise each would read the inode, which overloads its shard at the start of a storm.
    pub async fn get_parent_inode(self: &Arc<Self>, directory: InodeId) -> Result<Arc<Inode>> {
        if let Some(inode) = self.cache.find_inode(directory) {
            return Ok(inode);
        }
        let (shard, keys) = (directory.get_shard(), [LeaseKey::Attributes(directory)]);
        let answer = self.cache.wait_for_lease_answers(shard, &keys);
        drop(self.get_runtime().run_with_timeout(PARENT_LEASE_TIMEOUT.get_value(), answer).await);
        // After a revocation, the request accompanies the first read instead of following it.
        self.cache.access_shard(shard, |cache| {
            if cache.find_stale_inode(directory).is_some_and(|inode| inode.link_count > 0) {
                cache.request_lease(keys[0]);
            }
        });
        self.get_inode(directory).await
    }

    /// Returns the index of a valid grant of the data of the file `id`, unless the shard gives none.
    pub async fn acquire_data_lease<F: Future<Output = Result<()>>>(
        self: &Arc<Self>,
        id: InodeId,
        prepare_retry: impl Fn() -> F,
    ) -> Result<Option<u64>> {
        let (shard, key) = (id.get_shard(), LeaseKey::Contents(id));
        let find_grant = || self.cache.access_shard(shard, |cache| cache.find_grant_index(key));
        for attempt in 0..MAX_GRANT_ATTEMPTS {
            if let Some(index) = find_grant() {
                return Ok(Some(index));
            }
            if attempt > 0 {
                prepare_retry().await?;
            }
            let session = self.sessions.get_session(shard).await?;
            self.context
                .run_with_deadline(|deadline| self.sessions.verify_session(&session, deadline))
                .await?;
            self.cache.access_shard(shard, |cache| cache.request_urgent_grant(key));
            self.cache.wait_for_lease_answers(shard, &[key]).await;
        }
        Ok(find_grant())
    }

    async fn release_file_data(&self, id: InodeId) {
        // The sessions of a previous process are restored before its open files.
        drop(self.restoration.lock());
        if let Some(invalidate_pages) = self.page_cache.invalidation.get() {
            invalidate_pages(id).await;
        }
        while self.page_cache.merging_files.lock().contains(&id) {
            self.get_runtime().sleep(MERGE_POLL_INTERVAL.get_value()).await;
        }
    }

    /// Drops the revoked leases, in the kernel too, and acknowledges them.
    async fn apply_revocations(
        self: &Arc<Self>,
        session: SessionHandle,
        revocations: &[Revocation],
    ) {
        if let Some(kernel) = self.cache.get_kernel_cache() {
            let directories = revocations.iter().map(|revocation| revocation.key.get_directory());
            futures::future::join_all(directories.filter_map(|id| kernel.prepare_revocation(id)))
                .await;
        }
        let pending = self
            .cache
            .access_shard(session.shard, |cache| cache.apply_revocations(session.id, revocations));
        metrics::counter!("stripefold_client_revoked_leases_total").increment(pending.len() as u64);
        let completions = pending.into_iter().map(|revocation| {
            let metadata = self.clone();
            async move {
                if let LeaseKey::Exclusive(directory) = revocation.key {
                    // Each failure is that of a request, which is repeated after a delay.
                    while metadata.log.drain_inode_log(session.shard, &[directory]).await
                        == Err(Error::Timeout)
                    {}
                }
                if let LeaseKey::Contents(id) = revocation.key {
                    // The kernel can be waiting for a READ or WRITE that the storage nodes delay. After the
                    // timeout, the write-back of a page that the change has outdated fails.
                    let timeout = metadata.context.cluster.get_settings().lease_term / 2;
                    let release = metadata.release_file_data(id);
                    if metadata.get_runtime().run_with_timeout(timeout, release).await.is_err() {
                        tracing::warn!(inode = %id, "the kernel has not dropped its pages in time");
                    }
                }
                revocation
            }
        });
        let mut batches = FuturesUnordered::from_iter(completions).ready_chunks(MAX_BATCH_LENGTH);
        let metadata = self.clone();
        self.context.spawn_background(async move {
            while let Some(revocations) = batches.next().await {
                metadata
                    .cache
                    .access_shard(session.shard, |cache| cache.begin_acknowledgement(&revocations));
                metadata.sessions.wait_while_paused().await;
                let request = AcknowledgeRevocations { session, revocations };
                let deadline = metadata.context.create_deadline();
                // The next renewal reports an unacknowledged revocation again.
                let result =
                    metadata.context.cluster.call_leader(session.shard, &request, deadline).await;
                metadata.cache.access_shard(session.shard, |cache| {
                    cache.end_acknowledgement(&request.revocations);
                    if result == Err(Error::Timeout) {
                        let leases = request.revocations.iter().map(|item| (item.key, item.index));
                        cache.repeat_write_lease_releases(session.id, leases.collect());
                    }
                });
            }
        });
    }
}
