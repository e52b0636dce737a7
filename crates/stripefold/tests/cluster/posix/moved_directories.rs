//! Directories that mount `b` moves to another parent while the kernel of `a` has their dentries.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, RenameFlags};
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

/// Makes the first call on each of several moved directories while 4 threads repeat `change`.
fn check_first_calls(cluster: &TestCluster, label: &str, is_open: bool, change: Change) {
    let [a, b] = cluster.get_mounts().map(|mount| mount.join(label));
    run_script(&cluster.get_mountpoint(0), &format!("mkdir -p {label}/{{staging,final,x,y}}"));
    let check_move = |index: usize| {
        let [source, target] = ["staging", "final"].map(|parent| format!("{parent}/{index}"));
        fs::create_dir(b.join(&source)).unwrap();
        let _directory = Some(File::open(a.join(&source)).unwrap()).filter(|_| is_open);
        fs::rename(b.join(&source), b.join(&target)).unwrap();
        match index % 3 {
            0 => assert_errno(fs::create_dir(a.join(&target)), libc::EEXIST),
            1 => save_file(a.join(&target).join("file"), "").unwrap(),
            _ => {}
        }
        assert_eq!(get_inode_number(a.join(&target)), get_inode_number(b.join(&target)), "{label}");
    };
    repeat_during(
        4,
        |thread_index, index| change(&a, &format!("{thread_index}-{index}")),
        || (0..MOVE_COUNT).for_each(check_move),
    );
}

fn get_inode_number(path: impl AsRef<Path>) -> u64 {
    fs::metadata(path).unwrap().ino()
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
    check_first_calls(&TestCluster::start(), "renames", false, change);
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
fn rename_can_be_the_first_call_on_an_open_moved_directory() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let script = r#"
        mkdir -p staging/moved x y; cd staging/moved; touch old
        mv "$B/staging/moved" "$B/x/"
        perl -e 'rename "$ENV{A}/x/moved", "$ENV{A}/y/moved" or die $!'
        # The working directory and the new path show each other's changes.
        for round in 1 2 3 4 5; do
            test ! -e $round; test ! -e "$A/y/moved/$round"; sleep 0.05
            touch $round; test -e "$A/y/moved/$round"
            chmod 70$round .; test $(stat -c %a "$A/y/moved") = 70$round
            rm "$A/y/moved/$round"; test ! -e $round
        done
        test $(stat -c %i . "$A/y/moved" "$B/y/moved" | uniq | wc -l) = 1
        ls "$A/y/moved""#;
    assert_eq!(capture_output(build_shell_command(&a, script).env("A", &a).env("B", &b)), "old");
}

#[test]
fn working_directory_follows_a_move_whose_first_use_is_a_change() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let script = r#"
        mkdir -p 0/moved 1 2 3; cd 0/moved
        mv "$B/0/moved" "$B/1/"; mkdir "$A/1/moved/directory"; env pwd -P
        mv "$B/1/moved" "$B/2/"; ln -sT target "$A/2/moved/symlink"; env pwd -P
        mv "$B/2/moved" "$B/3/"; touch "$A/3/moved/file"; env pwd -P"#;
    let expected = [1, 2, 3].map(|index| format!("{}/{index}/moved", a.display())).join("\n");
    assert_eq!(capture_output(build_shell_command(&a, script).env("A", &a).env("B", &b)), expected);
}

#[test]
fn former_ancestor_is_found_below_a_moved_directory() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let script = r#"
        mkdir -p outer/inner; echo content > outer/file; cd outer/inner
        mv "$B/outer/inner" "$B/"; mv "$B/outer" "$B/inner/"
        cat outer/file"#;
    assert_eq!(capture_output(build_shell_command(&a, script).env("B", &b)), "content");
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
        check_first_calls(&cluster, label, true, change);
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
fn moved_directory_keeps_its_submounts_on_an_idle_mount_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir -p staging/moved/submount final");
    let [source, target] = ["staging", "final"].map(|parent| format!("{parent}/moved"));
    let submount = a.join(&source).join("submount");
    rustix::mount::mount("tmpfs", submount, "tmpfs", MountFlags::empty(), None).unwrap();
    fs::rename(b.join(&source), b.join(&target)).unwrap();
    rustix::mount::unmount(a.join(&target).join("submount"), UnmountFlags::empty()).unwrap();
}

#[test]
fn rename_succeeds_after_the_kernel_has_forgotten_the_alias_of_a_former_parent() {
    let cluster = TestCluster::configure().with_setting("lease_term=30s").start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir -p outer/inner results; touch outer/file");
    let inner = File::open(a.join("outer/inner")).unwrap();
    run_script(&b, "mv outer/inner .; mv outer inner");
    rustix::fs::statat(&inner, "outer/file", AtFlags::empty()).unwrap();
    assert!(cluster.read_metric("mount-0", "stripefold_fuse_directory_aliases_total") > 0.0);
    // The kernel caches names in the alias once it has forgotten the first id and a lease is granted.
    for _ in 0..15 {
        warm_caches(|| assert!(a.join("inner/outer/file").exists() && !a.join("outer").exists()));
    }
    fs::rename(b.join("inner/outer"), b.join("inner/renamed")).unwrap();
    warm_caches(|| assert!(!a.join("inner/outer").exists()));
    fs::rename(a.join("inner/renamed/file"), a.join("results/file")).unwrap();
    assert_eq!(list_names(b.join("results")), ["file"]);
}

