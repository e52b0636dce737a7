//! When a replica campaigns, and when it listens to a candidate.

use std::collections::BTreeMap;
use std::time::Duration;

use metrics::counter;
use raft::StateRole;
use raft::eraftpb::{Message as RaftMessage, MessageType};
use stripefold_platform::Instant;
use stripefold_protocol::NodeId;

use super::Replica;
use crate::message::{
    Body, CandidateLog, Heartbeat, HeartbeatAnswer, Message, VoteKind, is_valid_term,
};
use crate::node::{MAX_LEASE, Node};

/// Each lost contact doubles the election timeout for this long, up to 8 times. In a congested group
/// every election adds to the congestion.
const UNSTABLE_DURATION: Duration = Duration::from_secs(10);
const MAX_CONTACT_LOSS_COUNT: u32 = 3;
/// The timeout grows by this multiple of the delay of a congested node, whose queue can still be filling.
const CONGESTION_FACTOR: u32 = 32;

#[derive(Default)]
pub(super) struct ElectionState {
    contact_loss_count: u32,
    unstable_until: Instant,
    campaign_time: Instant,
    /// The leader can serve reads until then, so this replica neither votes nor campaigns.
    lease_end: Instant,
    /// The leader counts as healthy until then. Unlike `lease_end`, this is not needed for safety.
    contact_end: Instant,
    /// Elections with this replica's vote since the last leader.
    pub election_count: u32,
    /// When the first follower campaigns. `Some` from this replica's announcement until an election.
    first_turn: Option<Instant>,
    is_announcement_due: bool,
    /// The first pre-vote that this replica has granted since it last followed or campaigned.
    first_grant_time: Option<Instant>,
    /// The announcements of other voters, with their arrival times.
    candidates: BTreeMap<NodeId, (CandidateLog, Instant)>,
    /// Requests for a vote that have arrived while this replica was still bound to its leader.
    deferred_requests: BTreeMap<NodeId, Message>,
}

impl ElectionState {
    fn count_contact_losses(&self, now: Instant) -> u32 {
        if now < self.unstable_until { self.contact_loss_count } else { 0 }
    }

    pub fn record_contact_loss(&mut self, now: Instant) {
        self.contact_loss_count = MAX_CONTACT_LOSS_COUNT.min(self.count_contact_losses(now) + 1);
        self.unstable_until = now + UNSTABLE_DURATION;
    }

    /// For a leader, which depends on the messages of all its followers.
    pub fn get_timeout(&self, node: &Node, now: Instant) -> Duration {
        self.extend_timeout(node, node.rpc.get_congestion().get_max_delay(), now)
    }

    /// The congestion of a third node delays no message from `leader`.
    fn get_follower_timeout(&self, node: &Node, leader: NodeId, now: Instant) -> Duration {
        let leader_delay = node.find_peer(leader).map(|peer| *peer.announced_delay.lock());
        let own_delay = node.rpc.get_congestion().get_own_delay();
        self.extend_timeout(node, own_delay.max(leader_delay.unwrap_or_default()), now)
    }

    fn extend_timeout(&self, node: &Node, congestion_delay: Duration, now: Instant) -> Duration {
        let timeout = node.timing.election_timeout * (1 << self.count_contact_losses(now));
        let extension = congestion_delay.saturating_mul(CONGESTION_FACTOR);
        timeout.saturating_add(extension).min(node.timing.max_election_timeout)
    }

    /// No announcement changes the time afterwards.
    fn postpone_campaign(&mut self, time: Instant) {
        (self.campaign_time, self.first_turn, self.is_announcement_due) = (time, None, false);
    }
}

impl Replica {
    pub(super) fn start_election_timer(&mut self, node: &Node, founding_rank: Option<usize>) {
        let (now, timing) = (node.runtime.now(), &node.timing);
        // An earlier process can have granted a lease.
        if founding_rank.is_none() && self.members.voters.len() != 1 {
            self.election.lease_end = now + MAX_LEASE;
        }
        let delay = match founding_rank {
            Some(rank) => timing.election_timeout * rank as u32,
            None => self.get_campaign_delay(node),
        };
        self.election.campaign_time = now.max(self.election.lease_end) + delay;
        node.timer_wakeup.notify_one();
    }

    pub(super) fn get_vote(&self) -> (u64, u64) {
        (self.raft.term, self.raft.vote)
    }

    fn describe_log(&self) -> CandidateLog {
        CandidateLog { is_verified: self.trust.is_verified(), last: self.get_last_id() }
    }

