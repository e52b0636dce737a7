//! Quotas under concurrent writers, write leases, renames and failovers.

use stripefold_client::FileHandle;
use stripefold_protocol::metadata::{AttributeChanges, NewInode, OwnershipChange, RenameMode};
use stripefold_protocol::timing::MAX_USAGE_DELAY;
use stripefold_protocol::usage::Usage;
use stripefold_protocol::{Errno, Error, Result, UserCredentials};
use stripefold_sim::OpenHandle;
use stripefold_sim::resolve_path;

use crate::images::{attach_clone, create_model, run_image_scenario};
use crate::*;

pub const EXCEEDED: Error = Error::Posix(Errno::QuotaExceeded);
const BLOCK: [u8; 10_000] = [1; _];

pub async fn make_limited_directory(
    mount: &SimulatedMount,
    parent: InodeId,
    limit: Usage,
) -> InodeId {
    let directory = mount.make_directory(parent, "limited").await.unwrap();
    mount.client.set_quota(directory, limit).await.unwrap();
    directory
}

fn build_block_limit(block_count: usize) -> Usage {
    Usage { bytes: (block_count * BLOCK.len()) as u64, ..Usage::UNLIMITED }
}

/// Appends until `write` is refused, and returns the number of blocks. The close has to succeed.
async fn fill_file(
    scenario: &Scenario,
    mount: &SimulatedMount,
    location: Location,
    interval: Duration,
) -> usize {
    let (file, mut block_count) = (mount.create_file(&location).await.unwrap(), 0);
    let error = loop {
        match mount.client.append(file.handle, &BLOCK).await {
            Ok(()) => block_count += 1,
            Err(error) => break error,
        }
        scenario.sleep(interval).await;
    };
    assert_eq!((error, file.close().await), (EXCEEDED, Ok(())));
    block_count
}

/// Four mounts write at different rates, in directories whose paths cross shards.
async fn fill_concurrently(scenario: &Scenario, mut directory: InodeId) -> usize {
    let mut writers = Vec::new();
    for index in 0..4 {
        let mount = scenario.cluster.add_mount(&format!("writer-{index}")).await;
        directory = mount.make_directory(directory, "child").await.unwrap();
        let interval = Duration::from_millis(5 << index);
        writers.push(async move {
            fill_file(scenario, &mount, create_location(directory, "file"), interval).await
        });
    }
    join_all(writers).await.into_iter().sum()
}

#[test]
fn concurrent_writers_fill_a_quota_exactly() {
    for seed in 0..3 {
        run_scenario(
            seed,
            |_| {},
            async |scenario| {
                let limit = build_block_limit(1000);
                let directory = make_limited_directory(&scenario.a, ROOT, limit).await;
                assert_eq!(fill_concurrently(scenario, directory).await, 1000);
                assert_eq!(
                    scenario.b.client.get_usage(directory).await.unwrap().bytes,
                    limit.bytes
                );
            },
        );
    }
}

#[test]
fn failover_exceeds_a_quota_by_at_most_the_recent_writes() {
    const BLOCKS_PER_SECOND: usize = 375;
    run_default_scenario(async |scenario| {
        let directory = make_limited_directory(&scenario.a, ROOT, build_block_limit(1000)).await;
        let kill_leader = async {
            scenario.sleep(Duration::from_millis(2400)).await;
            scenario.cluster.find_leader(directory.get_shard()).unwrap().machine.kill();
        };
        let (block_count, ()) = futures::join!(fill_concurrently(scenario, directory), kill_leader);
        assert!((1000..=1000 + BLOCKS_PER_SECOND).contains(&block_count), "{block_count}");
    });
}

#[test]
fn each_of_two_nested_quotas_applies_and_a_removal_makes_room() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let outer = make_limited_directory(a, ROOT, build_block_limit(30)).await;
        let inner = make_limited_directory(b, outer, build_block_limit(20)).await;
        let fill = |directory, name| {
            fill_file(scenario, a, create_location(directory, name), Duration::ZERO)
        };
        assert_eq!([fill(inner, "first").await, fill(outer, "second").await], [20, 10]);
        a.unlink(&create_location(inner, "first")).await.unwrap();
        assert_eq!([fill(outer, "third").await, fill(inner, "fourth").await], [20, 0]);
        b.client.set_quota(outer, Usage::UNLIMITED).await.unwrap();
        assert_eq!(fill(inner, "fifth").await, 20);
    });
}

