//! Policies remove only files that are due, under failovers, wrong clocks and racing writers.

use std::collections::BTreeSet;

use stripefold_protocol::metadata::{
    AttributeChanges, NewInode, PolicyRule, RenameMode, TemporaryTree, TimeChange, TreeContent,
};
use stripefold_protocol::{Errno, Error, NodeKind, Result, Scope, Timestamp, UserCredentials};
use stripefold_sim::checks::{check_namespace, list_tree};

use crate::*;

pub const USER: &UserCredentials = &UserCredentials::ROOT;
pub const RULES: &[PolicyRule] = &[PolicyRule::ExpireAfter(Duration::from_hours(24))];
const OLD_TIME: TimeChange = TimeChange::At(Timestamp(0));
pub const YEAR_MILLISECONDS: i64 = 365 * 86_400_000;

pub async fn set_mtime(mount: &SimulatedMount, file: InodeId, time: TimeChange) -> Result<u32> {
    let _change = mount.begin_attribute_change(file);
    let changes = AttributeChanges { mtime: Some(time), ..Default::default() };
    let link_count = mount.client.set_attributes(file, None, changes).await?.inode.link_count;
    mount.client.sync_directory(ROOT).await.map(|()| link_count)
}

pub async fn create_old_files(
    mount: &SimulatedMount,
    directory: InodeId,
    prefix: &str,
    count: usize,
) -> Vec<(Location, InodeId)> {
    let locations = create_files(mount, directory, prefix, count).await;
    let set_times = locations.into_iter().map(|location| async move {
        let file = mount.lookup(&location).await.unwrap().unwrap();
        set_mtime(mount, file, OLD_TIME).await.unwrap();
        (location, file)
    });
    join_all(set_times).await
}

pub async fn list_files(mount: &SimulatedMount, root: InodeId) -> BTreeSet<InodeId> {
    let entries = list_tree(mount, root).await.unwrap().into_iter().map(|(_, entry)| entry);
    entries.filter(|entry| entry.kind == FileKind::Regular).map(|entry| entry.inode).collect()
}

#[test]
fn files_that_are_touched_replaced_or_moved_out_during_a_pass_stay() {
    let (mut rescued_count, mut missed_count) = (0, 0);
    for seed in 0..6 {
        let configure = |settings: &mut Settings| settings.directory_split_entries = 32;
        run_scenario(seed, configure, async |scenario| {
            let (Scenario { a, b, cluster }, world) = (scenario, scenario.cluster.get_world());
            let root = a.make_directory(ROOT, "cache").await.unwrap();
            let outside = b.make_directory(ROOT, "outside").await.unwrap();
            let mut files = create_old_files(a, root, "split", 48).await;
            let mut subtrees = Vec::new();
            for index in 0..12 {
                let location = create_location(root, index.to_string());
                let directory = b.make_node(&location, FileKind::Directory).await.unwrap();
                let inner = a.make_directory(directory, "inner").await.unwrap();
                create_old_files(a, inner, "file", 2).await;
                subtrees.push((location, directory));
            }
            // Their inodes are in other shards than their names.
            for (source, file) in create_old_files(b, outside, "moved", 24).await {
                let target = (root, source.1.clone());
                b.rename(&source, &target, RenameMode::Replace).await.unwrap();
                files.push((target, file));
            }
            let open_file = b.open_for_writing(files.pop().unwrap().1).await.unwrap();
            let nodes = cluster.get_nodes(NodeKind::Metadata);
            for node in &nodes {
                let latency = Duration::from_millis(5)..=Duration::from_millis(40);
                node.machine.get_disk().set_sync_latency(latency);
            }
            world.choose_item(&nodes).machine.shift_wall_clock(YEAR_MILLISECONDS);
            a.client.get_trees().change_policy(root, USER, RULES).await.unwrap();
            let sleep_randomly = || {
                scenario.sleep(Duration::from_millis(a.client.get_runtime().generate_u64() % 500))
            };
            // The writers race with the first batch.
            while scenario
                .get_shard_statistics()
                .await
                .iter()
                .all(|shard| shard.transaction_count == 0)
            {
                scenario.sleep(Duration::from_millis(5)).await;
            }

            let touch_file = async |(index, (location, file)): (usize, &(Location, InodeId))| {
                sleep_randomly().await;
                if index % 3 == 0 {
                    let source = create_location(outside, format!("new-{index}"));
                    let new_file = b.write_file(&source, b"new").await.unwrap();
                    b.rename(&source, location, RenameMode::Replace).await.unwrap();
                    return Some(new_file);
                }
                set_mtime(b, *file, TimeChange::Now).await.ok()?;
                (a.get_attributes(*file).await.ok()?.link_count > 0).then_some(*file)
            };
            let move_subtree = async |(location, directory): &(Location, InodeId)| {
                sleep_randomly().await;
                b.rename(location, &(outside, location.1.clone()), RenameMode::Replace)
                    .await
                    .unwrap();
                list_files(b, *directory).await
            };
            let fail_leader = async {
                sleep_randomly().await;
                if let Some(leader) =
                    cluster.find_leader(root.get_shard()).filter(|_| seed % 2 == 1)
                {
                    leader.machine.cut_power();
                    scenario.sleep(Duration::from_secs(2)).await;
                    leader.start();
                }
            };
            let (kept_files, moved_files, ()) = futures::join!(
                join_all(files[..60].iter().enumerate().map(touch_file)),
                join_all(subtrees[..10].iter().map(move_subtree)),
                fail_leader,
            );
            a.client.get_trees().run_policy(root, None, |_| {}).await.unwrap();

            let mut expected = BTreeSet::from_iter(kept_files.iter().flatten().copied());
            rescued_count += files.iter().filter(|(_, file)| expected.contains(file)).count();
            missed_count += kept_files.iter().filter(|file| file.is_none()).count();
            expected.insert(open_file.inode);
            assert_eq!(list_files(b, root).await, expected, "[expiry] seed {seed}");
            let expected = BTreeSet::from_iter(moved_files.into_iter().flatten());
            assert_eq!(list_files(a, outside).await, expected, "[expiry] seed {seed}");
            check_namespace(cluster, a).await.unwrap();
        });
    }
    assert!(rescued_count > 0 && missed_count > 0, "{rescued_count} and {missed_count}: no race");
}

