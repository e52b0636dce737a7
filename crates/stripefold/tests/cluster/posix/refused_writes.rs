//! A write that fails leaves neither its bytes in the kernel's pages nor a change in the file.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rustix::fs::{FallocateFlags, OFlags};
use rustix::io::ReadWriteFlags;

use super::appends::append_and_close;
use super::asynchronous_io::AioContext;
use super::descriptors::create_with_flags;
use super::shared_mapping::{SharedMapping, is_accepted};
use super::support::*;
use crate::harness::{TestCluster, get_mount_isolation, wait_until};

static OLD_CONTENT: [u8; 20_000] = [b'o'; _];
/// It exceeds the quota of [`create_limited_file`] at any offset.
const REFUSED_LENGTH: usize = 40_000;

/// Returns the paths on both mounts of a file with [`OLD_CONTENT`].
fn create_limited_file(cluster: &TestCluster, name: &str) -> [PathBuf; 2] {
    let script = format!("mkdir {name}; stripefold quota set {name} --bytes 22KiB");
    run_cli_script(&cluster.get_mountpoint(0), &script);
    let paths = cluster.get_mounts().map(|mount| mount.join(name).join("file"));
    save_file(&paths[0], OLD_CONTENT).unwrap();
    paths
}

/// Loads the pages first, so that the kernel does not split the write.
fn send_refused_write(file: &File, offset: u64) {
    file.read_exact_at(&mut { OLD_CONTENT }, 0).unwrap();
    assert_errno(file.write_at(&vec![b'N'; REFUSED_LENGTH], offset), libc::EDQUOT);
}

#[test]
fn refused_write_is_not_read_back() {
    let cluster = TestCluster::start();
    for offset in [0, 5000, OLD_CONTENT.len()] {
        let paths = create_limited_file(&cluster, &offset.to_string());
        let file = open_read_write(&paths[0]);
        send_refused_write(&file, offset as u64);
        assert!(splice_range(&file, 0, 30_000).unwrap() == OLD_CONTENT, "refused bytes");
        run_cli_script(&cluster.get_mountpoint(0), &format!("stripefold quota remove {offset}"));
        let extend_file = || rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, 30_000);
        wait_until("the quota has ended", || extend_file().is_ok());
        close_file(file).unwrap();
        let expected = [&OLD_CONTENT[..], &[0; 10_000]].concat();
        assert!(paths.iter().all(|path| fs::read(path).unwrap() == expected), "refused bytes");
    }
}

#[test]
fn stores_before_and_after_a_refused_write_are_saved_without_its_bytes() {
    let cluster = TestCluster::start();
    let [a, b] = create_limited_file(&cluster, "job");
    let file = open_read_write(&a);
    let mapping = SharedMapping::new(&file, OLD_CONTENT.len(), true).unwrap();
    mapping.store_bytes(0, b"1");
    send_refused_write(&file, 5000);
    mapping.store_bytes(10_000, b"2");
    mapping.sync_pages().unwrap();
    let mut expected = OLD_CONTENT;
    (expected[0], expected[10_000]) = (b'1', b'2');
    assert!(fs::read(b).unwrap() == expected, "refused bytes");
}

#[test]
fn store_that_a_refused_write_has_replaced_in_its_page_fails_the_next_sync() {
    let cluster = TestCluster::start();
    let [a, b] = create_limited_file(&cluster, "job");
    let file = open_read_write(&a);
    let mapping = SharedMapping::new(&file, OLD_CONTENT.len(), true).unwrap();
    mapping.store_bytes(99, b"12");
    send_refused_write(&file, 100);
    // The kernel can have written the page back before the write.
    let saved_store: &[u8] = if is_accepted(mapping.sync_pages()) { b"12o" } else { b"1oo" };
    assert_eq!(&fs::read(b).unwrap()[99..102], saved_store);
}

/// After such a failure, the kernel truncates the file to its own size.
#[test]
fn refused_direct_write_keeps_the_append_of_another_mount() {
    let (cluster, context) = (TestCluster::start(), AioContext::create());
    for flags in [OFlags::WRONLY, OFlags::RDWR | OFlags::DIRECT] {
        let [a, b] = create_limited_file(&cluster, &flags.bits().to_string());
        let file = create_with_flags(&a, flags);
        append_and_close(&b, b"saved");
        let write = (&[b'N'; REFUSED_LENGTH][..], 30_000, ReadWriteFlags::empty());
        assert_errno(context.write_ranges(&file, &[write]), libc::EDQUOT);
        file.sync_all().unwrap();
        assert!(fs::read(&b).unwrap().ends_with(b"saved"), "lost append");

        // Only `/proc` shows that a program truncates the file to that size itself.
        if get_mount_isolation().is_some() {
            continue;
        }
        let size = read_cached_size(&file);
        append_and_close(&b, b"removed");
        assert_errno(file.write_at(&[b'N'; REFUSED_LENGTH], 30_000), libc::EDQUOT);
        file.set_len(size).and_then(|()| file.sync_all()).unwrap();
        assert_eq!(fs::metadata(&b).unwrap().len(), size);
    }
}
