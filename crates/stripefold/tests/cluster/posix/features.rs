//! POSIX and Linux features that pjdfstest and fsx do not cover, observed from a second mount.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{CWD, FallocateFlags, RenameFlags, SeekFrom, XattrFlags};
use rustix::mm::{MapFlags, ProtFlags};

use super::support::*;
use crate::harness::{TestCluster, wait_until};

const MIB: u64 = 1 << 20;

#[test]
fn extended_attributes_are_shared() {
    use rustix::fs::{getxattr, listxattr, removexattr, setxattr};
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(&a, "").unwrap();
    let mut buffer = vec![0; 65_536];
    warm_caches(|| assert_errno(getxattr(&b, "user.key", &mut buffer[..]), libc::ENODATA));
    assert_errno(setxattr(&a, "user.key", b"1", XattrFlags::REPLACE), libc::ENODATA);
    setxattr(&a, "user.key", b"1", XattrFlags::CREATE).unwrap();
    assert_errno(setxattr(&b, "user.key", b"2", XattrFlags::CREATE), libc::EEXIST);
    for value in [generate_content(1, 65_536), Vec::new(), b"\0value".to_vec()] {
        setxattr(&a, "user.key", &value, XattrFlags::empty()).unwrap();
        let length = getxattr(&b, "user.key", &mut buffer[..]).unwrap();
        assert!(buffer[..length] == value);
    }
    assert_errno(getxattr(&b, "user.key", &mut buffer[..2]), libc::ERANGE);
    let length = listxattr(&b, &mut buffer[..]).unwrap();
    assert_eq!(&buffer[..length], b"user.key\0");
    removexattr(&b, "user.key").unwrap();
    assert_errno(removexattr(&a, "user.key"), libc::ENODATA);
    assert_eq!(listxattr(&a, &mut buffer[..]).unwrap(), 0);
    for name in ["system.other", "other.key", "key"] {
        assert_errno(setxattr(&a, name, b"", XattrFlags::empty()), libc::EOPNOTSUPP);
    }
}

#[test]
fn rename_flags_work_within_and_between_directories() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let rename = |source: &str, target: &str, flags| {
        rustix::fs::renameat_with(CWD, a.join(source), CWD, a.join(target), flags)
    };
    for index in 0..6 {
        run_script(&a, &format!("mkdir {index}; mkdir {index}/target; echo {index} > 0/source"));
        let [target, free] = ["target", "free"].map(|name| format!("{index}/{name}"));
        assert_errno(rename("0/source", &target, RenameFlags::NOREPLACE), libc::EEXIST);
        assert_errno(rename("0/source", &free, RenameFlags::EXCHANGE), libc::ENOENT);
        warm_caches(|| assert!(b.join(&target).is_dir()));
        rename("0/source", &target, RenameFlags::EXCHANGE).unwrap();
        assert_eq!(fs::read_to_string(b.join(&target)).unwrap(), format!("{index}\n"));
        rename("0/source", &free, RenameFlags::NOREPLACE).unwrap();
        assert!(b.join(&free).is_dir() && !b.join("0/source").exists());
    }
}

#[test]
fn holes_are_punched_and_found() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    let file = open_read_write(&a);
    let mut expected = vec![0; 8 * MIB as usize];
    let data = generate_content(1, 3 * MIB as usize);
    file.write_all_at(&data, MIB).unwrap();
    expected[MIB as usize..][..data.len()].copy_from_slice(&data);
    for (flags, offset, length) in [
        (FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 2 * MIB, MIB),
        (FallocateFlags::empty(), 0, 7 * MIB),
        (FallocateFlags::ZERO_RANGE, 6 * MIB, 2 * MIB),
        (FallocateFlags::KEEP_SIZE, 0, 20 * MIB),
    ] {
        rustix::fs::fallocate(&file, flags, offset, length).unwrap();
    }
    expected[2 * MIB as usize..3 * MIB as usize].fill(0);
    let check = |file: &File| {
        let seek = |position| rustix::fs::seek(file, position);
        assert_eq!(seek(SeekFrom::Data(0)), Ok(MIB));
        assert_eq!(seek(SeekFrom::Hole(MIB)), Ok(2 * MIB));
        assert_eq!(seek(SeekFrom::Data(2 * MIB)), Ok(3 * MIB));
        assert_eq!(seek(SeekFrom::Hole(3 * MIB + 1)), Ok(4 * MIB));
        assert_errno(seek(SeekFrom::Data(4 * MIB)), libc::ENXIO);
        assert_errno(seek(SeekFrom::Hole(8 * MIB)), libc::ENXIO);
    };
    check(&file);
    close_file(file).unwrap();
    check(&File::open(&b).unwrap());
    assert_eq!(fs::metadata(&b).unwrap().blocks() * 512, 2 * MIB);
    assert!(fs::read(&b).unwrap() == expected);
}

/// Fills the odd pages of `file` through a shared mapping, calls `action`, and fills the even ones.
fn fill_through_mapping(file: File, content: &[u8], action: impl FnOnce(File)) {
    file.set_len(content.len() as u64).unwrap();
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the mapping is new, has the length of the file, and is used only until it is removed.
    unsafe {
        let address = std::ptr::null_mut();
        let address =
            rustix::mm::mmap(address, content.len(), protection, MapFlags::SHARED, &file, 0)
                .unwrap();
        let mapping = std::slice::from_raw_parts_mut(address.cast::<u8>(), content.len());
        let mut fill = |parity| {
            let pages = mapping.chunks_mut(4096).zip(content.chunks(4096));
            pages.rev().skip(parity).step_by(2).for_each(|(page, data)| page.copy_from_slice(data));
        };
        fill(1);
        action(file);
        fill(0);
        rustix::mm::munmap(address, content.len()).unwrap();
    }
}

