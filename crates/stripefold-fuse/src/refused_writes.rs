//! Keeps a failed write from changing the kernel's pages or the file.

use std::sync::Arc;

use stripefold_client::{AttributeReply, FileHandle};
use stripefold_protocol::{InodeId, Result};

use crate::adapter::Adapter;
use crate::file_data::WriteRequest;
use crate::resizing::Resize;
use crate::size_changes::find_partial_last_page;

impl Adapter {
    /// Call before an error reply to `request`, which has `length` bytes.
    pub async fn discard_refused_write(&self, request: WriteRequest, length: usize) {
        let (inode, range) = (request.inode, request.get_range(length));
        if request.is_direct() {
            self.access_size(inode, |kernel| {
                let refusal = (kernel.changes.holder_count, request.handle);
                kernel.changes.refused_write = (kernel.min_size < range.end).then_some(refusal);
            });
        }
        if !request.is_cached() {
            return;
        }
        // The kernel has copied the bytes to its pages, and a recent one keeps them there.
        let locked_page = find_partial_last_page(&range);
        let unlocked_end = locked_page.unwrap_or(range.end).max(range.start);
        let resize = Resize { inode, request_id: Some(request.request_id), locked_page };
        let invalidation = async {
            self.share_write_lock(resize, false);
            self.drop_loaded_pages(inode, range.start..unlocked_end).await?;
            match locked_page {
                Some(_) => self.drop_locked_page(inode, unlocked_end..range.end).await,
                None => Ok(()),
            }
        };
        self.client.get_open_files().discard_cached_range(inode, range.clone(), invalidation).await;
    }

    /// After a failed write beyond its size with `O_DIRECT` or AIO, the kernel truncates the file to that size,
    /// under the same inode lock. That would remove another mount's appends. The request equals that of
    /// `ftruncate`, so in doubt the data stays.
    pub async fn is_undoing_refused_write(
        &self,
        thread_id: u32,
        (inode, handle): (InodeId, FileHandle),
        size: u64,
    ) -> bool {
        let follows_refusal = self.access_size(inode, |kernel| {
            let previous_holder = (kernel.changes.holder_count.wrapping_sub(1), handle);
            kernel.changes.refused_write.take() == Some(previous_holder)
                && (kernel.min_size..=kernel.max_size).contains(&size)
        });
        follows_refusal && {
            let call = self.processes.find_system_call(self.client.get_runtime(), thread_id);
            call.await.is_none_or(|call| call.number != libc::SYS_ftruncate)
        }
    }

    /// The reply to the truncation `request_id` that leaves the file as it is, and the kernel's size at `size`.
    pub async fn keep_kernel_size(
        self: &Arc<Self>,
        request_id: u64,
        inode: InodeId,
        size: u64,
    ) -> Result<AttributeReply> {
        let mut reply = self.client.get_attributes(inode).await?;
        Arc::make_mut(&mut reply.inode).size = size;
        self.prepare_exact_reply(request_id, reply, true).await
    }
}
