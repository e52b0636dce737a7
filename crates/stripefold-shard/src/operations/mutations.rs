//! Maps a client's operation to a direct change or to a workflow.

use std::mem::take;

use stripefold_protocol::image::ImageChange;
use stripefold_protocol::metadata::{
    FileChange, Operation, Rename, RenameMode, ReservedFile, check_name_not_reserved,
};
use stripefold_protocol::{Entry, Errno, FileKind, InodeId, Name, Result, SessionId};

use crate::applier::Applier;
use crate::command::{Outcome, Progress};
use crate::data::commits;
use crate::data::move_records;
use crate::garbage;
use crate::namespace::leases::{ownership, write_leases};
use crate::namespace::{cycle_checks, directories, inodes, placement, usage};
use crate::operations::{reserved_files, whole_files};
use crate::workflows::image_changes;
use crate::workflows::{
    Workflow, check_expected_inode, new_directories, rename_reservations, savepoints,
    shared_extents, snapshots, temporary_trees, transactions,
};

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

pub(crate) fn execute_operation(
    applier: &mut Applier,
    session: SessionId,
    sequence: u64,
    operation: Operation,
    is_disk_full: bool,
) -> Result<Progress> {
    let result = match savepoints::run_atomically(applier, |applier| {
        dispatch_operation(applier, session, operation, is_disk_full)
    })? {
        Ok(Some(workflow)) => {
            return transactions::start_transaction(applier, Some((session, sequence)), workflow);
        }
        Ok(None) => Ok(take(&mut applier.effects)),
        Err(error) => Err(error),
    };
    Ok(Progress::Finished(Outcome::from_effects(result, take(&mut applier.lease_keys))))
}

/// Executes a single-shard operation, or returns the workflow of any other.
fn dispatch_operation(
    applier: &mut Applier,
    session: SessionId,
    operation: Operation,
    is_disk_full: bool,
) -> Result<Option<Workflow>> {
    match operation {
        Operation::Create { directory, name, inode } if inode.kind == FileKind::Directory => {
            return new_directories::start_tree(applier, directory, name, inode).map(Some);
        }
        Operation::Create { directory, name, inode } => {
            directories::create_local_inode(applier, directory, name, inode)?;
        }
        Operation::CreateReserved { directory, name, inode, id } => {
            reserved_files::create_reserved_file(
                applier,
                ReservedFile { directory, name, id, inode, time: None },
            )?
        }
        Operation::MakeDirectory { directory, name, inode, is_write_lease_requested } => {
            if inode.kind != FileKind::Directory {
                return Err(Errno::InvalidArgument.into());
            }
            let location = (directory, name);
            return new_directories::make_directory(
                applier,
                session,
                location,
                inode,
                is_write_lease_requested,
            );
        }
        Operation::CreateUnlinked { directory, inode } => {
            inodes::create_unlinked_inode(applier, directory, inode)?
        }
        Operation::CreateWholeFile(file) => {
            whole_files::create_whole_file(applier, session, *file)?
        }
        Operation::Link { directory, name, target } => {
            placement::validate_shard(applier, target.inode.get_shard())?;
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
            check_local_entry(applier, directory, &name, entry.inode)?;
            return Ok(Some(match entry.kind {
                FileKind::Directory => Workflow::RemoveDirectory { directory, name },
                _ => Workflow::Unlink { directory, name },
            }));
        }
        Operation::Rename(rename) => return start_rename(applier, rename, [None; 2]).map(Some),
        Operation::RenameExpected(rename, expected) => {
            return start_rename(applier, rename, expected).map(Some);
        }
        Operation::CompleteRename(rename) => rename_reservations::complete_rename(applier, rename)?,
        Operation::Commit { inode, mut changes, attributes } => {
            let record = applier.get_reader().get_inode(inode)?;
            write_leases::check_no_other_writer(applier, &record.inode)?;
            if attributes.has_permissions() {
                cycle_checks::check_permissions_unlocked(applier, &record.inode)?;
            }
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
                applier.get_reader().check_links_stored(&record)?;
            }
            commits::commit_file(applier, session, record, changes, attributes)?;
        }
        Operation::Compact { inode, data_version, changes, records } => {
            move_records::compact_with_records(applier, records, |applier| {
                commits::compact_extents(applier, session, inode, data_version, changes)
            })?
        }
        Operation::SetXattr { inode, name, value, condition } => {
            inodes::set_xattr(applier, inode, name, value, condition)?
        }
        Operation::ShareExtents(request) => {
            let reader = applier.get_reader();
            reader.check_links_stored(&reader.get_inode(request.inode)?)?;
            return shared_extents::start_copy(applier, session, *request).map(Some);
        }
        Operation::SetQuota { directory, limit } => usage::set_quota(applier, directory, limit)?,
        Operation::SetPinned { inodes, is_pinned } => {
            garbage::set_pinned(applier, session, inodes, is_pinned, is_disk_full)?
        }
        Operation::ChangeOwnership { directory, change } => {
            ownership::change_ownership(applier, session, directory, change)?
        }
        Operation::AdvanceWatermarks => {}
        Operation::ChangeSnapshots(change) => return snapshots::change_snapshots(applier, *change),
        Operation::ChangeImage { image, change } => {
            return image_changes::change_image(applier, session, image, change);
        }
        Operation::AttachImage { directory, name, tree, options } => {
            return new_directories::start_attachment(applier, (directory, name), *tree, options)
                .map(Some);
        }
        Operation::CreateTemporaryTree(tree, content) => {
            return temporary_trees::start_temporary_tree(applier, tree, *content).map(Some);
        }
        Operation::CreateAndCommit { file, changes, attributes } => {
            reserved_files::create_and_commit(applier, session, file, changes, attributes)?
        }
    }
    Ok(None)
}

