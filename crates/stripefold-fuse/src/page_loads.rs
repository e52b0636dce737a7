//! Answers the READs that fill the kernel's pages, in step with the kernel's size.
//!
//! A short READ is answered only if that size ends there too, since the padding would become data. A page
//! that can be mapped writably gets no byte that the kernel can zero, or omit from a write-back.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stripefold_client::FileHandle;
use stripefold_protocol::{Errno, InodeId, Result};

use crate::adapter::Adapter;
use crate::inode_lock::LockSharing;
use crate::kernel_size::KernelSize;
use crate::resizing::{LockState, STALL_TIMEOUT, SizeWait};
use crate::waiting_loads::PageLoad;

/// Why the kernel must not get the bytes of a READ yet.
#[derive(Clone, Copy, PartialEq)]
enum SizeConflict {
    /// They end before the kernel's size.
    Shrunk,
    /// The kernel can zero or omit them from this offset on.
    Grown(u64),
    /// They include an own write whose caller has yet to raise the size.
    Unapplied,
    /// They lack a local change whose invalidation has skipped their pages.
    Outdated,
}

/// `data` is for `pages`.
fn find_conflict(
    kernel: &KernelSize,
    pages: &Range<u64>,
    data: &[u8],
    is_mappable: bool,
) -> Option<SizeConflict> {
    let end = pages.start + data.len() as u64;
    if end < pages.end && end < kernel.max_size {
        return Some(SizeConflict::Shrunk);
    }
    if !is_mappable || data.is_empty() {
        return None;
    }
    if let Some((hole, _)) = &kernel.changes.hole {
        let get_index = |offset: u64| (offset.clamp(pages.start, end) - pages.start) as usize;
        if data[get_index(hole.start)..get_index(hole.end)].iter().any(|byte| *byte != 0) {
            return Some(SizeConflict::Grown(hole.start));
        }
    }
    let is_exclusive = kernel.changes.is_resize_exclusive == Some(true);
    match (end <= kernel.padding_start, end <= kernel.min_size) {
        (true, true) => None,
        (true, false) => Some(SizeConflict::Unapplied),
        (false, true) if is_exclusive => None,
        (false, _) => Some(SizeConflict::Grown(kernel.padding_start)),
    }
}

impl Adapter {
    pub async fn load_pages(
        self: &Arc<Self>,
        thread_id: u32,
        (inode, handle): (InodeId, FileHandle),
        pages: Range<u64>,
    ) -> Result<Bytes> {
        let length = (pages.end - pages.start) as usize;
        let load =
            PageLoad { pages, change_count: self.client.get_open_files().get_change_count(inode) };
        let data = self
            .client
            .get_open_files()
            .load_pages(thread_id, handle, load.pages.start, length)
            .await?;
        match self.find_load_conflict(inode, &load, &data) {
            None => Ok(data),
            Some(_) => Box::pin(self.resolve_load(thread_id, (inode, handle), load, data)).await,
        }
    }

    fn find_load_conflict(
        &self,
        inode: InodeId,
        load: &PageLoad,
        data: &[u8],
    ) -> Option<SizeConflict> {
        let is_mappable = self.client.get_open_files().is_mappable(inode);
        self.access_size(inode, |kernel| {
            find_conflict(kernel, &load.pages, data, is_mappable).or_else(|| {
                (!kernel.changes.waiting_loads.finish_load(load)).then_some(SizeConflict::Outdated)
            })
        })
    }

