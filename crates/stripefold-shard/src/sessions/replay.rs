//! Applies an operation log whose leases or session have ended, unless another client's change conflicts.

use std::cell::RefCell;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{
    ApplyLog, LoggedChange, LoggedOperation, Preconditions, ReplayLog,
};
use stripefold_protocol::{ClientId, Errno, Error, InodeId, Result, SessionId, Timestamp};

use crate::applier::Applier;
use crate::command::Reply;
use crate::namespace::file_uses;
use crate::namespace::leases::write_leases;
use crate::operations::operation_logs;
use crate::operations::operation_logs::{LogState, list_existing_inodes};
use crate::records::reader::Reader;
use crate::sessions;
use crate::sessions::{deferred_splits, replay_baselines};

/// Beyond this count the session that has expired first is forgotten.
const MAX_EXPIRED_LOG_COUNT: usize = 16_384;

/// What remains of an expired session, so that its replay applies no operation twice (I6).
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ExpiredLog {
    owner: u64,
    pub(super) client: ClientId,
    log: LogState,
    expiry_index: u64,
}

impl Reader<'_> {
    /// The ctime of `id`, or for a split directory the time of the last change in this shard.
    fn get_change_time(&self, id: InodeId) -> Result<Timestamp> {
        match self.find_partition(id)?.filter(|partition| !partition.shards.is_empty()) {
            Some(partition) => Ok(partition.change_time),
            None => Ok(self.get_inode(id)?.inode.ctime),
        }
    }

    /// The position below which the operations of the epoch of `request` are applied.
    pub fn get_applied_end(&self, request: &ApplyLog) -> u64 {
        let (sessions, id) = (&self.state.sessions, &request.session.id);
        let log = (sessions.records.get(id).map(|session| session.log))
            .or_else(|| Some(sessions.expired_logs.get(id)?.log));
        log.filter(|log| log.epoch == request.epoch).map_or(0, |log| log.next_position)
    }

    pub(super) fn get_replayable_log(&self, id: SessionId, owner: u64) -> Result<ExpiredLog> {
        self.describe_live_log(id)
            .or_else(|| self.state.sessions.expired_logs.get(&id).copied())
            .filter(|record| record.owner == owner && id.0 >= self.state.timeline_start)
            .ok_or(Error::SessionExpired)
    }

    /// The log of the live session `id`, as if that expired now.
    fn describe_live_log(&self, id: SessionId) -> Option<ExpiredLog> {
        let (session, client) =
            (self.state.sessions.records.get(&id)?, self.state.sessions.clients.get(&id)?);
        Some(ExpiredLog {
            owner: session.owner,
            client: client.id,
            log: session.log,
            expiry_index: self.index,
        })
    }
}

pub(crate) fn expire_session(
    applier: &mut Applier,
    id: SessionId,
    should_defer_splits: bool,
) -> Result<()> {
    // The leader repeats the command for as long as the session exists.
    if should_defer_splits && !deferred_splits::defer_splits(applier, id)? {
        return Ok(());
    }
    let (record, logs) =
        (applier.get_reader().describe_live_log(id), &mut applier.state.sessions.expired_logs);
    record.inspect(|record| logs.insert(applier.store, id, *record));
    if logs.len() > MAX_EXPIRED_LOG_COUNT
        && let Some((&oldest, _)) = logs.iter().min_by_key(|(_, record)| record.expiry_index)
    {
        logs.remove(applier.store, oldest);
        deferred_splits::resume_splits(applier, oldest);
        sessions::barriers::remove_unused_barrier(applier, oldest);
    }
    if applier.state.sessions.contains(id) {
        file_uses::record_lost_reads(applier);
    }
    sessions::close_session(applier, id, true)
}

