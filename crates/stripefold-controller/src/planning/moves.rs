//! Reassignment of slots: rebuild, drain and rebalancing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::SliceRandom;
use stripefold_protocol::{Membership, NodeId, PlacementGroup, Slot};

use super::Random;
use super::layout::{Layout, LayoutNode};
use super::nodes::list_unconfirmed_successors;
use super::slots::assign_slot;
use crate::state::ClusterState;

/// A move must lower the higher of two loads by this factor.
const BALANCE_TOLERANCE: f64 = 1.02;
/// Bounds the search in a cluster whose failure domains allow no better balance.
const SAMPLED_SLOTS_PER_DONOR: usize = 32;
/// A slot leaves at most two slow receivers, because its sources can be the cause.
const MAX_PREVIOUS_HOLDER_COUNT: usize = 3;
/// A full node still has its rebuild reserve, and receives this many times fewer lost slots than others.
const FULL_NODE_BACKLOG_FACTOR: f64 = 3.0;

/// A group index and a slot index.
type SlotPosition = (usize, usize);

/// The nodes whose incomplete slots should go to others.
#[derive(Clone, Default, PartialEq)]
pub struct UnfitReceivers {
    /// These have used up their rebuild reserve.
    pub exhausted_ids: BTreeSet<NodeId>,
    pub slow_ids: BTreeSet<NodeId>,
}

/// True if the slot's holder has yet to restore the fragments of a node that is out.
fn is_replacement(state: &ClusterState, slot: &Slot) -> bool {
    slot.previous_holders.iter().any(|id| {
        state.has_membership(*id, Membership::Out) || state.has_membership(*id, Membership::Removed)
    })
}

pub fn count_replacement_slots(state: &ClusterState) -> BTreeMap<NodeId, u32> {
    let (groups, mut counts) = (state.map.placement_groups.iter(), BTreeMap::new());
    for slot in groups.flat_map(|group| &group.slots).filter(|slot| is_replacement(state, slot)) {
        *counts.entry(slot.holder).or_default() += 1;
    }
    counts
}

/// Reassigns the slots of nodes that are out, and the incomplete ones of `unfit_receivers`. If
/// `move_limit` is not 0 and no rebuild is running, also starts optional moves, up to that many into
/// and out of each node.
pub fn plan_moves(
    state: &mut ClusterState,
    move_limit: u32,
    unfit_receivers: &UnfitReceivers,
    random: &mut Random,
) {
    let layout = Layout::build(state, &unfit_receivers.exhausted_ids);
    let slow_receiver_ids = &unfit_receivers.slow_ids;
    let mut planner = Planner { state, layout, slow_receiver_ids, move_limit, random };
    planner.reassign_slots();
    if move_limit > 0 && !planner.is_rebuilding() {
        planner.evacuate_slots();
        let has_down_member = planner
            .layout
            .nodes
            .iter()
            .any(|node| !node.is_up && node.membership == Membership::In);
        if !has_down_member && !planner.is_balanced() {
            planner.rebalance_cohorts();
        }
    }
}

struct Planner<'a> {
    state: &'a mut ClusterState,
    layout: Layout,
    slow_receiver_ids: &'a BTreeSet<NodeId>,
    move_limit: u32,
    random: &'a mut Random,
}

