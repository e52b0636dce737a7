//! Logged `mkdir`, `link` and renames of directories, and the logs of restricted mounts.

use std::collections::BTreeMap;
use std::sync::Arc;

use stripefold_protocol::metadata::{AttributeChanges, OwnershipChange, RenameMode, TimeChange};
use stripefold_protocol::{Entry, Errno, Inode, NodeKind, Result, Scope, Timestamp};
use stripefold_sim::checks::check_namespace;
use stripefold_sim::counters::CounterTotals;

use crate::owned_trees::heal_network;
use crate::replays::{AFTER_SESSION_TIMEOUT, assert_fenced};
use crate::write_back::{
    create_leased_directory, create_mode_change, run_write_back_scenario, unlink_locally,
};
use crate::*;

type Tree = BTreeMap<Location, Inode>;

/// Omits the versions, which a logged change does not predict.
async fn read_tree(mount: &SimulatedMount, root: InodeId) -> Tree {
    let (mut tree, mut directories) = (Tree::new(), vec![root]);
    while let Some(directory) = directories.pop() {
        for item in mount.list_directory(directory).await.unwrap() {
            let Entry { inode: id, kind } = item.entry;
            directories.extend((kind == FileKind::Directory).then_some(id));
            let inode = Arc::unwrap_or_clone(mount.client.get_attributes(id).await.unwrap().inode);
            tree.insert((directory, item.name), Inode { version: 0, ..inode });
        }
    }
    tree
}

/// Makes one random change that is valid in `tree`, and none if its choice is not.
async fn change_tree(mount: &SimulatedMount, root: InodeId, tree: &Tree) -> Result<()> {
    let (world, items) = (&mount.world, Vec::from_iter(tree));
    let subdirectories = tree.values().filter(|inode| inode.kind == FileKind::Directory);
    let directories = Vec::from_iter(subdirectories.map(|inode| inode.id).chain([root]));
    let name = format!("{:x}", world.generate_in_range(0..u64::MAX));
    let target = create_location(*world.choose_item(&directories), name);
    if items.len() < 4 || world.generate_bool(0.3) {
        let kind = *world.choose_item(&[FileKind::Directory, FileKind::Symlink]);
        return mount.make_node(&target, kind).await.map(drop);
    }
    let (source, inode) = *world.choose_item(&items);
    let find_parent = |id: &InodeId| Some(tree.values().find(|item| item.id == *id)?.parent);
    let is_cycle = std::iter::successors(Some(target.0), find_parent).any(|id| id == inode.id);
    match world.generate_in_range(0..4) {
        0 if inode.kind != FileKind::Directory && inode.link_count < 3 => {
            mount.link(inode.id, &target).await
        }
        1 if !is_cycle => mount.rename(source, &target, RenameMode::NoReplace).await,
        // A file stays under the lease of its first directory, which ends with that directory.
        2 if tree.iter().all(|(location, item)| ![location.0, item.parent].contains(&inode.id)) => {
            mount.remove_without_sync(source, inode.kind).await
        }
        3 => {
            let changes = create_mode_change(world.generate_in_range(0o700..=0o777));
            mount.client.set_attributes(inode.id, None, changes).await.map(drop)
        }
        _ => Ok(()),
    }
}

/// Makes random changes below `root` without a message, and returns the tree that `mount` shows.
fn change_tree_locally(mount: &SimulatedMount, root: InodeId) -> Tree {
    let read_locally = || read_tree(mount, root).now_or_never().expect("reads without a message");
    for _ in 0..120 {
        let change = change_tree(mount, root, &read_locally()).now_or_never();
        change.expect("a change without a message").unwrap();
    }
    read_locally()
}

async fn create_root(scenario: &Scenario, mount: &SimulatedMount, parent: InodeId) -> InodeId {
    let tree = mount.make_directory(parent, "tree").await.unwrap();
    scenario.sleep(PROPAGATION_DELAY).await;
    let root = mount.make_directory(tree, "root").await.unwrap();
    mount.client.sync_all().await.unwrap();
    scenario.sleep(PROPAGATION_DELAY).await;
    root
}

#[test]
fn other_mount_sees_the_tree_that_logged_changes_have_shown() {
    for seed in 0..3 {
        run_scenario(
            seed,
            |_| {},
            async |scenario @ Scenario { cluster, a, b }| {
                b.own_children(ROOT).await.unwrap();
                let root = create_root(scenario, a, ROOT).await;
                let shown = change_tree_locally(a, root);
                assert_eq!(read_tree(b, root).await, shown);
                assert_eq!((read_tree(a, root).await, a.client.count_replays()), (shown, 0));
                cluster
                    .wait_until_ok("namespace", LEASE_TERM, || check_namespace(cluster, b))
                    .await;
            },
        );
    }
}

