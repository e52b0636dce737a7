//! The leader's periodic work: failure detection, planning and metrics.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::SeedableRng;
use stripefold_platform::{Instant, Worker};

use stripefold_protocol::{ClusterMap, NodeId, NodeKind, RaftGroupId, Result};

use super::Leader;
use super::slow_receivers::SlowReceivers;
use super::status::export_metrics;
use super::versions::activate_common_version;
use crate::messages::LeaderReport;
use crate::planning::moves::UnfitReceivers;
use crate::planning::{Random, cohorts, moves, nodes, replicas};
use crate::state::ClusterState;

pub const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The most that one tick adds to a node's silence: a leader that was paused has observed nothing.
const MAX_TICK_DURATION: Duration = Duration::from_millis(250);
/// How often log counters are persisted and metrics are refreshed.
const RECORD_INTERVAL: Duration = Duration::from_secs(2);
/// Planning samples slots, so it also repeats on an unchanged map.
const REPLAN_INTERVAL: Duration = Duration::from_secs(10);
/// After a node joins, placement depends on the time for at most this long.
const JOIN_PLANNING_DURATION: Duration = Duration::from_secs(6);
/// The time between a storage node's start on an empty disk and its rebuild. Nodes that restart
/// together without their disks are then seen together.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(5);
/// Leadership is transferred after this time without heartbeats from a majority of storage nodes.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(20);
/// The time between two changes of the slow storage nodes. A node's share of the requests falls as
/// the cluster grows, and the number of changes rises.
const EXCLUSION_PAUSE_PER_NODE: Duration = Duration::from_millis(5);
const MAX_EXCLUSION_PAUSE: Duration = Duration::from_secs(2);
/// Optional moves per node at a time. A move of a small slot is mostly waiting for heartbeats.
const LARGE_SLOT_MOVE_LIMIT: u32 = 4;
const SMALL_SLOT_MOVE_LIMIT: u32 = 32;
const SMALL_SLOT_BYTES: u64 = 4 << 20;

pub(super) async fn run(leader: &Leader) {
    let runtime = leader.cluster.get_runtime();
    let now = runtime.now();
    let mut control_loop = ControlLoop {
        leader,
        last_tick_time: now,
        last_record_time: now,
        last_contact_time: now,
        last_plan: (now, 0),
        slow_receivers: SlowReceivers::default(),
        last_unfit_receivers: UnfitReceivers::default(),
        last_replica_inputs: Default::default(),
        next_exclusion_time: now,
    };
    let mut worker = Worker::new(runtime, "run the control loop");
    loop {
        runtime.sleep(TICK_INTERVAL).await;
        worker.record_result(control_loop.run_tick().await);
    }
}

struct ControlLoop<'a> {
    leader: &'a Leader,
    last_tick_time: Instant,
    last_record_time: Instant,
    /// When a majority of the storage nodes last had recent heartbeats.
    last_contact_time: Instant,
    /// The time and the map version of the last planning of slots.
    last_plan: (Instant, u64),
    slow_receivers: SlowReceivers,
    last_unfit_receivers: UnfitReceivers,
    /// The map version at the last change of the metadata tier, the reports, and the slow and the starved
    /// nodes, as last planned.
    last_replica_inputs:
        (u64, BTreeMap<RaftGroupId, LeaderReport>, BTreeSet<NodeId>, BTreeSet<NodeId>),
    next_exclusion_time: Instant,
}