#[test]
fn logged_creates_stop_at_the_inode_limit() {
    run_default_scenario(async |Scenario { a, .. }| {
        let limit = Usage { inode_count: 50, ..Usage::UNLIMITED };
        let root = make_limited_directory(a, ROOT, limit).await;
        let (directory, mut files) = (a.make_directory(root, "leased").await.unwrap(), Vec::new());
        let locate = |index: usize| create_location(directory, index.to_string());
        for index in 0..48 {
            files.push(a.create_file(&locate(index)).await.unwrap());
        }
        assert_eq!(a.create_file(&locate(48)).await.err(), Some(EXCEEDED));
        assert_eq!(a.link(files[0].inode, &locate(48)).await, Err(EXCEEDED));
        assert_eq!(a.make_directory(root, "new").await, Err(EXCEEDED));
        assert_eq!(a.make_directory(root, "leased").await, Err(Errno::Exists.into()));
        for file in files {
            file.close().await.unwrap();
        }
    });
}

#[test]
fn quota_follows_renames_and_links() {
    run_default_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let limited = make_limited_directory(a, ROOT, build_block_limit(2)).await;
        let tree = a.make_directory(ROOT, "tree").await.unwrap();
        let mut files = Vec::new();
        for name in ["0", "1", "2"] {
            files.push(a.write_file(&create_location(tree, name), &BLOCK).await.unwrap());
        }
        let rename = async |source: (InodeId, &str), target: (InodeId, &str), mode| {
            let [source, target] = [source, target].map(|(id, name)| create_location(id, name));
            a.rename(&source, &target, mode).await
        };
        let write_block = async |inode, index: usize| -> Result<()> {
            let file = b.open_for_writing(inode).await?;
            b.client.write(file.handle, (index * BLOCK.len()) as u64, &BLOCK).await?;
            file.close().await
        };
        let replace = RenameMode::Replace;
        assert_eq!(rename((ROOT, "tree"), (limited, "tree"), replace).await, Err(EXCEEDED));
        rename((tree, "0"), (limited, "0"), replace).await.unwrap();
        a.link(files[1], &create_location(limited, "1")).await.unwrap();
        assert_eq!(rename((tree, "2"), (limited, "2"), replace).await, Err(EXCEEDED));
        assert_eq!(
            rename((limited, "0"), (ROOT, "tree"), RenameMode::Exchange).await,
            Err(EXCEEDED)
        );
        scenario.sleep(MAX_USAGE_DELAY).await;
        for inode in &files[..2] {
            assert_eq!(
                [write_block(*inode, 0).await, write_block(*inode, 1).await],
                [Ok(()), Err(EXCEEDED)]
            );
        }
        rename((tree, "2"), (limited, "1"), replace).await.unwrap();
        rename((limited, "0"), (tree, "0"), replace).await.unwrap();
        scenario.sleep(MAX_USAGE_DELAY).await;
        for index in 1..5 {
            write_block(files[0], index).await.unwrap();
            write_block(files[1], index).await.unwrap();
        }
    });
}

