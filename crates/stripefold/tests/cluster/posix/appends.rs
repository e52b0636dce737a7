//! Appends that the kernel splits, or places at an outdated end of the file.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::OFlags;
use rustix::io::ReadWriteFlags;

use super::asynchronous_io::AioContext;
use super::shared_mapping::{SharedMapping, SyncCheck, is_accepted, require_accepted};
use super::support::*;
use crate::harness::{TestCluster, repeat_until_panic, run_command};

const RECORD_LENGTH: usize = 3000;

/// Appends from two mounts through `O_RDWR` descriptors, beside a reader.
fn check_records(append_record: impl Fn(&File, &[u8]) + Sync) {
    check_records_on(&TestCluster::start(), append_record);
}

fn check_records_on(cluster: &TestCluster, append_record: impl Fn(&File, &[u8]) + Sync) {
    let paths = cluster.get_mounts().map(|mount| mount.join("log"));
    save_file(&paths[0], b"").unwrap();
    let append_records = |index: usize| {
        let mut options = File::options();
        let file = options.read(true).write(true).custom_flags(libc::O_DSYNC).open(&paths[index]);
        let file = file.unwrap();
        (0..50).for_each(|_| append_record(&file, &[index as u8; RECORD_LENGTH]));
    };
    repeat_during(
        1,
        |_, _| _ = fs::read(&paths[0]).unwrap(),
        || _ = run_concurrently(|| append_records(0), || append_records(1)),
    );
    let content = fs::read(&paths[0]).unwrap();
    assert_eq!(content.len(), 100 * RECORD_LENGTH);
    let is_whole = |record: &[u8]| record == [record[0]; RECORD_LENGTH];
    assert!(content.chunks(RECORD_LENGTH).all(is_whole), "torn record");
}

#[test]
fn split_append_is_atomic_after_fcntl_has_set_the_flag() {
    check_records(|mut file, record| {
        rustix::fs::fcntl_setfl(file, OFlags::APPEND).unwrap();
        file.write_all(record).unwrap();
    });
}

#[test]
fn split_append_is_atomic_with_the_flag_of_pwritev2() {
    check_records(|file, record| {
        let buffers = [&record[..100], &record[100..]].map(IoSlice::new);
        let length = rustix::io::pwritev2(file, &buffers, 0, ReadWriteFlags::APPEND);
        assert_eq!(length, Ok(RECORD_LENGTH));
    });
}

#[test]
fn split_append_is_atomic_with_the_flag_of_io_submit_like_that_of_pwritev2() {
    let contexts = [(); 2].map(|()| AioContext::create());
    check_records(|file, record| {
        let write = (record, 0, ReadWriteFlags::APPEND);
        assert_eq!(
            contexts[record[0] as usize].write_ranges(file, &[write]).unwrap(),
            RECORD_LENGTH
        );
    });
}

#[test]
fn split_append_is_atomic_during_restarts_of_its_mount_needs_linux_6_9() {
    let cluster = TestCluster::start();
    let restart_mount = |index, _| {
        run_command(cluster.create_command(&["restart-mount"]).arg(cluster.get_mountpoint(index)));
    };
    let append_record = |mut file: &File, record: &[u8]| {
        rustix::fs::fcntl_setfl(file, OFlags::APPEND).unwrap();
        file.write_all(record).unwrap();
    };
    repeat_during(2, restart_mount, || {
        (0..3).for_each(|_| check_records_on(&cluster, append_record))
    });
}

#[test]
fn append_that_a_limit_ends_at_a_page_boundary_is_saved() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    save_file(a.join("log"), [1; 4000]).unwrap();
    let program = "import fcntl, os, resource
file = os.open('log', os.O_RDWR)
fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))
print(os.write(file, bytes(200)), os.fstat(file).st_size)
os.close(file)";
    let mut command = std::process::Command::new("python3");
    assert_eq!(capture_output(command.args(["-c", program]).current_dir(a)), "96 4096");
    assert_eq!(fs::read(b.join("log")).unwrap().len(), 4096);
}

