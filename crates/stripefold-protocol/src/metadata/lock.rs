//! File locks. A shard grants ranges to a session, whose client hands them out to lock owners and
//! keeps them until they are recalled. See docs/design/locks.md.

use serde::{Deserialize, Serialize};

use super::SessionHandle;
use crate::{InodeId, Role, define_request};

/// The limit of ranges that the owners of one client hold on one inode.
pub const MAX_HELD_LOCK_COUNT: usize = 8192;
/// The limit of ranges in a [`LockGrant`], which includes some that no owner holds.
pub const MAX_GRANTED_LOCK_COUNT: usize = 2 * MAX_HELD_LOCK_COUNT;

/// `owner` and `pid` have a meaning only within one client, and are 0 in a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileLock {
    pub class: LockClass,
    pub mode: LockMode,
    pub owner: u64,
    pub pid: u32,
    pub start: u64,
    /// Inclusive.
    pub end: u64,
}

/// Locks of different classes do not conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockClass {
    Flock,
    /// POSIX and open file description locks.
    Range,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    Exclusive,
    Unlocked,
}

impl FileLock {
    pub fn for_range(mode: LockMode, start: u64, end: u64) -> Self {
        Self { class: LockClass::Range, mode, owner: 0, pid: 0, start, end }
    }

    pub fn remove_owner(self) -> Self {
        Self { owner: 0, pid: 0, ..self }
    }

    pub fn with_mode(self, mode: LockMode) -> Self {
        Self { mode, ..self }
    }

    pub fn is_exclusive(&self) -> bool {
        self.mode == LockMode::Exclusive
    }

    pub fn is_whole_file(&self) -> bool {
        (self.start, self.end) == (0, u64::MAX)
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.class == other.class && self.start <= other.end && other.start <= self.end
    }

    /// Ignores the owners.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.overlaps(other) && (self.is_exclusive() || other.is_exclusive())
    }

    /// True if `locks` include each byte of the range in this mode or a stronger one.
    pub fn is_covered_by<'a>(&self, locks: impl IntoIterator<Item = &'a Self> + Clone) -> bool {
        let mut position = self.start;
        loop {
            let byte = Self { start: position, end: position, ..*self };
            let is_cover = |lock: &&Self| {
                lock.overlaps(&byte) && (lock.is_exclusive() || !self.is_exclusive())
            };
            match locks.clone().into_iter().find(is_cover) {
                Some(lock) if lock.end < self.end => position = lock.end + 1,
                cover => return cover.is_some(),
            }
        }
    }
}

/// All that one session may lock on one inode without a message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockGrant {
    /// The log index of the last change. A client ignores a grant that is not newer than its own.
    pub index: u64,
    /// The inode's version when a lock was last added. A holder reads no older one.
    pub inode_version: u64,
    /// Sorted. They can overlap.
    pub locks: Vec<FileLock>,
}

/// Recalls the conflicting grants of other sessions, and adds `lock` to the session's grant if
/// their owners do not hold it. Idempotent. Fails with `NoLocks` if the file is another session's
/// shared memory ([`ClaimMappedRange`]).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestLock {
    pub session: SessionHandle,
    pub inode: InodeId,
    pub lock: FileLock,
    pub kind: LockRequestKind,
    /// From [`LockReply::Queued`].
    pub ticket: Option<u64>,
}
define_request!(115, RequestLock => LockReply, Role::ANY);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockRequestKind {
    /// Only reports a conflict.
    Test,
    Try,
    /// Stays queued during a conflict.
    Wait,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LockReply {
    Granted(LockGrant),
    /// The answer to a test.
    Free,
    Conflict(FileLock),
    /// The lock is contended, or the long poll has ended. A request with this ticket keeps its position, on any leader.
    Queued {
        ticket: u64,
    },
    /// The lock is reserved for a request with this ticket for a moment. A client that has died
    /// during its wait thus gets no grant.
    Offered {
        ticket: u64,
    },
}

/// Reduces the grant to `kept`, unless it has changed after `index`. Returns the current grant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReturnLocks {
    pub session: SessionHandle,
    pub inode: InodeId,
    pub index: u64,
    pub kept: Vec<FileLock>,
}
define_request!(170, ReturnLocks => LockGrant, Role::ANY);

