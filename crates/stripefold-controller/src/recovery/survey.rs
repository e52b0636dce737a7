//! Asks the metadata nodes for their replicas, which needs no leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use stripefold_protocol::history::{
    DescribeReplicas, ReplicaCondition, ReplicaReport, ReplicaSummary, StartTimeline, get_timeline,
};
use stripefold_protocol::{
    Address, Error, NodeId, NodeKind, RaftGroupId, Request, Result, ShardId,
};
use stripefold_rpc::ClusterClient;

use super::restore::install_sampled_map;
use super::{POLL_INTERVAL, Survivor};
use crate::messages::{DamageReport, DescribeDamage};

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// What the metadata nodes say about themselves.
pub struct Survey {
    pub(super) reports: BTreeMap<Address, ReplicaReport>,
    /// Only in an operator's survey, and only from nodes that know the request.
    pub(super) damage_reports: BTreeMap<Address, DamageReport>,
    /// Nodes that can have replicas and that did not answer.
    pub(super) unreachable_addresses: BTreeSet<Address>,
    founded_group_count: u32,
}

/// Leaves out the nodes that do not answer.
pub(super) async fn call_nodes<R: Request>(
    cluster: &ClusterClient,
    addresses: Vec<&Address>,
    request: &R,
) -> BTreeMap<Address, Result<R::Response>> {
    let rpc = cluster.get_rpc();
    let calls =
        Vec::from_iter(addresses.iter().map(|address| rpc.call(address, request, REPORT_TIMEOUT)));
    let results = join_all(calls).await;
    let answers = addresses.into_iter().cloned().zip(results);
    answers.filter(|(_, result)| !result.as_ref().is_err_and(Error::is_transient)).collect()
}

fn drop_refusals<T>(answers: BTreeMap<Address, Result<T>>) -> BTreeMap<Address, T> {
    answers.into_iter().filter_map(|(address, result)| Some((address, result.ok()?))).collect()
}

impl Survey {
    pub async fn collect(cluster: &ClusterClient) -> Self {
        let (map, configured_addresses) =
            (cluster.get_map(), &cluster.get_config().metadata_addresses);
        let replicas = map.raft_groups.iter().flatten().filter_map(|id| map.nodes.get(id));
        let mut unreachable_addresses =
            BTreeSet::from_iter(replicas.map(|node| node.address.clone()));
        if unreachable_addresses.is_empty() {
            unreachable_addresses.extend(configured_addresses.iter().cloned());
        }
        // The map can be older or newer than a node's disk, and so lack its replicas.
        let live_nodes =
            map.nodes.values().filter(|node| node.kind == NodeKind::Metadata && node.is_up);
        let mut addresses = BTreeSet::from_iter(live_nodes.map(|node| &node.address));
        addresses.extend(unreachable_addresses.iter().chain(configured_addresses));
        let reports =
            drop_refusals(call_nodes(cluster, Vec::from_iter(addresses), &DescribeReplicas).await);
        unreachable_addresses.retain(|address| !reports.contains_key(address));
        let founded_group_count = map.replica_plan.founded_group_count.max(1);
        Self {
            reports,
            damage_reports: BTreeMap::new(),
            unreachable_addresses,
            founded_group_count,
        }
    }

