//! Placement at the scale of a farm.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use stripefold_protocol::controller::{Administer, SlotAssignment};
use stripefold_protocol::{ClusterMap, Membership, NodeId, NodeKind, Settings, encode};
use stripefold_raft::{GroupMembers, GroupStore, MAX_COMMAND_LENGTH, StateMachine};

use super::*;
use crate::member::founding::create_map;
use crate::messages::{LeaderReport, NodeDescription};
use crate::state::{ClusterState, ControllerMachine};

fn describe_node(kind: NodeKind, number: u64, domain_count: u64) -> NodeDescription {
    NodeDescription {
        // Real ids are random, so they take up to 10 encoded bytes.
        id: NodeId(1 << 63 | number),
        kind,
        name: format!("node-{number}"),
        address: format!("node-{number}:7000").into(),
        failure_domain: format!("rack-{}", number % domain_count),
    }
}

struct Farm {
    state: ClusterState,
    domain_count: u64,
    random: Random,
    unfit_receivers: moves::UnfitReceivers,
}

impl Farm {
    fn new(node_count: u64, domain_count: u64) -> Self {
        let random = Random::seed_from_u64(node_count);
        let mut farm = Self {
            state: ClusterState::default(),
            domain_count,
            random,
            unfit_receivers: Default::default(),
        };
        farm.add_nodes(node_count, 12 << 40);
        farm.plan(0);
        farm
    }

    fn add_nodes(&mut self, node_count: u64, capacity_bytes: u64) {
        for _ in 0..node_count {
            let number = self.state.map.nodes.len() as u64;
            let description = describe_node(NodeKind::Storage, number, self.domain_count);
            assert_eq!(nodes::admit_node(&mut self.state, &description), Ok(None));
            self.state.node_records.entry(description.id).or_default().capacity_bytes =
                capacity_bytes;
        }
    }

    fn get_id(&self, number: usize) -> NodeId {
        *self.state.map.nodes.keys().nth(number).unwrap()
    }

    fn plan(&mut self, move_limit: u32) {
        moves::plan_moves(&mut self.state, move_limit, &self.unfit_receivers, &mut self.random);
        cohorts::create_groups(
            &mut self.state,
            &Settings::default(),
            Duration::MAX,
            &mut self.random,
        );
    }

    fn list_incomplete_slots(&self) -> Vec<(NodeId, SlotAssignment)> {
        let mut assignments = Vec::new();
        for group in &self.state.map.placement_groups {
            for (slot, entry) in (0..).zip(&group.slots).filter(|(_, entry)| !entry.is_complete) {
                assignments.push((
                    entry.holder,
                    SlotAssignment { group: group.id, slot, group_epoch: group.epoch },
                ));
            }
        }
        assignments
    }

    /// Plans and completes moves until there are none. Returns their number.
    fn converge(&mut self, move_limit: u32) -> usize {
        let mut move_count = 0;
        for _ in 0..200 {
            self.plan(move_limit);
            let assignments = self.list_incomplete_slots();
            if assignments.is_empty() {
                return move_count;
            }
            move_count += assignments.len();
            for (node, assignment) in assignments {
                slots::complete_slot(&mut self.state, node, &assignment);
            }
        }
        panic!("slots are still moving after {move_count} moves");
    }

    fn count_slots(&self) -> usize {
        self.state.map.placement_groups.iter().map(|group| group.slots.len()).sum()
    }

    fn check_domains(&self) {
        let map = &self.state.map;
        for group in &map.placement_groups {
            let domains = group.slots.iter().map(|slot| &map.nodes[&slot.holder].failure_domain);
            assert_eq!(domains.collect::<BTreeSet<_>>().len(), group.code.get_width());
        }
    }

    /// Checks that the slots per byte of capacity differ by at most `max_ratio` between members.
    fn check_balance(&self, max_ratio: f64) {
        self.check_domains();
        let counts = self.state.count_assignments();
        let members =
            self.state.map.nodes.values().filter(|node| node.membership == Membership::In);
        let mut loads: Vec<f64> = members
            .map(|node| {
                f64::from(counts[&node.id])
                    / self.state.get_node_record(node.id).capacity_bytes as f64
            })
            .collect();
        loads.sort_by(f64::total_cmp);
        let ratio = loads[loads.len() - 1] / loads[0];
        assert!(ratio <= max_ratio, "load ratio is {ratio}");
    }
}

