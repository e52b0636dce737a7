//! The commands of a shard and what executing one returns. Only their changes reach the log.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefold_protocol::clients::ClientIdentity;
use stripefold_protocol::metadata::{
    ApplyLog, Effects, FileAccess, Grant, LeaseKey, LockGrant, Mutate, ReplayLog, Revocation,
};
use stripefold_protocol::{
    CacheId, Error, InodeId, Result, SessionId, SessionTimeouts, ShardId, Timestamp,
};

use crate::ShardState;
use crate::data::backups::BackupChange;
use crate::data::extent_generations::ExtentRange;
use crate::data::extent_moves::ExtentMove;
use crate::data::packs::{PackCommit, PackSource};
use crate::locks::LockChange;
use crate::namespace::policies::PolicyClock;
use crate::namespace::splits::PartitionSummary;
use crate::namespace::usage::propagation::UsageBatch;
use crate::namespace::usage::retention::ImageCharge;
use crate::records::garbage_queues::{GarbageItem, ImageResource};
use crate::records::lazy_items::LazyItem;
use crate::rewrite::RewriteChange;
use crate::trees::materialization::DirectoryRecords;
use crate::workflows::expiry::ExpiryBatch;
use crate::workflows::steps::{ExecuteStep, StepOutput, StepValue};

/// A command with the leader's time. The shard's clock follows these times, and goes back only after a large jump.
#[derive(Clone, Debug, Deserialize)]
pub struct TimedCommand {
    pub time: Timestamp,
    pub command: Command,
    /// New trees avoid these.
    #[serde(skip)]
    pub busy_shards: Option<Arc<[ShardId]>>,
    /// Another client is the first in the queue of one of the command's names, so it may lock none.
    #[serde(skip)]
    pub is_name_reserved: bool,
}

impl ShardState {
    pub fn get_time(&self) -> Timestamp {
        self.header.clock
    }
}

/// `owner` is the certificate id of the client that sent the request. Deserialized only from format 1.
#[derive(Clone, Debug, Deserialize)]
pub enum Command {
    Configure(Configuration),
    OpenSession {
        owner: u64,
        #[serde(default)]
        timeouts: SessionTimeouts,
        #[serde(default)]
        client: ClientIdentity,
    },
    CloseSession {
        session: SessionId,
    },
    SetLapsed {
        session: SessionId,
        is_lapsed: bool,
    },
    GrantLeases {
        session: SessionId,
        cache: CacheId,
        keys: Vec<LeaseKey>,
    },
    ReleaseLeases {
        session: SessionId,
        leases: Vec<(LeaseKey, u64)>,
    },
    ForgetRevocations(Vec<(SessionId, Revocation)>),
    Mutate {
        owner: u64,
        is_disk_full: bool,
        request: Mutate,
    },
    ExecuteStep(ExecuteStep),
    ResumeTransaction {
        number: u64,
        round: usize,
        results: Vec<Result<StepOutput>>,
    },
    MergeSummaries(Vec<(InodeId, PartitionSummary)>),
    /// Each directory is paired with the `change_count` that its home shard has received.
    MarkPartitionsClean(Vec<(InodeId, u64)>),
    ClearVolatile(Vec<(InodeId, u64)>),
    DeleteDetachedNames {
        end: std::ops::Bound<InodeId>,
    },
    PurgeInodes(Vec<GarbageItem<InodeId>>),
    PurgeExtents(Vec<GarbageItem<ExtentRange>>),
    /// Each stripe is paired with whether all its holders have deleted it.
    FinishDeletions(Vec<(GarbageItem<stripefold_protocol::Stripe>, bool)>),
    ReserveInodeNumbers,
    RecallExclusiveLease(InodeId),
    RevokeDataLeases(Vec<InodeId>),
    ChangeLocks {
        session: SessionId,
        inode: InodeId,
        change: LockChange,
    },
    /// The first command of each term.
    SkipInodeNumbers,
    /// Fences the packer's uncommitted stripes. Its next ones have this index as their session id.
    BeginPacking(PackSource),
    CommitPack(PackCommit),
    RecordAccesses(Vec<FileAccess>),
    ApplyLog {
        owner: u64,
        is_disk_full: bool,
        request: ApplyLog,
    },
    InitializeCapabilityKey([u8; 32]),
    Materialize(Vec<DirectoryRecords>),
    ReleaseImages(Vec<(GarbageItem<ImageResource>, bool)>),
    PurgeHolds(Vec<GarbageItem<stripefold_protocol::image::ImageId>>),
    /// Applies usage changes and batches those of other shards. Lists the confirmed batches.
    PropagateUsage(Vec<(stripefold_protocol::ShardId, u64)>),
    ReceiveUsage(stripefold_protocol::ShardId, UsageBatch),
    ApplyUsageChanges,
    /// The number of a snapshot, its image, and the directories of its source's path.
    BeginSnapshotCharge(u64, stripefold_protocol::image::ImageId, Vec<InodeId>),
    /// The number of a snapshot, and the index of the charge that all shards have applied.
    ConfirmSnapshotCharge(u64, u64),
    ChargeHolds(ImageCharge),
    CountSnapshotExtents(Vec<(InodeId, stripefold_protocol::Extent)>),
    /// Like `CloseSession`, but the client can still replay its operation log.
    ExpireSession {
        session: SessionId,
        /// Needs [`stripefold_protocol::Feature::DeferredSplits`].
        #[serde(skip)]
        should_defer_splits: bool,
    },
    /// How long leaders have waited for a renewal of each session.
    RecordSilences(Vec<(SessionId, Duration)>),
    ReplayLog {
        owner: u64,
        request: ReplayLog,
    },
    EvictClient(stripefold_protocol::ClientId),
    ChangeBackup(u64, BackupChange),
    Rewrite(u64, RewriteChange),
    AbandonStripes(Vec<stripefold_protocol::StripeId>),
    /// One entry of each directory, from the top.
    MaterializePath(Vec<DirectoryRecords>),
    /// A file in a run of the removed directory `ancestor`.
    MaterializeUnlinked {
        ancestor: InodeId,
        file: DirectoryRecords,
    },
    ForgetTemporaryTree(InodeId),
    /// Drops the links of the names that are only in the image of a removed attachment.
    DropLazyLinks(stripefold_protocol::image::PinId),
    PrepareEviction(stripefold_protocol::ClientId),
    MoveExtents(ExtentMove),
    AdoptMove(crate::MoveAdoption),
    /// With the root and the id of the setter's certificate.
    ChangePolicy(Box<stripefold_protocol::metadata::ChangePolicy>, InodeId, u64),
    ChangeUses(crate::UseChange),
    /// Each with the policy's directory, and the log index at which it was set.
    RecordPolicyClocks(Vec<(InodeId, u64, PolicyClock)>),
    RecordCloneTimes(Vec<stripefold_protocol::image::PinId>),
    ExpireFiles(Box<ExpiryBatch>),
    /// With the sessions that get none.
    RaiseChangeBarriers(Vec<stripefold_protocol::ClientId>, std::collections::BTreeSet<SessionId>),
    /// With the log index of the barrier.
    LiftChangeBarrier(SessionId, u64),
    /// Needs [`stripefold_protocol::Feature::TermTokens`].
    RecordTermToken(u64),
    /// Like `ForgetRevocations`, for a write lease whose holder can still replay its log.
    ForgetUnacknowledgedRevocations(Vec<(SessionId, Revocation)>),
    ReserveRename(stripefold_protocol::metadata::ReserveRename),
    /// The client of the expired `session` will send no replay.
    CloseExpiredLog {
        owner: u64,
        session: SessionId,
    },
}