#[test]
fn logged_tree_is_replayed_and_then_follows_the_changes_of_another_mount() {
    for has_takeover in [true, false] {
        run_write_back_scenario(async |scenario @ Scenario { cluster, a, b }| {
            let root = create_root(scenario, a, ROOT).await;
            cluster.get_world().get_network().isolate_machine(&a.machine);
            let shown = change_tree_locally(a, root);
            match has_takeover {
                true => b.client.change_ownership(root, OwnershipChange::TakeOver).await.unwrap(),
                false => scenario.sleep(AFTER_SESSION_TIMEOUT).await,
            }
            assert_eq!(read_tree(b, root).await, Tree::new());
            heal_network(scenario).await;
            a.client.sync_all().await.unwrap();
            assert_eq!((read_tree(a, root).await, a.client.count_replays()), (shown.clone(), 1));
            assert_eq!(read_tree(b, root).await, shown);
            for _ in 0..20 {
                change_tree(b, root, &read_tree(b, root).await).await.unwrap();
            }
            assert_eq!(read_tree(a, root).await, read_tree(b, root).await);
        });
    }
}

#[test]
fn logged_move_and_the_opposite_move_of_another_mount_form_no_cycle() {
    for is_cut_off in [false, true] {
        run_write_back_scenario(async |scenario @ Scenario { cluster, a, b }| {
            let root = create_root(scenario, a, ROOT).await;
            let (outer, other) = (
                a.make_directory(root, "outer").await.unwrap(),
                a.make_directory(root, "other").await.unwrap(),
            );
            let [first, second] = [outer, other].map(|parent| create_location(parent, "moved"));
            let mut targets = Vec::new();
            for location in [&first, &second] {
                let moved = a.make_node(location, FileKind::Directory).await.unwrap();
                targets.push(create_location(
                    a.make_directory(moved, "inner").await.unwrap(),
                    "moved",
                ));
            }
            a.client.sync_all().await.unwrap();
            if is_cut_off {
                cluster.get_world().get_network().isolate_machine(&a.machine);
            }
            let rename = a.rename(&first, &targets[1], RenameMode::NoReplace).now_or_never();
            rename.expect("a rename without a message").unwrap();
            if is_cut_off {
                scenario.sleep(AFTER_SESSION_TIMEOUT).await;
                b.rename(&second, &targets[0], RenameMode::NoReplace).await.unwrap();
                heal_network(scenario).await;
                assert_fenced(a.client.sync_all().await);
            } else {
                let result = b.rename(&second, &targets[0], RenameMode::NoReplace).await;
                assert_eq!(result, Err(Errno::InvalidArgument.into()));
            }
            assert_eq!(read_tree(b, root).await.len(), 6);
        });
    }
}

#[test]
fn move_of_a_directory_into_itself_fails() {
    run_write_back_scenario(async |scenario @ Scenario { a, .. }| {
        let root = create_root(scenario, a, ROOT).await;
        let inner = a.make_directory(a.make_directory(root, "moved").await.unwrap(), "inner").await;
        let [source, target] = [root, inner.unwrap()].map(|id| create_location(id, "moved"));
        let result = a.rename(&source, &target, RenameMode::NoReplace).await;
        assert_eq!(
            (result, a.client.sync_all().await),
            (Err(Errno::InvalidArgument.into()), Ok(()))
        );
    });
}

#[test]
fn file_with_times_permissions_and_a_rename_costs_one_commit() {
    run_write_back_scenario(async |scenario @ Scenario { a, b, .. }| {
        let root = create_root(scenario, a, ROOT).await;
        let mtime = Some(TimeChange::At(Timestamp(7)));
        let (counters, mut shown_inodes) = (CounterTotals::default(), Vec::new());
        let _recorder = metrics::set_default_local_recorder(&counters);
        for index in 0..10 {
            let [source, target] =
                ["new", &index.to_string()].map(|name| create_location(root, name));
            let file = a.create_exclusively(&source).await.unwrap();
            a.client.write(file.handle, 0, b"data").await.unwrap();
            let owner = AttributeChanges { uid: Some(7), ..Default::default() };
            for changes in
                [AttributeChanges { mtime, ..Default::default() }, owner, create_mode_change(0o640)]
            {
                let change = a.client.set_attributes(file.inode, None, changes).now_or_never();
                change.expect("a change without a message").unwrap();
            }
            let (inode, open_inode) =
                (file.inode, a.client.get_attributes(file.inode).await.unwrap().inode);
            file.close().await.unwrap();
            assert_eq!(a.client.get_attributes(inode).await.unwrap().inode.ctime, open_inode.ctime);
            a.rename(&source, &target, RenameMode::Replace).now_or_never().unwrap().unwrap();
            shown_inodes.push(inode);
        }
        assert_eq!(counters.get_total("stripefold_client_log_batches_total"), 0);
        for inode in shown_inodes {
            let Inode { size, mode, uid, mtime, .. } = *b.get_attributes(inode).await.unwrap();
            assert_eq!((size, mode, uid, mtime), (4, 0o640, 7, Timestamp(7)));
        }
    });
}

