//! Requests for the data of regular files.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use fuser::{FopenFlags, OpenAccMode, OpenFlags, WriteFlags};
use futures::{FutureExt, TryFutureExt};
use stripefold_client::{
    AllocateMode, AttributeReply, DirectChange, FileHandle, OpenOptions, OpenReply, SeekTarget,
};
use stripefold_coherence::{HelperAction, WriteBack};
use stripefold_protocol::timing::{MAX_NOTIFICATION_DELAY, Tunable};
use stripefold_protocol::{Errno, Error, InodeId, Result};

use crate::adapter::{Adapter, CallerIds};
use crate::dispatch::Caller;
use crate::procfs::Registers;
use crate::response::OpenedFile;

/// A helper that cannot open handles needs the lock of the root directory, which its caller can hold.
const HELPER_OPEN_TIMEOUT: Tunable = Tunable::from_secs(1);
const HELPER_POLL_INTERVAL: Tunable = Tunable::from_millis(1);
/// Limits the helpers of one file that wait for its inode lock in order to close their duplicate.
const MAX_DUPLICATE_COUNT: usize = 16;

/// A WRITE request without its bytes.
#[derive(Clone, Copy)]
pub struct WriteRequest {
    pub caller: CallerIds,
    pub inode: InodeId,
    pub handle: FileHandle,
    pub offset: u64,
    pub write_flags: WriteFlags,
    pub open_flags: OpenFlags,
    /// `None` until [`Adapter::apply_call_flags`], and if `/proc` does not show it.
    pub call: Option<Registers>,
}

impl WriteRequest {
    fn get_range(&self, length: usize) -> Range<u64> {
        self.offset..self.offset.saturating_add(length as u64)
    }

    /// Only a direct write has an owner.
    pub fn is_direct(&self) -> bool {
        self.write_flags.contains(WriteFlags::FUSE_WRITE_LOCKOWNER)
    }

    pub fn is_write_back(&self) -> bool {
        self.write_flags.contains(WriteFlags::FUSE_WRITE_CACHE)
    }

    pub fn is_append(&self) -> bool {
        self.open_flags.0 & libc::O_APPEND != 0
    }

    fn is_privileged(&self) -> bool {
        !self.write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID)
    }

    /// O_SYNC includes this bit.
    fn is_synchronous(&self) -> bool {
        self.open_flags.0 & libc::O_DSYNC != 0
    }
}

impl Adapter {
    /// Only CREATE carries `O_TRUNC`. After OPEN the kernel truncates with SETATTR.
    pub async fn open(
        &self,
        caller: Caller,
        inode: InodeId,
        flags: OpenFlags,
    ) -> Result<OpenedFile> {
        let should_truncate = flags.0 & libc::O_TRUNC != 0;
        let is_writable = flags.acc_mode() != OpenAccMode::O_RDONLY || should_truncate;
        let is_first_writer = is_writable && !self.client.is_open_for_writing(inode);
        let reply = self.client.open(inode, OpenOptions { is_writable, should_truncate }).await?;
        let mut file = self.describe_open_file(caller, reply, flags)?;
        if flags.acc_mode() != OpenAccMode::O_WRONLY {
            // A read from the page cache sends no request, so the open counts as the access.
            if self.should_update_atime && flags.0 & libc::O_NOATIME == 0 {
                self.client.record_access(reply.handle)?;
            }
            self.client.record_reader_thread(inode, caller.thread_id);
            // No request precedes the READ of a page fault, which a cached write can wait for.
            if flags.0 & (libc::O_ACCMODE | libc::O_APPEND) == libc::O_RDWR {
                Box::pin(self.client.keep_current_version(inode)).await;
            }
            drop(self.raise_size(inode).await);
            if is_first_writer {
                self.client.record_gap_end(inode, 0..0);
            }
        }
        // The reply to a CREATE sets the size itself.
        if flags.0 & libc::O_CREAT == 0 {
            // After a failure, the requests that depend on the size repeat it.
            drop(self.lower_size(inode).await);
        }
        // OPEN carries no attributes. This makes the kernel fetch them before their next use.
        if !reply.is_size_current || is_writable && self.client.find_mapped_size(inode).is_some() {
            let _ = self.invalidator.drop_attributes(inode);
        }
        file.flags.set(FopenFlags::FOPEN_NOFLUSH, self.skip_read_only_flush && !is_writable);
        Ok(file)
    }

