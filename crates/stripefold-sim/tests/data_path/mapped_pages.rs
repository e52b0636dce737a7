//! Write-backs of whole pages from two clients.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join;
use stripefold_client::{Client, FileHandle, OpenOptions};
use stripefold_protocol::metadata::{FileLock, LockMode};
use stripefold_protocol::usage::Usage;
use stripefold_protocol::{Errno, InodeId, NodeKind, Settings};

use crate::fixture::*;

pub async fn open_mappable_file(client: &Client, inode: InodeId) -> FileHandle {
    let handle = open_file(client, inode).await;
    client.get_open_files().allow_mapping(handle).unwrap();
    handle
}

/// Returns a new sparse file, whose pages can replace the writer's copies of all others.
pub async fn create_evicting_file(fixture: &Fixture) -> (InodeId, FileHandle) {
    let (inode, handle) = fixture.create_file().await;
    fixture.writer.get_open_files().allow_mapping(handle).unwrap();
    fixture.writer.set_attributes(inode, Some(1 << 30), Default::default()).await.unwrap();
    (inode, handle)
}

pub async fn evict_copies(client: &Client, evicting_handle: FileHandle) {
    for index in 0..65 {
        client
            .get_open_files()
            .load_pages(0, evicting_handle, (index * MIB) as u64, MIB)
            .await
            .unwrap();
    }
}

#[test]
fn stores_of_two_clients_to_the_same_pages_are_all_kept() {
    run_test(
        4,
        |_| {},
        async |fixture| {
            for (length, run_length) in
                [(100, 1), (8 * KIB, 1), (8 * KIB, 999), (200 * KIB, 3), (200 * KIB, 5000)]
            {
                let (inode, original) = fixture.write_file(length).await;
                let increment_bytes = async |client: &Client, parity: usize| {
                    let handle = open_mappable_file(client, inode).await;
                    let mut pages = Vec::new();
                    for round in 0..4 {
                        if round == 0 || fixture.world.generate_in_range(0..2) == 0 {
                            pages = client
                                .get_open_files()
                                .load_pages(0, handle, 0, length)
                                .await
                                .unwrap()
                                .to_vec();
                        }
                        for byte in pages.chunks_mut(run_length).skip(parity).step_by(2).flatten() {
                            *byte = byte.wrapping_add(1);
                        }
                        client.get_open_files().write_back_pages(handle, 0, &pages).await.unwrap();
                        match fixture.world.generate_in_range(0..3) {
                            0 => client.fsync(handle).await.unwrap(),
                            1 => drop(client.get_attributes(inode).await.unwrap()),
                            _ => fixture.sleep_milliseconds(20).await,
                        }
                    }
                    close_file(client, handle).await.unwrap();
                };
                join(increment_bytes(&fixture.writer, 0), increment_bytes(&fixture.reader, 1))
                    .await;
                let expected: Vec<_> = original.iter().map(|byte| byte.wrapping_add(4)).collect();
                let content = read_file(&fixture.reader, inode).await.unwrap();
                assert!(
                    content == expected,
                    "[durability] a store is lost with runs of {run_length} bytes"
                );
            }
        },
    );
}

