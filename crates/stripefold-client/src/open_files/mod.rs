//! The handles of open files, and what the handles of one inode share: its pin, its data lease, and the
//! state of the kernel's pages.

mod handover;
mod mappings;
mod page_bases;
mod page_hashes;
mod page_readers;
mod pins;
mod revalidation;

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use scopeguard::ScopeGuard;
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{Errno, FileKind, Inode, InodeId, Result, Scope, Timestamp};
use stripefold_rpc::ClusterClient;

pub(crate) use self::handover::SavedHandle;
pub use self::mappings::DirectChange;
use self::mappings::Mappings;
use self::page_bases::PageBases;
pub(crate) use self::page_bases::SavedPageBases;
use self::page_readers::PageReaders;
pub(crate) use self::pins::DirectoryPin;
use self::pins::Pin;
use self::revalidation::Revalidation;
pub use self::revalidation::RevalidationCause;
use crate::continuation::Continuation;
use crate::data::{Files, OpenFile};
use crate::handle_table::HandleTable;
use crate::locks::Locks;
use crate::metadata::Metadata;
use crate::page_cache::KernelState;
use crate::striped::Striped;
use crate::{FileHandle, OpenOptions, OpenReply};

/// The open files of a client. Its public calls serve a kernel that caches their pages.
#[derive(Clone)]
pub struct OpenFiles(Arc<OpenFilesState>);

struct OpenFilesState {
    metadata: Arc<Metadata>,
    files: Files,
    locks: Arc<Locks>,
    file_handles: HandleTable<OpenHandle>,
    open_inodes: Arc<OpenInodes>,
    page_bases: PageBases,
}

pub(crate) struct OpenHandle {
    pub file: OpenFile,
    pub inode: Arc<OpenInode>,
    pub is_writable: bool,
    pub is_mappable: AtomicBool,
    /// The `data_version` of an open whose reply told the kernel to drop its pages.
    pub unconfirmed_version: Mutex<Option<u64>>,
}

/// What the handles of one inode share.
pub(crate) struct OpenInode {
    pub id: InodeId,
    pub pin: Pin,
    pub readers: PageReaders,
    pub mappings: Mappings,
    pub revalidation: Revalidation,
    pub writable_handle_count: AtomicUsize,
    pub capability_removal_version: AtomicU64,
}

/// Each open inode with its number of handles.
#[derive(Default)]
struct OpenInodes(Striped<FxHashMap<InodeId, (usize, Arc<OpenInode>)>>);

impl OpenInodes {
    pub fn find(&self, id: InodeId) -> Option<Arc<OpenInode>> {
        self.0.lock(id.0).get(&id).map(|(_, inode)| inode.clone())
    }

    pub fn list_all(&self) -> Vec<Arc<OpenInode>> {
        self.list_selected(|_| true)
    }

    /// `is_selected` runs under a lock of the table.
    pub fn list_selected(&self, is_selected: impl Fn(&OpenInode) -> bool) -> Vec<Arc<OpenInode>> {
        let mut selected = Vec::new();
        for inodes in self.0.lock_each() {
            let inodes = inodes.values().map(|(_, inode)| inode);
            selected.extend(inodes.filter(|inode| is_selected(inode)).cloned());
        }
        selected
    }

    pub fn add_handle(&self, inode: &Inode, metadata: &Arc<Metadata>) -> Arc<OpenInode> {
        let mut inodes = self.0.lock(inode.id.0);
        let (handle_count, open) = inodes.entry(inode.id).or_insert_with(|| {
            let (readers, mappings) = (PageReaders::new(), Mappings::new(inode));
            let pin = Pin::new(metadata, inode.id);
            (
                0,
                Arc::new(OpenInode {
                    id: inode.id,
                    pin,
                    readers,
                    mappings,
                    revalidation: Revalidation::new(inode),
                    writable_handle_count: 0.into(),
                    capability_removal_version: u64::MAX.into(),
                }),
            )
        });
        *handle_count += 1;
        open.clone()
    }

