//! Requests between shards.

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{Renewal, SessionHandle};
use stripefold_protocol::storage::DeleteStripes;
use stripefold_protocol::{InodeId, NodeId, Role, ShardId, Timestamp, define_request};
use stripefold_raft::HostSpace;
use stripefold_shard::PartitionSummary;

/// Reports partitions of split directories to their home shard. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushSummaries {
    pub shard: ShardId,
    pub summaries: Vec<(InodeId, PartitionSummary)>,
}
define_request!(151, PushSummaries => (), Role::NODE);

/// Returns once no change that `clients` have sent so far can still take effect in `shard`.
/// See [`stripefold_protocol::metadata::LiftChangeBarrier`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseChangeBarriers {
    pub shard: ShardId,
    pub clients: Vec<stripefold_protocol::ClientId>,
}
define_request!(7302, RaiseChangeBarriers => (), Role::NODE);

/// Reads an inode without recalling a write lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCommittedInode {
    pub inode: InodeId,
}
define_request!(623, ReadCommittedInode => Option<NamedInode>, Role::NODE);

/// Makes a metadata node forget the directories that it has read for the checks of scopes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InvalidateScopes;
define_request!(1060, InvalidateScopes => (), Role::NODE);

/// An inode with the result of [`stripefold_protocol::usage::GetNameCounts`].
pub type NamedInode = (stripefold_protocol::Inode, Vec<(InodeId, i64)>);

/// Delivers usage changes to the shard of their inodes. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushUsage {
    pub shard: ShardId,
    pub sender: ShardId,
    pub batch: stripefold_shard::UsageBatch,
}
define_request!(564, PushUsage => (), Role::NODE);

/// Returns the time since the shard last had a decrease of usage to apply or to deliver, or 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUsageIdleTime {
    pub shard: ShardId,
}
define_request!(1043, GetUsageIdleTime => std::time::Duration, Role::NODE);

/// Applies `charge` to the next holds of its image. Returns true once all in `shard` have it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChargeHolds {
    pub shard: ShardId,
    pub charge: stripefold_shard::ImageCharge,
}
define_request!(1044, ChargeHolds => bool, Role::NODE);

/// Counts the next extents that version 2 has materialized for a snapshot, from the inode and offset
/// `start` up to the inode `root`. Returns the next `start`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountSnapshotExtents {
    pub start: (InodeId, u64),
    pub root: InodeId,
}
define_request!(1046, CountSnapshotExtents => Option<(InodeId, u64)>, Role::NODE);

/// Like [`stripefold_protocol::metadata::RenewSessions`] for one session, so that it can follow the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewNodeSession {
    pub session: SessionHandle,
    pub pin_request: u64,
}
define_request!(1045, RenewNodeSession => Renewal, Role::NODE);

/// Makes a metadata node send `deletion` to a storage node that the sender cannot reach.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayDeletion {
    pub node: NodeId,
    pub deletion: DeleteStripes,
}
define_request!(402, RelayDeletion => (), Role::NODE);

/// Answered by any metadata node that has a replica of a shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMetadataSpace;
define_request!(182, GetMetadataSpace => MetadataSpace, Role::NODE);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MetadataSpace {
    pub host: HostSpace,
    pub shard_count: u64,
    /// A shard that the node leads has garbage, or has just received a deletion.
    pub is_deleting: bool,
    /// A sample for the median of the clocks, which so needs no request of its own.
    pub wall_time: Timestamp,
}
