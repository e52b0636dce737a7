//! The times of files and directories.

use futures::future::join;
use stripefold_protocol::controller::Administer;
use stripefold_protocol::metadata::{AttributeChanges, RenameMode, TimeChange};
use stripefold_protocol::{NodeKind, Timestamp};

use crate::*;

/// With 16, a directory from [`create_directory`] is split.
const SPLIT_ENTRY_COUNTS: [u64; 2] = [8192, 16];

async fn read_times(mount: &SimulatedMount, inode: InodeId) -> (Timestamp, Timestamp) {
    let inode = mount.get_attributes(inode).await.unwrap();
    (inode.mtime, inode.ctime)
}

fn run_directory_scenarios(test: impl AsyncFn(&Scenario, InodeId)) {
    for entry_count in SPLIT_ENTRY_COUNTS {
        let configure = |settings: &mut Settings| settings.directory_split_entries = entry_count;
        run_scenario(1, configure, async |scenario| {
            test(scenario, create_directory(scenario, entry_count).await).await;
        });
    }
}

async fn create_directory(scenario: &Scenario, split_entry_count: u64) -> InodeId {
    let directory = scenario.a.make_directory(ROOT, "directory").await.unwrap();
    create_files(&scenario.a, directory, "initial", 32).await;
    scenario.sleep(PROPAGATION_DELAY).await;
    let inode = scenario.b.client.get_attributes(directory).await.unwrap().inode;
    assert_eq!(inode.partitions.is_empty(), split_entry_count > 32);
    directory
}

/// Returns the times once `mount` answers them without a message.
async fn wait_for_local_times(
    scenario: &Scenario,
    mount: &SimulatedMount,
    directory: InodeId,
) -> (Timestamp, Timestamp) {
    for _ in 0..100 {
        scenario.sleep(PROPAGATION_DELAY).await;
        if let Some(reply) = mount.client.get_attributes(directory).now_or_never() {
            let reply = reply.unwrap();
            if reply.validity.get_timeout(mount.client.get_runtime().now()) > Duration::ZERO {
                return (reply.inode.mtime, reply.inode.ctime);
            }
        }
        read_times(mount, directory).await;
    }
    panic!("the attributes of {directory} are never leased");
}

#[test]
fn directory_shows_each_change_of_one_mount_at_once_and_then_stays() {
    run_directory_scenarios(async |scenario, directory| {
        let Scenario { a, b, .. } = scenario;
        let mut times = wait_for_local_times(scenario, b, directory).await;
        for index in 0..120 {
            let [name, new_name] = ["file", "new"]
                .map(|prefix| create_location(directory, format!("{prefix}-{}", index / 4)));
            match index % 4 {
                0 => _ = a.write_file(&name, b"module").await.unwrap(),
                1 => a.rename(&name, &new_name, RenameMode::Replace).await.unwrap(),
                2 => a.unlink(&new_name).await.unwrap(),
                _ => _ = a.make_directory(directory, format!("child-{index}")).await.unwrap(),
            }
            let previous_times = std::mem::replace(&mut times, read_times(a, directory).await);
            assert!(times.0 > previous_times.0 && times.1 > previous_times.1, "change {index}");
            assert_eq!(read_times(b, directory).await, times, "change {index}");
            let link_count = b.get_attributes(directory).await.unwrap().link_count;
            assert_eq!(link_count, 2 + (index + 1) / 4);
            if index % 13 == 0 {
                assert_eq!(wait_for_local_times(scenario, b, directory).await, times);
                assert_eq!(wait_for_local_times(scenario, a, directory).await, times);
            }
        }

        let mtime = Some(TimeChange::At(Timestamp(7)));
        b.client
            .set_attributes(directory, None, AttributeChanges { mtime, ..Default::default() })
            .await
            .unwrap();
        assert_eq!(wait_for_local_times(scenario, a, directory).await.0, Timestamp(7));
        a.write_file(&create_location(directory, "last"), b"").await.unwrap();
        assert!(read_times(b, directory).await.0 > times.0);
    });
}

