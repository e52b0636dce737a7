//! Many cold clients that saturate the links of the storage nodes (I12).

use std::time::Duration;

use futures::future::join_all;
use stripefold_client::{Client, OpenOptions};
use stripefold_protocol::latency::{LatencyClass, NodeLatency, ReportLatencies};
use stripefold_protocol::storage::{ReadCachedFragment, ReadFragment};
use stripefold_protocol::{InodeId, NodeId, NodeKind, RaftGroupId, Role};
use stripefold_rpc::ClusterClient;
use stripefold_stripes::PackStore;

use crate::fixture::*;

const NODE_COUNT: usize = 24;
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(20);
const ROUND_TRIP: Duration = Duration::from_millis(2);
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

/// After packet losses, the retransmission timeout of one connection can exceed `DOWN_TIMEOUT`.
#[test]
fn node_without_clients_stays_up_while_only_the_connections_of_its_heartbeats_stall() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let (network, admin) = (fixture.world.get_network(), fixture.cluster.get_admin());
            let metadata_nodes = fixture.cluster.get_nodes(NodeKind::Metadata);
            let (busy_node, other_nodes) = fixture.storage_nodes.split_first().unwrap();
            let machines = metadata_nodes.iter().chain(other_nodes).map(|node| &node.machine);
            let mut machines = Vec::from_iter(machines.cloned());
            machines.push(fixture.cluster.add_machine("observer"));
            let platform = machines.last().unwrap().start(Role::Client);
            let observer =
                ClusterClient::new(platform.runtime, platform.network, admin.get_config().clone());
            network.block_inbound_rack_writes(&Vec::from_iter(&machines), 0);
            let id = fixture.cluster.find_node_id(busy_node).unwrap();
            let verdict = observer.wait_for_map(|map| map.nodes.values().any(|node| !node.is_up));
            let (map, duration) = fixture.measure_duration(verdict).await;
            assert!((12..=16).contains(&duration.as_secs()), "a node is down after {duration:?}");
            assert!(!map.nodes[&id].is_up);
        },
    );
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

/// The records of an image, which each new mount reads, have such short fragments.
fn assert_hot_stripe_of_256_kib_is_shared(link_rate: u64) {
    run_on_large_cluster(DEFAULT_TIMEOUT, async |fixture| {
        let (inode, data) = fixture.write_file(256 * KIB).await;
        let stripe = fixture.get_stripes(inode).await[0];
        let stores = connect_stores(fixture, 512).await;
        let reads = join_all(stores.iter().map(async |store| {
            assert!(store.read_range(stripe, 0, stripe.length).await.unwrap() == data);
        }));
        let (byte_ratio, time_ratio) =
            measure_overload(fixture, link_rate, stores.len() * data.len(), reads).await;
        assert!(byte_ratio <= 1.1, "the reads are amplified");
        // The 8 holders alone would need 3 times the minimum.
        assert!(time_ratio < 2.5);
    });
}

#[test]
fn other_nodes_share_the_reads_of_a_hot_stripe_of_256_kib() {
    assert_hot_stripe_of_256_kib_is_shared(100_000_000);
}

#[test]
fn first_short_reads_of_many_clients_behind_a_long_queue_are_not_amplified() {
    assert_hot_stripe_of_256_kib_is_shared(30_000_000);
}

#[test]
fn first_short_reads_of_many_clients_on_slow_links_are_not_amplified() {
    assert_hot_stripe_of_256_kib_is_shared(10_000_000);
}

/// Clients of the storage nodes, without the sessions of a mount.
async fn connect_stores(fixture: &Fixture, count: usize) -> Vec<PackStore> {
    let connect_store = async |index| {
        let platform = fixture.cluster.add_machine(&format!("job{index}")).start(Role::Client);
        let config = fixture.cluster.get_admin().get_config().clone();
        let cluster = ClusterClient::new(platform.runtime, platform.network, config);
        cluster.wait_for_map_version(fixture.cluster.get_admin().get_map().version).await;
        PackStore::new(cluster)
    };
    join_all((0..count).map(connect_store)).await
}

/// Each of `client_count` clients reads `read_count` random ranges of a stripe of 4 MiB, like the
/// small files of an image. Returns the sorted latencies, and the sent bytes per byte read.
async fn read_short_ranges(
    fixture: &Fixture,
    client_count: usize,
    read_count: usize,
) -> (Vec<Duration>, f64) {
    const RANGE_LENGTH: usize = 12 * KIB;
    let (inode, data) = fixture.write_file(4 * MIB).await;
    let stripe = fixture.get_stripes(inode).await[0];
    let stores = connect_stores(fixture, client_count).await;
    fixture.world.get_network().set_latency(ROUND_TRIP / 2..=ROUND_TRIP / 2);
    let mut latencies = Vec::new();
    let read_ranges = async |store: &PackStore| {
        let mut latencies = Vec::new();
        for _ in 0..read_count {
            let index = fixture.world.get_runtime().generate_index(data.len() / RANGE_LENGTH);
            let offset = index * RANGE_LENGTH;
            let read = store.read_range(stripe, offset as u32, RANGE_LENGTH as u32);
            let (bytes, latency) = fixture.measure_duration(read).await;
            assert!(bytes.unwrap() == data[offset..][..RANGE_LENGTH]);
            latencies.push(latency);
        }
        latencies
    };
    let reads = async { latencies = join_all(stores.iter().map(read_ranges)).await.concat() };
    let length = client_count * read_count * RANGE_LENGTH;
    let (byte_ratio, _) = measure_overload(fixture, 100_000_000, length, reads).await;
    latencies.sort();
    (latencies, byte_ratio)
}

