//! Creation of placement groups.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use stripefold_protocol::history::get_timeline_start;
use stripefold_protocol::{
    ErasureCode, Membership, NodeKind, PlacementGroup, PlacementGroupId, Settings, Slot,
};

use super::Random;
use super::layout::Layout;
use super::pairs::balance_pairs;
use crate::state::ClusterState;

const NARROW_CODE: ErasureCode = ErasureCode { data_count: 4, parity_count: 2 };
const WIDE_CODE: ErasureCode = ErasureCode { data_count: 8, parity_count: 3 };
const WIDE_CODE_NODE_COUNT: usize = 48;
const MIN_WIDE_DATA_COUNT: u8 = 3;
/// With fewer, one slot is too large a share of a node for even load.
const MIN_GROUPS_PER_NODE: usize = 24;
const MAX_GROUPS_PER_NODE: usize = 400;
/// Bounds the map, which must fit one message.
const MAX_SLOT_COUNT: usize = 600_000;
/// Too few failure domains usually mean that more nodes are about to register.
const NARROWED_CODE_DELAY: Duration = Duration::from_secs(2);

fn count_members(state: &ClusterState) -> usize {
    state.iterate_nodes(NodeKind::Storage).filter(|node| node.membership == Membership::In).count()
}

/// The failure domains with a node that can receive slots.
pub fn count_domains(state: &ClusterState) -> usize {
    let nodes = state.iterate_nodes(NodeKind::Storage);
    let receivers = nodes.filter(|node| node.is_up && node.membership == Membership::In);
    receivers.map(|node| &node.failure_domain).collect::<BTreeSet<_>>().len()
}

/// How long no node must have joined before placement changes. Nodes that start together then
/// get one layout, with no data movement.
pub fn compute_settling_time(state: &ClusterState) -> Duration {
    let scaled_time = Duration::from_millis(40) * count_members(state) as u32;
    scaled_time.clamp(Duration::from_millis(400), Duration::from_secs(5))
}

pub fn get_current_code(state: &ClusterState) -> Option<ErasureCode> {
    state.map.placement_groups.last().map(|group| group.code)
}

/// The code to use if there are enough failure domains. A write needs m + 1 of a group's slots, so
/// it survives k - 1 failures. The default is therefore wide only where k is at least 3, and then
/// never returns to 4+2.
pub fn choose_preferred_code(state: &ClusterState, settings: &Settings) -> ErasureCode {
    let min_domain_count = MIN_WIDE_DATA_COUNT + WIDE_CODE.parity_count;
    let is_wide = get_current_code(state).is_some_and(|code| {
        code.parity_count == WIDE_CODE.parity_count && code.data_count >= MIN_WIDE_DATA_COUNT
    }) || (count_members(state) >= WIDE_CODE_NODE_COUNT
        && count_domains(state) >= min_domain_count.into());
    settings.erasure_code.unwrap_or(if is_wide { WIDE_CODE } else { NARROW_CODE })
}

