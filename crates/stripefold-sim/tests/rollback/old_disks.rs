//! No state is served that is older than a reachable node or mount has seen.

use stripefold_metadata::recovery::repair_shards;
use stripefold_protocol::Error;
use stripefold_protocol::Role;
use stripefold_protocol::controller::Administer;
use stripefold_protocol::history::{FindLeader, FindTermTokens};
use stripefold_protocol::storage::{DeleteStripes, ListMoveRecords};
use stripefold_protocol::{FileKind, ShardId};
use stripefold_rpc::RpcClient;
use stripefold_sim::checks::{check_reclamation, check_references};
use stripefold_sim::upgrade_nodes;

use crate::*;

const ROLLBACK_CAUSE: &str = "rolled-back data";

impl Fixture {
    async fn return_to_copy(&self, old_disks: &[DiskSnapshot]) {
        self.writer.machine.kill();
        restore_disks(&self.metadata, old_disks);
        start_nodes(&self.metadata);
        self.accept_rollback(false).await.unwrap();
    }

    /// Writes the files `10..20`, then stops all metadata nodes and rolls their disks back. Returns
    /// the current disks.
    async fn restore_cold_copy(&self) -> Vec<DiskSnapshot> {
        kill_nodes(&self.metadata);
        let backup = copy_disks(&self.metadata);
        start_nodes(&self.metadata);
        self.write_files(&self.writer, 10..20).await;
        self.world.sleep(3 * SECOND).await;
        kill_nodes(&self.metadata);
        let current_disks = copy_disks(&self.metadata);
        restore_disks(&self.metadata, &backup);
        current_disks
    }

    /// Leaves node 0 with the only copy of the files `10..20`. All metadata nodes are stopped.
    async fn roll_back_one_of_two_copies(&self) {
        self.metadata[2].machine.kill();
        self.world.sleep(2 * SECOND).await;
        let backup = copy_disks(&self.metadata[1..2]);
        self.write_files(&self.writer, 10..20).await;
        kill_nodes(&self.metadata);
        restore_disks(&self.metadata[1..2], &backup);
    }

    /// The same as a loss within milliseconds of the commit.
    fn erase_witnesses(&self) {
        for node in &self.storage {
            node.machine.kill();
            node.machine.get_disk().remove_files(|name| name.starts_with("metadata-progress"));
            node.start();
        }
    }

    async fn check_mount_is_fenced(&self) {
        for number in [0, 10, 20] {
            let result = self.read_file(&self.writer, number).await;
            assert!(matches!(&result, Err(Error::Unavailable(_))), "{number}: {result:?}");
        }
        assert!(self.writer.make_directory(self.directories[0], "new").await.is_err());
    }
}

#[test]
fn restored_cluster_refuses_and_deletes_nothing() {
    run_scenario(async |fixture| {
        let current_disks = fixture.restore_cold_copy().await;
        // Only what the storage nodes have on their disks can tell.
        fixture.writer.machine.kill();
        fixture.storage.iter().for_each(|node| node.machine.cut_power());
        start_nodes(&fixture.metadata);
        fixture.check_refusal("waits for storage nodes").await;
        start_nodes(&fixture.storage);
        fixture.check_refusal(ROLLBACK_CAUSE).await;

        restore_disks(&fixture.metadata, &current_disks);
        start_nodes(&fixture.metadata);
        fixture.check_recovery(0..20).await;
    });
}

#[test]
fn copy_whose_map_file_lists_no_storage_node_is_refused() {
    Simulation::new(1).run(async |world| {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let nodes = cluster.get_nodes(NodeKind::Metadata);
        let backup = copy_disks(&nodes);
        let mount = cluster.add_mount("writer").await;
        mount.make_directory(InodeId::ROOT, "new").await.unwrap();
        world.sleep(SECOND).await;
        mount.machine.kill();
        restore_disks(&nodes, &backup);
        start_nodes(&nodes);
        world.sleep(REFUSAL_DURATION).await;
        let problems = Survey::collect(cluster.get_admin()).await.list_problems();
        assert!(problems.len() == 3, "{problems:?}");
        assert!(problems.iter().all(|text| text.contains("was committed")), "{problems:?}");
    });
}

