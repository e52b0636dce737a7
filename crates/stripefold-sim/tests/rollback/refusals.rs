//! Combined faults that are beyond the promises, and that the seed search therefore leaves out. The cluster
//! refuses to serve, names the operator's command, and has lost nothing after it.

use stripefold_metadata::recovery::{RecoveryStep, restore_backup};
use stripefold_protocol::controller::TrustReplica;
use stripefold_sim::Operator;

use crate::*;

const ENTRY_PREFIX: u8 = 4;

#[test]
fn damaged_replica_beside_one_that_needs_a_snapshot_waits_for_the_operator() {
    let mut options = ClusterOptions::default();
    options.settings.raft_log_retention = bytesize::ByteSize::kib(16);
    run_scenario_with_options(options, async |fixture| {
        let [intact, damaged, lagging] = [0, 1, 2].map(|index| &fixture.metadata[index]);
        lagging.machine.kill();
        fixture.write_files(&fixture.writer, 10..20).await;
        // These entries push the files out of the log of one shard.
        let directory = fixture.directories[0];
        for index in 0..300 {
            let location = create_location(directory, format!("{index:0200}"));
            fixture.writer.write_file(&location, b"").await.unwrap();
        }
        fixture.writer.client.shut_down().await.unwrap();
        fixture.world.sleep(5 * SECOND).await;
        kill_nodes(&fixture.metadata);
        damaged.drop_shard_keys(|prefix| prefix == ENTRY_PREFIX);
        start_nodes(&fixture.metadata);
        fixture.world.sleep(REFUSAL_DURATION).await;
        let result = async { fixture.read_file(&fixture.start_mount().await?, 0).await }.await;
        assert_eq!(result.map_err(|error| error.to_errno()), Err(Errno::Io));

        let (operator, mut trusted_groups) = (Operator::new(&fixture.cluster), Vec::new());
        let node = fixture.cluster.find_node_id(intact).unwrap();
        while let [RecoveryStep::TrustReplica(group)] = operator.fetch_advice().await[..] {
            assert!(!trusted_groups.contains(&group), "group {group} stays disputed");
            fixture.cluster.call_leader(group, &TrustReplica { group, node }).await.unwrap();
            trusted_groups.push(group);
            fixture.world.sleep(REFUSAL_DURATION).await;
        }
        assert!(trusted_groups.contains(&directory.get_shard().into()), "{trusted_groups:?}");
        fixture.check_recovery(0..20).await;
    });
}

impl Fixture {
    /// Writes file 10, runs all metadata nodes on disks without it, adds a node, and returns the right disks.
    /// If `should_vote`, no node sees a majority at its start, so the groups without a lost commit serve.
    async fn add_node_beside_old_disks(&self, should_vote: bool) {
        self.world.sleep(REFUSAL_DURATION).await;
        let old_disks = copy_disks(&self.metadata);
        self.write_files(&self.writer, 10..11).await;
        self.world.sleep(SECOND).await;
        self.writer.machine.kill();
        kill_nodes(&self.metadata);
        let current_disks = copy_disks(&self.metadata);
        restore_disks(&self.metadata, &old_disks);
        let machines = Vec::from_iter(self.metadata.iter().map(|node| node.machine.clone()));
        for index in (1..machines.len()).filter(|_| should_vote) {
            self.world.get_network().partition_machines(&machines[..index], &machines[index..]);
        }
        start_nodes(&self.metadata);
        self.world.sleep(REFUSAL_DURATION).await;
        self.world.get_network().heal_partitions();
        self.cluster.add_node(NodeKind::Metadata);
        self.world.sleep(REFUSAL_DURATION).await;
        let result = async { self.read_file(&self.start_mount().await?, 10).await }.await;
        assert_eq!(result.map_err(|error| error.to_errno()), Err(Errno::Io));
        restore_disks(&self.metadata, &current_disks);
        start_nodes(&self.metadata);
    }
}

#[test]
fn node_that_is_added_beside_old_disks_that_never_vote_needs_no_operator() {
    run_scenario(async |fixture| {
        fixture.add_node_beside_old_disks(false).await;
        fixture.check_recovery(0..11).await;
    });
}

