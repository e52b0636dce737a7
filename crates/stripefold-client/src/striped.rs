//! A value that is split over several locks.

use parking_lot::{Mutex, MutexGuard};

pub(crate) const LOCK_COUNT: usize = 32;

/// Aligned to a cache line, so that neighbouring locks do not contend.
#[derive(Default)]
#[repr(align(64))]
struct Part<T>(Mutex<T>);

#[derive(Default)]
pub(crate) struct Striped<T>([Part<T>; LOCK_COUNT]);

impl<T> Striped<T> {
    pub fn new(mut create_part: impl FnMut() -> T) -> Self {
        Self(std::array::from_fn(|_| Part(Mutex::new(create_part()))))
    }

    /// Consecutive keys use different locks.
    pub fn lock(&self, key: u64) -> MutexGuard<'_, T> {
        self.0[key as usize % LOCK_COUNT].0.lock()
    }

    pub fn lock_each(&self) -> impl Iterator<Item = MutexGuard<'_, T>> {
        self.0.iter().map(|part| part.0.lock())
    }
}
