//! Calls and unsaved changes during an outage.

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::time::{Duration, Instant};

use rustix::mount::UnmountFlags;
use rustix::process::Signal;

use super::shared_mapping::SharedMapping;
use super::support::*;
use crate::harness::{ClusterBuilder, TestCluster, WAIT_TIMEOUT, generate_bytes, wait_until};
use crate::operations::terminate_process;

/// The two other nodes of [`configure_small_cluster`] cannot store a stripe.
const LOST_STORAGE_NODES: [&str; 2] = ["storage-0", "storage-1"];

fn configure_small_cluster() -> ClusterBuilder {
    TestCluster::configure().with_storage_nodes(4).with_setting("request_timeout=3s")
}

#[test]
fn creates_in_one_directory_share_one_timeout_and_work_after_the_outage() {
    const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
    const CREATE_COUNT: u32 = 20;
    let cluster = TestCluster::configure()
        .with_setting("request_timeout=4s")
        .with_setting("lease_term=1s")
        .start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir directory; touch directory/old");
    let directory = std::fs::File::open(a.join("directory")).unwrap();
    let names = ["metadata-0", "metadata-1"];
    names.iter().for_each(|name| cluster.kill_process(name));
    let create_file = |name: String| {
        use rustix::fs::{Mode, OFlags};
        rustix::fs::openat(
            &directory,
            name,
            OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY,
            Mode::RUSR,
        )
    };
    let start = Instant::now();
    std::thread::scope(|scope| {
        for index in 0..CREATE_COUNT {
            scope.spawn(move || assert_errno(create_file(index.to_string()), libc::EIO));
        }
    });
    // With a timeout for each call, this would take four times as long.
    assert!(start.elapsed() < REQUEST_TIMEOUT * CREATE_COUNT / 4, "{:?}", start.elapsed());
    names.iter().for_each(|name| cluster.start_process(name));
    create_file("new".to_owned()).unwrap();
    assert!(b.join("directory/new").exists());
}

#[test]
fn chmod_of_unsaved_data_fences_no_mount_in_a_storage_outage() {
    let cluster = configure_small_cluster().start();
    let [a, b] = cluster.get_mounts();
    save_file(a.join("other"), generate_content(0, 200_000)).unwrap();
    run_script(&a, "echo old > file; chmod 644 file; ln file link");
    let file = open_read_write(a.join("file"));
    LOST_STORAGE_NODES.iter().for_each(|name| cluster.kill_process(name));
    file.write_all_at(&generate_content(1, 200_000), 0).unwrap();
    assert_errno(file.set_permissions(Permissions::from_mode(0o666)), libc::EIO);
    file.set_permissions(Permissions::from_mode(0o660)).unwrap();
    fs::remove_file(a.join("link")).unwrap();
    assert_errno(close_file(file), libc::EIO);
    let get_mode = || b.join("file").metadata().unwrap().permissions().mode() & 0o777;
    wait_until("other users cannot read the file", || get_mode() & 0o007 == 0);
    cluster.start_stopped_processes();
    wait_until("the mount saves a file", || {
        save_file(a.join("new"), generate_content(2, 200_000)).is_ok()
    });
    assert_eq!(fs::read(a.join("file")).unwrap(), b"old\n");
}

#[test]
fn stores_after_the_last_close_outlast_an_outage() {
    const LENGTH: usize = 1 << 20;
    let cluster = configure_small_cluster().start();
    let [a, b] = cluster.get_mounts();
    for (index, nodes) in [LOST_STORAGE_NODES, ["metadata-0", "metadata-1"]].iter().enumerate() {
        let (name, content) = (index.to_string(), generate_content(index, LENGTH));
        let file = open_read_write(a.join(&name));
        file.set_len(LENGTH as u64).unwrap();
        let mapping = SharedMapping::new(&file, LENGTH, true).unwrap();
        close_file(file).unwrap();
        mapping.store_bytes(0, &content);
        let count_failures =
            || cluster.read_log("mount-0").matches("stripefold_client::data::").count();
        let previous_count = count_failures();
        nodes.iter().for_each(|name| cluster.kill_process(name));
        drop(mapping);
        wait_until("the commit has failed", || count_failures() > previous_count);
        cluster.start_stopped_processes();
        wait_until("the stores are saved", || {
            fs::read(b.join(&name)).is_ok_and(|saved| saved == content)
        });
    }
}

