//! Warnings about the certificates that the live nodes have loaded.

use stripefold_protocol::EXPIRY_WARNING_PERIOD;

use super::observations::Observations;
use crate::state::ClusterState;

pub fn list_certificate_warnings(state: &ClusterState, observations: &Observations) -> Vec<String> {
    let live_nodes = state.map.nodes.values().filter(|node| observations.is_live(node));
    let mut certificates: Vec<_> = live_nodes
        .filter_map(|node| Some((&node.name, observations.get(node.id)?.process?.certificate?)))
        .collect();
    certificates.sort_by_key(|(_, status)| status.remaining_validity);
    let Some(&(name, first)) = certificates.first() else { return Vec::new() };
    let mut warnings = Vec::new();
    let expiring_count = certificates
        .partition_point(|(_, status)| status.remaining_validity < EXPIRY_WARNING_PERIOD);
    if expiring_count > 0 {
        warnings.push(format!(
            "the certificates of {expiring_count} nodes expire soon, that of {name:?} in {} hours",
            first.remaining_validity.as_secs() / 3600
        ));
    }
    let other =
        certificates.iter().find(|(_, status)| status.authority_hash != first.authority_hash);
    warnings.extend(other.map(|(other_name, _)| {
        format!("nodes {name:?} and {other_name:?} are at different steps of an authority rotation")
    }));
    warnings
}
