//! Nodes on small file systems that fill up.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::symlink;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, Mode, XattrFlags};
use rustix::mount::{MountFlags, UnmountFlags};
use rustix::process::Signal;
use stripefold_protocol::controller::Health;

use crate::harness::*;
use crate::operations::{run_stripefold, terminate_process};
use crate::posix::support::{require_root, warm_caches};

const METADATA_NODES: [&str; 3] = ["metadata-0", "metadata-1", "metadata-2"];
const XATTR_LENGTH: usize = 60_000;

/// A tmpfs that replaces a node's data directory.
struct SmallDisk(PathBuf);

impl Drop for SmallDisk {
    fn drop(&mut self) {
        rustix::mount::unmount(&self.0, UnmountFlags::DETACH).unwrap();
    }
}

/// Restarts the cluster with the named nodes on disks of the given sizes in MiB.
fn move_to_small_disks(cluster: &TestCluster, sizes: &[(&str, u64)]) -> Vec<SmallDisk> {
    cluster.local.stop_all().unwrap();
    let move_node = |(name, size): &(&str, u64)| {
        let path = cluster.get_process(name).data_directory;
        let original = path.with_extension("original");
        fs::rename(&path, &original).unwrap();
        fs::create_dir(&path).unwrap();
        let options = std::ffi::CString::new(format!("size={size}m,mode=700")).unwrap();
        rustix::mount::mount("tmpfs", &path, "tmpfs", MountFlags::empty(), &*options).unwrap();
        run_command(std::process::Command::new("cp").arg("-aT").arg(original).arg(&path));
        SmallDisk(path)
    };
    let disks = sizes.iter().map(move_node).collect();
    cluster.start_stopped_processes();
    cluster.wait_for_health(Health::Ok);
    disks
}

fn choose_metadata_disk_size() -> u64 {
    std::env::var("STRIPEFOLD_DISK_MIB").map_or(48, |size| size.parse().unwrap())
}

/// Has four threads per mount call `create_file` until it fails with `ENOSPC`. Returns the paths of
/// the calls that succeeded.
fn fill_directory(
    cluster: &TestCluster,
    name: &str,
    create_file: impl Fn(&Path, u64) -> io::Result<()> + Sync,
) -> Vec<(PathBuf, u64)> {
    let run_writer = |writer: u64| {
        let directory = Path::new(name).join(writer.to_string());
        let mountpoint = cluster.get_mountpoint(writer as usize % 2);
        let mut files = Vec::new();
        let mut result = fs::create_dir_all(mountpoint.join(&directory));
        while result.is_ok() {
            let seed = writer << 32 | files.len() as u64;
            let path = directory.join(seed.to_string());
            result = create_file(&mountpoint.join(&path), seed).map(|()| files.push((path, seed)));
        }
        assert_eq!(result.unwrap_err().kind(), ErrorKind::StorageFull);
        files
    };
    std::thread::scope(|scope| {
        let writers: Vec<_> = (0..8).map(|index| scope.spawn(move || run_writer(index))).collect();
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    })
}

/// Ignores the result of `close`, as many programs do.
fn write_file(path: &Path, seed: u64, length: usize) -> io::Result<()> {
    File::create(path)?.write_all(&generate_bytes(seed, length))
}

fn check_files(cluster: &TestCluster, files: &[(PathBuf, u64)], length: usize) {
    for (path, seed) in files {
        let content = fs::read(cluster.get_mountpoint(0).join(path)).unwrap();
        assert!(content == generate_bytes(*seed, length), "{path:?} has {} bytes", content.len());
    }
}

fn write_file_with_xattr(path: &Path, seed: u64) -> io::Result<()> {
    write_file(path, seed, 1000)?;
    let value = generate_bytes(seed, XATTR_LENGTH);
    Ok(rustix::fs::setxattr(path, "user.large", &value, XattrFlags::empty())?)
}

