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
fn cost_reports_each_tier_and_omits_stopped_processes() {
    let cluster = TestCluster::start();
    cluster.kill_process("mount-1");
    let state_directory = cluster.get_state_directory();
    let output_path = state_directory.join("costs.json");
    let arguments = ["bench", "cost", "create", "--duration", "300ms", "--state-dir"];
    let mut command = cluster.create_command(&arguments);
    let output = run_command(command.arg(state_directory).arg("--output").arg(&output_path));
    let rows = output.lines().skip_while(|line| !line.contains("per operation")).skip(1);
    let tiers = Vec::from_iter(rows.take(4).filter_map(|line| line.split_whitespace().next()));
    assert_eq!(tiers, ["metadata", "mount", "storage", "total"], "{output}");
    let report: stripefold_bench::Report =
        serde_json::from_slice(&std::fs::read(output_path).unwrap()).unwrap();
    let costs = report.phases[0].costs.as_ref().unwrap();
    assert!(costs.packets > 0.0, "{costs}");
    assert!(costs.tiers.values().all(|tier| tier.context_switches > 0.0), "{costs}");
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

/// Requests that a timer causes, so that their number depends on the machine's speed.
const PERIODIC_METHODS: [&str; 10] = [
    "RenewSessions",
    "PollRevocations",
    "PollLeaders",
    "ReportLatencies",
    "ReportWakeupDelay",
    "ProbeMetadata",
    "GetLeaderWork",
    "GetClusterStatus",
    "PushSummaries",
    "PushUsage",
];
const FARM_MOUNT_COUNT: usize = 8;
const MAX_REQUESTS_PER_JOB: f64 = 500.0;
const MAX_LOG_ENTRIES_PER_JOB: f64 = 200.0;

#[test]
fn farm_jobs_stay_within_their_budgets_of_requests_and_log_entries() {
    let cluster = TestCluster::configure().with_mounts(FARM_MOUNT_COUNT as u16).start();
    let run_farm = |arguments: &str| {
        let mut command = cluster.create_command(&["bench", "farm"]);
        run_command(command.args(arguments.split(' ')).current_dir(cluster.get_state_directory()))
    };
    let mounts = Vec::from_iter((0..FARM_MOUNT_COUNT).map(|index| format!("mnt{index}"))).join(",");
    let get_address = |index| cluster.get_process(&format!("metadata-{index}")).metrics_address;
    let addresses = [0, 1, 2].map(|index| get_address(index).to_string()).join(",");
    run_farm("prepare --mount mnt0");
    let output = run_farm(&format!(
        "run --mount {mounts} --metrics {addresses} --settle-time 0s --output json"
    ));
    let report = std::fs::read(cluster.get_state_directory().join("json")).unwrap();
    let counters = &serde_json::from_slice::<serde_json::Value>(&report).unwrap()["counters"];
    let request_count: f64 = (counters["metadata_requests"].as_object().unwrap().iter())
        .filter(|(method, _)| !PERIODIC_METHODS.contains(&method.as_str()))
        .map(|(_, count)| count.as_f64().unwrap())
        .sum();
    let entry_count = counters["events"]["log entries"].as_f64().unwrap();
    for (count, limit) in
        [(request_count, MAX_REQUESTS_PER_JOB), (entry_count, MAX_LOG_ENTRIES_PER_JOB)]
    {
        // Each job closes 40 written files.
        assert!((40.0..limit).contains(&(count / FARM_MOUNT_COUNT as f64)), "{output}");
    }
    eprintln!("{output}");
    run_farm(&format!("run --mount {mounts} --round 1 --temporary-names suffix,sibling"));
    run_farm("run --mount mnt0,mnt1 --round 2 --workspace-run");
    run_farm("run --mount mnt0,mnt1 --round 3 --workspace-run --local-writes .");
    run_farm("clean --mount mnt0");
    assert!(!cluster.get_mountpoint(1).join("farm-1").exists());
}
