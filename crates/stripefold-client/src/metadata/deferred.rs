//! Sends deferred creates: with the file's first commit, or alone when something depends on them.

use std::sync::Arc;

use futures::future::join_all;
use stripefold_protocol::metadata::{
    AttributeChanges, Effects, LeaseKey, NewInode, Operation, ReserveInodeNumbers,
};
use stripefold_protocol::{Errno, Error, Inode, InodeId, Name, Result, ShardId};

use super::Metadata;
use super::effects::list_changed_names;
use crate::cache::{DEFERRAL_PERIOD, DeferredCreate, Partition, ShardCache};

impl Metadata {
    /// Creates a regular file in `parent` without a message, if an exclusive lease permits that.
    pub fn defer_create(
        self: &Arc<Self>,
        parent: &Inode,
        name: &Name,
        inode: &NewInode,
    ) -> Option<Arc<DeferredCreate>> {
        let partition = self.locate_name(parent.id, name);
        if !crate::space::try_reserve_create(self, partition.shard) {
            return None;
        }
        let time = self.clock.choose_time();
        let create = self.access_cache(partition.shard, |cache| {
            cache.defer_create(partition, name, inode, time)
        })?;
        self.refresh_directory_times(parent.id);
        metrics::counter!("stripefold_client_deferred_creates_total").increment(1);
        Some(create)
    }

    pub fn request_exclusive_lease(
        self: &Arc<Self>,
        Partition { directory, shard, .. }: Partition,
    ) {
        if self.cluster.get_settings().exclusive_leases {
            self.access_cache(shard, |cache| cache.request_exclusive_lease(directory));
        }
    }

    pub(super) async fn reserve_inode_numbers(self: &Arc<Self>, shard: ShardId) {
        let reservation = async {
            let request =
                ReserveInodeNumbers { session: self.get_session(shard).await?.get_handle() };
            self.cluster.call_leader(shard, &request, self.create_deadline()).await
        };
        let numbers = reservation.await.ok();
        self.access_cache(shard, |cache| cache.end_inode_reservation(numbers));
    }

    pub(super) async fn maintain_exclusive_leases(self: &Arc<Self>, shard: ShardId) {
        while let Some(creates) = self.access_cache(shard, ShardCache::maintain_exclusive_leases) {
            creates.iter().for_each(|create| self.send_create(create));
            self.get_runtime().sleep(DEFERRAL_PERIOD).await;
        }
    }

    /// Starts to send `create` alone, unless it has been sent.
    fn send_create(self: &Arc<Self>, create: &Arc<DeferredCreate>) {
        if !create.claim_sending() {
            return;
        }
        metrics::counter!("stripefold_client_separate_creates_total").increment(1);
        let (metadata, create) = (self.clone(), create.clone());
        self.get_runtime().poll_then_spawn(async move {
            let operation = Operation::CreateAndCommit {
                file: create.file.clone(),
                changes: Vec::new(),
                attributes: AttributeChanges::default(),
            };
            let result = metadata.mutate(create.file.id.get_shard(), operation).await;
            drop(metadata.finish_create(&create, result));
        });
    }

    /// If `operation` is the first commit of a deferred file, returns the create and the operation
    /// that does both. The caller has to pass its result to [`Self::finish_create`].
    pub(super) fn merge_create(
        self: &Arc<Self>,
        operation: &Operation,
    ) -> Option<(Arc<DeferredCreate>, Operation)> {
        let Operation::Commit { inode, changes, attributes } = operation else { return None };
        let create = self
            .access_cache(inode.get_shard(), |cache| cache.find_deferred_by_inode(*inode))
            .filter(|create| create.claim_sending())?;
        let (file, changes) = (create.file.clone(), changes.clone());
        Some((create, Operation::CreateAndCommit { file, changes, attributes: *attributes }))
    }

