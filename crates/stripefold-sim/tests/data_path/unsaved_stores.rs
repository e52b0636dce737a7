//! What the merge of a mapped page needs outlasts other work of its mount, and contention.

use std::time::Duration;

use bytesize::ByteSize;
use futures::future::join_all;
use stripefold_client::FileHandle;
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{FileKind, InodeId, Settings};
use stripefold_sim::kernel::{KernelOptions, Path, Thread};
use stripefold_sim::{ClusterOptions, SimulatedCluster, create_location};
use stripefold_sim_platform::Simulation;

use crate::fixture::*;
use crate::mapped_pages::{create_evicting_file, evict_copies, open_mappable_file};

/// Loads the first page of `inode` on the writer, and stores to byte 0 of it and of `content`. Like a kernel,
/// the writer sends the page when its data lease is revoked. `written_byte` is that of a later `write` to offset 100.
async fn store_first_byte(
    fixture: &Fixture,
    (inode, content): (InodeId, &mut [u8]),
    written_byte: Option<u8>,
) -> FileHandle {
    let (files, handle) =
        (fixture.writer.get_open_files(), open_mappable_file(&fixture.writer, inode).await);
    (content[0], content[100]) = (!content[0], written_byte.unwrap_or(content[100]));
    let (sender, page) = (files.clone(), content[..4 * KIB].to_vec());
    files.set_page_invalidation(move |id| {
        let (sender, page) = (sender.clone(), page.clone());
        Box::pin(async move {
            if id == inode {
                sender.write_back_pages(handle, 0, &page).await.unwrap();
            }
        })
    });
    files.load_pages(0, handle, 0, 4 * KIB).await.unwrap();
    handle
}

/// Another client stores to byte 1. Both stores must then be saved without an error.
async fn check_merge(
    fixture: &Fixture,
    (inode, content): (InodeId, &mut [u8]),
    handle: FileHandle,
) {
    let other = &fixture.reader;
    let (files, other_handle) = (other.get_open_files(), open_mappable_file(other, inode).await);
    let mut page = files.load_pages(0, other_handle, 0, 4 * KIB).await.unwrap().to_vec();
    (page[1], content[1]) = (!page[1], !page[1]);
    files.write_back_pages(other_handle, 0, &page).await.unwrap();
    other.fsync(other_handle).await.unwrap();
    fixture.writer.fsync(handle).await.expect("the page was refused");
    fixture.assert_content(inode, content).await;
}

#[test]
fn store_outlasts_a_short_write_to_its_page_without_a_copy() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, (inode, mut content)) =
                (&fixture.writer, fixture.write_file(8 * KIB).await);
            let byte = !content[100];
            let handle = store_first_byte(fixture, (inode, &mut content), Some(byte)).await;
            evict_copies(client, create_evicting_file(fixture).await.1).await;
            client.get_open_files().write_through_pages(handle, 100, &[byte]).await.unwrap();
            client.fsync(handle).await.unwrap();
            check_merge(fixture, (inode, &mut content), handle).await;
        },
    );
}

#[test]
fn store_outlasts_the_load_of_gigabytes_of_other_files() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, (inode, mut content)) =
                (&fixture.writer, fixture.write_file(8 * KIB).await);
            let load_other_file = async || {
                let (_, handle) = create_evicting_file(fixture).await;
                for offset in (0..1 << 30).step_by(MIB) {
                    client.get_open_files().load_pages(0, handle, offset, MIB).await.unwrap();
                }
            };
            for _ in 0..3 {
                load_other_file().await;
            }
            let handle = store_first_byte(fixture, (inode, &mut content), None).await;
            load_other_file().await;
            check_merge(fixture, (inode, &mut content), handle).await;
        },
    );
}

