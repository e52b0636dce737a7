//! The wall clocks of all metadata nodes jump forward, and are corrected.

use stripefold_protocol::metadata::OwnershipChange;
use stripefold_protocol::{NodeKind, Timestamp, get_entry_shard};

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

/// The shard dates the applied `chmod` by its own clock, so the `unlink` requires a ctime that never existed.
#[test]
fn change_after_one_whose_reply_was_lost_is_replayed_after_a_clock_jump() {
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
            network.reset_connections(&a.machine);
            network.heal_partitions();
            a.machine.resume();
            let result = a.client.sync_directory(directory).await;
            assert_eq!(a.client.find_fence(), None, "the jump has fenced the mount: {delay:?}");
            result.unwrap();
            assert_eq!(b.lookup(&files[0]).await, Ok(None));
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
fn claim_after_a_plain_create_is_replayed_after_a_clock_jump() {
    check_replay_after_jump(async |mount, location, _| {
        mount.create_file(&create_location(location.0, "plain")).await.unwrap();
        mount.make_directory(location.0, "claimed").await.unwrap();
    });
}

/// Lets the owner `a` return, and requires that it is fenced exactly if `has_conflict`.
async fn assert_replay_result(scenario: &Scenario, directory: InodeId, has_conflict: bool) {
    let (a, network) = (&scenario.a, scenario.cluster.get_world().get_network());
    network.reset_connections(&a.machine);
    network.heal_partitions();
    a.machine.resume();
    scenario.sleep(LEASE_TERM).await;
    let result = a.client.sync_directory(directory).await;
    if has_conflict {
        return assert_fenced(result);
    }
    assert_eq!(a.client.find_fence(), None, "the jump has fenced the mount");
    result.unwrap();
    assert_eq!(a.client.count_replays(), 1);
}

/// Returns a file of `a` whose ctime is ahead, so that `a` mispredicts the next one.
async fn create_file_during_jump(
    scenario @ Scenario { a, .. }: &Scenario,
    prepare_write: impl FnOnce(),
) -> (Location, InodeId) {
    let create_file = async {
        let location = create_location(create_leased_directory(a, "tree").await.0, "staged");
        // The first write only requests the credit for staging.
        a.write_file(&create_location(location.0, "first"), &[1; 8192]).await.unwrap();
        scenario.sleep(PROPAGATION_DELAY).await;
        prepare_write();
        let inode = a.write_file(&location, &[1; 8192]).await.unwrap();
        a.client.sync_directory(location.0).await.unwrap();
        (location, inode)
    };
    let (location, inode) = run_during_jump(scenario, create_file).await;
    // These creates keep the write lease until the shard has the corrected time.
    for index in 0..SYNCHRONIZATION_DELAY.as_secs() {
        scenario.sleep(Duration::from_secs(1)).await;
        create_files(a, location.0, &index.to_string(), 1).await;
    }
    (location, inode)
}

fn block_replies(Scenario { cluster, a, .. }: &Scenario) {
    for node in cluster.get_nodes(NodeKind::Metadata) {
        cluster.get_world().get_network().block_link(&node.machine, &a.machine);
    }
}

/// The shard applies a `chmod` of the file, and `a` is paused before it has sent the `unlink`.
/// Returns the ctime that the `unlink` requires.
async fn pause_before_unlink(
    scenario: &Scenario,
    (location, inode): &(Location, InodeId),
) -> Timestamp {
    let change = scenario.a.client.set_attributes(*inode, None, create_mode_change(0o600));
    let predicted_ctime = change.await.unwrap().inode.ctime;
    scenario.sleep(Duration::from_millis(100)).await;
    unlink_locally(&scenario.a, location);
    scenario.a.machine.pause();
    predicted_ctime
}

#[test]
fn packing_of_a_file_is_no_conflict_after_a_clock_jump_and_hides_none() {
    for has_conflict in [false, true] {
        let configure =
            |settings: &mut Settings| settings.inline_limit = Settings::default().inline_limit;
        run_owned_scenario(configure, async |scenario @ Scenario { cluster, b, .. }| {
            // The file stays staged.
            let block_packing = || {
                for storage_node in cluster.get_nodes(NodeKind::Storage) {
                    storage_node.machine.pause();
                }
            };
            let file @ (location, inode) = &create_file_during_jump(scenario, block_packing).await;
            block_replies(scenario);
            let predicted_ctime = pause_before_unlink(scenario, file).await;
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
            let saved = b.client.probe_inode(*inode).await.unwrap();
            assert!(saved.mode == 0o600 && saved.ctime != predicted_ctime, "{saved:?}");
            if has_conflict {
                b.client.set_attributes(*inode, None, create_mode_change(0o400)).await.unwrap();
            }
            let version = b.client.probe_inode(*inode).await.unwrap().version;
            cluster.get_nodes(NodeKind::Storage).iter().for_each(|node| node.machine.resume());
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
            assert!(b.client.probe_inode(*inode).await.unwrap().version > version, "no packing");
            assert_replay_result(scenario, location.0, has_conflict).await;
            assert_eq!(b.lookup(location).await, Ok(has_conflict.then_some(*inode)));
        });
    }
}

#[test]
fn own_change_during_a_takeover_is_no_conflict_after_a_clock_jump() {
    run_write_back_scenario(async |scenario @ Scenario { b, .. }| {
        let file @ (location, inode) = &create_file_during_jump(scenario, || {}).await;
        block_replies(scenario);
        let takeover = b.client.change_ownership(location.0, OwnershipChange::TakeOver);
        let changes = async {
            scenario.sleep(Duration::from_millis(500)).await;
            pause_before_unlink(scenario, file).await
        };
        futures::join!(takeover, changes).0.unwrap();
        assert_eq!(b.lookup(location).await, Ok(Some(*inode)));
        assert_eq!(b.get_attributes(*inode).await.unwrap().mode, 0o600);
        assert_replay_result(scenario, location.0, false).await;
        assert_eq!(b.lookup(location).await, Ok(None));
    });
}

/// The recall of the other mount's write lease ends the first log entry of the replay.
#[test]
fn replay_continues_in_a_second_log_entry_after_a_clock_jump() {
    run_write_back_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let (location, inode) = create_file_during_jump(scenario, || {}).await;
        let directory = a.make_directory(location.0, "shared").await.unwrap();
        let files = create_files(a, directory, "file", 1).await;
        a.client.sync_all().await.unwrap();
        cluster.get_world().get_network().isolate_machine(&a.machine);
        a.client.set_attributes(inode, None, create_mode_change(0o600)).await.unwrap();
        unlink_locally(a, &files[0]);
        unlink_locally(a, &location);
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        let tree = b.lookup(&create_location(ROOT, "tree")).await.unwrap().unwrap();
        b.get_attributes(tree).await.unwrap();
        b.get_attributes(location.0).await.unwrap();
        b.list_directory(directory).await.unwrap();
        for file in create_files(b, directory, "other", 4).await {
            b.unlink(&file).await.unwrap();
            scenario.sleep(PROPAGATION_DELAY).await;
        }
        unlink_locally(b, &create_files(b, directory, "last", 1).await[0]);
        assert_replay_result(scenario, location.0, false).await;
        assert_eq!(b.lookup(&location).await, Ok(None));
    });
}

