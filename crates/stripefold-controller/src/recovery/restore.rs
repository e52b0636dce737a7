//! Finds the newest map and recreates Raft groups, even if all metadata disks are empty.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join};
use stripefold_protocol::history::{
    AdoptMap, GetWitnessedMap, ListAnnouncedStorage, Progress, get_timeline,
};
use stripefold_protocol::storage::ProbeStorage;
use stripefold_protocol::{
    Address, ClusterMap, Error, Membership, Node, NodeId, NodeKind, RaftGroupId, Result,
};
use stripefold_rpc::ClusterClient;

use super::survey::call_nodes;
use super::{POLL_INTERVAL, RecoveryOptions, START_TIMEOUT, Survey, survey_failures};

const MAP_SAMPLE_COUNT: usize = 8;
const MAP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long to wait for storage nodes that the newest map lists as up.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_SILENT_DOMAIN_COUNT: usize = 2;

/// The storage nodes of the installed map, by whether they have reported their own map.
#[derive(Debug)]
pub struct MapWitnesses {
    answered_nodes: Vec<Arc<Node>>,
    silent_nodes: Vec<Arc<Node>>,
    /// The nodes at whose address another identity has answered, as on an unmounted disk.
    replaced_ids: BTreeSet<NodeId>,
}

impl MapWitnesses {
    /// False if the nodes that have answered can all have missed a newer map.
    fn has_quorum(&self) -> bool {
        let [silent_domains, answered_domains] = [&self.silent_nodes, &self.answered_nodes]
            .map(|nodes| BTreeSet::from_iter(nodes.iter().map(|node| &node.failure_domain)));
        !self.answered_nodes.is_empty()
            && silent_domains.len() <= MAX_SILENT_DOMAIN_COUNT
            && (self.silent_nodes.len() <= self.answered_nodes.len()
                || silent_domains.len() <= answered_domains.difference(&silent_domains).count())
    }

    /// Fails if the installed map can be outdated, unless `options` accept data loss.
    pub fn check_quorum(&self, options: RecoveryOptions) -> Result<()> {
        if self.has_quorum() {
            return Ok(());
        }
        let describe_node = |node: &Arc<Node>| match self.replaced_ids.contains(&node.id) {
            true => format!("{} runs on another data directory", node.name),
            false => node.name.clone(),
        };
        let names = BTreeSet::from_iter(self.silent_nodes.iter().map(describe_node));
        let problem = format!(
            "{} of {} storage nodes do not answer ({}), and only they may know where fragments \
             have moved",
            self.silent_nodes.len(),
            self.silent_nodes.len() + self.answered_nodes.len(),
            Vec::from_iter(names).join(", ")
        );
        if options.should_accept_data_loss {
            tracing::warn!("{problem}");
            return Ok(());
        }
        Err(Error::Unavailable(format!(
            "{problem}; start them, or pass --accept-data-loss if they are lost for good"
        )))
    }
}

/// Installs the newest map of the backup's founding, and changes no replica. Returns a timeline
/// that no storage node has seen, and the nodes that were asked.
pub async fn install_backup_map(
    cluster: &ClusterClient,
    backup_map: &ClusterMap,
) -> Result<(u64, MapWitnesses)> {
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
    let (progress, witnesses) = install_witnessed_map(cluster).await?;
    Ok((find_unused_timeline(&cluster.get_map(), &progress), witnesses))
}

pub(super) fn find_unused_timeline(map: &ClusterMap, progress: &Progress) -> u64 {
    get_timeline(progress.0.values().map(|entry| entry.index).fold(map.version, u64::max)) + 1
}

/// Returns the storage nodes that answer at an announced address that the map lacks, and corrects the
/// map where it has their ids. Without a controller, nothing else records a new address.
async fn locate_storage_nodes(cluster: &ClusterClient) -> BTreeMap<NodeId, Address> {
    let (map, metadata_addresses) = (cluster.get_map(), &cluster.get_config().metadata_addresses);
    let lists =
        call_nodes(cluster, metadata_addresses.iter().collect(), &ListAnnouncedStorage).await;
    let mut candidates = BTreeSet::from_iter(lists.into_values().flatten().flatten());
    candidates
        .retain(|(id, address)| map.nodes.get(id).is_none_or(|node| node.address != *address));
    let addresses = candidates.iter().map(|(_, address)| address).collect();
    let answers = call_nodes(cluster, addresses, &ProbeStorage).await;
    candidates.retain(|(id, address)| answers.get(address) == Some(&Ok(*id)));
    for (id, address) in &candidates {
        cluster.update_node_address(*id, address);
    }
    candidates.into_iter().collect()
}

