//! The mapping of FUSE requests to calls of the client.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use fuser::*;
use futures::FutureExt;
use stripefold_client::{self as client, DirectoryHandle, RootAccess, SeekTarget, SuspensionCause};
use stripefold_coherence::Change;
use stripefold_protocol::metadata::{
    AttributeChanges, FileLock, LockClass, LockMode, NewInode, RenameMode, XattrCondition,
};
use stripefold_protocol::{
    EXECUTE_ACCESS, InodeId, Name, READ_ACCESS, SETGID_BIT, SecurityXattr, WRITE_ACCESS,
};

use crate::acls::parse_acl_name;
use crate::adapter::{Adapter, CallerIds};
use crate::admission::Gate;
use crate::commands::CommandServer;
use crate::convert::*;
use crate::dispatch::{Call, Caller};
use crate::file_data::WriteRequest;
use crate::handover::KernelProtocol;
use crate::helper_directory;
use crate::inode_lock::LockSharing;
use crate::kernel::{Device, Host, TaskSpawner};
use crate::mount::MountOptions;
use crate::owner_checks::OwnerChange;
use crate::response::{ChangedAttributes, ErrorReply, XattrData};
use crate::root_binding::BOUND_ROOT_NODE;
use crate::slow_operations::Opcode;
use crate::suspend::{MAX_SUSPEND_DELAY, SUSPEND_XATTR_NAME};

/// The kernel's default limit for one READ or WRITE.
pub const MAX_REQUEST_BYTES: u32 = 1 << 20;
/// Limits concurrent readahead, page write-back and RELEASE requests.
pub const MAX_BACKGROUND_REQUESTS: u16 = 256;
/// The kernel's `__FMODE_EXEC`.
const EXECUTION_FLAG: i32 = 0x20;
/// The handles of the client start at 1.
const HELPER_HANDLE: FileHandle = FileHandle(0);
const MIN_READDIR_ENTRY_BYTES: usize = 32;
const MIN_READDIRPLUS_ENTRY_BYTES: usize = 160;

/// WRITEBACK_CACHE is absent because the kernel would ignore a size that another mount has changed.
/// ATOMIC_O_TRUNC is absent because `O_RDONLY | O_TRUNC` would truncate a running executable before
/// the kernel checks for `ETXTBSY`. READDIRPLUS_AUTO is absent because a program that lists a whole
/// directory before its first `stat` would get attributes for only the first entries.
pub const CAPABILITIES: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_DO_READDIRPLUS)
    .union(InitFlags::FUSE_PARALLEL_DIROPS)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2)
    .union(InitFlags::FUSE_POSIX_ACL)
    .union(InitFlags::FUSE_DONT_MASK)
    .union(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP)
    .union(InitFlags::FUSE_HAS_SYNCFS);

/// A connection that release 0.2.0 has initialized lacks these, which must not prevent its restart.
const OPTIONAL_CAPABILITIES: InitFlags =
    InitFlags::FUSE_EXPORT_SUPPORT.union(InitFlags::FUSE_AUTO_INVAL_DATA);

/// Kernels with this protocol version drop the cached pages after a direct write. Earlier ones drop
/// them only before it, when a concurrent reader can load the old bytes again.
const COHERENT_DIRECT_IO_VERSION: Version = Version(7, 46);

pub struct RequestHandler(pub(crate) Arc<Adapter>);

/// Answers `$reply` with the result of `$operation`, an expression that can await and use
/// `$adapter`.
macro_rules! respond {
    ($call:expr, $reply:ident, |$adapter:ident| $operation:expr) => {{
        let call: Call = $call;
        let $adapter = call.adapter.clone();
        call.run($reply, Box::pin(async move { $operation }));
    }};
}

/// Unwraps a converted argument, or answers `$reply` with the error and returns.
macro_rules! validate {
    ($reply:ident, $result:expr) => {
        match $result {
            Ok(value) => value,
            Err(error) => return $reply.send_error(error.to_errno()),
        }
    };
}

/// Only for a file that is or gets open. Others can have an alias: see [`Call::inode`].
fn to_id(inode: INodeNo) -> InodeId {
    InodeId(inode.0)
}

fn to_handle(handle: FileHandle) -> client::FileHandle {
    client::FileHandle(handle.0)
}

fn is_xattr_supported(name: &OsStr) -> bool {
    !name.as_bytes().starts_with(b"system.") || SecurityXattr::from_name(name.as_bytes()).is_some()
}

/// The kernel protects no other namespace. Earlier releases have stored such attributes, which can
/// still be read and removed.
fn has_known_namespace(name: &OsStr) -> bool {
    ["user.", "trusted.", "security.", "system."]
        .iter()
        .any(|prefix| name.as_bytes().starts_with(prefix.as_bytes()))
}

