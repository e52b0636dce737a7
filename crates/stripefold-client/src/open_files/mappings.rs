//! Keeps shared mappings consistent with the calls that bypass the kernel's page cache.
//!
//! The kernel reports neither a mapping nor a store, and it writes a dirty page back whole. A page
//! that was loaded just before a direct write or a hole would therefore restore the old bytes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::{Error, Inode, InodeId, Result};
use tokio::sync::{RwLock, RwLockReadGuard};

use super::page_bases::PageWrite;
use super::{OpenFiles, OpenHandle, OpenInode};
use crate::FileHandle;
use crate::data::{Claim, PAGE_LENGTH, WriteBase, align_to_pages};

const MAX_RECENT_LOADS: usize = 16;

/// A READ of pages. `thread_id` is 0 if it is unknown.
struct PageLoad {
    id: u64,
    thread_id: u32,
    range: Range<u64>,
}

pub(crate) struct Mappings {
    /// The handles that allow a writable mapping. A mapping keeps its handle open.
    pub handle_count: AtomicUsize,
    /// The kernel has filled a page since the first such open, which drops all pages.
    has_pages: AtomicBool,
    /// Set from the first such open until a request through such a handle shows that it has dropped them.
    pub is_drop_pending: Mutex<bool>,
    /// Each page of the kernel includes the commits up to this data version.
    pub min_page_version: AtomicU64,
    /// Held for writing while a direct change is applied and recorded.
    ordering: RwLock<()>,
    /// The bytes of each unfinished direct change whose pages the kernel has not loaded again.
    stale_ranges: Mutex<Vec<(u64, Range<u64>)>>,
    /// Bytes that the kernel's page can lack, or can zero, until that page is loaded again. Its
    /// write-back omits them and fails.
    pub doubtful_ranges: Mutex<Vec<Range<u64>>>,
    /// Counts the additions to `doubtful_ranges`, under its lock.
    doubtful_count: AtomicU64,
    /// The start of each wait in [`Self::run_blocking_wait`], oldest first.
    blocking_starts: Mutex<Vec<Instant>>,
    /// Those since the last cached write whose pages the kernel can still have.
    recent_loads: Mutex<Vec<PageLoad>>,
    /// Each handle that allows a writable mapping, with the thread that has opened it.
    pub threads: Mutex<Vec<(FileHandle, u32)>>,
    /// Those of `handle_count` whose writes bypass the kernel's pages. It can include released ones.
    pub direct_handles: Mutex<Vec<FileHandle>>,
    /// Orders the changes and the loads.
    next_id: AtomicU64,
}

/// Until this is dropped, the write-back of an older page leaves the changed bytes alone. Drop it
/// once the kernel has no such page.
pub struct DirectChange {
    inode: Arc<OpenInode>,
    id: u64,
}

impl Drop for DirectChange {
    fn drop(&mut self) {
        self.inode.mappings.stale_ranges.lock().retain(|(id, _)| *id != self.id);
    }
}

fn are_overlapping(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start < second.end && second.start < first.end
}

fn subtract_range(
    range: Range<u64>,
    removed: &Range<u64>,
) -> impl Iterator<Item = Range<u64>> + use<> {
    [range.start..range.end.min(removed.start), range.start.max(removed.end)..range.end]
        .into_iter()
        .filter(|part| !part.is_empty())
}

/// Removes the bytes of `removed` from `ranges`. Returns true if there were any.
fn remove_range(ranges: &mut Vec<(u64, Range<u64>)>, removed: &Range<u64>) -> bool {
    let overlapping: Vec<_> =
        ranges.extract_if(.., |(_, range)| are_overlapping(range, removed)).collect();
    for (id, range) in &overlapping {
        ranges.extend(subtract_range(range.clone(), removed).map(|part| (*id, part)));
    }
    !overlapping.is_empty()
}

