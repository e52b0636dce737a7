//! Linearizable reads. They need no session.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    CacheId, Entry, Extent, Inode, InodeId, Name, Role, ShardId, StripeId, Timestamp,
    define_request,
};

/// A value and the shard's applied log index at which it was read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versioned<T> {
    pub index: u64,
    pub value: T,
}

impl<T> Versioned<T> {
    pub fn map_value<U>(self, convert: impl FnOnce(T) -> U) -> Versioned<U> {
        Versioned { index: self.index, value: convert(self.value) }
    }
}

/// Returns `None` for an absent name, and `NotFound` if the directory is removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    pub shard: ShardId,
    pub directory: InodeId,
    pub name: Name,
    /// The request recalls the write leases of any other cache.
    pub cache: CacheId,
    /// No caller waits for the reply yet, so its delay is no reason to suspend early replies.
    pub is_prefetch: bool,
}
define_request!(110, Lookup => Versioned<Option<FoundEntry>>, Role::ANY);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundEntry {
    pub entry: Entry,
    /// Included if the inode is in the same shard as the entry.
    pub inode: Option<Inode>,
    /// Another cache can still deny this entry. No change that the caller makes through it may
    /// return before [`WaitForRevocations`] with the reply's index has, or a lease term has passed.
    pub is_hidden: bool,
}

/// Returns when the revocations of the directory's `Contents` lease up to `index` are complete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForRevocations {
    pub shard: ShardId,
    pub directory: InodeId,
    pub index: u64,
}
define_request!(119, WaitForRevocations => (), Role::ANY);

/// Returns `None` for an inode that no longer exists. At most [`MAX_PAGE_LENGTH`] inodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetInodes {
    pub shard: ShardId,
    pub inodes: Vec<InodeId>,
    /// The request recalls the write leases of any other cache.
    pub cache: CacheId,
}
define_request!(111, GetInodes => Versioned<Vec<Option<Inode>>>, Role::ANY);

/// The flag is true if the inode in the reply is leased: no other cache's change of it returns within
/// [`FILE_LEASE_TERM`](crate::timing::FILE_LEASE_TERM). The name is not leased.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupAndLease(pub Lookup);
define_request!(1240, LookupAndLease => Versioned<(Option<FoundEntry>, bool)>, Role::ANY);

/// Like [`LookupAndLease`], for all inodes in the reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetInodesAndLease(pub GetInodes);
define_request!(1241, GetInodesAndLease => Versioned<(Vec<Option<Inode>>, bool)>, Role::ANY);

/// Like [`GetInodes`], which can answer from an image. This materializes each inode with all its names,
/// so that its commits need no admission, or fails with `NoSpace`. Needs [`crate::Feature::UnstoredInodes`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStoredInodes(pub GetInodes);
define_request!(8100, GetStoredInodes => Versioned<Vec<Option<Inode>>>, Role::ANY);

/// Returns the cluster's time, as the root directory's leader computes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadClock;
define_request!(190, ReadClock => Timestamp, Role::ANY);

/// Returns what one partition contributes to the attributes of its directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPartitionReport {
    pub shard: ShardId,
    pub directory: InodeId,
    /// The request recalls the write lease of any other cache.
    pub cache: CacheId,
    /// Unused, but part of the encoding.
    pub is_prefetch: bool,
}
define_request!(191, GetPartitionReport => Versioned<PartitionReport>, Role::ANY);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionReport {
    /// The directory, if it exists and this is its home shard.
    pub inode: Option<Inode>,
    pub attributes: PartitionAttributes,
    /// The author of each of the last few changes, if they were made just now.
    pub recent_writers: Vec<CacheId>,
}

