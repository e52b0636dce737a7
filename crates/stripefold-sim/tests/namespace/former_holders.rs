//! The changes of a lock's former holder that no clock and no timeout stops.

use stripefold_protocol::metadata::LockClass::Flock;
use stripefold_protocol::metadata::LockMode::{Exclusive, Unlocked};
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{NodeKind, Peer, Role, Scope};
use stripefold_sim::OpenHandle;

use crate::locks::{open_journal, open_on_both, set_lock};
use crate::replays::{AFTER_SESSION_TIMEOUT, assert_fenced};
use crate::write_back::unlink_locally;
use crate::*;

/// Takes the lock of `successor` on `b`, and saves `inode` under it.
async fn take_over(Scenario { b, .. }: &Scenario, successor: &OpenHandle, inode: InodeId) {
    set_lock(b, successor, Flock, Exclusive).await.unwrap();
    let file = b.open_for_writing(inode).await.unwrap();
    b.client.write(file.handle, 0, b"second").await.unwrap();
    file.close().await.unwrap();
}

/// Runs `call` for less time than a mount needs to notice a blocked link.
async fn start_call(scenario: &Scenario, call: impl Future) {
    drop(scenario.b.client.get_runtime().run_with_timeout(PROPAGATION_DELAY, call).await);
}

/// Holds back all that the metadata nodes send to `mount`.
fn block_replies(Scenario { cluster, .. }: &Scenario, mount: &SimulatedMount) {
    for node in cluster.get_nodes(NodeKind::Metadata) {
        cluster.get_world().get_network().block_link(&node.machine, &mount.machine);
    }
}

async fn assert_takeover_lasts(scenario @ Scenario { cluster, a, b }: &Scenario, inode: InodeId) {
    cluster.get_world().get_network().heal_partitions();
    scenario.sleep(LEASE_TERM).await;
    assert_eq!(b.read_file(inode).await.unwrap(), "second", "the former holder has saved a change");
    assert_fenced(a.make_directory(ROOT, "done").await);
}

#[test]
fn commit_that_the_network_delays_beyond_its_lock_is_refused() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let (journal, (holder, successor)) =
            (open_journal(scenario).await, open_on_both(scenario).await);
        set_lock(a, &holder, Flock, Exclusive).await.unwrap();
        a.client.write(journal.handle, 0, b"first").await.unwrap();
        let network = cluster.get_world().get_network();
        network.isolate_machine(&a.machine);
        start_call(scenario, a.client.fsync(journal.handle)).await;
        a.machine.pause();
        take_over(scenario, &successor, journal.inode).await;
        network.heal_partitions();
        scenario.sleep(PROPAGATION_DELAY).await;
        a.machine.resume();
        assert_takeover_lasts(scenario, journal.inode).await;
    });
}

/// The shards take the holder for a mount of release 0.5.0, and so raise no barrier for it.
#[test]
#[should_panic(expected = "the former holder has saved a change")]
fn known_issue_delayed_commit_of_the_previous_release_is_refused() {
    run_default_scenario(async |scenario @ Scenario { cluster, b, .. }| {
        let (_, successor) = open_on_both(scenario).await;
        let inode = b.lookup(&create_file_on_other_node(scenario).await).await.unwrap().unwrap();
        let machine = cluster.add_machine("holder");
        let peer = Peer::new(Role::Client, machine.get_certificate_id(), Scope::UNRESTRICTED);
        let peer = Peer { is_previous_release: true, ..peer };
        let holder = &cluster.start_mount_with_identity(&machine, peer).await.unwrap();
        let journal = holder.open_for_writing(inode).await.unwrap();
        holder.client.write(journal.handle, 0, b"initial").await.unwrap();
        holder.client.fsync(journal.handle).await.unwrap();
        let _file = lock_and_block_replies(scenario, holder, successor.inode).await;
        holder.client.write(journal.handle, 0, b"first").await.unwrap();
        let network = cluster.get_world().get_network();
        network.isolate_machine(&machine);
        start_call(scenario, holder.client.fsync(journal.handle)).await;
        machine.pause();
        take_over(scenario, &successor, inode).await;
        network.heal_partitions();
        scenario.sleep(LEASE_TERM).await;
        assert_eq!(
            b.read_file(inode).await.unwrap(),
            "second",
            "the former holder has saved a change"
        );
    });
}

#[test]
fn holder_whose_clock_has_stopped_saves_no_change() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let (journal, (holder, successor)) =
            (open_journal(scenario).await, open_on_both(scenario).await);
        set_lock(a, &holder, Flock, Exclusive).await.unwrap();
        block_replies(scenario, a);
        a.machine.pause_with_stopped_clocks(take_over(scenario, &successor, journal.inode)).await;
        a.client.write(journal.handle, 0, b"first").await.unwrap();
        start_call(scenario, a.client.fsync(journal.handle)).await;
        assert_takeover_lasts(scenario, journal.inode).await;
    });
}

