//! Captures against writers that never pause, write leases, and schedules.

use std::cell::Cell;
use std::ops::Range;

use anyhow::Context;
use futures::StreamExt;
use futures::channel::{mpsc, oneshot};
use futures::future::join;
use stripefold_capture::{CaptureContext, capture_tree, prepare_snapshot};
use stripefold_client::{Client, ImageWriter};
use stripefold_protocol::image::{
    AttachOptions, ImageBuilder, ImageId, ImageInode, ImageTree, decode_image_entries,
};
use stripefold_protocol::metadata::{
    Effects, NewInode, Operation, RenameMode, SchedulePolicy, Snapshot, SnapshotKey, SnapshotQuery,
    Versioned,
};
use stripefold_protocol::{NodeKind, Request, Scope, Timestamp, UserCredentials};
use stripefold_sim::{
    FileModel, TreeModel, describe_new_inode, generate_content, locate_path, read_snapshot,
    resolve_path,
};
use stripefold_stripes::{ImageReader, audit_references};

use super::images::{RETENTION, create_model, run_image_scenario};
use super::*;

const USER: &UserCredentials = &UserCredentials::ROOT;

fn build_key(name: &str) -> SnapshotKey {
    let [source, name] = ["source", name].map(|text| create_location(ROOT, text).1);
    SnapshotKey { source: vec![source], name }
}

async fn create_snapshot(mount: &SimulatedMount, name: &str) -> Snapshot {
    let prepared = mount
        .client
        .get_trees()
        .prepare_snapshot(build_key(name), None, USER, &drop)
        .await
        .unwrap();
    mount.client.get_trees().publish_snapshot(prepared).await.unwrap()
}

#[test]
fn newest_snapshot_has_its_path_while_its_creation_waits_for_a_silent_mount() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        a.make_directory(ROOT, "source").await.unwrap();
        let directory = create_snapshot(a, "main-1").await.directory;
        scenario.sleep(Duration::from_secs(10)).await;
        for mount in [a, b] {
            mount.lookup(&create_location(directory, "absent")).await.unwrap();
            mount.list_directory(directory).await.unwrap();
        }
        b.machine.pause();
        let resolve_snapshots = async {
            loop {
                let (key, user) = (build_key("main"), USER.clone());
                let query = SnapshotQuery { root: ROOT, key, owner_uid: 0, user };
                let snapshot = a.client.get_trees().find_snapshot(query).await.unwrap().unwrap();
                let name = snapshot.get_entry_name().unwrap();
                assert!(a.lookup(&(directory, name)).await.unwrap().is_some(), "no path");
                if snapshot.key == build_key("main-2") {
                    return;
                }
                scenario.sleep(Duration::from_millis(10)).await;
            }
        };
        let creation = scenario.measure_duration(create_snapshot(a, "main-2"));
        let ((_, duration), ()) = join(creation, resolve_snapshots).await;
        assert!(duration > Duration::from_millis(100), "the creation has not waited");
        b.machine.resume();
    });
}

#[test]
fn writers_that_never_pause_cannot_starve_a_capture() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let source = a.make_directory(ROOT, "source").await.unwrap();
        // In `source` itself, the revocation of the other mount's lease would pause the writers.
        let directory = a.make_directory(source, "busy").await.unwrap();
        let locations = create_files(a, directory, "file", 64).await;
        // No round trip of the capture passes without a change.
        a.world.get_network().set_send_delay(&b.machine, 1.0, Duration::from_millis(20));
        let is_stopping = Cell::new(false);
        // Each writer keeps its first file equal to its second, or one version ahead.
        let write_pair = async |pair: &[Location]| {
            for version in (1u64..).take_while(|_| !is_stopping.get()) {
                for location in pair {
                    let inode = a.lookup(location).await.unwrap().unwrap();
                    let file = a.open_for_writing(inode).await.unwrap();
                    a.client.write(file.handle, 0, &version.to_le_bytes()).await.unwrap();
                    file.close().await.unwrap();
                    scenario
                        .sleep(a.world.generate_duration(Duration::ZERO..=Duration::from_millis(1)))
                        .await;
                }
            }
        };
        let create_snapshots = async {
            let snapshot = create_snapshot(b, "busy").await;
            is_stopping.set(true);
            let contents = read_snapshot(b, &snapshot).await.unwrap();
            let get_version = |index: usize| {
                let content = contents[&format!("/busy/file-{index}")].as_deref().unwrap();
                u64::from_le_bytes(content.try_into().unwrap())
            };
            for index in (0..locations.len()).step_by(2) {
                assert!(get_version(index) - get_version(index + 1) <= 1);
            }
        };
        join(join_all(locations.chunks(2).map(&write_pair)), create_snapshots).await;
    });
}

