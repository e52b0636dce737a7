//! Kernel timeouts that start late or stand still.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::AtFlags;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use super::shared_mapping::SharedMapping;
use super::support::*;
use crate::harness::{TestCluster, wait_until};

const STARVATION_DURATION: Duration = Duration::from_millis(850);

/// Keeps other threads off `cpus` for `STARVATION_DURATION`, and reports the start to `on_start`.
fn occupy_cpu(cpus: &CpuSet, on_start: std::sync::mpsc::Sender<()>) {
    sched_setaffinity(None, cpus).unwrap();
    let parameters = libc::sched_param { sched_priority: 1 };
    // SAFETY: `parameters` outlives the call, which changes only the calling thread.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &parameters) } != 0 {
        eprintln!("no real-time scheduling: the reply is unlikely to be delayed");
    }
    on_start.send(()).unwrap();
    let start = Instant::now();
    while start.elapsed() < STARVATION_DURATION {
        std::hint::spin_loop();
    }
}

#[test]
fn delayed_lookup_reply_does_not_restore_a_revoked_name() {
    check_rename_during_starvation(Duration::from_secs(3));
}

#[test]
fn lookup_reply_that_is_delayed_beyond_its_timeout_does_not_restore_a_revoked_name() {
    check_rename_during_starvation(Duration::from_millis(700));
}

/// The timeout in the delayed reply is a little shorter than `lease_term`.
fn check_rename_during_starvation(lease_term: Duration) {
    let setting = format!("lease_term={}ms", lease_term.as_millis());
    let cluster = TestCluster::configure().with_setting(&setting).start();
    let [a, b] = cluster.get_mounts();
    save_file(a.join("old"), "").unwrap();
    let directory = File::open(&b).unwrap();
    let stat = || rustix::fs::statat(&directory, "old", AtFlags::empty());
    let count_requests = || cluster.read_metric("mount-1", "stripefold_fuse_requests_total");
    wait_until("the kernel caches the name", || {
        stat().unwrap();
        let request_count = count_requests();
        stat().unwrap();
        count_requests() == request_count
    });
    // The entry times out.
    thread::sleep(lease_term);
    // With current attributes of the directory, LOOKUP is the first request of the next `stat`.
    directory.metadata().unwrap();

    let mut cpus = CpuSet::new();
    cpus.set(sched_getcpu());
    cluster.pause_process("mount-1");
    thread::scope(|scope| {
        scope.spawn(|| {
            sched_setaffinity(None, &cpus).unwrap();
            let _either_result = stat();
        });
        thread::sleep(Duration::from_millis(40));
        let (on_start, started) = std::sync::mpsc::channel();
        scope.spawn(|| occupy_cpu(&cpus, on_start));
        started.recv().unwrap();
        cluster.resume_process("mount-1");
        thread::sleep(STARVATION_DURATION / 5);
        fs::rename(a.join("old"), a.join("new")).unwrap();
    });
    assert_errno(stat(), libc::ENOENT);
}

#[test]
fn kernel_caches_nothing_after_the_announcement_of_a_suspend_needs_root() {
    check_suspension(|mountpoint| {
        rustix::fs::getxattr(mountpoint, "system.stripefold.suspend", &mut [0; 1]).unwrap();
    });
}

#[test]
fn kernel_caches_nothing_after_the_sleep_hook_needs_root() {
    let hook = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/debian/system-sleep");
    // The function hides the mounts of other tests from the hook.
    let list_mount = r#"findmnt() { command findmnt "$@" --mountpoint "$PWD"; }"#;
    check_suspension(|mountpoint| {
        run_script(mountpoint, &format!("{list_mount}; set -- pre; . '{hook}'"));
    });
}

#[test]
#[should_panic(expected = "the saved store has failed its sync")]
fn known_issue_disjoint_store_is_synced_after_the_announcement_of_a_suspend_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(&a, [0; 4096]).unwrap();
    rustix::fs::getxattr(&a, "system.stripefold.suspend", &mut [0; 1]).unwrap();
    let file = open_read_write(&a);
    let mapping = SharedMapping::new(&file, 4096, true).unwrap();
    mapping.store_bytes(0, b"store");
    let remote_file = File::options().write(true).open(&b).unwrap();
    remote_file.write_all_at(b"write", 2000).unwrap();
    close_file(remote_file).unwrap();
    let result = mapping.sync_pages();
    let content = fs::read(&b).unwrap();
    assert_eq!([&content[..5], &content[2000..2005]], [b"store", b"write"]);
    result.expect("the saved store has failed its sync");
}

fn check_suspension(announce_suspend: impl FnOnce(&std::path::Path)) {
    require_root();
    let cluster = TestCluster::configure().with_mounts(1).with_setting("lease_term=2s").start();
    let mountpoint = cluster.get_mountpoint(0);
    let is_cached = || {
        let count_requests = || cluster.read_metric("mount-0", "stripefold_fuse_requests_total");
        let request_count = count_requests();
        assert_errno(fs::metadata(mountpoint.join("absent")), libc::ENOENT);
        count_requests() == request_count
    };
    wait_until("the kernel caches the absent name", is_cached);
    announce_suspend(&mountpoint);
    warm_caches(|| assert!(!is_cached()));
}

/// The kernel has the source in its cache, and the LOOKUP of the target then finds the same inode.
#[test]
fn exchange_whose_lookup_waits_through_a_pause_of_the_mount_is_not_lost_needs_root() {
    require_root();
    let cluster =
        TestCluster::configure().with_storage_nodes(3).with_setting("lease_term=8s").start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("directory"));
    let exchange_names = |directory: &std::path::Path| {
        use rustix::fs::{CWD, RenameFlags, renameat_with};
        let [source, target] = ["source", "target"].map(|name| directory.join(name));
        renameat_with(CWD, source, CWD, target, RenameFlags::EXCHANGE).unwrap();
    };
    fs::create_dir(&b).unwrap();
    run_script(&b, "echo 1 > source; echo 2 > target");
    thread::sleep(Duration::from_millis(500));
    warm_caches(|| assert!(a.join("source").exists()));
    // The sweep after the pause forgets a name that is two sweeps old.
    thread::sleep(Duration::from_millis(4100));
    assert!(a.join("source").exists());
    cluster.pause_process("mount-0");
    let exchange_during_pause = || {
        exchange_names(&b);
        thread::sleep(Duration::from_secs(2));
        cluster.resume_process("mount-0");
    };
    run_concurrently(|| exchange_names(&a), exchange_during_pause);
    assert_eq!(run_script(&b, "cat source target"), "1\n2");
}
