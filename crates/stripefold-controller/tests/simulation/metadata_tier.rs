//! Replacement, addition and removal of metadata nodes and shards.

use stripefold_protocol::controller::{Administer, ClusterStatus, Health};
use stripefold_protocol::{Error, NodeId, NodeKind, ShardId};
use stripefold_sim_platform::Machine;

use crate::harness::*;

fn is_balanced(status: &ClusterStatus) -> bool {
    status.health == Health::Ok
        && compute_spread(status, NodeKind::Metadata, |entry| entry.assignment_count) <= 1
        // The controller's leader is not balanced.
        && compute_spread(status, NodeKind::Metadata, |entry| entry.leader_count) <= 2
        && list_live_nodes(status, NodeKind::Metadata).iter().all(|entry| entry.leader_count > 0)
}

/// Applies `damage` to a stopped node, which must return under a new identity with every write.
fn check_identity_replacement<T>(prepare: impl Fn(&Machine) -> T, damage: impl Fn(&Machine, T)) {
    run_scenario(3, 6, async |cluster| {
        let failed_node = cluster.world.choose_item(&cluster.metadata);
        let old_id = cluster.find_id(failed_node).await;
        cluster.check_and_raise_shards(0).await;
        let preparation = prepare(failed_node);
        cluster.check_and_raise_shards(1).await;
        cluster.world.sleep(3 * SECOND).await;
        failed_node.kill();
        damage(failed_node, preparation);
        cluster.start_metadata(failed_node);

        let is_replaced = |status: &ClusterStatus| {
            status.health == Health::Ok && status.nodes.iter().all(|entry| entry.node.id != old_id)
        };
        cluster.wait_for_status(NODE_OUT_TIMEOUT / 2, is_replaced).await;
        let has_no_old_files = || {
            failed_node
                .get_disk()
                .list_files()
                .iter()
                .all(|name| !name.contains(&old_id.to_string()))
        };
        assert!(cluster.world.wait_until(3 * SECOND, has_no_old_files).await);
        cluster
            .metadata
            .iter()
            .find(|other| other.get_name() != failed_node.get_name())
            .unwrap()
            .kill();
        cluster.check_and_raise_shards(2).await;
    });
}

#[test]
fn an_empty_disk_replaces_its_old_identity() {
    check_identity_replacement(|_| (), |machine, ()| machine.get_disk().wipe());
}

#[test]
fn a_rolled_back_disk_replaces_its_old_identity() {
    check_identity_replacement(
        |machine| machine.get_disk().create_snapshot(),
        |machine, snapshot| machine.get_disk().restore_snapshot(&snapshot),
    );
}

#[test]
fn a_corrupt_store_replaces_its_old_identity() {
    check_identity_replacement(|_| (), |machine, ()| machine.get_disk().corrupt_stores());
}

#[test]
fn a_second_failure_of_a_node_during_its_replacement_stops_no_group() {
    for delay in (0..12).map(|index| SECOND * index / 20) {
        run_scenario(3, 6, async |cluster| {
            let failed_node = cluster.world.choose_item(&cluster.metadata);
            cluster.check_and_raise_shards(0).await;
            failed_node.kill();
            failed_node.get_disk().wipe();
            cluster.start_metadata(failed_node);
            let is_moving = || !cluster.admin.get_map().replica_plan.leaving_replicas.is_empty();
            assert!(cluster.world.wait_until(10 * SECOND, is_moving).await);
            cluster.world.sleep(delay).await;
            failed_node.kill();
            cluster.check_and_raise_shards(1).await;
        });
    }
}

