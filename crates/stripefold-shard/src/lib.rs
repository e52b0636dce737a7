//! The state machine of a shard. Its leader executes commands, and all replicas apply their changes.
//!
//! It is deterministic, and uses neither a clock nor the network. `stripefold-metadata` drives it.

mod access_times;
mod attached_trees;
mod attachments;
mod backups;
mod capability_key;
mod captures;
mod changed_ranges;
mod cold_scan;
mod command;
mod commits;
mod cycle_checks;
mod diagnostics;
mod directories;
mod exclusive;
mod expiry;
mod extent_generations;
mod extent_moves;
mod extents;
mod garbage;
mod images;
mod inodes;
mod keys;
mod lazy_runs;
mod leases;
mod locks;
mod log;
mod materialization;
mod mutations;
mod ownership;
mod packs;
mod pins;
mod placement;
mod policies;
mod prefetch;
mod queries;
mod reference_scan;
mod removal;
pub mod repair;
mod rewrite;
mod savepoints;
mod sessions;
mod shared_extents;
mod snapshots;
mod splits;
mod staging;
mod steps;
mod store;
mod stored_inode;
mod stripe_sequences;
mod stripes;
mod temporary_trees;
mod transactions;
mod tree_reads;
mod usage;
mod version_1;
mod whole_files;
mod workflows;

#[cfg(test)]
mod file_tests;
#[cfg(test)]
mod golden_tests;
#[cfg(test)]
mod limit_tests;
#[cfg(test)]
mod move_tests;
#[cfg(test)]
mod namespace_tests;
#[cfg(test)]
mod stripe_tests;
#[cfg(test)]
mod test_cluster;
#[cfg(test)]
mod transaction_tests;
#[cfg(test)]
mod write_lease_tests;

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_protocol::history::get_timeline_start;
use stripefold_protocol::metadata::{Effects, LeaseKey};
use stripefold_protocol::{
    CacheId, Error, InodeId, RaftGroupId, Result, ShardId, Timestamp, decode, encode,
};
use stripefold_raft::{CacheMisses, Executable, GroupStore, StateMachine, Upgrade};

pub use self::backups::{
    BackupChange, BackupRecords, BackupStatus, BackupSummary, list_referenced_stripes,
};
pub use self::captures::{Capture, Captures};
pub use self::cold_scan::{ColdStripe, RepackCriteria, ScanPosition};
pub use self::command::*;
pub use self::cycle_checks::MAX_DIRECTORY_DEPTH;
pub use self::exclusive::find_covering_directory;
pub use self::expiry::{ExpiredFile, ExpiryBatch};
pub use self::extent_generations::ExtentRange;
pub use self::extent_moves::{ExtentMove, FileDigest, FileRecords};
pub use self::garbage::{GarbageItem, GarbageQueue};
pub use self::images::ImageResource;
use self::keys::Prefix;
pub use self::lazy_runs::{LazyItem, LazyRun};
use self::leases::Leases;
pub use self::locks::{LockChange, LockConflict};
pub use self::materialization::{DirectoryRecords, ImageSource};
pub use self::mutations::needs_space;
pub use self::packs::{FileRanges, PackCommit, PackSource};
pub use self::policies::{PolicyClock, PolicyRecord};
pub use self::prefetch::Prefetch;
pub use self::queries::{Exposure, Reader};
pub use self::removal::{MAX_FENCE_COUNT, RemovalCheck, WalkItem, WalkPage};
pub use self::rewrite::{KEY_RANGE, KeyPage, Rewrite, RewriteChange, is_replaced_by_restore};
pub use self::snapshots::list_page;
pub use self::splits::PartitionSummary;
pub use self::steps::{ExecuteStep, Step, StepId, StepOutput, StepValue};
pub use self::store::{RecordStore, collect_reads};
pub use self::transactions::{Transaction, merge_effects};
pub use self::usage::{ImageCharge, UsageBatch};
pub use self::workflows::is_outcome_decided;

/// Far below [`stripefold_raft::MAX_COMMAND_LENGTH`], beyond which the log refuses an entry.
const FULL_ENTRY_LENGTH: usize = 1 << 20;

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
    pub sessions: sessions::Sessions,
    pub locks: locks::Locks,
    pub ownership: ownership::Ownership,
    pins: pins::Pins,
    pub transactions: transactions::Transactions,
    steps: steps::RemoteSteps,
    dirty_partitions: splits::DirtyPartitions,
    pub volatile_inodes: commits::VolatileInodes,
    stripes: stripes::Stripes,
    stripe_sequences: stripe_sequences::StripeSequences,
    staging: staging::Staging,
    images: images::Images,
    pub snapshots: snapshots::Snapshots,
    pub temporary_trees: temporary_trees::TemporaryTrees,
    pub policies: policies::Policies,
    removals: removal::Removals,
    pub usage: usage::UsageTables,
    backups: backups::Backups,
    recovery: rewrite::RecoveryTables,
    pub captures: Captures,
    pub absent_items: lazy_runs::AbsentItems,
    recent_commits: changed_ranges::RecentCommits,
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
        TimedCommand { time, command, has_early_moves }: TimedCommand,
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
        self.header.clock = time.max(Timestamp(self.header.clock.0 + 1));
        let mut applier =
            Applier { is_format_1, has_early_moves, ..Applier::new(self, store, index) };
        let reply = separate_fatal_error(applier.apply(command))?.unwrap_or_else(Reply::Refused);
        applier.start_splits()?;
        applier.revoke_implied_leases()?;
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
            recent_commits: _,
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

