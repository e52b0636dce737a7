//! The ways to read and change one file, each while another is used on the same or the other mount.

use std::fs::{self, File, FileTimes};
use std::io::Write;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, FallocateFlags, SeekFrom};

use super::shared_mapping::SharedMapping;
use super::support::*;
use crate::harness::{TestCluster, wait_until};

/// Not a divisor of the page size.
const RECORD_LENGTH: usize = 150;
const RECORD_COUNT: usize = 40;
const LENGTH: usize = RECORD_LENGTH * RECORD_COUNT;

struct AccessPaths {
    path: PathBuf,
    file: File,
    mapping: SharedMapping,
    direct_file: File,
    writer: File,
    appender: File,
    /// Another file on the same mount.
    buffer: File,
}

/// Adds the bytes at the offset, which is the end of the file.
type Growth = fn(&AccessPaths, usize, &[u8]);
/// Returns as many bytes from the start of the file as the call finds, up to the length.
type Read = fn(&AccessPaths, usize) -> Vec<u8>;
/// Sets the first byte.
type Overwrite = fn(&AccessPaths, u8);
/// Leaves the data as it is.
type OtherCall = fn(&AccessPaths);

const GROWTHS: [(&str, Growth); 7] = [
    ("ftruncate and store", |paths, offset, data| {
        paths.file.set_len((offset + data.len()) as u64).unwrap();
        paths.mapping.store_bytes(offset, data);
    }),
    ("fallocate and store", |paths, offset, data| {
        let flags = FallocateFlags::empty();
        rustix::fs::fallocate(&paths.file, flags, offset as u64, data.len() as u64).unwrap();
        paths.mapping.store_bytes(offset, data);
    }),
    ("write and store", |paths, offset, data| {
        paths.writer.write_all_at(&[0], (offset + data.len() - 1) as u64).unwrap();
        paths.mapping.store_bytes(offset, data);
    }),
    ("write", |paths, offset, data| paths.file.write_all_at(data, offset as u64).unwrap()),
    ("O_WRONLY", |paths, offset, data| paths.writer.write_all_at(data, offset as u64).unwrap()),
    ("O_DIRECT", |paths, offset, data| {
        paths.direct_file.write_all_at(data, offset as u64).unwrap()
    }),
    ("O_APPEND", |paths, _, data| (&paths.appender).write_all(data).unwrap()),
];

const READS: [(&str, Read); 3] = [
    ("read", |paths, length| read_prefix(&paths.file, length)),
    ("O_DIRECT read", |paths, length| read_prefix(&paths.direct_file, length)),
    ("O_APPEND read", |paths, length| read_prefix(&paths.appender, length)),
];

/// The reads that the kernel answers without a request.
const UNREPORTED_READS: [(&str, Read); 2] = [
    ("sendfile", |paths, length| {
        rustix::fs::seek(&paths.buffer, SeekFrom::Start(0)).unwrap();
        let length = rustix::fs::sendfile(&paths.buffer, &paths.file, Some(&mut 0), length);
        read_prefix(&paths.buffer, length.unwrap())
    }),
    ("copy_file_range", |paths, length| {
        let length = rustix::fs::copy_file_range(
            &paths.file,
            Some(&mut 0),
            &paths.buffer,
            Some(&mut 0),
            length,
        );
        read_prefix(&paths.buffer, length.unwrap())
    }),
];

const OVERWRITES: [(&str, Overwrite); 4] = [
    ("store", |paths, byte| paths.mapping.store_bytes(0, &[byte])),
    ("write", |paths, byte| paths.file.write_all_at(&[byte], 0).unwrap()),
    ("O_WRONLY", |paths, byte| paths.writer.write_all_at(&[byte], 0).unwrap()),
    ("O_DIRECT", |paths, byte| paths.direct_file.write_all_at(&[byte], 0).unwrap()),
];

const OTHER_CALLS: [(&str, OtherCall); 9] = [
    ("stat", |paths| _ = fs::metadata(&paths.path).unwrap()),
    ("open", |paths| drop(File::open(&paths.path).unwrap())),
    ("fsync", |paths| paths.file.sync_all().unwrap()),
    ("flock", |paths| paths.file.lock().and_then(|()| paths.file.unlock()).unwrap()),
    ("lseek", |paths| _ = rustix::fs::seek(&paths.file, SeekFrom::Hole(0)).unwrap()),
    ("fadvise", |paths| rustix::fs::fadvise(&paths.file, 0, None, Advice::DontNeed).unwrap()),
    ("futimens", |paths| paths.file.set_modified(std::time::UNIX_EPOCH).unwrap()),
    ("fchmod", |paths| paths.file.set_permissions(fs::Permissions::from_mode(0o644)).unwrap()),
    ("link", |paths| {
        let link = paths.path.with_extension("link");
        fs::hard_link(&paths.path, &link).and_then(|()| fs::remove_file(link)).unwrap();
    }),
];

fn read_prefix(file: &File, max_length: usize) -> Vec<u8> {
    let mut bytes = vec![0; max_length];
    let length = file.read_at(&mut bytes, 0).unwrap();
    bytes[..length].to_vec()
}

