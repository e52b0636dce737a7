//! Faults of the disks of several metadata nodes at once. The cluster may refuse to serve during
//! them, but gives no wrong answer and recovers without an operator's command.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use stripefold_protocol::metadata::OpenSession;
use stripefold_protocol::{NodeKind, ShardId};
use stripefold_sim_platform::{DiskSnapshot, SimulatedDisk};

use super::machines::CRASH_KINDS;
use super::{FaultInjector, FaultKind, SECOND};
use crate::SimulatedNode;

fn create_snapshots(nodes: &[SimulatedNode]) -> Vec<DiskSnapshot> {
    nodes.iter().map(|node| node.machine.get_disk().create_snapshot()).collect()
}

impl FaultInjector {
    /// The caller holds all permits.
    pub(super) async fn inject_metadata_disk_faults(&self, kind: FaultKind) {
        // The snapshots would otherwise span a change of the set of nodes or of their identities.
        self.wait_until_repaired().await;
        let mut nodes = self.list_nodes(&[NodeKind::Metadata]);
        let rotation = self.world.generate_in_range(0..nodes.len());
        nodes.rotate_left(rotation);
        let fault = async {
            match kind {
                FaultKind::RolledBackQuorum => self.roll_back_quorum(&nodes).await,
                FaultKind::MetadataRestore => self.start_on_old_disks(&nodes).await,
                _ => self.start_on_damaged_disks(&nodes).await,
            }
        };
        let machines: Vec<_> = nodes.iter().map(|node| &node.machine).collect();
        self.run_exclusively_on_all(kind, &machines, fault).await;
        self.wait_until_repaired().await;
    }

    /// Lets the load run, and makes sure that each shard has commits that a rollback would lose.
    async fn wait_for_commits(&self) {
        let shards = (0..self.cluster.get_admin().get_map().shard_count).map(ShardId);
        let commit = async |shard| {
            self.cluster
                .call_leader(shard, &OpenSession { shard, client: Default::default() })
                .await
        };
        for result in join_all(shards.map(commit)).await {
            result.expect("[availability] a shard commits nothing before a rollback");
        }
        self.world.sleep(SECOND / 2).await;
        self.sleep_up_to(SECOND * 3).await;
    }

    fn crash_nodes(&self, nodes: &[SimulatedNode]) {
        for node in nodes {
            node.machine.crash_with(*self.world.choose_item(&CRASH_KINDS));
        }
    }

    fn restore_disks(&self, nodes: &[SimulatedNode], snapshots: &[DiskSnapshot]) {
        for (node, snapshot) in nodes.iter().zip(snapshots) {
            node.machine.kill();
            node.machine.get_disk().restore_snapshot(snapshot);
            node.machine.cut_power();
        }
    }

    /// Long enough for every timeout after which a node would stop waiting for evidence.
    async fn run_nodes(&self, nodes: &[SimulatedNode]) {
        for node in nodes {
            node.start();
            self.sleep_up_to(SECOND / 2).await;
        }
        self.sleep_up_to(SECOND * 10).await;
    }

    async fn roll_back_quorum(&self, nodes: &[SimulatedNode]) {
        let (quorum, intact_nodes) = nodes.split_at(1 + self.metadata_limit as usize);
        let (rolled_back_node, outdated_nodes) = quorum.split_at(1);
        self.crash_nodes(outdated_nodes);
        let snapshots = create_snapshots(rolled_back_node);
        self.wait_for_commits().await;
        self.crash_nodes(nodes);
        self.restore_disks(rolled_back_node, &snapshots);
        self.run_nodes(quorum).await;
        intact_nodes.iter().for_each(SimulatedNode::start);
    }

    async fn start_on_old_disks(&self, nodes: &[SimulatedNode]) {
        let old_snapshots = create_snapshots(nodes);
        self.wait_for_commits().await;
        self.run_on_changed_disks(nodes, || self.restore_disks(nodes, &old_snapshots)).await;
    }

    async fn start_on_damaged_disks(&self, nodes: &[SimulatedNode]) {
        let damages: [fn(&SimulatedDisk); 3] = [
            SimulatedDisk::corrupt_stores,
            |disk| disk.remove_files(|name| name.contains("raft-log")),
            |disk| {
                disk.corrupt_stores();
                disk.remove_files(|name| name == "metadata-identity");
            },
        ];
        let damage_disk =
            |node: &SimulatedNode| self.world.choose_item(&damages)(node.machine.get_disk());
        self.run_on_changed_disks(nodes, || nodes.iter().for_each(damage_disk)).await;
    }

    async fn run_on_changed_disks(&self, nodes: &[SimulatedNode], change_disks: impl FnOnce()) {
        self.crash_nodes(nodes);
        let snapshots = create_snapshots(nodes);
        change_disks();
        self.are_metadata_disks_changed.store(true, Relaxed);
        self.run_nodes(nodes).await;
        self.are_metadata_disks_changed.store(false, Relaxed);
        self.restore_disks(nodes, &snapshots);
        nodes.iter().for_each(SimulatedNode::start);
    }
}
