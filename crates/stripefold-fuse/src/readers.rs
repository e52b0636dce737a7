//! The threads that read requests from the kernel, and how many of them do.
//!
//! The kernel wakes the reader that has slept longest, whose caches are the coldest. So the threads
//! that the load does not need are parked at the end of a handler, and the remaining reader polls
//! briefly for the caller's next request. See journal/fuse-readers.md. While requests follow each other closely
//! and the machine has idle cores, it also polls for the cluster's replies. See journal/awaited-replies.md.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use stripefold_platform::{AwaitedSocket, BoxFuture, Runtime, is_readable};

use crate::connection::{Connection, REQUEST_BUFFER_LENGTH};
use crate::inline_notifications::InlineNotifications;
use crate::poll_credit::PollCredit;
use crate::wire::{Request, TransferIn, opcodes};

/// The name of a reader is this and its index.
pub const THREAD_NAME_PREFIX: &str = "fuse-";

/// Handlers that block for this long get a replacement. One can depend on another request, as when it
/// reads `/proc` for a process that is closing files in `execve`.
const CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// A reader is added after this many consecutive handlers that ended with a request waiting.
const BACKLOG_LIMIT: u32 = 16;
/// A backlog of this length shows concurrent callers, who keep two readers for the next requests.
const CONCURRENT_BACKLOG_COUNT: u32 = 6;
const CONCURRENT_REQUEST_COUNT: u64 = 256;
/// Longer copies take more time than a wake-up, so concurrent streams get a reader each.
const MAX_SHORT_COPY_LENGTH: u32 = 64 << 10;
/// A *series* has this many requests, which is several files, with at most `MAX_SERIES_GAP` between their starts.
/// It shows a job whose time depends on the mount.
const MIN_SERIES_LENGTH: u32 = 32;
const MAX_SERIES_GAP: Duration = Duration::from_millis(4);
/// In a series with idle cores, a poll for the next request is this many times as long.
const SERIES_POLL_FACTOR: u32 = 5;

