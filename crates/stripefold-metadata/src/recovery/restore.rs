//! Replaces the state of all shards with that of a backup.

use std::collections::BTreeSet;
use std::io::{Read, Seek};

use futures::future::try_join_all;
use stripefold_controller::recovery::recover_all_groups;
use stripefold_protocol::history::get_timeline;
use stripefold_protocol::{Error, Result};
use stripefold_rpc::ClusterClient;

use super::backup_file::{BackupFile, Manifest};
use super::requests::RecoveryState;
use super::rewriter::Rewriter;
use super::{list_backups, list_shards, release_backup, update_shards};
use crate::state::{BackupStatus, is_replaced_by_restore};

/// Changes nothing if `file` is damaged or its backup is released. It can be repeated after a failure.
pub async fn restore_backup(
    cluster: &ClusterClient,
    mut file: impl Read + Seek,
    should_ignore_unreachable: bool,
) -> Result<Manifest> {
    let (mut reader, _) = BackupFile::open(&mut file)?;
    while reader.read_page()?.is_some() {}
    file.rewind()?;
    let (mut reader, manifest) = BackupFile::open(file)?;

    let unused_timeline =
        recover_all_groups(cluster, &manifest.map, should_ignore_unreachable).await?;
    let shards = list_shards(cluster).await?;
    let retained_ids =
        list_retained_backups(&manifest, &update_shards(cluster, &shards, None).await?)?;
    let mut rewriters = Rewriter::begin_all(cluster, &shards, true).await?;
    try_join_all(rewriters.iter_mut().map(clear_shard)).await?;
    let mut next_page = reader.read_page()?;
    while next_page.is_some() {
        let mut batches = vec![None; shards.len()];
        while let Some((shard, page)) = next_page
            .take_if(|(shard, _)| batches.get(usize::from(shard.0)).is_none_or(Option::is_none))
        {
            let batch = batches.get_mut(usize::from(shard.0)).ok_or_else(|| {
                Error::Corrupt(format!("the backup has the unknown shard {shard}"))
            })?;
            *batch = Some(page.pairs.into_iter().map(|(key, value)| (key, Some(value))).collect());
            next_page = reader.read_page()?;
        }
        try_join_all(
            rewriters
                .iter_mut()
                .zip(batches)
                .map(|(rewriter, batch)| rewriter.write_keys(batch.unwrap_or_default())),
        )
        .await?;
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

/// Fails unless they include the manifest's. Returns `None` if every shard can have lost its list.
fn list_retained_backups(
    manifest: &Manifest,
    states: &[RecoveryState],
) -> Result<Option<BTreeSet<u64>>> {
    let (id, shard_count) = (manifest.id, manifest.indexes.len());
    let states = states.get(..shard_count).ok_or_else(|| {
        Error::Invalid(format!("the backup has {shard_count} shards, but the cluster has {}; run `stripefold admin add-shards`", states.len()))
    })?;
    let mut retained_ids = None::<BTreeSet<_>>;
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
        rewriter.write_keys(keys.map(|key| (key, None)).collect()).await?;
    }
    Ok(())
}
