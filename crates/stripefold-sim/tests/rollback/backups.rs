//! Backups: their instant, their stripes, and restores that are refused or interrupted.

use std::cell::Cell;
use std::io::{self, Cursor, Read, Seek, SeekFrom};

use stripefold_controller::recovery::{install_backup_map, recover_groups};
use stripefold_metadata::recovery::{
    BackupStatus, cancel_repair, create_backup, list_backups, release_backup, repair_shards,
    restore_backup,
};

use stripefold_protocol::controller::{Administer, ProbeNode};
use stripefold_protocol::{Membership, Role};
use stripefold_rpc::RpcClient;
use stripefold_sim::erase_metadata_disks;

use super::*;

impl Fixture {
    pub async fn create_backup(&self) -> (u64, Vec<u8>) {
        let mut file = Vec::new();
        (create_backup(self.cluster.get_admin(), &mut file).await.unwrap().id, file)
    }

    pub async fn restore_backup(&self, file: &[u8]) -> Result<()> {
        restore_backup(
            self.cluster.get_admin(),
            &Default::default(),
            Cursor::new(file),
            Default::default(),
        )
        .await
        .map(drop)
    }

    pub async fn check_clean_repair(&self) {
        self.repair_shards().await.unwrap();
    }

    pub async fn repair_shards(&self) -> Result<()> {
        repair_shards(self.cluster.get_admin(), &Default::default(), |finding| panic!("{finding}"))
            .await
    }

    async fn delete_files(&self, numbers: std::ops::Range<u64>) {
        for number in numbers {
            self.writer.unlink(&self.locate_file(number)).await.unwrap();
        }
    }

    /// Once all garbage is deleted.
    async fn count_fragments(&self) -> u64 {
        self.world.sleep(REFUSAL_DURATION).await;
        let nodes = self.cluster.get_status().await.unwrap().nodes;
        nodes.iter().map(|node| node.usage.fragment_count).sum()
    }
}

#[test]
fn backup_under_load_holds_one_instant_and_survives_the_loss_of_all_metadata_disks() {
    run_scenario(async |fixture| {
        let written_count = Cell::new(10);
        let replace_files = async {
            for number in 10..60 {
                fixture.write_files(&fixture.writer, number..number + 1).await;
                written_count.set(number + 1);
                fixture.delete_files(number - 10..number - 9).await;
            }
        };
        let back_up = async {
            while written_count.get() < 20 {
                fixture.world.sleep(SECOND / 1000).await;
            }
            (written_count.get(), fixture.create_backup().await.1, written_count.get() + 1)
        };
        let ((), (min_end, file, max_end)) = futures::join!(replace_files, back_up);
        let backup_map = fixture.cluster.get_admin().get_map();
        // More nodes than a stripe has parity get new identities, which the backup's map lacks.
        for node in &fixture.storage[..4] {
            node.machine.kill();
            node.machine.get_disk().wipe();
            node.start();
            fixture.world.sleep(5 * SECOND).await;
            fixture.cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
        }
        fixture.world.sleep(5 * SECOND).await;
        erase_metadata_disks(&fixture.metadata);
        start_nodes(&fixture.storage);

        // An operator's process has no map either.
        let platform =
            fixture.cluster.add_machine("operator").start(stripefold_protocol::Role::Admin);
        let config = fixture.cluster.get_admin().get_config().clone();
        let admin = stripefold_rpc::ClusterClient::new(platform.runtime, platform.network, config);
        install_backup_map(&admin, &backup_map).await.unwrap();
        let options = RecoveryOptions { should_accept_data_loss: true, ..Default::default() };
        recover_groups(&admin, options).await.unwrap();
        assert!(fixture.repair_shards().await.is_err(), "the shards are empty");
        restore_backup(&admin, &Default::default(), Cursor::new(file), Default::default())
            .await
            .unwrap();
        fixture.check_clean_repair().await;
        let (mount, mut numbers) = (fixture.start_mount().await.unwrap(), Vec::new());
        let mut empty_numbers = Vec::new();
        for number in 0..60 {
            let location = fixture.locate_file(number);
            if let Some(inode) = mount.lookup(&location).await.unwrap()
                && mount.read_file(inode).await.unwrap().is_empty()
            {
                empty_numbers.push(number);
                mount.unlink(&location).await.unwrap();
            }
            numbers.extend(fixture.read_file(&mount, number).await.unwrap().then_some(number));
        }
        let end = numbers[0] + numbers.len() as u64;
        // The instant can lie between the creation of the next file and its close.
        let is_next_file_open = empty_numbers == [end] && numbers.len() == 10 && end < max_end;
        assert!(empty_numbers.is_empty() || is_next_file_open, "{empty_numbers:?}, {numbers:?}");
        assert!(
            (10..=11).contains(&numbers.len()) && (min_end..=max_end).contains(&end),
            "{numbers:?}"
        );
        fixture.check_recovery(numbers[0]..end).await;
    });
}

