//! Evens out the number of placement groups that two nodes share.
//!
//! That number is the load on one of them as a source while the other is rebuilt. In random groups
//! its maximum is twice its mean (journal/placement.md).

use rand::Rng;

use super::Random;
use super::layout::Layout;

const ATTEMPTS_PER_SLOT: usize = 4;

struct PairCounts {
    node_count: usize,
    counts: Vec<i32>,
}

impl PairCounts {
    /// The groups that `node` shares with `peers`, summed over the peers.
    fn count_shared_groups(&self, node: usize, peers: &[usize]) -> i32 {
        peers.iter().map(|peer| self.counts[node * self.node_count + peer]).sum()
    }

    fn add_to_counts(&mut self, node: usize, peers: &[usize], difference: i32) {
        for peer in peers {
            self.counts[node * self.node_count + peer] += difference;
            self.counts[peer * self.node_count + node] += difference;
        }
    }
}

/// Swaps members of `groups`, which are node indexes, whenever that evens out the counts. A swap
/// keeps each node's slot count, and the failure domains of each group distinct.
pub fn balance_pairs(groups: &mut [Vec<usize>], layout: &Layout, random: &mut Random) {
    let node_count = layout.nodes.len();
    let mut pairs = PairCounts { node_count, counts: vec![0; node_count * node_count] };
    for group in &*groups {
        (0..group.len()).for_each(|index| pairs.add_to_counts(group[index], &group[..index], 1));
    }
    let has_free_domain = |node: usize, peers: &[usize]| {
        peers.iter().all(|peer| layout.nodes[*peer].domain != layout.nodes[node].domain)
    };
    let slot_count: usize = groups.iter().map(Vec::len).sum();
    for attempt_index in 0..ATTEMPTS_PER_SLOT * slot_count {
        let indexes = [attempt_index % groups.len(), random.random_range(0..groups.len())];
        let Ok(two_groups) = groups.get_disjoint_mut(indexes) else { continue };
        let [(left, left_peers), (right, right_peers)] = two_groups.map(|group| {
            group.rotate_left(1);
            group.split_first_mut().expect("a group has members")
        });
        // The present counts include these two groups.
        let present_count = pairs.count_shared_groups(*left, left_peers)
            + pairs.count_shared_groups(*right, right_peers)
            - 2 * left_peers.len() as i32;
        let swapped_count = pairs.count_shared_groups(*left, right_peers)
            + pairs.count_shared_groups(*right, left_peers);
        if swapped_count < present_count
            && has_free_domain(*left, right_peers)
            && has_free_domain(*right, left_peers)
        {
            for (old, new, peers) in [(*left, *right, left_peers), (*right, *left, right_peers)] {
                pairs.add_to_counts(old, peers, -1);
                pairs.add_to_counts(new, peers, 1);
            }
            std::mem::swap(left, right);
        }
    }
}
