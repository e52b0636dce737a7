//! Jobs and snapshots of ordinary users, beside the files of root and of each other.

use std::path::{Path, PathBuf};

use super::support::*;
use super::workspaces::run_fixture;
use crate::harness::{TestCluster, create_directory, list_leftovers, wait_until};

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
fn job_patches_a_file_of_a_supplementary_group_needs_root() {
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
fn job_maps_exactly_the_ids_of_its_user_needs_root() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let farm = create_farm(&cluster, SHARED_GROUP, "touch file; setfacl -m g:3000:rw file");
    let (local, state) = (local.path(), cluster.get_state_directory());
    let setup = format!(
        "chmod 777 {local:?}; chmod 755 {state:?}; install -D /dev/null tools/header; chgrp -R 0 tools"
    );
    run_script(&farm, &setup);
    let script = "cp -a file copy; rsync -a ../tools/ include; fakeroot chown 0:0 file
        cat /proc/self/uid_map /proc/self/gid_map /proc/self/setgroups";
    save_file(farm.join("job.sh"), script).unwrap();
    for workspace in ["jobs/17".into(), format!("{local:?}/17 --local-writes")] {
        let job = format!("stripefold workspace run base@main {workspace} -- sh -e ../job.sh");
        let output = run_user_script(&farm, OWNER, &job);
        let fields = Vec::from_iter(output.split_whitespace());
        assert_eq!(fields.join(" "), "1000 1000 1 1000 1000 1 3000 3000 1 deny", "{workspace}");
    }
}

#[test]
#[should_panic(expected = "the job lacks the id of another user")]
fn known_issue_job_copies_an_acl_that_names_another_user_needs_root() {
    let cluster = TestCluster::start();
    let farm = create_farm(&cluster, OWNER, "touch file; setfacl -m u:1001:r file");
    let job = "stripefold workspace run base@main jobs/17 -- cp -a file copy";
    assert_owner_succeeds(&farm, job, "Invalid argument", "the job lacks the id of another user");
}

/// Runs `command` as a job of [`OWNER`] with `--local-writes`, in a snapshot with only `file`.
fn assert_local_job_succeeds(command: &str, error: &str, symptom: &str) {
    let (cluster, local_directory) = (TestCluster::start(), create_directory());
    let farm = create_farm(&cluster, OWNER, "touch file");
    run_script(local_directory.path(), "chmod 777 .");
    let workspace = local_directory.path().join("job");
    let job =
        format!("stripefold workspace run base@main {workspace:?} --local-writes -- {command}");
    assert_owner_succeeds(&farm, &job, error, symptom);
}

#[test]
#[should_panic(expected = "the job lacks the id of another user")]
fn known_issue_local_job_sets_an_acl_that_names_another_user_needs_root() {
    let command = "setfacl -m u:1001:r file";
    assert_local_job_succeeds(command, "Invalid argument", "the job lacks the id of another user");
}

#[test]
#[should_panic(expected = "the file supports no attributes")]
fn known_issue_local_job_finds_an_extended_attribute_absent_needs_root() {
    let command = "setfattr -x user.absent file 2>&1 | grep -e \"No such attribute\" -e supported";
    assert_local_job_succeeds(command, "not supported", "the file supports no attributes");
}

#[test]
#[should_panic(expected = "got 'present', expected 'removed'")]
fn known_issue_local_workspace_is_removed_after_the_death_of_its_mount_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "killed_mount", "");
}

#[test]
#[should_panic(expected = "got 'Stale file handle', expected 'new'")]
fn known_issue_changed_file_of_an_own_overlay_outlasts_an_eviction_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "own_overlay", "unshare --mount");
}

