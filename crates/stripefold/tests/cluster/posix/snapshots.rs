//! `stripefold snapshot`, and `tree clone` of a live tree.

use std::path::Path;

use super::support::*;
use crate::harness::{TestCluster, run_command, wait_until};

pub const CREATE_TREE: &str = "
    mkdir -p parent/tree/{split/{1..30},empty}; cd parent/tree
    for index in {1..30}; do head -c ${index}000 /dev/urandom > split/$index/packed; done
    head -c 5M /dev/urandom > large; ln large split/link; ln -s large symlink; mkfifo fifo
    mkdir split/1/inner; ln split/1/packed split/1/inner/link
    for index in {1..20}; do dd if=large of=sparse bs=70k count=1 seek=${index}0 conv=notrunc status=none; done
    touch $'\\xff\\nname'; chmod 4751 large; head -c 9000 /dev/urandom > staged";

pub fn describe_tree(path: &Path) -> String {
    let script = "find . -printf '%p %y %m %U %n %T@ %l\\n' -type f -printf '%p %s %b\\n' \
                  -exec sha256sum {} + | LC_ALL=C sort | cat -v";
    run_script(path, script)
}

#[test]
fn snapshot_undoes_a_recursive_removal_and_returns_its_space() {
    let cluster = TestCluster::configure()
        .with_setting("garbage_retention=1s")
        .with_setting("directory_split_entries=16")
        .start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, CREATE_TREE);
    warm_caches(|| [&a, &b].iter().for_each(|mount| assert!(!mount.join(".snapshots").exists())));
    let path = run_cli_script(&a, "stripefold snapshot create parent/tree first");
    let other_path = b.join(Path::new(&path).strip_prefix(&a).unwrap());
    let expected = describe_tree(&a.join("parent/tree"));
    assert_eq!(describe_tree(&other_path), expected);
    run_cli_script(
        &b,
        "stripefold tree clone parent/tree lazy; stripefold tree clone lazy live; stripefold tree remove lazy",
    );
    assert_eq!(describe_tree(&a.join("live")), expected);
    let output = run_cli_script(&a, "! stripefold snapshot create parent/tree first 2>&1");
    assert!(output.contains("exists"), "{output}");
    assert_errno(save_file(other_path.join("large"), "x"), libc::EROFS);
    assert_errno(std::fs::remove_file(other_path.join("large")), libc::EROFS);
    assert_errno(std::fs::rename(b.join(".snapshots"), b.join("moved")), libc::EPERM);
    // The whole file system, without the first snapshot.
    assert_eq!(run_cli_script(&a, "ls -A $(stripefold snapshot create . first)"), "live\nparent");

    let script = format!(
        "rm -r parent live; stripefold snapshot delete . first
        stripefold tree clone {path} restored; stripefold snapshot list parent/tree"
    );
    let listing = run_cli_script(&a, &script);
    assert!(listing.starts_with("first ") && listing.ends_with(&path), "{listing}");
    run_command(&mut cluster.create_command(&["admin", "fsck"]));
    run_cli_script(&a, &format!("stripefold snapshot delete {path}"));
    assert!(!Path::new(&path).exists() && !other_path.exists());
    assert_eq!(describe_tree(&b.join("restored")), expected);
    run_script(&a, "rm -r restored");
    wait_until("all space returns", || cluster.get_status().stored_bytes == 0);
}

#[test]
fn snapshot_exposes_nothing_that_its_source_or_an_ancestor_hid_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    let run_as = |uid, script: &str| {
        let user = format!("setpriv --reuid {uid} --regid {uid} --clear-groups");
        run_cli_script(&a, &format!("{user} sh -ec '{script}' 2>&1 || true"))
    };
    run_as(
        1000,
        "mkdir -p home/tree public; echo text | tee home/tree/file > public/file; chmod 700 home",
    );
    run_script(&a, "install -m 4755 /dev/null public/program");
    let [hidden, public] = ["home/tree", "public"]
        .map(|path| run_as(1000, &format!("stripefold snapshot create {path} name")));
    run_as(1000, "touch public/private; chmod 600 public/private; rm -r home");
    assert_eq!(run_as(1000, &format!("cat {hidden}/file")), "text");
    assert_eq!(run_as(1001, &format!("cat {public}/file")), "text");
    assert_eq!(run_as(1001, &format!("stat -c %a {public}/program")), "755");
    let listing = run_as(1001, "stripefold snapshot list");
    assert!(listing.contains(&public) && !listing.contains("tree"), "{listing}");
    for (script, expected) in [
        (format!("cat {hidden}/file"), "Permission denied"),
        (format!("stripefold tree clone {hidden} copy"), "Permission denied"),
        (format!("stripefold tree clone $(dirname $(dirname {hidden})) copy"), "Permission denied"),
        ("stripefold tree clone public copy".into(), "Permission denied"),
        ("stripefold snapshot create public other".into(), "Permission denied"),
        (format!("stripefold snapshot delete {public}"), "another user"),
    ] {
        let output = run_as(1001, &script);
        assert!(output.contains(expected), "{script}: {output}");
    }
    assert_eq!(run_as(1000, "stripefold snapshot delete home/tree name"), "");
}

