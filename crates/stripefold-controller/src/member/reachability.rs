//! Finds out whether other nodes can reach this one.
//!
//! Raft needs only a leader's outbound connections and small packets. Behind a firewall rule or a wrong
//! MTU a leader would keep its groups, serve no client and expire every session.
//!
//! A lost probe stalls its connection. So the probes have connections of their own, and so have the short
//! requests for them, which must get through.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use stripefold_protocol::{Address, NodeId, NodeKind};
use stripefold_rpc::{ClusterClient, Router};

use crate::messages::{CheckReachability, PROBE_TIMEOUT, PaddedProbe};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const PEER_COUNT: usize = 2;
/// Fewer rounds could fail from reset connections or a short stall.
const MAX_FAILED_ROUND_COUNT: u32 = 3;
/// Longer than a jumbo frame.
static PADDING: [u8; 9216] = [0; 9216];

#[derive(Default)]
pub struct Reachability {
    /// For each peer whose last probe of this node has failed, the number of such probes in a row.
    failure_counts: Mutex<BTreeMap<NodeId, u32>>,
}

pub fn add_reachability_routes(cluster: &ClusterClient, router: &mut Router) {
    router.route(|_, _: PaddedProbe| std::future::ready(Ok(())));
    let rpc = cluster.get_rpc().create_sibling();
    router.route(move |_, CheckReachability(address)| {
        let (rpc, probe) = (rpc.clone(), PaddedProbe(Bytes::from_static(&PADDING)));
        async move { Ok(rpc.call(&address, &probe, PROBE_TIMEOUT).await.is_ok()) }
    });
}

impl Reachability {
    pub fn is_unreachable_from(&self, peer: NodeId) -> bool {
        self.failure_counts.lock().get(&peer).is_some_and(|count| *count >= MAX_FAILED_ROUND_COUNT)
    }

    fn record_answer(&self, peer: NodeId, has_reached: Option<bool>, address: &Address) {
        let mut counts = self.failure_counts.lock();
        match has_reached {
            Some(true) => _ = counts.remove(&peer),
            Some(false) => {
                let count = counts.entry(peer).or_default();
                *count = count.saturating_add(1);
                if *count == MAX_FAILED_ROUND_COUNT {
                    tracing::warn!(%address, %peer, "another metadata node cannot reach this node's address");
                }
            }
            None => {}
        }
    }

    /// Only a peer's answer is evidence: a node without answers loses its groups to Raft anyway.
    pub async fn run_checks(
        &self,
        cluster: &ClusterClient,
        node_id: NodeId,
        address: &Address,
    ) -> Infallible {
        let (runtime, rpc) = (cluster.get_runtime(), &cluster.get_rpc().create_sibling());
        let request = CheckReachability(address.clone());
        let mut peer_index = 0;
        cluster.wait_for_map(|map| map.version > 0).await;
        loop {
            let (round_end, map) = (runtime.now() + CHECK_INTERVAL, cluster.get_map());
            let peers = (map.nodes.values())
                .filter(|node| node.kind == NodeKind::Metadata && node.is_up && node.id != node_id);
            let peers = Vec::from_iter(peers);
            peer_index = (peer_index + PEER_COUNT).checked_rem(peers.len()).unwrap_or(0);
            // After a failure all peers are asked, since those of this node's rack can still reach it.
            let peer_count =
                if self.failure_counts.lock().is_empty() { PEER_COUNT } else { peers.len() };
            let request = &request;
            let calls = (peers.iter().cycle().skip(peer_index).take(peer_count.min(peers.len())))
                .map(|peer| async move {
                    (peer.id, rpc.call(&peer.address, request, 2 * PROBE_TIMEOUT).await)
                });
            let answers = join_all(calls).await;
            // A probe can time out behind the requests of clients, which do reach this node (I12).
            let is_congested = !rpc.get_congestion().get_own_delay().is_zero();
            self.failure_counts
                .lock()
                .retain(|id, _| !is_congested && peers.iter().any(|peer| peer.id == *id));
            for (peer, answer) in answers.into_iter().filter(|_| !is_congested) {
                self.record_answer(peer, answer.ok(), address);
            }
            runtime.sleep_until(round_end).await;
        }
    }
}
