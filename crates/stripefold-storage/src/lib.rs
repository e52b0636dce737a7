//! Storage node: fragment store, rebuild, scrub and garbage sweep.
//!
//! docs/design/storage.md describes the protocols and the on-disk format.

mod backup_events;
mod decompressed_reads;
mod heartbeat;
mod hot_fragments;
mod identity;
mod maintenance;
mod node;
mod repair;
mod service;
mod store;
mod witness;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use stripefold_platform::{NodePlatform, Runtime, Task};
use stripefold_protocol::{ClusterConfig, Error, NodeConfig, NodeId, Result};
use stripefold_rpc::{ClusterClient, Server};

use crate::backup_events::BackupEventFile;
use crate::node::Node;
use crate::repair::DamageQueue;
use crate::store::{Store, TICK_INTERVAL};
use crate::witness::Witness;

const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);

/// A running storage node. Dropping it stops the node.
pub struct StorageNode {
    id: NodeId,
    cluster: ClusterClient,
    _supervisor: Task,
}

impl StorageNode {
    pub fn get_node_id(&self) -> NodeId {
        self.id
    }

    pub fn get_cluster(&self) -> &ClusterClient {
        &self.cluster
    }
}

/// Recovers the node's disk and starts serving. The node joins the cluster in the background.
pub async fn start_storage_node(
    platform: NodePlatform,
    cluster: ClusterConfig,
    node: NodeConfig,
) -> Result<StorageNode> {
    let runtime = platform.runtime.clone();
    let cluster = ClusterClient::new(runtime.clone(), platform.network.clone(), cluster);
    let launcher = Launcher { platform, cluster: cluster.clone(), config: node };
    let instance = launcher.start_instance(false).await?;
    let id = instance.node.id;
    let supervisor = runtime.spawn_scoped(async move {
        let error = launcher.supervise(instance).await;
        launcher.platform.runtime.exit_process(&error.to_string());
    });
    Ok(StorageNode { id, cluster, _supervisor: supervisor })
}

struct Launcher {
    platform: NodePlatform,
    cluster: ClusterClient,
    config: NodeConfig,
}

/// Everything that refers to one opening of the store.
struct Instance {
    node: Arc<Node>,
    witness: Arc<Witness>,
    backup_events: BackupEventFile,
    /// `None` while the disk hangs, so that clients and nodes treat this node like a dead one.
    server: Option<Server>,
    _tasks: Vec<Task>,
}

impl Launcher {
    async fn start_instance(&self, is_index_corrupt: bool) -> Result<Instance> {
        let runtime = self.platform.runtime.clone();
        let (platform, config) = (self.platform.clone(), self.cluster.get_config().clone());
        let cluster_id = config.cluster_id;
        let recovery = spawn_scoped_thread(&runtime, "storage-recovery", async move {
            let id = identity::load_identity(&platform, cluster_id).await?;
            let store = Store::open(&platform, &config.settings, is_index_corrupt).await?;
            let disk = &*platform.disk;
            let damage = DamageQueue::load(disk);
            store.corrupt_keys.iter().for_each(|key| damage.add_suspect(*key));
            let unverified_start = maintenance::find_unverified_start(disk, &store);
            Ok::<_, Error>((id, store, Witness::load(disk, id), damage, unverified_start))
        });
        let (id, store, witness, damage, unverified_start) = recovery.await?;
        self.cluster.add_revoked_certificates(witness.get_stored_revocations());
        let usage = store.index.lock_summary().total;
        stripefold_platform::register_damage_time();
        let damage_time = metrics::gauge!("stripefold_storage_damaged_start_timestamp_seconds");
        if store.has_damage {
            damage_time.set(runtime.read_wall_clock().0 as f64 / 1e9);
        }
        let is_rotating = store.scheduler.is_rotating;
        tracing::info!(node = %id, usage.fragment_count, usage.stored_bytes, is_rotating, "opened fragment store");

        let node =
            Arc::new(Node::new(id, self.config.clone(), self.cluster.clone(), store, damage));
        if unverified_start.is_some() {
            node.suspect_disk();
        }
        let (backup_events, serve_events) = BackupEventFile::open(self.platform.disk.clone());
        let server = Some(self.start_server(&node, &witness, &backup_events).await?);
        let disk_tasks = futures::future::join5(
            maintenance::cluster_slots(node.clone(), self.platform.clone()),
            maintenance::reclaim_space(node.clone()),
            repair::persist_damage(node.clone(), self.platform.clone()),
            maintenance::check_files(node.clone(), self.platform.clone()),
            maintenance::verify_suspect_disk(node.clone(), self.platform.clone(), unverified_start),
        );
        let tasks = vec![
            runtime.spawn_scoped(heartbeat::send_heartbeats(node.clone(), witness.clone())),
            spawn_scoped_thread(
                &runtime,
                "storage-witness",
                futures::future::join3(
                    serve_events,
                    witness.clone().persist_progress(self.platform.clone()),
                    Witness::persist_maps(node.clone(), self.platform.clone()),
                )
                .map(drop),
            ),
            runtime.spawn_scoped(hot_fragments::expire_entries(node.clone())),
            runtime.spawn_scoped(repair::rebuild_slots(node.clone())),
            runtime.spawn_scoped(repair::repair_fragments(node.clone())),
            runtime.spawn_scoped(maintenance::sweep_orphans(
                node.clone(),
                witness.clone(),
                self.platform.disk.clone(),
            )),
            runtime.spawn_scoped(maintenance::scrub_fragments(
                node.clone(),
                self.platform.disk.clone(),
            )),
            runtime.spawn_scoped(maintenance::release_slots(node.clone())),
            spawn_scoped_thread(&runtime, "storage-compact", disk_tasks.map(drop)),
        ];
        Ok(Instance { node, witness, backup_events, server, _tasks: tasks })
    }

