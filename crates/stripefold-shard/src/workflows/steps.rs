//! The single-shard steps of which transactions consist.

use std::collections::BTreeSet;
use std::mem::take;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{AttributeChanges, Effects, ExpectedState, NewInode, WatchKey};
use stripefold_protocol::{
    CacheId, Entry, Errno, Error, InodeId, Name, Result, Role, ShardId, Timestamp, UserCredentials,
    define_request,
};

use crate::applier::{Applier, separate_fatal_error};
use crate::command::Outcome;
use crate::namespace::directories::is_directory;
use crate::namespace::splits::PartitionSummary;
use crate::namespace::usage::backfill;
use crate::namespace::{cycle_checks, directories, hard_links, inodes, splits, usage};
use crate::records::store::define_tables;
use crate::workflows::expiry::{ExpiryOutput, ExpiryStep};
use crate::workflows::image_changes::ImageStep;
use crate::workflows::removal::checks::RemovalCheck;
use crate::workflows::shared_extents::ExtentCopy;
use crate::workflows::{expiry, image_changes, removal, savepoints, shared_extents};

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
    CommitCopy(Box<ExtentCopy>),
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
    Expiry(Box<ExpiryStep>),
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
    /// `CheckState` that also compares [`stripefold_protocol::Inode::compute_access_hash`].
    CheckAccess(InodeId, ExpectedState, u64),
    /// Succeeds if the client of a reservation completes its rename in one of these shards. The
    /// coordinator's leader finds that out, so no shard executes it.
    WaitForRename(Vec<ShardId>),
    /// Belongs to no transaction, and has no recorded result. It deletes the results that a waiting
    /// transaction keeps above `finished_below`.
    ForgetResults(FinishedTransactions),
}

/// A coordinator's transactions with a number below `end`, except for `running_numbers`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishedTransactions {
    pub(crate) end: u64,
    pub(crate) running_numbers: BTreeSet<u64>,
}

impl FinishedTransactions {
    fn contains(&self, number: u64) -> bool {
        number < self.end && !self.running_numbers.contains(&number)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StepValue {
    None,
    Entry(Entry),
    Parent(InodeId),
    Shards(Vec<ShardId>),
    Summary(PartitionSummary),
    RemovalChecks(Vec<(ShardId, RemovalCheck)>),
    Expiry(ExpiryOutput),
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
        /// Each coordinator's latest `ForgetResults`.
        finished: Table<ShardId, FinishedTransactions> = FinishedTransactions,
    }
}

impl RemoteSteps {
    /// True if `id` has a result, or its transaction has finished.
    pub(super) fn is_decided(&self, id: StepId) -> bool {
        self.results.contains_key(&id) || self.is_finished(id)
    }

