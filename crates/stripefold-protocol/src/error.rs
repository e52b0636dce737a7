//! The error type of every request.

use serde::{Deserialize, Serialize};

use crate::{InodeId, NodeId, ShardId};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// A definite refusal that the application receives as an errno.
    #[error("{}", std::io::Error::from_raw_os_error(*.0 as i32))]
    Posix(Errno),
    /// The outcome of a mutation is unknown: a deposed leader's proposal can still commit.
    #[error("node is not the leader of the Raft group")]
    NotLeader { leader: Option<NodeId> },
    /// The outcome is unknown.
    #[error("request timed out")]
    Timeout,
    /// The outcome is unknown.
    #[error("connection failed: {0}")]
    Unreachable(String),
    /// Backpressure, or work that is still in progress. Send the same request again after a delay.
    #[error("node is busy")]
    Busy,
    /// The mutation met a concurrent operation and had no effect. Retry with a new sequence number.
    #[error("conflict with a concurrent operation")]
    Conflict,
    #[error("session has expired")]
    SessionExpired,
    /// The request used a stale partition list and had no effect.
    #[error("directory {directory} is split over {} shards", partitions.len())]
    DirectorySplit { directory: InodeId, partitions: Vec<ShardId> },
    /// The request used a stale placement group. Carries the current entry.
    #[error("placement group {} has epoch {}", .0.id, .0.epoch)]
    StaleEpoch(Box<crate::PlacementGroup>),
    /// The address now belongs to a node with another identity.
    #[error("request was addressed to another node id")]
    WrongNode,
    #[error("fragment not found")]
    FragmentNotFound,
    #[error("corrupt data: {0}")]
    Corrupt(String),
    /// Too few nodes or fragments are available to answer correctly.
    #[error("unavailable: {0}")]
    Unavailable(String),
    #[error("not authorized: {0}")]
    Unauthorized(String),
    #[error("invalid request: {0}")]
    Invalid(String),
    #[error("disk error: {0}")]
    Disk(String),
    /// The leader has to materialize the directory first. No client receives this error.
    #[error("directory {0} is not materialized")]
    LazyDirectory(InodeId),
    #[error("an operator has evicted this client; mount the file system again")]
    Evicted,
    /// Like `LazyDirectory`, for one inode.
    #[error("inode {0} is not materialized")]
    LazyInode(InodeId),
    /// Like `LazyDirectory`, for one name, which the image may not have.
    #[error("entry {0:?} is not materialized")]
    LazyName(Box<(InodeId, crate::Name)>),
}

/// File system errors. The discriminants are Linux errno values. Stored results encode a variant
/// by its index, so a new one goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Errno {
    NotPermitted = 1,
    NotFound = 2,
    Interrupted = 4,
    Io = 5,
    NoSuchOffset = 6,
    ArgumentTooLong = 7,
    BadFileHandle = 9,
    WouldBlock = 11,
    Exists = 17,
    NotDirectory = 20,
    IsDirectory = 21,
    InvalidArgument = 22,
    FileTooLarge = 27,
    NoSpace = 28,
    TooManyLinks = 31,
    OutOfRange = 34,
    NameTooLong = 36,
    NoLocks = 37,
    NotEmpty = 39,
    NoData = 61,
    NotSupported = 95,
    Stale = 116,
    AccessDenied = 13,
    Busy = 16,
    ReadOnly = 30,
    QuotaExceeded = 122,
}

impl Error {
    pub fn to_errno(&self) -> Errno {
        match self {
            Self::Posix(errno) => *errno,
            _ => Errno::Io,
        }
    }

    /// True for a disk error that says nothing about the stored data. The variant has only a message,
    /// and its encoding is released.
    pub fn is_environment_failure(&self) -> bool {
        /// `EAGAIN`, `ENOMEM`, `EACCES`, `ENFILE`, `EMFILE` and `EROFS`.
        const CODES: [i32; 6] = [11, 12, 13, 23, 24, 30];
        let descriptions = CODES.map(|code| std::io::Error::from_raw_os_error(code).to_string());
        matches!(self, Self::Disk(message) if descriptions.iter().any(|text| message.contains(text)))
    }

    /// True if the identical request can succeed later or on another replica.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::NotLeader { .. } | Self::Timeout | Self::Unreachable(_) | Self::Busy)
    }
}

impl From<Errno> for Error {
    fn from(errno: Errno) -> Self {
        Self::Posix(errno)
    }
}

/// True also if a quota of the local file system is exhausted. Both end when space is freed.
pub fn is_disk_full(error: &std::io::Error) -> bool {
    matches!(error.kind(), std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded)
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        if is_disk_full(&error) { Errno::NoSpace.into() } else { Self::Disk(error.to_string()) }
    }
}
