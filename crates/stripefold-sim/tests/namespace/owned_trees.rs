//! Owned trees.

use std::pin::pin;

use stripefold_client::AllocateMode;
use stripefold_protocol::metadata::{OwnershipChange, RenameMode, SnapshotKey};
use stripefold_protocol::{Errno, Name, UserCredentials};
use stripefold_sim::OpenHandle;

use crate::evictions::create_inspector;
use crate::replays::{AFTER_SESSION_TIMEOUT, assert_fenced, create_directory_outside_shard};
use crate::write_back::unlink_locally;
use crate::*;

/// Returns a tree that `a` owns, and a name in a subdirectory of it.
async fn own_tree(scenario: &Scenario) -> (InodeId, Location) {
    let a = &scenario.a;
    let tree = a.make_directory(ROOT, "tree").await.unwrap();
    a.client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
    let directory = a.make_directory(tree, "directory").await.unwrap();
    a.client.sync_directory(tree).await.unwrap();
    (tree, create_location(directory, "lock"))
}

/// Cuts `a` off, and has it create `location` then.
pub fn create_while_cut_off(scenario: &Scenario, location: &Location) -> OpenHandle {
    scenario.cluster.get_world().get_network().isolate_machine(&scenario.a.machine);
    let file = scenario.a.create_exclusively(location).now_or_never();
    file.expect("a create without a message").unwrap()
}

pub async fn heal_network(scenario: &Scenario) {
    scenario.cluster.get_world().get_network().heal_partitions();
    scenario.sleep(LEASE_TERM).await;
}

async fn assert_create_fails(mount: &SimulatedMount, location: &Location, expected: Errno) {
    assert_eq!(mount.create_exclusively(location).await.err(), Some(expected.into()));
}

pub async fn assert_pending(scenario: &Scenario, call: impl Future) {
    let runtime = scenario.cluster.get_world().get_runtime();
    let result = runtime.run_with_timeout(2 * LEASE_TERM, call).await;
    assert!(result.is_err(), "[exactly once] a call has ended while the owner is silent");
}

#[test]
fn live_owner_drains_its_log_and_stays_the_owner() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (tree, location) = own_tree(scenario).await;
        let replaced = a.write_file(&location, b"old").await.unwrap();
        let (source, link) = (create_location(tree, "source"), create_location(tree, "link"));
        let calls = async {
            let file = a.create_exclusively(&source).await.unwrap();
            a.rename(&source, &location, RenameMode::Replace).await.unwrap();
            (file, a.make_node(&link, FileKind::Symlink).await.unwrap())
        };
        let (file, symlink) = calls.now_or_never().expect("calls without a message");
        let shown = a.client.get_attributes(file.inode).await.unwrap().inode;
        assert_eq!(b.get_attributes(replaced).await.unwrap().link_count, 0);
        assert_eq!(b.get_attributes(file.inode).await.unwrap().ctime, shown.ctime);
        assert_eq!(b.lookup(&location).await.unwrap(), Some(file.inode));
        assert_eq!(b.lookup(&source).await.unwrap(), None);
        assert_eq!(b.lookup(&link).await.unwrap(), Some(symlink));
        for change in [OwnershipChange::Own, OwnershipChange::Release] {
            assert_eq!(
                b.client.change_ownership(location.0, change).await,
                Err(Errno::Busy.into())
            );
        }
        a.client.change_ownership(tree, OwnershipChange::Release).await.unwrap();
        create_files(a, location.0, "file", 4).await;
        assert!(a.create_exclusively(&source).now_or_never().is_none());
        b.client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
    });
}

#[test]
fn silent_owner_keeps_its_names_until_it_returns() {
    run_default_scenario(async |scenario| {
        let (tree, location) = own_tree(scenario).await;
        let file = create_while_cut_off(scenario, &location);
        let mut calls = pin!(futures::future::join(
            assert_create_fails(&scenario.b, &location, Errno::Exists),
            scenario.b.lookup(&location)
        ));
        assert_pending(scenario, &mut calls).await;
        // A takeover needs the path of the root.
        assert_eq!(scenario.b.lookup(&create_location(ROOT, "tree")).await, Ok(Some(tree)));
        scenario.b.get_attributes(tree).await.unwrap();
        heal_network(scenario).await;
        assert_eq!(calls.await.1, Ok(Some(file.inode)));
        file.close().await.unwrap();
    });
}

