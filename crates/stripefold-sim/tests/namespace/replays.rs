//! Logged changes whose lease has ended: they are replayed, or else the mount is fenced.

use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::metadata::{OwnershipChange, RenameMode};
use stripefold_protocol::{Errno, NodeKind, Result, Scope};

use crate::evictions::create_inspector;
use crate::write_back::{
    create_leased_directory, create_mode_change, run_write_back_scenario, unlink_locally,
};
use crate::*;

pub const AFTER_SESSION_TIMEOUT: Duration = Duration::from_secs(40);

fn restrict_mode_locally(mount: &SimulatedMount, inode: InodeId) {
    let change = mount.client.set_attributes(inode, None, create_mode_change(0o600));
    change.now_or_never().expect("a chmod without a message").unwrap();
}

pub async fn create_directory_outside_shard(mount: &SimulatedMount, shard: ShardId) -> InodeId {
    for index in 0..100 {
        let directory = mount.make_directory(ROOT, format!("outside-{index}")).await.unwrap();
        if directory.get_shard() != shard {
            return directory;
        }
    }
    panic!("all directories are in shard {shard}");
}

#[track_caller]
pub fn assert_fenced<T>(result: Result<T>) {
    let errno = result.err().map(|error| error.to_errno());
    assert_eq!(errno, Some(Errno::Io), "[close-to-open] a call follows lost changes");
}

#[test]
fn log_is_replayed_once_after_other_mounts_have_read_and_changed_other_names() {
    for duration in [Duration::ZERO, AFTER_SESSION_TIMEOUT] {
        run_write_back_scenario(async |scenario @ Scenario { cluster, a, b }| {
            let (directory, files) = create_leased_directory(a, "tree").await;
            let inode = a.lookup(&files[1]).await.unwrap().unwrap();
            // Lets the reservation of inode numbers arrive.
            scenario.sleep(Duration::from_millis(50)).await;
            // The shard applies the first unlink, and its reply is lost.
            let network = cluster.get_world().get_network();
            for node in cluster.get_nodes(NodeKind::Metadata) {
                network.block_link(&node.machine, &a.machine);
            }
            unlink_locally(a, &files[2]);
            scenario.sleep(Duration::from_millis(20)).await;
            network.isolate_machine(&a.machine);
            unlink_locally(a, &files[0]);
            restrict_mode_locally(a, inode);
            let file = a.create_file(&files[2]).now_or_never().unwrap().unwrap();
            restrict_mode_locally(a, file.inode);

            assert!(b.lookup(&files[0]).await.unwrap().is_some());
            assert_eq!(b.lookup(&files[2]).await, Ok(None));
            b.write_file(&create_location(directory, "other"), b"b").await.unwrap();
            scenario.sleep(duration).await;
            scenario.warm_name(&b.client, &files[0]).await.unwrap();
            let previous = b.client.get_attributes(directory).await.unwrap().inode;
            network.heal_partitions();
            scenario.sleep(duration.min(LEASE_TERM)).await;

            a.make_directory(ROOT, "done").await.unwrap();
            assert_eq!(b.lookup(&files[0]).await, Ok(None), "[close-to-open] an unlink is undone");
            assert_eq!(b.lookup(&files[2]).await, Ok(Some(file.inode)));
            for inode in [inode, file.inode] {
                assert_eq!(b.get_attributes(inode).await.unwrap().mode, 0o600);
            }
            assert!(b.client.get_attributes(directory).await.unwrap().inode.mtime > previous.mtime);
            file.close().await.unwrap();

            // The shard accepts the next epoch without a replay.
            scenario.sleep(LEASE_TERM).await;
            a.list_directory(directory).await.unwrap();
            for index in 0..8 {
                a.write_file(&create_location(directory, index.to_string()), b"a").await.unwrap();
            }
            unlink_locally(a, &create_location(directory, "7"));
            a.client.sync_all().await.unwrap();
            assert_eq!((a.client.count_replays(), a.client.find_fence()), (1, None));
        });
    }
}

