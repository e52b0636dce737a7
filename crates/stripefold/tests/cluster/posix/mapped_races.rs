//! A write-back never replaces bytes that another mount has saved, and a store that it drops is reported.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate};

use super::appends::append_and_close;
use super::shared_mapping::{SharedMapping, SyncCheck, is_accepted, require_accepted};
use super::support::*;
use crate::harness::{TestCluster, repeat_until_panic};

/// Another mount appends 6,000 bytes to 100. `change_file` then runs while stores to the first page wait for
/// its READ. It returns the size and the offset of the one zero that it leaves.
fn check_change_beside_a_page_fault(
    check_sync: SyncCheck,
    change_file: impl Fn(&File) -> (usize, usize) + Sync,
) {
    check_stores_beside_a_change(&[0, 200], check_sync, change_file);
}

fn check_stores_beside_a_change(
    store_offsets: &[usize],
    check_sync: SyncCheck,
    change_file: impl Fn(&File) -> (usize, usize) + Sync,
) {
    let cluster = TestCluster::start();
    for index in 0..40 {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(index.to_string()));
        save_file(&a, [1; 100]).unwrap();
        let file = open_read_write(&a);
        let mapping = SharedMapping::new(&file, 4096, true).unwrap();
        append_and_close(&b, &[2; 6000]);
        let change_after_delay = || {
            sleep(Duration::from_micros(index * 50));
            change_file(&file)
        };
        let store_bytes =
            || store_offsets.iter().for_each(|offset| mapping.store_bytes(*offset, &[3]));
        let (size, zero_offset) = run_concurrently(store_bytes, change_after_delay).1;
        mapping.store_bytes(1, &[3]);
        let (is_saved, content) = (check_sync(mapping.sync_pages()), fs::read(&b).unwrap());
        let mut expected = [&[3; 2][..], &[1; 98], &[2; 6000]].concat();
        expected.resize(size, 0);
        expected[zero_offset] = 0;
        if store_offsets.contains(&200) && (is_saved || content[200] == 3) {
            expected[200] = 3;
        }
        let wrong_offset = content.iter().zip(&expected).position(|(left, right)| left != right);
        assert_eq!((content.len(), wrong_offset), (size, None), "round {index}");
    }
}

fn check_extending_write(check_sync: SyncCheck) {
    check_change_beside_a_page_fault(check_sync, write_beyond_the_end);
}

fn write_beyond_the_end(file: &File) -> (usize, usize) {
    file.write_all_at(&[0], 6100).map(|()| (6101, 6100)).unwrap()
}

#[test]
fn extending_write_beside_a_page_fault_keeps_a_remote_append() {
    check_extending_write(is_accepted);
}

#[test]
#[should_panic(expected = "a store to its own bytes was refused")]
fn known_issue_stores_to_a_remote_append_beside_an_extending_write_are_saved() {
    repeat_until_panic(|| check_extending_write(require_accepted));
}

#[test]
#[should_panic(expected = "a store to its own bytes was refused")]
fn known_issue_stores_below_a_remote_append_beside_an_extending_write_are_saved() {
    repeat_until_panic(|| {
        check_stores_beside_a_change(&[0], require_accepted, write_beyond_the_end)
    });
}

fn check_overwrite(check_sync: SyncCheck) {
    check_change_beside_a_page_fault(check_sync, |file| {
        file.write_all_at(&[0], 5000).map(|()| (6100, 5000)).unwrap()
    });
}

#[test]
fn overwrite_beside_a_page_fault_keeps_a_remote_append() {
    check_overwrite(is_accepted);
}

#[test]
#[should_panic(expected = "a store to its own bytes was refused")]
fn known_issue_stores_to_a_remote_append_beside_an_overwrite_are_saved() {
    repeat_until_panic(|| check_overwrite(require_accepted));
}

#[test]
fn extending_truncation_beside_a_page_fault_keeps_a_remote_append() {
    check_change_beside_a_page_fault(require_accepted, |file| {
        file.set_len(6101).map(|()| (6101, 6100)).unwrap()
    });
}

#[test]
fn fallocate_beside_a_page_fault_keeps_a_remote_append() {
    for flags in [FallocateFlags::empty(), FallocateFlags::ZERO_RANGE] {
        check_change_beside_a_page_fault(require_accepted, |file| {
            fallocate(file, flags, 6100, 1).map(|()| (6101, 6100)).unwrap()
        });
    }
}

