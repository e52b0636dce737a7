//! What a leader does for its callers: proposals, reads, membership changes and transfers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use metrics::counter;
use raft::StateRole;
use raft::eraftpb::MessageType;
use stripefold_platform::Instant;
use stripefold_protocol::confirmation::LeadershipClaim;
use stripefold_protocol::{Error, NodeId, Result};
use tokio::sync::oneshot;

use super::Replica;
use super::fanout::Fanout;
use super::replication::Follower;
use super::tickets::{EntryTicket, Tickets};
use crate::MembershipChange;
use crate::apply::AnyOutput;
use crate::entry::{EntryId, Payload, get_entry_size};
use crate::node::Node;

const MAX_PENDING_READ_COUNT: usize = 1 << 16;
/// A leader hands over to a follower when a log write, a read of the store or a full log window lasts
/// this many election timeouts.
const STALLED_LOG_FACTOR: u32 = 10;

/// Receives the outcome of a proposal.
pub(crate) type Completion = Box<dyn FnOnce(Result<AnyOutput>) + Send>;
pub(super) type OutputReceiver = oneshot::Receiver<Result<AnyOutput>>;

pub(crate) struct WriteSetEntry {
    pub write_set: Bytes,
    pub ticket: Option<EntryTicket>,
    pub complete: Completion,
}

struct Proposal {
    index: u64,
    size: usize,
    complete: Completion,
}

struct Read {
    /// The first heartbeat round that is sent after the read began, or 0 under a lease.
    round: u64,
    index: u64,
    sender: oneshot::Sender<Result<()>>,
}

#[derive(Default)]
pub(super) struct LeaderState {
    pub term: u64,
    /// The first entry of `term`.
    pub first_index: u64,
    pub followers: BTreeMap<NodeId, Follower>,
    /// Numbers the heartbeats to all followers in the order in which they are built.
    pub last_round: u64,
    /// A quorum has answered this round or a later one.
    confirmed_round: u64,
    lease_end: Instant,
    /// Set for the rest of the term: a delayed `TimeoutNow` could override the lease at any time.
    transfer_deadline: Option<Instant>,
    start_time: Instant,
    /// The quorum is not checked before then.
    grace_end: Instant,
    proposals: VecDeque<Proposal>,
    proposal_size: usize,
    reads: VecDeque<Read>,
    /// They must not queue behind the reads that wait for a heartbeat.
    unconfirmed_reads: VecDeque<Read>,
    pub read_count: u64,
    pub tickets: Tickets,
    pub fanout: Fanout,
}

impl LeaderState {
    pub fn take_proposal(&mut self, index: u64) -> Option<Completion> {
        let proposal = self.proposals.pop_front_if(|proposal| proposal.index == index)?;
        self.proposal_size -= proposal.size;
        Some(proposal.complete)
    }
}

impl Replica {
    fn create_not_leader_error(&self) -> Error {
        Error::NotLeader { leader: self.raft.lead_transferee.map(NodeId).or(self.get_leader()) }
    }

    /// Follows a change of the role in raft-rs.
    pub(super) fn update_leader_state(&mut self, node: &Node) {
        let led_term = (self.raft.state == StateRole::Leader).then_some(self.raft.term);
        if let Some(leader) = self.leader.take_if(|leader| Some(leader.term) != led_term) {
            let error = self.create_not_leader_error();
            for proposal in leader.proposals {
                (proposal.complete)(Err(error.clone()));
            }
            for read in leader.reads.into_iter().chain(leader.unconfirmed_reads) {
                let _ = read.sender.send(Err(error.clone()));
            }
        }
        if let (Some(term), None) = (led_term, &self.leader) {
            tracing::info!(group = %self.group, term, "elected as Raft leader");
            counter!("stripefold_raft_elections_won_total").increment(1);
            self.election.election_count = 0;
            self.leader = Some(LeaderState {
                term,
                first_index: self.raft.raft_log.last_index(),
                start_time: node.runtime.now(),
                grace_end: node.runtime.now() + self.election.get_timeout(node, node.runtime.now()),
                ..Default::default()
            });
            self.update_followers(node);
        }
    }

