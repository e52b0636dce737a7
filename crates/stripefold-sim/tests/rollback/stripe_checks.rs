//! The verdicts on which `fsck`, a restore and a repair rely.

use stripefold_metadata::recovery::{list_backups, release_backup, restore_backup};
use stripefold_protocol::controller::Administer;
use stripefold_protocol::{ErasureCode, Stripe};
use stripefold_stripes::{StripeChecker, StripeHealth};

use crate::*;

/// Also returns the nodes that have its fragments.
pub async fn create_stripe(fixture: &Fixture) -> (Stripe, Vec<SimulatedNode>) {
    let (location, content) =
        (create_location(InodeId::ROOT, "large"), generate_content(0, 1 << 20));
    let inode = fixture.writer.write_file(&location, &content).await.unwrap();
    let inode = fixture.start_mount().await.unwrap().get_attributes(inode).await.unwrap();
    let stripe = inode.extents.as_ref().unwrap()[0].find_stripe().unwrap();
    let checker = StripeChecker::new(fixture.cluster.get_admin(), true);
    let fragments = checker.check_stripe(&stripe).await.unwrap().fragments;
    let mut nodes = fixture.storage.clone();
    nodes.retain(|node| {
        fragments.iter().any(|fragment| Some(fragment.node) == fixture.cluster.find_node_id(node))
    });
    (stripe, nodes)
}

#[test]
fn stripe_stays_readable_during_a_rolling_restart() {
    run_scenario(async |fixture| {
        let (stripe, nodes) = create_stripe(&fixture).await;
        let checker = StripeChecker::new(fixture.cluster.get_admin(), true);
        let check_health = async || checker.check_stripe(&stripe).await.unwrap().get_health();
        for node in nodes {
            node.machine.kill();
            assert_eq!(check_health().await, StripeHealth::Degraded);
            node.start();
            fixture.world.sleep(2 * SECOND).await;
        }
        assert_eq!(check_health().await, StripeHealth::Intact);
    });
}

#[test]
fn check_of_a_range_reads_from_nodes_that_have_returned() {
    run_scenario(async |fixture| {
        let (stripe, nodes) = create_stripe(&fixture).await;
        let checker = StripeChecker::new(fixture.cluster.get_admin(), true);
        let check_range = || checker.check_range(&stripe, 0..stripe.length);
        kill_nodes(&nodes[..3]);
        assert_eq!(check_range().await, Ok(StripeHealth::Unavailable));
        start_nodes(&nodes[..3]);
        fixture.world.sleep(5 * SECOND).await;
        assert_eq!(check_range().await, Ok(StripeHealth::Intact));
    });
}

#[test]
fn check_of_a_range_reads_from_nodes_that_have_recovered_from_a_timeout() {
    for is_paused in [true, false] {
        run_scenario(async |fixture| {
            let (stripe, nodes) = create_stripe(&fixture).await;
            let checker = StripeChecker::new(fixture.cluster.get_admin(), true);
            let check_range = || checker.check_range(&stripe, 0..stripe.length);
            for node in &nodes {
                match is_paused {
                    true => node.machine.pause(),
                    false => node.machine.get_disk().stall_reads(12 * SECOND),
                }
            }
            assert_eq!(check_range().await, Ok(StripeHealth::Unavailable));
            nodes.iter().filter(|_| is_paused).for_each(|node| node.machine.resume());
            fixture.world.sleep(5 * SECOND).await;
            assert_eq!(check_range().await, Ok(StripeHealth::Intact));
        });
    }
}

/// The page cache can answer the probes of a node whose disk is stalled.
#[test]
fn check_of_a_range_backs_off_from_a_node_that_answers_between_timeouts() {
    run_scenario(async |fixture| {
        let (stripe, nodes) = create_stripe(&fixture).await;
        let checker = StripeChecker::new(fixture.cluster.get_admin(), true);
        let check_range = || checker.check_range(&stripe, 0..1);
        for timeout_count in 1..=6 {
            nodes[0].machine.pause();
            assert_eq!(check_range().await, Ok(StripeHealth::Degraded));
            nodes[0].machine.resume();
            fixture.world.sleep(5 * SECOND).await;
            let is_skipped = check_range().await == Ok(StripeHealth::Degraded);
            assert_eq!(is_skipped, timeout_count > 3, "timeout_count is {timeout_count}");
            fixture.world.sleep(6 * SECOND).await;
            assert_eq!(check_range().await, Ok(StripeHealth::Intact));
        }
    });
}