/// The first request runs on two leaders, and the reply of the old one arrives first.
#[test]
fn capture_does_not_combine_the_pages_of_two_leaders() {
    let configure = |settings: &mut Settings| settings.exclusive_leases = false;
    run_scenario(1, configure, async |scenario @ Scenario { cluster, a, b }| {
        let find_leader = |id: InodeId| cluster.find_leader(id.get_shard()).unwrap().machine;
        let source = a.make_directory(ROOT, "source").await.unwrap();
        let (old_leader, creator) = (find_leader(source), cluster.add_mount("creator").await);
        let make_directory =
            async |index: u32| creator.make_directory(source, &index.to_string()).await.unwrap();
        let has_other_leader = |id: &InodeId| find_leader(*id).get_name() != old_leader.get_name();
        let subdirectory = join_all((0..20).map(&make_directory))
            .await
            .into_iter()
            .find(has_other_leader)
            .unwrap();
        let nodes = cluster.get_nodes(NodeKind::Metadata).into_iter().map(|node| node.machine);
        let others = Vec::from_iter(nodes.filter(|node| node.get_name() != old_leader.get_name()));
        let locations = [source, subdirectory].map(|directory| create_location(directory, "file"));
        let writer = b.client.get_trees().begin_image(subdirectory.get_shard()).await.unwrap();
        let network = a.world.get_network();
        network.block_link(&old_leader, &b.machine);
        others.iter().for_each(|node| network.block_link(&b.machine, node));
        let change_leader = async {
            scenario.sleep(Duration::from_millis(10)).await;
            network.partition_machines(std::slice::from_ref(&old_leader), &others);
            for location in &locations {
                a.make_node(location, FileKind::Regular).await.unwrap();
            }
            others.iter().for_each(|node| network.block_link(node, &b.machine));
            others.iter().for_each(|node| network.unblock_link(&b.machine, node));
            scenario.sleep(PROPAGATION_DELAY).await;
            network.unblock_link(&old_leader, &b.machine);
            scenario.sleep(Duration::from_millis(10)).await;
            network.heal_partitions();
        };
        let capture = b.client.get_trees().capture_tree(source, USER, &writer, &drop);
        let tree = join(capture, change_leader).await.0.unwrap();
        // The subdirectory is read after both changes, so the capture must have the first one too.
        let writer = b.client.get_trees().begin_image(subdirectory.get_shard()).await.unwrap();
        let expected =
            b.client.get_trees().capture_tree(source, USER, &writer, &drop).await.unwrap();
        assert_eq!(tree.directory.inode_count, expected.directory.inode_count);
    });
}

#[test]
fn snapshot_contains_the_unsent_operations_of_any_mount() {
    run_owned_scenario(
        |_| {},
        async |Scenario { a, b, .. }| {
            let source = a.make_directory(ROOT, "source").await.unwrap();
            for (mount, name) in [(a, "own"), (b, "other")] {
                let directory = a.make_directory(source, name).await.unwrap();
                create_files(a, directory, &format!("{name}-saved"), 1).await;
                a.world.sleep(Duration::from_millis(20)).await;
                let location = create_location(directory, name);
                let _file =
                    a.create_file(&location).now_or_never().expect("a logged create").unwrap();
                let state = read_snapshot(b, &create_snapshot(mount, name).await).await.unwrap();
                assert!(state.contains_key(&format!("/{name}/{name}")), "{state:?}");
            }
        },
    );
}

