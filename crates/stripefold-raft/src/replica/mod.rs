//! The consensus state of one group. Nothing here blocks or waits: a caller changes the replica
//! under its lock, and [`Replica::dispatch_work`] hands the consequences to the host's tasks.

mod durability;
mod election;
mod evidence;
mod fanout;
mod leader;
mod replication;
mod tickets;
mod trust;

use std::sync::Arc;

use raft::eraftpb::HardState;
use raft::{Raft, StateRole};
use stripefold_protocol::{Error, NodeId, RaftGroupId, Result};
use tokio::sync::watch;

pub(crate) use self::durability::CommittedEntries;
use self::durability::WriteState;
use self::election::ElectionState;
use self::evidence::Evidence;
use self::leader::LeaderState;
pub(crate) use self::leader::{Completion, WriteSetEntry};
pub(crate) use self::replication::HeartbeatOutcome;
pub(crate) use self::tickets::EntryTicket;
use self::trust::Trust;
use crate::entry::{EntryId, get_membership_change};
use crate::entry_log::EntryLog;
use crate::group::GroupCore;
use crate::log_record::ReplayedGroup;
use crate::log_writer::BatchNumber;
use crate::message::{Body, Message};
use crate::node::Node;
use crate::state_store::Checkpoint;
use crate::{GroupMembers, GroupStatus, Leadership};

const MAX_APPEND_SIZE: u64 = 512 << 10;
const MAX_APPENDS_IN_FLIGHT: usize = 32;
/// A follower with more unapplied entries ignores appends.
const MAX_APPLY_BACKLOG: u64 = 1 << 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// The group is not opened yet, or it is removed.
    Closed,
    Open,
    /// A snapshot is replacing the state, so the log must not change.
    Installing,
    /// The replica applies the rest of its log before it starts a new timeline.
    Applying,
}

/// The answers to one request of a peer.
pub(crate) struct Answers {
    pub receiver: NodeId,
    pub messages: Vec<Message>,
    pub required_batch: BatchNumber,
}

struct Watchers {
    leadership: watch::Sender<Leadership>,
    applied_index: watch::Sender<u64>,
}

pub(crate) struct Replica {
    group: RaftGroupId,
    raft: Raft<EntryLog>,
    phase: Phase,
    /// The membership after the entry at `members_index`, which follows the commit index.
    members: GroupMembers,
    members_index: u64,
    applied_index: u64,
    is_apply_scheduled: bool,
    /// The commit index at the last heartbeat.
    heartbeat_commit_index: u64,
    min_snapshot: EntryId,
    write: WriteState,
    election: ElectionState,
    evidence: Evidence,
    leader: Option<LeaderState>,
    pub trust: Trust,
    /// `None` once the group is removed.
    watchers: Option<Watchers>,
}

impl Replica {
    pub fn new(
        node: &Node,
        group: RaftGroupId,
        checkpoint: &Checkpoint,
        replayed: ReplayedGroup,
    ) -> Result<Self> {
        let applied_index = checkpoint.applied.index;
        let raft = create_raft(node, replayed.into_log(group, checkpoint)?, applied_index)?;
        Ok(Self {
            group,
            write: WriteState::new(&raft, applied_index),
            raft,
            phase: Phase::Closed,
            members: checkpoint.members.clone(),
            members_index: applied_index,
            applied_index,
            is_apply_scheduled: false,
            heartbeat_commit_index: 0,
            min_snapshot: checkpoint.min_snapshot,
            election: ElectionState::default(),
            evidence: Evidence::default(),
            leader: None,
            trust: Trust::default(),
            watchers: Some(Watchers {
                leadership: watch::Sender::default(),
                applied_index: watch::Sender::new(applied_index),
            }),
        })
    }

    /// `founding_rank` is this node's index among the founders of a group that it has just created.
    pub fn open(&mut self, node: &Node, founding_rank: Option<usize>) {
        self.phase = Phase::Open;
        if founding_rank.is_some() {
            self.trust = Trust::new_verified();
        }
        self.apply_committed_changes(node);
        self.start_election_timer(node, founding_rank);
    }

    /// Returns what the group must remember after its removal.
    pub fn close(&mut self) -> (HardState, EntryId) {
        self.phase = Phase::Closed;
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.leader = None;
        if let Some(watchers) = self.watchers.take() {
            publish_if_changed(&watchers.leadership, self.get_leadership());
        }
        (self.raft.hard_state(), self.get_last_id().max(self.min_snapshot))
    }

