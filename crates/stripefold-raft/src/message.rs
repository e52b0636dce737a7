//! The requests between Raft hosts. No network byte reaches the protobuf parser of raft-rs.

use std::time::Duration;

use raft::eraftpb::{Message as RaftMessage, MessageType};
use serde::{Deserialize, Serialize};
use stripefold_platform::WriteBatch;
use stripefold_protocol::acknowledgement::Ticket;
use stripefold_protocol::{NodeId, RaftGroupId, Role, define_request, encode};

use crate::GroupMembers;
use crate::entry::{EntryId, EntryRun, MAX_NUMBER, Payload};
use crate::packed_pairs::PackedPairs;
use crate::witness::LogCounter;

/// Part of every request and response.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub sender: NodeId,
    pub receiver: NodeId,
    pub sender_counter: LogCounter,
    /// What the sender has witnessed of the receiver (I8).
    pub receiver_counter: Option<LogCounter>,
    /// See [`stripefold_rpc::Congestion`].
    pub sender_delay: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Envelope<T> {
    pub header: Header,
    /// `None` in a response if the request was refused.
    pub body: Option<T>,
}

/// The response holds the answers, and is sent once they are durable.
pub(crate) type DeliverMessages = Envelope<Vec<Message>>;
define_request!(300, DeliverMessages => Envelope<Vec<Message>>, Role::NODE);

/// Answered from memory, so a slow disk or state machine never delays it.
pub(crate) type DeliverHeartbeats = Envelope<Vec<Heartbeat>>;
define_request!(301, DeliverHeartbeats => Envelope<Vec<HeartbeatAnswer>>, Role::NODE);

/// The periodic form of [`DeliverHeartbeats`]. Most answers are equal, so
/// the response has each run of them once, with its length.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HeartbeatBatch(pub Vec<Heartbeat>);
pub(crate) type DeliverHeartbeatBatch = Envelope<HeartbeatBatch>;
define_request!(1020, DeliverHeartbeatBatch => Envelope<Vec<(HeartbeatAnswer, usize)>>, Role::NODE);

pub(crate) type DeliverSnapshotChunk = Envelope<SnapshotChunk>;
define_request!(302, DeliverSnapshotChunk => Envelope<SnapshotAnswer>, Role::NODE);

/// A chunk with changes of the keys that earlier chunks have passed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ChunkWithChanges {
    pub chunk: SnapshotChunk,
    pub changes: WriteBatch,
}
type DeliverChunkWithChanges = Envelope<ChunkWithChanges>;
define_request!(3610, DeliverChunkWithChanges => Envelope<SnapshotAnswer>, Role::NODE);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub group: RaftGroupId,
    pub term: u64,
    pub commit_index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum HeartbeatAnswer {
    /// The follower grants no vote for `lease_milliseconds`.
    Following {
        lease_milliseconds: u32,
        /// Committed entries that the follower would have to apply before it could serve as leader.
        unapplied_count: u64,
        is_verified: bool,
    },
    NeedsSnapshot,
    HigherTerm(u64),
    /// The replica is not open.
    Ignored,
}