#[test]
fn schedule_runs_without_mounts_across_restarts_and_keeps_snapshots_of_a_removed_source() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let source = a.make_directory(ROOT, "source").await.unwrap();
        let (location, content) = (create_location(source, "file"), generate_content(1, 20_000));
        a.write_file(&location, &content).await.unwrap();
        let policy = SchedulePolicy { interval: Duration::from_secs(5), keep_count: 2 };
        a.client
            .get_trees()
            .set_snapshot_schedule(build_key("often"), USER, Some(policy))
            .await
            .unwrap();
        let manual = create_snapshot(a, "manual").await;
        a.client.shut_down().await.unwrap();
        scenario.sleep(policy.interval).await;
        let first = b.client.get_trees().list_snapshots().await.unwrap();
        for node in cluster.get_nodes(NodeKind::Metadata) {
            node.machine.kill();
            scenario.sleep(policy.interval).await;
            node.start();
            scenario.sleep(policy.interval).await;
        }
        b.client.get_trees().remove_tree(ROOT, &manual.key.source[0], USER).await.unwrap();
        scenario.sleep(policy.interval * 4).await;
        let last = b.client.get_trees().list_snapshots().await.unwrap();
        assert_eq!((last.len(), &last[0]), (3, &manual));
        assert!(last[1].time > first[1].time.saturating_add(policy.interval * 4));
        for snapshot in &last {
            let state = read_snapshot(b, snapshot).await.unwrap();
            assert!(state["/file"].as_deref() == Some(&content));
        }
    });
}

#[test]
fn schedule_continues_after_a_corrected_clock_jump() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let (source, trees) =
            (a.make_directory(ROOT, "source").await.unwrap(), a.client.get_trees());
        let policy = SchedulePolicy { interval: Duration::from_secs(3), keep_count: 2 };
        trees.set_snapshot_schedule(build_key("often"), USER, Some(policy)).await.unwrap();
        clock_jumps::run_during_jump(scenario, async {}).await;
        scenario.sleep(clock_jumps::SYNCHRONIZATION_DELAY).await;
        a.write_file(&create_location(source, "file"), b"corrected").await.unwrap();
        scenario.sleep(2 * policy.interval).await;
        let newest = trees.list_snapshots().await.unwrap().pop().unwrap();
        assert!(read_snapshot(a, &newest).await.unwrap().contains_key("/file"));
    });
}

#[test]
fn no_change_waits_for_the_failed_leader_that_ran_a_schedule() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        a.make_directory(ROOT, "source").await.unwrap();
        let policy = SchedulePolicy { interval: Duration::from_secs(1), keep_count: 2 };
        a.client
            .get_trees()
            .set_snapshot_schedule(build_key("often"), USER, Some(policy))
            .await
            .unwrap();
        scenario.sleep(LEASE_TERM).await;
        assert!(a.client.get_trees().list_snapshots().await.unwrap().len() >= 2);
        cluster.find_leader(ROOT.get_shard()).unwrap().machine.kill();
        let (result, duration) = scenario.measure_duration(a.make_directory(ROOT, "new")).await;
        assert!(result.is_ok() && duration < LEASE_TERM / 2, "{result:?} after {duration:?}");
    });
}

