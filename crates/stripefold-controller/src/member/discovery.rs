//! Lets metadata nodes with stale maps find each other.
//!
//! After a power loss the cached maps can lack a node that is already a voter, or even the
//! controller's next leader. That node knows the older ones, so every node announces itself. The
//! announcements also spread new addresses while the controller has no quorum to record them.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use stripefold_protocol::controller::{GetClusterMap, ProbeNode, ProcessIdentity};
use stripefold_protocol::{Address, ClusterMap, Error, Membership, NodeId, NodeKind, Result};
use stripefold_raft::RaftHost;
use stripefold_rpc::ClusterClient;

use super::map_cache::install_update;
use crate::messages::{AnnounceNode, PROBE_TIMEOUT};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// While the controller reaches both nodes, it spreads maps and addresses, so only one in this many
/// announcements is sent.
const CONNECTED_ROUND_COUNT: u32 = 16;
const MAP_FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_ANNOUNCED_PEER_COUNT: usize = 64;

pub struct Discovery {
    cluster: ClusterClient,
    host: RaftHost,
    /// Nodes that announced themselves and that the map does not list yet.
    announced_peers: Mutex<BTreeMap<NodeId, Address>>,
}

fn list_peers(map: &ClusterMap) -> BTreeMap<NodeId, Address> {
    (map.nodes.values())
        .filter(|node| node.kind == NodeKind::Metadata && node.membership != Membership::Removed)
        .map(|node| (node.id, node.address.clone()))
        .collect()
}

impl Discovery {
    pub fn new(cluster: ClusterClient, host: RaftHost) -> Self {
        Self { cluster, host, announced_peers: Mutex::default() }
    }

    /// Gives Raft the addresses of the current map and of the announcements.
    pub fn update_peers(&self) {
        let mut announced_peers = self.announced_peers.lock();
        let map = self.cluster.get_map();
        announced_peers.retain(|id, _| !map.nodes.contains_key(id));
        self.host.set_peers(list_peers(&map).into_iter().chain(announced_peers.clone()).collect());
    }

    /// Fails if another process answers at `address`, or runs as `node` at the address in the map.
    /// Raft must not start before this, because two processes would vote under one id.
    pub async fn check_uniqueness(&self, node: NodeId, address: &Address) -> Result<()> {
        let identity = self.cluster.identify_process(node);
        let (other, original) =
            join(self.probe_address(address), self.find_original(identity, address)).await;
        let conflict = other.and_then(|other| identity.describe_conflict(other, address));
        original.or(conflict).map_or(Ok(()), |reason| Err(Error::Invalid(reason)))
    }

    async fn probe_address(&self, address: &Address) -> Option<ProcessIdentity> {
        self.cluster.get_rpc().call(address, &ProbeNode, PROBE_TIMEOUT).await.ok()
    }

    /// Describes the process of which `identity`, at `address`, is a copy.
    async fn find_original(&self, identity: ProcessIdentity, address: &Address) -> Option<String> {
        let map = self.cluster.get_map();
        let node = map.nodes.get(&identity.node).filter(|node| node.address != *address)?;
        let other =
            self.probe_address(&node.address).await.filter(|other| other.node == node.id)?;
        identity.describe_conflict(other, &node.address)
    }

    pub async fn send_announcements(
        &self,
        node: NodeId,
        address: &Address,
        is_connected: &AtomicBool,
    ) -> Result<Infallible> {
        let (runtime, rpc) = (self.cluster.get_runtime(), self.cluster.get_rpc());
        let sender = self.cluster.identify_process(node);
        let mut round = 0;
        loop {
            let (map, start_time) = (self.cluster.get_map(), runtime.now());
            let (founding_id, map_version) = (map.replica_plan.founding_id, map.version);
            let request =
                AnnounceNode { sender, address: address.clone(), founding_id, map_version };
            let peers = list_peers(&map);
            let configured_addresses = &self.cluster.get_config().metadata_addresses;
            let mut addresses = BTreeSet::from_iter(peers.values().chain(configured_addresses));
            if round > 0
                && is_connected.load(Ordering::Relaxed)
                && peers.get(&node) == Some(address)
            {
                for (_, peer_address) in peers.iter().filter(|(id, _)| map.nodes[id].is_up) {
                    addresses.remove(peer_address);
                }
            }
            round = (round + 1) % CONNECTED_ROUND_COUNT;
            let addresses = addresses.into_iter().filter(|peer_address| *peer_address != address);
            let calls = addresses.map(|peer| rpc.call(peer, &request, ANNOUNCEMENT_INTERVAL));
            join(self.update_address(sender, address), join_all(calls)).await;
            runtime.sleep_until(start_time + ANNOUNCEMENT_INTERVAL).await;
        }
    }

    /// Accepts a new address only if `sender` answers there and is not a copy of a running node.
    async fn update_address(&self, sender: ProcessIdentity, address: &Address) {
        let node = sender.node;
        if self.cluster.get_map().nodes.get(&node).is_none_or(|known| known.address == *address) {
            return;
        }
        let answers = join(self.probe_address(address), self.find_original(sender, address)).await;
        if answers == (Some(sender), None) && self.cluster.update_node_address(node, address) {
            tracing::info!(%node, ?address, "a metadata node has a new address");
            self.update_peers();
        }
    }

    /// A node that `is_connected` to the controller gets new nodes and maps from there.
    pub async fn handle_announcement(
        &self,
        announcement: AnnounceNode,
        is_connected: bool,
    ) -> Result<()> {
        let AnnounceNode { sender, address, founding_id, map_version } = announcement;
        let (node, map) = (sender.node, self.cluster.get_map());
        if founding_id != map.replica_plan.founding_id {
            return Ok(());
        }
        self.update_address(sender, &address).await;
        if is_connected {
            return Ok(());
        }
        if !map.nodes.contains_key(&node)
            && self.announced_peers.lock().len() < MAX_ANNOUNCED_PEER_COUNT
        {
            self.announced_peers.lock().insert(node, address.clone());
            self.update_peers();
        }
        if map_version > map.version {
            let request = GetClusterMap { known_version: map.version, should_wait: false };
            let update = self.cluster.get_rpc().call(&address, &request, MAP_FETCH_TIMEOUT).await?;
            update.into_iter().for_each(|update| install_update(&self.cluster, update));
        }
        Ok(())
    }
}
