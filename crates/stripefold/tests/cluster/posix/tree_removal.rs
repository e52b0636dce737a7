//! `stripefold tree remove`, and the credentials that the command channel carries.

use std::fs;
use std::os::unix::fs::FileExt;

use super::support::*;
use crate::harness::{TestCluster, run_command, wait_until};

#[test]
fn tree_vanishes_on_all_mounts_while_open_files_and_outside_links_stay() {
    let cluster = TestCluster::configure()
        .with_setting("garbage_retention=2s")
        .with_setting("directory_split_entries=16")
        .start();
    let [a, b] = cluster.get_mounts();
    let deep_path = format!("tree/{}", "d/".repeat(80));
    fs::create_dir_all(a.join(&deep_path)).unwrap();
    run_script(&b, "mkdir -p tree/split/{1..40}; touch tree/split/{1..40}/file");
    let content = generate_content(1, 300_000);
    save_file(a.join("tree/split/1/open"), &content).unwrap();
    save_file(a.join("outside"), &content).unwrap();
    run_script(&a, "for index in {1..40}; do ln outside tree/split/$index/link; done");
    let open_file = open_read_write(b.join("tree/split/1/open"));
    let deep_directory = fs::File::open(b.join(&deep_path)).unwrap();
    warm_caches(|| [&a, &b].iter().for_each(|mount| assert!(mount.join(&deep_path).exists())));

    run_cli_script(&a, "stripefold tree remove tree/");
    assert!(!a.join("tree").exists() && !b.join("tree").exists());
    assert_errno(rustix::fs::mkdirat(&deep_directory, "new", 0o777.into()), libc::ENOENT);
    run_command(&mut cluster.create_command(&["admin", "fsck"]));
    assert_eq!(run_script(&b, "stat -c %h outside"), "1");
    assert_eq!(fs::read(b.join("outside")).unwrap(), content);
    let stored_bytes = cluster.get_status().stored_bytes;
    run_cli_script(&a, "stripefold tree remove outside");
    wait_until("the link's space returns", || cluster.get_status().stored_bytes != stored_bytes);
    let mut actual = vec![0; content.len()];
    open_file.read_exact_at(&mut actual, 0).unwrap();
    assert_eq!(actual, content);
    open_file.write_all_at(b"more", 0).unwrap();
    close_file(open_file).unwrap();
    wait_until("all space returns", || cluster.get_status().stored_bytes == 0);
}

#[test]
fn removal_succeeds_exactly_when_rm_does_and_otherwise_changes_nothing_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    let user = "setpriv --reuid 1000 --regid 1000 --groups 50";
    let sticky = "chown 0 t/a/b; chmod 1777 t/a/b";
    for (index, (setup, prefix, is_permitted)) in [
        ("chown 0 t/a/b/file; chmod 0 t/a/b/file", user, true),
        ("mkdir -m 0 t/a/empty", user, true),
        ("chmod 555 t/a/b", user, false),
        ("chmod 333 t/a/b", user, false),
        ("chmod 666 t/a/b", user, false),
        ("chown 0:50 t/a/b; chmod 770 t/a/b", user, true),
        ("chown 0:50 t/a/b; chmod 707 t/a/b", user, false),
        (sticky, user, true),
        (&format!("{sticky}; chown 7 t/a/b/file"), user, false),
        ("chown 0 .", user, false),
        ("chown 0 . t; chmod 1777 . t", user, false),
        ("chmod 0 t/a", "env", true),
        ("", "setpriv --bounding-set -all", false),
        ("chown 0 t/a/b", &format!("{user} unshare --map-root-user"), false),
        ("", "unshare -m sh -c 'mount -o bind,ro . $PWD; cd $PWD; \"$@\"' -", false),
    ]
    .into_iter()
    .enumerate()
    {
        let remove_tree = |label: &str, command: &str| {
            let script = format!(
                "mkdir -p {label}{index}/t/a/b; cd {label}{index}; touch t/file t/a/b/file
                 chown -R 1000:1000 .; {setup}
                 {prefix} {command} t || true; find . -mindepth 1 | wc -l"
            );
            run_cli_script(&a, &script)
        };
        assert_eq!(remove_tree("rm", "rm -rf") == "0", is_permitted, "rm: {setup}; {prefix}");
        let expected = if is_permitted { "0" } else { "5" };
        assert_eq!(remove_tree("tree", "stripefold tree remove"), expected, "{setup}; {prefix}");
    }
}

