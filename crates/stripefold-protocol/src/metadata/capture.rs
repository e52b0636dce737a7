//! Reads a live tree consistently. See docs/design/trees.md.

use std::time::Duration;

use bytes::Bytes;
use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize};

use super::{PartitionAttributes, Versioned};
use crate::image::{AttachOptions, ImageDirectory, ImageId};
use crate::{Extent, ExtentData, Inode, InodeId, Name, Role, ShardId, define_request};

pub const MAX_CAPTURE_INODE_COUNT: usize = 2_000_000;
/// The longest time for which one request makes a shard refuse changes.
pub const MAX_FREEZE_DURATION: Duration = Duration::from_secs(4);

/// Returns the next page of a capture. The leader watches all that it has returned, and the first
/// page of the next round returns what has changed. Sequence 0 starts the capture.
///
/// Fails with `Stale` if the leader has changed or a page was lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCapture {
    pub shard: ShardId,
    /// Random.
    pub capture: u64,
    pub sequence: u64,
    pub roots: Vec<CaptureRoot>,
    /// Until it has passed, new changes of what the capture has read fail with `Conflict`.
    pub freeze_duration: Duration,
}
define_request!(520, ReadCapture => Versioned<CapturePage>, Role::ANY);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndCapture {
    pub shard: ShardId,
    pub capture: u64,
}
define_request!(521, EndCapture => (), Role::ANY);

/// The shard also reads everything below it, as far as the path stays in the shard.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CaptureRoot {
    Inode(InodeId),
    /// Of a split directory.
    Partition(InodeId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CapturePage {
    /// The term and log index at the first request, of which a retry can start a second capture.
    pub origin: (u64, u64),
    pub records: Vec<CaptureRecord>,
    pub is_last: bool,
    /// All records so far are current: none has changed, is locked or is under a write lease.
    pub is_current: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CaptureRecord {
    /// Replaces all that is known of the inode. `None` if it is purged.
    Inode(InodeId, Option<Box<CapturedInode>>),
    /// The next extents of an inode whose record lacks them.
    Extents(InodeId, Vec<Extent>),
    /// Sets or removes names of this shard's partition.
    Entries(InodeId, PartitionAttributes, Vec<(Name, Option<InodeId>)>),
    /// Stands for a directory's descendants until it has an `Entries` record.
    LazyTree(InodeId, Box<LazyTree>),
}

/// A directory of an image that no hard link leaves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LazyTree {
    pub image: ImageId,
    pub directory: ImageDirectory,
    pub options: AttachOptions,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CapturedInode {
    pub inode: Inode,
    pub xattrs: Vec<(Bytes, Bytes)>,
}

impl CaptureRecord {
    pub fn get_extents(&self) -> &[Extent] {
        match self {
            Self::Inode(_, Some(captured)) => captured.inode.extents.as_deref().unwrap_or_default(),
            Self::Extents(_, extents) => extents,
            Self::Inode(_, None) | Self::Entries(..) | Self::LazyTree(..) => &[],
        }
    }

    /// Estimates its bytes in memory, which exceed those of its encoding.
    pub fn estimate_size(&self) -> usize {
        let extent_sizes = self.get_extents().iter().map(|extent| match &extent.data {
            ExtentData::Inline(bytes) => size_of::<Extent>() + bytes.len(),
            ExtentData::Stripe { .. } => size_of::<Extent>(),
        });
        let other_size = match self {
            Self::Inode(_, Some(captured)) => {
                let CapturedInode { inode, xattrs } = &**captured;
                let encoded_size = serialized_size(&(
                    xattrs,
                    &inode.symlink_target,
                    &inode.security,
                    &inode.partitions,
                ));
                size_of::<CapturedInode>() + encoded_size.unwrap_or_default()
            }
            Self::Entries(.., entries) => {
                entries.iter().map(|entry| size_of_val(entry) + entry.0.as_bytes().len()).sum()
            }
            Self::LazyTree(_, tree) => {
                size_of::<LazyTree>() + serialized_size(tree).unwrap_or_default()
            }
            Self::Inode(_, None) | Self::Extents(..) => 0,
        };
        size_of::<Self>() + other_size + extent_sizes.sum::<usize>()
    }
}
