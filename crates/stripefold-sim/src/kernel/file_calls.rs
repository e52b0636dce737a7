//! The system calls and page faults on regular files, after fs/fuse/file.c and mm/filemap.c.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Buf, Bytes};
use stripefold_fuse::{FopenFlags, InitFlags, WriteFlags};
use stripefold_protocol::{Errno, FileKind, Result};

use super::inodes::{ALL_ATTRIBUTES, SIZE, TIMES};
use super::messages::{Entry, Message, Opcode, pack_fields};
use super::pages::{ALL_BYTES, Page, split_range};
use super::threads::SystemCall;
use super::{Kernel, KernelInode, PAGE_SIZE, Path, Thread};

const PAGE_FAULT: SystemCall = (-1, 0);
const FUSE_READ_LOCKOWNER: u32 = 2;
const FUSE_LK_FLOCK: u64 = 1;

/// `fuse_file`. Dropping it sends RELEASE. Call [`Thread::close_file`] first if it is mapped.
pub struct KernelFile {
    pub inode: Arc<KernelInode>,
    pub(super) handle: u64,
    kernel: Arc<Kernel>,
    flags: AtomicI32,
    reply_flags: FopenFlags,
}

impl Drop for KernelFile {
    fn drop(&mut self) {
        let is_directory = self.inode.kind == FileKind::Directory;
        let opcode = if is_directory { Opcode::Releasedir } else { Opcode::Release };
        let message = self.encode_request(opcode, &[self.get_flags() as u64, 0]);
        drop(self.kernel.connection.send_message(0, message));
    }
}

impl KernelFile {
    /// `reply` is a `fuse_open_out`.
    pub(super) fn new(
        kernel: &Arc<Kernel>,
        inode: &Arc<KernelInode>,
        flags: i32,
        mut reply: Bytes,
    ) -> Arc<Self> {
        Arc::new(Self {
            inode: inode.clone(),
            handle: reply.get_u64_le(),
            kernel: kernel.clone(),
            flags: (flags & !(libc::O_CREAT | libc::O_EXCL)).into(),
            reply_flags: FopenFlags::from_bits_retain(reply.get_u32_le()),
        })
    }

    fn get_flags(&self) -> i32 {
        self.flags.load(Relaxed)
    }

    /// `F_SETFL`, which sends no request.
    pub fn set_append_flag(&self) {
        self.flags.fetch_or(libc::O_APPEND, Relaxed);
    }

    fn is_direct(&self) -> bool {
        self.reply_flags.contains(FopenFlags::FOPEN_DIRECT_IO)
    }

    /// `words` are those that follow the file handle.
    pub(super) fn encode_request(&self, opcode: Opcode, words: &[u64]) -> Message {
        Message::new(opcode, self.inode.id, &[&[self.handle], words].concat())
    }

    pub(super) fn encode_read(&self, offset: usize, length: usize, is_direct: bool) -> Message {
        let length = pack_fields(length as u32, if is_direct { FUSE_READ_LOCKOWNER } else { 0 });
        self.encode_request(Opcode::Read, &[offset as u64, length, 0, self.get_flags() as u64])
    }

    pub(super) fn encode_write(&self, offset: usize, data: &[u8], flags: WriteFlags) -> Message {
        let open_flags =
            if flags == WriteFlags::FUSE_WRITE_CACHE { 0 } else { self.get_flags() as u64 };
        let words = [offset as u64, pack_fields(data.len() as u32, flags.bits()), 0, open_flags];
        self.encode_request(Opcode::Write, &words).add_bytes(data)
    }
}

impl Thread {
    /// `flags` has an access mode, and any of `O_CREAT`, `O_EXCL` and `O_APPEND`.
    pub async fn open_file(&self, path: &Path, flags: i32) -> Result<Arc<KernelFile>> {
        self.run_repeatable_call((libc::SYS_openat, flags), |is_forced| async move {
            if flags & libc::O_CREAT == 0 {
                let dentry = self.walk_path(path, is_forced).await?;
                return self.open_inode(dentry.get_inode()?, flags).await;
            }
            // `open_last_lookups`, `lookup_open` and `fuse_atomic_open`.
            self.enter_directory(&path.0).await?;
            let (lock, is_exclusive) = (path.0.lock.write().await, flags & libc::O_EXCL != 0);
            let cached = self.find_valid_dentry(path, is_forced || is_exclusive).await?;
            if cached.as_ref().is_none_or(|dentry| dentry.inode.is_none()) {
                self.check_permission(&path.0).await?;
            }
            let dentry = match cached {
                Some(dentry) => dentry,
                None => self.look_up_locked(path, false).await?,
            };
            match &dentry.inode {
                Some(_) if is_exclusive => Err(Errno::Exists.into()),
                Some(inode) => {
                    drop(lock);
                    self.open_inode(inode, flags & !libc::O_CREAT).await
                }
                None => {
                    let file = self.create_file(path, flags).await?;
                    drop(lock);
                    self.check_permission(&file.inode).await.map(|()| file)
                }
            }
        })
        .await
    }