#[test]
fn node_that_has_witnessed_old_disks_makes_the_return_of_the_right_ones_a_rollback() {
    run_scenario(async |fixture| {
        fixture.add_node_beside_old_disks(true).await;
        fixture.check_refusal("rolled").await;
        let steps = Operator::new(&fixture.cluster).follow_advice().await;
        let is_rollback = |step| matches!(step, &RecoveryStep::AcceptRollback(_));
        assert!(steps.iter().any(is_rollback), "{steps:?}");
        fixture.check_recovery(0..11).await;
    });
}

#[test]
fn rollback_without_any_storage_node_needs_an_accepted_data_loss() {
    run_scenario(async |fixture| {
        let Fixture { world, cluster, metadata, .. } = &fixture;
        fixture.writer.machine.kill();
        metadata[2].machine.kill();
        (0..8).for_each(|_| _ = cluster.add_node(NodeKind::Storage));
        world.sleep(RECOVERY_TIMEOUT).await;
        let storage = cluster.get_nodes(NodeKind::Storage);
        kill_nodes(&storage);
        kill_nodes(metadata);
        metadata[2].start();
        world.sleep(3 * SECOND).await;
        let error = fixture.accept_rollback(true).await.unwrap_err();
        assert!(error.to_string().contains("no storage node answers"), "{error}");

        start_nodes(&storage);
        fixture.accept_rollback(true).await.unwrap();
        stripefold_sim::erase_metadata_disks(&metadata[..2]);
        Operator::new(cluster).follow_advice().await;
        fixture.check_recovery(0..10).await;
    });
}

impl Fixture {
    /// Adds storage nodes while `metadata[2]` and `storage[0]` are down, and then runs only these two.
    async fn run_only_stale_nodes(&self) {
        let stale_nodes = [self.metadata[2].clone(), self.storage[0].clone()];
        self.writer.machine.kill();
        kill_nodes(&stale_nodes);
        start_nodes(&self.storage[1..]);
        (0..8).for_each(|_| _ = self.cluster.add_node(NodeKind::Storage));
        self.world.sleep(RECOVERY_TIMEOUT).await;
        kill_nodes(&self.cluster.get_nodes(NodeKind::Storage));
        kill_nodes(&self.metadata);
        start_nodes(&stale_nodes);
        self.world.sleep(3 * SECOND).await;
    }
}

#[test]
fn rollback_with_one_stale_storage_node_is_refused() {
    let mut options = ClusterOptions::default();
    options.settings.node_out_timeout = 10 * SECOND;
    for are_nodes_marked_down in [false, true] {
        run_scenario_with_options(options.clone(), async |fixture| {
            let Fixture { world, cluster, metadata, .. } = &fixture;
            if are_nodes_marked_down {
                kill_nodes(&fixture.storage[1..]);
                world.sleep(8 * SECOND).await;
            }
            fixture.run_only_stale_nodes().await;
            let mut operator = Operator::new(cluster);
            let options = RecoveryOptions { should_ignore_unreachable: true, ..Default::default() };
            let error = accept_rollback(&operator.start_process(), options).await.unwrap_err();
            assert!(error.to_string().contains("7 of 8 storage nodes do not answer"), "{error}");

            // Two silent nodes need no further flag.
            let storage = cluster.get_nodes(NodeKind::Storage);
            start_nodes(&storage[3..]);
            accept_rollback(&operator.start_process(), options).await.unwrap();
            stripefold_sim::erase_metadata_disks(&metadata[..2]);
            operator.follow_advice().await;
            fixture.check_recovery(0..10).await;
        });
    }
}

