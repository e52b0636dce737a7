//! Stops all shards, repairs a copy of their state, and writes the differences.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use stripefold_protocol::history::DescribeReplicas;
use stripefold_protocol::image::ImageId;
use stripefold_protocol::{Error, Extent, InodeId, Result, ShardId};
use stripefold_rpc::ClusterClient;
use stripefold_scratch::Scratch;
use stripefold_shard::RewriteChange;
use stripefold_shard::repair::{KeyWrite, Repair, ShardCopy};
use stripefold_stripes::{
    ImageReader, PackStore, StripeChecker, StripeHealth, visit_image_stripes,
};

use super::moves::adopt_lost_moves;
use super::requests::{CountUnchargedSnapshots, RecoveryChange, RecoveryState};
use super::rewriter::Rewriter;
use super::staging::{commit_staged_changes, resolve_staged_changes, stage_change};
use super::{LEADER_TIMEOUT, call_leader, fetch_details, list_shards, update_shards};

/// An operation that makes no progress for this long waits for a step that a rollback has lost.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// Makes the shards consistent with each other, and lets them delete garbage again. It ends all
/// mounts, and can be repeated after a failure. Each loss and each moved name is reported before
/// the first change.
pub async fn repair_shards(
    cluster: &ClusterClient,
    scratch: &Scratch,
    report_finding: impl FnMut(String) -> Result<()>,
) -> Result<()> {
    let shards = list_shards(cluster).await?;
    let states = wait_for_operations(cluster, &shards).await?;
    let was_interrupted = states[0].rewrite.is_some_and(|rewrite| rewrite.has_changes);
    // An interrupted repair has finished this step, and the shards execute no command since.
    if states.iter().all(|state| state.rewrite.is_none()) {
        adopt_lost_moves(cluster, scratch).await?;
    }
    let mut rewriters = Rewriter::begin_all(cluster, &shards, false).await?;
    resolve_staged_changes(&mut rewriters, was_interrupted).await?;
    let create_task = |rewriter| copy_shard(rewriter, scratch.divide_buffer(shards.len() as u16));
    let copies = Rewriter::spawn_for_shards(&mut rewriters, create_task).await?;
    let mut repair = Repair::new(scratch, copies);
    let reader = ImageReader::new(cluster.clone(), Arc::new(PackStore::new(cluster.clone())));
    for row in repair.list_attached_images()?.iterate_rows() {
        let (image, extents) = row?;
        let result =
            visit_image_stripes(&reader, image, &extents, |stripe| repair.add_hold(image, stripe));
        if let Err(error) = result.await? {
            check_image_lost(cluster, image, &extents, &error).await?;
            repair.findings.push(format!("unreadable: image {image} ({error})"));
        }
    }
    repair.compute_changes()?;
    repair.report_findings(report_finding)?;
    let repair = Arc::new(repair);
    let create_task = |rewriter| write_changes(rewriter, repair.clone());
    Rewriter::spawn_for_shards(&mut rewriters, create_task).await?;
    let create_task = |rewriter| stage_deletions(rewriter, repair.clone());
    Rewriter::spawn_for_shards(&mut rewriters, create_task).await?;
    commit_staged_changes(&mut rewriters).await?;
    let finish = |sequence| RewriteChange::FinishWrites { sequence };
    Rewriter::finish_all(&mut rewriters, 0, finish).await?;
    wait_for_replicas_and_usage(cluster, &shards).await?;
    let resumptions = (rewriters.iter_mut())
        .map(|rewriter| rewriter.send_change(RewriteChange::Resume { index: rewriter.index }));
    try_join_all(resumptions).await?;
    // The repair is complete, so a failure must not make the operator repeat it.
    if let Err(error) = wait_for_snapshot_charges(cluster, &shards).await {
        tracing::warn!(%error, "quotas do not include the data of all snapshots yet");
    }
    Ok(())
}

/// Charging a snapshot needs shards that serve. One whose image is lost is never charged.
async fn wait_for_snapshot_charges(cluster: &ClusterClient, shards: &[ShardId]) -> Result<()> {
    let runtime = cluster.get_runtime();
    let (mut deadline, mut min_counts) = (runtime.now(), (u64::MAX, 0));
    let request = CountUnchargedSnapshots { shard: InodeId::ROOT.get_shard() };
    let mut was_ready = false;
    loop {
        let snapshot_count = call_leader(cluster, request.shard, &request).await?;
        let details = fetch_details(cluster, shards).await?;
        let counts = (snapshot_count, details.iter().filter(|row| !row.is_usage_counted).count());
        let is_ready = counts == (0, 0);
        if std::mem::replace(&mut was_ready, is_ready) && is_ready {
            return Ok(());
        } else if counts < min_counts {
            (deadline, min_counts) = (runtime.now() + OPERATION_TIMEOUT, counts);
        } else if runtime.now() >= deadline {
            return Err(Error::Timeout);
        }
        runtime.sleep(POLL_INTERVAL).await;
    }
}