    pub fn describe_open_file(
        &self,
        caller: Caller,
        reply: OpenReply,
        open_flags: OpenFlags,
    ) -> Result<OpenedFile> {
        let can_keep_pages = open_flags.acc_mode() != OpenAccMode::O_RDWR
            || self.client.allow_mapping(reply.handle)?;
        if open_flags.acc_mode() == OpenAccMode::O_RDWR && caller.is_visible() {
            self.client.record_mapping_thread(reply.handle, caller.thread_id)?;
        }
        let flags =
            self.choose_open_flags(open_flags, reply.is_page_cache_current && can_keep_pages);
        if open_flags.acc_mode() == OpenAccMode::O_RDWR
            && flags.contains(FopenFlags::FOPEN_DIRECT_IO)
        {
            self.client.record_direct_handle(reply.handle)?;
        }
        Ok(OpenedFile { handle: reply.handle, flags })
    }

    pub fn choose_open_flags(
        &self,
        open_flags: OpenFlags,
        is_page_cache_current: bool,
    ) -> FopenFlags {
        // The page cache would split an append at a page boundary, and hold it at an offset that
        // another mount can take. For other write-only handles it only adds a copy.
        let is_direct = match open_flags.acc_mode() {
            OpenAccMode::O_RDONLY => false,
            OpenAccMode::O_WRONLY => true,
            // A direct handle would lose data: each `mmap` of it drops even the pages that a read has pinned.
            OpenAccMode::O_RDWR => open_flags.0 & libc::O_APPEND != 0,
        };
        // Without coherence, `finish_write` drops only the pages that were read after this open.
        let can_keep_pages = !is_direct || self.is_direct_io_coherent.load(Relaxed);
        let mut flags = FopenFlags::empty();
        flags.set(FopenFlags::FOPEN_KEEP_CACHE, is_page_cache_current && can_keep_pages);
        flags.set(FopenFlags::FOPEN_DIRECT_IO, is_direct);
        flags
    }

    /// A READ that bypasses the page cache.
    pub async fn read_directly(
        &self,
        (inode, handle): (InodeId, FileHandle),
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        self.revalidate_read(inode, handle).await?;
        self.client.read_directly(handle, offset, length).await
    }

    /// A WRITE has only the descriptor's `O_APPEND`, which the flags of `pwritev2` override.
    pub async fn apply_call_flags(&self, mut request: WriteRequest) -> WriteRequest {
        if !request.is_write_back() {
            let call = self.processes.find_system_call(self.client.get_runtime(), request.caller.0);
            request.call = call.await;
            let flags = request.call.map_or(0, |call| call.get_write_flags());
            if flags & libc::RWF_APPEND != 0 {
                request.open_flags.0 |= libc::O_APPEND;
            } else if flags & libc::RWF_NOAPPEND != 0 {
                request.open_flags.0 &= !libc::O_APPEND;
            }
        }
        request
    }

    /// Like [`Self::write`], which has to follow if this returns `None`.
    pub fn try_write(
        &self,
        request: WriteRequest,
        data: &[u8],
    ) -> Option<Result<Option<DirectChange>>> {
        // A cancelled change of the mode takes effect without invalidating the kernel's attributes.
        let can_change_mode = !request.is_privileged() && self.has_known_setid_bits(request.inode);
        let can_cancel = !can_change_mode && !self.can_be_split(request, data.len());
        can_cancel.then(|| self.write(request, data).now_or_never()).flatten()
    }