#[test]
fn copies_omit_only_private_staging_directories_needs_root() {
    let cluster = TestCluster::start();
    let farm = create_farm(&cluster, SHARED_GROUP, "touch file");
    let setup = "cd results; number=0123456789abcdef; mkdir inner; chmod 755 inner
        mkdir -m 700 .stripefold-uploads inner/.stripefold-{publish,put,workspace}-$number
        touch file; ln file .stripefold-uploads/link
        mkdir -m 755 .stripefold-publish-$number
        install -m 600 -o 1000 /dev/null .stripefold-put-$number
        install -d -m 700 -o 1000 .stripefold-publish-notes";
    run_script(&farm, &format!("umask 022; {setup}"));
    let config = cluster.get_state_directory().join("config");
    run_script(&farm, &format!("chmod 755 {config:?}/..; chmod -R a+rX {config:?}"));
    // The owner can also clone the snapshot that root has taken.
    run_cli_script(&farm, "stripefold snapshot create results root");
    let copies = format!(
        "stripefold snapshot create results owner; stripefold tree clone results@owner first
        stripefold tree clone results@root second; stripefold tree clone results third; mkdir fourth
        stripefold files get --config-dir {config:?} /farm/results - | tar x -C fourth"
    );
    run_user_script(&farm, OWNER, &copies);
    let expected = [
        ".stripefold-publish-0123456789abcdef",
        ".stripefold-publish-notes",
        ".stripefold-put-0123456789abcdef",
        "file",
        "inner",
    ];
    for copy in ["first", "second", "third", "fourth"].map(|name| farm.join(name)) {
        assert_eq!(list_names(&copy), expected, "{copy:?}");
        assert_eq!(run_script(&copy, "ls -A inner; stat -c %h inner file"), "2\n1", "{copy:?}");
    }
}

/// The shell blocks below `heading` in the guide, with the paths and the group of the test.
fn read_recipes(heading: &str, mount: &Path, local: &Path) -> Vec<String> {
    let guide = include_str!("../../../../../docs/build-farm.md");
    let section = guide.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
    let adapt_block = |block: &str| {
        (block.split_once("```").unwrap().0)
            .replace("/mnt/build", mount.to_str().unwrap())
            .replace("/var/tmp", local.to_str().unwrap())
            .replace("chgrp ci ", &format!("chgrp {SHARED_GROUP} "))
    };
    section.split("```sh\n").skip(1).map(adapt_block).collect()
}