    fn is_participating(&self, node: &Node) -> bool {
        self.phase == Phase::Open && node.lifecycle.is_active()
    }

    /// True until the first snapshot of a replica that is not a founder.
    fn is_empty(&self) -> bool {
        self.members_index == 0
    }

    pub fn get_last_index(&self) -> u64 {
        self.raft.raft_log.last_index()
    }

    fn get_last_id(&self) -> EntryId {
        EntryId { term: self.raft.raft_log.last_term(), index: self.raft.raft_log.last_index() }
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        (self.raft.leader_id != raft::INVALID_ID).then_some(NodeId(self.raft.leader_id))
    }

    fn get_leadership(&self) -> Leadership {
        let is_serving = self.trust.may_serve()
            && self.leader.as_ref().is_some_and(|leader| leader.first_index <= self.applied_index);
        Leadership { leader: self.get_leader(), term: self.raft.term, is_serving }
    }

    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        match &self.watchers {
            Some(watchers) => watchers.leadership.subscribe(),
            None => watch::channel(self.get_leadership()).1,
        }
    }

    pub fn watch_applied_index(&self) -> watch::Receiver<u64> {
        match &self.watchers {
            Some(watchers) => watchers.applied_index.subscribe(),
            None => watch::channel(self.applied_index).1,
        }
    }

    pub fn get_status(&self, node: &Node) -> GroupStatus {
        let followers = self.leader.iter().flat_map(|leader| leader.followers.keys());
        GroupStatus {
            leadership: self.get_leadership(),
            members: self.members.clone(),
            commit_index: self.raft.raft_log.committed,
            applied_index: self.applied_index,
            read_count: self.leader.as_ref().map_or(0, |leader| leader.read_count),
            followers: followers
                .filter_map(|id| Some((*id, self.get_follower_status(node, *id)?)))
                .collect(),
            divergent_nodes: self.trust.list_divergent_nodes(node.runtime.now()),
            is_disputed: self.leader.is_some() && self.trust.is_disputed(),
        }
    }

    /// Drops what it cannot use: Raft tolerates lost messages.
    pub fn receive_message(&mut self, node: &Node, sender: NodeId, message: Message) {
        if !self.is_participating(node) {
            return;
        }
        if !message.is_valid(self.raft.raft_log.last_index(), self.raft.term) {
            tracing::warn!(group = %self.group, %sender, "dropping an invalid Raft message");
            return;
        }
        let (term, mut voter_commit) = (message.term, None);
        let is_accepted = match message.body {
            Body::Append { ref run, .. } => {
                self.check_append(term, run);
                self.accept_leader(node, sender, term);
                let backlog = self.raft.raft_log.committed - self.applied_index;
                self.may_follow(term)
                    && !self.is_empty()
                    && backlog < MAX_APPLY_BACKLOG
                    && !self.is_write_queue_full(node)
                    && !node.log_window.is_full()
            }
            Body::RequestVote { kind, last, committed } => {
                voter_commit = Some(committed);
                last >= self.min_snapshot
                    && self.may_elect(node, last)
                    && self.admit_candidate(node, sender, &message, kind)
            }
            Body::AnswerVote { committed, .. } => {
                voter_commit = Some(committed);
                true
            }
            Body::TimeoutNow => self.can_campaign(node),
            Body::AnnounceLog(log) => {
                self.record_candidate(node, sender, log);
                false
            }
            Body::AppendAccepted { .. } | Body::AppendRejected { .. } => {
                // On a saturated link, heartbeats queue behind appends.
                if let Some((follower, _)) = self.find_follower(term, sender) {
                    follower.answer_time = Some(node.runtime.now());
                }
                if let Body::AppendAccepted { index } = message.body
                    && term == self.raft.term
                    && self.is_append_deferred(sender)
                {
                    return self.record_deferred_match(term, sender, index);
                }
                true
            }
        };
        if !is_accepted {
            return;
        }
        let (vote_before, role_before) = (self.get_vote(), self.raft.state);
        let unwritten_size = self.raft.raft_log.unstable.entries_size;
        if let Err(error) = self.raft.step(message.into_raft(sender)) {
            tracing::debug!(group = %self.group, %sender, %error, "Raft refused a message");
        }
        node.record_accepted_entries(
            self.raft.raft_log.unstable.entries_size.saturating_sub(unwritten_size),
        );
        // A vote can be the only message that shows that a membership change is committed.
        if let Some(id) = voter_commit.filter(|id| id.term > 0)
            && self.raft.state != StateRole::Leader
        {
            self.raft.raft_log.maybe_commit(id.index, id.term);
        }
        self.observe_votes(node, vote_before, role_before);
    }

    /// Answers to the peer in `answers` go there instead of into its outbox.
    pub fn dispatch_work(
        &mut self,
        node: &Arc<Node>,
        core: &Arc<GroupCore>,
        answers: Option<&mut Answers>,
    ) {
        self.apply_committed_changes(node);
        self.update_leader_state(node);
        self.update_evidence(node);
        // Every committed membership change is in effect, which is all that raft-rs asks of "applied".
        let log = &self.raft.raft_log;
        self.raft.commit_apply(log.committed.min(log.persisted));
        if matches!(self.phase, Phase::Open | Phase::Applying)
            && !self.is_apply_scheduled
            && !self.trust.is_divergent()
            && self.is_apply_due()
        {
            self.is_apply_scheduled = true;
            node.apply_queues.schedule_group(core);
        }
        self.schedule_write(node, core);
        self.schedule_replication(node, core);
        self.update_fanout(node, core);
        self.route_messages(node, answers);
        self.acknowledge_tickets(node);
        self.complete_reads();
        self.evict_entries(node);
        if let Some(watchers) = &self.watchers {
            publish_if_changed(&watchers.leadership, self.get_leadership());
            publish_if_changed(&watchers.applied_index, self.applied_index);
        }
    }

    fn apply_committed_changes(&mut self, node: &Node) {
        // A smaller quorum can advance the commit index, hence the loop.
        while self.members_index < self.raft.raft_log.committed {
            let log = &self.raft.raft_log;
            let (start, end) = (self.members_index + 1, log.committed + 1);
            let unstable_start = log.unstable.offset.clamp(start, end);
            let mut changes = log.store.get_membership_changes(start..unstable_start);
            if unstable_start < end {
                let entries = log.unstable.slice(unstable_start, end);
                changes.extend(entries.iter().filter_map(get_membership_change));
            }
            self.members_index = log.committed;
            for change in changes {
                if !self.members.apply_change(change) {
                    continue;
                }
                tracing::info!(group = %self.group, ?change, "Raft membership changed");
                if let Err(error) = self.raft.apply_conf_change(&change.to_conf_change()) {
                    node.runtime.exit_process(&format!("raft-rs refused {change:?}: {error}"));
                }
                let is_leading_voter =
                    self.raft.state == StateRole::Leader && self.members.voters.contains(&node.id);
                if self.raft.state != StateRole::Follower && !is_leading_voter {
                    self.raft.become_follower(self.raft.term, raft::INVALID_ID);
                }
                self.update_followers(node);
            }
        }
    }

    fn route_messages(&mut self, node: &Node, mut answers: Option<&mut Answers>) {
        let required_batch = self.get_required_batch();
        for raft_message in self.raft.msgs.drain(..) {
            let Some(mut message) = Message::from_raft(self.group, &raft_message) else { continue };
            if let Some(leader) = self.leader.as_ref().filter(|leader| leader.term == message.term)
            {
                leader.tickets.attach_to(&mut message);
            }
            let receiver = NodeId(raft_message.to);
            match &mut answers {
                Some(answers) if answers.receiver == receiver && message.is_answer() => {
                    answers.required_batch = answers.required_batch.max(required_batch);
                    answers.messages.push(message);
                }
                _ => {
                    if let Some(peer) = node.find_peer(receiver) {
                        peer.queue_message(message, required_batch);
                    }
                }
            }
        }
    }
}

fn publish_if_changed<T: PartialEq + Copy>(sender: &watch::Sender<T>, value: T) {
    if *sender.borrow() != value {
        sender.send_replace(value);
    }
}

/// The host never calls `tick`, so the election timeouts that raft-rs draws have no effect.
fn create_raft(node: &Node, log: EntryLog, applied_index: u64) -> Result<Raft<EntryLog>> {
    let config = raft::Config {
        id: node.id.0,
        applied: applied_index,
        max_size_per_msg: MAX_APPEND_SIZE,
        max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
        pre_vote: true,
        // Followers learn the commit index from the next append or heartbeat.
        skip_bcast_commit: true,
        ..Default::default()
    };
    Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))
        .map_err(|error| Error::Invalid(format!("cannot start a Raft replica: {error}")))
}
