//! Mappings, direct writes and `splice` calls on one file agree with each other.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::{FallocateFlags, SeekFrom};

use super::shared_mapping::{SharedMapping, SyncCheck, is_accepted, require_accepted};
use super::support::*;
use crate::harness::{TestCluster, repeat_until_panic, wait_until};

const PAGE_LENGTH: usize = 4096;

fn create_mapped_file(path: &Path, length: usize) -> (File, SharedMapping) {
    let file = open_read_write(path);
    file.set_len(length as u64).unwrap();
    let mapping = SharedMapping::new(&file, length, true).unwrap();
    (file, mapping)
}

#[test]
fn sparse_copies_include_stores_that_were_not_written_back() {
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    let copies = ["cp $1 copy", "mkdir -p out; tar -cS $1 | tar -xC out; mv out/$1 copy"];
    for (index, copy) in copies.into_iter().enumerate() {
        let mut command = build_shell_command(&a, &format!("read; set -- file-{index}; {copy}"));
        // Started first, since `exec` closes the inherited descriptor and so writes the pages back.
        let mut child = command.stdin(std::process::Stdio::piped()).spawn().unwrap();
        let path = a.join(format!("file-{index}"));
        let (_file, mapping) = create_mapped_file(&path, 1 << 20);
        warm_caches(|| assert_eq!(fs::metadata(&path).unwrap().blocks(), 0));
        mapping.store_bytes(100_000, b"hello");
        std::io::Write::write_all(child.stdin.as_mut().unwrap(), b"\n").unwrap();
        assert!(child.wait().unwrap().success());
        assert_eq!(&fs::read(a.join("copy")).unwrap()[100_000..][..5], b"hello", "{copy}");
    }

    let (file, mapping) = create_mapped_file(&a.join("seek"), 8 * PAGE_LENGTH);
    mapping.store_bytes(2 * PAGE_LENGTH, b"data");
    assert_eq!(rustix::fs::seek(&file, SeekFrom::Data(0)), Ok(2 * PAGE_LENGTH as u64));
    mapping.store_bytes(3 * PAGE_LENGTH, b"data");
    let hole_start = rustix::fs::seek(&file, SeekFrom::Hole(2 * PAGE_LENGTH as u64));
    assert_eq!(hole_start, Ok(4 * PAGE_LENGTH as u64));
}

/// The first half of the first record and the second half of the second one repeat the file's bytes.
#[test]
fn racing_records_of_two_mappings_mix_only_as_on_a_local_disk() {
    let interleave_stores = |directories: [&Path; 2]| {
        let paths = directories.map(|directory| directory.join("records"));
        save_file(&paths[0], b"AAAAAAAA").unwrap();
        let files = paths.each_ref().map(open_read_write);
        let mappings = files.each_ref().map(|file| SharedMapping::new(file, 8, true).unwrap());
        mappings[0].store_bytes(0, b"AAAA");
        mappings[1].store_bytes(0, b"BBBBAAAA");
        mappings[0].store_bytes(4, b"CCCC");
        let results = files.each_ref().map(|file| is_accepted(file.sync_all()));
        (results == [true; 2]).then(|| fs::read_to_string(&paths[0]).unwrap())
    };
    let (cluster, directory) = (TestCluster::start(), tempfile::tempdir().unwrap());
    let expected = interleave_stores([directory.path(); 2]).unwrap();
    assert_eq!(expected, "BBBBCCCC");
    let [a, b] = cluster.get_mounts();
    let content = interleave_stores([&a, &b]);
    assert!(content.as_ref().is_none_or(|content| *content == expected), "{content:?}");
}

/// On a local disk, one of two stores to an aligned word wins whole.
#[test]
#[should_panic(expected = "the word is torn")]
fn known_issue_racing_stores_of_two_mappings_to_an_aligned_word_do_not_mix() {
    let cluster = TestCluster::start();
    let (paths, words) = (cluster.get_mounts().map(|mount| mount.join("word")), [b"BAAA", b"AAAC"]);
    repeat_until_panic(|| {
        save_file(&paths[0], b"AAAA").unwrap();
        let files = paths.each_ref().map(open_read_write);
        let mappings = files.each_ref().map(|file| SharedMapping::new(file, 4, true).unwrap());
        (0..2).for_each(|index| mappings[index].store_word(u32::from_ne_bytes(*words[index])));
        let is_saved = files.each_ref().map(|file| is_accepted(file.sync_all())) == [true; 2];
        assert!(!is_saved || fs::read(&paths[0]).unwrap() != b"BAAC", "the word is torn");
    });
}