#[test]
fn check_of_a_range_waits_for_no_node_that_has_failed() {
    check_range_after_fault(|node| node.machine.pause());
}

#[test]
fn check_of_a_range_waits_for_no_stalled_disk() {
    check_range_after_fault(|node| node.machine.get_disk().stall_reads(600 * SECOND));
}

fn check_range_after_fault(inject_fault: fn(&SimulatedNode)) {
    run_scenario(async |fixture| {
        let (stripe, nodes) = create_stripe(&fixture).await;
        let checker = StripeChecker::new(fixture.cluster.get_admin(), true);
        nodes[..3].iter().for_each(inject_fault);
        let report = checker.check_stripe(&stripe).await.unwrap();
        assert_eq!(report.get_health(), StripeHealth::Unavailable);
        // After this time, the check of a stripe would ask the nodes again.
        fixture.world.sleep(2 * SECOND).await;
        let check = checker.check_range(&stripe, 0..stripe.length);
        let health = fixture.world.get_runtime().run_with_timeout(SECOND, check).await;
        assert_eq!(health.ok(), Some(Ok(StripeHealth::Unavailable)));
    });
}

#[test]
fn stripe_on_unmounted_disks_is_lost_only_once_their_nodes_are_removed() {
    run_scenario(async |fixture| {
        let (stripe, nodes) = create_stripe(&fixture).await;
        let checker = StripeChecker::new(fixture.cluster.get_admin(), true);
        let check_health = async || checker.check_stripe(&stripe).await.unwrap().get_health();
        let nodes = &nodes[..=usize::from(stripe.parity_count)];
        let ids =
            Vec::from_iter(nodes.iter().filter_map(|node| fixture.cluster.find_node_id(node)));
        kill_nodes(nodes);
        nodes.iter().for_each(|node| node.machine.get_disk().wipe());
        start_nodes(nodes);
        fixture.world.sleep(10 * SECOND).await;
        assert_eq!(check_health().await, StripeHealth::Unavailable);
        kill_nodes(nodes);
        for id in ids {
            fixture.cluster.administer(Administer::AbandonNode(id)).await.unwrap();
        }
        start_nodes(nodes);
        fixture.world.sleep(10 * SECOND).await;
        assert_eq!(check_health().await, StripeHealth::Lost);
    });
}

#[test]
fn accepted_loss_ends_although_a_backup_keeps_the_lost_stripes() {
    let mut options = ClusterOptions { storage_node_count: 9, ..Default::default() };
    options.settings.node_out_timeout = 4 * SECOND;
    run_scenario_with_options(options, async |fixture| {
        let Fixture { world, cluster, .. } = &fixture;
        let (stripe, nodes) = create_stripe(&fixture).await;
        fixture.create_backup().await;
        let (lost_nodes, other_nodes) = nodes.split_at(usize::from(stripe.parity_count) + 1);
        let ids = Vec::from_iter(lost_nodes.iter().filter_map(|node| cluster.find_node_id(node)));
        kill_nodes(lost_nodes);
        world.sleep(REFUSAL_DURATION).await;
        assert_eq!(cluster.get_status().await.unwrap().health, Health::Unavailable);
        for id in ids {
            cluster.administer(Administer::AbandonNode(id)).await.unwrap();
        }
        cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
        // A restart compares the inventories, and the loss of a disk rebuilds the slot again.
        start_nodes(
            &fixture
                .storage
                .iter()
                .filter(|node| node.machine.is_running())
                .cloned()
                .collect::<Vec<_>>(),
        );
        world.sleep(REFUSAL_DURATION).await;
        cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
        other_nodes[0].machine.kill();
        other_nodes[0].machine.get_disk().wipe();
        other_nodes[0].start();
        world.sleep(REFUSAL_DURATION).await;
        cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
    });
}

