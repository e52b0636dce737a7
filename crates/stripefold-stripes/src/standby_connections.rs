//! Keeps a mount connected to all storage nodes.
//!
//! The jobs of a farm read the same fragments at the same time. Their handshakes would queue at one
//! holder after another, while the other nodes are idle (journal/farm-runs.md).

use futures::future::join;
use stripefold_platform::Instant;
use stripefold_protocol::storage::ProbeStorage;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Node, NodeKind, Stripe};
use stripefold_rpc::ClusterClient;

use crate::cache_group::list_group_members;

/// Shorter than the time after which either end closes an idle connection.
const KEEPALIVE_INTERVAL: Tunable = Tunable::from_secs(200);
const CHECK_INTERVAL: Tunable = Tunable::from_secs(10);
/// Limits the handshakes of mounts that start together.
const PROBE_SPACING: Tunable = Tunable::from_millis(50);
/// The spacing outside the cache group. A farm's 800,000 handshakes would otherwise take half of the
/// storage nodes' CPU time from its first jobs.
const SLOW_PROBE_SPACING: Tunable = Tunable::from_secs(1);
/// A writer keeps its placement group for shorter stripes.
const MAX_SHORT_STRIPE_LENGTH: u32 = 512 << 10;
const PROBE_TIMEOUT: Tunable = Tunable::from_secs(2);

/// Never returns. `is_early` tells whether this is one of the first few clients, which need not wait.
/// The result of a probe is no evidence for the failure detector.
pub async fn keep_storage_connections(cluster: ClusterClient, is_early: impl Fn() -> bool) {
    let order_key = cluster.get_runtime().generate_u64();
    let get_other_spacing = || if is_early() { PROBE_SPACING } else { SLOW_PROBE_SPACING };
    join(
        probe_nodes(&cluster, order_key, true, || PROBE_SPACING),
        probe_nodes(&cluster, order_key, false, get_other_spacing),
    )
    .await;
}

/// The urgent nodes are those with a connection, and the cache group, or all if there is none.
async fn probe_nodes(
    cluster: &ClusterClient,
    order_key: u64,
    is_urgent: bool,
    get_spacing: impl Fn() -> Tunable,
) {
    let (runtime, rpc) = (cluster.get_runtime(), cluster.get_rpc());
    loop {
        let members = list_group_members(cluster);
        let mut nodes = Vec::from_iter(cluster.get_map().nodes.values().cloned());
        nodes.retain(|node| {
            let is_member = members.is_empty() || members.iter().any(|other| other.id == node.id);
            node.kind == NodeKind::Storage
                && node.is_up
                && is_urgent == (is_member || rpc.has_connection(&node.address))
        });
        nodes.sort_by_key(|node| node.id.0 ^ order_key);
        for node in nodes {
            let min_time = Instant(runtime.now().0.saturating_sub(KEEPALIVE_INTERVAL.get_value()));
            if !rpc.has_received_since(&node.address, min_time) {
                runtime.sleep(runtime.add_jitter(get_spacing().get_value())).await;
                drop(rpc.call(&node.address, &ProbeStorage, PROBE_TIMEOUT.get_value()).await);
            }
        }
        runtime.sleep(CHECK_INTERVAL.get_value()).await;
    }
}

/// Call it before a request for `stripe` to `holder`. If that needs a handshake, the next short stripes
/// would need those with the rest of the placement group one after another, so they start now.
pub fn connect_to_placement_group(cluster: &ClusterClient, stripe: &Stripe, holder: &Node) {
    let (rpc, map) = (cluster.get_rpc(), cluster.get_map());
    if stripe.length >= MAX_SHORT_STRIPE_LENGTH
        || rpc.has_connection(&holder.address)
        || !holder.is_up
        || list_group_members(cluster).is_empty()
    {
        return;
    }
    let slots = map.get_placement_group(stripe.group).into_iter().flat_map(|group| &group.slots);
    for node in slots.filter_map(|slot| map.nodes.get(&slot.holder)) {
        if node.is_up && !rpc.has_connection(&node.address) {
            let (rpc, node) = (rpc.clone(), node.clone());
            cluster.get_runtime().poll_then_spawn(async move {
                drop(rpc.call(&node.address, &ProbeStorage, PROBE_TIMEOUT.get_value()).await);
            });
        }
    }
}
