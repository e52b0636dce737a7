//! Nodes that join, leave or return with a damaged disk while a mount writes.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use stripefold::local::ProcessRole;
use stripefold::status::{NodeReport, StatusReport};
use stripefold_protocol::controller::Health;

use crate::harness::*;

/// Inline, packed, a short stripe, and the full width.
const FILE_LENGTHS: [usize; 4] = [300, 9_000, 70_000, 400_000];
const DIRECTORY_COUNT: u64 = 8;
pub const INITIAL_FILE_COUNT: u64 = 64;
const WRITE_INTERVAL: Duration = Duration::from_millis(25);
/// Longer than the interval at which log counters reach their witnesses' disks.
const WITNESS_DELAY: Duration = Duration::from_secs(4);

/// No slot moves to a node that is 95% full. Without a capacity, that depends on the host's disk.
pub const CAPACITY_SETTING: &str = "storage_capacity=2GiB";

fn configure_cluster() -> ClusterBuilder {
    TestCluster::configure()
        .with_setting(CAPACITY_SETTING)
        .with_setting("node_out_timeout=2s")
        .with_setting("garbage_retention=1s")
}

fn get_file_path(mountpoint: &Path, number: u64) -> PathBuf {
    mountpoint.join(format!("directory-{}/file-{number}", number / 4 % DIRECTORY_COUNT))
}

fn generate_content(number: u64) -> Vec<u8> {
    generate_bytes(number, FILE_LENGTHS[number as usize % FILE_LENGTHS.len()])
}

fn save_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(content)?;
    file.sync_all()
}

pub fn check_files(mountpoint: &Path, file_count: u64) {
    for number in 0..file_count {
        let path = get_file_path(mountpoint, number);
        let content = fs::read(&path).unwrap_or_else(|error| panic!("{path:?}: {error}"));
        assert!(content == generate_content(number), "{path:?} has wrong content");
    }
}

/// Writes files on mount 0 until it is stopped. Any error fails the test.
pub struct Load {
    stop_sender: Sender<()>,
    thread: JoinHandle<u64>,
}

impl Load {
    pub fn start(cluster: &TestCluster) -> Self {
        let mountpoint = cluster.get_mountpoint(0);
        let write_file = move |number| {
            let path = get_file_path(&mountpoint, number);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            save_file(&path, &generate_content(number)).unwrap();
        };
        (0..INITIAL_FILE_COUNT).for_each(&write_file);
        let (stop_sender, receiver) = channel();
        let thread = std::thread::spawn(move || {
            let mut file_count = INITIAL_FILE_COUNT;
            while receiver.recv_timeout(WRITE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                write_file(file_count);
                file_count += 1;
            }
            file_count
        });
        Self { stop_sender, thread }
    }

    /// Returns the number of files written.
    pub fn stop(self) -> u64 {
        drop(self.stop_sender);
        self.thread.join().unwrap()
    }

    /// Proves the redundancy: every file is read on the other mount without `killed_names`.
    pub fn stop_and_check(self, cluster: &TestCluster, killed_names: &[&str]) {
        let file_count = self.stop();
        cluster.wait_for_health(Health::Ok);
        cluster.local.kill_processes(killed_names).unwrap();
        check_files(&cluster.get_mountpoint(1), file_count);
    }
}

fn administer(cluster: &TestCluster, arguments: &[&str]) -> Command {
    cluster.create_command(&[&["admin"], arguments].concat())
}

fn find_live_node<'a>(status: &'a StatusReport, name: &str) -> Option<&'a NodeReport> {
    status.nodes.iter().find(|node| node.name == name && node.is_up)
}

fn get_node_id(cluster: &TestCluster, name: &str) -> String {
    let mut id = None;
    wait_until(&format!("{name} is up"), || {
        id = find_live_node(&cluster.get_status(), name).map(|node| node.id.clone());
        id.is_some()
    });
    id.unwrap()
}

#[track_caller]
fn wait_for_node(cluster: &TestCluster, name: &str, condition: impl Fn(&NodeReport) -> bool) {
    wait_until(&format!("{name} has the expected state in a healthy cluster"), || {
        let status = cluster.get_status();
        status.health == Health::Ok
            && status.rebuild.incomplete_slot_count == 0
            && find_live_node(&status, name).is_some_and(&condition)
    });
}

/// Waits until the cluster is healthy and no longer depends on the identity `id`.
fn wait_for_replacement(cluster: &TestCluster, id: &str) {
    wait_until(&format!("node {id} is replaced"), || {
        let status = cluster.get_status();
        status.health == Health::Ok
            && status.nodes.iter().all(|node| node.id != id || node.assignment_count == 0)
    });
}

