//! Finds the newest map and recreates Raft groups, even if all metadata disks are empty.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use stripefold_protocol::history::{AdoptMap, GetWitnessedMap, Progress, get_timeline};
use stripefold_protocol::{ClusterMap, Error, NodeKind, RaftGroupId, Result};
use stripefold_rpc::ClusterClient;

use super::{POLL_INTERVAL, RecoveryOptions, START_TIMEOUT, Survey, survey_failures};

const MAP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long to wait for storage nodes that the newest map lists as up.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(30);

/// Installs the newest map of the backup's founding, and changes no replica. Returns a timeline
/// that no storage node has seen.
pub async fn install_backup_map(cluster: &ClusterClient, backup_map: &ClusterMap) -> Result<u64> {
    // A restarted storage node answers only after a metadata node has given it a map.
    let (rpc, request) = (cluster.get_rpc(), AdoptMap(backup_map.clone()));
    let options = RecoveryOptions { should_ignore_unreachable: true, ..Default::default() };
    let survey = survey_failures(cluster, options, Duration::ZERO).await?;
    let calls = survey.reports.keys().map(|address| rpc.call(address, &request, MAP_TIMEOUT));
    // A node with an unusable disk can wait for a map until the controller runs.
    let mut errors = join_all(calls).await.into_iter().filter_map(Result::err);
    if let Some(error) = errors.find(|error| !error.is_transient()) {
        return Err(error);
    }
    cluster.install_map(request.0);
    let progress = install_witnessed_map(cluster).await?;
    Ok(find_unused_timeline(&cluster.get_map(), &progress))
}

pub(super) fn find_unused_timeline(map: &ClusterMap, progress: &Progress) -> u64 {
    get_timeline(progress.0.values().map(|entry| entry.index).fold(map.version, u64::max)) + 1
}

/// Installs the newest map of the storage nodes. Returns the commits that they have seen.
pub(super) async fn install_witnessed_map(cluster: &ClusterClient) -> Result<Progress> {
    let runtime = cluster.get_runtime();
    let (deadline, mut answered_ids, mut commits) =
        (runtime.now() + WITNESS_TIMEOUT, BTreeSet::new(), Progress::default());
    loop {
        let map = cluster.get_map();
        let mut nodes = Vec::from_iter(map.nodes.values());
        nodes.retain(|node| {
            node.kind == NodeKind::Storage && node.is_up && !answered_ids.contains(&node.id)
        });
        if nodes.is_empty() || runtime.now() >= deadline {
            return match answered_ids.is_empty() {
                true => Err(Error::Unavailable("no storage node answers; start them".into())),
                false => Ok(commits),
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
                commits.merge(&progress);
                cluster.install_map(witnessed_map);
            }
        }
        runtime.sleep(POLL_INTERVAL).await;
    }
}

/// Moves a running group, which has committed `index`, to a timeline from `min_timeline` on.
pub async fn restart_group(
    cluster: &ClusterClient,
    group: RaftGroupId,
    index: u64,
    min_timeline: u64,
) -> Result<()> {
    let start_timeline = || async {
        let survivor = Survey::collect(cluster).await.choose_survivor(group);
        let Some(mut survivor) = survivor.filter(|survivor| survivor.last_index >= index) else {
            return Err(Error::Unavailable(format!(
                "no reachable replica of group {group} has log index {index}"
            )));
        };
        survivor.request.timeline = survivor.request.timeline.max(min_timeline);
        survivor.start_timeline(cluster, &cluster.get_map()).await
    };
    let runtime = cluster.get_runtime();
    let deadline = runtime.now() + START_TIMEOUT + cluster.get_settings().node_out_timeout;
    loop {
        match start_timeline().await {
            Err(_) if runtime.now() < deadline => runtime.sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}
