//! The coherence tests again, on mounts that cannot see their callers.

use std::process::Command;

use super::support::*;
use crate::harness::*;

/// The tests of cached names. `STRIPEFOLD_FULL_SIZE=1` runs all of `MODULES`.
const TESTS: [&str; 12] = [
    "read_of_a_shrunken_file_does_not_wait_for_its_rename_in_the_root",
    "kernel_caches_names_only_for_visible_threads",
    "cached_absence_does_not_hide_a_new_file",
    "cached_names_and_attributes_follow_the_other_mount",
    "name_that_a_rename_moved_between_directories_is_invalidated",
    "revocation_keeps_the_working_directory_and_submounts_needs_root",
    "concurrent_changes_of_a_stable_directory_do_not_wait_for_entry_timeouts",
    "pending_rename_does_not_hide_a_file_that_was_closed_below_its_target",
    "rename_can_be_the_first_call_on_an_open_moved_directory",
    "moved_directory_keeps_its_submounts_on_an_idle_mount_needs_root",
    "concurrent_renames_of_one_source_have_one_winner_and_no_exchange_is_lost",
    "first_check_uses_the_new_mode_of_a_file_that_is_being_written_needs_root",
];
const MODULES: [&str; 3] =
    ["posix::coherence::", "posix::directory_lock::", "posix::moved_directories::"];

/// `setup` runs in a private mount namespace before the tests.
fn build_isolated_command(isolation: &str, setup: &str, tests: &[&str]) -> Command {
    require_root();
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-ec", &format!(r#"{setup}; exec "$0" --test-threads=1 "$@""#)]);
    command.arg(std::env::current_exe().unwrap()).args(tests);
    command
        .env("STRIPEFOLD_TEST_ISOLATION", isolation)
        .env("STRIPEFOLD_TEST_EXECUTABLE", EXECUTABLE);
    command
}

fn run_isolated_tests(isolation: &str, setup: &str) {
    let mut command = build_isolated_command(isolation, setup, &TESTS);
    if std::env::var_os("STRIPEFOLD_FULL_SIZE").is_some() {
        command.args(MODULES);
    }
    let output = run_command(&mut command);
    eprintln!("{output}");
    TESTS
        .iter()
        .for_each(|name| assert!(output.contains(&format!("{name} ... ok")), "{name} did not run"));
}

#[test]
fn mount_in_its_own_pid_namespace_is_coherent_needs_root() {
    run_isolated_tests("pid-namespace", ":");
}

#[test]
fn mount_under_hidepid_is_coherent_needs_root() {
    // By default, members of group 0 see everything.
    run_isolated_tests("hidepid", "mount -t proc -o hidepid=2,gid=65533 proc /proc");
}

#[test]
fn mount_without_ptrace_that_opens_file_handles_is_coherent_needs_root() {
    run_isolated_tests("no-ptrace", "export STRIPEFOLD_TEST_DROPPED_CAPABILITIES=-sys_ptrace");
}

#[test]
fn mount_without_file_handles_opens_a_file_that_has_shrunk_needs_root() {
    let name = "cached_append_after_a_truncation_keeps_the_append_of_another_mount";
    let output = run_command(&mut build_isolated_command("no-ptrace", ":", &[name]));
    assert!(output.contains(&format!("{name} ... ok")), "{name} did not run");
}

#[test]
fn mount_in_its_own_pid_namespace_cleans_up_after_sigterm_needs_root() {
    let name = "sigterm_removes_the_mountpoint_of_the_views";
    let output = run_command(&mut build_isolated_command("pid-namespace", ":", &[name]));
    assert!(output.contains(&format!("{name} ... ok")), "{name} did not run");
}

