//! Write-backs of whole pages from two clients.

use futures::future::join;
use stripefold_client::{Client, FileHandle};
use stripefold_protocol::{Errno, InodeId};

use crate::fixture::*;

async fn open_mappable_file(client: &Client, inode: InodeId) -> FileHandle {
    let handle = open_file(client, inode).await;
    client.allow_mapping(handle).unwrap();
    handle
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
                            pages = client.load_pages(0, handle, 0, length).await.unwrap().to_vec();
                        }
                        for byte in pages.chunks_mut(run_length).skip(parity).step_by(2).flatten() {
                            *byte = byte.wrapping_add(1);
                        }
                        client.write_back_pages(handle, 0, &pages).await.unwrap();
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
fn page_whose_copy_is_evicted_is_refused_only_if_another_client_has_changed_it() {
    const EVICTING_MIB_COUNT: usize = 65;
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, other) = (&fixture.writer, &fixture.reader);
            let (inode, mut expected) = fixture.write_file(8 * KIB).await;
            let (handle, other_handle) =
                (open_mappable_file(client, inode).await, open_file(other, inode).await);
            let (sparse_inode, sparse_handle) = fixture.create_file().await;
            client.allow_mapping(sparse_handle).unwrap();
            client.set_attributes(sparse_inode, Some(1 << 30), Default::default()).await.unwrap();
            let refusal = Err(Errno::Io.into());
            for (is_loaded, offset, result) in
                [(false, 9, &refusal), (true, 5000, &Ok(())), (true, 9, &refusal)]
            {
                if is_loaded {
                    client.load_pages(0, handle, 0, 4 * KIB).await.unwrap();
                }
                for index in 0..EVICTING_MIB_COUNT {
                    client.load_pages(0, sparse_handle, (index * MIB) as u64, MIB).await.unwrap();
                }
                expected[offset] ^= 1;
                other.write(other_handle, offset as u64, &[expected[offset]]).await.unwrap();
                other.fsync(other_handle).await.unwrap();
                let page = fixture.generate_data(4 * KIB);
                client.write_back_pages(handle, 0, &page).await.unwrap();
                assert_eq!(client.fsync(handle).await, *result);
                if result.is_ok() {
                    expected[..page.len()].copy_from_slice(&page);
                }
                assert!(read_file(client, inode).await.unwrap() == expected);
            }

            // The hash of a page of zeros identifies its bytes.
            let other_handle = open_file(other, sparse_inode).await;
            other.write(other_handle, 1, &[2]).await.unwrap();
            other.fsync(other_handle).await.unwrap();
            for byte in [3, 4] {
                client.write_back_pages(sparse_handle, 0, &[1, 0, byte]).await.unwrap();
                client.fsync(sparse_handle).await.unwrap();
                assert_eq!(client.read(sparse_handle, 0, 3).await.unwrap()[..], [1, 2, byte]);
            }
        },
    );
}
