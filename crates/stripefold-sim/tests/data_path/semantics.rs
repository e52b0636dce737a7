//! What readers see while and after files are changed.

use std::time::Duration;

use futures::future::{join, join_all};
use stripefold_client::{AllocateMode, Client, RevalidationCause, SeekTarget};
use stripefold_protocol::{Errno, InodeId, MAX_FILE_SIZE, Settings};
use stripefold_sim::create_location;

use crate::fixture::*;
use crate::space::{fill_cluster, limit_capacity};

fn use_small_write_buffer(settings: &mut Settings) {
    settings.write_buffer_size.0 = MIB as u64;
}

#[test]
fn writer_sees_its_uncommitted_changes() {
    run_test(4, use_small_write_buffer, async |fixture| {
        let (world, writer) = (&fixture.world, &fixture.writer);
        let (inode, handle) = fixture.create_file().await;
        let mut model = Vec::new();
        for _ in 0..400 {
            let offset = world.generate_in_range(0..600 * KIB);
            let length = world.generate_in_range(1..=*world.choose_item(&[20, 5000, 400 * KIB]));
            let (position, end) = (offset as u64, offset + length);
            match world.generate_in_range(0..20) {
                0 => {
                    writer.set_attributes(inode, Some(position), Default::default()).await.unwrap();
                    model.resize(offset, 0);
                }
                1 => {
                    writer
                        .allocate(handle, position, length as u64, AllocateMode::ZeroRange)
                        .await
                        .unwrap();
                    model.resize(model.len().max(end), 0);
                    model[offset..end].fill(0);
                }
                2 => {
                    let data = fixture.generate_data(length);
                    writer.append(handle, &data).await.unwrap();
                    model.extend(data);
                }
                3 => fixture.sleep_milliseconds(world.generate_in_range(0..1000)).await,
                4..12 => {
                    let expected = &model[offset.min(model.len())..end.min(model.len())];
                    assert!(writer.read(handle, position, length).await.unwrap() == expected);
                }
                _ => {
                    let data = fixture.generate_data(length);
                    writer.write(handle, position, &data).await.unwrap();
                    model.resize(model.len().max(end), 0);
                    model[offset..end].copy_from_slice(&data);
                }
            }
            assert_eq!(writer.get_attributes(inode).await.unwrap().inode.size, model.len() as u64);
        }
        close_file(writer, handle).await.unwrap();
        fixture.assert_content(inode, &model).await;
    });
}

#[test]
fn buffered_write_does_not_turn_an_earlier_remote_append_into_a_hole() {
    run_test(2, use_small_write_buffer, async |fixture| {
        let (writer, appender) = (&fixture.writer, &fixture.reader);
        for range in [0..100, 4..6, 6..12] {
            let (inode, mut expected) = fixture.write_file(4).await;
            let handle = open_file(writer, inode).await;
            let append_handle = open_file(appender, inode).await;
            appender.append(append_handle, b"appended").await.unwrap();
            close_file(appender, append_handle).await.unwrap();
            for offset in [6, 14] {
                writer.write(handle, offset, b"P").await.unwrap();
            }
            expected.extend(b"apPended\0\0P");
            let data = writer.read(handle, range.start as u64, range.len()).await.unwrap();
            assert_eq!(data, expected[range.start..range.end.min(expected.len())]);
        }
    });
}

#[test]
fn follower_sees_a_prefix_and_then_everything_without_a_flush() {
    run_test(2, use_small_write_buffer, async |fixture| {
        // Uploads complete out of order.
        fixture.world.get_network().set_stalls(0.05, std::time::Duration::from_millis(8));
        let (inode, handle) = fixture.create_file().await;
        let data = fixture.generate_data(3 * MIB + 77);
        let write = async {
            for (index, chunk) in data.chunks(50 * KIB).enumerate() {
                fixture.writer.write(handle, (index * 50 * KIB) as u64, chunk).await.unwrap();
            }
            fixture.world.now()
        };
        let follow = async {
            let handle = open_file(&fixture.reader, inode).await;
            let mut position = 0;
            while position < data.len() {
                let bytes = fixture.reader.read(handle, position as u64, MIB).await.unwrap();
                assert!(data[position..].starts_with(&bytes), "wrong bytes at {position}");
                position += bytes.len();
                fixture.sleep_milliseconds(1).await;
            }
            fixture.world.now()
        };
        let (write_end, read_end) = join(write, follow).await;
        assert!((read_end - write_end).as_millis() <= 1000);
    });
}

