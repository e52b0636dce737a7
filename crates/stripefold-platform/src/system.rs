//! The scheduler of real processes.

use std::cell::Cell;
use std::sync::Arc;
use std::time::SystemTime;

use futures::future::BoxFuture;
use stripefold_protocol::Timestamp;
use tokio::runtime::Handle;

use crate::executor::{Executor, hand_off_task, run_task, schedule_task};
use crate::polling::PollingPolicy;
use crate::timers::read_clock;
use crate::{Instant, Runtime, Scheduler, ThreadingOptions};

/// The log target of the reason for which a process exits. No log level hides it.
pub const FATAL_LOG_TARGET: &str = "stripefold::fatal";

pub(crate) struct SystemScheduler(pub Arc<Executor>);

impl Runtime {
    pub fn from_tokio(handle: Handle) -> Self {
        Self::from_tokio_with_options(handle, ThreadingOptions::default())
    }

    pub fn from_tokio_with_options(handle: Handle, options: ThreadingOptions) -> Self {
        let polling = PollingPolicy::new(&handle, options.busy_poll_duration);
        Self::new(Arc::new(SystemScheduler(Executor::new(handle, options, polling))))
    }
}

thread_local! {
    static HAS_RECORDED_COMMIT: Cell<bool> = const { Cell::new(false) };
}

/// Runs `task` without a sleep of its thread while that takes part in serial commits.
async fn poll_busily(mut task: BoxFuture<'static, ()>, executor: Arc<Executor>) {
    std::future::poll_fn(|context| {
        let poll = task.as_mut().poll(context);
        if HAS_RECORDED_COMMIT.get() && executor.should_poll() {
            std::thread::yield_now();
            context.waker().wake_by_ref();
        }
        poll
    })
    .await
}

impl Scheduler for SystemScheduler {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        hand_off_task(self.0.create_task(task, None));
    }

    fn spawn_inline(&self, task: BoxFuture<'static, ()>) {
        schedule_task(self.0.create_task(task, None));
    }

    fn spawn_thread(&self, name: &str, task: BoxFuture<'static, ()>) {
        let handle = self.0.handle.clone();
        let task = poll_busily(task, self.0.clone());
        let builder = std::thread::Builder::new().name(name.to_owned());
        if let Err(error) = builder.spawn(move || handle.block_on(task)) {
            self.exit_process(&format!("cannot start thread {name}: {error}"));
        }
    }

    fn spawn_inline_or_on_thread(&self, name: &str, task: BoxFuture<'static, ()>) {
        // The queue holds at most this task, and closes when the task ends.
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        hand_off_task(self.0.create_task(task, Some(sender)));
        let run_queue = async move {
            while let Some(task) = receiver.recv().await {
                run_task(task);
            }
        };
        self.spawn_thread(name, Box::pin(run_queue));
    }

    fn run_woken_tasks(&self, wake_tasks: &mut dyn FnMut()) {
        self.0.run_woken_tasks(wake_tasks);
    }

    fn record_commit(&self, is_concurrent: bool) {
        HAS_RECORDED_COMMIT.set(true);
        self.0.polling.record_commit(std::time::Instant::now(), is_concurrent);
    }

    fn should_poll(&self) -> bool {
        self.0.should_poll()
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.0.handle.spawn_blocking(job);
    }

    fn now(&self) -> Instant {
        read_clock()
    }

    fn read_wall_clock(&self) -> Timestamp {
        // Unlike rustix, std calls the C library, in which a test can shift the clock.
        Timestamp(match SystemTime::now().duration_since(SystemTime::UNIX_EPOCH) {
            Ok(duration) => duration.as_nanos() as i128,
            Err(error) => -(error.duration().as_nanos() as i128),
        })
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(self.0.get_timers().sleep_until(deadline))
    }

    fn generate_u64(&self) -> u64 {
        rand::random()
    }

    fn exit_process(&self, reason: &str) {
        tracing::error!(target: FATAL_LOG_TARGET, reason, "exiting after a fatal error");
        // `std::process::exit` would drop this thread's queued tasks, which can wake others and panic.
        signal_hook::low_level::exit(1);
    }
}