    /// Records the outcome. The call that created the file has succeeded, so a refusal becomes `EIO`.
    pub(super) fn finish_create(
        self: &Arc<Self>,
        create: &DeferredCreate,
        result: Result<Effects>,
    ) -> Result<Effects> {
        let file = &create.file;
        let result = result.map_err(|error| {
            tracing::error!(inode = %file.id, name = ?file.name, %error, "a deferred create failed");
            metrics::counter!("stripefold_client_failed_creates_total").increment(1);
            match error {
                Error::Posix(Errno::NoSpace) => error,
                _ => Error::Unavailable(format!("the create of inode {} failed: {error}", file.id)),
            }
        });
        self.access_cache(file.id.get_shard(), |cache| {
            cache.remove_deferred_create(file);
            if result.is_err() {
                // The kernel has cached the name.
                cache.abandon_lease(LeaseKey::Contents(file.directory));
                cache.abandon_lease(LeaseKey::Exclusive(file.directory));
            }
        });
        drop(create.outcome.set(result.as_ref().map(drop).map_err(Error::clone)));
        result
    }

    pub async fn flush_create(self: &Arc<Self>, create: &Arc<DeferredCreate>) -> Result<()> {
        self.send_create(create);
        create.outcome.wait().await.clone()
    }

    /// Returns once the creates that `list_creates` selects in `shard` have an outcome.
    async fn flush_creates<I: IntoIterator<Item = Arc<DeferredCreate>>>(
        self: &Arc<Self>,
        shard: ShardId,
        list_creates: impl FnOnce(&ShardCache) -> I,
    ) -> Result<()> {
        let creates = self.access_cache(shard, |cache| Vec::from_iter(list_creates(cache)));
        creates.iter().for_each(|create| self.send_create(create));
        let mut result = Ok(());
        for create in &creates {
            result = result.and(create.outcome.wait().await.clone());
        }
        result
    }

    /// Flushes the creates in `shard` of the files `ids` and in the directories `ids`. A failure is
    /// reported through the file's handles.
    pub(super) async fn flush_inode_creates(self: &Arc<Self>, shard: ShardId, ids: &[InodeId]) {
        let list_creates = |cache: &ShardCache| -> Vec<_> {
            ids.iter().flat_map(|id| cache.list_deferred_creates(*id)).collect()
        };
        drop(self.flush_creates(shard, list_creates).await);
    }

    /// Like `flush_inode_creates`, but leaves the creates in directories alone.
    pub async fn flush_file_creates(self: &Arc<Self>, shard: ShardId, ids: &[InodeId]) {
        let list_creates = |cache: &ShardCache| -> Vec<_> {
            ids.iter().filter_map(|id| cache.find_deferred_by_inode(*id)).collect()
        };
        drop(self.flush_creates(shard, list_creates).await);
    }

    pub(super) async fn flush_name_create(
        self: &Arc<Self>,
        shard: ShardId,
        directory: InodeId,
        name: &Name,
    ) -> Result<()> {
        self.flush_creates(shard, |cache| cache.find_deferred_by_name(directory, name)).await
    }

    /// Flushes the creates in all partitions of `directory`, or in all directories.
    pub async fn flush_directory_creates(
        self: &Arc<Self>,
        directory: Option<InodeId>,
    ) -> Result<()> {
        let flushes = self.iterate_shards().map(|shard| {
            self.flush_creates(shard.id, move |cache| match directory {
                Some(directory) => cache.list_deferred_creates(directory),
                None => cache.list_all_deferred_creates(),
            })
        });
        join_all(flushes.collect::<Vec<_>>()).await.into_iter().collect()
    }

    /// Flushes the creates that have to precede `operation`. Fails if the create of one of its names
    /// fails, because that name can then belong to another client's file.
    pub(super) async fn flush_preceding_creates(
        self: &Arc<Self>,
        shard: ShardId,
        operation: &Operation,
    ) -> Result<()> {
        for (shard, directory, name) in list_changed_names(shard, operation).into_iter().flatten() {
            self.flush_name_create(shard, directory, name).await?;
        }
        match operation {
            Operation::Link { target, .. } => {
                self.flush_file_creates(target.inode.get_shard(), &[target.inode]).await;
            }
            Operation::Commit { inode, .. } => self.flush_inode_creates(shard, &[*inode]).await,
            Operation::SetXattr { inode, .. } => {
                self.flush_file_creates(shard, &[*inode]).await;
            }
            Operation::SetPinned { inodes, .. } => self.flush_file_creates(shard, inodes).await,
            _ => {}
        }
        Ok(())
    }
}
