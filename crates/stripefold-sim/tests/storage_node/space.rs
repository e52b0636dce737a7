use bytesize::ByteSize;
use stripefold_protocol::{Errno, InodeId, NodeKind, Settings};
use stripefold_sim::checks::remove_tree;
use stripefold_sim::create_location;

use crate::{Fixture, TIMEOUT, run_scenario, run_scenario_on_cluster};

fn measure_disk_usage(fixture: &Fixture) -> u64 {
    fixture.nodes.iter().map(|node| node.machine.get_disk().get_used_bytes()).sum()
}

async fn fill_cluster(fixture: &mut Fixture) {
    for _ in 0..1000 {
        if let Err(error) = fixture.write_file(400_000).await {
            return assert_eq!(error, Errno::NoSpace.into());
        }
    }
    panic!("the cluster accepts more than its capacity");
}

#[test]
fn compaction_returns_the_space_of_deleted_files() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(500).await;
            let initial_usage = measure_disk_usage(fixture);
            for index in 0..fixture.files.len() {
                // Each segment keeps some live records.
                if index % 5 != 0 {
                    fixture
                        .mount
                        .unlink(&create_location(InodeId::ROOT, index.to_string()))
                        .await
                        .unwrap();
                }
            }
            let has_shrunk = || measure_disk_usage(fixture) < initial_usage / 2;
            assert!(fixture.cluster.get_world().wait_until(TIMEOUT, has_shrunk).await);
            for node in &fixture.nodes {
                node.machine.cut_power();
                node.start();
            }
            fixture.wait_for_redundancy().await;
            remove_tree(&fixture.mount, InodeId::ROOT).await.unwrap();
            fixture.wait_for_stored_bytes(0).await;
        },
    );
}

#[test]
fn full_cluster_rebuilds_deletes_and_accepts_writes_again() {
    const CAPACITY: u64 = 8 << 20;
    for is_setting in [true, false] {
        let capacity_setting = is_setting.then_some(ByteSize(CAPACITY));
        run_scenario(
            |settings| settings.storage_capacity = capacity_setting,
            async |fixture| {
                for node in fixture.nodes.iter().filter(|_| !is_setting) {
                    node.machine.get_disk().set_capacity(CAPACITY);
                    node.start();
                }
                fixture.wait_for_redundancy().await;
                fill_cluster(fixture).await;
                let file_count = fixture.files.len();
                assert!(fixture.get_stored_bytes().await > 8 * CAPACITY / 2);

                fixture.nodes[0].machine.kill();
                fixture.wait_for_incomplete_slots().await;
                fixture.wait_for_redundancy().await;
                fixture.verify_files().await;

                remove_tree(&fixture.mount, InodeId::ROOT).await.unwrap();
                fixture.files.clear();
                fixture.wait_for_stored_bytes(0).await;
                fixture.sleep_seconds(5).await;
                fill_cluster(fixture).await;
                assert!(fixture.files.len() > file_count / 2);
            },
        );
    }
}

#[test]
fn fragments_of_a_dead_client_are_swept() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(8).await;
            let committed_bytes = fixture.get_stored_bytes().await;
            fixture.set_sync_latency(100);
            let mount = fixture.mount.clone();
            drop(fixture.mount.machine.spawn(async move {
                mount.write_file(&create_location(InodeId::ROOT, "lost"), &vec![1; 2 << 20]).await
            }));
            fixture.cluster.get_world().sleep(std::time::Duration::from_millis(50)).await;
            fixture.mount.machine.kill();
            assert!(fixture.get_stored_bytes().await > committed_bytes);
            // The sweep's cursor must not pass the orphans while their session is alive.
            fixture.sleep_seconds(10).await;
            fixture.nodes.iter().for_each(|node| node.start());
            fixture.wait_for_redundancy().await;
            fixture.wait_for_stored_bytes(committed_bytes).await;
        },
    );
}

#[test]
fn rebuild_onto_a_full_node_is_reported_and_continues_on_an_added_node() {
    run_scenario_on_cluster(
        |options| options.storage_node_count = 6,
        async |fixture| {
            for _ in 0..60 {
                fixture.write_file(400_000).await.unwrap();
            }
            let settings = fixture.cluster.get_settings().clone();
            let small_node = fixture.cluster.add_node(NodeKind::Storage);
            small_node.start_with_settings(Settings {
                storage_capacity: Some(ByteSize::mib(3)),
                ..settings
            });
            fixture.nodes[0].machine.kill();
            let check_status = async || {
                let problems = fixture.cluster.get_status().await?.problems;
                anyhow::ensure!(
                    problems.iter().any(|text| text.contains("disk is full")),
                    "{problems:?}"
                );
                Ok(())
            };
            fixture.cluster.wait_until_ok("report of the full disk", TIMEOUT, check_status).await;
            fixture.cluster.add_node(NodeKind::Storage);
            fixture.cluster.wait_until_healthy(TIMEOUT).await;
            fixture.wait_for_redundancy().await;
            fixture.nodes[1..3].iter().for_each(|node| node.machine.kill());
            fixture.verify_files().await;
        },
    );
}