#[test]
fn removal_on_another_mount_makes_room_at_once() {
    for seed in 0..3 {
        run_scenario(
            seed,
            |_| {},
            async |scenario @ Scenario { a, b, .. }| {
                let limited = make_limited_directory(a, ROOT, build_block_limit(10)).await;
                let (tree, file) =
                    (create_location(limited, "tree"), create_location(limited, "file"));
                for depth in 1..5 {
                    let mut directory = limited;
                    // A directory in a tree of another mount goes to the shard that its name selects.
                    for mount in [b, a].into_iter().cycle().take(depth) {
                        directory = mount.make_directory(directory, "tree").await.unwrap();
                    }
                    let deep_file = create_location(directory, "file");
                    assert_eq!(fill_file(scenario, b, deep_file.clone(), Duration::ZERO).await, 10);
                    scenario
                        .sleep(a.world.generate_duration(MAX_USAGE_DELAY..=2 * MAX_USAGE_DELAY))
                        .await;
                    let refusal =
                        fill_file(scenario, a, create_location(limited, "empty"), Duration::ZERO);
                    let (block_count, duration) = scenario.measure_duration(refusal).await;
                    assert!(block_count == 0 && duration < MAX_USAGE_DELAY / 4, "{duration:?}");
                    match depth % 2 {
                        0 => b.unlink(&deep_file).await.unwrap(),
                        _ => b.remove_tree(&tree, &UserCredentials::ROOT).await.unwrap(),
                    }
                    assert_eq!(fill_file(scenario, a, file.clone(), Duration::ZERO).await, 10);
                    stripefold_sim::checks::remove_tree(a, limited).await.unwrap();
                }
            },
        );
    }
}

#[test]
fn full_quota_refuses_only_the_writes_into_holes() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let limited = make_limited_directory(a, ROOT, build_block_limit(20)).await;
        let file = a.create_file(&create_location(limited, "sparse")).await.unwrap();
        let write_block = |offset: usize| a.client.write(file.handle, offset as u64, &BLOCK);
        // The blocks are new, then uncommitted, and then part of the usage.
        for delay in [Duration::ZERO, 2 * MAX_USAGE_DELAY, Duration::ZERO] {
            for index in 0..20 {
                write_block(2 * index * BLOCK.len()).await.unwrap();
            }
            scenario.sleep(delay).await;
        }
        for offset in [1, BLOCK.len(), 38 * BLOCK.len() + 1] {
            assert_eq!(write_block(offset).await, Err(EXCEEDED));
        }
        file.close().await.unwrap();
    });
}

/// Each shard has one replica, and the test's directory is on another node than the root.
fn run_ancestor_outage_scenario(test: impl AsyncFnOnce(&Scenario, InodeId)) {
    let configure = |settings: &mut Settings| settings.metadata_replica_count = Some(1);
    run_scenario(1, configure, async move |scenario| {
        let map = scenario.cluster.get_admin().get_map();
        let get_node = |inode: InodeId| map.get_replicas(inode.get_shard().into())[0];
        for index in 0.. {
            let directory = scenario.b.make_directory(ROOT, format!("tree-{index}")).await.unwrap();
            if get_node(directory) != get_node(ROOT) {
                return test(scenario, directory).await;
            }
        }
    });
}

#[test]
fn outage_of_an_uncached_ancestor_does_not_lift_its_quota() {
    run_ancestor_outage_scenario(async |scenario @ Scenario { cluster, a, b }, directory| {
        let inode = b.write_file(&create_location(directory, "file"), &BLOCK).await.unwrap();
        b.client.set_quota(ROOT, Usage::ZERO).await.unwrap();
        let machine = cluster.find_leader(ROOT.get_shard()).unwrap().machine;
        machine.pause();
        scenario.sleep(LEASE_TERM).await;
        let file = a.open_for_writing(inode).await.unwrap();
        let list_errors = async || {
            let (create, append) = futures::join!(
                a.make_directory(directory, "new"),
                a.client.append(file.handle, &BLOCK)
            );
            [create.err(), append.err()].map(|error| error.map(|error| error.to_errno()))
        };
        assert_eq!(list_errors().await, [Some(Errno::Io); 2]);
        machine.resume();
        scenario.sleep(LEASE_TERM).await;
        assert_eq!(list_errors().await, [Some(Errno::QuotaExceeded); 2]);
    });
}