impl Planner<'_> {
    fn get_group(&self, group_index: usize) -> &PlacementGroup {
        &self.state.map.placement_groups[group_index]
    }

    fn get_cohort(&self, group_index: usize) -> usize {
        self.state.cohorts[group_index] as usize
    }

    fn get_holder(&self, (group_index, slot_index): SlotPosition) -> &LayoutNode {
        self.layout.get_node(self.get_group(group_index).slots[slot_index].holder)
    }

    fn count_lost_slots(&self, group_index: usize) -> usize {
        self.state.count_lost_slots(group_index, |node| self.layout.get_node(node).is_up)
    }

    fn list_slots(&self, is_selected: impl Fn(SlotPosition) -> bool) -> Vec<SlotPosition> {
        let groups = self.state.map.placement_groups.iter().enumerate();
        groups
            .flat_map(|(index, group)| (0..group.slots.len()).map(move |slot| (index, slot)))
            .filter(|position| is_selected(*position))
            .collect()
    }

    /// A group that has lost more than m slots cannot be rebuilt, and must not block the others.
    /// Nor must a receiver without space, which optional moves can give it.
    fn is_rebuilding(&self) -> bool {
        self.state.map.placement_groups.iter().enumerate().any(|(index, group)| {
            (group.slots.iter())
                .any(|slot| !slot.is_complete && !self.layout.get_node(slot.holder).is_exhausted)
                && (1..=group.code.parity_count.into()).contains(&self.count_lost_slots(index))
        })
    }

    /// A group takes part in one optional move at a time, and only with all its holders up.
    fn is_stable(&self, group_index: usize) -> bool {
        let slots = &self.get_group(group_index).slots;
        slots.iter().all(|slot| slot.is_complete && self.layout.get_node(slot.holder).is_up)
    }

    /// Counts the other slots of the group whose holder is in `domain`.
    fn count_in_domain(&self, (group_index, slot_index): SlotPosition, domain: usize) -> usize {
        (0..self.get_group(group_index).slots.len())
            .filter(|other| *other != slot_index)
            .filter(|other| self.get_holder((group_index, *other)).domain == domain)
            .count()
    }

    fn move_slot(&mut self, position: SlotPosition, receiver_index: usize) {
        let cohort = self.get_cohort(position.0);
        let donor_index = self.layout.get_index(self.get_holder(position).id);
        let donor = &mut self.layout.nodes[donor_index];
        donor.slot_counts[cohort] -= 1;
        donor.outgoing_count += 1;
        let receiver = &mut self.layout.nodes[receiver_index];
        receiver.slot_counts[cohort] += 1;
        receiver.incoming_count += 1;
        assign_slot(self.state, position.0, position.1, receiver.id);
    }

    /// Among the nodes that can take the slot, returns the one with the lowest `rank`. `rank` also
    /// receives the number of the group's other slots in the node's failure domain.
    fn choose_receiver<R: PartialOrd>(
        &mut self,
        (group_index, slot_index): SlotPosition,
        rank: impl Fn(&LayoutNode, u8) -> Option<R>,
    ) -> Option<usize> {
        let first_index = self.random.random_range(0..self.layout.nodes.len());
        let group = self.get_group(group_index);
        let mut best = None;
        for (index, domain_count) in self.layout.iterate_receivers(group, slot_index, first_index) {
            if let Some(rank) = rank(&self.layout.nodes[index], domain_count)
                && best.as_ref().is_none_or(|(best_rank, _)| rank < *best_rank)
            {
                best = Some((rank, index));
            }
        }
        best.map(|(_, index)| index)
    }

    /// The slot has fragments that no live node holds.
    fn is_lost(&self, (group_index, slot_index): SlotPosition) -> bool {
        let slot = &self.get_group(group_index).slots[slot_index];
        let mut sources = slot.previous_holders.iter().chain([&slot.holder]);
        slot.has_lost_fragments || sources.any(|id| !self.layout.get_node(*id).is_up)
    }

    /// A receiver loses its slot when it runs out of space. It also does so when it is down or slow
    /// while it replaces a node that is out, because that slot has already waited for `node_out_timeout`.
    fn needs_receiver(&self, position: SlotPosition) -> bool {
        let (group, holder) = (self.get_group(position.0), self.get_holder(position));
        let slot = &group.slots[position.1];
        let is_slow = || {
            self.slow_receiver_ids.contains(&holder.id)
                && slot.previous_holders.len() < MAX_PREVIOUS_HOLDER_COUNT
        };
        holder.is_gone()
            || (!slot.is_complete
                && (holder.is_exhausted
                    || ((!holder.is_up || is_slow()) && is_replacement(self.state, slot)))
                && self.count_lost_slots(position.0) <= group.code.parity_count.into())
    }

    /// Spreads the rebuild over all nodes rather than filling the emptiest one, because its
    /// duration is that of the busiest receiver. Without space in a free failure domain a lost slot
    /// shares one: that still restores the tolerance of m node failures. A group that cannot be
    /// rebuilt gives no slot to an unconfirmed successor, whose new fragments would vanish when the
    /// disk returns.
    fn reassign_slots(&mut self) {
        if !self.layout.nodes.iter().any(|node| node.is_gone() || node.is_exhausted) {
            return;
        }
        let successor_ids = list_unconfirmed_successors(self.state);
        let (slow_ids, slow_receiver_ids) =
            (self.state.map.policy.slow_nodes.clone(), self.slow_receiver_ids);
        let mut positions = self.list_slots(|position| self.needs_receiver(position));
        positions.sort_by_cached_key(|position| Reverse(self.count_lost_slots(position.0)));
        for position in positions {
            let cohort = self.get_cohort(position.0);
            let group = self.get_group(position.0);
            let parity_count = group.code.parity_count;
            let previous_holders = group.slots[position.1].previous_holders.clone();
            let is_recoverable = self.count_lost_slots(position.0) <= parity_count.into();
            let holder = self.get_holder(position);
            let (is_lost, is_holder_gone) = (self.is_lost(position), holder.is_gone());
            let is_only_slow = holder.is_up && !is_holder_gone && !holder.is_exhausted;
            // Speed does not justify a layout that tolerates fewer failures.
            let max_domain_count = self.count_in_domain(position, holder.domain);
            let receiver = self.choose_receiver(position, |node, domain_count| {
                let is_new = !previous_holders.contains(&node.id);
                let is_slow_receiver = slow_receiver_ids.contains(&node.id);
                let is_improvement =
                    is_new && !is_slow_receiver && usize::from(domain_count) <= max_domain_count;
                let is_eligible = (!is_only_slow || is_improvement) && (is_recoverable || !successor_ids.contains(&node.id))
                    && (is_holder_gone || !node.is_exhausted)
                    // An optional move uses neither a shared failure domain nor a reserve.
                    && (is_lost || !is_new || (domain_count == 0 && !node.is_full));
                is_eligible.then(|| {
                    let factor = if node.is_full { FULL_NODE_BACKLOG_FACTOR } else { 1.0 };
                    let backlog = factor * f64::from(node.incoming_count + 1) / node.weight;
                    let (is_slow, load) =
                        (slow_ids.contains(&node.id), node.compute_load(cohort, 1));
                    let needs_space = is_new || node.is_full;
                    (node.is_exhausted, domain_count, is_slow_receiver, needs_space, is_slow, backlog, load)
                })
            });
            if let Some(receiver_index) = receiver {
                self.move_slot(position, receiver_index);
            }
        }
    }

    /// Moves slots off draining nodes and out of failure domains that they share within a group.
    fn evacuate_slots(&mut self) {
        let move_limit = self.move_limit;
        for group_index in 0..self.state.map.placement_groups.len() {
            let slots = &self.get_group(group_index).slots;
            let holders: Vec<_> =
                slots.iter().map(|slot| self.layout.get_node(slot.holder)).collect();
            let is_misplaced = |holder: &LayoutNode| {
                holder.membership == Membership::Draining
                    || holders.iter().filter(|other| other.domain == holder.domain).count() > 1
            };
            let slot_indexes: Vec<_> = (0..holders.len())
                .filter(|index| is_misplaced(holders[*index]))
                .filter(|index| holders[*index].outgoing_count < move_limit)
                .collect();
            let cohort = self.get_cohort(group_index);
            for slot_index in slot_indexes {
                if !self.is_stable(group_index) {
                    break;
                }
                let position = (group_index, slot_index);
                let receiver = self.choose_receiver(position, |node, domain_count| {
                    (domain_count == 0 && !node.is_full && node.incoming_count < move_limit)
                        .then(|| node.compute_load(cohort, 1))
                });
                if let Some(receiver_index) = receiver {
                    self.move_slot(position, receiver_index);
                }
            }
        }
    }

    fn is_balanced(&self) -> bool {
        (0..self.layout.cohort_count).all(|cohort| {
            let nodes = || self.layout.nodes.iter().filter(|node| node.can_receive());
            let max_load = nodes().map(|node| node.compute_load(cohort, 0)).fold(0.0, f64::max);
            nodes().all(|node| max_load <= node.compute_load(cohort, 1) * BALANCE_TOLERANCE)
        })
    }

    /// Balances each cohort by itself, so that old data spreads onto new nodes like new data.
    fn rebalance_cohorts(&mut self) {
        let mut positions = self.list_slots(|_| true);
        positions.shuffle(self.random);
        let mut samples = vec![vec![Vec::new(); self.layout.nodes.len()]; self.layout.cohort_count];
        for position in positions {
            let holder_index = self.layout.get_index(self.get_holder(position).id);
            let sample = &mut samples[self.get_cohort(position.0)][holder_index];
            if sample.len() < SAMPLED_SLOTS_PER_DONOR {
                sample.push(position);
            }
        }
        for (cohort, samples) in samples.iter().enumerate() {
            let mut is_domain_saturated = vec![false; self.layout.domain_count];
            while let Some(receiver_index) = self.find_lightest_node(cohort, &is_domain_saturated) {
                match self.find_donated_slot(cohort, receiver_index, samples) {
                    Some(position) => self.move_slot(position, receiver_index),
                    None => is_domain_saturated[self.layout.nodes[receiver_index].domain] = true,
                }
            }
        }
    }

    fn find_lightest_node(&self, cohort: usize, is_domain_saturated: &[bool]) -> Option<usize> {
        (self.layout.nodes.iter().enumerate())
            .filter(|(_, node)| node.can_receive() && !node.is_full)
            .filter(|(_, node)| node.incoming_count < self.move_limit)
            .filter(|(_, node)| !is_domain_saturated[node.domain])
            .min_by(|(_, a), (_, b)| {
                a.compute_load(cohort, 1).total_cmp(&b.compute_load(cohort, 1))
            })
            .map(|(index, _)| index)
    }

    /// Searches the most loaded nodes for a slot that the receiver can take.
    fn find_donated_slot(
        &self,
        cohort: usize,
        receiver_index: usize,
        samples: &[Vec<SlotPosition>],
    ) -> Option<SlotPosition> {
        let receiver = &self.layout.nodes[receiver_index];
        let min_load = receiver.compute_load(cohort, 1) * BALANCE_TOLERANCE;
        let mut donors: Vec<_> = (self.layout.nodes.iter().enumerate())
            .filter(|(_, node)| node.can_receive() && node.outgoing_count < self.move_limit)
            .map(|(index, node)| (node.compute_load(cohort, 0), index))
            .filter(|(load, _)| *load > min_load)
            .collect();
        donors.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut positions = donors.iter().flat_map(|(_, index)| &samples[*index]).copied();
        positions.find(|position| {
            self.count_in_domain(*position, receiver.domain) == 0 && self.is_stable(position.0)
        })
    }
}