    /// Pass the result to [`Self::finish_write`].
    pub async fn write(&self, request: WriteRequest, data: &[u8]) -> Result<Option<DirectChange>> {
        let WriteRequest { inode, handle, offset, .. } = request;
        if request.is_write_back() {
            return self.client.write_back_pages(handle, offset, data).await.map(|()| None);
        }
        let range = request.get_range(data.len());
        if request.is_direct() || request.is_append() {
            self.client.record_gap_end(inode, 0..range.end);
        } else {
            self.client.record_gap_end(inode, range.clone());
            self.access_size(inode, |kernel| kernel.cached_write = Some(range.clone()));
        }
        if !request.is_direct() {
            self.check_cached_write(inode, offset, data).await?;
        }
        let write = async {
            match request.is_append() {
                true if request.is_direct() => self.client.append(handle, data).await,
                true => self.client.append_through_pages(handle, offset, data).await,
                false if request.is_direct() => self.client.write(handle, offset, data).await,
                false => self.client.write_through_pages(handle, offset, data).await,
            }
        };
        let write =
            self.change_data_as(request.caller, request.is_privileged(), (inode, handle), write);
        // An append can be at the wrong offset even in a page that its own thread has loaded.
        let thread_id = if request.is_append() { 0 } else { request.caller.0 };
        match request.is_direct() {
            true => self.client.change_directly(handle, range, write).await.map(Some),
            false => self.client.change_cached_pages(thread_id, handle, range, write).await,
        }
    }

    /// Call after a write of `length` bytes, before its reply.
    pub async fn finish_write(
        self: &Arc<Self>,
        request: WriteRequest,
        length: usize,
        direct_change: Option<DirectChange>,
    ) -> Result<()> {
        let (inode, range) = (request.inode, request.get_range(length));
        self.record_size(inode, range.end);
        // Until the kernel has the new size, the write-back of a reloaded page zeroes the new bytes.
        let is_bypass = request.is_direct() && self.client.is_mappable(inode);
        let _lock_holder = is_bypass.then(|| self.record_lock_holder(inode));
        if is_bypass {
            self.end_pending_reply(inode);
            self.announce_growth(inode).await;
        } else if !request.is_direct()
            && !request.is_write_back()
            && (direct_change.is_some() || self.client.has_excess_bytes(inode, range.end))
        {
            self.announce_cached_growth(inode).await;
        }
        if request.is_append() && !request.is_write_back() {
            // A page that was loaded again lacks the bytes that its copy has.
            if !request.is_direct() && direct_change.is_some() {
                let invalidation = self.invalidator.drop_page_range(inode, range.clone());
                let runtime = self.client.get_runtime();
                drop(runtime.run_with_timeout(MAX_NOTIFICATION_DELAY, invalidation).await);
            }
            let drop_pages = async || match request.is_direct() {
                true => self.drop_bypassed_pages(inode, range.clone()).await,
                false => self.drop_appended_pages(inode, range.clone()).await,
            };
            self.prepare_append_reply(request, range.end, drop_pages).await?;
        } else if request.is_direct() {
            self.drop_bypassed_pages(inode, range.clone()).await?;
        } else if direct_change.is_some() {
            self.drop_written_pages(inode, range.clone()).await?;
        } else if !request.is_write_back() {
            self.drop_unleased_pages(inode, range.clone()).await?;
        }
        drop(direct_change);
        // Not earlier: a concurrent GETATTR would raise the size over the padding.
        self.client.confirm_growth(inode, range.end);
        if !request.is_write_back() {
            self.client.record_gap_end(inode, 0..0);
        }
        if !request.is_direct() && !request.is_write_back() {
            self.client.confirm_cached_write(inode, &range);
            self.access_size(inode, |kernel| kernel.cached_write = None);
        }
        // The kernel sends no FSYNC after a direct write.
        if request.is_synchronous() {
            self.client.fsync(request.handle).await?;
        }
        Ok(())
    }

    /// The writer can keep its last page locked until the reply. That page is not loaded.
    async fn announce_cached_growth(self: &Arc<Self>, inode: InodeId) {
        if self.client.has_grown(inode) {
            let (adapter, runtime) = (self.clone(), self.client.get_runtime());
            let (sender, receiver) = futures::channel::oneshot::channel();
            runtime.spawn(async move {
                // A zeroed gap precedes the page for which the notification of the size can wait.
                let invalidate = |range| adapter.invalidator.drop_page_range(inode, range);
                drop(adapter.client.drop_exposed_ranges(inode, invalidate).await);
                drop(sender.send(adapter.raise_size(inode).await))
            });
            drop(runtime.run_with_timeout(MAX_NOTIFICATION_DELAY, receiver).await);
        }
    }

