//! Applies a client's operation log: in order, once, and only under its write leases.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{
    ApplyLog, Effects, EntryChange, LeaseKey, LoggedChange, LoggedOperation, ReservedFile,
};
use stripefold_protocol::{
    CacheId, Entry, Errno, Error, InodeId, Name, Result, SessionId, Timestamp,
};

use crate::applier::{Applier, separate_fatal_error};
use crate::namespace::directories::{NameState, PartitionStatus, is_directory};
use crate::namespace::{cycle_checks, directories, inodes};
use crate::operations::reserved_files;
use crate::records::reader::Reader;
use crate::records::store::collect_reads;
use crate::workflows::savepoints;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LogState {
    pub epoch: u64,
    /// The position of the next operation.
    pub(crate) next_position: u64,
    /// Only a replay applies further operations of this epoch.
    pub is_refused: bool,
}

impl LogState {
    /// Fails if `request` is from an earlier epoch or leaves a gap.
    pub fn admit_request(&mut self, &ApplyLog { epoch, start, .. }: &ApplyLog) -> Result<()> {
        if epoch > self.epoch {
            *self = Self { epoch, next_position: start, is_refused: false };
        }
        (epoch == self.epoch && start <= self.next_position)
            .then_some(())
            .ok_or(Errno::Stale.into())
    }
}

/// Calls `apply` with the index of each operation that `log` lacks. The inner result is `Busy` if
/// one has to wait, and `Stale` if one is refused.
pub(crate) fn apply_new_operations(
    applier: &mut Applier,
    log: &mut LogState,
    request: &ApplyLog,
    apply: impl Fn(&mut Applier, usize) -> Result<()>,
) -> Result<Result<()>> {
    let time = applier.time;
    for index in (log.next_position - request.start) as usize..request.operations.len() {
        let result = savepoints::run_atomically(applier, |applier| apply(applier, index))?;
        // No other cache has a lease to wait for, except in a replay, whose leader finds the keys.
        applier.lease_keys.clear();
        applier.effects = Effects::default();
        (applier.time, applier.entry_time) = (time, time);
        match result {
            Ok(()) => log.next_position = log.next_position.saturating_add(1),
            // A transaction can be answered before it has unlocked its names.
            Err(Error::Conflict) => return Ok(Err(Error::Busy)),
            Err(_) => return Ok(Err(Errno::Stale.into())),
        }
    }
    Ok(Ok(()))
}

/// `entry_time` dates the change of its directories.
pub(crate) fn apply_logged_operation(
    applier: &mut Applier,
    operation: &LoggedOperation,
    entry_time: Timestamp,
) -> Result<()> {
    let LoggedOperation { time, inode: id, change, .. } = operation.clone();
    let (time, entry_time) = (time.min(applier.time), entry_time.min(applier.time));
    (applier.time, applier.entry_time) = (time, entry_time);
    for id in list_existing_inodes(operation) {
        // A concurrent mutation must not make the ctime go back.
        let ctime = applier.get_reader().get_inode(id)?.inode.ctime;
        applier.time = applier.time.max(ctime.min(applier.state.get_time()));
    }
    match change {
        LoggedChange::Create { directory, name, inode } => {
            let file = ReservedFile { directory, name, id, inode, time: Some(time) };
            let (state, mut inode) = reserved_files::prepare_reserved_file(applier, file)?;
            // The client knows the empty file by this version.
            inode.data_version = 0;
            applier.entry_time = entry_time;
            let entry = inodes::insert_inode(applier, inode);
            directories::write_name(applier, state, Some(entry), false)
        }
        LoggedChange::Remove { directory, name } => {
            remove_logged_name(applier, directory, name, id)
        }
        LoggedChange::SetAttributes(attributes) => {
            let mut record = applier.get_reader().get_inode(id)?;
            attributes.with_time(time, false).apply_to(&mut record.inode);
            inodes::update_inode(applier, record);
            Ok(())
        }
        LoggedChange::Rename { source: (directory, name), target, replaced } => {
            let entry = applier
                .get_reader()
                .read_logged_name(directory, name.clone(), Some(id))?
                .record
                .entry;
            let target_directory = target.0;
            let target = applier.get_reader().read_logged_name(target.0, target.1, replaced)?;
            if is_directory(target.record.entry)
                || replaced.is_some_and(|replaced| replaced == id || is_directory(entry))
            {
                return Err(Errno::InvalidArgument.into());
            }
            let is_move = is_directory(entry) && target_directory != directory;
            if is_move {
                cycle_checks::check_local_move(applier, id, [directory, target_directory])?;
            }
            directories::write_name(applier, target, entry, false)?;
            directories::write_name(
                applier,
                applier.get_reader().read_name(directory, name)?,
                None,
                false,
            )?;
            replaced.map(|id| inodes::drop_link(applier, id)).transpose()?;
            inodes::touch_inode(applier, id, is_move.then_some(target_directory))
        }
        LoggedChange::Link { directory, name } => {
            let state = applier.get_reader().read_logged_name(directory, name, None)?;
            let entry = Entry { inode: id, kind: applier.get_reader().get_inode(id)?.inode.kind };
            inodes::raise_link_count(applier, applier.get_reader().get_linkable_inode(entry)?)?;
            directories::write_name(applier, state, Some(entry), false)
        }
        LoggedChange::LeaseData => Ok(()),
    }
}

