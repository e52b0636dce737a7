//! Attachments, lazy directories and the lifetime of images.

use stripefold_capture::OpenImage;
use stripefold_client::OpenOptions;
use stripefold_protocol::image::{AttachOptions, ImageTree};
use stripefold_protocol::metadata::{AttributeChanges, RenameMode, SharedExtents, XattrCondition};
use stripefold_protocol::{Errno, NodeKind, UserCredentials};
use stripefold_sim::checks::{check_reclamation, check_references, remove_tree};
use stripefold_sim::{FileModel, TreeModel, generate_content, locate_path, resolve_path};
use stripefold_stripes::audit_references;

use super::*;
use crate::write_back::create_mode_change;

pub const RETENTION: Duration = Duration::from_secs(2);

pub fn run_image_scenario(test: impl AsyncFnOnce(&Scenario)) {
    let configure = |settings: &mut Settings| {
        (settings.garbage_retention, settings.shard_count) = (RETENTION, Some(4));
    };
    run_scenario(1, configure, test);
}

/// Creates the directories of `paths` too. Equal ids are hard links.
pub fn create_model(paths: &[(impl AsRef<str>, u64)], length: usize) -> TreeModel {
    let mut model = TreeModel::default();
    for &(ref path, id) in paths {
        let path = path.as_ref();
        let file = FileModel { id, content: generate_content(id, length).into() };
        model.0.extend(path.match_indices('/').skip(1).map(|(end, _)| (path[..end].into(), None)));
        model.0.insert(path.into(), Some(file));
    }
    model
}

pub async fn attach_clone(mount: &SimulatedMount, name: &str, tree: &ImageTree) -> InodeId {
    let location = create_location(ROOT, name);
    mount.attach_image(&location, tree.clone(), AttachOptions::default()).await.unwrap()
}

impl Scenario {
    pub async fn count_inodes(&self) -> u64 {
        self.get_shard_statistics().await.iter().map(|shard| shard.inode_count).sum()
    }

    pub async fn wait_for_reclamation(&self) {
        let timeout = Duration::from_secs(300);
        self.cluster
            .wait_until_ok("reclamation", timeout, || check_reclamation(&self.cluster))
            .await;
    }
}

#[test]
fn clones_spread_over_all_shards_and_materialize_only_what_is_used() {
    run_image_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let paths: Vec<_> = (1..=100).map(|id| (format!("/{}/{id}", id % 10), id)).collect();
        let writer = a.client.get_trees().begin_image(ShardId(1)).await.unwrap();
        let tree = create_model(&paths, 5000).write_image(&writer, 1 << 20).await.unwrap();
        let names: Vec<_> = (0..40).map(|index| format!("clone-{index}")).collect();
        let roots = join_all(names.iter().map(|name| attach_clone(a, name, &tree))).await;
        drop(writer);
        assert!((0..4).all(|shard| roots.iter().any(|root| root.get_shard() == ShardId(shard))));
        assert_eq!(scenario.count_inodes().await, 1 + 40);

        let file = resolve_path(b, roots[0], "/7/17").await.unwrap();
        assert_eq!(b.read_file(file).await.unwrap(), generate_content(17, 5000));
        assert_eq!(
            a.make_directory(roots[1], "new").await.unwrap().get_shard(),
            roots[1].get_shard()
        );
        check_references(&scenario.cluster).await.unwrap();
        let inode_count = 1 + 40 + 1;
        assert_eq!(scenario.count_inodes().await, inode_count);

        for name in &names {
            a.remove_tree(&create_location(ROOT, name), &UserCredentials::ROOT).await.unwrap();
        }
        scenario.sleep(RETENTION / 2).await;
        assert!(scenario.count_inodes().await <= inode_count);
        scenario.wait_for_reclamation().await;
    });
}

#[test]
fn lazy_directory_is_readable_while_its_leader_reaches_no_storage_node() {
    run_image_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let tree = create_model(&[("/d/f", 1)], 9000).write_image(&writer, 1 << 20).await.unwrap();
        let root = attach_clone(a, "clone", &tree).await;
        let leader = cluster.find_leader(root.get_shard()).unwrap();
        let nodes = cluster.get_nodes(NodeKind::Storage);
        let machines = Vec::from_iter(nodes.iter().map(|node| node.machine.clone()));
        cluster.get_world().get_network().partition_machines(&[leader.machine], &machines);
        let file = resolve_path(b, root, "/d/f").await.unwrap();
        assert_eq!(b.read_file(file).await.unwrap(), generate_content(1, 9000));
    });
}

