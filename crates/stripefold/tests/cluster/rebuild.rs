//! Rebuild and reclamation under load. `STRIPEFOLD_FULL_SIZE=1` selects the full sizes: 20,000
//! stripe writes in flight, a million small files and 2 GiB of large files.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stripefold_protocol::controller::Health;

use crate::harness::{TestCluster, generate_bytes, wait_until};

const THREAD_COUNT: u64 = 32;
const SMALL_FILE_LENGTH: usize = 200;

fn select_size<T>(quick: T, full: T) -> T {
    if std::env::var_os("STRIPEFOLD_FULL_SIZE").is_some() { full } else { quick }
}

fn start_cluster(settings: &[&str]) -> TestCluster {
    let lifetime = Duration::from_secs(select_size(300, 7200));
    // Without inline data, even a small file has a stripe.
    let builder = TestCluster::configure().with_lifetime(lifetime).with_setting("inline_limit=0B");
    settings.iter().fold(builder, |builder, setting| builder.with_setting(setting)).start()
}

/// Files of one length, whose names and contents follow from their indexes.
struct FileSet {
    name: &'static str,
    length: usize,
}

impl FileSet {
    fn create(cluster: &TestCluster, name: &'static str, length: usize) -> Self {
        for index in 0..THREAD_COUNT {
            fs::create_dir_all(cluster.get_mountpoint(0).join(format!("{name}/{index}"))).unwrap();
        }
        Self { name, length }
    }

    fn get_path(&self, mountpoint: &Path, index: u64) -> PathBuf {
        mountpoint.join(format!("{}/{}/{index}", self.name, index % THREAD_COUNT))
    }

    fn write_file(&self, mountpoint: &Path, index: u64) {
        let mut file = File::create(self.get_path(mountpoint, index)).unwrap();
        file.write_all(&generate_bytes(index, self.length)).unwrap();
        file.sync_all().unwrap();
    }

    fn verify_files(&self, mountpoint: &Path, count: u64) {
        run_in_parallel(count, |index| {
            let path = self.get_path(mountpoint, index);
            assert!(fs::read(&path).unwrap() == generate_bytes(index, self.length), "{path:?}");
        });
    }
}

fn run_in_parallel(count: u64, job: impl Fn(u64) + Sync) {
    thread::scope(|scope| {
        for first_index in 0..THREAD_COUNT {
            let job = &job;
            scope.spawn(move || (first_index..count).step_by(THREAD_COUNT as usize).for_each(job));
        }
    });
}

fn list_storage_nodes() -> impl Iterator<Item = String> {
    (0..8).map(|index| format!("storage-{index}"))
}

/// Writes two stripes to each of `count` files on mount 0 while all storage nodes are paused, so
/// that none can complete. Runs `inject_fault` and then resumes the nodes.
fn start_writes(
    cluster: &TestCluster,
    set: &FileSet,
    count: u64,
    inject_fault: impl FnOnce(),
) -> Vec<File> {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let mountpoint = cluster.get_mountpoint(0);
    let files: Vec<_> = (0..count).map(|_| OnceLock::new()).collect();
    run_in_parallel(count, |index| {
        files[index as usize].set(File::create(set.get_path(&mountpoint, index)).unwrap()).unwrap();
    });
    let files: Vec<File> = files.into_iter().filter_map(OnceLock::into_inner).collect();
    list_storage_nodes().for_each(|name| cluster.pause_process(&name));
    for range in [0..set.length / 2, set.length / 2..set.length] {
        run_in_parallel(count, |index| {
            let content = generate_bytes(index, set.length);
            (&files[index as usize]).write_all(&content[range.clone()]).unwrap();
        });
        // Within a second the client sends a file's buffered data as a stripe.
        thread::sleep(Duration::from_millis(1200));
    }
    inject_fault();
    let running_nodes = list_storage_nodes().filter(|name| cluster.get_process(name).pid.is_some());
    running_nodes.for_each(|name| cluster.resume_process(&name));
    files
}

