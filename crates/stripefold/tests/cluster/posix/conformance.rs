//! The pjdfstest and fsx suites, which `scripts/test` installs.

use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use super::support::*;
use crate::harness::TestCluster;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/posix/fixtures");

#[test]
fn pjdfstest_passes_every_case_that_passes_locally_needs_root() {
    require_root();
    let list_passed_cases = |directory: &Path| -> (Vec<String>, String) {
        let mut command = Command::new("pjdfstest");
        command.args(["-c", &format!("{FIXTURES}/pjdfstest.toml"), "-s", "/dev/shm", "-p"]);
        let output = command.arg(directory).output().expect("cannot run pjdfstest");
        let report = String::from_utf8_lossy(&output.stdout);
        let (passed, other): (Vec<_>, Vec<_>) = report.lines().partition(|l| l.ends_with(" ok"));
        (passed.into_iter().map(str::to_owned).collect(), other.join("\n"))
    };
    let cluster = TestCluster::start();
    let local_directory = crate::harness::create_directory();
    let ((mut missing_cases, _), (passed_cases, report)) = run_concurrently(
        || list_passed_cases(local_directory.path()),
        || list_passed_cases(&cluster.get_mounts()[0]),
    );
    assert!(missing_cases.len() > 350, "only {} cases pass locally", missing_cases.len());
    // glibc derives LINK_MAX from the file system type, so this case skips itself on FUSE.
    missing_cases.retain(|case| !passed_cases.contains(case) && !case.contains("link_count_max"));
    assert!(missing_cases.is_empty(), "{missing_cases:#?}\n{report}");
    eprintln!("{report}");
}

/// Runs fsx with several seeds at once, and compares each resulting file between the mounts.
pub fn run_fsx(cluster: &TestCluster, seed_count: usize, total_operation_count: usize) {
    let artifact_directory = crate::harness::create_directory();
    let mounts = cluster.get_mounts();
    let run_seed = |seed: usize| {
        let count = total_operation_count / seed_count;
        let script = format!("fsx -f {FIXTURES}/fsx.toml -N {count} -S {seed} -P \"$LOGS\" {seed}");
        let mut command = build_shell_command(&mounts[seed % 2], &script);
        capture_output(command.env("LOGS", artifact_directory.path()));
        let [a, b] = mounts.each_ref().map(|m| std::fs::read(m.join(seed.to_string())).unwrap());
        assert!(a == b, "the mounts read different bytes after seed {seed}");
    };
    thread::scope(|scope| {
        (1..=seed_count).for_each(|seed| _ = scope.spawn(move || run_seed(seed)))
    });
}

#[test]
fn fsx_finds_no_mismatch() {
    run_fsx(&TestCluster::configure().with_setting("written_cache_size=1MiB").start(), 4, 6000);
}

#[test]
#[ignore = "takes up to half an hour"]
fn million_fsx_operations_find_no_mismatch_under_faults() {
    let cluster = TestCluster::configure()
        .with_setting("garbage_retention=10s")
        .with_lifetime(Duration::from_secs(7200))
        .start();
    let round_count = AtomicUsize::new(0);
    let inject_faults = |_, round: usize| {
        let names = [
            format!("storage-{}", round % 8),
            format!("storage-{}", (round + 3) % 8),
            format!("metadata-{}", round % 3),
        ];
        let is_paused = |index: usize| (round >> index).is_multiple_of(2);
        for (index, name) in names.iter().enumerate() {
            if is_paused(index) { cluster.pause_process(name) } else { cluster.kill_process(name) }
        }
        thread::sleep(Duration::from_secs(3));
        for (index, name) in names.iter().enumerate() {
            if is_paused(index) {
                cluster.resume_process(name)
            } else {
                cluster.start_process(name)
            }
        }
        thread::sleep(Duration::from_secs(3));
        round_count.fetch_add(1, Ordering::Relaxed);
    };
    repeat_during(1, inject_faults, || run_fsx(&cluster, 20, 1_000_000));
    eprintln!("{round_count:?} rounds of faults");
}
