//! Activates a protocol version once every node supports it.

use stripefold_protocol::{Membership, ProtocolVersions};

use super::observations::Observations;
use crate::state::ClusterState;

/// A node that is down but not out delays this, because it could not return afterwards.
pub fn activate_common_version(state: &mut ClusterState, observations: &Observations) {
    let nodes = state.map.nodes.values();
    let newest_versions = nodes
        .filter(|node| matches!(node.membership, Membership::In | Membership::Draining))
        .map(|node| {
            let process = observations.get(node.id).filter(|_| observations.is_live(node))?.process;
            Some(process?.versions.newest)
        });
    if let Some(Some(version)) = newest_versions.min()
        && Some(version) > state.map.policy.active_version
    {
        tracing::info!(version, "activating a protocol version");
        state.map.policy.active_version = Some(version);
    }
}

/// Returns why a node with `versions` cannot take part in the cluster.
pub fn find_version_conflict(state: &ClusterState, versions: ProtocolVersions) -> Option<String> {
    let active_version = state.map.policy.active_version?;
    (!versions.contains(active_version)).then(|| {
        format!(
            "the cluster uses protocol version {active_version}, but this program has {versions}"
        )
    })
}
