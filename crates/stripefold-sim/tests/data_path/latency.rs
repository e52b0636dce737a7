//! The delay that a failing storage node adds to requests, and the load that hedging adds.

use std::time::Duration;

use futures::future::{join, join_all, ready};
use stripefold_platform::NodePlatform;
use stripefold_protocol::storage::{ProbeStorage, WriteFragment};
use stripefold_protocol::{Errno, Error, InodeId, Role, Settings};
use stripefold_rpc::{Router, Server};
use stripefold_sim::{SimulatedNode, create_location};

use crate::fixture::*;

const MAX_ADDED_DELAY: Duration = Duration::from_millis(100);
const HOUR: Duration = Duration::from_secs(3600);

/// The longest write and close, or open and read, of 64 concurrent files, `round_count` times.
async fn measure_max_latency(fixture: &Fixture, round_count: usize) -> Duration {
    let stored_files =
        join_all((0..32).map(|index| fixture.write_file((2 + 7 * index) * KIB))).await;
    let run_worker = async |(inode, data): &(_, Vec<u8>)| {
        let mut max_latency = Duration::ZERO;
        for _ in 0..round_count {
            let write = fixture.measure_duration(fixture.write_file(data.len()));
            let read = fixture.measure_duration(fixture.assert_content(*inode, data));
            let ((_, write_latency), ((), read_latency)) = join(write, read).await;
            max_latency = max_latency.max(write_latency).max(read_latency);
        }
        max_latency
    };
    join_all(stored_files.iter().map(run_worker)).await.into_iter().max().unwrap()
}

fn assert_fault_adds_little_delay(node_count: usize, inject_fault: impl Fn(&SimulatedNode)) {
    run_test(
        3,
        |_| {},
        async |fixture| {
            let normal_latency = measure_max_latency(fixture, 3).await;
            let fault = async {
                fixture.sleep_milliseconds(25).await;
                fixture.storage_nodes[..node_count].iter().for_each(&inject_fault);
            };
            let (latency, ()) = join(measure_max_latency(fixture, 8), fault).await;
            println!("longest request: {normal_latency:?} before, {latency:?} during the fault");
            assert!(fixture.take_count("stripefold_client_stripe_rewrites_total") > 0);
            assert!(latency <= normal_latency + MAX_ADDED_DELAY);
        },
    );
}

#[test]
fn two_killed_nodes_add_little_delay() {
    assert_fault_adds_little_delay(2, |node| node.machine.kill());
}

#[test]
fn two_paused_nodes_add_little_delay() {
    assert_fault_adds_little_delay(2, |node| node.machine.pause());
}

#[test]
fn stalled_disk_adds_little_delay() {
    let stall = |node: &SimulatedNode| node.machine.get_disk().stall_syncs(Duration::from_secs(60));
    assert_fault_adds_little_delay(1, stall);
}

#[test]
fn two_paused_nodes_add_little_delay_to_a_stream() {
    run_test(
        3,
        |_| {},
        async |fixture| {
            fixture.world.get_network().set_link_rate(&fixture.writer_machine, 3_000_000_000);
            let write_stream = || fixture.measure_duration(fixture.write_file(48 * MIB));
            let (_, normal_duration) = write_stream().await;
            let fault = async {
                fixture.sleep_milliseconds(10).await;
                fixture.storage_nodes[..2].iter().for_each(|node| node.machine.pause());
            };
            let ((_, duration), ()) = join(write_stream(), fault).await;
            println!("stream: {normal_duration:?} before, {duration:?} during the fault");
            assert!(fixture.take_count("stripefold_client_stripe_rewrites_total") > 0);
            assert!(duration <= normal_duration + MAX_ADDED_DELAY);
        },
    );
}

#[test]
fn first_request_to_a_paused_node_is_hedged() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let (inode, data) = fixture.write_file(MIB).await;
            fixture.get_holders(&fixture.get_stripes(inode).await[0])[0].machine.pause();
            let ((), latency) =
                fixture.measure_duration(fixture.assert_content(inode, &data)).await;
            assert!(latency <= MAX_ADDED_DELAY, "{latency:?}");
        },
    );
}

