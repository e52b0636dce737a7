//! The health is `ok` only while every holder can deliver its fragments.

use std::time::Duration;

use futures::future::join_all;
use stripefold_controller::recovery::RecoveryStep;
use stripefold_metadata::recovery::advise_recovery;
use stripefold_protocol::controller::Health;
use stripefold_protocol::{InodeId, NodeKind, Role};
use stripefold_sim::{SimulatedNode, create_location, generate_content};

use crate::{Fixture, TIMEOUT, run_scenario};

async fn get_health(fixture: &Fixture) -> Health {
    fixture.cluster.get_status().await.unwrap().health
}

fn find_first_segment(node: &SimulatedNode) -> String {
    let mut names = node.machine.get_disk().list_files().into_iter();
    names.find(|name| name.starts_with("fragments-0")).unwrap()
}

#[test]
fn idle_node_with_a_hung_disk_is_rebuilt_and_returns_with_its_disk() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(40).await;
            fixture.sleep_seconds(5).await;
            let (cluster, nodes) = (&fixture.cluster, &fixture.nodes);
            let id = cluster.find_node_id(&nodes[0]).unwrap();
            nodes[0].machine.get_disk().stall_syncs(Duration::from_secs(100));
            fixture.sleep_seconds(15).await;
            let is_up = || cluster.get_admin().get_map().nodes[&id].is_up;
            assert!(!is_up(), "[hung disk] the node is up after 15 s");
            // The hung node must receive no slot of this one.
            nodes[1].machine.kill();
            let status = cluster.wait_until_healthy(Duration::from_secs(40)).await;
            assert!(
                status.nodes.iter().all(|entry| entry.node.is_up || entry.assignment_count == 0)
            );
            assert!(!is_up());
            assert!(cluster.get_world().wait_until(TIMEOUT, is_up).await);
            fixture.wait_for_redundancy().await;
            fixture.verify_files().await;
        },
    );
}

#[test]
fn overloaded_and_full_disks_keep_their_nodes_up() {
    run_scenario(
        |_| {},
        async |fixture| {
            let (cluster, mount) = (&fixture.cluster, &fixture.mount);
            let write_files = async |writer_index: u64| {
                for index in 0..6 {
                    let name = format!("{writer_index}-{index}");
                    let content = generate_content(index, 100_000);
                    // A write can exceed `request_timeout` at this latency.
                    drop(mount.write_file(&create_location(InodeId::ROOT, name), &content).await);
                }
            };
            let overload_and_fill_disks = async {
                fixture.set_sync_latency(4000);
                join_all((0..4).map(write_files)).await;
                fixture.set_sync_latency(1);
                fixture.nodes.iter().for_each(|node| node.machine.get_disk().set_capacity(0));
                fixture.sleep_seconds(30).await;
            };
            tokio::select! {
                biased;
                _ = cluster.get_admin().wait_for_map(|map| map.nodes.values().any(|node| !node.is_up)) => {
                    panic!("a node is down")
                }
                () = overload_and_fill_disks => assert_eq!(get_health(fixture).await, Health::Ok),
            }
        },
    );
}

#[test]
fn truncated_segment_is_rebuilt() {
    for is_running in [false, true] {
        run_scenario(
            |_| {},
            async |fixture| {
                fixture.write_files(200).await;
                fixture.sleep_seconds(3).await;
                let node = &fixture.nodes[0];
                let platform = node.machine.start(Role::Node);
                let segment = platform.disk.open_file(&find_first_segment(node)).unwrap();
                let length = segment.get_length().unwrap() / 2;
                node.start();
                if is_running {
                    fixture.sleep_seconds(3).await;
                }
                node.machine.get_disk().truncate_file(&find_first_segment(node), length);
                fixture.sleep_seconds(if is_running { 65 } else { 5 }).await;
                fixture.cluster.wait_until_healthy(TIMEOUT).await;
                fixture.nodes[1..3].iter().for_each(|node| node.machine.kill());
                fixture.verify_files().await;
            },
        );
    }
}

#[test]
fn damage_is_reported_after_a_restart_before_the_first_heartbeat() {
    run_scenario(
        |settings| settings.node_out_timeout = Duration::from_secs(600),
        async |fixture| {
            fixture.write_files(200).await;
            fixture.sleep_seconds(3).await;
            let (node, network) = (&fixture.nodes[0], fixture.cluster.get_world().get_network());
            let list_epochs = || {
                let map = fixture.cluster.get_admin().get_map();
                Vec::from_iter(map.placement_groups.iter().map(|group| group.epoch))
            };
            let (old_epochs, segment_name) = (list_epochs(), find_first_segment(node));
            node.machine.kill();
            node.machine.get_disk().remove_files(|name| name == segment_name);
            network.isolate_machine(&node.machine);
            node.start();
            // A listing of a slot writes the rebuilt index.
            fixture.sleep_seconds(3).await;
            network.heal_partitions();
            // Without its peers, the node cannot find the loss by comparing inventories.
            let peers = Vec::from_iter(fixture.nodes[1..].iter().map(|peer| peer.machine.clone()));
            network.partition_machines(std::slice::from_ref(&node.machine), &peers);
            node.start();
            fixture.sleep_seconds(5).await;
            assert_ne!(list_epochs(), old_epochs);
            assert_eq!(get_health(fixture).await, Health::Degraded);
            network.heal_partitions();
            fixture.wait_for_redundancy().await;
            let repaired_epochs = list_epochs();
            node.start();
            fixture.sleep_seconds(5).await;
            assert_eq!(list_epochs(), repaired_epochs);
        },
    );
}

