//! Descriptors for which the kernel sends no OPEN, after the removal of their inode.

use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use stripefold_protocol::InodeId;

use super::support::*;
use crate::harness::{EXECUTABLE, TestCluster, create_directory, run_command, wait_until};

fn start_cluster() -> TestCluster {
    TestCluster::configure().with_setting("garbage_retention=2s").start()
}

fn count_inodes(mount: &Path) -> u64 {
    let statistics = rustix::fs::statvfs(mount).unwrap();
    statistics.f_files - statistics.f_ffree
}

/// Returns once the root directory's shard has purged an inode that was removed after the call.
fn wait_for_purge(mount: &Path, other_mount: &Path) {
    save_file(mount.join("probe"), "").unwrap();
    let probe = open_with_flags(&mount.join("probe"), libc::O_PATH);
    assert_eq!(InodeId(probe.metadata().unwrap().ino()).get_shard(), InodeId::ROOT.get_shard());
    fs::remove_file(other_mount.join("probe")).unwrap();
    wait_until("the probe is purged", || probe.metadata().is_err());
}

#[test]
fn fifos_directories_and_path_descriptors_outlast_their_removal() {
    let cluster = start_cluster();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkfifo fifo remote_fifo; mkdir directory remote_directory; echo data > file");
    let files = [
        ("fifo", libc::O_NONBLOCK),
        ("remote_fifo", libc::O_NONBLOCK),
        ("directory", 0),
        ("remote_directory", 0),
        ("file", libc::O_PATH),
    ]
    .map(|(name, flags)| open_with_flags(&a.join(name), flags));
    run_script(&a, "rm -d fifo directory file");
    run_script(&b, "rm -d remote_fifo remote_directory");
    (0..2).for_each(|_| wait_for_purge(&a, &b));
    for file in &files {
        assert_eq!(file.metadata().unwrap().nlink(), 0, "{file:?}");
    }
    let path = format!("/proc/self/fd/{}", files[4].as_raw_fd());
    assert_eq!(fs::read_to_string(path).unwrap(), "data\n");
    drop(files);
    // The kernel keeps the FIFO that the other mount has removed until it looks its name up.
    wait_until("only the root is left", || {
        !a.join("remote_fifo").exists() && count_inodes(&b) == 1
    });
}

#[test]
fn path_descriptor_outlasts_a_removal_from_a_sticky_directory_needs_root() {
    require_root();
    let cluster = start_cluster();
    let [a, b] = cluster.get_mounts();
    let run_as_user = |command| {
        run_script(&a, &format!("setpriv --reuid 1234 --regid 1234 --clear-groups {command} file"))
    };
    run_as_user("touch");
    let file = open_with_flags(&a.join("file"), libc::O_PATH);
    run_as_user("rm");
    (0..2).for_each(|_| wait_for_purge(&a, &b));
    assert_eq!(file.metadata().unwrap().nlink(), 0);
}

#[test]
#[should_panic(expected = "the descriptor is stale")]
fn known_issue_path_descriptor_outlasts_a_removal_by_another_mount() {
    let cluster = start_cluster();
    let [a, b] = cluster.get_mounts();
    save_file(a.join("file"), "data").unwrap();
    let file = open_with_flags(&a.join("file"), libc::O_PATH);
    fs::remove_file(b.join("file")).unwrap();
    wait_for_purge(&a, &b);
    let result = file.metadata().map_err(|error| error.raw_os_error());
    assert!(!matches!(result, Err(Some(libc::ESTALE))), "the descriptor is stale");
    assert_eq!(result.unwrap().nlink(), 0);
}

#[test]
#[should_panic(expected = "the descriptor is stale")]
fn known_issue_path_descriptor_outlasts_its_replacement_by_rename() {
    let cluster = start_cluster();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "touch file new");
    let file = open_with_flags(&a.join("file"), libc::O_PATH);
    fs::rename(a.join("new"), a.join("file")).unwrap();
    (0..2).for_each(|_| wait_for_purge(&a, &b));
    let result = file.metadata().map_err(|error| error.raw_os_error());
    assert!(!matches!(result, Err(Some(libc::ESTALE))), "the descriptor is stale");
    assert_eq!(result.unwrap().nlink(), 0);
}

fn start_cluster_with_early_splits() -> TestCluster {
    let options = TestCluster::configure().with_setting("garbage_retention=2s");
    options.with_setting("directory_split_entries=4").start()
}

