//! Keeps shared mappings consistent with the calls that bypass the kernel's page cache.
//!
//! The kernel reports neither a mapping nor a store, and it writes a dirty page back whole. A page
//! that was loaded just before a direct write or a hole would therefore restore the old bytes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::{Error, Inode, InodeId, Result};
use tokio::sync::RwLock;

use super::Client;
use super::files::{OpenHandle, OpenInode};
use super::growth::Padding;
use crate::FileHandle;
use crate::data::{BaseContent, WriteBase};

/// The mode, owner and group of an inode.
pub type Permissions = (u16, u32, u32);

pub fn get_permissions(inode: &Inode) -> Permissions {
    (inode.mode, inode.uid, inode.gid)
}

const MAX_RECENT_LOADS: usize = 16;

/// A READ of pages. `thread_id` is 0 if it is unknown.
struct PageLoad {
    id: u64,
    thread_id: u32,
    range: Range<u64>,
}

pub(super) struct Mappings {
    /// The handles that allow a writable mapping. A mapping keeps its handle open.
    pub handle_count: AtomicUsize,
    /// The kernel has filled no page from here on since the first such open, which drops all pages.
    pages_end: AtomicU64,
    /// Each page of the kernel includes the commits up to this data version.
    pub min_page_version: AtomicU64,
    /// From this offset on, a page can have an append where the file has other bytes.
    min_append_offset: AtomicU64,
    /// Held for writing while a direct change is applied and recorded.
    ordering: RwLock<()>,
    /// The bytes of each unfinished direct change whose pages the kernel has not loaded again.
    stale_ranges: Mutex<Vec<(u64, Range<u64>)>>,
    /// The bytes that each load has put beyond the kernel's size, until their pages are dropped. A
    /// write-back zeroes them in the page, and a cached append overwrites them.
    excess_ranges: Mutex<Vec<(u64, Range<u64>)>>,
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

/// Joins the ascending `indexes` into ranges, after those in `runs`.
fn extend_runs(runs: &mut Vec<Range<usize>>, indexes: impl Iterator<Item = usize>) {
    for index in indexes {
        match runs.last_mut().filter(|run| run.end == index) {
            Some(run) => run.end += 1,
            None => runs.push(index..index + 1),
        }
    }
}

impl Mappings {
    pub fn new(inode: &Inode) -> Self {
        Self {
            handle_count: AtomicUsize::new(0),
            pages_end: u64::MAX.into(),
            min_page_version: inode.data_version.into(),
            min_append_offset: u64::MAX.into(),
            ordering: RwLock::default(),
            stale_ranges: Mutex::default(),
            excess_ranges: Mutex::default(),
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

    fn record_pages(&self, end: u64) {
        self.pages_end.fetch_max(end, SeqCst);
    }

    fn begin_load(&self, thread_id: u32, range: Range<u64>) {
        self.record_pages(range.end);
        let mut loads = self.recent_loads.lock();
        let id = self.next_id.fetch_add(1, SeqCst);
        loads.push(PageLoad { id, thread_id, range });
        if loads.len() > MAX_RECENT_LOADS {
            let has_one_thread = loads.iter().all(|load| load.thread_id == thread_id);
            let thread_id = if has_one_thread { thread_id } else { 0 };
            *loads = vec![PageLoad { id, thread_id, range: 0..u64::MAX }];
        }
    }

    /// Returns true if a direct change overlaps `loaded`, whose bytes then have to be read again.
    async fn record_load(&self, loaded: &Range<u64>) -> bool {
        let _ordering = self.ordering.read().await;
        remove_range(&mut self.stale_ranges.lock(), loaded)
    }

    /// The kernel fills its pages in `pages` with the file's bytes up to `end`.
    fn record_excess(&self, padding: &Padding, pages: &Range<u64>, end: u64) {
        let mut ranges = self.excess_ranges.lock();
        remove_range(&mut ranges, pages);
        // Read under the lock, so that whoever raises it afterwards finds this range.
        let start = padding.get_start().max(pages.start);
        if start < end {
            ranges.push((self.next_id.fetch_add(1, SeqCst), start..end));
        }
    }

    /// The kernel can have zeroed `ranges`, because they were beyond an earlier size.
    pub fn add_excess_ranges(&self, ranges: Vec<Range<u64>>) {
        for range in ranges {
            self.excess_ranges.lock().push((self.next_id.fetch_add(1, SeqCst), range));
        }
    }

    /// The excess ranges that the kernel's size has reached since their load.
    pub fn list_exposed_ranges(&self, padding: &Padding) -> Vec<(u64, Range<u64>)> {
        let (ranges, size) = (self.excess_ranges.lock(), padding.get_start());
        ranges.iter().filter(|(_, range)| range.start < size).cloned().collect()
    }

    /// The ranges of `data`, a write-back at `offset`, without the bytes that can be from an append.
    fn select_written_bytes(
        &self,
        offset: u64,
        data: &[u8],
        base: &WriteBase,
    ) -> Vec<Range<usize>> {
        let BaseContent::Bytes(base) = &base.content else {
            return std::iter::once(0..data.len()).collect();
        };
        let prefix_length = self.min_append_offset.load(SeqCst).saturating_sub(offset);
        let prefix_length = prefix_length.min(data.len() as u64) as usize;
        let mut runs = Vec::from_iter((prefix_length > 0).then_some(0..prefix_length));
        let indexes = (prefix_length..data.len()).filter(|&index| data[index] != base[index]);
        extend_runs(&mut runs, indexes);
        runs
    }

    /// The file ranges in which `data`, a write-back at `offset`, can have stores.
    fn list_current_parts(&self, offset: u64, data: &[u8]) -> Vec<Range<u64>> {
        let range = offset..offset.saturating_add(data.len() as u64);
        let mut excess_ranges = self.excess_ranges.lock().clone();
        excess_ranges.retain(|(_, excess)| are_overlapping(excess, &range));
        let parts = self.stale_ranges.lock().iter().fold(vec![range], |parts, (_, stale)| {
            parts.into_iter().flat_map(|part| subtract_range(part, stale)).collect()
        });
        if excess_ranges.is_empty() {
            return parts;
        }
        // The kernel's size is known only as a lower bound, so other values can be stores. But the
        // write-back of a cached append can overtake its WRITE.
        let has_appends = self.min_append_offset.load(SeqCst) < u64::MAX;
        let can_be_store = |index: &usize| {
            let position = offset + *index as u64;
            data[*index] != 0 && !has_appends
                || !excess_ranges.iter().any(|(_, excess)| excess.contains(&position))
        };
        let (indexes, mut runs) = (parts.into_iter().flatten(), Vec::new());
        let indexes = indexes.map(|position| (position - offset) as usize);
        extend_runs(&mut runs, indexes.filter(can_be_store));
        runs.into_iter().map(|run| offset + run.start as u64..offset + run.end as u64).collect()
    }
}

impl Client {
    /// The kernel can map the file writably through `handle`. From now until its release, the
    /// file's attributes get no timeout, because a store does not invalidate them.
    ///
    /// Returns false if the open must drop the kernel's pages, because the client has no copies of them.
    pub fn allow_mapping(&self, handle: FileHandle) -> Result<bool> {
        let handle = self.0.file_handles.get(handle.0)?;
        // A write through it can fill a page without a READ.
        handle.inode.padding.record_reader();
        handle.file.keep_outdated_versions();
        let mappings = &handle.inode.mappings;
        let is_first = !handle.is_mappable.swap(true, SeqCst)
            && mappings.handle_count.fetch_add(1, SeqCst) == 0;
        if is_first {
            mappings.pages_end.store(0, SeqCst);
            mappings.min_page_version.fetch_max(handle.file.get_data_version(), SeqCst);
        }
        Ok(!is_first)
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
        self.has_mapped_pages_from(inode, 0)
    }

    /// Like [`Self::has_mapped_pages`], for the pages from the aligned `offset` on.
    pub fn has_mapped_pages_from(&self, inode: InodeId, offset: u64) -> bool {
        self.0.open_inodes.find(inode).is_some_and(|open| {
            open.mappings.is_mappable() && open.mappings.pages_end.load(SeqCst) > offset
        })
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

    /// True if `inode` has a handle whose writes bypass the kernel's pages.
    pub fn can_have_direct_writes(&self, inode: InodeId) -> bool {
        self.0.open_inodes.find(inode).is_some_and(|open| {
            let is_open = |handle: &FileHandle| self.0.file_handles.get(handle.0).is_ok();
            open.writable_handle_count.load(SeqCst) > open.mappings.handle_count.load(SeqCst)
                || open.mappings.direct_handles.lock().iter().any(is_open)
        })
    }

    /// The open files that a handle allows to be mapped writably.
    pub fn list_mappable_files(&self) -> Vec<InodeId> {
        let inodes = self.0.open_inodes.list_all();
        inodes.iter().filter(|open| open.mappings.is_mappable()).map(|open| open.id).collect()
    }

    /// Like [`Self::read`], for whole pages that the kernel caches.
    pub async fn load_pages(
        &self,
        thread_id: u32,
        handle: FileHandle,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let handle = self.get_handle(handle)?;
        handle.inode.padding.record_reader();
        self.record_reader_thread(handle.inode.id, thread_id);
        let range = offset..offset.saturating_add(length as u64);
        handle.file.check_quota_before_stores(range.clone()).await?;
        handle.inode.mappings.begin_load(thread_id, range.clone());
        if handle.inode.mappings.is_mappable() {
            handle.file.record_page_load();
            // Without the lease, the write-back is still merged with the commits of other clients.
            drop(Box::pin(self.lease_mapped_pages(handle.inode.id)).await);
        }
        let data_version = handle.file.get_data_version();
        loop {
            let data = handle.file.read(offset, length).await?;
            // This ends, since a direct change of these pages waits for their load.
            if !handle.inode.mappings.record_load(&range).await {
                self.record_loaded_pages(&handle.inode, data_version, &range, &data);
                return Ok(data);
            }
        }
    }

    /// Like [`Self::load_pages`], but continues up to `kernel_size` with the bytes from before the file
    /// shrank. An earlier load and the own writes since would have given the kernel the same pages.
    /// Without `can_mix_versions`, the present bytes must be a prefix of the earlier ones.
    pub async fn load_outdated_pages(
        &self,
        handle: FileHandle,
        range: Range<u64>,
        kernel_size: u64,
        can_mix_versions: bool,
    ) -> Option<Bytes> {
        let handle = self.get_handle(handle).ok()?;
        let (data_version, outdated) =
            handle.file.read_before_shrink(&range, kernel_size.min(range.end)).await?;
        loop {
            let read = handle.file.read(range.start, (range.end - range.start) as usize);
            let current = read.await.ok()?;
            if !can_mix_versions && !outdated.starts_with(&current) {
                return None;
            }
            if !handle.inode.mappings.record_load(&range).await {
                let data = [&current, outdated.get(current.len()..).unwrap_or_default()].concat();
                self.record_loaded_pages(&handle.inode, data_version, &range, &data);
                self.0.metadata.page_cache.discard_version(handle.inode.id);
                return Some(data.into());
            }
        }
    }

    /// Prepares [`Self::load_outdated_pages`] for the present size of `inode`. Returns false if no handle
    /// can load pages.
    pub async fn keep_current_version(&self, inode: InodeId) -> bool {
        let file = self.find_padding(inode).and_then(|_| self.0.files.reopen(inode));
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
        let end = range.start + data.len() as u64;
        if end < range.end {
            inode.padding.record_short_load(end);
        }
        if inode.mappings.is_mappable() {
            self.0.page_bases.record_load(inode.id, data_version, range.start, data);
            // Without a kernel, nothing confirms a size.
            if self.0.metadata.page_cache.invalidation.get().is_some() {
                inode.mappings.record_excess(&inode.padding, range, end);
                inode.padding.gaps.lock().record_load(range, data, inode.padding.get_start());
            }
        }
    }

    /// Like [`Self::write`], for bytes that the kernel has also put into its pages.
    pub async fn write_through_pages(
        &self,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
    ) -> Result<()> {
        let open = self.get_handle(handle)?;
        let data_version = open.file.get_data_version();
        open.inode.mappings.record_pages(offset.saturating_add(data.len() as u64));
        open.inode.padding.record_written_page();
        self.write(handle, offset, data).await?;
        self.0.page_bases.record_write(open.inode.id, Some(data_version), offset, data);
        Ok(())
    }

    /// Like [`Self::append`], for bytes that the kernel has also put into its pages at `offset`, which
    /// can be outdated. The write-back of such a page must not take them for stores.
    pub async fn append_through_pages(
        &self,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
    ) -> Result<()> {
        let open = self.get_handle(handle)?;
        let data_version = open.file.get_data_version();
        self.0.page_bases.record_write(open.inode.id, Some(data_version), offset, data);
        open.inode.mappings.min_append_offset.fetch_min(offset, SeqCst);
        if self.has_mapped_pages(open.inode.id) {
            open.inode.mappings.record_pages(offset.saturating_add(data.len() as u64));
        }
        let runs = open.inode.padding.recent_write_backs.lock().list_replaced_runs(offset, data);
        for (offset, bytes) in runs {
            // A truncation has removed the others.
            if Some(offset + bytes.len() as u64) <= self.find_open_size(open.inode.id) {
                self.write(handle, offset, &bytes).await?;
            }
        }
        self.append(handle, data).await
    }

    /// The start of the oldest wait for a commit of `inode` during which the kernel can be unable to drop
    /// its pages. A truncation suspends write-back, and a READ behind appends locks its pages.
    pub fn find_blocking_commit_start(&self, inode: InodeId) -> Option<Instant> {
        let read_start = self.0.files.reopen(inode).and_then(|file| file.find_blocked_read_start());
        read_start.into_iter().chain(self.find_truncation_start(inode)).min()
    }

    /// Like [`Self::write`], for the dirty pages of a mapping. Each open descriptor reports a failure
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
        let (client, id, length) = (self.clone(), inode.id, data.len() as u64);
        let claim = async move { client.check_mapped_write(id, offset, length).await };
        let claim = claim.boxed().shared();
        // No signal ends the kernel's wait for a write-back, so only the commit waits for the shard.
        if self.get_runtime().poll_then_spawn(claim.clone().map(drop)) {
            claim.clone().await?;
        }
        let min_version = inode.mappings.min_page_version.load(SeqCst);
        let _ordering = inode.mappings.ordering.read().await;
        for Range { start, end } in inode.mappings.list_current_parts(offset, data) {
            let bytes = &data[(start - offset) as usize..(end - offset) as usize];
            for (part, base) in bases.list_bases(inode.id, min_version, start, bytes.len()) {
                let (part_start, bytes) = (start + part.start as u64, &bytes[part]);
                if let BaseContent::Bytes(base) = &base.content {
                    let recent = &inode.padding.recent_write_backs;
                    recent.lock().record_write_back(part_start, base, bytes);
                }
                let mut base = WriteBase { claim: Some(claim.clone()), ..base };
                let mut index = 0;
                for run in inode.mappings.select_written_bytes(part_start, bytes, &base) {
                    base.split_to(run.start - index);
                    index = run.end;
                    let base = Some(base.split_to(run.len()));
                    handle
                        .file
                        .write_with_base(part_start + run.start as u64, &bytes[run], base)
                        .await?;
                }
            }
            bases.record_write(inode.id, None, start, bytes);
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
        let start = inode.map(|inode| (inode.mappings.next_id.load(SeqCst), inode));
        invalidation.await?;
        if let Some((first_id, inode)) = start {
            inode.mappings.recent_loads.lock().retain(|load| load.id >= first_id);
        }
        Ok(())
    }

    /// Passes each range of `id` to `invalidate` that was loaded beyond the kernel's size, and is now
    /// within it. The kernel can have zeroed those bytes.
    pub async fn drop_exposed_ranges<F: Future<Output = std::io::Result<()>>>(
        &self,
        id: InodeId,
        invalidate: impl Fn(Range<u64>) -> F,
    ) -> Result<()> {
        let Some(inode) = self.0.open_inodes.find(id) else { return Ok(()) };
        for exposed in inode.mappings.list_exposed_ranges(&inode.padding) {
            invalidate(exposed.1.clone()).await?;
            inode.mappings.excess_ranges.lock().retain(|(load_id, range)| {
                *load_id != exposed.0 || !are_overlapping(range, &exposed.1)
            });
        }
        Ok(())
    }

    /// True if bytes of `id` below `end` were loaded beyond the kernel's size. A write up to `end` exposes
    /// all of them.
    pub fn has_excess_bytes(&self, id: InodeId, end: u64) -> bool {
        self.0.open_inodes.find(id).is_some_and(|inode| {
            let ranges = inode.mappings.excess_ranges.lock();
            ranges.iter().any(|(_, excess)| excess.start < end)
        })
    }

    /// A write through the pages of `id` is complete, so stores to its `range` can follow at once.
    pub fn confirm_cached_write(&self, id: InodeId, range: &Range<u64>) {
        if let Some(inode) = self.0.open_inodes.find(id) {
            remove_range(&mut inode.mappings.excess_ranges.lock(), range);
            inode.padding.recent_write_backs.lock().record_cached_write(range);
        }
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
}