#[test]
fn schedule_captures_a_tree_whose_inodes_exceed_the_buffer_of_a_node() {
    const FILE_COUNT: u64 = 100;
    crate::images::run_image_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let build_xattrs = |key| vec![("user.large".into(), vec![key as u8; 100_000].into())];
        let build_inode = |kind, xattrs| {
            let inode = describe_new_inode(kind).into_inode(ROOT, ROOT, 0, Default::default());
            ImageInode::new(&inode, xattrs, Vec::new())
        };
        let mut builder = ImageBuilder::default();
        builder.insert_inode(FILE_COUNT, build_inode(FileKind::Directory, Vec::new()));
        for key in 0..FILE_COUNT {
            builder.insert_inode(key, build_inode(FileKind::Regular, build_xattrs(key)));
            builder
                .insert_entry(FILE_COUNT, create_location(ROOT, key.to_string()).1, key)
                .unwrap();
        }
        let (writer, source) = (
            a.client.get_trees().begin_image(ShardId(1)).await.unwrap(),
            create_location(ROOT, "source"),
        );
        let tree = writer.seal(builder, FILE_COUNT).await.unwrap();
        a.attach_image(&source, tree, Default::default()).await.unwrap();
        drop(writer);

        let policy = SchedulePolicy { interval: Duration::from_hours(10_000), keep_count: 1 };
        a.client
            .get_trees()
            .set_snapshot_schedule(build_key("large"), USER, Some(policy))
            .await
            .unwrap();
        let find_snapshot =
            || async { b.client.get_trees().list_snapshots().await?.pop().context("none exists") };
        let snapshot = cluster.wait_until_ok("snapshot", 4 * LEASE_TERM, find_snapshot).await;
        let root =
            b.lookup(&(snapshot.directory, snapshot.get_entry_name().unwrap())).await.unwrap();
        let directory = resolve_path(b, root.unwrap(), "/source").await.unwrap();
        let tree = b.client.get_trees().find_image_tree(directory).await.unwrap().unwrap();
        let content = b.client.read_image(tree.image, tree.directory.range).await.unwrap();
        let entries = decode_image_entries(&content).unwrap().into_iter();
        let expected = (0..FILE_COUNT)
            .map(|key| (create_location(ROOT, key.to_string()).1, build_xattrs(key)));
        assert!(entries.map(|entry| (entry.name, entry.inode.xattrs)).eq(expected));

        a.client.get_trees().set_snapshot_schedule(build_key("large"), USER, None).await.unwrap();
        a.client.get_trees().delete_snapshot(snapshot.key, USER).await.unwrap();
        a.remove_tree(&source, USER).await.unwrap();
        stripefold_sim::checks::remove_tree(a, ROOT).await.unwrap();
        scenario.wait_for_reclamation().await;
    });
}

/// The shards delete their parts at different times, while a paused mount delays the removal's reply.
#[test]
fn capture_during_the_removal_of_its_tree_is_whole_or_fails() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
        a.make_directory(ROOT, "source").await.unwrap();
        for round in 0..6 {
            let parent = a.make_directory(ROOT, round.to_string()).await.unwrap();
            let root = b.make_directory(parent, "tree").await.unwrap();
            for index in 0..8 {
                let directory = a.make_directory(root, index.to_string()).await.unwrap();
                create_files(a, directory, "file", 1).await;
            }
            let (paused, location) = (
                cluster.add_mount(&format!("paused-{round}")).await,
                create_location(parent, "tree"),
            );
            for mount in [a, &paused] {
                scenario.warm_name(&mount.client, &location).await;
                mount.list_directory(parent).await.unwrap();
            }
            paused.machine.pause();
            let count_inodes = async || -> stripefold_protocol::Result<u64> {
                let count = if round % 2 == 0 {
                    let writer = a.client.get_trees().begin_image(root.get_shard()).await?;
                    a.client
                        .get_trees()
                        .capture_tree(root, USER, &writer, &drop)
                        .await?
                        .directory
                        .inode_count
                } else {
                    let prepared = a.client.get_trees().prepare_snapshot(
                        build_key("x"),
                        Some(root),
                        USER,
                        &drop,
                    );
                    prepared.await?.snapshot.inode_count - 1
                };
                a.client.find_directory_path(root).await.map(|_| count)
            };
            let capture_repeatedly = async {
                while let Ok(count) = count_inodes().await {
                    assert_eq!(count, 16, "round {round}");
                }
            };
            assert_eq!(count_inodes().await, Ok(16));
            join(a.remove_tree(&location, USER), capture_repeatedly).await.0.unwrap();
        }
    });
}

