//! Decides when the threads of a process poll instead of sleeping.
//!
//! A commit waits for a thread's wake-up after each message, and that thread has cold caches. So while commits
//! follow each other one at a time, and the machine has idle cores, the reactor's thread stays awake. Concurrent
//! commits are limited by CPU time, which polling would waste. See journal/commit-latency.md.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, io};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::runtime::Handle;

/// A serial commit earns one credit. Polling thus needs four of five commits to be serial.
const MIN_POLLING_CREDIT: u32 = 16;
const MAX_CREDIT: u32 = 40;
const CREDIT_PENALTY: u32 = 4;
/// A check takes about 100 us with cold caches.
const LOAD_CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct PollingPolicy {
    /// Tokio's epoll instance. Polling it by `yield_now` would wake another worker each time.
    /// Without polling it is found at its first use, since a runtime for disk I/O alone has none.
    reactor: OnceLock<Option<OwnedFd>>,
    handle: Handle,
    poll_duration: Duration,
    core_count: usize,
    read_runnable_count: fn() -> Option<usize>,
    start: Instant,
    /// In nanoseconds since `start`.
    deadline: AtomicU64,
    history: Mutex<CommitHistory>,
}

#[derive(Default)]
struct CommitHistory {
    credit: u32,
    last_commit_time: Duration,
    next_load_check_time: Duration,
    has_idle_cores: bool,
}

/// The number of threads of the whole machine that are running or waiting for a core.
fn read_runnable_count() -> Option<usize> {
    let line = fs::read_to_string("/proc/loadavg").ok()?;
    line.split([' ', '/']).nth(3)?.parse().ok()
}

/// Does not wait. Also true after an error or the end of the input.
pub fn is_readable(descriptor: impl AsFd) -> bool {
    poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
}

/// Tokio does not expose its epoll descriptor, so this looks for the one that watches a new socket.
fn find_reactor(handle: &Handle) -> io::Result<OwnedFd> {
    let _context = handle.enter();
    let (socket, _peer) = tokio::net::UnixStream::pair()?;
    let (descriptor, inode) = (socket.as_raw_fd(), rustix::fs::fstat(&socket)?.st_ino);
    let (prefix, field) = (format!("tfd: {descriptor:8} "), format!(" ino:{inode:x} "));
    for entry in fs::read_dir("/proc/self/fdinfo")?.flatten() {
        let text = fs::read_to_string(entry.path()).unwrap_or_default();
        if text.lines().any(|line| line.starts_with(&prefix) && line.contains(&field))
            && let Ok(reactor) = entry.file_name().to_string_lossy().parse()
        {
            // SAFETY: `handle` keeps the descriptors of its reactor open.
            return unsafe { BorrowedFd::borrow_raw(reactor) }.try_clone_to_owned();
        }
    }
    Err(io::ErrorKind::NotFound.into())
}

impl PollingPolicy {
    pub fn new(handle: &Handle, poll_duration: Duration) -> Self {
        // The search takes longer once the process has many sockets.
        let reactor = match poll_duration.is_zero() {
            true => OnceLock::new(),
            false => OnceLock::from(find_reactor(handle).ok()),
        };
        Self {
            reactor,
            handle: handle.clone(),
            poll_duration,
            core_count: std::thread::available_parallelism().map_or(1, usize::from),
            read_runnable_count,
            start: Instant::now(),
            deadline: AtomicU64::new(0),
            history: Mutex::default(),
        }
    }

    /// Also true if that is unknown.
    pub fn has_reactor_event(&self) -> bool {
        self.reactor
            .get_or_init(|| find_reactor(&self.handle).ok())
            .as_ref()
            .is_none_or(is_readable)
    }

    pub fn should_poll(&self, now: Instant) -> bool {
        now - self.start < Duration::from_nanos(self.deadline.load(Relaxed))
    }

