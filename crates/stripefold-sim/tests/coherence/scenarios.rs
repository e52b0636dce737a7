//! Orders of events that the random workload produces too rarely.

use std::time::Duration;

use stripefold_protocol::metadata::{AttributeChanges, RenameMode};
use stripefold_protocol::{FileKind, InodeId, Name};
use stripefold_sim::counters::CounterTotals;
use stripefold_sim::kernel::{KernelOptions, Path, Thread, Visibility};
use stripefold_sim::{ClusterOptions, SimulatedCluster, create_location};
use stripefold_sim_platform::Simulation;

#[test]
fn late_reply_does_not_create_an_inode_with_revoked_attributes() {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let writer = cluster.add_mount("writer").await;
        let (inode, name) = (
            writer.make_directory(InodeId::ROOT, "name").await.unwrap(),
            Name::new(b"name").unwrap(),
        );
        let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("reader").await;
        let [starved, other] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        let path = Path(mount.get_kernel().root.clone(), name);
        // The client gets its leases, and the kernel only the attributes of the root.
        for _ in 0..5 {
            world.sleep(Duration::from_millis(300)).await;
            mount.client.lookup(InodeId::ROOT, &path.1).await.unwrap();
            mount.client.get_attributes(inode).await.unwrap();
            other.stat_inode(&path.0).await.unwrap();
        }
        starved.delay_next_reply(Duration::from_millis(200));
        let change_mode = async {
            world.sleep(Duration::from_millis(50)).await;
            let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
            writer.client.set_attributes(inode, None, changes).await.unwrap();
        };
        futures::join!(starved.stat_path(&path), change_mode).0.unwrap();
        let (_, found) = other.stat_path(&path).await.unwrap();
        assert_eq!(
            found.map(|found| (found.inode, found.mode)),
            Some((inode, 0o700)),
            "[stale answer]"
        );
    });
}

#[test]
fn slow_repetition_of_a_change_meets_no_new_hazard() {
    let counters = CounterTotals::default();
    let _recorder = metrics::set_default_local_recorder(&counters);
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let writer = cluster.add_mount("writer").await;
        let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("mount").await;
        let [changer, reader] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        let root = mount.get_kernel().root.clone();
        let create_path = |name: &str| Path::new(&root, name);
        let cache_names = async || {
            for index in 0..300 {
                world.sleep(Duration::from_millis(10)).await;
                reader.stat_path(&create_path(&index.to_string())).await.unwrap();
            }
        };
        cache_names().await;
        writer.make_directory(InodeId::ROOT, "first").await.unwrap();
        // The purge waits for this lock, so the change gets `ESTALE`.
        let lock = root.lock.write().await;
        let (start, delay) = (world.now(), Duration::from_secs(5));
        changer.delay_next_reply(delay);
        let revoke_names_again = async {
            world.sleep(Duration::from_millis(50)).await;
            drop(lock);
            cache_names().await;
            let _lock = root.lock.write().await;
            world.sleep(start + delay + Duration::from_millis(100) - world.now()).await;
            writer.make_directory(InodeId::ROOT, "second").await.unwrap();
        };
        let path = create_path("name");
        let change = changer.make_node(&path, FileKind::Directory);
        futures::join!(change, revoke_names_again).0.unwrap();
        let stall = world.now() - start - delay;
        assert!(stall < Duration::from_millis(500), "[stall] the change waited for {stall:?}");
    });
    assert_eq!(counters.get_total("stripefold_fuse_repeated_changes_total"), 1);
}