#[test]
fn schedule_runs_on_the_metadata_nodes() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_cli_script(&a, "mkdir tree; stripefold snapshot schedule tree often --every 1s --keep 1");
    let list_registry = || -> serde_json::Value {
        serde_json::from_str(&run_cli_script(&b, "stripefold snapshot list --json")).unwrap()
    };
    let get_oldest_name = || list_registry()["snapshots"][0]["name"].clone();
    wait_until("a snapshot exists", || get_oldest_name().is_string());
    let first_name = get_oldest_name();
    wait_until("it is replaced", || get_oldest_name() != first_name);
    let get_status = || run_command(&mut cluster.create_command(&["status"]));
    let count_failing_schedules = || -> f64 {
        let read_gauge =
            |name| cluster.read_metric(name, "stripefold_metadata_failing_snapshot_schedules");
        ["metadata-0", "metadata-1", "metadata-2"].map(read_gauge).iter().sum()
    };
    assert!(list_registry()["schedules"][0]["failure"].is_null());
    run_script(&a, "rmdir tree");
    wait_until("the gauge counts the failure", || count_failing_schedules() == 1.0);
    for read_output in
        [&get_status as &dyn Fn() -> _, &|| run_cli_script(&b, "stripefold snapshot list")]
    {
        wait_until("the output names the schedule and the cause", || {
            read_output()
                .lines()
                .any(|line| line.contains("often") && line.contains("No such file"))
        });
    }
    run_cli_script(&b, "stripefold snapshot unschedule tree often");
    wait_until("the failure is gone", || count_failing_schedules() == 0.0);
    assert!(!get_status().contains("often"));
    assert_eq!(list_registry()["schedules"], serde_json::json!([]));
    assert!(get_oldest_name().as_str().unwrap().starts_with("often-2"));
}

#[test]
fn snapshot_directory_name_is_reserved() {
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    // In an owned tree, creates and renames are acknowledged before a node sees them.
    run_cli_script(&a, "stripefold tree own .; mkdir -p tree/.snapshots; touch file{,{1..20}}");
    for command in [
        "touch",
        "mv file",
        "mkdir",
        "mkfifo",
        "ln file",
        "ln -s tree",
        "mv tree",
        "stripefold tree clone tree",
        "stripefold tree import tree",
    ] {
        let output = run_cli_script(&a, &format!("! {command} .snapshots 2>&1"));
        assert!(output.contains("not permitted"), "{command}: {output}");
    }
    let path = run_cli_script(&a, "stripefold snapshot create tree name");
    assert_eq!(list_names(&path), [".snapshots"]);
    let output = run_cli_script(&a, &format!("! stripefold tree own {path} 2>&1"));
    assert!(output.contains("Read-only"), "{output}");
}

#[test]
fn snapshot_from_another_directory_is_as_private_as_its_source_needs_root() {
    require_root();
    let cluster = TestCluster::configure().with_storage_nodes(6).with_mounts(1).start();
    let script = "mkdir -m 700 private acl jobs; mkdir -m 755 public jobs/open; setfacl -m u:1001:rx acl
        mkdir -m 755 shared; setfacl -m u:1002:rwx shared; mkdir -m 750 team jobs/team; chgrp 1001 team jobs/team
        mkdir -m 700 jobs/closed; for job in open closed team; do install -m 644 /dev/null jobs/$job/key; done
        for pair in private:open acl:open acl:closed public:open public:closed shared:team team:team; do
            source=${pair%:*} job=${pair#*:}
            snapshot=$(stripefold snapshot create $source $job --from jobs/$job)
            for uid in 1000 1001; do
                ! setpriv --reuid $uid --regid $uid --clear-groups test -r .snapshots${snapshot#*/.snapshots}/key || echo $pair $uid
            done
        done
        (! stripefold snapshot create acl team --from jobs/team 2>&1) | grep -o 'different groups'";
    let readers = run_cli_script(&cluster.get_mountpoint(0), script);
    assert_eq!(
        readers,
        "acl:open 1001\npublic:open 1000\npublic:open 1001\nshared:team 1001\nteam:team 1001\ndifferent groups"
    );
}

#[test]
fn snapshot_neither_escapes_a_quota_nor_fills_that_of_another_user_needs_root() {
    require_root();
    let cluster = TestCluster::configure().with_storage_nodes(6).with_mounts(1).start();
    let script = "as_user() { setpriv --reuid $1 --regid $1 --clear-groups stripefold snapshot create ${@:2} 2>&1; }
        mkdir -p -m 755 home home/user; chown 1000 home/user; stripefold quota set home/user --bytes 10MiB
        own=$(as_user 1000 home/user own)
        (! as_user 1000 .snapshots${own#*/.snapshots} copy) | grep -o 'snapshot of a snapshot'
        (! as_user 1000 home parent) | grep -o 'contains a quota'
        (! as_user 1001 home/user reader) | grep -o 'needs write access'
        chmod 777 home/user; as_user 1001 home/user writer > /dev/null
        stripefold snapshot create home root > /dev/null";
    let expected = "snapshot of a snapshot\ncontains a quota\nneeds write access";
    assert_eq!(run_cli_script(&cluster.get_mountpoint(0), script), expected);
}
