//! Calls fail at once during an established outage, and work as soon as it has ended.

use stripefold_protocol::{Errno, NodeKind, Result};
use stripefold_sim::generate_content;
use stripefold_sim_platform::Machine;

use crate::*;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    /// The nodes answer clients, but not each other.
    Separate,
}

/// Runs `call` with increasing arguments while all but one node of `kind` have `fault`.
fn check_outage(
    kind: NodeKind,
    fault: Fault,
    call: impl AsyncFn(&Scenario, InodeId, usize) -> Result<()>,
) {
    run_default_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let inode = b
            .write_file(&create_location(ROOT, "file"), &generate_content(1, 4 << 20))
            .await
            .unwrap();
        a.make_directory(ROOT, "directory").await.unwrap();
        let (nodes, network) = (cluster.get_nodes(kind), cluster.get_world().get_network());
        let machines: Vec<Machine> = nodes.iter().map(|node| node.machine.clone()).collect();
        for (index, machine) in machines.iter().enumerate().skip(1) {
            match fault {
                Fault::Kill => machine.kill(),
                Fault::Pause => machine.pause(),
                Fault::Separate => {
                    network.partition_machines(&machines[..index], &machines[index..])
                }
            }
        }
        scenario.sleep(LEASE_TERM).await;
        let mut delays = Vec::new();
        for index in 0..12 {
            let (result, delay) = scenario.measure_duration(call(scenario, inode, index)).await;
            assert_eq!(result.unwrap_err().to_errno(), Errno::Io, "{fault:?}");
            delays.push(delay);
        }
        let timeout = cluster.get_settings().request_timeout;
        let total: Duration = delays.iter().sum();
        assert!(total < timeout + Duration::from_secs(5), "{fault:?}: {delays:?}");
        assert!(
            delays[2..].iter().all(|delay| *delay < Duration::from_millis(500)),
            "{fault:?}: {delays:?}"
        );

        match fault {
            Fault::Kill => nodes[1..].iter().for_each(|node| node.start()),
            Fault::Pause => machines.iter().for_each(|machine| machine.resume()),
            Fault::Separate => network.heal_partitions(),
        }
        // A restarted node has to listen, and separated ones have to elect a leader.
        let delay = match fault {
            Fault::Kill => Duration::from_secs(1),
            Fault::Pause => Duration::ZERO,
            Fault::Separate => LEASE_TERM,
        };
        scenario.sleep(delay).await;
        assert_eq!(call(scenario, inode, 100).await, Ok(()), "{fault:?}");
    });
}

async fn call_shard(mount: &SimulatedMount, shard: ShardId) -> Result<()> {
    let cluster = mount.client.get_cluster();
    let deadline = cluster.get_runtime().now() + cluster.get_settings().request_timeout;
    cluster.call_leader(shard, &GetShardStatistics { shard }, deadline).await.map(drop)
}

/// Separates mount `a` from all nodes until `call` returns.
async fn run_partitioned<T>(scenario: &Scenario, call: impl Future<Output = T>) -> T {
    let nodes =
        [NodeKind::Metadata, NodeKind::Storage].map(|kind| scenario.cluster.get_nodes(kind));
    let machines = Vec::from_iter(nodes.concat().into_iter().map(|node| node.machine));
    let network = scenario.cluster.get_world().get_network();
    network.partition_machines(std::slice::from_ref(&scenario.a.machine), &machines);
    let output = call.await;
    network.heal_partitions();
    output
}

/// A call must outlast a partition that is shorter than `request_timeout`.
async fn check_short_partition(scenario: &Scenario, shard: ShardId) {
    let duration = scenario.cluster.get_settings().request_timeout / 3;
    let partition = run_partitioned(scenario, scenario.sleep(duration));
    assert_eq!(futures::join!(partition, call_shard(&scenario.a, shard)).1, Ok(()));
}

#[test]
fn nodes_that_failed_in_an_earlier_outage_get_the_full_timeout() {
    run_default_scenario(async |scenario| {
        run_partitioned(scenario, async {
            call_shard(&scenario.a, ShardId(0)).await.unwrap_err();
            scenario.sleep(Duration::from_secs(3)).await;
        })
        .await;
        scenario.sleep(Duration::from_secs(17)).await;
        check_short_partition(scenario, ShardId(1)).await;
    });
}

#[test]
fn timeout_starts_no_outage_if_the_shard_has_answered_meanwhile() {
    run_default_scenario(async |scenario| {
        let (cluster, shard) = (scenario.a.client.get_cluster(), ShardId(0));
        let timeout = cluster.get_settings().request_timeout;
        call_shard(&scenario.a, shard).await.unwrap();
        let leader = cluster.get_leader_hint(shard.into()).unwrap();
        // The replicas of `shard` answer this with `NotLeader` until the deadline.
        let request = GetShardStatistics { shard: ShardId(1000) };
        let slow_call = cluster.call_leader(shard, &request, cluster.get_runtime().now() + timeout);
        let other_calls = async {
            scenario.sleep(timeout - Duration::from_secs(1)).await;
            cluster.note_leader(shard.into(), leader);
            call_shard(&scenario.a, shard).await.unwrap();
            check_short_partition(scenario, shard).await;
        };
        assert!(futures::join!(slow_call, other_calls).0.unwrap_err().is_transient());
    });
}

#[test]
fn storage_nodes_that_failed_in_an_earlier_outage_get_the_full_timeout() {
    run_default_scenario(async |scenario| {
        let nodes = &scenario.cluster.get_nodes(NodeKind::Storage)[1..];
        let timeout = scenario.cluster.get_settings().request_timeout;
        let content = generate_content(2, 100_000);
        let write_during_outage = async |name: &str, duration| {
            nodes.iter().for_each(|node| node.machine.kill());
            let restart = async {
                scenario.sleep(duration).await;
                nodes.iter().for_each(|node| node.start());
                scenario.sleep(Duration::from_secs(3)).await;
            };
            let location = create_location(ROOT, name);
            futures::join!(restart, scenario.a.write_file(&location, &content)).1.map(drop)
        };
        write_during_outage("long outage", timeout * 2).await.unwrap_err();
        assert_eq!(
            scenario.a.write_file(&create_location(ROOT, "no outage"), &content).await.map(drop),
            Ok(())
        );
        assert_eq!(write_during_outage("short outage", timeout / 3).await, Ok(()));
    });
}

#[test]
fn changes_in_all_shards_fail_at_once_without_a_metadata_majority() {
    for fault in [Fault::Kill, Fault::Pause] {
        check_outage(NodeKind::Metadata, fault, async |Scenario { a, cluster, .. }, _, index| {
            let shard = ShardId(index as u16 % cluster.get_admin().get_map().shard_count);
            call_shard(a, shard).await
        });
    }
}

#[test]
fn creates_fail_at_once_without_a_leader() {
    for fault in [Fault::Kill, Fault::Pause, Fault::Separate] {
        check_outage(NodeKind::Metadata, fault, async |Scenario { a, .. }, _, index| {
            a.write_file(&create_location(ROOT, index.to_string()), b"content").await.map(drop)
        });
    }
}

#[test]
fn reads_and_writes_fail_at_once_without_storage_nodes() {
    for fault in [Fault::Kill, Fault::Pause] {
        check_outage(NodeKind::Storage, fault, async |Scenario { a, .. }, inode, _| {
            a.read_file(inode).await.map(drop)
        });
        check_outage(NodeKind::Storage, fault, async |Scenario { a, .. }, _, index| {
            let content = generate_content(2, 100_000);
            a.write_file(&create_location(ROOT, index.to_string()), &content).await.map(drop)
        });
    }
}