impl Mappings {
    pub fn new(inode: &Inode) -> Self {
        Self {
            handle_count: AtomicUsize::new(0),
            has_pages: true.into(),
            is_drop_pending: Mutex::default(),
            min_page_version: inode.data_version.into(),
            ordering: RwLock::default(),
            stale_ranges: Mutex::default(),
            doubtful_ranges: Mutex::default(),
            doubtful_count: AtomicU64::new(0),
            blocking_starts: Mutex::default(),
            recent_loads: Mutex::default(),
            threads: Mutex::default(),
            direct_handles: Mutex::default(),
            next_id: AtomicU64::new(0),
        }
    }

    fn is_mappable(&self) -> bool {
        self.handle_count.load(SeqCst) > 0
    }

    /// An empty file has no page to store to.
    pub fn can_have_dirty_pages(&self, size: u64) -> bool {
        size > 0 && self.is_mappable()
    }

    fn begin_load(&self, thread_id: u32, range: Range<u64>) {
        self.has_pages.store(true, SeqCst);
        let mut loads = self.recent_loads.lock();
        let id = self.next_id.fetch_add(1, SeqCst);
        loads.push(PageLoad { id, thread_id, range });
        if loads.len() > MAX_RECENT_LOADS {
            let has_one_thread = loads.iter().all(|load| load.thread_id == thread_id);
            let thread_id = if has_one_thread { thread_id } else { 0 };
            *loads = vec![PageLoad { id, thread_id, range: 0..u64::MAX }];
        }
    }

    /// A READ or a write-back keeps its page while it waits for the commit of a direct change.
    async fn wait_for_direct_change(&self, runtime: &Runtime) -> RwLockReadGuard<'_, ()> {
        match self.ordering.try_read() {
            Ok(guard) => guard,
            Err(_) => self.run_blocking_wait(runtime, self.ordering.read()).await,
        }
    }

    /// Returns false if `pages` have to be read again. `doubtful_count` is from before their read.
    async fn finish_load(
        &self,
        runtime: &Runtime,
        pages: &Range<u64>,
        doubtful_count: u64,
    ) -> bool {
        let _ordering = self.wait_for_direct_change(runtime).await;
        // A change that could not drop its page ends with a doubtful range.
        !remove_range(&mut self.stale_ranges.lock(), pages)
            && self.clear_doubtful_ranges(pages, Some(doubtful_count))
    }

    /// The kernel replaces all bytes of `pages`. Does nothing and returns false unless the count of doubtful
    /// ranges is `expected_count`.
    fn clear_doubtful_ranges(&self, pages: &Range<u64>, expected_count: Option<u64>) -> bool {
        let mut ranges = self.doubtful_ranges.lock();
        if expected_count.is_some_and(|count| count != self.doubtful_count.load(SeqCst)) {
            return false;
        }
        *ranges = ranges.drain(..).flat_map(|range| subtract_range(range, pages)).collect();
        true
    }

    /// The parts of `range`, a write-back, that are neither stale nor doubtful. Also returns whether one
    /// of its pages has doubtful bytes.
    fn list_current_parts(&self, range: Range<u64>) -> (Vec<Range<u64>>, bool) {
        let (mut omitted, pages) = (self.doubtful_ranges.lock().clone(), align_to_pages(&range));
        let is_doubtful = omitted.iter().any(|doubtful| are_overlapping(doubtful, &pages));
        omitted.extend(self.stale_ranges.lock().iter().map(|(_, stale)| stale.clone()));
        let parts = omitted.iter().fold(vec![range], |parts, omitted| {
            parts.into_iter().flat_map(|part| subtract_range(part, omitted)).collect()
        });
        (parts, is_doubtful)
    }

    /// Runs `wait`, which can last until an own commit returns, and keeps the kernel from dropping pages.
    pub async fn run_blocking_wait<T>(
        &self,
        runtime: &Runtime,
        wait: impl Future<Output = T>,
    ) -> T {
        let start = runtime.now();
        self.blocking_starts.lock().push(start);
        scopeguard::defer!({
            self.blocking_starts.lock().extract_if(.., |time| *time == start).next();
        });
        wait.await
    }
}

