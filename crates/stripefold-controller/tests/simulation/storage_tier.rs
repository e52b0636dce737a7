//! Failure detection and membership of storage nodes.

use stripefold_protocol::controller::{Administer, ClusterStatus, Health, HeartbeatVerdict};
use stripefold_protocol::{Error, Membership, NodeConfig, NodeKind};

use crate::harness::*;

fn is_balanced(status: &ClusterStatus) -> bool {
    status.incomplete_slot_count == 0
        && compute_spread(status, NodeKind::Storage, |entry| entry.assignment_count) <= 3
}

fn stall_rebuilds(cluster: &Cluster, is_stalled: bool) {
    cluster.storage.iter().for_each(|node| node.state.lock().is_rebuild_stalled = is_stalled);
}

#[test]
fn health_is_degraded_from_a_kill_until_the_rebuild_completes() {
    run_scenario(3, 8, async |cluster| {
        let failed_node = &cluster.storage[3];
        stall_rebuilds(&cluster, true);
        failed_node.machine.kill();
        assert_eq!(cluster.get_status().await.unwrap().health, Health::Degraded);
        cluster.world.sleep(NODE_OUT_TIMEOUT).await;
        assert_eq!(cluster.get_status().await.unwrap().incomplete_slot_count, 0);
        let status =
            cluster.wait_for_status(4 * SECOND, |status| status.incomplete_slot_count > 0).await;
        assert_eq!(status.health, Health::Degraded);

        stall_rebuilds(&cluster, false);
        let status = cluster.wait_until_settled(4 * SECOND).await;
        assert_eq!(count_assignments(&status, failed_node.get_id()), 0);

        cluster.start_storage(failed_node);
        let has_returned = |status: &ClusterStatus| {
            assert_eq!(status.health, Health::Ok, "a copy keeps the data redundant");
            count_assignments(status, failed_node.get_id()) > 0 && is_balanced(status)
        };
        cluster.wait_for_status(20 * SECOND, has_returned).await;
    });
}

#[test]
fn two_failures_are_rebuilt_early_and_three_are_unavailable() {
    run_scenario(3, 8, async |cluster| {
        cluster.storage[..2].iter().for_each(|node| node.machine.cut_power());
        cluster.wait_until_settled(NODE_OUT_TIMEOUT - 2 * SECOND).await;

        cluster.storage[2..5].iter().for_each(|node| node.machine.kill());
        cluster.wait_for_status(SECOND, |status| status.health == Health::Unavailable).await;
        cluster.world.sleep(2 * NODE_OUT_TIMEOUT).await;
        let removal = cluster.administer(Administer::RemoveNode(cluster.storage[2].get_id())).await;
        assert!(matches!(removal, Err(Error::Invalid(_))));
        cluster.storage[2..5].iter().for_each(|node| cluster.start_storage(node));
        cluster.wait_until_settled(5 * SECOND).await;
    });
}

#[test]
fn a_paused_or_isolated_controller_declares_no_storage_node_down() {
    run_scenario(3, 8, async |cluster| {
        let old_map = cluster.fetch_map().await;
        cluster.metadata.iter().for_each(|machine| machine.pause());
        cluster.world.sleep(3 * NODE_OUT_TIMEOUT).await;
        cluster.metadata.iter().for_each(|machine| machine.resume());
        cluster.wait_until_settled(5 * SECOND).await;

        let storage: Vec<_> = cluster.storage.iter().map(|node| node.machine.clone()).collect();
        let leader = cluster.find_controller_leader().await.clone();
        cluster.world.get_network().partition_machines(&[leader], &storage);
        // The followers relay the heartbeats and the probes.
        cluster.world.sleep(30 * SECOND).await;
        cluster.wait_until_settled(SECOND).await;

        let map = cluster.fetch_map().await;
        assert_eq!(map.placement_groups, old_map.placement_groups);
        for node in &cluster.storage {
            assert_eq!(map.nodes[&node.get_id()], old_map.nodes[&node.get_id()]);
        }
    });
}

