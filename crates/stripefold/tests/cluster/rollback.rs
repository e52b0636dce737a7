//! Metadata directories that are old or damaged on several nodes at once (I8, I10).

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::io::Errno;
use stripefold_protocol::controller::Health;

use crate::harness::{TestCluster, generate_bytes, run_command, run_failing_command, wait_until};
use crate::posix::support::save_file;

const METADATA_NAMES: [&str; 3] = ["metadata-0", "metadata-1", "metadata-2"];
const ROLLBACK_CAUSE: &str = "rolled-back data";

fn start_cluster() -> TestCluster {
    let builder = TestCluster::configure().with_storage_nodes(6).with_mounts(1);
    let cluster = builder.with_setting("garbage_retention=2s").start();
    write_files(&cluster, "old", 0);
    cluster
}

fn list_files(cluster: &TestCluster, prefix: &str, seed: u64) -> Vec<(PathBuf, Vec<u8>)> {
    let get_path = |index| cluster.get_mountpoint(0).join(format!("{prefix}-{index}"));
    (0..20).map(|index| (get_path(index), generate_bytes(seed << 8 | index, 100_000))).collect()
}

fn write_files(cluster: &TestCluster, prefix: &str, seed: u64) {
    for (path, content) in list_files(cluster, prefix, seed) {
        save_file(path, content).unwrap();
    }
}

fn check_files(cluster: &TestCluster, prefix: &str, seed: u64) {
    for (path, content) in list_files(cluster, prefix, seed) {
        assert!(fs::read(&path).unwrap() == content, "{path:?} has wrong bytes");
    }
}

fn copy_directory(source: &Path, target: &Path) {
    if target.exists() {
        fs::remove_dir_all(target).unwrap();
    }
    run_command(Command::new("cp").arg("-a").arg(source).arg(target));
}

/// The data directory of a node, and the path of its copy.
fn locate_backup(cluster: &TestCluster, name: &str) -> (PathBuf, PathBuf) {
    let backup_directory = cluster.get_state_directory().join(format!("backup-{name}"));
    (cluster.get_process(name).data_directory, backup_directory)
}

/// Kills the nodes, copies their directories and leaves them stopped.
pub fn back_up_nodes(cluster: &TestCluster, names: &[&str]) {
    cluster.local.kill_processes(names).unwrap();
    for (directory, backup) in names.iter().map(|name| locate_backup(cluster, name)) {
        copy_directory(&directory, &backup);
    }
}

pub fn restore_nodes(cluster: &TestCluster, names: &[&str]) {
    for (directory, backup) in names.iter().map(|name| locate_backup(cluster, name)) {
        copy_directory(&backup, &directory);
    }
}

pub fn start_nodes(cluster: &TestCluster, names: &[&str]) {
    names.iter().for_each(|name| cluster.start_process(name));
}

fn wait_for_refusal(cluster: &TestCluster, name: &str, cause: &str) {
    wait_until(&format!("the status of {name} says {cause:?}"), || {
        let status = cluster.get_status();
        let names_cause = |problem: &String| problem.starts_with(name) && problem.contains(cause);
        status.health == Health::Unavailable && status.problems.iter().any(names_cause)
    });
    wait_until("the log names the cause", || cluster.read_log(name).contains(cause));
}

fn wait_for_advice(cluster: &TestCluster, command: &str) {
    wait_until(&format!("the status names {command}"), || {
        let output = cluster.create_command(&["status"]).output().unwrap().stdout;
        let is_step = |line: &&str| line.starts_with("next:") || line.starts_with("or else:");
        str::from_utf8(&output).unwrap().lines().filter(is_step).any(|line| line.contains(command))
    });
}

fn restart_mount(cluster: &TestCluster) {
    cluster.kill_process("mount-0");
    cluster.start_process("mount-0");
}

