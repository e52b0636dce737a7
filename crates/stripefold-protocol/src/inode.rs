//! Inodes, directory entries and extents.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::usage::Usage;
use crate::{InodeId, SecurityXattrs, ShardId, Stripe};

/// The permission, setuid, setgid and sticky bits.
pub const MODE_MASK: u16 = 0o7777;
pub const MAX_FILE_SIZE: u64 = i64::MAX as u64;
pub const MAX_LINK_COUNT: u32 = 65_000;
pub const MAX_SYMLINK_LENGTH: usize = 4095;
/// The limit of the `inline_limit` setting.
pub const MAX_INLINE_LENGTH: usize = 64 << 10;
/// An inode holds up to this many inline bytes permanently. More are staged until they are packed.
pub const MAX_EMBEDDED_INLINE_BYTES: u64 = 1024;
/// The limit of the names and values of one inode's extended attributes, in total.
pub const MAX_XATTR_BYTES: usize = 128 << 10;

/// Nanoseconds since the Unix epoch.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub i128);

impl Timestamp {
    pub fn saturating_sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_nanos() as i128))
    }

    pub fn saturating_add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_nanos() as i128))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileKind {
    Regular,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharacterDevice,
    BlockDevice,
}

impl FileKind {
    pub fn has_flags_in_device(self) -> bool {
        matches!(self, Self::Directory | Self::Regular)
    }
}

/// The target of a name in a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub inode: InodeId,
    pub kind: FileKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inode {
    pub id: InodeId,
    pub kind: FileKind,
    /// The shard's log index at the last change. The larger version is the newer state.
    pub version: u64,
    /// The shard's log index at the last change of the file's bytes or size. Compaction keeps it.
    pub data_version: u64,
    /// Permission, setuid, setgid and sticky bits.
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// 0 after the last name is removed. For a directory, 2 plus its subdirectories.
    pub link_count: u32,
    pub size: u64,
    /// The size without holes.
    pub allocated_bytes: u64,
    pub extent_count: u64,
    /// For a directory, its [`DirectoryFlag`]s, since protocol version 4 has no other field for them.
    /// For a regular file, see [`Self::is_expiring`].
    pub device: u32,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub ctime: Timestamp,
    /// For a split directory, when `mtime` was last set. Later changes of entries supersede it.
    #[serde(default)]
    pub mtime_set_time: Option<Timestamp>,
    /// True if there are extended attributes besides those in `security`.
    pub has_xattrs: bool,
    #[serde(default)]
    pub security: SecurityXattrs,
    /// For a directory, its parent. Otherwise the directory whose lease covers this inode.
    pub parent: InodeId,
    /// Set while the file is being written and no lease covers it.
    pub is_volatile: bool,
    /// Set for good in a snapshot.
    #[serde(default)]
    pub is_read_only: bool,
    /// Other clones can have the same extents.
    #[serde(default)]
    pub is_from_image: bool,
    /// Set once the inode can have a name outside `parent`.
    #[serde(default)]
    pub is_relinked: bool,
    /// For a directory, the limit of its usage.
    #[serde(default)]
    pub quota: Option<Box<Usage>>,
    /// The shards of a split directory, in hash order. Otherwise empty. Set once.
    pub partitions: Vec<ShardId>,
    /// Empty unless the inode is a symlink.
    pub symlink_target: Bytes,
    /// The complete extent map, included if it is short.
    pub extents: Option<Vec<Extent>>,
}

/// Snapshots and clones do not keep these.
#[derive(Clone, Copy)]
pub enum DirectoryFlag {
    /// The directory has [`crate::metadata::PolicyRule::OwnChildren`].
    OwnsChildren = 1,
    /// It was created in such a directory, and has not left it. Each write lease at or below it is owned.
    AutomaticTree = 2,
}

impl Inode {
    pub fn has_flag(&self, flag: DirectoryFlag) -> bool {
        self.kind == FileKind::Directory && self.device & flag as u32 != 0
    }

    /// Call it only for a directory.
    pub fn set_flag(&mut self, flag: DirectoryFlag, is_set: bool) {
        self.device = self.device & !(flag as u32) | if is_set { flag as u32 } else { 0 };
    }

    pub fn get_device_number(&self) -> u32 {
        if self.kind.has_flags_in_device() { 0 } else { self.device }
    }

    /// An expiry pass is about to remove the file, so an open has to pin it first.
    pub fn is_expiring(&self) -> bool {
        self.kind == FileKind::Regular && self.device != 0
    }

    pub fn is_expired(&self) -> bool {
        self.is_expiring() && self.link_count == 0
    }

    /// True for an inode that a client has read from an image, and that its shard may not store.
    pub fn is_unstored(&self) -> bool {
        self.is_from_image && self.version == 0
    }

    /// 32 hexadecimal digits that change with each change of the bytes. Part of the disk format.
    pub fn format_content_version(&self) -> String {
        format!("{:016x}{:016x}", self.id.0, self.data_version)
    }

    pub fn check_writable(&self) -> crate::Result<()> {
        if self.is_read_only { Err(crate::Errno::ReadOnly.into()) } else { Ok(()) }
    }

    /// True if `mtime` is that of a modification at or after `time`, and not one set to the future.
    pub fn is_modified_since(&self, time: Timestamp) -> bool {
        (time..=self.ctime).contains(&self.mtime)
    }

    pub fn get_quota(&self) -> Usage {
        self.quota.as_deref().copied().unwrap_or(Usage::UNLIMITED)
    }

    /// Dates a change of this directory's entries. Changes can arrive in any order.
    pub fn record_entry_change(&mut self, time: Timestamp) {
        if !self.is_modified_since(time) {
            self.mtime = time;
        }
        self.ctime = self.ctime.max(time);
    }
}

/// A range of a file. Ranges without an extent read as zeros.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub data: ExtentData,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExtentData {
    Inline(Bytes),
    /// `length` bytes of the stripe's user data, from `offset`.
    Stripe {
        stripe: Stripe,
        offset: u32,
        length: u32,
    },
}

impl ExtentData {
    pub fn get_length(&self) -> u64 {
        match self {
            Self::Inline(bytes) => bytes.len() as u64,
            Self::Stripe { length, .. } => u64::from(*length),
        }
    }
}

impl Extent {
    pub fn get_end(&self) -> u64 {
        self.offset + self.data.get_length()
    }

    pub fn find_stripe(&self) -> Option<Stripe> {
        match self.data {
            ExtentData::Stripe { stripe, .. } => Some(stripe),
            ExtentData::Inline(_) => None,
        }
    }

    /// The part of this extent within the file range `start..end`, if any.
    pub fn intersect(&self, start: u64, end: u64) -> Option<Self> {
        let (start, end) = (start.max(self.offset), end.min(self.get_end()));
        if start >= end {
            return None;
        }
        let (skipped, length) = ((start - self.offset) as u32, (end - start) as u32);
        let data = match &self.data {
            ExtentData::Inline(bytes) => {
                ExtentData::Inline(bytes.slice(skipped as usize..(skipped + length) as usize))
            }
            ExtentData::Stripe { stripe, offset, .. } => {
                ExtentData::Stripe { stripe: *stripe, offset: offset + skipped, length }
            }
        };
        Some(Self { offset: start, data })
    }
}
