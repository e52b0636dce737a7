//! Cached lock grants, their recalls, and the order of waiters.

use std::cell::{Cell, RefCell};

use stripefold_protocol::Errno;
use stripefold_protocol::metadata::LockClass::{Flock, Range};
use stripefold_protocol::metadata::LockMode::{Exclusive, Shared, Unlocked};
use stripefold_protocol::metadata::{FileLock, MAX_HELD_LOCK_COUNT, MAX_LOCK_DEFERRAL};
use stripefold_sim::OpenHandle;

use crate::locks::{create_lock, open_on_both, set_lock};
use crate::*;

#[test]
fn uncontended_locks_send_no_message_and_their_writes_reach_the_next_holder() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (file, other) = open_on_both(scenario).await;
        let create_byte_lock =
            |start| FileLock { start, end: start, ..create_lock(&file, Range, Exclusive) };
        scenario.warm_name(&a.client, &create_location(ROOT, "file")).await;
        for start in 0..2 {
            a.client.set_lock(file.handle, create_byte_lock(start)).await.unwrap();
            scenario.sleep(PROPAGATION_DELAY).await;
        }
        for value in 0..100 {
            let lock = create_byte_lock(value.into());
            a.client.set_lock(file.handle, lock).now_or_never().unwrap().unwrap();
            a.client.write(file.handle, 0, &[value]).await.unwrap();
            a.client
                .set_lock(file.handle, lock.with_mode(Unlocked))
                .now_or_never()
                .unwrap()
                .unwrap();
        }
        b.client.set_lock(other.handle, create_lock(&other, Range, Shared)).await.unwrap();
        assert_eq!(b.client.read(other.handle, 0, 1).await.unwrap(), [99].as_slice());
    });
}

#[test]
fn cached_lock_sees_a_commit_that_took_no_lock() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (file, other) = open_on_both(scenario).await;
        for value in 1..10 {
            set_lock(a, &file, Flock, Exclusive).await.unwrap();
            assert_eq!(a.client.read(file.handle, 0, 1).await.unwrap(), [value - 1].as_slice());
            set_lock(a, &file, Flock, Unlocked).await.unwrap();
            b.client.write(other.handle, 0, &[value]).await.unwrap();
            b.client.fsync(other.handle).await.unwrap();
        }
    });
}

#[test]
fn waiters_are_served_in_order_and_in_linear_time() {
    let measure_wait = |waiter_count: usize| {
        let result = Cell::default();
        run_default_scenario(async |scenario| {
            let Scenario { cluster, a, b } = scenario;
            let (holder, _) = open_on_both(scenario).await;
            let mounts = [a, b, &cluster.add_mount("c").await];
            set_lock(a, &holder, Flock, Exclusive).await.unwrap();
            let order = RefCell::new(Vec::new());
            let waiters = (0..waiter_count).map(async |index| {
                scenario.sleep(Duration::from_millis(10) * index as u32).await;
                let mount = mounts[(index + 1) % 3];
                let file = mount.open_for_writing(holder.inode).await.unwrap();
                set_lock(mount, &file, Flock, Exclusive).await.unwrap();
                order.borrow_mut().push(index);
                scenario.sleep(Duration::from_millis(2)).await;
                set_lock(mount, &file, Flock, Unlocked).await.unwrap();
            });
            let release = async {
                // Longer than a long poll.
                scenario.sleep(Duration::from_secs(15)).await;
                set_lock(a, &holder, Flock, Unlocked).await.unwrap();
                scenario.now()
            };
            let (_, start) = futures::join!(join_all(waiters), release);
            result.set(scenario.now() - start);
            for (position, index) in order.take().into_iter().enumerate() {
                assert!(
                    position.abs_diff(index) <= 6,
                    "waiter {index} was served at position {position}"
                );
            }
        });
        result.get()
    };
    let (short, long) = (measure_wait(30), measure_wait(300));
    assert!(long < 15 * short, "30 waiters took {short:?} and 300 took {long:?}");
}

/// Returns a writable handle of `inode` on each of `count` new mounts.
async fn open_on_new_mounts(
    scenario: &Scenario,
    inode: InodeId,
    count: usize,
) -> Vec<(SimulatedMount, OpenHandle)> {
    let opens = (0..count).map(async |index| {
        let mount = scenario.cluster.add_mount(&format!("waiter-{index}")).await;
        let file = mount.open_for_writing(inode).await.unwrap();
        (mount, file)
    });
    join_all(opens).await
}

fn set_round_trip(scenario: &Scenario, round_trip: Duration) {
    scenario.cluster.get_world().get_network().set_latency(round_trip / 2..=round_trip * 3 / 5);
}