#[test]
fn accepted_rollback_serves_the_copy_and_fences_old_mounts() {
    run_scenario(async |fixture| {
        assert_eq!(fixture.accept_rollback(true).await, Ok(0));
        let stored_bytes = fixture.cluster.get_status().await.unwrap().usage.stored_bytes;
        fixture.restore_cold_copy().await;
        // The mount learns nothing until its lost inode numbers name other files.
        fixture.writer.machine.pause();
        start_nodes(&fixture.metadata);
        assert_eq!(fixture.accept_rollback(false).await, Ok(7));
        fixture.check_repair_is_required().await;
        // The stripes of the lost files stay until a repair has found no reference to them.
        assert!(fixture.cluster.get_status().await.unwrap().usage.stored_bytes > stored_bytes);
        fixture.check_clean_repair().await;
        fixture.check_recovery(0..10).await;
        let check_usage = || async {
            let usage = fixture.cluster.get_status().await?.usage;
            anyhow::ensure!(usage.stored_bytes == stored_bytes, "{usage:?}");
            Ok(())
        };
        fixture.cluster.wait_until_ok("reclamation", 3 * RECOVERY_TIMEOUT, check_usage).await;
        fixture.write_files(&fixture.start_mount().await.unwrap(), 20..90).await;
        fixture.writer.machine.resume();
        fixture.check_mount_is_fenced().await;

        for node in fixture.metadata.iter().chain(&fixture.storage) {
            node.machine.cut_power();
            node.start();
        }
        fixture.check_recovery((0..10).chain(20..90)).await;
    });
}

#[test]
fn accepted_rollback_replaces_a_newer_map_and_its_epochs() {
    run_scenario(async |fixture| {
        let backup = copy_disks(&fixture.metadata);
        let drained_id = fixture.cluster.find_node_id(&fixture.storage[0]).unwrap();
        fixture.cluster.administer(Administer::DrainNode(drained_id)).await.unwrap();
        fixture.world.sleep(20 * SECOND).await;
        fixture.write_files(&fixture.writer, 10..20).await;
        restore_disks(&fixture.metadata, &backup);
        start_nodes(&fixture.metadata);
        assert_eq!(fixture.accept_rollback(false).await, Ok(7));
        fixture.check_clean_repair().await;
        fixture.cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
        let mount = fixture.start_mount().await.unwrap();
        fixture.write_files(&mount, 20..40).await;
        let check_fragments = || async {
            let audit = audit_fragments(&fixture.cluster).await?;
            anyhow::ensure!(audit.damaged_fragments.is_empty(), "{audit:?}");
            Ok(())
        };
        fixture.cluster.wait_until_ok("repair", RECOVERY_TIMEOUT, check_fragments).await;
        fixture.check_recovery((0..10).chain(20..40)).await;
    });
}

#[test]
fn rolled_back_quorum_refuses_until_the_intact_node_returns() {
    run_scenario(async |fixture| {
        fixture.roll_back_one_of_two_copies().await;
        fixture.writer.machine.kill();
        start_nodes(&fixture.metadata[1..]);
        fixture.check_refusal(ROLLBACK_CAUSE).await;
        let error = fixture.accept_rollback(false).await.unwrap_err();
        assert!(error.to_string().contains("metadata-0:7000"), "{error}");
        fixture.metadata[0].start();
        fixture.check_recovery(0..20).await;
    });
}

