//! A policy has only the rights of its setter, keeps its clock, and delays no other user's.

use stripefold_protocol::controller::Administer;
use stripefold_protocol::metadata::{AttributeChanges, NewInode, PolicyRule};
use stripefold_protocol::{Errno, Error, NodeKind, Result, UserCredentials};

use crate::expiry::{RULES, USER, YEAR_MILLISECONDS, create_old_files, list_files};
use crate::*;

fn build_user(uid: u32, group_count: u32) -> UserCredentials {
    let groups = Some(Vec::from_iter((0..group_count).map(|index| 1_000_000_000 + index)));
    UserCredentials { uid, gid: uid, groups, capabilities: 0 }
}

async fn make_directory(mount: &SimulatedMount, location: Location, uid: u32) -> InodeId {
    let inode = NewInode::new(FileKind::Directory, 0o777, uid, uid);
    mount.client.make_node(location.0, &location.1, inode).await.unwrap().attributes.inode.id
}

async fn set_mode(mount: &SimulatedMount, directory: InodeId, mode: u16) {
    let _change = mount.begin_attribute_change(directory);
    let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
    mount.client.set_attributes(directory, None, changes).await.unwrap();
}

async fn run_policy(mount: &SimulatedMount, root: InodeId) -> Result<()> {
    mount.client.get_trees().run_policy(root, None, |_| {}).await.map(drop)
}

#[test]
fn other_user_takes_over_expiry_rules_only_by_naming_them() {
    run_default_scenario(async |Scenario { a, .. }| {
        let (trees, root) =
            (a.client.get_trees(), make_directory(a, create_location(ROOT, "jobs"), 7).await);
        trees.change_policy(root, &build_user(7, 0), RULES).await.unwrap();
        let get_setter = async || trees.get_policy(root).await.unwrap().unwrap().policy.setter.uid;
        for rule in [PolicyRule::OwnChildren, PolicyRule::MaxBytes(1 << 40)] {
            let result = trees.change_policy(root, USER, &[rule]).await;
            assert!(matches!(result, Err(Error::Invalid(_))), "{result:?}");
            assert_eq!(get_setter().await, 7);
        }
        trees.change_policy(root, USER, &[RULES[0], PolicyRule::OwnChildren]).await.unwrap();
        assert_eq!(get_setter().await, 0);
    });
}

#[test]
fn setter_needs_the_whole_path_to_its_directory() {
    run_default_scenario(async |Scenario { a, .. }| {
        let parent = make_directory(a, create_location(ROOT, "parent"), 7).await;
        let root = make_directory(a, create_location(parent, "results"), 7).await;
        set_mode(a, parent, 0o600).await;
        a.client.sync_all().await.unwrap();
        let result = a.client.get_trees().change_policy(root, &build_user(7, 0), RULES).await;
        assert_eq!(result, Err(Errno::AccessDenied.into()));
    });
}

#[test]
fn pass_removes_nothing_after_a_chmod_has_denied_it() {
    for (seed, is_root_changed) in (0..3).flat_map(|seed| [(seed, false), (seed, true)]) {
        run_scenario(
            seed,
            |_| {},
            async |scenario @ Scenario { a, b, cluster }| {
                let root = make_directory(a, create_location(ROOT, "logs"), 7).await;
                let directory = make_directory(a, create_location(root, "shared"), 0).await;
                create_old_files(a, directory, "file", 300).await;
                for node in cluster.get_nodes(NodeKind::Metadata) {
                    let latency = Duration::from_millis(40)..=Duration::from_millis(80);
                    node.machine.get_disk().set_sync_latency(latency);
                }
                a.client.get_trees().change_policy(root, &build_user(7, 0), RULES).await.unwrap();
                let has_batch = |shard: &ShardStatistics| shard.transaction_count > 0;
                while !scenario.get_shard_statistics().await.iter().any(has_batch) {
                    scenario.sleep(Duration::from_millis(5)).await;
                }
                scenario.sleep(Duration::from_millis(30 * seed)).await;
                set_mode(b, if is_root_changed { root } else { directory }, 0).await;
                let count_entries = async || b.list_directory(directory).await.unwrap().len();
                let entry_count = count_entries().await;
                scenario.sleep(2 * LEASE_TERM).await;
                assert_eq!(
                    count_entries().await,
                    entry_count,
                    "seed {seed}, root {is_root_changed}"
                );
            },
        );
    }
}

