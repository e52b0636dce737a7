//! Replaces the state of all shards with that of a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Seek};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stripefold_controller::recovery::{RecoveryOptions, install_backup_map, recover_groups};
use stripefold_protocol::history::{BackupEvent, TIMELINE_LENGTH, get_timeline};
use stripefold_protocol::{Error, Membership, NodeKind, Result, ShardId, Stripe, StripeId};
use stripefold_rpc::ClusterClient;
use stripefold_scratch::{Scratch, ScratchMap};
use stripefold_shard::{
    BackupRecords, BackupStatus, RewriteChange, is_replaced_by_restore, list_referenced_stripes,
};
use stripefold_stripes::{FragmentState, StripeChecker, StripeHealth, StripeReport};

use super::backup::{list_recorded_releases, record_backup_event};
use super::backup_file::{BackupFile, Manifest};
use super::requests::{RecoveryState, UpdateRecovery};
use super::rewriter::Rewriter;
use super::{
    LEADER_TIMEOUT, call_leader, list_shards, release_backup, run_for_shards, update_shards,
};

const MAX_CONCURRENT_CHECK_COUNT: usize = 32;

#[derive(Debug)]
pub struct RestoreResult {
    pub manifest: Manifest,
    /// The older backups that the file lists, and that were released since.
    pub released_ids: BTreeSet<u64>,
}