fn drain_and_remove(cluster: &TestCluster, name: &str) {
    let refusal = run_failing_command(&mut administer(cluster, &["remove", name]));
    assert!(refusal.contains("drain it first"), "{refusal}");
    run_command(&mut administer(cluster, &["drain", name, "--wait"]));
    run_command(&mut administer(cluster, &["remove", name]));
    wait_until(&format!("{name} exits"), || cluster.get_process(name).pid.is_none());
}

/// Restores a copy of the node's data directory that lacks the last seconds of the load.
fn roll_back_disk(cluster: &TestCluster, name: &str) {
    let data_directory = cluster.get_process(name).data_directory;
    let backup_directory = cluster.get_state_directory().join("backup");
    cluster.kill_process(name);
    run_command(Command::new("cp").arg("-a").args([&data_directory, &backup_directory]));
    cluster.start_process(name);
    wait_for_node(cluster, name, |node| node.assignment_count > 0);
    std::thread::sleep(WITNESS_DELAY);
    cluster.destroy_disk(name);
    fs::rename(backup_directory, data_directory).unwrap();
    cluster.start_process(name);
}

/// Overwrites bytes early in each log segment of the node.
fn corrupt_disk(cluster: &TestCluster, name: &str) {
    cluster.kill_process(name);
    let entries =
        fs::read_dir(cluster.get_process(name).data_directory).unwrap().map(Result::unwrap);
    let segments: Vec<_> = entries
        .filter(|entry| entry.metadata().is_ok_and(|file| file.is_file() && file.len() > 64 << 10))
        .collect();
    assert!(!segments.is_empty());
    for segment in segments {
        let file = File::options().write(true).open(segment.path()).unwrap();
        file.write_all_at(&[0xa5; 16 << 10], 4096).unwrap();
    }
    cluster.start_process(name);
}

#[test]
fn storage_nodes_are_added_drained_and_removed() {
    let cluster = configure_cluster().with_storage_nodes(6).start();
    let load = Load::start(&cluster);
    let refusal = run_failing_command(&mut administer(&cluster, &["drain", "storage-0"]));
    assert!(refusal.contains("add a node first"), "{refusal}");

    let added_names = [(); 2].map(|()| cluster.add_process(ProcessRole::Storage));
    for name in &added_names {
        wait_for_node(&cluster, name, |node| node.assignment_count >= 16 && node.stored_bytes > 0);
    }
    drain_and_remove(&cluster, "storage-0");
    drain_and_remove(&cluster, "storage-1");
    load.stop_and_check(&cluster, &["storage-2", "storage-3"]);
}

#[test]
fn a_storage_node_that_returns_after_its_rebuild_gets_a_share_again() {
    let cluster = configure_cluster().start();
    let load = Load::start(&cluster);
    let id = get_node_id(&cluster, "storage-0");
    cluster.kill_process("storage-0");
    assert_ne!(cluster.get_status().health, Health::Ok);
    wait_for_replacement(&cluster, &id);
    cluster.start_process("storage-0");
    wait_for_node(&cluster, "storage-0", |node| node.assignment_count >= 20);
    load.stop_and_check(&cluster, &["storage-1", "storage-2"]);
}

/// With six nodes every group needs `storage-0`, and the final check depends on its fragments.
fn check_storage_recovery(damage_disk: impl Fn(&TestCluster, &str)) {
    let cluster =
        TestCluster::configure().with_storage_nodes(6).with_setting("scrub_interval=2s").start();
    let load = Load::start(&cluster);
    damage_disk(&cluster, "storage-0");
    wait_until("storage-0 has restored fragments", || {
        cluster.read_metric("storage-0", "stripefold_storage_rebuilt_bytes_total") > 0.0
    });
    load.stop_and_check(&cluster, &["storage-1", "storage-2"]);
}

fn empty_disk(cluster: &TestCluster, name: &str) {
    cluster.destroy_disk(name);
    cluster.start_process(name);
}

#[test]
fn an_empty_storage_disk_is_rebuilt() {
    check_storage_recovery(empty_disk);
}

#[test]
fn a_rolled_back_storage_disk_is_rebuilt() {
    check_storage_recovery(roll_back_disk);
}

#[test]
fn a_corrupt_storage_disk_is_repaired() {
    check_storage_recovery(corrupt_disk);
}

fn check_metadata_recovery(damage_disk: impl Fn(&TestCluster, &str)) {
    let cluster = TestCluster::configure().with_storage_nodes(6).start();
    let load = Load::start(&cluster);
    let id = get_node_id(&cluster, "metadata-0");
    damage_disk(&cluster, "metadata-0");
    wait_for_replacement(&cluster, &id);
    load.stop_and_check(&cluster, &["metadata-1"]);
}

#[test]
fn an_empty_metadata_disk_joins_under_a_new_identity() {
    check_metadata_recovery(empty_disk);
}

#[test]
fn a_rolled_back_metadata_disk_joins_under_a_new_identity() {
    check_metadata_recovery(roll_back_disk);
}

