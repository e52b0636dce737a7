//! The locks that the owners on this client hold on one inode.

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{FileLock, LockMode};

use crate::FileHandle;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct HeldLock {
    pub lock: FileLock,
    /// The handle through which it was taken.
    pub handle: FileHandle,
    /// A descriptor of the handle has been closed since, so its release can be on the way.
    pub is_flushed: bool,
}

pub(super) fn has_same_owner(first: &FileLock, second: &FileLock) -> bool {
    (first.class, first.owner) == (second.class, second.owner)
}

/// True if one owner's lock excludes the other's.
pub(super) fn are_conflicting(first: &FileLock, second: &FileLock) -> bool {
    first.conflicts_with(second) && !has_same_owner(first, second)
}

/// Replaces the owner's locks in the range of `request`, and merges adjacent locks of its mode and
/// handle.
pub(super) fn replace_range(locks: &mut Vec<HeldLock>, mut request: HeldLock) {
    let FileLock { start, end, mode, .. } = request.lock;
    let mut remainders = Vec::new();
    locks.retain(|&held| {
        let lock = held.lock;
        let is_touching =
            lock.start <= end.saturating_add(1) && start <= lock.end.saturating_add(1);
        if !is_touching || !has_same_owner(&lock, &request.lock) {
            return true;
        }
        if lock.mode == mode && held.handle == request.handle {
            request.lock.start = request.lock.start.min(lock.start);
            request.lock.end = request.lock.end.max(lock.end);
            return false;
        }
        if lock.start < start {
            remainders.push(HeldLock { lock: FileLock { end: start - 1, ..lock }, ..held });
        }
        if lock.end > end {
            remainders.push(HeldLock { lock: FileLock { start: end + 1, ..lock }, ..held });
        }
        false
    });
    locks.append(&mut remainders);
    locks.extend((mode != LockMode::Unlocked).then_some(request));
}

/// Returns the range of the granted `request` to the owner's `previous_locks`. One that the request has made
/// shared stays so, because another owner can have locked it since.
pub(super) fn undo_request(
    locks: &mut Vec<HeldLock>,
    request: FileLock,
    previous_locks: &[(FileHandle, FileLock)],
) {
    // Another thread of the owner can have unlocked the range, or closed the file.
    let is_granted = |held: &&HeldLock| {
        let lock = &held.lock;
        has_same_owner(lock, &request)
            && lock.mode == request.mode
            && lock.start <= request.start
            && request.end <= lock.end
    };
    let Some(&granted) = locks.iter().find(is_granted) else { return };
    replace_range(locks, HeldLock { lock: request.with_mode(LockMode::Unlocked), ..granted });
    for &(handle, previous) in previous_locks {
        let mode = if request.mode == LockMode::Shared { request.mode } else { previous.mode };
        let (start, end) = (previous.start.max(request.start), previous.end.min(request.end));
        replace_range(
            locks,
            HeldLock { lock: FileLock { mode, start, end, ..previous }, handle, ..granted },
        );
    }
}

#[cfg(test)]
mod tests {
    use LockMode::{Exclusive, Shared, Unlocked};

    use super::*;

    fn apply_requests(requests: &[(LockMode, u64, u64)]) -> Vec<(LockMode, u64, u64)> {
        let mut locks = Vec::new();
        requests.iter().for_each(|request| _ = apply_request(&mut locks, *request));
        describe_locks(locks)
    }

    fn apply_request(
        locks: &mut Vec<HeldLock>,
        (mode, start, end): (LockMode, u64, u64),
    ) -> FileLock {
        let lock = FileLock::for_range(mode, start, end);
        replace_range(locks, HeldLock { lock, handle: FileHandle(1), is_flushed: false });
        lock
    }

    fn describe_locks(mut locks: Vec<HeldLock>) -> Vec<(LockMode, u64, u64)> {
        locks.sort_by_key(|held| held.lock.start);
        locks.iter().map(|held| (held.lock.mode, held.lock.start, held.lock.end)).collect()
    }

    #[test]
    fn undone_request_keeps_the_previous_locks_but_upgrades_none() {
        let undo_last_request = |mode| {
            let mut locks = Vec::new();
            let previous = [(Shared, 0, 9), (Exclusive, 20, 29)]
                .map(|request| (FileHandle(1), apply_request(&mut locks, request)));
            let request = apply_request(&mut locks, (mode, 5, 24));
            undo_request(&mut locks, request, &previous);
            describe_locks(locks)
        };
        assert_eq!(undo_last_request(Exclusive), [(Shared, 0, 9), (Exclusive, 20, 29)]);
        assert_eq!(
            undo_last_request(Shared),
            [(Shared, 0, 9), (Shared, 20, 24), (Exclusive, 25, 29)]
        );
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