#[test]
fn outage_of_an_ancestor_stops_neither_creates_nor_the_quota_below_it() {
    run_ancestor_outage_scenario(async |scenario @ Scenario { cluster, a, b }, directory| {
        let limit = Usage { inode_count: 21, ..Usage::UNLIMITED };
        b.client.set_quota(directory, limit).await.unwrap();
        create_files(a, directory, "before", 1).await;
        scenario.get_shard_statistics().await;
        cluster.find_leader(ROOT.get_shard()).unwrap().machine.pause();
        scenario.sleep(LEASE_TERM).await;
        let create = async |index: usize| {
            a.make_node(&create_location(directory, index.to_string()), FileKind::Regular).await
        };
        let start = scenario.now();
        for index in 0..10 {
            create(index).await.unwrap();
        }
        assert!(scenario.now() - start < Duration::from_secs(2));
        for index in 10..19 {
            scenario.sleep(2 * LEASE_TERM).await;
            create(index).await.unwrap();
        }
        assert_eq!(create(19).await, Err(EXCEEDED));
    });
}

#[test]
fn removal_that_an_outage_delays_causes_no_refusal() {
    run_ancestor_outage_scenario(async |scenario @ Scenario { cluster, a, b }, directory| {
        b.client.set_quota(ROOT, build_block_limit(1)).await.unwrap();
        let (location, file) =
            (create_location(directory, "old"), a.create_file(&create_location(ROOT, "new")).await);
        b.write_file(&location, &BLOCK).await.unwrap();
        scenario.sleep(2 * MAX_USAGE_DELAY).await;
        scenario.get_shard_statistics().await;
        let [sender, receiver] =
            [directory, ROOT].map(|id| cluster.find_leader(id.get_shard()).unwrap().machine);
        let network = cluster.get_world().get_network();
        network.block_link(&sender, &receiver);
        b.unlink(&location).await.unwrap();
        b.client.sync_all().await.unwrap();
        let end_outage = async {
            scenario.sleep(3 * MAX_USAGE_DELAY).await;
            network.heal_partitions();
        };
        let file = file.unwrap();
        assert_eq!(futures::join!(a.client.append(file.handle, &BLOCK), end_outage).0, Ok(()));
    });
}

#[test]
fn size_change_of_a_hard_link_in_a_clone_counts_for_its_lazy_names() {
    run_image_scenario(async |scenario @ Scenario { a, b, .. }| {
        let paths = ["/t/a/f", "/t/a/g", "/t/b/c/f", "/t/f"].map(|path| (path, 1));
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let tree = create_model(&paths, BLOCK.len()).write_image(&writer, 1 << 20).await.unwrap();
        for (name, block_count) in [("shrunk", 0), ("grown", 2)] {
            let root = attach_clone(a, name, &tree).await;
            a.client.set_quota(root, build_block_limit(9)).await.unwrap();
            let id = resolve_path(b, root, "/t/a/f").await.unwrap();
            if block_count == 0 {
                b.client.set_attributes(id, Some(0), Default::default()).await.unwrap();
            } else {
                let file = b.open_for_writing(id).await.unwrap();
                assert_eq!(b.client.append(file.handle, &BLOCK).await, Ok(()));
                assert_eq!(b.client.append(file.handle, &BLOCK).await, Err(EXCEEDED));
                file.close().await.unwrap();
            }
            scenario.sleep(MAX_USAGE_DELAY).await;
            let expected = build_block_limit(paths.len() * block_count).bytes;
            assert_eq!(a.client.get_usage(root).await.unwrap().bytes, expected);
        }
    });
}

#[test]
fn usage_of_a_clone_omits_a_lazy_unlistable_directory_after_a_change_of_its_sibling() {
    run_image_scenario(async |Scenario { a, .. }| {
        let source = a.make_directory(ROOT, "source").await.unwrap();
        let parent = a.make_directory(source, "parent").await.unwrap();
        for name in ["x", "y"].map(|name| create_location(parent, name).1) {
            let inode = NewInode::new(FileKind::Directory, 0o700, 0, 0);
            let reply = a.client.make_node(parent, &name, inode).await.unwrap();
            create_files(a, reply.attributes.inode.id, "file", 1).await;
        }
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let tree =
            a.client.get_trees().capture_tree(source, &UserCredentials::ROOT, &writer, &drop).await;
        let root = attach_clone(a, "clone", &tree.unwrap()).await;
        let changes = AttributeChanges { mode: Some(0o755), ..AttributeChanges::default() };
        let id = resolve_path(a, root, "/parent/x").await.unwrap();
        a.client.set_attributes(id, None, changes).await.unwrap();
        let user = UserCredentials { uid: 2001, gid: 2001, groups: None, capabilities: 0 };
        let report = a.client.get_trees().report_usage(root, &user, 0).await.unwrap();
        assert_eq!((report.total.inode_count, report.unlisted_count), (5, 1));
    });
}

