//! The choice of a placement group and slots for new stripes.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::{
    ClusterMap, Codec, Errno, Error, Node, NodeId, PlacementGroup, PlacementGroupId, Result,
    Stripe, StripeId,
};

use crate::nodes::{Health, StorageNodes};

/// The search ends after this many groups per required choice, unless none of them is usable. With an
/// eighth of the nodes excluded, only a fifth of the groups allow the full k.
const SAMPLES_PER_CHOICE: usize = 8;
/// Free space decides between this many groups that allow the full k.
const CHOICE_COUNT: usize = 2;
/// A long stripe goes to one of the `CHOICE_COUNT` least loaded of this many groups. Otherwise all of a
/// stream's uploads end up waiting for the slowest node.
const LOAD_CHOICE_COUNT: usize = 16;
/// A stripe that needs only some of a group's slots avoids the nodes with more than this multiple of
/// the latency that the fastest choice has, plus this margin. The others share the writes evenly.
const MAX_LATENCY_FACTOR: u32 = 2;
const LATENCY_MARGIN: Duration = Duration::from_millis(1);
/// Below this node count a client soon has a connection to every node, so affinity gains nothing.
const MIN_AFFINITY_NODE_COUNT: usize = 32;
const MAX_AFFINITY_LENGTH: usize = 512 << 10;
const AFFINITY_STRIPE_COUNT: u32 = 512;

/// The group that receives a client's next short stripes. A random group per stripe would cost a
/// TLS handshake for most fragments, and a connection per pair of client and node (journal/scale.md).
#[derive(Clone, Copy, Default)]
pub struct GroupAffinity {
    group: PlacementGroupId,
    remaining_stripe_count: u32,
}

/// The part of the storage nodes' space that a stripe may use.
#[derive(Clone)]
pub enum SpaceClass {
    Unreserved,
    /// Includes the write reserve, which only `full_nodes` are known to have used up.
    Reserved {
        full_nodes: Vec<NodeId>,
    },
}

impl SpaceClass {
    pub fn record_refusal(&mut self, node: NodeId) {
        if let Self::Reserved { full_nodes } = self {
            full_nodes.push(node);
        }
    }
}

/// Exactly k + m slots of one group, at one epoch.
pub struct Placement {
    pub group: Arc<PlacementGroup>,
    /// Slot indexes with their holders.
    members: Vec<(usize, Arc<Node>)>,
    rotation: u8,
    pub may_use_reserve: bool,
}

impl Placement {
    pub fn get_data_count(&self) -> u8 {
        self.members.len() as u8 - self.group.code.parity_count
    }

    pub fn describe_stripe(&self, id: StripeId, length: u32) -> Stripe {
        Stripe {
            id,
            group: self.group.id,
            codec: Codec::ContentBound { digest: Default::default() },
            data_count: self.get_data_count(),
            parity_count: self.group.code.parity_count,
            slot_mask: self.members.iter().fold(0, |mask, (slot, _)| mask | 1 << slot),
            rotation: self.rotation,
            length,
        }
    }

    pub fn get_holder(&self, slot: usize) -> &Arc<Node> {
        let member = self.members.iter().find(|member| member.0 == slot);
        &member.expect("slot is in the slot mask of this placement").1
    }

    /// True if a holder is down or has lost its slot.
    pub fn has_failed_holder(&self, nodes: &Arc<StorageNodes>) -> bool {
        let (map, now) = (nodes.cluster.get_map(), nodes.runtime.now());
        let group = map.get_placement_group(self.group.id).unwrap_or(&self.group);
        self.members.iter().any(|(slot, node)| {
            group.slots.get(*slot).is_none_or(|slot| slot.holder != node.id)
                || nodes.check_health(map.nodes.get(&node.id).unwrap_or(node), now) == Health::Down
        })
    }
}

struct Search<'a> {
    nodes: &'a Arc<StorageNodes>,
    map: Arc<ClusterMap>,
    now: Instant,
    excluded_nodes: &'a [NodeId],
    class: &'a SpaceClass,
    /// The k at which fragments still have `min_fragment_size`.
    max_data_count: usize,
    choice_count: usize,
}