#[test]
fn stripes_stay_exactly_as_long_as_a_backup_contains_them() {
    run_scenario(async |fixture| {
        let (admin, fragment_count) =
            (fixture.cluster.get_admin(), fixture.count_fragments().await);
        let (first_id, first_file) = fixture.create_backup().await;
        fixture.write_files(&fixture.writer, 10..20).await;
        let (second_id, _) = fixture.create_backup().await;
        fixture.write_files(&fixture.writer, 20..30).await;
        fixture.delete_files(0..30).await;
        assert_eq!(fixture.count_fragments().await, 2 * fragment_count);
        let (third_id, third_file) = fixture.create_backup().await;
        release_backup(admin, second_id).await.unwrap();
        assert_eq!(fixture.count_fragments().await, fragment_count);
        release_backup(admin, first_id).await.unwrap();
        assert_eq!(fixture.count_fragments().await, 0);

        assert!(
            fixture.restore_backup(&first_file).await.unwrap_err().to_string().contains("released")
        );
        fixture.restore_backup(&third_file).await.unwrap();
        assert!(list_backups(admin).await.unwrap().into_keys().eq([third_id]));
    });
}

#[test]
fn released_backup_is_refused_on_empty_disks_and_after_another_restore() {
    run_scenario(async |fixture| {
        let (released_id, released_file) = fixture.create_backup().await;
        fixture.delete_files(0..10).await;
        fixture.write_files(&fixture.writer, 10..20).await;
        fixture.world.sleep(REFUSAL_DURATION).await;
        let (_, retained_file) = fixture.create_backup().await;
        release_backup(fixture.cluster.get_admin(), released_id).await.unwrap();
        fixture.world.sleep(REFUSAL_DURATION).await;
        erase_metadata_disks(&fixture.metadata);
        for _ in 0..2 {
            let error = fixture.restore_backup(&released_file).await.unwrap_err();
            assert!(error.to_string().contains("lack 10 of the backup's 10 stripes"), "{error}");
            fixture.restore_backup(&retained_file).await.unwrap();
        }
        fixture.check_clean_repair().await;
        fixture.check_recovery(10..20).await;
    });
}

/// Stands for a command that is killed while it writes.
struct ObservedFile<'a>(&'a Cell<bool>);

impl io::Write for ObservedFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.set(true);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        unreachable!("the command is killed before the end of the file")
    }
}

#[test]
fn backup_of_a_killed_command_expires_and_a_complete_one_stays() {
    run_scenario(async |fixture| {
        let (admin, fragment_count) =
            (fixture.cluster.get_admin(), fixture.count_fragments().await);
        let (complete_id, _) = fixture.create_backup().await;
        fixture.write_files(&fixture.writer, 10..20).await;
        let has_written = Cell::new(false);
        let mut command = Box::pin(create_backup(admin, ObservedFile(&has_written)));
        while !has_written.get() {
            assert!(futures::poll!(&mut command).is_pending());
            fixture.world.sleep(SECOND / 1000).await;
        }
        drop(command);
        fixture.delete_files(0..20).await;
        let statuses = list_backups(admin).await.unwrap().into_values().map(|backup| backup.status);
        assert_eq!(
            BTreeSet::from_iter(statuses),
            [BackupStatus::Open, BackupStatus::Sealed].into()
        );
        fixture.world.sleep(300 * SECOND).await;
        assert_eq!(fixture.count_fragments().await, fragment_count);
        assert!(list_backups(admin).await.unwrap().into_keys().eq([complete_id]));
    });
}

