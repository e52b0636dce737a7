//! Tracks who can hold the last page of a file, which the kernel pads with zeros.
//!
//! A `read` takes its pages before it reads the size. If the size rises in between, it returns the
//! padding as data, even from a page that has been dropped.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use stripefold_protocol::{InodeId, Result};

use super::OpenFiles;

const MAX_READER_THREAD_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct PageReaders {
    has_readers: AtomicBool,
    /// The threads that have last opened or read the file, oldest first.
    threads: Mutex<Vec<u32>>,
    /// Counts the padded pages that the kernel has been given. The first is from before the open.
    padded_count: AtomicU64,
    /// This many of them have left the page cache.
    dropped_count: AtomicU64,
    /// No reader holds one of this many any more.
    released_count: AtomicU64,
    /// The lower bound of the kernel's size that release 0.4.0 has handed over.
    pub restored_size: AtomicU64,
}

impl PageReaders {
    pub fn new() -> Self {
        Self { padded_count: 1.into(), ..Self::default() }
    }

    pub fn record_reader(&self) {
        self.has_readers.store(true, SeqCst);
    }

    pub fn has_readers(&self) -> bool {
        self.has_readers.load(SeqCst)
    }

    pub fn record_padded_page(&self) {
        self.padded_count.fetch_add(1, SeqCst);
    }

    pub fn get_padded_count(&self) -> u64 {
        self.padded_count.load(SeqCst)
    }

    /// The first `padded_count` padded pages have left the page cache.
    pub fn record_dropped_pages(&self, padded_count: u64) {
        self.dropped_count.fetch_max(padded_count, SeqCst);
    }
}

impl OpenFiles {
    /// True if a handle of the open file `inode` has been able to use the kernel's pages.
    pub fn has_page_readers(&self, inode: InodeId) -> bool {
        self.0.open_inodes.find(inode).is_some_and(|open| open.readers.has_readers())
    }

    /// The kernel gets a page of `inode` that ends before the file does.
    pub fn record_padded_page(&self, inode: InodeId) {
        self.0.open_inodes.find(inode).inspect(|open| open.readers.record_padded_page());
    }

    /// False if the kernel has loaded no partial last page of `inode` since that was dropped.
    pub fn can_have_padded_page(&self, inode: InodeId) -> bool {
        self.0.open_inodes.find(inode).is_some_and(|open| {
            open.readers.dropped_count.load(SeqCst) < open.readers.get_padded_count()
        })
    }

    /// The thread `thread_id` can read the kernel's pages of the open file `inode`.
    pub fn record_reader_thread(&self, inode: InodeId, thread_id: u32) {
        let Some(open) = self.0.open_inodes.find(inode) else { return };
        open.readers.record_reader();
        let mut threads = open.readers.threads.lock();
        threads.retain(|id| *id != thread_id);
        if threads.len() == MAX_READER_THREAD_COUNT {
            threads.remove(0);
        }
        threads.push(thread_id);
    }

    /// Runs `invalidation`, which drops the padded page of `inode`. Then passes the threads that can still
    /// hold such a page to `wait_for_threads`.
    pub async fn drop_padded_page<F: Future<Output = Result<()>>>(
        &self,
        inode: InodeId,
        invalidation: impl Future<Output = Result<()>>,
        wait_for_threads: impl FnOnce(Vec<u32>) -> F,
    ) -> Result<()> {
        let Some(open) = self.0.open_inodes.find(inode) else { return Ok(()) };
        let (readers, padded_count) = (&open.readers, open.readers.get_padded_count());
        invalidation.await?;
        readers.record_dropped_pages(padded_count);
        if readers.released_count.load(SeqCst) < readers.get_padded_count() {
            let threads = readers.threads.lock().clone();
            wait_for_threads(threads).await?;
            readers.released_count.fetch_max(padded_count, SeqCst);
        }
        Ok(())
    }

    /// Each open file with [`PageReaders::restored_size`].
    pub fn list_restored_sizes(&self) -> Vec<(InodeId, u64)> {
        let inodes = self.0.open_inodes.list_all();
        inodes.iter().map(|open| (open.id, open.readers.restored_size.load(SeqCst))).collect()
    }
}
