//! Quotas of directories.

use futures::future::try_join_all;
use stripefold_protocol::image::{ImageId, ImageTree};
use stripefold_protocol::metadata::{Operation, RenameMode, check_name_not_reserved};
use stripefold_protocol::usage::{
    GetQuotaUsage, GetRetainedBytes, GetUsage, QuotaUsage, TreeUsage, Usage,
};
use stripefold_protocol::{Errno, Error, FileKind, Inode, InodeId, Name, Result, ShardId};
use tokio::sync::MutexGuard;

use super::Client;
use crate::quota::{MovedName, QuotaList, UnnamedData};
use crate::{FileSystemStatistics, LookupReply, QuotaCharge};

impl Client {
    /// [`Usage::UNLIMITED`] removes the quota.
    pub async fn set_quota(&self, directory: InodeId, limit: Usage) -> Result<()> {
        let operation = Operation::SetQuota { directory, limit };
        self.0.metadata.mutations.mutate(directory.get_shard(), operation).await.map(drop)
    }

    pub async fn get_quota_usage(&self, directory: InodeId) -> Result<QuotaUsage> {
        Ok(self
            .0
            .metadata
            .sessions
            .query_shard(directory.get_shard(), &GetQuotaUsage { directory })
            .await?
            .value)
    }

    /// Fails with `QuotaExceeded` unless `amount` fits below `directory`. Commit it right afterwards.
    pub async fn reserve_quota(&self, directory: InodeId, amount: Usage) -> Result<QuotaCharge> {
        self.charge_quotas(&self.0.quotas.list_directory_quotas(directory).await?, amount).await
    }

    /// The open `file` is going to replace files in `directory` that have its bytes. So its writes, and its
    /// link into `directory`, charge no bytes to the quotas that count those files.
    pub async fn discount_quotas(&self, file: InodeId, directory: InodeId) -> Result<()> {
        let quotas = self.0.quotas.list_directory_quotas(directory).await?;
        self.0.files.set_discounted_quotas(file, quotas.into_keys().collect());
        Ok(())
    }

    /// What a new name of `inode` in `directory` is charged.
    pub(super) async fn compute_link_usage(
        &self,
        inode: &Inode,
        directory: InodeId,
    ) -> Result<Usage> {
        let usage = TreeUsage::from_inode(inode).to_usage();
        let discounted = self.0.files.list_discounted_quotas(inode.id);
        let is_discounted = !discounted.is_empty()
            && (self.0.quotas.list_directory_quotas(directory).await?.keys())
                .all(|id| discounted.contains(id));
        Ok(if is_discounted { Usage { bytes: 0, ..usage } } else { usage })
    }

    /// Like [`Self::reserve_quota`], but `Exists` takes precedence, as `mkdir -p` needs. Every new
    /// name passes through here, so this also refuses the reserved one.
    pub(super) async fn reserve_name_quota(
        &self,
        directory: InodeId,
        name: &Name,
        amount: Usage,
    ) -> Result<QuotaCharge> {
        check_name_not_reserved(directory, name)?;
        let result = self.reserve_quota(directory, amount).await;
        if let Err(Error::Posix(Errno::QuotaExceeded)) = result
            && let LookupReply::Found(_) = self.lookup(directory, name).await?
        {
            return Err(Errno::Exists.into());
        }
        result
    }

    /// Like [`Self::reserve_name_quota`] for a clone of `tree`.
    pub(super) async fn reserve_clone_quota(
        &self,
        directory: InodeId,
        name: &Name,
        tree: &ImageTree,
    ) -> Result<(QuotaCharge, Option<MutexGuard<'_, ()>>)> {
        let usage = TreeUsage::from_image(&tree.directory).to_usage() + Usage::ONE_INODE;
        let reserve_usage = async || match self.reserve_name_quota(directory, name, usage).await {
            Err(Error::Posix(Errno::QuotaExceeded)) => Ok(None),
            result => result.map(Some),
        };
        if let Some(charge) = reserve_usage().await? {
            return Ok((charge, None));
        }
        // Only the first clone ends the charge for what snapshots retain. A refusal waits for that.
        let mut charge = QuotaCharge::default();
        let guard = self.0.quotas.lock_retention_discount().await?;
        if let Some(charge) = reserve_usage().await? {
            return Ok((charge, None));
        }
        for (id, quota) in self.0.quotas.list_directory_quotas(directory).await? {
            let amount = usage - Usage::from_bytes(self.sum_retained_bytes(tree.image, id).await?);
            match self.charge_quotas(&QuotaList::from([(id, quota)]), amount).await {
                Ok(share) => charge.merge_charge(share),
                Err(error) => {
                    charge.cancel_charge();
                    return Err(error);
                }
            }
        }
        Ok((charge, Some(guard)))
    }

    /// See [`GetRetainedBytes`].
    async fn sum_retained_bytes(&self, image: ImageId, directory: InodeId) -> Result<u64> {
        if self.get_quota_usage(directory).await?.retained_bytes == 0 {
            return Ok(0);
        }
        let queries = (0..self.get_cluster().get_map().shard_count).map(ShardId).map(|shard| {
            let request = GetRetainedBytes { shard, image, directory };
            async move { self.0.metadata.sessions.query_shard(shard, &request).await }
        });
        Ok(try_join_all(queries).await?.iter().map(|reply| reply.value).sum())
    }

    async fn charge_quotas(&self, quotas: &QuotaList, amount: Usage) -> Result<QuotaCharge> {
        let start_commits = || self.0.files.start_commits();
        self.0.quotas.charge_quotas(quotas, amount, UnnamedData::NONE, Some(&start_commits)).await
    }

