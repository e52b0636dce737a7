//! A script whose mount pauses for longer than its session right after its changes have returned.

use stripefold_protocol::{Errno, InodeId, Result};
use stripefold_sim::kernel::{KernelOptions, Path, Thread, Visibility};
use stripefold_sim::{ClusterOptions, KernelJobs, SimulatedCluster};
use stripefold_sim_platform::Simulation;

async fn change_all_modes(thread: &Thread) -> Result<()> {
    let root = thread.resolve_directory(KernelJobs::PATH).await?;
    let name = thread.list_directory(&root).await?.remove(0);
    let name = String::from_utf8_lossy(name.as_bytes());
    let directory =
        thread.resolve_directory(&format!("{}/{name}/output", KernelJobs::PATH)).await?;
    for name in thread.list_directory(&directory).await? {
        thread.change_mode(&Path(directory.clone(), name), 0o644).await?;
    }
    Ok(())
}

/// Another mount lists the job's files during the pause, and changes them if `has_conflict`.
fn run_paused_job(visibility: Visibility, has_conflict: bool) -> Result<()> {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let cluster =
            cluster.with_kernel(Some(KernelOptions { visibility, ..KernelOptions::HEALTHY }));
        let (mount, other_mount) =
            (cluster.add_mount("job").await, cluster.add_mount("other").await);
        let root = other_mount.make_directory(InodeId::ROOT, KernelJobs::PATH).await.unwrap();
        other_mount.own_children(root).await.unwrap();
        let [thread, other_thread] =
            [&mount, &other_mount].map(|mount| Thread::new(mount.get_kernel()));
        let jobs = KernelJobs::default();
        // Otherwise the changes can be saved before the pause.
        let isolate_mount = || world.get_network().isolate_machine(&mount.machine);
        let pause = async {
            mount.machine.pause();
            jobs.check_jobs(&other_thread).await.unwrap();
            if has_conflict {
                change_all_modes(&other_thread).await.unwrap();
            }
            world.get_network().reconnect_machine(&mount.machine);
            mount.machine.resume();
        };
        let result = jobs.run_job(&thread, isolate_mount, pause).await;
        assert!(mount.client.count_replays() > 0);
        jobs.check_jobs(&other_thread).await.unwrap();
        result
    })
}

#[test]
fn paused_job_publishes_with_all_of_its_changes() {
    for visibility in [Visibility::Full, Visibility::Hidden] {
        assert_eq!(run_paused_job(visibility, false), Ok(()));
    }
}

#[test]
fn paused_job_whose_changes_conflict_publishes_nothing() {
    for visibility in [Visibility::Full, Visibility::Hidden] {
        assert_eq!(run_paused_job(visibility, true), Err(Errno::Io.into()));
    }
}
