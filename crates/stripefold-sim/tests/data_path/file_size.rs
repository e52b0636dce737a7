//! The kernel model's size of a file that shrinks while other threads use it.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use stripefold_client::FileHandle;
use stripefold_protocol::{Errno, InodeId, Result};
use stripefold_sim::kernel::{KernelFile, KernelOptions, PAGE_SIZE, Path, Thread, Visibility};
use stripefold_sim::{ClusterOptions, SimulatedCluster, SimulatedMount, create_location};
use stripefold_sim_platform::Simulation;

const ROUND_COUNT: usize = 16;
const LONG_SIZE: usize = 5 * PAGE_SIZE + 100;
const ALL_BYTES: std::ops::Range<usize> = 0..100 * PAGE_SIZE;

/// Runs `test` with another mount and the file that both use, while threads append to it and `stat` it.
fn run_on_busy_file(test: impl AsyncFn(&Thread, &Path, (&SimulatedMount, InodeId))) {
    let test = &test;
    for seed in 0..12 {
        Simulation::new(seed).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let other = cluster.add_mount("other").await;
            let location = create_location(InodeId::ROOT, "log");
            let inode = other.write_file(&location, &[1]).await.unwrap();
            let options = KernelOptions {
                visibility: [Visibility::Full, Visibility::Hidden][seed as usize % 2],
                is_direct_io_coherent: seed % 3 > 1,
                ..KernelOptions::HEALTHY
            };
            let mount = cluster.with_kernel(Some(options)).add_mount("mount").await;
            let kernel = mount.get_kernel();
            let (path, is_done) = (Path::new(&kernel.root, "log"), Cell::new(false));
            let [appender, observer, thread] = [(); 3].map(|()| Thread::new(kernel));
            let append_bytes = async {
                world.sleep(Duration::from_millis(100)).await;
                let file =
                    appender.open_file(&path, libc::O_WRONLY | libc::O_APPEND).await.unwrap();
                while seed < 8 && !is_done.get() {
                    appender.write_range(&file, 0, &[1]).await.unwrap();
                    world.sleep(Duration::from_micros(500)).await;
                }
            };
            let poll_status = async {
                while !is_done.get() {
                    observer.stat_path(&path).await.unwrap();
                    world.sleep(Duration::from_micros(300)).await;
                }
            };
            let run_test = async {
                test(&thread, &path, (&other, inode)).await;
                is_done.set(true);
            };
            futures::join!(append_bytes, poll_status, run_test);
        });
    }
}

#[test]
fn no_call_uses_the_size_from_before_the_truncation_of_another_mount() {
    run_on_busy_file(async |thread, path, (other, inode)| {
        let reader = thread.open_file(path, libc::O_RDONLY).await.unwrap();
        let writer = thread.open_file(path, libc::O_RDWR).await.unwrap();
        let remote_file = other.open_for_writing(inode).await.unwrap();
        let handle = remote_file.handle;
        thread.kernel.world.sleep(Duration::from_millis(100)).await;
        for round in 0..ROUND_COUNT {
            other.client.write(handle, 0, &[1; LONG_SIZE]).await.unwrap();
            other.client.fsync(handle).await.unwrap();
            assert!(thread.read_range(&reader, ALL_BYTES).await.unwrap().len() >= LONG_SIZE);
            other.client.set_attributes(inode, Some(100), Default::default()).await.unwrap();
            let data = match round % 4 {
                0 => thread.read_range(&reader, ALL_BYTES).await.unwrap(),
                1 => {
                    let file = thread.open_file(path, libc::O_RDONLY).await.unwrap();
                    thread.splice_range(&file, ALL_BYTES).await.unwrap()
                }
                2 => {
                    thread.read_range(&writer, 0..1).await.unwrap();
                    thread.splice_range(&writer, ALL_BYTES).await.unwrap()
                }
                _ => vec![1; thread.seek_to_end(&writer).await.unwrap()],
            };
            // The appends that were not committed follow the 100 bytes.
            let (length, has_zeros) = (data.len(), data.contains(&0));
            assert!(
                (100..PAGE_SIZE).contains(&length) && !has_zeros,
                "[wrong data] round {round} found {length} bytes, with zeros: {has_zeros}"
            );
        }
    });
}

#[test]
fn read_that_overlaps_a_truncation_returns_no_zeros() {
    run_on_busy_file(async |thread, path, (other, inode)| {
        let reader = thread.open_file(path, libc::O_RDONLY).await.unwrap();
        let (truncator, world) = (Thread::new(&thread.kernel), &thread.kernel.world);
        let writer = truncator.open_file(path, libc::O_WRONLY).await.unwrap();
        for round in 0..ROUND_COUNT {
            truncator.write_range(&writer, 0, &[1; LONG_SIZE]).await.unwrap();
            truncator.sync_file(&writer).await.unwrap();
            let is_truncated = Cell::new(false);
            let truncate_file = async {
                world
                    .sleep(world.generate_duration(Duration::ZERO..=Duration::from_millis(3)))
                    .await;
                if round % 2 == 0 {
                    truncator.truncate_file(&writer, 0).await.unwrap();
                } else {
                    other.client.set_attributes(inode, Some(0), Default::default()).await.unwrap();
                }
                is_truncated.set(true);
            };
            let read_file = async {
                while !is_truncated.get() {
                    thread.kernel.reclaim_memory(1.0);
                    let data = thread.read_range(&reader, ALL_BYTES).await.unwrap();
                    assert!(!data.contains(&0), "[wrong data] round {round} found zeros");
                    thread.kernel.preempt_thread().await;
                }
            };
            futures::join!(truncate_file, read_file);
        }
    });
}

