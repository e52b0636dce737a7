//! Decides whether a fault permits an error (promise 4).

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_protocol::{Errno, Error};
use stripefold_sim_platform::World;

/// The time after an outage in which elections finish and connections and sessions reopen.
const RECOVERY_TIME: Duration = Duration::from_secs(5);

/// True for an error that says that no answer was available. Any other error is an answer.
pub(crate) fn is_unavailability(error: &Error) -> bool {
    matches!(error.to_errno(), Errno::Io | Errno::NoSpace | Errno::NoLocks)
}

/// The periods in which a client, or the cluster, is beyond the limits of promise 4.
#[derive(Clone, Default)]
pub(crate) struct Outages(Arc<Mutex<OutageState>>);

#[derive(Default)]
struct OutageState {
    active_count: usize,
    recovery_end: Duration,
}

/// An outage that lasts until this is dropped.
pub(crate) struct Outage(Outages, World);

impl Outages {
    pub fn begin_outage(&self, world: &World) -> Outage {
        self.0.lock().active_count += 1;
        Outage(self.clone(), world.clone())
    }

    pub fn has_outage_since(&self, start: Duration) -> bool {
        let state = self.0.lock();
        state.active_count > 0 || start < state.recovery_end
    }
}

impl Drop for Outage {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.active_count -= 1;
        state.recovery_end = self.1.now() + RECOVERY_TIME;
    }
}
