//! The replicated state of the controller group.
//!
//! The leader edits a copy of the state and proposes the difference, so applying a command involves
//! no decision and replicas with different settings stay identical.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stripefold_protocol::history::get_timeline_start;
use stripefold_protocol::{
    ClusterMap, ClusterPolicy, Error, Membership, Node, NodeId, NodeKind, PlacementGroup,
    RaftGroupId, ReplicaPlan, Result, Timestamp, decode, encode,
};
use stripefold_raft::{GroupStore, StateMachine};

/// Keeps a command below the Raft limit even with the widest code.
const MAX_GROUPS_PER_CHANGE: usize = 1024;

const HEADER_PREFIX: u8 = b'h';
const SEQUENCE_PREFIX: u8 = b's';
const NODE_PREFIX: u8 = b'n';
const NODE_RECORD_PREFIX: u8 = b'r';
const GROUP_PREFIX: u8 = b'g';
const DOWNTIME_PREFIX: u8 = b'd';

type Downtimes = BTreeMap<NodeId, Duration>;

/// What the controller knows of a node besides its map entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub capacity_bytes: u64,
    /// The witness against a rollback of the node's disk (I8).
    pub log_counter: u64,
    /// Outlasts a period in which the node is out.
    pub is_draining: bool,
    /// By the wall clock of the leader that set it.
    #[serde(default)]
    pub maintenance_end: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClusterState {
    /// The number of applied changes.
    pub sequence: u64,
    pub map: ClusterMap,
    pub node_records: BTreeMap<NodeId, NodeRecord>,
    /// The cohort of each placement group. The groups of a cohort were created together, and so
    /// hold similar amounts of data.
    pub cohorts: Vec<u32>,
    /// What counts towards each node's `node_out_timeout`, so that the next leader continues from
    /// it. Empty before protocol version 4.
    pub downtimes: Downtimes,
}

/// The map fields that are neither nodes nor placement groups.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    raft_groups: Vec<Vec<NodeId>>,
    replica_plan: ReplicaPlan,
    shard_count: u16,
    revoked_certificates: Vec<u64>,
    #[serde(default)]
    policy: ClusterPolicy,
}

/// The controller group's only command.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Change {
    /// The change has no effect on a state with another sequence number.
    base_sequence: u64,
    header: Option<Header>,
    nodes: Vec<Arc<Node>>,
    node_records: Vec<(NodeId, NodeRecord)>,
    /// Each with its cohort.
    groups: Vec<(Arc<PlacementGroup>, u32)>,
    /// Follows the other fields in the command, and is absent from those of earlier versions.
    #[serde(skip)]
    downtimes: Option<Downtimes>,
}

impl Change {
    pub fn encode_command(&self) -> Bytes {
        match &self.downtimes {
            Some(downtimes) => encode(&(self, downtimes)).into(),
            None => encode(self).into(),
        }
    }

    fn decode_command(command: &[u8]) -> Result<Self> {
        decode(command).or_else(|_| {
            let (change, downtimes) = decode(command)?;
            Ok(Self { downtimes: Some(downtimes), ..change })
        })
    }

    fn has_map_changes(&self) -> bool {
        self.header.is_some() || !self.nodes.is_empty() || !self.groups.is_empty()
    }
}

impl ClusterState {
    pub fn iterate_nodes(&self, kind: NodeKind) -> impl Iterator<Item = &Node> {
        self.map.nodes.values().map(Arc::as_ref).filter(move |node| node.kind == kind)
    }

    pub fn edit_node(&mut self, id: NodeId) -> Option<&mut Node> {
        self.map.nodes.get_mut(&id).map(Arc::make_mut)
    }

    pub fn edit_group(&mut self, index: usize) -> &mut PlacementGroup {
        Arc::make_mut(&mut self.map.placement_groups[index])
    }

    pub fn get_node_record(&self, id: NodeId) -> NodeRecord {
        self.node_records.get(&id).copied().unwrap_or_default()
    }

    pub fn is_up(&self, id: NodeId) -> bool {
        self.map.nodes.get(&id).is_some_and(|node| node.is_up)
    }

