//! The next step of a recovery, as `stripefold status` prints it.

use futures::future::try_join_all;
use stripefold_controller::recovery::{RecoveryOptions, RecoveryStep, advise_group_recovery};
use stripefold_protocol::controller::{ClusterStatus, Health};
use stripefold_protocol::{Error, Result, ShardId};
use stripefold_rpc::ClusterClient;

use super::requests::{GetBackupWatermark, RecoveryState};
use super::{LEADER_TIMEOUT, Manifest, call_leader, list_shards, update_shards};

/// Returns alternative steps, ordered by the data that they keep, or none for a healthy cluster.
/// `status` is `None` if the controller has not answered for some seconds. `newest_backup` is the
/// operator's, of which a rolled-back cluster cannot know. Changes nothing.
pub async fn advise_recovery(
    cluster: &ClusterClient,
    status: Option<&ClusterStatus>,
    newest_backup: Option<&Manifest>,
) -> Result<Vec<RecoveryStep>> {
    if status.is_some_and(|status| status.health == Health::Ok) {
        return Ok(Vec::new());
    }
    let (node_steps, mut commands) = advise_group_recovery(cluster, status).await;
    if commands.is_empty() {
        let advice = advise_shard_recovery(cluster, newest_backup);
        commands = match cluster.get_runtime().run_with_timeout(LEADER_TIMEOUT, advice).await {
            Ok(result @ (Ok(_) | Err(Error::Unauthorized(_)))) => result?,
            _ => vec![RecoveryStep::Wait],
        };
    }
    if node_steps.is_empty()
        && commands == [RecoveryStep::Wait]
        && status.is_some_and(|status| status.usage.damaged_fragment_count > 0)
    {
        commands.insert(0, RecoveryStep::CheckFiles);
    }
    if let ([RecoveryStep::StartNodes(_), ..], [RecoveryStep::Wait]) =
        (&node_steps[..], &commands[..])
    {
        commands.insert(0, RecoveryStep::AddNodes);
    }
    Ok([node_steps, commands].concat())
}

async fn advise_shard_recovery(
    cluster: &ClusterClient,
    newest_backup: Option<&Manifest>,
) -> Result<Vec<RecoveryStep>> {
    let shards = list_shards(cluster).await?;
    let states = update_shards(cluster, &shards, None).await?;
    let restore = RecoveryStep::RestoreBackup(RecoveryOptions::default());
    let rewrites = || states.iter().filter_map(|state| state.rewrite);
    Ok(if rewrites().any(|rewrite| rewrite.is_restore && !rewrite.is_placeholder()) {
        vec![restore]
    } else if rewrites().any(|rewrite| rewrite.is_placeholder()) {
        let options = RecoveryOptions { should_accept_data_loss: true, ..Default::default() };
        vec![restore, RecoveryStep::AcceptRollback(options)]
    } else if !states.iter().any(|state| state.needs_repair) {
        vec![RecoveryStep::Wait]
    } else if let Some(backup) = newest_backup
        && is_newer_than_all_shards(cluster, backup, &shards, &states).await?
    {
        vec![restore, RecoveryStep::RepairShards]
    } else {
        vec![RecoveryStep::RepairShards]
    })
}

/// A backup from before protocol version 3 has left no watermark, and so cannot be told from one
/// that the shards have released.
async fn is_newer_than_all_shards(
    cluster: &ClusterClient,
    backup: &Manifest,
    shards: &[ShardId],
    states: &[RecoveryState],
) -> Result<bool> {
    if backup.map.policy.active_version < Some(3)
        || states.iter().any(|state| state.backups.contains_key(&backup.id))
    {
        return Ok(false);
    }
    let reads = shards
        .iter()
        .map(async |&shard| call_leader(cluster, shard, &GetBackupWatermark { shard }).await);
    Ok(try_join_all(reads).await?.into_iter().all(|watermark| watermark < Some(backup.time)))
}
