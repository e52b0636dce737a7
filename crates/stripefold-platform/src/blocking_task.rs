//! A task that blocks on the disk in each poll, such as a log writer.
//!
//! It has its own thread. But waking that thread takes 50 us, so while no message arrives
//! during its polls, the reactor's thread runs it instead. Its own thread then watches those polls,
//! and gives the reactor to another thread if the disk stalls. See journal/commit-latency.md.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::executor::{Executor, Task, poll_blocking_task};

/// A stalled disk delays the process's messages by at most two of these.
const WATCH_INTERVAL: Duration = Duration::from_millis(4);
/// A longer poll would gain little, and delay a message for too long.
const MAX_POLL_DURATION: Duration = Duration::from_millis(1);
/// A poll that delays nothing earns one credit, so two of three must be such polls.
const CREDIT_PENALTY: u32 = 2;
const MIN_CREDIT: u32 = 8;
const MAX_CREDIT: u32 = 16;

/// Decides whether the task may run on the reactor's thread.
#[derive(Default)]
pub(crate) struct InlinePolicy(Mutex<PollHistory>);

#[derive(Default)]
struct PollHistory {
    credit: u32,
    last_end: Option<Instant>,
    /// The task's own thread wakes within `WATCH_INTERVAL`.
    is_watched: bool,
    is_polled_inline: bool,
    inline_poll_count: u64,
}

impl InlinePolicy {
    pub fn allows_inline_poll(&self) -> bool {
        self.0.lock().allows_inline_poll()
    }

    /// After `true`, the caller polls the task and calls [`Self::record_poll`].
    pub fn start_inline_poll(&self) -> bool {
        let mut history = self.0.lock();
        let is_allowed = history.allows_inline_poll();
        history.is_polled_inline |= is_allowed;
        history.inline_poll_count += u64::from(is_allowed);
        is_allowed
    }

    pub fn record_poll(&self, start: Instant, end: Instant, is_inline: bool, has_overlap: bool) {
        let mut history = self.0.lock();
        history.is_polled_inline &= !is_inline;
        // Watching sparse polls would cost a wake-up each.
        let is_sparse =
            history.last_end.replace(end).is_none_or(|last| end > last + WATCH_INTERVAL);
        history.credit = match is_sparse || has_overlap || end - start > MAX_POLL_DURATION {
            _ if end - start > WATCH_INTERVAL => 0,
            true => history.credit.saturating_sub(CREDIT_PENALTY),
            false => MAX_CREDIT.min(history.credit + 1),
        };
    }

    /// Runs on the task's own thread until the task has ended.
    pub fn serve_queue(&self, executor: &Arc<Executor>, queue: Receiver<Task>) {
        let mut is_active = false;
        loop {
            let mut history = self.0.lock();
            history.is_watched =
                history.is_polled_inline || is_active && history.credit >= MIN_CREDIT;
            let (is_watched, previous_count) = (history.is_watched, history.inline_poll_count);
            drop(history);
            match queue.recv_timeout(if is_watched { WATCH_INTERVAL } else { Duration::MAX }) {
                Ok(task) => {
                    self.0.lock().is_watched = false;
                    executor.handle.block_on(async { poll_blocking_task(task, false) });
                    is_active = true;
                }
                Err(RecvTimeoutError::Timeout) => {
                    let history = self.0.lock();
                    is_active = history.inline_poll_count > previous_count;
                    if history.is_polled_inline && !is_active {
                        executor.wake_worker();
                    }
                }
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }
}

impl PollHistory {
    fn allows_inline_poll(&self) -> bool {
        self.is_watched && self.credit >= MIN_CREDIT && !self.is_polled_inline
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::executor::block_on;
    use tokio::sync::Notify;

    use super::*;
    use crate::Runtime;
    use crate::executor::{IS_REACTOR_BLOCKED, hand_off_task};
    use crate::polling::PollingPolicy;
    use crate::system::SystemScheduler;

    const SHORT_DURATION: Duration = Duration::from_micros(200);

    /// Records 100 polls, and counts those after which the next may run inline.
    fn count_inline_polls(interval_ms: u32, duration: Duration, overlap_period: u32) -> usize {
        let (policy, origin) = (InlinePolicy::default(), Instant::now());
        policy.0.lock().is_watched = true;
        let record_poll = |index: &u32| {
            let start = origin + Duration::from_millis((index * interval_ms).into());
            policy.record_poll(
                start,
                start + duration,
                false,
                index.is_multiple_of(overlap_period),
            );
            policy.allows_inline_poll()
        };
        (1..=100).filter(record_poll).count()
    }

    #[test]
    fn inline_polls_need_frequent_short_polls_that_delay_no_message() {
        assert_eq!(count_inline_polls(2, SHORT_DURATION, 50), 92);
        assert_eq!(count_inline_polls(2, SHORT_DURATION, 3), 0);
        assert_eq!(count_inline_polls(5, SHORT_DURATION, 50), 0);
        assert_eq!(count_inline_polls(2, 2 * MAX_POLL_DURATION, 50), 0);
    }

    #[test]
    fn timers_expire_while_a_poll_blocks_the_reactor() {
        let tokio =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let tokio = tokio.unwrap();
        let polling = PollingPolicy::new(tokio.handle(), Duration::ZERO);
        let executor = Executor::new(tokio.handle().clone(), Default::default(), polling);
        let runtime = Runtime::new(Arc::new(SystemScheduler(executor.clone())));
        let (policy, wakeup) = (Arc::<InlinePolicy>::default(), Arc::<Notify>::default());
        let (result_sender, results) = mpsc::channel();
        let (task_runtime, task_wakeup) = (runtime.clone(), wakeup.clone());
        let blocking_task = async move {
            while !IS_REACTOR_BLOCKED.get() {
                task_wakeup.notified().await;
            }
            // This returns only after another worker has taken over the reactor.
            block_on(task_runtime.sleep(Duration::from_millis(1)));
            task_wakeup.notify_one();
            task_runtime.wait_for_next_batch(task_wakeup.notified()).await;
            result_sender.send(IS_REACTOR_BLOCKED.get()).unwrap();
        };
        let (sender, queue) = mpsc::channel();
        let task =
            executor.create_task(Box::pin(blocking_task), Some(sender), Some(policy.clone()));
        hand_off_task(task);
        let (task_runtime, task_policy) = (runtime.clone(), policy.clone());
        let _waker = runtime.spawn_scoped(async move {
            loop {
                task_runtime.sleep(Duration::from_millis(1)).await;
                // On a loaded machine, the polls would be too sparse to earn it.
                let mut history = task_policy.0.lock();
                (history.credit, history.last_end) = (MAX_CREDIT, Some(Instant::now()));
                drop(history);
                wakeup.notify_one();
            }
        });
        std::thread::spawn(move || policy.serve_queue(&executor, queue));
        assert_eq!(results.recv_timeout(Duration::from_secs(60)), Ok(false));
    }
}
