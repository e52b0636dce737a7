//! Prepares the kernel's pages and size for the reply to a write or a change of attributes.

use std::ops::Range;
use std::sync::Arc;

use stripefold_client::{AttributeReply, DirectChange};
use stripefold_protocol::{FileKind, InodeId, Result};

use crate::adapter::Adapter;
use crate::file_data::WriteRequest;
use crate::inode_lock::LockSharing;
use crate::kernel_size::KernelSize;
use crate::resizing::Resize;

/// What must precede a reply that raises the size of a file with readers.
#[derive(Clone, Copy, PartialEq)]
pub enum Exposure {
    /// The kernel's pages have the new bytes.
    Immediate,
    /// The padded page is dropped.
    Invalidation,
    /// The kernel also gets the size.
    Notification,
}

fn get_page_start(offset: u64) -> u64 {
    offset - offset % rustix::param::page_size() as u64
}

/// The last page of `range`, unless a write of `range` fills it. That write can keep it locked.
pub fn find_partial_last_page(range: &Range<u64>) -> Option<u64> {
    let start = get_page_start(range.end.checked_sub(1)?);
    (range.end - start.max(range.start) < rustix::param::page_size() as u64).then_some(start)
}

impl Adapter {
    /// Call after a write of `length` bytes, before its reply. `direct_change` is set unless the kernel's
    /// pages have those bytes.
    pub async fn finish_write(
        self: &Arc<Self>,
        request: WriteRequest,
        length: usize,
        direct_change: Option<DirectChange>,
    ) -> Result<()> {
        if request.is_write_back() {
            return Ok(());
        }
        let (inode, range) = (request.inode, request.get_range(length));
        let locked_page = find_partial_last_page(&range).filter(|_| !request.is_direct());
        let resize = Resize { inode, request_id: Some(request.request_id), locked_page };
        let exposure =
            if direct_change.is_some() { Exposure::Invalidation } else { Exposure::Immediate };
        if direct_change.is_some() && self.client.get_open_files().has_page_readers(inode) {
            Box::pin(self.drop_written_pages(request, resize, range.clone())).await?;
        } else if direct_change.is_none() {
            self.drop_unleased_pages(resize, &range).await?;
        }
        self.prepare_raising_reply(resize, request.caller.0, range.end, exposure).await?;
        drop(direct_change);
        // The kernel sends no FSYNC after a direct write.
        if request.is_synchronous() {
            self.client.fsync(request.handle).await?;
        }
        Ok(())
    }

    pub fn share_write_lock(&self, resize: Resize, can_lower: bool) {
        let sharing = if can_lower {
            LockSharing::AnyResize
        } else {
            LockSharing::Growth(resize.locked_page)
        };
        let request_id = resize.request_id.unwrap_or_default();
        self.update_size(resize.inode, |kernel| kernel.set_sharing(request_id, sharing));
    }

    /// A reader can have loaded the pages of `range` before the write, and a cached append can be at the wrong
    /// offset. The page in which the file has ended is left to [`Self::drop_padding`].
    async fn drop_written_pages(
        &self,
        request: WriteRequest,
        resize: Resize,
        range: Range<u64>,
    ) -> Result<()> {
        let (inode, page_size) = (resize.inode, rustix::param::page_size() as u64);
        let (size, has_lock) = self.access_size(inode, |kernel| {
            (kernel.padding_start, kernel.is_lock_holder(request.request_id))
        });
        if !has_lock {
            return Ok(self.invalidator.drop_page_range(inode, range).await?);
        }
        let unlocked_end = resize.locked_page.unwrap_or(range.end);
        let later_pages = size.next_multiple_of(page_size).max(range.start)..unlocked_end;
        if !request.is_direct()
            && (request.is_append() || request.can_be_append)
            && !later_pages.is_empty()
        {
            self.invalidator.drop_page_range(inode, later_pages).await?;
        }
        let end = if range.end > size { get_page_start(size) } else { range.end };
        if range.start >= end {
            return Ok(());
        }
        // The READ of such a page can be waiting for the size. After a smaller one, no further `read` may
        // start before the caller has raised it again.
        self.access_size(inode, |kernel| kernel.changes.write_end = range.end);
        // The kernel takes no smaller size during a `copy_file_range` that extends the file.
        self.share_write_lock(
            resize,
            request.is_direct() && (request.is_append() || range.end <= size),
        );
        if range.start < end.min(unlocked_end) {
            self.invalidator.drop_page_range(inode, range.start..end.min(unlocked_end)).await?;
        }
        if unlocked_end < end {
            self.drop_locked_page(inode, unlocked_end.max(range.start)..end).await?;
        }
        Ok(())
    }

    /// The pages that a cached write of `range` fills need no READ, which would have taken their lease.
    async fn drop_unleased_pages(&self, resize: Resize, range: &Range<u64>) -> Result<()> {
        let pages = range.start.next_multiple_of(rustix::param::page_size() as u64)
            ..get_page_start(range.end);
        if !pages.is_empty() && self.client.get_open_files().lacks_page_lease(resize.inode) {
            self.share_write_lock(resize, false);
            self.invalidator.drop_page_range(resize.inode, pages).await?;
        }
        Ok(())
    }