#[test]
fn damaged_backup_file_changes_nothing() {
    run_scenario(async |fixture| {
        let (_, file) = fixture.create_backup().await;
        for position in [0, 20, file.len() / 2, file.len() - 1] {
            let mut damaged_file = file.clone();
            damaged_file[position] ^= 1;
            fixture.restore_backup(&damaged_file).await.unwrap_err();
            fixture.restore_backup(&file[..position]).await.unwrap_err();
        }
        fixture.repair_shards().await.unwrap_err();
        fixture.write_files(&fixture.writer, 10..12).await;
        fixture.check_recovery(0..12).await;
    });
}

/// Loses its last byte after the restore has verified it, and so interrupts the rewrite.
struct ShrinkingFile(Cursor<Vec<u8>>);

impl Read for ShrinkingFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Seek for ShrinkingFile {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.0.get_mut().pop();
        self.0.seek(position)
    }
}

#[test]
fn interrupted_or_mistaken_restore_can_be_replaced_until_the_repair() {
    run_scenario(async |fixture| {
        let (admin, runtime) = (fixture.cluster.get_admin(), fixture.world.get_runtime());
        let (_, old_file) = fixture.create_backup().await;
        fixture.write_files(&fixture.writer, 10..20).await;
        let (_, new_file) = fixture.create_backup().await;
        fixture.restore_backup(&old_file).await.unwrap();
        fixture.check_repair_is_required().await;
        fixture.world.sleep(2 * fixture.cluster.get_settings().scrub_interval).await;

        let file = ShrinkingFile(Cursor::new(new_file.clone()));
        restore_backup(admin, &Default::default(), file, Default::default()).await.unwrap_err();
        assert!(
            fixture
                .repair_shards()
                .await
                .unwrap_err()
                .to_string()
                .contains("restore has not finished")
        );
        assert!(cancel_repair(admin).await.unwrap_err().to_string().contains("partly rewritten"));
        fixture.restore_backup(&new_file).await.unwrap();
        let mut timeout = SECOND / 500;
        while runtime.run_with_timeout(timeout, fixture.repair_shards()).await.is_err() {
            timeout = timeout.mul_f64(1.3);
        }
        fixture.world.sleep(2 * fixture.cluster.get_settings().scrub_interval).await;
        fixture.check_recovery(0..20).await;
        fixture.write_files(&fixture.start_mount().await.unwrap(), 20..23).await;
    });
}

#[test]
fn shard_without_any_replica_is_restored_beside_a_running_controller() {
    run_scenario(async |fixture| {
        (0..7).for_each(|_| _ = fixture.cluster.add_node(NodeKind::Metadata));
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        let (_, file) = fixture.create_backup().await;
        fixture.delete_files(0..10).await;
        let map = fixture.cluster.get_admin().get_map();
        let (controller, shards) = map.raft_groups.split_first().unwrap();
        let spares_controller = |ids: &&Vec<NodeId>| {
            2 * ids.iter().filter(|id| controller.contains(id)).count() < controller.len()
        };
        let lost_ids = shards.iter().find(spares_controller).unwrap();
        let mut nodes = fixture.cluster.get_nodes(NodeKind::Metadata);
        nodes.retain(|node| lost_ids.contains(&fixture.cluster.find_node_id(node).unwrap()));
        erase_metadata_disks(&nodes);
        fixture.restore_backup(&file).await.unwrap();
        fixture.check_clean_repair().await;
        fixture.check_recovery(0..10).await;
    });
}

#[test]
fn health_is_ok_only_once_a_repaired_shard_has_all_its_replicas() {
    run_scenario(async |fixture| {
        let Fixture { world, cluster, metadata, writer, .. } = &fixture;
        for index in 0..6000 {
            let location = create_location(InodeId::ROOT, format!("inline-{index}"));
            writer.write_file(&location, &generate_content(index, 1000)).await.unwrap();
        }
        let (_, file) = fixture.create_backup().await;
        fixture.restore_backup(&file).await.unwrap();
        cluster.wait_until_ok("replicas", RECOVERY_TIMEOUT, || check_replicas(cluster)).await;
        for node in metadata {
            world.get_network().set_link_rate(&node.machine, 3_000_000);
        }
        fixture.check_clean_repair().await;
        cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
        check_replicas(cluster).await.unwrap();
    });
}

