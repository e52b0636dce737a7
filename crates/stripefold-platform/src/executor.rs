//! Decides which thread polls a task of a real process.
//!
//! Waking a thread costs more than most polls do. So a task whose polls are short runs on the thread
//! that woke it, once that thread holds no lock, and only long polls and backlogs go to other
//! threads. Tokio provides those threads and the sockets. See journal/threading.md.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::coop::has_budget_remaining;

use crate::blocking_task::InlinePolicy;
use crate::polling::PollingPolicy;
use crate::timers::Timers;

/// After this time a thread hands its remaining tasks to the others.
const MAX_INLINE_DURATION: Duration = Duration::from_micros(500);
/// A poll of this duration has computed or waited for the disk.
const LONG_POLL_DURATION: Duration = Duration::from_micros(500);
/// The number of polls after a long one that are expected to be long too.
const LONG_POLL_PENALTY: u32 = 16;
/// With `tolerates_long_polls`, a long poll adds its multiple of `LONG_POLL_DURATION` to the penalty,
/// and this much has no effect. That is 10 ms, a few time slices of another process.
const TOLERATED_PENALTY: u32 = 20;

#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadingOptions {
    /// Runs no task on the thread that woke it, so that a poll that blocks unexpectedly delays no
    /// log write or FUSE request. Off because it costs context switches and CPU time. Turn it on if
    /// reads of the metadata disk often stall. See journal/threading.md.
    pub always_hands_off: bool,
    /// How long a thread polls for a message of several serial commits, while the machine has idle cores.
    /// Zero disables that. See journal/commit-latency.md and journal/awaited-replies.md.
    pub busy_poll_duration: Duration,
    /// Hands a task off only once its long polls add up. For a process that serves short requests,
    /// where a single long poll means a preemption or a page fault. See journal/commit-path.md.
    pub tolerates_long_polls: bool,
}

impl ThreadingOptions {
    fn update_penalty(&self, penalty: u32, poll_duration: Duration) -> u32 {
        match poll_duration.div_duration_f32(LONG_POLL_DURATION) as u32 {
            0 => penalty.saturating_sub(1),
            multiple if self.tolerates_long_polls => {
                penalty.saturating_add(multiple).min(TOLERATED_PENALTY + LONG_POLL_PENALTY)
            }
            _ => LONG_POLL_PENALTY,
        }
    }

    fn runs_inline(&self, penalty: u32) -> bool {
        let max_penalty = if self.tolerates_long_polls { TOLERATED_PENALTY } else { 0 };
        !self.always_hands_off && penalty <= max_penalty
    }
}

pub(crate) type Task = async_task::Runnable<TaskState>;

pub(crate) struct TaskState {
    executor: Arc<Executor>,
    /// The queue of the task's own thread, which replaces the pool.
    own_thread: Option<mpsc::Sender<Task>>,
    /// Set if each poll blocks on the disk.
    blocking: Option<Arc<InlinePolicy>>,
    long_poll_penalty: Arc<AtomicU32>,
}

/// What the current thread does with a short task that it wakes.
enum WakeMode {
    /// The thread is outside any task, such as in the reactor, so its wakes share one pool thread.
    Share,
    /// The thread is busy for long.
    HandOff,
    Collect(VecDeque<Task>),
}

thread_local! {
    static WAKE_MODE: RefCell<WakeMode> = const { RefCell::new(WakeMode::Share) };
    /// Set while the reactor's thread polls a blocking task.
    pub(crate) static IS_REACTOR_BLOCKED: Cell<bool> = const { Cell::new(false) };
}

/// Restores the previous mode, also after a panic, and hands off the tasks that have not run.
struct WakeScope(WakeMode);

impl WakeScope {
    fn enter(mode: WakeMode) -> Self {
        Self(WAKE_MODE.replace(mode))
    }

    fn take_task(&self) -> Option<Task> {
        WAKE_MODE.with_borrow_mut(|mode| match mode {
            WakeMode::Collect(tasks) => tasks.pop_front(),
            _ => None,
        })
    }

