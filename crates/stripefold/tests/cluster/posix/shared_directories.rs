//! Changes in a directory that several mounts use at once.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::support::*;
use crate::harness::TestCluster;

const THREAD_COUNT: usize = 6;
const ROUND_COUNT: usize = 20;

/// Runs `action` at once on threads that alternate between `directories`.
fn run_on_all_threads<T: Send>(
    directories: &[PathBuf; 2],
    action: impl Fn(&Path, usize) -> T + Sync,
) -> Vec<T> {
    let (barrier, action) = (&Barrier::new(THREAD_COUNT), &action);
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREAD_COUNT).map(|index| {
            scope.spawn(move || {
                barrier.wait();
                action(&directories[index % 2], index)
            })
        }));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Repeats `run_round` in a directory that both mounts keep changing.
fn run_rounds(cluster: &TestCluster, run_round: impl Fn(&[PathBuf; 2], usize)) {
    let directories = cluster.get_mounts().map(|mount| mount.join("shared"));
    fs::create_dir_all(&directories[0]).unwrap();
    let change_directory = |index: usize, _| {
        let path = directories[index].join(format!("symlink-{index}"));
        std::os::unix::fs::symlink("target", &path).unwrap();
        fs::remove_file(path).unwrap();
    };
    repeat_during(2, change_directory, || {
        (0..ROUND_COUNT).for_each(|round| run_round(&directories, round))
    });
}

#[track_caller]
fn assert_one_winner(results: Vec<io::Result<()>>, expected_errno: i32) {
    assert_eq!(results.iter().flatten().count(), 1, "{results:?}");
    for result in results.into_iter().filter(Result::is_err) {
        assert_errno(result, expected_errno);
    }
}

#[test]
fn exclusive_creates_have_one_winner_before_and_after_a_split() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=48").start();
    run_rounds(&cluster, |directories, round| {
        let results = run_on_all_threads(directories, |directory, index| {
            let lock_result = File::create_new(directory.join(format!("lock-{round}")));
            let log_path = directory.join(format!("log-{round}"));
            let mut log = File::options().append(true).create(true).open(log_path).unwrap();
            log.write_all(b"x").unwrap();
            close_file(log).unwrap();
            let name = format!("file-{round}-{index}");
            let file = File::create_new(directory.join(&name)).unwrap();
            let remote_attributes = fs::metadata(directories[1 - index % 2].join(name)).unwrap();
            assert_eq!(remote_attributes.ino(), file.metadata().unwrap().ino());
            lock_result.and_then(close_file)
        });
        assert_one_winner(results, libc::EEXIST);
        let log = fs::read(directories[0].join(format!("log-{round}"))).unwrap();
        assert_eq!(log, [b'x'; THREAD_COUNT]);
    });
}

#[test]
fn exclusive_create_on_a_read_only_bind_mount_finds_the_existing_name_needs_root() {
    require_root();
    run_rounds(&TestCluster::start(), |[a, b], round| {
        let script = format!(
            "mount -o bind,ro . .; cd $PWD; for name in {round}-{{1..3}}; do
             touch {b:?}/$name; ! dd conv=excl of=$name 2>&1; done"
        );
        let output = run_script(a, &format!("unshare --mount bash -ec '{script}'"));
        assert_eq!(output.matches("File exists").count(), 3, "{output}");
    });
}

#[test]
fn source_of_a_rename_shows_the_changes_before_the_call() {
    let cluster = TestCluster::configure().start();
    run_rounds(&cluster, |directories @ [a, b], round| {
        let [source, target] = ["source", "target"].map(|prefix| format!("{prefix}-{round}"));
        let rename =
            |directory: &Path| fs::rename(directory.join(&source), directory.join(&target));
        for content in ["first", "second"] {
            save_file(a.join(&source), content).unwrap();
            rename(a).unwrap();
            assert_eq!(fs::read_to_string(b.join(&target)).unwrap(), content);
        }

        save_file(a.join(&source), "third").unwrap();
        assert!(a.exists() && a.exists());
        rename(b).unwrap();
        assert!(!a.join(&source).exists());

        save_file(a.join(&source), "fourth").unwrap();
        let (first, second) = run_concurrently(|| rename(a), || rename(b));
        assert!(first.is_ok() || second.is_ok(), "{first:?}, {second:?}");
        assert!(directories.iter().all(|directory| !directory.join(&source).exists()));
    });
}