#[test]
fn live_mount_proves_commits_that_no_storage_node_has_seen() {
    run_scenario(async |fixture| {
        fixture.roll_back_one_of_two_copies().await;
        fixture.world.sleep(SECOND).await;
        fixture.erase_witnesses();
        start_nodes(&fixture.metadata[1..]);
        fixture.check_refusal(ROLLBACK_CAUSE).await;
        fixture.metadata[0].start();
        fixture.check_recovery(0..20).await;
        assert_eq!(fixture.read_file(&fixture.writer, 19).await, Ok(true));
    });
}

#[test]
fn history_that_forked_unnoticed_is_kept_until_the_operator_decides() {
    run_scenario(async |fixture| {
        fixture.roll_back_one_of_two_copies().await;
        fixture.writer.machine.kill();
        fixture.world.sleep(SECOND).await;
        fixture.erase_witnesses();
        start_nodes(&fixture.metadata[1..]);
        fixture.write_files(&fixture.start_mount().await.unwrap(), 20..23).await;

        let intact_id = fixture.list_node_ids()[0];
        fixture.metadata[0].start();
        fixture.world.sleep(REFUSAL_DURATION).await;
        let problems = Survey::collect(fixture.cluster.get_admin()).await.list_problems();
        assert!(
            problems.iter().any(|problem| problem.contains("entries that differ")),
            "{problems:?}"
        );
        assert_eq!(fixture.list_node_ids()[0], intact_id);
        assert!(fixture.accept_rollback(false).await.unwrap() > 0);
        repair_shards(fixture.cluster.get_admin(), &Default::default(), |_| Ok(())).await.unwrap();
        fixture.cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
        let mount = fixture.start_mount().await.unwrap();
        for number in 0..10 {
            assert_eq!(fixture.read_file(&mount, number).await, Ok(true));
        }
    });
}

#[test]
fn lost_majority_continues_from_the_survivor() {
    run_scenario(async |fixture| {
        fixture.write_files(&fixture.writer, 10..20).await;
        fixture.world.sleep(SECOND).await;
        kill_nodes(&fixture.metadata[..2]);
        let old_disks = copy_disks(&fixture.metadata[..2]);
        assert!(fixture.accept_rollback(false).await.is_err());
        assert_eq!(fixture.accept_rollback(true).await, Ok(7));
        fixture.check_clean_repair().await;
        fixture.write_files(&fixture.start_mount().await.unwrap(), 20..30).await;

        // The lost nodes return as a majority of the abandoned timeline.
        fixture.world.sleep(SECOND).await;
        fixture.metadata[2].machine.kill();
        restore_disks(&fixture.metadata[..2], &old_disks);
        start_nodes(&fixture.metadata[..2]);
        fixture.check_refusal(ROLLBACK_CAUSE).await;
        fixture.metadata[2].start();
        fixture.check_recovery(0..30).await;
    });
}

#[test]
fn majority_on_empty_disks_is_recovered_from_the_survivor() {
    run_scenario(async |fixture| {
        kill_nodes(&fixture.metadata[..2]);
        fixture.metadata[..2].iter().for_each(|node| node.machine.get_disk().wipe());
        start_nodes(&fixture.metadata[..2]);
        assert_eq!(fixture.accept_rollback(false).await, Ok(7));
        fixture.check_clean_repair().await;
        fixture.check_recovery(0..10).await;
    });
}

#[test]
fn intact_node_is_recovered_after_a_rollback_of_the_majority() {
    run_scenario(async |fixture| {
        let backup = copy_disks(&fixture.metadata[1..]);
        fixture.write_files(&fixture.writer, 10..20).await;
        fixture.world.sleep(SECOND).await;
        restore_disks(&fixture.metadata[1..], &backup);
        start_nodes(&fixture.metadata[1..]);
        fixture.check_refusal("the disk is rolled back").await;
        assert_eq!(fixture.accept_rollback(false).await, Ok(7));
        fixture.check_clean_repair().await;
        fixture.check_recovery(0..20).await;
    });
}

