//! Tasks, clocks and randomness.

use std::ops::{Add, Sub};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, RemoteHandle, select};
use serde::{Deserialize, Serialize};
use stripefold_protocol::{Error, Result, Timestamp};

/// A point on a process's monotonic clock.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Instant(pub Duration);

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

/// Saturates at zero.
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// Implemented by the operating system and by the simulator. Used through [`Runtime`].
pub trait Scheduler: Send + Sync + 'static {
    fn spawn(&self, task: BoxFuture<'static, ()>);
    fn spawn_thread(&self, name: &str, task: BoxFuture<'static, ()>);
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);
    fn now(&self) -> Instant;
    fn read_wall_clock(&self) -> Timestamp;
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;
    fn generate_u64(&self) -> u64;
    fn exit_process(&self, reason: &str);

    /// Called at the end of a blocking job. A simulated read returns at once, so the job's result waits
    /// for the returned future instead.
    fn take_disk_delay(&self) -> Option<BoxFuture<'static, ()>> {
        None
    }

    /// A simulated thread cannot block, so it sleeps like any task.
    fn block_thread(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep_until(self.now() + duration)
    }

    // The remaining methods only choose the thread that polls a task.
    fn spawn_inline(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
    fn spawn_inline_or_on_thread(&self, name: &str, task: BoxFuture<'static, ()>) {
        self.spawn_thread(name, task);
    }
    fn spawn_log_writer(&self, name: &str, task: BoxFuture<'static, ()>) {
        self.spawn_thread(name, task);
    }
    fn is_reactor_blocked(&self) -> bool {
        false
    }
    fn run_woken_tasks(&self, wake_tasks: &mut dyn FnMut()) {
        wake_tasks();
    }
    fn record_commit(&self, _is_concurrent: bool) {}
    fn get_poll_duration(&self) -> Duration {
        Duration::ZERO
    }
}

/// The result of a spawned task. Dropping it cancels the task.
pub type Task<T = ()> = RemoteHandle<T>;

#[derive(Clone)]
pub struct Runtime(Arc<dyn Scheduler>);

impl Runtime {
    pub fn new(scheduler: Arc<dyn Scheduler>) -> Self {
        Self(scheduler)
    }