/// Like [`install_witnessed_map`], but asks only a few storage nodes, and waits for none.
pub(super) async fn install_sampled_map(cluster: &ClusterClient) {
    let (moved_nodes, map) = (locate_storage_nodes(cluster).await, cluster.get_map());
    let nodes = map.nodes.values().filter(|node| node.kind == NodeKind::Storage && node.is_up);
    let addresses =
        BTreeSet::from_iter(nodes.map(|node| &node.address).chain(moved_nodes.values()));
    let answers = call_nodes(cluster, Vec::from_iter(addresses), &ProbeStorage).await;
    let addresses = answers.keys().take(MAP_SAMPLE_COUNT).collect();
    for (witnessed_map, _) in
        call_nodes(cluster, addresses, &GetWitnessedMap).await.into_values().flatten()
    {
        if witnessed_map.replica_plan.founding_id == map.replica_plan.founding_id {
            cluster.install_map(witnessed_map);
        }
    }
    // That map can have old addresses too.
    locate_storage_nodes(cluster).await;
}

/// Includes the slot holders that are down, because they can have returned since `map`.
fn list_witness_nodes(map: &ClusterMap) -> Vec<Arc<Node>> {
    let slots = map.placement_groups.iter().flat_map(|group| &group.slots);
    let holder_ids = BTreeSet::from_iter(slots.map(|slot| slot.holder));
    let nodes = map.nodes.values().filter(|node| {
        node.kind == NodeKind::Storage
            && (node.is_up
                || node.membership != Membership::Removed && holder_ids.contains(&node.id))
    });
    nodes.cloned().collect()
}

/// Installs the newest map of the storage nodes. Returns the commits that they have seen.
pub(super) async fn install_witnessed_map(
    cluster: &ClusterClient,
) -> Result<(Progress, MapWitnesses)> {
    let runtime = cluster.get_runtime();
    let (deadline, mut answered_ids, mut commits) =
        (runtime.now() + WITNESS_TIMEOUT, BTreeSet::new(), Progress::default());
    let mut replaced_ids = BTreeSet::new();
    loop {
        let (mut nodes, map) = (locate_storage_nodes(cluster).await, cluster.get_map());
        let witness_nodes = list_witness_nodes(&map);
        nodes.extend(witness_nodes.iter().map(|node| (node.id, node.address.clone())));
        nodes.retain(|id, _| !answered_ids.contains(id));
        let (answered_nodes, silent_nodes) =
            witness_nodes.into_iter().partition(|node| answered_ids.contains(&node.id));
        let witnesses =
            MapWitnesses { answered_nodes, silent_nodes, replaced_ids: replaced_ids.clone() };
        let is_down = |node: &Arc<Node>| !node.is_up || replaced_ids.contains(&node.id);
        if witnesses.has_quorum() && witnesses.silent_nodes.iter().all(is_down)
            || runtime.now() >= deadline
        {
            return match answered_ids.is_empty() {
                true => Err(Error::Unavailable("no storage node answers; start them".into())),
                false => Ok((commits, witnesses)),
            };
        }
        let calls = nodes.values().map(|address| {
            let rpc = cluster.get_rpc();
            try_join(
                rpc.call(address, &ProbeStorage, MAP_TIMEOUT),
                rpc.call(address, &GetWitnessedMap, MAP_TIMEOUT),
            )
        });
        for (&expected_id, answer) in nodes.keys().zip(join_all(calls).await) {
            if let Ok((id, (witnessed_map, progress))) = answer
                && witnessed_map.replica_plan.founding_id == map.replica_plan.founding_id
            {
                // A node on an empty disk has only the map that the outdated metadata nodes gave it.
                answered_ids.insert(id);
                replaced_ids.extend((id != expected_id).then_some(expected_id));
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
