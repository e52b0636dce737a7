//! Remembers how far the metadata tier has committed, so that it cannot return to older state (I8).
//!
//! Each change overwrites one of two files without a sync, which outlasts the process. That file is
//! synced when the other takes over, so a power loss always leaves one of them.
//!
//! It also keeps the cluster map, without which a restored metadata tier cannot find moved fragments.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3};
use parking_lot::Mutex;
use stripefold_disk::{
    overwrite_record_file, read_record_file, remove_file_after_error, write_record_file,
};
use stripefold_platform::{Backoff, Disk, NodePlatform, Worker};
use stripefold_protocol::history::{
    AnnounceRevocations, AnnounceStorage, ExchangeProgress, GetWitnessedMap, Progress, get_timeline,
};
use stripefold_protocol::{Address, ClusterMap, Feature, Membership, NodeId, NodeKind, Result};
use stripefold_rpc::{ClusterClient, Router};
use tokio::sync::Notify;

const FILE_NAMES: [&str; 2] = ["metadata-progress-0", "metadata-progress-1"];
const MAP_FILE_NAME: &str = "witnessed-map";
const SYNC_INTERVAL: Duration = Duration::from_secs(2);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Witness {
    node_id: NodeId,
    progress: Mutex<Progress>,
    changed: Notify,
    /// The map on the disk when the process started.
    stored_map: Arc<ClusterMap>,
    /// The file that can be overwritten first without losing anything.
    first_file_index: usize,
}

impl Witness {
    /// Blocks on the disk. An unreadable file counts as empty: the metadata nodes fill it again.
    pub fn load(disk: &dyn Disk, node_id: NodeId) -> Arc<Self> {
        let read_file = |name| read_record_file(disk, name).ok().flatten().unwrap_or_default();
        let [mut progress, second]: [Progress; 2] = FILE_NAMES.map(read_file);
        let first_file_index = usize::from(!progress.merge(&second));
        let (progress, changed) = (Mutex::new(progress), Notify::new());
        let stored_map = read_record_file(disk, MAP_FILE_NAME).ok().flatten().unwrap_or_default();
        Arc::new(Self { node_id, progress, changed, stored_map, first_file_index })
    }

    fn build_message(&self) -> ExchangeProgress {
        ExchangeProgress { sender: self.node_id, progress: self.progress.lock().clone() }
    }

    pub fn get_stored_revocations(&self) -> &[u64] {
        &self.stored_map.revoked_certificates
    }

    pub fn list_founding_ids(&self) -> BTreeSet<u64> {
        self.progress.lock().0.keys().map(|(founding_id, _)| *founding_id).collect()
    }

    /// Grows whenever a Raft group accepts a rollback.
    pub fn sum_timelines(&self) -> u64 {
        self.progress.lock().0.values().map(|entry| get_timeline(entry.index)).sum()
    }

    pub fn add_routes(self: &Arc<Self>, cluster: ClusterClient, router: &mut Router) {
        let witness = self.clone();
        router.route(move |_, _: GetWitnessedMap| {
            let map = std::cmp::max_by_key(witness.stored_map.clone(), cluster.get_map(), |map| {
                map.version
            });
            std::future::ready(Ok((ClusterMap::clone(&map), witness.build_message().progress)))
        });
        let witness = self.clone();
        router.route(move |_, request: ExchangeProgress| {
            let response = witness.build_message();
            if witness.progress.lock().merge(&request.progress) {
                witness.changed.notify_one();
            }
            std::future::ready(Ok(response))
        });
    }

    /// For metadata nodes and a restore that cannot ask, because their map has an old address of this node.
    pub async fn report_progress(&self, cluster: &ClusterClient, own_address: &Address) {
        let (map, request) = (cluster.get_map(), self.build_message());
        let nodes = map.nodes.values().filter(|node| node.kind == NodeKind::Metadata && node.is_up);
        let addresses: BTreeSet<_> = nodes
            .map(|node| &node.address)
            .chain(&cluster.get_config().metadata_addresses)
            .collect();
        let rpc = cluster.get_rpc();
        let reports = addresses.iter().map(|address| rpc.call(address, &request, REPORT_TIMEOUT));
        let announcement = AnnounceStorage { node: self.node_id, address: own_address.clone() };
        let announcements =
            addresses.iter().map(|address| rpc.call(address, &announcement, REPORT_TIMEOUT));
        let revocations = AnnounceRevocations(self.stored_map.revoked_certificates.clone());
        let has_revocations =
            !revocations.0.is_empty() && self.stored_map.supports(Feature::Verifications);
        let receivers = addresses.iter().filter(|_| has_revocations);
        let revocations = receivers.map(|address| rpc.call(address, &revocations, REPORT_TIMEOUT));
        join3(join_all(revocations), join_all(reports), join_all(announcements)).await;
    }

    /// Blocks on the disk.
    pub async fn persist_progress(self: Arc<Self>, platform: NodePlatform) {
        let mut file_index = self.first_file_index;
        let mut worker = Worker::new(&platform.runtime, "write the progress of the metadata tier")
            .with_backoff(Backoff::new(SYNC_INTERVAL, SYNC_INTERVAL));
        loop {
            self.changed.notified().await;
            let name = FILE_NAMES[file_index];
            let update_file = async || {
                let result = self.update_file(&platform, name).await;
                remove_file_after_error(&*platform.disk, name, result)
            };
            while worker.finish_attempt(update_file().await).await.is_none() {}
            file_index ^= 1;
        }
    }

    /// Blocks on the disk. Only a controller that has accepted the node can replace the stored map.
    pub async fn persist_maps(node: Arc<crate::node::Node>, platform: NodePlatform) {
        node.wait_until_joined().await;
        let mut stored_map = Arc::<ClusterMap>::default();
        let mut worker = Worker::new(&platform.runtime, "write the cluster map");
        loop {
            let map =
                node.cluster.wait_for_map(|map| !map.is_equivalent_on_disk(&stored_map)).await;
            let result = write_record_file(&*platform.disk, MAP_FILE_NAME, &map).await;
            if worker.record_result(result).is_some() {
                stored_map = map.clone();
            }
            // After a removal the operator discards the disk that the stored map can still need.
            // A restore must not miss a revocation either.
            let removal = node.cluster.wait_for_map(|next| {
                has_removal(&map, next) || next.revoked_certificates != map.revoked_certificates
            });
            drop(platform.runtime.run_with_timeout(SYNC_INTERVAL, removal).await);
        }
    }

    async fn update_file(&self, platform: &NodePlatform, name: &str) -> Result<()> {
        let NodePlatform { runtime, disk, .. } = platform;
        let (file, sync_time) = (disk.open_file(name)?, runtime.now() + SYNC_INTERVAL);
        let is_new = file.get_length()? == 0;
        loop {
            overwrite_record_file(&*file, &self.build_message().progress)?;
            if runtime.now() >= sync_time
                || runtime.run_until(sync_time, self.changed.notified()).await.is_err()
            {
                break;
            }
        }
        file.sync().await?;
        if is_new {
            disk.sync_directory().await?;
        }
        Ok(())
    }
}

fn has_removal(previous: &ClusterMap, next: &ClusterMap) -> bool {
    let is_member = |map: &ClusterMap, id| {
        map.nodes.get(id).is_some_and(|node| node.membership != Membership::Removed)
    };
    previous.nodes.keys().any(|id| is_member(previous, id) && !is_member(next, id))
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", progress: Progress);