impl HeartbeatAnswer {
    pub fn from_lease(lease: Duration, unapplied_count: u64, is_verified: bool) -> Self {
        let lease_milliseconds = lease.as_millis().try_into().unwrap_or(u32::MAX);
        Self::Following { lease_milliseconds, unapplied_count, is_verified }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub group: RaftGroupId,
    pub term: u64,
    /// Random identity of the transfer.
    pub transfer: u64,
    pub sequence: u64,
    pub applied: EntryId,
    pub members: GroupMembers,
    pub pairs: PackedPairs,
    pub is_last: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum SnapshotAnswer {
    Continue,
    /// The replica holds all entries of the snapshot.
    Complete,
    /// The receiver has too many running transfers.
    Postponed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Message {
    pub group: RaftGroupId,
    pub term: u64,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    // Each ticket has the index of an entry of the message's term.
    Append { run: EntryRun, commit_index: u64, tickets: Vec<(u64, Ticket)> },
    AppendAccepted { index: u64 },
    AppendRejected { index: u64, hint: EntryId },
    RequestVote { kind: VoteKind, last: EntryId, committed: EntryId },
    AnswerVote { is_pre_vote: bool, is_granted: bool, committed: EntryId },
    TimeoutNow,
    // The sender has lost its leader. Orders the candidates, and is never passed to raft-rs.
    AnnounceLog(CandidateLog),
}

/// The greatest one campaigns first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CandidateLog {
    pub is_verified: bool,
    pub last: EntryId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum VoteKind {
    PreVote,
    Vote,
    /// Requested by the leader, so it overrides leases.
    Transfer,
}

impl Message {
    /// Returns `None` for the message types that the host replaces with its own mechanisms.
    pub fn from_raft(group: RaftGroupId, message: &RaftMessage) -> Option<Self> {
        let RaftMessage { index, commit, .. } = *message;
        let id = EntryId { term: message.log_term, index };
        let committed = EntryId { term: message.commit_term, index: commit };
        let request_vote = |kind| Body::RequestVote { kind, last: id, committed };
        let answer_vote =
            |is_pre_vote| Body::AnswerVote { is_pre_vote, is_granted: !message.reject, committed };
        let body = match message.msg_type {
            MessageType::MsgAppend => {
                let run = EntryRun::new(id, &message.entries);
                Body::Append { run, commit_index: commit, tickets: Vec::new() }
            }
            MessageType::MsgAppendResponse if message.reject => {
                Body::AppendRejected { index, hint: EntryId { index: message.reject_hint, ..id } }
            }
            MessageType::MsgAppendResponse => Body::AppendAccepted { index },
            MessageType::MsgRequestPreVote => request_vote(VoteKind::PreVote),
            MessageType::MsgRequestVote if message.context.is_empty() => {
                request_vote(VoteKind::Vote)
            }
            MessageType::MsgRequestVote => request_vote(VoteKind::Transfer),
            MessageType::MsgRequestPreVoteResponse => answer_vote(true),
            MessageType::MsgRequestVoteResponse => answer_vote(false),
            MessageType::MsgTimeoutNow => Body::TimeoutNow,
            _ => return None,
        };
        Some(Self { group, term: message.term, body })
    }

    /// Leaves out the commit index of votes: raft-rs would read entries that may be on disk.
    pub fn into_raft(self, sender: NodeId) -> RaftMessage {
        let mut message = RaftMessage { from: sender.0, term: self.term, ..Default::default() };
        message.msg_type = match self.body {
            Body::Append { run, commit_index, .. } => {
                (message.log_term, message.index) = (run.previous.term, run.previous.index);
                message.commit = commit_index;
                message.entries = run.into_entries().into();
                MessageType::MsgAppend
            }
            Body::AppendAccepted { index } => {
                message.index = index;
                MessageType::MsgAppendResponse
            }
            Body::AppendRejected { index, hint } => {
                (message.reject, message.index) = (true, index);
                (message.log_term, message.reject_hint) = (hint.term, hint.index);
                MessageType::MsgAppendResponse
            }
            Body::RequestVote { kind, last, .. } => {
                (message.log_term, message.index) = (last.term, last.index);
                match kind {
                    VoteKind::PreVote => MessageType::MsgRequestPreVote,
                    VoteKind::Vote | VoteKind::Transfer => MessageType::MsgRequestVote,
                }
            }
            Body::AnswerVote { is_pre_vote, is_granted, .. } => {
                message.reject = !is_granted;
                match is_pre_vote {
                    true => MessageType::MsgRequestPreVoteResponse,
                    false => MessageType::MsgRequestVoteResponse,
                }
            }
            Body::TimeoutNow => MessageType::MsgTimeoutNow,
            Body::AnnounceLog(_) => unreachable!("the replica consumes announcements"),
        };
        message
    }

    /// False for a message that could fail an assertion in raft-rs.
    pub fn is_valid(&self, own_last_index: u64, own_term: u64) -> bool {
        is_valid_term(self.term)
            && match &self.body {
                Body::Append { run, .. } => run.is_valid(self.term),
                Body::AppendAccepted { index } => self.term != own_term || *index <= own_last_index,
                Body::AppendRejected { index, hint } => hint.index.max(*index) < MAX_NUMBER,
                Body::RequestVote { last, .. } => last.is_valid(self.term),
                Body::AnswerVote { .. } | Body::TimeoutNow | Body::AnnounceLog(_) => true,
            }
    }

    pub fn is_answer(&self) -> bool {
        matches!(
            self.body,
            Body::AppendAccepted { .. } | Body::AppendRejected { .. } | Body::AnswerVote { .. }
        )
    }

    pub fn list_tickets(&self) -> impl Iterator<Item = (RaftGroupId, EntryId, Ticket)> {
        let tickets = match &self.body {
            Body::Append { tickets, .. } => &tickets[..],
            _ => &[],
        };
        tickets
            .iter()
            .map(|&(index, ticket)| (self.group, EntryId { term: self.term, index }, ticket))
    }

    /// True if the leader that has created `entry` counts this message towards its commit.
    pub fn accepts_entry(&self, group: RaftGroupId, entry: EntryId) -> bool {
        (self.group, self.term) == (group, entry.term)
            && matches!(self.body, Body::AppendAccepted { index } if index >= entry.index)
    }

    /// An upper bound of the encoded length.
    pub fn estimate_length(&self) -> usize {
        let Body::Append { run, tickets, .. } = &self.body else { return 64 };
        let lengths = run.entries.iter().map(|(_, payload)| match payload {
            Payload::Command(command) => 32 + command.len(),
            Payload::Membership(_) => 32,
            Payload::Comparison(step) => 32 + encode(step).len(),
        });
        64 + 20 * tickets.len() + lengths.sum::<usize>()
    }
}

pub(crate) fn is_valid_term(term: u64) -> bool {
    (1..MAX_NUMBER).contains(&term)
}
