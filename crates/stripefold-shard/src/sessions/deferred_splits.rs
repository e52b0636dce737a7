//! The write leases that have ended without the log of their owner. A replay applies that log in one
//! shard, so their directories stay whole until then. See docs/design/write-leases.md.

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{LeaseKey, Revocation};
use stripefold_protocol::{InodeId, Result, SessionId};

use crate::applier::Applier;
use crate::records::reader::Reader;
use crate::sessions::{Sessions, replay_baselines};

/// Beyond this count the directories of the oldest session can split again.
const MAX_DEFERRED_SPLIT_COUNT: usize = 65_536;

/// `session` had the write lease at least from `start_index` to `end_index`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct EndedLease {
    pub(super) session: SessionId,
    pub(super) start_index: u64,
    pub(super) end_index: u64,
}

impl Sessions {
    /// Tokens exist from the protocol version on that has added these records.
    pub(super) fn can_record_ended_leases(&self) -> bool {
        !self.term_tokens.is_empty()
    }

    pub(super) fn is_lease_ended(&self, directory: InodeId, session: SessionId) -> bool {
        self.deferred_splits.get(&directory).is_some_and(|lease| lease.session == session)
    }
}

impl Reader<'_> {
    pub(crate) fn is_split_deferred(&self, directory: InodeId) -> bool {
        let sessions = &self.state.sessions;
        let client = sessions.deferred_splits.get(&directory).and_then(|lease| {
            let live_client = sessions.clients.get(&lease.session).map(|client| client.id);
            live_client.or_else(|| Some(sessions.expired_logs.get(&lease.session)?.client))
        });
        client.is_some_and(|client| !sessions.evicted_clients.contains_key(&client))
    }

    pub fn has_ended_lease(&self, session: SessionId) -> bool {
        self.state.sessions.deferred_splits.values().any(|lease| lease.session == session)
    }

    /// True if the acknowledgement of `revocation` is late, and ends the record of its lease.
    pub fn is_late_acknowledgement(&self, session: SessionId, revocation: Revocation) -> bool {
        self.find_ended_directory(session, revocation.key, revocation.index).is_some()
            && !self.state.leases.is_pending(session, revocation)
    }

    /// The directory of `key`, if its record is of a write lease that `session` has had at `index`.
    fn find_ended_directory(
        &self,
        session: SessionId,
        key: LeaseKey,
        index: u64,
    ) -> Option<InodeId> {
        let LeaseKey::Exclusive(directory) = key else { return None };
        let lease = self.state.sessions.deferred_splits.get(&directory)?;
        (lease.session == session && lease.start_index <= index).then_some(directory)
    }
}

/// Call it before the expiry of `session` removes its leases. Returns false if the log entry is full first.
pub(super) fn defer_splits(applier: &mut Applier, session: SessionId) -> Result<bool> {
    let mut directories = applier.state.ownership.list_owned_leases(session);
    directories.truncate(MAX_DEFERRED_SPLIT_COUNT);
    // A record from before the present grant is replaced.
    directories.retain(|id| {
        let start_index = applier.state.leases.find_start_index(LeaseKey::Exclusive(*id), session);
        let lease = applier.state.sessions.deferred_splits.get(id);
        lease.is_none_or(|lease| lease.session != session || Some(lease.end_index) < start_index)
    });
    for directory in directories {
        if !record_ended_lease(applier, directory, session)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Call it before a takeover recalls the write leases of `directories`.
pub(crate) fn defer_splits_at_takeover(
    applier: &mut Applier,
    directories: &[InodeId],
) -> Result<()> {
    if !applier.state.sessions.can_record_ended_leases() {
        return Ok(());
    }
    for &directory in directories {
        if let Some((session, _)) = applier.get_reader().find_exclusive_holder(directory)
            && !record_ended_lease(applier, directory, session)?
        {
            break;
        }
    }
    Ok(())
}

/// Returns false if the log entry is full.
fn record_ended_lease(
    applier: &mut Applier,
    directory: InodeId,
    session: SessionId,
) -> Result<bool> {
    let leases = &applier.state.sessions.deferred_splits;
    if leases.len() >= MAX_DEFERRED_SPLIT_COUNT {
        let other_sessions = leases.values().map(|lease| lease.session).filter(|id| *id != session);
        let Some(oldest) = other_sessions.min() else { return Ok(true) };
        resume_splits(applier, oldest);
    }
    if applier.is_entry_full() {
        return Ok(false);
    }
    // As in `find_writer`, a revoked lease covers all operations.
    let start_index =
        applier.state.leases.find_start_index(LeaseKey::Exclusive(directory), session);
    let lease =
        EndedLease { session, start_index: start_index.unwrap_or(0), end_index: applier.index };
    applier.state.sessions.deferred_splits.insert(applier.store, directory, lease);
    replay_baselines::record_partition_baseline(applier, directory, (session, lease.start_index))?;
    Ok(true)
}

/// Call it when `session` acknowledges the revocation of `key` at `index`, or releases its grant from `index`.
/// The holder of a write lease does neither before the shard has confirmed its log.
pub(crate) fn finish_lease(applier: &mut Applier, session: SessionId, key: LeaseKey, index: u64) {
    if let Some(directory) = applier.get_reader().find_ended_directory(session, key, index) {
        forget_directory(applier, directory);
    }
}

/// A client closes an expired session only with an empty log.
pub(crate) fn close_expired_log(applier: &mut Applier, owner: u64, session: SessionId) {
    if applier.get_reader().get_replayable_log(session, owner).is_ok() {
        resume_splits(applier, session);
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