#[test]
fn older_reply_does_not_make_a_path_walk_use_the_previous_mode() {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let writer = cluster.add_mount("writer").await;
        let inode = writer.make_directory(InodeId::ROOT, "directory").await.unwrap();
        let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("reader").await;
        let [first, second] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        let directory = first.resolve_directory("directory").await.unwrap();
        let set_mode = async |mode| {
            let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
            writer.client.set_attributes(inode, None, changes).await.unwrap();
        };
        world.sleep(Duration::from_secs(1)).await;
        // This ends the lease, so that the next change sends no notification.
        set_mode(directory.get_attributes().mode).await;
        first.delay_next_reply(Duration::from_millis(50));
        second.delay_next_reply(Duration::from_millis(100));
        let walk_after_change = async {
            world.sleep(Duration::from_millis(5)).await;
            set_mode(0o700).await;
            second.stat_path(&Path::new(&directory, "name")).await.unwrap();
        };
        futures::join!(first.stat_inode(&directory), walk_after_change).0.unwrap();
        assert_eq!(directory.get_attributes().mode, 0o700, "[stale answer]");
    });
}

#[test]
fn repeated_rename_meets_no_hazard_in_its_other_directory() {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let writer = cluster.add_mount("writer").await;
        let source_id = writer.make_directory(InodeId::ROOT, "source").await.unwrap();
        let target_id = writer.make_directory(InodeId::ROOT, "target").await.unwrap();
        let location = (source_id, Name::new(b"file").unwrap());
        writer.make_node(&location, FileKind::Regular).await.unwrap();
        let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("mount").await;
        let [changer, reader] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        let source = reader.resolve_directory("source").await.unwrap();
        let target = reader.resolve_directory("target").await.unwrap();
        for id in [source_id, target_id] {
            for _ in 0..170 {
                world.sleep(Duration::from_millis(10)).await;
                for directory in [&source, &target] {
                    reader.stat_path(&Path::new(directory, "second")).await.unwrap();
                }
            }
            writer.make_directory(id, "first").await.unwrap();
        }
        // The purge waits for this lock, so the rename gets `ESTALE` for its target directory.
        let lock = target.lock.write().await;
        let start = world.now();
        changer.delay_next_reply(Duration::from_millis(100));
        let change_source_directory = async {
            world.sleep(Duration::from_millis(50)).await;
            drop(lock);
            let _lock = source.lock.write().await;
            world.sleep(Duration::from_millis(100)).await;
            writer.make_directory(source_id, "second").await.unwrap();
        };
        let paths = [&source, &target].map(|directory| Path::new(directory, "file"));
        let rename = changer.rename_path(&paths[0], &paths[1], RenameMode::Replace);
        futures::join!(rename, change_source_directory).0.unwrap();
        let duration = world.now() - start;
        assert!(duration < Duration::from_millis(500), "[stall] the rename took {duration:?}");
    });
}

#[test]
fn working_directory_follows_remote_moves_right_after_own_changes() {
    use Visibility::*;
    for visibility in [Full, UnknownSystemCalls, Hidden, OtherNamespace] {
        Simulation::new(1).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let cluster =
                cluster.with_kernel(Some(KernelOptions { visibility, ..KernelOptions::HEALTHY }));
            let mounts = [cluster.add_mount("local").await, cluster.add_mount("remote").await];
            let [local, remote] = mounts.each_ref().map(|mount| Thread::new(mount.get_kernel()));
            for index in 0..6 {
                mounts[1].make_directory(InodeId::ROOT, index.to_string()).await.unwrap();
            }
            let resolve_path = async |thread: &Thread, index: usize| {
                Path::new(&thread.resolve_directory(&index.to_string()).await.unwrap(), "moved")
            };
            let move_directory = async |thread: &Thread, index: usize| {
                let (source, target) =
                    (resolve_path(thread, index - 1).await, resolve_path(thread, index).await);
                thread.rename_path(&source, &target, RenameMode::Replace).await.unwrap();
            };
            let path = resolve_path(&local, 0).await;
            let directory = local.make_node(&path, FileKind::Directory).await.unwrap();
            let mut index = 0;
            // In the second round, the first use of the new path is a rename.
            for movers in [&[&remote][..], &[&remote, &local], &[&remote], &[&remote]] {
                local.make_node(&Path::new(&directory, index), FileKind::Regular).await.unwrap();
                for thread in movers {
                    index += 1;
                    move_directory(thread, index).await;
                }
                let (dentry, _) =
                    local.stat_path(&resolve_path(&local, index).await).await.unwrap();
                let id = dentry.get_inode().unwrap().id;
                assert_eq!(id, directory.id, "[stale answer] {visibility:?}, move {index}");
            }
        });
    }
}