#[test]
fn reader_beside_an_appender_sees_no_zeros_after_remote_truncations() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("log"));
    save_file(&a, [1; 5000]).unwrap();
    let [remote_file, appender] =
        [&a, &b].map(|path| File::options().append(true).open(path).unwrap());
    let reader = File::open(&b).unwrap();
    let access_file = |thread_index, _| {
        if thread_index == 0 {
            (&appender).write_all(&[2; 100]).unwrap();
            return sleep(Duration::from_millis(2));
        }
        let mut data = vec![0; 1 << 16];
        let length = reader.read_at(&mut data, 0).unwrap();
        assert_eq!(data[..length].iter().position(|byte| *byte == 0), None, "of {length} bytes");
    };
    repeat_during(2, access_file, || {
        for _ in 0..100 {
            (&remote_file).write_all(&[1; 30_000]).unwrap();
            remote_file.sync_all().unwrap();
            sleep(Duration::from_millis(10));
            remote_file.set_len(5000).unwrap();
            sleep(Duration::from_millis(10));
        }
    });
}

#[test]
fn append_into_a_dirty_mapped_page_keeps_the_append_of_another_mount() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("log"));
    for _ in 0..5 {
        save_file(&a, b"0").unwrap();
        let mut file = open_read_write(&a);
        rustix::fs::fcntl_setfl(&file, OFlags::APPEND).unwrap();
        let header = SharedMapping::new(&file, 1, true).unwrap();
        let mut remote_file = File::options().append(true).open(&b).unwrap();
        header.store_bytes(0, b"1");
        file.write_all(b"a").unwrap();
        remote_file.write_all(b"b").unwrap();
        close_file(remote_file).unwrap();
        file.sync_all().unwrap();
        let content = fs::read_to_string(&b).unwrap();
        assert!(content == "1ab" || content == "1ba", "the content is {content:?}");
    }
}

#[test]
fn readers_behind_the_appends_of_two_mounts_do_not_wait_for_each_other() {
    let configuration = TestCluster::configure().with_setting("lease_term=60s");
    let cluster = configuration.with_setting("session_timeout=120s").start();
    let paths = cluster.get_mounts().map(|mount| mount.join("log"));
    save_file(&paths[0], [1]).unwrap();
    let readers = paths.each_ref().map(|path| File::open(path).unwrap());
    let read_file = |index: usize, _| {
        readers[index].read_at(&mut [0; 4096], 0).unwrap();
        sleep(Duration::from_millis(2));
    };
    let append_bytes = |index: usize| {
        let mut file = File::options().read(true).append(true).open(&paths[index]).unwrap();
        for _ in 0..200 {
            let start = std::time::Instant::now();
            file.write_all(&[1]).and_then(|()| file.sync_all()).unwrap();
            assert!(start.elapsed().as_secs() < 30, "a revocation has timed out");
        }
    };
    repeat_during(2, read_file, || _ = run_concurrently(|| append_bytes(0), || append_bytes(1)));
    assert_eq!(fs::read(&paths[0]).unwrap(), [1; 401]);
}

#[test]
fn concurrent_appends_into_a_dirty_mapped_page_are_saved_once() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("log"));
    let check_round = |_| {
        save_file(&a, [0]).unwrap();
        let files = [open_read_write(&a), File::options().append(true).open(&b).unwrap()];
        rustix::fs::fcntl_setfl(&files[0], OFlags::APPEND).unwrap();
        let header = SharedMapping::new(&files[0], 1, true).unwrap();
        let append_locally = |value| {
            header.store_bytes(0, &[value]);
            (&files[0]).write_all(&[value]).unwrap();
            sleep(Duration::from_millis(1));
        };
        let append_remotely =
            |value| (&files[1]).write_all(&[value]).and_then(|()| files[1].sync_all()).unwrap();
        run_concurrently(
            || (1..41).for_each(append_locally),
            || (41..81).for_each(append_remotely),
        );
        files[0].sync_all().unwrap();
        let mut records = fs::read(&b).unwrap().split_off(1);
        records.sort();
        assert_eq!(records, Vec::from_iter(1..81), "lost record");
    };
    (0..10).for_each(check_round);
}