#[test]
fn capture_succeeds_while_an_ancestor_is_renamed() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let root = a.make_directory(a.make_directory(ROOT, "0").await.unwrap(), "tree").await;
        let (root, mode) = (root.unwrap(), stripefold_protocol::metadata::RenameMode::Replace);
        let rename_repeatedly = async {
            for index in 0.. {
                let [source, target] =
                    [index, index + 1].map(|name| create_location(ROOT, name.to_string()));
                b.rename(&source, &target, mode).await.unwrap();
                scenario.sleep(Duration::from_millis(20)).await;
            }
        };
        let capture_repeatedly = async {
            for _ in 0..100 {
                let writer = a.client.get_trees().begin_image(root.get_shard()).await.unwrap();
                a.client.get_trees().capture_tree(root, USER, &writer, &drop).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            () = capture_repeatedly => {}
            () = rename_repeatedly => {}
        }
    });
}

#[test]
fn snapshot_with_many_access_rules_is_found_only_for_those_who_can_read_all_of_it() {
    run_default_scenario(async |Scenario { cluster, a, .. }| {
        let root = a.make_directory(ROOT, "source").await.unwrap();
        let mut inode = NewInode::new(FileKind::Directory, 0o755, 1, 1);
        let directory = a.client.make_node(root, &build_key("d").name, inode.clone()).await;
        let directory = directory.unwrap().attributes.inode.id;
        for (snapshot_name, owners, mode) in [("open", 1..40, 0o644), ("closed", 0..1, 0o600)] {
            for uid in owners {
                (inode.kind, inode.mode, inode.uid) = (FileKind::Regular, mode, uid);
                let name = build_key(&uid.to_string()).name;
                a.client.make_node(directory, &name, inode.clone()).await.unwrap();
            }
            create_snapshot(a, snapshot_name).await;
        }
        let user = UserCredentials { uid: 1000, gid: 1000, groups: None, capabilities: 0 };
        for is_root_squashed in [false, true] {
            let scope = Scope { root, is_root_squashed, ..Scope::UNRESTRICTED };
            let machine = cluster.add_machine(&format!("tenant-{is_root_squashed}"));
            let tenant = cluster.start_restricted_mount(&machine, scope).await.unwrap();
            for (name, user, expected) in [
                ("open", &user, true),
                ("closed", &user, false),
                ("closed", USER, !is_root_squashed),
            ] {
                let key = SnapshotKey { source: Vec::new(), ..build_key(name) };
                let query = SnapshotQuery { root, key, owner_uid: 0, user: user.clone() };
                let tree = tenant.client.get_trees().find_snapshot_tree(query).await.unwrap();
                assert_eq!(tree.is_some(), expected, "{name} for uid {} in {scope:?}", user.uid);
            }
        }
    });
}

/// Before each read of an image, sends a sender to `reads` and waits for its message.
struct PausingContext {
    client: Client,
    reads: mpsc::UnboundedSender<oneshot::Sender<()>>,
}

impl CaptureContext for PausingContext {
    type Image = ImageWriter;
    const BUFFER_LENGTH: usize = Client::BUFFER_LENGTH;

    fn get_cluster(&self) -> &stripefold_rpc::ClusterClient {
        CaptureContext::get_cluster(&self.client)
    }

    fn choose_time(&self) -> Timestamp {
        CaptureContext::choose_time(&self.client)
    }

    async fn query_shard<T: Send, R: Request<Response = Versioned<T>> + Clone>(
        &self,
        shard: ShardId,
        request: R,
    ) -> stripefold_protocol::Result<T> {
        CaptureContext::query_shard(&self.client, shard, request).await
    }

    async fn mutate_shard(
        &self,
        shard: ShardId,
        operation: Operation,
    ) -> stripefold_protocol::Result<Effects> {
        CaptureContext::mutate_shard(&self.client, shard, operation).await
    }

