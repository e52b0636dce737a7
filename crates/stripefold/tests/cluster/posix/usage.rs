//! `stripefold tree usage` and `stripefold quota`.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{RenameFlags, renameat_with};
use serde_json::{Value, json};
use stripefold::config::ClusterOptions;
use stripefold_metadata::{PushUsage, UsageBatch};
use stripefold_platform::Runtime;
use stripefold_protocol::usage::TreeUsage;
use stripefold_protocol::{InodeId, Role};
use stripefold_rpc::ClusterClient;

use super::support::*;
use crate::harness::{TestCluster, WAIT_TIMEOUT, run_command, wait_until};

fn run_cli(directory: &Path, script: &str) -> String {
    let function =
        r#"run_as_user() { setpriv --reuid 1000 --regid 1000 --clear-groups stripefold "$@"; }"#;
    run_cli_script(directory, &format!("{function}\n{script}"))
}

fn wait_for_usage(directory: &Path, command: &str, bytes: u64, inode_count: u64) -> Value {
    let mut report = Value::Null;
    wait_until(&format!("{command:?} shows {bytes} bytes and {inode_count} inodes"), || {
        report = serde_json::from_str(&run_cli(directory, &format!("{command} --json"))).unwrap();
        report["bytes"] == bytes && report["inodes"] == inode_count
    });
    report
}

#[test]
fn usage_counts_each_name_across_splits_and_renames() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=16").start();
    let [a, b] = cluster.get_mounts();
    run_script(
        &a,
        "mkdir -p tree/split outside; for i in $(seq 40); do echo -n x > tree/split/$i; done",
    );
    run_script(
        &b,
        "mkdir outside/moved; head -c 100000 /dev/zero > outside/moved/large
        ln outside/moved/large tree/link; mv outside/moved tree/split; truncate -s 1G tree/sparse
        mv tree/split/1 outside; rm tree/split/2; echo -n y >> tree/link",
    );
    let report = wait_for_usage(&a, "stripefold tree usage tree --children 2", 200_040, 44);
    let expected = json!([
        { "name": "split", "is_directory": true, "bytes": 100_039, "inodes": 41 },
        { "name": "link", "is_directory": false, "bytes": 100_001, "inodes": 1 },
    ]);
    assert_eq!(report["children"], expected);
    wait_for_usage(&a, "stripefold tree usage tree/split", 100_039, 41);
    let text = run_cli(&a, "stripefold tree usage tree --children 1");
    assert!(text.contains("Inodes: 44\n") && text.contains("97.7 KiB  41      split/"), "{text}");
    run_command(&mut cluster.create_command(&["admin", "fsck"]));
}

#[test]
fn usage_leaves_out_what_the_caller_cannot_list_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    run_script(
        &a,
        "mkdir -p tree/open/deep/secret tree/own/sub/foreign tree/own/uniform/sub tree/unsearchable
        for directory in $(find tree -type d); do echo -n x > $directory/file; done
        chown -R 1000 tree/own; chown 0 tree/own/sub/foreign
        chmod -R 700 tree/own tree/open/deep/secret; chmod 744 tree/unsearchable",
    );
    wait_for_usage(&a, "stripefold tree usage tree", 10, 20);
    let report = wait_for_usage(&a, "run_as_user tree usage tree", 7, 17);
    assert_eq!(report["unlisted_directories"], 3);
    let error = run_cli(&a, "! run_as_user tree usage tree/unsearchable 2>&1");
    assert!(error.contains("Permission denied"), "{error}");
}

