//! The lock grants of sessions, and their claims on mapped ranges.

pub(crate) mod expired_locks;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefold_protocol::clients::BlockerKind;
use stripefold_protocol::metadata::{
    FileLock, LockClass, LockGrant, LockMode, MAX_GRANTED_LOCK_COUNT,
};
use stripefold_protocol::{ClientId, Errno, InodeId, Result, SessionId};
use stripefold_raft::GroupStore;

use self::expired_locks::ExpiredLocks;
use crate::applier::Applier;
use crate::records::store::define_tables;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SessionLocks {
    grant: LockGrant,
    /// Exclusive ranges. Each lasts, also beyond its session, while any grant overlaps it: the other
    /// holders would continue with shared memory that lacks the last stores.
    claims: Vec<FileLock>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LockChange {
    /// With `can_widen`, a session that has a range lock already gets the whole file if it is free.
    Grant {
        lock: FileLock,
        can_widen: bool,
        /// All shards have barriers for the former holders as of this log index. `None` until the
        /// cluster supports them.
        #[serde(default)]
        barrier_index: Option<u64>,
    },
    Return {
        index: u64,
        kept: Vec<FileLock>,
    },
    Claim {
        start: u64,
        end: u64,
    },
    Reclaim,
}

#[derive(Clone, Copy)]
pub struct LockConflict {
    pub lock: FileLock,
    pub is_claim: bool,
}

define_tables! {
    pub struct Locks {
        grants: Table<(InodeId, SessionId), SessionLocks> = LockGrants,
        expired_grants: Table<(InodeId, ClientId), ExpiredLocks> = ExpiredLocks,
    }
}

impl Locks {
    fn list_lock_rows(&self, inode: InodeId) -> impl Iterator<Item = (SessionId, &SessionLocks)> {
        let rows = self.grants.range((inode, SessionId(0))..=(inode, SessionId(u64::MAX)));
        rows.map(|((_, session), row)| (*session, row))
    }

    pub(crate) fn list_lock_blockers(
        &self,
        inode: InodeId,
    ) -> impl Iterator<Item = (SessionId, BlockerKind)> {
        self.list_lock_rows(inode).flat_map(|(session, row)| {
            let locks = row.grant.locks.iter().copied().map(BlockerKind::Lock);
            let claims = row.claims.iter().copied().map(BlockerKind::MappedRange);
            locks.chain(claims).map(move |kind| (session, kind))
        })
    }

    pub fn count_locked_files(&self) -> BTreeMap<SessionId, u64> {
        let mut counts = BTreeMap::new();
        for ((_, session), row) in self.grants.iter() {
            *counts.entry(*session).or_default() += u64::from(!row.grant.locks.is_empty());
        }
        counts
    }

    pub fn has_lock_grant(&self, session: SessionId, inode: InodeId) -> bool {
        self.grants.contains_key(&(inode, session))
    }

    /// Each session whose grant conflicts with `lock`, with the grant's index and that lock.
    pub fn list_lock_holders(
        &self,
        inode: InodeId,
        lock: FileLock,
    ) -> impl Iterator<Item = (SessionId, u64, FileLock)> {
        self.list_lock_rows(inode).filter_map(move |(session, SessionLocks { grant, .. })| {
            let conflict = grant.locks.iter().find(|granted| granted.conflicts_with(&lock))?;
            Some((session, grant.index, *conflict))
        })
    }

    /// A claim or grant of another session that conflicts with `lock`.
    pub fn find_lock_conflict(
        &self,
        session: SessionId,
        inode: InodeId,
        lock: FileLock,
    ) -> Option<LockConflict> {
        if let Some(lock) = self.find_other_claim(session, inode, lock) {
            return Some(LockConflict { lock, is_claim: true });
        }
        let (.., lock) = self.list_lock_holders(inode, lock).find(|holder| holder.0 != session)?;
        Some(LockConflict { lock, is_claim: false })
    }

    fn find_other_claim(
        &self,
        session: SessionId,
        inode: InodeId,
        lock: FileLock,
    ) -> Option<FileLock> {
        if lock.class != LockClass::Range {
            return None;
        }
        let rows = self.list_lock_rows(inode).filter(|(holder, _)| *holder != session);
        rows.flat_map(|(_, row)| &row.claims).find(|claim| claim.overlaps(&lock)).copied()
    }

    pub(crate) fn remove_inode_locks(&mut self, store: &mut GroupStore, inode: InodeId) {
        let keys = (inode, SessionId(0))..(inode, SessionId(u64::MAX));
        self.grants.remove_range(store, keys);
    }

    fn remove_ended_claims(&mut self, store: &mut GroupStore, inode: InodeId) {
        let is_active = |claim: &FileLock| self.list_lock_holders(inode, *claim).next().is_some();
        let rows = self.list_lock_rows(inode).filter(|(_, row)| !row.claims.iter().all(is_active));
        let rows = Vec::from_iter(rows.map(|(session, row)| {
            let claims = row.claims.iter().copied().filter(is_active).collect();
            (session, SessionLocks { claims, grant: row.grant.clone() })
        }));
        rows.into_iter().for_each(|(session, row)| self.write_lock_row(store, inode, session, row));
    }

    fn write_lock_row(
        &mut self,
        store: &mut GroupStore,
        inode: InodeId,
        session: SessionId,
        row: SessionLocks,
    ) {
        if row.grant.locks.is_empty() && row.claims.is_empty() {
            self.grants.remove(store, (inode, session));
        } else {
            self.grants.insert(store, (inode, session), row);
        }
    }
}

/// Adds `lock` to the sorted `locks`, and removes those that it makes redundant.
fn add_lock(locks: &mut Vec<FileLock>, lock: FileLock) -> Result<()> {
    if !lock.is_covered_by(&*locks) {
        locks.retain(|other| !other.is_covered_by([&lock]));
        locks.insert(locks.partition_point(|other| *other < lock), lock);
    }
    if locks.len() > MAX_GRANTED_LOCK_COUNT { Err(Errno::NoLocks.into()) } else { Ok(()) }
}

pub(crate) fn change_locks(
    applier: &mut Applier,
    session: SessionId,
    inode: InodeId,
    change: LockChange,
) -> Result<LockGrant> {
    applier.state.get_session(session)?;
    let absent_row = || SessionLocks {
        grant: LockGrant { index: applier.index, ..LockGrant::default() },
        claims: Vec::new(),
    };
    let mut row =
        applier.state.locks.grants.get(&(inode, session)).cloned().unwrap_or_else(absent_row);
    let mut result = Ok(());
    match change {
        LockChange::Grant { lock, can_widen, barrier_index } => {
            row.grant.inode_version = applier.get_reader().get_inode(inode)?.inode.version;
            let is_free =
                |lock| applier.state.locks.find_lock_conflict(session, inode, lock).is_none();
            let whole_file = FileLock::for_range(lock.mode, 0, u64::MAX);
            let should_widen = can_widen
                && lock.class == LockClass::Range
                && row.grant.locks.iter().any(|granted| granted.class == LockClass::Range)
                && is_free(whole_file)
                && applier.state.locks.list_expired_conflicts(inode, whole_file).is_empty();
            let former_holders = applier.state.list_former_holders(session, inode, lock);
            let is_stopped = |(_, index): &_| barrier_index.is_none_or(|end| *index <= end);
            if !is_free(lock) || !former_holders.iter().all(is_stopped) {
                return Err(Errno::WouldBlock.into());
            }
            add_lock(&mut row.grant.locks, if should_widen { whole_file } else { lock })?;
            row.grant.index = applier.index;
            let clients = former_holders.into_iter().map(|(client, _)| client);
            expired_locks::remove_expired_conflicts(applier, inode, lock, clients);
        }
        // The reply to an earlier attempt was lost.
        LockChange::Reclaim if !row.grant.locks.is_empty() => return Ok(row.grant),
        LockChange::Reclaim => {
            row = expired_locks::take_expired_locks(applier, session, inode)?;
            row.grant.index = applier.index;
        }
        LockChange::Return { index, .. } if index != row.grant.index => return Ok(row.grant),
        LockChange::Return { kept, .. } => {
            row.grant = LockGrant { index: applier.index, locks: kept, ..row.grant };
        }
        LockChange::Claim { start, end } => {
            let claim = FileLock::for_range(LockMode::Exclusive, start, end);
            add_lock(&mut row.claims, claim)?;
            for client in applier.state.locks.list_expired_conflicts(inode, claim) {
                expired_locks::forget_expired_locks(applier, inode, client);
            }
            if applier.state.locks.find_other_claim(session, inode, claim).is_some() {
                result = Err(Errno::Io.into());
            }
        }
    }
    let grant = row.grant.clone();
    applier.state.locks.write_lock_row(applier.store, inode, session, row);
    applier.state.locks.remove_ended_claims(applier.store, inode);
    result.map(|()| grant)
}

/// Stops when the entry is full. With `should_keep`, the session's client can reclaim the locks.
pub(crate) fn release_session_locks(applier: &mut Applier, session: SessionId, should_keep: bool) {
    let is_granted = |(_, holder): &(InodeId, SessionId), row: &SessionLocks| {
        *holder == session && !row.grant.locks.is_empty()
    };
    for key in applier.state.locks.grants.find_keys(is_granted) {
        if applier.is_entry_full() {
            break;
        }
        let row = applier.state.locks.grants[&key].clone();
        let claims = row.claims.clone();
        applier.state.locks.write_lock_row(
            applier.store,
            key.0,
            session,
            SessionLocks { claims, ..SessionLocks::default() },
        );
        applier.state.locks.remove_ended_claims(applier.store, key.0);
        if should_keep {
            expired_locks::keep_expired_locks(applier, session, key.0, row);
        }
    }
    expired_locks::limit_expired_locks(applier);
}
