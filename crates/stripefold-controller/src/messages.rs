//! Requests between metadata nodes, and those of an operator's recovery.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefold_protocol::controller::{
    ClusterMapUpdate, HeartbeatVerdict, ProcessDescription, ProcessIdentity,
};
use stripefold_protocol::history::ReplicaSummary;
use stripefold_protocol::{
    Address, ClusterMap, Membership, Node, NodeId, NodeKind, RaftGroupId, Role, ShardId,
    SharedSettings, define_request,
};
use stripefold_raft::GroupMembers;

/// The longest time for which a map request waits for a newer version.
pub const MAP_POLL_DURATION: Duration = Duration::from_secs(10);
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// What a node says about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescription {
    pub id: NodeId,
    pub kind: NodeKind,
    pub name: String,
    pub address: Address,
    pub failure_domain: String,
}

impl NodeDescription {
    pub fn is_recorded_in(&self, node: &Node) -> bool {
        self.name == node.name
            && self.address == node.address
            && self.failure_domain == node.failure_domain
    }

    pub fn into_node(self) -> Node {
        let Self { id, kind, name, address, failure_domain } = self;
        Node {
            id,
            kind,
            name,
            address,
            failure_domain,
            membership: Membership::In,
            is_up: true,
            used_percent: 0,
            version: 0,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFoundingState {
    /// Set by the node at the first metadata address, which founds the cluster.
    pub coordinator: Option<NodeId>,
}
define_request!(10, GetFoundingState => FoundingState, Role::NODE);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FoundingState {
    Unfounded(NodeDescription),
    Founded(Box<ClusterMap>),
}

/// Registers a metadata node and reports the groups that it leads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MetadataHeartbeat {
    pub node: NodeDescription,
    pub process: ProcessDescription,
    /// From the node's own file.
    pub settings: SharedSettings,
    pub founding_id: u64,
    /// Set until a heartbeat of this process is accepted.
    pub is_starting: bool,
    pub led_groups: Vec<LeaderReport>,
    pub space: Option<stripefold_raft::HostSpace>,
}
define_request!(11, MetadataHeartbeat => HeartbeatVerdict, Role::NODE);

/// Replaces [`MetadataHeartbeat`] while the node has damaged files that it has yet to rewrite. Needs
/// `Feature::Verifications`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatWithDamagedFiles(pub MetadataHeartbeat);
define_request!(7402, HeartbeatWithDamagedFiles => HeartbeatVerdict, Role::NODE, "MetadataHeartbeat");

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderReport {
    pub group: RaftGroupId,
    pub leader: NodeId,
    pub term: u64,
    pub members: GroupMembers,
    /// Every voter answers and has caught up.
    pub is_fully_replicated: bool,
    /// See [`stripefold_raft::GroupStatus`].
    pub divergent_nodes: Vec<NodeId>,
    pub is_disputed: bool,
    pub needs_repair: bool,
}

/// Returns the node's identity and the groups that it leads now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeMetadata;
define_request!(12, ProbeMetadata => (NodeId, Vec<LeaderReport>), Role::NODE);

/// Returns the counters of the groups that the node serves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLeaderWork {
    /// From the earlier counters. New trees avoid these shards.
    pub busy_shards: Vec<ShardId>,
}
define_request!(6300, GetLeaderWork => Vec<LeaderWork>, Role::NODE);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaderWork {
    pub group: RaftGroupId,
    pub term: u64,
    pub commit_index: u64,
    /// In `term`.
    pub read_count: u64,
}

/// The mean time by which a metadata node's machine woke a thread late, since the node's last report.
/// Needs `Feature::WakeupDelays`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportWakeupDelay {
    pub node: NodeId,
    pub delay: Duration,
}
define_request!(7810, ReportWakeupDelay => (), Role::NODE);

/// The group's leader keeps refusing oversized commands. That happens mostly during an upgrade, so it needs
/// no `Feature`: a controller of the previous release answers with an error.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportRefusedCommands(pub RaftGroupId);
define_request!(7830, ReportRefusedCommands => (), Role::NODE);

/// Asks a metadata node which process answers it at this address.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeAddress(pub Address);
define_request!(16, ProbeAddress => ProcessIdentity, Role::NODE);

/// Asks a metadata node whether it can deliver a [`PaddedProbe`] to this address.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckReachability(pub Address);
define_request!(3600, CheckReachability => bool, Role::NODE);

/// Needs packets of the largest size that the link's MTU allows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PaddedProbe(pub bytes::Bytes);
define_request!(3601, PaddedProbe => (), Role::NODE);

/// A long poll that only the controller's leader answers, so that caches do not follow each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowClusterMap {
    pub known_version: u64,
}
define_request!(13, FollowClusterMap => Option<ClusterMapUpdate>, Role::NODE);

/// Asks the group's leader whether `node` may delete its replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmRemoval {
    pub group: RaftGroupId,
    pub node: NodeId,
}
define_request!(14, ConfirmRemoval => bool, Role::NODE);

/// Asks the group's leader to commit an entry. Returns the version of the leader's map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmQuorum {
    pub group: RaftGroupId,
}
define_request!(43, ConfirmQuorum => u64, Role::NODE);

/// Sent to every metadata node that the sender knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceNode {
    pub sender: ProcessIdentity,
    pub address: Address,
    pub founding_id: u64,
    pub map_version: u64,
}
define_request!(15, AnnounceNode => (), Role::NODE);

/// Adds to `DescribeReplicas` what only an operator can act on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribeDamage;
define_request!(1000, DescribeDamage => DamageReport, Role::ANY);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DamageReport {
    pub is_disk_unusable: bool,
    /// The replicas on an unusable disk that is intact, but rolled back or of a retired identity.
    pub outdated_replicas: BTreeMap<RaftGroupId, ReplicaSummary>,
    /// The groups that the node leads and in which no majority agrees on the state.
    pub disputed_groups: Vec<RaftGroupId>,
    /// 0 without a map.
    pub founding_id: u64,
    /// That founding has placement groups.
    pub accepts_writes: bool,
    /// A node of an earlier founding has reported to that one.
    pub has_predecessor: bool,
}

/// Ends the wait of a node whose disk is unusable. Any other node ignores it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveDamage {
    pub node: NodeId,
    pub resolution: DamageResolution,
}
define_request!(1001, ResolveDamage => (), Role::ADMIN);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DamageResolution {
    /// Each group of the outdated replicas has started a new timeline.
    KeepReplicas,
    ReplaceIdentity,
}
