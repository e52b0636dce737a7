//! A limit that no single user can exhaust.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// A user holds at most this many permits for each free one, and so 7/8 of those that the others leave.
const MAX_HELD_RATIO: usize = 7;

struct PermitCounts {
    free_count: usize,
    /// By uid.
    held_counts: FxHashMap<u32, usize>,
}

pub struct UserShares(Arc<Mutex<PermitCounts>>);

/// Is returned when it is dropped.
pub struct UserPermit(Arc<Mutex<PermitCounts>>, u32);

impl UserShares {
    pub fn new(permit_count: usize) -> Self {
        let counts = PermitCounts { free_count: permit_count, held_counts: FxHashMap::default() };
        Self(Arc::new(counts.into()))
    }

    pub fn try_acquire_permit(&self, uid: u32) -> Option<UserPermit> {
        let PermitCounts { free_count, held_counts } = &mut *self.0.lock();
        (held_counts.get(&uid).copied().unwrap_or(0) < MAX_HELD_RATIO * *free_count).then(|| {
            *free_count -= 1;
            *held_counts.entry(uid).or_default() += 1;
            UserPermit(self.0.clone(), uid)
        })
    }
}

impl Drop for UserPermit {
    fn drop(&mut self) {
        let PermitCounts { free_count, held_counts } = &mut *self.0.lock();
        *free_count += 1;
        if let Some(count @ 2..) = held_counts.remove(&self.1) {
            held_counts.insert(self.1, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_user_leaves_an_eighth_of_the_free_permits() {
        let shares = UserShares::new(512);
        let take_all = |uid| Vec::from_iter(std::iter::from_fn(|| shares.try_acquire_permit(uid)));
        for _ in 0..2 {
            assert_eq!([1, 2, 3, 4, 5].map(take_all).each_ref().map(Vec::len), [448, 56, 7, 1, 0]);
        }
    }
}
