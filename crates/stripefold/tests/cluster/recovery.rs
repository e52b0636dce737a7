//! The procedures of docs/operations.md for backups and for a lost majority.

use std::fs;

use stripefold_protocol::Role;
use stripefold_protocol::controller::Health;
use stripefold_rpc::ClusterClient;

use crate::harness::{TestCluster, run_failing_command, wait_until};
use crate::membership::{INITIAL_FILE_COUNT, Load, check_files};
use crate::operations::{run_stripefold, terminate_process};
use crate::posix::snapshots::{CREATE_TREE, describe_tree};
use crate::posix::support::{run_cli_script, run_script};
use crate::rollback::{back_up_nodes, restore_nodes, start_nodes};

/// Returns the findings, with the mount running again.
fn repair_cluster(cluster: &TestCluster) -> String {
    let findings = run_stripefold(cluster, &["admin", "repair"]);
    run_stripefold(cluster, &["wait", "--timeout", "2min"]);
    let report = run_stripefold(cluster, &["admin", "fsck"]);
    assert!(report.contains("0 namespace errors, 0 unreadable files, 0 degraded"), "{report}");
    cluster.start_process("mount-0");
    findings
}

/// `destroy_metadata` runs after all files were deleted.
fn check_restore(destroy_metadata: impl FnOnce(&TestCluster)) {
    let builder = TestCluster::configure().with_storage_nodes(6).with_mounts(1);
    let cluster = builder
        .with_setting("garbage_retention=1s")
        .with_setting("directory_split_entries=16")
        .start();
    let (mount, file) = (cluster.get_mountpoint(0), cluster.get_state_directory().join("backup"));
    let file = file.to_str().unwrap();
    run_script(&mount, CREATE_TREE);
    run_cli_script(
        &mount,
        "stripefold snapshot create parent/tree first; stripefold tree clone parent/tree lazy",
    );
    let expected = describe_tree(&mount.join("parent/tree"));
    let load = Load::start(&cluster);
    let output = run_stripefold(&cluster, &["admin", "backup", "create", file]);
    load.stop();
    assert!(
        run_failing_command(&mut cluster.create_command(&["admin", "backup", "create", file]))
            .contains("exists")
    );
    let delete_all = "stripefold snapshot delete parent/tree first; rm -rf *";
    run_cli_script(&mount, &format!("{delete_all}; echo text > later"));
    let count_inodes =
        |index| cluster.read_metric(&format!("metadata-{index}"), "stripefold_metadata_inodes");
    wait_until("the files are purged", || (0..3).map(count_inodes).sum::<f64>() == 3.0);
    terminate_process(&cluster, "mount-0");
    destroy_metadata(&cluster);

    run_stripefold(&cluster, &["admin", "backup", "restore", file, "--discard-later-changes"]);
    assert!(repair_cluster(&cluster).contains("with 0 findings"));
    assert!(!mount.join("later").exists());
    for tree in ["parent/tree", "lazy"] {
        assert_eq!(describe_tree(&mount.join(tree)), expected);
    }
    check_files(&mount, INITIAL_FILE_COUNT);

    let id = output.split(' ').nth(2).unwrap();
    assert!(run_stripefold(&cluster, &["admin", "backup", "list"]).contains(id));
    run_cli_script(&mount, delete_all);
    run_stripefold(&cluster, &["admin", "backup", "release", id]);
    wait_until("all stripes are deleted", || {
        cluster.read_metric("storage-0", "stripefold_storage_fragments") == 0.0
    });
}

#[test]
fn backup_is_restored_into_the_running_cluster() {
    check_restore(|_| {});
}

#[test]
fn restore_and_repair_refuse_paths_on_a_mount() {
    let cluster = TestCluster::configure().with_storage_nodes(6).with_mounts(1).start();
    let (mount, directory) = (cluster.get_mountpoint(0), cluster.get_state_directory());
    let paths = [mount.join("backup"), directory.join("link"), directory.join("copy"), mount];
    let [file, link, copy, mount] = paths.each_ref().map(|path| path.to_str().unwrap());
    run_stripefold(&cluster, &["admin", "backup", "create", file]);
    std::os::unix::fs::symlink(file, link).unwrap();
    fs::copy(file, copy).unwrap();
    fs::write(format!("{mount}/later"), "text").unwrap();

    let restore = ["admin", "backup", "restore", "--discard-later-changes"];
    for arguments in [
        [&restore[..], &[file]].concat(),
        [&restore[..], &[link]].concat(),
        [&restore[..], &[copy, "--scratch-dir", mount]].concat(),
        vec!["admin", "repair", "--scratch-dir", mount],
    ] {
        let output = run_failing_command(&mut cluster.create_command(&arguments));
        assert!(output.contains("is on a Stripefold mount"), "{arguments:?}: {output}");
    }
    fs::rename(format!("{mount}/later"), format!("{mount}/renamed")).unwrap();
    assert_eq!(fs::read_to_string(format!("{mount}/renamed")).unwrap(), "text");
}

