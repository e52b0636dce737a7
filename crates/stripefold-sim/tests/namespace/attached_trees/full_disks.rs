//! Inodes of clones that stay unstored, because the metadata disks are full.

use stripefold_client::AllocateMode;

use super::*;

/// The reserve of the Raft log exceeds it, and a node's share for materializations holds 170 records.
const FULL_CAPACITY: u64 = 32 << 20;
const AMPLE_CAPACITY: u64 = 1 << 40;

async fn set_metadata_capacity(scenario: &Scenario, capacity: u64) {
    for node in scenario.cluster.get_nodes(NodeKind::Metadata) {
        node.machine.get_disk().set_capacity(capacity);
    }
    scenario.sleep(Duration::from_secs(10)).await;
}

async fn list_files(mount: &SimulatedMount, root: InodeId) -> Vec<InodeId> {
    let mut ids = Vec::new();
    for number in 1..=BRANCH_COUNT {
        ids.push(find_unstored_inode(mount, root, &format!("/{number}/x/y/f")).await.id);
    }
    ids
}

/// The files are removed on full disks. They are read on disks of `later_capacity`.
fn check_open_files_of_a_removed_clone(later_capacity: u64) {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_listed_clone(scenario).await);
        // The purge of the root must not affect the files in the runs below it.
        let location = create_location(resolve_path(b, root, "/1").await.unwrap(), "new");
        b.write_file(&location, b"").await.unwrap();
        let (ids, stored_count) = (list_files(a, root).await, scenario.count_inodes().await);
        set_metadata_capacity(scenario, FULL_CAPACITY).await;
        let open_file =
            async |id: &InodeId| a.open_file(*id, OpenOptions::default()).await.unwrap();
        let files = join_all(ids.iter().map(open_file)).await;
        scenario.sleep(10 * RETENTION).await;
        assert_eq!(scenario.count_inodes().await, stored_count);

        b.remove_tree(&create_location(ROOT, "clone"), &UserCredentials::ROOT).await.unwrap();
        scenario.sleep(10 * RETENTION).await;
        assert_eq!(scenario.count_inodes().await, 3, "two directories have runs with open files");
        set_metadata_capacity(scenario, later_capacity).await;
        let mut files = Vec::from_iter((1..).zip(ids).zip(files));
        for _ in 0..2 {
            for ((number, id), file) in &files {
                let inode = a.client.probe_inode(*id).await.unwrap();
                assert_eq!((inode.link_count, inode.size), (0, FILE_LENGTH as u64));
                let content = a.read_to_end(file).await.unwrap();
                assert_eq!(content, generate_content(*number, FILE_LENGTH));
            }
            check_references(&scenario.cluster).await.unwrap();
            join_all(files.drain(1..).map(async |(_, file)| file.close().await.unwrap())).await;
            scenario.sleep(10 * RETENTION).await;
        }
        if later_capacity == FULL_CAPACITY {
            assert_eq!(scenario.count_inodes().await, 2, "only the run of the first file is kept");
        }
        files.remove(0).1.close().await.unwrap();
        scenario.wait_for_reclamation().await;
        assert_eq!(scenario.count_inodes().await, 1);
    });
}

#[test]
fn open_files_of_a_removed_clone_stay_readable_and_unstored() {
    check_open_files_of_a_removed_clone(FULL_CAPACITY);
}

#[test]
fn open_files_of_a_removed_clone_are_stored_once_space_returns() {
    check_open_files_of_a_removed_clone(AMPLE_CAPACITY);
}

#[test]
fn calls_beyond_the_share_fail_and_change_nothing() {
    run_image_scenario(async |scenario| {
        let (Scenario { a, b, .. }, root) = (scenario, attach_listed_clone(scenario).await);
        let ids = list_files(a, root).await;
        set_metadata_capacity(scenario, FULL_CAPACITY).await;
        let (mut files, no_space) = (Vec::new(), Some(Errno::NoSpace.into()));
        let error = loop {
            assert!(files.len() < ids.len() - 1, "the writable opens have no admission");
            match a.open_for_writing(ids[files.len()]).await {
                Ok(file) => files.push(file),
                Err(error) => break Some(error),
            }
        };
        assert_eq!(error, no_space);
        // An admitted `open` has stored all that its commits need.
        a.client.set_attributes(ids[0], Some(7), AttributeChanges::default()).await.unwrap();
        assert_eq!(b.read_file(ids[0]).await.unwrap().len(), 7);

        let (id, stored_count) = (*ids.last().unwrap(), scenario.count_inodes().await);
        let truncation = a.client.set_attributes(id, Some(0), AttributeChanges::default());
        assert_eq!(truncation.await.err(), no_space);
        let file = a.open_file(id, OpenOptions::default()).await.unwrap();
        let (class, mode) = (LockClass::Flock, LockMode::Shared);
        let lock = FileLock { class, mode, owner: 1, pid: 1, start: 0, end: i64::MAX as u64 };
        assert_eq!(a.client.set_lock(file.handle, lock).await.err(), no_space);
        assert!(b.client.probe_inode(id).await.unwrap().is_unstored());
        assert_eq!(b.read_file(id).await.unwrap(), generate_content(BRANCH_COUNT, FILE_LENGTH));
        assert_eq!(scenario.count_inodes().await, stored_count);

        set_metadata_capacity(scenario, AMPLE_CAPACITY).await;
        a.client.set_lock(file.handle, lock).await.unwrap();
        a.open_for_writing(id).await.unwrap();
        check_references(&scenario.cluster).await.unwrap();
    });
}

