//! Inodes that clients read from an image under a tree lease, and their materialization.

mod full_disks;

use stripefold_client::{OpenOptions, RevalidationCause};
use stripefold_protocol::metadata::{
    AttributeChanges, FileLock, GetInodes, LockClass, LockMode, RenameMode, XattrCondition,
};
use stripefold_protocol::{Errno, Inode, NodeKind, UserCredentials};
use stripefold_sim::checks::check_references;
use stripefold_sim::{describe_new_inode, generate_content, locate_path, resolve_path};

use super::images::{RETENTION, attach_clone, create_model, run_image_scenario};
use super::*;

const BRANCH_COUNT: u64 = 100;
const FILE_LENGTH: usize = 3000;

/// Attaches a tree with the files `/N/x/y/f`, and has mount `a` list all of it.
async fn attach_listed_clone(scenario: &Scenario) -> InodeId {
    let mount = &scenario.a;
    let paths: Vec<_> = (1..=BRANCH_COUNT).map(|id| (format!("/{id}/x/y/f"), id)).collect();
    let writer = mount.client.get_trees().begin_image(ShardId(0)).await.unwrap();
    let tree = create_model(&paths, FILE_LENGTH).write_image(&writer, 1 << 20).await.unwrap();
    let root = attach_clone(mount, "clone", &tree).await;
    assert_ne!(root.get_shard(), ROOT.get_shard(), "steps between shards must be covered");
    let mut directories = vec![root];
    while let Some(directory) = directories.pop() {
        let entries = mount.list_directory(directory).await.unwrap().into_iter();
        let subdirectories = entries.filter(|listed| listed.entry.kind == FileKind::Directory);
        directories.extend(subdirectories.map(|listed| listed.entry.inode));
    }
    assert_eq!(scenario.count_inodes().await, 2);
    root
}

async fn find_unstored_inode(mount: &SimulatedMount, root: InodeId, path: &str) -> Inode {
    let id = resolve_path(mount, root, path).await.unwrap();
    let inode = mount.client.get_attributes(id).await.unwrap().inode;
    assert!(inode.is_unstored(), "{path} is {inode:?}");
    Inode::clone(&inode)
}

#[test]
fn materialized_inodes_equal_those_from_the_image() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_listed_clone(scenario).await);
        for path in ["/1/x/y", "/2/x/y/f"] {
            let unstored = find_unstored_inode(a, root, path).await;
            let (shard, inodes) = (root.get_shard(), vec![unstored.id]);
            let request = GetInodes { shard, inodes, cache: Default::default() };
            let stored = scenario
                .cluster
                .call_leader(shard, &request)
                .await
                .unwrap()
                .value
                .remove(0)
                .unwrap();
            assert!(!stored.is_unstored());
            assert_eq!(Inode { version: 0, data_version: 0, ..stored }, unstored);
            assert_eq!(resolve_path(b, root, path).await, Ok(unstored.id));
        }
    });
}

#[test]
fn each_call_accepts_the_id_of_an_unstored_inode() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_listed_clone(scenario).await);
        let find_id = async |path| find_unstored_inode(a, root, path).await.id;
        let read_attributes = async |path| {
            b.client.get_attributes(resolve_path(b, root, path).await.unwrap()).await.unwrap().inode
        };
        let changes = AttributeChanges { mode: Some(0o600), ..AttributeChanges::default() };
        a.client.set_attributes(find_id("/1/x/y/f").await, Some(7), changes).await.unwrap();
        let changed = read_attributes("/1/x/y/f").await;
        assert_eq!((changed.mode, changed.size), (0o600, 7));

        let id = find_id("/2/x/y/f").await;
        a.client.set_xattr(id, b"user.a", Some(b"b"), XattrCondition::None).await.unwrap();
        assert_eq!(b.client.get_xattr(id, b"user.a").await.unwrap(), "b");

        a.link(find_id("/3/x/y/f").await, &create_location(ROOT, "link")).await.unwrap();
        assert_eq!(read_attributes("/3/x/y/f").await.link_count, 2);

        let moved = a.make_directory(ROOT, "moved").await.unwrap();
        for (name, path) in [("moved", "/4/x/y"), ("link", "/5/x/y")] {
            let target = create_location(find_id(path).await, name);
            a.rename(&create_location(ROOT, name), &target, RenameMode::Replace).await.unwrap();
        }
        assert_eq!(read_attributes("/4/x/y/moved").await.id, moved);
        assert_eq!(read_attributes("/5/x/y/link").await.link_count, 2);

        a.unlink(&create_location(find_id("/6/x/y").await, "f")).await.unwrap();
        assert_eq!(b.lookup(&locate_path(b, root, "/6/x/y/f").await.unwrap()).await, Ok(None));

        let (id, inode) = (find_id("/7/x/y").await, describe_new_inode(FileKind::Regular));
        assert_eq!(a.client.create_unlinked(id, inode).await.unwrap().0.parent, id);

        let (id, writer) =
            (find_id("/8/x/y").await, a.client.get_trees().begin_image(ShardId(0)).await.unwrap());
        let tree =
            a.client.get_trees().capture_tree(id, &UserCredentials::ROOT, &writer, &drop).await;
        assert_eq!(tree.unwrap().directory.inode_count, 1);

        let id = find_id("/9/x/y/f").await;
        let (class, mode) = (LockClass::Flock, LockMode::Exclusive);
        let lock = FileLock { class, mode, owner: 1, pid: 1, start: 0, end: i64::MAX as u64 };
        let mut files = Vec::new();
        for (mount, expected) in [(a, Ok(())), (b, Err(Errno::WouldBlock.into()))] {
            let file = mount.open_file(id, OpenOptions::default()).await.unwrap();
            assert_eq!(mount.client.set_lock(file.handle, lock).await, expected);
            files.push(file);
        }
        check_references(&scenario.cluster).await.unwrap();
    });
}