#[test]
fn restore_names_a_backup_without_its_file_data() {
    let builder = TestCluster::configure().with_storage_nodes(6).with_mounts(1);
    let cluster = builder.with_setting("garbage_retention=1s").start();
    let paths = ["older", "newer"].map(|name| cluster.get_state_directory().join(name));
    let [older, newer] = paths.each_ref().map(|path| path.to_str().unwrap());
    let mount = cluster.get_mountpoint(0);
    run_script(&mount, "head -c 300k /dev/urandom > file");
    let output = run_stripefold(&cluster, &["admin", "backup", "create", older]);
    let id = output.split(' ').nth(2).unwrap();
    let sum_metric = |kind, count, metric| -> f64 {
        (0..count).map(|index| cluster.read_metric(&format!("{kind}-{index}"), metric)).sum()
    };
    let count_inodes = || sum_metric("metadata", 3, "stripefold_metadata_inodes");
    // The metric lags, so it would show the purge before it has shown the file.
    wait_until("the metric includes the file", || count_inodes() == 2.0);
    fs::remove_file(mount.join("file")).unwrap();
    wait_until("the file is purged", || count_inodes() == 1.0);
    run_stripefold(&cluster, &["admin", "backup", "create", newer]);
    run_stripefold(&cluster, &["admin", "backup", "release", id]);
    wait_until("the deletion", || sum_metric("storage", 6, "stripefold_storage_fragments") == 0.0);
    terminate_process(&cluster, "mount-0");
    let names = ["metadata-0", "metadata-1", "metadata-2"];
    cluster.local.kill_processes(&names).unwrap();
    names.iter().for_each(|name| cluster.destroy_disk(name));
    start_nodes(&cluster, &names);

    // As after a release by 0.5.0, nothing tells the restore why the data is missing.
    for index in 0..6 {
        let directory = cluster.get_process(&format!("storage-{index}")).data_directory;
        // A node that was slow during the release has no such file.
        drop(fs::remove_file(directory.join("backup-events")));
    }
    let restore = ["admin", "backup", "restore", newer, "--discard-later-changes"];
    let output = cluster.create_command(&restore).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{stderr}");
    assert!(stderr.contains(&format!("backup {id} can lack file data")), "{stderr}");
}

/// A FIFO stands for any file that becomes unreadable when the shards are cleared.
#[test]
fn restore_reads_its_file_only_once() {
    let cluster = TestCluster::configure().with_storage_nodes(6).with_mounts(1).start();
    let (mount, directory) = (cluster.get_mountpoint(0), cluster.get_state_directory());
    let (file, fifo) = (directory.join("backup"), directory.join("fifo"));
    fs::write(mount.join("file"), "saved").unwrap();
    run_stripefold(&cluster, &["admin", "backup", "create", file.to_str().unwrap()]);
    fs::remove_file(mount.join("file")).unwrap();
    terminate_process(&cluster, "mount-0");

    rustix::fs::mkfifoat(rustix::fs::CWD, &fifo, rustix::fs::Mode::RWXU).unwrap();
    let (bytes, path) = (fs::read(file).unwrap(), fifo.clone());
    std::thread::spawn(|| fs::write(path, bytes));
    let fifo = fifo.to_str().unwrap();
    run_stripefold(&cluster, &["admin", "backup", "restore", fifo, "--discard-later-changes"]);
    repair_cluster(&cluster);
    assert_eq!(fs::read_to_string(mount.join("file")).unwrap(), "saved");
}

#[test]
fn backup_is_restored_onto_empty_disks_after_storage_nodes_were_replaced() {
    check_restore(|cluster| {
        for name in ["storage-0", "storage-1", "storage-2"] {
            cluster.destroy_disk(name);
            cluster.start_process(name);
            wait_until("the rebuild starts", || {
                cluster.read_metric(name, "stripefold_storage_rebuilt_bytes_total") > 0.0
            });
            cluster.wait_for_health(Health::Ok);
        }
        let nodes = cluster.get_status().nodes;
        let names = Vec::from_iter(nodes.iter().filter(|node| node.is_up).map(|node| &*node.name));
        cluster.local.kill_processes(&names).unwrap();
        names
            .iter()
            .filter(|name| name.starts_with("metadata"))
            .for_each(|name| cluster.destroy_disk(name));
        start_nodes(cluster, &names);
    });
}

