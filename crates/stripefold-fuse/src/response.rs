//! Encoding of results as replies.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stripefold_client::{
    AttributeReply, DirectoryEntry, EntryReply, FileHandle, FileSystemStatistics, LookupReply,
    Validity,
};
use stripefold_coherence::{EntryTimeouts, ReplyKind, Resolution};
use stripefold_protocol::metadata::{FileLock, LockMode};
use stripefold_protocol::{FileKind, Inode, InodeId, MAX_NAME_LENGTH, Name};
use zerocopy::IntoBytes;

use crate::adapter::Adapter;
use crate::dispatch::Call;
use crate::file_handles::UnnamedEntry;
use crate::inode_numbers::{list_clone_entries, list_clone_inode};
use crate::wire::*;

const STATFS_BLOCK_BYTES: u32 = 4096;

/// The result of a successful request.
pub trait Response: Send + Sized + 'static {
    /// Records what the kernel gets, so the result has to be sent.
    fn encode_reply(&self, call: &Call) -> Bytes;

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
        Some((attributes, timeouts))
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

fn build_entry((attributes, timeouts): (FileAttr, EntryTimeouts)) -> EntryOut {
    let EntryTimeouts { id, name_timeout, attribute_timeout } = timeouts;
    EntryOut::new(INodeNo(id.0), attributes, [name_timeout, attribute_timeout])
}

/// An entry of a listing whose invalid size makes the kernel forget `node` instead of linking it.
fn build_marker(node: INodeNo) -> EntryOut {
    let attributes = FileAttr { size: u64::MAX, ..FileAttr::for_directory(node, 0) };
    EntryOut::new(node, attributes, [Duration::ZERO; 2])
}

impl Response for () {
    fn encode_reply(&self, _: &Call) -> Bytes {
        Bytes::new()
    }
}

/// An encoded reply.
impl Response for Bytes {
    fn encode_reply(&self, _: &Call) -> Bytes {
        self.clone()
    }
}

/// The kernel itself discards a GETATTR reply that an invalidation has overtaken.
impl Response for AttributeReply {
    fn list_clone_files(&self) -> Vec<InodeId> {
        list_clone_inode(&self.inode)
    }

    fn encode_reply(&self, call: &Call) -> Bytes {
        let request = call.tracking.as_ref().expect("GETATTR is tracked");
        let timeout = call.adapter.coherence.grant_attributes(request, call.kernel_id, self);
        let attributes = call.export_attributes(call.kernel_id, &self.inode, 0);
        let is_outdated = call.adapter.acls.is_kernel_outdated(self.inode.id)
            || (attributes.nlink, attributes.size) != (self.inode.link_count, self.inode.size);
        encode_struct(AttrOut::new(attributes, if is_outdated { Duration::ZERO } else { timeout }))
    }
}

/// The reply to SETATTR. It has no timeout, because the kernel applies it even after an invalidation.
pub struct ChangedAttributes(pub AttributeReply);

impl Response for ChangedAttributes {
    fn list_clone_files(&self) -> Vec<InodeId> {
        self.0.list_clone_files()
    }

    fn encode_reply(&self, call: &Call) -> Bytes {
        let attributes = call.export_attributes(call.kernel_id, &self.0.inode, 0);
        encode_struct(AttrOut::new(attributes, Duration::ZERO))
    }
}

impl Response for EntryReply {
    fn list_clone_files(&self) -> Vec<InodeId> {
        self.attributes.list_clone_files()
    }

    fn encode_reply(&self, call: &Call) -> Bytes {
        encode_struct(build_entry(call.grant_own_entry(self)))
    }
}

impl Response for UnnamedEntry {
    fn list_clone_files(&self) -> Vec<InodeId> {
        list_clone_inode(&self.inode)
    }

    fn encode_reply(&self, call: &Call) -> Bytes {
        let id = call.adapter.invalidator.to_kernel_id(self.node);
        let attributes = call.export_attributes(id, &self.inode, 1);
        encode_struct(EntryOut::new(self.node, attributes, [Duration::ZERO; 2]))
    }

    fn discard(self, adapter: &Arc<Adapter>) {
        adapter.coherence.forget_inode(adapter.invalidator.to_kernel_id(self.node), 1);
    }
}

impl Response for Resolution {
    fn list_clone_files(&self) -> Vec<InodeId> {
        match self {
            Self::Name(LookupReply::Found(entry)) => entry.list_clone_files(),
            Self::Name(LookupReply::Absent(_)) => Vec::new(),
            Self::Node(_, inode) => list_clone_inode(inode),
        }
    }

    fn encode_reply(&self, call: &Call) -> Bytes {
        match self {
            Self::Name(LookupReply::Found(entry)) => entry.encode_reply(call),
            Self::Name(LookupReply::Absent(validity)) => {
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
                encode_struct(EntryOut::for_absent_name(timeout.unwrap_or_default()))
            }
            Self::Node(id, inode) => {
                call.observe_own_name(Some(inode.id));
                UnnamedEntry { node: INodeNo(id.0), inode: inode.clone() }.encode_reply(call)
            }
        }
    }

    fn discard(self, adapter: &Arc<Adapter>) {
        if let Self::Node(id, _) = self {
            adapter.coherence.forget_inode(id, 1);
        }
    }
}