#[test]
fn lagging_node_in_a_partition_does_not_advise_a_rollback() {
    run_scenario(async |fixture| {
        let machines = Vec::from_iter(fixture.metadata.iter().map(|node| node.machine.clone()));
        fixture.world.get_network().partition_machines(&machines[..1], &machines[1..]);
        fixture.metadata[0].machine.kill();
        fixture.write_files(&fixture.writer, 10..20).await;
        fixture.metadata[0].start();
        fixture.world.sleep(REFUSAL_DURATION).await;
        let problems = Survey::collect(fixture.cluster.get_admin()).await.list_problems().concat();
        assert!(problems.contains("was committed"), "{problems}");
        assert!(!problems.contains("accept-rollback"), "{problems}");
        fixture.world.get_network().heal_partitions();
        fixture.check_recovery(0..20).await;
    });
}

/// The restored cluster equals one in which the change never happened, unless a commit waits for a witness.
#[test]
#[should_panic(expected = "the rollback was not detected")]
fn known_issue_rollback_that_no_witness_has_seen_is_served() {
    run_scenario(async |fixture| {
        let old_disks = copy_disks(&fixture.metadata);
        kill_nodes(&fixture.storage);
        let location = create_location(fixture.directories[0], "saved");
        fixture.writer.write_file(&location, b"inline").await.unwrap();
        fixture.writer.machine.kill();
        restore_disks(&fixture.metadata, &old_disks);
        start_nodes(&fixture.storage);
        start_nodes(&fixture.metadata);
        fixture.world.sleep(REFUSAL_DURATION).await;
        let result = async { fixture.start_mount().await?.lookup(&location).await }.await;
        assert_ne!(result, Ok(None), "the rollback was not detected");
    });
}

/// Call it after a rollback that has lost file 10. The writer reads that file `delay` after its return.
async fn check_late_mount(fixture: &Fixture, delay: Duration) {
    fixture.writer.machine.pause();
    fixture.erase_witnesses();
    start_nodes(&fixture.metadata);
    fixture.world.sleep(3 * REFUSAL_DURATION).await;
    // Each shard passes the index that the paused mount has seen.
    let mount = fixture.start_mount().await.unwrap();
    for index in 0..300 {
        let directory = mount.make_directory(InodeId::ROOT, format!("new-{index}")).await;
        mount.write_file(&create_location(directory.unwrap(), "file"), b"new").await.unwrap();
    }
    fixture.writer.machine.resume();
    fixture.world.sleep(delay).await;
    let result = fixture.read_file(&fixture.writer, 10).await;
    assert_ne!(result, Ok(false), "the mount has not noticed the rollback");
    fixture.check_mount_is_fenced().await;
}

/// Copies the disks of running nodes, so that the lost commits are in the term of the copy.
async fn restore_live_copy(fixture: &Fixture, delay: Duration) {
    let old_disks = copy_disks(&fixture.metadata);
    fixture.write_files(&fixture.writer, 10..20).await;
    fixture.world.sleep(delay).await;
    restore_disks(&fixture.metadata, &old_disks);
}

#[test]
fn mount_that_returns_late_notices_an_unwitnessed_rollback() {
    for delay in [Duration::ZERO, REFUSAL_DURATION] {
        run_scenario(async |fixture| {
            fixture.restore_cold_copy().await;
            check_late_mount(&fixture, delay).await;
        });
        run_scenario(async |fixture| {
            restore_live_copy(&fixture, 3 * SECOND).await;
            check_late_mount(&fixture, delay).await;
        });
    }
}

#[test]
#[should_panic(expected = "the mount has not noticed the rollback")]
fn known_issue_late_mount_notices_the_loss_of_only_its_last_seconds() {
    run_scenario(async |fixture| {
        let old_disks = copy_disks(&fixture.metadata);
        fixture.write_files(&fixture.writer, 10..11).await;
        restore_disks(&fixture.metadata, &old_disks);
        check_late_mount(&fixture, REFUSAL_DURATION).await;
    });
}

