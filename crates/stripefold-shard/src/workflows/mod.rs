//! The operations that can span shards.
//!
//! References are added first and dropped last, so an entry never names a missing inode. A name
//! stays locked while its outcome is open, which makes each operation atomic for readers.

pub(crate) mod cycle_checks;
pub(crate) mod expiry;
pub(crate) mod image_changes;
pub(crate) mod new_directories;
pub(crate) mod removal;
pub(crate) mod rename_reservations;
pub(crate) mod savepoints;
pub(crate) mod shared_extents;
pub(crate) mod snapshots;
pub(crate) mod splits;
pub(crate) mod steps;
pub(crate) mod temporary_trees;
pub(crate) mod transactions;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{
    AttributeChanges, Effects, EntryChange, NewInode, Rename, RenameMode, RenameSource,
};
use stripefold_protocol::{Entry, Errno, FileKind, InodeId, Name, ShardId, UserCredentials};

use crate::namespace::directories::is_directory;
use crate::namespace::splits::list_shards;
use crate::trees::attachments::NewAttachment;
use crate::workflows::expiry::ExpiryBatch;
use crate::workflows::image_changes::{ImageStep, ImageWorkflow};
use crate::workflows::shared_extents::ExtentCopy;
use crate::workflows::snapshots::SnapshotWorkflow;
use crate::workflows::steps::{Step, StepValue};
use crate::workflows::temporary_trees::TreeCreation;
use crate::workflows::transactions::{Execution, WorkflowResult};

#[derive(Clone, Serialize, Deserialize)]
pub enum Workflow {
    MakeDirectory {
        directory: InodeId,
        name: Name,
        inode: NewInode,
        home_shard: ShardId,
    },
    Link {
        directory: InodeId,
        name: Name,
        target: Entry,
    },
    Unlink {
        directory: InodeId,
        name: Name,
    },
    RemoveDirectory {
        directory: InodeId,
        name: Name,
    },
    Rename {
        rename: Rename,
        is_within_split_directory: bool,
        /// False if the rename began in format 1, whose steps take the root's lock instead.
        #[serde(default)]
        uses_parent_locks: bool,
    },
    Split {
        directory: InodeId,
        shard_count: u16,
        /// False if the split began in format 1, without usage accounting.
        #[serde(default)]
        is_counted: bool,
    },
    SetSplitDirectoryAttributes {
        directory: InodeId,
        shards: Vec<ShardId>,
        attributes: AttributeChanges,
    },
    RemoveTree {
        directory: InodeId,
        name: Name,
        root: InodeId,
        user: UserCredentials,
    },
    DropLinks(Vec<InodeId>),
    AttachImage {
        name: Name,
        attachment: Box<NewAttachment>,
        home_shard: ShardId,
    },
    Image(ImageWorkflow),
    Snapshot(SnapshotWorkflow),
    ShareExtents(Box<ExtentCopy>),
    CreateTemporaryTree(Box<TreeCreation>),
    /// Fails with `Stale` if the target refers to another inode.
    RenameOverInode {
        rename: Rename,
        target: InodeId,
    },
    ExpireFiles(Box<ExpiryBatch>),
    /// Replaces a name in another shard with a file of this one. It is answered after two log entries.
    MoveFile(Rename),
    /// With the shards of the source's directory.
    ReserveRename(RenameSource, Vec<ShardId>),
    /// Succeeds a `MakeDirectory` that has given up on this home shard, and removes what that has created.
    DiscardDirectory(ShardId),
}

/// A name and the shard that holds it.
#[derive(Clone)]
struct Location {
    shard: ShardId,
    directory: InodeId,
    name: Name,
}

impl Location {
    /// Resolves the source of a rename, with a whiteout or else with `entry`.
    fn build_source_step(&self, mode: RenameMode, entry: Option<Entry>) -> (ShardId, Step) {
        let RenameMode::Whiteout { uid, gid, .. } = mode else {
            return self.build_resolve_step(entry);
        };
        let Self { shard, directory, name } = self.clone();
        let inode = NewInode::new(FileKind::CharacterDevice, 0, uid, gid);
        (shard, Step::ResolveWithNewInode { directory, name, inode })
    }