#[test]
fn an_empty_disk_replaces_its_old_identity_before_the_out_timeout() {
    run_scenario(3, 6, async |cluster| {
        let old_id = cluster.storage[0].get_id();
        cluster.start_with_empty_disk(&cluster.storage[0]);
        let status = cluster.wait_until_settled(9 * SECOND).await;
        assert_eq!(count_assignments(&status, cluster.storage[0].get_id()), 24);
        cluster.world.sleep(SECOND).await;
        assert_eq!(cluster.fetch_map().await.nodes[&old_id].membership, Membership::Removed);
    });
}

#[test]
fn a_rollback_is_detected_by_a_later_controller_leader() {
    run_scenario(3, 8, async |cluster| {
        let failed_node = &cluster.storage[0];
        stall_rebuilds(&cluster, true);
        failed_node.state.lock().log_counter = 100;
        cluster.world.sleep(4 * SECOND).await;
        failed_node.machine.kill();
        cluster.metadata.iter().for_each(|machine| cluster.start_metadata(machine));
        failed_node.state.lock().log_counter = 99;
        cluster.start_storage(failed_node);
        let status =
            cluster.wait_for_status(5 * SECOND, |status| status.incomplete_slot_count > 0).await;
        assert_ne!(status.health, Health::Ok);
        assert_eq!(
            status.incomplete_slot_count,
            u64::from(count_assignments(&status, failed_node.get_id()))
        );

        stall_rebuilds(&cluster, false);
        cluster.wait_until_settled(5 * SECOND).await;
        let rebuilt_map = cluster.fetch_map().await;
        cluster.start_storage(failed_node);
        cluster.world.sleep(3 * SECOND).await;
        assert_eq!(cluster.fetch_map().await.placement_groups, rebuilt_map.placement_groups);
    });
}

#[test]
fn nodes_are_added_drained_resumed_and_removed() {
    run_scenario(3, 6, async |mut cluster| {
        let id = cluster.storage[0].get_id();
        for request in [Administer::DrainNode(id), Administer::RemoveNode(id)] {
            assert!(matches!(cluster.administer(request).await, Err(Error::Invalid(_))));
        }
        (0..2).for_each(|_| cluster.add_storage());
        let has_share = |status: &ClusterStatus| {
            list_live_nodes(status, NodeKind::Storage).len() == 8 && is_balanced(status)
        };
        let is_drained = |status: &ClusterStatus| count_assignments(status, id) == 0;
        cluster.wait_for_status(20 * SECOND, has_share).await;
        cluster.administer(Administer::DrainNode(id)).await.unwrap();
        cluster.wait_for_status(20 * SECOND, is_drained).await;
        cluster.administer(Administer::ResumeNode(id)).await.unwrap();
        cluster.wait_for_status(20 * SECOND, has_share).await;

        // A node that dies during its drain is rebuilt, and is still draining when it returns.
        cluster.storage[0].machine.kill();
        cluster.administer(Administer::DrainNode(id)).await.unwrap();
        cluster.wait_for_status(NODE_OUT_TIMEOUT + 10 * SECOND, is_drained).await;
        cluster.start_storage(&cluster.storage[0]);
        cluster.world.sleep(5 * SECOND).await;
        cluster.administer(Administer::RemoveNode(id)).await.unwrap();
        cluster.world.sleep(2 * SECOND).await;
        assert_eq!(cluster.storage[0].state.lock().verdict, Some(HeartbeatVerdict::Removed));
        cluster.wait_until_settled(SECOND).await;
    });
}

#[test]
fn few_failure_domains_give_a_narrower_code_and_a_warning() {
    run_scenario(3, 4, async |mut cluster| {
        cluster.storage.iter().for_each(|node| node.state.lock().fragment_count = 2);
        let status =
            cluster.wait_for_status(2 * SECOND, |status| status.usage.stored_bytes == 8000).await;
        assert!(status.warnings[0].ends_with("code 4+2 needs 6: new data uses 2+2"), "{status:?}");

        (0..2).for_each(|_| cluster.add_storage());
        cluster.wait_for_status(3 * SECOND, |status| status.warnings.is_empty()).await;
        cluster.world.sleep(SECOND).await;
        for group in &cluster.fetch_map().await.placement_groups {
            assert_eq!(group.is_writable, group.code.data_count == 4);
        }
    });
}