/// Locks the root directory's file `locked` on `mount`, which then hears nothing from that shard's leader.
async fn lock_and_block_replies(
    Scenario { cluster, .. }: &Scenario,
    mount: &SimulatedMount,
    locked: InodeId,
) -> OpenHandle {
    let file = mount.open_for_writing(locked).await.unwrap();
    set_lock(mount, &file, Flock, Exclusive).await.unwrap();
    let leader = cluster.find_leader(locked.get_shard()).unwrap();
    cluster.get_world().get_network().block_link(&leader.machine, &mount.machine);
    file
}

/// Returns a file whose shard has another leader than that of the root directory.
async fn create_file_on_other_node(Scenario { cluster, b, .. }: &Scenario) -> Location {
    let get_leader = |id: InodeId| cluster.find_node_id(&cluster.find_leader(id.get_shard())?);
    for index in 0..100 {
        let directory = b.make_directory(ROOT, index.to_string()).await.unwrap();
        if get_leader(directory) != get_leader(ROOT) {
            return create_files(b, directory, "file", 1).await.remove(0);
        }
    }
    panic!("one node leads all shards");
}

#[test]
fn holder_whose_clock_has_stopped_saves_no_change_in_a_new_session() {
    run_default_scenario(async |scenario @ Scenario { b, .. }| {
        let (_, successor) = open_on_both(scenario).await;
        let location = create_file_on_other_node(scenario).await;
        let inode = b.lookup(&location).await.unwrap().unwrap();
        // It has not yet opened a session in each shard.
        let holder = &scenario.cluster.add_mount("holder").await;
        let _file = lock_and_block_replies(scenario, holder, successor.inode).await;
        holder.machine.pause_with_stopped_clocks(take_over(scenario, &successor, inode)).await;
        assert_fenced(holder.unlink(&location).await);
        assert_eq!(b.lookup(&location).await, Ok(Some(inode)));
    });
}

/// With the longer pause, the holder's session in the file's shard has expired too.
#[test]
fn holder_whose_clock_has_stopped_reads_no_write_of_the_next_holder() {
    for delay in [Duration::ZERO, AFTER_SESSION_TIMEOUT] {
        run_default_scenario(async |scenario @ Scenario { b, .. }| {
            let (_, successor) = open_on_both(scenario).await;
            let location = create_file_on_other_node(scenario).await;
            let inode = b.lookup(&location).await.unwrap().unwrap();
            let holder = &scenario.a;
            let file = holder.open_for_writing(inode).await.unwrap();
            // The mount's sessions are open, and its terms have ended.
            scenario.sleep(3 * LEASE_TERM).await;
            let _file = lock_and_block_replies(scenario, holder, successor.inode).await;
            let pause = async {
                take_over(scenario, &successor, inode).await;
                scenario.sleep(delay).await;
            };
            holder.machine.pause_with_stopped_clocks(pause).await;
            let result = holder.client.read(file.handle, 0, 6).await;
            assert_ne!(result, Ok("second".into()), "the former holder has read a later write");
        });
    }
}

#[test]
fn former_holder_sees_no_name_and_no_size_of_the_next_holder() {
    #[derive(Debug)]
    enum Query {
        Lookup,
        Listing,
        Attributes,
    }
    for query in [Query::Lookup, Query::Listing, Query::Attributes] {
        for delay in [Duration::ZERO, AFTER_SESSION_TIMEOUT] {
            run_default_scenario(async |scenario @ Scenario { a: holder, b, .. }| {
                let (_, successor) = open_on_both(scenario).await;
                let location = create_file_on_other_node(scenario).await;
                let inode = b.lookup(&location).await.unwrap().unwrap();
                let new_location = create_location(location.0, "new");
                holder.get_attributes(inode).await.unwrap();
                // The mount's sessions are open, and its terms have ended.
                scenario.sleep(3 * LEASE_TERM).await;
                let _file = lock_and_block_replies(scenario, holder, successor.inode).await;
                let pause = async {
                    take_over(scenario, &successor, inode).await;
                    b.write_file(&new_location, b"").await.unwrap();
                    scenario.sleep(delay).await;
                };
                holder.machine.pause_with_stopped_clocks(pause).await;
                let is_visible = match query {
                    Query::Lookup => holder.lookup(&new_location).await.map(|id| id.is_some()),
                    Query::Listing => {
                        holder.list_directory(location.0).await.map(|entries| entries.len() > 1)
                    }
                    Query::Attributes => holder.get_attributes(inode).await.map(|i| i.size == 6),
                };
                assert_ne!(is_visible, Ok(true), "the former holder's {query:?} shows a change");
            });
        }
    }
}

