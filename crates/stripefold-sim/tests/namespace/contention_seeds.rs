//! 60 mounts contend for one lock, name, page, quota or directory. Every call ends, and none fails.

use std::cell::Cell;
use std::collections::BTreeSet;

use stripefold_client::AllocateMode;
use stripefold_protocol::metadata::{LockClass, LockMode, RenameMode};
use stripefold_protocol::usage::Usage;
use stripefold_protocol::{Errno, Error, Result};
use stripefold_sim::kernel::{KernelOptions, Path, Thread};

use crate::locks::{create_lock, set_lock};
use crate::quotas::make_limited_directory;
use crate::*;

const MOUNT_COUNT: usize = 60;
/// In simulated time. It only tells a livelock from a long queue.
const TIMEOUT: Duration = Duration::from_secs(600);

fn run_contention_seeds(
    kernel: Option<KernelOptions>,
    test: impl AsyncFn(&Scenario, &[SimulatedMount]),
) {
    for (seed, milliseconds) in [(1, 2), (2, 7), (3, 20)] {
        println!("seed {seed}, with a round trip of {milliseconds} ms");
        let run_test = async |scenario: &Scenario| {
            let cluster = scenario.cluster.clone().with_kernel(kernel);
            let add_mount = async |index| cluster.add_mount(&format!("mount-{index}")).await;
            let mounts = join_all((0..MOUNT_COUNT).map(add_mount)).await;
            let latency = Duration::from_millis(milliseconds) / 2;
            cluster.get_world().get_network().set_latency(latency * 9 / 10..=latency * 11 / 10);
            let runtime = scenario.a.client.get_runtime();
            let result = runtime.run_with_timeout(TIMEOUT, test(scenario, &mounts)).await;
            assert!(result.is_ok(), "a call has not ended after {TIMEOUT:?}");
        };
        run_scenario(seed, |_| {}, run_test);
    }
}

/// Returns `None` for one of `errnos`, and panics for any other error.
#[track_caller]
fn ignore_errnos<T>(result: Result<T>, errnos: &[Errno]) -> Option<T> {
    match result {
        Err(Error::Posix(errno)) if errnos.contains(&errno) => None,
        result => Some(result.unwrap()),
    }
}

/// Each level has another creator, and so mostly another shard.
async fn make_deep_directory(mounts: &[SimulatedMount]) -> InodeId {
    let mut directory = ROOT;
    for mount in &mounts[..8] {
        directory = mount.make_directory(directory, "cache").await.unwrap();
    }
    directory
}

/// Returns the location of a directory of each mount, in a parent of its own.
async fn make_outputs(mounts: &[SimulatedMount]) -> Vec<Location> {
    join_all(mounts.iter().enumerate().map(async |(index, mount)| {
        let job = mount.make_directory(ROOT, format!("job-{index}")).await.unwrap();
        mount.make_directory(job, "output").await.unwrap();
        create_location(job, "output")
    }))
    .await
}

#[test]
fn seeds_of_one_lock_serve_readers_writers_and_pollers() {
    run_contention_seeds(None, async |scenario @ Scenario { a, .. }, mounts| {
        let inode = a.write_file(&create_location(ROOT, "counter"), &[0]).await.unwrap();
        let (class, write_count) = (LockClass::Flock, Cell::new(0));
        join_all(mounts.iter().enumerate().map(async |(index, mount)| {
            let file = mount.open_for_writing(inode).await.unwrap();
            let mode = if index % 3 == 0 { LockMode::Shared } else { LockMode::Exclusive };
            for _ in 0..3 {
                let try_lock =
                    || mount.client.set_lock(file.handle, create_lock(&file, class, mode));
                if index % 10 != 1
                    || ignore_errnos(try_lock().await, &[Errno::WouldBlock]).is_none()
                {
                    set_lock(mount, &file, class, mode).await.unwrap();
                }
                let count = mount.client.read(file.handle, 0, 1).await.unwrap()[0];
                assert_eq!(count, write_count.get());
                scenario.sleep(Duration::from_millis(1)).await;
                if mode == LockMode::Exclusive {
                    mount.client.write(file.handle, 0, &[count + 1]).await.unwrap();
                    write_count.set(count + 1);
                }
                set_lock(mount, &file, class, LockMode::Unlocked).await.unwrap();
            }
        }))
        .await;
    });
}

