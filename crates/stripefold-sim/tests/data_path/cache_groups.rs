//! The connections of a mount in a cluster that is large enough for cache groups.

use std::collections::BTreeSet;
use std::time::Duration;

use stripefold_client::ImportRecord;
use stripefold_protocol::image::ImageInode;
use stripefold_protocol::{FileKind, InodeId, NodeId, NodeKind, Timestamp};
use stripefold_sim::{SimulatedMount, create_location, describe_new_inode, generate_content};

use crate::fixture::*;

const NODE_COUNT: usize = 64;
/// The last mount is one of many.
const MOUNT_COUNT: usize = 66;
const FILE_COUNT: u64 = 1000;
const FILE_LENGTH: usize = 12 * KIB;

fn run_on_large_cluster(test: impl AsyncFn(&Fixture)) {
    let configure = |options: &mut stripefold_sim::ClusterOptions| {
        options.storage_node_count = NODE_COUNT;
        options.settings.erasure_code = "8+3".parse().ok();
    };
    run_test_on_cluster(1, configure, test);
}

/// Returns when the last of `count` mounts has connected to its cache group.
async fn start_mounts(fixture: &Fixture, count: usize) -> Vec<SimulatedMount> {
    let mut mounts = Vec::new();
    for index in 0..count {
        let mount = fixture.cluster.add_mount(&format!("job-{index}")).await;
        // The last one gets the highest rank in each shard.
        if index + 1 == count {
            fixture.sleep_milliseconds(1000).await;
        }
        mount.client.keep_sessions_open();
        mounts.push(mount);
    }
    fixture.sleep_milliseconds(2000).await;
    mounts
}

fn list_connected_nodes(mount: &SimulatedMount) -> BTreeSet<NodeId> {
    let cluster = mount.client.get_cluster();
    let mut nodes = Vec::from_iter(cluster.get_map().nodes.values().cloned());
    nodes.retain(|node| {
        node.kind == NodeKind::Storage && cluster.get_rpc().has_connection(&node.address)
    });
    nodes.iter().map(|node| node.id).collect()
}

/// Each directory has one file, so that no read is prefetched.
async fn import_files(fixture: &Fixture) -> InodeId {
    let root = InodeId::ROOT;
    let mut inode =
        describe_new_inode(FileKind::Regular).into_inode(root, root, 0, Timestamp::default());
    inode.size = FILE_LENGTH as u64;
    let records = (0..FILE_COUNT).flat_map(|index| {
        let inode = Box::new(ImageInode::new(&inode, Vec::new(), Vec::new()));
        let bytes = generate_content(index, FILE_LENGTH).into();
        let path = format!("{index}/file").into();
        [ImportRecord::Inode { path, inode }, ImportRecord::Data { offset: 0, bytes }]
    });
    let importer = fixture.cluster.add_mount("importer").await;
    importer.import_tree(&create_location(root, "base"), records.collect()).await.unwrap()
}

/// Returns the file.
async fn verify_file(mount: &SimulatedMount, tree: InodeId, index: u64) -> InodeId {
    let directory = mount.lookup(&create_location(tree, index.to_string())).await.unwrap();
    let file = mount.lookup(&create_location(directory.unwrap(), "file")).await.unwrap().unwrap();
    assert!(read_file(&mount.client, file).await.unwrap() == generate_content(index, FILE_LENGTH));
    file
}

#[test]
fn new_mount_reads_an_image_without_a_handshake() {
    run_on_large_cluster(async |fixture| {
        let tree = import_files(fixture).await;
        let mounts = start_mounts(fixture, MOUNT_COUNT).await;
        let mount = mounts.last().unwrap();
        let initial_count = list_connected_nodes(mount).len();
        assert!(initial_count < NODE_COUNT * 5 / 8, "{initial_count} connections");
        for index in (0..FILE_COUNT).step_by(10) {
            verify_file(mount, tree, index).await;
        }
        // The mount can have made a standby connection meanwhile. The files have 24 holders.
        assert!(list_connected_nodes(mount).len() <= initial_count + 1);
    });
}

#[test]
fn new_mount_reads_an_image_while_a_holder_and_a_cache_node_are_silent_or_dead() {
    for is_paused in [false, true] {
        run_on_large_cluster(async |fixture| {
            let tree = import_files(fixture).await;
            let mounts = start_mounts(fixture, MOUNT_COUNT).await;
            let mount = mounts.last().unwrap();
            let stripe = fixture.get_stripes(verify_file(mount, tree, 0).await).await[0];
            let connected_ids = list_connected_nodes(mount);
            let is_connected =
                |node: &&_| connected_ids.contains(&fixture.cluster.find_node_id(node).unwrap());
            let holders = fixture.get_holders(&stripe);
            let holder = holders.iter().find(|node| !is_connected(node)).unwrap();
            for node in [holder, fixture.storage_nodes.iter().find(is_connected).unwrap()] {
                if is_paused { node.machine.pause() } else { node.machine.kill() }
            }
            for index in 0..FILE_COUNT {
                let (_, latency) = fixture.measure_duration(verify_file(mount, tree, index)).await;
                assert!(latency < Duration::from_secs(1), "file {index} takes {latency:?}");
            }
        });
    }
}

#[test]
fn first_short_stripe_opens_the_connections_to_its_whole_placement_group() {
    run_on_large_cluster(async |fixture| {
        let [writer, reader] = [
            fixture.cluster.add_mount("new-writer").await,
            fixture.cluster.add_mount("new-reader").await,
        ];
        let (location, content) = (create_location(InodeId::ROOT, "a"), vec![1; FILE_LENGTH]);
        let file = writer.write_file(&location, &content).await.unwrap();
        assert!(read_file(&reader.client, file).await.unwrap() == content);
        let (stripe, map) =
            (fixture.get_stripes(file).await[0], fixture.cluster.get_admin().get_map());
        let slots = &map.get_placement_group(stripe.group).unwrap().slots;
        let holder_ids = BTreeSet::from_iter(slots.iter().map(|slot| slot.holder));
        assert_eq!(list_connected_nodes(&reader), holder_ids);
        // The writer has also asked some nodes for their space.
        assert!(list_connected_nodes(&writer).is_superset(&holder_ids));
    });
}

#[test]
fn first_mount_connects_to_all_nodes_at_once_and_the_last_one_later() {
    run_on_large_cluster(async |fixture| {
        let mounts = start_mounts(fixture, MOUNT_COUNT).await;
        let mount = mounts.last().unwrap();
        fixture.sleep_milliseconds(2000).await;
        assert_eq!(list_connected_nodes(&mounts[0]).len(), NODE_COUNT);
        for _ in 0..5 {
            fixture.sleep_milliseconds(65_000).await;
            assert_eq!(list_connected_nodes(mount).len(), NODE_COUNT);
        }
    });
}