#[test]
fn permission_check_stays_local_while_another_mount_changes_entries() {
    run_directory_scenarios(async |scenario, directory| {
        let Scenario { a, b, .. } = scenario;
        let check_permissions =
            || b.client.get_needed_attributes(directory, std::future::ready(false));
        let get_timeout = |reply: stripefold_client::AttributeReply| {
            reply.validity.get_timeout(b.client.get_runtime().now())
        };
        let times = wait_for_local_times(scenario, b, directory).await;
        a.write_file(&create_location(directory, "file"), b"").await.unwrap();
        let reply = check_permissions().now_or_never().expect("the check waited for a message");
        assert_eq!(get_timeout(reply.unwrap()), Duration::ZERO);
        assert!(read_times(b, directory).await.0 > times.0);

        a.write_file(&create_location(directory, "other"), b"").await.unwrap();
        for _ in 0..10 {
            scenario.sleep(PROPAGATION_DELAY).await;
            check_permissions().await.unwrap();
        }
        assert!(get_timeout(check_permissions().await.unwrap()) > Duration::ZERO);

        let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
        a.client.set_attributes(directory, None, changes).await.unwrap();
        assert_eq!(check_permissions().await.unwrap().inode.mode, 0o700);
    });
}

#[test]
fn hot_directory_keeps_path_walks_local_and_never_looks_unchanged() {
    run_directory_scenarios(async |scenario, directory| {
        let mut writers = Vec::new();
        for index in 0..4 {
            writers.push(scenario.cluster.add_mount(&format!("writer-{index}")).await);
        }
        let end_time = scenario.now() + Duration::from_secs(4);
        let changes = writers.iter().enumerate().map(|(writer_index, writer)| async move {
            for index in (0..).take_while(|_| scenario.now() < end_time) {
                let location = create_location(directory, format!("{writer_index}-{index}"));
                writer.make_node(&location, FileKind::Regular).await.unwrap();
                scenario.sleep(Duration::from_millis(20)).await;
            }
        });
        let walks = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            let (mut mtime, mut link_count) = (read_times(&scenario.b, directory).await.0, 2);
            while scenario.now() < end_time {
                let walk =
                    scenario.b.client.get_needed_attributes(directory, std::future::ready(false));
                let reply = walk.now_or_never().expect("a path walk waited for a message").unwrap();
                let now = scenario.b.client.get_runtime().now();
                assert_eq!(reply.validity.get_timeout(now), Duration::ZERO);
                scenario
                    .a
                    .make_directory(directory, &format!("directory-{link_count}"))
                    .await
                    .unwrap();
                link_count += 1;
                let inode = scenario.b.get_attributes(directory).await.unwrap();
                assert!(inode.mtime > std::mem::replace(&mut mtime, inode.mtime));
                assert_eq!(inode.link_count, link_count);
                scenario.sleep(Duration::from_millis(5)).await;
            }
        };
        join(join_all(changes), walks).await;
        scenario.sleep(2 * PROPAGATION_DELAY).await;
        let times = read_times(&scenario.b, directory).await;
        assert_eq!(wait_for_local_times(scenario, &scenario.a, directory).await, times);
    });
}

#[test]
fn commit_keeps_the_shown_times_unless_another_mount_wrote_later() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let location = create_location(ROOT, "file");
        let inode = a.write_file(&location, b"old").await.unwrap();
        let file = a.open_for_writing(inode).await.unwrap();
        a.client.write(file.handle, 0, b"a").await.unwrap();
        let times = read_times(a, inode).await;
        let changes = AttributeChanges { mode: Some(0o600), ..Default::default() };
        a.client.set_attributes(inode, None, changes).await.unwrap();
        let times = (times.0, read_times(a, inode).await.1);
        scenario.sleep(PROPAGATION_DELAY).await;
        a.client.fsync(file.handle).await.unwrap();
        assert!(times.1 > times.0);
        assert_eq!([read_times(a, inode).await, read_times(b, inode).await], [times; 2]);

        a.client.write(file.handle, 0, b"a").await.unwrap();
        let other_file = b.open_for_writing(inode).await.unwrap();
        b.client.write(other_file.handle, 1, b"b").await.unwrap();
        other_file.close().await.unwrap();
        let times = read_times(b, inode).await;
        file.close().await.unwrap();
        let new_times = read_times(b, inode).await;
        assert!(new_times.0 > times.0 && new_times.1 > times.1);
    });
}

