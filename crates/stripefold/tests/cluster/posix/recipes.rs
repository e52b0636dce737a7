//! The recipes of docs/build-farm.md for recordings, pods and migrations.

use std::path::{Path, PathBuf};
use std::process::Command;

use super::support::*;
use super::tree_import::CREATE_SOURCE;
use crate::harness::{TestCluster, create_directory, run_command};

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/posix/fixtures/recipes").join(name)
}

/// `scripts/test` installs the Python packages.
fn check_recordings(format: &str) {
    let cluster = TestCluster::start();
    let mut command = Command::new("python3");
    command.arg(get_fixture_path("recordings.py")).arg(format).args(cluster.get_mounts());
    run_command(&mut command);
}

#[test]
fn mcap_recording_is_readable_elsewhere_before_and_after_its_writer_ends() {
    check_recordings("mcap");
}

#[test]
fn sqlite_recording_is_readable_elsewhere_before_and_after_its_writer_ends() {
    check_recordings("sqlite");
}

#[test]
fn hdf5_recording_is_readable_elsewhere_before_and_after_its_writer_ends() {
    check_recordings("hdf5");
}

#[test]
fn pod_keeps_its_user_and_follows_a_new_mount_of_its_node_needs_root() {
    require_root();
    let (cluster, local) = (TestCluster::configure().with_mounts(1).start(), create_directory());
    let (path, configuration) =
        (get_fixture_path("pod.sh"), cluster.get_state_directory().join("config"));
    run_cli_script(local.path(), &format!("unshare --mount bash {path:?} {configuration:?}"));
    let script = "stat -c %u:%g job/result; cat job/result";
    assert_eq!(run_script(&cluster.get_mountpoint(0), script), "1000:2000\nfirst\nsecond");
}

#[test]
fn migration_catches_up_with_its_source_needs_root() {
    require_root();
    let (cluster, local) = (TestCluster::start(), create_directory());
    let [a, b] = cluster.get_mounts();
    let script = format!(
        r#"({CREATE_SOURCE}); chown 1000:2000 source/a/1
        stripefold tree import source {a:?}/project
        rm source/a/7; mv source/a source/b; echo more >> source/b/1
        stripefold tree import source {a:?}/project --update --delete
        touch -r source/b/9 time; printf changed | dd of=source/b/9 conv=notrunc status=none
        touch -r time source/b/9
        stripefold tree import source {a:?}/project --update --delete --checksum
        rsync -niacHAX --delete source/ {b:?}/project/"#
    );
    assert_eq!(run_cli_script(local.path(), &script), "");
}
