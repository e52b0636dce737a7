//! Gates that pause the requests and notifications of a mount for a restart.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};

pub type Permit = OwnedRwLockReadGuard<()>;

/// In the order in which they close. Work that has passed one gate can depend on later ones.
#[derive(Clone, Copy)]
pub enum Gate {
    NameInvalidations,
    Helpers,
    Calls,
    PageInvalidations,
    /// Requests that lock a page or release a lock, and the replies to repeatable requests.
    Transfers,
}

/// For each gate, its lock and the number of tasks that wait for a permit.
#[derive(Default)]
pub struct Admission([(Arc<RwLock<()>>, AtomicUsize); 5]);

impl Admission {
    pub fn try_acquire_permit(&self, gate: Gate) -> Option<Permit> {
        self.0[gate as usize].0.clone().try_read_owned().ok()
    }

    /// Must be polled to its end.
    pub async fn acquire_permit(&self, gate: Gate) -> Permit {
        if let Some(permit) = self.try_acquire_permit(gate) {
            return permit;
        }
        let (lock, waiter_count) = &self.0[gate as usize];
        waiter_count.fetch_add(1, SeqCst);
        let permit = lock.clone().read_owned().await;
        waiter_count.fetch_sub(1, SeqCst);
        permit
    }

    /// For a handler that changes state without a task. Blocks its thread during a pause.
    pub fn run_admitted<T>(&self, handler: impl FnOnce() -> T) -> T {
        let _permit = futures::executor::block_on(self.acquire_permit(Gate::Transfers));
        handler()
    }

    pub fn has_waiters(&self, gate: Gate) -> bool {
        self.0[gate as usize].1.load(SeqCst) > 0
    }

    /// Gives out no permit from the first poll on, and completes when all are returned.
    pub async fn close_gate(&self, gate: Gate) -> OwnedRwLockWriteGuard<()> {
        self.0[gate as usize].0.clone().write_owned().await
    }
}