#[test]
fn open_file_gets_the_quota_of_its_own_new_name_at_once() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let source_directory = a.make_directory(ROOT, "source").await.unwrap();
        // The parents are in several shards.
        for index in 0..8 {
            let parent = a.make_directory(ROOT, index.to_string()).await.unwrap();
            let limited = make_limited_directory(a, parent, build_block_limit(3)).await;
            let [source, target] =
                [source_directory, limited].map(|id| create_location(id, index.to_string()));
            let file = a.create_file(&source).await.unwrap();
            a.client.append(file.handle, &BLOCK).await.unwrap();
            match index % 2 {
                0 => a.link(a.lookup(&source).await.unwrap().unwrap(), &target).await.unwrap(),
                _ => a.rename(&source, &target, RenameMode::Replace).await.unwrap(),
            }
            for expected in [Ok(()), Ok(()), Err(EXCEEDED)] {
                assert_eq!(a.client.append(file.handle, &BLOCK).await, expected, "round {index}");
            }
            file.close().await.unwrap();
            scenario.sleep(MAX_USAGE_DELAY).await;
        }
    });
}

/// Returns a directory with room for one block, and an open file without a name that has filled it.
async fn fill_quota_without_a_name(scenario: &Scenario) -> (InodeId, InodeId, FileHandle) {
    let a = &scenario.a;
    let directory = make_limited_directory(a, ROOT, build_block_limit(1)).await;
    let inode = stripefold_sim::describe_new_inode(FileKind::Regular);
    let (inode, file) = a.client.create_unlinked(directory, inode).await.unwrap();
    a.client.append(file.handle, &BLOCK).await.unwrap();
    a.client.fsync(file.handle).await.unwrap();
    scenario.sleep(3 * MAX_USAGE_DELAY).await;
    (directory, inode.id, file.handle)
}

#[test]
fn open_file_without_a_name_leaves_no_room_for_another_file_until_its_close() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let (directory, _, handle) = fill_quota_without_a_name(scenario).await;
        let result = a.write_file(&create_location(directory, "named"), &BLOCK).await;
        assert_eq!(result, Err(EXCEEDED), "the files exceed the quota");
        let inode = stripefold_sim::describe_new_inode(FileKind::Regular);
        let (_, second) = a.client.create_unlinked(directory, inode).await.unwrap();
        assert_eq!(a.client.append(second.handle, &BLOCK).await, Err(EXCEEDED));
        assert_eq!(a.client.get_quota_statistics(directory).await.unwrap().available_bytes, 0);
        // The kernel's RELEASE can follow the next `write`.
        let release = async {
            scenario.sleep(Duration::from_millis(200)).await;
            a.client.release(handle).await
        };
        futures::join!(a.client.append(second.handle, &BLOCK), release).0.unwrap();
    });
}

#[test]
#[should_panic(expected = "the files exceed the quota")]
fn known_issue_open_file_without_a_name_leaves_no_room_for_another_mount() {
    run_default_scenario(async |scenario @ Scenario { b, .. }| {
        let (directory, ..) = fill_quota_without_a_name(scenario).await;
        let result = b.write_file(&create_location(directory, "named"), &BLOCK).await;
        assert_eq!(result, Err(EXCEEDED), "the files exceed the quota");
    });
}

