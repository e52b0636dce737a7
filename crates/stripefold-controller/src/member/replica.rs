//! One local Raft replica. While it leads, it moves its group towards the map.

use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::{BoxFuture, Instant};
use stripefold_protocol::{ClusterMap, Error, NodeId, RaftGroupId, Result};
use stripefold_raft::{Group, GroupMembers, GroupStatus, MembershipChange, StateMachine};
use stripefold_rpc::ClusterClient;

use super::reachability::Reachability;
use crate::messages::{LeaderReport, LeaderWork, PROBE_TIMEOUT, ReportRefusedCommands};

const CHANGE_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How often a leader that agrees with the map checks its followers.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A busy follower may lag for this long and still count as redundancy.
const LAG_TOLERANCE: Duration = Duration::from_secs(2);
/// How long the preferred leader must be caught up before it takes over. Each recent transfer
/// doubles it, so a node that cannot keep leadership does not disturb the group often.
const TRANSFER_DELAY: Duration = Duration::from_secs(2);
/// The time in which a leader logs that a session's lease term has ended.
const LAPSE_MARGIN: Duration = Duration::from_secs(1);
const MAX_TRANSFER_DELAY: Duration = Duration::from_secs(32);
/// Nodes that stop together would otherwise pass the leadership around until their timeout.
const MAX_HANDOVER_TERM_COUNT: u64 = 4;

/// A replica of either state machine.
pub trait AnyReplica: Send + Sync {
    /// Returns `None` unless this replica leads.
    fn build_report(&self, now: Instant) -> Option<LeaderReport>;
    /// Returns `None` unless this replica serves.
    fn count_leader_work(&self) -> Option<LeaderWork>;
    /// Returns true once a quorum has stored that `node` is no member.
    fn confirm_removal(&self, node: NodeId) -> BoxFuture<'_, Result<bool>>;
    /// Returns once a quorum has stored an entry that was appended after the call began.
    fn confirm_quorum(&self) -> BoxFuture<'_, Result<()>>;
    /// Starts to transfer the leadership. Returns false once there is nothing left to wait for.
    fn continue_handover(&self) -> bool;
}

pub struct Replica<M> {
    group: Group<M>,
    /// When all voters had last caught up.
    last_caught_up_time: Mutex<Option<Instant>>,
    /// The term in which this node began to stop.
    handover_term: OnceLock<u64>,
}

impl<M: StateMachine> AnyReplica for Replica<M> {
    fn build_report(&self, now: Instant) -> Option<LeaderReport> {
        let GroupStatus { leadership, members, followers, divergent_nodes, is_disputed, .. } =
            self.group.get_status();
        let voters = || followers.iter().filter(|(id, _)| members.voters.contains(id));
        let mut last_caught_up_time = self.last_caught_up_time.lock();
        if !leadership.is_serving || voters().any(|(_, follower)| !follower.is_active) {
            *last_caught_up_time = None;
        } else if voters().all(|(_, follower)| follower.is_caught_up) {
            *last_caught_up_time = Some(now);
        }
        let is_fully_replicated =
            last_caught_up_time.is_some_and(|time| now - time < LAG_TOLERANCE);
        let (group, term) = (self.group.get_id(), leadership.term);
        let report = LeaderReport {
            group,
            leader: leadership.leader?,
            term,
            members,
            is_fully_replicated,
            divergent_nodes,
            is_disputed,
            needs_repair: leadership.is_serving
                && self.group.read(|machine, _, _| machine.needs_repair()),
        };
        (leadership.is_serving || is_disputed).then_some(report)
    }

    fn count_leader_work(&self) -> Option<LeaderWork> {
        let GroupStatus { leadership, commit_index, read_count, .. } = self.group.get_status();
        let (group, term) = (self.group.get_id(), leadership.term);
        leadership.is_serving.then_some(LeaderWork { group, term, commit_index, read_count })
    }

    fn continue_handover(&self) -> bool {
        let GroupStatus { leadership, members, mut followers, .. } = self.group.get_status();
        if leadership.term
            > self.handover_term.get_or_init(|| leadership.term) + MAX_HANDOVER_TERM_COUNT
        {
            return false;
        }
        followers.retain(|id, follower| members.voters.contains(id) && follower.is_active);
        let ready_ids: Vec<_> = followers.keys().filter(|id| followers[id].is_caught_up).collect();
        // The group number spreads the node's groups over their followers.
        if let Some(index) = (self.group.get_id().0 as usize).checked_rem(ready_ids.len()) {
            self.group.transfer_leadership(*ready_ids[index]).ok();
        }
        // The successor can need this node's vote.
        !followers.is_empty() || (leadership.leader.is_none() && !members.voters.is_empty())
    }