/// The context in which one command is executed.
///
/// Each operation and step runs in [`Self::run_atomically`], so it may fail after a change. The leader's
/// own commands keep their progress when they fail.
struct Applier<'a> {
    state: &'a mut ShardState,
    store: &'a mut GroupStore,
    index: u64,
    time: Timestamp,
    /// Dates changes of directory entries. Before `time` if a client has already shown the change.
    entry_time: Timestamp,
    /// The command is from a log of format 1, whose exclusive leases covered only absent names.
    is_format_1: bool,
    has_early_moves: bool,

    /// The cache on whose behalf the entry changes data.
    cache: CacheId,
    effects: Effects,
    lease_keys: Vec<LeaseKey>,
    /// The revoked read leases of directories from images, each with its exempt cache.
    revoked_image_keys: Vec<(LeaseKey, Option<CacheId>)>,
    events: Events,
    /// Directories that are ready to move their entries.
    split_directories: BTreeSet<InodeId>,
    /// A split would refuse the rest of a replay, and fence its client.
    is_replay: bool,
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
            sessions: sessions::Sessions::load(store)?,
            locks: locks::Locks::load(store)?,
            ownership: ownership::Ownership::load(store)?,
            pins: pins::Pins::load(store)?,
            transactions: transactions::Transactions::load(store)?,
            steps: steps::RemoteSteps::load(store)?,
            dirty_partitions: splits::DirtyPartitions::load(store)?,
            volatile_inodes: commits::VolatileInodes::load(store)?,
            stripes: stripes::Stripes::load(store)?,
            stripe_sequences: stripe_sequences::StripeSequences::load(store)?,
            staging: staging::Staging::load(store)?,
            images: images::Images::load(store)?,
            snapshots: snapshots::Snapshots::load(store)?,
            temporary_trees: temporary_trees::TemporaryTrees::load(store)?,
            policies: policies::Policies::load(store)?,
            removals: removal::Removals::load(store)?,
            usage: usage::UsageTables::load(store)?,
            backups: backups::Backups::load(store)?,
            recovery: rewrite::RecoveryTables::load(store)?,
            captures: Captures::default(),
            absent_items: Default::default(),
            recent_commits: Default::default(),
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

impl<'a> Applier<'a> {
    fn new(state: &'a mut ShardState, store: &'a mut GroupStore, index: u64) -> Self {
        Self {
            time: state.header.clock,
            entry_time: state.header.clock,
            state,
            store,
            index,
            is_format_1: false,
            has_early_moves: false,

            cache: CacheId::default(),
            effects: Effects::default(),
            lease_keys: Vec::new(),
            revoked_image_keys: Vec::new(),
            events: Events::default(),
            split_directories: BTreeSet::new(),
            is_replay: false,
        }
    }