#[test]
fn truncation_does_not_wait_for_a_read_that_another_mount_has_made_short() {
    for (seed, extent_count) in [(0, 1), (1, 20)] {
        Simulation::new(seed).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let other = cluster.add_mount("other").await;
            let location = create_location(InodeId::ROOT, "file");
            let inode = other.write_file(&location, &[1; 4000]).await.unwrap();
            let remote_file = other.open_for_writing(inode).await.unwrap();
            for index in 1..extent_count {
                other.client.write(remote_file.handle, 100 * index, &[1]).await.unwrap();
            }
            other.client.fsync(remote_file.handle).await.unwrap();
            let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("mount").await;
            let [truncator, reader] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
            let path = Path::new(&mount.get_kernel().root, "file");
            let file = truncator.open_file(&path, libc::O_RDWR).await.unwrap();
            let start = world.get_runtime().now();
            truncator.delay_next_reply(Duration::from_millis(300));
            let read_after_shrink = async {
                world.sleep(Duration::from_millis(100)).await;
                other.client.set_attributes(inode, Some(1000), Default::default()).await.unwrap();
                world.sleep(Duration::from_millis(150)).await;
                reader.splice_range(&file, ALL_BYTES).await.unwrap()
            };
            let (result, data) =
                futures::join!(truncator.truncate_file(&file, 3000), read_after_shrink);
            result.unwrap();
            assert!(
                world.get_runtime().now() - start < Duration::from_secs(2),
                "a READ has timed out"
            );
            assert!(data == [1; 3000] || data == [1; 1000], "[wrong data] {} bytes", data.len());
            assert_eq!(reader.read_range(&file, ALL_BYTES).await.unwrap(), [1; 1000]);
        });
    }
}

#[test]
#[should_panic(expected = "the read has returned padding")]
fn known_issue_preempted_read_of_a_hidden_caller_returns_no_padding() {
    Simulation::new(0).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let other = cluster.add_mount("other").await;
        let location = create_location(InodeId::ROOT, "file");
        let inode = other.write_file(&location, &[1; 100]).await.unwrap();
        let remote_file = other.open_for_writing(inode).await.unwrap();
        let options = KernelOptions { visibility: Visibility::Hidden, ..KernelOptions::HEALTHY };
        let mount = cluster.with_kernel(Some(options)).add_mount("mount").await;
        let [preempted, reader] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        let path = Path::new(&mount.get_kernel().root, "file");
        let file = reader.open_file(&path, libc::O_RDONLY).await.unwrap();
        reader.read_range(&file, ALL_BYTES).await.unwrap();
        preempted.delay_next_reply(Duration::from_millis(300));
        let grow_file = async {
            other.client.write(remote_file.handle, 100, &[1; 100]).await.unwrap();
            other.client.fsync(remote_file.handle).await.unwrap();
            reader.read_range(&file, ALL_BYTES).await.unwrap();
        };
        let (data, ()) = futures::join!(preempted.splice_range(&file, ALL_BYTES), grow_file);
        assert!(!data.unwrap().contains(&0), "the read has returned padding");
    });
}

fn check_write_beside_a_short_read(offset: usize, has_earlier_read: bool) {
    assert!(run_write_beside_a_short_read(offset, has_earlier_read, 0), "the read has failed");
}

/// The kernel's size is 1,901 during the cached write at `offset`, which follows `commit_count` further commits.
/// Returns true if the read has succeeded.
fn run_write_beside_a_short_read(
    offset: usize,
    has_earlier_read: bool,
    commit_count: usize,
) -> bool {
    Simulation::new(0).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let other = cluster.add_mount("other").await;
        let inode = other.write_file(&create_location(InodeId::ROOT, "file"), &[1]).await.unwrap();
        let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("mount").await;
        let [writer, reader] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        let path = Path::new(&mount.get_kernel().root, "file");
        let file = writer.open_file(&path, libc::O_RDWR).await.unwrap();
        if has_earlier_read {
            reader.splice_range(&file, ALL_BYTES).await.unwrap();
        }
        // The extents of this version do not fit into the inode.
        for index in 1..20 {
            writer.write_range(&file, 100 * index, &[1]).await.unwrap();
        }
        writer.sync_file(&file).await.unwrap();
        let mut saved = Vec::from_iter((0..1901).map(|index| u8::from(index % 100 == 0)));
        saved[100..100 + commit_count].fill(1);
        for index in 100..100 + commit_count {
            writer.write_range(&file, index, &[1]).await.unwrap();
            writer.sync_file(&file).await.unwrap();
        }
        other.client.set_attributes(inode, Some(10), Default::default()).await.unwrap();
        let start = world.get_runtime().now();
        let write_byte = async {
            world.sleep(Duration::from_micros(1)).await;
            writer.write_range(&file, offset, &[1]).await.unwrap();
            world.get_runtime().now() - start
        };
        let (data, duration) = futures::join!(reader.splice_range(&file, ALL_BYTES), write_byte);
        assert!(duration < Duration::from_secs(2), "the write has waited for a timeout");
        match &data {
            Ok(data) if offset == 1901 => assert_eq!(data[..1901], saved, "the versions are mixed"),
            data => assert!(data.is_ok() || *data == Err(Errno::Io.into()), "{data:?}"),
        }
        let expected = [vec![1], vec![0; offset - 1], vec![1]].concat();
        assert_eq!(reader.read_range(&file, ALL_BYTES).await.unwrap(), expected);
        data.is_ok()
    })
}