#[test]
fn permissions_do_not_overtake_a_write_that_replaces_saved_bytes() {
    run_write_back_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let root = create_root(scenario, a, ROOT).await;
        let inode = a.write_file(&create_location(root, "file"), b"secret").await.unwrap();
        let file = a.open_for_writing(inode).await.unwrap();
        a.client.write(file.handle, 0, b"public").await.unwrap();
        cluster.get_world().get_network().isolate_machine(&a.machine);
        assert!(
            a.client
                .set_attributes(inode, None, create_mode_change(0o644))
                .now_or_never()
                .is_none()
        );
    });
}

#[test]
fn permissions_do_not_overtake_a_write_to_a_setgid_file() {
    run_write_back_scenario(async |scenario @ Scenario { a, .. }| {
        let root = create_root(scenario, a, ROOT).await;
        let file = a.create_exclusively(&create_location(root, "file")).await.unwrap();
        a.client.set_attributes(file.inode, None, create_mode_change(0o2755)).await.unwrap();
        a.client.write(file.handle, 0, b"data").await.unwrap();
        let change = a.client.set_attributes(file.inode, None, create_mode_change(0o640));
        assert!(change.now_or_never().is_none());
    });
}

#[test]
fn new_directory_outside_an_owned_tree_is_durable() {
    run_default_scenario(async |Scenario { a, b, .. }| {
        let (parent, _) = create_leased_directory(a, "tree").await;
        let directory = a.make_directory(parent, "new").await.unwrap();
        a.machine.kill();
        assert_eq!(b.lookup(&create_location(parent, "new")).await, Ok(Some(directory)));
    });
}

/// Returns a mount of `/tenant`, a directory with the policy below that, and a tree in that directory.
async fn start_tenant(
    scenario @ Scenario { cluster, a, .. }: &Scenario,
) -> (SimulatedMount, Location, InodeId) {
    let root = a.make_directory(ROOT, "tenant").await.unwrap();
    let jobs = a.make_directory(root, "jobs").await.unwrap();
    a.own_children(jobs).await.unwrap();
    let (machine, scope) = (cluster.add_machine("tenant"), Scope { root, ..Scope::UNRESTRICTED });
    let tenant = cluster.start_restricted_mount(&machine, scope).await.unwrap();
    let tree = create_root(scenario, &tenant, jobs).await;
    (tenant, create_location(root, "jobs"), tree)
}

#[test]
fn restricted_mount_logs_its_changes() {
    run_default_scenario(async |scenario| {
        let (tenant, _, root) = start_tenant(scenario).await;
        let shown = change_tree_locally(&tenant, root);
        assert_eq!(read_tree(&scenario.b, root).await, shown);
        assert_eq!(tenant.client.count_replays(), 0);
    });
}

#[test]
fn restricted_mount_moves_a_name_out_of_a_logged_directory_without_a_replay() {
    run_default_scenario(async |scenario| {
        let (tenant, jobs, root) = start_tenant(scenario).await;
        let directory = tenant.make_directory(root, "logged").now_or_never().unwrap().unwrap();
        let [source, target] = [directory, jobs.0].map(|id| create_location(id, "result"));
        tenant.make_node(&source, FileKind::Symlink).now_or_never().unwrap().unwrap();
        tenant.rename(&source, &target, RenameMode::Replace).await.unwrap();
        assert_eq!(tenant.client.count_replays(), 0);
    });
}

#[test]
fn restricted_mount_loses_its_logged_directories_with_their_ancestor() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let (tenant, jobs, root) = start_tenant(scenario).await;
        let directory = tenant.make_directory(root, "logged").now_or_never().unwrap().unwrap();
        let files = create_files(&tenant, directory, "file", 1).await;
        a.rename(&jobs, &create_location(ROOT, "jobs"), RenameMode::NoReplace).await.unwrap();
        let removal = tenant.remove_without_sync(&files[0], FileKind::Regular).await;
        let mkdir = tenant.make_directory(directory, "new").await.map(drop);
        assert_eq!([removal, mkdir], [(); 2].map(|()| Err(Errno::AccessDenied.into())));
        tenant.write_file(&create_location(jobs.0, "other"), b"saved").await.unwrap();
    });
}

