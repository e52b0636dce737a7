//! `flock`, POSIX and open file description locks.

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{FileLock, LockClass, LockMode};
use stripefold_protocol::{Errno, InodeId, Result, SessionId};

use super::{Applier, ShardState};

const MAX_LOCKS_PER_INODE: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldLock {
    session: SessionId,
    lock: FileLock,
}

impl HeldLock {
    fn has_same_owner(&self, other: &Self) -> bool {
        (self.session, self.lock.owner, self.lock.class)
            == (other.session, other.lock.owner, other.lock.class)
    }

    fn conflicts_with(&self, request: &Self) -> bool {
        let (held, requested) = (self.lock, request.lock);
        !self.has_same_owner(request)
            && held.class == requested.class
            && held.start <= requested.end
            && requested.start <= held.end
            && requested.mode != LockMode::Unlocked
            && (held.mode == LockMode::Exclusive || requested.mode == LockMode::Exclusive)
    }
}

/// Replaces the owner's locks in the range of `request`, and merges adjacent locks of its mode.
fn replace_range(locks: &[HeldLock], mut request: HeldLock) -> Vec<HeldLock> {
    let FileLock { start, end, mode, .. } = request.lock;
    let mut result = Vec::with_capacity(locks.len() + 2);
    for &held in locks {
        let lock = held.lock;
        let is_touching =
            lock.start <= end.saturating_add(1) && start <= lock.end.saturating_add(1);
        if !held.has_same_owner(&request) || !is_touching {
            result.push(held);
        } else if lock.mode == mode {
            request.lock.start = request.lock.start.min(lock.start);
            request.lock.end = request.lock.end.max(lock.end);
        } else {
            if lock.start < start {
                result.push(HeldLock { lock: FileLock { end: start - 1, ..lock }, ..held });
            }
            if lock.end > end {
                result.push(HeldLock { lock: FileLock { start: end + 1, ..lock }, ..held });
            }
        }
    }
    if mode != LockMode::Unlocked {
        result.push(request);
    }
    result
}

impl ShardState {
    pub fn find_lock_conflict(
        &self,
        session: SessionId,
        inode: InodeId,
        lock: FileLock,
    ) -> Option<FileLock> {
        let request = HeldLock { session, lock };
        let conflict =
            self.file_locks.get(&inode)?.iter().find(|held| held.conflicts_with(&request))?;
        // A process id has no meaning on another machine.
        let pid = if conflict.session == session { conflict.lock.pid } else { 0 };
        Some(FileLock { pid, ..conflict.lock })
    }
}

impl Applier<'_> {
    pub(super) fn set_lock(
        &mut self,
        session: SessionId,
        inode: InodeId,
        mut lock: FileLock,
    ) -> Result<()> {
        if lock.start > lock.end {
            return Err(Errno::InvalidArgument.into());
        }
        let record = self.get_reader().get_inode(inode)?;
        let has_conflict = self.state.find_lock_conflict(session, inode, lock).is_some();
        match (has_conflict, lock.class) {
            (true, LockClass::Range) => return Err(Errno::WouldBlock.into()),
            // As in Linux, a failed conversion drops the old lock, so two upgrades cannot deadlock.
            (true, LockClass::Flock) => lock.mode = LockMode::Unlocked,
            (false, _) => {}
        }
        let previous_locks = self.state.file_locks.get(&inode).map_or(&[][..], Vec::as_slice);
        let request = HeldLock { session, lock };
        let can_release = previous_locks.iter().any(|held| held.has_same_owner(&request));
        let locks = replace_range(previous_locks, request);
        if locks.len() > MAX_LOCKS_PER_INODE {
            return Err(Errno::NoLocks.into());
        }
        self.events.has_released_file_lock |= can_release;
        self.write_locks(inode, locks);
        self.effects.inodes.push(record.inode);
        if has_conflict { Err(Errno::WouldBlock.into()) } else { Ok(()) }
    }

    pub(super) fn release_session_locks(&mut self, session: SessionId) {
        let is_own = |held: &HeldLock| held.session == session;
        for inode in self.state.file_locks.find_keys(|_, locks| locks.iter().any(is_own)) {
            let locks = self.state.file_locks[&inode].iter().copied().filter(|held| !is_own(held));
            self.write_locks(inode, locks.collect());
        }
        self.events.has_released_file_lock = true;
    }

    fn write_locks(&mut self, inode: InodeId, locks: Vec<HeldLock>) {
        if locks.is_empty() {
            self.state.file_locks.remove(self.store, inode);
        } else {
            self.state.file_locks.insert(self.store, inode, locks);
        }
    }
}

#[cfg(test)]
mod tests {
    use LockMode::{Exclusive, Shared, Unlocked};

    use super::*;

    fn apply_requests(requests: &[(LockMode, u64, u64)]) -> Vec<(LockMode, u64, u64)> {
        let mut locks = Vec::new();
        for &(mode, start, end) in requests {
            let lock = FileLock { class: LockClass::Range, mode, owner: 1, pid: 1, start, end };
            locks = replace_range(&locks, HeldLock { session: SessionId(1), lock });
        }
        locks.sort_by_key(|held| held.lock.start);
        locks.iter().map(|held| (held.lock.mode, held.lock.start, held.lock.end)).collect()
    }

    #[test]
    fn ranges_split_and_merge() {
        assert_eq!(
            apply_requests(&[(Shared, 0, u64::MAX), (Exclusive, 10, 19), (Unlocked, 0, 4)]),
            [(Shared, 5, 9), (Exclusive, 10, 19), (Shared, 20, u64::MAX)]
        );
        assert_eq!(
            apply_requests(&[(Shared, 0, 9), (Shared, 20, 29), (Shared, 10, 19)]),
            [(Shared, 0, 29)]
        );
        assert_eq!(apply_requests(&[(Exclusive, 3, 7), (Unlocked, 0, u64::MAX)]), []);
    }
}