#[test]
fn store_to_bytes_that_another_mount_then_saves_is_refused() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(&a, b"AAAAAAAA.").unwrap();
    let (file, writer) = (open_read_write(&a), File::options().write(true).open(&a).unwrap());
    let mapping = SharedMapping::new(&file, 9, true).unwrap();
    mapping.store_bytes(0, b"AAAACCCC!");
    let remote_file = open_read_write(&b);
    remote_file.write_all_at(b"BBBBBBBB", 0).unwrap();
    close_file(remote_file).unwrap();
    assert_errno(mapping.sync_pages(), libc::EIO);
    assert_eq!(fs::read(&b).unwrap(), b"BBBBBBBB!");
    // The error is reported once, and only through descriptors that can be mapped.
    close_file(writer).unwrap();
    mapping.store_bytes(0, b"D");
    mapping.sync_pages().unwrap();
    assert_eq!(fs::read(&b).unwrap(), b"DBBBBBBB!");
}

#[test]
fn store_is_refused_if_another_mount_rewrites_its_bytes_with_their_old_values() {
    let cluster = TestCluster::start();
    for should_truncate in [false, true] {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(should_truncate.to_string()));
        save_file(&a, b"AAAAAAAA").unwrap();
        let file = open_read_write(&a);
        let mapping = SharedMapping::new(&file, 8, true).unwrap();
        mapping.store_bytes(0, b"CCCCAAAA");
        let remote_file = File::options().write(true).truncate(should_truncate).open(&b).unwrap();
        remote_file.write_all_at(b"AAAABBBB", 0).unwrap();
        close_file(remote_file).unwrap();
        assert_eq!(fs::read(&a).unwrap(), b"AAAABBBB");
        assert_errno(mapping.sync_pages(), libc::EIO);
        assert_eq!(fs::read(&b).unwrap(), b"AAAABBBB");
    }
}

/// Repeats `change_file` with the round's index on the second mount and then on the first, beside a mapping's
/// loads and a reader there. A load or read can fail, but no call may wait for `request_timeout`.
fn check_changes_do_not_stall(change_file: impl Fn(&File, &File, u64)) {
    let cluster = TestCluster::configure().with_setting("request_timeout=60s").start();
    let paths = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(&paths[0], [1; 100]).unwrap();
    let [file, remote_file] = paths.each_ref().map(open_read_write);
    let (mapping, sink) =
        (SharedMapping::new(&file, 1, false).unwrap(), tempfile::tempfile().unwrap());
    let read_file = |thread_index, _| {
        match thread_index {
            0 => drop(mapping.write_to(&sink)),
            _ => drop(fs::read(&paths[0])),
        }
        sleep(Duration::from_micros(100));
    };
    repeat_during(2, read_file, || {
        for round in 0..8 {
            let start = std::time::Instant::now();
            change_file(&file, &remote_file, round);
            assert!(start.elapsed().as_secs() < 50, "round {round} has waited for request_timeout");
        }
    });
}

#[test]
fn extending_truncation_after_a_remote_append_does_not_wait_for_a_page_fault() {
    check_changes_do_not_stall(|file, remote_file, round| {
        let size = 100 + 150 * round;
        remote_file.write_all_at(&[2; 100], size).and_then(|()| remote_file.sync_all()).unwrap();
        file.set_len(size + 150).unwrap();
    });
}

#[test]
fn zero_range_after_a_remote_truncation_does_not_wait_for_a_read() {
    check_changes_do_not_stall(|file, remote_file, _| {
        remote_file.write_all_at(&[1; 9000], 0).and_then(|()| remote_file.sync_all()).unwrap();
        file.metadata().unwrap();
        remote_file.set_len(3000).unwrap();
        fallocate(file, FallocateFlags::ZERO_RANGE, 100, 100).unwrap();
    });
}

#[test]
fn store_of_old_values_to_a_page_that_has_outlasted_its_lease_is_refused() {
    let cluster = TestCluster::configure().with_setting("lease_term=1s").start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(&a, b"AAAA.").unwrap();
    let file = open_read_write(&a);
    let (mapping, remote_file) = (SharedMapping::new(&file, 5, true).unwrap(), open_read_write(&b));
    mapping.store_bytes(4, b"!");
    cluster.pause_process("mount-0");
    let result = remote_file.write_all_at(b"BBBB", 0).and_then(|()| remote_file.sync_all());
    // The page is dirty, so this needs no request.
    mapping.store_bytes(0, b"AAAA");
    cluster.resume_process("mount-0");
    result.unwrap();
    assert_errno(mapping.sync_pages(), libc::EIO);
    assert_eq!(fs::read(&b).unwrap(), b"BBBB!");
}