    async fn open_image(&self, shard: ShardId) -> stripefold_protocol::Result<ImageWriter> {
        CaptureContext::open_image(&self.client, shard).await
    }

    fn get_image_reader(&self) -> &ImageReader {
        self.client.get_image_reader()
    }

    async fn read_image(
        &self,
        image: ImageId,
        range: Range<u64>,
    ) -> stripefold_protocol::Result<bytes::Bytes> {
        let (sender, receiver) = oneshot::channel();
        self.reads.unbounded_send(sender).unwrap();
        receiver.await.unwrap();
        CaptureContext::read_image(&self.client, image, range).await
    }
}

/// Before each of the first `replacement_count` reads of an image, its import is replaced and collected.
fn check_capture_of_replaced_import(is_snapshot: bool, replacement_count: usize) {
    run_image_scenario(async |scenario @ Scenario { a, b, .. }| {
        let source = a.make_directory(ROOT, "source").await.unwrap();
        let location = create_location(source, "import");
        let import_tree = async |paths: &[(&str, u64)]| {
            let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
            let tree = create_model(paths, 9000).write_image(&writer, 1 << 20).await.unwrap();
            a.attach_image(&location, tree, AttachOptions::default()).await.unwrap();
        };
        import_tree(&[("/old", 1)]).await;
        let (reads, receiver) = mpsc::unbounded();
        let count_inodes = async {
            let context = PausingContext { client: b.client.clone(), reads };
            if is_snapshot {
                let result = prepare_snapshot(&context, build_key("x"), None, USER, &drop).await;
                return result.map(|prepared| prepared.snapshot.inode_count - 1);
            }
            let writer = b.client.get_trees().begin_image(source.get_shard()).await?;
            Ok(capture_tree(&context, source, USER, &writer, &drop).await?.directory.inode_count)
        };
        let replace_imports = async {
            let mut reads = receiver.enumerate();
            while let Some((index, sender)) = reads.next().await {
                if index < replacement_count {
                    a.remove_tree(&location, USER).await.unwrap();
                    import_tree(&[("/first", 2), ("/second", 3)]).await;
                    scenario.sleep(30 * RETENTION).await;
                }
                sender.send(()).unwrap();
            }
        };
        let result = join(count_inodes, replace_imports).await.0;
        assert_eq!(result.expect("the capture failed"), 3);
    });
}

#[test]
fn capture_restarts_after_the_collection_of_a_removed_import() {
    for is_snapshot in [false, true] {
        check_capture_of_replaced_import(is_snapshot, 2);
    }
}

#[test]
#[should_panic(expected = "the capture failed: Posix(Stale)")]
fn known_issue_capture_fails_if_each_attempt_loses_a_removed_import() {
    check_capture_of_replaced_import(true, 16);
}

async fn find_source_tree(mount: &SimulatedMount, snapshot: &Snapshot) -> ImageTree {
    let root = mount.lookup(&(snapshot.directory, snapshot.get_entry_name().unwrap())).await;
    let directory = resolve_path(mount, root.unwrap().unwrap(), "/source").await.unwrap();
    mount.client.get_trees().find_image_tree(directory).await.unwrap().unwrap()
}