    pub fn has_membership(&self, id: NodeId, membership: Membership) -> bool {
        self.map.nodes.get(&id).is_some_and(|node| node.membership == membership)
    }

    /// Counts the slots of a group that have fragments on no node for which `is_live` holds.
    pub fn count_lost_slots(&self, group_index: usize, is_live: impl Fn(NodeId) -> bool) -> usize {
        (self.map.placement_groups[group_index].slots.iter())
            .filter(|slot| {
                slot.has_lost_fragments
                    || !is_live(slot.holder)
                    || !slot.previous_holders.iter().all(|node| is_live(*node))
            })
            .count()
    }

    /// True if `id` has fragments of a group that the live nodes cannot rebuild.
    pub fn is_needed_source(&self, id: NodeId, is_live: impl Fn(NodeId) -> bool + Copy) -> bool {
        self.map.placement_groups.iter().enumerate().any(|(index, group)| {
            group.slots.iter().any(|slot| slot.has_source(id))
                && self.count_lost_slots(index, is_live) > group.code.parity_count.into()
        })
    }

    /// Counts for each node the slots and Raft groups that name it.
    pub fn count_assignments(&self) -> FxHashMap<NodeId, u32> {
        let slots = self.map.placement_groups.iter().flat_map(|group| &group.slots);
        let holders = slots.flat_map(|slot| slot.previous_holders.iter().chain([&slot.holder]));
        let mut counts = FxHashMap::default();
        for node in holders.chain(self.map.raft_groups.iter().flatten()) {
            *counts.entry(*node).or_default() += 1;
        }
        counts
    }

    /// Returns the commands that turn this state into `draft`. Node changes come last, so that a
    /// rollback is recorded as handled only once all the node's slots are marked.
    pub fn compute_changes(&self, draft: &Self) -> Vec<Change> {
        let groups: Vec<_> = (draft.map.placement_groups.iter().enumerate())
            .filter(|(index, group)| self.map.placement_groups.get(*index) != Some(group))
            .map(|(index, group)| (group.clone(), draft.cohorts[index]))
            .collect();
        let mut changes: Vec<Change> = (groups.chunks(MAX_GROUPS_PER_CHANGE))
            .map(|chunk| Change { groups: chunk.to_vec(), ..Change::default() })
            .collect();
        let mut last = changes.pop().unwrap_or_default();
        last.header = Some(draft.copy_header()).filter(|header| *header != self.copy_header());
        last.nodes = (draft.map.nodes.values())
            .filter(|node| self.map.nodes.get(&node.id) != Some(node))
            .cloned()
            .collect();
        last.node_records = (draft.node_records.iter())
            .filter(|(id, record)| self.node_records.get(id) != Some(record))
            .map(|(id, record)| (*id, *record))
            .collect();
        last.downtimes = (draft.downtimes != self.downtimes).then(|| draft.downtimes.clone());
        if last.has_map_changes() || !last.node_records.is_empty() || last.downtimes.is_some() {
            changes.push(last);
        }
        for (change, sequence) in changes.iter_mut().zip(self.sequence..) {
            change.base_sequence = sequence;
        }
        changes
    }