fn get_available_bytes(cluster: &TestCluster) -> u64 {
    let statistics = rustix::fs::statvfs(cluster.get_mountpoint(0)).unwrap();
    statistics.f_bavail * statistics.f_frsize
}

fn wait_for_warning(cluster: &TestCluster, text: &str) {
    wait_until(text, || cluster.get_status().warnings.iter().any(|line| line.contains(text)));
}

fn assert_no_metadata_node_exited(cluster: &TestCluster) {
    for name in METADATA_NODES {
        assert!(cluster.get_process(name).pid.is_some(), "{name} has exited");
    }
}

#[test]
fn full_storage_disks_reclaim_garbage_and_fail_the_write_needs_root() {
    require_root();
    let cluster = TestCluster::configure().with_storage_nodes(7).start();
    let names: Vec<_> = (0..7).map(|index| format!("storage-{index}")).collect();
    let _disks = move_to_small_disks(&cluster, &Vec::from_iter(names.iter().map(|n| (&**n, 32))));
    let [path, other_path] = [0, 1].map(|index| cluster.get_mountpoint(index).join("file"));
    write_file(&path, 0, 8 << 20).unwrap();
    let unlinked_file = File::open(other_path).unwrap();
    fs::remove_file(&path).unwrap();
    for seed in 1..25 {
        write_file(&path, seed, 8 << 20).unwrap();
    }
    check_files(&cluster, &[("file".into(), 24)], 8 << 20);
    let result = rustix::fs::fallocate(
        File::create(path.with_extension("large")).unwrap(),
        FallocateFlags::empty(),
        0,
        200 << 20,
    );
    assert_eq!(result, Err(rustix::io::Errno::NOSPC));

    let files = fill_directory(&cluster, "data", |path, seed| write_file(path, seed, 100_000));
    assert!(files.len() > 400, "only {} files fit", files.len());
    check_files(&cluster, &files, 100_000);
    wait_until("df shows a full cluster", || get_available_bytes(&cluster) < 8 << 20);
    wait_for_warning(&cluster, "storage is almost full");
    let mut content = Vec::new();
    io::Read::read_to_end(&mut &unlinked_file, &mut content).unwrap();
    assert!(content == generate_bytes(0, 8 << 20));
}

/// Fills the metadata disks, restarts, deletes the files and fills the disks again.
fn check_full_metadata_disks(
    sizes: [u64; 3],
    create_file: impl Fn(&Path, u64) -> io::Result<()> + Sync,
) {
    require_root();
    let cluster = TestCluster::configure().with_storage_nodes(3).start();
    let _disks =
        move_to_small_disks(&cluster, &Vec::from_iter(METADATA_NODES.into_iter().zip(sizes)));
    let files = fill_directory(&cluster, "first", &create_file);
    assert_no_metadata_node_exited(&cluster);
    wait_for_warning(&cluster, "the disk of metadata node \"metadata-2\" is almost full");
    cluster.local.kill_all().unwrap();
    cluster.start_stopped_processes();
    cluster.wait_for_health(Health::Ok);
    check_files(&cluster, &files, 1000);

    fs::remove_dir_all(cluster.get_mountpoint(1).join("first")).unwrap();
    let new_count = fill_directory(&cluster, "second", &create_file).len();
    println!("{new_count} files fit, and {} at first", files.len());
    assert!(files.len() > 100 && new_count > files.len() / 4 * 3);
    assert_no_metadata_node_exited(&cluster);
    cluster.wait_for_health(Health::Ok);
}

#[test]
fn metadata_disks_full_of_xattrs_accept_deletions_and_return_the_space_needs_root() {
    check_full_metadata_disks([choose_metadata_disk_size(); 3], write_file_with_xattr);
}

