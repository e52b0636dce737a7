//! Spreads the leaders of busy shards.
//!
//! Two nodes exchange one leadership each, so the numbers that `replicas` has balanced stay the same,
//! and no data moves.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use stripefold_protocol::{ClusterMap, NodeId, RaftGroupId};

/// A node with less load answers without queueing, so no transfer is worth its pause.
const MIN_BUSY_LOAD: u64 = 2000;
/// After a swap, both nodes have at most this share of the busier one's load.
const MAX_REMAINING_PERCENT: u64 = 75;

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
}
