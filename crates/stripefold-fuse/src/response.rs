//! Encoding of results as replies.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    FileAttr, FileType, FopenFlags, Generation, INodeNo, LockType, ReplyAttr, ReplyCopyFileRange,
    ReplyCreate, ReplyData, ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyIoctl,
    ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr,
};
use stripefold_client::{
    AttributeReply, DirectoryEntry, EntryReply, FileHandle, FileSystemStatistics, LookupReply,
    Validity,
};
use stripefold_coherence::{EntryTimeouts, ReplyKind, Resolution};
use stripefold_protocol::metadata::{FileLock, LockMode};
use stripefold_protocol::{Errno, Inode, InodeId, MAX_NAME_LENGTH, Name};

use crate::adapter::Adapter;
use crate::convert::{build_empty_attributes, to_file_type};
use crate::dispatch::Call;
use crate::file_handles::UnnamedEntry;
use crate::inode_numbers::{list_clone_entries, list_clone_inode};
use crate::wire;

/// Inode ids are never reused.
const GENERATION: Generation = Generation(0);
/// A READDIRPLUS entry without its name, which is padded to 8 bytes.
const DIRENTPLUS_HEADER_BYTES: usize = 152;
const STATFS_BLOCK_BYTES: u32 = 4096;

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
implement_error_reply!(ReplyCopyFileRange, ReplyIoctl, ReplyWrite, ReplyXattr);

/// The result of a successful request.
pub trait Response<R>: Send + Sized + 'static {
    fn send(&self, reply: R, call: &Call);

    /// The files in it whose inode numbers can differ from their ids.
    fn list_clone_files(&self) -> Vec<InodeId> {
        Vec::new()
    }

    /// Frees what the kernel would have released, for a request that was answered with `EINTR`.
    fn discard(self, _adapter: &Arc<Adapter>) {}
}

impl Call {
    /// The attributes and timeouts with which the kernel receives `entry` as `name`.
    fn grant_entry(
        &self,
        kind: ReplyKind,
        name: &Name,
        entry: &EntryReply,
    ) -> Option<(FileAttr, EntryTimeouts)> {
        let (request, location) = (self.tracking.as_ref()?, (self.kernel_id, name.clone()));
        let mut timeouts = self.adapter.coherence.grant_entry(request, kind, location, entry)?;
        let attributes = self.export_attributes(timeouts.id, &entry.attributes.inode, 1);
        let inode = entry.attributes.inode.id;
        self.adapter.invalidator.get_job_guards().observe_name(self.inode, name, Some(inode));
        if self.adapter.acls.is_kernel_outdated(inode)
            || self.adapter.kernel_permissions.has_unapplied_owners(timeouts.id)
            || attributes.size != entry.attributes.inode.size
        {
            timeouts.attribute_timeout = Duration::ZERO;
        }
        Some((FileAttr { ino: INodeNo(timeouts.id.0), ..attributes }, timeouts))
    }

    fn observe_own_name(&self, inode: Option<InodeId>) {
        let job_guards = self.adapter.invalidator.get_job_guards();
        self.name.iter().for_each(|name| job_guards.observe_name(self.inode, name, inode));
    }

    /// See [`Adapter::opening_files`].
    fn record_opening_file(&self, inode: InodeId) {
        if self.caller.is_visible() {
            self.adapter.opening_files.lock().insert(inode, self.caller.thread_id);
        }
    }

