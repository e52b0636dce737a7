//! The procedures of docs/operations.md.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use stripefold::local::{LaunchOptions, LocalCluster};

use crate::harness::*;
use crate::membership::Load;

/// A mount by `mount.stripefold`, whose process is not part of the local cluster.
pub struct HelperMount {
    pub mountpoint: PathBuf,
    pub log_path: PathBuf,
    pub command: Command,
}

impl HelperMount {
    pub fn configure(cluster: &TestCluster, options: &str) -> Self {
        let [helper, mountpoint, log_path] = ["mount.stripefold", "builder", "builder.log"]
            .map(|name| cluster.get_state_directory().join(name));
        std::os::unix::fs::symlink(EXECUTABLE, &helper).unwrap();
        fs::create_dir(&mountpoint).unwrap();
        let mut command = Command::new(helper);
        command.arg(cluster.local.get_cluster_options().config_directory).arg(&mountpoint);
        command.arg("-o").arg(format!("{options},log_file={}", log_path.display()));
        Self { mountpoint, log_path, command }
    }
}

impl Drop for HelperMount {
    fn drop(&mut self) {
        drop(Command::new("fusermount3").arg("-uzq").arg(&self.mountpoint).status());
        // This detaches the copies in mount namespaces that other processes have created meanwhile.
        drop(fs::remove_dir(&self.mountpoint));
        wait_until("the mount's process exits", || list_leftovers(&self.mountpoint).is_empty());
    }
}

pub fn run_stripefold(cluster: &TestCluster, arguments: &[&str]) -> String {
    run_command(&mut cluster.create_command(arguments))
}

fn format_path(path: &Path) -> &str {
    path.to_str().unwrap()
}

pub fn terminate_process(cluster: &TestCluster, name: &str) {
    cluster.signal_process(name, Signal::TERM);
    wait_until(&format!("{name} exits"), || cluster.get_process(name).pid.is_none());
}

#[test]
fn a_rolling_upgrade_under_load_causes_no_error() {
    let cluster = TestCluster::configure().with_storage_nodes(6).start();
    let load = Load::start(&cluster);
    let names = Vec::from_iter(cluster.get_status().nodes.into_iter().map(|node| node.name));
    let arguments =
        names.iter().map(|name| (name.clone(), "--test-next-protocol".into())).collect();
    let launch = LaunchOptions { executable: EXECUTABLE.into(), is_attached: true, arguments };
    let next_version = LocalCluster::new(cluster.get_state_directory(), launch).unwrap();
    let restart_node = |version: &LocalCluster, name: &str| {
        terminate_process(&cluster, name);
        version.start_process(name).unwrap();
        run_stripefold(&cluster, &["wait", "--node", name, "--timeout", "2min"]);
    };
    let is_upgrading = || run_stripefold(&cluster, &["status"]).contains("waits for the upgrade");
    // Before the activation, a node can return to the previous version.
    restart_node(&next_version, "metadata-0");
    restart_node(&cluster.local, "metadata-0");
    for name in &names {
        restart_node(&next_version, name);
        wait_until("the status shows the upgrade", || {
            is_upgrading() == (Some(name) != names.last())
        });
    }
    for counter in ["stripefold_fuse_io_errors_total", "stripefold_client_expired_sessions_total"] {
        assert_eq!(cluster.read_metric("mount-0", counter), 0.0, "{counter}");
    }
    load.stop_and_check(&cluster, &["storage-0", "storage-1", "metadata-0"]);
    drop(cluster.local.start_process("storage-0"));
    wait_until("the previous version exits", || cluster.get_process("storage-0").pid.is_none());
    assert!(cluster.read_log("storage-0").contains("the cluster uses protocol version"));
}

#[test]
fn a_terminated_metadata_node_hands_over_its_groups() {
    let cluster = TestCluster::configure().with_mounts(0).with_storage_nodes(3).start();
    let count_leaders = |name| cluster.read_metric(name, "stripefold_metadata_led_shards");
    wait_until("metadata-0 leads a shard", || count_leaders("metadata-0") > 0.0);
    // A transferred leadership is the only way to an election while the leader is alive.
    let count_elections = || {
        let count = |name| cluster.read_log(name).matches("elected as Raft leader").count();
        count("metadata-1") + count("metadata-2")
    };
    let election_count = count_elections();
    cluster.local.send_signal("metadata-0", Signal::TERM).unwrap();
    wait_until("the handover ends", || cluster.read_log("metadata-0").contains("handover"));
    assert!(count_elections() > election_count);

    let output = run_failing_command(&mut cluster.create_command(&["wait", "--timeout", "4s"]));
    assert!(output.contains("\"metadata-0\"") && output.contains("is down"), "{output}");
}

#[test]
fn a_terminated_mount_saves_its_open_files() {
    let cluster = TestCluster::start();
    let (path, content) = (cluster.get_mountpoint(0).join("file"), generate_bytes(1, 100_000));
    let mut file = fs::File::create(path).unwrap();
    std::io::Write::write_all(&mut file, &content).unwrap();
    terminate_process(&cluster, "mount-0");
    assert!(fs::read(cluster.get_mountpoint(1).join("file")).unwrap() == content);
}

