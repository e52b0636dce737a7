//! A process's view of the cluster: the map, kept current by long polls.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use stripefold_platform::{Network, Runtime, Task};
use stripefold_protocol::controller::{
    ClusterMapUpdate, GetClusterMap, GetCompactClusterMap, ProcessDescription, ProcessIdentity,
};
use stripefold_protocol::{
    Address, ClusterConfig, ClusterMap, Error, Membership, NodeConfig, NodeId, NodeKind,
    PlacementGroup, RaftGroupId, Result, Settings,
};
use tokio::sync::{Notify, watch};

use crate::RpcClient;
use crate::latency_reports::LatencyReports;
use crate::leader::LeaderRoute;
use crate::outage::Outages;
use crate::quorum::QuorumCalls;
use crate::relay::Relays;
use crate::settings_history::SettingsHistory;

const MAP_POLL_TIMEOUT: Duration = Duration::from_secs(20);
/// While a newer map is required, another node is asked after this delay.
const MAP_HEDGE_DELAY: Duration = Duration::from_millis(250);
const MAX_MAP_POLL_COUNT: usize = 4;
/// The pause after an update, per node in the map. A rebuild changes the map many times per second,
/// and each change costs a message to every process.
const UPDATE_PAUSE_PER_NODE: Duration = Duration::from_millis(2);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Routes requests by the cluster map. The map is polled until the last clone is dropped.
#[derive(Clone)]
pub struct ClusterClient {
    pub(crate) state: Arc<ClusterState>,
    _map_task: Arc<Task>,
}

pub(crate) struct ClusterState {
    runtime: Runtime,
    rpc: RpcClient,
    config: ClusterConfig,
    settings: SettingsHistory,
    process_id: u64,
    map: watch::Sender<Arc<ClusterMap>>,
    /// Unlike `map`, it wakes its waiters in a deterministic order.
    map_change: Notify,
    /// In ascending order. It only grows, because a restored map can lack a revocation.
    revoked_certificates: watch::Sender<Vec<u64>>,
    required_map_version: watch::Sender<u64>,
    last_map_error: Mutex<Option<Error>>,
    /// The old and the new address of each node that `update_node_address` has corrected.
    address_moves: Mutex<FxHashMap<NodeId, (Address, Address)>>,
    pub routes: RwLock<FxHashMap<RaftGroupId, Arc<LeaderRoute>>>,
    pub relays: Mutex<Relays>,
    pub outages: Outages,
    pub quorum_calls: QuorumCalls,
    pub latency_reports: LatencyReports,
}

impl ClusterClient {
    pub fn new(runtime: Runtime, network: Arc<dyn Network>, config: ClusterConfig) -> Self {
        let state = Arc::new(ClusterState {
            rpc: RpcClient::new(runtime.clone(), network, config.cluster_id),
            settings: SettingsHistory::new(config.settings.clone()),
            process_id: runtime.generate_u64(),
            runtime,
            config,
            map: watch::Sender::default(),
            map_change: Notify::new(),
            revoked_certificates: watch::Sender::default(),
            required_map_version: watch::Sender::new(1),
            last_map_error: Mutex::default(),
            address_moves: Mutex::default(),
            routes: RwLock::default(),
            relays: Mutex::default(),
            outages: Outages::default(),
            quorum_calls: QuorumCalls::default(),
            latency_reports: LatencyReports::default(),
        });
        let _map_task = Arc::new(state.runtime.spawn_scoped(state.clone().poll_map()));
        Self { state, _map_task }
    }

    pub fn get_runtime(&self) -> &Runtime {
        &self.state.runtime
    }

    /// A random number.
    pub fn get_process_id(&self) -> u64 {
        self.state.process_id
    }

    pub fn get_rpc(&self) -> &RpcClient {
        &self.state.rpc
    }

    pub fn get_config(&self) -> &ClusterConfig {
        &self.state.config
    }

    /// The shared settings are those of the map, so they can change while the process runs.
    pub fn get_settings(&self) -> &Settings {
        self.state.settings.get_current()
    }

    /// No session of any client has a longer term.
    pub fn get_longest_lease_term(&self) -> Duration {
        let longest_term = self.state.map.borrow().policy.longest_lease_term;
        longest_term.max(self.get_settings().get_effective_lease_term())
    }

    pub fn describe_process(&self, node: &NodeConfig) -> ProcessDescription {
        ProcessDescription {
            id: self.state.process_id,
            hardware: node.hardware,
            versions: node.versions,
            certificate: self.state.rpc.get_network().get_certificate_status(),
        }
    }

