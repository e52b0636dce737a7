//! Lets a helper thread repeat its system call for later callers, who then need no thread of their own.

use std::io;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

#[derive(Debug, Default)]
pub struct CallQueue {
    state: Mutex<State>,
    change: Condvar,
}

#[derive(Debug, Default)]
struct State {
    has_started: bool,
    /// No further request is accepted.
    is_closed: bool,
    has_ended: bool,
    request_count: u64,
    /// A call that has succeeded began after this many requests.
    served_count: u64,
}

impl CallQueue {
    /// Runs `call` after each request, until `duration` has passed or [`Self::close_queue`] is called.
    pub fn serve_requests(
        &self,
        duration: Duration,
        call: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        let (deadline, mut state) = (Instant::now() + duration, self.state.lock());
        state.has_started = true;
        let mut result = Ok(());
        while result.is_ok() && (!state.is_closed || state.served_count < state.request_count) {
            let count = state.request_count;
            if state.served_count < count {
                result = MutexGuard::unlocked(&mut state, &call);
                state.served_count = if result.is_ok() { count } else { state.served_count };
                self.change.notify_all();
            } else {
                self.change.wait_until(&mut state, deadline);
            }
            state.is_closed |= Instant::now() >= deadline;
        }
        (state.is_closed, state.has_ended) = (true, true);
        result
    }

    /// Returns the number of the request, unless no thread serves requests.
    pub fn add_request(&self) -> Option<u64> {
        let mut state = self.state.lock();
        (state.has_started && !state.is_closed).then(|| {
            state.request_count += 1;
            self.change.notify_all();
            state.request_count
        })
    }

    /// Blocks for up to `timeout`. Returns whether the request `number` has succeeded, once that is known.
    pub fn wait_for_result(&self, number: u64, timeout: Duration) -> Option<bool> {
        let is_pending = |state: &mut State| state.served_count < number && !state.has_ended;
        let mut state = self.state.lock();
        self.change.wait_while_for(&mut state, is_pending, timeout);
        (!is_pending(&mut state)).then_some(state.served_count >= number)
    }

    pub fn close_queue(&self) {
        self.state.lock().is_closed = true;
        self.change.notify_all();
    }
}