/// The partitions end at different times within a connection attempt.
#[test]
fn first_call_after_a_long_partition_succeeds() {
    run_write_back_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let network = cluster.get_world().get_network();
        for round in 0..4 {
            network.isolate_machine(&a.machine);
            let location = create_location(ROOT, round.to_string());
            for _ in 0..3 {
                a.lookup(&location).await.ok();
                scenario.sleep(LEASE_TERM + Duration::from_millis(round * 90)).await;
            }
            a.lookup(&location).await.unwrap_err();
            network.heal_partitions();
            assert_eq!(a.lookup(&location).await, Ok(None));
        }
    });
}

/// `a` logs a `chmod` of the first file and an unlink of the others, and `b` then runs `conflict`.
fn check_conflict(conflict: impl AsyncFn(&SimulatedMount, &[Location], InodeId) -> Result<()>) {
    run_write_back_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let log = a.create_exclusively(&create_location(ROOT, "log")).await.unwrap();
        let (directory, files) = create_leased_directory(a, "tree").await;
        let inode = a.lookup(&files[0]).await.unwrap().unwrap();
        cluster.get_world().get_network().isolate_machine(&a.machine);
        restrict_mode_locally(a, inode);
        files[1..].iter().for_each(|file| unlink_locally(a, file));
        conflict(b, &files, inode).await.unwrap();
        cluster.get_world().get_network().heal_partitions();
        let done = create_location(ROOT, "done");
        for _ in 0..3 {
            assert_fenced(a.write_file(&done, b"done").await);
            assert_fenced(
                a.rename(&create_location(ROOT, "log"), &done, RenameMode::Replace).await,
            );
            assert_fenced(a.client.write(log.handle, 0, b"done").await);
            assert_fenced(a.client.fsync(log.handle).await);
            assert_fenced(a.client.sync_directory(ROOT).await);
            assert_fenced(a.list_directory(directory).await);
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        }
        assert_eq!(a.client.find_fence(), Some(FenceReason::LostChanges));
        assert_eq!(b.lookup(&done).await, Ok(None));
        assert_eq!(create_inspector(cluster).describe_fenced_clients().await.unwrap().len(), 1);

        a.client.get_attributes(ROOT).await.unwrap();
        let next = restarts::restart_mount(scenario, a).await;
        assert_fenced(next.write_file(&done, b"done").await);
        let next = restarts::restart_without_fence(scenario, &next).await;
        assert_fenced(next.client.write(log.handle, 0, b"done").await);
        // This unlink has no conflict, but follows a lost change.
        assert!(next.lookup(&files[2]).await.unwrap().is_some());
        next.write_file(&done, b"done").await.unwrap();
    });
}

#[test]
fn conflicting_change_fences_the_mount_until_a_restart() {
    let other = &create_location(ROOT, "other");
    check_conflict(async |b, files, _| b.rename(&files[1], other, RenameMode::Replace).await);
    check_conflict(async |b, files, _| {
        b.unlink(&files[1]).await?;
        b.write_file(&files[1], b"b").await.map(drop)
    });
    check_conflict(async |b, files, _| {
        let file = b.open_for_writing(b.lookup(&files[1]).await?.unwrap()).await?;
        b.client.write(file.handle, 0, b"b").await?;
        file.close().await
    });
    check_conflict(async |b, _, inode| {
        b.client.set_attributes(inode, None, create_mode_change(0o400)).await.map(drop)
    });
}

#[test]
#[should_panic(expected = "another mount misses an unlink")]
fn known_issue_other_mounts_see_an_unlink_of_an_owner_whose_session_has_ended() {
    run_write_back_scenario(async |Scenario { cluster, a, b }| {
        let (_, files) = create_leased_directory(a, "tree").await;
        cluster.get_world().get_network().isolate_machine(&a.machine);
        if a.remove_without_sync(&files[0], FileKind::Regular).await.is_ok() {
            assert!(b.lookup(&files[0]).await.unwrap().is_none(), "another mount misses an unlink");
        }
    });
}

#[test]
fn chmod_in_an_owned_tree_outlasts_the_failure_of_the_data_that_it_has_joined() {
    check_chmod_beside_failed_data(async |a| create_leased_directory(a, "tree").await.0);
}

