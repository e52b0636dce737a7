//! Changes the shared settings once the metadata nodes agree on them.

use stripefold_protocol::{Membership, NodeKind, Result, SharedSettings};

use super::Leader;
use super::observations::Observations;
use crate::state::ClusterState;

impl Leader {
    pub(super) async fn adopt_agreed_settings(&self) -> Result<()> {
        let state = self.get_state();
        let agreed_settings = find_agreed_settings(&state, &self.observations.lock());
        if let Some(settings) =
            agreed_settings.filter(|_| agreed_settings != state.map.policy.settings)
        {
            let adopt = |draft: &mut ClusterState| {
                draft.map.policy.set_settings(settings);
                Ok(())
            };
            self.edit_state(adopt).await?;
            tracing::info!(?settings, "changed the shared settings");
        }
        Ok(())
    }
}

/// The values of all live metadata nodes, if those are a majority.
fn find_agreed_settings(
    state: &ClusterState,
    observations: &Observations,
) -> Option<SharedSettings> {
    let members = || {
        (state.iterate_nodes(NodeKind::Metadata))
            .filter(|node| matches!(node.membership, Membership::In | Membership::Draining))
    };
    let values: Vec<_> = members()
        .filter(|node| observations.is_live_or_awaited(node))
        .map(|node| observations.get(node.id)?.settings)
        .collect();
    let is_agreed =
        2 * values.len() > members().count() && values.iter().all(|value| *value == values[0]);
    is_agreed.then(|| values[0])?
}

pub fn list_settings_warnings(state: &ClusterState, observations: &Observations) -> Vec<String> {
    let nodes = state.iterate_nodes(NodeKind::Metadata).filter(|node| observations.is_live(node));
    let warnings = nodes.filter_map(|node| {
        let settings = observations.get(node.id)?.settings?;
        let differences = settings.list_differences(&state.map.policy.settings?).join(", ");
        (!differences.is_empty()).then(|| {
            format!(
                "node {:?} has {differences}, which takes effect once all metadata nodes have it",
                node.name
            )
        })
    });
    warnings.collect()
}