#[test]
fn file_that_leaves_its_clone_keeps_the_image() {
    run_image_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let tree = create_model(&[("/d/f", 1)], 9000).write_image(&writer, 1 << 20).await.unwrap();
        let root = attach_clone(a, "clone", &tree).await;
        assert_ne!(root.get_shard(), ShardId(0), "the clone's shard must not count the stripe");
        drop(writer);
        let target = create_location(ROOT, "published");
        let source = locate_path(a, root, "/d/f").await.unwrap();
        a.rename(&source, &target, RenameMode::Replace).await.unwrap();
        a.remove_tree(&create_location(ROOT, "clone"), &UserCredentials::ROOT).await.unwrap();
        scenario.sleep(10 * RETENTION).await;
        let file = b.lookup(&target).await.unwrap().unwrap();
        assert_eq!(b.read_file(file).await.unwrap(), generate_content(1, 9000));

        b.unlink(&target).await.unwrap();
        scenario.wait_for_reclamation().await;
        let result = a.attach_image(&target, tree, AttachOptions::default()).await;
        assert_eq!(result, Err(Errno::Stale.into()));
    });
}

#[test]
fn hard_link_is_complete_under_each_name_while_its_extents_span_entries() {
    run_image_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let model = create_model(&[("/a/f", 1), ("/b/f", 1), ("/c/f", 1)], 50_000);
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let root = attach_clone(a, "clone", &model.write_image(&writer, 5).await.unwrap()).await;
        let read_path = async |mount: &SimulatedMount, path| {
            let inode = resolve_path(mount, root, path).await.unwrap();
            let attributes = mount.get_attributes(inode).await.unwrap();
            assert_eq!((attributes.link_count, attributes.extent_count), (3, 10_000));
            assert_eq!(mount.read_file(inode).await.unwrap(), generate_content(1, 50_000));
            inode
        };
        let (first, second) = futures::join!(read_path(a, "/a/f"), read_path(b, "/b/f"));
        assert_eq!(first, second);

        for path in ["/a/f", "/b/f"] {
            a.unlink(&locate_path(a, root, path).await.unwrap()).await.unwrap();
        }
        drop(writer);
        scenario.sleep(5 * RETENTION).await;
        assert_eq!(resolve_path(b, root, "/c/f").await.unwrap(), first);
        assert_eq!(b.get_attributes(first).await.unwrap().link_count, 1);
        remove_tree(a, ROOT).await.unwrap();
        scenario.wait_for_reclamation().await;
    });
}

#[test]
fn read_only_attachment_refuses_every_change() {
    run_image_scenario(async |Scenario { a, .. }| {
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let tree = create_model(&[("/d/f", 1)], 100).write_image(&writer, 1 << 20).await.unwrap();
        let options = AttachOptions::SNAPSHOT;
        let root = a.attach_image(&create_location(ROOT, "snapshot"), tree, options).await.unwrap();
        let location = locate_path(a, root, "/d/f").await.unwrap();
        let file = a.lookup(&location).await.unwrap().unwrap();
        let (inside, outside) = (create_location(root, "new"), create_location(ROOT, "new"));
        let changes = AttributeChanges { mode: Some(0o600), ..AttributeChanges::default() };
        let mut results = vec![a.client.set_attributes(file, None, changes).await.map(drop)];
        let _reader = a.open_file(file, OpenOptions::default()).await.unwrap();
        results.extend([
            a.client.set_attributes(file, Some(0), changes).await.map(drop),
            a.client.set_attributes(root, None, changes).await.map(drop),
            a.client.set_xattr(file, b"user.a", Some(b"b"), XattrCondition::None).await.map(drop),
            a.open_for_writing(file).await.map(drop),
            a.create_file(&inside).await.map(drop),
            a.make_directory(root, "new").await.map(drop),
            a.unlink(&location).await,
            a.link(file, &outside).await,
            a.rename(&location, &outside, RenameMode::Replace).await,
        ]);
        assert_eq!(results, vec![Err(Errno::ReadOnly.into()); 10]);

        let subtree = a.client.get_trees().find_image_tree(location.0).await.unwrap().unwrap();
        let clone = attach_clone(a, "clone", &subtree).await;
        a.unlink(&create_location(clone, "f")).await.unwrap();
        assert_eq!(a.lookup(&location).await.unwrap(), Some(file));
    });
}

