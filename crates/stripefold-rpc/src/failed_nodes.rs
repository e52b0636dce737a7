//! The nodes that an established outage is due to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::controller::GetClusterMap;
use stripefold_protocol::storage::ProbeStorage;
use stripefold_protocol::{Error, Node, NodeId, NodeKind};

use crate::ClusterClient;

/// How long a node that was silent has to answer a probe.
const SILENT_PROBE_TIMEOUT: Duration = Duration::from_millis(100);
/// A node that no longer refuses connections is probably starting, and needs a handshake.
const RESTART_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// After this many request timeouts without a probe, a failure can be a new and short one.
const RETENTION_IN_REQUEST_TIMEOUTS: u32 = 3;

#[derive(Clone, Copy)]
struct Failure {
    is_refusing: bool,
    probe_time: Instant,
}

/// A request that needs these nodes may fail without a wait, once a new probe has confirmed that.
#[derive(Default)]
pub struct FailedNodes {
    failures: Mutex<BTreeMap<NodeId, Failure>>,
    /// Concurrent callers share a round of probes.
    probing: tokio::sync::Mutex<()>,
}

impl FailedNodes {
    /// Sends nothing.
    pub fn list_nodes(&self, cluster: &ClusterClient) -> BTreeSet<NodeId> {
        let retention = cluster.get_settings().request_timeout * RETENTION_IN_REQUEST_TIMEOUTS;
        let mut failures = self.failures.lock();
        failures.retain(|_, failure| cluster.get_runtime().now() - failure.probe_time < retention);
        failures.keys().copied().collect()
    }

    pub fn clear(&self) {
        self.failures.lock().clear();
    }

    /// Returns true if `node` was listed.
    pub fn remove_node(&self, node: NodeId) -> bool {
        self.failures.lock().remove(&node).is_some()
    }

    pub(crate) fn retain_nodes(&self, nodes: &BTreeSet<NodeId>) {
        self.failures.lock().retain(|id, _| nodes.contains(id));
    }

    /// Adds those of `nodes` that do not answer a probe from now on, and removes the others. Returns
    /// true if that removes a node.
    pub async fn probe_nodes(&self, cluster: &ClusterClient, nodes: &BTreeSet<NodeId>) -> bool {
        let (start, previous) = (cluster.get_runtime().now(), self.list_nodes(cluster));
        let _probing = self.probing.lock().await;
        let map = cluster.get_map();
        let probes = nodes.iter().map(async |id| {
            let failure = self.failures.lock().get(id).copied();
            let failure = match map.nodes.get(id) {
                Some(_) if failure.is_some_and(|failure| failure.probe_time > start) => failure,
                // Without the box, callers' futures exceed the compiler's recursion limit.
                Some(node) => probe_node(cluster, node, failure).boxed().await,
                None => None,
            };
            match failure {
                Some(failure) => self.failures.lock().insert(*id, failure),
                None => self.failures.lock().remove(id),
            };
            failure.is_none() && previous.contains(id)
        });
        join_all(probes.collect::<Vec<_>>()).await.contains(&true)
    }
}

async fn probe_node(
    cluster: &ClusterClient,
    node: &Arc<Node>,
    previous: Option<Failure>,
) -> Option<Failure> {
    let (runtime, rpc) = (cluster.get_runtime(), cluster.get_rpc());
    let was_refusing = previous.is_some_and(|failure| failure.is_refusing);
    let timeout = if was_refusing { RESTART_PROBE_TIMEOUT } else { SILENT_PROBE_TIMEOUT };
    // Until then a call gets the error of an earlier connection attempt.
    runtime.sleep(rpc.get_reconnect_delay(&node.address)).await;
    let probe_time = runtime.now();
    let probe = async {
        match node.kind {
            NodeKind::Storage => rpc.call(&node.address, &ProbeStorage, timeout).await.map(drop),
            NodeKind::Metadata => {
                let request = GetClusterMap { known_version: u64::MAX, should_wait: false };
                rpc.call(&node.address, &request, timeout).await.map(drop)
            }
        }
    };
    let result = tokio::select! {
        biased;
        () = rpc.wait_for_second_connection(&node.address) => Ok(()),
        result = probe => result,
    };
    match result {
        // A connection that stays silent also ends with this error.
        Err(Error::Unreachable(_)) => {
            Some(Failure { is_refusing: was_refusing || previous.is_none(), probe_time })
        }
        Err(Error::Timeout) => Some(Failure { is_refusing: false, probe_time }),
        _ => None,
    }
}