impl OpenFiles {
    /// The kernel can map the file writably through `handle`. From now until its release, the
    /// file's attributes get no timeout, because a store does not invalidate them.
    ///
    /// Returns false if the open must drop the kernel's pages, because the client has no copies of them.
    pub fn allow_mapping(&self, handle: FileHandle) -> Result<bool> {
        let handle = self.0.file_handles.get(handle.0)?;
        // A write through it can fill a page without a READ.
        handle.inode.readers.record_reader();
        handle.file.allow_mapping();
        let mappings = &handle.inode.mappings;
        let mut is_drop_pending = mappings.is_drop_pending.lock();
        let is_first = !handle.is_mappable.swap(true, SeqCst)
            && mappings.handle_count.fetch_add(1, SeqCst) == 0;
        if is_first {
            self.0.page_bases.add_file(handle.inode.id);
            mappings.has_pages.store(false, SeqCst);
            handle.inode.readers.record_dropped_pages(handle.inode.readers.get_padded_count());
            mappings.min_page_version.fetch_max(handle.file.get_data_version(), SeqCst);
        }
        *is_drop_pending |= is_first;
        Ok(!*is_drop_pending)
    }

    /// The thread `thread_id` has opened `handle`, which allows a writable mapping.
    pub fn record_mapping_thread(&self, handle: FileHandle, thread_id: u32) -> Result<()> {
        self.0.file_handles.get(handle.0)?.inode.mappings.threads.lock().push((handle, thread_id));
        Ok(())
    }

    /// The threads of [`Self::record_mapping_thread`] whose handles of `inode` are still open.
    pub fn list_mapping_threads(&self, inode: InodeId) -> Vec<u32> {
        let Some(open) = self.0.open_inodes.find(inode) else { return Vec::new() };
        open.mappings.threads.lock().iter().map(|(_, id)| *id).collect()
    }

    /// The size of `inode`, if the kernel can have pages of it that it has not written back.
    pub fn find_mapped_size(&self, inode: InodeId) -> Option<u64> {
        let open = self.0.open_inodes.find(inode)?;
        let size = self.find_open_size(inode)?;
        open.mappings.can_have_dirty_pages(size).then_some(size)
    }

    /// True if `inode` can be mapped writably, and the kernel has filled a page of it since then.
    pub fn has_mapped_pages(&self, inode: InodeId) -> bool {
        self.0
            .open_inodes
            .find(inode)
            .is_some_and(|open| open.mappings.is_mappable() && open.mappings.has_pages.load(SeqCst))
    }

    /// True if a handle of `inode` allows a writable mapping. No other writes through the kernel's pages.
    pub fn is_mappable(&self, inode: InodeId) -> bool {
        self.0.open_inodes.find(inode).is_some_and(|open| open.mappings.is_mappable())
    }

    /// Call after [`Self::allow_mapping`] if the writes of `handle` bypass the kernel's pages.
    pub fn record_direct_handle(&self, handle: FileHandle) -> Result<()> {
        let open = self.0.file_handles.get(handle.0)?;
        let mut handles = open.inode.mappings.direct_handles.lock();
        handles.retain(|other| *other != handle && self.0.file_handles.get(other.0).is_ok());
        handles.extend(open.is_mappable.load(SeqCst).then_some(handle));
        Ok(())
    }

    /// True while a handle of [`Self::record_direct_handle`] is open for `inode`. Its reads are direct too.
    pub fn has_direct_reader(&self, inode: InodeId) -> bool {
        self.0.open_inodes.find(inode).is_some_and(|open| {
            let handles = open.mappings.direct_handles.lock();
            handles.iter().any(|handle| self.0.file_handles.get(handle.0).is_ok())
        })
    }

