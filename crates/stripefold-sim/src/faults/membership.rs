//! An operator's changes to a cluster under load.

use std::sync::atomic::Ordering::Relaxed;

use stripefold_protocol::controller::Administer;
use stripefold_protocol::{Membership, NodeKind};

use super::{FaultInjector, REPAIR_TIMEOUT};
use crate::SimulatedNode;

impl FaultInjector {
    pub(super) async fn change_membership(&self) {
        let (cluster, world) = (&self.cluster, &self.world);
        let storage_nodes = self.list_nodes(&[NodeKind::Storage]);
        let width = cluster.get_settings().erasure_code.map_or(6, |code| code.get_width());
        let shard_count = cluster.get_admin().get_map().shard_count;
        let metadata_nodes = self.list_nodes(&[NodeKind::Metadata]);
        // A drain that would shrink groups of five is refused.
        let can_drain_metadata_node =
            metadata_nodes.len() != 5 || cluster.get_settings().metadata_replica_count.is_some();
        match world.generate_in_range(0..7) {
            // The founders stay, because a new client knows only their addresses.
            6 if can_drain_metadata_node
                && metadata_nodes.len()
                    > cluster.get_admin().get_config().metadata_addresses.len() =>
            {
                self.drain_node(&metadata_nodes[metadata_nodes.len() - 1]).await
            }
            0 if shard_count < 6 => {
                let result = cluster.administer(Administer::SetShardCount(shard_count + 1)).await;
                tracing::info!(?result, "added a shard");
            }
            // A new node would witness the changed disks, and their removal as a rollback of all nodes.
            1 if metadata_nodes.len() < 6 && !self.are_metadata_disks_changed.load(Relaxed) => {
                cluster.add_node(NodeKind::Metadata);
            }
            2 | 3 if storage_nodes.len() < width + 3 => {
                cluster.add_node(NodeKind::Storage);
            }
            4 | 5 if storage_nodes.len() > width => {
                self.drain_node(world.choose_item(&storage_nodes)).await
            }
            _ => {}
        }
    }

    async fn drain_node(&self, node: &SimulatedNode) {
        let (cluster, name) = (&self.cluster, node.machine.get_name());
        let Some(id) = cluster.find_node_id(node) else { return };
        if !self.busy_machines.lock().insert(name.to_owned()) {
            return;
        }
        tracing::info!(machine = name, "draining");
        self.removed_machines.lock().insert(name.to_owned());
        let remove_node = || async {
            let status = cluster.get_status().await?;
            let entry = status.nodes.iter().find(|entry| entry.node.id == id);
            if entry.is_some_and(|entry| entry.node.membership != Membership::Removed) {
                cluster.administer(Administer::DrainNode(id)).await?;
                anyhow::ensure!(entry.is_some_and(|e| e.assignment_count == 0), "{name} has slots");
                cluster.administer(Administer::RemoveNode(id)).await?;
            }
            Ok(())
        };
        cluster.wait_until_ok("drain", REPAIR_TIMEOUT, remove_node).await;
        tracing::info!(machine = name, "removed");
        node.machine.cut_power();
    }
}