#[test]
fn recipes_of_the_guide_work_for_two_users_with_a_shared_group_needs_root() {
    require_root();
    let (cluster, local) = (TestCluster::start(), create_directory());
    let (mount, local) = (cluster.get_mountpoint(0), local.path());
    let state = cluster.get_state_directory();
    run_script(local, &format!("chmod 1777 .; chmod 755 {state:?}"));
    // Root runs the commands that have `sudo` after the rest of their block.
    let run_recipe = |uid: u32, recipe: &str| {
        let prelude = r#"sudo() { echo "$*" >> ~/sudo.sh; }; umask 002; set -o pipefail
            export old_commit=$(git -C ~/project rev-parse HEAD~) new_commit=$(git -C ~/project rev-parse HEAD)"#;
        save_file(local.join("recipe.sh"), format!("{prelude}\n{recipe}")).unwrap();
        let script = build_user_script(uid, &format!("HOME={local:?}; . ~/recipe.sh"));
        let script = format!("rm -f {local:?}/sudo.sh; {script}; cd {local:?}; touch sudo.sh");
        run_cli_script(&mount, &format!("({script}); . {local:?}/sudo.sh"));
    };
    let read_recipes = |heading| read_recipes(heading, &mount, local);
    let commit_version = |version: u32| {
        let script = format!(
            "cd project; echo {version} > version; git add .
            git -c user.name=test -c user.email=test@example.com commit -qm {version}"
        );
        run_user_script(local, OWNER, &script)
    };
    run_user_script(local, OWNER, "git init -q project; echo base > project/source");
    // Like Go's module cache, `cache` is read-only.
    let makefile = "program: source version | cache\n\tcat $^ > $@\n\
        cache:\n\tmkdir $@; touch $@/module; chmod a-w $@\n";
    save_file(local.join("project/Makefile"), makefile).unwrap();
    (0..2).for_each(|version| drop(commit_version(version)));

    let [sharing] = &read_recipes("Share a farm")[..] else { panic!("expected 1 recipe") };
    run_recipe(OWNER, sharing);
    let [preparation] = &read_recipes("Prepare a base")[..] else { panic!("expected 1 recipe") };
    run_recipe(OWNER, preparation);
    let [policy] = &read_recipes("Run plain jobs")[..] else { panic!("expected 1 recipe") };
    run_recipe(OWNER, &format!("mkdir work; {policy}"));
    run_recipe(OTHER_USER, "mkdir work/job; cd work/job; touch file; sync .");

    let diff = "--- a/source\n+++ b/source\n@@ -1 +1 @@\n-base\n+patched\n";
    save_file(mount.join("change.diff"), diff).unwrap();
    let check_jobs = |version: u32| {
        let jobs: [String; 2] = read_recipes("Run a job").try_into().unwrap();
        for uid in [OWNER, OTHER_USER] {
            for (job, source) in jobs.iter().zip(["patched", "base"]) {
                run_recipe(uid, job);
                let result = run_script(
                    &cluster.get_mountpoint(1),
                    "cat results/17; stat -c %u:%g results/17",
                );
                assert_eq!(result, format!("{source}\n{version}\n{uid}:{SHARED_GROUP}"), "{job}");
            }
        }
    };
    check_jobs(1);
    let [in_place, from_job] = read_recipes("Update the base").try_into().unwrap();
    for (version, update) in [(2, &in_place), (3, &from_job), (4, &from_job)] {
        commit_version(version);
        run_recipe(OWNER, update);
        check_jobs(version);
    }
    run_recipe(OWNER, "stripefold snapshot create results last");
    assert_eq!(run_script(&mount, "ls -A jobs results | xargs"), "jobs: results: 17");
}