fn is_user_xattr(name: &OsStr) -> bool {
    name.as_bytes().starts_with(b"user.")
}

fn to_open_access(flags: OpenFlags) -> RootAccess {
    RootAccess::Mode(match flags.0 & libc::O_ACCMODE {
        _ if flags.0 & EXECUTION_FLAG != 0 => EXECUTE_ACCESS,
        libc::O_RDONLY => READ_ACCESS,
        libc::O_WRONLY => WRITE_ACCESS,
        _ => READ_ACCESS | WRITE_ACCESS,
    })
}

impl RequestHandler {
    /// For a kernel model, whose session has one thread. The mounted directory is node 1.
    pub fn connect_kernel(
        client: client::Client,
        host: Arc<dyn Host>,
        device: Arc<dyn Device>,
        task_spawner: TaskSpawner,
    ) -> Self {
        let options = MountOptions { thread_count: 1, ..MountOptions::default() };
        let adapter = Adapter::start(client, host, &options, INodeNo::ROOT);
        adapter.invalidator.connect(device);
        adapter.readers.task_spawner.get_or_init(|| task_spawner);
        Self(adapter)
    }

    fn begin(&self, opcode: Opcode, request: &Request, inode: INodeNo) -> Call {
        self.begin_copy(opcode, request, inode, 0)
    }

    fn begin_copy(&self, opcode: Opcode, request: &Request, inode: INodeNo, length: usize) -> Call {
        let writer = Some(request.pid()).filter(|id| *id != 0 && matches!(opcode, Opcode::Write));
        self.0.readers.enter_handler(length, writer);
        Call::new(&self.0, opcode, request, self.0.invalidator.to_kernel_id(inode))
    }

    /// Returns the call and its directory.
    fn begin_change(
        &self,
        opcode: Opcode,
        request: &Request,
        directory: INodeNo,
        name: &Name,
    ) -> (Call, InodeId) {
        let change = Some(Change {
            location: (self.0.invalidator.to_kernel_id(directory), name.clone()),
            rename_target: None,
        });
        let mut call =
            Call { change, name: Some(name.clone()), ..self.begin(opcode, request, directory) };
        call.track_request();
        let directory = call.inode;
        (call.with_access(RootAccess::Entry(name.clone())), directory)
    }

    fn get_inode_id(&self, inode: INodeNo) -> InodeId {
        self.0.coherence.get_inode_id(self.0.invalidator.to_kernel_id(inode))
    }

    /// For a handler that changes state and answers at once.
    fn run_immediate_change(&self, handler: impl FnOnce()) {
        self.0.readers.run_handler(|| self.0.invalidator.get_admission().run_admitted(handler));
    }

    /// Each inode is paired with its lookup count.
    fn forget_inodes(&self, inodes: impl IntoIterator<Item = (INodeNo, u64)>) {
        self.0.readers.run_handler(|| {
            for (inode, lookup_count) in inodes {
                if inode == helper_directory::NODE {
                    self.0.cache_helper_directory(|| ());
                }
                let id = self.0.invalidator.to_kernel_id(inode);
                self.0.kernel_permissions.forget_inode(id, lookup_count);
                self.0.coherence.forget_inode(id, lookup_count);
            }
        });
    }

    fn make_node(
        &self,
        opcode: Opcode,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        inode: NewInode,
        reply: ReplyEntry,
    ) {
        let name = validate!(reply, parse_name(name));
        let (call, parent) = self.begin_change(opcode, request, parent, &name);
        respond!(call, reply, |adapter| {
            let entry = adapter.client.make_node(parent, &name, inode).await;
            entry.inspect(|entry| adapter.acls.record_inode(&entry.attributes.inode, true))
        });
    }

    fn change_lock(call: Call, handle: FileHandle, lock: FileLock, wait: bool, reply: ReplyEmpty) {
        let (caller, inode) = (call.caller, call.inode);
        let is_repeatable = wait && lock.mode != LockMode::Unlocked;
        respond!(call.with_gate((!is_repeatable).then_some(Gate::Calls)), reply, |adapter| {
            adapter.set_lock(caller, inode, to_handle(handle), lock, wait).await
        });
    }