    pub fn identify_process(&self, node: NodeId) -> ProcessIdentity {
        ProcessIdentity { node, process_id: self.state.process_id }
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.state.map.borrow().clone()
    }

    pub fn watch_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.state.map.subscribe()
    }

    /// Why the last request for the map failed, or `None` if it succeeded.
    pub fn get_last_map_error(&self) -> Option<Error> {
        self.state.last_map_error.lock().clone()
    }

    /// Has no timeout.
    pub async fn wait_for_map_version(&self, version: u64) -> Arc<ClusterMap> {
        self.require_map_version(version);
        self.wait_for_map(|map| map.version >= version).await
    }

    /// Does not search for a newer map, and has no timeout.
    pub async fn wait_for_map(&self, condition: impl Fn(&ClusterMap) -> bool) -> Arc<ClusterMap> {
        loop {
            let map_change = self.state.map_change.notified();
            let map = self.get_map();
            if condition(&map) {
                return map;
            }
            map_change.await;
        }
    }

    /// Asks several metadata nodes for the map until it has `version`.
    pub fn require_map_version(&self, version: u64) {
        self.state.required_map_version.send_if_modified(|required| {
            std::mem::replace(required, version.max(*required)) < version
        });
    }

    /// Ignored unless `map` is newer.
    pub fn install_map(&self, map: impl Into<Arc<ClusterMap>>) {
        self.state.install_map(map.into());
    }

    /// Corrects the map until the controller, which may be unreachable without that, has done so.
    /// Returns true if the map had another address.
    pub fn update_node_address(&self, id: NodeId, address: &Address) -> bool {
        self.state.map.send_if_modified(|map| {
            let Some(node) = map.nodes.get(&id).filter(|node| node.address != *address) else {
                return false;
            };
            self.state.address_moves.lock().insert(id, (node.address.clone(), address.clone()));
            set_address(map, id, address);
            true
        })
    }

    /// Ignored unless `group` is newer.
    pub fn update_placement_group(&self, group: PlacementGroup) {
        self.require_map_version(group.version);
        self.state.map.send_if_modified(|map| {
            let index = group.id.0 as usize;
            let known = map.placement_groups.get(index);
            let is_newer = known.is_some_and(|known| known.version < group.version);
            if is_newer {
                Arc::make_mut(map).placement_groups[index] = Arc::new(group);
            }
            is_newer
        });
    }
}

fn set_address(map: &mut Arc<ClusterMap>, id: NodeId, address: &Address) {
    if map.nodes.get(&id).is_some_and(|node| node.address != *address)
        && let Some(node) = Arc::make_mut(map).nodes.get_mut(&id)
    {
        Arc::make_mut(node).address = address.clone();
    }
}

impl ClusterClient {
    /// This process refuses them from now on, whatever its later maps say.
    pub fn add_revoked_certificates(&self, certificate_ids: &[u64]) {
        self.state.add_revoked_certificates(certificate_ids);
    }

    pub(crate) fn get_revoked_certificates(&self) -> &watch::Sender<Vec<u64>> {
        &self.state.revoked_certificates
    }
}

impl ClusterState {
    fn add_revoked_certificates(&self, certificate_ids: &[u64]) {
        self.revoked_certificates.send_if_modified(|known_ids| {
            if certificate_ids.iter().all(|id| known_ids.binary_search(id).is_ok()) {
                return false;
            }
            known_ids.extend(certificate_ids);
            known_ids.sort_unstable();
            known_ids.dedup();
            self.rpc.set_revoked_certificates(known_ids);
            true
        });
    }

    fn install_map(&self, mut map: Arc<ClusterMap>) {
        let previous_map = self.map.borrow().clone();
        self.map.send_if_modified(|current| {
            if map.version <= current.version {
                return false;
            }
            // An entry from `update_placement_group` can be ahead of both maps.
            for group in current.placement_groups.iterate_newer_groups(map.version) {
                let index = group.id.0 as usize;
                if index < map.placement_groups.len() {
                    Arc::make_mut(&mut map).placement_groups[index] = group.clone();
                }
            }
            self.address_moves.lock().retain(|id, (old_address, address)| {
                let recorded_address = map.nodes.get(id).map(|node| node.address.clone());
                // A map that is derived from the current one has the correction already.
                let is_pending = recorded_address.is_some_and(|recorded_address| {
                    recorded_address == *old_address || recorded_address == *address
                });
                if is_pending {
                    set_address(&mut map, *id, address);
                }
                is_pending
            });
            map.policy.settings.into_iter().for_each(|shared| self.settings.set_shared(shared));
            self.add_revoked_certificates(&map.revoked_certificates);
            self.rpc.get_dialer().set_obsolete_map(map.has_obsolete_version());
            *current = map;
            true
        });
        self.leave_slow_leaders(&previous_map);
        self.map_change.notify_waiters();
    }

