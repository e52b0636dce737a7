//! Data directories of each released format stay readable.
//!
//! `scripts/test --run-ignored only write_format_fixture` writes the archive of the current format.
//! After the release of a format, its archives never change. They hold no certificates; the tests
//! issue new ones.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::net::TcpListener;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::channel;
use std::time::{Duration, SystemTime};

use rustix::fs::{Mode, SeekFrom, XattrFlags, getxattr, mkdirat, seek, setxattr};
use stripefold::local::LocalCluster;
use stripefold_protocol::ProtocolVersions;
use stripefold_protocol::controller::Health;

use crate::harness::*;
use crate::operations::{run_stripefold, terminate_process};
use crate::posix::support::run_cli_script;

const ARCHIVE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
/// Lists the directories in `crash` in which a `mkdir` had finished, and then the others.
const CRASH_REPORT: &str = "crash-report.json";
/// Of the state before the directory `crash` is written.
const BACKUP_FILE: &str = "backup";
const CRASH_DIRECTORY_COUNT: usize = 100;
const BULK_ROUND_COUNT: u8 = 30;
const LOCK_PORT: u16 = 19_999;
const SPLIT_ENTRY_COUNT: usize = 60;
const SPARSE_OFFSET: usize = 20 << 20;
const MODIFICATION_TIME: Duration = Duration::new(1_700_000_000, 123_456_789);

/// Features of format 2. Only the snapshot and its clones keep the data of the source.
const WRITE_WORKSPACES: &str = "mkdir -p jobs/source/directory; cd jobs
    seq 100000 > source/directory/numbers
    stripefold quota set . --inodes 1000
    snapshot=$(stripefold snapshot create source fixture)
    for name in lazy edited; do stripefold tree clone $snapshot $name; done
    cp edited/directory/numbers copy
    echo 100001 >> edited/directory/numbers
    stripefold tree remove source";
const CHECK_WORKSPACES: &str = "cd jobs
    for path in copy {lazy,../.snapshots/fixture.*/jobs/source}/directory/numbers; do
        seq 100000 | cmp - $path
    done
    seq 100001 | cmp - edited/directory/numbers
    stat -f -c %c .";

/// Features of format 5: policies, an owned tree, and an image that continues another.
const WRITE_POLICIES: &str = "mkdir -p jobs/{cache,owners}; cd jobs
    seq 300000 > cache/compressed
    stripefold policy set cache --max-bytes 1GiB
    stripefold policy set owners --own-children
    mkdir owners/job; seq 1000 > owners/job/output; sync owners/job
    stripefold tree clone $(stripefold snapshot create edited continued) second";
const CHECK_POLICIES: &str = "cd jobs
    seq 300000 | cmp - cache/compressed
    seq 1000 | cmp - owners/job/output
    seq 100001 | cmp - second/directory/numbers
    stripefold policy show cache; stripefold policy show owners";

/// An offset and a length.
type Write = (usize, usize);

const FILES: [(&[u8], &[Write]); 7] = [
    (b"empty", &[]),
    (b"inline", &[(0, 300)]),
    (b"not UTF-8 \xff\n", &[(0, 1)]),
    (b"replicated", &[(0, 5000)]),
    (b"striped", &[(0, 150_001)]),
    (b"overwritten", &[(0, 70_000), (10_000, 20_000), (15_000, 10)]),
    (b"sparse", &[(0, 100), (SPARSE_OFFSET, 40_000)]),
];

/// Depends on no library, and compresses well.
fn generate_pattern(offset: usize, length: usize) -> Vec<u8> {
    (0..length).map(|index| (index + index / 251 + offset / 7 + length) as u8).collect()
}

fn get_split_path(root: &Path, index: usize) -> PathBuf {
    root.join(format!("split/entry-{index}"))
}

fn write_tree(root: &Path) {
    for (name, writes) in FILES {
        let file = File::create(root.join(OsStr::from_bytes(name))).unwrap();
        for &(offset, length) in writes {
            file.write_all_at(&generate_pattern(offset, length), offset as u64).unwrap();
            file.sync_all().unwrap();
        }
    }
    let striped = root.join("striped");
    fs::create_dir_all(root.join("nested/directory")).unwrap();
    fs::hard_link(&striped, root.join("nested/directory/hard link")).unwrap();
    symlink("nested/directory", root.join("symlink")).unwrap();
    run_command(Command::new("mkfifo").arg(root.join("fifo")));
    setxattr(&striped, "user.fixture", b"\0value", XattrFlags::empty()).unwrap();
    fs::set_permissions(&striped, PermissionsExt::from_mode(0o754)).unwrap();
    File::open(striped).unwrap().set_modified(SystemTime::UNIX_EPOCH + MODIFICATION_TIME).unwrap();
    fs::create_dir(root.join("split")).unwrap();
    for index in 0..SPLIT_ENTRY_COUNT {
        fs::write(get_split_path(root, index), index.to_string()).unwrap();
    }
    fs::write(root.join("deleted"), generate_pattern(0, 9000)).unwrap();
    fs::remove_file(root.join("deleted")).unwrap();
    // The test can run as another user, who then creates files here.
    fs::set_permissions(root.join("split"), PermissionsExt::from_mode(0o777)).unwrap();
}