#[test]
#[should_panic(expected = "the mapping has lost stores")]
fn known_issue_stat_keeps_the_stores_to_an_open_mapping_on_a_full_cluster() {
    // Exceeds the capacity of all nodes.
    const LENGTH: usize = 20 << 20;
    let builder = TestCluster::configure().with_storage_nodes(4);
    let cluster = builder.with_setting("storage_capacity=4MiB").start();
    let path = cluster.get_mountpoint(0).join("file");
    let (file, content) = (open_read_write(&path), generate_bytes(0, LENGTH));
    file.set_len(LENGTH as u64).unwrap();
    let mapping = SharedMapping::new(&file, LENGTH, true).unwrap();
    mapping.store_bytes(0, &content);
    path.metadata().unwrap();
    // The pages can be dropped after `stat` has returned.
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while Instant::now() < deadline {
        assert!(mapping.load_bytes(0, LENGTH) == content, "the mapping has lost stores");
    }
}

#[test]
fn failed_sync_of_a_large_open_mapping_frees_its_file_and_the_cluster() {
    const LENGTH: usize = 20 << 20;
    let builder = TestCluster::configure().with_storage_nodes(4);
    let cluster = builder.with_setting("storage_capacity=4MiB").start();
    let file = open_read_write(cluster.get_mountpoint(0).join("file"));
    file.set_len(LENGTH as u64).unwrap();
    let mapping = SharedMapping::new(&file, LENGTH, true).unwrap();
    mapping.store_bytes(0, &generate_bytes(0, LENGTH));
    assert_errno(mapping.sync_pages(), libc::ENOSPC);
    drop(mapping);
    file.set_len(0).unwrap();
    let path = cluster.get_mountpoint(1).join("other");
    wait_until("a file fits", || save_file(&path, generate_bytes(1, 1 << 20)).is_ok());
}

#[test]
#[should_panic(expected = "the delayed stores have failed the truncation")]
fn known_issue_truncation_discards_the_delayed_stores_of_its_file() {
    const LENGTH: usize = 16 << 20;
    let builder = TestCluster::configure().with_storage_nodes(4);
    let cluster = builder.with_setting("storage_capacity=4MiB").start();
    let path = cluster.get_mountpoint(0).join("file");
    let file = open_read_write(&path);
    file.set_len(LENGTH as u64).unwrap();
    let mapping = SharedMapping::new(&file, LENGTH, true).unwrap();
    mapping.store_bytes(0, &generate_bytes(0, LENGTH));
    assert_errno(mapping.sync_pages(), libc::ENOSPC);
    drop(mapping);
    let result = file.set_len(0).and_then(|()| file.sync_all());
    fs::remove_file(&path).unwrap();
    result.expect("the delayed stores have failed the truncation");
}

#[test]
fn stat_keeps_the_stores_to_a_small_open_mapping_on_a_full_cluster() {
    // Exceeds the capacity of all nodes.
    const LENGTH: usize = 16 << 20;
    let builder = TestCluster::configure().with_storage_nodes(4);
    let cluster = builder.with_setting("storage_capacity=4MiB").start();
    let path = cluster.get_mountpoint(0).join("file");
    let (file, content) = (open_read_write(&path), generate_bytes(0, LENGTH));
    file.set_len(LENGTH as u64).unwrap();
    let mapping = SharedMapping::new(&file, LENGTH, true).unwrap();
    mapping.store_bytes(0, &content);
    path.metadata().unwrap();
    // The pages could be dropped after `stat` has returned, until the commit has failed.
    for _ in 0..3 {
        assert_errno(mapping.sync_pages(), libc::ENOSPC);
        assert!(mapping.load_bytes(0, LENGTH) == content, "the mapping has lost stores");
        assert!(fs::read(&path).unwrap() == content, "the mount has lost stores");
    }
    fs::remove_file(&path).unwrap();
}

#[test]
fn stores_to_an_open_mapping_outlast_an_outage() {
    const LENGTH: usize = 1 << 20;
    let cluster = configure_small_cluster().start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    // A child process would close its copy of the descriptor.
    LOST_STORAGE_NODES.iter().for_each(|name| cluster.kill_process(name));
    let (file, content) = (open_read_write(&a), generate_content(0, LENGTH));
    file.set_len(LENGTH as u64).unwrap();
    let mapping = SharedMapping::new(&file, LENGTH, true).unwrap();
    mapping.store_bytes(0, &content);
    assert_errno(mapping.sync_pages(), libc::EIO);
    cluster.start_stopped_processes();
    wait_until("the mapping is synced", || mapping.sync_pages().is_ok());
    assert!(fs::read(&b).unwrap() == content, "the stores were lost");
}

