//! Checks that nodes answer at their addresses. Heartbeats prove only the other direction.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, select_ok};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use stripefold_protocol::controller::{ProbeNode, ProcessIdentity};
use stripefold_protocol::{Address, Node, NodeId, NodeKind, Result};

use super::Leader;
use crate::messages::{PROBE_TIMEOUT, ProbeAddress, ProbeMetadata};

/// After this time without an answer, other metadata nodes probe the address too.
const INDIRECT_PROBE_DELAY: Duration = Duration::from_millis(250);
/// One of them can be the leader itself.
const INDIRECT_PROBE_COUNT: usize = 3;
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(3);
const LATE_PROBE_INTERVAL: Duration = Duration::from_millis(400);

impl Leader {
    /// Returns the process at `address`, even if only the leader's own link to it is broken.
    pub(super) async fn identify_process(&self, address: &Address) -> Result<ProcessIdentity> {
        let (runtime, rpc) = (self.cluster.get_runtime(), self.cluster.get_rpc());
        let direct_probe = rpc.call(address, &ProbeNode, PROBE_TIMEOUT).boxed().shared();
        let early_result = runtime.run_with_timeout(INDIRECT_PROBE_DELAY, direct_probe.clone());
        if let Ok(Ok(identity)) = early_result.await {
            return Ok(identity);
        }
        let (state, request) = (self.get_state(), ProbeAddress(address.clone()));
        let helpers = (state.iterate_nodes(NodeKind::Metadata))
            .filter(|node| node.is_up && node.address != *address)
            .take(INDIRECT_PROBE_COUNT);
        let timeout = PROBE_TIMEOUT - INDIRECT_PROBE_DELAY;
        let probes = helpers.map(|node| rpc.call(&node.address, &request, timeout).boxed());
        match select_ok(probes.chain([direct_probe.clone().boxed()])).await {
            Ok((identity, _)) => Ok(identity),
            // The other errors can concern a helper's own address.
            Err(_) => direct_probe.await,
        }
    }

    async fn is_answering(&self, node: &Node) -> bool {
        self.identify_process(&node.address).await.is_ok_and(|identity| identity.node == node.id)
    }

    fn list_probe_targets(&self) -> Vec<Arc<Node>> {
        let (state, observations) = (self.get_state(), self.observations.lock());
        let nodes = state.map.nodes.values();
        nodes.filter(|node| observations.is_live_or_awaited(node)).cloned().collect()
    }

    pub(super) async fn verify_addresses(&self) -> Infallible {
        join(self.probe_live_nodes(), self.probe_late_nodes()).await.0
    }

    /// Finds the nodes that have become unreachable after their admission, as by a firewall rule.
    async fn probe_live_nodes(&self) -> Infallible {
        loop {
            self.cluster.get_runtime().sleep(VERIFICATION_INTERVAL).await;
            let verify_address = |node: Arc<Node>| async move {
                let is_answering = self.is_answering(&node).await;
                self.observations.lock().record_probe(node.id, is_answering);
            };
            join_all(self.list_probe_targets().into_iter().map(verify_address)).await;
        }
    }

    /// Probes the storage nodes whose heartbeats are late.
    async fn probe_late_nodes(&self) -> Infallible {
        let mut probes = FuturesUnordered::new();
        let mut timer = self.cluster.get_runtime().sleep(LATE_PROBE_INTERVAL);
        loop {
            tokio::select! {
                biased;
                Some(result) = probes.next() => if let Ok(identity) = result {
                    self.observations.lock().record_late_answer(identity);
                },
                () = &mut timer => {
                    let state = self.get_state();
                    for node in self.observations.lock().list_late_nodes(&state) {
                        probes.push(async move { self.identify_process(&node.address).await });
                    }
                    timer = self.cluster.get_runtime().sleep(LATE_PROBE_INTERVAL);
                }
            }
        }
    }

    /// Returns the nodes that fail a probe sent after this call. Concurrent calls share one round.
    pub(super) async fn probe_nodes(&self) -> BTreeSet<NodeId> {
        let runtime = self.cluster.get_runtime();
        let call_time = runtime.now();
        let mut last_probe = self.last_probe.lock().await;
        if last_probe.0 <= call_time {
            let start_time = runtime.now();
            let probe_node = |node: Arc<Node>| async move {
                let (is_answering, ()) =
                    join(self.is_answering(&node), self.refresh_led_groups(&node)).await;
                (!is_answering).then_some(node.id)
            };
            let failures = join_all(self.list_probe_targets().into_iter().map(probe_node)).await;
            *last_probe = (start_time, failures.into_iter().flatten().collect());
        }
        last_probe.1.clone()
    }

    async fn refresh_led_groups(&self, node: &Node) {
        let rpc = self.cluster.get_rpc();
        if node.kind == NodeKind::Metadata
            && let Ok((id, groups)) = rpc.call(&node.address, &ProbeMetadata, PROBE_TIMEOUT).await
            && id == node.id
        {
            self.observations.lock().record_led_groups(id, groups);
        }
    }
}
