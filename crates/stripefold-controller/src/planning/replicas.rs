//! Placement of Raft replicas and preferred leaders.
//!
//! A replica moves in three steps: the map lists the new one and marks the old one as leaving, the
//! group's leader changes the membership, and the map drops the old one when the leader reports that.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use stripefold_protocol::{
    ClusterMap, Error, Membership, Node, NodeId, NodeKind, RaftGroupId, Result, Settings,
};

use crate::messages::LeaderReport;

pub const SHARDS_PER_NODE: usize = 2;
pub const SMALL_REPLICA_COUNT: usize = 3;
const LARGE_REPLICA_COUNT: usize = 5;
/// Snapshots that are sent at a time for drains and balance. Replacements have no limit.
const MAX_OPTIONAL_MOVE_COUNT: usize = 4;

pub fn get_min_replica_count(settings: &Settings) -> usize {
    settings.metadata_replica_count.map_or(SMALL_REPLICA_COUNT, usize::from)
}

/// The live nodes that must remain after a drain, so that no group tolerates fewer failures.
pub fn count_required_nodes(map: &ClusterMap, settings: &Settings) -> usize {
    let is_large = |group| map.list_target_replicas(group).len() >= LARGE_REPLICA_COUNT;
    match settings.metadata_replica_count {
        None if iterate_group_ids(map).any(is_large) => LARGE_REPLICA_COUNT,
        _ => get_min_replica_count(settings),
    }
}

pub fn iterate_group_ids(map: &ClusterMap) -> impl Iterator<Item = RaftGroupId> + use<> {
    (0..map.raft_groups.len() as u32).map(RaftGroupId)
}

/// Appends Raft groups until there are `group_count`. Their first replicas found them.
pub fn add_groups(map: &mut ClusterMap, settings: &Settings, group_count: usize) -> Result<()> {
    let mut planner = Planner::new(map, settings);
    let replica_count = planner.choose_replica_count(0);
    for index in planner.map.raft_groups.len()..group_count {
        let group = RaftGroupId(index as u32);
        planner.map.raft_groups.push(Vec::new());
        while planner.map.get_replicas(group).len() < replica_count
            && let Some(node) = planner
                .choose_receiver(group, None)
                .or_else(|| planner.choose_absent_founder(group))
        {
            planner.add_replica(group, node);
        }
        if planner.map.get_replicas(group).is_empty() {
            return Err(Error::Unavailable("no metadata node can receive a replica".into()));
        }
    }
    planner.balance_leaders();
    Ok(())
}

/// `reports` holds the current leaders' reports. Slow nodes lead only groups that no other node can.
/// `starved_ids` are slow too, but keep their shards until enough replicas have left them.
pub fn plan_replicas(
    map: &mut ClusterMap,
    settings: &Settings,
    reports: &BTreeMap<RaftGroupId, LeaderReport>,
    starved_ids: &BTreeSet<NodeId>,
) {
    let plan = &mut map.replica_plan;
    while reports.contains_key(&RaftGroupId(plan.founded_group_count))
        && (plan.founded_group_count as usize) < map.raft_groups.len()
    {
        plan.founded_group_count += 1;
    }
    let founded_groups = (0..plan.founded_group_count).map(RaftGroupId);
    map.shard_count = map.shard_count.max(plan.founded_group_count.saturating_sub(1) as u16);

    let mut planner = Planner::new(map, settings);
    planner.slow_ids.extend(starved_ids);
    let mut stable_groups = Vec::new();
    for group in founded_groups {
        let targets: BTreeSet<_> = planner.map.list_target_replicas(group).into_iter().collect();
        let report = reports.get(&group);
        // A successor that Raft has already elected needs no further transfer.
        if let Some(LeaderReport { leader, .. }) = report
            && !planner.can_lead(planner.map.get_replicas(group)[0])
            && planner.list_leader_candidates(group).any(|node| node == *leader)
        {
            planner.prefer_leader(group, *leader);
        }
        let report = report.filter(|report| report.members.voters == targets);
        if report.is_some_and(|report| report.members.learners.is_empty()) {
            planner.drop_leaving_replicas(group);
        }
        planner.replace_lost_replicas(group);
        if report.is_some_and(|report| report.is_fully_replicated)
            && planner.map.get_replicas(group).len() == targets.len()
        {
            stable_groups.push(group);
        }
    }
    let founded_count = planner.map.replica_plan.founded_group_count as usize;
    let mut move_count = founded_count - stable_groups.len();
    for group in stable_groups {
        if move_count < MAX_OPTIONAL_MOVE_COUNT && planner.improve_group(group) {
            move_count += 1;
        }
    }
    planner.balance_leaders();
}

