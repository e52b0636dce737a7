//! A node that has a reason to doubt its fragments verifies them before the health is `ok`.

use std::time::Duration;

use stripefold_protocol::controller::{ClusterStatus, Health};
use stripefold_protocol::{NodeKind, Settings};
use stripefold_sim::SimulatedNode;
use stripefold_sim::checks::audit_fragments;
use stripefold_stripes::StripeChecker;

use crate::integrity::list_stripes;
use crate::{Fixture, TIMEOUT, run_scenario};

fn disable_replacement(settings: &mut Settings) {
    settings.node_out_timeout = Duration::from_secs(3600);
}

fn list_segments(node: &SimulatedNode) -> Vec<String> {
    let mut names = node.machine.get_disk().list_files();
    names.retain(|name| name.starts_with("fragments-0"));
    names
}

/// Fills more segments than the first page of a scrub cycle covers.
async fn write_large_files(fixture: &mut Fixture) {
    for _ in 0..60 {
        fixture.write_file(1 << 20).await.unwrap();
    }
    fixture.sleep_seconds(3).await;
}

fn corrupt_sealed_segments(node: &SimulatedNode) {
    let mut names = list_segments(node);
    names.pop();
    names.iter().for_each(|name| node.machine.get_disk().flip_bit(name, 100_000));
}

async fn count_damaged_fragments(fixture: &Fixture) -> usize {
    audit_fragments(&fixture.cluster).await.unwrap().damaged_fragments.len()
}

async fn check_redundancy_once_healthy(fixture: &Fixture) {
    fixture.cluster.wait_until_healthy(TIMEOUT).await;
    assert_eq!(count_damaged_fragments(fixture).await, 0, "damaged fragments at health `ok`");
}

#[test]
fn disk_with_a_damaged_index_is_verified_before_the_health_is_ok() {
    for should_restart in [false, true] {
        run_scenario(disable_replacement, async |fixture| {
            write_large_files(fixture).await;
            let node = &fixture.nodes[0];
            node.machine.kill();
            node.machine.get_disk().corrupt_stores();
            corrupt_sealed_segments(node);
            node.start();
            if should_restart {
                fixture.wait_for_incomplete_slots().await;
                fixture.cluster.get_world().sleep(Duration::from_millis(20)).await;
                node.start();
            }
            fixture.sleep_seconds(1).await;
            check_redundancy_once_healthy(fixture).await;
        });
    }
}

#[test]
fn corruption_that_a_start_sees_in_the_last_segment_is_repaired() {
    run_scenario(disable_replacement, async |fixture| {
        write_large_files(fixture).await;
        let node = fixture.nodes[0].clone();
        let sealed_count = list_segments(&node).len();
        while list_segments(&node).len() == sealed_count {
            fixture.write_file(70_000).await.unwrap();
        }
        for _ in 0..8 {
            fixture.write_file(70_000).await.unwrap();
        }
        // The index then covers these records, so that the start does not replay them.
        fixture.sleep_seconds(10).await;
        node.machine.kill();
        node.machine.get_disk().flip_bit(list_segments(&node).last().unwrap(), 1000);
        node.start();
        fixture.sleep_seconds(3).await;
        check_redundancy_once_healthy(fixture).await;
    });
}

#[test]
fn one_fragment_that_a_check_finds_corrupt_has_the_whole_disk_verified() {
    run_scenario(disable_replacement, async |fixture| {
        write_large_files(fixture).await;
        corrupt_sealed_segments(&fixture.nodes[0]);
        assert!(count_damaged_fragments(fixture).await > 1);
        let checker = StripeChecker::new(fixture.cluster.get_admin(), false);
        for stripe in list_stripes(fixture).await {
            let report = checker.check_stripe(&stripe).await.unwrap();
            if report.get_health() != stripefold_stripes::StripeHealth::Intact {
                break;
            }
        }
        fixture.sleep_seconds(1).await;
        check_redundancy_once_healthy(fixture).await;
    });
}

#[test]
fn scrub_and_check_find_damage_below_the_page_cache() {
    for scrub_seconds in [20, 1_000_000] {
        let configure = |settings: &mut Settings| {
            settings.scrub_interval = Duration::from_secs(scrub_seconds);
        };
        run_scenario(configure, async |fixture| {
            write_large_files(fixture).await;
            let node = &fixture.nodes[0];
            let last_sealed_name = list_segments(node).into_iter().nth_back(1).unwrap();
            node.machine.get_disk().flip_device_bit(&last_sealed_name, 100_000);
            if scrub_seconds > 20 {
                let checker = StripeChecker::new(fixture.cluster.get_admin(), false);
                for stripe in list_stripes(fixture).await {
                    checker.check_stripe(&stripe).await.unwrap();
                }
            }
            fixture.sleep_seconds(20).await;
            // This drops the page cache.
            node.machine.cut_power();
            node.start();
            check_redundancy_once_healthy(fixture).await;
        });
    }
}