#[test]
fn a_revoked_mount_loses_access_and_others_continue() {
    // A call that waited for this timeout would outlast the cluster.
    let cluster = TestCluster::configure().with_setting("request_timeout=10min").start();
    let path = cluster.get_state_directory().join("builder.pem");
    run_stripefold(&cluster, &["admin", "issue-certificate", "b1", "--output", format_path(&path)]);
    let mut mount = HelperMount::configure(&cluster, &format!("credentials={}", path.display()));
    run_command(&mut mount.command);
    let (revoked_file, file) = (mount.mountpoint.join("a"), cluster.get_mountpoint(0).join("a"));
    fs::write(&revoked_file, "old").unwrap();
    let mut open_file = fs::File::create(mount.mountpoint.join("open")).unwrap();
    open_file.write_all(&[1; 1 << 20]).unwrap();
    open_file.sync_all().unwrap();
    let mut reader = fs::File::open(mount.mountpoint.join("open")).unwrap();
    assert_eq!(fs::read(&revoked_file).unwrap(), b"old");

    let mut revoke_node = cluster.create_command(&["admin", "revoke-certificate", "node"]);
    assert!(run_failing_command(&mut revoke_node).contains("--force"));
    run_stripefold(&cluster, &["admin", "revoke-certificate", "B1"]);
    wait_until("the mount is refused", || fs::write(mount.mountpoint.join("b"), "").is_err());
    fs::write(&file, "new").unwrap();
    assert_eq!(fs::read(&revoked_file).unwrap_err().raw_os_error(), Some(libc::EIO));
    assert!(reader.read(&mut [0; 1]).is_err());
    assert!(open_file.write_all(&[2; 1 << 20]).and_then(|()| open_file.sync_all()).is_err());
    drop((reader, open_file));
    assert!(fs::read_to_string(&mount.log_path).unwrap().contains("is revoked: all requests fail"));

    run_command(Command::new("fusermount3").arg("-uz").arg(&mount.mountpoint));
    cluster.local.kill_all().unwrap();
    cluster.start_stopped_processes();
    assert!(run_failing_command(&mut mount.command).contains("is revoked"));
    assert_eq!(fs::read(&file).unwrap(), b"new");
}

#[test]
fn the_mount_helper_returns_once_the_mount_serves() {
    let cluster = TestCluster::configure().with_mounts(1).start();
    fs::write(cluster.get_mountpoint(0).join("file"), "text").unwrap();
    let mut mount = HelperMount::configure(&cluster, "ro,noexec,_netdev,log_format=json");
    run_command(&mut mount.command);
    // A second `mount -a` repeats the call, also after a restart.
    run_stripefold(&cluster, &["restart-mount", format_path(&mount.mountpoint)]);
    let mount_and_process = list_leftovers(&mount.mountpoint);
    run_command(&mut mount.command);
    assert!(run_failing_command(mount.command.arg("-orw")).contains("already mounted"));
    assert_eq!(list_leftovers(&mount.mountpoint), mount_and_process);
    let path = mount.mountpoint.join("file");
    assert_eq!(fs::read(&path).unwrap(), b"text");
    assert_eq!(fs::write(&path, "").unwrap_err().raw_os_error(), Some(libc::EROFS));
    assert!(list_leftovers(&mount.mountpoint)[0].contains("noexec"));
    assert!(
        run_stripefold(&cluster, &["admin", "inspect", format_path(&path)]).contains("4 bytes")
    );
    let log = fs::read_to_string(&mount.log_path).unwrap();
    let mut records = log.lines().map(|line| line.parse::<serde_json::Value>().unwrap());
    assert!(records.any(|record| record["message"] == "serving" && record["level"] == "INFO"));
}

#[test]
fn a_node_notifies_systemd_when_it_serves() {
    let cluster = TestCluster::configure().with_mounts(0).with_storage_nodes(3).start();
    let socket_path = cluster.get_state_directory().join("notify");
    let socket = UnixDatagram::bind(&socket_path).unwrap();
    socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    let node = cluster.get_status().nodes.pop().unwrap();
    cluster.kill_process(&node.name);
    let mut command = cluster.create_command(&["storage", "--listen", &node.address, "--data-dir"]);
    command.arg(cluster.get_process(&node.name).data_directory).env("NOTIFY_SOCKET", socket_path);
    let (mut child, mut message) = (command.spawn().unwrap(), [0; 64]);
    let length = socket.recv(&mut message);
    let connection = std::net::TcpStream::connect(&node.address);
    child.kill().and_then(|()| child.wait()).unwrap();
    assert_eq!(message[..length.unwrap()].trim_ascii(), b"READY=1");
    connection.unwrap();
}

#[test]
fn maintenance_is_shown_until_it_ends() {
    let cluster = TestCluster::configure().with_mounts(0).with_storage_nodes(3).start();
    for (duration, is_shown) in [("1h", true), ("0s", false)] {
        run_stripefold(&cluster, &["admin", "maintenance", "storage-1", "--duration", duration]);
        let status = run_stripefold(&cluster, &["status"]);
        assert_eq!(status.contains("\"storage-1\" is in maintenance"), is_shown, "{status}");
    }
}