    /// Polls the collected tasks and those that they wake.
    fn run_tasks(self) {
        self.run_short_tasks().into_iter().for_each(hand_off_task);
    }

    /// Like [`Self::run_tasks`], but returns a blocking task, which has to run after the others.
    fn run_short_tasks(self) -> Option<Task> {
        let start = Instant::now();
        let (mut now, mut blocking_task) = (start, None);
        while now - start < MAX_INLINE_DURATION
            && has_budget_remaining()
            && let Some(task) = self.take_task()
        {
            match task.metadata().blocking {
                Some(_) => blocking_task.replace(task).into_iter().for_each(hand_off_task),
                None => now = poll_task(task, now),
            }
        }
        blocking_task
    }
}

impl Drop for WakeScope {
    fn drop(&mut self) {
        let previous = std::mem::replace(&mut self.0, WakeMode::Share);
        if let WakeMode::Collect(tasks) = WAKE_MODE.replace(previous) {
            tasks.into_iter().for_each(hand_off_task);
        }
    }
}

/// Returns the time at which the poll ended.
fn poll_task(task: Task, start: Instant) -> Instant {
    let penalty = task.metadata().long_poll_penalty.clone();
    let executor = task.metadata().executor.clone();
    let _context = executor.handle.enter();
    task.run();
    let end = Instant::now();
    penalty.store(executor.options.update_penalty(penalty.load(Relaxed), end - start), Relaxed);
    end
}

/// With `is_inline`, the caller is the reactor's thread.
pub(crate) fn poll_blocking_task(task: Task, is_inline: bool) {
    let TaskState { executor, blocking, .. } = task.metadata();
    let (executor, policy) = (executor.clone(), blocking.clone().expect("the task is blocking"));
    let (start, job_count) = (Instant::now(), executor.job_count.load(Relaxed));
    IS_REACTOR_BLOCKED.set(is_inline);
    let end = poll_task(task, start);
    IS_REACTOR_BLOCKED.set(false);
    let has_overlap = executor.job_count.load(Relaxed) != job_count
        || is_inline && executor.polling.has_reactor_event();
    policy.record_poll(start, end, is_inline, has_overlap);
}

fn is_short(task: &Task) -> bool {
    let state = task.metadata();
    match &state.blocking {
        Some(policy) => policy.allows_inline_poll(),
        None => state.executor.options.runs_inline(state.long_poll_penalty.load(Relaxed)),
    }
}

/// Polls `task` on the thread to which it was handed off.
pub(crate) fn run_task(task: Task) {
    let mode = if is_short(&task) { WakeMode::Collect(VecDeque::new()) } else { WakeMode::HandOff };
    let scope = WakeScope::enter(mode);
    poll_task(task, Instant::now());
    scope.run_tasks();
}

pub(crate) fn hand_off_task(task: Task) {
    let state = task.metadata();
    match state.own_thread.clone() {
        Some(queue) => drop(queue.send(task)),
        None => state.executor.clone().spawn_job(|_| async { run_task(task) }),
    }
}

pub(crate) fn schedule_task(task: Task) {
    if !is_short(&task) {
        return hand_off_task(task);
    }
    let uncollected = WAKE_MODE.with_borrow_mut(|mode| match mode {
        WakeMode::Collect(tasks) => {
            tasks.push_back(task);
            None
        }
        WakeMode::Share => Some((task.metadata().own_thread.is_none(), task)),
        WakeMode::HandOff => Some((false, task)),
    });
    match uncollected {
        Some((true, task)) => task.metadata().executor.clone().share_task(task),
        Some((false, task)) => hand_off_task(task),
        None => {}
    }
}

