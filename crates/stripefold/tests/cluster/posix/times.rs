//! Programs that take an unchanged time for unchanged content.

use std::fs;
use std::os::unix::fs::MetadataExt;

use super::support::*;
use crate::harness::TestCluster;

#[test]
fn git_index_matches_the_files_after_a_clone() {
    let cluster = TestCluster::start();
    let source = cluster.get_state_directory().join("source");
    fs::create_dir(&source).unwrap();
    (0..150).for_each(|index| save_file(source.join(index.to_string()), "line\n").unwrap());
    run_script(
        &source,
        "git init -q; git add .; git -c user.name=a -c user.email=a@b commit -qm a",
    );
    let [a, b] = cluster.get_mounts();
    run_script(&a, &format!("git clone -q {} clone", source.display()));
    // Most builds of git compare whole seconds, which would hide most differences.
    let recorded = run_script(&a, "git -C clone ls-files --debug | grep '[cm]time' | tr -d ' '");
    for clone in [a.join("clone"), b.join("clone")] {
        assert_eq!(run_script(&clone, "git diff-index HEAD"), "");
        let describe_times = |name: &str| {
            let status = fs::metadata(clone.join(name)).unwrap();
            let ctime = format!("ctime:{}:{}", status.ctime(), status.ctime_nsec());
            format!("{ctime}\nmtime:{}:{}", status.mtime(), status.mtime_nsec())
        };
        let times: Vec<_> =
            run_script(&clone, "git ls-files").lines().map(describe_times).collect();
        assert_eq!(times.join("\n"), recorded);
    }
}

/// Python lists a directory again only if its mtime has changed.
#[test]
fn directory_mtime_shows_each_file_that_the_other_mount_has_closed() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let read_mtime = |directory| fs::metadata(directory).unwrap().modified().unwrap();
    warm_caches(|| _ = read_mtime(&b));
    for index in 0..50 {
        let previous_mtime = read_mtime(&b);
        save_file(a.join(format!("module{index}.py")), "value = 1").unwrap();
        let mtime = read_mtime(&b);
        assert!(mtime > previous_mtime, "file {index}");
        assert_eq!(read_mtime(&a), mtime, "file {index}");
    }
}

#[test]
fn late_reply_to_another_thread_does_not_hide_an_own_change_of_a_directory() {
    let cluster = TestCluster::configure().with_mounts(1).start();
    let directory = cluster.get_mountpoint(0);
    let read_mtime = || fs::metadata(&directory).unwrap().modified().unwrap();
    // On one core, a thread often waits between a reply and its application.
    let mut cores = rustix::thread::CpuSet::new();
    cores.set(rustix::thread::sched_getcpu());
    rustix::thread::sched_setaffinity(None, &cores).unwrap();
    let read_concurrently = |_, _| {
        read_mtime();
        std::thread::yield_now();
    };
    repeat_during(3, read_concurrently, || {
        for batch_index in 0..40 {
            let mut files = Vec::new();
            for index in 0..10 {
                let path = directory.join(format!("{batch_index}-{index}"));
                files.push(fs::File::create(&path).unwrap());
                std::thread::yield_now();
            }
            let create_time = files[9].metadata().unwrap().modified().unwrap();
            assert_eq!(read_mtime(), create_time, "batch {batch_index}");
        }
    });
}

#[test]
fn close_keeps_the_ctime_of_a_change_that_follows_a_write() {
    type Change = fn(&std::path::Path);
    let changes: [(&str, Change); 3] = [
        ("setxattr", |link| {
            rustix::fs::setxattr(link, "user.a", b"1", rustix::fs::XattrFlags::empty()).unwrap()
        }),
        ("unlink", |link| fs::remove_file(link).unwrap()),
        ("rename", |link| fs::rename(link.with_file_name("other"), link).unwrap()),
    ];
    let cluster = TestCluster::start();
    save_file(cluster.get_mountpoint(0).join("other"), "").unwrap();
    for (name, change) in changes {
        let path = cluster.get_mountpoint(0).join(name);
        let mut file = fs::File::create(&path).unwrap();
        fs::hard_link(&path, path.with_extension("link")).unwrap();
        std::io::Write::write_all(&mut file, b"data").unwrap();
        change(&path.with_extension("link"));
        let read_ctime =
            || fs::metadata(&path).map(|status| (status.ctime(), status.ctime_nsec())).unwrap();
        let expected = read_ctime();
        close_file(file).unwrap();
        assert_eq!(read_ctime(), expected, "{name}");
    }
}