    /// True if a handle of `inode` can write through the kernel's pages.
    pub fn can_have_cached_writes(&self, inode: InodeId) -> bool {
        self.0.open_inodes.find(inode).is_some_and(|open| {
            // In this order, a concurrent open or release can only make the result true.
            let mut handles = open.mappings.direct_handles.lock();
            let mappable_count = open.mappings.handle_count.load(SeqCst);
            handles.retain(|handle| self.0.file_handles.get(handle.0).is_ok());
            mappable_count > handles.len()
        })
    }

    /// The open files that a handle allows to be mapped writably.
    pub fn list_mappable_files(&self) -> Vec<InodeId> {
        let inodes = self.0.open_inodes.list_all();
        inodes.iter().filter(|open| open.mappings.is_mappable()).map(|open| open.id).collect()
    }

    /// Rises with each change of the open file's data that this client accepts.
    pub fn get_change_count(&self, inode: InodeId) -> u64 {
        self.0.files.reopen(inode).map_or(0, |file| file.get_change_count())
    }

    /// Like [`crate::Client::read`], for whole pages that the kernel caches.
    pub async fn load_pages(
        &self,
        thread_id: u32,
        handle: FileHandle,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let handle = self.get_handle(handle)?;
        self.record_reader_thread(handle.inode.id, thread_id);
        let range = offset..offset.saturating_add(length as u64);
        handle.file.check_quota_before_stores(range.clone()).await?;
        handle.inode.mappings.begin_load(thread_id, range.clone());
        if handle.inode.mappings.is_mappable() {
            handle.file.record_page_load();
            // Without the lease, a write-back fails if another client has changed its page.
            drop(Box::pin(self.lease_mapped_pages(handle.inode.id)).await);
        }
        let data_version = handle.file.get_data_version();
        let mappings = &handle.inode.mappings;
        loop {
            let doubtful_count = mappings.doubtful_count.load(SeqCst);
            let data = handle.file.read(offset, length).await?;
            // This ends, since a direct change of these pages waits for their load.
            if mappings.finish_load(self.get_runtime(), &range, doubtful_count).await {
                self.record_loaded_pages(&handle.inode, data_version, &range, &data);
                return Ok(data);
            }
        }
    }

    /// Like [`Self::load_pages`], but continues up to `kernel_size` with the bytes from before the file
    /// shrank. `None` unless the result is one version, with each own change since.
    pub async fn load_outdated_pages(
        &self,
        handle: FileHandle,
        range: Range<u64>,
        kernel_size: u64,
    ) -> Option<Bytes> {
        let handle = self.get_handle(handle).ok()?;
        if let Some((data_version, data)) = handle.file.read_with_appends(&range, kernel_size).await
        {
            handle.inode.mappings.clear_doubtful_ranges(&range, None);
            self.record_loaded_pages(&handle.inode, data_version, &range, &data);
            self.0.metadata.page_cache.discard_version(handle.inode.id);
            return Some(data);
        }
        let (data_version, outdated) =
            handle.file.read_before_shrink(&range, kernel_size.min(range.end)).await?;
        let mappings = &handle.inode.mappings;
        loop {
            let doubtful_count = mappings.doubtful_count.load(SeqCst);
            let read = handle.file.read(range.start, (range.end - range.start) as usize);
            if !outdated.starts_with(&read.await.ok()?) {
                return None;
            }
            if mappings.finish_load(self.get_runtime(), &range, doubtful_count).await {
                self.record_loaded_pages(&handle.inode, data_version, &range, &outdated);
                self.0.metadata.page_cache.discard_version(handle.inode.id);
                return Some(outdated);
            }
        }
    }