#[test]
fn snapshot_and_clone_wait_for_a_silent_owner() {
    run_default_scenario(async |scenario| {
        let (tree, location) = own_tree(scenario).await;
        let (trees, user) = (scenario.b.client.get_trees(), &UserCredentials::ROOT);
        let source = scenario.b.client.find_directory_path(tree).await.unwrap();
        let key = SnapshotKey { source, name: Name::new(b"snapshot").unwrap() };
        let writer = trees.begin_image(tree.get_shard()).await.unwrap();
        let file = create_while_cut_off(scenario, &location);
        let mut calls = pin!(futures::future::try_join(
            trees.prepare_snapshot(key, None, user, &drop),
            trees.capture_tree(tree, user, &writer, &drop)
        ));
        assert_pending(scenario, &mut calls).await;
        heal_network(scenario).await;
        let snapshot = trees.publish_snapshot(calls.await.unwrap().0).await.unwrap();
        let state = stripefold_sim::read_snapshot(&scenario.b, &snapshot).await.unwrap();
        assert_eq!(Vec::from_iter(state.keys()), ["/directory", "/directory/lock"]);
        file.close().await.unwrap();
    });
}

#[test]
fn evicted_client_reports_its_fence_in_the_tree_of_a_silent_owner() {
    run_default_scenario(async |scenario @ Scenario { cluster, b, .. }| {
        let (_, location) = own_tree(scenario).await;
        b.client.keep_sessions_open();
        let _file = create_while_cut_off(scenario, &location);
        assert_pending(scenario, b.lookup(&location)).await;
        assert_eq!(create_inspector(cluster).evict_client(b.client.get_id()).await, []);
        scenario.sleep(LEASE_TERM).await;
        assert_fenced(b.client.get_attributes(location.0).await);
    });
}

#[test]
fn takeover_fences_a_silent_owner() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (tree, location) = own_tree(scenario).await;
        let file = create_while_cut_off(scenario, &location);
        b.client.change_ownership(tree, OwnershipChange::TakeOver).await.unwrap();
        let inode = b.write_file(&location, b"b").await.unwrap();
        heal_network(scenario).await;
        assert_eq!(file.close().await.unwrap_err().to_errno(), Errno::Io);
        assert_fenced(a.make_directory(ROOT, "done").await);
        assert_eq!(b.lookup(&location).await.unwrap(), Some(inode));
    });
}

#[test]
fn takeover_ends_the_write_leases_of_the_former_owner() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let (tree, location) = own_tree(scenario).await;
        cluster.get_world().get_network().isolate_machine(&a.machine);
        b.client.change_ownership(tree, OwnershipChange::TakeOver).await.unwrap();
        assert_eq!(b.lookup(&location).await, Ok(None));
        let claim = a.create_exclusively(&location).now_or_never();
        assert!(claim.is_none(), "[close-to-open] the former owner has created a hidden name");
    });
}

#[test]
fn calls_in_the_tree_of_a_dead_owner_succeed() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (_, location) = own_tree(scenario).await;
        a.machine.kill();
        scenario.sleep(2 * LEASE_TERM).await;
        let (lookup, listing, mkdir) = futures::join!(
            b.lookup(&location),
            b.list_directory(location.0),
            b.make_directory(location.0, "new")
        );
        assert_eq!((lookup, listing.err(), mkdir.err()), (Ok(None), None, None));
    });
}

#[test]
fn killed_call_that_waits_for_a_dead_owner_changes_nothing() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (_, location) = own_tree(scenario).await;
        a.machine.kill();
        scenario.sleep(2 * LEASE_TERM).await;
        let mut call = std::pin::pin!(b.make_directory(location.0, "new"));
        assert_pending(scenario, call.as_mut()).await;
        drop(stripefold_client::finish_abandoned_call(call).await);
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        assert_eq!(b.lookup(&create_location(location.0, "new")).await, Ok(None));
    });
}

