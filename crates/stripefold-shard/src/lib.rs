//! The state machine of a shard. Its leader executes commands, and all replicas apply their changes.
//!
//! It is deterministic, and uses neither a clock nor the network. `stripefold-metadata` drives it.

mod applier;
mod capability_key;
mod command;
mod data;
mod dispatch;
mod garbage;
mod locks;
mod namespace;
mod operations;
mod reads;
mod records;
pub mod repair;
mod rewrite;
mod sessions;
mod trees;
mod version_1;
mod workflows;

#[cfg(test)]
mod tests;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_protocol::history::get_timeline_start;
use stripefold_protocol::timing::is_beyond_clock_skew;
use stripefold_protocol::{
    Error, InodeId, RaftGroupId, Result, ShardId, Timestamp, decode, encode,
};
use stripefold_raft::{CacheMisses, Executable, GroupStore, StateMachine, Upgrade};

use self::applier::{Applier, separate_fatal_error};
pub use self::command::*;
use self::data::backups::Backups;
pub use self::data::backups::{
    BackupChange, BackupRecords, BackupStatus, BackupSummary, list_referenced_stripes,
};
use self::data::changed_ranges::RecentCommits;
pub use self::data::cold_scan::{ColdStripe, RepackCriteria, ScanPosition};
use self::data::commits::VolatileInodes;
pub use self::data::extent_generations::ExtentRange;
pub use self::data::extent_moves::{ExtentMove, FileDigest, FileRecords};
pub use self::data::move_records::{MoveAdoption, MoveRecord, RecordStripes};
pub use self::data::packs::{FileRanges, PackCommit, PackSource};
use self::data::staging::Staging;
use self::data::stripe_sequences::StripeSequences;
use self::data::stripes::Stripes;
use self::locks::Locks;
pub use self::locks::{LockChange, LockConflict};
pub use self::namespace::cycle_checks::MAX_DIRECTORY_DEPTH;
pub use self::namespace::file_uses::{UseChange, UseTracking};
use self::namespace::leases::ownership::Ownership;
use self::namespace::leases::read_leases::Leases;
use self::namespace::leases::tree_leases;
pub use self::namespace::leases::write_leases::find_covering_directory;
use self::namespace::policies::Policies;
pub use self::namespace::policies::{PolicyClock, PolicyRecord};
use self::namespace::splits::DirtyPartitions;
pub use self::namespace::splits::PartitionSummary;
use self::namespace::usage::UsageTables;
pub use self::namespace::usage::propagation::UsageBatch;
pub use self::namespace::usage::retention::ImageCharge;
pub use self::operations::mutations::needs_space;
pub use self::reads::queries::{Exposure, ImagePage};
pub use self::records::garbage_queues::{GarbageItem, GarbageQueue, ImageResource};
use self::records::keys::Prefix;
use self::records::lazy_items::AbsentItems;
pub use self::records::lazy_items::LazyItem;
pub use self::records::reader::{Prefetch, Reader};
pub use self::records::store::{RecordStore, collect_reads};
use self::rewrite::RecoveryTables;
pub use self::rewrite::{KEY_RANGE, KeyPage, Rewrite, RewriteChange, is_replaced_by_restore};
use self::sessions::Sessions;
use self::sessions::pins::Pins;
pub use self::trees::captures::{Capture, Captures};
use self::trees::images::Images;
pub use self::trees::lazy_runs::LazyRun;
pub use self::trees::materialization::{DirectoryRecords, ImageSource};
pub use self::workflows::expiry::{ExpiredFile, ExpiryBatch};
pub use self::workflows::is_outcome_decided;
pub use self::workflows::removal::MAX_FENCE_COUNT;
use self::workflows::removal::Removals;
pub use self::workflows::removal::checks::{RemovalCheck, WalkItem, WalkPage};
use self::workflows::snapshots::Snapshots;
pub use self::workflows::snapshots::list_page;
use self::workflows::steps::RemoteSteps;
pub use self::workflows::steps::{ExecuteStep, Step, StepId, StepOutput, StepValue};
use self::workflows::temporary_trees::TemporaryTrees;
use self::workflows::transactions::Transactions;
pub use self::workflows::transactions::{Transaction, merge_effects};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Header {
    configuration: Configuration,
    clock: Timestamp,
    last_inode_number: u64,
    next_transaction_number: u64,
    inode_count: u64,
    stripe_count: u64,
    garbage_count: u64,
    #[serde(default)]
    access_batch_count: u64,
    #[serde(default)]
    access_index: u64,
}