#[test]
fn writes_are_dated_in_real_order_whatever_the_wall_clocks_show() {
    for sign in [1, -1] {
        run_default_scenario(async |scenario| {
            let Scenario { a, b, cluster } = scenario;
            let mut files = Vec::new();
            for index in 0..12 {
                let directory = a.make_directory(ROOT, format!("{index}")).await.unwrap();
                files.push(a.write_file(&create_location(directory, "file"), b"").await.unwrap());
            }
            for (node, minutes) in cluster.get_nodes(NodeKind::Metadata).iter().zip([0, 2, 4]) {
                node.machine.shift_wall_clock(minutes * 60_000);
            }
            a.machine.shift_wall_clock(sign * 3_600_000);
            b.machine.shift_wall_clock(-sign * 3_600_000);
            scenario.sleep(2 * LEASE_TERM).await;

            // Neither mount sees a time of the other.
            let mut previous_time = Timestamp::default();
            for (inode, mount) in files.into_iter().zip([a, b].into_iter().cycle()) {
                let file = mount.open_for_writing(inode).await.unwrap();
                mount.client.write(file.handle, 0, b"new").await.unwrap();
                file.close().await.unwrap();
                let (mtime, _) = read_times(mount, inode).await;
                let child = mount.make_directory(ROOT, format!("child-{inode}")).await.unwrap();
                let (child_time, _) = read_times(mount, child).await;
                assert!(previous_time < mtime && mtime < child_time);
                previous_time = child_time;
            }
        });
    }
}

#[test]
fn wrong_clock_of_one_metadata_node_changes_no_time() {
    for (node_index, skew) in (0..3).flat_map(|index| [(index, 3_600_000), (index, -3_600_000)]) {
        run_default_scenario(async |scenario| {
            let Scenario { a, b, cluster } = scenario;
            let node = &cluster.get_nodes(NodeKind::Metadata)[node_index];
            // The clock steps while the node runs, is wrong at its start, and is then corrected.
            for (phase, step) in [skew, 0, -skew].into_iter().enumerate() {
                node.machine.shift_wall_clock(step);
                if step == 0 {
                    node.machine.kill();
                    node.start();
                }
                scenario.sleep(4 * LEASE_TERM).await;
                for index in 0..12 {
                    let directory = a.make_directory(ROOT, format!("{phase}-{index}")).await;
                    let location = create_location(directory.unwrap(), "file");
                    let inode = a.write_file(&location, b"data").await.unwrap();
                    let now = b.client.get_runtime().read_wall_clock();
                    let distance = now.0 - read_times(b, inode).await.0.0;
                    assert!(
                        distance.unsigned_abs() < PROPAGATION_DELAY.as_nanos(),
                        "node {node_index}, skew {skew} ms, phase {phase}: off by {distance} ns"
                    );
                }
            }
        });
    }
}

#[test]
fn wrong_clock_at_a_start_of_all_nodes_changes_no_time() {
    for (node_index, minutes) in (0..3).flat_map(|index| [(index, 480), (index, 5)]) {
        run_default_scenario(async |scenario| {
            let Scenario { a, b, cluster } = scenario;
            let nodes = cluster.get_nodes(NodeKind::Metadata);
            nodes.iter().for_each(|node| node.machine.kill());
            nodes[node_index].machine.shift_wall_clock(minutes * 60_000);
            // The others are absent from this node's first round of samples.
            nodes[node_index].start();
            scenario.sleep(LEASE_TERM / 2).await;
            nodes.iter().filter(|node| !node.machine.is_running()).for_each(|node| node.start());
            for index in 0..24 {
                let directory = a.make_directory(ROOT, format!("{index}")).await.unwrap();
                let distance =
                    read_times(b, directory).await.0.0 - b.client.get_runtime().read_wall_clock().0;
                assert!(
                    distance < PROPAGATION_DELAY.as_nanos() as i128,
                    "node {node_index}, skew {minutes} min: ahead by {distance} ns"
                );
            }
        });
    }
}

#[test]
fn hot_directory_keeps_its_times_after_its_last_change() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let directory = create_directory(scenario, SPLIT_ENTRY_COUNTS[0]).await;
        let third = cluster.add_mount("third").await;
        for (mount, prefix) in [(a, "a"), (b, "b"), (&third, "c")] {
            create_files(mount, directory, prefix, 8).await;
        }
        let (first, second) = (read_times(a, directory).await, read_times(a, directory).await);
        assert_eq!(first, second, "the times have changed without a change");
    });
}

