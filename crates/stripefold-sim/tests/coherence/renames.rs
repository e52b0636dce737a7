//! Threads on several mounts make the same rename at once.

use std::time::Duration;

use futures::future::{join, join_all};
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{Errno, FileKind, InodeId, Name, Result};
use stripefold_sim::kernel::{KernelOptions, Path, Thread, Visibility};
use stripefold_sim::{ClusterOptions, SimulatedCluster, SimulatedMount};
use stripefold_sim_platform::{Simulation, World};

const ROUND_COUNT: usize = 24;

/// Each thread is paired with its source and target.
async fn rename_concurrently(
    world: &World,
    threads: &[(Thread, [Path; 2])],
    mode: RenameMode,
    paused_mount: Option<&SimulatedMount>,
) -> Vec<Result<()>> {
    let should_cache_names = world.generate_bool(0.5);
    for _ in (0..4).filter(|_| should_cache_names) {
        world.sleep(Duration::from_millis(500)).await;
        for (thread, paths) in threads {
            thread.stat_path(world.choose_item(paths)).await.unwrap();
        }
    }
    let rename = async |(thread, [source, target]): &(Thread, [Path; 2])| {
        world.sleep(world.generate_duration(Duration::ZERO..=Duration::from_millis(10))).await;
        thread.rename_path(source, target, mode).await
    };
    let pause = join_all(paused_mount.map(|mount| pause_mount(world, mount)));
    join(join_all(threads.iter().map(rename)), pause).await.0
}

/// Stops the process of `mount` during the renames, for longer than its leases and two sweep periods.
async fn pause_mount(world: &World, mount: &SimulatedMount) {
    world.sleep(world.generate_duration(Duration::ZERO..=Duration::from_millis(15))).await;
    mount.machine.pause();
    world.sleep(Duration::from_secs(6)).await;
    mount.machine.resume();
}

async fn run_rounds(world: World, visibility: Visibility, has_pauses: bool) {
    let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
    let (setup, mut mounts, mut directories) =
        (cluster.add_mount("setup").await, Vec::new(), Vec::new());
    let cluster = cluster.with_kernel(Some(KernelOptions { visibility, ..KernelOptions::HEALTHY }));
    for index in 0..2 {
        directories.push(setup.make_directory(InodeId::ROOT, index.to_string()).await.unwrap());
        mounts.push(cluster.add_mount(&format!("mount-{index}")).await);
    }
    for round in 0..ROUND_COUNT {
        let names = [(0, "source"), (round % 2, "target"), (1, "link")]
            .map(|(index, prefix)| (index, format!("{prefix}-{round}")));
        let [source, target, link] = &names
            .each_ref()
            .map(|(index, name)| (directories[*index], Name::new(name.as_bytes()).unwrap()));
        let inode = setup.make_node(source, FileKind::Regular).await.unwrap();
        setup.make_node(target, FileKind::Regular).await.unwrap();
        if world.generate_bool(0.5) {
            setup.link(inode, link).await.unwrap();
        }
        let mut threads = Vec::new();
        for mount in mounts.iter().chain(&mounts) {
            let thread = Thread::new(mount.get_kernel());
            let resolve_path = async |(index, name): &(usize, String)| {
                Path::new(&thread.resolve_directory(&index.to_string()).await.unwrap(), name)
            };
            let paths = [resolve_path(&names[0]).await, resolve_path(&names[1]).await];
            threads.push((thread, paths));
        }
        for mode in [RenameMode::Exchange, RenameMode::Replace] {
            let results =
                rename_concurrently(&world, &threads, mode, has_pauses.then(|| &mounts[0])).await;
            let success_count = results.iter().flatten().count();
            let is_right = match mode {
                RenameMode::Exchange => {
                    (setup.lookup(source).await.unwrap() == Some(inode)) == (success_count % 2 == 0)
                }
                _ => success_count == 1,
            };
            assert!(
                is_right,
                "[stale answer] {visibility:?}, round {round}, {mode:?}: {results:?}"
            );
            assert!(
                !results.contains(&Err(Errno::Stale.into())),
                "[wrong error] {visibility:?}, round {round}, {mode:?}: {results:?}"
            );
        }
    }
}

#[test]
fn rename_has_one_winner_and_no_exchange_is_lost() {
    use Visibility::*;
    for visibility in [Full, UnknownSystemCalls, Hidden, OtherNamespace, Mixed] {
        for seed in 0..crate::get_seed_count(2) {
            Simulation::new(seed).run(|world| run_rounds(world, visibility, false));
        }
    }
}

#[test]
fn pause_of_a_mount_loses_no_exchange() {
    for visibility in [Visibility::Full, Visibility::Mixed] {
        for seed in 0..crate::get_seed_count(2) {
            Simulation::new(seed).run(|world| run_rounds(world, visibility, true));
        }
    }
}