pub async fn check_replicas(cluster: &SimulatedCluster) -> anyhow::Result<()> {
    let warnings = cluster.get_status().await?.warnings;
    anyhow::ensure!(!warnings.concat().contains("too few metadata nodes"), "{warnings:?}");
    Ok(())
}

#[test]
fn repair_without_scratch_space_changes_nothing_and_can_be_repeated() {
    run_scenario(async |fixture| {
        let (admin, runtime) = (fixture.cluster.get_admin(), fixture.world.get_runtime());
        // The copy of a smaller shard stays in memory.
        for _ in 0..200 {
            let name = [(); 12].map(|()| runtime.generate_u64().to_string()).concat();
            fixture.writer.make_directory(fixture.directories[0], name).await.unwrap();
        }
        fixture.restore_backup(&fixture.create_backup().await.1).await.unwrap();
        // The directory is removed at the end of the statement.
        let scratch =
            stripefold_scratch::Scratch::open(tempfile::tempdir().unwrap().path()).unwrap();
        let error = repair_shards(admin, &scratch, |_| Ok(())).await.unwrap_err();
        assert!(error.to_string().contains("scratch directory"), "{error}");
        cancel_repair(admin).await.expect("no shard is partly rewritten");
        fixture.check_clean_repair().await;
        fixture.check_recovery(0..10).await;
    });
}

#[test]
fn rewrite_outlasts_a_disk_stall_that_exceeds_the_request_timeout() {
    run_scenario(async |fixture| {
        fixture.restore_backup(&fixture.create_backup().await.1).await.unwrap();
        fixture.check_repair_is_required().await;
        let duration = 3 * fixture.cluster.get_settings().request_timeout;
        fixture.metadata.iter().for_each(|node| node.machine.get_disk().stall_syncs(duration));
        fixture.check_clean_repair().await;
        fixture.check_recovery(0..10).await;
    });
}

#[test]
fn no_backup_is_created_before_the_repair() {
    run_scenario(async |fixture| {
        let (admin, (_, old_file)) = (fixture.cluster.get_admin(), fixture.create_backup().await);
        fixture.write_files(&fixture.writer, 10..20).await;
        let (_, new_file) = fixture.create_backup().await;
        fixture.restore_backup(&old_file).await.unwrap();
        let result = create_backup(admin, Vec::new()).await;
        let mut operator = stripefold_sim::Operator::new(&fixture.cluster);
        operator.backups.push(new_file);
        operator.follow_advice().await;
        fixture.check_recovery(0..20).await;
        assert!(result.unwrap_err().to_string().contains("admin repair"));
    });
}

#[test]
fn no_backup_is_created_between_a_rollback_and_its_repair() {
    run_scenario(async |fixture| {
        fixture.create_backup().await;
        let old_disks = copy_disks(&fixture.metadata);
        fixture.write_files(&fixture.writer, 10..20).await;
        let (_, new_file) = fixture.create_backup().await;
        fixture.world.sleep(SECOND).await;
        fixture.writer.machine.kill();
        restore_disks(&fixture.metadata, &old_disks);
        start_nodes(&fixture.metadata);
        fixture.accept_rollback(false).await.unwrap();
        let result = create_backup(fixture.cluster.get_admin(), Vec::new()).await;
        let mut operator = stripefold_sim::Operator::new(&fixture.cluster);
        operator.backups.push(new_file);
        operator.follow_advice().await;
        fixture.check_recovery(0..20).await;
        assert!(result.unwrap_err().to_string().contains("admin repair"));
    });
}

#[test]
fn restore_on_empty_disks_releases_again_the_backups_whose_stripes_are_deleted() {
    run_scenario(async |fixture| {
        let (admin, (oldest_id, _)) = (fixture.cluster.get_admin(), fixture.create_backup().await);
        fixture.delete_files(0..5).await;
        fixture.write_files(&fixture.writer, 10..20).await;
        fixture.world.sleep(REFUSAL_DURATION).await;
        // Only the second takes references to the stripes that both contain.
        let released_ids = [fixture.create_backup().await.0, fixture.create_backup().await.0];
        fixture.delete_files(10..20).await;
        fixture.world.sleep(REFUSAL_DURATION).await;
        let (newest_id, file) = fixture.create_backup().await;
        for id in released_ids {
            release_backup(admin, id).await.unwrap();
        }
        fixture.world.sleep(REFUSAL_DURATION).await;
        erase_metadata_disks(&fixture.metadata);
        fixture.restore_backup(&file).await.unwrap();
        let ids = BTreeSet::from_iter(list_backups(admin).await.unwrap().into_keys());
        assert!(ids.contains(&oldest_id) && ids.contains(&newest_id));
        assert_eq!(ids, [oldest_id, newest_id].into(), "released backups are listed again");
    });
}

