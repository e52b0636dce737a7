//! Mistyped arguments, wrong directories and unmounted disks.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use stripefold_protocol::controller::Health;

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

fn create_full_pipe() -> (std::io::PipeReader, std::io::PipeWriter) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(&[b'\n'; 4096]).is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    (reader, writer)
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
fn full_log_disk_ends_no_node() {
    let cluster = start_small_cluster();
    for name in ["metadata-0", "storage-0"] {
        let mut command =
            create_node_command(&cluster, name, &cluster.get_process(name).data_directory);
        cluster.kill_process(name);
        command.stderr(fs::File::create("/dev/full").unwrap()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let first_line = BufReader::new(child.stdout.take().unwrap()).lines().next();
        let early_status = child.try_wait().unwrap();
        child.kill().unwrap();
        child.wait().unwrap();
        assert_eq!((first_line.map(Result::unwrap), early_status), (Some("ready".into()), None));
        cluster.start_process(name);
    }
}

#[test]
fn stalled_log_reader_blocks_no_node() {
    let cluster = start_small_cluster();
    for name in ["metadata-0", "storage-0"] {
        let mut command =
            create_node_command(&cluster, name, &cluster.get_process(name).data_directory);
        cluster.kill_process(name);
        let (_log_reader, log_writer) = create_full_pipe();
        command.env("STRIPEFOLD_LOG", "info").stderr(log_writer).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(output.lines().next().map(Result::unwrap)));
        let first_line = receiver.recv_timeout(std::time::Duration::from_secs(60));
        child.kill().unwrap();
        child.wait().unwrap();
        assert_eq!(first_line, Ok(Some("ready".into())));
        cluster.start_process(name);
    }
}

#[test]
fn fatal_error_reaches_a_paused_log_reader() {
    let cluster = start_small_cluster();
    let locked_directory = cluster.get_process("storage-0").data_directory;
    let (log_reader, log_writer) = create_full_pipe();
    let mut child = create_node_command(&cluster, "storage-0", &locked_directory)
        .args(["--log-format", "json"])
        .stderr(log_writer)
        .spawn()
        .unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    let log = std::io::read_to_string(log_reader).unwrap();
    assert!(!child.wait().unwrap().success());
    assert!(log.contains("exiting"), "the log has no fatal error: {:?}", log.trim());
}

#[test]
fn running_node_logs_its_fatal_error_to_a_full_pipe() {
    let cluster = start_small_cluster();
    let name = cluster.add_process(stripefold::local::ProcessRole::Metadata);
    wait_until("the node has joined", || cluster.get_status().nodes.len() == 7);
    let mut command =
        create_node_command(&cluster, &name, &cluster.get_process(&name).data_directory);
    run_command(&mut cluster.create_command(&["admin", "drain", &name, "--wait"]));
    cluster.kill_process(&name);
    let (log_reader, log_writer) = create_full_pipe();
    let mut child = command.stderr(log_writer).stdout(Stdio::piped()).spawn().unwrap();
    drop(command);
    let first_line = BufReader::new(child.stdout.take().unwrap()).lines().next();
    assert_eq!(first_line.map(Result::unwrap), Some("ready".into()));
    run_command(&mut cluster.create_command(&["admin", "remove", &name]));
    assert!(!child.wait().unwrap().success());
    let log = std::io::read_to_string(log_reader).unwrap();
    assert!(log.contains("was removed"), "the log has no fatal error: {:?}", log.trim());
}

#[test]
fn relative_subtree_outside_a_recognized_mount_is_refused() {
    let cluster = TestCluster::configure().with_mounts(1).with_storage_nodes(3).start();
    let (directory, output) =
        (cluster.get_mountpoint(0).join("tenant"), cluster.get_state_directory().join("job.pem"));
    fs::create_dir(&directory).unwrap();
    let mut command =
        cluster.create_command(&["admin", "issue-certificate", "job", "--subtree", "."]);
    command.arg("--output").arg(&output);
    let message = run_failing_command(command.current_dir(cluster.get_state_directory()));
    assert!(message.contains("a relative path must be on a mount"), "{message}");
    assert!(!output.exists());
    run_command(command.current_dir(directory));
}

#[test]
fn directory_is_marked_against_earlier_releases_once_their_version_has_ended() {
    let cluster = start_small_cluster();
    for name in ["metadata-0", "storage-0"] {
        let directory = cluster.get_process(name).data_directory;
        wait_until("the marker is renamed", || directory.join("stripefold-format-6").exists());
        cluster.kill_process(name);
        cluster.start_process(name);
        assert!(!directory.join("stripefold-format-5").exists());
    }
}