/// The checkpoint follows the lost entries, but the next leader logs its token even later.
#[test]
#[should_panic(expected = "the mount has not noticed the rollback")]
fn known_issue_late_mount_notices_the_loss_of_only_a_few_entries() {
    run_scenario(async |fixture| {
        // Everything that the first files have started ends before the copy.
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        fixture
            .writer
            .make_node(&create_location(fixture.directories[1], "a"), FileKind::Fifo)
            .await
            .unwrap();
        fixture.world.sleep(3 * SECOND).await;
        let old_disks = copy_disks(&fixture.metadata);
        fixture.writer.make_node(&fixture.locate_file(10), FileKind::Fifo).await.unwrap();
        fixture.world.sleep(6 * SECOND).await;
        restore_disks(&fixture.metadata, &old_disks);
        check_late_mount(&fixture, REFUSAL_DURATION).await;
    });
}

#[test]
fn accepted_rollback_keeps_files_that_were_repacked_since() {
    let mut options = ClusterOptions::default();
    options.settings.repack_age = 10 * SECOND;
    run_scenario_with_options(options, async |fixture| {
        let old_disks = copy_disks(&fixture.metadata);
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        fixture.return_to_copy(&old_disks).await;
        repair_shards(fixture.cluster.get_admin(), &Default::default(), |_| Ok(())).await.unwrap();
        let result = fixture.read_file(&fixture.start_mount().await.unwrap(), 0).await;
        assert_eq!(result, Ok(true), "a file that has not changed since the copy is lost");
        // The sweep follows the repair.
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        fixture.check_recovery(0..10).await;
        check_references(&fixture.cluster).await.unwrap();
    });
}

/// The files are repacked, and their packs are compacted after most of them are deleted.
#[test]
fn accepted_rollback_follows_several_moves_and_gives_no_file_later_bytes() {
    let mut options = ClusterOptions::default();
    options.settings.repack_age = 10 * SECOND;
    run_scenario_with_options(options, async |fixture| {
        let writer = &fixture.writer;
        fixture.write_files(writer, 10..60).await;
        let (large_content, other_content) = (generate_content(1, 9 << 20), [b'x'; FILE_LENGTH]);
        let large_location = create_location(fixture.directories[0], "large");
        let large_inode = writer.write_file(&large_location, &large_content).await.unwrap();
        fixture.world.sleep(2 * SECOND).await;
        let old_disks = copy_disks(&fixture.metadata);
        let inode = writer.lookup(&fixture.locate_file(10)).await.unwrap().unwrap();
        let file = writer.open_for_writing(inode).await.unwrap();
        writer.client.write(file.handle, 0, &other_content).await.unwrap();
        file.close().await.unwrap();
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        for number in 11..60 {
            writer.unlink(&fixture.locate_file(number)).await.unwrap();
        }
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        fixture.return_to_copy(&old_disks).await;

        let repair = async || {
            repair_shards(fixture.cluster.get_admin(), &Default::default(), |_| Ok(())).await
        };
        kill_nodes(&fixture.storage[1..]);
        assert!(repair().await.unwrap_err().to_string().contains("records of moved files"));
        start_nodes(&fixture.storage[2..]);
        fixture.world.sleep(REFUSAL_DURATION).await;
        repair().await.unwrap();
        fixture.storage[1].start();
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        let mount = fixture.start_mount().await.unwrap();
        for number in 0..10 {
            assert_eq!(fixture.read_file(&mount, number).await, Ok(true), "{number}");
        }
        assert!(mount.read_file(large_inode).await.unwrap() == large_content);
        let result = fixture.read_file(&mount, 10).await.map_err(|error| error.to_errno());
        assert_eq!(result, Err(Errno::Io));

        mount.unlink(&large_location).await.unwrap();
        for number in 0..60 {
            mount.unlink(&fixture.locate_file(number)).await.unwrap();
        }
        for index in 0..3 {
            let location = create_location(InodeId::ROOT, index.to_string());
            mount.remove_directory(&location).await.unwrap();
        }
        let check_deletion = || check_reclamation(&fixture.cluster);
        fixture.cluster.wait_until_ok("reclamation", 5 * RECOVERY_TIMEOUT, check_deletion).await;
    });
}