#[test]
fn bad_paths_get_clear_errors() {
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    run_script(&a, "mkdir -p tree/sub; ln -s tree link");
    for (path, expected) in [
        ("absent", "No such file"),
        ("tree/.", "does not end in a name"),
        ("tree/sub/..", "does not end in a name"),
        ("$PWD", "is not on a Stripefold mount"),
    ] {
        let error = run_cli_script(&a, &format!("! stripefold tree remove {path} 2>&1"));
        assert!(error.contains(expected), "{path}: {error}");
    }
    assert_eq!(run_cli_script(&a, "stripefold tree remove link; find *"), "tree\ntree/sub");
}

#[test]
fn lazy_directories_are_materialized_only_if_their_summary_leaves_doubt_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    let count_materialized_records = || -> f64 {
        let name = "stripefold_metadata_materialized_records";
        (0..3).map(|index| cluster.read_metric(&format!("metadata-{index}"), name)).sum()
    };
    let import_and_remove = |setup: &str| {
        let script = format!(
            "{setup}; stripefold tree import source tree
             setpriv --reuid 1000 stripefold tree remove tree || find tree -type f"
        );
        run_cli_script(&a, &script)
    };
    let setup = "mkdir -p source/a/b/{c,empty}; touch source/a/b/c/file; chown -R 1000 source";
    assert_eq!((import_and_remove(setup), count_materialized_records()), (String::new(), 0.0));
    assert_eq!(import_and_remove("chmod 0 source/a/b/empty"), "");
    assert!(count_materialized_records() > 0.0);
    assert_eq!(import_and_remove("chmod 555 source/a/b/c"), "tree/a/b/c/file");
}

#[test]
fn removal_lowers_the_link_count_of_a_split_parent() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=16").start();
    let mounts = cluster.get_mounts();
    run_script(&mounts[0], "mkdir -p split/{1..40}");
    let read_link_counts = || mounts.each_ref().map(|mount| run_script(mount, "stat -c %h split"));
    for index in 1..=4 {
        warm_caches(|| drop(read_link_counts()));
        run_cli_script(&mounts[0], &format!("stripefold tree remove split/{index}"));
        assert_eq!(read_link_counts(), [42 - index; 2].map(|count| count.to_string()));
    }
}

#[test]
fn tree_with_a_mount_point_is_refused_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir -p 'tree/a b' tree2 view; echo data > 'tree/a b/file'; ln -s . link");
    let remove_after = |setup: &str| {
        let script = format!("{setup}; stripefold tree remove link/tree 2>&1 || true");
        run_cli_script(&a, &format!("unshare --mount bash -ec \"{script}\""))
    };
    for (setup, mountpoint) in [
        ("mount -t tmpfs none 'tree/a b'", "tree/a b"),
        ("mount --bind -o ro tree tree", "tree"),
        ("mount --bind -o ro tree/*/file tree/*/file", "tree/a b/file"),
        ("mount --bind tree view; mount -t tmpfs none 'view/a b'", "view/a b"),
    ] {
        let output = remove_after(setup);
        let expected =
            format!("{:?} is a mount point: Device or resource busy", a.join(mountpoint));
        assert!(output.contains(&expected), "{setup}: {output}");
        assert_eq!(fs::read(b.join("tree/a b/file")).unwrap(), b"data\n");
    }
    assert_eq!(remove_after("mount -t tmpfs none tree2"), "");
    assert!(!b.join("tree").exists());
}

#[test]
fn mount_of_another_namespace_is_detached_as_by_rm_and_keeps_its_files_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let (local, mount) = (cluster.get_state_directory(), cluster.get_mountpoint(0));
    for (directory, command) in [(local, "rm -rf"), (&mount, "stripefold tree remove")] {
        let script = format!(
            r#"mkdir -p tree/mountpoint source; echo data > source/file
            coproc unshare --mount sh -ec 'mount --bind source tree/mountpoint; echo
                read line; grep -c "$PWD/tree" /proc/self/mountinfo || true; read line'
            read <&${{COPROC[0]}}; {command} tree; test ! -e tree
            echo >&${{COPROC[1]}}; read mount_count <&${{COPROC[0]}}; echo >&${{COPROC[1]}}; wait
            echo $mount_count $(< source/file)"#
        );
        assert_eq!(run_cli_script(directory, &script), "0 data", "{command}");
    }
}