    /// A reader can have loaded the pages of a direct write of `range`, or the padded last one, since the
    /// kernel dropped them. The kernel would expose the padding before it drops them again.
    async fn drop_bypassed_pages(&self, inode: InodeId, range: Range<u64>) -> Result<()> {
        match self.client.find_padding(inode) {
            Some(start) if range.end > start => {
                self.drop_padding(inode, range.start.min(start)..u64::MAX).await.map(drop)
            }
            Some(_) => Ok(self.invalidator.drop_page_range(inode, range).await?),
            None => Ok(()),
        }
    }

    /// After an append by `fcntl` or `RWF_APPEND`, whose bytes the kernel has cached at `range`. The
    /// writer can lock the last page, and it keeps a READ from lowering the size.
    async fn drop_appended_pages(&self, inode: InodeId, range: Range<u64>) -> Result<()> {
        let (runtime, page_size) = (self.client.get_runtime(), rustix::param::page_size() as u64);
        let start =
            self.client.find_padding(inode).map_or(range.start, |start| start.min(range.start));
        let last_page_start = range.end / page_size * page_size;
        if start < last_page_start {
            let invalidation = self.drop_padding(inode, start..last_page_start);
            drop(runtime.run_with_timeout(MAX_NOTIFICATION_DELAY, invalidation).await);
        }
        let invalidator = self.invalidator.clone();
        runtime.spawn(async move { drop(invalidator.drop_pages(inode).await) });
        Ok(())
    }

    /// The writer of `range` keeps a partial last page locked until the reply if that page is not loaded,
    /// and therefore not stale. Only a blocked invalidation shows that.
    async fn drop_written_pages(&self, inode: InodeId, range: Range<u64>) -> Result<()> {
        let page_size = rustix::param::page_size() as u64;
        let partial_start = match range.start.max((range.end - 1) / page_size * page_size) {
            start if range.end - start < page_size => start,
            _ => range.end,
        };
        if range.start < partial_start {
            self.invalidator.drop_page_range(inode, range.start..partial_start).await?;
        }
        if partial_start < range.end {
            let invalidation = self.invalidator.drop_page_range(inode, partial_start..range.end);
            drop(
                self.client
                    .get_runtime()
                    .run_with_timeout(MAX_NOTIFICATION_DELAY, invalidation)
                    .await,
            );
        }
        Ok(())
    }

    /// The pages that a cached write of `range` fills need no READ, which would have taken their lease.
    async fn drop_unleased_pages(&self, inode: InodeId, range: Range<u64>) -> Result<()> {
        let page_size = rustix::param::page_size() as u64;
        let pages = range.start.next_multiple_of(page_size)..range.end / page_size * page_size;
        if !pages.is_empty() && self.client.lacks_page_lease(inode) {
            self.invalidator.drop_page_range(inode, pages).await?;
        }
        Ok(())
    }

    /// Copies up to `length` bytes to the position of `target`.
    pub async fn copy_range(
        self: &Arc<Self>,
        source: (FileHandle, u64),
        target: WriteRequest,
        mut length: u64,
    ) -> Result<u64> {
        let (WriteRequest { caller, inode, handle, offset, .. }, range) =
            (target, target.get_range(length as usize));
        let copy = async {
            length = self.client.copy_range(source, (handle, offset), length).await?;
            Ok(())
        };
        let copy =
            self.change_data_as(caller, self.can_keep_setid_bits(caller), (inode, handle), copy);
        let change = self.client.change_directly(handle, range, copy).await?;
        if length > 0 {
            self.finish_write(target, length as usize, Some(change)).await?;
        }
        Ok(length)
    }

