//! What the leaders of one node share.

use std::sync::Arc;

use stripefold_controller::BusyShards;
use stripefold_rpc::ClusterClient;
use stripefold_stripes::{ImageReader, PackStore};

use super::leases::RecentFileLeases;
use super::packs::{RepackBudget, StagingBudget};
use super::reads::ReadPermits;
use crate::clock::NodeClock;
use crate::guard::Guard;
use crate::space::DiskSpaces;

pub struct NodeResources {
    pub guard: Arc<Guard>,
    pub clock: Arc<NodeClock>,
    pub disks: Arc<DiskSpaces>,
    pub(super) read_permits: ReadPermits,
    pub recent_file_leases: RecentFileLeases,
    pub pack_store: Arc<PackStore>,
    pub(super) image_reader: Arc<ImageReader>,
    pub(super) staging_budget: Arc<StagingBudget>,
    pub(super) repack_budget: RepackBudget,
    pub(super) busy_shards: Arc<BusyShards>,
}

impl NodeResources {
    pub fn new(
        cluster: &ClusterClient,
        guard: Guard,
        clock: Arc<NodeClock>,
        disks: DiskSpaces,
        busy_shards: Arc<BusyShards>,
    ) -> Self {
        let pack_store = Arc::new(PackStore::new(cluster.clone()));
        Self {
            guard: Arc::new(guard),
            clock,
            disks: Arc::new(disks),
            read_permits: ReadPermits::default(),
            recent_file_leases: RecentFileLeases::default(),
            image_reader: Arc::new(ImageReader::new(cluster.clone(), pack_store.clone())),
            pack_store,
            staging_budget: Arc::default(),
            repack_budget: RepackBudget::default(),
            busy_shards,
        }
    }
}
