//! A mount that cannot run a helper thread waits or fails, and never gives an outdated size.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::Command;

use super::support::*;
use crate::harness::*;

/// Runs `script` with the command line of a new mount as its arguments.
pub fn build_mount_script(cluster: &TestCluster, directory: &Path, script: &str) -> Command {
    let (mount, mut command) =
        (cluster.create_command(&["mount"]), build_shell_command(directory, script));
    command.arg("bash").arg(mount.get_program()).args(mount.get_args());
    command.envs(mount.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command
}

#[test]
fn mount_without_close_range_refuses_to_start() {
    let (cluster, directory) =
        (TestCluster::configure().with_mounts(0).start(), create_directory());
    let script = r#"timeout 100 strace -fo /dev/null -e trace=close_range -e inject=close_range:error=ENOSYS "$@" "$PWD""#;
    let output = run_failing_command(&mut build_mount_script(&cluster, directory.path(), script));
    assert!(output.contains("close_range") && output.contains("Linux 5.9"), "{output}");
}

#[test]
fn mount_at_the_limit_of_processes_waits_for_a_thread_needs_root_needs_host() {
    require_root();
    let cluster = TestCluster::configure().with_setting("request_timeout=120s").start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(&b, [1; 10_000]).unwrap();
    let mut file = File::open(a).unwrap();
    let hierarchy = ["/sys/fs/cgroup/pids", "/sys/fs/cgroup"]
        .map(PathBuf::from)
        .into_iter()
        .find(|path| path.exists())
        .unwrap();
    let cgroup = tempfile::tempdir_in(&hierarchy).unwrap().keep();
    let pid = cluster.get_process("mount-0").pid.unwrap().to_string();
    let move_mount = |cgroup: &Path| fs::write(cgroup.join("cgroup.procs"), &pid);
    move_mount(&cgroup).unwrap();
    scopeguard::defer!({
        drop(move_mount(&hierarchy));
        drop(fs::remove_dir(&cgroup));
    });
    fs::write(cgroup.join("pids.max"), "0").unwrap();
    save_file(&b, [2; 100]).unwrap();
    std::thread::scope(|scope| {
        let seek = scope.spawn(|| file.seek(SeekFrom::End(0)).unwrap());
        let is_waiting = || cluster.read_log("mount-0").contains("limit of processes");
        wait_until("the mount needs a thread", || seek.is_finished() || is_waiting());
        fs::write(cgroup.join("pids.max"), "max").unwrap();
        assert_eq!(seek.join().unwrap(), 100);
    });
}

#[test]
fn moved_mount_gives_no_old_size_and_no_lock_after_a_remote_truncation_needs_root() {
    require_root();
    let (cluster, directory) = (TestCluster::start(), create_directory());
    let script = r#"
        mkdir original moved
        "$@" "$PWD/original" >&2 &
        trap 'umount -l original moved || true; wait' EXIT
        until mountpoint -q original; do kill -0 $!; sleep 0.05; done
        mount --bind original moved; umount -l original
        timeout 100 python3 -c 'import errno, fcntl, os, sys, time
def save_file(size):
    with open(sys.argv[1] + "/file", "wb") as file: file.write(bytes(size))
def read_size(file):
    try: return os.lseek(file.fileno(), 0, os.SEEK_END)
    except OSError as error: assert error.errno == errno.EIO
save_file(10000)
with open("moved/file", "rb") as file:
    save_file(100)
    assert (size := read_size(file)) in (100, None), f"outdated size {size}"
    locks = [open(root + "/lock", "w") for root in ("moved", sys.argv[1])]
    try: sys.exit(fcntl.flock(locks[0], fcntl.LOCK_EX) or "the lock has refreshed no size")
    except OSError: fcntl.flock(locks[1], fcntl.LOCK_EX | fcntl.LOCK_NB)
# The kernel sends RELEASE in the background.
while True:
    try: sys.exit(print(len(open("moved/file", "rb").read())))
    except OSError: time.sleep(0.05)' "$REMOTE""#;
    let mut command = build_mount_script(&cluster, directory.path(), script);
    assert_eq!(capture_output(command.env("REMOTE", cluster.get_mountpoint(0))), "100");
}
