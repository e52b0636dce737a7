//! The scheduler of real processes.

use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use stripefold_protocol::Timestamp;
use tokio::runtime::Handle;

use crate::blocking_task::InlinePolicy;
use crate::executor::{Executor, IS_REACTOR_BLOCKED, hand_off_task, run_task, schedule_task};
use crate::polling::PollingPolicy;
use crate::timers::read_clock;
use crate::{Instant, Runtime, Scheduler, ThreadingOptions, start_thread_with_retries};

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

impl SystemScheduler {
    fn start_thread(&self, name: &str, run: impl FnOnce() + Send + 'static) {
        let (runtime, name) = (Runtime::new(Arc::new(Self(self.0.clone()))), name.to_owned());
        runtime.clone().poll_then_spawn(async move {
            let sleep = |duration| runtime.sleep(duration);
            if let Err(error) = start_thread_with_retries(&name, run, sleep).await {
                runtime.exit_process(&format!("cannot start thread {name}: {error}"));
            }
        });
    }
}

impl Scheduler for SystemScheduler {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        hand_off_task(self.0.create_task(task, None, None));
    }

    fn spawn_inline(&self, task: BoxFuture<'static, ()>) {
        schedule_task(self.0.create_task(task, None, None));
    }

    fn spawn_thread(&self, name: &str, task: BoxFuture<'static, ()>) {
        let handle = self.0.handle.clone();
        self.start_thread(name, move || handle.block_on(task));
    }

    fn spawn_inline_or_on_thread(&self, name: &str, task: BoxFuture<'static, ()>) {
        // The queue holds at most this task, and closes when the task ends.
        let (sender, receiver) = mpsc::channel();
        hand_off_task(self.0.create_task(task, Some(sender), None));
        let handle = self.0.handle.clone();
        // `block_on` gives each poll Tokio's budget, which ends it even if the task stays ready.
        let run_task = move |task| handle.block_on(async { run_task(task) });
        self.start_thread(name, move || receiver.into_iter().for_each(run_task));
    }

    fn spawn_log_writer(&self, name: &str, task: BoxFuture<'static, ()>) {
        // No other worker could take over the reactor.
        if self.0.options.always_hands_off || self.0.handle.metrics().num_workers() < 2 {
            return self.spawn_thread(name, task);
        }
        let (sender, receiver) = mpsc::channel();
        let (executor, policy) = (self.0.clone(), Arc::<InlinePolicy>::default());
        hand_off_task(executor.create_task(task, Some(sender), Some(policy.clone())));
        self.start_thread(name, move || policy.serve_queue(&executor, receiver));
    }

    fn is_reactor_blocked(&self) -> bool {
        IS_REACTOR_BLOCKED.get()
    }

    fn run_woken_tasks(&self, wake_tasks: &mut dyn FnMut()) {
        self.0.run_woken_tasks(wake_tasks);
    }

    fn record_commit(&self, is_concurrent: bool) {
        self.0.polling.record_commit(std::time::Instant::now(), is_concurrent);
    }

    fn get_poll_duration(&self) -> Duration {
        self.0.polling.get_poll_duration(std::time::Instant::now())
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

    fn block_thread(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(async move { std::thread::sleep(duration) })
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