#[test]
fn read_returns_a_cached_append_only_at_its_offset() {
    let cluster = TestCluster::start();
    let paths = cluster.get_mounts().map(|mount| mount.join("log"));
    let check_round = |_| {
        save_file(&paths[0], [0]).unwrap();
        let (reader, results) = (File::open(&paths[0]).unwrap(), Mutex::new(HashSet::new()));
        let read_file = |_, _| {
            let mut data = vec![0; 4096];
            let length = reader.read_at(&mut data, 0).unwrap();
            results.lock().unwrap().insert(data[..length].to_vec());
            sleep(Duration::from_micros(200));
        };
        let append_records = |index: usize| {
            let mut file = open_read_write(&paths[index]);
            rustix::fs::fcntl_setfl(&file, OFlags::APPEND).unwrap();
            for _ in 0..50 {
                file.write_all(&[index as u8 + 1; 30]).and_then(|()| file.sync_all()).unwrap();
            }
        };
        repeat_during(3, read_file, || {
            _ = run_concurrently(|| append_records(0), || append_records(1))
        });
        let (content, results) = (fs::read(&paths[1]).unwrap(), results.into_inner().unwrap());
        assert!(results.iter().all(|data| content.starts_with(data)), "misplaced record");
    };
    (0..5).for_each(check_round);
}

/// Appends from each of `mount_indexes`, while the first mount stores to the page and writes it back.
fn check_appends_during_write_backs(
    mount_indexes: &[usize],
    open_appender: fn(&Path) -> File,
    check_sync: SyncCheck,
) {
    let cluster = TestCluster::start();
    let paths = cluster.get_mounts().map(|mount| mount.join("log"));
    for _ in 0..10 {
        save_file(&paths[0], [1]).unwrap();
        let file = open_read_write(&paths[0]);
        let header = SharedMapping::new(&file, 1, true).unwrap();
        let access_page = |thread_index, _| match thread_index {
            0 => _ = file.metadata().unwrap(),
            _ => {
                header.store_bytes(0, &[1]);
                sleep(Duration::from_micros(50));
            }
        };
        let append_records = |index: usize| {
            let mut appender = open_appender(&paths[mount_indexes[index]]);
            for value in 1..=40 {
                appender.write_all(&[index as u8 * 40 + value]).unwrap();
                match mount_indexes[index] {
                    0 => sleep(Duration::from_millis(1)),
                    _ => appender.sync_all().unwrap(),
                }
            }
        };
        repeat_during(2, access_page, || {
            std::thread::scope(|scope| {
                (0..mount_indexes.len()).for_each(|index| {
                    scope.spawn(move || append_records(index));
                })
            })
        });
        check_sync(file.sync_all());
        let mut records = fs::read(&paths[1]).unwrap().split_off(1);
        records.sort();
        assert_eq!(records, Vec::from_iter(1..=40 * mount_indexes.len() as u8), "lost record");
    }
}

#[test]
fn write_back_of_the_last_page_keeps_a_direct_append() {
    let open_appender = |path: &Path| File::options().append(true).open(path).unwrap();
    check_appends_during_write_backs(&[0], open_appender, require_accepted);
}

fn open_cached_appender(path: &Path) -> File {
    let file = open_read_write(path);
    rustix::fs::fcntl_setfl(&file, OFlags::APPEND).unwrap();
    file
}

#[test]
fn write_back_of_the_last_page_keeps_the_cached_appends_of_two_mounts() {
    check_appends_during_write_backs(&[0, 1], open_cached_appender, is_accepted);
}

#[test]
#[should_panic(expected = "a store to its own bytes was refused")]
fn known_issue_stores_beside_cached_appends_of_two_mounts_are_saved() {
    repeat_until_panic(|| {
        check_appends_during_write_backs(&[0, 1], open_cached_appender, require_accepted)
    });
}