pub struct OpenedFile {
    pub handle: FileHandle,
    pub flags: FopenFlags,
}

impl OpenedFile {
    fn encode_after_entry(&self, entry: EntryOut) -> Bytes {
        [entry.as_bytes(), OpenOut::new(self.handle.0, self.flags).as_bytes()].concat().into()
    }
}

impl Response for OpenedFile {
    fn encode_reply(&self, _: &Call) -> Bytes {
        encode_struct(OpenOut::new(self.handle.0, self.flags))
    }

    fn discard(self, adapter: &Arc<Adapter>) {
        let client = adapter.client.clone();
        adapter.client.get_runtime().spawn(async move { drop(client.release(self.handle).await) });
    }
}

/// The reply to CREATE.
impl Response for (EntryReply, OpenedFile) {
    fn list_clone_files(&self) -> Vec<InodeId> {
        self.0.list_clone_files()
    }

    fn encode_reply(&self, call: &Call) -> Bytes {
        let (entry, file) = self;
        let grant @ (_, timeouts) = call.grant_own_entry(entry);
        if timeouts.attribute_timeout.is_zero() {
            call.record_opening_file(entry.attributes.inode.id);
        }
        file.encode_after_entry(build_entry(grant))
    }

    fn discard(self, adapter: &Arc<Adapter>) {
        self.1.discard(adapter);
    }
}

/// The reply to TMPFILE. No lease covers a file without a name.
impl Response for (Arc<Inode>, OpenedFile) {
    fn encode_reply(&self, call: &Call) -> Bytes {
        let (inode, file) = self;
        call.record_opening_file(inode.id);
        let attributes = call.export_attributes(inode.id.into(), inode, 1);
        file.encode_after_entry(EntryOut::new(INodeNo(inode.id.0), attributes, [Duration::ZERO; 2]))
    }

    fn discard(self, adapter: &Arc<Adapter>) {
        self.1.discard(adapter);
    }
}

/// Part of a directory. The kernel asks again for the entries that do not fit into the reply.
pub struct Listing {
    /// Those of `.` and `..` that follow the request's cookie, with their own cookies.
    pub dot_entries: Vec<(u64, &'static str, InodeId)>,
    /// Each with the attributes that the kernel can cache.
    pub entries: Vec<(DirectoryEntry, Option<EntryReply>)>,
    pub format: ListingFormat,
}

impl Response for Listing {
    fn list_clone_files(&self) -> Vec<InodeId> {
        list_clone_entries(self.entries.iter().map(|(row, _)| row.entry))
    }

    fn encode_reply(&self, call: &Call) -> Bytes {
        let mut encoder = ListingEncoder::new(self.format);
        for &(cookie, name, inode) in &self.dot_entries {
            let target = (call.get_inode_number(inode), FileKind::Directory);
            encoder.append_entry(target, name.as_bytes(), cookie, EntryOut::default());
        }
        // A grant counts as a lookup, so it is made only for an entry that fits.
        let count =
            encoder.count_fitting_names(self.entries.iter().map(|(row, _)| row.name.as_bytes()));
        let marker = (call.tracking.as_ref()).and_then(|request| {
            call.adapter.coherence.create_listing_marker(request, call.kernel_id)
        });
        for (index, (DirectoryEntry { name, entry, cookie }, found)) in
            self.entries[..count].iter().enumerate()
        {
            let attributes = match marker.filter(|_| index + 1 == count) {
                Some(id) => Some(build_marker(INodeNo(id.0))),
                None => (found.as_ref())
                    .and_then(|found| call.grant_entry(ReplyKind::Listing, name, found))
                    .map(build_entry),
            };
            let target = (call.get_inode_number(entry.inode), entry.kind);
            encoder.append_entry(target, name.as_bytes(), *cookie, attributes.unwrap_or_default());
        }
        encoder.into_bytes()
    }
}

/// The reply to GETLK.
impl Response for Option<FileLock> {
    fn encode_reply(&self, _: &Call) -> Bytes {
        let Some(FileLock { mode, start, end, pid, .. }) = *self else {
            return encode_struct(FuseFileLock { lock_type: libc::F_UNLCK, ..Default::default() });
        };
        let lock_type = if mode == LockMode::Shared { libc::F_RDLCK } else { libc::F_WRLCK };
        // A grant for the whole file ends at `u64::MAX`, which the kernel refuses with `EIO`.
        encode_struct(FuseFileLock { start, end: end.min(i64::MAX as u64), lock_type, pid })
    }
}

pub fn encode_statistics(statistics: FileSystemStatistics) -> Bytes {
    let count_blocks = |bytes| bytes / u64::from(STATFS_BLOCK_BYTES);
    encode_struct(StatfsOut {
        blocks: count_blocks(statistics.capacity_bytes),
        bfree: count_blocks(statistics.free_bytes),
        bavail: count_blocks(statistics.available_bytes),
        files: statistics.inode_count + statistics.free_inode_count,
        ffree: statistics.free_inode_count,
        bsize: STATFS_BLOCK_BYTES,
        namelen: MAX_NAME_LENGTH as u32,
        frsize: STATFS_BLOCK_BYTES,
        ..StatfsOut::default()
    })
}