/// The part of a shard that is kept in memory. Files and directories are only in the store.
/// The tables of each field are private to the module that declares its type.
#[derive(Clone)]
pub struct ShardState {
    id: ShardId,
    /// The first log index after the last accepted rollback.
    timeline_start: u64,
    header: Header,
    pub leases: Leases,
    pub sessions: Sessions,
    pub locks: Locks,
    pub ownership: Ownership,
    pins: Pins,
    pub transactions: Transactions,
    steps: RemoteSteps,
    dirty_partitions: DirtyPartitions,
    pub volatile_inodes: VolatileInodes,
    stripes: Stripes,
    stripe_sequences: StripeSequences,
    staging: Staging,
    images: Images,
    pub snapshots: Snapshots,
    pub temporary_trees: TemporaryTrees,
    pub policies: Policies,
    removals: Removals,
    pub usage: UsageTables,
    backups: Backups,
    recovery: RecoveryTables,
    pub captures: Captures,
    pub absent_items: AbsentItems,
    recent_commits: RecentCommits,
}

impl ShardState {
    /// Every inode that this shard has created or reserved has at most this id.
    pub fn get_last_inode_id(&self) -> InodeId {
        InodeId::new(self.id, self.header.last_inode_number)
    }

    pub fn get_configuration(&self) -> Configuration {
        self.header.configuration
    }

    fn execute_command(
        &mut self,
        index: u64,
        TimedCommand { time, command, busy_shards, is_name_reserved }: TimedCommand,
        store: &mut GroupStore,
        is_format_1: bool,
    ) -> Result<Output> {
        if self.is_suspended(&command) {
            return Ok(Output {
                index,
                reply: Reply::Refused(Error::Busy),
                events: Events::default(),
            });
        }
        self.header.clock = match is_beyond_clock_skew(self.header.clock, time) && !is_format_1 {
            true => time,
            false => time.max(Timestamp(self.header.clock.0 + 1)),
        };
        let busy_shards = busy_shards.as_deref().unwrap_or_default();
        let mut applier = Applier {
            is_format_1,
            busy_shards,
            is_name_reserved,
            ..Applier::new(self, store, index)
        };
        let reply = separate_fatal_error(dispatch::dispatch_command(&mut applier, command))?
            .unwrap_or_else(Reply::Refused);
        workflows::splits::start_splits(&mut applier)?;
        tree_leases::revoke_implied_leases(&mut applier)?;
        let events = applier.events;
        store.put(vec![Prefix::Header as u8], encode(&self.header));
        Ok(Output { index, reply, events })
    }