    /// Runs `task` until it ends or the process exits.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(Box::pin(task));
    }

    /// Runs `task` until it ends or the returned handle is dropped.
    pub fn spawn_scoped<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (task, handle) = task.remote_handle();
        self.spawn(task);
        handle
    }

    /// Runs `task` on a thread of its own, where it may block on the disk.
    pub fn spawn_thread(&self, name: &str, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn_thread(name, Box::pin(task));
    }

    /// Runs `task`, which may block on the disk, to completion on a new thread.
    pub async fn run_on_thread<T: Send + 'static>(
        &self,
        name: &str,
        task: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = futures::channel::oneshot::channel();
        self.spawn_thread(name, async move { drop(sender.send(task.await)) });
        receiver.await.map_err(|_| Error::Unavailable("the process is exiting".into()))?
    }

    /// Like [`Self::spawn`] for a task whose first poll is too short to be worth another thread.
    pub fn spawn_inline(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn_inline(Box::pin(task));
    }

    /// For a task that blocks on the disk only after a cache miss. It runs on the thread that wakes
    /// it while its polls are short, and otherwise on a thread of its own.
    pub fn spawn_inline_or_on_thread(
        &self,
        name: &str,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        self.0.spawn_inline_or_on_thread(name, Box::pin(task));
    }

    /// Like [`Self::spawn_thread`], for a task that syncs one batch per wake-up. While commits are serial,
    /// it runs on the reactor's thread. It has to wait with [`Self::wait_for_next_batch`].
    pub fn spawn_log_writer(&self, name: &str, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn_log_writer(name, Box::pin(task));
    }

    /// Waits for `wakeup`. A second batch must not start in the same poll of the reactor's thread, because
    /// jobs can be queued behind that poll.
    pub async fn wait_for_next_batch(&self, wakeup: impl Future<Output = ()>) {
        let mut wakeup = pin!(wakeup);
        if futures::poll!(&mut wakeup).is_pending() {
            return wakeup.await;
        }
        let mut should_yield = self.0.is_reactor_blocked();
        std::future::poll_fn(|context| {
            if !std::mem::take(&mut should_yield) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await
    }

    /// Calls `wake_tasks`, and then polls the short tasks that it woke on this thread, which saves
    /// waking another. The caller must hold no lock.
    pub fn run_woken_tasks(&self, wake_tasks: impl FnOnce()) {
        let mut wake_tasks = Some(wake_tasks);
        self.0.run_woken_tasks(&mut || wake_tasks.take().map_or((), |wake_tasks| wake_tasks()));
    }

    /// Call at the end of a commit. Among serial ones, the reactor polls for the next.
    pub fn record_commit(&self, is_concurrent: bool) {
        self.0.record_commit(is_concurrent);
    }

    /// How long a thread may poll for an event that it expects. Zero unless the machine has idle cores.
    pub fn get_poll_duration(&self) -> Duration {
        self.0.get_poll_duration()
    }

    /// Like [`Self::run_blocking`], without waiting for `job`.
    pub fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.0.spawn_blocking(job);
    }

    /// Runs `job`, which may block on the disk, in a thread pool.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = futures::channel::oneshot::channel();
        let scheduler = self.0.clone();
        self.0.spawn_blocking(Box::new(move || {
            let result = job();
            match scheduler.take_disk_delay() {
                Some(delay) => scheduler.spawn(Box::pin(async move {
                    delay.await;
                    drop(sender.send(result));
                })),
                None => drop(sender.send(result)),
            }
        }));
        match receiver.await {
            Ok(result) => result,
            // The job is dropped only when the process is exiting.
            Err(_) => std::future::pending().await,
        }
    }

    pub fn now(&self) -> Instant {
        self.0.now()
    }

    /// Can jump and differs between machines: never use it for a timeout.
    pub fn read_wall_clock(&self) -> Timestamp {
        self.0.read_wall_clock()
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep_until(self.now() + duration)
    }

    pub fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.0.sleep_until(deadline)
    }

    /// Like [`Self::sleep`], but needs no other thread of the process. Only for a task of [`Self::spawn_thread`].
    pub fn block_thread(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.block_thread(duration)
    }

    /// Fails with [`Error::Timeout`] if `future` does not complete within `timeout`.
    pub async fn run_with_timeout<T>(
        &self,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Result<T> {
        self.run_until(self.now() + timeout, future).await
    }

    /// Fails with [`Error::Timeout`] if `future` does not complete by `deadline`.
    pub async fn run_until<T>(
        &self,
        deadline: Instant,
        future: impl Future<Output = T>,
    ) -> Result<T> {
        let mut future = pin!(future);
        // A future that is ready at once needs no timer.
        if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return Ok(value);
        }
        match select(future, self.sleep_until(deadline)).await {
            Either::Left((value, _)) => Ok(value),
            Either::Right(_) => Err(Error::Timeout),
        }
    }

    pub fn generate_u64(&self) -> u64 {
        self.0.generate_u64()
    }

    /// A random index in `0..length`, or 0 if `length` is 0.
    pub fn generate_index(&self, length: usize) -> usize {
        ((u128::from(self.generate_u64()) * length as u128) >> 64) as usize
    }

    /// A random duration from half of `duration` to `duration`.
    pub fn add_jitter(&self, duration: Duration) -> Duration {
        duration.mul_f64(0.5 + self.generate_index(1024) as f64 / 2048.0)
    }

    /// Ends the process after an unrecoverable error, such as a failed sync. In the simulator the
    /// call returns, and the process ends at the caller's next suspension.
    pub fn exit_process(&self, reason: &str) {
        self.0.exit_process(reason);
    }
}
