//! Metadata machines that run only for a part of the time, as under a busy hypervisor.

use std::collections::BTreeSet;
use std::convert::Infallible;

use stripefold_protocol::latency::{LatencyClass, NodeLatency, ReportLatencies};
use stripefold_protocol::{NodeId, NodeKind, RaftGroupId};
use stripefold_sim_platform::Machine;

use crate::*;

const SECOND: Duration = Duration::from_secs(1);
const NODE_COUNT: usize = 5;

fn run_cluster(scenario: impl AsyncFnOnce(&SimulatedCluster)) {
    run_cluster_of_size(NODE_COUNT, scenario);
}

fn run_cluster_of_size(metadata_node_count: usize, scenario: impl AsyncFnOnce(&SimulatedCluster)) {
    Simulation::new(0).run(async |world| {
        let options = ClusterOptions { metadata_node_count, ..Default::default() };
        let cluster = SimulatedCluster::start(&world, options).await;
        world.get_network().set_latency(Duration::from_micros(800)..=Duration::from_micros(1200));
        world.sleep(10 * SECOND).await;
        scenario(&cluster).await;
    });
}

/// While `future` runs, each of `machines` alternates between pauses of about `pause` and runs of 5 ms.
async fn starve_machines<T>(
    cluster: &SimulatedCluster,
    machines: &[(&Machine, Duration)],
    future: impl Future<Output = T>,
) -> T {
    let world = cluster.get_world();
    let starve_machine = async |(machine, pause): &(&Machine, Duration)| -> Infallible {
        loop {
            machine.pause();
            world.sleep(world.get_runtime().add_jitter(*pause * 4 / 3)).await;
            machine.resume();
            world.sleep(Duration::from_millis(5)).await;
        }
    };
    let output = tokio::select! {
        biased;
        output = future => output,
        _ = join_all(machines.iter().map(starve_machine)) => unreachable!(),
    };
    machines.iter().for_each(|(machine, _)| machine.resume());
    output
}

fn list_node_ids(cluster: &SimulatedCluster) -> Vec<NodeId> {
    let nodes = cluster.get_nodes(NodeKind::Metadata);
    nodes.iter().map(|node| cluster.find_node_id(node).unwrap()).collect()
}

fn list_excluded_ids(cluster: &SimulatedCluster) -> BTreeSet<NodeId> {
    cluster.get_admin().get_map().policy.slow_nodes.clone()
}

/// The number of shards that each metadata node leads.
async fn count_led_shards(cluster: &SimulatedCluster) -> Vec<usize> {
    let mut leader_ids = Vec::new();
    for shard in (0..cluster.get_admin().get_map().shard_count).map(ShardId) {
        // The request updates the leader hint.
        cluster.call_leader(shard, &GetShardStatistics { shard }).await.unwrap();
        leader_ids.push(cluster.get_admin().get_leader_hint(shard.into()).unwrap());
    }
    let count_shards = |id| leader_ids.iter().filter(|leader| **leader == id).count();
    list_node_ids(cluster).into_iter().map(count_shards).collect()
}

/// Creates files in the root directory for `duration`. Returns their median and longest latency.
async fn measure_creates(
    cluster: &SimulatedCluster,
    mount: &SimulatedMount,
    duration: Duration,
) -> [Duration; 2] {
    let world = cluster.get_world();
    let (end, mut latencies) = (world.now() + duration, Vec::new());
    while world.now() < end {
        let start = world.now();
        let location = create_location(ROOT, start.as_nanos().to_string());
        mount.write_file(&location, b"output").await.unwrap();
        latencies.push(world.now() - start);
    }
    latencies.sort();
    [latencies[latencies.len() / 2], latencies[latencies.len() - 1]]
}

#[test]
fn starved_leader_of_the_only_busy_shard_hands_over() {
    for pause in [10, 100].map(Duration::from_millis) {
        run_cluster(async |cluster| {
            let mount = cluster.add_mount("job").await;
            let [normal_median, _] = measure_creates(cluster, &mount, 2 * SECOND).await;
            count_led_shards(cluster).await;
            let leader = cluster.find_leader(ROOT.get_shard()).unwrap();
            let ([early_median, longest], [median, _]) =
                starve_machines(cluster, &[(&leader.machine, pause)], async {
                    let early = measure_creates(cluster, &mount, 4 * SECOND).await;
                    (early, measure_creates(cluster, &mount, 4 * SECOND).await)
                })
                .await;
            println!("{normal_median:?}, then {early_median:?} to {longest:?}, then {median:?}");
            assert!(median <= normal_median * 5 / 4, "the median is {median:?}");
            assert!(longest <= 2 * SECOND);
        });
    }
}

#[test]
fn starved_node_hands_over_while_clients_report_an_overload() {
    run_cluster(async |cluster| {
        let (world, ids) = (cluster.get_world(), list_node_ids(cluster));
        let create_sample = |(index, node): (usize, &NodeId)| NodeLatency {
            node: *node,
            class: LatencyClass::Mutation,
            latency: Duration::from_millis(if index == 0 { 159 } else { 20 }),
            is_congested: true,
        };
        let report = ReportLatencies(Vec::from_iter(ids.iter().enumerate().map(create_sample)));
        let report_overload = async |duration: Duration| {
            let end = world.now() + duration;
            while world.now() < end {
                let deadline = cluster.get_admin().get_runtime().now() + 5 * SECOND;
                let group = RaftGroupId::CONTROLLER;
                cluster.get_admin().call_leader(group, &report, deadline).await.unwrap();
                world.sleep(Duration::from_millis(20)).await;
            }
            count_led_shards(cluster).await
        };
        assert_eq!(report_overload(4 * SECOND).await, [2; NODE_COUNT]);
        let machine = &cluster.get_nodes(NodeKind::Metadata)[0].machine;
        let machines = [(machine, Duration::from_millis(10))];
        let counts = starve_machines(cluster, &machines, report_overload(4 * SECOND)).await;
        assert_eq!(counts[0], 0, "the starved node leads shards");
    });
}

