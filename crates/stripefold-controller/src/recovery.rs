//! An operator's side of a rollback: finding out why groups have no leader, and accepting the loss.

mod restore;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use futures::future::join_all;
use stripefold_protocol::history::{
    DescribeReplicas, RecreateGroup, ReplicaCondition, ReplicaReport, ReplicaSummary,
    StartTimeline, get_timeline,
};
use stripefold_protocol::{Address, Error, NodeId, RaftGroupId, Result};
use stripefold_rpc::ClusterClient;

pub use self::restore::{recover_all_groups, restart_group};

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A group that elects a leader within this time needs no recovery.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(6);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The replica first applies its whole log.
const START_TIMEOUT: Duration = Duration::from_secs(120);

/// What the metadata nodes say about themselves.
pub struct Survey {
    reports: BTreeMap<Address, ReplicaReport>,
    /// Nodes that the map lists as replicas and that did not answer.
    unreachable_addresses: BTreeSet<Address>,
    founded_group_count: u32,
}

/// The replica from which a group continues.
#[derive(Debug)]
pub struct Survivor {
    address: Address,
    request: StartTimeline,
    node_name: String,
    last_index: u64,
    witnessed_index: u64,
}

impl Survey {
    pub async fn collect(cluster: &ClusterClient) -> Self {
        let map = cluster.get_map();
        let replicas = map.raft_groups.iter().flatten().filter_map(|id| map.nodes.get(id));
        let mut unreachable_addresses: BTreeSet<_> =
            replicas.map(|node| node.address.clone()).collect();
        let configured_addresses = &cluster.get_config().metadata_addresses;
        let addresses =
            BTreeSet::from_iter(unreachable_addresses.iter().chain(configured_addresses));
        let calls = addresses.into_iter().map(|address| async move {
            let report = cluster.get_rpc().call(address, &DescribeReplicas, REPORT_TIMEOUT).await;
            Some((address.clone(), report.ok()?))
        });
        let reports: BTreeMap<_, _> = join_all(calls).await.into_iter().flatten().collect();
        unreachable_addresses.retain(|address| !reports.contains_key(address));
        let founded_group_count = map.replica_plan.founded_group_count;
        Self { reports, unreachable_addresses, founded_group_count }
    }

    pub fn list_problems(&self) -> Vec<String> {
        let list_node_problems = |report: &ReplicaReport| {
            Vec::from_iter(report.problems.iter().map(|text| format!("{} {text}", report.name)))
        };
        BTreeSet::from_iter(self.reports.values().flat_map(list_node_problems))
            .into_iter()
            .collect()
    }

    pub(crate) fn iterate_replicas(
        &self,
        group: RaftGroupId,
    ) -> impl Iterator<Item = (&Address, &ReplicaSummary)> + Clone {
        let reports = self.reports.iter();
        reports.filter_map(move |(address, report)| Some((address, report.replicas.get(&group)?)))
    }

    /// Includes the nodes that cannot use their disks.
    pub(crate) fn count_answers(&self, ids: &[NodeId]) -> usize {
        ids.iter().filter(|id| self.reports.values().any(|report| report.node == **id)).count()
    }

    fn list_failed_groups(&self) -> Vec<RaftGroupId> {
        let reported_groups = self.reports.values().flat_map(|report| report.replicas.keys());
        let groups = (0..self.founded_group_count).map(RaftGroupId).chain(reported_groups.copied());
        let has_failed = |group: &RaftGroupId| {
            let mut replicas = self.iterate_replicas(*group).map(|(_, replica)| replica);
            !replicas.clone().any(|replica| replica.is_leader)
                || replicas.any(|replica| replica.condition == ReplicaCondition::Diverged)
        };
        BTreeSet::from_iter(groups).into_iter().filter(has_failed).collect()
    }