#[test]
fn write_back_of_a_mapped_page_keeps_concurrent_direct_changes() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let modes =
        [("write", 0), ("O_DIRECT", libc::O_DIRECT), ("append", libc::O_APPEND), ("hole", 0)];
    for (name, flags) in modes {
        // Opened first, so that nothing announces the mapping to this descriptor.
        let writer = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .custom_flags(flags)
            .open(a.join(name));
        let (writer, (file, _)) = (writer.unwrap(), create_mapped_file(&a.join(name), 1));
        let mapping = SharedMapping::new(&file, PAGE_LENGTH, true).unwrap();
        let length = if name == "write" { 1000 } else { 200 };
        let mut expected = generate_content(1, length);
        match name {
            "append" => {}
            "hole" => file.write_all_at(&expected, 0).unwrap(),
            _ => file.set_len(length as u64).unwrap(),
        }
        let store = |_, iteration: usize| {
            mapping.store_bytes(0, &[iteration as u8]);
            std::thread::sleep(std::time::Duration::from_micros(20));
            if name == "hole" {
                rustix::fs::fstat(&file).unwrap();
            }
        };
        repeat_during(2, store, || {
            for offset in 1..length {
                if name == "hole" {
                    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                    rustix::fs::fallocate(&writer, flags, offset as u64, 1).unwrap();
                    expected[offset] = 0;
                } else {
                    writer.write_all_at(&expected[offset..][..1], offset as u64).unwrap();
                }
            }
        });
        expected[0] = mapping.load_bytes(0, 1)[0];
        file.sync_all().unwrap();
        let content = fs::read(b.join(name)).unwrap();
        let lost_count =
            content.iter().zip(&expected).filter(|(left, right)| left != right).count();
        assert_eq!((content.len(), lost_count), (length, 0), "{name}");
    }
}

#[test]
fn lock_hands_over_stores_and_growth_to_every_kind_of_read() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let expected = generate_content(1, 25_000);
    for name in ["sendfile", "copy_file_range", "mmap"] {
        save_file(a.join(name), &expected[..5000]).unwrap();
        let (reader, writer) = (File::open(b.join(name)).unwrap(), open_read_write(a.join(name)));
        let output = open_read_write(b.join(format!("{name}.copy")));
        writer.lock().unwrap();
        let (_file, mapping) = create_mapped_file(&a.join(name), expected.len());
        mapping.store_bytes(5000, &expected[5000..]);
        writer.unlock().unwrap();

        reader.lock_shared().unwrap();
        let length = match name {
            "sendfile" => rustix::fs::sendfile(&output, &reader, None, 1 << 20).unwrap(),
            "mmap" => {
                let mapping = SharedMapping::new(&reader, expected.len(), false).unwrap();
                output.write_at(&mapping.load_bytes(0, expected.len()), 0).unwrap()
            }
            _ => rustix::fs::copy_file_range(&reader, None, &output, None, 1 << 20).unwrap(),
        };
        assert_eq!(length, expected.len(), "{name}");
        assert!(fs::read(b.join(format!("{name}.copy"))).unwrap() == expected, "{name}");
    }
}

#[test]
fn permissions_and_blocks_of_a_mapped_file_follow_the_other_mount_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    let (file, mapping) = create_mapped_file(&a, 6 * PAGE_LENGTH);
    // This path needs no LOOKUP, so only GETATTR can deliver the mode.
    let is_readable = || {
        let mut command = Command::new("test");
        command.args(["-r", "/dev/stdin"]).stdin(file.try_clone().unwrap()).uid(1000).gid(1000);
        command.status().unwrap().success()
    };
    for (index, mode) in [0o644, 0o600].repeat(3).into_iter().enumerate() {
        fs::set_permissions(&b, fs::Permissions::from_mode(mode)).unwrap();
        if let Some(page_index) = index.checked_sub(3) {
            mapping.store_bytes(page_index * PAGE_LENGTH, b"data");
            let allocated_bytes = file.metadata().unwrap().blocks() as usize * 512;
            assert_eq!(allocated_bytes, (page_index + 1) * PAGE_LENGTH, "mode {mode:o}");
        }
        assert_eq!(is_readable(), mode == 0o644, "mode {mode:o}");
    }
}

