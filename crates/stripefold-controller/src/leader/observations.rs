//! The last heartbeat of each node, and the failure detector.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::controller::{
    ProcessDescription, ProcessIdentity, StorageHeartbeat, Verifications,
};
use stripefold_protocol::history::get_timeline;
use stripefold_protocol::latency::{LatencyClass, NodeLatency};
use stripefold_protocol::{
    Error, Membership, Node, NodeId, NodeKind, RaftGroupId, Result, Settings, SharedSettings,
    Timestamp,
};
use stripefold_raft::HostSpace;

use crate::messages::LeaderReport;
use crate::planning::{nodes, slots};
use crate::state::ClusterState;

/// Nodes send a heartbeat every second.
pub const DOWN_TIMEOUT: Duration = Duration::from_secs(3);
/// Nodes that fall silent together all pass this limit before the first passes [`DOWN_TIMEOUT`].
const LATE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A node that answers probes stays up for this long without a heartbeat, which its rebuilds need.
const MAX_ANSWERED_SILENCE: Duration = Duration::from_secs(12);
/// Divides `node_out_timeout` for a node in a group that has lost two slots.
const URGENT_TIMEOUT_DIVISOR: u32 = 6;
/// Multiplies `node_out_timeout` for the nodes of [`Observations::list_deferred_nodes`]. By default, an
/// outage of ten minutes then leaves 40 s for the last nodes to start.
pub const DOMAIN_TIMEOUT_FACTOR: u32 = 30;
/// A rebuild is deferred only while each affected group survives this many further failures.
const MIN_DEFERRED_TOLERANCE: usize = 2;
/// This many restarts that are too short to count as down add up to `node_out_timeout`.
const MAX_RESTART_COUNT: u32 = 20;
const RATE_SAMPLE_DURATION: Duration = Duration::from_secs(2);
/// After this many consecutive failures, a heartbeat counts only if a new probe succeeds.
const MAX_PROBE_FAILURE_COUNT: u32 = 3;

#[derive(Default)]
pub struct Observation {
    /// The time without a heartbeat during which this leader was running.
    silence: Duration,
    /// `silence` when the node last answered a probe of [`Observations::list_late_nodes`].
    answered_silence: Duration,
    /// The sum of the node's outages since it was last up for `node_out_timeout`.
    downtime: Duration,
    /// The time since the node's last outage or restart.
    uptime: Duration,
    has_restarted: bool,
    has_reported: bool,
    pub process: Option<ProcessDescription>,
    /// From the file of a metadata node.
    pub settings: Option<SharedSettings>,
    probe_failure_count: u32,
    /// The last heartbeat of a storage node, with the highest log counter of its process.
    pub heartbeat: Option<StorageHeartbeat>,
    /// `None` for a storage node that cannot report them.
    pub verifications: Option<Verifications>,
    pub has_damaged_files: bool,
    led_groups: Vec<LeaderReport>,
    /// The last report of each group that has left `led_groups` within [`DOWN_TIMEOUT`], and the time since.
    former_groups: Vec<(LeaderReport, Duration)>,
    pub metadata_space: Option<HostSpace>,
    /// A time and the node's `rebuilt_bytes` at that time.
    rate_sample: Option<(Instant, u64)>,
    pub rebuild_bytes_per_second: u64,
}

impl Observation {
    fn is_overdue(&self) -> bool {
        self.silence >= self.answered_silence + DOWN_TIMEOUT
    }

    fn end_silence(&mut self) {
        (self.silence, self.answered_silence) = Default::default();
    }
}

pub struct Observations(BTreeMap<NodeId, Observation>);

impl Observations {
    pub fn new(state: &ClusterState) -> Self {
        let restore_downtime = |(id, downtime): (&NodeId, &Duration)| {
            (*id, Observation { downtime: *downtime, ..Observation::default() })
        };
        Self(state.downtimes.iter().map(restore_downtime).collect())
    }

    pub fn get(&self, id: NodeId) -> Option<&Observation> {
        self.0.get(&id)
    }