pub(crate) struct Executor {
    pub handle: Handle,
    pub options: ThreadingOptions,
    pub polling: PollingPolicy,
    /// Started by the first sleep, since a runtime for disk I/O alone has no reactor.
    timers: OnceLock<Arc<Timers>>,
    /// Not empty while a pool thread is about to take the tasks.
    shared_tasks: Mutex<VecDeque<Task>>,
    /// Counts the jobs that Tokio has been given.
    job_count: AtomicU32,
}

impl Executor {
    pub fn new(handle: Handle, options: ThreadingOptions, polling: PollingPolicy) -> Arc<Self> {
        let (timers, shared_tasks, job_count) = Default::default();
        Arc::new(Self { handle, options, polling, timers, shared_tasks, job_count })
    }

    /// `create_job` gets the job's number.
    fn spawn_job<F: Future<Output = ()> + Send + 'static>(
        &self,
        create_job: impl FnOnce(u32) -> F,
    ) {
        self.handle.spawn(create_job(self.job_count.fetch_add(1, Relaxed).wrapping_add(1)));
    }

    /// The worker then waits for the reactor's events, unless another does.
    pub fn wake_worker(&self) {
        self.spawn_job(|_| async {});
    }

    pub fn get_timers(&self) -> &Arc<Timers> {
        self.timers.get_or_init(|| Timers::start(&self.handle).expect("cannot create a timerfd"))
    }

    pub fn create_task(
        self: &Arc<Self>,
        future: BoxFuture<'static, ()>,
        own_thread: Option<mpsc::Sender<Task>>,
        blocking: Option<Arc<InlinePolicy>>,
    ) -> Task {
        let long_poll_penalty = Arc::default();
        let state = TaskState { executor: self.clone(), own_thread, blocking, long_poll_penalty };
        let builder = async_task::Builder::new().metadata(state);
        let (task, handle) = builder.spawn(|_| future, schedule_task);
        handle.detach();
        task
    }

    pub fn run_woken_tasks(&self, wake_tasks: &mut dyn FnMut()) {
        let scope = WakeScope::enter(WakeMode::Collect(VecDeque::new()));
        wake_tasks();
        scope.run_tasks();
    }

    /// Tokio would wake a second thread for two sockets that become readable together.
    fn share_task(self: Arc<Self>, task: Task) {
        let mut shared_tasks = self.shared_tasks.lock();
        let needs_thread = shared_tasks.is_empty();
        shared_tasks.push_back(task);
        drop(shared_tasks);
        if needs_thread {
            self.spawn_job(|job_number| self.clone().run_shared_tasks(job_number));
        }
    }

    async fn run_shared_tasks(self: Arc<Self>, job_number: u32) {
        let tasks = std::mem::take(&mut *self.shared_tasks.lock());
        // A later job can be queued behind this one, where no other worker takes it.
        let is_idle =
            || self.job_count.load(Relaxed) == job_number && !self.polling.has_reactor_event();
        if let Some(task) = WakeScope::enter(WakeMode::Collect(tasks)).run_short_tasks() {
            let policy = task.metadata().blocking.as_deref();
            match is_idle() && policy.is_some_and(InlinePolicy::start_inline_poll) {
                true => poll_blocking_task(task, true),
                false => hand_off_task(task),
            }
        }
        while self.polling.should_poll(Instant::now()) && is_idle() {
            thread::yield_now();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread::ThreadId;

    use futures::channel::oneshot;
    use futures::executor::block_on;

    use tokio::sync::mpsc;

    use super::*;
    use crate::Runtime;
    use crate::polling::tests::create_idle_policy;
    use crate::system::SystemScheduler;

    /// A preempted poll counts as long, so a short task can need several attempts to run inline.
    const ATTEMPT_COUNT: usize = 100;

    /// Returns the thread that polls a task which this thread wakes after a poll of `poll_duration`.
    fn find_polling_thread(runtime: &Runtime, poll_duration: Duration) -> ThreadId {
        let (input_sender, input) = oneshot::channel();
        let (output_sender, output) = oneshot::channel();
        let (start_sender, start) = oneshot::channel();
        runtime.spawn(async move {
            thread::sleep(poll_duration);
            start_sender.send(()).unwrap();
            input.await.unwrap();
            output_sender.send(thread::current().id()).unwrap();
        });
        block_on(start).unwrap();
        thread::sleep(Duration::from_millis(1));
        runtime.run_woken_tasks(|| input_sender.send(()).unwrap());
        block_on(output).unwrap()
    }

    #[test]
    fn only_short_tasks_run_on_the_waking_thread() {
        let tokio = tokio::runtime::Runtime::new().unwrap();
        for (always_hands_off, poll_duration, expected) in [
            (false, Duration::ZERO, true),
            (false, LONG_POLL_DURATION, false),
            (true, Duration::ZERO, false),
        ] {
            let options = ThreadingOptions { always_hands_off, ..Default::default() };
            let runtime = Runtime::from_tokio_with_options(tokio.handle().clone(), options);
            let has_run_inline = (0..ATTEMPT_COUNT)
                .any(|_| find_polling_thread(&runtime, poll_duration) == thread::current().id());
            assert_eq!(has_run_inline, expected, "{options:?}, {poll_duration:?}");
        }
    }

    #[test]
    fn tolerance_covers_preemptions_but_not_stalls_or_steady_long_polls() {
        let options = ThreadingOptions { tolerates_long_polls: true, ..Default::default() };
        let count_hand_offs = |cycle_microseconds: &[u64]| {
            let mut penalty = 0;
            let is_handed_off = |microseconds: &&u64| {
                penalty = options.update_penalty(penalty, Duration::from_micros(**microseconds));
                !options.runs_inline(penalty)
            };
            cycle_microseconds.iter().cycle().take(100).filter(is_handed_off).count()
        };
        assert_eq!(count_hand_offs(&[4000, 50, 50, 50, 50, 50, 50, 50, 50, 50]), 0);
        assert_eq!(count_hand_offs(&[100_000, 50, 50, 50, 50, 50, 50, 50, 50, 50]), 100);
        assert_eq!(count_hand_offs(&[1100]), 90);
        assert_eq!(count_hand_offs(&[&[100_000][..], &[50; 99]].concat()), 16);
    }

    #[test]
    fn no_wake_is_lost_between_tasks_and_threads() {
        const ROUND_COUNT: u32 = 200;
        let tokio = tokio::runtime::Runtime::new().unwrap();
        for poll_duration in [0, 10].map(Duration::from_millis) {
            let polling = create_idle_policy(tokio.handle(), poll_duration);
            let executor = Executor::new(tokio.handle().clone(), Default::default(), polling);
            let runtime = Runtime::new(Arc::new(SystemScheduler(executor)));
            let (first_sender, mut receiver) = mpsc::unbounded_channel();
            for stage in 0..9 {
                let (sender, next_receiver) = mpsc::unbounded_channel();
                let mut input = std::mem::replace(&mut receiver, next_receiver);
                let task_runtime = runtime.clone();
                let task = async move {
                    while let Some(round) = input.recv().await {
                        if stage == 1 {
                            task_runtime.record_commit(false);
                        }
                        if (round + stage) % 20 == 0 {
                            // The reactor wakes the task.
                            task_runtime.sleep(Duration::from_micros(1)).await;
                        }
                        if (round + stage) % 50 == 0 {
                            thread::sleep(LONG_POLL_DURATION);
                        }
                        sender.send(round).unwrap();
                    }
                };
                match stage % 4 {
                    0 => runtime.spawn(task),
                    1 => runtime.spawn_thread("stage", task),
                    2 => runtime.spawn_log_writer("stage", task),
                    _ => runtime.spawn_inline_or_on_thread("stage", task),
                }
            }
            for round in 0..ROUND_COUNT {
                runtime.run_woken_tasks(|| first_sender.send(round).unwrap());
                assert_eq!(receiver.blocking_recv(), Some(round));
            }
            drop(first_sender);
            assert_eq!(receiver.blocking_recv(), None);
        }
    }
}