#[test]
fn data_lease_of_a_store_outlasts_the_eviction_of_the_metadata_cache() {
    let configure = |settings: &mut Settings| settings.metadata_cache_size = ByteSize::mib(1);
    run_test(1, configure, async |fixture| {
        let (inode, mut content) = fixture.write_file(8 * KIB).await;
        let handle = store_first_byte(fixture, (inode, &mut content), None).await;
        for index in 0..2000 {
            let (directory, name) = create_location(InodeId::ROOT, format!("{index:0200}"));
            let inode = NewInode::new(FileKind::Directory, 0o755, 0, 0);
            let entry = fixture.writer.make_node(directory, &name, inode).await.unwrap();
            fixture.writer.lookup(entry.attributes.inode.id, &name).await.unwrap();
        }
        fixture.sleep_milliseconds(2000).await;
        check_merge(fixture, (inode, &mut content), handle).await;
    });
}

#[test]
fn store_without_a_copy_outlasts_the_compaction_of_its_pack() {
    let configure = |settings: &mut Settings| {
        settings.inline_limit = Settings::default().inline_limit;
        settings.garbage_retention = Duration::from_secs(2);
    };
    run_test(1, configure, async |fixture| {
        let mount = fixture.cluster.add_mount("mount").await;
        let files = fixture.write_small_files(&mount, 20).await;
        let ((inode, mut content), unmapped_inode) = (files[0].clone(), files[1].0);
        fixture.wait_until_packed().await;
        let packs = fixture.get_stripes(inode).await;
        assert_eq!(fixture.get_stripes(unmapped_inode).await, packs);
        let handle = store_first_byte(fixture, (inode, &mut content), None).await;
        evict_copies(&fixture.writer, create_evicting_file(fixture).await.1).await;
        for index in 2..20 {
            mount.unlink(&create_location(InodeId::ROOT, index.to_string())).await.unwrap();
        }
        // Like the periodic check of a mount, which keeps the term of the lease running.
        for _ in 0..120 {
            fixture.sleep_milliseconds(500).await;
            fixture.writer.get_open_files().lease_mapped_pages(inode).await.unwrap();
        }
        assert_ne!(fixture.get_stripes(unmapped_inode).await, packs);
        assert_eq!(fixture.get_stripes(inode).await, packs, "the base of the page has moved");
        check_merge(fixture, (inode, &mut content), handle).await;
    });
}

#[test]
fn stores_of_60_mounts_to_their_own_bytes_of_one_page_are_all_saved() {
    const MOUNT_COUNT: usize = 60;
    const RECORD_LENGTH: usize = 64;
    Simulation::new(0).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, ClusterOptions::default()).await;
        let (other, location) =
            (cluster.add_mount("other").await, create_location(InodeId::ROOT, "file"));
        let inode = other.write_file(&location, &[0; MOUNT_COUNT * RECORD_LENGTH]).await.unwrap();
        world.get_network().set_latency(Duration::from_millis(2)..=Duration::from_millis(3));
        let cluster = cluster.with_kernel(Some(KernelOptions::HEALTHY));
        let add_mount = async |index| cluster.add_mount(&format!("mount-{index}")).await;
        let mounts = join_all((0..MOUNT_COUNT).map(add_mount)).await;
        let store_records = async |index: usize| {
            let kernel = mounts[index].get_kernel();
            let (thread, path) = (Thread::new(kernel), Path::new(&kernel.root, "file"));
            let file = thread.open_file(&path, libc::O_RDWR).await.unwrap();
            thread.map_file(&file).await;
            for value in 1..=3 {
                let (start, record) = (world.now(), [value; RECORD_LENGTH]);
                assert!(thread.store_range(&file, index * RECORD_LENGTH, &record).await.unwrap());
                thread.sync_file(&file).await.expect("the page was refused");
                let duration = world.now() - start;
                assert!(duration < cluster.get_settings().lease_term, "starved for {duration:?}");
            }
        };
        join_all((0..MOUNT_COUNT).map(store_records)).await;
        assert!(other.read_file(inode).await.unwrap()[..] == [3; MOUNT_COUNT * RECORD_LENGTH]);
    });
}
