//! Durability and errors when nodes or sessions fail.

use std::time::Duration;

use stripefold_protocol::metadata::{FileLock, LockClass, LockMode};
use stripefold_protocol::{Errno, Settings};

use crate::fixture::*;

#[test]
fn stripes_keep_their_parity_count_while_nodes_are_down() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let (stopped, running) = fixture.storage_nodes.split_at(4);
            stopped.iter().for_each(|node| node.machine.kill());
            let (inode, data) = fixture.write_file(5 * MIB).await;
            let stripes = fixture.get_stripes(inode).await;
            assert!(
                stripes.iter().all(|stripe| stripe.data_count <= 2 && stripe.parity_count == 2)
            );
            running[..2].iter().for_each(|node| node.machine.kill());
            fixture.assert_content(inode, &data).await;
        },
    );
}

#[test]
fn read_fails_in_bounded_time_without_three_fragments_and_recovers() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let (inode, data) = fixture.write_file(MIB).await;
            let holders = &fixture.get_holders(&fixture.get_stripes(inode).await[0])[..3];
            let assert_read_fails = async |timeout: Duration| {
                let (result, duration) =
                    fixture.measure_duration(read_file(&fixture.reader, inode)).await;
                assert_eq!(result.unwrap_err().to_errno(), Errno::Io);
                assert!(duration <= timeout, "{duration:?}");
            };
            holders.iter().for_each(|node| node.machine.pause());
            assert_read_fails(
                fixture.cluster.get_settings().request_timeout + Duration::from_secs(1),
            )
            .await;
            holders.iter().for_each(|node| node.machine.resume());
            fixture.assert_content(inode, &data).await;

            holders.iter().for_each(|node| node.machine.kill());
            assert_read_fails(Duration::from_secs(2)).await;
            holders[2].start();
            fixture.assert_content(inode, &data).await;
        },
    );
}

#[test]
fn lost_writes_fail_every_later_write_and_close_until_fsync_reports_them() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let writer = &fixture.writer;
            let (inode, handle) = fixture.create_file().await;
            let data = fixture.generate_data(10 * KIB);
            writer.append(handle, &data).await.unwrap();
            writer.fsync(handle).await.unwrap();
            fixture.storage_nodes[2..].iter().for_each(|node| node.machine.kill());
            writer.append(handle, &data).await.unwrap();
            fixture.sleep_milliseconds(1000).await;
            // This inline record needs no storage node, but it must not follow a gap.
            writer.append(handle, b"after the gap").await.unwrap();
            fixture.world.sleep(fixture.cluster.get_settings().request_timeout).await;
            fixture.storage_nodes[2..].iter().for_each(|node| node.start());

            let results = [
                writer.append(handle, &data).await,
                writer.flush(handle, 0).await,
                writer.flush(handle, 0).await,
                writer.fsync(handle).await,
            ];
            assert_eq!(results.map(|result| result.unwrap_err().to_errno()), [Errno::Io; 4]);
            fixture.assert_content(inode, &data).await;
            writer.append(handle, &data).await.unwrap();
            close_file(writer, handle).await.unwrap();
            fixture.assert_content(inode, &data.repeat(2)).await;
        },
    );
}

#[test]
fn stripe_is_rewritten_if_a_holder_fails_before_the_commit() {
    run_test(
        3,
        |_| {},
        async |fixture| {
            let (inode, handle) = fixture.create_file().await;
            let data = fixture.generate_data(8 * MIB);
            // The second stripe is durable while the commit of the first waits for the shard.
            let metadata_nodes = fixture.cluster.get_nodes(stripefold_protocol::NodeKind::Metadata);
            metadata_nodes.iter().for_each(|node| node.machine.pause());
            for (index, chunk) in data.chunks(4 * MIB).enumerate() {
                fixture.writer.write(handle, (index * 4 * MIB) as u64, chunk).await.unwrap();
                fixture.sleep_milliseconds(50).await;
            }
            fixture.storage_nodes[..3].iter().for_each(|node| node.machine.kill());
            // Further writes reveal the failures to the client.
            fixture.writer.write(handle, 8 * MIB as u64, &data.repeat(2)).await.unwrap();
            fixture.sleep_milliseconds(50).await;
            metadata_nodes.iter().for_each(|node| node.machine.resume());
            close_file(&fixture.writer, handle).await.unwrap();
            for stripe in &fixture.get_stripes(inode).await[1..] {
                assert!(fixture.get_holders(stripe).iter().all(|node| node.machine.is_running()));
            }
        },
    );
}