#[test]
fn disk_with_foreign_data_limits_changes_while_another_replica_is_down_needs_root() {
    require_root();
    let cluster = TestCluster::configure().with_storage_nodes(3).start();
    let disks = move_to_small_disks(&cluster, &[("metadata-1", 256)]);
    let foreign_file = File::create(disks[0].0.join("foreign")).unwrap();
    rustix::fs::fallocate(foreign_file, FallocateFlags::empty(), 0, 154 << 20).unwrap();
    cluster.kill_process("metadata-0");
    wait_until("metadata-0 is down", || {
        cluster.get_status().nodes.iter().any(|node| node.name == "metadata-0" && !node.is_up)
    });
    let files = fill_directory(&cluster, "first", write_file_with_xattr);
    assert!(files.len() > 100, "only {} files fit", files.len());
    check_files(&cluster, &files, 1000);
    fs::remove_dir_all(cluster.get_mountpoint(1).join("first")).unwrap();
}

/// Calls `change_file` on the files of 16 clones on full metadata disks, in each clone until it fails.
/// Returns the errors, and panics if a majority of the disks has no reserve left.
fn change_clones_on_full_disks(change_file: fn(&Path) -> io::Result<()>) -> Vec<io::Error> {
    change_clones_with_limit(TestCluster::configure(), u64::MAX, change_file)
}

/// Like [`change_clones_on_full_disks`], for changes that free no space. A disk is completely full only
/// until its failed write is removed, so this also compares the materialized files with the reserves.
fn grow_clones_on_full_disks(change_file: fn(&Path) -> io::Result<()>) -> Vec<io::Error> {
    /// The log, the grants, the deletions and the local file system reserve 3/16 of a disk.
    const RESERVE_BYTES: u64 = (64 << 20) / 16 * 3;
    // A mount pins a file that has been open for half of that time.
    let builder = TestCluster::configure().with_setting("garbage_retention=2s");
    change_clones_with_limit(builder, RESERVE_BYTES / XATTR_LENGTH as u64, change_file)
}

fn change_clones_with_limit(
    builder: ClusterBuilder,
    max_materialized_count: u64,
    change_file: fn(&Path) -> io::Result<()>,
) -> Vec<io::Error> {
    const FILE_COUNT: u64 = 100;
    require_root();
    let cluster = builder.with_storage_nodes(3).start();
    let disks = move_to_small_disks(&cluster, &METADATA_NODES.map(|name| (name, 64)));
    let source = cluster.get_mountpoint(0).join("source");
    fs::create_dir(&source).unwrap();
    for index in 0..FILE_COUNT {
        write_file_with_xattr(&source.join(index.to_string()), index).unwrap();
    }
    let targets = Vec::from_iter((0..16).map(|index| source.with_extension(index.to_string())));
    for target in &targets {
        run_command(cluster.create_command(&["tree", "clone"]).args([&source, target]));
    }
    fill_directory(&cluster, "first", write_file_with_xattr);
    let start_changes = |target: PathBuf| {
        std::thread::spawn(move || {
            (0..FILE_COUNT).try_for_each(|index| change_file(&target.join(index.to_string())))
        })
    };
    let threads = Vec::from_iter(targets.into_iter().map(start_changes));
    while !threads.iter().all(|thread| thread.is_finished()) {
        std::thread::sleep(std::time::Duration::from_millis(100));
        let has_space = |disk: &&SmallDisk| {
            let statistics = rustix::fs::statvfs(&disk.0).unwrap();
            statistics.f_bavail * statistics.f_frsize >= 2 << 20
        };
        assert!(disks.iter().filter(has_space).count() >= 2, "the reserve is exhausted");
        let metric = "stripefold_metadata_materialized_records_total";
        let counts = METADATA_NODES.map(|name| cluster.read_metric(name, metric) as u64);
        assert!(
            counts.iter().sum::<u64>() <= max_materialized_count,
            "the reserve is exhausted: the nodes have materialized {counts:?} files"
        );
    }
    threads.into_iter().filter_map(|thread| thread.join().unwrap().err()).collect()
}