/// Makes the leader of `shard` ask all `partitions`, once for all requests that wait for it.
/// Each report is read after the request has arrived, and after any write lease has been recalled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatherPartitionReports {
    pub shard: ShardId,
    pub directory: InodeId,
    pub partitions: Vec<ShardId>,
}
define_request!(6940, GatherPartitionReports => GatheredReports, Role::ANY);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatheredReports {
    /// In the order of `partitions`.
    pub attributes: Vec<Versioned<PartitionAttributes>>,
    pub is_hot: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PartitionAttributes {
    /// The time of the latest change of an entry since the split, or 0.
    pub change_time: Timestamp,
    pub subdirectory_count: u32,
}

impl Inode {
    /// Completes the inode of a split directory with the attributes of all its partitions.
    pub fn merge_partitions(&mut self, partitions: &[PartitionAttributes]) {
        const TIME_CHECKSUM_MODULUS: i128 = 1024;
        let counts = partitions.iter().map(|partition| partition.subdirectory_count);
        self.link_count = counts.fold(2, u32::saturating_add);
        let times = partitions.iter().map(|partition| partition.change_time);
        let latest_time = times.clone().max().unwrap_or_default();
        // Of two concurrent changes the older can complete last, and it has to show too.
        let checksum = times.map(|time| time.0 % TIME_CHECKSUM_MODULUS).sum::<i128>();
        let time = Timestamp(latest_time.0 + checksum % TIME_CHECKSUM_MODULUS);
        if latest_time > self.mtime_set_time.unwrap_or_default() {
            self.mtime = time;
        }
        self.ctime = self.ctime.max(time);
    }
}

/// The limit of inodes, extents or entries in one response.
pub const MAX_PAGE_LENGTH: usize = 1024;

/// Returns the extents that overlap `start..end`, or `Stale` if the inode no longer exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetExtents {
    pub inode: InodeId,
    pub start: u64,
    pub end: u64,
}
define_request!(112, GetExtents => Versioned<ExtentPage>, Role::ANY);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExtentPage {
    pub inode: Inode,
    /// In offset order, not clipped to the range.
    pub extents: Vec<Extent>,
    /// `extents` is complete for `start..covered_end`.
    pub covered_end: u64,
}

/// Lists one partition in order of [`Name::compute_hash`], then name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDirectory {
    pub shard: ShardId,
    pub directory: InodeId,
    /// The caller's belief. A mismatch returns `DirectorySplit`, so that no partition is skipped.
    pub is_split: bool,
    pub start: DirectoryPosition,
    pub should_include_inodes: bool,
    /// The request recalls the write lease of any other cache.
    pub cache: CacheId,
}
define_request!(113, ReadDirectory => Versioned<DirectoryPage>, Role::ANY);

/// Like [`ReadDirectory`], but recalls no write lease, and so can lack logged changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCommittedDirectory(pub ReadDirectory);
define_request!(5803, ReadCommittedDirectory => Versioned<DirectoryPage>, Role::ANY);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectoryPosition {
    /// Starts with the first name whose hash is at least this.
    AtHash(u64),
    After(Name),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryPage {
    /// Not empty unless `is_last`.
    pub entries: Vec<(Name, FoundEntry)>,
    /// True if the partition has no further entries.
    pub is_last: bool,
    /// The number of entries in the whole partition.
    pub entry_count: u64,
}

/// Returns all extended attributes as names and values.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetXattrs {
    pub inode: InodeId,
}
define_request!(114, GetXattrs => Versioned<Vec<(Bytes, Bytes)>>, Role::ANY);

/// Like [`GetXattrs`] without the values, so it needs no read permission.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListXattrNames {
    pub inode: InodeId,
}
define_request!(3203, ListXattrNames => Versioned<Vec<Bytes>>, Role::ANY);

/// Returns the `data_version` of the last truncation or hole that has removed bytes, or 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetErasureVersion {
    pub inode: InodeId,
}
define_request!(6000, GetErasureVersion => Versioned<u64>, Role::ANY);

/// Returns what the commits after `data_version` have changed in `range`, oldest first. The write-backs of
/// `cache` are omitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListChangedRanges {
    pub inode: InodeId,
    pub cache: CacheId,
    pub data_version: u64,
    pub range: Range<u64>,
}
define_request!(5900, ListChangedRanges => Versioned<Vec<ChangedRange>>, Role::ANY);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangedRange {
    pub range: Range<u64>,
    /// No earlier than the commit that has made the change.
    pub data_version: u64,
    pub kind: RangeChange,
}