#[test]
fn concurrent_appends_are_never_split_or_lost() {
    run_test(2, use_small_write_buffer, async |fixture| {
        let (inode, _) = fixture.write_file(0).await;
        // The longest record exceeds a batch.
        let get_length = |value: u8| [9, 3000, 70 * KIB, 200 * KIB][usize::from(value / 2 % 4)];
        let append_records = async |client: &Client, first_value: u8| {
            let handle = open_file(client, inode).await;
            for value in (first_value..80).step_by(2) {
                client.append(handle, &vec![value; get_length(value)]).await.unwrap();
            }
            close_file(client, handle).await.unwrap();
        };
        join(append_records(&fixture.writer, 0), append_records(&fixture.reader, 1)).await;
        let content = read_file(&fixture.reader, inode).await.unwrap();
        let mut next_values = [0, 1];
        for record in content.chunk_by(|left, right| left == right) {
            let next_value = &mut next_values[usize::from(record[0] % 2)];
            assert_eq!((record[0], record.len()), (*next_value, get_length(record[0])));
            *next_value += 2;
        }
        assert_eq!(next_values, [80, 81]);
    });
}

#[test]
fn many_dirty_files_share_a_small_write_buffer_without_waiting_for_timers() {
    run_test(1, use_small_write_buffer, async |fixture| {
        let files = join_all((0..100).map(|_| fixture.create_file())).await;
        let data = fixture.generate_data(50 * KIB);
        let writes =
            files.iter().map(async |(_, handle)| fixture.writer.write(*handle, 0, &data).await);
        let write_all = async {
            for write in writes {
                write.await.unwrap();
            }
        };
        assert!(fixture.measure_duration(write_all).await.1.as_millis() < 300);
        // At most 20 files fit into the buffer.
        let inodes =
            join_all(files.iter().map(|(inode, _)| fixture.get_committed_inode(*inode))).await;
        assert!(inodes.iter().filter(|inode| inode.size == 0).count() <= 20);
    });
}

#[test]
fn sparse_file_with_several_extent_pages_can_be_read_and_searched() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (writer, reader) = (&fixture.writer, &fixture.reader);
            let (inode, handle) = fixture.create_file().await;
            let mut model = vec![0; 3000 * 100];
            for offset in (50..model.len()).step_by(100) {
                writer.write(handle, offset as u64, &[7; 50]).await.unwrap();
                model[offset..offset + 50].fill(7);
            }
            close_file(writer, handle).await.unwrap();
            fixture.assert_content(inode, &model).await;

            let (handle, size) = (open_file(reader, inode).await, model.len() as u64);
            for offset in (0..size).step_by(2500) {
                assert_eq!(reader.seek(handle, offset, SeekTarget::Data).await, Ok(offset + 50));
                assert_eq!(
                    reader.seek(handle, offset + 60, SeekTarget::Hole).await,
                    Ok(offset + 100)
                );
            }
            reader.allocate(handle, 60, size, AllocateMode::PunchHole).await.unwrap();
            reader.write(handle, MAX_FILE_SIZE - 1, b"x").await.unwrap();
            assert_eq!(reader.seek(handle, 55, SeekTarget::Hole).await, Ok(60));
            assert_eq!(reader.seek(handle, 60, SeekTarget::Data).await, Ok(MAX_FILE_SIZE - 1));
            assert_eq!(reader.read(handle, MAX_FILE_SIZE - 2, 9).await.unwrap(), &b"\0x"[..]);
            let end_result = reader.seek(handle, MAX_FILE_SIZE, SeekTarget::Hole).await;
            assert_eq!(end_result, Err(Errno::NoSuchOffset.into()));
            assert_eq!(
                reader.write(handle, MAX_FILE_SIZE, b"x").await,
                Err(Errno::FileTooLarge.into())
            );
        },
    );
}

#[test]
fn reader_refetches_the_extents_of_a_deleted_stripe() {
    let configure =
        |settings: &mut Settings| settings.garbage_retention = std::time::Duration::from_millis(50);
    run_test(1, configure, async |fixture| {
        let (inode, _) = fixture.write_file(200 * KIB).await;
        let handle = open_file(&fixture.reader, inode).await;
        let data = fixture.generate_data(200 * KIB);
        let writer_handle = open_file(&fixture.writer, inode).await;
        fixture.writer.write(writer_handle, 0, &data).await.unwrap();
        close_file(&fixture.writer, writer_handle).await.unwrap();
        // An open file is revalidated after 1 s in any case.
        fixture.sleep_milliseconds(900).await;
        assert!(fixture.reader.read(handle, 0, MIB).await.unwrap() == data);
    });
}

