//! File locks across clients.

use std::pin::pin;
use std::time::Duration;

use futures::channel::oneshot;
use futures::poll;
use stripefold_protocol::metadata::{
    FileLock, LONG_POLL_DURATION, LockClass, LockMode, RenameMode,
};
use stripefold_protocol::{Errno, NodeKind, Result};
use stripefold_sim::{OpenHandle, SimulatedNode, generate_content};

use crate::replays::{AFTER_SESSION_TIMEOUT, assert_fenced, create_directory_outside_shard};
use crate::*;

pub fn create_lock(file: &OpenHandle, class: LockClass, mode: LockMode) -> FileLock {
    FileLock { class, mode, owner: file.handle.0, pid: 1, start: 0, end: u64::MAX }
}

pub async fn set_lock(
    mount: &SimulatedMount,
    file: &OpenHandle,
    class: LockClass,
    mode: LockMode,
) -> Result<()> {
    mount.client.wait_for_lock(file.handle, create_lock(file, class, mode)).await
}

pub async fn open_on_both(scenario: &Scenario) -> (OpenHandle, OpenHandle) {
    let Scenario { a, b, .. } = scenario;
    let inode = a.write_file(&create_location(ROOT, "file"), &[0]).await.unwrap();
    (a.open_for_writing(inode).await.unwrap(), b.open_for_writing(inode).await.unwrap())
}

#[test]
fn locked_increments_are_exact() {
    for class in [LockClass::Flock, LockClass::Range] {
        run_default_scenario(async |scenario| {
            let Scenario { a, b, .. } = scenario;
            let inode = open_on_both(scenario).await.0.inode;
            let workers = [a, a, b, b].map(async |mount| {
                let file = mount.open_for_writing(inode).await.unwrap();
                for _ in 0..25 {
                    set_lock(mount, &file, class, LockMode::Exclusive).await.unwrap();
                    let count = mount.client.read(file.handle, 0, 1).await.unwrap()[0];
                    mount.client.write(file.handle, 0, &[count + 1]).await.unwrap();
                    set_lock(mount, &file, class, LockMode::Unlocked).await.unwrap();
                }
            });
            join_all(workers).await;
            assert_eq!(b.read_file(inode).await.unwrap(), [100].as_slice());
        });
    }
}

#[test]
fn wait_has_no_timeout_and_ends_when_the_holder_closes() {
    for class in [LockClass::Flock, LockClass::Range] {
        run_default_scenario(async |scenario| {
            let Scenario { a, b, .. } = scenario;
            let (holder, waiter) = open_on_both(scenario).await;
            set_lock(a, &holder, class, LockMode::Shared).await.unwrap();
            let lock = create_lock(&waiter, class, LockMode::Exclusive);
            assert_eq!(b.client.set_lock(waiter.handle, lock).await, Err(Errno::WouldBlock.into()));
            let hold_time = Duration::from_secs(100);
            let close = async {
                scenario.sleep(hold_time).await;
                holder.close().await.unwrap();
            };
            let wait = scenario.measure_duration(set_lock(b, &waiter, class, LockMode::Exclusive));
            let ((result, delay), ()) = futures::join!(wait, close);
            assert!(
                result.is_ok() && delay >= hold_time && delay < hold_time + PROPAGATION_DELAY,
                "{delay:?}"
            );
        });
    }
}

#[test]
fn cancelled_request_restores_the_previous_locks() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (file, observer) = open_on_both(scenario).await;
        let exclusive = create_lock(&file, LockClass::Range, LockMode::Exclusive);
        let shared = FileLock { mode: LockMode::Shared, start: 10, end: 19, ..exclusive };
        a.client.set_lock(file.handle, shared).await.unwrap();
        assert!(poll!(pin!(a.client.set_lock(file.handle, exclusive))).is_pending());
        scenario.sleep(PROPAGATION_DELAY).await;

        let find_conflict = async |start, end| {
            let conflict = b
                .client
                .find_lock_conflict(observer.handle, FileLock { start, end, ..exclusive })
                .await;
            conflict.unwrap().map(|lock| (lock.mode, lock.start, lock.end))
        };
        assert_eq!(find_conflict(0, 9).await, None);
        assert_eq!(find_conflict(20, u64::MAX).await, None);
        assert_eq!(find_conflict(0, u64::MAX).await, Some((LockMode::Shared, 10, 19)));
    });
}

#[test]
fn unlock_during_a_partition_frees_the_lock_afterwards() {
    let configure = |settings: &mut Settings| settings.request_timeout = Duration::from_secs(2);
    run_scenario(1, configure, async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let (holder, waiter) = open_on_both(scenario).await;
        set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        let network = cluster.get_world().get_network();
        network.isolate_machine(&a.machine);
        network.reset_connections(&a.machine);
        set_lock(a, &holder, LockClass::Flock, LockMode::Unlocked).await.unwrap();
        scenario.sleep(3 * LEASE_TERM).await;
        network.heal_partitions();
        let (result, delay) = scenario
            .measure_duration(set_lock(b, &waiter, LockClass::Flock, LockMode::Exclusive))
            .await;
        assert!(result.is_ok() && delay < LEASE_TERM, "{delay:?}");
    });
}

#[test]
fn holder_that_lost_its_session_cannot_commit() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let ((stale, successor), class) = (open_on_both(scenario).await, LockClass::Range);
        let inode = stale.inode;
        set_lock(a, &stale, class, LockMode::Exclusive).await.unwrap();
        a.machine.pause();
        set_lock(b, &successor, class, LockMode::Exclusive).await.unwrap();
        b.client.write(successor.handle, 0, b"b").await.unwrap();
        successor.close().await.unwrap();
        a.machine.resume();

        a.client.write(stale.handle, 0, b"a").await.unwrap();
        assert_eq!(stale.close().await.unwrap_err().to_errno(), Errno::Io);
        assert_eq!(b.read_file(inode).await.unwrap(), "b");

        let a = &restarts::restart_without_fence(scenario, a).await;
        assert_eq!(a.read_file(inode).await.unwrap(), "b");
        let file = a.open_for_writing(inode).await.unwrap();
        set_lock(a, &file, class, LockMode::Exclusive).await.unwrap();
        a.client.write(file.handle, 0, b"c").await.unwrap();
        file.close().await.unwrap();
        assert_eq!(b.read_file(inode).await.unwrap(), "c");
    });
}