#[test]
fn maintenance_delays_a_rebuild_until_its_end_or_a_second_failure() {
    run_scenario(3, 9, async |cluster| {
        let begin_maintenance = async |node: &StorageNode, duration| {
            let request = Administer::SetMaintenance { nodes: vec![node.get_id()], duration };
            cluster.administer(request).await.unwrap();
            node.machine.kill();
        };
        let groups = cluster.fetch_map().await.placement_groups.clone();
        begin_maintenance(&cluster.storage[0], 5 * NODE_OUT_TIMEOUT).await;
        cluster.start_metadata(cluster.find_controller_leader().await);
        cluster.world.sleep(4 * NODE_OUT_TIMEOUT).await;
        assert_eq!(cluster.fetch_map().await.placement_groups, groups);
        let status = cluster.get_status().await.unwrap();
        assert!(status.warnings[0].contains("\"storage-0\" is in maintenance"), "{status:?}");
        cluster.wait_until_settled(2 * NODE_OUT_TIMEOUT).await;

        begin_maintenance(&cluster.storage[1], 100 * NODE_OUT_TIMEOUT).await;
        cluster.storage[2].machine.kill();
        cluster.wait_until_settled(NODE_OUT_TIMEOUT).await;
    });
}

#[test]
fn removal_counts_no_silent_node_as_a_source() {
    run_scenario(3, 6, async |cluster| {
        let id = cluster.storage[0].get_id();
        cluster.storage[0].machine.kill();
        cluster.world.sleep(5 * SECOND).await;
        cluster.storage[1..4].iter().for_each(|node| node.machine.kill());
        // The leader changes twice in this time, because most storage nodes are silent.
        for _ in 0..50 {
            let removal = cluster.administer(Administer::RemoveNode(id)).await;
            assert!(matches!(removal, Err(Error::Invalid(_))), "{removal:?}");
            cluster.world.sleep(SECOND).await;
        }
    });
}

#[test]
fn removal_needs_accepted_loss_while_a_group_peer_has_damage() {
    run_scenario(3, 6, async |cluster| {
        let id = cluster.storage[0].get_id();
        cluster.storage[0].machine.kill();
        cluster.storage[1].state.lock().damaged_fragment_count = 1;
        cluster.world.sleep(5 * SECOND).await;
        let removal = cluster.administer(Administer::RemoveNode(id)).await;
        assert!(matches!(removal, Err(Error::Invalid(_))), "{removal:?}");
        cluster.administer(Administer::AbandonNode(id)).await.unwrap();
    });
}

#[test]
fn a_slot_is_assigned_again_when_its_receiver_goes_down() {
    run_scenario(3, 9, async |cluster| {
        let failed_id = cluster.storage[0].get_id();
        // A single stalled receiver would lose its slots for being slow.
        cluster.storage.iter().for_each(|node| node.state.lock().is_rebuild_stalled = true);
        cluster.storage[0].machine.kill();
        cluster.world.sleep(NODE_OUT_TIMEOUT + 6 * SECOND).await;
        assert!(count_assignments(&cluster.get_status().await.unwrap(), failed_id) > 0);
        // The receiver is not out before a sixth of `node_out_timeout`, even if it is urgent.
        let receiver_id = cluster.storage[1].get_id();
        let groups = cluster.fetch_map().await.placement_groups.clone();
        let mut slots = groups.iter().flat_map(|group| &group.slots);
        assert!(slots.any(|slot| !slot.is_complete && slot.holder == receiver_id));
        cluster.storage[1].machine.kill();
        let map = cluster.admin.wait_for_map(|map| !map.nodes[&receiver_id].is_up).await;
        cluster.world.sleep(SECOND).await;
        let groups = cluster.fetch_map().await.placement_groups.clone();
        let mut slots = groups.iter().flat_map(|group| &group.slots);
        assert_eq!(map.nodes[&receiver_id].membership, Membership::In);
        assert!(slots.all(|slot| slot.is_complete || slot.holder != receiver_id));
    });
}

