//! Creates files whose inode numbers a client has reserved.

use std::ops::Range;

use stripefold_protocol::metadata::{AttributeChanges, FileChange, InodeBlock, ReservedFile};
use stripefold_protocol::{Errno, Error, FileKind, Inode, Result, SessionId};

use crate::applier::Applier;
use crate::data::commits;
use crate::namespace::directories::NameState;
use crate::namespace::{directories, inodes};

fn check_not_directory(file: &ReservedFile) -> Result<()> {
    match file.inode.kind {
        FileKind::Directory => Err(Error::Invalid(format!("inode {} is a directory", file.id))),
        _ => Ok(()),
    }
}

pub(crate) fn reserve_inode_numbers(applier: &mut Applier) -> Range<u64> {
    let alignment = if applier.is_format_1 { 1 } else { InodeBlock::LENGTH };
    let start = (applier.state.header.last_inode_number + 1).next_multiple_of(alignment);
    applier.state.header.last_inode_number = start + InodeBlock::LENGTH - 1;
    start..start + InodeBlock::LENGTH
}

/// Validates `file`, dates its entry, and returns its name and its inode.
pub(crate) fn prepare_reserved_file(
    applier: &mut Applier,
    file: ReservedFile,
) -> Result<(NameState, Inode)> {
    let state = applier.get_reader().read_unlocked_name(file.directory, file.name.clone())?;
    build_reserved_inode(applier, &state, file).map(|inode| (state, inode))
}

/// Creates `file` without a write lease.
pub(crate) fn create_reserved_file(applier: &mut Applier, file: ReservedFile) -> Result<()> {
    check_not_directory(&file)?;
    let state = directories::read_changeable_name(applier, file.directory, file.name.clone())?;
    let inode = build_reserved_inode(applier, &state, file)?;
    let entry = inodes::insert_inode(applier, inode);
    directories::write_name(applier, state, Some(entry), false)
}

fn build_reserved_inode(
    applier: &mut Applier,
    state: &NameState,
    file: ReservedFile,
) -> Result<Inode> {
    let ReservedFile { directory, id, inode, time, .. } = file;
    let reader = applier.get_reader();
    inode.validate()?;
    if state.record.entry.is_some() {
        return Err(Errno::Exists.into());
    }
    if id.get_shard() != applier.state.id
        || !(1..=applier.state.header.last_inode_number).contains(&id.get_number())
        || reader.find_inode(id)?.is_some()
    {
        return Err(Error::Invalid(format!("inode {id} has no unused, reserved number")));
    }
    applier.entry_time = time.map_or(applier.time, |time| time.min(applier.time));
    Ok(inode.into_inode(id, directory, applier.index, applier.entry_time))
}

pub(crate) fn create_and_commit(
    applier: &mut Applier,
    session: SessionId,
    file: ReservedFile,
    changes: Vec<FileChange>,
    attributes: AttributeChanges,
) -> Result<()> {
    let holder = applier.get_reader().find_exclusive_holder(file.directory);
    if holder.is_none_or(|(holder, _)| holder != session) {
        return Err(Errno::Stale.into());
    }
    check_not_directory(&file)?;
    let (state, inode) = prepare_reserved_file(applier, file)?;
    commits::validate_changes(applier, session, &inode, &changes)?;

    let entry = inodes::insert_inode(applier, inode);
    if !changes.is_empty() || attributes != AttributeChanges::default() {
        // The committed state has the same version, so the effects must not contain both.
        applier.effects.inodes.clear();
        commits::commit_file(
            applier,
            session,
            applier.get_reader().get_inode(entry.inode)?,
            changes,
            attributes,
        )?;
        applier.effects.previous_data_version = 0;
    }
    directories::write_name(applier, state, Some(entry), false)
}