/// Opens an empty file on `a` whose shard differs from that of the locked file.
pub async fn open_journal(scenario: &Scenario) -> OpenHandle {
    let directory = create_directory_outside_shard(&scenario.b, ROOT.get_shard()).await;
    let inode = scenario.b.write_file(&create_location(directory, "journal"), b"").await.unwrap();
    scenario.a.open_for_writing(inode).await.unwrap()
}

#[test]
fn next_holder_sees_the_unsaved_writes_to_other_files() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (journal, (holder, successor)) =
            (open_journal(scenario).await, open_on_both(scenario).await);
        set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        a.client.write(journal.handle, 0, b"frame").await.unwrap();
        set_lock(a, &holder, LockClass::Flock, LockMode::Unlocked).await.unwrap();
        set_lock(b, &successor, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        assert_eq!(b.read_file(journal.inode).await.unwrap(), "frame");
    });
}

#[test]
fn former_holder_saves_no_other_file() {
    for mode in [LockMode::Exclusive, LockMode::Shared, LockMode::Unlocked] {
        run_default_scenario(async |scenario| {
            let Scenario { a, b, .. } = scenario;
            let (journal, (holder, successor)) =
                (open_journal(scenario).await, open_on_both(scenario).await);
            set_lock(a, &holder, LockClass::Range, LockMode::Exclusive).await.unwrap();
            a.client.write(journal.handle, 0, b"stale").await.unwrap();
            set_lock(a, &holder, LockClass::Range, mode).await.unwrap();
            a.machine.pause();
            set_lock(b, &successor, LockClass::Range, LockMode::Exclusive).await.unwrap();
            successor.close().await.unwrap();
            a.machine.resume();

            assert_fenced(a.client.fsync(journal.handle).await);
            scenario.sleep(LEASE_TERM).await;
            assert_eq!(b.read_file(journal.inode).await.unwrap(), "", "{mode:?}");
            assert_fenced(a.make_directory(ROOT, "done").await);
        });
    }
}

#[test]
fn read_after_a_pause_shows_no_write_of_the_next_holder() {
    for (mode, expected) in [(LockMode::Shared, b"...."), (LockMode::Exclusive, b"aa..")] {
        run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
            let lock_files = open_on_both(scenario).await;
            let mut files = Vec::new();
            for name in ["changed", "unchanged"] {
                let inode = a.write_file(&create_location(ROOT, name), b"....").await.unwrap();
                files.push(a.open_for_writing(inode).await.unwrap());
            }
            set_lock(a, &lock_files.0, LockClass::Flock, mode).await.unwrap();
            if mode == LockMode::Exclusive {
                a.client.write(files[0].handle, 0, b"aa").await.unwrap();
            }
            a.machine.pause();
            set_lock(b, &lock_files.1, LockClass::Flock, LockMode::Exclusive).await.unwrap();
            let file = b.open_for_writing(files[0].inode).await.unwrap();
            b.client.write(file.handle, 0, b"bbbb").await.unwrap();
            file.close().await.unwrap();
            a.machine.resume();
            match a.client.read(files[0].handle, 0, 4).await {
                Ok(bytes) => assert_eq!(bytes, expected.as_slice()),
                result => assert_fenced(result),
            }
            assert_fenced(a.make_directory(ROOT, "done").await);
            // A running program still loads its pages.
            assert_eq!(a.client.read(files[1].handle, 0, 4).await.unwrap(), b"....".as_slice());
        });
    }
}

#[test]
fn fence_outlasts_a_restart_while_the_lost_lock_is_held() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (holder, successor) = open_on_both(scenario).await;
        set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        a.machine.pause();
        set_lock(b, &successor, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        a.machine.resume();
        assert_fenced(a.make_directory(ROOT, "done").await);
        let next = restarts::restart_without_fence(scenario, a).await;
        assert_fenced(next.make_directory(ROOT, "done").await);
        set_lock(&next, &holder, LockClass::Flock, LockMode::Unlocked).await.unwrap();
        restarts::restart_without_fence(scenario, &next)
            .await
            .make_directory(ROOT, "done")
            .await
            .unwrap();
    });
}

#[test]
fn holder_keeps_a_lock_that_nobody_took_after_its_session() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (holder, other) = open_on_both(scenario).await;
        let [first_byte, second_byte] =
            [0, 1].map(|byte| FileLock::for_range(LockMode::Exclusive, byte, byte));
        a.client.set_lock(holder.handle, first_byte).await.unwrap();
        for content in ["1", "2"] {
            a.client.write(holder.handle, 0, content.as_bytes()).await.unwrap();
            a.machine.pause();
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
            b.client.set_lock(other.handle, second_byte).await.unwrap();
            a.machine.resume();
            a.client.fsync(holder.handle).await.unwrap();
            assert_eq!(b.read_file(holder.inode).await.unwrap(), content);
            assert_eq!(
                b.client.set_lock(other.handle, first_byte).await,
                Err(Errno::WouldBlock.into())
            );
        }
        holder.close().await.unwrap();
        b.client.set_lock(other.handle, first_byte).await.unwrap();
    });
}

