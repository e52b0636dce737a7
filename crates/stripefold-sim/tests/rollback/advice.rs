//! The steps that `stripefold status` names end in a healthy cluster with the newest surviving data.

use stripefold_metadata::recovery::RecoveryStep::{self, *};
use stripefold_protocol::controller::Administer;
use stripefold_sim::{Operator, Overrides, erase_metadata_disks, run_seed};

use crate::*;

/// Checks that the advised commands succeed, and that they are `expected`.
async fn check_advised_steps(operator: &mut Operator, expected: &[RecoveryStep]) {
    let mut steps = operator.follow_advice().await;
    steps.retain(|step| *step != Wait);
    assert_eq!((&steps[..], operator.failed_command_count), (expected, 0));
}

fn list_names(nodes: &[SimulatedNode]) -> BTreeSet<String> {
    nodes.iter().map(|node| node.machine.get_name().to_owned()).collect()
}

#[test]
fn random_states_are_recovered() {
    for seed in 0..12 {
        let result = run_seed(seed, &Overrides { recovery_state: true, ..Overrides::default() });
        result.unwrap_or_else(|failure| panic!("seed {seed} failed {failure}"));
    }
}

#[test]
fn random_states_are_recovered_despite_partitions_and_moved_nodes() {
    let overrides = Overrides { recovery_state: true, ..Overrides::default() };
    for seed in (stripefold_sim::FIRST_RECOVERY_FAULT_SEED..).take(12) {
        run_seed(seed, &overrides).unwrap_or_else(|failure| panic!("seed {seed} failed {failure}"));
    }
}

/// In these, an old map has a replaced storage node, or lacks an added shard.
#[test]
fn advice_follows_the_map_of_the_storage_nodes() {
    let overrides = Overrides { recovery_state: true, ..Overrides::default() };
    for seed in [1_000_036, 1_000_154, 2_000_026] {
        run_seed(seed, &overrides).unwrap_or_else(|failure| panic!("seed {seed} failed {failure}"));
    }
}

#[test]
fn random_states_are_recovered_despite_added_shards_and_accepted_losses() {
    let overrides = Overrides { recovery_state: true, ..Overrides::default() };
    for seed in (2 * stripefold_sim::FIRST_RECOVERY_FAULT_SEED..).take(12) {
        run_seed(seed, &overrides).unwrap_or_else(|failure| panic!("seed {seed} failed {failure}"));
    }
}

#[test]
fn disks_that_are_mounted_over_the_current_directories_lose_nothing() {
    for can_unmount in [true, false] {
        run_scenario(async |fixture| {
            let (nodes, mut operator) = (&fixture.metadata[1..], Operator::new(&fixture.cluster));
            let mut mounted_disks = Vec::new();
            for node in nodes.chunks(1) {
                mounted_disks.extend(copy_disks(node));
                erase_metadata_disks(node);
                fixture.world.sleep(10 * SECOND).await;
            }
            fixture.write_files(&fixture.writer, 10..20).await;
            let mut expected = vec![AcceptRollback(Default::default()), RepairShards];
            if can_unmount {
                operator.current_disks.extend(list_names(nodes).into_iter().zip(copy_disks(nodes)));
                expected = vec![MountDisks(list_names(nodes))];
            }
            restore_disks(nodes, &mounted_disks);
            start_nodes(nodes);
            check_advised_steps(&mut operator, &expected).await;
            fixture.check_recovery(0..20).await;
        });
    }
}

/// Rolls back the nodes of one shard to a copy with the files `0..20`, except for `lagging_count`
/// nodes that have been down since before it.
fn check_witnessed_rollback(lagging_count: usize) {
    let mut options = ClusterOptions { metadata_node_count: 6, ..Default::default() };
    (options.settings.metadata_replica_count, options.settings.shard_count) = (Some(3), Some(3));
    run_scenario_with_options(options, async |fixture| {
        let map = fixture.cluster.get_admin().get_map();
        let list_replicas = |number| {
            BTreeSet::from_iter(map.get_replicas(fixture.locate_file(number).0.get_shard().into()))
        };
        let mut nodes = fixture.metadata.clone();
        nodes
            .retain(|node| list_replicas(0).contains(&fixture.cluster.find_node_id(node).unwrap()));
        let (lagging_nodes, copied_nodes) = nodes.split_at(lagging_count);
        kill_nodes(lagging_nodes);
        fixture.write_files(&fixture.writer, 10..20).await;
        fixture.world.sleep(SECOND).await;
        let old_disks = copy_disks(copied_nodes);
        fixture.write_files(&fixture.writer, 20..30).await;
        // A restart reports the log counter to the nodes that share no group with this one.
        start_nodes(copied_nodes);
        fixture.world.sleep(5 * SECOND).await;
        restore_disks(copied_nodes, &old_disks);
        start_nodes(&nodes);
        fixture.check_refusal("the disk is rolled back").await;

        let expected = [AcceptRollback(Default::default()), RepairShards];
        check_advised_steps(&mut Operator::new(&fixture.cluster), &expected).await;
        let is_kept = |number: &u64| *number < 20 || list_replicas(*number) != list_replicas(0);
        fixture.check_recovery((0..30).filter(is_kept)).await;
    });
}

