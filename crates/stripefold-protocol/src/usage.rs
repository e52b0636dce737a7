//! Recursive usage and quotas. See docs/design/trees.md.

use std::ops::{Add, AddAssign, Mul, Sub, SubAssign};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::image::{ImageDirectory, ImageId};
use crate::metadata::{MAX_PAGE_LENGTH, Versioned};
use crate::{
    AccessRules, Entry, FileKind, Inode, InodeId, Name, Role, ShardId, define_request, encode,
};

/// The read and search bits of all three classes.
const LIST_BITS: u16 = 0o555;

/// An amount or a limit. The arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub bytes: u64,
    pub inode_count: u64,
}

impl Usage {
    pub const ZERO: Self = Self { bytes: 0, inode_count: 0 };
    pub const ONE_INODE: Self = Self { bytes: 0, inode_count: 1 };
    pub const UNLIMITED: Self = Self { bytes: u64::MAX, inode_count: u64::MAX };

    pub fn from_bytes(bytes: u64) -> Self {
        Self { bytes, inode_count: 0 }
    }

    pub fn combine_fields(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            bytes: combine(self.bytes, other.bytes),
            inode_count: combine(self.inode_count, other.inode_count),
        }
    }

    pub fn is_within(self, limit: Self) -> bool {
        self - limit == Self::ZERO
    }
}

/// The sum over all names in a tree, or a change of it. The arithmetic wraps, so changes commute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeUsage {
    bytes: i64,
    inode_count: i64,
    /// The directories that some user cannot list.
    restricted_count: i64,
    /// The sum of a hash of the permissions of each.
    restricted_checksum: i64,
}

impl TreeUsage {
    pub const ZERO: Self = Self::from_inode_count(0);

    pub const fn from_inode_count(inode_count: i64) -> Self {
        Self { bytes: 0, inode_count, restricted_count: 0, restricted_checksum: 0 }
    }

    pub const fn from_bytes(bytes: i64) -> Self {
        Self { bytes, ..Self::ZERO }
    }

    /// What one name of `inode` counts, without the contents of a directory.
    pub fn from_inode(inode: &Inode) -> Self {
        let usage = Self { bytes: inode.allocated_bytes as i64, ..Self::from_inode_count(1) };
        match inode.kind {
            FileKind::Directory => usage + Self::from_access_rules(&inode.get_access_rules()),
            _ => usage,
        }
    }

    /// The contents of a lazy directory. Restricted directories with equal rules count as one.
    pub fn from_image(directory: &ImageDirectory) -> Self {
        let totals = Self {
            bytes: directory.byte_count as i64,
            inode_count: directory.inode_count as i64,
            restricted_count: directory.access_rules.is_none().into(),
            restricted_checksum: 0,
        };
        directory.access_rules.iter().flatten().map(Self::from_access_rules).fold(totals, Add::add)
    }

    fn from_access_rules(rules: &AccessRules) -> Self {
        if !rules.is_directory || rules.mode & LIST_BITS == LIST_BITS && rules.acl.is_none() {
            return Self::ZERO;
        }
        Self {
            restricted_count: 1,
            restricted_checksum: xxh3_64(&encode(rules)) as i64,
            ..Self::ZERO
        }
    }

    /// The bytes and inodes of `self` with the restricted directories of `other`.
    pub fn with_restrictions_of(self, other: Self) -> Self {
        Self { bytes: self.bytes, inode_count: self.inode_count, ..other }
    }

    pub fn get_inode_count(self) -> i64 {
        self.inode_count
    }

    pub fn is_negative(self) -> bool {
        self.bytes.min(self.inode_count).min(self.restricted_count) < 0
    }

    pub fn to_usage(self) -> Usage {
        Usage { bytes: self.bytes.max(0) as u64, inode_count: self.inode_count.max(0) as u64 }
    }

    /// True if each user who can list `directory` can list every directory of this tree.
    pub fn is_listable_with(self, directory: &Inode) -> bool {
        let checksum = Self::from_inode(directory).restricted_checksum;
        self.restricted_count == 0
            || checksum != 0
                && self.restricted_checksum == checksum.wrapping_mul(self.restricted_count)
    }

    fn combine_fields(self, other: Self, combine: impl Fn(i64, i64) -> i64) -> Self {
        Self {
            bytes: combine(self.bytes, other.bytes),
            inode_count: combine(self.inode_count, other.inode_count),
            restricted_count: combine(self.restricted_count, other.restricted_count),
            restricted_checksum: combine(self.restricted_checksum, other.restricted_checksum),
        }
    }
}

macro_rules! implement_arithmetic {
    ($type:ty, $integer:ty, $add:ident, $subtract:ident, $multiply:ident) => {
        impl Add for $type {
            type Output = Self;
            fn add(self, other: Self) -> Self {
                self.combine_fields(other, <$integer>::$add)
            }
        }
        impl Sub for $type {
            type Output = Self;
            fn sub(self, other: Self) -> Self {
                self.combine_fields(other, <$integer>::$subtract)
            }
        }
        impl Mul<$integer> for $type {
            type Output = Self;
            fn mul(self, factor: $integer) -> Self {
                self.combine_fields(self, |value, _| value.$multiply(factor))
            }
        }
        impl AddAssign for $type {
            fn add_assign(&mut self, other: Self) {
                *self = *self + other;
            }
        }
        impl SubAssign for $type {
            fn sub_assign(&mut self, other: Self) {
                *self = *self - other;
            }
        }
    };
}
implement_arithmetic!(Usage, u64, saturating_add, saturating_sub, saturating_mul);
implement_arithmetic!(TreeUsage, i64, wrapping_add, wrapping_sub, wrapping_mul);