    pub fn get_heartbeat(&self, id: NodeId) -> Option<&StorageHeartbeat> {
        self.get(id)?.heartbeat.as_ref()
    }

    pub fn get_silence(&self, id: NodeId) -> Duration {
        self.get(id).map_or(Duration::ZERO, |observation| observation.silence)
    }

    fn record_contact(&mut self, id: NodeId) -> &mut Observation {
        let observation = self.0.entry(id).or_default();
        observation.end_silence();
        observation.has_reported = true;
        observation
    }

    /// The heartbeats and probes of a saturated node queue behind its responses, so those keep it
    /// up (I12). Only a heartbeat brings a node up again.
    pub fn record_client_traffic(&mut self, samples: &[NodeLatency]) {
        for sample in samples.iter().filter(|sample| sample.class == LatencyClass::Queued) {
            if let Some(seen) = self.0.get_mut(&sample.node)
                && !seen.is_overdue()
            {
                seen.end_silence();
                seen.probe_failure_count = 0;
            }
        }
    }

    /// The storage nodes that are about to be marked as down.
    pub fn list_late_nodes(&self, state: &ClusterState) -> Vec<Arc<Node>> {
        let is_late = |seen: &Observation| {
            (LATE_TIMEOUT..MAX_ANSWERED_SILENCE).contains(&seen.silence) && !seen.is_overdue()
        };
        let nodes = state.map.nodes.values().filter(|node| node.kind == NodeKind::Storage);
        nodes.filter(|node| node.is_up && self.get(node.id).is_some_and(is_late)).cloned().collect()
    }

    /// A saturated link loses packets, and each loss delays one connection for longer. So an answer on
    /// another connection postpones the verdict (I12). A restarted process has to send a heartbeat.
    pub fn record_late_answer(&mut self, identity: ProcessIdentity) {
        if let Some(seen) = self.0.get_mut(&identity.node)
            && seen.process.is_some_and(|process| process.id == identity.process_id)
            && !seen.is_overdue()
        {
            seen.answered_silence = seen.silence;
        }
    }

    pub fn record_process(&mut self, id: NodeId, process: ProcessDescription) {
        let observation = self.0.entry(id).or_default();
        let previous = observation.process.replace(process);
        observation.has_restarted |= previous.is_some_and(|previous| previous.id != process.id);
    }

    pub fn record_settings(&mut self, id: NodeId, settings: SharedSettings) {
        self.0.entry(id).or_default().settings = Some(settings);
    }

    pub fn record_probe(&mut self, id: NodeId, is_answered: bool) {
        let failure_count = &mut self.0.entry(id).or_default().probe_failure_count;
        *failure_count = if is_answered { 0 } else { failure_count.saturating_add(1) };
    }

    /// A new leader assumes that its predecessor has verified the process.
    pub fn is_process_verified(&self, id: NodeId, process_id: u64) -> bool {
        self.get(id).is_none_or(|seen| {
            seen.process.is_none_or(|process| process.id == process_id)
                && seen.probe_failure_count < MAX_PROBE_FAILURE_COUNT
        })
    }

    /// Another process than `process_id` can still be sending the node's heartbeats.
    pub fn has_other_process(&self, node: &Node, process_id: u64) -> bool {
        let process = self.get(node.id).and_then(|seen| seen.process);
        self.is_live_or_awaited(node) && process.is_none_or(|process| process.id != process_id)
    }

    pub fn record_storage_heartbeat(
        &mut self,
        mut heartbeat: StorageHeartbeat,
        verifications: Option<Verifications>,
        now: Instant,
    ) {
        let observation = self.record_contact(heartbeat.node);
        // A node without a map has compared nothing, and does not know which heartbeat it may send.
        let lacks_map = heartbeat.founding_id.is_none();
        observation.verifications = verifications.or(lacks_map.then(Verifications::default));
        if let Some(previous) = observation.heartbeat.as_ref().filter(|_| !heartbeat.is_starting) {
            heartbeat.log_counter = heartbeat.log_counter.max(previous.log_counter);
        }
        let rebuilt_bytes = heartbeat.usage.rebuilt_bytes;
        let (sample_time, sample_bytes) =
            *observation.rate_sample.get_or_insert((now, rebuilt_bytes));
        if now - sample_time >= RATE_SAMPLE_DURATION {
            let byte_count = rebuilt_bytes.saturating_sub(sample_bytes) as f64;
            observation.rebuild_bytes_per_second =
                (byte_count / (now - sample_time).as_secs_f64()) as u64;
            observation.rate_sample = Some((now, rebuilt_bytes));
        }
        observation.heartbeat = Some(heartbeat);
    }

