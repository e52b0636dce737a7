//! `stripefold policy`.

use std::fs;
use std::io::Read;
use std::time::{Duration, Instant};

use super::support::*;
use super::workspaces::run_fixture;
use crate::harness::{TestCluster, run_command, wait_until};

const LIST_FILES: &str = "find . -type f | sort";

#[test]
fn download_without_a_mount_counts_as_a_read() {
    let cluster = TestCluster::start();
    let mount = cluster.get_mountpoint(0);
    run_script(&mount, "echo data > file; touch -d '10 days ago' file");
    assert_eq!(
        run_command(&mut cluster.create_command(&["files", "get", "/file", "-"])).trim(),
        "data"
    );
    wait_until("the file has a new atime", || run_script(&mount, "find file -atime -1") == "file");
}

#[test]
fn pass_removes_what_find_selects_and_spares_open_files_links_and_snapshots() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=16").start();
    let [a, b] = cluster.get_mounts();
    let script = "mkdir -p logs/{split,a/b/c} staging; cd logs
        touch split/{old,new}{1..30} a/b/c/{old,new} ../staging/old-moved{1..20} ../old-linked
        echo data > old-open; ln -s absent old-symlink; ln ../old-linked a/
        mv ../staging/* a/b; find . -name 'old*' -exec touch -h -d '10 days ago' {} +
        stripefold snapshot create . before";
    let snapshot = run_cli_script(&a, script);
    let mut open_file = fs::File::open(b.join("logs/old-open")).unwrap();
    let (logs_a, logs_b) = (a.join("logs"), b.join("logs"));
    let all_files = run_script(&logs_b, LIST_FILES);
    let selected = run_script(&logs_a, "find * -type f -mtime +6 ! -name old-open | sort");
    let expected = run_script(&logs_a, r"find . -type f \( -mtime -7 -o -name old-open \) | sort");

    let output = run_cli_script(&a, "stripefold policy set logs --expire-after 7d --dry-run");
    assert_eq!(output, format!("{selected}\nWould remove 52 of 84 files (0 B); skipped 1 in use"));
    assert_eq!(run_cli_script(&a, "stripefold policy show logs --json"), "null");
    assert_eq!(run_script(&logs_b, LIST_FILES), all_files);

    run_cli_script(&a, "stripefold policy set logs --expire-after 7d; stripefold policy run logs");
    for logs in [&logs_a, &logs_b] {
        assert_eq!(run_script(logs, LIST_FILES), expected);
    }
    assert_eq!(run_script(&b, "stat -c %h old-linked; readlink logs/old-symlink"), "1\nabsent");
    assert_eq!(run_script(snapshot.as_ref(), LIST_FILES), all_files);
    let mut content = String::new();
    open_file.read_to_string(&mut content).unwrap();
    assert_eq!(content, "data\n");
    run_command(&mut cluster.create_command(&["admin", "fsck"]));

    for (arguments, message) in [
        ("set logs", "required arguments"),
        ("set logs --expire-after 7", "time unit needed"),
        ("set logs --expire-unused 0s", "would remove every file"),
        ("set logs --max-bytes 0", "would remove every file"),
        ("set old-linked --max-bytes 1GB", "Not a directory"),
        (&format!("set {snapshot} --max-bytes 1GB"), "Read-only"),
        ("run staging", "has no policy"),
    ] {
        let error = run_cli_script(&a, &format!("! stripefold policy {arguments} 2>&1"));
        assert!(error.contains(message), "{arguments}: {error}");
    }
    let output = run_cli_script(&b, "stripefold policy set logs --max-bytes 1GiB");
    assert!(output.starts_with("Expire after:  7days\nMax bytes:     1.0 GiB"), "{output}");
    let script = "stripefold policy remove logs; stripefold policy show logs --json";
    assert_eq!(run_cli_script(&a, script), "null");
}

#[test]
fn least_recently_used_files_go_first_and_a_new_clone_is_not_unused() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let script = r#"mkdir -p cache source; cd cache
        head -c 3000 /dev/zero > ../source/file; touch -d '1 year ago' ../source/file
        for name in {1..9}; do head -c 1000 /dev/zero > $name; done
        cat {9..1} > /dev/null
        stripefold policy set . --max-bytes 6500 > /dev/null; stripefold policy run . > /dev/null
        echo *
        stripefold tree clone ../source clone; stripefold policy run . > /dev/null"#;
    assert_eq!(run_cli_script(&a, script), "1 2 3 4 5 6");
    assert_eq!(run_script(&b, "cd cache; echo * clone/*"), "1 2 3 clone clone/file");
}

#[test]
fn files_of_a_new_clone_are_not_unused_after_its_root_is_purged() {
    let cluster = TestCluster::configure().with_setting("garbage_retention=1s").start();
    let [a, b] = cluster.get_mounts();
    let script =
        "mkdir -p cache source/objects; echo data > source/objects/file; echo data > cache/old
        stripefold tree clone source clone; mv clone/objects cache/";
    run_cli_script(&a, script);
    let root = open_with_flags(&a.join("clone"), libc::O_PATH);
    fs::remove_dir(b.join("clone")).unwrap();
    wait_until("the root of the clone is purged", || root.metadata().is_err());
    let script = "stripefold policy set cache --max-bytes 5 > /dev/null
        stripefold policy run cache > /dev/null; find cache -type f";
    assert_eq!(run_cli_script(&a, script), "cache/objects/file");
}

#[test]
fn files_that_an_update_has_just_imported_are_not_unused() {
    let cluster = TestCluster::start();
    let script = "mkdir cache source; echo data > source/file
        touch -d '30 days ago' source/file; echo data > cache/old; touch -d '30 days ago' cache/old
        stripefold tree import source cache/import --update > /dev/null
        stripefold policy set cache --max-bytes 5 > /dev/null
        stripefold policy run cache > /dev/null; find cache -type f -mtime +29";
    assert_eq!(run_cli_script(&cluster.get_mountpoint(0), script), "cache/import/file");
}

#[test]
fn unused_file_expires_but_a_new_clone_and_a_new_import_stay() {
    const CLOCK_TOLERANCE: Duration = Duration::from_secs(1);
    let cluster = TestCluster::start();
    // On a slow machine the new files can reach the age too. The next attempt then doubles it.
    for age_seconds in (3..).map(|exponent| 1 << exponent) {
        let age = Duration::from_secs(age_seconds);
        let directory = cluster.get_mountpoint(0).join(age_seconds.to_string());
        fs::create_dir(&directory).unwrap();
        let script = "mkdir cache cloned imported; echo data | tee cache/old {cloned,imported}/file
            touch -d '30 days ago' {cloned,imported}/file";
        run_script(&directory, script);
        std::thread::sleep(age + CLOCK_TOLERANCE);

        let start = Instant::now();
        let script = format!(
            "stripefold tree clone cloned cache/clone
            stripefold tree import imported cache/import --update
            stripefold policy set cache --expire-unused {age_seconds}s"
        );
        run_cli_script(&directory, &script);
        wait_until("the unused file expires", || !fs::exists(directory.join("cache/old")).unwrap());
        run_cli_script(&directory, "stripefold policy run cache; stripefold policy remove cache");
        if start.elapsed() + CLOCK_TOLERANCE < age {
            let files = run_script(&directory.join("cache"), LIST_FILES);
            assert_eq!(files, "./clone/file\n./import/file");
            break;
        }
    }
}

#[test]
fn eviction_takes_unused_files_before_a_new_clone_and_only_the_excess_of_that() {
    let cluster = TestCluster::start();
    let script = r#"mkdir cache source
        for name in cache/unused source/{1..3}; do head -c 1000 /dev/zero > $name; done
        touch -d '30 days ago' source/*; touch -d '7 days ago' cache/unused
        stripefold tree clone source cache/clone
        stripefold policy set cache --max-bytes 2500 > /dev/null
        stripefold policy run cache > /dev/null
        ls cache; ls cache/clone | wc -l"#;
    assert_eq!(run_cli_script(&cluster.get_mountpoint(0), script), "clone\n2");
}

#[test]
fn pass_skips_a_kept_workspace_until_its_job_ends_or_dies() {
    let builder = TestCluster::configure().with_setting("lease_term=1s");
    run_fixture(&builder.with_setting("session_timeout=2s").start(), "kept_expiry", "");
}

#[test]
fn eviction_takes_an_unused_clone_before_files_that_were_written_after_it() {
    let cluster = TestCluster::start();
    let script = r#"mkdir cache source
        head -c 1000 /dev/zero > source/file; stripefold tree clone source cache/clone
        head -c 1000 /dev/zero > cache/new
        stripefold policy set cache --max-bytes 1500 > /dev/null
        stripefold policy run cache > /dev/null
        find cache -type f"#;
    assert_eq!(run_cli_script(&cluster.get_mountpoint(0), script), "cache/new");
}

#[test]
fn pass_has_only_the_permissions_of_its_setter_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    let run = |script: &str| {
        let prelude = r#"run_as() { setpriv --reuid $1 --regid $1 --clear-groups env "${@:2}"; }"#;
        run_cli_script(&a, &format!("{prelude}\n{script}"))
    };
    run("mkdir -p top/t/{own,foreign,sticky,hidden}; cd top/t
        touch -d '1 year ago' {own,foreign,sticky,hidden}/{mine,other}
        chown 1000 . own */mine; chmod 1777 sticky; chmod 733 hidden");
    for (script, message) in [
        ("run_as 1001 stripefold policy set top/t --expire-after 1d", "not permitted"),
        ("run_as 1001 stripefold policy set top/t --expire-after 1d --dry-run", "not permitted"),
    ] {
        let error = run(&format!("! {script} 2>&1"));
        assert!(error.contains(message), "{script}: {error}");
    }
    let output = run("run_as 1000 stripefold policy set top/t --expire-after 1d
        stripefold policy run top/t");
    assert!(output.ends_with("skipped 4 for lack of permission"), "{output}");
    let expected = "foreign/mine foreign/other hidden/mine hidden/other sticky/other";
    assert_eq!(run("cd top/t; echo */*"), expected);

    let error = run("chmod 700 top; touch -d '1 year ago' top/t/own/late
        ! stripefold policy run top/t 2>&1; ls top/t/own/late");
    assert!(error.contains("Permission denied"), "{error}");
    let error = run("chmod 755 top; stripefold policy set top/t --expire-after 2y
        ! run_as 1000 stripefold policy remove top/t 2>&1");
    assert!(error.contains("not permitted"), "{error}");
}

#[test]
fn cluster_enforces_a_policy_without_a_mount_while_nodes_fail() {
    let cluster = TestCluster::configure().with_mounts(1).start();
    let mount = cluster.get_mountpoint(0);
    let script = "mkdir -p logs/{1..8}; touch logs/{1..8}/{1..20}
        touch -d tomorrow logs/kept; stripefold policy set logs --expire-after 5s";
    run_cli_script(&mount, script);
    cluster.signal_process("mount-0", rustix::process::Signal::TERM);
    cluster.kill_process("storage-0");
    for name in ["metadata-0", "metadata-1", "metadata-2"] {
        cluster.kill_process(name);
        cluster.start_process(name);
    }
    let mut list_files = cluster.create_command(&["files", "list", "/logs/1"]);
    wait_until("the files expire", || run_command(&mut list_files).is_empty());
    cluster.start_stopped_processes();
    wait_until("all files expire", || run_script(&mount, LIST_FILES) == "./logs/kept");
    run_command(&mut cluster.create_command(&["admin", "fsck"]));
}