#[test]
fn the_first_layout_is_balanced_and_needs_no_move() {
    let cases =
        [(8, 8, 32, "4+2"), (47, 47, 369, "4+2"), (48, 12, 210, "8+3"), (60, 6, 600, "3+3")];
    let farm_cases = [(400, 20, 14_546, "8+3"), (1000, 1000, 36_364, "8+3")];
    for (node_count, domain_count, group_count, code) in cases.into_iter().chain(farm_cases) {
        let mut farm = Farm::new(node_count, domain_count);
        assert_eq!(farm.state.map.placement_groups.len(), group_count);
        assert_eq!(cohorts::get_current_code(&farm.state).unwrap().to_string(), code);
        farm.check_balance(if node_count < 400 { 1.1 } else { 1.01 });
        assert!(farm.converge(4) <= 1, "{node_count} nodes");
    }
}

#[test]
fn two_failure_domains_get_no_groups() {
    assert_eq!(Farm::new(10, 2).state.map.placement_groups.len(), 0);
}

#[test]
fn slots_follow_capacity() {
    let mut farm = Farm::new(0, 20);
    farm.add_nodes(100, 6 << 40);
    farm.add_nodes(100, 18 << 40);
    farm.plan(0);
    farm.check_balance(1.03);
}

#[test]
fn a_rebuild_spreads_over_most_nodes() {
    for (node_count, domain_count) in [(400, 20), (1000, 50)] {
        let mut farm = Farm::new(node_count, domain_count);
        let failed_node = farm.get_id(7);
        // An empty replacement must not become the only receiver.
        farm.add_nodes(1, 12 << 40);
        nodes::mark_out(&mut farm.state, failed_node);
        farm.plan(4);
        farm.check_domains();
        let (mut received_counts, mut read_counts) = (BTreeMap::new(), BTreeMap::new());
        for (node, assignment) in farm.list_incomplete_slots() {
            *received_counts.entry(node).or_insert(0) += 1;
            let group = farm.state.map.get_placement_group(assignment.group).unwrap();
            assert_eq!(group.slots[usize::from(assignment.slot)].previous_holders, [failed_node]);
            for slot in group.slots.iter().filter(|slot| slot.is_complete) {
                *read_counts.entry(slot.holder).or_insert(0) += 1;
            }
        }
        assert!(received_counts.len() >= 380, "{} receivers", received_counts.len());
        assert!(received_counts.values().all(|count| *count <= 2));
        assert!(read_counts.len() as u64 >= node_count * 9 / 10, "{} sources", read_counts.len());
        let max_read_count = *read_counts.values().max().unwrap();
        assert!(max_read_count <= 16, "a source is in {max_read_count} of 400 groups");
    }
}

#[test]
fn added_nodes_get_their_share_with_little_surplus_movement() {
    let mut farm = Farm::new(400, 20);
    farm.add_nodes(20, 12 << 40);
    farm.plan(4);
    let assignments = farm.list_incomplete_slots();
    let groups: BTreeSet<_> = assignments.iter().map(|(_, assignment)| assignment.group).collect();
    assert_eq!((assignments.len(), groups.len()), (20 * 4, 20 * 4));

    let move_count = farm.converge(64);
    farm.check_balance(1.04);
    assert!(move_count <= farm.count_slots() * 20 / 420, "{move_count} moves");
}

#[test]
fn growth_to_48_nodes_makes_the_old_groups_read_only_and_spreads_them() {
    let mut farm = Farm::new(24, 24);
    let old_group_count = farm.state.map.placement_groups.len();
    farm.add_nodes(24, 12 << 40);
    farm.converge(4);
    let (old_groups, new_groups) = farm.state.map.placement_groups.split_at(old_group_count);
    assert!(old_groups.iter().all(|group| !group.is_writable));
    assert!(new_groups.iter().all(|group| group.is_writable && group.slots.len() == 11));
    let holders = old_groups.iter().flat_map(|group| &group.slots).map(|slot| slot.holder);
    assert_eq!(holders.collect::<BTreeSet<_>>().len(), 48);
    farm.check_balance(1.1);
}