impl Fixture {
    async fn append_to_file(&self, number: u64) {
        let inode = self.writer.lookup(&self.locate_file(number)).await.unwrap().unwrap();
        let file = self.writer.open_for_writing(inode).await.unwrap();
        self.writer.client.append(file.handle, b"line").await.unwrap();
        file.close().await.unwrap();
    }
}

/// `change_files` runs after the copy of the metadata disks, and `check_files` after the rollback.
fn roll_back_repacking(change_files: impl AsyncFn(&Fixture), check_files: impl AsyncFn(&Fixture)) {
    let mut options = ClusterOptions::default();
    options.settings.repack_age = 10 * SECOND;
    run_scenario_with_options(options, async |fixture| {
        let old_disks = copy_disks(&fixture.metadata);
        change_files(&fixture).await;
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        fixture.return_to_copy(&old_disks).await;
        check_files(&fixture).await;
    });
}

async fn run_repair(fixture: &Fixture) -> Result<()> {
    repair_shards(fixture.cluster.get_admin(), &Default::default(), |_| Ok(())).await
}

#[test]
fn accepted_rollback_keeps_the_earlier_bytes_of_appended_files() {
    let append_to_files = async |fixture: &Fixture| {
        for number in 0..10 {
            fixture.append_to_file(number).await;
        }
    };
    roll_back_repacking(append_to_files, async |fixture| {
        run_repair(fixture).await.unwrap();
        fixture.check_recovery(0..10).await;
    });
}

#[test]
fn accepted_rollback_keeps_an_appended_file_that_has_moved_twice() {
    let change_files = async |fixture: &Fixture| {
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        fixture.append_to_file(0).await;
        for number in 1..10 {
            fixture.writer.unlink(&fixture.locate_file(number)).await.unwrap();
        }
    };
    roll_back_repacking(change_files, async |fixture| {
        run_repair(fixture).await.unwrap();
        let result = fixture.read_file(&fixture.start_mount().await.unwrap(), 0).await;
        assert_eq!(result, Ok(true), "the earlier bytes of the file are lost");
    });
}

/// Each deletion leaves the pack sparse, so the bytes of file 0 move four times.
#[test]
fn accepted_rollback_to_any_copy_keeps_a_file_that_was_appended_to_between_its_moves() {
    let mut options = ClusterOptions::default();
    options.settings.repack_age = 10 * SECOND;
    for copy_index in 0..4 {
        run_scenario_with_options(options.clone(), async |fixture| {
            let (writer, mut copies) = (&fixture.writer, Vec::new());
            fixture.write_files(writer, 10..40).await;
            for numbers in [0..0, 12..40, 4..12, 1..4] {
                fixture.append_to_file(0).await;
                fixture.world.sleep(2 * SECOND).await;
                copies.push(copy_disks(&fixture.metadata));
                fixture.append_to_file(0).await;
                for number in numbers {
                    writer.unlink(&fixture.locate_file(number)).await.unwrap();
                }
                fixture.world.sleep(RECOVERY_TIMEOUT).await;
            }
            fixture.return_to_copy(&copies[copy_index]).await;
            run_repair(&fixture).await.unwrap();
            // The sweep follows the repair.
            fixture.world.sleep(RECOVERY_TIMEOUT).await;
            let mount = fixture.start_mount().await.unwrap();
            let inode = mount.lookup(&fixture.locate_file(0)).await.unwrap().unwrap();
            let expected = [generate_content(0, FILE_LENGTH), b"line".repeat(2 * copy_index + 1)];
            let result = mount.read_file(inode).await.map(|bytes| bytes == expected.concat());
            assert_eq!(result, Ok(true), "copy {copy_index}");
        });
    }
}