    async fn resolve_load(
        self: &Arc<Self>,
        thread_id: u32,
        (inode, handle): (InodeId, FileHandle),
        mut load: PageLoad,
        mut data: Bytes,
    ) -> Result<Bytes> {
        let pages = load.pages.clone();
        self.update_size(inode, |kernel| kernel.changes.waiting_loads.add_load(pages.clone()));
        scopeguard::defer!(
            self.access_size(inode, |kernel| kernel.changes.waiting_loads.remove_load(&pages))
        );
        let (signal, mut wait) = (self.get_size_signal(inode), SizeWait::new(self, inode));
        let (length, mut state) = ((pages.end - pages.start) as usize, LockState::Progressing);
        loop {
            // The holder of the inode lock sets the size before it waits for these pages.
            let is_unknown = |kernel: &mut KernelSize| {
                kernel.min_size < kernel.max_size && kernel.changes.raised_sizes.is_empty()
            };
            let has_helpers =
                !self.access_size(inode, is_unknown) || self.observe_size(inode).await.is_some();
            let change = signal.notified();
            let end = pages.start + data.len() as u64;
            if self.access_size(inode, |kernel| kernel.changes.waiting_loads.is_outdated(&load))
                || self
                    .client
                    .get_open_files()
                    .find_open_size(inode)
                    .is_some_and(|size| size.clamp(pages.start, pages.end) != end)
                || self.access_size(inode, |kernel| kernel.changes.hole.is_some())
                || self.client.get_open_files().has_doubtful_bytes(inode, &pages)
            {
                load.change_count = self.client.get_open_files().get_change_count(inode);
                data = self
                    .client
                    .get_open_files()
                    .load_pages(thread_id, handle, pages.start, length)
                    .await?;
            }
            // A resize can have taken this page for dropped.
            if data.len() < length {
                self.client.get_open_files().record_padded_page(inode);
            }
            let Some(conflict) = self.find_load_conflict(inode, &load, &data) else {
                return Ok(data);
            };
            // The caller of a truncation applies a smaller size before it waits for a page.
            let is_shortening = |kernel: &mut KernelSize| {
                kernel.changes.reply.is_some_and(|reply| {
                    reply.is_exact && !reply.is_applied && reply.size < kernel.max_size
                })
            };
            if state == LockState::Blocked
                && wait.get_blocked_duration() < STALL_TIMEOUT
                && self.access_size(inode, is_shortening)
            {
                state = LockState::Progressing;
            }
            let is_blocked = state != LockState::Progressing;
            match conflict {
                SizeConflict::Outdated => continue,
                SizeConflict::Unapplied if has_helpers => {
                    self.apply_own_growth(inode).await?;
                    continue;
                }
                SizeConflict::Unapplied => {
                    let size = self.access_size(inode, |kernel| {
                        kernel.changes.waiting_loads.finish_load(&load).then_some(kernel.min_size)
                    });
                    let Some(size) = size else { continue };
                    self.client
                        .get_open_files()
                        .record_doubtful_range(inode, size.max(pages.start)..pages.end);
                    return Ok(data);
                }
                SizeConflict::Grown(_)
                    if state == LockState::Blocked
                        && has_helpers
                        && self.access_size(inode, |kernel| kernel.can_load_unlocked()) =>
                {
                    if self.load_unlocked(inode, &load, &data) {
                        return Ok(data);
                    }
                    state = LockState::Progressing;
                }
                SizeConflict::Grown(offset) if is_blocked => {
                    if let Some(data) = self.limit_load(inode, &load, &data, offset) {
                        return Ok(data);
                    }
                }
                SizeConflict::Shrunk if is_blocked => {
                    if let Some(data) = self
                        .load_outdated_pages(
                            (inode, handle),
                            &pages,
                            pages.start + data.len() as u64,
                        )
                        .await
                    {
                        return Ok(data);
                    }
                }
                _ => {}
            }
            if state == LockState::Blocked {
                self.check_stalled_load(inode, &pages, wait.get_blocked_duration())?;
            }
            // That can fail a cached write, so the earlier version gets some more attempts.
            let is_early = state == LockState::Blocked
                && wait.get_blocked_duration() < STALL_TIMEOUT / 10
                && self.client.get_open_files().can_have_cached_writes(inode);
            if is_blocked && !is_early && conflict == SizeConflict::Shrunk {
                self.start_resize(inode, true);
            }
            let has_growing_task = |kernel: &mut KernelSize| {
                let changes = &kernel.changes;
                changes
                    .holder
                    .is_some_and(|holder| matches!(holder.sharing, LockSharing::Growth(_)))
                    || !changes.raised_sizes.is_empty()
            };
            let is_blocked_by_load = || match conflict {
                SizeConflict::Shrunk => self.access_size(inode, has_growing_task),
                _ => self.is_lowering_blocked(inode),
            };
            state = wait.advance_wait(change, is_blocked_by_load).await?;
        }
    }

    /// The caller of that write can be waiting for the page of a READ before it sends its next part.
    async fn apply_own_growth(self: &Arc<Self>, inode: InodeId) -> Result<()> {
        let size = self.update_size(inode, |kernel| {
            (kernel.min_size < kernel.padding_start).then(|| {
                kernel.changes.raised_sizes.push(kernel.padding_start);
                kernel.changes.reply.iter_mut().for_each(|reply| reply.is_unique = false);
                kernel.changes.version += 1;
                kernel.padding_start
            })
        });
        let Some(size) = size else { return Ok(()) };
        self.notify_size(inode, size, false).await
    }

    /// Returns true if the kernel may get `data` without the inode lock. Otherwise starts to raise its size.
    fn load_unlocked(self: &Arc<Self>, inode: InodeId, load: &PageLoad, data: &Bytes) -> bool {
        let (pages, end) = (&load.pages, load.pages.start + data.len() as u64);
        let is_ready = self.access_size(inode, |kernel| {
            let is_ready = kernel.can_load_unlocked()
                && end <= kernel.min_size
                && find_conflict(kernel, pages, data, false).is_none()
                && kernel.changes.waiting_loads.finish_load(load);
            if is_ready {
                kernel.record_unlocked_load(pages.start, data);
            }
            is_ready
        });
        if !is_ready {
            self.start_resize(inode, true);
        }
        is_ready
    }

