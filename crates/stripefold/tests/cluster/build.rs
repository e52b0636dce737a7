//! A parallel build during failures, and the demo.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use stripefold::demo::project::Project;
use stripefold::local::ProcessRole;

use crate::format_fixture::RestoredCluster;
use crate::harness::{
    EXECUTABLE, TestCluster, create_directory, list_leftovers, run_command, run_failing_command,
};

const JOB_COUNT: usize = 4;

/// Applies `fault` to two storage nodes and to the metadata node with the most leaders.
fn build_during_faults(cluster: &TestCluster, fault: fn(&TestCluster, &str)) {
    let project = Project { seed: 1, unit_count: 40 };
    let reference = cluster.get_state_directory().join("reference");
    project.write_sources(&reference).unwrap();
    project.compile(&reference, JOB_COUNT, |_| Ok(())).unwrap();
    let expected_output = project.link_and_run(&reference).unwrap();

    let leader =
        cluster.get_status().nodes.into_iter().max_by_key(|node| node.leader_count).unwrap();
    let [first_mount, second_mount] =
        [0, 1].map(|index| cluster.get_mountpoint(index).join("build"));
    project.write_sources(&first_mount).unwrap();
    let inject_fault = |compiled_count| {
        match compiled_count {
            8 => fault(cluster, "storage-1"),
            16 => fault(cluster, &leader.name),
            24 => fault(cluster, "storage-4"),
            _ => {}
        }
        Ok(())
    };
    project.compile(&first_mount, JOB_COUNT, inject_fault).unwrap();
    assert_eq!(project.link_and_run(&second_mount).unwrap(), expected_output);
    for mount in [&second_mount, &first_mount] {
        assert_eq!(project.compare_files(mount, &reference).unwrap().0, 81);
    }
    assert_eq!(cluster.get_status().nodes.iter().filter(|node| !node.is_up).count(), 3);
}

#[test]
fn build_is_correct_with_three_nodes_killed() {
    build_during_faults(&TestCluster::start(), TestCluster::kill_process);
}

#[test]
fn build_is_correct_with_three_nodes_paused() {
    build_during_faults(&TestCluster::start(), TestCluster::pause_process);
}

#[test]
fn build_is_correct_with_three_nodes_killed_after_a_migration_from_format_1() {
    let restored = RestoredCluster::extract_archive("format-v1-crashed");
    restored.start_and_check();
    restored.cluster.add_process(ProcessRole::Mount);
    build_during_faults(&restored.cluster, TestCluster::kill_process);
}

#[test]
fn demo_succeeds_and_cleans_up() {
    let directory = create_directory();
    let output = run_command(Command::new(EXECUTABLE).arg("demo").env("TMPDIR", directory.path()));
    assert!(output.contains("killed storage-3") && output.contains("401 files"), "{output}");
    assert!(output.contains("Cluster health without storage-3: degraded"), "{output}");
    assert_eq!(list_leftovers(directory.path()), [""; 0]);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn interrupted_demo_cleans_up() {
    let directory = create_directory();
    let mut command = Command::new(EXECUTABLE);
    command
        .arg("demo")
        .env("TMPDIR", directory.path())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    let mut demo = command.spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("Compiling")));
    assert!(!list_leftovers(directory.path()).is_empty());
    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert_eq!(demo.wait_with_output().unwrap().stderr, b"error: interrupted\n");
    assert_eq!(list_leftovers(directory.path()), [""; 0]);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn demo_without_a_compiler_says_what_to_install() {
    let directory = create_directory();
    // Unprivileged mounts need this helper, whose absence is reported first.
    std::os::unix::fs::symlink("/usr/bin/fusermount3", directory.path().join("fusermount3"))
        .unwrap();
    let output =
        run_failing_command(Command::new(EXECUTABLE).arg("demo").env("PATH", directory.path()));
    assert!(output.contains("apt install gcc"), "{output}");
}
