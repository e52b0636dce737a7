//! The operations and queries on images.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{ImageDirectory, ImageInode};
use crate::metadata::Versioned;
use crate::{Extent, InodeId, Role, SessionId, ShardId, Stripe, UserCredentials, define_request};

/// `session` has built the image, and has chosen `number` at random. `shard` is the image's home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ImageId {
    pub shard: ShardId,
    pub session: SessionId,
    pub number: u64,
}

impl fmt::Display for ImageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.shard, self.session, self.number)
    }
}

/// Identifies a pin and its attachment by the log entry that started the operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PinId {
    pub shard: ShardId,
    pub index: u64,
}

/// The inodes of an attachment that the entry at `index` has materialized. Their count only falls, so
/// an outdated one keeps the image.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InodeBatch {
    pub attachment: PinId,
    pub index: u64,
}

/// A directory of a sealed image that can be attached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImageTree {
    pub image: ImageId,
    pub root: ImageInode,
    pub directory: ImageDirectory,
}

impl ImageTree {
    /// False if `cp -a` would be refused something, or if the summary cannot exclude that.
    pub fn is_readable_by(&self, user: &UserCredentials) -> bool {
        let Some(list) = &self.directory.access_rules else {
            return user.has_capability(crate::Capability::DacReadSearch)
                || user.has_capability(crate::Capability::DacOverride);
        };
        list.iter().chain([&self.root.get_access_rules()]).all(|rules| user.can_copy(rules))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachOptions {
    /// Every change of an inode of the tree fails with `EROFS`.
    pub is_read_only: bool,
    /// Applies [`ImageInode::restrict_to`] to every inode.
    pub new_owner: Option<UserCredentials>,
    /// The group of the parent, if that has the setgid bit.
    pub inherited_gid: Option<u32>,
}

impl AttachOptions {
    pub const SNAPSHOT: Self = Self { is_read_only: true, new_owner: None, inherited_gid: None };

    pub fn restrict_inode(&self, inode: &mut ImageInode) {
        self.new_owner.iter().for_each(|user| inode.restrict_to(user, self.inherited_gid));
    }
}

/// What an image's own session can do with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ImageChange {
    /// Creates the image, which the session pins.
    Begin,
    /// Commits new stripes of the session, and holds them.
    CommitStripes(Vec<Stripe>),
    /// Holds committed stripes of any shards. Fails with `Stale` if one has lost its last reference,
    /// and holds the others even then.
    HoldStripes(Vec<Stripe>),
    /// Records the extents of the content, whose stripes the image holds.
    Seal(Vec<Extent>),
    /// Removes the session's pin, like the end of the session.
    Release,
}

/// Returns the extents of a sealed image's content.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetImageExtents {
    pub image: ImageId,
}
define_request!(500, GetImageExtents => Versioned<Vec<Extent>>, Role::ANY);

/// Returns the origin of a read-only directory, unless hard links cross it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindImageTree {
    pub directory: InodeId,
}
define_request!(501, FindImageTree => Versioned<Option<ImageTree>>, Role::ANY);
