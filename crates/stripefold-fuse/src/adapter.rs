//! The state of a mount, and the requests that need more than one call of the client.

mod sticky_directories;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use metrics::{Counter, counter};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_client::{
    AttributeReply, Client, DirectoryHandle, EntryReply, LookupReply, Remover,
};
use stripefold_coherence::{
    Coherence, KernelId, Location, Notifications, RemovalTargets, Request, Resolution,
};
use stripefold_protocol::metadata::{NewInode, RenameMode};
use stripefold_protocol::{
    Errno, Error, FileKind, Inode, InodeId, Name, READ_ACCESS, Result, WRITE_ACCESS,
};

use self::sticky_directories::WatchedNames;
use crate::MountOptions;
use crate::acls::ReportedAcls;
use crate::commands::CommandServer;
use crate::connection::KernelOffer;
use crate::dispatch::{Caller, PendingRequests};
use crate::inode_filter::InodeFilter;
use crate::invalidation::Invalidator;
use crate::kernel::Host;
use crate::locks::MountFiles;
use crate::permissions::KernelPermissions;
use crate::procfs::ProcessTable;
use crate::response::{Listing, OpenedFile};
use crate::root_binding::RootBinding;
use crate::slow_operations::OperationMonitor;
use crate::snapshot_server::SnapshotServer;
use crate::split_appends::SplitAppends;
use crate::syncfs::ReportedLoss;
use crate::wire::{AccessMode, FileAttr, INodeNo, ListingFormat, OpenFlags};
use crate::write_back_helpers::WriteBackHelpers;

/// The call can have used its one repetition, so the last failure reaches the caller.
const MAX_CREATE_ATTEMPTS: usize = 32;

pub struct Adapter {
    pub client: Client,
    pub coherence: Coherence,
    pub commands: CommandServer,
    pub snapshots: SnapshotServer,
    pub processes: Arc<ProcessTable>,
    pub invalidator: Invalidator,
    pub pending_requests: PendingRequests,
    /// See [`MountOptions::skip_read_only_flush`].
    pub skip_read_only_flush: bool,
    pub should_update_atime: bool,
    /// The kernel keeps its page cache consistent with direct writes.
    pub is_direct_io_coherent: AtomicBool,
    /// New files whose CREATE reply had no attribute timeout, each with the thread that is opening
    /// it. The kernel's permission check sends a GETATTR before that `open` returns.
    pub opening_files: Mutex<FxHashMap<InodeId, u32>>,
    pub split_appends: SplitAppends,
    pub write_back_helpers: WriteBackHelpers,
    pub reported_loss: Mutex<Option<ReportedLoss>>,
    pub request_count: Counter,
    pub io_error_count: Counter,
    pub operations: OperationMonitor,
    pub acls: ReportedAcls,
    pub kernel_permissions: KernelPermissions,
    /// Where helper threads find the mount.
    pub binding: Arc<OnceLock<RootBinding>>,
    pub overlay_directories: InodeFilter,
    watched_names: WatchedNames,
    pub kernel_offer: OnceLock<KernelOffer>,
}

/// A request's thread id, with its user and group id unless the mount is id-mapped.
pub type CallerIds = (u32, Option<(u32, u32)>);

fn get_required_access(flags: OpenFlags) -> u16 {
    match flags.get_access_mode() {
        AccessMode::ReadOnly if flags.0 & libc::O_TRUNC == 0 => READ_ACCESS,
        AccessMode::WriteOnly => WRITE_ACCESS,
        _ => READ_ACCESS | WRITE_ACCESS,
    }
}