    pub fn compute_mean_remaining_bytes(&self) -> u64 {
        let recent = self.0.values().filter(|observation| observation.silence < DOWN_TIMEOUT);
        let heartbeats = recent.filter_map(|observation| observation.heartbeat.as_ref());
        let (count, sum) = heartbeats.fold((0, 0u64), |(count, sum), heartbeat| {
            (count + 1, sum.saturating_add(heartbeat.usage.rebuild_remaining_bytes))
        });
        sum.checked_div(count).unwrap_or(0)
    }

    pub fn record_metadata_space(&mut self, id: NodeId, space: Option<HostSpace>) {
        self.record_contact(id).metadata_space = space;
    }

    pub fn record_damaged_files(&mut self, id: NodeId, has_damaged_files: bool) {
        self.0.entry(id).or_default().has_damaged_files = has_damaged_files;
    }

    /// Grows with each rollback or restore, which can revive stripes that some nodes have deleted.
    /// `None` while a group is unknown or awaits its repair.
    pub fn sum_timelines(&self, state: &ClusterState) -> Option<u64> {
        let mut latest_terms = vec![None; usize::from(state.map.shard_count) + 1];
        for report in self.0.values().flat_map(|observation| &observation.led_groups) {
            if let Some(latest) = latest_terms.get_mut(report.group.0 as usize) {
                *latest = Some((report.term, report.needs_repair)).max(*latest);
            }
        }
        let find_timeline =
            |(term, needs_repair): (u64, bool)| (!needs_repair).then(|| get_timeline(term));
        latest_terms.into_iter().map(|latest| latest.and_then(find_timeline)).sum()
    }

    pub fn record_led_groups(&mut self, id: NodeId, led_groups: Vec<LeaderReport>) {
        let observation = self.record_contact(id);
        let mut reports = std::mem::replace(&mut observation.led_groups, led_groups);
        reports.retain(|old| observation.led_groups.iter().all(|new| new.group != old.group));
        observation.former_groups.extend(reports.into_iter().map(|old| (old, Duration::ZERO)));
    }

    /// The groups whose leader has just stepped down, and which have a live quorum to elect the next.
    pub fn list_changing_groups(&self, is_live: impl Fn(NodeId) -> bool) -> BTreeSet<RaftGroupId> {
        let has_quorum = |LeaderReport { members, .. }: &LeaderReport| {
            2 * members.voters.iter().filter(|id| is_live(**id)).count() > members.voters.len()
        };
        let reports = self.0.values().flat_map(|observation| &observation.former_groups);
        reports.filter(|(report, _)| has_quorum(report)).map(|(report, _)| report.group).collect()
    }

    /// The node has sent a heartbeat to this leader recently.
    pub fn is_live(&self, node: &Node) -> bool {
        is_member(node)
            && self
                .get(node.id)
                .is_some_and(|seen| seen.has_reported && seen.silence < DOWN_TIMEOUT)
    }

    /// The node has neither reported to this leader nor had the time to.
    pub fn is_awaited(&self, node: &Node) -> bool {
        node.is_up && !self.is_live(node) && self.get_silence(node.id) < DOWN_TIMEOUT
    }

    pub fn is_live_or_awaited(&self, node: &Node) -> bool {
        self.is_live(node) || self.is_awaited(node)
    }

