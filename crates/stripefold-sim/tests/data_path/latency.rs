//! The delay that a failing storage node adds to requests, and the load that hedging adds.

use std::time::Duration;

use futures::future::{join, join_all};
use stripefold_sim::SimulatedNode;

use crate::fixture::*;

const MAX_ADDED_DELAY: Duration = Duration::from_millis(100);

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