/// Makes the file `old`, and lets the kernel of `thread` cache it and the absence of `new`.
async fn cache_old_and_new_names(writer: &Thread, thread: &Thread) -> [Path; 2] {
    writer.make_node(&Path::new(&writer.kernel.root, "old"), FileKind::Regular).await.unwrap();
    let paths = ["old", "new"].map(|name| Path::new(&thread.kernel.root, name));
    for path in paths.iter().cycle().take(10) {
        thread.kernel.world.sleep(Duration::from_millis(200)).await;
        thread.stat_path(path).await.unwrap();
    }
    paths
}

async fn rename_old_to_new(writer: &Thread) {
    let [old, new] = ["old", "new"].map(|name| Path::new(&writer.kernel.root, name));
    writer.rename_path(&old, &new, RenameMode::Replace).await.unwrap();
}

async fn check_presence(thread: &Thread, path: &Path, is_expected: bool) {
    let is_present = thread.stat_path(path).await.unwrap().1.is_some();
    assert_eq!(is_present, is_expected, "[stale answer] for {:?}", path.1);
}

#[test]
fn changed_names_are_invalidated_while_the_directory_stays_locked() {
    Simulation::new(1).run(|world| async move {
        let options =
            KernelOptions { visibility: Visibility::UnknownSystemCalls, ..KernelOptions::HEALTHY };
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default())
            .await
            .with_kernel(Some(options));
        let mounts = [cluster.add_mount("writer").await, cluster.add_mount("reader").await];
        let [writer, reader] = mounts.each_ref().map(|mount| Thread::new(mount.get_kernel()));
        let [old, new] = cache_old_and_new_names(&writer, &reader).await;
        let (lock, start) = (reader.kernel.root.lock.write().await, world.now());
        rename_old_to_new(&writer).await;
        // The permission check of a change that holds the lock.
        reader.stat_inode(&old.0).await.unwrap();
        let duration = world.now() - start;
        assert!(duration < Duration::from_millis(100), "[stall] the check took {duration:?}");
        let release_lock = async {
            world.sleep(Duration::from_millis(100)).await;
            drop(lock);
        };
        let other = Thread::new(&reader.kernel);
        futures::join!(
            check_presence(&reader, &old, false),
            check_presence(&other, &new, true),
            release_lock
        );
    });
}

#[test]
fn late_revalidation_does_not_restore_an_expired_name() {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default())
            .await
            .with_kernel(Some(KernelOptions::HEALTHY));
        let mounts = [cluster.add_mount("writer").await, cluster.add_mount("reader").await];
        let [writer, reader, starved] =
            [0, 1, 1].map(|index| Thread::new(mounts[index].get_kernel()));
        let [old, _] = cache_old_and_new_names(&writer, &reader).await;
        // The name times out, while the lease stays in use.
        for _ in 0..30 {
            world.sleep(Duration::from_millis(200)).await;
            reader.stat_inode(&old.0).await.unwrap();
        }
        starved.delay_next_reply(Duration::from_millis(500));
        let expire_name = async {
            world.sleep(Duration::from_millis(50)).await;
            mounts[0].make_directory(InodeId::ROOT, "other").await.unwrap();
            reader.stat_inode(&old.0).await.unwrap();
            rename_old_to_new(&writer).await;
        };
        futures::join!(starved.stat_path(&old), expire_name).0.unwrap();
        check_presence(&reader, &old, false).await;
    });
}

