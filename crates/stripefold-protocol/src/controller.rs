//! Requests to the controller, and the cluster map request that every metadata node answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::compact_map::CompactMapUpdate;
use crate::latency::{LatencyHistogram, RebuildBaseline};
use crate::{
    Address, ClusterMap, Node, NodeId, PlacementGroupId, RaftGroupId, Role, define_request,
};

/// Answered by any metadata node from its cached map. `None` if it has no newer version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetClusterMap {
    pub known_version: u64,
    /// Waits up to 10 s for a newer version.
    pub should_wait: bool,
}
define_request!(1, GetClusterMap => Option<ClusterMapUpdate>, Role::ANY);

/// The changes since a known version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterMapUpdate {
    /// Holds only the changed `nodes` and `placement_groups`. `raft_groups` is empty if it is
    /// unchanged. The other fields are complete.
    pub changes: ClusterMap,
}

/// [`GetClusterMap`] with a smaller response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCompactClusterMap(pub GetClusterMap);
define_request!(1222, GetCompactClusterMap => Option<Arc<CompactMapUpdate>>, Role::ANY, "GetClusterMap");

/// Any metadata node answers it from a result that all its clients share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCapacity;
define_request!(1223, GetCapacity => Capacity, Role::ANY);

/// Sizes are bytes of user data.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Capacity {
    pub capacity_bytes: u64,
    pub available_bytes: u64,
    pub inode_count: u64,
}

/// Registers a storage node and reports its state, about once per second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StorageHeartbeat {
    pub node: NodeId,
    pub name: String,
    pub address: Address,
    pub failure_domain: String,
    pub process: ProcessDescription,
    /// From the node's map, if it has one.
    pub founding_id: Option<u64>,
    /// The foundings whose commits the node's disk has recorded.
    pub witnessed_founding_ids: BTreeSet<u64>,
    /// Durable and increasing. A first heartbeat below the recorded value means a rollback (I8).
    pub log_counter: u64,
    /// Set until a heartbeat of this process is accepted. The node serves no writes until then.
    pub is_starting: bool,
    pub usage: StorageUsage,
    pub completed_slots: Vec<SlotAssignment>,
    /// Slots that the node holds as complete, but in which it found fragments missing.
    pub damaged_slots: Vec<SlotAssignment>,
}
define_request!(2, StorageHeartbeat => HeartbeatVerdict, Role::NODE);

/// Sent about once per second by a storage node whose attempts to complete slots fail.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportRebuildFailure {
    pub node: NodeId,
    pub slot_count: u32,
    /// An attempt has failed with `NoSpace`, so the controller looks for other receivers.
    pub is_disk_full: bool,
    /// The error of one of the slots.
    pub reason: String,
}
define_request!(3800, ReportRebuildFailure => (), Role::NODE);

/// Replaces [`StorageHeartbeat`]. The response has the rate of
/// rebuilds in percent of `min_rebuild_rate`, or `None` while no node reports client latencies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatWithLatencies {
    pub heartbeat: StorageHeartbeat,
    /// The [samples](crate::storage::LatencySample) since the last heartbeat, by class.
    pub client_latencies: BTreeMap<u8, LatencyHistogram>,
}
define_request!(
    5400, HeartbeatWithLatencies => (HeartbeatVerdict, Option<u32>), Role::NODE, "StorageHeartbeat"
);

/// Replaces [`HeartbeatWithLatencies`] with [`crate::Feature::Verifications`]. The response also has
/// the sum of the timelines of all Raft groups, or `None` while one lacks a leader or a repair.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatWithVerifications(
    pub HeartbeatWithLatencies,
    pub Verifications,
    /// From the last response.
    pub RebuildBaseline,
);
define_request!(
    7400, HeartbeatWithVerifications => (HeartbeatVerdict, Option<u32>, Option<u64>, RebuildBaseline),
    Role::NODE, "StorageHeartbeat"
);

