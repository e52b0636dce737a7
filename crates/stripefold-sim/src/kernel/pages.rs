//! The page cache, after fs/fuse/file.c, mm/filemap.c and mm/truncate.c.

use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stripefold_fuse::WriteFlags;
use stripefold_protocol::{Errno, Error, Result};
use tokio::sync::OwnedMutexGuard;

use super::inodes::TIMES;
use super::{Kernel, KernelFile, KernelInode, Thread};

pub const PAGE_SIZE: usize = 4096;
pub const ALL_BYTES: Range<usize> = 0..usize::MAX;
const MAX_READAHEAD_PAGES: usize = 3;

pub struct PageState {
    pub bytes: Vec<u8>,
    pub is_uptodate: bool,
    pub is_dirty: bool,
    /// A load needs no page fault, and neither does a store if the page is dirty.
    pub is_mapped: bool,
}

pub struct Page {
    /// The position of the first byte in the file.
    offset: usize,
    lock: Arc<tokio::sync::Mutex<()>>,
    /// Locked during a write-back.
    write_back: Arc<tokio::sync::Mutex<()>>,
    pub state: Mutex<PageState>,
}

pub type LockedPage = (Arc<Page>, OwnedMutexGuard<()>);

/// Splits `range` at the page boundaries.
pub fn split_range(range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let indexes = range.start / PAGE_SIZE..range.end.div_ceil(PAGE_SIZE);
    indexes.map(move |index| {
        range.start.max(index * PAGE_SIZE)..range.end.min((index + 1) * PAGE_SIZE)
    })
}

impl Page {
    /// The part of the file's `range` that is in this page, relative to the page.
    fn clip_range(&self, range: &Range<usize>) -> Range<usize> {
        let clip = |position: usize| position.saturating_sub(self.offset).min(PAGE_SIZE);
        clip(range.start.min(range.end))..clip(range.end)
    }

    pub fn read_bytes(&self, range: Range<usize>) -> Vec<u8> {
        self.state.lock().bytes[self.clip_range(&range)].to_vec()
    }

    pub fn write_bytes(&self, offset: usize, data: &[u8]) {
        self.state.lock().bytes[offset - self.offset..][..data.len()].copy_from_slice(data);
    }

    pub async fn wait_for_write_back(&self) {
        drop(self.write_back.lock().await);
    }
}

impl KernelInode {
    pub(super) fn find_page(&self, offset: usize) -> Option<Arc<Page>> {
        self.state.lock().pages.get(&(offset / PAGE_SIZE)).cloned()
    }

    fn list_pages(&self, range: &Range<usize>) -> Vec<Arc<Page>> {
        let state = self.state.lock();
        state.pages.values().filter(|page| !page.clip_range(range).is_empty()).cloned().collect()
    }

    /// Returns `None` if `page` has left the cache.
    pub(super) async fn lock_page(&self, page: &Arc<Page>) -> Option<OwnedMutexGuard<()>> {
        let lock = page.lock.clone().lock_owned().await;
        self.find_page(page.offset).filter(|cached| Arc::ptr_eq(cached, page)).and(Some(lock))
    }

    /// `filemap_grab_folio`.
    pub(super) async fn grab_page(&self, offset: usize) -> LockedPage {
        let create_page = || {
            let bytes = vec![0; PAGE_SIZE];
            let state = PageState { bytes, is_uptodate: false, is_dirty: false, is_mapped: false };
            let (offset, (lock, write_back)) = (offset - offset % PAGE_SIZE, Default::default());
            Arc::new(Page { offset, lock, write_back, state: state.into() })
        };
        loop {
            let index = offset / PAGE_SIZE;
            let page = self.state.lock().pages.entry(index).or_insert_with(create_page).clone();
            if let Some(lock) = self.lock_page(&page).await {
                return (page, lock);
            }
        }
    }

    fn remove_page(&self, page: &Page) {
        self.state.lock().pages.remove(&(page.offset / PAGE_SIZE));
    }

    /// `truncate_pagecache_range`, which also discards dirty bytes.
    pub(super) async fn truncate_pages(&self, range: Range<usize>) {
        for page in self.list_pages(&range) {
            let Some(_lock) = self.lock_page(&page).await else { continue };
            page.wait_for_write_back().await;
            match page.clip_range(&range) {
                range if range.len() == PAGE_SIZE => self.remove_page(&page),
                range => page.state.lock().bytes[range].fill(0),
            }
        }
    }

    pub(super) fn reclaim_pages(&self, is_selected: impl Fn() -> bool) {
        (self.state.lock().pages).retain(|_, page| {
            Arc::strong_count(page) > 1 || page.state.lock().is_dirty || !is_selected()
        });
    }
}

