//! The threads that make system calls, and what `/proc` shows of them.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use libc::c_long;
use stripefold_coherence::ThreadId;
use stripefold_fuse::Host;
use stripefold_platform::Instant;
use stripefold_protocol::{Errno, Error, Result};

use super::messages::Message;
use super::{Defect, Kernel};

/// What `/proc` shows of a thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Visibility {
    #[default]
    Full,
    /// As under Yama.
    NoSystemCalls,
    /// As for `io_uring`, a 32-bit program, or a mount without `CAP_SYS_PTRACE`.
    UnknownSystemCalls,
    /// The thread was visible at its first request only.
    Lost,
    /// As with `hidepid`.
    Hidden,
    /// Every request has the thread id 0.
    OtherNamespace,
    /// Differs between the threads.
    Mixed,
}

/// The number of a system call, and the flags if it is `openat`.
pub type SystemCall = (c_long, i32);

#[derive(Default)]
pub struct ThreadState {
    visibility: Visibility,
    system_call: Option<SystemCall>,
    last_request_id: u64,
    request_count: u64,
    next_delay: Duration,
    is_preempted: bool,
    truncation_delay: Duration,
    pub(super) write_delay: Duration,
    /// `/proc` shows that its run time stands still.
    is_starved: bool,
    pub is_helper: bool,
    /// The kernel function in which it waits for a lock.
    wait_channel: &'static str,
}

/// A thread of root, which exits when this is dropped. A system call must be polled to its end.
pub struct Thread {
    pub kernel: Arc<Kernel>,
    pub(super) id: ThreadId,
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.kernel.threads.lock().remove(&self.id);
    }
}

impl Thread {
    pub fn new(kernel: &Arc<Kernel>) -> Self {
        use Visibility::*;
        let visibility = match kernel.options.visibility {
            Mixed => *kernel.world.choose_item(&[Full, UnknownSystemCalls, Hidden, OtherNamespace]),
            visibility => visibility,
        };
        Self::with_visibility(kernel, visibility)
    }

    pub(super) fn create_helper(kernel: &Arc<Kernel>) -> Self {
        let thread = Self::with_visibility(kernel, Visibility::Full);
        thread.access_state(|state| state.is_helper = true);
        thread
    }

    pub fn with_visibility(kernel: &Arc<Kernel>, visibility: Visibility) -> Self {
        let id = kernel.next_thread_id.fetch_add(1, Relaxed);
        kernel.threads.lock().insert(id, ThreadState { visibility, ..ThreadState::default() });
        Self { kernel: kernel.clone(), id }
    }

    pub(super) fn access_state<T>(&self, access: impl FnOnce(&mut ThreadState) -> T) -> T {
        access(self.kernel.threads.lock().get_mut(&self.id).expect("the thread has not exited"))
    }

    pub fn get_request_count(&self) -> u64 {
        self.access_state(|state| state.request_count)
    }

    /// The thread gets no CPU for `delay` after its next reply, or after it has taken a cached page.
    pub fn delay_next_reply(&self, delay: Duration) {
        self.access_state(|state| state.next_delay = delay);
    }

    /// The thread gets no CPU for `delay` between the next new size in a GETATTR and its truncation of the pages.
    pub fn delay_next_truncation(&self, delay: Duration) {
        self.access_state(|state| state.truncation_delay = delay);
    }

    /// The thread gets no CPU for `delay` between its next copy to a page and the WRITE.
    pub fn delay_next_write(&self, delay: Duration) {
        self.access_state(|state| state.write_delay = delay);
    }

    pub(super) async fn apply_truncation_delay(&self) {
        let delay = self.access_state(|state| std::mem::take(&mut state.truncation_delay));
        if !delay.is_zero() {
            self.access_state(|state| state.is_starved = true);
            self.kernel.world.sleep(delay).await;
            self.access_state(|state| state.is_starved = false);
        }
    }

    pub(super) async fn apply_delay(&self) {
        let delay = self.access_state(|state| std::mem::take(&mut state.next_delay));
        if !delay.is_zero() {
            self.kernel.world.sleep(delay).await;
        }
    }

    pub(super) async fn wait_in_function<T>(
        &self,
        function: &'static str,
        wait: impl Future<Output = T>,
    ) -> T {
        self.access_state(|state| state.wait_channel = function);
        let result = wait.await;
        self.access_state(|state| state.wait_channel = "");
        result
    }