impl AccessPaths {
    fn open(path: PathBuf) -> Self {
        let file = open_read_write(&path);
        let open_with_flags =
            |flags| File::options().read(true).write(true).custom_flags(flags).open(&path).unwrap();
        Self {
            mapping: SharedMapping::new(&file, LENGTH, true).unwrap(),
            file,
            direct_file: open_with_flags(libc::O_DIRECT),
            writer: File::options().write(true).open(&path).unwrap(),
            appender: open_with_flags(libc::O_APPEND),
            buffer: open_read_write(path.with_extension("buffer")),
            path,
        }
    }
}

/// Grows a file on `mounts[0]` while `access` is repeated on `access_mount`, with the final content and a
/// counter. `access` must restore the first byte.
fn check_pair(
    mounts: &[PathBuf; 2],
    (growth_name, growth): (&str, Growth),
    (access_name, access_mount): (&str, &Path),
    access: impl Fn(&AccessPaths, &[u8], usize) + Sync,
) {
    let (name, expected) =
        (format!("{growth_name} during {access_name}"), generate_content(1, LENGTH));
    save_file(mounts[0].join(&name), &expected[..RECORD_LENGTH]).unwrap();
    let [paths, other_paths] =
        [&mounts[0], access_mount].map(|mount| AccessPaths::open(mount.join(&name)));
    repeat_during(
        1,
        |_, iteration| access(&other_paths, &expected, iteration),
        || {
            for (index, record) in expected.chunks(RECORD_LENGTH).enumerate().skip(1) {
                growth(&paths, index * RECORD_LENGTH, record);
            }
        },
    );
    [&paths, &other_paths].iter().for_each(|paths| paths.file.sync_all().unwrap());
    let contents = [read_prefix(&paths.file, 2 * LENGTH), fs::read(mounts[1].join(&name)).unwrap()];
    for content in contents {
        let wrong_offset = content.iter().zip(&expected).position(|(left, right)| left != right);
        assert_eq!((content.len(), wrong_offset), (LENGTH, None), "{name}");
    }
}

fn check_all_pairs(access_mount_index: usize) {
    let cluster = TestCluster::start();
    let mounts = &cluster.get_mounts();
    let mount = mounts[access_mount_index].as_path();
    let check_growth = |growth @ (growth_name, _): (&str, Growth)| {
        for (name, call) in OTHER_CALLS {
            check_pair(mounts, growth, (name, mount), |paths, _, _| call(paths));
        }
        for (name, read) in READS.into_iter().chain(UNREPORTED_READS) {
            check_pair(mounts, growth, (name, mount), |paths, expected, _| {
                let is_wrong = |(byte, expected): (&u8, &u8)| {
                    byte != expected && !(*byte == 0 && growth_name.ends_with("store"))
                };
                let wrong_offset = read(paths, LENGTH).iter().zip(expected).position(is_wrong);
                assert_eq!(wrong_offset, None, "{name} during {growth_name}");
            });
        }
        for (name, overwrite) in OVERWRITES {
            check_pair(mounts, growth, (name, mount), |paths, expected, iteration| {
                for byte in [iteration as u8, expected[0]] {
                    overwrite(paths, byte);
                    paths.file.sync_all().unwrap();
                    assert_eq!(read_prefix(&paths.file, 1), [byte], "{name} during {growth_name}");
                }
            });
        }
    };
    std::thread::scope(|scope| {
        drop(GROWTHS.map(|growth| scope.spawn(move || check_growth(growth))))
    });
}

#[test]
fn growing_file_keeps_every_byte_during_each_access_on_the_same_mount() {
    check_all_pairs(0);
}

#[test]
fn growing_file_keeps_every_byte_during_each_access_on_another_mount() {
    check_all_pairs(1);
}

#[test]
fn open_file_follows_the_saved_changes_of_another_mount() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    let (writer, paths) = (open_read_write(&a), AccessPaths::open(b));
    let mut version = 0;
    let mut replace_content = |length| {
        version += 1;
        let content = generate_content(version, length);
        writer.write_all_at(&content, 0).unwrap();
        writer.set_len(length as u64).unwrap();
        // The kernel itself compares only the size and the mtime.
        writer.set_times(FileTimes::new().set_modified(std::time::UNIX_EPOCH)).unwrap();
        writer.sync_all().unwrap();
        content
    };
    for length in [100, 100, LENGTH, LENGTH, 5000] {
        for ((name, read), has_stat) in
            READS.into_iter().flat_map(|read| [(read, false), (read, true)])
        {
            warm_caches(|| drop(read(&paths, LENGTH)));
            let expected = replace_content(length);
            if has_stat {
                fs::metadata(&paths.path).unwrap();
            }
            assert_eq!(read(&paths, 10), expected[..10], "{name}");
            assert!(read(&paths, LENGTH) == expected, "{name} of {length} bytes");
        }
    }
    for (name, read) in UNREPORTED_READS {
        for length in [100, LENGTH] {
            let expected = replace_content(length);
            wait_until(&format!("{name} returns the new content"), || {
                read(&paths, LENGTH) == expected
            });
        }
    }
    for _ in 0..2 {
        let expected = replace_content(LENGTH);
        wait_until("the mapping has the new content", || {
            paths.mapping.load_bytes(0, LENGTH) == expected
        });
    }
}