/// Returns the usage of each inode, with the contents of a directory, or `None` if it is gone.
/// It includes all changes whose path up to the inode stays in the shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUsage {
    pub shard: ShardId,
    pub inodes: Vec<InodeId>,
}
define_request!(560, GetUsage => Versioned<Vec<Option<TreeUsage>>>, Role::ANY);

impl GetUsage {
    /// The requests cover `inodes` in ascending order.
    pub fn build_requests(mut inodes: Vec<InodeId>) -> Vec<Self> {
        inodes.sort_unstable();
        let shards = inodes.chunk_by(|left, right| left.get_shard() == right.get_shard());
        let pages = shards.flat_map(|inodes| inodes.chunks(MAX_PAGE_LENGTH));
        pages.map(|inodes| Self { shard: inodes[0].get_shard(), inodes: inodes.to_vec() }).collect()
    }
}

/// Sums a page of the entries of one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListUsage {
    pub shard: ShardId,
    /// Subdirectories are left out unless [`TreeUsage::is_listable_with`] this state.
    pub directory: Inode,
    pub is_split: bool,
    pub hashes: std::ops::Range<u64>,
    /// The limit of [`UsagePage::largest_entries`].
    pub max_entry_count: usize,
}
define_request!(561, ListUsage => Versioned<UsagePage>, Role::ANY);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UsagePage {
    pub total: Usage,
    /// In descending order of bytes, then of inodes.
    pub largest_entries: Vec<EntryUsage>,
    /// Not part of `total`: left out, or with their inode in another shard.
    pub other_entries: Vec<(Name, Entry)>,
    pub next_hash: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryUsage {
    pub name: Name,
    pub kind: FileKind,
    pub usage: Usage,
}

/// Sorts `entries` like [`UsagePage::largest_entries`], and keeps the first `max_count`.
pub fn keep_largest_entries(entries: &mut Vec<EntryUsage>, max_count: usize) {
    let get_size = |entry: &EntryUsage| (entry.usage.bytes, entry.usage.inode_count);
    entries.sort_unstable_by(|left, right| {
        get_size(right).cmp(&get_size(left)).then_with(|| left.name.cmp(&right.name))
    });
    entries.truncate(max_count);
}

/// Returns up to [`MAX_NAME_DIRECTORY_COUNT`] directories with their number of names of `inode`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetNameCounts {
    pub inode: InodeId,
}
define_request!(562, GetNameCounts => Versioned<Vec<(InodeId, i64)>>, Role::ANY);

pub const MAX_NAME_DIRECTORY_COUNT: usize = 256;

/// Replaces the part of a quota that the caller can spend within [`crate::timing::CREDIT_LIFETIME`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestQuotaCredit {
    pub directory: InodeId,
    /// A random identity of the caller.
    pub holder: u64,
    /// A request that a later one has overtaken changes nothing.
    pub sequence: u64,
    /// What the caller has spent and the usage can still lack.
    pub held: Usage,
    /// The sum over all its earlier credits, whose rest it no longer uses.
    pub total_spent: Usage,
    /// Nothing is granted unless this much is.
    pub required: Usage,
    pub desired: Usage,
}
define_request!(563, RequestQuotaCredit => Versioned<QuotaCredit>, Role::ANY);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaCredit {
    pub granted: Usage,
    /// The limit minus the usage, regardless of credits.
    pub available: Usage,
}

/// A name of the file `inode` in a `directory` that a restricted client cannot reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OuterLink {
    pub inode: InodeId,
    pub directory: InodeId,
}

/// Returns each quota above the link with its limit, or none if the link does not exist. Needs
/// [`crate::Feature::OuterQuotas`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListOuterQuotas(pub OuterLink);
define_request!(7950, ListOuterQuotas => Versioned<Vec<(InodeId, Usage)>>, Role::ANY);

/// For a result of [`ListOuterQuotas`]. A quota that is no longer above the link is unlimited.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestOuterCredit(pub OuterLink, pub RequestQuotaCredit);
define_request!(7951, RequestOuterCredit => Versioned<QuotaCredit>, Role::ANY);

/// Returns true if a refused [`RequestQuotaCredit`] for `required` waits for earlier requests, and false if it
/// waits for credit that no holder returns. Needs [`crate::Feature::ContentionQueues`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckQuotaQueue {
    pub directory: InodeId,
    pub required: Usage,
}
define_request!(7902, CheckQuotaQueue => Versioned<bool>, Role::ANY);

/// Returns what counts towards a quota of `directory`, whether or not it has one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetQuotaUsage {
    pub directory: InodeId,
}
define_request!(1040, GetQuotaUsage => Versioned<QuotaUsage>, Role::ANY);

/// The snapshots of a directory are those whose source was the directory or below it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaUsage {
    /// The usage without the contents of the snapshot directory, plus `retained_bytes`.
    pub total: Usage,
    /// The stripes of its snapshots that only snapshots refer to. Each counts once.
    pub retained_bytes: u64,
    /// The stripes of its snapshots, except for packs, which mix the files of many directories.
    pub held_bytes: u64,
}

/// Returns the part of [`QuotaUsage::retained_bytes`] of `directory` that is in stripes of `shard` that
/// `image` holds. A clone of the image ends that charge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRetainedBytes {
    pub shard: ShardId,
    pub image: ImageId,
    pub directory: InodeId,
}
define_request!(3201, GetRetainedBytes => Versioned<u64>, Role::ANY);

/// Returns true if each decrease of usage that any shard committed before the call has reached all
/// ancestors. The leader of the quota's `directory` asks the shards.
/// Returns `None` if an outage delays a decrease or hides whether there is one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckUsageDelivery {
    pub directory: InodeId,
}
define_request!(3300, CheckUsageDelivery => Option<bool>, Role::ANY);
