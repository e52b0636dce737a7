//! Gives every Raft group a leader before a restore, even if all metadata disks are empty.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use stripefold_protocol::history::{
    AdoptMap, GetWitnessedMap, RecreateGroup, StartTimeline, get_timeline,
};
use stripefold_protocol::{ClusterMap, Error, NodeKind, RaftGroupId, Result};
use stripefold_rpc::ClusterClient;

use super::{POLL_INTERVAL, START_TIMEOUT, Survey, survey_failures};

const MAP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long to wait for storage nodes that the newest map lists as up.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(30);

/// Continues each leaderless group from its best replica, or empty if it has none. Returns a
/// timeline that no storage node has seen.
pub async fn recover_all_groups(
    cluster: &ClusterClient,
    backup_map: &ClusterMap,
    should_ignore_unreachable: bool,
) -> Result<u64> {
    // A restarted storage node answers only after a metadata node has given it a map.
    let (rpc, request) = (cluster.get_rpc(), AdoptMap(backup_map.clone()));
    for address in survey_failures(cluster, true).await?.reports.keys() {
        rpc.call(address, &request, MAP_TIMEOUT).await?;
    }
    cluster.install_map(request.0);
    let timeline = install_witnessed_map(cluster).await? + 1;
    let survey = survey_failures(cluster, should_ignore_unreachable).await?;
    for group in survey.list_failed_groups() {
        match survey.choose_survivor(group) {
            Ok(survivor) => survivor.start_timeline(cluster).await?,
            Err(_) => retry_start(cluster, || recreate_group(cluster, group, timeline)).await?,
        }
    }
    Ok(timeline)
}

/// Installs the newest map of the storage nodes. Returns the highest timeline that they have seen.
pub(super) async fn install_witnessed_map(cluster: &ClusterClient) -> Result<u64> {
    let runtime = cluster.get_runtime();
    let (deadline, mut answered_ids, mut timeline) =
        (runtime.now() + WITNESS_TIMEOUT, BTreeSet::new(), 0);
    loop {
        let map = cluster.get_map();
        let mut nodes = Vec::from_iter(map.nodes.values());
        nodes.retain(|node| {
            node.kind == NodeKind::Storage && node.is_up && !answered_ids.contains(&node.id)
        });
        if nodes.is_empty() || runtime.now() >= deadline {
            return match answered_ids.is_empty() {
                true => Err(Error::Unavailable("no storage node answers; start them".into())),
                false => Ok(timeline),
            };
        }
        let calls = nodes
            .iter()
            .map(|node| cluster.get_rpc().call(&node.address, &GetWitnessedMap, MAP_TIMEOUT));
        for (node, answer) in nodes.iter().zip(join_all(calls).await) {
            if let Ok((witnessed_map, progress)) = answer
                && witnessed_map.replica_plan.founding_id == map.replica_plan.founding_id
            {
                answered_ids.insert(node.id);
                let indexes = progress.0.values().map(|entry| entry.index);
                timeline =
                    timeline.max(get_timeline(indexes.fold(witnessed_map.version, u64::max)));
                cluster.install_map(witnessed_map);
            }
        }
        runtime.sleep(POLL_INTERVAL).await;
    }
}

/// A shard has to wait until the controller has assigned it to a running node.
async fn recreate_group(cluster: &ClusterClient, group: RaftGroupId, timeline: u64) -> Result<()> {
    let (survey, map) = (Survey::collect(cluster).await, ClusterMap::clone(&cluster.get_map()));
    if survey.iterate_replicas(group).next().is_some() {
        return Ok(());
    }
    let founder = survey.reports.iter().find(|(_, report)| {
        group == RaftGroupId::CONTROLLER || map.get_replicas(group).contains(&report.node)
    });
    let (address, report) = founder.ok_or_else(|| {
        Error::Unavailable(format!("group {group} is assigned to no running metadata node"))
    })?;
    let start = StartTimeline { node: report.node, group, timeline };
    cluster.get_rpc().call(address, &RecreateGroup { start, map }, START_TIMEOUT).await
}

/// Moves a running group, which has committed `index`, to a timeline from `min_timeline` on.
pub async fn restart_group(
    cluster: &ClusterClient,
    group: RaftGroupId,
    index: u64,
    min_timeline: u64,
) -> Result<()> {
    let start_timeline = || async {
        let mut survivor = Survey::collect(cluster).await.choose_survivor(group)?;
        if survivor.last_index < index {
            return Err(Error::Unavailable(format!(
                "no reachable replica of group {group} has log index {index}"
            )));
        }
        survivor.request.timeline = survivor.request.timeline.max(min_timeline);
        survivor.start_timeline(cluster).await
    };
    retry_start(cluster, start_timeline).await
}

async fn retry_start<F: Future<Output = Result<()>>>(
    cluster: &ClusterClient,
    start: impl Fn() -> F,
) -> Result<()> {
    let runtime = cluster.get_runtime();
    let deadline = runtime.now() + START_TIMEOUT + cluster.get_settings().node_out_timeout;
    loop {
        match start().await {
            Err(_) if runtime.now() < deadline => runtime.sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}