/// The settings that influence the state machine. They are logged so that replicas agree on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// 0 until the shard is configured.
    pub shard_count: u16,
    pub directory_split_entries: u64,
}

/// The recorded result of a mutation or step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub result: Result<StepOutput>,
    /// The reply waits for the pending revocations of these leases.
    pub lease_keys: Vec<LeaseKey>,
}

impl Outcome {
    pub fn from_effects(result: Result<Effects>, lease_keys: Vec<LeaseKey>) -> Self {
        let result = result.map(|effects| StepOutput { value: StepValue::None, effects });
        Self { result, lease_keys }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Progress {
    /// The transaction with this number waits for other shards.
    Running(u64),
    Finished(Outcome),
}

#[derive(Debug, Default)]
pub enum Reply {
    #[default]
    Done,
    /// The command had no effect and nothing was recorded.
    Refused(Error),
    Grants(Vec<Option<Grant>>),
    Progress(Progress),
    InodeNumbers(Range<u64>),
    LockGrant(LockGrant),
    /// The report of the operations, and the state of the mutation that follows them.
    Log(Effects, Option<Result<Progress>>),
}

#[derive(Debug)]
pub struct Output {
    pub index: u64,
    pub reply: Reply,
    pub events: Events,
}

/// What the leader has to react to.
#[derive(Debug, Default)]
pub struct Events {
    /// Sessions with a new revocation, and closed sessions.
    pub notified_sessions: Vec<SessionId>,
    /// Sessions with a lease on a file whose atime has changed.
    pub access_time_holders: BTreeSet<SessionId>,
    /// Changes after which other caches are refused a lease.
    pub contention: Vec<Contention>,
    /// The directory and the author of each changed entry.
    pub entry_changes: Vec<(InodeId, CacheId)>,
    pub started_transactions: Vec<u64>,
    /// Directories whose exclusive lease has to end.
    pub recalled_directories: Vec<InodeId>,
    /// What a change needs to be materialized.
    pub lazy_items: Vec<LazyItem>,
    pub has_unlocked_entry: bool,
    pub watch_keys: Vec<stripefold_protocol::metadata::WatchKey>,
    /// The id of a finished [`ExpiryBatch`], and the outcome of each of its files.
    pub expiry_outcomes: Option<(u64, Vec<Result<()>>)>,
}

#[derive(Clone, Copy, Debug)]
pub struct Contention {
    pub key: LeaseKey,
    pub cache: CacheId,
    pub has_revoked: bool,
}
