//! The cluster map: nodes, shard replicas and placement groups.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ErasureCode, NodeId, PlacementGroupId, RaftGroupId};

/// `host:port`.
pub type Address = Arc<str>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeKind {
    Metadata,
    Storage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Membership {
    In,
    /// The node serves reads while its data moves to other nodes.
    Draining,
    /// The node was down for `node_out_timeout`. It remains a source if it returns.
    Out,
    /// The identity is retired and never joins again.
    Removed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub id: NodeId,
    pub kind: NodeKind,
    pub name: String,
    pub address: Address,
    pub failure_domain: String,
    pub membership: Membership,
    /// The failure detector's opinion. A hint: clients keep their own, faster one.
    pub is_up: bool,
    /// Used share of the disk, coarsely rounded so that it rarely changes the map.
    pub used_percent: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// Receives the slot's new fragments.
    pub holder: NodeId,
    /// False while `holder` still has to rebuild or copy older fragments.
    pub is_complete: bool,
    /// Nodes that can hold fragments that `holder` lacks, newest first. Empty once complete.
    pub previous_holders: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementGroup {
    pub id: PlacementGroupId,
    /// Raised when a slot is assigned. Storage nodes reject writes of an older epoch.
    pub epoch: u64,
    /// The map version at the last change of this entry.
    pub version: u64,
    /// The widest code that fits the group. `slots` has k + m entries.
    pub code: ErasureCode,
    /// False for a group that only serves its existing stripes.
    pub is_writable: bool,
    pub slots: Vec<Slot>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// 0 for the empty map of a process that has not reached the cluster yet.
    pub version: u64,
    pub nodes: BTreeMap<NodeId, Arc<Node>>,
    /// The replicas of each Raft group, indexed by [`RaftGroupId`], preferred leader first.
    pub raft_groups: Vec<Vec<NodeId>>,
    /// Shards `0..shard_count` serve requests.
    pub shard_count: u16,
    /// Indexed by [`PlacementGroupId`]. Groups are never removed.
    pub placement_groups: Vec<Arc<PlacementGroup>>,
    /// The [`crate::Peer::certificate_id`] of each revoked certificate.
    pub revoked_certificates: Vec<u64>,
}

impl ClusterMap {
    pub fn get_placement_group(&self, id: PlacementGroupId) -> Option<&Arc<PlacementGroup>> {
        self.placement_groups.get(id.0 as usize)
    }

    pub fn get_replicas(&self, group: RaftGroupId) -> &[NodeId] {
        self.raft_groups.get(group.0 as usize).map_or(&[], Vec::as_slice)
    }
}
