//! The cluster map: nodes, shard replicas and placement groups.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::controller::ClusterMapUpdate;
use crate::history::get_timeline;
use crate::{ErasureCode, NodeId, PlacementGroupId, PlacementGroups, RaftGroupId, SharedSettings};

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
    /// The failure detector's result. Only a hint: clients have their own, faster detector.
    pub is_up: bool,
    /// Used share of the disk, coarsely rounded so that it rarely changes the map.
    pub used_percent: u8,
    /// The map version at the last change of this entry.
    pub version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot {
    /// Receives the slot's new fragments.
    pub holder: NodeId,
    /// False while `holder` still has to rebuild or copy older fragments.
    pub is_complete: bool,
    /// Nodes that can hold fragments that `holder` lacks, newest first. Empty once complete.
    pub previous_holders: Vec<NodeId>,
    /// A holder, past or present, has lost fragments of the slot. False once complete.
    pub has_lost_fragments: bool,
}

impl Slot {
    /// True for the holder and the previous holders.
    pub fn has_source(&self, node: NodeId) -> bool {
        self.holder == node || self.previous_holders.contains(&node)
    }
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

/// What metadata nodes need besides [`ClusterMap::raft_groups`] to manage their replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaPlan {
    /// Random. Tells a metadata tier from one that was founded again on empty disks.
    pub founding_id: u64,
    /// The map version at the last change of this plan or of `raft_groups`.
    pub version: u64,
    /// Raft groups below this index have had a leader. The replicas of the others are founders.
    pub founded_group_count: u32,
    /// Replicas that leave their group once its other replicas are voters.
    pub leaving_replicas: BTreeSet<(RaftGroupId, NodeId)>,
}

/// What holds for the whole cluster, whatever a process's own configuration says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterPolicy {
    /// The protocol version that every node supports. It never decreases.
    pub active_version: Option<u16>,
    /// `None` until the metadata nodes of a migrated cluster have agreed.
    pub settings: Option<SharedSettings>,
    /// Over all settings so far, because a session keeps its term.
    pub longest_lease_term: Duration,
    /// The name of a node that belongs to an earlier founding. This founding is then a mistake, and
    /// never accepts a write.
    pub predecessor_witness: Option<String>,
    /// Clients have found these nodes slow. Where others can, they lead no shard and serve no stripe.
    pub slow_nodes: BTreeSet<NodeId>,
}

impl ClusterPolicy {
    pub fn set_settings(&mut self, settings: SharedSettings) {
        self.settings = Some(settings);
        self.longest_lease_term = self.longest_lease_term.max(settings.session.lease_term);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// 0 for the empty map of a process that has not reached the cluster yet.
    pub version: u64,
    pub nodes: BTreeMap<NodeId, Arc<Node>>,
    /// The replicas of each Raft group, indexed by [`RaftGroupId`], preferred leader first.
    pub raft_groups: Vec<Vec<NodeId>>,
    pub replica_plan: ReplicaPlan,
    /// Shards `0..shard_count` serve requests.
    pub shard_count: u16,
    /// Indexed by [`PlacementGroupId`]. Groups are never removed.
    pub placement_groups: PlacementGroups,
    /// The [`crate::Peer::certificate_id`] of each revoked certificate.
    pub revoked_certificates: Vec<u64>,
    #[serde(default)]
    pub policy: ClusterPolicy,
}

impl ClusterMap {
    /// Whether programs that follow this map may still lack [`crate::ProtocolVersions::OLDEST`].
    pub fn has_obsolete_version(&self) -> bool {
        self.version > 0 && self.policy.active_version < Some(crate::ProtocolVersions::OLDEST)
    }

    /// Whether every node understands `_feature`. Mounts of the previous release may still connect.
    pub fn supports(&self, _feature: crate::Feature) -> bool {
        self.policy.active_version >= Some(crate::Feature::VERSION)
    }

    pub fn get_placement_group(&self, id: PlacementGroupId) -> Option<&Arc<PlacementGroup>> {
        self.placement_groups.get(id.0 as usize)
    }

    /// A new file system accepts no change before its storage nodes have joined, because they can
    /// tell that an earlier one exists.
    pub fn count_writable_shards(&self) -> u16 {
        if self.placement_groups.is_empty() { 0 } else { self.shard_count }
    }

    pub fn get_replicas(&self, group: RaftGroupId) -> &[NodeId] {
        self.raft_groups.get(group.0 as usize).map_or(&[], Vec::as_slice)
    }

    /// The replicas of `group` that are not leaving, preferred leader first.
    pub fn list_target_replicas(&self, group: RaftGroupId) -> Vec<NodeId> {
        let is_target =
            |node: &NodeId| !self.replica_plan.leaving_replicas.contains(&(group, *node));
        self.get_replicas(group).iter().copied().filter(is_target).collect()
    }

    /// True if a stored copy of `other` serves a recovery as well as this map: they differ
    /// at most in the slow nodes, and in the version within its timeline.
    pub fn is_equivalent_on_disk(&self, other: &Self) -> bool {
        let mut normalized = Self { version: other.version, ..self.clone() };
        normalized.policy.slow_nodes.clone_from(&other.policy.slow_nodes);
        get_timeline(self.version) == get_timeline(other.version) && normalized == *other
    }

    /// Returns the update that turns any map from `known_version` onwards into this one.
    pub fn create_update(&self, known_version: u64) -> ClusterMapUpdate {
        // A map of an abandoned timeline is replaced as a whole.
        let is_same_timeline = get_timeline(known_version) == get_timeline(self.version);
        let known_version = if is_same_timeline { known_version } else { 0 };
        let nodes = self.nodes.values().filter(|node| node.version > known_version);
        let groups = self.placement_groups.iterate_newer_groups(known_version);
        let are_replicas_known = (1..=known_version).contains(&self.replica_plan.version);
        let changes = Self {
            version: self.version,
            nodes: nodes.map(|node| (node.id, node.clone())).collect(),
            raft_groups: if are_replicas_known { Vec::new() } else { self.raft_groups.clone() },
            replica_plan: self.replica_plan.clone(),
            shard_count: self.shard_count,
            placement_groups: groups.cloned().collect(),
            revoked_certificates: self.revoked_certificates.clone(),
            policy: self.policy.clone(),
        };
        ClusterMapUpdate { changes }
    }

    /// Applies an update that was created for this map's version or an older one. Ignores an update
    /// that is not newer or is from another founding, and keeps a placement group that is ahead.
    pub fn apply_update(&mut self, update: ClusterMapUpdate) {
        let changes = update.changes;
        let is_foreign =
            self.version > 0 && changes.replica_plan.founding_id != self.replica_plan.founding_id;
        if changes.version <= self.version || is_foreign {
            return;
        }
        if get_timeline(changes.version) > get_timeline(self.version) {
            *self = Self::default();
        }
        self.version = changes.version;
        self.nodes.extend(changes.nodes);
        if !changes.raft_groups.is_empty() {
            self.raft_groups = changes.raft_groups;
        }
        self.replica_plan = changes.replica_plan;
        self.shard_count = changes.shard_count;
        self.revoked_certificates = changes.revoked_certificates;
        self.policy = changes.policy;
        for group in changes.placement_groups.iter().cloned() {
            let index = group.id.0 as usize;
            if index == self.placement_groups.len() {
                self.placement_groups.push(group);
            } else if let Some(entry) = self.placement_groups.get_mut(index)
                && entry.version < group.version
            {
                *entry = group;
            }
        }
    }
}
