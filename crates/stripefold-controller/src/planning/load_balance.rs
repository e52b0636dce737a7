//! Takes load from busy metadata nodes: by swaps of leaders, by keeping new trees away, and by new shards.
//!
//! In a swap two nodes exchange one leadership each, so the numbers that `replicas` has balanced stay
//! the same, and no data moves.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use stripefold_protocol::{
    ClusterMap, Membership, NodeId, NodeKind, RaftGroupId, Settings, ShardId,
};

use super::administration::MAX_SHARD_COUNT;
use super::replicas::SHARDS_PER_NODE;

/// A node with less load answers without queueing, so no transfer is worth its pause.
const MIN_BUSY_LOAD: u64 = 2000;
/// After a swap, both nodes have at most this share of the busier one's load.
const MAX_REMAINING_PERCENT: u64 = 75;
/// New trees avoid a node with this many times the mean load of the others. At most half can have that.
const AVOIDED_LOAD_FACTOR: u64 = 2;

/// The work of each shard's leader, in log entries per second.
pub type ShardLoads = BTreeMap<RaftGroupId, u64>;

/// The shard with the greater load, and the shard whose preferred leader takes it.
pub type Swap = [RaftGroupId; 2];

fn get_leader(map: &ClusterMap, group: RaftGroupId) -> NodeId {
    map.get_replicas(group)[0]
}

fn sum_node_loads(map: &ClusterMap, loads: &ShardLoads) -> BTreeMap<NodeId, u64> {
    let mut node_loads = BTreeMap::<_, u64>::new();
    for (group, load) in loads {
        let sum = node_loads.entry(get_leader(map, *group)).or_default();
        *sum = sum.saturating_add(*load);
    }
    node_loads
}

/// Returns the load that `swap` takes from the busier node of the two, if that is worth it.
fn compute_gain(
    map: &ClusterMap,
    (loads, node_loads): &(&ShardLoads, BTreeMap<NodeId, u64>),
    swap: Swap,
) -> Option<u64> {
    let [donor_load, receiver_load] = swap.map(|group| node_loads[&get_leader(map, group)]);
    let moved_load = loads[&swap[0]].checked_sub(loads[&swap[1]])?;
    let remaining_load = (donor_load - moved_load).max(receiver_load.saturating_add(moved_load));
    (donor_load >= MIN_BUSY_LOAD && remaining_load <= donor_load / 100 * MAX_REMAINING_PERCENT)
        .then(|| donor_load - remaining_load)
}

/// Returns the best swap that gains in each of `periods`, which have the same shards.
pub fn choose_swap(map: &ClusterMap, periods: [&ShardLoads; 2]) -> Option<Swap> {
    let periods = periods.map(|loads| (loads, sum_node_loads(map, loads)));
    let groups = || periods[0].0.keys().copied();
    let can_take = |[group, other]: Swap| {
        let node = get_leader(map, other);
        map.list_target_replicas(group).contains(&node) && !map.policy.slow_nodes.contains(&node)
    };
    let swaps = groups().flat_map(|busy| groups().map(move |other| [busy, other]));
    let rated_swaps = swaps.filter_map(|swap @ [busy, other]| {
        let gain = compute_gain(map, &periods[0], swap)?.min(compute_gain(map, &periods[1], swap)?);
        (can_take(swap) && can_take([other, busy])).then_some((Reverse(gain), swap))
    });
    rated_swaps.min().map(|(_, swap)| swap)
}

pub fn apply_swap(map: &mut ClusterMap, swap @ [busy, other]: Swap) {
    let leaders = [other, busy].map(|group| get_leader(map, group));
    for (group, leader) in swap.into_iter().zip(leaders) {
        map.raft_groups[group.0 as usize].sort_by_key(|node| *node != leader);
    }
}

/// The shards of the nodes that had far more load than the others in each of `periods`.
pub fn list_busy_shards(map: &ClusterMap, periods: [&ShardLoads; 2]) -> Vec<ShardId> {
    let node_loads = periods.map(|loads| sum_node_loads(map, loads));
    let is_busy = |loads: &BTreeMap<NodeId, u64>, node: NodeId| {
        let other_loads = loads.iter().filter(|(id, _)| **id != node).map(|(_, load)| *load);
        let mean = other_loads.fold(0, u64::saturating_add).checked_div(loads.len() as u64 - 1);
        loads[&node] >= MIN_BUSY_LOAD
            && mean.is_some_and(|mean| loads[&node] / AVOIDED_LOAD_FACTOR >= mean)
    };
    (periods[0].keys())
        .filter(|group| node_loads.iter().all(|loads| is_busy(loads, get_leader(map, **group))))
        .filter_map(|group| group.to_shard())
        .collect()
}

