//! Derives an operator's next step from the state of the nodes and Raft groups.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use stripefold_protocol::controller::ClusterStatus;
use stripefold_protocol::history::ReplicaCondition;
use stripefold_protocol::storage::ProbeStorage;
use stripefold_protocol::{Address, ClusterMap, Membership, NodeId, NodeKind, RaftGroupId};
use stripefold_rpc::ClusterClient;

use super::survey::call_nodes;
use super::{ELECTION_TIMEOUT, RecoveryOptions, Survey};
use crate::state::ClusterState;

const MARKER_INSTRUCTION: &str =
    "create the empty file state/founded-CLUSTER_ID in their configuration directories";

/// Advice is a list of alternative steps, of which the operator takes the first possible one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecoveryStep {
    /// Holds names, or addresses if there is no map.
    StartNodes(BTreeSet<String>),
    /// The nodes run on empty or outdated data directories.
    MountDisks(BTreeSet<String>),
    RepairDisks(BTreeSet<String>),
    RepairNetwork,
    /// Undoes a second founding.
    EmptyMetadataDisks(BTreeSet<String>),
    /// No metadata node answers.
    ReplaceMetadataNodes,
    /// The map has too few for a file system, and can be from a second founding.
    StartStorageNodes,
    TrustReplica(RaftGroupId),
    AbandonStorageNode(NodeId),
    AcceptRollback(RecoveryOptions),
    RestoreBackup(RecoveryOptions),
    RepairShards,
    CreateCluster,
    AddNodes,
    /// All nodes run, and still cannot repair some fragments.
    CheckFiles,
    Wait,
}

/// Returns the steps that can bring nodes back, and the steps that give up their data. The latter
/// are empty if all groups serve and all fragments can be rebuilt. `status` is `None` if the
/// controller has had no leader for some seconds.
pub async fn advise_group_recovery(
    cluster: &ClusterClient,
    status: Option<&ClusterStatus>,
) -> (Vec<RecoveryStep>, Vec<RecoveryStep>) {
    let election_timeout = if status.is_some() { ELECTION_TIMEOUT } else { Duration::ZERO };
    let survey = Survey::collect_failures(cluster, election_timeout).await;
    let map = cluster.get_map();
    let names = survey.list_second_founders();
    if !names.is_empty() {
        return (
            vec![RecoveryStep::MountDisks(names.clone())],
            vec![RecoveryStep::EmptyMetadataDisks(names)],
        );
    }
    let mut nodes = MissingNodes::default();
    nodes.add_metadata_nodes(&survey, &map);
    if status.is_none() {
        nodes.probe_storage_nodes(cluster, &map).await;
    }
    let needed_id = status.and_then(|status| nodes.add_storage_nodes(status, &map));
    let mut commands = list_group_commands(&survey, &map);
    if commands.is_empty() {
        commands.extend(needed_id.map(RecoveryStep::AbandonStorageNode));
    }
    let MissingNodes { stopped, unmounted, damaged } = nodes;
    let may_be_partitioned = survey.list_failed_groups().into_iter().any(|group| {
        let replicas = survey.iterate_replicas(group).map(|(_, replica)| replica);
        let ids = map.get_replicas(group);
        2 * survey.count_answers(ids).min(replicas.clone().count()) > ids.len()
            && replicas.clone().any(|replica| replica.condition == ReplicaCondition::Current)
    });
    let steps = [
        (!stopped.is_empty()).then_some(RecoveryStep::StartNodes(stopped)),
        (!unmounted.is_empty()).then_some(RecoveryStep::MountDisks(unmounted)),
        (!damaged.is_empty()).then_some(RecoveryStep::RepairDisks(damaged)),
        may_be_partitioned.then_some(RecoveryStep::RepairNetwork),
    ];
    (steps.into_iter().flatten().collect(), commands)
}

fn list_group_commands(survey: &Survey, map: &ClusterMap) -> Vec<RecoveryStep> {
    let should_ignore_unreachable = survey.check_reachability().is_err();
    let options = RecoveryOptions { should_ignore_unreachable, should_accept_data_loss: false };
    let failed_groups = survey.list_failed_groups();
    if survey.reports.is_empty() {
        vec![RecoveryStep::ReplaceMetadataNodes]
    } else if map.version == 0 {
        vec![RecoveryStep::RestoreBackup(options), RecoveryStep::CreateCluster]
    } else if survey.find_lost_shard().is_some() {
        let lossy_options = RecoveryOptions { should_accept_data_loss: true, ..options };
        vec![RecoveryStep::RestoreBackup(options), RecoveryStep::AcceptRollback(lossy_options)]
    } else if !failed_groups.is_empty() {
        vec![RecoveryStep::AcceptRollback(options)]
    } else if map.placement_groups.is_empty() {
        vec![RecoveryStep::StartStorageNodes]
    } else {
        let groups = survey.damage_reports.values().flat_map(|report| &report.disputed_groups);
        groups.take(1).map(|group| RecoveryStep::TrustReplica(*group)).collect()
    }
}

/// The names of the nodes whose data the cluster lacks, by cause.
#[derive(Default)]
struct MissingNodes {
    stopped: BTreeSet<String>,
    unmounted: BTreeSet<String>,
    damaged: BTreeSet<String>,
}