    fn apply(&mut self, command: Command) -> Result<Reply> {
        match command {
            Command::Configure(configuration) => self.configure(configuration)?,
            Command::OpenSession { owner, timeouts, client } => {
                self.open_session(owner, timeouts, client)?
            }
            Command::PrepareEviction(client) => self.fence_client(client),
            Command::EvictClient(client) => self.evict_client(client),
            Command::CloseSession { session } => self.close_session(session, false)?,
            Command::ExpireSession { session } => self.expire_session(session)?,
            Command::RecordSilences(silences) => self.record_silences(silences),
            Command::ReplayLog { owner, request } => return self.replay_log(owner, request),
            Command::SetLapsed { session, is_lapsed } => self.set_lapsed(session, is_lapsed)?,
            Command::GrantLeases { session, cache, keys } => {
                return self.grant_leases(session, cache, keys).map(Reply::Grants);
            }
            Command::ReleaseLeases { session, leases } => self.release_leases(session, leases),
            Command::ForgetRevocations(revocations) => self.forget_revocations(revocations),
            Command::Mutate { owner, is_disk_full, request } => {
                return self.mutate(owner, is_disk_full, request).map(Reply::Progress);
            }
            Command::ApplyLog { owner, is_disk_full, request } => {
                return self.apply_log(owner, is_disk_full, request);
            }
            Command::ExecuteStep(request) => {
                let outcome = self.execute_remote_step(request)?;
                return Ok(Reply::Progress(Progress::Finished(outcome)));
            }
            Command::ResumeTransaction { number, round, results } => {
                self.resume_transaction(number, round, results)?;
            }
            Command::MergeSummaries(summaries) => self.merge_summaries(summaries)?,
            Command::MarkPartitionsClean(partitions) => self.mark_partitions_clean(partitions),
            Command::PropagateUsage(batches) => self.propagate_usage(batches)?,
            Command::ReceiveUsage(sender, batch) => self.receive_usage(sender, batch)?,
            Command::ApplyUsageChanges => self.apply_usage_changes()?,
            Command::BeginSnapshotCharge(number, image, directories) => {
                self.begin_snapshot_charge(number, image, directories)?
            }
            Command::ConfirmSnapshotCharge(number, index) => {
                self.confirm_snapshot_charge(number, index)?
            }
            Command::CountSnapshotExtents(extents) => self.count_snapshot_extents(extents)?,
            Command::ChargeHolds(charge) => self.charge_holds(charge)?,
            Command::ClearVolatile(inodes) => self.clear_volatile(inodes)?,
            Command::ForgetTemporaryTree(root) => self.forget_temporary_tree(root),
            Command::ChangePolicy(request, top) => self.change_policy(*request, top)?,
            Command::RecordPolicyClocks(clocks) => self.record_policy_clocks(clocks)?,
            Command::RecordCloneTimes(roots) => self.record_clone_times(roots)?,
            Command::ExpireFiles(batch) => self.start_expiry(batch)?,
            Command::RecordAccesses(accesses) => self.record_accesses(accesses)?,
            Command::DeleteDetachedNames { end } => self.delete_detached_names(end)?,
            Command::PurgeInodes(items) => self.purge_inodes(items)?,
            Command::PurgeExtents(items) => self.purge_extents(items)?,
            Command::FinishDeletions(items) => self.finish_deletions(items)?,
            Command::ReserveInodeNumbers => {
                return Ok(Reply::InodeNumbers(self.reserve_inode_numbers()));
            }
            Command::ListChangedRanges(request) => {
                return self.list_changed_ranges(&request).map(Reply::ChangedRanges);
            }
            Command::RecallExclusiveLease(directory) => self.recall_exclusive_lease(directory),
            Command::ChangeLocks { session, inode, change } => {
                return self.change_locks(session, inode, change).map(Reply::LockGrant);
            }
            Command::InitializeCapabilityKey(secret) => self.initialize_capability_key(secret)?,
            Command::SkipInodeNumbers => {
                self.record_mark_start()?;
                self.skip_inode_numbers()
            }
            Command::BeginPacking(source) => self.begin_packing(source),
            Command::CommitPack(pack) => self.commit_pack(pack)?,
            Command::MoveExtents(extent_move) => self.move_extents(extent_move)?,
            Command::Materialize(batches) => self.materialize_batches(batches)?,
            Command::MaterializePath(path) => self.materialize_path(path)?,
            Command::MaterializeUnlinked { ancestor, file } => {
                self.materialize_unlinked(ancestor, file)?
            }
            Command::DropLazyLinks(attachment) => self.drop_lazy_links(attachment)?,
            Command::ReleaseImages(items) => self.release_images(items)?,
            Command::AbandonStripes(stripes) => self.abandon_stripes(stripes)?,
            Command::ChangeBackup(id, change) => self.change_backup(id, change)?,
            Command::Rewrite(id, change) => {
                self.state.absent_items.clear_items();
                self.change_rewrite(id, change)?
            }
            Command::PurgeHolds(items) => self.purge_holds(items)?,
        }
        Ok(Reply::Done)
    }

    fn configure(&mut self, mut configuration: Configuration) -> Result<()> {
        // The leader's cluster map can predate this shard, whose directories must split over it too.
        if !self.is_format_1 {
            configuration.shard_count = configuration.shard_count.max(self.state.id.0 + 1);
        }
        let previous = std::mem::replace(&mut self.state.header.configuration, configuration);
        if previous.shard_count == 0 && self.state.id == InodeId::ROOT.get_shard() {
            self.create_root();
            // The shard was recreated after the loss of all its replicas.
            if self.state.timeline_start > 0 {
                self.skip_inode_numbers();
            }
        }
        self.advance_backfill()
    }

    /// A command whose work grows with the state stops at this point, and a later one continues.
    fn is_entry_full(&self) -> bool {
        !self.is_format_1 && self.store.get_recorded_length() >= FULL_ENTRY_LENGTH
    }

    fn get_reader(&self) -> Reader<'_> {
        Reader { state: self.state, store: RecordStore::new(self.store), index: self.index }
    }
}

/// Moves an error of this replica's disk to the outer result. Such an error must never become a
/// recorded outcome, because the other replicas would record a different one.
fn separate_fatal_error<T>(result: Result<T>) -> Result<Result<T>> {
    match result {
        Err(error @ (Error::Disk(_) | Error::Corrupt(_))) => Err(error),
        result => Ok(result),
    }
}
