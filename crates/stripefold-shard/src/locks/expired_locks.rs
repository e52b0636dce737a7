//! The lock grants of expired sessions. They block nobody, and each lasts until a conflicting grant.
//! So a client that finds its row knows that it has had the locks alone throughout (I10).

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{FileLock, LockClass};
use stripefold_protocol::{ClientId, Errno, Error, InodeId, Result, SessionId};
use stripefold_raft::GroupStore;

use crate::applier::Applier;
use crate::locks::{Locks, SessionLocks};

/// Beyond this count the rows of the sessions that have expired first are forgotten.
const MAX_EXPIRED_GRANT_COUNT: usize = 65_536;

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

    pub(super) fn limit_expired_locks(&mut self, store: &mut GroupStore) {
        let table = &mut self.expired_grants;
        if let Some(excess_count @ 1..) = table.len().checked_sub(MAX_EXPIRED_GRANT_COUNT) {
            let mut keys = Vec::from_iter(table.iter().map(|(key, row)| (row.expiry_index, *key)));
            keys.sort_unstable();
            keys[..excess_count].iter().for_each(|(_, key)| _ = table.remove(store, *key));
        }
    }

    pub(super) fn remove_expired_conflicts(
        &mut self,
        store: &mut GroupStore,
        inode: InodeId,
        lock: FileLock,
    ) {
        for client in self.list_expired_conflicts(inode, lock) {
            self.expired_grants.remove(store, (inode, client));
        }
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