/// Returns true if a paused holder of bytes 0 and 1 is fenced after another mount has locked `taken_byte`.
fn is_holder_of_widened_grant_fenced(taken_byte: u64) -> bool {
    let mut is_fenced = false;
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (holder, other) = open_on_both(scenario).await;
        let create_lock = |byte| FileLock::for_range(LockMode::Exclusive, byte, byte);
        for byte in [0, 1] {
            a.client.set_lock(holder.handle, create_lock(byte)).await.unwrap();
        }
        a.client.write(holder.handle, 0, b"a").await.unwrap();
        let unlock = create_lock(1).with_mode(LockMode::Unlocked);
        a.client.set_lock(holder.handle, unlock).await.unwrap();
        a.machine.pause();
        b.client.wait_for_lock(other.handle, create_lock(taken_byte)).await.unwrap();
        a.machine.resume();
        is_fenced = a.client.fsync(holder.handle).await.is_err();
        assert_eq!(b.read_file(holder.inode).await.unwrap() == "a", !is_fenced);
        b.client.set_lock(other.handle, create_lock(2000)).await.unwrap();
    });
    is_fenced
}

#[test]
fn lock_of_a_held_or_unsaved_range_fences_the_holder_of_a_widened_grant() {
    assert_eq!([0, 1].map(is_holder_of_widened_grant_fenced), [true; 2]);
}

#[test]
#[should_panic(expected = "a lock of an unused range has fenced the holder")]
fn known_issue_lock_of_an_unused_range_fences_no_holder_of_a_widened_grant() {
    assert!(
        !is_holder_of_widened_grant_fenced(1000),
        "a lock of an unused range has fenced the holder"
    );
}

#[test]
fn free_lock_is_granted_while_its_last_holder_saves_other_files() {
    let configure = |settings: &mut Settings| settings.request_timeout = Duration::from_secs(5);
    run_scenario(1, configure, async |scenario @ Scenario { cluster, a, b }| {
        let (output, (holder, successor)) =
            (open_journal(scenario).await, open_on_both(scenario).await);
        let lock = create_lock(&holder, LockClass::Flock, LockMode::Exclusive);
        cluster.get_world().get_network().set_link_rate(&a.machine, 2 << 20);
        for index in 0..48 {
            a.client.write(output.handle, index << 20, &[1; 1 << 20]).await.unwrap();
        }
        for _ in 0..2 {
            let (result, duration) =
                scenario.measure_duration(a.client.set_lock(holder.handle, lock)).await;
            assert!(result.is_ok() && duration < LEASE_TERM, "{result:?} after {duration:?}");
            a.client.set_lock(holder.handle, lock.with_mode(LockMode::Unlocked)).await.unwrap();
            scenario.sleep(Duration::from_secs(2)).await;
        }
        b.client.set_lock(successor.handle, lock).await.unwrap();
        assert_eq!(b.get_attributes(output.inode).await.unwrap().size, 48 << 20);
    });
}

#[test]
#[should_panic(expected = "the non-blocking request has waited")]
fn known_issue_non_blocking_request_returns_while_the_last_holder_saves_other_files() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let output = open_journal(scenario).await;
        let (holder, successor) = open_on_both(scenario).await;
        set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        cluster.get_world().get_network().set_link_rate(&a.machine, 1 << 20);
        a.client.write(output.handle, 0, &generate_content(1, 16 << 20)).await.unwrap();
        set_lock(a, &holder, LockClass::Flock, LockMode::Unlocked).await.unwrap();
        let lock = create_lock(&successor, LockClass::Flock, LockMode::Exclusive);
        let (result, duration) =
            scenario.measure_duration(b.client.set_lock(successor.handle, lock)).await;
        result.unwrap();
        assert!(duration < LEASE_TERM, "the non-blocking request has waited for {duration:?}");
    });
}

#[test]
fn reply_that_arrives_during_a_pause_of_a_holder_is_used() {
    let mut applied_count = 0;
    for delay in (1..16).map(|index| index * Duration::from_micros(200)) {
        run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
            let (holder, _) = open_on_both(scenario).await;
            set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
            let (mount, location) = (a.clone(), create_location(ROOT, "new"));
            let ((sender, mut receiver), link) = (oneshot::channel(), location.clone());
            a.client.get_runtime().spawn(async move {
                drop(sender.send(mount.make_node(&link, FileKind::Symlink).await.map(drop)));
            });
            scenario.sleep(delay).await;
            a.machine.pause();
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
            if receiver.try_recv().unwrap().is_some_and(|result| result.is_ok()) {
                return;
            }
            applied_count += usize::from(b.lookup(&location).await.unwrap().is_some());
            a.machine.resume();
            assert_eq!(receiver.await.unwrap(), Ok(()), "[availability] paused after {delay:?}");
        });
    }
    assert!(applied_count > 0, "no pause directly follows the request");
}

#[test]
fn lock_that_passes_after_its_unlock_fences_no_mount_with_saved_changes() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (holder, successor) = open_on_both(scenario).await;
        set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        holder.close().await.unwrap();
        a.machine.pause();
        set_lock(b, &successor, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        a.machine.resume();
        a.make_directory(ROOT, "done").await.unwrap();
    });
}

#[test]
fn release_keeps_the_locks_taken_through_another_handle() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (first, observer) = open_on_both(scenario).await;
        let second = a.open_for_writing(first.inode).await.unwrap();
        let lock = create_lock(&first, LockClass::Range, LockMode::Exclusive);
        a.client.set_lock(first.handle, FileLock { end: 9, ..lock }).await.unwrap();
        a.client.set_lock(second.handle, FileLock { start: 20, ..lock }).await.unwrap();
        a.client.release(first.handle).await.unwrap();
        let conflict = b.client.find_lock_conflict(observer.handle, lock).await.unwrap();
        assert_eq!(conflict.map(|lock| lock.start), Some(20));
    });
}