pub fn append_and_close(path: &Path, data: &[u8]) {
    let mut file = File::options().append(true).open(path).unwrap();
    file.write_all(data).unwrap();
    close_file(file).unwrap();
}

fn append_through_pages(file: &File, data: &[u8]) {
    let length = rustix::io::pwritev2(file, &[IoSlice::new(data)], 0, ReadWriteFlags::APPEND);
    assert_eq!(length, Ok(data.len()));
}

#[test]
fn cached_append_after_a_truncation_keeps_the_append_of_another_mount() {
    let cluster = TestCluster::start();
    for index in 0..6 {
        let paths = cluster.get_mounts().map(|mount| mount.join(index.to_string()));
        save_file(&paths[0], b"log,").unwrap();
        let file = open_read_write(&paths[0]);
        let mapping = SharedMapping::new(&file, 4096, true).unwrap();
        append_and_close(&paths[1], b"1 todo,");
        assert_eq!(file.read_at(&mut [0; 100], 0).unwrap(), 11);
        mapping.store_bytes(6, b"done");
        mapping.sync_pages().unwrap();
        let truncated_file = open_read_write(&paths[index % 2]);
        truncated_file.set_len(4).and_then(|()| truncated_file.sync_all()).unwrap();
        assert_eq!(file.read_at(&mut [0; 100], 0).unwrap(), 4);
        append_and_close(&paths[1], b"2 fail,");
        assert_eq!(mapping.load_bytes(0, 4), b"log,");
        append_through_pages(&file, b"3 done,");
        file.sync_all().unwrap();
        assert_eq!(fs::read_to_string(&paths[1]).unwrap(), "log,2 fail,3 done,");
    }
}

#[test]
fn stores_to_a_remote_append_are_saved_after_an_extending_write() {
    let cluster = TestCluster::start();
    // Other values than zeros are omitted from a write-back only after a cached append.
    for (index, stored) in [b"\0\0\0\0", b"XXXX"].repeat(3).into_iter().enumerate() {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(index.to_string()));
        save_file(&a, b"he").unwrap();
        let file = open_read_write(&a);
        let mapping = SharedMapping::new(&file, 4096, true).unwrap();
        match stored[0] {
            0 => file.write_all_at(b"ad", 2).unwrap(),
            _ => append_through_pages(&file, b"ad"),
        }
        file.sync_all().unwrap();
        append_and_close(&b, b"BBBB");
        assert_eq!(mapping.load_bytes(0, 4), b"head");
        file.write_all_at(b"AAAA", 8).unwrap();
        mapping.store_bytes(4, stored);
        mapping.sync_pages().unwrap();
        assert_eq!(fs::read(&b).unwrap(), [&b"head"[..], stored, b"AAAA"].concat());
    }
}

fn check_appends_during_remote_truncations<T>(is_readable: bool, prepare_file: fn(&Path) -> T) {
    let cluster = TestCluster::configure().with_setting("request_timeout=60s").start();
    let paths = cluster.get_mounts().map(|mount| mount.join("log"));
    append_during_remote_truncations(paths, is_readable, prepare_file);
}

/// Keeps the result of `prepare_file`, which runs after the appender's open.
pub fn append_during_remote_truncations<T>(
    [a, b]: [std::path::PathBuf; 2],
    is_readable: bool,
    prepare_file: impl FnOnce(&Path) -> T,
) {
    save_file(&a, [1; 5000]).unwrap();
    let appender = File::options().read(is_readable).append(true).open(&a).unwrap();
    let _state = prepare_file(&a);
    let (reader, remote_file) = (File::open(&a).unwrap(), open_read_write(&b));
    let access_file = |thread_index, _| {
        let start = std::time::Instant::now();
        match thread_index {
            0 => (&appender).write_all(&[2; 100]).unwrap(),
            _ => {
                let mut data = vec![1; 1 << 16];
                reader.read_at(&mut data, 0).unwrap();
                assert!(!data.contains(&0), "the read has returned zeros");
            }
        }
        assert!(start.elapsed().as_secs() < 50, "the call has waited for request_timeout");
    };
    repeat_during(2, access_file, || {
        for _ in 0..200 {
            remote_file.set_len(100).unwrap();
            sleep(Duration::from_millis(10));
        }
    });
}