    /// Zero unless the machine has idle cores.
    pub fn get_poll_duration(&self, now: Instant) -> Duration {
        let may_poll = !self.poll_duration.is_zero()
            && self.has_idle_cores(&mut self.history.lock(), now - self.start);
        if may_poll { self.poll_duration } else { Duration::ZERO }
    }

    fn has_idle_cores(&self, history: &mut CommitHistory, now: Duration) -> bool {
        if now >= history.next_load_check_time {
            history.next_load_check_time = now + LOAD_CHECK_INTERVAL;
            // Half, because two hardware threads usually share a core. The count includes this thread,
            // and those of other processes that poll.
            history.has_idle_cores =
                (self.read_runnable_count)().is_some_and(|count| count < self.core_count / 2);
        }
        history.has_idle_cores
    }

    pub fn record_commit(&self, now: Instant, is_concurrent: bool) {
        let (mut history, now) = (self.history.lock(), now - self.start);
        let interval = now.saturating_sub(std::mem::replace(&mut history.last_commit_time, now));
        history.credit = match is_concurrent || interval >= self.poll_duration {
            true => history.credit.saturating_sub(CREDIT_PENALTY),
            false => MAX_CREDIT.min(history.credit + 1),
        };
        let is_serial = history.credit >= MIN_POLLING_CREDIT;
        let should_poll = is_serial && self.has_idle_cores(&mut history, now);
        let deadline = should_poll.then(|| now + self.poll_duration);
        self.deadline.store(deadline.unwrap_or_default().as_nanos() as u64, Relaxed);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    const POLL_DURATION: Duration = Duration::from_millis(3);

    /// Sees 16 cores and one runnable thread.
    pub fn create_idle_policy(handle: &Handle, poll_duration: Duration) -> PollingPolicy {
        let policy = PollingPolicy::new(handle, poll_duration);
        PollingPolicy { core_count: 16, read_runnable_count: || Some(1), ..policy }
    }

    /// Records 100 commits, and counts those after which `policy` polls.
    fn count_polls(policy: PollingPolicy, interval_ms: u64, concurrent_period: u64) -> usize {
        let record_commit = |index: &u64| {
            let now = policy.start + Duration::from_millis(index * interval_ms);
            policy.record_commit(now, index.is_multiple_of(concurrent_period));
            assert!(!policy.should_poll(now + POLL_DURATION));
            policy.should_poll(now)
        };
        (1..=100).filter(record_commit).count()
    }

    #[test]
    fn polling_needs_frequent_serial_commits_and_idle_cores() {
        let tokio = tokio::runtime::Runtime::new().unwrap();
        let create_policy = || create_idle_policy(tokio.handle(), POLL_DURATION);
        assert_eq!(count_polls(create_policy(), 1, 50), 85);
        assert_eq!(count_polls(create_policy(), 1, 5), 0);
        assert_eq!(count_polls(create_policy(), 3, 50), 0);
        assert_eq!(create_policy().get_poll_duration(Instant::now()), POLL_DURATION);
        for policy in [
            create_idle_policy(tokio.handle(), Duration::ZERO),
            PollingPolicy { core_count: 2, ..create_policy() },
            PollingPolicy { read_runnable_count: || Some(8), ..create_policy() },
            PollingPolicy { read_runnable_count: || None, ..create_policy() },
        ] {
            assert_eq!(policy.get_poll_duration(policy.start), Duration::ZERO);
            assert_eq!(count_polls(policy, 1, 50), 0);
        }
    }

    #[test]
    fn reactor_has_an_event_once_a_socket_is_readable() {
        let tokio = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
        let policy = PollingPolicy::new(tokio.handle(), POLL_DURATION);
        let listener = tokio.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        assert!(!policy.has_reactor_event());
        let _socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        poll(&mut [PollFd::new(&listener, PollFlags::IN)], None).unwrap();
        assert!(policy.has_reactor_event());
    }

    #[test]
    fn runnable_count_includes_the_caller() {
        assert!(read_runnable_count() >= Some(1));
    }
}
