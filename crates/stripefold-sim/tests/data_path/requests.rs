//! The requests and the space that common operations cost.

use stripefold_protocol::metadata::{AttributeChanges, TimeChange};
use stripefold_protocol::{InodeId, Timestamp};
use stripefold_sim::create_location;

use crate::fixture::*;

#[test]
fn stripe_width_follows_the_length() {
    let configure = |settings: &mut stripefold_protocol::Settings| {
        settings.inline_limit.0 = 1024;
        settings.min_fragment_size.0 = 32 << 10;
    };
    run_test(1, configure, async |fixture| {
        let cases: [(usize, &[u8]); 5] = [
            (KIB, &[]),
            (KIB + 1, &[1]),
            (64 * KIB, &[2]),
            (MIB, &[4]),
            (4 * MIB + 2 * KIB, &[4, 1]),
        ];
        for (length, expected_data_counts) in cases {
            let (inode, data) = fixture.write_file(length).await;
            let stripes = fixture.get_stripes(inode).await;
            let data_counts: Vec<_> = stripes.iter().map(|stripe| stripe.data_count).collect();
            assert_eq!(data_counts, expected_data_counts, "length {length}");
            fixture.assert_content(inode, &data).await;
        }
    });
}

#[test]
fn extracted_file_costs_one_commit_and_one_read() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (inode, handle) = fixture.create_file().await;
            let data = fixture.generate_data(20 * KIB);
            fixture.take_count("Mutate");
            for (index, chunk) in data.chunks(KIB).enumerate() {
                fixture.writer.write(handle, (index * KIB) as u64, chunk).await.unwrap();
            }
            let mtime = Some(TimeChange::At(Timestamp(123)));
            for changes in [
                AttributeChanges { mtime, ..Default::default() },
                AttributeChanges { mode: Some(0o600), uid: Some(7), ..Default::default() },
            ] {
                let reply = fixture.writer.set_attributes(inode, None, changes).await.unwrap();
                assert_eq!(
                    (reply.inode.mtime, reply.inode.size),
                    (Timestamp(123), data.len() as u64)
                );
            }
            fixture.writer.fsync(handle).await.unwrap();
            close_file(&fixture.writer, handle).await.unwrap();
            assert_eq!((fixture.take_count("Mutate"), fixture.take_count("WriteFragment")), (1, 3));
            let committed = fixture.get_committed_inode(inode).await;
            assert_eq!(
                (committed.mtime, committed.mode, committed.uid),
                (Timestamp(123), 0o600, 7)
            );

            let handle = open_file(&fixture.reader, inode).await;
            for (index, chunk) in data.chunks(16 * KIB).enumerate() {
                let bytes = fixture.reader.read(handle, (index * 16 * KIB) as u64, 16 * KIB).await;
                assert!(bytes.unwrap() == chunk);
            }
            assert_eq!(
                (fixture.take_count("ReadFragment"), fixture.take_count("GetExtents")),
                (1, 0)
            );
        },
    );
}

#[test]
fn write_after_a_time_change_sets_mtime() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (inode, handle) = fixture.create_file().await;
            let changes = AttributeChanges {
                mtime: Some(TimeChange::At(Timestamp(1))),
                ..Default::default()
            };
            fixture.writer.write(handle, 0, b"a").await.unwrap();
            fixture.writer.set_attributes(inode, None, changes).await.unwrap();
            fixture.writer.write(handle, 0, b"b").await.unwrap();
            close_file(&fixture.writer, handle).await.unwrap();
            let committed = fixture.get_committed_inode(inode).await;
            assert_eq!(committed.mtime, committed.ctime);
        },
    );
}

#[test]
fn scattered_writes_share_one_stripe_and_one_read_per_fragment() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (inode, handle) = fixture.create_file().await;
            let mut data = vec![0; 99 * 10_000 + 4096];
            for offset in (0..100).rev().map(|index| index * 10_000) {
                let block = fixture.generate_data(4096);
                fixture.writer.write(handle, offset as u64, &block).await.unwrap();
                data[offset..offset + 4096].copy_from_slice(&block);
            }
            close_file(&fixture.writer, handle).await.unwrap();
            assert_eq!(fixture.take_count("WriteFragment"), 6);
            assert_eq!(fixture.get_committed_inode(inode).await.allocated_bytes, 100 * 4096);
            fixture.assert_content(inode, &data).await;
            assert_eq!(fixture.take_count("ReadFragment"), 4);
        },
    );
}