#[test]
#[should_panic(expected = "a chmod without a message")]
fn known_issue_chmod_outlasts_the_failure_of_the_data_that_it_has_joined() {
    check_chmod_beside_failed_data(async |_| ROOT);
}

fn check_chmod_beside_failed_data(prepare_directory: impl AsyncFnOnce(&SimulatedMount) -> InodeId) {
    run_write_back_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let location = create_location(prepare_directory(a).await, "file");
        let file = a.create_exclusively(&location).await.unwrap();
        a.client.write(file.handle, 0, b"public").await.unwrap();
        cluster.get_world().get_network().isolate_machine(&a.machine);
        restrict_mode_locally(a, file.inode);
        a.client.fsync(file.handle).await.unwrap_err();
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        cluster.get_world().get_network().heal_partitions();
        scenario.sleep(LEASE_TERM).await;
        let next_file = a.open_for_writing(file.inode).await.unwrap();
        a.client.write(next_file.handle, 0, b"secret").await.unwrap();
        next_file.close().await.unwrap();
        assert_eq!(b.get_attributes(file.inode).await.unwrap().mode, 0o600);
    });
}

#[test]
fn replayed_unlink_keeps_a_file_whose_last_commit_has_an_older_write() {
    run_write_back_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let (directory, files) = create_leased_directory(a, "tree").await;
        let inode = a.lookup(&files[0]).await.unwrap().unwrap();
        let file = b.open_for_writing(inode).await.unwrap();
        b.client.write(file.handle, 0, b"saved").await.unwrap();
        b.machine.pause();
        a.client.set_attributes(inode, None, create_mode_change(0o600)).await.unwrap();
        scenario.sleep(2 * LEASE_TERM).await;
        a.list_directory(directory).await.unwrap();
        for index in 0..8 {
            a.write_file(&create_location(directory, index.to_string()), b"a").await.unwrap();
        }
        a.client.get_attributes(inode).await.unwrap();
        cluster.get_world().get_network().isolate_machine(&a.machine);
        unlink_locally(a, &files[0]);
        b.machine.resume();
        file.close().await.unwrap();
        // A replay fails anyway while the file is volatile.
        scenario.sleep(LEASE_TERM).await;
        cluster.get_world().get_network().heal_partitions();
        assert_fenced(a.client.sync_directory(directory).await);
        assert_eq!(b.lookup(&files[0]).await, Ok(Some(inode)));
    });
}

#[test]
fn directory_that_leaves_the_subtree_fences_no_restricted_mount() {
    run_write_back_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let root = a.make_directory(ROOT, "tenant").await.unwrap();
        let (machine, scope) =
            (cluster.add_machine("tenant"), Scope { root, ..Scope::UNRESTRICTED });
        let tenant = cluster.start_restricted_mount(&machine, scope).await.unwrap();
        let job = tenant.make_directory(root, "job").await.unwrap();
        let build = tenant.make_directory(job, "build").await.unwrap();
        let files = create_files(&tenant, build, "file", 3).await;
        let [source, target] = [root, ROOT].map(|id| create_location(id, "job"));
        a.rename(&source, &target, RenameMode::Replace).await.unwrap();
        let removal = tenant.remove_without_sync(&files[0], FileKind::Regular).await;
        scenario.sleep(LEASE_TERM).await;
        tenant.write_file(&create_location(root, "other"), b"saved").await.unwrap();
        assert_eq!(removal, Err(Errno::AccessDenied.into()));
    });
}

#[test]
fn other_mounts_see_an_unlink_of_a_silent_mount() {
    run_default_scenario(async |Scenario { cluster, a, b }| {
        let (_, files) = create_leased_directory(a, "tree").await;
        cluster.get_world().get_network().isolate_machine(&a.machine);
        if a.remove_without_sync(&files[0], FileKind::Regular).await.is_ok() {
            assert_eq!(b.lookup(&files[0]).await, Ok(None), "another mount misses an unlink");
        }
    });
}

