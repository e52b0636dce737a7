//! Threads on several mounts make the same rename at once.

use std::time::Duration;

use futures::future::{join, join_all};
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{Errno, Error, FileKind, InodeId, Name, Result};
use stripefold_sim::kernel::{KernelOptions, Path, Thread, Visibility};
use stripefold_sim::{ClusterOptions, SimulatedCluster, SimulatedMount, create_location};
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

/// Counts the opens that get `ESTALE` while another mount keeps exchanging the names of two files.
async fn count_stale_opens(world: World, visibility: Visibility) -> usize {
    let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
    let writer = cluster.add_mount("writer").await;
    let directory = writer.make_directory(InodeId::ROOT, "directory").await.unwrap();
    let names = ["first", "second"];
    let locations = names.map(|name| create_location(directory, name));
    for location in &locations {
        writer.make_node(location, FileKind::Regular).await.unwrap();
    }
    let options = KernelOptions { visibility, ..KernelOptions::HEALTHY };
    let mount = cluster.with_kernel(Some(options)).add_mount("opener").await;
    let end_time = world.now() + Duration::from_secs(6);
    let exchange_names = async {
        while world.now() < end_time {
            writer.rename(&locations[0], &locations[1], RenameMode::Exchange).await.unwrap();
            world.sleep(world.generate_duration(Duration::ZERO..=Duration::from_millis(10))).await;
        }
    };
    let open_files = async |_| {
        let (thread, mut stale_count) = (Thread::new(mount.get_kernel()), 0);
        let directory = thread.resolve_directory("directory").await.unwrap();
        while world.now() < end_time {
            let path = Path::new(&directory, world.choose_item(&names));
            match thread.open_file(&path, *world.choose_item(&[0, libc::O_CREAT])).await {
                Err(Error::Posix(Errno::Stale)) => stale_count += 1,
                result => drop(result.unwrap()),
            }
            world.sleep(world.generate_duration(Duration::ZERO..=Duration::from_millis(5))).await;
        }
        stale_count
    };
    join(join_all((0..3).map(open_files)), exchange_names).await.0.into_iter().sum()
}

fn check_racing_opens(visibility: Visibility) {
    for seed in 0..crate::get_seed_count(2) {
        let count = Simulation::new(seed).run(|world| count_stale_opens(world, visibility));
        assert_eq!(count, 0, "[wrong error] opens got ESTALE with {visibility:?}, seed {seed}");
    }
}

#[test]
fn opens_with_a_thread_id_outlast_remote_renames() {
    use Visibility::*;
    [Full, UnknownSystemCalls, Hidden].into_iter().for_each(check_racing_opens);
}

#[test]
#[should_panic(expected = "opens got ESTALE with OtherNamespace")]
fn known_issue_opens_without_a_thread_id_outlast_remote_renames() {
    check_racing_opens(Visibility::OtherNamespace);
}

/// Removes or replaces a name while another mount exchanges its directory, which has an entry, with an
/// empty one. Returns the number of calls that have failed with `ESTALE`.
async fn race_removals_with_exchanges(world: World, visibility: Visibility) -> usize {
    let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
    let mover = cluster.add_mount("mover").await;
    let mut parents = Vec::new();
    for name in ["0", "1"] {
        parents.push(mover.make_directory(InodeId::ROOT, name).await.unwrap());
    }
    let options = KernelOptions { visibility, ..KernelOptions::HEALTHY };
    let mount = cluster.with_kernel(Some(options)).add_mount("remover").await;
    let sleep = || world.sleep(world.generate_duration(Duration::ZERO..=Duration::from_millis(3)));
    let mut stale_count = 0;
    for round in 0..4 * ROUND_COUNT {
        let (thread, mut names) = (Thread::new(mount.get_kernel()), Vec::new());
        for (index, prefix) in [(0, "current"), (round % 2, "old"), (0, "new")] {
            let name = format!("{prefix}-{round}");
            let inode = mover.make_directory(parents[index], &name).await.unwrap();
            let parent = thread.resolve_directory(&index.to_string()).await.unwrap();
            names.push((inode, create_location(parents[index], &name), Path::new(&parent, &name)));
        }
        let [(moved, current, current_path), (_, old, old_path), (_, _, new_path)] = &names[..]
        else {
            unreachable!()
        };
        mover.make_directory(*moved, "entry").await.unwrap();
        for _ in 0..world.generate_in_range(0..3) {
            world.sleep(Duration::from_millis(500)).await;
            thread.stat_path(current_path).await.unwrap();
        }
        let (dentry, _) = thread.stat_path(current_path).await.unwrap();
        let exchange = async {
            sleep().await;
            mover.rename(current, old, RenameMode::Exchange).await.unwrap();
        };
        let remove = async {
            sleep().await;
            loop {
                let result = match round / 2 % 2 {
                    0 => thread.remove_name(current_path, FileKind::Directory).await,
                    _ => thread.rename_path(new_path, current_path, RenameMode::Replace).await,
                };
                match result.map_err(|error| error.to_errno()) {
                    Err(Errno::NotEmpty) => {}
                    Err(Errno::Stale) => stale_count += 1,
                    result => break result.unwrap(),
                }
            }
        };
        let lookups = [current_path, old_path, current_path].map(async |path| {
            let thread = Thread::new(mount.get_kernel());
            for _ in 0..4 {
                sleep().await;
                drop(thread.stat_path(path).await);
            }
        });
        futures::join!(exchange, remove, join_all(lookups));
        let is_dead = dentry.get_inode().unwrap().is_dead();
        assert!(
            !is_dead,
            "[stale answer] {visibility:?}, round {round}: the moved directory is dead"
        );
    }
    stale_count
}