    /// Ends `data` at the kernel's size, which cannot rise now. The kernel can zero the bytes from `offset`
    /// on. `None` if a pending request is about to bring the size up to date.
    fn limit_load(
        &self,
        inode: InodeId,
        load: &PageLoad,
        data: &Bytes,
        offset: u64,
    ) -> Option<Bytes> {
        let pages = &load.pages;
        let (offset, end) = self.access_size(inode, |kernel| {
            let end = kernel.max_size.clamp(pages.start, pages.start + data.len() as u64);
            let is_blocked =
                kernel.changes.holder.is_none() || !kernel.changes.lowering_threads.is_empty();
            (is_blocked && kernel.changes.waiting_loads.finish_load(load))
                .then_some((offset.min(kernel.min_size), end))
        })?;
        self.client.get_open_files().record_padded_page(inode);
        self.client
            .get_open_files()
            .record_doubtful_range(inode, offset.max(pages.start)..pages.end);
        Some(data.slice(..(end - pages.start) as usize))
    }

    /// Nothing lowers the size during a truncation or an extending write, so the READ that blocks such a
    /// call gets the version from before the file shrank. The file now ends at or before `end`.
    async fn load_outdated_pages(
        &self,
        (inode, handle): (InodeId, FileHandle),
        pages: &Range<u64>,
        end: u64,
    ) -> Option<Bytes> {
        let (size, version) = self.access_size(inode, |kernel| {
            kernel
                .changes
                .lowering_threads
                .is_empty()
                .then_some((kernel.max_size, kernel.changes.version))
        })?;
        let load = PageLoad {
            pages: pages.clone(),
            change_count: self.client.get_open_files().get_change_count(inode),
        };
        let data =
            self.client.get_open_files().load_outdated_pages(handle, pages.clone(), size).await?;
        let length = (size.clamp(pages.start, pages.end) - pages.start) as usize;
        let safe_end = self.access_size(inode, |kernel| {
            let is_valid = kernel.changes.version == version
                && length <= data.len()
                && kernel.changes.waiting_loads.finish_load(&load);
            is_valid.then(|| kernel.min_size.min(kernel.padding_start).clamp(pages.start, end))
        })?;
        self.client.get_open_files().record_padded_page(inode);
        self.client.get_open_files().record_doubtful_range(inode, safe_end..pages.end);
        Some(data.slice(..length))
    }

    /// A failed readahead lets the holder of the inode lock pass, and the kernel repeats it for single pages.
    fn check_stalled_load(
        &self,
        inode: InodeId,
        pages: &Range<u64>,
        blocked_duration: Duration,
    ) -> Result<()> {
        // A kernel with large folios repeats the same range, and reports the second failure.
        let is_new = |kernel: &mut KernelSize| {
            kernel.changes.refused_offset.replace(pages.start) != Some(pages.start)
        };
        if pages.end - pages.start > rustix::param::page_size() as u64
            && self.access_size(inode, is_new)
        {
            return Err(Errno::WouldBlock.into());
        }
        // An attempt to change the size without the lock can still succeed.
        let is_resizing = self.access_size(inode, |kernel| {
            kernel.changes.is_resize_exclusive == Some(false) && kernel.changes.holder.is_none()
        }) && !self.is_lowering_blocked(inode);
        if blocked_duration < STALL_TIMEOUT || is_resizing {
            Ok(())
        } else {
            Err(self.report_stall(inode))
        }
    }

    /// Fails if a helper can zero a part of `data`, a cached write at `offset`, or has done so.
    pub async fn check_cached_write(&self, inode: InodeId, offset: u64, data: &[u8]) -> Result<()> {
        // The caller discards the pages between the size that it has read and `offset`, even dirty ones.
        let (size, max_size) =
            self.access_size(inode, |kernel| (kernel.padding_start, kernel.max_size));
        let page_size = rustix::param::page_size() as u64;
        let gap = size.next_multiple_of(page_size)..max_size.min(offset - offset % page_size);
        if !gap.is_empty() && self.client.get_open_files().has_doubtful_bytes(inode, &gap) {
            self.client.get_open_files().record_discarded_pages(inode);
        }
        // No further helper lowers the size during this request.
        let end = offset + data.len() as u64;
        let is_affected =
            |kernel: &mut KernelSize| kernel.changes.unlocked_size.is_some_and(|size| size < end);
        if !self.access_size(inode, is_affected) {
            return Ok(());
        }
        self.wait_for_unlocked_resize(inode).await?;
        let size = self.access_size(inode, |kernel| kernel.changes.unlocked_size.take());
        let tail = size.and_then(|size| data.get(size.saturating_sub(offset) as usize..));
        if tail.is_some_and(|tail| tail.contains(&0)) { Err(Errno::Io.into()) } else { Ok(()) }
    }
}