    /// Prepares [`Self::load_outdated_pages`] for the present size of `inode`. Returns false if no handle
    /// can load pages.
    pub async fn keep_current_version(&self, inode: InodeId) -> bool {
        let file = self.0.files.reopen(inode).filter(|_| self.has_page_readers(inode));
        let Some(file) = file else { return false };
        file.keep_last_extents().await;
        true
    }

    /// The kernel fills its pages in `range` with `data` and then zeros.
    fn record_loaded_pages(
        &self,
        inode: &OpenInode,
        data_version: u64,
        range: &Range<u64>,
        data: &[u8],
    ) {
        if range.start + (data.len() as u64) < range.end {
            inode.readers.record_padded_page();
        }
        if inode.mappings.is_mappable() {
            self.0.page_bases.record_load(inode.id, data_version, range.start, data);
        }
    }

    /// The kernel's pages of `id` can differ from the file in `range`. The next read drops them, and a
    /// store to them fails until they are loaded again.
    pub fn record_doubtful_range(&self, id: InodeId, range: Range<u64>) {
        let Some(inode) = self.0.open_inodes.find(id) else { return };
        let mut ranges = inode.mappings.doubtful_ranges.lock();
        inode.mappings.doubtful_count.fetch_add(1, SeqCst);
        if !ranges.contains(&range) {
            ranges.push(range);
        }
        self.0.metadata.page_cache.discard_version(id);
    }

    /// Runs `invalidation`, which drops the pages of `range` because they have bytes that the file lacks.
    /// Those bytes stay doubtful if it fails.
    pub async fn discard_cached_range(
        &self,
        id: InodeId,
        range: Range<u64>,
        invalidation: impl Future<Output = Result<()>>,
    ) {
        let Some(inode) = self.0.open_inodes.find(id) else { return };
        let expected_count = inode.mappings.doubtful_count.load(SeqCst) + 1;
        self.record_doubtful_range(id, range.clone());
        if invalidation.await.is_ok() {
            inode.mappings.clear_doubtful_ranges(&range, Some(expected_count));
        }
    }

    /// The kernel can have discarded doubtful pages of `id` without a write-back.
    pub fn record_discarded_pages(&self, id: InodeId) {
        let file = self.0.files.reopen(id);
        file.inspect(|file| file.record_doubtful_store("a write can have discarded its page"));
    }

    pub fn has_doubtful_bytes(&self, id: InodeId, range: &Range<u64>) -> bool {
        self.0.open_inodes.find(id).is_some_and(|inode| {
            inode.mappings.doubtful_ranges.lock().iter().any(|other| are_overlapping(other, range))
        })
    }

    /// Like [`crate::Client::write`], for bytes that the kernel has also put into its pages.
    pub async fn write_through_pages(
        &self,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
    ) -> Result<()> {
        let open = self.get_handle(handle)?;
        let data_version = open.file.get_data_version();
        open.inode.mappings.has_pages.store(true, SeqCst);
        let partial_pages = &self
            .0
            .page_bases
            .read_partial_pages((open.inode.id, &open.file), offset, data.len())
            .await;
        self.get_writable_handle(handle)?.file.write(offset, data).await?;
        let (page_length, end) = (PAGE_LENGTH as u64, offset + data.len() as u64);
        let pages = offset.next_multiple_of(page_length)..end - end % page_length;
        if !pages.is_empty() {
            open.inode.mappings.clear_doubtful_ranges(&pages, None);
        }
        self.0.page_bases.record_write(
            open.inode.id,
            PageWrite::Call { data_version, partial_pages },
            offset,
            data,
        );
        Ok(())
    }

    /// Like [`crate::Client::append`], for bytes that the kernel takes to be at `offset`.
    pub async fn append_at(&self, handle: FileHandle, offset: u64, data: &[u8]) -> Result<()> {
        let open = self.get_writable_handle(handle)?;
        open.file.append(Some(offset), data).await?;
        if open.inode.readers.has_readers() {
            open.file.log_append(offset, data);
        }
        Ok(())
    }