#[test]
fn a_lost_failure_domain_is_rebuilt_in_shared_domains_until_it_returns() {
    let mut farm = Farm::new(18, 6);
    [0, 6, 12]
        .map(|number| farm.get_id(number))
        .into_iter()
        .for_each(|id| nodes::mark_out(&mut farm.state, id));
    farm.converge(4);
    let is_up = |id| farm.state.is_up(id);
    assert!(
        (0..farm.state.map.placement_groups.len())
            .all(|index| farm.state.count_lost_slots(index, is_up) == 0)
    );
    for number in [0, 6, 12] {
        nodes::admit_node(&mut farm.state, &describe_node(NodeKind::Storage, number, 6)).unwrap();
    }
    farm.converge(4);
    farm.check_balance(1.1);
}

#[test]
fn a_completion_counts_only_for_the_current_assignment() {
    let mut farm = Farm::new(8, 8);
    let failed_node = farm.get_id(0);
    nodes::mark_out(&mut farm.state, failed_node);
    farm.plan(0);
    let (node, assignment) = farm.list_incomplete_slots()[0];
    slots::complete_slot(&mut farm.state, failed_node, &assignment);
    slots::mark_rolled_back(&mut farm.state, node);
    slots::complete_slot(&mut farm.state, node, &assignment);
    let current = SlotAssignment { group_epoch: assignment.group_epoch + 1, ..assignment };
    assert_eq!(slots::check_assignment(&farm.state, node, &current), Some(false));
    slots::complete_slot(&mut farm.state, node, &current);
    assert_eq!(slots::check_assignment(&farm.state, node, &current), Some(true));
}

#[test]
fn no_node_is_a_source_of_two_slots_under_random_membership_changes() {
    let mut farm = Farm::new(10, 8);
    for _ in 0..3000 {
        let number = farm.random.random_range(0..10);
        let id = farm.get_id(number);
        match farm.random.random_range(0..8) {
            0 => nodes::mark_out(&mut farm.state, id),
            1 => slots::mark_rolled_back(&mut farm.state, id),
            2 => drop(administration::administer(
                &mut farm.state,
                &Settings::default(),
                &Administer::DrainNode(id),
                Default::default(),
                |_, _| true,
            )),
            3 => drop(administration::administer(
                &mut farm.state,
                &Settings::default(),
                &Administer::ResumeNode(id),
                Default::default(),
                |_, _| true,
            )),
            4 | 5 => drop(nodes::admit_node(
                &mut farm.state,
                &describe_node(NodeKind::Storage, number as u64, 8),
            )),
            _ => (farm.list_incomplete_slots().iter())
                .for_each(|(_, assignment)| slots::complete_slot(&mut farm.state, id, assignment)),
        }
        farm.plan(4);
        for group in &farm.state.map.placement_groups {
            let sources = group
                .slots
                .iter()
                .flat_map(|slot| slot.previous_holders.iter().chain([&slot.holder]));
            assert_eq!(
                sources.clone().collect::<BTreeSet<_>>().len(),
                sources.count(),
                "{group:?}"
            );
        }
    }
}

#[test]
fn a_large_state_replicates_reloads_and_reaches_watchers_as_deltas() {
    let mut farm = Farm::new(1000, 50);
    let mut store = GroupStore::new_in_memory();
    let mut machine = ControllerMachine::load(Default::default(), 0, &store).unwrap();
    let mut watched_map = ClusterMap::default();
    let mut update_lengths = Vec::new();
    for _ in 0..2 {
        for change in machine.state.compute_changes(&farm.state) {
            let command = encode(&change);
            assert!(command.len() <= MAX_COMMAND_LENGTH);
            assert_eq!(machine.apply(0, &command.clone().into(), &mut store), Ok(true));
            assert_eq!(machine.apply(0, &command.clone().into(), &mut store), Ok(false));
        }
        assert!(
            ControllerMachine::load(Default::default(), 0, &store).unwrap().state == machine.state
        );
        let update = machine.state.map.create_update(watched_map.version);
        update_lengths.push(encode(&update).len());
        watched_map.apply_update(update);
        assert!(watched_map == machine.state.map);

        farm.state = ClusterState::clone(&machine.state);
        let failed_node = farm.get_id(0);
        nodes::mark_out(&mut farm.state, failed_node);
        farm.plan(0);
    }
    assert!(update_lengths[0] < 6 << 20 && update_lengths[1] < 70 << 10, "{update_lengths:?}");
}