impl ChangedRange {
    /// True if this change follows `data_version` and overlaps `range`.
    pub fn has_changed(&self, data_version: u64, range: &Range<u64>) -> bool {
        self.data_version > data_version
            && self.range.start < range.end
            && range.start < self.range.end
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RangeChange {
    /// A write, truncation or hole.
    Write,
    /// The write-back of mapped pages, which has changed only the bytes with new values.
    WriteBack,
    /// A `Write` of the cache that asks.
    OwnWrite,
}

/// Deletes names of the removed tree of `root` ahead of other trees. Returns true once `shard` has
/// none left, and has dropped their links. Fails at an unreadable image.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteRemovedTree {
    pub shard: ShardId,
    pub root: InodeId,
}
define_request!(3202, DeleteRemovedTree => bool, Role::ANY);

/// Returns the state of each stripe, all owned by `shard`. A majority of the shard's replicas has
/// confirmed each garbage state (I10).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStripeStates {
    pub shard: ShardId,
    pub stripes: Vec<StripeId>,
}
define_request!(116, GetStripeStates => Vec<StripeState>, Role::NODE_OR_ADMIN);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StripeState {
    /// Committed. The shard sends `DeleteStripes` when it becomes garbage.
    Committed,
    /// Its session can still commit it, or the shard's replicas disagree.
    Pending,
    /// Unreferenced and can never be committed: its fragments may be deleted (I5).
    Dead,
    /// Can never be referenced again, but is still retained or being deleted.
    Unreferenced,
}

impl StripeState {
    /// True if no file refers to the stripe or ever will, so its fragments need no repair.
    pub fn is_garbage(self) -> bool {
        matches!(self, Self::Dead | Self::Unreferenced)
    }
}

/// Returns those of `stripes` that are *abandoned*: the operator has removed nodes without which they
/// cannot be rebuilt, so a slot is complete without them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindAbandonedStripes {
    pub shard: ShardId,
    pub stripes: Vec<StripeId>,
    pub scope: AbandonmentScope,
}
define_request!(3703, FindAbandonedStripes => Vec<StripeId>, Role::NODE);

/// The stripes of a [`FindAbandonedStripes`] that the shard first records as abandoned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AbandonmentScope {
    None,
    Committed,
    /// Those that only backups keep, and that lacked a fragment and were unreadable during a restore.
    Unverified,
}

/// Lists a shard's inodes in id order. An empty result is the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanInodes {
    pub shard: ShardId,
    pub after: Option<InodeId>,
}
define_request!(117, ScanInodes => Versioned<Vec<Inode>>, Role::ADMIN);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetShardStatistics {
    pub shard: ShardId,
}
define_request!(118, GetShardStatistics => ShardStatistics, Role::ANY);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatistics {
    /// Includes unlinked inodes that are retained.
    pub inode_count: u64,
    /// Includes garbage stripes that are not deleted yet.
    pub stripe_count: u64,
    /// Stripes that are never deleted, because their reference count was wrong.
    pub miscounted_stripe_count: u64,
    /// The 1 MiB ranges of files whose inline data waits to be packed.
    pub staged_window_count: u64,
    pub session_count: u64,
    pub lease_count: u64,
    /// 0 once all removed trees have been deleted from this shard.
    pub pending_removal_count: u64,
    /// Cross-shard operations that this shard coordinates and that have not finished.
    pub transaction_count: u64,
    /// The metadata disks accept no further data.
    pub is_disk_full: bool,
    /// The shard was rolled back or restored, and deletes nothing until `admin repair` has run.
    pub needs_repair: bool,
}

/// A directory is hot if at least so many clients have made at least so many recent changes.
pub struct HotThreshold {
    writer_count: usize,
    change_count: usize,
}

impl HotThreshold {
    pub const GENERAL: Self = Self { writer_count: 3, change_count: 8 };
    /// The exact times of a split directory cost a request per partition, so two busy clients suffice.
    pub const SPLIT: Self = Self { writer_count: 2, change_count: 32 };

    /// `writers` are from the reports of any partitions of one directory.
    pub fn is_hot<'a>(writers: impl Iterator<Item = &'a CacheId> + Clone, is_split: bool) -> bool {
        Self::GENERAL.is_reached(writers.clone()) || is_split && Self::SPLIT.is_reached(writers)
    }

    /// `writers` are from [`PartitionReport::recent_writers`].
    pub fn is_reached<'a>(&self, writers: impl Iterator<Item = &'a CacheId> + Clone) -> bool {
        writers.clone().count() >= self.change_count
            && std::collections::BTreeSet::from_iter(writers).len() >= self.writer_count
    }
}

impl DirectoryPosition {
    /// True if a listing of `directory` from this position omits `name`.
    pub fn is_after_name(&self, directory: InodeId, name: &Name) -> bool {
        let hash = name.compute_hash(directory);
        match self {
            Self::AtHash(start_hash) => hash < *start_hash,
            Self::After(last_name) => {
                (hash, name) <= (last_name.compute_hash(directory), last_name)
            }
        }
    }
}