struct Planner<'a> {
    map: &'a mut ClusterMap,
    settings: &'a Settings,
    nodes: BTreeMap<NodeId, Arc<Node>>,
    /// Leaving replicas are not counted.
    replica_counts: BTreeMap<NodeId, usize>,
    /// Each group should have a majority without these, or its commits wait for one of them.
    slow_ids: BTreeSet<NodeId>,
}

impl<'a> Planner<'a> {
    fn new(map: &'a mut ClusterMap, settings: &'a Settings) -> Self {
        let nodes = map.nodes.values().filter(|node| node.kind == NodeKind::Metadata);
        let nodes: BTreeMap<_, _> = nodes.map(|node| (node.id, node.clone())).collect();
        let mut replica_counts: BTreeMap<_, _> = nodes.keys().map(|id| (*id, 0)).collect();
        for node in iterate_group_ids(map).flat_map(|group| map.list_target_replicas(group)) {
            *replica_counts.entry(node).or_default() += 1;
        }
        let slow_ids = map.policy.slow_nodes.clone();
        Self { map, settings, nodes, replica_counts, slow_ids }
    }

    fn can_receive(&self, id: NodeId) -> bool {
        self.nodes[&id].is_up && self.nodes[&id].membership == Membership::In
    }

    fn can_lead(&self, id: NodeId) -> bool {
        self.can_receive(id) && !self.map.policy.slow_nodes.contains(&id)
    }

    fn is_gone(&self, id: NodeId) -> bool {
        matches!(self.nodes[&id].membership, Membership::Out | Membership::Removed)
    }

    /// A group of five does not shrink because a node is out or draining, only after a removal.
    fn choose_replica_count(&self, current_count: usize) -> usize {
        let is_counted = |node: &&Arc<Node>| {
            node.membership == Membership::In
                || (node.membership != Membership::Removed && current_count >= LARGE_REPLICA_COUNT)
        };
        let is_large = self.nodes.values().filter(is_counted).count() >= LARGE_REPLICA_COUNT;
        match self.settings.metadata_replica_count {
            None if is_large => LARGE_REPLICA_COUNT,
            _ => get_min_replica_count(self.settings),
        }
    }

    /// Counts the group's replicas in the failure domain of `node`, other than `excluded`.
    fn count_in_domain(&self, targets: &[NodeId], node: NodeId, excluded: Option<NodeId>) -> usize {
        let domain = &self.nodes[&node].failure_domain;
        (targets.iter())
            .filter(|other| {
                Some(**other) != excluded && self.nodes[other].failure_domain == *domain
            })
            .count()
    }

    /// Ties go to the lowest id, so the groups that one node leads tend to have the same followers,
    /// and their entries share requests (journal/scale.md).
    fn choose_receiver(&self, group: RaftGroupId, replaced: Option<NodeId>) -> Option<NodeId> {
        let targets = self.map.list_target_replicas(group);
        (self.nodes.keys().copied())
            .filter(|node| self.can_receive(*node) && !targets.contains(node))
            .min_by_key(|node| {
                let domain_count = self.count_in_domain(&targets, *node, replaced);
                (domain_count, self.slow_ids.contains(node), self.replica_counts[node])
            })
    }

    /// A group with fewer founders than replicas would not survive the loss of one of them.
    fn choose_absent_founder(&self, group: RaftGroupId) -> Option<NodeId> {
        let founders = self.map.get_replicas(group);
        let controller_replicas = self.map.list_target_replicas(RaftGroupId::CONTROLLER);
        controller_replicas.into_iter().find(|node| !founders.contains(node))
    }

    fn add_replica(&mut self, group: RaftGroupId, node: NodeId) {
        *self.replica_counts.entry(node).or_default() += 1;
        if !self.map.replica_plan.leaving_replicas.remove(&(group, node)) {
            self.map.raft_groups[group.0 as usize].push(node);
        }
    }

    fn mark_leaving(&mut self, group: RaftGroupId, node: NodeId) {
        *self.replica_counts.entry(node).or_default() -= 1;
        self.map.replica_plan.leaving_replicas.insert((group, node));
        let replicas = &mut self.map.raft_groups[group.0 as usize];
        replicas.retain(|replica| *replica != node);
        replicas.push(node);
    }

    fn drop_leaving_replicas(&mut self, group: RaftGroupId) {
        let leaving_replicas = &mut self.map.replica_plan.leaving_replicas;
        self.map.raft_groups[group.0 as usize]
            .retain(|node| !leaving_replicas.remove(&(group, *node)));
    }

    fn replace_lost_replicas(&mut self, group: RaftGroupId) {
        let targets = self.map.list_target_replicas(group);
        let mut excess_count =
            targets.len().saturating_sub(self.choose_replica_count(targets.len()));
        for node in targets {
            if !self.is_gone(node) {
                continue;
            }
            if excess_count > 0 {
                excess_count -= 1;
                self.mark_leaving(group, node);
            } else if let Some(receiver) = self.choose_receiver(group, Some(node)) {
                self.add_replica(group, receiver);
                self.mark_leaving(group, node);
            }
        }
    }

