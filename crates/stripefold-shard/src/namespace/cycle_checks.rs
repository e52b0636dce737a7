//! Keeps concurrent moves of directories from forming a cycle.
//!
//! A move locks the parent field of its directory, and then reads those of the target's ancestors.
//! Of the moves that would form a cycle, the last one to lock therefore meets each other one's lock
//! or result. Moves that meet no lock run in parallel (journal/directory-moves.md).

use stripefold_protocol::{Errno, Error, FileKind, Inode, InodeId, Result, encode};

use crate::applier::Applier;
use crate::records::keys::{Prefix, build_key};

/// Bounds the cycle check of a rename. A path of `PATH_MAX` bytes has at most this many components.
pub const MAX_DIRECTORY_DEPTH: usize = 2048;

/// The root directory has the key of the cluster-wide lock of format 1.
fn build_lock_key(directory: InodeId) -> Vec<u8> {
    let id = (directory != InodeId::ROOT).then_some(directory.0);
    build_key(Prefix::ParentLocks, id.as_slice(), &[])
}

pub(crate) fn is_parent_locked(applier: &Applier, directory: InodeId) -> Result<bool> {
    Ok(applier.store.get(&build_lock_key(directory))?.is_some())
}

fn check_parent_unlocked(applier: &Applier, directory: InodeId) -> Result<()> {
    if is_parent_locked(applier, directory)? { Err(Error::Conflict) } else { Ok(()) }
}

/// An expiry batch reads the mode, the owners and the ACL of a directory when it takes the lock.
pub(crate) fn check_permissions_unlocked(applier: &Applier, inode: &Inode) -> Result<()> {
    match inode.kind {
        FileKind::Directory if !applier.is_format_1 => check_parent_unlocked(applier, inode.id),
        _ => Ok(()),
    }
}

pub(crate) fn lock_parent(applier: &mut Applier, directory: InodeId) -> Result<()> {
    check_parent_unlocked(applier, directory)?;
    applier.store.put_new(build_lock_key(directory), encode(&applier.index));
    Ok(())
}

pub(crate) fn unlock_parent(applier: &mut Applier, directory: InodeId) {
    applier.store.delete(build_lock_key(directory));
}

/// Checks the move of `moved` from `source` to `target` in one log entry. It forms no cycle if those
/// have a common ancestor in this shard, and `moved` is not between that and `target`.
pub(crate) fn check_local_move(
    applier: &Applier,
    moved: InodeId,
    [source, target]: [InodeId; 2],
) -> Result<()> {
    let (reader, mut source_path) = (applier.get_reader(), vec![source]);
    while let Some(&id) = source_path.last().filter(|id| **id != InodeId::ROOT)
        && id.get_shard() == applier.state.id
        && source_path.len() < MAX_DIRECTORY_DEPTH
    {
        source_path.push(reader.get_inode(id)?.inode.parent);
    }
    check_parent_unlocked(applier, moved)?;
    let mut directory = target;
    for _ in 0..MAX_DIRECTORY_DEPTH {
        if directory == moved || directory.get_shard() != applier.state.id {
            break;
        }
        if source_path.contains(&directory) {
            return Ok(());
        }
        directory = read_parent(applier, directory)?;
    }
    Err(Errno::InvalidArgument.into())
}

pub(crate) fn read_parent(applier: &Applier, directory: InodeId) -> Result<InodeId> {
    check_parent_unlocked(applier, directory)?;
    // The previous directory of the check can have moved, which lets this one be removed.
    Ok(applier
        .get_reader()
        .find_materialized_inode(directory)?
        .ok_or(Error::Conflict)?
        .inode
        .parent)
}