#[test]
fn page_whose_copy_is_evicted_is_merged_with_the_write_of_another_client() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, other) = (&fixture.writer, &fixture.reader);
            let (inode, mut expected) = fixture.write_file(8 * KIB).await;
            let (handle, other_handle) =
                (open_mappable_file(client, inode).await, open_file(other, inode).await);
            let (sparse_inode, sparse_handle) = create_evicting_file(fixture).await;
            let refusal = Err(Errno::Io.into());
            for (is_loaded, offset, result) in
                [(false, 9, &refusal), (true, 5000, &Ok(())), (true, 9, &Ok(()))]
            {
                if is_loaded {
                    client.get_open_files().load_pages(0, handle, 0, 4 * KIB).await.unwrap();
                }
                evict_copies(client, sparse_handle).await;
                let mut page = fixture.generate_data(4 * KIB);
                page[9] = expected[9];
                expected[offset] ^= 1;
                other.write(other_handle, offset as u64, &[expected[offset]]).await.unwrap();
                other.fsync(other_handle).await.unwrap();
                client.get_open_files().write_back_pages(handle, 0, &page).await.unwrap();
                assert_eq!(client.fsync(handle).await, *result);
                if result.is_ok() {
                    page[9] = expected[9];
                    expected[..page.len()].copy_from_slice(&page);
                }
                assert!(read_file(client, inode).await.unwrap() == expected);
            }

            // The hash of a page of zeros identifies its bytes.
            let other_handle = open_file(other, sparse_inode).await;
            other.write(other_handle, 1, &[2]).await.unwrap();
            other.fsync(other_handle).await.unwrap();
            for byte in [3, 4] {
                client
                    .get_open_files()
                    .write_back_pages(sparse_handle, 0, &[1, 0, byte])
                    .await
                    .unwrap();
                client.fsync(sparse_handle).await.unwrap();
                assert_eq!(client.read(sparse_handle, 0, 3).await.unwrap()[..], [1, 2, byte]);
            }
        },
    );
}

/// Merges a page without a copy in a file whose extents do not fit into its inode. The store to it
/// inverts the byte at `offset`, and the own commit that at 0.
fn merge_page_of_a_fragmented_file(has_own_commit: bool, is_remote_store: bool, offset: usize) {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, other) = (&fixture.writer, &fixture.reader);
            let (inode, mut expected) = fixture.write_file(64 * KIB).await;
            let other_handle = open_file(other, inode).await;
            for offset in (0..64 * KIB).step_by(4 * KIB) {
                other.write(other_handle, offset as u64, &[expected[offset]]).await.unwrap();
            }
            other.fsync(other_handle).await.unwrap();
            let handle = open_mappable_file(client, inode).await;
            let mut page =
                client.get_open_files().load_pages(0, handle, 0, 4 * KIB).await.unwrap().to_vec();
            if has_own_commit {
                (page[0], expected[0]) = (!page[0], !page[0]);
                client.get_open_files().write_back_pages(handle, 0, &page).await.unwrap();
                client.fsync(handle).await.unwrap();
            }
            evict_copies(client, create_evicting_file(fixture).await.1).await;
            (page[offset], expected[offset], expected[2]) =
                (!page[offset], !page[offset], !page[2]);
            if is_remote_store {
                other.get_open_files().allow_mapping(other_handle).unwrap();
                fixture.sleep_milliseconds(2000).await;
                let mut page = other
                    .get_open_files()
                    .load_pages(0, other_handle, 0, 4 * KIB)
                    .await
                    .unwrap()
                    .to_vec();
                page[2] = expected[2];
                other.get_open_files().write_back_pages(other_handle, 0, &page).await.unwrap();
            } else {
                other.write(other_handle, 2, &[expected[2]]).await.unwrap();
            }
            other.fsync(other_handle).await.unwrap();
            // The store to the second page is saved in any case.
            expected[5000] ^= 1;
            page.extend(&expected[4 * KIB..8 * KIB]);
            client.get_open_files().write_back_pages(handle, 0, &page).await.unwrap();
            if let Err(error) = client.fsync(handle).await {
                assert_eq!(error.to_errno(), Errno::Io);
                expected[offset] = !expected[offset];
                assert!(read_file(client, inode).await.unwrap() == expected);
                panic!("the page was refused");
            }
            fixture.assert_content(inode, &expected).await;
        },
    );
}

#[test]
fn evicted_page_of_a_fragmented_file_is_merged() {
    for (has_own_commit, is_remote_store) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        merge_page_of_a_fragmented_file(has_own_commit, is_remote_store, 1);
    }
}

#[test]
fn evicted_page_of_a_fragmented_file_is_merged_if_a_store_undoes_an_own_commit() {
    merge_page_of_a_fragmented_file(true, true, 0);
}