pub(crate) fn replay_log(applier: &mut Applier, owner: u64, request: ReplayLog) -> Result<Reply> {
    let ReplayLog { log: request, cache, preconditions } = request;
    let id = request.session.id;
    let mut record = applier.get_reader().get_replayable_log(id, owner)?;
    if applier.state.sessions.evicted_clients.contains_key(&record.client) {
        return Err(Error::Evicted);
    }
    applier.state.sessions.check_no_barrier(id)?;
    record.log.admit_request(&request)?;
    // A delayed `ApplyLog` would confirm these operations without waiting for their revocations.
    record.log.is_refused = true;
    applier.is_replay = true;
    let verified_ids = RefCell::default();
    let result = operation_logs::apply_new_operations(
        applier,
        &mut record.log,
        &request,
        |applier, index| {
            applier.cache = cache;
            let (operation, verified_ids) =
                (&request.operations[index], &mut verified_ids.borrow_mut());
            replay_operation(applier, id, operation, preconditions[index], verified_ids)
        },
    )?;
    if result == Err(Errno::Stale.into()) {
        // A delayed copy of the request must not succeed after the client has given up.
        record.log.epoch = u64::MAX;
    }
    if result != Err(Error::Busy) {
        deferred_splits::resume_splits(applier, id);
    } else if applier.state.sessions.can_record_ended_leases() {
        replay_baselines::record_own_changes(applier, id, verified_ids.into_inner())?;
    }
    match applier.state.sessions.records.get(&id).copied() {
        Some(mut session) => {
            session.log = record.log;
            applier.state.sessions.records.insert(applier.store, id, session);
        }
        None => applier.state.sessions.expired_logs.insert(applier.store, id, record),
    }
    result?;
    Ok(Reply::Log(applier.get_reader().report_operations(&request.operations)?, None))
}

/// `verified_ids` are the inodes that this log entry has found unchanged or has created. No other client can
/// have changed them since, and after a jump of the clocks the client mispredicts their next ctimes.
fn replay_operation(
    applier: &mut Applier,
    session: SessionId,
    operation: &LoggedOperation,
    preconditions: Preconditions,
    verified_ids: &mut BTreeSet<InodeId>,
) -> Result<()> {
    if matches!(operation.change, LoggedChange::LeaseData) {
        return Ok(());
    }
    let reader = applier.get_reader();
    let mut unleased_directories = reader.list_logged_directories(operation)?;
    unleased_directories.retain(|id| reader.find_writer(*id, session, operation).is_err());
    if unleased_directories.is_empty() {
        verified_ids.extend(replay_baselines::list_changed_inodes(operation));
        return operation_logs::apply_logged_operation(applier, operation, operation.time);
    }
    verified_ids.extend(reader.list_unchanged_inodes(session, &unleased_directories, operation)?);
    for directory in unleased_directories {
        applier.state.captures.check_not_frozen(directory)?;
        applier.get_reader().check_no_fence(directory)?;
        match write_leases::check_no_write_lease(applier, directory, Some(applier.cache)) {
            // The silent owner either returns or loses its session.
            Err(Error::Posix(Errno::Busy)) => return Err(Error::Conflict),
            result => result?,
        }
    }
    list_existing_inodes(operation)
        .try_for_each(|id| applier.state.captures.check_not_frozen(id))?;
    for (id, ctime) in preconditions.into_iter().flatten() {
        // After a jump of the clocks, another client's change can have an earlier time.
        if verified_ids.insert(id) && applier.get_reader().get_change_time(id)? != ctime {
            return Err(Errno::Stale.into());
        }
    }
    if matches!(operation.change, LoggedChange::Create { .. }) {
        verified_ids.insert(operation.inode);
    }
    // A directory that another client has changed meanwhile must look changed again.
    let mut entry_time = operation.time;
    for (directory, _) in operation.list_names() {
        if applier.get_reader().get_change_time(directory)? > operation.time {
            entry_time = applier.time;
        }
    }
    operation_logs::apply_logged_operation(applier, operation, entry_time)
}