#[test]
fn expired_session_loses_no_write_under_a_lock_that_nobody_took() {
    let configure = |settings: &mut Settings| settings.session_timeout = Duration::from_secs(5);
    run_test(2, configure, async |fixture| {
        let writer = &fixture.writer;
        let (inode, handle) = fixture.create_file().await;
        let (locked_inode, locked_handle) = fixture.create_file().await;
        let (class, mode) = (LockClass::Flock, LockMode::Exclusive);
        let lock = FileLock { class, mode, owner: 1, pid: 1, start: 0, end: u64::MAX };
        writer.set_lock(locked_handle, lock).await.unwrap();
        let data = fixture.generate_data(4 * MIB);
        for handle in [handle, locked_handle] {
            writer.write(handle, 0, &data).await.unwrap();
        }
        // The uploads have taken stripe ids of the session, and no fragment has arrived yet.
        fixture.world.sleep(Duration::from_micros(40)).await;
        fixture.writer_machine.pause();
        fixture.sleep_milliseconds(9000).await;
        fixture.writer_machine.resume();
        close_file(writer, handle).await.unwrap();
        close_file(writer, locked_handle).await.unwrap();
        fixture.assert_content(inode, &data).await;
        fixture.assert_content(locked_inode, &data).await;
    });
}

#[test]
fn client_with_a_stale_map_writes_and_reads_during_a_rebuild() {
    let configure = |settings: &mut Settings| settings.node_out_timeout = Duration::from_secs(1);
    run_test(2, configure, async |fixture| {
        let (old_inode, old_data) = fixture.write_file(MIB).await;
        let (inode, handle) = fixture.create_file().await;
        let data = fixture.generate_data(8 * MIB);
        let metadata_nodes = fixture.cluster.get_nodes(stripefold_protocol::NodeKind::Metadata);
        let network = fixture.world.get_network();
        metadata_nodes
            .iter()
            .for_each(|node| network.block_link(&node.machine, &fixture.writer_machine));
        fixture.storage_nodes[..2].iter().for_each(|node| node.machine.kill());
        fixture.sleep_milliseconds(8000).await;
        fixture.writer.write(handle, 0, &data).await.unwrap();
        fixture.sleep_milliseconds(200).await;
        network.heal_partitions();
        close_file(&fixture.writer, handle).await.unwrap();
        fixture.cluster.wait_until_healthy(Duration::from_secs(60)).await;
        fixture.storage_nodes[2..4].iter().for_each(|node| node.machine.kill());
        fixture.assert_content(inode, &data).await;
        fixture.assert_content(old_inode, &old_data).await;
    });
}

#[test]
fn corrupt_fragment_is_decoded_around_and_reported() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let (inode, data) = fixture.write_file(2 * MIB).await;
            for node in &fixture.get_holders(&fixture.get_stripes(inode).await[0])[..2] {
                for _ in 0..5 {
                    node.machine
                        .get_disk()
                        .flip_random_bit(|name| name.contains("fragments"))
                        .unwrap();
                }
            }
            fixture.assert_content(inode, &data).await;
            fixture.sleep_milliseconds(2000).await;
            assert!(fixture.take_count("stripefold_client_damaged_fragments_total") >= 2);
            fixture.assert_content(inode, &data).await;
            assert_eq!(fixture.take_count("stripefold_client_damaged_fragments_total"), 0);
        },
    );
}

#[test]
fn pause_of_the_client_beyond_the_request_timeout_fails_no_call() {
    run_test(
        4,
        |_| {},
        async |fixture| {
            let (client, is_done) = (&fixture.writer, std::cell::Cell::new(false));
            let append_records = async |record_length: usize| {
                let ((inode, handle), mut expected) = (fixture.create_file().await, Vec::new());
                while !is_done.get() {
                    let (record, offset) = (fixture.generate_data(record_length), expected.len());
                    let client = client.clone();
                    expected.extend(&record);
                    let append_record = async move {
                        client.append(handle, &record).await.unwrap();
                        client.fsync(handle).await.unwrap();
                        let actual = client.read(handle, offset as u64, 2 * MIB).await.unwrap();
                        assert!(actual == record);
                    };
                    fixture.writer.get_runtime().spawn_scoped(append_record).await;
                }
                fixture.assert_content(inode, &expected).await;
            };
            let pause_client = async {
                fixture.sleep_milliseconds(50).await;
                fixture.writer_machine.pause();
                fixture.world.sleep(fixture.cluster.get_settings().request_timeout).await;
                fixture.sleep_milliseconds(3000).await;
                fixture.writer_machine.resume();
                is_done.set(true);
            };
            let writers = [100, 100, 100, 100 * KIB, MIB, MIB].map(&append_records);
            futures::join!(futures::future::join_all(writers), pause_client);
        },
    );
}
