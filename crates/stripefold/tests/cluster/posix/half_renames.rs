//! A mount that only reads, while its revocation for another mount's rename is delayed.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use super::support::*;
use crate::harness::TestCluster;

#[test]
fn reading_mount_finds_the_target_once_it_misses_the_source() {
    let cluster = TestCluster::configure().with_mounts(3).start();
    let [reader, writer, paused] = [0, 1, 2].map(|index| cluster.get_mountpoint(index));
    run_script(
        &writer,
        "mkdir -p tree/{source,target/inner}; touch tree/{source/file,target/other}",
    );
    let [source, target] = ["source", "target"].map(|name| format!("tree/{name}/file"));
    let directory = reader.join("tree/target");
    // No lease is granted right after a change.
    thread::sleep(Duration::from_millis(500));
    warm_caches(|| assert!(!paused.join("tree/target/inner/new").exists()));
    warm_caches(|| assert!(!reader.join(&target).exists() && directory.join("inner").exists()));
    let (is_finished, delay) = (AtomicBool::new(false), Duration::from_millis(30));
    // The reader delays a revocation of `directory` while a reply there is unconfirmed and its lock is held.
    // The lookup's thread never sleeps, and the rename holds that lock while it waits for the create.
    cluster.pause_process("mount-2");
    let (has_source, has_target) = thread::scope(|scope| {
        scope.spawn(|| fs::File::create(directory.join("inner/new")));
        scope.spawn(|| {
            _ = directory.join("absent").exists();
            while !is_finished.load(Relaxed) {
                std::hint::spin_loop();
            }
        });
        thread::sleep(delay);
        scope.spawn(|| fs::rename(directory.join("other"), directory.join("inner/other")));
        thread::sleep(delay);
        let rename = scope.spawn(|| fs::rename(writer.join(&source), writer.join(&target)));
        thread::sleep(delay);
        let has_source = reader.join(&source).exists();
        let lookup = scope.spawn(|| reader.join(&target).exists());
        // A lookup that the kernel cannot answer from its cache waits for the paused mount.
        thread::sleep(delay);
        cluster.resume_process("mount-2");
        is_finished.store(true, Relaxed);
        rename.join().unwrap().unwrap();
        (has_source, lookup.join().unwrap())
    });
    assert!(has_source || has_target, "the reader found neither name");
}