#[test]
fn released_backup_that_was_restored_since_stays_retained() {
    run_scenario(async |fixture| {
        let (admin, (older_id, older_file)) =
            (fixture.cluster.get_admin(), fixture.create_backup().await);
        let (newer_id, newer_file) = fixture.create_backup().await;
        release_backup(admin, older_id).await.unwrap();
        // This node misses the restore, and so still has the release afterwards.
        fixture.storage[0].machine.kill();
        erase_metadata_disks(&fixture.metadata);
        fixture.restore_backup(&older_file).await.unwrap();
        fixture.storage[0].start();
        fixture.world.sleep(REFUSAL_DURATION).await;
        erase_metadata_disks(&fixture.metadata);
        fixture.restore_backup(&newer_file).await.unwrap();
        let ids = BTreeSet::from_iter(list_backups(admin).await.unwrap().into_keys());
        assert_eq!(ids, [older_id, newer_id].into());
    });
}

#[test]
fn backup_is_restored_after_all_storage_nodes_have_changed_their_addresses() {
    for is_change_registered in [true, false] {
        run_scenario(async |fixture| {
            let Fixture { world, cluster, metadata, storage, .. } = &fixture;
            let (_, file) = fixture.create_backup().await;
            if !is_change_registered {
                kill_nodes(metadata);
            }
            for node in storage {
                cluster.move_node(node);
                world.sleep(3 * SECOND).await;
            }
            erase_metadata_disks(metadata);
            let admin = stripefold_sim::Operator::new(cluster).start_process();
            let (scratch, options) = Default::default();
            restore_backup(&admin, &scratch, Cursor::new(file), options).await.unwrap();
            fixture.check_clean_repair().await;
            fixture.check_recovery(0..10).await;
        });
    }
}

#[test]
fn accepted_loss_outlasts_a_restore_onto_empty_disks() {
    let mut options = ClusterOptions { storage_node_count: 9, ..Default::default() };
    options.settings.node_out_timeout = 4 * SECOND;
    for is_backup_older in [true, false] {
        run_scenario_with_options(options.clone(), async |fixture| {
            let Fixture { world, cluster, .. } = &fixture;
            let (_, storage) = crate::stripe_checks::create_stripe(&fixture).await;
            // Only stripes with a remaining fragment are recorded as abandoned.
            fixture.delete_files(0..10).await;
            world.sleep(3 * REFUSAL_DURATION).await;
            let (_, mut file) = fixture.create_backup().await;
            let ids =
                Vec::from_iter(storage[..3].iter().flat_map(|node| cluster.find_node_id(node)));
            kill_nodes(&storage[..3]);
            world.sleep(REFUSAL_DURATION).await;
            for id in ids {
                let request = stripefold_protocol::controller::Administer::AbandonNode(id);
                cluster.administer(request).await.unwrap();
            }
            cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
            if !is_backup_older {
                file = fixture.create_backup().await.1;
            }
            erase_metadata_disks(&fixture.metadata);
            assert_eq!(fixture.restore_backup(&file).await.is_err(), is_backup_older);
            let options = RecoveryOptions { should_accept_data_loss: true, ..Default::default() };
            let (admin, scratch) = (cluster.get_admin(), Default::default());
            restore_backup(admin, &scratch, Cursor::new(file), options).await.unwrap();
            fixture.check_clean_repair().await;
            world.sleep(REFUSAL_DURATION).await;
            cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
        });
    }
}