    /// The store of a controller whose only replica is `founder`, unless `map` is outdated or has
    /// retired that node. The cohorts of further groups are estimated, which affects only the balance.
    pub(crate) fn encode_with_newer_map(
        &self,
        map: ClusterMap,
        founder: &crate::messages::NodeDescription,
    ) -> Result<Option<Vec<(Bytes, Bytes)>>> {
        let groups = map.placement_groups.get(self.cohorts.len()..).unwrap_or_default();
        let runs = groups.chunk_by(|left, right| {
            (left.code, left.is_writable) == (right.code, right.is_writable)
        });
        let new_cohorts = runs
            .zip(self.cohorts.last().map_or(0, |last| last + 1)..)
            .flat_map(|(run, cohort)| vec![cohort; run.len()]);
        let cohorts = self.cohorts.iter().copied().chain(new_cohorts).collect();
        let mut draft = Self { map, cohorts, ..self.clone() };
        // The map does not show the drain of a node that is out.
        for node in draft.map.nodes.values().filter(|node| node.membership != Membership::Out) {
            let is_draining = node.membership == Membership::Draining;
            if is_draining || draft.node_records.contains_key(&node.id) {
                draft.node_records.entry(node.id).or_default().is_draining = is_draining;
            }
        }
        if draft.map.version <= self.map.version
            || crate::planning::nodes::admit_node(&mut draft, founder)?.is_some()
        {
            return Ok(None);
        }
        draft.map.raft_groups.iter_mut().take(1).for_each(|replicas| *replicas = vec![founder.id]);
        draft
            .map
            .replica_plan
            .leaving_replicas
            .retain(|(group, _)| *group != RaftGroupId::CONTROLLER);
        let (mut state, mut store, mut pairs) =
            (Self::default(), GroupStore::new_in_memory(), Vec::new());
        for change in state.compute_changes(&draft) {
            state.apply_change(change, &mut store);
        }
        store.scan(&[], &[u8::MAX], &mut |key, value| {
            pairs.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            ControlFlow::Continue(())
        })?;
        Ok(Some(pairs))
    }

    fn copy_header(&self) -> Header {
        Header {
            raft_groups: self.map.raft_groups.clone(),
            replica_plan: self.map.replica_plan.clone(),
            shard_count: self.map.shard_count,
            revoked_certificates: self.map.revoked_certificates.clone(),
            policy: self.map.policy.clone(),
        }
    }

    fn set_header(&mut self, header: Header) {
        self.map.raft_groups = header.raft_groups;
        self.map.replica_plan = header.replica_plan;
        self.map.shard_count = header.shard_count;
        self.map.revoked_certificates = header.revoked_certificates;
        self.map.policy = header.policy;
    }

    /// New groups arrive in index order.
    fn set_group(&mut self, group: Arc<PlacementGroup>, cohort: u32) {
        let index = group.id.0 as usize;
        if index < self.cohorts.len() {
            self.map.placement_groups[index] = group;
        } else {
            self.map.placement_groups.push(group);
            self.cohorts.push(cohort);
        }
    }

    fn apply_change(&mut self, change: Change, store: &mut GroupStore) {
        self.sequence += 1;
        self.map.version += u64::from(change.has_map_changes());
        let version = self.map.version;
        store.put(build_key(SEQUENCE_PREFIX, 0), encode(&(self.sequence, version)));
        if let Some(mut header) = change.header {
            header.replica_plan.version = version;
            store.put(build_key(HEADER_PREFIX, 0), encode(&header));
            self.set_header(header);
        }
        for mut node in change.nodes {
            Arc::make_mut(&mut node).version = version;
            store.put(build_key(NODE_PREFIX, node.id.0), encode(&node));
            self.map.nodes.insert(node.id, node);
        }
        for (id, record) in change.node_records {
            store.put(build_key(NODE_RECORD_PREFIX, id.0), encode(&(id, record)));
            self.node_records.insert(id, record);
        }
        if let Some(downtimes) = change.downtimes {
            store.put(build_key(DOWNTIME_PREFIX, 0), encode(&downtimes));
            self.downtimes = downtimes;
        }
        for (mut group, cohort) in change.groups {
            Arc::make_mut(&mut group).version = version;
            store.put(build_key(GROUP_PREFIX, group.id.0.into()), encode(&(&group, cohort)));
            self.set_group(group, cohort);
        }
    }
}

fn build_key(prefix: u8, number: u64) -> Vec<u8> {
    [&[prefix][..], &number.to_be_bytes()].concat()
}

fn load_values<T: DeserializeOwned>(store: &GroupStore, prefix: u8) -> Result<Vec<T>> {
    let mut values = Vec::new();
    store.scan(&[prefix], &[prefix + 1], &mut |_, value| {
        values.push(decode(value));
        ControlFlow::Continue(())
    })?;
    values.into_iter().collect()
}

