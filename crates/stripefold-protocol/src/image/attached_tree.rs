//! The inode ids of an attachment, and what a client needs to read it from its image.
//!
//! An attachment reserves an id for each entry of its image, in post-order. So the descendants of a
//! directory have the ids just below its own.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{AttachOptions, ImageId, ImageInode, PinId};
use crate::metadata::{LeaseKey, Versioned};
use crate::{FileKind, Inode, InodeId, Role, ShardId, define_request};

/// Set in the ids that attachments reserve.
pub const IMAGE_ID_FLAG: u64 = 1 << 47;
/// Set in the inode numbers that are not ids. overlayfs keeps the higher bits for `xino`.
pub const CLONE_NUMBER_FLAG: u64 = 1 << 60;
pub const CLONE_PREFIX_COUNT: u32 = (CLONE_NUMBER_FLAG >> 32) as u32;
/// A client asks the shard for an entry whose records are longer, because it has many extents.
pub const MAX_UNSTORED_ENTRY_LENGTH: u64 = 128 << 10;

pub fn is_image_id(id: InodeId) -> bool {
    id.0 & IMAGE_ID_FLAG != 0
}

/// The preferred prefix for the files of the clone at `root` whose keys have the upper half of `key`.
pub fn hash_clone_prefix(root: InodeId, key: u64) -> u32 {
    xxh3_64_with_seed(&(key >> 32).to_le_bytes(), root.0) as u32 % CLONE_PREFIX_COUNT
}

/// The inode number of a clone's file that has `key` in the image.
pub fn compose_clone_number(prefix: u32, key: u64) -> u64 {
    CLONE_NUMBER_FLAG | u64::from(prefix) << 32 | u64::from(key as u32)
}

/// The *tree lease* of the attachment at `root`. It implies both read leases of each directory that
/// is unchanged, except `Attributes(root)`. The shard revokes those one by one, like granted ones.
pub fn get_tree_lease_key(root: InodeId) -> LeaseKey {
    // This id is reserved too, and no inode has it.
    LeaseKey::Attributes(InodeId(root.0.saturating_add(1)))
}

impl AttachOptions {
    /// The inode without its extents. Applies the options to `source` too.
    pub fn build_inode(
        &self,
        source: &mut ImageInode,
        (id, parent): (InodeId, InodeId),
        link_count: u32,
        version: u64,
    ) -> Inode {
        self.restrict_inode(source);
        let mut inode = source.to_new_inode().into_inode(id, parent, version, source.ctime);
        (inode.atime, inode.mtime, inode.link_count) = (source.atime, source.mtime, link_count);
        (inode.is_from_image, inode.is_read_only) = (true, self.is_read_only);
        inode.has_xattrs = !source.xattrs.is_empty();
        if source.kind == FileKind::Regular {
            inode.size = source.size;
        }
        inode
    }
}

/// Describes the attachment that has reserved `inode`. Its tree lease covers the reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindAttachedTree {
    pub inode: InodeId,
}
define_request!(1061, FindAttachedTree => Versioned<FoundTree>, Role::ANY);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FoundTree {
    /// With the ids of the directories that have changed.
    Present(AttachedTree, Vec<Range<u64>>),
    /// Only the shard can answer for these ids.
    Absent(Range<u64>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttachedTree {
    pub first_id: InodeId,
    pub root: InodeId,
    pub image: ImageId,
    /// The records of the root directory.
    pub range: Range<u64>,
    pub options: AttachOptions,
}

impl AttachedTree {
    /// Including the root's.
    pub fn get_ids(&self) -> Range<u64> {
        self.first_id.0..self.root.0 + 1
    }
}

/// Describes the writable attachment that has reserved `inode`, however much it has changed, until its
/// root is purged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindCloneOrigin {
    pub inode: InodeId,
}
define_request!(6200, FindCloneOrigin => Versioned<CloneOrigin>, Role::ANY);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CloneOrigin {
    Present(AttachedTree, PinId),
    /// None of these ids will ever have an origin.
    Absent(Range<u64>),
}

/// False once all inodes of the attachment are purged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HasAttachment {
    pub shard: ShardId,
    pub attachment: PinId,
}
define_request!(6201, HasAttachment => Versioned<bool>, Role::ANY);

/// Returns `None` unless `directory` is stored and has entries that are not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindLazyDirectory {
    pub directory: InodeId,
}
define_request!(1062, FindLazyDirectory => Versioned<Option<LazyDirectory>>, Role::ANY);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LazyDirectory {
    pub image: ImageId,
    /// All its records.
    pub range: Range<u64>,
    /// The descendants that no stored entry leads to.
    pub lazy_inode_count: u64,
}