#[test]
fn jump_of_all_clocks_removes_no_recent_file() {
    for shifts in [[YEAR_MILLISECONDS, 0], [-YEAR_MILLISECONDS, YEAR_MILLISECONDS]] {
        run_default_scenario(async |scenario @ Scenario { a, cluster, .. }| {
            let root = a.make_directory(ROOT, "logs").await.unwrap();
            a.client.get_trees().change_policy(root, USER, RULES).await.unwrap();
            for (index, shift) in shifts.into_iter().enumerate() {
                create_files(a, root, &index.to_string(), 2).await;
                for node in cluster.get_nodes(NodeKind::Metadata) {
                    node.machine.shift_wall_clock(shift);
                }
                scenario.sleep(Duration::from_secs(70)).await;
                let leader = cluster.find_leader(root.get_shard()).unwrap();
                leader.machine.cut_power();
                leader.start();
                a.client.get_trees().run_policy(root, None, |_| {}).await.unwrap();
            }
            assert_eq!(list_files(a, root).await.len(), 4, "[expiry] shifts {shifts:?}");
            let status = a.client.get_trees().get_policy(root).await.unwrap().unwrap();
            assert!(status.clock_lag > Duration::from_hours(300 * 24), "{status:?}");
        });
    }
}

#[test]
fn restricted_client_cannot_reach_beyond_its_subtree_and_workspaces_stay() {
    run_default_scenario(async |Scenario { a, cluster, .. }| {
        let user = UserCredentials { uid: 7, gid: 7, groups: Some(Vec::new()), capabilities: 0 };
        let inode = NewInode::new(FileKind::Directory, 0o755, user.uid, user.gid);
        let make_directory = async |location: &Location| {
            let reply = a.client.make_node(location.0, &location.1, inode.clone()).await;
            reply.unwrap().attributes.inode.id
        };
        let root = make_directory(&create_location(ROOT, "tenant")).await;
        let (inner, outer) = (create_location(root, "logs"), create_location(ROOT, "logs"));
        let (logs, other) = (make_directory(&inner).await, make_directory(&outer).await);
        let scope = Scope { root, is_root_squashed: true, ..Scope::UNRESTRICTED };
        let machine = cluster.add_machine("tenant");
        let tenant = cluster.start_restricted_mount(&machine, scope).await.unwrap().client;
        for (directory, setter) in [(other, &user), (logs, USER)] {
            let result = tenant.get_trees().change_policy(directory, setter, RULES).await;
            assert!(matches!(result, Err(Error::Posix(_))), "{result:?}");
            assert!(a.client.get_trees().get_policy(directory).await.unwrap().is_none());
        }

        let (directory, name) = create_location(logs, "workspace");
        let tree = TemporaryTree { directory, name, creator: user.clone() };
        let content = TreeContent::EmptyDirectory(inode.clone());
        let workspace =
            a.client.get_trees().create_temporary_tree(tree, content).await.unwrap().get_root();
        let source_file = create_old_files(a, workspace, "source", 1).await[0].1;
        create_old_files(a, logs, "old", 2).await;
        tenant.get_trees().change_policy(logs, &user, RULES).await.unwrap();
        tenant.get_trees().run_policy(logs, None, |_| {}).await.unwrap();
        assert_eq!(list_files(a, logs).await, [source_file].into());

        a.rename(&inner, &outer, RenameMode::Replace).await.unwrap();
        create_old_files(a, logs, "old", 2).await;
        let result = a.client.get_trees().run_policy(logs, None, |_| {}).await;
        assert_eq!(result, Err(Errno::AccessDenied.into()));
        assert_eq!(list_files(a, logs).await.len(), 3);
    });
}

#[test]
fn wait_for_a_dead_mount_does_not_postpone_the_next_pass() {
    run_default_scenario(async |scenario @ Scenario { a, b, cluster, .. }| {
        let root = a.make_directory(ROOT, "logs").await.unwrap();
        create_files(a, root, "file", 2).await;
        let rules = [PolicyRule::ExpireAfter(Duration::from_secs(5))];
        a.client.get_trees().change_policy(root, USER, &rules).await.unwrap();
        a.machine.cut_power();
        let leader = cluster.find_leader(root.get_shard()).unwrap();
        leader.machine.cut_power();
        leader.start();
        scenario.sleep(2 * cluster.get_settings().session_timeout).await;
        assert_eq!(list_files(b, root).await, BTreeSet::new(), "[expiry] no pass has ended");
    });
}
