//! Two mounts store to their own bytes of one page while the size of its file changes.

use std::time::Duration;

use futures::future::join_all;
use stripefold_protocol::InodeId;
use stripefold_sim::kernel::{KernelOptions, Path, Thread};
use stripefold_sim::{ClusterOptions, SimulatedCluster, create_location};
use stripefold_sim_platform::Simulation;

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