    fn build_resolve_step(&self, entry: Option<Entry>) -> (ShardId, Step) {
        (
            self.shard,
            Step::ResolveEntry { directory: self.directory, name: self.name.clone(), entry },
        )
    }
}

impl Workflow {
    pub fn run(self, execution: &mut Execution<'_, '_>) -> WorkflowResult {
        let shard = execution.get_local_shard();
        let locate = |directory, name| Location { shard, directory, name };
        match self {
            Self::MakeDirectory { directory, name, inode, home_shard } => {
                let location = locate(directory, name);
                execution.lock_entry(&location, Some(false))?;
                let step = Step::CreateDirectory { parent: directory, inode };
                let entry = execution.run_step(home_shard, step)?.to_entry();
                execution.finish(vec![location.build_resolve_step(entry)])
            }
            Self::AttachImage { name, attachment, home_shard } => {
                let location = locate(attachment.parent, name);
                execution.pin_image(attachment.tree.image, attachment.pin, home_shard)?;
                execution.lock_entry(&location, Some(false))?;
                let step = Step::Image(ImageStep::Attach(attachment));
                let entry = execution.run_step(home_shard, step)?.to_entry();
                execution.finish(vec![location.build_resolve_step(entry)])
            }
            Self::DiscardDirectory(home_shard) => execution.discard_directory(home_shard),
            Self::CreateTemporaryTree(creation) => creation.to_workflow().run(execution),
            Self::ExpireFiles(batch) => {
                let outcomes = execution.expire_files(&batch)?;
                execution.get_events().expiry_outcomes = Some((batch.id, outcomes));
                Ok(())
            }
            Self::Snapshot(workflow) => execution.run_snapshot_workflow(workflow),
            Self::Image(workflow) => execution.run_image_workflow(workflow),
            Self::Link { directory, name, target } => {
                let location = locate(directory, name);
                execution.lock_entry(&location, Some(false))?;
                execution.run_step(target.inode.get_shard(), Step::AddLink(target))?;
                execution.finish(vec![location.build_resolve_step(Some(target))])
            }
            Self::Unlink { directory, name } => {
                let step =
                    Step::ReplaceEntry { directory, name, entry: None, must_exist: Some(true) };
                let previous = execution.run_step(shard, step)?.to_entry();
                let drop_step = build_remote_drop_step(previous, shard);
                if drop_step.is_some() {
                    execution.predict_effects(|_, _| Effects::default());
                }
                execution.finish(drop_step.into_iter().collect())
            }
            Self::RemoveDirectory { directory, name } => {
                let location = locate(directory, name);
                let entry = execution.lock_entry(&location, Some(true))?.ok_or(Errno::NotFound)?;
                let mut steps = execution.seal_directory(entry)?;
                steps.push(location.build_resolve_step(None));
                execution.finish(steps)
            }
            Self::RemoveTree { directory, name, root, user } => {
                let location = locate(directory, name);
                let expected = Entry { inode: root, kind: FileKind::Directory };
                if execution.lock_entry(&location, Some(true))? != Some(expected) {
                    return Err(Errno::Stale.into());
                }
                let mut steps = execution.freeze_tree(root, &user)?;
                steps.push(location.build_resolve_step(None));
                execution.finish(steps)
            }
            Self::DropLinks(inodes) => execution.finish(
                inodes.into_iter().map(|id| (id.get_shard(), Step::DropLink(id))).collect(),
            ),
            Self::Rename { rename, is_within_split_directory, uses_parent_locks } => {
                execution.rename(rename, None, is_within_split_directory, uses_parent_locks)
            }
            Self::RenameOverInode { rename, target } => {
                execution.rename(rename, Some(target), false, true)
            }
            Self::MoveFile(rename) => execution.move_file(rename),
            Self::ReserveRename(source, shards) => execution.run_reservation(source, shards),
            Self::Split { directory, shard_count, is_counted } => {
                execution.split(directory, shard_count, is_counted)
            }
            Self::ShareExtents(copy) => execution.share_extents(copy),
            Self::SetSplitDirectoryAttributes { directory, shards, attributes } => {
                let values =
                    execution.run_steps(build_steps(&shards, Step::ReadSummary(directory)))?;
                let summaries = values
                    .into_iter()
                    .filter_map(|value| {
                        if let StepValue::Summary(summary) = value { Some(summary) } else { None }
                    })
                    .collect();
                execution.finish(vec![(
                    shard,
                    Step::SetDirectoryAttributes { directory, summaries, attributes },
                )])
            }
        }
    }
}