    /// Keeps the memory equal to the store while a write set is applied.
    fn observe_change(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        // Without `..`, so that a new table cannot be forgotten.
        let Self {
            id: _,
            timeline_start: _,
            header,
            leases,
            sessions,
            locks,
            ownership,
            pins,
            transactions,
            steps,
            dirty_partitions,
            volatile_inodes,
            stripes,
            stripe_sequences,
            staging,
            images,
            snapshots,
            temporary_trees,
            policies,
            removals,
            usage,
            backups,
            recovery,
            captures,
            absent_items: _,
            recent_commits,
        } = self;
        if key == [Prefix::Header as u8] {
            *header = decode(value.unwrap_or_default())?;
        }
        leases.observe_change(key, value)?;
        sessions.observe_change(key, value)?;
        locks.observe_change(key, value)?;
        ownership.observe_change(key, value)?;
        pins.observe_change(key, value)?;
        transactions.observe_change(key, value)?;
        steps.observe_change(key, value)?;
        dirty_partitions.observe_change(key, value)?;
        volatile_inodes.observe_change(key, value)?;
        recent_commits.observe_change(key, value)?;
        stripes.observe_change(key, value)?;
        stripe_sequences.observe_change(key, value)?;
        staging.observe_change(key, value)?;
        images.observe_change(key, value)?;
        snapshots.observe_change(key, value)?;
        temporary_trees.observe_change(key, value)?;
        policies.observe_change(key, value)?;
        removals.observe_change(key, value)?;
        usage.observe_change(key, value)?;
        backups.observe_change(key, value)?;
        recovery.observe_change(key, value)?;
        captures.observe_change(key, value)?;
        Ok(())
    }
}

impl StateMachine for ShardState {
    type Output = ();
    const UPGRADE: Upgrade = version_1::UPGRADE;

    fn load(group: RaftGroupId, applied_index: u64, store: &GroupStore) -> Result<Self> {
        let id = group
            .to_shard()
            .ok_or_else(|| Error::Invalid(format!("Raft group {group} is not a shard")))?;
        Ok(Self {
            id,
            timeline_start: get_timeline_start(applied_index),
            header: RecordStore::new(store)
                .get_record(&[Prefix::Header as u8])?
                .unwrap_or_default(),
            leases: Leases::load(store, applied_index)?,
            sessions: Sessions::load(store)?,
            locks: Locks::load(store)?,
            ownership: Ownership::load(store)?,
            pins: Pins::load(store)?,
            transactions: Transactions::load(store)?,
            steps: RemoteSteps::load(store)?,
            dirty_partitions: DirtyPartitions::load(store)?,
            volatile_inodes: VolatileInodes::load(store)?,
            stripes: Stripes::load(store)?,
            stripe_sequences: StripeSequences::load(store)?,
            staging: Staging::load(store)?,
            images: Images::load(store)?,
            snapshots: Snapshots::load(store)?,
            temporary_trees: TemporaryTrees::load(store)?,
            policies: Policies::load(store)?,
            removals: Removals::load(store)?,
            usage: UsageTables::load(store)?,
            backups: Backups::load(store)?,
            recovery: RecoveryTables::load(store)?,
            captures: Captures::default(),
            absent_items: Default::default(),
            recent_commits: RecentCommits::load(store)?,
        })
    }

    fn apply(&mut self, index: u64, entry: &Bytes, store: &mut GroupStore) -> Result<()> {
        match entry.strip_prefix(&[version_1::COMMAND_VERSION]) {
            Some(command) => self.replay_command(index, command, store),
            None => store.apply_write_set(entry, |key, value| self.observe_change(key, value)),
        }
    }

    fn needs_repair(&self) -> bool {
        Self::needs_repair(self)
    }
}

impl Executable for ShardState {
    type Command = TimedCommand;
    type Reply = Output;

    fn copy_for_execution(&self, applied_index: u64) -> Self {
        let mut copy = self.clone();
        copy.leases.forget_recent_changes(applied_index);
        copy
    }

    fn execute(
        &mut self,
        index: u64,
        command: TimedCommand,
        store: &mut GroupStore,
    ) -> Result<Output> {
        self.execute_command(index, command, store, false)
    }

    fn prefetch(&self, command: &TimedCommand, store: &GroupStore, misses: &CacheMisses) {
        let store = RecordStore { store, misses: Some(misses) };
        let reader = Reader { state: self, store, index: 0 };
        Prefetch::list_for_command(&command.command).iter().for_each(|item| reader.prefetch(item));
    }
}