    /// Followers take turns, so that votes rarely split. A longer log goes first, since a shorter one
    /// would be refused. The order of equal logs differs between groups, which spreads a dead node's
    /// groups over the others.
    fn get_campaign_delay(&self, node: &Node) -> Duration {
        let candidates = self.members.voters.iter().filter(|id| id.0 != self.raft.leader_id);
        // The ids of one leader's groups tend to be congruent modulo the number of nodes.
        let (group, node_count) = (self.group.0 as usize, node.peers.read().len() + 1);
        let candidate_count = candidates.clone().count().max(1);
        let get_turn = |index| (index + group / node_count + group % node_count) % candidate_count;
        let own_turn = get_turn(candidates.clone().take_while(|id| **id != node.id).count());
        let own_log = self.describe_log();
        let is_earlier = |&(index, id): &(usize, &NodeId)| {
            let log = match self.election.candidates.get(id) {
                Some((log, time)) if node.runtime.now() - *time < node.timing.election_timeout => {
                    *log
                }
                _ => CandidateLog { is_verified: true, ..own_log },
            };
            log > own_log || log == own_log && get_turn(index) < own_turn
        };
        let mut rank = candidates.enumerate().filter(is_earlier).count();
        // Without announcements, all unverified replicas would have the same rank.
        if !own_log.is_verified {
            rank += own_turn;
        }
        node.timing.campaign_spacing * rank as u32 + node.timing.campaign_spacing / 8
    }

    /// Campaigns as soon as the lease allows.
    fn advance_campaign(&mut self, node: &Node, now: Instant) {
        let first_turn = now.max(self.election.lease_end);
        let time = first_turn + self.get_campaign_delay(node);
        self.election.contact_end = now;
        self.election.campaign_time = self.election.campaign_time.min(time);
        self.announce_log(node, first_turn);
        node.timer_wakeup.notify_one();
    }

    /// Tells the other voters once per lost leader, while all of them still have to wait.
    fn announce_log(&mut self, node: &Node, first_turn: Instant) {
        self.election.first_turn = self.election.first_turn.min(Some(first_turn));
        if !std::mem::take(&mut self.election.is_announcement_due) {
            return;
        }
        self.election.record_contact_loss(node.runtime.now());
        self.election.first_turn = Some(first_turn);
        self.election.campaign_time = first_turn + self.get_campaign_delay(node);
        let body = Body::AnnounceLog(self.describe_log());
        let message = Message { group: self.group, term: self.raft.term, body };
        let voters = self.members.voters.iter().filter(|id| id.0 != self.raft.leader_id);
        voters
            .filter_map(|id| node.find_peer(*id))
            .for_each(|peer| peer.queue_message(message.clone(), 0));
    }

    pub(super) fn record_candidate(&mut self, node: &Node, id: NodeId, log: CandidateLog) {
        self.election.candidates.insert(id, (log, node.runtime.now()));
        self.election.candidates.retain(|id, _| self.members.voters.contains(id));
        if let Some(first_turn) = self.election.first_turn {
            self.election.campaign_time = first_turn + self.get_campaign_delay(node);
            node.timer_wakeup.notify_one();
        }
    }

    /// Returns false if `term` is over, or if its leader must not be followed.
    pub(super) fn accept_leader(&mut self, node: &Node, leader: NodeId, term: u64) -> bool {
        if term < self.raft.term
            || (term == self.raft.term && self.raft.state == StateRole::Leader)
            || !self.may_follow(term)
        {
            return false;
        }
        if term > self.raft.term || self.raft.leader_id != leader.0 {
            self.raft.become_follower(term, leader.0);
        }
        let now = node.runtime.now();
        let timeout = self.election.get_follower_timeout(node, leader, now);
        self.election.contact_end = now + timeout * 3 / 4;
        self.election.campaign_time = now + timeout + self.get_campaign_delay(node);
        (self.election.election_count, self.election.first_grant_time) = (0, None);
        (self.election.first_turn, self.election.is_announcement_due) = (None, true);
        self.election.deferred_requests.clear();
        true
    }

    pub fn receive_heartbeat(
        &mut self,
        node: &Node,
        leader: NodeId,
        heartbeat: Heartbeat,
    ) -> HeartbeatAnswer {
        if !self.is_participating(node) || !is_valid_term(heartbeat.term) {
            return HeartbeatAnswer::Ignored;
        }
        if !self.accept_leader(node, leader, heartbeat.term) {
            return HeartbeatAnswer::HigherTerm(self.raft.term);
        }
        if self.is_empty() || self.trust.is_divergent() {
            return HeartbeatAnswer::NeedsSnapshot;
        }
        if heartbeat.commit_index <= self.raft.raft_log.last_index() {
            self.raft.raft_log.commit_to(heartbeat.commit_index);
        }
        self.heartbeat_commit_index = self.raft.raft_log.committed;
        let lease = node.timing.granted_lease;
        self.election.lease_end = self.election.lease_end.max(node.runtime.now() + lease);
        HeartbeatAnswer::from_lease(
            lease,
            self.raft.raft_log.committed - self.applied_index,
            self.trust.is_verified(),
        )
    }

    /// The term of the leader whose heartbeat this replica would answer with `Following`. One that has
    /// restarted has none until that leader has checked its log counter (I8).
    pub fn find_followed_term(&self, node: &Node) -> Option<u64> {
        let is_following = self.is_participating(node)
            && self.get_leader().is_some()
            && self.may_follow(self.raft.term)
            && !self.is_empty()
            && !self.trust.is_divergent();
        is_following.then_some(self.raft.term)
    }