#[test]
fn syncfs_commits_writes_and_stores_needs_root_needs_host_needs_linux_6_18() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let (file, mapping) = create_mapped_file(&a.join("file"), 4);
    mapping.store_bytes(0, b"sync");
    file.write_all_at(b"fs", 4).unwrap();
    rustix::fs::syncfs(&file).unwrap();
    cluster.kill_process("mount-0");
    assert_eq!(fs::read(b.join("file")).unwrap(), b"syncfs");
}

#[test]
fn killed_mount_exits_while_an_invalidation_waits_for_a_page_needs_root() {
    require_root();
    let cluster = TestCluster::configure().with_setting("request_timeout=10min").start();
    let [a, b] = cluster.get_mounts();
    save_file(b.join("file"), generate_content(0, 8 << 20)).unwrap();
    let (file, mount_id) =
        (File::open(a.join("file")).unwrap(), cluster.get_process("mount-0").pid);
    (0..8).for_each(|index| cluster.pause_process(&format!("storage-{index}")));
    let is_blocked = |thread: &fs::DirEntry| {
        fs::read_to_string(thread.path().join("status")).is_ok_and(|text| text.contains("\tD ("))
    };
    // The mount is a child of `unshare` in the mode `pid-namespace`.
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", mount_id.unwrap()));
    let process_ids = format!("{} {}", mount_id.unwrap(), children.unwrap_or_default());
    let is_killed = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| file.read_at(&mut [0], 4 << 20));
        // Each commit of the other mount makes this one drop its pages.
        scope.spawn(|| {
            let remote_file = open_read_write(b.join("file"));
            while !is_killed.load(Relaxed) && file.metadata().is_ok() {
                remote_file.set_len(8 << 20).unwrap();
                std::thread::sleep(std::time::Duration::from_millis(100));
            }
        });
        let mut blocked_count = 0;
        let wait_for_invalidation = || {
            wait_until("a thread of the mount stays blocked", || {
                let mut threads = (process_ids.split_whitespace())
                    .flat_map(|id| fs::read_dir(format!("/proc/{id}/task")).unwrap().flatten());
                blocked_count =
                    if threads.any(|thread| is_blocked(&thread)) { blocked_count + 1 } else { 0 };
                blocked_count == 10
            })
        };
        // Only the kill ends the other threads, also after a timeout.
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(wait_for_invalidation));
        is_killed.store(true, Relaxed);
        cluster.kill_process("mount-0");
        result.unwrap();
        reader.join().unwrap().unwrap_err();
    });
}

#[test]
fn stat_keeps_the_pages_that_a_direct_read_is_filling() {
    read_directly_into_mapping(|path, file| {
        fs::metadata(path).unwrap();
        file.metadata().unwrap();
    });
}

#[test]
fn growth_of_an_unused_last_page_keeps_the_pages_that_a_direct_read_is_filling() {
    read_directly_into_mapping(|_, file| file.set_len(file.metadata().unwrap().len() + 1).unwrap());
}

#[test]
#[should_panic(expected = "the bytes of the read are lost")]
fn known_issue_ftruncate_keeps_the_pages_that_a_direct_read_is_filling() {
    repeat_until_panic(|| {
        read_directly_into_mapping(|_, file| {
            let size = file.metadata().unwrap().len();
            [size + 1, size].into_iter().for_each(|size| file.set_len(size).unwrap());
        })
    });
}

#[test]
fn growth_by_whole_pages_keeps_the_pages_that_a_direct_read_is_filling() {
    read_directly_into_mapping(|_, file| {
        file.set_len(file.metadata().unwrap().len() + PAGE_LENGTH as u64).unwrap()
    });
}