/// The requests for the status probe the node, which must not keep it up.
#[test]
fn a_node_with_a_hung_disk_is_replaced_and_joins_again_when_the_disk_works() {
    run_scenario(4, 6, async |cluster| {
        cluster.wait_until_settled(30 * SECOND).await;
        let hung_node = cluster.world.choose_item(&cluster.metadata);
        let id = cluster.find_id(hung_node).await;
        hung_node.get_disk().stall_syncs(120 * SECOND);
        cluster.check_and_raise_shards(0).await;
        let is_replaced = |status: &ClusterStatus| {
            status.health == Health::Ok && count_assignments(status, id) == 0
        };
        cluster.wait_for_status(NODE_OUT_TIMEOUT + 40 * SECOND, is_replaced).await;

        let mut nodes = cluster.metadata.iter();
        nodes.find(|other| other.get_name() != hung_node.get_name()).unwrap().kill();
        cluster.check_and_raise_shards(1).await;
        let has_joined = |status: &ClusterStatus| {
            status.health == Health::Ok && count_assignments(status, id) > 0
        };
        cluster.wait_for_status(150 * SECOND, has_joined).await;
        cluster.check_and_raise_shards(2).await;
    });
}

#[test]
fn hung_disk_of_an_idle_node_is_noticed() {
    run_scenario(3, 6, async |cluster| {
        cluster.world.sleep(30 * SECOND).await;
        cluster.world.choose_item(&cluster.metadata).get_disk().stall_syncs(120 * SECOND);
        let is_down =
            |status: &ClusterStatus| list_live_nodes(status, NodeKind::Metadata).len() == 2;
        cluster.wait_for_status(50 * SECOND, is_down).await;
    });
}

#[test]
fn hung_disks_of_all_nodes_replace_no_node() {
    run_scenario(3, 6, async |cluster| {
        cluster.check_and_raise_shards(0).await;
        let get_versions = || {
            let map = cluster.admin.get_map();
            let nodes = map.nodes.values().filter(|node| node.kind == NodeKind::Metadata);
            Vec::from_iter(nodes.map(|node| node.version))
        };
        let expected_versions = get_versions();
        cluster.metadata.iter().for_each(|node| node.get_disk().stall_syncs(60 * SECOND));
        cluster.storage[0].machine.kill();
        cluster.world.sleep(70 * SECOND).await;
        cluster.check_and_raise_shards(1).await;
        assert_eq!(get_versions(), expected_versions);
    });
}

#[test]
fn corrupt_identity_and_map_files_keep_the_identity() {
    run_scenario(3, 6, async |cluster| {
        let failed_node = cluster.world.choose_item(&cluster.metadata);
        let id = cluster.find_id(failed_node).await;
        cluster.check_and_raise_shards(0).await;
        failed_node.kill();
        failed_node.get_disk().flip_bit("metadata-identity", 6);
        failed_node.get_disk().flip_bit("cluster-map", 6);
        cluster.start_metadata(failed_node);
        cluster.world.sleep(5 * SECOND).await;
        cluster.wait_until_settled(SECOND).await;
        assert_eq!(cluster.find_id(failed_node).await, id);
        cluster.check_and_raise_shards(1).await;
    });
}

#[test]
fn a_disk_of_a_replaced_identity_joins_again() {
    run_scenario(3, 6, async |cluster| {
        let failed_node = &cluster.metadata[0];
        let snapshot = failed_node.get_disk().create_snapshot();
        for should_restore in [false, true] {
            let old_id = cluster.find_id(failed_node).await;
            failed_node.kill();
            failed_node.get_disk().wipe();
            if should_restore {
                failed_node.get_disk().restore_snapshot(&snapshot);
            }
            cluster.start_metadata(failed_node);
            cluster
                .wait_for_status(10 * SECOND, |status| count_assignments(status, old_id) == 0)
                .await;
            cluster.wait_until_settled(10 * SECOND).await;
            cluster.check_and_raise_shards(should_restore.into()).await;
            cluster.world.sleep(3 * SECOND).await;
        }
    });
}

#[test]
fn a_dead_replica_is_replaced_and_returns_to_its_share() {
    run_scenario(4, 6, async |cluster| {
        cluster.check_and_raise_shards(0).await;
        let failed_node = cluster.find_controller_leader().await;
        let id = cluster.find_id(failed_node).await;
        failed_node.kill();
        cluster.wait_for_status(5 * SECOND, |status| status.health == Health::Degraded).await;
        let status = cluster.wait_until_settled(NODE_OUT_TIMEOUT + 10 * SECOND).await;
        assert_eq!(count_assignments(&status, id), 0);
        cluster.check_and_raise_shards(1).await;

        cluster.start_metadata(failed_node);
        let has_returned =
            |status: &ClusterStatus| count_assignments(status, id) > 0 && is_balanced(status);
        cluster.wait_for_status(30 * SECOND, has_returned).await;
        cluster.check_and_raise_shards(2).await;
    });
}