    /// Charges what a rename moves into a quota, and its whiteout. `names` are the source and the target.
    /// Also returns the inodes that it moves between quotas.
    pub(super) async fn reserve_rename_quota(
        &self,
        names: [(InodeId, &Name); 2],
        mode: RenameMode,
    ) -> Result<(QuotaCharge, Vec<MovedName>)> {
        let source_quotas = self.0.quotas.list_directory_quotas(names[0].0).await?;
        let mut target_quotas = self.0.quotas.list_directory_quotas(names[1].0).await?;
        let (source_quotas, common_quotas): (QuotaList, QuotaList) =
            source_quotas.into_iter().partition(|(id, _)| target_quotas.remove(id).is_none());
        let mut moves = Vec::new();
        if !source_quotas.is_empty() || !target_quotas.is_empty() {
            let move_count = if mode == RenameMode::Exchange { 2 } else { 1 };
            for [(directory, name), (target, _)] in
                [names, [names[1], names[0]]].into_iter().take(move_count)
            {
                if let LookupReply::Found(entry) = self.lookup(directory, name).await? {
                    let inode = entry.attributes.inode.id;
                    moves.push(MovedName { inode, source: Some(directory), target });
                }
            }
        }
        let (further_quotas, can_replace) = match mode {
            RenameMode::Exchange => (source_quotas, true),
            RenameMode::Whiteout { can_replace, .. } => (common_quotas, can_replace),
            _ => (QuotaList::default(), mode != RenameMode::NoReplace),
        };
        if target_quotas.is_empty() && further_quotas.is_empty() {
            return Ok((QuotaCharge::default(), moves));
        }
        let (source, target) =
            (self.get_name_usage(names[0]).await?, self.get_name_usage(names[1]).await?);
        if !can_replace && target != Usage::ZERO {
            return Err(Errno::Exists.into());
        }
        let mut charge = self.charge_quotas(&target_quotas, source - target).await?;
        let further_usage = match mode {
            RenameMode::Exchange => target - source,
            _ => Usage::ONE_INODE - target,
        };
        charge.merge_charge(self.charge_quotas(&further_quotas, further_usage).await?);
        Ok((charge, moves))
    }

    /// The reply to the removal of `name` can lack its inode. Returns `None` if that has another name.
    pub(super) fn guess_named_inode(&self, location: (InodeId, &Name)) -> Option<InodeId> {
        self.find_last_known_target(location).filter(|id| !self.0.metadata.has_several_links(*id))
    }

    /// Call before the name at `location` is removed.
    pub(super) async fn load_fallback_quotas(&self, location: (InodeId, &Name)) {
        if let Some(id) = self.find_last_known_target(location)
            && self.0.open_files.is_open_for_writing(id)
            && self.0.metadata.has_several_links(id)
        {
            Box::pin(self.0.files.load_fallback_quotas(location.0, id)).await;
        }
    }

    pub(super) fn find_last_known_target(
        &self,
        (directory, name): (InodeId, &Name),
    ) -> Option<InodeId> {
        let shard = self.0.metadata.cache.locate_name(directory, name).shard;
        let entry = self
            .0
            .metadata
            .cache
            .access_shard(shard, |cache| cache.get_last_known_entry(directory, name));
        entry.map(|entry| entry.inode)
    }

    async fn get_name_usage(&self, (directory, name): (InodeId, &Name)) -> Result<Usage> {
        let LookupReply::Found(reply) = self.lookup(directory, name).await? else {
            return Ok(Usage::ZERO);
        };
        match &*reply.attributes.inode {
            inode if inode.kind == FileKind::Directory => self.get_usage(inode.id).await,
            inode => Ok(Usage::ONE_INODE + Usage::from_bytes(inode.allocated_bytes)),
        }
    }

    /// Like [`Self::get_statistics`], under the quotas above `inode` that have the least room.
    pub async fn get_quota_statistics(&self, inode: InodeId) -> Result<FileSystemStatistics> {
        let (metadata, mut statistics) = (&self.0.metadata, self.get_statistics().await?);
        // `restart-mount` calls `statfs`.
        if self.find_fence().is_some() {
            return Ok(statistics);
        }
        let quotas = self.0.quotas.list_inode_quotas(&*metadata.get_inode(inode).await?).await?;
        let mut min_available = Usage::UNLIMITED;
        for (directory, (limit, ..)) in quotas.unwrap_or_default() {
            let available = match self.get_quota_usage(directory).await {
                // The quota is that of an outer link, or was above the scope and has just been removed.
                Err(error) if error.to_errno() == Errno::AccessDenied => continue,
                usage => limit - usage?.total,
            };
            let available =
                available - Usage::from_bytes(self.0.files.sum_unnamed_bytes(directory));
            if limit.bytes != u64::MAX && available.bytes < min_available.bytes {
                min_available.bytes = available.bytes;
                (statistics.capacity_bytes, statistics.free_bytes) = (limit.bytes, available.bytes);
                statistics.available_bytes = statistics.available_bytes.min(available.bytes);
            }
            if limit.inode_count != u64::MAX && available.inode_count < min_available.inode_count {
                min_available.inode_count = available.inode_count;
                statistics.free_inode_count = available.inode_count;
                statistics.inode_count = limit.inode_count - available.inode_count;
            }
        }
        Ok(statistics)
    }

    /// The usage of `inode` with everything below it.
    pub async fn get_usage(&self, inode: InodeId) -> Result<Usage> {
        self.drain_inode_log(inode).await?;
        let request = GetUsage { shard: inode.get_shard(), inodes: vec![inode] };
        let usage =
            self.0.metadata.sessions.query_shard(request.shard, &request).await?.value.pop();
        Ok(usage.flatten().ok_or(Errno::Stale)?.to_usage())
    }
}
