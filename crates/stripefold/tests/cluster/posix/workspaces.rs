//! `workspace run`. The checks are shell scripts in `fixtures/workspaces`.

use std::path::Path;

use super::support::{require_root, run_cli_script, run_script};
use crate::harness::{TestCluster, create_directory, wait_until};

/// Runs the script `name` in a new directory on mount 0, after the command prefix `launcher`.
pub(super) fn run_fixture(cluster: &TestCluster, name: &str, launcher: &str) {
    let fixtures =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/posix/fixtures/workspaces");
    let local_directory = create_directory();
    let (local, state) = (local_directory.path(), cluster.get_state_directory());
    let script = format!(
        r#"export LOCAL={local:?} STATE={state:?}; chmod 777 "$LOCAL"; chmod 755 "$STATE"
        {launcher} bash -c "$(cd {fixtures:?}; cat common.sh {name}.sh)" >&2"#
    );
    run_cli_script(&cluster.get_mountpoint(0), &script);
}

#[test]
fn command_keeps_its_contract_for_root_and_another_user_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let launcher = "setpriv --reuid 1000 --regid 1000 --clear-groups";
    std::thread::scope(|scope| {
        scope.spawn(|| run_fixture(&cluster, "contract", ""));
        run_fixture(&cluster, "contract", launcher);
    });
    run_fixture(&cluster, "other_owner", "");
}

#[test]
fn build_tools_see_only_the_change_of_their_job() {
    run_fixture(&TestCluster::start(), "tools", "");
}

#[test]
fn git_reads_no_file_of_a_clone_and_no_tool_confuses_it_with_its_source() {
    run_fixture(&TestCluster::start(), "inode_numbers", "");
}

#[test]
fn user_gets_an_overlay_from_the_mount_and_no_privilege_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "user_overlay", "");
}

#[test]
fn faults_leave_whole_targets_and_no_workspace() {
    let builder =
        TestCluster::configure().with_setting("lease_term=1s").with_setting("garbage_retention=4s");
    run_fixture(&builder.with_setting("session_timeout=2s").with_mounts(3).start(), "faults", "");
}

/// The removal of the staging directory saves the rename too, but its failure is only a warning.
#[test]
fn each_renamed_target_is_synced() {
    let cluster = TestCluster::start();
    run_fixture(&cluster, "owned_targets", "");
    let series = "stripefold_fuse_request_seconds_count{operation=\"fsyncdir\"}";
    wait_until("each rename has its sync", || cluster.read_metric("mount-0", series) == 3.0);
}

#[test]
fn directory_is_published_inside_an_earlier_target() {
    run_fixture(&TestCluster::start(), "nested_targets", "");
}

#[test]
fn another_user_publishes_inside_an_earlier_target_needs_root() {
    require_root();
    let launcher = "setpriv --reuid 1000 --regid 1000 --clear-groups";
    run_fixture(&TestCluster::start(), "nested_targets", launcher);
}

#[test]
fn missing_parent_behind_a_symlink_replaces_no_target() {
    run_fixture(&TestCluster::start(), "nested_symlink", "");
}

#[test]
fn target_is_resolved_in_the_state_after_earlier_publications() {
    run_fixture(&TestCluster::start(), "target_paths", "");
}

#[test]
fn relative_target_is_published_after_another_mount_renames_the_working_directory() {
    run_fixture(&TestCluster::start(), "renamed_directory", "");
}

#[test]
fn all_or_no_targets_are_published_from_a_working_directory_without_a_path() {
    run_fixture(&TestCluster::start(), "removed_directory", "");
}

#[test]
fn staged_file_outlasts_garbage_retention() {
    let cluster = TestCluster::configure().with_setting("garbage_retention=2s").start();
    run_fixture(&cluster, "delayed_publication", "");
}

#[test]
fn linked_file_is_readable_after_the_deletion_of_the_previous_snapshot() {
    let cluster = TestCluster::configure().with_setting("garbage_retention=2s").start();
    run_fixture(&cluster, "linked_file", "");
}

#[test]
fn relative_source_is_imported_from_a_removed_working_directory() {
    let script = r#"root=$PWD; mkdir removed source; touch source/file; cd removed; rmdir ../removed
        stripefold tree import ../source "$root/copy"; test -e "$root/copy/file""#;
    run_cli_script(&TestCluster::start().get_mountpoint(0), script);
}

#[test]
#[should_panic(expected = "another mount has changed its path")]
fn known_issue_relative_source_is_imported_after_another_mount_renames_the_working_directory() {
    let cluster = TestCluster::start();
    let remote = cluster.get_mountpoint(1);
    let script = format!(
        r#"root=$PWD; mkdir -p first/source; cd first; mv {remote:?}/first {remote:?}/second
        test ! -e "$root/first"; stripefold tree import source "$root/copy" 2>&1 || true"#
    );
    let output = run_cli_script(&cluster.get_mountpoint(0), &script);
    assert!(remote.join("copy").exists(), "{output}");
}

