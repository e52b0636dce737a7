//! The command contract of `local`, `init` and `status`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{
    EXECUTABLE, TestCluster, create_directory, generate_bytes, list_leftovers, run_command,
    run_failing_command, wait_until,
};

/// Runs `local` commands with a relative state directory, and `local down` when it is dropped.
struct Script(TempDir);

impl Script {
    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.current_dir(self.0.path()).arg("local").args(arguments.split(' '));
        command.args(["--state-dir", "state dir"]);
        command
    }

    fn run(&self, arguments: &str) -> String {
        run_command(&mut self.create_command(arguments))
    }

    fn assert_fails(&self, arguments: &str, expected_message: &str) {
        let output = run_failing_command(&mut self.create_command(arguments));
        assert!(output.contains(expected_message), "{output}");
    }

    fn get_status(&self) -> Value {
        serde_json::from_str(&self.run("status --json")).unwrap()
    }

    fn get_process(&self, name: &str) -> Value {
        let status = self.get_status();
        let mut processes = status["processes"].as_array().unwrap().iter();
        processes.find(|process| process["name"] == name).unwrap().clone()
    }

    fn send_signal(&self, name: &str, signal: Signal) {
        let pid = self.get_process(name)["pid"].as_i64().unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    }
}

impl Drop for Script {
    fn drop(&mut self) {
        drop(self.create_command("down").output());
    }
}

#[test]
fn local_commands_follow_the_contract() {
    let script = Script(create_directory());
    let state = script.0.path().canonicalize().unwrap().join("state dir");
    script.run("up --storage-nodes 6 --set segment_size=4MiB --set NODE_OUT_TIMEOUT=1h");
    assert_eq!(script.get_status()["health"], "ok");
    assert_eq!(script.get_status()["processes"].as_array().unwrap().len(), 11);
    let process = script.get_process("storage-0");
    assert_eq!(process["role"], "storage");
    assert_eq!(process["data_dir"], state.join("storage-0").to_str().unwrap());

    // `cp` keeps descriptors of these mounts out of the test process.
    let (source, contents) = (script.0.path().join("file"), generate_bytes(1, 1 << 20));
    fs::write(&source, &contents).unwrap();
    run_command(Command::new("cp").arg(&source).arg(state.join("mnt0")));
    let compare_file =
        || run_command(Command::new("cmp").arg(&source).arg(state.join("mnt1/file")));
    wait_until("the parity is counted", || {
        script.get_status()["stored_bytes"].as_u64() >= Some(3 << 19)
    });

    script.assert_fails("start storage-0", "already running");
    script.assert_fails("start storage-6", "no process is named");
    script.assert_fails("up --set lease_term=1s", "local down");
    script.send_signal("storage-0", Signal::KILL);
    assert_eq!(script.get_process("storage-0")["pid"], Value::Null);
    assert_eq!(script.get_status()["health"], "degraded");
    script.run("start storage-0");
    script.send_signal("mount-1", Signal::KILL);
    script.run("start mount-1");
    compare_file();
    wait_until("the cluster is healthy", || script.get_status()["health"] == "ok");

    script.send_signal("mount-0", Signal::KILL);
    script.send_signal("mount-1", Signal::STOP);
    script.send_signal("storage-1", Signal::STOP);
    script.run("down");
    assert_eq!(list_leftovers(&state), [""; 0]);
    assert_eq!(script.get_status()["health"], "unavailable");

    // A pid file that names another process, as after pid reuse.
    let pid_file = state.join("pids/storage-2.pid");
    let mut bystander = Command::new("sleep").arg("300").spawn().unwrap();
    let identity = fs::read_to_string(&pid_file).unwrap();
    fs::write(&pid_file, format!("{}\n{}", bystander.id(), identity.split_once('\n').unwrap().1))
        .unwrap();
    script.run("down");
    script.run("up");
    let bystander_status = bystander.try_wait().unwrap();
    bystander.kill().and_then(|()| bystander.wait()).unwrap();
    assert_eq!(bystander_status, None);
    compare_file();
}

#[test]
fn invalid_local_arguments_start_nothing() {
    let script = Script(create_directory());
    script.assert_fails("status", "holds no cluster");
    script.assert_fails("up --set node_timeout=2s", "unknown setting `node_timeout`");
    script.assert_fails("up --set lease_term=soon", "setting lease_term is \"soon\"");
    script.assert_fails("up --set shard_count=1", "setting shard_count is 1");
    script.assert_fails("up --storage-nodes 2", "--storage-nodes");
    assert_eq!(list_leftovers(script.0.path()), [""; 0]);
}

#[test]
fn failed_start_reports_the_log_and_stops_the_other_processes() {
    let script = Script(create_directory());
    let mut command = script.create_command("up");
    let output = run_failing_command(command.env("STRIPEFOLD_THREADS", "many"));
    assert!(output.contains("exited") && output.contains("invalid value 'many'"), "{output}");
    assert_eq!(list_leftovers(script.0.path()), [""; 0]);
}

#[test]
fn init_protects_its_keys_and_never_overwrites_them() {
    let directory = create_directory();
    let mut command = Command::new(EXECUTABLE);
    command
        .args(["init", "--metadata", "127.0.0.1:1,127.0.0.1:2", "--config-dir"])
        .arg(directory.path());
    run_command(&mut command);
    let authority = fs::read(directory.path().join("ca.pem")).unwrap();
    for name in ["ca.pem", "node.pem", "client.pem", "admin.pem"] {
        assert_eq!(directory.path().join(name).metadata().unwrap().permissions().mode() & 0o077, 0);
    }
    assert!(run_failing_command(&mut command).contains("already exists"));
    assert_eq!(fs::read(directory.path().join("ca.pem")).unwrap(), authority);
}

#[test]
fn every_role_serves_metrics_and_logs_invalid_input() {
    let cluster = TestCluster::configure().with_mounts(1).start();
    fs::write(cluster.get_mountpoint(0).join("file"), b"text").unwrap();
    assert!(
        cluster.read_metric("mount-0", "stripefold_rpc_client_requests_total{method=\"Mutate\"}")
            >= 1.0
    );
    for node in cluster.get_status().nodes {
        assert!(
            cluster.read_metric(&node.name, "stripefold_rpc_server_duration_seconds_count") >= 1.0
        );
        let mut stream = std::net::TcpStream::connect(&node.address).unwrap();
        std::io::Write::write_all(&mut stream, b"this is not a TLS record").unwrap();
        wait_until("the reason is logged", || {
            cluster.read_log(&node.name).contains("corrupt message")
        });
    }
    wait_until("the cluster is healthy", || {
        run_command(&mut cluster.create_command(&["status"])).starts_with("health:   ok")
    });
}
