//! Nodes that join, return or are replaced.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use stripefold_protocol::controller::{HeartbeatVerdict, StorageHeartbeat, StorageUsage};
use stripefold_protocol::{Error, Membership, Node, NodeId, NodeKind, Result};

use super::slots::mark_rolled_back;
use crate::messages::NodeDescription;
use crate::state::ClusterState;

const MAX_TEXT_LENGTH: usize = 300;
/// Retired identities included.
const MAX_NODE_COUNT: usize = 10_000;
/// A smaller change of a node's disk usage does not change the map.
const USED_PERCENT_STEP: u8 = 2;

pub fn describe_storage_node(heartbeat: &StorageHeartbeat) -> NodeDescription {
    NodeDescription {
        id: heartbeat.node,
        kind: NodeKind::Storage,
        name: heartbeat.name.clone(),
        address: heartbeat.address.clone(),
        failure_domain: heartbeat.failure_domain.clone(),
    }
}

/// True if a heartbeat of a running node requires no change of the state.
pub fn is_admitted(state: &ClusterState, description: &NodeDescription) -> bool {
    state.map.nodes.get(&description.id).is_some_and(|node| {
        node.kind == description.kind
            && description.is_recorded_in(node)
            && matches!(node.membership, Membership::In | Membership::Draining)
    })
}

/// Registers or updates a node that answers at its address. Returns the verdict for a node that is refused.
pub fn admit_node(
    state: &mut ClusterState,
    description: &NodeDescription,
) -> Result<Option<HeartbeatVerdict>> {
    let NodeDescription { id, name, address, failure_domain, .. } = description;
    if [&**name, address, failure_domain].iter().any(|text| text.len() > MAX_TEXT_LENGTH) {
        return Err(Error::Invalid(format!(
            "name, address and failure domain must not exceed {MAX_TEXT_LENGTH} bytes"
        )));
    }
    match state.map.nodes.get(id) {
        Some(node) if node.kind != description.kind => {
            return Err(Error::Invalid(format!("node {id} is registered as {:?}", node.kind)));
        }
        Some(node) if node.membership == Membership::Removed => {
            return Ok(Some(explain_removal(state, node)));
        }
        None if state.map.nodes.len() >= MAX_NODE_COUNT => {
            return Err(Error::Invalid(format!("the cluster already has {MAX_NODE_COUNT} nodes")));
        }
        _ => {}
    }

    // One address has one process, so another identity there is gone. It is out rather than removed,
    // because its disk may merely be unmounted.
    let replaced_ids: Vec<NodeId> = (state.map.nodes.values())
        .filter(|node| node.id != *id && node.address == *address)
        .filter(|node| matches!(node.membership, Membership::In | Membership::Draining))
        .map(|node| node.id)
        .collect();
    for replaced_id in replaced_ids {
        mark_out(state, replaced_id);
    }

    let mut node = description.clone().into_node();
    if state.get_node_record(*id).is_draining {
        node.membership = Membership::Draining;
    }
    if let Some(old_node) = state.map.nodes.get(id) {
        (node.used_percent, node.version) = (old_node.used_percent, old_node.version);
    }
    state.map.nodes.insert(*id, Arc::new(node));
    Ok(None)
}

/// The data of a replaced storage node can now be in a directory that its mounted disk hides.
fn explain_removal(state: &ClusterState, node: &Node) -> HeartbeatVerdict {
    let assignment_counts = state.count_assignments();
    let successor = (state.iterate_nodes(NodeKind::Storage))
        .filter(|other| other.id != node.id && other.address == node.address)
        .find(|other| other.kind == node.kind && assignment_counts.contains_key(&other.id));
    successor.map_or(HeartbeatVerdict::Removed, |successor| {
        HeartbeatVerdict::Refused(format!(
            "node {} was replaced by node {}, which ran at this address on another data directory \
             and has the current data; start it on that directory, or empty this one if the \
             status does not need that node",
            node.id, successor.id
        ))
    })
}