#[test]
fn late_revalidation_does_not_restore_a_directory_that_a_helper_has_opened() {
    for is_locked in [false, true] {
        Simulation::new(1).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let writer = cluster.add_mount("writer").await;
            let id = writer.make_directory(InodeId::ROOT, "old").await.unwrap();
            let visibility = Visibility::UnknownSystemCalls;
            let options = KernelOptions { visibility, ..KernelOptions::HEALTHY };
            let mount = cluster.with_kernel(Some(options)).add_mount("reader").await;
            let [reader, starved] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
            let old = Path::new(&mount.get_kernel().root, "old");
            for _ in 0..5 {
                world.sleep(Duration::from_millis(200)).await;
                reader.stat_path(&old).await.unwrap();
            }
            let directory = reader.resolve_directory("old").await.unwrap();
            // The name times out, while the leases stay in use.
            for _ in 0..30 {
                world.sleep(Duration::from_millis(200)).await;
                reader.stat_inode(&directory).await.unwrap();
                reader.stat_inode(&old.0).await.unwrap();
            }
            starved.delay_next_reply(Duration::from_millis(900));
            let move_directory = async {
                world.sleep(Duration::from_millis(50)).await;
                let lock = if is_locked { Some(old.0.lock.write().await) } else { None };
                let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
                writer.client.set_attributes(id, None, changes).await.unwrap();
                let [source, target] =
                    ["old", "new"].map(|name| create_location(InodeId::ROOT, name));
                writer.rename(&source, &target, RenameMode::Replace).await.unwrap();
                // A notification removes the dentry, or a helper if the parent is locked.
                reader.stat_inode(&old.0).await.unwrap();
                drop(lock);
                world.sleep(Duration::from_millis(10)).await;
                // For the new mode, a helper opens the directory by its recorded path.
                drop(reader.stat_inode(&directory).await);
            };
            futures::join!(starved.stat_path(&old), move_directory).0.unwrap();
            check_presence(&reader, &old, false).await;
        });
    }
}

#[test]
#[should_panic(expected = "[stale answer] the late reply has outlasted its lease")]
fn known_issue_reply_to_a_starved_thread_of_a_stopped_mount_ends_with_its_lease() {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let writer = cluster.add_mount("writer").await;
        let inode = writer.make_directory(InodeId::ROOT, "directory").await.unwrap();
        let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("reader").await;
        let [starved, other] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        let directory = other.resolve_directory("directory").await.unwrap();
        // The kernel's attributes time out, while the lease stays in use.
        for _ in 0..30 {
            world.sleep(Duration::from_millis(200)).await;
            mount.client.get_attributes(inode).await.unwrap();
        }
        starved.delay_next_reply(Duration::from_secs(4));
        let change_mode = async {
            world.sleep(Duration::from_millis(50)).await;
            mount.machine.pause();
            let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
            writer.client.set_attributes(inode, None, changes).await.unwrap();
        };
        futures::join!(starved.stat_inode(&directory), change_mode).0.unwrap();
        let resume_mount = async {
            world.sleep(Duration::from_millis(100)).await;
            mount.machine.resume();
        };
        let mode = futures::join!(other.stat_inode(&directory), resume_mount).0.unwrap().mode;
        assert_eq!(mode, 0o700, "[stale answer] the late reply has outlasted its lease");
    });
}

#[test]
fn hidden_rename_moves_no_timeout_that_a_lock_holder_would_wait_for() {
    for visibility in [Visibility::Hidden, Visibility::OtherNamespace] {
        Simulation::new(1).run(|world| async move {
            let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
            let writer = cluster.add_mount("writer").await;
            let id = writer.make_directory(InodeId::ROOT, "directory").await.unwrap();
            writer.make_directory(id, "source").await.unwrap();
            let mount = cluster.with_kernel(Some(KernelOptions::HEALTHY)).add_mount("mount").await;
            let reader = Thread::new(mount.get_kernel());
            let directory = reader.resolve_directory("directory").await.unwrap();
            let [source, target] = ["source", "target"].map(|name| Path::new(&directory, name));
            for _ in 0..5 {
                world.sleep(Duration::from_millis(500)).await;
                reader.stat_path(&source).await.unwrap();
            }
            let request_count = reader.get_request_count();
            reader.stat_path(&source).await.unwrap();
            assert_eq!(reader.get_request_count(), request_count, "the source is not cached");
            let renamer = Thread::with_visibility(mount.get_kernel(), visibility);
            renamer.rename_path(&source, &target, RenameMode::Replace).await.unwrap();
            // The next change takes the lock, and then checks the directory's mode.
            let (lock, start) = (directory.lock.write().await, world.now());
            writer.client.remove_directory(id, &target.1).await.unwrap();
            reader.stat_inode(&directory).await.unwrap();
            let stall = world.now() - start;
            assert!(stall < Duration::from_millis(50), "[stall] {stall:?} with {visibility:?}");
            drop(lock);
            assert!(reader.stat_path(&target).await.unwrap().1.is_none(), "[stale answer]");
        });
    }
}