    fn change_xattr(
        call: Call,
        caller: CallerIds,
        name: &OsStr,
        value: Option<Vec<u8>>,
        condition: XattrCondition,
        should_clear_setgid: bool,
        reply: ReplyEmpty,
    ) {
        if !is_xattr_supported(name) || value.is_some() && !has_known_namespace(name) {
            return call.adapter.readers.run_handler(|| reply.error(Errno::EOPNOTSUPP));
        }
        let (inode, id, name) = (call.inode, call.kernel_id, name.to_owned());
        let call = call.with_access(match is_user_xattr(&name) {
            true => RootAccess::Mode(WRITE_ACCESS),
            false => RootAccess::Owner,
        });
        respond!(call, reply, |adapter| {
            let acl = parse_acl_name(name.as_bytes());
            let change = OwnerChange::Acl {
                sets_mode: acl == Some(SecurityXattr::AccessAcl) && value.is_some(),
            };
            let (name, value) = (name.as_bytes(), value.as_deref());
            let set_xattr = async |condition, is_outside_group| {
                if should_clear_setgid || is_outside_group {
                    adapter.clear_setgid_bit(inode).await?;
                }
                adapter.client.set_xattr(inode, name, value, condition).await
            };
            let set_acl = |owners, is_outside_group| {
                set_xattr(XattrCondition::OwnedBy(owners), is_outside_group)
            };
            let result = match acl {
                Some(_) => adapter.change_as_owner(caller, id, change, set_acl).await,
                None => set_xattr(condition, false).await,
            };
            adapter.record_xattr_change(inode, name, value);
            result
        });
    }
}

