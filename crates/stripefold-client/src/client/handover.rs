//! Passes a client to the next process of its mount. See docs/design/mount-restart.md.

use std::sync::atomic::Ordering::SeqCst;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::{Error, InodeId, Result};
use stripefold_rpc::{CapabilityTable, SavedCapabilities};

use super::Client;
use super::directories::OpenDirectory;
use crate::inode_numbers::NumberTable;
use crate::locks::SavedLocks;
use crate::metadata::SavedAccesses;
use crate::open_files::{SavedHandle, SavedPageBases};
use crate::sessions::SavedMetadata;

#[derive(Serialize, Deserialize)]
pub struct SavedClient {
    locks: Vec<SavedLocks>,
    files: Vec<SavedHandle>,
    page_bases: SavedPageBases,
    #[serde(default)]
    inode_numbers: NumberTable,
    directories: Vec<(u64, InodeId)>,
    /// The handles of those with a pin.
    pinned_directories: Vec<u64>,
    kernel_pins: Vec<InodeId>,
    last_file_handle: u64,
    last_directory_handle: u64,
    last_failure: Option<Error>,
    #[serde(default)]
    unreported_losses: Vec<InodeId>,
    #[serde(default)]
    accesses: SavedAccesses,
    metadata: SavedMetadata,
    capabilities: Option<SavedCapabilities>,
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

    /// Delays all mutations, new sessions and returns of leases until the result is dropped.
    pub async fn pause_mutations(&self) -> Result<impl Send + use<>> {
        self.0.metadata.sessions.pause_mutations().await
    }

    /// The result can be restored only if no call is running, all changes are committed, and lock
    /// returns and mutations stay paused until this process ends.
    pub fn save_state(&self, should_end_fence: bool) -> SavedClient {
        let (files, directories) = (&self.0.open_files, &self.0.directory_handles);
        let mappable_files = FxHashSet::from_iter(files.list_mappable_files());
        // A lock waiter can still add a fence, a session and a capability, so these follow the locks.
        SavedClient {
            locks: self.0.locks.save_state(),
            files: files.save_handles(),
            page_bases: files.save_page_bases(&mappable_files),
            directories: directories
                .list_entries()
                .iter()
                .map(|(id, open)| (*id, open.id))
                .collect(),
            pinned_directories: (directories.list_entries().iter())
                .filter_map(|(id, open)| open.pin.get().and(Some(*id)))
                .collect(),
            inode_numbers: self.0.inode_numbers.save_state(),
            kernel_pins: self.0.metadata.kernel_pins.list_inodes(),
            last_file_handle: files.get_last_handle(),
            last_directory_handle: directories.get_last_id(),
            last_failure: self.0.files.get_failure(),
            unreported_losses: self.0.files.list_unreported_losses(),
            accesses: self.0.metadata.access_times.save_state(),
            metadata: self.0.metadata.sessions.save_state(
                &self.0.metadata.page_cache,
                &mappable_files,
                should_end_fence,
            ),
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
        self.0.metadata.access_times.restore_state(saved.accesses);
        self.0.files.set_failure(saved.last_failure);
        self.0.files.restore_unreported_losses(saved.unreported_losses);
        self.0.files.restore_unreported_losses(self.0.metadata.page_cache.take_unreported_losses());
        self.0.directory_handles.restore_last_id(saved.last_directory_handle);
        saved.kernel_pins.into_iter().for_each(|id| self.0.metadata.kernel_pins.add_kernel_pin(id));
        for (id, directory) in saved.directories {
            self.0.metadata.kernel_pins.pin_open_directory(id, directory);
            let open = OpenDirectory::new(directory);
            if saved.pinned_directories.contains(&id) {
                let inode =
                    &open.pin.get_or_init(|| self.0.open_files.create_directory_pin(directory)).1;
                inode.pin.is_required.store(true, SeqCst);
            }
            self.0.directory_handles.restore_entry(id, open);
        }
        self.0.open_files.restore_state(saved.last_file_handle, saved.files, saved.page_bases);
        self.0.inode_numbers.restore_state(saved.inode_numbers);
        self.0.locks.restore_state(saved.locks);
        self.0.metadata.sessions.request_pin_update();
    }

    /// Call it after [`Self::restore_state`] to keep the fence of the previous process.
    pub fn restore_fence(&self) {
        self.0.metadata.sessions.fence_client(FenceReason::LostChanges);
    }
}