const RACE_COUNT: usize = 60;

/// Races `remove` of the directory `current` on `a` with its rename to `old` on `b`. A descriptor of that
/// directory on `a` has to keep its entries.
fn race_removal_with_move(flags: RenameFlags, remove: fn(&Path) -> std::io::Result<()>) {
    let cluster = TestCluster::start();
    for index in 0..RACE_COUNT {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(index.to_string()));
        for name in ["current", "new", "old"] {
            fs::create_dir_all(a.join(name)).unwrap();
        }
        save_file(a.join("current/file"), "data").unwrap();
        let directory = File::open(a.join("current")).unwrap();
        let rename = || {
            rustix::fs::renameat_with(CWD, b.join("current"), CWD, b.join("old"), flags).unwrap()
        };
        run_concurrently(rename, || {
            while let Err(error) = remove(&a) {
                assert_eq!(error.raw_os_error(), Some(libc::ENOTEMPTY), "round {index}");
            }
        });
        assert_eq!(list_names(a.join("old")), ["file"], "round {index}");
        save_file(a.join("old/second"), "").unwrap();
        rustix::fs::statat(&directory, "second", AtFlags::empty()).unwrap_or_else(|error| {
            panic!("the descriptor finds no entry in round {index}: {error}")
        });
    }
}

fn remove_current(parent: &Path) -> std::io::Result<()> {
    fs::remove_dir(parent.join("current"))
}

fn replace_current(parent: &Path) -> std::io::Result<()> {
    fs::rename(parent.join("new"), parent.join("current"))
}

#[test]
fn directory_that_is_moved_during_the_removal_of_its_name_keeps_its_entries() {
    race_removal_with_move(RenameFlags::EXCHANGE, remove_current);
    race_removal_with_move(RenameFlags::EXCHANGE, replace_current);
    race_removal_with_move(RenameFlags::empty(), replace_current);
}

#[test]
#[should_panic(expected = "the rename was refused")]
fn known_issue_directory_moves_into_its_former_child() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    fs::create_dir_all(a.join("parent/child")).unwrap();
    let child = File::open(a.join("parent/child")).unwrap();
    fs::rename(b.join("parent/child"), b.join("child")).unwrap();
    rustix::fs::renameat(CWD, a.join("parent"), child, "parent").expect("the rename was refused");
}

#[test]
fn refused_move_into_a_former_child_changes_nothing_and_succeeds_after_a_path_walk() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir -p parent/child; echo data > parent/file");
    let child = File::open(a.join("parent/child")).unwrap();
    fs::rename(b.join("parent/child"), b.join("child")).unwrap();
    let rename = || rustix::fs::renameat(CWD, a.join("parent"), &child, "parent");
    assert_eq!(rename(), Err(rustix::io::Errno::INVAL));
    assert_eq!(run_script(&b, "cat parent/file; ls child"), "data");
    fs::metadata(a.join("child")).unwrap();
    rename().unwrap();
    assert_eq!(run_script(&b, "cat child/parent/file"), "data");
}

#[test]
fn moved_directory_keeps_its_entries_beside_lookups() {
    check_exchanges_beside_lookups(&["old", "other/old"], "current");
}

#[test]
fn moved_directory_with_an_open_file_keeps_its_entries_beside_lookups() {
    check_exchanges_beside_lookups(&["old"], "current/file");
}

/// The rounds exchange `current` with each of `old_paths` in turn, while `open_path` is open.
fn check_exchanges_beside_lookups(old_paths: &[&str], open_path: &str) {
    let cluster = TestCluster::start();
    let deadline = std::time::Instant::now() + Duration::from_secs(20);
    for index in (0..).take_while(|_| std::time::Instant::now() < deadline) {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(u64::to_string(&index)));
        fs::create_dir_all(a.join("current")).unwrap();
        save_file(a.join("current/file"), "data").unwrap();
        let old_path = old_paths[index as usize % old_paths.len()];
        fs::create_dir_all(b.join(old_path)).unwrap();
        let file = File::open(a.join(open_path)).unwrap();
        let exchange = || {
            thread::sleep(Duration::from_micros(index * 700 % 10_000));
            let [current, old] = ["current", old_path].map(|name| b.join(name));
            rustix::fs::renameat_with(CWD, current, CWD, old, RenameFlags::EXCHANGE).unwrap()
        };
        let lookup_name =
            |thread_index: usize, _| _ = a.join(["current", old_path][thread_index % 2]).exists();
        repeat_during(4, lookup_name, || {
            run_concurrently(exchange, || while remove_current(&a).is_err() {});
        });
        assert_eq!(list_names(a.join(old_path)), ["file"], "wrong listing in round {index}");
        if open_path == "current" {
            let listing = rustix::fs::Dir::read_from(&file).unwrap();
            assert_eq!(listing.count(), 3, "wrong listing of the descriptor in round {index}");
        }
    }
}