    /// A failed connection usually means a dead process, so the election timeout is skipped.
    pub fn suspect_leader(&mut self, node: &Node, peer: NodeId) {
        if self.get_leader() == Some(peer) {
            self.advance_campaign(node, node.runtime.now());
        }
    }

    /// Protects a working leader, and its lease, from other candidates.
    pub(super) fn admit_candidate(
        &mut self,
        node: &Node,
        candidate: NodeId,
        request: &Message,
        kind: VoteKind,
    ) -> bool {
        let now = node.runtime.now();
        if request.term > self.raft.term && self.get_leader() == Some(candidate) {
            // The leader has stepped down or restarted, and its lease has ended with that.
            self.election.lease_end = now;
            // With a later time the replica would count as bound, and defer this request forever.
            self.advance_campaign(node, now);
        }
        let is_bound = now < self.election.lease_end.max(self.election.contact_end);
        // The voters' bounds end at slightly different times, and a lost request costs a whole turn.
        if is_bound && kind == VoteKind::PreVote && self.members.voters.contains(&candidate) {
            self.election.deferred_requests.insert(candidate, request.clone());
            node.timer_wakeup.notify_one();
        }
        kind == VoteKind::Transfer || (self.leader.is_none() && !is_bound)
    }

    /// Gives an election that this replica supports the time to finish. That time doubles with
    /// each attempt, because two syncs must fit into it however slow the disks are.
    pub(super) fn observe_votes(
        &mut self,
        node: &Node,
        vote_before: (u64, u64),
        role_before: StateRole,
    ) {
        let timeout = node.timing.election_timeout;
        let is_new_candidate =
            self.raft.state == StateRole::Candidate && role_before != StateRole::Candidate;
        let is_pre_vote_grant = |message: &RaftMessage| {
            message.msg_type == MessageType::MsgRequestPreVoteResponse && !message.reject
        };
        let delay = if self.get_vote() != vote_before && self.raft.vote != raft::INVALID_ID {
            let factor = 1 << self.election.election_count.min(5);
            self.election.election_count += 1;
            if is_new_candidate { timeout * factor / 2 } else { timeout * factor }
        } else if self.raft.msgs.iter().any(is_pre_vote_grant) {
            // Candidates that reach no quorum keep asking, and this can be the only one that does.
            let now = node.runtime.now();
            if now - *self.election.first_grant_time.get_or_insert(now) > timeout {
                return;
            }
            timeout / 5
        } else {
            return;
        };
        let time = node.runtime.now() + node.runtime.add_jitter(delay);
        let earliest_time = if is_new_candidate { time } else { self.election.campaign_time };
        self.election.postpone_campaign(time.max(earliest_time));
    }

    /// raft-rs requires a new leader's log to be durable.
    pub(super) fn can_campaign(&self, node: &Node) -> bool {
        let log = &self.raft.raft_log;
        self.members.voters.contains(&node.id)
            && log.persisted == log.last_index()
            && !self.trust.is_divergent()
            && self.may_elect(node, self.get_last_id())
    }

    /// Campaigns at once, which also tells the followers that the lease has ended.
    pub(super) fn step_down(&mut self, node: &Node, term: u64, reason: &str) {
        tracing::info!(group = %self.group, term = self.raft.term, reason, "Raft leader steps down");
        self.raft.become_follower(term, raft::INVALID_ID);
        self.election.campaign_time = node.runtime.now();
        node.timer_wakeup.notify_one();
    }

    /// Returns the time of the next call. `is_late` means that this process was not running.
    pub fn tick(&mut self, node: &Node, now: Instant, is_late: bool) -> Option<Instant> {
        if !self.is_participating(node) || !self.members.voters.contains(&node.id) {
            return None;
        }
        if self.leader.is_some() {
            self.check_leader_health(node, now, is_late);
            return None;
        }
        let (election, timing) = (&mut self.election, &node.timing);
        if is_late {
            election.postpone_campaign(election.campaign_time.max(now + timing.max_lease));
            election.deferred_requests.clear();
        }
        let bound_end = election.lease_end.max(election.contact_end);
        if now >= bound_end {
            let first_turn = election.contact_end + timing.election_timeout / 4;
            self.announce_log(node, first_turn);
            for (candidate, request) in std::mem::take(&mut self.election.deferred_requests) {
                self.receive_message(node, candidate, request);
            }
        }
        let election = &mut self.election;
        election.campaign_time = election.campaign_time.max(election.lease_end);
        if now >= election.campaign_time {
            election.postpone_campaign(now + node.runtime.add_jitter(timing.heartbeat_interval));
            election.first_grant_time = None;
            if self.can_campaign(node) && node.log_queue.is_durable(self.get_required_batch()) {
                counter!("stripefold_raft_campaigns_total").increment(1);
                self.step_local_message(MessageType::MsgHup, node.id);
            }
        }
        let campaign_time = self.election.campaign_time;
        Some(if now < bound_end { campaign_time.min(bound_end) } else { campaign_time })
    }

    pub(super) fn step_local_message(&mut self, msg_type: MessageType, sender: NodeId) {
        let _ = self.raft.step(RaftMessage { msg_type, from: sender.0, ..Default::default() });
    }
}