#[test]
fn write_does_not_wait_for_a_read_that_another_mount_has_made_short() {
    check_write_beside_a_short_read(1000, false);
    check_write_beside_a_short_read(3000, false);
}

#[test]
fn write_at_the_end_does_not_wait_for_a_second_read_that_another_mount_has_made_short() {
    check_write_beside_a_short_read(1901, true);
}

#[test]
fn write_at_the_end_does_not_wait_for_a_first_read_that_another_mount_has_made_short() {
    check_write_beside_a_short_read(1901, false);
}

#[test]
fn first_read_beside_an_extending_write_outlasts_a_remote_truncation() {
    assert!(run_write_beside_a_short_read(1901, false, 100), "the read has failed");
}

#[test]
#[should_panic(expected = "the read has failed")]
fn known_issue_first_read_after_a_thousand_commits_outlasts_a_remote_truncation() {
    assert!(run_write_beside_a_short_read(1901, false, 1100), "the read has failed");
}

#[test]
fn late_reply_to_a_setattr_keeps_the_append_of_another_mount() {
    for seed in 0..8 {
        Simulation::new(seed).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let other = cluster.add_mount("other").await;
            let location = create_location(InodeId::ROOT, "file");
            let inode = other.write_file(&location, &[1; 100]).await.unwrap();
            let remote_file = other.open_for_writing(inode).await.unwrap();
            let visibility = [Visibility::Full, Visibility::OtherNamespace][seed as usize % 2];
            let options = KernelOptions { visibility, ..KernelOptions::HEALTHY };
            let mount = cluster.with_kernel(Some(options)).add_mount("mount").await;
            let [preempted, reader] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
            let path = Path::new(&mount.get_kernel().root, "file");
            let file = reader.open_file(&path, libc::O_RDWR).await.unwrap();
            reader.read_range(&file, ALL_BYTES).await.unwrap();
            // The second delay exceeds the mount's wait for the thread.
            preempted.delay_next_reply(Duration::from_millis([500, 3000][seed as usize / 4]));
            let grow_file = async {
                world.sleep(Duration::from_millis(200)).await;
                other.client.write(remote_file.handle, 100, &[1; 100]).await.unwrap();
                other.client.fsync(remote_file.handle).await.unwrap();
                assert_eq!(reader.read_range(&file, ALL_BYTES).await.unwrap(), [1; 200]);
            };
            futures::join!(preempted.truncate_file(&file, 100), grow_file).0.unwrap();
            assert_eq!(reader.seek_to_end(&file).await.unwrap(), 200);
            assert_eq!(reader.read_range(&file, ALL_BYTES).await.unwrap(), [1; 200]);
        });
    }
}

#[test]
fn read_is_complete_although_a_starved_truncation_applies_its_size_during_it() {
    (0..8).for_each(|seed| read_beside_late_truncation(seed, Visibility::Full));
}

#[test]
#[should_panic(expected = "the read is short")]
fn known_issue_hidden_read_is_complete_although_a_starved_truncation_applies_its_size_during_it() {
    (0..32).for_each(|seed| read_beside_late_truncation(seed, Visibility::Hidden));
}

fn read_beside_late_truncation(seed: u64, visibility: Visibility) {
    Simulation::new(seed).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let other = cluster.add_mount("other").await;
        let location = create_location(InodeId::ROOT, "file");
        let inode = other.write_file(&location, &[1; 100]).await.unwrap();
        let remote_file = other.open_for_writing(inode).await.unwrap();
        let options = KernelOptions { visibility, ..KernelOptions::HEALTHY };
        let mount = cluster.with_kernel(Some(options)).add_mount("mount").await;
        let [preempted, reader] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        let path = Path::new(&mount.get_kernel().root, "file");
        let file = reader.open_file(&path, libc::O_RDWR).await.unwrap();
        reader.read_range(&file, ALL_BYTES).await.unwrap();
        preempted.delay_next_reply(Duration::from_secs(14));
        let mut read = pin!(reader.read_range(&file, 100..300));
        let start_read = async {
            world.sleep(Duration::from_secs(6)).await;
            // The kernel's ctime then no longer shows whether the late reply is applied.
            other.client.set_attributes(inode, Some(100), Default::default()).await.unwrap();
            reader.stat_path(&path).await.unwrap();
            other.client.write(remote_file.handle, 100, &[1; 100]).await.unwrap();
            other.client.fsync(remote_file.handle).await.unwrap();
            reader.delay_next_reply(Duration::from_secs(4));
            let timeout = Duration::from_secs(3);
            world.get_runtime().run_with_timeout(timeout, &mut read).await.unwrap_err();
        };
        // The reader continues just after that call has returned.
        futures::join!(preempted.truncate_file(&file, 100), start_read).0.unwrap();
        assert_eq!(read.await.unwrap(), [1; 100], "the read is short");
    });
}

