//! Streams on links that they saturate.

use std::time::Duration;

use futures::future::{join, join_all};
use stripefold_client::{Client, OpenOptions};
use stripefold_protocol::{Errno, InodeId, Result};
use stripefold_sim_platform::Machine;

use crate::fixture::*;

const STREAM_LENGTH: usize = 96 * MIB;

/// Returns the bytes that the writer sends per byte of data and parity, and the stream's duration.
async fn measure_stream(fixture: &Fixture) -> (f64, Duration) {
    let (_, duration) = fixture.measure_duration(fixture.write_file(STREAM_LENGTH)).await;
    let sent_bytes = fixture.world.get_network().get_sent_bytes(&fixture.writer_machine);
    let ratio = sent_bytes as f64 / (1.5 * STREAM_LENGTH as f64);
    println!("{ratio:.3} times the required bytes in {duration:?}");
    (ratio, duration)
}

#[test]
fn saturated_link_with_retransmissions_causes_few_rewrites() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let network = fixture.world.get_network();
            network.set_link_rate(&fixture.writer_machine, 25_000_000);
            network.set_stalls(0.002, Duration::from_millis(400));
            assert!(measure_stream(fixture).await.0 < 1.1);
        },
    );
}

#[test]
fn stream_avoids_a_slow_node_without_rewrites() {
    const SLOW_LINK_RATE: u64 = 2_000_000;
    run_test_on_cluster(
        2,
        |options| options.storage_node_count = 12,
        async |fixture| {
            let network = fixture.world.get_network();
            network.set_link_rate(&fixture.writer_machine, 100_000_000);
            network.set_link_rate(&fixture.storage_nodes[0].machine, SLOW_LINK_RATE);
            let (ratio, duration) = measure_stream(fixture).await;
            let equal_share = 1.5 * STREAM_LENGTH as f64 / 12.0;
            assert!(ratio < 1.1);
            assert!(duration.as_secs_f64() < 0.75 * equal_share / SLOW_LINK_RATE as f64);
        },
    );
}

#[test]
fn slow_link_of_the_client_delays_a_stream_and_fails_no_write() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            fixture.world.get_network().set_link_rate(&fixture.writer_machine, 2_000_000);
            let (inode, data) = fixture.write_file(48 * MIB).await;
            fixture.assert_content(inode, &data).await;
        },
    );
}

/// Returns the bytes that the writer sends per byte of data and parity.
async fn measure_parallel_files(fixture: &Fixture, file_count: usize, length: usize) -> f64 {
    let files = join_all((0..file_count).map(|_| fixture.write_file(length))).await;
    let sent_bytes = fixture.world.get_network().get_sent_bytes(&fixture.writer_machine);
    for (inode, data) in files {
        fixture.assert_content(inode, &data).await;
    }
    sent_bytes as f64 / (1.5 * (file_count * length) as f64)
}

#[test]
fn slow_link_with_retransmissions_fails_none_of_many_short_uploads() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let network = fixture.world.get_network();
            network.set_link_rate(&fixture.writer_machine, 2_000_000);
            network.set_send_delay(&fixture.writer_machine, 0.0005, Duration::from_secs(6));
            let ratio = measure_parallel_files(fixture, 256, 500 * KIB).await;
            assert!(ratio < 1.5, "{ratio}");
        },
    );
}

#[test]
fn fragments_that_take_longer_than_the_request_timeout_are_sent_once() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            fixture.world.get_network().set_link_rate(&fixture.writer_machine, 250_000);
            let ratio = measure_parallel_files(fixture, 2, 4 * MIB).await;
            assert!(ratio < 1.1, "{ratio}");
        },
    );
}

#[test]
fn queued_uploads_fail_together_in_an_outage() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let files = join_all((0..128).map(|_| fixture.create_file())).await;
            let data = fixture.generate_data(500 * KIB);
            for (_, handle) in &files {
                fixture.writer.write(*handle, 0, &data).await.unwrap();
            }
            fixture.storage_nodes[2..].iter().for_each(|node| node.machine.pause());
            let syncs = join_all(files.iter().map(|(_, handle)| fixture.writer.fsync(*handle)));
            let (results, duration) = fixture.measure_duration(syncs).await;
            assert!(results.into_iter().all(|result| result.unwrap_err().to_errno() == Errno::Io));
            let timeout = fixture.cluster.get_settings().request_timeout;
            assert!(duration <= timeout + Duration::from_secs(3), "{duration:?}");
        },
    );
}

