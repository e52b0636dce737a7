//! Private trees, and removals and attribute changes under write leases.

use stripefold_protocol::metadata::{AttributeChanges, OwnershipChange, TimeChange};
use stripefold_protocol::{Errno, NodeKind, Timestamp};

use crate::*;

pub fn run_write_back_scenario(test: impl AsyncFnOnce(&Scenario)) {
    run_owned_scenario(|_| {}, test);
}

const ROUND_TRIP: Duration = Duration::from_millis(20);

/// Returns a new directory whose write lease `mount` holds, and its files.
pub async fn create_leased_directory(
    mount: &SimulatedMount,
    name: &str,
) -> (InodeId, Vec<Location>) {
    let top = mount.make_directory(ROOT, name).await.unwrap();
    let directory = mount.make_directory(top, "private").await.unwrap();
    (directory, create_files(mount, directory, "file", 3).await)
}

pub fn unlink_locally(mount: &SimulatedMount, location: &Location) {
    let removal = mount.remove_without_sync(location, FileKind::Regular).now_or_never();
    removal.expect("an unlink without a message").unwrap();
}

pub fn create_mode_change(mode: u16) -> AttributeChanges {
    AttributeChanges { mode: Some(mode), ..AttributeChanges::default() }
}

#[test]
fn private_tree_stays_in_its_shard_until_another_client_changes_it() {
    run_default_scenario(async |Scenario { a, b, .. }| {
        let list_shards = async |parent, prefix: &str| {
            let mut shards = std::collections::BTreeSet::new();
            for index in 0..16 {
                let name = format!("{prefix}-{index}");
                shards.insert(a.make_directory(parent, name).await.unwrap().get_shard());
            }
            Vec::from_iter(shards)
        };
        assert!(list_shards(ROOT, "top").await.len() > 1);
        let (directory, _) = create_leased_directory(a, "tree").await;
        assert_eq!(list_shards(directory, "private").await, [directory.get_shard()]);
        b.write_file(&create_location(directory, "other"), b"b").await.unwrap();
        assert!(list_shards(directory, "shared").await.len() > 1);
    });
}

#[test]
fn mkdir_grants_its_leases() {
    run_write_back_scenario(async |Scenario { a, b, .. }| {
        let (parent, _) = create_leased_directory(a, "tree").await;
        let directory = a.make_directory(parent, "new").now_or_never();
        let location =
            create_location(directory.expect("a mkdir without a message").unwrap(), "file");
        assert_eq!(lookup_locally(&a.client, &location), Some(None));
        let file = a.create_file(&location).now_or_never().expect("a create without a message");
        assert_eq!(b.lookup(&create_location(parent, "new")).await, Ok(Some(location.0)));
        assert_eq!(b.lookup(&location).await.unwrap(), Some(file.unwrap().inode));
    });
}

#[test]
fn other_mount_sees_logged_changes_with_the_shown_times() {
    run_write_back_scenario(async |Scenario { a, b, .. }| {
        let (directory, files) = create_leased_directory(a, "tree").await;
        let subdirectory = create_location(directory, "subdirectory");
        a.make_node(&subdirectory, FileKind::Directory).await.unwrap();
        let inode = a.lookup(&files[1]).await.unwrap().unwrap();
        let changes = async {
            let mtime = Some(TimeChange::At(Timestamp(7)));
            let times = AttributeChanges { mtime, ..create_mode_change(0o700) };
            a.client.set_attributes(directory, None, times).await.unwrap();
            a.client.set_attributes(inode, None, times).await.unwrap();
            a.remove_without_sync(&subdirectory, FileKind::Directory).await.unwrap();
            a.remove_without_sync(&files[0], FileKind::Regular).await.unwrap();
            // The create must not be overtaken by the unlink of its name.
            let file = a.create_file(&files[0]).await.unwrap();
            let attributes = [directory, inode].map(|id| a.client.get_attributes(id));
            (file, join_all(attributes).await, a.list_directory(directory).await.unwrap())
        };
        let (file, shown, listing) = changes.now_or_never().expect("changes without a message");
        for shown in shown.into_iter().rev().map(|reply| reply.unwrap().inode) {
            let mut committed = b.client.get_attributes(shown.id).await.unwrap().inode;
            std::sync::Arc::make_mut(&mut committed).version = shown.version;
            assert_eq!((committed.mode, &committed), (0o700, &shown));
        }
        let names = |entries: Vec<stripefold_client::DirectoryEntry>| {
            Vec::from_iter(entries.into_iter().map(|entry| (entry.name, entry.entry)))
        };
        assert_eq!(names(b.list_directory(directory).await.unwrap()), names(listing));
        assert_eq!(b.lookup(&files[0]).await.unwrap(), Some(file.inode));
    });
}

#[test]
fn other_mount_removes_a_directory_that_logged_removals_have_emptied() {
    run_write_back_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let (directory, files) = create_leased_directory(a, "tree").await;
        let parent = b.lookup(&create_location(ROOT, "tree")).await.unwrap().unwrap();
        cluster.get_world().get_network().isolate_machine(&a.machine);
        files.iter().for_each(|file| unlink_locally(a, file));
        let heal = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            cluster.get_world().get_network().heal_partitions();
        };
        let location = create_location(parent, "private");
        let (result, ()) = futures::join!(b.remove_directory(&location), heal);
        assert_eq!(result, Ok(()), "directory {directory}");
    });
}

