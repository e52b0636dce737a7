//! The activation of a protocol version during a rolling upgrade.

use stripefold_protocol::controller::HeartbeatVerdict;
use stripefold_protocol::{NodeConfig, ProtocolVersions};
use stripefold_sim_platform::Machine;

use crate::harness::{Cluster, NODE_OUT_TIMEOUT, SECOND, run_scenario};

fn configure_upgraded_node(cluster: &Cluster, machine: &Machine) -> NodeConfig {
    let versions = ProtocolVersions::default();
    let versions = ProtocolVersions { newest: versions.newest + 1, ..versions };
    NodeConfig { versions, ..cluster.configure_node(machine) }
}

#[test]
fn version_becomes_active_with_the_last_upgraded_node_and_excludes_older_programs() {
    run_scenario(3, 6, async |cluster| {
        let get_settled_version = async || {
            cluster.world.sleep(5 * SECOND).await;
            cluster.wait_until_settled(10 * SECOND).await;
            cluster.admin.get_map().policy.active_version
        };
        let old_version = ProtocolVersions::default().newest;
        for node in &cluster.storage {
            cluster
                .start_configured_storage(node, configure_upgraded_node(&cluster, &node.machine));
        }
        for machine in &cluster.metadata {
            assert_eq!(get_settled_version().await, Some(old_version));
            cluster.start_configured_metadata(machine, configure_upgraded_node(&cluster, machine));
        }
        assert_eq!(get_settled_version().await, Some(old_version + 1));

        cluster.start_storage(&cluster.storage[0]);
        cluster.start_metadata(&cluster.metadata[2]);
        cluster.world.sleep(5 * SECOND).await;
        let expected = format!("the cluster uses protocol version {}", old_version + 1);
        let verdict = cluster.storage[0].state.lock().verdict.clone();
        assert!(
            matches!(verdict, Some(HeartbeatVerdict::Refused(text)) if text.contains(&expected))
        );
        assert!(cluster.metadata[2].get_exit_reason().unwrap().contains(&expected));
        assert_eq!(cluster.admin.get_map().policy.active_version, Some(old_version + 1));
    });
}

#[test]
fn short_outages_of_the_last_old_node_activate_no_version() {
    run_scenario(3, 8, async |cluster| {
        let get_active_version = async || cluster.fetch_map().await.policy.active_version;
        let (old_version, old_node) = (ProtocolVersions::default().newest, &cluster.storage[0]);
        for node in &cluster.storage[1..] {
            cluster
                .start_configured_storage(node, configure_upgraded_node(&cluster, &node.machine));
        }
        for machine in &cluster.metadata {
            cluster.start_configured_metadata(machine, configure_upgraded_node(&cluster, machine));
            cluster.world.sleep(5 * SECOND).await;
        }
        let groups = cluster.fetch_map().await.placement_groups.clone();
        for _ in 0..5 {
            old_node.machine.kill();
            cluster.world.sleep(NODE_OUT_TIMEOUT - 3 * SECOND).await;
            cluster.start_storage(old_node);
            cluster.world.sleep(SECOND).await;
        }
        assert_ne!(cluster.fetch_map().await.placement_groups, groups, "the node was never out");
        assert_eq!(get_active_version().await, Some(old_version));
        old_node.machine.kill();
        cluster.world.sleep(2 * NODE_OUT_TIMEOUT).await;
        assert_eq!(get_active_version().await, Some(old_version + 1));
    });
}
