//! What the order of a thread's requests proves about its system call.

use crate::{Coherence, SystemCall, ThreadId};

impl Coherence {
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