/// How the writer's first page gets bytes of which the writer has no extents.
#[derive(Clone, Copy, Debug, PartialEq)]
enum PageOrigin {
    LoadOfStagedFile,
    LoadOverUncommittedWrite,
    CachedWrite,
    SavedStores,
}

/// Both clients store to their own bytes of a page whose copy the writer has evicted. After the change of
/// `origin`, the writer commits `later_length` bytes to other pages in small writes.
fn merge_page_without_extents(origin: PageOrigin, length: usize, later_length: usize) {
    merge_page_with_further_stores(origin, (length, later_length), false);
}

/// Like [`merge_page_without_extents`]. If `is_interleaved`, each client has a store between two of the other.
fn merge_page_with_further_stores(
    origin: PageOrigin,
    (length, later_length): (usize, usize),
    is_interleaved: bool,
) {
    run_test(
        1,
        |settings| {
            let Settings { inline_limit, written_cache_size, .. } = Settings::default();
            (settings.inline_limit, settings.written_cache_size) =
                (inline_limit, written_cache_size);
        },
        async |fixture| {
            let (client, other) = (&fixture.writer, &fixture.reader);
            let (pages, other_pages) = (client.get_open_files(), other.get_open_files());
            let (inode, mut expected) = fixture.write_file(length).await;
            let handle = open_mappable_file(client, inode).await;
            let data = fixture.generate_data(4000);
            if origin == PageOrigin::LoadOverUncommittedWrite {
                client.write(handle, 20, &data).await.unwrap();
            }
            pages.load_pages(0, handle, 0, 4 * KIB).await.unwrap();
            if origin != PageOrigin::LoadOfStagedFile {
                expected[20..4020].copy_from_slice(&data);
            }
            match origin {
                PageOrigin::CachedWrite => pages.write_through_pages(handle, 20, &data).await,
                PageOrigin::SavedStores => {
                    pages.write_back_pages(handle, 0, &expected[..4 * KIB]).await
                }
                _ => Ok(()),
            }
            .unwrap();
            client.fsync(handle).await.unwrap();
            for offset in (8 * KIB..8 * KIB + later_length).step_by(32 * KIB) {
                let data = fixture.generate_data(32 * KIB);
                client.write(handle, offset as u64, &data).await.unwrap();
                client.fsync(handle).await.unwrap();
                expected[offset..][..data.len()].copy_from_slice(&data);
            }
            evict_copies(client, create_evicting_file(fixture).await.1).await;

            let mut page = expected[..4 * KIB].to_vec();
            let other_handle = open_mappable_file(other, inode).await;
            other_pages.load_pages(0, other_handle, 0, 4 * KIB).await.unwrap();
            expected[3585] = !expected[3585];
            if is_interleaved {
                expected[3800] = !expected[3800];
            }
            other_pages.write_back_pages(other_handle, 0, &expected[..4 * KIB]).await.unwrap();
            other.fsync(other_handle).await.unwrap();
            page[..2628].iter_mut().for_each(|byte| *byte = !*byte);
            expected[..2628].copy_from_slice(&page[..2628]);
            if is_interleaved {
                (page[3700], expected[3700]) = (!page[3700], !page[3700]);
            }
            pages.write_back_pages(handle, 0, &page).await.unwrap();
            let result = client.fsync(handle).await;
            assert_eq!(result, Ok(()), "the page was refused: {origin:?}, {length} bytes");
            fixture.assert_content(inode, &expected).await;
        },
    );
}

#[test]
fn evicted_page_of_a_staged_file_is_merged() {
    merge_page_without_extents(PageOrigin::LoadOfStagedFile, 5000, 0);
    merge_page_with_further_stores(PageOrigin::LoadOfStagedFile, (5000, 0), true);
}

