//! The timers of a real process, on one `timerfd`.
//!
//! Nearly all timers are cancelled. Tokio's would wake the reactor for each one that another thread
//! makes the earliest, and again for each level of their wheel. A `timerfd` is set without a wake-up.
//! See journal/mount-cpu.md.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::task::{AbortHandle, coop};

use crate::Instant;

/// A cancellation postpones the alarm only by at least this much. So a busy process makes few system
/// calls, and its needless wake-ups are at least this far apart.
const MIN_POSTPONEMENT_MS: u64 = 8;
const NEVER_MS: u64 = u64::MAX;

/// CLOCK_BOOTTIME counts suspended time, so a lease expires while its machine is suspended.
pub(crate) fn read_clock() -> Instant {
    let time = clock_gettime(ClockId::Boottime);
    Instant(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

fn read_clock_ms() -> u64 {
    read_clock().0.as_millis() as u64
}

pub(crate) struct Timers {
    descriptor: Arc<AsyncFd<OwnedFd>>,
    queue: Mutex<Queue>,
    expiry_task: AbortHandle,
}

struct Queue {
    /// By deadline in ms, and id.
    wakers: BTreeMap<(u64, u64), Waker>,
    last_id: u64,
    /// The expiry of the descriptor, which no deadline precedes.
    alarm_ms: u64,
}

impl Queue {
    fn find_first_deadline(&self) -> u64 {
        self.wakers.first_key_value().map_or(NEVER_MS, |((deadline_ms, _), _)| *deadline_ms)
    }
}

impl Timers {
    pub fn start(handle: &Handle) -> io::Result<Arc<Self>> {
        let _context = handle.enter();
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let descriptor = timerfd_create(TimerfdClockId::Boottime, flags)?;
        // SAFETY: an `OwnedFd` stays open and unchanged while the `AsyncFd` owns it.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) };
        let descriptor = Arc::new(descriptor?);
        let timers = Arc::new_cyclic(|timers: &Weak<Self>| {
            let task = handle.spawn(Self::expire_timers(timers.clone(), descriptor.clone()));
            let queue = Queue { wakers: BTreeMap::new(), last_id: 0, alarm_ms: NEVER_MS };
            Self { descriptor, queue: Mutex::new(queue), expiry_task: task.abort_handle() }
        });
        Ok(timers)
    }

    pub fn sleep_until(self: &Arc<Self>, deadline: Instant) -> Sleep {
        // Timers of the same millisecond share a wake-up.
        let deadline_ms = deadline.0.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(NEVER_MS);
        Sleep { timers: self.clone(), deadline_ms, id: None }
    }

    async fn expire_timers(timers: Weak<Self>, descriptor: Arc<AsyncFd<OwnedFd>>) {
        while let Ok(mut readiness) = descriptor.readable().await {
            // Each expiry is a new edge, and `set_alarm` resets the descriptor, so it is never read.
            readiness.clear_ready();
            let Some(timers) = timers.upgrade() else { return };
            let wakers = {
                let mut queue = timers.queue.lock();
                let expired = queue.wakers.extract_if(..(read_clock_ms() + 1, 0), |_, _| true);
                let wakers = Vec::from_iter(expired.map(|(_, waker)| waker));
                let alarm_ms = queue.find_first_deadline();
                timers.set_alarm(&mut queue, alarm_ms);
                wakers
            };
            wakers.into_iter().for_each(Waker::wake);
        }
    }

    fn set_alarm(&self, queue: &mut Queue, alarm_ms: u64) {
        queue.alarm_ms = alarm_ms;
        let it_value = Timespec {
            tv_sec: (alarm_ms / 1000) as _,
            tv_nsec: (alarm_ms % 1000 * 1_000_000) as _,
        };
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(self.descriptor.get_ref(), TimerfdTimerFlags::ABSTIME, &setting)
            .expect("the descriptor and the time are valid");
    }
}

impl Drop for Timers {
    fn drop(&mut self) {
        self.expiry_task.abort();
    }
}

pub(crate) struct Sleep {
    timers: Arc<Timers>,
    deadline_ms: u64,
    /// Set by the first poll that has to wait.
    id: Option<u64>,
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        // A loop of sleeps that have already ended must let other tasks run.
        let budget = ready!(coop::poll_proceed(context));
        let Self { timers, deadline_ms, id } = self.get_mut();
        let is_over = id.is_none() && read_clock_ms() >= *deadline_ms;
        let mut queue = timers.queue.lock();
        // Dropping a waker can drop a task, and with it another `Sleep`.
        let replaced_waker = match id.map(|id| queue.wakers.get_mut(&(*deadline_ms, id))) {
            Some(Some(waker)) => (!waker.will_wake(context.waker()))
                .then(|| std::mem::replace(waker, context.waker().clone())),
            None if !is_over => {
                queue.last_id += 1;
                let key = (*deadline_ms, *id.insert(queue.last_id));
                if *deadline_ms < queue.alarm_ms {
                    timers.set_alarm(&mut queue, *deadline_ms);
                }
                queue.wakers.insert(key, context.waker().clone())
            }
            _ => {
                budget.made_progress();
                return Poll::Ready(());
            }
        };
        drop(queue);
        drop(replaced_waker);
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let Some(id) = self.id else { return };
        let mut queue = self.timers.queue.lock();
        let waker = queue.wakers.remove(&(self.deadline_ms, id));
        let first_deadline = queue.find_first_deadline();
        if first_deadline - queue.alarm_ms >= MIN_POSTPONEMENT_MS {
            self.timers.set_alarm(&mut queue, first_deadline);
        }
        drop(queue);
        drop(waker);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::executor::block_on;

    use super::*;

    #[test]
    fn each_sleep_ends_after_its_deadline_beside_cancelled_ones() {
        let tokio = tokio::runtime::Runtime::new().unwrap();
        let timers = Timers::start(tokio.handle()).unwrap();
        let sleep_repeatedly = |thread_index: u64| {
            for round in 0..40 {
                let create_deadline = |ms| read_clock() + Duration::from_millis(ms);
                let mut cancelled = timers.sleep_until(create_deadline(round % 3));
                (&mut cancelled).now_or_never();
                let deadline = create_deadline((round * thread_index) % 13);
                let mut sleep = timers.sleep_until(deadline);
                // The next poll has another waker.
                (&mut sleep).now_or_never();
                drop(cancelled);
                block_on(sleep);
                assert!(read_clock() >= deadline);
            }
        };
        let mut endless = timers.sleep_until(Instant(Duration::MAX));
        std::thread::scope(|scope| {
            assert_eq!((&mut endless).now_or_never(), None);
            (0..4).for_each(|index| drop(scope.spawn(move || sleep_repeatedly(index))));
        });
        assert_eq!((&mut endless).now_or_never(), None);
        drop(endless);
        assert!(timers.queue.lock().wakers.is_empty());
    }
}