// The signatures are fuser's. One parameter per line would double the length of this list.
#[rustfmt::skip]
impl Filesystem for RequestHandler {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let offered = config.capabilities();
        self.0.protocol.get_or_init(|| KernelProtocol::new(config));
        let _ = config.add_capabilities((CAPABILITIES | OPTIONAL_CAPABILITIES) & offered);
        // Concurrent parts of one direct write could reorder an append.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        if self.0.client.get_scope().is_root_squashed {
            // The kernel would give root a target that another user has read.
            config.remove_capabilities(InitFlags::FUSE_CACHE_SYMLINKS);
        }
        let _ = config.set_max_write(MAX_REQUEST_BYTES);
        let _ = config.set_max_background(MAX_BACKGROUND_REQUESTS);
        let is_coherent = config.kernel_abi() >= COHERENT_DIRECT_IO_VERSION;
        self.0.is_direct_io_coherent.store(is_coherent, Relaxed);
        tracing::info!(protocol_version = %config.kernel_abi(), "connected to the kernel");
        if !offered.contains(InitFlags::FUSE_HAS_EXPIRE_ONLY) {
            self.0.invalidator.shorten_name_timeouts("a kernel before 6.2 cannot expire names");
        }
        Ok(())
    }

    fn interrupt(&self, _: &Request, request_id: RequestId) -> Result<(), Errno> {
        // After EAGAIN, fuser repeats the interrupt until the request is answered.
        self.0.pending_requests.interrupt(request_id.0).then_some(()).ok_or(Errno::EAGAIN)
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if parent == INodeNo::ROOT && self.0.invalidator.is_root_bound() {
            let attributes = FileAttr { nlink: 2, ..build_empty_attributes(BOUND_ROOT_NODE) };
            return self.0.readers.run_handler(|| reply.entry(&Duration::ZERO, &attributes, Generation(0)));
        }
        if name == helper_directory::get_name() {
            let attributes = helper_directory::build_attributes();
            return self.0.readers.run_handler(|| reply.entry(&helper_directory::TIMEOUT, &attributes, Generation(0)));
        }
        let is_temporary = parent == helper_directory::NODE && self.0.coherence.is_helper(request.pid());
        let parent = if is_temporary { INodeNo::ROOT } else { parent };
        if name == "." || name == ".." {
            let (call, is_parent) = (self.begin(Opcode::Lookup, request, parent), name == "..");
            let Call { inode, kernel_id, .. } = call;
            return respond!(call, reply, |adapter| {
                if is_parent { adapter.lookup_parent(inode).await } else { adapter.lookup_node(kernel_id).await }
            });
        }
        let name = validate!(reply, parse_name(name));
        let mut call = Call { name: Some(name.clone()), ..self.begin(Opcode::Lookup, request, parent) };
        let (tracking, location) = (call.track_request(), (call.kernel_id, name));
        let caller = call.caller;
        respond!(call, reply, |adapter| adapter.lookup(caller, &tracking, location).await);
    }

    fn forget(&self, _: &Request, inode: INodeNo, lookup_count: u64) {
        self.forget_inodes([(inode, lookup_count)]);
    }

    fn batch_forget(&self, _: &Request, nodes: &[Forget]) {
        self.forget_inodes(nodes.iter().map(|node| (node.ino(), node.nlookup())));
    }

    fn getattr(&self, request: &Request, inode: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        if inode == helper_directory::NODE {
            return self.0.readers.run_handler(|| reply.attr(&helper_directory::TIMEOUT, &helper_directory::build_attributes()));
        }
        let mut call = self.begin(Opcode::Getattr, request, inode).with_gate(None);
        let tracking = call.track_request();
        let Call { caller, inode, kernel_id, .. } = call;
        respond!(call, reply, |adapter| {
            adapter.coherence.verify_cached_names(&tracking, kernel_id).await?;
            adapter.wait_for_link_count(caller, inode).await;
            adapter.confirm_own_reply(inode, caller.thread_id);
            let attributes = match handle {
                Some(handle) => adapter.prepare_read(caller, inode, to_handle(handle)).await?,
                None => {
                    let attributes = adapter.get_checked_attributes(caller, kernel_id).await?;
                    adapter.prepare_status_reply(caller, inode).await?;
                    attributes
                }
            };
            adapter.prepare_attribute_reply(caller, &attributes.inode);
            Ok(attributes)
        });
    }

    fn setattr(
        &self, request: &Request, inode: INodeNo, fields: SetAttr, handle: Option<FileHandle>,
        should_clear_setid: bool, reply: ReplyAttr,
    ) {
        let (changes, caller) = (to_attribute_changes(&fields), get_caller_ids(request));
        let call = Call { is_truncation: fields.size.is_some(), ..self.begin(Opcode::Setattr, request, inode) };
        let Call { inode: id, kernel_id, is_truncation, caller: Caller { request_id, .. }, .. } = call;
        let call = call.with_inode_lock(to_id(inode), if is_truncation { LockSharing::None } else { LockSharing::AnyResize });
        if self.0.coherence.is_helper(request.pid()) {
            return respond!(call, reply, |adapter| {
                let attributes = adapter.client.get_attributes(id).await?;
                adapter.prepare_exact_reply(request_id, attributes, false).await.map(ChangedAttributes)
            });
        }
        let size_access = fields.size.filter(|_| handle.is_none()).map(|_| (id, RootAccess::Mode(WRITE_ACCESS)));
        let is_ftruncate = fields.size.is_some() && handle.is_some();
        let call = call.with_accesses(|_| (!is_ftruncate).then_some((id, RootAccess::Attributes(changes))));
        respond!(call.with_accesses(|_| size_access), reply, |adapter| {
            let changes = AttributeChanges { should_clear_setid, ..changes };
            let has_owner_check = fields.size.is_none() && to_attribute_changes(&fields) != Default::default();
            let apply = |owners, is_outside_group| {
                let mode = changes.mode.map(|mode| if is_outside_group { mode & !SETGID_BIT } else { mode });
                adapter.set_attributes(caller, id, fields.size, AttributeChanges { mode, ..changes }, handle.is_some(), owners)
            };
            let attributes = match has_owner_check {
                true => {
                    let apply_as_owner = |owners, is_outside_group| apply(Some(owners), is_outside_group);
                    adapter.change_as_owner(caller, kernel_id, OwnerChange::Attributes(changes), apply_as_owner).await?
                }
                false => apply(None, false).await?,
            };
            if changes.mode.is_some() || changes.uid.or(changes.gid).is_some() {
                adapter.kernel_permissions.record_own_change(kernel_id, &attributes.inode);
            }
            adapter.prepare_exact_reply(request_id, attributes, is_truncation).await.map(ChangedAttributes)
        });
    }

    fn readlink(&self, request: &Request, inode: INodeNo, reply: ReplyData) {
        let id = self.get_inode_id(inode);
        respond!(self.begin(Opcode::Readlink, request, inode).with_access(RootAccess::Mode(READ_ACCESS)), reply, |adapter| {
            adapter.client.read_link(id).await
        });
    }

    fn mknod(
        &self, request: &Request, parent: INodeNo, name: &OsStr, kind: FileType, mode: Mode,
        umask: Mode, device: u32, owner: Owner, _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let inode = NewInode { device, ..to_new_inode(kind, mode, umask, owner) };
        self.make_node(Opcode::Mknod, request, parent, name, inode, reply);
    }

    fn mkdir(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, owner: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let inode = to_new_inode(FileType::Directory, mode, umask, owner);
        self.make_node(Opcode::Mkdir, request, parent, name, inode, reply);
    }

    fn symlink(
        &self, request: &Request, parent: INodeNo, name: &OsStr, target: &Path, owner: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let mode = Mode::from_bits_retain(0o777);
        let mut inode = to_new_inode(FileType::Symlink, mode, Mode::empty(), owner);
        inode.symlink_target = Bytes::copy_from_slice(target.as_os_str().as_bytes());
        self.make_node(Opcode::Symlink, request, parent, name, inode, reply);
    }

    fn link(
        &self, request: &Request, inode: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry,
    ) {
        let name = validate!(reply, parse_name(name));
        let (call, parent) = self.begin_change(Opcode::Link, request, parent, &name);
        let id = self.get_inode_id(inode);
        let call = call.with_accesses(|_| [(id, RootAccess::Mode(READ_ACCESS))]);
        let request_id = call.caller.request_id;
        respond!(call.with_inode_lock(to_id(inode), LockSharing::AnyResize), reply, |adapter| {
            let mut entry = adapter.client.link(id, parent, &name).await?;
            entry.attributes = adapter.prepare_exact_reply(request_id, entry.attributes, false).await?;
            Ok(entry)
        });
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = validate!(reply, parse_name(name));
        let (call, parent) = self.begin_change(Opcode::Unlink, request, parent, &name);
        let (tracking, caller) = (call.tracking.clone().expect("a change is tracked"), get_caller_ids(request));
        respond!(call, reply, |adapter| adapter.remove_name(&tracking, caller, (parent, &name), false, None).await);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = validate!(reply, parse_name(name));
        let (call, parent) = self.begin_change(Opcode::Rmdir, request, parent, &name);
        let (tracking, caller) = (call.tracking.clone().expect("a change is tracked"), get_caller_ids(request));
        let targets = self.0.coherence.list_removal_targets(request.pid(), (call.kernel_id, name.clone()));
        respond!(call, reply, |adapter| adapter.remove_name(&tracking, caller, (parent, &name), true, Some(targets)).await);
    }

    fn rename(
        &self, request: &Request, parent: INodeNo, name: &OsStr, new_parent: INodeNo,
        new_name: &OsStr, flags: RenameFlags, owner: Option<Owner>, reply: ReplyEmpty,
    ) {
        let name = validate!(reply, parse_name(name));
        let new_name = validate!(reply, parse_name(new_name));
        let mode = validate!(reply, to_rename_mode(flags, owner));
        let (mut call, parent) = self.begin_change(Opcode::Rename, request, parent, &name);
        let location = (self.0.invalidator.to_kernel_id(new_parent), new_name.clone());
        let can_replace = matches!(mode, RenameMode::Replace | RenameMode::Whiteout { can_replace: true, .. });
        let targets = can_replace.then(|| self.0.coherence.list_removal_targets(request.pid(), location.clone()));
        let rename_target = Some((location, mode));
        call.change = call.change.map(|change| Change { rename_target, ..change });
        let new_parent = self.get_inode_id(new_parent);
        let call = call.with_accesses(|_| [(new_parent, RootAccess::Entry(new_name.clone()))]);
        let (tracking, caller) = (call.tracking.clone().expect("a change is tracked"), get_caller_ids(request));
        respond!(call, reply, |adapter| {
            adapter.rename(&tracking, caller, [(parent, &name), (new_parent, &new_name)], mode, targets).await
        });
    }

    fn create(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode,
        flags: OpenFlags, _: bool, owner: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let name = validate!(reply, parse_name(name));
        let inode = to_new_inode(FileType::RegularFile, mode, umask, owner);
        let (call, parent) = self.begin_change(Opcode::Create, request, parent, &name);
        let caller = call.caller;
        respond!(call, reply, |adapter| adapter.create(caller, parent, &name, inode, flags).await);
    }

    fn tmpfile(
        &self, request: &Request, parent: INodeNo, mode: Mode, umask: Mode, flags: OpenFlags,
        _: bool, owner: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let inode = to_new_inode(FileType::RegularFile, mode, umask, owner);
        let directory = self.get_inode_id(parent);
        let call = self.begin(Opcode::Tmpfile, request, parent);
        let caller = call.caller;
        respond!(call.with_access(RootAccess::Mode(WRITE_ACCESS | EXECUTE_ACCESS)), reply, |adapter| {
            let (inode, file) = adapter.client.create_unlinked(directory, inode).await?;
            Ok((inode, adapter.describe_open_file(caller, file, flags)?))
        });
    }

    fn open(&self, request: &Request, inode: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        self.0.coherence.end_path_walk(request.pid());
        if self.0.coherence.is_helper(request.pid()) {
            // It only starts a write-back, which uses the handle of a mapping.
            let flags = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
            return self.0.readers.run_handler(|| reply.opened(HELPER_HANDLE, flags));
        }
        let call = self.begin(Opcode::Open, request, inode).with_access(to_open_access(flags));
        let caller = call.caller;
        respond!(call, reply, |adapter| adapter.open(caller, to_id(inode), flags).await);
    }

    fn read(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, offset: u64, length: u32,
        _: OpenFlags, owner: Option<LockOwner>, reply: ReplyData,
    ) {
        let thread_id = request.pid();
        respond!(self.begin_copy(Opcode::Read, request, inode, length as usize).with_gate(Some(Gate::Transfers)), reply, |adapter| {
            let (file, length) = ((to_id(inode), to_handle(handle)), length as usize);
            // Only a direct read has an owner.
            match owner {
                Some(_) => adapter.read_directly(file, offset, length).await,
                None => adapter.load_pages(thread_id, file, offset..offset.saturating_add(length as u64)).await,
            }
        });
    }

    fn write(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, offset: u64, data: &[u8],
        write_flags: WriteFlags, open_flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let (mut call, length) = (self.begin_copy(Opcode::Write, request, inode, data.len()), data.len());
        let (inode, handle) = (to_id(inode), to_handle(handle));
        let request = WriteRequest { request_id: call.caller.request_id, caller: get_caller_ids(request), inode, handle, offset, write_flags, open_flags, call: None };
        self.0.check_unlocked_loads(request, data);
        if !request.is_write_back() {
            call = call.with_inode_lock(inode, LockSharing::None);
        }
        // Any but a direct write locks its pages.
        let gate = if request.is_direct() { Gate::Calls } else { Gate::Transfers };
        (call.gate, call.permit) = (Some(gate), self.0.invalidator.get_admission().try_acquire_permit(gate));
        // `data` borrows the request buffer, so it is copied only for a write that has to wait.
        let resolved = call.permit.as_ref().and_then(|_| pin!(self.0.apply_call_flags(request)).now_or_never());
        let result = resolved.and_then(|request| self.0.try_write(request, data));
        let data = if result.is_none() { data.to_vec() } else { Vec::new() };
        respond!(call, reply, |adapter| async {
            let request = match resolved {
                Some(request) => request,
                None => adapter.apply_call_flags(request).await,
            };
            match result {
                Some(result) => adapter.finish_write(request, length, result?).await,
                None => Box::pin(adapter.write_part(request, &data)).await,
            }.map(|()| length as u32)
        }.await);
    }

    fn flush(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        if self.0.coherence.is_helper(request.pid()) {
            return self.0.readers.run_handler(|| reply.ok());
        }
        self.0.confirm_own_reply(to_id(inode), request.pid());
        respond!(self.begin(Opcode::Flush, request, inode), reply, |adapter| {
            let result = adapter.client.flush(to_handle(handle), owner.0).await;
            adapter.wait_for_duplicates(to_id(inode)).await;
            result
        });
    }

    fn fsync(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty,
    ) {
        respond!(self.begin(Opcode::Fsync, request, inode).with_inode_lock(to_id(inode), LockSharing::AnyResize), reply, |adapter| {
            let result = adapter.client.fsync(to_handle(handle)).await;
            // A READ can have given up waiting for this lock.
            if adapter.client.get_open_files().has_mapped_pages(to_id(inode)) {
                adapter.start_resize(to_id(inode), false);
            }
            result
        });
    }

    fn release(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, _: OpenFlags,
        _: Option<LockOwner>, _: bool, reply: ReplyEmpty,
    ) {
        if handle == HELPER_HANDLE {
            return self.0.readers.run_handler(|| reply.ok());
        }
        self.0.opening_files.lock().remove(&to_id(inode));
        respond!(self.begin(Opcode::Release, request, inode).with_gate(Some(Gate::Transfers)), reply, |adapter| {
            adapter.client.release(to_handle(handle)).await
        });
    }

    fn fallocate(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, offset: u64, length: u64,
        flags: FallocateFlags, reply: ReplyEmpty,
    ) {
        let (mode, caller) = (validate!(reply, to_allocate_mode(flags)), get_caller_ids(request));
        let caller = (request.request_id().0, caller);
        respond!(self.begin(Opcode::Fallocate, request, inode).with_inode_lock(to_id(inode), LockSharing::None), reply, |adapter| {
            let range = offset..offset.saturating_add(length);
            adapter.allocate(caller, to_id(inode), to_handle(handle), range, mode).await
        });
    }

    fn lseek(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, offset: u64, whence: Whence,
        reply: ReplyLseek,
    ) {
        let target = if whence == Whence::Data { SeekTarget::Data } else { SeekTarget::Hole };
        respond!(self.begin(Opcode::Lseek, request, inode), reply, |adapter| {
            adapter.seek(to_id(inode), to_handle(handle), offset, target).await
        });
    }

    fn opendir(&self, request: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.run_immediate_change(|| {
            self.0.coherence.end_path_walk(request.pid());
            let handle = self.0.client.open_directory(self.get_inode_id(inode));
            reply.opened(FileHandle(handle.0), FopenFlags::empty());
        });
    }

    fn readdir(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, cookie: u64,
        reply: ReplyDirectory,
    ) {
        let handle = DirectoryHandle(handle.0);
        let max_count = reply.remaining_capacity().div_ceil(MIN_READDIR_ENTRY_BYTES);
        let id = self.get_inode_id(inode);
        respond!(self.begin(Opcode::Readdir, request, inode).with_access(RootAccess::Mode(READ_ACCESS)), reply, |adapter| {
            adapter.list_entries(id, handle, cookie, max_count).await
        });
    }

    fn readdirplus(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, cookie: u64,
        reply: ReplyDirectoryPlus,
    ) {
        let handle = DirectoryHandle(handle.0);
        let max_count = reply.remaining_capacity().div_ceil(MIN_READDIRPLUS_ENTRY_BYTES);
        let (mut call, id) = (self.begin(Opcode::Readdirplus, request, inode).with_access(RootAccess::Mode(READ_ACCESS)), self.get_inode_id(inode));
        call.track_request();
        respond!(call, reply, |adapter| {
            adapter.list_entries_with_attributes(id, handle, cookie, max_count).await
        });
    }

    fn releasedir(
        &self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty,
    ) {
        self.run_immediate_change(|| {
            self.0.commands.close_channel(handle.0);
            self.0.client.release_directory(DirectoryHandle(handle.0));
            reply.ok();
        });
    }

    fn fsyncdir(&self, request: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let id = self.get_inode_id(inode);
        respond!(self.begin(Opcode::Fsyncdir, request, inode), reply, |adapter| adapter.client.sync_directory(id).await);
    }

    fn syncfs(&self, request: &Request, inode: INodeNo, reply: ReplyEmpty) {
        let call = self.begin(Opcode::Syncfs, request, inode);
        let caller = call.caller;
        respond!(call, reply, |adapter| adapter.sync_file_system(caller).await);
    }

    fn statfs(&self, request: &Request, inode: INodeNo, reply: ReplyStatfs) {
        let (call, inode) = (self.begin(Opcode::Statfs, request, inode), self.get_inode_id(inode));
        respond!(call, reply, |adapter| adapter.client.get_quota_statistics(inode).await);
    }

    fn setxattr(
        &self, request: &Request, inode: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags,
        _: u32, should_clear_setgid: bool, reply: ReplyEmpty,
    ) {
        if name == CommandServer::WRITE_PROOF_XATTR_NAME {
            return self.run_immediate_change(|| {
                validate!(reply, self.0.commands.record_write_proof(self.get_inode_id(inode), value));
                reply.ok();
            });
        }
        let condition = validate!(reply, to_xattr_condition(flags));
        let call = self.begin(Opcode::Setxattr, request, inode);
        Self::change_xattr(call, get_caller_ids(request), name, Some(value.into()), condition, should_clear_setgid, reply);
    }

    fn removexattr(&self, request: &Request, inode: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let call = self.begin(Opcode::Removexattr, request, inode);
        if self.0.coherence.is_helper(request.pid()) {
            // The reply waits for the resize.
            let call = Call { is_refused: false, ..call.with_gate(None).with_inode_lock(to_id(inode), LockSharing::AnyResize) };
            return respond!(call, reply, |adapter| Ok(_ = adapter.start_resize(to_id(inode), false)));
        }
        Self::change_xattr(call, get_caller_ids(request), name, None, XattrCondition::MustExist, false, reply);
    }

    fn getxattr(
        &self, request: &Request, inode: INodeNo, name: &OsStr, buffer_length: u32,
        reply: ReplyXattr,
    ) {
        if name == SUSPEND_XATTR_NAME && request.uid() == Some(0) {
            return respond!(self.begin(Opcode::Getxattr, request, inode), reply, |adapter| {
                if buffer_length > 0 {
                    adapter.client.suspend_leases(MAX_SUSPEND_DELAY, SuspensionCause::MachinePause);
                }
                Ok(XattrData { bytes: Bytes::new(), buffer_length })
            });
        }
        if !is_xattr_supported(name) || self.0.commands.record_admin_proof(name.as_bytes()) {
            return self.0.readers.run_handler(|| reply.error(Errno::ENODATA));
        }
        let (id, name) = (self.0.invalidator.to_kernel_id(inode), name.to_owned());
        let list_accesses = |inode| is_user_xattr(&name).then_some((inode, RootAccess::Mode(READ_ACCESS)));
        respond!(self.begin(Opcode::Getxattr, request, inode).with_accesses(list_accesses), reply, |adapter| {
            let bytes = adapter.get_xattr(id, name.as_bytes()).await?;
            Ok(XattrData { bytes, buffer_length })
        });
    }

    fn listxattr(&self, request: &Request, inode: INodeNo, buffer_length: u32, reply: ReplyXattr) {
        let (id, is_root) = (self.get_inode_id(inode), request.uid() == Some(0));
        respond!(self.begin(Opcode::Listxattr, request, inode).with_access(RootAccess::Mode(0)), reply, |adapter| {
            let bytes = encode_xattr_names(adapter.client.list_xattrs(id).await?, is_root);
            Ok(XattrData { bytes, buffer_length })
        });
    }

    fn getlk(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, owner: LockOwner, start: u64,
        end: u64, lock_type: LockType, reply: ReplyLock,
    ) {
        let (class, mode) = (LockClass::Range, to_lock_mode(lock_type));
        let lock = FileLock { class, mode, owner: owner.0, pid: 0, start, end };
        respond!(self.begin(Opcode::Getlk, request, inode), reply, |adapter| {
            adapter.client.find_lock_conflict(to_handle(handle), lock).await
        });
    }

    fn setlk(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, owner: LockOwner, start: u64,
        end: u64, lock_type: LockType, pid: u32, should_wait: bool, reply: ReplyEmpty,
    ) {
        let (class, mode) = (LockClass::Range, to_lock_mode(lock_type));
        let lock = FileLock { class, mode, owner: owner.0, pid, start, end };
        Self::change_lock(self.begin(Opcode::Setlk, request, inode), handle, lock, should_wait, reply);
    }

    fn flock(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, owner: LockOwner,
        lock_type: LockType, pid: u32, should_wait: bool, reply: ReplyEmpty,
    ) {
        let (class, mode) = (LockClass::Flock, to_lock_mode(lock_type));
        let lock = FileLock { class, mode, owner: owner.0, pid, start: 0, end: i64::MAX as u64 };
        Self::change_lock(self.begin(Opcode::Flock, request, inode), handle, lock, should_wait, reply);
    }

    /// The kernel then uses GETATTR, which lacks only the birth time. fuser's default would log.
    fn statx(&self, _: &Request, _: INodeNo, _: Option<FileHandle>, _: StatxMask, reply: ReplyStatx) {
        reply.error(Errno::ENOSYS);
    }

    fn copy_file_range(
        &self, request: &Request, _: INodeNo, source: FileHandle, source_offset: u64,
        inode: INodeNo, handle: FileHandle, offset: u64, length: u64, _: CopyFileRangeFlags,
        reply: ReplyCopyFileRange,
    ) {
        // After a copy the kernel discards whole pages, even with a mapping's stores beside the range.
        // No mapping has a page beyond the end of the file.
        let is_aligned = offset.is_multiple_of(rustix::param::page_size() as u64);
        let is_mapped = || self.0.client.get_open_files().find_mapped_size(to_id(inode)).is_some_and(|size| offset < size || !is_aligned);
        if length < client::MIN_SHARED_LENGTH || is_mapped() {
            // The kernel then copies with READ and WRITE.
            return self.0.readers.run_handler(|| reply.error(Errno::EOPNOTSUPP));
        }
        let (call, source) = (self.begin(Opcode::CopyFileRange, request, inode), (to_handle(source), source_offset));
        let (inode, handle, write_flags) = (to_id(inode), to_handle(handle), WriteFlags::FUSE_WRITE_LOCKOWNER);
        let target = WriteRequest { request_id: call.caller.request_id, caller: get_caller_ids(request), inode, handle, offset, write_flags, open_flags: OpenFlags(0), call: None };
        respond!(call.with_inode_lock(inode, LockSharing::None), reply, |adapter| adapter.copy_range(source, target, length).await);
    }

    fn ioctl(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, flags: IoctlFlags, opcode: u32,
        frame: &[u8], _: u32, reply: ReplyIoctl,
    ) {
        if opcode != CommandServer::OPCODE || !flags.contains(IoctlFlags::FUSE_IOCTL_DIR) {
            return reply.error(Errno::ENOTTY);
        }
        let (caller, frame) = (get_caller_ids(request), frame.to_vec());
        respond!(self.begin(Opcode::Ioctl, request, inode), reply, |adapter| {
            adapter.handle_command_frame(adapter.invalidator.to_kernel_id(inode), handle.0, &frame, caller).await
        });
    }
}

fn get_caller_ids(request: &Request) -> crate::adapter::CallerIds {
    (request.pid(), request.uid().zip(request.gid()))
}