#[test]
fn removal_of_a_name_leaves_its_moved_directory_alive() {
    use Visibility::*;
    for visibility in [Full, UnknownSystemCalls, Hidden, OtherNamespace, Mixed] {
        for seed in 0..crate::get_seed_count(2) {
            let stale_count =
                Simulation::new(seed).run(|world| race_removals_with_exchanges(world, visibility));
            eprintln!("{visibility:?}, seed {seed}: {stale_count} calls got ESTALE");
        }
    }
}

/// Each of three mounts moves two directories between two parents, and opens paths below those of all mounts.
/// Returns the number of opens that have failed with `ESTALE`.
async fn race_path_walks_with_moves(world: World) -> usize {
    let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
    let creator = cluster.add_mount("creator").await;
    let parent = creator.make_directory(InodeId::ROOT, "0").await.unwrap();
    creator.make_directory(InodeId::ROOT, "1").await.unwrap();
    for index in 0..6 {
        let mut directory = creator.make_directory(parent, index.to_string()).await.unwrap();
        for _ in 0..4 {
            directory = creator.make_directory(directory, "s").await.unwrap();
        }
    }
    let cluster = cluster.with_kernel(Some(KernelOptions::HEALTHY));
    let add_mount = async |index| cluster.add_mount(&format!("mount-{index}")).await;
    let mounts = join_all((0..3).map(add_mount)).await;
    world.get_network().set_latency(Duration::from_millis(1)..=Duration::from_millis(2));
    let end_time = world.now() + Duration::from_secs(15);
    let move_directory = async |index: usize| {
        let (thread, mut paths) = (Thread::new(mounts[index / 2].get_kernel()), Vec::new());
        for name in ["0", "1"] {
            paths.push(Path::new(&thread.resolve_directory(name).await.unwrap(), index));
        }
        while world.now() < end_time {
            thread.rename_path(&paths[0], &paths[1], RenameMode::Replace).await.unwrap();
            paths.reverse();
        }
    };
    let open_paths = async |index: usize| {
        let (thread, mut stale_count) = (Thread::new(mounts[index / 4].get_kernel()), 0);
        while world.now() < end_time {
            let path = format!(
                "{}/{}/s/s/s/s",
                world.generate_in_range(0..2),
                world.generate_in_range(0..3)
            );
            let open =
                async { thread.list_directory(&thread.resolve_directory(&path).await?).await };
            match open.await.map_err(|error| error.to_errno()) {
                Err(Errno::Stale) => stale_count += 1,
                Err(Errno::NotFound) => {}
                result => drop(result.unwrap()),
            }
            world.sleep(Duration::from_millis(2)).await;
        }
        stale_count
    };
    let (opens, moves) = (join_all((0..12).map(open_paths)), join_all((0..6).map(move_directory)));
    join(opens, moves).await.0.into_iter().sum()
}