    /// Fails with `Busy` while a new leader lacks the first heartbeat of a node that is not among
    /// `unanswered_ids`.
    pub fn check_awaited_nodes(
        &self,
        state: &ClusterState,
        unanswered_ids: &BTreeSet<NodeId>,
    ) -> Result<()> {
        let mut nodes = state.map.nodes.values();
        if nodes.any(|node| self.is_awaited(node) && !unanswered_ids.contains(&node.id)) {
            return Err(Error::Busy);
        }
        Ok(())
    }

    /// The node's last heartbeat reports fragments that are corrupt or missing.
    pub fn has_damage(&self, id: NodeId) -> bool {
        self.get_heartbeat(id).is_some_and(|heartbeat| {
            heartbeat.usage.damaged_fragment_count > 0 || !heartbeat.damaged_slots.is_empty()
        })
    }

    /// Returns for each Raft group the report with the highest term, and its sender.
    pub fn collect_leader_reports(
        &self,
        is_live: impl Fn(NodeId) -> bool,
    ) -> BTreeMap<RaftGroupId, (NodeId, LeaderReport)> {
        let mut reports: Vec<_> = (self.0.iter())
            .filter(|(id, observation)| !observation.led_groups.is_empty() && is_live(**id))
            .flat_map(|(id, observation)| observation.led_groups.iter().map(|report| (*id, report)))
            .collect();
        reports.sort_by_key(|(_, report)| report.term);
        reports.into_iter().map(|(id, report)| (report.group, (id, report.clone()))).collect()
    }

    /// When most nodes of a kind are silent, in most failure domains, the leader is probably the one
    /// that is cut off. If it is not, no rebuild could succeed anyway.
    pub fn is_majority_silent(&self, state: &ClusterState, kind: NodeKind) -> bool {
        self.has_majority_silence(state, kind, LATE_TIMEOUT)
    }

    fn has_majority_silence(&self, state: &ClusterState, kind: NodeKind, limit: Duration) -> bool {
        // The silent nodes minus the others.
        let mut balances = BTreeMap::<&str, i32>::new();
        for node in state.iterate_nodes(kind).filter(|node| is_member(node)) {
            *balances.entry(&node.failure_domain).or_default() +=
                if self.get_silence(node.id) >= limit { 1 } else { -1 };
        }
        balances.values().sum::<i32>() > 0
            && 2 * balances.values().filter(|balance| **balance >= 0).count() > balances.len()
    }

    /// The storage nodes that are down in an outage of their failure domain, and whose groups all have
    /// redundancy to spare. Such an outage is rarely a loss of disks, and its rebuild would take hours.
    pub fn list_deferred_nodes(&self, state: &ClusterState) -> BTreeSet<NodeId> {
        let mut domains = BTreeMap::<&str, Vec<&Node>>::new();
        for node in state.iterate_nodes(NodeKind::Storage).filter(|node| is_member(node)) {
            domains.entry(&node.failure_domain).or_default().push(node);
        }
        // A node that has just returned still counts, because nodes start at different times.
        let has_outage = |node: &&&Node| {
            !node.is_up || self.get(node.id).is_some_and(|seen| !seen.downtime.is_zero())
        };
        domains
            .retain(|_, nodes| nodes.iter().filter(has_outage).count() > (nodes.len() / 2).max(1));
        let down_nodes = domains.into_values().flatten().filter(|node| !node.is_up);
        let mut ids: BTreeSet<_> = down_nodes.map(|node| node.id).collect();
        for (index, group) in state.map.placement_groups.iter().enumerate() {
            if ids.is_empty() {
                break;
            }
            let lost_count = state.count_lost_slots(index, |id| state.is_up(id));
            if lost_count + MIN_DEFERRED_TOLERANCE > group.code.parity_count.into() {
                ids.retain(|id| !group.slots.iter().any(|slot| slot.has_source(*id)));
            }
        }
        ids
    }

