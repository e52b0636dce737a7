//! The wall clocks of all metadata nodes jump forward, and are corrected.

use stripefold_protocol::{NodeKind, Timestamp};

use crate::replays::{AFTER_SESSION_TIMEOUT, assert_fenced};
use crate::write_back::{
    create_leased_directory, create_mode_change, run_write_back_scenario, unlink_locally,
};
use crate::*;

const JUMP_MILLISECONDS: i64 = 3_600_000;
/// Enough for all nodes and mounts to follow the median.
pub const SYNCHRONIZATION_DELAY: Duration = Duration::from_secs(12);

fn shift_metadata_clocks(scenario: &Scenario, milliseconds: i64) {
    let nodes = scenario.cluster.get_nodes(NodeKind::Metadata);
    nodes.iter().for_each(|node| node.machine.shift_wall_clock(milliseconds));
}

/// Runs `changes` once the whole cluster is ahead, and then corrects the clocks.
pub async fn run_during_jump<T>(scenario: &Scenario, changes: impl Future<Output = T>) -> T {
    shift_metadata_clocks(scenario, JUMP_MILLISECONDS);
    scenario.sleep(SYNCHRONIZATION_DELAY).await;
    let result = changes.await;
    shift_metadata_clocks(scenario, -JUMP_MILLISECONDS);
    result
}

#[test]
fn modification_times_follow_the_corrected_clocks() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let create_tree = async |index: u32| {
            let directory = a.make_directory(ROOT, index.to_string()).await.unwrap();
            (directory, a.write_file(&create_location(directory, "old"), b"old").await.unwrap())
        };
        let trees = run_during_jump(scenario, join_all((0..8).map(create_tree))).await;
        scenario.sleep(SYNCHRONIZATION_DELAY).await;
        for (directory, old_file) in trees {
            let previous_ctime = a.get_attributes(old_file).await.unwrap().ctime;
            let file = a.open_for_writing(old_file).await.unwrap();
            a.client.write(file.handle, 0, b"new").await.unwrap();
            file.close().await.unwrap();
            let new_file = a.write_file(&create_location(directory, "new"), b"new").await.unwrap();
            for inode in [old_file, new_file, directory] {
                let Timestamp(mtime) = b.get_attributes(inode).await.unwrap().mtime;
                let distance = b.client.get_runtime().read_wall_clock().0.abs_diff(mtime);
                assert!(distance < PROPAGATION_DELAY.as_nanos(), "{inode} is off by {distance} ns");
            }
            assert!(b.get_attributes(old_file).await.unwrap().ctime > previous_ctime);
        }
    });
}

/// Until its next synchronization, the owner predicts later ctimes than the shard stores.
#[test]
fn replayed_unlink_keeps_a_commit_of_another_mount_after_a_clock_jump() {
    for delay in (0..12).map(|index| index * Duration::from_millis(500)) {
        run_write_back_scenario(async |scenario @ Scenario { cluster, a, b }| {
            run_during_jump(scenario, async {}).await;
            scenario.sleep(delay).await;
            let (directory, files) = create_leased_directory(a, "tree").await;
            let inode = a.lookup(&files[0]).await.unwrap().unwrap();
            a.client.sync_directory(directory).await.unwrap();
            let (network, nodes) =
                (cluster.get_world().get_network(), cluster.get_nodes(NodeKind::Metadata));
            nodes.iter().for_each(|node| network.block_link(&node.machine, &a.machine));
            a.client.set_attributes(inode, None, create_mode_change(0o600)).await.unwrap();
            scenario.sleep(Duration::from_millis(100)).await;
            unlink_locally(a, &files[0]);
            a.machine.pause();
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
            assert_eq!(b.get_attributes(inode).await.unwrap().mode, 0o600);
            let file = b.open_for_writing(inode).await.unwrap();
            b.client.write(file.handle, 0, b"saved").await.unwrap();
            file.close().await.unwrap();
            // A replay fails anyway while the file is volatile.
            scenario.sleep(LEASE_TERM).await;
            network.heal_partitions();
            a.machine.resume();
            let result = a.client.sync_directory(directory).await;
            assert_eq!(b.lookup(&files[0]).await, Ok(Some(inode)), "delay {delay:?}");
            assert_fenced(result);
        });
    }
}

/// The owner makes `changes` in a directory with a file, just after the clocks have jumped back, and is cut
/// off until its session has ended. No other mount changes anything.
fn check_replay_after_jump(changes: impl AsyncFn(&SimulatedMount, &Location, InodeId)) {
    run_write_back_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let create_tree = async {
            let (directory, files) = create_leased_directory(a, "tree").await;
            a.client.sync_directory(directory).await.unwrap();
            (a.lookup(&files[0]).await.unwrap().unwrap(), files[0].clone())
        };
        let (inode, location) = run_during_jump(scenario, create_tree).await;
        let network = cluster.get_world().get_network();
        network.isolate_machine(&a.machine);
        changes(a, &location, inode).now_or_never().expect("changes without a message");
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        network.heal_partitions();
        scenario.sleep(LEASE_TERM).await;
        let result = a.client.sync_directory(location.0).await;
        assert_eq!(a.client.find_fence(), None, "the jump has fenced the mount");
        result.unwrap();
    });
}

#[test]
fn repeated_changes_of_one_inode_are_replayed_after_a_clock_jump() {
    check_replay_after_jump(async |mount, location, inode| {
        for mode in [0o600, 0o640] {
            mount.client.set_attributes(inode, None, create_mode_change(mode)).await.unwrap();
        }
        for name in ["first", "second"] {
            let directory = mount.make_directory(location.0, name).await.unwrap();
            mount.make_directory(directory, name).await.unwrap();
        }
        unlink_locally(mount, location);
    });
}

/// A plain create does not verify the ctime of its directory, which the claim then mispredicts.
#[test]
#[should_panic(expected = "the jump has fenced the mount")]
fn known_issue_claim_after_a_plain_create_is_replayed_after_a_clock_jump() {
    check_replay_after_jump(async |mount, location, _| {
        mount.create_file(&create_location(location.0, "plain")).await.unwrap();
        mount.make_directory(location.0, "claimed").await.unwrap();
    });
}

#[test]
#[should_panic(expected = "the time has stopped")]
fn known_issue_times_advance_after_a_small_jump_back() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let read_new_mtime = async |name| {
            scenario.sleep(SYNCHRONIZATION_DELAY).await;
            let inode = a.write_file(&create_location(ROOT, name), b"data").await.unwrap();
            a.get_attributes(inode).await.unwrap().mtime
        };
        read_new_mtime("before").await;
        shift_metadata_clocks(scenario, -300_000);
        let (first, second) = (read_new_mtime("first").await, read_new_mtime("second").await);
        assert!(second > first.saturating_add(Duration::from_secs(1)), "the time has stopped");
    });
}