/// The latency follows the root's shard, whose requests are no more than those of any other, so no transfer gains anything.
#[test]
#[should_panic(expected = "are excluded in turn")]
fn known_issue_latency_that_follows_a_shard_excludes_no_nodes_in_turn() {
    run_cluster(async |cluster| {
        let (world, ids, shard) = (cluster.get_world(), list_node_ids(cluster), ROOT.get_shard());
        let (end, mut excluded_ids) = (world.now() + 300 * SECOND, BTreeSet::new());
        while world.now() < end {
            cluster.call_leader(shard, &GetShardStatistics { shard }).await.unwrap();
            let leader = cluster.get_admin().get_leader_hint(shard.into());
            let samples = ids.iter().map(|node| NodeLatency {
                node: *node,
                class: LatencyClass::Mutation,
                latency: Duration::from_millis(if leader == Some(*node) { 200 } else { 20 }),
                is_congested: false,
            });
            let report = ReportLatencies(samples.collect());
            cluster.call_leader(RaftGroupId::CONTROLLER, &report).await.unwrap();
            excluded_ids.extend(list_excluded_ids(cluster));
            assert!(excluded_ids.len() <= 1, "the nodes {excluded_ids:?} are excluded in turn");
            world.sleep(Duration::from_millis(20)).await;
        }
    });
}

#[test]
fn most_starved_minority_of_an_idle_cluster_hands_over_until_it_has_recovered() {
    run_cluster(async |cluster| {
        let (world, nodes) = (cluster.get_world(), cluster.get_nodes(NodeKind::Metadata));
        let machines = [(0, 10), (1, 100), (2, 100)]
            .map(|(index, pause)| (&nodes[index].machine, Duration::from_millis(pause)));
        let counts = starve_machines(cluster, &machines, async {
            world.sleep(40 * SECOND).await;
            count_led_shards(cluster).await
        });
        let counts = counts.await;
        assert!(counts[1..3] == [0, 0] && counts.iter().all(|count| *count <= 4), "{counts:?}");
        world.sleep(20 * SECOND).await;
        assert_eq!(count_led_shards(cluster).await, counts);
        world.sleep(180 * SECOND).await;
        assert_eq!(count_led_shards(cluster).await, [2; NODE_COUNT]);
    });
}

#[test]
fn single_pauses_and_a_starved_tier_exclude_no_node() {
    run_cluster(async |cluster| {
        let (world, nodes) = (cluster.get_world(), cluster.get_nodes(NodeKind::Metadata));
        for pause in [200, 2000].map(Duration::from_millis) {
            nodes[0].machine.pause();
            world.sleep(pause).await;
            nodes[0].machine.resume();
            world.sleep(5 * SECOND).await;
        }
        assert_eq!(list_excluded_ids(cluster), BTreeSet::new());
        let machines = nodes.iter().map(|node| (&node.machine, Duration::from_millis(10)));
        starve_machines(cluster, &Vec::from_iter(machines), world.sleep(20 * SECOND)).await;
        world.sleep(5 * SECOND).await;
        assert_eq!(list_excluded_ids(cluster), BTreeSet::new());
    });
}

#[test]
fn replicas_leave_starved_nodes_that_are_the_majority_of_a_group() {
    run_cluster_of_size(2 * NODE_COUNT, async |cluster| {
        let (world, mount) = (cluster.get_world(), cluster.add_mount("job").await);
        world.sleep(30 * SECOND).await;
        let [normal_median, _] = measure_creates(cluster, &mount, 2 * SECOND).await;
        let map = cluster.get_admin().get_map();
        let starved_ids = &map.get_replicas(ROOT.get_shard().into())[..4];
        let nodes = cluster.get_nodes(NodeKind::Metadata);
        let machines = nodes.iter().zip(list_node_ids(cluster)).filter_map(|(node, id)| {
            starved_ids.contains(&id).then_some((&node.machine, Duration::from_millis(20)))
        });
        starve_machines(cluster, &Vec::from_iter(machines), async {
            let [_, longest] = measure_creates(cluster, &mount, 25 * SECOND).await;
            let [median, _] = measure_creates(cluster, &mount, 2 * SECOND).await;
            println!("{normal_median:?}, then up to {longest:?}, then {median:?}");
            assert!(median <= normal_median * 5 / 4 && longest <= 2 * SECOND);
            assert_eq!(list_excluded_ids(cluster), starved_ids.iter().copied().collect());
            world.sleep(20 * SECOND).await;
            let groups = cluster.get_admin().get_map().raft_groups.clone();
            world.sleep(20 * SECOND).await;
            assert_eq!(cluster.get_admin().get_map().raft_groups, groups);
            assert!(count_led_shards(cluster).await.iter().all(|count| *count <= 4));
        })
        .await;
    });
}
