//! Keeps the reader threads out of `read` during an `execve`.
//!
//! `execve` kills the other threads, and the kernel fails a request with `EIO` if its reader is killed
//! while it copies that request. Only a signal ends that `read`, so they wait in a signal handler.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::event::{Timespec, poll};

use crate::procfs::find_field;
use crate::request_barrier::list_reader_threads;

const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

static IS_SUSPENDED: AtomicBool = AtomicBool::new(false);
static SUSPENDED_COUNT: AtomicUsize = AtomicUsize::new(0);

extern "C" fn wait_while_suspended(_signal: libc::c_int) {
    SUSPENDED_COUNT.fetch_add(1, SeqCst);
    while IS_SUSPENDED.load(SeqCst) {
        let _ = poll(&mut [], Some(&POLL_INTERVAL));
    }
    SUSPENDED_COUNT.fetch_sub(1, SeqCst);
}

/// The threads continue when this is dropped. Until then they can hold any lock.
pub struct ReaderSuspension(());

impl Drop for ReaderSuspension {
    fn drop(&mut self) {
        IS_SUSPENDED.store(false, SeqCst);
    }
}

/// `/proc` can belong to an outer PID namespace, in which the thread has `proc_id`.
fn read_own_thread_id(proc_id: u32) -> Option<u32> {
    let status = std::fs::read_to_string(format!("/proc/self/task/{proc_id}/status")).ok()?;
    find_field(&status, "NSpid:")?.split_whitespace().next_back()?.parse().ok()
}

pub fn suspend_readers(thread_count: usize) -> Result<ReaderSuspension> {
    // SAFETY: the handler uses only atomics and a system call that leaves `errno` alone.
    unsafe { libc::signal(libc::SIGURG, wait_while_suspended as *const () as libc::sighandler_t) };
    let (deadline, suspension) = (Instant::now() + SUSPENSION_TIMEOUT, ReaderSuspension(()));
    let mut thread_ids = Vec::new();
    while thread_ids.len() < thread_count && Instant::now() < deadline {
        thread_ids =
            list_reader_threads().filter_map(|thread| read_own_thread_id(thread.id)).collect();
    }
    IS_SUSPENDED.store(true, SeqCst);
    for id in thread_ids {
        // SAFETY: the call takes only integers, and reaches only threads of this process.
        unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), id, libc::SIGURG) };
    }
    while SUSPENDED_COUNT.load(SeqCst) < thread_count {
        ensure!(
            Instant::now() < deadline,
            "a FUSE thread did not stop within {SUSPENSION_TIMEOUT:?}"
        );
        let _ = poll(&mut [], Some(&POLL_INTERVAL));
    }
    Ok(suspension)
}