impl Execution<'_, '_> {
    /// Runs the steps after the point of no return.
    fn finish(&mut self, steps: Vec<(ShardId, Step)>) -> WorkflowResult {
        self.undo_steps.clear();
        self.run_steps(steps).map(drop)
    }

    /// Ends a workflow that turned out to change nothing.
    pub(crate) fn release_locks(&mut self) -> WorkflowResult {
        let steps = std::mem::take(&mut self.undo_steps);
        self.finish(steps)
    }

    fn lock_entry(
        &mut self,
        location: &Location,
        must_exist: Option<bool>,
    ) -> WorkflowResult<Option<Entry>> {
        let Location { shard, directory, name } = location.clone();
        let entry =
            self.run_step(shard, Step::LockEntry { directory, name, must_exist })?.to_entry();
        self.undo_steps.push(location.build_resolve_step(entry));
        Ok(entry)
    }

    /// Seals all partitions of a directory whose entry is locked. Returns the steps that remove it.
    fn seal_directory(&mut self, entry: Entry) -> WorkflowResult<Vec<(ShardId, Step)>> {
        if entry.kind != FileKind::Directory {
            return Err(Errno::NotDirectory.into());
        }
        let (directory, home_shard) = (entry.inode, entry.inode.get_shard());
        let mut shards = match self.run_step(home_shard, Step::SealPartition(directory))? {
            StepValue::Shards(shards) => shards,
            _ => Vec::new(),
        };
        shards.retain(|shard| *shard != home_shard);
        let seal_steps = build_steps(&shards, Step::SealPartition(directory));
        shards.push(home_shard);
        self.undo_steps.extend(build_steps(&shards, Step::UnsealPartition(directory)));
        self.run_steps(seal_steps)?;
        Ok(build_steps(&shards, Step::RemovePartition(directory)))
    }

    fn rename(
        &mut self,
        rename: Rename,
        expected_target: Option<InodeId>,
        is_within_split_directory: bool,
        uses_parent_locks: bool,
    ) -> WorkflowResult {
        let (shard, mode) = (self.get_local_shard(), rename.mode);
        let source =
            &Location { shard, directory: rename.source_directory, name: rename.source_name };
        let target = &Location {
            shard: rename.target_shard,
            directory: rename.target_directory,
            name: rename.target_name,
        };
        let entry = self.lock_entry(source, Some(true))?.ok_or(Errno::NotFound)?;
        let must_exist = match mode {
            RenameMode::Replace | RenameMode::Whiteout { can_replace: true, .. } => None,
            RenameMode::NoReplace | RenameMode::Whiteout { can_replace: false, .. } => Some(false),
            RenameMode::Exchange
            | RenameMode::ReplaceUnchanged(_)
            | RenameMode::ReplaceWithSameAccess(..) => mode.needs_target().then_some(true),
        };
        if (source.directory, &source.name) == (target.directory, &target.name) {
            return if must_exist == Some(false) {
                Err(Errno::Exists.into())
            } else {
                self.release_locks()
            };
        }
        if entry.kind == FileKind::Directory
            || mode == RenameMode::Exchange
            || mode.find_expected_state().is_some()
            || expected_target.is_some()
        {
            let target_entry = self.lock_entry(target, must_exist)?;
            check_expected_inode(target_entry, expected_target)?;
            // The caller's kernel would take the expected directory for removed.
            if entry.kind == FileKind::Directory && expected_target.is_some() {
                target_entry.ok_or(Errno::Stale)?;
            }
            // Reads of both names wait, so the rename takes effect at this step.
            if let Some((state, Entry { inode, .. })) = mode.find_expected_state().zip(target_entry)
            {
                let step = match mode {
                    RenameMode::ReplaceWithSameAccess(_, hash) => {
                        Step::CheckAccess(inode, state, hash)
                    }
                    _ => Step::CheckState(inode, state),
                };
                self.run_step(inode.get_shard(), step)?;
            }
            return self.rename_with_two_locks(
                source,
                target,
                entry,
                mode,
                target_entry,
                uses_parent_locks,
            );
        }
        // Write-then-rename in a hot directory is answered after two log writes. That leaves no
        // room for a third shard, so the inode's ctime stays as it is.
        let is_answered_early = is_within_split_directory
            && target.shard != source.shard
            && !matches!(mode, RenameMode::Whiteout { .. });
        if is_answered_early {
            self.predict_removal(source, false);
        }
        let Location { shard, directory, name } = target.clone();
        let is_foreign = source.directory != directory && entry.inode.get_shard() != shard;
        let step = match is_foreign && !self.is_format_1() {
            true => Step::ReceiveEntry { directory, name, entry, must_exist },
            false => Step::ReplaceEntry { directory, name, entry: Some(entry), must_exist },
        };
        let previous = self.run_step(shard, step)?.to_entry();
        if previous == Some(entry) {
            return self.release_locks();
        }
        let mut steps = vec![source.build_source_step(mode, None)];
        steps.extend(build_remote_drop_step(previous, shard));
        if !is_answered_early {
            steps.push(build_touch_step(entry, None));
        }
        self.finish(steps)
    }