#[test]
fn seeds_of_one_name_complete_each_exchange_beside_a_mount_that_never_pauses() {
    run_contention_seeds(None, async |Scenario { a, .. }, mounts| {
        let (cache, mut locations) =
            (make_deep_directory(mounts).await, make_outputs(mounts).await);
        let (target, result_count) = (create_location(cache, "entry"), Cell::new(0));
        a.make_node(&target, FileKind::Directory).await.unwrap();
        join_all(mounts.iter().zip(&locations).enumerate().map(async |(index, (mount, own))| {
            let [first, second] = if index % 2 == 0 { [own, &target] } else { [&target, own] };
            assert!(mount.lookup(&target).await.unwrap().is_some());
            mount.rename(first, second, RenameMode::Exchange).await.unwrap();
            result_count.set(result_count.get() + 1);
            while index == 0 && result_count.get() < MOUNT_COUNT {
                mount.rename(first, second, RenameMode::Exchange).await.unwrap();
            }
        }))
        .await;
        locations.push(target);
        let lookups =
            locations.iter().map(async |location| a.lookup(location).await.unwrap().unwrap());
        assert_eq!(BTreeSet::from_iter(join_all(lookups).await).len(), MOUNT_COUNT + 1);
    });
}

#[test]
fn seeds_of_two_names_complete_exchanges_in_both_orders() {
    run_contention_seeds(None, async |Scenario { a, .. }, mounts| {
        let names = make_outputs(&mounts[..2]).await;
        let first_inode = a.lookup(&names[0]).await.unwrap();
        join_all(mounts.iter().enumerate().map(async |(index, mount)| {
            for _ in 0..2 {
                let (source, target) = (&names[index % 2], &names[1 - index % 2]);
                mount.rename(source, target, RenameMode::Exchange).await.unwrap();
            }
        }))
        .await;
        assert_eq!(a.lookup(&names[0]).await, Ok(first_inode));
    });
}

#[test]
fn seeds_of_one_name_answer_each_create_and_removal() {
    run_contention_seeds(None, async |Scenario { a, .. }, mounts| {
        let (location, net_count) = (create_location(ROOT, "lock"), Cell::new(0));
        join_all(mounts.iter().map(async |mount| {
            for _ in 0..3 {
                let result = mount.make_node(&location, FileKind::Directory).await;
                if let Some(directory) = ignore_errnos(result, &[Errno::Exists]) {
                    net_count.set(net_count.get() + 1);
                    let file = create_location(directory, "owner");
                    let result = mount.make_node(&file, FileKind::Regular).await;
                    if ignore_errnos(result, &[Errno::NotFound, Errno::Stale]).is_some() {
                        mount.unlink(&file).await.unwrap();
                    }
                }
                let result = mount.remove_directory(&location).await;
                let removal = ignore_errnos(result, &[Errno::NotFound, Errno::NotEmpty]);
                net_count.set(net_count.get() - i32::from(removal.is_some()));
            }
        }))
        .await;
        assert_eq!(net_count.get(), i32::from(a.lookup(&location).await.unwrap().is_some()));
    });
}

#[test]
fn seeds_of_one_directory_complete_moves_creates_and_listings() {
    run_contention_seeds(None, async |Scenario { a, .. }, mounts| {
        let (cache, outputs) = (make_deep_directory(mounts).await, make_outputs(mounts).await);
        join_all(mounts.iter().zip(&outputs).enumerate().map(async |(index, (mount, output))| {
            let [entry, file] =
                ["entry", "file"].map(|name| create_location(cache, format!("{name}-{index}")));
            for _ in 0..3 {
                mount.rename(output, &entry, RenameMode::NoReplace).await.unwrap();
                mount.write_file(&file, b"data").await.unwrap();
                assert!(mount.list_directory(cache).await.unwrap().len() >= 2);
                mount.unlink(&file).await.unwrap();
                mount.rename(&entry, output, RenameMode::NoReplace).await.unwrap();
            }
        }))
        .await;
        assert_eq!(a.list_directory(cache).await.unwrap().len(), 0);
    });
}

