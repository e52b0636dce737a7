//! Outages of a whole failure domain.

use stripefold_protocol::NodeConfig;
use stripefold_protocol::controller::{Administer, ClusterStatus, Health};
use stripefold_sim_platform::Simulation;

use crate::harness::*;

const RACK_COUNT: usize = 7;
const RACK_NODE_COUNT: usize = 3;

fn start_in_rack(cluster: &Cluster, index: usize) {
    let node = &cluster.storage[index];
    let failure_domain = format!("rack-{}", index / RACK_NODE_COUNT);
    let config = NodeConfig { failure_domain, ..cluster.configure_node(&node.machine) };
    cluster.start_configured_storage(node, config);
}

fn run_rack_scenario(erasure_code: &str, scenario: impl AsyncFn(&Cluster)) {
    for seed in list_seeds(1) {
        Simulation::new(seed).run(async |world| {
            let mut cluster = Cluster::new(world, 3);
            cluster.config.settings.erasure_code = Some(erasure_code.parse().unwrap());
            cluster.metadata.iter().for_each(|machine| cluster.start_metadata(machine));
            for index in 0..RACK_COUNT * RACK_NODE_COUNT {
                cluster.add_storage();
                start_in_rack(&cluster, index);
            }
            cluster.wait_until_settled(5 * SECOND).await;
            scenario(&cluster).await;
        });
    }
}

fn cut_first_rack(cluster: &Cluster) {
    cluster.storage[..RACK_NODE_COUNT].iter().for_each(|node| node.machine.cut_power());
}

fn count_first_rack_slots(cluster: &Cluster, status: &ClusterStatus) -> u32 {
    let nodes = cluster.storage[..RACK_NODE_COUNT].iter();
    nodes.map(|node| count_assignments(status, node.get_id())).sum()
}

#[test]
fn a_rack_outage_of_ten_timeouts_moves_no_slot() {
    run_rack_scenario("2+3", async |cluster| {
        let groups = cluster.fetch_map().await.placement_groups.clone();
        cut_first_rack(cluster);
        cluster.world.sleep(5 * NODE_OUT_TIMEOUT).await;
        cluster.start_metadata(cluster.find_controller_leader().await);
        cluster.world.sleep(5 * NODE_OUT_TIMEOUT).await;
        let status = cluster.get_status().await.unwrap();
        assert_eq!(status.health, Health::Degraded);
        assert!(
            status.warnings.iter().any(|text| text.contains("\"rack-0\" is down")),
            "{status:?}"
        );
        for index in 0..RACK_NODE_COUNT {
            start_in_rack(cluster, index);
            cluster.world.sleep(NODE_OUT_TIMEOUT * 3 / 4).await;
        }
        cluster.wait_until_settled(SECOND).await;
        assert_eq!(cluster.fetch_map().await.placement_groups, groups);
    });
}

#[test]
fn a_rack_is_rebuilt_after_thirty_timeouts() {
    run_rack_scenario("2+3", async |cluster| {
        cut_first_rack(cluster);
        cluster.world.sleep(25 * NODE_OUT_TIMEOUT).await;
        assert!(count_first_rack_slots(cluster, &cluster.get_status().await.unwrap()) > 0);
        let status = cluster.wait_until_settled(6 * NODE_OUT_TIMEOUT).await;
        assert_eq!(count_first_rack_slots(cluster, &status), 0);
    });
}

#[test]
fn another_failure_or_a_removal_ends_the_deferral() {
    run_rack_scenario("2+3", async |cluster| {
        cut_first_rack(cluster);
        cluster.world.sleep(2 * NODE_OUT_TIMEOUT).await;
        let removed_id = cluster.storage[0].get_id();
        cluster.administer(Administer::RemoveNode(removed_id)).await.unwrap();
        cluster
            .wait_for_status(5 * SECOND, |status| count_assignments(status, removed_id) == 0)
            .await;
        assert!(count_first_rack_slots(cluster, &cluster.get_status().await.unwrap()) > 0);

        cluster.storage[RACK_NODE_COUNT].machine.cut_power();
        let status = cluster.wait_until_settled(NODE_OUT_TIMEOUT).await;
        assert_eq!(count_first_rack_slots(cluster, &status), 0);
    });
}

#[test]
fn no_rebuild_is_deferred_with_two_parities_or_for_one_node() {
    for (erasure_code, failed_count) in [("4+2", RACK_NODE_COUNT), ("2+3", 1)] {
        run_rack_scenario(erasure_code, async |cluster| {
            cluster.storage[..failed_count].iter().for_each(|node| node.machine.cut_power());
            let status = cluster.wait_until_settled(2 * NODE_OUT_TIMEOUT).await;
            assert_eq!(count_assignments(&status, cluster.storage[0].get_id()), 0);
        });
    }
}

#[test]
fn drained_node_does_not_make_the_status_announce_a_deferral() {
    run_rack_scenario("4+2", async |cluster| {
        let drained_id = cluster.storage[0].get_id();
        cluster.administer(Administer::DrainNode(drained_id)).await.unwrap();
        cluster
            .wait_for_status(60 * SECOND, |status| count_assignments(status, drained_id) == 0)
            .await;
        cut_first_rack(cluster);
        let is_down = |status: &ClusterStatus| {
            status.nodes.iter().filter(|entry| !entry.node.is_up).count() == RACK_NODE_COUNT
        };
        cluster.wait_for_status(10 * SECOND, is_down).await;
        cluster.world.sleep(NODE_OUT_TIMEOUT / 2).await;
        let warnings = cluster.get_status().await.unwrap().warnings;
        assert!(!warnings.concat().contains("survives two more failures"), "{warnings:?}");
    });
}