fn check_tree(root: &Path) {
    for (name, writes) in FILES {
        let mut expected = vec![0; writes.iter().map(|write| write.0 + write.1).max().unwrap_or(0)];
        for &(offset, length) in writes {
            expected[offset..][..length].copy_from_slice(&generate_pattern(offset, length));
        }
        let path = root.join(OsStr::from_bytes(name));
        assert!(fs::read(&path).unwrap() == expected, "{path:?} has wrong content");
    }
    let sparse = File::open(root.join("sparse")).unwrap();
    assert_eq!(seek(sparse, SeekFrom::Data(1 << 20)), Ok(SPARSE_OFFSET as u64));
    let (striped, link) = (root.join("striped"), root.join("symlink/hard link"));
    let metadata = link.metadata().unwrap();
    assert_eq!((metadata.ino(), metadata.nlink()), (striped.metadata().unwrap().ino(), 2));
    assert_eq!(metadata.mode(), 0o100754);
    assert_eq!(metadata.modified().unwrap(), SystemTime::UNIX_EPOCH + MODIFICATION_TIME);
    let mut value = [0; 6];
    assert_eq!((getxattr(link, "user.fixture", &mut value), &value), (Ok(6), b"\0value"));
    assert_eq!(root.join("symlink").read_link().unwrap(), Path::new("nested/directory"));
    assert!(root.join("fifo").metadata().unwrap().file_type().is_fifo());
    let names = root.read_dir().unwrap().map(|entry| entry.unwrap().file_name());
    let names = names.filter(|name| name != "crash" && name != "jobs" && name != ".snapshots");
    assert_eq!(names.count(), FILES.len() + 4);
    assert_eq!(root.join("split").read_dir().unwrap().count(), SPLIT_ENTRY_COUNT);
    for index in 0..SPLIT_ENTRY_COUNT {
        assert_eq!(fs::read_to_string(get_split_path(root, index)).unwrap(), index.to_string());
    }
}

fn configure_cluster() -> ClusterBuilder {
    let builder = TestCluster::configure().with_storage_nodes(6).with_mounts(1);
    builder.with_setting("shard_count=3").with_setting("directory_split_entries=20")
}

fn is_split(cluster: &TestCluster) -> bool {
    run_command(&mut cluster.create_command(&["admin", "inspect", "/split"])).contains("split over")
}

fn list_node_names(cluster: &TestCluster) -> Vec<String> {
    let names = cluster.local.list_processes().unwrap().into_iter().map(|process| process.name);
    names.filter(|name| !name.starts_with("mount")).collect()
}

/// Starts the other nodes together, because each waits for a quorum, and then the mount.
pub fn start_all_but(cluster: &TestCluster, launcher: &LocalCluster, absent_node: &str) {
    std::thread::scope(|scope| {
        for name in list_node_names(cluster).into_iter().filter(|name| name != absent_node) {
            scope.spawn(move || launcher.start_process(&name).unwrap());
        }
    });
    launcher.start_process("mount-0").unwrap();
}

fn get_crash_directory(root: &Path, index: usize) -> PathBuf {
    root.join(format!("crash/{index}"))
}

/// Overwrites enough extended attributes for the store to flush and compact its tables.
fn write_bulk_attributes(root: &Path) {
    for round in 1..=BULK_ROUND_COUNT {
        for index in 0..CRASH_DIRECTORY_COUNT {
            let directory = get_crash_directory(root, index);
            fs::create_dir_all(&directory).unwrap();
            for name in ["user.first", "user.second"] {
                setxattr(&directory, name, &[round; 60_000], XattrFlags::empty()).unwrap();
            }
        }
        // A checkpoint writes only the last value of a key.
        std::thread::sleep(Duration::from_millis(1100));
    }
}

