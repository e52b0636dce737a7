//! Activates a protocol version once every node supports it.

use stripefold_protocol::{Membership, Node, ProtocolVersions, Settings};

use super::observations::Observations;
use crate::state::ClusterState;

/// A node that is down has `None` for `node_out_timeout`, because it could not return after an
/// activation. It can be out sooner, since its outages add up.
fn list_newest_versions<'a>(
    state: &'a ClusterState,
    settings: &Settings,
    observations: &Observations,
) -> Vec<(&'a Node, Option<u16>)> {
    let find_version = |node: &Node| {
        let process = observations.get(node.id).filter(|_| observations.is_live(node))?.process;
        Some(process?.versions.newest)
    };
    (state.map.nodes.values())
        .filter(|node| match node.membership {
            Membership::Out => observations.get_silence(node.id) < settings.node_out_timeout,
            membership => matches!(membership, Membership::In | Membership::Draining),
        })
        .map(|node| (&**node, find_version(node)))
        .collect()
}

pub fn activate_common_version(
    state: &mut ClusterState,
    settings: &Settings,
    observations: &Observations,
) {
    let versions = list_newest_versions(state, settings, observations);
    let common_version = versions.into_iter().map(|(_, version)| version).min().flatten();
    // This program writes the records of its oldest version, whichever nodes are down.
    let version = common_version.unwrap_or_default().max(ProtocolVersions::OLDEST);
    if Some(version) > state.map.policy.active_version {
        tracing::info!(version, "activating a protocol version");
        state.map.policy.active_version = Some(version);
    }
}

/// Returns why a node with `versions` cannot take part in the cluster.
pub fn find_version_conflict(state: &ClusterState, versions: ProtocolVersions) -> Option<String> {
    let active_version = state.map.policy.active_version?.max(ProtocolVersions::OLDEST);
    (!versions.contains(active_version)).then(|| {
        format!(
            "the cluster uses protocol version {active_version}, but this program has {versions}"
        )
    })
}

/// Describes an upgrade that has reached only some nodes.
pub fn find_upgrade_warning(
    state: &ClusterState,
    settings: &Settings,
    observations: &Observations,
) -> Option<String> {
    let versions = list_newest_versions(state, settings, observations);
    let newest = versions.iter().map(|(_, version)| *version).max()?;
    let version = newest.filter(|_| {
        newest > state.map.policy.active_version && state.map.policy.active_version.is_some()
    })?;
    let mut nodes = versions.iter().filter(|(_, version)| *version < newest);
    let (name, node_count) = (&nodes.next()?.0.name, 1 + nodes.count());
    Some(format!(
        "protocol version {version} waits for the upgrade of {node_count} nodes, such as {name:?}"
    ))
}
