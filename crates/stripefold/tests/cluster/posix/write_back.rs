//! Changes that have returned, and that a paused mount has not saved.

use std::fs::{self, Permissions};
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Stdio;

use super::support::*;
use crate::harness::{TestCluster, create_directory, run_command, run_failing_command, wait_until};

const METADATA_NODES: [&str; 3] = ["metadata-0", "metadata-1", "metadata-2"];

/// Waits for the pause, because the threads of a process keep running for a moment after its SIGSTOP.
pub fn stop_process(cluster: &TestCluster, name: &str) {
    cluster.pause_process(name);
    let path = format!("/proc/{}/task", cluster.get_process(name).pid.unwrap());
    let is_running = |thread: fs::DirEntry| {
        let status = fs::read_to_string(thread.path().join("status")).unwrap_or_default();
        status.contains("State:\tR")
    };
    wait_until("no thread runs", || !fs::read_dir(&path).unwrap().flatten().any(is_running));
}

fn run_stripefold(cluster: &TestCluster, arguments: &[&str]) -> String {
    run_command(&mut cluster.create_command(arguments))
}

/// Leaves the first mount paused, without a session, and with an unsent `chmod` of `secret` and unlink
/// of `stale`. Returns their directory on both mounts.
fn pause_with_unsent_changes(cluster: &TestCluster, name: &str) -> [PathBuf; 2] {
    pause_with_unsent_symlinks(cluster, name, 0)
}

/// Like [`pause_with_unsent_changes`], and also creates `symlink_count` symlinks.
fn pause_with_unsent_symlinks(
    cluster: &TestCluster,
    name: &str,
    symlink_count: usize,
) -> [PathBuf; 2] {
    let [a, b] = cluster.get_mounts().map(|mount| mount.join(name));
    fs::create_dir(&a).unwrap();
    run_stripefold(cluster, &["tree", "own", a.to_str().unwrap()]);
    for name in ["first", "stale", "secret"] {
        save_file(a.join(name), name).unwrap();
    }
    // This path needs no lease of the parent.
    let directory = fs::File::open(&a).unwrap();
    let leased = PathBuf::from(format!("/proc/self/fd/{}", directory.as_raw_fd()));
    let symlinks = Vec::from_iter((0..symlink_count).map(|index| leased.join(index.to_string())));
    let count_logged = || cluster.read_metric("mount-0", "stripefold_client_logged_changes");
    wait_until("mount-0 has the write lease", || {
        let count = count_logged();
        assert!(!symlinks.iter().any(|path| path.exists()));
        for name in ["first", "stale", "secret"] {
            fs::set_permissions(leased.join(name), Permissions::from_mode(0o644)).unwrap();
        }
        directory.metadata().unwrap();
        count_logged() == count + 3.0
    });
    // A late reply to those changes would let the mount send all of the following ones.
    directory.sync_all().unwrap();
    METADATA_NODES.iter().for_each(|name| stop_process(cluster, name));
    // The later changes wait for the reply to this one.
    let count_batches = || cluster.read_metric("mount-0", "stripefold_client_log_batches");
    let batch_count = count_batches();
    fs::remove_file(leased.join("first")).unwrap();
    wait_until("mount-0 sends the first removal", || count_batches() > batch_count);
    fs::set_permissions(leased.join("secret"), Permissions::from_mode(0o600)).unwrap();
    fs::remove_file(leased.join("stale")).unwrap();
    symlinks.iter().for_each(|path| std::os::unix::fs::symlink("secret", path).unwrap());
    stop_process(cluster, "mount-0");
    METADATA_NODES.iter().for_each(|name| cluster.resume_process(name));
    let blockers = run_stripefold(cluster, &["admin", "list-blockers", name]);
    assert!(blockers.contains("ago) owns the tree"), "{blockers}");
    // It waits for the end of the session.
    run_stripefold(cluster, &["admin", "fsck"]);
    assert!(b.join("stale").exists());
    [a, b]
}

#[test]
fn paused_mount_replays_its_changes_or_is_fenced_until_a_restart_needs_linux_6_9() {
    let cluster = &TestCluster::configure().with_setting("session_timeout=10s").start();
    let [a, b] = pause_with_unsent_changes(cluster, "replayed");
    run_stripefold(cluster, &["snapshot", "create", b.to_str().unwrap(), "backup"]);
    cluster.resume_process("mount-0");
    run_script(&a, "set -e; echo -n . >> secret; cat * > ../temporary; mv ../temporary ../result");
    assert_eq!(fs::read_to_string(b.with_file_name("result")).unwrap(), "secret.");
    assert_eq!(b.join("secret").metadata().unwrap().permissions().mode() & 0o777, 0o600);

    let [a, b] = pause_with_unsent_changes(cluster, "conflicting");
    save_file(b.join("stale"), "new").unwrap();
    cluster.resume_process("mount-0");
    for _ in 0..3 {
        assert_errno(save_file(a.with_file_name("done"), ""), libc::EIO);
        assert_errno(fs::read(a.join("stale")), libc::EIO);
    }
    assert!(!b.with_file_name("done").exists());
    let is_reported = || run_stripefold(cluster, &["status"]).contains("is fenced");
    wait_until("status and the metric show the fence", || {
        is_reported() && cluster.read_metric("mount-0", "stripefold_client_fenced") == 1.0
    });
    run_stripefold(
        cluster,
        &["restart-mount", "--end-fence", a.parent().unwrap().to_str().unwrap()],
    );
    assert_eq!(fs::read_to_string(a.join("stale")).unwrap(), "new");
    save_file(a.with_file_name("done"), "").unwrap();
    wait_until("status shows no fence", || !is_reported());
}