#[test]
fn completed_append_keeps_the_pages_that_a_direct_read_is_filling() {
    let append_page =
        |path: &Path, _: &File| super::appends::append_and_close(path, &[0; PAGE_LENGTH]);
    check_direct_read(&TestCluster::start(), append_page, |_, _| {});
}

#[test]
fn completed_copy_keeps_the_pages_that_a_direct_read_is_filling() {
    let copy_to_end = |path: &Path, file: &File| {
        let (source_path, length) = (path.with_extension("zeros"), 256 << 10);
        save_file(&source_path, vec![0; length]).unwrap();
        let (source, mut offset) =
            (File::open(source_path).unwrap(), file.metadata().unwrap().len());
        let result = rustix::fs::copy_file_range(&source, None, file, Some(&mut offset), length);
        assert_eq!(result, Ok(length));
    };
    check_direct_read(&TestCluster::start(), copy_to_end, |_, _| {});
}

#[test]
fn repacking_keeps_the_pages_that_a_direct_read_is_filling() {
    let cluster = TestCluster::configure().with_setting("repack_age=200ms").start();
    check_direct_read(&cluster, |_, file| file.sync_all().unwrap(), |_, _| {});
}

#[test]
fn mmap_keeps_the_pages_that_a_direct_read_is_filling() {
    read_directly_into_mapping(|_, file| drop(SharedMapping::new(file, 1, false).unwrap()));
}

#[test]
fn stat_of_a_mapped_file_causes_no_inotify_event() {
    watch_stat_calls(Some);
}

#[test]
#[should_panic(expected = "stat has opened the file")]
fn known_issue_stat_of_a_mapped_file_without_a_descriptor_causes_no_inotify_event() {
    watch_stat_calls(|_| None);
}

/// `keep_file` gets the descriptor of the mapped file before the store.
fn watch_stat_calls(keep_file: fn(File) -> Option<File>) {
    use rustix::fs::inotify;
    let cluster = TestCluster::start();
    let path = cluster.get_mountpoint(0).join("file");
    let (file, mapping) = create_mapped_file(&path, 1);
    let _file = keep_file(file);
    mapping.store_bytes(0, &[1]);
    let events = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&events, &path, inotify::WatchFlags::ALL_EVENTS).unwrap();
    (0..3).for_each(|_| assert!(fs::metadata(&path).unwrap().blocks() > 0));
    assert!(rustix::io::read(&events, &mut [0; 256]).is_err(), "stat has opened the file");
}

#[test]
fn close_frees_the_lock_of_a_mapped_file_during_stat_calls() {
    let cluster = TestCluster::configure().with_mounts(1).start();
    let path = cluster.get_mountpoint(0).join("file");
    save_file(&path, [0]).unwrap();
    repeat_during(
        2,
        |_, _| _ = fs::metadata(&path).unwrap(),
        || {
            for _ in 0..200 {
                let (file, mapping) = create_mapped_file(&path, 1);
                file.try_lock().unwrap();
                mapping.store_bytes(0, &[1]);
                drop(mapping);
                file.set_modified(std::time::UNIX_EPOCH).unwrap();
                close_file(file).unwrap();
            }
        },
    );
}

#[test]
fn each_stat_of_a_loop_shows_the_last_store_and_close_then_frees_the_lock() {
    let cluster = TestCluster::configure().with_mounts(1).start();
    let path = cluster.get_mountpoint(0).join("file");
    save_file(&path, [0]).unwrap();
    for _ in 0..5 {
        let (file, mapping) = create_mapped_file(&path, 1);
        file.try_lock().unwrap();
        let mut previous_mtime = file.metadata().unwrap().modified().unwrap();
        for byte in 0..20 {
            mapping.store_bytes(0, &[byte]);
            let mtime = file.metadata().unwrap().modified().unwrap();
            assert!(std::mem::replace(&mut previous_mtime, mtime) < mtime, "store {byte}");
        }
        drop(mapping);
        close_file(file).unwrap();
    }
}

/// Calls `access_target` with the path and a descriptor of the mapped file during the read.
fn read_directly_into_mapping(access_target: impl Fn(&Path, &File)) {
    check_direct_read(&TestCluster::start(), |_, _| {}, access_target);
}

