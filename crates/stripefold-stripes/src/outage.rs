//! Fails reads and writes at once while storage nodes stay down that an earlier one failed for.

use std::collections::BTreeSet;
use std::sync::Arc;

use stripefold_protocol::{NodeId, NodeKind};
use stripefold_rpc::FailedNodes;

use crate::nodes::{Health, StorageNodes};

#[derive(Default)]
pub struct StorageOutage {
    reads: FailedNodes,
    writes: FailedNodes,
}

impl StorageOutage {
    /// The next failure of `node` starts a new outage, which gets the full timeout.
    pub fn record_response(&self, node: NodeId) {
        self.reads.remove_node(node);
        if self.writes.remove_node(node) {
            self.writes.clear();
        }
    }
}

impl StorageNodes {
    fn list_suspected_nodes(self: &Arc<Self>) -> BTreeSet<NodeId> {
        let (map, now) = (self.cluster.get_map(), self.runtime.now());
        let nodes = map.nodes.values().filter(|node| node.kind == NodeKind::Storage);
        nodes
            .filter(|node| self.check_health(node, now) >= Health::Silent)
            .map(|node| node.id)
            .collect()
    }

    /// A read has failed after all its retries.
    pub async fn record_read_failure(self: &Arc<Self>) {
        self.outage.reads.probe_nodes(&self.cluster, &self.list_suspected_nodes()).await;
    }

    /// A write has found too few nodes until its deadline.
    pub async fn record_write_failure(self: &Arc<Self>) {
        self.outage.writes.probe_nodes(&self.cluster, &self.list_suspected_nodes()).await;
    }

    /// `is_blocked_by` tells whether a read is impossible without the given nodes.
    pub async fn has_read_outage(&self, is_blocked_by: impl Fn(&BTreeSet<NodeId>) -> bool) -> bool {
        let (cluster, failed) = (&self.cluster, &self.outage.reads);
        let nodes = failed.list_nodes(cluster);
        if nodes.is_empty() || !is_blocked_by(&nodes) {
            return false;
        }
        Box::pin(failed.probe_nodes(cluster, &nodes)).await;
        is_blocked_by(&failed.list_nodes(cluster))
    }

    /// For a write that finds too few nodes.
    pub async fn has_write_outage(&self) -> bool {
        let (cluster, failed) = (&self.cluster, &self.outage.writes);
        if Box::pin(failed.probe_nodes(cluster, &failed.list_nodes(cluster))).await {
            failed.clear();
        }
        self.has_recorded_write_failure()
    }

    /// Sends nothing.
    pub fn has_recorded_write_failure(&self) -> bool {
        !self.outage.writes.list_nodes(&self.cluster).is_empty()
    }
}