#[test]
fn restore_keeps_an_older_backup_that_has_lost_a_whole_stripe() {
    let mut options = ClusterOptions { storage_node_count: 9, ..Default::default() };
    options.settings.node_out_timeout = 4 * SECOND;
    options.settings.erasure_code = Some(ErasureCode { data_count: 2, parity_count: 2 });
    for should_erase_metadata in [false, true] {
        run_scenario_with_options(options.clone(), async |fixture| {
            let Fixture { world, cluster, writer, .. } = &fixture;
            let ((_, nodes), (older_id, _)) =
                (create_stripe(&fixture).await, fixture.create_backup().await);
            writer.unlink(&create_location(InodeId::ROOT, "large")).await.unwrap();
            world.sleep(3 * REFUSAL_DURATION).await;
            let (_, file) = fixture.create_backup().await;
            let ids = Vec::from_iter(nodes.iter().filter_map(|node| cluster.find_node_id(node)));
            kill_nodes(&nodes);
            world.sleep(REFUSAL_DURATION).await;
            for id in ids {
                cluster.administer(Administer::AbandonNode(id)).await.unwrap();
            }
            cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
            if should_erase_metadata {
                stripefold_sim::erase_metadata_disks(&fixture.metadata);
            }
            let options = RecoveryOptions { should_accept_data_loss: true, ..Default::default() };
            let (admin, scratch) = (cluster.get_admin(), Default::default());
            restore_backup(admin, &scratch, std::io::Cursor::new(file), options).await.unwrap();
            assert!(list_backups(admin).await.unwrap().contains_key(&older_id));
        });
    }
}

async fn replace_disk(fixture: &Fixture, node: &SimulatedNode) {
    node.machine.kill();
    node.machine.get_disk().wipe();
    node.start();
    fixture.world.sleep(REFUSAL_DURATION).await;
    fixture.cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
}

/// As before protocol version 6, a restore onto empty disks then lists the backup again.
async fn release_without_record(fixture: &Fixture, id: u64) {
    release_backup(fixture.cluster.get_admin(), id).await.unwrap();
    for node in &fixture.storage {
        node.machine.get_disk().remove_files(|name| name == "backup-events");
    }
}

#[test]
fn no_rebuild_waits_for_a_released_backup_that_a_restore_lists_again() {
    let cases = [(false, false), (false, true), (true, false), (true, true)];
    for (has_replaced_disk, does_node_return) in cases {
        run_scenario(async |fixture| {
            let Fixture { world, cluster, writer, .. } = &fixture;
            if has_replaced_disk {
                replace_disk(&fixture, &fixture.storage[0]).await;
            }
            let ((_, nodes), (older_id, _)) =
                (create_stripe(&fixture).await, fixture.create_backup().await);
            writer.unlink(&create_location(InodeId::ROOT, "large")).await.unwrap();
            world.sleep(3 * REFUSAL_DURATION).await;
            let (newer_id, file) = fixture.create_backup().await;
            nodes[0].machine.kill();
            release_without_record(&fixture, older_id).await;
            world.sleep(REFUSAL_DURATION).await;
            stripefold_sim::erase_metadata_disks(&fixture.metadata);
            if does_node_return {
                nodes[0].start();
            }
            fixture.restore_backup(&file).await.unwrap();
            assert!(list_backups(cluster.get_admin()).await.unwrap().contains_key(&newer_id));
            fixture.check_clean_repair().await;
            // The rebuild must not wait for the stripe of which `nodes[0]` has the only fragment.
            nodes[0].start();
            replace_disk(&fixture, &nodes[1]).await;
            fixture.check_recovery(0..10).await;
        });
    }
}

