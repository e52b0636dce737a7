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

#[cfg(test)]
mod tests {
    use LockMode::{Exclusive, Shared, Unlocked};

    use super::*;

    fn apply_requests(requests: &[(LockMode, u64, u64)]) -> Vec<(LockMode, u64, u64)> {
        let mut locks = Vec::new();
        for &(mode, start, end) in requests {
            let lock = FileLock::for_range(mode, start, end);
            replace_range(&mut locks, HeldLock { lock, handle: FileHandle(1), is_flushed: false });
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