#[test]
fn health_is_degraded_while_a_metadata_node_replaces_a_damaged_log() {
    let configure = |settings: &mut Settings| settings.scrub_interval = Duration::from_secs(10);
    run_scenario(configure, async |fixture| {
        fixture.write_files(8).await;
        let node = &fixture.cluster.get_nodes(NodeKind::Metadata)[0];
        let (id, disk) = (fixture.cluster.find_node_id(node), node.machine.get_disk());
        let name = disk.list_files().into_iter().find(|name| name.contains("raft-log-0")).unwrap();
        disk.set_sync_latency(Duration::from_millis(300)..=Duration::from_millis(300));
        disk.flip_device_bit(&name, 500);
        let (world, deadline) =
            (fixture.cluster.get_world(), fixture.cluster.get_world().now() + TIMEOUT);
        let is_reported = |status: ClusterStatus| {
            status.health != Health::Ok
                && status.problems.concat().contains("damaged metadata files")
        };
        while !fixture.cluster.get_status().await.is_ok_and(is_reported) {
            assert!(world.now() < deadline, "the status has not named the damage");
            world.sleep(Duration::from_millis(100)).await;
        }
        fixture.cluster.wait_until_healthy(TIMEOUT).await;
        assert!(!disk.list_files().contains(&name));
        assert_eq!(fixture.cluster.find_node_id(node), id);
    });
}

/// The first node loses writes that the controller has not recorded, and starts before its peers.
async fn start_rolled_back_node_first(fixture: &mut Fixture) {
    fixture.write_files(8).await;
    fixture.sleep_seconds(3).await;
    let (node, metadata_nodes) =
        (fixture.nodes[0].clone(), fixture.cluster.get_nodes(NodeKind::Metadata));
    let snapshot = node.machine.get_disk().create_snapshot();
    let network = fixture.cluster.get_world().get_network();
    metadata_nodes.iter().for_each(|other| network.block_link(&node.machine, &other.machine));
    fixture.write_files(16).await;
    fixture.nodes.iter().for_each(|node| node.machine.kill());
    fixture.cluster.get_world().get_network().heal_partitions();
    node.machine.get_disk().restore_snapshot(&snapshot);
    node.start();
    fixture.sleep_seconds(70).await;
}

#[test]
fn node_that_starts_before_its_peers_is_compared_before_the_health_is_ok() {
    run_scenario(disable_replacement, async |fixture| {
        start_rolled_back_node_first(fixture).await;
        fixture.nodes[1..].iter().for_each(SimulatedNode::start);
        fixture.cluster.wait_until_healthy(Duration::from_secs(10)).await;
        check_redundancy_once_healthy(fixture).await;
    });
}

#[test]
fn node_that_starts_before_its_peers_is_compared_although_one_stays_down() {
    run_scenario(disable_replacement, async |fixture| {
        start_rolled_back_node_first(fixture).await;
        fixture.nodes[2..].iter().for_each(SimulatedNode::start);
        fixture.sleep_seconds(20).await;
        assert_eq!(fixture.cluster.get_status().await.unwrap().health, Health::Degraded);
        assert_eq!(count_damaged_fragments(fixture).await, 0, "damaged fragments on live nodes");
    });
}

#[test]
fn restart_does_not_delay_the_next_scrub_cycle() {
    const INTERVAL_SECONDS: u64 = 100;
    let configure = |settings: &mut Settings| {
        settings.scrub_interval = Duration::from_secs(INTERVAL_SECONDS);
    };
    run_scenario(configure, async |fixture| {
        write_large_files(fixture).await;
        let node = fixture.nodes[0].clone();
        // A cycle starts half an interval after the start of the cluster.
        let cycle_start = Duration::from_secs(INTERVAL_SECONDS / 2 + 3);
        fixture.cluster.get_world().sleep(cycle_start - fixture.cluster.get_world().now()).await;
        let old_count = list_segments(&node).len();
        while list_segments(&node).len() < old_count + 2 {
            fixture.write_file(1 << 20).await.unwrap();
        }
        node.machine.get_disk().flip_bit(&list_segments(&node)[old_count], 100_000);
        assert_eq!(count_damaged_fragments(fixture).await, 1);
        fixture.sleep_seconds(INTERVAL_SECONDS * 3 / 10).await;
        node.start();
        fixture.sleep_seconds(INTERVAL_SECONDS * 7 / 10).await;
        assert_eq!(
            count_damaged_fragments(fixture).await,
            0,
            "damaged fragments after an interval"
        );
    });
}
