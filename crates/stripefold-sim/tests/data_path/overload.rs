//! Many cold clients that saturate the links of the storage nodes (I12).

use std::time::Duration;

use futures::future::join_all;
use stripefold_client::{Client, OpenOptions};
use stripefold_protocol::{InodeId, NodeKind};

use crate::fixture::*;

const NODE_COUNT: usize = 24;
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(20);
const READ_LENGTH: usize = 128 * KIB;

type StoredFile = (InodeId, Vec<u8>);

fn run_on_large_cluster(request_timeout: Duration, test: impl AsyncFn(&Fixture)) {
    let configure = |options: &mut stripefold_sim::ClusterOptions| {
        options.storage_node_count = NODE_COUNT;
        options.settings.request_timeout = request_timeout;
        options.settings.erasure_code = "8+3".parse().ok();
    };
    run_test_on_cluster(1, configure, test);
}

async fn add_clients(fixture: &Fixture, count: usize) -> Vec<Client> {
    let add_client = async |index| fixture.cluster.add_mount(&format!("job{index}")).await.client;
    join_all((0..count).map(add_client)).await
}

async fn stream_file(client: &Client, (inode, data): &StoredFile) {
    let handle = client.open(*inode, OpenOptions::default()).await.unwrap().handle;
    for (index, expected) in data.chunks(READ_LENGTH).enumerate() {
        let actual = client.read(handle, (index * READ_LENGTH) as u64, READ_LENGTH as _).await;
        assert!(actual.unwrap() == expected);
    }
    client.release(handle).await.unwrap();
}

/// `reads` need `length` bytes. Returns the sent bytes as a multiple of that, and the duration as a
/// multiple of the time in which all nodes together can send it. No node may be down or excluded.
async fn measure_overload(
    fixture: &Fixture,
    link_rate: u64,
    length: usize,
    reads: impl Future,
) -> (f64, f64) {
    let network = fixture.world.get_network();
    let machines = || fixture.storage_nodes.iter().map(|node| &node.machine);
    machines().for_each(|machine| network.set_link_rate(machine, link_rate));
    let count_bytes = || machines().map(|machine| network.get_sent_bytes(machine)).sum::<u64>();
    let initial_bytes = count_bytes();
    let false_verdict = fixture.cluster.get_admin().wait_for_map(|map| {
        !map.policy.slow_nodes.is_empty() || map.nodes.values().any(|node| !node.is_up)
    });
    let duration = tokio::select! {
        biased;
        map = false_verdict => panic!("a node is down, or one of {:?}", map.policy.slow_nodes),
        (_, duration) = fixture.measure_duration(reads) => duration,
    };
    let byte_ratio = (count_bytes() - initial_bytes) as f64 / length as f64;
    let time_ratio =
        duration.as_secs_f64() * (link_rate as f64 * NODE_COUNT as f64) / length as f64;
    println!("{byte_ratio:.3} times the bytes in {duration:?}, {time_ratio:.2} times the minimum");
    (byte_ratio, time_ratio)
}

async fn measure_byte_ratio(fixture: &Fixture, link_rate: u64) -> f64 {
    let files = join_all((0..8).map(|_| fixture.write_file(4 * MIB))).await;
    let clients = add_clients(fixture, 32).await;
    let pairs = clients.iter().zip(files.iter().cycle());
    let reads = join_all(pairs.map(|(client, file)| stream_file(client, file)));
    measure_overload(fixture, link_rate, clients.len() * 4 * MIB, reads).await.0
}

#[test]
fn saturating_reads_are_not_amplified() {
    // The longest responses take over 2 s.
    for request_timeout in [DEFAULT_TIMEOUT, Duration::from_secs(2)] {
        run_on_large_cluster(request_timeout, async |fixture| {
            assert!(measure_byte_ratio(fixture, 4_000_000).await <= 1.1);
        });
    }
}

#[test]
fn queue_of_over_a_second_before_the_first_response_causes_no_decodes() {
    run_on_large_cluster(DEFAULT_TIMEOUT, async |fixture| {
        assert!(measure_byte_ratio(fixture, 180_000).await <= 1.1);
    });
}

#[test]
#[should_panic(expected = "a node is down")]
fn known_issue_node_stays_up_with_many_readers_on_a_very_slow_link() {
    run_on_large_cluster(DEFAULT_TIMEOUT, async |fixture| {
        assert!(measure_byte_ratio(fixture, 50_000).await <= 1.1);
    });
}

#[test]
fn saturated_node_stays_up_without_heartbeats_while_it_serves_clients() {
    run_on_large_cluster(DEFAULT_TIMEOUT, async |fixture| {
        let file = fixture.write_file(4 * MIB).await;
        let holder = &fixture.get_holders(&fixture.get_stripes(file.0).await[0])[0];
        let clients = add_clients(fixture, 12).await;
        for node in fixture.cluster.get_nodes(NodeKind::Metadata) {
            fixture.world.get_network().block_link(&holder.machine, &node.machine);
        }
        let read = async |client| assert!(read_file(client, file.0).await.unwrap() == file.1);
        // This takes 8 s.
        measure_overload(
            fixture,
            800_000,
            clients.len() * 4 * MIB,
            join_all(clients.iter().map(read)),
        )
        .await;
        fixture.sleep_milliseconds(10_000).await;
        assert!(fixture.cluster.get_admin().get_map().nodes.values().any(|node| !node.is_up));
    });
}

#[test]
fn all_nodes_share_the_reads_of_a_hot_file() {
    run_on_large_cluster(DEFAULT_TIMEOUT, async |fixture| {
        let file = fixture.write_file(MIB).await;
        let clients = add_clients(fixture, 256).await;
        let reads = join_all(clients.iter().map(|client| stream_file(client, &file)));
        let (byte_ratio, time_ratio) =
            measure_overload(fixture, 10_000_000, clients.len() * MIB, reads).await;
        // The 8 holders alone would need 3 times the minimum.
        assert!(byte_ratio <= 1.1 && time_ratio < 2.5);
    });
}

#[test]
fn paused_cache_node_or_holder_of_a_hot_fragment_adds_little_delay() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let (inode, data) = fixture.write_file(MIB).await;
            for node in &fixture.storage_nodes[..4] {
                for _ in 0..20 {
                    fixture.assert_content(inode, &data).await;
                }
                assert!(fixture.take_count("ReadCachedFragment") > 0);
                node.machine.pause();
                let ((), latency) =
                    fixture.measure_duration(fixture.assert_content(inode, &data)).await;
                assert!(latency.as_millis() <= 100, "{latency:?}");
                node.machine.resume();
                fixture.sleep_milliseconds(20_000).await;
            }
        },
    );
}

#[test]
fn all_holders_share_the_reads_of_a_stripe_with_one_data_fragment() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (inode, data) = fixture.write_file(30 * KIB).await;
            let holders = fixture.get_holders(&fixture.get_stripes(inode).await[0]);
            for _ in 0..40 * holders.len() {
                fixture.assert_content(inode, &data).await;
            }
            for holder in &holders {
                assert!(
                    fixture.world.get_network().get_sent_bytes(&holder.machine)
                        > 20 * data.len() as u64
                );
            }
        },
    );
}