#[test]
fn snapshot_of_a_clone_writes_only_changed_directories_and_holds_only_its_files() {
    run_image_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let (mut model, job) = (TreeModel::default(), create_location(ROOT, "job"));
        let build_file = |id| FileModel { id, content: generate_content(id, 100_000).into() };
        let source = a.make_directory(ROOT, "source").await.unwrap();
        for index in 1..=60 {
            let (directory, file) =
                (a.make_directory(source, index.to_string()).await.unwrap(), build_file(index));
            a.write_file(&create_location(directory, "file"), &file.content).await.unwrap();
            model.0.extend([(format!("/{index}"), None), (format!("/{index}/file"), Some(file))]);
            for (_, name) in create_files(a, directory, "empty", 20).await {
                let file =
                    FileModel { id: 1000 + model.0.len() as u64, content: [].as_slice().into() };
                model.0.insert(format!("/{index}/{}", name.as_bytes().escape_ascii()), Some(file));
            }
        }
        let (mut snapshot, mut written_lengths) = (create_snapshot(a, "0").await, Vec::new());
        for version in 1..=18 {
            let tree = find_source_tree(a, &snapshot).await;
            let root = a.attach_image(&job, tree, Default::default()).await.unwrap();
            let locate = async |path: &str| locate_path(a, root, path).await.unwrap();
            let [changed, moved, removed] =
                [0, 20, 40].map(|start| format!("/{}", start + version));
            // The second job changes nothing.
            if version != 2 {
                let (path, file) = (format!("{changed}/file"), build_file(100 + version));
                a.unlink(&locate(&path).await).await.unwrap();
                a.write_file(&locate(&path).await, &file.content).await.unwrap();
                model.0.insert(path, Some(file));
                let target = locate(&format!("{changed}{moved}")).await;
                a.rename(&locate(&moved).await, &target, RenameMode::NoReplace).await.unwrap();
                a.remove_tree(&locate(&removed).await, USER).await.unwrap();
                model.0.retain(|path, _| !path.starts_with(&removed));
                let rows =
                    Vec::from_iter(model.0.extract_if(.., |path, _| path.starts_with(&moved)));
                model
                    .0
                    .extend(rows.into_iter().map(|(path, file)| (changed.clone() + &path, file)));
            }
            let key = build_key(&version.to_string());
            let prepared =
                b.client.get_trees().prepare_snapshot(key, Some(root), USER, &drop).await.unwrap();
            a.client.get_trees().delete_snapshot(snapshot.key, USER).await.unwrap();
            snapshot = b.client.get_trees().publish_snapshot(prepared).await.unwrap();
            a.remove_tree(&job, USER).await.unwrap();

            let (reader, image) =
                (a.client.get_image_reader(), find_source_tree(a, &snapshot).await.image);
            let (extents, audit) = (
                reader.read_extents(image).await.unwrap(),
                audit_references(cluster.get_admin(), &Default::default()).await.unwrap(),
            );
            let footer_start = reader.read_footer(image).await.unwrap().unwrap().0;
            written_lengths.push(footer_start - extents.last().unwrap().offset);
            let hold_count = audit.holds.iterate_prefix(&image).count();
            let file_count = model.0.keys().filter(|path| path.ends_with("/file")).count();
            assert_eq!(hold_count, file_count + extents.len(), "version {version}");
        }
        // One full copy drops the unused records.
        written_lengths.sort_unstable();
        let full_length = written_lengths.pop().unwrap();
        assert!(
            written_lengths.iter().all(|length| *length < full_length / 5),
            "{written_lengths:?}, {full_length}"
        );

        a.remove_tree(&create_location(ROOT, "source"), USER).await.unwrap();
        let audit_last_image = async || {
            let audit = audit_references(cluster.get_admin(), &Default::default()).await?;
            anyhow::ensure!(
                audit.images.count_rows() == 1 && audit.errors.is_empty(),
                "{:?}",
                audit.errors
            );
            Ok(())
        };
        cluster.wait_until_ok("one image is left", 60 * LEASE_TERM, audit_last_image).await;
        let tree = find_source_tree(b, &snapshot).await;
        let root = b.attach_image(&job, tree, Default::default()).await.unwrap();
        let actual = TreeModel::read_tree(b, root).await.unwrap();
        assert_eq!(actual.describe_paths(), model.describe_paths());
        a.client.get_trees().delete_snapshot(snapshot.key, USER).await.unwrap();
        a.remove_tree(&job, USER).await.unwrap();
        stripefold_sim::checks::remove_tree(a, ROOT).await.unwrap();
        scenario.wait_for_reclamation().await;
    });
}
