//! The membership of a group and its single-step changes.

use std::collections::BTreeSet;

use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState};
use serde::{Deserialize, Serialize};
use stripefold_protocol::NodeId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupMembers {
    pub voters: BTreeSet<NodeId>,
    pub learners: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipChange {
    AddLearner(NodeId),
    /// Fails with `Busy` until the learner has caught up.
    Promote(NodeId),
    /// Refused for the leader: transfer leadership first.
    Remove(NodeId),
}

impl GroupMembers {
    pub fn contains(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.learners.contains(&node)
    }

    /// False for a membership that raft-rs would refuse.
    pub(crate) fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && self.voters.is_disjoint(&self.learners)
            && !self.contains(NodeId(raft::INVALID_ID))
    }

    /// Returns false for a change without effect. A valid membership stays valid.
    pub(crate) fn apply_change(&mut self, change: MembershipChange) -> bool {
        match change {
            MembershipChange::AddLearner(node) => {
                node.0 != raft::INVALID_ID && !self.contains(node) && self.learners.insert(node)
            }
            MembershipChange::Promote(node) => {
                self.learners.remove(&node) && self.voters.insert(node)
            }
            MembershipChange::Remove(node) => {
                self.learners.remove(&node) || (self.voters.len() > 1 && self.voters.remove(&node))
            }
        }
    }

    pub(crate) fn to_conf_state(&self) -> ConfState {
        let to_ids = |nodes: &BTreeSet<NodeId>| nodes.iter().map(|node| node.0).collect();
        ConfState {
            voters: to_ids(&self.voters),
            learners: to_ids(&self.learners),
            ..Default::default()
        }
    }
}

impl MembershipChange {
    pub(crate) fn to_conf_change(self) -> ConfChangeV2 {
        let (change_type, node) = match self {
            Self::AddLearner(node) => (ConfChangeType::AddLearnerNode, node),
            Self::Promote(node) => (ConfChangeType::AddNode, node),
            Self::Remove(node) => (ConfChangeType::RemoveNode, node),
        };
        let change = ConfChangeSingle { change_type, node_id: node.0, ..Default::default() };
        ConfChangeV2 { changes: vec![change].into(), ..Default::default() }
    }
}
