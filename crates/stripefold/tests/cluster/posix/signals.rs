//! Signals that arrive during a call.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use super::support::*;
use crate::harness::*;

const METADATA_NODES: [&str; 3] = ["metadata-0", "metadata-1", "metadata-2"];

#[test]
fn handled_signals_do_not_fail_calls() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    save_file(a.join("signals.c"), include_str!("fixtures/signals.c")).unwrap();
    run_script(&a, "cc -o signals signals.c && mkdir output && cd output && ../signals");
    assert_eq!(list_names(b.join("output")).len(), 100);
}

#[test]
fn fatal_signal_ends_a_call_that_the_cluster_does_not_answer() {
    let cluster = TestCluster::configure().with_setting("request_timeout=10min").start();
    let [a, _] = cluster.get_mounts();
    run_script(&a, "mkdir directory");
    warm_caches(|| assert!(!a.join("directory/new").exists()));
    let file = fs::File::create(a.join("file")).unwrap();
    let mut writer = Command::new("cat").stdin(Stdio::piped()).stdout(file).spawn().unwrap();
    METADATA_NODES.iter().for_each(|name| cluster.pause_process(name));
    // The kernel reports no signal for the `close` of a process that is already dying.
    writer.stdin.as_ref().unwrap().write_all(b"uncommitted").unwrap();
    for signal in [libc::SIGTERM, libc::SIGKILL] {
        // The handled signal comes first, and the kernel reports only that one to the mount.
        let script = r#"trap : USR1; : > "$A/directory/new""#;
        let mut child = build_shell_command("/".as_ref(), script).env("A", &a).spawn().unwrap();
        for signal in [libc::SIGUSR1, signal] {
            thread::sleep(Duration::from_millis(700));
            assert!(child.try_wait().unwrap().is_none());
            // SAFETY: kill has no memory effects, and the child has not been reaped.
            assert_eq!(unsafe { libc::kill(child.id() as i32, signal) }, 0);
        }
        wait_until("the process exits", || child.try_wait().unwrap().is_some());
        assert_eq!(child.wait().unwrap().signal(), Some(signal));
    }
    writer.kill().unwrap();
    wait_until("the writer exits", || writer.try_wait().unwrap().is_some());
    assert_eq!(writer.wait().unwrap().signal(), Some(libc::SIGKILL));
    METADATA_NODES.iter().for_each(|name| cluster.resume_process(name));
    save_file(a.join("directory/other"), "content").unwrap();
    // Whether or not the create took effect, the kernel's cache agrees with the directory.
    wait_until("lookup and listing agree", || {
        fs::exists(a.join("directory/new")).unwrap() == (list_names(a.join("directory")).len() == 2)
    });
}

/// `child` must be making a call that the cluster does not answer.
pub fn kill_blocked_process(child: &mut Child) {
    thread::sleep(Duration::from_secs(1));
    assert!(child.try_wait().unwrap().is_none(), "the call has not blocked");
    child.kill().unwrap();
    wait_until("the killed process exits", || child.try_wait().unwrap().is_some());
}

#[test]
fn fatal_signal_ends_a_create_behind_another_create_in_an_outage() {
    let cluster = TestCluster::configure()
        .with_setting("request_timeout=10min")
        .with_setting("lease_term=60s")
        .start();
    let directory = cluster.get_mountpoint(0).join("directory");
    fs::create_dir(&directory).unwrap();
    warm_caches(|| assert!(list_names(&directory).is_empty()));
    let start_create = |name| {
        let script = format!("set -o noclobber; : > {:?}", directory.join(name));
        build_shell_command("/".as_ref(), &script).spawn().unwrap()
    };
    METADATA_NODES.iter().for_each(|name| cluster.pause_process(name));
    let mut lock_holder = start_create("first");
    thread::sleep(Duration::from_secs(3));
    kill_blocked_process(&mut start_create("second"));
    METADATA_NODES.iter().for_each(|name| cluster.resume_process(name));
    assert!(lock_holder.wait().unwrap().success());
}

