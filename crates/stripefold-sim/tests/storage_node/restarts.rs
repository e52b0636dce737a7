//! The work of a restart, at two sizes that are ten times apart.

use std::time::Duration;

use futures::{StreamExt, stream};
use stripefold_protocol::{InodeId, NodeKind, Role};
use stripefold_sim::{ClusterOptions, SimulatedCluster, create_location};
use stripefold_sim_platform::Simulation;

use crate::TIMEOUT;

const FILE_LENGTH: usize = 64 << 10;
const OBSERVED_DURATION: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);

/// Means over the storage nodes, in bytes.
#[derive(Debug)]
struct RestartCost {
    stored: u64,
    /// After a power cut of all nodes, and more than by idle nodes.
    sent: u64,
    read: u64,
    /// After the loss of all indexes, until the node can serve.
    read_without_index: u64,
}

fn measure_restart(file_count: usize) -> RestartCost {
    Simulation::new(0).with_poll_limit(u64::MAX).run(async |world| {
        let mut options = ClusterOptions::default();
        options.settings.garbage_retention = Duration::from_secs(3600);
        let cluster = SimulatedCluster::start(&world, options).await;
        let (nodes, mount) = (cluster.get_nodes(NodeKind::Storage), cluster.add_mount("a").await);
        let write_file = async |index: usize| {
            let location = create_location(InodeId::ROOT, index.to_string());
            mount.write_file(&location, &[0; FILE_LENGTH]).await.unwrap();
        };
        stream::iter(0..file_count).for_each_concurrent(32, write_file).await;
        world.sleep(OBSERVED_DURATION).await;
        let usage = cluster.get_status().await.unwrap().usage;

        let sum_counters = || {
            let machines = nodes.iter().map(|node| &node.machine);
            let sent_bytes =
                machines.clone().map(|machine| world.get_network().get_sent_bytes(machine));
            let read_bytes = machines.map(|machine| machine.get_disk().get_counters().read_bytes);
            [sent_bytes.sum::<u64>(), read_bytes.sum()].map(|sum| sum / nodes.len() as u64)
        };
        let measure_fault = async |inject_fault: &dyn Fn()| {
            let before = sum_counters();
            inject_fault();
            world.sleep(OBSERVED_DURATION).await;
            cluster.wait_until_healthy(TIMEOUT).await;
            [0, 1].map(|index| sum_counters()[index] - before[index])
        };
        let restart_all = || {
            nodes.iter().for_each(|node| node.machine.cut_power());
            nodes.iter().for_each(|node| node.start());
        };
        let [idle_sent, _] = measure_fault(&|| {}).await;
        let [sent, read] = measure_fault(&restart_all).await;
        // The nodes cannot join yet, and so verify nothing.
        let [_, read_before] = sum_counters();
        nodes.iter().for_each(|node| node.machine.get_disk().corrupt_stores());
        let [storage_machines, metadata_machines] =
            [NodeKind::Storage, NodeKind::Metadata].map(|kind| {
                Vec::from_iter(cluster.get_nodes(kind).into_iter().map(|node| node.machine))
            });
        world.get_network().partition_machines(&storage_machines, &metadata_machines);
        restart_all();
        world.sleep(OBSERVED_DURATION).await;
        // A node listens only after its recovery. Its handshakes then wait only for a cluster map.
        let network = world.add_machine("probe").start(Role::Node).network;
        for node in cluster.get_admin().get_map().nodes.values() {
            let connection = network.connect(&node.address);
            let result = world.get_runtime().run_with_timeout(PROBE_TIMEOUT, connection).await;
            let error = result.ok().and_then(Result::err);
            assert!(error.is_none(), "{} has not finished its recovery: {error:?}", node.name);
        }
        let read_without_index = sum_counters()[1] - read_before;
        let [_, read_after_join] = measure_fault(&|| world.get_network().heal_partitions()).await;
        let recovered_usage = cluster.get_status().await.unwrap().usage;
        assert_eq!(recovered_usage.fragment_count, usage.fragment_count);
        let stored = usage.stored_bytes / nodes.len() as u64;
        assert!((stored..2 * stored).contains(&read_after_join), "{read_after_join} of {stored}");
        let cost = RestartCost { stored, sent: sent - idle_sent, read, read_without_index };
        let fragment_count = usage.fragment_count / nodes.len() as u64;
        println!("{fragment_count} fragments per node: {cost:?}");
        cost
    })
}

#[test]
fn a_restart_neither_lists_the_fragments_nor_reads_their_payloads() {
    let [small, large] = [400, 4000].map(measure_restart);
    assert!(large.sent < small.sent * 3 / 2);
    // The last segment, and the first page of the scrub.
    assert!(large.read < large.stored / 4);
    assert!(large.read_without_index < large.stored / 4);
}

#[test]
#[ignore = "a measurement of some minutes; docs/benchmarking.md has its command"]
fn measure_restarts_of_large_nodes() {
    for file_count in [5000, 50_000] {
        measure_restart(file_count);
    }
}