#[test]
fn revalidated_read_sees_each_saved_overwrite_and_costs_few_queries() {
    const READ_COUNT: u64 = 200;
    run_test(
        3,
        |_| {},
        async |fixture| {
            let (reader, writer) = (&fixture.reader, &fixture.writer);
            let (inode, handle) = fixture.create_file().await;
            writer.fsync(handle).await.unwrap();
            let read_handle = reader.open(inode, Default::default()).await.unwrap().handle;
            // No lease of a directory covers an unlinked file.
            let root = writer.open_directory(InodeId::ROOT);
            let name = writer.read_directory(root, 0, 1).await.unwrap().remove(0).name;
            writer.unlink(InodeId::ROOT, &name).await.unwrap();
            for version in 1..=4 {
                writer.write(handle, 0, &[version; 8]).await.unwrap();
                writer.fsync(handle).await.unwrap();
                // The shard refuses the lease for a while after it has revoked it.
                for pause_milliseconds in [0, 10_000] {
                    fixture.sleep_milliseconds(pause_milliseconds).await;
                    fixture.take_count("GetInodes");
                    for _ in 0..READ_COUNT {
                        reader
                            .get_open_files()
                            .revalidate_data(inode, RevalidationCause::Read)
                            .await
                            .unwrap();
                        let data = reader.read(read_handle, 0, 8).await.unwrap();
                        assert_eq!(
                            data[..],
                            [version; 8],
                            "[close-to-open] the read misses a saved write"
                        );
                        fixture.sleep_milliseconds(1).await;
                    }
                }
                assert!(fixture.take_count("GetInodes") < READ_COUNT / 4);
            }
        },
    );
}

#[test]
fn size_during_the_commit_of_an_append_includes_it_and_the_resize_of_another_mount() {
    run_test(
        4,
        |_| {},
        async |fixture| {
            let (writer, other) = (&fixture.writer, &fixture.reader);
            let (inode, handle) = fixture.create_file().await;
            writer.fsync(handle).await.unwrap();
            for round in 0..80 {
                let size = [5000, 10][round as usize % 2];
                other.set_attributes(inode, Some(size), Default::default()).await.unwrap();
                writer.append(handle, &[1; 100]).await.unwrap();
                let get_size = async {
                    fixture.world.sleep(Duration::from_micros(round / 4 * 50)).await;
                    if round % 4 < 2 {
                        return writer.get_attributes(inode).await.unwrap().inode.size;
                    }
                    writer
                        .get_open_files()
                        .revalidate_data(inode, RevalidationCause::Read)
                        .await
                        .unwrap();
                    writer.get_read_attributes(handle).unwrap().inode.size
                };
                let (result, actual_size) = join(writer.fsync(handle), get_size).await;
                result.unwrap();
                assert_eq!(actual_size, size + 100, "round {round}");
            }
        },
    );
}

#[test]
#[should_panic(expected = "the close has changed the ctime")]
fn known_issue_close_keeps_the_ctime_of_a_last_unlink_that_follows_a_write() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let mount = fixture.cluster.add_mount("mount").await;
            let (client, location) = (&mount.client, create_location(InodeId::ROOT, "file"));
            let inode = mount.write_file(&location, &[1; 100]).await.unwrap();
            let handle = open_file(client, inode).await;
            client.write(handle, 0, &[2]).await.unwrap();
            fixture.sleep_milliseconds(1).await;
            mount.unlink(&location).await.unwrap();
            let read_ctime = async || client.get_attributes(inode).await.unwrap().inode.ctime;
            let expected = read_ctime().await;
            client.flush(handle, 0).await.unwrap();
            assert_eq!(read_ctime().await, expected, "the close has changed the ctime");
        },
    );
}

#[test]
#[should_panic(expected = "the range was not reserved")]
fn known_issue_allocated_range_is_written_on_a_full_cluster() {
    run_test(1, limit_capacity, async |fixture| {
        let (client, (_, handle)) = (&fixture.writer, fixture.create_file().await);
        let data = fixture.generate_data(8 * MIB);
        client.allocate(handle, 0, data.len() as u64, AllocateMode::Extend).await.unwrap();
        fill_cluster(&fixture.cluster.add_mount("mount").await, "other").await;
        let result = client.write(handle, 0, &data).await.and(client.fsync(handle).await);
        assert_ne!(result, Err(Errno::NoSpace.into()), "the range was not reserved");
        result.unwrap();
    });
}