impl MissingNodes {
    fn add_metadata_nodes(&mut self, survey: &Survey, map: &ClusterMap) {
        let find_name = |address: &Address| {
            let node = map.nodes.values().find(|node| node.address == *address);
            node.map_or_else(|| address.to_string(), |node| node.name.clone())
        };
        self.stopped.extend(survey.unreachable_addresses.iter().map(find_name));
        let failed_groups = survey.list_failed_groups();
        // While all groups serve, a node replaces its unusable data by itself.
        for (address, report) in survey.reports.iter().filter(|_| !failed_groups.is_empty()) {
            let lacks_data = |group: &RaftGroupId| {
                let mut nodes = map.get_replicas(*group).iter().filter_map(|id| map.nodes.get(id));
                let replica = report.replicas.get(group);
                nodes.any(|node| {
                    node.address == *address
                        && (node.id != report.node
                            || replica.is_none_or(|own| own.condition != ReplicaCondition::Current))
                })
            };
            if survey.is_damaged(address) {
                self.damaged.insert(report.name.clone());
            } else if map.version == 0 || failed_groups.iter().any(lacks_data) {
                self.unmounted.insert(report.name.clone());
            }
        }
    }

    async fn probe_storage_nodes(&mut self, cluster: &ClusterClient, map: &ClusterMap) {
        let nodes = map.nodes.values().filter(|node| node.kind == NodeKind::Storage && node.is_up);
        let addresses = nodes.clone().map(|node| &node.address).collect();
        let answers = call_nodes(cluster, addresses, &ProbeStorage).await;
        let silent_nodes = nodes.filter(|node| !answers.contains_key(&node.address));
        self.stopped.extend(silent_nodes.map(|node| node.name.clone()));
    }

    /// Returns a node that is down and whose fragments cannot be rebuilt.
    fn add_storage_nodes(&mut self, status: &ClusterStatus, map: &ClusterMap) -> Option<NodeId> {
        let live_nodes = || status.nodes.iter().map(|entry| &entry.node).filter(|node| node.is_up);
        let live_ids = BTreeSet::from_iter(live_nodes().map(|node| node.id));
        let (state, mut needed_id) =
            (ClusterState { map: map.clone(), ..Default::default() }, None);
        for entry in status.nodes.iter().filter(|entry| entry.assignment_count > 0) {
            let node = &entry.node;
            if node.is_up
                || node.kind != NodeKind::Storage
                || node.membership == Membership::Removed
            {
                continue;
            }
            let is_needed = state.is_needed_source(node.id, |id| live_ids.contains(&id));
            needed_id = needed_id.or(is_needed.then_some(node.id));
            if live_nodes().all(|successor| successor.address != node.address) {
                self.stopped.insert(node.name.clone());
            } else if is_needed {
                self.unmounted.insert(node.name.clone());
            }
        }
        needed_id
    }
}

/// The command-line flags, each with a leading space.
impl fmt::Display for RecoveryOptions {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let flags = [
            self.should_ignore_unreachable.then_some(" --ignore-unreachable"),
            self.should_accept_data_loss.then_some(" --accept-data-loss"),
        ];
        flags.into_iter().flatten().try_for_each(|flag| output.write_str(flag))
    }
}

impl fmt::Display for RecoveryStep {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let join_names = |names: &BTreeSet<String>| Vec::from_iter(names.clone()).join(", ");
        match self {
            Self::StartNodes(names) => {
                write!(
                    output,
                    "start the nodes, or repair the network to them: {}",
                    join_names(names)
                )
            }
            Self::MountDisks(names) => write!(
                output,
                "restart the nodes on the data directories that they used last, which can be on an \
                 unmounted disk or hidden by a mounted one: {}",
                join_names(names)
            ),
            Self::RepairDisks(names) => {
                write!(output, "repair the disks, or put their files back: {}", join_names(names))
            }
            Self::RepairNetwork => {
                write!(output, "repair the network between the metadata nodes, if it has failed")
            }
            Self::EmptyMetadataDisks(names) => write!(
                output,
                "stop {}, empty the data directories on which they have founded the cluster again, \
                 {MARKER_INSTRUCTION}, and restart all nodes",
                join_names(names)
            ),
            Self::ReplaceMetadataNodes => write!(
                output,
                "install new metadata nodes at `metadata_addresses`, {MARKER_INSTRUCTION}, and start \
                 them"
            ),
            Self::StartStorageNodes => {
                write!(output, "start or restart the storage nodes that are not listed")
            }
            Self::TrustReplica(group) => write!(
                output,
                "copy the metadata directories, then run `stripefold admin trust-replica {group} NODE`"
            ),
            Self::AbandonStorageNode(id) => {
                write!(output, "run `stripefold admin remove {id} --accept-data-loss`")
            }
            Self::AcceptRollback(options) => {
                write!(
                    output,
                    "stop all mounts and run `stripefold admin accept-rollback{options}`"
                )
            }
            Self::RestoreBackup(options) => write!(
                output,
                "stop all mounts and run `stripefold admin backup restore FILE \
                 --discard-later-changes{options}` with the newest backup"
            ),
            Self::RepairShards => write!(
                output,
                "stop all mounts and run `stripefold admin repair`, which deletes the data of any \
                 newer backup; `stripefold status --backup FILE` compares one first"
            ),
            Self::CreateCluster => write!(output, "create an empty cluster with `stripefold init`"),
            Self::AddNodes => write!(
                output,
                "add a node for each that is lost for good, unless one is free to rebuild onto"
            ),
            Self::CheckFiles => write!(
                output,
                "run `stripefold admin fsck`, and restore or delete the files that it reports as lost"
            ),
            Self::Wait => write!(output, "run `stripefold wait`"),
        }
    }
}