/// Without the sleep hook, nothing tells the mount that its leases have ended.
#[test]
#[should_panic(expected = "the lookup has found a removed name")]
fn known_issue_lookup_is_current_after_a_pause_with_stopped_clocks() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let location = create_files(b, ROOT, "file", 1).await.remove(0);
        while a.client.lookup_cached(ROOT, &location.1).is_none() {
            a.lookup(&location).await.unwrap().unwrap();
            scenario.sleep(PROPAGATION_DELAY).await;
        }
        block_replies(scenario, a);
        a.machine.pause_with_stopped_clocks(b.unlink(&location)).await.unwrap();
        let result = a.lookup(&location).await;
        assert!(!matches!(result, Ok(Some(_))), "the lookup has found a removed name");
    });
}

#[test]
fn holder_looks_names_up_while_the_leader_of_its_lock_is_unreachable() {
    run_default_scenario(async |scenario @ Scenario { a: holder, b, .. }| {
        let locked = open_on_both(scenario).await.1.inode;
        let directory = create_file_on_other_node(scenario).await.0;
        scenario.sleep(3 * LEASE_TERM).await;
        let _file = lock_and_block_replies(scenario, holder, locked).await;
        scenario.sleep(2 * LEASE_TERM).await;
        let location = create_location(directory, "new");
        let inode = b.write_file(&location, b"").await.unwrap();
        assert_eq!(holder.lookup(&location).await, Ok(Some(inode)));
    });
}

/// Neither the lock's leader nor a new session takes part in these reads.
#[test]
fn holder_reads_new_versions_without_verifying_its_lock() {
    for is_restricted in [false, true] {
        run_default_scenario(async |scenario @ Scenario { cluster, b, .. }| {
            let root = b.make_directory(ROOT, "root").await.unwrap();
            let locked = b.write_file(&create_location(root, "lock"), b"").await.unwrap();
            let location = create_file_on_other_node(scenario).await;
            let inode = b.lookup(&location).await.unwrap().unwrap();
            b.rename(&location, &create_location(root, "file"), RenameMode::Replace).await.unwrap();
            let scope =
                Scope { root: if is_restricted { root } else { ROOT }, ..Scope::UNRESTRICTED };
            let machine = cluster.add_machine("holder");
            let holder = &cluster.start_restricted_mount(&machine, scope).await.unwrap();
            holder.client.keep_sessions_open();
            for name in ["lock", "file"] {
                holder.lookup(&create_location(root, name)).await.unwrap().unwrap();
            }
            let file = b.open_for_writing(inode).await.unwrap();
            scenario.sleep(3 * LEASE_TERM).await;
            let _file = lock_and_block_replies(scenario, holder, locked).await;
            for content in ["first", "second"] {
                b.client.write(file.handle, 0, content.as_bytes()).await.unwrap();
                b.client.fsync(file.handle).await.unwrap();
                assert_eq!(holder.read_file(inode).await.unwrap(), content);
            }
        });
    }
}

#[test]
fn mount_that_had_saved_and_unlocked_continues_after_a_takeover() {
    for delay in [Duration::ZERO, 2 * LEASE_TERM] {
        run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
            let (journal, (holder, successor)) =
                (open_journal(scenario).await, open_on_both(scenario).await);
            let parent = b.make_directory(ROOT, "jobs").await.unwrap();
            b.own_children(parent).await.unwrap();
            let tree = a.make_directory(parent, "tree").await.unwrap();
            let location = create_files(a, tree, "file", 1).await.remove(0);
            set_lock(a, &holder, Flock, Exclusive).await.unwrap();
            set_lock(a, &holder, Flock, Unlocked).await.unwrap();
            a.client.sync_directory(tree).await.unwrap();
            // The mount tries to return its grant, so that no later change depends on it.
            let network = cluster.get_world().get_network();
            network.isolate_machine(&a.machine);
            scenario.sleep(Duration::from_millis(1500)).await;
            unlink_locally(a, &location);
            a.machine.pause();
            network.reset_connections(&a.machine);
            take_over(scenario, &successor, journal.inode).await;
            scenario.sleep(delay).await;
            network.heal_partitions();
            a.machine.resume();
            a.client.sync_directory(tree).await.unwrap();
            a.client.write(journal.handle, 0, b"second, third").await.unwrap();
            a.client.fsync(journal.handle).await.unwrap();
            assert_eq!(b.lookup(&location).await, Ok(None));
        });
    }
}
