//! Replaces the state of all shards with that of a backup.

use std::collections::BTreeSet;
use std::io::{Read, Seek};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use stripefold_controller::recovery::{RecoveryOptions, install_backup_map, recover_groups};
use stripefold_protocol::history::get_timeline;
use stripefold_protocol::{Error, Result, ShardId, Stripe, StripeId};
use stripefold_rpc::ClusterClient;
use stripefold_scratch::{Scratch, ScratchMap};
use stripefold_stripes::{StripeChecker, StripeHealth};

use super::backup_file::{BackupFile, Manifest};
use super::requests::{RecoveryState, UpdateRecovery};
use super::rewriter::Rewriter;
use super::{
    LEADER_TIMEOUT, call_leader, list_backups, list_shards, release_backup, run_for_shards,
    update_shards,
};
use crate::state::{BackupStatus, is_replaced_by_restore, list_referenced_stripes};

const MAX_CONCURRENT_CHECK_COUNT: usize = 32;

/// Changes no replica if `file` is damaged, its backup is released or its stripes are unreadable
/// (I10). It can be repeated after a failure.
pub async fn restore_backup(
    cluster: &ClusterClient,
    scratch: &Scratch,
    mut file: impl Read + Seek,
    options: RecoveryOptions,
) -> Result<Manifest> {
    let cluster_id = cluster.get_config().cluster_id;
    let (mut reader, manifest) = BackupFile::open(&mut file, cluster_id)?;
    let mut stripes = scratch.create_map();
    while let Some((shard, page)) = reader.read_page()? {
        for (key, value) in page.pairs {
            for stripe in list_referenced_stripes(shard, &key, &value)? {
                stripes.insert(&stripe.id, &stripe)?;
            }
        }
    }
    stripes.flush()?;
    file.rewind()?;
    let (mut reader, _) = BackupFile::open(file, cluster_id)?;

    let unused_timeline = install_backup_map(cluster, &manifest.map).await?;
    list_retained_backups(&manifest, &read_led_shards(cluster, &manifest).await)?;
    // Empty, rolled-back and restored shards do not know that a backup was released.
    if !options.should_accept_data_loss {
        verify_stripes(cluster, &stripes).await?;
    }
    recover_groups(cluster, RecoveryOptions { should_accept_data_loss: true, ..options }).await?;
    let shards = list_shards(cluster).await?;
    let (states, shard_count) =
        (update_shards(cluster, &shards, None).await?, manifest.indexes.len());
    let states = states.get(..shard_count).ok_or_else(|| {
        Error::Invalid(format!(
            "the backup has {shard_count} shards, but the cluster has {}; run `stripefold admin \
             add-shards`",
            shards.len()
        ))
    })?;
    let retained_ids = list_retained_backups(&manifest, states)?;
    let mut rewriters = Rewriter::begin_all(cluster, &shards, true).await?;
    run_for_shards(rewriters.iter_mut().map(clear_shard)).await?;
    let mut next_page = reader.read_page()?;
    while next_page.is_some() {
        let mut batches = vec![None; shards.len()];
        while let Some((shard, page)) = next_page
            .take_if(|(shard, _)| batches.get(usize::from(shard.0)).is_none_or(Option::is_none))
        {
            let batch = batches.get_mut(usize::from(shard.0)).ok_or_else(|| {
                Error::Corrupt(format!("the backup has the unknown shard {shard}"))
            })?;
            *batch = Some(page.pairs);
            next_page = reader.read_page()?;
        }
        let writes = rewriters.iter_mut().zip(batches).map(|(rewriter, batch)| {
            rewriter
                .write_keys(batch.into_iter().flatten().map(|(key, value)| Ok((key, Some(value)))))
        });
        run_for_shards(writes).await?;
    }
    let timelines = manifest.indexes.iter().map(|index| get_timeline(*index) + 1);
    Rewriter::finish_all(rewriters, timelines.fold(unused_timeline, u64::max)).await?;

    for id in list_backups(cluster).await?.into_keys() {
        if retained_ids.as_ref().is_some_and(|ids| !ids.contains(&id)) {
            release_backup(cluster, id).await?;
        }
    }
    Ok(manifest)
}

/// The states of the backup's shards that answer without a recovery.
async fn read_led_shards(cluster: &ClusterClient, manifest: &Manifest) -> Vec<RecoveryState> {
    let deadline = cluster.get_runtime().now() + LEADER_TIMEOUT;
    let read_state = async |shard| {
        let read = call_leader(cluster, shard, &UpdateRecovery { shard, change: None }).await;
        read.ok()
    };
    let shards = (0..manifest.indexes.len() as u16).map(ShardId);
    let reads = shards.map(|shard| cluster.get_runtime().run_until(deadline, read_state(shard)));
    join_all(reads).await.into_iter().flatten().flatten().collect()
}

/// Reads the first block of each fragment.
async fn verify_stripes(
    cluster: &ClusterClient,
    stripes: &ScratchMap<StripeId, Stripe>,
) -> Result<()> {
    let checker = StripeChecker::new(cluster, true);
    let checks =
        stream::iter(stripes.iterate_rows()).map(async |row| checker.check_stripe(&row?.1).await);
    let mut reports = checks.buffer_unordered(MAX_CONCURRENT_CHECK_COUNT);
    let (mut lost_count, mut unavailable_count) = (0, 0);
    while let Some(report) = reports.try_next().await? {
        lost_count += u64::from(report.get_health() == StripeHealth::Lost);
        unavailable_count += u64::from(report.get_health() == StripeHealth::Unavailable);
    }
    let stripe_count = stripes.count_rows();
    match (lost_count, unavailable_count) {
        (0, 0) => Ok(()),
        (0, _) => Err(Error::Unavailable(format!(
            "{unavailable_count} of the backup's {stripe_count} stripes are on storage nodes that \
             do not answer; start them, or pass --accept-data-loss if they are lost for good"
        ))),
        _ => Err(Error::Invalid(format!(
            "the storage nodes lack {lost_count} of the backup's {stripe_count} stripes, because it \
             was released or their disks were lost; restore another backup, or pass \
             --accept-data-loss to restore it with unreadable files"
        ))),
    }
}

/// Fails unless they include the manifest's. Returns `None` if every shard can have lost its list.
fn list_retained_backups(
    manifest: &Manifest,
    states: &[RecoveryState],
) -> Result<Option<BTreeSet<u64>>> {
    let (id, mut retained_ids) = (manifest.id, None::<BTreeSet<_>>);
    for state in states.iter().filter(|state| !state.needs_repair && state.shard_count > 0) {
        if state.backups.get(&id).is_none_or(|backup| backup.status == BackupStatus::Releasing) {
            return Err(Error::Invalid(format!(
                "backup {id:016x} was released, so its file data can be deleted"
            )));
        }
        retained_ids.get_or_insert_default().extend(state.backups.keys().copied());
    }
    Ok(retained_ids)
}

async fn clear_shard(rewriter: &mut Rewriter<'_>) -> Result<()> {
    while let Some(page) = rewriter.read_next_page().await? {
        let keys =
            page.pairs.into_iter().map(|(key, _)| key).filter(|key| is_replaced_by_restore(key));
        rewriter.write_keys(keys.map(|key| Ok((key, None)))).await?;
    }
    Ok(())
}