/// Fails with `NoSpace` if only full nodes prevent a placement or halve its k, and otherwise with `Unavailable`.
pub fn choose_placement(
    nodes: &Arc<StorageNodes>,
    length: usize,
    excluded_nodes: &[NodeId],
    class: &SpaceClass,
) -> Result<Placement> {
    let min_fragment_size = nodes.cluster.get_settings().min_fragment_size.as_u64() as usize;
    let search = Search {
        nodes,
        map: nodes.cluster.get_map(),
        now: nodes.runtime.now(),
        excluded_nodes,
        class,
        max_data_count: (length / min_fragment_size).max(1),
        choice_count: if length < MAX_AFFINITY_LENGTH { CHOICE_COUNT } else { LOAD_CHOICE_COUNT },
    };
    let placement = match length {
        ..MAX_AFFINITY_LENGTH if search.map.nodes.len() >= MIN_AFFINITY_NODE_COUNT => {
            search.find_with_affinity()
        }
        _ => search.find(Health::Healthy, false),
    };
    if let Some(placement) = placement.or_else(|| search.find(Health::Impaired, false)) {
        return match search.is_narrowed_by_full_nodes(&placement) {
            true => Err(Errno::NoSpace.into()),
            false => Ok(placement),
        };
    }
    // A node that only this client cannot reach can have space, and can answer soon.
    if search.find(Health::Down, false).is_none() && search.find(Health::Impaired, true).is_some() {
        return Err(Errno::NoSpace.into());
    }
    Err(Error::Unavailable("no placement group has m + 1 live storage nodes".to_owned()))
}

/// Like `choose_placement`, without the `late_nodes` of earlier attempts. Their whole failure domains
/// can be silent, so those are left out too if k stays the same, or if two of their nodes were late.
pub fn choose_other_placement(
    nodes: &Arc<StorageNodes>,
    length: usize,
    late_nodes: &[NodeId],
    class: &SpaceClass,
) -> Result<Placement> {
    let placement = choose_placement(nodes, length, late_nodes, class)?;
    let map = nodes.cluster.get_map();
    let late_entries =
        late_nodes.iter().collect::<BTreeSet<_>>().into_iter().filter_map(|id| map.nodes.get(id));
    let domains = Vec::from_iter(late_entries.map(|node| &node.failure_domain));
    let count_late_nodes =
        |node: &Node| domains.iter().filter(|domain| ***domain == node.failure_domain).count();
    for (min_late_count, min_data_count) in [(1, placement.get_data_count()), (2, 1)] {
        let is_avoided = |node: &Node| count_late_nodes(node) >= min_late_count;
        if !placement.members.iter().any(|(_, node)| is_avoided(node)) {
            break;
        }
        let avoided_ids = map.nodes.values().filter(|node| is_avoided(node)).map(|node| node.id);
        let excluded_nodes = Vec::from_iter(avoided_ids.chain(late_nodes.iter().copied()));
        match choose_placement(nodes, length, &excluded_nodes, class) {
            Ok(other) if other.get_data_count() >= min_data_count => return Ok(other),
            _ => {}
        }
    }
    Ok(placement)
}