#[test]
fn evicted_page_is_merged_if_another_client_stores_to_a_byte_of_an_own_commit() {
    use PageOrigin::*;
    for origin in [LoadOverUncommittedWrite, CachedWrite, SavedStores] {
        for (length, later_length) in [(5000, 0), (200 * KIB, 128 * KIB)] {
            merge_page_without_extents(origin, length, later_length);
            merge_page_with_further_stores(origin, (length, later_length), true);
        }
    }
}

#[test]
fn evicted_page_is_merged_after_megabytes_of_small_own_commits() {
    merge_page_without_extents(PageOrigin::SavedStores, 3 * MIB, 2 * MIB);
}

#[test]
#[should_panic(expected = "the page was refused")]
fn known_issue_interleaved_stores_are_merged_after_megabytes_of_small_own_commits() {
    merge_page_with_further_stores(PageOrigin::SavedStores, (3 * MIB, 2 * MIB), true);
}

/// Another client rewrites the first 8 bytes, of which only the last 4 get new values.
async fn rewrite_first_record(fixture: &Fixture, inode: InodeId, expected: &mut [u8]) {
    expected[4..8].iter_mut().for_each(|byte| *byte = !*byte);
    let handle = open_file(&fixture.reader, inode).await;
    fixture.reader.write(handle, 0, &expected[..8]).await.unwrap();
    close_file(&fixture.reader, handle).await.unwrap();
}

/// `pages` are the first two of `inode`, and were loaded before the call.
async fn check_store_to_a_rewritten_byte(
    fixture: &Fixture,
    (inode, handle): (InodeId, FileHandle),
    mut pages: Vec<u8>,
) {
    let (client, mut expected) = (&fixture.writer, pages.clone());
    (pages[0], pages[5000], expected[5000]) = (!pages[0], !pages[5000], !pages[5000]);
    rewrite_first_record(fixture, inode, &mut expected).await;
    client.get_attributes(inode).await.unwrap();
    client.get_open_files().write_back_pages(handle, 0, &pages).await.unwrap();
    assert!(client.read(handle, 0, 8 * KIB).await.unwrap() == expected, "the records have mixed");
    assert_eq!(client.fsync(handle).await, Err(Errno::Io.into()));
    fixture.assert_content(inode, &expected).await;
}

#[test]
fn store_to_a_rewritten_byte_is_refused_after_a_commit_with_an_unknown_outcome() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let (client, network) = (&fixture.writer, fixture.world.get_network());
            let (inode, _) = fixture.write_file(8 * KIB).await;
            let handle = open_mappable_file(client, inode).await;
            let pages = client.get_open_files().load_pages(0, handle, 0, 8 * KIB).await.unwrap();
            client.write(handle, 100, &pages[100..101]).await.unwrap();
            network.isolate_machine(&fixture.writer_machine);
            client.fsync(handle).await.unwrap_err();
            network.heal_partitions();
            check_store_to_a_rewritten_byte(fixture, (inode, handle), pages.to_vec()).await;
        },
    );
}

#[test]
#[should_panic(expected = "the store was refused")]
fn known_issue_disjoint_store_is_saved_after_a_commit_with_an_unknown_outcome() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, network) = (&fixture.writer, fixture.world.get_network());
            let (pages, (inode, _)) = (client.get_open_files(), fixture.write_file(4 * KIB).await);
            let handle = open_mappable_file(client, inode).await;
            let mut page = pages.load_pages(0, handle, 0, 4 * KIB).await.unwrap().to_vec();
            page[8] = !page[8];
            pages.write_through_pages(handle, 8, &page[8..9]).await.unwrap();
            // The shard applies the commit, and only its reply is lost.
            for node in fixture.cluster.get_nodes(NodeKind::Metadata) {
                network.block_link(&node.machine, &fixture.writer_machine);
            }
            client.fsync(handle).await.unwrap_err();
            network.heal_partitions();
            fixture.assert_content(inode, &page).await;
            let mut expected = page.clone();
            rewrite_first_record(fixture, inode, &mut expected).await;
            (page[8], expected[8]) = (!page[8], !page[8]);
            pages.write_back_pages(handle, 0, &page).await.unwrap();
            client.fsync(handle).await.expect("the store was refused");
            fixture.assert_content(inode, &expected).await;
        },
    );
}