    /// Follows a change of the membership.
    pub(super) fn update_followers(&mut self, node: &Node) {
        let Some(leader) = &mut self.leader else { return };
        leader.followers.retain(|id, _| self.members.contains(*id));
        for id in self.members.voters.union(&self.members.learners).filter(|id| **id != node.id) {
            leader.followers.entry(*id).or_default();
        }
        self.update_confirmation();
        self.start_broadcast(node);
    }

    /// The highest value that a quorum of voters has reached, where this node has `own_value`.
    fn get_quorum_value<T: Ord + Copy>(&self, own_value: T, get_value: fn(&Follower) -> T) -> T {
        let find_follower = |id| self.leader.as_ref()?.followers.get(id);
        let voters = self.members.voters.iter();
        let mut values: Vec<T> =
            voters.map(|id| find_follower(id).map_or(own_value, get_value)).collect();
        values.sort_unstable();
        values[(values.len() - 1) / 2]
    }

    /// Recomputes what the heartbeat answers prove.
    pub(super) fn update_confirmation(&mut self) {
        let round = self.get_quorum_value(u64::MAX, |follower| follower.answered_round);
        let lease_end =
            self.get_quorum_value(Instant(Duration::MAX), |follower| follower.lease_end);
        if let Some(leader) = &mut self.leader {
            (leader.confirmed_round, leader.lease_end) = (round, lease_end);
        }
    }

    pub fn propose_command(&mut self, node: &Node, command: Bytes) -> Result<OutputReceiver> {
        self.check_trusted()?;
        self.append_proposal(node, Payload::Command(command))
    }

    pub(super) fn append_proposal(
        &mut self,
        node: &Node,
        payload: Payload,
    ) -> Result<OutputReceiver> {
        self.admit_proposal(node)?;
        let (sender, receiver) = oneshot::channel();
        self.append_entry(node, payload, Box::new(|result| drop(sender.send(result))));
        Ok(receiver)
    }

    /// Returns the index of the next entry.
    pub fn admit_write_sets(&self, node: &Node, term: u64) -> Result<u64> {
        self.check_trusted()?;
        if self.raft.term != term {
            return Err(self.create_not_leader_error());
        }
        self.admit_proposal(node)?;
        Ok(self.get_last_index() + 1)
    }

    /// Appends all entries and returns true, or none if they no longer continue the log.
    pub fn append_write_sets(
        &mut self,
        node: &Node,
        term: u64,
        first_index: u64,
        entries: Vec<WriteSetEntry>,
    ) -> bool {
        let error = match self.admit_write_sets(node, term) {
            Ok(index) => (index != first_index).then_some(Error::Busy),
            Err(error) => Some(error),
        };
        for WriteSetEntry { write_set, ticket, complete } in entries {
            if let Some(error) = &error {
                complete(Err(error.clone()));
                continue;
            }
            self.append_entry(node, Payload::Command(write_set), complete);
            if let Some(ticket) = ticket {
                self.add_ticket(ticket);
            }
        }
        error.is_none()
    }

    fn admit_proposal(&self, node: &Node) -> Result<()> {
        let Some(leader) = self.leader.as_ref().filter(|_| self.raft.lead_transferee.is_none())
        else {
            return Err(self.create_not_leader_error());
        };
        if self.is_write_queue_full(node) || leader.proposal_size >= node.get_group_memory_limit() {
            node.counters.refused_proposals.increment(1);
            return Err(Error::Busy);
        }
        Ok(())
    }

