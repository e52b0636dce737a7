//! The alert rules, the dashboard and the manual name only metrics that exist.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use stripefold::monitoring::list_event_counters;
use stripefold_protocol::controller::Health;

use crate::harness::*;
use crate::rollback::{back_up_nodes, restore_nodes, start_nodes};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn read_source(path: &str) -> String {
    fs::read_to_string(Path::new(REPOSITORY).join(path)).unwrap()
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_')
}

#[test]
fn every_metric_in_the_alerts_the_dashboard_and_the_manual_is_exported() {
    let cluster = TestCluster::configure().with_storage_nodes(6).start();
    for index in 0..10 {
        fs::write(cluster.get_mountpoint(0).join(index.to_string()), [1; 100_000]).unwrap();
        fs::read(cluster.get_mountpoint(1).join(index.to_string())).unwrap();
    }
    let sources = [
        "packaging/monitoring/alerts.yml",
        "packaging/monitoring/dashboard.json",
        "docs/monitoring.md",
    ];
    let text = sources.map(read_source).concat();
    let is_metric = |word: &&str| word.starts_with("stripefold_") || word.starts_with("process_");
    let mut missing_names: BTreeSet<_> = split_words(&text).filter(is_metric).collect();
    assert!(missing_names.len() > 40, "{missing_names:?}");
    wait_until("every metric is exported", || {
        for process in cluster.local.list_processes().unwrap() {
            let response = cluster.scrape_metrics(&process.name);
            split_words(&response).for_each(|word| _ = missing_names.remove(word));
        }
        println!("missing: {missing_names:?}");
        missing_names.is_empty()
    });
    wait_until("the leaders count the root and the files", || {
        let count_inodes = |name| cluster.read_metric(name, "stripefold_metadata_inodes");
        ["metadata-0", "metadata-1", "metadata-2"].map(count_inodes).iter().sum::<f64>() == 11.0
    });
}

#[test]
fn lost_writes_and_damaged_metadata_set_the_damage_time() {
    let cluster = TestCluster::configure().with_storage_nodes(3).with_mounts(1).start();
    let names = ["storage-0", "metadata-0"];
    let has_damage =
        |name| cluster.read_metric(name, "stripefold_disk_damage_timestamp_seconds") > 0.0;
    back_up_nodes(&cluster, &names[..1]);
    start_nodes(&cluster, &names[..1]);
    cluster.wait_for_health(Health::Ok);
    fs::write(cluster.get_mountpoint(0).join("file"), [1; 100_000]).unwrap();
    assert_eq!(names.map(has_damage), [false; 2]);
    cluster.local.kill_processes(&names).unwrap();
    restore_nodes(&cluster, &names[..1]);
    let directory = cluster.get_process(names[1]).data_directory;
    run_command(Command::new("find").arg(directory).args(["-name", "*raft-log*", "-delete"]));
    start_nodes(&cluster, &names);
    wait_until("both nodes report the damage", || names.map(has_damage) == [true; 2]);
    assert!(!has_damage("storage-1"));
}

/// These counters are exported from the start, so the test above passes even after a rename.
#[test]
fn every_event_counter_has_code_that_increments_it() {
    for name in ["metadata", "storage", "mount"].into_iter().flat_map(list_event_counters) {
        let mut search = Command::new("grep");
        search.args(["-rF", "--include=*.rs", &format!("counter!(\"{name}\""), "crates"]);
        run_command(search.current_dir(REPOSITORY));
    }
}

#[test]
fn promtool_accepts_the_alerts_and_the_dashboard_queries() {
    let dashboard: serde_json::Value =
        read_source("packaging/monitoring/dashboard.json").parse().unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let targets = panels.filter_map(|panel| panel["targets"].as_array()).flatten();
    let rules = targets.enumerate().map(|(index, target)| {
        let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
        serde_json::json!({"record": format!("query_{index}"), "expr": query})
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    let group = serde_json::json!({"name": "dashboard", "rules": rules.collect::<Vec<_>>()});
    serde_json::to_writer(&file, &serde_json::json!({"groups": [group]})).unwrap();
    run_command(Command::new("promtool").args(["check", "rules"]).arg(file.path()));
    let arguments = ["test", "rules", "packaging/monitoring/alerts_test.yml"];
    run_command(Command::new("promtool").args(arguments).current_dir(REPOSITORY));
}