#[test]
fn rename_checks_a_target_that_another_mount_has_created() {
    let cluster = TestCluster::configure().start();
    let root = cluster.get_mountpoint(0);
    run_script(&root, "mkdir -p shared/subdirectory stable; touch stable/file");
    run_rounds(&cluster, |[a, b], round| {
        let get_name = |prefix| format!("{prefix}-{round}");
        let rename = |source, target, flags| {
            renameat_with(CWD, a.join(get_name(source)), CWD, a.join(get_name(target)), flags)
        };
        for name in ["source", "kept", "exchanged", "moved"] {
            save_file(b.join(get_name(name)), name).unwrap();
        }
        fs::create_dir(b.join(get_name("directory"))).unwrap();
        fs::hard_link(b.join("../stable/file"), b.join(get_name("link"))).unwrap();
        fs::hard_link(b.join(get_name("source")), b.join(get_name("same"))).unwrap();
        let count_links = || fs::metadata(root.join("stable/file")).unwrap().nlink();
        warm_caches(|| assert_eq!(count_links(), 2));

        rename("source", "same", RenameFlags::empty()).unwrap();
        assert_errno(rename("source", "kept", RenameFlags::NOREPLACE), libc::EEXIST);
        assert_errno(rename("source", "directory", RenameFlags::empty()), libc::EISDIR);
        rename("source", "exchanged", RenameFlags::EXCHANGE).unwrap();
        rename("moved", "subdirectory/moved", RenameFlags::empty()).unwrap();
        rename("source", "link", RenameFlags::empty()).unwrap();
        assert_eq!(count_links(), 1);
        assert_eq!(fs::read_to_string(a.join(get_name("link"))).unwrap(), "exchanged");
    });
}

#[test]
fn rename_in_a_shared_sticky_directory_does_not_replace_the_file_of_another_user_needs_root() {
    require_root();
    let cluster = TestCluster::configure().start();
    run_script(&cluster.get_mountpoint(0), "mkdir -m 1777 shared");
    run_rounds(&cluster, |[a, b], round| {
        save_file(b.join(round.to_string()), "root").unwrap();
        let script = format!("open(F, '>own'); close(F); rename('own', '{round}') or print $! + 0");
        let mut command = build_shell_command(
            a,
            "setpriv --reuid 1001 --regid 1001 --clear-groups perl -e \"$SCRIPT\"",
        );
        assert_eq!(capture_output(command.env("SCRIPT", script)), libc::EPERM.to_string());
    });
}

#[test]
fn concurrent_unlinks_are_visible_on_both_mounts() {
    let cluster = TestCluster::configure().start();
    run_rounds(&cluster, |directories, round| {
        let list_paths = |directory: &Path, index| {
            Vec::from_iter((0..8).map(|number| directory.join(format!("{index}-{number}"))))
        };
        run_on_all_threads(directories, |directory, index| {
            let paths = list_paths(directory, index);
            let files = Vec::from_iter(paths.iter().map(|path| File::create_new(path).unwrap()));
            paths.iter().for_each(|path| fs::remove_file(path).unwrap());
            assert_errno(fs::remove_file(&paths[7]), libc::ENOENT);
            assert!(files.iter().all(|file| file.metadata().unwrap().nlink() == 0));
        });
        if round % 10 == 9 {
            let [a, b] = directories.each_ref().map(|directory| directory.join("last"));
            save_file(&a, "").unwrap();
            fs::remove_file(a).unwrap();
            assert!(!b.exists());
        }
    });
}

#[test]
fn concurrent_renames_of_one_source_have_one_winner_and_no_exchange_is_lost() {
    let cluster = TestCluster::configure().start();
    let directories @ [a, _] = &cluster.get_mounts();
    fs::create_dir(a.join("queue")).unwrap();
    for round in 0..32 {
        let source = format!("{}-{round}", ["queue/source", "source"][round % 2]);
        let target = format!("target-{round}");
        let rename_on_all_threads = |flags| {
            run_on_all_threads(directories, |directory, index| {
                // Some of these offsets put one mount's commit between the LOOKUPs of the other.
                thread::sleep(Duration::from_micros((index * round * round * 5) as u64));
                let [source, target] = [&source, &target].map(|name| directory.join(name));
                renameat_with(CWD, source, CWD, target, flags).map_err(io::Error::from)
            })
        };
        save_file(a.join(&source), "first").unwrap();
        if round % 4 >= 2 {
            let link = format!("link-{round}");
            fs::hard_link(a.join(&source), a.join(&link)).unwrap();
            let has_names =
                |root: &PathBuf| root.join(&source).exists() && root.join(&link).exists();
            warm_caches(|| assert!(directories.iter().all(has_names)));
        }
        assert_one_winner(rename_on_all_threads(RenameFlags::empty()), libc::ENOENT);

        save_file(a.join(&source), "second").unwrap();
        rename_on_all_threads(RenameFlags::EXCHANGE).into_iter().for_each(Result::unwrap);
        assert_eq!(fs::read_to_string(a.join(&target)).unwrap(), "first", "round {round}");
        assert_one_winner(rename_on_all_threads(RenameFlags::empty()), libc::ENOENT);
    }
}