#[test]
fn writer_reads_its_recent_small_files_without_a_request() {
    run_test(
        1,
        |settings| settings.written_cache_size.0 = 50 * KIB as u64,
        async |fixture| {
            let mut files = Vec::new();
            for _ in 0..3 {
                files.push(fixture.write_file(20 * KIB).await);
            }
            for ((inode, data), expected_count) in files.iter().zip([1, 0, 0]) {
                assert!(read_file(&fixture.writer, *inode).await.unwrap() == *data);
                assert_eq!(fixture.take_count("ReadFragment"), expected_count);
            }
        },
    );
}

#[test]
fn random_reads_fetch_only_their_blocks_and_streams_fetch_each_fragment_once() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (inode, data) = fixture.write_file(16 * MIB).await;
            let handle = open_file(&fixture.reader, inode).await;
            let get_sent_bytes = || -> u64 {
                let nodes = fixture.storage_nodes.iter();
                nodes.map(|node| fixture.world.get_network().get_sent_bytes(&node.machine)).sum()
            };
            let initial_bytes = get_sent_bytes();
            for offset in (1..=50).map(|index| index * 977 % 4096 * 4096) {
                let bytes = fixture.reader.read(handle, offset as u64, 4096).await.unwrap();
                assert!(bytes == data[offset..offset + 4096]);
            }
            assert_eq!(fixture.take_count("ReadFragment"), 50);
            assert!(get_sent_bytes() - initial_bytes < 50 * 4500);

            for (index, chunk) in data.chunks(128 * KIB).enumerate() {
                let bytes =
                    fixture.reader.read(handle, (index * 128 * KIB) as u64, 128 * KIB).await;
                assert!(bytes.unwrap() == chunk);
            }
            assert_eq!(fixture.take_count("ReadFragment"), 16);
        },
    );
}

#[test]
fn log_is_compacted_without_a_change_of_bytes_or_times() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (inode, handle) = fixture.create_file().await;
            let data = fixture.generate_data(1000 * 200);
            for record in data.chunks(200) {
                fixture.writer.append(handle, record).await.unwrap();
                fixture.writer.fsync(handle).await.unwrap();
            }
            let mtime = fixture.get_committed_inode(inode).await.mtime;
            fixture.sleep_milliseconds(3000).await;
            let committed = fixture.get_committed_inode(inode).await;
            assert!(committed.extent_count < 100, "{} extents", committed.extent_count);
            assert_eq!(committed.mtime, mtime);
            assert!(
                fixture.take_count("stripefold_client_compacted_bytes_total")
                    <= 3 * data.len() as u64
            );
            fixture.assert_content(inode, &data).await;
        },
    );
}

#[test]
fn nodes_that_start_together_sweep_at_different_times() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            fixture.storage_nodes.iter().for_each(|node| node.start());
            let mut counts = Vec::new();
            for _ in 0..3 * fixture.cluster.get_settings().garbage_retention.as_secs() {
                fixture.write_file(100 * KIB).await;
                fixture.sleep_milliseconds(1000).await;
                counts.push(fixture.take_count("GetStripeStates"));
            }
            counts.retain(|count| *count > 0);
            assert!(counts.len() >= 10, "{counts:?}");
        },
    );
}

#[test]
fn chown_to_the_present_owner_needs_no_commit_unless_another_client_has_changed_it() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let (client, mount) = (&fixture.writer, fixture.cluster.add_mount("mount").await);
            let directory = mount.make_directory(InodeId::ROOT, "directory").await.unwrap();
            for (name, expected_count) in [("unchanged", 0), ("changed", 1)] {
                let file = mount.create_file(&create_location(directory, name)).await.unwrap();
                let created = mount.client.get_attributes(file.inode).await.unwrap().inode;
                mount.client.write(file.handle, 0, b"data").await.unwrap();
                let build_chown = |uid| AttributeChanges { uid: Some(uid), ..Default::default() };
                if expected_count > 0 {
                    client.set_attributes(file.inode, None, build_chown(7)).await.unwrap();
                }
                fixture.take_count("Mutate");
                let reply = mount.client.set_attributes(file.inode, None, build_chown(created.uid));
                let ctime = reply.await.unwrap().inode.ctime;
                assert_eq!(fixture.take_count("Mutate"), expected_count, "{name}");
                file.close().await.unwrap();
                let saved = fixture.get_committed_inode(created.id).await;
                assert_eq!((saved.uid, saved.size, saved.ctime), (created.uid, 4, ctime), "{name}");
            }
        },
    );
}