/// Only the partition in the directory's home shard has write-back.
#[test]
fn claim_in_a_split_directory_is_replayed_after_a_clock_jump_unless_it_has_changed() {
    for has_conflict in [false, true] {
        let configure = |settings: &mut Settings| settings.directory_split_entries = 16;
        run_scenario(1, configure, async |scenario @ Scenario { cluster, a, b }| {
            let directory = a.make_directory(ROOT, "split").await.unwrap();
            create_files(a, directory, "saved", 32).await;
            scenario.sleep(LEASE_TERM).await;
            let partitions = b.get_attributes(directory).await.unwrap().partitions.clone();
            assert!(!partitions.is_empty());
            let mut locations = (0..).map(|index| create_location(directory, format!("{index}")));
            let mut find_location = || {
                let get_shard = |name: &_| get_entry_shard(directory, &partitions, name);
                locations.find(|(_, name)| get_shard(name) == directory.get_shard()).unwrap()
            };
            let acquire_lease = async {
                a.client.change_ownership(directory, OwnershipChange::Own).await.unwrap();
                for _ in 0..4 {
                    a.list_directory(directory).await.unwrap();
                    a.write_file(&find_location(), b"").await.unwrap();
                    scenario.sleep(PROPAGATION_DELAY).await;
                }
                a.get_attributes(directory).await.unwrap();
            };
            run_during_jump(scenario, acquire_lease).await;
            cluster.get_world().get_network().isolate_machine(&a.machine);
            let claim = find_location();
            a.create_file(&find_location()).now_or_never().expect("a logged create").unwrap();
            let file = a.create_exclusively(&claim).now_or_never().expect("a logged claim");
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
            if has_conflict {
                b.write_file(&claim, b"").await.unwrap();
                b.unlink(&claim).await.unwrap();
            }
            assert_replay_result(scenario, directory, has_conflict).await;
            assert_eq!(b.lookup(&claim).await, Ok((!has_conflict).then_some(file.unwrap().inode)));
        });
    }
}