/// The mount merges the extents of the log when they are 64, and then again with further ones.
#[test]
fn accepted_rollback_keeps_a_log_whose_extents_a_mount_has_merged() {
    const RECORD_LENGTH: usize = 3000;
    let content = generate_content(1, 700 * RECORD_LENGTH);
    // Without and with a repacking of the merged extent.
    for (record_count, repack_age) in [(70, 3600 * SECOND), (70, 30 * SECOND), (700, 3600 * SECOND)]
    {
        let mut options = ClusterOptions::default();
        options.settings.repack_age = repack_age;
        run_scenario_with_options(options, async |fixture| {
            let (writer, location) =
                (&fixture.writer, create_location(fixture.directories[0], "log"));
            let (file, mut old_disks) = (writer.create_file(&location).await.unwrap(), Vec::new());
            for (index, record) in content.chunks(RECORD_LENGTH).take(record_count).enumerate() {
                if index == 10 {
                    old_disks = copy_disks(&fixture.metadata);
                }
                writer.client.append(file.handle, record).await.unwrap();
                writer.client.fsync(file.handle).await.unwrap();
                fixture.world.sleep(SECOND / 20).await;
            }
            let inode = file.inode;
            file.close().await.unwrap();
            fixture.world.sleep(2 * RECOVERY_TIMEOUT).await;
            assert!(writer.get_attributes(inode).await.unwrap().extent_count < 64);
            check_references(&fixture.cluster).await.unwrap();
            fixture.return_to_copy(&old_disks).await;
            run_repair(&fixture).await.unwrap();
            // The sweep follows the repair.
            fixture.world.sleep(RECOVERY_TIMEOUT).await;
            let result = fixture.start_mount().await.unwrap().read_file(inode).await;
            let result = result.map(|bytes| bytes == content[..10 * RECORD_LENGTH]);
            assert_eq!(result, Ok(true), "the log is lost after {record_count} records");
            check_references(&fixture.cluster).await.unwrap();
        });
    }
}

#[test]
fn accepted_rollback_gives_no_later_bytes_to_a_file_that_has_moved_twice() {
    let change_files = async |fixture: &Fixture| {
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        let writer = &fixture.writer;
        let inode = writer.lookup(&fixture.locate_file(0)).await.unwrap().unwrap();
        let file = writer.open_for_writing(inode).await.unwrap();
        writer.client.write(file.handle, 8192, &[b'x'; 4096]).await.unwrap();
        file.close().await.unwrap();
        for number in 1..10 {
            writer.unlink(&fixture.locate_file(number)).await.unwrap();
        }
    };
    roll_back_repacking(change_files, async |fixture| {
        run_repair(fixture).await.unwrap();
        let mount = fixture.start_mount().await.unwrap();
        let inode = mount.lookup(&fixture.locate_file(0)).await.unwrap().unwrap();
        let file = mount.open_file(inode, Default::default()).await.unwrap();
        let content = generate_content(0, FILE_LENGTH);
        for (range, is_kept) in [(0..8192, true), (8192..12288, false), (12288..FILE_LENGTH, true)]
        {
            let result = mount.client.read(file.handle, range.start as u64, range.len()).await;
            let expected = if is_kept { Ok(true) } else { Err(Errno::Io) };
            let result = result.map(|bytes| bytes == content[range.clone()]);
            assert_eq!(result.map_err(|error| error.to_errno()), expected, "{range:?}");
        }
    });
}

