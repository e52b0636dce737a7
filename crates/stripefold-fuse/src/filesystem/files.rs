//! The requests on open regular files.

use std::pin::pin;

use bytes::Bytes;
use futures::FutureExt;
use stripefold_client::{FileHandle, MIN_SHARED_LENGTH, RootAccess, SeekTarget};
use stripefold_protocol::metadata::{FileLock, LockClass, LockMode};
use stripefold_protocol::{EXECUTE_ACCESS, Errno, READ_ACCESS, WRITE_ACCESS};

use super::{HandlerResult, RequestHandler, get_caller_ids, get_file_id};
use crate::admission::Gate;
use crate::convert::to_allocate_mode;
use crate::dispatch::Call;
use crate::file_data::WriteRequest;
use crate::inode_lock::LockSharing;
use crate::slow_operations::Opcode;
use crate::wire::*;

/// The kernel's `__FMODE_EXEC`.
const EXECUTION_FLAG: i32 = 0x20;
/// The handles of the client start at 1.
const HELPER_HANDLE: FileHandle = FileHandle(0);

fn to_open_access(flags: OpenFlags) -> RootAccess {
    RootAccess::Mode(match flags.0 & libc::O_ACCMODE {
        _ if flags.0 & EXECUTION_FLAG != 0 => EXECUTE_ACCESS,
        libc::O_RDONLY => READ_ACCESS,
        libc::O_WRONLY => WRITE_ACCESS,
        _ => READ_ACCESS | WRITE_ACCESS,
    })
}

fn build_write_request(
    header: &InHeader,
    (handle, offset): (u64, u64),
    write_flags: WriteFlags,
    open_flags: OpenFlags,
) -> WriteRequest {
    WriteRequest {
        request_id: header.unique,
        caller: get_caller_ids(header),
        inode: get_file_id(header),
        handle: FileHandle(handle),
        offset,
        write_flags,
        open_flags,
        call: None,
        can_be_append: false,
    }
}

impl RequestHandler {
    pub(super) fn open_file(&self, header: &InHeader, flags: OpenFlags) -> HandlerResult {
        self.0.coherence.end_path_walk(header.pid);
        if self.0.coherence.is_helper(header.pid) {
            // It only starts a write-back, which uses the handle of a mapping.
            let flags = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
            return self.send_reply(header, encode_struct(OpenOut::new(HELPER_HANDLE.0, flags)));
        }
        let call = self.begin_call(Opcode::Open, header).with_access(to_open_access(flags));
        let (caller, id) = (call.caller, get_file_id(header));
        respond!(call, |adapter| adapter.open(caller, id, flags).await)
    }

    pub(super) fn read_file(
        &self,
        header: &InHeader,
        TransferIn { fh, offset, size, transfer_flags, .. }: TransferIn,
    ) -> HandlerResult {
        let (file, thread_id) = ((get_file_id(header), FileHandle(fh)), header.pid);
        respond!(
            self.begin_call(Opcode::Read, header).with_gate(Some(Gate::Transfers)),
            |adapter| {
                // Only a direct read has an owner.
                if transfer_flags & FUSE_READ_LOCKOWNER != 0 {
                    adapter.read_directly(file, offset, size as usize).await
                } else {
                    adapter
                        .load_pages(thread_id, file, offset..offset.saturating_add(size.into()))
                        .await
                }
            }
        )
    }

    pub(super) fn write_file(
        &self,
        header: &InHeader,
        TransferIn { fh, offset, transfer_flags, flags, .. }: TransferIn,
        data: &[u8],
    ) -> HandlerResult {
        let (mut call, length) = (self.begin_call(Opcode::Write, header), data.len());
        let request = build_write_request(
            header,
            (fh, offset),
            WriteFlags::from_bits_retain(transfer_flags),
            flags,
        );
        self.0.check_unlocked_loads(request, data);
        if !request.is_write_back() {
            call = call.with_inode_lock(request.inode, LockSharing::None);
        }
        // Any but a direct write locks its pages.
        let gate = if request.is_direct() { Gate::Calls } else { Gate::Transfers };
        (call.gate, call.permit) =
            (Some(gate), self.0.invalidator.get_admission().try_acquire_permit(gate));
        // `data` borrows the request buffer, so it is copied only for a write that has to wait.
        let resolved = call
            .permit
            .as_ref()
            .and_then(|_| pin!(self.0.apply_call_flags(request)).now_or_never());
        let result = resolved.and_then(|request| self.0.try_write(request, data));
        let data = if result.is_none() { data.to_vec() } else { Vec::new() };
        respond!(call, |adapter| {
            let request = match resolved {
                Some(request) => request,
                None => adapter.apply_call_flags(request).await,
            };
            let result = match result {
                Some(Ok(change)) => adapter.finish_write(request, length, change).await,
                Some(Err(error)) => Err(error),
                None => Box::pin(adapter.write_part(request, &data)).await,
            };
            if result.is_err() {
                Box::pin(adapter.discard_refused_write(request, length)).await;
            }
            result.map(|()| encode_struct([length as u32, 0]))
        })
    }

