//! Applies a client's operation log: in order, once, and only under its write leases.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{
    ApplyLog, Effects, EntryChange, LeaseKey, LoggedChange, LoggedOperation, ReservedFile,
};
use stripefold_protocol::{CacheId, Errno, Error, FileKind, InodeId, Name, Result, SessionId};

use super::directories::PartitionStatus;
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
        let find_cache = |applier: &Self, directory| {
            applier.get_reader().find_writer(directory, session, grant_index)
        };
        self.time = time.min(self.time);
        self.entry_time = self.time;
        match change {
            LoggedChange::Create { directory, name, inode } => {
                self.cache = find_cache(self, directory)?;
                let file = ReservedFile { directory, name, id, inode, time: Some(time) };
                let (state, mut inode) = self.prepare_reserved_file(file)?;
                // The client knows the empty file by this version.
                inode.data_version = 0;
                let entry = self.insert_inode(inode);
                self.write_name(state, Some(entry), false)
            }
            LoggedChange::Remove { directory, name } => {
                let inode = self.get_reader().get_inode(id)?.inode;
                find_cache(self, inode.get_lease_key().ok_or(Errno::Stale)?.get_directory())?;
                self.cache = find_cache(self, directory)?;
                self.time = self.time.max(inode.ctime);
                self.remove_logged_name(directory, name, id)
            }
            LoggedChange::SetAttributes(attributes) => {
                let mut record = self.get_reader().get_inode(id)?;
                let key = record.inode.get_lease_key().ok_or(Errno::Stale)?;
                self.cache = find_cache(self, key.get_directory())?;
                attributes.with_time(self.time, false).apply_to(&mut record.inode);
                self.revoke_inode_lease(&record.inode);
                self.write_inode(record);
                Ok(())
            }
        }
    }

    fn remove_logged_name(&mut self, directory: InodeId, name: Name, id: InodeId) -> Result<()> {
        let state = self.get_reader().read_unlocked_name(directory, name)?;
        let entry = state.record.entry.filter(|entry| entry.inode == id).ok_or(Errno::NotFound)?;
        if entry.kind == FileKind::Directory {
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
    /// The cache for which `session` has held the write lease of `directory` since `grant_index`.
    fn find_writer(
        &self,
        directory: InodeId,
        session: SessionId,
        grant_index: u64,
    ) -> Result<CacheId> {
        // A delayed request can have acquired the lease again after its end.
        let start_index =
            self.state.leases.find_start_index(LeaseKey::Exclusive(directory), session);
        match self.find_exclusive_holder(directory) {
            Some((holder, cache)) if holder == session && start_index <= Some(grant_index) => {
                Ok(cache)
            }
            _ => Err(Errno::Stale.into()),
        }
    }

    /// Reads instead of recording effects, because any of several requests can apply an operation.
    fn report_operations(&self, operations: &[LoggedOperation]) -> Result<Effects> {
        let mut report = Effects::default();
        let mut ids: BTreeSet<_> = operations.iter().map(|operation| operation.inode).collect();
        for LoggedOperation { time, change, .. } in operations {
            let Some((directory, name)) = change.get_location() else { continue };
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
            report.entries.push(EntryChange { shard, index, time: *time, directory, name, entry });
        }
        let inodes = collect_reads(ids.into_iter().map(|id| self.read_inode(id)))?;
        report.inodes = inodes.into_iter().flatten().collect();
        Ok(report)
    }
}
