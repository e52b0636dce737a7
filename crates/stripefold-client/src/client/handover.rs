//! Passes a client to the next process of its mount. See docs/design/mount-restart.md.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::{Error, InodeId, Result};
use stripefold_rpc::{CapabilityTable, SavedCapabilities};

use super::directories::OpenDirectory;
use super::files::OpenHandle;
use super::inode_numbers::InodeNumbers;
use super::page_bases::SavedPageBases;
use super::{Client, Permissions};
use crate::FileHandle;
use crate::data::SavedFile;
use crate::locks::SavedLocks;
use crate::sessions::SavedMetadata;

#[derive(Serialize, Deserialize)]
pub struct SavedClient {
    locks: Vec<SavedLocks>,
    files: Vec<SavedHandle>,
    page_bases: SavedPageBases,
    #[serde(default)]
    inode_numbers: InodeNumbers,
    directories: Vec<(u64, InodeId)>,
    /// The handles of those with a pin.
    pinned_directories: Vec<u64>,
    kernel_pins: Vec<InodeId>,
    last_file_handle: u64,
    last_directory_handle: u64,
    last_failure: Option<Error>,
    metadata: SavedMetadata,
    capabilities: Option<SavedCapabilities>,
}

#[derive(Serialize, Deserialize)]
struct SavedHandle {
    id: u64,
    file: SavedFile,
    is_writable: bool,
    is_mappable: bool,
    /// See [`Client::record_direct_handle`].
    is_direct: bool,
    unconfirmed_version: Option<u64>,
    /// Only release 0.4.0 sets it.
    padding_start: u64,
    has_readers: bool,
    #[serde(default)]
    doubtful_ranges: Vec<Range<u64>>,
    /// Unused. Release 0.4.0 refuses a state without it.
    permissions: Permissions,
}

impl Client {
    /// Unlike [`Self::sync_all`], leaves earlier losses to the calls that must report them.
    pub async fn commit_changes(&self) -> Result<()> {
        // A fenced client has reported that it can commit nothing.
        let is_fenced = self.find_fence().is_some();
        let result = self.save_all().await;
        if is_fenced { Ok(()) } else { result }
    }

    pub async fn flush_accesses(&self) {
        self.0.metadata.access_times.flush_accesses().await;
    }

    pub async fn flush_disk_cache(&self) {
        self.0.files.flush_disk_cache().await;
    }

    /// Waits for the running returns of lock grants, and delays others until the result is dropped.
    pub async fn pause_lock_returns(&self) -> impl Send + use<> {
        // The next process would not know them.
        if self.0.metadata.sessions.find_lock_session(|_| true).is_some() {
            self.0.metadata.sessions.wait_for_abandoned_changes(..).await;
        }
        self.0.locks.return_gate.clone().write_owned().await
    }

    /// Delays all mutations and new sessions until the result is dropped.
    pub async fn pause_mutations(&self) -> Result<impl Send + use<>> {
        self.0.metadata.sessions.pause_mutations().await
    }

    /// The result can be restored only if no call is running, all changes are committed, and lock
    /// returns and mutations stay paused until this process ends.
    pub fn save_state(&self, should_end_fence: bool) -> SavedClient {
        let save_handle = |(id, handle): (u64, Arc<OpenHandle>)| SavedHandle {
            id,
            file: handle.file.save_state(),
            is_writable: handle.is_writable,
            is_mappable: handle.is_mappable.load(SeqCst),
            is_direct: handle.inode.mappings.direct_handles.lock().contains(&FileHandle(id)),
            padding_start: 0,
            doubtful_ranges: handle.inode.mappings.doubtful_ranges.lock().clone(),
            has_readers: handle.inode.readers.has_readers(),
            unconfirmed_version: *handle.unconfirmed_version.lock(),
            permissions: Permissions::default(),
        };
        let (files, directories) = (&self.0.file_handles, &self.0.directory_handles);
        let mappable_inodes = FxHashSet::from_iter(self.list_mappable_files());
        // A lock waiter can still add a fence, a session and a capability, so these follow the locks.
        SavedClient {
            locks: self.0.locks.save_state(),
            files: files.list_entries().into_iter().map(save_handle).collect(),
            page_bases: self.0.page_bases.save_state(|id| mappable_inodes.contains(&id)),
            directories: directories
                .list_entries()
                .iter()
                .map(|(id, open)| (*id, open.id))
                .collect(),
            pinned_directories: (directories.list_entries().iter())
                .filter_map(|(id, open)| open.pin.get().and(Some(*id)))
                .collect(),
            inode_numbers: self.0.inode_numbers.lock().clone(),
            kernel_pins: self.0.metadata.kernel_pins.list_inodes(),
            last_file_handle: files.last_id.load(SeqCst),
            last_directory_handle: directories.last_id.load(SeqCst),
            last_failure: self.0.files.get_failure(),
            metadata: self
                .0
                .metadata
                .sessions
                .save_state(&self.0.metadata.page_cache, should_end_fence),
            capabilities: self
                .get_cluster()
                .get_rpc()
                .get_capabilities()
                .map(CapabilityTable::save_state),
        }
    }