#[test]
fn lock_whose_reply_outlasts_its_session_is_taken_again() {
    let configure = |settings: &mut Settings| settings.session_timeout = Duration::from_secs(6);
    run_scenario(1, configure, async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (paused, other) = open_on_both(scenario).await;
        let mut locking = pin!(set_lock(a, &paused, LockClass::Flock, LockMode::Exclusive));
        assert!(poll!(&mut locking).is_pending());
        scenario.sleep(Duration::from_micros(100)).await;
        a.machine.pause();
        scenario.sleep(Duration::from_secs(1)).await;
        let lock = create_lock(&other, LockClass::Flock, LockMode::Exclusive);
        assert_eq!(b.client.set_lock(other.handle, lock).await, Err(Errno::WouldBlock.into()));

        b.client.wait_for_lock(other.handle, lock).await.unwrap();
        b.client.write(other.handle, 0, &[7]).await.unwrap();
        other.close().await.unwrap();
        a.machine.resume();
        locking.await.unwrap();
        assert_eq!(a.client.read(paused.handle, 0, 1).await.unwrap(), [7].as_slice());
    });
}

#[test]
#[should_panic(expected = "the deadlock is not detected")]
fn known_issue_one_request_of_a_deadlock_fails() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (first, second) = open_on_both(scenario).await;
        let locks = [0, 1].map(|byte| FileLock::for_range(LockMode::Exclusive, byte, byte));
        a.client.set_lock(first.handle, locks[0]).await.unwrap();
        b.client.set_lock(second.handle, locks[1]).await.unwrap();
        tokio::select! {
            biased;
            result = a.client.wait_for_lock(first.handle, locks[1]) => assert!(result.is_err()),
            result = b.client.wait_for_lock(second.handle, locks[0]) => assert!(result.is_err()),
            () = scenario.sleep(AFTER_SESSION_TIMEOUT) => panic!("the deadlock is not detected"),
        }
    });
}

/// A directory, and the nodes whose loss stops its shard.
struct FailureDomain {
    directory: InodeId,
    nodes: Vec<SimulatedNode>,
}

/// When the next holder has to get the lock.
#[derive(Clone, Copy)]
enum TakeoverEnd {
    DuringOutage,
    AfterOutage,
}

impl FailureDomain {
    fn kill_nodes(&self) {
        self.nodes.iter().for_each(|node| node.machine.kill());
    }

    fn start_nodes(&self) {
        self.nodes.iter().for_each(SimulatedNode::start);
    }

    /// Starts the nodes once `takeover` has ended or has outlasted the holder's session, and asserts which.
    async fn start_nodes_after(
        &self,
        scenario: &Scenario,
        expected_end: TakeoverEnd,
        takeover: impl Future<Output = ()>,
    ) {
        let (runtime, mut takeover) = (scenario.b.client.get_runtime(), pin!(takeover));
        let timeout = scenario.cluster.get_settings().session_timeout + 2 * LEASE_TERM;
        let result = runtime.run_with_timeout(timeout, &mut takeover).await;
        if let TakeoverEnd::DuringOutage = expected_end {
            result.expect("the takeover has waited for the stopped shard");
            return self.start_nodes();
        }
        assert!(result.is_err(), "the takeover has not waited for the stopped shard");
        self.start_nodes();
        let result = runtime.run_with_timeout(2 * LEASE_TERM, takeover).await;
        assert!(result.is_ok(), "the takeover has not ended within 2 * LEASE_TERM of the start");
    }
}

/// Runs `test` with two shards that can fail independently of each other and of the root's shard.
fn run_with_failure_domains(
    session_timeout: Duration,
    test: impl AsyncFnOnce(&Scenario, [FailureDomain; 2]),
) {
    let mut options = ClusterOptions { metadata_node_count: 9, ..ClusterOptions::default() };
    options.settings.metadata_replica_count = Some(3);
    options.settings.session_timeout = session_timeout;
    options.settings.node_out_timeout = Duration::from_secs(3600);
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, options).await;
        let (a, b) = (cluster.add_mount("a").await, cluster.add_mount("b").await);
        let map = cluster.get_admin().get_map();
        let mut used_ids = map.get_replicas(ROOT.get_shard().into()).to_vec();
        let mut domains = Vec::new();
        for index in 0..200 {
            let directory = b.make_directory(ROOT, index.to_string()).await.unwrap();
            let mut ids = map.get_replicas(directory.get_shard().into()).to_vec();
            if domains.len() < 2 && ids.iter().filter(|id| !used_ids.contains(id)).count() >= 2 {
                let replicas = ids.clone();
                ids.retain(|id| !used_ids.contains(id));
                let mut nodes = cluster.get_nodes(NodeKind::Metadata);
                nodes.retain(|node| ids[..2].contains(&cluster.find_node_id(node).unwrap()));
                used_ids.extend(replicas);
                domains.push(FailureDomain { directory, nodes });
            }
        }
        let domains = domains.try_into().ok().expect("two shards have nodes of their own");
        test(&Scenario { cluster, a, b }, domains).await;
    });
}

async fn start_blocked_call(mount: &SimulatedMount, call: impl Future) {
    let result = mount.client.get_runtime().run_with_timeout(PROPAGATION_DELAY, call).await;
    assert!(result.is_err(), "the call has not blocked");
}

#[test]
fn rename_of_a_dead_holder_replaces_no_file_of_the_next_holder() {
    check_rename_of_a_dead_holder(TakeoverEnd::AfterOutage);
}

#[test]
#[should_panic(expected = "the takeover has waited for the stopped shard")]
fn known_issue_lock_passes_during_an_outage_after_the_death_of_its_holder() {
    check_rename_of_a_dead_holder(TakeoverEnd::DuringOutage);
}