/// Returns a greater shard count if a node is busy and nodes have been added. Shards are never
/// removed, so none is added for an idle cluster, or while a node is being replaced.
pub fn choose_shard_count(
    map: &ClusterMap,
    settings: &Settings,
    periods: [&ShardLoads; 2],
) -> Option<u16> {
    let has_busy_node = |loads: &ShardLoads| {
        sum_node_loads(map, loads).into_values().any(|load| load >= MIN_BUSY_LOAD)
    };
    let nodes = (map.nodes.values())
        .filter(|node| node.kind == NodeKind::Metadata && node.membership != Membership::Removed);
    let is_stable = nodes.clone().all(|node| node.is_up && node.membership == Membership::In);
    let count = (SHARDS_PER_NODE * nodes.count()).min(MAX_SHARD_COUNT.into());
    (settings.shard_count.is_none()
        && is_stable
        && count >= map.raft_groups.len()
        && periods.into_iter().all(has_busy_node))
    .then_some(count as u16)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node N leads the groups 2N - 1 and 2N. Node 4 holds only its own groups.
    fn create_map() -> ClusterMap {
        let replica_lists = [[1, 2, 3], [2, 3, 1], [3, 1, 2], [4, 1, 2]].map(|ids| ids.map(NodeId));
        let shards = replica_lists.iter().flat_map(|ids| [ids.to_vec(), ids.to_vec()]);
        let raft_groups = [replica_lists[0].to_vec()].into_iter().chain(shards).collect();
        ClusterMap { raft_groups, ..ClusterMap::default() }
    }

    fn create_loads(loads: [u64; 8]) -> ShardLoads {
        (1..).map(RaftGroupId).zip(loads).collect()
    }

    #[test]
    fn one_of_two_busy_shards_moves_to_the_least_busy_replica_and_stays() {
        let (mut map, loads) = (create_map(), create_loads([3000, 3000, 900, 900, 50, 10, 0, 0]));
        let swap = choose_swap(&map, [&loads; 2]).unwrap();
        apply_swap(&mut map, swap);
        let node_loads = Vec::from_iter(sum_node_loads(&map, &loads).into_values());
        assert_eq!(node_loads, [3050, 1800, 3010, 0]);
        assert_eq!(choose_swap(&map, [&loads; 2]), None);
    }

    #[test]
    fn bursts_low_loads_single_busy_shards_and_slow_receivers_cause_no_swap() {
        let mut map = create_map();
        let busy_loads = create_loads([3000, 3000, 0, 0, 0, 0, 0, 0]);
        for loads in [[900, 900, 0, 0, 0, 0, 0, 0], [u64::MAX, 9, 0, 0, 0, 0, 0, 0], [3000; 8]] {
            assert_eq!(choose_swap(&map, [&create_loads(loads), &busy_loads]), None);
            assert_eq!(choose_swap(&map, [&busy_loads, &create_loads(loads)]), None);
        }
        assert!(choose_swap(&map, [&busy_loads; 2]).is_some());
        map.policy.slow_nodes.extend([NodeId(2), NodeId(3)]);
        assert_eq!(choose_swap(&map, [&busy_loads; 2]), None);
    }

    #[test]
    fn shards_are_busy_if_their_node_has_twice_the_mean_load_of_the_others_in_both_periods() {
        let map = create_map();
        let hot_loads = create_loads([0, 0, 4000, 0, 1000, 1000, 900, 900]);
        assert_eq!(list_busy_shards(&map, [&hot_loads; 2]), [ShardId(2), ShardId(3)]);
        for loads in
            [[0, 0, 1999, 0, 0, 0, 0, 0], [3000, 0, 4000, 0, 3000, 0, 3000, 0], [u64::MAX / 8; 8]]
        {
            assert_eq!(list_busy_shards(&map, [&hot_loads, &create_loads(loads)]), []);
            assert_eq!(list_busy_shards(&map, [&create_loads(loads), &hot_loads]), []);
        }
    }
}
