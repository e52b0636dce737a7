//! Wrong addresses, copied directories and unmounted disks.

use std::sync::Arc;

use parking_lot::Mutex;
use stripefold_protocol::controller::{Administer, ClusterStatus, Health, HeartbeatVerdict};
use stripefold_protocol::{ClusterMap, NodeConfig, NodeId, NodeKind};
use stripefold_sim_platform::Machine;

use crate::harness::*;

fn has_warning(status: &ClusterStatus, expected: &str) -> bool {
    status.warnings.iter().any(|warning| warning.contains(expected))
}

fn advertise(cluster: &Cluster, machine: &Machine, address: &str) -> NodeConfig {
    NodeConfig { advertised_address: address.into(), ..cluster.configure_node(machine) }
}

/// Starts a storage node with `state` on a new machine.
fn start_extra_storage(cluster: &Cluster, state: StorageState, address: &str) -> StorageNode {
    let machine = cluster.world.add_machine(&format!("extra-{}", cluster.world.now().as_secs()));
    let node = StorageNode { machine, state: Arc::new(Mutex::new(state)) };
    let address = address.replace("SELF", node.machine.get_name());
    cluster.start_configured_storage(&node, advertise(cluster, &node.machine, &address));
    node
}

fn get_refusal(node: &StorageNode) -> String {
    match node.state.lock().verdict.clone() {
        Some(HeartbeatVerdict::Refused(reason)) => reason,
        verdict => panic!("verdict is {verdict:?}"),
    }
}

/// Returns the map once the cluster has stopped changing.
async fn fetch_stable_map(cluster: &Cluster) -> Arc<ClusterMap> {
    cluster.world.sleep(10 * SECOND).await;
    cluster.fetch_map().await
}

#[test]
fn a_new_node_with_an_unreachable_address_gets_no_data() {
    run_scenario(3, 7, async |cluster| {
        let map = fetch_stable_map(&cluster).await;
        let state = StorageState { id: NodeId(1), ..StorageState::default() };
        let storage_node = start_extra_storage(&cluster, state, "SELF:1");
        let machine = cluster.world.add_machine("metadata-3");
        cluster.start_configured_metadata(&machine, advertise(&cluster, &machine, "metadata-3:1"));
        assert_eq!(fetch_stable_map(&cluster).await, map);
        let status = cluster.get_status().await.unwrap();
        for machine in [&storage_node.machine, &machine] {
            let expected = format!("its advertised address {}:1", machine.get_name());
            assert!(has_warning(&status, &expected), "{status:?}");
        }

        cluster.start_storage(&storage_node);
        let has_slots = |status: &ClusterStatus| count_assignments(status, NodeId(1)) > 0;
        cluster.wait_for_status(5 * SECOND, has_slots).await;
    });
}

#[test]
fn a_node_that_becomes_unreachable_is_rebuilt_although_its_heartbeats_continue() {
    run_scenario(3, 7, async |cluster| {
        let node = &cluster.storage[0];
        node.state.lock().is_unreachable = true;
        for _ in 0..10 {
            assert_eq!(cluster.get_status().await.unwrap().health, Health::Degraded);
            cluster.world.sleep(SECOND).await;
        }
        let status = cluster.wait_until_settled(NODE_OUT_TIMEOUT + 10 * SECOND).await;
        assert_eq!(count_assignments(&status, node.get_id()), 0);
        assert!(has_warning(&status, "its advertised address storage-0:7000"), "{status:?}");

        node.state.lock().is_unreachable = false;
        let has_slots = |status: &ClusterStatus| count_assignments(status, node.get_id()) > 0;
        cluster.wait_for_status(5 * SECOND, has_slots).await;
    });
}

#[test]
fn a_node_without_a_link_to_the_leader_is_admitted() {
    run_scenario(3, 6, async |cluster| {
        let (node, leader) = (&cluster.storage[0], cluster.find_controller_leader().await);
        cluster.world.get_network().block_link(leader, &node.machine);
        node.state.lock().verdict = None;
        cluster.start_storage(node);
        assert!(
            cluster.world.wait_until(10 * SECOND, || node.state.lock().verdict.is_some()).await
        );
        cluster.wait_until_settled(5 * SECOND).await;
    });
}

#[test]
fn a_storage_node_with_a_copied_address_or_directory_displaces_nothing() {
    run_scenario(3, 7, async |cluster| {
        let copied_state = cluster.storage[0].state.lock().clone();
        cluster.storage[0].state.lock().log_counter = 100;
        let new_state = StorageState { id: NodeId(1), ..StorageState::default() };
        let map = fetch_stable_map(&cluster).await;
        for (state, address, expected) in [
            (&new_state, "storage-0:7000", "belongs to the running node"),
            (&new_state, "metadata-0:7000", "belongs to the running node"),
            (&copied_state, "storage-0:7000", "is already running at storage-0:7000"),
            (&copied_state, "SELF:7000", "is already running at storage-0:7000"),
        ] {
            let node = start_extra_storage(&cluster, state.clone(), address);
            assert_eq!(fetch_stable_map(&cluster).await, map);
            assert!(get_refusal(&node).contains(expected), "{}", get_refusal(&node));
            assert!(has_warning(&cluster.get_status().await.unwrap(), expected));
            node.machine.kill();
        }
    });
}