#[test]
fn read_write_appender_does_not_wait_for_a_read_after_remote_truncations() {
    check_appends_during_remote_truncations(true, |_| ());
}

#[test]
fn appender_beside_an_idle_descriptor_does_not_wait_for_a_read_after_remote_truncations() {
    check_appends_during_remote_truncations(false, |path| open_read_write(path));
}

#[test]
fn appender_of_a_restarted_mount_does_not_wait_for_a_read_needs_linux_6_9() {
    check_appends_during_remote_truncations(true, |path| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_stripefold"));
        capture_output(command.arg("restart-mount").arg(path.parent().unwrap()))
    });
}

#[test]
fn change_of_attributes_keeps_the_appends_of_another_mount() {
    let cluster = TestCluster::start();
    for index in 0..6 {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(index.to_string()));
        save_file(&a, [1]).unwrap();
        let file = open_read_write(&a);
        let header = SharedMapping::new(&file, 1, true).unwrap();
        let access_file = |thread_index, call_index| {
            match (thread_index, index % 3) {
                (0, _) => header.store_bytes(0, &[1]),
                (_, 0) => fs::hard_link(&a, a.with_extension(format!("{call_index}"))).unwrap(),
                _ => rustix::fs::fchmod(&file, rustix::fs::Mode::RWXU).unwrap(),
            }
            sleep(Duration::from_micros(200));
        };
        repeat_during(2, access_file, || (0..100).for_each(|_| append_and_close(&b, &[1])));
        file.sync_all().unwrap();
        assert_eq!(fs::read(&b).unwrap(), [1; 101], "round {index}");
    }
}

#[test]
fn store_to_the_closed_append_of_another_mount_is_saved() {
    let cluster = TestCluster::start();
    for (index, record_length) in [4, 100_000].repeat(3).into_iter().enumerate() {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(index.to_string()));
        save_file(&a, b"head").unwrap();
        let file = open_read_write(&a);
        let mapping = SharedMapping::new(&file, 4096, true).unwrap();
        append_and_close(&b, &vec![b'B'; record_length]);
        mapping.store_bytes(5, b"X\0");
        mapping.sync_pages().unwrap();
        let content = fs::read(&b).unwrap();
        assert_eq!((&content[..8], content.len()), (&b"headBX\0B"[..], 4 + record_length));
    }
}

#[test]
fn read_beside_utimensat_returns_each_closed_append() {
    let cluster = TestCluster::start();
    let [local, remote] = cluster.get_mounts().map(|mountpoint| mountpoint.join("file"));
    let touched = File::create(&local).unwrap();
    let (closed_size, failure_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let use_file = |thread_index, _| {
        if thread_index == 0 {
            touched.set_modified(std::time::SystemTime::now()).unwrap();
            return sleep(Duration::from_micros(100));
        }
        let (min_size, mut buffer) = (closed_size.load(Ordering::SeqCst), [0; 8192]);
        let length = File::open(&local).unwrap().read_at(&mut buffer, 0).unwrap();
        if length < min_size || buffer[..length].contains(&0) {
            failure_count.fetch_add(1, Ordering::SeqCst);
        }
    };
    repeat_during(4, use_file, || {
        for _ in 0..100 {
            let mut file = File::options().append(true).open(&remote).unwrap();
            file.write_all(&[b'r'; 16]).and_then(|()| close_file(file)).unwrap();
            closed_size.fetch_add(16, Ordering::SeqCst);
        }
    });
    assert_eq!(failure_count.into_inner(), 0, "reads lack a closed append");
}

#[test]
fn store_to_a_remote_append_is_saved_after_a_local_truncation() {
    let cluster = TestCluster::start();
    for (index, record_length) in [4, 10_000].repeat(2).into_iter().enumerate() {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(index.to_string()));
        save_file(&a, b"head".repeat(record_length)).unwrap();
        let file = open_read_write(&a);
        let mapping = SharedMapping::new(&file, 4096, true).unwrap();
        file.set_len(4).and_then(|()| file.sync_all()).unwrap();
        append_and_close(&b, &vec![b'B'; record_length]);
        mapping.store_bytes(5, b"X");
        mapping.sync_pages().unwrap();
        assert_eq!(&fs::read(&b).unwrap()[..8], b"headBXBB", "lost store in round {index}");
    }
}