    /// Starts one change of the replica count, a drain, or a move that improves the spread or
    /// the quorum.
    fn improve_group(&mut self, group: RaftGroupId) -> bool {
        let targets = self.map.list_target_replicas(group);
        let slow_count = targets.iter().filter(|node| self.slow_ids.contains(node)).count();
        let rank = |node: NodeId, excluded: NodeId| {
            let is_draining = self.nodes[&node].membership == Membership::Draining;
            let added_count = usize::from(node != excluded);
            let domain_count = self.count_in_domain(&targets, node, Some(excluded));
            let is_too_slow = self.slow_ids.contains(&node)
                && (node != excluded || 2 * slow_count >= targets.len());
            (is_draining, domain_count, is_too_slow, self.replica_counts[&node] + added_count)
        };
        let Some(donor) = targets.iter().copied().max_by_key(|node| rank(*node, *node)) else {
            return false;
        };
        let replica_count = self.choose_replica_count(targets.len());
        let (receiver, donor) = match targets.len().cmp(&replica_count) {
            Ordering::Less => (self.choose_receiver(group, None), None),
            Ordering::Greater => (None, Some(donor)),
            Ordering::Equal => {
                let moves = targets.iter().filter_map(|donor| {
                    let receiver = self.choose_receiver(group, Some(*donor))?;
                    (rank(receiver, *donor) < rank(*donor, *donor)).then_some((receiver, *donor))
                });
                moves.max_by_key(|(_, donor)| rank(*donor, *donor)).unzip()
            }
        };
        receiver.into_iter().for_each(|node| self.add_replica(group, node));
        donor.into_iter().for_each(|node| self.mark_leaving(group, node));
        receiver.is_some() || donor.is_some()
    }

    fn list_leader_candidates(&self, group: RaftGroupId) -> impl Iterator<Item = NodeId> {
        self.map.list_target_replicas(group).into_iter().filter(|node| self.can_lead(*node))
    }

    fn prefer_leader(&mut self, group: RaftGroupId, leader: NodeId) {
        self.map.raft_groups[group.0 as usize].sort_by_key(|node| *node != leader);
    }

    /// Each chain lowers the sum of the squared leader counts, so the plan cannot oscillate. The
    /// controller group does little work and is not counted.
    fn balance_leaders(&mut self) {
        let mut led_groups: BTreeMap<_, _> =
            self.nodes.keys().map(|id| (*id, Vec::new())).collect();
        for group in iterate_group_ids(self.map).skip(1) {
            let mut leader = self.map.get_replicas(group)[0];
            if !self.can_lead(leader) {
                let candidates = self.list_leader_candidates(group);
                leader = candidates.min_by_key(|node| led_groups[node].len()).unwrap_or(leader);
                self.prefer_leader(group, leader);
            }
            led_groups.entry(leader).or_default().push(group);
        }
        let mut donors: Vec<_> = self.nodes.keys().copied().collect();
        loop {
            donors.sort_by_key(|node| Reverse(led_groups[node].len()));
            let find_chain = |donor: &NodeId| self.find_transfer_chain(*donor, &led_groups);
            let Some(chain) = donors.iter().find_map(find_chain) else { return };
            for (group, old_leader, leader) in chain {
                led_groups.entry(old_leader).or_default().retain(|other| *other != group);
                led_groups.entry(leader).or_default().push(group);
                self.prefer_leader(group, leader);
            }
        }
    }

    /// Finds the shortest chain of transfers (group, from, to) that takes one group from `donor` and
    /// gives one to a node that leads at least two fewer. Those two nodes need share no group.
    fn find_transfer_chain(
        &self,
        donor: NodeId,
        led_groups: &BTreeMap<NodeId, Vec<RaftGroupId>>,
    ) -> Option<Vec<(RaftGroupId, NodeId, NodeId)>> {
        let is_receiver = |node: NodeId| {
            self.can_lead(node) && led_groups[&node].len() + 1 < led_groups[&donor].len()
        };
        if !self.nodes.keys().any(|node| is_receiver(*node)) {
            return None;
        }
        let mut visited_nodes = BTreeSet::from([donor]);
        let mut queue = VecDeque::from([(donor, Vec::new())]);
        while let Some((node, chain)) = queue.pop_front() {
            if is_receiver(node) {
                return Some(chain);
            }
            for group in &led_groups[&node] {
                for next in
                    self.list_leader_candidates(*group).filter(|next| visited_nodes.insert(*next))
                {
                    queue.push_back((next, [&chain[..], &[(*group, node, next)]].concat()));
                }
            }
        }
        None
    }
}
