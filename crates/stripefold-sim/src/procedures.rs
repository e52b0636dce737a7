//! The procedures of docs/operations.md, as part of a seed.

use std::io::Cursor;
use std::time::Duration;

use futures::future::join_all;
use stripefold_metadata::recovery::{
    RecoveryOptions, accept_rollback, create_backup, list_backups, release_backup, repair_shards,
    restore_backup,
};
use stripefold_protocol::{FileKind, InodeId, NodeKind, ProtocolVersions};
use stripefold_sim_platform::DiskSnapshot;

use crate::checks::{audit_fragments, check_references, list_tree};
use crate::faults::REPAIR_TIMEOUT;
use crate::plan::{Plan, wait_for_burst};
use crate::workloads::set_ownership_policy;
use crate::{FaultKind, SimulatedCluster, SimulatedMount, SimulatedNode, WorkloadKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Procedure {
    /// Takes a backup during the faults. Restores it at the end, possibly onto empty disks.
    Restore,
    /// At the end, each metadata disk returns to a different time of the run.
    LostMajority,
    /// Starts with the previous protocol version, and restarts one node at a time with the current.
    /// A seed with owned trees then sets that policy.
    Upgrade,
}

pub(crate) enum SavedState {
    Backup(Vec<u8>),
    Disks(Vec<DiskSnapshot>),
}

impl Procedure {
    pub(crate) fn adapt_plan(self, plan: &mut Plan) {
        use FaultKind::*;
        if self != Self::Restore {
            plan.faults.retain(|kind| {
                matches!(kind, ConnectionReset | NetworkStalls | ClientCrash | ClientPause)
            });
        }
        if self == Self::Upgrade {
            plan.versions.newest = ProtocolVersions::OLDEST;
        }
        if self == Self::LostMajority {
            // The shards need different nodes to lose different changes.
            plan.cluster.metadata_node_count = 6;
            plan.cluster.settings.metadata_replica_count = Some(3);
            // A file whose deletion is lost is then still readable.
            plan.cluster.settings.garbage_retention = REPAIR_TIMEOUT / 3;
            // Its steps last longer than the retention.
            plan.workloads.retain(|kind| *kind != WorkloadKind::Replacement);
            plan.workloads.extend(plan.workloads.is_empty().then_some(WorkloadKind::Namespace));
        }
    }

    pub(crate) async fn run_under_load(
        self,
        cluster: &SimulatedCluster,
        plan: &Plan,
    ) -> Option<SavedState> {
        let (world, duration) = (cluster.get_world(), plan.duration);
        let wait_for_load = async || {
            world.sleep(world.generate_duration(Duration::ZERO..=duration)).await;
            wait_for_burst(world, 1, Duration::from_millis(10)).await;
        };
        match self {
            Self::Restore => {
                wait_for_load().await;
                let write_backup = || async {
                    let mut file = Vec::new();
                    create_backup(cluster.get_admin(), &mut file).await?;
                    Ok(SavedState::Backup(file))
                };
                Some(cluster.wait_until_ok("backup", REPAIR_TIMEOUT, write_backup).await)
            }
            Self::LostMajority => {
                let copy_disk = async |node: SimulatedNode| {
                    wait_for_load().await;
                    node.machine.get_disk().create_snapshot()
                };
                Some(SavedState::Disks(
                    join_all(cluster.get_nodes(NodeKind::Metadata).into_iter().map(copy_disk))
                        .await,
                ))
            }
            Self::Upgrade => {
                upgrade_nodes(cluster).await;
                if plan.has_owned_trees {
                    set_ownership_policies(cluster, &plan.workloads).await;
                    world.sleep(duration / 2).await;
                }
                None
            }
        }
    }
}

pub async fn upgrade_nodes(cluster: &SimulatedCluster) {
    let (world, new_version) = (cluster.get_world(), ProtocolVersions::default().newest);
    let get_active_version = || cluster.get_admin().get_map().policy.active_version;
    let mut nodes =
        [NodeKind::Metadata, NodeKind::Storage].map(|kind| cluster.get_nodes(kind)).concat();
    let old_version = nodes[0].node_config.lock().versions.newest;
    while !nodes.is_empty() {
        assert!(
            get_active_version() <= Some(old_version),
            "[upgrade] {} nodes are old",
            nodes.len()
        );
        let node = nodes.swap_remove(world.generate_in_range(0..nodes.len()));
        node.node_config.lock().versions.newest = new_version;
        node.start();
        world.sleep(Duration::from_secs(1)).await;
        cluster.wait_until_healthy(REPAIR_TIMEOUT).await;
    }
    let check_activation = || async {
        anyhow::ensure!(get_active_version() == Some(new_version));
        Ok(())
    };
    cluster.wait_until_ok("upgrade", REPAIR_TIMEOUT, check_activation).await;
}

async fn set_ownership_policies(cluster: &SimulatedCluster, workloads: &[WorkloadKind]) {
    let mount = cluster.add_mount("operator").await;
    for kind in workloads {
        let set_policy = || async { Ok(set_ownership_policy(*kind, &mount).await?) };
        cluster.wait_until_ok("upgrade", REPAIR_TIMEOUT, set_policy).await;
    }
    mount.client.shut_down().await.expect("[availability] shutdown");
    mount.machine.kill();
}

/// Restarts `nodes` on empty disks. They still know that the cluster was founded.
pub fn erase_metadata_disks(nodes: &[SimulatedNode]) {
    nodes.iter().for_each(|node| node.machine.kill());
    for node in nodes {
        node.machine.get_disk().wipe();
        node.node_config.lock().is_cluster_founded = true;
        node.start();
    }
}

impl SavedState {
    /// Returns a new mount that has read every file.
    pub async fn recover_cluster(
        self,
        cluster: &SimulatedCluster,
        nodes: &[SimulatedNode],
    ) -> SimulatedMount {
        let admin = cluster.get_admin();
        match self {
            Self::Backup(file) => {
                cluster.get_world().sleep(2 * cluster.get_settings().garbage_retention).await;
                let (world, mut lost_nodes) = (cluster.get_world(), nodes.to_vec());
                let loss_probability = *world.choose_item(&[0.0, 0.7, 1.0]);
                lost_nodes.retain(|_| world.generate_bool(loss_probability));
                erase_metadata_disks(&lost_nodes);
                let options =
                    RecoveryOptions { should_ignore_unreachable: true, ..Default::default() };
                restore_backup(admin, &Default::default(), Cursor::new(file), options)
                    .await
                    .expect("[recovery] restore");
            }
            Self::Disks(disks) => {
                for (node, disk) in nodes.iter().zip(&disks) {
                    node.machine.kill();
                    node.machine.get_disk().restore_snapshot(disk);
                    node.start();
                }
                accept_rollback(admin, Default::default()).await.expect("[recovery] rollback");
            }
        }
        let log_finding = |finding: String| {
            tracing::info!(finding);
            Ok(())
        };
        repair_shards(admin, &Default::default(), log_finding).await.expect("[recovery] repair");
        for id in list_backups(admin).await.expect("[recovery] list").into_keys() {
            release_backup(admin, id).await.expect("[recovery] release");
        }
        cluster.wait_until_healthy(REPAIR_TIMEOUT).await;
        cluster.wait_until_ok("references", REPAIR_TIMEOUT, || check_references(cluster)).await;
        // A stripe that the repair has missed is deleted within this time.
        let settings = cluster.get_settings();
        cluster.get_world().sleep(settings.scrub_interval + settings.garbage_retention).await;
        let audit =
            cluster.wait_until_ok("audit", REPAIR_TIMEOUT, || audit_fragments(cluster)).await;
        assert!(audit.damaged_fragments.is_empty(), "[recovery] {audit:?}");
        let mount = cluster.add_mount("recovered").await;
        for (location, entry) in list_tree(&mount, InodeId::ROOT).await.expect("[recovery] listing")
        {
            if entry.kind == FileKind::Regular
                && let Err(error) = mount.read_file(entry.inode).await
            {
                panic!("[recovery] cannot read {location:?}: {error}");
            }
        }
        mount
    }
}