impl Search<'_> {
    fn find_with_affinity(&self) -> Option<Placement> {
        let mut affinity = self.nodes.affinity.lock();
        if affinity.remaining_stripe_count > 0
            && let Some(placement) =
                self.choose_slots(affinity.group.0 as usize, Health::Healthy, false)
            && self.has_full_width(&placement)
        {
            affinity.remaining_stripe_count -= 1;
            return Some(placement);
        }
        let placement = self.find(Health::Healthy, false)?;
        // The random count keeps clients from changing groups at the same time.
        let extra_count = self.nodes.runtime.generate_index(AFFINITY_STRIPE_COUNT as usize) as u32;
        let remaining_stripe_count = AFFINITY_STRIPE_COUNT / 2 + extra_count;
        *affinity = GroupAffinity { group: placement.group.id, remaining_stripe_count };
        Some(placement)
    }

    fn is_full(&self, node: NodeId) -> bool {
        match self.class {
            SpaceClass::Unreserved => self.nodes.is_full(node, self.now),
            SpaceClass::Reserved { full_nodes } => full_nodes.contains(&node),
        }
    }

    /// A narrow stripe wastes space for good, so the full nodes first reclaim their garbage.
    fn is_narrowed_by_full_nodes(&self, placement: &Placement) -> bool {
        matches!(self.class, SpaceClass::Unreserved)
            && !self.has_full_width(placement)
            && self.now >= *self.nodes.narrow_stripes_end.lock()
            && (self.choose_slots(placement.group.id.0 as usize, Health::Impaired, false))
                .zip(self.choose_slots(placement.group.id.0 as usize, Health::Impaired, true))
                .is_some_and(|(narrow, wide)| 2 * narrow.get_data_count() <= wide.get_data_count())
    }

    fn get_data_count(&self, group: &PlacementGroup) -> usize {
        self.max_data_count.min(group.code.data_count.into())
    }

    fn has_full_width(&self, placement: &Placement) -> bool {
        usize::from(placement.get_data_count()) == self.get_data_count(&placement.group)
    }

    fn choose_slots(
        &self,
        group_index: usize,
        worst_health: Health,
        should_use_full_nodes: bool,
    ) -> Option<Placement> {
        let group = self.map.placement_groups.get(group_index).filter(|group| group.is_writable)?;
        let parity_count = usize::from(group.code.parity_count);
        let first_slot = self.nodes.runtime.generate_index(group.slots.len());
        let mut members: Vec<_> = (first_slot..group.slots.len())
            .chain(0..first_slot)
            .filter_map(|slot| Some((slot, self.map.nodes.get(&group.slots[slot].holder)?)))
            .filter(|(_, node)| {
                !self.excluded_nodes.contains(&node.id)
                    && self.nodes.check_write_health(node, self.now) <= worst_health
                    && (node.is_up || worst_health < Health::Down)
                    && (should_use_full_nodes || !self.is_full(node.id))
            })
            .collect();
        let width = self.get_data_count(group) + parity_count;
        if members.len() > width {
            self.remove_slow_members(&mut members, width);
        }
        let members = Vec::from_iter(
            members.into_iter().take(width).map(|(slot, node)| (slot, node.clone())),
        );
        (members.len() > parity_count).then(|| {
            let rotation = self.nodes.runtime.generate_index(members.len()) as u8;
            let may_use_reserve = matches!(self.class, SpaceClass::Reserved { .. });
            Placement { group: group.clone(), members, rotation, may_use_reserve }
        })
    }

    /// Leaves at least `width` members, in their order.
    fn remove_slow_members(&self, members: &mut Vec<(usize, &Arc<Node>)>, width: usize) {
        let estimate =
            |(_, node): &(_, &Arc<Node>)| self.nodes.estimate_short_write_latency(node, self.now);
        let latencies = Vec::from_iter(members.iter().map(estimate));
        let best_latency = *latencies.clone().select_nth_unstable(width - 1).1;
        let (limit, mut latencies) =
            (best_latency * MAX_LATENCY_FACTOR + LATENCY_MARGIN, latencies.into_iter());
        members.retain(|_| latencies.next().is_some_and(|latency| latency <= limit));
    }

    fn find(&self, worst_health: Health, should_use_full_nodes: bool) -> Option<Placement> {
        let groups = &self.map.placement_groups;
        let runtime = &self.nodes.runtime;
        let first_index = runtime.generate_index(groups.len());
        let sample_count = SAMPLES_PER_CHOICE * self.choice_count;
        let random_indexes = (0..sample_count).map(|_| runtime.generate_index(groups.len()));
        let all_indexes = (0..groups.len()).map(|step| (first_index + step) % groups.len());
        let mut candidates = Vec::new();
        let mut full_width_count = 0;
        for (step, index) in random_indexes.chain(all_indexes).enumerate() {
            if full_width_count == self.choice_count
                || (step >= sample_count && !candidates.is_empty())
            {
                break;
            }
            if let Some(placement) = self.choose_slots(index, worst_health, should_use_full_nodes) {
                full_width_count += usize::from(self.has_full_width(&placement));
                candidates.push(placement);
            }
        }
        if candidates.len() > CHOICE_COUNT {
            candidates.sort_by_cached_key(|placement| {
                let members = placement.members.iter();
                let loads = members.map(|(_, node)| self.nodes.estimate_load(node, self.now));
                (Reverse(placement.get_data_count()), loads.max())
            });
            candidates.truncate(CHOICE_COUNT);
        }
        candidates.into_iter().min_by_key(|placement| {
            let used_percents = placement.members.iter().map(|(_, node)| node.used_percent);
            (Reverse(placement.get_data_count()), used_percents.max())
        })
    }
}
