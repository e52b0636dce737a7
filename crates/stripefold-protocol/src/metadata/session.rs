//! Sessions and leases.
//!
//! A client may answer from its cache only under a granted lease, and only during the session's
//! *term*: until `lease_term` after it *sent* the last successful request for a term. It applies a
//! reply's revocations before it extends the term. A session and its read leases outlast the term,
//! because the shard reports their revocations until they are acknowledged.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::clients::{ClientIdentity, Traffic};
use crate::{
    CacheId, FileKind, Inode, InodeId, NodeId, Result, Role, SessionId, ShardId, Timestamp,
    define_request,
};

/// Grants beyond this count are refused until the session releases leases.
pub const MAX_LEASES_PER_SESSION: usize = 32_768;
/// The limit of each list in a request.
pub const MAX_BATCH_LENGTH: usize = 4096;
/// The longest time that a long poll waits before it returns an empty result.
pub const LONG_POLL_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionHandle {
    pub shard: ShardId,
    pub id: SessionId,
}

/// Opens a session that only the caller's certificate can use. An unused duplicate just expires.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenSession {
    pub shard: ShardId,
    pub client: ClientIdentity,
}
define_request!(100, OpenSession => SessionTerms, Role::ANY);

/// The shard's settings override the client's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SessionTerms {
    pub session: SessionHandle,
    pub lease_term: Duration,
    pub session_timeout: Duration,
    pub garbage_retention: Duration,
    /// The number of open sessions, this one included. See [`crate::space::compute_share`].
    pub rank: u64,
    /// The first result of [`crate::space::RenewSpaceGrant`], or 0.
    pub granted_bytes: u64,
    /// The first result of [`crate::space::RequestStagingCredit`].
    pub staging_credit_bytes: u64,
    /// The leader's wall clock.
    pub time: Timestamp,
}

/// Releases the session's leases, locks and pins and fences its stripes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseSession {
    pub session: SessionHandle,
}
define_request!(101, CloseSession => (), Role::ANY);

/// Renews sessions in the shards that one node leads. Each result is a renewal, or `NotLeader`,
/// `SessionExpired` or another error.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewSessions {
    pub sessions: Vec<RenewalRequest>,
    pub traffic: Traffic,
}
define_request!(1220, RenewSessions => Vec<Result<RenewalReply>>, Role::ANY);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RenewalRequest {
    pub session: SessionHandle,
    /// The last [`Renewal::pin_request`] that the client has fulfilled.
    pub pin_request: u64,
    /// Without a term the session only stays open, and no change waits for its leases.
    pub needs_term: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewalReply {
    pub renewal: Renewal,
    /// The log index at the renewal. A write lease that was granted up to it can have ended
    /// unreported while the session had no term.
    pub index: u64,
    /// The shard has logged that the session has no term, so no later leader waits for it either.
    pub is_lapsed: bool,
    /// The session has a lock grant or owns a tree. Without a term its client would count as silent.
    pub has_locks: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renewal {
    /// Every revocation that is not acknowledged.
    pub revocations: Vec<Revocation>,
    /// Grows before the shard purges unlinked inodes. The client fulfils it once each inode of the
    /// shard that was open at its arrival is closed or pinned. See [`encode_pin_request`].
    pub pin_request: u64,
    /// Grows when [`super::ListAccessTimes`] can have a new result.
    pub access_index: u64,
}

/// The request for the inodes that were unlinked up to the log index `index`. If `is_urgent` is set,
/// the client pins at once instead of waiting for closes.
pub fn encode_pin_request(index: u64, is_urgent: bool) -> u64 {
    index << 1 | u64::from(is_urgent)
}

pub fn is_pin_request_urgent(pin_request: u64) -> bool {
    pin_request & 1 != 0
}

/// Long poll. Returns when one of the sessions has an error or a revocation with a larger index
/// than its cursor. The results are the revocations of [`RenewSessions`], without a renewal. A client resets
/// a cursor to 0 after an error, since a new leader can have missed acknowledgements.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollRevocations {
    pub cursors: Vec<(SessionHandle, u64)>,
}
define_request!(103, PollRevocations => Vec<Result<Vec<Revocation>>>, Role::ANY);

/// Long poll to a follower. Returns the shards that have another leader than in `leaders`, so that a
/// lease holder finds a new leader without first detecting that the old one is silent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollLeaders {
    pub leaders: Vec<(ShardId, NodeId)>,
}
define_request!(1221, PollLeaders => Vec<(ShardId, NodeId)>, Role::ANY);

