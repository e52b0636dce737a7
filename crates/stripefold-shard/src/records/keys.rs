//! The key layout of a shard. Integers are big-endian, so keys sort like their fields.

use serde::Serialize;
use stripefold_protocol::{Error, InodeId, Name, Result, SessionId, StripeId, encode};

/// The first byte of a key. The values are part of the disk format. 255 is for the parts of write sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prefix {
    Header = 1,
    Inode = 2,
    Partition = 3,
    Entry = 4,
    Extent = 5,
    Xattrs = 6,
    Stripe = 7,
    MutationResult = 8,
    UnlinkedInodes = 9,
    RetainedStripes = 10,
    DeletableStripes = 11,
    ParentLocks = 12,
    HiddenExtents = 20,
    Sessions = 32,
    Leases = 33,
    Revocations = 34,
    Pins = 36,
    Transactions = 37,
    StepResults = 38,
    Coordinators = 39,
    DirtyPartitions = 40,
    VolatileInodes = 41,
    RecentStripes = 42,
    RecentChanges = 43,
    FinishedTransactions = 44,
    LockGrants = 50,
    ExpiredLocks = 51,
    SessionSilences = 52,
    ChangeBarriers = 53,
    TermTokens = 54,
    MiscountedStripeCount = 60,
    IncreaseMarkers = 110,
    Snapshots = 111,
    SnapshotSchedules = 112,
    SnapshotPathIds = 244,
    StagedWindows = 70,
    Packers = 71,
    PackMembers = 72,
    SparsePacks = 73,
    OverflowWindows = 214,
    OwnedTrees = 90,
    OwnedLeases = 91,
    AutomaticLeases = 92,
    TemporaryTrees = 238,
    KeptTrees = 239,
    CloneTimes = 57,
    Policies = 58,
    PolicyRemovalIndex = 59,
    FileUses = 171,
    UseTracking = 172,
    PolicyCertificates = 173,
    CapabilityKey = 160,
    Fences = 120,
    LinkedDirectories = 215,
    Images = 100,
    OpenImages = 101,
    ImagePins = 102,
    StripeHolds = 103,
    Attachments = 104,
    InodeBatches = 105,
    ImageSources = 106,
    LazyRunsByPosition = 216,
    LazyRunsById = 217,
    AttachedTrees = 218,
    ChangedDirectories = 219,
    PendingLinks = 107,
    UnreadableAttachments = 233,
    UnusedImages = 108,
    ReleasedHolds = 109,
    NameCount = 130,
    UsageChanges = 131,
    UsageOutbox = 132,
    UsageReceivedIndexes = 133,
    UsageBackfillPosition = 134,
    SnapshotCharges = 207,
    ChargedImages = 208,
    ChargedStripes = 209,
    SnapshotTotals = 210,
    SnapshotExtents = 211,
    SnapshotExtentBytes = 212,
    AccessBatches = 170,
    Copies = 135,
    SessionClients = 190,
    EvictedClients = 191,
    ExpiredLogs = 221,
    DeferredSplits = 93,
    ReplayBaselines = 94,
    Backups = 180,
    BackupStripes = 181,
    Recovery = 182,
    BackupDeadlines = 200,
    BackupWatermark = 201,
    BackupShardCounts = 183,
    StagedChanges = 184,
    AbandonedStripes = 185,
    MoveRecords = 186,
}

pub fn build_key(prefix: Prefix, numbers: &[u64], suffix: &[u8]) -> Vec<u8> {
    let mut key = Vec::with_capacity(1 + 8 * numbers.len() + suffix.len());
    key.push(prefix as u8);
    for number in numbers {
        key.extend_from_slice(&number.to_be_bytes());
    }
    key.extend_from_slice(suffix);
    key
}

/// The exclusive upper bound of all keys with `prefix`.
pub fn build_prefix_end(prefix: Prefix) -> [u8; 1] {
    [prefix as u8 + 1]
}

/// Returns the `N` numbers and the suffix of a key from [`build_key`].
pub fn parse_key<const N: usize>(key: &[u8]) -> Result<([u64; N], &[u8])> {
    let (numbers, suffix) = key
        .get(1..)
        .and_then(|fields| fields.split_at_checked(8 * N))
        .ok_or_else(|| Error::Corrupt(format!("key {} is too short", key.escape_ascii())))?;
    let (numbers, _) = numbers.as_chunks();
    Ok((std::array::from_fn(|index| u64::from_be_bytes(numbers[index])), suffix))
}

pub fn build_inode_key(inode: InodeId) -> Vec<u8> {
    build_key(Prefix::Inode, &[inode.0], &[])
}

pub fn build_partition_key(directory: InodeId) -> Vec<u8> {
    build_key(Prefix::Partition, &[directory.0], &[])
}

pub fn build_entry_key(directory: InodeId, name: &Name) -> Vec<u8> {
    build_key(Prefix::Entry, &[directory.0, name.compute_hash(directory)], name.as_bytes())
}

/// Extents are keyed by their end, so a forward scan from an offset finds those that overlap it.
pub fn build_extent_key(inode: InodeId, generation: u64, end: u64) -> Vec<u8> {
    build_key(Prefix::Extent, &[inode.0, generation, end], &[])
}

pub fn build_xattrs_key(inode: InodeId) -> Vec<u8> {
    build_key(Prefix::Xattrs, &[inode.0], &[])
}

pub fn build_stripe_key(stripe: StripeId) -> Vec<u8> {
    build_key(Prefix::Stripe, &[], &stripe.to_bytes())
}

pub fn build_result_key(session: SessionId, sequence: u64) -> Vec<u8> {
    build_key(Prefix::MutationResult, &[session.0, sequence], &[])
}

/// No encoding is a prefix of another one, so keys with the same leading `fields` are contiguous.
pub(crate) fn build_encoded_key(prefix: Prefix, fields: impl Serialize) -> Vec<u8> {
    build_key(prefix, &[], &encode(&fields))
}

/// Greater than any key that continues `key` with an encoded integer.
pub(crate) fn build_encoded_end(key: &[u8]) -> Vec<u8> {
    [key, &[u8::MAX; 10]].concat()
}
