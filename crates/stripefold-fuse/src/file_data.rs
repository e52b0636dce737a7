//! Requests for the data of regular files.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use fuser::{FopenFlags, OpenAccMode, OpenFlags, WriteFlags};
use stripefold_client::{FileHandle, OpenOptions, OpenReply};
use stripefold_protocol::{InodeId, Result};

use crate::adapter::Adapter;
use crate::response::OpenedFile;

impl Adapter {
    /// Only CREATE carries `O_TRUNC`. After OPEN the kernel truncates with SETATTR.
    pub async fn open(&self, inode: InodeId, flags: OpenFlags) -> Result<OpenedFile> {
        let should_truncate = flags.0 & libc::O_TRUNC != 0;
        let is_writable = flags.acc_mode() != OpenAccMode::O_RDONLY || should_truncate;
        let reply = self.client.open(inode, OpenOptions { is_writable, should_truncate }).await?;
        self.announce_growth(inode).await;
        if !reply.is_size_current {
            // OPEN carries no attributes. This makes the kernel fetch the size before it reads.
            let _ = self.invalidator.drop_attributes(inode);
        }
        let mut file = self.describe_open_file(reply, flags);
        file.flags.set(FopenFlags::FOPEN_NOFLUSH, self.skip_read_only_flush && !is_writable);
        Ok(file)
    }

    pub fn describe_open_file(&self, reply: OpenReply, open_flags: OpenFlags) -> OpenedFile {
        // The page cache would split an append at a page boundary, and hold it at an offset that
        // another mount can take. For other write-only handles it only adds a copy.
        let is_direct = match open_flags.acc_mode() {
            OpenAccMode::O_RDONLY => false,
            _ if open_flags.0 & libc::O_APPEND != 0 => true,
            OpenAccMode::O_WRONLY => self.is_direct_io_coherent.load(Relaxed),
            OpenAccMode::O_RDWR => false,
        };
        // Without coherence, `finish_write` drops only the pages that were read after this open.
        let can_keep_pages = !is_direct || self.is_direct_io_coherent.load(Relaxed);
        let mut flags = FopenFlags::empty();
        flags.set(FopenFlags::FOPEN_KEEP_CACHE, reply.is_page_cache_current && can_keep_pages);
        flags.set(FopenFlags::FOPEN_DIRECT_IO, is_direct);
        OpenedFile { handle: reply.handle, flags }
    }

    /// Without `O_DSYNC`, a future that is dropped while it is pending can be repeated.
    pub async fn write(
        &self,
        inode: InodeId,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        write_flags: WriteFlags,
        flags: OpenFlags,
    ) -> Result<u32> {
        let length = data.len() as u32;
        if write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) {
            self.clear_setid_bits(inode).await?;
        }
        // The write-back of a mapped page uses any handle, and carries no flags.
        if flags.0 & libc::O_APPEND != 0 {
            self.client.append(handle, data).await?;
        } else {
            self.client.write(handle, offset, data).await?;
        }
        // The kernel sends no FSYNC after a direct write. O_SYNC includes this bit.
        if flags.0 & libc::O_DSYNC != 0 {
            self.client.fsync(handle).await?;
        }
        Ok(length)
    }

    /// Call before a reply with the attributes of `inode`, so that no reader sees the zeros with
    /// which the kernel has padded the former last page. A failure does not fail that reply.
    pub async fn announce_growth(&self, inode: InodeId) {
        // Boxed, since this is rare and the future of every lookup would contain a read.
        if self.client.has_grown(inode)
            && let Ok(Some(growth)) = Box::pin(self.client.fetch_growth(inode)).await
            && self
                .invalidator
                .extend_file(inode, growth.old_size, growth.new_size, growth.last_byte)
                .await
                .is_ok()
        {
            self.client.confirm_growth(inode, growth.new_size);
        }
    }

    /// Call after a write of `range`, before its reply. The kernel raises the size before it drops
    /// the padded last page, which a reader can have loaded while a direct write was pending.
    pub async fn finish_write(
        &self,
        inode: InodeId,
        range: Range<u64>,
        is_direct: bool,
        flags: OpenFlags,
    ) {
        let is_coherent = self.is_direct_io_coherent.load(Relaxed);
        if is_direct {
            // An earlier kernel drops no page after a direct write.
            let start = match is_coherent {
                true => self.client.find_padding(inode, range.end),
                false => {
                    self.client.find_padding(inode, u64::MAX).map(|start| start.min(range.start))
                }
            };
            if let Some(start) = start
                && self.invalidator.drop_pages_from(inode, start).await.is_err()
            {
                return;
            }
        } else if flags.0 & libc::O_APPEND != 0 {
            // The handle got O_APPEND from `fcntl`. Not awaited, because the writer locks a page.
            let invalidator = self.invalidator.clone();
            self.client
                .get_runtime()
                .spawn(async move { drop(invalidator.drop_pages(inode).await) });
        }
        // Not earlier: a concurrent GETATTR would raise the size over the padding.
        self.client.confirm_growth(inode, range.end);
    }
}
