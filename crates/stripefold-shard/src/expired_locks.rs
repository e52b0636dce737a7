//! The lock grants of expired sessions. They block nobody, and each lasts until a conflicting grant.
//! So a client that finds its row knows that it has had the locks alone throughout (I10).

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{FileLock, LockClass};
use stripefold_protocol::{ClientId, Errno, Error, InodeId, Result, SessionId};

use super::file_locks::SessionLocks;
use super::{Applier, ShardState};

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

impl ShardState {
    pub(super) fn list_expired_conflicts(&self, inode: InodeId, lock: FileLock) -> Vec<ClientId> {
        let has_conflict = |SessionLocks { grant, claims }: &SessionLocks| {
            grant.locks.iter().any(|granted| granted.conflicts_with(&lock))
                || lock.class == LockClass::Range
                    && claims.iter().any(|claim| claim.overlaps(&lock))
        };
        let rows = self.expired_locks.range((inode, ClientId(0))..=(inode, ClientId(u64::MAX)));
        rows.filter(|(_, row)| has_conflict(&row.locks)).map(|((_, client), _)| *client).collect()
    }

    /// The client and the certificate of `session`.
    fn find_session_client(&self, session: SessionId) -> Option<(ClientId, u64)> {
        Some((self.session_clients.get(&session)?.id, self.sessions.get(&session)?.owner))
    }
}

impl Applier<'_> {
    pub(super) fn keep_expired_locks(
        &mut self,
        session: SessionId,
        inode: InodeId,
        locks: SessionLocks,
    ) {
        if let Some((client, owner)) = self.state.find_session_client(session) {
            let row = ExpiredLocks { session, owner, expiry_index: self.index, locks };
            self.state.expired_locks.insert(self.store, (inode, client), row);
        }
    }

    pub(super) fn limit_expired_locks(&mut self) {
        let table = &mut self.state.expired_locks;
        if let Some(excess_count @ 1..) = table.len().checked_sub(MAX_EXPIRED_GRANT_COUNT) {
            let mut keys = Vec::from_iter(table.iter().map(|(key, row)| (row.expiry_index, *key)));
            keys.sort_unstable();
            keys[..excess_count].iter().for_each(|(_, key)| _ = table.remove(self.store, *key));
        }
    }

    pub(super) fn remove_expired_conflicts(&mut self, inode: InodeId, lock: FileLock) {
        for client in self.state.list_expired_conflicts(inode, lock) {
            self.state.expired_locks.remove(self.store, (inode, client));
        }
    }

    /// Removes and returns the row of the client of `session`.
    pub(super) fn take_expired_locks(
        &mut self,
        session: SessionId,
        inode: InodeId,
    ) -> Result<SessionLocks> {
        let state = &mut *self.state;
        let (client, owner) = state.find_session_client(session).ok_or(Errno::Stale)?;
        // The expiry of a session with many rows takes several entries.
        if state.list_lock_rows(inode).any(|(holder, row)| {
            !row.grant.locks.is_empty()
                && state.find_session_client(holder) == Some((client, owner))
        }) {
            return Err(Error::Busy);
        }
        let row = state.expired_locks.get(&(inode, client)).filter(|row| row.owner == owner);
        let ExpiredLocks { session: expired_session, locks, .. } = row.ok_or(Errno::Stale)?.clone();
        state.expired_locks.remove(self.store, (inode, client));
        // Its claims have outlasted it if they overlap another session's grant.
        self.write_lock_row(inode, expired_session, SessionLocks::default());
        Ok(locks)
    }
}