fn check_rename_of_a_dead_holder(expected_end: TakeoverEnd) {
    for mode in [RenameMode::Replace, RenameMode::Exchange] {
        run_with_failure_domains(Duration::from_secs(30), async |scenario, domains| {
            let Scenario { a, b, .. } = scenario;
            let [source, target] = domains.each_ref().map(|d| create_location(d.directory, "file"));
            let (holder, successor) = open_on_both(scenario).await;
            set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
            a.write_file(&source, b"first holder").await.unwrap();
            let target_inode = a.write_file(&target, b"initial").await.unwrap();
            domains[1].kill_nodes();
            start_blocked_call(a, a.rename(&source, &target, mode)).await;
            a.machine.kill();
            domains[0].kill_nodes();
            domains[1].start_nodes();
            let takeover = async {
                set_lock(b, &successor, LockClass::Flock, LockMode::Exclusive).await.unwrap();
                let file = b.open_for_writing(target_inode).await.unwrap();
                b.client.write(file.handle, 0, b"second holder").await.unwrap();
                file.close().await.unwrap();
            };
            domains[0].start_nodes_after(scenario, expected_end, takeover).await;
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
            for (location, content) in [(&target, "second holder"), (&source, "first holder")] {
                let inode = b.lookup(location).await.unwrap().expect("the name exists");
                assert_eq!(b.read_file(inode).await.unwrap(), content, "{mode:?}");
            }
        });
    }
}

#[test]
fn lock_of_a_dead_holder_passes_only_when_all_shards_answer() {
    run_with_failure_domains(Duration::from_secs(30), async |scenario, [_, failing]| {
        let Scenario { a, b, .. } = scenario;
        let ((holder, successor), runtime) = (open_on_both(scenario).await, b.client.get_runtime());
        set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        a.machine.kill();
        failing.kill_nodes();
        let mut takeover = pin!(set_lock(b, &successor, LockClass::Flock, LockMode::Exclusive));
        runtime.run_with_timeout(2 * AFTER_SESSION_TIMEOUT, &mut takeover).await.unwrap_err();
        failing.start_nodes();
        assert_eq!(runtime.run_with_timeout(2 * LEASE_TERM, takeover).await, Ok(Ok(())));
    });
}

#[derive(PartialEq)]
enum SessionEvent {
    Opening,
    Expiry,
}

/// Stops the shard of a file that `a` has locked with `mode`, and then looks a name up in another
/// shard, whose session has had `event` during the outage.
fn check_lookup_during_an_outage(mode: LockMode, event: Option<SessionEvent>) {
    run_with_failure_domains(Duration::from_secs(30), async |scenario, [live, failing]| {
        let Scenario { a, b, .. } = scenario;
        let [name, lock_name] = [&live, &failing].map(|d| create_location(d.directory, "file"));
        let inode = b.write_file(&name, b"").await.unwrap();
        let file = a.open_for_writing(b.write_file(&lock_name, b"").await.unwrap()).await.unwrap();
        if event != Some(SessionEvent::Opening) {
            a.client.keep_sessions_open();
        }
        scenario.sleep(3 * LEASE_TERM).await;
        set_lock(a, &file, LockClass::Flock, mode).await.unwrap();
        failing.kill_nodes();
        if event == Some(SessionEvent::Expiry) {
            a.machine.pause();
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
            a.machine.resume();
        }
        scenario.sleep(2 * LEASE_TERM).await;
        assert_eq!(b.lookup(&name).await, Ok(Some(inode)));
        let entry = a.lookup(&name).await.expect("the lookup in an available shard has failed");
        assert_eq!(entry, Some(inode));
    });
}

#[test]
fn lookup_succeeds_during_an_outage_without_a_lock_or_with_unchanged_sessions() {
    check_lookup_during_an_outage(LockMode::Unlocked, Some(SessionEvent::Opening));
    check_lookup_during_an_outage(LockMode::Unlocked, Some(SessionEvent::Expiry));
    check_lookup_during_an_outage(LockMode::Exclusive, None);
}

#[test]
#[should_panic(expected = "the lookup in an available shard has failed")]
fn known_issue_lookup_of_a_holder_succeeds_during_an_outage_after_a_session_opening() {
    check_lookup_during_an_outage(LockMode::Exclusive, Some(SessionEvent::Opening));
}

#[test]
#[should_panic(expected = "the lookup in an available shard has failed")]
fn known_issue_lookup_of_a_holder_succeeds_during_an_outage_after_a_session_expiry() {
    check_lookup_during_an_outage(LockMode::Exclusive, Some(SessionEvent::Expiry));
}

#[test]
fn failed_rename_or_copy_takes_no_effect_after_its_lock_has_passed() {
    check_failed_rename_or_copy(TakeoverEnd::AfterOutage, &[false, true]);
}

#[test]
#[should_panic(expected = "the takeover has waited for the stopped shard")]
fn known_issue_lock_passes_during_an_outage_after_a_failed_rename() {
    check_failed_rename_or_copy(TakeoverEnd::DuringOutage, &[false]);
}

#[test]
#[should_panic(expected = "the takeover has waited for the stopped shard")]
fn known_issue_lock_passes_during_an_outage_after_a_failed_copy() {
    check_failed_rename_or_copy(TakeoverEnd::DuringOutage, &[true]);
}

fn check_failed_rename_or_copy(expected_end: TakeoverEnd, is_copy_values: &[bool]) {
    for &is_copy in is_copy_values {
        run_with_failure_domains(Duration::from_secs(120), async |scenario, [live, failing]| {
            let Scenario { a, b, .. } = scenario;
            let [near, far] = [&live, &failing].map(|d| create_location(d.directory, "file"));
            let (holder, successor) = open_on_both(scenario).await;
            set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
            let near_inode = a.write_file(&near, b"").await.unwrap();
            let far_inode = a.write_file(&far, &generate_content(1, 4 << 20)).await.unwrap();
            let near_file = a.open_for_writing(near_inode).await.unwrap();
            let far_file = a.open_for_writing(far_inode).await.unwrap();
            a.read_to_end(&far_file).await.unwrap();
            failing.kill_nodes();
            if is_copy {
                let copy =
                    a.client.copy_range((far_file.handle, 0), (near_file.handle, 0), 4 << 20);
                copy.await.unwrap_err();
            } else {
                a.rename(&near, &far, RenameMode::Replace).await.unwrap_err();
            }
            set_lock(a, &holder, LockClass::Flock, LockMode::Unlocked).await.unwrap();
            let takeover = set_lock(b, &successor, LockClass::Flock, LockMode::Exclusive);
            failing.start_nodes_after(scenario, expected_end, takeover.map(Result::unwrap)).await;
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
            assert_eq!(b.lookup(&near).await, Ok(Some(near_inode)), "is_copy: {is_copy}");
            assert_eq!(b.read_file(near_inode).await.unwrap().len(), 0, "is_copy: {is_copy}");
        });
    }
}

