//! Rename. The kernel moves an entry together with its timeout, so either the lease of the new name
//! takes that timeout over, or the timeout has to end before the reply (I7).

use futures::future::OptionFuture;
use stripefold_protocol::metadata::{
    Effects, EntryChange, LeaseKey, Operation, Rename, RenameMode,
};
use stripefold_protocol::{InodeId, Name, Result};

use super::Client;
use super::names::find_entry_change;

type Location<'a> = (InodeId, &'a Name);

impl Client {
    /// Returns true, once per rename, if the kernel should look the names up again first: their
    /// new timeouts of zero let [`Self::rename`] skip the wait for the old ones.
    pub async fn prepare_rename(
        &self,
        source_directory: InodeId,
        source_name: &Name,
        target_directory: InodeId,
        target_name: &Name,
        mode: RenameMode,
    ) -> bool {
        let (source, target) = ((source_directory, source_name), (target_directory, target_name));
        let is_source_demanded = self.demand_revalidation(source, target).await;
        is_source_demanded
            | (mode == RenameMode::Exchange && self.demand_revalidation(target, source).await)
    }

    async fn demand_revalidation(
        &self,
        (directory, name): Location<'_>,
        target: Location<'_>,
    ) -> bool {
        let metadata = &self.0.metadata;
        let shard = metadata.locate_name(directory, name).shard;
        let target_shard = metadata.locate_name(target.0, target.1).shard;
        let deadline =
            metadata.access_cache(shard, |cache| cache.get_kernel_name_deadline(directory, name));
        let Some(deadline) = deadline else { return false };
        // With this record, a revocation of the target's lease cannot complete during the rename.
        metadata.wait_for_lasting_lease(target_shard, LeaseKey::Contents(target.0), deadline).await;
        !metadata.access_cache(target_shard, |cache| {
            cache.reserve_kernel_name(target.0, target.1, deadline)
        }) && metadata.access_cache(shard, |cache| cache.demand_revalidation(directory, name))
    }

    pub async fn rename(
        &self,
        source_directory: InodeId,
        source_name: &Name,
        target_directory: InodeId,
        target_name: &Name,
        mode: RenameMode,
    ) -> Result<()> {
        let metadata = &self.0.metadata;
        let (source, target) = ((source_directory, source_name), (target_directory, target_name));
        let source_shard = metadata.locate_name(source_directory, source_name).shard;
        // A file that is renamed before it is closed appears under its new name with its data.
        let guess = metadata
            .access_cache(source_shard, |cache| cache.guess_entry(source_directory, source_name));
        OptionFuture::from(guess.map(|entry| self.0.files.commit(entry.inode)))
            .await
            .transpose()?;
        let create_operation = || {
            Operation::Rename(Rename {
                source_directory,
                source_name: source_name.clone(),
                target_directory,
                target_name: target_name.clone(),
                target_shard: metadata.locate_name(target_directory, target_name).shard,
                mode,
            })
        };
        let effects = self.mutate_name(source_directory, source_name, create_operation).await?;
        self.move_kernel_name(source, target, &effects).await;
        if mode == RenameMode::Exchange {
            self.move_kernel_name(target, source, &effects).await;
        }
        Ok(())
    }

    async fn move_kernel_name(
        &self,
        (directory, name): Location<'_>,
        target: Location<'_>,
        effects: &Effects,
    ) {
        let metadata = &self.0.metadata;
        let Some(kernel) = metadata.get_kernel_cache() else { return };
        // A split can have moved the name since the kernel received it.
        let shards = [metadata.locate_name(directory, name).shard, directory.get_shard()];
        let deadlines = shards.map(|shard| {
            metadata.access_cache(shard, |cache| cache.get_kernel_name_deadline(directory, name))
        });
        let Some(deadline) = deadlines.into_iter().flatten().max() else { return };

        let partition = metadata.locate_name(target.0, target.1);
        let change = find_entry_change(effects, target.0, target.1);
        let inherit_name = || {
            metadata.access_cache(partition.shard, |cache| {
                cache.find_name(partition, target.1) == Some(change.and_then(|change| change.entry))
                    && cache.reserve_kernel_name(target.0, target.1, deadline)
            })
        };
        let extend_invalidation = |change: &EntryChange| {
            metadata.access_cache(change.shard, |cache| cache.extend_invalidation(change, deadline))
        };
        if inherit_name() || change.is_some_and(extend_invalidation) {
            return;
        }
        metadata
            .wait_for_lasting_lease(partition.shard, LeaseKey::Contents(target.0), deadline)
            .await;
        if !inherit_name() {
            metrics::counter!("stripefold_client_delayed_renames_total").increment(1);
            let invalidation = kernel.invalidate_entries(directory, vec![name.clone()]);
            drop(self.get_runtime().run_until(deadline, invalidation).await);
        }
    }
}
