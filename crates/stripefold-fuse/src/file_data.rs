//! Requests for the data of regular files.

use std::future::ready;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use stripefold_client::{
    AllocateMode, AttributeReply, DirectChange, FileHandle, OpenOptions, OpenReply, SeekTarget,
};
use stripefold_coherence::{DescriptorIndex, HelperAction, WriteBack};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, InodeId, Result};

use crate::adapter::{Adapter, CallerIds};
use crate::dispatch::Caller;
use crate::inode_lock::LockSharing;
use crate::kernel_size::KernelSize;
use crate::procfs::Registers;
use crate::resizing::{Resize, SizeGoal};
use crate::response::OpenedFile;
use crate::size_changes::Exposure;
use crate::wire::{AccessMode, FopenFlags, OpenFlags, WriteFlags};

/// A helper that cannot open handles needs the lock of the root directory, which its caller can hold.
const HELPER_OPEN_TIMEOUT: Tunable = Tunable::from_secs(1);
pub const HELPER_POLL_INTERVAL: Tunable = Tunable::from_millis(1);
/// Limits the helpers of one file that wait for its inode lock in order to close their duplicate.
const MAX_DUPLICATE_COUNT: usize = 16;

/// A WRITE request without its bytes.
#[derive(Clone, Copy)]
pub struct WriteRequest {
    pub request_id: u64,
    pub caller: CallerIds,
    pub inode: InodeId,
    pub handle: FileHandle,
    pub offset: u64,
    pub write_flags: WriteFlags,
    pub open_flags: OpenFlags,
    /// `None` until [`Adapter::apply_call_flags`], and if `/proc` does not show it.
    pub call: Option<Registers>,
    /// It is at the kernel's size, and can have an `RWF_APPEND` that no setup of the mount shows.
    pub can_be_append: bool,
}

impl WriteRequest {
    pub fn get_range(&self, length: usize) -> Range<u64> {
        self.offset..self.offset.saturating_add(length as u64)
    }

    /// Only a direct write has an owner.
    pub fn is_direct(&self) -> bool {
        self.write_flags.contains(WriteFlags::FUSE_WRITE_LOCKOWNER)
    }

    pub fn is_write_back(&self) -> bool {
        self.write_flags.contains(WriteFlags::FUSE_WRITE_CACHE)
    }

    /// The kernel has copied the bytes of this call to its pages.
    pub fn is_cached(&self) -> bool {
        !self.is_direct() && !self.is_write_back()
    }

    pub fn is_append(&self) -> bool {
        self.open_flags.0 & libc::O_APPEND != 0
    }

    fn is_privileged(&self) -> bool {
        !self.write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID)
    }

    /// O_SYNC includes this bit.
    pub fn is_synchronous(&self) -> bool {
        self.open_flags.0 & libc::O_DSYNC != 0
    }
}

impl Adapter {
    /// Only CREATE carries `O_TRUNC`. After OPEN the kernel truncates with SETATTR.
    pub async fn open(
        self: &Arc<Self>,
        caller: Caller,
        inode: InodeId,
        flags: OpenFlags,
    ) -> Result<OpenedFile> {
        let should_truncate = flags.0 & libc::O_TRUNC != 0;
        let is_writable = flags.get_access_mode() != AccessMode::ReadOnly || should_truncate;
        let reply = self.client.open(inode, OpenOptions { is_writable, should_truncate }).await?;
        let mut file = self.prepare_handle(caller, inode, reply, flags).await?;
        // A read from the page cache sends no request, so the open counts as the access.
        if flags.get_access_mode() != AccessMode::WriteOnly
            && self.should_update_atime
            && flags.0 & libc::O_NOATIME == 0
        {
            self.client.record_access(reply.handle)?;
        }
        // The reply to a CREATE sets the size itself.
        if flags.0 & libc::O_CREAT == 0
            && let Err(error) = self.refresh_opened_size(caller, inode, is_writable).await
        {
            drop(self.client.release(reply.handle).await);
            return Err(error);
        }
        // OPEN carries no attributes. This makes the kernel fetch them before their next use.
        if !reply.is_size_current
            || is_writable && self.client.get_open_files().find_mapped_size(inode).is_some()
        {
            let _ = self.invalidator.drop_attributes(inode);
        }
        file.flags.set(FopenFlags::FOPEN_NOFLUSH, self.skip_read_only_flush && !is_writable);
        Ok(file)
    }

