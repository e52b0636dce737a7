//! An operator's side of backups, restores and repairs. See docs/design/recovery.md.

mod advice;
pub(crate) mod backup;
mod backup_file;
mod moves;
mod repair;
pub(crate) mod requests;
mod restore;
mod rewriter;
mod rollback;
mod staging;

use std::time::Duration;

use futures::future::try_join_all;
pub use stripefold_controller::recovery::{RecoveryOptions, RecoveryStep};
use stripefold_protocol::controller::GetClusterStatus;
use stripefold_protocol::{RaftGroupId, Request, Result, ShardId};
use stripefold_rpc::ClusterClient;
pub use stripefold_shard::{BackupStatus, BackupSummary};
use tokio::sync::Semaphore;

pub use self::advice::advise_recovery;
pub use self::backup::{create_backup, list_backups, release_backup};
pub use self::backup_file::Manifest;
pub use self::repair::{cancel_repair, repair_shards};
pub use self::requests::ReadKeys;
use self::requests::{
    GetRecoveryDetails, RecoveryChange, RecoveryDetails, RecoveryState, UpdateRecovery,
};
pub use self::restore::{RestoreResult, restore_backup};
pub use self::rollback::accept_rollback;

/// A shard that does not answer within this time counts as leaderless.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
/// Each keeps a page of keys in memory.
const MAX_CONCURRENT_SHARD_COUNT: usize = 32;

/// Returns the results in the order of `tasks`.
async fn run_for_shards<T>(
    tasks: impl Iterator<Item = impl Future<Output = Result<T>>>,
) -> Result<Vec<T>> {
    let permits = Semaphore::new(MAX_CONCURRENT_SHARD_COUNT);
    let tasks = tasks.map(async |task| {
        let _permit = permits.acquire().await;
        task.await
    });
    try_join_all(tasks).await
}

async fn call_leader<R: Request>(
    cluster: &ClusterClient,
    group: impl Into<RaftGroupId>,
    request: &R,
) -> Result<R::Response> {
    let deadline = cluster.get_runtime().now() + cluster.get_settings().request_timeout;
    cluster.call_leader(group, request, deadline).await
}

/// Also brings the map up to date.
async fn list_shards(cluster: &ClusterClient) -> Result<Vec<ShardId>> {
    let status = call_leader(cluster, RaftGroupId::CONTROLLER, &GetClusterStatus).await?;
    Ok((0..cluster.wait_for_map_version(status.map_version).await.shard_count)
        .map(ShardId)
        .collect())
}

async fn fetch_details(
    cluster: &ClusterClient,
    shards: &[ShardId],
) -> Result<Vec<RecoveryDetails>> {
    let fetch = async |&shard| call_leader(cluster, shard, &GetRecoveryDetails { shard }).await;
    try_join_all(shards.iter().map(fetch)).await
}

async fn update_shards(
    cluster: &ClusterClient,
    shards: &[ShardId],
    change: Option<RecoveryChange>,
) -> Result<Vec<RecoveryState>> {
    let requests = shards.iter().map(|&shard| UpdateRecovery { shard, change: change.clone() });
    try_join_all(
        requests.map(|request| async move { call_leader(cluster, request.shard, &request).await }),
    )
    .await
}