async fn write_changes(mut rewriter: Rewriter, repair: Arc<Repair>) -> Result<(Rewriter, ())> {
    let create_change = |KeyWrite { key, value, is_independent }| match is_independent {
        true => (key, Some(value)),
        false => stage_change(&key, Some(value)),
    };
    rewriter.write_keys(repair.list_writes(rewriter.shard)?.map_ok(create_change)).await?;
    Ok((rewriter, ()))
}

async fn stage_deletions(mut rewriter: Rewriter, repair: Arc<Repair>) -> Result<(Rewriter, ())> {
    let keys = repair.list_deletions(rewriter.shard)?;
    rewriter.write_keys(keys.map_ok(|key| stage_change(&key, None))).await?;
    Ok((rewriter, ()))
}

/// A new timeline starts with one voter, and no quota is enforced until the usage is counted. Both
/// take a time that grows with the shards, so there is no timeout.
async fn wait_for_replicas_and_usage(cluster: &ClusterClient, shards: &[ShardId]) -> Result<()> {
    let runtime = cluster.get_runtime();
    let (mut warning_time, mut was_ready) = (runtime.now() + WARNING_INTERVAL, false);
    loop {
        let (details, map) = (fetch_details(cluster, shards).await?, cluster.get_map());
        let ids = BTreeSet::from_iter(details.iter().flat_map(|details| &details.missing_voters));
        // The map has no node as down while most nodes are silent.
        let probes = ids.into_iter().filter_map(|id| map.nodes.get(id)).map(async |node| {
            let report =
                cluster.get_rpc().call(&node.address, &DescribeReplicas, LEADER_TIMEOUT).await;
            report.is_ok_and(|report| report.node == node.id).then_some(&node.name)
        });
        let names = Vec::from_iter(join_all(probes).await.into_iter().flatten());
        let counting_shard_count =
            details.iter().filter(|details| !details.is_usage_counted).count();
        let is_ready = names.is_empty() && counting_shard_count == 0;
        // A shard can receive usage from another one after its own answer.
        if std::mem::replace(&mut was_ready, is_ready) && is_ready {
            return Ok(());
        }
        if runtime.now() >= warning_time {
            warning_time = runtime.now() + WARNING_INTERVAL;
            tracing::warn!(
                "waiting until {counting_shard_count} shards have counted their usage, and until the \
                 nodes {names:?} have their replicas or are stopped"
            );
        }
        runtime.sleep(POLL_INTERVAL).await;
    }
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

async fn wait_for_operations(
    cluster: &ClusterClient,
    shards: &[ShardId],
) -> Result<Vec<RecoveryState>> {
    let runtime = cluster.get_runtime();
    let (mut deadline, mut max_garbage_count) = (runtime.now() + OPERATION_TIMEOUT, 0);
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
            return Ok(states);
        }
        // The deletion of a large tree takes longer than any fixed timeout.
        let details = fetch_details(cluster, shards).await?;
        let garbage_count = details.iter().map(|details| details.garbage_count).sum();
        if garbage_count > max_garbage_count {
            (deadline, max_garbage_count) = (runtime.now() + OPERATION_TIMEOUT, garbage_count);
        }
        runtime.sleep(POLL_INTERVAL).await;
    }
}

async fn copy_shard(mut rewriter: Rewriter, scratch: Scratch) -> Result<(Rewriter, ShardCopy)> {
    let mut writer = scratch.create_writer()?;
    while let Some(page) = rewriter.read_next_page().await? {
        page.pairs.iter().try_for_each(|(key, value)| writer.append_row(key, value))?;
    }
    ShardCopy::new(rewriter.index, writer.into_map()?).map(|copy| (rewriter, copy))
}

/// Fails unless the image, whose read has failed with `error`, is unreadable for good. One that a
/// node's return makes readable can be the only record of its stripes (I10).
async fn check_image_lost(
    cluster: &ClusterClient,
    image: ImageId,
    extents: &[Extent],
    error: &Error,
) -> Result<()> {
    let (checker, mut healths) = (StripeChecker::new(cluster, false), BTreeSet::new());
    for stripe in extents.iter().filter_map(Extent::find_stripe) {
        healths.insert(checker.check_stripe(&stripe).await?.get_health());
    }
    if healths.contains(&StripeHealth::Unavailable) {
        return Err(Error::Unavailable(format!(
            "image {image} is on storage nodes that do not answer; start them, or remove them with \
             --accept-data-loss if they are lost for good"
        )));
    }
    if healths.contains(&StripeHealth::Lost)
        || matches!(error, Error::Corrupt(_) | Error::Invalid(_))
    {
        return Ok(());
    }
    Err(Error::Unavailable(format!("cannot read image {image} ({error}); repeat the repair")))
}
