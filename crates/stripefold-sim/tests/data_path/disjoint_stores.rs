//! Two mounts store to their own bytes of one page while the size of its file changes, or without a copy of it.

use std::time::Duration;

use futures::future::join_all;
use stripefold_protocol::InodeId;
use stripefold_sim::kernel::{KernelOptions, Path, Thread};
use stripefold_sim::{ClusterOptions, SimulatedCluster, create_location};
use stripefold_sim_platform::Simulation;

use crate::mapped_pages::evict_copies;

const ROUND_COUNT: usize = 20;

#[derive(Clone, Copy, Debug)]
enum SizeChange {
    /// Through a second descriptor of each mount.
    Append,
    /// By a third mount.
    RemoteAppend,
    /// To a size above the stored bytes.
    Truncation,
}

/// Returns the number of failed `fsync` calls. Each store must be saved all the same.
fn count_refused_stores(seed: u64, change: SizeChange) -> usize {
    Simulation::new(seed).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let other = cluster.add_mount("other").await;
        let location = create_location(InodeId::ROOT, "file");
        let inode = other.write_file(&location, &[0; 100]).await.unwrap();
        let remote_file = other.open_for_writing(inode).await.unwrap();
        let cluster = cluster.with_kernel(Some(KernelOptions::HEALTHY));
        let wait =
            || world.sleep(world.generate_duration(Duration::ZERO..=Duration::from_millis(4)));
        let store_bytes = async |index: usize| {
            let mount = cluster.add_mount(&format!("mount-{index}")).await;
            let (thread, root) = (Thread::new(mount.get_kernel()), &mount.get_kernel().root);
            let path = Path::new(root, "file");
            let file = thread.open_file(&path, libc::O_RDWR).await.unwrap();
            let log = thread.open_file(&path, libc::O_WRONLY | libc::O_APPEND).await.unwrap();
            thread.map_file(&file).await;
            let mut refusal_count = 0;
            for round in 0..ROUND_COUNT {
                let offset = 2 * round + index;
                assert!(thread.store_range(&file, offset, &[1]).await.unwrap(), "SIGBUS");
                wait().await;
                match change {
                    SizeChange::Append => thread.write_range(&log, 0, &[2; 10]).await,
                    SizeChange::RemoteAppend => {
                        other.client.append(remote_file.handle, &[2; 10]).await.unwrap();
                        other.client.fsync(remote_file.handle).await
                    }
                    SizeChange::Truncation => thread.truncate_file(&file, 100 + offset % 4).await,
                }
                .unwrap();
                wait().await;
                refusal_count += usize::from(thread.sync_file(&file).await.is_err());
                assert_eq!(other.read_file(inode).await.unwrap()[offset], 1, "[durability]");
            }
            // The other mount must not wait for the leases of this one.
            (refusal_count, mount)
        };
        join_all([0, 1].map(store_bytes)).await.iter().map(|(count, _)| count).sum()
    })
}

fn check_stores(change: SizeChange) {
    let counts = Vec::from_iter((0..8).map(|seed| count_refused_stores(seed, change)));
    assert_eq!(counts, [0; 8], "refused stores of each seed beside {change:?}");
}

#[test]
fn disjoint_stores_outlast_appends_of_both_mounts() {
    check_stores(SizeChange::Append);
}

#[test]
fn disjoint_stores_outlast_appends_of_a_third_mount() {
    check_stores(SizeChange::RemoteAppend);
}

#[test]
#[should_panic(expected = "refused stores of each seed")]
fn known_issue_disjoint_stores_outlast_truncations_by_both_mounts() {
    check_stores(SizeChange::Truncation);
}

#[test]
fn disjoint_stores_to_a_fragmented_file_need_no_copy_after_an_own_commit() {
    Simulation::new(0).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let other = cluster.add_mount("other").await;
        let write_file = async |name: &str| {
            other.write_file(&create_location(InodeId::ROOT, name), &[1; 4000]).await.unwrap()
        };
        let (inode, sparse_inode) = (write_file("file").await, write_file("sparse").await);
        other.client.set_attributes(sparse_inode, Some(1 << 30), Default::default()).await.unwrap();
        let fragmented_file = other.open_for_writing(inode).await.unwrap();
        let handle = fragmented_file.handle;
        for index in 1..20 {
            other.client.write(handle, 100 * index, &[1]).await.unwrap();
        }
        other.client.fsync(handle).await.unwrap();
        let cluster = cluster.with_kernel(Some(KernelOptions::HEALTHY));
        let map_file = async |name| {
            let mount = cluster.add_mount(name).await;
            let thread = Thread::new(mount.get_kernel());
            let path = Path::new(&mount.get_kernel().root, "file");
            let file = thread.open_file(&path, libc::O_RDWR).await.unwrap();
            thread.map_file(&file).await;
            (mount, thread, file)
        };
        let (mount, thread, file) = map_file("local").await;
        let (_remote_mount, remote_thread, remote_file) = map_file("remote").await;
        assert!(thread.store_range(&file, 0, &[2]).await.unwrap());
        thread.sync_file(&file).await.unwrap();
        let sparse_file = mount.open_for_writing(sparse_inode).await.unwrap();
        mount.client.get_open_files().allow_mapping(sparse_file.handle).unwrap();
        evict_copies(&mount.client, sparse_file.handle).await;
        assert!(thread.store_range(&file, 1, &[3]).await.unwrap());
        assert!(remote_thread.store_range(&remote_file, 2, &[4]).await.unwrap());
        remote_thread.sync_file(&remote_file).await.unwrap();
        thread.sync_file(&file).await.expect("the page was refused");
        assert_eq!(other.read_file(inode).await.unwrap()[..4], [2, 3, 4, 1]);
    });
}