/// `witnessed_counter` is the highest log counter that the leader has received from the node.
pub fn admit_storage_node(
    state: &mut ClusterState,
    heartbeat: &StorageHeartbeat,
    witnessed_counter: u64,
) -> Result<Option<HeartbeatVerdict>> {
    let id = heartbeat.node;
    // A node stores fragments only after it is registered, so these belong to a lost metadata tier.
    let founding_id = state.map.replica_plan.founding_id;
    let has_history = heartbeat.usage.fragment_count > 0
        || heartbeat.witnessed_founding_ids.iter().any(|other| *other != founding_id);
    if !state.map.nodes.contains_key(&id) && has_history {
        return Ok(Some(HeartbeatVerdict::Foreign));
    }
    if let Some(refusal) = admit_node(state, &describe_storage_node(heartbeat))? {
        return Ok(Some(refusal));
    }
    if heartbeat.is_starting {
        let record = state.node_records.entry(id).or_default();
        let witnessed_counter = witnessed_counter.max(record.log_counter);
        record.log_counter = heartbeat.log_counter;
        // A node that found its own disk damaged reports 0.
        let is_damaged = heartbeat.log_counter == 0 && heartbeat.usage.fragment_count > 0;
        if heartbeat.log_counter < witnessed_counter || is_damaged {
            tracing::warn!(node = %id, heartbeat.log_counter, witnessed_counter, "disk was rolled back");
            mark_rolled_back(state, id);
        }
    }
    record_usage(state, id, &heartbeat.usage);
    Ok(None)
}

/// A file system that accepts writes already stays in service: the node can be the mistake.
pub fn record_foreign_node(state: &mut ClusterState, node: &NodeDescription) {
    if state.map.placement_groups.is_empty() {
        let name = || node.name.chars().take(MAX_TEXT_LENGTH).collect();
        state.map.policy.predecessor_witness.get_or_insert_with(name);
    }
}

pub fn record_usage(state: &mut ClusterState, id: NodeId, usage: &StorageUsage) {
    let record = state.node_records.entry(id).or_default();
    // Some file systems report a size that varies with their content.
    if record.capacity_bytes.abs_diff(usage.disk_bytes) > record.capacity_bytes / 20 {
        record.capacity_bytes = usage.disk_bytes;
    }
    let used_bytes = u128::from(usage.capacity_bytes.saturating_sub(usage.available_bytes));
    let used_percent = (100 * used_bytes / u128::from(usage.capacity_bytes.max(1))) as u8;
    if (state.map.nodes.get(&id))
        .is_some_and(|node| node.used_percent.abs_diff(used_percent) >= USED_PERCENT_STEP)
        && let Some(node) = state.edit_node(id)
    {
        node.used_percent = used_percent;
    }
}

pub fn mark_out(state: &mut ClusterState, id: NodeId) {
    if let Some(node) = state.edit_node(id) {
        (node.membership, node.is_up) = (Membership::Out, false);
    }
}

pub fn mark_removed(state: &mut ClusterState, id: NodeId) {
    if let Some(node) = state.edit_node(id) {
        (node.membership, node.is_up) = (Membership::Removed, false);
    }
}

/// The nodes that are out, each with the live node that now has its address.
pub fn list_replacements(state: &ClusterState) -> Vec<(&Node, &Node)> {
    let nodes = || state.map.nodes.values().map(AsRef::<Node>::as_ref);
    let live_nodes: FxHashMap<_, _> =
        nodes().filter(|node| node.is_up).map(|node| (&node.address, node)).collect();
    let out_nodes = nodes().filter(|node| node.membership == Membership::Out);
    out_nodes.filter_map(|node| Some((node, *live_nodes.get(&node.address)?))).collect()
}

/// The storage nodes that can be running on the mount point of their predecessor's disk.
pub fn list_unconfirmed_successors(state: &ClusterState) -> Vec<NodeId> {
    let replacements = list_replacements(state).into_iter();
    replacements.filter(|(old, _)| old.kind == NodeKind::Storage).map(|(_, new)| new.id).collect()
}

/// Retires each identity that has a successor at its address and that no group names any more.
pub fn retire_replaced_nodes(state: &mut ClusterState) {
    let replaced_ids: Vec<_> = list_replacements(state).iter().map(|(old, _)| old.id).collect();
    if !replaced_ids.is_empty() {
        let assignment_counts = state.count_assignments();
        for id in replaced_ids.into_iter().filter(|id| !assignment_counts.contains_key(id)) {
            mark_removed(state, id);
        }
    }
}
