//! Takes, lists and releases backups.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use stripefold_protocol::history::{BackupEvent, BackupEvents, ExchangeBackupEvents};
use stripefold_protocol::{Address, Error, Feature, Membership, NodeKind, Result, ShardId};
use stripefold_rpc::ClusterClient;
use stripefold_shard::{BackupChange, BackupStatus, BackupSummary, KEY_RANGE};

use super::backup_file::{BackupFile, Manifest};
use super::requests::{CaptureShard, ReadCapturedKeys, RecoveryChange, RecoveryState, ResumeShard};
use super::{fetch_details, list_shards, update_shards};

const MAX_CAPTURE_COUNT: usize = 10;
const CAPTURE_TIMEOUT: Duration = Duration::from_secs(1);
const EVENT_TIMEOUT: Duration = Duration::from_secs(2);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// Writes the state of all shards at one instant to `file`, whose `flush` must make it durable. Its
/// stripes stay until [`release_backup`].
pub async fn create_backup(cluster: &ClusterClient, file: impl Write) -> Result<Manifest> {
    let states = update_shards(cluster, &list_shards(cluster).await?, None).await?;
    check_backup_permitted(states.iter().any(|state| state.needs_repair))?;
    let id = cluster.get_runtime().generate_u64();
    let result = write_backup(cluster, id, file).await;
    if result.is_err()
        && let Err(error) = release_backup(cluster, id).await
    {
        tracing::warn!(%error, "cannot release the failed backup {id:016x}");
    }
    result
}

/// A backup of rolled-back shards would be the newest one, although an older one can have more data.
pub fn check_backup_permitted(needs_repair: bool) -> Result<()> {
    if needs_repair {
        return Err(Error::Invalid(
            "the shards were rolled back or restored; run `stripefold admin repair` first".into(),
        ));
    }
    Ok(())
}

async fn write_backup(
    cluster: &ClusterClient,
    id: u64,
    mut output: impl Write,
) -> Result<Manifest> {
    let change_backup = async |shards: &[ShardId], change| {
        update_shards(cluster, shards, Some(RecoveryChange::Backup(id, change))).await
    };
    let (runtime, mut attempt_count) = (cluster.get_runtime(), 0);
    let (shards, capture, sources) = loop {
        let (shards, capture) = (list_shards(cluster).await?, cluster.get_runtime().generate_u64());
        // This also finds the leaders, so that none is paused during another's election.
        change_backup(&shards, BackupChange::BeginUnconfirmed).await?;
        attempt_count += 1;
        match capture_shards(cluster, &shards, id, capture).await {
            Err(_) if attempt_count < MAX_CAPTURE_COUNT => {
                cluster.get_runtime().sleep(2 * CAPTURE_TIMEOUT).await
            }
            result => break (shards, capture, result?),
        }
    };
    let states = change_backup(&shards, BackupChange::Seal).await?;
    // The map must have each placement group and protocol version that the captures use.
    list_shards(cluster).await?;
    change_backup(&shards, BackupChange::SetShardCount(shards.len() as u16)).await?;
    let times = states.iter().filter_map(|state| Some(state.backups.get(&id)?.time));
    let manifest = Manifest {
        id,
        time: times.max().unwrap_or_default(),
        map: (*cluster.get_map()).clone(),
        indexes: sources.iter().map(|(_, index)| *index).collect(),
    };
    let mut file = BackupFile::create(&mut output, cluster.get_config().cluster_id, &manifest)?;
    let mut renewal_time = runtime.now();
    let mut requests = Vec::from_iter(shards.iter().map(|&shard| ReadCapturedKeys {
        shard,
        capture,
        start: KEY_RANGE.start.into(),
    }));
    while !requests.is_empty() {
        if runtime.now() - renewal_time >= RENEWAL_INTERVAL {
            renewal_time = runtime.now();
            change_backup(&shards, BackupChange::Renew).await?;
        }
        let timeout = cluster.get_settings().request_timeout;
        let reads = requests.iter().map(|request| {
            cluster.get_rpc().call(&sources[usize::from(request.shard.0)].0, request, timeout)
        });
        let pages = try_join_all(reads).await?;
        for (request, page) in std::mem::take(&mut requests).into_iter().zip(pages) {
            requests
                .extend(page.next_key.clone().map(|start| ReadCapturedKeys { start, ..request }));
            file.write_page(&Some((request.shard, page)))?;
        }
    }
    file.write_page(&None)?;
    output.flush()?;
    // Shard 0 is last, so a backup that it retains is retained by all.
    let (first_shard, other_shards) = shards.split_at(shards.len().min(1));
    for batch in [other_shards, first_shard] {
        change_backup(batch, BackupChange::Confirm).await?;
    }
    Ok(manifest)
}