/// Returns a source and a target, whose shard works without the replicas of the source's.
async fn create_independent_locations(Scenario { cluster, b, .. }: &Scenario) -> [Location; 2] {
    let (map, mut directories) = (cluster.get_admin().get_map(), Vec::<InodeId>::new());
    let get_replicas = |id: InodeId| map.get_replicas(id.get_shard().into());
    for index in 0..200 {
        let target = b.make_directory(ROOT, format!("independent-{index}")).await.unwrap();
        let leader = cluster.find_node_id(&cluster.find_leader(target.get_shard()).unwrap());
        let is_independent = |source: &&InodeId| {
            let shared_ids = get_replicas(**source).iter();
            let shared_ids =
                Vec::from_iter(shared_ids.filter(|id| get_replicas(target).contains(id)));
            shared_ids.len() < 2 && shared_ids.first().is_none_or(|id| Some(**id) != leader)
        };
        if let Some(source) = directories.iter().find(is_independent) {
            return [*source, target].map(|directory| create_location(directory, "file"));
        }
        directories.push(target);
    }
    panic!("no two shards have independent replicas");
}

/// The step stays in the send buffer of a paused leader, and a partition stops its successor's cancellation.
#[test]
fn failed_rename_that_the_network_delays_replaces_no_file_of_the_next_holder() {
    for is_same_mount in [false, true] {
        run_with_failure_domains(Duration::from_secs(30), async |scenario, _| {
            let Scenario { cluster, a, b } = scenario;
            let [source, target] = create_independent_locations(scenario).await;
            let (holder, remote_file) = open_on_both(scenario).await;
            let (next_mount, successor) =
                if is_same_mount { (a, &holder) } else { (b, &remote_file) };
            set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
            // This rename connects the two leaders.
            b.write_file(&source, b"initial").await.unwrap();
            b.rename(&source, &target, RenameMode::Replace).await.unwrap();
            a.write_file(&source, b"first holder").await.unwrap();
            let (network, map) = (cluster.get_world().get_network(), cluster.get_admin().get_map());
            let coordinator = cluster.find_leader(source.0.get_shard()).unwrap();
            let list_replicas = |(directory, _): &Location| {
                let ids = map.get_replicas(directory.get_shard().into());
                let mut nodes = cluster.get_nodes(NodeKind::Metadata);
                nodes.retain(|node| ids.contains(&cluster.find_node_id(node).unwrap()));
                nodes
            };
            let source_ids = map.get_replicas(source.0.get_shard().into());
            // A follower would relay the step.
            for receiver in list_replicas(&target) {
                if !source_ids.contains(&cluster.find_node_id(&receiver).unwrap()) {
                    for sender in list_replicas(&source) {
                        network.block_link(&sender.machine, &receiver.machine);
                    }
                }
            }
            let pause_coordinator = async {
                scenario.sleep(PROPAGATION_DELAY).await;
                coordinator.machine.pause();
            };
            // A change of the target's leader lets it end earlier.
            let rename = a.rename(&source, &target, RenameMode::Replace);
            drop(futures::join!(rename, pause_coordinator));
            set_lock(a, &holder, LockClass::Flock, LockMode::Unlocked).await.unwrap();
            let write_under_lock = async {
                let lock = set_lock(next_mount, successor, LockClass::Flock, LockMode::Exclusive);
                lock.await.unwrap();
                let inode = next_mount.lookup(&target).await.unwrap().unwrap();
                let file = next_mount.open_for_writing(inode).await.unwrap();
                next_mount.client.write(file.handle, 0, b"second holder").await.unwrap();
                file.close().await.unwrap();
            };
            let heal_partition = async {
                scenario.sleep(AFTER_SESSION_TIMEOUT).await;
                network.heal_partitions();
            };
            futures::join!(write_under_lock, heal_partition);
            coordinator.machine.resume();
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
            let inode = b.lookup(&target).await.unwrap().unwrap();
            let content = b.read_file(inode).await.unwrap();
            assert_eq!(content, "second holder", "the rename has outlasted its lock");
        });
    }
}

#[test]
fn lock_passes_as_soon_as_a_failed_rename_has_ended() {
    for stopped_index in 0..2 {
        run_with_failure_domains(Duration::from_secs(120), async |scenario, domains| {
            let Scenario { a, b, .. } = scenario;
            let [source, target] = domains.each_ref().map(|d| create_location(d.directory, "file"));
            let (holder, successor) = open_on_both(scenario).await;
            set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
            a.write_file(&source, b"").await.unwrap();
            domains[stopped_index].kill_nodes();
            a.rename(&source, &target, RenameMode::Replace).await.unwrap_err();
            set_lock(a, &holder, LockClass::Flock, LockMode::Unlocked).await.unwrap();
            domains[stopped_index].start_nodes();
            let takeover = set_lock(b, &successor, LockClass::Flock, LockMode::Exclusive);
            let result = b.client.get_runtime().run_with_timeout(4 * LEASE_TERM, takeover).await;
            assert_eq!(result, Ok(Ok(())), "the lock waits although the rename has ended");
            let entry = b.lookup(&target).await.unwrap();
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
            assert_eq!(b.lookup(&target).await, Ok(entry), "the rename has taken effect late");
        });
    }
}

