//! The single-shard steps of which transactions consist.

use std::mem::take;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{AttributeChanges, Effects, ExpectedState, NewInode, WatchKey};
use stripefold_protocol::{
    CacheId, Entry, Errno, Error, InodeId, Name, Result, Role, ShardId, Timestamp, UserCredentials,
    define_request,
};

use super::directories::is_directory;
use super::images::ImageStep;
use super::{Applier, Outcome, PartitionSummary, RemovalCheck, separate_fatal_error};
use crate::store::define_tables;

/// Executes one step of another shard's transaction, exactly once. The inner result is the step's
/// recorded outcome. After an outer error the coordinator sends the request again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExecuteStep {
    pub shard: ShardId,
    pub id: StepId,
    /// The coordinator has finished every transaction with a smaller number.
    pub finished_below: u64,
    pub cache: CacheId,
    pub observed_time: Timestamp,
    pub step: Step,
}
define_request!(150, ExecuteStep => Result<StepOutput>, Role::NODE);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StepId {
    pub coordinator: ShardId,
    pub transaction: u64,
    pub round: u32,
    pub position: u32,
}

/// A step that fails has no effect, except that `HoldStripes` keeps the holds that have succeeded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Returns the entry. `must_exist` is `None` if the name can be present or absent.
    LockEntry {
        directory: InodeId,
        name: Name,
        must_exist: Option<bool>,
    },
    /// Unlocks a name and sets its entry.
    ResolveEntry {
        directory: InodeId,
        name: Name,
        entry: Option<Entry>,
    },
    /// Sets or removes a non-directory entry and returns the previous one. Drops the link of the
    /// previous inode if it is in this shard. Does nothing if the entry already has that value.
    ReplaceEntry {
        directory: InodeId,
        name: Name,
        entry: Option<Entry>,
        must_exist: Option<bool>,
    },
    /// Returns the new directory's entry.
    CreateDirectory {
        parent: InodeId,
        inode: NewInode,
    },
    /// Unlocks a name and makes it refer to a new inode.
    ResolveWithNewInode {
        directory: InodeId,
        name: Name,
        inode: NewInode,
    },
    AddLink(Entry),
    DropLink(InodeId),
    /// A `new_parent` ends the lock of `LockParent`.
    TouchInode {
        inode: InodeId,
        new_parent: Option<InodeId>,
    },
    ReadParent(InodeId),
    /// The `LockParent` of the root directory, with which format 1 serialized all moves.
    LockTopology,
    UnlockTopology,
    /// Returns the shards of a split directory.
    SealPartition(InodeId),
    UnsealPartition(InodeId),
    RemovePartition(InodeId),
    InstallPartition {
        directory: InodeId,
        shard_count: u16,
        entries: Vec<(Name, Entry)>,
        #[serde(default)]
        is_counted: bool,
    },
    FinishSplit {
        directory: InodeId,
        shard_count: u16,
        #[serde(default)]
        is_counted: bool,
    },
    /// Returns the partition's summary if the home shard can lack it.
    ReadSummary(InodeId),
    SetDirectoryAttributes {
        directory: InodeId,
        summaries: Vec<PartitionSummary>,
        attributes: AttributeChanges,
    },
    /// Always goes through the outbox, since the leader runs the checks after the step's log entry.
    /// Returns the checks that remain. The fences stay even if it fails.
    FreezeTrees {
        checks: Vec<RemovalCheck>,
        user: UserCredentials,
    },
    UnfreezeTrees(Vec<InodeId>),
    DetachTrees(Vec<InodeId>),
    Image(ImageStep),
    CommitCopy(Box<super::shared_extents::ExtentCopy>),
    /// Makes `ReadParent` and `LockParent` of this directory conflict.
    LockParent(InodeId),
    UnlockParent(InodeId),
    /// `DetachTrees` for the directories of the tree of `root`.
    DetachTree {
        root: InodeId,
        directories: Vec<InodeId>,
    },
    /// `ReplaceEntry` for a file of another shard that comes from another directory, and so can have
    /// links outside `directory`.
    ReceiveEntry {
        directory: InodeId,
        name: Name,
        entry: Entry,
        must_exist: Option<bool>,
    },
    /// Reports the failures of its items in its value.
    Expiry(Box<super::expiry::ExpiryStep>),
    /// Changes nothing. Fails with `WouldBlock` if the inode has another state.
    CheckState(InodeId, ExpectedState),
    /// Dates a change of a directory's entries that a later step makes.
    TouchPartition(InodeId),
    /// `ReplaceEntry` for a file that leaves another name of `directory`. It leaves the report of the new
    /// name to a `CountName` in the file's shard, which saves a message between the two.
    TransferEntry {
        directory: InodeId,
        name: Name,
        entry: Entry,
    },
    CountName {
        directory: InodeId,
        inode: InodeId,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StepValue {
    None,
    Entry(Entry),
    Parent(InodeId),
    Shards(Vec<ShardId>),
    Summary(PartitionSummary),
    RemovalChecks(Vec<(ShardId, RemovalCheck)>),
    Expiry(super::expiry::ExpiryOutput),
}

impl StepValue {
    pub fn to_entry(&self) -> Option<Entry> {
        if let Self::Entry(entry) = self { Some(*entry) } else { None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepOutput {
    pub value: StepValue,
    pub effects: Effects,
}

define_tables! {
    /// What makes the steps of other shards take effect once.
    pub struct RemoteSteps {
        results: Table<StepId, Outcome> = StepResults,
        /// Each coordinator's `finished_below`.
        coordinators: Table<ShardId, u64> = Coordinators,
    }
}

impl Applier<'_> {
    pub(super) fn execute_remote_step(&mut self, request: ExecuteStep) -> Result<Outcome> {
        let ExecuteStep { id, finished_below, cache, step, .. } = request;
        let known_finished_below =
            self.state.steps.coordinators.get(&id.coordinator).copied().unwrap_or(0);
        if id.transaction < known_finished_below {
            return Err(Error::Invalid(format!("transaction of step {id:?} has finished")));
        }
        if finished_below > known_finished_below {
            self.state.steps.coordinators.insert(self.store, id.coordinator, finished_below);
            let first = StepId { coordinator: id.coordinator, ..StepId::default() };
            let end = StepId { transaction: finished_below, ..first };
            self.state.steps.results.remove_range(self.store, first..end);
        }
        if let Some(outcome) = self.state.steps.results.get(&id) {
            return Ok(outcome.clone());
        }
        self.cache = cache;
        let outcome =
            Outcome { result: self.execute_step(step)?, lease_keys: take(&mut self.lease_keys) };
        self.state.steps.results.insert(self.store, id, outcome.clone());
        Ok(outcome)
    }

    /// The outer error is fatal. The inner result is the step's outcome.
    pub(super) fn execute_step(&mut self, step: Step) -> Result<Result<StepOutput>> {
        self.effects = Effects::default();
        let result = match step {
            Step::Image(step @ ImageStep::HoldStripes { .. }) => {
                separate_fatal_error(self.execute_image_step(step))?
            }
            Step::Expiry(step) => Ok(self.execute_expiry_step(*step)?),
            step => self.run_atomically(|applier| applier.dispatch_step(step))?,
        };
        Ok(result.map(|value| StepOutput { value, effects: take(&mut self.effects) }))
    }

    fn dispatch_step(&mut self, step: Step) -> Result<StepValue> {
        match step {
            Step::LockEntry { directory, name, must_exist } => {
                let state = self.read_changeable_name(directory, name)?;
                let entry = check_presence(state.record.entry, must_exist)?;
                self.write_name(state, entry, true)?;
                return Ok(entry.map_or(StepValue::None, StepValue::Entry));
            }
            Step::ResolveEntry { directory, name, entry } => {
                let state = self.get_reader().read_name(directory, name)?;
                self.write_name(state, entry, false)?;
            }
            Step::ReplaceEntry { directory, name, entry, must_exist } => {
                let previous = self.replace_entry(directory, name, entry, must_exist)?;
                return Ok(previous.map_or(StepValue::None, StepValue::Entry));
            }
            Step::ReceiveEntry { directory, name, entry, must_exist } => {
                let previous = self.replace_entry(directory, name, Some(entry), must_exist)?;
                self.mark_hard_links(directory)?;
                return Ok(previous.map_or(StepValue::None, StepValue::Entry));
            }
            Step::TransferEntry { directory, name, entry } => {
                let previous = self.replace_entry(directory, name, Some(entry), None)?;
                if previous != Some(entry) {
                    self.count_name(directory, entry.inode, -1)?;
                }
                return Ok(previous.map_or(StepValue::None, StepValue::Entry));
            }
            Step::CountName { directory, inode } => self.count_name(directory, inode, 1)?,
            Step::CreateDirectory { parent, inode } => {
                return Ok(StepValue::Entry(self.create_inode(parent, inode)));
            }
            Step::Image(step) => return self.execute_image_step(step),
            Step::Expiry(step) => return self.execute_expiry_step(*step),
            Step::ResolveWithNewInode { directory, name, inode } => {
                let state = self.get_reader().read_name(directory, name)?;
                let entry = self.create_inode(directory, inode);
                self.write_name(state, Some(entry), false)?;
            }
            Step::CommitCopy(copy) => self.commit_copy(*copy)?,
            Step::CheckState(inode, expected) => self.check_inode_state(inode, expected)?,
            Step::TouchPartition(directory) => self.touch_partition(directory)?,
            Step::AddLink(target) => self.add_link(target)?,
            Step::DropLink(inode) => self.drop_link(inode)?,
            Step::TouchInode { inode, new_parent } => self.touch_inode(inode, new_parent)?,
            Step::ReadParent(directory) => {
                return self.read_parent(directory).map(StepValue::Parent);
            }
            Step::LockParent(directory) => self.lock_parent(directory)?,
            Step::UnlockParent(directory) => self.unlock_parent(directory),
            Step::LockTopology => self.lock_parent(InodeId::ROOT)?,
            Step::UnlockTopology => self.unlock_parent(InodeId::ROOT),
            Step::SealPartition(directory) => {
                return self.seal_partition(directory).map(StepValue::Shards);
            }
            Step::FreezeTrees { checks, .. } => self.freeze_trees(&checks)?,
            Step::UnfreezeTrees(directories) => self.unfreeze_trees(directories),
            Step::DetachTrees(directories) => self.detach_trees(directories, None),
            Step::DetachTree { root, directories } => self.detach_trees(directories, Some(root)),
            Step::UnsealPartition(directory) => self.unseal_partition(directory)?,
            Step::RemovePartition(directory) => self.remove_partition(directory)?,
            Step::InstallPartition { directory, shard_count, entries, is_counted } => {
                self.count_moved_entries(directory, &entries, is_counted, 1);
                self.install_partition(directory, shard_count, &entries);
            }
            Step::FinishSplit { directory, shard_count, is_counted } => {
                self.events.watch_keys.push(WatchKey::Split(directory));
                self.finish_split(directory, shard_count, is_counted)?
            }
            Step::ReadSummary(directory) => {
                let summary = self.state.dirty_partitions.find_summary(directory);
                return Ok(summary.map_or(StepValue::None, StepValue::Summary));
            }
            Step::SetDirectoryAttributes { directory, summaries, attributes } => {
                self.set_directory_attributes(directory, &summaries, attributes)?;
            }
        }
        Ok(StepValue::None)
    }

    fn replace_entry(
        &mut self,
        directory: InodeId,
        name: Name,
        entry: Option<Entry>,
        must_exist: Option<bool>,
    ) -> Result<Option<Entry>> {
        let state = self.read_changeable_name(directory, name)?;
        let previous = check_presence(state.record.entry, must_exist)?;
        if is_directory(previous) {
            return Err(Errno::IsDirectory.into());
        }
        if previous != entry {
            self.write_name(state, entry, false)?;
            if let Some(previous) =
                previous.filter(|entry| entry.inode.get_shard() == self.state.id)
            {
                self.drop_link(previous.inode)?;
            }
        }
        Ok(previous)
    }
}

fn check_presence(entry: Option<Entry>, must_exist: Option<bool>) -> Result<Option<Entry>> {
    match (entry, must_exist) {
        (None, Some(true)) => Err(Errno::NotFound.into()),
        (Some(_), Some(false)) => Err(Errno::Exists.into()),
        _ => Ok(entry),
    }
}