#[test]
fn writable_open_stores_all_names_of_a_hard_link() {
    run_image_scenario(async |scenario @ Scenario { a, b, .. }| {
        let paths = [1, 2].map(|id| (0..200).map(move |index| (format!("/{id}/{index}/f"), id)));
        let model = create_model(&Vec::from_iter(paths.into_iter().flatten()), FILE_LENGTH);
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let tree = model.write_image(&writer, 1 << 20).await.unwrap();
        let root = attach_clone(a, "clone", &tree).await;
        let file =
            a.open_for_writing(resolve_path(a, root, "/1/0/f").await.unwrap()).await.unwrap();
        let other_id = resolve_path(a, root, "/2/0/f").await.unwrap();
        set_metadata_capacity(scenario, FULL_CAPACITY).await;

        assert_eq!(a.open_for_writing(other_id).await.err(), Some(Errno::NoSpace.into()));
        let id = resolve_path(b, root, "/1/199/f").await.unwrap();
        a.client.set_attributes(id, Some(7), AttributeChanges::default()).await.unwrap();
        file.close().await.unwrap();
        assert_eq!(b.read_file(id).await.unwrap().len(), 7);
    });
}

#[test]
fn holes_and_longer_names_use_only_the_share() {
    for is_rename in [false, true] {
        run_image_scenario(async |scenario @ Scenario { a, .. }| {
            const COUNT: usize = 1500;
            let (directory, content) = (a.make_directory(ROOT, "a").await.unwrap(), [1; 2 * COUNT]);
            let mut locations =
                ["0".to_owned(), "1".repeat(250)].map(|name| create_location(directory, name));
            let id = a.write_file(&locations[0], &content).await.unwrap();
            let file = a.open_for_writing(id).await.unwrap();
            set_metadata_capacity(scenario, FULL_CAPACITY).await;
            let mut count = 0;
            let error = loop {
                assert!(count < COUNT, "the changes have no admission");
                let result = match is_rename {
                    true => a.rename(&locations[0], &locations[1], RenameMode::Replace).await,
                    false => {
                        let offset = 2 * count as u64;
                        a.client.allocate(file.handle, offset, 1, AllocateMode::PunchHole).await
                    }
                };
                if let Err(error) = result {
                    break error;
                }
                count += 1;
                locations.reverse();
            };
            assert_eq!((error, count > 100), (Errno::NoSpace.into(), true), "{count}");
            let zero_count =
                a.read_file(id).await.unwrap().iter().filter(|byte| **byte == 0).count();
            assert_eq!(zero_count, if is_rename { 0 } else { count });
        });
    }
}

#[test]
fn large_changed_directory_is_listed_without_being_stored() {
    run_image_scenario(async |scenario @ Scenario { a, b, .. }| {
        let paths = Vec::from_iter((0..3000).map(|id| (format!("/{id}"), id + 1)));
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let tree = create_model(&paths, 10).write_image(&writer, 1 << 20).await.unwrap();
        let root = attach_clone(a, "clone", &tree).await;
        for number in (0..3000).step_by(300) {
            let [removed, source, target] = [number, number + 1, number + 3000]
                .map(|number| create_location(root, number.to_string()));
            a.unlink(&removed).await.unwrap();
            a.rename(&source, &target, RenameMode::Replace).await.unwrap();
        }
        scenario.sleep(10 * RETENTION).await;
        let stored_count = scenario.count_inodes().await;
        assert!(stored_count < 100, "{stored_count} inodes are stored");
        set_metadata_capacity(scenario, FULL_CAPACITY).await;
        let list_entries = async |mount: &SimulatedMount| {
            let entries = mount.list_directory(root).await.unwrap().into_iter();
            Vec::from_iter(entries.map(|listed| (listed.name, listed.entry)))
        };
        let entries = list_entries(b).await;
        assert_eq!((entries.len(), scenario.count_inodes().await), (2990, stored_count));
        let id = resolve_path(b, root, "/2999").await.unwrap();
        assert_eq!(b.read_file(id).await.unwrap(), generate_content(3000, 10));

        set_metadata_capacity(scenario, AMPLE_CAPACITY).await;
        assert_eq!(list_entries(a).await, entries);
        assert_eq!(scenario.count_inodes().await, 2 + 2990);
    });
}
