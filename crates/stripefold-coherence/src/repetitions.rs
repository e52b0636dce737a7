//! Calls that get `ESTALE`, after which the kernel releases their locks and repeats them, but only once.

use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error};

use crate::changes::UNCACHED_DURATION;
use crate::directory::Repetition;
use crate::state::State;
use crate::{Coherence, KernelId, SystemCall, ThreadId};

/// A repetition can queue for the directory lock for long. It can also end without a request.
const MAX_REPETITION_DURATION: Tunable = Tunable::from_secs(30);

impl Coherence {
    /// False if the call of `thread` can have used its one repetition.
    pub fn can_repeat_call(&self, thread: ThreadId) -> bool {
        self.is_first_attempt(thread, self.0.threads.read_system_call(thread))
    }

    pub(crate) fn is_first_attempt(&self, thread: ThreadId, call: Option<SystemCall>) -> bool {
        !self.is_repeating(thread, call) && !self.0.state.lock().has_unconfirmed_move(thread)
    }

    pub(crate) fn is_repeating(&self, thread: ThreadId, call: Option<SystemCall>) -> bool {
        self.0.state.lock().threads.get(&thread).is_none_or(|thread| thread.is_repeating(call))
    }

    /// Call it before any request of `thread` is answered with `ESTALE`.
    pub fn record_repetition(&self, thread: ThreadId) {
        let system_call = self.0.threads.read_system_call(thread);
        if let Some(thread) = self.0.state.lock().threads.get_mut(&thread) {
            thread.repeated_call = Some(system_call);
        }
    }

    /// Returns the error for the `call` of `thread`, which can hold the locks of `directories`.
    pub(crate) fn release_locks(
        &self,
        thread: ThreadId,
        call: Option<SystemCall>,
        mut directories: Vec<KernelId>,
    ) -> Error {
        metrics::counter!("stripefold_fuse_repeated_changes_total").increment(1);
        self.update_state(|state| {
            // The other directory of a rename is unknown. Hazards arise where some mount makes changes.
            if call == Some(SystemCall::Rename) {
                directories
                    .extend(state.threads.get(&thread).and_then(|thread| thread.last_lookup));
                let changed = state.directories.iter().filter(|(_, directory)| {
                    directory.change_count > 0
                        || directory.change_end.max(directory.revocation)
                            > state.previous_period_start
                });
                directories.extend(changed.map(|(id, _)| *id));
            }
            directories.into_iter().for_each(|id| state.stop_caching_names(thread, id));
        });
        Errno::Stale.into()
    }
}

impl State {
    /// The repeated call cannot release its locks again, so it would wait for a new hazard in `id`.
    fn stop_caching_names(&mut self, thread: ThreadId, id: KernelId) {
        self.revoke_directory(id);
        let (now, start) = (self.kernel.read_clock(), self.create_sequence());
        let directory = self.ensure_directory(id);
        directory.uncached_until = now + UNCACHED_DURATION.get_value();
        let repetition = Repetition { start, deadline: now + MAX_REPETITION_DURATION.get_value() };
        directory.repeating_threads.insert(thread, repetition);
    }
}