#[test]
fn no_rebuild_waits_for_a_released_backup_after_a_restore_without_two_nodes() {
    let options = ClusterOptions { storage_node_count: 4, ..Default::default() };
    run_scenario_with_options(options, async |fixture| {
        let Fixture { world, cluster, writer, .. } = &fixture;
        let ((_, nodes), (older_id, _)) =
            (create_stripe(&fixture).await, fixture.create_backup().await);
        writer.unlink(&create_location(InodeId::ROOT, "large")).await.unwrap();
        world.sleep(3 * REFUSAL_DURATION).await;
        let (_, file) = fixture.create_backup().await;
        nodes[0].machine.kill();
        release_without_record(&fixture, older_id).await;
        world.sleep(REFUSAL_DURATION).await;
        nodes[1].machine.kill();
        stripefold_sim::erase_metadata_disks(&fixture.metadata);
        fixture.restore_backup(&file).await.unwrap();
        fixture.check_clean_repair().await;
        start_nodes(&nodes[..2]);
        world.sleep(RECOVERY_TIMEOUT).await;
        let health = cluster.get_status().await.unwrap().health;
        release_backup(cluster.get_admin(), older_id).await.unwrap();
        fixture.check_recovery(0..10).await;
        assert_eq!(health, Health::Ok, "the rebuild has not finished");
    });
}

#[test]
fn rebuild_waits_for_silent_nodes_that_complete_a_stripe_of_a_retained_backup() {
    let mut options = ClusterOptions::default();
    options.settings.node_out_timeout = 4 * SECOND;
    options.settings.erasure_code = Some(ErasureCode { data_count: 2, parity_count: 2 });
    run_scenario_with_options(options, async |fixture| {
        let Fixture { world, cluster, writer, storage, .. } = &fixture;
        let old_disks = copy_disks(storage);
        let ((stripe, nodes), (_, older_file)) =
            (create_stripe(&fixture).await, fixture.create_backup().await);
        writer.unlink(&create_location(InodeId::ROOT, "large")).await.unwrap();
        world.sleep(3 * REFUSAL_DURATION).await;
        let (_, file) = fixture.create_backup().await;
        let outdated_id = cluster.find_node_id(&nodes[2]);
        let index =
            storage.iter().position(|node| cluster.find_node_id(node) == outdated_id).unwrap();
        kill_nodes(&fixture.metadata);
        kill_nodes(&nodes[..2]);
        restore_disks(&nodes[2..3], &old_disks[index..=index]);
        stripefold_sim::erase_metadata_disks(&fixture.metadata);
        nodes[2].start();
        fixture.restore_backup(&file).await.unwrap();
        fixture.check_clean_repair().await;
        world.sleep(RECOVERY_TIMEOUT).await;
        start_nodes(&nodes[..2]);
        // The audit verifies no slot that is still moving to the nodes that have returned.
        world.sleep(RECOVERY_TIMEOUT).await;
        fixture.check_recovery(0..10).await;
        let checker = StripeChecker::new(cluster.get_admin(), false);
        let report = checker.check_stripe(&stripe).await.unwrap();
        assert_eq!(report.get_health(), StripeHealth::Intact);
        fixture.restore_backup(&older_file).await.unwrap();
    });
}

#[test]
fn restore_beside_outdated_storage_disks_keeps_an_older_backup() {
    run_scenario(async |fixture| {
        let Fixture { world, cluster, writer, storage, .. } = &fixture;
        let old_disks = copy_disks(storage);
        let ((stripe, _), (older_id, older_file)) =
            (create_stripe(&fixture).await, fixture.create_backup().await);
        writer.unlink(&create_location(InodeId::ROOT, "large")).await.unwrap();
        world.sleep(3 * REFUSAL_DURATION).await;
        let (_, file) = fixture.create_backup().await;
        kill_nodes(&fixture.metadata);
        let current_disks = copy_disks(storage);
        restore_disks(storage, &old_disks);
        stripefold_sim::erase_metadata_disks(&fixture.metadata);
        start_nodes(storage);
        fixture.restore_backup(&file).await.unwrap();
        restore_disks(storage, &current_disks);
        start_nodes(storage);
        fixture.check_clean_repair().await;
        world.sleep(3 * REFUSAL_DURATION).await;
        let admin = cluster.get_admin();
        assert!(list_backups(admin).await.unwrap().contains_key(&older_id));
        let report = StripeChecker::new(admin, false).check_stripe(&stripe).await.unwrap();
        assert_eq!(report.get_health(), StripeHealth::Intact);
        fixture.restore_backup(&older_file).await.unwrap();
    });
}
