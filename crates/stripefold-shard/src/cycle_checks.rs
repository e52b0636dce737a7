//! Keeps concurrent moves of directories from forming a cycle.
//!
//! A move locks the parent field of its directory, and then reads those of the target's ancestors.
//! Of the moves that would form a cycle, the last one to lock therefore meets each other one's lock
//! or result. Moves that meet no lock run in parallel (journal/directory-moves.md).

use stripefold_protocol::{Errno, Error, InodeId, Result, encode};

use super::keys::{Prefix, build_key};
use super::transactions::{Execution, WorkflowResult};
use super::{Applier, Step, StepValue};

/// Bounds the cycle check of a rename. A path of `PATH_MAX` bytes has at most this many components.
pub const MAX_DIRECTORY_DEPTH: usize = 2048;

/// The root directory has the key of the cluster-wide lock of format 1.
fn build_lock_key(directory: InodeId) -> Vec<u8> {
    let id = (directory != InodeId::ROOT).then_some(directory.0);
    build_key(Prefix::ParentLocks, id.as_slice(), &[])
}

impl Execution<'_, '_> {
    /// The lock ends with the [`Step::TouchInode`] that sets the new parent.
    pub(super) fn lock_parent(&mut self, directory: InodeId) -> WorkflowResult {
        self.run_step(directory.get_shard(), Step::LockParent(directory))?;
        self.undo_steps.push((directory.get_shard(), Step::UnlockParent(directory)));
        Ok(())
    }

    /// Fails if moving `moved` into `directory` would create a cycle.
    pub(super) fn check_not_ancestor(
        &mut self,
        moved: InodeId,
        mut directory: InodeId,
        holds_root_lock: bool,
    ) -> WorkflowResult {
        for _ in 0..MAX_DIRECTORY_DEPTH {
            if directory == moved {
                return Err(Errno::InvalidArgument.into());
            }
            if directory == InodeId::ROOT && holds_root_lock {
                return Ok(());
            }
            match self.run_step(directory.get_shard(), Step::ReadParent(directory))? {
                StepValue::Parent(parent) if directory != InodeId::ROOT => directory = parent,
                _ => return Ok(()),
            }
        }
        Err(Errno::NameTooLong.into())
    }
}

impl Applier<'_> {
    fn check_parent_unlocked(&self, directory: InodeId) -> Result<()> {
        self.store.get(&build_lock_key(directory))?.map_or(Ok(()), |_| Err(Error::Conflict))
    }

    pub(super) fn lock_parent(&mut self, directory: InodeId) -> Result<()> {
        self.check_parent_unlocked(directory)?;
        self.store.put_new(build_lock_key(directory), encode(&self.index));
        Ok(())
    }

    pub(super) fn unlock_parent(&mut self, directory: InodeId) {
        self.store.delete(build_lock_key(directory));
    }

    /// Checks the move of `moved` from `source` to `target` in one log entry. It forms no cycle if those
    /// have a common ancestor in this shard, and `moved` is not between that and `target`.
    pub(super) fn check_local_move(
        &self,
        moved: InodeId,
        [source, target]: [InodeId; 2],
    ) -> Result<()> {
        let (reader, mut source_path) = (self.get_reader(), vec![source]);
        while let Some(&id) = source_path.last().filter(|id| **id != InodeId::ROOT)
            && id.get_shard() == self.state.id
            && source_path.len() < MAX_DIRECTORY_DEPTH
        {
            source_path.push(reader.get_inode(id)?.inode.parent);
        }
        self.check_parent_unlocked(moved)?;
        let mut directory = target;
        for _ in 0..MAX_DIRECTORY_DEPTH {
            if directory == moved || directory.get_shard() != self.state.id {
                break;
            }
            if source_path.contains(&directory) {
                return Ok(());
            }
            directory = self.read_parent(directory)?;
        }
        Err(Errno::InvalidArgument.into())
    }

    pub(super) fn read_parent(&self, directory: InodeId) -> Result<InodeId> {
        self.check_parent_unlocked(directory)?;
        // The previous directory of the check can have moved, which lets this one be removed.
        Ok(self
            .get_reader()
            .find_materialized_inode(directory)?
            .ok_or(Error::Conflict)?
            .inode
            .parent)
    }
}
