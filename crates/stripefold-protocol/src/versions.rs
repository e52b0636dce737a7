//! The protocol versions that a program supports. See `docs/design/formats.md`.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Requests or records that the previous release lacks. A program uses one only once
/// [`crate::ClusterMap::supports`] it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// The markers that make the previous release refuse data directories and backups.
    FormatMarkers,
    /// `HandOverFileLeases`.
    FileLeaseHandover,
    /// `RenameMode::ReplaceWithSameAccess`.
    AccessConditions,
    /// The barriers that stop the changes of a lock's former holder, and their requests.
    ChangeBarriers,
    /// Uses of files beside their atimes, the marks of expiring files, and the certificates of policies.
    FileUses,
    /// The records of the directories that stay whole for the replay of an expired session.
    DeferredSplits,
    /// The variants of `SnapshotChange` that let several users have one key.
    SharedSnapshotNames,
    /// A write set that exceeds a log entry is logged in parts.
    SplitWriteSets,
    /// Heartbeats that report pending verifications, `ReadStoredFragment` and `AnnounceRevocations`.
    Verifications,
    /// `ReportWakeupDelay`.
    WakeupDelays,
    /// `Unconfirmed` and `GetFollowedTerm`.
    UnconfirmedReads,
    /// `ReserveRename`, its transaction and the requests that end it.
    RenameReservations,
    /// `WaitForName`, `LeaveNameQueue` and `CheckQuotaQueue`.
    ContentionQueues,
    /// The transaction that discards the directory of an abandoned step.
    DirectoryRelocation,
    /// `Step::ForgetResults` and its record.
    FinishedTransactions,
    /// `GetStoredInodes`, and pins of inodes that are only in an image.
    UnstoredInodes,
    /// The stripes that list the content of moved data, their keys and their requests.
    MoveRecords,
    /// `ListOuterQuotas` and `RequestOuterCredit`.
    OuterQuotas,
    /// `ReadSlewedClock`.
    ClockSlew,
    /// The random token of each leader's term, and `FindTermTokens`.
    TermTokens,
    /// The releases and restores of backups that storage nodes record.
    BackupEvents,
}

impl Feature {
    /// The protocol version that has added every feature.
    pub const VERSION: u16 = 6;
}

/// An inclusive range. The default is this program's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProtocolVersions {
    pub oldest: u16,
    pub newest: u16,
}

impl Default for ProtocolVersions {
    fn default() -> Self {
        Self { oldest: Self::OLDEST, newest: Feature::VERSION }
    }
}

impl ProtocolVersions {
    /// The version of the previous release. This program uses its requests and records unconditionally.
    pub const OLDEST: u16 = 5;

    pub fn contains(self, version: u16) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Returns `None` if no version is in both ranges.
    pub fn intersect(self, other: Self) -> Option<Self> {
        let (oldest, newest) = (self.oldest.max(other.oldest), self.newest.min(other.newest));
        (oldest <= newest).then_some(Self { oldest, newest })
    }
}

impl fmt::Display for ProtocolVersions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { oldest, newest } if oldest == newest => write!(formatter, "version {oldest}"),
            Self { oldest, newest } => write!(formatter, "versions {oldest} to {newest}"),
        }
    }
}