#[test]
fn kernel_caches_names_only_for_visible_threads() {
    let cluster = TestCluster::configure().with_mounts(1).start();
    let path = cluster.get_mountpoint(0).join("absent");
    let count_requests = |metric| {
        let initial_count = cluster.read_metric("mount-0", metric);
        (0..100).for_each(|_| assert!(!path.exists()));
        cluster.read_metric("mount-0", metric) - initial_count
    };
    let count_lookups = || count_requests(r#"stripefold_rpc_client_requests_total{method="Lookup"#);
    wait_until("the mount has the lease", || count_lookups() == 0.0);
    let count_kernel_requests = || count_requests("stripefold_fuse_requests_total");
    match get_mount_isolation().as_deref() {
        None | Some("no-ptrace") => {
            wait_until("the kernel caches the name", || count_kernel_requests() == 0.0)
        }
        Some(_) => assert!(count_kernel_requests() >= 100.0),
    }
}

#[test]
fn block_mount_exits_as_the_last_process_of_its_namespace_needs_root_needs_host() {
    require_root();
    let cluster = TestCluster::configure().with_mounts(0).start();
    let mountpoint = create_directory();
    let script = r#"
        unshare --mount "$STRIPEFOLD" mount --config-dir config "$MOUNTPOINT" >&2 &
        sleep_before_timeout() { ((SECONDS < 120)) || { echo "timed out waiting for $1" >&2; kill -KILL $!; exit 1; }; sleep 0.05; }
        until grep -q " $MOUNTPOINT .* fuseblk.stripefold " /proc/$!/mountinfo; do kill -0 $!; sleep_before_timeout "a fuseblk mount"; done
        until watchdog=$(grep -ls "^PPid:.$!$" /proc/[0-9]*/status); [ "$watchdog" ]; do sleep_before_timeout "the watchdog"; done
        kill -KILL ${watchdog//[^0-9]}
        until grep -q zombie $watchdog; do sleep_before_timeout "the watchdog's exit"; done
        kill -KILL $!
        wait $! || echo $?"#;
    let mut command = build_shell_command(cluster.get_state_directory(), script);
    command.env("STRIPEFOLD", EXECUTABLE).env("MOUNTPOINT", mountpoint.path());
    assert_eq!(capture_output(&mut command), "137");
}

#[test]
#[should_panic(expected = "right: \"HEAD line line \"")]
fn known_issue_append_flags_of_a_hidden_caller_apply_needs_root_needs_linux_6_9() {
    run_command(&mut build_isolated_command("no-ptrace", ":", &["append_flags_of_pwritev2"]));
}

#[test]
fn split_append_of_a_hidden_caller_is_atomic_needs_root() {
    for isolation in ["no-ptrace", "pid-namespace"] {
        run_command(&mut build_isolated_command(isolation, ":", &["split_append_is_atomic_after"]));
    }
}

#[test]
fn next_holder_sees_the_rename_of_a_killed_hidden_child_needs_root() {
    let name = "next_holder_sees_the_rename_of_a_child_that_is_killed_with_the_holder";
    let output = run_command(&mut build_isolated_command("pid-namespace", ":", &[name]));
    assert!(output.contains(&format!("{name} ... ok")), "{name} did not run");
}

#[test]
#[should_panic(expected = "the lock has passed on during the removal")]
fn known_issue_posix_lock_of_a_hidden_tree_removal_outlasts_a_slow_exit_needs_root() {
    run_command(&mut build_isolated_command(
        "pid-namespace",
        ":",
        &["killed_tree_removal_outlasts"],
    ));
}

#[test]
#[should_panic(expected = "the non-blocking lock has waited for the rename")]
fn known_issue_lock_after_a_close_waits_for_no_hidden_rename_needs_root() {
    let name = "lock_after_a_close_waits_for_no_unrelated_rename";
    run_command(&mut build_isolated_command("pid-namespace", ":", &[name]));
}

#[test]
fn open_descriptors_of_hidden_callers_equal_those_of_a_local_file_needs_root() {
    let tests = ["open_descriptors_of_two_mounts", "refused_writes::"];
    run_command(&mut build_isolated_command("no-ptrace", ":", &tests));
}

#[test]
#[should_panic(expected = "stat has opened the file")]
fn known_issue_stat_of_a_mapped_file_by_a_hidden_caller_causes_no_inotify_event_needs_root() {
    run_command(&mut build_isolated_command("no-ptrace", ":", &["::stat_of_a_mapped_file_causes"]));
}

#[test]
fn setxattr_of_a_hidden_caller_does_not_wait_after_a_chmod_needs_root() {
    run_command(&mut build_isolated_command("no-ptrace", ":", &["its_own_inode_lock"]));
}

#[test]
#[should_panic(expected = "chown : open")]
fn known_issue_chown_without_ids_by_a_hidden_caller_is_refused_needs_root() {
    run_command(&mut build_isolated_command("no-ptrace", ":", &["setid_bits_follow"]));
}

#[test]
#[should_panic(expected = "on an `Err` value: Os { code: 122")]
fn known_issue_hidden_syncfs_reports_a_loss_once_needs_root_needs_host_needs_linux_6_18() {
    run_command(&mut build_isolated_command("pid-namespace", ":", &["::syncfs_reports_a_loss"]));
}

#[test]
#[should_panic(expected = "\"team/clone\": Permission denied")]
fn known_issue_clone_from_another_pid_namespace_has_supplementary_groups_needs_root() {
    run_command(&mut build_isolated_command("pid-namespace", ":", &["clone_in_a_setgid"]));
}

#[test]
#[should_panic(expected = "chown 0:50 t/a/b; chmod 770 t/a/b")]
fn known_issue_removal_from_another_pid_namespace_has_supplementary_groups_needs_root() {
    run_command(&mut build_isolated_command("pid-namespace", ":", &["removal_succeeds_exactly"]));
}

/// The expected bytes are `syncfs`. From FUSE protocol 7.47 on, the kernel forwards the call.
#[test]
#[should_panic(expected = "right: [115, 121, 110, 99, 102, 115]")]
fn known_issue_syncfs_saves_without_a_loop_device_needs_root_needs_host() {
    let setup = "mount --bind /dev/null /dev/loop-control";
    let mut command = build_isolated_command("no-ptrace", setup, &["syncfs_commits_writes"]);
    repeat_until_panic(|| drop(run_command(&mut command)));
}

#[test]
fn former_owner_loses_its_rights_as_a_hidden_caller_needs_root() {
    let tests =
        ["permissions::former_owner_loses", "permissions::calls_by_path_follow", "remote_chgrp"];
    for isolation in ["pid-namespace", "no-ptrace"] {
        run_command(&mut build_isolated_command(isolation, ":", &tests));
    }
}

/// Runs `test` without its repetition after `ESTALE`.
fn run_without_repetition(test: &str) {
    let mut command = build_isolated_command("pid-namespace", ":", &[test]);
    run_command(command.env("STRIPEFOLD_TEST_FIRST_CALL", "1"));
}

#[test]
#[should_panic(expected = "the first call has got ESTALE")]
fn known_issue_hidden_former_owner_gets_eperm_at_once_needs_root() {
    run_without_repetition("permissions::former_owner_loses_its_rights_after_a_remote_chown");
}

#[test]
#[should_panic(expected = "the first call has got ESTALE")]
fn known_issue_hidden_former_owner_in_a_user_namespace_gets_eperm_at_once_needs_root() {
    run_without_repetition("permissions::former_owner_loses_its_rights_in_a_user_namespace");
}

#[test]
#[should_panic(expected = "the first call has got ESTALE")]
fn known_issue_hidden_user_0_without_capabilities_gets_eperm_at_once_needs_root() {
    run_without_repetition("permissions::former_owner_loses_its_rights_as_user_0");
}

#[test]
#[should_panic(expected = "the first call has got ESTALE")]
fn known_issue_hidden_owner_changes_the_mode_at_once_after_a_remote_chgrp_needs_root() {
    run_without_repetition("permissions::chmod_after_a_remote_chgrp");
}

#[test]
#[should_panic(expected = "the first call has got ESTALE")]
fn known_issue_hidden_root_of_a_user_namespace_changes_the_mode_at_once_needs_root() {
    run_without_repetition("permissions::root_of_a_user_namespace_can_change");
}

#[test]
#[should_panic(expected = "the first call has got ESTALE")]
fn known_issue_hidden_dac_override_permits_touch_at_once_needs_root() {
    run_without_repetition("permissions::dac_override_in_a_user_namespace");
}

#[test]
#[should_panic(expected = "the first fchmod has failed")]
fn known_issue_first_fchmod_of_a_hidden_caller_succeeds_after_a_remote_chown_needs_root() {
    run_command(&mut build_isolated_command("pid-namespace", ":", &["::first_fchmod_of_root"]));
}

#[test]
#[should_panic(expected = "the removal failed\n  left: \"ESTALE\"")]
fn known_issue_hidden_root_removes_a_changing_sticky_entry_needs_root() {
    let tests = ["user_namespace_removes_a_changing_sticky_entry"];
    let mut command = build_isolated_command("pid-namespace", ":", &tests);
    repeat_until_panic(|| drop(run_command(&mut command)));
}

#[test]
fn moved_directory_outlasts_a_removal_by_a_hidden_caller_needs_root() {
    for isolation in ["pid-namespace", "no-ptrace"] {
        run_command(&mut build_isolated_command(isolation, ":", &["entries_beside_lookups"]));
    }
}