fn restart_metadata_nodes(fixture: &Fixture) {
    let nodes = fixture.cluster.get_nodes(NodeKind::Metadata);
    nodes.iter().for_each(|node| node.machine.kill());
    nodes.iter().for_each(|node| node.start());
}

#[test]
fn store_to_a_rewritten_byte_is_refused_even_if_the_leader_has_changed() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let client = &fixture.writer;
            for has_failover in [false, true] {
                let (inode, mut expected) = fixture.write_file(4 * KIB).await;
                let handle = open_mappable_file(client, inode).await;
                let mut page = client
                    .get_open_files()
                    .load_pages(0, handle, 0, 4 * KIB)
                    .await
                    .unwrap()
                    .to_vec();
                (page[0], page[8], expected[8]) = (!page[0], !page[8], !page[8]);
                rewrite_first_record(fixture, inode, &mut expected).await;
                if has_failover {
                    restart_metadata_nodes(fixture);
                }
                client.get_attributes(inode).await.unwrap();
                client.get_open_files().write_back_pages(handle, 0, &page).await.unwrap();
                assert!(client.read(handle, 0, 4 * KIB).await.unwrap() == expected);
                assert_eq!(client.fsync(handle).await, Err(Errno::Io.into()));
                fixture.assert_content(inode, &expected).await;
            }
        },
    );
}

/// Stores to byte 8 beside another client's write, and runs `interrupt` before the write-back. Returns
/// whether the store was saved, and checks that a loss is reported.
async fn is_disjoint_store_saved(fixture: &Fixture, interrupt: impl AsyncFnOnce()) -> bool {
    let (client, files) = (&fixture.writer, fixture.writer.get_open_files());
    let (inode, mut expected) = fixture.write_file(4 * KIB).await;
    let handle = open_mappable_file(client, inode).await;
    let mut page = files.load_pages(0, handle, 0, 4 * KIB).await.unwrap().to_vec();
    page[8] = !page[8];
    rewrite_first_record(fixture, inode, &mut expected).await;
    interrupt().await;
    client.get_attributes(inode).await.unwrap();
    files.write_back_pages(handle, 0, &page).await.unwrap();
    let result = client.fsync(handle).await;
    match &result {
        Ok(()) => expected[8] = page[8],
        Err(error) => assert_eq!(error.to_errno(), Errno::Io),
    }
    fixture.assert_content(inode, &expected).await;
    result.is_ok()
}

#[test]
fn disjoint_store_outlasts_a_failover() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let restart_all_nodes = async || restart_metadata_nodes(fixture);
            assert!(is_disjoint_store_saved(fixture, restart_all_nodes).await);
            for node in fixture.cluster.get_nodes(NodeKind::Metadata) {
                assert!(is_disjoint_store_saved(fixture, async || node.machine.kill()).await);
                node.start();
                fixture.cluster.wait_until_healthy(Duration::from_secs(60)).await;
            }
        },
    );
}

/// The shard then lists whole extents as changed, so byte 8 counts as written by the other client.
#[test]
fn disjoint_store_is_refused_after_the_shard_has_forgotten_the_other_write() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            assert!(is_disjoint_store_saved_after_changes(fixture, 30_000).await);
            assert!(!is_disjoint_store_saved_after_changes(fixture, 33_000).await);
        },
    );
}

#[test]
#[should_panic(expected = "the store was refused")]
fn known_issue_disjoint_store_is_saved_after_the_shard_has_forgotten_the_other_write() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let is_saved = is_disjoint_store_saved_after_changes(fixture, 33_000).await;
            assert!(is_saved, "the store was refused");
        },
    );
}