    /// `may_open` and `fuse_open`.
    pub(super) async fn open_inode(
        &self,
        inode: &Arc<KernelInode>,
        flags: i32,
    ) -> Result<Arc<KernelFile>> {
        self.check_permission(inode).await?;
        let reply =
            self.send_request(Message::new(Opcode::Open, inode.id, &[flags as u64])).await?;
        Ok(self.finish_open(inode, flags, reply).await)
    }

    /// `fuse_create_open`.
    async fn create_file(&self, path: &Path, flags: i32) -> Result<Arc<KernelFile>> {
        let words = [pack_fields(flags as u32, libc::S_IFREG | u32::from(Self::INITIAL_MODE)), 0];
        let mut reply = self.send_request(path.encode_request(Opcode::Create, &words)).await?;
        let dentry = self.kernel.add_entry(path, &Entry::decode_reply(&mut reply), None).await?;
        path.0.invalidate_attributes(ALL_ATTRIBUTES);
        Ok(self.finish_open(dentry.get_inode()?, flags, reply).await)
    }

    async fn finish_open(
        &self,
        inode: &Arc<KernelInode>,
        flags: i32,
        reply: Bytes,
    ) -> Arc<KernelFile> {
        let file = KernelFile::new(&self.kernel, inode, flags, reply);
        tracing::debug!(file.handle, ?file.reply_flags, "opened");
        if !file.reply_flags.contains(FopenFlags::FOPEN_KEEP_CACHE) {
            self.kernel.invalidate_pages(inode, ALL_BYTES).await;
        }
        file
    }

    /// `munmap` and `fuse_flush`.
    pub async fn close_file(&self, file: Arc<KernelFile>) -> Result<()> {
        self.run_system_call((libc::SYS_close, 0), async {
            self.kernel.write_back_pages(&file.inode, ALL_BYTES).await?;
            let message = file.encode_request(Opcode::Flush, &[0, self.id.into()]);
            self.send_request(message).await.map(drop)
        })
        .await
    }

    /// `fuse_fsync`.
    pub async fn sync_file(&self, file: &KernelFile) -> Result<()> {
        self.run_system_call((libc::SYS_fsync, 0), async {
            let _lock = file.inode.lock.write().await;
            self.kernel.write_back_pages(&file.inode, ALL_BYTES).await?;
            self.send_request(file.encode_request(Opcode::Fsync, &[0])).await.map(drop)
        })
        .await
    }

    pub async fn truncate_file(&self, file: &KernelFile, size: usize) -> Result<()> {
        let truncation = self.set_attributes(&file.inode, None, Some((file.handle, size)));
        self.run_system_call((libc::SYS_ftruncate, 0), truncation).await
    }

    /// `fuse_file_fallocate`, which either punches a hole or extends the file.
    pub async fn allocate_range(
        &self,
        file: &KernelFile,
        range: Range<usize>,
        is_hole: bool,
    ) -> Result<()> {
        self.run_system_call((libc::SYS_fallocate, 0), async {
            let (kernel, inode, _lock) = (&self.kernel, &file.inode, file.inode.lock.write().await);
            let send_fallocate = |mode: i32| {
                let words = [range.start as u64, range.len() as u64, mode as u64];
                self.send_request(file.encode_request(Opcode::Fallocate, &words))
            };
            if is_hole {
                kernel.write_back_pages(inode, range.start..usize::MAX).await?;
                send_fallocate(libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE).await?;
                inode.truncate_pages(range.clone()).await;
                inode.invalidate_attributes(SIZE | TIMES);
                return Ok(());
            }
            inode.state.lock().is_size_unstable = true;
            let result = send_fallocate(0).await;
            if result.is_ok() {
                inode.truncate_pages(inode.get_size()..range.end).await;
                kernel.raise_size(inode, range.end);
            }
            inode.state.lock().is_size_unstable = false;
            result.map(drop)
        })
        .await
    }

