//! Inodes of lazy trees that a walk has read from the image.

use stripefold_client::OpenOptions;
use stripefold_protocol::metadata::{AttributeChanges, RenameMode, XattrCondition};
use stripefold_protocol::{Inode, UserCredentials};
use stripefold_sim::checks::check_references;
use stripefold_sim::{describe_new_inode, generate_content, locate_path, resolve_path};

use super::images::{RETENTION, attach_clone, create_model, run_image_scenario};
use super::*;

const BRANCH_COUNT: u64 = 100;
const FILE_LENGTH: usize = 3000;

/// Attaches a tree with the files `/N/x/y/f`, and has mount `a` read all of it ahead.
async fn attach_previewed_clone(scenario: &Scenario) -> InodeId {
    let mount = &scenario.a;
    let paths: Vec<_> = (1..=BRANCH_COUNT).map(|id| (format!("/{id}/x/y/f"), id)).collect();
    let writer = mount.client.begin_image(ShardId(0)).await.unwrap();
    let tree = create_model(&paths, FILE_LENGTH).write_image(&writer, 1 << 20).await.unwrap();
    let root = attach_clone(mount, "clone", &tree).await;
    assert_ne!(root.get_shard(), ROOT.get_shard(), "steps between shards must be covered");
    let mut directories = vec![root];
    while let Some(directory) = directories.pop() {
        let entries = mount.list_directory(directory).await.unwrap().into_iter();
        let subdirectories = entries.filter(|listed| listed.entry.kind == FileKind::Directory);
        directories.extend(subdirectories.map(|listed| listed.entry.inode));
    }
    // Two roots, and the entries of the two listings that start the walk.
    assert_eq!(scenario.count_inodes().await, 2 + BRANCH_COUNT + 1);
    root
}

async fn find_preview(mount: &SimulatedMount, root: InodeId, path: &str) -> Inode {
    let id = resolve_path(mount, root, path).await.unwrap();
    let inode = mount.client.get_attributes(id).await.unwrap().inode;
    assert!(inode.is_preview(), "{path} is {inode:?}");
    Inode::clone(&inode)
}

#[test]
fn materialized_inodes_equal_their_previews() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_previewed_clone(scenario).await);
        for path in ["/1/x/y", "/2/x/y/f"] {
            let preview = find_preview(a, root, path).await;
            let stored = b.client.get_attributes(preview.id).await.unwrap().inode;
            assert!(!stored.is_preview());
            assert_eq!(Inode { version: 0, data_version: 0, ..Inode::clone(&stored) }, preview);
            assert_eq!(resolve_path(b, root, path).await, Ok(preview.id));
        }
    });
}

#[test]
fn each_call_accepts_the_id_of_a_preview() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_previewed_clone(scenario).await);
        let find_id = async |path| find_preview(a, root, path).await.id;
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
            (find_id("/8/x/y").await, a.client.begin_image(ShardId(0)).await.unwrap());
        let tree = a.client.capture_tree(id, &UserCredentials::ROOT, &writer, &drop).await;
        assert_eq!(tree.unwrap().directory.inode_count, 1);
        check_references(&scenario.cluster).await.unwrap();
    });
}

#[test]
fn change_by_another_mount_revokes_a_preview() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_previewed_clone(scenario).await);
        let location = create_location(find_preview(a, root, "/1/x/y").await.id, "new");
        assert_eq!(lookup_locally(&a.client, &location), Some(None));
        let file = b.write_file(&location, b"new").await.unwrap();
        assert_eq!(a.lookup(&location).await, Ok(Some(file)));
    });
}

#[test]
fn removal_ends_the_leases_of_previews_and_keeps_open_files() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_previewed_clone(scenario).await);
        let id = find_preview(a, root, "/1/x/y/f").await.id;
        let file = a.open_file(id, OpenOptions::default()).await.unwrap();
        let location = locate_path(a, root, "/2/x/y/f").await.unwrap();
        assert!(matches!(lookup_locally(&a.client, &location), Some(Some(_))));

        b.remove_tree(&create_location(ROOT, "clone"), &UserCredentials::ROOT).await.unwrap();
        scenario.sleep(10 * RETENTION).await;
        assert_eq!(a.lookup(&location).await, Ok(None));
        assert_eq!(a.read_to_end(&file).await.unwrap(), generate_content(1, FILE_LENGTH));
        file.close().await.unwrap();
        scenario.wait_for_reclamation().await;
    });
}