#[test]
fn shard_refuses_the_log_of_a_restricted_mount_that_has_lost_its_access() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let (tenant, jobs, root) = start_tenant(scenario).await;
        cluster.get_world().get_network().isolate_machine(&tenant.machine);
        tenant.make_directory(root, "late").now_or_never().unwrap().unwrap();
        a.rename(&jobs, &create_location(ROOT, "jobs"), RenameMode::NoReplace).await.unwrap();
        heal_network(scenario).await;
        assert_fenced(tenant.client.sync_all().await);
        assert_eq!(a.lookup(&create_location(root, "late")).await, Ok(None));
    });
}

#[test]
#[should_panic(expected = "the move has lost a change that had returned")]
fn known_issue_move_out_of_a_subtree_fails_or_follows_the_changes_of_its_restricted_mount() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let (tenant, jobs, root) = start_tenant(scenario).await;
        cluster.get_world().get_network().isolate_machine(&tenant.machine);
        let directory = tenant.make_directory(root, "late").now_or_never().unwrap().unwrap();
        drop(a.rename(&jobs, &create_location(ROOT, "jobs"), RenameMode::NoReplace).await);
        heal_network(scenario).await;
        drop(tenant.client.sync_all().await);
        let saved = a.lookup(&create_location(root, "late")).await.unwrap();
        assert_eq!(saved, Some(directory), "the move has lost a change that had returned");
    });
}

/// The tenant removes files with outer links and their directory, and loses the replies for `duration`.
fn remove_linked_files_without_replies(duration: Duration) {
    let configure = |settings: &mut Settings| settings.garbage_retention = Duration::from_secs(20);
    run_scenario(1, configure, async |scenario @ Scenario { cluster, a, .. }| {
        let (tenant, _, root) = start_tenant(scenario).await;
        let output = a.make_directory(root, "output").await.unwrap();
        let files = create_files(a, output, "file", 40).await;
        for (index, location) in files.iter().enumerate() {
            let file = a.lookup(location).await.unwrap().unwrap();
            a.link(file, &create_location(ROOT, index.to_string())).await.unwrap();
        }
        scenario.sleep(2 * LEASE_TERM).await;
        for directory in [root, output, root, output] {
            tenant.list_directory(directory).await.unwrap();
            let location = create_location(directory, "temporary");
            tenant.make_node(&location, FileKind::Symlink).await.unwrap();
            tenant.unlink(&location).await.unwrap();
            scenario.sleep(PROPAGATION_DELAY).await;
        }
        for location in &files {
            tenant.get_attributes(tenant.lookup(location).await.unwrap().unwrap()).await.unwrap();
        }
        let network = cluster.get_world().get_network();
        for node in cluster.get_nodes(NodeKind::Metadata) {
            network.block_link(&node.machine, &tenant.machine);
        }
        files.iter().for_each(|location| unlink_locally(&tenant, location));
        let location = create_location(root, "output");
        tenant.remove_without_sync(&location, FileKind::Directory).now_or_never().unwrap().unwrap();
        scenario.sleep(duration).await;
        network.reset_connections(&tenant.machine);
        heal_network(scenario).await;
        tenant.client.sync_all().await.unwrap();
        assert_eq!(tenant.lookup(&location).await, Ok(None));
        assert_eq!(a.lookup(&location).await, Ok(None));
    });
}

#[test]
fn restricted_mount_repeats_the_removal_of_files_with_outer_links() {
    remove_linked_files_without_replies(2 * LEASE_TERM);
}

#[test]
fn restricted_mount_replays_the_removal_of_a_purged_directory() {
    remove_linked_files_without_replies(AFTER_SESSION_TIMEOUT + Duration::from_secs(40));
}

#[test]
fn rename_and_link_between_owned_trees_are_durable_on_return() {
    for is_link in [false, true] {
        run_write_back_scenario(async |scenario @ Scenario { a, b, .. }| {
            let (_, files) = create_leased_directory(a, "job").await;
            let (results, _) = create_leased_directory(a, "results").await;
            let (file, target) =
                (a.lookup(&files[0]).await.unwrap(), create_location(results, "new"));
            a.client.sync_all().await.unwrap();
            match is_link {
                true => a.link(file.unwrap(), &target).await.unwrap(),
                false => a.rename(&files[0], &target, RenameMode::Replace).await.unwrap(),
            }
            a.machine.kill();
            scenario.sleep(AFTER_SESSION_TIMEOUT).await;
            assert_eq!(b.lookup(&target).await, Ok(file));
        });
    }
}