#[test]
fn concurrent_stores_to_remote_appends_of_many_files_are_saved() {
    const FILE_COUNT: usize = 200;
    let cluster = TestCluster::configure().with_setting("request_timeout=60s").start();
    let (mounts, barrier) = (cluster.get_mounts(), std::sync::Barrier::new(FILE_COUNT));
    let source = tempfile::tempfile().unwrap();
    source.write_all_at(b"headBXBB", 0).unwrap();
    let store_and_read_file = |index: usize| {
        let [a, b] = mounts.each_ref().map(|mount| mount.join(index.to_string()));
        let files = save_file(&b, b"head").and_then(|()| {
            let file = File::options().read(true).write(true).open(&a)?;
            Ok((SharedMapping::new(&file, 8, true)?, file, File::options().append(true).open(&b)?))
        });
        // Each thread must reach both barriers, even after an error.
        barrier.wait();
        let files = files.and_then(|(mapping, file, mut appender)| {
            appender.write_all(b"BBBB")?;
            close_file(appender).map(|()| (mapping, file))
        });
        barrier.wait();
        let (mapping, _file) = files.unwrap();
        // A failed page fault in `read` returns `EFAULT` instead of raising `SIGBUS`.
        mapping.read_from(&source);
        mapping.sync_pages().unwrap();
        fs::read(&b).unwrap()
    };
    let results: [_; FILE_COUNT] = std::thread::scope(|scope| {
        std::array::from_fn(|index| scope.spawn(move || store_and_read_file(index)))
            .map(|thread| thread.join())
    });
    // An overloaded machine can fail a call, which is no silent loss.
    let loss_count = results.iter().flatten().filter(|content| *content != b"headBXBB").count();
    assert_eq!(loss_count, 0, "lost stores");
    assert!(results.iter().flatten().count() > FILE_COUNT / 2, "most stores have failed");
}

#[test]
fn setxattr_does_not_wait_for_its_own_inode_lock_after_an_earlier_chmod() {
    let cluster = TestCluster::start();
    let waits_for_timeout = |index: usize| {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(index.to_string()));
        save_file(&b, b"head").unwrap();
        let (file, step) = (File::open(&a).unwrap(), std::sync::Arc::new(AtomicUsize::new(0)));
        file.read_exact_at(&mut [0; 4], 0).unwrap();
        let caller_step = step.clone();
        // A sleep would show that the thread has applied its reply.
        let caller = std::thread::spawn(move || {
            rustix::fs::chmod(&a, rustix::fs::Mode::RWXU).unwrap();
            caller_step.store(1, Ordering::SeqCst);
            while caller_step.load(Ordering::SeqCst) == 1 {
                std::thread::yield_now();
            }
        });
        while step.load(Ordering::SeqCst) == 0 && !caller.is_finished() {
            std::thread::yield_now();
        }
        append_and_close(&b, b"BBBB");
        let start = std::time::Instant::now();
        rustix::fs::fsetxattr(&file, "user.a", b"1", rustix::fs::XattrFlags::empty()).unwrap();
        step.store(2, Ordering::SeqCst);
        let has_waited = start.elapsed().as_secs() >= 1;
        caller.join().unwrap();
        has_waited
    };
    assert!(!(0..10).all(waits_for_timeout), "each call has waited for 1 s");
}

