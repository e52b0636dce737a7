//! Maps a client's operation to a direct change or to a workflow.

use std::mem::take;

use stripefold_protocol::image::ImageChange;
use stripefold_protocol::metadata::{
    FileChange, Operation, Rename, RenameMode, ReservedFile, check_name_not_reserved,
};
use stripefold_protocol::{
    Entry, Errno, Error, FileKind, InodeId, Name, Result, SessionId, ShardId,
};

use super::workflows::{Workflow, check_expected_inode};
use super::{Applier, Outcome, Progress};

/// True for the operations that are refused while the metadata disk is nearly full.
pub fn needs_space(operation: &Operation) -> bool {
    match operation {
        Operation::Create { .. }
        | Operation::CreateReserved { .. }
        | Operation::CreateAndCommit { .. }
        | Operation::CreateUnlinked { .. }
        | Operation::CreateWholeFile(_)
        | Operation::MakeDirectory { .. }
        | Operation::CreateTemporaryTree(..)
        | Operation::AttachImage { .. }
        | Operation::ShareExtents(_)
        | Operation::Link { .. } => true,
        Operation::ChangeImage { change, .. } => !matches!(change, ImageChange::Release),
        Operation::SetXattr { value, .. } => value.is_some(),
        Operation::Commit { changes, .. } => changes
            .iter()
            .any(|change| matches!(change, FileChange::Write { .. } | FileChange::Append { .. })),
        _ => false,
    }
}

