//! The task queue, virtual time and the random number generator.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Wake, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::{FxHashMap, FxHasher};

use crate::process::Process;

/// Each poll takes virtual time, so that a task that always yields cannot stop the clock.
const POLL_NANOSECONDS: u64 = 200;

/// The deadline in nanoseconds and a unique number.
pub(crate) type TimerKey = (u64, u64);

pub(crate) struct Task {
    pub id: u64,
    pub future: BoxFuture<'static, ()>,
    pub waker: Waker,
    pub process: Arc<Process>,
}

pub(crate) struct Executor {
    nanoseconds: AtomicU64,
    random: Mutex<ChaCha8Rng>,
    queues: Mutex<Queues>,
}

#[derive(Default)]
struct Queues {
    tasks: FxHashMap<u64, Task>,
    /// Sorted, so that the seeded choice does not depend on the order of wake-ups.
    runnable: Vec<u64>,
    /// Runnable tasks of paused processes.
    suspended: Vec<u64>,
    timers: BTreeMap<TimerKey, Waker>,
    task_count: u64,
    timer_count: u64,
    trace: FxHasher,
}

struct TaskWaker(Weak<Executor>, u64);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if let Some(executor) = self.0.upgrade() {
            executor.queues.lock().mark_runnable(self.1);
        }
    }
}

impl Queues {
    fn mark_runnable(&mut self, id: u64) {
        if let Err(index) = self.runnable.binary_search(&id) {
            self.runnable.insert(index, id);
        }
    }
}

impl Executor {
    pub fn new(seed: u64) -> Arc<Self> {
        let random = Mutex::new(ChaCha8Rng::seed_from_u64(seed));
        Arc::new(Self { nanoseconds: AtomicU64::new(0), random, queues: Mutex::default() })
    }

    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.nanoseconds.load(Relaxed))
    }

    pub fn lock_random(&self) -> MutexGuard<'_, ChaCha8Rng> {
        self.random.lock()
    }

    pub fn generate_duration(&self, range: &RangeInclusive<Duration>) -> Duration {
        let range = range.start().as_nanos() as u64..=range.end().as_nanos() as u64;
        Duration::from_nanos(self.lock_random().random_range(range))
    }

    pub fn get_trace_hash(&self) -> u64 {
        self.queues.lock().trace.finish()
    }

    pub fn record_in_trace(&self, value: u64) {
        self.queues.lock().trace.write_u64(value);
    }

    pub fn spawn(self: &Arc<Self>, process: Arc<Process>, future: BoxFuture<'static, ()>) {
        let mut queues = self.queues.lock();
        queues.task_count += 1;
        let id = queues.task_count;
        let waker = Arc::new(TaskWaker(Arc::downgrade(self), id)).into();
        queues.tasks.insert(id, Task { id, future, waker, process });
        queues.runnable.push(id);
    }

    pub fn add_timer(&self, deadline: Duration, waker: Waker) -> TimerKey {
        let mut queues = self.queues.lock();
        queues.timer_count += 1;
        let key = (deadline.as_nanos().try_into().unwrap_or(u64::MAX), queues.timer_count);
        queues.timers.insert(key, waker);
        key
    }

    pub fn cancel_timer(&self, key: TimerKey) {
        let _waker = self.queues.lock().timers.remove(&key);
    }

    pub fn requeue_suspended_tasks(&self) {
        let mut queues = self.queues.lock();
        for id in std::mem::take(&mut queues.suspended) {
            queues.mark_runnable(id);
        }
    }

    /// Drops the tasks of dead processes, outside the lock because destructors wake other tasks.
    pub fn drop_dead_tasks(&self) {
        let mut dead_tasks: Vec<_> =
            self.queues.lock().tasks.extract_if(|_, task| !task.process.is_alive()).collect();
        dead_tasks.sort_by_key(|(id, _)| *id);
    }

    /// Advances the time until a task is runnable. Returns `None` if none ever will be.
    pub fn take_next_task(&self) -> Option<Task> {
        let mut queues = self.queues.lock();
        loop {
            let is_idle = queues.runnable.is_empty();
            if let Some(timer) = queues.timers.first_entry()
                && (is_idle || timer.key().0 <= self.nanoseconds.load(Relaxed))
            {
                let ((deadline, _), waker) = timer.remove_entry();
                self.nanoseconds.fetch_max((deadline < u64::MAX).then_some(deadline)?, Relaxed);
                MutexGuard::unlocked(&mut queues, || waker.wake());
                continue;
            }
            let index = match queues.runnable.len() {
                0 => return None,
                1 => 0,
                count => self.lock_random().random_range(0..count),
            };
            let id = queues.runnable.remove(index);
            let Some(task) = queues.tasks.remove(&id) else { continue };
            if task.process.is_paused() || !task.process.is_alive() {
                queues.tasks.insert(id, task);
                queues.suspended.push(id);
                continue;
            }
            let time = self.nanoseconds.fetch_add(POLL_NANOSECONDS, Relaxed);
            queues.trace.write_u64(id);
            queues.trace.write_u64(time);
            return Some(task);
        }
    }

    pub fn return_task(&self, task: Task) {
        self.queues.lock().tasks.insert(task.id, task);
    }
}