#[test]
#[should_panic(expected = "the page lacks the write")]
fn known_issue_cached_write_is_visible_while_a_preempted_thread_locks_its_reloaded_page() {
    Simulation::new(0).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("mount").await;
        let [writer, reader] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        let path = Path::new(&mount.get_kernel().root, "file");
        let file = writer.open_file(&path, libc::O_RDWR | libc::O_CREAT).await.unwrap();
        let direct_file = reader.open_file(&path, libc::O_RDWR | libc::O_APPEND).await.unwrap();
        writer.write_range(&file, 0, &[1; PAGE_SIZE]).await.unwrap();
        writer.read_range(&file, ALL_BYTES).await.unwrap();
        writer.delay_next_write(Duration::from_secs(1));
        let write_byte = async {
            writer.write_range(&file, 0, &[2]).await.unwrap();
            writer.splice_range(&file, 0..1).await.unwrap()
        };
        let reload_page = async {
            world.sleep(Duration::from_millis(100)).await;
            // That drops the page.
            reader.map_file(&direct_file).await;
            reader.hold_page_lock(&file, 0, Duration::from_secs(3)).await.unwrap();
        };
        assert_eq!(futures::join!(write_byte, reload_page).0, [2], "the page lacks the write");
    });
}

#[test]
fn cached_write_beside_a_direct_descriptor_is_saved_or_refused_after_a_stalled_read() {
    for (seed, byte) in [2, 0].repeat(3).into_iter().enumerate() {
        Simulation::new(seed as u64).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let other = cluster.add_mount("other").await;
            let location = create_location(InodeId::ROOT, "file");
            let inode = other.write_file(&location, &[1]).await.unwrap();
            let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("mount").await;
            let [writer, reader] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
            let path = Path::new(&mount.get_kernel().root, "file");
            let file = writer.open_file(&path, libc::O_RDWR).await.unwrap();
            let direct_file = writer.open_file(&path, libc::O_WRONLY).await.unwrap();
            // The extents of this version do not fit into the inode.
            for index in 1..20 {
                writer.write_range(&direct_file, 100 * index, &[1]).await.unwrap();
            }
            writer.sync_file(&file).await.unwrap();
            other.client.set_attributes(inode, Some(10), Default::default()).await.unwrap();
            let start = world.get_runtime().now();
            let write_bytes = async {
                world.sleep(Duration::from_micros(1)).await;
                writer.write_range(&file, 0, &[byte; 1000]).await
            };
            let (data, result) = futures::join!(reader.splice_range(&file, ALL_BYTES), write_bytes);
            data.unwrap();
            assert!(
                world.get_runtime().now() - start < Duration::from_secs(2),
                "a READ has timed out"
            );
            let data = reader.read_range(&file, ALL_BYTES).await.unwrap();
            match result {
                Ok(()) => assert_eq!(data, [byte; 1000]),
                Err(error) => assert_eq!((byte, data.len(), data[0]), (0, 10, 1), "{error}"),
            }
        });
    }
}

/// A write through a descriptor with `write_flags` waits for the page of a short READ.
fn check_read_of_a_rewritten_file(write_flags: i32) {
    Simulation::new(0).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let other = cluster.add_mount("other").await;
        let location = create_location(InodeId::ROOT, "file");
        let inode = other.write_file(&location, &[1; 1000]).await.unwrap();
        let remote_file = other.open_for_writing(inode).await.unwrap();
        let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("mount").await;
        let [writer, reader] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        let path = Path::new(&mount.get_kernel().root, "file");
        let file = reader.open_file(&path, libc::O_RDWR).await.unwrap();
        let written_file = writer.open_file(&path, write_flags).await.unwrap();
        other.client.set_attributes(inode, Some(0), Default::default()).await.unwrap();
        other.client.write(remote_file.handle, 0, &[2; 10]).await.unwrap();
        other.client.fsync(remote_file.handle).await.unwrap();
        let write_byte = async {
            world.sleep(Duration::from_micros(1)).await;
            writer.write_range(&written_file, 1000, &[3]).await.unwrap();
        };
        let data = futures::join!(reader.splice_range(&file, ALL_BYTES), write_byte).0;
        match data {
            Ok(data) => {
                assert!(!data.contains(&1) || !data.contains(&2), "the read has mixed two versions")
            }
            // Nothing lowers the size during an extending cached write.
            Err(error) => assert_eq!((error, write_flags), (Errno::Io.into(), libc::O_RDWR)),
        }
    });
}

#[test]
fn read_that_blocks_a_direct_append_returns_one_version_of_a_rewritten_file() {
    check_read_of_a_rewritten_file(libc::O_WRONLY | libc::O_APPEND);
}

#[test]
fn read_that_blocks_a_cached_write_mixes_no_versions_of_a_rewritten_file() {
    check_read_of_a_rewritten_file(libc::O_RDWR);
}