impl Applier<'_> {
    pub(super) fn execute_operation(
        &mut self,
        session: SessionId,
        sequence: u64,
        operation: Operation,
    ) -> Result<Progress> {
        let result =
            match self.run_atomically(|applier| applier.dispatch_operation(session, operation))? {
                Ok(Some(workflow)) => {
                    return self.start_transaction(Some((session, sequence)), workflow);
                }
                Ok(None) => Ok(take(&mut self.effects)),
                Err(error) => Err(error),
            };
        Ok(Progress::Finished(Outcome::from_effects(result, take(&mut self.lease_keys))))
    }

    /// Executes a single-shard operation, or returns the workflow of any other.
    fn dispatch_operation(
        &mut self,
        session: SessionId,
        operation: Operation,
    ) -> Result<Option<Workflow>> {
        match operation {
            Operation::Create { directory, name, inode } if inode.kind == FileKind::Directory => {
                return self.start_tree(directory, name, inode).map(Some);
            }
            Operation::Create { directory, name, inode } => {
                self.create_local_inode(directory, name, inode)?;
            }
            Operation::CreateReserved { directory, name, inode, id } => {
                self.create_reserved_file(ReservedFile { directory, name, id, inode, time: None })?
            }
            Operation::MakeDirectory { directory, name, inode, is_write_lease_requested } => {
                if inode.kind != FileKind::Directory {
                    return Err(Errno::InvalidArgument.into());
                }
                let location = (directory, name);
                return self.make_directory(session, location, inode, is_write_lease_requested);
            }
            Operation::CreateUnlinked { directory, inode } => {
                self.create_unlinked_inode(directory, inode)?
            }
            Operation::CreateWholeFile(file) => self.create_whole_file(session, *file)?,
            Operation::Link { directory, name, target } => {
                self.validate_shard(target.inode.get_shard())?;
                return Ok(Some(Workflow::Link { directory, name, target }));
            }
            Operation::Unlink { directory, name } => {
                return Ok(Some(Workflow::Unlink { directory, name }));
            }
            Operation::RemoveDirectory { directory, name } => {
                return Ok(Some(Workflow::RemoveDirectory { directory, name }));
            }
            Operation::RemoveTree { directory, name, root, user } => {
                return Ok(Some(Workflow::RemoveTree { directory, name, root, user }));
            }
            Operation::RemoveExpected { directory, name, entry } => {
                self.check_local_entry(directory, &name, entry.inode)?;
                return Ok(Some(match entry.kind {
                    FileKind::Directory => Workflow::RemoveDirectory { directory, name },
                    _ => Workflow::Unlink { directory, name },
                }));
            }
            Operation::Rename(rename) => return self.start_rename(rename, [None; 2]).map(Some),
            Operation::RenameExpected(rename, expected) => {
                return self.start_rename(rename, expected).map(Some);
            }
            Operation::Commit { inode, mut changes, attributes } => {
                let record = self.get_reader().get_inode(inode)?;
                self.check_no_other_writer(&record.inode)?;
                if let Some(&FileChange::RequireOwners(owners)) = changes.last() {
                    owners.check_inode(&record.inode)?;
                    changes.pop();
                }
                if !record.inode.partitions.is_empty()
                    && changes.is_empty()
                    && attributes.mtime.is_some()
                {
                    let shards = record.inode.partitions;
                    return Ok(Some(Workflow::SetSplitDirectoryAttributes {
                        directory: inode,
                        shards,
                        attributes,
                    }));
                }
                if !changes.is_empty() {
                    self.get_reader().check_links_stored(&record)?;
                }
                self.commit(session, record, changes, attributes)?;
            }
            Operation::Compact { inode, data_version, changes } => {
                self.compact(session, inode, data_version, changes)?
            }
            Operation::SetXattr { inode, name, value, condition } => {
                self.set_xattr(inode, name, value, condition)?
            }
            Operation::ShareExtents(request) => {
                let reader = self.get_reader();
                reader.check_links_stored(&reader.get_inode(request.inode)?)?;
                return self.start_copy(session, *request).map(Some);
            }
            Operation::SetQuota { directory, limit } => self.set_quota(directory, limit)?,
            Operation::SetPinned { inodes, is_pinned } => {
                self.set_pinned(session, inodes, is_pinned)?
            }
            Operation::ChangeOwnership { directory, change } => {
                self.change_ownership(session, directory, change)?
            }
            Operation::AdvanceWatermarks => {}
            Operation::ChangeSnapshots(change) => return self.change_snapshots(*change),
            Operation::ChangeImage { image, change } => {
                return self.change_image(session, image, change);
            }
            Operation::AttachImage { directory, name, tree, options } => {
                return self.start_attachment((directory, name), *tree, options).map(Some);
            }
            Operation::CreateTemporaryTree(tree, content) => {
                return self.start_temporary_tree(tree, *content).map(Some);
            }
            Operation::CreateAndCommit { file, changes, attributes } => {
                self.create_and_commit(session, file, changes, attributes)?
            }
        }
        Ok(None)
    }

    /// The workflow locks or changes the name in the same log entry.
    fn check_local_entry(
        &mut self,
        directory: InodeId,
        name: &Name,
        expected: InodeId,
    ) -> Result<()> {
        let state = self.read_changeable_name(directory, name.clone())?;
        Ok(check_expected_inode(state.record.entry, Some(expected))?)
    }

    fn start_rename(
        &mut self,
        rename: Rename,
        [source, target]: [Option<InodeId>; 2],
    ) -> Result<Workflow> {
        check_name_not_reserved(rename.target_directory, &rename.target_name)?;
        self.validate_shard(rename.target_shard)?;
        if let Some(source) = source {
            self.check_local_entry(rename.source_directory, &rename.source_name, source)?;
        }
        if let Some(target) = target {
            return Ok(Workflow::RenameOverInode { rename, target });
        }
        if self.has_early_moves && self.is_early_move(&rename)? {
            return Ok(Workflow::MoveFile(rename));
        }
        let is_within_split_directory = rename.source_directory == rename.target_directory
            && !self.get_reader().get_partition(rename.source_directory)?.shards.is_empty();
        Ok(Workflow::Rename {
            rename,
            is_within_split_directory,
            uses_parent_locks: !self.is_format_1,
        })
    }

    /// True for a rename of a local file into another shard's partition of a split directory. Only a race
    /// makes its target refuse it, so it can set its times first.
    fn is_early_move(&mut self, rename: &Rename) -> Result<bool> {
        let (shard, target_directory) = (self.state.id, rename.target_directory);
        if rename.mode != RenameMode::Replace
            || rename.target_shard == shard
            || rename.source_directory != target_directory
                && rename.target_shard == target_directory.get_shard()
        {
            return Ok(false);
        }
        let source =
            self.read_changeable_name(rename.source_directory, rename.source_name.clone())?;
        let is_local_file =
            |entry: Entry| entry.kind != FileKind::Directory && entry.inode.get_shard() == shard;
        Ok(source.record.entry.is_some_and(is_local_file))
    }

    /// A step for a shard that does not exist would keep its transaction's locks forever. A shard
    /// that was just added becomes known to this one within a moment, so the client retries.
    pub(super) fn validate_shard(&self, shard: ShardId) -> Result<()> {
        if shard.0 < self.state.header.configuration.shard_count {
            Ok(())
        } else {
            Err(Error::Conflict)
        }
    }
}