#[test]
fn former_owner_replays_more_entries_than_a_split_needs() {
    let cluster = TestCluster::configure().with_setting("session_timeout=10s");
    let cluster = &cluster.with_setting("directory_split_entries=16").start();
    let [a, b] = pause_with_unsent_symlinks(cluster, "job", 24);
    assert!(!b.join("0").exists());
    cluster.resume_process("mount-0");
    run_stripefold(cluster, &["tree", "release", a.to_str().unwrap()]);
    assert_eq!(list_names(&b).len(), 1 + 24);
}

/// Restarts a fenced mount while a script waits after the command `prefix`. Returns the restart's error.
fn restart_under_script(cluster: &TestCluster, prefix: &str, options: &[&str]) -> String {
    let mountpoint = cluster.get_mountpoint(0);
    // The script sends no request while it waits. The unlink below stands for its last command.
    let script =
        format!("root=$PWD; {prefix}; echo; read || true; cp $root/job/stale $root/result");
    let mut job = build_shell_command(&mountpoint, &script);
    let mut job = job.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    job.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let [_, b] = pause_with_unsent_changes(cluster, "job");
    fs::set_permissions(b.join("stale"), Permissions::from_mode(0o400)).unwrap();
    cluster.resume_process("mount-0");
    assert_errno(save_file(mountpoint.join("done"), ""), libc::EIO);
    let restart_mount = || {
        run_failing_command(
            cluster.create_command(&["restart-mount"]).args(options).arg(&mountpoint),
        )
    };
    // The second restart starts from the state that the first has restored.
    restart_mount();
    let message = restart_mount();
    assert!(message.contains("stays fenced") && message.contains("--end-fence"), "{message}");
    job.wait().unwrap();
    assert!(!b.with_file_name("result").exists(), "the job has published without its unlink");
    message
}

#[test]
fn restart_ends_no_fence_under_a_plain_script_needs_linux_6_9() {
    let cluster = &TestCluster::configure().with_setting("session_timeout=10s").start();
    let message = restart_under_script(cluster, "true", &["--end-fence"]);
    assert!(message.contains("have their working directory on the mount"), "{message}");
    let mountpoint = cluster.get_mountpoint(0);
    run_stripefold(cluster, &["restart-mount", "--end-fence", mountpoint.to_str().unwrap()]);
    save_file(mountpoint.join("done"), "").unwrap();
}

#[test]
fn restart_ends_no_fence_under_a_script_outside_the_mount_needs_linux_6_9() {
    let cluster = &TestCluster::configure().with_setting("session_timeout=10s").start();
    restart_under_script(cluster, "cd /", &[]);
}

#[test]
fn restart_ends_no_fence_under_a_process_whose_main_thread_has_exited_needs_linux_6_9() {
    let cluster = &TestCluster::configure().with_setting("session_timeout=10s").start();
    let prefix = r#"exec python3 -c '
import ctypes, os, threading, time
def run_job():
    while os.path.exists("/proc/self/cwd"): time.sleep(0.01)
    print(flush=True)
    os.read(0, 1)
    os.system("cp job/stale result")
    os._exit(0)
threading.Thread(target=run_job).start()
ctypes.CDLL(None).pthread_exit(0)'"#;
    let message = restart_under_script(cluster, prefix, &["--end-fence"]);
    assert!(message.contains("have their working directory on the mount"), "{message}");
}

#[test]
fn restart_ends_no_fence_under_a_script_in_an_overlay_needs_root_needs_linux_6_9() {
    require_root();
    let cluster = &TestCluster::configure().with_setting("session_timeout=10s").start();
    let layers = create_directory();
    // The private namespace ends the overlay with the script.
    let prefix = format!(
        r#"mkdir lower; cd {:?}; mkdir upper work merged; export root; exec unshare --mount sh -ec '
        mount -t overlay overlay -o lowerdir=$root/lower,upperdir=upper,workdir=work merged
        cd merged; echo; read line || true; cp $root/job/stale $root/result'"#,
        layers.path()
    );
    restart_under_script(cluster, &prefix, &[]);
}
