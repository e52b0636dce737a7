use std::time::Duration;

use stripefold_protocol::controller::{Administer, Health};
use stripefold_sim::SimulatedNode;
use stripefold_sim::checks::audit_fragments;

use crate::{Fixture, TIMEOUT, run_scenario};

fn flip_fragment_bits(node: &SimulatedNode, count: usize) {
    for _ in 0..count {
        node.machine.get_disk().flip_random_bit(|name| name.starts_with("fragments-0")).unwrap();
    }
}

async fn count_damaged_fragments(fixture: &Fixture) -> usize {
    audit_fragments(&fixture.cluster).await.unwrap().damaged_fragments.len()
}

#[test]
fn scrub_repairs_corrupt_fragments() {
    run_scenario(
        |settings| settings.scrub_interval = Duration::from_secs(20),
        async |fixture| {
            fixture.write_files(60).await;
            fixture.nodes[..2].iter().for_each(|node| flip_fragment_bits(node, 40));
            assert!(count_damaged_fragments(fixture).await > 0);
            fixture.wait_for_redundancy().await;
        },
    );
}

#[test]
fn read_repairs_the_corruption_that_it_finds() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(60).await;
            flip_fragment_bits(&fixture.nodes[0], 100);
            let damaged_count = count_damaged_fragments(fixture).await;
            fixture.verify_files().await;
            fixture.sleep_seconds(2).await;
            assert!(count_damaged_fragments(fixture).await < damaged_count);
        },
    );
}

#[test]
fn corrupt_index_is_rebuilt_from_the_log() {
    // No other node can replace a lost fragment, because all indexes fail at once.
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(60).await;
            let stored_bytes = fixture.get_stored_bytes().await;
            fixture.nodes.iter().for_each(|node| node.machine.get_disk().corrupt_stores());
            fixture.nodes[..4].iter().for_each(|node| node.start());
            // The running nodes notice the damage when they next use the index.
            fixture.sleep_seconds(10).await;
            fixture.wait_for_redundancy().await;
            assert!(fixture.nodes.iter().all(|node| node.machine.is_running()));
            assert_eq!(fixture.get_stored_bytes().await, stored_bytes);
            fixture.write_files(10).await;
            fixture.verify_files().await;
        },
    );
}

#[test]
fn rolled_back_node_recovers_its_fragments() {
    // Without a heartbeat after the lost writes, only the inventory comparison can find them.
    for seconds_before_crash in [0, 3] {
        run_scenario(
            |settings| settings.node_out_timeout = Duration::from_secs(600),
            async |fixture| {
                fixture.write_files(20).await;
                let node = fixture.nodes[0].clone();
                let snapshot = node.machine.get_disk().create_snapshot();
                fixture.write_files(16).await;
                fixture.sleep_seconds(seconds_before_crash).await;
                node.machine.kill();
                node.machine.get_disk().restore_snapshot(&snapshot);
                node.start();
                fixture.wait_for_redundancy().await;
            },
        );
    }
}

#[test]
fn node_with_an_empty_disk_or_a_lost_segment_is_refilled() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(200).await;
            fixture.sleep_seconds(2).await;
            fixture.nodes[0].machine.kill();
            fixture.nodes[0].machine.get_disk().wipe();
            let disk = fixture.nodes[1].machine.start(stripefold_protocol::Role::Node).disk;
            let names = disk.list_files().unwrap();
            disk.remove_file(names.iter().find(|name| name.starts_with("fragments-0")).unwrap())
                .unwrap();
            disk.remove_file("storage-identity").unwrap();
            fixture.nodes[..2].iter().for_each(|node| node.start());
            fixture.wait_for_redundancy().await;
            fixture.nodes[2..4].iter().for_each(|node| node.machine.kill());
            fixture.verify_files().await;
        },
    );
}

