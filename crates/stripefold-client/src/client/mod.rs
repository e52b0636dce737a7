//! The public API.

mod attributes;
mod changed_bytes;
mod directories;
mod files;
mod handover;
mod locks;
mod names;
mod paths;
mod quotas;
mod rename;
mod scope;
mod sorted_listings;
mod squashed_root;
mod sticky_directories;
mod trees;
mod whole_files;
mod xattrs;

use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::{Disk, Network, Runtime};
use stripefold_protocol::clients::{FenceReason, MAX_IDENTITY_TEXT_LENGTH};
use stripefold_protocol::metadata::SessionHandle;
use stripefold_protocol::{ClientId, ClusterConfig, InodeId, Result, ShardId};
use stripefold_rpc::ClusterClient;
use stripefold_stripes::{ImageReader, keep_storage_connections};

use self::directories::OpenDirectory;
pub use self::handover::SavedClient;
use self::sorted_listings::SortedListings;
pub use self::squashed_root::RootAccess;
pub use self::sticky_directories::Remover;
pub(crate) use self::trees::wait_for_shard_deletion;
pub use self::trees::{
    ImportRecord, MAX_IMPORT_PATH_LENGTH, TemporaryTreeHandle, TreeImport, Trees, UsageReport,
    wait_for_removals,
};
use crate::data::Files;
use crate::handle_table::HandleTable;
use crate::inode_numbers::InodeNumbers;
use crate::locks::Locks;
use crate::metadata::Metadata;
use crate::open_files::OpenFiles;
use crate::quota::Quotas;
use crate::sessions::MAX_EARLY_RANK;
use crate::statistics::StatisticsCache;
use crate::watches::Watches;
use crate::{FileSystemStatistics, KernelCache};

/// A file system client. The caller checks permissions. Every future can be dropped at any time; a
/// mutation that has started then continues in the background.
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    metadata: Arc<Metadata>,
    quotas: Arc<Quotas>,
    files: Files,
    locks: Arc<Locks>,
    open_files: OpenFiles,
    directory_handles: HandleTable<OpenDirectory>,
    sorted_listings: SortedListings,
    inode_numbers: Arc<InodeNumbers>,
    watches: Watches,
    statistics: StatisticsCache,
}

impl Drop for ClientState {
    fn drop(&mut self) {
        self.metadata.context.stop();
    }
}

impl Client {
    /// Fails if the root directory's shard does not answer within `request_timeout`.
    pub async fn connect(
        runtime: Runtime,
        network: Arc<dyn Network>,
        config: ClusterConfig,
    ) -> Result<Self> {
        let metadata = Metadata::start(ClusterClient::new(runtime, network, config));
        metadata.context.spawn_background(metadata.access_times.clone().exchange_access_times());
        let quotas = Quotas::new(metadata.clone());
        let files = Files::new(metadata.clone(), quotas.clone());
        let locks = Locks::new(metadata.clone(), files.clone());
        let client = Self(Arc::new(ClientState {
            open_files: OpenFiles::start(metadata.clone(), files.clone(), locks.clone()),
            directory_handles: HandleTable::default(),
            sorted_listings: SortedListings::new(
                metadata.get_cluster().get_settings().metadata_cache_size.as_u64(),
            ),
            inode_numbers: InodeNumbers::new(metadata.clone(), files.clone()),
            watches: Watches::new(metadata.clone()),
            statistics: StatisticsCache::new(metadata.context.clone()),
            metadata,
            quotas,
            files,
            locks,
        }));
        client.0.metadata.context.clock.cluster_clock.synchronize_time().await?;
        Ok(client)
    }

    /// Caches file data on `disk` from now on, up to `disk_cache_size`.
    pub async fn open_disk_cache(&self, disk: Arc<dyn Disk>) -> Result<()> {
        self.0.files.open_disk_cache(disk, self.get_cluster().get_config().cluster_id).await
    }

    /// Lets delayed stores exceed the write buffer. Only the first call has an effect.
    pub fn set_spill_storage(&self, storage: crate::SpillStorage) {
        self.0.files.set_spill_storage(storage);
    }

    pub fn get_id(&self) -> ClientId {
        self.0.metadata.sessions.lock_identity().id
    }