/// Another mount truncates the file from `old_size` to 4 bytes and extends it to `new_size`, with a
/// local `stat` in between. The last two bytes are then stored through a mapping.
fn check_store_after_a_remote_truncation(old_size: usize, new_size: usize) {
    for seed in 0..8 {
        Simulation::new(seed).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let other = cluster.add_mount("other").await;
            let options = KernelOptions {
                visibility: [Visibility::Full, Visibility::Hidden][seed as usize % 2],
                max_starvation: Duration::from_millis(200),
                ..KernelOptions::HEALTHY
            };
            let mount = cluster.with_kernel(Some(options)).add_mount("mount").await;
            let thread = Thread::new(mount.get_kernel());
            let flags = libc::O_RDWR | [0, libc::O_APPEND][seed as usize / 4];
            for round in 0..2 * ROUND_COUNT {
                let location = create_location(InodeId::ROOT, round.to_string());
                let inode = other.write_file(&location, &vec![1; old_size]).await.unwrap();
                let remote_file = other.open_for_writing(inode).await.unwrap();
                let path = Path::new(&mount.get_kernel().root, round.to_string());
                let file = thread.open_file(&path, flags).await.unwrap();
                thread.map_file(&file).await;
                other.client.set_attributes(inode, Some(4), Default::default()).await.unwrap();
                thread.stat_path(&path).await.unwrap();
                other.client.write(remote_file.handle, 4, &vec![2; new_size - 4]).await.unwrap();
                other.client.fsync(remote_file.handle).await.unwrap();
                // A page beyond the kernel's size causes `SIGBUS`, which is no silent loss.
                let is_stored = thread.store_range(&file, new_size - 2, &[3, 0]).await.unwrap();
                assert!(is_stored || new_size > PAGE_SIZE, "SIGBUS in round {round}");
                thread.sync_file(&file).await.unwrap();
                thread.close_file(file).await.unwrap();
                let tail = if is_stored { vec![3, 0] } else { vec![2, 2] };
                let expected = [vec![1; 4], vec![2; new_size - 6], tail].concat();
                let reopened_file = other.open_for_writing(inode).await.unwrap();
                let data = other.client.read(reopened_file.handle, 0, LONG_SIZE).await.unwrap();
                let tail = &data[data.len() - 4..];
                assert!(data == expected, "[wrong data] round {round} ends with {tail:?}");
            }
        });
    }
}

#[test]
fn store_beyond_the_size_from_before_a_remote_truncation_is_saved() {
    check_store_after_a_remote_truncation(80, 200);
}

#[test]
fn store_within_the_size_from_before_a_remote_truncation_is_saved() {
    check_store_after_a_remote_truncation(200, 80);
}

#[test]
fn store_to_a_later_page_is_saved_after_a_remote_truncation() {
    check_store_after_a_remote_truncation(PAGE_SIZE + 80, PAGE_SIZE + 200);
    check_store_after_a_remote_truncation(LONG_SIZE, PAGE_SIZE + 200);
}

#[test]
fn seek_after_a_remote_truncation_succeeds_on_a_slow_network() {
    for seed in 0..4 {
        Simulation::new(seed).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let other = cluster.add_mount("other").await;
            let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("mount").await;
            let location = create_location(InodeId::ROOT, "log");
            let inode = other.write_file(&location, &[1; LONG_SIZE]).await.unwrap();
            let remote_file = other.open_for_writing(inode).await.unwrap();
            let (thread, is_done) = (Thread::new(mount.get_kernel()), Cell::new(false));
            let path = Path::new(&mount.get_kernel().root, "log");
            let file = thread.open_file(&path, libc::O_RDWR).await.unwrap();
            let latency = Duration::from_millis(4 << seed);
            world.get_network().set_latency(latency..=latency);
            other.client.set_attributes(inode, Some(0), Default::default()).await.unwrap();
            let append_bytes = async {
                while !is_done.get() {
                    other.client.append(remote_file.handle, &[2]).await.unwrap();
                    other.client.fsync(remote_file.handle).await.unwrap();
                }
            };
            let check_size = async {
                assert!(thread.seek_to_end(&file).await.unwrap() < LONG_SIZE);
                is_done.set(true);
            };
            futures::join!(append_bytes, check_size);
        });
    }
}

/// Runs `test` with a thread that has mapped a file of 100 ones, and another mount's handle of it.
fn run_on_mapped_file(
    seed: u64,
    test: impl AsyncFn((&Thread, &KernelFile), (&SimulatedMount, FileHandle)),
) {
    let test = &test;
    Simulation::new(seed).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let other = cluster.add_mount("other").await;
        let location = create_location(InodeId::ROOT, "file");
        let inode = other.write_file(&location, &[1; 100]).await.unwrap();
        let remote_file = other.open_for_writing(inode).await.unwrap();
        let visibility = [Visibility::Full, Visibility::OtherNamespace][seed as usize % 2];
        let options = KernelOptions { visibility, ..KernelOptions::HEALTHY };
        let mount = cluster.with_kernel(Some(options)).add_mount("mount").await;
        let thread = Thread::new(mount.get_kernel());
        let path = Path::new(&mount.get_kernel().root, "file");
        let file = thread.open_file(&path, libc::O_RDWR).await.unwrap();
        thread.map_file(&file).await;
        test((&thread, &file), (&other, remote_file.handle)).await;
        thread.close_file(file).await.unwrap();
    });
}

