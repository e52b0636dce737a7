//! Finds out whether other nodes can reach this one.
//!
//! Raft needs only a leader's outbound connections and small packets. Behind a firewall rule or a wrong
//! MTU a leader would keep its groups, serve no client and expire every session.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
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
    is_unreachable: AtomicBool,
}

pub fn add_reachability_routes(cluster: &ClusterClient, router: &mut Router) {
    router.route(|_, _: PaddedProbe| std::future::ready(Ok(())));
    let rpc = cluster.get_rpc().clone();
    router.route(move |_, CheckReachability(address)| {
        let (rpc, probe) = (rpc.clone(), PaddedProbe(Bytes::from_static(&PADDING)));
        async move { Ok(rpc.call(&address, &probe, PROBE_TIMEOUT).await.is_ok()) }
    });
}

impl Reachability {
    pub fn is_unreachable(&self) -> bool {
        self.is_unreachable.load(Ordering::Relaxed)
    }

    /// Only a peer's answer is evidence: a node without answers loses its groups to Raft anyway.
    pub async fn run_checks(
        &self,
        cluster: &ClusterClient,
        node_id: NodeId,
        address: &Address,
    ) -> Infallible {
        let (runtime, rpc) = (cluster.get_runtime(), cluster.get_rpc());
        let request = CheckReachability(address.clone());
        let (mut peer_index, mut failed_round_count) = (0, 0);
        cluster.wait_for_map(|map| map.version > 0).await;
        loop {
            let (round_end, map) = (runtime.now() + CHECK_INTERVAL, cluster.get_map());
            let peers = (map.nodes.values())
                .filter(|node| node.kind == NodeKind::Metadata && node.is_up && node.id != node_id);
            let peers = Vec::from_iter(peers);
            peer_index = (peer_index + PEER_COUNT).checked_rem(peers.len()).unwrap_or(0);
            let calls = (peers.iter().cycle().skip(peer_index).take(PEER_COUNT.min(peers.len())))
                .map(|peer| rpc.call(&peer.address, &request, 2 * PROBE_TIMEOUT));
            let answers = Vec::from_iter(join_all(calls).await.into_iter().flatten());
            // A probe can time out behind the requests of clients, which do reach this node (I12).
            if answers.contains(&true) || !rpc.get_congestion().get_own_delay().is_zero() {
                failed_round_count = 0;
            } else if !answers.is_empty() {
                failed_round_count += 1;
            }
            let is_unreachable = failed_round_count >= MAX_FAILED_ROUND_COUNT;
            if !self.is_unreachable.swap(is_unreachable, Ordering::Relaxed) && is_unreachable {
                tracing::warn!(%address, "other metadata nodes cannot reach this node's address");
            }
            runtime.sleep_until(round_end).await;
        }
    }
}
