//! Rebuild and reclamation under load. `STRIPEFOLD_FULL_SIZE=1` selects the full sizes: 20,000
//! stripe writes in flight, a million small files and 2 GiB of large files.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use stripefold_protocol::controller::Health;

use crate::harness::{TestCluster, generate_bytes, wait_until};

const THREAD_COUNT: u64 = 32;
/// Processes that share the open files, which can exceed one `RLIMIT_NOFILE`.
const WRITER_COUNT: u64 = 150;
const SMALL_FILE_LENGTH: usize = 200;
/// A small stripe has 1 + 2 fragments.
const SMALL_STRIPE_WIDTH: f64 = 3.0;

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
    /// Files whose indexes are equal modulo this count have the same content.
    content_count: u64,
}

impl FileSet {
    fn create(cluster: &TestCluster, name: &'static str, length: usize) -> Self {
        for index in 0..THREAD_COUNT {
            fs::create_dir_all(cluster.get_mountpoint(0).join(format!("{name}/{index}"))).unwrap();
        }
        Self { name, length, content_count: u64::MAX }
    }

    fn generate_content(&self, index: u64) -> Vec<u8> {
        generate_bytes(index % self.content_count, self.length)
    }

    fn get_path(&self, mountpoint: &Path, index: u64) -> PathBuf {
        mountpoint.join(format!("{}/{}/{index}", self.name, index % THREAD_COUNT))
    }

    fn write_file(&self, mountpoint: &Path, index: u64) {
        let mut file = File::create(self.get_path(mountpoint, index)).unwrap();
        file.write_all(&self.generate_content(index)).unwrap();
        file.sync_all().unwrap();
    }

    fn verify_files(&self, mountpoint: &Path, count: u64) {
        run_in_parallel(count, |index| {
            let path = self.get_path(mountpoint, index);
            assert!(fs::read(&path).unwrap() == self.generate_content(index), "{path:?}");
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

fn list_nodes(role: &str, count: usize) -> impl Iterator<Item = String> {
    (0..count).map(move |index| format!("{role}-{index}"))
}

/// A lower bound of the small stripes that mount 0 has sent, without rewrites.
fn count_sent_stripes(cluster: &TestCluster) -> f64 {
    let read_counter = |name| cluster.read_metric("mount-0", name);
    // This order cannot count a concurrent rewrite as a new stripe.
    let fragment_count =
        read_counter("stripefold_rpc_client_requests_total{method=\"WriteFragment\"}");
    fragment_count / SMALL_STRIPE_WIDTH - read_counter("stripefold_client_stripe_rewrites_total")
}

/// Starts a `tee` process that has created and opened the files of one content.
fn start_writer(set: &FileSet, mountpoint: &Path, first_index: u64, file_count: u64) -> Child {
    let indexes = (first_index..file_count).step_by(set.content_count as usize);
    let paths: Vec<_> = indexes.map(|index| set.get_path(mountpoint, index)).collect();
    paths.iter().for_each(|path| drop(File::create(path).unwrap()));
    let mut command = Command::new("tee");
    command.args(&paths).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    let writer = command.spawn().unwrap();
    wait_until("the writer has opened its files", || {
        let mut descriptors = fs::read_dir(format!("/proc/{}/fd", writer.id())).unwrap().flatten();
        descriptors.any(|entry| fs::read_link(entry.path()).ok().as_ref() == paths.last())
    });
    writer
}

/// Runs `inject_fault` while at least `stripe_count` stripes of mount 0 are sent and uncommitted,
/// and further files wait for paused storage nodes. Then closes all files. Returns the
/// set, its file count and whether every write and close succeeded.
fn write_during_fault(
    cluster: &TestCluster,
    stripe_count: u64,
    inject_fault: impl FnOnce(),
) -> (FileSet, u64, bool) {
    let set = FileSet {
        content_count: WRITER_COUNT,
        ..FileSet::create(cluster, "in-flight", SMALL_FILE_LENGTH)
    };
    // The early writers get more than `stripe_count` files, because the count is a lower bound.
    let (mountpoint, file_count) = (cluster.get_mountpoint(0), stripe_count * 33 / 20);
    let writers: Vec<_> = (0..WRITER_COUNT).map(|_| OnceLock::new()).collect();
    run_in_parallel(WRITER_COUNT, |index| {
        writers[index as usize].set(start_writer(&set, &mountpoint, index, file_count)).unwrap();
    });
    let writers: Vec<Child> = writers.into_iter().filter_map(OnceLock::into_inner).collect();
    let write_range = |index: u64, range: Range<usize>| {
        let mut input = writers[index as usize].stdin.as_ref().unwrap();
        input.write_all(&set.generate_content(index)[range]).unwrap();
    };
    let (early_writers, middle) = (0..WRITER_COUNT * 2 / 3, set.length / 2);

    // A client sends nothing to silent storage nodes, so only paused metadata nodes can keep many
    // stripes in flight.
    list_nodes("metadata", 3).for_each(|name| cluster.pause_process(&name));
    let initial_count = count_sent_stripes(cluster);
    early_writers.clone().for_each(|index| write_range(index, 0..middle));
    let mut sent_count = 0.0;
    wait_until("stripe_count stripes are in flight", || {
        sent_count = count_sent_stripes(cluster) - initial_count;
        sent_count >= stripe_count as f64
    });

    list_nodes("storage", 8).for_each(|name| cluster.pause_process(&name));
    for index in 0..WRITER_COUNT {
        write_range(index, if early_writers.contains(&index) { middle } else { 0 }..set.length);
    }
    // Within a second the client starts to store a file's buffered data.
    thread::sleep(Duration::from_millis(1200));
    let failure_count = cluster.read_metric("mount-0", "stripefold_client_write_failures_total");
    assert_eq!(failure_count, 0.0, "writes failed before the fault");
    eprintln!("at least {sent_count} stripes of {file_count} files are in flight");
    inject_fault();
    let nodes = list_nodes("storage", 8).chain(list_nodes("metadata", 3));
    let running_nodes = nodes.filter(|name| cluster.get_process(name).pid.is_some());
    running_nodes.for_each(|name| cluster.resume_process(&name));
    // `wait` closes the writer's input.
    let statuses: Vec<_> = writers.into_iter().map(|mut writer| writer.wait().unwrap()).collect();
    (set, file_count, statuses.iter().all(ExitStatus::success))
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
    let (set, file_count, is_saved) =
        write_during_fault(&cluster, select_size(500, 20_000), || {
            cluster.kill_process("storage-3")
        });
    assert!(is_saved, "a write or a close failed");
    set.verify_files(&cluster.get_mountpoint(1), file_count);
    cluster.start_process("storage-3");
    delete_everything(&cluster);
}

#[test]
fn client_dies_with_writes_in_flight() {
    let cluster = start_cluster(&["garbage_retention=2s", "session_timeout=10s"]);
    let (saved, count) = (FileSet::create(&cluster, "saved", 20_000), select_size(500, 20_000));
    run_in_parallel(count, |index| saved.write_file(&cluster.get_mountpoint(0), index));
    write_during_fault(&cluster, count, || cluster.kill_process("mount-0"));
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