#[test]
fn starved_holder_of_the_inode_lock_fails_no_store_beside_a_remote_append() {
    for seed in 0..6 {
        run_on_mapped_file(seed, async |(thread, file), (other, handle)| {
            let (holder, world) = (Thread::new(&thread.kernel), &thread.kernel.world);
            holder.delay_next_reply(Duration::from_secs(3));
            let hold_lock = async {
                match seed / 2 {
                    0 => holder.sync_file(file).await,
                    1 => holder.truncate_file(file, 100).await,
                    _ => holder.write_range(file, 5, &[1]).await,
                }
            };
            let store_byte = async {
                world.sleep(Duration::from_millis(200)).await;
                other.client.write(handle, 100, &[2; 100]).await.unwrap();
                other.client.fsync(handle).await.unwrap();
                assert!(thread.store_range(file, 0, &[3]).await.unwrap());
            };
            futures::join!(hold_lock, store_byte).0.unwrap();
            thread.sync_file(file).await.unwrap();
            let data = thread.read_range(file, ALL_BYTES).await.unwrap();
            assert_eq!(data, [&[3][..], &[1; 99], &[2; 100]].concat());
        });
    }
}

#[test]
fn write_that_waits_for_the_page_of_a_store_keeps_a_remote_append() {
    for seed in 0..8 {
        run_on_mapped_file(seed, async |(thread, file), (other, handle)| {
            let (writer, world) = (Thread::new(&thread.kernel), &thread.kernel.world);
            let offset = [50, 300][seed as usize / 4];
            other.client.write(handle, 100, &[2; 100]).await.unwrap();
            other.client.fsync(handle).await.unwrap();
            let write_byte = async {
                world.sleep(Duration::from_micros(1)).await;
                writer.write_range(file, offset, &[4]).await
            };
            futures::try_join!(thread.store_range(file, 0, &[3]), write_byte).unwrap();
            let is_saved = thread.sync_file(file).await.is_ok();
            // Only a write beyond the kernel's size zeroes a part of the page.
            assert!(is_saved || offset > 100, "a write within the file has failed the store");
            let mut expected = [&[3][..], &[1; 99], &[2; 100]].concat();
            expected.resize(expected.len().max(offset + 1), 0);
            expected[offset] = 4;
            assert_eq!(thread.read_range(file, ALL_BYTES).await.unwrap(), expected);
        });
    }
}

/// No request has held the inode lock since the call that has zeroed the stored bytes.
#[test]
fn store_beside_an_extending_write_is_saved_after_an_earlier_open_has_zeroed_its_page() {
    store_to_zeroed_page(false);
}

#[test]
#[should_panic(expected = "the store was refused")]
fn known_issue_store_beside_an_extending_write_is_saved_after_an_open_descriptor_has_zeroed_its_page()
 {
    store_to_zeroed_page(true);
}

/// If `has_open_descriptor`, the descriptor that zeroes the page stays open.
fn store_to_zeroed_page(has_open_descriptor: bool) {
    for seed in 0..8 {
        Simulation::new(seed).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("mount").await;
            let [thread, writer] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
            let path = Path::new(&mount.get_kernel().root, "file");
            let file = thread.open_file(&path, libc::O_RDWR | libc::O_CREAT).await.unwrap();
            thread.write_range(&file, 0, &[1; 100]).await.unwrap();
            thread.map_file(&file).await;
            let open_file = match has_open_descriptor {
                true => Some(writer.open_file(&path, libc::O_WRONLY).await.unwrap()),
                false => None,
            };
            let zeroing_file = open_file.as_ref().unwrap_or(&file);
            match seed % 2 {
                0 => writer.truncate_file(zeroing_file, 200).await,
                _ => writer.allocate_range(zeroing_file, 50..100, true).await,
            }
            .unwrap();
            let size = [200, 100][seed as usize % 2];
            assert!(thread.store_range(&file, size - 1, &[2]).await.unwrap());
            thread.close_file(file).await.unwrap();
            world.sleep(Duration::from_millis(100)).await;

            let file = thread.open_file(&path, libc::O_RDWR).await.unwrap();
            thread.map_file(&file).await;
            let write_byte = async {
                world.sleep(Duration::from_micros(1)).await;
                writer.write_range(&file, 5000, &[4]).await
            };
            futures::try_join!(thread.store_range(&file, size - 2, &[3]), write_byte).unwrap();
            thread.sync_file(&file).await.expect("the store was refused");
            assert_eq!(thread.read_range(&file, size - 2..size).await.unwrap(), [3, 2]);
        });
    }
}

#[test]
fn slow_truncation_fails_no_store_beside_a_remote_overwrite() {
    for seed in 0..4 {
        run_on_mapped_file(seed, async |(thread, file), (other, handle)| {
            let (world, latency) = (&thread.kernel.world, Duration::from_millis(80));
            assert!(thread.store_range(file, 99, &[3]).await.unwrap());
            world.get_network().set_latency(latency..=latency);
            other.client.write(handle, 0, &[2]).await.unwrap();
            let extend_file = async {
                world.sleep(latency * 2 * seed as u32).await;
                thread.truncate_file(file, 200).await
            };
            futures::try_join!(other.client.fsync(handle), extend_file).unwrap();
            thread.sync_file(file).await.unwrap();
            let data = thread.read_range(file, ALL_BYTES).await.unwrap();
            assert_eq!(data, [&[2][..], &[1; 98], &[3], &[0; 100]].concat());
        });
    }
}