#[test]
fn added_nodes_get_replicas_and_every_founder_can_be_removed() {
    run_scenario(3, 6, async |mut cluster| {
        cluster.check_and_raise_shards(0).await;
        let founder_id = cluster.find_id(&cluster.metadata[0]).await;
        for request in [Administer::DrainNode(founder_id), Administer::RemoveNode(founder_id)] {
            assert!(matches!(cluster.administer(request).await, Err(Error::Invalid(_))));
        }
        (0..3).for_each(|_| cluster.add_metadata());
        let has_five_replicas = |status: &ClusterStatus| {
            let nodes = list_live_nodes(status, NodeKind::Metadata);
            nodes.iter().map(|entry| entry.assignment_count).sum::<u32>() == 7 * 5
                && is_balanced(status)
        };
        cluster.wait_for_status(30 * SECOND, has_five_replicas).await;

        for (index, founder) in cluster.metadata[..3].iter().enumerate() {
            let id = cluster.find_id(founder).await;
            if index == 1 {
                check_drain_refusal(&cluster, id).await;
                cluster.config.settings.metadata_replica_count = Some(3);
                for machine in &cluster.metadata[1..] {
                    cluster.start_metadata(machine);
                    cluster.world.sleep(3 * SECOND).await;
                    cluster.wait_until_settled(30 * SECOND).await;
                }
            }
            cluster.administer(Administer::DrainNode(id)).await.unwrap();
            cluster.wait_for_status(30 * SECOND, |status| count_assignments(status, id) == 0).await;
            cluster.administer(Administer::RemoveNode(id)).await.unwrap();
            assert!(cluster.world.wait_until(5 * SECOND, || !founder.is_running()).await);
            assert!(founder.get_exit_reason().unwrap().contains("was removed"));
        }
        cluster.wait_for_status(30 * SECOND, is_balanced).await;
        cluster.check_and_raise_shards(1).await;
    });
}

#[test]
fn removal_of_a_voter_is_refused_while_its_replacement_has_no_data() {
    run_scenario(4, 6, async |mut cluster| {
        cluster.wait_for_status(30 * SECOND, is_balanced).await;
        cluster.wait_until_settled(30 * SECOND).await;
        cluster.check_and_raise_shards(0).await;
        let map = cluster.fetch_map().await;
        let is_controller = |id: &NodeId| map.raft_groups[0].contains(id);
        let index = map.raft_groups.iter().position(|ids| !ids.iter().all(is_controller)).unwrap();
        let mut failed_ids = map.raft_groups[index].clone();
        failed_ids.sort_by_key(is_controller);
        failed_ids.truncate(2);
        let mut failed_nodes = Vec::new();
        for machine in &cluster.metadata {
            if failed_ids.contains(&cluster.find_id(machine).await) {
                failed_nodes.push(machine.clone());
            }
        }
        failed_nodes.iter().for_each(Machine::kill);
        cluster.add_metadata();
        cluster.world.sleep(NODE_OUT_TIMEOUT + 20 * SECOND).await;
        assert_eq!(cluster.fetch_map().await.raft_groups[index].len(), 5);

        for id in failed_ids {
            let error = cluster.administer(Administer::RemoveNode(id)).await.unwrap_err();
            assert!(error.to_string().contains("the live nodes cannot rebuild"), "{error}");
        }
        cluster.start_metadata(&failed_nodes[0]);
        cluster.wait_for_status(60 * SECOND, |status| status.health == Health::Ok).await;
        cluster.check_and_raise_shards(1).await;
    });
}

async fn check_drain_refusal(cluster: &Cluster, id: NodeId) {
    let error = cluster.administer(Administer::DrainNode(id)).await.unwrap_err().to_string();
    assert!(error.contains("would leave 4 live metadata nodes, but its groups need 5"), "{error}");
}

