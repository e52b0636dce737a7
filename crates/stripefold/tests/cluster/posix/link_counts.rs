//! The kernel's own decrement of the link count, when a file loses one of several names.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::{AtFlags, StatxFlags};

use super::helper_threads::build_mount_script;
use super::support::*;
use crate::harness::{TestCluster, create_directory};

/// Unlinks `path`, after renaming another file over it if `should_replace` is set.
fn remove_link(path: &Path, should_replace: bool) {
    if should_replace {
        let source = path.with_extension("new");
        save_file(&source, "").and_then(|()| fs::rename(&source, path)).unwrap();
    }
    fs::remove_file(path).unwrap();
}

/// Unlike `fstat`, this needs no new ctime, so the kernel can answer it after a removal.
fn get_link_count(file: &File) -> u32 {
    rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::NLINK).unwrap().stx_nlink
}

#[test]
fn link_succeeds_after_the_removal_of_a_second_name_during_stat() {
    let cluster = TestCluster::configure().start();
    let [a, _] = cluster.get_mounts();
    let path = a.join("file");
    let file = File::options().append(true).create(true).open(&path).unwrap();
    let use_file = |thread_index, _| match thread_index {
        0 => (&file).write_all(b"x").and_then(|()| file.sync_all()).unwrap(),
        1 => assert_ne!(fs::metadata(&path).unwrap().nlink(), 0),
        _ => assert!(matches!(get_link_count(&file), 1..=3)),
    };
    let repeat_links = |name: &str| {
        for round in 0..100 {
            // The directories are on different shards.
            let link = a.join(format!("{name}{}/link", round / 10));
            fs::create_dir_all(link.parent().unwrap()).unwrap();
            fs::hard_link(&path, &link).unwrap();
            remove_link(&link, round % 2 == 1);
        }
    };
    repeat_during(3, use_file, || {
        run_concurrently(|| repeat_links("first"), || repeat_links("second"));
    });
    assert_eq!(get_link_count(&file), 1);
}

#[test]
fn link_succeeds_after_the_removal_of_a_link_of_another_mount() {
    let cluster = TestCluster::configure().start();
    let [a, b] = cluster.get_mounts();
    save_file(a.join("file"), "data").unwrap();
    // The kernel ignores most attributes of a file whose pages can be mapped.
    let file = open_read_write(a.join("file"));
    file.read_exact_at(&mut [0; 4], 0).unwrap();
    for round in 0..8 {
        fs::hard_link(b.join("file"), b.join("remote")).unwrap();
        remove_link(&a.join("remote"), round % 2 == 1);
        fs::hard_link(a.join("file"), a.join("local")).unwrap();
        fs::remove_file(a.join("local")).unwrap();
        assert_eq!(get_link_count(&file), 1);
    }
    fs::remove_file(a.join("file")).unwrap();
    assert_eq!(get_link_count(&file), 0);
}

#[test]
fn moved_mount_applies_a_remote_chmod_after_the_removal_of_a_second_name_needs_root() {
    require_root();
    let (cluster, directory) = (TestCluster::start(), create_directory());
    // The busy loop gives the mount no evidence that the kernel has decremented the count.
    let script = r#"
        mkdir original moved
        "$@" "$PWD/original" >&2 &
        trap 'umount -l original moved || true; wait' EXIT
        until mountpoint -q original; do kill -0 $!; sleep 0.05; done
        install -m 644 /dev/null original/file
        mount --bind original moved; umount -l original
        for mode in 600 644 600 644; do
            ln moved/file moved/link
            read pid < <(exec timeout 60 python3 -c 'import os
os.unlink("moved/link"); print(os.getpid(), flush=True)
while True: pass')
            chmod $mode "$REMOTE/file"
            (cd moved; setpriv --reuid 1001 cat file 2> /dev/null) && echo allowed || echo denied
            kill $pid
        done"#;
    let mut command = build_mount_script(&cluster, directory.path(), script);
    let output = capture_output(command.env("REMOTE", cluster.get_mountpoint(0)));
    assert_eq!(output, "denied\nallowed\ndenied\nallowed");
}
