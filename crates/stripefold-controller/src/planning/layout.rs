//! Storage nodes with their weights and loads, in dense indexes.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use stripefold_protocol::{Membership, NodeId, NodeKind, PlacementGroup};

use crate::state::ClusterState;

/// A node this full receives only lost slots.
const FULL_PERCENT: u8 = 95;

pub struct LayoutNode {
    pub id: NodeId,
    pub domain: usize,
    /// Proportional to the capacity.
    pub weight: f64,
    pub membership: Membership,
    pub is_up: bool,
    pub is_full: bool,
    /// The node has used up even its rebuild reserve. Implies `is_full`.
    pub is_exhausted: bool,
    /// Incomplete slots that the node holds.
    pub incoming_count: u32,
    /// Incomplete slots of which the node is a previous holder.
    pub outgoing_count: u32,
    /// Held slots, by cohort.
    pub slot_counts: Vec<u32>,
}

impl LayoutNode {
    pub fn can_receive(&self) -> bool {
        self.is_up && self.membership == Membership::In
    }

    pub fn is_gone(&self) -> bool {
        matches!(self.membership, Membership::Out | Membership::Removed)
    }

    /// The slots of `cohort` per unit of weight, after adding `added_count` slots.
    pub fn compute_load(&self, cohort: usize, added_count: u32) -> f64 {
        f64::from(self.slot_counts[cohort] + added_count) / self.weight
    }
}

pub struct Layout {
    pub nodes: Vec<LayoutNode>,
    pub domain_count: usize,
    pub cohort_count: usize,
    indexes: FxHashMap<NodeId, usize>,
}

impl Layout {
    pub fn build(state: &ClusterState, exhausted_ids: &BTreeSet<NodeId>) -> Self {
        let cohort_count = state.cohorts.last().map_or(0, |cohort| *cohort as usize + 1);
        let mut domains = FxHashMap::default();
        let mut nodes = Vec::new();
        for node in state.iterate_nodes(NodeKind::Storage) {
            let next_domain = domains.len();
            nodes.push(LayoutNode {
                id: node.id,
                domain: *domains.entry(node.failure_domain.as_str()).or_insert(next_domain),
                weight: state.get_node_record(node.id).capacity_bytes.max(1) as f64,
                membership: node.membership,
                is_up: node.is_up,
                is_full: node.used_percent >= FULL_PERCENT || exhausted_ids.contains(&node.id),
                is_exhausted: exhausted_ids.contains(&node.id),
                incoming_count: 0,
                outgoing_count: 0,
                slot_counts: vec![0; cohort_count],
            });
        }
        let indexes: FxHashMap<_, _> = nodes.iter().map(|node| node.id).zip(0..).collect();
        for (group, cohort) in state.map.placement_groups.iter().zip(&state.cohorts) {
            for slot in &group.slots {
                let holder: &mut LayoutNode = &mut nodes[indexes[&slot.holder]];
                holder.slot_counts[*cohort as usize] += 1;
                holder.incoming_count += u32::from(!slot.is_complete);
                for previous_holder in &slot.previous_holders {
                    nodes[indexes[previous_holder]].outgoing_count += 1;
                }
            }
        }
        Self { nodes, domain_count: domains.len(), cohort_count, indexes }
    }

    /// The indexes of the nodes that can take the slot, from `first_index` on and wrapping around.
    /// Each has the number of the group's other slots in its failure domain.
    pub fn iterate_receivers(
        &self,
        group: &PlacementGroup,
        slot_index: usize,
        first_index: usize,
    ) -> impl Iterator<Item = (usize, u8)> {
        let mut is_excluded = vec![false; self.nodes.len()];
        let mut domain_counts = vec![0; self.domain_count];
        for (index, slot) in group.slots.iter().enumerate() {
            is_excluded[self.get_index(slot.holder)] = true;
            if index != slot_index {
                domain_counts[self.get_node(slot.holder).domain] += 1;
                // A node never stores two fragments of one stripe.
                for previous_holder in &slot.previous_holders {
                    is_excluded[self.get_index(*previous_holder)] = true;
                }
            }
        }
        // With more than m slots, the loss of the failure domain would lose data.
        let parity_count = group.code.parity_count;
        (first_index..self.nodes.len())
            .chain(0..first_index)
            .filter(move |index| self.nodes[*index].can_receive() && !is_excluded[*index])
            .map(move |index| (index, domain_counts[self.nodes[index].domain]))
            .filter(move |(_, domain_count)| *domain_count < parity_count)
    }

    /// `id` must be a storage node of the map. Nodes never leave the map.
    pub fn get_index(&self, id: NodeId) -> usize {
        self.indexes[&id]
    }

    pub fn get_node(&self, id: NodeId) -> &LayoutNode {
        &self.nodes[self.get_index(id)]
    }
}