#[test]
fn quota_refuses_the_write_or_create_and_shows_in_df_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_cli(&a, "mkdir -p job/sub; chown 1000 job; stripefold quota set job --bytes 1MiB");
    run_cli(&a, "stripefold quota set job --inodes 4");
    let error = run_cli(&a, "! run_as_user quota remove job 2>&1");
    assert!(error.contains("only root"), "{error}");

    let mut file = File::create(b.join("job/sub/large")).unwrap();
    (0..16).for_each(|_| file.write_all(&[1; 64 << 10]).unwrap());
    assert_errno(file.write_all(b"x"), libc::EDQUOT);
    close_file(file).unwrap();
    fs::create_dir(b.join("job/last")).unwrap();
    assert_errno(File::create(b.join("job/sub/refused")), libc::EDQUOT);
    let report = wait_for_usage(&a, "stripefold quota show job", 1 << 20, 4);
    assert_eq!(report["quota"], json!({ "bytes": 1 << 20, "inodes": 4 }));
    let columns =
        run_script(&a, "df -k --output=size,avail,itotal,iavail job/sub/large | tail -n 1");
    assert_eq!(Vec::from_iter(columns.split_whitespace()), ["1024", "0", "4", "0"]);

    fs::remove_file(b.join("job/sub/large")).unwrap();
    save_file(b.join("job/sub/new"), vec![1; 1 << 20]).unwrap();
    run_cli(&a, "stripefold quota remove job");
    save_file(b.join("job/sub/unlimited"), "x").unwrap();
}

#[test]
fn clones_and_copies_count_in_full_and_removed_trees_not_at_all_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_cli(
        &a,
        "mkdir -p source/first/secret source/second jobs; chmod 700 source/first/secret
        head -c 1000000 /dev/urandom > source/first/secret/file; ln source/first/secret/file source/second
        stripefold quota set jobs --bytes 3500kB; stripefold tree clone source jobs/clone",
    );
    wait_for_usage(&b, "stripefold tree usage jobs", 2_000_000, 7);
    wait_for_usage(&b, "run_as_user tree usage jobs", 1_000_000, 6);
    run_cli(&b, "diff -r source jobs/clone; cp source/second/file jobs/copy");
    for command in [
        "stripefold tree clone source jobs/refused",
        "stripefold tree import source jobs/refused",
        "cp source/second/file jobs/empty",
    ] {
        let error = run_cli(&a, &format!("! {command} 2>&1"));
        assert!(error.contains("quota exceeded"), "{command}: {error}");
    }
    wait_for_usage(&b, "stripefold tree usage jobs", 3_000_000, 9);
    run_cli(&a, "stripefold tree remove jobs/clone; stripefold tree clone source jobs/next");
    wait_for_usage(&b, "stripefold tree usage jobs", 3_000_000, 9);
    run_command(&mut cluster.create_command(&["admin", "fsck"]));
}

#[test]
fn whiteout_counts_towards_the_inode_quota_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    run_cli(&a, "mkdir -p job/sub; touch job/{first,second}; stripefold quota set job --inodes 5");
    wait_for_usage(&a, "stripefold quota show job", 0, 4);
    let job = File::open(a.join("job")).unwrap();
    let rename = |source, target| renameat_with(&job, source, &job, target, RenameFlags::WHITEOUT);
    rename("first", "third").unwrap();
    assert_errno(rename("third", "refused"), libc::EDQUOT);
    assert_errno(rename("third", "sub/refused"), libc::EDQUOT);
    rename("third", "second").unwrap();
    wait_for_usage(&a, "stripefold quota show job", 0, 5);
}

#[test]
fn fsck_reports_a_wrong_total() {
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    run_script(&a, "mkdir -p tree/miscounted");
    let directory = InodeId(fs::metadata(a.join("tree/miscounted")).unwrap().ino());
    let batch = UsageBatch::from_contents_change(1, directory, TreeUsage::from_inode_count(7));
    let request = PushUsage { shard: directory.get_shard(), sender: directory.get_shard(), batch };
    let credentials = Some(cluster.get_state_directory().join("config/metadata-0.pem"));
    let options = ClusterOptions { credentials, ..cluster.local.get_cluster_options() };
    let tokio = tokio::runtime::Runtime::new().unwrap();
    let runtime = Runtime::from_tokio(tokio.handle().clone());
    let (deadline, network) =
        (runtime.now() + WAIT_TIMEOUT, options.create_network(&[Role::Node]).unwrap());
    let client = ClusterClient::new(runtime, network, options.load_config().unwrap());
    tokio.block_on(client.wait_for_map_version(1));
    tokio.block_on(client.call_leader(request.shard, &request, deadline)).unwrap();

    let output = cluster.create_command(&["admin", "fsck"]).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(!output.status.success(), "{report}");
    for expected in ["\"/tree/miscounted/\"", "inode_count: 8", "\n1 namespace errors"] {
        assert!(report.contains(expected), "{report}");
    }
}
