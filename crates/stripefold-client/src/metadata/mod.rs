//! Reads of the metadata shards through the cache. It also creates and connects the components below it.

mod access_times;
mod ancestors;
mod attached_trees;
mod committed_inodes;
mod directory_attributes;
mod kernel_pins;
mod leases;
mod reads;
mod walk_window;
mod walks;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{CacheId, ClientId, ShardId};
use stripefold_rpc::ClusterClient;
use stripefold_stripes::ImageReader;

use self::access_times::AccessTimes;
pub(crate) use self::access_times::SavedAccesses;
use self::kernel_pins::KernelPins;
pub(crate) use self::reads::PartitionPage;
use self::walks::Walks;
pub(crate) use self::walks::list_subdirectories;
use crate::cache::{CacheRequest, CacheRequestHandler, MetadataCache, ShardCache};
use crate::context::ClientContext;
use crate::mutations::Mutations;
use crate::operation_log::OperationLog;
use crate::page_cache::PageCacheVersions;
use crate::sessions::Sessions;
use crate::shard_table::ShardTable;

const MAINTENANCE_INTERVAL: Tunable = Tunable::from_secs(1);

/// Every call retries for a bounded time. Each public component uses only those before it.
pub(crate) struct Metadata {
    pub context: Arc<ClientContext>,
    pub page_cache: Arc<PageCacheVersions>,
    pub cache: Arc<MetadataCache>,
    pub sessions: Arc<Sessions>,
    pub log: Arc<OperationLog>,
    pub mutations: Arc<Mutations>,
    pub access_times: Arc<AccessTimes>,
    pub kernel_pins: KernelPins,
    /// Held while restored sessions have pins whose files are not open yet.
    pub restoration: Mutex<()>,
    /// Weak, because the data path that reads the images refers to this object.
    image_reader: OnceLock<Weak<ImageReader>>,
    walks: Walks,
    /// Lets concurrent calls share the requests for a tree lease.
    tree_request_locks: ShardTable<tokio::sync::Mutex<()>>,
    /// Since when each shard with an overdue read of an ancestor has not answered, until a background
    /// read ends.
    unresponsive_shards: Mutex<BTreeMap<ShardId, Instant>>,
}

impl Metadata {
    /// The background tasks run until [`ClientContext::stop`].
    pub fn start(cluster: ClusterClient) -> Arc<Self> {
        cluster.enable_outage_detection();
        let id = cluster.get_runtime().generate_u64();
        let context = ClientContext::new(cluster);
        let metadata = Arc::new_cyclic(|handler: &Weak<Self>| {
            let page_cache = Arc::<PageCacheVersions>::default();
            let cache = MetadataCache::new(context.clone(), CacheId(id), handler.clone());
            let sessions =
                Sessions::new(context.clone(), cache.clone(), ClientId(id), handler.clone());
            let log = OperationLog::new(context.clone(), cache.clone(), sessions.clone());
            Self {
                mutations: Mutations::new(
                    context.clone(),
                    cache.clone(),
                    sessions.clone(),
                    log.clone(),
                    page_cache.clone(),
                ),
                access_times: AccessTimes::new(context.clone(), sessions.clone()),
                kernel_pins: KernelPins::new(context.clone()),
                context: context.clone(),
                page_cache,
                cache,
                sessions,
                log,
                restoration: Mutex::default(),
                image_reader: OnceLock::new(),
                walks: Walks::default(),
                tree_request_locks: ShardTable::default(),
                unresponsive_shards: Mutex::default(),
            }
        });
        context.spawn_background(metadata.clone().run_maintenance());
        context.spawn_background(metadata.sessions.clone().maintain_checkpoints());
        context.spawn_background(context.cluster.clone().report_latencies());
        context.spawn_background(context.cluster.clone().connect_to_preferred_leaders());
        context.spawn_background(context.clock.cluster_clock.clone().maintain_time());
        metadata
    }

    pub fn get_cluster(&self) -> &ClusterClient {
        &self.context.cluster
    }

    pub fn get_runtime(&self) -> &Runtime {
        self.context.get_runtime()
    }

    /// Only the first call has an effect.
    pub fn set_image_reader(&self, reader: &Arc<ImageReader>) {
        self.image_reader.get_or_init(|| Arc::downgrade(reader));
    }

    async fn run_maintenance(self: Arc<Self>) {
        let is_fenced = metrics::gauge!("stripefold_client_fenced");
        let cache_bytes = metrics::gauge!("stripefold_client_metadata_cache_bytes");
        loop {
            let previous_time = self.get_runtime().now();
            self.get_runtime().sleep(MAINTENANCE_INTERVAL.get_value()).await;
            self.cache.remove_expired_refusals(previous_time);
            for shard in self.cache.iterate_shards() {
                self.cache.access_shard(shard, ShardCache::sweep);
                self.sessions.close_idle_session(shard);
            }
            self.mutations.advance_watermarks(previous_time);
            self.cache.enforce_cache_size();
            is_fenced.set(u8::from(self.sessions.find_fence().is_some()));
            cache_bytes.set(self.cache.get_cache_bytes() as f64);
        }
    }
}

impl CacheRequestHandler for Metadata {
    fn handle_first_lease(&self, shard: ShardId) {
        self.sessions.start_polling(shard);
    }

    fn handle_cache_request(self: Arc<Self>, shard: ShardId, request: CacheRequest) {
        self.context.clone().spawn_background(async move {
            match request {
                CacheRequest::SendLeaseBatches => self.send_lease_batches(shard).await,
                CacheRequest::FetchListing(partition) => self.fetch_listing(partition).await,
                CacheRequest::RefreshDirectory(id) => drop(self.fetch_directory(id, false).await),
                CacheRequest::MaintainWriteLeases => self.log.maintain_write_leases(shard).await,
                CacheRequest::SendLog(request, preconditions) => {
                    self.log.send_batch(*request, preconditions).await
                }
                CacheRequest::SendLogAt(time) => {
                    self.get_runtime().sleep_until(time).await;
                    self.cache.access_shard(shard, ShardCache::end_log_timer)
                }
                CacheRequest::RenewTerm => self.sessions.reschedule_renewal(shard),
                CacheRequest::ReserveInodeNumbers => self.log.reserve_inode_numbers(shard).await,
            }
        });
    }
}