impl Adapter {
    pub fn start(
        client: Client,
        host: Arc<dyn Host>,
        options: &MountOptions,
        root_node: INodeNo,
    ) -> Arc<Self> {
        let invalidator = Invalidator::new(host.clone(), options.root, root_node);
        let (kernel, threads) = (Arc::new(invalidator.clone()), Arc::new(ProcessTable::open(host)));
        let adapter = Arc::new(Self {
            coherence: Coherence::start(client.clone(), kernel, threads.clone()),
            commands: CommandServer::new(),
            snapshots: SnapshotServer::new(client.clone(), invalidator.clone(), options),
            processes: threads,
            client,
            invalidator,
            pending_requests: PendingRequests::default(),
            skip_read_only_flush: options.skip_read_only_flush,
            should_update_atime: options.should_update_atime && !options.is_read_only,
            is_direct_io_coherent: AtomicBool::new(false),
            opening_files: Mutex::default(),
            write_back_helpers: WriteBackHelpers::default(),
            split_appends: SplitAppends::default(),
            reported_loss: Mutex::default(),
            request_count: counter!("stripefold_fuse_requests_total"),
            io_error_count: counter!("stripefold_fuse_io_errors_total"),
            operations: OperationMonitor::new(options.slow_operation_threshold),
            acls: ReportedAcls::default(),
            kernel_permissions: KernelPermissions::default(),
            binding: Arc::default(),
            overlay_directories: InodeFilter::default(),
            watched_names: WatchedNames::default(),
            kernel_offer: OnceLock::new(),
        });
        MountFiles::register(&adapter);
        adapter.register_page_invalidation();
        adapter.start_polling_files();
        adapter
    }

    /// All attributes that the kernel receives pass through here. `lookup_count` is 1 in an entry.
    pub fn export_attributes(&self, id: KernelId, inode: &Inode, lookup_count: u64) -> FileAttr {
        self.acls.record_inode(inode, false);
        self.kernel_permissions.record_reply(id, inode, lookup_count);
        FileAttr::from_inode(inode)
    }

    pub async fn get_attributes(&self, caller: Caller, inode: InodeId) -> Result<AttributeReply> {
        self.acls.record_getattr(inode);
        let is_within_open = self.opening_files.lock().remove(&inode) == Some(caller.thread_id);
        let can_skip_fetch = is_within_open
            || self.is_refreshing_link_count(caller, inode)
            || self.is_lowering_helper(caller, inode);
        match can_skip_fetch.then(|| self.client.get_open_attributes(inode)).flatten() {
            Some(attributes) => Ok(attributes),
            None => {
                let needs_times =
                    self.processes.can_return_times(self.client.get_runtime(), caller.thread_id);
                self.client.get_needed_attributes(inode, needs_times).await
            }
        }
    }

    pub async fn lookup(
        &self,
        caller: Caller,
        request: &Request,
        location: Location,
    ) -> Result<Resolution> {
        let resolution = self.coherence.lookup_name(request, &location).await?;
        if let Resolution::Name(reply) = &resolution {
            let directory = self.coherence.get_inode_id(location.0);
            self.watched_names.record_reply(directory, &location.1, reply);
        }
        match &resolution {
            Resolution::Name(LookupReply::Found(EntryReply { attributes, .. })) => {
                self.wait_for_link_count(caller, attributes.inode.id).await;
                let has_lease = attributes.validity.list_leases().next().is_some();
                self.prepare_lookup_reply(attributes.inode.id, has_lease)
            }
            Resolution::Name(LookupReply::Absent(_)) => {}
            Resolution::Node(_, inode) => self.prepare_lookup_reply(inode.id, false),
        }
        Ok(resolution)
    }