#[test]
fn scrub_verifies_a_new_fragment_within_one_interval() {
    const INTERVAL_SECONDS: u64 = 60;
    run_scenario(
        |settings| settings.scrub_interval = Duration::from_secs(INTERVAL_SECONDS),
        async |fixture| {
            for _ in 0..20 {
                fixture.write_file(4 << 20).await.unwrap();
            }
            fixture.sleep_seconds(3).await;
            // A start begins a cycle, which ends before the next fragments.
            fixture.nodes[0].start();
            fixture.sleep_seconds(3).await;
            fixture.write_files(40).await;
            let disk = fixture.nodes[0].machine.get_disk();
            let segment =
                disk.list_files().into_iter().rfind(|name| name.starts_with("fragments-0"));
            (0..20).for_each(|_| _ = disk.flip_random_bit(|name| Some(name) == segment.as_deref()));
            assert!(count_damaged_fragments(fixture).await > 0);
            fixture.sleep_seconds(INTERVAL_SECONDS).await;
            assert_eq!(count_damaged_fragments(fixture).await, 0);
        },
    );
}

#[test]
fn restarts_do_not_postpone_the_comparison_of_whole_inventories() {
    const INTERVAL_SECONDS: u64 = 60;
    run_scenario(
        |settings| settings.scrub_interval = Duration::from_secs(INTERVAL_SECONDS),
        async |fixture| {
            fixture.write_files(40).await;
            fixture.sleep_seconds(5).await;
            // The index loses its entries, but keeps their digests, so only a listing finds that.
            let node = &fixture.nodes[0];
            node.machine.kill();
            node.machine
                .get_disk()
                .edit_stores(|rows| rows.retain(|key, _| !b"fp".contains(&key[0])));
            node.start();
            fixture.sleep_seconds(5).await;
            assert!(count_damaged_fragments(fixture).await > 0);
            for _ in 0..4 {
                node.start();
                fixture.sleep_seconds(INTERVAL_SECONDS / 3).await;
            }
            assert_eq!(count_damaged_fragments(fixture).await, 0);
        },
    );
}

#[test]
fn client_load_does_not_delay_the_scrub_beyond_its_interval() {
    run_scenario(
        |settings| {
            settings.scrub_interval = Duration::from_secs(6);
            settings.min_rebuild_rate = bytesize::ByteSize::mib(1);
        },
        async |fixture| {
            // Each node stores 22 times what it may read per second at that rate.
            for _ in 0..30 {
                fixture.write_file(4 << 20).await.unwrap();
            }
            let disk = fixture.nodes[0].machine.get_disk();
            let mut segments = disk.list_files();
            segments.retain(|name| name.starts_with("fragments-0"));
            disk.flip_bit(&segments[segments.len() - 2], 100_000);
            assert_eq!(count_damaged_fragments(fixture).await, 1);
            // One interval, and 4 s for the repair, which has the same rate.
            for _ in 0..100 {
                fixture.write_file(70_000).await.unwrap();
                fixture.cluster.get_world().sleep(Duration::from_millis(100)).await;
            }
            assert_eq!(count_damaged_fragments(fixture).await, 0);
        },
    );
}

#[test]
#[should_panic(expected = "[health] not reached")]
fn known_issue_accepted_loss_ends_although_a_damaged_stripe_stays_referenced() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_file(1 << 20).await.unwrap();
            fixture.sleep_seconds(3).await;
            let cluster = &fixture.cluster;
            let status = cluster.get_status().await.unwrap();
            let is_holder = |node: &&SimulatedNode| {
                let id = cluster.find_node_id(node).unwrap();
                status.nodes.iter().any(|entry| entry.node.id == id && entry.usage.stored_bytes > 0)
            };
            let holders = Vec::from_iter(fixture.nodes.iter().filter(is_holder));
            let ids = [0, 1].map(|index| cluster.find_node_id(holders[index]).unwrap());
            holders[..2].iter().for_each(|node| node.machine.kill());
            let disk = holders[2].machine.get_disk();
            let mut names = disk.list_files().into_iter();
            let segment = names.rfind(|name| name.starts_with("fragments-0")).unwrap();
            disk.flip_bit(&segment, 100_000);
            let get_health = async || cluster.get_status().await.unwrap().health;
            fixture.sleep_seconds(60).await;
            assert_eq!(get_health().await, Health::Unavailable);
            cluster.administer(Administer::AbandonNode(ids[0])).await.unwrap();
            // The other node can still return.
            fixture.sleep_seconds(60).await;
            assert_eq!(get_health().await, Health::Unavailable);
            cluster.administer(Administer::AbandonNode(ids[1])).await.unwrap();
            cluster.wait_until_healthy(TIMEOUT).await;
            holders[2].start();
            fixture.sleep_seconds(60).await;
            assert_eq!(get_health().await, Health::Ok);
        },
    );
}