#[test]
fn each_of_60_simultaneous_waiters_gets_the_lock() {
    const WAITER_COUNT: u8 = 60;
    for (milliseconds, class) in [(2, Flock), (6, Range), (20, Flock)] {
        run_default_scenario(async |scenario @ Scenario { a, .. }| {
            let ((holder, _), round_trip) =
                (open_on_both(scenario).await, Duration::from_millis(milliseconds));
            let waiters = open_on_new_mounts(scenario, holder.inode, WAITER_COUNT.into()).await;
            set_round_trip(scenario, round_trip);
            let increments = join_all(waiters.iter().map(async |(mount, file)| {
                set_lock(mount, file, class, Exclusive).await.unwrap();
                let count = mount.client.read(file.handle, 0, 1).await.unwrap()[0];
                mount.client.write(file.handle, 0, &[count + 1]).await.unwrap();
                set_lock(mount, file, class, Unlocked).await.unwrap();
            }));
            let timeout = 30 * round_trip * WAITER_COUNT.into();
            let result = a.client.get_runtime().run_with_timeout(timeout, increments).await;
            assert!(result.is_ok(), "a waiter has no lock after {timeout:?}");
            set_lock(a, &holder, class, Shared).await.unwrap();
            assert_eq!(a.read_file(holder.inode).await.unwrap(), [WAITER_COUNT].as_slice());
        });
    }
}

#[test]
fn waiters_whose_requests_take_longer_than_an_offer_get_the_lock() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let (holder, _) = open_on_both(scenario).await;
        let waiters = open_on_new_mounts(scenario, holder.inode, 4).await;
        set_lock(a, &holder, Flock, Exclusive).await.unwrap();
        let waits = join_all(waiters.iter().map(async |(mount, file)| {
            set_lock(mount, file, Flock, Exclusive).await.unwrap();
            set_lock(mount, file, Flock, Unlocked).await.unwrap();
        }));
        let release = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            let (network, delay) = (cluster.get_world().get_network(), Duration::from_millis(600));
            waiters
                .iter()
                .for_each(|(mount, _)| network.set_send_delay(&mount.machine, 1.0, delay));
            set_lock(a, &holder, Flock, Unlocked).await.unwrap();
        };
        let waits = a.client.get_runtime().run_with_timeout(6 * LEASE_TERM, waits);
        assert!(futures::join!(waits, release).0.is_ok(), "a waiter has no lock");
    });
}

#[test]
fn cancelled_waiters_block_no_free_lock() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let ((holder, successor), runtime) = (open_on_both(scenario).await, a.client.get_runtime());
        let waiters = open_on_new_mounts(scenario, holder.inode, 12).await;
        set_round_trip(scenario, Duration::from_millis(10));
        set_lock(a, &holder, Flock, Exclusive).await.unwrap();
        let waits = waiters.iter().map(|(mount, file)| set_lock(mount, file, Flock, Exclusive));
        runtime.run_with_timeout(Duration::from_secs(2), join_all(waits)).await.unwrap_err();
        holder.close().await.unwrap();
        let request =
            b.client.set_lock(successor.handle, create_lock(&successor, Flock, Exclusive));
        assert_eq!(runtime.run_with_timeout(LEASE_TERM, request).await, Ok(Ok(())));
    });
}

#[test]
fn overlapping_readers_do_not_starve_a_writer() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let (_, writer) = open_on_both(scenario).await;
        let (c, is_done) = (&cluster.add_mount("c").await, Cell::new(false));
        let readers = [(a, 0), (a, 30), (b, 50), (c, 70)].map(async |(mount, delay)| {
            let file = mount.open_for_writing(writer.inode).await.unwrap();
            scenario.sleep(Duration::from_millis(delay)).await;
            let deadline = scenario.now() + Duration::from_secs(20);
            while !is_done.get() && scenario.now() < deadline {
                set_lock(mount, &file, Flock, Shared).await.unwrap();
                scenario.sleep(Duration::from_millis(100)).await;
                set_lock(mount, &file, Flock, Unlocked).await.unwrap();
            }
        });
        let write = async {
            scenario.sleep(Duration::from_secs(1)).await;
            let (result, delay) =
                scenario.measure_duration(set_lock(b, &writer, Flock, Exclusive)).await;
            assert!(result.is_ok() && delay < PROPAGATION_DELAY, "{delay:?}");
            is_done.set(true);
            set_lock(b, &writer, Flock, Unlocked).await.unwrap();
        };
        futures::join!(join_all(readers), write);
    });
}

#[test]
fn reader_that_a_holder_waits_for_passes_a_waiting_writer() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let (holder, writer) = open_on_both(scenario).await;
        let c = &cluster.add_mount("c").await;
        set_lock(a, &holder, Flock, Shared).await.unwrap();
        let read = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            for mount in [a, b, c] {
                let file = mount.open_for_writing(holder.inode).await.unwrap();
                let (result, delay) =
                    scenario.measure_duration(set_lock(mount, &file, Flock, Shared)).await;
                assert!(result.is_ok() && delay < 3 * MAX_LOCK_DEFERRAL, "{delay:?}");
                file.close().await.unwrap();
            }
            set_lock(a, &holder, Flock, Unlocked).await.unwrap();
        };
        futures::join!(set_lock(b, &writer, Flock, Exclusive), read).0.unwrap();
    });
}

