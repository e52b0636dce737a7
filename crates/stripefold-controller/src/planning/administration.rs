//! An operator's changes. Each is safe to repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stripefold_protocol::controller::Administer;
use stripefold_protocol::{
    Error, Membership, Node, NodeId, NodeKind, RaftGroupId, Result, Settings, Timestamp,
};

use super::nodes::mark_removed;
use super::replicas::{add_groups, count_required_nodes, iterate_group_ids};
use crate::messages::LeaderReport;
use crate::state::ClusterState;

pub const MAX_SHARD_COUNT: u16 = 1024;
const MAX_REVOKED_CERTIFICATE_COUNT: usize = 10_000;
const MAX_MAINTENANCE_DURATION: Duration = Duration::from_secs(24 * 3600);

/// `is_live` is the leader's own view, which can be ahead of the map.
pub fn administer(
    state: &mut ClusterState,
    settings: &Settings,
    request: &Administer,
    now: Timestamp,
    is_live: impl Fn(&ClusterState, NodeId) -> bool,
) -> Result<()> {
    match *request {
        Administer::DrainNode(id) => {
            let node = find_member(state, id)?;
            if let Some(text) = find_drain_obstacle(state, settings, node, |id| is_live(state, id))
            {
                return Err(Error::Invalid(text));
            }
            set_draining(state, id, true);
        }
        Administer::ResumeNode(id) => {
            find_member(state, id)?;
            set_draining(state, id, false);
        }
        Administer::RemoveNode(id) | Administer::AbandonNode(id)
            if state.has_membership(id, Membership::Removed) => {}
        Administer::RemoveNode(id) | Administer::AbandonNode(id) => {
            let is_loss_accepted = matches!(request, Administer::AbandonNode(_));
            check_removal(state, find_member(state, id)?, is_loss_accepted, |id| {
                is_live(state, id)
            })?;
            mark_removed(state, id);
        }
        Administer::SetMaintenance { ref nodes, duration } => {
            if duration > MAX_MAINTENANCE_DURATION {
                return Err(Error::Invalid(format!(
                    "duration is {duration:?}, but the limit is {MAX_MAINTENANCE_DURATION:?}: drain the nodes instead"
                )));
            }
            for &id in nodes {
                find_member(state, id)?;
                let end = Timestamp(now.0 + duration.as_nanos() as i128);
                state.node_records.entry(id).or_default().maintenance_end = end;
            }
        }
        Administer::SetShardCount(shard_count) => {
            let current_count = state.map.raft_groups.len() - 1;
            if !(current_count..=MAX_SHARD_COUNT.into()).contains(&shard_count.into()) {
                return Err(Error::Invalid(format!(
                    "shard count is {shard_count}, but must be from {current_count} to {MAX_SHARD_COUNT}"
                )));
            }
            add_groups(&mut state.map, settings, usize::from(shard_count) + 1)?;
            // Nothing replaces the founders of a group that has never had a leader.
            for founders in &state.map.raft_groups[current_count + 1..] {
                let live_count = founders.iter().filter(|id| is_live(state, **id)).count();
                if 2 * live_count <= founders.len() {
                    return Err(Error::Invalid(format!(
                        "only {live_count} of the {} replicas of a new shard would be live: start or replace metadata nodes first",
                        founders.len()
                    )));
                }
            }
        }
        Administer::RevokeCertificate(certificate_id) => {
            let revoked = &mut state.map.revoked_certificates;
            if let Err(index) = revoked.binary_search(&certificate_id) {
                if revoked.len() >= MAX_REVOKED_CERTIFICATE_COUNT {
                    return Err(Error::Invalid(format!(
                        "{MAX_REVOKED_CERTIFICATE_COUNT} certificates are already revoked"
                    )));
                }
                revoked.insert(index, certificate_id);
            }
        }
    }
    Ok(())
}

pub fn describe_maintenance(state: &ClusterState, now: Timestamp) -> impl Iterator<Item = String> {
    let records = state.node_records.iter().filter(move |(_, record)| now < record.maintenance_end);
    records.filter_map(move |(id, record)| {
        let second_count = (record.maintenance_end.0 - now.0) / 1_000_000_000;
        let name = &find_member(state, *id).ok()?.name;
        Some(format!("node {name:?} is in maintenance for another {second_count} s"))
    })
}

fn find_member(state: &ClusterState, id: NodeId) -> Result<&Node> {
    let node = state.map.nodes.get(&id).filter(|node| node.membership != Membership::Removed);
    node.map(AsRef::as_ref).ok_or_else(|| Error::Invalid(format!("the cluster has no node {id}")))
}

fn set_draining(state: &mut ClusterState, id: NodeId, is_draining: bool) {
    state.node_records.entry(id).or_default().is_draining = is_draining;
    if let Some(node) = state.edit_node(id).filter(|node| node.membership != Membership::Out) {
        node.membership = if is_draining { Membership::Draining } else { Membership::In };
    }
}