    /// The kernel is about to get `size` for the open file `id`.
    pub fn record_kernel_size(&self, id: InodeId, size: u64) {
        if self.is_open_for_writing(id) {
            self.0.files.reopen(id).inspect(|file| file.record_kernel_size(size));
        }
    }

    /// The kernel is about to read the open file `id`, and must see `min_version`. Returns false if the caller
    /// should refresh the kernel's size and repeat the call, so that [`Self::load_outdated_pages`] can succeed.
    pub async fn prepare_outdated_pages(
        &self,
        (id, min_version): (InodeId, u64),
        get_kernel_size: impl FnOnce() -> u64,
        can_retry: bool,
    ) -> bool {
        let open = self.is_open_for_writing(id).then(|| self.0.open_inodes.find(id)).flatten();
        let Some((open, file)) = open.zip(self.0.files.reopen(id)) else { return true };
        // An append changes the file's size before the kernel's.
        let ordering = match open.mappings.ordering.try_read() {
            Err(_) if file.has_uncommitted_appends() => Some(open.mappings.ordering.read().await),
            result => result.ok(),
        };
        let is_done = file.prepare_append_log(get_kernel_size(), min_version) || !can_retry;
        drop(ordering);
        match is_done {
            true => file.discard_append_logs(min_version),
            false => Box::pin(file.keep_last_extents()).await,
        }
        is_done
    }

    pub fn get_data_version(&self, handle: FileHandle) -> Result<u64> {
        Ok(self.0.file_handles.get(handle.0)?.file.get_data_version())
    }

    /// The start of the oldest wait for a commit of `inode` during which the kernel can be unable to drop
    /// its pages. A truncation suspends write-back, and a READ or a write-back behind appends or a direct change locks its pages.
    pub fn find_blocking_commit_start(&self, inode: InodeId) -> Option<Instant> {
        let read_start = self.0.files.reopen(inode).and_then(|file| file.find_blocked_read_start());
        let start =
            self.0.open_inodes.find(inode)?.mappings.blocking_starts.lock().first().copied();
        read_start.into_iter().chain(start).min()
    }

    /// Like [`crate::Client::write`], for the dirty pages of a mapping. Each open descriptor reports a failure
    /// as it does that of a commit. The kernel would report it once, to any `close` of the file.
    pub async fn write_back_pages(
        &self,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
    ) -> Result<()> {
        let handle = self.get_writable_handle(handle)?;
        if let Err(error) = self.buffer_pages(&handle, offset, data).await {
            handle.file.record_lost_stores(&error);
        }
        Ok(())
    }

    /// Fails each open descriptor as after a failed commit, for bytes that a call has acknowledged.
    pub fn record_lost_write(&self, handle: FileHandle, error: &Error) -> Result<()> {
        self.get_handle(handle).map(|handle| handle.file.record_lost_stores(error))
    }

    async fn buffer_pages(&self, handle: &OpenHandle, offset: u64, data: &[u8]) -> Result<()> {
        let (inode, bases) = (&handle.inode, &self.0.page_bases);
        let (open_files, id, length) = (self.clone(), inode.id, data.len() as u64);
        let claim = Claim::new(move || {
            let open_files = open_files.clone();
            async move { open_files.check_mapped_write(id, offset, length).await }.boxed()
        });
        // No signal ends the kernel's wait for a write-back, so only the commit waits for the shard.
        if self.get_runtime().poll_then_spawn(claim.get_first_attempt().map(drop)) {
            claim.get_first_attempt().await?;
        }
        let min_version = inode.mappings.min_page_version.load(SeqCst);
        let leased_version = self.get_leased_version(inode);
        // A merge requests the lease.
        self.schedule_lease_release(inode.id);
        let _ordering = inode.mappings.wait_for_direct_change(self.get_runtime()).await;
        let (parts, is_doubtful) = inode.mappings.list_current_parts(offset..offset + length);
        if is_doubtful {
            handle.file.record_doubtful_store("the kernel can have zeroed a part of its page");
        }
        for Range { start, end } in parts {
            let bytes = &data[(start - offset) as usize..(end - offset) as usize];
            for (part, base) in bases.list_bases(inode.id, min_version, start, bytes.len()) {
                let is_leased = handle.file.includes_version(&base, leased_version);
                let base = Some(WriteBase { is_leased, claim: Some(claim.clone()), ..base });
                handle.file.write_with_base(start + part.start as u64, &bytes[part], base).await?;
            }
            let is_at_end = !end.is_multiple_of(PAGE_LENGTH as u64)
                && end >= handle.file.get_overlaid_inode().0.size;
            bases.record_write(inode.id, PageWrite::WriteBack { is_at_end }, start, bytes);
        }
        Ok(())
    }

