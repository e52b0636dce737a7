//! Encoding of results as replies.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    FileType, FopenFlags, Generation, INodeNo, LockType, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen,
    ReplyStatfs, ReplyWrite, ReplyXattr,
};
use stripefold_client::{
    AttributeReply, DirectoryEntry, EntryReply, FileHandle, FileSystemStatistics, LookupReply,
    Validity,
};
use stripefold_protocol::metadata::{FileLock, LockMode};
use stripefold_protocol::{Errno, FileKind, InodeId, MAX_NAME_LENGTH};

use crate::adapter::Adapter;
use crate::convert::{build_empty_attributes, to_file_type};
use crate::dispatch::Call;
use crate::invalidation::{Cached, ReplyContent};

/// Inode ids are never reused.
const GENERATION: Generation = Generation(0);
const STATFS_BLOCK_BYTES: u32 = 4096;
/// There is no inode table to exhaust, but tools treat 0 free inodes as a full file system.
const FREE_INODE_COUNT: u64 = 1 << 40;

pub trait ErrorReply: Send + 'static {
    fn send_error(self, errno: Errno);
}

macro_rules! implement_error_reply {
    ($($reply:ty),*) => {$(
        impl ErrorReply for $reply {
            fn send_error(self, errno: Errno) {
                self.error(fuser::Errno::from_i32(errno as i32));
            }
        }
    )*};
}

implement_error_reply!(ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyDirectoryPlus);
implement_error_reply!(ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs);
implement_error_reply!(ReplyWrite, ReplyXattr);

/// The result of a successful request. It outlives the write of its reply, as [`Validity`] requires.
pub trait Response<R>: Send + Sized + 'static {
    fn send(&self, reply: R, call: &Call);

    /// Frees what the kernel would have released, for a request that was answered with `EINTR`.
    fn discard(self, _adapter: &Arc<Adapter>) {}
}

impl Call {
    fn get_timeout(&self, validity: &Validity) -> Duration {
        let now = self.adapter.client.get_runtime().now();
        if self.adapter.is_suspend_imminent(now) {
            Duration::ZERO
        } else {
            validity.get_timeout(now)
        }
    }

    fn get_attribute_timeout(
        &self,
        AttributeReply { inode, validity }: &AttributeReply,
    ) -> Duration {
        let Adapter { client, invalidator, change_barrier, directory_locations, .. } =
            &*self.adapter;
        let needs_getattr = inode.kind == FileKind::Directory && {
            let now = client.get_runtime().now();
            invalidator.is_gate_closed(inode.id)
                || change_barrier.needs_getattr(inode.id, now)
                || directory_locations.needs_getattr(inode.id, now)
        };
        if needs_getattr { Duration::ZERO } else { self.get_timeout(validity) }
    }

    /// The attribute timeout and the entry timeout.
    fn get_timeouts(&self, entry: &EntryReply) -> [Duration; 2] {
        [self.get_attribute_timeout(&entry.attributes), self.get_timeout(&entry.validity)]
    }

    /// Call it before the timeouts are computed.
    fn create_content(&self) -> ReplyContent {
        ReplyContent::new(self.inode, self.adapter.client.get_runtime().now())
    }

    fn send_cacheable(&self, cached: Cached, content: ReplyContent, send_reply: impl FnOnce()) {
        self.adapter.invalidator.send_cacheable_reply(self.caller, cached, content, send_reply);
    }

    /// `send_reply` receives the result of [`Self::get_timeouts`].
    fn send_entry(&self, entry: &EntryReply, send_reply: impl FnOnce([Duration; 2])) {
        let (mut content, timeouts) = (self.create_content(), self.get_timeouts(entry));
        let inode = &entry.attributes.inode;
        if let Some(name) = &self.name {
            content.add_entry(name, Some(inode), timeouts);
            self.adapter.directory_locations.record_entry(self.inode, name, inode);
        }
        let cached = Cached::Entry { directory: self.inode, inode: inode.id };
        self.send_cacheable(cached, content, || send_reply(timeouts));
    }
}

