//! Chooses the replicas from which the groups continue, and a map that lists them.

use std::collections::BTreeMap;

use stripefold_protocol::history::{Progress, get_timeline};
use stripefold_protocol::{Address, ClusterMap, Error, NodeKind, RaftGroupId, Result};

use super::restore::find_unused_timeline;
use super::{Survey, Survivor};
use crate::messages::NodeDescription;
use crate::planning::nodes::{admit_node, mark_out};
use crate::state::ClusterState;

/// `progress` holds the commits that the storage nodes have seen.
pub(super) fn plan_recovery(
    survey: &Survey,
    map: &ClusterMap,
    progress: &Progress,
) -> Result<(Vec<Survivor>, ClusterMap)> {
    let mut state = ClusterState { map: map.clone(), ..Default::default() };
    let (mut survivors, mut pending_groups) = (BTreeMap::new(), survey.list_failed_groups());
    while let Some(group) = pending_groups.pop() {
        let mut survivor = match survey.choose_survivor(group) {
            Some(survivor) => survivor,
            None => {
                let address = choose_founder(survey, &state.map, group)?;
                survey.create_founder(address, group, find_unused_timeline(map, progress))
            }
        };
        if let Some(commit) = progress.0.get(&(map.replica_plan.founding_id, group)) {
            survivor.witnessed_index = survivor.witnessed_index.max(commit.index);
            survivor.request.timeline =
                survivor.request.timeline.max(get_timeline(commit.index) + 1);
        }
        // The node rejoins under its id, so none of its groups may rely on what its disk has lost (I8).
        if survivor.is_passive {
            pending_groups
                .extend(survey.damage_reports[&survivor.address].outdated_replicas.keys());
        }
        // The controller admits no retired id, and moves no replica while most nodes are silent.
        if !state.map.get_replicas(group).contains(&survivor.request.node) {
            assign_replica(&mut state, &survivor)?;
            state.map.version = map.version + 1;
            pending_groups.push(RaftGroupId::CONTROLLER);
        }
        survivors.insert(group, survivor);
        pending_groups.retain(|group| !survivors.contains_key(group));
    }
    Ok((survivors.into_values().collect(), state.map))
}

/// Prefers a node that `map` lists for the group, and then one with few replicas.
fn choose_founder<'a>(
    survey: &'a Survey,
    map: &ClusterMap,
    group: RaftGroupId,
) -> Result<&'a Address> {
    let reports = survey.reports.iter().filter(|(address, _)| !survey.is_damaged(address));
    let founder = reports.min_by_key(|(address, report)| {
        let replica_count = map.raft_groups.iter().filter(|ids| ids.contains(&report.node)).count();
        (survey.is_passive(address), !map.get_replicas(group).contains(&report.node), replica_count)
    });
    founder.map(|(address, _)| address).ok_or_else(|| {
        Error::Unavailable(format!("no metadata node has a usable disk for group {group}"))
    })
}

/// The node's first heartbeat corrects its failure domain.
fn assign_replica(state: &mut ClusterState, survivor: &Survivor) -> Result<()> {
    let (id, name, address) =
        (survivor.request.node, survivor.node_name.clone(), survivor.address.clone());
    let failure_domain = name.clone();
    mark_out(state, id);
    admit_node(
        state,
        &NodeDescription { id, kind: NodeKind::Metadata, name, address, failure_domain },
    )?;
    if let Some(replicas) = state.map.raft_groups.get_mut(survivor.request.group.0 as usize) {
        replicas.insert(0, id);
    }
    Ok(())
}