/// Returns the address and the log index of each capture. All shards are paused between the two
/// rounds of requests, so their captures are of one instant.
async fn capture_shards(
    cluster: &ClusterClient,
    shards: &[ShardId],
    backup: u64,
    capture: u64,
) -> Result<Vec<(Address, u64)>> {
    let deadline = cluster.get_runtime().now() + CAPTURE_TIMEOUT;
    let captures = shards.iter().map(|&shard| async move {
        (
            shard,
            cluster.call_leader(shard, &CaptureShard { shard, backup, capture }, deadline).await,
        )
    });
    let resumptions = join_all(captures).await.into_iter().map(|(shard, reply)| async move {
        let reply = reply?;
        let address =
            cluster.get_map().nodes.get(&reply.value).ok_or(Error::WrongNode)?.address.clone();
        cluster.get_rpc().call(&address, &ResumeShard { shard, capture }, CAPTURE_TIMEOUT).await?;
        Ok((address, reply.index))
    });
    let sources = join_all(resumptions).await.into_iter().collect::<Result<_>>()?;
    let states = update_shards(cluster, shards, None).await?;
    if states.iter().any(|state| usize::from(state.shard_count) > shards.len()) {
        return Err(Error::Unavailable("shards were added during the backup".into()));
    }
    Ok(sources)
}

/// Each backup has the most advanced status that a shard reports.
pub async fn list_backups(cluster: &ClusterClient) -> Result<BTreeMap<u64, BackupSummary>> {
    let shards = list_shards(cluster).await?;
    let states = update_shards(cluster, &shards, None).await?;
    let details = fetch_details(cluster, &shards).await?.into_iter();
    let shard_counts = BTreeMap::from_iter(details.flat_map(|details| details.backup_shard_counts));
    let mut backups = Vec::new();
    for (shard_index, state) in states.iter().enumerate() {
        for (id, mut backup) in state.backups.clone() {
            // Shards are only appended. Until its repair, a shard deletes nothing that it has lost.
            let shard_count =
                shard_counts.get(&id).map_or(shard_index, |count| usize::from(*count));
            let has_dropped =
                |state: &RecoveryState| !state.needs_repair && !state.backups.contains_key(&id);
            if backup.status == BackupStatus::Sealed
                && states.iter().take(shard_count).any(has_dropped)
            {
                backup.status = BackupStatus::Releasing;
            }
            backups.push((id, backup));
        }
    }
    backups.sort_by_key(|(_, backup)| (backup.status, backup.time));
    Ok(backups.into_iter().collect())
}

/// Lets the shards delete the stripes that only backup `id` needs. Idempotent.
pub async fn release_backup(cluster: &ClusterClient, id: u64) -> Result<()> {
    let (shards, change) =
        (list_shards(cluster).await?, Some(RecoveryChange::Backup(id, BackupChange::Release)));
    let index = loop {
        let states = update_shards(cluster, &shards, change.clone()).await?;
        if states.iter().all(|state| !state.backups.contains_key(&id)) {
            break states.first().map_or(0, |state| state.index);
        }
    };
    if let Err(error) =
        record_backup_event(cluster, id, BackupEvent { index, is_release: true }).await
    {
        tracing::warn!(%error, "a restore onto empty disks would list backup {id:016x} again");
    }
    Ok(())
}

/// Fails unless a storage node has stored `event`.
pub(super) async fn record_backup_event(
    cluster: &ClusterClient,
    id: u64,
    event: BackupEvent,
) -> Result<()> {
    if !cluster.get_map().supports(Feature::BackupEvents) {
        return Ok(());
    }
    let results = exchange_backup_events(cluster, BackupEvents([(id, event)].into())).await;
    results.into_iter().reduce(Result::or).transpose().map(drop)
}

/// The backups whose last event, among the storage nodes that answer, is a release.
pub(super) async fn list_recorded_releases(cluster: &ClusterClient) -> BTreeSet<u64> {
    let mut events = BackupEvents::default();
    let results = exchange_backup_events(cluster, BackupEvents::default()).await;
    results.into_iter().flatten().for_each(|other| events.merge(other));
    events.0.into_iter().filter(|(_, event)| event.is_release).map(|(id, _)| id).collect()
}

async fn exchange_backup_events(
    cluster: &ClusterClient,
    events: BackupEvents,
) -> Vec<Result<BackupEvents>> {
    let (map, request) = (cluster.get_map(), ExchangeBackupEvents(events));
    let nodes = (map.nodes.values())
        .filter(|node| node.kind == NodeKind::Storage && node.membership != Membership::Removed);
    let calls = nodes.map(|node| cluster.get_rpc().call(&node.address, &request, EVENT_TIMEOUT));
    join_all(Vec::from_iter(calls)).await
}