/// Explains why a drain of `node` could not finish with the nodes that are live now.
pub fn find_drain_obstacle(
    state: &ClusterState,
    settings: &Settings,
    node: &Node,
    is_live: impl Fn(NodeId) -> bool,
) -> Option<String> {
    let others = (state.iterate_nodes(node.kind))
        .filter(|other| other.id != node.id && other.membership == Membership::In)
        .filter(|other| is_live(other.id));
    let mut alternative = "";
    let (remaining_count, required_count, unit) = match node.kind {
        NodeKind::Metadata => {
            alternative = ", or set a lower metadata_replica_count";
            (others.count(), count_required_nodes(&state.map, settings), "metadata nodes")
        }
        NodeKind::Storage => {
            let domains: BTreeSet<_> = others.map(|other| &other.failure_domain).collect();
            let widths = (state.map.placement_groups.iter())
                .filter(|group| group.slots.iter().any(|slot| slot.has_source(node.id)))
                .map(|group| group.slots.len());
            (domains.len(), widths.max().unwrap_or(0), "failure domains")
        }
    };
    (remaining_count < required_count).then(|| {
        format!(
            "draining {:?} would leave {remaining_count} live {unit}, but its groups need {required_count}: start or add a node first{alternative}",
            node.name
        )
    })
}

fn check_removal(
    state: &ClusterState,
    node: &Node,
    is_loss_accepted: bool,
    is_up: impl Fn(NodeId) -> bool + Copy,
) -> Result<()> {
    let assignment_count = state.count_assignments().get(&node.id).copied().unwrap_or(0);
    if is_up(node.id) && assignment_count > 0 {
        return Err(Error::Invalid(format!(
            "{:?} still has {assignment_count} assignments: drain it first",
            node.name
        )));
    }

    let is_last_source = state.is_needed_source(node.id, is_up);
    let is_needed_for_quorum = state.map.raft_groups.iter().any(|replicas| {
        replicas.contains(&node.id)
            && 2 * replicas.iter().filter(|id| is_up(**id)).count() <= replicas.len()
    });
    if (is_last_source && !is_loss_accepted) || is_needed_for_quorum {
        return Err(describe_needed_node(node));
    }
    Ok(())
}

fn describe_needed_node(node: &Node) -> Error {
    Error::Invalid(format!(
        "{:?} has data that the live nodes cannot rebuild: start it or another failed node",
        node.name
    ))
}

/// Refuses the removal of `id` while the quorum of one of its groups can depend on it. The map also
/// lists the replacement of each leaving replica, which has no vote until a leader has added it.
pub fn check_voter_quorum(
    state: &ClusterState,
    id: NodeId,
    reports: &BTreeMap<RaftGroupId, (NodeId, LeaderReport)>,
    is_live: impl Fn(NodeId) -> bool,
) -> Result<()> {
    let Ok(node) = find_member(state, id) else { return Ok(()) };
    for group in iterate_group_ids(&state.map) {
        let replicas = state.map.get_replicas(group);
        let target_count = state.map.list_target_replicas(group).len();
        let failed_count = replicas.iter().filter(|replica| !is_live(**replica)).count();
        let has_reported_quorum = reports.get(&group).is_some_and(|(_, report)| {
            let voters = &report.members.voters;
            2 * voters.iter().filter(|voter| is_live(**voter)).count() > voters.len()
        });
        // A growing group has fewer voters than target replicas.
        let can_lack_quorum = failed_count >= 2 || 2 * failed_count >= target_count;
        if replicas.contains(&id) && can_lack_quorum && !has_reported_quorum {
            return Err(describe_needed_node(node));
        }
    }
    Ok(())
}

/// Refuses the removal of `id` while another source of one of its groups reports damage. Damage
/// persists only if the live nodes cannot repair it, so `id` can have the missing fragments.
pub fn check_peer_damage(
    state: &ClusterState,
    id: NodeId,
    has_damage: impl Fn(NodeId) -> bool,
) -> Result<()> {
    let Ok(node) = find_member(state, id) else { return Ok(()) };
    let damaged_peer = (state.map.placement_groups.iter())
        .filter(|group| group.slots.iter().any(|slot| slot.has_source(id)))
        .flat_map(|group| &group.slots)
        .flat_map(|slot| slot.previous_holders.iter().chain([&slot.holder]))
        .find(|peer| **peer != id && has_damage(**peer));
    damaged_peer.map_or(Ok(()), |peer| {
        Err(Error::Invalid(format!(
            "{:?} can be needed to repair damaged fragments on {:?}: start it, or pass --accept-data-loss",
            node.name, state.map.nodes[peer].name
        )))
    })
}