/// Returns a file that `b` has opened before the death of its owner `a`.
async fn open_file_of_dead_owner(scenario: &Scenario) -> (InodeId, OpenHandle) {
    let Scenario { a, b, .. } = scenario;
    let (_, location) = own_tree(scenario).await;
    let inode = a.write_file(&location, b"saved").await.unwrap();
    let file = b.open_for_writing(inode).await.unwrap();
    // The first write of a file waits for its list of quotas.
    b.client.write(file.handle, 0, b"s").await.unwrap();
    scenario.sleep(2 * LEASE_TERM).await;
    for index in 0..100 {
        a.write_file(&create_location(location.0, format!("{index}")), b"").await.unwrap();
    }
    a.machine.kill();
    scenario.sleep(2 * LEASE_TERM).await;
    (inode, file)
}

#[test]
fn killed_truncation_in_the_tree_of_a_dead_owner_erases_nothing() {
    run_default_scenario(async |scenario @ Scenario { b, .. }| {
        let (inode, _file) = open_file_of_dead_owner(scenario).await;
        let call = b.client.set_attributes(inode, Some(0), Default::default());
        drop(stripefold_client::finish_abandoned_call(call).await);
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        assert_eq!(b.read_file(inode).await.unwrap(), b"saved"[..]);
    });
}

#[test]
fn truncation_in_the_tree_of_a_dead_owner_succeeds() {
    run_default_scenario(async |scenario @ Scenario { b, .. }| {
        let (inode, file) = open_file_of_dead_owner(scenario).await;
        b.client.set_attributes(inode, Some(0), Default::default()).await.unwrap();
        file.close().await.unwrap();
        assert_eq!(b.read_file(inode).await.unwrap(), "");
    });
}

#[test]
fn write_before_a_truncation_or_hole_in_the_tree_of_a_dead_owner_is_saved() {
    for (is_hole, expected) in [(false, "wa"), (true, "wa\0\0d")] {
        run_default_scenario(async |scenario @ Scenario { b, .. }| {
            let (inode, file) = open_file_of_dead_owner(scenario).await;
            b.client.write(file.handle, 0, b"w").await.unwrap();
            match is_hole {
                true => {
                    b.client.allocate(file.handle, 2, 2, AllocateMode::PunchHole).await.unwrap()
                }
                false => {
                    _ = b.client.set_attributes(inode, Some(2), Default::default()).await.unwrap()
                }
            }
            file.close().await.unwrap();
            assert_eq!(b.read_file(inode).await.unwrap(), expected);
        });
    }
}

#[test]
fn write_during_the_wait_of_a_hole_for_a_dead_owner_is_saved() {
    run_default_scenario(async |scenario @ Scenario { b, .. }| {
        let (inode, file) = open_file_of_dead_owner(scenario).await;
        let write = async {
            scenario.sleep(Duration::from_millis(2200)).await;
            b.client.write(file.handle, 0, b"w").await
        };
        let hole = b.client.allocate(file.handle, 2, 2, AllocateMode::PunchHole);
        assert_eq!(futures::join!(hole, write), (Ok(()), Ok(())));
        file.close().await.unwrap();
        assert_eq!(b.read_file(inode).await.unwrap(), "wa\0\0d");
    });
}

#[test]
fn killed_truncation_behind_a_write_in_the_tree_of_a_dead_owner_erases_nothing() {
    run_default_scenario(async |scenario @ Scenario { b, .. }| {
        let (inode, file) = open_file_of_dead_owner(scenario).await;
        b.client.write(file.handle, 0, b"w").await.unwrap();
        let call = b.client.set_attributes(inode, Some(0), Default::default());
        drop(stripefold_client::finish_abandoned_call(call).await);
        file.close().await.unwrap();
        assert_eq!(b.read_file(inode).await.unwrap(), "waved");
    });
}