/// SQLite allocates the pages of its mapped index in this way, and never syncs them.
#[test]
fn exhausted_quota_keeps_the_stores_to_pages_with_data_needs_root() {
    const LENGTH: usize = 32 << 10;
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("limited"));
    fs::create_dir(&a).unwrap();
    capture_output(cluster.create_command(&["quota", "set", "--bytes=256KiB"]).arg(&a));
    let (file, content) = (open_read_write(a.join("index")), generate_content(0, LENGTH));
    (4095..LENGTH as u64).step_by(4096).for_each(|offset| file.write_all_at(&[0], offset).unwrap());
    file.set_len(2 * LENGTH as u64).unwrap();
    let mapping = SharedMapping::new(&file, 2 * LENGTH, true).unwrap();
    mapping.store_bytes(0, &content);
    let save_filler = |index: usize| save_file(a.join(index.to_string()), [1; 4096]);
    assert_errno((0..100).try_for_each(save_filler), libc::EDQUOT);
    mapping.sync_pages().unwrap();
    assert!(fs::read(b.join("index")).unwrap()[..LENGTH] == content, "the stores were lost");
    mapping.store_bytes(LENGTH, &content);
    assert_errno(mapping.sync_pages(), libc::EDQUOT);
}

#[test]
fn munmap_beyond_the_write_buffer_returns_in_an_outage_and_loses_no_store() {
    const LENGTH: usize = 8 << 20;
    let cluster = configure_small_cluster().with_setting("write_buffer_size=4MiB").start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    let (file, mut expected) = (open_read_write(&a), vec![0; LENGTH]);
    file.set_len(LENGTH as u64).unwrap();
    let mapping = SharedMapping::new(&file, LENGTH, true).unwrap();
    close_file(file).unwrap();
    LOST_STORAGE_NODES.iter().for_each(|name| cluster.kill_process(name));
    // Each page needs its own request, and those exceed the kernel's limit of background requests.
    for (index, page) in expected.chunks_mut(4096).enumerate().step_by(2) {
        page.copy_from_slice(&generate_content(index, 4096));
        mapping.store_bytes(index * 4096, page);
    }
    let munmap = std::thread::spawn(move || drop(mapping));
    wait_until("munmap has returned", || munmap.is_finished());
    assert!(fs::read(&a).unwrap() == expected, "the mount does not show its stores");
    cluster.start_stopped_processes();
    wait_until("the stores are saved", || fs::read(&b).is_ok_and(|saved| saved == expected));
}

#[test]
fn unmount_and_one_signal_wait_for_the_stores_and_a_second_reports_their_loss_needs_root() {
    const LENGTH: usize = 1 << 20;
    require_root();
    let cluster = configure_small_cluster().with_mounts(3).start();
    let mounts = [0, 1, 2].map(|index| cluster.get_mountpoint(index));
    let content = generate_content(0, LENGTH);
    let mappings = [0, 1, 2].map(|index| {
        let file = open_read_write(mounts[index].join(index.to_string()));
        file.set_len(LENGTH as u64).unwrap();
        let mapping = SharedMapping::new(&file, LENGTH, true).unwrap();
        close_file(file).unwrap();
        mapping
    });
    LOST_STORAGE_NODES.iter().for_each(|name| cluster.kill_process(name));
    mappings.iter().for_each(|mapping| mapping.store_bytes(0, &content));
    std::thread::scope(|scope| {
        for mapping in mappings {
            scope.spawn(move || drop(mapping));
        }
    });
    for mount in &mounts[..2] {
        rustix::mount::unmount(mount, UnmountFlags::DETACH).unwrap();
    }
    for name in ["mount-1", "mount-2"] {
        cluster.signal_process(name, Signal::TERM);
        wait_until("the signal arrives", || cluster.read_log(name).contains("a second signal"));
    }
    terminate_process(&cluster, "mount-1");
    assert!(cluster.read_log("mount-1").contains("cannot save the open files"));
    // Longer than the two timeouts within which a mount that does not wait would exit.
    std::thread::sleep(Duration::from_secs(7));
    LOST_STORAGE_NODES.iter().for_each(|name| cluster.start_process(name));
    cluster.start_process("mount-1");
    for index in [0, 2] {
        let name = format!("mount-{index}");
        wait_until("the mount exits", || cluster.get_process(&name).pid.is_none());
        assert!(!cluster.read_log(&name).contains("cannot save"));
        assert!(fs::read(mounts[1].join(index.to_string())).unwrap() == content);
    }
}
