//! The nodes that cache the fragments of a hot stripe. Holders and clients derive the same order from
//! their maps. If the maps differ, a fragment is only cached more often.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use crate::{ClusterMap, Membership, NodeId, NodeKind, Stripe};

pub struct CacheNodes {
    ids: Vec<NodeId>,
    stripe: Stripe,
}

impl CacheNodes {
    /// `stripe` must be valid.
    pub fn new(map: &ClusterMap, stripe: Stripe) -> Self {
        let nodes = (map.nodes.values())
            .filter(|node| node.kind == NodeKind::Storage && node.membership == Membership::In)
            .filter(|node| node.is_up && !map.policy.slow_nodes.contains(&node.id));
        let mut ids = Vec::from_iter(nodes.map(|node| node.id));
        let data_count = usize::from(stripe.data_count);
        // The other data fragments are probably hot too, and their fetches must not queue behind batches.
        if let Some(group) = map.get_placement_group(stripe.group)
            && ids.len() > 2 * data_count
        {
            let slots = stripe.iterate_slots().take(data_count);
            for slot in slots.filter_map(|index| group.slots.get(index)) {
                ids.retain(|id| *id != slot.holder);
            }
        }
        Self { ids, stripe }
    }

    /// The node for the readers of one batch of a fragment.
    pub fn find_node(&self, fragment_index: u8, batch_index: usize) -> Option<NodeId> {
        let index =
            (self.compute_first_index(fragment_index) + batch_index).checked_rem(self.ids.len())?;
        Some(self.ids[index])
    }

    /// The inverse of [`Self::find_node`].
    pub fn find_batch_index(&self, fragment_index: u8, node: NodeId) -> Option<usize> {
        let (index, count) = (self.ids.iter().position(|id| *id == node)?, self.ids.len());
        Some((index + count - self.compute_first_index(fragment_index) % count) % count)
    }

    /// The fragments start at equal distances, so that their first batches use distinct nodes.
    fn compute_first_index(&self, fragment_index: u8) -> usize {
        FxBuildHasher.hash_one(self.stripe.id) as u32 as usize
            + usize::from(fragment_index) * self.ids.len() / usize::from(self.stripe.data_count)
    }
}