#[test]
fn uniformly_slow_disks_cause_few_rewrites() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            measure_max_latency(fixture, 2).await;
            for node in &fixture.storage_nodes {
                let latency = Duration::from_millis(50)..=Duration::from_millis(200);
                node.machine.get_disk().set_sync_latency(latency);
            }
            measure_max_latency(fixture, 15).await;
            let rewrite_count = fixture.take_count("stripefold_client_stripe_rewrites_total");
            println!("{rewrite_count} rewrites for 512 files");
            assert!(rewrite_count <= 100);
        },
    );
}

#[test]
fn single_writes_avoid_two_stalled_disks() {
    run_test_on_cluster(
        3,
        |options| options.storage_node_count = 6,
        async |fixture| {
            // A simulated process otherwise starts all fragment writes of a stripe at one instant.
            fixture.writer_machine.set_clock_read_cost(Duration::from_nanos(100));
            fixture.write_file(MIB).await;
            let stalled_nodes = &fixture.storage_nodes[..2];
            stalled_nodes.iter().for_each(|node| node.machine.get_disk().stall_syncs(HOUR));
            for _ in 0..7 {
                let (_, latency) = fixture.measure_duration(fixture.write_file(MIB)).await;
                assert!(latency < Duration::from_millis(500), "{latency:?}");
                fixture.sleep_milliseconds(1200).await;
            }
        },
    );
}

#[test]
fn write_avoids_two_nodes_that_are_always_busy() {
    run_test_on_cluster(
        2,
        |options| options.storage_node_count = 6,
        async |fixture| {
            let mut servers = Vec::new();
            for node in &fixture.storage_nodes[..2] {
                let (id, mut router) = (fixture.cluster.find_node_id(node).unwrap(), Router::new());
                router.route(move |_, _: ProbeStorage| ready(Ok(id)));
                router.route_with_payload(|_, _: WriteFragment, _| ready(Err(Error::Busy)));
                let NodePlatform { runtime, network, .. } = node.machine.start(Role::Node);
                let cluster_id = fixture.cluster.get_admin().get_config().cluster_id;
                let address = node.node_config.lock().listen_address.clone();
                servers.push(
                    Server::start(runtime, network, cluster_id, &address, router).await.unwrap(),
                );
            }
            fixture.write_file(MIB).await;
        },
    );
}

#[test]
fn single_read_avoids_a_hung_disk() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let (inode, data) = fixture.write_file(2 * MIB).await;
            let holders = fixture.get_holders(&fixture.get_stripes(inode).await[0]);
            holders[..2].iter().for_each(|node| node.machine.get_disk().stall_reads(HOUR));
            let handle = open_file(&fixture.reader, inode).await;
            let read = fixture.reader.read(handle, 300 * KIB as u64, 128 * KIB);
            let (bytes, latency) = fixture.measure_duration(read).await;
            assert!(bytes.unwrap() == data[300 * KIB..428 * KIB]);
            assert!(latency < Duration::from_secs(3), "{latency:?}");
        },
    );
}

#[test]
fn read_that_needs_a_hung_disk_fails_within_the_request_timeout() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let (inode, _) = fixture.write_file(300 * KIB).await;
            let holders = fixture.get_holders(&fixture.get_stripes(inode).await[0]);
            holders[0].machine.get_disk().stall_reads(HOUR);
            holders[1..3].iter().for_each(|node| node.machine.kill());
            let (result, latency) =
                fixture.measure_duration(read_file(&fixture.reader, inode)).await;
            assert_eq!(result.unwrap_err().to_errno(), Errno::Io);
            let timeout = fixture.cluster.get_settings().request_timeout;
            assert!(latency <= timeout + Duration::from_secs(2), "{latency:?}");
        },
    );
}

