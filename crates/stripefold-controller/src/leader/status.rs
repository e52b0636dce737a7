//! Health and the other figures of the cluster status.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;
use stripefold_protocol::controller::{ClusterStatus, Health, NodeStatus, StorageUsage};
use stripefold_protocol::{Membership, Node, NodeId, NodeKind, RaftGroupId, Settings};

use super::certificates::list_certificate_warnings;
use super::layout_warnings::list_layout_warnings;
use super::observations::{DOMAIN_TIMEOUT_FACTOR, Observations};
use super::settings::list_settings_warnings;
use crate::messages::LeaderReport;
use crate::planning::administration::find_drain_obstacle;
use crate::planning::{cohorts, nodes, replicas, slots};
use crate::state::ClusterState;

/// `unanswered_ids` are nodes that have just failed a probe, ahead of the failure detector.
pub fn build_status(
    state: &ClusterState,
    settings: &Settings,
    observations: &Observations,
    unanswered_ids: &BTreeSet<NodeId>,
) -> ClusterStatus {
    let live_ids = (state.map.nodes.values())
        .filter(|node| observations.is_live(node) && !unanswered_ids.contains(&node.id))
        .map(|node| node.id)
        .collect();
    let status = ClusterStatus {
        health: Health::Ok,
        problems: Vec::new(),
        warnings: Vec::new(),
        map_version: state.map.version,
        usage: StorageUsage::default(),
        incomplete_slot_count: 0,
        rebuild_bytes_per_second: 0,
        nodes: Vec::new(),
    };
    let mut builder = StatusBuilder { state, settings, observations, live_ids, status };
    let reports = observations.collect_leader_reports(|id| builder.live_ids.contains(&id));
    if let Some(name) = &state.map.policy.predecessor_witness {
        let text = format!(
            "the metadata nodes started on empty data directories, but node {name:?} belongs to an \
             earlier file system of this cluster: mount their disks and restart them"
        );
        builder.add_finding(Health::Unavailable, text);
    }
    builder.check_raft_groups(&reports);
    builder.check_replica_states(&reports);
    builder.check_placement_groups();
    builder.check_failure_domains();
    builder.add_nodes(&reports);
    builder.check_verifications();
    builder.check_replacements();
    builder.check_drains();
    builder.status.warnings.extend(list_settings_warnings(state, observations));
    let upgrade_warning = super::versions::find_upgrade_warning(state, settings, observations);
    builder.status.warnings.extend(upgrade_warning);
    builder.status.warnings.extend(describe_deferred_rebuilds(state, settings, observations));
    builder.status.warnings.extend(list_certificate_warnings(state, observations));
    let get_hardware = |id| observations.get(id)?.process?.hardware;
    builder.status.warnings.extend(list_layout_warnings(&state.map, get_hardware));
    super::space::add_space(&mut builder.status, &state.map, observations);
    for node in state.map.policy.slow_nodes.iter().filter_map(|id| state.map.nodes.get(id)) {
        let text = format!("node {:?} is avoided because it was slow", node.name);
        builder.add_finding(Health::Ok, text);
    }
    builder.status
}

/// `None` resets the gauges of a node that no longer leads, so that `max` over all nodes is right.
pub fn export_metrics(status: Option<&ClusterStatus>) {
    let set_gauge = |name: &'static str, get_value: fn(&ClusterStatus) -> u64| {
        metrics::gauge!(name).set(status.map_or(0, get_value) as f64);
    };
    set_gauge("stripefold_controller_is_leader", |_| 1);
    set_gauge("stripefold_controller_health", |status| match status.health {
        Health::Ok => 0,
        Health::Degraded => 1,
        Health::Unavailable => 2,
    });
    set_gauge("stripefold_controller_down_nodes", |status| {
        status.nodes.iter().filter(|entry| !entry.node.is_up).count() as u64
    });
    set_gauge("stripefold_controller_map_version", |status| status.map_version);
    set_gauge("stripefold_controller_incomplete_slots", |status| status.incomplete_slot_count);
    set_gauge("stripefold_controller_capacity_bytes", |status| status.usage.capacity_bytes);
    set_gauge("stripefold_controller_available_bytes", |status| status.usage.available_bytes);
    set_gauge("stripefold_controller_stored_bytes", |status| status.usage.stored_bytes);
    set_gauge("stripefold_controller_rebuild_remaining_bytes", |status| {
        status.usage.rebuild_remaining_bytes
    });
}