#[test]
fn path_walks_outlast_moves_of_their_directories_by_all_mounts() {
    let seeds = 0..crate::get_seed_count(2);
    let counts =
        Vec::from_iter(seeds.map(|seed| Simulation::new(seed).run(race_path_walks_with_moves)));
    assert!(counts.iter().all(|count| *count == 0), "[wrong error] opens got ESTALE: {counts:?}");
}

/// Removes or replaces a name while another mount keeps exchanging its empty directory with another one, and
/// `reader_count` threads keep looking it up. The two are in `parent_count` directories.
/// Returns the number of calls that have failed with `ESTALE`.
async fn race_removals_with_repeated_exchanges(
    world: World,
    visibility: Visibility,
    (reader_count, parent_count): (usize, usize),
) -> usize {
    let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
    let mover = cluster.add_mount("mover").await;
    let mut parents = Vec::new();
    for index in 0..parent_count {
        parents.push(mover.make_directory(InodeId::ROOT, index.to_string()).await.unwrap());
    }
    let options = KernelOptions { visibility, ..KernelOptions::HEALTHY };
    let mount = cluster.with_kernel(Some(options)).add_mount("remover").await;
    let sleep = || world.sleep(world.generate_duration(Duration::ZERO..=Duration::from_millis(3)));
    let mut stale_count = 0;
    for round in 0..4 * ROUND_COUNT {
        let (thread, mut names) = (Thread::new(mount.get_kernel()), Vec::new());
        for (index, prefix) in [(0, "current"), (parent_count - 1, "old"), (0, "new")] {
            let name = format!("{prefix}-{round}");
            let inode = mover.make_directory(parents[index], &name).await.unwrap();
            let path =
                Path::new(&thread.resolve_directory(&index.to_string()).await.unwrap(), &name);
            let dentry = thread.stat_path(&path).await.unwrap().0;
            names.push((create_location(parents[index], name), path, inode, dentry));
        }
        let [(first, current, ..), (second, old, ..), (_, new, ..)] = &names[..] else {
            unreachable!()
        };
        let has_ended = std::cell::Cell::new(false);
        let exchange = async {
            while !has_ended.get()
                && mover.rename(first, second, RenameMode::Exchange).await.is_ok()
            {}
        };
        let remove = async {
            sleep().await;
            let result = match round % 2 {
                0 => thread.remove_name(current, FileKind::Directory).await,
                _ => thread.rename_path(new, current, RenameMode::Replace).await,
            };
            has_ended.set(true);
            match result {
                Err(Error::Posix(Errno::Stale)) => stale_count += 1,
                result => result.unwrap(),
            }
        };
        let lookups = (0..reader_count).map(async |_| {
            let thread = Thread::new(mount.get_kernel());
            while !has_ended.get() {
                drop(thread.stat_path(current).await);
                sleep().await;
            }
        });
        futures::join!(exchange, remove, join_all(lookups));
        let moved_id = mover.lookup(second).await.unwrap().unwrap();
        let held_dentry = names.iter().find(|name| name.2 == moved_id).unwrap().3.clone();
        for dentry in [held_dentry, thread.stat_path(old).await.unwrap().0] {
            assert!(!dentry.get_inode().unwrap().is_dead(), "[stale answer] round {round}");
        }
    }
    stale_count
}

fn check_removals_beside_repeated_exchanges(visibility: Visibility, counts: (usize, usize)) {
    let counts = Vec::from_iter((0..crate::get_seed_count(2)).map(|seed| {
        Simulation::new(seed)
            .run(|world| race_removals_with_repeated_exchanges(world, visibility, counts))
    }));
    assert!(
        counts.iter().all(|count| *count == 0),
        "[wrong error] removals got ESTALE: {counts:?}"
    );
}

#[test]
fn removal_outlasts_repeated_exchanges_of_its_directory() {
    check_removals_beside_repeated_exchanges(Visibility::Full, (3, 1));
    check_removals_beside_repeated_exchanges(Visibility::Full, (0, 2));
    check_removals_beside_repeated_exchanges(Visibility::Hidden, (0, 1));
}

#[test]
#[should_panic(expected = "removals got ESTALE")]
fn known_issue_removal_without_a_thread_id_outlasts_repeated_exchanges() {
    check_removals_beside_repeated_exchanges(Visibility::OtherNamespace, (0, 1));
}