/// Like [`read_directly_into_mapping`]. `prepare_target` precedes the read, and can add zeros to the file.
fn check_direct_read(
    cluster: &TestCluster,
    prepare_target: impl Fn(&Path, &File),
    access_target: impl Fn(&Path, &File),
) {
    let ([a, b], content) = (cluster.get_mounts(), generate_content(0, 256 << 10));
    save_file(b.join("source"), &content).unwrap();
    // A cached descriptor with `O_DIRECT` can send a GETATTR before it pins the pages.
    let source = File::options().read(true).append(true).open(b.join("source")).unwrap();
    let (file, mapping) = create_mapped_file(&a.join("target"), content.len());
    mapping.store_bytes(0, &vec![1; content.len()]);
    prepare_target(&a.join("target"), &file);
    // The read pins the pages, and then waits for the other mount.
    cluster.pause_process("mount-1");
    std::thread::scope(|scope| {
        scope.spawn(|| mapping.read_from(&source));
        for _ in 0..100 {
            access_target(&a.join("target"), &file);
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        cluster.resume_process("mount-1");
    });
    mapping.sync_pages().unwrap();
    let mut expected = content;
    expected.resize(expected.len().max(file.metadata().unwrap().len() as usize), 0);
    assert!(fs::read(b.join("target")).unwrap() == expected, "the bytes of the read are lost");
}

#[test]
fn sigterm_saves_the_stores_to_an_open_mapping() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let (_file, mapping) = create_mapped_file(&a.join("file"), 5);
    mapping.store_bytes(0, b"store");
    crate::operations::terminate_process(&cluster, "mount-0");
    assert_eq!(fs::read(b.join("file")).unwrap(), b"store");
}

#[test]
fn store_after_the_close_of_another_mount_replaces_its_bytes_even_with_old_values() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    let (_file, mapping) = create_mapped_file(&a, 8);
    for _ in 0..20 {
        mapping.store_bytes(0, b"AAAAAAAA");
        mapping.sync_pages().unwrap();
        let remote_file = open_read_write(&b);
        remote_file.write_all_at(b"BBBBBBBB", 0).unwrap();
        close_file(remote_file).unwrap();
        mapping.store_bytes(0, b"AAAACCCC");
        mapping.sync_pages().unwrap();
        assert_eq!(fs::read(&b).unwrap(), b"AAAACCCC");
    }
}

#[test]
fn store_to_a_page_that_a_write_has_filled_replaces_the_bytes_of_another_mount() {
    let cluster = TestCluster::start();
    for name in ["1", "2", "3", "4", "5"] {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(name));
        let file = open_read_write(&a);
        file.write_all_at(&[b'A'; PAGE_LENGTH], 0).and_then(|()| file.sync_all()).unwrap();
        let mapping = SharedMapping::new(&file, PAGE_LENGTH, true).unwrap();
        check_store_after_remote_write(&mapping, &b);
    }
}

/// `mapping` starts with `AAAAAAAA`, and `remote_path` is its file on another mount.
pub fn check_store_after_remote_write(mapping: &SharedMapping, remote_path: &Path) {
    let remote_file = open_read_write(remote_path);
    remote_file.write_all_at(b"BBBBBBBB", 0).unwrap();
    close_file(remote_file).unwrap();
    mapping.store_bytes(0, b"AAAACCCC");
    mapping.sync_pages().unwrap();
    assert_eq!(&fs::read(remote_path).unwrap()[..8], b"AAAACCCC");
}

#[test]
fn stores_after_the_last_close_are_saved_or_refused_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_cli_script(&a, "mkdir limited; stripefold quota set limited --bytes 64KiB");
    // A refusal is `EDQUOT` from one of these calls, or `SIGBUS`.
    let program = "import ctypes, errno, os
libc, length = ctypes.CDLL(None, use_errno=True), 4 << 20
libc.mmap.restype = ctypes.c_long
def check_result(result):
    if result == -1: raise OSError(ctypes.get_errno(), 'a call of libc has failed')
    return result
file = os.open('limited/file', os.O_RDWR | os.O_CREAT)
try:
    os.ftruncate(file, length)
    address = ctypes.c_void_p(check_result(libc.mmap(None, length, 3, 1, file, ctypes.c_long(0))))
    os.close(file)
    ctypes.memset(address, 1, length)
    check_result(libc.munmap(address, length))
