//! Jobs and snapshots of ordinary users, beside the files of root and of each other.

use std::path::{Path, PathBuf};

use super::support::*;
use crate::harness::{TestCluster, create_directory};

const OWNER: u32 = 1000;
const OTHER_USER: u32 = 1001;
/// A supplementary group of both users.
const SHARED_GROUP: u32 = 3000;

/// `script` must contain no single quote.
fn build_user_script(uid: u32, script: &str) -> String {
    format!("setpriv --reuid {uid} --regid {uid} --groups {SHARED_GROUP} bash -ec '{script}'")
}

#[track_caller]
fn run_user_script(directory: &Path, uid: u32, script: &str) -> String {
    run_cli_script(directory, &build_user_script(uid, &format!("umask 002; {script}")))
}

/// `script` must succeed. Only an output with `error` panics with `symptom`.
#[track_caller]
fn assert_script_succeeds(directory: &Path, script: &str, error: &str, symptom: &str) {
    let output = run_cli_script(directory, &format!("set +e; ({script}) 2>&1; echo status $?"));
    assert!(!output.contains(error), "{symptom}: {output}");
    assert!(output.ends_with("status 0"), "{output}");
}

#[track_caller]
fn assert_owner_succeeds(directory: &Path, script: &str, error: &str, symptom: &str) {
    assert_script_succeeds(directory, &build_user_script(OWNER, script), error, symptom);
}

/// Returns a directory with `base`, its snapshot `main-1`, `jobs` and `results`, all of [`OWNER`].
/// `setup` runs in `base` before the snapshot.
fn create_farm(cluster: &TestCluster, group: u32, setup: &str) -> PathBuf {
    require_root();
    let mount = cluster.get_mountpoint(0);
    run_script(&mount, &format!("install -d -m 2775 -o {OWNER} -g {group} farm"));
    let script = format!(
        "mkdir base jobs results; (cd base; {setup}); stripefold snapshot create base main-1"
    );
    run_user_script(&mount.join("farm"), OWNER, &script);
    mount.join("farm")
}

#[test]
#[should_panic(expected = "the job lacks a supplementary group")]
fn known_issue_job_patches_a_file_of_a_supplementary_group_needs_root() {
    let cluster = TestCluster::start();
    let farm = create_farm(&cluster, SHARED_GROUP, "echo 1 > value");
    save_file(farm.join("diff"), "--- a/value\n+++ b/value\n@@ -1 +1 @@\n-1\n+2\n").unwrap();
    run_user_script(
        &farm,
        OWNER,
        "stripefold tree clone base@main clone; patch -d clone -p1 < diff",
    );
    let job = "stripefold workspace run base@main jobs/17 -- patch -p1 < diff";
    assert_owner_succeeds(&farm, job, "Invalid argument", "the job lacks a supplementary group");
}

#[test]
#[should_panic(expected = "the publication has failed the snapshot")]
fn known_issue_snapshot_succeeds_during_a_publication_of_another_user_needs_root() {
    let cluster = TestCluster::start();
    let farm = create_farm(&cluster, SHARED_GROUP, "touch file");
    let job = "stripefold workspace run base@main jobs/17 --publish out=results/17 -- mkdir out";
    let job = build_user_script(OTHER_USER, job);
    let snapshot = build_user_script(OWNER, "stripefold snapshot create results hourly");
    // The publication stays in its rename until the tracer is killed.
    let script = format!(
        "strace -f -o /dev/null -e trace=/^rename -e inject=/^rename:delay_enter=120s {job} &
        until compgen -G 'results/.stripefold-publish-*'; do kill -0 $! || exit; sleep 0.1; done
        {snapshot}; status=$?; kill -KILL $!; exit $status"
    );
    let symptom = "the publication has failed the snapshot";
    assert_script_succeeds(&farm, &script, "cannot read all of it", symptom);
}

#[test]
#[should_panic(expected = "the workspace stays")]
fn known_issue_workspace_with_a_directory_of_root_is_removed_needs_root() {
    let cluster = TestCluster::start();
    let farm = create_farm(&cluster, OWNER, "touch file");
    let job = "stripefold workspace run base@main jobs/17 -- \
        sh -c \"touch started; until test -e finished; do sleep 0.1; done\"";
    // Root outside the job stands for a container.
    let script = format!(
        "{} &
        until test -e jobs/17/started; do kill -0 $!; sleep 0.1; done
        install -d -m 755 jobs/17/output; touch jobs/17/output/program jobs/17/finished; wait",
        build_user_script(OWNER, job)
    );
    run_cli_script(&farm, &script);
    assert!(list_names(farm.join("jobs")).is_empty(), "the workspace stays");
}