    async fn refresh_opened_size(
        self: &Arc<Self>,
        caller: Caller,
        inode: InodeId,
        is_writable: bool,
    ) -> Result<()> {
        self.confirm_own_reply(inode, caller.thread_id);
        let thread_ids = self.access_size(inode, |kernel| kernel.changes.resizing_threads.clone());
        if !thread_ids.is_empty() {
            let (runtime, mut others) = (self.client.get_runtime(), thread_ids);
            others.retain(|id| *id != caller.thread_id);
            let progress = Box::pin(self.processes.wait_for_progress(runtime, others));
            runtime.run_with_timeout(self.get_request_timeout(), progress).await?;
            self.access_size(inode, |kernel| kernel.changes.resizing_threads = Vec::new());
        }
        let is_resizing = |kernel: &mut KernelSize| kernel.changes.is_resize_exclusive.is_some();
        if !self.is_size_outdated(inode) && !self.access_size(inode, is_resizing) {
            return Ok(());
        }
        // No call can use the new handle yet, so it is no reason to take the inode lock.
        let count = usize::from(is_writable);
        self.access_size(inode, |kernel| kernel.changes.opening_writer_count += count);
        let result = self.refresh_size(inode, SizeGoal::Read, ready(false)).await;
        self.access_size(inode, |kernel| kernel.changes.opening_writer_count -= count);
        result?;
        self.wait_until_size(inode, |kernel| {
            !is_writable || kernel.changes.holder.is_some() || !is_resizing(kernel)
        })
        .await
    }

    /// Call for each new handle of `inode`, whichever request has opened it.
    pub async fn prepare_handle(
        &self,
        caller: Caller,
        inode: InodeId,
        reply: OpenReply,
        flags: OpenFlags,
    ) -> Result<OpenedFile> {
        let (open_files, file) =
            (self.client.get_open_files(), self.describe_open_file(caller, reply, flags)?);
        if flags.get_access_mode() != AccessMode::WriteOnly {
            open_files.record_reader_thread(inode, caller.thread_id);
        }
        // No request precedes the READ of a page fault, which a cached write can wait for.
        if flags.0 & (libc::O_ACCMODE | libc::O_APPEND) == libc::O_RDWR {
            Box::pin(open_files.keep_current_version(inode)).await;
        }
        if let Err(error) = self.lease_kernel_size(inode).await {
            drop(self.client.release(reply.handle).await);
            return Err(error);
        }
        Ok(file)
    }

