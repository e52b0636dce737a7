//! File system calls while nodes and mounts fail.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use super::support::*;
use crate::harness::TestCluster;

#[test]
fn files_match_and_ids_are_unique_while_metadata_leaders_are_killed() {
    let cluster = TestCluster::start();
    let mounts = cluster.get_mounts();
    let inode_ids = Mutex::new(HashSet::new());
    let cycle_file = |thread_index: usize, iteration: usize| {
        let name = format!("{thread_index}/file");
        let [writer, reader] = [0, 1].map(|shift| mounts[(thread_index + shift) % 2].join(&name));
        let content =
            generate_content(iteration * 4 + thread_index, 1 + iteration * 7919 % 200_000);
        fs::create_dir_all(writer.parent().unwrap()).unwrap();
        save_file(&writer, &content).unwrap();
        assert!(fs::read(&reader).unwrap() == content, "content of {name} differs");
        let id = fs::metadata(&reader).unwrap().ino();
        assert!(inode_ids.lock().unwrap().insert(id), "inode id {id:#x} was issued twice");
        fs::remove_file(&reader).unwrap();
    };
    // Every leader is on one of the three nodes, so each is killed at least once.
    repeat_during(4, cycle_file, || {
        for name in ["metadata-0", "metadata-1", "metadata-2", "metadata-0"] {
            thread::sleep(Duration::from_secs(1));
            cluster.kill_process(name);
            thread::sleep(Duration::from_secs(1));
            cluster.start_process(name);
        }
    });
}

#[test]
fn acknowledged_appends_survive_the_loss_of_all_storage_nodes() {
    let cluster = TestCluster::configure().with_setting("request_timeout=4s").start();
    let [a, b] = cluster.get_mounts();
    let mut file = File::options().append(true).create(true).open(a.join("log")).unwrap();
    let mut acknowledged = Vec::new();
    let mut stopped_names = Vec::new();
    loop {
        let chunk = generate_content(stopped_names.len(), 400_000);
        if let Err(error) = file.write_all(&chunk).and_then(|()| file.sync_data()) {
            assert_eq!(error.raw_os_error(), Some(libc::EIO));
            break;
        }
        acknowledged.extend(chunk);
        stopped_names.push(format!("storage-{}", stopped_names.len()));
        cluster.kill_process(stopped_names.last().unwrap());
    }
    assert!(stopped_names.len() > 2, "writes failed with {stopped_names:?} stopped");
    stopped_names.iter().for_each(|name| cluster.start_process(name));
    for mount in [b, a] {
        assert!(fs::read(mount.join("log")).unwrap().starts_with(&acknowledged));
        save_file(mount.join("new"), generate_content(9, 400_000)).unwrap();
    }
}

#[test]
fn paused_lock_holder_is_fenced() {
    let cluster = TestCluster::configure()
        .with_setting("session_timeout=3s")
        .with_setting("lease_term=1s")
        .start();
    let [a, b] = cluster.get_mounts();
    let mut stale_file = open_read_write(a.join("file"));
    stale_file.lock().unwrap();
    stale_file.write_all(b"written by the first holder").unwrap();
    cluster.pause_process("mount-0");

    let mut file = open_read_write(b.join("file"));
    file.lock().unwrap();
    file.set_len(0).unwrap();
    file.write_all(b"second holder").unwrap();
    close_file(file).unwrap();

    cluster.resume_process("mount-0");
    // The write fails if the mount has already learned of the expiry.
    let _ = stale_file.write_all(b", and after its pause");
    assert_errno(close_file(stale_file), libc::EIO);
    assert_errno(save_file(a.join("journal"), "stale"), libc::EIO);
    assert_errno(fs::read(a.join("file")), libc::EIO);
    assert_eq!(run_script(&b, "cat *"), "second holder");
}

#[test]
fn dead_client_delays_others_by_one_lease_term() {
    const LEASE_TERM: Duration = Duration::from_secs(5);
    let cluster = TestCluster::configure()
        .with_setting("lease_term=5s")
        .with_setting("session_timeout=10min")
        .start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir {0..3}; for d in {0..3}; do echo saved > $d/file; done");
    let paths = [0, 1, 2, 3].map(|index| format!("{index}/file"));
    warm_caches(|| paths.iter().for_each(|path| assert!(a.join(path).exists())));
    let mut dirty_file = open_read_write(a.join(&paths[0]));
    dirty_file.write_all(b"dirty").unwrap();
    cluster.kill_process("mount-0");

    let start = Instant::now();
    for path in &paths {
        save_file(b.join(path), "replaced").unwrap();
        assert_eq!(fs::read_to_string(b.join(path)).unwrap(), "replaced");
    }
    // Two terms would mean that a second directory waited again.
    assert!(start.elapsed() < 2 * LEASE_TERM, "writes took {:?}", start.elapsed());
    assert!(close_file(dirty_file).is_err());
}
