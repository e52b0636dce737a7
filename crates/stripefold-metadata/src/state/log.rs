//! Applies a client's operation log: in order, once, and only under its write leases.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{
    ApplyLog, Effects, EntryChange, LeaseKey, LoggedChange, LoggedOperation, ReservedFile,
};
use stripefold_protocol::{CacheId, Errno, Error, InodeId, Name, Result, SessionId};

use super::directories::{NameState, PartitionStatus, is_directory};
use super::{Applier, Reader, Reply, collect_reads, separate_fatal_error};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LogState {
    epoch: u64,
    /// The position of the next operation.
    next_position: u64,
    /// That operation was refused, so no later one of this epoch is applied.
    is_refused: bool,
}

impl Applier<'_> {
    pub(super) fn apply_log(
        &mut self,
        owner: u64,
        is_disk_full: bool,
        request: ApplyLog,
    ) -> Result<Reply> {
        let ApplyLog { session: handle, epoch, start, operations, report_start, .. } = request;
        let mut session = self.state.authorize_session(handle.id, owner)?;
        let log = &mut session.log;
        if epoch > log.epoch {
            *log = LogState { epoch, next_position: start, is_refused: false };
        }
        if epoch < log.epoch || start > log.next_position {
            return Err(Errno::Stale.into());
        }
        let time = self.time;
        for operation in operations.iter().skip((log.next_position - start) as usize) {
            if log.is_refused {
                break;
            }
            let result = separate_fatal_error(self.apply_logged_operation(handle.id, operation))?;
            // The reply need not wait for revocations, since no other cache holds these leases.
            self.lease_keys.clear();
            self.effects = Effects::default();
            (self.time, self.entry_time) = (time, time);
            match result {
                Ok(()) => log.next_position = log.next_position.saturating_add(1),
                // A transaction of this client has been answered before it has unlocked its names.
                Err(Error::Conflict) => break,
                Err(_) => log.is_refused = true,
            }
        }
        let (is_applied, is_refused) =
            (log.next_position - start >= operations.len() as u64, log.is_refused);
        self.state.sessions.insert(self.store, handle.id, session);
        if !is_applied {
            return Err(if is_refused { Errno::Stale.into() } else { Error::Busy });
        }
        let mutation = request.mutation.map(|request| self.mutate(owner, is_disk_full, request));
        let progress = mutation.map(separate_fatal_error).transpose()?;
        let reported = operations.get(report_start.saturating_sub(start) as usize..);
        Ok(Reply::Log(self.get_reader().report_operations(reported.unwrap_or_default())?, progress))
    }

    fn apply_logged_operation(
        &mut self,
        session: SessionId,
        operation: &LoggedOperation,
    ) -> Result<()> {
        let LoggedOperation { grant_index, time, inode: id, change } = operation.clone();
        let is_create = matches!(change, LoggedChange::Create { .. });
        self.entry_time = time.min(self.time);
        self.time = self.entry_time;
        let mut directories: Vec<_> =
            operation.list_names().map(|(directory, _)| directory).collect();
        for id in operation.list_inodes().filter(|_| !is_create) {
            let inode = self.get_reader().get_inode(id)?.inode;
            directories.push(inode.get_lease_key().ok_or(Errno::Stale)?.get_directory());
            // A concurrent mutation must not make the ctime go back.
            self.time = self.time.max(inode.ctime);
        }
        for directory in directories {
            let find_writer = |key| self.get_reader().find_writer(key, session, grant_index);
            self.cache = match find_writer(LeaseKey::Exclusive(directory)) {
                Err(_) if matches!(change, LoggedChange::Remove { .. }) => {
                    find_writer(LeaseKey::for_removal(directory, id))?
                }
                result => result?,
            };
        }
        match change {
            LoggedChange::Create { directory, name, inode } => {
                let file = ReservedFile { directory, name, id, inode, time: Some(time) };
                let (state, mut inode) = self.prepare_reserved_file(file)?;
                // The client knows the empty file by this version.
                inode.data_version = 0;
                let entry = self.insert_inode(inode);
                self.write_name(state, Some(entry), false)
            }
            LoggedChange::Remove { directory, name } => {
                self.remove_logged_name(directory, name, id)
            }
            LoggedChange::SetAttributes(attributes) => {
                let mut record = self.get_reader().get_inode(id)?;
                attributes.with_time(self.entry_time, false).apply_to(&mut record.inode);
                self.update_inode(record);
                Ok(())
            }
            LoggedChange::Rename { source: (directory, name), target, replaced } => {
                let entry = self
                    .get_reader()
                    .read_logged_name(directory, name.clone(), Some(id))?
                    .record
                    .entry;
                let target = self.get_reader().read_logged_name(target.0, target.1, replaced)?;
                if is_directory(entry) || is_directory(target.record.entry) || replaced == Some(id)
                {
                    return Err(Errno::InvalidArgument.into());
                }
                self.write_name(target, entry, false)?;
                self.write_name(self.get_reader().read_name(directory, name)?, None, false)?;
                replaced.map(|id| self.drop_link(id)).transpose()?;
                self.touch_inode(id, None)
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

impl Reader<'_> {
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

    /// The cache for which `session` has held the write lease `key` since `grant_index`.
    fn find_writer(&self, key: LeaseKey, session: SessionId, grant_index: u64) -> Result<CacheId> {
        // A delayed request can have acquired the lease again after its end.
        let start_index = self.state.leases.find_start_index(key, session);
        match self.find_write_holder(key) {
            Some((holder, cache)) if holder == session && start_index <= Some(grant_index) => {
                Ok(cache)
            }
            _ => Err(Errno::Stale.into()),
        }
    }

    /// Reads instead of recording effects, because any of several requests can apply an operation.
    fn report_operations(&self, operations: &[LoggedOperation]) -> Result<Effects> {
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