fn delete_everything(cluster: &TestCluster) {
    for entry in fs::read_dir(cluster.get_mountpoint(1)).unwrap() {
        fs::remove_dir_all(entry.unwrap().path()).unwrap();
    }
    wait_until("no bytes are stored", || {
        let status = cluster.get_status();
        (status.health, status.stored_bytes, status.fragment_count) == (Health::Ok, 0, 0)
    });
}

#[test]
fn storage_node_dies_with_writes_in_flight() {
    let cluster = start_cluster(&["garbage_retention=2s", "request_timeout=60s"]);
    let (set, count) =
        (FileSet::create(&cluster, "set", SMALL_FILE_LENGTH), select_size(500, 10_000));
    let files = start_writes(&cluster, &set, count, || cluster.kill_process("storage-3"));
    run_in_parallel(count, |index| files[index as usize].sync_all().unwrap());
    drop(files);
    set.verify_files(&cluster.get_mountpoint(1), count);
    cluster.start_process("storage-3");
    delete_everything(&cluster);
}

#[test]
fn client_dies_with_writes_in_flight() {
    let cluster = start_cluster(&["garbage_retention=2s", "session_timeout=10s"]);
    let (saved, count) = (FileSet::create(&cluster, "saved", 20_000), select_size(500, 10_000));
    run_in_parallel(count, |index| saved.write_file(&cluster.get_mountpoint(0), index));
    let unsaved = FileSet::create(&cluster, "unsaved", SMALL_FILE_LENGTH);
    drop(start_writes(&cluster, &unsaved, count, || cluster.kill_process("mount-0")));
    let saved_bytes = count * 3 * saved.length as u64;
    wait_until("orphans are stored", || cluster.get_status().stored_bytes > saved_bytes);
    saved.verify_files(&cluster.get_mountpoint(1), count);
    delete_everything(&cluster);
}

fn check_loss_of_four_nodes(length: usize, count: u64) {
    let cluster = start_cluster(&["node_out_timeout=2s"]);
    let (writer, reader) = (cluster.get_mountpoint(0), cluster.get_mountpoint(1));
    let set = FileSet::create(&cluster, "set", length);
    run_in_parallel(count, |index| set.write_file(&writer, index));

    let start = Instant::now();
    let load = FileSet::create(&cluster, "load", 150_000);
    let (load_count, should_stop) = (AtomicU64::new(0), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            while !should_stop.load(Ordering::Relaxed) {
                load.write_file(&writer, load_count.fetch_add(1, Ordering::Relaxed));
                thread::sleep(Duration::from_millis(10));
            }
        });
        let destroy_disks = scope.spawn(|| {
            wait_until("the load runs", || load_count.load(Ordering::Relaxed) > 10);
            ["storage-0", "storage-1"].iter().for_each(|name| cluster.destroy_disk(name));
            cluster.wait_for_health(Health::Degraded);
            cluster.wait_for_health(Health::Ok);
        });
        let result = destroy_disks.join();
        should_stop.store(true, Ordering::Relaxed);
        result.unwrap();
    });

    let (status, elapsed) = (cluster.get_status(), start.elapsed());
    eprintln!("{} fragments are redundant after {elapsed:?}", status.fragment_count);

    ["storage-2", "storage-3"].iter().for_each(|name| cluster.kill_process(name));
    set.verify_files(&reader, count);
    load.verify_files(&reader, load_count.into_inner());
}

#[test]
fn large_files_survive_two_destroyed_disks_and_two_more_failures() {
    check_loss_of_four_nodes(select_size(5_000_000, 64 << 20), select_size(16, 32));
}

#[test]
fn small_files_survive_two_destroyed_disks_and_two_more_failures() {
    check_loss_of_four_nodes(SMALL_FILE_LENGTH, select_size(3000, 1_000_000));
}
