//! The inode ids of an attachment, and what a client needs to read it from its image.
//!
//! An attachment reserves an id for each entry of its image, in post-order. So the descendants of a
//! directory have the ids just below its own.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{AttachOptions, ImageId, ImageInode};
use crate::metadata::{LeaseKey, Versioned};
use crate::{FileKind, Inode, InodeId, Role, define_request};

/// Set in the ids that attachments reserve.
pub const IMAGE_ID_FLAG: u64 = 1 << 47;
/// A client asks the shard for an entry whose records are longer, because it has many extents.
pub const MAX_UNSTORED_ENTRY_LENGTH: u64 = 128 << 10;

pub fn is_image_id(id: InodeId) -> bool {
    id.0 & IMAGE_ID_FLAG != 0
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