except OSError as error:
    if error.errno != errno.EDQUOT: raise
    exit(errno.EDQUOT)";
    let status = Command::new("python3").args(["-c", program]).current_dir(&a).status().unwrap();
    let is_refused = status.code() == Some(libc::EDQUOT) || status.signal() == Some(libc::SIGBUS);
    assert!(status.success() || is_refused, "the script has failed with {status}");
    wait_until("the stores are saved or refused", || {
        is_refused || fs::read(b.join("limited/file")).unwrap() == vec![1; 4 << 20]
    });
    wait_until("the exceeded quota refuses the stores to a further file", || {
        let program = program
            .replace("limited/file", &format!("limited/{}", list_names(a.join("limited")).len()));
        let status = Command::new("python3").args(["-c", &program]).current_dir(&a).status();
        status.unwrap().signal() == Some(libc::SIGBUS)
    });
}

#[test]
fn syncfs_reports_a_loss_once_to_each_earlier_process_needs_root_needs_host_needs_linux_6_18() {
    require_root();
    let cluster = TestCluster::start();
    let mount = cluster.get_mountpoint(0);
    run_cli_script(&mount, "mkdir limited; stripefold quota set limited --bytes 64KiB");
    let (file, mapping) = create_mapped_file(&mount.join("limited/file"), 4 << 20);
    mapping.store_bytes(0, &vec![1; 4 << 20]);
    mapping.sync_pages().unwrap_err();
    let sync_in_new_process = || Command::new("sync").arg("-f").arg(&mount).status().unwrap();
    assert!(!sync_in_new_process().success());
    assert_errno(rustix::fs::syncfs(&file), libc::EDQUOT);
    rustix::fs::syncfs(&file).unwrap();
    // The start of a process is known to 10 ms.
    std::thread::sleep(std::time::Duration::from_millis(30));
    assert!(sync_in_new_process().success());
}

#[test]
fn lock_of_another_file_refreshes_a_read_only_mapping() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    save_file(b.join("data"), [0]).unwrap();
    let mapping = SharedMapping::new(&File::open(a.join("data")).unwrap(), 1, false).unwrap();
    let lock_file = |mount: &Path| {
        let file = open_read_write(mount.join("lock"));
        file.lock().unwrap();
        file
    };
    for value in 1..100 {
        let lock = lock_file(&b);
        open_read_write(b.join("data")).write_all_at(&[value], 0).unwrap();
        drop(lock);
        let _lock = lock_file(&a);
        assert_eq!(mapping.load_bytes(0, 1), [value], "stale mapping");
    }
}

fn check_concurrent_truncations(check_sync: SyncCheck) {
    let configuration = TestCluster::configure().with_setting("lease_term=60s");
    let cluster = configuration.with_setting("session_timeout=120s").start();
    let paths = cluster.get_mounts().map(|mount| mount.join("file"));
    let files = paths.each_ref().map(|path| create_mapped_file(path, PAGE_LENGTH));
    for round in 1..=20 {
        let truncate_file =
            |index: usize| files[index].0.set_len((round + index + 5000) as u64).unwrap();
        (0..2).for_each(|index| files[index].1.store_bytes(index, &[round as u8]));
        let start = std::time::Instant::now();
        run_concurrently(|| truncate_file(0), || truncate_file(1));
        assert!(start.elapsed().as_secs() < 30, "a revocation has timed out");
    }
    files.iter().for_each(|(file, _)| _ = check_sync(file.sync_all()));
    assert_eq!(fs::read(&paths[0]).unwrap()[..2], [20, 20]);
}

#[test]
fn truncations_of_a_file_that_two_mounts_map_do_not_wait_for_each_other() {
    check_concurrent_truncations(is_accepted);
}

#[test]
#[should_panic(expected = "a store to its own bytes was refused")]
fn known_issue_stores_beside_truncations_of_two_mounts_are_saved() {
    repeat_until_panic(|| check_concurrent_truncations(require_accepted));
}

