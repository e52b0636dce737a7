//! The memory budget that a client's imports and captures share.
//!
//! They learn their size as they run, so they could all wait for each other. One at a time therefore
//! takes the *large slot*, which fits any permitted size and so always lets one finish.

use std::pin::pin;
use std::sync::Arc;

use futures::future::{Either, select};
use stripefold_protocol::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The sizes in bytes.
#[derive(Clone, Copy)]
struct MemoryLimits {
    /// A charge up to this never waits.
    free_charge: usize,
    shared_pool: usize,
    large_slot: usize,
}

/// For the 256 commands of a mount, this totals 4 GiB.
const LIMITS: MemoryLimits =
    MemoryLimits { free_charge: 1 << 20, shared_pool: 512 << 20, large_slot: 3328 << 20 };

#[derive(Clone)]
pub(super) struct ImageMemory {
    limits: MemoryLimits,
    shared_pool: Arc<Semaphore>,
    large_slot: Arc<Semaphore>,
}

pub(super) struct MemoryCharge {
    budget: ImageMemory,
    shared_bytes: Option<OwnedSemaphorePermit>,
    large_slot: Option<OwnedSemaphorePermit>,
}

impl Default for ImageMemory {
    fn default() -> Self {
        Self::new(LIMITS)
    }
}

impl ImageMemory {
    fn new(limits: MemoryLimits) -> Self {
        let [shared_pool, large_slot] = [limits.shared_pool, 1].map(Semaphore::new).map(Arc::new);
        Self { limits, shared_pool, large_slot }
    }

    pub fn create_charge(&self) -> MemoryCharge {
        MemoryCharge { budget: self.clone(), shared_bytes: None, large_slot: None }
    }
}

impl MemoryCharge {
    /// Waits until the charge covers `byte_count`. It never shrinks.
    pub async fn raise_charge(&mut self, byte_count: usize) -> Result<()> {
        let ImageMemory { limits, shared_pool, large_slot } = &self.budget;
        if byte_count > limits.large_slot {
            return Err(Error::Invalid(format!(
                "the tree needs more than the limit of {} bytes of the mount's memory",
                limits.large_slot
            )));
        }
        let held_bytes = self.shared_bytes.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let missing_bytes = byte_count.saturating_sub(limits.free_charge + held_bytes);
        if missing_bytes == 0 || self.large_slot.is_some() {
            return Ok(());
        }
        let take_shared_bytes = async {
            // Such a waiter would block the pool's queue.
            if held_bytes + missing_bytes > limits.shared_pool {
                std::future::pending::<()>().await;
            }
            shared_pool.clone().acquire_many_owned(missing_bytes as u32).await
        };
        match select(pin!(take_shared_bytes), pin!(large_slot.clone().acquire_owned())).await {
            Either::Left((permit, _)) => {
                let mut permit = permit.expect("the semaphore is never closed");
                self.shared_bytes.take().into_iter().for_each(|held| permit.merge(held));
                self.shared_bytes = Some(permit);
            }
            Either::Right((slot, _)) => (self.large_slot, self.shared_bytes) = (slot.ok(), None),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn charges_wait_for_the_budget_without_a_deadlock() {
        let budget =
            ImageMemory::new(MemoryLimits { free_charge: 1, shared_pool: 10, large_slot: 100 });
        let [mut first, mut second, mut small] = [(); 3].map(|()| budget.create_charge());
        for charge in [&mut first, &mut second] {
            assert_eq!(charge.raise_charge(6).now_or_never(), Some(Ok(())));
        }
        assert_eq!(first.raise_charge(100).now_or_never(), Some(Ok(())));
        let mut growth = pin!(second.raise_charge(12));
        assert_eq!(growth.as_mut().now_or_never(), None);
        assert_eq!(small.raise_charge(6).now_or_never(), Some(Ok(())));
        assert_eq!(small.raise_charge(7).now_or_never(), None);
        assert_eq!(budget.create_charge().raise_charge(1).now_or_never(), Some(Ok(())));
        assert!(matches!(small.raise_charge(101).now_or_never(), Some(Err(Error::Invalid(_)))));
        drop(first);
        assert_eq!(growth.now_or_never(), Some(Ok(())));
    }
}