    /// A node that has just been excluded or marked down would redirect slowly or never.
    fn leave_slow_leaders(&self, previous_map: &ClusterMap) {
        let is_usable = |map: &ClusterMap, id: &NodeId| {
            !map.policy.slow_nodes.contains(id) && map.nodes.get(id).is_some_and(|node| node.is_up)
        };
        let map = self.map.borrow().clone();
        for node in
            map.nodes.keys().filter(|id| is_usable(previous_map, id) && !is_usable(&map, id))
        {
            let routes = self.routes.read().clone();
            for (group, route) in routes.iter().filter(|(_, route)| route.has_leader(*node)) {
                let replica = map.get_replicas(*group).iter().find(|id| is_usable(&map, id));
                replica.inspect(|id| route.set_leader(**id));
            }
        }
    }

    fn choose_map_source(&self, cursor: usize) -> Option<Address> {
        let map = self.map.borrow();
        let nodes = map.nodes.values().filter(|node| {
            node.kind == NodeKind::Metadata && node.membership != Membership::Removed
        });
        let mut addresses: Vec<_> =
            nodes.map(|node| &node.address).chain(&self.config.metadata_addresses).collect();
        addresses.sort();
        addresses.dedup();
        Some(addresses[cursor.checked_rem(addresses.len())?].clone())
    }

    async fn request_update(
        &self,
        address: &Address,
        map: &ClusterMap,
    ) -> Result<Option<ClusterMapUpdate>> {
        let request =
            GetCompactClusterMap(GetClusterMap { known_version: map.version, should_wait: true });
        let update = self.rpc.call(address, &request, MAP_POLL_TIMEOUT).await?;
        update.map(|update| Arc::unwrap_or_clone(update).into_update()).transpose()
    }

    /// Returns `cursor` if that source delivered a newer map.
    async fn fetch_map(&self, cursor: usize) -> Option<usize> {
        let address = self.choose_map_source(cursor)?;
        let known_map = self.map.borrow().clone();
        let result = self.request_update(&address, &known_map).await;
        *self.last_map_error.lock() = result.as_ref().err().cloned();
        let update = result.ok()??;
        let mut map = ClusterMap::clone(&known_map);
        map.apply_update(update);
        let is_newer = map.version > known_map.version;
        self.install_map(Arc::new(map));
        is_newer.then_some(cursor)
    }

    /// Stays with a source that delivers maps and leaves any other, since it can be cut off.
    async fn poll_map(self: Arc<Self>) {
        let mut required_version = self.required_map_version.subscribe();
        let mut cursor = self.runtime.generate_index(1 << 20);
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut polls = FuturesUnordered::new();
        let mut should_pause = false;
        loop {
            if std::mem::take(&mut should_pause) {
                let map = self.map.borrow().clone();
                let pause = UPDATE_PAUSE_PER_NODE * map.nodes.len() as u32;
                let is_required = required_version.wait_for(|required| *required > map.version);
                drop(self.runtime.run_with_timeout(pause, is_required).await);
            }
            if polls.is_empty() {
                polls.push(self.fetch_map(cursor));
            }
            let hedge_timer = async {
                let version = self.map.borrow().version;
                drop(required_version.wait_for(|required| *required > version).await);
                self.runtime.sleep(MAP_HEDGE_DELAY).await;
            };
            tokio::select! {
                biased;
                Some(source) = polls.next() => match source {
                    Some(source) => {
                        polls.clear();
                        (cursor, retry_delay) = (source, MIN_RETRY_DELAY);
                        should_pause = true;
                    }
                    None if polls.is_empty() => {
                        cursor += 1;
                        self.runtime.sleep(self.runtime.add_jitter(retry_delay)).await;
                        retry_delay = (retry_delay * 5 / 4).min(MAX_RETRY_DELAY);
                    }
                    // Only a new poll advances `cursor`, so that no source is skipped.
                    None => {}
                },
                () = hedge_timer, if polls.len() < MAX_MAP_POLL_COUNT => {
                    cursor += 1;
                    polls.push(self.fetch_map(cursor));
                }
            }
        }
    }
}
