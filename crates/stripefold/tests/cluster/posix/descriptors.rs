//! Each kind of descriptor follows the size and the data that another mount saves.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::io::ReadWriteFlags;

use super::appends::append_and_close;
use super::asynchronous_io::{AioContext, write_with_ring};
use super::shared_mapping::is_accepted;
use super::support::*;
use crate::harness::{TestCluster, wait_until};

pub fn create_with_flags(path: &Path, flags: OFlags) -> File {
    rustix::fs::open(path, flags | OFlags::CREATE | OFlags::CLOEXEC, Mode::RWXU).unwrap().into()
}

#[test]
fn seek_to_the_end_of_a_write_only_descriptor_follows_remote_appends() {
    let cluster = TestCluster::start();
    let paths = cluster.get_mounts().map(|mount| mount.join("log"));
    let files = paths.each_ref().map(|path| create_with_flags(path, OFlags::WRONLY));
    for (index, mut file) in files.iter().cycle().take(10).enumerate() {
        assert_eq!(file.seek(SeekFrom::End(0)).unwrap(), index as u64, "outdated size");
        file.write_all(&[index as u8]).and_then(|()| file.sync_all()).unwrap();
    }
    assert_eq!(fs::read(&paths[0]).unwrap(), Vec::from_iter(0..10));
}

/// The kernel uses that size for `RLIMIT_FSIZE` and for a lock from `SEEK_END`.
#[test]
fn cached_size_of_a_write_only_descriptor_follows_remote_changes_without_a_call() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("log"));
    let file = create_with_flags(&a, OFlags::WRONLY);
    for size in [5000, 10] {
        save_file(&b, vec![1; size]).unwrap();
        wait_until("the kernel has the size", || read_cached_size(&file) == size as u64);
    }
}

#[test]
fn read_only_descriptor_that_creates_or_truncates_its_file_reads_remote_appends() {
    let cluster = TestCluster::start();
    for flags in [OFlags::empty(), OFlags::EXCL, OFlags::TRUNC] {
        let [a, b] = cluster.get_mounts().map(|mount| mount.join(flags.bits().to_string()));
        let file = create_with_flags(&a, OFlags::RDONLY | flags);
        for offset in 0..3 {
            append_and_close(&b, b"x");
            assert_eq!(file.read_at(&mut [0; 10], offset).unwrap(), 1, "missing append");
        }
        save_file(&b, b"new").unwrap();
        wait_until("splice returns the data", || splice_range(&file, 0, 10).unwrap() == b"new");
    }
}

#[test]
fn append_flag_of_io_submit_keeps_the_appends_of_another_mount_like_that_of_pwritev2() {
    let (cluster, context) = (TestCluster::start(), AioContext::create());
    for access_mode in [OFlags::WRONLY, OFlags::RDWR] {
        let paths = cluster.get_mounts().map(|mount| mount.join(access_mode.bits().to_string()));
        save_file(&paths[0], [0]).unwrap();
        let files = paths.each_ref().map(|path| create_with_flags(path, access_mode));
        let mut expected = vec![0];
        for (value, file) in (1..=6).zip(files.iter().cycle()) {
            let (record, header) = ([value; 3000], [value]);
            let writes =
                [(&record[..], 0, ReadWriteFlags::APPEND), (&header, 0, ReadWriteFlags::empty())];
            context.write_ranges(file, &writes[..1 + usize::from(value > 3)]).unwrap();
            file.sync_all().unwrap();
            expected.extend(record);
        }
        expected[0] = 6;
        assert!(fs::read(&paths[0]).unwrap() == expected, "lost record");
    }
}

#[test]
fn asynchronous_read_of_an_append_descriptor_returns_a_remote_append() {
    let (cluster, context) = (TestCluster::start(), AioContext::create());
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("log"));
    // The first descriptor creates the file.
    for offsets in [0..10, 10..20] {
        let file = create_with_flags(&a, OFlags::RDWR | OFlags::APPEND);
        for offset in offsets {
            append_and_close(&b, &[offset]);
            let data = context.read_range(&file, offset.into(), 10).unwrap();
            assert_eq!(data, [offset], "missing append");
        }
    }
}

/// Each mount appends a record through `io_uring` before either saves it. Returns the number of refusals.
fn append_with_rings(cluster: &TestCluster, access_mode: OFlags, length: usize) -> usize {
    let name = format!("{}-{length}", access_mode.bits());
    let paths = cluster.get_mounts().map(|mount| mount.join(&name));
    let (mut expected, mut refusal_count) = (Vec::new(), 0);
    for values in [[1, 2], [3, 4], [5, 6]] {
        let files = paths.each_ref().map(|path| create_with_flags(path, access_mode));
        let records = values.map(|value| vec![value; length]);
        let results = [0, 1].map(|index| {
            write_with_ring(&files[index], &records[index], 0, ReadWriteFlags::APPEND)
        });
        for ((file, result), record) in files.iter().zip(results).zip(records) {
            match is_accepted(result.and(file.sync_all())) {
                true => expected.push(record),
                false => refusal_count += 1,
            }
        }
    }
    let content = fs::read(&paths[0]).unwrap();
    let is_saved = |record: &Vec<u8>| content.chunks(length).any(|saved| saved == record);
    assert!(expected.len() >= 3 && expected.iter().all(is_saved), "lost record");
    refusal_count
}

#[test]
fn append_flag_of_io_uring_replaces_no_append_of_another_mount_like_that_of_pwritev2() {
    let cluster = TestCluster::start();
    for length in [10, 8192, 200_000] {
        _ = [OFlags::WRONLY, OFlags::RDWR].map(|mode| append_with_rings(&cluster, mode, length));
    }
}

#[test]
#[should_panic(expected = "refused append")]
fn known_issue_append_flag_of_io_uring_applies_like_that_of_pwritev2() {
    let cluster = TestCluster::start();
    let count_refusals = |length| append_with_rings(&cluster, OFlags::WRONLY, length);
    assert_eq!((1..10).map(count_refusals).sum::<usize>(), 0, "refused append");
}

#[test]
fn writes_of_io_uring_to_different_ranges_of_a_growing_file_are_saved() {
    let cluster = TestCluster::start();
    for length in [10, 5000, 300_000] {
        let paths = cluster.get_mounts().map(|mount| mount.join(length.to_string()));
        let files = [(0, OFlags::WRONLY), (1, OFlags::RDWR)]
            .map(|(index, mode)| create_with_flags(&paths[index], mode));
        let expected = generate_content(1, 8 * length);
        // The first mount then writes at its own end of the file, which the second has passed.
        for index in [1, 0, 3, 2, 4, 5, 7, 6] {
            let (file, offset) = (&files[index % 2], index * length);
            write_with_ring(
                file,
                &expected[offset..][..length],
                offset as u64,
                ReadWriteFlags::empty(),
            )
            .unwrap();
            file.sync_all().unwrap();
        }
        assert!(paths.iter().all(|path| fs::read(path).unwrap() == expected));
    }
}