impl Kernel {
    /// `fuse_writepages` for one locked page, if that is dirty.
    async fn start_write_back(self: &Arc<Self>, inode: &Arc<KernelInode>, page: &Arc<Page>) {
        let write_back = page.write_back.clone().lock_owned().await;
        if !std::mem::take(&mut page.state.lock().is_dirty) {
            return;
        }
        // As measured on Linux 7.3, this spares the bytes of an extending cached write.
        let padding = page.clip_range(&(inode.get_size()..usize::MAX));
        if self.options.is_direct_io_coherent && !inode.state.lock().is_size_unstable {
            page.state.lock().bytes[padding].fill(0);
        }
        let file = inode.state.lock().mapped_files.iter().rev().find_map(Weak::upgrade);
        let file = file.expect("`munmap` has written the pages of a released file back");
        let (kernel, inode, page) = (self.clone(), inode.clone(), page.clone());
        self.world.get_runtime().spawn(async move {
            let _locks = (write_back, inode.write_back_gate.read().await);
            // `fuse_send_writepage` omits the bytes beyond the size.
            let data = page.read_bytes(0..inode.get_size());
            if !data.is_empty() {
                let message = file.encode_write(page.offset, &data, WriteFlags::FUSE_WRITE_CACHE);
                if let Err(error) = kernel.connection.send_message(0, message).1.await {
                    let is_retryable = error == Errno::WouldBlock.into();
                    assert!(!is_retryable, "[wrong error] a write-back got EAGAIN");
                    inode.state.lock().write_back_error = Some(error);
                }
                inode.invalidate_attributes(TIMES);
            }
        });
    }

    /// `filemap_write_and_wait_range`.
    pub(super) async fn write_back_pages(
        self: &Arc<Self>,
        inode: &Arc<KernelInode>,
        range: Range<usize>,
    ) -> Result<()> {
        for page in inode.list_pages(&range) {
            let is_dirty = page.state.lock().is_dirty;
            if is_dirty && let Some(_lock) = inode.lock_page(&page).await {
                self.start_write_back(inode, &page).await;
            }
        }
        for page in inode.list_pages(&range) {
            page.wait_for_write_back().await;
        }
        inode.state.lock().write_back_error.take().map_or(Ok(()), Err)
    }

    /// `invalidate_inode_pages2_range` with `fuse_launder_folio`.
    pub(super) async fn invalidate_pages(
        self: &Arc<Self>,
        inode: &Arc<KernelInode>,
        range: Range<usize>,
    ) {
        for page in inode.list_pages(&range) {
            let Some(_lock) = inode.lock_page(&page).await else { continue };
            page.state.lock().is_mapped = false;
            self.start_write_back(inode, &page).await;
            page.wait_for_write_back().await;
            inode.remove_page(&page);
        }
    }
}

impl Thread {
    /// Returns the page that contains `offset`, after a READ of it and of some that follow it.
    pub(super) async fn load_page(&self, file: &KernelFile, offset: usize) -> Result<Arc<Page>> {
        self.read_pages_ahead(file, offset, MAX_READAHEAD_PAGES).await
    }

    async fn read_pages_ahead(
        &self,
        file: &KernelFile,
        offset: usize,
        max_readahead_count: usize,
    ) -> Result<Arc<Page>> {
        let (kernel, inode) = (&self.kernel, &file.inode);
        let is_uptodate = |page: &Arc<Page>| page.state.lock().is_uptodate;
        if let Some(page) = inode.find_page(offset).filter(is_uptodate) {
            return Ok(page);
        }
        let mut pages = vec![inode.grab_page(offset).await];
        let (first_page, start) = (pages[0].0.clone(), pages[0].0.offset);
        if is_uptodate(&first_page) {
            return Ok(first_page);
        }
        for _ in 0..kernel.world.generate_in_range(0..=max_readahead_count) {
            let offset = start + pages.len() * PAGE_SIZE;
            if offset < inode.get_size() && inode.find_page(offset).is_none() {
                pages.push(inode.grab_page(offset).await);
            }
        }
        let (version, length) = (kernel.read_version(), pages.len() * PAGE_SIZE);
        let message = file.encode_read(start, length, false);
        let mut data = match self.send_optional_request(message).await {
            // `read_folio` follows a failed readahead.
            Err(Error::Posix(Errno::WouldBlock)) => {
                assert!(pages.len() > 1, "[wrong error] the READ of one page got EAGAIN");
                drop(pages);
                return Box::pin(self.read_pages_ahead(file, offset, 0)).await;
            }
            result => Vec::from(result?),
        };
        if data.len() < length {
            kernel.lower_size(inode, start + data.len(), version);
        }
        data.resize(length, 0);
        for ((page, _), bytes) in pages.iter().zip(data.chunks(PAGE_SIZE)) {
            page.write_bytes(page.offset, bytes);
            page.state.lock().is_uptodate = true;
        }
        Ok(first_page)
    }
}