    /// Advances the time by `elapsed`, and marks nodes as up, down and out.
    pub fn detect_failures(
        &mut self,
        state: &mut ClusterState,
        settings: &Settings,
        now: Timestamp,
        elapsed: Duration,
    ) {
        let timeout = settings.node_out_timeout;
        for node in state.map.nodes.values() {
            let observation = self.0.entry(node.id).or_default();
            observation.silence += elapsed;
            observation.former_groups.retain_mut(|(_, age)| {
                *age += elapsed;
                *age < DOWN_TIMEOUT
            });
            if !is_member(node) {
                observation.downtime = Duration::ZERO;
            }
        }
        let deferred_ids = self.list_deferred_nodes(state);
        for kind in [NodeKind::Metadata, NodeKind::Storage] {
            let is_majority_silent = self.is_majority_silent(state, kind);
            let is_majority_down = self.has_majority_silence(state, kind, DOWN_TIMEOUT);
            let members: Vec<_> = (state.map.nodes.values())
                .filter(|node| node.kind == kind && is_member(node))
                .cloned()
                .collect();
            let mut urgent_ids = None;
            for node in members {
                let is_live = self.is_live(&node);
                let Some(observation) = self.0.get_mut(&node.id) else { continue };
                let is_down = observation.is_overdue() && !is_majority_silent;
                let is_up = is_live || (node.is_up && !is_down);
                if is_up != node.is_up
                    && let Some(node) = state.edit_node(node.id)
                {
                    node.is_up = is_up;
                }
                let has_restarted = std::mem::take(&mut observation.has_restarted) && node.is_up;
                let is_in_maintenance = now < state.get_node_record(node.id).maintenance_end;
                let is_deferred = deferred_ids.contains(&node.id);
                if is_down || has_restarted {
                    observation.uptime = Duration::ZERO;
                    observation.downtime += match is_down {
                        true if is_deferred => elapsed / DOMAIN_TIMEOUT_FACTOR,
                        true => elapsed,
                        false => timeout / MAX_RESTART_COUNT,
                    };
                } else if is_live {
                    observation.uptime += elapsed;
                }
                // Each node gets the whole `node_out_timeout` after a planned or general outage.
                if observation.uptime >= timeout
                    || is_majority_down
                    || (is_live && is_in_maintenance)
                {
                    observation.downtime = Duration::ZERO;
                }
                let is_overdue = observation.downtime >= timeout && !is_in_maintenance;
                if ((is_down || has_restarted) && is_overdue)
                    || (is_down
                        && !is_deferred
                        && observation.downtime >= timeout / URGENT_TIMEOUT_DIVISOR
                        && urgent_ids
                            .get_or_insert_with(|| list_urgent_nodes(state))
                            .contains(&node.id))
                {
                    nodes::mark_out(state, node.id);
                }
            }
        }
    }

    pub fn record_downtimes(&self, state: &mut ClusterState) {
        let downtimes = self.0.iter().map(|(id, observation)| (*id, observation.downtime));
        state.downtimes = downtimes.filter(|(_, downtime)| !downtime.is_zero()).collect();
    }

    /// Copies usage, completed slots and damaged slots from the heartbeats into the state.
    pub fn apply_heartbeats(&self, state: &mut ClusterState, should_record_counters: bool) {
        for heartbeat in self.0.values().filter_map(|observation| observation.heartbeat.as_ref()) {
            let id = heartbeat.node;
            nodes::record_usage(state, id, &heartbeat.usage);
            if should_record_counters {
                let record = state.node_records.entry(id).or_default();
                record.log_counter = record.log_counter.max(heartbeat.log_counter);
            }
            for assignment in &heartbeat.completed_slots {
                slots::complete_slot(state, id, assignment);
            }
            for assignment in &heartbeat.damaged_slots {
                slots::record_damage(state, id, assignment);
            }
        }
    }
}

fn is_member(node: &Node) -> bool {
    matches!(node.membership, Membership::In | Membership::Draining)
}

/// The holders in groups that have lost at least two slots.
fn list_urgent_nodes(state: &ClusterState) -> BTreeSet<NodeId> {
    let groups = state.map.placement_groups.iter().enumerate();
    groups
        .filter(|(index, _)| state.count_lost_slots(*index, |id| state.is_up(id)) >= 2)
        .flat_map(|(_, group)| group.slots.iter().map(|slot| slot.holder))
        .collect()
}