#[test]
fn cache_nodes_serve_most_short_reads_of_a_hot_stripe() {
    run_on_large_cluster(DEFAULT_TIMEOUT, async |fixture| {
        let (latencies, byte_ratio) = read_short_ranges(fixture, 512, 22).await;
        let count = latencies.len();
        let mean = latencies.iter().sum::<Duration>() / count as u32;
        println!(
            "mean {mean:?}, p50 {:?}, p99 {:?}",
            latencies[count / 2],
            latencies[count * 99 / 100]
        );
        let counts = ["ReadFragment", "ReadCachedFragment"].map(|name| fixture.take_count(name));
        assert!(counts[1] > 2 * counts[0] && byte_ratio <= 1.2, "{counts:?}");
    });
}

#[test]
fn cache_node_fetches_each_chunk_once_and_only_if_it_is_read() {
    run_on_large_cluster(DEFAULT_TIMEOUT, async |fixture| {
        // The last of the 113 blocks of a fragment is partial.
        let stripe = fixture.get_stripes(fixture.write_file(3600 * KIB + 8).await.0).await[0];
        let holder = fixture.cluster.find_node_id(&fixture.get_holders(&stripe)[0]).unwrap();
        let [holder_address, cache_address] =
            [0, 8].map(|index| fixture.get_holder_address(&stripe, index));
        let rpc = fixture.cluster.get_admin().get_rpc();
        for (blocks, expected_fetch_count) in
            [(17..20, 1), (16..32, 0), (63..65, 1), (112..113, 1), (3..113, 3), (0..113, 0)]
        {
            let read = ReadFragment::new(stripe, 0, blocks);
            let response = rpc.call_with_payload(&holder_address, &read, vec![], DEFAULT_TIMEOUT);
            let expected = response.await.unwrap();
            fixture.take_count("ReadFragment");
            let request = ReadCachedFragment { read, holder };
            let response = rpc.call_with_payload(&cache_address, &request, vec![], DEFAULT_TIMEOUT);
            assert!(response.await.unwrap() == expected);
            assert_eq!(fixture.take_count("ReadFragment"), expected_fetch_count);
            // The next wave of jobs finds the chunks too.
            fixture.sleep_milliseconds(30_000).await;
        }
    });
}

/// Reports the storage nodes `slow_ids` as slow, and all others as fast, for one second.
async fn report_slow_nodes(fixture: &Fixture, slow_ids: &[NodeId]) {
    let ids = fixture.storage_nodes.iter().filter_map(|node| fixture.cluster.find_node_id(node));
    let samples = Vec::from_iter(ids.map(|node| {
        let latency = Duration::from_millis(if slow_ids.contains(&node) { 100 } else { 1 });
        NodeLatency { node, class: LatencyClass::ShortRead, latency, is_congested: false }
    }));
    for _ in 0..10 {
        let request = ReportLatencies(samples.clone());
        fixture.cluster.call_leader(RaftGroupId::CONTROLLER, &request).await.unwrap();
        fixture.sleep_milliseconds(100).await;
    }
}

#[test]
fn short_read_from_an_excluded_node_is_decoded_only_while_that_node_is_late() {
    run_on_large_cluster(DEFAULT_TIMEOUT, async |fixture| {
        let (inode, data) = fixture.write_file(4 * MIB).await;
        let stripe = fixture.get_stripes(inode).await[0];
        let (holder, admin) = (&fixture.get_holders(&stripe)[0], fixture.cluster.get_admin());
        let id = fixture.cluster.find_node_id(holder).unwrap();
        report_slow_nodes(fixture, &[id]).await;
        admin.wait_for_map(|map| map.policy.slow_nodes.contains(&id)).await;
        let store = PackStore::new(admin.clone());
        // Returns the number of decodes and of late requests.
        let read_ranges = async || {
            for offset in (0..20).map(|index| index * KIB) {
                let read = store.read_range(stripe, offset as u32, KIB as u32);
                let (bytes, latency) = fixture.measure_duration(read).await;
                assert!(bytes.unwrap() == data[offset..][..KIB] && latency.as_millis() < 40);
            }
            ["stripefold_client_decoded_reads_total", "stripefold_client_late_requests_total"]
                .map(|name| fixture.take_count(name))
        };
        assert_eq!(read_ranges().await, [0, 0]);
        let network = fixture.world.get_network();
        network.set_send_delay(&holder.machine, 1.0, Duration::from_millis(80));
        assert_eq!(read_ranges().await, [20, 1]);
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