#[test]
fn change_by_another_mount_revokes_an_implied_lease() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_listed_clone(scenario).await);
        let location = create_location(find_unstored_inode(a, root, "/1/x/y").await.id, "new");
        assert_eq!(lookup_locally(&a.client, &location), Some(None));
        let file = b.write_file(&location, b"new").await.unwrap();
        assert_eq!(a.lookup(&location).await, Ok(Some(file)));
        // Only the path to the new file is stored, and the other directories stay cached.
        assert_eq!(scenario.count_inodes().await, 2 + 4);
        let location = locate_path(b, root, "/2/x/y/absent").await.unwrap();
        assert_eq!(lookup_locally(&a.client, &location), Some(None));
    });
}

#[test]
fn rename_of_a_subdirectory_revokes_the_implied_lease_of_its_parent() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_listed_clone(scenario).await);
        let parent = find_unstored_inode(a, root, "/1/x").await.id;
        let [source, target] = ["y", "moved"].map(|name| create_location(parent, name));
        let directory = lookup_locally(&a.client, &source).unwrap();
        b.rename(&source, &target, RenameMode::Replace).await.unwrap();
        assert_eq!((a.lookup(&source).await, a.lookup(&target).await), (Ok(None), Ok(directory)));
    });
}

#[test]
fn removal_ends_the_implied_leases_and_keeps_open_files() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_listed_clone(scenario).await);
        let id = find_unstored_inode(a, root, "/1/x/y/f").await.id;
        let file = a.open_file(id, OpenOptions::default()).await.unwrap();
        let location = locate_path(a, root, "/2/x/y/f").await.unwrap();
        assert!(matches!(lookup_locally(&a.client, &location), Some(Some(_))));

        b.remove_tree(&create_location(ROOT, "clone"), &UserCredentials::ROOT).await.unwrap();
        scenario.sleep(10 * RETENTION).await;
        assert_eq!(a.lookup(&location).await, Ok(None));
        assert_eq!(a.read_to_end(&file).await.unwrap(), generate_content(1, FILE_LENGTH));
        let inode = a.client.get_attributes(id).await.unwrap().inode;
        assert_eq!((inode.link_count, inode.size), (0, FILE_LENGTH as u64));
        check_references(&scenario.cluster).await.unwrap();
        file.close().await.unwrap();
        scenario.wait_for_reclamation().await;
    });
}

#[test]
fn reading_a_clone_logs_only_its_tree_lease() {
    check_log_entries_of_reads(false, 1);
}

#[test]
fn idle_mount_that_reads_a_clone_also_logs_the_start_and_the_end_of_one_term() {
    check_log_entries_of_reads(true, 3);
}

fn check_log_entries_of_reads(is_idle: bool, expected_count: u64) {
    run_default_scenario(async |scenario| {
        let (Scenario { b, cluster, .. }, root) = (scenario, attach_listed_clone(scenario).await);
        let shard = root.get_shard();
        b.get_attributes(root).await.unwrap();
        if !is_idle {
            keep_term_in_use(b, root);
        }
        let request = GetInodes { shard, inodes: Vec::new(), cache: Default::default() };
        let read_index = async || {
            scenario.sleep(3 * LEASE_TERM).await;
            cluster.call_leader(shard, &request).await.unwrap().index
        };
        let start_index = read_index().await;
        for id in 1..=BRANCH_COUNT {
            let file = resolve_path(b, root, &format!("/{id}/x/y/f")).await.unwrap();
            assert_eq!(b.read_file(file).await.unwrap(), generate_content(id, FILE_LENGTH));
        }
        assert_eq!(read_index().await - start_index, expected_count);
    });
}

