//! Listing and evicting clients, and the slow-operation log, as the manual describes them.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::thread;

use serde_json::Value;

use crate::harness::*;
use crate::posix::support::*;

fn run_admin(cluster: &TestCluster, arguments: &[&str]) -> String {
    run_command(cluster.create_command(&["admin"]).args(arguments))
}

fn find_client(cluster: &TestCluster, mount_index: usize) -> Value {
    let rows: Vec<Value> =
        serde_json::from_str(&run_admin(cluster, &["list-clients", "--json"])).unwrap();
    let mountpoint = cluster.get_mountpoint(mount_index);
    rows.into_iter().find(|row| row["mountpoint"] == mountpoint.to_str().unwrap()).unwrap()
}

fn wait_for_log_line(cluster: &TestCluster, process: &str, parts: &[&str]) {
    wait_until(&format!("{process} logs {parts:?}"), || {
        cluster.read_log(process).lines().any(|line| parts.iter().all(|part| line.contains(part)))
    });
}

#[test]
fn lock_holder_is_listed_logged_and_evicted() {
    let cluster = TestCluster::configure().with_storage_nodes(6).start();
    let [a, b] = cluster.get_mounts();
    fs::create_dir(a.join("cache")).unwrap();
    save_file(a.join("cache/lock"), "saved").unwrap();
    let mut file = open_read_write(a.join("cache/lock"));
    assert!(run_admin(&cluster, &["list-blockers", "/"]).contains("\"/\""));
    file.lock().unwrap();
    let client = find_client(&cluster, 0);
    assert_eq!(client["locked_file_count"], 1);
    assert_eq!(client["host"], rustix::system::uname().nodename().to_str().unwrap());
    assert!(client["certificate_name"].is_string(), "{client}");
    let id = client["id"].as_str().unwrap();

    let waiting_file = open_read_write(b.join("cache/lock"));
    let waiter = thread::spawn(move || waiting_file.lock().unwrap());
    let parts =
        ["slow operation on \"/cache/lock\"", "is_finished=false", id, "holds an exclusive flock"];
    wait_for_log_line(&cluster, "mount-1", &parts);
    let blockers = run_admin(&cluster, &["list-blockers", "/cache/lock"]);
    let is_holder = |line: &str| line.contains(id) && line.ends_with("holds an exclusive flock");
    assert!(blockers.lines().any(is_holder), "{blockers}");

    assert_eq!(run_admin(&cluster, &["evict-client", id]).trim(), format!("Evicted client {id}"));
    waiter.join().unwrap();
    assert_errno(file.write_all(b"fenced").and_then(|()| file.sync_all()), libc::EIO);
    assert_errno(save_file(a.join("later"), "fenced"), libc::EIO);
    assert_eq!(fs::read(b.join("cache/lock")).unwrap(), b"saved");
    wait_for_log_line(&cluster, "mount-0", &["an operator has evicted this client"]);

    drop(file);
    cluster.kill_process("mount-0");
    cluster.start_process("mount-0");
    save_file(a.join("later"), "remounted").unwrap();
    assert_eq!(fs::read(b.join("later")).unwrap(), b"remounted");
}

#[test]
fn slow_operation_names_a_silent_lease_holder_and_escapes_the_path() {
    // The rest of the term has to outlast the threshold of the log and its search for a blocker.
    let cluster =
        TestCluster::configure().with_storage_nodes(6).with_setting("lease_term=12s").start();
    let name = OsStr::from_bytes(b"a\n\x1b[2J\"\xff\xc3\xa9");
    let [a, b] = cluster.get_mounts().map(|mountpoint| mountpoint.join(name));
    fs::create_dir(&b).unwrap();
    fs::metadata(&a).unwrap();
    let client = find_client(&cluster, 0);
    let lookups = r#"stripefold_rpc_client_requests_total{method="Lookup"#;
    wait_until("mount-0 has the lease", || {
        let count = cluster.read_metric("mount-0", lookups);
        assert!(!a.join("new").exists());
        cluster.read_metric("mount-0", lookups) == count
    });
    cluster.pause_process("mount-0");
    fs::create_dir(b.join("new")).unwrap();
    cluster.resume_process("mount-0");
    let parts = [
        r#"slow operation on "/a\n\u{1b}[2J\"\xffé/new""#,
        "operation=mkdir",
        client["id"].as_str().unwrap(),
        "has not acknowledged a lease revocation",
    ];
    wait_for_log_line(&cluster, "mount-1", &parts);
    let series = "stripefold_fuse_request_seconds_count{operation=\"mkdir\"}";
    assert!(cluster.read_metric("mount-1", series) >= 2.0);
}

#[test]
fn top_ranks_the_busy_client_and_its_directory_first() {
    let cluster = TestCluster::configure().with_storage_nodes(6).start();
    let [a, b] = cluster.get_mounts();
    fs::create_dir_all(a.join("jobs/busy")).unwrap();
    thread::scope(|scope| {
        let top = scope.spawn(|| {
            wait_until("top shows the load", || {
                let text = run_admin(&cluster, &["top", "--count=1", "--rows=1"]);
                text.contains(b.to_str().unwrap()) && text.trim_end().ends_with(" /jobs/busy")
            });
        });
        for index in (0_u64..).take_while(|_| !top.is_finished()) {
            File::create_new(b.join(format!("jobs/busy/{index}"))).unwrap();
        }
    });
    let client = find_client(&cluster, 1);
    for (arguments, expected_message) in [
        (["top", "--interval=0s"], "must be from 100ms"),
        (["evict-client", "0123456789abcdef"], "has no session"),
        (["evict-client", "absent"], "no client has the id or host"),
        (["evict-client", client["host"].as_str().unwrap()], "has several clients"),
        (["list-blockers", "/jobs/absent"], "has no committed entry"),
    ] {
        let message = run_failing_command(cluster.create_command(&["admin"]).args(arguments));
        assert!(message.contains(expected_message), "{message}");
    }
}