impl Response<ReplyEmpty> for () {
    fn send(&self, reply: ReplyEmpty, _: &Call) {
        reply.ok();
    }
}

impl Response<ReplyData> for Bytes {
    fn send(&self, reply: ReplyData, _: &Call) {
        reply.data(self);
    }
}

impl Response<ReplyWrite> for u32 {
    fn send(&self, reply: ReplyWrite, _: &Call) {
        reply.written(*self);
    }
}

impl Response<ReplyLseek> for u64 {
    fn send(&self, reply: ReplyLseek, _: &Call) {
        reply.offset(*self);
    }
}

/// The kernel itself discards a GETATTR reply that an invalidation has overtaken.
impl Response<ReplyAttr> for AttributeReply {
    fn send(&self, reply: ReplyAttr, call: &Call) {
        let (mut content, timeout) = (call.create_content(), call.get_attribute_timeout(self));
        content.add_timeout(timeout);
        let attributes = call.adapter.export_attributes(&self.inode);
        call.send_cacheable(Cached::Nothing, content, || reply.attr(&timeout, &attributes));
    }
}

/// The reply to SETATTR. It has no timeout, because the kernel applies it even after an invalidation.
pub struct ChangedAttributes(pub AttributeReply);

impl Response<ReplyAttr> for ChangedAttributes {
    fn send(&self, reply: ReplyAttr, call: &Call) {
        reply.attr(&Duration::ZERO, &call.adapter.export_attributes(&self.0.inode));
    }
}

impl Response<ReplyEntry> for EntryReply {
    fn send(&self, reply: ReplyEntry, call: &Call) {
        let attributes = call.adapter.export_attributes(&self.attributes.inode);
        call.send_entry(self, |[attribute_timeout, entry_timeout]| {
            reply.entry_with_ttls(&attribute_timeout, &entry_timeout, &attributes, GENERATION);
        });
    }
}

impl Response<ReplyEntry> for LookupReply {
    fn send(&self, reply: ReplyEntry, call: &Call) {
        match self {
            Self::Found(entry) => entry.send(reply, call),
            // The kernel applies this under the directory lock, so no invalidation overtakes it.
            Self::Absent(validity) => {
                let attributes = build_empty_attributes(INodeNo(0));
                let (mut content, timeout) = (call.create_content(), call.get_timeout(validity));
                call.name.iter().for_each(|name| content.add_entry(name, None, [timeout; 2]));
                let send_reply = || reply.entry(&timeout, &attributes, GENERATION);
                call.send_cacheable(Cached::Nothing, content, send_reply);
            }
        }
    }
}

pub struct OpenedFile {
    pub handle: FileHandle,
    pub flags: FopenFlags,
}

impl Response<ReplyOpen> for OpenedFile {
    fn send(&self, reply: ReplyOpen, _: &Call) {
        reply.opened(fuser::FileHandle(self.handle.0), self.flags);
    }

    fn discard(self, adapter: &Arc<Adapter>) {
        let client = adapter.client.clone();
        adapter.client.get_runtime().spawn(async move { drop(client.release(self.handle).await) });
    }
}

impl Response<ReplyCreate> for (EntryReply, OpenedFile) {
    fn send(&self, reply: ReplyCreate, call: &Call) {
        let (entry, file) = self;
        let attributes = call.adapter.export_attributes(&entry.attributes.inode);
        call.send_entry(entry, |[attribute_timeout, entry_timeout]| {
            if attribute_timeout.is_zero() && call.caller.is_visible() {
                let inode = entry.attributes.inode.id;
                call.adapter.opening_files.lock().insert(inode, call.caller.thread_id);
            }
            reply.created_with_ttls(
                &attribute_timeout,
                &entry_timeout,
                &attributes,
                GENERATION,
                fuser::FileHandle(file.handle.0),
                file.flags,
            );
        });
    }

    fn discard(self, adapter: &Arc<Adapter>) {
        self.1.discard(adapter);
    }
}