#[test]
fn rollback_counts_no_storage_node_on_an_empty_disk_as_a_witness() {
    let mut options = ClusterOptions::default();
    options.settings.node_out_timeout = 10 * SECOND;
    run_scenario_with_options(options, async |fixture| {
        let Fixture { world, cluster, metadata, storage, .. } = &fixture;
        fixture.run_only_stale_nodes().await;
        let unmounted_disks = copy_disks(&storage[1..]);
        storage[1..].iter().for_each(|node| node.machine.get_disk().wipe());
        start_nodes(&storage[1..]);
        world.sleep(3 * SECOND).await;
        let mut operator = Operator::new(cluster);
        let options = RecoveryOptions { should_ignore_unreachable: true, ..Default::default() };
        let result = accept_rollback(&operator.start_process(), options).await;

        restore_disks(&storage[1..], &unmounted_disks);
        start_nodes(&cluster.get_nodes(NodeKind::Storage));
        accept_rollback(&operator.start_process(), options).await.unwrap();
        stripefold_sim::erase_metadata_disks(&metadata[..2]);
        operator.follow_advice().await;
        fixture.check_recovery(0..10).await;
        let error = result.unwrap_err();
        assert!(error.to_string().contains("7 of 8 storage nodes do not answer"), "{error}");
    });
}

/// Nodes that have missed a map have also missed the release of their slots.
#[test]
fn rollback_with_a_quorum_of_stale_storage_nodes_keeps_the_files() {
    let mut options = ClusterOptions::default();
    options.settings.node_out_timeout = 10 * SECOND;
    for is_staggered in [false, true] {
        run_scenario_with_options(options.clone(), async |fixture| {
            let Fixture { world, cluster, metadata, storage, .. } = &fixture;
            fixture.writer.machine.kill();
            metadata[2].machine.kill();
            for node in &storage[2..] {
                node.machine.kill();
                world.sleep(REFUSAL_DURATION * u32::from(is_staggered)).await;
            }
            (0..8).for_each(|_| _ = cluster.add_node(NodeKind::Storage));
            world.sleep(RECOVERY_TIMEOUT).await;
            kill_nodes(&cluster.get_nodes(NodeKind::Storage));
            kill_nodes(metadata);
            metadata[2].start();
            start_nodes(&storage[2..]);
            world.sleep(3 * SECOND).await;
            let mut operator = Operator::new(cluster);
            let options = RecoveryOptions { should_ignore_unreachable: true, ..Default::default() };
            accept_rollback(&operator.start_process(), options).await.unwrap();

            start_nodes(&cluster.get_nodes(NodeKind::Storage));
            stripefold_sim::erase_metadata_disks(&metadata[..2]);
            operator.follow_advice().await;
            fixture.check_recovery(0..10).await;
        });
    }
}

#[test]
fn rollback_without_three_storage_nodes_needs_an_accepted_data_loss() {
    run_scenario(async |fixture| {
        kill_nodes(&fixture.metadata[..2]);
        kill_nodes(&fixture.storage[..3]);
        fixture.world.sleep(REFUSAL_DURATION).await;
        let error = fixture.accept_rollback(true).await.unwrap_err();
        assert!(error.to_string().contains("3 of 8 storage nodes do not answer"), "{error}");
        let options =
            RecoveryOptions { should_ignore_unreachable: true, should_accept_data_loss: true };
        assert!(!accept_rollback(fixture.cluster.get_admin(), options).await.unwrap().is_empty());
    });
}

#[test]
fn restore_with_one_stale_storage_node_is_refused() {
    // The backup has only inline files, so the check of its stripes cannot refuse it.
    let mut options = ClusterOptions::default();
    options.settings.node_out_timeout = 10 * SECOND;
    run_scenario_with_options(options, async |fixture| {
        for number in 0..10 {
            fixture.writer.unlink(&fixture.locate_file(number)).await.unwrap();
        }
        fixture.writer.write_file(&fixture.locate_file(0), b"inline").await.unwrap();
        fixture.world.sleep(3 * REFUSAL_DURATION).await;
        let (_, file) = fixture.create_backup().await;
        fixture.run_only_stale_nodes().await;
        let admin = Operator::new(&fixture.cluster).start_process();
        let options = RecoveryOptions { should_ignore_unreachable: true, ..Default::default() };
        let (scratch, file) = (Default::default(), std::io::Cursor::new(file));
        let error = restore_backup(&admin, &scratch, file, options).await.map(drop).unwrap_err();
        assert!(error.to_string().contains("7 of 8 storage nodes do not answer"), "{error}");
    });
}
