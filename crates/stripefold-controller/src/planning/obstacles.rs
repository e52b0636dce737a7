//! Explains the rebuilds and drains for which no storage node can receive a slot.

use std::collections::BTreeSet;

use stripefold_protocol::{Membership, NodeId, NodeKind};

use super::layout::Layout;
use crate::state::ClusterState;

pub fn describe_unassignable_slots(state: &ClusterState) -> Option<String> {
    if state.iterate_nodes(NodeKind::Storage).all(|node| node.is_up) {
        return None;
    }
    let layout = Layout::build(state, &BTreeSet::new());
    let mut slot_count = 0;
    for group in &state.map.placement_groups {
        let indexes = (0..group.slots.len())
            .filter(|index| layout.get_node(group.slots[*index].holder).is_gone());
        slot_count += indexes
            .filter(|index| layout.iterate_receivers(group, *index, 0).next().is_none())
            .count();
    }
    (slot_count > 0).then(|| {
        format!("no live storage node can receive {slot_count} lost slots: add a node in another failure domain")
    })
}

pub fn describe_stalled_drains(
    state: &ClusterState,
    exhausted_ids: &BTreeSet<NodeId>,
) -> Vec<String> {
    if state.iterate_nodes(NodeKind::Storage).all(|node| node.membership != Membership::Draining) {
        return Vec::new();
    }
    let layout = Layout::build(state, exhausted_ids);
    let is_draining = |id: &&NodeId| layout.get_node(**id).membership == Membership::Draining;
    let mut stalled_ids = BTreeSet::new();
    for group in &state.map.placement_groups {
        for (index, slot) in group.slots.iter().enumerate() {
            // A drain waits for the previous holders only if their receiver has no space.
            let is_exhausted = layout.get_node(slot.holder).is_exhausted;
            let sources =
                slot.previous_holders.iter().filter(|_| is_exhausted).chain([&slot.holder]);
            let mut draining_ids = sources.filter(is_draining).peekable();
            if draining_ids.peek().is_some()
                && (layout.iterate_receivers(group, index, 0)).all(|(receiver, domain_count)| {
                    domain_count > 0 || layout.nodes[receiver].is_full
                })
            {
                stalled_ids.extend(draining_ids);
            }
        }
    }
    let describe_drain = |id: &NodeId| {
        format!(
            "the drain of {:?} cannot finish, because no live node in a free failure domain has space: add a node or free space",
            state.map.nodes[id].name
        )
    };
    stalled_ids.into_iter().map(describe_drain).collect()
}
