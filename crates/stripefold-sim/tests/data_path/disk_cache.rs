//! The disk cache of a mount, across restarts and disk faults.

use bytesize::ByteSize;
use stripefold_client::{Client, OpenOptions};
use stripefold_protocol::{InodeId, Settings};
use stripefold_sim::generate_content;
use stripefold_sim_platform::Machine;

use crate::fixture::*;
use crate::prefetch::write_files;

const CAPACITY: ByteSize = ByteSize::mib(16);
const ERROR_COUNTER: &str = "stripefold_client_disk_cache_errors_total";

fn enable_disk_cache(settings: &mut Settings) {
    settings.disk_cache_directory = Some("/cache".into());
    settings.disk_cache_size = CAPACITY;
}

/// Returns small and large files with their lengths.
async fn write_sources(fixture: &Fixture) -> Vec<(InodeId, usize)> {
    let (mount, mut files) = (fixture.cluster.add_mount("source-writer").await, Vec::new());
    for (count, length) in [(30, 5001), (3, 300_007), (1, 5 * MIB + 13)] {
        let directory = mount.make_directory(InodeId::ROOT, length.to_string()).await.unwrap();
        let inodes = write_files(&mount, directory, count, length).await;
        files.extend(inodes.into_iter().map(|inode| (inode, length)));
    }
    fixture.sleep_milliseconds(5000).await;
    files
}

/// Reads in requests of random length, so that no two passes have the same ranges.
async fn verify_files(fixture: &Fixture, client: &Client, files: &[(InodeId, usize)]) {
    for &(inode, length) in files {
        let handle = client.open(inode, OpenOptions::default()).await.unwrap().handle;
        let mut content = Vec::new();
        while content.len() < length {
            let read_length = fixture.world.generate_in_range(1..=length / 2);
            content.extend(client.read(handle, content.len() as u64, read_length).await.unwrap());
        }
        assert!(content == generate_content(inode.0, length), "content of inode {inode} differs");
        client.release(handle).await.unwrap();
    }
}

/// Kills the mount of `machine`, reads `files` on a new one and returns its storage requests.
async fn remount_and_read(fixture: &Fixture, machine: &Machine, files: &[(InodeId, usize)]) -> u64 {
    let client = fixture.cluster.start_mount(machine).await.unwrap().client;
    fixture.take_count("ReadFragment");
    verify_files(fixture, &client, files).await;
    fixture.sleep_milliseconds(100).await;
    fixture.take_count("ReadFragment")
}

#[test]
fn files_that_were_read_or_written_need_no_storage_request_after_a_kill() {
    run_test(3, enable_disk_cache, async |fixture| {
        let (mut files, machine) = (write_sources(fixture).await, fixture.cluster.add_machine("a"));
        assert!(remount_and_read(fixture, &machine, &files).await > 0);
        let mount = fixture.cluster.start_mount(&machine).await.unwrap();
        files.push((write_files(&mount, InodeId::ROOT, 1, MIB).await[0], MIB));
        machine.get_disk().set_cache_miss_probability(0.5);
        assert_eq!(remount_and_read(fixture, &machine, &files).await, 0);
        assert_eq!(machine.get_disk().get_sync_count(), 0);
    });
}

#[test]
fn staged_files_stay_cached_after_their_packing_until_they_change() {
    let configure = |settings: &mut Settings| {
        enable_disk_cache(settings);
        settings.inline_limit = ByteSize::kib(64);
    };
    run_test(3, configure, async |fixture| {
        let (a, b) = (fixture.cluster.add_mount("a").await, fixture.cluster.add_mount("b").await);
        let inodes = write_files(&a, InodeId::ROOT, 5, 5001).await;
        let files: Vec<_> = inodes.iter().map(|inode| (*inode, 5001)).collect();
        verify_files(fixture, &b.client, &files).await;
        assert!(fixture.take_count("GetExtents") > 0, "no file was read while it was staged");
        fixture.wait_until_packed().await;
        for machine in [&a.machine, &b.machine] {
            assert_eq!(remount_and_read(fixture, machine, &files).await, 0);
        }
        assert_eq!(fixture.take_count("GetExtents"), 0);

        let handle = open_file(&fixture.writer, inodes[0]).await;
        fixture.writer.write(handle, 0, &[7; 5001]).await.unwrap();
        close_file(&fixture.writer, handle).await.unwrap();
        let client = fixture.cluster.start_mount(&a.machine).await.unwrap().client;
        assert!(read_file(&client, inodes[0]).await.unwrap() == [7; 5001][..]);
    });
}

#[test]
fn damage_is_a_miss_and_is_repaired() {
    run_test(3, enable_disk_cache, async |fixture| {
        let (files, machine) = (write_sources(fixture).await, fixture.cluster.add_machine("a"));
        let disk = machine.get_disk();
        let flip_bits = |suffix: &str| {
            (0..20).for_each(|_| _ = disk.flip_random_bit(|name| name.ends_with(suffix)).unwrap());
        };
        let faults: [&dyn Fn(); 5] = [
            &|| machine.cut_power(),
            &|| flip_bits(".blocks"),
            &|| flip_bits(".runs"),
            &|| disk.remove_files(|name| name.ends_with(".blocks")),
            &|| disk.remove_files(|name| name.ends_with(".runs")),
        ];
        for inject_fault in faults {
            machine.kill();
            disk.wipe();
            remount_and_read(fixture, &machine, &files).await;
            inject_fault();
            assert!(remount_and_read(fixture, &machine, &files).await > 0);
            // A damaged block takes its whole run along, of which the pass had read a part already.
            remount_and_read(fixture, &machine, &files).await;
            assert_eq!(remount_and_read(fixture, &machine, &files).await, 0);
        }
    });
}

#[test]
fn failing_or_full_disk_fails_no_read() {
    run_test(2, enable_disk_cache, async |fixture| {
        let (files, mount) = (write_sources(fixture).await, fixture.cluster.add_mount("a").await);
        let disk = mount.machine.get_disk();
        disk.set_capacity(MIB as u64);
        verify_files(fixture, &mount.client, &files).await;
        assert!(fixture.take_count(ERROR_COUNTER) > 0);
        disk.set_capacity(1 << 40);
        verify_files(fixture, &mount.client, &files).await;
        disk.set_failing(true);
        verify_files(fixture, &mount.client, &files).await;
        assert!(fixture.take_count(ERROR_COUNTER) > 0);
        assert!(remount_and_read(fixture, &mount.machine, &files).await > 0);
    });
}

#[test]
fn cache_keeps_the_newest_blocks_within_its_size() {
    run_test(1, enable_disk_cache, async |fixture| {
        let mount = fixture.cluster.add_mount("source-writer").await;
        let inodes = write_files(&mount, InodeId::ROOT, 40, MIB).await;
        let files: Vec<_> = inodes.into_iter().map(|inode| (inode, MIB)).collect();
        let machine = fixture.cluster.add_machine("a");
        for batch in files.chunks(10) {
            remount_and_read(fixture, &machine, batch).await;
            assert!(machine.get_disk().get_used_bytes() <= CAPACITY.as_u64());
        }
        assert_eq!(remount_and_read(fixture, &machine, &files[27..]).await, 0);
        assert!(remount_and_read(fixture, &machine, &files[..1]).await > 0);
    });
}
