//! Mapped stores while `restart-mount` has suspended the leases. The kernel model has no handover,
//! so these tests call `suspend_leases` as the handover does.

use std::time::Duration;

use stripefold_client::SuspensionCause;
use stripefold_protocol::{Errno, InodeId, Result};
use stripefold_sim::kernel::{KernelOptions, PAGE_SIZE, Path, Thread};
use stripefold_sim::{ClusterOptions, SimulatedCluster, create_location};
use stripefold_sim_platform::Simulation;

/// Stores to byte 0 before another mount commits byte 1, checks that both bytes are saved, and
/// returns the result of `fsync`.
fn sync_disjoint_store(cause: Option<SuspensionCause>) -> Result<()> {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let other = cluster.add_mount("other").await;
        let (location, mut expected) = (create_location(InodeId::ROOT, "file"), [0; PAGE_SIZE]);
        let inode = other.write_file(&location, &expected).await.unwrap();
        let remote_file = other.open_for_writing(inode).await.unwrap();
        let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("mount").await;
        let kernel = mount.get_kernel();
        let (thread, path) = (Thread::new(kernel), Path::new(&kernel.root, "file"));
        world.sleep(Duration::from_secs(2)).await;
        let file = thread.open_file(&path, libc::O_RDWR).await.unwrap();
        thread.map_file(&file).await;
        thread.load_range(&file, 0..1).await.unwrap();
        if let Some(cause) = cause {
            mount.client.suspend_leases(Duration::MAX, cause);
        }
        assert!(thread.store_range(&file, 0, &[1]).await.unwrap(), "SIGBUS");
        other.client.write(remote_file.handle, 1, &[2]).await.unwrap();
        other.client.fsync(remote_file.handle).await.unwrap();
        if let Some(cause) = cause {
            mount.client.suspend_leases(Duration::ZERO, cause);
        }
        let result = thread.sync_file(&file).await;
        expected[..2].copy_from_slice(&[1, 2]);
        let content = other.read_file(inode).await.unwrap();
        assert!(content == expected[..], "[wrong data] the file starts with {:?}", &content[..2]);
        result
    })
}

#[test]
fn disjoint_store_under_a_lease_is_saved() {
    sync_disjoint_store(None).unwrap();
}

#[test]
fn disjoint_store_outlasts_a_restart_of_the_mount() {
    sync_disjoint_store(Some(SuspensionCause::Restart)).unwrap();
}

/// The other commit can have returned before a store that has restored a byte of it.
#[test]
fn disjoint_store_is_doubtful_after_a_pause_of_the_machine() {
    assert_eq!(sync_disjoint_store(Some(SuspensionCause::MachinePause)), Err(Errno::Io.into()));
}
