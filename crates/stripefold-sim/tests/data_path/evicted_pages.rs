//! Merges of pages of which the client has kept only a hash.

use stripefold_client::FileHandle;
use stripefold_protocol::InodeId;
use stripefold_protocol::metadata::{GetExtents, MAX_PAGE_LENGTH};

use crate::fixture::*;
use crate::mapped_pages::{create_evicting_file, evict_copies, open_mappable_file};

const PAGE_LENGTH: usize = 4 * KIB;

/// The other client inverts the bytes at `remote_indexes` of the page at `offset`, and then the writer those at
/// `own_indexes`. The writer has loaded that page as `page`.
async fn check_disjoint_stores(
    fixture: &Fixture,
    (inode, handle): (InodeId, FileHandle),
    (offset, page): (u64, &[u8]),
    [own_indexes, remote_indexes]: [&[usize]; 2],
) {
    let invert_bytes = |indexes: &[usize]| {
        let mut page = page.to_vec();
        indexes.iter().for_each(|index| page[*index] = !page[*index]);
        page
    };
    let (client, other) = (&fixture.writer, &fixture.reader);
    let (other_handle, other_pages) =
        (open_mappable_file(other, inode).await, other.get_open_files());
    other_pages.load_pages(0, other_handle, offset, page.len()).await.unwrap();
    other_pages
        .write_back_pages(other_handle, offset, &invert_bytes(remote_indexes))
        .await
        .unwrap();
    other.fsync(other_handle).await.unwrap();
    let own_page = invert_bytes(own_indexes);
    client.get_open_files().write_back_pages(handle, offset, &own_page).await.unwrap();
    assert_eq!(client.fsync(handle).await, Ok(()), "the page was refused");
    let saved = client.read(handle, offset, page.len()).await.unwrap();
    assert!(saved == invert_bytes(&[own_indexes, remote_indexes].concat()), "a store is lost");
}

#[test]
fn page_is_merged_if_a_reply_with_its_extents_ends_inside_it() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, other) = (&fixture.writer, &fixture.reader);
            let (inode, content) = fixture.write_file(2 * PAGE_LENGTH).await;
            let other_handle = open_file(other, inode).await;
            // Each write adds two extents.
            for offset in (0..content.len()).step_by(10).take(MAX_PAGE_LENGTH / 2 + 10) {
                other.write(other_handle, offset as u64, &[content[offset]]).await.unwrap();
            }
            other.fsync(other_handle).await.unwrap();
            let request = GetExtents { inode, start: 0, end: u64::MAX };
            let reply = fixture.cluster.call_leader(inode.get_shard(), &request).await.unwrap();
            assert_eq!(reply.value.covered_end, PAGE_LENGTH as u64 + 1024);

            let (handle, offset) = (open_mappable_file(client, inode).await, PAGE_LENGTH as u64);
            let page = client.get_open_files().load_pages(0, handle, offset, PAGE_LENGTH).await;
            evict_copies(client, create_evicting_file(fixture).await.1).await;
            let indexes: [&[usize]; 2] = [&[100, 2000], &[1500, 3000]];
            check_disjoint_stores(fixture, (inode, handle), (offset, &page.unwrap()), indexes)
                .await;
        },
    );
}

#[test]
#[should_panic(expected = "the page was refused")]
fn known_issue_page_is_merged_after_the_load_of_8_gib_of_its_file() {
    const OFFSET: u64 = (8 << 30) + 128 * MIB as u64;
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, pages) = (&fixture.writer, fixture.writer.get_open_files());
            let ((inode, handle), page) =
                (fixture.create_file().await, fixture.generate_data(PAGE_LENGTH));
            client.write(handle, OFFSET, &page).await.unwrap();
            client.fsync(handle).await.unwrap();
            pages.allow_mapping(handle).unwrap();
            pages.load_pages(0, handle, OFFSET, PAGE_LENGTH).await.unwrap();
            for offset in (0..OFFSET).step_by(MIB) {
                pages.load_pages(0, handle, offset, MIB).await.unwrap();
            }
            check_disjoint_stores(fixture, (inode, handle), (OFFSET, &page), [&[0], &[8]]).await;
        },
    );
}