    /// `pread`, with `fuse_cache_read_iter` and `filemap_read`, or `fuse_direct_io`.
    pub async fn read_range(&self, file: &KernelFile, range: Range<usize>) -> Result<Vec<u8>> {
        self.run_system_call((libc::SYS_pread64, 0), async {
            let (kernel, inode) = (&self.kernel, &file.inode);
            if file.is_direct() {
                kernel.write_back_pages(inode, range.clone()).await?;
                let message = file.encode_read(range.start, range.len(), true);
                return self.send_request(message).await.map(Vec::from);
            }
            if kernel.has_flag(InitFlags::FUSE_AUTO_INVAL_DATA) || range.end > inode.get_size() {
                self.update_attributes(inode, SIZE, Some(file.handle)).await?;
            }
            self.read_pages(file, range).await
        })
        .await
    }

    /// `fuse_file_flock` with `LOCK_EX | LOCK_NB`.
    pub async fn lock_file(&self, file: &KernelFile) -> Result<()> {
        let lock_type = pack_fields(libc::F_WRLCK as u32, 0);
        let words = [file.handle, 0, i64::MAX as u64, lock_type, FUSE_LK_FLOCK];
        let request = self.send_request(file.encode_request(Opcode::Setlk, &words));
        self.run_system_call((libc::SYS_flock, 0), request).await.map(drop)
    }

    /// `filemap_splice_read`, which uses the pages and the size without a request.
    pub async fn splice_range(&self, file: &KernelFile, range: Range<usize>) -> Result<Vec<u8>> {
        self.run_system_call((libc::SYS_splice, 0), self.read_pages(file, range)).await
    }

    async fn read_pages(&self, file: &KernelFile, range: Range<usize>) -> Result<Vec<u8>> {
        let (inode, mut data) = (&file.inode, Vec::new());
        while range.start + data.len() < range.end.min(inode.get_size()) {
            let offset = range.start + data.len();
            let page = self.load_page(file, offset).await?;
            self.apply_delay().await;
            data.extend(page.read_bytes(offset..range.end.min(inode.get_size())));
        }
        Ok(data)
    }

    /// `fuse_file_llseek` with `SEEK_END`.
    pub async fn seek_to_end(&self, file: &KernelFile) -> Result<usize> {
        self.run_system_call((libc::SYS_lseek, 0), async {
            let _lock = file.inode.lock.write().await;
            self.update_attributes(&file.inode, SIZE, Some(file.handle)).await?;
            Ok(file.inode.get_size())
        })
        .await
    }

    /// `pwrite`. With `O_APPEND`, the kernel replaces `offset` by its size.
    pub async fn write_range(&self, file: &KernelFile, offset: usize, data: &[u8]) -> Result<()> {
        self.run_system_call((libc::SYS_pwrite64, 0), async {
            let (inode, _lock) = (&file.inode, file.inode.lock.write().await);
            let start =
                if file.get_flags() & libc::O_APPEND != 0 { inode.get_size() } else { offset };
            if file.is_direct() {
                return self.write_directly(file, start, data).await;
            }
            // `fuse_perform_write`.
            inode.truncate_pages(inode.get_size()..start).await;
            inode.state.lock().is_size_unstable = inode.get_size() < start + data.len();
            let result = self.write_through_pages(file, start, data).await;
            self.kernel.raise_size(inode, if result.is_ok() { start + data.len() } else { 0 });
            inode.state.lock().is_size_unstable = false;
            result
        })
        .await
    }

    /// `fuse_direct_write_iter`.
    async fn write_directly(&self, file: &KernelFile, offset: usize, data: &[u8]) -> Result<()> {
        let (kernel, inode, range) = (&self.kernel, &file.inode, offset..offset + data.len());
        kernel.write_back_pages(inode, range.clone()).await?;
        kernel.invalidate_pages(inode, range.clone()).await;
        self.send_request(file.encode_write(offset, data, WriteFlags::FUSE_WRITE_LOCKOWNER))
            .await?;
        if kernel.options.is_direct_io_coherent {
            kernel.invalidate_pages(inode, range.clone()).await;
        }
        kernel.raise_size(inode, range.end);
        Ok(())
    }