fn check_truncations_beside_page_faults(check_sync: SyncCheck) {
    let configuration = TestCluster::configure().with_setting("request_timeout=120s");
    let cluster = configuration.start();
    let paths = cluster.get_mounts().map(|mount| mount.join("file"));
    let files = paths.each_ref().map(|path| create_mapped_file(path, 2 * PAGE_LENGTH));
    let store_byte = |index: usize, iteration: usize| {
        files[index].1.store_bytes(iteration % 2 * PAGE_LENGTH + 100 + index, &[iteration as u8]);
        std::thread::sleep(std::time::Duration::from_micros(200));
    };
    // A blocked truncation would resume if the file grew.
    repeat_during(2, store_byte, || {
        for round in 1..=100 {
            let truncate_file = |index: usize| {
                let (file, mapping) = &files[index];
                (0..2).for_each(|page| mapping.store_bytes(page * PAGE_LENGTH + index, &[round]));
                file.set_len(30_000 - 200 * u64::from(round) - 100 * index as u64).unwrap()
            };
            let start = std::time::Instant::now();
            run_concurrently(|| truncate_file(0), || truncate_file(1));
            assert!(start.elapsed().as_secs() < 100, "a READ has timed out");
        }
    });
    files.iter().for_each(|(file, _)| _ = check_sync(file.sync_all()));
    assert_eq!(fs::read(&paths[0]).unwrap()[PAGE_LENGTH..][..2], [100, 100]);
}

#[test]
fn truncation_does_not_wait_for_a_page_fault_that_another_mount_has_made_short() {
    check_truncations_beside_page_faults(is_accepted);
}

#[test]
#[should_panic(expected = "a store to its own bytes was refused")]
fn known_issue_stores_beside_page_faults_and_truncations_of_two_mounts_are_saved() {
    repeat_until_panic(|| check_truncations_beside_page_faults(require_accepted));
}

#[test]
fn page_without_a_copy_is_merged_with_the_write_of_another_mount() {
    // The mount keeps copies of 64 MiB.
    const LENGTH: usize = 68 << 20;
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(&b, [1; PAGE_LENGTH]).unwrap();
    let (_file, mapping) = create_mapped_file(&a, LENGTH);
    (0..LENGTH).step_by(PAGE_LENGTH).for_each(|offset| _ = mapping.load_bytes(offset, 1));
    mapping.store_bytes(0, &[2]);
    let remote_file = open_read_write(&b);
    remote_file.write_all_at(&[3], 1).unwrap();
    close_file(remote_file).unwrap();
    mapping.sync_pages().expect("the page was refused");
    assert_eq!(fs::read(&b).unwrap()[..3], [2, 3, 1]);
}

#[test]
fn page_without_a_copy_is_merged_with_a_remote_store_after_an_own_commit() {
    // The mount keeps copies of 64 MiB.
    const EVICTING_LENGTH: usize = 68 << 20;
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    save_file(b.join("file"), [1; 16 * PAGE_LENGTH]).unwrap();
    let remote_file = open_read_write(b.join("file"));
    // The extents then do not fit into the inode.
    (0..16).for_each(|index| remote_file.write_all_at(&[1], index * PAGE_LENGTH as u64).unwrap());
    remote_file.sync_all().unwrap();
    let file = open_read_write(a.join("file"));
    let [mapping, remote_mapping] =
        [&file, &remote_file].map(|file| SharedMapping::new(file, PAGE_LENGTH, true).unwrap());
    mapping.store_bytes(0, &[2]);
    mapping.sync_pages().unwrap();
    let (_file, evicting) = create_mapped_file(&a.join("evicting"), EVICTING_LENGTH);
    (0..EVICTING_LENGTH).step_by(PAGE_LENGTH).for_each(|offset| _ = evicting.load_bytes(offset, 1));
    mapping.store_bytes(1, &[3]);
    remote_mapping.store_bytes(2, &[4]);
    remote_mapping.sync_pages().unwrap();
    mapping.sync_pages().expect("the page was refused");
    assert_eq!(fs::read(b.join("file")).unwrap()[..4], [2, 3, 4, 1]);
}

