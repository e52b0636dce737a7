//! Keeps disk reads out of a group's lock: a reader records what is not in memory, releases the
//! lock, loads all of it in parallel and starts again. See journal/key-value-store.md.

use std::cell::RefCell;
use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::Poll;

use bytes::Bytes;
use stripefold_protocol::{Error, Result};

use crate::state_store::StateStore;

/// Starting a read blocks once the disk's queue is full, so later keys are only recorded.
const MAX_STARTED_READ_COUNT: usize = 16;
/// A key needs a filter per level, an index block and a data block, one after the other.
const MAX_LOAD_PASS_COUNT: usize = 8;
/// One more than the longest page of a reply.
const MAX_LOADED_RANGE_LENGTH: usize = 1025;
/// The number of applied batches for which a node counts as cold after a miss.
const COLD_BATCH_COUNT: u32 = 256;

/// Whether a node has recently missed its caches. If not, loading records in advance wastes time.
#[derive(Default)]
pub(crate) struct RecentMisses(AtomicU32);

impl RecentMisses {
    pub fn record_miss(&self) {
        self.0.store(COLD_BATCH_COUNT, Ordering::Relaxed);
    }

    pub fn is_cold(&self) -> bool {
        self.0.load(Ordering::Relaxed) > 0
    }

    /// Counts one batch of applied entries.
    pub fn count_batch(&self) {
        let decrement = |count: u32| count.checked_sub(1);
        let _ = self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, decrement);
    }
}

/// The reads of one request or batch that would have waited for the disk. Keys include their prefix.
pub struct CacheMisses {
    keys: RefCell<Vec<Bytes>>,
    range: RefCell<Option<Range<Bytes>>>,
    has_loaded_range: bool,
    may_start_reads: bool,
}

impl CacheMisses {
    /// How often a reader starts again before it reads under the lock. An unlink has the longest
    /// chain of dependent keys: partition, entry and inode.
    pub const MAX_ROUND_COUNT: usize = 4;

    /// Without `may_start_reads`, the disk gets no request before the misses are loaded.
    pub fn new(may_start_reads: bool) -> Self {
        Self {
            keys: RefCell::default(),
            range: RefCell::default(),
            has_loaded_range: false,
            may_start_reads,
        }
    }

    pub fn get_count(&self) -> usize {
        self.keys.borrow().len() + usize::from(self.range.borrow().is_some())
    }

    pub(crate) fn may_start_read(&self) -> bool {
        self.may_start_reads && self.get_count() < MAX_STARTED_READ_COUNT
    }

    pub(crate) fn record_key(&self, key: Bytes) -> Error {
        self.keys.borrow_mut().push(key);
        Error::Busy
    }

    /// A scan cannot tell whether it will wait, so the first one always counts as a miss.
    pub(crate) fn record_range(&self, range: Range<Bytes>) -> Result<()> {
        if self.has_loaded_range {
            return Ok(());
        }
        self.range.replace(Some(range));
        Err(Error::Busy)
    }

    /// Blocks until the recorded reads are in memory, and forgets them. The repeated read reports
    /// any error.
    pub(crate) fn load(&mut self, store: &StateStore) {
        let _read = store.watchdog.start_read();
        self.may_start_reads = true;
        let mut keys = self.keys.take();
        for _ in 0..MAX_LOAD_PASS_COUNT {
            if keys.len() > 1 {
                keys.retain(|key| store.try_get(key, true) == Ok(Poll::Pending));
            }
            // The earlier reads end at about the same time as the last one.
            let Some(key) = keys.pop() else { break };
            drop(store.access_store(&key, |store| store.get(&key)));
        }
        if let Some(Range { start, end }) = self.range.take() {
            self.has_loaded_range = true;
            let mut count = 0;
            let mut count_key = |_: &[u8], _: &[u8]| {
                count += 1;
                if count < MAX_LOADED_RANGE_LENGTH {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                }
            };
            drop(store.access_store(&start, |store| store.scan(&start, &end, &mut count_key)));
        }
    }
}
