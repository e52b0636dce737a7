//! Detects that a file is larger than the kernel believes.
//!
//! `splice` and page faults end at the kernel's size without asking for a newer one. The kernel also
//! pads the last page with zeros. When a reply carries a larger size, it sets the size first and
//! drops the pages afterwards, so a concurrent reader would take the padding for data.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{InodeId, Result};

use super::Client;
use super::overtaken_appends::RecentWriteBacks;
use super::zeroed_gaps::{GapCheckpoint, ZeroedGaps};

/// A notification that has raised the size can wait for a page whose write-back the truncation suspends.
const SIZE_LOCK_TIMEOUT: Tunable = Tunable::from_secs(1);
const MAX_READER_THREAD_COUNT: usize = 64;

/// Where the kernel's cached pages of an open file can be padded.
#[derive(Default)]
pub(super) struct Padding {
    /// The kernel's size is at least this, and no padding starts below it.
    start: AtomicU64,
    has_readers: AtomicBool,
    /// Keeps a notification from raising the size after a truncation has lowered it.
    size_lock: tokio::sync::Mutex<()>,
    /// The same for the notification of a READ, whose page the holder of `size_lock` can wait for.
    load_size_lock: tokio::sync::RwLock<()>,
    /// The sizes in the running notifications.
    notified_sizes: Mutex<Vec<u64>>,
    truncation_start: Mutex<Option<Instant>>,
    /// The threads that have last opened or read the file, oldest first.
    reader_threads: Mutex<Vec<u32>>,
    /// Counts the padded pages that the kernel has been given. The first is from before the open.
    page_count: AtomicU64,
    /// The padded pages that READs have loaded, and where the padding starts in the last.
    load_count: AtomicU64,
    last_loaded_start: AtomicU64,
    /// No reader holds one of this many pages any more.
    released_page_count: AtomicU64,
    pub recent_write_backs: Mutex<RecentWriteBacks>,
    pub gaps: Mutex<ZeroedGaps>,
}

impl Padding {
    pub fn new(size: u64) -> Self {
        let gaps = ZeroedGaps::new(size).into();
        Self { start: size.into(), page_count: 1.into(), gaps, ..Self::default() }
    }

    /// A write through the page cache keeps the last page padded.
    pub fn record_written_page(&self) {
        self.page_count.fetch_add(1, SeqCst);
    }

    /// A READ has ended at `size`.
    pub fn record_short_load(&self, size: u64) {
        self.record_max_size(size);
        self.last_loaded_start.store(size, SeqCst);
        self.load_count.fetch_add(1, SeqCst);
        self.page_count.fetch_add(1, SeqCst);
    }

    pub fn record_reader(&self) {
        self.has_readers.store(true, SeqCst);
    }

    pub fn has_readers(&self) -> bool {
        self.has_readers.load(SeqCst)
    }

    pub fn get_start(&self) -> u64 {
        self.start.load(SeqCst)
    }

    /// A reply tells the kernel that the file ends at `size`.
    pub fn record_max_size(&self, size: u64) {
        self.start.fetch_min(size, SeqCst);
        self.gaps.lock().record_max_size(size);
        self.recent_write_backs.lock().record_max_size(size);
    }

    /// The kernel knows that the file has at least `size` bytes.
    pub fn record_min_size(&self, size: u64) {
        self.start.fetch_max(size, SeqCst);
    }

    pub fn record_truncation(&self, size: u64) {
        self.start.store(size, SeqCst);
        self.gaps.lock().record_max_size(size);
        self.recent_write_backs.lock().record_max_size(size);
    }

    /// Runs `truncation`, which sets `size`.
    pub async fn run_truncation(
        &self,
        runtime: &Runtime,
        size: u64,
        truncation: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        *self.truncation_start.lock() = Some(runtime.now());
        scopeguard::defer!(*self.truncation_start.lock() = None);
        let locks = async { (self.size_lock.lock().await, self.load_size_lock.write().await) };
        let _locks = runtime.run_with_timeout(SIZE_LOCK_TIMEOUT.get_value(), locks).await;
        truncation.await.map(|()| self.record_truncation(size))
    }
}

