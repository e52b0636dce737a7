//! Arguments and replies of [`crate::Client`].

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stripefold_protocol::{Entry, Inode, Name};

use crate::Validity;

/// An inode, with this client's uncommitted changes applied.
#[derive(Clone, Debug)]
pub struct AttributeReply {
    pub inode: Arc<Inode>,
    pub validity: Validity,
}

/// A present name.
#[derive(Clone, Debug)]
pub struct EntryReply {
    pub attributes: AttributeReply,
    /// Applies to the name.
    pub validity: Validity,
}

#[derive(Debug)]
pub enum LookupReply {
    Found(EntryReply),
    Absent(Validity),
}

/// An open file. Never 0, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileHandle(pub u64);

/// An open directory. Never 0, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DirectoryHandle(pub u64);

#[derive(Clone, Copy, Debug, Default)]
pub struct OpenOptions {
    pub is_writable: bool,
    /// `O_TRUNC`.
    pub should_truncate: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct OpenReply {
    pub handle: FileHandle,
    /// The pages that the kernel has cached for the file are current.
    pub is_page_cache_current: bool,
    /// False if the kernel was last told another size than the file has now.
    pub is_size_current: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeekTarget {
    Data,
    Hole,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AllocateMode {
    /// Grows the file to the end of the range.
    Extend,
    KeepSize,
    /// Keeps the size.
    PunchHole,
    /// Punches a hole and grows the file to the end of the range.
    ZeroRange,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirectoryEntry {
    pub name: Name,
    pub entry: Entry,
    /// Resumes the listing after this entry. From [`FIRST_ENTRY_COOKIE`] to `i64::MAX`.
    pub cookie: u64,
}

/// Smaller cookies start at the first entry, so a caller can use them for `.` and `..`.
pub const FIRST_ENTRY_COOKIE: u64 = 3;

/// Sizes are bytes of user data.
#[derive(Clone, Copy, Debug, Default)]
pub struct FileSystemStatistics {
    pub capacity_bytes: u64,
    /// Exceeds `available_bytes` if a quota allows more than the cluster can store.
    pub free_bytes: u64,
    pub available_bytes: u64,
    pub inode_count: u64,
    pub free_inode_count: u64,
}

/// The mode, owner and group of an inode.
pub type Permissions = (u16, u32, u32);

pub fn get_permissions(inode: &Inode) -> Permissions {
    (inode.mode, inode.uid, inode.gid)
}