#[test]
fn huge_directory_is_read_and_changed_without_materializing_it() {
    const ENTRY_COUNT: u64 = 70_000;
    run_image_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let paths: Vec<_> = (1..=ENTRY_COUNT).map(|id| (format!("/{id}"), id)).collect();
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let tree = create_model(&paths, 0).write_image(&writer, 1 << 20).await.unwrap();
        let root = attach_clone(a, "wide", &tree).await;
        drop(writer);
        let locate = |name| create_location(root, name);
        let inode = b.lookup(&locate("60000")).await.unwrap().unwrap();
        assert_eq!(b.lookup(&locate("new")).await, Ok(None));
        let handle = b.client.open_directory(root);
        let mut entries = b.client.read_directory(handle, 0, usize::MAX).await.unwrap();
        assert!(entries.len() < ENTRY_COUNT as usize);
        assert_eq!(scenario.count_inodes().await, 2);

        a.rename(&locate("60000"), &locate("new"), RenameMode::NoReplace).await.unwrap();
        assert_eq!(b.lookup(&locate("new")).await, Ok(Some(inode)));
        assert_eq!(b.lookup(&locate("60000")).await, Ok(None));
        assert_eq!(b.make_node(&locate("7"), FileKind::Fifo).await, Err(Errno::Exists.into()));
        a.rename(&locate("new"), &locate("60000"), RenameMode::NoReplace).await.unwrap();
        assert_eq!(scenario.count_inodes().await, 2 + 2);

        // The listing continues in the shard, which has to store the whole directory for it.
        while let Some(last) = entries.last()
            && let page = b.client.read_directory(handle, last.cookie, usize::MAX).await.unwrap()
            && !page.is_empty()
        {
            entries.extend(page);
        }
        let inodes =
            std::collections::BTreeSet::from_iter(entries.iter().map(|listed| listed.entry.inode));
        assert_eq!([entries.len(), inodes.len()], [ENTRY_COUNT as usize; 2]);
        assert_eq!(scenario.count_inodes().await, 2 + ENTRY_COUNT);
    });
}

#[test]
fn clone_is_read_and_changed_while_its_leader_reaches_too_few_storage_nodes() {
    run_image_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        // Enough records for a stripe that needs four fragments.
        let paths: Vec<_> = (1..=4000).map(|id| (format!("/d/{id}"), id)).collect();
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let tree = create_model(&paths, 0).write_image(&writer, 1 << 20).await.unwrap();
        let root = attach_clone(a, "clone", &tree).await;
        let leader = cluster.find_leader(root.get_shard()).unwrap();
        let nodes = cluster.get_nodes(NodeKind::Storage);
        let machines = Vec::from_iter(nodes[..3].iter().map(|node| node.machine.clone()));
        cluster.get_world().get_network().partition_machines(&[leader.machine], &machines);
        let location = locate_path(b, root, "/d/7").await.unwrap();
        assert!(b.lookup(&location).await.unwrap().is_some());
        b.unlink(&location).await.unwrap();
        assert_eq!(a.lookup(&location).await, Ok(None));
    });
}

#[test]
fn open_file_of_a_clone_sees_each_commit_of_another_mount() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_listed_clone(scenario).await);
        let id = find_unstored_inode(a, root, "/1/x/y/f").await.id;
        let reader = a.open_file(id, OpenOptions::default()).await.unwrap();
        let writer = b.open_for_writing(id).await.unwrap();
        for version in 1..=4 {
            b.client.write(writer.handle, 0, &[version]).await.unwrap();
            b.client.fsync(writer.handle).await.unwrap();
            // Enough unchanged reads for a lease of the file's data.
            for _ in 0..20 {
                a.client
                    .get_open_files()
                    .revalidate_data(id, RevalidationCause::Read)
                    .await
                    .unwrap();
                assert_eq!(a.client.read(reader.handle, 0, 1).await.unwrap()[..], [version]);
            }
        }
    });
}