/// The health is not `Ok` while a storage node has a reason to doubt its fragments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verifications {
    /// The sum of timelines for which this process has compared its inventories with its peers.
    pub compared_timeline_sum: Option<u64>,
    /// The disk has shown damage, and not all its fragments were verified since.
    pub is_disk_suspect: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotAssignment {
    pub group: PlacementGroupId,
    pub slot: u8,
    /// The group's epoch when the work started. A report with another than the current is ignored.
    pub group_epoch: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeartbeatVerdict {
    Accepted {
        /// The node needs this version before it acts on its slots. After a rollback, it marks
        /// all its slots incomplete.
        map_version: u64,
        /// The mean of `rebuild_remaining_bytes` over the live storage nodes.
        mean_remaining_bytes: u64,
    },
    /// The identity is retired.
    Removed,
    /// The node holds data of a metadata tier that no longer exists. It must delete nothing.
    Foreign,
    /// The process must exit, for this reason.
    Refused(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessDescription {
    /// Random. Tells apart two processes that run on copies of one data directory.
    pub id: u64,
    pub hardware: Option<Hardware>,
    pub versions: crate::ProtocolVersions,
    pub certificate: Option<crate::CertificateStatus>,
}

/// What a node's data directory is stored on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hardware {
    /// The kernel's boot id, which containers share with their host.
    pub machine_id: u128,
    /// The same for all partitions of a disk. Unique within a machine.
    pub device_id: u64,
    /// The file system is in memory.
    pub is_volatile: bool,
}

/// Answered by nodes of both kinds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeNode;
define_request!(5, ProbeNode => ProcessIdentity, Role::NODE);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessIdentity {
    pub node: NodeId,
    pub process_id: u64,
}

impl ProcessIdentity {
    /// Explains why this process cannot use `address`, at which `other` answers.
    pub fn describe_conflict(self, other: Self, address: &str) -> Option<String> {
        (self != other).then(|| match other.node {
            node if node == self.node => format!(
                "node {node} is already running at {address}, and this data directory is a copy of \
                 its own; a new node needs an empty directory"
            ),
            node => format!("the advertised address {address} belongs to the running node {node}"),
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageUsage {
    /// The size of the disk, or `storage_capacity`.
    pub disk_bytes: u64,
    /// What clients can fill, parity included.
    pub capacity_bytes: u64,
    /// The part of `capacity_bytes` that is free, or that a compaction frees.
    pub available_bytes: u64,
    /// Live fragments, parity included.
    pub stored_bytes: u64,
    pub fragment_count: u64,
    /// Fragments that are known to be corrupt or missing and are not repaired yet.
    pub damaged_fragment_count: u64,
    /// Bytes rebuilt or copied since the process started.
    pub rebuilt_bytes: u64,
    pub rebuild_remaining_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetClusterStatus;
define_request!(3, GetClusterStatus => ClusterStatus, Role::ANY);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// All data is fully redundant on live nodes.
    Ok,
    Degraded,
    Unavailable,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub health: Health,
    /// Why `health` is not `Ok`.
    pub problems: Vec<String>,
    /// Conditions that an operator should know of, but that leave all data fully redundant.
    pub warnings: Vec<String>,
    pub map_version: u64,
    /// The sum over the live storage nodes.
    pub usage: StorageUsage,
    pub incomplete_slot_count: u64,
    pub rebuild_bytes_per_second: u64,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node: Node,
    pub usage: StorageUsage,
    /// Slots for which a storage node is a holder or a previous holder, or Raft replicas of a
    /// metadata node. A drain has finished when this is 0.
    pub assignment_count: u32,
    pub leader_count: u32,
}

/// An operator's change to the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Administer {
    DrainNode(NodeId),
    /// Cancels a drain.
    ResumeNode(NodeId),
    /// Refused while the node is the only source of some data.
    RemoveNode(NodeId),
    /// Raises the shard count.
    SetShardCount(u16),
    RevokeCertificate(u64),
    /// Removes a storage node that is down even if that loses data, so that its groups can rebuild.
    AbandonNode(NodeId),
    /// For `duration`, the nodes are not rebuilt while they are down, unless another failure follows.
    SetMaintenance {
        nodes: Vec<NodeId>,
        duration: Duration,
    },
}
define_request!(4, Administer => (), Role::ADMIN);

/// To the leader of `group`, whose replicas differ without a majority: the state of `node` replaces
/// the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrustReplica {
    pub group: RaftGroupId,
    pub node: NodeId,
}
define_request!(311, TrustReplica => (), Role::ADMIN);