#[test]
fn replicas_and_leaders_spread_over_a_growing_metadata_tier() {
    let settings = Settings { shard_count: Some(256), ..Settings::default() };
    let describe = |number| describe_node(NodeKind::Metadata, number, 8);
    let map = create_map((0..5).map(describe).collect(), &settings, 1).unwrap();
    let mut state = ClusterState { map, ..ClusterState::default() };
    for number in 5..64 {
        nodes::admit_node(&mut state, &describe(number)).unwrap();
    }
    let is_converged = (0..2000).any(|_| {
        let old_groups = state.map.raft_groups.clone();
        let reports = replicas::iterate_group_ids(&state.map).map(|group| {
            let voters = state.map.list_target_replicas(group).into_iter().collect();
            let members = GroupMembers { voters, learners: BTreeSet::new() };
            (
                group,
                LeaderReport {
                    group,
                    leader: state.map.get_replicas(group)[0],
                    term: 1,
                    members,
                    is_fully_replicated: true,
                    divergent_nodes: Vec::new(),
                    is_disputed: false,
                    needs_repair: false,
                },
            )
        });
        let reports = reports.collect();
        replicas::plan_replicas(&mut state.map, &settings, &reports, &BTreeSet::new());
        state.map.raft_groups == old_groups
    });
    assert!(is_converged);
    let counts = state.count_assignments();
    assert!(
        counts.len() == 64 && counts.values().all(|count| (19..=21).contains(count)),
        "{counts:?}"
    );
    let mut leader_counts = BTreeMap::new();
    for replicas in &state.map.raft_groups[1..] {
        let domains: BTreeSet<_> =
            replicas.iter().map(|id| &state.map.nodes[id].failure_domain).collect();
        assert_eq!((replicas.len(), domains.len()), (5, 5));
        *leader_counts.entry(replicas[0]).or_insert(0) += 1;
    }
    assert!(leader_counts.values().all(|count| *count == 4), "{leader_counts:?}");
}

/// The fifth replica can be a learner, so that two failed nodes are half of the voters.
#[test]
fn removal_needs_a_leader_report_if_two_of_five_replicas_have_failed() {
    let nodes = (0..5).map(|number| describe_node(NodeKind::Metadata, number, 5));
    let map = create_map(nodes.collect(), &Settings::default(), 1).unwrap();
    let state = ClusterState { map, ..ClusterState::default() };
    let ids = &state.map.raft_groups[1];
    for failed_count in [1, 2] {
        let is_live = |id| ids[failed_count..].contains(&id);
        let result = administration::check_voter_quorum(&state, ids[0], &BTreeMap::new(), is_live);
        assert_eq!(result.is_ok(), failed_count == 1, "{result:?}");
    }
}

#[test]
fn the_shards_of_one_founding_leader_have_the_same_followers() {
    for node_count in [6, 10, 20, 24, 64] {
        let nodes = (0..node_count).map(|number| describe_node(NodeKind::Metadata, number, 64));
        let map = create_map(nodes.collect(), &Settings::default(), 1).unwrap();
        let mut peers = BTreeMap::<_, Vec<BTreeSet<_>>>::new();
        for replicas in &map.raft_groups[1..] {
            peers.entry(replicas[0]).or_default().push(replicas.iter().collect());
        }
        assert!(peers.values().all(|sets| sets.len() == 2 && sets[0] == sets[1]), "{peers:?}");
    }
}

#[test]
fn the_default_code_keeps_the_failures_that_writes_tolerate() {
    for (domain_count, expected) in [(4, "2+2"), (5, "3+2"), (6, "3+3")] {
        let mut farm = Farm::new(47, domain_count);
        farm.add_nodes(1, 12 << 40);
        farm.converge(4);
        assert_eq!(farm.state.map.get_writable_code().unwrap().to_string(), expected);
    }
}

#[test]
fn a_narrowed_wide_code_of_an_earlier_release_is_replaced() {
    for (domain_count, old_code, expected) in [(4, "1+3", "2+2"), (5, "2+3", "3+2")] {
        let mut farm = Farm::new(0, domain_count);
        farm.add_nodes(48, 12 << 40);
        let settings = Settings { erasure_code: old_code.parse().ok(), ..Settings::default() };
        cohorts::create_groups(&mut farm.state, &settings, Duration::MAX, &mut farm.random);
        assert_eq!(farm.state.map.get_writable_code().unwrap().to_string(), old_code);
        (0..2).for_each(|_| farm.plan(0));
        for group in &farm.state.map.placement_groups {
            assert_eq!(group.is_writable, group.code.to_string() == expected);
        }
    }
}

