//! The memory budget that a client's imports, captures and diffs share.
//!
//! They learn their size as they run, so they could all wait for each other. One at a time therefore
//! takes the *large slot*, which fits any permitted size and so always lets one finish. Its holder can
//! still wait for input that depends on a waiter, so each wait has a timeout.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use stripefold_platform::Runtime;
use stripefold_protocol::{Error, Result};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use super::Files;

const MEMORY_WAIT_TIMEOUT: Duration = Duration::from_secs(300);

/// The sizes in bytes.
#[derive(Clone, Copy)]
struct MemoryLimits {
    /// A charge up to this never waits.
    free_charge: usize,
    shared_pool: usize,
    large_slot: usize,
    /// For data that is being stored, which returns its memory without any further input.
    write_pool: usize,
}

/// For the 256 commands of a mount, this totals 4 GiB.
const LIMITS: MemoryLimits = MemoryLimits {
    free_charge: 1 << 20,
    shared_pool: 384 << 20,
    large_slot: 3328 << 20,
    write_pool: 128 << 20,
};

#[derive(Clone)]
pub(super) struct ImageMemory {
    limits: MemoryLimits,
    shared_pool: Arc<Semaphore>,
    large_slot: Arc<Semaphore>,
    write_pool: Arc<Semaphore>,
}

struct MemoryCharge {
    budget: ImageMemory,
    shared_bytes: Option<OwnedSemaphorePermit>,
    large_slot: Option<OwnedSemaphorePermit>,
}

/// A share of the budget, which is returned when it is dropped.
pub struct MemoryReservation {
    runtime: Runtime,
    charge: Mutex<MemoryCharge>,
}

impl MemoryReservation {
    /// Waits until the reservation covers `byte_count` in all. It never shrinks.
    pub async fn raise_to(&self, byte_count: usize) -> Result<()> {
        let timeout = async { self.runtime.sleep(MEMORY_WAIT_TIMEOUT).await };
        self.charge.lock().await.raise_charge(byte_count, timeout).await
    }
}

impl Files {
    pub fn create_memory_reservation(&self) -> MemoryReservation {
        let charge = self.0.image_memory.create_charge().into();
        MemoryReservation { runtime: self.0.runtime.clone(), charge }
    }
}

impl Default for ImageMemory {
    fn default() -> Self {
        Self::new(LIMITS)
    }
}

impl ImageMemory {
    fn new(limits: MemoryLimits) -> Self {
        let [shared_pool, large_slot, write_pool] =
            [limits.shared_pool, 1, limits.write_pool].map(Semaphore::new).map(Arc::new);
        Self { limits, shared_pool, large_slot, write_pool }
    }

    pub async fn reserve_write_memory(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let permit_count = byte_count.min(self.limits.write_pool) as u32;
        let permit = self.write_pool.clone().acquire_many_owned(permit_count).await;
        permit.expect("the semaphore is never closed")
    }

    fn create_charge(&self) -> MemoryCharge {
        MemoryCharge { budget: self.clone(), shared_bytes: None, large_slot: None }
    }
}

impl MemoryCharge {
    /// Waits until the charge covers `byte_count`, or fails once `timeout` completes. It never shrinks.
    async fn raise_charge(
        &mut self,
        byte_count: usize,
        timeout: impl Future<Output = ()>,
    ) -> Result<()> {
        match select(pin!(self.wait_for_memory(byte_count)), pin!(timeout)).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => Err(Error::Invalid(format!(
                "timed out after {MEMORY_WAIT_TIMEOUT:?} waiting for {byte_count} bytes of the \
                 mount's memory, which other imports, clones or snapshots hold"
            ))),
        }
    }

    async fn wait_for_memory(&mut self, byte_count: usize) -> Result<()> {
        let ImageMemory { limits, shared_pool, large_slot, .. } = &self.budget;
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

    const TEST_LIMITS: MemoryLimits =
        MemoryLimits { free_charge: 1, shared_pool: 10, large_slot: 100, write_pool: 4 };

    #[test]
    fn idle_holder_causes_a_timeout_and_blocks_no_write() {
        let budget = ImageMemory::new(TEST_LIMITS);
        let [mut holder, mut waiter] = [(); 2].map(|()| budget.create_charge());
        assert_eq!(holder.raise_charge(100, async {}).now_or_never(), Some(Ok(())));
        let error = waiter.raise_charge(12, async {}).now_or_never().unwrap().unwrap_err();
        assert!(error.to_string().contains("waiting for 12 bytes"), "{error}");
        let write = budget.reserve_write_memory(5).now_or_never().unwrap();
        assert!(budget.reserve_write_memory(1).now_or_never().is_none());
        drop(write);
        assert!(budget.reserve_write_memory(4).now_or_never().is_some());
    }

    #[test]
    fn charges_wait_for_the_budget_without_a_deadlock() {
        let budget = ImageMemory::new(TEST_LIMITS);
        let [mut first, mut second, mut small] = [(); 3].map(|()| budget.create_charge());
        for charge in [&mut first, &mut second] {
            assert_eq!(charge.wait_for_memory(6).now_or_never(), Some(Ok(())));
        }
        assert_eq!(first.wait_for_memory(100).now_or_never(), Some(Ok(())));
        let mut growth = pin!(second.wait_for_memory(12));
        assert_eq!(growth.as_mut().now_or_never(), None);
        assert_eq!(small.wait_for_memory(6).now_or_never(), Some(Ok(())));
        assert_eq!(small.wait_for_memory(7).now_or_never(), None);
        assert_eq!(budget.create_charge().wait_for_memory(1).now_or_never(), Some(Ok(())));
        assert!(matches!(small.wait_for_memory(101).now_or_never(), Some(Err(Error::Invalid(_)))));
        drop(first);
        assert_eq!(growth.now_or_never(), Some(Ok(())));
    }
}