#[test]
fn seeds_of_one_directory_complete_moves_into_it_while_it_moves() {
    run_contention_seeds(None, async |Scenario { a, .. }, mounts| {
        let (cache, outputs) = (make_deep_directory(mounts).await, make_outputs(mounts).await);
        let (shared, result_count) = (a.lookup(&outputs[0]).await.unwrap().unwrap(), Cell::new(1));
        join_all(mounts.iter().zip(&outputs).enumerate().map(async |(index, (mount, output))| {
            let entry = create_location(if index == 0 { cache } else { shared }, index.to_string());
            loop {
                mount.rename(output, &entry, RenameMode::NoReplace).await.unwrap();
                mount.rename(&entry, output, RenameMode::NoReplace).await.unwrap();
                if index > 0 || result_count.get() >= MOUNT_COUNT {
                    break result_count.set(result_count.get() + 1);
                }
            }
        }))
        .await;
    });
}

#[test]
fn seeds_of_one_page_save_each_store() {
    run_contention_seeds(Some(KernelOptions::HEALTHY), async |Scenario { a, .. }, mounts| {
        let inode = a.write_file(&create_location(ROOT, "page"), &[0; 4096]).await.unwrap();
        join_all(mounts.iter().enumerate().map(async |(index, mount)| {
            let (thread, root) = (Thread::new(mount.get_kernel()), &mount.get_kernel().root);
            let file = thread.open_file(&Path::new(root, "page"), libc::O_RDWR).await.unwrap();
            thread.map_file(&file).await;
            for value in 1..=3 {
                assert!(
                    thread.store_range(&file, 64 * index, &[value; 64]).await.unwrap(),
                    "SIGBUS"
                );
                thread.sync_file(&file).await.unwrap();
            }
        }))
        .await;
        assert_eq!(a.read_file(inode).await.unwrap()[..64 * MOUNT_COUNT], [3; 64 * MOUNT_COUNT]);
    });
}

/// The usage stays far below the limit, but a spent credit counts for seconds.
#[test]
fn seeds_of_one_quota_refuse_no_change_that_fits() {
    run_contention_seeds(None, async |scenario @ Scenario { a, .. }, mounts| {
        let limit = Usage { bytes: 1 << 20, inode_count: 200 };
        let directory = make_limited_directory(a, ROOT, limit).await;
        let occupied = a.make_directory(directory, "occupied").await.unwrap();
        a.write_file(&create_location(occupied, "file"), b"").await.unwrap();
        let result_count = Cell::new(0);
        join_all(mounts.iter().enumerate().map(async |(index, mount)| {
            if index % 5 > 0 {
                let location = create_location(directory, index.to_string());
                let file = mount.create_file(&location).await.unwrap();
                while result_count.get() < MOUNT_COUNT / 5 {
                    mount.client.append(file.handle, b"running\n").await.unwrap();
                    scenario.sleep(Duration::from_secs(2)).await;
                }
                return file.close().await.unwrap();
            }
            let output = mount.make_directory(ROOT, index.to_string()).await.unwrap();
            let inode = mount.write_file(&create_location(output, "file"), &[1; 600 << 10]).await;
            let (source, target) =
                (create_location(ROOT, index.to_string()), create_location(directory, "occupied"));
            scenario.sleep(stripefold_protocol::timing::MAX_USAGE_DELAY).await;
            let result = mount.rename(&source, &target, RenameMode::Replace).await;
            assert_eq!((inode.map(drop), result), (Ok(()), Err(Errno::NotEmpty.into())));
            result_count.set(result_count.get() + 1);
        }))
        .await;
        let file = a.create_file(&create_location(directory, "large")).await.unwrap();
        a.client.allocate(file.handle, 0, 900 << 10, AllocateMode::Extend).await.unwrap();
    });
}
