//! Temporary trees.

use stripefold_client::TemporaryTreeHandle;

use stripefold_protocol::metadata::{NewInode, RenameMode, TemporaryTree, TreeContent};
use stripefold_protocol::{Errno, NodeKind, UserCredentials};

use crate::*;

const UID: u32 = 1000;

/// Its mode forbids `rm -r`.
async fn create_tree(mount: &SimulatedMount, location: &Location) -> TemporaryTreeHandle {
    let creator = UserCredentials { uid: UID, gid: UID, groups: Some(Vec::new()), capabilities: 0 };
    let tree = TemporaryTree { directory: location.0, name: location.1.clone(), creator };
    let content = TreeContent::EmptyDirectory(NewInode::new(FileKind::Directory, 0, UID, UID));
    let handle = mount.client.get_trees().create_temporary_tree(tree, content).await.unwrap();
    mount.write_file(&create_location(handle.get_root(), "file"), b"data").await.unwrap();
    handle
}

#[test]
fn tree_is_removed_only_after_its_renewals_end() {
    run_scenario(
        1,
        |settings| settings.directory_split_entries = 64,
        async |scenario| {
            let Scenario { a, b, cluster } = scenario;
            let timeout = cluster.get_settings().get_temporary_tree_timeout();
            let jobs = a.make_directory(ROOT, "jobs").await.unwrap();
            let location = create_location(jobs, "tree");
            let handle = create_tree(a, &location).await;
            // The split moves the name away from the record.
            create_files(b, jobs, "file", 200).await;
            for _ in 0..3 {
                scenario.sleep(timeout * 9 / 10).await;
                let result = a.client.get_trees().renew_temporary_tree(&handle).await;
                assert_eq!(result, Ok(()), "[temporary-tree] a renewed tree was removed");
            }
            let leader = cluster.find_leader(jobs.get_shard()).unwrap();
            cluster.get_world().get_network().isolate_machine(&leader.machine);
            scenario.sleep(timeout * 9 / 10).await;
            assert_eq!(b.lookup(&location).await, Ok(Some(handle.get_root())));
            scenario.sleep(timeout / 3).await;
            assert_eq!(b.lookup(&location).await, Ok(None));
            assert_eq!(
                a.client.get_trees().renew_temporary_tree(&handle).await,
                Err(Errno::NotFound.into())
            );
        },
    );
}

#[test]
fn removal_spares_renamed_trees_successors_and_other_users_files() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, cluster } = scenario;
        let [reused, renamed, shared] =
            ["reused", "renamed", "shared"].map(|name| create_location(ROOT, name));
        let handle = create_tree(a, &reused).await;
        b.rename(&reused, &renamed, RenameMode::NoReplace).await.unwrap();
        let inode = NewInode::new(FileKind::Directory, 0o700, UID, UID);
        b.client.make_node(ROOT, &reused.1, inode.clone()).await.unwrap();
        a.client.get_trees().remove_temporary_tree(&handle).await.unwrap();

        let root = create_tree(a, &shared).await.get_root();
        let reply = b.client.make_node(root, &shared.1, NewInode { uid: 0, ..inode }).await;
        create_files(b, reply.unwrap().attributes.inode.id, "file", 1).await;

        scenario.sleep(cluster.get_settings().get_temporary_tree_timeout() * 5 / 4).await;
        for location in [reused, renamed, shared] {
            assert!(b.lookup(&location).await.unwrap().is_some(), "{location:?}");
        }
    });
}

#[test]
fn lost_write_fails_only_the_commit_of_its_own_tree() {
    run_default_scenario(async |Scenario { a, cluster, .. }| {
        let (client, network) = (&a.client, cluster.get_world().get_network());
        let root = a.make_directory(ROOT, "failing").await.unwrap();
        let other_root = a.make_directory(ROOT, "other").await.unwrap();
        let [watch, other_watch] =
            [root, other_root].map(|root| client.get_trees().watch_writes(root, None));
        let (inner, name) = create_location(a.make_directory(root, "inner").await.unwrap(), "file");
        let inode = NewInode::new(FileKind::Regular, 0o644, UID, UID);
        let (_, file) = client.create(inner, &name, inode).await.unwrap();
        client.write(file.handle, 0, &[1; 200_000]).await.unwrap();
        for node in cluster.get_nodes(NodeKind::Storage) {
            network.isolate_machine(&node.machine);
        }
        client.release(file.handle).await.unwrap_err();
        client.unlink(inner, &name).await.unwrap();

        let skip_mappings = |_| async { Ok(()) };
        assert_eq!(client.get_trees().commit_tree(&other_watch, skip_mappings).await, Ok(()));
        client.get_trees().commit_tree(&watch, skip_mappings).await.unwrap_err();
    });
}

#[test]
fn tree_that_was_renamed_during_its_removal_can_get_its_name_back() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, cluster } = scenario;
        let [location, renamed] = ["tree", "renamed"].map(|name| create_location(ROOT, name));
        let handle = create_tree(a, &location).await;
        b.rename(&location, &renamed, RenameMode::NoReplace).await.unwrap();
        a.client.get_trees().remove_temporary_tree(&handle).await.unwrap();
        b.rename(&renamed, &location, RenameMode::NoReplace).await.unwrap();
        scenario.sleep(cluster.get_settings().get_temporary_tree_timeout() * 5 / 4).await;
        assert_eq!(b.lookup(&location).await, Ok(Some(handle.get_root())));
    });
}

#[test]
fn lowering_session_timeout_keeps_a_tree_that_is_in_use() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, cluster } = scenario;
        let (location, runtime) = (create_location(ROOT, "tree"), a.client.get_runtime());
        let handle = create_tree(a, &location).await;
        let end = runtime.now() + cluster.get_settings().session_timeout * 4;
        let renewals = a.client.get_trees().renew_tree_while(&handle, || runtime.now() < end);
        futures::join!(renewals, crate::settings::restart_with_short_timeouts(scenario));
        assert_eq!(b.lookup(&location).await, Ok(Some(handle.get_root())));
    });
}
