//! What the order of a thread's requests proves about its system call.

use crate::directory::Sequence;
use crate::{Coherence, KernelId, Request, SystemCall, ThreadId};

/// A GETATTR of a directory whose attributes the kernel does not cache, and the LOOKUPs that have
/// directly followed it. Each system call checks the directory's mode before it looks up a name, so
/// all of them belong to one call.
pub struct PermissionCheck {
    directory: KernelId,
    arrival: Sequence,
    last_arrival: Sequence,
}

impl PermissionCheck {
    /// True if `request` addresses the same directory, and its thread has sent nothing in between.
    pub fn is_followed_by(&self, request: &Request, directory: KernelId) -> bool {
        (self.directory, self.last_arrival) == (directory, request.previous_arrival)
    }
}

impl Coherence {
    /// `request` is a GETATTR of `id`. Returns `None` unless that is a directory without a lease.
    pub fn begin_permission_check(
        &self,
        request: &Request,
        id: KernelId,
    ) -> Option<PermissionCheck> {
        let arrival = request.arrival;
        (request.thread != 0 && self.0.client.is_directory_unleased(self.get_inode_id(id)))
            .then_some(PermissionCheck { directory: id, arrival, last_arrival: arrival })
    }

    /// Adds `request`, a LOOKUP in `id`, to `check`. Returns false if it can belong to a later call.
    pub fn extend_permission_check(
        &self,
        check: &mut PermissionCheck,
        request: &Request,
        id: KernelId,
    ) -> bool {
        let state = self.0.state.lock();
        // The record of a directory can be dropped one sweep period after its last grant.
        let last_grant = state.directories.get(&id).map_or(0, |record| record.attribute_grant);
        let is_same_call = check.is_followed_by(request, id)
            && check.arrival > last_grant.max(state.previous_period_start);
        if is_same_call {
            check.last_arrival = request.arrival;
        }
        is_same_call
    }

    /// False if the call of `thread` can have used its one repetition after `ESTALE`.
    pub fn can_repeat_call(&self, thread: ThreadId) -> bool {
        self.is_first_attempt(thread, self.0.threads.read_system_call(thread))
    }

    pub(crate) fn is_first_attempt(&self, thread: ThreadId, call: Option<SystemCall>) -> bool {
        let mut state = self.0.state.lock();
        state.threads.get(&thread).is_some_and(|thread| !thread.is_repeating(call))
            && !state.has_unconfirmed_move(thread)
    }
}
