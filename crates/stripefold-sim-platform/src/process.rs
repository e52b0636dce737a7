//! A simulated process: its scheduler and its machine's clocks.

use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::RngCore;
use stripefold_platform::{Instant, Runtime, Scheduler};
use stripefold_protocol::{Peer, Timestamp};

use crate::executor::{Executor, TimerKey};
use crate::machine::{CrashKind, Machine, MachineState};

/// 2027-01-01 in nanoseconds since the Unix epoch.
const WALL_CLOCK_START: i128 = 1_798_761_600_000_000_000;
const MILLION: u128 = 1_000_000;

/// A machine's clocks as functions of virtual time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Clock {
    /// A virtual time, and the monotonic clock at that time.
    pub origin: (Duration, Duration),
    pub drift_ppm: i32,
    pub wall_offset_nanoseconds: i128,
    /// Each read of the monotonic clock advances it by this much.
    pub read_cost: Duration,
}

impl Clock {
    fn get_rate(&self) -> u128 {
        MILLION.saturating_add_signed(self.drift_ppm.into())
    }

    pub fn to_monotonic(self, time: Duration) -> Duration {
        let elapsed = time - self.origin.0;
        self.origin.1 + scale_duration(elapsed, self.get_rate(), MILLION)
    }

    fn to_virtual(self, monotonic: Duration) -> Duration {
        let elapsed = monotonic.saturating_sub(self.origin.1);
        self.origin.0 + scale_duration(elapsed, MILLION, self.get_rate())
    }
}

fn scale_duration(duration: Duration, numerator: u128, denominator: u128) -> Duration {
    if numerator == denominator {
        return duration.min(Duration::from_nanos(u64::MAX));
    }
    let nanoseconds = (duration.as_nanos() * numerator).div_ceil(denominator);
    Duration::from_nanos(nanoseconds.try_into().unwrap_or(u64::MAX))
}

pub(crate) struct Process {
    pub executor: Arc<Executor>,
    pub machine: Weak<MachineState>,
    pub machine_name: Arc<str>,
    pub clock: Arc<Mutex<Clock>>,
    pub identity: Peer,
    pub alive: AtomicBool,
    pub paused: AtomicBool,
}

impl Process {
    pub fn is_alive(&self) -> bool {
        self.alive.load(Relaxed)
    }

    pub fn is_paused(&self) -> bool {
        self.paused.load(Relaxed)
    }

    pub fn create_runtime(self: &Arc<Self>) -> Runtime {
        Runtime::new(Arc::new(ProcessScheduler(self.clone())))
    }

    /// Ends the process from one of its own calls. The executor drops its tasks after this poll.
    pub fn end_from_within(&self, kind: CrashKind, exit_reason: Option<&str>) {
        if let Some(machine) = self.machine.upgrade().filter(|_| self.is_alive()) {
            *machine.exit_reason.lock() = exit_reason.map(str::to_owned);
            Machine(machine).end_process(kind);
        }
    }
}

struct ProcessScheduler(Arc<Process>);

impl Scheduler for ProcessScheduler {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        if self.0.is_alive() {
            self.0.executor.spawn(self.0.clone(), task);
        }
    }

    fn spawn_thread(&self, _name: &str, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let executor = &self.0.executor;
        let delay = executor.generate_duration(&(Duration::ZERO..=Duration::from_micros(200)));
        let machine = self.0.machine.upgrade().map(Machine);
        let stall_end = machine.map(|machine| machine.get_disk().get_read_stall_end());
        let delay =
            Sleep::until(executor, executor.now().max(stall_end.unwrap_or_default()) + delay);
        self.spawn(Box::pin(async move {
            delay.await;
            job();
        }));
    }

    fn take_disk_delay(&self) -> Option<BoxFuture<'static, ()>> {
        Machine(self.0.machine.upgrade()?).get_disk().take_read_delay()
    }

    fn now(&self) -> Instant {
        let clock = &mut *self.0.clock.lock();
        clock.origin.1 += clock.read_cost;
        Instant(clock.to_monotonic(self.0.executor.now()))
    }

    fn read_wall_clock(&self) -> Timestamp {
        let offset = self.0.clock.lock().wall_offset_nanoseconds;
        Timestamp(WALL_CLOCK_START + offset + self.0.executor.now().as_nanos() as i128)
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let (clock, executor) = (self.0.clock.clone(), self.0.executor.clone());
        let mut virtual_deadline = clock.lock().to_virtual(deadline.0);
        Box::pin(async move {
            // A stop of the clock postpones the deadline.
            while executor.now() < virtual_deadline {
                Sleep::until(&executor, virtual_deadline).await;
                virtual_deadline = clock.lock().to_virtual(deadline.0);
            }
        })
    }

    fn generate_u64(&self) -> u64 {
        self.0.executor.lock_random().next_u64()
    }

    fn exit_process(&self, reason: &str) {
        tracing::error!(reason, "exiting after a fatal error");
        self.0.end_from_within(CrashKind::Kill, Some(reason));
    }
}

/// Completes at a virtual time.
pub(crate) struct Sleep {
    executor: Arc<Executor>,
    deadline: Duration,
    timer: Option<(TimerKey, std::task::Waker)>,
}

impl Sleep {
    pub fn until(executor: &Arc<Executor>, deadline: Duration) -> Self {
        Self { executor: executor.clone(), deadline, timer: None }
    }

    fn cancel_timer(&mut self) {
        if let Some((key, _)) = self.timer.take() {
            self.executor.cancel_timer(key);
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.executor.now() >= self.deadline {
            return Poll::Ready(());
        }
        if !self.timer.as_ref().is_some_and(|(_, waker)| waker.will_wake(context.waker())) {
            self.cancel_timer();
            let key = self.executor.add_timer(self.deadline, context.waker().clone());
            self.timer = Some((key, context.waker().clone()));
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.cancel_timer();
    }
}
