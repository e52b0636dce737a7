//! The requests of backups, restores and repairs.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::Versioned;
use stripefold_protocol::{NodeId, Role, ShardId, Stripe, StripeId, Timestamp, define_request};
use stripefold_shard::{
    BackupChange, BackupSummary, KeyPage, MoveAdoption, Rewrite, RewriteChange,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryChange {
    Backup(u64, BackupChange),
    Rewrite(u64, RewriteChange),
}

/// Returns the state after the change, if there is one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateRecovery {
    pub shard: ShardId,
    pub change: Option<RecoveryChange>,
}
define_request!(663, UpdateRecovery => RecoveryState, Role::ADMIN);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoveryState {
    pub index: u64,
    pub shard_count: u16,
    pub backups: BTreeMap<u64, BackupSummary>,
    pub rewrite: Option<Rewrite>,
    pub needs_repair: bool,
    /// Cross-shard operations, and removed trees that are not deleted yet.
    pub pending_operation_count: u64,
}

/// Captures the shard's state, and pauses its commands until [`ResumeShard`] or a short timeout.
/// Returns the node that has the capture.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CaptureShard {
    pub shard: ShardId,
    pub backup: u64,
    pub capture: u64,
}
define_request!(664, CaptureShard => Versioned<NodeId>, Role::ADMIN);

/// To the node that has the capture. Fails unless the shard's state has stayed the captured one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResumeShard {
    pub shard: ShardId,
    pub capture: u64,
}
define_request!(665, ResumeShard => (), Role::ADMIN);

/// To the node that has the capture. The last page ends it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCapturedKeys {
    pub shard: ShardId,
    pub capture: u64,
    pub start: Bytes,
}
define_request!(666, ReadCapturedKeys => KeyPage, Role::ADMIN);

/// Reads the store of a shard that is being rewritten.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadKeys {
    pub shard: ShardId,
    pub start: Bytes,
}
define_request!(667, ReadKeys => KeyPage, Role::ADMIN);

/// To any replica. Returns the hash of its own page for [`ReadKeys`], once it has applied `min_index`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HashKeys {
    pub shard: ShardId,
    pub min_index: u64,
    pub start: Bytes,
}
define_request!(668, HashKeys => Vec<u64>, Role::NODE);

/// See `Reader::get_backup_watermark`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetBackupWatermark {
    pub shard: ShardId,
}
define_request!(1002, GetBackupWatermark => Option<Timestamp>, Role::ADMIN);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRecoveryDetails {
    pub shard: ShardId,
}
define_request!(3700, GetRecoveryDetails => RecoveryDetails, Role::ADMIN);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoveryDetails {
    /// The live nodes that the map assigns to the shard, and that do not vote yet.
    pub missing_voters: Vec<NodeId>,
    /// The shard has counted its entries, and has delivered the result.
    pub is_usage_counted: bool,
    /// The items that wait for their deletion. Until a repair, it only rises.
    pub garbage_count: u64,
    /// The number of shards in each backup.
    pub backup_shard_counts: BTreeMap<u64, u16>,
}

/// Counts the snapshots whose data does not count towards the quotas yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountUnchargedSnapshots {
    pub shard: ShardId,
}
define_request!(3710, CountUnchargedSnapshots => u64, Role::ADMIN);

/// Returns those of `stripes` that the shard has no count for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListUnknownStripes {
    pub shard: ShardId,
    pub stripes: Vec<StripeId>,
}
define_request!(8102, ListUnknownStripes => Vec<StripeId>, Role::ADMIN);

/// Returns the stripes that a further adoption of the same record can replace. Needs
/// [`stripefold_protocol::Feature::MoveRecords`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdoptMove(pub MoveAdoption);
define_request!(8103, AdoptMove => Vec<Stripe>, Role::ADMIN);
