//! Decides how many threads read requests from the kernel.
//!
//! The kernel wakes the reader that has slept longest, whose caches are the coldest. So the threads
//! that the load does not need are parked at the end of a handler, and the remaining reader polls
//! briefly for the caller's next request. See journal/fuse-readers.md.

use std::cell::RefCell;
use std::io;
use std::mem::discriminant;
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use stripefold_platform::{BoxFuture, Runtime, is_readable};

use crate::inline_notifications::InlineNotifications;
use crate::kernel::TaskSpawner;
use crate::request_barrier::parse_thread_index;

/// Handlers that block for this long get a replacement. One can depend on another request, as when it
/// reads `/proc` for a process that is closing files in `execve`.
const CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// After this time without a request, no thread stays parked: fuser answers the DESTROY of a `fuseblk`
/// mount only once every handler has returned.
const MAX_IDLE_PARKING_DURATION: Duration = Duration::from_millis(300);
/// A reader is added after this many consecutive handlers that ended with a request waiting.
const BACKLOG_LIMIT: u32 = 16;
/// A backlog of this length shows concurrent callers, who keep two readers for the next requests.
const CONCURRENT_BACKLOG_COUNT: u32 = 6;
const CONCURRENT_REQUEST_COUNT: u64 = 256;
/// Longer copies take more time than a wake-up, so concurrent streams get a reader each.
const MAX_SHORT_COPY_LENGTH: usize = 64 << 10;
/// A poll that finds a request earns one credit, and one that finds none costs one.
const MAX_POLL_CREDIT: u32 = 8;
/// Without credit, one of this many requests is followed by a poll.
const POLL_PROBE_INTERVAL: u64 = 32;

pub struct Readers {
    runtime: Runtime,
    notifications: InlineNotifications,
    device: OnceLock<OwnedFd>,
    /// Replaces the device in the simulator.
    pub task_spawner: OnceLock<TaskSpawner>,
    poll_duration: Duration,
    state: Mutex<State>,
    /// Wakes the monitor.
    timer: OnceLock<OwnedFd>,
}

/// What the monitor's timer is set for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Alarm {
    #[default]
    Off,
    /// Adds a reader if there is none, and no request has followed the first `request_count`.
    Check {
        request_count: u64,
    },
    /// Ends all parking if no request has followed.
    Idle {
        request_count: u64,
    },
    Close,
}

#[derive(Default)]
struct State {
    /// Threads that are neither in a handler nor parked.
    reader_count: usize,
    /// Threads that have run no handler. Their exit is not noticed, so none is parked meanwhile.
    unseen_count: usize,
    /// The last one has the warmest caches.
    parked: Vec<Arc<Condvar>>,
    request_count: u64,
    /// Two threads stay readers until `request_count` reaches this.
    concurrency_end: u64,
    /// How many handlers each thread has completed.
    handler_counts: Vec<u64>,
    /// The thread that sends the notifications of its handler, which can block.
    notifying_index: Option<usize>,
    backlog_count: u32,
    /// The calling thread of the last request, if that was a WRITE.
    last_writer: Option<u32>,
    poll_credit: u32,
    alarm: Alarm,
    is_closed: bool,
}

impl State {
    fn unpark_all(&mut self) {
        self.reader_count += self.parked.len();
        self.parked.drain(..).for_each(|wakeup| _ = wakeup.notify_one());
    }
}

struct ReaderThread {
    readers: Arc<Readers>,
    index: Option<usize>,
    wakeup: Arc<Condvar>,
    is_in_handler: bool,
    is_copying: bool,
}

/// A thread exits only after the connection has ended.
impl Drop for ReaderThread {
    fn drop(&mut self) {
        self.readers.close();
    }
}

thread_local! {
    static THREAD: RefCell<Option<ReaderThread>> = const { RefCell::new(None) };
}

fn add_reader(mut state: MutexGuard<'_, State>) {
    if let Some(wakeup) = state.parked.pop() {
        state.reader_count += 1;
        // The wake-up is slow, and must not delay the other readers.
        drop(state);
        wakeup.notify_one();
    }
}

impl Readers {
    pub fn new(runtime: Runtime, thread_count: usize, poll_duration: Duration) -> Arc<Self> {
        let state = State {
            reader_count: thread_count,
            unseen_count: thread_count,
            handler_counts: vec![0; thread_count],
            ..State::default()
        };
        let ((notifications, device, task_spawner, timer), state) =
            (Default::default(), Mutex::new(state));
        Arc::new(Self { runtime, notifications, device, task_spawner, poll_duration, state, timer })
    }