impl ControlLoop<'_> {
    async fn run_tick(&mut self) -> Result<()> {
        let leader = self.leader;
        let settings = leader.cluster.get_settings();
        let now = leader.cluster.get_runtime().now();
        let elapsed =
            (now - std::mem::replace(&mut self.last_tick_time, now)).min(MAX_TICK_DURATION);
        let is_record_due = now - self.last_record_time >= RECORD_INTERVAL;
        let observe = |draft: &mut ClusterState| {
            let mut observations = leader.observations.lock();
            let wall_time = leader.clock.read_time();
            observations.detect_failures(draft, settings, wall_time, elapsed);
            if is_record_due {
                observations.record_downtimes(draft);
            }
            observations.apply_heartbeats(draft, is_record_due);
            activate_common_version(draft, settings, &observations);
            Ok(observations.is_majority_silent(draft, NodeKind::Storage))
        };
        let is_majority_silent = leader.edit_state(observe).await?;
        self.plan_replicas().await?;
        if !is_majority_silent {
            self.last_contact_time = now;
            self.plan_slots(now).await?;
        } else if now - self.last_contact_time >= ISOLATION_TIMEOUT {
            self.last_contact_time = now;
            leader.group.transfer_to_any_follower()?;
        }
        if is_record_due {
            self.last_record_time = now;
            export_metrics(Some(&leader.get_recent_status()?));
        }
        Ok(())
    }

    async fn plan_replicas(&mut self) -> Result<()> {
        let leader = self.leader;
        let _guard = leader.lock_state().await?;
        let state = leader.get_state();
        let reports = leader.observations.lock().collect_leader_reports(|id| state.is_up(id));
        let reports = reports.into_iter().map(|(group, (_, report))| (group, report)).collect();
        let node_versions = state.iterate_nodes(NodeKind::Metadata).map(|node| node.version);
        let now = self.last_tick_time;
        let mut slow_ids = leader.slow_nodes.lock().update_exclusions(&state.map, now);
        let starved_ids =
            leader.starved_nodes.lock().add_exclusions(&state.map, &mut slow_ids, now);
        let slow_ids = self.pace_exclusions(&state.map, slow_ids);
        let version = node_versions.fold(state.map.replica_plan.version, u64::max);
        let inputs = (version, reports, slow_ids, starved_ids);
        if inputs != self.last_replica_inputs {
            let plan = |draft: &mut ClusterState| {
                draft.map.policy.slow_nodes.clone_from(&inputs.2);
                let settings = leader.cluster.get_settings();
                replicas::plan_replicas(&mut draft.map, settings, &inputs.1, &inputs.3);
                Ok(())
            };
            leader.edit_locked_state(plan).await?;
            self.last_replica_inputs = inputs;
        }
        Ok(())
    }

    /// Returns the slow nodes for the next map. Changes of only storage nodes share a map version,
    /// because each version costs a message to every process.
    fn pace_exclusions(&mut self, map: &ClusterMap, ids: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let is_storage = |id| map.nodes.get(id).is_some_and(|node| node.kind == NodeKind::Storage);
        if ids != map.policy.slow_nodes {
            if self.last_tick_time < self.next_exclusion_time
                && ids.symmetric_difference(&map.policy.slow_nodes).all(is_storage)
            {
                return map.policy.slow_nodes.clone();
            }
            let pause = EXCLUSION_PAUSE_PER_NODE * map.nodes.len() as u32;
            self.next_exclusion_time = self.last_tick_time + pause.min(MAX_EXCLUSION_PAUSE);
        }
        ids
    }

    async fn plan_slots(&mut self, now: Instant) -> Result<()> {
        let leader = self.leader;
        let _guard = leader.lock_state().await?;
        let state = leader.get_state();
        let stable_duration = now - *leader.last_join_time.lock();
        let unfit_receivers = {
            let observations = leader.observations.lock();
            let min_rate = leader.cluster.get_settings().min_rebuild_rate.0;
            UnfitReceivers {
                exhausted_ids: leader
                    .rebuild_failures
                    .lock()
                    .list_exhausted_nodes(&observations, now),
                slow_ids: self.slow_receivers.find_slow_nodes(&state, &observations, min_rate, now),
            }
        };
        if self.last_plan.1 == state.map.version
            && self.last_unfit_receivers == unfit_receivers
            && now - self.last_plan.0 < REPLAN_INTERVAL
            && stable_duration > JOIN_PLANNING_DURATION
        {
            return Ok(());
        }
        let is_settled = stable_duration >= cohorts::compute_settling_time(&state);
        let move_limit = if is_settled { self.choose_move_limit(&state) } else { 0 };
        let runtime = leader.cluster.get_runtime();
        let mut random = Random::seed_from_u64(runtime.generate_u64());
        let settings = leader.cluster.get_settings().clone();
        let mut draft = ClusterState::clone(&state);
        self.last_unfit_receivers.clone_from(&unfit_receivers);
        let plan = move || {
            nodes::retire_replaced_nodes(&mut draft);
            if nodes::list_unconfirmed_successors(&draft).is_empty() {
                moves::plan_moves(&mut draft, move_limit, &unfit_receivers, &mut random);
                cohorts::create_groups(&mut draft, &settings, stable_duration, &mut random);
            } else if stable_duration >= REPLACEMENT_DELAY {
                moves::plan_moves(&mut draft, 0, &unfit_receivers, &mut random);
            }
            draft
        };
        leader.commit_draft(&state, &runtime.run_blocking(plan).await).await?;
        self.last_plan = (now, state.map.version);
        Ok(())
    }

    /// Returns 0 until every node has reported to this leader.
    fn choose_move_limit(&self, state: &ClusterState) -> u32 {
        let observations = self.leader.observations.lock();
        let nodes = || state.iterate_nodes(NodeKind::Storage);
        let heartbeats = nodes().filter_map(|node| observations.get_heartbeat(node.id));
        let stored_bytes: u128 =
            heartbeats.map(|heartbeat| u128::from(heartbeat.usage.stored_bytes)).sum();
        let slot_count: usize =
            state.map.placement_groups.iter().map(|group| group.slots.len()).sum();
        if nodes().any(|node| observations.is_awaited(node)) {
            0
        } else if stored_bytes <= u128::from(SMALL_SLOT_BYTES) * slot_count as u128 {
            SMALL_SLOT_MOVE_LIMIT
        } else {
            LARGE_SLOT_MOVE_LIMIT
        }
    }
}
