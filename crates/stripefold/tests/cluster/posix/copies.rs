//! `copy_file_range`.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::copy_file_range;

use super::support::*;
use crate::harness::{TestCluster, generate_bytes, run_command, wait_until};

const MIB: usize = 1 << 20;

#[test]
fn copies_in_any_shard_share_stripes_and_outlive_their_source() {
    let cluster = TestCluster::configure().with_setting("garbage_retention=1s").start();
    let [a, b] = cluster.get_mounts();
    let content = generate_bytes(1, 8 * MIB);
    save_file(a.join("source"), &content).unwrap();
    // Each copy is the source of the next, in a directory that starts a tree.
    run_script(
        &b,
        "previous=source
        for name in $(seq 8); do mkdir $name; cp $previous $name/copy; previous=$name/copy; done
        rm source; : > 2/copy; echo changed | dd of=3/copy conv=notrunc status=none",
    );
    // Go's `os.Create` opens a target like this.
    let target = File::create_new(b.join("1/read-write")).unwrap();
    let source = File::open(b.join("1/copy")).unwrap();
    for _ in 0..2 {
        assert_eq!(copy_file_range(&source, None, &target, None, 4 * MIB), Ok(4 * MIB));
    }
    drop((source, target));
    assert!(fs::read(a.join("1/read-write")).unwrap() == content);
    let get_shard = |name: u8| a.join(format!("{name}/copy")).metadata().unwrap().ino() >> 48;
    assert!((1..=8).any(|name| get_shard(name) != 0));
    // Once this later garbage is gone, so is the source.
    save_file(a.join("marker"), generate_bytes(2, 32 * MIB)).unwrap();
    let is_marker_stored = || cluster.get_status().stored_bytes > 2 * content.len() as u64;
    wait_until("the marker is stored", is_marker_stored);
    fs::remove_file(a.join("marker")).unwrap();
    wait_until("only one copy is stored", || !is_marker_stored());
    assert!(fs::read(a.join("8/copy")).unwrap() == content);
    run_command(&mut cluster.create_command(&["admin", "fsck"]));

    run_script(&a, "rm -r [1-4]; truncate -s 0 */copy");
    wait_until("all space has returned", || cluster.get_status().stored_bytes == 0);
}

#[test]
fn range_with_holes_and_unsaved_writes_replaces_the_cached_target() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    save_file(a.join("source"), generate_bytes(1, MIB)).unwrap();
    let source = open_read_write(a.join("source"));
    source.write_all_at(&generate_bytes(2, MIB), 2 * MIB as u64).unwrap();
    source.sync_all().unwrap();
    for name in ["a", "b", "c"] {
        fs::create_dir(a.join(name)).unwrap();
        let (path, mut expected) = (format!("{name}/target"), generate_bytes(3, 2 * MIB + 5));
        save_file(a.join(&path), &expected).unwrap();
        let target = File::options().write(true).open(a.join(&path)).unwrap();
        for offset in [1000, 77, 4 * MIB] {
            assert!(fs::read(a.join(&path)).unwrap() == expected);
            source.write_all_at(name.as_bytes(), 500_000 + offset as u64 % 2000).unwrap();
            let data = &fs::read(a.join("source")).unwrap()[3..];
            let length = copy_file_range(
                &source,
                Some(&mut 3),
                &target,
                Some(&mut (offset as u64)),
                9 * MIB,
            );
            assert_eq!(length, Ok(data.len()));
            expected.resize(expected.len().max(offset + data.len()), 0);
            expected[offset..][..data.len()].copy_from_slice(data);
        }
        close_file(target).unwrap();
        assert!([&a, &b].iter().all(|mount| fs::read(mount.join(&path)).unwrap() == expected));
    }
}