fn check_appends_during_local_truncations(
    cluster: &TestCluster,
    name: &str,
    check_sync: SyncCheck,
) {
    let [a, b] = cluster.get_mounts().map(|mount| mount.join(name));
    save_file(&a, [1; 64]).unwrap();
    let file = open_read_write(&a);
    let header = SharedMapping::new(&file, 1, true).unwrap();
    let appender = File::options().read(true).append(true).open(&b).unwrap();
    let access_file = |thread_index, _| {
        match thread_index {
            0 => header.store_bytes(0, &[1]),
            _ => _ = file.read_at(&mut [0; 4096], 0).unwrap(),
        }
        sleep(Duration::from_micros(200));
    };
    let mut loss_count = 0;
    repeat_during(3, access_file, || {
        for index in 0..150 {
            file.write_all_at(&[2; 200], 64).unwrap();
            check_sync(file.sync_all());
            let append_record = || {
                sleep(Duration::from_micros(index % 20 * 400));
                (&appender).write_all(&[3; 32]).and_then(|()| appender.sync_all()).unwrap();
            };
            run_concurrently(append_record, || file.set_len(64).unwrap());
            check_sync(file.sync_all());
            let mut content = [1; 512];
            appender.read_at(&mut content, 0).map(drop).unwrap();
            loss_count += usize::from(content.contains(&0));
        }
    });
    assert_eq!(loss_count, 0, "zeroed appends");
}

#[test]
fn remote_append_during_a_local_truncation_is_not_saved_as_zeros() {
    check_appends_during_local_truncations(&TestCluster::start(), "log", is_accepted);
}

#[test]
#[should_panic(expected = "a store to its own bytes was refused")]
fn known_issue_stores_beside_local_truncations_and_remote_appends_are_saved() {
    // On an idle machine, one file shows the race only about once in 30 s.
    const FILE_COUNT: usize = 8;
    repeat_until_panic(|| {
        let cluster = &TestCluster::start();
        std::thread::scope(|scope| {
            let threads: [_; FILE_COUNT] = std::array::from_fn(|index| {
                let name = index.to_string();
                scope.spawn(move || {
                    check_appends_during_local_truncations(cluster, &name, require_accepted)
                })
            });
            for thread in threads {
                thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            }
        })
    });
}

#[test]
fn store_after_a_remote_truncation_is_saved() {
    let cluster = TestCluster::start();
    let is_store_lost = |index: &usize| {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(index.to_string()));
        save_file(&a, b"head".repeat(20)).unwrap();
        let file = open_read_write(&a);
        let mapping = SharedMapping::new(&file, 4096, true).unwrap();
        let mut appender = File::options().append(true).open(&b).unwrap();
        appender.set_len(4).and_then(|()| appender.sync_all()).unwrap();
        assert_eq!(fs::metadata(&a).unwrap().len(), 4);
        appender.write_all(&[b'B'; 200]).and_then(|()| close_file(appender)).unwrap();
        mapping.store_bytes(203, b"X");
        mapping.sync_pages().unwrap();
        fs::read(&b).unwrap()[203..] != *b"X"
    };
    assert_eq!((0..20).filter(is_store_lost).count(), 0, "lost stores");
}

#[test]
fn extending_write_does_not_wait_for_a_read_that_raises_the_size() {
    let cluster = TestCluster::configure().with_setting("request_timeout=60s").start();
    let path = cluster.get_mounts()[0].join("log");
    save_file(&path, [1; 100]).unwrap();
    let (writer, reader) = (open_read_write(&path), File::open(&path).unwrap());
    let mapping = SharedMapping::new(&reader, 1 << 20, false).unwrap();
    let page_index = AtomicUsize::new(0);
    let access_file = |thread_index, _| {
        match thread_index {
            0 => _ = reader.read_at(&mut [0], 0).unwrap(),
            1 => _ = reader.metadata().unwrap(),
            _ => assert_eq!(mapping.load_bytes(page_index.load(Ordering::SeqCst) * 4096, 1), [1]),
        }
        sleep(Duration::from_micros(50));
    };
    repeat_during(4, access_file, || {
        for index in 0..10 {
            page_index.store(index, Ordering::SeqCst);
            sleep(Duration::from_millis(5));
            let start = std::time::Instant::now();
            writer.write_all_at(&[1; 4096], index as u64 * 4096 + 100).unwrap();
            assert!(start.elapsed().as_secs() < 50, "the write has waited for request_timeout");
        }
    });
    assert_eq!(fs::read(&path).unwrap(), [1; 10 * 4096 + 100]);
}

