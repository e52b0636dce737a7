//! The open files that a lock examines.

use std::cell::Cell;
use std::time::Duration;

use stripefold_protocol::InodeId;
use stripefold_sim::kernel::{KernelOptions, Path, Thread};
use stripefold_sim::{ClusterOptions, SimulatedCluster, create_location};
use stripefold_sim_platform::Simulation;

const FILE_COUNT: usize = 20;

/// In a busy directory, each open file has a lease of its own data.
fn check_refreshes(is_directory_busy: bool) {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let writer = cluster.add_mount("writer").await;
        let reader = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("reader").await;
        let (root, thread) = (&reader.get_kernel().root, Thread::new(reader.get_kernel()));
        let mut files = Vec::new();
        for name in (0..FILE_COUNT).map(|index| index.to_string()) {
            let inode = writer.write_file(&create_location(InodeId::ROOT, &name), &[0]).await;
            let file = thread.open_file(&Path::new(root, &name), libc::O_RDONLY).await.unwrap();
            assert_eq!(thread.splice_range(&file, 0..10).await.unwrap(), [0]);
            files.push((inode.unwrap(), file));
        }
        let (lock_file, open_files) = (&files[0].1, reader.client.get_open_files());
        let count_examined_files = || {
            let count = Cell::new(0);
            let unverified =
                open_files.list_unverified_files(|_| count.replace(count.get() + 1) > FILE_COUNT);
            count.get() + unverified.len()
        };
        for (round, (inode, file)) in files.iter().enumerate().skip(1).take(4) {
            let mut counts = Vec::new();
            for step in 0..200 {
                if is_directory_busy {
                    writer.make_directory(InodeId::ROOT, format!("{round}-{step}")).await.unwrap();
                }
                world.sleep(Duration::from_millis(50)).await;
                thread.lock_file(lock_file).await.unwrap();
                counts.push(count_examined_files());
                if step >= 100 && counts.ends_with(&[0]) {
                    break;
                }
            }
            assert!(counts.ends_with(&[0]), "each lock examines files again: {counts:?}");
            let remote_file = writer.open_for_writing(*inode).await.unwrap();
            writer.client.write(remote_file.handle, 0, &[1, 2]).await.unwrap();
            remote_file.close().await.unwrap();
            thread.lock_file(lock_file).await.unwrap();
            assert_eq!(thread.splice_range(file, 0..10).await.unwrap(), [1, 2]);
        }
    });
}

#[test]
fn lock_examines_a_file_again_only_after_the_lease_of_its_directory() {
    check_refreshes(false);
}

#[test]
fn lock_examines_a_file_again_only_after_the_lease_of_its_data() {
    check_refreshes(true);
}
