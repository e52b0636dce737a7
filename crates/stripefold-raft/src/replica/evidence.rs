//! What other nodes and clients know to be committed, and what that forbids (I8).
//!
//! Raft alone never elects a replica that lacks a committed entry, so these rules cost no liveness.
//! They take effect only after disks have lost entries that they had acknowledged.

use raft::StateRole;
use stripefold_protocol::history::{ReplicaCondition, ReplicaSummary, get_timeline};
use stripefold_protocol::{Error, Result};

use super::{Phase, Replica};
use crate::entry::{EntryId, EntryRun};
use crate::node::Node;

#[derive(Default)]
pub(super) struct Evidence {
    /// The last entry that a node has reported as committed.
    witnessed: EntryId,
    /// The highest index that a client has reported. Clients are less trusted than nodes, so this
    /// counts only until the first leader after the start of the process.
    client_index: u64,
    has_had_leader: bool,
    /// The term of a leader whose entries contradict the committed ones.
    conflicting_term: Option<u64>,
    /// The commit index at the last signal to [`Node::commit_advanced`].
    signalled_index: u64,
}

impl Replica {
    pub fn get_committed_id(&self) -> EntryId {
        let log = &self.raft.raft_log;
        EntryId { term: log.term(log.committed).unwrap_or(0), index: log.committed }
    }

    /// The last entry that this replica knows to be committed, in its log or elsewhere.
    pub fn get_known_commit(&self) -> EntryId {
        std::cmp::max_by_key(self.get_committed_id(), self.evidence.witnessed, |id| id.index)
    }

    /// True if no log can hold both `id` and the committed entries.
    fn contradicts_commit(&self, id: EntryId) -> bool {
        let committed = self.get_committed_id();
        if id.index > committed.index {
            return id.term < committed.term;
        }
        id.term > committed.term
            || self.raft.raft_log.term(id.index).is_ok_and(|term| term != 0 && term != id.term)
    }

    fn contradicts_witnesses(&self) -> bool {
        let witnessed = self.evidence.witnessed;
        // A restored group can reach the same term again, and a leader has all entries of its term.
        let lacks_own_entry = self.raft.state == StateRole::Leader
            && self.raft.term == witnessed.term
            && self.raft.raft_log.last_index() < witnessed.index;
        witnessed.index > 0 && (lacks_own_entry || self.contradicts_commit(witnessed))
    }

    pub fn record_witnessed_entry(&mut self, node: &Node, id: EntryId) {
        let known = self.evidence.witnessed;
        // A contradiction is kept until an operator resolves it with a new timeline.
        let is_replaceable =
            get_timeline(id.index) > get_timeline(known.index) || !self.contradicts_witnesses();
        if is_replaceable && (id.index > known.index || self.contradicts_commit(id)) {
            self.evidence.witnessed = id;
        }
        if self.leader.is_some() && !self.may_elect(node, self.get_last_id()) {
            self.step_down(node, self.raft.term, "another node has seen other committed entries");
        }
    }

    pub fn record_client_index(&mut self, index: u64) {
        if !self.evidence.has_had_leader {
            self.evidence.client_index = self.evidence.client_index.max(index);
        }
    }

    /// Called after each change of the replica.
    pub(super) fn update_evidence(&mut self, node: &Node) {
        if self.get_leader().is_some() {
            (self.evidence.has_had_leader, self.evidence.client_index) = (true, 0);
        }
        let committed = self.raft.raft_log.committed;
        if self.leader.is_some() && self.evidence.signalled_index != committed {
            self.evidence.signalled_index = committed;
            node.commit_advanced.notify_one();
        }
    }

    fn get_witnessed_index(&self) -> u64 {
        self.evidence.witnessed.index.max(self.evidence.client_index)
    }

    fn can_hold_witnessed_entries(&self, last: EntryId) -> bool {
        last.index >= self.get_witnessed_index() && last.term >= self.evidence.witnessed.term
    }

    /// Whether a candidate whose log ends at `last` may get this replica's vote, be it itself.
    pub(super) fn may_elect(&self, node: &Node, last: EntryId) -> bool {
        (self.evidence.has_had_leader || node.lifecycle.are_votes_allowed())
            && self.can_hold_witnessed_entries(last)
            && !self.contradicts_witnesses()
    }

    /// A replica with contradicted entries keeps them, unless an operator has abandoned their timeline.
    pub(super) fn may_follow(&self, term: u64) -> bool {
        get_timeline(term) > get_timeline(self.raft.raft_log.committed)
            || (self.evidence.conflicting_term != Some(term) && !self.contradicts_witnesses())
    }

    /// Looks for entries of the leader of `term` that would replace committed ones.
    pub(super) fn check_append(&mut self, term: u64, run: &EntryRun) {
        let committed = self.raft.raft_log.committed;
        let terms = [run.previous.term].into_iter().chain(run.entries.iter().map(|entry| entry.0));
        let mut ids = terms.zip(run.previous.index..=committed);
        if term >= self.raft.term
            && ids.any(|(term, index)| self.contradicts_commit(EntryId { term, index }))
        {
            self.evidence.conflicting_term = Some(term);
            self.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    fn has_usable_state(&self) -> bool {
        !self.is_empty() && !self.trust.is_divergent()
    }

    /// Returns `None` for a replica that needs a snapshot.
    pub fn summarize(&self) -> Option<ReplicaSummary> {
        let last = self.get_last_id();
        let has_conflict = self.evidence.conflicting_term == Some(self.raft.term);
        let condition = if has_conflict || self.contradicts_witnesses() {
            ReplicaCondition::Diverged
        } else if self.get_leader().is_none() && !self.can_hold_witnessed_entries(last) {
            ReplicaCondition::Outdated
        } else {
            ReplicaCondition::Current
        };
        let (witnessed_index, is_leader) = (self.get_witnessed_index(), self.leader.is_some());
        self.has_usable_state().then_some(ReplicaSummary {
            last,
            witnessed_index,
            is_leader,
            condition,
        })
    }

    /// Leaves the group and commits the whole log, any of which can have been acknowledged. Returns
    /// its last index. [`Self::finish_installation`] continues with `timeline`.
    pub fn end_timeline(&mut self, timeline: u64, should_have_state: bool) -> Result<u64> {
        let last_index = self.raft.raft_log.last_index();
        let known_timeline = get_timeline(self.raft.term.max(self.get_witnessed_index()));
        if self.phase != Phase::Open
            || (should_have_state && !self.has_usable_state())
            || timeline <= known_timeline
        {
            return Err(Error::Invalid(format!(
                "group {} cannot start timeline {timeline}: it is {:?} at index {last_index} and \
                 knows timeline {known_timeline}",
                self.group, self.phase
            )));
        }
        self.phase = Phase::Applying;
        self.evidence = Evidence { has_had_leader: true, ..Evidence::default() };
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.raft.raft_log.commit_to(last_index);
        Ok(last_index)
    }
}