#[test]
fn upload_of_a_removed_directory_fails() {
    run_fixture(&TestCluster::start(), "removed_source", "");
}

#[test]
fn equal_inode_numbers_of_two_clusters_do_not_nest_targets() {
    let clusters = [TestCluster::start(), TestCluster::start()];
    let other_mount = clusters[1].get_mountpoint(0);
    let script = format!(
        "mkdir -p base/bin result {other_mount:?}/result/logs; touch base/file
        stripefold workspace run $(stripefold snapshot create base main) job --publish bin=result \
            --publish file={other_mount:?}/result/logs/file -- true"
    );
    run_cli_script(&clusters[0].get_mountpoint(0), &script);
    assert!(other_mount.join("result/logs/file").exists());
}

#[test]
fn unusable_target_on_another_mount_replaces_no_target_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "target_mounts", "");
}

#[test]
fn published_files_keep_their_holes_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "sparse_outputs", "");
}

#[test]
fn reference_is_resolved_again_after_the_deletion_of_its_snapshot() {
    run_fixture(&TestCluster::start(), "replaced_snapshot", "");
}

#[test]
fn published_outputs_do_not_retain_their_snapshot() {
    let cluster = TestCluster::configure().with_setting("garbage_retention=2s").start();
    let script = "mkdir -p base/directory
        head -c 40M /dev/urandom >base/objects
        head -c 1M /dev/urandom | tee base/program >base/directory/program
        snapshot=$(stripefold snapshot create base built)
        stripefold workspace run $snapshot job --publish program=program \
            --publish directory=directory -- true
        stripefold tree remove base
        stripefold snapshot delete $snapshot";
    run_cli_script(&cluster.get_mountpoint(0), script);
    let get_stored_bytes = || cluster.get_status().stored_bytes;
    wait_until("only the outputs are stored", || (2 << 20..10 << 20).contains(&get_stored_bytes()));
    run_cli_script(&cluster.get_mountpoint(1), "cmp program directory/program");
}

#[test]
fn snapshots_and_clones_include_the_uncommitted_data_of_their_mount() {
    run_fixture(&TestCluster::start(), "own_changes", "");
}

#[test]
fn entry_of_another_user_does_not_override_a_snapshot_reference_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "references", "");
}

#[test]
fn job_publishes_all_its_mapped_stores_or_fails_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "mapped_stores", "");
}

#[test]
fn local_writes_give_the_results_of_a_clone_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "local_writes", "");
}

#[test]
fn job_uses_a_clone_if_the_local_disk_cannot_hold_its_snapshot_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "fallback_clone", "");
}

#[test]
fn cleanup_spares_renamed_workspaces_and_successors() {
    run_fixture(&TestCluster::start(), "identity", "");
}

#[test]
fn local_job_waits_for_the_time_of_its_snapshot() {
    run_with_clock_offset(3, "clock");
}

#[test]
fn job_uses_a_clone_if_the_local_clock_is_far_behind() {
    run_with_clock_offset(3600, "slow_clock");
}

/// The cluster's clock is `offset_seconds` ahead of this machine's.
fn run_with_clock_offset(offset_seconds: u32, fixture_name: &str) {
    let directory = create_directory();
    let script = r#"cc -DOFFSET=$offset -shared -fPIC -x c -o offset.so - <<<'#include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int clock_gettime(clockid_t clock, struct timespec *time) {
            int result = syscall(SYS_clock_gettime, clock, time);
            if (clock == CLOCK_REALTIME) time->tv_sec += OFFSET;
            return result;
        }'
        printf '#!/bin/sh\nLD_PRELOAD=%s exec %s/stripefold "$@"' $PWD/offset.so $BUILD_DIRECTORY >launcher
        chmod +x launcher"#;
    run_cli_script(directory.path(), &format!("offset={offset_seconds}; {script}"));
    let cluster = TestCluster::configure().with_executable(&directory.path().join("launcher"));
    let cluster = cluster.start();
    let check = format!(
        "now=$(date +%s); touch probe; (($(stat -c %Z probe) >= now + {offset_seconds} - 1))"
    );
    run_cli_script(&cluster.get_mountpoint(0), &check);
    run_fixture(&cluster, fixture_name, "");
}

#[test]
fn commands_work_for_each_user_on_each_kind_of_mount_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "matrix", "");
}

#[test]
fn ordinary_user_runs_git_below_the_ownership_policy_on_each_kind_of_mount_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "policy", "");
}

#[test]
fn squashing_root_refuses_no_call_that_needs_no_read_permission_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "unreadable_inodes", "");
}