#[test]
fn drain_that_needs_a_failed_node_is_refused() {
    run_scenario(6, 6, async |cluster| {
        cluster.metadata[5].kill();
        cluster.world.sleep(NODE_OUT_TIMEOUT + 5 * SECOND).await;
        cluster.wait_until_settled(30 * SECOND).await;
        check_drain_refusal(&cluster, cluster.find_id(&cluster.metadata[4]).await).await;
    });
}

#[test]
fn added_shards_count_once_they_serve() {
    run_scenario(3, 6, async |cluster| {
        assert!(cluster.administer(Administer::SetShardCount(5)).await.is_err());
        cluster.metadata[2].kill();
        cluster.administer(Administer::SetShardCount(15)).await.unwrap();
        assert!(
            cluster
                .world
                .wait_until(5 * SECOND, || cluster.admin.get_map().shard_count == 15)
                .await
        );
        cluster.check_and_raise_shards(0).await;
        cluster.start_metadata(&cluster.metadata[2]);
        cluster.wait_for_status(15 * SECOND, is_balanced).await;
        cluster.metadata[0].kill();
        cluster.check_and_raise_shards(1).await;
    });
}

#[test]
fn shard_added_while_a_node_is_down_has_all_its_founders() {
    run_scenario(3, 6, async |cluster| {
        let id = cluster.find_id(&cluster.metadata[2]).await;
        cluster.metadata[2].kill();
        cluster.world.sleep(6 * SECOND).await;
        assert!(!cluster.fetch_map().await.nodes[&id].is_up);
        cluster.administer(Administer::SetShardCount(7)).await.unwrap();
        assert_eq!(cluster.fetch_map().await.raft_groups[7].len(), 3);
        cluster.start_metadata(&cluster.metadata[2]);
        cluster.wait_until_settled(20 * SECOND).await;
        cluster.check_and_raise_shards(0).await;
    });
}

#[test]
fn a_revoked_certificate_is_refused() {
    run_scenario(3, 6, async |cluster| {
        let request = Administer::RevokeCertificate(cluster.admin_machine.get_certificate_id());
        // The reply can be lost with the connection.
        cluster.administer(request).await.ok();
        cluster.world.sleep(SECOND).await;
        assert!(cluster.get_status().await.is_err());
    });
}

#[test]
fn replicas_converge_after_faults_in_the_middle_of_moves() {
    run_scenario(4, 6, async |mut cluster| {
        let world = cluster.world.clone();
        for round in 0..12 {
            if round % 5 == 4 {
                cluster.add_metadata();
            }
            let id = cluster.find_id(world.choose_item(&cluster.metadata[..4])).await;
            let requests = [Administer::DrainNode(id), Administer::ResumeNode(id)];
            let result = cluster.administer(world.choose_item(&requests).clone()).await;
            assert!(matches!(result, Ok(()) | Err(Error::Invalid(_))), "{result:?}");
            world.sleep(world.generate_duration(SECOND / 100..=SECOND)).await;

            let failed_node = world.choose_item(&cluster.metadata);
            let fault_index = world.generate_in_range(0..5);
            match fault_index {
                0 => failed_node.pause(),
                1 => world.get_network().isolate_machine(failed_node),
                2 => cluster.metadata.iter().for_each(Machine::cut_power),
                _ => failed_node.cut_power(),
            }
            if fault_index == 3 {
                failed_node.get_disk().wipe();
            }
            world.sleep(world.generate_duration(SECOND / 100..=2 * NODE_OUT_TIMEOUT)).await;
            failed_node.resume();
            world.get_network().heal_partitions();
            for machine in cluster.metadata.iter().filter(|machine| !machine.is_running()) {
                assert_eq!(machine.get_exit_reason(), None);
                cluster.start_metadata(machine);
            }
            let is_fully_replicated = |status: &ClusterStatus| {
                status.health == Health::Ok
                    && list_live_nodes(status, NodeKind::Metadata).len() == cluster.metadata.len()
            };
            cluster.wait_for_status(30 * SECOND, is_fully_replicated).await;
            cluster.check_and_raise_shards(round).await;
        }
        for machine in &cluster.metadata {
            cluster
                .administer(Administer::ResumeNode(cluster.find_id(machine).await))
                .await
                .unwrap();
        }
        cluster.wait_for_status(60 * SECOND, is_balanced).await;
    });
}