    pub fn start(self: &Arc<Self>, device: OwnedFd) -> io::Result<()> {
        drop(self.device.set(device));
        drop(self.timer.set(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?));
        let readers = self.clone();
        let builder = std::thread::Builder::new().name("fuse-monitor".to_owned());
        builder.spawn(move || readers.replace_blocked_readers()).map(drop)
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.unpark_all();
        self.set_alarm(&mut state, Alarm::Close);
    }

    /// Call before a handler can block. A handler that returns without [`Self::leave_handler`] only
    /// causes a superfluous replacement. `writer` is the calling thread of a WRITE.
    pub fn enter_handler(self: &Arc<Self>, copy_length: usize, writer: Option<u32>) {
        THREAD.with_borrow_mut(|thread| {
            let mut state = self.state.lock();
            let thread = thread.get_or_insert_with(|| {
                state.unseen_count -= 1;
                let (wakeup, is_in_handler, is_copying) = Default::default();
                let index = std::thread::current().name().and_then(parse_thread_index);
                ReaderThread { readers: self.clone(), index, wakeup, is_in_handler, is_copying }
            });
            state.reader_count -= usize::from(!thread.is_in_handler);
            state.request_count += 1;
            // One thread's writes are serial, and faster on one reader that polls.
            let is_serial =
                std::mem::replace(&mut state.last_writer, writer) == writer && writer.is_some();
            thread.is_copying = copy_length > MAX_SHORT_COPY_LENGTH && !is_serial;
            thread.is_in_handler = true;
            if state.reader_count == 0 && !matches!(state.alarm, Alarm::Check { .. }) {
                let request_count = state.request_count;
                self.set_alarm(&mut state, Alarm::Check { request_count });
            }
            if thread.is_copying && state.reader_count == 0 {
                add_reader(state);
            }
        });
    }

    /// Returns when this thread should read the next request. If the last one `is_answered`, its
    /// caller can send another at once.
    fn leave_handler(&self, is_answered: bool) {
        THREAD.with_borrow_mut(|thread| {
            let Some(thread) = thread.as_mut().filter(|thread| thread.is_in_handler) else {
                return;
            };
            thread.is_in_handler = false;
            let has_backlog = self.has_request();
            let mut state = self.state.lock();
            thread.index.into_iter().for_each(|index| state.handler_counts[index] += 1);
            state.notifying_index.take_if(|index| Some(*index) == thread.index);
            state.backlog_count = if has_backlog { state.backlog_count + 1 } else { 0 };
            if state.backlog_count >= CONCURRENT_BACKLOG_COUNT {
                state.concurrency_end = state.request_count + CONCURRENT_REQUEST_COUNT;
            }
            let min_count = if state.request_count < state.concurrency_end { 2 } else { 1 };
            let is_needed = has_backlog || thread.is_copying || state.reader_count < min_count;
            if !is_needed && state.unseen_count == 0 && !state.is_closed {
                state.parked.push(thread.wakeup.clone());
                self.set_idle_alarm(&mut state);
                // parking_lot has no spurious wake-ups.
                return thread.wakeup.wait(&mut state);
            }
            state.reader_count += 1;
            let may_poll =
                state.poll_credit > 0 || state.request_count.is_multiple_of(POLL_PROBE_INTERVAL);
            if state.backlog_count == BACKLOG_LIMIT {
                state.backlog_count = 0;
                add_reader(state);
            } else if !has_backlog && state.reader_count == 1 {
                drop(state);
                if !(is_answered && may_poll && self.poll_for_request()) {
                    while self.runtime.should_poll() && !self.has_request() {
                        std::thread::yield_now();
                    }
                    self.set_idle_alarm(&mut self.state.lock());
                }
            } else if !has_backlog {
                self.set_idle_alarm(&mut state);
            }
        });
    }

    /// Starts `task`, which answers the request, and leaves the handler.
    pub fn finish_handler(&self, task: BoxFuture<'static, ()>) {
        if let Some(spawn_task) = self.task_spawner.get() {
            return spawn_task(task);
        }
        let (runtime, mut is_answered) = (&self.runtime, false);
        // The first replacement can block in a handler too.
        let can_block = || {
            let mut state = self.state.lock();
            state.notifying_index = THREAD.with_borrow(|thread| thread.as_ref()?.index);
            state.parked.len() >= 2
        };
        let has_notified = self.notifications.run_handler(runtime, can_block, || {
            runtime.run_woken_tasks(|| is_answered = runtime.poll_then_spawn(task));
        });
        self.leave_handler(is_answered || has_notified);
    }

    /// For a handler that answers at once.
    pub fn run_handler(self: &Arc<Self>, handler: impl FnOnce()) {
        self.enter_handler(0, None);
        handler();
        self.leave_handler(true);
    }

