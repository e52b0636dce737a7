//! Data directories of format version 1 stay readable.
//!
//! `scripts/test --run-ignored only write_format_fixture` replaces the archive. After the release
//! of a format, its archive never changes. It holds no certificates; the test issues new ones.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use rustix::fs::{SeekFrom, XattrFlags, getxattr, seek, setxattr};
use stripefold_protocol::controller::Health;

use crate::harness::*;

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-v1.tar.xz");
const LOCK_PORT: u16 = 19_999;
const SPLIT_ENTRY_COUNT: usize = 60;
const SPARSE_OFFSET: usize = 20 << 20;
const MODIFICATION_TIME: Duration = Duration::new(1_700_000_000, 123_456_789);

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
    assert_eq!(root.read_dir().unwrap().count(), FILES.len() + 4);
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

#[test]
#[ignore = "replaces the committed archive"]
fn write_format_fixture() {
    let cluster = configure_cluster().start();
    write_tree(&cluster.get_mountpoint(0));
    wait_until("the directory is split", || is_split(&cluster));
    check_tree(&cluster.get_mountpoint(0));
    cluster.wait_for_health(Health::Ok);
    cluster.local.stop_all().unwrap();
    let mut tar = Command::new("tar");
    tar.args(["--create", "--xz", "--sparse", "--owner=0", "--group=0", "--file", ARCHIVE]);
    tar.args(["config/cluster.toml", "local.json"]).args(list_node_names(&cluster));
    run_command(tar.current_dir(cluster.get_state_directory()));
}

#[test]
fn format_version_1_is_readable() {
    // Declared first, so that it is released after the cluster has stopped.
    let mut lock = None;
    let cluster = configure_cluster().start();
    cluster.local.kill_all().unwrap();
    let directory = cluster.get_state_directory();
    for name in list_node_names(&cluster) {
        fs::remove_dir_all(directory.join(name)).unwrap();
    }
    run_command(Command::new("tar").args(["--extract", "--file", ARCHIVE]).current_dir(directory));
    // The archive fixes the loopback address, so runs on one machine take turns.
    let lock_address = (cluster.get_process("metadata-0").metrics_address.ip(), LOCK_PORT);
    wait_until("no other run uses the address", || {
        lock = TcpListener::bind(lock_address).ok();
        lock.is_some()
    });

    cluster.start_stopped_processes();
    cluster.wait_for_health(Health::Ok);
    let root = cluster.get_mountpoint(0);
    check_tree(&root);
    assert!(is_split(&cluster));
    let report = run_command(&mut cluster.create_command(&["admin", "fsck"]));
    assert!(report.contains(" 0 degraded stripes"), "{report}");
    let (path, content) = (root.join("split/new"), generate_bytes(1, 100_000));
    fs::write(&path, &content).unwrap();
    assert!(fs::read(path).unwrap() == content);
}
