//! Tracks the bytes that mappable pages get beyond a size that the holder of the inode lock can have read.
//!
//! That holder can be waiting for such a page, or only for a CPU. Few holders zero the new bytes, and their
//! next request shows which. So a wrong guess of a deadlock fails no store to the earlier bytes.

use std::ops::Range;

use bytes::Bytes;
use stripefold_protocol::InodeId;

use crate::adapter::Adapter;
use crate::file_data::WriteRequest;
use crate::kernel_size::KernelSize;

impl KernelSize {
    /// True if only a call that has sent no request yet can still use the size that it has read.
    pub fn can_load_unlocked(&self) -> bool {
        let changes = &self.changes;
        changes.holder.is_none()
            && changes.hole.is_none()
            && changes.lowering_threads.is_empty()
            && changes.reply.is_none_or(|reply| !reply.is_exact)
    }

    /// Call before the kernel gets `data` at `offset`.
    pub fn record_unlocked_load(&mut self, offset: u64, data: &Bytes) {
        let (page_size, end) = (rustix::param::page_size() as u64, offset + data.len() as u64);
        let mut start = offset.max(self.padding_start);
        while start < end {
            let page_end = (start + 1).next_multiple_of(page_size).min(end);
            let bytes = data.slice((start - offset) as usize..(page_end - offset) as usize);
            self.changes.unlocked_loads.insert(start, bytes);
            start = page_end;
        }
    }
}

impl Adapter {
    /// Makes the bytes of the unlocked loads of `inode` doubtful, since the kernel can have changed them.
    pub fn reject_unlocked_loads(&self, inode: InodeId) {
        self.reject_selected_loads(inode, |_, _, _| true);
    }

    /// `is_selected` also gets the range and the bytes of each load.
    fn reject_selected_loads(
        &self,
        inode: InodeId,
        is_selected: impl Fn(&KernelSize, Range<u64>, &[u8]) -> bool,
    ) {
        let ranges: Vec<_> = self.access_size(inode, |kernel| {
            let select_load = |(start, bytes): (&u64, &Bytes)| {
                let range = *start..start + bytes.len() as u64;
                is_selected(kernel, range.clone(), bytes).then_some(range)
            };
            kernel.changes.unlocked_loads.iter().filter_map(select_load).collect()
        });
        ranges
            .into_iter()
            .for_each(|range| self.client.get_open_files().record_doubtful_range(inode, range));
    }

    /// Call at the start of each WRITE.
    pub fn check_unlocked_loads(&self, request: WriteRequest, data: &[u8]) {
        let WriteRequest { inode, offset, .. } = request;
        if request.is_write_back() {
            // Until the holder's request, a store to those bytes cannot be told from its changes.
            let end = request.get_range(data.len()).end;
            self.reject_selected_loads(inode, |_, range, bytes| {
                let page_start = range.start - range.start % rustix::param::page_size() as u64;
                (offset..end).contains(&page_start)
                    && !data
                        .get((range.start - offset) as usize..)
                        .is_some_and(|written| written.starts_with(bytes))
            });
        } else if !request.is_direct() {
            // It has zeroed the gap from its size to `offset`, or has placed an append at that size.
            self.reject_selected_loads(inode, |kernel, _, _| offset >= kernel.padding_start);
        }
    }
}