    /// Returns when the thread runs again after the reply.
    pub(super) async fn send_request(&self, message: Message) -> Result<Bytes> {
        let result = self.send_optional_request(message).await;
        assert!(result != Err(Errno::WouldBlock.into()), "[wrong error] a request got EAGAIN");
        result
    }

    /// Like [`Self::send_request`], for a request that the mount may refuse with `EAGAIN`.
    pub(super) async fn send_optional_request(&self, message: Message) -> Result<Bytes> {
        let reply = self.access_state(|state| {
            let id = if state.visibility == Visibility::OtherNamespace { 0 } else { self.id };
            let (request_id, reply) = self.kernel.connection.send_message(id, message);
            (state.last_request_id, state.request_count) = (request_id, state.request_count + 1);
            reply
        });
        let result = reply.await;
        assert!(
            result != Err(Errno::Interrupted.into()) || self.access_state(|state| state.is_helper),
            "[wrong error] a thread without a signal got EINTR"
        );
        let delay = self.access_state(|state| std::mem::take(&mut state.next_delay));
        self.access_state(|state| state.is_preempted = true);
        self.kernel.world.sleep(delay).await;
        self.kernel.preempt_thread().await;
        self.access_state(|state| state.is_preempted = false);
        result
    }

    pub(super) async fn run_system_call<T>(
        &self,
        system_call: SystemCall,
        body: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.access_state(|state| state.system_call = Some(system_call));
        let result = Box::pin(body).await;
        self.access_state(|state| state.system_call = None);
        if self.kernel.connection.is_closed() { Err(Errno::Io.into()) } else { result }
    }

    /// `retry_estale`. The argument of `attempt` is `LOOKUP_REVAL`.
    pub(super) async fn run_repeatable_call<T, F: Future<Output = Result<T>>>(
        &self,
        system_call: SystemCall,
        attempt: impl Fn(bool) -> F,
    ) -> Result<T> {
        self.run_system_call(system_call, async move {
            match attempt(false).await {
                Err(Error::Posix(Errno::Stale)) => {}
                result => return result,
            }
            attempt(true).await
        })
        .await
    }
}

impl Kernel {
    fn read_thread_file(&self, id: ThreadId, name: &str) -> Option<String> {
        let threads = self.threads.lock();
        let thread = threads.get(&id)?;
        let is_waiting = self.connection.is_pending(thread.last_request_id);
        match (name, thread.visibility, thread.system_call) {
            (_, Visibility::Lost | Visibility::Hidden, _) => None,
            ("status", _, system_call) => {
                let state = if is_waiting || system_call.is_none() {
                    'S'
                } else if thread.is_preempted || thread.is_starved {
                    'R'
                } else {
                    'D'
                };
                Some(format!("State:\t{state}\nUid:\t0\t0\t0\t0\nGid:\t0\t0\t0\t0\nGroups:\t0\n"))
            }
            ("syscall", Visibility::Full, Some((number, flags))) if is_waiting => {
                Some(format!("{number} 0x0 0x0 {flags:#x} 0x0 0x0 0x0 0x7ffd00000000 0x0\n"))
            }
            ("schedstat", ..) if thread.is_starved => Some("1 1 1\n".to_owned()),
            ("wchan", Visibility::Full, _) => Some(thread.wait_channel.to_owned()),
            ("syscall", Visibility::Full, _) => Some("running\n".to_owned()),
            _ => None,
        }
    }
}

impl Host for Kernel {
    fn read_proc_file(&self, path: &str) -> Option<String> {
        match Vec::from_iter(path.split('/'))[..] {
            ["self", "status"] => Some("NSpid:\t1\n".to_owned()),
            [_, "task", id, name] => self.read_thread_file(id.parse().ok()?, name),
            _ => None,
        }
    }

    fn read_proc_link(&self, _: &str) -> Option<PathBuf> {
        None
    }

    fn can_read_proc_file(&self, path: &str) -> bool {
        let id = path.split('/').next().and_then(|id| id.parse().ok());
        let visibility = id.and_then(|id| Some(self.threads.lock().get(&id)?.visibility));
        visibility.is_some_and(|visibility| visibility != Visibility::Hidden)
    }

    fn has_exited(&self, thread_id: ThreadId) -> bool {
        self.options.defect == Some(Defect::UnreadableThreadIsIdle)
            || thread_id != 0 && !self.threads.lock().contains_key(&thread_id)
    }

    fn read_clock(&self) -> Instant {
        self.runtime.now()
    }
}