    fn describe_open_file(
        &self,
        caller: Caller,
        reply: OpenReply,
        open_flags: OpenFlags,
    ) -> Result<OpenedFile> {
        if open_flags.get_access_mode() == AccessMode::ReadWrite {
            self.client.record_use(reply.handle)?;
        }
        let can_keep_pages = open_flags.get_access_mode() != AccessMode::ReadWrite
            || self.client.get_open_files().allow_mapping(reply.handle)?;
        if open_flags.get_access_mode() == AccessMode::ReadWrite && caller.is_visible() {
            self.client.get_open_files().record_mapping_thread(reply.handle, caller.thread_id)?;
        }
        let flags =
            self.choose_open_flags(open_flags, reply.is_page_cache_current && can_keep_pages);
        if open_flags.get_access_mode() == AccessMode::ReadWrite
            && flags.contains(FopenFlags::FOPEN_DIRECT_IO)
        {
            self.client.get_open_files().record_direct_handle(reply.handle)?;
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
        let is_direct = match open_flags.get_access_mode() {
            AccessMode::ReadOnly => false,
            AccessMode::WriteOnly => true,
            // A direct handle would lose data: each `mmap` of it drops even the pages that a read has pinned.
            AccessMode::ReadWrite => open_flags.0 & libc::O_APPEND != 0,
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
        self: &Arc<Self>,
        (inode, handle): (InodeId, FileHandle),
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        self.wait_for_acknowledged_parts(inode).await;
        self.revalidate_read(inode, handle).await?;
        self.client.read_directly(handle, offset, length).await
    }

    /// A WRITE has only the descriptor's `O_APPEND`, which the flags of `pwritev2` and `io_submit` override.
    pub async fn apply_call_flags(&self, mut request: WriteRequest) -> WriteRequest {
        if !request.is_write_back() {
            let call = self.processes.find_system_call(self.client.get_runtime(), request.caller.0);
            request.call = call.await;
            let flags = match request.call {
                Some(call) if call.number == libc::SYS_io_submit => {
                    let write = Box::pin(self.find_submitted_write(request, call)).await;
                    write.map_or(0, |write| write.flags)
                }
                call => call.map_or(0, |call| call.get_write_flags()),
            };
            if flags & libc::RWF_APPEND != 0 {
                request.open_flags.0 |= libc::O_APPEND;
            } else if flags & libc::RWF_NOAPPEND != 0 {
                request.open_flags.0 &= !libc::O_APPEND;
            }
            let is_at_end = |kernel: &mut KernelSize| {
                (kernel.padding_start..=kernel.max_size).contains(&request.offset)
            };
            request.can_be_append = !request.is_append()
                && self.processes.has_hidden_arguments(request.caller.0, request.call)
                && self.access_size(request.inode, is_at_end);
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
        can_cancel.then(|| pin!(self.write(request, data)).now_or_never()).flatten()
    }

    /// Pass the result to [`Self::finish_write`].
    pub async fn write(&self, request: WriteRequest, data: &[u8]) -> Result<Option<DirectChange>> {
        let WriteRequest { inode, handle, offset, .. } = request;
        if request.is_write_back() {
            return Box::pin(self.client.get_open_files().write_back_pages(handle, offset, data))
                .await
                .map(|()| None);
        }
        let range @ Range { end, .. } = request.get_range(data.len());
        if !request.is_direct() {
            Box::pin(self.check_cached_write(inode, offset, data)).await?;
        }
        // Pinned here, since each function would keep a copy of a future that it takes by value.
        let write = pin!(async {
            match request.is_append() {
                true => {
                    self.client.get_open_files().append_at(handle, offset, data).await?;
                    // No `read` may start while the file is shorter than the size that the reply sets.
                    self.access_size(inode, |kernel| {
                        if kernel.is_lock_holder(request.request_id) {
                            kernel.changes.write_end = end;
                        }
                    });
                    Ok(())
                }
                // It counts as a direct change, like an append.
                false if request.can_be_append => {
                    self.client.write_without_replacing(handle, offset, data).await
                }
                false if request.is_direct() => self.client.write(handle, offset, data).await,
                false => {
                    self.client.get_open_files().write_through_pages(handle, offset, data).await
                }
            }
        });
        let write = pin!(self.change_data_as(
            request.caller,
            request.is_privileged(),
            (inode, handle),
            write
        ));
        match request.is_direct() || request.is_append() || request.can_be_append {
            true => {
                self.client.get_open_files().change_directly(handle, range, write).await.map(Some)
            }
            false => {
                self.client
                    .get_open_files()
                    .change_cached_pages(request.caller.0, handle, range, write)
                    .await
            }
        }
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
        let change = self.client.get_open_files().change_directly(handle, range, copy).await?;
        if length > 0 {
            self.finish_write(target, length as usize, Some(change)).await?;
        }
        Ok(length)
    }

    pub async fn allocate(
        self: &Arc<Self>,
        (request_id, caller): (u64, CallerIds),
        inode: InodeId,
        handle: FileHandle,
        range: Range<u64>,
        mode: AllocateMode,
    ) -> Result<()> {
        self.record_holder_handle(inode, request_id, handle);
        let is_hole = matches!(mode, AllocateMode::PunchHole | AllocateMode::ZeroRange);
        let is_extension = matches!(mode, AllocateMode::Extend | AllocateMode::ZeroRange);
        if is_hole {
            self.update_size(inode, |kernel| {
                let size = if is_extension { kernel.min_size } else { u64::MAX };
                kernel.changes.hole = Some((range.clone(), size));
            });
        }
        let allocation = self.client.allocate(handle, range.start, range.end - range.start, mode);
        let allocation = self.change_data_as(
            caller,
            self.can_keep_setid_bits(caller),
            (inode, handle),
            allocation,
        );
        if is_hole {
            let _change = self
                .client
                .get_open_files()
                .change_directly(handle, range.clone(), allocation)
                .await?;
            // The kernel takes no smaller size during a call that can extend the file.
            let sharing =
                if is_extension { LockSharing::Growth(None) } else { LockSharing::AnyResize };
            self.update_size(inode, |kernel| kernel.set_sharing(request_id, sharing));
            self.drop_loaded_pages(inode, range.clone()).await?;
        } else {
            allocation.await?;
        }
        if !is_extension {
            return Ok(());
        }
        // The kernel zeroes the pages from its own size on, which can include another mount's append.
        let resize = Resize { inode, request_id: Some(request_id), locked_page: None };
        self.prepare_raising_reply(resize, caller.0, range.end, Exposure::Notification).await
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
        let Some(size) = self.client.get_open_files().find_mapped_size(inode) else {
            return result;
        };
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
        self.write_back_file(inode, None).await
    }

    /// Returns [`Self::write_back_mappings`] for a series of files, whose helpers share their search of `/proc`.
    pub fn begin_write_backs<'a>(&'a self) -> impl Fn(InodeId) -> BoxFuture<'a, Result<()>> {
        let file_count = self.client.get_open_files().list_mappable_files().len();
        let index = Arc::new(DescriptorIndex { file_count, ..Default::default() });
        move |inode| self.write_back_file(inode, Some(index.clone())).boxed()
    }

    async fn write_back_file(
        &self,
        inode: InodeId,
        descriptors: Option<Arc<DescriptorIndex>>,
    ) -> Result<()> {
        if !self.client.get_open_files().has_mapped_pages(inode) {
            return Ok(());
        }
        let runtime = self.client.get_runtime();
        if self.write_back_helpers.repeat_write_back(runtime, inode).await {
            return Ok(());
        }
        let mut thread_ids = self.client.get_open_files().list_mapping_threads(inode);
        if self.coherence.list_descriptor_holders(inode.into()).len() >= MAX_DUPLICATE_COUNT {
            thread_ids.clear();
        }
        let queue = self.write_back_helpers.replace_helper(inode);
        let descriptors = descriptors.unwrap_or_default();
        let state = Arc::new(WriteBack { thread_ids, descriptors, queue, ..WriteBack::default() });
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
        self.write_back_helpers.end_helper(inode);
        // A helper's thread can continue with another file.
        let is_holder = |id| self.coherence.list_descriptor_holders(inode.into()).contains(id);
        while holders.iter().any(is_holder) {
            self.client.get_runtime().sleep(HELPER_POLL_INTERVAL.get_value()).await;
        }
    }

    /// Adds the times and blocks that stores to mappings have changed. The kernel then passes `reply`
    /// to `stat`, but keeps its old size and permissions.
    pub async fn include_mapped_stores(&self, reply: AttributeReply) -> Result<AttributeReply> {
        let inode = reply.inode.id;
        if !self.client.get_open_files().has_mapped_pages(inode) {
            return Ok(reply);
        }
        self.write_back_mappings(inode).await?;
        Ok(self.client.get_open_attributes(inode).unwrap_or(reply))
    }
}
