//! Directories that mount `b` moves to another parent while the kernel of `a` has their dentries.

use std::fs::{self, File};
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::fs::{CWD, RenameFlags};
use rustix::mount::{MountFlags, UnmountFlags};

use super::support::*;
use crate::harness::TestCluster;

const MOVE_COUNT: usize = 20;

/// Changes directories of a mount, with a name that no other call uses.
type Change = fn(&Path, &str);

fn create_and_rename(mount: &Path, name: &str, parents: [&str; 2]) {
    let [source, target] = parents.map(|parent| mount.join(parent).join(name));
    save_file(&source, "").unwrap();
    fs::rename(source, target).unwrap();
}

/// Returns how many of the first calls on a moved directory fail while 4 threads repeat `change`.
fn count_stale_errors(cluster: &TestCluster, label: &str, is_open: bool, change: Change) -> usize {
    let [a, b] = cluster.get_mounts().map(|mount| mount.join(label));
    run_script(&cluster.get_mountpoint(0), &format!("mkdir -p {label}/{{staging,final,x,y}}"));
    let is_stale = |index: &usize| {
        let [source, target] = ["staging", "final"].map(|parent| format!("{parent}/{index}"));
        fs::create_dir(b.join(&source)).unwrap();
        let _directory = Some(File::open(a.join(&source)).unwrap()).filter(|_| is_open);
        fs::rename(b.join(&source), b.join(&target)).unwrap();
        let error = fs::metadata(a.join(&target)).err();
        error.inspect(|error| assert_eq!(error.raw_os_error(), Some(libc::ESTALE))).is_some()
    };
    let mut error_count = 0;
    repeat_during(
        4,
        |thread_index, index| change(&a, &format!("{thread_index}-{index}")),
        || error_count = (0..MOVE_COUNT).filter(is_stale).count(),
    );
    eprintln!("{label}: {error_count} of {MOVE_COUNT} calls failed");
    error_count
}

#[test]
fn moved_directory_is_found_while_its_old_parent_is_being_changed() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    ["staging", "other", "final"].iter().for_each(|name| fs::create_dir(a.join(name)).unwrap());
    let rename_file = |index: usize| {
        let [source, target] = ["staging", "other"].map(|name| a.join(format!("{name}/f{index}")));
        save_file(&source, "").unwrap();
        fs::rename(&source, &target).unwrap();
    };
    repeat_during(
        1,
        |_, index| rename_file(index),
        || {
            for index in 0..30 {
                let [first, second, last] =
                    ["staging", "other", "final"].map(|name| format!("{name}/{index}"));
                fs::create_dir_all(b.join(&first).join("child")).unwrap();
                save_file(b.join(&first).join("child/file"), "content").unwrap();
                fs::metadata(a.join(&first).join("child/file")).unwrap();
                // The first mount has either moved the dentry itself, or has not seen a move.
                fs::rename([&a, &b][index % 2].join(&first), [&a, &b][index % 2].join(&second))
                    .unwrap();
                fs::rename(b.join(&second), b.join(&last)).unwrap();
                assert_eq!(fs::read(a.join(&last).join("child/file")).unwrap(), b"content");
            }
        },
    );
}

#[test]
fn moved_directory_is_found_while_renames_wait_for_its_new_parent() {
    let change: Change = |mount, name| create_and_rename(mount, name, ["staging", "final"]);
    assert_eq!(count_stale_errors(&TestCluster::start(), "renames", false, change), 0);
}

#[test]
fn rename_can_be_the_first_call_on_two_moved_directories() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir -p staging/{first/1,second/2} x y");
    run_script(&b, "mv staging/first x/; mv staging/second y/");
    let (first, second) = (a.join("x/first"), a.join("y/second"));
    rustix::fs::renameat_with(CWD, &first, CWD, &second, RenameFlags::EXCHANGE).unwrap();
    assert_eq!([list_names(first), list_names(second)], [["2"], ["1"]]);
}

#[test]
fn open_moved_directory_is_found_while_changes_saturate_the_locks() {
    let cluster = TestCluster::start();
    let changes: [(&str, Change); 4] = [
        ("creates", |mount, name| save_file(mount.join("staging").join(name), "").unwrap()),
        ("unrelated", |mount, name| create_and_rename(mount, name, ["x", "y"])),
        ("renames", |mount, name| create_and_rename(mount, name, ["staging", "final"])),
        ("processes", |mount, name| {
            run_script(mount, &format!("touch staging/{name}; mv staging/{name} final/"));
        }),
    ];
    for (label, change) in changes {
        // Nearly all fail without the barrier. With it, one can fail if a thread gets no CPU for 10 ms.
        assert!(count_stale_errors(&cluster, label, true, change) <= MOVE_COUNT / 4, "{label}");
    }
}

#[test]
fn open_moved_directory_is_found_after_a_slow_unrelated_rename() {
    let cluster = TestCluster::configure().with_setting("lease_term=30s").with_mounts(3).start();
    let [a, b, c] = [0, 1, 2].map(|index| cluster.get_mountpoint(index));
    run_script(&a, "mkdir -p staging/moved final x y; touch x/file");
    let _directory = File::open(a.join("staging/moved")).unwrap();
    fs::rename(b.join("staging/moved"), b.join("final/moved")).unwrap();
    thread::sleep(Duration::from_millis(500));
    warm_caches(|| assert!(c.join("x/file").exists()));
    cluster.pause_process("mount-2");
    thread::scope(|scope| {
        let rename = scope.spawn(|| fs::rename(a.join("x/file"), a.join("y/file")));
        thread::sleep(Duration::from_millis(500));
        let lookup = scope.spawn(|| fs::metadata(a.join("final/moved")));
        thread::sleep(Duration::from_secs(3));
        let is_rename_pending = !rename.is_finished();
        cluster.resume_process("mount-2");
        assert!(is_rename_pending, "the rename did not wait for the paused mount");
        rename.join().unwrap().unwrap();
        lookup.join().unwrap().unwrap();
    });
}

#[test]
fn moved_directory_keeps_its_submounts_on_an_idle_mount() {
    if !check_root() {
        return;
    }
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir -p staging/moved/submount final");
    let [source, target] = ["staging", "final"].map(|parent| format!("{parent}/moved"));
    let submount = a.join(&source).join("submount");
    rustix::mount::mount("tmpfs", submount, "tmpfs", MountFlags::empty(), None).unwrap();
    fs::rename(b.join(&source), b.join(&target)).unwrap();
    thread::sleep(Duration::from_millis(100));
    rustix::mount::unmount(a.join(&target).join("submount"), UnmountFlags::empty()).unwrap();
}
