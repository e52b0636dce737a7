//! Listing and evicting clients. None of the queries recalls a lease or waits for a client.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::metadata::FileLock;
use crate::{
    ClientId, Error, Inode, InodeId, Name, Result, Role, SessionId, ShardId, define_request,
};

/// The limit of each text in a [`ClientIdentity`], in bytes.
pub const MAX_IDENTITY_TEXT_LENGTH: usize = 255;
/// The limit of each list in a response.
pub const MAX_ROW_COUNT: usize = 1024;
pub const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(10);

/// What a client says about itself. Only its certificate is authenticated.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientIdentity {
    /// 0 for a session of format 1.
    pub id: ClientId,
    pub host: String,
    pub process_id: u32,
    pub mountpoint: String,
}

impl ClientIdentity {
    pub fn check_lengths(&self) -> Result<()> {
        let length = self.host.len().max(self.mountpoint.len());
        if length > MAX_IDENTITY_TEXT_LENGTH {
            return Err(Error::Invalid(format!(
                "host or mountpoint has {length} bytes, but the limit is {MAX_IDENTITY_TEXT_LENGTH}"
            )));
        }
        Ok(())
    }
}

/// A client's requests to all nodes within `duration`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub duration: Duration,
    pub request_count: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl Traffic {
    pub fn subtract_totals(self, earlier: Self) -> Self {
        Self {
            duration: self.duration.saturating_sub(earlier.duration),
            request_count: self.request_count.saturating_sub(earlier.request_count),
            sent_bytes: self.sent_bytes.saturating_sub(earlier.sent_bytes),
            received_bytes: self.received_bytes.saturating_sub(earlier.received_bytes),
        }
    }
}

/// Returns the sessions that follow `after`. A page below [`MAX_ROW_COUNT`] is the last one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSessions {
    pub shard: ShardId,
    pub after: SessionId,
}
define_request!(680, ListSessions => Vec<SessionReport>, Role::ADMIN);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionReport {
    pub id: SessionId,
    pub status: SessionStatus,
    pub locked_file_count: u64,
    pub read_lease_count: u64,
    pub write_lease_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionStatus {
    pub client: ClientIdentity,
    pub certificate_id: u64,
    pub state: SessionState,
    /// The time since the last renewal, or since the leader first saw the session.
    pub renewal_age: Duration,
    /// As reported in the last renewal.
    pub traffic: Traffic,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SessionState {
    Active,
    /// The lease term has ended without a renewal.
    Lapsed,
    /// Fenced. Its leases stay in force until its term ends.
    Evicted,
}

/// Fences the client's sessions in `shard`, releases their locks, and refuses new ones. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvictClient {
    pub shard: ShardId,
    pub client: ClientId,
}
define_request!(681, EvictClient => (), Role::ADMIN);

/// Like [`EvictClient`], but the locks last until `session_timeout`. Returns once no change that
/// `shard` has accepted from the client can still take effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareEviction {
    pub shard: ShardId,
    pub client: ClientId,
}
define_request!(3101, PrepareEviction => (), Role::ADMIN);

/// Why a mount refuses all calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum FenceReason {
    #[error(
        "it has lost a lock, or changes whose calls had returned; stop its jobs and run \
         `stripefold restart-mount --end-fence`"
    )]
    LostChanges,
    #[error(
        "an operator has evicted it; stop its jobs and run `stripefold restart-mount --end-fence`"
    )]
    Eviction,
    #[error(
        "shard {shard} was rolled back after this mount had seen its log index {seen_index}; mount \
         the file system again"
    )]
    Rollback { shard: ShardId, seen_index: u64 },
}

/// A fenced client repeats this to the root directory's shard, whose leader keeps it for a lease term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportFence {
    pub client: ClientIdentity,
    pub reason: FenceReason,
}
define_request!(1081, ReportFence => (), Role::ANY);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListFencedClients;
define_request!(1082, ListFencedClients => Vec<ReportFence>, Role::ANY);

/// Returns what can delay an operation on `inode` in `shard`. Lock waiters come last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListBlockers {
    pub shard: ShardId,
    pub inode: InodeId,
}
define_request!(682, ListBlockers => Vec<Blocker>, Role::ANY);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Blocker {
    pub kind: BlockerKind,
    /// `None` if the session has ended.
    pub session: Option<SessionStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockerKind {
    OwnedTree,
    WriteLease,
    /// A revocation of a read lease that is neither acknowledged nor timed out.
    Revocation,
    Lock(FileLock),
    MappedRange(FileLock),
    LockWaiter(FileLock),
}

/// Reads the committed state, which lacks the changes that a write lease holder has only logged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeekInode {
    pub inode: InodeId,
}
define_request!(683, PeekInode => Option<Inode>, Role::ANY);

/// Like [`PeekInode`], for an entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeekEntry {
    pub shard: ShardId,
    pub directory: InodeId,
    pub name: Name,
}
define_request!(684, PeekEntry => Option<InodeId>, Role::ADMIN);

/// Searches a bounded number of the committed entries of one partition for a name of `inode`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindEntryName {
    pub shard: ShardId,
    pub directory: InodeId,
    pub inode: InodeId,
}
define_request!(685, FindEntryName => Option<Name>, Role::ANY);

/// Counts for `duration`, and returns the busiest directories.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SampleDirectoryLoad {
    pub shard: ShardId,
    pub duration: Duration,
}
define_request!(686, SampleDirectoryLoad => Vec<(InodeId, DirectoryLoad)>, Role::ADMIN);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DirectoryLoad {
    /// Lookups and pages of listings.
    pub read_count: u64,
    /// Created, removed and replaced entries.
    pub change_count: u64,
}

impl DirectoryLoad {
    pub const ONE_READ: Self = Self { read_count: 1, change_count: 0 };
    pub const ONE_CHANGE: Self = Self { read_count: 0, change_count: 1 };

    pub fn add_load(&mut self, other: Self) {
        self.read_count += other.read_count;
        self.change_count += other.change_count;
    }
}

/// The `max_count` directories with the most operations, in descending order.
pub fn select_busiest_directories(
    loads: impl IntoIterator<Item = (InodeId, DirectoryLoad)>,
    max_count: usize,
) -> Vec<(InodeId, DirectoryLoad)> {
    let mut rows = Vec::from_iter(loads);
    rows.sort_by_key(|(id, load)| (std::cmp::Reverse(load.read_count + load.change_count), *id));
    rows.truncate(max_count);
    rows
}