#[test]
fn repeated_lock_of_another_file_refreshes_a_read_only_mapping() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    save_file(b.join("data"), [0]).unwrap();
    let mapping = SharedMapping::new(&File::open(a.join("data")).unwrap(), 1, false).unwrap();
    let (lock_file, writer) = (open_read_write(a.join("lock")), open_read_write(b.join("data")));
    for value in 1..50 {
        writer.write_all_at(&[value], 0).and_then(|()| writer.sync_all()).unwrap();
        lock_file.lock().unwrap();
        assert_eq!(mapping.load_bytes(0, 1), [value], "stale mapping");
        lock_file.unlock().unwrap();
    }
}

#[test]
fn cached_write_after_a_remote_truncation_is_not_zeroed() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(&a, [1; 10]).unwrap();
    let (writer, reader) = (open_read_write(&a), File::open(&a).unwrap());
    let remote_file = File::options().read(true).append(true).open(&b).unwrap();
    let access_file = |thread_index, _| match thread_index {
        0 => _ = fs::metadata(&a).unwrap(),
        _ => _ = reader.read_at(&mut [0; PAGE_LENGTH], 0).unwrap(),
    };
    repeat_during(3, access_file, || {
        for round in 0..300 {
            remote_file.set_len(10).unwrap();
            std::thread::sleep(std::time::Duration::from_micros(round % 30 * 50));
            writer.write_all_at(&[1; PAGE_LENGTH], 0).and_then(|()| writer.sync_all()).unwrap();
            for file in [&remote_file, &reader] {
                let mut data = [0; PAGE_LENGTH];
                file.read_exact_at(&mut data, 0).unwrap();
                assert!(!data.contains(&0), "round {round} has zeros");
            }
        }
    });
}

/// Extends `file` from 100 bytes while `remote_file` is truncated to that size, for 4 s or until a call fails.
fn extend_during_remote_truncations(file: &File, remote_file: &File) -> std::io::Result<()> {
    let (start, has_failed) = (std::time::Instant::now(), AtomicBool::new(false));
    let repeat_call = |call: &dyn Fn() -> std::io::Result<()>, delay_millis| {
        while start.elapsed().as_secs() < 4 && !has_failed.load(Relaxed) {
            call().inspect_err(|_| has_failed.store(true, Relaxed))?;
            std::thread::sleep(std::time::Duration::from_millis(delay_millis));
        }
        Ok(())
    };
    let (write_result, truncation_result) = run_concurrently(
        || repeat_call(&|| file.write_all_at(&b"2\0".repeat(100), 100), 1),
        || repeat_call(&|| remote_file.set_len(100), 10),
    );
    write_result.and(truncation_result)
}

#[test]
fn page_fault_succeeds_beside_an_extending_write_and_remote_truncations() {
    const READER_SCRIPT: &str = "
import mmap, os, resource, select, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 100)
print(flush=True)
while not select.select([0], [], [], 0.0001)[0]: mapping[0]";
    let cluster = TestCluster::configure().with_setting("request_timeout=60s").start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("log"));
    save_file(&a, [1; 5000]).unwrap();
    let (file, remote_file) = (open_read_write(&a), File::options().write(true).open(&b).unwrap());
    let mut command = Command::new("python3");
    command.args(["-c", READER_SCRIPT]).arg(&a);
    command.stdin(std::process::Stdio::piped()).stdout(std::process::Stdio::piped());
    let mut reader = command.spawn().unwrap();
    std::io::Read::read_exact(reader.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    let start = std::time::Instant::now();
    let result = extend_during_remote_truncations(&file, &remote_file);
    // `wait` closes the reader's standard input, which ends its loop.
    let status = reader.wait().unwrap();
    assert!(status.success() && result.is_ok(), "failed access: {status}, {result:?}");
    assert!(start.elapsed().as_secs() < 55, "a call has waited for request_timeout");
}

#[test]
fn extending_write_succeeds_beside_an_idle_writer_and_remote_truncations() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("log"));
    save_file(&a, [1; 5000]).unwrap();
    let (file, remote_file) = (open_read_write(&a), open_read_write(&b));
    let reader = File::open(&a).unwrap();
    let _idle_writer = File::options().write(true).open(&a).unwrap();
    repeat_during(
        2,
        |_, _| drop(reader.read_at(&mut vec![0; 1 << 16], 0)),
        || extend_during_remote_truncations(&file, &remote_file).expect("failed call"),
    );
}