#[test]
fn cluster_recovers_when_all_addresses_change_at_once() {
    run_scenario(5, 6, async |mut cluster| {
        let node_ids = Vec::from_iter(cluster.fetch_map().await.nodes.keys().copied());
        cluster.check_and_raise_shards(0).await;
        for (value, port) in [(1, 7001), (2, 7000)] {
            cluster.move_all_nodes(port);
            cluster.wait_until_settled(10 * SECOND).await;
            cluster.check_and_raise_shards(value).await;
            let map = cluster.fetch_map().await;
            assert_eq!(Vec::from_iter(map.nodes.keys().copied()), node_ids);
            assert!(map.nodes.values().all(|node| node.address.ends_with(&format!(":{port}"))));
        }
    });
}

#[test]
fn two_busy_shards_of_one_node_get_different_leaders_and_keep_them() {
    run_scenario(3, 6, async |cluster| {
        let map = cluster.fetch_map().await;
        let get_preferred_leader = |shard: &ShardId| map.get_replicas((*shard).into())[0];
        let mut shards = Vec::from_iter((0..map.shard_count).map(ShardId));
        shards.retain(|shard| get_preferred_leader(shard) == get_preferred_leader(&ShardId(0)));
        let run_load = async |second_count, read_count| {
            for _ in 0..second_count {
                for shard in &shards {
                    cluster.read_shard(*shard, read_count).await;
                }
                cluster.world.sleep(SECOND).await;
            }
            [0, 1].map(|index| cluster.admin.get_leader_hint(shards[index].into()).unwrap())
        };
        let leaders = run_load(20, 1000).await;
        assert_eq!(leaders[0], leaders[1]);
        let leaders = run_load(25, 6000).await;
        assert_ne!(leaders[0], leaders[1]);
        let plan_version = cluster.fetch_map().await.replica_plan.version;
        assert_eq!(run_load(20, 6000).await, leaders);
        assert_eq!(cluster.fetch_map().await.replica_plan.version, plan_version);
        assert!(is_balanced(&cluster.get_status().await.unwrap()));
        cluster.check_and_raise_shards(0).await;
    });
}

#[test]
fn added_nodes_get_shards_of_their_own_once_a_node_is_busy() {
    run_scenario(3, 6, async |mut cluster| {
        (0..4).for_each(|_| cluster.add_metadata());
        let run_load = async |second_count, read_count| {
            for _ in 0..second_count {
                cluster.read_shard(ShardId(0), read_count).await;
                cluster.world.sleep(SECOND).await;
            }
            cluster.fetch_map().await.shard_count
        };
        assert_eq!(run_load(60, 1000).await, 6);
        assert_eq!(run_load(30, 12_000).await, 14);
        assert_eq!(run_load(30, 12_000).await, 14);
        let map = cluster.fetch_map().await;
        let mut leaders = Vec::from_iter(map.raft_groups[1..].iter().map(|replicas| replicas[0]));
        leaders.sort();
        assert!(leaders.chunk_by(PartialEq::eq).map(<[_]>::len).eq([2; 7]), "{leaders:?}");
        cluster.check_and_raise_shards(0).await;
    });
}

#[test]
fn health_is_degraded_while_a_shard_keeps_refusing_a_command() {
    run_scenario(3, 6, async |cluster| {
        // The leaders are balanced.
        cluster.world.sleep(20 * SECOND).await;
        for expected_health in [Health::Ok, Health::Degraded, Health::Degraded] {
            cluster.propose_oversized_command(ShardId(1)).await;
            cluster.world.sleep(10 * SECOND).await;
            let status = cluster.get_status().await.unwrap();
            assert_eq!(status.health, expected_health);
            assert!(status.problems.iter().all(|text| text.contains("keeps refusing")));
        }
        cluster.wait_for_status(60 * SECOND, |status| status.health == Health::Ok).await;
    });
}
