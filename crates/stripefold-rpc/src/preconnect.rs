//! Connects to a shard's preferred leader before that node takes over.
//!
//! Otherwise a restarted node gets the handshakes of all clients at the moment of the transfer, while
//! their requests wait (journal/tail-latency.md).

use std::collections::BTreeSet;
use std::time::Duration;

use stripefold_protocol::NodeId;

use crate::ClusterClient;

/// Half of the shortest time for which a preferred leader is up before a transfer.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl ClusterClient {
    /// Never returns. Sends nothing while each shard that this client uses has its preferred leader.
    pub async fn connect_to_preferred_leaders(self) {
        let runtime = self.get_runtime();
        // Clients that start together must not connect together.
        runtime.sleep(CHECK_INTERVAL * runtime.generate_index(1000) as u32 / 1000).await;
        loop {
            runtime.sleep(CHECK_INTERVAL).await;
            let map = self.get_map();
            let successor_ids: BTreeSet<NodeId> = (self.state.routes.read().iter())
                .filter(|(group, _)| group.to_shard().is_some())
                .filter_map(|(group, route)| {
                    map.get_replicas(*group).first().copied().filter(|id| !route.has_leader(*id))
                })
                .collect();
            let successors = successor_ids.iter().filter_map(|id| map.nodes.get(id));
            for node in successors.filter(|node| node.is_up) {
                self.get_rpc().ensure_connection(&node.address);
            }
        }
    }
}