#[test]
#[should_panic(expected = "the replaced output stays")]
fn known_issue_replaced_output_of_another_user_is_removed_needs_root() {
    let cluster = TestCluster::start();
    let farm = create_farm(&cluster, SHARED_GROUP, "touch file");
    let job = "stripefold workspace run base@main jobs/17 --publish out=results/latest -- \
        sh -ec \"mkdir out; mkdir -m 755 out/bin; touch out/bin/program\"";
    for uid in [OWNER, OTHER_USER] {
        run_user_script(&farm, uid, job);
    }
    assert_eq!(list_names(farm.join("results")), ["latest"], "the replaced output stays");
}

#[test]
#[should_panic(expected = "the kept workspace cannot be removed")]
fn known_issue_base_with_a_read_only_directory_is_updated_from_a_job_needs_root() {
    let cluster = TestCluster::start();
    let farm = create_farm(&cluster, OWNER, "mkdir module; touch module/file; chmod a-w module");
    let update = "stripefold workspace run base@main jobs/next --keep -- touch commit
        stripefold snapshot create base main-2 --from jobs/next --keep 5";
    run_user_script(&farm, OWNER, update);
    let symptom = "the kept workspace cannot be removed";
    assert_owner_succeeds(&farm, "stripefold tree remove jobs/next", "ermission denied", symptom);
}

#[test]
fn reader_takes_no_snapshot_name_of_the_owner_needs_root() {
    let cluster = TestCluster::start();
    let farm = create_farm(&cluster, OWNER, "touch file");
    let schedule = "stripefold snapshot schedule base daily --every 1000d --keep 1";
    let command = format!("{schedule}; stripefold snapshot create base main-2");
    let reader_path = run_user_script(&farm, OTHER_USER, &command);
    assert_owner_succeeds(&farm, &command, "exists", "a reader has taken the snapshot's name");

    // The owner's names are taken for all, and no deletion hits another user's snapshot.
    let owner_path = run_cli_script(&farm, "stripefold snapshot resolve base@main-2");
    let refusals = "stripefold snapshot create base main-1 2>&1 || true";
    assert!(run_user_script(&farm, OTHER_USER, refusals).contains("exists"));
    let deletion = format!("stripefold snapshot delete {reader_path} 2>&1");
    assert!(run_user_script(&farm, OWNER, &format!("{deletion} || true")).contains("another user"));
    for command in ["delete base main-2", "unschedule base daily"] {
        let error = run_cli_script(&farm, &format!("! stripefold snapshot {command} 2>&1"));
        assert!(error.contains("several users"), "{error}");
    }
    run_cli_script(&farm, &deletion);
    assert!(!Path::new(&reader_path).exists() && Path::new(&owner_path).exists());
    run_user_script(&farm, OTHER_USER, "stripefold snapshot unschedule base daily");
    run_user_script(&farm, OWNER, "stripefold snapshot unschedule base daily");
}

#[test]
#[should_panic(expected = "the job has no overlay")]
fn known_issue_snapshot_of_an_unchanged_clone_gives_an_overlay_needs_root() {
    require_root();
    let (cluster, local) = (TestCluster::start(), create_directory());
    let (mount, local) = (cluster.get_mountpoint(0), local.path());
    let setup = format!(
        "chmod 777 {local:?}; chmod 755 {:?}; mkdir -p base/source; echo data > base/source/file
        stripefold snapshot create base main-1; stripefold tree clone base@main next
        stripefold snapshot create base main-2 --from next",
        cluster.get_state_directory()
    );
    run_cli_script(&mount, &setup);
    let read_file_system_type = |name| {
        let job = format!("base@{name} {local:?}/{name} --local-writes -- stat -f -c %T .");
        run_user_script(&mount, OWNER, &format!("stripefold workspace run {job}"))
    };
    assert_eq!(read_file_system_type("main-1"), "overlayfs");
    assert_eq!(read_file_system_type("main-2"), "overlayfs", "the job has no overlay");
}