    pub(super) fn flush_file(
        &self,
        header: &InHeader,
        FlushIn { fh, lock_owner, .. }: FlushIn,
    ) -> HandlerResult {
        if self.0.coherence.is_helper(header.pid) {
            return self.send_reply(header, Bytes::new());
        }
        let id = get_file_id(header);
        self.0.confirm_own_reply(id, header.pid);
        respond!(self.begin_call(Opcode::Flush, header), |adapter| {
            let result = adapter.client.flush(FileHandle(fh), lock_owner).await;
            adapter.wait_for_duplicates(id).await;
            result
        })
    }

    pub(super) fn sync_file(&self, header: &InHeader, handle: FileHandle) -> HandlerResult {
        let (call, id) = (self.begin_call(Opcode::Fsync, header), get_file_id(header));
        respond!(call.with_inode_lock(id, LockSharing::AnyResize), |adapter| {
            let result = adapter.client.fsync(handle).await;
            // A READ can have given up waiting for this lock.
            if adapter.client.get_open_files().has_mapped_pages(id) {
                adapter.start_resize(id, false);
            }
            result
        })
    }

    pub(super) fn release_file(&self, header: &InHeader, handle: FileHandle) -> HandlerResult {
        if handle == HELPER_HANDLE {
            return self.send_reply(header, Bytes::new());
        }
        self.0.opening_files.lock().remove(&get_file_id(header));
        self.0.confirm_handle_reply(get_file_id(header), handle);
        let call = self.begin_call(Opcode::Release, header).with_gate(Some(Gate::Transfers));
        respond!(call, |adapter| adapter.client.release(handle).await)
    }

    pub(super) fn allocate_range(
        &self,
        header: &InHeader,
        FallocateIn { fh, offset, length, mode, .. }: FallocateIn,
    ) -> HandlerResult {
        let (mode, caller, id) =
            (to_allocate_mode(mode)?, (header.unique, get_caller_ids(header)), get_file_id(header));
        let call =
            self.begin_call(Opcode::Fallocate, header).with_inode_lock(id, LockSharing::None);
        let range = offset..offset.saturating_add(length);
        respond!(call, |adapter| adapter.allocate(caller, id, FileHandle(fh), range, mode).await)
    }

    pub(super) fn seek_file(
        &self,
        header: &InHeader,
        handle: FileHandle,
        offset: u64,
        target: SeekTarget,
    ) -> HandlerResult {
        let (call, id) = (self.begin_call(Opcode::Lseek, header), get_file_id(header));
        respond!(call, |adapter| adapter.seek(id, handle, offset, target).await.map(encode_struct))
    }

    pub(super) fn copy_range(
        &self,
        source_header: &InHeader,
        range: CopyFileRangeIn,
    ) -> HandlerResult {
        let (mut header, page_size) = (*source_header, rustix::param::page_size() as u64);
        header.nodeid = range.nodeid_out;
        let has_long_reply = header.opcode == opcodes::COPY_FILE_RANGE_64;
        let length = if has_long_reply { range.len } else { range.len.min((1 << 32) - page_size) };
        let target = build_write_request(
            &header,
            (range.fh_out, range.off_out),
            WriteFlags::FUSE_WRITE_LOCKOWNER,
            OpenFlags(0),
        );
        // After a copy the kernel discards whole pages, even with a mapping's stores beside the range.
        // No mapping has a page beyond the end of the file.
        let can_discard_stores =
            |size| target.offset < size || !target.offset.is_multiple_of(page_size);
        if length < MIN_SHARED_LENGTH
            || self
                .0
                .client
                .get_open_files()
                .find_mapped_size(target.inode)
                .is_some_and(can_discard_stores)
        {
            // The kernel then copies with READ and WRITE.
            return Err(Errno::NotSupported.into());
        }
        let call = self.begin_call(Opcode::CopyFileRange, &header);
        let source = get_file_id(source_header);
        respond!(call.with_inode_lock(target.inode, LockSharing::None), |adapter| {
            adapter.wait_for_acknowledged_parts(source).await;
            let length =
                adapter.copy_range((FileHandle(range.fh_in), range.off_in), target, length).await?;
            Ok(if has_long_reply {
                encode_struct(length)
            } else {
                encode_struct([length as u32, 0])
            })
        })
    }

    pub(super) fn test_lock(
        &self,
        header: &InHeader,
        handle: FileHandle,
        lock: FileLock,
    ) -> HandlerResult {
        let call = self.begin_call(Opcode::Getlk, header);
        respond!(call, |adapter| adapter.client.find_lock_conflict(handle, lock).await)
    }

    pub(super) fn change_lock(
        &self,
        header: &InHeader,
        handle: FileHandle,
        lock: FileLock,
        should_wait: bool,
    ) -> HandlerResult {
        let opcode = if lock.class == LockClass::Flock { Opcode::Flock } else { Opcode::Setlk };
        let is_repeatable = should_wait && lock.mode != LockMode::Unlocked;
        let call =
            self.begin_call(opcode, header).with_gate((!is_repeatable).then_some(Gate::Calls));
        let Call { caller, inode, .. } = call;
        respond!(call, |adapter| adapter.set_lock(caller, inode, handle, lock, should_wait).await)
    }
}
