//! A client that passes its sessions to a new process while metadata nodes fail.

use std::pin::pin;

use stripefold_client::OpenOptions;
use stripefold_protocol::metadata::{FileLock, LockClass, LockMode};
use stripefold_protocol::{NodeKind, decode, encode};

use crate::locks::set_lock;
use crate::*;

const ROUND_COUNT: u8 = 12;

pub async fn restart_mount(scenario: &Scenario, mount: &SimulatedMount) -> SimulatedMount {
    start_next_process(scenario, mount, false).await
}

pub async fn restart_without_fence(scenario: &Scenario, mount: &SimulatedMount) -> SimulatedMount {
    start_next_process(scenario, mount, true).await
}

async fn start_next_process(
    scenario: &Scenario,
    mount: &SimulatedMount,
    should_end_fence: bool,
) -> SimulatedMount {
    let world = scenario.cluster.get_world();
    let _returns = mount.client.pause_lock_returns().await;
    mount.client.commit_changes().await.unwrap();
    let _mutations = mount.client.pause_mutations().await.unwrap();
    let state = encode(&mount.client.save_state(should_end_fence));
    // Background tasks run until `execve` ends them.
    world.sleep(world.generate_duration(Duration::ZERO..=Duration::from_millis(1200))).await;
    let next = scenario.cluster.start_mount(&mount.machine).await.unwrap();
    next.client.restore_state(decode(&state).unwrap());
    next
}

#[test]
fn read_after_the_state_is_saved_leaves_no_lease_that_delays_a_writer() {
    run_scenario(
        0,
        |_| {},
        async |scenario| {
            let Scenario { cluster, a, b } = scenario;
            let _mutations = a.client.pause_mutations().await.unwrap();
            let state = a.client.save_state(false);
            a.client.get_attributes(ROOT).await.unwrap();
            scenario.sleep(Duration::from_millis(200)).await;
            let next = cluster.start_mount(&a.machine).await.unwrap();
            next.client.restore_state(state);
            let start = scenario.now();
            b.make_directory(ROOT, "directory").await.unwrap();
            assert!(scenario.now() - start < LEASE_TERM / 5, "{:?}", scenario.now() - start);
        },
    );
}

#[test]
fn locked_increments_and_creates_are_exact_across_restarts() {
    for seed in 0..6 {
        run_scenario(
            seed,
            |_| {},
            async |scenario| {
                let Scenario { cluster, a, b } = scenario;
                let (world, directory) =
                    (cluster.get_world(), a.make_directory(ROOT, "job").await.unwrap());
                let inode = a.write_file(&create_location(ROOT, "count"), &[0]).await.unwrap();
                let increment_with_restarts = async {
                    let (mut mount, lock) =
                        (a.clone(), FileLock::for_range(LockMode::Exclusive, 0, u64::MAX));
                    let options = OpenOptions { is_writable: true, should_truncate: false };
                    let handle = mount.client.open(inode, options).await.unwrap().handle;
                    for round in 0..ROUND_COUNT {
                        create_files(&mount, directory, &round.to_string(), 100).await;
                        if round % 3 == 0 {
                            // The kernel repeats this request after the restart.
                            drop(futures::poll!(pin!(mount.client.wait_for_lock(handle, lock))));
                            mount = restart_mount(scenario, &mount).await;
                        }
                        mount.client.wait_for_lock(handle, lock).await.unwrap();
                        let count = mount.client.read(handle, 0, 1).await.unwrap()[0];
                        if round % 3 == 1 {
                            mount = restart_mount(scenario, &mount).await;
                        }
                        mount.client.write(handle, 0, &[count + 1]).await.unwrap();
                        mount
                            .client
                            .set_lock(handle, lock.with_mode(LockMode::Unlocked))
                            .await
                            .unwrap();
                        if round % 3 == 2 {
                            mount = restart_mount(scenario, &mount).await;
                        }
                    }
                    mount
                };
                let increment = async {
                    let file = b.open_for_writing(inode).await.unwrap();
                    for _ in 0..10 * ROUND_COUNT {
                        set_lock(b, &file, LockClass::Range, LockMode::Exclusive).await.unwrap();
                        let count = b.client.read(file.handle, 0, 1).await.unwrap()[0];
                        world.sleep(Duration::from_millis(50)).await;
                        b.client.write(file.handle, 0, &[count + 1]).await.unwrap();
                        set_lock(b, &file, LockClass::Range, LockMode::Unlocked).await.unwrap();
                    }
                    file.close().await.unwrap();
                };
                let inject_faults = async {
                    for node in cluster.get_nodes(NodeKind::Metadata) {
                        world.sleep(Duration::from_secs(2)).await;
                        node.machine.kill();
                        world.sleep(Duration::from_secs(1)).await;
                        node.start();
                    }
                };
                let (_mount, (), ()) =
                    futures::join!(increment_with_restarts, increment, inject_faults);
                assert_eq!(b.read_file(inode).await.unwrap(), [11 * ROUND_COUNT].as_slice());
                assert_eq!(
                    b.list_directory(directory).await.unwrap().len(),
                    100 * usize::from(ROUND_COUNT)
                );
            },
        );
    }
}

#[test]
fn write_back_after_a_restart_keeps_the_write_of_another_client_to_its_page() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let inode = a.write_file(&create_location(ROOT, "file"), &[0; 4]).await.unwrap();
        let options = OpenOptions { is_writable: true, should_truncate: false };
        let handle = a.client.open(inode, options).await.unwrap().handle;
        a.client.get_open_files().allow_mapping(handle).unwrap();
        a.client.get_open_files().load_pages(0, handle, 0, 4096).await.unwrap();
        a.client.write(handle, 4096, &[3]).await.unwrap();
        let other = b.open_for_writing(inode).await.unwrap();
        b.client.write(other.handle, 1, &[2]).await.unwrap();
        b.client.fsync(other.handle).await.unwrap();
        let next = restart_mount(scenario, a).await;
        next.client.get_open_files().write_back_pages(handle, 0, &[1, 0, 0, 0]).await.unwrap();
        next.client.fsync(handle).await.unwrap();
        assert_eq!(next.client.read(handle, 0, 4).await.unwrap()[..], [1, 2, 0, 0]);
    });
}

#[test]
fn stores_outlast_an_outage_after_a_restart_from_a_release_that_saves_no_close() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let inode = a.write_file(&create_location(ROOT, "file"), &[0; 4]).await.unwrap();
        let handle = a.open_for_writing(inode).await.unwrap().handle;
        a.client.get_open_files().allow_mapping(handle).unwrap();
        a.client.get_open_files().load_pages(0, handle, 0, 4096).await.unwrap();
        a.client.flush(handle, 0).await.unwrap();
        let _mutations = a.client.pause_mutations().await.unwrap();
        let state = serde_json::to_string(&a.client.save_state(false)).unwrap();
        let (head, tail) = state.split_once(r#""is_closed_mapping":true,"#).unwrap();
        let next = cluster.start_mount(&a.machine).await.unwrap();
        next.client.restore_state(serde_json::from_str(&[head, tail].concat()).unwrap());
        cluster.get_world().get_network().isolate_machine(&a.machine);
        next.client.get_open_files().write_back_pages(handle, 0, &[1; 4]).await.unwrap();
        next.client.release(handle).await.unwrap_err();
        cluster.get_world().get_network().heal_partitions();
        scenario.sleep(crate::replays::AFTER_SESSION_TIMEOUT).await;
        assert_eq!(b.read_file(inode).await.unwrap(), [1; 4].as_slice());
    });
}