/// Changes no replica if `file` is damaged, its backup is released or its stripes are unreadable
/// (I10). It can be repeated after a failure.
pub async fn restore_backup(
    cluster: &ClusterClient,
    scratch: &Scratch,
    mut file: impl Read + Seek,
    options: RecoveryOptions,
) -> Result<RestoreResult> {
    let cluster_id = cluster.get_config().cluster_id;
    let (mut reader, manifest) = BackupFile::open(&mut file, cluster_id)?;
    let (mut stripes, mut backup_stripes) = (scratch.create_map(), scratch.create_map());
    let (mut abandoned_ids, mut lost_ids) = (scratch.create_map(), scratch.create_map());
    let mut backups = BTreeMap::<ShardId, BackupRecords>::new();
    while let Some((shard, page)) = reader.read_page()? {
        let records = backups.entry(shard).or_default();
        for (key, value) in page.pairs {
            if let Some((stripe, ids)) = records.add_record(&key, &value)? {
                backup_stripes.insert(&stripe.id, &(stripe, ids))?;
            }
            if let Some(id) = BackupRecords::parse_abandonment(&key, &value) {
                abandoned_ids.insert(&id, &())?;
            }
            for stripe in list_referenced_stripes(shard, &key, &value)? {
                stripes.insert(&stripe.id, &stripe)?;
            }
        }
    }
    stripes.flush()?;
    backup_stripes.flush()?;
    abandoned_ids.flush()?;
    file.rewind()?;
    let (mut reader, _) = BackupFile::open(file, cluster_id)?;

    let (unused_timeline, witnesses) = install_backup_map(cluster, &manifest.map).await?;
    check_retention(&manifest, &read_led_shards(cluster, &manifest).await)?;
    // Empty, rolled-back and restored shards do not know that a backup was released.
    let rows = stripes.iterate_rows().map_ok(|(_, stripe)| stripe);
    let counts = find_lost_stripes(cluster, rows, &abandoned_ids, &mut lost_ids).await;
    if !options.should_accept_data_loss {
        check_stripe_counts(stripes.count_rows(), counts?)?;
        // The stripes can be readable on outdated nodes, and `recover_groups` would keep their map.
        witnesses.check_quorum(options)?;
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
    check_retention(&manifest, states)?;
    // Without an accepted loss, the files that need these stripes must show in the health.
    if !has_lost_storage_node(cluster) {
        lost_ids = scratch.create_map();
    }
    let rows = backup_stripes.iterate_rows().map_ok(|(_, (stripe, _))| stripe);
    find_lost_stripes(cluster, rows, &abandoned_ids, &mut lost_ids).await?;
    lost_ids.flush()?;
    // A missing stripe proves no release, because a disk can be lost or outdated (I10).
    let (mut incomplete_ids, mut released_ids) = (BTreeSet::new(), BTreeSet::new());
    for id in lost_ids.iterate_keys() {
        incomplete_ids.extend(backup_stripes.get(&id?)?.into_iter().flat_map(|(_, ids)| ids));
    }
    let recorded_ids = list_recorded_releases(cluster).await;
    for (shard, BackupRecords(records)) in &backups {
        let state = states.get(usize::from(shard.0));
        let is_released = |id: &&u64| match state.filter(|state| is_intact(state)) {
            Some(state) => has_released(state, **id),
            None => recorded_ids.contains(id),
        };
        released_ids.extend(records.keys().filter(is_released));
    }
    released_ids.remove(&manifest.id);
    let timelines = manifest.indexes.iter().map(|index| get_timeline(*index) + 1);
    let min_timeline = timelines.fold(unused_timeline, u64::max);
    // The backup is retained from now on, even if it was released before.
    let event = BackupEvent { index: min_timeline * TIMELINE_LENGTH, is_release: false };
    let result = record_backup_event(cluster, manifest.id, event).await;
    result.or_else(|error| if options.should_accept_data_loss { Ok(()) } else { Err(error) })?;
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
    // Empty disks know of no accepted loss and no release, so the slots would wait for these stripes.
    run_for_shards(rewriters.iter_mut().map(|rewriter| abandon_stripes(rewriter, &lost_ids)))
        .await?;
    let finish = |sequence| RewriteChange::Finish { sequence };
    Rewriter::finish_all(&mut rewriters, min_timeline, finish).await?;

    for id in &released_ids {
        release_backup(cluster, *id).await?;
    }
    for id in incomplete_ids.difference(&released_ids).filter(|id| **id != manifest.id) {
        tracing::warn!("backup {id:016x} can lack file data; if it was released, release it again");
    }
    Ok(RestoreResult { manifest, released_ids })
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

fn has_lost_storage_node(cluster: &ClusterClient) -> bool {
    cluster.get_map().nodes.values().any(|node| {
        node.kind == NodeKind::Storage
            && matches!(node.membership, Membership::Out | Membership::Removed)
    })
}

/// Reads the first block of each fragment, except for `abandoned_ids`, whose loss was accepted before
/// the backup. Returns the numbers of lost and of unavailable stripes. `lost_ids` gets `true` only for
/// those that lack more fragments than they have parity, because a read error can be temporary. It
/// gets `false` for those that lack a fragment, and of which silent nodes can lack the others.
async fn find_lost_stripes(
    cluster: &ClusterClient,
    stripes: impl Iterator<Item = Result<Stripe>>,
    abandoned_ids: &ScratchMap<StripeId>,
    lost_ids: &mut ScratchMap<StripeId, bool>,
) -> Result<(u64, u64)> {
    let checker = StripeChecker::new(cluster, true);
    let checks = stream::iter(stripes).map(async |stripe| {
        let stripe = stripe?;
        if abandoned_ids.contains_key(&stripe.id)? {
            return Ok::<_, Error>(None);
        }
        let find_loss = |report: &StripeReport| {
            let parity_count = usize::from(stripe.parity_count);
            let missing_count = report.count_fragments(FragmentState::Missing);
            let absent_count = missing_count + report.count_fragments(FragmentState::Unreachable);
            (missing_count > 0 && absent_count > parity_count)
                .then_some((stripe.id, missing_count > parity_count))
        };
        let mut report = checker.check_stripe(&stripe).await?;
        // Fragments can have moved between the reads from a slot's holder and from its previous one.
        if find_loss(&report).is_some() {
            report = checker.check_stripe(&stripe).await?;
        }
        Ok(Some((report.get_health(), find_loss(&report))))
    });
    let mut checks = checks.buffer_unordered(MAX_CONCURRENT_CHECK_COUNT);
    let (mut lost_count, mut unavailable_count) = (0, 0);
    while let Some(check) = checks.try_next().await? {
        let Some((health, loss)) = check else { continue };
        lost_count += u64::from(health == StripeHealth::Lost);
        unavailable_count += u64::from(health == StripeHealth::Unavailable);
        loss.map(|(id, is_verified)| lost_ids.insert(&id, &is_verified)).transpose()?;
    }
    Ok((lost_count, unavailable_count))
}

async fn abandon_stripes(rewriter: &mut Rewriter, ids: &ScratchMap<StripeId, bool>) -> Result<()> {
    let shard = rewriter.shard;
    let rows = ids.iterate_rows().filter_ok(|(id, _)| id.shard == shard);
    let pairs = rows.map_ok(|(id, is_verified)| BackupRecords::build_abandonment(id, is_verified));
    rewriter.write_keys(pairs.map_ok(|(key, value)| (key.into(), Some(value.into())))).await
}

fn check_stripe_counts(
    stripe_count: u64,
    (lost_count, unavailable_count): (u64, u64),
) -> Result<()> {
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

fn is_intact(state: &RecoveryState) -> bool {
    !state.needs_repair && state.shard_count > 0
}

/// `state` is that of a shard which had backup `id`. Only an intact one knows of a release.
fn has_released(state: &RecoveryState, id: u64) -> bool {
    is_intact(state)
        && state.backups.get(&id).is_none_or(|backup| backup.status == BackupStatus::Releasing)
}

fn check_retention(Manifest { id, .. }: &Manifest, states: &[RecoveryState]) -> Result<()> {
    if states.iter().any(|state| has_released(state, *id)) {
        return Err(Error::Invalid(format!(
            "backup {id:016x} was released, so its file data can be deleted"
        )));
    }
    Ok(())
}

async fn clear_shard(rewriter: &mut Rewriter) -> Result<()> {
    while let Some(page) = rewriter.read_next_page().await? {
        let keys =
            page.pairs.into_iter().map(|(key, _)| key).filter(|key| is_replaced_by_restore(key));
        rewriter.write_keys(keys.map(|key| Ok((key, None)))).await?;
    }
    Ok(())
}