/// Two mounts run `change` at once, each with a store in the first page of a file of `size` bytes.
fn check_changes_with_dirty_pages(
    size: usize,
    change: impl AsyncFn(&Thread, &KernelFile) -> Result<()>,
) {
    let change = &change;
    Simulation::new(0).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let cluster = cluster.with_kernel(Some(KernelOptions::HEALTHY));
        let mounts = [cluster.add_mount("first").await, cluster.add_mount("second").await];
        let mut files = Vec::new();
        for mount in &mounts {
            let (thread, root) = (Thread::new(mount.get_kernel()), &mount.get_kernel().root);
            let flags = libc::O_RDWR | libc::O_CREAT;
            let file = thread.open_file(&Path::new(root, "file"), flags).await.unwrap();
            thread.truncate_file(&file, size).await.unwrap();
            thread.sync_file(&file).await.unwrap();
            thread.map_file(&file).await;
            files.push((thread, file));
        }
        for (offset, (thread, file)) in files.iter().enumerate() {
            assert!(thread.store_range(file, offset, &[1]).await.unwrap());
        }
        let start = world.get_runtime().now();
        futures::future::try_join_all(files.iter().map(|(thread, file)| change(thread, file)))
            .await
            .unwrap();
        assert!(world.get_runtime().now() - start < Duration::from_millis(500), "deadlock");
        let mut saved_count = 0;
        for (offset, (thread, file)) in files.iter().enumerate() {
            if thread.sync_file(file).await.is_ok() {
                assert_eq!(thread.read_range(file, offset..offset + 1).await.unwrap(), [1]);
                saved_count += 1;
            }
        }
        assert!(saved_count > 0, "both mounts have refused their store");
    });
}

#[test]
fn truncations_of_two_mounts_with_dirty_pages_do_not_wait_for_a_revocation_timeout() {
    check_changes_with_dirty_pages(100, async |thread, file| thread.truncate_file(file, 200).await);
}

#[test]
fn holes_of_two_mounts_with_dirty_pages_do_not_wait_for_a_revocation_timeout() {
    check_changes_with_dirty_pages(2 * PAGE_SIZE, async |thread, file| {
        thread.allocate_range(file, PAGE_SIZE..PAGE_SIZE + 1, true).await
    });
}

/// The appender has its reply, and waits for the page of the READ before it raises the kernel's size.
#[test]
fn read_that_blocks_an_append_after_a_remote_truncation_succeeds() {
    for (extent_count, append_length) in [(1, 100), (20, 100), (1, 300_000), (20, 300_000)] {
        Simulation::new(0).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let other = cluster.add_mount("other").await;
            let location = create_location(InodeId::ROOT, "file");
            let inode = other.write_file(&location, &[1; 2000]).await.unwrap();
            let handle = other.open_for_writing(inode).await.unwrap();
            for index in 1..extent_count {
                other.client.write(handle.handle, 100 * index, &[1]).await.unwrap();
            }
            other.client.fsync(handle.handle).await.unwrap();
            let options = KernelOptions { is_direct_io_coherent: true, ..KernelOptions::HEALTHY };
            let mount = cluster.with_kernel(Some(options)).add_mount("mount").await;
            let [appender, reader] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
            let path = Path::new(&mount.get_kernel().root, "file");
            let log = appender.open_file(&path, libc::O_WRONLY | libc::O_APPEND).await.unwrap();
            let file = reader.open_file(&path, libc::O_RDONLY).await.unwrap();
            // The `read` passes its GETATTR first, and then sends the READ of the last page.
            reader.delay_next_reply(Duration::from_millis(300));
            let append_and_truncate = async {
                world.sleep(Duration::from_millis(100)).await;
                for part in vec![2; append_length].chunks(30_000) {
                    appender.write_range(&log, 0, part).await.unwrap();
                }
                other.client.set_attributes(inode, Some(10), Default::default()).await.unwrap();
                appender.delay_next_reply(Duration::from_millis(300));
                appender.write_range(&log, 0, &[3]).await.unwrap();
            };
            let end = 2000 + append_length;
            let (data, ()) =
                futures::join!(reader.read_range(&file, end - 1..end), append_and_truncate);
            let data = data.unwrap();
            assert!(data == [2] || data.is_empty(), "[wrong data] {data:?}");
        });
    }
}

/// The scenario of seed 466 in `journal/bugs/untraced-seeds.md`.
#[test]
fn slow_read_restores_no_bytes_of_a_page_that_is_shortened_and_extended() {
    for seed in 0..12 {
        run_on_mapped_file(seed, async |(thread, file), _| {
            let (reader, world) = (Thread::new(&thread.kernel), &thread.kernel.world);
            let generate_delay =
                || world.generate_duration(Duration::ZERO..=Duration::from_millis(4));
            for round in 0..ROUND_COUNT {
                thread.truncate_file(file, 22_321).await.unwrap();
                assert!(thread.store_range(file, 22_221, &[2; 100]).await.unwrap());
                if round % 4 > 0 {
                    thread.sync_file(file).await.unwrap();
                    thread.kernel.reclaim_memory(1.0);
                }
                let read_slowly = async {
                    world.sleep(generate_delay()).await;
                    reader.delay_next_reply(generate_delay() * [1, 100][round % 2]);
                    reader.splice_range(file, 20_000..30_000).await.unwrap();
                };
                let resize_file = async {
                    world.sleep(generate_delay()).await;
                    thread.truncate_file(file, 22_304).await.unwrap();
                    assert!(thread.store_range(file, 22_300, &[3; 4]).await.unwrap());
                    match seed / 4 {
                        0 => thread.truncate_file(file, 22_316).await,
                        1 => thread.allocate_range(file, 22_304..22_316, false).await,
                        _ => thread.write_range(file, 22_315, &[0]).await,
                    }
                    .unwrap();
                    thread.read_range(file, 22_300..30_000).await.unwrap()
                };
                let data = futures::join!(read_slowly, resize_file).1;
                assert_eq!(data, [&[3; 4][..], &[0; 12]].concat(), "round {round}");
                thread.sync_file(file).await.unwrap();
                assert_eq!(thread.read_range(file, 22_300..30_000).await.unwrap(), data);
            }
        });
    }
}

