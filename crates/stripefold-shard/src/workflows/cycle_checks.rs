//! The steps by which a move of a directory checks that it forms no cycle.

use stripefold_protocol::{Errno, InodeId};

use crate::namespace::cycle_checks::MAX_DIRECTORY_DEPTH;
use crate::workflows::steps::{Step, StepValue};
use crate::workflows::transactions::{Execution, WorkflowResult};

impl Execution<'_, '_> {
    /// The lock ends with the [`Step::TouchInode`] that sets the new parent.
    pub(crate) fn lock_parent(&mut self, directory: InodeId) -> WorkflowResult {
        self.run_step(directory.get_shard(), Step::LockParent(directory))?;
        self.undo_steps.push((directory.get_shard(), Step::UnlockParent(directory)));
        Ok(())
    }

    /// Fails if moving `moved` into `directory` would create a cycle.
    pub(crate) fn check_not_ancestor(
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
