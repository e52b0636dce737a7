//! Renames whose client sends the decisive step to the target's shard itself.
//!
//! The source's shard locks the name in a transaction with one step, [`Step::WaitForRename`]. The
//! target's shard records the rename as the result of that step, unless a cancellation comes first.

use stripefold_protocol::image::is_image_id;
use stripefold_protocol::metadata::{
    EntryChange, RenameSource, ReserveRename, ReservedRename, check_name_not_reserved,
};
use stripefold_protocol::{Entry, Errno, Error, FileKind, Result, ShardId, Timestamp};

use crate::applier::Applier;
use crate::command::Progress;
use crate::namespace::{directories, placement};
use crate::workflows::steps::{self, Step, StepId};
use crate::workflows::transactions::{self, Execution, WorkflowResult};
use crate::workflows::{Location, Workflow};

impl StepId {
    /// No other step has this round, so a wrong `transaction` cannot answer one.
    pub fn for_reservation(coordinator: ShardId, transaction: u64) -> Self {
        Self { coordinator, transaction, round: u32::MAX, position: 0 }
    }
}

fn build_entry(source: &RenameSource) -> Entry {
    Entry { inode: source.inode, kind: FileKind::Regular }
}

pub(crate) fn reserve_rename(applier: &mut Applier, request: ReserveRename) -> Result<Progress> {
    let ReserveRename { source, cache } = request;
    applier.cache = cache;
    let reader = applier.get_reader();
    // The holder of a write lease could log a change of the locked name.
    if is_image_id(source.directory) || reader.find_exclusive_holder(source.directory).is_some() {
        return Err(Error::Conflict);
    }
    let state = reader.read_unlocked_name(source.directory, source.name.clone())?;
    if !state.is_in_split_directory() || state.record.entry != Some(build_entry(&source)) {
        return Err(Errno::Stale.into());
    }
    let shards = reader.get_partition(source.directory)?.shards;
    transactions::start_transaction(applier, None, Workflow::ReserveRename(source, shards))
}

/// Runs in the target's shard. Fails with `Stale` if the reservation has ended.
pub(crate) fn complete_rename(applier: &mut Applier, rename: ReservedRename) -> Result<()> {
    let ReservedRename { source, transaction, index, target_name } = rename;
    let (shard, directory, entry) =
        (source.inode.get_shard(), source.directory, build_entry(&source));
    check_name_not_reserved(directory, &target_name)?;
    placement::validate_shard(applier, shard)?;
    let id = StepId::for_reservation(shard, transaction);
    if applier.state.steps.is_decided(id) {
        return Err(Errno::Stale.into());
    }
    let target = directories::read_changeable_name(applier, directory, target_name.clone())?;
    if !target.is_in_split_directory() {
        return Err(Errno::InvalidArgument.into());
    }
    if target.record.entry.is_some() {
        return Err(Errno::Exists.into());
    }
    // The new name dates the directory.
    let (name, time) = (source.name, Timestamp::default());
    let removal =
        EntryChange { shard, index, time, directory, name, entry: None, was_directory: false };
    applier.effects.entries.push(removal);
    steps::execute_client_step(
        applier,
        id,
        Step::TransferEntry { directory, name: target_name, entry },
    )
}

impl Execution<'_, '_> {
    pub(super) fn run_reservation(
        &mut self,
        source: RenameSource,
        shards: Vec<ShardId>,
    ) -> WorkflowResult {
        let (shard, RenameSource { directory, name, inode }) = (self.get_local_shard(), source);
        let location = Location { shard, directory, name };
        self.lock_entry(&location, Some(true))?;
        self.predict_removal(&location, false);
        self.run_step(shard, Step::WaitForRename(shards))?;
        let count_step = (shard, Step::CountName { directory, inode });
        self.finish(vec![count_step, location.build_resolve_step(None)])
    }
}
