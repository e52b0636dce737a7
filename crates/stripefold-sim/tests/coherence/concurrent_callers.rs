//! The answer to one thread must not fail the call of another, or make it use old attributes.

use std::time::Duration;

use stripefold_protocol::metadata::{AttributeChanges, RenameMode};
use stripefold_protocol::{Errno, FileKind, InodeId};
use stripefold_sim::kernel::{KernelOptions, Path, Thread, Visibility};
use stripefold_sim::{ClusterOptions, SimulatedCluster, SimulatedMount, create_location};
use stripefold_sim_platform::{Simulation, World};

/// Returns a mount without a kernel, and one whose system calls are hidden.
async fn start_mounts(world: &World) -> (SimulatedCluster, [SimulatedMount; 2]) {
    let cluster = SimulatedCluster::start(world, ClusterOptions::default()).await;
    let writer = cluster.add_mount("writer").await;
    let visibility = Visibility::UnknownSystemCalls;
    let cluster = cluster.with_kernel(Some(KernelOptions { visibility, ..KernelOptions::HEALTHY }));
    let mount = cluster.add_mount("mount").await;
    (cluster, [writer, mount])
}

#[test]
fn fstat_succeeds_while_the_guessed_holder_releases_the_lock() {
    Simulation::new(1).run(|world| async move {
        let (_cluster, [writer, mount]) = start_mounts(&world).await;
        let id = writer.make_directory(InodeId::ROOT, "directory").await.unwrap();
        let [reader, holder, other] = [(); 3].map(|()| Thread::new(mount.get_kernel()));
        let directory = reader.resolve_directory("directory").await.unwrap();
        let root = &mount.get_kernel().root;
        for index in 0..5 {
            world.sleep(Duration::from_millis(500)).await;
            for thread in [&reader, &holder, &other] {
                thread.stat_path(&Path::new(&directory, index)).await.unwrap();
                thread.stat_inode(root).await.unwrap();
                thread.stat_path(&Path::new(root, format!("{index}"))).await.unwrap();
            }
        }
        for (thread, name) in [(&holder, "first"), (&other, "second")] {
            thread.stat_path(&Path::new(root, name)).await.unwrap();
        }
        reader.stat_path(&Path::new(&directory, "name")).await.unwrap();
        // The reply to `reader` stays unconfirmed, and the others are blocked during the revocation.
        let (lock, root_lock) = (directory.lock.write().await, root.lock.write().await);
        let change_directory = async {
            writer.make_directory(id, "name").await.unwrap();
            drop(root_lock);
        };
        let hold_lock = async {
            holder.stat_path(&Path::new(root, "third")).await.unwrap();
            holder.delay_next_reply(Duration::from_millis(6));
            assert_eq!(holder.stat_inode(&directory).await.err(), Some(Errno::Stale.into()));
            drop(lock);
        };
        let stat_directory = async {
            other.stat_path(&Path::new(root, "fourth")).await.unwrap();
            world.sleep(Duration::from_millis(5)).await;
            other.stat_inode(&directory).await.expect("[wrong error] the fstat has failed");
        };
        let path = Path::new(&directory, "other");
        futures::join!(reader.stat_path(&path), change_directory, hold_lock, stat_directory)
            .0
            .unwrap();
    });
}

#[test]
fn repetition_of_a_path_walk_does_not_discard_the_new_mode_in_another_reply() {
    Simulation::new(1).run(|world| async move {
        let (_cluster, [writer, mount]) = start_mounts(&world).await;
        let id = writer.make_directory(InodeId::ROOT, "old").await.unwrap();
        let [first, second] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        let directory = first.resolve_directory("old").await.unwrap();
        let [old, new] = ["old", "new"].map(|name| create_location(InodeId::ROOT, name));
        writer.rename(&old, &new, RenameMode::Replace).await.unwrap();
        // No helper can open the directory once its dentry is unhashed.
        first.resolve_directory("old").await.map(drop).unwrap_err();
        let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
        writer.client.set_attributes(id, None, changes).await.unwrap();
        let (path, request_count) = (Path::new(&directory, "name"), first.get_request_count());
        let check_mode = async {
            first.stat_path(&path).await.unwrap();
            assert_eq!(directory.get_attributes().mode, 0o700, "[stale answer]");
        };
        let walk_during_repetition = async {
            while first.get_request_count() < request_count + 2 {
                world.sleep(Duration::from_micros(1)).await;
            }
            first.delay_next_reply(Duration::from_millis(100));
            second.delay_next_reply(Duration::from_millis(500));
            second.stat_path(&path).await.unwrap();
        };
        futures::join!(check_mode, walk_during_repetition);
    });
}

#[test]
fn directory_is_found_after_a_revalidation_during_its_exchange() {
    Simulation::new(1).run(|world| async move {
        let (_cluster, [writer, mount]) = start_mounts(&world).await;
        let [renamer, reader] = [(); 2].map(|()| Thread::new(mount.get_kernel()));
        for round in 0..40 {
            let names = ["source", "target"].map(|name| format!("{name}-{round}"));
            let source_id = writer.make_directory(InodeId::ROOT, &names[0]).await.unwrap();
            let target_id = writer.make_directory(InodeId::ROOT, &names[1]).await.unwrap();
            let [source, target] = [source_id, target_id].map(|id| create_location(id, "name"));
            writer.make_node(&source, FileKind::Directory).await.unwrap();
            writer.make_node(&target, FileKind::Regular).await.unwrap();
            let source_path =
                Path::new(&reader.resolve_directory(&names[0]).await.unwrap(), "name");
            let target_path =
                Path::new(&reader.resolve_directory(&names[1]).await.unwrap(), "name");
            // The kernel keeps this dentry in its first parent, and renames an alias.
            let _dentry = reader.stat_path(&source_path).await.unwrap();
            writer.rename(&source, &target, RenameMode::Exchange).await.unwrap();
            let revalidate_source = async {
                world.sleep(Duration::from_micros(500 * round)).await;
                let lookup_count = reader.get_request_count() + 2;
                let delay_lookup = async {
                    // The GETATTR of the parent precedes the LOOKUP, unless the kernel has its attributes.
                    let deadline = world.now() + Duration::from_millis(20);
                    while reader.get_request_count() < lookup_count && world.now() < deadline {
                        world.sleep(Duration::from_micros(10)).await;
                    }
                    reader.delay_next_reply(Duration::from_millis(100));
                };
                futures::join!(reader.stat_path(&source_path), delay_lookup).0.unwrap();
                reader.delay_next_reply(Duration::ZERO);
            };
            let exchange_and_stat = async {
                renamer
                    .rename_path(&source_path, &target_path, RenameMode::Exchange)
                    .await
                    .unwrap();
                let last = create_location(target_id, "last");
                writer.rename(&source, &last, RenameMode::Replace).await.unwrap();
                // The lock of the former parent fails each move of the dentry.
                let _lock = source_path.0.lock.write().await;
                let result = renamer.stat_path(&Path::new(&target_path.0, "last")).await;
                assert!(result.expect("[wrong error] the stat has failed").1.is_some());
            };
            futures::join!(exchange_and_stat, revalidate_source);
        }
    });
}