    /// For the name in the request.
    fn grant_own_entry(&self, entry: &EntryReply) -> (FileAttr, EntryTimeouts) {
        let kind = if self.change.is_some() { ReplyKind::Change } else { ReplyKind::Lookup };
        let grant = self.name.as_ref().and_then(|name| self.grant_entry(kind, name, entry));
        grant.expect("a request whose reply is an entry is tracked and has a name")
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

impl Response<ReplyIoctl> for Bytes {
    fn send(&self, reply: ReplyIoctl, _: &Call) {
        reply.ioctl(0, self);
    }
}

impl Response<ReplyCopyFileRange> for u64 {
    fn send(&self, reply: ReplyCopyFileRange, _: &Call) {
        reply.copied(*self);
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
    fn list_clone_files(&self) -> Vec<InodeId> {
        list_clone_inode(&self.inode)
    }

    fn send(&self, reply: ReplyAttr, call: &Call) {
        let request = call.tracking.as_ref().expect("GETATTR is tracked");
        let timeout = call.adapter.coherence.grant_attributes(request, call.kernel_id, self);
        let attributes = call.export_attributes(call.kernel_id, &self.inode, 0);
        let is_outdated = call.adapter.acls.is_kernel_outdated(self.inode.id)
            || (attributes.nlink, attributes.size) != (self.inode.link_count, self.inode.size);
        reply.attr(&if is_outdated { Duration::ZERO } else { timeout }, &attributes);
    }
}

/// The reply to SETATTR. It has no timeout, because the kernel applies it even after an invalidation.
pub struct ChangedAttributes(pub AttributeReply);

impl Response<ReplyAttr> for ChangedAttributes {
    fn list_clone_files(&self) -> Vec<InodeId> {
        self.0.list_clone_files()
    }

    fn send(&self, reply: ReplyAttr, call: &Call) {
        reply.attr(&Duration::ZERO, &call.export_attributes(call.kernel_id, &self.0.inode, 0));
    }
}

impl Response<ReplyEntry> for EntryReply {
    fn list_clone_files(&self) -> Vec<InodeId> {
        self.attributes.list_clone_files()
    }

    fn send(&self, reply: ReplyEntry, call: &Call) {
        let (attributes, timeouts) = call.grant_own_entry(self);
        let EntryTimeouts { attribute_timeout, name_timeout, .. } = timeouts;
        let (id, timeouts) = (self.attributes.inode.id, [name_timeout, attribute_timeout]);
        call.send_renumbered_reply(|| call.encode_entry(id, &attributes, timeouts));
        reply.entry_with_ttls(&attribute_timeout, &name_timeout, &attributes, GENERATION);
    }
}

impl Response<ReplyEntry> for UnnamedEntry {
    fn list_clone_files(&self) -> Vec<InodeId> {
        list_clone_inode(&self.inode)
    }

    fn send(&self, reply: ReplyEntry, call: &Call) {
        let id = call.adapter.invalidator.to_kernel_id(self.node);
        let attributes = FileAttr { ino: self.node, ..call.export_attributes(id, &self.inode, 1) };
        let timeouts = [Duration::ZERO; 2];
        call.send_renumbered_reply(|| call.encode_entry(self.inode.id, &attributes, timeouts));
        reply.entry(&Duration::ZERO, &attributes, GENERATION);
    }

    fn discard(self, adapter: &Arc<Adapter>) {
        adapter.coherence.forget_inode(adapter.invalidator.to_kernel_id(self.node), 1);
    }
}

impl Response<ReplyEntry> for Resolution {
    fn list_clone_files(&self) -> Vec<InodeId> {
        match self {
            Self::Name(name) => name.list_clone_files(),
            Self::Node(_, inode) => list_clone_inode(inode),
        }
    }

    fn send(&self, reply: ReplyEntry, call: &Call) {
        match self {
            Self::Name(name) => name.send(reply, call),
            Self::Node(id, inode) => {
                call.observe_own_name(Some(inode.id));
                UnnamedEntry { node: INodeNo(id.0), inode: inode.clone() }.send(reply, call)
            }
        }
    }

    fn discard(self, adapter: &Arc<Adapter>) {
        if let Self::Node(id, _) = self {
            adapter.coherence.forget_inode(id, 1);
        }
    }
}

impl Response<ReplyEntry> for LookupReply {
    fn list_clone_files(&self) -> Vec<InodeId> {
        match self {
            Self::Found(entry) => entry.list_clone_files(),
            Self::Absent(_) => Vec::new(),
        }
    }

    fn send(&self, reply: ReplyEntry, call: &Call) {
        match self {
            Self::Found(entry) => entry.send(reply, call),
            Self::Absent(validity) => {
                call.observe_own_name(None);
                let is_in_overlay = call.adapter.overlay_directories.may_contain(call.inode);
                let validity = if is_in_overlay { &Validity::default() } else { validity };
                let timeout =
                    call.tracking.as_ref().zip(call.name.clone()).map(|(request, name)| {
                        call.adapter.coherence.grant_absence(
                            request,
                            (call.kernel_id, name),
                            validity,
                        )
                    });
                reply.entry(
                    &timeout.unwrap_or_default(),
                    &build_empty_attributes(INodeNo(0)),
                    GENERATION,
                );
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
    fn list_clone_files(&self) -> Vec<InodeId> {
        self.0.list_clone_files()
    }

    fn send(&self, reply: ReplyCreate, call: &Call) {
        let (entry, file) = self;
        let (attributes, timeouts) = call.grant_own_entry(entry);
        let EntryTimeouts { attribute_timeout, name_timeout, .. } = timeouts;
        if attribute_timeout.is_zero() {
            call.record_opening_file(entry.attributes.inode.id);
        }
        let handle = fuser::FileHandle(file.handle.0);
        call.send_renumbered_reply(|| {
            let (id, timeouts) = (entry.attributes.inode.id, [name_timeout, attribute_timeout]);
            let open_fields = wire::encode_fields(&[handle.0], &[file.flags.bits(), 0]);
            [call.encode_entry(id, &attributes, timeouts), open_fields].concat()
        });
        reply.created_with_ttls(
            &attribute_timeout,
            &name_timeout,
            &attributes,
            GENERATION,
            handle,
            file.flags,
        );
    }

    fn discard(self, adapter: &Arc<Adapter>) {
        self.1.discard(adapter);
    }
}

/// The reply to TMPFILE. No lease covers a file without a name.
impl Response<ReplyCreate> for (Arc<Inode>, OpenedFile) {
    fn send(&self, reply: ReplyCreate, call: &Call) {
        let (inode, file) = self;
        call.record_opening_file(inode.id);
        let (attributes, handle) =
            (call.export_attributes(inode.id.into(), inode, 1), fuser::FileHandle(file.handle.0));
        reply.created(&Duration::ZERO, &attributes, GENERATION, handle, file.flags);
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
    fn list_clone_files(&self) -> Vec<InodeId> {
        list_clone_entries(self.entries.iter().map(|row| row.entry))
    }

    fn send(&self, mut reply: ReplyDirectory, call: &Call) {
        for (cookie, name, inode) in &self.dot_entries {
            let _ = reply.add(INodeNo(inode.0), *cookie, FileType::Directory, name);
        }
        for DirectoryEntry { name, entry, cookie } in &self.entries {
            let name = OsStr::from_bytes(name.as_bytes());
            if reply.add(
                call.get_inode_number(entry.inode),
                *cookie,
                to_file_type(entry.kind),
                name,
            ) {
                break;
            }
        }
        reply.ok();
    }
}

impl Response<ReplyDirectoryPlus> for Listing<(DirectoryEntry, Option<EntryReply>)> {
    fn list_clone_files(&self) -> Vec<InodeId> {
        list_clone_entries(self.entries.iter().map(|(row, _)| row.entry))
    }

    fn send(&self, mut reply: ReplyDirectoryPlus, call: &Call) {
        let mut body = Vec::new();
        let mut append_entry = |(id, kind), grant: Option<(_, EntryTimeouts)>, name, cookie| {
            if call.has_other_numbers() {
                body.extend(match grant {
                    Some((attributes, EntryTimeouts { attribute_timeout, name_timeout, .. })) => {
                        call.encode_entry(id, &attributes, [name_timeout, attribute_timeout])
                    }
                    None => wire::encode_entry(None),
                });
                wire::append_name(&mut body, (call.get_inode_number(id).0, kind), name, cookie);
            }
        };
        for (cookie, name, inode) in &self.dot_entries {
            append_entry((*inode, FileType::Directory), None, name.as_bytes(), *cookie);
            let attributes = build_empty_attributes(INodeNo(inode.0));
            let _ = reply.add(*cookie, name, &Duration::ZERO, &attributes, GENERATION);
        }
        for (DirectoryEntry { name, entry, cookie }, found) in &self.entries {
            // A grant counts as a lookup, so it is made only for an entry that fits.
            let length = (DIRENTPLUS_HEADER_BYTES + name.as_bytes().len()).next_multiple_of(8);
            if length > reply.remaining_capacity() {
                break;
            }
            let grant =
                found.as_ref().and_then(|found| call.grant_entry(ReplyKind::Listing, name, found));
            append_entry((entry.inode, to_file_type(entry.kind)), grant, name.as_bytes(), *cookie);
            let name = OsStr::from_bytes(name.as_bytes());
            let is_full = match grant {
                Some((attributes, EntryTimeouts { attribute_timeout, name_timeout, .. })) => reply
                    .add_with_ttls(
                        *cookie,
                        name,
                        &attribute_timeout,
                        &name_timeout,
                        &attributes,
                        GENERATION,
                    ),
                None => reply.add_without_attr(
                    INodeNo(entry.inode.0),
                    *cookie,
                    to_file_type(entry.kind),
                    name,
                ),
            };
            debug_assert!(!is_full, "an entry is longer than {length} bytes");
        }
        call.send_renumbered_reply(|| body);
        reply.ok();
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
        // A grant for the whole file ends at `u64::MAX`, which the kernel refuses with `EIO`.
        reply.locked(lock.start, lock.end.min(i64::MAX as u64), lock_type, lock.pid);
    }
}

impl Response<ReplyStatfs> for FileSystemStatistics {
    fn send(&self, reply: ReplyStatfs, _: &Call) {
        let [block_count, free_count, available_count] =
            [self.capacity_bytes, self.free_bytes, self.available_bytes]
                .map(|bytes| bytes / u64::from(STATFS_BLOCK_BYTES));
        reply.statfs(
            block_count,
            free_count,
            available_count,
            self.inode_count + self.free_inode_count,
            self.free_inode_count,
            STATFS_BLOCK_BYTES,
            MAX_NAME_LENGTH as u32,
            STATFS_BLOCK_BYTES,
        );
    }
}
