//! The latency of an open loop of creates from many mounts while one node fails or is slow.

use std::ops::Range;

use stripefold_protocol::NodeKind;
use stripefold_sim_platform::{Machine, SimulatedNetwork};

use crate::*;

const MOUNT_COUNT: u32 = 40;
const CREATE_INTERVAL: Duration = Duration::from_millis(4);
const FAULT_SECOND: u64 = 3;

/// The second in which each create started, and its latency.
struct Latencies(Vec<(u64, Duration)>);

impl Latencies {
    fn compute_percentile(&self, seconds: Range<u64>, percent: usize) -> Duration {
        let samples = self.0.iter().filter(|(second, _)| seconds.contains(second));
        let mut latencies: Vec<_> = samples.map(|(_, latency)| *latency).collect();
        latencies.sort();
        latencies[(latencies.len() - 1) * percent / 100]
    }
}

/// Also returns whether the node is excluded as slow at the end.
fn measure_creates(
    (kind, node_index): (NodeKind, usize),
    second_count: u32,
    inject_fault: impl Fn(&SimulatedNetwork, &Machine),
) -> (Latencies, bool) {
    let mut options = ClusterOptions { metadata_node_count: 5, ..ClusterOptions::default() };
    options.settings.directory_split_entries = 64;
    Simulation::new(node_index as u64).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, options).await;
        world.get_network().set_latency(Duration::from_micros(500)..=Duration::from_millis(2));
        let add_mount = async |index| cluster.add_mount(&format!("mount-{index}")).await;
        let mounts = join_all((0..MOUNT_COUNT).map(add_mount)).await;
        let directory = mounts[0].make_directory(ROOT, "hot").await.unwrap();
        create_files(&mounts[0], directory, "first", 256).await;
        let create_file = async |index: u32| {
            world.sleep(CREATE_INTERVAL * index).await;
            let (mount, start) = (&mounts[(index % MOUNT_COUNT) as usize], world.now());
            let location = create_location(directory, index.to_string());
            mount.write_file(&location, &[7; 2048]).await.unwrap();
            ((CREATE_INTERVAL * index).as_secs(), world.now() - start)
        };
        let fault = async {
            world.sleep(Duration::from_secs(FAULT_SECOND)).await;
            inject_fault(world.get_network(), &cluster.get_nodes(kind)[node_index].machine);
        };
        let create_count = second_count * 1000 / CREATE_INTERVAL.subsec_millis();
        let (latencies, ()) = futures::join!(join_all((0..create_count).map(create_file)), fault);
        let mut slow_ids = cluster.get_admin().get_map().policy.slow_nodes.clone();
        let id = cluster.find_node_id(&cluster.get_nodes(kind)[node_index]).unwrap();
        let is_excluded = slow_ids.remove(&id);
        assert!(slow_ids.is_empty(), "healthy nodes are excluded: {slow_ids:?}");
        (Latencies(latencies), is_excluded)
    })
}

/// A mount without leases can take 2 s to notice the fault. The 12 s include the transfers that balance the leaders again.
fn assert_single_stall(max_stall: Duration, inject_fault: impl Fn(&Machine)) {
    for node_index in 0..2 {
        let node = (NodeKind::Metadata, node_index);
        let (latencies, _) = measure_creates(node, 12, |_, machine| inject_fault(machine));
        let [first, second] = [2..FAULT_SECOND + 2, FAULT_SECOND + 2..12]
            .map(|seconds| latencies.compute_percentile(seconds, 100));
        println!("{node:?}: longest {first:?}, then {second:?}");
        assert!(first <= max_stall && second <= Duration::from_millis(60));
    }
}

fn assert_recovery_within_2_s(
    kind: NodeKind,
    expects_exclusion: bool,
    inject_fault: impl Fn(&SimulatedNetwork, &Machine),
) {
    for node_index in 0..2 {
        let (latencies, is_excluded) = measure_creates((kind, node_index), 7, &inject_fault);
        let [normal, early, late] =
            [2..FAULT_SECOND, FAULT_SECOND..FAULT_SECOND + 2, FAULT_SECOND + 2..7]
                .map(|seconds| latencies.compute_percentile(seconds, 99));
        println!("{kind:?} {node_index}: p99 {normal:?}, then {early:?}, then {late:?}");
        assert!(late < 2 * normal && (is_excluded || !expects_exclusion));
    }
}

#[test]
fn killed_metadata_node_causes_one_stall_of_at_most_350_ms() {
    assert_single_stall(Duration::from_millis(350), Machine::kill);
}

#[test]
fn silent_metadata_node_causes_one_stall_of_at_most_600_ms() {
    assert_single_stall(Duration::from_millis(600), Machine::pause);
}

#[test]
fn p99_recovers_from_packet_loss() {
    for kind in [NodeKind::Metadata, NodeKind::Storage] {
        assert_recovery_within_2_s(kind, kind == NodeKind::Metadata, |network, machine| {
            network.set_send_delay(machine, 0.1, Duration::from_millis(200));
        });
    }
}

#[test]
fn p99_recovers_from_a_network_delay() {
    for kind in [NodeKind::Metadata, NodeKind::Storage] {
        assert_recovery_within_2_s(kind, true, |network, machine| {
            network.set_send_delay(machine, 1.0, Duration::from_millis(80));
        });
    }
}

#[test]
fn p99_recovers_from_a_slow_disk() {
    for kind in [NodeKind::Metadata, NodeKind::Storage] {
        assert_recovery_within_2_s(kind, kind == NodeKind::Storage, |_, machine| {
            machine
                .get_disk()
                .set_sync_latency(Duration::from_millis(30)..=Duration::from_millis(55));
        });
    }
}