    async fn start_server(
        &self,
        node: &Arc<Node>,
        witness: &Arc<Witness>,
        backup_events: &BackupEventFile,
    ) -> Result<Server> {
        let mut router = service::create_router(node);
        backup_events.add_route(&mut router);
        witness.add_routes(self.cluster.clone(), &mut router);
        let (network, address) = (&*self.platform.network, &self.config.listen_address);
        // Only a map says which certificates are revoked.
        Server::start_in_cluster(&self.cluster, network, address, router, 1).await
    }

    /// Serves requests while the disk completes work. Returns if the server cannot start again.
    async fn watch_disk(&self, instance: &mut Instance) -> Error {
        let Instance { node, witness, backup_events, server, .. } = instance;
        loop {
            node.runtime.sleep(TICK_INTERVAL).await;
            if node.store.watchdog.advance_tick() {
                node.store.request_probe();
            }
            if node.store.watchdog.is_disk_hung() {
                if server.take().is_some() {
                    tracing::error!(
                        "the disk hangs or fails; the node is down until it works again"
                    );
                }
            } else if server.is_none() {
                tracing::info!("the disk works again");
                match self.start_server(node, witness, backup_events).await {
                    Ok(new_server) => *server = Some(new_server),
                    Err(error) => return error,
                }
            }
        }
    }

    /// Replaces the instance when its index turns out to be corrupt. Returns a fatal error.
    async fn supervise(&self, mut instance: Instance) -> Error {
        let runtime = &self.platform.runtime;
        loop {
            let error = tokio::select! {
                biased;
                error = follow_maps_until_failure(instance.node.clone()) => error,
                error = self.watch_disk(&mut instance) => error,
            };
            let Error::Corrupt(reason) = &error else { return error };
            tracing::warn!(reason, "rebuilding the fragment index");
            let index = instance.node.store.index.clone();
            drop(instance);
            let deadline = runtime.now() + SHUTDOWN_TIMEOUT;
            while Arc::strong_count(&index) > 1 {
                if runtime.now() > deadline {
                    return error;
                }
                runtime.sleep(SHUTDOWN_POLL_INTERVAL).await;
            }
            runtime.run_blocking(move || drop(index)).await;
            instance = match self.start_instance(true).await {
                Ok(instance) => instance,
                Err(error) => return error,
            };
        }
    }
}

async fn follow_maps_until_failure(node: Arc<Node>) -> Error {
    let mut maps = node.cluster.watch_map();
    loop {
        let map = maps.borrow_and_update().clone();
        node.count_storage_nodes(&map);
        tokio::select! {
            biased;
            error = node.store.index.wait_for_failure() => return error,
            Ok(()) = maps.changed() => {}
        }
    }
}

/// Runs `task` on a thread of its own until it ends or the returned handle is dropped.
fn spawn_scoped_thread<T: Send + 'static>(
    runtime: &Runtime,
    name: &str,
    task: impl Future<Output = T> + Send + 'static,
) -> Task<T> {
    let (task, handle) = task.remote_handle();
    runtime.spawn_thread(name, task);
    handle
}