    /// Only appends. The log writer and the peers' senders collect all new entries when they run.
    fn append_entry(&mut self, node: &Node, payload: Payload, complete: Completion) {
        // The proposers of other entries wait for the followers, or for all to learn of a commit.
        let is_deferrable = matches!(&payload, Payload::Command(command) if !command.is_empty());
        let entry = payload.into_entry(EntryId::default());
        let size = get_entry_size(&entry);
        let is_appended = self.raft.append_entry(&mut [entry]);
        let leader = self.leader.as_mut().filter(|_| is_appended);
        let leader = leader.expect("raft-rs has no size limit, and a leader admitted the entry");
        node.counters.proposals.increment(1);
        node.record_accepted_entries(size);
        let index = self.raft.raft_log.last_index();
        leader.proposals.push_back(Proposal { index, size, complete });
        leader.proposal_size += size;
        if is_deferrable { self.defer_command(node, size) } else { self.start_broadcast(node) }
    }

    /// Returns `None` if the change is in effect already.
    pub fn propose_change(
        &mut self,
        node: &Node,
        change: MembershipChange,
    ) -> Result<Option<OutputReceiver>> {
        let leader = self.leader.as_ref().ok_or_else(|| self.create_not_leader_error())?;
        if self.raft.raft_log.committed < leader.first_index.max(self.raft.pending_conf_index) {
            return Err(Error::Busy);
        }
        let group = self.group;
        match change {
            MembershipChange::Remove(id) if id == node.id => {
                return Err(Error::Invalid(format!(
                    "cannot remove node {id}: it leads group {group}"
                )));
            }
            MembershipChange::Promote(id) if !self.members.contains(id) => {
                return Err(Error::Invalid(format!("node {id} is not a learner of group {group}")));
            }
            _ if !self.members.clone().apply_change(change) => return Ok(None),
            MembershipChange::Promote(id) if !self.is_caught_up(node, id) => {
                return Err(Error::Busy);
            }
            _ => {}
        }
        let receiver = self.append_proposal(node, Payload::Membership(change))?;
        self.raft.pending_conf_index = self.raft.raft_log.last_index();
        Ok(Some(receiver))
    }

    pub fn transfer_leadership(&mut self, node: &Node, target: NodeId) -> Result<()> {
        let is_ready = self.members.voters.contains(&target) && self.is_caught_up(node, target);
        let Some(leader) = &mut self.leader else { return Err(self.create_not_leader_error()) };
        if target == node.id || self.raft.lead_transferee == Some(target.0) {
            return Ok(());
        }
        if !is_ready || leader.transfer_deadline.is_some() {
            return Err(Error::Busy);
        }
        leader.transfer_deadline =
            Some(node.runtime.now() + self.election.get_timeout(node, node.runtime.now()));
        self.start_broadcast(node);
        self.step_local_message(MessageType::MsgTransferLeader, target);
        Ok(())
    }

    /// Returns the index that a read has to wait for.
    fn count_read(&mut self) -> Result<u64> {
        self.check_trusted()?;
        let Some(leader) = &mut self.leader else { return Err(self.create_not_leader_error()) };
        leader.read_count += 1;
        let index = self.raft.raft_log.committed.max(leader.first_index);
        Ok(index.max(leader.tickets.early_index))
    }

    /// Like [`Self::start_read`], for a read whose client confirms the returned claim.
    pub fn start_unconfirmed_read(
        &mut self,
        node: &Node,
    ) -> Result<(LeadershipClaim, Option<oneshot::Receiver<Result<()>>>)> {
        let index = self.count_read()?;
        let voters = self.members.voters.iter().copied().collect();
        let claim = LeadershipClaim { leader: node.id, term: self.raft.term, voters };
        if index <= self.applied_index {
            return Ok((claim, None));
        }
        let leader = self.leader.as_mut().expect("only a leader counts a read");
        if leader.unconfirmed_reads.len() >= MAX_PENDING_READ_COUNT {
            return Err(Error::Busy);
        }
        let (sender, receiver) = oneshot::channel();
        leader.unconfirmed_reads.push_back(Read { round: 0, index, sender });
        Ok((claim, Some(receiver)))
    }