#[test]
fn listing_is_confirmed_while_its_thread_waits_for_the_lock_of_a_hidden_caller() {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let writer = cluster.add_mount("writer").await;
        let id = writer.make_directory(InodeId::ROOT, "directory").await.unwrap();
        for name in ["first", "second"] {
            writer.make_directory(id, name).await.unwrap();
        }
        let visibility = Visibility::UnknownSystemCalls;
        let options = KernelOptions { visibility, ..KernelOptions::HEALTHY };
        let mount = cluster.with_kernel(Some(options)).add_mount("mount").await;
        let [lister, changer] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        let root = &mount.get_kernel().root;
        changer.make_node(&Path::new(root, "file"), FileKind::Regular).await.unwrap();
        let (directory, mut names) = (lister.resolve_directory("directory").await.unwrap(), vec![]);
        for _ in 0..5 {
            world.sleep(Duration::from_millis(500)).await;
            names = lister.list_directory(&directory).await.unwrap();
        }
        let (request_count, path) =
            (lister.get_request_count(), Path(directory.clone(), names[0].clone()));
        let change_directory = async {
            // OPENDIR and the first READDIRPLUS.
            while lister.get_request_count() < request_count + 2 {
                world.sleep(Duration::from_micros(1)).await;
            }
            let (_lock, start) = (directory.lock.write().await, world.now());
            writer.client.remove_directory(id, &path.1).await.unwrap();
            changer.stat_inode(&directory).await.unwrap();
            world.now() - start
        };
        let (listing, stall) = futures::join!(lister.list_directory(&directory), change_directory);
        assert_eq!(listing.unwrap(), names);
        assert!(stall < Duration::from_millis(50), "[stall] the lock holder waited for {stall:?}");
        assert!(changer.stat_path(&path).await.unwrap().1.is_none(), "[stale answer]");
    });
}

#[test]
#[should_panic(expected = "[stall] the lock holder waited")]
fn known_issue_lookup_is_confirmed_while_its_thread_waits_for_the_lock_of_a_hidden_caller() {
    Simulation::new(1).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let writer = cluster.add_mount("writer").await;
        let id = writer.make_directory(InodeId::ROOT, "directory").await.unwrap();
        let visibility = Visibility::UnknownSystemCalls;
        let options = KernelOptions { visibility, ..KernelOptions::HEALTHY };
        let mount = cluster.with_kernel(Some(options)).add_mount("mount").await;
        let [reader, changer] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        let directory = reader.resolve_directory("directory").await.unwrap();
        for index in 0..5 {
            world.sleep(Duration::from_millis(500)).await;
            reader.stat_path(&Path::new(&directory, index)).await.unwrap();
        }
        reader.stat_path(&Path::new(&directory, "name")).await.unwrap();
        let (lock, start) = (directory.lock.write().await, world.now());
        let change_directory = async {
            writer.make_directory(id, "name").await.unwrap();
            drop(changer.stat_inode(&directory).await);
            drop(lock);
            world.now() - start
        };
        let path = Path::new(&directory, "other");
        let (_, stall) = futures::join!(reader.stat_path(&path), change_directory);
        assert!(stall < Duration::from_millis(500), "[stall] the lock holder waited for {stall:?}");
    });
}