/// Sent once no cache of the client, the kernel's included, answers from the revoked leases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcknowledgeRevocations {
    pub session: SessionHandle,
    pub revocations: Vec<Revocation>,
}
define_request!(104, AcknowledgeRevocations => (), Role::ANY);

/// The client cannot drop its pages of `inode` before its own commit to that file has returned. It repeats
/// this while that lasts. Returns true if another session has reported the same since its previous report,
/// so that each commit waits for the other client's acknowledgement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportBlockedRevocation {
    pub session: SessionHandle,
    pub inode: InodeId,
    /// False in the first report, which never returns true.
    pub is_repeated: bool,
}
define_request!(5950, ReportBlockedRevocation => bool, Role::ANY);

/// Returns `None` for a lease that is refused because other clients are changing its data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcquireLeases {
    pub session: SessionHandle,
    pub cache: CacheId,
    pub keys: Vec<LeaseKey>,
    /// Those of `keys` whose absence has cost the client more reads than a revocation would cost.
    /// The shard grants them after a shorter time without changes.
    pub urgent_keys: Vec<LeaseKey>,
}
define_request!(105, AcquireLeases => Vec<Option<Grant>>, Role::ANY);

/// Releases leases that no cache uses any more. Each key is paired with its [`Grant::index`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseLeases {
    pub session: SessionHandle,
    pub leases: Vec<(LeaseKey, u64)>,
}
define_request!(106, ReleaseLeases => (), Role::ANY);

/// Returns inode numbers that the shard never assigns itself. They outlast the session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReserveInodeNumbers {
    pub session: SessionHandle,
}
define_request!(107, ReserveInodeNumbers => Range<u64>, Role::ANY);

/// What a lease covers within one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LeaseKey {
    /// The directory's present and absent names in this shard, and everything about the shard's
    /// non-directory inodes whose `parent` it is, unless they are volatile. For a directory that
    /// is not split, also its times and link count.
    ///
    /// The id can be that of a regular file. The lease then covers its data, and
    /// validates only what is read after the grant.
    Contents(InodeId),
    /// The directory's own inode, in its home shard, except for changes of times and link count
    /// that are caused by its entries.
    Attributes(InodeId),
    /// The write lease: the right to change what `Contents` covers, and what `Attributes` covers
    /// unless the directory is split, before the shard knows of it. The holder sends its
    /// [log](super::ApplyLog) before it acknowledges a revocation.
    Exclusive(InodeId),
    /// Has no effect and is never granted. Data of release 0.2.0 has such rows until their sessions expire.
    Removal(InodeId, InodeBlock),
    /// The directory's name with this hash, while it refers to a subdirectory. It is a part of
    /// `Contents` that survives changes of other names, and validates only what is read after the
    /// grant.
    Subdirectory(InodeId, u64),
}

/// The inode numbers of one [`ReserveInodeNumbers`], modulo 2^44.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InodeBlock(u32);

impl InodeBlock {
    pub const LENGTH: u64 = 4096;
}

impl LeaseKey {
    pub fn for_subdirectory(directory: InodeId, name: &crate::Name) -> Self {
        Self::Subdirectory(directory, name.compute_hash(directory))
    }

    pub fn is_write_lease(self) -> bool {
        matches!(self, Self::Exclusive(_))
    }

    pub fn get_directory(self) -> InodeId {
        let (Self::Contents(directory)
        | Self::Attributes(directory)
        | Self::Exclusive(directory)
        | Self::Removal(directory, _)
        | Self::Subdirectory(directory, _)) = self;
        directory
    }
}

impl Inode {
    /// The lease, in this inode's shard, under which it may be cached.
    pub fn get_lease_key(&self) -> Option<LeaseKey> {
        match self.kind {
            FileKind::Directory => Some(LeaseKey::Attributes(self.id)),
            _ => (!self.is_volatile).then_some(LeaseKey::Contents(self.parent)),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The log index of the grant.
    pub index: u64,
    /// The grant validates the replies whose `index` is at least this.
    pub unchanged_since: u64,
    /// For a `Contents` lease, the entries of the partition.
    pub entry_count: u64,
    /// For a `Contents` lease on a directory that is not split, the time since its last change.
    pub unchanged_duration: Duration,
    /// For a write lease in a tree that the session owns, its root. Such a lease does not time out.
    pub owned_tree: Option<InodeId>,
}

/// Ends the grants of `key` that have a smaller index. It can overtake the grant's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revocation {
    pub index: u64,
    pub key: LeaseKey,
}
