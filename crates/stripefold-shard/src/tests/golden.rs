//! The value of each key prefix that holds more than integers and byte strings. A table's key is
//! paired with its value.

use std::time::Duration;

use stripefold_protocol::clients::ClientIdentity;
use stripefold_protocol::image::ImageId;
use stripefold_protocol::metadata::{LeaseKey, Revocation, Snapshot, SnapshotSchedule};
use stripefold_protocol::{CacheId, ClientId, SessionId, Stripe};

use crate::data::{backups, extents, packs};
use crate::namespace::leases::{ownership, read_leases, tree_leases};
use crate::namespace::{access_times, directories, inodes, usage};
use crate::trees::{images, materialization};
use crate::*;

stripefold_golden::define_golden_tests!(
    "disk-2",
    fence: crate::workflows::removal::Fence,
    header: Header,
    backup: (u64, backups::Backup),
    recovery: rewrite::Recovery,
    access_batch: access_times::AccessBatch,
    inode: inodes::InodeRecord,
    partition: directories::Partition,
    entry: directories::EntryRecord,
    extent: extents::VersionedExtent,
    mutation_result: Progress,
    garbage_stripe: Stripe,
    hidden_extents: ExtentRange,
    session: (SessionId, sessions::Session),
    expired_log: (SessionId, sessions::replay::ExpiredLog),
    ended_lease: (InodeId, sessions::deferred_splits::EndedLease),
    replay_baseline: sessions::replay_baselines::ReplayBaseline,
    session_client: (SessionId, ClientIdentity),
    lease: ((LeaseKey, SessionId), read_leases::Holder),
    revocation: ((SessionId, Revocation), CacheId),
    lock_grant: ((InodeId, SessionId), locks::SessionLocks),
    expired_locks: ((InodeId, ClientId), locks::expired_locks::ExpiredLocks),
    session_silence: (SessionId, Duration),
    transaction: (u64, Transaction),
    snapshot: (u64, Snapshot),
    snapshot_schedule: (u64, SnapshotSchedule),
    packer: (packs::PackSource, SessionId),
    step_result: (StepId, Outcome),
    finished_transactions: (ShardId, crate::workflows::steps::FinishedTransactions),
    dirty_partition: (InodeId, PartitionSummary),
    image: (ImageId, images::ImageState),
    attachment: tree_leases::Attachment,
    image_source: ImageSource,
    lazy_run: LazyRun,
    attached_tree: tree_leases::TreeRecord,
    pending_links: materialization::PendingLinks,
    unused_image: ImageResource,
    usage_change: ((InodeId, usage::ChangeKind), stripefold_protocol::usage::TreeUsage),
    snapshot_charge: (u64, usage::snapshot_charges::SnapshotCharge),
    snapshot_path_ids: (u64, Vec<InodeId>),
    charged_image: (ImageId, usage::retention::ChargedImage),
    charged_stripe: usage::retention::ChargedStripe,
    usage_batch: (ShardId, UsageBatch),
    owned_tree: (InodeId, ownership::Owner),
    automatic_lease: (InodeId, ownership::AutomaticLease),
    recent_change: (u64, crate::data::changed_ranges::RecentChange),
    policy: (InodeId, PolicyRecord),
    file_use: crate::namespace::file_uses::UseRecord,
    use_tracking: crate::UseTracking,
    temporary_tree: (InodeId, stripefold_protocol::metadata::TemporaryTree),
);