#[test]
fn image_of_a_dead_writer_is_reclaimed() {
    run_image_scenario(async |scenario| {
        let writer = scenario.a.client.get_trees().begin_image(ShardId(2)).await.unwrap();
        create_model(&[("/f", 1)], 9000).write_image(&writer, 1 << 20).await.unwrap();
        scenario.sleep(5 * RETENTION).await;
        let audit = audit_references(scenario.cluster.get_admin(), &Default::default()).await;
        assert_eq!(audit.unwrap().holds.count_rows(), 2);
        scenario.a.machine.kill();
        scenario.wait_for_reclamation().await;
    });
}

#[test]
fn second_clone_reads_from_the_cache_of_the_first() {
    let configure = |settings: &mut Settings| settings.clone_cache_size.0 = 1 << 20;
    run_scenario(1, configure, async |Scenario { a, cluster, .. }| {
        let (writer, length) =
            (a.client.get_trees().begin_image(ShardId(0)).await.unwrap(), 300_000);
        let tree = create_model(&[("/f", 1)], length).write_image(&writer, 1 << 20).await.unwrap();
        let mut files = Vec::new();
        for name in ["first", "second"] {
            files.push(resolve_path(a, attach_clone(a, name, &tree).await, "/f").await.unwrap());
        }
        for file in files {
            assert_eq!(a.read_file(file).await.unwrap(), generate_content(1, length));
            cluster.get_nodes(NodeKind::Storage).iter().for_each(|node| node.machine.kill());
        }
    });
}

#[test]
fn hold_of_a_garbage_stripe_keeps_the_other_holds_of_its_batch() {
    run_image_scenario(async |scenario @ Scenario { a, .. }| {
        let (locations, mut stripes) = (["x", "y"].map(|name| create_location(ROOT, name)), vec![]);
        for location in &locations {
            let id = a.write_file(location, &generate_content(1, 200_000)).await.unwrap();
            let extents = a.get_attributes(id).await.unwrap().extents.clone().unwrap();
            stripes.push(SharedExtents::find_shareable_stripe(&extents[0]).unwrap());
        }
        let writer = a.client.get_trees().begin_image(ShardId(1)).await.unwrap();
        let rounds = [(stripes.clone(), false), (stripes[1..].to_vec(), true)];
        for (location, (stripes, expected)) in locations.iter().zip(rounds) {
            a.unlink(location).await.unwrap();
            scenario.sleep(5 * RETENTION).await;
            assert_eq!(writer.hold_stripes(stripes).await, Ok(expected));
        }
    });
}

/// In an image of release 0.2.0, the first record of the next directory follows a directory's range.
#[test]
fn long_record_after_a_directory_is_not_a_trailer() {
    run_image_scenario(async |Scenario { a, .. }| {
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let tree = create_model(&[("/a", 1), ("/b", 2)], 5000).write_image(&writer, 5).await;
        let (tree, reader) = (tree.unwrap(), a.client.get_image_reader());
        let index = reader.read_index(tree.image, tree.directory.range).await.unwrap();
        let first_entry = reader.read_index(tree.image, index.get_record_range(0)).await.unwrap();
        assert!(reader.read_trailer(&first_entry).await.unwrap().is_none());
        assert!(reader.read_trailer(&index).await.unwrap().is_some());
    });
}

/// One of three hard links in `/clone` moves to `/published`. With `should_move_directory`, the
/// directory of another moves to `/part`.
async fn create_clone_with_lost_image(
    Scenario { cluster, a, .. }: &Scenario,
    should_move_directory: bool,
) {
    // The long names put the image into a stripe.
    let mut paths = Vec::from_iter((2..600).map(|id| (format!("/b/{id:0>200}"), id)));
    paths.extend(["/a/f", "/b/f", "/c/f"].map(|path| (path.to_owned(), 1)));
    let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
    let tree = create_model(&paths, 0).write_image(&writer, 1 << 20).await.unwrap();
    let root = attach_clone(a, "clone", &tree).await;
    let source = locate_path(a, root, "/a/f").await.unwrap();
    drop(writer);
    let target = create_location(ROOT, "published");
    a.rename(&source, &target, RenameMode::Replace).await.unwrap();
    if should_move_directory {
        a.rename(&create_location(root, "b"), &create_location(ROOT, "part"), RenameMode::Replace)
            .await
            .unwrap();
    }
    wipe_storage_nodes(cluster);
}