#[test]
fn squashed_root_publishes_the_xattrs_of_read_only_files_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "read_only_xattrs", "");
}

#[test]
fn commands_permit_no_more_than_system_calls_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "permissions", "");
}

#[test]
fn plain_bind_mount_on_a_local_disk_also_exposes_the_replacement_of_its_path_needs_root() {
    require_root();
    let script = r#"
        mkdir path workspace next; echo next >next/file; mkfifo mounted replaced
        unshare --mount sh -ec 'mount --bind workspace path; echo >mounted; read _ <replaced; echo job >path/file' &
        read _ <mounted; mv path previous; mv next path; echo >replaced; wait $!
        test "$(cat path/file)" = job"#;
    run_script(create_directory().path(), script);
}

#[test]
#[should_panic(expected = "got 'job', expected 'next'")]
fn known_issue_job_changes_the_replacement_of_a_local_path() {
    run_fixture(&TestCluster::start(), "local_path", "");
}

#[test]
#[should_panic(expected = "got 'old', expected 'new'")]
fn known_issue_overlay_mapping_misses_later_writes_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "stale_mapping", "");
}

#[test]
#[should_panic(expected = "got 'EXDEV', expected '3'")]
fn known_issue_overlay_copies_a_range_of_a_snapshot_file_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "copy_range", "");
}

#[test]
fn next_connection_removes_the_mountpoint_of_a_killed_cleaner_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "cleaner", "");
}

#[test]
fn open_directory_of_a_finished_job_shows_no_later_snapshot_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "outlived_view", "");
}

#[test]
#[should_panic(expected = "got 'running', expected 'ended'")]
fn known_issue_daemon_survives_a_kill_of_both_processes() {
    run_fixture(&TestCluster::start(), "killed_command", "CHILD_LAUNCHER=setsid");
}

#[test]
#[should_panic(expected = "got 'running', expected 'ended'")]
fn known_issue_child_of_a_job_survives_a_kill_of_both_processes() {
    run_fixture(&TestCluster::start(), "killed_command", "CHILD_LAUNCHER=env");
}

#[test]
fn job_ends_after_a_kill_by_the_name_of_the_program() {
    run_fixture(&TestCluster::start(), "killed_by_name", "");
}

#[test]
fn job_ends_after_a_kill_by_the_arguments_of_the_command() {
    run_fixture(&TestCluster::start(), "killed_by_command_line", "");
}

#[test]
fn killed_supervisor_spares_an_unrelated_process_in_the_namespace_of_its_job_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "unrelated_process", "");
}

#[test]
fn job_is_a_member_of_the_process_group_of_its_caller() {
    run_fixture(&TestCluster::start(), "process_group", "");
}

#[test]
fn changed_overlay_file_outlasts_an_eviction_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "evicted_dentries", "");
}

#[test]
fn job_gets_each_signal_once() {
    run_fixture(&TestCluster::start(), "signal_count", "");
}

#[test]
fn trailing_slash_replaces_and_removes_no_file() {
    run_fixture(&TestCluster::start(), "trailing_slash", "");
}

#[test]
fn outputs_keep_their_supplementary_group_and_setid_bits_needs_root() {
    require_root();
    let launcher = "setpriv --reuid 1000 --regid 1000 --groups 2000,3000";
    run_fixture(&TestCluster::start(), "output_groups", launcher);
}

#[test]
fn guard_covers_exactly_the_path_of_its_job_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "guarded_path", "");
}

#[test]
fn detachment_of_a_hidden_job_refuses_no_other_process_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "hidden_job", "");
}

#[test]
fn hidden_job_is_delayed_until_its_supervisor_has_killed_it_needs_root() {
    require_root();
    let cluster = TestCluster::configure()
        .with_setting("lease_term=60s")
        .with_setting("session_timeout=10min");
    run_fixture(&cluster.start(), "hidden_job_delay", "");
}

#[test]
#[should_panic(expected = "got 'EINTR', expected 'opened'")]
fn known_issue_handled_signal_fails_no_call_beside_a_detached_hidden_job_needs_root() {
    require_root();
    let cluster = TestCluster::configure()
        .with_setting("lease_term=60s")
        .with_setting("session_timeout=10min");
    run_fixture(&cluster.start(), "hidden_job_signal", "");
}

#[test]
#[should_panic(expected = "got 'job', expected 'next'")]
fn known_issue_hidden_job_changes_the_replacement_of_its_path_needs_root() {
    require_root();
    run_fixture(&TestCluster::start(), "hidden_job", "CHECKS_BASE=1");
}

#[test]
fn job_fails_if_a_full_cluster_delays_its_stores_after_close() {
    let cluster =
        TestCluster::configure().with_storage_nodes(4).with_setting("storage_capacity=4MiB");
    run_fixture(&cluster.start(), "delayed_stores", "");
}