/// [`is_disjoint_store_saved`] with `change_count` changes to another file before the write-back.
async fn is_disjoint_store_saved_after_changes(fixture: &Fixture, change_count: u64) -> bool {
    let (inode, _) = fixture.write_file(MIB).await;
    let (client, handle) = (&fixture.reader, open_file(&fixture.reader, inode).await);
    let change_ranges = async || {
        for index in 0..change_count {
            client.write(handle, index % 1000 * 1000, &[1]).await.unwrap();
            if index % 1000 == 999 {
                client.fsync(handle).await.unwrap();
            }
        }
    };
    is_disjoint_store_saved(fixture, change_ranges).await
}

#[test]
fn store_to_an_own_write_that_has_replaced_a_remote_one_is_saved() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let client = &fixture.writer;
            for is_write_saved in [false, true] {
                let (inode, mut page) = fixture.write_file(4 * KIB).await;
                let handle = open_mappable_file(client, inode).await;
                rewrite_first_record(fixture, inode, &mut page.clone()).await;
                client.get_open_files().write_through_pages(handle, 0, &page).await.unwrap();
                if is_write_saved {
                    client.fsync(handle).await.unwrap();
                }
                page[0] = !page[0];
                client.get_open_files().write_back_pages(handle, 0, &page).await.unwrap();
                client.fsync(handle).await.unwrap();
                fixture.assert_content(inode, &page).await;
            }
        },
    );
}

#[test]
fn partial_write_back_of_a_page_without_a_copy_does_not_make_a_remote_zero_a_store() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, other) = (&fixture.writer, &fixture.reader);
            let (inode, mut expected) = fixture.write_file(4 * KIB).await;
            let (handle, other_handle) =
                (open_mappable_file(client, inode).await, open_mappable_file(other, inode).await);
            let page = client.get_open_files().load_pages(0, handle, 0, 4 * KIB).await.unwrap();
            evict_copies(client, create_evicting_file(fixture).await.1).await;
            client.get_open_files().write_back_pages(handle, 0, &page[..100]).await.unwrap();
            client.fsync(handle).await.unwrap();
            other.get_open_files().load_pages(0, other_handle, 0, 4 * KIB).await.unwrap();
            expected[100..].fill(0);
            other.get_open_files().write_back_pages(other_handle, 0, &expected).await.unwrap();
            other.fsync(other_handle).await.unwrap();
            client.get_open_files().write_back_pages(handle, 0, &page).await.unwrap();
            assert_eq!(client.fsync(handle).await, Err(Errno::Io.into()));
            fixture.assert_content(inode, &expected).await;
        },
    );
}

#[test]
fn page_that_is_loaded_again_before_its_merge_without_a_copy_has_the_remote_write() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, (inode, mut expected)) =
                (&fixture.writer, fixture.write_file(4 * KIB).await);
            let handle = open_mappable_file(client, inode).await;
            let mut page =
                client.get_open_files().load_pages(0, handle, 0, 4 * KIB).await.unwrap().to_vec();
            evict_copies(client, create_evicting_file(fixture).await.1).await;
            rewrite_first_record(fixture, inode, &mut expected).await;
            client.get_attributes(inode).await.unwrap();
            for offset in [8, 9] {
                (page[offset], expected[offset]) = (!page[offset], !page[offset]);
                client.get_open_files().write_back_pages(handle, 0, &page).await.unwrap();
                page = client
                    .get_open_files()
                    .load_pages(0, handle, 0, 4 * KIB)
                    .await
                    .unwrap()
                    .to_vec();
                client.fsync(handle).await.unwrap();
            }
            fixture.assert_content(inode, &expected).await;
        },
    );
}

