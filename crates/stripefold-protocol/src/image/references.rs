//! A shard's references to stripes and images, as `fsck` reads them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{ImageId, InodeBatch, PinId};
use crate::metadata::Versioned;
use crate::{Extent, InodeId, Role, ShardId, Stripe, StripeId, define_request};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanReferences {
    pub shard: ShardId,
    /// Selects the rows from `InodeBatch` on, instead of those before it.
    pub is_for_files: bool,
    /// Empty, or the `next` of the previous page.
    pub start: Bytes,
}
define_request!(503, ScanReferences => Versioned<ReferencePage>, Role::ADMIN);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReferencePage {
    pub rows: Vec<ReferenceRow>,
    pub next: Option<Bytes>,
}

/// A count of `None` is damaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReferenceRow {
    Image {
        image: ImageId,
        extents: Vec<Extent>,
    },
    /// The image is open, or a queue or a transaction is about to change its references.
    ChangingImage(ImageId),
    Pin(ImageId, PinId),
    Attachment(ImageId, PinId),
    Hold(ImageId, Stripe),
    /// The holds with this id belong to a file that shares their stripes.
    Copy(ImageId, InodeId),
    /// None of its entries is materialized.
    LazyDirectory(InodeId),
    /// The number of a file's names that are not materialized.
    PendingLinks(InodeId, u32),
    InodeBatch(InodeBatch, Option<u64>),
    /// Precedes the extents of the inode.
    MaterializedInode {
        inode: InodeId,
        batch: InodeBatch,
        has_extent_keys: bool,
    },
    Extent {
        inode: InodeId,
        stripe: StripeId,
        length: u32,
    },
    StripeCount(StripeId, Option<u64>),
}