#[test]
fn mapping_reaches_the_size_that_fstat_shows_during_a_write() {
    let script = r#"python3 -c '
import mmap, os, threading
for index in range(100):
    file = os.open(str(index), os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, 1 << 20)
    mapping = memoryview(mmap.mmap(file, 0))
    os.ftruncate(file, 1)
    reader, writer = os.pipe()
    extend_file = lambda: [os.pwrite(file, b"x", offset) for offset in range(0, 1 << 20, 20000)]
    thread = threading.Thread(target=extend_file)
    thread.start()
    while thread.is_alive():
        size = os.fstat(file).st_size
        # In a system call, the fault gives EFAULT instead of SIGBUS.
        os.write(writer, mapping[size - 1:size])
        os.read(reader, 1)
'"#;
    let cluster = TestCluster::start();
    run_script(&cluster.get_mountpoint(0), script);
}

#[test]
fn extending_writes_do_not_wait_for_faults_of_the_last_page() {
    let cluster = TestCluster::start();
    let path = cluster.get_mounts()[0].join("log");
    save_file(&path, [1; 100]).unwrap();
    let file = open_read_write(&path);
    let mapping = SharedMapping::new(&file, 1 << 20, true).unwrap();
    let size = AtomicUsize::new(100);
    let load_last_byte = |_, _| {
        assert_eq!(mapping.load_bytes(size.load(Ordering::SeqCst) - 1, 1), [1]);
        sleep(Duration::from_micros(50));
    };
    let waits_for_timeout = |_: &usize| {
        sleep(Duration::from_millis(5));
        let start = std::time::Instant::now();
        file.write_all_at(&[1; 4096], size.load(Ordering::SeqCst) as u64).unwrap();
        size.fetch_add(4096, Ordering::SeqCst);
        start.elapsed().as_secs() >= 1
    };
    repeat_during(1, load_last_byte, || {
        let timeout_count = (0..20).filter(waits_for_timeout).count();
        assert!(timeout_count < 10, "{timeout_count} writes have waited for 1 s");
    });
    assert_eq!(fs::read(&path).unwrap(), [1; 20 * 4096 + 100]);
}

#[test]
fn store_through_an_append_descriptor_is_saved_after_a_remote_truncation_needs_linux_6_6() {
    let cluster = TestCluster::start();
    let is_store_lost = |index: &usize| {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(index.to_string()));
        save_file(&a, [1; 80]).unwrap();
        let file = File::options().read(true).append(true).open(&a).unwrap();
        let mapping = SharedMapping::new(&file, 4096, true).unwrap();
        let access_file = |thread_index: usize, iteration: usize| {
            match (thread_index + iteration) % 2 {
                0 => _ = std::hint::black_box(mapping.load_bytes(0, 1)),
                _ => _ = fs::metadata(&a).unwrap(),
            }
            sleep(Duration::from_micros((index + iteration) as u64 * 137 % 500));
        };
        repeat_during(2, access_file, || {
            let mut appender = File::options().append(true).open(&b).unwrap();
            appender.set_len(4).and_then(|()| appender.sync_all()).unwrap();
            rustix::fs::fsetxattr(&file, "user.a", b"1", rustix::fs::XattrFlags::empty()).unwrap();
            appender.write_all(&[2; 196]).and_then(|()| appender.sync_all()).unwrap();
            mapping.store_bytes(150, &[3]);
            mapping.sync_pages().unwrap();
        });
        fs::read(&b).unwrap()[150] != 3
    };
    assert_eq!((0..100).filter(is_store_lost).count(), 0, "lost stores");
}