impl Client {
    /// The start of the running truncation of the open file `inode`.
    pub(super) fn find_truncation_start(&self, inode: InodeId) -> Option<Instant> {
        *self.0.open_inodes.find(inode)?.padding.truncation_start.lock()
    }

    /// The thread `thread_id` can read the kernel's pages of the open file `inode`.
    pub fn record_reader_thread(&self, inode: InodeId, thread_id: u32) {
        let Some(open) = self.0.open_inodes.find(inode) else { return };
        let mut threads = open.padding.reader_threads.lock();
        threads.retain(|id| *id != thread_id);
        if threads.len() == MAX_READER_THREAD_COUNT {
            threads.remove(0);
        }
        threads.push(thread_id);
    }

    /// Runs `invalidation`, which drops the padded page of `inode`. A `read` takes its pages before it
    /// reads the size, so `wait_for_threads` then gets the threads that can still hold that page. Returns
    /// the number of padded pages that were loaded before the invalidation.
    pub async fn drop_padding<F: Future<Output = ()>>(
        &self,
        inode: InodeId,
        invalidation: impl Future<Output = std::io::Result<()>>,
        wait_for_threads: impl FnOnce(Vec<u32>) -> F,
    ) -> Result<u64> {
        let Some(open) = self.0.open_inodes.find(inode) else { return Ok(0) };
        let (padding, dropped_count) = (&open.padding, open.padding.page_count.load(SeqCst));
        let load_count = padding.load_count.load(SeqCst);
        invalidation.await?;
        if padding.released_page_count.load(SeqCst) < padding.page_count.load(SeqCst) {
            let threads = padding.reader_threads.lock().clone();
            wait_for_threads(threads).await;
            padding.released_page_count.fetch_max(dropped_count, SeqCst);
        }
        Ok(load_count)
    }

    /// The invalidation of [`Self::drop_padding`] has timed out, so readers can still take a padded page.
    pub fn record_kept_padding(&self, inode: InodeId) {
        if let Some(open) = self.0.open_inodes.find(inode) {
            open.padding.page_count.fetch_add(1, SeqCst);
        }
    }

    /// Where padding can start, if the kernel can have loaded pages of the open file `inode`.
    pub fn find_padding(&self, inode: InodeId) -> Option<u64> {
        let open = self.0.open_inodes.find(inode)?;
        open.padding.has_readers().then(|| open.padding.get_start())
    }

    /// The part of the open file `inode` that can lie beyond the kernel's size.
    pub fn find_growth(&self, inode: InodeId) -> Option<Range<u64>> {
        let old_size = self.0.open_inodes.find(inode)?.padding.get_start();
        let new_size = self.find_open_size(inode)?;
        (old_size < new_size).then_some(old_size..new_size)
    }

    /// True if a reply with the size of `inode` can expose padding, or bytes that the kernel has zeroed.
    pub fn has_grown(&self, inode: InodeId) -> bool {
        self.0.open_inodes.find(inode).is_some_and(|open| {
            open.padding.has_readers()
                && (self.find_growth(inode).is_some()
                    || !open.mappings.list_exposed_ranges(&open.padding).is_empty())
        })
    }

    /// The size of the open file `inode`, with the uncommitted changes.
    pub fn find_open_size(&self, inode: InodeId) -> Option<u64> {
        Some(self.0.files.reopen(inode)?.get_overlaid_inode().0.size)
    }

    /// The size of `inode` that the kernel has, or gets from a running notification. 0 if it is not open.
    pub fn get_announced_size(&self, inode: InodeId) -> u64 {
        let Some(open) = self.0.open_inodes.find(inode) else { return 0 };
        let notified_size = open.padding.notified_sizes.lock().iter().copied().max();
        let announced_size = notified_size.unwrap_or(0).max(open.padding.get_start());
        let Some(size) = self.find_open_size(inode) else { return 0 };
        if size < announced_size {
            open.padding.record_max_size(size);
        }
        announced_size.min(size)
    }

