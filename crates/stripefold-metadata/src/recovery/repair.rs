//! Stops all shards, repairs a copy of their state, and writes the differences.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use stripefold_protocol::{Error, Membership, NodeKind, Result, ShardId};
use stripefold_rpc::ClusterClient;
use stripefold_scratch::Scratch;
use stripefold_stripes::{ImageReader, PackStore, visit_image_stripes};

use super::requests::RecoveryChange;
use super::rewriter::Rewriter;
use super::{list_shards, run_for_shards, update_shards};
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
    scratch: &Scratch,
    report_finding: impl FnMut(String) -> Result<()>,
) -> Result<()> {
    let shards = list_shards(cluster).await?;
    wait_for_operations(cluster, &shards).await?;
    let mut rewriters = Rewriter::begin_all(cluster, &shards, false).await?;
    let copies = rewriters.iter_mut().map(|rewriter| copy_shard(rewriter, scratch));
    let mut repair = Repair::new(scratch, run_for_shards(copies).await?);
    let reader = ImageReader::new(cluster.clone(), Arc::new(PackStore::new(cluster.clone())));
    for row in repair.list_attached_images()?.iterate_rows() {
        let (image, extents) = row?;
        let result =
            visit_image_stripes(&reader, image, &extents, |stripe| repair.add_hold(image, stripe));
        if let Err(error) = result.await? {
            check_storage_nodes(cluster)?;
            repair.findings.push(format!("unreadable: image {image} ({error})"));
        }
    }
    repair.compute_changes()?;
    repair.report_findings(report_finding)?;
    // An entry that moves to another shard exists at all times, even if the repair is interrupted.
    let writes = rewriters.iter_mut().map(async |rewriter| {
        let pairs = repair.list_writes(rewriter.shard)?;
        rewriter.write_keys(pairs.map_ok(|(key, value)| (key, Some(value)))).await
    });
    run_for_shards(writes).await?;
    let deletions = rewriters.iter_mut().map(|rewriter| {
        rewriter.write_keys(repair.list_deletions(rewriter.shard).map_ok(|key| (key, None)))
    });
    run_for_shards(deletions).await?;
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

async fn copy_shard(rewriter: &mut Rewriter<'_>, scratch: &Scratch) -> Result<ShardCopy> {
    let mut writer = scratch.create_writer()?;
    while let Some(page) = rewriter.read_next_page().await? {
        page.pairs.iter().try_for_each(|(key, value)| writer.append_row(key, value))?;
    }
    ShardCopy::new(rewriter.index, writer.into_map()?)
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