/// Gives `session` the grant that its client had when its previous session expired. Fails with
/// `Stale` if a conflicting lock can have been granted since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReclaimLocks {
    pub session: SessionHandle,
    pub inode: InodeId,
}
define_request!(3100, ReclaimLocks => LockGrant, Role::ANY);

/// Before a lock of an expired session passes on, each shard raises a *barrier* for all sessions of its
/// client. They then refuse changes and replays with `SessionExpired`.
///
/// Lifts the session's barrier unless it was raised after `index`. The client must have verified its
/// locks since it learned of that index. Fails with `SessionExpired` if not even a replay is possible.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LiftChangeBarrier {
    pub session: SessionHandle,
    /// With `None` the request only reads.
    pub index: Option<u64>,
}
define_request!(7300, LiftChangeBarrier => BarrierStatus, Role::ANY);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BarrierStatus {
    pub is_session_open: bool,
    /// The log index of the barrier that remains.
    pub index: Option<u64>,
}

/// Like [`super::CloseSession`], but the locks pass on only behind barriers ([`LiftChangeBarrier`]).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AbandonSession {
    pub session: SessionHandle,
}
define_request!(7301, AbandonSession => (), Role::ANY);

/// Returns once the session's running mutations no longer wait for other shards, also after its end.
/// Needs [`crate::Feature::ChangeBarriers`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForTransactions {
    pub session: SessionHandle,
}
define_request!(7903, WaitForTransactions => (), Role::ANY);

/// Reports stores through a shared mapping that the session's range locks do not protect. No other
/// session is granted a range lock in `start..=end` until no session has one there. Fails with
/// `Io` if another session has claimed a part of the range; the new claim is recorded even then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimMappedRange {
    pub session: SessionHandle,
    pub inode: InodeId,
    pub start: u64,
    pub end: u64,
}
define_request!(171, ClaimMappedRange => (), Role::ANY);

/// Long poll for the session's unacknowledged recalls after `cursor`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollLockRecalls {
    pub session: SessionHandle,
    pub cursor: LockRecallId,
}
define_request!(172, PollLockRecalls => Vec<LockRecall>, Role::ANY);

/// Asks a client to reduce its grant to the locks that its owners hold.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LockRecall {
    pub id: LockRecallId,
    pub inode: InodeId,
    /// The grant's index, which the client has not seen if a reply was lost.
    pub index: u64,
    /// A lock that another session waits for. The client returns each conflicting lock at its unlock.
    pub demand: Option<FileLock>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockRecallId {
    pub term: u64,
    pub number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcknowledgeLockRecall {
    pub session: SessionHandle,
    pub id: LockRecallId,
}
define_request!(173, AcknowledgeLockRecall => (), Role::ANY);

/// How long a blocking request that conflicts only with earlier waiters stays behind them. Linux
/// would grant it at once, so a holder can depend on it and the delay needs a limit.
pub const MAX_LOCK_DEFERRAL: std::time::Duration = std::time::Duration::from_secs(1);

#[cfg(test)]
mod tests {
    use LockMode::{Exclusive, Shared};

    use super::*;

    #[test]
    fn cover_needs_each_byte_in_the_same_class_and_a_sufficient_mode() {
        let locks =
            [FileLock::for_range(Exclusive, 10, u64::MAX), FileLock::for_range(Shared, 2, 9)];
        assert!(FileLock::for_range(Shared, 2, u64::MAX).is_covered_by(&locks));
        assert!(!FileLock::for_range(Shared, 1, 10).is_covered_by(&locks));
        assert!(!FileLock::for_range(Exclusive, 9, 10).is_covered_by(&locks));
        assert!(!FileLock { class: LockClass::Flock, ..locks[0] }.is_covered_by(&locks));
    }
}