/// The write cannot drop the page while the READ has it locked.
#[test]
fn slow_load_has_the_cached_write_that_has_made_its_page_doubtful() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (inode, mut expected) = fixture.write_file(MIB).await;
            let (client, files) = (&fixture.reader, fixture.reader.get_open_files());
            let handle = open_mappable_file(client, inode).await;
            expected[0] = !expected[0];
            fixture.storage_nodes.iter().for_each(|node| node.machine.pause());
            let write_byte = async {
                fixture.sleep_milliseconds(100).await;
                let write = files.write_through_pages(handle, 0, &expected[..1]);
                let change = files.change_cached_pages(2, handle, 0..1, write).await.unwrap();
                files.record_doubtful_range(inode, 0..1);
                drop(change);
                fixture.storage_nodes.iter().for_each(|node| node.machine.resume());
            };
            let (page, ()) = join(files.load_pages(1, handle, 0, 4 * KIB), write_byte).await;
            assert!(page.unwrap() == expected[..4 * KIB], "the page lacks the write");
        },
    );
}

/// The kernel drops the pages only after the reply to the first open.
#[test]
fn concurrent_open_keeps_no_page_from_before_the_file_was_mappable() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, (inode, _)) = (&fixture.writer, fixture.write_file(100).await);
            let files = client.get_open_files();
            let first_handle = open_mappable_file(client, inode).await;
            assert_eq!(files.allow_mapping(open_file(client, inode).await), Ok(false));
            files.load_pages(0, first_handle, 0, 4 * KIB).await.unwrap();
            assert_eq!(files.allow_mapping(open_file(client, inode).await), Ok(true));
        },
    );
}

#[test]
fn uncommitted_write_back_adds_no_zeros_to_a_truncated_file() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, (inode, _)) = (&fixture.writer, fixture.write_file(4 * KIB).await);
            let handle = open_mappable_file(client, inode).await;
            let mut page =
                client.get_open_files().load_pages(0, handle, 0, 4 * KIB).await.unwrap().to_vec();
            page[0] = !page[0];
            client.get_open_files().write_back_pages(handle, 0, &page).await.unwrap();
            fixture.reader.set_attributes(inode, Some(10), Default::default()).await.unwrap();
            assert_eq!(client.get_attributes(inode).await.unwrap().inode.size, 10);
            assert_eq!(
                client.get_open_files().load_pages(0, handle, 0, 4 * KIB).await.unwrap()[..],
                page[..10]
            );
            client.fsync(handle).await.unwrap();
            fixture.assert_content(inode, &page[..10]).await;
        },
    );
}

#[test]
fn write_back_to_a_new_file_keeps_the_commit_that_precedes_its_first_own_commit() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let (client, other) = (&fixture.writer, &fixture.reader);
            let (inode, handle) = fixture.create_file().await;
            client.get_open_files().allow_mapping(handle).unwrap();
            client.fsync(handle).await.unwrap();
            client.write(handle, 3, &[4]).await.unwrap();
            assert_eq!(
                client.get_open_files().load_pages(0, handle, 0, 4 * KIB).await.unwrap()[..],
                [0, 0, 0, 4]
            );
            let other_handle = open_file(other, inode).await;
            other.write(other_handle, 1, &[2]).await.unwrap();
            other.fsync(other_handle).await.unwrap();
            fixture.sleep_milliseconds(2000).await;
            client.get_open_files().write_back_pages(handle, 0, &[1, 0, 0, 4]).await.unwrap();
            client.fsync(handle).await.unwrap();
            fixture.assert_content(inode, &[1, 2, 0, 4]).await;
        },
    );
}

/// Returns a new file of 1 MiB, for whose data the quota has no room.
async fn create_file_beyond_quota(fixture: &Fixture) -> (InodeId, FileHandle) {
    let (client, limit) = (&fixture.writer, Usage { bytes: 100, ..Usage::UNLIMITED });
    client.set_quota(InodeId::ROOT, limit).await.unwrap();
    let (inode, handle) = fixture.create_file().await;
    client.set_attributes(inode, Some(MIB as u64), Default::default()).await.unwrap();
    (inode, handle)
}