#[test]
fn restored_cold_copy_is_refused_until_the_operator_accepts_it() {
    let cluster = start_cluster();
    let accept_rollback = || cluster.create_command(&["admin", "accept-rollback"]);
    assert!(run_failing_command(&mut accept_rollback()).contains("nothing was changed"));
    back_up_nodes(&cluster, &METADATA_NAMES);
    start_nodes(&cluster, &METADATA_NAMES);
    write_files(&cluster, "new", 1);
    cluster.wait_for_health(Health::Ok);

    let processes = cluster.local.list_processes().unwrap();
    let mut node_names: Vec<_> = processes.iter().map(|process| &*process.name).collect();
    node_names.retain(|name| *name != "mount-0");
    cluster.local.kill_processes(&node_names).unwrap();
    restore_nodes(&cluster, &METADATA_NAMES);
    // Only the files of the storage nodes can tell.
    cluster.pause_process("mount-0");
    start_nodes(&cluster, &node_names);
    wait_for_refusal(&cluster, "metadata-0", ROLLBACK_CAUSE);

    wait_for_advice(&cluster, "`stripefold admin accept-rollback`");
    let losses = run_command(&mut accept_rollback());
    assert!(losses.contains("are lost") && losses.contains("moved by repacking"), "{losses}");
    wait_until("the status and a log ask for the repair", || {
        cluster.get_status().problems.concat().contains("admin repair")
            && METADATA_NAMES.iter().any(|name| cluster.read_log(name).contains("admin repair"))
    });
    wait_for_advice(&cluster, "`stripefold admin repair`");
    let mut fsck = cluster.create_command(&["admin", "fsck"]);
    assert!(run_failing_command(&mut fsck).contains("admin repair"));
    let findings = run_command(&mut cluster.create_command(&["admin", "repair"]));
    assert!(findings.contains("with 0 findings"), "{findings}");
    cluster.wait_for_health(Health::Ok);
    cluster.resume_process("mount-0");
    let error = save_file(cluster.get_mountpoint(0).join("new-0"), "stale").unwrap_err();
    assert_eq!(Errno::from_io_error(&error), Some(Errno::IO));

    restart_mount(&cluster);
    assert!(!cluster.get_mountpoint(0).join("new-0").exists());
    write_files(&cluster, "new", 2);
    restart_mount(&cluster);
    check_files(&cluster, "old", 0);
    check_files(&cluster, "new", 2);
    run_command(&mut fsck);
}

/// `change_directory` removes the last writes from the directory of `metadata-1`.
fn check_rolled_back_quorum(change_directory: impl FnOnce(&TestCluster)) {
    let cluster = start_cluster();
    back_up_nodes(&cluster, &["metadata-1"]);
    cluster.start_process("metadata-1");
    cluster.wait_for_health(Health::Ok);
    cluster.kill_process("metadata-2");
    write_files(&cluster, "new", 1);
    cluster.local.kill_processes(&METADATA_NAMES[..2]).unwrap();
    change_directory(&cluster);
    start_nodes(&cluster, &METADATA_NAMES[1..]);
    wait_for_refusal(&cluster, "metadata-2", ROLLBACK_CAUSE);

    cluster.start_process("metadata-0");
    cluster.wait_for_health(Health::Ok);
    check_files(&cluster, "new", 1);
    restart_mount(&cluster);
    check_files(&cluster, "old", 0);
    check_files(&cluster, "new", 1);
}

#[test]
fn old_copy_in_a_quorum_is_refused_until_the_intact_node_returns() {
    check_rolled_back_quorum(|cluster| restore_nodes(cluster, &["metadata-1"]));
}

/// The paths in the node's data directory whose name contains `text`, in ascending order.
fn find_paths(cluster: &TestCluster, name: &str, text: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.get_process(name).data_directory).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.file_name().unwrap().to_str().unwrap().contains(text));
    paths.sort();
    paths
}

#[test]
fn unreadable_stores_on_all_nodes_keep_their_identities() {
    let cluster = start_cluster();
    let list_ids = || Vec::from_iter(cluster.get_status().nodes.into_iter().map(|node| node.id));
    let node_ids = list_ids();
    back_up_nodes(&cluster, &METADATA_NAMES);
    for name in METADATA_NAMES {
        for path in find_paths(&cluster, name, "raft-state") {
            let overwrite_files = ["-type", "f", "-exec", "shred", "--exact", "-n1", "{}", "+"];
            run_command(Command::new("find").arg(path).args(overwrite_files));
        }
    }
    start_nodes(&cluster, &METADATA_NAMES);
    for name in METADATA_NAMES {
        wait_for_refusal(&cluster, name, "cannot use");
    }

    // Only the stores are put back, so a node that had given up its identity would stay empty.
    cluster.local.kill_processes(&METADATA_NAMES).unwrap();
    for name in METADATA_NAMES {
        let backup = locate_backup(&cluster, name).1;
        for path in find_paths(&cluster, name, "raft-state") {
            copy_directory(&backup.join(path.file_name().unwrap()), &path);
        }
    }
    start_nodes(&cluster, &METADATA_NAMES);
    cluster.wait_for_health(Health::Ok);
    assert_eq!(list_ids(), node_ids);
    restart_mount(&cluster);
    check_files(&cluster, "old", 0);
}

#[test]
fn truncated_log_in_a_quorum_is_refused_until_the_intact_node_returns() {
    check_rolled_back_quorum(|cluster| {
        let path = find_paths(cluster, "metadata-1", "raft-log-0").pop().unwrap();
        let content = fs::read(&path).unwrap();
        // A segment can be preallocated. The end of the log has the commit of the last file.
        let offset = content.windows(6).rposition(|bytes| bytes == b"new-19").unwrap();
        fs::write(path, &content[..offset]).unwrap();
    });
}