/// Part of a directory. The kernel asks again for the entries that do not fit into the reply.
pub struct Listing<T> {
    /// Those of `.` and `..` that follow the request's cookie, with their own cookies.
    pub dot_entries: Vec<(u64, &'static str, InodeId)>,
    pub entries: Vec<T>,
}

impl Response<ReplyDirectory> for Listing<DirectoryEntry> {
    fn send(&self, mut reply: ReplyDirectory, _: &Call) {
        for (cookie, name, inode) in &self.dot_entries {
            let _ = reply.add(INodeNo(inode.0), *cookie, FileType::Directory, name);
        }
        for DirectoryEntry { name, entry, cookie } in &self.entries {
            let name = OsStr::from_bytes(name.as_bytes());
            if reply.add(INodeNo(entry.inode.0), *cookie, to_file_type(entry.kind), name) {
                break;
            }
        }
        reply.ok();
    }
}

impl Response<ReplyDirectoryPlus> for Listing<(DirectoryEntry, Option<EntryReply>)> {
    fn send(&self, mut reply: ReplyDirectoryPlus, call: &Call) {
        let mut content = call.create_content();
        for (cookie, name, inode) in &self.dot_entries {
            let attributes = build_empty_attributes(INodeNo(inode.0));
            let _ = reply.add(*cookie, name, &Duration::ZERO, &attributes, GENERATION);
        }
        for (DirectoryEntry { name, entry, cookie }, found) in &self.entries {
            let (entry_name, name) = (name, OsStr::from_bytes(name.as_bytes()));
            let is_full = if let Some(found) = found {
                let attributes = call.adapter.export_attributes(&found.attributes.inode);
                let timeouts @ [attribute_timeout, entry_timeout] = &call.get_timeouts(found);
                content.add_entry(entry_name, Some(&found.attributes.inode), *timeouts);
                reply.add_with_ttls(
                    *cookie,
                    name,
                    attribute_timeout,
                    entry_timeout,
                    &attributes,
                    GENERATION,
                )
            } else {
                let kind = to_file_type(entry.kind);
                reply.add_without_attr(INodeNo(entry.inode.0), *cookie, kind, name)
            };
            if is_full {
                break;
            }
            if let Some(found) = found {
                let locations = &call.adapter.directory_locations;
                locations.record_entry(call.inode, entry_name, &found.attributes.inode);
            }
        }
        call.send_cacheable(Cached::Listing(call.inode), content, || reply.ok());
    }
}

pub struct XattrData {
    pub bytes: Bytes,
    /// 0 asks for the length.
    pub buffer_length: u32,
}

impl Response<ReplyXattr> for XattrData {
    fn send(&self, reply: ReplyXattr, _: &Call) {
        match self.buffer_length as usize {
            0 => reply.size(self.bytes.len() as u32),
            length if length < self.bytes.len() => reply.send_error(Errno::OutOfRange),
            _ => reply.data(&self.bytes),
        }
    }
}

impl Response<ReplyLock> for Option<FileLock> {
    fn send(&self, reply: ReplyLock, _: &Call) {
        let Some(lock) = self else { return reply.locked(0, 0, LockType::Unlock, 0) };
        let lock_type =
            if lock.mode == LockMode::Shared { LockType::Read } else { LockType::Write };
        reply.locked(lock.start, lock.end, lock_type, lock.pid);
    }
}

impl Response<ReplyStatfs> for FileSystemStatistics {
    fn send(&self, reply: ReplyStatfs, _: &Call) {
        let [block_count, free_count] = [self.capacity_bytes, self.available_bytes]
            .map(|bytes| bytes / u64::from(STATFS_BLOCK_BYTES));
        reply.statfs(
            block_count,
            free_count,
            free_count,
            self.inode_count + FREE_INODE_COUNT,
            FREE_INODE_COUNT,
            STATFS_BLOCK_BYTES,
            MAX_NAME_LENGTH as u32,
            STATFS_BLOCK_BYTES,
        );
    }
}