/// The write is beyond the kernel's size, but does not extend the file.
#[test]
fn page_fault_that_waits_for_the_size_has_a_later_write() {
    for seed in 0..24 {
        Simulation::new(seed).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let other = cluster.add_mount("other").await;
            let location = create_location(InodeId::ROOT, "file");
            let inode = other.write_file(&location, &[1; 100]).await.unwrap();
            let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("mount").await;
            let [writer, mapper] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
            let path = Path::new(&mount.get_kernel().root, "file");
            let file = mapper.open_file(&path, libc::O_RDWR).await.unwrap();
            let direct_file = writer.open_file(&path, libc::O_WRONLY).await.unwrap();
            mapper.map_file(&file).await;
            let remote_file = other.open_for_writing(inode).await.unwrap();
            other.client.write(remote_file.handle, 100, &[1; 200]).await.unwrap();
            other.client.fsync(remote_file.handle).await.unwrap();
            mount.client.get_open_files().lease_file_data(inode).await.unwrap();
            let write_byte = async {
                world.sleep(Duration::from_micros(10 * seed)).await;
                writer.write_range(&direct_file, 200, &[2]).await.unwrap();
            };
            assert!(futures::join!(mapper.store_range(&file, 0, &[3]), write_byte).0.unwrap());
            mapper.sync_file(&file).await.unwrap();
            let data = mapper.read_range(&file, ALL_BYTES).await.unwrap();
            assert_eq!((data.len(), data[0], data[200]), (300, 3, 2));
        });
    }
}

#[test]
fn starved_stat_from_before_the_open_discards_no_store() {
    store_beside_starved_stat(Visibility::Full);
}

#[test]
#[should_panic(expected = "lost store")]
fn known_issue_starved_stat_of_a_hidden_thread_discards_no_store() {
    store_beside_starved_stat(Visibility::Hidden);
}

fn store_beside_starved_stat(visibility: Visibility) {
    Simulation::new(0).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let other = cluster.add_mount("other").await;
        let location = create_location(InodeId::ROOT, "file");
        let inode = other.write_file(&location, &[1; 100]).await.unwrap();
        let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("mount").await;
        let [observer, mapper] = [visibility, Visibility::Full]
            .map(|visibility| Thread::with_visibility(mount.get_kernel(), visibility));
        let path = Path::new(&mount.get_kernel().root, "file");
        // This keeps the kernel's inode, but no handle.
        let kernel_inode = observer.open_file(&path, libc::O_RDONLY).await.unwrap().inode.clone();
        world.sleep(Duration::from_millis(100)).await;
        other.client.set_attributes(inode, Some(200), Default::default()).await.unwrap();
        observer.delay_next_truncation(Duration::from_millis(300));
        let store_byte = async {
            world.sleep(Duration::from_millis(100)).await;
            let file = mapper.open_file(&path, libc::O_RDWR).await.unwrap();
            mapper.truncate_file(&file, 300).await.unwrap();
            mapper.map_file(&file).await;
            assert!(mapper.store_range(&file, 250, &[2]).await.unwrap());
            file
        };
        let (status, file) = futures::join!(observer.stat_inode(&kernel_inode), store_byte);
        assert_eq!(status.unwrap().size, 200);
        mapper.sync_file(&file).await.unwrap();
        assert_eq!(mapper.read_range(&file, 250..251).await.unwrap(), [2], "lost store");
    });
}

#[test]
#[should_panic(expected = "the append is torn")]
fn known_issue_split_append_is_atomic_although_its_writer_starves_between_the_parts() {
    // This seed selects hidden callers.
    run_on_mapped_file(1, async |(thread, file), (other, handle)| {
        file.set_append_flag();
        thread.delay_next_reply(Duration::from_secs(5));
        let append_remotely = async {
            thread.kernel.world.sleep(Duration::from_secs(3)).await;
            other.client.append(handle, &[3]).await?;
            other.client.fsync(handle).await
        };
        futures::try_join!(thread.write_range(file, 0, &[2; PAGE_SIZE]), append_remotely).unwrap();
        thread.sync_file(file).await.unwrap();
        let data = thread.read_range(file, ALL_BYTES).await.unwrap();
        assert_eq!(data.len(), 101 + PAGE_SIZE);
        assert!([data[100], data[100 + PAGE_SIZE]].contains(&3), "the append is torn");
    });
}