/// The workflow locks or changes the name in the same log entry.
fn check_local_entry(
    applier: &mut Applier,
    directory: InodeId,
    name: &Name,
    expected: InodeId,
) -> Result<()> {
    let state = directories::read_changeable_name(applier, directory, name.clone())?;
    Ok(check_expected_inode(state.record.entry, Some(expected))?)
}

fn start_rename(
    applier: &mut Applier,
    rename: Rename,
    [source, target]: [Option<InodeId>; 2],
) -> Result<Workflow> {
    check_name_not_reserved(rename.target_directory, &rename.target_name)?;
    placement::validate_shard(applier, rename.target_shard)?;
    if let Some(source) = source {
        check_local_entry(applier, rename.source_directory, &rename.source_name, source)?;
    }
    if let Some(target) = target {
        return Ok(Workflow::RenameOverInode { rename, target });
    }
    if is_early_move(applier, &rename)? {
        return Ok(Workflow::MoveFile(rename));
    }
    let is_within_split_directory = rename.source_directory == rename.target_directory
        && !applier.get_reader().get_partition(rename.source_directory)?.shards.is_empty();
    Ok(Workflow::Rename {
        rename,
        is_within_split_directory,
        uses_parent_locks: !applier.is_format_1,
    })
}

/// True for a rename of a local file into another shard's partition of a split directory. Only a race
/// makes its target refuse it, so it can set its times first.
fn is_early_move(applier: &mut Applier, rename: &Rename) -> Result<bool> {
    let (shard, target_directory) = (applier.state.id, rename.target_directory);
    if rename.mode != RenameMode::Replace
        || rename.target_shard == shard
        || rename.source_directory != target_directory
            && rename.target_shard == target_directory.get_shard()
    {
        return Ok(false);
    }
    let source = directories::read_changeable_name(
        applier,
        rename.source_directory,
        rename.source_name.clone(),
    )?;
    let is_local_file =
        |entry: Entry| entry.kind != FileKind::Directory && entry.inode.get_shard() == shard;
    Ok(source.record.entry.is_some_and(is_local_file))
}
