//! Asks storage nodes for their space, which needs no controller.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, future};
use stripefold_protocol::space::{GetStorageSpace, StorageSpace, sum_usable_bytes};
use stripefold_protocol::{ClusterMap, Errno, Error, Membership, Node, NodeKind, Result};
use stripefold_rpc::ClusterClient;

use crate::reclamation::compute_reclamation_deadline;

const CAPACITY_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn list_storage_nodes(map: &ClusterMap) -> impl Iterator<Item = &Arc<Node>> {
    let nodes = map.nodes.values();
    nodes.filter(|node| node.kind == NodeKind::Storage && node.membership == Membership::In)
}

/// Returns the holders of `group_count` consecutive writable groups, and their largest m.
pub(crate) fn list_sample_nodes(
    cluster: &ClusterClient,
    map: &ClusterMap,
    group_count: usize,
) -> (Vec<Arc<Node>>, usize) {
    let groups = &map.placement_groups;
    let (last, first) = groups.split_at(cluster.get_runtime().generate_index(groups.len()));
    let (mut nodes, mut parity_count) = (BTreeMap::new(), 0);
    for group in first.iter().chain(last).filter(|group| group.is_writable).take(group_count) {
        let holders = group.slots.iter().filter_map(|slot| map.nodes.get(&slot.holder));
        nodes.extend(holders.map(|node| (node.id, node.clone())));
        parity_count = parity_count.max(group.code.parity_count.into());
    }
    (nodes.into_values().collect(), parity_count)
}

/// Yields the replies as they arrive. A node with less than `required_bytes` reclaims space first.
pub(crate) fn query_nodes(
    cluster: &ClusterClient,
    nodes: Vec<Arc<Node>>,
    required_bytes: u64,
) -> impl Stream<Item = (Arc<Node>, StorageSpace)> {
    let timeout = cluster.get_settings().request_timeout / 2;
    let calls = nodes.into_iter().filter(|node| node.is_up).map(|node| async move {
        let request = GetStorageSpace { required_bytes };
        let space = cluster.get_rpc().call(&node.address, &request, timeout).await.ok()?;
        Some((node, space))
    });
    calls.collect::<FuturesUnordered<_>>().filter_map(future::ready)
}

/// No garbage makes room for such a length, so the nodes must not purge and compact for it.
async fn exceeds_capacity(cluster: &ClusterClient, length: u64) -> bool {
    let deadline = cluster.get_runtime().now() + CAPACITY_TIMEOUT;
    cluster.measure_capacity(deadline).await.is_ok_and(|capacity| length > capacity.capacity_bytes)
}

/// Asks the nodes of one group, then all nodes, and then has all nodes reclaim space.
pub(super) async fn check_allocation(cluster: &ClusterClient, length: u64) -> Result<()> {
    let (map, deadline) = (cluster.get_map(), compute_reclamation_deadline(cluster));
    let all_nodes = || list_storage_nodes(&map).cloned().collect();
    let first_rounds = [(list_sample_nodes(cluster, &map, 1).0, 0), (all_nodes(), 0)];
    let reclaiming_rounds = std::iter::repeat_with(|| (all_nodes(), u64::MAX));
    let mut is_capacity_checked = false;
    for (nodes, required_bytes) in first_rounds.into_iter().chain(reclaiming_rounds) {
        if required_bytes > 0
            && !std::mem::replace(&mut is_capacity_checked, true)
            && exceeds_capacity(cluster, length).await
        {
            break;
        }
        let mut replies = std::pin::pin!(query_nodes(cluster, nodes, required_bytes));
        let (mut sizes, mut is_reclaiming) = (Vec::new(), required_bytes == 0);
        while let Some((node, space)) = replies.next().await {
            sizes.push((node, space.available_bytes));
            is_reclaiming |= space.is_reclaiming;
            let stored_bytes = sum_usable_bytes(
                map.get_writable_code(),
                sizes.iter().map(|(node, size)| (&**node, *size)),
            );
            if map.convert_to_user_bytes(stored_bytes) >= length {
                return Ok(());
            }
        }
        if sizes.is_empty() && required_bytes > 0 {
            return Err(Error::Unavailable("no storage node reports its space".to_owned()));
        }
        if !is_reclaiming || cluster.get_runtime().now() >= deadline {
            break;
        }
    }
    Err(Errno::NoSpace.into())
}