#[test]
fn pack_whose_move_record_is_lost_is_compacted() {
    let mut options = ClusterOptions::default();
    options.settings.repack_age = 10 * SECOND;
    run_scenario_with_options(options, async |fixture| {
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        let (cluster, admin) = (&fixture.cluster, fixture.cluster.get_admin());
        let map = admin.get_map();
        let nodes =
            Vec::from_iter(map.nodes.values().filter(|node| node.kind == NodeKind::Storage));
        let list_records = async || {
            let mut records = BTreeSet::new();
            for node in &nodes {
                let request = ListMoveRecords { node: node.id, start: (0, 0) };
                let (stripes, end) =
                    admin.get_rpc().call(&node.address, &request, 5 * SECOND).await.unwrap();
                assert_eq!(end, None);
                records.extend(stripes.iter().map(|stripe| (stripe.group, stripe.id)));
            }
            records
        };
        let request = DeleteStripes { stripes: Vec::from_iter(list_records().await) };
        assert!(!request.stripes.is_empty());
        let platform = cluster.add_machine("eraser").start(Role::Node);
        let rpc = RpcClient::new(platform.runtime, platform.network, admin.get_config().cluster_id);
        for node in &nodes {
            rpc.call(&node.address, &request, 5 * SECOND).await.unwrap();
        }
        for number in 1..10 {
            fixture.writer.unlink(&fixture.locate_file(number)).await.unwrap();
        }
        fixture.world.sleep(2 * RECOVERY_TIMEOUT).await;
        assert_eq!(list_records().await.len(), 1, "file 0 has not moved");
        fixture.check_recovery(0..1).await;
    });
}

#[test]
#[should_panic(expected = "a file that has not changed since the copy is lost")]
fn known_issue_accepted_rollback_keeps_files_that_the_previous_release_has_repacked() {
    let mut options = ClusterOptions::default();
    options.settings.repack_age = 10 * SECOND;
    let versions = ProtocolVersions { newest: ProtocolVersions::OLDEST, ..Default::default() };
    run_scenario_with_versions(options, versions, async |fixture| {
        let old_disks = copy_disks(&fixture.metadata);
        fixture.world.sleep(RECOVERY_TIMEOUT).await;
        upgrade_nodes(&fixture.cluster).await;
        fixture.return_to_copy(&old_disks).await;
        run_repair(&fixture).await.unwrap();
        let result = fixture.read_file(&fixture.start_mount().await.unwrap(), 0).await;
        assert_eq!(result, Ok(true), "a file that has not changed since the copy is lost");
    });
}

/// Without a token, a mount gets no checkpoint, and a takeover defers no split.
#[test]
fn each_shard_has_a_term_token_after_a_repair() {
    run_scenario(async |fixture| {
        fixture.restore_cold_copy().await;
        start_nodes(&fixture.metadata);
        fixture.accept_rollback(false).await.unwrap();
        run_repair(&fixture).await.unwrap();
        fixture.world.sleep(REFUSAL_DURATION).await;
        let admin = fixture.cluster.get_admin();
        for shard in (0..admin.get_map().shard_count).map(ShardId) {
            let request =
                FindTermTokens { search: FindLeader { shard, seen_index: 0 }, past_index: 0 };
            let deadline = admin.get_runtime().now() + RECOVERY_TIMEOUT;
            let tokens = admin.call_leader(shard, &request, deadline).await.unwrap().value;
            assert!(tokens.current_token.is_some(), "shard {shard} has no token");
        }
    });
}

#[test]
fn repair_stops_if_storage_nodes_fail_after_listing_their_move_records() {
    roll_back_repacking(
        async |_| {},
        async |fixture| {
            fixture.world.sleep(REFUSAL_DURATION).await;
            // The status waits 1 s for this node and the listing 5 s, while the others answer at once.
            fixture.storage[0].machine.pause();
            let kill_other_nodes = async {
                fixture.world.sleep(3 * SECOND).await;
                kill_nodes(&fixture.storage[1..]);
            };
            let error = futures::join!(run_repair(fixture), kill_other_nodes).0.unwrap_err();
            assert!(error.to_string().contains("the moved files of record"), "{error}");
            fixture.storage[0].machine.resume();
            start_nodes(&fixture.storage[1..]);
            fixture.world.sleep(REFUSAL_DURATION).await;
            run_repair(fixture).await.unwrap();
            fixture.check_recovery(0..10).await;
        },
    );
}
