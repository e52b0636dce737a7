//! `stripefold bench` on a real cluster.

use crate::harness::{TestCluster, run_command};

const WORKLOADS: &str = "create create-rename mix read-cold read-warm list unlink stat stat-absent \
    append random-io stream-write stream-read shared-read --workers 4 --duration 200ms --headers 40 \
    --file-size 100 --max-file-size 200KiB --random-file-size 256KiB --stream-size 3MiB";

#[test]
fn all_workloads_pass_on_mounts_and_on_the_library() {
    let cluster = TestCluster::start();
    let mounts = [0, 1].map(|index| cluster.get_mountpoint(index).display().to_string()).join(",");
    for target in [["--mount", &mounts], ["--clients", "3"]] {
        let mut command = cluster.create_command(&["bench", "run"]);
        let output = run_command(command.args(target).args(WORKLOADS.split_whitespace()));
        assert!(output.contains("shared-read"), "{output}");
    }
    assert_eq!(std::fs::read_dir(cluster.get_mountpoint(0)).unwrap().count(), 0);
}

#[test]
fn whole_job_passes_on_two_mounts_and_leaves_nothing() {
    let cluster = TestCluster::start();
    let mounts = [0, 1].map(|index| cluster.get_mountpoint(index).display().to_string()).join(",");
    let arguments = ["bench", "job", "--units", "30", "--jobs", "4", "--mount", &mounts];
    let output = run_command(&mut cluster.create_command(&arguments));
    let steps: Vec<_> = output.lines().map(|line| line[..12].trim()).collect();
    assert_eq!(steps, ["step", "populate", "build", "publish", "read", "delete", "whole job"]);
    assert_eq!(std::fs::read_dir(cluster.get_mountpoint(1)).unwrap().count(), 0);
}
