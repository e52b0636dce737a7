//! The disk format of an inode, which does not follow changes of the wire type.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_protocol::{Extent, FileKind, Inode, InodeId, SecurityXattrs, ShardId, Timestamp};

/// A field that is added to [`Inode`] must be added here too, as stored or as skipped.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Inode")]
pub struct StoredInode {
    id: InodeId,
    kind: FileKind,
    version: u64,
    data_version: u64,
    mode: u16,
    uid: u32,
    gid: u32,
    link_count: u32,
    size: u64,
    allocated_bytes: u64,
    extent_count: u64,
    device: u32,
    atime: Timestamp,
    mtime: Timestamp,
    ctime: Timestamp,
    #[serde(default)]
    mtime_set_time: Option<Timestamp>,
    has_xattrs: bool,
    #[serde(default)]
    security: SecurityXattrs,
    parent: InodeId,
    is_volatile: bool,
    #[serde(default)]
    is_read_only: bool,
    #[serde(default)]
    is_from_image: bool,
    #[serde(default)]
    is_relinked: bool,
    #[serde(default)]
    quota: Option<Box<stripefold_protocol::usage::Usage>>,
    partitions: Vec<ShardId>,
    symlink_target: Bytes,
    extents: Option<Vec<Extent>>,
}