#[test]
fn revocation_of_the_setters_certificate_suspends_the_policy_until_it_is_set_again() {
    run_default_scenario(async |scenario @ Scenario { a, b, cluster }| {
        let root = a.make_directory(ROOT, "logs").await.unwrap();
        b.client.get_trees().change_policy(root, USER, RULES).await.unwrap();
        let revocation = Administer::RevokeCertificate(b.machine.get_certificate_id());
        cluster.administer(revocation).await.unwrap();
        scenario.sleep(LEASE_TERM).await;
        create_old_files(a, root, "file", 2).await;
        let result = run_policy(a, root).await;
        assert_eq!(list_files(a, root).await.len(), 2);
        assert!(result.unwrap_err().to_string().contains("revoked certificate"));
        a.client.get_trees().change_policy(root, USER, RULES).await.unwrap();
        run_policy(a, root).await.unwrap();
        assert_eq!(list_files(a, root).await.len(), 0);
    });
}

#[test]
fn clock_jump_suspends_ages_until_the_policy_is_removed_and_set_again() {
    run_default_scenario(async |scenario @ Scenario { a, cluster, .. }| {
        let (trees, root) = (a.client.get_trees(), a.make_directory(ROOT, "logs").await.unwrap());
        create_files(a, root, "recent", 2).await;
        trees.change_policy(root, USER, RULES).await.unwrap();
        scenario.sleep(LEASE_TERM).await;
        create_old_files(a, root, "old", 1).await;
        for node in cluster.get_nodes(NodeKind::Metadata) {
            node.machine.shift_wall_clock(YEAR_MILLISECONDS);
        }
        scenario.sleep(2 * LEASE_TERM).await;
        trees.change_policy(root, USER, RULES).await.unwrap();
        let result = run_policy(a, root).await;
        assert_eq!(list_files(a, root).await.len(), 3);
        assert!(result.unwrap_err().to_string().contains("clock"));
        for rules in [&[], RULES] {
            trees.change_policy(root, USER, rules).await.unwrap();
        }
        run_policy(a, root).await.unwrap();
        assert_eq!(list_files(a, root).await.len(), 0);
    });
}

#[test]
fn batch_of_a_setter_with_many_groups_fits_its_record() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let root = make_directory(a, create_location(ROOT, "logs"), 7).await;
        // Two creators make the shards place the subdirectories by hash.
        for (index, mount) in [a, b].repeat(16).into_iter().enumerate() {
            let directory =
                make_directory(mount, create_location(root, index.to_string()), 7).await;
            create_files(mount, directory, "file", 256).await;
        }
        scenario.sleep(LEASE_TERM).await;
        let rules = [PolicyRule::ExpireAfter(Duration::from_secs(1))];
        a.client.get_trees().change_policy(root, &build_user(7, 65_000), &rules).await.unwrap();
        scenario.sleep(6 * LEASE_TERM).await;
        assert!(
            scenario.get_shard_statistics().await.iter().all(|shard| shard.transaction_count == 0)
        );
        assert_eq!(list_files(a, root).await.len(), 0);
    });
}

/// The directories are in one shard.
async fn make_directories(mount: &SimulatedMount, count: usize, uid: u32) -> Vec<InodeId> {
    let (parent, mut directories) =
        (mount.make_directory(ROOT, "projects").await.unwrap(), Vec::new());
    for index in 0.. {
        let id = make_directory(mount, create_location(parent, index.to_string()), uid).await;
        directories.extend((id.get_shard() == parent.get_shard()).then_some(id));
        if directories.len() == count {
            break;
        }
    }
    directories
}

#[test]
fn clocks_of_policies_with_many_groups_outlast_a_failover() {
    run_default_scenario(async |scenario @ Scenario { a, cluster, .. }| {
        let (trees, directories) = (a.client.get_trees(), make_directories(a, 41, 7).await);
        for directory in &directories {
            trees.change_policy(*directory, &build_user(7, 65_000), RULES).await.unwrap();
        }
        // Longer than the tolerance for a late clock.
        scenario.sleep(Duration::from_secs(700)).await;
        let leader = cluster.find_leader(directories[0].get_shard()).unwrap();
        leader.machine.cut_power();
        leader.start();
        for directory in directories {
            assert_eq!(
                trees.get_policy(directory).await.unwrap().unwrap().clock_lag,
                Duration::ZERO
            );
        }
    });
}

#[test]
fn policies_of_one_user_do_not_delay_those_of_another() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let (trees, directories) = (a.client.get_trees(), make_directories(a, 101, 7).await);
        for directory in &directories {
            create_old_files(a, *directory, "file", 1).await;
        }
        let (last, others) = directories.split_last().unwrap();
        for directory in others {
            trees.change_policy(*directory, &build_user(7, 0), RULES).await.unwrap();
        }
        trees.change_policy(*last, USER, RULES).await.unwrap();
        scenario.sleep(2 * LEASE_TERM).await;
        assert_eq!(list_files(a, *last).await.len(), 0);
    });
}
