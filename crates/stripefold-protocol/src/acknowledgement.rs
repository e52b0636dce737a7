//! Acknowledgements that the replicas of a Raft group send directly to a client.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::history::EntryId;
use crate::{NodeId, RaftGroupId, Role, define_request};

/// A random number by which a client names the log entry of its request before it has an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// Answered once the replica has synced the entry of `ticket`, or with `Timeout`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForAcknowledgement {
    pub group: RaftGroupId,
    pub ticket: Ticket,
}
define_request!(320, WaitForAcknowledgement => Acknowledgement, Role::ANY);

/// `node` has accepted `entry` while its own term was the entry's term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub node: NodeId,
    pub entry: EntryId,
    /// Only from the leader, and only if it allows the client to return before the ordinary reply.
    pub early_reply: Option<EarlyReply>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EarlyReply {
    /// The encoded response, which holds once a majority of `voters` has acknowledged the entry.
    pub response: Bytes,
    pub voters: Vec<NodeId>,
}