    fn move_file(&mut self, rename: Rename) -> WorkflowResult {
        let (shard, target_shard) = (self.get_local_shard(), rename.target_shard);
        let source =
            &Location { shard, directory: rename.source_directory, name: rename.source_name };
        let (directory, name) = (rename.target_directory, rename.target_name);
        let entry = self.lock_entry(source, Some(true))?.ok_or(Errno::NotFound)?;
        let mut steps = Vec::new();
        let step = if source.directory == directory {
            steps.push((shard, Step::CountName { directory, inode: entry.inode }));
            Step::TransferEntry { directory, name, entry }
        } else {
            let partition_step = (shard, Step::TouchPartition(source.directory));
            self.run_steps(vec![build_touch_step(entry, None), partition_step])?;
            Step::ReceiveEntry { directory, name, entry, must_exist: None }
        };
        self.predict_removal(source, source.directory != directory);
        let previous = self.run_step(target_shard, step)?.to_entry();
        if previous == Some(entry) {
            return self.release_locks();
        }
        steps.push(source.build_resolve_step(None));
        steps.extend(build_remote_drop_step(previous, target_shard));
        self.finish(steps)
    }

    /// Unless the removal of the file's name `source` `is_dated`, the new name dates its directory.
    fn predict_removal(&mut self, source: &Location, is_dated: bool) {
        let Location { shard, directory, name } = source.clone();
        self.predict_effects(|index, time| {
            let time = if is_dated { time } else { Default::default() };
            let change = EntryChange {
                shard,
                index,
                time,
                directory,
                name,
                entry: None,
                was_directory: false,
            };
            Effects { entries: vec![change], ..Effects::default() }
        });
    }