type LeaderReports = BTreeMap<RaftGroupId, (NodeId, LeaderReport)>;

struct StatusBuilder<'a> {
    state: &'a ClusterState,
    settings: &'a Settings,
    observations: &'a Observations,
    live_ids: FxHashSet<NodeId>,
    status: ClusterStatus,
}

impl StatusBuilder<'_> {
    /// `Health::Ok` adds a warning.
    fn add_finding(&mut self, health: Health, text: String) {
        if health == Health::Ok {
            return self.status.warnings.push(text);
        }
        if self.status.health != Health::Unavailable {
            self.status.health = health;
        }
        self.status.problems.push(text);
    }

    fn add_count(&mut self, health: Health, description: &str, count: usize) {
        if count > 0 {
            self.add_finding(health, format!("{description}: {count}"));
        }
    }

    fn check_raft_groups(&mut self, reports: &LeaderReports) {
        let map = &self.state.map;
        let (mut leaderless_count, mut degraded_count, mut small_count, mut moving_count) =
            (0, 0, 0, 0);
        let (mut incomplete_count, mut changing_count) = (0, 0);
        let changing_groups =
            self.observations.list_changing_groups(|id| self.live_ids.contains(&id));
        for group in replicas::iterate_group_ids(map).take(usize::from(map.shard_count) + 1) {
            let Some((_, report)) = reports.get(&group) else {
                match changing_groups.contains(&group) {
                    true => changing_count += 1,
                    false => leaderless_count += 1,
                }
                continue;
            };
            let voters = &report.members.voters;
            let is_fully_replicated =
                report.is_fully_replicated && voters.iter().all(|id| self.live_ids.contains(id));
            degraded_count += usize::from(!is_fully_replicated);
            incomplete_count += usize::from(voters.len() < map.list_target_replicas(group).len());
            small_count +=
                usize::from(voters.len() < replicas::get_min_replica_count(self.settings));
            moving_count +=
                usize::from(*voters != map.get_replicas(group).iter().copied().collect());
        }
        let starting_count = map.raft_groups.len() - 1 - usize::from(map.shard_count);
        self.add_count(Health::Unavailable, "Raft groups without a leader", leaderless_count);
        self.add_count(Health::Degraded, "Raft groups that change their leader", changing_count);
        self.add_count(
            Health::Degraded,
            "Raft groups with a replica down or behind",
            degraded_count,
        );
        self.add_count(
            Health::Degraded,
            "Raft groups that still copy their state to a replica",
            incomplete_count,
        );
        self.add_count(Health::Ok, "Raft groups with too few metadata nodes", small_count);
        self.add_count(Health::Ok, "Raft groups whose replicas are moving", moving_count);
        self.add_count(Health::Ok, "new shards that do not serve yet", starting_count);
    }

    fn check_replica_states(&mut self, reports: &LeaderReports) {
        self.add_count(
            Health::Unavailable,
            "shards that serve no mount until `stripefold admin repair` has finished",
            reports.values().filter(|(_, report)| report.needs_repair).count(),
        );
        for (group, (_, report)) in reports {
            if report.is_disputed {
                let text =
                    format!("the replicas of Raft group {group} differ, and no majority agrees");
                self.add_finding(Health::Unavailable, text);
            }
            for node in report.divergent_nodes.iter().filter_map(|id| self.state.map.nodes.get(id))
            {
                let text = format!(
                    "the replica of Raft group {group} on node {:?} differed from the majority",
                    node.name
                );
                self.add_finding(Health::Ok, text);
            }
        }
    }

    fn check_placement_groups(&mut self) {
        let (mut unreadable_count, mut degraded_count, mut writable_count) = (0, 0, 0);
        let is_live = |id| self.live_ids.contains(&id);
        for (index, group) in self.state.map.placement_groups.iter().enumerate() {
            let parity_count = usize::from(group.code.parity_count);
            let lost_count = self.state.count_lost_slots(index, is_live);
            unreadable_count += usize::from(lost_count > parity_count);
            degraded_count += usize::from((1..=parity_count).contains(&lost_count));
            let live_count = group.slots.iter().filter(|slot| is_live(slot.holder)).count();
            writable_count += usize::from(group.is_writable && live_count > parity_count);
            let incomplete_slots = group.slots.iter().filter(|slot| !slot.is_complete);
            self.status.incomplete_slot_count += incomplete_slots.count() as u64;
        }
        if writable_count == 0 {
            self.add_finding(Health::Unavailable, "no placement group accepts writes".into());
        }
        self.add_count(
            Health::Unavailable,
            "placement groups with too few fragments",
            unreadable_count,
        );
        self.add_count(
            Health::Degraded,
            "placement groups with reduced redundancy",
            degraded_count,
        );
    }

    fn check_failure_domains(&mut self) {
        let preferred_code = cohorts::choose_preferred_code(self.state, self.settings);
        let current_code = cohorts::get_current_code(self.state);
        let domain_count = cohorts::count_domains(self.state);
        if domain_count < preferred_code.get_width() && current_code != Some(preferred_code) {
            let consequence = match current_code {
                Some(code) => format!("new data uses {code}"),
                None => format!("any write needs {}", preferred_code.parity_count + 1),
            };
            let text = format!(
                "storage nodes are in {domain_count} failure domains, but code {preferred_code} needs {}: {consequence}",
                preferred_code.get_width()
            );
            self.add_finding(
                if current_code.is_some() { Health::Ok } else { Health::Unavailable },
                text,
            );
        }
    }

    fn check_verifications(&mut self) {
        let Self { state, observations, .. } = *self;
        let (timeline_sum, mut comparing_ids) =
            (observations.sum_timelines(state), FxHashSet::default());
        for node in state.map.nodes.values() {
            let Some(seen) = observations.get(node.id).filter(|_| self.live_ids.contains(&node.id))
            else {
                continue;
            };
            let verifications = seen.verifications.as_ref();
            if timeline_sum.is_some()
                && verifications.is_some_and(|item| item.compared_timeline_sum != timeline_sum)
            {
                comparing_ids.insert(node.id);
            }
            if verifications.is_some_and(|item| item.is_disk_suspect) {
                let text = format!(
                    "node {:?} has found damage, and is verifying all its fragments",
                    node.name
                );
                self.add_finding(Health::Degraded, text);
            }
            if seen.has_damaged_files {
                let text = format!("node {:?} is replacing damaged metadata files", node.name);
                self.add_finding(Health::Degraded, text);
            }
        }
        let slots = state.map.placement_groups.iter().flat_map(|group| &group.slots);
        // A new node does not count as redundancy yet.
        let comparing_count =
            slots.filter(|slot| slot.is_complete && comparing_ids.remove(&slot.holder)).count();
        let description = "storage nodes that have yet to compare their fragments with their peers";
        self.add_count(Health::Degraded, description, comparing_count);
    }

    fn check_drains(&mut self) {
        let draining_nodes = (self.status.nodes.iter())
            .filter(|entry| entry.node.membership == Membership::Draining)
            .filter(|entry| entry.assignment_count > 0);
        let is_live = |id| self.live_ids.contains(&id);
        let obstacles = draining_nodes.filter_map(|entry| {
            find_drain_obstacle(self.state, self.settings, &entry.node, is_live)
        });
        self.status.warnings.extend(obstacles.collect::<Vec<_>>());
    }

    /// An unmounted disk looks like an empty one.
    fn check_replacements(&mut self) {
        let state = self.state;
        for (old_node, _) in nodes::list_replacements(state) {
            if state.is_needed_source(old_node.id, |id| self.live_ids.contains(&id)) {
                let text = format!(
                    "node {:?} runs on another data directory, and the previous one holds data that \
                     cannot be rebuilt: mount its disk and restart it, or run `admin remove {} \
                     --accept-data-loss`",
                    old_node.name, old_node.id
                );
                self.add_finding(Health::Unavailable, text);
            }
        }
    }

    fn add_nodes(&mut self, reports: &LeaderReports) {
        let assignment_counts = self.state.count_assignments();
        let mut damaged_slot_count = 0;
        for node in self.state.map.nodes.values() {
            let assignment_count = assignment_counts.get(&node.id).copied().unwrap_or(0);
            if node.membership == Membership::Removed && assignment_count == 0 {
                continue;
            }
            let is_up = self.live_ids.contains(&node.id);
            let heartbeat = self.observations.get_heartbeat(node.id);
            if !is_up {
                let health = if assignment_count > 0 { Health::Degraded } else { Health::Ok };
                self.add_finding(health, format!("node {:?} ({}) is down", node.name, node.id));
            } else if let Some(heartbeat) = heartbeat {
                add_usage(&mut self.status.usage, &heartbeat.usage);
                let observation = self.observations.get(node.id);
                self.status.rebuild_bytes_per_second +=
                    observation.map_or(0, |observation| observation.rebuild_bytes_per_second);
                damaged_slot_count += (heartbeat.damaged_slots.iter())
                    .filter(|slot| slots::check_assignment(self.state, node.id, slot).is_some())
                    .count();
            }
            self.status.nodes.push(NodeStatus {
                node: Node { is_up, ..Node::clone(node) },
                usage: heartbeat.map(|heartbeat| heartbeat.usage).unwrap_or_default(),
                assignment_count,
                leader_count: reports.values().filter(|(leader, _)| *leader == node.id).count()
                    as u32,
            });
        }
        let damaged_fragment_count = self.status.usage.damaged_fragment_count as usize;
        self.add_count(Health::Degraded, "slots with missing fragments", damaged_slot_count);
        let health =
            if self.has_unreadable_damage() { Health::Unavailable } else { Health::Degraded };
        let description = "damaged fragments that could not be repaired (`stripefold admin fsck` names their files)";
        self.add_count(health, description, damaged_fragment_count);
    }

    /// A node reports only damage that it failed to repair. With more than m such nodes and lost
    /// slots in one group, the cause is that a stripe has too few fragments.
    fn has_unreadable_damage(&self) -> bool {
        let is_intact = |id| {
            let heartbeat = self.observations.get_heartbeat(id);
            self.live_ids.contains(&id)
                && heartbeat.is_none_or(|heartbeat| heartbeat.usage.damaged_fragment_count == 0)
        };
        self.status.usage.damaged_fragment_count > 0
            && self.state.map.placement_groups.iter().enumerate().any(|(index, group)| {
                self.state.count_lost_slots(index, is_intact) > group.code.parity_count.into()
            })
    }
}