#[test]
fn a_corrupt_metadata_disk_joins_under_a_new_identity() {
    check_metadata_recovery(corrupt_disk);
}

#[test]
fn a_dead_metadata_replica_is_replaced() {
    let cluster = configure_cluster().with_metadata_nodes(4).with_storage_nodes(6).start();
    let load = Load::start(&cluster);
    let id = get_node_id(&cluster, "metadata-0");
    cluster.kill_process("metadata-0");
    wait_for_replacement(&cluster, &id);
    load.stop_and_check(&cluster, &["metadata-1"]);
}

#[test]
fn metadata_nodes_and_shards_are_added_and_a_founder_is_removed() {
    let cluster = configure_cluster().with_storage_nodes(6).start();
    let load = Load::start(&cluster);
    let name = cluster.add_process(ProcessRole::Metadata);
    wait_for_node(&cluster, &name, |node| node.assignment_count >= 5 && node.leader_count > 0);

    let old_shard_count = cluster.get_status().shard_count;
    run_command(&mut administer(&cluster, &["add-shards", "4"]));
    let mut directory_count = 0;
    wait_until("a directory is created in a new shard", || {
        directory_count += 1;
        let path = cluster.get_mountpoint(0).join(format!("added-{directory_count}"));
        fs::create_dir(&path).unwrap();
        save_file(&path.join("file"), b"content").unwrap();
        let inode = std::os::unix::fs::MetadataExt::ino(&fs::metadata(path).unwrap());
        stripefold_protocol::InodeId(inode).get_shard().0 >= old_shard_count
    });

    drain_and_remove(&cluster, "metadata-0");
    load.stop_and_check(&cluster, &["metadata-1"]);
    let path = cluster.get_mountpoint(1).join(format!("added-{directory_count}/file"));
    assert_eq!(fs::read(path).unwrap(), b"content");
}

#[test]
fn a_full_cluster_refuses_writes_but_deletes_and_rebuilds() {
    let cluster = configure_cluster().with_setting("storage_capacity=16MiB").start();
    let mountpoint = cluster.get_mountpoint(0);
    (0..DIRECTORY_COUNT).for_each(|index| {
        fs::create_dir(get_file_path(&mountpoint, 4 * index).parent().unwrap()).unwrap();
    });
    let write_file =
        |number| save_file(&get_file_path(&mountpoint, number), &generate_content(number));
    let fill_cluster = || {
        let mut results = (0..2000).map(|number| (number, write_file(number)));
        let (file_count, result) = results.find(|(_, result)| result.is_err()).expect("no error");
        assert_eq!(result.unwrap_err().kind(), ErrorKind::StorageFull);
        file_count
    };
    let file_count = fill_cluster();
    assert!(file_count >= 300, "only {file_count} files fit");

    let id = get_node_id(&cluster, "storage-0");
    cluster.kill_process("storage-0");
    wait_for_replacement(&cluster, &id);
    cluster.local.kill_processes(&["storage-1", "storage-2"]).unwrap();
    check_files(&cluster.get_mountpoint(1), file_count);
    cluster.start_stopped_processes();

    (0..=file_count)
        .for_each(|number| fs::remove_file(get_file_path(&mountpoint, number)).unwrap());
    wait_until("the space is reclaimed", || {
        let status = cluster.get_status();
        status.health == Health::Ok
            && status.stored_bytes == 0
            && status.available_bytes >= status.capacity_bytes / 4 * 3
    });
    let new_file_count = fill_cluster();
    assert!(
        new_file_count >= file_count / 2,
        "{new_file_count} files fit, and {file_count} at first"
    );
    check_files(&cluster.get_mountpoint(1), new_file_count);
}

#[test]
fn a_cluster_recovers_from_three_lost_disks_once_the_loss_is_accepted() {
    let cluster = configure_cluster().with_storage_nodes(9).start();
    let file_count = Load::start(&cluster).stop();
    let names = ["storage-0", "storage-1", "storage-2"];
    cluster.local.kill_processes(&names).unwrap();
    wait_until("the nodes are out", || {
        cluster.get_status().nodes.iter().filter(|node| node.membership == "out").count() == 3
    });
    assert_eq!(cluster.get_status().health, Health::Unavailable);
    let refusal = run_failing_command(&mut administer(&cluster, &["remove", names[0]]));
    assert!(refusal.contains("cannot rebuild"), "{refusal}");
    for name in names {
        run_command(&mut administer(&cluster, &["remove", name, "--accept-data-loss"]));
    }
    let mountpoint = cluster.get_mountpoint(0);
    (0..file_count).for_each(|number| fs::remove_file(get_file_path(&mountpoint, number)).unwrap());
    cluster.wait_for_health(Health::Ok);
    Load::start(&cluster).stop_and_check(&cluster, &["storage-3", "storage-4"]);
}