    fn confirm_quorum(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.group.confirm_quorum())
    }

    fn confirm_removal(&self, node: NodeId) -> BoxFuture<'_, Result<bool>> {
        Box::pin(async move {
            self.group.confirm_leadership().await?;
            let GroupMembers { voters, learners } = self.group.get_status().members;
            if voters.contains(&node) || learners.contains(&node) {
                return Ok(false);
            }
            self.group.change_membership(MembershipChange::Remove(node)).await.map(|()| true)
        })
    }
}

enum Step {
    Change(MembershipChange),
    Transfer(NodeId),
    /// Waits for a follower to catch up.
    Wait,
}

impl<M: StateMachine> Replica<M> {
    pub fn new(group: Group<M>) -> Self {
        Self { group, last_caught_up_time: Mutex::default(), handover_term: OnceLock::new() }
    }

    /// Ends when the group is removed. Calls `notify` when the replica's report changes.
    pub async fn run(
        &self,
        cluster: &ClusterClient,
        node_id: NodeId,
        reachability: &Reachability,
        notify: impl Fn(),
    ) {
        let runtime = cluster.get_runtime();
        let mut leadership = self.group.watch_leadership();
        let mut balancer = LeaderBalancer::default();
        let mut last_report = None;
        loop {
            let report = self.build_report(runtime.now());
            if report != last_report {
                last_report = report;
                notify();
            }
            if !leadership.borrow_and_update().is_serving {
                (balancer.serving_time, balancer.ready_time) = (None, None);
                match leadership.changed().await {
                    Ok(()) => continue,
                    Err(_) => return,
                }
            }
            if self.group.has_repeated_refusals() {
                let request = ReportRefusedCommands(self.group.get_id());
                let deadline = runtime.now() + PROBE_TIMEOUT;
                cluster.call_leader(RaftGroupId::CONTROLLER, &request, deadline).await.ok();
            }
            let (map, status) = (cluster.get_map(), self.group.get_status());
            let targets = map.list_target_replicas(self.group.get_id());
            let step = choose_successor(&status, &targets, reachability)
                .or_else(|| choose_urgent_transfer(&map, &status, &targets, node_id))
                .or_else(|| choose_membership_step(&map, &status, &targets, node_id))
                .or_else(|| {
                    // The controller's leader keeps the failure detector's state, so it is not balanced.
                    let preferred_leader =
                        *targets.first().filter(|_| self.group.get_id().to_shard().is_some())?;
                    let lease_term = cluster.get_settings().get_effective_lease_term();
                    balancer.choose_transfer(
                        runtime.now(),
                        lease_term,
                        &map,
                        &status,
                        preferred_leader,
                    )
                });
            let delay = if step.is_some() { CHANGE_RETRY_DELAY } else { CHECK_INTERVAL };
            let result = match step {
                Some(Step::Change(change)) => self.group.change_membership(change).await.inspect(|()| {
                    tracing::info!(group = %self.group.get_id(), ?change, "changed the membership");
                }),
                Some(Step::Transfer(target)) => self.group.transfer_leadership(target),
                Some(Step::Wait) | None => Ok(()),
            };
            if let Err(error) = result
                && error != Error::Busy
            {
                tracing::debug!(group = %self.group.get_id(), %error, "cannot follow the replica plan");
            }
            let is_replanned =
                |new: &ClusterMap| new.replica_plan.version > map.replica_plan.version;
            tokio::select! {
                biased;
                result = leadership.changed() => if result.is_err() { return },
                _ = cluster.wait_for_map(is_replanned) => {}
                () = runtime.sleep(delay) => {}
            }
        }
    }
}

/// An unreachable leader gets no request for its vote, so the successor needs a quorum without it.
/// Only the followers that cannot reach it count, since the others can be behind the same fault.
fn choose_successor(
    status: &GroupStatus,
    targets: &[NodeId],
    reachability: &Reachability,
) -> Option<Step> {
    let voters = &status.members.voters;
    let followers = status
        .followers
        .iter()
        .filter(|(id, _)| voters.contains(id) && reachability.is_unreachable_from(**id));
    let active_count = followers.clone().filter(|(_, follower)| follower.is_active).count();
    let ready_ids = followers.filter(|(_, follower)| follower.is_caught_up).map(|(id, _)| *id);
    ready_ids
        .min_by_key(|id| targets.iter().position(|target| target == id).unwrap_or(usize::MAX))
        .filter(|_| 2 * active_count > voters.len())
        .map(Step::Transfer)
}