    fn choose_survivor(&self, group: RaftGroupId) -> Result<Survivor> {
        let replicas = self.iterate_replicas(group);
        let best = (replicas.clone())
            .max_by_key(|(_, replica)| (replica.is_leader, replica.condition, replica.last));
        let (address, replica) = best.ok_or_else(|| {
            Error::Unavailable(format!("no running metadata node has a replica of group {group}"))
        })?;
        let indexes = replicas.map(|(_, other)| other.witnessed_index.max(other.last.index));
        let highest_index = indexes.max().unwrap_or_default();
        let report = &self.reports[address];
        let timeline = get_timeline(highest_index) + 1;
        Ok(Survivor {
            address: address.clone(),
            request: StartTimeline { node: report.node, group, timeline },
            node_name: report.name.clone(),
            last_index: replica.last.index,
            witnessed_index: highest_index,
        })
    }

    fn check_reachability(&self) -> Result<()> {
        let missing_nodes = if !self.unreachable_addresses.is_empty() {
            format!("metadata nodes {:?} do not answer", self.unreachable_addresses)
        } else if self.reports.values().any(|report| report.is_waiting_for_witnesses) {
            "the storage nodes do not answer".into()
        } else {
            return Ok(());
        };
        Err(Error::Unavailable(format!(
            "{missing_nodes}; start them, or pass --ignore-unreachable if they are lost for good"
        )))
    }
}

/// Waits until all groups have a leader or have had the time to elect one.
async fn survey_failures(
    cluster: &ClusterClient,
    should_ignore_unreachable: bool,
) -> Result<Survey> {
    let runtime = cluster.get_runtime();
    let deadline = runtime.now() + ELECTION_TIMEOUT;
    let survey = loop {
        runtime.sleep(POLL_INTERVAL).await;
        let survey = Survey::collect(cluster).await;
        if !survey.reports.is_empty() && survey.list_failed_groups().is_empty() {
            return Ok(survey);
        } else if runtime.now() >= deadline {
            break survey;
        }
    };
    if survey.reports.is_empty() {
        return Err(Error::Unavailable("no metadata node answers".into()));
    }
    if !should_ignore_unreachable {
        survey.check_reachability()?;
    }
    Ok(survey)
}

/// Continues each group that cannot elect a leader from its best reachable replica. It changes
/// nothing unless every such group has one, and can be repeated after a failure.
pub async fn accept_rollback(
    cluster: &ClusterClient,
    should_ignore_unreachable: bool,
) -> Result<Vec<Survivor>> {
    let survey = survey_failures(cluster, should_ignore_unreachable).await?;
    let groups = survey.list_failed_groups().into_iter();
    let survivors: Vec<_> = groups.map(|id| survey.choose_survivor(id)).collect::<Result<_>>()?;
    for survivor in &survivors {
        if survivor.request.group == RaftGroupId::CONTROLLER
            && let Err(error) = restore::install_witnessed_map(cluster).await
        {
            tracing::warn!(%error, "continuing without the map of the storage nodes");
        }
        survivor.start_timeline(cluster).await?;
    }
    Ok(survivors)
}

impl Survivor {
    /// The controller takes the caller's map if that is newer, because fragments can have moved.
    async fn start_timeline(&self, cluster: &ClusterClient) -> Result<()> {
        let (rpc, start) = (cluster.get_rpc(), self.request.clone());
        if start.group != RaftGroupId::CONTROLLER {
            return rpc.call(&self.address, &start, START_TIMEOUT).await;
        }
        let request = RecreateGroup { start, map: (*cluster.get_map()).clone() };
        rpc.call(&self.address, &request, START_TIMEOUT).await
    }
}

impl fmt::Display for Survivor {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { request, node_name, last_index, witnessed_index, .. } = self;
        match request.group.to_shard() {
            Some(shard) => write!(output, "Shard {shard}")?,
            None => write!(output, "The controller")?,
        }
        write!(output, " continues from {node_name:?} at log index {last_index}; ")?;
        match witnessed_index > last_index {
            true => write!(output, "the changes up to index {witnessed_index} are lost"),
            false => write!(output, "no reachable node has seen a later change"),
        }
    }
}