#[test]
fn restore_needs_no_node_that_was_removed_just_before_a_crash() {
    use stripefold_protocol::Membership;
    use stripefold_protocol::controller::Administer;
    use stripefold_sim::Operator;
    run_scenario(async |fixture| {
        let Fixture { world, cluster, metadata, storage, .. } = &fixture;
        let (_, file) = fixture.create_backup().await;
        let new_nodes = Vec::from_iter(storage.iter().map(|_| cluster.add_node(NodeKind::Storage)));
        world.sleep(RECOVERY_TIMEOUT).await;
        let ids = Vec::from_iter(storage.iter().map(|node| cluster.find_node_id(node).unwrap()));
        for id in &ids {
            cluster.administer(Administer::DrainNode(*id)).await.unwrap();
        }
        let deadline = world.now() + RECOVERY_TIMEOUT;
        for &id in &ids {
            while let Err(error) = cluster.administer(Administer::RemoveNode(id)).await {
                assert!(world.now() < deadline, "{error}");
                world.sleep(SECOND / 50).await;
            }
        }
        world.sleep(SECOND / 5).await;
        [metadata, storage, &new_nodes].into_iter().for_each(|nodes| kill_nodes(nodes));
        erase_metadata_disks(metadata);
        start_nodes(&new_nodes);
        // Unlike the fixture's client, a new process does not know the removals.
        let (admin, scratch) = (Operator::new(cluster).start_process(), Default::default());
        restore_backup(&admin, &scratch, Cursor::new(file), Default::default()).await.unwrap();
        let map = admin.get_map();
        for node in ids.iter().filter_map(|id| map.nodes.get(id)) {
            assert_eq!(node.membership, Membership::Removed, "{}", node.name);
        }
        fixture.check_clean_repair().await;
        fixture.check_recovery(0..10).await;
    });
}

#[test]
fn restarted_nodes_refuse_a_revoked_certificate_while_the_metadata_is_lost() {
    run_scenario(async |fixture| {
        let (cluster, file) = (&fixture.cluster, fixture.create_backup().await.1);
        let machine = cluster.add_machine("revoked");
        cluster
            .administer(Administer::RevokeCertificate(machine.get_certificate_id()))
            .await
            .unwrap();
        let map = cluster.get_admin().get_map();
        fixture.world.sleep(3 * SECOND).await;
        kill_nodes(&fixture.storage);
        erase_metadata_disks(&fixture.metadata);
        start_nodes(&fixture.storage);
        fixture.world.sleep(3 * SECOND).await;
        let platform = machine.start(Role::Node);
        let cluster_id = cluster.get_admin().get_config().cluster_id;
        let check_refusals = async {
            for node in map.nodes.values() {
                let rpc =
                    RpcClient::new(platform.runtime.clone(), platform.network.clone(), cluster_id);
                let result = rpc.call(&node.address, &ProbeNode, SECOND).await;
                assert!(result.is_err(), "{} has answered a revoked certificate", node.name);
            }
        };
        futures::join!(check_refusals, fixture.restore_backup(&file)).1.unwrap();
    });
}

#[test]
fn drain_outlasts_a_restore_on_empty_disks() {
    run_scenario(async |fixture| {
        let (cluster, node) = (&fixture.cluster, &fixture.storage[0]);
        let id = cluster.find_node_id(node).unwrap();
        cluster.administer(Administer::DrainNode(id)).await.unwrap();
        fixture.world.sleep(REFUSAL_DURATION).await;
        let file = fixture.create_backup().await.1;
        erase_metadata_disks(&fixture.metadata);
        fixture.restore_backup(&file).await.unwrap();
        fixture.check_clean_repair().await;
        node.start();
        fixture.world.sleep(REFUSAL_DURATION).await;
        let status = cluster.get_status().await.unwrap();
        let entry = status.nodes.iter().find(|entry| entry.node.id == id).unwrap();
        assert_eq!((entry.node.membership, entry.assignment_count), (Membership::Draining, 0));
    });
}

/// Kills a node at the first write, which follows the capture of all shards.
struct KillingWriter<'a>(&'a SimulatedNode);

impl io::Write for KillingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.machine.kill();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
#[should_panic(expected = "the backup has failed")]
fn known_issue_backup_outlasts_the_failure_of_one_metadata_node() {
    run_scenario(async |fixture| {
        for node in &fixture.metadata {
            let result = create_backup(fixture.cluster.get_admin(), KillingWriter(node)).await;
            assert_eq!(result.map(drop), Ok(()), "the backup has failed");
            node.start();
            fixture.cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
        }
    });
}