#[test]
fn a_rebuild_ends_although_one_receiver_is_stalled() {
    run_scenario(3, 9, async |cluster| {
        let failed_id = cluster.storage[0].get_id();
        cluster.storage[1].state.lock().is_rebuild_stalled = true;
        cluster.storage[0].machine.kill();
        cluster.world.sleep(NODE_OUT_TIMEOUT + 15 * SECOND).await;
        assert_eq!(count_assignments(&cluster.get_status().await.unwrap(), failed_id), 0);
    });
}

#[test]
fn a_silent_failure_domain_with_most_nodes_is_rebuilt() {
    run_scenario(3, 15, async |cluster| {
        for node in &cluster.storage[..8] {
            let config = cluster.configure_node(&node.machine);
            cluster.start_configured_storage(
                node,
                NodeConfig { failure_domain: "rack".into(), ..config },
            );
        }
        cluster.world.sleep(5 * SECOND).await;
        let is_spread = |status: &ClusterStatus| {
            status.incomplete_slot_count == 0
                && status.warnings.iter().all(|text| !text.contains("two slots"))
        };
        cluster.wait_for_status(60 * SECOND, is_spread).await;
        cluster.storage[..8].iter().for_each(|node| node.machine.cut_power());
        cluster.wait_until_settled(2 * NODE_OUT_TIMEOUT).await;
    });
}

#[test]
fn a_node_is_rebuilt_although_the_metadata_nodes_keep_restarting() {
    run_scenario(3, 8, async |cluster| {
        cluster.storage[0].machine.kill();
        for _ in 0..5 {
            cluster.world.sleep(NODE_OUT_TIMEOUT).await;
            cluster.metadata.iter().for_each(|machine| cluster.start_metadata(machine));
        }
        let status = cluster.get_status().await.unwrap();
        assert_eq!(count_assignments(&status, cluster.storage[0].get_id()), 0);
    });
}

#[test]
fn a_node_that_keeps_restarting_is_rebuilt() {
    for outage in [SECOND / 2, NODE_OUT_TIMEOUT / 2] {
        run_scenario(3, 8, async |cluster| {
            let groups = cluster.fetch_map().await.placement_groups.clone();
            for restart_count in 0.. {
                cluster.storage[0].machine.kill();
                cluster.world.sleep(outage).await;
                cluster.start_storage(&cluster.storage[0]);
                cluster.world.sleep(SECOND).await;
                if cluster.fetch_map().await.placement_groups != groups {
                    return assert!(restart_count >= 2);
                }
                assert!(restart_count < 25, "no slot was reassigned");
            }
        });
    }
}

#[test]
fn outages_that_are_node_out_timeout_apart_start_no_rebuild() {
    run_scenario(3, 8, async |cluster| {
        let groups = cluster.fetch_map().await.placement_groups.clone();
        for _ in 0..3 {
            cluster.storage[0].machine.kill();
            cluster.world.sleep(NODE_OUT_TIMEOUT).await;
            cluster.start_storage(&cluster.storage[0]);
            cluster.world.sleep(NODE_OUT_TIMEOUT + SECOND).await;
        }
        assert_eq!(cluster.fetch_map().await.placement_groups, groups);
    });
}

#[test]
fn the_status_explains_a_rebuild_without_a_receiver() {
    run_scenario(3, 6, async |mut cluster| {
        cluster.storage[0].machine.kill();
        let has_explanation = |status: &ClusterStatus| {
            status.problems.iter().any(|text| text.contains("can receive 24 lost slots"))
        };
        cluster.wait_for_status(2 * NODE_OUT_TIMEOUT, has_explanation).await;
        cluster.add_storage();
        cluster.wait_until_settled(5 * SECOND).await;
    });
}