    /// Why all calls fail until the mount restarts.
    pub fn find_fence(&self) -> Option<FenceReason> {
        self.0.metadata.sessions.find_fence()
    }

    /// How often a write lease has ended before the shard had confirmed the changes under it.
    pub fn count_replays(&self) -> u64 {
        self.0.metadata.log.count_replays()
    }

    /// Describes this process to operators. Call it before the first operation.
    pub fn set_identity(&self, host: &[u8], process_id: u32, mountpoint: &[u8]) {
        let [host, mountpoint] = [host, mountpoint].map(|bytes| {
            let text = crate::escape_text(bytes);
            text[..text.floor_char_boundary(MAX_IDENTITY_TEXT_LENGTH)].to_owned()
        });
        let identity = &mut *self.0.metadata.sessions.lock_identity();
        (identity.host, identity.process_id, identity.mountpoint) = (host, process_id, mountpoint);
    }

    /// Opens sessions in all shards, and connections to all storage nodes, in the background. It suits a
    /// process that stays connected, and must follow [`Self::set_identity`] and the restoration of a previous process's state.
    pub fn keep_sessions_open(&self) {
        let Metadata { context, sessions, .. } = &*self.0.metadata;
        context.spawn_background(sessions.clone().keep_sessions_open());
        let (sessions, shard) = (sessions.clone(), InodeId::ROOT.get_shard());
        let is_early =
            move || sessions.find_shard_rank(shard).is_some_and(|rank| rank <= MAX_EARLY_RANK);
        context.spawn_background(keep_storage_connections(self.get_cluster().clone(), is_early));
    }

    pub fn find_session(&self, shard: ShardId) -> Option<SessionHandle> {
        Some(self.0.metadata.sessions.find_shard_session(shard)?.get_handle())
    }

    pub fn get_open_files(&self) -> &OpenFiles {
        &self.0.open_files
    }

    pub fn get_watches(&self) -> &Watches {
        &self.0.watches
    }

    pub fn get_image_reader(&self) -> &ImageReader {
        self.0.files.get_image_reader()
    }

    /// About a second old at most, or older while the controller is unavailable.
    pub async fn get_statistics(&self) -> Result<FileSystemStatistics> {
        self.0.statistics.get_statistics().await
    }

    pub fn get_cluster(&self) -> &ClusterClient {
        self.0.metadata.get_cluster()
    }

    pub fn get_runtime(&self) -> &Runtime {
        self.0.metadata.get_runtime()
    }

    /// Until this is called, every [`crate::Validity`] has a timeout of zero. Only the first call
    /// has an effect.
    pub fn set_kernel_cache(&self, kernel: Arc<dyn KernelCache>) {
        self.0.metadata.cache.set_kernel_cache(kernel);
    }

    /// Returns once the kernel has no lease whose shard may have stopped waiting for it. A background
    /// task does that in time, unless the process was stopped.
    pub fn revoke_lapsed_leases(&self) {
        self.0.metadata.cache.revoke_lapsed_leases();
    }

    /// Ends all leases, in the kernel too, and uses none before a renewal that is sent `duration` from
    /// now. Call it before and after the event that `cause` names.
    pub fn suspend_leases(&self, duration: Duration, cause: crate::SuspensionCause) {
        self.0.metadata.cache.suspend_leases(duration, cause);
    }

    /// The estimated memory of the cache that `metadata_cache_size` limits.
    pub fn get_cache_bytes(&self) -> usize {
        self.0.metadata.cache.get_cache_bytes()
    }

    /// Commits all changes so far. Reports once that earlier ones were lost.
    pub async fn sync_all(&self) -> Result<()> {
        let result = self.save_all().await;
        self.take_loss().map_or(result, Err)
    }

    /// Commits all files and closes the sessions. Also fails if stores to a closed mapping were ever lost.
    pub async fn shut_down(&self) -> Result<()> {
        // The loss of earlier changes has been logged.
        self.0.files.take_failure();
        let result = if self.find_fence().is_some() { Ok(()) } else { self.sync_all().await };
        self.flush_accesses().await;
        let has_lost_reads = |shard| self.0.metadata.access_times.has_unreported_access(shard);
        self.0.metadata.sessions.close_sessions(&has_lost_reads).await;
        self.0.files.flush_disk_cache().await;
        self.0.files.get_shutdown_error().map_or(result, Err)
    }
}
