//! `stripefold files`.

use std::io::{Read, Write};
use std::process::Stdio;

use super::support::*;
use super::tree_import::{CREATE_SOURCE, DESCRIBE_DETAILS, DESCRIBE_TREE};
use crate::harness::{TestCluster, create_directory, generate_bytes, run_command, wait_until};

#[test]
fn transfers_without_a_mount_are_exact_and_whole_or_absent() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let ([a, _], options) = (cluster.get_mounts(), cluster.local.get_cluster_options());
    let run_commands = |script: &str| {
        let setup = format!("export STRIPEFOLD_CONFIG_DIR={:?}", options.config_directory);
        run_cli_script(local.path(), &format!("{setup}; set -o pipefail; umask 022\n{script}"))
    };
    run_script(local.path(), CREATE_SOURCE);
    run_commands(
        "stripefold files put source /tree; mkdir copy
         stripefold files get /tree - | zstd | stripefold files put --extract - second
         stripefold files get second archive; tar xpf archive --xattrs --xattrs-include '*' -C copy",
    );
    let script = [DESCRIBE_TREE, DESCRIBE_DETAILS].concat();
    let expected = run_script(&local.path().join("source"), &script);
    for tree in [a.join("tree"), a.join("second"), local.path().join("copy")] {
        assert_eq!(run_script(&tree, &script), expected, "{tree:?}");
    }

    run_script(&a, "mkdir results; ln -s ../results tree/latest; ln -s loop tree/loop");
    let output = run_commands(
        "echo old | stripefold files put - /results/file; stripefold files get /results/file -
         chmod 775 source/large; stripefold files put source/large /tree/latest/file
         stripefold files get /results/file file; cmp file source/large; stat -c %a file",
    );
    assert_eq!(output, "old\n755");

    let mut command = cluster.create_command(&["files", "put", "-", "/results/file"]);
    let mut child = command.stdin(Stdio::piped()).spawn().unwrap();
    child.stdin.as_mut().unwrap().write_all(&generate_bytes(1, 12 << 20)).unwrap();
    child.kill().unwrap();
    child.wait().unwrap();
    for (arguments, expected) in [
        ("put --extract <(head -c 99999 archive) /results/new", "truncated"),
        ("put file /results", "Is a directory"),
        ("put file /tree/latest/", "names a directory"),
        ("put - /results/file/. </dev/null", "names a directory"),
        ("put file /results/absent/", "names a directory"),
        ("put source /results/file", "File exists"),
        ("put file /results/absent/new", "\"absent\" does not exist"),
        ("get /tree/loop file", "loop"),
        ("get /tree/symlink file", "above the root"),
    ] {
        let error = run_commands(&format!("! stripefold files {arguments} 2>&1"));
        assert!(error.contains(expected), "{arguments}: {error}");
    }
    let script = format!(
        "stripefold quota set {a:?}/results --bytes 10MB; ! stripefold files put file /results/new 2>&1"
    );
    assert!(run_commands(&script).contains("uota exceeded"));
    run_commands(&format!("cmp file source/large; cmp file {a:?}/results/file"));
    assert_eq!(list_names(&a), ["results", "second", "tree"]);
    let listing = run_commands("stripefold files list /results --json");
    let [row]: [serde_json::Value; 1] = serde_json::from_str(&listing).unwrap();
    assert_eq!((row["name"].as_str(), row["bytes"].as_u64()), (Some("file"), Some(9_000_000)));
    run_command(&mut cluster.create_command(&["admin", "fsck"]));
}

#[test]
fn download_reads_the_entries_that_replace_listed_ones() {
    let (cluster, local) = (TestCluster::start(), create_directory());
    let [a, _] = cluster.get_mounts();
    // The pipe blocks in the first file, and the last one is beyond the prefetched files.
    run_script(
        &a,
        "mkdir -p tree/directory; cd tree; truncate -s 8M a; touch $(seq -f f%g 80)
         echo old >z; echo old >directory/file",
    );
    let mut command = cluster.create_command(&["files", "get", "/tree", "-"]);
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let (mut output, mut archive) = (child.stdout.take().unwrap(), vec![0; 512]);
    output.read_exact(&mut archive).unwrap();
    run_script(
        &a,
        "echo new >new; mv new tree/z
         mv tree/directory old; mkdir tree/directory; echo new >tree/directory/file",
    );
    output.read_to_end(&mut archive).unwrap();
    assert!(child.wait().unwrap().success());
    std::fs::write(local.path().join("archive"), archive).unwrap();
    assert_eq!(run_script(local.path(), "tar xOf archive ./z ./directory/file"), "new\nnew");
}

#[test]
fn replacement_needs_only_one_free_inode() {
    let cluster = TestCluster::configure().with_storage_nodes(6).with_mounts(1).start();
    let root = cluster.get_mountpoint(0);
    run_cli_script(
        &root,
        "mkdir limited; echo old > limited/file; stripefold quota set limited --inodes 3",
    );
    let mut command = cluster.create_command(&["files", "put", "-", "/limited/file"]);
    assert!(command.stdin(Stdio::null()).status().unwrap().success());
    assert_eq!(run_script(&root, "wc -c < limited/file; ls -A limited"), "0\nfile");
}

#[test]
fn cluster_removes_what_a_killed_replacement_has_staged() {
    let cluster =
        TestCluster::configure().with_setting("session_timeout=2s").with_mounts(1).start();
    let root = cluster.get_mountpoint(0);
    save_file(root.join("file"), "old").unwrap();
    let has_staged_name = || list_names(&root).iter().any(|name| name != "file");
    wait_until("a command is killed before it has removed its staged name", || {
        let mut command = cluster.create_command(&["files", "put", "-", "/file"]);
        let mut child = command.stdin(Stdio::null()).spawn().unwrap();
        while child.try_wait().unwrap().is_none() && !has_staged_name() {}
        child.kill().unwrap();
        child.wait().unwrap();
        has_staged_name()
    });
    wait_until("the staged name is removed", || !has_staged_name());
}