/// Kills `child` in an outage of the metadata nodes, and ends the outage.
fn exits_during_outage(cluster: &TestCluster, child: &mut Child) -> bool {
    thread::sleep(Duration::from_secs(1));
    assert!(child.try_wait().unwrap().is_none(), "the call has not blocked");
    child.kill().unwrap();
    thread::sleep(Duration::from_secs(5));
    let has_exited = child.try_wait().unwrap().is_some();
    METADATA_NODES.iter().for_each(|name| cluster.resume_process(name));
    child.wait().unwrap();
    has_exited
}

#[test]
#[should_panic(expected = "the killed process waits for the directory lock")]
fn known_issue_fatal_signal_ends_a_create_that_starts_together_with_another() {
    repeat_until_panic(kill_one_of_two_simultaneous_creates);
}

fn kill_one_of_two_simultaneous_creates() {
    let cluster = TestCluster::configure()
        .with_setting("request_timeout=10min")
        .with_setting("lease_term=60s")
        .start();
    let directory = cluster.get_mountpoint(0).join("directory");
    fs::create_dir(&directory).unwrap();
    let [mut lock_holder, mut queued] = ["first", "second"].map(|name| {
        let script = format!("set -o noclobber; read || true; : > {:?}", directory.join(name));
        build_shell_command("/".as_ref(), &script).stdin(Stdio::piped()).spawn().unwrap()
    });
    for _ in 0..10 {
        warm_caches(|| assert!(!directory.join("absent").exists()));
    }
    METADATA_NODES.iter().for_each(|name| cluster.pause_process(name));
    for child in [&mut lock_holder, &mut queued] {
        child.stdin = None;
        thread::sleep(Duration::from_millis(50));
    }
    let has_exited = exits_during_outage(&cluster, &mut queued);
    assert!(lock_holder.wait().unwrap().success());
    assert!(has_exited, "the killed process waits for the directory lock");
}

#[test]
#[should_panic(expected = "the killed process waits for the cluster")]
fn known_issue_fatal_signal_ends_a_call_from_another_pid_namespace_needs_root() {
    require_root();
    let directory = create_directory();
    let executable = directory.path().join("isolate-mount");
    let script = format!(
        "#!/bin/sh\nexport STRIPEFOLD_TEST_ISOLATION=pid-namespace STRIPEFOLD_TEST_EXECUTABLE={EXECUTABLE:?}
        exec {ISOLATION_SCRIPT:?} \"$@\""
    );
    fs::write(&executable, script).unwrap();
    fs::set_permissions(&executable, fs::Permissions::from_mode(0o755)).unwrap();
    let builder = TestCluster::configure().with_executable(&executable);
    let cluster = builder.with_setting("request_timeout=10min").start();
    METADATA_NODES.iter().for_each(|name| cluster.pause_process(name));
    let mut child =
        Command::new("mkdir").arg(cluster.get_mountpoint(0).join("new")).spawn().unwrap();
    assert!(exits_during_outage(&cluster, &mut child), "the killed process waits for the cluster");
}

#[test]
#[should_panic(expected = "the lazy unmount waits for the paused mount")]
fn known_issue_lazy_unmount_of_a_paused_mount_returns_needs_root_needs_host_needs_linux_6_18() {
    repeat_until_panic(unmount_paused_mount_lazily);
}

fn unmount_paused_mount_lazily() {
    require_root();
    let cluster = TestCluster::start();
    let mountpoint = cluster.get_mountpoint(0);
    cluster.pause_process("mount-0");
    let mut unmount =
        Command::new("umount").args(["-l", "-c", "-i"]).arg(mountpoint).spawn().unwrap();
    let has_returned = (0..100).any(|_| {
        thread::sleep(Duration::from_millis(100));
        unmount.try_wait().unwrap().is_some()
    });
    cluster.resume_process("mount-0");
    assert!(unmount.wait().unwrap().success());
    // It does not wait if another mount namespace has a copy of the mount.
    assert!(has_returned, "the lazy unmount waits for the paused mount");
}