    /// A caller that has not held the inode lock until now can raise the kernel's size to `size`.
    pub fn record_possible_size(&self, inode: InodeId, size: u64) {
        self.update_size(inode, |kernel| {
            kernel.max_size = kernel.max_size.max(size);
            kernel.record_change();
        })
    }

    /// Call before a reply after which `thread_id` raises the kernel's size to `end`, even if the file ends
    /// earlier. The kernel first gets any bytes that the file has beyond that.
    pub async fn prepare_raising_reply(
        self: &Arc<Self>,
        resize: Resize,
        thread_id: u32,
        end: u64,
        exposure: Exposure,
    ) -> Result<()> {
        let (inode, request_id) = (resize.inode, resize.request_id.unwrap_or_default());
        let size = self
            .client
            .get_open_files()
            .has_page_readers(inode)
            .then(|| self.client.get_open_files().find_open_size(inode))
            .flatten();
        let has_doubtful_page = size.is_some() && {
            let start = self.access_size(inode, |kernel| kernel.padding_start);
            self.client.get_open_files().has_doubtful_bytes(inode, &(start..start + 1))
        };
        let is_done = self.update_size(inode, |kernel| {
            let is_ready = size.is_none_or(|size| {
                size <= kernel.padding_start.max(end)
                    && (end <= kernel.padding_start
                        || exposure == Exposure::Immediate && !has_doubtful_page)
            });
            let is_done = is_ready
                && kernel.is_lock_holder(request_id)
                && kernel
                    .changes
                    .is_resize_exclusive
                    .is_none_or(|is_exclusive| !is_exclusive && end <= kernel.padding_start);
            if is_done {
                kernel.set_sharing(request_id, LockSharing::None);
                kernel.record_raising_reply(thread_id, end);
                kernel.padding_start = kernel.padding_start.max(end);
            }
            is_done
        });
        if is_done {
            return Ok(());
        }
        let change = async {
            let size = self
                .client
                .get_open_files()
                .find_open_size(inode)
                .filter(|_| self.client.get_open_files().has_page_readers(inode));
            if let Some(size) =
                size.filter(|size| *size > end || exposure == Exposure::Notification)
            {
                self.raise_size(resize, size).await?;
            }
            let padded_range = self.update_size(inode, |kernel| {
                let range = kernel.padding_start..kernel.max_size;
                kernel.record_raising_reply(thread_id, end);
                range
            });
            if size.is_some() && padded_range.start < end {
                self.drop_padding(resize, padded_range).await?;
            }
            self.update_size(inode, |kernel| {
                if kernel.is_lock_holder(request_id) {
                    kernel.padding_start = kernel.padding_start.max(end);
                }
            });
            Ok(())
        };
        let result = Box::pin(self.run_own_resize(resize, change)).await;
        self.record_possible_size(inode, end);
        result
    }

    /// Call before the reply to SETATTR or LINK, whose size the kernel applies whatever has overtaken it.
    pub async fn prepare_exact_reply(
        self: &Arc<Self>,
        request_id: u64,
        mut reply: AttributeReply,
        is_truncation: bool,
    ) -> Result<AttributeReply> {
        let inode = reply.inode.id;
        if reply.inode.kind != FileKind::Regular || !self.client.get_open_files().is_pinned(inode) {
            return Ok(reply);
        }
        let resize = Resize { inode, request_id: Some(request_id), locked_page: None };
        let change = async {
            let (padding_start, max_size) =
                self.access_size(inode, |kernel| (kernel.padding_start, kernel.max_size));
            if !is_truncation {
                // The reply then has the kernel's own size.
                if padding_start == max_size {
                    return Ok(());
                }
                let size =
                    self.client.get_open_files().find_open_size(inode).unwrap_or(reply.inode.size);
                Arc::make_mut(&mut reply.inode).size = size;
            }
            let size = reply.inode.size;
            self.wait_for_notifications(inode, size).await?;
            // At a new size in the reply, the kernel drops all pages, even those that a direct read is
            // filling. But a truncation suspends the write-back of the padded page.
            let is_loading =
                |kernel: &mut KernelSize| kernel.changes.waiting_loads.contains_offset(max_size);
            let is_loading = padding_start == max_size && self.access_size(inode, is_loading);
            let can_be_dirty = !is_loading
                && self.client.get_open_files().has_mapped_pages(inode)
                && (padding_start < max_size
                    || get_page_start(max_size) < max_size
                        && self.client.get_open_files().can_have_padded_page(inode));
            // Without a writer, the caller can have zeroed pages from a size that has risen since.
            let needs_invalidation =
                can_be_dirty || !self.client.get_open_files().is_open_for_writing(inode);
            // A READ can load that page after this check.
            let is_suspended =
                is_truncation && !is_loading && self.client.get_open_files().is_mappable(inode);
            let resize = Resize {
                locked_page: is_suspended.then(|| get_page_start(padding_start)),
                ..resize
            };
            if is_truncation && needs_invalidation {
                Ok(())
            } else {
                self.raise_size(resize, size).await
            }
        };
        Box::pin(self.run_own_resize(resize, change)).await?;
        Ok(reply)
    }
}