#[test]
fn commit_that_waits_for_the_disk_of_its_leader_ends_before_its_lock() {
    run_with_failure_domains(Duration::from_secs(30), async |scenario, [domain, _]| {
        let Scenario { cluster, a, b } = scenario;
        let inode = a.write_file(&create_location(domain.directory, "journal"), b"").await.unwrap();
        // After a checkpoint the commit has to read the file's record from the disk.
        scenario.sleep(Duration::from_secs(120)).await;
        let journal = a.open_for_writing(inode).await.unwrap();
        let (holder, successor) = open_on_both(scenario).await;
        set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        let replica_ids =
            cluster.get_admin().get_map().get_replicas(inode.get_shard().into()).to_vec();
        let mut replicas = cluster.get_nodes(NodeKind::Metadata);
        replicas.retain(|node| replica_ids.contains(&cluster.find_node_id(node).unwrap()));
        let disks = replicas.iter().map(|node| node.machine.get_disk());
        disks.clone().for_each(|disk| disk.set_cache_miss_probability(1.0));
        create_files(a, domain.directory, "cold", 1).await;
        disks.for_each(|disk| disk.stall_reads(Duration::from_secs(32)));
        a.client.write(journal.handle, 0, b"stale").await.unwrap();
        start_blocked_call(a, a.client.fsync(journal.handle)).await;
        a.machine.pause();
        set_lock(b, &successor, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        assert_eq!(b.read_file(inode).await.unwrap(), "");
    });
}

#[test]
fn rename_of_a_killed_caller_that_times_out_takes_no_effect_after_its_lock_has_passed() {
    check_rename_of_a_killed_caller(TakeoverEnd::AfterOutage);
}

#[test]
#[should_panic(expected = "the takeover has waited for the stopped shard")]
fn known_issue_lock_passes_during_an_outage_after_a_failed_rename_of_a_killed_caller() {
    check_rename_of_a_killed_caller(TakeoverEnd::DuringOutage);
}

fn check_rename_of_a_killed_caller(expected_end: TakeoverEnd) {
    run_with_failure_domains(Duration::from_secs(120), async |scenario, [live, failing]| {
        let Scenario { a, b, .. } = scenario;
        let [source, target] = [&live, &failing].map(|d| create_location(d.directory, "file"));
        let (holder, successor) = open_on_both(scenario).await;
        set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        let inode = a.write_file(&source, b"").await.unwrap();
        a.write_file(&target, b"").await.unwrap();
        failing.kill_nodes();
        let change = a.client.begin_abandoned_change();
        let rename = a.rename(&source, &target, RenameMode::Replace).map(|_| drop(change));
        let takeover = async {
            set_lock(a, &holder, LockClass::Flock, LockMode::Unlocked).await.unwrap();
            set_lock(b, &successor, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        };
        let outage = failing.start_nodes_after(scenario, expected_end, takeover);
        futures::join!(rename, outage);
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        assert_eq!(b.lookup(&source).await, Ok(Some(inode)));
    });
}

#[test]
fn killed_caller_delays_only_the_local_locks_that_were_held_at_its_death() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let file = open_on_both(scenario).await.0;
        let set_mode = |mode| set_lock(a, &file, LockClass::Flock, mode);
        set_mode(LockMode::Exclusive).await.unwrap();
        set_mode(LockMode::Unlocked).await.unwrap();
        scenario.sleep(Duration::from_millis(1)).await;
        let _unrelated_change = a.client.begin_abandoned_change();
        scenario.sleep(Duration::from_millis(1)).await;
        let runtime = a.client.get_runtime();
        let result = runtime.run_with_timeout(LEASE_TERM, set_mode(LockMode::Exclusive)).await;
        assert_eq!(result.ok(), Some(Ok(())));
        let change = a.client.begin_abandoned_change();
        set_mode(LockMode::Unlocked).await.unwrap();
        start_blocked_call(a, set_mode(LockMode::Exclusive)).await;
        drop(change);
        set_mode(LockMode::Exclusive).await.unwrap();
    });
}

/// Runs `end_holder` while a rename of the holder `a` waits for another shard. Returns true if it
/// takes effect after `b` has got the lock.
fn is_rename_late(expected_end: TakeoverEnd, end_holder: impl AsyncFnOnce(&Scenario)) -> bool {
    let mut is_late = false;
    run_with_failure_domains(Duration::from_secs(120), async |scenario, [live, failing]| {
        let Scenario { a, b, .. } = scenario;
        let [source, target] = [&live, &failing].map(|d| create_location(d.directory, "file"));
        let (holder, successor) = open_on_both(scenario).await;
        set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        a.write_file(&source, b"").await.unwrap();
        a.write_file(&target, b"").await.unwrap();
        failing.kill_nodes();
        start_blocked_call(a, a.rename(&source, &target, RenameMode::Replace)).await;
        end_holder(scenario).await;
        let takeover = set_lock(b, &successor, LockClass::Flock, LockMode::Exclusive);
        failing.start_nodes_after(scenario, expected_end, takeover.map(Result::unwrap)).await;
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        is_late = b.lookup(&source).await.unwrap().is_none();
    });
    is_late
}

#[test]
fn rename_takes_no_effect_after_the_shutdown_of_its_mount_has_freed_its_lock() {
    check_rename_after_shutdown(TakeoverEnd::AfterOutage);
}

#[test]
#[should_panic(expected = "the takeover has waited for the stopped shard")]
fn known_issue_lock_passes_during_an_outage_after_the_shutdown_of_its_holder() {
    check_rename_after_shutdown(TakeoverEnd::DuringOutage);
}

fn check_rename_after_shutdown(expected_end: TakeoverEnd) {
    let shut_down = async |scenario: &Scenario| drop(scenario.a.client.shut_down().await);
    assert!(!is_rename_late(expected_end, shut_down));
}

