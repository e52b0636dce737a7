//! Mistyped arguments, wrong directories and unmounted disks.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::harness::*;

fn start_small_cluster() -> TestCluster {
    TestCluster::configure().with_mounts(0).with_storage_nodes(3).start()
}

/// The command of the stopped node `name`, on `data_directory`.
fn create_node_command(cluster: &TestCluster, name: &str, data_directory: &Path) -> Command {
    let node = cluster.get_status().nodes.into_iter().find(|node| node.name == name).unwrap();
    let mut command = cluster.create_command(&[&node.role, "--listen", &node.address]);
    command.args(["--name", name, "--data-dir"]).arg(data_directory);
    command
}

#[test]
fn no_log_level_hides_a_fatal_error() {
    let cluster = start_small_cluster();
    let name = cluster.add_process(stripefold::local::ProcessRole::Metadata);
    wait_until("the node has joined", || cluster.get_status().nodes.len() == 7);
    let mut command =
        create_node_command(&cluster, &name, &cluster.get_process(&name).data_directory);
    run_command(&mut cluster.create_command(&["admin", "drain", &name, "--wait"]));
    run_command(&mut cluster.create_command(&["admin", "remove", &name]));
    wait_until("the node exits", || cluster.get_process(&name).pid.is_none());
    for (level, expected_message) in [
        ("Warning", "was removed"),
        ("off", "was removed"),
        ("stripefold_rafft=debug", "was removed"),
        ("debgu", "log level \"debgu\" must be"),
        ("info,stripefold_raft=verbose", "log level \"verbose\" must be"),
    ] {
        let output = run_failing_command(command.env("STRIPEFOLD_LOG", level));
        assert!(output.contains(expected_message), "{level}: {output}");
    }
}

#[test]
fn a_directory_of_the_other_role_is_refused_and_unchanged() {
    let cluster = start_small_cluster();
    let names = ["metadata-0", "storage-0"];
    cluster.local.kill_processes(&names).unwrap();
    wait_until("the controller has a leader", || !cluster.get_status().nodes.is_empty());
    for (name, owner) in names.into_iter().zip(names.into_iter().rev()) {
        let directory = cluster.get_process(owner).data_directory;
        let file_count = directory.read_dir().unwrap().count();
        let output = run_failing_command(&mut create_node_command(&cluster, name, &directory));
        let role = owner.trim_end_matches("-0");
        assert!(output.contains(&format!("belongs to a {role} node")), "{output}");
        assert_eq!(directory.read_dir().unwrap().count(), file_count);
    }
}

#[test]
fn revoking_an_unknown_certificate_fails() {
    let cluster = start_small_cluster();
    let revoke = |arguments: &[&str]| {
        cluster.create_command(&[&["admin", "revoke-certificate"], arguments].concat())
    };
    let list = || run_command(&mut cluster.create_command(&["admin", "list-certificates"]));
    let output = run_failing_command(&mut revoke(&["4000000000000001", "--force"]));
    assert!(output.contains("lists no certificate 4000000000000001"), "{output}");

    let other_directory = cluster.get_state_directory().join("other");
    let mut init = cluster.create_command(&["init", "--metadata", "127.0.0.1:1", "--config-dir"]);
    run_command(init.arg(&other_directory));
    let output = run_failing_command(revoke(&[]).arg(other_directory.join("client.pem")));
    assert!(output.contains("another cluster"), "{output}");
    assert!(!list().contains("revoked"));

    let client_id = list().lines().find(|line| line.ends_with("client")).unwrap()[..16].to_owned();
    let index_path = cluster.local.get_cluster_options().config_directory.join("certificates.txt");
    let index = fs::read(&index_path).unwrap();
    fs::remove_file(&index_path).unwrap();
    run_command(&mut revoke(&[&client_id, "--unlisted"]));
    fs::write(&index_path, index).unwrap();
    assert!(list().contains(&format!("{client_id}  client  revoked  client")), "{}", list());
}
