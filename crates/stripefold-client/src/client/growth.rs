//! Detects that another client has grown a file whose last page the kernel may have cached.
//!
//! The kernel pads that page with zeros. When a reply carries a larger size, it sets the size first
//! and drops the pages afterwards, so a concurrent reader would take the padding for data.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use stripefold_protocol::{InodeId, Result};

use super::Client;

/// Where the kernel's cached pages of an open file can be padded.
pub(super) struct Padding {
    /// No padding starts below this offset.
    start: AtomicU64,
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
        Self { start: AtomicU64::new(size), has_readers: AtomicBool::new(false) }
    }

    pub fn record_reader(&self) {
        self.has_readers.store(true, SeqCst);
    }

    pub fn record_short_read(&self, end: u64) {
        self.start.fetch_min(end, SeqCst);
    }

    /// The kernel knows that the file has at least `size` bytes.
    pub fn record_min_size(&self, size: u64) {
        self.start.fetch_max(size, SeqCst);
    }

    pub fn record_truncation(&self, size: u64) {
        self.start.store(size, SeqCst);
    }
}

impl Client {
    /// Where the padding starts that readers could see if the kernel's size became `new_size`.
    pub fn find_padding(&self, inode: InodeId, new_size: u64) -> Option<u64> {
        let open = self.0.open_inodes.find(inode)?;
        let start = open.padding.start.load(SeqCst);
        (open.padding.has_readers.load(SeqCst) && start < new_size).then_some(start)
    }

    fn find_grown_range(&self, inode: InodeId) -> Option<(u64, u64)> {
        // Most files have no reader, and so no padding.
        self.find_padding(inode, u64::MAX)?;
        let new_size = self.0.files.reopen(inode)?.get_overlaid_inode().0.size;
        Some((self.find_padding(inode, new_size)?, new_size))
    }

    pub fn has_grown(&self, inode: InodeId) -> bool {
        self.find_grown_range(inode).is_some()
    }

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