#[test]
fn store_below_the_size_that_fstat_shows_outlasts_a_zero_range() {
    const STEP: usize = 5000;
    let cluster = TestCluster::configure().with_mounts(1).start();
    let path = cluster.get_mountpoint(0).join("file");
    save_file(&path, [1; STEP]).unwrap();
    let (file, is_done) = (open_read_write(&path), AtomicBool::new(false));
    let mapping = SharedMapping::new(&file, 200 * STEP, true).unwrap();
    let extend_file = || {
        let result = (1..200).try_for_each(|index| {
            fallocate(&file, FallocateFlags::ZERO_RANGE, (index * STEP) as u64, STEP as u64)
        });
        is_done.store(true, SeqCst);
        result
    };
    let store_last_bytes = || {
        let mut offsets = std::collections::BTreeSet::new();
        while !is_done.load(SeqCst) {
            let offset = file.metadata().unwrap().len() as usize - 1;
            if offsets.insert(offset) {
                mapping.store_bytes(offset, &[2]);
            }
        }
        offsets
    };
    let (result, offsets) = run_concurrently(extend_file, store_last_bytes);
    result.unwrap();
    mapping.sync_pages().unwrap();
    let content = fs::read(&path).unwrap();
    assert_eq!(offsets.into_iter().find(|offset| content[*offset] != 2), None, "erased store");
}

#[test]
fn changes_in_turn_through_old_descriptors_are_all_saved_beside_readers() {
    let cluster = TestCluster::start();
    let paths = cluster.get_mounts().map(|mount| mount.join("file"));
    let mut expected = vec![1; 5000];
    save_file(&paths[0], &expected).unwrap();
    let files = paths.each_ref().map(open_read_write);
    let mappings = files.each_ref().map(|file| SharedMapping::new(file, 1 << 20, true).unwrap());
    let read_file = |index: usize, _| {
        drop(fs::read(&paths[index]));
        sleep(Duration::from_micros(300));
    };
    repeat_during(2, read_file, || {
        for step in 0..150_usize {
            let (index, offset) = (step * step / 7 % 2, step * 7919 % 12_000);
            let (file, data) = (&files[index], generate_content(step, 1 + step * 331 % 700));
            let range = offset..offset + data.len();
            match step % 5 {
                0 => {
                    file.set_len(offset as u64).unwrap();
                    expected.resize(offset, 0);
                }
                1 => {
                    append_and_close(&paths[index], &data);
                    expected.extend(&data);
                }
                kind => {
                    match kind > 2 && range.end as u64 <= file.metadata().unwrap().len() {
                        true => mappings[index].store_bytes(offset, &data),
                        false => file.write_all_at(&data, offset as u64).unwrap(),
                    }
                    expected.resize(expected.len().max(range.end), 0);
                    expected[range].copy_from_slice(&data);
                }
            }
            file.sync_all().unwrap_or_else(|error| panic!("step {step}: {error}"));
            assert!(fs::read(&paths[step / 3 % 2]).unwrap() == expected, "step {step}");
        }
    });
}

#[test]
fn two_mounts_that_extend_a_file_keep_their_stores_to_its_last_page() {
    const SLOT_LENGTH: usize = 24;
    const SLOT_COUNT: usize = 200;
    let extensions: [fn(&File, u64); 2] = [
        |file, offset| file.write_all_at(&[9; SLOT_LENGTH], offset).unwrap(),
        |file, offset| {
            fallocate(file, FallocateFlags::empty(), offset, SLOT_LENGTH as u64).unwrap()
        },
    ];
    let cluster = TestCluster::start();
    for (index, extend_file) in extensions.into_iter().enumerate() {
        let paths = cluster.get_mounts().map(|mount| mount.join(index.to_string()));
        save_file(&paths[0], []).unwrap();
        let fill_slots = |mount_index: usize| {
            let file = open_read_write(&paths[mount_index]);
            let mapping = SharedMapping::new(&file, SLOT_COUNT * SLOT_LENGTH, true).unwrap();
            for slot in (mount_index..SLOT_COUNT).step_by(2) {
                extend_file(&file, (slot * SLOT_LENGTH) as u64);
                mapping.store_bytes(slot * SLOT_LENGTH, &[slot as u8; SLOT_LENGTH]);
                if slot % 6 < 4 {
                    file.sync_all().unwrap();
                }
            }
            file.sync_all().unwrap();
        };
        run_concurrently(|| fill_slots(0), || fill_slots(1));
        let expected = (0..SLOT_COUNT).flat_map(|slot| [slot as u8; SLOT_LENGTH]);
        let content = fs::read(&paths[0]).unwrap();
        let wrong_offset = content.iter().zip(expected).position(|(left, right)| *left != right);
        assert_eq!((content.len(), wrong_offset), (SLOT_COUNT * SLOT_LENGTH, None), "{index}");
    }
}