    pub fn get_handler_counts(&self) -> Vec<u64> {
        self.state.lock().handler_counts.clone()
    }

    /// The index of a thread whose request has been through its handler, although it is not counted yet.
    pub fn find_notifying_thread(&self) -> Option<usize> {
        self.state.lock().notifying_index
    }

    /// Also true after the connection has ended.
    pub fn has_request(&self) -> bool {
        self.device.get().is_none_or(is_readable)
    }

    /// Does not yield: behind a compiler, the only reader would wait for a whole time slice.
    fn poll_for_request(&self) -> bool {
        let deadline = Instant::now() + self.poll_duration;
        let mut is_found = false;
        while !is_found && Instant::now() < deadline {
            is_found = self.has_request();
        }
        let credit = &mut self.state.lock().poll_credit;
        *credit =
            if is_found { MAX_POLL_CREDIT.min(*credit + 1) } else { credit.saturating_sub(1) };
        is_found
    }

    /// Unlike a condition variable, the timer is set and postponed without a wake-up of the monitor.
    fn set_alarm(&self, state: &mut State, alarm: Alarm) {
        let duration = match alarm {
            Alarm::Off => Duration::ZERO,
            Alarm::Check { .. } => CHECK_INTERVAL,
            Alarm::Idle { .. } => MAX_IDLE_PARKING_DURATION,
            Alarm::Close => Duration::from_nanos(1),
        };
        let Some(timer) = self.timer.get().filter(|_| state.alarm != Alarm::Close) else { return };
        state.alarm = alarm;
        let it_value = duration.try_into().expect("the duration is short");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(timer, TimerfdTimerFlags::empty(), &setting).expect("the timer is valid");
    }

    /// Call before this thread waits for a request or is parked.
    fn set_idle_alarm(&self, state: &mut State) {
        let alarm = match state.parked.is_empty() {
            true => Alarm::Off,
            false => Alarm::Idle { request_count: state.request_count },
        };
        if state.reader_count > 0 && discriminant(&state.alarm) != discriminant(&alarm) {
            self.set_alarm(state, alarm);
        }
    }

    fn replace_blocked_readers(&self) {
        let timer = self.timer.get().expect("`start` has created it");
        loop {
            // A signal only causes an early check.
            _ = rustix::io::read(timer, &mut [0; 8]);
            let mut state = self.state.lock();
            let check = Alarm::Check { request_count: state.request_count };
            match state.alarm {
                Alarm::Close => return,
                Alarm::Off => {}
                Alarm::Idle { request_count } => {
                    if request_count == state.request_count {
                        state.unpark_all();
                    }
                    state.alarm = Alarm::Off;
                    self.set_idle_alarm(&mut state);
                }
                alarm if alarm == check && state.reader_count > 0 => {
                    self.set_idle_alarm(&mut state)
                }
                alarm => {
                    self.set_alarm(&mut state, check);
                    if alarm == check {
                        add_reader(state);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::sync::{Barrier, mpsc};

    use super::*;

    const THREAD_COUNT: usize = 4;
    /// A request whose handler ends only when all threads are in such a handler.
    const BLOCKING_REQUEST: u8 = 1;

    #[test]
    fn parked_threads_replace_blocked_handlers_and_exit_with_the_connection() {
        let (device, mut kernel) = io::pipe().unwrap();
        let tokio = tokio::runtime::Runtime::new().unwrap();
        let runtime = Runtime::from_tokio(tokio.handle().clone());
        let readers = Readers::new(runtime, THREAD_COUNT, Duration::from_micros(100));
        readers.start(device.try_clone().unwrap().into()).unwrap();
        let barrier = Barrier::new(THREAD_COUNT);
        let (reply_sender, replies) = mpsc::channel();
        std::thread::scope(|scope| {
            for _ in 0..THREAD_COUNT {
                scope.spawn(|| {
                    let mut request = [0];
                    while (&device).read_exact(&mut request).is_ok() {
                        readers.run_handler(|| {
                            if request == [BLOCKING_REQUEST] {
                                barrier.wait();
                            }
                            reply_sender.send(()).unwrap();
                        });
                    }
                });
            }
            for _ in 0..3 {
                kernel.write_all(&[BLOCKING_REQUEST; THREAD_COUNT]).unwrap();
                assert_eq!(replies.iter().take(THREAD_COUNT).count(), THREAD_COUNT);
                while readers.state.lock().parked.len() < THREAD_COUNT - 1 {
                    kernel.write_all(&[0]).unwrap();
                    replies.recv().unwrap();
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
            drop(kernel);
        });
        assert!(readers.state.lock().parked.is_empty());
    }
}