#[test]
fn shard_continues_from_disks_that_other_nodes_know_to_be_rolled_back() {
    check_witnessed_rollback(0);
}

#[test]
fn rolled_back_disk_is_preferred_to_an_intact_one_with_less_data() {
    check_witnessed_rollback(1);
}

#[test]
fn outdated_disk_keeps_its_shards_if_it_also_recreates_a_lost_one() {
    let mut options = ClusterOptions { metadata_node_count: 6, ..Default::default() };
    (options.settings.metadata_replica_count, options.settings.shard_count) = (Some(3), Some(4));
    run_scenario_with_options(options, async |fixture| {
        let Fixture { world, cluster, metadata, writer, .. } = &fixture;
        // The replicas move to their final nodes.
        world.sleep(RECOVERY_TIMEOUT).await;
        let inode = writer.lookup(&fixture.locate_file(0)).await.unwrap().unwrap();
        let map = cluster.get_admin().get_map();
        let has_file_but_not_all_shards = |node: &SimulatedNode| {
            let id = cluster.find_node_id(node).unwrap();
            map.get_replicas(inode.get_shard().into()).contains(&id)
                && map.raft_groups[1..].iter().any(|ids| !ids.contains(&id))
        };
        let index = metadata.iter().position(has_file_but_not_all_shards).unwrap();
        let survivor = &metadata[index..=index];
        let old_disk = copy_disks(survivor);
        erase_metadata_disks(survivor);
        world.sleep(RECOVERY_TIMEOUT).await;
        writer.machine.kill();
        kill_nodes(metadata);
        metadata.iter().for_each(|node| node.machine.get_disk().corrupt_stores());
        restore_disks(survivor, &old_disk);
        start_nodes(metadata);
        fixture.check_refusal("the store is corrupt").await;

        Operator::new(cluster).follow_advice().await;
        let content = fixture.start_mount().await.unwrap().read_file(inode).await;
        assert_eq!(content.map(|content| content == generate_content(0, FILE_LENGTH)), Ok(true));
    });
}

#[test]
fn backup_is_restored_beside_damaged_disks() {
    for damaged_count in [2, 3] {
        run_scenario(async |fixture| {
            let (_, file) = fixture.create_backup().await;
            kill_nodes(&fixture.metadata);
            let nodes = &fixture.metadata[..damaged_count];
            nodes.iter().for_each(|node| node.machine.get_disk().corrupt_stores());
            start_nodes(&fixture.metadata);
            fixture.restore_backup(&file).await.unwrap();
            check_advised_steps(&mut Operator::new(&fixture.cluster), &[RepairShards]).await;
            fixture.check_recovery(0..10).await;
        });
    }
}

#[test]
fn empty_disks_do_not_pass_for_groups_with_a_leader() {
    run_scenario(async |fixture| {
        erase_metadata_disks(&fixture.metadata);
        let (operator, options) = (Operator::new(&fixture.cluster), RecoveryOptions::default());
        let error = accept_rollback(&operator.start_process(), options).await.unwrap_err();
        assert!(error.to_string().contains("empty data directories"), "{error}");
        let expected =
            [MountDisks(list_names(&fixture.metadata)), RestoreBackup(options), CreateCluster];
        assert_eq!(operator.fetch_advice().await, expected);
    });
}

#[test]
fn storage_nodes_beyond_the_parity_are_given_up_only_after_the_advice_to_start_them() {
    run_scenario(async |fixture| {
        let (operator, nodes) = (Operator::new(&fixture.cluster), &fixture.storage[..3]);
        kill_nodes(nodes);
        fixture.world.sleep(5 * SECOND).await;
        let advice = operator.fetch_advice().await;
        let [StartNodes(names), AbandonStorageNode(id)] = &advice[..] else { panic!("{advice:?}") };
        assert_eq!(*names, list_names(nodes));
        fixture.cluster.administer(Administer::RemoveNode(*id)).await.unwrap_err();
        fixture.cluster.administer(Administer::AbandonNode(*id)).await.unwrap();
    });
}