#[test]
fn path_descriptor_outlasts_its_removal_from_a_split_directory_or_a_clone() {
    let cluster = start_cluster_with_early_splits();
    let [a, b] = cluster.get_mounts();
    run_script(&b, "mkdir split; touch split/{file,{1..16}}");
    run_command(Command::new(EXECUTABLE).args(["tree", "clone", "split", "clone"]).current_dir(&b));
    let files =
        ["split/file", "clone/file"].map(|path| open_with_flags(&a.join(path), libc::O_PATH));
    run_script(&a, "rm split/file clone/file");
    (0..3).for_each(|_| wait_for_purge(&a, &b));
    for file in &files {
        assert_eq!(file.metadata().unwrap().nlink(), 0, "{file:?}");
    }
}

#[test]
#[should_panic(expected = "the removed files keep their space")]
fn known_issue_cached_former_name_keeps_no_space_of_a_removed_file() {
    let cluster = start_cluster_with_early_splits();
    let [a, b] = cluster.get_mounts();
    let get_stored_bytes = || cluster.get_status().stored_bytes;
    run_script(
        &a,
        "mkdir split; cd split; for i in {1..16}; do head -c 1M /dev/urandom > $i; done",
    );
    run_script(&b, "cd split; for i in {1..16}; do mv $i new-$i; done");
    // The status lags, so it would show free space before it has shown the files.
    wait_until("the status shows the files", || get_stored_bytes() >= 16 << 20);
    run_script(&a, "cd split; rm new-{1..16}");
    wait_for_freed_space(&cluster, 0);
}

#[test]
#[should_panic(expected = "the removed files keep their space")]
fn known_issue_cached_former_name_keeps_no_space_of_a_file_with_two_links() {
    let cluster = start_cluster_with_early_splits();
    let ([a, b], local) = (cluster.get_mounts(), create_directory());
    run_script(local.path(), "touch first; ln first second");
    run_command(
        Command::new(EXECUTABLE).args(["tree", "import"]).arg(local.path()).arg(a.join("tree")),
    );
    // The directory keeps the data of its image, so the file gets data of its own.
    run_script(&a, "head -c 4M /dev/urandom >> tree/first");
    wait_until("the status shows the file", || cluster.get_status().stored_bytes >= 4 << 20);
    fs::remove_file(b.join("tree/first")).unwrap();
    fs::remove_file(a.join("tree/second")).unwrap();
    wait_for_freed_space(&cluster, 1 << 20);
}

fn wait_for_freed_space(cluster: &TestCluster, max_stored_bytes: u64) {
    let is_freed = (0..30).any(|_| {
        std::thread::sleep(std::time::Duration::from_secs(1));
        cluster.get_status().stored_bytes <= max_stored_bytes
    });
    assert!(is_freed, "the removed files keep their space");
}

/// Opens a file in `source`, moves it to `target` and unlinks it. Returns true if 12 MiB then fit.
fn write_after_move_and_unlink(source: &str, target: &str) -> bool {
    let script = format!(
        "mkdir limited other; stripefold quota set limited --bytes 4MiB >&2
        exec 3> {source}/file; mv {source}/file {target}; sleep 4; rm {target}/file; sleep 4
        if head -c 12M /dev/zero >&3; then echo saved; fi"
    );
    let cluster = TestCluster::start();
    run_cli_script(&cluster.get_mountpoint(0), &script).contains("saved")
}

#[test]
fn moved_and_unlinked_file_has_the_quota_of_its_last_name() {
    assert!(!write_after_move_and_unlink("other", "limited"), "no quota applies");
    assert!(write_after_move_and_unlink("limited", "other"), "the former quota applies");
}

#[test]
fn file_that_another_mount_unlinks_does_not_get_the_quota_of_a_removed_link() {
    let cluster = TestCluster::start();
    let remote = cluster.get_mountpoint(1);
    let script = format!(
        "mkdir limited other; stripefold quota set limited --bytes 4MiB >&2
        exec 3> other/file; ln other/file limited; rm limited/file; sleep 4
        rm {remote:?}/other/file; sleep 4; head -c 12M /dev/zero >&3"
    );
    run_cli_script(&cluster.get_mountpoint(0), &script);
}

#[test]
fn file_whose_names_two_mounts_remove_has_the_quota_of_its_last_name() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    // The directories of the name that is removed first, and of the last name.
    let cases = ["limited-limited", "other-limited", "limited-other"].join(" ");
    let script = format!(
        r#"for case in {cases}; do (
            mkdir -p $case/limited $case/other; cd $case; first=${{case%-*}}/link last=${{case#*-}}/file
            stripefold quota set limited --bytes 4MiB >&2
            touch $last; ln $last $first; sleep 4; exec 3>> $last
            rm $first; sleep 4; rm {b:?}/$case/$last; sleep 4
            if head -c 12M /dev/zero >&3; then echo $case; fi
        ) & jobs+=($!); done
        for job in "${{jobs[@]}}"; do wait $job; done"#
    );
    assert_eq!(run_cli_script(&a, &script), "limited-other", "the cases in which 12 MiB fit");
}