#[test]
fn renames_in_clones_leave_the_metadata_reserve_needs_root() {
    change_clones_on_full_disks(|path| fs::rename(path, path.with_extension("old")));
}

#[test]
fn chmod_in_clones_leaves_the_metadata_reserve_needs_root() {
    let errors = change_clones_on_full_disks(|path| Ok(rustix::fs::chmod(path, Mode::RUSR)?));
    assert!(errors.iter().all(|error| error.kind() == ErrorKind::StorageFull), "{errors:?}");
}

#[test]
fn open_files_of_clones_leave_the_metadata_reserve_needs_root() {
    repeat_until_panic(read_open_files_on_full_disks);
}

fn read_open_files_on_full_disks() {
    let errors = grow_clones_on_full_disks(|path| {
        if path.ends_with("0") {
            let entries = fs::read_dir(path.parent().unwrap())?;
            let files = entries.map(|entry| File::open(entry?.path()));
            let files = files.collect::<io::Result<Vec<_>>>()?;
            // A mount pins only the files that stay open.
            std::thread::sleep(Duration::from_secs(50));
            for mut file in files {
                assert_eq!(io::copy(&mut file, &mut io::sink())?, 1000);
            }
        }
        Ok(())
    });
    assert!(errors.is_empty(), "{errors:?}");
}

#[test]
fn truncations_in_clones_leave_the_metadata_reserve_needs_root() {
    repeat_until_panic(|| {
        let errors =
            grow_clones_on_full_disks(|path| File::options().write(true).open(path)?.set_len(0));
        assert!(errors.iter().all(|error| error.kind() == ErrorKind::StorageFull), "{errors:?}");
    });
}

#[test]
fn locks_in_clones_leave_the_metadata_reserve_needs_root() {
    let errors = grow_clones_on_full_disks(|path| File::open(path)?.lock_shared());
    assert!(errors.iter().all(|error| error.kind() == ErrorKind::StorageFull), "{errors:?}");
}

#[test]
#[should_panic(expected = "the reserve did not admit all deletions")]
fn known_issue_many_files_of_clones_are_unlinked_on_full_metadata_disks_needs_root() {
    repeat_until_panic(|| {
        let errors = change_clones_on_full_disks(|path| fs::remove_file(path));
        assert!(errors.iter().all(|error| error.kind() == ErrorKind::StorageFull), "{errors:?}");
        assert!(errors.is_empty(), "the reserve did not admit all deletions: {errors:?}");
    });
}

#[test]
fn clones_on_full_metadata_disks_can_be_checked_and_removed_needs_root() {
    require_root();
    let cluster = TestCluster::configure().with_storage_nodes(3).start();
    let _disks = move_to_small_disks(&cluster, &METADATA_NODES.map(|name| (name, 64)));
    let run_script = |mount_index: usize, script: &str| {
        let mut command = std::process::Command::new("sh");
        command.args(["-ec", script, EXECUTABLE]).current_dir(cluster.get_mountpoint(mount_index));
        run_command(&mut command)
    };
    run_script(
        0,
        r#"mkdir -p source/nested
        for name in $(seq 10); do echo data | tee source/$name > source/nested/$name; done
        ln source/9 source/nested/link
        for name in a b c d; do "$0" tree clone source $name; done
        rm a/1"#,
    );
    fill_directory(&cluster, "first", write_file_with_xattr);
    fill_directory(&cluster, "second", write_file_with_xattr);

    run_command(&mut cluster.create_command(&["admin", "fsck"]));
    let script = r#"rm b/1; rm -r c; "$0" tree remove d/nested; ls b | wc -l; stat -c %h d/9"#;
    assert_eq!(Vec::from_iter(run_script(1, script).lines()), ["10", "1"]);
    assert_no_metadata_node_exited(&cluster);
}

