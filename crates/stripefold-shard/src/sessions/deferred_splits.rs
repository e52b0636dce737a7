//! The write leases that have ended without the log of their owner. A replay applies that log in one
//! shard, so their directories stay whole until then. See docs/design/write-leases.md.

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{LeaseKey, LoggedOperation, Revocation};
use stripefold_protocol::{InodeId, Result, SessionId};

use crate::applier::Applier;
use crate::operations::operation_logs::list_existing_inodes;
use crate::records::reader::Reader;

/// Beyond this count the directories of the oldest session can split again.
const MAX_DEFERRED_SPLIT_COUNT: usize = 65_536;

/// `session` had the write lease at least from `start_index` to `end_index`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct EndedLease {
    session: SessionId,
    start_index: u64,
    end_index: u64,
}

impl Reader<'_> {
    /// A live session with an empty log never replays, so it defers no split that `is_urgent`.
    pub(crate) fn is_split_deferred(&self, directory: InodeId, is_urgent: bool) -> bool {
        let sessions = &self.state.sessions;
        let client = sessions.deferred_splits.get(&directory).and_then(|lease| {
            let live_client = sessions.clients.get(&lease.session).map(|client| client.id);
            live_client
                .filter(|_| !is_urgent)
                .or_else(|| Some(sessions.expired_logs.get(&lease.session)?.client))
        });
        client.is_some_and(|client| !sessions.evicted_clients.contains_key(&client))
    }

    /// The inodes and directories of `operation` that have not changed since `session` has lost the write
    /// leases of `unleased_directories`, under which the operation would have needed no precondition.
    pub(super) fn list_unchanged_inodes(
        &self,
        session: SessionId,
        unleased_directories: &[InodeId],
        operation: &LoggedOperation,
    ) -> Result<Vec<InodeId>> {
        let end_indexes = unleased_directories.iter().map(|directory| {
            let lease = self.state.sessions.deferred_splits.get(directory)?;
            let is_covering =
                lease.session == session && lease.start_index <= operation.grant_index;
            is_covering.then_some(lease.end_index)
        });
        let Some(end_index) = end_indexes.min().flatten() else { return Ok(Vec::new()) };
        let mut ids = Vec::new();
        let directories = operation.list_names().map(|(directory, _)| directory);
        for id in directories.chain(list_existing_inodes(operation)) {
            // The entries of a split directory change without its inode.
            if self.find_partition(id)?.is_none_or(|partition| partition.shards.is_empty())
                && self.get_inode(id)?.inode.version <= end_index
            {
                ids.push(id);
            }
        }
        Ok(ids)
    }
}

/// Call it before the expiry of `session` removes its leases. Returns false if the log entry is full first.
pub(super) fn defer_splits(applier: &mut Applier, session: SessionId) -> bool {
    let mut directories = applier.state.ownership.list_owned_leases(session);
    directories.truncate(MAX_DEFERRED_SPLIT_COUNT);
    // A record from before the present grant is replaced.
    directories.retain(|id| {
        let start_index = applier.state.leases.find_start_index(LeaseKey::Exclusive(*id), session);
        let lease = applier.state.sessions.deferred_splits.get(id);
        lease.is_none_or(|lease| lease.session != session || Some(lease.end_index) < start_index)
    });
    directories.into_iter().all(|directory| record_ended_lease(applier, directory, session))
}

/// Call it before a takeover recalls the write leases of `directories`.
pub(crate) fn defer_splits_at_takeover(applier: &mut Applier, directories: &[InodeId]) {
    // Tokens exist from the protocol version on that has added these records.
    if applier.state.sessions.term_tokens.is_empty() {
        return;
    }
    for &directory in directories {
        if let Some((session, _)) = applier.get_reader().find_exclusive_holder(directory)
            && !record_ended_lease(applier, directory, session)
        {
            return;
        }
    }
}

/// Returns false if the log entry is full.
fn record_ended_lease(applier: &mut Applier, directory: InodeId, session: SessionId) -> bool {
    let leases = &applier.state.sessions.deferred_splits;
    if leases.len() >= MAX_DEFERRED_SPLIT_COUNT {
        let other_sessions = leases.values().map(|lease| lease.session).filter(|id| *id != session);
        let Some(oldest) = other_sessions.min() else { return true };
        resume_splits(applier, oldest);
    }
    if applier.is_entry_full() {
        return false;
    }
    // As in `find_writer`, a revoked lease covers all operations.
    let start_index =
        applier.state.leases.find_start_index(LeaseKey::Exclusive(directory), session);
    let lease =
        EndedLease { session, start_index: start_index.unwrap_or(0), end_index: applier.index };
    applier.state.sessions.deferred_splits.insert(applier.store, directory, lease);
    true
}

/// Call it before acknowledged revocations are removed. The holder of a write lease has then sent its log.
pub(crate) fn finish_recalls(applier: &mut Applier, revocations: &[(SessionId, Revocation)]) {
    for &(session, revocation) in revocations {
        if let LeaseKey::Exclusive(directory) = revocation.key
            && let Some(lease) = applier.state.sessions.deferred_splits.get(&directory)
            && lease.session == session
            && applier.state.leases.is_pending(session, revocation)
        {
            forget_directory(applier, directory);
        }
    }
}

/// The log of `session` needs no further replay, or can get none.
pub(super) fn resume_splits(applier: &mut Applier, session: SessionId) {
    let leases = &applier.state.sessions.deferred_splits;
    let directories = leases.find_keys(|_, lease| lease.session == session);
    directories.into_iter().for_each(|directory| forget_directory(applier, directory));
}

pub(crate) fn forget_directory(applier: &mut Applier, directory: InodeId) {
    applier.state.sessions.deferred_splits.remove(applier.store, directory);
}