#[test]
fn wrong_clocks_of_a_minority_change_no_time_while_other_nodes_are_down() {
    const DAY_MILLISECONDS: i64 = 86_400_000;
    let cases =
        [(5, DAY_MILLISECONDS), (5, -DAY_MILLISECONDS), (3, -DAY_MILLISECONDS), (3, -300_000)];
    for (node_count, skew) in cases {
        let mut options = ClusterOptions { metadata_node_count: node_count, ..Default::default() };
        options.settings.metadata_replica_count = Some(node_count as _);
        Simulation::new(1).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, options).await;
            let mount = cluster.add_mount("a").await;
            let nodes = cluster.get_nodes(NodeKind::Metadata);
            nodes.iter().for_each(|node| node.machine.kill());
            let minority_count = node_count / 2;
            nodes[..minority_count].iter().for_each(|node| node.machine.shift_wall_clock(skew));
            nodes[..=minority_count].iter().for_each(|node| node.start());
            world.sleep(4 * LEASE_TERM).await;
            for index in 0..24 {
                let directory = mount.make_directory(ROOT, format!("{index}")).await.unwrap();
                let now = mount.client.get_runtime().read_wall_clock();
                let distance = now.0 - read_times(&mount, directory).await.0.0;
                assert!(
                    distance.unsigned_abs() < PROPAGATION_DELAY.as_nanos(),
                    "{node_count} nodes, skew {skew} ms: off by {distance} ns"
                );
            }
        });
    }
}

#[test]
fn wrong_clock_of_one_metadata_node_does_not_prolong_a_maintenance() {
    const SKEW_MILLISECONDS: i64 = 30 * 86_400_000;
    for node_index in 0..3 {
        run_default_scenario(async |scenario| {
            let cluster = &scenario.cluster;
            let machine = &cluster.get_nodes(NodeKind::Metadata)[node_index].machine;
            let is_in_maintenance = async || {
                let warnings = cluster.get_status().await.unwrap().warnings;
                warnings.iter().any(|warning| warning.contains("in maintenance"))
            };
            let mut entries = cluster.get_status().await.unwrap().nodes.into_iter();
            let nodes =
                vec![entries.find(|entry| entry.node.kind == NodeKind::Storage).unwrap().node.id];
            machine.shift_wall_clock(SKEW_MILLISECONDS);
            let request = Administer::SetMaintenance { nodes, duration: 2 * LEASE_TERM };
            cluster.administer(request).await.unwrap();
            scenario.sleep(LEASE_TERM).await;
            assert!(is_in_maintenance().await, "node {node_index}: the maintenance ended early");
            machine.shift_wall_clock(-SKEW_MILLISECONDS);
            scenario.sleep(2 * LEASE_TERM).await;
            assert!(!is_in_maintenance().await, "node {node_index}: the maintenance continues");
        });
    }
}

#[test]
#[should_panic(expected = "the mtime of the split directory has gone back")]
fn known_issue_older_change_that_completes_last_does_not_lower_the_mtime() {
    run_default_scenario(async |Scenario { a, .. }| {
        let root = a.get_attributes(ROOT).await.unwrap();
        let start = (root.ctime.0 / 1024 + 1) * 1024;
        let merge_times = |older_offset| {
            let partitions = [older_offset, 4096].map(|offset| {
                let change_time = stripefold_protocol::Timestamp(start + offset);
                stripefold_protocol::metadata::PartitionAttributes {
                    change_time,
                    subdirectory_count: 0,
                }
            });
            let mut inode = (*root).clone();
            inode.merge_partitions(&partitions);
            inode.mtime
        };
        assert!(
            merge_times(1025) > merge_times(1000),
            "the mtime of the split directory has gone back"
        );
    });
}

#[test]
fn replacing_rename_between_split_directories_dates_its_source() {
    let configure = |settings: &mut Settings| settings.directory_split_entries = 4;
    run_scenario(1, configure, async |scenario @ Scenario { a, .. }| {
        let mut directories = Vec::new();
        for name in ["incoming", "done"] {
            directories.push(a.make_directory(ROOT, name).await.unwrap());
            create_files(a, directories[directories.len() - 1], "file", 8).await;
        }
        for (round, prefix) in (0..16).flat_map(|round| [(round, "old"), (round, "new")]) {
            let source = create_location(directories[0], format!("{prefix}-{round}"));
            a.write_file(&source, b"result").await.unwrap();
            scenario.sleep(PROPAGATION_DELAY).await;
            let previous_times = read_times(a, directories[0]).await;
            let target = create_location(directories[1], round.to_string());
            a.rename(&source, &target, RenameMode::Replace).await.unwrap();
            assert!(read_times(a, directories[0]).await.0 > previous_times.0, "{source:?}");
        }
    });
}