#[test]
fn open_file_is_read_after_a_pack_rewrite_with_one_hung_disk() {
    const RECORD_LENGTH: usize = 8 * KIB;
    let configure = |options: &mut stripefold_sim::ClusterOptions| {
        options.storage_node_count = 6;
        options.settings.inline_limit = Settings::default().inline_limit;
        options.settings.garbage_retention = Duration::from_secs(2);
    };
    run_test_on_cluster(2, configure, async |fixture| {
        let mount = fixture.cluster.add_mount("mount").await;
        let (inode, handle) = fixture.create_file().await;
        let data = fixture.generate_data(12 * RECORD_LENGTH);
        let mut locations = Vec::new();
        for record in data.chunks(RECORD_LENGTH) {
            for _ in 0..10 {
                let location = create_location(InodeId::ROOT, locations.len().to_string());
                mount.write_file(&location, &fixture.generate_data(20_000)).await.unwrap();
                locations.push(location);
            }
            fixture.writer.append(handle, record).await.unwrap();
            fixture.writer.fsync(handle).await.unwrap();
            fixture.sleep_milliseconds(600).await;
        }
        fixture.wait_until_packed().await;
        let handle = fixture.reader.open(inode, Default::default()).await.unwrap().handle;
        fixture.reader.read(handle, 0, 10).await.unwrap();
        let old_stripes = fixture.get_stripes(inode).await;
        fixture.storage_nodes[0].machine.get_disk().stall_reads(HOUR);
        for location in &locations {
            mount.unlink(location).await.unwrap();
        }
        fixture.sleep_milliseconds(30_000).await;
        assert_ne!(fixture.get_stripes(inode).await, old_stripes);
        let read = fixture.reader.read(handle, 0, data.len());
        let (bytes, latency) = fixture.measure_duration(read).await;
        assert!(bytes.unwrap() == data);
        assert!(latency < Duration::from_secs(3), "{latency:?}");
    });
}

#[test]
fn writes_avoid_the_only_node_with_a_slow_link() {
    run_test_on_cluster(
        2,
        |options| options.storage_node_count = 6,
        async |fixture| {
            fixture.world.get_network().set_link_rate(&fixture.storage_nodes[0].machine, 500_000);
            let writes = join_all((0..4).map(|_| fixture.write_file(16 * MIB)));
            let (files, duration) = fixture.measure_duration(writes).await;
            assert!(duration < Duration::from_secs(5), "{duration:?}");
            fixture.storage_nodes[0].machine.kill();
            fixture.assert_content(files[0].0, &files[0].1).await;
        },
    );
}

#[test]
fn write_avoids_a_silent_failure_domain_with_many_nodes() {
    let configure = |options: &mut stripefold_sim::ClusterOptions| {
        options.storage_node_count = 30;
        options.settings.erasure_code = "4+2".parse().ok();
    };
    run_test_on_cluster(2, configure, async |fixture| {
        let silent_nodes = &fixture.storage_nodes[..24];
        for node in silent_nodes {
            node.node_config.lock().failure_domain = "rack".into();
            node.start();
        }
        fixture.sleep_milliseconds(20_000).await;
        fixture.cluster.wait_until_healthy(Duration::from_secs(120)).await;
        fixture.write_file(MIB).await;
        // The controller still receives their heartbeats.
        let machines = Vec::from_iter(silent_nodes.iter().map(|node| node.machine.clone()));
        let writer_machines = std::slice::from_ref(&fixture.writer_machine);
        fixture.world.get_network().partition_machines(writer_machines, &machines);
        let (_, latency) = fixture.measure_duration(fixture.write_file(MIB)).await;
        assert!(latency < Duration::from_secs(3), "{latency:?}");
    });
}

#[test]
fn handshake_causes_no_hedge() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            let (inode, data) = fixture.write_file(256 * KIB).await;
            let stripe = fixture.get_stripes(inode).await[0];
            let store = stripefold_stripes::PackStore::new(fixture.reader.get_cluster().clone());
            let latency = Duration::from_millis(4);
            fixture.world.get_network().set_latency(latency..=latency);
            let read_byte = async |offset: u32| {
                assert_eq!(
                    store.read_range(stripe, offset, 1).await.unwrap()[0],
                    data[offset as usize]
                );
            };
            for _ in 0..100 {
                read_byte(0).await;
            }
            // The handshake with the second holder takes as long as two requests.
            let holder = &fixture.get_holders(&stripe)[1].machine;
            holder.pause();
            let resume = async {
                fixture.sleep_milliseconds(16).await;
                holder.resume();
            };
            futures::future::join(read_byte(stripe.get_fragment_length()), resume).await;
            assert_eq!(fixture.take_count("stripefold_client_late_requests_total"), 0);
        },
    );
}
