//! The operation log: changes that a client has made under write leases, in the order of its calls.

use serde::{Deserialize, Serialize};

use super::{AttributeChanges, Effects, Mutate, NewInode, SessionHandle};
use crate::acknowledgement::Ticket;
use crate::{CacheId, InodeId, Name, Result, Role, Timestamp, define_request};

/// The limit of operations that a client has not seen applied, per shard.
pub const MAX_LOG_LENGTH: usize = 512;

/// Applies those of `operations` that are new, and then `mutation`, in one log entry.
///
/// Each request repeats all operations that its client has not seen applied, so requests can overtake
/// each other. An operation whose lease has ended is refused, and ends the epoch. Its requests
/// then fail with `Stale` and do not execute `mutation`, and the client sends [`ReplayLog`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ApplyLog {
    pub session: SessionHandle,
    /// Counts from 1. The client raises it after a replay, which fences its earlier requests.
    pub epoch: u64,
    /// The position of the first operation.
    pub start: u64,
    pub operations: Vec<LoggedOperation>,
    /// The reply reports the operations from this position on.
    pub report_start: u64,
    /// See [`Mutate::observed_time`].
    pub observed_time: Timestamp,
    pub mutation: Option<Mutate>,
    pub ticket: Option<Ticket>,
}
define_request!(250, ApplyLog => LogReply, Role::ANY);

/// Ends the epoch of `log`, and applies its new operations although their leases or their session
/// have ended. Returns [`LogReply::report`]. Fails for good, with `Stale`, at the first operation whose
/// names or inodes another client has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplayLog {
    /// Without a mutation.
    pub log: ApplyLog,
    pub cache: CacheId,
    /// One item per operation.
    pub preconditions: Vec<Preconditions>,
}
define_request!(1080, ReplayLog => Effects, Role::ANY);

/// The inodes on which an operation depends, each with the ctime that the client knew before it.
pub type Preconditions = [Option<(InodeId, Timestamp)>; 2];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogReply {
    /// The current state of the names and inodes that the reported operations have changed.
    pub report: Effects,
    pub mutation_result: Option<Result<Effects>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoggedOperation {
    /// The leases that the operation needs were granted at or before this log index.
    pub grant_index: u64,
    /// The time that the client has shown.
    pub time: Timestamp,
    pub inode: InodeId,
    pub change: LoggedChange,
}

/// Each needs the write leases of its directories, and those that cover its inodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LoggedChange {
    /// Its number is from [`super::ReserveInodeNumbers`].
    /// Except in a replay, the session gets its three leases, with [`LoggedOperation::grant_index`] as their index.
    Create {
        directory: InodeId,
        name: Name,
        inode: NewInode,
    },
    /// Removes a name of a file or of an empty directory.
    Remove {
        directory: InodeId,
        name: Name,
    },
    SetAttributes(AttributeChanges),
    /// `replaced` is the file whose only name is `target`. A directory replaces nothing, stays below
    /// an ancestor in its shard.
    Rename {
        source: (InodeId, Name),
        target: (InodeId, Name),
        replaced: Option<InodeId>,
    },
    Link {
        directory: InodeId,
        name: Name,
    },
    /// The session gets the lease of the file's data, with [`LoggedOperation::grant_index`] as its index. A replay
    /// skips it.
    LeaseData,
}

impl LoggedOperation {
    /// The names that it changes, each with its directory.
    pub fn list_names(&self) -> impl Iterator<Item = (InodeId, &Name)> {
        let names = match &self.change {
            LoggedChange::Create { directory, name, .. }
            | LoggedChange::Link { directory, name }
            | LoggedChange::Remove { directory, name } => [Some((*directory, name)), None],
            LoggedChange::SetAttributes(_) | LoggedChange::LeaseData => [None, None],
            LoggedChange::Rename { source, target, .. } => {
                [source, target].map(|(directory, name)| Some((*directory, name)))
            }
        };
        names.into_iter().flatten()
    }

    /// The inodes that it changes, other than the directories of its names.
    pub fn list_inodes(&self) -> impl Iterator<Item = InodeId> {
        let replaced = match self.change {
            LoggedChange::Rename { replaced, .. } => replaced,
            LoggedChange::Create { .. }
            | LoggedChange::Link { .. }
            | LoggedChange::Remove { .. }
            | LoggedChange::SetAttributes(_)
            | LoggedChange::LeaseData => None,
        };
        replaced.into_iter().chain([self.inode])
    }
}