fn wipe_storage_nodes(cluster: &SimulatedCluster) {
    for node in cluster.get_nodes(NodeKind::Storage) {
        node.machine.kill();
        node.machine.get_disk().wipe();
        node.start();
    }
    // The leaders have cached the image.
    cluster.get_nodes(NodeKind::Metadata).iter().for_each(|node| node.start());
}

#[test]
fn removal_of_a_part_of_a_clone_reports_its_lost_image() {
    run_image_scenario(async |scenario @ Scenario { a, .. }| {
        create_clone_with_lost_image(scenario, true).await;
        let location = create_location(ROOT, "part");
        let timeout = 3 * a.client.get_cluster().get_settings().request_timeout;
        let user = UserCredentials::ROOT;
        let removal = a.remove_tree(&location, &user);
        let result = a.client.get_runtime().run_with_timeout(timeout, removal).await;
        let error = result.expect("the removal still waits").unwrap_err();
        assert!(error.to_string().contains("its name is gone"), "{error}");
        assert_eq!(a.lookup(&location).await, Ok(None));
    });
}

#[test]
fn removed_clone_with_hard_links_is_deleted_although_its_image_is_lost() {
    run_image_scenario(async |scenario @ Scenario { a, b, .. }| {
        create_clone_with_lost_image(scenario, false).await;
        a.remove_tree(&create_location(ROOT, "clone"), &UserCredentials::ROOT).await.unwrap();
        let statistics = scenario.get_shard_statistics().await;
        assert!(statistics.iter().all(|shard| shard.pending_removal_count == 0));
        let file = b.lookup(&create_location(ROOT, "published")).await.unwrap().unwrap();
        assert_eq!(b.get_attributes(file).await.unwrap().link_count, 1);
    });
}

/// Returns the root of `/clone`, which has the files `/0/file` and `/1/file`, and an image in a stripe.
async fn create_captured_clone(mount: &SimulatedMount) -> InodeId {
    let source = mount.make_directory(ROOT, "source").await.unwrap();
    for index in 0..2 {
        let directory = mount.make_directory(source, index.to_string()).await.unwrap();
        mount.write_file(&create_location(directory, "file"), b"").await.unwrap();
        create_files(mount, directory, &"a".repeat(200), 64).await;
    }
    let trees = mount.client.get_trees();
    let writer = trees.begin_image(ShardId(0)).await.unwrap();
    let tree = trees.capture_tree(source, &UserCredentials::ROOT, &writer, &drop).await.unwrap();
    attach_clone(mount, "clone", &tree).await
}

#[test]
#[should_panic(expected = "the inode number has changed")]
fn known_issue_file_that_outlives_its_clone_keeps_its_inode_number() {
    run_image_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let source = locate_path(a, create_captured_clone(a).await, "/0/file").await.unwrap();
        let file = a.lookup(&source).await.unwrap().unwrap();
        let numbers = a.client.find_inode_numbers(&[file]).await.unwrap();
        a.rename(&source, &create_location(ROOT, "moved"), RenameMode::Replace).await.unwrap();
        a.remove_tree(&create_location(ROOT, "clone"), &UserCredentials::ROOT).await.unwrap();
        scenario.sleep(30 * RETENTION).await;
        let next_mount = cluster.add_mount("next").await;
        let next_numbers = next_mount.client.find_inode_numbers(&[file]).await.unwrap();
        assert_eq!(next_numbers, numbers, "the inode number has changed");
    });
}

#[test]
#[should_panic(expected = "the stored file has no inode number")]
fn known_issue_stored_file_of_a_clone_has_an_inode_number_after_the_loss_of_its_image() {
    run_image_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let (root, mut files) = (create_captured_clone(a).await, Vec::new());
        for index in 0..2 {
            let file = resolve_path(a, root, &format!("/{index}/file")).await.unwrap();
            a.client.set_attributes(file, None, create_mode_change(0o600)).await.unwrap();
            files.push(file);
        }
        assert_eq!(b.client.find_inode_numbers(&files[..1]).await.unwrap().len(), 1);
        wipe_storage_nodes(cluster);
        scenario.sleep(2 * LEASE_TERM).await;
        // The next process has the reported numbers, and no cached image.
        let b = restarts::restart_mount(scenario, b).await;
        b.get_attributes(files[1]).await.unwrap();
        b.client.find_inode_numbers(&files).await.expect("the stored file has no inode number");
    });
}