/// The planner relies on these invariants, which a damaged store can violate.
fn check_loaded_state(state: &ClusterState) -> Result<()> {
    let (map, cohorts) = (&state.map, &state.cohorts);
    let is_metadata_node =
        |id| map.nodes.get(id).is_some_and(|node| node.kind == NodeKind::Metadata);
    let problem =
        if let Some(id) = map.raft_groups.iter().flatten().find(|id| !is_metadata_node(*id)) {
            format!("a Raft group names {id}, which is no metadata node")
        } else if map.replica_plan.founded_group_count as usize > map.raft_groups.len() {
            format!("founded_group_count exceeds the {} Raft groups", map.raft_groups.len())
        } else if !cohorts.is_sorted()
            || cohorts.last().is_some_and(|last| *last as usize > cohorts.len())
        {
            format!("the cohorts of the {} placement groups are not consecutive", cohorts.len())
        } else if state.sequence.max(map.version) > u64::MAX / 2 {
            format!("sequence {} or map version {} is too large", state.sequence, map.version)
        } else {
            return check_slot_holders(state);
        };
    Err(Error::Corrupt(problem))
}

fn check_slot_holders(state: &ClusterState) -> Result<()> {
    let storage_ids: BTreeSet<_> =
        state.iterate_nodes(NodeKind::Storage).map(|node| node.id).collect();
    let slots = state.map.placement_groups.iter().flat_map(|group| &group.slots);
    let mut holders = slots.flat_map(|slot| slot.previous_holders.iter().chain([&slot.holder]));
    if let Some(id) = holders.find(|id| !storage_ids.contains(id)) {
        return Err(Error::Corrupt(format!("a slot names {id}, which is no storage node")));
    }
    Ok(())
}

pub struct ControllerMachine {
    pub state: Arc<ClusterState>,
}

impl StateMachine for ControllerMachine {
    /// False if the change was based on another state.
    type Output = bool;

    fn load(_: RaftGroupId, applied_index: u64, store: &GroupStore) -> Result<Self> {
        let mut state = ClusterState::default();
        (state.sequence, state.map.version) =
            load_values(store, SEQUENCE_PREFIX)?.pop().unwrap_or_default();
        state.map.version = state.map.version.max(get_timeline_start(applied_index));
        if let Some(header) = load_values(store, HEADER_PREFIX)?.pop() {
            state.set_header(header);
        }
        let nodes = load_values::<Arc<Node>>(store, NODE_PREFIX)?;
        state.map.nodes = nodes.into_iter().map(|node| (node.id, node)).collect();
        state.node_records = load_values(store, NODE_RECORD_PREFIX)?.into_iter().collect();
        state.downtimes = load_values(store, DOWNTIME_PREFIX)?.pop().unwrap_or_default();
        for (group, cohort) in load_values(store, GROUP_PREFIX)? {
            state.set_group(group, cohort);
        }
        check_loaded_state(&state)?;
        Ok(Self { state: Arc::new(state) })
    }

    fn apply(&mut self, _: u64, command: &Bytes, store: &mut GroupStore) -> Result<bool> {
        let change = Change::decode_command(command)?;
        let is_current = change.base_sequence == self.state.sequence;
        if is_current {
            Arc::make_mut(&mut self.state).apply_change(change, store);
        }
        Ok(is_current)
    }
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("log-2", change: Change, change_with_downtimes: (Change, Downtimes));

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", header: Header, node: Node, node_record: (NodeId, NodeRecord), placement_group: (PlacementGroup, u32), downtimes: Downtimes);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inconsistent_store_is_damage() {
        let changes: [fn(&mut ClusterState); 4] = [
            |state| state.map.raft_groups = vec![vec![NodeId(7)]],
            |state| state.map.replica_plan.founded_group_count = 1,
            |state| state.cohorts = vec![1, 0],
            |state| state.sequence = u64::MAX,
        ];
        assert_eq!(check_loaded_state(&ClusterState::default()), Ok(()));
        for change in changes {
            let mut state = ClusterState::default();
            change(&mut state);
            assert!(matches!(check_loaded_state(&state), Err(Error::Corrupt(_))));
        }
    }
}