    /// Passes the size of the open file `inode` to `raise`, unless the kernel has it. `max_size` is the
    /// size from before [`Self::drop_padding`], and `load_count` its result. `raise` returns the size that
    /// the kernel keeps at least. Returns false if that is `None`, or if a later page can have padding.
    pub async fn raise_kernel_size<F: Future<Output = Result<Option<u64>>>>(
        &self,
        inode: InodeId,
        (max_size, load_count): (u64, u64),
        is_during_load: bool,
        raise: impl FnOnce(u64) -> F,
    ) -> Result<bool> {
        let Some(open) = self.0.open_inodes.find(inode) else { return Ok(true) };
        let padding = &open.padding;
        let _locks = if is_during_load {
            let Ok(lock) = padding.load_size_lock.try_read() else { return Ok(false) };
            (None, Some(lock))
        } else {
            (Some(padding.size_lock.lock().await), None)
        };
        let Some(growth) = self.find_growth(inode) else { return Ok(true) };
        let size = growth.end.min(max_size);
        padding.recent_write_backs.lock().record_growth(&(growth.start..size));
        // The file can have shrunk and grown again.
        let has_padding = || {
            padding.load_count.load(SeqCst) > load_count
                && padding.last_loaded_start.load(SeqCst) < size
        };
        if has_padding() {
            return Ok(false);
        }
        padding.notified_sizes.lock().push(size);
        scopeguard::defer! {
            padding.notified_sizes.lock().extract_if(.., |other| *other == size).next();
        }
        let Some(min_size) = raise(size).await? else { return Ok(false) };
        if !has_padding() {
            self.confirm_growth(inode, size.min(min_size));
        }
        Ok(true)
    }

    /// `None` unless a holder of the lock of `inode` can zero loaded bytes, or those of a load below `end`.
    pub fn find_gap_checkpoint(&self, inode: InodeId, end: u64) -> Option<GapCheckpoint> {
        let open = self.0.open_inodes.find(inode)?;
        let (gaps, size) = (open.padding.gaps.lock(), open.padding.get_start());
        gaps.needs_confirmation(end.min(size)).then(|| gaps.create_checkpoint(size))
    }

    /// The lock of `inode` has been free since `checkpoint`.
    pub fn confirm_gap_checkpoint(&self, inode: InodeId, checkpoint: GapCheckpoint) {
        if let Some(open) = self.0.open_inodes.find(inode) {
            open.padding.gaps.lock().confirm_checkpoint(checkpoint, open.padding.get_start());
        }
    }

    /// Call during a request that holds the lock of `inode`. Its caller zeroes no page from `range.start`
    /// on, and leaves a size of at least `range.end`.
    pub fn record_gap_end(&self, inode: InodeId, range: Range<u64>) {
        let Some(open) = self.0.open_inodes.find(inode) else { return };
        let (mut gaps, size) = (open.padding.gaps.lock(), open.padding.get_start().max(range.end));
        // Zeros below a write within the kernel's size are more likely stores than a gap.
        if range.end > open.padding.get_start() {
            open.mappings.add_excess_ranges(gaps.list_ranges_below(range.start));
        }
        let checkpoint = gaps.create_checkpoint(size);
        gaps.confirm_checkpoint(checkpoint, size);
    }

    /// The kernel no longer has a page whose padding starts below `new_size`.
    pub fn confirm_growth(&self, inode: InodeId, new_size: u64) {
        if let Some((open, size)) = self.0.open_inodes.find(inode).zip(self.find_open_size(inode)) {
            // An append can end beyond the file, whose last page is then padded again.
            open.padding.record_min_size(new_size.min(size));
        }
    }
}
