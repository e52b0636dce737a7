//! Finds out when each request that the kernel has queued so far has been through its handler.

use std::fs;
use std::time::{Duration, Instant};

use crate::readers::{Readers, THREAD_NAME_PREFIX};

/// How long a thread is given to reach its handler if `/proc` does not show its state.
const UNOBSERVED_DELAY: Duration = Duration::from_millis(100);
/// Exceeds the length of the kernel's queue, which has one request per caller and the background
/// requests. The queue is FIFO, so it need not become empty.
const MAX_QUEUE_LENGTH: u64 = 1 << 15;

#[derive(Default)]
pub struct RequestBarrier {
    /// The handlers that all threads had completed at the first check.
    initial_handler_count: Option<u64>,
    /// Set once the queued requests are read: that time, and the handler count of each thread that
    /// can still have a request from before it.
    threads: Option<(Instant, Vec<(usize, u64)>)>,
}

/// The index of one the reader threads.
fn parse_thread_index(name: &str) -> Option<usize> {
    name.strip_prefix(THREAD_NAME_PREFIX)?.parse().ok()
}

pub struct ReaderStatus {
    pub id: u32,
    index: usize,
    /// False for a thread that the kernel has given a request.
    is_sleeping: bool,
}

pub fn list_reader_threads() -> impl Iterator<Item = ReaderStatus> {
    let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    tasks.filter_map(|task| {
        let status = fs::read_to_string(task.path().join("stat")).ok()?;
        let (id, suffix) = status.split_once(" (")?;
        let (name, fields) = suffix.rsplit_once(") ")?;
        let (id, index) = (id.parse().ok()?, parse_thread_index(name)?);
        Some(ReaderStatus { id, index, is_sleeping: fields.starts_with('S') })
    })
}

impl RequestBarrier {
    /// Call repeatedly until it returns true.
    pub fn has_passed(&mut self, readers: &Readers) -> bool {
        let total_count = readers.get_handler_counts().iter().sum();
        let handled_count = total_count - *self.initial_handler_count.get_or_insert(total_count);
        if self.threads.is_none() && handled_count < MAX_QUEUE_LENGTH && readers.has_request() {
            return false;
        }
        let handler_counts = readers.get_handler_counts();
        let (start, threads) = (self.threads).get_or_insert_with(|| {
            (Instant::now(), handler_counts.iter().copied().enumerate().collect())
        });
        let states =
            Vec::from_iter(list_reader_threads().map(|thread| (thread.index, thread.is_sleeping)));
        let notifying_index = readers.find_notifying_thread();
        threads.retain(|&(index, count)| {
            handler_counts[index] == count
                && !states.contains(&(index, true))
                && notifying_index != Some(index)
        });
        threads.is_empty() || states.is_empty() && start.elapsed() >= UNOBSERVED_DELAY
    }
}