/// Kills all processes while operations wait for another shard, and others are only in the log.
fn crash_during_operations(cluster: &TestCluster) {
    let root = cluster.get_mountpoint(0);
    let open_directory = |index| File::open(get_crash_directory(&root, index)).unwrap();
    let directories: Vec<_> = (0..CRASH_DIRECTORY_COUNT).map(open_directory).collect();
    let locked_file = File::open(root.join("striped")).unwrap();
    locked_file.lock().unwrap();
    cluster.local.kill_processes(&["metadata-3", "metadata-4"]).unwrap();
    let (sender, receiver) = channel();
    let mut paths = Vec::new();
    for (index, directory) in directories.iter().enumerate() {
        let path = PathBuf::from(format!("/proc/self/fd/{}", directory.as_raw_fd()));
        let (sender, directory) = (sender.clone(), directory.try_clone().unwrap());
        paths.push(path.clone());
        std::thread::spawn(move || {
            fs::write(path.join("before"), generate_pattern(index, 3000))?;
            sender.send((index, false)).ok();
            mkdirat(directory, "child", Mode::RWXU | Mode::RGRP | Mode::ROTH)?;
            std::io::Result::Ok(sender.send((index, true)).is_ok())
        });
    }
    let mut states = std::collections::BTreeMap::new();
    while let Ok((index, is_finished)) = receiver.recv_timeout(Duration::from_secs(4)) {
        states.insert(index, is_finished);
    }
    let (finished, unfinished): (Vec<usize>, Vec<_>) = states.keys().partition(|key| states[key]);
    assert!(!finished.is_empty() && !unfinished.is_empty(), "{states:?}");
    for &index in &finished {
        let path = &paths[index];
        fs::write(path.join("after.tmp"), generate_pattern(index, 100 * index)).unwrap();
        fs::rename(path.join("after.tmp"), path.join("after")).unwrap();
        fs::write(path.join("removed"), "removed").unwrap();
        fs::remove_file(path.join("removed")).unwrap();
        symlink("after", path.join("link")).unwrap();
    }
    let processes = cluster.local.list_processes().unwrap();
    let names: Vec<_> = processes.iter().map(|process| &*process.name).collect();
    cluster.local.kill_processes(&names).unwrap();
    let report = serde_json::to_vec(&(finished, unfinished)).unwrap();
    fs::write(cluster.get_state_directory().join(CRASH_REPORT), report).unwrap();
}

fn check_crash_directories(cluster: &TestCluster) {
    let root = cluster.get_mountpoint(0);
    let report = fs::read(cluster.get_state_directory().join(CRASH_REPORT)).unwrap();
    let (finished, unfinished): (Vec<usize>, Vec<usize>) = serde_json::from_slice(&report).unwrap();
    for index in 0..CRASH_DIRECTORY_COUNT {
        let mut value = vec![0; 60_000];
        getxattr(get_crash_directory(&root, index), "user.second", &mut value[..]).unwrap();
        assert!(value == [BULK_ROUND_COUNT; 60_000], "directory {index} has a wrong attribute");
    }
    for &index in finished.iter().chain(&unfinished) {
        let directory = get_crash_directory(&root, index);
        assert!(fs::read(directory.join("before")).unwrap() == generate_pattern(index, 3000));
        assert!(directory.join("child").is_dir(), "the mkdir in {directory:?} has not finished");
    }
    for index in finished {
        let directory = get_crash_directory(&root, index);
        assert!(fs::read(directory.join("link")).unwrap() == generate_pattern(index, 100 * index));
        assert_eq!(directory.read_dir().unwrap().count(), 4);
    }
}

#[test]
#[ignore = "replaces a committed archive"]
fn write_format_fixture() {
    let builder = configure_cluster().with_metadata_nodes(5).with_setting("shard_count=5");
    let builder = builder.with_setting("metadata_replica_count=3");
    let builder = builder.with_setting("repack_age=5s");
    let cluster = builder.with_setting("raft_log_retention=1MiB").start();
    write_tree(&cluster.get_mountpoint(0));
    wait_until("the directory is split", || is_split(&cluster));
    check_tree(&cluster.get_mountpoint(0));
    run_cli_script(&cluster.get_mountpoint(0), WRITE_WORKSPACES);
    run_cli_script(&cluster.get_mountpoint(0), WRITE_POLICIES);
    wait_until("2 MB of cold files have moved", || {
        let metric = "stripefold_metadata_cold_repacked_bytes_total";
        let read_metric = |index| cluster.read_metric(&format!("metadata-{index}"), metric);
        (0..5).map(read_metric).sum::<f64>() > 2e6
    });
    let mut command = cluster.create_command(&["admin", "backup", "create", BACKUP_FILE]);
    run_command(command.current_dir(cluster.get_state_directory()));
    write_bulk_attributes(&cluster.get_mountpoint(0));
    // A `mkdir` crosses shards only in a directory that another client has made.
    cluster.local.stop_all().unwrap();
    cluster.start_stopped_processes();
    cluster.wait_for_health(Health::Ok);
    crash_during_operations(&cluster);
    let version = ProtocolVersions::default().newest;
    let archive = format!("{ARCHIVE_DIRECTORY}/format-v{version}-crashed.tar.xz");
    let mut tar = Command::new("tar");
    tar.args(["--create", "--xz", "--sparse", "--owner=0", "--group=0", "--file", &archive]);
    tar.args(["config/cluster.toml", "local.json", CRASH_REPORT, BACKUP_FILE]);
    tar.args(list_node_names(&cluster));
    run_command(tar.env("XZ_OPT", "-9").current_dir(cluster.get_state_directory()));
}