    fn rename_with_two_locks(
        &mut self,
        source: &Location,
        target: &Location,
        entry: Entry,
        mode: RenameMode,
        target_entry: Option<Entry>,
        uses_parent_locks: bool,
    ) -> WorkflowResult {
        if target_entry == Some(entry) {
            return self.release_locks();
        }
        let is_exchange = mode == RenameMode::Exchange;
        let exchanged_entry = target_entry.filter(|_| is_exchange);
        let moves = [(Some(entry), target.directory), (exchanged_entry, source.directory)];
        let changes_parent = |entry| source.directory != target.directory && is_directory(entry);
        let holds_root_lock =
            !uses_parent_locks && moves.iter().any(|(entry, _)| changes_parent(*entry));
        let unlock_step = (InodeId::ROOT.get_shard(), Step::UnlockTopology);
        if holds_root_lock {
            self.run_step(unlock_step.0, Step::LockTopology)?;
            self.undo_steps.push(unlock_step.clone());
        }
        let mut steps = vec![
            target.build_resolve_step(Some(entry)),
            source.build_source_step(mode, exchanged_entry),
        ];
        for (entry, parent) in moves {
            let new_parent = changes_parent(entry).then_some(parent);
            let Some(entry) = entry else { continue };
            if new_parent.is_some() {
                if uses_parent_locks {
                    self.lock_parent(entry.inode)?;
                }
                self.check_not_ancestor(entry.inode, parent, holds_root_lock)?;
            }
            steps.push(build_touch_step(entry, new_parent));
        }
        // The next cycle check must see the new parent.
        let mut last_steps = Vec::from_iter(holds_root_lock.then_some(unlock_step));
        match target_entry.filter(|_| !is_exchange) {
            None => {}
            // The seal would conflict with this transaction's own lock on the source.
            Some(Entry { inode, .. }) if inode == source.directory => {
                return Err(Errno::NotEmpty.into());
            }
            Some(replaced) if entry.kind == FileKind::Directory => {
                steps.extend(self.seal_directory(replaced)?)
            }
            Some(Entry { kind: FileKind::Directory, .. }) => return Err(Errno::IsDirectory.into()),
            Some(Entry { inode, .. }) => {
                last_steps.push((inode.get_shard(), Step::DropLink(inode)))
            }
        }
        self.finish(steps)?;
        self.finish(last_steps)
    }

    fn split(&mut self, directory: InodeId, shard_count: u16, is_counted: bool) -> WorkflowResult {
        let home_shard = self.get_local_shard();
        self.run_round(|reader| {
            let shards = list_shards(shard_count);
            let entries = reader.distribute_entries(directory, &shards)?;
            let partitions =
                shards.into_iter().zip(entries).filter(|(shard, _)| *shard != home_shard);
            Ok(partitions
                .map(|(shard, entries)| {
                    (shard, Step::InstallPartition { directory, shard_count, entries, is_counted })
                })
                .collect())
        })?;
        self.finish(vec![(home_shard, Step::FinishSplit { directory, shard_count, is_counted })])
    }
}

/// An absent `entry` passes, because the operation then removes nothing.
pub(crate) fn check_expected_inode(
    entry: Option<Entry>,
    expected: Option<InodeId>,
) -> Result<(), Errno> {
    match entry.zip(expected) {
        Some((entry, expected)) if entry.inode != expected => Err(Errno::Stale),
        _ => Ok(()),
    }
}

fn build_steps(shards: &[ShardId], step: Step) -> Vec<(ShardId, Step)> {
    shards.iter().map(|shard| (*shard, step.clone())).collect()
}

fn build_touch_step(entry: Entry, new_parent: Option<InodeId>) -> (ShardId, Step) {
    (entry.inode.get_shard(), Step::TouchInode { inode: entry.inode, new_parent })
}

/// The step that drops the link of a replaced entry, unless `entry_shard` has done that itself.
fn build_remote_drop_step(
    previous: Option<Entry>,
    entry_shard: ShardId,
) -> Option<(ShardId, Step)> {
    let inode = previous?.inode;
    (inode.get_shard() != entry_shard).then(|| (inode.get_shard(), Step::DropLink(inode)))
}

/// True if `value`, the result of `step` in `shard`, leaves only the predicted effects to do:
/// nothing for an unlink, and the removal of the source entry for a rename.
pub fn is_outcome_decided(shard: ShardId, step: &Step, value: &StepValue) -> bool {
    let previous = value.to_entry();
    match step {
        Step::DropLink(_) | Step::WaitForRename(_) => true,
        Step::ReplaceEntry { entry, .. } => {
            *entry != previous && build_remote_drop_step(previous, shard).is_none()
        }
        Step::ReceiveEntry { entry, .. } | Step::TransferEntry { entry, .. } => {
            Some(*entry) != previous && build_remote_drop_step(previous, shard).is_none()
        }
        _ => false,
    }
}