#[test]
fn rename_takes_no_effect_after_an_eviction_has_freed_its_lock() {
    check_rename_after_eviction(TakeoverEnd::AfterOutage);
}

#[test]
#[should_panic(expected = "the takeover has waited for the stopped shard")]
fn known_issue_lock_passes_during_an_outage_after_the_eviction_of_its_holder() {
    check_rename_after_eviction(TakeoverEnd::DuringOutage);
}

fn check_rename_after_eviction(expected_end: TakeoverEnd) {
    let is_late = is_rename_late(expected_end, async |Scenario { cluster, a, .. }| {
        let inspector = evictions::create_inspector(cluster);
        let eviction = inspector.evict_client(a.client.get_id());
        // The shard of the target does not answer.
        drop(a.client.get_runtime().run_with_timeout(PROPAGATION_DELAY, eviction).await);
    });
    assert!(!is_late, "the rename has outlasted the eviction");
}

#[test]
fn eviction_frees_a_lock_only_after_the_running_rename() {
    run_with_failure_domains(Duration::from_secs(120), async |scenario, domains| {
        let Scenario { cluster, a, b } = scenario;
        let [source, target] = domains.each_ref().map(|d| create_location(d.directory, "file"));
        let (holder, successor) = open_on_both(scenario).await;
        set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        a.write_file(&source, b"").await.unwrap();
        // Each shard answers the operator, but the rename's step is not delivered.
        let network = cluster.get_world().get_network();
        let coordinator = cluster.find_leader(domains[0].directory.get_shard()).unwrap();
        let map = cluster.get_admin().get_map();
        let target_ids = map.get_replicas(domains[1].directory.get_shard().into());
        let mut nodes = cluster.get_nodes(NodeKind::Metadata);
        nodes.retain(|node| target_ids.contains(&cluster.find_node_id(node).unwrap()));
        nodes.iter().for_each(|node| network.block_link(&coordinator.machine, &node.machine));
        start_blocked_call(a, a.rename(&source, &target, RenameMode::Replace)).await;
        let unblock_links = async {
            scenario.sleep(2 * LEASE_TERM).await;
            nodes.iter().for_each(|node| network.unblock_link(&coordinator.machine, &node.machine));
        };
        let read_under_lock = async {
            let inspector = evictions::create_inspector(cluster);
            assert_eq!(inspector.evict_client(a.client.get_id()).await, []);
            let lock = create_lock(&successor, LockClass::Flock, LockMode::Exclusive);
            b.client.set_lock(successor.handle, lock).await.unwrap();
            b.lookup(&target).await.unwrap()
        };
        let (entry, ()) = futures::join!(read_under_lock, unblock_links);
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        assert_eq!(b.lookup(&target).await.unwrap(), entry);
    });
}

#[test]
fn eviction_frees_no_lock_until_all_shards_have_confirmed_it() {
    run_with_failure_domains(Duration::from_secs(30), async |scenario, [_, failing]| {
        let Scenario { cluster, a, b } = scenario;
        let (holder, successor) = open_on_both(scenario).await;
        set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        failing.kill_nodes();
        let inspector = stripefold_client::Inspector::new(cluster.get_admin(), PROPAGATION_DELAY);
        assert_ne!(inspector.evict_client(a.client.get_id()).await, []);
        let lock = create_lock(&successor, LockClass::Flock, LockMode::Exclusive);
        assert_eq!(b.client.set_lock(successor.handle, lock).await, Err(Errno::WouldBlock.into()));
        failing.start_nodes();
        assert_eq!(evictions::create_inspector(cluster).evict_client(a.client.get_id()).await, []);
        b.client.set_lock(successor.handle, lock).await.unwrap();
    });
}

#[test]
fn pause_of_a_waiter_does_not_fail_its_request() {
    for pause in [28, 39].map(Duration::from_secs) {
        run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
            let (holder, waiter) = open_on_both(scenario).await;
            set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
            let (client, handle) = (b.client.clone(), waiter.handle);
            let lock = create_lock(&waiter, LockClass::Flock, LockMode::Exclusive);
            let request = async move { client.wait_for_lock(handle, lock).await };
            let request = b.client.get_runtime().spawn_scoped(request);
            scenario.sleep(LEASE_TERM).await;
            b.machine.pause();
            scenario.sleep(pause).await;
            // The reply to the long poll would otherwise precede its timeout.
            scenario.cluster.get_world().get_network().reset_connections(&b.machine);
            b.machine.resume();
            scenario.sleep(LEASE_TERM).await;
            holder.close().await.unwrap();
            assert_eq!(request.await, Ok(()), "after a pause of {pause:?}");
        });
    }
}

#[test]
fn repeated_failovers_do_not_fail_a_waiting_request() {
    for margin in [15, 20, 25, 30].map(Duration::from_millis) {
        run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
            let (holder, waiter) = open_on_both(scenario).await;
            set_lock(a, &holder, LockClass::Flock, LockMode::Exclusive).await.unwrap();
            let restart_leaders = async {
                // Each failover restarts the long poll, and the last one starts `margin` before the call's deadline.
                let timeout =
                    cluster.get_admin().get_settings().request_timeout + LONG_POLL_DURATION;
                let half_period = (timeout - margin) / 10;
                scenario.sleep(half_period).await;
                for _ in 0..5 {
                    scenario.sleep(half_period).await;
                    let leader = cluster.find_leader(holder.inode.get_shard()).unwrap();
                    leader.machine.kill();
                    scenario.sleep(half_period).await;
                    leader.start();
                }
                holder.close().await.unwrap();
            };
            let request = set_lock(b, &waiter, LockClass::Flock, LockMode::Exclusive);
            assert_eq!(futures::join!(request, restart_leaders).0, Ok(()), "{margin:?}");
        });
    }
}