#[test]
fn ownership_ends_with_the_session_of_a_dead_owner() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let (tree, log) = own_tree(scenario).await;
        let (source, result) = (create_location(tree, "result"), create_location(ROOT, "result"));
        a.write_file(&log, b"saved").await.unwrap();
        let moved_inode = a.write_file(&source, b"saved").await.unwrap();
        a.rename(&source, &result, RenameMode::Replace).await.unwrap();
        a.machine.kill();
        assert_pending(scenario, b.lookup(&log)).await;
        assert_pending(scenario, b.lookup(&result)).await;
        for id in [tree, log.0, moved_inode] {
            let inspector = create_inspector(cluster);
            let blockers = inspector.list_blockers(&inspector.peek_inode(id).await.unwrap()).await;
            assert_eq!(blockers.unwrap()[0].session.as_ref().unwrap().client.id, a.client.get_id());
        }
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        for location in [log, result] {
            let inode = b.lookup(&location).await.expect("[availability] the owner is gone");
            assert_eq!(b.read_file(inode.unwrap()).await.unwrap(), "saved");
        }
        b.client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
    });
}

#[test]
fn former_owner_keeps_its_claim_unless_another_mount_has_won_it_meanwhile() {
    for has_second_winner in [false, true] {
        run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
            let (tree, location) = own_tree(scenario).await;
            let file = create_while_cut_off(scenario, &location);
            let target = create_location(tree, "target");
            a.rename(&location, &target, RenameMode::NoReplace).now_or_never().unwrap().unwrap();
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
            assert_eq!(b.lookup(&location).await, Ok(None));
            if has_second_winner {
                b.create_exclusively(&location).await.unwrap();
                b.unlink(&location).await.unwrap();
            }
            heal_network(scenario).await;
            let result = a.make_directory(ROOT, "done").await;
            assert_eq!(result.is_err(), has_second_winner, "[exactly once] {result:?}");
            assert_eq!(b.lookup(&target).await, Ok((!has_second_winner).then_some(file.inode)));
        });
    }
}

#[test]
fn change_in_another_shard_waits_for_a_logged_claim() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let mut directories = Vec::new();
        for index in 0..8 {
            directories.push(b.make_directory(ROOT, index.to_string()).await.unwrap());
        }
        let (tree, location) = own_tree(scenario).await;
        let other = directories.into_iter().find(|id| id.get_shard() != tree.get_shard()).unwrap();
        let file = a.create_exclusively(&location).now_or_never().unwrap().unwrap();
        a.make_node(&create_location(other, "done"), FileKind::Symlink).await.unwrap();
        a.machine.kill();
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        assert_eq!(
            b.lookup(&location).await,
            Ok(Some(file.inode)),
            "[exactly once] a claim is lost"
        );
    });
}

#[test]
fn loser_of_a_name_saves_no_removal_in_another_shard() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (tree, location) = own_tree(scenario).await;
        let top = create_directory_outside_shard(a, tree.get_shard()).await;
        a.client.change_ownership(top, OwnershipChange::Own).await.unwrap();
        let files = create_files(a, a.make_directory(top, "cache").await.unwrap(), "file", 3).await;
        let _claim = create_while_cut_off(scenario, &location);
        unlink_locally(a, &files[0]);
        b.client.change_ownership(tree, OwnershipChange::TakeOver).await.unwrap();
        b.client.change_ownership(top, OwnershipChange::TakeOver).await.unwrap();
        b.write_file(&location, b"b").await.unwrap();
        let inode = b.lookup(&files[0]).await.unwrap().unwrap();
        heal_network(scenario).await;
        assert_fenced(a.client.sync_all().await);
        assert_eq!(b.lookup(&files[0]).await, Ok(Some(inode)));
    });
}

#[test]
fn unmount_releases_the_tree() {
    run_default_scenario(async |scenario| {
        let (tree, _) = own_tree(scenario).await;
        scenario.a.client.shut_down().await.unwrap();
        scenario.b.client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
    });
}