/// Creates the first groups, more groups for a grown cluster, or groups with another code.
/// `stable_duration` is the time since a node last joined.
pub fn create_groups(
    state: &mut ClusterState,
    settings: &Settings,
    stable_duration: Duration,
    random: &mut Random,
) {
    let current_code = get_current_code(state);
    // This follows the creation in a separate change, so that some group is always writable.
    for index in 0..state.map.placement_groups.len() {
        let group = &state.map.placement_groups[index];
        if group.is_writable && Some(group.code) != current_code {
            state.edit_group(index).is_writable = false;
        }
    }

    let preferred_code = choose_preferred_code(state, settings);
    let data_domain_count = count_domains(state).saturating_sub(preferred_code.parity_count.into());
    let data_count = data_domain_count.min(preferred_code.data_count.into()) as u8;
    let code = ErasureCode { data_count, ..preferred_code };
    // An outage of some failure domains is no reason for narrower groups.
    let is_narrowed_by_outage = current_code.is_some_and(|current| {
        current.parity_count == code.parity_count
            && (data_count + 1..=preferred_code.data_count).contains(&current.data_count)
    });
    if data_count == 0
        || state.map.policy.predecessor_witness.is_some()
        || is_narrowed_by_outage
        || stable_duration < compute_settling_time(state)
        || (code != preferred_code && stable_duration < NARROWED_CODE_DELAY)
    {
        return;
    }

    let groups = &state.map.placement_groups;
    let node_count = count_members(state);
    let groups_per_node = node_count.clamp(MIN_GROUPS_PER_NODE, MAX_GROUPS_PER_NODE);
    let target_count = (node_count * groups_per_node).div_ceil(code.get_width());
    let writable_count =
        groups.iter().filter(|group| group.is_writable && group.code == code).count();
    if 2 * target_count >= 3 * writable_count {
        let slot_count: usize = groups.iter().map(|group| group.slots.len()).sum();
        let count_limit = MAX_SLOT_COUNT.saturating_sub(slot_count) / code.get_width();
        add_cohort(state, code, count_limit.min(target_count - writable_count), random);
    }
}

/// Picks entries in proportion to their weights, in an order that is random within each round.
#[derive(Default)]
struct WeightedQueue(BinaryHeap<Reverse<QueueEntry>>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct QueueEntry {
    /// The bits of a positive `f64`, which sort like its value.
    priority: u64,
    index: usize,
    pick_count: u32,
}

impl WeightedQueue {
    fn push(&mut self, index: usize, pick_count: u32, weight: f64, random: &mut Random) {
        let priority = ((f64::from(pick_count) + random.random::<f64>()) / weight).to_bits();
        self.0.push(Reverse(QueueEntry { priority, index, pick_count }));
    }

    fn pop(&mut self) -> QueueEntry {
        self.0.pop().expect("the code is no wider than the number of failure domains").0
    }
}

fn add_cohort(
    state: &mut ClusterState,
    code: ErasureCode,
    group_count: usize,
    random: &mut Random,
) {
    let layout = Layout::build(state, &BTreeSet::new());
    let mut domain_weights = vec![0.0; layout.domain_count];
    let mut node_queues: Vec<_> = domain_weights.iter().map(|_| WeightedQueue::default()).collect();
    for (index, node) in layout.nodes.iter().enumerate().filter(|(_, node)| node.can_receive()) {
        domain_weights[node.domain] += node.weight;
        node_queues[node.domain].push(index, 0, node.weight, random);
    }
    let mut domain_queue = WeightedQueue::default();
    for (index, weight) in domain_weights.iter().enumerate().filter(|(_, weight)| **weight > 0.0) {
        domain_queue.push(index, 0, *weight, random);
    }
    let mut groups = vec![Vec::new(); group_count];
    for members in &mut groups {
        let domains: Vec<_> = (0..code.get_width()).map(|_| domain_queue.pop()).collect();
        for domain in domains {
            let entry = node_queues[domain.index].pop();
            let node = &layout.nodes[entry.index];
            members.push(entry.index);
            node_queues[domain.index].push(entry.index, entry.pick_count + 1, node.weight, random);
            let weight = domain_weights[domain.index];
            domain_queue.push(domain.index, domain.pick_count + 1, weight, random);
        }
    }
    balance_pairs(&mut groups, &layout, random);
    for members in groups {
        let create_slot = |index: usize| Slot {
            holder: layout.nodes[index].id,
            is_complete: true,
            previous_holders: Vec::new(),
            has_lost_fragments: false,
        };
        let slots = members.into_iter().map(create_slot).collect();
        let id = PlacementGroupId(state.map.placement_groups.len() as u32);
        let epoch = get_timeline_start(state.map.version) + 1;
        let group = PlacementGroup { id, epoch, version: 0, code, is_writable: true, slots };
        state.map.placement_groups.push(Arc::new(group));
        state.cohorts.push(layout.cohort_count as u32);
    }
}
