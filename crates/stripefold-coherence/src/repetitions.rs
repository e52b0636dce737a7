//! Calls that get `ESTALE`, after which the kernel releases their locks and repeats them, but only once.

use stripefold_protocol::{Errno, Error};

use crate::state::State;
use crate::{Coherence, SystemCall, ThreadId};

impl Coherence {
    /// False if the call of `thread` can have used its one repetition.
    pub(crate) fn is_first_attempt(&self, thread: ThreadId, call: Option<SystemCall>) -> bool {
        let state = self.0.state.lock();
        // An unconfirmed move of a directory can have failed.
        (state.threads.get(&thread))
            .is_some_and(|thread| !thread.is_repeating(call) && thread.move_attempt.is_none())
    }

    /// Call it before any request of `thread` is answered with `ESTALE`.
    pub fn record_repetition(&self, thread: ThreadId) {
        let system_call = self.0.threads.read_system_call(thread);
        let State { threads, period, .. } = &mut *self.0.state.lock();
        if let Some(thread) = threads.get_mut(&thread) {
            (thread.repeated_call, thread.repetition_period) = (Some(system_call), *period);
            thread.lookups.take_if(|history| history.is_last_absent());
        }
    }
}

/// The error that makes a change release its directory locks.
pub fn request_repetition() -> Error {
    metrics::counter!("stripefold_fuse_repeated_changes_total").increment(1);
    Errno::Stale.into()
}