    /// Call it before any other use of a new client.
    pub fn restore_state(&self, saved: SavedClient) {
        let table = self.get_cluster().get_rpc().get_capabilities();
        if let Some((table, capabilities)) = table.zip(saved.capabilities) {
            table.restore_state(capabilities);
        }
        let _restoration = self.0.metadata.restoration.lock();
        self.0.metadata.sessions.restore_state(saved.metadata, &self.0.metadata.page_cache);
        self.0.files.set_failure(saved.last_failure);
        self.0.file_handles.last_id.store(saved.last_file_handle, SeqCst);
        self.0.directory_handles.last_id.store(saved.last_directory_handle, SeqCst);
        saved.kernel_pins.into_iter().for_each(|id| self.0.metadata.kernel_pins.add_kernel_pin(id));
        for (id, directory) in saved.directories {
            self.0.metadata.kernel_pins.pin_open_directory(id, directory);
            let open = OpenDirectory::new(directory);
            if saved.pinned_directories.contains(&id) {
                let inode = &open.pin.get_or_init(|| self.create_directory_pin(directory)).1;
                inode.pin.is_required.store(true, SeqCst);
            }
            self.0.directory_handles.values.lock(id).insert(id, open.into());
        }
        saved.files.into_iter().for_each(|handle| self.restore_handle(handle));
        self.0.page_bases.restore_state(saved.page_bases);
        *self.0.inode_numbers.lock() = saved.inode_numbers;
        self.0.locks.restore_state(saved.locks);
        self.0.metadata.sessions.request_pin_update();
    }

    /// Call it after [`Self::restore_state`] to keep the fence of the previous process.
    pub fn restore_fence(&self) {
        self.0.metadata.sessions.fence_client(FenceReason::LostChanges);
    }

    fn restore_handle(&self, saved: SavedHandle) {
        let file = self.0.files.restore_file(saved.file, saved.is_mappable);
        if saved.is_mappable {
            file.allow_mapping();
        }
        let attributes = file.get_overlaid_inode().0;
        let inode = self.0.open_inodes.add_handle(&attributes, &self.0.metadata);
        inode.readers.restored_size.store(saved.padding_start, SeqCst);
        inode.pin.is_required.store(true, SeqCst);
        inode.writable_handle_count.fetch_add(saved.is_writable.into(), SeqCst);
        inode.mappings.handle_count.fetch_add(saved.is_mappable.into(), SeqCst);
        inode
            .mappings
            .direct_handles
            .lock()
            .extend(saved.is_direct.then_some(FileHandle(saved.id)));
        // The saved inode can include commits of other clients that the kernel's pages lack.
        let page_version = self.0.metadata.page_cache.find_confirmed_version(inode.id);
        inode.mappings.min_page_version.fetch_min(page_version.unwrap_or(0), SeqCst);
        *inode.mappings.doubtful_ranges.lock() = saved.doubtful_ranges;
        if saved.has_readers {
            inode.readers.record_reader();
        }
        let handle = OpenHandle {
            file,
            inode,
            is_writable: saved.is_writable,
            is_mappable: saved.is_mappable.into(),
            unconfirmed_version: saved.unconfirmed_version.into(),
        };
        self.0.file_handles.values.lock(saved.id).insert(saved.id, handle.into());
    }
}