/// The deletion materializes `/x` for its hard link, which moves the ids to the run of `/x/y`.
#[test]
fn inode_is_found_while_another_materialization_moves_it_to_a_subdirectory() {
    run_image_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let mut paths = Vec::from_iter((2..400).map(|id| (format!("/x/y/{id}"), id)));
        paths.extend(["/x/link", "/link"].map(|path| (path.to_owned(), 1)));
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let tree = create_model(&paths, 0).write_image(&writer, 1 << 20).await.unwrap();
        let root = attach_clone(a, "clone", &tree).await;
        let files = a.list_directory(resolve_path(a, root, "/x/y").await.unwrap()).await.unwrap();
        resolve_path(a, root, "/link").await.unwrap();
        a.make_node(&locate_path(a, root, "/x/new").await.unwrap(), FileKind::Fifo).await.unwrap();
        let read_inode = async |index: usize| {
            scenario.sleep(Duration::from_millis(50 + index as u64)).await;
            let (shard, inodes) = (root.get_shard(), vec![files[index].entry.inode]);
            let request = GetInodes { shard, inodes, cache: Default::default() };
            cluster.call_leader(shard, &request).await.unwrap().value.remove(0)
        };
        let (location, user) = (create_location(ROOT, "clone"), UserCredentials::ROOT);
        let removal = a.remove_tree(&location, &user);
        let (result, inodes) = futures::join!(removal, join_all((0..files.len()).map(&read_inode)));
        assert_eq!((result, inodes.iter().flatten().count()), (Ok(()), files.len()));
    });
}

#[test]
fn read_of_an_unstored_file_updates_its_atime_once_the_clone_has_lasted() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_listed_clone(scenario).await);
        let inode = find_unstored_inode(b, root, "/1/x/y/f").await;
        keep_term_in_use(b, inode.id);
        a.read_file(inode.id).await.unwrap();
        scenario.sleep(Duration::from_secs(500)).await;
        assert_eq!(scenario.count_inodes().await, 2);
        scenario.sleep(Duration::from_secs(130)).await;
        for mount in [a, b] {
            assert!(mount.client.get_attributes(inode.id).await.unwrap().inode.atime > inode.atime);
        }
    });
}

#[test]
fn read_of_an_unstored_file_updates_its_atime_when_its_mount_ends() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_listed_clone(scenario).await);
        let inode = find_unstored_inode(b, root, "/1/x/y/f").await;
        a.read_file(inode.id).await.unwrap();
        a.client.shut_down().await.unwrap();
        scenario.sleep(4 * LEASE_TERM).await;
        assert!(b.client.get_attributes(inode.id).await.unwrap().inode.atime > inode.atime);
    });
}

#[test]
#[should_panic(expected = "the atime is unchanged")]
fn known_issue_read_of_an_unstored_file_updates_its_atime_as_soon_as_that_of_others() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_listed_clone(scenario).await);
        let inode = find_unstored_inode(b, root, "/1/x/y/f").await;
        a.read_file(inode.id).await.unwrap();
        scenario.sleep(6 * LEASE_TERM).await;
        let atime = b.client.get_attributes(inode.id).await.unwrap().inode.atime;
        assert!(atime > inode.atime, "the atime is unchanged");
    });
}

#[test]
fn clone_is_changed_while_its_leader_misses_two_storage_nodes_and_a_third_is_corrupt() {
    run_image_scenario(async |Scenario { cluster, a, b }| {
        // Enough records for a stripe that needs four fragments.
        let paths: Vec<_> = (1..=4000).map(|id| (format!("/{id}"), id)).collect();
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let tree = create_model(&paths, 0).write_image(&writer, 1 << 20).await.unwrap();
        let root = attach_clone(a, "clone", &tree).await;
        let leader = cluster.find_leader(root.get_shard()).unwrap();
        let nodes = cluster.get_nodes(NodeKind::Storage);
        let machines = Vec::from_iter(nodes[..2].iter().map(|node| node.machine.clone()));
        cluster.get_world().get_network().partition_machines(&[leader.machine], &machines);
        for _ in 0..100 {
            nodes[2].machine.get_disk().flip_random_bit(|name| name.starts_with("fragments-0"));
        }
        b.unlink(&create_location(root, "7")).await.unwrap();
    });
}

#[test]
#[should_panic(expected = "the removed files keep their space")]
fn known_issue_last_file_of_a_clone_keeps_only_its_own_data() {
    const LENGTH: usize = 1 << 20;
    run_image_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let paths = Vec::from_iter((1..=16).map(|id| (format!("/{id}"), id)));
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let tree = create_model(&paths, LENGTH).write_image(&writer, 1 << 20).await.unwrap();
        let root = attach_clone(a, "clone", &tree).await;
        drop(writer);
        for id in 2..=16 {
            a.unlink(&create_location(root, id.to_string())).await.unwrap();
        }
        scenario.sleep(30 * RETENTION).await;
        let nodes = cluster.get_status().await.unwrap().nodes;
        let stored_bytes: u64 = nodes.iter().map(|node| node.usage.stored_bytes).sum();
        assert!(stored_bytes < 8 * LENGTH as u64, "the removed files keep their space");
    });
}