#[test]
fn unrepairable_fragments_are_reported_also_after_a_restart() {
    run_scenario(
        |settings| settings.scrub_interval = Duration::from_secs(3600),
        async |fixture| {
            // The scrub after a start verifies only the first 4 MiB at once.
            for _ in 0..12 {
                fixture.write_file(4 << 20).await.unwrap();
            }
            fixture.write_file(1 << 20).await.unwrap();
            fixture.sleep_seconds(3).await;
            for disk in fixture.nodes.iter().map(|node| node.machine.get_disk()) {
                let mut names = disk.list_files().into_iter();
                let last_segment = names.rfind(|name| name.starts_with("fragments-0")).unwrap();
                (0..200).for_each(|_| _ = disk.flip_random_bit(|name| name == last_segment));
            }
            let reader = fixture.cluster.add_mount("reader").await;
            assert!(reader.read_file(fixture.files[12].0).await.is_err());
            reader.machine.kill();
            for _ in 0..2 {
                fixture.sleep_seconds(10).await;
                let status = fixture.cluster.get_status().await.unwrap();
                assert_eq!(status.health, Health::Unavailable, "{:?}", status.problems);
                assert!(status.problems.concat().contains("admin fsck"), "{:?}", status.problems);
                let advice =
                    advise_recovery(fixture.cluster.get_admin(), Some(&status), None).await;
                assert_eq!(advice.unwrap()[0], RecoveryStep::CheckFiles);
                fixture.nodes.iter().for_each(SimulatedNode::start);
            }
        },
    );
}

#[test]
fn progress_file_with_a_bad_sector_is_replaced() {
    run_scenario(
        |_| {},
        async |fixture| {
            let names = ["metadata-progress-0", "metadata-progress-1"];
            for _ in 0..3 {
                fixture.write_files(1).await;
                fixture.sleep_seconds(3).await;
            }
            let machine = fixture.nodes[0].machine.clone();
            names.iter().for_each(|name| machine.get_disk().fail_file(name));
            for _ in 0..6 {
                fixture.write_files(1).await;
                fixture.sleep_seconds(3).await;
            }
            let disk = machine.start(Role::Node).disk;
            for name in names {
                disk.open_file(name).unwrap().read_at(0, 16).unwrap();
            }
        },
    );
}

#[test]
fn lack_of_a_resource_sets_no_metadata_disk_aside() {
    /// `EMFILE`, `ENOMEM` and `EROFS`.
    const ERROR_CODES: [i32; 3] = [24, 12, 30];
    run_scenario(
        |settings| settings.node_out_timeout = Duration::from_secs(600),
        async |fixture| {
            let node = &fixture.cluster.get_nodes(NodeKind::Metadata)[0];
            let id = fixture.cluster.find_node_id(node);
            for code in ERROR_CODES {
                node.machine.get_disk().set_open_store_error(Some(code));
                node.start();
                fixture.sleep_seconds(5).await;
                node.machine.get_disk().set_open_store_error(None);
                fixture.cluster.wait_until_healthy(TIMEOUT).await;
                assert_eq!(fixture.cluster.find_node_id(node), id);
            }
        },
    );
}

#[test]
fn slow_disks_with_long_queues_keep_their_nodes_up() {
    run_scenario(
        |settings| settings.segment_size = bytesize::ByteSize::mib(64),
        async |fixture| {
            let cluster = &fixture.cluster;
            fixture.nodes.iter().for_each(|node| node.machine.get_disk().set_write_rate(400_000));
            let content = generate_content(0, 4 << 20);
            let write_file = async |index: u64| {
                let (name, location) =
                    (format!("writer-{index}"), create_location(InodeId::ROOT, index.to_string()));
                // A write can exceed `request_timeout` at this rate.
                drop(cluster.add_mount(&name).await.write_file(&location, &content).await);
                fixture.sleep_seconds(20).await;
            };
            tokio::select! {
                biased;
                _ = cluster.get_admin().wait_for_map(|map| map.nodes.values().any(|node| !node.is_up)) => {
                    panic!("a node is down")
                }
                _ = join_all((0..12).map(write_file)) => assert_eq!(get_health(fixture).await, Health::Ok),
            }
        },
    );
}