    /// Returns `None` if the read can proceed at once.
    pub fn start_read(&mut self, node: &Node) -> Result<Option<oneshot::Receiver<Result<()>>>> {
        let index = self.count_read()?;
        let leader = self.leader.as_mut().expect("only a leader counts a read");
        // The followers can have other settings, such as the defaults of an earlier release.
        let has_lease = !node.timing.granted_lease.is_zero()
            && leader.transfer_deadline.is_none()
            && node.runtime.now() < leader.lease_end;
        let counters = &node.counters;
        if has_lease { &counters.lease_reads } else { &counters.quorum_reads }.increment(1);
        if has_lease && index <= self.applied_index {
            return Ok(None);
        }
        if leader.reads.len() >= MAX_PENDING_READ_COUNT {
            return Err(Error::Busy);
        }
        let round = if has_lease { 0 } else { leader.last_round + 1 };
        if !has_lease && leader.reads.back().is_none_or(|read| read.round != round) {
            let peers = self.members.voters.iter().filter_map(|id| node.find_peer(*id));
            peers.for_each(|peer| peer.request_heartbeat(self.group));
        }
        let (sender, receiver) = oneshot::channel();
        leader.reads.push_back(Read { round, index, sender });
        Ok(Some(receiver))
    }

    pub(super) fn complete_reads(&mut self) {
        let Some(leader) = &mut self.leader else { return };
        let is_ready = |read: &mut Read| {
            read.round <= leader.confirmed_round && read.index <= self.applied_index
        };
        for reads in [&mut leader.reads, &mut leader.unconfirmed_reads] {
            while let Some(read) = reads.pop_front_if(is_ready) {
                let _ = read.sender.send(Ok(()));
            }
        }
    }

    /// Otherwise a successor needs this node's disk for its election and for each commit.
    fn has_quorum_of_followers(&self, node: &Node) -> bool {
        let statuses =
            self.members.voters.iter().filter_map(|id| self.get_follower_status(node, *id));
        2 * statuses.filter(|status| status.is_active).count() > self.members.voters.len()
    }

    pub(super) fn check_leader_health(&mut self, node: &Node, now: Instant, is_late: bool) {
        let timeout = self.election.get_timeout(node, now);
        let last_contact = self.get_quorum_value(Some(now), |follower| follower.answer_time);
        let Some(leader) = &mut self.leader else { return };
        if is_late {
            leader.grace_end = leader.grace_end.max(now + node.timing.max_lease);
        }
        if now < leader.grace_end {
            return;
        }
        let max_stall_duration = node.timing.election_timeout * STALLED_LOG_FACTOR;
        // The successor's reads can hang too, so each leader waits for the whole duration.
        let read_stall_duration =
            node.store.watchdog.get_read_stall_duration().min(now - leader.start_time);
        let write_stall_starts =
            [node.log_queue.get_write_start(), node.log_window.get_stall_start()];
        if last_contact.is_none_or(|time| now - time > timeout) {
            self.election.record_contact_loss(now);
            self.step_down(node, self.raft.term, "no quorum");
        } else if leader.transfer_deadline.is_some_and(|deadline| now >= deadline) {
            self.step_down(node, self.raft.term, "leadership transfer timed out");
        } else if read_stall_duration > max_stall_duration
            || write_stall_starts
                .into_iter()
                .flatten()
                .any(|start| now - start > max_stall_duration)
                && self.has_quorum_of_followers(node)
        {
            let last_index = Some(self.raft.raft_log.last_index());
            let has_whole_log = |id: &&NodeId| {
                self.get_follower_status(node, **id).map(|status| status.matched_index)
                    == last_index
            };
            // A fixed choice could alternate between two nodes whose reads hang.
            let targets = Vec::from_iter(self.members.voters.iter().filter(has_whole_log).copied());
            if let Some(index) = (node.runtime.generate_u64() as usize).checked_rem(targets.len()) {
                let _ = self.transfer_leadership(node, targets[index]);
            }
        }
    }
}