fn add_usage(total: &mut StorageUsage, usage: &StorageUsage) {
    let add = |sum: &mut u64, value| *sum = sum.saturating_add(value);
    add(&mut total.disk_bytes, usage.disk_bytes);
    add(&mut total.stored_bytes, usage.stored_bytes);
    add(&mut total.fragment_count, usage.fragment_count);
    add(&mut total.damaged_fragment_count, usage.damaged_fragment_count);
    add(&mut total.rebuilt_bytes, usage.rebuilt_bytes);
    add(&mut total.rebuild_remaining_bytes, usage.rebuild_remaining_bytes);
}

fn describe_deferred_rebuilds(
    state: &ClusterState,
    settings: &Settings,
    observations: &Observations,
) -> Vec<String> {
    let ids = observations.list_deferred_nodes(state);
    if ids.is_empty() {
        return Vec::new();
    }
    // A node without slots is deferred whatever the redundancy of its domain's data is.
    let assigned_ids = state.count_assignments().into_iter().filter(|(_, count)| *count > 0);
    let down_nodes = assigned_ids
        .filter_map(|(id, _)| state.map.nodes.get(&id))
        .filter(|node| node.kind == NodeKind::Storage && !node.is_up);
    let (deferred_nodes, other_nodes): (Vec<_>, Vec<_>) = down_nodes
        .filter(|node| matches!(node.membership, Membership::In | Membership::Draining))
        .partition(|node| ids.contains(&node.id));
    let mut domains = BTreeSet::from_iter(deferred_nodes.iter().map(|node| &node.failure_domain));
    other_nodes.iter().for_each(|node| _ = domains.remove(&node.failure_domain));
    let timeout = settings.node_out_timeout * DOMAIN_TIMEOUT_FACTOR;
    let describe_domain = |domain| {
        format!(
            "failure domain {domain:?} is down; its data still survives two more failures, so its \
             rebuild starts after an outage of {timeout:?}, or with `admin remove`"
        )
    };
    domains.into_iter().map(describe_domain).collect()
}