    fn is_finished(&self, StepId { coordinator, transaction, .. }: StepId) -> bool {
        self.coordinators.get(&coordinator).is_some_and(|end| transaction < *end)
            || self.finished.get(&coordinator).is_some_and(|list| list.contains(transaction))
    }
}

/// Executes `step` within a client's operation, and records its success under the undecided `id`.
pub(super) fn execute_client_step(applier: &mut Applier, id: StepId, step: Step) -> Result<()> {
    dispatch_step(applier, step)?;
    let outcome = Outcome::from_effects(Ok(Effects::default()), applier.lease_keys.clone());
    applier.state.steps.results.insert(applier.store, id, outcome);
    Ok(())
}

pub(crate) fn execute_remote_step(applier: &mut Applier, request: ExecuteStep) -> Result<Outcome> {
    let ExecuteStep { id, finished_below, cache, step, .. } = request;
    if let Step::ForgetResults(finished) = step {
        forget_results(applier, id.coordinator, finished);
        return Ok(Outcome::from_effects(Ok(Effects::default()), Vec::new()));
    }
    let known_finished_below =
        applier.state.steps.coordinators.get(&id.coordinator).copied().unwrap_or(0);
    if applier.state.steps.is_finished(id) {
        return Err(Error::Invalid(format!("transaction of step {id:?} has finished")));
    }
    if finished_below > known_finished_below {
        applier.state.steps.coordinators.insert(applier.store, id.coordinator, finished_below);
    }
    if let Some(outcome) = applier.state.steps.results.get(&id) {
        return Ok(outcome.clone());
    }
    applier.cache = cache;
    let outcome =
        Outcome { result: execute_step(applier, step)?, lease_keys: take(&mut applier.lease_keys) };
    applier.state.steps.results.insert(applier.store, id, outcome.clone());
    delete_finished_results(applier, id.coordinator);
    Ok(outcome)
}

/// One slow transaction can leave millions of results. Later steps delete those that do not fit.
fn delete_finished_results(applier: &mut Applier, coordinator: ShardId) {
    let finished_below = applier.state.steps.coordinators.get(&coordinator).copied().unwrap_or(0);
    let first = StepId { coordinator, ..StepId::default() };
    let end = StepId { transaction: finished_below, ..first };
    while !applier.is_entry_full()
        && let Some((&id, _)) = applier.state.steps.results.range(first..end).next()
    {
        applier.state.steps.results.remove(applier.store, id);
    }
}

/// The next list deletes the results that do not fit in this entry.
fn forget_results(applier: &mut Applier, coordinator: ShardId, finished: FinishedTransactions) {
    if applier.state.steps.finished.get(&coordinator).is_some_and(|known| known.end >= finished.end)
    {
        return;
    }
    let mut start = StepId { coordinator, ..StepId::default() };
    for number in finished.running_numbers.iter().copied().chain([finished.end]) {
        let end = StepId { transaction: number, ..start };
        while !applier.is_entry_full()
            && let Some((&id, _)) = applier.state.steps.results.range(start.min(end)..end).next()
        {
            applier.state.steps.results.remove(applier.store, id);
        }
        start.transaction = number.saturating_add(1);
    }
    applier.state.steps.finished.insert(applier.store, coordinator, finished);
}

/// The outer error is fatal. The inner result is the step's outcome.
pub(crate) fn execute_step(applier: &mut Applier, step: Step) -> Result<Result<StepOutput>> {
    applier.effects = Effects::default();
    let result = match step {
        Step::Image(step @ ImageStep::HoldStripes { .. }) => {
            separate_fatal_error(image_changes::execute_image_step(applier, step))?
        }
        Step::Expiry(step) => Ok(expiry::execute_expiry_step(applier, *step)?),
        step => savepoints::run_atomically(applier, |applier| dispatch_step(applier, step))?,
    };
    Ok(result.map(|value| StepOutput { value, effects: take(&mut applier.effects) }))
}

fn dispatch_step(applier: &mut Applier, step: Step) -> Result<StepValue> {
    match step {
        Step::LockEntry { directory, name, must_exist } => {
            let state = directories::read_changeable_name(applier, directory, name)?;
            let entry = check_presence(state.record.entry, must_exist)?;
            if applier.is_name_reserved {
                return Err(Error::Conflict);
            }
            directories::write_name(applier, state, entry, true)?;
            return Ok(entry.map_or(StepValue::None, StepValue::Entry));
        }
        Step::ResolveEntry { directory, name, entry } => {
            let state = applier.get_reader().read_name(directory, name)?;
            directories::write_name(applier, state, entry, false)?;
        }
        Step::ReplaceEntry { directory, name, entry, must_exist } => {
            let previous = replace_entry(applier, directory, name, entry, must_exist)?;
            return Ok(previous.map_or(StepValue::None, StepValue::Entry));
        }
        Step::ReceiveEntry { directory, name, entry, must_exist } => {
            let previous = replace_entry(applier, directory, name, Some(entry), must_exist)?;
            hard_links::mark_hard_links(applier, directory)?;
            return Ok(previous.map_or(StepValue::None, StepValue::Entry));
        }
        Step::TransferEntry { directory, name, entry } => {
            let previous = replace_entry(applier, directory, name, Some(entry), None)?;
            if previous != Some(entry) {
                usage::count_name(applier, directory, entry.inode, -1)?;
            }
            return Ok(previous.map_or(StepValue::None, StepValue::Entry));
        }
        Step::CountName { directory, inode } => usage::count_name(applier, directory, inode, 1)?,
        Step::CreateDirectory { parent, inode } => {
            return Ok(StepValue::Entry(inodes::create_inode(applier, parent, inode)));
        }
        Step::Image(step) => return image_changes::execute_image_step(applier, step),
        Step::Expiry(step) => return expiry::execute_expiry_step(applier, *step),
        Step::ResolveWithNewInode { directory, name, inode } => {
            let state = applier.get_reader().read_name(directory, name)?;
            let entry = inodes::create_inode(applier, directory, inode);
            directories::write_name(applier, state, Some(entry), false)?;
        }
        Step::CommitCopy(copy) => shared_extents::commit_copy(applier, *copy)?,
        Step::CheckState(inode, expected) => {
            inodes::check_inode_state(applier, inode, expected, None)?
        }
        Step::CheckAccess(inode, expected, hash) => {
            inodes::check_inode_state(applier, inode, expected, Some(hash))?
        }
        Step::WaitForRename(_) | Step::ForgetResults(_) => return Err(Error::Conflict),
        Step::TouchPartition(directory) => directories::touch_partition(applier, directory)?,
        Step::AddLink(target) => inodes::add_link(applier, target)?,
        Step::DropLink(inode) => inodes::drop_link(applier, inode)?,
        Step::TouchInode { inode, new_parent } => inodes::touch_inode(applier, inode, new_parent)?,
        Step::ReadParent(directory) => {
            return cycle_checks::read_parent(applier, directory).map(StepValue::Parent);
        }
        Step::LockParent(directory) => cycle_checks::lock_parent(applier, directory)?,
        Step::UnlockParent(directory) => cycle_checks::unlock_parent(applier, directory),
        Step::LockTopology => cycle_checks::lock_parent(applier, InodeId::ROOT)?,
        Step::UnlockTopology => cycle_checks::unlock_parent(applier, InodeId::ROOT),
        Step::SealPartition(directory) => {
            return directories::seal_partition(applier, directory).map(StepValue::Shards);
        }
        Step::FreezeTrees { checks, .. } => removal::freeze_trees(applier, &checks)?,
        Step::UnfreezeTrees(directories) => removal::unfreeze_trees(applier, directories),
        Step::DetachTrees(directories) => removal::detach_trees(applier, directories, None),
        Step::DetachTree { root, directories } => {
            removal::detach_trees(applier, directories, Some(root))
        }
        Step::UnsealPartition(directory) => directories::unseal_partition(applier, directory)?,
        Step::RemovePartition(directory) => directories::remove_partition(applier, directory)?,
        Step::InstallPartition { directory, shard_count, entries, is_counted } => {
            backfill::count_moved_entries(applier, directory, &entries, is_counted, 1);
            splits::install_partition(applier, directory, shard_count, &entries);
        }
        Step::FinishSplit { directory, shard_count, is_counted } => {
            applier.events.watch_keys.push(WatchKey::Split(directory));
            splits::finish_split(applier, directory, shard_count, is_counted)?
        }
        Step::ReadSummary(directory) => {
            let summary = applier.state.dirty_partitions.find_summary(directory);
            return Ok(summary.map_or(StepValue::None, StepValue::Summary));
        }
        Step::SetDirectoryAttributes { directory, summaries, attributes } => {
            splits::set_directory_attributes(applier, directory, &summaries, attributes)?;
        }
    }
    Ok(StepValue::None)
}

fn replace_entry(
    applier: &mut Applier,
    directory: InodeId,
    name: Name,
    entry: Option<Entry>,
    must_exist: Option<bool>,
) -> Result<Option<Entry>> {
    let state = directories::read_changeable_name(applier, directory, name)?;
    let previous = check_presence(state.record.entry, must_exist)?;
    if is_directory(previous) {
        return Err(Errno::IsDirectory.into());
    }
    if previous != entry {
        directories::write_name(applier, state, entry, false)?;
        if let Some(previous) = previous.filter(|entry| entry.inode.get_shard() == applier.state.id)
        {
            inodes::drop_link(applier, previous.inode)?;
        }
    }
    Ok(previous)
}

fn check_presence(entry: Option<Entry>, must_exist: Option<bool>) -> Result<Option<Entry>> {
    match (entry, must_exist) {
        (None, Some(true)) => Err(Errno::NotFound.into()),
        (Some(_), Some(false)) => Err(Errno::Exists.into()),
        _ => Ok(entry),
    }
}