    pub async fn allocate(
        &self,
        caller: CallerIds,
        inode: InodeId,
        handle: FileHandle,
        range: Range<u64>,
        mode: AllocateMode,
    ) -> Result<()> {
        self.confirm_size_reply(inode);
        // The kernel zeroes its cached bytes between its old size and the new one.
        self.announce_growth(inode).await;
        let allocation = self.client.allocate(handle, range.start, range.end - range.start, mode);
        let allocation = self.change_data_as(
            caller,
            self.can_keep_setid_bits(caller),
            (inode, handle),
            allocation,
        );
        let allocation = allocation.inspect_ok(|()| {
            if matches!(mode, AllocateMode::Extend | AllocateMode::ZeroRange) {
                self.record_size(inode, range.end);
            }
        });
        if matches!(mode, AllocateMode::Extend | AllocateMode::KeepSize) {
            allocation.await?;
        } else {
            let _change = self.client.change_directly(handle, range.clone(), allocation).await?;
            self.invalidator.drop_page_range(inode, range.clone()).await?;
        }
        // The kernel clears a zeroed range after the reply, so that range must not accept stores yet.
        if matches!(mode, AllocateMode::Extend) {
            // The range can include an append that the client did not know of.
            self.announce_growth(inode).await;
            self.client.confirm_growth(inode, range.end);
            self.client.record_gap_end(inode, 0..0);
        }
        Ok(())
    }

    /// Writes the pages back if the result depends on a hole, since a store can have filled it.
    pub async fn seek(
        &self,
        inode: InodeId,
        handle: FileHandle,
        offset: u64,
        target: SeekTarget,
    ) -> Result<u64> {
        let result = self.client.seek(handle, offset, target).await;
        let Some(size) = self.client.find_mapped_size(inode) else { return result };
        let range = match (target, &result) {
            (SeekTarget::Data, Ok(hole_end)) => offset..*hole_end,
            (SeekTarget::Data, Err(Error::Posix(Errno::NoSuchOffset))) => offset..size,
            (SeekTarget::Hole, Ok(hole_start)) => *hole_start..size,
            _ => return result,
        };
        if range.is_empty() {
            return result;
        }
        self.write_back_mappings(inode).await?;
        self.client.seek(handle, offset, target).await
    }

    /// Makes the kernel send the stores to mappings of `inode`. It must not run during a truncation, which
    /// suspends write-back.
    pub async fn write_back_mappings(&self, inode: InodeId) -> Result<()> {
        if !self.client.has_mapped_pages(inode) {
            return Ok(());
        }
        let runtime = self.client.get_runtime();
        let mut thread_ids = self.client.list_mapping_threads(inode);
        if self.coherence.list_descriptor_holders(inode.into()).len() >= MAX_DUPLICATE_COUNT {
            thread_ids.clear();
        }
        let state = Arc::new(WriteBack { thread_ids, ..WriteBack::default() });
        let action = HelperAction::WriteBack(state.clone());
        let mut call = self.coherence.start_file_action(inode.into(), action);
        let open_deadline = runtime.now() + HELPER_OPEN_TIMEOUT.get_value();
        let is_written = loop {
            match runtime.run_with_timeout(HELPER_POLL_INTERVAL.get_value(), &mut call).await {
                Ok(result) => break result.is_ok(),
                Err(_) if state.is_written.get().is_some() => break true,
                Err(_) if state.is_open.get().is_none() && runtime.now() >= open_deadline => {
                    break false;
                }
                Err(_) => {}
            }
        };
        if !is_written {
            // The only notification that writes pages back also drops them.
            self.invalidator.drop_pages(inode).await?;
        }
        Ok(())
    }

    /// A helper's duplicate would keep the locks and the write access of a closed descriptor.
    pub async fn wait_for_duplicates(&self, inode: InodeId) {
        let holders = self.coherence.list_descriptor_holders(inode.into());
        while holders.iter().any(|id| self.coherence.is_helper(*id)) {
            self.client.get_runtime().sleep(HELPER_POLL_INTERVAL.get_value()).await;
        }
    }

    /// Adds the times and blocks that stores to mappings have changed. The kernel then passes `reply`
    /// to `stat`, but keeps its old size and permissions.
    pub async fn include_mapped_stores(&self, reply: AttributeReply) -> Result<AttributeReply> {
        let inode = reply.inode.id;
        if !self.client.has_mapped_pages(inode) {
            return Ok(reply);
        }
        self.write_back_mappings(inode).await?;
        Ok(self.client.get_open_attributes(inode).unwrap_or(reply))
    }
}
