//! Captures against writers that never pause, write leases, and schedules.

use std::cell::Cell;

use futures::future::join;
use stripefold_protocol::metadata::{SchedulePolicy, Snapshot, SnapshotKey};
use stripefold_protocol::{NodeKind, UserCredentials};
use stripefold_sim::{generate_content, read_snapshot};

use super::*;

const USER: &UserCredentials = &UserCredentials::ROOT;

fn build_key(name: &str) -> SnapshotKey {
    let [source, name] = ["source", name].map(|text| create_location(ROOT, text).1);
    SnapshotKey { source: vec![source], name }
}

async fn create_snapshot(mount: &SimulatedMount, name: &str) -> Snapshot {
    let prepared = mount.client.prepare_snapshot(build_key(name), USER, &drop).await.unwrap();
    mount.client.publish_snapshot(prepared).await.unwrap()
}

#[test]
fn writers_that_never_pause_cannot_starve_a_capture() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let source = a.make_directory(ROOT, "source").await.unwrap();
        // In `source` itself, the revocation of the other mount's lease would pause the writers.
        let directory = a.make_directory(source, "busy").await.unwrap();
        let locations = create_files(a, directory, "file", 64).await;
        // No round trip of the capture passes without a change.
        a.world.get_network().set_send_delay(&b.machine, 1.0, Duration::from_millis(20));
        let is_stopping = Cell::new(false);
        // Each writer keeps its first file equal to its second, or one version ahead.
        let write_pair = async |pair: &[Location]| {
            for version in (1u64..).take_while(|_| !is_stopping.get()) {
                for location in pair {
                    let inode = a.lookup(location).await.unwrap().unwrap();
                    let file = a.open_for_writing(inode).await.unwrap();
                    a.client.write(file.handle, 0, &version.to_le_bytes()).await.unwrap();
                    file.close().await.unwrap();
                    scenario
                        .sleep(a.world.generate_duration(Duration::ZERO..=Duration::from_millis(1)))
                        .await;
                }
            }
        };
        let create_snapshots = async {
            let snapshot = create_snapshot(b, "busy").await;
            is_stopping.set(true);
            let contents = read_snapshot(b, &snapshot).await.unwrap();
            let get_version = |index: usize| {
                let content = contents[&format!("/busy/file-{index}")].as_deref().unwrap();
                u64::from_le_bytes(content.try_into().unwrap())
            };
            for index in (0..locations.len()).step_by(2) {
                assert!(get_version(index) - get_version(index + 1) <= 1);
            }
        };
        join(join_all(locations.chunks(2).map(&write_pair)), create_snapshots).await;
    });
}

#[test]
fn snapshot_contains_the_unsent_operations_of_any_mount() {
    run_default_scenario(async |Scenario { a, b, .. }| {
        let source = a.make_directory(ROOT, "source").await.unwrap();
        for (mount, name) in [(a, "own"), (b, "other")] {
            let directory = a.make_directory(source, name).await.unwrap();
            create_files(a, directory, &format!("{name}-saved"), 1).await;
            a.world.sleep(Duration::from_millis(20)).await;
            let location = create_location(directory, name);
            let _file = a.create_file(&location).now_or_never().expect("a logged create").unwrap();
            let state = read_snapshot(b, &create_snapshot(mount, name).await).await.unwrap();
            assert!(state.contains_key(&format!("/{name}/{name}")), "{state:?}");
        }
    });
}

#[test]
fn schedule_runs_without_mounts_across_restarts_and_keeps_snapshots_of_a_removed_source() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let source = a.make_directory(ROOT, "source").await.unwrap();
        let (location, content) = (create_location(source, "file"), generate_content(1, 20_000));
        a.write_file(&location, &content).await.unwrap();
        let policy = SchedulePolicy { interval: Duration::from_secs(5), keep_count: 2 };
        a.client.set_snapshot_schedule(build_key("often"), USER, Some(policy)).await.unwrap();
        let manual = create_snapshot(a, "manual").await;
        a.client.shut_down().await.unwrap();
        scenario.sleep(policy.interval).await;
        let first = b.client.list_snapshots().await.unwrap();
        for node in cluster.get_nodes(NodeKind::Metadata) {
            node.machine.kill();
            scenario.sleep(policy.interval).await;
            node.start();
            scenario.sleep(policy.interval).await;
        }
        b.client.remove_tree(ROOT, &manual.key.source[0], USER).await.unwrap();
        scenario.sleep(policy.interval * 4).await;
        let last = b.client.list_snapshots().await.unwrap();
        assert_eq!((last.len(), &last[0]), (3, &manual));
        assert!(last[1].time > first[1].time.saturating_add(policy.interval * 4));
        for snapshot in &last {
            let state = read_snapshot(b, snapshot).await.unwrap();
            assert!(state["/file"].as_deref() == Some(&content));
        }
    });
}