/// A slow node hands over without delay, to the most preferred replica that is ready.
fn choose_urgent_transfer(
    map: &ClusterMap,
    status: &GroupStatus,
    targets: &[NodeId],
    node_id: NodeId,
) -> Option<Step> {
    let slow_ids = &map.policy.slow_nodes;
    let is_ready = |id: &&NodeId| {
        let follower = status.followers.get(id).filter(|_| status.members.voters.contains(id));
        !slow_ids.contains(id)
            && follower.is_some_and(|follower| follower.is_caught_up && follower.is_verified)
    };
    targets
        .iter()
        .find(is_ready)
        .filter(|_| slow_ids.contains(&node_id))
        .map(|id| Step::Transfer(*id))
}

/// Adds before it removes, so that a move never lowers the number of live voters.
fn choose_membership_step(
    map: &ClusterMap,
    status: &GroupStatus,
    targets: &[NodeId],
    node_id: NodeId,
) -> Option<Step> {
    let GroupMembers { voters, learners } = &status.members;
    let is_caught_up =
        |id: &&NodeId| status.followers.get(id).is_some_and(|follower| follower.is_caught_up);
    let mut missing_voters = targets.iter().filter(|id| !voters.contains(id));
    let surplus_voters = voters.iter().filter(|id| !targets.contains(id));
    let is_down = |id: &&NodeId| map.nodes.get(id).is_none_or(|node| !node.is_up);
    // The remaining voters must be able to commit without the removed one.
    let is_removable = |id: &&NodeId| {
        let ready_count = voters.iter().filter(|other| other != id).filter(is_caught_up).count();
        **id != node_id && 2 * (ready_count + 1) >= voters.len()
    };
    if targets.is_empty() {
        return None;
    }
    let change = if let Some(id) = learners.iter().find(|id| !targets.contains(id)) {
        MembershipChange::Remove(*id)
    } else if let Some(id) = missing_voters.clone().find(|id| !learners.contains(id)) {
        MembershipChange::AddLearner(*id)
    } else if let Some(id) = missing_voters.clone().find(is_caught_up) {
        // Beside a voter that is down, a fourth voter would be part of every quorum. It can be on
        // the same machine, whose second failure would then stop the group.
        let down_voter = surplus_voters.filter(is_down).find(is_removable);
        match down_voter.filter(|_| voters.len() >= targets.len()) {
            Some(down_id) => MembershipChange::Remove(*down_id),
            None => MembershipChange::Promote(*id),
        }
    } else if missing_voters.next().is_some() {
        return Some(Step::Wait);
    } else {
        let id = surplus_voters.min_by_key(|id| (**id == node_id, is_caught_up(id)))?;
        if *id == node_id {
            return Some(
                targets.iter().find(is_caught_up).map_or(Step::Wait, |id| Step::Transfer(*id)),
            );
        }
        if !is_removable(&id) {
            return Some(Step::Wait);
        }
        MembershipChange::Remove(*id)
    };
    Some(Step::Change(change))
}

#[derive(Default)]
struct LeaderBalancer {
    /// Since when this node has led the group.
    serving_time: Option<Instant>,
    /// Since when the preferred leader has been able to take over.
    ready_time: Option<Instant>,
    /// The time of the last transfer, and the delay before it.
    last_transfer: Option<(Instant, Duration)>,
}

impl LeaderBalancer {
    fn choose_transfer(
        &mut self,
        now: Instant,
        lease_term: Duration,
        map: &ClusterMap,
        status: &GroupStatus,
        preferred_leader: NodeId,
    ) -> Option<Step> {
        // Each new leader waits a whole term for a dead client, unless its predecessor has logged
        // the lapse. An earlier transfer would make blocked mutations start that wait again.
        let has_logged_lapses =
            now - *self.serving_time.get_or_insert(now) >= lease_term + LAPSE_MARGIN;
        let is_up = map.nodes.get(&preferred_leader).is_some_and(|node| node.is_up);
        // Without a spare voter, one slow disk makes the transfer and the following elections time out.
        let voters = &status.members.voters;
        let active_count = voters
            .iter()
            .filter_map(|id| status.followers.get(id))
            .filter(|follower| follower.is_active)
            .count();
        let has_spare_voter = 2 * active_count > voters.len() || active_count + 1 == voters.len();
        let Some(follower) = status
            .followers
            .get(&preferred_leader)
            .filter(|follower| is_up && follower.is_active && has_spare_voter)
        else {
            self.ready_time = None;
            return None;
        };
        let delay = match self.last_transfer {
            Some((time, delay)) if now - time < 2 * MAX_TRANSFER_DELAY => {
                (2 * delay).min(MAX_TRANSFER_DELAY)
            }
            _ => TRANSFER_DELAY,
        };
        if now - *self.ready_time.get_or_insert(now) < delay
            || !follower.is_caught_up
            || !follower.is_verified
            || !has_logged_lapses
        {
            return None;
        }
        (self.ready_time, self.last_transfer) = (None, Some((now, delay)));
        Some(Step::Transfer(preferred_leader))
    }
}