#[test]
fn link_outside_the_tree_and_disabled_leases_keep_calls_durable() {
    for exclusive_leases in [true, false] {
        let configure = |settings: &mut Settings| settings.exclusive_leases = exclusive_leases;
        run_owned_scenario(configure, async |Scenario { a, b, .. }| {
            let (_, files) = create_leased_directory(a, "tree").await;
            let inode = a.lookup(&files[0]).await.unwrap().unwrap();
            if exclusive_leases {
                a.link(inode, &create_location(ROOT, "link")).await.unwrap();
            } else {
                a.remove_without_sync(&files[1], FileKind::Regular).await.unwrap();
            }
            a.client.set_attributes(inode, None, create_mode_change(0o600)).await.unwrap();
            a.machine.kill();
            assert_eq!(b.lookup(&files[1]).await.unwrap().is_some(), exclusive_leases);
            assert_eq!(b.get_attributes(inode).await.unwrap().mode, 0o600);
        });
    }
}

#[test]
fn log_outlasts_an_outage_of_the_shard() {
    run_write_back_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let (directory, files) = create_leased_directory(a, "tree").await;
        let network = cluster.get_world().get_network();
        let nodes = cluster.get_nodes(NodeKind::Metadata);
        nodes.iter().for_each(|node| network.isolate_machine(&node.machine));
        unlink_locally(a, &files[0]);
        assert_eq!(a.client.sync_directory(directory).await.unwrap_err().to_errno(), Errno::Io);
        scenario.sleep(Duration::from_secs(40)).await;
        network.heal_partitions();
        scenario.sleep(2 * LEASE_TERM).await;
        a.client.sync_directory(directory).await.unwrap();
        assert_eq!(b.lookup(&files[0]).await.unwrap(), None);
    });
}

#[test]
fn name_in_another_shard_does_not_outlive_earlier_removals() {
    for kind in [FileKind::Regular, FileKind::Directory] {
        run_default_scenario(async |scenario| {
            let Scenario { cluster, a, b } = scenario;
            let mut trees = Vec::new();
            for index in 0..8 {
                let (tree, files) = create_leased_directory(a, &index.to_string()).await;
                a.client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
                trees.push((tree, files));
            }
            let find_leader =
                |id: InodeId| cluster.find_leader(id.get_shard()).unwrap().machine.clone();
            let ((first, files), leader) = (&trees[0], find_leader(trees[0].0));
            let mut others = trees.iter().map(|(directory, _)| *directory);
            let other = others.find(|id| find_leader(*id).get_name() != leader.get_name()).unwrap();
            leader.cut_power();
            unlink_locally(a, &files[0]);
            let done = create_location(other, "done");
            let creation = a
                .client
                .get_runtime()
                .run_with_timeout(PROPAGATION_DELAY / 3, a.make_node(&done, kind));
            assert!(creation.await.is_err(), "shard {} has no leader", first.get_shard());
            a.machine.kill();
            assert!(b.lookup(&files[0]).await.unwrap().is_some());
            assert_eq!(b.lookup(&done).await.unwrap(), None);
        });
    }
}

/// Removes or changes everything below `directory` as a recursive command does, and counts the items.
async fn traverse_tree(mount: &SimulatedMount, directory: InodeId, is_removal: bool) -> u32 {
    let mut item_count = 0;
    for entry in mount.list_directory(directory).await.unwrap() {
        let (location, entry) = ((directory, entry.name), entry.entry);
        mount.client.get_attributes(entry.inode).await.unwrap();
        if entry.kind == FileKind::Directory {
            item_count += Box::pin(traverse_tree(mount, entry.inode, is_removal)).await;
        }
        match is_removal {
            true => mount.remove_without_sync(&location, entry.kind).await.unwrap(),
            false => drop(
                mount
                    .client
                    .set_attributes(entry.inode, None, create_mode_change(0o700))
                    .await
                    .unwrap(),
            ),
        }
        item_count += 1;
    }
    item_count
}

#[test]
fn recursive_commands_lease_an_idle_tree_from_its_readers() {
    check_recursive_commands(LEASE_TERM);
}

#[test]
fn recursive_commands_lease_a_tree_that_another_client_has_just_written() {
    check_recursive_commands(Duration::from_millis(500));
}

fn check_recursive_commands(idle_duration: Duration) {
    run_write_back_scenario(async move |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let mut directories = vec![a.make_directory(ROOT, "tree").await.unwrap()];
        for index in 0..80 {
            let directory =
                a.make_directory(directories[index / 3], index.to_string()).await.unwrap();
            create_files(a, directory, "file", 10).await;
            directories.push(directory);
        }
        cluster.get_world().get_network().set_latency(ROUND_TRIP / 2..=ROUND_TRIP / 2);
        for (mount, reader, is_removal, max_round_trips) in [(b, a, false, 0.6), (a, b, true, 0.6)]
        {
            scenario.sleep(idle_duration).await;
            let traversal = async {
                mount.lookup(&create_location(ROOT, "tree")).await.unwrap();
                let item_count = traverse_tree(mount, directories[0], is_removal).await;
                mount.client.sync_all().await.map(|()| item_count).unwrap()
            };
            let (item_count, duration) = scenario.measure_duration(traversal).await;
            let round_trips = duration.div_duration_f64(ROUND_TRIP * item_count);
            println!("is_removal = {is_removal}: {round_trips:.2} round trips per item");
            assert!(round_trips < max_round_trips, "{round_trips} round trips per item");
            let entries = reader.list_directory(directories[0]).await.unwrap();
            assert_eq!(entries.is_empty(), is_removal);
            for entry in entries {
                assert_eq!(reader.get_attributes(entry.entry.inode).await.unwrap().mode, 0o700);
            }
        }
    });
}