/// Runs `load` during a rolling restart, in which each storage node is down for `downtime`.
async fn run_during_restarts<T>(
    fixture: &Fixture,
    downtime: Duration,
    load: impl Future<Output = T>,
) -> T {
    let restart_nodes = async {
        for node in &fixture.storage_nodes {
            fixture.sleep_milliseconds(1000).await;
            node.machine.kill();
            fixture.world.sleep(downtime).await;
            node.start();
        }
    };
    join(load, restart_nodes).await.0
}

#[test]
fn rolling_restart_fails_no_queued_write() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            fixture.world.get_network().set_link_rate(&fixture.writer_machine, 4_000_000);
            let writes = measure_parallel_files(fixture, 16, 9 * MIB);
            run_during_restarts(fixture, Duration::from_secs(10), writes).await;
        },
    );
}

/// A mount behind a slow link, and files that it needs several `request_timeout`s to read.
struct SlowReader {
    machine: Machine,
    client: Client,
    files: Vec<(InodeId, Vec<u8>)>,
}

impl SlowReader {
    const FILE_COUNT: usize = 32;

    async fn new(fixture: &Fixture, file_length: usize, link_rate: u64) -> Self {
        let files = join_all((0..Self::FILE_COUNT).map(|_| fixture.write_file(file_length))).await;
        let machine = fixture.cluster.add_machine("slow-reader");
        let client = fixture.cluster.start_mount(&machine).await.unwrap().client;
        fixture.world.get_network().set_link_rate(&machine, link_rate);
        Self { machine, client, files }
    }

    /// Reads all files concurrently, and returns the result of each.
    async fn read_files(&self) -> Vec<Result<()>> {
        let read_chunks = async |(inode, data): &(InodeId, Vec<u8>)| {
            let handle = self.client.open(*inode, OpenOptions::default()).await?.handle;
            for (index, expected) in data.chunks(MIB).enumerate() {
                assert!(self.client.read(handle, (index * MIB) as u64, MIB).await? == expected);
            }
            self.client.release(handle).await
        };
        join_all(self.files.iter().map(read_chunks)).await
    }
}

#[test]
fn saturated_link_fails_no_queued_read_and_carries_few_unused_bytes() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let reader = SlowReader::new(fixture, 9 * MIB, 4_000_000).await;
            reader.read_files().await.into_iter().for_each(Result::unwrap);
            let (network, nodes) = (fixture.world.get_network(), fixture.storage_nodes.iter());
            let sent_bytes: u64 = nodes.map(|node| network.get_sent_bytes(&node.machine)).sum();
            let ratio = sent_bytes as f64 / (SlowReader::FILE_COUNT * 9 * MIB) as f64;
            println!("{ratio:.3} times the required bytes");
            assert!(ratio < 1.2);
        },
    );
}

#[test]
fn rolling_restart_fails_no_queued_read() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let reader = SlowReader::new(fixture, 4 * MIB, 2_000_000).await;
            let results =
                run_during_restarts(fixture, Duration::from_secs(2), reader.read_files()).await;
            results.into_iter().for_each(Result::unwrap);
        },
    );
}

#[test]
fn queued_reads_fail_together_in_an_outage() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let reader = SlowReader::new(fixture, 4 * MIB, 2_000_000).await;
            let block_links = async {
                fixture.sleep_milliseconds(8000).await;
                for node in &fixture.storage_nodes {
                    fixture.world.get_network().block_link(&node.machine, &reader.machine);
                }
                fixture.world.now()
            };
            let (results, outage_start) = join(reader.read_files(), block_links).await;
            let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
            // The link carries 16 MB before the outage, which completes at most 3 files.
            assert!(errors.len() >= SlowReader::FILE_COUNT - 3, "{} errors", errors.len());
            assert!(errors.iter().all(|error| error.to_errno() == Errno::Io));
            let duration = fixture.world.now() - outage_start;
            let timeout = fixture.cluster.get_settings().request_timeout;
            assert!(duration <= timeout + Duration::from_secs(3), "{duration:?}");
        },
    );
}

#[test]
#[should_panic(expected = "the write failed")]
fn known_issue_long_write_survives_retransmissions_on_a_very_slow_link() {
    run_test(
        8,
        |_| {},
        async |fixture| {
            let (network, (_, handle)) = (fixture.world.get_network(), fixture.create_file().await);
            network.set_link_rate(&fixture.writer_machine, 250_000);
            network.set_send_delay(&fixture.writer_machine, 0.02, Duration::from_secs(6));
            fixture.writer.write(handle, 0, &fixture.generate_data(8 * MIB)).await.unwrap();
            close_file(&fixture.writer, handle).await.expect("the write failed");
        },
    );
}
