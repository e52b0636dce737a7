//! Founding and restarts.

use std::time::Duration;

use stripefold_disk::write_record_file;
use stripefold_protocol::controller::{GetClusterMap, HeartbeatVerdict};
use stripefold_protocol::{ClusterMap, NodeKind, RaftGroupId, Role, ShardId};
use stripefold_rpc::ClusterClient;
use stripefold_sim_platform::{CrashKind, Simulation};

use crate::harness::*;

#[test]
fn eight_storage_nodes_are_usable_within_two_seconds_without_data_movement() {
    run_scenario(3, 8, async |cluster| {
        assert!(cluster.world.now() < 2 * SECOND, "took {:?}", cluster.world.now());
        cluster.check_and_raise_shards(0).await;
        cluster.world.sleep(15 * SECOND).await;
        let map = cluster.fetch_map().await;
        assert_eq!((map.shard_count, map.placement_groups.len()), (6, 32));
        assert!(map.placement_groups.iter().all(|group| group.epoch == 1));
        let status = cluster.get_status().await.unwrap();
        assert_eq!(status.warnings, [""; 0]);
        assert!(compute_spread(&status, NodeKind::Metadata, |entry| entry.leader_count) <= 1);
    });
}

#[test]
fn founding_waits_for_every_metadata_address() {
    Simulation::new(1).run(async |world| {
        let cluster = Cluster::new(world, 3);
        cluster.metadata[..2].iter().for_each(|machine| cluster.start_metadata(machine));
        cluster.world.sleep(20 * SECOND).await;
        assert_eq!(cluster.admin.get_map().version, 0);
        cluster.start_metadata(&cluster.metadata[2]);
        cluster.get_status().await.unwrap();
    });
}

#[test]
fn founding_survives_a_power_loss_at_any_disk_operation() {
    for seed in list_seeds(120) {
        Simulation::new(seed).run(async |world| {
            let mut cluster = Cluster::new(world, 3);
            let failed_node = cluster.metadata[seed as usize % 3].clone();
            failed_node.get_disk().crash_after_operations(seed / 3 % 60, CrashKind::PowerLoss);
            cluster.metadata.iter().for_each(|machine| cluster.start_metadata(machine));
            (0..6).for_each(|_| cluster.add_storage());
            assert!(cluster.world.wait_until(60 * SECOND, || !failed_node.is_running()).await);
            if cluster.world.generate_bool(0.3) {
                failed_node.get_disk().wipe();
            }
            cluster.world.sleep(cluster.world.generate_duration(Duration::ZERO..=SECOND)).await;
            cluster.start_metadata(&failed_node);
            cluster.wait_until_settled(30 * SECOND).await;
            cluster.check_and_raise_shards(0).await;
        });
    }
}

#[test]
fn a_restart_of_everything_in_any_order_moves_nothing() {
    run_scenario(3, 8, async |cluster| {
        cluster.check_and_raise_shards(0).await;
        let old_map = cluster.fetch_map().await;
        cluster.metadata.iter().for_each(|machine| machine.cut_power());
        cluster.storage.iter().for_each(|node| node.machine.cut_power());
        let mut indexes: Vec<usize> = (0..11).collect();
        let mut metadata_start_times = Vec::new();
        while !indexes.is_empty() {
            cluster.world.sleep(cluster.world.generate_duration(Duration::ZERO..=SECOND)).await;
            match indexes.swap_remove(cluster.world.generate_in_range(0..indexes.len())) {
                index @ 0..3 => {
                    metadata_start_times.push(cluster.world.now());
                    cluster.start_metadata(&cluster.metadata[index]);
                }
                index => cluster.start_storage(&cluster.storage[index - 3]),
            }
        }
        cluster.wait_until_settled(4 * SECOND).await;
        cluster.check_and_raise_shards(1).await;
        let map = cluster.fetch_map().await;
        assert_eq!(map.placement_groups, old_map.placement_groups);
        let mut replica_lists = [map.raft_groups.clone(), old_map.raft_groups.clone()];
        // A node that starts over 3 s after the election is marked down and loses its rank as the
        // preferred leader, but keeps its replicas.
        if metadata_start_times[2] - metadata_start_times[1] > 3 * SECOND {
            replica_lists.iter_mut().flatten().for_each(|replicas| replicas.sort());
        }
        assert_eq!(replica_lists[0], replica_lists[1]);
    });
}

#[test]
fn a_lone_restarted_node_serves_its_cached_map() {
    run_scenario(3, 6, async |cluster| {
        cluster.world.sleep(3 * SECOND).await;
        let map = cluster.fetch_map().await;
        cluster.metadata.iter().for_each(|machine| machine.kill());
        cluster.start_metadata(&cluster.metadata[1]);
        cluster.world.sleep(10 * SECOND).await;
        let request = GetClusterMap { known_version: 0, should_wait: false };
        let address = cluster.config.metadata_addresses[1].clone();
        let update = cluster.admin.get_rpc().call(&address, &request, SECOND).await;
        assert_eq!(update.unwrap().unwrap().changes, *map);
    });
}