    pub async fn remove_name(
        &self,
        request: &Request,
        caller: CallerIds,
        location: (InodeId, &Name),
        is_directory: bool,
        targets: Option<RemovalTargets>,
    ) -> Result<()> {
        let remove = |expected_directory| async move {
            let remove = async |remover: &Remover<'_>| {
                self.client.remove_name_as(location, is_directory, remover).await
            };
            self.apply_sticky_rule(caller, &[location], expected_directory, remove).await
        };
        for inode in &self.coherence.remove_target(targets, remove).await? {
            self.prepare_link_decrement(request, inode).await;
        }
        Ok(())
    }

    pub async fn rename(
        &self,
        request: &Request,
        caller: CallerIds,
        names: [(InodeId, &Name); 2],
        mode: RenameMode,
        targets: Option<RemovalTargets>,
    ) -> Result<()> {
        let rename = |expected_directory| async move {
            let rename =
                async |remover: &Remover<'_>| self.client.rename_as(names, mode, remover).await;
            self.apply_sticky_rule(caller, &names, expected_directory, rename).await
        };
        // The kernel may not know the target, and hold the replaced file under another name.
        if let Some(replaced) = self.coherence.remove_target(targets, rename).await? {
            self.invalidator.invalidate_attributes(replaced.id.into());
            self.prepare_link_decrement(request, &replaced).await;
        }
        Ok(())
    }

    /// The kernel has found `name` absent, but another mount can create it first.
    pub async fn create(
        self: &Arc<Self>,
        caller: Caller,
        directory: InodeId,
        name: &Name,
        inode: NewInode,
        flags: OpenFlags,
    ) -> Result<(EntryReply, OpenedFile)> {
        for _ in 0..MAX_CREATE_ATTEMPTS {
            let is_exclusive = flags.0 & libc::O_EXCL != 0;
            let result = if is_exclusive {
                self.client.create_exclusively(directory, name, inode.clone()).await
            } else {
                self.client.create(directory, name, inode.clone()).await
            };
            match result {
                Ok((entry, file)) => {
                    self.acls.record_inode(&entry.attributes.inode, true);
                    let id = entry.attributes.inode.id;
                    return Ok((entry, self.prepare_handle(caller, id, file, flags).await?));
                }
                Err(Error::Posix(Errno::Exists)) if !is_exclusive => {}
                Err(error) => return Err(error),
            }
            let LookupReply::Found(mut entry) = self.client.lookup(directory, name).await? else {
                continue;
            };
            // The kernel checks no permission after CREATE. It does when it repeats the open after
            // ESTALE, but that one repetition may have been used.
            let existing = entry.attributes.inode.clone();
            let has_setid_bits = existing.mode & 0o6000 != 0;
            let user = self.processes.read_credentials(caller.thread_id, inode.uid, inode.gid);
            let permission =
                user.check_access(&existing.get_access_rules(), get_required_access(flags));
            match existing.kind {
                // The kernel would apply the size in the reply without the inode lock.
                FileKind::Regular if self.client.get_open_files().is_pinned(existing.id) => {
                    break;
                }
                FileKind::Regular if !has_setid_bits && permission.is_ok() => {}
                FileKind::Directory => return Err(Errno::IsDirectory.into()),
                _ => break,
            }
            // The kernel applies the attributes in this reply even after an invalidation.
            entry.attributes.validity = Default::default();
            let file = self.open(caller, existing.id, flags).await?;
            if flags.0 & libc::O_TRUNC != 0 {
                entry.attributes.inode = Inode { size: 0, ..Inode::clone(&existing) }.into();
            }
            return Ok((entry, file));
        }
        Err(Errno::Stale.into())
    }

    /// Entries that no lease covers go without attributes, which the kernel could not cache.
    pub async fn list_entries(
        &self,
        directory: InodeId,
        handle: DirectoryHandle,
        cookie: u64,
        format: ListingFormat,
    ) -> Result<Listing> {
        let mut dot_entries = Vec::new();
        if cookie < 2 {
            let parent = self.client.get_attributes(directory).await?.inode.parent;
            dot_entries.extend(&[(1, ".", directory), (2, "..", parent)][cookie as usize..]);
        }
        let entries =
            self.client.read_directory(handle, cookie, format.compute_max_count()).await?;
        let needs_preparation =
            |id| self.client.get_open_files().has_mapped_pages(id) || self.is_size_outdated(id);
        let entries = entries.into_iter().map(|entry| {
            let reply =
                format.has_attributes.then(|| self.client.lookup_cached(directory, &entry.name));
            (entry, reply.flatten().filter(|reply| !needs_preparation(reply.attributes.inode.id)))
        });
        Ok(Listing { dot_entries, entries: entries.collect(), format })
    }
}