    /// Returns the inode if that was its last handle.
    pub fn remove_handle(&self, id: InodeId) -> Option<Arc<OpenInode>> {
        let mut inodes = self.0.lock(id.0);
        let Entry::Occupied(mut entry) = inodes.entry(id) else { return None };
        entry.get_mut().0 -= 1;
        (entry.get().0 == 0).then(|| entry.remove().1)
    }
}

impl OpenFiles {
    /// Starts the tasks that keep the pins and capabilities of the open inodes.
    pub(crate) fn start(metadata: Arc<Metadata>, files: Files, locks: Arc<Locks>) -> Self {
        let (context, open_inodes) = (&metadata.context, Arc::<OpenInodes>::default());
        context.spawn_background(pins::maintain_pins(metadata.clone(), open_inodes.clone()));
        if metadata.get_cluster().get_rpc().get_scope().needs_capabilities() {
            context
                .spawn_background(pins::retain_capabilities(metadata.clone(), open_inodes.clone()));
        }
        let (file_handles, page_bases) = Default::default();
        Self(Arc::new(OpenFilesState {
            metadata,
            files,
            locks,
            file_handles,
            open_inodes,
            page_bases,
        }))
    }

    fn get_cluster(&self) -> &ClusterClient {
        self.0.metadata.get_cluster()
    }

    fn get_runtime(&self) -> &Runtime {
        self.0.metadata.get_runtime()
    }

    fn get_scope(&self) -> Scope {
        self.get_cluster().get_rpc().get_scope()
    }

    pub(crate) fn find_inode(&self, id: InodeId) -> Option<Arc<OpenInode>> {
        self.0.open_inodes.find(id)
    }

    /// Unlike [`Self::get_handle`], suits a call that can precede the kernel's completion of the open.
    pub(crate) fn get_unconfirmed_handle(&self, handle: FileHandle) -> Result<Arc<OpenHandle>> {
        self.0.file_handles.get(handle.0)
    }

    /// See [`Pin::verify_open`]. Frees the handle if that fails or is cancelled.
    pub(crate) async fn verify_open(
        &self,
        reply: OpenReply,
        link_time: Option<Instant>,
    ) -> Result<OpenReply> {
        let handles = &self.0.file_handles;
        let free_handle =
            |_| _ = handles.remove(reply.handle.0).map(|open| self.free_handle(&open));
        let open = scopeguard::guard(handles.get(reply.handle.0)?, free_handle);
        open.inode.pin.verify_open(open.inode.id, link_time).await?;
        if open.is_writable {
            open.file.load_quotas().await;
        }
        ScopeGuard::into_inner(open);
        Ok(reply)
    }

    pub(crate) fn add_handle(&self, file: OpenFile, options: OpenOptions) -> OpenReply {
        let (inode, is_dirty) = file.get_overlaid_inode();
        let (page_cache, has_kernel) =
            (&self.0.metadata.page_cache, self.0.metadata.cache.get_kernel_cache().is_some());
        if file.has_lost_writes() {
            page_cache.discard_version(inode.id);
        }
        let KernelState { is_page_cache_current, is_size_current } = match has_kernel {
            true => page_cache.record_open(&inode),
            false => KernelState { is_page_cache_current: false, is_size_current: true },
        };
        let needs_confirmation = has_kernel && !is_page_cache_current;
        let open_inode = self.0.open_inodes.add_handle(&inode, &self.0.metadata);
        open_inode.writable_handle_count.fetch_add(options.is_writable.into(), Ordering::SeqCst);
        if !options.is_writable {
            open_inode.readers.record_reader();
        }
        let id = self.0.file_handles.insert(OpenHandle {
            file,
            inode: open_inode,
            is_writable: options.is_writable,
            is_mappable: AtomicBool::new(false),
            unconfirmed_version: Mutex::new(needs_confirmation.then_some(inode.data_version)),
        });
        // The kernel has applied its own writes and truncations to its size.
        let is_size_current = is_size_current || is_dirty || options.should_truncate;
        OpenReply { handle: FileHandle(id), is_page_cache_current, is_size_current }
    }