#[test]
fn lost_slots_leave_an_exhausted_receiver_for_shared_domains() {
    let mut farm = Farm::new(12, 6);
    let (failed_node, sibling) = (farm.get_id(0), farm.get_id(6));
    nodes::mark_out(&mut farm.state, failed_node);
    farm.plan(4);
    assert!(farm.list_incomplete_slots().iter().all(|(holder, _)| *holder == sibling));
    farm.unfit_receivers.exhausted_ids.insert(sibling);
    farm.plan(4);
    assert!(farm.list_incomplete_slots().iter().all(|(holder, _)| *holder != sibling));
    farm.converge(4);
    assert!(!farm.state.count_assignments().contains_key(&failed_node));
    farm.add_nodes(1, 12 << 40);
    farm.converge(4);
    farm.check_domains();
}

#[test]
fn a_drain_without_space_is_reported_and_continues_on_an_added_node() {
    let mut farm = Farm::new(12, 6);
    let (drained_node, sibling) = (farm.get_id(0), farm.get_id(6));
    let count_warnings = |farm: &Farm| {
        obstacles::describe_stalled_drains(&farm.state, &farm.unfit_receivers.exhausted_ids).len()
    };
    farm.state.edit_node(drained_node).unwrap().membership = Membership::Draining;
    farm.plan(4);
    assert_eq!(count_warnings(&farm), 0);
    farm.unfit_receivers.exhausted_ids.insert(sibling);
    farm.plan(4);
    farm.check_domains();
    assert_eq!(count_warnings(&farm), 1);
    farm.add_nodes(1, 12 << 40);
    farm.plan(4);
    assert_eq!(count_warnings(&farm), 0);
    assert!(farm.list_incomplete_slots().iter().all(|(holder, _)| *holder != sibling));
    farm.converge(4);
    assert!(!farm.state.count_assignments().contains_key(&drained_node));
}

#[test]
fn lost_slots_spread_over_nodes_that_are_nearly_full() {
    let mut farm = Farm::new(100, 100);
    for number in 6..100 {
        farm.state.edit_node(farm.get_id(number)).unwrap().used_percent = 96;
    }
    let failed_node = farm.get_id(0);
    nodes::mark_out(&mut farm.state, failed_node);
    farm.plan(4);
    let counts = moves::count_replacement_slots(&farm.state);
    assert!(counts[&farm.get_id(1)] > 1 && counts.values().all(|count| *count <= 3), "{counts:?}");
}

#[test]
fn a_slot_leaves_at_most_two_slow_receivers() {
    let mut farm = Farm::new(20, 20);
    let failed_node = farm.get_id(0);
    nodes::mark_out(&mut farm.state, failed_node);
    farm.plan(4);
    let SlotAssignment { group, slot, .. } = farm.list_incomplete_slots()[0].1;
    let get_slot = |farm: &Farm| {
        farm.state.map.placement_groups[group.0 as usize].slots[slot as usize].clone()
    };
    let mut holders = Vec::new();
    for _ in 0..4 {
        holders.push(get_slot(&farm).holder);
        farm.unfit_receivers.slow_ids = BTreeSet::from([get_slot(&farm).holder]);
        farm.plan(4);
        farm.check_domains();
    }
    let slot = get_slot(&farm);
    assert_eq!(slot.previous_holders, [holders[1], holders[0], failed_node]);
    assert!(!slot.is_complete && slot.holder == holders[2] && slot.holder == holders[3]);
}

#[test]
fn a_slow_receiver_keeps_the_slots_that_others_could_hold_only_in_a_shared_domain() {
    let mut farm = Farm::new(12, 6);
    let (failed_node, sibling) = (farm.get_id(0), farm.get_id(6));
    nodes::mark_out(&mut farm.state, failed_node);
    farm.plan(4);
    let slots = farm.list_incomplete_slots();
    farm.unfit_receivers.slow_ids.insert(sibling);
    farm.plan(4);
    assert!(slots[0].0 == sibling && farm.list_incomplete_slots() == slots);
}