/// A stopped cluster with the data directories of an archive.
pub struct RestoredCluster {
    pub cluster: TestCluster,
    /// An archive fixes the loopback address, so its users on one machine take turns.
    _address_lock: TcpListener,
}

impl RestoredCluster {
    pub fn extract_archive(name: &str) -> Self {
        let cluster = configure_cluster().start();
        cluster.local.kill_all().unwrap();
        let directory = cluster.get_state_directory();
        for name in list_node_names(&cluster) {
            fs::remove_dir_all(directory.join(name)).unwrap();
        }
        let archive = format!("{ARCHIVE_DIRECTORY}/{name}.tar.xz");
        run_command(Command::new("tar").args(["-x", "--file", &archive]).current_dir(directory));
        let lock_address = (cluster.get_process("metadata-0").metrics_address.ip(), LOCK_PORT);
        let mut lock = None;
        wait_until("no other run uses the address", || {
            lock = TcpListener::bind(lock_address).ok();
            lock.is_some()
        });
        Self { cluster, _address_lock: lock.unwrap() }
    }

    pub fn start_and_check(&self) {
        let cluster = &self.cluster;
        cluster.start_stopped_processes();
        cluster.wait_for_health(Health::Ok);
        let root = cluster.get_mountpoint(0);
        check_tree(&root);
        assert!(is_split(cluster));
        if cluster.get_state_directory().join(CRASH_REPORT).exists() {
            check_crash_directories(cluster);
        }
        let report = run_command(&mut cluster.create_command(&["admin", "fsck"]));
        assert!(report.contains(" 0 degraded stripes"), "{report}");
        let (path, content) = (root.join("split/new"), generate_bytes(1, 100_000));
        fs::write(&path, &content).unwrap();
        assert!(fs::read(&path).unwrap() == content);
        fs::remove_file(path).unwrap();
    }
}

#[test]
fn format_version_1_is_readable_after_a_clean_stop() {
    RestoredCluster::extract_archive("format-v1").start_and_check();
}

#[test]
fn format_version_1_is_readable_after_a_crash_and_a_second_start() {
    let restored = RestoredCluster::extract_archive("format-v1-crashed");
    restored.start_and_check();
    restored.cluster.local.kill_all().unwrap();
    restored.start_and_check();
}

#[test]
fn format_version_2_is_readable_after_a_crash() {
    let restored = RestoredCluster::extract_archive("format-v2-crashed");
    // The absent node keeps the newest protocol version from becoming active.
    let cluster = &restored.cluster;
    start_all_but(cluster, &cluster.local, "storage-5");
    check_tree(&cluster.get_mountpoint(0));
    assert!(cluster.get_process("metadata-0").data_directory.join("stripefold-format-5").exists());
    restored.start_and_check();
    check_workspaces(&restored.cluster);
}

#[test]
fn format_version_3_is_readable_after_a_crash_and_from_its_backup() {
    check_archive_and_its_backup("format-v3-crashed", check_workspaces);
}

#[test]
fn format_version_4_is_readable_after_a_crash_and_from_its_backup() {
    check_archive_and_its_backup("format-v4-crashed", check_workspaces);
}

#[test]
fn format_version_5_is_readable_after_a_crash_and_from_its_backup() {
    check_archive_and_its_backup("format-v5-crashed", |cluster| {
        check_workspaces(cluster);
        let rules = run_cli_script(&cluster.get_mountpoint(0), CHECK_POLICIES);
        assert!(rules.contains("1.0 GiB") && rules.contains("Own children:  yes"), "{rules}");
    });
}

fn check_archive_and_its_backup(name: &str, check_features: fn(&TestCluster)) {
    let restored = RestoredCluster::extract_archive(name);
    restored.start_and_check();
    let cluster = &restored.cluster;
    check_features(cluster);
    terminate_process(cluster, "mount-0");
    let path = cluster.get_state_directory().join(BACKUP_FILE);
    let path = path.to_str().unwrap();
    run_stripefold(cluster, &["admin", "backup", "restore", path, "--discard-later-changes"]);
    run_stripefold(cluster, &["admin", "repair"]);
    cluster.start_process("mount-0");
    assert!(!cluster.get_mountpoint(0).join("crash").exists());
    check_tree(&cluster.get_mountpoint(0));
    check_features(cluster);
}

fn check_workspaces(cluster: &TestCluster) {
    let inode_quota = run_cli_script(&cluster.get_mountpoint(0), CHECK_WORKSPACES);
    assert_eq!(inode_quota.trim(), "1000");
}