/// The lookups exceed the share of the reserve for materializations.
#[test]
fn files_in_a_changed_directory_of_a_clone_are_read_on_full_metadata_disks_needs_root() {
    const FILE_COUNT: u64 = 100;
    require_root();
    let cluster = TestCluster::configure().with_storage_nodes(3).start();
    let _disks = move_to_small_disks(&cluster, &METADATA_NODES.map(|name| (name, 64)));
    let [source, target] = ["source", "target"].map(|name| cluster.get_mountpoint(0).join(name));
    fs::create_dir_all(source.join("nested")).unwrap();
    write_file(&source.join("nested/large"), 0, 1 << 20).unwrap();
    symlink("nested/large", source.join("link")).unwrap();
    for index in 0..FILE_COUNT {
        write_file_with_xattr(&source.join(index.to_string()), index).unwrap();
    }
    run_command(cluster.create_command(&["tree", "clone"]).args([&source, &target]));
    fs::remove_file(target.join("0")).unwrap();
    fill_directory(&cluster, "first", write_file_with_xattr);
    fill_directory(&cluster, "second", write_file_with_xattr);

    let other_target = cluster.get_mountpoint(1).join("target");
    for index in 1..FILE_COUNT {
        let (path, mut value) = (other_target.join(index.to_string()), vec![0; XATTR_LENGTH]);
        assert!(fs::read(&path).unwrap() == generate_bytes(index, 1000), "{path:?}");
        rustix::fs::getxattr(&path, "user.large", &mut value[..]).unwrap();
        assert!(value == generate_bytes(index, XATTR_LENGTH), "{path:?}");
    }
    assert!(!other_target.join("0").try_exists().unwrap());
    assert!(fs::read(other_target.join("link")).unwrap() == generate_bytes(0, 1 << 20));

    let (path, other_path) = (target.join("99"), other_target.join("99"));
    File::options().write(true).open(path).unwrap().set_len(10).unwrap();
    assert_eq!(fs::metadata(other_path).unwrap().len(), 10);
    let mut open_file = File::open(other_target.join("98")).unwrap();
    run_command(cluster.create_command(&["tree", "remove"]).arg(&target));
    assert!(!other_target.join("97").try_exists().unwrap());
    let mut content = Vec::new();
    io::Read::read_to_end(&mut open_file, &mut content).unwrap();
    assert!(content == generate_bytes(98, 1000));
}

#[test]
#[should_panic(expected = "cannot read a hard link: Os { code: 28")]
fn known_issue_hard_links_of_a_clone_are_read_on_full_metadata_disks_needs_root() {
    repeat_until_panic(read_hard_links_on_full_disks);
}

fn read_hard_links_on_full_disks() {
    const FILE_COUNT: u64 = 20;
    require_root();
    let cluster = TestCluster::configure().with_storage_nodes(3).start();
    let _disks = move_to_small_disks(&cluster, &METADATA_NODES.map(|name| (name, 64)));
    let [source, target] = ["source", "target"].map(|name| cluster.get_mountpoint(0).join(name));
    fs::create_dir(&source).unwrap();
    for index in 0..FILE_COUNT {
        let path = source.join(index.to_string());
        write_file_with_xattr(&path, index).unwrap();
        fs::hard_link(&path, path.with_extension("link")).unwrap();
    }
    run_command(cluster.create_command(&["tree", "clone"]).args([&source, &target]));
    fill_directory(&cluster, "first", write_file_with_xattr);
    fill_directory(&cluster, "second", write_file_with_xattr);
    for index in 0..FILE_COUNT {
        let result = fs::read(target.join(index.to_string()));
        assert!(result.expect("cannot read a hard link") == generate_bytes(index, 1000));
    }
}

#[test]
fn large_changed_clone_is_listed_on_full_metadata_disks_needs_root() {
    repeat_until_panic(|| {
        read_changed_clone_on_full_disks(|_, target| {
            let entries =
                fs::read_dir(target).unwrap().map(|entry| entry.unwrap().metadata().unwrap());
            assert_eq!(entries.count(), 999);
        });
    });
}