/// Fills a quota with one write to an open file whose name `remover` has removed, and writes another file.
async fn check_single_write_after_unlink(
    scenario: &Scenario,
    remover: &SimulatedMount,
    is_owned: bool,
) {
    let a = &scenario.a;
    let directory = make_limited_directory(a, ROOT, build_block_limit(1)).await;
    if is_owned {
        a.client.change_ownership(directory, OwnershipChange::Own).await.unwrap();
    }
    let location = create_location(directory, "temporary");
    let file = a.create_file(&location).await.unwrap();
    a.client.fsync(file.handle).await.unwrap();
    remover.client.unlink(directory, &location.1).await.unwrap();
    a.client.append(file.handle, &BLOCK).await.unwrap();
    a.client.fsync(file.handle).await.unwrap();
    scenario.sleep(3 * MAX_USAGE_DELAY).await;
    let result = a.write_file(&create_location(directory, "named"), &BLOCK).await;
    assert_eq!(result, Err(EXCEEDED), "the files exceed the quota");
}

#[test]
fn single_write_after_an_unlink_leaves_no_room_for_another_file() {
    for is_owned in [false, true] {
        run_default_scenario(async |scenario @ Scenario { a, .. }| {
            check_single_write_after_unlink(scenario, a, is_owned).await;
        });
    }
}

#[test]
fn single_write_after_an_unlink_by_another_mount_leaves_no_room_for_another_file() {
    run_default_scenario(async |scenario @ Scenario { b, .. }| {
        check_single_write_after_unlink(scenario, b, false).await;
    });
}

#[test]
fn open_file_counts_once_after_it_gets_a_name() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let (directory, inode, handle) = fill_quota_without_a_name(scenario).await;
        a.link(inode, &create_location(directory, "linked")).await.unwrap();
        a.client.set_quota(directory, build_block_limit(2)).await.unwrap();
        a.write_file(&create_location(directory, "named"), &BLOCK).await.unwrap();
        assert_eq!(a.client.append(handle, &BLOCK).await, Err(EXCEEDED));
    });
}

#[test]
fn holes_of_an_open_file_without_a_name_are_filled_only_up_to_its_quota() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let (_, inode, handle) = fill_quota_without_a_name(scenario).await;
        a.client.set_attributes(inode, Some(1 << 20), Default::default()).await.unwrap();
        let result = a.client.write(handle, BLOCK.len() as u64, &BLOCK).await;
        assert_eq!(result, Err(EXCEEDED), "the file exceeds the quota");
        a.client.write(handle, 0, &BLOCK).await.unwrap();
    });
}

#[test]
fn open_file_without_a_name_grows_exactly_to_its_quota() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let directory = make_limited_directory(a, ROOT, build_block_limit(1000)).await;
        a.write_file(&create_location(directory, "named"), &BLOCK).await.unwrap();
        let inode = stripefold_sim::describe_new_inode(FileKind::Regular);
        let (_, file) = a.client.create_unlinked(directory, inode).await.unwrap();
        for index in 1..1000 {
            a.client.append(file.handle, &BLOCK).await.unwrap();
            if index % 100 == 0 {
                scenario.sleep(MAX_USAGE_DELAY).await;
            }
        }
        assert_eq!(a.client.append(file.handle, &BLOCK).await, Err(EXCEEDED));
    });
}

/// Returns an open file below a quota of one block, whose name and directory are removed.
async fn open_file_in_removed_directory(scenario: &Scenario, is_moved: bool) -> OpenHandle {
    let a = &scenario.a;
    let directory = make_limited_directory(a, ROOT, build_block_limit(1)).await;
    let inner = create_location(directory, "inner");
    let mut location = create_location(a.make_directory(directory, "inner").await.unwrap(), "file");
    let file = a.create_file(&location).await.unwrap();
    if is_moved {
        let source = std::mem::replace(&mut location, create_location(directory, "file"));
        a.rename(&source, &location, RenameMode::Replace).await.unwrap();
    }
    a.unlink(&location).await.unwrap();
    a.client.remove_directory(directory, &inner.1).await.unwrap();
    scenario.sleep(3 * MAX_USAGE_DELAY).await;
    file
}

async fn check_limit_of_one_block(scenario: &Scenario, mount: &SimulatedMount, handle: FileHandle) {
    mount.client.append(handle, &BLOCK).await.unwrap();
    mount.client.fsync(handle).await.unwrap();
    scenario.sleep(3 * MAX_USAGE_DELAY).await;
    let result = mount.client.append(handle, &BLOCK).await;
    assert_eq!(result, Err(EXCEEDED), "the file exceeds the quota");
}