    /// Runs `invalidation`, which drops all of the kernel's pages of `id`.
    pub async fn drop_kernel_pages(
        &self,
        id: InodeId,
        invalidation: impl Future<Output = std::io::Result<()>>,
    ) -> Result<()> {
        let inode = self.0.open_inodes.find(id);
        let start = inode.map(|inode| {
            (inode.mappings.next_id.load(SeqCst), inode.readers.get_padded_count(), inode)
        });
        invalidation.await?;
        if let Some((first_id, padded_count, inode)) = start {
            inode.mappings.recent_loads.lock().retain(|load| load.id >= first_id);
            inode.readers.record_dropped_pages(padded_count);
        }
        Ok(())
    }

    /// Runs `write`, whose bytes the kernel has copied to its pages in `range`. It unlocks those before
    /// it sends the WRITE, so they can have been dropped, and loaded again by another thread. The write
    /// is then a direct change.
    pub async fn change_cached_pages(
        &self,
        thread_id: u32,
        handle: FileHandle,
        range: Range<u64>,
        write: impl Future<Output = Result<()>>,
    ) -> Result<Option<DirectChange>> {
        let change = self.change_directly(handle, range.clone(), write).await?;
        let can_be_stale = change.inode.mappings.recent_loads.lock().drain(..).any(|load| {
            (thread_id == 0 || load.thread_id != thread_id) && are_overlapping(&load.range, &range)
        });
        Ok(can_be_stale.then_some(change))
    }

    /// Runs `change`, which replaces the bytes in `range` without updating the kernel's pages.
    pub async fn change_directly(
        &self,
        handle: FileHandle,
        range: Range<u64>,
        change: impl Future<Output = Result<()>>,
    ) -> Result<DirectChange> {
        let inode = self.get_handle(handle)?.inode.clone();
        let ordering = inode.mappings.ordering.write().await;
        change.await?;
        let id = inode.mappings.next_id.fetch_add(1, SeqCst);
        inode.mappings.stale_ranges.lock().push((id, range));
        drop(ordering);
        Ok(DirectChange { inode, id })
    }

    /// The files of which the kernel can have pages that it has not written back.
    pub fn list_mapped_files(&self) -> Vec<InodeId> {
        let ids = self.0.open_inodes.list_all().into_iter().map(|inode| inode.id);
        ids.filter(|id| self.find_mapped_size(*id).is_some()).collect()
    }

    /// Call before the write-back of `length` bytes of a shared mapping. Fails if another client
    /// has modified them through its own mapping, under a lock that did not exclude this one.
    pub async fn check_mapped_write(&self, inode: InodeId, offset: u64, length: u64) -> Result<()> {
        self.0.locks.write_back_count.fetch_add(1, SeqCst);
        let Some(locks) = self.0.locks.find_inode(inode) else { return Ok(()) };
        let result = locks.claim_mapped_range(offset, offset + length.saturating_sub(1)).await;
        result.inspect_err(|_| self.0.metadata.page_cache.discard_version(inode))
    }
}
