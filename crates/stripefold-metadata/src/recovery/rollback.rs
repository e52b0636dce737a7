//! Continues from the surviving replicas.

use stripefold_controller::recovery::{RecoveryOptions, recover_groups};
use stripefold_protocol::Result;
use stripefold_rpc::ClusterClient;
use stripefold_shard::RewriteChange;

use super::requests::RecoveryChange;
use super::{list_shards, update_shards};

/// Gives every group a leader, and describes each change. It can be repeated after a failure.
pub async fn accept_rollback(
    cluster: &ClusterClient,
    options: RecoveryOptions,
) -> Result<Vec<String>> {
    let survivors = recover_groups(cluster, options).await?;
    let mut changes = Vec::from_iter(survivors.iter().map(ToString::to_string));
    if options.should_accept_data_loss {
        let shards = list_shards(cluster).await?;
        for (shard, state) in shards.iter().zip(update_shards(cluster, &shards, None).await?) {
            if let Some(rewrite) = state.rewrite.filter(|rewrite| rewrite.is_placeholder()) {
                let finish =
                    RecoveryChange::Rewrite(rewrite.id, RewriteChange::Finish { sequence: 0 });
                update_shards(cluster, &[*shard], Some(finish)).await?;
                changes.push(format!("Shard {shard} continues empty; its files are lost"));
            }
        }
    }
    Ok(changes)
}