/// Returns the task that sends the reply, if there is one.
type Handler<'a> = &'a (dyn Fn(Request) -> Option<BoxFuture<'static, ()>> + Sync);

pub struct Readers {
    runtime: Runtime,
    notifications: InlineNotifications,
    connection: Arc<Connection>,
    poll_duration: Duration,
    state: Mutex<State>,
    /// By index, what each parked thread waits for.
    wakeups: Vec<Condvar>,
    /// Wakes the monitor.
    timer: OwnedFd,
}

#[derive(Default)]
struct State {
    /// Threads that are neither in a handler nor parked.
    reader_count: usize,
    /// The last one has the warmest caches.
    parked_indexes: Vec<usize>,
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
    last_request_time: Option<Instant>,
    series_length: u32,
    request_credit: PollCredit,
    reply_credit: PollCredit,
    /// The `request_count` at which the timer was set, unless it is off.
    checked_count: Option<u64>,
    is_closed: bool,
}

impl State {
    fn record_request(&mut self, now: Instant) {
        self.request_count += 1;
        let previous_time = self.last_request_time.replace(now);
        self.series_length = match previous_time.is_some_and(|time| now - time <= MAX_SERIES_GAP) {
            true => self.series_length.saturating_add(1),
            false => 1,
        };
    }

    /// True if the one thread that the load needs is handling a request of a series.
    fn is_in_series(&self) -> bool {
        self.reader_count == 0 && self.series_length >= MIN_SERIES_LENGTH
    }
}

impl Readers {
    pub fn new(
        runtime: Runtime,
        connection: Arc<Connection>,
        thread_count: usize,
        poll_duration: Duration,
    ) -> io::Result<Arc<Self>> {
        let state = State {
            reader_count: thread_count,
            handler_counts: vec![0; thread_count],
            ..State::default()
        };
        Ok(Arc::new(Self {
            runtime,
            notifications: InlineNotifications::default(),
            connection,
            poll_duration,
            state: state.into(),
            wakeups: (0..thread_count).map(|_| Condvar::new()).collect(),
            timer: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
        }))
    }

    /// Starts the readers and monitors them. Returns when the connection has ended.
    pub fn serve_requests(&self, handler: Handler) -> io::Result<()> {
        std::thread::scope(|scope| {
            let start_reader = |index| {
                let builder =
                    std::thread::Builder::new().name(format!("{THREAD_NAME_PREFIX}{index}"));
                builder
                    .spawn_scoped(scope, move || self.run_reader(index, handler))
                    .inspect_err(|_| self.close())
            };
            let threads: Vec<_> = (0..self.wakeups.len()).map(start_reader).collect();
            self.replace_blocked_readers();
            threads.into_iter().try_for_each(|thread| {
                thread?
                    .join()
                    .unwrap_or_else(|_| Err(io::Error::other("a FUSE thread has panicked")))
            })
        })
    }

    fn run_reader(&self, index: usize, handler: Handler) -> io::Result<()> {
        scopeguard::defer!(self.close());
        let mut buffer = vec![0; REQUEST_BUFFER_LENGTH];
        while let Some(request) = self.connection.read_request(&mut buffer)? {
            // The unmount of a `fuseblk` waits for this reply, and then ends the connection.
            if request.header.opcode == opcodes::DESTROY {
                self.connection.send_reply(request.header.unique, Ok(&[]));
                continue;
            }
            let (is_copying, is_in_series) = self.enter_handler(request);
            let series_poll_duration = Some(&self.runtime)
                .filter(|_| is_in_series)
                .map(Runtime::get_poll_duration)
                .filter(|duration| !duration.is_zero());
            let is_answered = handler(request).is_none_or(|task| match series_poll_duration {
                Some(duration) => self.run_task_with_replies(index, task, duration),
                None => self.start_task(index, task),
            });
            let factor = if series_poll_duration.is_some() { SERIES_POLL_FACTOR } else { 1 };
            self.leave_handler(index, is_copying, is_answered.then(|| factor * self.poll_duration));
        }
        Ok(())
    }

    fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.reader_count += state.parked_indexes.len();
        state.parked_indexes.drain(..).for_each(|index| _ = self.wakeups[index].notify_one());
        self.set_timer(Duration::from_nanos(1));
    }

    fn add_reader(&self, mut state: MutexGuard<'_, State>) {
        if let Some(index) = state.parked_indexes.pop() {
            state.reader_count += 1;
            // The wake-up is slow, and must not delay the other readers.
            drop(state);
            self.wakeups[index].notify_one();
        }
    }

    /// Returns whether `request` is a long copy of one of several streams, and [`State::is_in_series`].
    fn enter_handler(&self, mut request: Request) -> (bool, bool) {
        let header = request.header;
        let is_long_copy = matches!(header.opcode, opcodes::READ | opcodes::WRITE)
            && request
                .take_arguments()
                .is_ok_and(|transfer: TransferIn| transfer.size > MAX_SHORT_COPY_LENGTH);
        let writer = (header.opcode == opcodes::WRITE && header.pid != 0).then_some(header.pid);
        let mut state = self.state.lock();
        state.reader_count -= 1;
        state.record_request(Instant::now());
        // One thread's writes are serial, and faster on one reader that polls.
        let is_serial =
            std::mem::replace(&mut state.last_writer, writer) == writer && writer.is_some();
        let is_copying = is_long_copy && !is_serial;
        let is_in_series = state.is_in_series() && !is_copying;
        if state.reader_count == 0 {
            if state.checked_count.is_none() {
                self.schedule_check(&mut state);
            }
            if is_copying {
                self.add_reader(state);
            }
        }
        (is_copying, is_in_series)
    }

    /// Runs `task` until it has to wait. Returns true if its caller can send another request at once.
    fn start_task(&self, index: usize, task: BoxFuture<'static, ()>) -> bool {
        let mut is_answered = false;
        self.run_tasks(index, || is_answered = self.runtime.poll_then_spawn(task)) || is_answered
    }

    /// Like [`Self::start_task`], but then receives the replies to the messages of `task` for up to
    /// `poll_duration`, or until another request waits.
    fn run_task_with_replies(
        &self,
        index: usize,
        task: BoxFuture<'static, ()>,
        poll_duration: Duration,
    ) -> bool {
        let (has_ended, mut sockets) = (Arc::new(AtomicBool::new(false)), Vec::new());
        let end_flag = has_ended.clone();
        let task = Box::pin(task.map(move |()| end_flag.store(true, Relaxed)));
        let is_answered =
            AwaitedSocket::collect_written(&mut sockets, || self.start_task(index, task));
        if is_answered || sockets.is_empty() || !self.state.lock().reply_credit.admit_poll() {
            return is_answered;
        }
        let deadline = Instant::now() + poll_duration;
        while !has_ended.load(Relaxed) && Instant::now() < deadline {
            if let Some(socket) = sockets.iter().find(|socket| socket.has_new_input()).cloned() {
                let receive_input = || self.run_tasks(index, || socket.wake_reader());
                AwaitedSocket::collect_written(&mut sockets, receive_input);
            } else if self.has_request() {
                return false;
            }
        }
        let has_ended = has_ended.load(Relaxed);
        self.state.lock().reply_credit.record_outcome(has_ended);
        has_ended
    }

    /// Runs the tasks that `wake_tasks` wakes. Returns true if this thread has sent a notification for them.
    fn run_tasks(&self, index: usize, wake_tasks: impl FnOnce()) -> bool {
        let runtime = &self.runtime;
        // The first replacement can block in a handler too.
        let can_block = || {
            let mut state = self.state.lock();
            state.notifying_index = Some(index);
            state.parked_indexes.len() >= 2
        };
        self.notifications.run_handler(runtime, can_block, || runtime.run_woken_tasks(wake_tasks))
    }

    /// Returns when the thread should read the next request. `poll_duration` is `None` if the caller still waits.
    fn leave_handler(&self, index: usize, is_copying: bool, poll_duration: Option<Duration>) {
        let has_backlog = self.has_request();
        let mut state = self.state.lock();
        state.handler_counts[index] += 1;
        state.notifying_index.take_if(|other| *other == index);
        state.backlog_count = if has_backlog { state.backlog_count + 1 } else { 0 };
        if state.backlog_count >= CONCURRENT_BACKLOG_COUNT {
            state.concurrency_end = state.request_count + CONCURRENT_REQUEST_COUNT;
        }
        let min_count = if state.request_count < state.concurrency_end { 2 } else { 1 };
        if !(has_backlog || is_copying || state.reader_count < min_count || state.is_closed) {
            state.parked_indexes.push(index);
            self.cancel_check(&mut state);
            // parking_lot has no spurious wake-ups.
            return self.wakeups[index].wait(&mut state);
        }
        state.reader_count += 1;
        if state.backlog_count == BACKLOG_LIMIT {
            state.backlog_count = 0;
            self.add_reader(state);
        } else if !has_backlog && state.reader_count == 1 {
            let poll_duration = poll_duration.filter(|_| state.request_credit.admit_poll());
            drop(state);
            if !poll_duration.is_some_and(|duration| self.poll_for_request(duration)) {
                self.cancel_check(&mut self.state.lock());
            }
        } else if !has_backlog {
            self.cancel_check(&mut state);
        }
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
        is_readable(&self.connection.0)
    }

    /// Does not yield: behind a compiler, the only reader would wait for a whole time slice.
    fn poll_for_request(&self, duration: Duration) -> bool {
        let deadline = Instant::now() + duration;
        let mut is_found = false;
        while !is_found && Instant::now() < deadline {
            is_found = self.has_request();
        }
        self.state.lock().request_credit.record_outcome(is_found);
        is_found
    }

    /// Unlike a condition variable, the timer is set and postponed without a wake-up of the monitor.
    /// A `duration` of zero turns it off.
    fn set_timer(&self, duration: Duration) {
        let it_value = duration.try_into().expect("the duration is short");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
            .expect("the timer is valid");
    }

    fn schedule_check(&self, state: &mut State) {
        if !state.is_closed {
            state.checked_count = Some(state.request_count);
            self.set_timer(CHECK_INTERVAL);
        }
    }

    /// Call before this thread waits for a request or is parked.
    fn cancel_check(&self, state: &mut State) {
        if state.reader_count > 0 && !state.is_closed && state.checked_count.take().is_some() {
            self.set_timer(Duration::ZERO);
        }
    }

    /// Adds a reader whenever there has been neither a reader nor a new request for [`CHECK_INTERVAL`].
    fn replace_blocked_readers(&self) {
        loop {
            // A signal only causes an early check.
            _ = rustix::io::read(&self.timer, &mut [0; 8]);
            let mut state = self.state.lock();
            if state.is_closed {
                return;
            }
            let Some(checked_count) = state.checked_count else { continue };
            let is_stalled = checked_count == state.request_count;
            if is_stalled && state.reader_count > 0 {
                self.cancel_check(&mut state);
                continue;
            }
            self.schedule_check(&mut state);
            if is_stalled {
                self.add_reader(state);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::{AsFd, AsRawFd};
    use std::os::unix::net::UnixStream;
    use std::sync::{Barrier, mpsc};
    use std::task::Poll;

    use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};

    use super::*;
    use crate::wire::InHeader;

    const THREAD_COUNT: usize = 4;
    /// The handler of this request ends only when all threads are in such a handler.
    const BLOCKING_OPCODE: u32 = opcodes::LOOKUP;

    fn create_readers(tokio: &tokio::runtime::Runtime) -> (Arc<Readers>, OwnedFd) {
        let (device, kernel) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
                .unwrap();
        let runtime = Runtime::from_tokio(tokio.handle().clone());
        let (connection, poll_duration) =
            (Arc::new(Connection(device)), Duration::from_micros(100));
        (Readers::new(runtime, connection, THREAD_COUNT, poll_duration).unwrap(), kernel)
    }

    /// Sends a request on a new socket, and ends with its reply. No reactor watches that socket.
    fn create_calling_task() -> (BoxFuture<'static, ()>, UnixStream) {
        let (socket, peer) = UnixStream::pair().unwrap();
        // SAFETY: the guard forgets the descriptor before it drops `socket`.
        let awaited = unsafe { AwaitedSocket::new(socket.as_raw_fd()) };
        let guard =
            scopeguard::guard((awaited, socket), |(awaited, _)| awaited.forget_descriptor());
        let task = std::future::poll_fn(move |context| {
            let (awaited, _) = &*guard;
            awaited.record_write();
            if awaited.register_reader(context.waker()) { Poll::Ready(()) } else { Poll::Pending }
        });
        (Box::pin(task), peer)
    }

    #[test]
    fn poll_for_replies_ends_with_the_task_the_timeout_or_the_next_request() {
        let tokio = tokio::runtime::Runtime::new().unwrap();
        let long_duration = Duration::from_secs(3600);
        for (has_reply, has_request, poll_duration) in [
            (true, false, long_duration),
            (false, true, long_duration),
            (false, false, Duration::from_millis(1)),
        ] {
            let ((readers, kernel), (task, peer)) = (create_readers(&tokio), create_calling_task());
            for (is_written, socket) in [(has_reply, peer.as_fd()), (has_request, kernel.as_fd())] {
                is_written.then(|| rustix::io::write(socket, &[0]).unwrap());
            }
            assert_eq!(readers.run_task_with_replies(0, task, poll_duration), has_reply);
        }
    }

    #[test]
    fn series_needs_close_requests_and_a_single_reader() {
        let (mut state, mut now) = (State::default(), Instant::now());
        let mut count_series_requests = |gap, reader_count| {
            let record_request = |_: &u32| {
                now += gap;
                state.reader_count = reader_count;
                state.record_request(now);
                state.is_in_series()
            };
            (0..MIN_SERIES_LENGTH + 9).filter(record_request).count()
        };
        assert_eq!(count_series_requests(MAX_SERIES_GAP, 0), 10);
        assert_eq!(count_series_requests(MAX_SERIES_GAP, 1), 0);
        assert_eq!(count_series_requests(2 * MAX_SERIES_GAP, 0), 0);
    }

    #[test]
    fn parked_threads_replace_blocked_handlers_and_exit_with_the_connection() {
        let tokio = tokio::runtime::Runtime::new().unwrap();
        let (readers, kernel) = create_readers(&tokio);
        let barrier = Barrier::new(THREAD_COUNT);
        let (reply_sender, replies) = mpsc::channel();
        let handle_request = |request: Request| {
            if request.header.opcode == BLOCKING_OPCODE {
                barrier.wait();
            }
            reply_sender.send(()).unwrap();
            None
        };
        let send_request = |kernel: &OwnedFd, opcode: u32| {
            let mut message = [0; size_of::<InHeader>()];
            message[4..8].copy_from_slice(&opcode.to_ne_bytes());
            rustix::io::write(kernel, &message).unwrap();
        };
        std::thread::scope(|scope| {
            // Unlike `/dev/fuse`, a closed socket gives an empty message, which is an error.
            scope.spawn(|| drop(readers.serve_requests(&handle_request)));
            for _ in 0..3 {
                (0..THREAD_COUNT).for_each(|_| send_request(&kernel, BLOCKING_OPCODE));
                assert_eq!(replies.iter().take(THREAD_COUNT).count(), THREAD_COUNT);
                while readers.state.lock().parked_indexes.len() < THREAD_COUNT - 1 {
                    send_request(&kernel, opcodes::GETATTR);
                    replies.recv().unwrap();
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
            drop(kernel);
        });
        assert!(readers.state.lock().parked_indexes.is_empty());
    }
}