#[test]
fn program_written_through_a_shared_mapping_runs_on_the_other_mount() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let program = fs::read("/bin/bash").unwrap();
    let file = open_read_write(a.join("temporary"));
    fill_through_mapping(file.try_clone().unwrap(), &program, |file| close_file(file).unwrap());
    close_file(file).unwrap();
    run_script(&a, "chmod +x temporary; mv temporary program");
    assert!(fs::read(b.join("program")).unwrap() == program);
    assert_eq!(run_script(&b, "./program -c 'echo $((6 * 7))'"), "42");

    // With no close after munmap, the commit follows the kernel's asynchronous RELEASE.
    fill_through_mapping(open_read_write(a.join("late")), &program, drop);
    wait_until("the pages are committed", || fs::read(b.join("late")).unwrap() == program);
}

#[test]
fn special_files_links_names_and_times_are_shared() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    assert_eq!(run_script(&a, "mkfifo fifo; echo message > fifo & cat fifo"), "message");
    assert!(fs::metadata(b.join("fifo")).unwrap().file_type().is_fifo());

    let listener = UnixListener::bind(a.join("socket")).unwrap();
    UnixStream::connect(a.join("socket")).unwrap().write_all(b"x").unwrap();
    assert_eq!(listener.accept().unwrap().0.read(&mut [0; 2]).unwrap(), 1);
    assert!(fs::metadata(b.join("socket")).unwrap().file_type().is_socket());

    let name = OsStr::from_bytes(b"\xff\n \\");
    save_file(a.join(name), "content").unwrap();
    std::os::unix::fs::symlink(name, a.join("symlink")).unwrap();
    fs::create_dir(a.join("directory")).unwrap();
    fs::hard_link(b.join(name), b.join("directory/link")).unwrap();
    assert_eq!(fs::read_link(b.join("symlink")).unwrap(), name);
    assert_eq!(fs::metadata(a.join("symlink")).unwrap().nlink(), 2);

    let distance = Duration::new(5_000_000_000, 123_456_789);
    for time in [UNIX_EPOCH + distance, UNIX_EPOCH - distance] {
        File::open(a.join(name)).unwrap().set_modified(time).unwrap();
        assert_eq!(fs::metadata(b.join("directory/link")).unwrap().modified().unwrap(), time);
    }

    let statistics = rustix::fs::statvfs(&b).unwrap();
    assert!((1..=statistics.f_blocks).contains(&statistics.f_bavail));
    assert_eq!(statistics.f_namemax, 255);
}

#[test]
fn listing_of_a_split_directory_has_each_entry_once() {
    let cluster = TestCluster::configure().with_setting("directory_split_entries=64").start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir directory; cd directory; seq 700 | xargs -P 4 -n 100 touch");
    let expected = run_script(&a, "(echo .; echo ..; seq 700) | sort");
    assert!(run_script(&b, "ls -a directory") == expected);
    assert!(run_script(&b, "ls -al directory | awk 'NR > 1 { print $NF }'") == expected);
    run_script(&b, "rm -r directory");
    assert!(list_names(&a).is_empty());
}

#[test]
fn permissions_apply_to_each_user_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let run_as = |id: u32, mount: &Path, script: &str| {
        capture_output(build_shell_command(mount, script).uid(id).gid(id))
    };
    run_script(&a, "mkdir -m 3777 shared; chgrp 2000 shared");
    run_as(1001, &a, "echo secret > shared/file; mkdir shared/directory");
    let owners =
        run_script(&b, "stat -c '%u %g %A' shared/directory shared/file | cut -c -17 | xargs");
    assert_eq!(owners, "1001 2000 drwxr-s 1001 2000 -rw-r--");
    warm_caches(|| assert_eq!(run_as(1002, &b, "cat shared/file"), "secret"));
    run_as(1001, &a, "chmod 600 shared/file");
    let errors = run_as(1002, &b, "cat shared/file 2>&1 || rm -f shared/file 2>&1 || true");
    assert!(errors.contains("Permission denied") && errors.contains("not permitted"), "{errors}");

    for change in ["echo >> f", "echo 1<> f", ": > f", "truncate -s 9 f", "fallocate -l 99 f"] {
        run_script(&a, "echo content > f; chmod 6777 f");
        run_script(&a, change);
        assert_eq!(run_script(&b, "stat -c %a f"), "6777", "root ran `{change}`");
        assert_eq!(run_as(1002, &b, &format!("{change}; stat -c %a f")), "777", "after `{change}`");
        assert_eq!(run_script(&a, "stat -c %a f"), "777", "after `{change}`");
    }
}

#[test]
#[ignore = "makes 65,000 links in sequence, most with three log writes, in over three minutes"]
fn link_count_is_limited() {
    let cluster = TestCluster::configure().with_lifetime(Duration::from_secs(1800)).start();
    let mount = cluster.get_mountpoint(0);
    save_file(mount.join("file"), "").unwrap();
    let link = |index: u32| fs::hard_link(mount.join("file"), mount.join(index.to_string()));
    (1..65_000).for_each(|index| link(index).unwrap());
    assert_errno(link(0), libc::EMLINK);
}
