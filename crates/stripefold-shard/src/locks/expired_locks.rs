//! The lock grants of expired sessions. They block nobody, and each lasts until a conflicting grant.
//! So a client that finds its row knows that it has had the locks alone throughout (I10).

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{FileLock, LockClass};
use stripefold_protocol::{ClientId, Errno, Error, InodeId, Result, SessionId};

use crate::ShardState;
use crate::applier::Applier;
use crate::locks::{Locks, SessionLocks};

/// Beyond this count the rows of the sessions that have expired first are forgotten.
const MAX_EXPIRED_GRANT_COUNT: usize = 65_536;
/// No inode has this id. Its row stands for a client's forgotten rows, and delays every grant.
const UNKNOWN_INODE: InodeId = InodeId(0);

#[derive(Clone, Serialize, Deserialize)]
pub struct ExpiredLocks {
    session: SessionId,
    /// The certificate of the session.
    owner: u64,
    expiry_index: u64,
    locks: SessionLocks,
}

impl Locks {
    pub(super) fn list_expired_conflicts(&self, inode: InodeId, lock: FileLock) -> Vec<ClientId> {
        let has_conflict = |SessionLocks { grant, claims }: &SessionLocks| {
            grant.locks.iter().any(|granted| granted.conflicts_with(&lock))
                || lock.class == LockClass::Range
                    && claims.iter().any(|claim| claim.overlaps(&lock))
        };
        let rows = self.expired_grants.range((inode, ClientId(0))..=(inode, ClientId(u64::MAX)));
        rows.filter(|(_, row)| has_conflict(&row.locks)).map(|((_, client), _)| *client).collect()
    }
}

impl ShardState {
    /// The other clients that can still be sending changes under a lock that conflicts with `lock`,
    /// each with the log index from which that is known.
    pub fn list_former_holders(
        &self,
        session: SessionId,
        inode: InodeId,
        lock: FileLock,
    ) -> Vec<(ClientId, u64)> {
        let rows = &self.locks.expired_grants;
        let conflicts = self.locks.list_expired_conflicts(inode, lock).into_iter();
        let forgotten = rows.range(..=(UNKNOWN_INODE, ClientId(u64::MAX))).map(|(key, _)| *key);
        let own_client = self.sessions.find_client(session).map(|identity| identity.id);
        let keys = conflicts.map(|client| (inode, client)).chain(forgotten);
        keys.filter(|key| Some(key.1) != own_client)
            .map(|key| (key.1, rows[&key].expiry_index))
            .collect()
    }
}

pub(super) fn limit_expired_locks(applier: &mut Applier) {
    let table = &applier.state.locks.expired_grants;
    if let Some(excess_count @ 1..) = table.len().checked_sub(MAX_EXPIRED_GRANT_COUNT) {
        let rows = table.iter().filter(|((inode, _), _)| *inode != UNKNOWN_INODE);
        let mut keys = Vec::from_iter(rows.map(|(key, row)| (row.expiry_index, *key)));
        keys.sort_unstable();
        for (_, (inode, client)) in keys.into_iter().take(excess_count) {
            forget_expired_locks(applier, inode, client);
        }
    }
}

/// Removes a row whose client may have no barriers.
pub(super) fn forget_expired_locks(applier: &mut Applier, inode: InodeId, client: ClientId) {
    let table = &mut applier.state.locks.expired_grants;
    if let Some(row) = table.remove(applier.store, (inode, client)) {
        let row = ExpiredLocks { expiry_index: applier.index, locks: Default::default(), ..row };
        table.insert(applier.store, (UNKNOWN_INODE, client), row);
    }
}

/// `stopped_clients` have barriers.
pub(super) fn remove_expired_conflicts(
    applier: &mut Applier,
    inode: InodeId,
    lock: FileLock,
    stopped_clients: impl Iterator<Item = ClientId>,
) {
    let locks = &mut applier.state.locks;
    let conflicts = locks.list_expired_conflicts(inode, lock).into_iter();
    let forgotten = stopped_clients.map(|client| (UNKNOWN_INODE, client));
    for key in conflicts.map(|client| (inode, client)).chain(forgotten) {
        locks.expired_grants.remove(applier.store, key);
    }
}

pub(crate) fn keep_expired_locks(
    applier: &mut Applier,
    session: SessionId,
    inode: InodeId,
    locks: SessionLocks,
) {
    if let Some((client, owner)) = applier.state.sessions.find_credentials(session) {
        let row = ExpiredLocks { session, owner, expiry_index: applier.index, locks };
        applier.state.locks.expired_grants.insert(applier.store, (inode, client), row);
    }
}

/// Removes and returns the row of the client of `session`.
pub(crate) fn take_expired_locks(
    applier: &mut Applier,
    session: SessionId,
    inode: InodeId,
) -> Result<SessionLocks> {
    let state = &mut *applier.state;
    let (client, owner) = state.sessions.find_credentials(session).ok_or(Errno::Stale)?;
    // The expiry of a session with many rows takes several entries.
    if state.locks.list_lock_rows(inode).any(|(holder, row)| {
        !row.grant.locks.is_empty()
            && state.sessions.find_credentials(holder) == Some((client, owner))
    }) {
        return Err(Error::Busy);
    }
    let row = state.locks.expired_grants.get(&(inode, client)).filter(|row| row.owner == owner);
    let ExpiredLocks { session: expired_session, locks, .. } = row.ok_or(Errno::Stale)?.clone();
    state.locks.expired_grants.remove(applier.store, (inode, client));
    // Its claims have outlasted it if they overlap another session's grant.
    applier.state.locks.write_lock_row(
        applier.store,
        inode,
        expired_session,
        SessionLocks::default(),
    );
    Ok(locks)
}