#[test]
fn open_file_of_a_removed_directory_stays_within_its_quota() {
    for is_moved in [false, true] {
        run_default_scenario(async |scenario @ Scenario { a, .. }| {
            let file = open_file_in_removed_directory(scenario, is_moved).await;
            check_limit_of_one_block(scenario, a, file.handle).await;
        });
    }
}

/// Opens a file that was moved below a quota of one block before.
async fn open_moved_file(scenario: &Scenario, parent: InodeId) -> (Location, OpenHandle) {
    let a = &scenario.a;
    let directory = make_limited_directory(a, parent, build_block_limit(1)).await;
    let source = create_location(ROOT, "file");
    let target = create_location(a.make_directory(directory, "inner").await.unwrap(), "file");
    let inode = a.make_node(&source, FileKind::Regular).await.unwrap();
    a.rename(&source, &target, RenameMode::Replace).await.unwrap();
    scenario.sleep(3 * MAX_USAGE_DELAY).await;
    (target, a.open_for_writing(inode).await.unwrap())
}

#[test]
fn file_that_was_moved_before_its_open_keeps_the_quota_of_its_last_name() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        // The directories are in different shards.
        for index in 0..8 {
            let parent = a.make_directory(ROOT, index.to_string()).await.unwrap();
            let (location, file) = open_moved_file(scenario, parent).await;
            a.lookup(&location).await.unwrap();
            if index % 2 == 1 {
                let source = create_location(location.0, "replacement");
                a.make_node(&source, FileKind::Regular).await.unwrap();
                a.rename(&source, &location, RenameMode::Replace).await.unwrap();
            } else {
                a.unlink(&location).await.unwrap();
                let parent = a.get_attributes(location.0).await.unwrap().parent;
                a.client
                    .remove_directory(parent, &create_location(parent, "inner").1)
                    .await
                    .unwrap();
            }
            check_limit_of_one_block(scenario, a, file.handle).await;
        }
    });
}

#[test]
#[should_panic(expected = "the file exceeds the quota")]
fn known_issue_moved_file_that_another_mount_unlinks_keeps_the_quota_of_its_last_name() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (location, file) = open_moved_file(scenario, ROOT).await;
        b.unlink(&location).await.unwrap();
        scenario.sleep(3 * MAX_USAGE_DELAY).await;
        check_limit_of_one_block(scenario, a, file.handle).await;
    });
}

#[test]
fn open_file_without_a_name_leaves_a_quota_with_its_last_directory() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let directory = make_limited_directory(a, ROOT, build_block_limit(1)).await;
        let location = create_location(a.make_directory(directory, "inner").await.unwrap(), "file");
        let file = a.create_file(&location).await.unwrap();
        let [source, target] = [directory, ROOT].map(|parent| create_location(parent, "inner"));
        a.rename(&source, &target, RenameMode::Replace).await.unwrap();
        a.unlink(&location).await.unwrap();
        scenario.sleep(3 * MAX_USAGE_DELAY).await;
        assert_eq!(a.client.append(file.handle, &BLOCK.repeat(3)).await, Ok(()));
    });
}

#[test]
#[should_panic(expected = "the file exceeds the quota")]
fn known_issue_open_file_without_a_name_stays_within_its_quota_after_a_restart() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let file = open_file_in_removed_directory(scenario, false).await;
        let mount = crate::restarts::restart_mount(scenario, a).await;
        check_limit_of_one_block(scenario, &mount, file.handle).await;
    });
}

#[test]
fn open_file_without_a_name_stays_within_its_quota() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let directory = make_limited_directory(a, ROOT, build_block_limit(1)).await;
        let inode = stripefold_sim::describe_new_inode(FileKind::Regular);
        let (_, file) = a.client.create_unlinked(directory, inode).await.unwrap();
        check_limit_of_one_block(scenario, a, file.handle).await;
    });
}
