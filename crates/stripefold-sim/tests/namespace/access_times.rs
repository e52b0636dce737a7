//! Many readers change the access times of files that another client has cached.

use stripefold_client::OpenOptions;
use stripefold_protocol::NodeKind;
use stripefold_protocol::metadata::{AttributeChanges, TimeChange};
use stripefold_sim::counters::CounterTotals;

use crate::*;

const READER_COUNT: u64 = 40;

/// Returns how much each of `counter_names` grows after the reads. If `is_idle`, all terms lapse then.
fn check_access_times<const N: usize>(
    seed: u64,
    is_idle: bool,
    counter_names: [&str; N],
    inject_fault: impl AsyncFnOnce(&Scenario),
) -> [u64; N] {
    let (counters, mut increases) = (CounterTotals::default(), [0; N]);
    let _recorder = metrics::set_default_local_recorder(&counters);
    run_scenario(
        seed,
        |_| {},
        async |scenario| {
            let Scenario { cluster, a, b } = scenario;
            let directory = a.make_directory(ROOT, "headers").await.unwrap();
            let locations = create_files(a, directory, "header", 200).await;
            let mut readers = Vec::new();
            for index in 0..READER_COUNT {
                readers.push(cluster.add_mount(&format!("reader-{index}")).await);
            }
            let warm_names = async |mount: &SimulatedMount| {
                let mut inodes = Vec::new();
                for location in &locations {
                    inodes.push(scenario.warm_name(&mount.client, location).await.unwrap());
                }
                if !is_idle {
                    keep_term_in_use(mount, inodes[0]);
                }
                inodes
            };
            // The writer's terms lapse meanwhile.
            scenario.sleep(3 * LEASE_TERM).await;
            let inodes = join_all(readers.iter().chain([b]).map(warm_names)).await.remove(0);
            let totals = counter_names.map(|name| counters.get_total(name));
            for SimulatedMount { client, .. } in &readers {
                for &inode in &inodes {
                    let file =
                        client.open(inode, OpenOptions::default()).now_or_never().unwrap().unwrap();
                    client.record_access(file.handle).unwrap();
                    client.release(file.handle).now_or_never().unwrap().unwrap();
                }
            }
            inject_fault(scenario).await;
            scenario.sleep(6 * LEASE_TERM).await;
            increases = std::array::from_fn(|index| {
                counters.get_total(counter_names[index]) - totals[index]
            });
            for inode in inodes {
                let inode = b.client.get_attributes(inode).await.unwrap().inode;
                assert!(inode.atime > inode.ctime, "seed {seed}: {inode:?}");
            }
        },
    );
    increases
}

#[test]
fn readers_send_one_request_each_and_revoke_no_lease() {
    let counter_names = [
        "stripefold_rpc_client_requests_total RecordAccesses",
        "stripefold_raft_proposals_total",
        "stripefold_client_revoked_leases_total",
    ];
    assert_eq!(check_access_times(1, false, counter_names, async |_| {}), [READER_COUNT, 1, 0]);
    // The end of each mount's term is one more entry.
    let expected = [READER_COUNT, 1 + READER_COUNT + 1, 0];
    assert_eq!(check_access_times(1, true, counter_names, async |_| {}), expected);
}

#[test]
fn access_times_reach_a_lease_holder_across_a_failover() {
    for (seed, is_idle) in (0..12).flat_map(|seed| [(seed, false), (seed, true)]) {
        check_access_times(seed, is_idle, [], async |scenario| {
            scenario.sleep(Duration::from_millis(seed * 250)).await;
            scenario.cluster.get_nodes(NodeKind::Metadata)[seed as usize % 3].machine.kill();
        });
    }
}

#[test]
fn restored_atime_survives_an_access_in_flight() {
    run_scenario(
        1,
        |_| {},
        async |scenario| {
            let client = &scenario.a.client;
            let mut expected_atimes = Vec::new();
            for index in 0..40 {
                let location = create_location(ROOT, index.to_string());
                let inode = scenario.a.write_file(&location, b"data").await.unwrap();
                let atime = client.get_attributes(inode).await.unwrap().inode.atime;
                let handle = client.open(inode, OpenOptions::default()).await.unwrap().handle;
                client.record_access(handle).unwrap();
                client.release(handle).await.unwrap();
                scenario.sleep(Duration::from_millis(300)).await;
                let changes =
                    AttributeChanges { atime: Some(TimeChange::At(atime)), ..Default::default() };
                client.set_attributes(inode, None, changes).await.unwrap();
                expected_atimes.push((inode, atime));
            }
            scenario.sleep(2 * LEASE_TERM).await;
            for (inode, atime) in expected_atimes {
                assert_eq!(
                    scenario.b.client.get_attributes(inode).await.unwrap().inode.atime,
                    atime
                );
            }
        },
    );
}