#[test]
fn only_owned_trees_have_write_back_by_default() {
    run_default_scenario(async |Scenario { cluster, a, .. }| {
        let (tree, files) = create_leased_directory(a, "tree").await;
        a.client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
        let subdirectory = a.make_directory(tree, "subdirectory").await.unwrap();
        unlink_locally(a, &files[0]);
        unlink_locally(a, &create_files(a, subdirectory, "file", 1).await[0]);
        a.client.sync_all().await.unwrap();
        let parent = a.lookup(&create_location(ROOT, "tree")).await.unwrap().unwrap();
        a.list_directory(parent).await.unwrap();
        let outer_files = create_files(a, parent, "outer", 16).await;
        for file in &outer_files[1..] {
            a.remove_without_sync(file, FileKind::Regular).await.unwrap();
        }
        a.client.change_ownership(tree, OwnershipChange::Release).await.unwrap();
        cluster.get_world().get_network().isolate_machine(&a.machine);
        for file in [&outer_files[0], &files[1]] {
            assert!(a.remove_without_sync(file, FileKind::Regular).now_or_never().is_none());
        }
    });
}

/// Lets `mover` move a subtree out of a tree that `a` owns, and then kills `a`.
async fn check_subtree_outside_its_tree(scenario: &Scenario, mover: &SimulatedMount) {
    let Scenario { a, b, .. } = scenario;
    let tree = a.make_directory(ROOT, "tree").await.unwrap();
    a.client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
    let moved = a.make_directory(tree, "moved").await.unwrap();
    let inner = a.make_directory(moved, "inner").await.unwrap();
    let kept = a.make_directory(tree, "kept").await.unwrap();
    for directory in [moved, inner, kept] {
        unlink_locally(a, &create_files(a, directory, "file", 1).await[0]);
        assert_eq!(a.lookup(&create_location(directory, "claim")).await, Ok(None));
    }
    let [source, target] = [tree, ROOT].map(|parent| create_location(parent, "moved"));
    mover.rename(&source, &target, RenameMode::NoReplace).await.unwrap();
    let is_written_back = |directory| {
        a.create_exclusively(&create_location(directory, "claim")).now_or_never().is_some()
    };
    assert_eq!([moved, inner, kept].map(is_written_back), [false, false, true]);
    scenario.sleep(LEASE_TERM / 10).await;
    a.machine.kill();
    for directory in [moved, inner] {
        let (result, duration) = scenario.measure_duration(b.list_directory(directory)).await;
        assert!(result.is_ok() && duration < 2 * LEASE_TERM, "the listing took {duration:?}");
    }
}

#[test]
fn subtree_that_its_owner_moves_out_of_the_tree_has_no_write_back() {
    run_default_scenario(async |scenario| {
        check_subtree_outside_its_tree(scenario, &scenario.a).await
    });
}

#[test]
fn subtree_that_another_mount_moves_out_of_the_tree_has_no_write_back() {
    run_default_scenario(async |scenario| {
        check_subtree_outside_its_tree(scenario, &scenario.b).await
    });
}

#[test]
fn file_that_is_moved_out_of_an_owned_tree_has_no_write_back() {
    run_default_scenario(async |Scenario { cluster, a, .. }| {
        let tree = a.make_directory(ROOT, "tree").await.unwrap();
        a.client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
        let directory = a.make_directory(tree, "directory").await.unwrap();
        let [source, target] = [directory, ROOT].map(|parent| create_location(parent, "moved"));
        let moved = a.write_file(&source, b"").await.unwrap();
        let kept = a.write_file(&create_location(directory, "kept"), b"").await.unwrap();
        a.rename(&source, &target, RenameMode::NoReplace).await.unwrap();
        for inode in [moved, kept] {
            a.client.set_attributes(inode, None, create_mode_change(0o640)).await.unwrap();
        }
        cluster.get_world().get_network().isolate_machine(&a.machine);
        restrict_mode_locally(a, kept);
        let change = a.client.set_attributes(moved, None, create_mode_change(0o600));
        assert!(change.now_or_never().is_none(), "a chmod outside the tree is written back");
    });
}
