//! Applies a client's operation log: in order, once, and only under its write leases.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{
    ApplyLog, Effects, EntryChange, LeaseKey, LoggedChange, LoggedOperation, ReservedFile,
};
use stripefold_protocol::{
    CacheId, Entry, Errno, Error, FileKind, InodeId, Name, Result, SessionId, Timestamp,
};

use super::directories::{NameState, PartitionStatus, is_directory};
use super::{Applier, Reader, Reply, collect_reads, separate_fatal_error};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LogState {
    pub epoch: u64,
    /// The position of the next operation.
    next_position: u64,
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

impl Applier<'_> {
    pub(super) fn apply_log(
        &mut self,
        owner: u64,
        is_disk_full: bool,
        request: ApplyLog,
    ) -> Result<Reply> {
        let id = request.session.id;
        let mut session = self.state.authorize_session(id, owner)?;
        session.log.admit_request(&request)?;
        if session.log.is_refused {
            return Err(Errno::Stale.into());
        }
        let result = self.apply_new_operations(&mut session.log, &request, |applier, index| {
            let operation = &request.operations[index];
            for directory in applier.get_reader().list_logged_directories(operation)? {
                applier.cache = applier.get_reader().find_writer(directory, id, operation)?;
            }
            applier.apply_logged_operation(operation, operation.time)?;
            match &operation.change {
                LoggedChange::Create { directory, inode, .. }
                    if inode.kind == FileKind::Directory =>
                {
                    let directories = [*directory, operation.inode];
                    applier.grant_logged_directory(id, directories, operation.grant_index)
                }
                _ => Ok(()),
            }
        })?;
        session.log.is_refused = result == Err(Errno::Stale.into());
        self.state.sessions.update_record(self.store, id, session);
        result?;
        let ApplyLog { start, operations, report_start, mutation, .. } = request;
        let mutation = mutation.map(|request| self.mutate(owner, is_disk_full, request));
        let progress = mutation.map(separate_fatal_error).transpose()?;
        let reported = operations.get(report_start.saturating_sub(start) as usize..);
        Ok(Reply::Log(self.get_reader().report_operations(reported.unwrap_or_default())?, progress))
    }

    /// Calls `apply` with the index of each operation that `log` lacks. The inner result is `Busy` if
    /// one has to wait, and `Stale` if one is refused.
    pub(super) fn apply_new_operations(
        &mut self,
        log: &mut LogState,
        request: &ApplyLog,
        apply: impl Fn(&mut Self, usize) -> Result<()>,
    ) -> Result<Result<()>> {
        let time = self.time;
        for index in (log.next_position - request.start) as usize..request.operations.len() {
            let result = self.run_atomically(|applier| apply(applier, index))?;
            // No other cache has a lease to wait for, except in a replay, whose leader finds the keys.
            self.lease_keys.clear();
            self.effects = Effects::default();
            (self.time, self.entry_time) = (time, time);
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
    pub(super) fn apply_logged_operation(
        &mut self,
        operation: &LoggedOperation,
        entry_time: Timestamp,
    ) -> Result<()> {
        let LoggedOperation { time, inode: id, change, .. } = operation.clone();
        let (time, entry_time) = (time.min(self.time), entry_time.min(self.time));
        (self.time, self.entry_time) = (time, entry_time);
        for id in list_existing_inodes(operation) {
            // A concurrent mutation must not make the ctime go back.
            self.time = self.time.max(self.get_reader().get_inode(id)?.inode.ctime);
        }
        match change {
            LoggedChange::Create { directory, name, inode } => {
                let file = ReservedFile { directory, name, id, inode, time: Some(time) };
                let (state, mut inode) = self.prepare_reserved_file(file)?;
                // The client knows the empty file by this version.
                inode.data_version = 0;
                self.entry_time = entry_time;
                let entry = self.insert_inode(inode);
                self.write_name(state, Some(entry), false)
            }
            LoggedChange::Remove { directory, name } => {
                self.remove_logged_name(directory, name, id)
            }
            LoggedChange::SetAttributes(attributes) => {
                let mut record = self.get_reader().get_inode(id)?;
                attributes.with_time(time, false).apply_to(&mut record.inode);
                self.update_inode(record);
                Ok(())
            }
            LoggedChange::Rename { source: (directory, name), target, replaced } => {
                let entry = self
                    .get_reader()
                    .read_logged_name(directory, name.clone(), Some(id))?
                    .record
                    .entry;
                let target_directory = target.0;
                let target = self.get_reader().read_logged_name(target.0, target.1, replaced)?;
                if is_directory(target.record.entry)
                    || replaced.is_some_and(|replaced| replaced == id || is_directory(entry))
                {
                    return Err(Errno::InvalidArgument.into());
                }
                let is_move = is_directory(entry) && target_directory != directory;
                if is_move {
                    self.check_local_move(id, [directory, target_directory])?;
                }
                self.write_name(target, entry, false)?;
                self.write_name(self.get_reader().read_name(directory, name)?, None, false)?;
                replaced.map(|id| self.drop_link(id)).transpose()?;
                self.touch_inode(id, is_move.then_some(target_directory))
            }
            LoggedChange::Link { directory, name } => {
                let state = self.get_reader().read_logged_name(directory, name, None)?;
                let entry = Entry { inode: id, kind: self.get_reader().get_inode(id)?.inode.kind };
                self.raise_link_count(self.get_reader().get_linkable_inode(entry)?)?;
                self.write_name(state, Some(entry), false)
            }
        }
    }

    fn remove_logged_name(&mut self, directory: InodeId, name: Name, id: InodeId) -> Result<()> {
        let state = self.get_reader().read_logged_name(directory, name, Some(id))?;
        if is_directory(state.record.entry) {
            let partition = self.get_reader().get_partition(id)?;
            if partition.locked_entry_count > 0 || partition.status != PartitionStatus::Open {
                return Err(Error::Conflict);
            }
            if partition.entry_count > 0 || !partition.shards.is_empty() {
                return Err(Errno::NotEmpty.into());
            }
            self.remove_partition(id)?;
        } else {
            self.drop_link(id)?;
        }
        self.write_name(state, None, false)
    }
}

pub(super) fn list_existing_inodes(operation: &LoggedOperation) -> impl Iterator<Item = InodeId> {
    operation.list_inodes().filter(|_| !matches!(operation.change, LoggedChange::Create { .. }))
}

impl Reader<'_> {
    /// The directories whose write leases `operation` needs.
    pub(super) fn list_logged_directories(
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
    pub(super) fn find_writer(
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
    pub(super) fn report_operations(&self, operations: &[LoggedOperation]) -> Result<Effects> {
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
