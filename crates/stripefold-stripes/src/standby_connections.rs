//! Keeps a mount connected to all storage nodes.
//!
//! The jobs of a farm read the same fragments at the same time. Their handshakes would queue at one
//! holder after another, while the other nodes are idle (journal/farm-runs.md).

use stripefold_platform::Instant;
use stripefold_protocol::NodeKind;
use stripefold_protocol::storage::ProbeStorage;
use stripefold_protocol::timing::Tunable;
use stripefold_rpc::ClusterClient;

/// Shorter than the time after which either end closes an idle connection.
const KEEPALIVE_INTERVAL: Tunable = Tunable::from_secs(200);
const CHECK_INTERVAL: Tunable = Tunable::from_secs(10);
/// Limits the handshakes of mounts that start together.
const PROBE_SPACING: Tunable = Tunable::from_millis(50);
const PROBE_TIMEOUT: Tunable = Tunable::from_secs(2);

/// Never returns. The result of a probe is no evidence for the failure detector.
pub async fn keep_storage_connections(cluster: ClusterClient) {
    let (runtime, rpc) = (cluster.get_runtime(), cluster.get_rpc());
    let order_key = runtime.generate_u64();
    loop {
        let mut nodes = Vec::from_iter(cluster.get_map().nodes.values().cloned());
        nodes.retain(|node| node.kind == NodeKind::Storage && node.is_up);
        nodes.sort_by_key(|node| node.id.0 ^ order_key);
        for node in nodes {
            let min_time = Instant(runtime.now().0.saturating_sub(KEEPALIVE_INTERVAL.get_value()));
            if !rpc.has_received_since(&node.address, min_time) {
                runtime.sleep(runtime.add_jitter(PROBE_SPACING.get_value())).await;
                drop(rpc.call(&node.address, &ProbeStorage, PROBE_TIMEOUT.get_value()).await);
            }
        }
        runtime.sleep(CHECK_INTERVAL.get_value()).await;
    }
}