#[test]
fn snapshot_succeeds_during_a_publication_of_another_user_needs_root() {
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
fn workspace_with_a_directory_of_root_frees_its_name_and_keeps_only_that_directory_needs_root() {
    let cluster = TestCluster::start();
    let farm = create_farm(&cluster, OWNER, "mkdir -p build/own; touch file build/own/file");
    let run_job = |command| format!("stripefold workspace run base@main jobs/17 -- {command}");
    let job = run_job(
        "sh -c \"ln -s $PWD/base build/link; touch started; until test -e finished; do sleep 0.1; done; chmod 500 build .\"",
    );
    let script = format!(
        "{} 2>&1 &
        until test -e jobs/17/started; do kill -0 $!; sleep 0.1; done
        install -d -m 755 jobs/17/build/output; touch jobs/17/{{build/output/program,finished}}; wait $!",
        build_user_script(OWNER, &job)
    );
    let warning = run_cli_script(&farm, &script);
    assert!(warning.contains("the rest is in") && warning.contains("build/output"), "{warning}");
    let list_files = "cd jobs/.stripefold-workspace-*; find * | xargs";
    assert_eq!(run_script(&farm, list_files), "build build/output build/output/program");
    run_user_script(&farm, OWNER, &run_job("test -e build/own/file"));
    assert_eq!(list_names(farm.join("base")), ["build", "file"]);
}

#[test]
fn cleanup_spares_a_retry_that_starts_while_it_removes_entries_needs_root() {
    require_root();
    let variables = "EVENT=IN_ATTRIB EXPECTED_FILES=./.stripefold-workspace/build/output/program";
    run_fixture(&TestCluster::start(), "reused_name", variables);
}

#[test]
fn cleanup_spares_a_retry_and_a_workspace_that_is_moved_after_its_refusal_needs_root() {
    require_root();
    let variables =
        "EVENT=IN_OPEN EXPECTED_FILES='./failed/build/file ./failed/build/output/program'";
    run_fixture(&TestCluster::start(), "reused_name", variables);
}

#[test]
fn supervisor_counts_as_a_leftover_until_its_job_has_ended_needs_root() {
    let cluster = TestCluster::start();
    let farm = create_farm(&cluster, OWNER, "touch file");
    let has_supervisor =
        || list_leftovers(&farm).iter().any(|line| line.starts_with("job-supervisor"));
    let job = "stripefold workspace run base@main jobs/17 -- \
        timeout 120 sh -c \"until test -e ../results/end; do sleep 0.1; done\"";
    std::thread::scope(|scope| {
        scope.spawn(|| run_user_script(&farm, OWNER, job));
        wait_until("the supervisor runs", has_supervisor);
        save_file(farm.join("results/end"), "").unwrap();
    });
    assert!(!has_supervisor());
}

#[test]
fn publication_replaces_only_an_output_that_its_user_can_remove_needs_root() {
    let cluster = TestCluster::start();
    let farm = create_farm(&cluster, SHARED_GROUP, "touch file");
    let job = "stripefold workspace run base@main jobs/17 --publish uid=results/uid \
        --publish out=results/latest -- sh -ec \"mkdir -p out/bin; id -u | tee uid > out/bin/uid\"";
    for (mode, expected_uid) in [(755, OWNER), (1777, OWNER), (730, OWNER), (775, OTHER_USER)] {
        run_user_script(&farm, OWNER, &format!("{job}; chmod 0{mode} results/latest/bin"));
        let output = run_user_script(&farm, OTHER_USER, &format!("{job} 2>&1 || echo status $?"));
        let is_refused = output.contains("latest/bin") && output.ends_with("status 125");
        assert_eq!(is_refused, expected_uid == OWNER, "mode {mode}: {output}");
        let has_only_targets = || list_names(farm.join("results")) == ["latest", "uid"];
        // After a refusal, the mount removes the staging directory in the background.
        assert!(is_refused || has_only_targets(), "the replaced output stays");
        wait_until("staging is removed", has_only_targets);
        let uids = run_script(&farm, "cat results/uid results/latest/bin/uid");
        assert_eq!(
            uids,
            format!(
                "{expected_uid}
{expected_uid}"
            ),
            "mode {mode}"
        );
    }
}

#[test]
fn base_with_a_read_only_directory_is_updated_from_a_job_needs_root() {
    let cluster = TestCluster::start();
    let farm = create_farm(&cluster, OWNER, "mkdir module; touch module/file; chmod a-w module");
    let update = "stripefold workspace run base@main jobs/next --keep -- touch commit
        stripefold snapshot create base main-2 --from jobs/next --keep 5";
    run_user_script(&farm, OWNER, update);
    let symptom = "the kept workspace cannot be removed";
    run_script(&farm, "install -D /dev/null jobs/next/foreign/file; chmod 755 jobs/next/foreign");
    let removal = "stripefold tree remove --force jobs/next";
    let error = run_user_script(&farm, OWNER, &format!("{removal} 2>&1 || true"));
    assert!(
        error.contains("next/foreign") && farm.join("jobs/next/foreign/file").exists(),
        "{error}"
    );
    run_script(&farm, "rm -r jobs/next/foreign");
    run_user_script(&farm, OTHER_USER, &format!("{removal} 2>&1 || test -e jobs/next/module/file"));
    run_user_script(
        &farm,
        OWNER,
        "stripefold tree remove jobs/next 2>&1 || true; test -e jobs/next",
    );
    let script = format!("chmod u-w jobs; {removal} 2>&1 || chmod u+w jobs; test -e jobs/next");
    assert!(run_user_script(&farm, OWNER, &script).contains("access to its parent"));
    assert_owner_succeeds(&farm, removal, "ermission denied", symptom);
    assert!(list_names(farm.join("jobs")).is_empty());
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
fn snapshot_of_an_unchanged_clone_gives_an_overlay_needs_root() {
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