#[test]
fn a_metadata_tier_on_empty_disks_refuses_storage_nodes_with_data() {
    run_scenario(3, 6, async |mut cluster| {
        cluster.storage.iter().for_each(|node| node.state.lock().fragment_count = 5);
        for machine in &cluster.metadata {
            machine.kill();
            machine.get_disk().wipe();
        }
        cluster.metadata.iter().for_each(|machine| cluster.start_metadata(machine));
        cluster.start_storage(&cluster.storage[0]);
        cluster.world.sleep(10 * SECOND).await;
        for node in &cluster.storage {
            assert_eq!(node.state.lock().verdict, Some(HeartbeatVerdict::Foreign));
        }

        // Empty storage nodes do not complete that founding, even once the others have exited.
        cluster.storage.iter().for_each(|node| cluster.start_with_empty_disk(node));
        cluster.metadata.iter().for_each(|machine| cluster.start_metadata(machine));
        cluster.world.sleep(10 * SECOND).await;
        let platform = cluster.admin_machine.start(Role::Admin);
        cluster.admin =
            ClusterClient::new(platform.runtime, platform.network, cluster.config.clone());
        let status = cluster.get_status().await.unwrap();
        assert_eq!(list_live_nodes(&status, NodeKind::Storage).len(), 6);
        assert!(status.problems[0].contains("belongs to an earlier file system"), "{status:?}");
        assert_eq!(cluster.fetch_map().await.count_writable_shards(), 0);
    });
}

#[test]
fn two_empty_disks_do_not_found_a_second_cluster() {
    run_scenario(3, 6, async |cluster| {
        cluster.check_and_raise_shards(0).await;
        let snapshots: Vec<_> = (cluster.metadata[..2].iter())
            .map(|machine| {
                machine.kill();
                let snapshot = machine.get_disk().create_snapshot();
                machine.get_disk().wipe();
                snapshot
            })
            .collect();
        cluster.metadata[..2].iter().for_each(|machine| cluster.start_metadata(machine));
        cluster.world.sleep(20 * SECOND).await;
        assert!(cluster.get_status().await.is_err());

        for (machine, snapshot) in cluster.metadata.iter().zip(&snapshots) {
            machine.kill();
            machine.get_disk().restore_snapshot(snapshot);
            cluster.start_metadata(machine);
        }
        cluster.wait_until_settled(10 * SECOND).await;
        cluster.check_and_raise_shards(1).await;
    });
}

#[test]
fn shards_restart_while_the_controller_has_no_quorum() {
    Simulation::new(1).run(async |world| {
        let mut cluster = Cluster::new(world, 7);
        cluster.config.settings.metadata_replica_count = Some(3);
        cluster.metadata.iter().for_each(|machine| cluster.start_metadata(machine));
        cluster.world.sleep(5 * SECOND).await;
        cluster.check_and_raise_shards(0).await;
        let map = cluster.fetch_map().await;
        let dead_ids = &map.get_replicas(RaftGroupId::CONTROLLER)[..2];
        for machine in &cluster.metadata {
            machine.cut_power();
            if dead_ids.iter().all(|id| map.nodes[id].name != machine.get_name()) {
                cluster.start_metadata(machine);
            }
        }
        assert!(cluster.get_status().await.is_err());
        let has_quorum = |shard: &ShardId| {
            dead_ids.iter().any(|id| !map.get_replicas((*shard).into()).contains(id))
        };
        let shards: Vec<_> = (0..map.shard_count).map(ShardId).filter(has_quorum).collect();
        assert!(shards.len() >= 7, "{shards:?}");
        for shard in shards {
            cluster.check_and_raise_shard(shard, 1).await;
        }
    });
}

#[test]
fn storage_nodes_that_start_one_by_one_get_one_layout() {
    Simulation::new(1).run(async |world| {
        let mut cluster = Cluster::new(world, 5);
        cluster.metadata.iter().for_each(|machine| cluster.start_metadata(machine));
        for _ in 0..60 {
            cluster.add_storage();
            cluster.world.sleep(SECOND / 10).await;
        }
        cluster.wait_until_settled(4 * SECOND).await;
        cluster.world.sleep(3 * SECOND).await;
        for group in &cluster.fetch_map().await.placement_groups {
            assert_eq!((group.code.get_width(), group.epoch), (11, 1));
        }
    });
}

#[test]
fn empty_controller_state_beside_a_map_with_placement_groups_ends_the_process() {
    run_scenario(1, 6, async |cluster| {
        let machine = &cluster.metadata[0];
        cluster.world.sleep(2 * SECOND).await;
        let mut map = ClusterMap::clone(&*cluster.fetch_map().await);
        let node_id = cluster.find_id(machine).await;
        machine.kill();
        let disk = machine.start(Role::Node).disk;
        disk.remove_store(&format!("{node_id}-raft-state")).unwrap();
        for name in disk.list_files().unwrap().iter().filter(|name| name.contains("raft-log")) {
            disk.remove_file(name).unwrap();
        }
        map.replica_plan.founded_group_count = 0;
        write_record_file(&*disk, "cluster-map", &map).await.unwrap();
        machine.kill();
        cluster.start_metadata(machine);
        assert!(cluster.world.wait_until(5 * SECOND, || !machine.is_running()).await);
        assert!(machine.get_exit_reason().unwrap().contains("controller's state is empty"));
    });
}