#[test]
fn lost_majority_is_repaired_from_an_outdated_replica() {
    let builder =
        TestCluster::configure().with_metadata_nodes(6).with_storage_nodes(6).with_mounts(1);
    let cluster = builder
        .with_setting("metadata_replica_count=3")
        .with_setting("garbage_retention=10min")
        .with_setting("directory_split_entries=16")
        .start();
    let mount = cluster.get_mountpoint(0);
    run_script(
        &mount,
        "mkdir old-{1..40}; for n in {1..40}; do yes $n | head -c 300k > old-$n/file; done || true; sync .",
    );
    // Only the shards that metadata-0 hosts lose their later changes.
    let read_map = async |client: ClusterClient| Ok(client.wait_for_map_version(2).await);
    let map = cluster.local.get_cluster_options().run_with_client(Role::ADMIN, read_map).unwrap();
    let mut groups = map.raft_groups[1..]
        .iter()
        .map(|ids| Vec::from_iter(ids.iter().map(|id| &*map.nodes[id].name)));
    let names = groups.find(|names| names.contains(&"metadata-0")).unwrap();
    back_up_nodes(&cluster, &["metadata-0"]);
    cluster.start_process("metadata-0");
    cluster.wait_for_health(Health::Ok);
    run_cli_script(
        &mount,
        "for n in {1..40}; do mkdir new-$n; stripefold tree clone old-$n clone-$n; mv old-$n/file new-$n/; mv old-$n new-$n/moved; done; sync .",
    );
    terminate_process(&cluster, "mount-0");
    cluster.local.kill_processes(&names).unwrap();
    names.iter().for_each(|name| cluster.destroy_disk(name));
    restore_nodes(&cluster, &["metadata-0"]);
    start_nodes(&cluster, &names);

    assert!(run_stripefold(&cluster, &["admin", "accept-rollback"]).contains("are lost"));
    let findings = repair_cluster(&cluster);
    assert!(
        findings.contains("lost: \"/") && findings.contains("found: \"/lost+found/"),
        "{findings}"
    );
    let mut numbers = std::collections::BTreeSet::new();
    for entry in walkdir::WalkDir::new(&mount).into_iter().map(Result::unwrap) {
        if entry.file_type().is_file() {
            let content = fs::read_to_string(entry.path()).unwrap();
            let line = content.split_inclusive('\n').next().unwrap();
            assert!(content == line.repeat((300 << 10) / line.len()), "{entry:?} has wrong bytes");
            numbers.insert(line.trim().parse::<u32>().unwrap());
        }
    }
    assert!(numbers.iter().copied().eq(1..=40), "{numbers:?}");
    run_script(&mount, "rm -rf *");
    run_stripefold(&cluster, &["admin", "fsck"]);
}

#[test]
fn revocation_that_no_storage_node_has_seen_outlasts_a_restore() {
    let cluster = TestCluster::configure().with_storage_nodes(3).with_mounts(0).start();
    let [backup, credentials] = ["backup", "client.pem"]
        .map(|name| cluster.get_state_directory().join(name).display().to_string());
    let [storage_names, metadata_names] =
        ["storage", "metadata"].map(|kind| [0, 1, 2].map(|index| format!("{kind}-{index}")));
    run_stripefold(&cluster, &["admin", "issue-certificate", "leaked", "--output", &credentials]);
    run_stripefold(&cluster, &["admin", "backup", "create", &backup]);
    storage_names.iter().for_each(|name| cluster.kill_process(name));
    run_stripefold(&cluster, &["admin", "revoke-certificate", "leaked"]);
    metadata_names.iter().for_each(|name| cluster.kill_process(name));
    metadata_names.iter().for_each(|name| cluster.destroy_disk(name));
    metadata_names.iter().chain(&storage_names).for_each(|name| cluster.start_process(name));
    run_stripefold(&cluster, &["admin", "backup", "restore", &backup, "--discard-later-changes"]);
    run_stripefold(&cluster, &["admin", "repair"]);
    let listing = run_stripefold(&cluster, &["admin", "list-certificates"]);
    assert!(listing.contains("revoked  leaked"), "{listing}");
}