    /// `fuse_fill_write_pages` and `fuse_send_write_pages`, with one request per page.
    async fn write_through_pages(
        &self,
        file: &KernelFile,
        offset: usize,
        data: &[u8],
    ) -> Result<()> {
        for range in split_range(offset..offset + data.len()) {
            let bytes = &data[range.start - offset..range.end - offset];
            let (page, lock) = file.inode.grab_page(range.start).await;
            page.write_bytes(range.start, bytes);
            page.state.lock().is_uptodate |= bytes.len() == PAGE_SIZE;
            let _lock = Some(lock).filter(|_| !page.state.lock().is_uptodate);
            page.wait_for_write_back().await;
            let delay = self.access_state(|state| std::mem::take(&mut state.write_delay));
            if !delay.is_zero() {
                self.kernel.world.sleep(delay).await;
            }
            let result =
                self.send_request(file.encode_write(range.start, bytes, WriteFlags::empty()));
            result.await.inspect_err(|_| page.state.lock().is_uptodate = false)?;
        }
        Ok(())
    }

    /// `fuse_file_mmap` with `MAP_SHARED`. The mapping ends with [`Self::close_file`].
    pub async fn map_file(&self, file: &Arc<KernelFile>) {
        if file.is_direct() {
            self.kernel.invalidate_pages(&file.inode, ALL_BYTES).await;
        }
        if file.get_flags() & libc::O_ACCMODE == libc::O_RDWR {
            file.inode.state.lock().mapped_files.push(Arc::downgrade(file));
        }
    }

    /// `filemap_fault` and `fuse_page_mkwrite`. Returns `None` for `SIGBUS`.
    async fn map_page(
        &self,
        file: &KernelFile,
        offset: usize,
        is_store: bool,
    ) -> Result<Option<Arc<Page>>> {
        let (inode, page_offset) = (&file.inode, offset - offset % PAGE_SIZE);
        let is_accessible = |page: &Arc<Page>| {
            let state = page.state.lock();
            state.is_mapped && (state.is_dirty || !is_store)
        };
        if let Some(page) = inode.find_page(offset).filter(is_accessible) {
            return Ok(Some(page));
        }
        while page_offset < inode.get_size() {
            let page = self.load_page(file, offset).await?;
            let Some(_lock) = inode.lock_page(&page).await else { continue };
            if page_offset >= inode.get_size() {
                break;
            }
            if is_store {
                page.wait_for_write_back().await;
            }
            let mut state = page.state.lock();
            (state.is_mapped, state.is_dirty) = (true, state.is_dirty || is_store);
            return Ok(Some(page.clone()));
        }
        Ok(None)
    }

    /// A page fault at `offset` that gets no CPU for `delay` while it has locked its page.
    pub async fn hold_page_lock(
        &self,
        file: &KernelFile,
        offset: usize,
        delay: Duration,
    ) -> Result<()> {
        self.run_system_call(PAGE_FAULT, async {
            let _lock = file.inode.lock_page(&self.load_page(file, offset).await?).await;
            self.kernel.world.sleep(delay).await;
            Ok(())
        })
        .await
    }

    /// Reads from the mapping of `file`. The result ends before a page that causes `SIGBUS`.
    pub async fn load_range(&self, file: &KernelFile, range: Range<usize>) -> Result<Vec<u8>> {
        self.run_system_call(PAGE_FAULT, async {
            let mut data = Vec::new();
            for range in split_range(range) {
                let Some(page) = self.map_page(file, range.start, false).await? else { break };
                data.extend(page.read_bytes(range));
            }
            Ok(data)
        })
        .await
    }

    /// Writes to the mapping of `file`. Returns false after `SIGBUS`.
    pub async fn store_range(&self, file: &KernelFile, offset: usize, data: &[u8]) -> Result<bool> {
        self.run_system_call(PAGE_FAULT, async {
            for range in split_range(offset..offset + data.len()) {
                let Some(page) = self.map_page(file, range.start, true).await? else {
                    return Ok(false);
                };
                page.write_bytes(range.start, &data[range.start - offset..range.end - offset]);
            }
            Ok(true)
        })
        .await
    }
}