#[test]
#[should_panic(expected = "the fsck has got ENOSPC")]
fn known_issue_large_changed_clone_is_checked_on_full_metadata_disks_needs_root() {
    repeat_until_panic(|| {
        read_changed_clone_on_full_disks(|cluster, _| {
            let fsck = cluster.create_command(&["admin", "fsck"]).output().unwrap();
            let text = String::from_utf8([&fsck.stdout[..], &fsck.stderr].concat()).unwrap();
            assert!(!text.contains("No space left on device"), "the fsck has got ENOSPC: {text}");
            assert!(fsck.status.success(), "the fsck has failed: {fsck:?}");
        });
    });
}

fn read_changed_clone_on_full_disks(read_clone: fn(&TestCluster, &Path)) {
    require_root();
    let cluster = TestCluster::configure().with_storage_nodes(3).start();
    let _disks = move_to_small_disks(&cluster, &METADATA_NODES.map(|name| (name, 64)));
    let [source, target] = ["source", "target"].map(|name| cluster.get_mountpoint(0).join(name));
    fs::create_dir(&source).unwrap();
    for index in 0..1000 {
        File::create(source.join(index.to_string())).unwrap();
    }
    run_command(cluster.create_command(&["tree", "clone"]).args([&source, &target]));
    fill_directory(&cluster, "first", write_file_with_xattr);
    fill_directory(&cluster, "second", write_file_with_xattr);
    fs::remove_file(cluster.get_mountpoint(1).join("target/0")).unwrap();
    read_clone(&cluster, &target);
}

#[test]
fn repair_finishes_after_full_metadata_disks_are_enlarged_needs_root() {
    restore_and_repair_full_disks(WAIT_TIMEOUT, Duration::ZERO, |SmallDisk(path)| {
        rustix::mount::mount_remount(path, MountFlags::empty(), "size=256m").unwrap()
    });
}

#[test]
fn repair_finishes_on_full_metadata_disks_needs_root() {
    restore_and_repair_full_disks(Duration::from_secs(45), 2 * WAIT_TIMEOUT, |_| {});
}

/// The restore rewrites each inode with its link target, and the repair sends each shard to its followers.
/// Both are repeated for `duration`.
fn restore_and_repair_full_disks(
    command_timeout: Duration,
    duration: Duration,
    prepare_disk: fn(&SmallDisk),
) {
    require_root();
    let last_start_time = Instant::now() + duration;
    let cluster = TestCluster::configure().with_storage_nodes(3).start();
    let disks = move_to_small_disks(&cluster, &METADATA_NODES.map(|name| (name, 24)));
    let generate_target = |seed| {
        let letters = generate_bytes(seed, 4000).into_iter().map(|byte| b'a' + byte % 26);
        PathBuf::from(String::from_iter(letters.map(char::from)))
    };
    let links =
        fill_directory(&cluster, "first", |path, seed| symlink(generate_target(seed), path));
    let backup_path = cluster.get_state_directory().join("backup");
    let backup_path = backup_path.to_str().unwrap();
    run_stripefold(&cluster, &["admin", "backup", "create", backup_path]);
    ["mount-0", "mount-1"].iter().for_each(|name| terminate_process(&cluster, name));
    disks.iter().for_each(prepare_disk);

    let run_with_timeout = |arguments: &[&str]| {
        let deadline = Instant::now() + command_timeout;
        let mut child = cluster.create_command(arguments).stderr(Stdio::piped()).spawn().unwrap();
        wait_until("the exit", || child.try_wait().unwrap().is_some() || Instant::now() > deadline);
        child.kill().unwrap();
        let Output { status, stderr, .. } = child.wait_with_output().unwrap();
        let stderr = String::from_utf8_lossy(&stderr);
        assert_no_metadata_node_exited(&cluster);
        let has_failed_compaction =
            |name: &&str| cluster.read_log(name).contains("Compaction failed");
        assert!(
            status.signal() != Some(Signal::KILL.as_raw())
                || !METADATA_NODES.iter().any(has_failed_compaction),
            "{arguments:?} has not finished while compactions fail: {stderr}"
        );
        assert!(status.success(), "{arguments:?} ended with {status}: {stderr}");
    };
    let restore = ["admin", "backup", "restore", backup_path, "--discard-later-changes"];
    loop {
        run_with_timeout(&restore);
        run_with_timeout(&["admin", "repair"]);
        if Instant::now() > last_start_time {
            break;
        }
    }
    cluster.start_process("mount-0");
    for (path, seed) in &links {
        let target = fs::read_link(cluster.get_mountpoint(0).join(path)).unwrap();
        assert!(target == generate_target(*seed), "{path:?} has a wrong target");
    }
}

