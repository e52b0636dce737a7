//! All metadata nodes restart after their wall clocks have jumped back by a minute.

use stripefold_protocol::{NodeKind, Timestamp};

use crate::clock_jumps::SYNCHRONIZATION_DELAY;
use crate::*;

const CHANGE_INTERVAL: Duration = Duration::from_millis(100);
const OUTAGE_DURATION: Duration = Duration::from_secs(3);

/// Two mounts take turns to change what the other never sees. Shards date the new directories, and
/// the mounts date the writes. The nodes are killed `delay` after the jump.
fn check_order_across_restart(seed: u64, delay: Duration) {
    run_scenario(
        seed,
        |_| {},
        async |scenario @ Scenario { cluster, a, b }| {
            let mut jobs = Vec::new();
            for (name, mount) in [("a", a), ("b", b)] {
                let directory = mount.make_directory(ROOT, name).await.unwrap();
                let file = mount.create_file(&create_location(directory, "log")).await.unwrap();
                jobs.push((mount, directory, file));
            }
            let restart_nodes = async {
                let nodes = cluster.get_nodes(NodeKind::Metadata);
                scenario.sleep(SYNCHRONIZATION_DELAY).await;
                nodes.iter().for_each(|node| node.machine.shift_wall_clock(-60_000));
                scenario.sleep(delay).await;
                nodes.iter().for_each(|node| node.machine.kill());
                scenario.sleep(OUTAGE_DURATION).await;
                nodes.iter().for_each(|node| node.start());
            };
            let end = scenario.now() + delay + 3 * SYNCHRONIZATION_DELAY;
            let make_changes = async {
                let mut previous_time = Timestamp::default();
                for index in (0..).take_while(|_| scenario.now() < end) {
                    let (mount, directory, file) = &jobs[index % 2];
                    scenario.sleep(CHANGE_INTERVAL).await;
                    let inode = match index % 3 {
                        0 => mount.make_directory(*directory, index.to_string()).await.unwrap(),
                        _ => mount
                            .client
                            .write(file.handle, 0, b"x")
                            .await
                            .map(|_| file.inode)
                            .unwrap(),
                    };
                    let time = mount.get_attributes(inode).await.unwrap().mtime;
                    let distance = previous_time.0 - time.0;
                    assert!(
                        distance < 0,
                        "the time has gone back by {distance} ns at change {index}"
                    );
                    previous_time = time;
                }
            };
            futures::join!(restart_nodes, make_changes);
        },
    );
}

#[test]
fn times_stay_ordered_across_a_restart_before_the_time_slows_down() {
    check_order_across_restart(1, SYNCHRONIZATION_DELAY);
}

#[test]
fn times_stay_ordered_across_a_restart_at_half_speed() {
    check_order_across_restart(1, 2 * SYNCHRONIZATION_DELAY);
}

#[test]
#[should_panic(expected = "the time has gone back")]
fn known_issue_times_stay_ordered_if_the_clocks_jump_back_during_a_restart() {
    (0..10).for_each(|seed| check_order_across_restart(seed, Duration::ZERO));
}

#[test]
#[should_panic(expected = "the time is ahead of all clocks")]
fn known_issue_times_follow_clocks_that_are_corrected_during_a_restart() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let nodes = cluster.get_nodes(NodeKind::Metadata);
        scenario.sleep(SYNCHRONIZATION_DELAY).await;
        nodes.iter().for_each(|node| node.machine.shift_wall_clock(-300_000));
        scenario.sleep(2 * SYNCHRONIZATION_DELAY).await;
        for node in &nodes {
            node.machine.kill();
            node.machine.shift_wall_clock(300_000);
        }
        nodes.iter().for_each(|node| node.start());
        scenario.sleep(SYNCHRONIZATION_DELAY).await;
        let inode = a.write_file(&create_location(ROOT, "file"), b"data").await.unwrap();
        let mtime = a.get_attributes(inode).await.unwrap().mtime;
        let limit = a.client.get_runtime().read_wall_clock().saturating_add(PROPAGATION_DELAY);
        assert!(mtime <= limit, "the time is ahead of all clocks");
    });
}