#[test]
fn times_advance_after_a_small_jump_back() {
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

/// Lets `a` and `b` take turns to change files that the other never sees, each in its own directory.
async fn assert_writes_are_ordered(scenario @ Scenario { a, b, .. }: &Scenario, prefix: &str) {
    const WRITE_INTERVAL: Duration = Duration::from_millis(200);
    let mut files = Vec::new();
    for (index, mount) in [a, b].into_iter().enumerate() {
        let directory = mount.make_directory(ROOT, format!("{prefix}-{index}")).await.unwrap();
        let inode = mount.write_file(&create_location(directory, "file"), b"").await.unwrap();
        files.push((mount, mount.open_for_writing(inode).await.unwrap()));
    }
    let mut previous_mtime = Timestamp::default();
    for (mount, file) in files.iter().cycle().take(150) {
        scenario.sleep(WRITE_INTERVAL).await;
        mount.client.write(file.handle, 0, b"data").await.unwrap();
        mount.client.fsync(file.handle).await.unwrap();
        let mtime = mount.get_attributes(file.inode).await.unwrap().mtime;
        let distance = mtime.0 - previous_mtime.0;
        assert!(distance > WRITE_INTERVAL.as_nanos() as i128 / 4, "distance {distance} ns");
        previous_mtime = mtime;
    }
}

#[test]
fn writes_of_two_mounts_stay_ordered_until_the_time_has_returned_to_the_median() {
    const JUMP: Duration = Duration::from_secs(60);
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        scenario.sleep(SYNCHRONIZATION_DELAY).await;
        shift_metadata_clocks(scenario, -(JUMP.as_millis() as i64));
        assert_writes_are_ordered(scenario, "start").await;
        let leader = cluster.find_leader(ROOT.get_shard()).unwrap();
        leader.machine.kill();
        assert_writes_are_ordered(scenario, "failover").await;
        leader.start();
        scenario.sleep(2 * JUMP).await;
        let inode = a.write_file(&create_location(ROOT, "late"), b"data").await.unwrap();
        let Timestamp(mtime) = a.get_attributes(inode).await.unwrap().mtime;
        let median = a.client.get_runtime().read_wall_clock().saturating_sub(JUMP);
        assert!(median.0.abs_diff(mtime) < PROPAGATION_DELAY.as_nanos(), "{mtime} at {median:?}");
    });
}

async fn assert_times_advance(scenario: &Scenario, mount: &SimulatedMount) {
    let mut times = Vec::new();
    for name in ["first", "second"] {
        scenario.sleep(SYNCHRONIZATION_DELAY).await;
        let inode = mount.write_file(&create_location(ROOT, name), b"data").await.unwrap();
        let directory = mount.make_directory(ROOT, format!("{name}.d")).await.unwrap();
        for id in [inode, directory] {
            times.push(mount.get_attributes(id).await.unwrap().mtime);
        }
    }
    for (first, second) in times.iter().zip(&times[2..]) {
        assert!(*second > first.saturating_add(Duration::from_secs(1)), "the time has stopped");
    }
}

#[test]
fn times_advance_after_a_restart_with_earlier_clocks() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        a.write_file(&create_location(ROOT, "before"), b"data").await.unwrap();
        let nodes = cluster.get_nodes(NodeKind::Metadata);
        nodes.iter().for_each(|node| node.machine.kill());
        shift_metadata_clocks(scenario, -300_000);
        nodes.iter().for_each(|node| node.start());
        assert_times_advance(scenario, &cluster.add_mount("new").await).await;
    });
}

/// Some time after the correction of a large jump, its times are less than 11 minutes ahead.
#[test]
fn times_advance_after_a_mount_has_seen_a_time_of_a_corrected_jump() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        const JUMP_MILLISECONDS: i64 = 720_000;
        let location = create_location(ROOT, "future");
        shift_metadata_clocks(scenario, JUMP_MILLISECONDS);
        scenario.sleep(SYNCHRONIZATION_DELAY).await;
        let inode = b.write_file(&location, b"data").await.unwrap();
        shift_metadata_clocks(scenario, -JUMP_MILLISECONDS);
        scenario.sleep(SYNCHRONIZATION_DELAY).await;
        b.write_file(&create_location(ROOT, "corrected"), b"data").await.unwrap();
        scenario.sleep(Duration::from_secs(150)).await;
        a.get_attributes(inode).await.unwrap();
        assert_times_advance(scenario, a).await;
    });
}
