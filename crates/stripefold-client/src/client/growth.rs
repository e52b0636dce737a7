//! Detects that a file is larger or smaller than the kernel believes.
//!
//! `splice` and page faults end at the kernel's size without asking for a newer one. The kernel also
//! pads the last page with zeros. When a reply carries a larger size, it sets the size first and
//! drops the pages afterwards, so a concurrent reader would take the padding for data.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use stripefold_protocol::{InodeId, Result};

use super::Client;

/// Where the kernel's cached pages of an open file can be padded.
pub(super) struct Padding {
    /// The kernel's size is at least this, and no padding starts below it.
    start: AtomicU64,
    /// The kernel's size is at most this.
    end: AtomicU64,
    has_readers: AtomicBool,
}

/// What the kernel must be told before it receives the attributes of a grown file.
pub struct Growth {
    pub old_size: u64,
    pub new_size: u64,
    pub last_byte: u8,
}

impl Padding {
    pub fn new(size: u64) -> Self {
        Self { start: size.into(), end: size.into(), has_readers: AtomicBool::new(false) }
    }

    pub fn record_reader(&self) {
        self.has_readers.store(true, SeqCst);
    }

    pub fn get_start(&self) -> u64 {
        self.start.load(SeqCst)
    }

    /// A reply tells the kernel that the file ends at `size`.
    pub fn record_max_size(&self, size: u64) {
        self.start.fetch_min(size, SeqCst);
        self.end.fetch_max(size, SeqCst);
    }

    /// The kernel knows that the file has at least `size` bytes.
    pub fn record_min_size(&self, size: u64) {
        self.start.fetch_max(size, SeqCst);
        self.end.fetch_max(size, SeqCst);
    }

    pub fn record_truncation(&self, size: u64) {
        self.start.store(size, SeqCst);
        self.end.store(size, SeqCst);
    }
}

impl Client {
    /// Where padding can start, if the kernel can have loaded pages of the open file `inode`.
    pub fn find_padding(&self, inode: InodeId) -> Option<u64> {
        let open = self.0.open_inodes.find(inode)?;
        open.padding.has_readers.load(SeqCst).then(|| open.padding.get_start())
    }

    fn find_grown_range(&self, inode: InodeId) -> Option<(u64, u64)> {
        let old_size = self.0.open_inodes.find(inode)?.padding.get_start();
        let new_size = self.0.files.reopen(inode)?.get_overlaid_inode().0.size;
        (old_size < new_size).then_some((old_size, new_size))
    }

    /// True if a reply with the size of `inode` can expose padding.
    pub fn has_grown(&self, inode: InodeId) -> bool {
        self.find_padding(inode).is_some() && self.find_grown_range(inode).is_some()
    }

    /// True if the kernel can still have the size that the open file `inode` had before another client
    /// truncated it. While the file is being written, the kernel ignores each reply with the new size.
    pub fn has_shrunk(&self, inode: InodeId) -> bool {
        let file = self.0.open_inodes.find(inode).zip(self.0.files.reopen(inode));
        file.is_some_and(|(open, file)| {
            open.padding.end.load(SeqCst) > file.get_overlaid_inode().0.size
        })
    }

    /// `None` if the kernel is known to have the whole size of the open file `inode`.
    pub async fn fetch_growth(&self, inode: InodeId) -> Result<Option<Growth>> {
        let Some((old_size, new_size)) = self.find_grown_range(inode) else { return Ok(None) };
        let Some(file) = self.0.files.reopen(inode) else { return Ok(None) };
        let data = file.read(new_size - 1, 1).await?;
        Ok(data.first().map(|&last_byte| Growth { old_size, new_size, last_byte }))
    }

    /// The kernel no longer has a page whose padding starts below `new_size`.
    pub fn confirm_growth(&self, inode: InodeId, new_size: u64) {
        if let Some(open) = self.0.open_inodes.find(inode) {
            open.padding.record_min_size(new_size);
        }
    }
}