#[test]
fn loss_after_the_last_close_fails_the_next_fsync_once() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, (inode, handle)) =
                (&fixture.writer, create_file_beyond_quota(fixture).await);
            client.flush(handle, 0).await.unwrap();
            client
                .get_open_files()
                .write_back_pages(handle, 0, &fixture.generate_data(MIB))
                .await
                .unwrap();
            client.release(handle).await.unwrap_err();
            let handle = open_file(client, inode).await;
            assert_eq!(client.fsync(handle).await, Err(Errno::Io.into()));
            client.fsync(handle).await.unwrap();
        },
    );
}

#[test]
fn refused_write_back_fails_the_close_of_each_writer_and_of_no_reader() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let client = &fixture.writer;
            let (inode, first_handle) = create_file_beyond_quota(fixture).await;
            let handle = open_mappable_file(client, inode).await;
            let reader_handle = client.open(inode, OpenOptions::default()).await.unwrap().handle;
            client
                .get_open_files()
                .write_back_pages(handle, 0, &fixture.generate_data(MIB))
                .await
                .unwrap();
            close_file(client, reader_handle).await.unwrap();
            for handle in [first_handle, handle] {
                assert_eq!(close_file(client, handle).await, Err(Errno::QuotaExceeded.into()));
            }
        },
    );
}

#[test]
fn write_back_of_many_runs_completes_while_another_client_keeps_committing() {
    const LENGTH: usize = 2 * MIB;
    run_test(
        2,
        |_| {},
        async |fixture| {
            let (client, other) = (&fixture.writer, &fixture.reader);
            for remote_offset in [LENGTH, LENGTH - 9] {
                let (inode, _) = fixture.write_file(LENGTH + 1).await;
                let handle = open_mappable_file(client, inode).await;
                let original =
                    client.get_open_files().load_pages(0, handle, 0, LENGTH + 1).await.unwrap();
                let mut expected = fixture.generate_data(LENGTH + 1);
                expected[LENGTH] = original[LENGTH];
                expected[remote_offset] = original[remote_offset];
                let (other_handle, is_saved) = (open_file(other, inode).await, Cell::new(false));
                let remote_byte = !original[remote_offset];
                let commit_remotely = async {
                    while !is_saved.get() {
                        other
                            .write(other_handle, remote_offset as u64, &[remote_byte])
                            .await
                            .unwrap();
                        other.fsync(other_handle).await.unwrap();
                    }
                };
                let save_pages = async {
                    fixture.sleep_milliseconds(100).await;
                    client
                        .get_open_files()
                        .write_back_pages(handle, 0, &expected[..LENGTH])
                        .await
                        .unwrap();
                    client.fsync(handle).await.unwrap();
                    is_saved.set(true);
                };
                join(commit_remotely, save_pages).await;
                expected[remote_offset] = remote_byte;
                fixture.assert_content(inode, &expected).await;
            }
        },
    );
}

#[test]
fn write_back_under_a_range_lock_does_not_wait_for_the_shard() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, (inode, _)) = (&fixture.writer, fixture.write_file(4 * KIB).await);
            let handle = open_mappable_file(client, inode).await;
            client
                .set_lock(handle, FileLock::for_range(LockMode::Shared, 9999, 9999))
                .await
                .unwrap();
            client.get_open_files().load_pages(0, handle, 0, 4 * KIB).await.unwrap();
            let nodes = fixture.cluster.get_nodes(NodeKind::Metadata);
            nodes.iter().for_each(|node| node.machine.pause());
            let page = fixture.generate_data(4 * KIB);
            let (result, duration) = fixture
                .measure_duration(client.get_open_files().write_back_pages(handle, 0, &page))
                .await;
            assert_eq!((result, duration), (Ok(()), Duration::ZERO));
            nodes.iter().for_each(|node| node.machine.resume());
            client.fsync(handle).await.unwrap();
            fixture.assert_content(inode, &page).await;
            let (other, lock) = (&fixture.reader, FileLock::for_range(LockMode::Shared, 0, 0));
            let result = other.set_lock(open_file(other, inode).await, lock).await;
            assert_eq!(result, Err(Errno::NoLocks.into()), "the pages are not claimed");
        },
    );
}
