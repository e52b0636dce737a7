//! The workflow that removes a batch of expired files. See docs/design/expiry.md.
//!
//! It locks the parent field of each directory from the policy's to the files, so none can leave the
//! tree or change its permissions. The log entry that drops a file's link checks the file. No step fails as a whole.

use std::collections::BTreeMap;
use std::mem::take;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{ExpiryCutoffs, FileTimes, LOST_READ_EVICTION_DELAY, LeaseKey};
use stripefold_protocol::{
    AccessRules, EXECUTE_ACCESS, Entry, Errno, Error, FileKind, InodeId, Name, PERMISSION_BITS,
    READ_ACCESS, Result, STICKY_BIT, ShardId, Timestamp, UserCredentials, WRITE_ACCESS,
};

use crate::ShardState;
use crate::applier::Applier;
use crate::namespace::leases::write_leases;
use crate::namespace::policies::CloneTimes;
use crate::namespace::{cycle_checks, directories, file_uses, inodes};
use crate::records::reader::Prefetch;
use crate::workflows::steps::{Step, StepValue};
use crate::workflows::transactions::{Execution, WorkflowResult};
use crate::workflows::{Workflow, savepoints, transactions};

/// Small, because client requests wait while one log entry is executed.
const STEP_FILE_COUNT: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpiryBatch {
    /// Identifies the outcomes in [`Events::expiry_outcomes`].
    pub id: u64,
    /// The policy's directory.
    pub root: InodeId,
    pub policy_index: u64,
    pub cutoffs: ExpiryCutoffs,
    pub user: UserCredentials,
    /// The expected parent of each directory on the paths from `root` to `files`. `root` is locked only
    /// if it has one, which needs [`stripefold_protocol::Feature::FileUses`].
    pub parents: BTreeMap<InodeId, InodeId>,
    pub files: Vec<ExpiredFile>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpiredFile {
    /// The shard of the name.
    pub shard: ShardId,
    pub directory: InodeId,
    pub name: Name,
    pub inode: InodeId,
}

impl ExpiredFile {
    fn get_entry(&self) -> Entry {
        Entry { inode: self.inode, kind: FileKind::Regular }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpiryChecks {
    cutoffs: ExpiryCutoffs,
    user: UserCredentials,
    directories: BTreeMap<InodeId, AccessRules>,
}

/// Files are paired with their index in the batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ExpiryStep {
    /// Each directory with its expected parent. One without a parent is only read.
    LockDirectories(Vec<(InodeId, Option<InodeId>)>),
    /// Only locks the name of a file whose inode is in another shard.
    RemoveNames(ExpiryChecks, Vec<(usize, ExpiredFile)>),
    DropLinks(ExpiryChecks, Vec<(usize, ExpiredFile)>),
    Finish(ExpiryFinish),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExpiryFinish {
    locked_directories: Vec<InodeId>,
    /// Each with true if it has lost its link.
    locked_names: Vec<(ExpiredFile, bool)>,
    /// The revocations of the earlier steps. Waiting for them there would prolong the locks.
    lease_keys: Vec<LeaseKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ExpiryOutput {
    Directories(Vec<(InodeId, Result<AccessRules>)>),
    Files { shard: ShardId, results: Vec<(usize, Result<()>)>, lease_keys: Vec<LeaseKey> },
}

impl ExpiryStep {
    pub(crate) fn list_prefetch_items(&self) -> Vec<Prefetch> {
        match self {
            Self::RemoveNames(_, files) => Vec::from_iter(
                files.iter().map(|(_, file)| Prefetch::Name(file.directory, file.name.clone())),
            ),
            Self::DropLinks(_, files) => {
                files.iter().map(|(_, file)| Prefetch::Inode(file.inode)).collect()
            }
            Self::LockDirectories(_) | Self::Finish(_) => Vec::new(),
        }
    }
}

type DirectoryResults = BTreeMap<InodeId, Result<AccessRules>>;

impl ShardState {
    /// True while a batch of the policy of `root` from before the log index `index` is running.
    pub fn has_expiry_batch(&self, root: InodeId, index: u64) -> bool {
        self.transactions.get_running().values().any(|transaction| {
            matches!(transaction.get_workflow(), Workflow::ExpireFiles(batch)
                if batch.root == root && batch.policy_index < index)
        })
    }
}

impl ExpiryBatch {
    /// Returns the rules of `directory` if its whole path is locked, and `user` can list it.
    fn check_path<'a>(
        &self,
        directory: InodeId,
        results: &'a DirectoryResults,
    ) -> Result<&'a AccessRules> {
        let get_rules = |id| results.get(&id).ok_or(Errno::Stale)?.as_ref().map_err(Clone::clone);
        let mut ancestor = directory;
        for _ in 0..=self.parents.len() {
            self.user.check_access(get_rules(ancestor)?, READ_ACCESS | EXECUTE_ACCESS)?;
            if ancestor == self.root {
                return get_rules(directory);
            }
            ancestor = *self.parents.get(&ancestor).ok_or(Errno::Stale)?;
        }
        Err(Errno::Stale.into())
    }

    /// Returns rules without an ACL that give [`Self::user`] the same result of `check_removal`,
    /// whatever its groups are. So the size of a step depends on neither.
    fn reduce_rules(&self, rules: &AccessRules) -> AccessRules {
        let is_writable = self.user.check_access(rules, WRITE_ACCESS | EXECUTE_ACCESS).is_ok();
        let mode = rules.mode & STICKY_BIT | if is_writable { PERMISSION_BITS } else { 0 };
        AccessRules { mode, acl: None, ..*rules }
    }

    /// Groups the files with `indexes` by `get_shard`.
    fn build_file_steps(
        &self,
        indexes: &[usize],
        directories: &DirectoryResults,
        get_shard: fn(&ExpiredFile) -> ShardId,
        build_step: fn(ExpiryChecks, Vec<(usize, ExpiredFile)>) -> ExpiryStep,
    ) -> Vec<(ShardId, ExpiryStep)> {
        let (mut groups, mut steps) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let reduced_rules = BTreeMap::from_iter(
            (directories.iter())
                .filter_map(|(id, rules)| Some((*id, self.reduce_rules(rules.as_ref().ok()?)))),
        );
        let user = UserCredentials { groups: None, ..self.user };
        for &index in indexes {
            groups.entry(get_shard(&self.files[index])).or_default().push(index);
        }
        for (shard, indexes) in groups {
            for chunk in indexes.chunks(STEP_FILE_COUNT) {
                let files = Vec::from_iter(chunk.iter().map(|&at| (at, self.files[at].clone())));
                let find_rules = |(_, ExpiredFile { directory, .. }): &(_, _)| {
                    Some((*directory, reduced_rules.get(directory)?.clone()))
                };
                let directories = files.iter().filter_map(find_rules).collect();
                let checks =
                    ExpiryChecks { cutoffs: self.cutoffs, user: user.clone(), directories };
                steps.push((shard, build_step(checks, files)));
            }
        }
        steps
    }
}

impl Execution<'_, '_> {
    /// Returns the outcome of each file: `Stale` or `NotFound` if it is no longer due, `Busy` if it is
    /// open, `WouldBlock` if a lost read can have used it, and `Conflict` if a later attempt can succeed.
    pub(crate) fn expire_files(&mut self, batch: &ExpiryBatch) -> WorkflowResult<Vec<Result<()>>> {
        let mut finishes = BTreeMap::<ShardId, ExpiryFinish>::new();
        let directories = self.lock_directories(batch)?;
        for id in batch.parents.keys().filter(|id| directories.get(id).is_some_and(Result::is_ok)) {
            finishes.entry(id.get_shard()).or_default().locked_directories.push(*id);
        }
        let mut path_results = BTreeMap::new();
        let mut outcomes = Vec::from_iter(batch.files.iter().map(|file| {
            let check_path = || batch.check_path(file.directory, &directories).map(drop);
            path_results.entry(file.directory).or_insert_with(check_path).clone()
        }));

        let mut indexes = Vec::from_iter((0..outcomes.len()).filter(|at| outcomes[*at].is_ok()));
        let get_shard = |file: &ExpiredFile| file.shard;
        let steps =
            batch.build_file_steps(&indexes, &directories, get_shard, ExpiryStep::RemoveNames);
        self.run_file_steps(steps, &mut outcomes, &mut finishes)?;

        let get_shard = |file: &ExpiredFile| file.inode.get_shard();
        indexes.retain(|&at| {
            outcomes[at].is_ok() && get_shard(&batch.files[at]) != batch.files[at].shard
        });
        let steps =
            batch.build_file_steps(&indexes, &directories, get_shard, ExpiryStep::DropLinks);
        self.run_file_steps(steps, &mut outcomes, &mut finishes)?;

        for index in indexes {
            let file = batch.files[index].clone();
            let finish = finishes.entry(file.shard).or_default();
            finish.locked_names.push((file, outcomes[index].is_ok()));
        }
        let mut steps = Vec::new();
        for (shard, mut finish) in finishes {
            while finish.locked_names.len() > STEP_FILE_COUNT {
                let locked_names = finish.locked_names.drain(..STEP_FILE_COUNT).collect();
                let part = ExpiryFinish { locked_names, ..ExpiryFinish::default() };
                steps.push((shard, ExpiryStep::Finish(part)));
            }
            steps.push((shard, ExpiryStep::Finish(finish)));
        }
        self.run_expiry_steps(steps).map(|_| outcomes)
    }

    fn lock_directories(&mut self, batch: &ExpiryBatch) -> WorkflowResult<DirectoryResults> {
        let root = (batch.root, batch.parents.get(&batch.root).copied());
        let mut groups = BTreeMap::from([(batch.root.get_shard(), vec![root])]);
        for (&directory, &parent) in batch.parents.iter().filter(|(id, _)| **id != batch.root) {
            groups.entry(directory.get_shard()).or_default().push((directory, Some(parent)));
        }
        let steps =
            groups.into_iter().map(|(shard, ids)| (shard, ExpiryStep::LockDirectories(ids)));
        let mut directories = BTreeMap::new();
        for output in self.run_expiry_steps(steps.collect())? {
            if let ExpiryOutput::Directories(results) = output {
                directories.extend(results);
            }
        }
        Ok(directories)
    }

    fn run_file_steps(
        &mut self,
        steps: Vec<(ShardId, ExpiryStep)>,
        outcomes: &mut [Result<()>],
        finishes: &mut BTreeMap<ShardId, ExpiryFinish>,
    ) -> WorkflowResult {
        for output in self.run_expiry_steps(steps)? {
            if let ExpiryOutput::Files { shard, results, lease_keys } = output {
                results.into_iter().for_each(|(index, result)| outcomes[index] = result);
                finishes.entry(shard).or_default().lease_keys.extend(lease_keys);
            }
        }
        Ok(())
    }

    fn run_expiry_steps(
        &mut self,
        steps: Vec<(ShardId, ExpiryStep)>,
    ) -> WorkflowResult<Vec<ExpiryOutput>> {
        let steps = steps.into_iter().map(|(shard, step)| (shard, Step::Expiry(Box::new(step))));
        let get_output =
            |value| if let StepValue::Expiry(output) = value { Some(output) } else { None };
        Ok(self.run_steps(steps.collect())?.into_iter().filter_map(get_output).collect())
    }
}

pub(crate) fn start_expiry(applier: &mut Applier, batch: Box<ExpiryBatch>) -> Result<()> {
    applier.state.policies.find_record(batch.root, batch.policy_index).ok_or(Errno::Stale)?;
    if applier.state.needs_repair() {
        return Err(Error::Busy);
    }
    transactions::start_transaction(applier, None, Workflow::ExpireFiles(batch)).map(drop)
}

/// Any error is fatal.
pub(crate) fn execute_expiry_step(applier: &mut Applier, step: ExpiryStep) -> Result<StepValue> {
    let value = match step {
        ExpiryStep::LockDirectories(directories) => {
            let mut results = Vec::new();
            for (id, parent) in directories {
                let result = savepoints::run_atomically(applier, |applier| {
                    lock_directory(applier, id, parent)
                });
                results.push((id, result?));
            }
            StepValue::Expiry(ExpiryOutput::Directories(results))
        }
        ExpiryStep::RemoveNames(checks, files) => {
            change_files(applier, &checks, files, remove_expired_name)?
        }
        ExpiryStep::DropLinks(checks, files) => {
            change_files(applier, &checks, files, drop_expired_link)?
        }
        ExpiryStep::Finish(ExpiryFinish { locked_directories, locked_names, lease_keys }) => {
            locked_directories.into_iter().for_each(|id| cycle_checks::unlock_parent(applier, id));
            for (file, is_removed) in locked_names {
                let entry = (!is_removed).then(|| file.get_entry());
                // Only a repair ends the lock of the name before.
                drop(savepoints::run_atomically(applier, |applier| {
                    let state = applier.get_reader().read_name(file.directory, file.name)?;
                    state.record.is_locked.then_some(()).ok_or(Errno::Stale)?;
                    directories::write_name(applier, state, entry, false)
                })?);
            }
            applier.lease_keys.extend(lease_keys);
            StepValue::None
        }
    };
    // No client applies them.
    applier.effects = Default::default();
    Ok(value)
}

fn lock_directory(
    applier: &mut Applier,
    id: InodeId,
    parent: Option<InodeId>,
) -> Result<AccessRules> {
    let inode = applier.get_reader().get_inode(id)?.inode;
    if inode.link_count == 0 || parent.is_some_and(|parent| parent != inode.parent) {
        return Err(Errno::Stale.into());
    }
    // The holder of a write lease can have logged a `chmod`.
    write_leases::check_no_other_writer(applier, &inode)?;
    parent.map(|_| cycle_checks::lock_parent(applier, id)).transpose()?;
    Ok(inode.get_access_rules())
}

fn change_files(
    applier: &mut Applier,
    checks: &ExpiryChecks,
    files: Vec<(usize, ExpiredFile)>,
    change: fn(&mut Applier, &ExpiryChecks, &mut CloneTimes, &ExpiredFile) -> Result<()>,
) -> Result<StepValue> {
    let (mut results, mut clone_times) = (Vec::new(), CloneTimes::default());
    for (index, file) in files {
        let change_file = |applier: &mut Applier| change(applier, checks, &mut clone_times, &file);
        results.push((index, savepoints::run_atomically(applier, change_file)?));
    }
    let mut lease_keys = take(&mut applier.lease_keys);
    lease_keys.sort();
    lease_keys.dedup();
    Ok(StepValue::Expiry(ExpiryOutput::Files { shard: applier.state.id, results, lease_keys }))
}

fn remove_expired_name(
    applier: &mut Applier,
    checks: &ExpiryChecks,
    clone_times: &mut CloneTimes,
    file: &ExpiredFile,
) -> Result<()> {
    let state = directories::read_changeable_name(applier, file.directory, file.name.clone())?;
    if state.record.entry != Some(file.get_entry()) {
        return Err(Errno::Stale.into());
    }
    if file.inode.get_shard() != applier.state.id {
        return directories::write_name(applier, state, Some(file.get_entry()), true);
    }
    let preserved_times = check_expired_file(applier, checks, clone_times, file)?;
    directories::write_name(applier, state, None, false)?;
    drop_checked_link(applier, file.inode, preserved_times)
}

fn drop_expired_link(
    applier: &mut Applier,
    checks: &ExpiryChecks,
    clone_times: &mut CloneTimes,
    file: &ExpiredFile,
) -> Result<()> {
    let preserved_times = check_expired_file(applier, checks, clone_times, file)?;
    drop_checked_link(applier, file.inode, preserved_times)
}

fn drop_checked_link(applier: &mut Applier, id: InodeId, times: Option<FileTimes>) -> Result<()> {
    times.inspect(|times| file_uses::preserve_use_times(applier, id, *times));
    inodes::drop_record_link(applier, applier.get_reader().get_inode(id)?);
    Ok(())
}

/// Returns the times of the file if it has other links.
fn check_expired_file(
    applier: &mut Applier,
    checks: &ExpiryChecks,
    clone_times: &mut CloneTimes,
    file: &ExpiredFile,
) -> Result<Option<FileTimes>> {
    let record = applier.get_reader().get_inode(file.inode)?;
    let times = clone_times.read_file_times(&applier.get_reader(), &record)?;
    if !checks.cutoffs.is_due(&times) {
        return Err(Errno::Stale.into());
    }
    let inode = record.inode;
    if applier.state.pins.is_pinned(inode.id) || !applier.get_reader().is_mark_confirmed(&inode)? {
        return Err(Errno::Busy.into());
    }
    let rules = checks.directories.get(&file.directory).ok_or(Errno::Stale)?;
    checks.user.check_removal(rules, inode.uid)?;
    let add_lost_reads = |time: Timestamp| {
        let is_recent = time.saturating_add(LOST_READ_EVICTION_DELAY) > applier.time;
        if is_recent { times.with_use(time) } else { times.with_lost_reads(time) }
    };
    let loss_time = applier.get_reader().find_last_loss_time(&inode)?;
    if loss_time.is_some_and(|time| !checks.cutoffs.is_due(&add_lost_reads(time))) {
        return Err(Errno::WouldBlock.into());
    }
    // The holder of a write lease can have logged new times.
    write_leases::check_no_other_writer(applier, &inode)?;
    Ok((inode.link_count > 1).then_some(times))
}