    /// Waits up to `election_timeout` until all groups have a leader. Without a controller, it takes
    /// the storage nodes' map: a rolled-back one lacks later shards, and has old nodes and addresses.
    pub(super) async fn collect_failures(
        cluster: &ClusterClient,
        election_timeout: Duration,
    ) -> Self {
        let runtime = cluster.get_runtime();
        let deadline = runtime.now() + election_timeout;
        loop {
            runtime.sleep(POLL_INTERVAL).await;
            let mut survey = Self::collect(cluster).await;
            if survey.list_failed_groups().is_empty() || runtime.now() >= deadline {
                if survey.list_failed_groups().contains(&RaftGroupId::CONTROLLER) {
                    install_sampled_map(cluster).await;
                    survey = Self::collect(cluster).await;
                }
                let addresses = survey.reports.keys().collect();
                let answers = call_nodes(cluster, addresses, &DescribeDamage).await;
                // A lost answer must not pass for a node without outdated replicas (I10).
                let silent_addresses =
                    survey.reports.keys().filter(|key| !answers.contains_key(*key));
                survey.unreachable_addresses.extend(silent_addresses.cloned());
                survey.damage_reports = drop_refusals(answers);
                return survey;
            }
        }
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

    pub(super) fn list_failed_groups(&self) -> Vec<RaftGroupId> {
        let reported_groups = self.reports.values().flat_map(|report| report.replicas.keys());
        let groups = (0..self.founded_group_count).map(RaftGroupId).chain(reported_groups.copied());
        let has_failed = |group: &RaftGroupId| {
            let mut replicas = self.iterate_replicas(*group).map(|(_, replica)| replica);
            !replicas.clone().any(|replica| replica.is_leader)
                || replicas.any(|replica| replica.condition == ReplicaCondition::Diverged)
        };
        BTreeSet::from_iter(groups).into_iter().filter(has_failed).collect()
    }

    /// The controller needs no replica, because every node has its map.
    pub(super) fn find_lost_shard(&self) -> Option<ShardId> {
        let groups = self.list_failed_groups().into_iter();
        groups.filter(|group| self.choose_survivor(*group).is_none()).find_map(|id| id.to_shard())
    }

    pub(super) fn choose_survivor(&self, group: RaftGroupId) -> Option<Survivor> {
        let active_replicas = self.iterate_replicas(group);
        let passive_replicas = (self.damage_reports.iter())
            .filter_map(|(address, report)| Some((address, report.outdated_replicas.get(&group)?)));
        let best_active = active_replicas.clone().max_by_key(|(_, replica)| {
            (replica.is_leader, replica.condition != ReplicaCondition::Diverged, replica.last)
        });
        let best_passive = passive_replicas.clone().max_by_key(|(_, replica)| replica.last);
        let best_passive = best_passive.filter(|(_, passive)| {
            best_active.is_none_or(|(_, active)| !active.is_leader && active.last < passive.last)
        });
        let (address, replica) = best_passive.or(best_active)?;
        let replicas = active_replicas.chain(passive_replicas).map(|(_, replica)| replica);
        let highest_index =
            replicas.map(|other| other.witnessed_index.max(other.last.index)).max()?;
        Some(Survivor {
            last_index: replica.last.index,
            witnessed_index: highest_index,
            is_recreated: false,
            ..self.create_founder(address, group, get_timeline(highest_index) + 1)
        })
    }

    pub(super) fn create_founder(
        &self,
        address: &Address,
        group: RaftGroupId,
        timeline: u64,
    ) -> Survivor {
        let report = &self.reports[address];
        Survivor {
            address: address.clone(),
            request: StartTimeline { node: report.node, group, timeline },
            node_name: report.name.clone(),
            last_index: 0,
            witnessed_index: 0,
            is_passive: self.is_passive(address),
            is_recreated: true,
        }
    }

    pub(super) fn is_passive(&self, address: &Address) -> bool {
        self.damage_reports.get(address).is_some_and(|report| !report.outdated_replicas.is_empty())
    }

    /// True if the node can read none of its replicas.
    pub(super) fn is_damaged(&self, address: &Address) -> bool {
        self.damage_reports.get(address).is_some_and(|report| report.is_disk_unusable)
            && !self.is_passive(address)
    }

    /// The names of the nodes that have founded the cluster again on empty disks. They hold no file.
    pub(super) fn list_second_founders(&self) -> BTreeSet<String> {
        let reports = || self.damage_reports.iter().filter(|(_, report)| report.founding_id != 0);
        let is_mistaken = |own: &DamageReport| {
            !own.accepts_writes
                && reports().any(|(_, other)| match other.founding_id == own.founding_id {
                    true => other.has_predecessor,
                    false => other.accepts_writes,
                })
        };
        let founders = reports().filter(|(_, report)| is_mistaken(report));
        founders.map(|(address, _)| self.reports[address].name.clone()).collect()
    }

    pub(super) fn check_reachability(&self) -> Result<()> {
        let missing_nodes = if !self.unreachable_addresses.is_empty() {
            format!("metadata nodes {:?} do not answer", self.unreachable_addresses)
        } else if self
            .reports
            .values()
            .any(|report| report.is_waiting_for_witnesses && !report.replicas.is_empty())
        {
            "the storage nodes do not answer".into()
        } else {
            return Ok(());
        };
        Err(Error::Unavailable(format!(
            "{missing_nodes}; start them, or pass --ignore-unreachable if they are lost for good"
        )))
    }
}
