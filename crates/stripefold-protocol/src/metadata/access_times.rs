//! Access times. No lease covers them: a change keeps the inode's version, and reaches the caches
//! in the background.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{SessionHandle, Versioned};
use crate::{FileKind, Inode, InodeId, Role, ShardId, Timestamp, define_request};

/// As for Linux's `relatime`.
pub(super) const MAX_ATIME_AGE: Duration = Duration::from_hours(24);
/// After a [`FileAccess::from_use`] is committed, its client omits those of the file for this long. A
/// shard ignores them for as long, so a record of use hides the reads of up to `MAX_ATIME_AGE`.
pub const USE_REPORT_INTERVAL: Duration = Duration::from_hours(12);
/// A client reports no use this soon after a change of the file, and no close this soon after the open.
pub const MIN_USE_AGE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileAccess {
    pub inode: InodeId,
    /// The atime that the reader saw. Any other one, such as from a later `utimensat`, stays.
    pub previous_atime: Timestamp,
    pub time: Timestamp,
}

impl FileAccess {
    const NO_ATIME: Timestamp = Timestamp(i128::MIN);

    /// An access that keeps the atime, and counts only for expiry. Needs [`crate::Feature::FileUses`].
    pub fn from_use(inode: InodeId, time: Timestamp) -> Self {
        Self { inode, previous_atime: Self::NO_ATIME, time }
    }

    pub fn can_change_atime(&self) -> bool {
        self.previous_atime != Self::NO_ATIME
    }
}

/// Like [`RecordAccesses`], but changes no atime, and so suits a read-only certificate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordUses {
    pub shard: ShardId,
    pub inodes: Vec<InodeId>,
    /// If false, the use of a file that is only in an image counts for its whole clone.
    pub should_store_files: bool,
}
define_request!(7100, RecordUses => (), Role::ANY);

/// Returns once the accesses are committed. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordAccesses {
    pub shard: ShardId,
    pub accesses: Vec<FileAccess>,
}
define_request!(640, RecordAccesses => (), Role::ANY);

/// Any metadata node sends `accesses` to their shards, together with those of other clients. It is
/// refused for a restricted certificate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardAccesses {
    pub accesses: Vec<FileAccess>,
}
define_request!(1224, ForwardAccesses => (), Role::ANY);

/// The new atime of an inode with this ctime. Its version would not do: packing raises that
/// without a revocation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AccessTime {
    pub inode: InodeId,
    pub ctime: Timestamp,
    pub atime: Timestamp,
}

/// Returns the recent changes after the log index `after_index` under the leases of `session`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAccessTimes {
    pub session: SessionHandle,
    pub after_index: u64,
}
define_request!(641, ListAccessTimes => Versioned<Vec<AccessTime>>, Role::ANY);

impl Inode {
    /// True if a read at `time` changes the atime. Unlike in Linux, an mtime in the future does not
    /// make every read do so.
    pub fn is_atime_outdated(&self, time: Timestamp) -> bool {
        self.kind == FileKind::Regular
            && !self.is_read_only
            && self.atime < time
            && (self.atime <= self.ctime
                || (self.atime..time).contains(&self.mtime)
                || self.atime.saturating_add(MAX_ATIME_AGE) <= time)
    }

    /// Orders two committed states of an inode.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        // The removal of its tree gives an unstored inode no version.
        let get_rank = |inode: &Self| {
            (inode.version, inode.is_unstored() && inode.link_count == 0, inode.atime)
        };
        get_rank(self) > get_rank(other)
    }
}