#[test]
fn dead_client_blocks_no_lock_that_it_has_unlocked_or_waited_for() {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let (file, other) = open_on_both(scenario).await;
        set_lock(a, &file, Range, Exclusive).await.unwrap();
        set_lock(a, &file, Range, Unlocked).await.unwrap();
        set_lock(b, &other, Flock, Exclusive).await.unwrap();
        let wait = set_lock(a, &file, Flock, Exclusive);
        cluster
            .get_world()
            .get_runtime()
            .run_with_timeout(Duration::from_secs(2), wait)
            .await
            .unwrap_err();
        a.machine.kill();
        set_lock(b, &other, Flock, Unlocked).await.unwrap();

        let c = &cluster.add_mount("c").await;
        let successor = c.open_for_writing(file.inode).await.unwrap();
        for class in [Flock, Range] {
            let (result, delay) =
                scenario.measure_duration(set_lock(c, &successor, class, Exclusive)).await;
            assert!(result.is_ok() && delay < Duration::from_secs(1), "{class:?}: {delay:?}");
        }
    });
}

#[test]
fn shared_memory_of_a_dead_client_is_locked_until_its_other_users_leave() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (file, other) = open_on_both(scenario).await;
        let [presence, mutex] = [(Shared, 128), (Exclusive, 120)]
            .map(|(mode, byte)| FileLock::for_range(mode, byte, byte));
        a.client.set_lock(file.handle, presence).await.unwrap();
        b.client.set_lock(other.handle, presence).await.unwrap();
        a.client.get_open_files().check_mapped_write(file.inode, 0, 4096).await.unwrap();
        a.client.set_lock(file.handle, mutex).await.unwrap();
        assert_eq!(b.client.set_lock(other.handle, mutex).await, Err(Errno::NoLocks.into()));
        a.machine.kill();
        scenario.sleep(Duration::from_secs(40)).await;
        assert_eq!(b.client.wait_for_lock(other.handle, mutex).await, Err(Errno::NoLocks.into()));
        assert_eq!(
            b.client.get_open_files().check_mapped_write(file.inode, 0, 4096).await,
            Err(Errno::Io.into())
        );
        b.client.set_lock(other.handle, presence.with_mode(Unlocked)).await.unwrap();
        b.client.set_lock(other.handle, mutex).await.unwrap();
    });
}

#[test]
fn unlock_that_would_exceed_the_range_limit_is_refused() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (file, other) = open_on_both(scenario).await;
        let create_hole =
            |index: usize| FileLock::for_range(Unlocked, 2 * index as u64, 2 * index as u64);
        a.client.set_lock(file.handle, FileLock::for_range(Exclusive, 0, u64::MAX)).await.unwrap();
        for index in 1..MAX_HELD_LOCK_COUNT {
            a.client.set_lock(file.handle, create_hole(index)).await.unwrap();
        }
        let last_hole = create_hole(MAX_HELD_LOCK_COUNT);
        assert_eq!(a.client.set_lock(file.handle, last_hole).await, Err(Errno::NoLocks.into()));
        b.client.set_lock(other.handle, create_hole(7).with_mode(Exclusive)).await.unwrap();
        let result = b.client.set_lock(other.handle, last_hole.with_mode(Exclusive)).await;
        assert_eq!(result, Err(Errno::WouldBlock.into()));
    });
}

#[test]
fn waiters_learn_at_once_that_a_lock_is_held_and_never_that_an_unused_grant_is() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let (holder, _) = open_on_both(scenario).await;
        let waiters = open_on_new_mounts(scenario, holder.inode, 3).await;
        for (holder_mode, is_held) in [(Unlocked, false), (Exclusive, true)] {
            set_lock(a, &holder, Flock, Exclusive).await.unwrap();
            set_lock(a, &holder, Flock, holder_mode).await.unwrap();
            let checks = join_all(waiters.iter().map(async |(mount, file)| {
                let lock = create_lock(file, Flock, Shared);
                let mut wait = std::pin::pin!(mount.client.wait_for_lock(file.handle, lock));
                while futures::poll!(&mut wait).is_pending() {
                    if mount.client.is_lock_contended(file.handle, &lock) {
                        return true;
                    }
                    scenario.sleep(Duration::from_micros(50)).await;
                }
                set_lock(mount, file, Flock, Unlocked).await.unwrap();
                false
            }));
            let results = a.client.get_runtime().run_with_timeout(PROPAGATION_DELAY, checks).await;
            assert_eq!(results, Ok(vec![is_held; waiters.len()]));
        }
    });
}

#[test]
fn restarted_holder_passes_the_lock_to_an_earlier_waiter_at_its_unlock() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (holder, waiter) = open_on_both(scenario).await;
        set_lock(a, &holder, Flock, Exclusive).await.unwrap();
        let take_turns = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            let next = crate::restarts::restart_mount(scenario, a).await;
            for _ in 0..2 {
                set_lock(&next, &holder, Flock, Unlocked).await.unwrap();
                set_lock(&next, &holder, Flock, Exclusive).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            result = set_lock(b, &waiter, Flock, Exclusive) => result.unwrap(),
            () = take_turns => panic!("the restarted holder has passed the waiter"),
        }
    });
}