#[test]
fn path_walk_outlasts_a_change_that_waits_for_space_needs_root() {
    require_root();
    let builder = TestCluster::configure().with_storage_nodes(3);
    let cluster = builder.with_setting("session_timeout=50s").start();
    let sizes = METADATA_NODES.map(|name| (name, choose_metadata_disk_size()));
    let _disks = move_to_small_disks(&cluster, &sizes);
    fill_directory(&cluster, "first", write_file_with_xattr);
    // The space returns only when the sessions of the killed mounts have expired.
    cluster.local.kill_all().unwrap();
    cluster.start_stopped_processes();
    fs::remove_dir_all(cluster.get_mountpoint(1).join("first")).unwrap();
    let path = cluster.get_mountpoint(0).join("second");
    std::thread::sleep(Duration::from_secs(1));
    warm_caches(|| assert!(!path.exists()));
    std::thread::scope(|scope| {
        let creation = scope.spawn(|| fs::create_dir(&path));
        wait_until("mkdir has ended", || path.try_exists().unwrap() || creation.is_finished());
        creation.join().unwrap().unwrap();
    });
}

#[test]
fn smaller_metadata_disk_of_one_node_limits_inline_files_needs_root() {
    let size = choose_metadata_disk_size();
    check_full_metadata_disks([4 * size, 4 * size, size / 2], |path, seed| {
        write_file(path, seed, 1000)
    });
}

#[test]
fn metadata_disk_that_another_program_fills_stops_only_its_replicas_needs_root() {
    require_root();
    let cluster = TestCluster::configure().with_storage_nodes(3).start();
    let disks = move_to_small_disks(&cluster, &[("metadata-2", 128)]);
    let foreign_path = disks[0].0.join("foreign");
    let fill_disk = || {
        let mut file = File::options().create(true).append(true).open(&foreign_path).unwrap();
        assert_eq!(
            io::copy(&mut io::repeat(1), &mut file).unwrap_err().kind(),
            ErrorKind::StorageFull
        );
    };
    let mut files = Vec::new();
    for seed in 0..300 {
        fill_disk();
        let name = PathBuf::from(seed.to_string());
        write_file_with_xattr(&cluster.get_mountpoint(0).join(&name), seed).unwrap();
        files.push((name, seed));
    }
    for (name, _) in files.split_off(100) {
        fs::remove_file(cluster.get_mountpoint(1).join(name)).unwrap();
    }
    wait_for_warning(&cluster, "the disk of metadata node \"metadata-2\" is almost full");
    assert_no_metadata_node_exited(&cluster);

    cluster.kill_process("metadata-2");
    fill_disk();
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.start_process("metadata-2"));
        let count_waits = || cluster.read_log("metadata-2").matches(" is full").count();
        let initial_count = count_waits();
        wait_until("the node waits for space", || count_waits() > initial_count);
        fs::remove_file(&foreign_path).unwrap();
    });
    cluster.wait_for_health(Health::Ok);
    cluster.kill_process("metadata-0");
    write_file(&cluster.get_mountpoint(0).join("last"), 0, 1000).unwrap();
    check_files(&cluster, &files, 1000);
}