    /// A call on a handle proves that the kernel has completed its open.
    pub(crate) fn get_handle(&self, handle: FileHandle) -> Result<Arc<OpenHandle>> {
        let handle = self.0.file_handles.get(handle.0)?;
        if let Some(data_version) = handle.unconfirmed_version.lock().take() {
            self.0.metadata.page_cache.confirm_open(handle.inode.id, data_version);
        }
        if handle.is_mappable.load(Ordering::SeqCst) {
            *handle.inode.mappings.is_drop_pending.lock() = false;
        }
        Ok(handle)
    }

    pub(crate) fn get_writable_handle(&self, handle: FileHandle) -> Result<Arc<OpenHandle>> {
        let handle = self.get_handle(handle)?;
        if handle.is_writable { Ok(handle) } else { Err(Errno::BadFileHandle.into()) }
    }

    pub fn is_open_for_writing(&self, inode: InodeId) -> bool {
        self.count_writable_handles(inode) > 0
    }

    pub fn count_writable_handles(&self, inode: InodeId) -> usize {
        let open = self.0.open_inodes.find(inode);
        open.map_or(0, |open| open.writable_handle_count.load(Ordering::SeqCst))
    }

    /// The size of the open file `inode`, with the uncommitted changes.
    pub fn find_open_size(&self, inode: InodeId) -> Option<u64> {
        Some(self.0.files.reopen(inode)?.get_overlaid_inode().0.size)
    }

    /// True if a file that has lost writes is still open for writing.
    pub fn has_failed_writer(&self) -> bool {
        self.0.open_inodes.list_all().iter().any(|open| {
            self.is_open_for_writing(open.id)
                && self.0.files.reopen(open.id).is_some_and(|file| file.has_lost_writes())
        })
    }

    /// Releases the remaining locks that were taken through the handle, commits, and frees it.
    pub(crate) async fn release_handle(&self, id: FileHandle) -> Result<()> {
        let handle = self.0.file_handles.remove(id.0)?;
        self.release_locks(handle.inode.id, id);
        handle.inode.mappings.threads.lock().retain(|(other_id, _)| *other_id != id);
        if !handle.is_writable {
            self.free_handle(&handle);
            return Ok(());
        }
        let open_files = self.clone();
        let release = async move {
            let result = handle.file.flush().await;
            match handle.file.has_delayed_stores() {
                // The kernel limits its unanswered requests of this kind.
                true => {
                    open_files.get_runtime().spawn(open_files.clone().release_after_outage(handle))
                }
                false => open_files.free_handle(&handle),
            }
            result
        };
        Continuation::new(self.get_runtime(), release, drop).await
    }

    async fn release_after_outage(self, handle: Arc<OpenHandle>) {
        while handle.file.has_delayed_stores() {
            drop(handle.file.flush().await);
        }
        self.free_handle(&handle);
    }

    fn free_handle(&self, handle: &OpenHandle) {
        let (inode, page_cache) = (&handle.inode, &self.0.metadata.page_cache);
        if handle.file.has_lost_writes() {
            page_cache.discard_version(inode.id);
        }
        inode.writable_handle_count.fetch_sub(handle.is_writable.into(), Ordering::SeqCst);
        if handle.is_mappable.load(Ordering::SeqCst) {
            // Orders this with the next first open, which drops all pages.
            let _guard = inode.mappings.is_drop_pending.lock();
            if inode.mappings.handle_count.fetch_sub(1, Ordering::SeqCst) == 1 {
                self.0.page_bases.remove_file(inode.id);
            }
        }
        if let Some(inode) = self.0.open_inodes.remove_handle(inode.id) {
            self.release_data_lease(&inode);
        }
    }

    pub fn is_pinned(&self, inode: InodeId) -> bool {
        self.0.open_inodes.find(inode).is_some()
    }

    pub(crate) fn create_directory_pin(&self, id: InodeId) -> DirectoryPin {
        let inode = NewInode::new(FileKind::Directory, 0, 0, 0).into_inode(id, id, 0, Timestamp(0));
        let inodes = &self.0.open_inodes;
        DirectoryPin(inodes.clone(), inodes.add_handle(&inode, &self.0.metadata))
    }

    /// Releases the locks that were taken through `id`.
    fn release_locks(&self, inode: InodeId, id: FileHandle) {
        let Some(locks) = self.0.locks.find_inode(inode) else { return };
        locks.retain_locks(|held| held.handle != id);
    }
}
