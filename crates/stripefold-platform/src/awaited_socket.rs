//! Lets a thread that has sent a request receive the reply itself, which saves the wake-up of the reactor's thread.
//!
//! The reactor still watches each socket, so no input depends on this module. See journal/awaited-replies.md.

use std::cell::RefCell;
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Waker;

use futures::task::AtomicWaker;
use parking_lot::Mutex;

use crate::is_readable;

/// Enough for the fragments of one stripe and its commit.
const MAX_COLLECTED_COUNT: usize = 16;

thread_local! {
    /// `Some` during [`AwaitedSocket::collect_written`].
    static WRITTEN_SOCKETS: RefCell<Option<Vec<Arc<AwaitedSocket>>>> = const { RefCell::new(None) };
}

pub struct AwaitedSocket {
    /// `None` once the socket is closed.
    descriptor: Mutex<Option<RawFd>>,
    reader: AtomicWaker,
    has_input: AtomicBool,
}

impl AwaitedSocket {
    /// # Safety
    ///
    /// `descriptor` must stay open until [`Self::forget_descriptor`].
    pub unsafe fn new(descriptor: RawFd) -> Arc<Self> {
        let descriptor = Some(descriptor).into();
        Arc::new(Self { descriptor, reader: AtomicWaker::new(), has_input: false.into() })
    }

    pub fn forget_descriptor(&self) {
        *self.descriptor.lock() = None;
    }

    /// Runs `action`, and adds to `sockets` those to which it writes on this thread.
    pub fn collect_written<T>(sockets: &mut Vec<Arc<Self>>, action: impl FnOnce() -> T) -> T {
        let outer_sockets = WRITTEN_SOCKETS.replace(Some(std::mem::take(sockets)));
        let result = action();
        *sockets = WRITTEN_SOCKETS.replace(outer_sockets).unwrap_or_default();
        result
    }

    pub fn record_write(self: &Arc<Self>) {
        WRITTEN_SOCKETS.with_borrow_mut(|sockets| {
            if let Some(sockets) = sockets
                && sockets.len() < MAX_COLLECTED_COUNT
                && !sockets.iter().any(|socket| Arc::ptr_eq(socket, self))
            {
                sockets.push(self.clone());
            }
        });
    }

    /// Call before each read. Returns true if the socket can have input that the reactor has not seen yet.
    pub fn register_reader(&self, waker: &Waker) -> bool {
        self.reader.register(waker);
        self.has_input.swap(false, SeqCst)
    }

    /// True if the socket has input, and its reader has not been woken for it.
    pub fn has_new_input(&self) -> bool {
        // SAFETY: the descriptor stays open while the lock is held.
        let has_input = |descriptor| is_readable(unsafe { BorrowedFd::borrow_raw(descriptor) });
        !self.has_input.load(SeqCst) && self.descriptor.lock().is_some_and(has_input)
    }

    pub fn wake_reader(&self) {
        self.has_input.store(true, SeqCst);
        self.reader.wake();
    }
}
