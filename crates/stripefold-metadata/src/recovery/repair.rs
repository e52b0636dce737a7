//! Stops all shards, repairs a copy of their state, and writes the differences.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use stripefold_protocol::{Error, ExtentData, Membership, NodeKind, Result, ShardId};
use stripefold_rpc::ClusterClient;
use stripefold_stripes::{ImageReader, PackStore, visit_image_extents};

use super::requests::RecoveryChange;
use super::rewriter::Rewriter;
use super::{list_shards, update_shards};
use crate::state::RewriteChange;
use crate::state::repair::{Repair, ShardCopy};

/// An operation that has not ended by then waits for a step that a rollback has lost.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Makes the shards consistent with each other, and lets them delete garbage again. It ends all
/// mounts, and can be repeated after a failure. Each loss and each moved name is reported before
/// the first change.
pub async fn repair_shards(
    cluster: &ClusterClient,
    report_finding: impl FnMut(String) -> Result<()>,
) -> Result<()> {
    let shards = list_shards(cluster).await?;
    wait_for_operations(cluster, &shards).await?;
    let mut rewriters = Rewriter::begin_all(cluster, &shards, false).await?;
    let mut repair = Repair::new(try_join_all(rewriters.iter_mut().map(copy_shard)).await?);
    let reader = ImageReader::new(cluster.clone(), Arc::new(PackStore::new(cluster.clone())));
    for (image, extents) in repair.list_attached_images()? {
        let result = visit_image_extents(&reader, image, &extents, |extent| {
            if let ExtentData::Stripe { stripe, .. } = extent.data {
                repair.add_hold(image, stripe)?;
            }
            Ok(())
        });
        if let Err(error) = result.await {
            check_storage_nodes(cluster)?;
            repair.findings.push(format!("unreadable: image {image} ({error})"));
        }
    }
    let (findings, changes) = repair.compute_changes()?;
    findings.into_iter().try_for_each(report_finding)?;
    // An entry that moves to another shard exists at all times, even if the repair is interrupted.
    for is_deletion in [false, true] {
        let writes = rewriters.iter_mut().zip(&changes).map(|(rewriter, changes)| {
            rewriter.write_keys(
                changes
                    .iter()
                    .filter(|(_, value)| value.is_none() == is_deletion)
                    .cloned()
                    .collect(),
            )
        });
        try_join_all(writes).await?;
    }
    Rewriter::finish_all(rewriters, 0).await
}

/// Resumes the shards after a repair that has failed before its first change.
pub async fn cancel_repair(cluster: &ClusterClient) -> Result<()> {
    let shards = list_shards(cluster).await?;
    let states = update_shards(cluster, &shards, None).await?;
    let rewrites =
        shards.iter().zip(&states).filter_map(|(shard, state)| Some((*shard, state.rewrite?)));
    if let Some((shard, _)) = rewrites.clone().find(|(_, rewrite)| rewrite.has_changes) {
        return Err(Error::Invalid(format!(
            "shard {shard} is partly rewritten; repeat the interrupted command"
        )));
    }
    for (shard, rewrite) in rewrites {
        update_shards(
            cluster,
            &[shard],
            Some(RecoveryChange::Rewrite(rewrite.id, RewriteChange::Cancel)),
        )
        .await?;
    }
    Ok(())
}

async fn wait_for_operations(cluster: &ClusterClient, shards: &[ShardId]) -> Result<()> {
    let runtime = cluster.get_runtime();
    let deadline = runtime.now() + OPERATION_TIMEOUT;
    loop {
        let states = update_shards(cluster, shards, None).await?;
        if states.iter().any(|state| state.rewrite.is_some_and(|rewrite| rewrite.is_restore)) {
            return Err(Error::Invalid("a restore has not finished; repeat it first".into()));
        }
        if !states.iter().any(|state| state.needs_repair) {
            return Err(Error::Invalid(
                "no shard was rolled back or restored since the last repair; nothing was changed"
                    .into(),
            ));
        }
        if runtime.now() >= deadline
            || states
                .iter()
                .all(|state| state.pending_operation_count == 0 || state.rewrite.is_some())
        {
            return Ok(());
        }
        runtime.sleep(POLL_INTERVAL).await;
    }
}

async fn copy_shard(rewriter: &mut Rewriter<'_>) -> Result<ShardCopy> {
    let mut pairs = BTreeMap::new();
    while let Some(page) = rewriter.read_next_page().await? {
        pairs.extend(page.pairs);
    }
    Ok(ShardCopy::new(rewriter.index, pairs))
}

/// An image that a node's return makes readable can be the only record of its stripes (I10).
fn check_storage_nodes(cluster: &ClusterClient) -> Result<()> {
    let map = cluster.get_map();
    let mut nodes = map.nodes.values().filter(|node| node.kind == NodeKind::Storage);
    match nodes.find(|node| !node.is_up && node.membership != Membership::Removed) {
        Some(node) => Err(Error::Unavailable(format!(
            "an image is unreadable; start or remove storage node {:?} ({})",
            node.name, node.id
        ))),
        None => Ok(()),
    }
}