fn remove_logged_name(
    applier: &mut Applier,
    directory: InodeId,
    name: Name,
    id: InodeId,
) -> Result<()> {
    let state = applier.get_reader().read_logged_name(directory, name, Some(id))?;
    if is_directory(state.record.entry) {
        let partition = applier.get_reader().get_partition(id)?;
        if partition.locked_entry_count > 0 || partition.status != PartitionStatus::Open {
            return Err(Error::Conflict);
        }
        if partition.entry_count > 0 || !partition.shards.is_empty() {
            return Err(Errno::NotEmpty.into());
        }
        directories::remove_partition(applier, id)?;
    } else {
        inodes::drop_link(applier, id)?;
    }
    directories::write_name(applier, state, None, false)
}

pub(crate) fn list_existing_inodes(operation: &LoggedOperation) -> impl Iterator<Item = InodeId> {
    operation.list_inodes().filter(|_| !matches!(operation.change, LoggedChange::Create { .. }))
}

impl Reader<'_> {
    /// The directories whose write leases `operation` needs.
    pub(crate) fn list_logged_directories(
        &self,
        operation: &LoggedOperation,
    ) -> Result<Vec<InodeId>> {
        let covering_directories = list_existing_inodes(operation).map(|id| {
            Ok(self.get_inode(id)?.inode.get_lease_key().ok_or(Errno::Stale)?.get_directory())
        });
        operation
            .list_names()
            .map(|(directory, _)| Ok(directory))
            .chain(covering_directories)
            .collect()
    }

    /// Fails unless the name refers to the `expected` inode.
    fn read_logged_name(
        &self,
        directory: InodeId,
        name: Name,
        expected: Option<InodeId>,
    ) -> Result<NameState> {
        let state = self.read_unlocked_name(directory, name)?;
        let is_expected = state.record.entry.map(|entry| entry.inode) == expected;
        is_expected.then_some(state).ok_or(Errno::Stale.into())
    }

    /// The cache for which `session` has held the write lease of `directory` since `operation`.
    pub(crate) fn find_writer(
        &self,
        directory: InodeId,
        session: SessionId,
        operation: &LoggedOperation,
    ) -> Result<CacheId> {
        // A delayed request can have acquired the lease again after its end.
        let start_index =
            self.state.leases.find_start_index(LeaseKey::Exclusive(directory), session);
        match self.find_exclusive_holder(directory) {
            Some((holder, cache))
                if holder == session && start_index <= Some(operation.grant_index) =>
            {
                Ok(cache)
            }
            _ => Err(Errno::Stale.into()),
        }
    }

    /// Reads instead of recording effects, because any of several requests can apply an operation.
    pub(crate) fn report_operations(&self, operations: &[LoggedOperation]) -> Result<Effects> {
        let mut report = Effects::default();
        let mut ids: BTreeSet<_> =
            operations.iter().flat_map(LoggedOperation::list_inodes).collect();
        let names = operations
            .iter()
            .flat_map(|operation| operation.list_names().map(|name| (name, operation.time)));
        for ((directory, name), time) in names {
            let (entry, index) =
                match separate_fatal_error(self.read_name(directory, name.clone()))? {
                    Ok(state) => {
                        ids.extend((!state.is_in_split_directory()).then_some(directory));
                        // A transaction can be about to replace a present entry as of an earlier index.
                        let record = state.record;
                        let is_pending = record.is_locked && record.entry.is_some();
                        (record.entry, if is_pending { record.index } else { self.index })
                    }
                    Err(Error::DirectorySplit { .. }) => continue,
                    Err(_) => (None, self.index),
                };
            let (shard, name) = (self.state.id, name.clone());
            report.entries.push(EntryChange {
                shard,
                index,
                time,
                directory,
                name,
                entry,
                was_directory: false,
            });
        }
        let inodes = collect_reads(ids.into_iter().map(|id| self.read_inode(id)))?;
        report.inodes = inodes.into_iter().flatten().collect();
        Ok(report)
    }
}