#[test]
fn a_metadata_node_with_a_copied_address_or_directory_displaces_nothing() {
    run_scenario(3, 6, async |cluster| {
        let map = fetch_stable_map(&cluster).await;
        let machine = cluster.world.add_machine("copy");
        for (round, (is_copy, address, expected)) in (0..).zip([
            (false, "metadata-1:7000", "belongs to the running node"),
            (true, "metadata-1:7000", "is already running at metadata-1:7000"),
            (true, "copy:7000", "is already running at metadata-1:7000"),
        ]) {
            if is_copy {
                machine
                    .get_disk()
                    .restore_snapshot(&cluster.metadata[1].get_disk().create_snapshot());
            }
            cluster.check_and_raise_shards(round).await;
            cluster.start_configured_metadata(&machine, advertise(&cluster, &machine, address));
            assert_eq!(fetch_stable_map(&cluster).await, map);
            let reason = machine.get_exit_reason().unwrap();
            assert!(reason.contains(expected), "{reason}");
            assert_eq!(cluster.get_status().await.unwrap().health, Health::Ok);
        }
    });
}

#[test]
fn three_starts_on_empty_directories_lose_nothing() {
    for (storage_count, empty_duration) in [(6, 4 * SECOND), (6, 100 * SECOND), (12, 100 * SECOND)]
    {
        run_scenario(3, storage_count, async |cluster| {
            // Among 12 nodes, three arbitrary ones can lack a common placement group.
            let slots = cluster.fetch_map().await.placement_groups[0].slots.clone();
            let is_holder =
                |node: &&StorageNode| slots.iter().any(|slot| slot.holder == node.get_id());
            let nodes: &Vec<_> = &cluster.storage.iter().filter(is_holder).take(3).collect();
            let states: Vec<_> = nodes.iter().map(|node| node.state.lock().clone()).collect();
            // The stand-ins would report any rebuild as complete.
            cluster.storage.iter().for_each(|node| node.state.lock().is_rebuild_stalled = true);
            for node in nodes {
                cluster.start_with_empty_disk(node);
                node.state.lock().is_rebuild_stalled = true;
                cluster.world.sleep(SECOND).await;
            }
            cluster.world.sleep(empty_duration).await;
            let status = cluster.get_status().await.unwrap();
            let hints = status.problems.iter().filter(|text| text.contains("mount its disk"));
            assert_eq!((status.health, hints.count()), (Health::Unavailable, 3), "{status:?}");

            for (node, state) in nodes.iter().zip(states) {
                *node.state.lock() = StorageState { is_rebuild_stalled: true, ..state };
                cluster.start_storage(node);
            }
            let is_readable = |status: &ClusterStatus| status.health != Health::Unavailable;
            cluster.wait_for_status(2 * SECOND, is_readable).await;
            cluster.storage.iter().for_each(|node| node.state.lock().is_rebuild_stalled = false);
            cluster.wait_until_settled(30 * SECOND).await;
        });
    }
}

#[test]
fn a_replaced_storage_directory_is_told_where_its_data_is() {
    run_scenario(3, 6, async |cluster| {
        let node = &cluster.storage[0];
        let old_state = node.state.lock().clone();
        cluster.start_with_empty_disk(node);
        cluster.world.sleep(15 * SECOND).await;
        let successor_id = std::mem::replace(&mut *node.state.lock(), old_state).id;
        cluster.start_storage(node);
        cluster.world.sleep(SECOND).await;
        assert!(get_refusal(node).contains(&format!("replaced by node {successor_id}")));
    });
}

#[test]
fn a_drain_counts_only_live_nodes() {
    run_scenario(4, 7, async |cluster| {
        cluster.storage.iter().for_each(|node| node.state.lock().is_rebuild_stalled = true);
        let storage_id = cluster.storage[0].get_id();
        let metadata_id = cluster.find_id(&cluster.metadata[0]).await;
        cluster.administer(Administer::DrainNode(storage_id)).await.unwrap();
        cluster.storage[6].machine.kill();
        cluster.metadata[3].kill();
        cluster.world.sleep(6 * SECOND).await;
        let status = cluster.get_status().await.unwrap();
        assert_eq!(list_live_nodes(&status, NodeKind::Metadata).len(), 3);
        assert!(has_warning(&status, "would leave 5 live failure domains"), "{status:?}");

        cluster.administer(Administer::ResumeNode(storage_id)).await.unwrap();
        for (id, expected) in
            [(storage_id, "5 live failure domains"), (metadata_id, "2 live metadata nodes")]
        {
            let error = cluster.administer(Administer::DrainNode(id)).await.unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    });
}
