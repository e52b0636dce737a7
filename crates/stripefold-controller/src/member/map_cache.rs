//! The cached cluster map: following the controller, serving watchers, and the copy on disk.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_disk::{read_upgraded_record_file, write_record_file};
use stripefold_platform::{Disk, NodePlatform, Worker};
use stripefold_protocol::compact_map::CompactMapUpdate;
use stripefold_protocol::controller::{ClusterMapUpdate, GetClusterMap, GetCompactClusterMap};
use stripefold_protocol::{ClusterMap, RaftGroupId, Result, version_1};
use stripefold_rpc::{ClusterClient, Router};

use super::founding::FOUNDING_VERSION;
use super::identity::run_disk_job;
use crate::messages::{FollowClusterMap, MAP_POLL_DURATION};

const MAP_FILE: &str = "cluster-map";
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub async fn read_map(platform: &NodePlatform) -> Result<Option<ClusterMap>> {
    run_disk_job(platform, |disk| async move {
        read_upgraded_record_file::<version_1::ClusterMap, _>(&*disk, MAP_FILE)
    })
    .await
}

pub async fn write_map(platform: &NodePlatform, map: Arc<ClusterMap>) -> Result<()> {
    let write =
        |disk: Arc<dyn Disk>| async move { write_record_file(&*disk, MAP_FILE, &map).await };
    run_disk_job(platform, write).await
}

/// Unlike `wait_for_map_version`, this does not make the client search for the next version.
pub async fn wait_for_map_change(cluster: &ClusterClient, known_version: u64) -> Arc<ClusterMap> {
    cluster.wait_for_map(|map| map.version > known_version).await
}

/// Returns `None` if no version after `known_version` arrives within the poll duration.
pub async fn wait_for_newer_map(
    cluster: &ClusterClient,
    known_version: u64,
) -> Option<Arc<ClusterMap>> {
    let map = wait_for_map_change(cluster, known_version);
    cluster.get_runtime().run_with_timeout(MAP_POLL_DURATION, map).await.ok()
}

/// `check_map` explains why the node has no map.
pub fn add_map_route(
    cluster: &ClusterClient,
    router: &mut Router,
    check_map: impl Fn() -> Result<()> + Send + Sync + 'static,
) {
    // Watchers wake together and mostly know the same version, so they share one computed update.
    let last_update = Arc::new(Mutex::new(None::<((u64, u64), Arc<CompactMapUpdate>)>));
    let cluster = cluster.clone();
    let get_update = Arc::new(move |GetClusterMap { known_version, should_wait }| {
        let (cluster, last_update) = (cluster.clone(), last_update.clone());
        let check_result = check_map();
        async move {
            check_result?;
            // The founding map can still be superseded, so it is not served.
            let withheld_version = known_version.max(FOUNDING_VERSION);
            if should_wait {
                wait_for_newer_map(&cluster, withheld_version).await;
            }
            let map = cluster.get_map();
            if map.version <= withheld_version {
                return Ok(None);
            }
            let mut last_update = last_update.lock();
            let versions = (known_version, map.version);
            last_update.take_if(|(last_versions, _)| *last_versions != versions);
            let create_update = || {
                (
                    versions,
                    Arc::new(CompactMapUpdate::from_update(map.create_update(known_version))),
                )
            };
            Result::Ok(Some(last_update.get_or_insert_with(create_update).1.clone()))
        }
    });
    let get_compact_update = get_update.clone();
    router.route(move |_, GetCompactClusterMap(request)| get_compact_update(request));
    router.route(move |_, request: GetClusterMap| {
        let update = get_update(request);
        async move { update.await?.map(|update| Arc::unwrap_or_clone(update).into_update()).transpose() }
    });
}

pub async fn follow_controller(cluster: &ClusterClient) -> Infallible {
    let runtime = cluster.get_runtime();
    let mut worker = Worker::new(runtime, "follow the cluster map");
    loop {
        let request = FollowClusterMap { known_version: cluster.get_map().version };
        let deadline = runtime.now() + 2 * MAP_POLL_DURATION;
        let result = cluster.call_leader(RaftGroupId::CONTROLLER, &request, deadline).await;
        if let Some(update) = worker.record_result(result).flatten() {
            install_update(cluster, update);
        }
        if cluster.get_map().version == request.known_version {
            runtime.sleep(RETRY_DELAY).await;
        }
    }
}

pub fn install_update(cluster: &ClusterClient, update: ClusterMapUpdate) {
    let mut map = ClusterMap::clone(&cluster.get_map());
    map.apply_update(update);
    cluster.install_map(map);
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", cached_map: ClusterMap);