#[test]
fn init_syncs_the_names_of_its_files_and_directories() {
    let directory = create_directory();
    let (root, trace_path) = (directory.path(), directory.path().join("trace"));
    let mut command = Command::new("strace");
    command.args(["--decode-fds=path", "--trace=fsync,/^rename", "--output"]).arg(&trace_path);
    command.args([EXECUTABLE, "init", "--metadata", "meta1:7400", "--config-dir", "new/config"]);
    run_command(command.current_dir(root));
    let trace = fs::read_to_string(trace_path).unwrap();
    let (before_rename, after_rename) = trace.rsplit_once("rename").unwrap();
    assert!(after_rename.contains("/new/config>)"), "{trace}");
    for parent in [root, &root.join("new")] {
        assert!(before_rename.contains(&format!("{}>)", parent.display())), "{trace}");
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
    let is_expected =
        |line: &str| line.starts_with(&client_id) && line.ends_with("revoked  client");
    assert!(list().lines().any(is_expected), "{}", list());
}

/// Restarts the nodes on empty directories, or on their data again.
fn set_disks_mounted(cluster: &TestCluster, names: &[&str], is_mounted: bool) {
    cluster.local.kill_processes(names).unwrap();
    for name in names {
        let directory = cluster.get_process(name).data_directory;
        let hidden_directory = directory.with_extension("unmounted");
        if is_mounted {
            fs::remove_dir_all(&directory).unwrap();
            fs::rename(hidden_directory, directory).unwrap();
        } else {
            fs::rename(directory, hidden_directory).unwrap();
        }
    }
    names.iter().for_each(|name| cluster.start_process(name));
}

const METADATA_NAMES: [&str; 3] = ["metadata-0", "metadata-1", "metadata-2"];
const STORAGE_NAMES: [&str; 3] = ["storage-0", "storage-1", "storage-2"];

fn start_cluster_with_file() -> (TestCluster, Vec<u8>) {
    let builder = TestCluster::configure().with_storage_nodes(6).with_mounts(1);
    let (cluster, content) = (builder.start(), generate_bytes(1, 8 << 20));
    fs::write(cluster.get_mountpoint(0).join("file"), &content).unwrap();
    (cluster, content)
}

fn restart_and_check_file(cluster: &TestCluster, content: &[u8]) {
    cluster.kill_process("mount-0");
    cluster.start_stopped_processes();
    cluster.wait_for_health(Health::Ok);
    assert!(fs::read(cluster.get_mountpoint(0).join("file")).unwrap() == content);
}

fn has_problem(cluster: &TestCluster, expected: &str) -> bool {
    cluster.get_status().problems.iter().any(|problem| problem.contains(expected))
}

#[test]
fn empty_directories_on_all_nodes_found_no_second_file_system() {
    let (cluster, content) = start_cluster_with_file();
    let names = cluster.get_status().nodes.into_iter().map(|node| node.name).collect::<Vec<_>>();
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    set_disks_mounted(&cluster, &names, false);
    wait_until("the status names the cause", || has_problem(&cluster, "mount their disks"));
    set_disks_mounted(&cluster, &names, true);
    restart_and_check_file(&cluster, &content);
}

#[test]
fn storage_nodes_without_fragments_keep_a_second_founding_from_accepting_writes() {
    let cluster = TestCluster::configure().with_storage_nodes(3).with_mounts(1).start();
    fs::write(cluster.get_mountpoint(0).join("file"), "inline").unwrap();
    let progress_path = cluster.get_process("storage-0").data_directory.join("metadata-progress-1");
    let has_progress = |path: &Path| path.metadata().is_ok_and(|file| file.len() > 0);
    wait_until("storage-0 has recorded the founding", || {
        has_progress(&progress_path)
            || has_progress(&progress_path.with_file_name("metadata-progress-0"))
    });
    cluster.local.kill_all().unwrap();
    let config_directory = cluster.local.get_cluster_options().config_directory;
    fs::remove_dir_all(config_directory.join("state")).unwrap();
    set_disks_mounted(&cluster, &METADATA_NAMES, false);
    cluster.start_process("storage-0");
    wait_until("the status names the cause", || has_problem(&cluster, "an earlier file system"));
    wait_until("storage-0 exits", || cluster.get_process("storage-0").pid.is_none());

    let file = fs::read_to_string(config_directory.join("cluster.toml")).unwrap();
    fs::write(config_directory.join("cluster.toml"), file.clone() + "request_timeout = \"1s\"")
        .unwrap();
    let error = cluster.local.start_process("mount-0").unwrap_err();
    assert!(error.to_string().contains("cannot reach the cluster"), "{error}");

    fs::write(config_directory.join("cluster.toml"), file).unwrap();
    set_disks_mounted(&cluster, &METADATA_NAMES, true);
    restart_and_check_file(&cluster, b"inline");
}

#[test]
fn three_storage_nodes_recover_from_a_start_on_empty_directories() {
    let (cluster, content) = start_cluster_with_file();
    set_disks_mounted(&cluster, &STORAGE_NAMES, false);
    wait_until("all three are replaced", || cluster.get_status().nodes.len() == 12);
    assert!(has_problem(&cluster, "mount its disk"));
    let new_path = cluster.get_mountpoint(0).join("new");
    let is_saved = fs::File::create(&new_path)
        .and_then(|mut file| file.write_all(&content).and_then(|()| file.sync_all()))
        .is_ok();
    set_disks_mounted(&cluster, &STORAGE_NAMES, true);
    restart_and_check_file(&cluster, &content);
    assert!(is_saved && fs::read(new_path).unwrap() == content);
}

#[test]
fn the_status_of_a_local_cluster_warns_of_its_shared_hardware() {
    let warnings = start_small_cluster().get_status().warnings.join("\n");
    assert!(
        warnings.contains("share a machine") && warnings.contains("share a disk"),
        "{warnings}"
    );
}
